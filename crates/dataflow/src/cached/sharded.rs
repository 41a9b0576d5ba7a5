//! A cached table whose rows stay beside the shards that they were made from.
//!
//! Its owner asks for every shard, and so reaches the holders that any node's stages will reach. Those make the pieces that
//! they lack, and tell what is in them. The other nodes get only the sum of that.
//!
//! A node that asks again has found a piece lost. It then asks the shards itself, since it may reach other holders than the owner.

use std::sync::Arc;

use algebra::{Goal, Runs, Stage, Staged};
use cluster::{AnyTask, LatencyClass, Shard};
use exact::{Code, Error, Result};
use serde::{Deserialize, Serialize};
use term_executor::Summary;

use super::owned::{Errand, filling, obtain};
use super::{CachedTable, Effort, Made, Piece, Recipe, Tally, add_up_fully, to_keep};
use crate::node::Dataflow;
use crate::step::{Step, StepRequest};
use crate::store::check_rows;
use crate::tasks::{Job, JobTask, Request};

/// In the cache of a node that has had the table.
struct Had;

impl Recipe {
    pub(super) async fn sharded(&self, mut staged: Staged, effort: Effort) -> Result<CachedTable> {
        if staged.stages.iter().any(|stage| matches!(stage.runs, Runs::Shuffled { .. })) {
            return Err(Error::new(Code::DECLINED, "one lost piece would take a whole shuffle to make again"));
        }
        add_up_fully(&mut staged.stages.last_mut().expect("a plan has a last stage").plan, false);
        // Other stages might leave the same rows in other shards.
        let recipe = Recipe { key: self.key.part(&staged), ..self.clone() };
        let errand = Spread { recipe: recipe.with_step(()), stages: staged.stages };
        let summary = match (self.cache().get::<Had>(&recipe.key), effort) {
            (None, _) => obtain(recipe.key, self.step.clone(), errand, effort).await?,
            (Some(_), Effort::Make) => errand.make(&self.step).await?,
            (Some(_), Effort::Fetch) => return Err(Error::new(Code::NOT_MADE, "a piece may be lost")),
        };
        self.cache().insert(recipe.key, Arc::new(Had), 0);
        Ok(recipe.table(staged.distribution, &summary, None))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Spread {
    recipe: Recipe<()>,
    stages: Vec<Stage>,
}

impl Errand for Spread {
    const KIND: &'static str = "spread";
    type Value = Summary;

    async fn make(&self, step: &Step) -> Result<Arc<Summary>> {
        let Step { dataflow, inputs, executor, .. } = step;
        let (last, _) = dataflow.run_to_last(self.stages.clone(), (**inputs).clone(), *executor, Goal::Store).await?;
        let job = JobTask::new(dataflow.clone(), Fill { recipe: self.recipe.with_step(last), tally: Arc::default() });
        let summary = Fill::merge(job.spread(&dataflow.cluster, &dataflow.shards()).await?).remove(0);
        check_rows(summary.rows, self.recipe.rows_max).map(|()| summary.into())
    }

    fn rows_max(&self) -> u64 {
        self.recipe.rows_max
    }

    fn bytes(summary: &Summary) -> usize {
        tables::encode(summary).len()
    }
}

struct Fill {
    recipe: Recipe,
    tally: Arc<Tally>,
}

impl Job for Fill {
    type Request = FillRequest;
    type Report = Summary;

    fn request(&self) -> Result<FillRequest> {
        Ok(FillRequest(self.recipe.with_step(self.recipe.step.request()?)))
    }

    /// Never hedged, since the piece would then lie with a holder that readers do not ask.
    fn latency(&self) -> LatencyClass {
        LatencyClass::Unhedged
    }

    async fn run(&self, _: &Dataflow, shard: Shard) -> Result<Summary> {
        let Fill { recipe, tally } = self;
        let making = async { to_keep(recipe.piece(&[shard], tally.clone()).await, Piece::bytes) };
        let made = recipe.cache().get_or_make(recipe.key.part(&shard), making).await?;
        Ok(Made::clone(&made)?.encoded.summary.clone())
    }

    fn merge(summaries: Vec<Summary>) -> Vec<Summary> {
        let mut all = Summary::default();
        summaries.iter().for_each(|summary| all.merge(summary));
        vec![all]
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FillRequest(Recipe<StepRequest>);

impl Request for FillRequest {
    const KIND: &'static str = "fill";
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        let recipe = self.0.with_step(()).with_step(filling(self.0.step, &dataflow).await?);
        let job = Fill { recipe, tally: Arc::default() };
        Ok(JobTask::new(dataflow, job))
    }
}
