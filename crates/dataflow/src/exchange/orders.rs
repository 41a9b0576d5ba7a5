//! How the nodes of an attempt are told of it, and how their reports come back.
//!
//! An order is a call that stays open until its nodes are done. Whoever calls a node watches it, so no node watches more than
//! its band and a node of each other. All calls go over the connections for bulk, where they hold up no ping.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use algebra::Thresholds;
use async_trait::async_trait;
use bytes::Bytes;
use cluster::{Cluster, Fault, LatencyClass, Shard, StatementId};
use exact::{Code, Error, Result, Type};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use scheduler::Account;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tables::{decode, encode, from_cluster};

use super::grid::{Grid, ONE_HOP_NODES_MAX};
use super::inbox::{AttemptId, Cargo, Label, given_up};
use super::outbox::{Outbox, Post};
use super::part::Part;
use super::roll::signed;
use super::{Arrival, Exchange, broken};
use crate::node::Dataflow;
use crate::pools::Priority;

/// The head of a message. Its body is what the senders are told, or a parcel's rows.
#[derive(Serialize, Deserialize)]
pub(super) enum Head {
    Order(Order),
    Parcel(Label),
}

/// Has some nodes do their parts.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Order {
    pub kind: String,
    pub statement: StatementId,
    pub attempt: AttemptId,
    pub grid: Arc<Grid>,
    /// Of the rows.
    pub types: Vec<Type>,
    pub latency: LatencyClass,
    pub thresholds: Thresholds,
    pub receiving: Bytes,
    /// Its address.
    pub caller: String,
    pub nodes: Range<usize>,
    /// Those of their shards that send.
    pub senders: Vec<Shard>,
    /// Whether every shard of the cluster sends in this attempt.
    pub is_of_all_shards: bool,
}

/// Why an attempt has ended early.
#[derive(Serialize, Deserialize)]
pub(super) enum Failure {
    Error(Error),
    /// A watch has found these, perhaps wrongly.
    Alarm(BTreeSet<Fault>),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure::Error(error)
    }
}

/// What some nodes have done.
#[derive(Default, Serialize, Deserialize)]
struct Tally<R> {
    report: R,
    nodes: usize,
    senders: usize,
    rows_sent: u64,
    rows_received: u64,
}

type Outcome<E> = Result<Tally<<E as Exchange>::Report>, Failure>;

/// An order, on a node that is to see to it.
pub(super) struct Duty<E: Exchange> {
    pub dataflow: Dataflow,
    pub worker: E::Worker,
    pub order: Order,
    pub sending: E::Sending,
}

impl<E: Exchange> Duty<E> {
    /// The whole attempt. It has no time limit, but ends when one of its nodes seems dead.
    pub async fn coordinate(self) -> Result<E::Report, Failure> {
        let Order { grid, senders, .. } = &self.order;
        let present = BTreeSet::from_iter(grid.nodes().iter().cloned());
        let outcome = tokio::select! {
            biased;
            outcome = self.pass_on() => outcome,
            faults = self.dataflow.cluster.faults_among(&present), if self.is_watched() && self.is_among_few() => {
                Err(Failure::Alarm(faults))
            }
        };
        let tally = outcome.map_err(|failure| match failure {
            Failure::Error(error) if matches!(error.code, Code::INTERNAL | Code::IO) && !error.is_crash() => {
                broken(error.message).into()
            }
            failure => failure,
        })?;
        let found = (tally.nodes, tally.senders, tally.rows_received);
        let expected = (present.len(), senders.len(), tally.rows_sent);
        if found != expected {
            return Err(broken(format_args!("its nodes, shards and rows are {found:?}, and not {expected:?}")).into());
        }
        Ok(tally.report)
    }

    fn is_watched(&self) -> bool {
        self.order.latency == LatencyClass::Interactive && self.order.grid.nodes().len() > 1
    }

    /// Whether the coordinator can watch all nodes itself, and have them watch their links.
    fn is_among_few(&self) -> bool {
        self.order.grid.nodes().len() <= ONE_HOP_NODES_MAX
    }

    /// Sees to the order on its statement's account. That mostly waits, so it is not demoted with the statement.
    fn host(self) -> BoxFuture<'static, Outcome<E>> {
        let statement = self.order.statement;
        let work = async move {
            let done = async { if self.order.nodes.len() > 1 { self.pass_on().await } else { self.do_part().await } };
            tokio::select! {
                biased;
                outcome = done => Ok(outcome),
                () = self.dataflow.cluster.departure(&self.order.caller) => Err(given_up()),
            }
        };
        async move { on_account(statement, work).await? }.boxed()
    }

    async fn pass_on(&self) -> Outcome<E> {
        let Order { grid, attempt, nodes, .. } = &self.order;
        let callees = grid.callees(self.dataflow.cluster.address(), attempt.number as usize, nodes.clone());
        let whole = OnceLock::new();
        let mut calls = FuturesUnordered::new();
        for (callee, nodes) in callees {
            calls.push(self.call(&grid.nodes()[callee], nodes, &whole));
        }
        let mut all = Tally::default();
        while let Some(tally) = calls.try_next().await? {
            E::merge(&mut all.report, tally.report);
            all.nodes += tally.nodes;
            all.senders += tally.senders;
            all.rows_sent += tally.rows_sent;
            all.rows_received += tally.rows_received;
        }
        Ok(all)
    }

    /// Has the node at this address see to these nodes. `whole` is all that the senders are told, which may be a join's side.
    async fn call(&self, address: &str, nodes: Range<usize>, whole: &OnceLock<Bytes>) -> Outcome<E> {
        let cluster = self.dataflow.cluster.with_latency_class(LatencyClass::Batch);
        let mut order = Order { caller: cluster.address().into(), nodes, ..self.order.clone() };
        order.senders.retain(|shard| order.nodes.contains(&order.grid.node_of(*shard)));
        let narrowed = E::narrowed(&self.sending, &order.senders);
        if address == cluster.address() {
            let sending = narrowed.unwrap_or_else(|| self.sending.clone());
            return Duty::<E> { dataflow: self.dataflow.clone(), worker: self.worker.clone(), order, sending }
                .host()
                .await;
        }
        let body = narrowed.map_or_else(|| whole.get_or_init(|| encode(&self.sending)).clone(), |own| encode(&own));
        let watched = [address.to_owned()].into();
        tokio::select! {
            biased;
            outcome = ask(&cluster, address, Head::Order(order), body) => outcome?,
            // A node gets a second chance. It may be busy greeting dozens of others.
            () = cluster.silence(address, 2) => {
                let message = format!("node {address} does not answer, and a shuffle needs its shards");
                Err(Error::new(Code::UNREACHABLE, message).into())
            }
            faults = cluster.faults_among(&watched), if self.is_watched() && !self.is_among_few() => {
                Err(Failure::Alarm(faults))
            }
        }
    }

    async fn do_part(&self) -> Outcome<E> {
        let Duty { dataflow: Dataflow { cluster, node, .. }, worker, order, sending } = self;
        let Order { attempt, latency, thresholds, ref grid, .. } = *order;
        if grid.nodes()[order.nodes.start] != cluster.address() {
            return Err(broken(format_args!("node {} was taken for another", cluster.address())).into());
        }
        let (inboxes, post) = (node.inboxes.clone(), Arc::new(cluster.clone()));
        let part = Part { attempt, grid: grid.clone(), node: order.nodes.start, thresholds, inboxes, post };
        let send = |outbox: Arc<Outbox>| async move {
            let send = |shard| {
                fail::fail_point!("shuffle::round", !order.is_of_all_shards, |_| std::process::abort());
                E::send(worker.clone(), sending.clone(), shard, outbox.clone())
            };
            stream::iter(order.senders.clone()).map(send).buffer_unordered(E::SENDING_MAX).try_collect().await
        };
        let receive = |rows| async move {
            let arrival = Arrival { rows, latency, present: grid.nodes().iter().cloned().collect() };
            let report = E::receive(worker.clone(), decode(&order.receiving)?, arrival).await;
            Ok(vec![report.inspect_err(|error| node.disk_faults.note(attempt.exchange, error))?])
        };
        let [(sent, rows_sent), (received, rows_received)] =
            part.run(&order.types, send, receive).await.map_err(|error| signed(error, cluster))?;
        let mut tally = Tally { report: E::Report::default(), nodes: 1, senders: sent.len(), rows_sent, rows_received };
        received.into_iter().chain(sent).for_each(|report| E::merge(&mut tally.report, report));
        Ok(tally)
    }
}

async fn on_account<T: Send + 'static>(
    statement: StatementId,
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let span = tracing::error_span!("statement", id = %statement);
    Account::of(statement.0).spawn(Priority::Interactive, StatementId::attach(Some(statement), span, work)).await
}

/// An error is the network's.
async fn ask<T: DeserializeOwned>(cluster: &Cluster, address: &str, head: Head, body: Bytes) -> Result<T> {
    decode(&cluster.call_bulk(address, encode(&head), body).await.map_err(from_cluster)?)
}

#[async_trait]
impl Post for Cluster {
    async fn carry(&self, address: &str, label: Label, cargo: Bytes) -> Result<Result<()>> {
        ask(self, address, Head::Parcel(label), cargo).await
    }
}

type Server = Box<dyn Fn(Dataflow, Order, Bytes) -> BoxFuture<'static, Result<Bytes>> + Send + Sync>;

/// The kinds of exchange that a node serves.
#[derive(Default)]
pub(crate) struct Exchanges(HashMap<&'static str, Server>);

impl Exchanges {
    pub fn add<E: Exchange>(&mut self, worker: &E::Worker) {
        let worker = worker.clone();
        let server = move |dataflow, order, sending: Bytes| {
            let worker = worker.clone();
            async move { Ok(encode(&Duty::<E> { dataflow, worker, order, sending: decode(&sending)? }.host().await)) }
                .boxed()
        };
        assert!(self.0.insert(E::KIND, Box::new(server)).is_none(), "each kind of exchange has a name of its own");
    }

    /// Starts to take other nodes' orders and parcels.
    pub fn serve(self, dataflow: &Dataflow) {
        let served = Arc::new((self, dataflow.clone()));
        dataflow.cluster.serve_bulk(move |head, body| {
            let served = served.clone();
            async move { served.0.answer(&served.1, head, body).await }
        });
    }

    async fn answer(&self, dataflow: &Dataflow, head: Bytes, body: Bytes) -> Option<Bytes> {
        Some(match decode(&head).ok()? {
            Head::Parcel(label) => encode(&dataflow.node.inboxes.deliver(label, Cargo::Encoded(body)).await),
            Head::Order(order) => {
                let outcome = on_account(order.statement, self.0.get(&*order.kind)?(dataflow.clone(), order, body));
                outcome.await.unwrap_or_else(|error| encode(&Err::<(), _>(Failure::Error(error))))
            }
        })
    }
}
