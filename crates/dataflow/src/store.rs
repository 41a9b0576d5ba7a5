//! A last stage whose rows become segments of terms, on the nodes that made them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use algebra::{Distribution, Goal, Plan};
use arrow::buffer::BooleanBuffer;
use async_trait::async_trait;
use bytes::Bytes;
use cluster::{AnyTask, Place, Shard, Staged, WriteId};
use exact::{Code, Error, Result, Type};
use futures::TryStreamExt;
use futures::future::{try_join, try_join_all};
use serde::{Deserialize, Serialize};
use tables::{Format, Relation};
use term_executor::{Batch, Dictionary, Encoder, Layout, Summary, Terms};

use crate::input::Inputs;
use crate::node::{Batches, Dataflow};
use crate::pass::start_together;
use crate::release::Release;
use crate::staging::{Staging, Written};
use crate::step::{Executor, Step, StepRequest};
use crate::tasks::{Job, JobTask, Request};

/// Takes the share of the work that is done, from 0 to 1.
pub type Progress = Arc<dyn Fn(f32) + Send + Sync>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Storing {
    pub write: WriteId,
    pub layout: Layout,
    /// With this, the last column is a choice. The rows for which it is false get segments of their own, laid out so.
    pub rest: Option<Layout>,
    /// Whether to merge all shards' rows into a replicated relation. If not, they stay where the plan leaves them.
    pub whole: bool,
    /// Past this many bytes, of one copy, it stops with `WI003`.
    pub budget_bytes: u64,
    #[serde(skip)]
    pub progress: Option<Progress>,
}

#[derive(Clone)]
pub struct Stored {
    /// Readable as `Input::Staged` while the write runs.
    pub relation: Arc<Relation>,
    /// What the write must commit, if it is to keep the relation.
    pub staged: Vec<Staged>,
}

/// A plan's rows, in segments.
pub struct Materialized {
    types: Vec<Type>,
    distribution: Distribution,
    chosen: Written,
    rest: Written,
    /// Those of the riders that could share its pass, with their rows.
    pub riders: Vec<(Plan, Stored)>,
}

impl Materialized {
    fn new(step: &Step, distribution: Distribution, [chosen, rest]: [Written; 2]) -> Materialized {
        Materialized { types: step.types(), distribution, chosen, rest, riders: vec![] }
    }

    pub fn chosen(&self) -> Stored {
        self.stored(&self.chosen)
    }

    pub fn all(&self) -> Stored {
        let mut all = self.chosen.clone();
        all.append(self.rest.clone());
        self.stored(&all)
    }

    fn stored(&self, written: &Written) -> Stored {
        let (types, distribution) = (self.types.clone(), self.distribution.clone());
        let relation = Relation::new(types, Format::Terms, distribution, written.files().collect(), &written.summary);
        Stored { relation: Arc::new(relation), staged: written.staged() }
    }
}

impl Stored {
    /// Only the columns at these positions.
    pub fn select(self, positions: &[usize]) -> Stored {
        Stored { relation: Arc::new(Arc::unwrap_or_clone(self.relation).select(positions)), ..self }
    }
}

impl Dataflow {
    /// Stores the rows of an optimised plan without `Vary` or parameters, in bounded memory. Those of the `riders` that
    /// mostly read the same table are stored on the same pass, and stay in their shards.
    pub async fn materialize(
        &self,
        plan: Plan,
        riders: &[(Plan, Layout)],
        inputs: Inputs,
        executor: Executor,
        storing: Storing,
    ) -> Result<Materialized> {
        let goal = if storing.whole { Goal::Merge } else { Goal::Store };
        let staged = self.stage(plan, &inputs, goal)?;
        let (step, _) = self.run_to_last(staged.stages, inputs.clone(), executor, goal).await?;
        let table = step.largest_table().filter(|_| staged.distribution != Distribution::Replicated);
        let (mut boarded, mut rider_steps) = (vec![], vec![]);
        for (plan, layout) in riders.iter().filter(|_| table.is_some()) {
            let algebra::Staged { stages, distribution } = self.stage(plan.clone(), &inputs, Goal::Store)?;
            let Ok([only]) = <[_; 1]>::try_from(stages) else { continue };
            let rider = Step::new(self.clone(), only.plan, &inputs, executor).in_background();
            if distribution != Distribution::Replicated && rider.largest_table() == table {
                rider_steps.push((rider.clone(), layout.clone()));
                boarded.push((plan, rider, distribution));
            }
        }

        let budget_bytes = storing.budget_bytes;
        let job = Store::new(step.clone(), rider_steps, storing);
        let mut written = match staged.distribution {
            Distribution::Replicated => job.write(None).await?,
            Distribution::Sharded { .. } => {
                Store::merge(JobTask::new(self.clone(), job).spread(&self.cluster, &self.shards()).await?)
                    .remove(0)
                    .written
            }
        };
        let files = written.iter().flatten().flat_map(Written::files);
        check_budget(files.map(|file| file.segment.bytes()).sum(), budget_bytes)?;
        let own = Materialized::new(&step, staged.distribution, written.remove(0));
        let riders = boarded.into_iter().zip(written).map(|((plan, rider, distribution), written)| {
            (plan.clone(), Materialized::new(&rider, distribution, written).all())
        });
        Ok(Materialized { riders: riders.collect(), ..own })
    }
}

pub fn check_budget(bytes: u64, budget_bytes: u64) -> Result<()> {
    if bytes <= budget_bytes {
        return Ok(());
    }
    Err(Error::new(Code::OVER_BUDGET, format!("the terms take more than the {budget_bytes} bytes left in the budget")))
}

pub struct Store {
    step: Step,
    riders: Vec<(Step, Layout)>,
    storing: Storing,
    /// By all of this node's shards, which lets it give up early.
    written_bytes: Arc<AtomicU64>,
    shards_done: AtomicU32,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    /// For the step and then each rider: the chosen rows, and the rest.
    written: Vec<[Written; 2]>,
    shards: u32,
}

impl Store {
    fn new(step: Step, riders: Vec<(Step, Layout)>, storing: Storing) -> Store {
        Store { step, riders, storing, written_bytes: Arc::default(), shards_done: AtomicU32::new(0) }
    }

    async fn write(&self, shard: Option<Shard>) -> Result<Vec<[Written; 2]>> {
        let Store { step, riders, storing, .. } = self;
        // The permit comes first, so that shards that wait for theirs hold no rows.
        let permit = step.pool().permit(step.waits_for_others()).await?;
        let riders = riders.iter().map(|(rider, layout)| (rider, layout, None));
        let (mut narrow_steps, mut sinks) = (vec![], vec![]);
        for (step, layout, rest) in [(step, &storing.layout, storing.rest.as_ref())].into_iter().chain(riders) {
            let mut deferrable = step.plan.columns();
            deferrable.truncate(deferrable.len() - rest.iter().len());
            let (narrow, dictionaries) = step.deferred(&deferrable, shard.as_slice(), &permit).await?;
            let choice = rest.map(|_| narrow.types().len() - dictionaries.len() - 1);
            sinks.push(self.sink(step, shard, [layout, rest.unwrap_or(layout)], choice, &dictionaries));
            narrow_steps.push(narrow);
        }
        let (pass, rows) = start_together(&narrow_steps, shard.as_slice(), &permit).await?;
        let release = Release::around(&step.inputs);
        let writing = async move {
            let draining = sinks.into_iter().zip(rows).map(|(sink, batches)| sink.drain(batches));
            let ((), drained) = try_join(pass, try_join_all(draining)).await?;
            release.now();
            Ok(drained)
        };
        let drained = step.pool().spawn(writing).await?;
        // The next shard can be computed while this one's last segments are synced.
        drop(permit);
        try_join_all(drained.into_iter().map(Drained::finish)).await
    }

    fn sink(
        &self,
        step: &Step,
        shard: Option<Shard>,
        layouts: [&Layout; 2],
        choice: Option<usize>,
        dictionaries: &[Dictionary],
    ) -> Sink {
        Sink {
            choice,
            encoders: layouts.map(|layout| Encoder::factored(&step.types(), layout, dictionaries.to_vec())),
            stagings: [(); 2].map(|()| Staging::new(step.dataflow.clone(), self.storing.write)),
            place: shard.map_or(Place::Replicated, Place::Shard),
            written_bytes: self.written_bytes.clone(),
            budget_bytes: self.storing.budget_bytes,
        }
    }
}

/// Where one plan's rows go: the chosen ones, and the rest.
struct Sink {
    choice: Option<usize>,
    encoders: [Encoder; 2],
    stagings: [Staging; 2],
    place: Place,
    written_bytes: Arc<AtomicU64>,
    budget_bytes: u64,
}

impl Sink {
    async fn drain(self, mut batches: Batches) -> Result<Drained> {
        let Sink { choice, mut encoders, mut stagings, place, written_bytes, budget_bytes } = self;
        let count = move |segment: &Bytes| {
            let bytes = segment.len() as u64;
            check_budget(written_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes, budget_bytes)?;
            Terms::open(segment.clone()).map(|terms| terms.rows() as u64)
        };
        while let Some(batch) = batches.try_next().await? {
            for (part, batch) in parted(batch, choice).iter().enumerate() {
                for segment in encoders[part].push(batch) {
                    stagings[part].push(place, &segment, count(&segment)?).await?;
                }
            }
        }
        drop(batches);
        let mut summaries = [Summary::default(), Summary::default()];
        for (part, encoder) in encoders.into_iter().enumerate() {
            let last;
            (last, summaries[part]) = encoder.finish();
            if let Some(segment) = last {
                stagings[part].push(place, &segment, count(&segment)?).await?;
            }
        }
        Ok(Drained { stagings, summaries })
    }
}

/// Segments that are made, but may still lack copies.
struct Drained {
    stagings: [Staging; 2],
    summaries: [Summary; 2],
}

impl Drained {
    async fn finish(self) -> Result<[Written; 2]> {
        let Drained { stagings: [chosen, rest], summaries: [chosen_summary, rest_summary] } = self;
        Ok([chosen.finish(chosen_summary).await?, rest.finish(rest_summary).await?])
    }
}

/// The rows in which the column at `choice` is true, and then the rest.
fn parted(batch: Batch, choice: Option<usize>) -> Vec<Batch> {
    let chosen = choice.map(|choice| batch.columns[choice].truths());
    let Some(chosen) = chosen.filter(|chosen| chosen.count_set_bits() < batch.rows) else { return vec![batch] };
    let part = |rows: &BooleanBuffer| {
        let rows: Vec<u32> = rows.set_indices_u32().collect();
        Batch { rows: rows.len(), columns: batch.columns.iter().map(|column| column.take(&rows)).collect() }
    };
    vec![part(&chosen), part(&!&chosen)]
}

#[async_trait]
impl Job for Store {
    type Request = StoreRequest;
    type Report = Report;

    fn request(&self) -> Result<StoreRequest> {
        let riders = self.riders.iter().map(|(rider, layout)| Ok((rider.request()?, layout.clone())));
        let (step, riders) = (self.step.request()?, riders.collect::<Result<_>>()?);
        Ok(StoreRequest { step, riders, storing: self.storing.clone() })
    }

    async fn run(&self, _: &Dataflow, shard: Shard) -> Result<Report> {
        Ok(Report { written: self.write(Some(shard)).await?, shards: 1 })
    }

    fn merge(reports: Vec<Report>) -> Vec<Report> {
        let mut merged = Report::default();
        for report in reports {
            merged.written.resize_with(report.written.len(), Default::default);
            let parts = merged.written.iter_mut().flatten().zip(report.written.into_iter().flatten());
            parts.for_each(|(all, part)| all.append(part));
            merged.shards += report.shards;
        }
        vec![merged]
    }

    fn observe(&self, report: &Report) {
        let done = self.shards_done.fetch_add(report.shards, Ordering::Relaxed) + report.shards;
        if let Some(progress) = &self.storing.progress {
            progress((done as f32 / self.step.dataflow.cluster.shard_count() as f32).min(1.0));
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct StoreRequest {
    step: StepRequest,
    riders: Vec<(StepRequest, Layout)>,
    storing: Storing,
}

#[async_trait]
impl Request for StoreRequest {
    const KIND: &'static str = "store";
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        let mut riders = vec![];
        for (rider, layout) in self.riders {
            riders.push((rider.resolve(&dataflow).await?, layout));
        }
        let job = Store::new(self.step.resolve(&dataflow).await?, riders, self.storing);
        Ok(JobTask::new(dataflow, job))
    }
}
