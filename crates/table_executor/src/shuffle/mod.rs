//! Moving rows between all nodes, on datafusion-distributed.
//!
//! ```text
//! on every node     Send       the rows of each of the node's shards, each with the ticket of its new shard's node
//!                     │        RepartitionExec on the ticket, then NetworkShuffleExec
//! on every node     Receive    hands its rows to the caller, and answers with the caller's report
//!                     │        NetworkCoalesceExec
//! here              the reports
//! ```
//!
//! That engine neither retries nor notices a stream that ends early, so nothing here trusts it. After the last row of
//! a shard its sender gives every node a *receipt* with the count of rows sent there. A node reports only if it has one
//! receipt for every shard and as many rows as they count, and the shuffle succeeds only with every node's report.
//!
//! Nor does it slow a sender for one slow receiver: it queues that one's rows for as long as another takes any. So each
//! task has a memory pool of its own, and `Send` waits while that is full. Nothing is spilled.
//!
//! What the rows are and what becomes of them is the caller's affair, and so is trying again.

mod ends;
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
use crate::step::Operator;

/// Rows, and the shard that each is to go to.
pub type Addressed = (RecordBatch, Vec<u32>);

/// What a node does at the two ends of a shuffle.
#[async_trait]
pub trait Ends: Send + Sync + 'static {
    /// The rows that one shard gives. The stream must not end without an error unless they are complete.
    async fn produce(&self, request: Bytes, shard: u32) -> Result<BoxStream<'static, Result<Addressed>>>;

    /// Takes all rows of this node's shards. It must read them to the end, where an error says if any are missing.
    async fn consume(&self, request: Bytes, rows: crate::Batches) -> Result<Bytes>;

    /// The connection to the node with this address.
    fn channel(&self, address: &str) -> Result<Channel>;
}

#[derive(Clone, Debug)]
pub struct Shuffle {
    pub types: Vec<Type>,
    /// For each shard, the address of the node that sends its old rows and receives its new ones.
    pub holders: Vec<String>,
    pub produce: Bytes,
    pub consume: Bytes,
    /// How many of its shards a node produces at once.
    pub producing_max: usize,
    /// How many rows a sender collects for a node before they leave.
    pub batch_rows: usize,
}

/// Which task has which shards. There is a task for each node.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Assignment {
    types: Vec<Type>,
    task_of_shard: Vec<u32>,
    producing_max: usize,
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

    /// One attempt, which gives every node's report. It waits for ever for a node that is paused; dropping it drops every
    /// receiver, but the [`Ends`] must stop their senders themselves. `WI002` means that another attempt may do better.
    pub async fn run(&self, shuffle: Shuffle) -> Result<Vec<Bytes>> {
        let mut nodes = shuffle.holders.clone();
        nodes.sort();
        nodes.dedup();
        let batch_rows = shuffle.batch_rows;
        let plan = self.plan(shuffle, &nodes)?;
        let attempt = async { wiring::start(self, plan, &nodes, batch_rows).await?.try_collect::<Vec<_>>().await };
        let batches = attempt.await.map_err(|error| match ours(error) {
            error if matches!(error.code, Code::INTERNAL | Code::IO) && !error.is_crash() => broken(error.message),
            error => error,
        })?;
        let reports = batches.iter().flat_map(|batch| batch.column(0).as_binary::<i64>().iter().flatten());
        let reports: Vec<_> = reports.map(Bytes::copy_from_slice).collect();
        if reports.len() != nodes.len() {
            return Err(broken(format_args!("{} of {} nodes reported", reports.len(), nodes.len())));
        }
        Ok(reports)
    }

    fn plan(&self, shuffle: Shuffle, nodes: &[String]) -> Result<Operator> {
        let task = |holder| nodes.binary_search(holder).expect("the nodes are the holders") as u32;
        let assignment = Assignment {
            types: shuffle.types,
            task_of_shard: shuffle.holders.iter().map(task).collect(),
            producing_max: shuffle.producing_max,
        };
        let end = |role, request| End { role, request, assignment: assignment.clone() };

        let sent = end(Role::Send, shuffle.produce).operator(self.ends.clone(), vec![]);
        let sorted = Arc::new(RepartitionExec::try_new(sent, ends::by_ticket(1)).map_err(ours)?);
        let moved = Arc::new(NetworkShuffleExec::try_new(sorted, nodes.len()).map_err(ours)?);
        let received = end(Role::Receive, shuffle.consume).operator(self.ends.clone(), vec![moved]);
        let reports = Arc::new(NetworkCoalesceExec::try_new(received, nodes.len(), 1).map_err(ours)?);
        Ok(Arc::new(CoalescePartitionsExec::new(reports)))
    }
}

fn broken(how: impl std::fmt::Display) -> Error {
    Error::new(Code::UNREACHABLE, format!("rows could not be moved between nodes: {how}"))
        .with_hint("It is safe to try again. whatif.nodes shows which nodes are down.")
}
