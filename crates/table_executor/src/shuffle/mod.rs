//! One query that moves rows from some nodes to some others, on datafusion-distributed.
//!
//! ```text
//! on each sender     Send       the rows of each of its sources, each with the ticket of its shard's receiver
//!                      │        RepartitionExec on the ticket, then NetworkShuffleExec
//! on each receiver   Receive    hands its rows to the caller, and answers with the caller's report
//!                      │        NetworkCoalesceExec
//! here               the reports
//! ```
//!
//! That engine neither retries nor notices a stream that ends early, so nothing here trusts it. After the last row of
//! a source its sender gives every receiver a *receipt* with the count of rows sent there. A receiver reports only if it
//! has one receipt for every source and as many rows as they count, and the query succeeds only with every report.
//!
//! Nor does it slow a sender for one slow receiver: it queues that one's rows for as long as another takes any. So each
//! task has a memory pool of its own, and `Send` waits while that is full. Nothing is spilled.
//!
//! What the rows are and what becomes of them is the caller's affair, and so is which queries to run, and to run again.

mod ends;
mod ledger;
mod wiring;

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use async_trait::async_trait;
use bytes::Bytes;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion_distributed::{NetworkCoalesceExec, NetworkShuffleExec};
use exact::{Code, Error, Result, Type};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use tonic::service::Routes;
use tonic::transport::Channel;

use self::ends::{End, Role};
use crate::Executor;
use crate::failure::ours;
use crate::transform::Operator;

/// Rows, and the shard that each is to go to.
pub type Addressed = (RecordBatch, Vec<u32>);
/// It must not end without an error unless the rows are complete.
pub type AddressedRows = BoxStream<'static, Result<Addressed>>;

/// What a node does at the two ends of a shuffle.
#[async_trait]
pub trait Ends: Send + Sync + 'static {
    /// The rows of one source.
    async fn produce(&self, request: Bytes, source: u32) -> Result<AddressedRows>;

    /// Takes all rows for these shards. It must read them to the end, where an error says if any are missing.
    async fn consume(&self, request: Bytes, shards: Vec<u32>, rows: AddressedRows) -> Result<Bytes>;

    /// The connection to the node with this address.
    fn channel(&self, address: &str) -> Result<Channel>;
}

/// One query. A node may have several of its tasks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shuffle {
    pub types: Vec<Type>,
    /// Each with the sources that it sends.
    pub senders: Vec<Task>,
    /// Each with the shards that it takes. Rows for other shards are not sent.
    pub receivers: Vec<Task>,
    pub produce: Bytes,
    pub consume: Bytes,
    /// How many of its sources a sender produces at once.
    pub producing_max: usize,
    /// Whether the receivers are to tell [`Received::digests`].
    pub wants_digests: bool,
}

/// A node's share of one end of a query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub node: String,
    pub parts: Vec<u32>,
}

/// What one receiver got.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Received {
    /// Its place among the receivers.
    pub receiver: usize,
    pub rows: u64,
    /// For each of its shards, a hash of all the rows that does not depend on their order.
    pub digests: Vec<u64>,
    pub report: Bytes,
}

/// One node's part in shuffles.
#[derive(Clone)]
pub struct Shuffler {
    executor: Executor,
    ends: Arc<dyn Ends>,
}

impl Shuffler {
    pub fn new(executor: Executor, ends: Arc<dyn Ends>) -> Shuffler {
        Shuffler { executor, ends }
    }

    /// The service that every node must offer to the others.
    pub fn routes(&self) -> Routes {
        Routes::new(wiring::worker(self.clone()).into_worker_server())
    }

    /// Gives every receiver's report, in their order. This node must be the first receiver, since the engine runs a stage
    /// of one task where the query began. It may wait for ever for a node that is paused; dropping it cancels it
    /// everywhere. `WI002` means that another attempt may do better.
    pub async fn run(&self, mut shuffle: Shuffle) -> Result<Vec<Received>> {
        if let ([sender], [receiver]) = (&shuffle.senders[..], &shuffle.receivers[..])
            && sender.node != receiver.node
        {
            // Or else the sender would be run here too.
            shuffle.senders.push(Task { node: sender.node.clone(), parts: vec![] });
        }
        let shuffle = Arc::new(shuffle);
        let plan = self.plan(&shuffle)?;
        let attempt = async { wiring::start(self, plan, &shuffle).await?.try_collect::<Vec<_>>().await };
        let batches = attempt.await.map_err(|error| match ours(error) {
            error if matches!(error.code, Code::INTERNAL | Code::IO) => broken(error.message),
            error => error,
        })?;
        let reports = batches.iter().flat_map(|batch| batch.column(0).as_binary::<i64>().iter().flatten());
        let mut reports = reports.map(format::decode).collect::<Result<Vec<Received>, _>>().map_err(Error::internal)?;
        reports.sort_by_key(|report| report.receiver);
        if !reports.iter().map(|report| report.receiver).eq(0..shuffle.receivers.len()) {
            return Err(broken(format_args!("{} of {} nodes reported", reports.len(), shuffle.receivers.len())));
        }
        Ok(reports)
    }

    fn plan(&self, shuffle: &Arc<Shuffle>) -> Result<Operator> {
        let end = |role| End::new(role, shuffle);
        let sent = end(Role::Send).operator(self.ends.clone(), vec![]);
        let sorted = Arc::new(RepartitionExec::try_new(sent, ends::by_ticket(1)).map_err(ours)?);
        let moved = Arc::new(NetworkShuffleExec::try_new(sorted, shuffle.senders.len()).map_err(ours)?);
        let received = end(Role::Receive).operator(self.ends.clone(), vec![moved]);
        let reports = Arc::new(NetworkCoalesceExec::try_new(received, shuffle.receivers.len(), 1).map_err(ours)?);
        Ok(Arc::new(CoalescePartitionsExec::new(reports)))
    }
}

fn broken(how: impl std::fmt::Display) -> Error {
    Error::new(Code::UNREACHABLE, format!("rows could not be moved between nodes: {how}"))
        .with_hint("It is safe to try again. whatif.nodes shows which nodes are down.")
}
