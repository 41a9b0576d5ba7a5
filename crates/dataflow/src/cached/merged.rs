//! A cached table that any node can read alone.
//!
//! Its key picks a shard, and whoever is asked for that shard is the table's *owner*. So the gather finds a stand-in for an
//! owner that is down, as it does for any holder. A thousand nodes may want the table, so each asks a *relay* in its own
//! placement group, which is picked in the same way, and only the relays ask the owner. All three keep what they get.

use std::sync::Arc;

use algebra::{Distribution, Goal};
use async_trait::async_trait;
use cluster::{AnyTask, LatencyClass, Shard};
use exact::Result;
use serde::{Deserialize, Serialize};

use super::{CachedTable, Encoded, Made, Piece, Recipe, to_keep};
use crate::node::Dataflow;
use crate::stand_in::reads_shards;
use crate::step::StepRequest;
use crate::tasks::{Job, JobTask, Request};

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Role {
    Reader,
    Relay,
    Owner,
}

impl Recipe {
    pub(super) async fn merged(&self) -> Result<CachedTable> {
        // What is made from merged terms takes no other node to make.
        let role = if reads_shards(&self.step.inputs) { Role::Reader } else { Role::Owner };
        let piece = self.obtain(role).await?;
        Ok(self.table(Distribution::Replicated, &piece.encoded.summary, Some(piece.clone())))
    }

    async fn obtain(&self, role: Role) -> Made {
        let making = async {
            to_keep(match role {
                Role::Owner => self.merge().await,
                _ => self.fetch(role).await,
            })
        };
        // One node may have several roles at once, and must not wait for itself.
        Made::clone(&*self.cache().get_or_make_in_line(self.key, self.key.part(&role), making).await?)
    }

    async fn fetch(&self, own_role: Role) -> Made {
        let dataflow = &self.step.dataflow;
        let owner = self.key.scatter() % dataflow.cluster.shard_count();
        let shard = if own_role == Role::Reader { dataflow.cluster.counterpart_nearby(owner) } else { owner };
        let job = Merge { recipe: self.clone(), role: if shard == owner { Role::Owner } else { Role::Relay } };
        let encoded = JobTask::new(dataflow.clone(), job).spread(&dataflow.cluster, &[shard]).await?.remove(0);
        // This node may have asked itself.
        self.cache().get::<Made>(&self.key).map_or_else(|| Piece::open(encoded), |made| Made::clone(&made))
    }

    async fn merge(&self) -> Made {
        let whole = &self.step;
        let stages = whole.dataflow.stage((*whole.plan).clone(), &whole.inputs, Goal::Merge)?.stages;
        let (last, _) =
            whole.dataflow.run_to_last(stages, (*whole.inputs).clone(), whole.executor, Goal::Merge).await?;
        self.with_step(last).piece(&[], Arc::default()).await
    }
}

struct Merge {
    recipe: Recipe,
    /// That of the node which is asked.
    role: Role,
}

#[async_trait]
impl Job for Merge {
    type Request = MergeRequest;
    type Report = Encoded;

    fn request(&self) -> Result<MergeRequest> {
        Ok(MergeRequest { recipe: self.recipe.request()?, role: self.role })
    }

    fn latency(&self) -> LatencyClass {
        self.recipe.step.latency()
    }

    async fn run(&self, _: &Dataflow, _: Shard) -> Result<Encoded> {
        Ok(self.recipe.obtain(self.role).await?.encoded.clone())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct MergeRequest {
    recipe: Recipe<StepRequest>,
    role: Role,
}

#[async_trait]
impl Request for MergeRequest {
    const KIND: &'static str = "merge";
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        let job = Merge { recipe: self.recipe.resolve(&dataflow).await?, role: self.role };
        Ok(JobTask::new(dataflow, job))
    }
}
