//! What nodes ask of each other.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use cluster::{AnyTask, Pace, Shard};
use exact::Result;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Engine;
use crate::dataflow::{MergeRequest, RollCall, StageRequest, StoreRequest};
use crate::errors::{decode, encode, from_cluster, to_cluster};
use crate::load::{Compaction, SharedLoad};

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Stage(StageRequest),
    Store(StoreRequest),
    Merge(MergeRequest),
    Load(SharedLoad),
    Compact(Compaction),
    RollCall(RollCall),
}

/// Turns other nodes' requests into tasks.
pub(crate) struct Requests(pub Engine);

#[async_trait]
impl cluster::Handler for Requests {
    async fn decode(&self, task: Bytes) -> cluster::Result<Arc<dyn AnyTask>> {
        let engine = self.0.clone();
        Ok(match decode(&task).map_err(to_cluster)? {
            Request::Stage(request) => Arc::new(request.resolve(&engine).await.map_err(to_cluster)?),
            Request::Store(request) => Errand::new(engine.clone(), request.resolve(&engine).await.map_err(to_cluster)?),
            Request::Merge(request) => Arc::new(request.resolve(&engine).await.map_err(to_cluster)?),
            Request::Load(load) => Errand::new(engine, load),
            Request::Compact(compaction) => Errand::new(engine, compaction),
            Request::RollCall(roll_call) => Errand::new(engine, roll_call),
        })
    }
}

/// Work for each of some shards that gives a report and no rows. Most is long, and stages segments.
#[async_trait]
pub(crate) trait Job: Send + Sync + 'static {
    type Report: Serialize + DeserializeOwned + Send + 'static;

    fn request(&self) -> Result<Request>;

    fn pace(&self) -> Pace {
        Pace::Long
    }

    async fn run(&self, engine: &Engine, shard: Shard) -> Result<Self::Report>;

    /// Merges reports on their way to the coordinator, if that makes them smaller.
    fn merge(reports: Vec<Self::Report>) -> Vec<Self::Report> {
        reports
    }

    /// Told of each report that this node makes or receives. A shard that was tried twice may be in two.
    fn observe(&self, _report: &Self::Report) {}
}

struct Errand<J> {
    engine: Engine,
    job: J,
}

impl<J> Errand<J> {
    fn new(engine: Engine, job: J) -> Arc<Errand<J>> {
        Arc::new(Errand { engine, job })
    }
}

#[async_trait]
impl<J: Job> cluster::Task for Errand<J> {
    type Output = J::Report;

    fn encode(&self) -> cluster::Result<Bytes> {
        Ok(encode(&self.job.request().map_err(to_cluster)?))
    }

    async fn run(&self, shard: Shard) -> cluster::Result<J::Report> {
        self.job.run(&self.engine, shard).await.inspect(|report| self.job.observe(report)).map_err(to_cluster)
    }

    async fn combine(&self, reports: Vec<J::Report>) -> cluster::Result<Vec<J::Report>> {
        Ok(J::merge(reports))
    }

    fn encode_output(&self, report: J::Report) -> cluster::Result<Bytes> {
        Ok(encode(&report))
    }

    fn decode_output(&self, report: Bytes) -> cluster::Result<J::Report> {
        decode(&report).inspect(|report| self.job.observe(report)).map_err(to_cluster)
    }
}

impl Engine {
    /// Runs a job for each of these shards on a node that holds it. The reports cover each shard exactly once.
    pub(crate) async fn spread<J: Job>(&self, job: J, shards: &[Shard]) -> Result<Vec<J::Report>> {
        let pace = job.pace();
        let complete = self.cluster.gather(Errand::new(self.clone(), job), shards, pace).await;
        Ok(complete.map_err(from_cluster)?.into_outputs())
    }

    pub(crate) fn shards(&self) -> Vec<Shard> {
        (0..self.cluster.shard_count()).collect()
    }
}
