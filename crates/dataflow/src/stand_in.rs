//! A gather that stands in for a scenario's shuffle.
//!
//! A shuffle needs every node's disk and many links between them, and it is as slow as the worst of
//! them. A gather needs only one copy of each shard within reach. So when a scenario that shuffles is overdue, or fails
//! for want of any of those, it is planned again without shuffles, provided that the rows should then fit in memory.
//! The two plans race. Each has its own receipts, and the first to give a row gives them all.

use std::pin::pin;
use std::time::Duration;

use algebra::{Goal, Plan, Runs, Source, Stage};
use exact::{Code, Error, Result};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::crowding::with_first_batch;
use crate::input::{Input, Inputs, gathered_statistics, statistics};
use crate::node::Dataflow;
use crate::run::Flow;
use crate::shards::VALUE_BYTES;
use crate::step::Executor;

/// A shuffle is overdue after this long, and the time for the rows that one node would read or gather in its place.
const OVERDUE_AFTER: Duration = Duration::from_millis(400);
const ROW_NS: u64 = 500;
/// Together they should fill one in this many parts of the node's memory for results in transit.
const STAND_INS_ONE_IN: usize = 2;

/// The memory that the stand-ins on one node may expect to fill, in MiB.
pub struct StandIns {
    limit_mib: usize,
    free_mib: Semaphore,
}

impl StandIns {
    pub fn new(transit_bytes: usize) -> StandIns {
        let limit_mib = (transit_bytes / STAND_INS_ONE_IN) >> 20;
        StandIns { limit_mib, free_mib: Semaphore::new(limit_mib) }
    }
}

pub(crate) fn reads_shards(inputs: &Inputs) -> bool {
    inputs.values().filter_map(Input::relation).any(|relation| !relation.is_replicated())
}

impl Dataflow {
    /// Runs the `shuffling` stages of the plan, and if need be others that only gather.
    pub(crate) async fn run_with_stand_in(
        &self,
        shuffling: Vec<Stage>,
        plan: Plan,
        inputs: Inputs,
        executor: Executor,
    ) -> Result<Flow> {
        let gathering = algebra::stage(plan, &statistics(&inputs), Goal::Answer, u64::MAX, 1, self.thresholds)?.stages;
        let (rows, bytes) = estimate_gathered(&gathering, &inputs);
        let (stand_ins, mib) = (&self.node.stand_ins, (bytes >> 20) as usize);
        if mib > stand_ins.limit_mib {
            return self.run_stages(shuffling, inputs, executor).await;
        }
        let mut shuffled = pin!(self.run_to_first_row(shuffling, inputs.clone(), executor));
        let mut gathered = pin!(async {
            let _room = stand_ins.free_mib.acquire_many(mib as u32).await.map_err(Error::internal)?;
            metrics::counter!("whatif_shuffle_stand_ins_total").increment(1);
            let flow = self.run_to_first_row(gathering, inputs.clone(), executor).await;
            flow.inspect_err(|error| tracing::info!(code = error.code.as_str(), "a shuffle's stand-in failed"))
        });
        let read = inputs.values().map(Input::rows).sum::<u64>() / self.cluster.node_count().max(1) as u64;
        let overdue = OVERDUE_AFTER + Duration::from_nanos((read + rows) * ROW_NS);
        let outcome = match timeout(overdue, &mut shuffled).await {
            Ok(outcome) => outcome,
            Err(_) => tokio::select! {
                outcome = &mut shuffled => outcome,
                flow = &mut gathered => return match flow {
                    Err(error) if !is_the_plans_own(&error) => shuffled.await,
                    flow => flow,
                },
            },
        };
        match outcome {
            Err(error) if matches!(error.code, Code::UNREACHABLE | Code::OVERLOADED | Code::DISK_FULL | Code::IO) => {
                gathered.await.map_err(|other| if is_the_plans_own(&other) { other } else { error })
            }
            outcome => outcome,
        }
    }

    /// A last stage may do nothing until it is read, and may then gather in waves.
    async fn run_to_first_row(&self, stages: Vec<Stage>, inputs: Inputs, executor: Executor) -> Result<Flow> {
        let Flow { batches, report } = self.run_stages(stages, inputs, executor).await?;
        Ok(Flow { batches: with_first_batch(batches).await?, report })
    }
}

/// How many rows and bytes these stages would bring to one node.
pub(crate) fn estimate_gathered(stages: &[Stage], inputs: &Inputs) -> (u64, u64) {
    let (mut sources, mut all_rows, mut all_bytes) = (statistics(inputs), 0.0, 0.0);
    for (Stage { plan, runs }, number) in stages.iter().zip(0..) {
        let (rows, width) = (algebra::estimate_rows(plan, &sources), plan.columns().len());
        sources.insert(Source::Stage(number), gathered_statistics(rows as u64, width));
        if *runs != Runs::Once {
            all_rows += rows;
            all_bytes += rows * (width.max(1) * VALUE_BYTES) as f64;
        }
    }
    (all_rows as u64, all_bytes as u64)
}

/// Whether the plan would raise the error however it were staged.
fn is_the_plans_own(error: &Error) -> bool {
    error.code.may_depend_on_rows() || error.code == Code::DECLINED
}
