//! Running a task on every shard, exactly once as far as the answer can tell.
//!
//! The coordinator sends one order to each node of its own cell that holds some of the shards, and one
//! to a relay in every other cell, which does the same there and combines what comes back. An order is
//! answered for all its shards or not at all.
//!
//! If a node fails, is silent or lags, its shards are covered again without it, while its order stays
//! out. Whichever finishes first counts and the other is dropped, so they are never mixed:
//!
//! ```text
//! cover {0..8} ─┬─ A {0 1 2 3} ✓
//!               └─ B {4 5 6 7} silent ── races ── cover {4 5 6 7} ─┬─ A {5} ✓
//!                                                                  └─ C {4 6 7} ✓
//! ```
//!
//! That is exact by construction, and the receipts are checked at the end all the same. Everything is
//! one tree of futures, so dropping its root cancels the work on every node (see also `linger`).

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use crate::linger::GatherId;
use crate::message::{Reply, Request};
use crate::node::{Node, RETRY_AFTER, UNREACHABLE_TIMEOUT};
use crate::peers::{DIRECT_NODES_MAX, Patience};
use crate::placement::{Cell, NodeId};
use crate::receipt::{Complete, Part, Receipt};
use crate::task::{AnyTask, typed};
use crate::view::View;
use crate::{Error, Handler, Pace, Result, Shard, StatementId, Task};

/// An order lags when it has taken this many times as long as the median of its siblings, and the floor too.
const LAG_FACTOR: u32 = 3;
const LAG_FLOOR: Duration = Duration::from_millis(300);
/// Long work may have large outputs, so they are combined as they arrive.
const OUTPUTS_HELD_MAX: usize = 6;
/// Where long work spans more cells than this, their outputs would arrive faster than one node can combine them. So
/// the coordinator asks hubs, each of which asks the relays of some cells.
const RELAYS_ASKED_MAX: usize = 12;
/// After so many nodes have failed a shard, only its holders are still asked.
const TRIED_MAX: usize = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Order {
    task: Bytes,
    shards: Vec<Shard>,
    pace: Pace,
    role: Role,
    timeout: Duration,
    /// Set on long orders that go through a relay.
    lingers: Option<GatherId>,
    statement: Option<StatementId>,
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
    /// Run the shards, whatever it takes.
    Anyhow,
}

impl Role {
    fn gathers(self) -> bool {
        matches!(self, Role::Hub | Role::Relay)
    }
}

/// One node's view of one gather.
struct Gather<'a> {
    node: &'a Arc<Node>,
    view: View,
    task: Arc<dyn AnyTask>,
    encoded: OnceLock<Result<Bytes>>,
    pace: Pace,
    /// The cell of the coordinator or the hub. A relay has none, and so uses no further relays.
    home: Option<Cell>,
    uses_hubs: bool,
    is_hub: bool,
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
}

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
        let home = view.me.map(|me| view.map.members[&me].cell);
        let uses_relays = pace == Pace::Long && view.map.members.values().any(|member| Some(member.cell) != home);
        let leash = uses_relays.then(|| self.leash());
        let lingers = leash.as_ref().map(|leash| leash.id);
        let gather = Gather {
            node: self,
            view,
            task,
            encoded: OnceLock::new(),
            pace,
            home,
            uses_hubs: uses_relays,
            is_hub: false,
            lingers,
        };
        let part = gather.all(shards).await?;
        Complete::check(shards, &part.receipts, part.outputs.into_iter().map(typed::<T>).collect())
    }

    pub async fn take_order(self: &Arc<Self>, order: Order) -> Result<Reply> {
        let span = tracing::error_span!("statement", id = order.statement.map(tracing::field::display));
        let (began, shards) = (Instant::now(), order.shards.len());
        let reply = StatementId::attach(order.statement, span.clone(), self.obey(order)).await;
        let elapsed_us = began.elapsed().as_micros() as u64;
        match &reply {
            // A task's own errors are the client's to hear, and may quote its data.
            Ok(_) | Err(Error::Task { .. }) => tracing::debug!(parent: span, shards, elapsed_us, "ran an order"),
            Err(error) => tracing::warn!(parent: span, shards, elapsed_us, %error, "an order failed"),
        }
        reply
    }

    async fn obey(self: &Arc<Self>, order: Order) -> Result<Reply> {
        let ready = order.role != Role::IfReady || self.repair.has_all_of(&order.shards);
        let Some(handler) = self.handler.get().filter(|_| ready) else { return Ok(Reply::Declined) };
        let lingers = order.lingers.filter(|_| !order.role.gathers()).map(|id| (id, order.shards.clone()));
        let work = UNREACHABLE_TIMEOUT.scope(order.timeout, self.clone().carry_out(handler.clone(), order));
        Ok(Reply::Ran(match lingers {
            Some(key) => self.linger(key, StatementId::inherit(work).boxed()).await?,
            None => work.await?,
        }))
    }

    async fn carry_out(self: Arc<Self>, handler: Arc<dyn Handler>, order: Order) -> Result<Ran> {
        let Order { task, shards, pace, role, lingers, .. } = order;
        let (encoded, task) = (OnceLock::from(Ok(task.clone())), handler.decode(task).await?);
        let view = self.view();
        let home = view.me.filter(|_| role == Role::Hub).map(|me| view.map.members[&me].cell);
        let gather = Gather {
            node: &self,
            view,
            task,
            encoded,
            pace,
            home,
            uses_hubs: false,
            is_hub: role == Role::Hub,
            lingers,
        };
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
                    lag_at.get_or_insert_with(|| began + began.elapsed() * LAG_FACTOR + LAG_FLOOR);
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
        let relay_of = |cell| {
            let mut relays = self.node.relays(&self.view, cell).into_iter().filter(|&node| Some(node) != self.view.me);
            let relay = relays.find(untried);
            relay.filter(|&relay| self.node.doubt(map, relay) == 0)
        };
        if self.uses_hubs && cells.len() > RELAYS_ASKED_MAX {
            let all: Vec<Cell> = cells.keys().copied().collect();
            for group in all.chunks(cells.len().isqrt() + 1) {
                if let Some(hub) =
                    group.iter().filter(|&&cell| Some(cell) != self.home).find_map(|&cell| relay_of(cell))
                {
                    orders.insert(
                        (hub, Role::Hub),
                        group.iter().filter_map(|cell| cells.remove(cell)).flatten().collect(),
                    );
                }
            }
        }
        for (cell, shards) in cells {
            // A hub has enough to combine without its own cell's nodes.
            let distant = self.home.is_some_and(|home| home != cell || self.is_hub) && shards.len() > DIRECT_NODES_MAX;
            if let Some(relay) = distant.then(|| relay_of(cell)).flatten() {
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
                let role = if history.desperate || holders.len() == 1 { Role::Anyhow } else { Role::IfReady };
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
        let patience = if self.pace == Pace::Interactive { Patience::Short } else { Patience::Long };
        let silence = |patience: Patience| self.node.silence(self.view.map.address(node), patience.duration());
        let mut order = pin!(self.send(node, role, &shards));
        let miss = tokio::select! {
            biased;
            answer = &mut order => match answer {
                Ok(part) => return Ok(part),
                Err(miss) => Some(miss),
            },
            () = silence(patience) => None,
            () = lagging.cancelled() => None,
        };
        let is_first = history.deadline.is_none();
        let deadline = history.deadline.or(Some(Instant::now() + self.node.unreachable_timeout()));
        let mut others = History { tried: [&history.tried[..], &[node]].concat(), deadline, ..history.clone() };
        match miss {
            Some(Miss::Anywhere(error)) => Err(error),
            Some(Miss::Here(error)) => {
                // A node whose disk has failed is not asked again, and its error says more than that no other was left.
                let is_broken = !matches!(error, Error::Unreachable(_));
                let again = if is_broken { others.clone() } else { History { deadline, ..history } };
                others.passed_over.extend((!is_broken).then_some(node));
                match self.cover(&shards, others).await {
                    Err(Error::Unreachable(_)) if is_broken => {
                        match self.cover(&shards, History { desperate: true, ..again }).await {
                            Err(Error::Unreachable(_)) => Err(error),
                            outcome => outcome,
                        }
                    }
                    // Only the first attempt at these shards begins again, with every copy.
                    Err(error) if is_first => self.insist(&shards, again, error).await,
                    outcome => outcome,
                }
            }
            None => {
                let mut hedge = pin!(async {
                    match self.cover(&shards, others.clone()).await {
                        Err(error) => self.insist(&shards, others, error).await,
                        covered => covered,
                    }
                });
                tokio::select! {
                    biased;
                    answer = &mut order => match answer {
                        Ok(part) => Ok(part),
                        Err(Miss::Anywhere(error @ Error::Task { .. })) => Err(error),
                        Err(_) => hedge.await,
                    },
                    hedged = &mut hedge => match hedged {
                        Ok(_) | Err(Error::Task { .. }) => hedged,
                        // No other copy will do, so this one is waited for while it lives.
                        Err(error) => tokio::select! {
                            biased;
                            answer = order => answer.map_err(|miss| match miss {
                                Miss::Here(_) => error,
                                Miss::Anywhere(error) => error,
                            }),
                            () = silence(patience) => Err(error),
                        },
                    },
                }
            }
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

    async fn send(&self, node: NodeId, role: Role, shards: &[Shard]) -> Result<Part, Miss> {
        let address = self.view.map.address(node);
        // A task that finds something unreachable has waited for it already.
        let blame = |error| match error {
            Error::Io(_) | Error::DiskFull(_) => Miss::Here(error),
            _ => Miss::Anywhere(error),
        };
        let lingers = self.lingers.filter(|_| role.gathers() || self.home.is_none());
        if Some(node) == self.view.me && lingers.is_none() {
            if role == Role::IfReady && !self.node.repair.has_all_of(shards) {
                return Err(Miss::Here(Reply::Declined.into_error(address)));
            }
            return self.run_here(shards).await.map_err(blame);
        }
        let task = self.encoded.get_or_init(|| self.task.encode_any()).clone().map_err(Miss::Anywhere)?;
        let order = Order {
            task,
            shards: shards.to_vec(),
            pace: self.pace,
            role,
            timeout: self.node.unreachable_timeout(),
            lingers,
            statement: StatementId::current(),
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
