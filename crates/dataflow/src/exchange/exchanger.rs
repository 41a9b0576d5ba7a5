//! The coordinator of one plan's exchanges.
//!
//! They share a roster, so the rows that several of them give a shard meet on one node, and the stage that reads them is
//! pinned to that node. Whatever fails, a query or such a stage, the remedy is the same: call the roll, forget the rows that
//! are gone, and run what is due, the earliest exchange first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cluster::{Complete, LatencyClass, Shard};
use exact::{Code, Error, Result, Type};
use futures::FutureExt;
use futures::future::select_all;
use table_executor::{Received, Shuffle, Task};
use tables::{Found, decode, encode, from_cluster};
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::ends::{EndRequest, Lead, is_a_nodes_own};
use super::grid::{Grid, Leg};
use super::relay::{Forwarding, Keeping};
use super::roster::{Roll, RollCall, Roster};
use super::{Exchange, Relay, Sources, Transfer};
use crate::input::{Input, Inputs};
use crate::node::Dataflow;
use crate::pools::{Priority, Spawned, coordinate, transit_priority};
use crate::scratch::{ExchangeId, Lease, QueryNumber};
use crate::tasks::{Envelope, JobTask};

/// Attempts go on until the statement's timeout, counted from the first failure. But they may be long, and two nodes may
/// be lost one after the other, so there are at least this many.
const ATTEMPTS_MIN: u32 = 4;
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// After so many failures in all, the coordinator is patient even if an analyst waits, since the nodes may only be busy.
const HASTY_FAILURES_MAX: u32 = 3;
/// While an analyst waits, a query's nodes ping each other: soon, and then less often.
const FIRST_PROBE_AFTER: Duration = Duration::from_millis(150);
const PROBE_EVERY: Duration = Duration::from_millis(500);

/// Runs exchanges. Their scratch rows last until it is dropped.
#[derive(Default)]
pub struct Exchanger {
    /// From the first exchange on.
    coordinator: Mutex<Option<Coordinator>>,
    /// What a source may have to read again.
    held: parking_lot::Mutex<Vec<Found>>,
}

impl Exchanger {
    pub(crate) fn keep_readable(&self, inputs: &Inputs) {
        let committed = |input: &Input| if let Input::Committed(found, _) = input { Some(found.clone()) } else { None };
        self.held.lock().extend(inputs.values().filter_map(committed));
    }

    /// Gives reports that cover each shard once. It has no time limit while its nodes answer.
    pub async fn exchange<E: Exchange>(
        &self,
        dataflow: &Dataflow,
        transfer: Transfer<E>,
    ) -> Result<(ExchangeId, Vec<E::Report>)> {
        let mut guard = self.coordinator.lock().await;
        let coordinator = match &mut *guard {
            Some(coordinator) => coordinator,
            none => none.insert(Coordinator::start(dataflow, transfer.latency).await?),
        };
        let exchange = coordinator.add(transfer);
        coordinator.complete().await?;
        let grid = &coordinator.exchanges[exchange.number as usize].grid;
        metrics::counter!("whatif_shuffled_rows_total").increment(grid.rows_delivered());
        Ok((exchange, grid.reports().map(|report| decode(report)).collect::<Result<_>>()?))
    }

    /// Gathers a task that reads the exchanges' rows, from the nodes that have them. `task` makes one for each attempt.
    pub(crate) async fn gather<T: cluster::Task>(
        &self,
        task: impl Fn() -> Arc<T>,
        shards: &[Shard],
        latency: LatencyClass,
    ) -> Result<Complete<T::Output>> {
        let mut failures = Failures::default();
        loop {
            let (cluster, roster, latency) = {
                let mut guard = self.coordinator.lock().await;
                let coordinator = guard.as_mut().expect("an exchange has given the rows");
                if failures.count > 0 {
                    coordinator.find_the_cause(BTreeSet::new()).await?;
                }
                coordinator.complete().await?;
                let latency = if latency == LatencyClass::Batch { latency } else { coordinator.latency };
                (coordinator.dataflow.cluster.clone(), coordinator.roster.nodes.clone(), latency)
            };
            let nodes = Vec::from_iter(shards.iter().map(|shard| &roster[*shard as usize][..]));
            match cluster.gather_on(task(), shards, &nodes, latency).await {
                Ok(complete) => return Ok(complete),
                Err(error) => failures.bear(from_cluster(error), cluster.timeout()).await?,
            }
        }
    }
}

/// How often one piece of work has failed.
#[derive(Default)]
struct Failures {
    count: u32,
    first: Option<Instant>,
}

impl Failures {
    /// Gives the error back, unless the work is to be tried again.
    async fn bear(&mut self, error: Error, timeout: Duration) -> Result<()> {
        self.count += 1;
        let may_pass =
            error.code == Code::UNREACHABLE && self.first.get_or_insert_with(Instant::now).elapsed() < timeout;
        let may_be_avoided = error.code == Code::UNREACHABLE || is_a_nodes_own(&error);
        if !(may_pass || (may_be_avoided && self.count < ATTEMPTS_MIN)) {
            return Err(error);
        }
        tracing::warn!(%error, "a part of an exchange is tried again");
        metrics::counter!("whatif_shuffle_retries_total").increment(1);
        sleep(RETRY_AFTER * (self.count - 1)).await;
        Ok(())
    }
}

/// A [`Transfer`] of any kind, and how far it has got.
struct Progress {
    grid: Grid,
    types: Vec<Type>,
    /// Both are envelopes.
    sending: Bytes,
    receiving: Bytes,
    sending_max: usize,
    priority: Priority,
    is_durable: bool,
    wants_digests: bool,
    /// Once it has, its rows may have been read, and it cannot begin anew.
    has_finished: bool,
}

/// An exchange's number, and one of its queries.
type QueryName = (usize, Leg);

struct Running {
    name: QueryName,
    number: u32,
    nodes: BTreeSet<String>,
    receivers: Vec<Task>,
    outcome: Spawned<Vec<Received>>,
}

struct Coordinator {
    dataflow: Dataflow,
    lease: Lease,
    roster: Roster,
    exchanges: Vec<Progress>,
    queries_begun: u32,
    /// How soon a quiet node is given up. It is that of the dearest exchange, since any loss may have all made again.
    latency: LatencyClass,
    failures: u32,
}

impl Coordinator {
    async fn start(dataflow: &Dataflow, latency: LatencyClass) -> Result<Coordinator> {
        let lease = Lease::new(&dataflow.cluster);
        let roll = RollCall { plan: lease.plan, latency, probed: vec![] }.hold(dataflow).await?;
        let mut roster = Roster::default();
        roster.update(roll, |shard| dataflow.cluster.holders(shard));
        Ok(Coordinator {
            dataflow: dataflow.clone(),
            lease,
            roster,
            exchanges: vec![],
            queries_begun: 0,
            latency,
            failures: 0,
        })
    }

    fn add<E: Exchange>(&mut self, transfer: Transfer<E>) -> ExchangeId {
        let Transfer { types, sources, is_repeatable, latency, sending, receiving } = transfer;
        if latency == LatencyClass::Batch {
            self.latency = latency;
        }
        let lone_sender = (sources == Sources::Coordinator).then(|| self.dataflow.cluster.address().to_owned());
        let grid = Grid::new(&self.roster.nodes, self.dataflow.hops, lone_sender);
        let may_mix_readings = grid.has_two_hops() || (!E::IS_DURABLE && self.dataflow.cluster.node_count() > 1);
        self.exchanges.push(Progress {
            grid,
            types,
            sending: Envelope::around(E::KIND, &sending),
            receiving: Envelope::around(E::KIND, &receiving),
            sending_max: E::SENDING_MAX,
            priority: transit_priority(latency),
            is_durable: E::IS_DURABLE,
            wants_digests: may_mix_readings && !is_repeatable,
            has_finished: false,
        });
        self.id_of(self.exchanges.len() - 1)
    }

    fn id_of(&self, exchange: usize) -> ExchangeId {
        ExchangeId { plan: self.lease.plan, number: exchange as u32 }
    }

    /// Returns when every shard has the rows of every exchange.
    async fn complete(&mut self) -> Result<()> {
        let mut running: Vec<Running> = vec![];
        let mut failures = BTreeMap::<QueryName, Failures>::new();
        while let Some((exchange, due)) = self.first_due() {
            for name in due.into_iter().map(|leg| (exchange, leg)) {
                if !running.iter().any(|query| query.name == name) {
                    running.push(self.begin(name));
                }
            }
            let (place, outcome, roll) = self.next_outcome(&mut running).await?;
            let Running { name: name @ (exchange, leg), number, nodes, receivers, .. } = running.swap_remove(place);
            let Progress { grid, has_finished, .. } = &mut self.exchanges[exchange];
            let error = match outcome.map(|received| grid.record(leg, number, receivers, received)) {
                Ok(Ok(())) => continue,
                Ok(Err(_)) if *has_finished => return Err(rows_differ()),
                Ok(Err(_)) => {
                    grid.forget_all();
                    running.drain(..).for_each(|query| self.lease.give_up(query.number));
                    rows_differ()
                }
                Err(error) => error,
            };
            self.lease.give_up(number);
            failures.entry(name).or_default().bear(error, self.dataflow.cluster.timeout()).await?;
            match roll {
                Some(roll) => {
                    self.count_failure();
                    self.heed(roll);
                }
                None => self.find_the_cause(nodes).await?,
            }
            let doomed = running.extract_if(.., |query| !query.nodes.iter().all(|node| self.roster.is_fit(node)));
            doomed.for_each(|query| self.lease.give_up(query.number));
        }
        Ok(())
    }

    /// The earliest exchange with queries that are due, and those. A later one may need its rows.
    fn first_due(&mut self) -> Option<(usize, Vec<Leg>)> {
        self.exchanges.iter_mut().enumerate().find_map(|(number, exchange)| {
            let due = exchange.grid.due();
            exchange.has_finished |= due.is_empty();
            (!due.is_empty()).then_some((number, due))
        })
    }

    fn begin(&mut self, name @ (number, leg): QueryName) -> Running {
        let latency = self.latency;
        self.queries_begun += 1;
        let (exchange, query) = (self.id_of(number), self.queries_begun);
        let Progress { grid, types, sending, receiving, priority, .. } = &self.exchanges[number];
        let (produce, receiving) = match leg {
            Leg::Direct => (sending.clone(), receiving.clone()),
            Leg::Group(group) => {
                let keeping = Keeping { group: group as u32, types: types.clone(), priority: *priority };
                (sending.clone(), Envelope::around(Relay::KIND, &keeping))
            }
            Leg::Column(column) => {
                let forwarding = Forwarding { exchange, first_shard: grid.first_shard(column), priority: *priority };
                (Envelope::around(Relay::KIND, &forwarding), receiving.clone())
            }
        };
        let (senders, mut receivers) = grid.query(leg, &self.roster.nodes);
        let cluster = self.dataflow.cluster.clone();
        let leader = receivers.iter().position(|task| task.node == cluster.address());
        receivers.swap(0, leader.unwrap_or(0));
        let nodes = senders.iter().chain(&receivers).map(|task| task.node.clone()).collect();
        let leader = receivers[0].node.clone();
        let origin = QueryNumber { plan: exchange.plan, exchange: exchange.number, query };
        let lead = Lead(Shuffle {
            types: types.clone(),
            senders,
            receivers: receivers.clone(),
            produce: encode(&EndRequest { origin, request: produce }),
            consume: encode(&EndRequest { origin, request: receiving }),
            producing_max: self.exchanges[number].sending_max,
            wants_digests: self.exchanges[number].wants_digests && !matches!(leg, Leg::Column(_)),
        });
        let task = JobTask::new(self.dataflow.clone(), lead);
        let outcome = coordinate(async move {
            let complete = cluster.gather_on(task, &[0], &[&leader], latency).await.map_err(from_cluster)?;
            Ok(complete.into_outputs().remove(0))
        });
        Running { name, number: query, nodes, receivers, outcome }
    }

    /// The place of the next query to end, its outcome, and the roll call that ended it if one did.
    async fn next_outcome(&self, running: &mut [Running]) -> Result<(usize, Result<Vec<Received>>, Option<Roll>)> {
        let is_watched = |query: &Running| self.latency == LatencyClass::Interactive && query.nodes.len() > 1;
        let watched = Vec::from_iter(running.iter().map(|query| is_watched(query).then(|| query.nodes.clone())));
        let call = self.roll_call(watched.iter().flatten().cloned().collect());
        let watching = async {
            let mut pause = FIRST_PROBE_AFTER;
            loop {
                sleep(pause).await;
                pause = PROBE_EVERY.min(pause * 2);
                let roll = call.clone().hold(&self.dataflow).await?;
                if let Some(place) =
                    watched.iter().position(|nodes| nodes.iter().any(|nodes| roll.finds_a_cut_among(nodes)))
                {
                    let error =
                        Error::new(Code::UNREACHABLE, "rows could not be moved: some nodes cannot reach each other");
                    return Ok((place, Err(error), Some(roll)));
                }
            }
        };
        tokio::select! {
            biased;
            (outcome, place, _) = select_all(running.iter_mut().map(|query| (&mut query.outcome).boxed())) => Ok((place, outcome, None)),
            cut = watching, if !call.probed.is_empty() => cut,
        }
    }

    fn count_failure(&mut self) {
        self.failures += 1;
        if self.failures > HASTY_FAILURES_MAX {
            self.latency = LatencyClass::Batch;
        }
    }

    /// After some work of these nodes has failed. If they all seem to be there, one may have been excused, or a link between
    /// two of them may be cut.
    async fn find_the_cause(&mut self, nodes: BTreeSet<String>) -> Result<()> {
        self.count_failure();
        let roll = self.roll_call(vec![]).hold(&self.dataflow).await?;
        self.heed(roll);
        if nodes.iter().all(|node| self.roster.is_fit(node)) || self.roster.excuses_any() {
            let roll = self.roll_call(vec![nodes]).hold(&self.dataflow).await?;
            self.heed(roll);
        }
        Ok(())
    }

    fn roll_call(&self, probed: Vec<BTreeSet<String>>) -> RollCall {
        RollCall { plan: self.lease.plan, latency: self.latency, probed }
    }

    fn heed(&mut self, roll: Roll) {
        self.roster.update(roll, |shard| self.dataflow.cluster.holders(shard));
        for Progress { grid, is_durable, .. } in &mut self.exchanges {
            grid.forget_lost(*is_durable, |node, query| self.roster.has_rows(node, query));
        }
    }
}

fn rows_differ() -> Error {
    Error::new(Code::UNREACHABLE, "a node was lost, and the rows that it had came out differently a second time")
        .with_hint("It is safe to try again.")
}
