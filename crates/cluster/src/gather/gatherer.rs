//! The two ends of a gather: starting one, and serving a request of one.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::time::Instant;

use super::admission::Admission;
use super::cover::Gather;
use super::receipt::Complete;
use super::retention::Retention;
use super::task::{Handler, Task, typed};
use crate::catalog::lease::CatalogClient;
use crate::context::{Context, UNREACHABLE_TIMEOUT};
use crate::gate::desk::Reach;
use crate::replication::repair::Repair;
use crate::statement::StatementId;
use crate::transport::latency::LatencyClass;
use crate::transport::message::{GatherId, Reply, Role, TaskRequest, TaskResult};
use crate::transport::peers::Peers;
use crate::transport::tree::branches;
use crate::{Error, Result, Shard, Ticket};

/// Light work for fewer than one in so many shards is not booked, since most nodes have no part in it.
const BOOKED_FROM_ONE_IN: usize = 4;
/// What its messages take a holder, for any request.
const REQUEST_COST: Duration = Duration::from_micros(500);

/// Coordinates gathers, and serves those of other nodes.
pub(crate) struct Gatherer {
    context: Arc<Context>,
    catalog: Arc<CatalogClient>,
    peers: Arc<Peers>,
    admission: Admission,
    retention: Arc<Retention>,
    pub handler: OnceLock<Arc<dyn Handler>>,
}

impl Gatherer {
    pub fn new(
        context: &Arc<Context>,
        catalog: &Arc<CatalogClient>,
        peers: &Arc<Peers>,
        repair: &Arc<Repair>,
    ) -> Arc<Gatherer> {
        Arc::new(Gatherer {
            context: context.clone(),
            catalog: catalog.clone(),
            peers: peers.clone(),
            admission: Admission::new(repair.clone()),
            retention: Retention::new(catalog, peers),
            handler: OnceLock::new(),
        })
    }

    /// The gather is over, so nothing need be retained for it.
    pub fn forget(&self, gather: GatherId) {
        self.retention.forget(gather);
    }

    /// Runs a task once for each of the shards.
    pub async fn gather<T: Task>(
        self: &Arc<Self>,
        task: Arc<T>,
        shards: &[Shard],
        latency: LatencyClass,
    ) -> Result<Complete<T::Output>> {
        self.gather_with(None, task, shards, latency).await
    }

    /// The same, if the gate lets the statement in.
    pub async fn gather_for<T: Task>(
        self: &Arc<Self>,
        ticket: &Ticket,
        task: Arc<T>,
        shards: &[Shard],
        latency: LatencyClass,
    ) -> Result<Complete<T::Output>> {
        if latency == LatencyClass::Batch {
            ticket.let_in();
        }
        self.gather_with(Some(ticket), task, shards, latency).await
    }

    async fn gather_with<T: Task>(
        self: &Arc<Self>,
        ticket: Option<&Ticket>,
        task: Arc<T>,
        shards: &[Shard],
        latency: LatencyClass,
    ) -> Result<Complete<T::Output>> {
        let (guess, is_light) = (ticket.and_then(|_| task.guess()), task.is_light());
        let (nodes, shard_count) = {
            let map = self.catalog.view().map;
            (map.members.len() as u32, map.shard_count())
        };
        let is_wide = shards.len() > 1 && shards.len() * BOOKED_FROM_ONE_IN >= shard_count as usize;
        let mut booked = match ticket.zip(guess).filter(|_| !is_light || (is_wide && nodes > 1)) {
            Some((ticket, guess)) => {
                let guess = guess * shards.len() as u32 / shard_count;
                Some(self.peers.book(ticket, guess, Reach::Cluster).boxed().await?)
            }
            None => None,
        };
        let view = self.catalog.view();
        let branches = branches(&view.map, latency);
        let asks = match &branches[..] {
            [only] if only.len() == 1 => Role::IfReady,
            [_] => Role::Relay,
            _ => Role::BranchRelay,
        };
        let cancel_guard = asks.gathers().then(|| self.retention.cancel_guard(latency));
        let retained_for = cancel_guard.as_ref().map(|cancel_guard| cancel_guard.id);
        let gather = Gather {
            peers: &self.peers,
            admission: &self.admission,
            turn: booked.as_ref().map(|booked| (booked.turn.clone(), Instant::now())),
            is_light: is_light && guess.is_some(),
            view,
            task,
            encoded: OnceLock::new(),
            latency,
            asks,
            branches,
            suspects: Vec::new(),
            retained_for,
            is_relay: false,
            is_stuck: Default::default(),
        };
        let part = tokio::select! {
            biased;
            part = gather.all(shards) => part?,
            error = gather.is_stuck.wait().then(|_| self.peers.cut_off()), if guess.is_some() => return Err(error),
            Some(never) = OptionFuture::from(booked.as_mut().map(|booked| booked.renew().boxed())) => match never {},
        };
        let outputs = part.outputs.into_iter().map(typed::<T>).collect();
        let complete = Complete::check(shards, &part.receipts, outputs)?;
        if let Some((booked, ticket)) = booked.zip(ticket) {
            let holders = if is_wide { complete.node_count() } else { nodes as usize };
            booked.settle(
                ticket,
                part.cost.of_one_among(holders) + REQUEST_COST * u32::from(is_wide && nodes > 1),
                is_wide,
            );
        }
        Ok(complete)
    }

    /// Does this node's part in a gather.
    pub async fn serve(self: &Arc<Self>, request: TaskRequest) -> Result<Reply> {
        let span = tracing::error_span!("statement", id = request.statement.map(tracing::field::display));
        let began = Instant::now();
        let TaskRequest { role, latency, .. } = request;
        let shards = request.shards.len();
        let (class, price_us) = request.turn.as_ref().map(|turn| (turn.class, turn.price.as_micros() as u64)).unzip();
        let caller = request.caller.clone();
        let reply = tokio::select! {
            biased;
            reply = StatementId::attach(request.statement, span.clone(), self.admit_and_run(request)) => reply,
            // Should it come back, it asks again.
            () = self.peers.departure(&caller) => Ok(Reply::Declined),
        };
        let elapsed_us = began.elapsed().as_micros() as u64;
        match &reply {
            // A task's own errors are the client's to hear, and may quote its data.
            Ok(_) | Err(Error::Task { .. } | Error::Overloaded(_)) => {
                let (outcome, cost_us) = match &reply {
                    Ok(Reply::Ran(result)) => ("ran", result.cost.most.as_micros() as u64),
                    Ok(_) => ("declined", 0),
                    Err(_) => ("failed", 0),
                };
                let class = class.map(tracing::field::debug);
                tracing::debug!(parent: &span, shards, ?role, ?latency, elapsed_us, outcome, class, price_us, cost_us, "served a request");
            }
            Err(error) => tracing::warn!(parent: &span, shards, elapsed_us, %error, "a request failed"),
        }
        reply
    }

    async fn admit_and_run(self: &Arc<Self>, request: TaskRequest) -> Result<Reply> {
        let TaskRequest { role, latency, .. } = request;
        for address in request.suspects.iter().filter(|address| **address != self.context.settings.address) {
            self.peers.suspect(address);
        }
        let Some(handler) = self.handler.get() else { return Ok(Reply::Declined) };
        let _turn = match self.admission.accept(role, &request.shards, request.turn.as_ref()).await {
            Ok(turn) => turn,
            Err(lacking) => return Ok(Reply::Unready(lacking)),
        };
        let retained_for = request.retained_for.filter(|_| !role.gathers()).map(|id| (id, request.shards.clone()));
        let work = self.clone().run_hosted(handler.clone(), request);
        Ok(Reply::Ran(match retained_for {
            Some(key) => self.retention.run_once(key, latency, StatementId::inherit(work).boxed()).await?,
            None => match work.await {
                Err(Error::Unreachable(_)) if role.gathers() => return Ok(Reply::Declined),
                outcome => outcome?,
            },
        }))
    }

    async fn run_hosted(self: Arc<Self>, handler: Arc<dyn Handler>, request: TaskRequest) -> Result<TaskResult> {
        let statement = request.statement;
        let work = UNREACHABLE_TIMEOUT.scope(request.timeout, self.run(handler.clone(), request));
        let (sender, result) = tokio::sync::oneshot::channel();
        handler.host(statement, StatementId::inherit(work).map(|outcome| drop(sender.send(outcome))).boxed()).await?;
        result.await.expect("a host runs the work to its end, or fails")
    }

    async fn run(self: Arc<Self>, handler: Arc<dyn Handler>, request: TaskRequest) -> Result<TaskResult> {
        let TaskRequest { task, shards, latency, role, retained_for, suspects, turn, .. } = request;
        let (encoded, turn) = (OnceLock::from(Ok(task.clone())), turn.map(|turn| (turn, Instant::now())));
        let task = handler.decode(task).await?;
        let gather = Gather {
            peers: &self.peers,
            admission: &self.admission,
            turn,
            is_light: task.is_any_light() && latency == LatencyClass::Interactive,
            view: self.catalog.view(),
            task,
            encoded,
            latency,
            asks: role.next(),
            branches: Vec::new(),
            suspects,
            retained_for,
            is_relay: role.gathers(),
            is_stuck: Default::default(),
        };
        let part = if role.gathers() { gather.all(&shards).await? } else { gather.run_here(&shards, role).await? };
        let part = gather.combine(part).await?;
        let outputs = part.outputs.into_iter().map(|output| gather.task.encode_any_output(output));
        Ok(TaskResult { receipts: part.receipts, outputs: outputs.collect::<Result<_>>()?, cost: part.cost })
    }
}
