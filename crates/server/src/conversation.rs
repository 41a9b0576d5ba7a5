//! One signed-in client, whichever protocol it speaks. Statements go to the engine, but for those that ask about the
//! server itself.

use std::borrow::Cow;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use cluster::Cluster;
use exact::{Code, Error, Result, Type, Value};
use futures::TryStreamExt;
use language::{Argument, Command, Statement};
use scheduler::Account;
use session::{Description, Moment, Notices, Outcome, Rows, Session};
use tokio::net::TcpStream;

use crate::audit::{Entry, Label};
use crate::backend::{self, Backend};
use crate::limits::PARSED_BYTES_SMALL;
use crate::pg_catalog::{self, Calls, Contents, Mention};
use crate::quota::Reservation;
use crate::users::{self, Accounts, Identity};
use crate::{Log, Server, activity};

/// Tells whether a client has closed its socket. Once we have closed it too, the answer means nothing.
#[derive(Clone, Copy)]
pub struct HangUpTest(RawFd);

impl HangUpTest {
    /// For this socket, whatever is later layered on it.
    pub fn of(stream: &TcpStream) -> HangUpTest {
        HangUpTest(stream.as_raw_fd())
    }

    fn has_hung_up(self) -> bool {
        #[cfg(target_os = "linux")]
        const HUNG_UP: i16 = nix::libc::POLLRDHUP;
        #[cfg(not(target_os = "linux"))]
        const HUNG_UP: i16 = nix::libc::POLLHUP;
        let mut asked = nix::libc::pollfd { fd: self.0, events: HUNG_UP, revents: 0 };
        // SAFETY: the pointer is to one local, and the call only looks at the descriptor, without waiting.
        unsafe { nix::libc::poll(&mut asked, 1, 0) > 0 }
    }
}

/// A session, and its place among the node's clients.
pub struct Conversation {
    pub session: Session,
    pub backend: Arc<Backend>,
    /// Nobody reads the socket while a statement computes, so the scheduler has to ask.
    hang_up_test: HangUpTest,
    server: Arc<Server>,
    client: SocketAddr,
    next_label: Option<Label>,
    has_changed_a_user: bool,
}

/// Statements, and the room that their syntax trees take.
pub struct Parsed {
    pub statements: Vec<Statement>,
    pub reservation: Reservation,
}

impl Conversation {
    /// Fails if the node has all the clients that it may.
    pub fn open(
        server: &Arc<Server>,
        identity: Identity,
        client: SocketAddr,
        hang_up_test: HangUpTest,
    ) -> Result<Conversation> {
        let place = server.admit_client(identity.user.role)?;
        metrics::gauge!("whatif_connections").increment(1);
        let mut session = server.engine.session(identity.user.clone());
        session.set_rights(identity.user.role, identity.quotas.clone());
        session.set_authority(Arc::new(Accounts { cluster: server.engine.cluster().clone(), own: identity.clone() }));
        let backend = server.backends.register(identity, client, session.canceller(), place);
        let server = server.clone();
        Ok(Conversation { session, backend, hang_up_test, server, client, next_label: None, has_changed_a_user: false })
    }

    /// Waits for room if the text is long.
    pub async fn parse(&self, text: &str) -> Result<Parsed> {
        let parsing = async {
            let reservation = self.server.parsed.reserve(text.len()).await?.giving_way(&self.backend.canceller);
            fail::fail_point!("statement::parse");
            Ok(Parsed { statements: language::parse(text)?, reservation })
        };
        // A short text takes no time to speak of.
        let parsed = if text.len() <= PARSED_BYTES_SMALL {
            scheduler::fail_on_panic(parsing).await
        } else {
            self.govern(parsing).await
        };
        parsed.inspect_err(|error| Entry::unparsed(self.label(), error))
    }

    /// The protocol ends the entry, since a statement lasts until its last row is sent.
    pub fn record(&mut self, statement: &Statement) -> Entry {
        let label = self.next_label.take().unwrap_or_else(|| self.label());
        let id = label.id;
        let entry = Entry::begin(label, statement);
        self.backend.begin(id, &entry.text_with_comments(statement));
        self.session.note_names_in(entry.named.clone());
        self.make_stoppable(&entry.account);
        entry
    }

    /// As in PostgreSQL, each fetch of a portal is timed alone. But a user's quota is for the whole statement, which may go
    /// on computing between them.
    pub fn rest(&self, entry: &Entry) {
        let quota = self.backend.identity.lock().quotas.time();
        entry.account.rest(quota.map(|quota| entry.started + quota), self.session.statement_timeout());
    }

    /// Begins another fetch.
    pub fn wake(&self, entry: &Entry) {
        entry.account.wake();
        self.apply_timeout(&entry.account);
    }

    /// Has a cancel request, or the client's leaving, stop this statement.
    fn make_stoppable(&self, account: &Arc<Account>) {
        self.backend.canceller.aim_at(account);
        let test = self.hang_up_test;
        account.watch_client(move || test.has_hung_up());
    }

    /// Work that comes before a statement runs, and can be stopped like one.
    pub async fn govern<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.new_account().govern(work).await
    }

    fn new_account(&self) -> Arc<Account> {
        let account = Account::of(rand::random());
        self.make_stoppable(&account);
        self.apply_timeout(&account);
        account
    }

    /// As [`Session::moment`].
    pub async fn moment(&mut self, statement: &Statement) -> Result<Option<Moment>> {
        self.new_account().govern(self.session.moment(statement)).await
    }

    /// Commits what the statements of a message, a pipeline or a request wrote, unless `BEGIN` was among them.
    pub async fn end_implicit_block(&mut self) -> Result<()> {
        if !self.session.is_in_implicit_block() {
            return Ok(());
        }
        let entry = self.session.has_changes().then(|| Entry::implicit_commit(self.label()));
        let ended = match self.check_may_go_on().await {
            Ok(()) => self.new_account().govern(self.session.end_implicit_block()).await,
            refused => refused,
        };
        if let Some(mut entry) = entry {
            entry.end(ended.as_ref().map(|()| 0));
        }
        ended
    }

    /// Whether anything that it wrote may have been committed.
    pub fn has_committed(&self) -> bool {
        self.has_changed_a_user || self.session.has_committed()
    }

    /// The session does this itself for the statements that it runs.
    fn apply_timeout(&self, account: &Account) {
        if let Some(timeout) = self.session.statement_timeout() {
            account.set_timeout(timeout);
        }
    }

    /// Does for the next statement what can be done while nobody waits.
    pub fn expect_statement(&mut self) {
        // What the last statement let go of is counted no longer. Only settings can have grown, and they have their own bound.
        _ = self.session.count_kept();
        self.next_label = self.next_label.take().or_else(|| Some(self.label()));
        self.backend.rest(self.session.block_status(), self.session.setting("application_name").unwrap_or_default());
    }

    fn label(&self) -> Label {
        Label::new(&self.session.user().name, self.client)
    }

    /// The types of a statement's parameters and columns. `declared` has those that the client gave.
    pub async fn describe(&self, statement: &Statement, declared: &[Option<Type>]) -> Result<Description> {
        self.govern(async {
            let types = (0..statement.placeholders).map(|index| declared.get(index).copied().flatten());
            let parameters: Vec<_> = types.map(|ty| ty.unwrap_or(Type::Text)).collect();
            let nulls: Vec<_> = parameters.iter().map(|&ty| Argument::Typed(Value::Null, ty)).collect();
            if let Some(statement) = self.for_engine(statement, &nulls).await? {
                return self.session.describe(&statement, declared).await;
            }
            let query = self.catalog_query(statement, nulls).await?;
            let answer = self.server.pg_catalog.answer(query).await?;
            Ok(Description { parameters, fields: Some(answer.rows.fields), ..Description::default() })
        })
        .await
    }

    /// Runs a statement, within its entry's [`cover`](Entry::cover).
    pub async fn execute(
        &mut self,
        entry: &Entry,
        statement: &Statement,
        arguments: &[Argument],
        notices: &Notices,
    ) -> Result<Outcome> {
        Log::check_is_read()?;
        entry.await_record(statement, self.session.user().role).await?;
        self.renew_rights().await?;
        self.check_may_go_on().await?;
        let outcome = self.dispatch(statement, arguments, notices).await?;
        // What gives rows has written nothing, so it may still be refused.
        if matches!(outcome, Outcome::Rows(_) | Outcome::CopyOut(_)) {
            entry.await_record(statement, self.session.user().role).await?;
        }
        Ok(outcome)
    }

    async fn dispatch(&mut self, statement: &Statement, arguments: &[Argument], notices: &Notices) -> Result<Outcome> {
        if let Command::User(change) = &statement.command {
            self.session.admit(&statement.command)?;
            self.session.end_implicit_block().await?;
            let identity = self.backend.identity.lock().clone();
            users::change(&self.cluster(), &identity, change).await?;
            self.has_changed_a_user = true;
            Ok(Outcome::Done(users::tag(change.action).to_owned()))
        } else if let Some(statement) = self.for_engine(statement, arguments).await? {
            match self.session.execute(&statement, arguments, notices).await {
                // The node may have learnt of the loss only in the course of the statement.
                Err(error) if error.code == Code::UNREACHABLE => self.check_may_go_on().await.and(Err(error)),
                outcome => outcome,
            }
        } else {
            Box::pin(self.ask_pg_catalog(statement, arguments, notices)).await.map(Outcome::Rows)
        }
    }

    /// The cluster, with the session's bound on the wait for its catalog.
    fn cluster(&self) -> Cluster {
        self.server.engine.cluster().with_timeout(self.session.unreachable_timeout())
    }

    /// Fails if the session has to end.
    async fn check_may_go_on(&self) -> Result<()> {
        if self.session.has_lost_temporary_tables() {
            self.backend.terminated.cancel();
            let message = "terminating connection, since its node was out of touch for so long that its temporary tables are gone";
            return Err(Error::new(backend::TERMINATED, message).with_hint("Connect again, and make them anew."));
        }
        if self.session.has_temporary_tables_in_doubt() {
            self.backend.terminated.cancel();
            let message =
                "terminating connection, since it is unknown whether a change of its temporary tables was committed";
            let hint = "Connect again, look at what the transaction wrote to other tables, and make them anew.";
            return Err(Error::new(backend::TERMINATED, message).with_hint(hint));
        }
        if self.backend.terminated.is_cancelled() { Err(backend::terminated()) } else { Ok(()) }
    }

    /// Brings the session's rights up to date, so that a change to its user holds from the next statement.
    async fn renew_rights(&mut self) -> Result<()> {
        let before = self.backend.identity.lock().clone();
        let cluster = self.cluster();
        self.session.set_authority(Arc::new(Accounts { cluster: cluster.clone(), own: before.clone() }));
        let timeout = self.session.statement_timeout().unwrap_or(Duration::MAX);
        let too_late = |_| Error::new(Code::CANCELED, "canceling statement due to statement timeout");
        match tokio::time::timeout(timeout, before.renewed(&cluster)).await.map_err(too_late)?? {
            None => self.backend.terminate(),
            Some(now) if now != before => {
                self.session.set_rights(now.user.role, now.quotas.clone());
                *self.backend.identity.lock() = now;
            }
            Some(_) => {}
        }
        Ok(())
    }

    async fn ask_pg_catalog(&self, statement: &Statement, arguments: &[Argument], notices: &Notices) -> Result<Rows> {
        let cluster = self.server.engine.cluster();
        let mut query = self.catalog_query(statement, arguments.to_vec()).await?;
        if statement.may_have_long_names {
            language::long_names(&statement.text).iter().for_each(|name| notices(language::notice_of_truncation(name)));
        }
        if pg_catalog::needs_sessions(statement) {
            let (sessions, silent) = activity::survey(cluster).await?;
            query.sessions = sessions;
            if !silent.is_empty() {
                notices(format!("sessions are left out of the nodes that do not answer: {}", silent.join(", ")));
            }
        }
        let answer = self.server.pg_catalog.answer(query).await?;
        activity::deliver(cluster, answer.signals).await;
        Ok(answer.rows)
    }

    async fn catalog_query(&self, statement: &Statement, arguments: Vec<Argument>) -> Result<pg_catalog::Query> {
        self.session.admit(&statement.command)?;
        self.apply_timeout(&Account::current());
        let cluster = &self.cluster();
        let reads_relations = !statement.relations().is_empty();
        if reads_relations {
            self.session.note_listing().await?;
        }
        // First, so that a user who is not pending is shown with every earlier change.
        let pending_users =
            if pg_catalog::needs_pending_users(statement) { users::pending(cluster).await? } else { vec![] };
        // No name in such a query is one that is stored.
        let text = match statement.may_have_long_names {
            true => language::with_names_truncated(&statement.text, &language::long_names(&statement.text)).text,
            false => statement.text.clone(),
        };
        Ok(pg_catalog::Query {
            text: language::with_table_spelt_out(&text),
            reads_relations,
            arguments,
            user: self.session.user().clone(),
            pid: self.backend.pid,
            settings: self.session.settings(),
            settings_in_units: self.session.settings_in_units(),
            search_path: self.session.search_path(),
            contents: Contents {
                listing: self.session.listing().await?,
                users: users::list(cluster).await?,
                pending_users,
            },
            sessions: vec![],
        })
    }

    /// The statement as the engine is to have it, or nothing if it is for `pg_catalog`.
    async fn for_engine<'a>(
        &self,
        statement: &'a Statement,
        arguments: &[Argument],
    ) -> Result<Option<Cow<'a, Statement>>> {
        Ok(match pg_catalog::mention(statement) {
            Mention::Relations => None,
            Mention::Function if self.is_beyond_engine(statement).await => {
                Box::pin(self.with_calls_answered(statement, arguments)).await?.map(Cow::Owned)
            }
            Mention::Function | Mention::None => Some(Cow::Borrowed(statement)),
        })
    }

    async fn is_beyond_engine(&self, statement: &Statement) -> bool {
        // Describing folds constants, which can take for ever.
        self.apply_timeout(&Account::current());
        self.session.describe(statement, &[]).await.is_err_and(|error| is_not_understood(&error))
    }

    /// Absent if the calls cannot be taken out of their query. One that stops a session must be made only where it stands.
    async fn with_calls_answered(&self, statement: &Statement, arguments: &[Argument]) -> Result<Option<Statement>> {
        let calls = Calls::in_text(&statement.text);
        let Some(text) = calls.query().filter(|_| !pg_catalog::needs_sessions(statement)) else { return Ok(None) };
        let query = pg_catalog::Query { text, ..self.catalog_query(statement, arguments.to_vec()).await? };
        let Rows { fields, mut batches, .. } = match self.server.pg_catalog.answer(query).await {
            Err(error) if is_not_understood(&error) => return Ok(None),
            answer => answer?.rows,
        };
        let Some(row) = batches.try_next().await?.filter(|batch| batch.rows == 1) else { return Ok(None) };
        let values: Vec<_> = row.columns.iter().map(|column| column.value(0)).collect();
        let Ok(answered) = Statement::parse(&calls.replaced_by(&fields, &values)) else { return Ok(None) };
        let answered = Statement { placeholders: statement.placeholders, ..answered };
        Ok((!self.is_beyond_engine(&answered).await).then_some(answered))
    }
}

fn is_not_understood(error: &Error) -> bool {
    error.code == Code::UNSUPPORTED || error.code.as_str().starts_with("42")
}

impl Drop for Conversation {
    fn drop(&mut self) {
        self.server.backends.remove(self.backend.pid);
        metrics::gauge!("whatif_connections").decrement(1);
    }
}
