//! A cached value that takes many nodes to make, and that any node may want.
//!
//! Its lineage, or else its key, picks a shard, and whoever is asked for that shard is its *owner*, who alone has it made. So the gather finds a
//! stand-in for an owner that is down, as it does for any holder. A thousand nodes may want the value, so each asks a *relay*
//! in its own placement group, which is picked in the same way, and only the relays ask the owner. All three keep what they get.

use std::sync::Arc;
use std::time::Duration;

use cluster::{AnyTask, LatencyClass, Shard};
use exact::{Code, Error, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::declined::Lineage;
use super::{Effort, to_keep};
use crate::cache::Key;
use crate::node::Dataflow;
use crate::pools::Priority;
use crate::stand_in::reads_shards;
use crate::step::{Step, StepRequest};
use crate::tasks::{Job, JobTask, Request};

/// On busy nodes, what is being made may take a minute, and its reader can do without.
const FETCHED_WITHIN: Duration = Duration::from_secs(1);

/// What an owner does with a step.
pub(crate) trait Errand: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    const KIND: &'static str;
    type Value: Serialize + DeserializeOwned + Send + Sync;

    fn make(&self, step: &Step) -> impl Future<Output = Result<Arc<Self::Value>>> + Send;

    fn rows_max(&self) -> u64;

    fn bytes(value: &Self::Value) -> usize;
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Role {
    Reader,
    Relay,
    Owner,
}

/// On its way to another node, it has a [`StepRequest`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Owned<E, S = Step> {
    key: Key,
    step: S,
    errand: E,
    effort: Effort,
    /// That of the node which has this.
    role: Role,
}

pub(crate) type OwnedRequest<E> = Owned<E, StepRequest>;

/// The errand's value. The key must tell all that it depends on.
pub(crate) async fn obtain<E: Errand>(key: Key, step: Step, errand: E, effort: Effort) -> Result<Arc<E::Value>> {
    // What is made from merged terms takes no other node, and little time.
    let (role, effort) = if reads_shards(&step.inputs) { (Role::Reader, effort) } else { (Role::Owner, Effort::Make) };
    let owned = Owned { key, step, errand, effort, role };
    if effort == Effort::Make {
        return owned.obtain().await;
    }
    let fetched = tokio::time::timeout(FETCHED_WITHIN, owned.obtain()).await;
    fetched.unwrap_or_else(|_| Err(Error::new(Code::NOT_MADE, "its owner is still making it")))
}

impl<E: Errand, S> Owned<E, S> {
    fn with_step<T>(&self, step: T) -> Owned<E, T> {
        Owned { key: self.key, step, errand: self.errand.clone(), effort: self.effort, role: self.role }
    }
}

impl<E: Errand> Owned<E> {
    async fn obtain(&self) -> Result<Arc<E::Value>> {
        let making = async {
            let made = if self.role == Role::Owner { self.make().await } else { self.fetch().await };
            to_keep(made, E::bytes)
        };
        // One node may have several roles at once, and must not wait for itself. An analyst waits for what is being made at
        // the priority of a scan, which is then nearer its end than a new one, and not for work in the background.
        let line = self.key.part(&(self.role, self.step.priority == Priority::Bulk));
        Result::clone(&*self.step.dataflow.node.cache.get_or_make_in_line(self.key, line, making).await?)
    }

    async fn make(&self) -> Result<Arc<E::Value>> {
        let (declined, rows_max) = (&self.step.dataflow.node.declined, self.errand.rows_max());
        let lineage = Lineage::of(E::KIND, &self.step);
        lineage.map_or(Ok(()), |lineage| declined.check(lineage, rows_max))?;
        if self.effort == Effort::Fetch {
            return Err(Error::new(Code::NOT_MADE, "its owner has not made it yet"));
        }
        let made = self.errand.make(&self.step).await;
        match (&made, lineage) {
            (Ok(_), _) => metrics::counter!("whatif_cache_fills_total", "kind" => E::KIND).increment(1),
            (Err(error), Some(lineage)) if error.code == Code::DECLINED => {
                metrics::counter!("whatif_cache_fills_total", "kind" => "declined").increment(1);
                declined.note(lineage, rows_max);
            }
            _ => {}
        }
        made
    }

    async fn fetch(&self) -> Result<Arc<E::Value>> {
        let dataflow = &self.step.dataflow;
        let digest = Lineage::of(E::KIND, &self.step).map_or(self.key.digest(), |lineage| lineage.digest);
        let owner =
            u32::from_le_bytes(*digest.first_chunk().expect("a digest is longer")) % dataflow.cluster.shard_count();
        let shard = if self.role == Role::Reader { dataflow.cluster.counterpart_nearby(owner) } else { owner };
        let role = if shard == owner { Role::Owner } else { Role::Relay };
        let job = Owned { role, ..self.with_step(self.step.clone()) };
        Ok(JobTask::new(dataflow.clone(), job).spread(&dataflow.cluster, &[shard]).await?.remove(0))
    }
}

impl<E: Errand> Job for Owned<E> {
    type Request = OwnedRequest<E>;
    type Report = Arc<E::Value>;

    fn request(&self) -> Result<OwnedRequest<E>> {
        Ok(self.with_step(self.step.request()?))
    }

    fn latency(&self) -> LatencyClass {
        self.step.latency()
    }

    async fn run(&self, _: &Dataflow, _: Shard) -> Result<Arc<E::Value>> {
        self.obtain().await
    }
}

impl<E: Errand> Request for OwnedRequest<E> {
    const KIND: &'static str = E::KIND;
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        let job = self.with_step(()).with_step(filling(self.step, &dataflow).await?);
        Ok(JobTask::new(dataflow, job))
    }
}

/// Another node's step, as one that fills this node's cache.
pub(super) async fn filling(request: StepRequest, dataflow: &Dataflow) -> Result<Step> {
    let mut step = request.resolve(dataflow).await?;
    step.dataflow.is_awaited = step.priority != Priority::Bulk;
    step.dataflow.fills_cache = true;
    Ok(step)
}
