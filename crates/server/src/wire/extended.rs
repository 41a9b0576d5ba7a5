//! The extended protocol: prepared statements, parameters and portals.
//!
//! Most drivers send `Parse`, `Bind`, `Describe` and `Execute` together, for every statement. Answering each on its own
//! would check the statement three times, so it is checked only when the answer needs it: an unnamed statement is not
//! checked until it runs, and a `Describe` with its `Execute` right behind it is answered from the outcome.
//!
//! All that comes before one `Sync` is one transaction, and a portal's rows are those of the moment of its `Bind`. Neither
//! costs anything when the next messages have arrived and show that nothing can come between.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use exact::{Code, Dates, Error, Type, ZoneRules};
use language::{Argument, Command, CursorCommand, Field, Statement, with_literals_as_stored};
use pgwire::messages::data::NoData;
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete, PortalSuspended,
    TARGET_TYPE_BYTE_PORTAL, TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse};
use scheduler::{Kept, Suspended};
use session::{Description, Moment, Session};

use super::connection::{Connection, Running};
use super::parameters::{Parameter, arguments, declared_type};
use super::reply::{Preface, Wanted};
use super::rows::{Cursor, Formats, write_description, write_message};
use super::{Result, violation};
use crate::audit::Entry;
use crate::conversation::{Described, Parsed};
use crate::limits::{self, PARAMETERS_BYTES_SMALL, PORTALS_MAX, PREPARED_BYTES_MAX, PREPARED_MAX};

/// About what a prepared statement keeps for each parameter.
const PARAMETER_BYTES: usize = 16;

/// Kept as text, since a connection may have thousands and a syntax tree is large.
pub struct Prepared {
    text: String,
    /// The settings at its `Parse`, under which a query's or a change's literals are always read.
    dates: Option<Dates>,
    /// Whether it has a scenario, each of whose statements gives the parameters types of its own.
    has_scenario: bool,
    /// As the client gave them, which is how it expects to hear them again.
    oids: Vec<u32>,
    declared: Vec<Option<Type>>,
    description: OnceLock<(Described, Kept)>,
    _kept: Kept,
}

/// A connection's, by name.
#[derive(Default)]
pub struct PreparedStatements {
    by_name: HashMap<String, Arc<Prepared>>,
    /// The tree of the statement that was used last, which is usually used next, and the settings that it is for.
    latest: Option<(Arc<Prepared>, Arc<Parsed>, Dates)>,
}

/// A prepared statement with its parameters' values.
pub struct Portal {
    prepared: Arc<Prepared>,
    arguments: Vec<Argument>,
    /// The time zones that those were read in.
    zones: ZoneRules,
    pub(super) formats: Formats,
    /// What an earlier `Describe` has left for `Execute` to send.
    preface: Preface,
    pub(super) state: State,
    /// Whether it is a cursor `WITH HOLD`.
    pub(super) is_held: bool,
    /// By the session's clock.
    opened_at: u64,
    _kept: Kept,
}

pub(super) enum State {
    /// With what it must see, if that may not be what the session sees when it runs.
    Bound(Option<Moment>),
    Suspended(Box<(Suspended<Cursor>, Entry)>),
    /// Its rows have all been sent.
    Done,
    /// It had no rows to send, or a `FETCH` has failed. It is not run a second time.
    Spent,
}

impl Prepared {
    fn declared_oid(&self, index: usize) -> Option<u32> {
        self.oids.get(index).copied().filter(|_| self.declared[index].is_some())
    }

    /// The type that a parameter was described with, which it keeps whatever has become of the columns beside it. Absent
    /// if nothing gave it one.
    fn inferred_oid(&self, index: usize) -> Option<u32> {
        let (described, _) = self.description.get().filter(|_| !self.has_scenario)?;
        described.description.inferred.contains(&index).then(|| described_oid(described, index))
    }
}

/// Whether PostgreSQL reads the command's literals when that is prepared, and not when it is run.
fn is_analysed_at_once(command: &Command) -> bool {
    matches!(command, Command::Insert(_) | Command::Change(_))
        || (command.what_if().is_some() && !matches!(command, Command::CopyTo(_)))
}

impl Portal {
    /// One for a cursor's rows, which is yet to be given them.
    pub(super) fn of_cursor(
        name: &str,
        cursor: &Cursor,
        formats: Formats,
        is_held: bool,
        session: &Session,
    ) -> exact::Result<Portal> {
        let description = Description { fields: Some(cursor.rows.fields.clone()), ..Description::default() };
        let kept = session.memory().keep(fields_bytes(&description))?;
        let described = Described { description, parameter_types: vec![], column_types: cursor.types.clone() };
        let prepared = Arc::new(Prepared {
            text: String::new(),
            dates: None,
            has_scenario: false,
            oids: vec![],
            declared: vec![],
            description: (described, kept).into(),
            _kept: session.memory().nothing(),
        });
        let (opened_at, _kept) = (session.clock(), session.memory().keep(name.len())?);
        let (preface, state) = (Preface::Nothing, State::Spent);
        Ok(Portal {
            prepared,
            arguments: vec![],
            zones: ZoneRules::default(),
            formats,
            preface,
            state,
            is_held,
            opened_at,
            _kept,
        })
    }
}

impl PreparedStatements {
    pub fn get(&self, name: &str) -> exact::Result<Arc<Prepared>> {
        let unknown = || Error::new(Code::new(b"26000"), format!("prepared statement \"{name}\" does not exist"));
        self.by_name.get(name).cloned().ok_or_else(unknown)
    }

    pub fn remove(&mut self, name: &str) {
        self.by_name.remove(name);
    }

    /// To be called before waiting for the client, so that others can have the room.
    pub fn forget_large_tree(&mut self) {
        self.latest.take_if(|(_, parsed, _)| !parsed.reservation.is_free());
    }

    fn insert(&mut self, name: String, prepared: Arc<Prepared>) -> exact::Result<()> {
        if !name.is_empty() {
            if self.by_name.contains_key(&name) {
                return Err(Error::new(Code::new(b"42P05"), format!("prepared statement \"{name}\" already exists")));
            }
            let named = self.by_name.iter().filter(|(name, _)| !name.is_empty());
            let bytes: usize = named.map(|(name, other)| name.len() + other.text.len()).sum();
            if self.by_name.len() >= PREPARED_MAX || bytes + name.len() + prepared.text.len() > PREPARED_BYTES_MAX {
                let limit = format!("{PREPARED_MAX} statements of {} MiB in all", PREPARED_BYTES_MAX >> 20);
                let error = limits::exceeded(format!("a connection can prepare at most {limit}"));
                return Err(error.with_hint("DEALLOCATE some, or leave the statement unnamed."));
            }
        }
        self.by_name.insert(name, prepared);
        Ok(())
    }
}

impl Connection {
    pub(super) async fn parse(&mut self, parse: Parse) -> Result<()> {
        let name = parse.name.unwrap_or_default();
        if name.is_empty() {
            self.prepared.remove("");
        }
        self.prepared.latest = None;
        let parsed = self.socket.attend(self.conversation.parse(&parse.query)).await??;
        if parsed.statements.len() > 1 {
            return Err(Error::new(Code::SYNTAX, "cannot insert multiple commands into a prepared statement").into());
        }
        let mut declared = parse.type_oids.iter().map(|&oid| declared_type(oid)).collect::<exact::Result<Vec<_>>>()?;
        let count = declared.len().max(parsed.statements.first().map_or(0, |statement| statement.placeholders));
        if count > usize::from(u16::MAX) {
            return Err(limits::exceeded(format!("a statement can have at most {} parameters", u16::MAX)).into());
        }
        declared.resize(count, None);
        let _kept =
            self.conversation.session.memory().keep(name.len() + parse.query.len() + count * PARAMETER_BYTES)?;
        let dates = self.conversation.session.dates();
        let prepared = Arc::new(Prepared {
            text: parse.query,
            dates: parsed.statements.iter().any(|it| is_analysed_at_once(&it.command)).then_some(dates),
            has_scenario: parsed.statements.iter().any(|it| it.command.what_if().is_some_and(Option::is_some)),
            oids: parse.type_oids,
            declared,
            description: OnceLock::new(),
            _kept,
        });
        self.prepared.latest = Some((prepared.clone(), Arc::new(parsed), dates));
        if !name.is_empty() {
            self.description(&prepared).await?;
        }
        self.prepared.insert(name, prepared)?;
        self.socket.send(ParseComplete::new());
        Ok(())
    }

    async fn tree(&mut self, prepared: &Arc<Prepared>) -> Result<Arc<Parsed>> {
        let dates = self.conversation.session.dates();
        let parsed = match self.prepared.latest.take().filter(|it| Arc::ptr_eq(&it.0, prepared) && it.2 == dates) {
            Some((_, parsed, _)) => parsed,
            None => {
                let mut text = None;
                if let Some(own) = prepared.dates.filter(|own| *own != dates) {
                    let tagging = async { with_literals_as_stored(&prepared.text, own, dates) };
                    text = Some(self.socket.attend(self.conversation.govern(tagging)).await??);
                }
                Arc::new(self.socket.attend(self.conversation.parse(text.as_ref().unwrap_or(&prepared.text))).await??)
            }
        };
        self.prepared.latest = Some((prepared.clone(), parsed.clone(), dates));
        Ok(parsed)
    }

    async fn description<'a>(&mut self, prepared: &'a Arc<Prepared>) -> Result<&'a Described> {
        if let Some((description, _)) = prepared.description.get() {
            return Ok(description);
        }
        let mut described = match self.tree(prepared).await?.statements.first() {
            Some(statement) => self.describe_statement(statement, &prepared.declared).await?,
            None => Described::default(),
        };
        let description = &mut described.description;
        description.shared.retain(|index, _| prepared.has_scenario && prepared.declared_oid(*index).is_none());
        for (index, widest) in &description.shared {
            description.parameters[*index] = *widest;
        }
        // A client may declare parameters that its statement does not use.
        let types = prepared.declared.iter().enumerate();
        let types = types.map(|(index, ty)| ty.or(description.parameters.get(index).copied()).unwrap_or(Type::Text));
        description.parameters = types.collect();
        let kept = self.conversation.session.memory().keep(fields_bytes(description))?;
        Ok(&prepared.description.get_or_init(|| (described, kept)).0)
    }

    async fn describe_statement(&mut self, statement: &Statement, declared: &[Option<Type>]) -> Result<Described> {
        match &statement.command {
            Command::Cursor(CursorCommand::Fetch { name, is_move: false, .. }) => {
                Box::pin(self.describe_cursor(name)).await
            }
            Command::Cursor(CursorCommand::Declare { query, .. }) => {
                let mut described = self.socket.attend(self.conversation.describe(query, declared)).await??;
                described.description.fields = None;
                Ok(described)
            }
            _ => Ok(self.socket.attend(self.conversation.describe(statement, declared)).await??),
        }
    }

    /// What a `FETCH` gives.
    pub(super) async fn describe_cursor(&mut self, name: &str) -> Result<Described> {
        let portal = self.portals.get(name).ok_or_else(|| unknown_portal(name))?;
        // It may be that of a `FETCH` from itself.
        if matches!(portal.state, State::Bound(_) | State::Spent) {
            return Err(cannot_be_run(name).into());
        }
        let prepared = portal.prepared.clone();
        self.description(&prepared).await.cloned()
    }

    pub(super) fn check_room_for_portal(&self, name: &str) -> Result<()> {
        if !name.is_empty() && self.portals.contains_key(name) {
            return Err(Error::new(Code::new(b"42P03"), format!("cursor \"{name}\" already exists")).into());
        }
        // The unnamed one always has room, since it is how the others are read and closed.
        if !name.is_empty() && self.portals.len() - usize::from(self.portals.contains_key("")) >= PORTALS_MAX {
            return Err(limits::exceeded(format!("a connection can have at most {PORTALS_MAX} open cursors")).into());
        }
        Ok(())
    }

    pub(super) async fn bind(&mut self, bind: Bind) -> Result<()> {
        let name = bind.portal_name.unwrap_or_default();
        let prepared = self.prepared.get(bind.statement_name.as_deref().unwrap_or_default())?;
        let given = bind.parameters.len();
        let needed = prepared.declared.len();
        if given != needed {
            return Err(violation(format!("bind message supplies {given} parameters, but {needed} are needed")).into());
        }
        self.check_room_for_portal(&name)?;
        let formats = Formats::new(bind.parameter_format_codes)?;
        formats.check_count(given)?;
        if name.is_empty() {
            self.portals.remove("");
        }
        let mut parameters = Vec::with_capacity(given);
        for (index, bytes) in bind.parameters.iter().enumerate() {
            let is_binary = formats.is_binary(index);
            let oid = match prepared.declared_oid(index) {
                None if is_binary && bytes.is_some() => described_oid(self.description(&prepared).await?, index),
                declared => declared.or_else(|| prepared.inferred_oid(index)).unwrap_or(0),
            };
            let is_shared =
                prepared.description.get().is_some_and(|(it, _)| it.description.shared.contains_key(&index));
            parameters.push(Parameter { bytes: bytes.as_deref(), is_binary, oid, is_shared });
        }
        let sent_bytes: usize = bind.parameters.iter().flatten().map(|bytes| bytes.len()).sum();
        let dates = self.conversation.session.dates();
        let read = || {
            let (read, zones) = ZoneRules::consulted_by(|| arguments(&parameters, dates));
            read.map(|read| (read, zones))
        };
        let ((arguments, values_bytes), zones) = match sent_bytes <= PARAMETERS_BYTES_SMALL {
            true => read()?,
            false => self.socket.attend(self.conversation.govern(async { read() })).await??,
        };
        let formats_bytes = size_of_val(&bind.result_column_format_codes[..]);
        let bytes = name.len() + values_bytes + given * size_of::<Argument>() + formats_bytes;
        let _kept = self.conversation.session.memory().keep(bytes)?;
        let formats = Formats::new(bind.result_column_format_codes)?;
        let mut moment = None;
        if !self.is_about_to_execute(&name)
            && let Some(statement) = self.tree(&prepared).await?.statements.first()
        {
            moment = self.socket.attend(self.conversation.moment(statement)).await??;
        }
        let state = State::Bound(moment);
        let opened_at = self.conversation.session.clock();
        self.portals.insert(
            name,
            Portal {
                prepared,
                arguments,
                zones,
                formats,
                preface: Preface::Nothing,
                state,
                is_held: false,
                opened_at,
                _kept,
            },
        );
        self.socket.send(BindComplete::new());
        Ok(())
    }

    /// Whether the `Execute` of this portal has arrived, and nothing is before it but for its `Describe`.
    fn is_about_to_execute(&self, portal: &str) -> bool {
        let names_it = |body: &[u8]| body.strip_prefix(portal.as_bytes()).is_some_and(|rest| rest.starts_with(b"\0"));
        let describes_it = |(tag, body): &(u8, &[u8])| *tag == b'D' && body.strip_prefix(b"P").is_some_and(names_it);
        let mut upcoming = self.socket.upcoming().peekable();
        upcoming.next_if(describes_it);
        upcoming.next().is_some_and(|(tag, body)| tag == b'E' && names_it(body))
    }

    /// Whether `Sync` has arrived, and nothing is before it that can fail: only `Flush`, and a proper `Close`.
    fn is_about_to_sync(&self) -> bool {
        let is_harmless = |message: &(u8, &[u8])| matches!(message, (b'H', []) | (b'C', [b'S' | b'P', .., 0]));
        self.socket.upcoming().find(|message| !is_harmless(message)).is_some_and(|(tag, _)| tag == b'S')
    }

    /// A portal ends with the block or the savepoint in which it was opened.
    pub(super) fn close_ended_portals(&mut self) {
        let ended = self.conversation.session.take_ended();
        self.portals.retain(|_, portal| ended.spares(portal.opened_at, portal.is_held));
    }

    pub(super) async fn describe(&mut self, describe: Describe) -> Result<()> {
        let name = describe.name.unwrap_or_default();
        let (prepared, formats) = match describe.target_type {
            TARGET_TYPE_BYTE_STATEMENT => {
                let prepared = self.prepared.get(&name)?;
                let description = self.description(&prepared).await?;
                write_message(b't', &mut self.socket.output, |out| {
                    out.extend((prepared.declared.len() as u16).to_be_bytes());
                    for index in 0..prepared.declared.len() {
                        let oid = prepared.declared_oid(index).unwrap_or_else(|| described_oid(description, index));
                        out.extend(oid.to_be_bytes());
                    }
                });
                (prepared, Formats::default())
            }
            TARGET_TYPE_BYTE_PORTAL => {
                let is_about_to_execute = self.is_about_to_execute(&name);
                let portal = self.portals.get_mut(&name).ok_or_else(|| unknown_portal(&name))?;
                if matches!(portal.state, State::Bound(_)) && is_about_to_execute {
                    portal.preface = Preface::ColumnsOrNoData;
                    return Ok(());
                }
                (portal.prepared.clone(), portal.formats.clone())
            }
            other => return Err(violation(format!("invalid DESCRIBE message subtype {other}")).into()),
        };
        let Described { description, column_types, .. } = self.description(&prepared).await?;
        match &description.fields {
            Some(fields) => write_description(fields, column_types, &formats, &mut self.socket.output)?,
            None => self.socket.send(NoData::new()),
        }
        Ok(())
    }

    pub(super) async fn execute(&mut self, execute: Execute) -> Result<()> {
        let name = execute.name.unwrap_or_default();
        let mut portal = self.portals.remove(&name).ok_or_else(|| unknown_portal(&name))?;
        let limit = if execute.max_rows > 0 { execute.max_rows as u64 } else { u64::MAX };
        let running = match std::mem::replace(&mut portal.state, State::Done) {
            State::Bound(moment) => {
                self.conversation.session.look_from(moment);
                self.conversation.session.zones_of_arguments = portal.zones.clone();
                let opened = self.open(&mut portal, limit).await;
                self.conversation.session.zones_of_arguments = ZoneRules::default();
                self.conversation.session.look_from(None);
                opened?
            }
            State::Suspended(suspended) => {
                self.conversation.session.check_not_failed()?;
                Some(self.resume(*suspended)?)
            }
            State::Spent => return Err(cannot_be_run(&name).into()),
            State::Done => {
                self.socket.send(CommandComplete::new("SELECT 0".to_owned()));
                None
            }
        };
        if let Some(running) = running
            && let Some(running) = self.fetch(running, &portal.formats, limit).await?
        {
            self.socket.send(PortalSuspended::new());
            portal.state = self.suspend(running);
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    /// The state of a portal whose client has all the rows that it asked for.
    pub(super) fn suspend(&self, Running { cursor, entry }: Running) -> State {
        self.conversation.rest(&entry);
        State::Suspended(Box::new((Suspended::new(&entry.account, cursor), entry)))
    }

    /// Fails if the statement has been stopped meanwhile.
    pub(super) fn resume(&self, (cursor, mut entry): (Suspended<Cursor>, Entry)) -> exact::Result<Running> {
        self.conversation.wake(&entry);
        Ok(Running { cursor: cursor.resume().inspect_err(|error| entry.end(Err(error)))?, entry })
    }

    async fn open(&mut self, portal: &mut Portal, limit: u64) -> Result<Option<Running>> {
        let parsed = self.tree(&portal.prepared).await?;
        let Some(statement) = parsed.statements.first() else {
            if portal.preface == Preface::ColumnsOrNoData {
                self.socket.send(NoData::new());
            }
            self.socket.send(EmptyQueryResponse::new());
            return Ok(None);
        };
        // A statement by itself is tried again after a conflict. A `Sync` in the midst of a load does not count.
        if !self.is_about_to_sync() || matches!(statement.command, Command::CopyFrom(_)) {
            self.conversation.session.begin_implicit_block();
        }
        let Portal { prepared, arguments, formats, preface, .. } = &*portal;
        let check =
            |fields: &[Field]| check_unchanged(prepared, fields).and_then(|()| formats.check_count(fields.len()));
        let wanted = Wanted { formats, preface: *preface, limit, check_columns: &check };
        let running = self.start(statement, arguments, wanted).await?;
        match running {
            Some(_) => self.prepared.forget_large_tree(),
            // Its one row has been sent, and a client whose limit that was will ask for more.
            None if matches!(statement.command, Command::Backup { .. }) => {}
            None => portal.state = State::Spent,
        }
        Ok(running)
    }

    pub(super) fn close(&mut self, close: Close) -> Result<()> {
        let name = close.name.unwrap_or_default();
        match close.target_type {
            TARGET_TYPE_BYTE_STATEMENT => self.prepared.remove(&name),
            TARGET_TYPE_BYTE_PORTAL => drop(self.portals.remove(&name)),
            other => return Err(violation(format!("invalid CLOSE message subtype {other}")).into()),
        }
        self.socket.send(CloseComplete::new());
        Ok(())
    }
}

pub(super) const RESULT_TYPE_CHANGED: &str = "cached plan must not change result type";

/// A table or a capture may have been replaced since its columns were described, and the client would misread the new ones.
fn check_unchanged(prepared: &Prepared, fields: &[Field]) -> exact::Result<()> {
    // A client that was told a precision and a scale may read by them.
    let is_same = |(told, now): (&Field, &Field)| match (told.declared_type(), now.ty) {
        _ if told.name != now.name => false,
        (Type::Decimal { precision: Some(most), scale }, Type::Decimal { precision, scale: same }) => {
            told.declared_type() == now.declared_type() || (scale == same && precision.is_some_and(|it| it <= most))
        }
        (Type::Decimal { precision: Some(_), .. }, _) => false,
        (told, now) => told.oid_and_size() == now.oid_and_size(),
    };
    match prepared.description.get().and_then(|(described, _)| described.description.fields.as_ref()) {
        Some(described) if described.len() != fields.len() || !described.iter().zip(fields).all(is_same) => {
            Err(Error::new(Code::UNSUPPORTED, RESULT_TYPE_CHANGED).with_hint("Prepare the statement again."))
        }
        _ => Ok(()),
    }
}

fn described_oid(Described { description, parameter_types, .. }: &Described, index: usize) -> u32 {
    if let Some(Some(ty)) = parameter_types.get(index) {
        return ty.oid();
    }
    description.parameters[index].oid_and_size().0
}

fn fields_bytes(description: &Description) -> usize {
    description.fields.iter().flatten().map(|field| size_of::<Field>() + field.name.len()).sum()
}

pub(super) fn cannot_be_run(name: &str) -> Error {
    Error::new(Code::new(b"55000"), format!("portal \"{name}\" cannot be run"))
}

pub(super) fn unknown_portal(name: &str) -> Error {
    Error::new(Code::new(b"34000"), format!("portal \"{name}\" does not exist"))
}
