//! One signed-in client, whichever protocol it speaks. Statements go to the engine, but for those that ask about the
//! server itself.

use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::time::Duration;

use cluster::Cluster;
use exact::{Code, Error, Result, Type};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{Argument, Command, Statement};
use pg_catalog::{Mention, PgType};
use scheduler::Account;
use session::{BlockStatus, Description, Executed, Moment, Notices, Outcome, Recipient, Role, Session};
use tokio::net::TcpStream;

use crate::audit::{Entry, Label};
use crate::backend::{self, Backend};
use crate::introspection::Inquiry;
use crate::limits::PARSED_BYTES_SMALL;
use crate::quota::Reservation;
use crate::users::{self, Accounts, Actor, Identity};
use crate::{Log, Server, memberships};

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

/// What a client may know of a statement before it runs.
#[derive(Clone, Default)]
pub struct Described {
    pub description: Description,
    /// These two are empty but for a query on `pg_catalog`, which has types that the engine lacks.
    pub parameter_types: Vec<Option<PgType>>,
    pub column_types: Vec<PgType>,
}

/// A recipient that gets no row before the log has all that its statement has named.
struct Recorded<'a, R> {
    recipient: &'a R,
    entry: &'a Entry,
    statement: &'a Statement,
    role: Role,
}

impl<R: Recipient> Recipient for Recorded<'_, R> {
    type Reply = R::Reply;

    fn prepare(&self, outcome: Outcome) -> BoxFuture<'_, Result<R::Reply>> {
        Box::pin(async move {
            if outcome.has_rows() {
                self.entry.await_record(self.statement, self.role).await?;
            }
            self.recipient.prepare(outcome).await
        })
    }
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
        session.set_rights(identity.user.clone(), identity.quotas.clone());
        session.set_authority(Arc::new(Accounts(server.engine.cluster().clone())));
        let backend = server.backends.register(identity, client, session.canceller(), place);
        let server = server.clone();
        Ok(Conversation { session, backend, hang_up_test, server, client, next_label: None, has_changed_a_user: false })
    }

    /// Waits for room if the text is long.
    pub async fn parse(&self, text: &str) -> Result<Parsed> {
        let parsing = async {
            let reservation = self
                .server
                .parsed
                .reserve(Some(&self.session.user().name), text.len())
                .await?
                .giving_way(&self.backend.canceller);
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
        } else if self.session.block_status() == BlockStatus::Idle {
            // The last statement has committed by itself, so nothing may fail any more.
            return self.session.end_implicit_block().await;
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
    pub async fn describe(&mut self, statement: &Statement, declared: &[Option<Type>]) -> Result<Described> {
        // Its views and functions take the rights of now. A setting has none, and may be sent while the catalog is out of reach.
        if !matches!(statement.command, Command::Set { .. }) {
            self.renew_rights().await?;
            // A role that has been lost is an error when a statement runs, and `RESET ROLE` has to be described too.
            self.session.assume_role().await.unwrap_or_else(|_| self.session.forget_role());
        }
        self.govern(async {
            if pg_catalog::mention(statement) == Mention::None {
                let description = self.session.describe(statement, declared).await.map_err(pg_catalog::blame)?;
                return Ok(Described { description, ..Described::default() });
            }
            let pending =
                (0..statement.placeholders).map(|index| Argument::Pending(declared.get(index).copied().flatten()));
            let answer = self.inquiry(&self.server, statement, pending.collect()).describe(&self.session).await?;
            let fields = Some(answer.rows.fields).filter(|_| !matches!(statement.command, Command::CopyTo(_)));
            let description = Description { fields, ..Description::default() };
            Ok(Described { description, parameter_types: answer.argument_types, column_types: answer.column_types })
        })
        .await
    }

    /// What comes before every statement: it is logged, and the session's rights are brought up to date.
    pub async fn admit(&mut self, entry: &Entry, statement: &Statement) -> Result<()> {
        Log::check_is_read()?;
        entry.await_record(statement, self.session.user().role).await?;
        // So that it can say how long to wait for the catalog.
        let is_setting = matches!(statement.command, Command::Set { .. });
        if !(is_setting && self.backend.identity.lock().is_unconfirmed) {
            self.renew_rights().await?;
        }
        self.check_may_go_on().await
    }

    /// Runs a statement, within its entry's [`cover`](Entry::cover). Also gives its [`Described::column_types`].
    pub async fn execute<R: Recipient>(
        &mut self,
        recipient: &R,
        entry: &Entry,
        statement: &Statement,
        arguments: &[Argument],
        notices: &Notices,
    ) -> Result<(Executed<R::Reply>, Vec<PgType>)> {
        self.admit(entry, statement).await?;
        let role = self.session.user().role;
        let (executed, column_types) = if pg_catalog::mention(statement) == Mention::None {
            (
                self.dispatch(&Recorded { recipient, entry, statement, role }, statement, arguments, notices).await?,
                vec![],
            )
        } else {
            let server = self.server.clone();
            let inquiry = self.inquiry(&server, statement, arguments.to_vec());
            let (outcome, column_types) = Box::pin(inquiry.run(&mut self.session, notices)).await?;
            (Executed::Open(outcome), column_types)
        };
        if matches!(&executed, Executed::Open(outcome) if outcome.has_rows()) {
            entry.await_record(statement, role).await?;
        }
        Ok((executed, column_types))
    }

    async fn dispatch<R: Recipient>(
        &mut self,
        recipient: &R,
        statement: &Statement,
        arguments: &[Argument],
        notices: &Notices,
    ) -> Result<Executed<R::Reply>> {
        let tag = if let Command::User(change) = &statement.command {
            let actor = self.begin_to_change_a_user(statement).await?;
            users::change(&self.cluster(), &actor, change).boxed().await?;
            users::tag(change.action)
        } else if let Command::Membership(change) = &statement.command {
            let actor = self.begin_to_change_a_user(statement).await?;
            memberships::change(&self.cluster(), &actor, change).boxed().await?;
            if change.is_revoke { "REVOKE ROLE" } else { "GRANT ROLE" }
        } else {
            return match self.session.execute_for(recipient, statement, arguments, notices).await {
                // The node may have learnt of the loss only in the course of the statement.
                Err(error) if error.code == Code::UNREACHABLE => self.check_may_go_on().await.and(Err(error)),
                executed => executed.map_err(pg_catalog::blame),
            };
        };
        self.has_changed_a_user = true;
        let reply = recipient.prepare(Outcome::Done(tag.to_owned())).await;
        reply.map(Executed::Committed).map_err(session::after_commit)
    }

    async fn begin_to_change_a_user(&mut self, statement: &Statement) -> Result<Actor> {
        self.session.admit(&statement.command)?;
        self.session.assume_role().await?;
        self.session.commit_early().await?;
        let may_administer = self.session.current_user().is_administrator();
        let signed_in = self.session.user().reference();
        Ok(Actor { has_own_role: self.session.current_user().is(&signed_in), signed_in, may_administer })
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
        self.session.set_authority(Arc::new(Accounts(cluster.clone())));
        let timeout = self.session.statement_timeout().unwrap_or(Duration::MAX);
        let too_late = |_| Error::new(Code::CANCELED, "canceling statement due to statement timeout");
        let renewing = async {
            tokio::select! {
                biased;
                renewed = before.renewed(&cluster) => renewed,
                error = cluster.cut_off() => Err(session::from_cluster(error)),
            }
        };
        match tokio::time::timeout(timeout, renewing).await.map_err(too_late)?? {
            None => self.backend.terminate(),
            Some(now) if now != before => {
                self.session.set_rights(now.user.clone(), now.quotas.clone());
                *self.backend.identity.lock() = now;
            }
            Some(_) => {}
        }
        Ok(())
    }

    fn inquiry<'a>(&self, server: &'a Server, statement: &'a Statement, arguments: Vec<Argument>) -> Inquiry<'a> {
        self.apply_timeout(&Account::current());
        Inquiry { statement, arguments, pid: self.backend.pid, cluster: self.cluster(), queue: &server.inquiries }
    }
}

impl Drop for Conversation {
    fn drop(&mut self) {
        self.server.backends.remove(self.backend.pid);
        metrics::gauge!("whatif_connections").decrement(1);
    }
}
