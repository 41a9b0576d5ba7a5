//! Catalog, placement, repair and gather.
#![allow(unused, clippy::todo)]

mod config;
mod error;
mod placement;
mod segment;
mod task;

use bytes::Bytes;
use std::path::PathBuf;
use std::sync::Arc;

pub use config::{Config, Peering};
pub use error::{Error, Result};
pub use placement::NodeId;
pub use segment::{Place, Segment, Shard, Staged, WriteId};
pub use store::SegmentWriter;
pub use task::{AnyTask, Handler, Pace, Task};

/// This node's handle on the cluster.
#[derive(Clone)]
pub struct Cluster(Arc<()>);

impl Cluster {
    /// Returns when the node is a member and knows the catalog.
    pub async fn open(config: Config) -> Result<Cluster> {
        todo!()
    }
    /// Starts to take tasks from other nodes.
    pub fn serve(&self, handler: Arc<dyn Handler>) {
        todo!()
    }
    /// Stops background work and lets go of the folder.
    pub async fn close(&self) {
        todo!()
    }
    /// Serves more gRPC services on the peer port.
    pub fn mount(&self, routes: tonic::service::Routes) {
        todo!()
    }
    pub fn channel(&self, address: &str) -> Result<tonic::transport::Channel> {
        todo!()
    }

    pub fn shard_count(&self) -> u32 {
        todo!()
    }
    /// The peer addresses of the nodes that hold a shard, the best to ask first.
    pub fn holders(&self, shard: Shard) -> Vec<String> {
        todo!()
    }
    /// How many nodes have not been retired.
    pub fn node_count(&self) -> usize {
        todo!()
    }
    /// How many nodes can be lost at once without losing anything: 2 from five nodes up.
    pub fn losses_survived(&self) -> usize {
        todo!()
    }
    /// How many more bytes fit, counted for one copy.
    pub async fn spare_bytes(&self) -> Result<u64> {
        todo!()
    }

    /// What a name stands for. No I/O in the usual case.
    pub async fn lookup(&self, name: &str) -> Result<Option<Snapshot>> {
        todo!()
    }
    /// Every name, in order.
    pub async fn list(&self) -> Result<Vec<(String, Snapshot)>> {
        todo!()
    }
    /// The snapshot with this id, which the task's coordinator holds.
    pub async fn snapshot(&self, id: Segment) -> Result<Snapshot> {
        todo!()
    }
    /// Drops a name, if `allow` agrees. Tells whether it existed.
    pub async fn remove(&self, name: &str, allow: impl Fn(&Snapshot) -> Result<()> + Send + Sync) -> Result<bool> {
        todo!()
    }

    /// Registers a write to a name. `note` is kept for [`Cluster::writes`].
    pub async fn begin(&self, name: &str, note: Bytes) -> Result<Write> {
        todo!()
    }
    /// Running writes, and the latest that failed.
    pub async fn writes(&self) -> Result<Vec<WriteStatus>> {
        todo!()
    }
    /// A blocking `std::io::Write` for a segment to be staged.
    pub fn writer(&self) -> Result<SegmentWriter> {
        todo!()
    }
    /// Syncs a segment on three nodes. Any node may stage for any place.
    pub async fn stage(&self, write: WriteId, place: Place, writer: SegmentWriter) -> Result<Staged> {
        todo!()
    }
    pub async fn stage_bytes(&self, write: WriteId, place: Place, content: Bytes) -> Result<Staged> {
        todo!()
    }

    /// A segment's content, verified and 64-byte aligned; fetched first if need be. Costs one `stat` when warm.
    pub async fn read(&self, segment: &Segment) -> Result<Bytes> {
        todo!()
    }
    /// A verified local file with the segment; fetched first if need be.
    pub async fn path(&self, segment: &Segment) -> Result<PathBuf> {
        todo!()
    }

    /// Runs a task for each of these shards on a node that holds it. Dropping the future cancels it everywhere.
    pub async fn gather<T: Task>(&self, task: Arc<T>, shards: &[Shard], pace: Pace) -> Result<Complete<T::Output>> {
        todo!()
    }

    pub async fn nodes(&self) -> Result<Vec<NodeStatus>> {
        todo!()
    }
    pub async fn health(&self) -> Result<Health> {
        todo!()
    }

    /// Small values, such as users, cached like names.
    pub async fn value(&self, key: &str) -> Result<Option<Bytes>> {
        todo!()
    }
    pub async fn values(&self, prefix: &str) -> Result<Vec<(String, Bytes)>> {
        todo!()
    }
    pub async fn set_value(&self, key: &str, value: Option<Bytes>) -> Result<()> {
        todo!()
    }
}

/// One committed state of a name. Its segments are not collected while it is held, so hold it for a statement only.
#[derive(Clone)]
pub struct Snapshot(Arc<()>);

impl Snapshot {
    pub fn id(&self) -> Segment {
        todo!()
    }
    pub fn body(&self) -> &Bytes {
        todo!()
    }
    pub fn segments(&self) -> &[Segment] {
        todo!()
    }
    /// What the caller makes of the body, made once and kept as long as the snapshot. It must not hold the snapshot.
    pub fn parsed<T: Send + Sync + 'static, E>(
        &self,
        parse: impl FnOnce(&Snapshot) -> Result<T, E>,
    ) -> Result<Arc<T>, E> {
        todo!()
    }
}

/// A running write. Dropping it fails it.
pub struct Write(());

pub enum Change {
    /// The name gets this body and only the staged segments.
    Replace(Bytes),
    /// The name gets this body, and keeps its segments beside the staged ones.
    Append(Bytes),
}

impl Write {
    pub fn id(&self) -> WriteId {
        todo!()
    }
    /// From 0 to 1.
    pub fn set_progress(&self, progress: f32) {
        todo!()
    }
    pub async fn fail(self, reason: &str) {
        todo!()
    }
    /// `decide` sees what the name stands for now, and is called again if another write comes between.
    pub async fn commit(
        self,
        staged: Vec<Staged>,
        decide: impl Fn(Option<&Snapshot>) -> Result<Change> + Send + Sync,
    ) -> Result<()> {
        todo!()
    }
}

pub struct WriteStatus {
    pub name: String,
    pub note: Bytes,
    pub progress: f32,
    /// Why it failed; `None` while it runs.
    pub failure: Option<String>,
}

/// Outputs whose receipts cover every shard asked exactly once.
pub struct Complete<T>(Vec<T>);

impl<T> Complete<T> {
    pub fn into_outputs(self) -> Vec<T> {
        todo!()
    }
    /// How many nodes did the work.
    pub fn node_count(&self) -> usize {
        todo!()
    }
}

pub struct NodeStatus {
    pub id: NodeId,
    pub address: String,
    pub label: String,
    pub cell: u32,
    /// `up`, `down`, `lost` or `draining`.
    pub state: &'static str,
    pub voter: bool,
    pub shards: u64,
    pub stored_bytes: u64,
    pub free_bytes: u64,
    pub missing_copies: u64,
}

pub struct Health {
    pub nodes: u64,
    pub nodes_up: u64,
    pub missing_copies: u64,
    pub missing_voters: u64,
    pub under_replicated: u64,
}
