//! The two ends of a gather: starting one, and serving a request of one.

use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use tokio::time::Instant;

use super::backlog::Report;
use super::cover::{Admission, Gather};
use super::door::Ticket;
use super::receipt::Complete;
use super::retention::Retention;
use super::task::{Handler, Task, typed};
use crate::catalog::lease::CatalogClient;
use crate::context::{Context, UNREACHABLE_TIMEOUT};
use crate::replication::repair::Repair;
use crate::statement::StatementId;
use crate::transport::latency::LatencyClass;
use crate::transport::message::{GatherId, Reply, Role, TaskRequest, TaskResult, Turnout};
use crate::transport::peers::Peers;
use crate::transport::tree::branches;
use crate::{Error, Result, Shard};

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

    /// The same, if the door lets the statement in.
    pub async fn gather_for<T: Task>(
        self: &Arc<Self>,
        ticket: &Ticket,
        task: Arc<T>,
        shards: &[Shard],
        latency: LatencyClass,
    ) -> Result<Complete<T::Output>> {
        let mut turnout = None;
        if let Some(lane) = task.lane() {
            let is_new = self.peers.door.approach(lane, ticket).boxed().await;
            let is_of_all = shards.len() == self.catalog.view().map.shard_count() as usize;
            let entered = self.peers.door.enter(lane, ticket, is_new, is_of_all)?;
            let usual_lateness = entered.usual_lateness.filter(|_| !task.needs_first_holder());
            turnout = Some(Turnout { usual_lateness, ..entered });
        }
        if latency == LatencyClass::Batch {
            ticket.let_in();
        }
        self.gather_with(turnout, task, shards, latency).await
    }

    async fn gather_with<T: Task>(
        self: &Arc<Self>,
        turnout: Option<Turnout>,
        task: Arc<T>,
        shards: &[Shard],
        latency: LatencyClass,
    ) -> Result<Complete<T::Output>> {
        let view = self.catalog.view();
        let (lane, is_of_all) = (task.lane(), shards.len() == view.map.shard_count() as usize);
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
            turnout,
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
            error = gather.is_stuck.wait().then(|_| self.peers.cut_off()), if turnout.is_some() => return Err(error),
        };
        if let Some(lane) = lane {
            self.peers.door.learn(lane, part.busiest, is_of_all && !part.is_hedged);
        }
        Complete::check(shards, &part.receipts, part.outputs.into_iter().map(typed::<T>).collect())
    }

    /// Does this node's part in a gather.
    pub async fn serve(self: &Arc<Self>, request: TaskRequest) -> Result<Reply> {
        let span = tracing::error_span!("statement", id = request.statement.map(tracing::field::display));
        let began = Instant::now();
        let TaskRequest { role, latency, .. } = request;
        let shards = request.shards.len();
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
                tracing::debug!(parent: &span, shards, ?role, ?latency, elapsed_us, "served a request");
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
        request.turnout.iter().filter(|_| role == Role::IfReady).for_each(|turnout| self.peers.door.hear(turnout));
        if let Some(objection) =
            request.turnout.filter(|_| !role.gathers()).and_then(|it| self.peers.door.objection(&it))
        {
            return Ok(objection);
        }
        let Some(_turn) = self.admission.accept(role, &request.shards).await else { return Ok(Reply::Declined) };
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
        let TaskRequest { task, shards, latency, role, retained_for, suspects, turnout, .. } = request;
        let encoded = OnceLock::from(Ok(task.clone()));
        let task = handler.decode(task).await?;
        let gather = Gather {
            peers: &self.peers,
            admission: &self.admission,
            turnout: turnout.map(|turnout| self.peers.door.pass_on(turnout)),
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
        let part = if role.gathers() { gather.all(&shards).await? } else { gather.run_here(&shards).await? };
        let part = gather.combine(part).await?;
        let outputs = part.outputs.into_iter().map(|output| gather.task.encode_any_output(output));
        let busiest = part.busiest.map(Report::to_send);
        Ok(TaskResult {
            receipts: part.receipts,
            outputs: outputs.collect::<Result<_>>()?,
            busiest,
            is_hedged: part.is_hedged,
        })
    }
}
