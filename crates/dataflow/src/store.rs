//! A last stage whose rows become segments of terms, on the nodes that made them.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use algebra::{Distribution, Goal, Plan};
use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use cluster::{AnyTask, Place, Shard, Staged, WriteId};
use exact::{Code, Error, Result, Type};
use futures::TryStreamExt;
use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tables::{Format, Relation};
use term_executor::{Batch, Encoder, Layout, Summary, Terms};

use crate::input::{Input, Inputs};
use crate::layers::is_local;
use crate::node::{Batches, Dataflow};
use crate::release::Release;
use crate::shared_scan::start_together;
use crate::staging::{Staging, Written};
use crate::step::{Executor, Step, StepRequest};
use crate::tasks::{Job, JobTask, Request};

/// Takes the share of the work that is done, from 0 to 1.
pub type Progress = Arc<dyn Fn(f32) + Send + Sync>;

/// What all outputs of a plan have in common.
#[derive(Clone, Serialize, Deserialize)]
pub struct Storing {
    /// The write under which segments are staged.
    pub write: WriteId,
    /// Past this many bytes, of one copy, it stops with `WI003`.
    pub budget_bytes: u64,
    /// Told as shards are done.
    #[serde(skip)]
    pub progress: Option<Progress>,
}

/// What becomes of one plan's rows.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sink {
    pub layout: Layout,
    /// See [`crate::Output::homes`]. Only the coordinator needs them.
    #[serde(skip)]
    pub homes: Vec<usize>,
    /// If the rows are a layer: how the other layers lie.
    #[serde(skip)]
    pub like: Option<Distribution>,
    /// If set, the plan serves two outputs, and its last column is true in the rows of the narrower. The other rows get
    /// segments of their own, in this layout.
    pub rest: Option<Layout>,
    /// Past this many rows it stops with `Code::DECLINED`.
    pub rows_max: u64,
}

/// Rows that have been stored.
#[derive(Clone)]
pub struct Stored {
    /// Readable as `Input::Staged` while the write runs.
    pub relation: Arc<Relation>,
    /// What the write must commit, if it is to keep the relation.
    pub staged: Vec<Staged>,
}

/// A plan's rows, in segments.
pub(crate) struct Materialized {
    types: Vec<Type>,
    distribution: Distribution,
    is_local: bool,
    chosen: Written,
    rest: Written,
}

impl Materialized {
    pub fn chosen(&self) -> Stored {
        self.stored(&self.chosen)
    }

    pub fn all(&self) -> Stored {
        let mut all = self.chosen.clone();
        all.append(self.rest.clone());
        self.stored(&all)
    }

    fn stored(&self, written: &Written) -> Stored {
        let Materialized { types, distribution, .. } = self;
        let mut relation = Relation::new(
            types.clone(),
            Format::Terms,
            distribution.clone(),
            written.files().collect(),
            &written.summary,
        );
        relation.is_local = self.is_local;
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
    /// Stores the rows of each plan. If there are several, their last stages stream the same sharded table.
    pub(crate) async fn materialize(
        &self,
        plans: &[(&Plan, &Sink)],
        goal: Goal,
        inputs: &Inputs,
        storing: &Storing,
    ) -> Result<Vec<Materialized>> {
        let mut last_steps = vec![];
        let mut distributions = vec![];
        for (plan, sink) in plans {
            let executor = executor_for(plan, inputs);
            let staged = self.stage((*plan).clone(), inputs, goal)?;
            let staged = match sink.like {
                Some(Distribution::Sharded { key, .. }) => staged.sharded_by(key)?,
                _ => staged.spread_by(&sink.homes),
            };
            let is_local = is_local(&staged);
            let (step, _) = self.run_to_last(staged.stages, inputs.clone(), executor, goal).await?;
            last_steps.push((step, (*sink).clone()));
            distributions.push((staged.distribution, is_local));
        }
        let job = Store::new(last_steps.clone(), storing.clone());
        let written = match distributions[0].0 {
            Distribution::Replicated => job.write(None).await?,
            Distribution::Sharded { .. } => {
                let shards = BTreeSet::from_iter(last_steps.iter().flat_map(|(step, _)| step.shards_needed()));
                let reports = JobTask::new(self.clone(), job).spread(&self.cluster, &Vec::from_iter(shards)).await?;
                Store::merge(reports).remove(0).written
            }
        };
        let files = written.iter().flatten().flat_map(Written::files);
        check_budget(files.map(|file| file.segment.bytes()).sum(), storing.budget_bytes)?;
        let mut materialized = vec![];
        for (((step, sink), (distribution, is_local)), [chosen, rest]) in
            last_steps.into_iter().zip(distributions).zip(written)
        {
            check_rows(chosen.summary.rows + rest.summary.rows, sink.rows_max)?;
            materialized.push(Materialized { types: step.types(), distribution, is_local, chosen, rest });
        }
        Ok(materialized)
    }
}

/// The one for a plan whose rows are to be terms.
pub fn executor_for(plan: &Plan, inputs: &Inputs) -> Executor {
    let is_terms = |source| inputs.get(source).and_then(Input::relation).is_none_or(|it| it.format == Format::Terms);
    if plan.sources().iter().all(is_terms) { Executor::Terms } else { Executor::Tables }
}

/// Fails with `Code::DECLINED` if the rows are too many.
pub fn check_rows(rows: u64, rows_max: u64) -> Result<()> {
    if rows <= rows_max { Ok(()) } else { Err(Error::new(Code::DECLINED, format!("more than {rows_max} terms"))) }
}

/// Fails with `WI003` if the bytes are more than the budget.
pub fn check_budget(bytes: u64, budget_bytes: u64) -> Result<()> {
    if bytes <= budget_bytes {
        return Ok(());
    }
    Err(Error::new(Code::OVER_BUDGET, format!("the terms take more than the {budget_bytes} bytes left in the budget")))
}

/// The rows that this node has written so far. A shard that is run twice counts once.
type RowsByShard = Arc<Mutex<HashMap<Place, u64>>>;

/// Stores what the last steps of some plans give for each shard.
pub struct Store {
    steps: Vec<(Step, Sink)>,
    storing: Storing,
    /// By all of this node's shards, which lets it give up early.
    written_bytes: Arc<AtomicU64>,
    /// For each step.
    written_rows: Vec<RowsByShard>,
    shards_done: AtomicU32,
    is_narrowed: OnceLock<bool>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Report {
    /// For each step: the chosen rows, and the rest.
    written: Vec<[Written; 2]>,
    shards: u32,
}

impl Store {
    pub(crate) fn new(steps: Vec<(Step, Sink)>, storing: Storing) -> Store {
        let written_rows = steps.iter().map(|_| Arc::default()).collect();
        let (written_bytes, shards_done, is_narrowed) = Default::default();
        Store { steps, storing, written_bytes, written_rows, shards_done, is_narrowed }
    }

    fn request_with(&self, request: impl Fn(&Step) -> Result<StepRequest>) -> Result<StoreRequest> {
        let steps = self.steps.iter().map(|(step, sink)| Ok((request(step)?, sink.clone())));
        Ok(StoreRequest { steps: steps.collect::<Result<_>>()?, storing: self.storing.clone() })
    }

    pub(crate) async fn write(&self, shard: Option<Shard>) -> Result<Vec<[Written; 2]>> {
        let step = &self.steps[0].0;
        // The permit comes first, so that shards that wait for theirs hold no rows.
        let permit = step.pool().permit(self.steps.iter().any(|(step, _)| step.waits_for_others())).await?;
        let mut narrow_steps = vec![];
        let mut writers = vec![];
        for ((step, sink), written_rows) in self.steps.iter().zip(&self.written_rows) {
            let mut deferrable = step.plan.columns();
            deferrable.truncate(deferrable.len() - sink.rest.iter().len());
            let (narrow, dictionaries) = step.deferred(&deferrable, shard.as_slice(), &permit).await?;
            let layouts = [&sink.layout, sink.rest.as_ref().unwrap_or(&sink.layout)];
            writers.push(Writer {
                choice: sink.rest.as_ref().map(|_| narrow.types().len() - dictionaries.len() - 1),
                encoders: layouts.map(|layout| {
                    Encoder::factored(&step.types(), layout, dictionaries.clone()).within(step.pool().job_bytes)
                }),
                stagings: [(); 2].map(|()| Staging::new(step.dataflow.clone(), self.storing.write)),
                place: shard.map_or(Place::Replicated, Place::Shard),
                written_bytes: self.written_bytes.clone(),
                budget_bytes: self.storing.budget_bytes,
                written_rows: written_rows.clone(),
                rows_max: sink.rows_max,
            });
            narrow_steps.push(narrow);
        }
        let (scan, rows) = start_together(&narrow_steps, shard.as_slice(), &permit).await?;
        let release = Release::around(step);
        let writing = async move {
            let draining = writers.into_iter().zip(rows).map(|(writer, batches)| writer.drain(batches));
            let ((), drained) = try_join(scan, try_join_all(draining)).await?;
            release.now();
            Ok(drained)
        };
        let drained = step.pool().spawn(writing).await?;
        // The next shard can be computed while this one's last segments are synced.
        drop(permit);
        try_join_all(drained.into_iter().map(Drained::finish)).await
    }
}

/// Where one plan's rows go: the chosen ones, and the rest.
struct Writer {
    choice: Option<usize>,
    encoders: [Encoder; 2],
    stagings: [Staging; 2],
    place: Place,
    written_bytes: Arc<AtomicU64>,
    budget_bytes: u64,
    written_rows: RowsByShard,
    rows_max: u64,
}

impl Writer {
    async fn drain(self, mut batches: Batches) -> Result<Drained> {
        let Writer { choice, mut encoders, mut stagings, place, written_bytes, budget_bytes, written_rows, rows_max } =
            self;
        let count = move |segment: &Bytes| {
            let bytes = segment.len() as u64;
            check_budget(written_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes, budget_bytes)?;
            Terms::open(segment.clone()).map(|terms| terms.rows() as u64)
        };
        let mut own_rows = 0;
        while let Some(batch) = batches.try_next().await? {
            own_rows += batch.rows as u64;
            written_rows.lock().insert(place, own_rows);
            check_rows(written_rows.lock().values().sum(), rows_max)?;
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

impl Job for Store {
    type Request = StoreRequest;
    type Report = Report;

    fn request(&self) -> Result<StoreRequest> {
        self.request_with(Step::request)
    }

    fn request_for(&self, shards: &[Shard]) -> Option<Result<StoreRequest>> {
        let is_narrowed = self.is_narrowed.get_or_init(|| self.steps.iter().any(|(step, _)| step.is_worth_narrowing()));
        is_narrowed.then(|| self.request_with(|step| step.request_for(shards)))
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
            progress((done as f32 / self.steps[0].0.dataflow.cluster.shard_count() as f32).min(1.0));
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct StoreRequest {
    steps: Vec<(StepRequest, Sink)>,
    storing: Storing,
}

impl Request for StoreRequest {
    const KIND: &'static str = "store";
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        let mut steps = vec![];
        for (step, sink) in self.steps {
            steps.push((step.resolve(&dataflow).await?, sink));
        }
        Ok(JobTask::new(dataflow, Store::new(steps, self.storing)))
    }
}
