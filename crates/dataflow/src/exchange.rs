//! Rows from every shard to every shard, for whoever has some to move.
//!
//! [`table_executor::Shuffler`] moves them, and checks by receipts that none is lost or doubled. An [`Exchange`] says where
//! they come from and what becomes of them: a plan's shuffle is one, and a load from files another. Like a
//! [`crate::Request`], it travels under the name of its kind, so a higher crate can add its own.
//!
//! An attempt begins with a roll call, which gives each shard to a node that has just answered. It then succeeds
//! everywhere or counts for nothing, and the caller decides whether to try again.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use cluster::{Cluster, LatencyClass, Shard};
use exact::{Code, Error, Result, Type};
use futures::StreamExt;
use futures::stream::{BoxStream, FuturesUnordered};
use itertools::Itertools;
use serde::Serialize;
use serde::de::DeserializeOwned;
use table_executor::{Addressed, Ends, Shuffle, Shuffler};
use tables::{decode, encode, from_cluster};
use tonic::transport::Channel;

use crate::node::Dataflow;
use crate::pools::coordinate;
use crate::tasks::Envelope;

/// Rows on their way out of a shard. The stream must not end without an error unless they are complete.
pub type Outgoing = BoxStream<'static, Result<Addressed>>;

/// What the nodes do at the two ends of one kind of exchange. Both are called where no thread may be kept busy.
#[async_trait]
pub trait Exchange: Send + Sync + 'static {
    /// Tells it from other exchanges.
    const KIND: &'static str;
    /// How many of its shards a node sends at once.
    const SENDING_MAX: usize;
    /// How many rows are collected for a node before they leave.
    const BATCH_ROWS: usize;
    /// The part of a node that carries it out.
    type Worker: Clone + Send + Sync + 'static;
    /// What the senders are told.
    type Sending: Serialize + DeserializeOwned + Send + 'static;
    /// What the receivers are told.
    type Receiving: Serialize + DeserializeOwned + Send + 'static;
    /// What a receiver answers.
    type Report: Serialize + DeserializeOwned + Send + 'static;

    /// The rows that one shard gives.
    async fn send(worker: Self::Worker, sending: Self::Sending, shard: Shard) -> Result<Outgoing>;

    /// Takes all rows of this node's shards. It must read to the end, where an error says if any are missing, and it must
    /// not wait for a permit that a sender may hold.
    async fn receive(
        worker: Self::Worker,
        receiving: Self::Receiving,
        rows: table_executor::Batches,
    ) -> Result<Self::Report>;
}

/// One try at an exchange.
pub struct Attempt<E: Exchange> {
    /// Of the rows.
    pub types: Vec<Type>,
    /// From [`crate::Roll::call`].
    pub holders: Vec<String>,
    /// Decides how soon a quiet node is given up.
    pub latency: LatencyClass,
    pub sending: E::Sending,
    pub receiving: E::Receiving,
}

impl Dataflow {
    /// Every node's report. It has no time limit, but ends when one of its nodes falls silent. After
    /// [`Code::UNREACHABLE`], another attempt may do better.
    pub async fn exchange<E: Exchange>(&self, worker: &E::Worker, attempt: Attempt<E>) -> Result<Vec<E::Report>> {
        let Attempt { types, holders, latency, sending, receiving } = attempt;
        let cluster = self.cluster.with_latency_class(latency);
        let mut silences: FuturesUnordered<_> =
            holders.iter().unique().map(|address| silence(&cluster, address.clone(), latency)).collect();
        let shuffle = Shuffle {
            types,
            holders,
            produce: Envelope::around(E::KIND, &sending),
            consume: Envelope::around(E::KIND, &receiving),
            producing_max: E::SENDING_MAX,
            batch_rows: E::BATCH_ROWS,
        };
        // An exchange of a single node runs here.
        let mut exchanges = Exchanges::default();
        exchanges.add::<E>(worker);
        let shuffler = self.shuffler(exchanges);
        let reports = tokio::select! {
            outcome = shuffler.run(shuffle) => outcome?,
            Some(error) = silences.next() => return Err(error),
        };
        reports.iter().map(|report| decode(report)).collect()
    }

    pub(crate) fn shuffler(&self, exchanges: Exchanges) -> Shuffler {
        Shuffler::new(self.node.table_executor.clone(), Arc::new(NodeEnds { cluster: self.cluster.clone(), exchanges }))
    }
}

async fn silence(cluster: &Cluster, address: String, latency: LatencyClass) -> Error {
    // Where no one waits, a node gets a second chance. It may be busy greeting hundreds of others.
    cluster.silence(&address, if latency == LatencyClass::Batch { 2 } else { 1 }).await;
    Error::new(Code::UNREACHABLE, format!("node {address} does not answer, and a shuffle needs its shards"))
}

/// The kinds of exchange that a node serves.
#[derive(Default)]
pub(crate) struct Exchanges(HashMap<&'static str, Box<dyn AnyExchange>>);

impl Exchanges {
    pub fn add<E: Exchange>(&mut self, worker: &E::Worker) {
        let served = Box::new(Served::<E> { worker: worker.clone(), kind: PhantomData });
        assert!(self.0.insert(E::KIND, served).is_none(), "each kind of exchange has a name of its own");
    }

    fn open(&self, request: &Bytes) -> Result<(&dyn AnyExchange, Bytes)> {
        let Envelope { kind, request } = decode(request)?;
        let unknown = || Error::unsupported(format_args!("the exchange \"{kind}\" on this node's version"));
        Ok((&**self.0.get(kind.as_str()).ok_or_else(unknown)?, request))
    }
}

/// An [`Exchange`] whose messages are bytes.
#[async_trait]
trait AnyExchange: Send + Sync {
    async fn send(&self, sending: Bytes, shard: Shard) -> Result<Outgoing>;
    async fn receive(&self, receiving: Bytes, rows: table_executor::Batches) -> Result<Bytes>;
}

struct Served<E: Exchange> {
    worker: E::Worker,
    kind: PhantomData<E>,
}

#[async_trait]
impl<E: Exchange> AnyExchange for Served<E> {
    async fn send(&self, sending: Bytes, shard: Shard) -> Result<Outgoing> {
        let worker = self.worker.clone();
        coordinate(async move { E::send(worker, decode(&sending)?, shard).await }).await
    }

    async fn receive(&self, receiving: Bytes, rows: table_executor::Batches) -> Result<Bytes> {
        Ok(encode(&E::receive(self.worker.clone(), decode(&receiving)?, rows).await?))
    }
}

struct NodeEnds {
    cluster: Cluster,
    exchanges: Exchanges,
}

#[async_trait]
impl Ends for NodeEnds {
    async fn produce(&self, request: Bytes, shard: Shard) -> Result<Outgoing> {
        let (exchange, sending) = self.exchanges.open(&request)?;
        exchange.send(sending, shard).await
    }

    async fn consume(&self, request: Bytes, rows: table_executor::Batches) -> Result<Bytes> {
        let (exchange, receiving) = self.exchanges.open(&request)?;
        exchange.receive(receiving, rows).await
    }

    fn channel(&self, address: &str) -> Result<Channel> {
        self.cluster.channel(address).map_err(from_cluster)
    }
}
