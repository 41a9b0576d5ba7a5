//! A stage that runs for each shard, and whose rows come to the coordinator.
//!
//! On their way up the tree, the rows of several shards are *combined* into fewer, by a plan that the stage planner gave.
//! Two things keep them from filling a node's memory:
//!
//! - Many rows with a single reader are gathered in *waves* of a few shards, each when the last has been read. Their size is
//!   a guess. So they grow while they turn out small, and a plain query gathers the shards of one that does not fit again in
//!   smaller ones, down to a `portion` of one.
//! - Of a level that a capture merges, every node may have nearly every term, so a relay takes in a dozen times the level.
//!   Those rows are *encoded* as segments, a tenth of their size, and are combined a batch at a time.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use algebra::{Plan, Source};
use async_trait::async_trait;
use bytes::Bytes;
use cluster::{AnyTask, Class, Shard, Turn};
use exact::{Error, Result, Type};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tables::{decode, encode, from_cluster, to_cluster};
use term_executor::{Encoder, Layout, Trace};

use crate::budget::{Held, is_over_budget};
use crate::input::{Input, Inputs, statistics};
use crate::node::Dataflow;
use crate::pools::{Priority, coordinate, in_turn};
use crate::portion::{Division, WHOLE};
use crate::release::Release;
use crate::step::{Executor, Step, StepRequest, scan_part};
use crate::tasks::Request;
use crate::wire::Packed;
use crate::wired::Tally;

/// A wave should fill one in this many parts of the node's memory for results in transit.
const WAVE_ONE_IN: usize = 8;
/// After a wave that did not fit, the others have one in this many of its shards.
const SMALLER_WAVE_ONE_IN: usize = 4;
/// A wave has at most so many times the shards of the one before it, since shards differ.
const LARGER_WAVE_TIMES: usize = 8;
/// For estimates: between a number and a short text.
pub(crate) const VALUE_BYTES: usize = 12;

pub struct ShardTask {
    step: Step,
    combine: Option<Plan>,
    /// What `combine` calls this stage's rows.
    source: Source,
    /// Whether the rows travel as segments. The table executor then combines them, since it reads a batch at a time.
    is_encoded: bool,
    /// Unbounded until a wave has not fitted. Absent if that is to be an error.
    wave_shards_max: Option<AtomicUsize>,
    is_narrowed: OnceLock<bool>,
}

pub struct Output {
    pub rows: Held,
    /// Of all its shards. Absent if the table executor ran on any.
    pub trace: Option<Trace>,
}

/// What a scan in waves has yet to gather.
struct Left {
    shards: Vec<Shard>,
    /// How much of the first it has read, and how much of a shard the next wave may take. Both are within [`WHOLE`].
    read: u64,
    width: u64,
    /// How many shards would fill a wave, by the last. Absent once a wave that went by this has not fitted.
    filling: Option<usize>,
}

impl ShardTask {
    pub(crate) fn new(mut step: Step, mut combine: Option<Plan>, source: Source, is_encoded: bool) -> ShardTask {
        // The term executor leaves an additive aggregate's groups apart, and here fewer rows are the whole point. The table
        // executor merges them as far as its memory allows.
        let by_terms = if is_encoded {
            (step.executor == Executor::Terms).then(|| Arc::make_mut(&mut step.plan))
        } else {
            combine.as_mut()
        };
        if let Some(Plan::Aggregate { additive, .. }) = by_terms {
            *additive = false;
        }
        ShardTask {
            step: step.on_all_cores(),
            combine,
            source,
            is_encoded,
            wave_shards_max: None,
            is_narrowed: OnceLock::new(),
        }
    }

    /// The same task, for a statement that has no other way to its answer if a gather does not fit.
    pub(crate) fn with_shrinking_waves(self) -> ShardTask {
        ShardTask { wave_shards_max: Some(usize::MAX.into()), ..self }
    }

    pub fn types(&self) -> Vec<Type> {
        self.step.types()
    }

    /// Those that may have rows.
    pub fn shards(&self) -> Vec<Shard> {
        self.step.shards_needed()
    }

    pub fn estimate_rows(&self) -> u64 {
        algebra::estimate_rows(&self.step.plan, &statistics(&self.step.inputs)) as u64
    }

    fn waves(&self) -> usize {
        let bytes = (self.estimate_rows() as usize).saturating_mul(self.types().len() * VALUE_BYTES);
        bytes.div_ceil(self.wave_bytes()).max(1)
    }

    fn wave_bytes(&self) -> usize {
        let Dataflow { node, thresholds, .. } = &self.step.dataflow;
        thresholds.shrink(node.transit.limit_bytes() / WAVE_ONE_IN)
    }

    pub fn is_steady(&self) -> bool {
        algebra::is_steady(&self.step.plan)
    }

    pub fn is_large(&self) -> bool {
        self.waves() > 1
    }

    /// The rows of all these shards, and how many nodes made them.
    pub async fn gather(self: Arc<Self>, shards: &[Shard]) -> Result<(Output, usize)> {
        let latency = self.step.latency();
        let complete = self.step.dataflow.cluster.gather(self.clone(), shards, latency).await.map_err(from_cluster)?;
        let nodes = complete.node_count();
        let outputs = complete.into_outputs();
        Ok((if self.is_encoded { self.combined(outputs).await? } else { self.concat(outputs) }, nodes))
    }

    /// For a gather of so many shards that has failed: makes the waves smaller, or gives the error back if that cannot help.
    pub(crate) fn shrink_waves(&self, shards: usize, error: Error) -> Result<()> {
        let can_help = is_over_budget(&error) && (shards > 1 || self.division().is_some());
        let shards_max = self.wave_shards_max.as_ref().filter(|_| can_help).ok_or(error)?;
        shards_max.fetch_min(shards.div_ceil(SMALLER_WAVE_ONE_IN), Relaxed);
        Ok(())
    }

    /// Gathers the first of what is left, which by the estimate is so many shards. Gives those rows, and what is left then.
    async fn next_wave(self: Arc<Self>, mut left: Left, planned: usize) -> Result<(Held, Left)> {
        while (left.read, left.width) == (0, WHOLE) {
            let shrunk = self.wave_shards_max.as_ref().map_or(usize::MAX, |shards| shards.load(Relaxed));
            let shards = left.shards.len().min(planned.max(left.filling.unwrap_or(0))).min(shrunk);
            match self.clone().gather(&left.shards[..shards]).await {
                Ok((Output { rows, .. }, _)) => {
                    metrics::counter!("whatif_waves_total").increment(1);
                    let times = (self.wave_bytes() / rows.counted_bytes().max(1)).clamp(1, LARGER_WAVE_TIMES);
                    let filling = left.filling.map(|_| shards * times);
                    return Ok((rows, Left { shards: left.shards.split_off(shards), filling, ..left }));
                }
                Err(error) if shards > planned && is_over_budget(&error) => left.filling = None,
                Err(error) => self.shrink_waves(shards, error)?,
            }
            if shards == 1 {
                left.width /= SMALLER_WAVE_ONE_IN as u64;
            }
        }
        self.next_portion(left).await
    }

    fn division(&self) -> Option<Division> {
        Division::of(&self.step, matches!(self.combine, Some(Plan::Limit { .. })))
    }

    /// As [`ShardTask::next_wave`], for a part of the first shard.
    async fn next_portion(&self, mut left: Left) -> Result<(Held, Left)> {
        let division = self.division().expect("or the waves would not have shrunk so far");
        let rows = loop {
            let step = division.portion(&self.step, left.read..WHOLE.min(left.read + left.width));
            let task = ShardTask::new(step, self.combine.clone(), self.source.clone(), self.is_encoded);
            match Arc::new(task).gather(&left.shards[..1]).await {
                Ok((output, _)) => break output.rows,
                Err(error) if left.width > 1 && is_over_budget(&error) => {
                    left.width = left.width.div_ceil(SMALLER_WAVE_ONE_IN as u64)
                }
                Err(error) => return Err(error),
            }
        };
        left.read += left.width;
        if left.read >= WHOLE {
            left = Left { shards: left.shards.split_off(1), read: 0, ..left };
        }
        // A few rows that multiply must not leave all later waves tiny.
        if rows.counted_bytes() < self.step.dataflow.node.transit.limit_bytes() / WAVE_ONE_IN {
            left.width = (WHOLE / 2).min(2 * left.width);
        }
        Ok((rows, left))
    }

    /// Gathers each wave when the one before it has been read. The scan ends only once every wave has its receipts.
    pub fn scan(self: Arc<Self>) -> table_executor::Scan {
        Arc::new(move |positions| {
            let shards = self.shards();
            let planned = (shards.len() / self.waves()).max(1);
            let (task, positions) = (self.clone(), positions.to_vec());
            let waves = stream::try_unfold(Left { shards, read: 0, width: WHOLE, filling: Some(0) }, move |left| {
                let task = task.clone();
                async move {
                    if left.shards.is_empty() {
                        return Ok(None);
                    }
                    let wave = coordinate(task.next_wave(left, planned));
                    scheduler::Account::current().await_others(wave).await.map(Some)
                }
            });
            let batches = waves.map_ok(move |rows| {
                let positions = positions.clone();
                // The rows count against the budget until the last of them is read.
                stream::iter(rows.parts())
                    .flat_map(move |part| scan_part(&part, &positions))
                    .inspect(move |_| _ = &rows)
            });
            Ok(batches.try_flatten().boxed())
        })
    }

    async fn run_as(&self, step: &Step, shards: &[Shard]) -> cluster::Result<Vec<Output>> {
        let outputs = match step.wired_runs(shards) {
            Some(runs) => step.run_each(runs.iter().map(Vec::as_slice).collect(), |run| self.output(step, run)).await,
            None => step.run_all(shards, |run| self.output(step, run)).await,
        };
        outputs.map_err(to_cluster)
    }

    async fn combined(&self, outputs: Vec<Output>) -> Result<Output> {
        let several = outputs.len() > 1;
        let whole = self.concat(outputs);
        let Some(plan) = self.combine.as_ref().filter(|_| several) else { return Ok(whole) };
        let inputs = Inputs::from([(self.source.clone(), Input::Rows(Arc::new(whole.rows)))]);
        // Plain rows are in memory already and need no spilling, so the term executor serves for any stage.
        let executor = if self.is_encoded { Executor::Tables } else { Executor::Terms };
        let step = Step::new(self.step.dataflow.clone(), plan.clone(), &inputs, executor);
        let step = if self.step.priority == Priority::Bulk { step.in_background() } else { step };
        Ok(Output { trace: whole.trace, ..self.output(&step, &[]).await? })
    }

    /// The rows of one run of the stage, or of the plan that combines them.
    async fn output(&self, step: &Step, shards: &[Shard]) -> Result<Output> {
        if !self.is_encoded {
            return step.collect(shards).await.map(|(rows, trace)| Output { rows, trace });
        }
        let permit = step.pool().permit(false).await?;
        let mut batches = step.batches(step.start(shards, Some(&permit)).await?);
        let mut encoder = Encoder::new(&step.types(), &Layout::default());
        let mut rows = step.dataflow.node.transit.hold();
        let release = Release::around(step);
        let encoding = async move {
            while let Some(batch) = batches.try_next().await? {
                encoder.push(&batch).into_iter().try_for_each(|segment| rows.push_segment(segment))?;
            }
            drop(batches);
            encoder.finish().0.into_iter().try_for_each(|segment| rows.push_segment(segment))?;
            release.now();
            Ok(Output { rows, trace: None })
        };
        step.pool().spawn(encoding).await
    }

    fn concat(&self, outputs: Vec<Output>) -> Output {
        let all_fast = outputs.iter().all(|output| output.trace.is_some());
        let mut whole = Output { rows: self.step.dataflow.node.transit.hold(), trace: None };
        for output in outputs {
            whole.rows.append(output.rows);
            if let Some(trace) = output.trace.filter(|_| all_fast) {
                whole.trace.get_or_insert_default().add(trace);
            }
        }
        whole
    }

    fn encode_with(&self, step: Result<StepRequest>) -> cluster::Result<Bytes> {
        let (step, combine) = (step.map_err(to_cluster)?, self.combine.clone());
        Ok(StageRequest { step, combine, source: self.source.clone(), is_encoded: self.is_encoded }.to_bytes())
    }
}

#[async_trait]
impl cluster::Task for ShardTask {
    type Output = Output;

    fn encode(&self) -> cluster::Result<Bytes> {
        self.encode_with(self.step.request())
    }

    fn encode_for(&self, shards: &[Shard]) -> Option<cluster::Result<Bytes>> {
        self.is_narrowed
            .get_or_init(|| self.step.is_worth_narrowing())
            .then(|| self.encode_with(self.step.request_for(shards)))
    }

    fn guess(&self) -> Option<Duration> {
        self.step.is_awaited().then_some(self.step.guess)
    }

    fn is_light(&self) -> bool {
        self.step.priority == Priority::Interactive
    }

    async fn run(&self, shard: Shard) -> cluster::Result<Output> {
        self.output(&self.step, &[shard]).await.map_err(to_cluster)
    }

    async fn run_all(&self, shards: &[Shard]) -> cluster::Result<Vec<Output>> {
        self.run_as(&self.step, shards).await
    }

    async fn run_in_turn(&self, shards: &[Shard], turn: &Turn) -> cluster::Result<(Vec<Output>, Duration)> {
        let mut step = self.step.clone();
        if turn.class != Class::Light {
            // However little it reads, or a flood of such would pass all scans.
            step.priority = step.priority.max(Priority::Scan);
        }
        let (outputs, cost) = in_turn(Some(turn), self.run_as(&step, shards)).await;
        Ok((outputs?, cost))
    }

    async fn combine(&self, outputs: Vec<Output>) -> cluster::Result<Vec<Output>> {
        Ok(vec![self.combined(outputs).await.map_err(to_cluster)?])
    }

    fn encode_output(&self, output: Output) -> cluster::Result<Bytes> {
        let tallies = Vec::from_iter(self.step.wires().map(|wire| std::mem::take(&mut *wire.tally.lock())));
        Ok(encode(&(Packed::new(&output.rows).map_err(to_cluster)?, output.trace, tallies)))
    }

    fn decode_output(&self, output: Bytes) -> cluster::Result<Output> {
        let (packed, trace, tallies): (Packed, _, Vec<Tally>) = decode(&output).map_err(to_cluster)?;
        self.step.wires().zip(tallies).for_each(|(wire, tally)| wire.tally.lock().add(tally));
        Ok(Output { rows: packed.unpack(self.step.dataflow.node.transit.hold()).map_err(to_cluster)?, trace })
    }
}

#[derive(Serialize, Deserialize)]
pub struct StageRequest {
    step: StepRequest,
    combine: Option<Plan>,
    source: Source,
    is_encoded: bool,
}

impl Request for StageRequest {
    const KIND: &'static str = "stage";
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        Ok(Arc::new(ShardTask::new(self.step.resolve(&dataflow).await?, self.combine, self.source, self.is_encoded)))
    }
}
