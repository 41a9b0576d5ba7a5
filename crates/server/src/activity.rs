//! `pg_stat_activity`, `pg_cancel_backend` and `pg_terminate_backend`, across the cluster.
//!
//! Nothing is kept in the catalog. Each query asks every node what it is doing, so a node that does not answer is left out.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use cluster::Cluster;
use exact::{Error, Result};
use format::{decode, encode};
use scheduler::Account;
use serde::{Deserialize, Serialize};

use crate::backend::{Backends, Status};

/// Of the broadcasts that [`answer`] answers.
pub const TOPIC: &str = "activity";

/// A session somewhere in the cluster.
#[derive(Clone)]
pub struct Activity {
    /// The peer address of the node that its client is connected to.
    pub node: String,
    pub status: Status,
    /// Of its statement, if that is running.
    pub usage: Option<Usage>,
}

/// What a statement uses, on one node or on all together.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Usage {
    pub memory_bytes: usize,
    pub cpu_time: Duration,
}

/// An order to stop a session's statement, and perhaps the session.
#[derive(Clone, Serialize, Deserialize)]
pub struct Signal {
    pub pid: i32,
    /// Two nodes may, rarely, have drawn the same id, so the session is also known by its user.
    pub user: String,
    pub ends_session: bool,
}

/// What one node asks of all.
#[derive(Serialize, Deserialize)]
enum ActivityQuery {
    Report,
    Obey(Vec<Signal>),
}

#[derive(Serialize, Deserialize)]
struct Report {
    sessions: Vec<Status>,
    /// By statement, whichever node's it is.
    usage: Vec<(u64, Usage)>,
}

/// Every session of every node that answers, and the addresses of the nodes that do not.
pub async fn survey(cluster: &Cluster) -> Result<(Vec<Activity>, Vec<String>)> {
    let mut sessions = vec![];
    let mut silent = vec![];
    let mut totals = HashMap::<u64, Usage>::new();
    for (node, reply) in cluster.broadcast(TOPIC, encode(&ActivityQuery::Report)).await {
        let Some(reply) = reply else {
            silent.push(node);
            continue;
        };
        let report: Report = decode(&reply).map_err(Error::internal)?;
        for (statement, usage) in report.usage {
            let total = totals.entry(statement).or_default();
            total.memory_bytes += usage.memory_bytes;
            total.cpu_time += usage.cpu_time;
        }
        sessions.extend(report.sessions.into_iter().map(|status| Activity { node: node.clone(), status, usage: None }));
    }
    for session in &mut sessions {
        session.usage = session.status.query.as_ref().and_then(|query| totals.get(&query.id)).copied();
    }
    Ok((sessions, silent))
}

/// Sends signals, which the sender is known to have the right to.
pub async fn deliver(cluster: &Cluster, signals: Vec<Signal>) {
    if !signals.is_empty() {
        cluster.broadcast(TOPIC, encode(&ActivityQuery::Obey(signals))).await;
    }
}

/// This node's answer to [`survey`] or [`deliver`].
pub fn answer(backends: &Backends, question: &[u8]) -> Option<Bytes> {
    match decode(question).ok()? {
        ActivityQuery::Report => {
            let usage = |account: &Account| Usage { memory_bytes: account.bytes(), cpu_time: account.cpu_time() };
            let usage = Account::all().iter().map(|account| (account.id(), usage(account))).collect();
            Some(encode(&Report { sessions: backends.statuses(), usage }))
        }
        ActivityQuery::Obey(signals) => {
            signals.iter().for_each(|signal| obey(backends, signal));
            Some(Bytes::new())
        }
    }
}

fn obey(backends: &Backends, signal: &Signal) {
    match backends.get(signal.pid).filter(|backend| backend.identity.lock().user.name == signal.user) {
        Some(backend) if signal.ends_session => backend.terminate(),
        Some(backend) => backend.canceller.cancel(),
        None => {}
    }
}
