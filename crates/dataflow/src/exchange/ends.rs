//! A node's part in the queries of exchanges: leading one, and serving its ends.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use cluster::{AnyTask, Shard};
use exact::{Code, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use table_executor::{AddressedRows, Ends, Received, Shuffle, Shuffler};
use tables::{decode, encode, from_cluster};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use tonic::transport::Channel;

use super::{Arrival, Exchange, Relay};
use crate::node::Dataflow;
use crate::pools::coordinate;
use crate::scratch::QueryNumber;
use crate::tasks::{Envelope, Job, JobTask, Request};

/// Has a query's first receiver coordinate it, so that the statement's coordinator need not talk to every node.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lead(pub(super) Shuffle);

#[async_trait]
impl Request for Lead {
    const KIND: &'static str = "lead a query";
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(dataflow, self))
    }
}

#[async_trait]
impl Job for Lead {
    type Request = Lead;
    type Report = Vec<Received>;

    fn request(&self) -> Result<Lead> {
        Ok(self.clone())
    }

    async fn run(&self, dataflow: &Dataflow, _: Shard) -> Result<Vec<Received>> {
        let shuffler = dataflow.node.shuffler.get().expect("a node serves before it is asked");
        shuffler.run(self.0.clone()).await
    }
}

/// What one end of a query is told.
#[derive(Serialize, Deserialize)]
pub(super) struct EndRequest {
    pub origin: QueryNumber,
    /// An [`Envelope`].
    pub request: Bytes,
}

/// The kinds of exchange that a node serves.
#[derive(Default)]
pub(crate) struct Exchanges(HashMap<&'static str, Box<dyn AnyExchange>>);

impl Exchanges {
    pub fn add<E: Exchange>(&mut self, worker: &E::Worker) {
        let served = Box::new(Served::<E> { worker: worker.clone(), kind: PhantomData });
        assert!(self.0.insert(E::KIND, served).is_none(), "each kind of exchange has a name of its own");
    }

    pub fn into_shuffler(self, dataflow: &Dataflow) -> Shuffler {
        let ends = NodeEnds { dataflow: dataflow.clone(), exchanges: self };
        Shuffler::new(dataflow.node.table_executor.clone(), Arc::new(ends))
    }

    fn get(&self, kind: &str) -> Result<&dyn AnyExchange> {
        let unknown = || Error::unsupported(format_args!("the exchange \"{kind}\" on this node's version"));
        Ok(&**self.0.get(kind).ok_or_else(unknown)?)
    }
}

/// An [`Exchange`] whose messages are bytes.
#[async_trait]
trait AnyExchange: Send + Sync {
    async fn send(&self, sending: Bytes, source: u32) -> Result<AddressedRows>;
    async fn receive(&self, receiving: Bytes, arrival: Arrival) -> Result<Bytes>;
}

struct Served<E: Exchange> {
    worker: E::Worker,
    kind: PhantomData<E>,
}

#[async_trait]
impl<E: Exchange> AnyExchange for Served<E> {
    async fn send(&self, sending: Bytes, source: u32) -> Result<AddressedRows> {
        let worker = self.worker.clone();
        coordinate(async move { E::send(worker, decode(&sending)?, source).await }).await
    }

    async fn receive(&self, receiving: Bytes, arrival: Arrival) -> Result<Bytes> {
        Ok(encode(&E::receive(self.worker.clone(), decode(&receiving)?, arrival).await?))
    }
}

struct NodeEnds {
    dataflow: Dataflow,
    exchanges: Exchanges,
}

#[async_trait]
impl Ends for NodeEnds {
    async fn produce(&self, request: Bytes, source: u32) -> Result<AddressedRows> {
        let EndRequest { origin, request } = decode(&request)?;
        let Envelope { kind, request } = decode(&request)?;
        let wanted = self.dataflow.node.scratch.while_wanted(origin);
        let rows = unless_given_up(&wanted, self.exchanges.get(&kind)?.send(request, source)).await?;
        let rows = dropped_if_given_up(wanted, rows);
        if kind == Relay::KIND {
            return Ok(rows);
        }
        let read = metrics::counter!("whatif_exchange_rows_read_total");
        Ok(rows.inspect_ok(move |(_, shards)| read.increment(shards.len() as u64)).boxed())
    }

    async fn consume(&self, request: Bytes, shards: Vec<Shard>, rows: AddressedRows) -> Result<Bytes> {
        let EndRequest { origin, request } = decode(&request)?;
        let Envelope { kind, request } = decode(&request)?;
        // What comes through the rows is another node's failure.
        let (failed_elsewhere, elsewhere) = std::sync::mpsc::channel();
        let rows = rows.inspect_err(move |_| _ = failed_elsewhere.send(())).boxed();
        let receiving = self.exchanges.get(&kind)?.receive(request, Arrival { rows, shards, origin });
        let report = unless_given_up(&self.dataflow.node.scratch.while_wanted(origin), receiving).await;
        if report.as_ref().is_err_and(is_a_nodes_own) && elsewhere.try_recv().is_err() {
            self.dataflow.node.scratch.note_failure(origin.plan);
        }
        report
    }

    fn channel(&self, address: &str) -> Result<Channel> {
        self.dataflow.cluster.channel(address).map_err(from_cluster)
    }
}

async fn unless_given_up<T>(wanted: &CancellationToken, work: impl Future<Output = Result<T>>) -> Result<T> {
    let given_up = || {
        Err(Error::new(Code::UNREACHABLE, "a query of an exchange was given up, or its coordinator is not heard from"))
    };
    wanted.run_until_cancelled(work).await.unwrap_or_else(given_up)
}

/// The same rows. What makes them is dropped even if nobody reads on.
fn dropped_if_given_up(wanted: CancellationToken, mut rows: AddressedRows) -> AddressedRows {
    let (sender, receiver) = mpsc::channel(1);
    let forwarding = async move {
        while let Some(next) = rows.try_next().await?
            && sender.send(next).await.is_ok()
        {}
        Ok(())
    };
    let job = coordinate(async move { unless_given_up(&wanted, forwarding).await });
    let forwarded = stream::try_unfold((receiver, job), async |(mut receiver, job)| match receiver.recv().await {
        Some(next) => Ok(Some((next, (receiver, job)))),
        None => job.await.map(|()| None),
    });
    forwarded.boxed()
}

/// Whether another node might have done the same work.
pub(super) fn is_a_nodes_own(error: &Error) -> bool {
    matches!(error.code, Code::DISK_FULL | Code::IO)
}

#[cfg(test)]
mod tests {
    use arrow::array::RecordBatch;

    use super::*;

    #[tokio::test]
    async fn a_sender_that_nobody_reads_lets_go_of_what_it_holds_when_its_query_is_given_up() {
        let (held, let_go) = tokio::sync::oneshot::channel::<()>();
        let empty = (RecordBatch::new_empty(table_executor::schema([])), vec![]);
        let wanted = CancellationToken::new();
        let rows = dropped_if_given_up(wanted.clone(), stream::repeat(Ok(empty)).inspect(move |_| _ = &held).boxed());
        wanted.cancel();
        assert!(let_go.await.is_err());
        assert_eq!(rows.try_collect::<Vec<_>>().await.unwrap_err().code, Code::UNREACHABLE);
    }
}
