//! The extended protocol: prepared statements, parameters and portals.
//!
//! Most drivers send `Parse`, `Bind`, `Describe` and `Execute` together, for every statement. Answering each on its own
//! would check the statement three times, so it is checked only when the answer needs it: an unnamed statement is not
//! checked until it runs, and a `Describe` with its `Execute` right behind it is answered from the outcome.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use exact::{Code, Error, Type};
use language::{Argument, Command, CursorCommand, Field, Statement};
use pgwire::messages::data::NoData;
use pgwire::messages::extendedquery::{
    Bind, BindComplete, Close, CloseComplete, Describe, Execute, Parse, ParseComplete, PortalSuspended,
    TARGET_TYPE_BYTE_PORTAL, TARGET_TYPE_BYTE_STATEMENT,
};
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse};

use super::connection::{Connection, Preface, Running};
use super::cursors::Lifetime;
use super::rows::{Formats, write_description, write_message};
use super::types::{argument, declared_type};
use super::{Result, violation};
use crate::conversation::{Described, Parsed};
use crate::limits::{self, PORTALS_MAX, PREPARED_BYTES_MAX, PREPARED_MAX};
use crate::pg_catalog::PgType;

/// Kept as text, since a connection may have thousands and a syntax tree is large.
#[derive(Default)]
pub struct Prepared {
    text: String,
    /// As the client gave them, which is how it expects to hear them again.
    oids: Vec<u32>,
    declared: Vec<Option<Type>>,
    description: OnceLock<Described>,
}

/// A connection's, by name.
#[derive(Default)]
pub struct PreparedStatements {
    by_name: HashMap<String, Arc<Prepared>>,
    /// The tree of the statement that was used last, which is usually used next.
    latest: Option<(Arc<Prepared>, Arc<Parsed>)>,
}

/// A prepared statement with its parameters' values.
pub struct Portal {
    prepared: Arc<Prepared>,
    arguments: Vec<Argument>,
    pub formats: Formats,
    pub lifetime: Lifetime,
    /// What an earlier `Describe` has left for `Execute` to send.
    preface: Preface,
    state: State,
}

enum State {
    Bound,
    Suspended(Box<Running>),
    Done,
}

impl Prepared {
    fn is_typed_by_client(&self, parameter: usize) -> bool {
        let is_array = |oid: &u32| PgType::with_oid(*oid).is_some_and(|ty| ty.member().is_some());
        self.declared[parameter].is_some() || self.oids.get(parameter).is_some_and(is_array)
    }
}

impl Portal {
    /// What `DECLARE` makes.
    pub(super) fn of_cursor(running: Running, formats: Formats, lifetime: Lifetime) -> Portal {
        let state = State::Suspended(Box::new(running));
        Portal { prepared: Arc::default(), arguments: vec![], formats, lifetime, preface: Preface::Nothing, state }
    }

    /// Absent before it has been run, and after its last row.
    pub(super) fn running(&mut self) -> Option<&mut Running> {
        if let State::Suspended(running) = &mut self.state { Some(running) } else { None }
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
        self.latest.take_if(|(_, parsed)| !parsed.reservation.is_free());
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
        let prepared =
            Arc::new(Prepared { text: parse.query, oids: parse.type_oids, declared, description: OnceLock::new() });
        self.prepared.latest = Some((prepared.clone(), Arc::new(parsed)));
        if !name.is_empty() {
            self.description(&prepared).await?;
        }
        self.prepared.insert(name, prepared)?;
        self.socket.send(ParseComplete::new());
        Ok(())
    }

    async fn tree(&mut self, prepared: &Arc<Prepared>) -> Result<Arc<Parsed>> {
        let parsed = match self.prepared.latest.take().filter(|(latest, _)| Arc::ptr_eq(latest, prepared)) {
            Some((_, parsed)) => parsed,
            None => Arc::new(self.socket.attend(self.conversation.parse(&prepared.text)).await??),
        };
        self.prepared.latest = Some((prepared.clone(), parsed.clone()));
        Ok(parsed)
    }

    async fn description<'a>(&mut self, prepared: &'a Arc<Prepared>) -> Result<&'a Described> {
        if let Some(description) = prepared.description.get() {
            return Ok(description);
        }
        let mut description = match self.tree(prepared).await?.statements.first() {
            Some(Statement { command: Command::Cursor(CursorCommand::Fetch { name, is_move: false, .. }), .. }) => {
                let running =
                    self.portals.get_mut(name).and_then(Portal::running).ok_or_else(|| unknown_portal(name))?;
                Described { parameters: vec![], columns: Some(running.cursor.columns()) }
            }
            Some(statement) => self.socket.attend(self.conversation.describe(statement, &prepared.declared)).await??,
            None => Described::default(),
        };
        // A client may declare parameters that its statement does not use.
        description.parameters.resize(prepared.declared.len(), PgType::of(Type::Text));
        Ok(prepared.description.get_or_init(|| description))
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
        let mut arguments = Vec::with_capacity(given);
        for (index, bytes) in bind.parameters.iter().enumerate() {
            let binary_oid = match prepared.oids.get(index) {
                _ if !formats.is_binary(index) || bytes.is_none() => None,
                Some(oid) if prepared.is_typed_by_client(index) => Some(*oid),
                _ => Some(self.description(&prepared).await?.parameters[index].oid()),
            };
            arguments.push(argument(bytes.as_deref(), binary_oid, prepared.declared[index])?);
        }
        let formats = Formats::new(bind.result_column_format_codes)?;
        let portal = Portal {
            prepared,
            arguments,
            formats,
            preface: Preface::Nothing,
            state: State::Bound,
            lifetime: Lifetime::Transaction,
        };
        self.portals.insert(name, portal);
        self.socket.send(BindComplete::new());
        Ok(())
    }

    pub(super) fn check_room_for_portal(&self, name: &str) -> exact::Result<()> {
        if !name.is_empty() && self.portals.contains_key(name) {
            Err(Error::new(Code::new(b"42P03"), format!("cursor \"{name}\" already exists")))
        } else if self.portals.len() >= PORTALS_MAX {
            Err(limits::exceeded(format!("a connection can have at most {PORTALS_MAX} open cursors")))
        } else {
            Ok(())
        }
    }

    pub(super) async fn describe(&mut self, describe: Describe) -> Result<()> {
        let name = describe.name.unwrap_or_default();
        let (prepared, formats) = match describe.target_type {
            TARGET_TYPE_BYTE_STATEMENT => {
                let prepared = self.prepared.get(&name)?;
                let types = &self.description(&prepared).await?.parameters;
                write_message(b't', &mut self.socket.output, |out| {
                    out.extend((types.len() as u16).to_be_bytes());
                    for (index, ty) in types.iter().enumerate() {
                        let oid = if prepared.is_typed_by_client(index) { prepared.oids[index] } else { ty.oid() };
                        out.extend(oid.to_be_bytes());
                    }
                });
                (prepared, Formats::default())
            }
            TARGET_TYPE_BYTE_PORTAL => {
                let portal = self.portals.get_mut(&name).ok_or_else(|| unknown_portal(&name))?;
                if matches!(portal.state, State::Bound) && self.socket.is_about_to_execute(&name) {
                    portal.preface = Preface::ColumnsOrNoData;
                    return Ok(());
                } else if let State::Suspended(running) = &portal.state {
                    return Ok(write_description(&running.cursor.columns(), &portal.formats, &mut self.socket.output)?);
                }
                (portal.prepared.clone(), portal.formats.clone())
            }
            other => return Err(violation(format!("invalid DESCRIBE message subtype {other}")).into()),
        };
        match &self.description(&prepared).await?.columns {
            Some(columns) => write_description(columns, &formats, &mut self.socket.output)?,
            None => self.socket.send(NoData::new()),
        }
        Ok(())
    }

    pub(super) async fn execute(&mut self, execute: Execute) -> Result<()> {
        let name = execute.name.unwrap_or_default();
        let mut portal = self.portals.remove(&name).ok_or_else(|| unknown_portal(&name))?;
        let running = match std::mem::replace(&mut portal.state, State::Done) {
            State::Bound => self.open(&mut portal).await?,
            State::Suspended(running) => Some(*running),
            State::Done => {
                self.socket.send(CommandComplete::new("SELECT 0".to_owned()));
                None
            }
        };
        let limit = if execute.max_rows > 0 { execute.max_rows as u64 } else { u64::MAX };
        if let Some(running) = running
            && let Some(running) = self.fetch(running, &portal.formats, limit).await?
        {
            self.socket.send(PortalSuspended::new());
            portal.state = State::Suspended(Box::new(running));
        }
        self.portals.insert(name, portal);
        Ok(())
    }

    async fn open(&mut self, portal: &mut Portal) -> Result<Option<Running>> {
        let parsed = self.tree(&portal.prepared).await?;
        let Some(statement) = parsed.statements.first() else {
            if portal.preface == Preface::ColumnsOrNoData {
                self.socket.send(NoData::new());
            }
            self.socket.send(EmptyQueryResponse::new());
            return Ok(None);
        };
        // As in PostgreSQL, all up to `Sync` is one transaction. A statement that is alone has one of its own anyway.
        if !self.socket.is_about_to_sync() {
            self.conversation.session.begin_implicit_block_for(&statement.command);
        }
        let running = self.start(statement, &portal.arguments, &portal.formats, portal.preface).await?;
        if let Some(running) = &running {
            portal.formats.check_count(running.cursor.rows.fields.len())?;
            check_unchanged(&portal.prepared, &running.cursor.rows.fields)?;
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

/// A capture may have been replaced since its columns were described, and the client would misread the new ones.
fn check_unchanged(prepared: &Prepared, fields: &[Field]) -> exact::Result<()> {
    let oid = |field: &Field| field.ty.oid_and_size().0;
    match prepared.description.get().and_then(|description| description.columns.as_ref()) {
        Some(described) if !described.fields.iter().map(oid).eq(fields.iter().map(oid)) => {
            Err(Error::new(Code::UNSUPPORTED, "cached plan must not change result type")
                .with_hint("Prepare the statement again."))
        }
        _ => Ok(()),
    }
}

pub(super) fn unknown_portal(name: &str) -> Error {
    Error::new(Code::new(b"34000"), format!("cursor \"{name}\" does not exist"))
}
