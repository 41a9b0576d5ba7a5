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
use cluster::{Cluster, LatencyClass, Shard, StatementId};
use exact::{Code, Error, Result, Type};
use futures::stream::{BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use scheduler::Account;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use table_executor::{Addressed, Ends, Shuffle, Shuffler};
use tables::{decode, encode, from_cluster};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use tonic::transport::Channel;

use crate::attempts::{Attempts, given_up};
use crate::node::Dataflow;
use crate::pools::{Priority, Spawned};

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
    pub sending: E::Sending,
    pub receiving: E::Receiving,
}

impl Dataflow {
    /// Every node's report. It has no time limit, but ends when one of its nodes seems dead. After
    /// [`Code::UNREACHABLE`], another attempt may do better.
    pub async fn exchange<E: Exchange>(&self, worker: &E::Worker, attempt: Attempt<E>) -> Result<Vec<E::Report>> {
        let Attempt { types, holders, sending, receiving } = attempt;
        let cluster = self.cluster.with_latency_class(LatencyClass::Batch);
        let mut silences: FuturesUnordered<_> =
            holders.iter().unique().map(|address| silence(&cluster, address.clone())).collect();
        let origin = Origin { statement: StatementId(Account::current().id()), attempt: rand::random() };
        let coordinator = cluster.address().to_owned();
        let order =
            |request| encode(&Order { kind: E::KIND.into(), request, origin, coordinator: coordinator.clone() });
        let shuffle = Shuffle {
            types,
            holders,
            produce: order(encode(&sending)),
            consume: order(encode(&receiving)),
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
        let ends = NodeEnds { cluster: self.cluster.clone(), exchanges, attempts: self.node.attempts.clone() };
        Shuffler::new(self.node.table_executor.clone(), Arc::new(ends))
    }
}

async fn silence(cluster: &Cluster, address: String) -> Error {
    // A node gets a second chance. It may be busy greeting hundreds of others.
    cluster.silence(&address, 2).await;
    Error::new(Code::UNREACHABLE, format!("node {address} does not answer, and a shuffle needs its shards"))
}

/// What one end of an exchange is told.
#[derive(Serialize, Deserialize)]
struct Order {
    kind: String,
    request: Bytes,
    origin: Origin,
    /// Its address.
    coordinator: String,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Origin {
    statement: StatementId,
    attempt: u64,
}

/// Starts one end's work on its statement's account. It mostly waits, so it is not demoted with the statement.
fn host<T: Send + 'static>(
    Origin { statement, .. }: Origin,
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Spawned<T> {
    let span = tracing::error_span!("statement", id = %statement);
    Account::of(statement.0).spawn(Priority::Interactive, StatementId::attach(Some(statement), span, work))
}

/// The kinds of exchange that a node serves.
#[derive(Default)]
pub(crate) struct Exchanges(HashMap<&'static str, Arc<dyn AnyExchange>>);

impl Exchanges {
    pub fn add<E: Exchange>(&mut self, worker: &E::Worker) {
        let served = Arc::new(Served::<E> { worker: worker.clone(), kind: PhantomData });
        assert!(self.0.insert(E::KIND, served).is_none(), "each kind of exchange has a name of its own");
    }

    fn get(&self, kind: &str) -> Result<Arc<dyn AnyExchange>> {
        let unknown = || Error::internal(format!("this node does not serve the exchange \"{kind}\""));
        self.0.get(kind).cloned().ok_or_else(unknown)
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
        E::send(self.worker.clone(), decode(&sending)?, shard).await
    }

    async fn receive(&self, receiving: Bytes, rows: table_executor::Batches) -> Result<Bytes> {
        Ok(encode(&E::receive(self.worker.clone(), decode(&receiving)?, rows).await?))
    }
}

struct NodeEnds {
    cluster: Cluster,
    exchanges: Exchanges,
    attempts: Arc<Attempts>,
}

#[async_trait]
impl Ends for NodeEnds {
    async fn produce(&self, request: Bytes, shard: Shard) -> Result<Outgoing> {
        let Order { kind, request, origin, .. } = decode(&request)?;
        let exchange = self.exchanges.get(&kind)?;
        let starting = host(origin, async move { exchange.send(request, shard).await });
        let rows = stream::once(starting).try_flatten().boxed();
        Ok(until(self.attempts.failure(origin.attempt), rows))
    }

    async fn consume(&self, request: Bytes, rows: table_executor::Batches) -> Result<Bytes> {
        let Order { kind, request, origin, coordinator } = decode(&request)?;
        let exchange = self.exchanges.get(&kind)?;
        let receiving = host(origin, async move { exchange.receive(request, rows).await });
        let receiving = async {
            tokio::select! {
                report = receiving => report,
                () = self.cluster.departure(&coordinator) => Err(given_up()),
            }
        };
        self.attempts.receive(origin.attempt, receiving).await
    }

    fn channel(&self, address: &str) -> Result<Channel> {
        self.cluster.channel(address).map_err(from_cluster)
    }
}

/// The rows, unless the failure comes first. The work behind them is then dropped, also if nobody is asking for a row.
fn until(failure: impl Future<Output = Error> + Send + 'static, mut rows: Outgoing) -> Outgoing {
    let (sender, receiver) = mpsc::channel(1);
    let passing = async move {
        while let Ok(place) = sender.reserve().await
            && let Some(next) = rows.try_next().await?
        {
            place.send(next);
        }
        Ok(())
    };
    let task = AbortOnDropHandle::new(tokio::spawn(async {
        tokio::select! {
            biased;
            passed = passing => passed,
            error = failure => Err(error),
        }
    }));
    let rows = stream::try_unfold((receiver, task), |(mut receiver, task)| async {
        match receiver.recv().await {
            Some(next) => Ok(Some((next, (receiver, task)))),
            None => task.await.map_err(Error::internal)?.map(|()| None),
        }
    });
    rows.boxed()
}
