//! Running a plan's stages one after the other.

use std::collections::BTreeMap;
use std::sync::Arc;

use algebra::{Goal, Plan, Runs, Source, Stage, Staged};
use exact::Result;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use term_executor::{Batch, Part, Trace};

use crate::budget::is_over_budget;
use crate::input::{Input, Inputs, statistics};
use crate::node::{Batches, Dataflow};
use crate::shards::ShardTask;
use crate::stand_in;
use crate::step::{Executor, Step, slices};

/// A plan that is running.
pub struct Flow {
    /// With the columns of the plan. It keeps its inputs readable.
    pub batches: Batches,
    pub report: RunReport,
}

/// How a plan was run.
#[derive(Debug, Default)]
pub struct RunReport {
    /// The most nodes that any stage ran on.
    pub nodes: usize,
    /// For each stage: what the term executor did, unless the table executor had to run.
    pub traces: Vec<Option<Trace>>,
}

/// A [`Flow`] has begun well once it has given so many rows.
const ROWS_READ_AHEAD: usize = 100_000;

impl Flow {
    /// The same rows, or the error that comes among the first of them, while another plan can still be tried.
    pub async fn begun(mut self) -> Result<Flow> {
        let (mut first, mut rows) = (vec![], 0);
        while rows < ROWS_READ_AHEAD {
            let Some(batch) = self.batches.next().await.transpose()? else {
                return Ok(Flow { batches: futures::stream::iter(first).boxed(), ..self });
            };
            rows += batch.rows;
            first.push(Ok(batch));
        }
        Ok(Flow { batches: futures::stream::iter(first).chain(self.batches).boxed(), ..self })
    }
}

impl Dataflow {
    /// The rows of an optimised plan without `Vary` or parameters.
    pub async fn run(&self, plan: Plan, inputs: Inputs, executor: Executor) -> Result<Flow> {
        let run = |staged: Staged| self.run_stages(staged.stages, inputs.clone(), executor).boxed();
        self.gathered_or_shuffled(plan, &inputs, executor, Goal::Answer, run).await
    }

    /// Stages a plan, and has it run. The planner knows the rows of a join's sides and not their bytes, so if what it has chosen
    /// to gather does not fit, the plan is staged again with all the shuffles that it can have.
    pub(crate) async fn gathered_or_shuffled<'a, T>(
        &self,
        plan: Plan,
        inputs: &Inputs,
        executor: Executor,
        goal: Goal,
        run: impl Fn(Staged) -> BoxFuture<'a, Result<T>>,
    ) -> Result<T> {
        let has_join = executor == Executor::Tables && plan.contains(&|node| matches!(node, Plan::Join { .. }));
        let unstaged = has_join.then(|| plan.clone());
        let staged = self.stage(plan, inputs, goal)?;
        let shuffles_before = shuffles(&staged.stages);
        match (run(staged).await, unstaged) {
            (Err(error), Some(plan)) if is_over_budget(&error) => {
                let staged = Dataflow { gather_limit_rows: 0, ..self.clone() }.stage(plan, inputs, goal)?;
                if shuffles(&staged.stages) > shuffles_before { run(staged).await } else { Err(error) }
            }
            (outcome, _) => outcome,
        }
    }

    /// As `run`, for a scenario, which waits for no silent node. If a shuffle is overdue or fails, the plan is also run
    /// without one (see `stand_in`).
    pub async fn run_or_gather(&self, plan: Plan, inputs: Inputs, executor: Executor) -> Result<Flow> {
        self.run_awaited(plan, inputs, executor, Goal::Answer).await
    }

    /// The same, staged for this goal.
    pub async fn run_awaited(&self, plan: Plan, inputs: Inputs, executor: Executor, goal: Goal) -> Result<Flow> {
        if let Some(batches) = at_hand(&plan, &inputs) {
            return Ok(Flow { batches, report: RunReport { nodes: 1, traces: vec![Some(Trace::default())] } });
        }
        let awaited = Dataflow { is_awaited: true, ..self.clone() };
        let unstaged = stand_in::reads_shards(&inputs).then(|| plan.clone());
        let run = |Staged { stages, .. }| match unstaged.as_ref().filter(|_| shuffles(&stages) > 0) {
            Some(plan) => awaited.run_with_stand_in(stages, plan.clone(), inputs.clone(), executor).boxed(),
            None => awaited.run_stages(stages, inputs.clone(), executor).boxed(),
        };
        self.gathered_or_shuffled(plan, &inputs, executor, goal, run).await
    }

    pub(crate) async fn run_stages(&self, stages: Vec<Stage>, inputs: Inputs, executor: Executor) -> Result<Flow> {
        let (last, mut report) = self.run_to_last(stages, inputs, executor, Goal::Answer).await?;
        let last = last.on_all_cores();
        let (batches, trace) = last.in_line(last.stream()).await?;
        report.traces.push(trace);
        Ok(Flow { batches, report })
    }

    /// Lines that tell how an optimised plan would run.
    pub fn explain(&self, plan: Plan, inputs: &Inputs, goal: Goal) -> Result<Vec<String>> {
        let cluster = &self.cluster;
        let mut lines = vec![];
        let staged = self.stage(plan, inputs, goal)?;
        let moves_rows = shuffles(&staged.stages) > 0;
        for (number, stage) in staged.stages.iter().enumerate() {
            let needed = Step::new(self.clone(), stage.plan.clone(), inputs, Executor::Tables).shards_needed().len();
            lines.push(match (&stage.runs, cluster.shard_count(), cluster.node_count()) {
                (Runs::Once, ..) => format!("Stage {number}, once"),
                (_, shards, _) if needed < shards as usize && !moves_rows => {
                    format!("Stage {number}, for {needed} of {shards} shards")
                }
                (_, shards, 1) => format!("Stage {number}, for each of {shards} shards on 1 node"),
                (_, shards, nodes) => format!("Stage {number}, for each of {shards} shards on {nodes} nodes"),
            });
            if let Runs::Shuffled { key } = stage.runs {
                lines.push(format!("  Shuffle by #{}", stage.plan.columns()[key].id));
            }
            lines.extend(stage.plan.to_string().lines().map(|line| format!("  {line}")));
        }
        Ok(lines)
    }

    pub(crate) fn stage(&self, plan: Plan, inputs: &Inputs, goal: Goal) -> Result<Staged> {
        fail::fail_point!("statement::plan");
        // A scenario would rather copy a side, since a gather loses no time to a silent node.
        let nodes = if self.is_awaited || self.fills_cache { 1 } else { self.cluster.node_count() };
        let homes = inputs
            .iter()
            .filter_map(|(source, input)| Some((source.clone(), input.relation()?.external.as_ref()?.home?)));
        algebra::stage_towards(
            &homes.collect(),
            plan,
            &statistics(inputs),
            goal,
            self.gather_limit_rows,
            nodes,
            self.thresholds,
        )
    }

    /// Runs all stages but the last, which it returns ready to run.
    pub(crate) async fn run_to_last(
        &self,
        mut stages: Vec<Stage>,
        mut inputs: Inputs,
        executor: Executor,
        goal: Goal,
    ) -> Result<(Step, RunReport)> {
        let mut report = RunReport { nodes: 1, traces: vec![] };
        let readers = readers(&stages);
        stages.reverse();
        loop {
            let Stage { plan, runs } = stages.pop().expect("a plan has a last stage");
            let step = Step::new(self.clone(), plan, &inputs, executor);
            let step = if goal == Goal::Answer || self.is_awaited { step } else { step.in_background() };
            if stages.is_empty() {
                return Ok((step, report));
            }
            let step = if runs == Runs::Once { step } else { step.with_foreign_lists().await? };
            let source = Source::Stage(report.traces.len() as u32);
            let (result, trace) = match runs {
                Runs::Once => {
                    let step = step.on_all_cores();
                    let (rows, trace) = step.in_line(step.collect(&[])).await?;
                    (Input::Rows(Arc::new(rows)), trace)
                }
                Runs::Shuffled { key } => {
                    self.cluster.admit(step.guess).boxed().await.map_err(tables::from_cluster)?;
                    let (result, nodes) = self.shuffle(step, key).await?;
                    report.nodes = report.nodes.max(nodes);
                    (result, None)
                }
                Runs::PerShard { combine } => {
                    let is_encoded =
                        goal == Goal::Merge && stages.len() == 1 && matches!(combine, Some(Plan::Aggregate { .. }));
                    // That a cached piece is lost must show before any row is sent.
                    let may_be_lost = step.reads_cached_pieces();
                    let task = ShardTask::new(step, combine, source.clone(), is_encoded);
                    // Captures, and scenarios on the term executor, turn to other plans when memory is short.
                    let is_plain = goal == Goal::Answer && (!self.is_awaited || executor == Executor::Tables);
                    let task = Arc::new(if is_plain { task.with_shrinking_waves() } else { task });
                    let passes = readers.get(&source).filter(|it| !it.has_one_on_shards).map(|it| it.passes);
                    let passes = passes.filter(|passes| {
                        executor == Executor::Tables
                            && !is_encoded
                            && !may_be_lost
                            && (*passes == 1 || task.is_steady())
                    });
                    let (result, trace, nodes) = self.gather_or_waves(task, passes).await?;
                    report.nodes = report.nodes.max(nodes);
                    (result, trace)
                }
            };
            report.traces.push(trace);
            inputs.retain(|source, _| readers.get(source).is_some_and(|readers| readers.last >= report.traces.len()));
            inputs.insert(source, result);
        }
    }

    /// A stage's rows, its trace, and on how many nodes it runs. Waves are for rows that are, or prove to be, too many at once.
    /// They are gathered anew for each of the `passes` over them, which are absent if they cannot come so.
    async fn gather_or_waves(
        &self,
        task: Arc<ShardTask>,
        passes: Option<usize>,
    ) -> Result<(Input, Option<Trace>, usize)> {
        if !(passes == Some(1) && task.is_large()) {
            let shards = task.shards();
            match task.clone().gather(&shards).await {
                Ok((output, nodes)) => return Ok((Input::Rows(Arc::new(output.rows)), output.trace, nodes)),
                Err(error) if passes.is_some() => task.shrink_waves(shards.len(), error)?,
                Err(error) => return Err(error),
            }
        }
        Ok((Input::Waves(task), None, self.cluster.node_count()))
    }
}

/// The plan's rows, if it only picks columns of some that are in memory. So it is with most that a circuit gives.
fn at_hand(plan: &Plan, inputs: &Inputs) -> Option<Batches> {
    let scan = if let Plan::Keep { input, .. } = plan { input } else { plan };
    let Plan::Scan { source, columns } = scan else { return None };
    let Input::Rows(held) = inputs.get(source)?.clone() else { return None };
    let [Part::Rows(all)] = &held.parts()[..] else { return None };
    let values = |wanted| columns.iter().find(|(_, own)| *own == wanted).map(|(at, _)| all.columns[*at].clone());
    let columns = plan.columns().into_iter().map(values).collect::<Option<_>>()?;
    Some(slices(Batch { rows: all.rows, columns }).inspect(move |_| _ = &held).boxed())
}

fn shuffles(stages: &[Stage]) -> usize {
    stages.iter().filter(|stage| matches!(stage.runs, Runs::Shuffled { .. })).count()
}

/// The stages that read one source.
#[derive(Default)]
struct Readers {
    /// How often they read it.
    passes: usize,
    /// Such a one is sent all the rows at once.
    has_one_on_shards: bool,
    /// The place of the last, after which the source is let go.
    last: usize,
}

/// Found in one walk, since a plan with gates can have thousands of stages.
fn readers(stages: &[Stage]) -> BTreeMap<Source, Readers> {
    let mut all = BTreeMap::<Source, Readers>::new();
    for (place, stage) in stages.iter().enumerate() {
        stage.plan.walk(&mut |node| {
            let Plan::Scan { source, .. } = node else { return };
            let readers = all.entry(source.clone()).or_default();
            readers.passes += 1;
            readers.has_one_on_shards |= stage.runs != Runs::Once;
            readers.last = place;
        });
    }
    all
}
