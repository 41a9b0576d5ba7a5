//! Running a task on every shard, exactly once as far as the answer can tell.
//!
//! Orders go down a tree (see `tree`) to the nodes that hold the shards, and outputs are combined on the way back.
//! An order is answered for all its shards or not at all.
//!
//! If a node fails or is silent, its shards are covered again without it, while its order stays
//! out. Whichever finishes first counts and the other is dropped, so they are never mixed:
//!
//! ```text
//! cover {0..8} ─┬─ A {0 1 2 3} ✓
//!               └─ B {4 5 6 7} silent ── races ── cover {4 5 6 7} ─┬─ A {5} ✓
//!                                                                  └─ C {4 6 7} ✓
//! ```
//!
//! While an analyst waits, the same is done for a node that merely lags behind its siblings, but with *spare* orders.
//! A node runs only one of those at a time, so under overload, when many lag, they add next to nothing.
//!
//! That is exact by construction, and the receipts are checked at the end all the same. Everything is
//! one tree of futures, so dropping its root cancels the work on every node (see also `linger`).

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::linger::GatherId;
use crate::message::{Reply, Request};
use crate::node::{Node, RETRY_AFTER, UNREACHABLE_TIMEOUT};
use crate::peers::Patience;
use crate::placement::{Cell, NodeId};
use crate::receipt::{Complete, Part, Receipt};
use crate::task::{AnyTask, typed};
use crate::tree::{DIRECT_NODES_MAX, districts};
use crate::view::View;
use crate::{Error, Handler, Pace, Result, Shard, StatementId, Task};

/// Less than this behind its siblings, an order is not worth repeating.
const LAG_FLOOR: Duration = Duration::from_millis(25);
/// Long work may have large outputs, so they are combined as they arrive.
const OUTPUTS_HELD_MAX: usize = 6;
/// After so many nodes have failed a shard, only its holders are still asked.
const TRIED_MAX: usize = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Order {
    task: Bytes,
    shards: Vec<Shard>,
    pace: Pace,
    role: Role,
    timeout: Duration,
    /// Set wherever there are relays.
    lingers: Option<GatherId>,
    statement: Option<StatementId>,
    /// The nodes that were silent when asked for these shards, so that the next need not find that out again.
    suspects: Vec<String>,
}

/// A [`Part`] on its way between nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ran {
    receipts: Vec<Receipt>,
    pub outputs: Vec<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Role {
    /// Gather the shards of several cells from those cells' relays.
    Hub,
    /// Gather the shards from their holders.
    Relay,
    /// Run the shards, but decline if some of their segments would have to be fetched first.
    IfReady,
    /// The same, but after any other such order, since another node is running them too.
    Spare,
    /// Run the shards, whatever it takes.
    Anyhow,
}

impl Role {
    fn gathers(self) -> bool {
        matches!(self, Role::Hub | Role::Relay)
    }

    /// The role of those that a node in this one asks.
    fn next(self) -> Role {
        if self == Role::Hub { Role::Relay } else { Role::IfReady }
    }

    /// When an order lags, if half of its siblings took this long. A gatherer looks after its own laggards, so it gets more time.
    fn lags_after(self, median: Duration) -> Duration {
        if self.gathers() { median * 3 / 2 + LAG_FLOOR * 2 } else { median * 5 / 4 + LAG_FLOOR }
    }
}

/// One node's view of one gather.
struct Gather<'a> {
    node: &'a Arc<Node>,
    view: View,
    task: Arc<dyn AnyTask>,
    encoded: OnceLock<Result<Bytes>>,
    pace: Pace,
    /// The role of those that it asks, where they are to be had and there are shards enough.
    asks: Role,
    /// Only the coordinator needs them.
    districts: Vec<Vec<Cell>>,
    /// Those of its own order, which it passes on.
    suspects: Vec<String>,
    lingers: Option<GatherId>,
}

/// What has happened to some shards so far.
#[derive(Clone, Default)]
struct History {
    /// The nodes that are not to be asked now.
    tried: Vec<NodeId>,
    /// Those of them that declined or refused the connection. They are asked again in every further round.
    passed_over: Vec<NodeId>,
    /// When to give up, set at the first sign of trouble.
    deadline: Option<Instant>,
    /// Whether every copy has been tried before.
    desperate: bool,
    /// Whether a node that lags is still at work on them.
    spare: bool,
}

/// Held while an order runs. Only spare orders wait for one.
type Turn<'a> = Option<tokio::sync::MutexGuard<'a, ()>>;

enum Miss {
    /// Another copy may do better.
    Here(Error),
    Anywhere(Error),
}

impl Node {
    pub async fn gather<T: Task>(
        self: &Arc<Self>,
        task: Arc<T>,
        shards: &[Shard],
        pace: Pace,
    ) -> Result<Complete<T::Output>> {
        let view = self.view();
        let districts = districts(&view.map, pace);
        let asks = match &districts[..] {
            [only] if only.len() == 1 => Role::IfReady,
            [_] => Role::Relay,
            _ => Role::Hub,
        };
        let leash = asks.gathers().then(|| self.leash(pace));
        let lingers = leash.as_ref().map(|leash| leash.id);
        let gather = Gather {
            node: self,
            view,
            task,
            encoded: OnceLock::new(),
            pace,
            asks,
            districts,
            suspects: Vec::new(),
            lingers,
        };
        let part = gather.all(shards).await?;
        Complete::check(shards, &part.receipts, part.outputs.into_iter().map(typed::<T>).collect())
    }

    pub async fn take_order(self: &Arc<Self>, order: Order) -> Result<Reply> {
        let span = tracing::error_span!("statement", id = order.statement.map(tracing::field::display));
        let (began, shards, role, pace) = (Instant::now(), order.shards.len(), order.role, order.pace);
        let reply = StatementId::attach(order.statement, span.clone(), self.obey(order)).await;
        let elapsed_us = began.elapsed().as_micros() as u64;
        match &reply {
            // A task's own errors are the client's to hear, and may quote its data.
            Ok(_) | Err(Error::Task { .. }) => {
                tracing::debug!(parent: span, shards, ?role, ?pace, elapsed_us, "ran an order");
            }
            Err(error) => tracing::warn!(parent: span, shards, elapsed_us, %error, "an order failed"),
        }
        reply
    }

    async fn obey(self: &Arc<Self>, order: Order) -> Result<Reply> {
        let Order { role, pace, .. } = order;
        order.suspects.iter().filter(|address| **address != self.settings.address).for_each(|it| self.suspect(it));
        let Some(handler) = self.handler.get() else { return Ok(Reply::Declined) };
        let Some(_turn) = self.accept(role, &order.shards).await else { return Ok(Reply::Declined) };
        let lingers = order.lingers.filter(|_| !role.gathers()).map(|id| (id, order.shards.clone()));
        let work = UNREACHABLE_TIMEOUT.scope(order.timeout, self.clone().carry_out(handler.clone(), order));
        Ok(Reply::Ran(match lingers {
            Some(key) => self.linger(key, pace, StatementId::inherit(work).boxed()).await?,
            None => work.await?,
        }))
    }

    /// `None` if the order is declined.
    async fn accept(&self, role: Role, shards: &[Shard]) -> Option<Turn<'_>> {
        if matches!(role, Role::IfReady | Role::Spare) && !self.repair.has_all_of(shards) {
            return None;
        }
        Some(OptionFuture::from((role == Role::Spare).then(|| self.spare_turn.lock())).await)
    }

    async fn carry_out(self: Arc<Self>, handler: Arc<dyn Handler>, order: Order) -> Result<Ran> {
        let Order { task, shards, pace, role, lingers, suspects, .. } = order;
        let (encoded, task) = (OnceLock::from(Ok(task.clone())), handler.decode(task).await?);
        let (asks, districts) = (role.next(), Vec::new());
        let gather = Gather { node: &self, view: self.view(), task, encoded, pace, asks, districts, suspects, lingers };
        let part = if role.gathers() { gather.all(&shards).await? } else { gather.run_here(&shards).await? };
        let part = gather.combine(part).await?;
        let outputs = part.outputs.into_iter().map(|output| gather.task.encode_any_output(output));
        Ok(Ran { receipts: part.receipts, outputs: outputs.collect::<Result<_>>()? })
    }
}

impl Gather<'_> {
    async fn all(&self, shards: &[Shard]) -> Result<Part> {
        if let Some(shard) = shards.iter().find(|&&shard| shard >= self.view.map.shard_count()) {
            return Err(Error::Invalid(format!("there is no shard {shard}")));
        }
        self.cover(shards, History::default()).await
    }

    async fn combine(&self, part: Part) -> Result<Part> {
        let outputs = if part.outputs.len() > 1 { self.task.combine_any(part.outputs).await? } else { part.outputs };
        Ok(Part { outputs, ..part })
    }

    /// Gets each of the shards run once, by nodes that have not been tried.
    fn cover<'a>(&'a self, shards: &'a [Shard], history: History) -> BoxFuture<'a, Result<Part>> {
        async move {
            let (began, lagging) = (Instant::now(), CancellationToken::new());
            let orders = self.route(shards, &history)?;
            let attempt = |((node, role), shards)| self.attempt(node, role, shards, history.clone(), &lagging);
            let mut attempts: FuturesUnordered<_> =
                orders.into_iter().map(attempt).map(FutureExt::left_future).collect();
            let (half, mut lag_at, mut whole) = (attempts.len() / 2, None, Part::default());
            loop {
                let next = match lag_at.filter(|_| !lagging.is_cancelled()) {
                    Some(lag_at) => timeout_at(lag_at, attempts.next()).await,
                    None => Ok(attempts.next().await),
                };
                match next {
                    Ok(None) => return Ok(whole),
                    Ok(Some(part)) => {
                        let part = part?;
                        whole.receipts.extend(part.receipts);
                        // What combining left as many as before must not be combined again and again.
                        let is_few = part.outputs.len() < OUTPUTS_HELD_MAX;
                        whole.outputs.extend(part.outputs);
                        if self.pace == Pace::Long && is_few && whole.outputs.len() >= OUTPUTS_HELD_MAX {
                            // Beside the attempts: combining may need what one of them holds until it is polled.
                            attempts.push(self.combine(std::mem::take(&mut whole)).right_future());
                        }
                    }
                    Err(_) => lagging.cancel(),
                }
                if self.pace == Pace::Interactive && attempts.len() <= half {
                    lag_at.get_or_insert_with(|| began + self.asks.lags_after(began.elapsed()));
                }
            }
        }
        .boxed()
    }

    /// Chooses a node for each shard.
    fn route(&self, shards: &[Shard], history: &History) -> Result<BTreeMap<(NodeId, Role), Vec<Shard>>> {
        let map = &self.view.map;
        let mut cells = BTreeMap::<Cell, Vec<Shard>>::new();
        shards.iter().for_each(|&shard| cells.entry(map.cell_of(shard)).or_default().push(shard));
        let untried = |node: &NodeId| !history.tried.contains(node);
        let mut orders = BTreeMap::<_, Vec<_>>::new();
        let likely =
            |nodes: Vec<NodeId>| nodes.into_iter().find(untried).filter(|&node| self.node.doubt(map, node) == 0);
        if self.asks == Role::Hub {
            for district in &self.districts {
                let is_spanned = district.iter().filter(|cell| cells.contains_key(cell)).count() > DIRECT_NODES_MAX;
                if let Some(hub) = is_spanned.then(|| likely(self.node.hubs(&self.view, district))).flatten() {
                    let shards = district.iter().filter_map(|cell| cells.remove(cell)).flatten();
                    orders.insert((hub, Role::Hub), shards.collect());
                }
            }
        }
        for (cell, shards) in cells {
            let is_spanned = self.asks.gathers() && shards.len() > DIRECT_NODES_MAX;
            if let Some(relay) = is_spanned.then(|| likely(self.node.relays(&self.view, cell))).flatten() {
                orders.insert((relay, Role::Relay), shards);
                continue;
            }
            for shard in shards {
                let holders = map.holders(shard);
                // In the end any neighbour will do: it may find the copies that substitutes or former holders keep.
                let neighbours = if history.desperate && history.tried.len() < TRIED_MAX {
                    map.cell(cell, shard)
                } else {
                    Vec::new()
                };
                let neighbour =
                    neighbours.into_iter().filter(untried).filter(|&node| self.node.doubt(map, node) == 0).take(1);
                let holder = holders
                    .iter()
                    .copied()
                    .filter(untried)
                    .chain(neighbour)
                    .min_by_key(|&node| self.node.doubt(map, node));
                let role = match history {
                    History { spare: true, .. } => Role::Spare,
                    _ if history.desperate || holders.len() == 1 => Role::Anyhow,
                    _ => Role::IfReady,
                };
                orders.entry((holder.ok_or_else(|| self.unreachable(shard))?, role)).or_default().push(shard);
            }
        }
        Ok(orders)
    }

    /// Gets the shards run by one node, or else by others.
    async fn attempt(
        &self,
        node: NodeId,
        role: Role,
        shards: Vec<Shard>,
        history: History,
        lagging: &CancellationToken,
    ) -> Result<Part> {
        let suspects = history.tried.iter().filter(|&&tried| self.node.doubt(&self.view.map, tried) > 0);
        let suspects =
            suspects.map(|&suspect| self.view.map.address(suspect).into()).chain(self.suspects.clone()).collect();
        let mut order = pin!(self.send(node, role, &shards, suspects));
        let spare = async {
            lagging.cancelled().await;
            let tried = [&history.tried[..], &[node]].concat();
            let spare = History { tried, deadline: Some(Instant::now()), spare: true, ..History::default() };
            self.cover(&shards, spare).await
        };
        let miss = tokio::select! {
            biased;
            answer = &mut order => match answer {
                Ok(part) => return Ok(part),
                Err(miss) => Some(miss),
            },
            () = self.silence(node) => None,
            Ok(part) = spare => return Ok(part),
        };
        match miss {
            Some(Miss::Anywhere(error)) => Err(error),
            Some(Miss::Here(error)) => self.replace(node, &shards, history, error).await,
            None => self.race(node, order, &shards, self.without(node, &history)).await,
        }
    }

    async fn silence(&self, node: NodeId) {
        let patience = if self.pace == Pace::Interactive { Patience::Short } else { Patience::Long };
        self.node.silence(self.view.map.address(node), patience.duration()).await;
    }

    fn without(&self, node: NodeId, history: &History) -> History {
        let deadline = history.deadline.or(Some(Instant::now() + self.node.unreachable_timeout()));
        History { tried: [&history.tried[..], &[node]].concat(), deadline, ..history.clone() }
    }

    /// Covers the shards of a node that has failed them.
    async fn replace(&self, node: NodeId, shards: &[Shard], history: History, error: Error) -> Result<Part> {
        let (is_first, mut others) = (history.deadline.is_none(), self.without(node, &history));
        // A node whose disk has failed is not asked again, and its error says more than that no other was left.
        let is_broken = !matches!(error, Error::Unreachable(_));
        let again = if is_broken { others.clone() } else { History { deadline: others.deadline, ..history } };
        others.passed_over.extend((!is_broken).then_some(node));
        match self.cover(shards, others).await {
            Err(Error::Unreachable(_)) if is_broken => {
                match self.cover(shards, History { desperate: true, ..again }).await {
                    Err(Error::Unreachable(_)) => Err(error),
                    outcome => outcome,
                }
            }
            // Only the first attempt at these shards begins again, with every copy.
            Err(error) if is_first => self.insist(shards, again, error).await,
            outcome => outcome,
        }
    }

    /// Covers the shards of a silent node, while its order stays out.
    async fn race(
        &self,
        node: NodeId,
        mut order: impl Future<Output = Result<Part, Miss>> + Unpin,
        shards: &[Shard],
        others: History,
    ) -> Result<Part> {
        let mut hedge = pin!(async {
            match self.cover(shards, others.clone()).await {
                Err(error) => self.insist(shards, others, error).await,
                covered => covered,
            }
        });
        let error = tokio::select! {
            biased;
            answer = &mut order => return match answer {
                Ok(part) => Ok(part),
                Err(Miss::Anywhere(error @ Error::Task { .. })) => Err(error),
                Err(_) => hedge.await,
            },
            hedged = &mut hedge => match hedged {
                Ok(_) | Err(Error::Task { .. }) => return hedged,
                Err(error) => error,
            },
        };
        // No other copy will do, so this one is waited for while it lives.
        tokio::select! {
            biased;
            answer = order => answer.map_err(|miss| match miss {
                Miss::Here(_) => error,
                Miss::Anywhere(error) => error,
            }),
            () = self.silence(node) => Err(error),
        }
    }

    /// Tries again and again, until the deadline, while the trouble is that nodes cannot be reached.
    async fn insist(&self, shards: &[Shard], mut history: History, mut error: Error) -> Result<Part> {
        let passed_over = std::mem::take(&mut history.passed_over);
        history.tried.retain(|node| !passed_over.contains(node));
        while matches!(error, Error::Unreachable(_)) && history.deadline.is_some_and(|at| Instant::now() < at) {
            sleep(RETRY_AFTER).await;
            match self.cover(shards, History { desperate: true, ..history.clone() }).await {
                Ok(part) => return Ok(part),
                Err(next) => error = next,
            }
        }
        Err(error)
    }

    async fn send(&self, node: NodeId, role: Role, shards: &[Shard], suspects: Vec<String>) -> Result<Part, Miss> {
        let address = self.view.map.address(node);
        // A task that finds something unreachable has waited for it already.
        let blame = |error| match error {
            Error::Io(_) | Error::DiskFull(_) => Miss::Here(error),
            _ => Miss::Anywhere(error),
        };
        if Some(node) == self.view.me && self.lingers.is_none() {
            let declined = || Miss::Here(Reply::Declined.into_error(address));
            let _turn = self.node.accept(role, shards).await.ok_or_else(declined)?;
            return self.run_here(shards).await.map_err(blame);
        }
        let task = self.encoded.get_or_init(|| self.task.encode_any()).clone().map_err(Miss::Anywhere)?;
        let order = Order {
            task,
            shards: shards.to_vec(),
            pace: self.pace,
            role,
            timeout: self.node.unreachable_timeout(),
            lingers: self.lingers,
            statement: StatementId::current(),
            suspects,
        };
        match self.node.call(address, Request::Run(order)).await.map_err(Miss::Here)? {
            Reply::Ran(Ran { receipts, outputs }) => {
                let outputs = outputs.into_iter().map(|output| self.task.decode_any_output(output));
                Ok(Part { receipts, outputs: outputs.collect::<Result<_>>().map_err(Miss::Anywhere)? })
            }
            Reply::Failed(error) => Err(blame(error)),
            other => Err(Miss::Here(other.into_error(address))),
        }
    }

    async fn run_here(&self, shards: &[Shard]) -> Result<Part> {
        fail::fail_point!("gather::task");
        let outputs = self.task.run_any(shards).await?;
        let node = self.view.me.unwrap_or_default();
        Ok(Part { receipts: shards.iter().map(|&shard| Receipt { shard, node }).collect(), outputs })
    }

    fn unreachable(&self, shard: Shard) -> Error {
        let holders: Vec<_> = self.view.map.holders(shard).iter().map(|&node| self.view.map.address(node)).collect();
        Error::Unreachable(format!("shard {shard} is unreachable: its copies are on {}", holders.join(", ")))
    }
}
