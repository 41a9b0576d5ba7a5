//! What nodes ask of each other.
//!
//! The cluster's gather carries a task as bytes. Here those are a [`Request`] under the name of its kind, and the node
//! that gets them looks the kind up among its [`Requests`]. So a higher crate can add a kind of its own.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use cluster::{AnyTask, Cluster, LatencyClass, Shard, StatementId};
use exact::{Error, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use scheduler::{Account, Priority};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tables::{decode, encode, from_cluster, to_cluster};

use crate::exchange::{Exchange, Exchanges};

/// A task on its way to another node.
pub trait Request: Serialize + DeserializeOwned + Send + 'static {
    /// Tells it from other requests.
    const KIND: &'static str;
    /// The part of a node that carries it out.
    type Worker: Clone + Send + Sync + 'static;

    /// The task, on the node that was asked.
    fn resolve(self, worker: Self::Worker) -> impl Future<Output = Result<Arc<dyn AnyTask>>> + Send;

    /// What the gather sends.
    fn to_bytes(&self) -> Bytes {
        encode(&Envelope { kind: Self::KIND.into(), request: encode(self) })
    }
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    kind: String,
    request: Bytes,
}

type Resolver = Box<dyn Fn(Bytes) -> BoxFuture<'static, Result<Arc<dyn AnyTask>>> + Send + Sync>;

/// The kinds of request that a node serves.
#[derive(Default)]
pub struct Requests {
    resolvers: HashMap<&'static str, Resolver>,
    pub(crate) exchanges: Exchanges,
}

impl Requests {
    /// Has this worker serve requests of the type `R`.
    pub fn add<R: Request>(&mut self, worker: &R::Worker) {
        let worker = worker.clone();
        let resolver = move |bytes: Bytes| {
            let worker = worker.clone();
            async move { decode::<R>(&bytes)?.resolve(worker).await }.boxed()
        };
        assert!(
            self.resolvers.insert(R::KIND, Box::new(resolver)).is_none(),
            "each kind of request has a name of its own"
        );
    }

    /// Has this worker serve both ends of exchanges of the type `E`.
    pub fn add_exchange<E: Exchange>(&mut self, worker: &E::Worker) {
        self.exchanges.add::<E>(worker);
    }
}

#[async_trait]
impl cluster::Handler for Requests {
    async fn decode(&self, task: Bytes) -> cluster::Result<Arc<dyn AnyTask>> {
        let Envelope { kind, request } = decode(&task).map_err(to_cluster)?;
        let unknown = || to_cluster(Error::unsupported(format_args!("the request \"{kind}\" on this node's version")));
        self.resolvers.get(kind.as_str()).ok_or_else(unknown)?(request).await.map_err(to_cluster)
    }

    async fn host(&self, statement: Option<StatementId>, work: BoxFuture<'static, ()>) -> cluster::Result<()> {
        let account = statement.map_or_else(Account::current, |id| Account::of(id.0));
        account.spawn(Priority::Interactive, work.map(Ok)).await.map_err(to_cluster)
    }
}

/// Work for each of some shards that gives a report and no rows. Most is long, and stages segments.
pub trait Job: Sized + Send + Sync + 'static {
    /// The form in which it travels, which is often the job itself.
    type Request: Request;
    type Report: Serialize + DeserializeOwned + Send + 'static;

    fn request(&self) -> Result<Self::Request>;

    /// See [`cluster::Task::encode_for`].
    fn request_for(&self, _shards: &[Shard]) -> Option<Result<Self::Request>> {
        None
    }

    fn latency(&self) -> LatencyClass {
        LatencyClass::Batch
    }

    fn run(&self, worker: &Worker<Self>, shard: Shard) -> impl Future<Output = Result<Self::Report>> + Send;

    /// Merges reports on their way to the coordinator, if that makes them smaller.
    fn merge(reports: Vec<Self::Report>) -> Vec<Self::Report> {
        reports
    }

    /// Told of each report that this node makes or receives. A shard that was tried twice may be in two.
    fn observe(&self, _report: &Self::Report) {}
}

type Worker<J> = <<J as Job>::Request as Request>::Worker;

/// A job, as the cluster's gather runs it.
pub struct JobTask<J: Job> {
    worker: Worker<J>,
    job: J,
}

impl<J: Job> JobTask<J> {
    /// The job, to be run by this node's worker.
    pub fn new(worker: Worker<J>, job: J) -> Arc<JobTask<J>> {
        Arc::new(JobTask { worker, job })
    }

    /// Runs the job for each of these shards on a node that holds it. The reports cover each shard exactly once.
    pub async fn spread(self: Arc<Self>, cluster: &Cluster, shards: &[Shard]) -> Result<Vec<J::Report>> {
        let latency = self.job.latency();
        Ok(cluster.gather(self, shards, latency).await.map_err(from_cluster)?.into_outputs())
    }
}

#[async_trait]
impl<J: Job> cluster::Task for JobTask<J> {
    type Output = J::Report;

    fn encode(&self) -> cluster::Result<Bytes> {
        Ok(self.job.request().map_err(to_cluster)?.to_bytes())
    }

    fn encode_for(&self, shards: &[Shard]) -> Option<cluster::Result<Bytes>> {
        Some(self.job.request_for(shards)?.map(|request| request.to_bytes()).map_err(to_cluster))
    }

    async fn run(&self, shard: Shard) -> cluster::Result<J::Report> {
        self.job.run(&self.worker, shard).await.inspect(|report| self.job.observe(report)).map_err(to_cluster)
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
