//! One node's share of one gather: choosing a node for each shard, and choosing again when that fails or lags.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture, try_join};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::admission::Admission;
use super::receipt::Partial;
use super::task::AnyTask;
use crate::catalog::view::View;
use crate::context::UNREACHABLE_TIMEOUT;
use crate::placement::{GroupId, Map};
use crate::statement::StatementId;
use crate::transport::latency::LatencyClass;
use crate::transport::message::{Cost, GatherId, Receipt, Reply, Request, Role, TaskRequest, TaskResult};
use crate::transport::peers::Peers;
use crate::transport::tree::{CANDIDATES_MAX, DIRECT_NODES_MAX, is_large};
use crate::{Class, Error, NodeId, Result, Shard, Turn};

/// Less than this behind its siblings, a request is not worth repeating.
const LAG_FLOOR: Duration = Duration::from_millis(25);
const LAST_ONE_IN: usize = 8;
/// Booked work may stand in lines, and only its first holder may have a circuit for it. So it has twice the usual time, and at least this and its price.
const BOOKED_LAG_FLOOR: Duration = Duration::from_millis(200);
/// A request in another's place has at least so long before it lags too, since its node may have to open its terms first.
const REPEAT_LAG_FLOOR: Duration = Duration::from_millis(500);
/// The `unreachable_timeout` of the other holders, once one has waited for all of the statement's.
const SECOND_OPINION_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a repeat waits for the budget. A node that stays silent through that is doing no work that the repeat would double.
const BUDGET_AWAITED_FOR: Duration = Duration::from_secs(1);
const INSIST_AFTER_FIRST: Duration = Duration::from_millis(100);
const INSIST_AFTER_MAX: Duration = Duration::from_secs(1);
/// Long work may have large outputs, so they are combined as they arrive.
const OUTPUTS_HELD_MAX: usize = 6;
/// After so many nodes have failed a shard, only its holders are still asked.
const TRIED_MAX: usize = 5;
/// Each race runs inside the one before, and takes stack. One that is deeper leaves the insisting to those around it.
const NESTED_RACES_MAX: usize = 16;

impl Role {
    pub(super) fn gathers(self) -> bool {
        matches!(self, Role::BranchRelay | Role::Relay)
    }

    /// The role of those that a node in this one asks.
    pub(super) fn next(self) -> Role {
        if self == Role::BranchRelay { Role::Relay } else { Role::IfReady }
    }

    /// When a request lags, if half of its siblings took this long. A gatherer looks after its own laggards, so it gets
    /// more time.
    fn lags_after(self, median: Duration) -> Duration {
        if self.gathers() { median * 3 / 2 + LAG_FLOOR * 2 } else { median * 5 / 4 + LAG_FLOOR }
    }
}

/// One node's view of one gather.
pub(super) struct Gather<'a> {
    pub peers: &'a Arc<Peers>,
    pub admission: &'a Admission,
    /// With when this node got it.
    pub turn: Option<(Turn, Instant)>,
    /// Whether a request without siblings is known to be quick.
    pub is_light: bool,
    pub view: View,
    pub task: Arc<dyn AnyTask>,
    pub encoded: OnceLock<Result<Bytes>>,
    pub latency: LatencyClass,
    /// The role of those that it asks, where they are to be had and there are shards enough.
    pub asks: Role,
    /// Only the coordinator needs them.
    pub branches: Vec<Vec<GroupId>>,
    /// Those of its own request, which it passes on.
    pub suspects: Vec<String>,
    pub retained_for: Option<GatherId>,
    /// A relay gives up as soon as no likely node is left for a shard. The trouble may be in its own links, and it is
    /// for the coordinator to insist.
    pub is_relay: bool,
    /// Set once every copy of some shard is suspect, or has been tried in vain.
    pub is_stuck: SetOnce<()>,
}

/// What has happened to some shards so far.
#[derive(Clone, Default)]
struct History {
    /// The nodes that are not to be asked now.
    tried: Vec<NodeId>,
    /// Those of them that declined or refused the connection. They are asked again in every further round.
    passed_over: Vec<NodeId>,
    /// Those of them that fell silent, each with a handle that lives while its request is out.
    silent: Vec<(NodeId, Weak<()>)>,
    /// How many races they are inside of.
    races: usize,
    /// When to give up, set at the first sign of trouble.
    deadline: Option<Instant>,
    /// Whether every copy has been tried before.
    desperate: bool,
    /// Whether a holder has waited in vain for what they need. The others are asked only once then, and may not decline.
    is_second_opinion: bool,
    /// Whether a node that lags is still at work on them.
    hedged: bool,
    /// The role of a relay that has given them up. Only nodes further down the tree are asked then.
    given_up_by: Option<Role>,
    /// That of the requests among which they were last asked for. One in their place may have no siblings of its own.
    lag: Lag,
}

/// Set when those of some requests that are still out lag, to how long they have been out.
type Lag = Arc<SetOnce<Duration>>;

impl History {
    /// Lets those be asked again whose silence has ended in a lost request, once they are heard from.
    fn forgive_silence(&mut self, is_heard: impl Fn(NodeId) -> bool) {
        for (node, _) in self.silent.extract_if(.., |(node, request)| request.strong_count() == 0 && is_heard(*node)) {
            self.tried.retain(|&tried| tried != node);
        }
    }

    /// Returns when requests that began then, in another's place, have taken longer than that one was given.
    async fn overdue(&self, began: Instant) {
        if !(1..CANDIDATES_MAX).contains(&self.tried.len()) {
            return std::future::pending().await;
        }
        sleep_until(began + REPEAT_LAG_FLOOR.max(*self.lag.wait().await)).await;
    }
}

/// Why a node did not give a result.
enum Miss {
    /// Another copy may do better.
    Here(Error),
    /// It has the others, and perhaps circuits for them, but not yet these.
    Unready(Vec<Shard>, Error),
    /// A relay could not reach all the shards.
    Beyond(Error),
    /// The task has waited in vain for something unreachable. The trouble may be in that node's own links.
    Stranded(Error),
    Anywhere(Error),
}

impl Gather<'_> {
    pub(super) async fn all(&self, shards: &[Shard]) -> Result<Partial> {
        if let Some(shard) = shards.iter().find(|&&shard| shard >= self.view.map.shard_count()) {
            return Err(Error::Invalid(format!("there is no shard {shard}")));
        }
        self.cover(shards, History::default()).await
    }

    pub(super) async fn combine(&self, part: Partial) -> Result<Partial> {
        let outputs = if part.outputs.len() > 1 { self.task.combine_any(part.outputs).await? } else { part.outputs };
        Ok(Partial { outputs, ..part })
    }

    /// Gets each of the shards run once, by nodes that have not been tried.
    fn cover<'a>(&'a self, shards: &'a [Shard], history: History) -> BoxFuture<'a, Result<Partial>> {
        async move {
            let began = Instant::now();
            let lag = Lag::default();
            let requests = self.route(shards, &history)?;
            let are_first_tries = history.tried.is_empty() && !history.desperate;
            self.peers.budget.earn(if are_first_tries { requests.len() } else { 0 });
            let attempt = |((node, role), shards)| {
                self.attempt(node, role, shards, History { lag: lag.clone(), ..history.clone() })
            };
            let mut attempts: FuturesUnordered<_> =
                requests.into_iter().map(attempt).map(FutureExt::left_future).collect();
            let asked = attempts.len();
            // A request without siblings can be seen to lag only if it is known to be light.
            let is_lone_and_light = attempts.len() == 1 && are_first_tries && self.is_light;
            let mut lag_at = is_lone_and_light.then(|| began + self.asks.lags_after(LAG_FLOOR * 2));
            let mut whole = Partial::default();
            loop {
                let next = tokio::select! {
                    biased;
                    next = attempts.next() => Ok(next),
                    Some(()) = OptionFuture::from(lag_at.map(sleep_until)), if !lag.initialized() => Err(()),
                    () = history.overdue(began), if !lag.initialized() => Err(()),
                };
                match next {
                    Ok(None) => return Ok(whole),
                    Ok(Some(part)) => {
                        let part = part?;
                        // What combining left as many as before must not be combined again and again.
                        let is_few = part.outputs.len() < OUTPUTS_HELD_MAX;
                        whole.add(part);
                        if self.latency == LatencyClass::Batch && is_few && whole.outputs.len() >= OUTPUTS_HELD_MAX {
                            // Beside the attempts: combining may need what one of them holds until it is polled.
                            attempts.push(self.combine(std::mem::take(&mut whole)).right_future());
                        }
                    }
                    Err(()) => drop(lag.set(began.elapsed())),
                }
                if self.latency == LatencyClass::Interactive && attempts.len() <= asked / 2 {
                    let after = self.lags_after(began.elapsed(), attempts.len() * LAST_ONE_IN <= asked);
                    lag_at = Some(lag_at.map_or(began + after, |at| at.min(began + after)));
                }
            }
        }
        .boxed()
    }

    /// When the requests that are still out lag, if the others have taken this long.
    fn lags_after(&self, elapsed: Duration, are_last: bool) -> Duration {
        let usual = self.asks.lags_after(elapsed);
        match &self.turn {
            Some((turn, _)) if turn.class != Class::Light || !turn.crowded_for.is_zero() => {
                (usual * 2).max(BOOKED_LAG_FLOOR + turn.price)
            }
            // A host has paused them, and with time to spare a repeat costs next to nothing.
            Some(_) if are_last && !self.asks.gathers() => elapsed * 5 / 4 + LAG_FLOOR / 5,
            _ => usual,
        }
    }

    /// Chooses a node for each shard.
    fn route(&self, shards: &[Shard], history: &History) -> Result<BTreeMap<(NodeId, Role), Vec<Shard>>> {
        let map = &self.view.map;
        let mut groups = BTreeMap::<GroupId, Vec<Shard>>::new();
        shards.iter().for_each(|&shard| groups.entry(map.group_of(shard)).or_default().push(shard));
        let untried = |node: &NodeId| !history.tried.contains(node);
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        let likely =
            |nodes: Vec<NodeId>| nodes.into_iter().find(untried).filter(|&node| self.peers.suspicion(map, node) == 0);
        let may_ask = |role| self.asks <= role && history.given_up_by.is_none_or(|relay| relay < role);
        // Even one shard goes along the tree, where a link to its holder would be new.
        let is_far =
            |shards: &Vec<Shard>| shards.iter().any(|&shard| self.peers.is_far(&self.view, map.holders(shard)[0]));
        if may_ask(Role::BranchRelay) {
            let home = self.view.me.map(|me| map.members[&me].group);
            for branch in &self.branches {
                let mut asked = branch.iter().filter_map(|group| groups.get(group));
                let is_home = home.is_some_and(|home| branch.contains(&home));
                let is_spanned = asked.clone().count() > DIRECT_NODES_MAX || (!is_home && asked.any(is_far));
                if let Some(branch_relay) =
                    is_spanned.then(|| likely(self.peers.branch_relays(&self.view, branch))).flatten()
                {
                    let shards = branch.iter().filter_map(|group| groups.remove(group)).flatten();
                    requests.insert((branch_relay, Role::BranchRelay), shards.collect());
                }
            }
        }
        for (group, shards) in groups {
            let is_spanned = may_ask(Role::Relay) && (shards.len() > DIRECT_NODES_MAX || is_far(&shards));
            let relay = is_spanned.then(|| likely(self.peers.relays(&self.view, group))).flatten();
            // If so many are silent, the trouble is this node's, and links to all the others would add to it.
            let are_relays_silent = is_spanned && (relay.is_none() || history.silent.len() > 2 * CANDIDATES_MAX);
            if are_relays_silent && is_large(map) {
                return Err(self.unreachable(shards[0]));
            }
            if let Some(relay) = relay {
                requests.insert((relay, Role::Relay), shards);
                continue;
            }
            for shard in shards {
                let holders = map.holders(shard);
                // In the end any neighbour will do: it may find the copies that substitutes or former holders keep.
                let neighbours = if history.desperate && history.tried.len() < TRIED_MAX {
                    map.group(group, shard)
                } else {
                    Vec::new()
                };
                let neighbour =
                    neighbours.into_iter().filter(untried).filter(|&node| self.peers.suspicion(map, node) == 0).take(1);
                let holder = holders
                    .iter()
                    .copied()
                    .filter(untried)
                    .chain(neighbour)
                    .min_by_key(|&node| self.peers.suspicion(map, node))
                    .filter(|&node| !self.is_relay || self.peers.suspicion(map, node) == 0);
                // With the other holders silent, one that has yet to fetch its copies must not decline.
                let is_silent = |node: &NodeId| self.peers.suspicion(map, *node) > 0;
                let is_last = holders.iter().filter(|&&other| Some(other) != holder).all(is_silent);
                let role = match history {
                    History { hedged: true, .. } => Role::Hedged,
                    _ if history.desperate || history.is_second_opinion || is_last => Role::Anyhow,
                    _ => Role::IfReady,
                };
                requests.entry((holder.ok_or_else(|| self.unreachable(shard))?, role)).or_default().push(shard);
            }
        }
        Ok(requests)
    }

    /// Gets the shards run by one node, or else by others.
    async fn attempt(&self, node: NodeId, role: Role, shards: Vec<Shard>, history: History) -> Result<Partial> {
        if self.peers.suspicion(&self.view.map, node) > 0 {
            self.note_stuck(&history);
        }
        let suspects = history.tried.iter().filter(|&&tried| self.peers.suspicion(&self.view.map, tried) > 0);
        let suspects =
            suspects.map(|&suspect| self.view.map.address(suspect).into()).chain(self.suspects.clone()).collect();
        let mut request =
            pin!(UNREACHABLE_TIMEOUT.scope(self.timeout(&history), self.send(node, role, &shards, suspects)));
        let hedged = async {
            history.lag.wait().await;
            // Or the same nodes' requests would always be the ones that find the budget spent.
            while !self.peers.budget.allows_hedge() {
                if self.turn.is_none() {
                    return std::future::pending().await;
                }
                sleep(BOOKED_LAG_FLOOR / 4).await;
            }
            let hedged = History {
                tried: [&history.tried[..], &[node]].concat(),
                deadline: Some(Instant::now()),
                hedged: true,
                given_up_by: history.given_up_by,
                lag: history.lag.clone(),
                ..History::default()
            };
            match self.cover(&shards, hedged).await {
                Ok(part) => Ok(part),
                // Only the laggard may have what the task needs. Its caller can do without that, once the node has been given up.
                Err(error @ Error::Task { .. }) if !role.gathers() => {
                    self.relief(node, &shards).await;
                    Err(error)
                }
                Err(_) => std::future::pending().await,
            }
        };
        let miss = tokio::select! {
            biased;
            answer = &mut request => match answer {
                Ok(part) => return Ok(part),
                Err(miss) => Some(miss),
            },
            () = self.time_to_race(node) => None,
            outcome = hedged => return outcome,
        };
        match miss {
            Some(Miss::Anywhere(error)) => Err(error),
            Some(Miss::Here(error)) => self.replace(node, &shards, history, error).await,
            Some(Miss::Unready(lacking, error)) => self.divide(node, role, &shards, lacking, history, error).await,
            Some(Miss::Beyond(error)) => {
                let _ = timeout(BUDGET_AWAITED_FOR, self.peers.budget.spend()).await;
                self.replace(node, &shards, History { given_up_by: Some(role), ..history }, error).await
            }
            Some(Miss::Stranded(error)) => self.ask_other_holders(node, &shards, &history, error).await,
            None => self.race(node, request, &shards, self.without(node, &history)).await,
        }
    }

    /// Leaves a node the shards that it has, and covers those that it lacks.
    fn divide<'a>(
        &'a self,
        node: NodeId,
        role: Role,
        shards: &[Shard],
        lacking: Vec<Shard>,
        history: History,
        error: Error,
    ) -> BoxFuture<'a, Result<Partial>> {
        let ready = Vec::from_iter(shards.iter().copied().filter(|shard| !lacking.contains(shard)));
        async move {
            let own = OptionFuture::from((!ready.is_empty()).then(|| self.attempt(node, role, ready, history.clone())));
            let (mut whole, own) =
                try_join(self.replace(node, &lacking, history, error), own.map(Option::transpose)).await?;
            whole.add(own.unwrap_or_default());
            Ok(whole)
        }
        .boxed()
    }

    /// Returns when the node was the first holder of these shards, and is that of none any more.
    async fn relief(&self, node: NodeId, shards: &[Shard]) {
        let leads = |map: &Map| shards.iter().any(|&shard| map.holders(shard)[0] == node);
        while !leads(&self.view.map) || leads(&self.peers.catalog.view().map) {
            sleep(BOOKED_LAG_FLOOR).await;
        }
    }

    async fn silence(&self, node: NodeId) {
        self.peers.silence(self.view.map.address(node), self.latency.ping_timeout().duration()).await;
    }

    /// Returns when the node is silent, and still is once the budget has been waited for.
    async fn time_to_race(&self, node: NodeId) {
        loop {
            self.silence(node).await;
            let began = Instant::now();
            let _ = timeout(BUDGET_AWAITED_FOR, self.peers.budget.spend()).await;
            if !self.peers.was_heard_within(self.view.map.address(node), began.elapsed()) {
                return;
            }
        }
    }

    /// Returns when the node is silent, and has not been heard in all the time that it may take.
    async fn lasting_silence(&self, node: NodeId) {
        self.silence(node).await;
        while self.peers.was_heard_within(self.view.map.address(node), self.patience()) {
            self.silence(node).await;
        }
    }

    fn note_stuck(&self, history: &History) {
        if !history.hedged {
            let _ = self.is_stuck.set(());
        }
    }

    fn patience(&self) -> Duration {
        if self.is_relay { Duration::ZERO } else { self.peers.context.unreachable_timeout() }
    }

    /// The `unreachable_timeout` of a request. One that insists has what is left of the gather's, if someone is waiting.
    fn timeout(&self, history: &History) -> Duration {
        let whole = self.peers.context.unreachable_timeout();
        let deadline = history.deadline.filter(|_| history.desperate && self.latency != LatencyClass::Batch);
        deadline.map_or(whole, |deadline| whole.min(SECOND_OPINION_TIMEOUT.max(deadline - Instant::now())))
    }

    fn without(&self, node: NodeId, history: &History) -> History {
        let deadline = history.deadline.or(Some(Instant::now() + self.patience()));
        History { tried: [&history.tried[..], &[node]].concat(), deadline, ..history.clone() }
    }

    /// Covers the shards of a node that has failed them.
    async fn replace(&self, node: NodeId, shards: &[Shard], history: History, error: Error) -> Result<Partial> {
        let is_first = history.deadline.is_none();
        let mut others = self.without(node, &history);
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

    /// Covers the shards of a node that could not reach what they need. It has waited for that, so the others do not.
    async fn ask_other_holders(
        &self,
        node: NodeId,
        shards: &[Shard],
        history: &History,
        error: Error,
    ) -> Result<Partial> {
        if self.is_relay {
            return Err(error);
        }
        let others = History {
            deadline: Some(Instant::now()),
            desperate: false,
            is_second_opinion: true,
            ..self.without(node, history)
        };
        let timeout = self.peers.context.unreachable_timeout().min(SECOND_OPINION_TIMEOUT);
        match UNREACHABLE_TIMEOUT.scope(timeout, self.cover(shards, others)).await {
            Err(Error::Unreachable(_)) => Err(error),
            outcome => outcome,
        }
    }

    /// Covers the shards of a silent node, while its request stays out.
    async fn race(
        &self,
        node: NodeId,
        mut request: impl Future<Output = Result<Partial, Miss>> + Unpin,
        shards: &[Shard],
        mut others: History,
    ) -> Result<Partial> {
        let request_is_out = Arc::new(());
        others.silent.push((node, Arc::downgrade(&request_is_out)));
        others.races += 1;
        let mut hedge = pin!(async {
            match self.cover(shards, others.clone()).await {
                Err(error) if others.races <= NESTED_RACES_MAX => self.insist(shards, others, error).await,
                covered => covered,
            }
        });
        let error = tokio::select! {
            biased;
            answer = &mut request => return match answer {
                Ok(part) => Ok(part),
                Err(Miss::Anywhere(error @ Error::Task { .. })) => Err(error),
                Err(_) => {
                    drop(request_is_out);
                    hedge.await
                }
            },
            hedged = &mut hedge => match hedged {
                Ok(_) | Err(Error::Task { .. }) => return hedged,
                Err(error) => error,
            },
        };
        // No other copy will do, so this one is waited for while it lives.
        tokio::select! {
            biased;
            answer = request => answer.map_err(|miss| match miss {
                Miss::Here(_) | Miss::Unready(..) | Miss::Beyond(_) => error,
                Miss::Stranded(error) | Miss::Anywhere(error) => error,
            }),
            () = self.lasting_silence(node) => Err(error),
        }
    }

    /// Tries again and again, until the deadline, while the trouble is that nodes cannot be reached.
    async fn insist(&self, shards: &[Shard], mut history: History, mut error: Error) -> Result<Partial> {
        let passed_over = std::mem::take(&mut history.passed_over);
        history.tried.retain(|node| !passed_over.contains(node));
        let deadline = history.deadline.unwrap_or_else(Instant::now);
        self.note_stuck(&history);
        let mut backoff = self.peers.context.settings.backoff().between(INSIST_AFTER_FIRST, INSIST_AFTER_MAX);
        while matches!(error, Error::Unreachable(_)) && backoff.pause_until(deadline).await {
            history.forgive_silence(|node| self.peers.suspicion(&self.view.map, node) == 0);
            match self.cover(shards, History { desperate: true, ..history.clone() }).await {
                Ok(part) => return Ok(part),
                Err(next) => error = next,
            }
        }
        Err(error)
    }

    async fn send(&self, node: NodeId, role: Role, shards: &[Shard], suspects: Vec<String>) -> Result<Partial, Miss> {
        let address = self.view.map.address(node);
        let blame = |error| match error {
            Error::Io(_) | Error::DiskFull(_) => Miss::Here(error),
            Error::Unreachable(_) => Miss::Stranded(error),
            _ => Miss::Anywhere(error),
        };
        let miss = |reply| match reply {
            Reply::Failed(error) => blame(error),
            Reply::Declined if role.gathers() => Miss::Beyond(Reply::Declined.into_error(address)),
            Reply::Unready(lacking) => Miss::Unready(lacking, Reply::Declined.into_error(address)),
            other => Miss::Here(other.into_error(address)),
        };
        if Some(node) == self.view.me && self.retained_for.is_none() {
            let _turn = self
                .admission
                .accept(role, shards, self.turn.as_ref().map(|(turn, _)| turn))
                .await
                .map_err(|lacking| miss(Reply::Unready(lacking)))?;
            return self.run_here(shards, role).await.map_err(blame);
        }
        let whole = || self.encoded.get_or_init(|| self.task.encode_any()).clone();
        let task = self.task.encode_any_for(shards).unwrap_or_else(whole).map_err(Miss::Anywhere)?;
        let request = TaskRequest {
            task,
            shards: shards.to_vec(),
            latency: self.latency,
            role,
            timeout: self.peers.context.unreachable_timeout(),
            retained_for: self.retained_for,
            statement: StatementId::current(),
            suspects,
            caller: self.peers.context.settings.address.clone(),
            turn: self.turn_now(),
        };
        match self.peers.call(address, Request::Run(request)).await.map_err(Miss::Here)? {
            Reply::Ran(TaskResult { receipts, outputs, cost }) => {
                let outputs = outputs.into_iter().map(|output| self.task.decode_any_output(output));
                let outputs = outputs.collect::<Result<_>>().map_err(Miss::Anywhere)?;
                Ok(Partial { receipts, outputs, cost })
            }
            other => Err(miss(other)),
        }
    }

    fn turn_now(&self) -> Option<Turn> {
        let (turn, since) = self.turn.clone()?;
        Some(Turn { due_in: turn.due_in.saturating_sub(since.elapsed()), ..turn })
    }

    pub(super) async fn run_here(&self, shards: &[Shard], role: Role) -> Result<Partial> {
        fail::fail_point!("gather::task", |_| std::process::abort());
        let turn = self.turn_now();
        let own = turn.as_ref().filter(|_| role != Role::Hedged);
        let overheard = own.and_then(|turn| self.peers.overhear(turn));
        let in_hand =
            own.filter(|turn| turn.class != Class::Long).map(|turn| (self.peers.context.pace.take_up(), turn.price));
        let (outputs, cost) = self.task.run_any(shards, turn.as_ref()).await?;
        in_hand.into_iter().for_each(|(in_hand, price)| in_hand.finish(price));
        overheard.into_iter().for_each(|booked| booked.settle_overheard(cost));
        let node = self.view.me.unwrap_or_default();
        let receipts = shards.iter().map(|&shard| Receipt { shard, node }).collect();
        Ok(Partial { receipts, outputs, cost: Cost { sum: cost, most: cost } })
    }

    fn unreachable(&self, shard: Shard) -> Error {
        let holders: Vec<_> = self.view.map.holders(shard).iter().map(|&node| self.view.map.address(node)).collect();
        Error::Unreachable(format!("shard {shard} is unreachable: its copies are on {}", holders.join(", ")))
    }
}
