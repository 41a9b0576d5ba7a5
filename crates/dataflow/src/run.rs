//! Running a plan over rows that lie on many nodes.
//!
//! Plain queries, term queries and scenarios all go this one way. [`algebra::stage`] cuts the plan into stages. One
//! that runs for each shard goes through the cluster's gather, which gives a result only with a receipt for every
//! shard. One that runs once does so here. The last stage's rows stream to the client ([`Engine::run`]) or into
//! segments ([`Engine::materialize`]). A stage whose rows are too many to gather is shuffled to other shards.
//!
//! ```text
//! SELECT region, sum(seconds) FROM calls JOIN customers USING (customer_id) GROUP BY 1
//!
//! stage 0, for each shard:   join that shard's calls and customers; sum by region
//!          on the way up:    add up some shards' sums
//! stage 1, once:             add up what arrives
//! ```
//!
//! A plan over whole sources is a single stage, and involves no other node and no serialisation.

mod budget;
mod deferred;
mod input;
mod merge;
mod open_terms;
mod pass;
mod release;
mod shards;
mod shuffle;
mod stand_in;
mod step;
mod store;
mod table_file;
mod wire;

use std::sync::Arc;

use algebra::{Goal, Plan, Runs, Source, Stage, Staged};
use evaluate::Trace;
use exact::Result;
use futures::FutureExt;
use serde::{Deserialize, Serialize};

pub(crate) use budget::Budget;
pub(crate) use input::{Input, Inputs, batch_of, facts};
pub(crate) use merge::MergeRequest;
pub(crate) use open_terms::OpenTerms;
pub(crate) use shards::StageRequest;
pub(crate) use shuffle::RollCall;
pub(crate) use stand_in::StandIns;
pub(crate) use store::{Materialized, StoreRequest, Stored, Storing, check_budget};
pub(crate) use wire::{from_arrow, to_arrow};

use self::merge::MergeTask;
use self::shards::ShardTask;
use self::step::Step;
use crate::{Batches, Engine};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Executor {
    /// DataFusion. It reads anything, spills, and has the last word.
    General,
    /// [`evaluate`]. A stage that it cannot read, declines, or finds a data error in is run again on the general one.
    Fast,
}

pub(crate) struct Flow {
    /// With the columns of the plan. It keeps its inputs readable.
    pub batches: Batches,
    pub route: Route,
}

/// How a plan was run.
#[derive(Debug, Default)]
pub(crate) struct Route {
    /// The most nodes that any stage ran on.
    pub nodes: usize,
    /// For each stage: what the fast executor did (on one of the shards), unless the general one had to run.
    pub traces: Vec<Option<Trace>>,
}

impl Engine {
    /// The rows of an optimised plan without `Vary` or parameters.
    pub(crate) async fn run(&self, plan: Plan, inputs: Inputs, executor: Executor) -> Result<Flow> {
        let spare = stand_in::reads_sharded_terms(&inputs).then(|| plan.clone());
        let Staged { stages, .. } = self.stage(plan, &inputs, Goal::Answer)?;
        match spare.filter(|_| stages.iter().any(|stage| matches!(stage.runs, Runs::Shuffled { .. }))) {
            Some(plan) => self.run_with_stand_in(stages, plan, inputs, executor).boxed().await,
            None => self.run_stages(stages, inputs, executor).await,
        }
    }

    async fn run_stages(&self, stages: Vec<Stage>, inputs: Inputs, executor: Executor) -> Result<Flow> {
        let (last, mut route) = self.run_to_last(stages, inputs, executor, Goal::Answer).await?;
        let (batches, trace) = last.stream().await?;
        route.traces.push(trace);
        Ok(Flow { batches, route })
    }

    pub(crate) fn stage(&self, plan: Plan, inputs: &Inputs, goal: Goal) -> Result<Staged> {
        algebra::stage(plan, &facts(inputs), goal, self.gather_limit_rows)
    }

    /// Runs all stages but the last, which it returns ready to run.
    async fn run_to_last(
        &self,
        mut stages: Vec<Stage>,
        mut inputs: Inputs,
        executor: Executor,
        goal: Goal,
    ) -> Result<(Step, Route)> {
        let mut route = Route { nodes: 1, traces: vec![] };
        stages.reverse();
        loop {
            let Stage { plan, runs } = stages.pop().expect("a plan has a last stage");
            let step = Step::new(self.clone(), plan, &inputs, executor);
            let step = if goal == Goal::Answer { step } else { step.in_background() };
            if stages.is_empty() {
                return Ok((step, route));
            }
            let source = Source::Stage(route.traces.len() as u32);
            let (result, trace) = match runs {
                Runs::Once => step.collect(&[]).await.map(|(rows, trace)| (Input::Rows(Arc::new(rows)), trace))?,
                Runs::Shuffled { key } => {
                    let (result, nodes) = self.shuffle(step, key).await?;
                    route.nodes = route.nodes.max(nodes);
                    (result, None)
                }
                Runs::PerShard { combine: Some(combine) }
                    if goal == Goal::Merge
                        && stages.len() == 1
                        && let Some(task) = MergeTask::new(&step, &combine) =>
                {
                    (Input::Rows(Arc::new(task.gather().await?)), None)
                }
                Runs::PerShard { combine } => {
                    let task = Arc::new(ShardTask::new(step, combine, source.clone()));
                    if executor == Executor::General && is_read_in_one_pass(&source, &stages) && task.is_large() {
                        route.nodes = self.cluster.node_count();
                        (Input::Waves(task), None)
                    } else {
                        let (output, nodes) = task.gather(&self.shards()).await?;
                        route.nodes = route.nodes.max(nodes);
                        (Input::Rows(Arc::new(output.rows)), output.trace)
                    }
                }
            };
            route.traces.push(trace);
            inputs.retain(|source, _| stages.iter().any(|later| scans(&later.plan, source) > 0));
            inputs.insert(source, result);
        }
    }
}

/// Whether a result has a single reader on this node, and so need never be in memory all at once.
fn is_read_in_one_pass(source: &Source, later: &[Stage]) -> bool {
    let passes = |stage: &Stage| scans(&stage.plan, source) * if stage.runs == Runs::Once { 1 } else { 2 };
    later.iter().map(passes).sum::<usize>() == 1
}

fn scans(plan: &Plan, wanted: &Source) -> usize {
    let mut count = 0;
    plan.walk(&mut |plan| count += usize::from(matches!(plan, Plan::Scan { source, .. } if source == wanted)));
    count
}
