//! This node's sessions, as others may see and stop them. PostgreSQL calls each a *backend*.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use cluster::{Cluster, StatementId};
use exact::{Code, Error};
use parking_lot::Mutex;
use scheduler::Canceller;
use serde::{Deserialize, Serialize};
use session::{BlockStatus, Role};
use tokio_util::sync::CancellationToken;

use crate::server::Place;
use crate::users::Identity;

/// The session has been ended from outside.
pub const TERMINATED: Code = Code::new(b"57P01");
/// How often the rights of running statements and idle sessions are checked. Each new statement checks for itself.
const RIGHTS_CHECKED_EVERY: Duration = Duration::from_millis(500);
/// PostgreSQL's `track_activity_query_size`.
const QUERY_BYTES_MAX: usize = 1024;

/// All of this node's, by process id. Its clones are the same set.
#[derive(Clone, Default)]
pub struct Backends(Arc<Mutex<HashMap<i32, Arc<Backend>>>>);

/// One session.
pub struct Backend {
    /// What the protocol calls a process id. It is random, so that nodes need not agree on who gives out which.
    pub pid: i32,
    /// What a cancel request must bring, besides the id.
    pub secret: i32,
    pub canceller: Canceller,
    /// Cancelled when the session must end.
    pub terminated: CancellationToken,
    /// As of its latest statement.
    pub identity: Mutex<Identity>,
    status: Mutex<Status>,
    place: Mutex<Place>,
}

/// What `pg_stat_activity` shows of a session.
#[derive(Clone, Serialize, Deserialize)]
pub struct Status {
    pub pid: i32,
    pub user: String,
    pub client: SocketAddr,
    pub application_name: String,
    pub started_at: SystemTime,
    /// In PostgreSQL's words.
    pub state: std::borrow::Cow<'static, str>,
    pub changed_at: SystemTime,
    /// The one that is running, or else the last.
    pub query: Option<Query>,
}

/// A session's statement.
#[derive(Clone, Serialize, Deserialize)]
pub struct Query {
    pub id: u64,
    pub text: String,
    pub started_at: SystemTime,
}

impl Backends {
    /// Lists a session until it is [removed](Backends::remove).
    pub fn register(&self, identity: Identity, client: SocketAddr, canceller: Canceller, place: Place) -> Arc<Backend> {
        let mut backends = self.0.lock();
        let mut pids = std::iter::repeat_with(|| rand::random_range(1..=i32::MAX));
        let pid = pids.find(|pid| !backends.contains_key(pid)).expect("the draws never end");
        let now = SystemTime::now();
        let status = Status {
            pid,
            user: identity.user.name.clone(),
            client,
            application_name: String::new(),
            started_at: now,
            state: "idle".into(),
            changed_at: now,
            query: None,
        };
        let backend = Arc::new(Backend {
            pid,
            secret: rand::random(),
            canceller,
            terminated: CancellationToken::new(),
            identity: Mutex::new(identity),
            status: Mutex::new(status),
            place: Mutex::new(place),
        });
        backends.insert(pid, backend.clone());
        backend
    }

    /// Forgets a session that has ended.
    pub fn remove(&self, pid: i32) {
        self.0.lock().remove(&pid);
    }

    /// The session with this process id, if it is on this node.
    pub fn get(&self, pid: i32) -> Option<Arc<Backend>> {
        self.0.lock().get(&pid).cloned()
    }

    /// What each is doing now.
    pub fn statuses(&self) -> Vec<Status> {
        self.0.lock().values().map(|backend| backend.status.lock().clone()).collect()
    }

    /// For ever: ends the sessions of users who have been dropped, and the statements of those who have been demoted.
    pub async fn enforce_rights(self, cluster: Cluster) {
        loop {
            tokio::time::sleep(RIGHTS_CHECKED_EVERY).await;
            let backends: Vec<_> = self.0.lock().values().cloned().collect();
            for backend in backends {
                if let Err(error) = backend.enforce_rights(&cluster).await {
                    tracing::debug!(%error, "rights cannot be checked; nor can any statement begin or commit meanwhile");
                    break;
                }
            }
        }
    }
}

impl Backend {
    /// Notes that a statement has begun. `text` must hold no secret.
    pub fn begin(&self, id: StatementId, text: &str) {
        let now = SystemTime::now();
        let text = text[..text.floor_char_boundary(QUERY_BYTES_MAX)].to_owned();
        let mut status = self.status.lock();
        status.state = "active".into();
        status.changed_at = now;
        status.query = Some(Query { id: id.0, text, started_at: now });
    }

    /// Notes that the session waits for its client.
    pub fn rest(&self, transaction: BlockStatus, application_name: String) {
        let state = match transaction {
            BlockStatus::Idle => "idle",
            BlockStatus::Open => "idle in transaction",
            BlockStatus::Failed => "idle in transaction (aborted)",
        };
        let mut status = self.status.lock();
        status.state = state.into();
        status.changed_at = SystemTime::now();
        status.application_name = application_name;
    }

    /// Stops its statement, unless that has begun to commit, and then closes its connection.
    pub fn terminate(&self) {
        self.terminated.cancel();
        if let Some(statement) = self.canceller.target() {
            statement.stop(terminated());
        }
    }

    async fn enforce_rights(&self, cluster: &Cluster) -> exact::Result<()> {
        // In this order, a statement that begins meanwhile is not stopped for the rights of the one before.
        let statement = self.canceller.target();
        let identity = self.identity.lock().clone();
        match (identity.renewed(cluster).await?, statement) {
            (None, _) => self.terminate(),
            // A demoted user must not keep the places of administrators.
            (Some(now), _) if !self.place.lock().fit(now.user.role) => self.terminate(),
            (Some(now), Some(statement)) if is_demotion(&identity, &now) => statement.stop(demoted()),
            _ => {}
        }
        Ok(())
    }
}

/// Whether the user has lost an administrator's rights.
fn is_demotion(before: &Identity, after: &Identity) -> bool {
    before.user.role == Role::Administrator && after.user.role != Role::Administrator
}

/// What the client of a session that has been ended is told.
pub fn terminated() -> Error {
    Error::new(TERMINATED, "terminating connection due to administrator command")
}

fn demoted() -> Error {
    Error::new(Code::NOT_PERMITTED, "the statement was begun as an administrator, which its user no longer is")
}
