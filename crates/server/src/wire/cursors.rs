//! `DECLARE`, `FETCH`, `MOVE` and `CLOSE`.
//!
//! A cursor is a portal that a statement has opened and suspended before its first row. So it has a portal's moment, limits and
//! timeouts, and goes only forwards.

use exact::{Code, Error};
use language::{Argument, CursorCommand, Statement};
use pgwire::messages::data::NoData;
use pgwire::messages::response::CommandComplete;
use session::BlockStatus;

use super::Result;
use super::connection::{Connection, Running, stopped};
use super::extended::{Portal, State, cannot_be_run, unknown_portal};
use super::reply::{Preface, Wanted};
use super::rows::{Formats, write_description};

impl Connection {
    /// Carries the command out, and sends all that comes of it.
    pub(super) async fn use_cursor(
        &mut self,
        (statement, command): (&Statement, &CursorCommand),
        arguments: &[Argument],
        Wanted { formats, preface, check_columns, .. }: Wanted<'_>,
    ) -> Result<()> {
        let mut entry = self.conversation.record(statement);
        let using = async {
            self.socket.attend(entry.cover(self.conversation.admit(&entry, statement))).await??;
            self.conversation.session.check_not_failed()?;
            if preface == Preface::ColumnsOrNoData && !matches!(command, CursorCommand::Fetch { is_move: false, .. }) {
                self.socket.send(NoData::new());
            }
            Ok(match command {
                CursorCommand::Declare { name, is_binary, is_held, query } => {
                    self.declare(name, query, arguments, *is_binary, *is_held).await?;
                    ("DECLARE CURSOR".to_owned(), 0)
                }
                CursorCommand::Fetch { name, count, is_move: true } => {
                    let rows = self.advance(name, None, count.unwrap_or(u64::MAX)).await?;
                    (format!("MOVE {rows}"), 0)
                }
                CursorCommand::Fetch { name, count, .. } => {
                    let portal = self.portals.get(name).ok_or_else(|| unknown_portal(name))?;
                    // Only the extended protocol asks for formats.
                    let formats = if preface == Preface::Columns { &portal.formats } else { formats }.clone();
                    let described = self.describe_cursor(name).await?;
                    let fields = described.description.fields.ok_or_else(|| cannot_be_run(name))?;
                    check_columns(&fields)?;
                    if preface != Preface::Nothing {
                        write_description(&fields, &described.column_types, &formats, &mut self.socket.output)?;
                    }
                    let rows = self.advance(name, Some(&formats), count.unwrap_or(u64::MAX)).await?;
                    (format!("FETCH {rows}"), rows)
                }
                CursorCommand::Close(Some(name)) => {
                    self.portals.remove(name).ok_or_else(|| unknown_portal(name))?;
                    ("CLOSE CURSOR".to_owned(), 0)
                }
                CursorCommand::Close(None) => {
                    self.portals.clear();
                    ("CLOSE CURSOR ALL".to_owned(), 0)
                }
            })
        };
        match using.await {
            Ok((tag, rows)) => {
                entry.end(Ok(rows));
                self.socket.send(CommandComplete::new(tag));
                Ok(())
            }
            Err(stop) => Err(stopped(entry, stop)),
        }
    }

    async fn declare(
        &mut self,
        name: &str,
        query: &Statement,
        arguments: &[Argument],
        is_binary: bool,
        is_held: bool,
    ) -> Result<()> {
        if !is_held && self.conversation.session.block_status() == BlockStatus::Idle {
            let error = Error::new(Code::new(b"25P01"), "DECLARE CURSOR can only be used in transaction blocks");
            return Err(error.with_hint("Send BEGIN first, or declare it WITH HOLD.").into());
        }
        self.check_room_for_portal(name)?;
        let moment = self.socket.attend(self.conversation.moment(query)).await??;
        self.conversation.session.look_from(moment);
        self.conversation.session.is_opening_held_cursor = is_held;
        let started = self.start_in_session(query, arguments, Wanted::all(&Formats::default(), Preface::Nothing)).await;
        self.conversation.session.look_from(None);
        self.conversation.session.is_opening_held_cursor = false;
        let mut running = started?.expect("a cursor's statement has rows");
        // It is no failure to be closed before the last row.
        running.entry.end(Ok(0));
        let formats = Formats::new(vec![is_binary.into()])?;
        let mut portal = Portal::of_cursor(name, &running.cursor, formats, is_held, &self.conversation.session)?;
        portal.state = self.suspend(running);
        self.portals.insert(name.to_owned(), portal);
        Ok(())
    }

    /// Sends at most `limit` rows or, without formats, skips them. Gives their count.
    async fn advance(&mut self, name: &str, formats: Option<&Formats>, limit: u64) -> Result<u64> {
        let state = &mut self.portals.get_mut(name).ok_or_else(|| unknown_portal(name))?.state;
        match state {
            State::Done => return Ok(0),
            State::Bound(_) => return Err(cannot_be_run(name).into()),
            _ => {}
        }
        // It stays spent if anything fails, and so cannot seem to have come to its end.
        let State::Suspended(suspended) = std::mem::replace(state, State::Spent) else {
            return Err(cannot_be_run(name).into());
        };
        let Running { mut cursor, mut entry } = self.resume(*suspended)?;
        self.conversation.backend.canceller.aim_at(&entry.account);
        let before = cursor.sent;
        let has_ended =
            match entry.cover(cursor.send(&mut self.socket, formats, self.conversation.session.dates(), limit)).await {
                Ok(tag) => tag.is_some(),
                Err(stop) => return Err(stopped(entry, stop)),
            };
        entry.end(Ok(cursor.sent));
        let rows = cursor.sent - before;
        let state = if has_ended { State::Done } else { self.suspend(Running { cursor, entry }) };
        self.portals.get_mut(name).expect("it was found above").state = state;
        Ok(rows)
    }
}
