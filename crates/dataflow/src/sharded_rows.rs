//! A stage's rows, which are made where their shards are and go on from there.

use std::sync::Arc;

use algebra::{Distribution, Goal, Plan, Staged};
use cluster::Shard;
use exact::Result;
use futures::FutureExt;
use serde::{Deserialize, Serialize};

use crate::input::{Input, Inputs, statistics};
use crate::node::{Batches, Dataflow};
use crate::pools::Priority;
use crate::step::{Executor, Step, StepRequest};

/// So many rows pass through one node in about a tenth of a second.
const GATHERED_ROWS_MAX: u64 = 100_000;

/// Rows that are yet to be made, shard by shard. Whoever has planned them must keep the plan's inputs meanwhile.
#[derive(Clone, Serialize, Deserialize)]
pub struct ShardedRows {
    step: StepRequest,
    has_many_files: bool,
    read_by_a_shard: u64,
}

/// A plan of which only the last stage is left to run.
pub struct LastStage {
    pub rows: ShardedRows,
    /// How the rows lie in the shards that make them.
    pub distribution: Distribution,
    _inputs: Arc<Inputs>,
}

impl Dataflow {
    /// Runs an optimised plan up to its last stage, for rows that need not come here. If they are few, or must come together
    /// anyway, it does nothing.
    pub async fn run_in_shards(&self, plan: Plan, inputs: Inputs) -> Result<Option<LastStage>> {
        if algebra::estimate_rows(&plan, &statistics(&inputs)) as u64 <= self.thresholds.shrink(GATHERED_ROWS_MAX) {
            return Ok(None);
        }
        let run = |staged| self.last_stage(staged, inputs.clone()).boxed();
        self.gathered_or_shuffled(plan, &inputs, Executor::Tables, Goal::Table, run).await
    }

    async fn last_stage(&self, Staged { stages, distribution }: Staged, inputs: Inputs) -> Result<Option<LastStage>> {
        if distribution == Distribution::Replicated {
            return Ok(None);
        }
        let (step, _) = self.run_to_last(stages, inputs, Executor::Tables, Goal::Table).await?;
        Ok(Some(LastStage { rows: ShardedRows::of(&step)?, distribution, _inputs: step.inputs }))
    }
}

impl ShardedRows {
    pub(crate) fn of(step: &Step) -> Result<ShardedRows> {
        let sharded = step.inputs.values().filter(|input| input.relation().is_some_and(|it| !it.is_replicated()));
        let read_by_a_shard = sharded.map(Input::rows).sum::<u64>() / u64::from(step.dataflow.cluster.shard_count());
        Ok(ShardedRows { step: step.request()?, has_many_files: step.sends_many_files(), read_by_a_shard })
    }

    /// How many rows are read to make those of an average shard.
    pub fn read_by_a_shard(&self) -> u64 {
        self.read_by_a_shard
    }

    pub(crate) fn priority(&self) -> Priority {
        self.step.priority
    }

    /// The same for only these shards, if that is much less to send.
    pub fn narrowed(&self, shards: &[Shard]) -> Option<ShardedRows> {
        let mut narrowed = self.has_many_files.then(|| self.clone())?;
        narrowed.step.narrow_to(shards);
        Some(narrowed)
    }

    /// Those of one shard, on a node that holds it.
    pub async fn read(self, dataflow: &Dataflow, shard: Shard) -> Result<Batches> {
        let step = self.step.resolve(dataflow).await?;
        let permit = step.pool().permit(false).await?;
        let batches = step.batches(step.start(&[shard], Some(&permit)).await?);
        Ok(step.pool().stream(permit, batches))
    }
}
