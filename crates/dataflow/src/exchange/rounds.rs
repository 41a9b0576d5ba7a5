//! The attempts of one exchange, and what is kept when one fails.
//!
//! An attempt needs all its nodes, and counts only as a whole. Two things bound what a fault costs:
//!
//! - While an analyst waits, the nodes are watched, and an attempt is given up half a second after a fault. Other work waits for a
//!   silent node, a cut link or a stalled disk about as long as the attempt had run, since that is what a wrong guess would cost.
//! - A large exchange goes in *rounds*, each of which moves some of the rows, such as those that a few shards of every node give.
//!   Those then have their copies, so a fault costs only the round that it meets.
//!
//! ```text
//! round 1   A {0 1}   B {4 5}   C {8 9}      ✓
//! round 2   A {2 3}   B {6 7}   C {10 11}    C falls silent
//! round 2   A {2 3}   B {6 7}                ✓
//! round 3   A {10}    B {11}                 ✓
//! ```
//!
//! Each shard's rows come from exactly one attempt, since it leaves `unsent` just when that attempt's reports are kept.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cluster::{Fault, LatencyClass, Shard, StatementId};
use exact::{Code, Error, Result, Type};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::Itertools;
use scheduler::Account;
use tables::encode;
use tokio::time::timeout;

use super::grid::{Grid, ONE_HOP_NODES_MAX};
use super::inbox::AttemptId;
use super::orders::{Duty, Failure, Order};
use super::roll::Roll;
use super::{Exchange, broken};
use crate::node::Dataflow;

/// Attempts go on until the statement's timeout, counted from a round's first failure. But they may be long, and two nodes may
/// be lost one after the other, so a round may fail at least this often.
const FAILURES_MIN: u32 = 5;
/// So many of them are owed beside the watch's alarms, which may all be false: one for each of two nodes, and the last.
const REAL_FAILURES_MIN: u32 = 3;
/// For errors that do not say whose disk it is, or name one that was known to be full.
const FULL_DISKS_MAX: u32 = 4;
/// One for each of two nodes in trouble, and two false alarms. After that the attempts are patient even if an analyst waits,
/// since the nodes may only be busy.
const HASTY_FAILURES_MAX: u32 = 4;
/// The same for work that no analyst waits for.
const IMPATIENT_FAILURES_MAX: u32 = 2;
/// A disk or a link that is still at fault is reported again within this time.
const CONFIRMED_WITHIN: Duration = Duration::from_millis(200);
/// What a node reads in one round while an analyst waits, in about a quarter of a second.
const AWAITED_ROUND_ROWS: u64 = 500_000;
/// And otherwise. A round's segments are then as large as any.
const ROUND_ROWS: u64 = 3_000_000;
/// However far the thresholds shrink. Each round writes a segment for every shard.
const ROUND_ROWS_MIN: u64 = 10_000;

/// Coordinates one exchange.
pub struct Rounds<E: Exchange> {
    dataflow: Dataflow,
    worker: E::Worker,
    types: Vec<Type>,
    receiving: Bytes,
    latency: LatencyClass,
    roll: Roll,
    /// The latest.
    attempt: AttemptId,
    /// In all rounds.
    failures: u32,
    nodes_max: usize,
    has_given_up: bool,
}

impl<E: Exchange> Rounds<E> {
    /// For rows of these types.
    pub fn new(
        dataflow: &Dataflow,
        worker: &E::Worker,
        types: Vec<Type>,
        receiving: &E::Receiving,
        latency: LatencyClass,
    ) -> Rounds<E> {
        let attempt = AttemptId { exchange: rand::random(), number: 0 };
        let (dataflow, worker, roll) = (dataflow.clone(), worker.clone(), Roll::new(attempt.exchange));
        Rounds {
            dataflow,
            worker,
            types,
            receiving: encode(receiving),
            latency,
            roll,
            attempt,
            failures: 0,
            nodes_max: 0,
            has_given_up: false,
        }
    }

    /// The most nodes that a round has had.
    pub(crate) fn nodes(&self) -> usize {
        self.nodes_max
    }

    /// Whether a round has failed because its attempts did, though every shard had a node.
    pub fn has_given_up(&self) -> bool {
        self.has_given_up
    }

    /// Has every shard send once. Each reads about `shard_rows`. `keep` is given each round's report.
    pub async fn all_shards(
        &mut self,
        sending: &E::Sending,
        shard_rows: u64,
        mut keep: impl FnMut(E::Report),
    ) -> Result<()> {
        let round_rows = if self.latency == LatencyClass::Interactive { AWAITED_ROUND_ROWS } else { ROUND_ROWS };
        let round_rows = self.dataflow.thresholds.shrink(round_rows).max(ROUND_ROWS_MIN);
        let may_lose_a_node = self.dataflow.cluster.node_count() > 1;
        let shards_a_round = if may_lose_a_node { round_rows.div_ceil(shard_rows.max(1)) as usize } else { usize::MAX };
        let mut unsent = BTreeSet::from_iter(self.dataflow.shards());
        while !unsent.is_empty() {
            let plan = |grid: &Grid| {
                let due = |own: Vec<_>| own.into_iter().filter(|shard| unsent.contains(shard)).take(shards_a_round);
                let senders = grid.shards_by_node().into_iter().flat_map(due).collect_vec();
                if senders.len() < grid.shards().len() {
                    metrics::counter!("whatif_shuffle_round_shards_total").increment(senders.len() as u64);
                }
                (senders, sending.clone())
            };
            let (senders, report) = self.round(plan).await?;
            senders.iter().for_each(|shard| _ = unsent.remove(shard));
            keep(report);
        }
        Ok(())
    }

    /// Makes attempts until one succeeds. For each, `plan` tells which shards send, and what. Gives the last one's shards and report.
    pub async fn round(&mut self, plan: impl Fn(&Grid) -> (Vec<Shard>, E::Sending)) -> Result<(Vec<Shard>, E::Report)> {
        let (mut failures, mut full_disks) = (Failures::default(), 0);
        let mut backoff = cluster::Backoff::random();
        loop {
            let latency = if self.failures < HASTY_FAILURES_MAX { self.latency } else { LatencyClass::Batch };
            let grid = self.roll.call(&self.dataflow, latency).await?;
            let ((senders, sending), nodes) = (plan(&grid), grid.nodes().len());
            match self.attempt(grid, senders.clone(), sending, latency, &mut failures).await {
                Err(error) if error.code == Code::DISK_FULL && full_disks < FULL_DISKS_MAX => {
                    full_disks += u32::from(!self.roll.note(&error));
                }
                Err(error) if error.code == Code::UNREACHABLE => {
                    failures.add();
                    self.failures += 1;
                    self.has_given_up = failures.are_too_many(self.dataflow.cluster.timeout());
                    if self.has_given_up {
                        return Err(error);
                    }
                    tracing::warn!(%error, "a {} is tried again", E::KIND);
                    metrics::counter!("whatif_shuffle_retries_total").increment(1);
                    // Each of two lost nodes may cost an attempt.
                    if failures.all > 2 {
                        backoff.pause().await;
                    }
                }
                outcome => {
                    self.nodes_max = self.nodes_max.max(nodes);
                    return Ok((senders, outcome?));
                }
            }
        }
    }

    async fn attempt(
        &mut self,
        grid: Arc<Grid>,
        senders: Vec<Shard>,
        sending: E::Sending,
        latency: LatencyClass,
        failures: &mut Failures,
    ) -> Result<E::Report> {
        self.attempt.number += 1;
        let cluster = &self.dataflow.cluster;
        let may_give_up = self.failures < IMPATIENT_FAILURES_MAX && grid.nodes().len() <= ONE_HOP_NODES_MAX;
        let silence = |node: String| async move {
            cluster.lasting_silence(&node).await;
            Fault::from([node])
        };
        let mut silences =
            FuturesUnordered::from_iter(grid.nodes().iter().filter(|_| may_give_up).cloned().map(silence));
        let is_looked_at = may_give_up && latency != LatencyClass::Interactive && grid.nodes().len() > 1;
        let present = BTreeSet::from_iter(grid.nodes().iter().filter(|_| is_looked_at).cloned());
        let order = Order {
            kind: E::KIND.into(),
            statement: StatementId(Account::current().id()),
            attempt: self.attempt,
            types: self.types.clone(),
            latency,
            thresholds: self.dataflow.thresholds,
            receiving: self.receiving.clone(),
            caller: cluster.address().into(),
            nodes: 0..grid.nodes().len(),
            is_of_all_shards: senders.len() == grid.shards().len(),
            grid,
            senders,
        };
        let duty = Duty::<E> { dataflow: self.dataflow.clone(), worker: self.worker.clone(), order, sending };
        let outcome = tokio::select! {
            biased;
            outcome = Box::pin(duty.coordinate()) => outcome,
            Some(fault) = silences.next() => Err(Failure::Alarm([fault].into())),
            faults = Box::pin(cluster.lasting_faults_among(&present)), if is_looked_at => Err(Failure::Alarm(faults)),
        };
        match outcome {
            Ok(report) => {
                self.roll.explain(BTreeSet::new());
                Ok(report)
            }
            Err(Failure::Error(error)) => Err(error),
            Err(Failure::Alarm(faults)) => {
                failures.alarms += 1;
                let error = described(&faults);
                let lasts =
                    |fault| async move { timeout(CONFIRMED_WITHIN, cluster.faults_among(&fault)).await.is_ok() };
                self.roll.explain_alarm(faults, lasts).await;
                Err(error)
            }
        }
    }
}

/// The failed attempts of one round.
#[derive(Default)]
struct Failures {
    all: u32,
    /// Those among them that the watch has ended.
    alarms: u32,
    first_at: Option<Instant>,
}

impl Failures {
    fn add(&mut self) {
        self.all += 1;
        self.first_at.get_or_insert_with(Instant::now);
    }

    fn are_too_many(&self, timeout: Duration) -> bool {
        let is_overdue = self.first_at.is_some_and(|at| at.elapsed() >= timeout);
        is_overdue && self.all >= FAILURES_MIN.max(self.alarms + REAL_FAILURES_MIN)
    }
}

fn described(faults: &BTreeSet<Fault>) -> Error {
    let describe = |fault: &Fault| match fault.iter().exactly_one() {
        Ok(node) => format!("node {node} or its disk does not answer"),
        Err(_) => format!("nodes {} cannot reach each other", fault.iter().join(" and ")),
    };
    broken(faults.iter().map(describe).join("; "))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many more failures it takes to be refused.
    fn owed_after(alarms: u32) -> usize {
        let mut failures = Failures { all: alarms, alarms, first_at: None };
        let is_refused = |_: &usize| {
            failures.add();
            failures.are_too_many(Duration::ZERO)
        };
        (1..100).find(is_refused).unwrap()
    }

    #[test]
    fn two_nodes_may_be_lost_after_false_alarms() {
        assert_eq!([0, HASTY_FAILURES_MAX].map(owed_after), [5, 3]);
    }
}
