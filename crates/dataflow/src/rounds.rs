//! The attempts of one shuffle, and what is kept when one fails.
//!
//! An attempt needs all its nodes, and counts only as a whole. While an analyst waits, two things bound what a fault costs:
//!
//! - The nodes are watched, and an attempt is given up half a second after a fault, not when a connection times out.
//! - A large shuffle goes in *rounds*, each of which moves the rows that a few shards of every node give. Those then have
//!   their copies, so a fault costs only the round that it meets.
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
use std::time::{Duration, Instant};

use cluster::{Fault, LatencyClass, Scratch, Shard};
use exact::{Code, Error, Result};
use itertools::Itertools;
use tokio::time::timeout;

use crate::exchange::Attempt;
use crate::input::Input;
use crate::roll::Roll;
use crate::shuffle::{Receiving, Repartition, Sending};
use crate::staging::Written;
use crate::step::Step;

/// Attempts go on until the statement's timeout, counted from a round's first failure. But they may be long, and two nodes may
/// be lost one after the other, so a round may fail at least this often.
const FAILURES_MIN: u32 = 5;
/// So many of them are owed beside the watch's alarms, which may all be false: one for each of two nodes, and the last.
const REAL_FAILURES_MIN: u32 = 3;
/// One for each of two nodes, and two for errors that do not say whose disk it is.
const FULL_DISKS_MAX: u32 = 4;
/// One for each of two nodes in trouble, and two false alarms. After that the attempts are patient even if an analyst waits,
/// since the nodes may only be busy.
const HASTY_FAILURES_MAX: u32 = 4;
/// A disk or a link that is still at fault is reported again within this time.
const CONFIRMED_WITHIN: Duration = Duration::from_millis(200);
/// What a node reads in one round, in about a quarter of a second.
const ROUND_ROWS: u64 = 500_000;
/// However far the thresholds shrink. Each round writes a segment for every shard.
const ROUND_ROWS_MIN: u64 = 10_000;

pub(crate) struct Rounds<'a> {
    step: &'a Step,
    key: usize,
    scratch: &'a Scratch,
    roll: Roll,
    unsent: BTreeSet<Shard>,
    /// How many of its shards a node sends in one round.
    shards_a_round: usize,
    written: Written,
    /// In all rounds.
    failures: u32,
}

impl<'a> Rounds<'a> {
    /// For moving the step's rows to the shards of their values at `key`, where this write stages them.
    pub fn new(step: &'a Step, key: usize, scratch: &'a Scratch) -> Rounds<'a> {
        let unsent = BTreeSet::from_iter(step.dataflow.shards());
        let sharded = step.inputs.values().filter(|input| input.relation().is_some_and(|it| !it.is_replicated()));
        let shard_rows = sharded.map(Input::rows).sum::<u64>() / unsent.len() as u64;
        let round_rows = step.dataflow.thresholds.shrink(ROUND_ROWS).max(ROUND_ROWS_MIN);
        let may_lose_a_node = step.dataflow.cluster.node_count() > 1;
        let shards_a_round = match step.latency() {
            LatencyClass::Interactive if may_lose_a_node => round_rows.div_ceil(shard_rows.max(1)) as usize,
            _ => usize::MAX,
        };
        let roll = Roll::new(scratch.id());
        Rounds { step, key, scratch, roll, unsent, shards_a_round, written: Written::default(), failures: 0 }
    }

    /// All the rows, and the most nodes that a round had.
    pub async fn run(mut self) -> Result<(Written, usize)> {
        let mut nodes = 0;
        while !self.unsent.is_empty() {
            self.round().await?;
            nodes = nodes.max(self.roll.present().len());
        }
        Ok((self.written, nodes))
    }

    async fn round(&mut self) -> Result<()> {
        let (mut failures, mut full_disks) = (Failures::default(), 0);
        let mut backoff = cluster::Backoff::random();
        loop {
            let latency = if self.failures < HASTY_FAILURES_MAX { self.step.latency() } else { LatencyClass::Batch };
            let holders = self.roll.call(&self.step.dataflow, latency).await?;
            match self.attempt(holders, latency, &mut failures).await {
                Err(error) if error.code == Code::DISK_FULL && full_disks < FULL_DISKS_MAX => {
                    self.roll.note(&error);
                    full_disks += 1;
                }
                Err(error) if error.code == Code::UNREACHABLE => {
                    failures.add();
                    self.failures += 1;
                    if failures.are_too_many(self.step.dataflow.cluster.timeout()) {
                        return Err(error);
                    }
                    tracing::warn!(%error, "a shuffle is tried again");
                    metrics::counter!("whatif_shuffle_retries_total").increment(1);
                    // Each of two lost nodes may cost an attempt.
                    if failures.all > 2 {
                        backoff.pause().await;
                    }
                }
                outcome => return outcome,
            }
        }
    }

    async fn attempt(&mut self, holders: Vec<String>, latency: LatencyClass, failures: &mut Failures) -> Result<()> {
        let unsent = self.unsent.iter().copied().into_group_map_by(|shard| &holders[*shard as usize]);
        let shards =
            BTreeSet::from_iter(unsent.into_values().flat_map(|own| own.into_iter().take(self.shards_a_round)));
        let (cluster, present) = (&self.step.dataflow.cluster, self.roll.present());
        let is_watched = latency == LatencyClass::Interactive && present.len() > 1;
        let reports = tokio::select! {
            biased;
            reports = self.exchange(holders, &shards, latency) => reports?,
            faults = cluster.faults_among(present), if is_watched => {
                failures.alarms += 1;
                let error = described(&faults);
                let lasts = |fault| async move { timeout(CONFIRMED_WITHIN, cluster.faults_among(&fault)).await.is_ok() };
                self.roll.explain_alarm(faults, lasts).await;
                return Err(error);
            }
        };
        self.roll.explain(BTreeSet::new());
        self.unsent.retain(|shard| !shards.contains(shard));
        self.scratch.keep(reports.iter().flat_map(|report| &report.segments).map(|(staged, _)| staged.segment()));
        reports.into_iter().for_each(|report| self.written.append(report));
        Ok(())
    }

    async fn exchange(
        &self,
        holders: Vec<String>,
        shards: &BTreeSet<Shard>,
        latency: LatencyClass,
    ) -> Result<Vec<Written>> {
        let Rounds { step, key, scratch, .. } = *self;
        let write = scratch.id();
        let dataflow = &step.dataflow;
        let types = step.types();
        let sending = Sending { step: step.request()?, key, shards: shards.clone() };
        let receiving = Receiving { write, types: types.clone(), key, latency, present: self.roll.present().clone() };
        if shards.len() < holders.len() {
            metrics::counter!("whatif_shuffle_round_shards_total").increment(shards.len() as u64);
        }
        dataflow.exchange(dataflow, Attempt::<Repartition> { types, holders, sending, receiving }).await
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
    Error::new(
        Code::UNREACHABLE,
        format!("rows could not be moved between nodes: {}", faults.iter().map(describe).join("; ")),
    )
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
