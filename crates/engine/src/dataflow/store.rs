//! A last stage whose rows become segments of terms, on the nodes that made them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};

use algebra::{Distribution, Goal, Plan};
use arrow::buffer::BooleanBuffer;
use async_trait::async_trait;
use bytes::Bytes;
use cluster::{Place, Shard, Staged, WriteId};
use evaluate::{Encoder, Layout, Summary, Terms};
use exact::{Code, Error, Result, Type};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};

use super::release::Release;
use super::step::{Step, StepRequest};
use super::{Executor, Inputs};
use crate::relation::{Format, Relation};
use crate::staging::{Staging, Written};
use crate::tasks::{Job, Request};
use crate::{Batch, Engine};

/// Takes the share of the work that is done, from 0 to 1.
pub(crate) type Progress = Arc<dyn Fn(f32) + Send + Sync>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Storing {
    pub write: WriteId,
    pub layout: Layout,
    /// With this, the last column is a choice. The rows for which it is false get segments of their own, laid out so.
    pub rest: Option<Layout>,
    /// Whether to merge all shards' rows into a whole relation. If not, they stay where the plan leaves them.
    pub whole: bool,
    /// Past this many bytes, of one copy, it stops with `WI003`.
    pub budget_bytes: u64,
    #[serde(skip)]
    pub progress: Option<Progress>,
}

#[derive(Clone)]
pub(crate) struct Stored {
    /// Readable as `Input::Staged` while the write runs.
    pub relation: Arc<Relation>,
    /// What the write must commit, if it is to keep the relation.
    pub staged: Vec<Staged>,
}

/// A plan's rows, in segments.
pub(crate) struct Materialized {
    types: Vec<Type>,
    distribution: Distribution,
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
        let (types, distribution) = (self.types.clone(), self.distribution.clone());
        let relation = Relation::new(types, Format::Terms, distribution, written.pieces().collect(), &written.summary);
        Stored { relation: Arc::new(relation), staged: written.staged() }
    }
}

impl Stored {
    /// Only the columns at these positions.
    pub fn select(self, positions: &[usize]) -> Stored {
        Stored { relation: Arc::new(Arc::unwrap_or_clone(self.relation).select(positions)), ..self }
    }
}

impl Engine {
    /// Stores the rows of an optimised plan without `Vary` or parameters, in bounded memory.
    pub(crate) async fn materialize(
        &self,
        plan: Plan,
        inputs: Inputs,
        executor: Executor,
        storing: Storing,
    ) -> Result<Materialized> {
        let goal = if storing.whole { Goal::Merge } else { Goal::Store };
        let staged = self.stage(plan, &inputs, goal)?;
        let (step, _) = self.run_to_last(staged.stages, inputs, executor, goal).await?;
        let (types, budget_bytes) = (step.types(), storing.budget_bytes);
        let job = Store::new(step, storing);
        let [chosen, rest] = match staged.distribution {
            Distribution::Whole => job.write(None).await?,
            Distribution::Sharded { .. } => Store::merge(self.spread(job, &self.shards()).await?).remove(0).written,
        };
        check_budget(chosen.pieces().chain(rest.pieces()).map(|piece| piece.segment.bytes()).sum(), budget_bytes)?;
        Ok(Materialized { types, distribution: staged.distribution, chosen, rest })
    }
}

pub(crate) fn check_budget(bytes: u64, budget_bytes: u64) -> Result<()> {
    if bytes <= budget_bytes {
        return Ok(());
    }
    Err(Error::new(Code::OVER_BUDGET, format!("the terms take more than the {budget_bytes} bytes left in the budget")))
}

pub(crate) struct Store {
    step: Step,
    storing: Storing,
    /// By all of this node's shards, which lets it give up early.
    written_bytes: Arc<AtomicU64>,
    shards_done: AtomicU32,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The chosen rows, and the rest.
    written: [Written; 2],
    shards: u32,
}

impl Store {
    fn new(step: Step, storing: Storing) -> Store {
        Store { step, storing, written_bytes: Arc::default(), shards_done: AtomicU32::new(0) }
    }

    async fn write(&self, shard: Option<Shard>) -> Result<[Written; 2]> {
        let Store { step, storing, .. } = self;
        // The turn comes first, so that shards that wait for theirs hold no rows.
        let turn = step.lane().turn(step.waits_for_others()).await?;
        let mut deferrable = step.plan.columns();
        deferrable.truncate(deferrable.len() - storing.rest.iter().len());
        let (narrow, dictionaries) = step.deferred(&deferrable, shard.as_slice(), &turn).await?;
        let mut batches = narrow.batches(narrow.start(shard.as_slice(), Some(&turn)).await?);
        let choice = storing.rest.is_some().then(|| narrow.types().len() - dictionaries.len() - 1);
        let encoder = |layout| Encoder::factored(&step.types(), layout, dictionaries.clone());
        let mut encoders = [&storing.layout, storing.rest.as_ref().unwrap_or(&storing.layout)].map(encoder);
        let mut stagings = [(); 2].map(|()| Staging::new(step.engine.clone(), storing.write));
        let (written_bytes, budget_bytes) = (self.written_bytes.clone(), storing.budget_bytes);
        let place = shard.map_or(Place::Whole, Place::Shard);
        let count = move |segment: &Bytes| {
            let bytes = segment.len() as u64;
            check_budget(written_bytes.fetch_add(bytes, Ordering::Relaxed) + bytes, budget_bytes)?;
            Terms::open(segment.clone()).map(|terms| terms.rows() as u64)
        };
        let release = Release::around(&step.inputs);
        let writing = async move {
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
            release.now();
            Ok((stagings, summaries))
        };
        let ([chosen, rest], [chosen_summary, rest_summary]) = step.lane().spawn(writing).await?;
        // The next shard can be computed while this one's last segments are synced.
        drop(turn);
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
    type Report = Report;

    fn request(&self) -> Result<Request> {
        Ok(Request::Store(StoreRequest { step: self.step.request()?, storing: self.storing.clone() }))
    }

    async fn run(&self, _: &Engine, shard: Shard) -> Result<Report> {
        Ok(Report { written: self.write(Some(shard)).await?, shards: 1 })
    }

    fn merge(reports: Vec<Report>) -> Vec<Report> {
        let mut merged = Report::default();
        for report in reports {
            merged.written.iter_mut().zip(report.written).for_each(|(all, part)| all.append(part));
            merged.shards += report.shards;
        }
        vec![merged]
    }

    fn observe(&self, report: &Report) {
        let done = self.shards_done.fetch_add(report.shards, Ordering::Relaxed) + report.shards;
        if let Some(progress) = &self.storing.progress {
            progress((done as f32 / self.step.engine.cluster.shard_count() as f32).min(1.0));
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoreRequest {
    step: StepRequest,
    storing: Storing,
}

impl StoreRequest {
    pub async fn resolve(self, engine: &Engine) -> Result<Store> {
        Ok(Store::new(self.step.resolve(engine).await?, self.storing))
    }
}
