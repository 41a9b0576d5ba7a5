//! One signed-in client, whichever protocol it speaks. Statements go to the engine, but for those that ask about the
//! server itself.

use std::net::SocketAddr;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;

use exact::{Result, Type};
use futures::FutureExt;
use language::{Argument, Command, CursorCommand, Field, Statement};
use scheduler::Account;
use session::{Description, Notices, Outcome, Session, User};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;

use crate::audit::{Entry, Label};
use crate::backend::{self, Backend};
use crate::limits::PARSED_BYTES_SMALL;
use crate::pg_catalog::{self, Effect, Mention, PgType, Surroundings};
use crate::quota::Reservation;
use crate::users::{self, Identity};
use crate::{Server, activity};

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
    _place: OwnedSemaphorePermit,
}

/// What a client may know of a statement before it runs.
#[derive(Clone, Default)]
pub struct Described {
    pub parameters: Vec<PgType>,
    /// Absent if it returns no rows.
    pub columns: Option<Columns>,
}

/// Those of a result.
#[derive(Clone)]
pub struct Columns {
    pub fields: Vec<Field>,
    /// What the client is to take them for, where the engine has no such type. Empty unless they are from `pg_catalog`.
    pub types: Vec<PgType>,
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
        let place = server.admit_client()?;
        metrics::gauge!("whatif_connections").increment(1);
        let mut session = server.engine.session(identity.user.clone());
        session.set_rights(identity.user.clone(), identity.quotas.clone());
        let backend = server.backends.register(identity, client, session.canceller());
        let server = server.clone();
        Ok(Conversation { session, backend, hang_up_test, server, client, next_label: None, _place: place })
    }

    /// Waits for room if the text is long.
    pub async fn parse(&self, text: &str) -> Result<Parsed> {
        let parsing = async {
            let reservation = self.server.parsed.reserve(text.len()).await?;
            Ok(Parsed { statements: language::parse(text)?, reservation })
        };
        // A short text takes no time to speak of.
        let parsed = if text.len() <= PARSED_BYTES_SMALL { parsing.await } else { self.govern(parsing).await };
        parsed.inspect_err(|error| Entry::unparsed(self.label(), error))
    }

    /// The protocol ends the entry, since a statement lasts until its last row is sent.
    pub fn record(&mut self, statement: &Statement) -> Entry {
        let label = self.next_label.take().unwrap_or_else(|| self.label());
        let id = label.id;
        let entry = Entry::begin(label, statement, self.session.track_reads());
        self.backend.begin(id, &entry.text);
        self.make_stoppable(&entry.account);
        entry
    }

    /// Has a cancel request, or the client's leaving, stop this statement.
    fn make_stoppable(&self, account: &Arc<Account>) {
        self.backend.canceller.aim_at(account);
        let test = self.hang_up_test;
        account.watch_client(move || test.has_hung_up());
    }

    /// Work that comes before a statement runs, and can be stopped like one.
    async fn govern<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let account = Account::of(rand::random());
        self.make_stoppable(&account);
        self.apply_timeout(&account);
        account.govern(work).await
    }

    /// The session does this itself for the statements that it runs.
    fn apply_timeout(&self, account: &Account) {
        if let Some(timeout) = self.session.statement_timeout() {
            account.set_timeout(timeout);
        }
    }

    /// Does for the next statement what can be done while nobody waits.
    pub fn expect_statement(&mut self) {
        self.next_label = self.next_label.take().or_else(|| Some(self.label()));
        self.backend.rest(self.session.block_status(), self.session.setting("application_name").unwrap_or_default());
    }

    fn label(&self) -> Label {
        Label::new(&self.session.signed_in().name, self.client)
    }

    /// The types of a statement's parameters and columns. `declared` has those that the client gave.
    pub async fn describe(&self, statement: &Statement, declared: &[Option<Type>]) -> Result<Described> {
        match &statement.command {
            Command::Cursor(CursorCommand::Declare { query, .. }) => {
                Ok(Described { columns: None, ..self.check(query, declared).await? })
            }
            _ => self.check(statement, declared).await,
        }
    }

    async fn check(&self, statement: &Statement, declared: &[Option<Type>]) -> Result<Described> {
        self.govern(async {
            if !self.is_for_pg_catalog(statement).await {
                let Description { parameters, arrays, fields } = self.session.describe(statement, declared).await?;
                let parameter = |(place, ty): (usize, Type)| {
                    PgType::of(ty).array().filter(|_| arrays.contains(&place)).unwrap_or(PgType::of(ty))
                };
                let parameters = parameters.into_iter().enumerate().map(parameter).collect();
                return Ok(Described { parameters, columns: fields.map(|fields| Columns { fields, types: vec![] }) });
            }
            let pending =
                (0..statement.placeholders).map(|place| Argument::Pending(declared.get(place).copied().flatten()));
            let answer = pg_catalog::answer(statement, pending.collect(), self.surroundings(statement).await?, true)?;
            // The name of an object is sent as text.
            let parameter = |ty: Option<PgType>| ty.filter(|ty| !ty.is_named_id()).unwrap_or(PgType::of(Type::Text));
            let columns = Columns { fields: answer.rows.fields, types: answer.column_types };
            let columns = Some(columns).filter(|_| !matches!(statement.command, Command::CopyTo(_)));
            Ok(Described { parameters: answer.argument_types.into_iter().map(parameter).collect(), columns })
        })
        .await
    }

    /// Has a statement go on whose client has asked for more of its rows.
    pub fn resume(&self, entry: &Entry) {
        self.backend.canceller.aim_at(&entry.account);
        self.apply_timeout(&entry.account);
    }

    /// Runs a statement, within its entry's [`cover`](Entry::cover). Also gives its [`Columns::types`].
    pub async fn execute(
        &mut self,
        statement: &Statement,
        arguments: &[Argument],
        notices: &Notices,
    ) -> Result<(Outcome, Vec<PgType>)> {
        self.renew_rights().await?;
        let outcome = if matches!(statement.command, Command::User(_) | Command::Membership(_)) {
            Outcome::Done(self.change_role(&statement.command).boxed().await?.to_owned())
        } else if self.is_for_pg_catalog(statement).await {
            return self.ask_pg_catalog(statement, arguments, notices).boxed().await;
        } else {
            self.session.execute(statement, arguments, notices).await?
        };
        Ok((outcome, vec![]))
    }

    /// Gives the command tag.
    async fn change_role(&mut self, command: &Command) -> Result<&'static str> {
        self.session.admit(command)?;
        let by = self.session.current_user().await?;
        self.session.end_implicit_block().await?;
        let cluster = self.server.engine.cluster();
        match command {
            Command::User(change) => {
                let identity = self.backend.identity.lock().clone();
                users::change(cluster, &self.session, &identity, &by, change).await.map(|()| users::tag(change.action))
            }
            Command::Membership(change) => {
                users::change_memberships(cluster, &by, change).await?;
                Ok(if change.is_revoke { "REVOKE ROLE" } else { "GRANT ROLE" })
            }
            _ => unreachable!("it changes no role"),
        }
    }

    /// Brings the session's rights up to date, so that a change to its user holds from the next statement.
    async fn renew_rights(&mut self) -> Result<()> {
        let before = self.backend.identity.lock().clone();
        match before.renewed(self.server.engine.cluster()).await? {
            None => self.backend.terminate(),
            Some(now) if now != before => {
                if backend::is_demotion(&before, &now) {
                    // It may hold writes that the user can no longer make.
                    self.session.fail();
                }
                self.session.set_rights(now.user.clone(), now.quotas.clone());
                *self.backend.identity.lock() = now;
            }
            Some(_) => {}
        }
        if self.backend.terminated.is_cancelled() { Err(backend::terminated()) } else { Ok(()) }
    }

    async fn ask_pg_catalog(
        &mut self,
        statement: &Statement,
        arguments: &[Argument],
        notices: &Notices,
    ) -> Result<(Outcome, Vec<PgType>)> {
        let cluster = self.server.engine.cluster().clone();
        let mut around = self.surroundings(statement).await?;
        if pg_catalog::needs_sessions(statement) {
            let (sessions, silent) = activity::survey(&cluster).await?;
            around.sessions = sessions;
            if !silent.is_empty() {
                notices(format!("sessions are left out of the nodes that do not answer: {}", silent.join(", ")));
            }
        }
        let answer = pg_catalog::answer(statement, arguments.to_vec(), around, false)?;
        let mut signals = vec![];
        for effect in answer.effects {
            match effect {
                Effect::Signal(signal) => signals.push(signal),
                Effect::Set { name, value, is_local } => {
                    let command = Command::Set { name, value: Some(value), local: is_local };
                    self.session.execute(&Statement { command, ..statement.clone() }, &[], notices).await?;
                }
            }
        }
        activity::deliver(&cluster, signals).await;
        let outcome = match &statement.command {
            Command::CopyTo(copy) => Outcome::CopyOut(answer.rows, copy.options.clone()),
            _ => Outcome::Rows(answer.rows),
        };
        Ok((outcome, answer.column_types))
    }

    async fn surroundings(&self, statement: &Statement) -> Result<Surroundings> {
        self.session.admit(&statement.command)?;
        Account::current().set_timeout(pg_catalog::QUERY_TIMEOUT);
        self.apply_timeout(&Account::current());
        let user = self.session.current_user().await?;
        Ok(Surroundings {
            user: User::clone(&user),
            signed_in: self.session.signed_in().name.clone(),
            pid: self.backend.pid,
            settings: self.session.settings(),
            search_path: self.session.search_path(&user),
            entries: self.session.entries().await?,
            roles: users::list(self.server.engine.cluster()).await?,
            sessions: vec![],
        })
    }

    async fn is_for_pg_catalog(&self, statement: &Statement) -> bool {
        match pg_catalog::mention(statement) {
            Mention::None => false,
            Mention::Relations | Mention::Both => true,
            Mention::Word => {
                // Describing folds constants, which can take for ever.
                self.apply_timeout(&Account::current());
                self.session.describe(statement, &[]).await.is_err()
            }
        }
    }
}

impl Drop for Conversation {
    fn drop(&mut self) {
        self.server.backends.remove(self.backend.pid);
        metrics::gauge!("whatif_connections").decrement(1);
    }
}
