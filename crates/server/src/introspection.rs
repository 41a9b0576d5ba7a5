//! Queries about the server itself. The crate `pg_catalog` answers them, from what is gathered here.

use std::time::Duration;

use cluster::Cluster;
use exact::{Error, Result};
use language::{Argument, Command, Format, Statement};
use pg_catalog::{Answer, Effect, ListedSession, PgType, Purpose, Surroundings};
use scheduler::{Account, Queue};
use session::{Notices, Outcome, Session};

use crate::activity::{self, Activity, Signal};
use crate::users;

const QUERIES_RUNNING_MAX: usize = 2;
const QUERIES_WAITING_MAX: usize = 1024;
const QUANTUM: Duration = Duration::from_millis(200);
/// Whatever the session's `statement_timeout` is.
const QUERY_TIMEOUT: Duration = Duration::from_secs(20);

/// The line in which a node's queries on `pg_catalog` wait.
pub fn queue() -> Queue {
    Queue::new("queries on pg_catalog", QUERIES_RUNNING_MAX, QUERIES_WAITING_MAX, QUANTUM)
}

/// A statement that [mentions](pg_catalog::mention) the catalog.
pub struct Inquiry<'a> {
    pub statement: &'a Statement,
    pub arguments: Vec<Argument>,
    /// Of the session that asks.
    pub pid: i32,
    /// With the session's bound on the wait for it.
    pub cluster: Cluster,
    pub queue: &'a Queue,
}

impl Inquiry<'_> {
    /// An answer without rows.
    pub async fn describe(&self, session: &Session) -> Result<Answer> {
        self.answer(self.surroundings(session).await?, Purpose::Describe).await
    }

    /// Also gives the types of its columns.
    pub async fn run(&self, session: &mut Session, notices: &Notices) -> Result<(Outcome, Vec<PgType>)> {
        let Inquiry { statement, cluster, .. } = self;
        session.assume_role().await?;
        let mut around = self.surroundings(session).await?;
        if statement.may_have_long_names {
            language::long_names(&statement.text).iter().for_each(|name| notices(language::notice_of_truncation(name)));
        }
        if pg_catalog::needs_sessions(statement) {
            let (sessions, silent) = activity::survey(cluster).await?;
            around.sessions = sessions.into_iter().map(listed).collect();
            if !silent.is_empty() {
                notices(format!("sessions are left out of the nodes that do not answer: {}", silent.join(", ")));
            }
        }
        let Answer { rows, column_types, effects, .. } = self.answer(around, Purpose::Run).await?;
        let mut signals = vec![];
        for effect in effects {
            match effect {
                Effect::Signal { pid, user, ends_session } => signals.push(Signal { pid, user, ends_session }),
                Effect::Set { name, value, is_local } => session.set(&name, value.as_deref(), is_local).await?,
            }
        }
        activity::deliver(cluster, signals).await;
        let outcome = match &statement.command {
            Command::CopyTo(copy)
                if copy.options.format == Format::Binary && column_types.iter().any(|ty| ty.member().is_some()) =>
            {
                return Err(Error::unsupported("an array in a binary COPY").with_hint("Cast it to text."));
            }
            Command::CopyTo(copy) => Outcome::CopyOut(session::copy_out(rows, &copy.options, session.dates())?),
            _ => Outcome::Rows(rows),
        };
        Ok((outcome, column_types))
    }

    async fn answer(&self, around: Surroundings, purpose: Purpose) -> Result<Answer> {
        let in_turn = async {
            let _permit = self.queue.permit().await?;
            let answering = async { pg_catalog::answer(self.statement, self.arguments.clone(), around, purpose) };
            let answer = scheduler::contain_panics(answering).await;
            answer.unwrap_or_else(|| Err(Error::unsupported("this query on pg_catalog")))
        };
        Account::current().within(QUERY_TIMEOUT, in_turn).await
    }

    async fn surroundings(&self, session: &Session) -> Result<Surroundings> {
        let Inquiry { statement, cluster, .. } = self;
        session.admit(&statement.command)?;
        if pg_catalog::reads_entries(statement) {
            session.note_listing().await?;
        }
        // First, so that a user who is not pending is shown with every earlier change.
        let pending_users =
            if pg_catalog::needs_pending_users(statement) { users::pending(cluster).await? } else { vec![] };
        Ok(Surroundings {
            user: session.current_user().clone(),
            signed_in: session.user().name.clone(),
            pid: self.pid,
            began_at: session.began_at(),
            settings: session.settings(),
            initial_settings: session.initial_settings(),
            custom_names: session.custom_names(),
            search_path: session.search_path(),
            entries: match pg_catalog::needs_column_types(statement) {
                true => Box::pin(session.listing_with_types()).await?,
                false => session.listing().await?,
            },
            users: users::list(cluster).await?,
            pending_users,
            sessions: vec![],
        })
    }
}

fn listed(Activity { node, status, usage }: Activity) -> ListedSession {
    ListedSession {
        pid: status.pid,
        user: status.user,
        application_name: status.application_name,
        node,
        client: status.client,
        started_at: status.started_at,
        state: status.state.into_owned(),
        changed_at: status.changed_at,
        query: status.query.map(|query| (query.id, query.text, query.started_at)),
        memory_bytes: usage.map(|usage| usage.memory_bytes as i64),
        cpu_ms: usage.map(|usage| usage.cpu_time.as_millis() as i64),
    }
}
