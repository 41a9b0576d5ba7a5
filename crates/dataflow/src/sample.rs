//! A few terms from all over a table, in which a planner can count what a filter leaves.
//!
//! One node takes a table's sample for all, so that all plan alike. Each table has it taken from other shards.

use std::sync::Arc;

use algebra::{Plan, Source};
use cluster::{AnyTask, LatencyClass, Shard};
use exact::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::budget::Held;
use crate::cached::{Effort, Errand, obtain};
use crate::input::{Input, Inputs};
use crate::node::Dataflow;
use crate::step::{Executor, Step, StepRequest};
use crate::tasks::{Job, JobTask, Request};
use crate::wire::Packed;

/// However large the cluster, a sample is taken from no more shards than this.
const SHARDS_MAX: usize = 8;

impl Dataflow {
    /// About so many of a table's terms, or all that it has.
    pub async fn sample(&self, table: &Input, rows: u64) -> Result<Held> {
        let relation = table.relation().ok_or_else(|| Error::internal("only stored terms are sampled"))?;
        let scan = Plan::Scan { source: Source::Terms(0), columns: vec![] };
        let light = Dataflow { is_light: true, ..self.clone() };
        let step = Step::new(light, scan, &Inputs::from([(Source::Terms(0), table.clone())]), Executor::Terms);
        let key = table.identity().map(|table| table.part(&("sample", rows)));
        let width = relation.statistics.columns.len();
        let survey = Survey { width, rows, of_rows: table.rows(), scatter: key.map_or(0, |key| key.scatter()) };
        let parts = match key {
            _ if relation.is_replicated() => return survey.sample(step, survey.of_rows).take(&[]).await,
            Some(key) => obtain(key, step, survey, Effort::Make).await?,
            None => survey.make(&step).await?,
        };
        parts.iter().try_fold(self.node.transit.hold(), |held, some| some.unpack(held))
    }
}

/// For so many `rows` of so many.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Survey {
    width: usize,
    rows: u64,
    of_rows: u64,
    /// Picks the shards.
    scatter: u32,
}

impl Survey {
    fn sample(&self, step: Step, of_rows: u64) -> Sample {
        Sample { step, width: self.width, one_in: of_rows.div_ceil(self.rows).max(1) as usize }
    }
}

impl Errand for Survey {
    const KIND: &'static str = "survey";
    type Value = Vec<Packed>;

    async fn make(&self, step: &Step) -> Result<Arc<Vec<Packed>>> {
        let all = step.dataflow.shards();
        let stride = all.len().div_ceil(SHARDS_MAX);
        let shards = Vec::from_iter(all.iter().copied().skip(self.scatter as usize % stride).step_by(stride));
        let sample = self.sample(step.clone(), self.of_rows * shards.len() as u64 / all.len() as u64);
        JobTask::new(step.dataflow.clone(), sample).spread(&step.dataflow.cluster, &shards).await.map(Arc::new)
    }

    fn bytes(parts: &Vec<Packed>) -> usize {
        tables::encode(parts).len()
    }
}

/// On its way to another node, it has a [`StepRequest`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Sample<S = Step> {
    step: S,
    width: usize,
    one_in: usize,
}

pub(crate) type SampleRequest = Sample<StepRequest>;

impl Sample {
    async fn take(&self, shards: &[Shard]) -> Result<Held> {
        let Sample { ref step, width, one_in } = *self;
        let permit = step.pool().permit(false).await?;
        let (terms, mut held) = (step.terms(shards).await?, step.dataflow.node.transit.hold());
        let taking = move || terms.iter().try_for_each(|terms| held.push(terms.sample(width, one_in)?)).map(|()| held);
        step.pool().compute(permit, taking).await
    }
}

impl Job for Sample {
    type Request = SampleRequest;
    type Report = Packed;

    fn request(&self) -> Result<SampleRequest> {
        Ok(Sample { step: self.step.request()?, width: self.width, one_in: self.one_in })
    }

    fn latency(&self) -> LatencyClass {
        self.step.latency()
    }

    async fn run(&self, _: &Dataflow, shard: Shard) -> Result<Packed> {
        Packed::new(&self.take(&[shard]).await?)
    }
}

impl Request for SampleRequest {
    const KIND: &'static str = "sample";
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        let sample = Sample { step: self.step.resolve(&dataflow).await?, width: self.width, one_in: self.one_in };
        Ok(JobTask::new(dataflow, sample))
    }
}
