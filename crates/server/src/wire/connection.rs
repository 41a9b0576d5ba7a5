//! A signed-in connection: its loop over messages, the simple protocol, and running one statement.

use std::collections::HashMap;
use std::sync::Arc;

use exact::{Code, Error};
use language::{Argument, Command, Statement};
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::copy::CopyInResponse;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use pgwire::messages::startup::{BackendKeyData, SecretKey};
use session::{BlockStatus, CopyIn, Executed, Notices, Outcome};

use super::extended::{Portal, PreparedStatements};
use super::reply::{Encoder, Preface, Wanted, copied, copy_out};
use super::rows::{Cursor, Formats, write_message};
use super::socket::{Received, Socket};
use super::{Result, Stop, violation};
use crate::audit::Entry;
use crate::backend;
use crate::conversation::Conversation;
use crate::server::{Server, shutting_down};

/// The settings that clients are told of without asking, at the start and whenever they change.
const REPORTED: [&str; 9] = [
    "application_name",
    "client_encoding",
    "DateStyle",
    "integer_datetimes",
    "IntervalStyle",
    "server_encoding",
    "server_version",
    "standard_conforming_strings",
    "TimeZone",
];

/// A client that speaks PostgreSQL's protocol, and has signed in.
pub struct Connection {
    pub(super) socket: Socket,
    pub(super) conversation: Conversation,
    pub(super) prepared: PreparedStatements,
    pub(super) portals: HashMap<String, Portal>,
    server: Arc<Server>,
    notices: Notices,
    reported: [Option<String>; REPORTED.len()],
    /// After an error in the extended protocol, messages are ignored until `Sync`.
    is_skipping: bool,
    /// Of the last query, if its rows are all written. It is logged once they are sent, so that they do not wait.
    answered: Option<Entry>,
}

/// A statement whose rows are yet to be sent.
pub(super) struct Running {
    pub cursor: Cursor,
    pub entry: Entry,
}

impl Connection {
    pub(super) fn new(server: Arc<Server>, mut socket: Socket, notices: Notices, conversation: Conversation) -> Self {
        let backend = &conversation.backend;
        socket.terminated = backend.terminated.clone();
        socket.canceller = backend.canceller.clone();
        socket.send(BackendKeyData::new(backend.pid, SecretKey::I32(backend.secret)));
        Connection {
            socket,
            conversation,
            prepared: PreparedStatements::default(),
            portals: HashMap::new(),
            server,
            notices,
            reported: Default::default(),
            is_skipping: false,
            answered: None,
        }
    }

    pub(super) async fn converse(mut self) {
        let Err(reason) = self.answer_all().await;
        self.socket.close(reason).await;
    }

    async fn answer_all(&mut self) -> Result<std::convert::Infallible> {
        self.ready().await?;
        let mut is_idle = true;
        loop {
            if is_idle {
                self.conversation.expect_statement();
                self.await_request().await?;
            }
            let received = self.socket.receive(&self.server).await?;
            let ends_exchange = matches!(
                received,
                Received::Request(Request::Query(_) | Request::Sync(_))
                    | Received::Refused { is_simple_query: true, .. }
            );
            // psycopg sends one after a pipeline's `Sync`. It begins nothing.
            let is_flush = matches!(received, Received::Request(Request::Flush(_)));
            match received {
                Received::Request(Request::Terminate(_)) => return Err(Stop::Gone),
                // The rest of a load that has failed.
                Received::Request(Request::CopyData(_) | Request::CopyDone(_) | Request::CopyFail(_)) => continue,
                Received::Request(Request::Sync(_)) => {}
                _ if self.is_skipping => continue,
                Received::Request(request) => {
                    let answered = scheduler::fail_on_panic(self.answer(request)).await;
                    self.socket.forget_message();
                    if answered.is_err() || !self.socket.has_next_step() {
                        self.prepared.forget_large_tree();
                    }
                    match answered {
                        Err(Stop::Failed(error)) => self.fail(&error).await?,
                        other => other?,
                    }
                }
                Received::Refused { error, .. } => self.fail(&error).await?,
            }
            is_idle = ends_exchange || (is_idle && is_flush);
            if ends_exchange {
                if let Err(error) = self.socket.attend(self.conversation.end_implicit_block()).await? {
                    self.fail(&error).await?;
                }
                self.ready().await?;
            } else if self.socket.is_full() {
                self.socket.flush().await?;
            }
            if self.socket.output.is_empty() {
                self.answered = None;
            }
        }
    }

    async fn await_request(&mut self) -> Result<()> {
        let readable = self.server.draining.run_until_cancelled(self.socket.readable());
        let readable = match self.conversation.session.idle_timeout() {
            None => readable.await,
            Some(timeout) => tokio::time::timeout(timeout, readable).await.map_err(|_| {
                let message = "terminating connection due to idle-in-transaction timeout";
                Stop::Fatal(Error::new(Code::new(b"25P03"), message))
            })?,
        };
        readable.ok_or_else(|| Stop::Fatal(shutting_down()))?
    }

    async fn answer(&mut self, request: Request) -> Result<()> {
        match request {
            Request::Query(query) => self.query(&query.query).await,
            Request::Parse(parse) => self.parse(parse).await,
            Request::Bind(bind) => self.bind(bind).await,
            Request::Describe(describe) => self.describe(describe).await,
            Request::Execute(execute) => self.execute(execute).await,
            Request::Close(close) => self.close(close),
            Request::Flush(_) => self.socket.flush().await,
            _ => Err(Stop::Fatal(violation("unexpected message"))),
        }
    }

    async fn fail(&mut self, error: &Error) -> Result<()> {
        // Any other error says that nothing was written.
        let may_have_written = [Code::OUTCOME_UNKNOWN, Code::PURGED_IN_PART].contains(&error.code);
        if self.socket.terminated.is_cancelled() && !may_have_written {
            let reason = if error.code == backend::TERMINATED { error.clone() } else { backend::terminated() };
            return Err(Stop::Fatal(reason));
        }
        self.conversation.session.fail();
        self.is_skipping = true;
        self.socket.send_error(error);
        // A client that is still sending may not ask for a flush until it has heard of the error. The output may hold a long
        // row of the statement that failed, which only the end of the connection could take back.
        match self.conversation.session.memory().keep(self.socket.output.capacity()) {
            Ok(_kept) => self.socket.flush().await,
            Err(_) => self.socket.flush_unless_stalled().await,
        }
    }

    async fn ready(&mut self) -> Result<()> {
        self.is_skipping = false;
        self.socket.forget_message();
        let status = match self.conversation.session.block_status() {
            BlockStatus::Idle => TransactionStatus::Idle,
            BlockStatus::Open => TransactionStatus::Transaction,
            BlockStatus::Failed => TransactionStatus::Error,
        };
        self.close_ended_portals();
        if status == TransactionStatus::Idle {
            self.portals.retain(|_, portal| portal.is_held);
        }
        self.report_settings();
        self.socket.send(ReadyForQuery::new(status));
        self.socket.flush().await
    }

    fn report_settings(&mut self) {
        for (name, reported) in REPORTED.iter().zip(&mut self.reported) {
            let value = self.conversation.session.setting(name).expect("every reported setting exists");
            if reported.as_ref() != Some(&value) {
                write_message(b'S', &mut self.socket.output, |out| {
                    out.extend([name, "\0", &value.replace('\0', ""), "\0"].concat().bytes())
                });
                *reported = Some(value);
            }
        }
    }

    async fn query(&mut self, text: &str) -> Result<()> {
        let parsed = self.socket.attend(self.conversation.parse(text)).await??;
        if parsed.statements.is_empty() {
            self.socket.send(EmptyQueryResponse::new());
        }
        let is_script = parsed.statements.len() > 1;
        let mut running = None;
        for statement in &parsed.statements {
            self.fetch_all(running).await?;
            if is_script {
                self.conversation.session.begin_implicit_block();
            }
            running = self.start(statement, &[], Wanted::all(&Formats::default(), Preface::Columns)).await?;
        }
        // The client may take any time over the last rows, and others can have the room meanwhile.
        drop(parsed);
        self.fetch_all(running).await?;
        Ok(())
    }

    async fn fetch_all(&mut self, running: Option<Running>) -> Result<()> {
        let Some(running) = running else { return Ok(()) };
        self.fetch(running, &Formats::default(), u64::MAX).await.map(drop)
    }

    /// Runs a statement to its end or, if it returns rows and does not commit, up to them.
    pub(super) async fn start(
        &mut self,
        statement: &Statement,
        arguments: &[Argument],
        wanted: Wanted<'_>,
    ) -> Result<Option<Running>> {
        self.answered = None;
        let Command::Cursor(command) = &statement.command else {
            return self.start_in_session(statement, arguments, wanted).await;
        };
        Box::pin(self.use_cursor((statement, command), arguments, wanted)).await.map(|()| None)
    }

    /// The same for one that is not about a cursor.
    pub(super) async fn start_in_session(
        &mut self,
        statement: &Statement,
        arguments: &[Argument],
        wanted: Wanted<'_>,
    ) -> Result<Option<Running>> {
        let mut entry = self.conversation.record(statement);
        let started = async {
            let encoder = Encoder { wanted, dates: self.conversation.session.dates() };
            let executing = self.conversation.execute(&encoder, &entry, statement, arguments, &self.notices);
            let (outcome, types) = match self.socket.attend(executing).await?? {
                (Executed::Open(outcome), types) => (outcome, types),
                (Executed::Committed(reply), _) => {
                    return reply.deliver(&mut self.socket, &entry).await.map(Started::Answered);
                }
            };
            wanted.introduce(&outcome, &types, &mut self.socket)?;
            match outcome {
                Outcome::Rows(rows) => Ok(Started::Rows(Cursor::new(rows, types))),
                Outcome::Done(tag) => {
                    self.deallocate(&statement.command)?;
                    Ok(Started::Done(tag, 0))
                }
                Outcome::CopyIn(copy) => self.copy_in(*copy).await.map(Started::copied),
                Outcome::CopyOut(copy) => copy_out(copy, &mut self.socket).await.map(Started::copied),
            }
        };
        let started = entry.cover(started).await;
        self.close_ended_portals();
        match started {
            Ok(Started::Rows(cursor)) => Ok(Some(Running { cursor, entry })),
            Ok(Started::Done(tag, rows)) => {
                entry.end(Ok(rows));
                self.socket.send(CommandComplete::new(tag));
                Ok(None)
            }
            Ok(Started::Answered(rows)) => {
                entry.end(Ok(rows));
                Ok(None)
            }
            Err(stop) => Err(stopped(entry, stop)),
        }
    }

    /// Sends at most `limit` rows, and gives the statement back if it may have more.
    pub(super) async fn fetch(&mut self, running: Running, formats: &Formats, limit: u64) -> Result<Option<Running>> {
        let Running { mut cursor, mut entry } = running;
        self.conversation.backend.canceller.aim_at(&entry.account);
        match entry.cover(cursor.send(&mut self.socket, Some(formats), self.conversation.session.dates(), limit)).await
        {
            Ok(Some(tag)) => {
                entry.end(Ok(cursor.sent));
                self.answered = Some(entry);
                self.socket.send(CommandComplete::new(tag));
                Ok(None)
            }
            Ok(None) => Ok(Some(Running { cursor, entry })),
            Err(stop) => Err(stopped(entry, stop)),
        }
    }

    /// Prepared statements belong to the protocol, so the engine leaves these commands to it.
    fn deallocate(&mut self, command: &Command) -> exact::Result<()> {
        match command {
            Command::Deallocate(Some(name)) => {
                self.prepared.get(name)?;
                self.prepared.remove(name);
            }
            Command::Deallocate(None) => self.prepared = Default::default(),
            Command::Discard { all: true, .. } => (self.prepared, self.portals) = Default::default(),
            _ => {}
        }
        Ok(())
    }

    async fn copy_in(&mut self, mut copy: CopyIn) -> Result<u64> {
        let formats = vec![copy.is_binary.into(); copy.columns];
        self.socket.send(CopyInResponse::new(copy.is_binary.into(), copy.columns as i16, formats));
        self.socket.flush().await?;
        loop {
            match self.socket.receive(&self.server).await? {
                Received::Request(Request::CopyData(data)) => self.socket.attend(copy.write(data.data)).await??,
                Received::Request(Request::CopyDone(_)) => return Ok(self.socket.attend(copy.finish()).await??),
                Received::Request(Request::CopyFail(fail)) => {
                    return Err(Error::new(Code::CANCELED, format!("COPY from stdin failed: {}", fail.message)).into());
                }
                // Clients of the extended protocol send these before they know that the statement is a load.
                Received::Request(Request::Flush(_) | Request::Sync(_)) => {}
                _ => return Err(Stop::Fatal(violation("unexpected message during COPY from stdin"))),
            }
        }
    }
}

enum Started {
    Rows(Cursor),
    /// With the command tag, and the count of rows for the log.
    Done(String, u64),
    /// It has committed, and its reply with so many rows is on its way.
    Answered(u64),
}

impl Started {
    fn copied(rows: u64) -> Started {
        Started::Done(copied(rows), rows)
    }
}

pub(super) fn stopped(mut entry: Entry, stop: Stop) -> Stop {
    if let Stop::Failed(error) | Stop::Fatal(error) = &stop {
        entry.end(Err(error));
    }
    stop
}
