//! `DECLARE`, `FETCH`, `MOVE` and `CLOSE`. A cursor is a portal that has been opened by a statement, and goes only forwards.

use std::time::Duration;

use exact::{Code, Error};
use language::{Argument, CursorCommand, Statement};
use pgwire::messages::data::NoData;
use pgwire::messages::response::CommandComplete;
use session::BlockStatus;

use super::Result;
use super::connection::{Connection, Preface, Running, stopped};
use super::extended::{Portal, unknown_portal};
use super::rows::{Formats, write_description};

/// How often a connection that has cursors open looks whether they are in the way.
pub(super) const SWEEP_PERIOD: Duration = Duration::from_secs(5);
/// A cursor that holds less is never in the way.
const HELD_BYTES_SMALL: usize = 1 << 20;

/// How long a portal lasts.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lifetime {
    Transaction,
    /// It is `WITH HOLD`, and its transaction has yet to commit.
    SessionIfCommitted,
    Session,
}

impl Connection {
    /// To be called when a transaction has ended.
    pub(super) fn close_cursors(&mut self, is_committed: bool) {
        self.portals.retain(|_, portal| {
            if is_committed && portal.lifetime == Lifetime::SessionIfCommitted {
                portal.lifetime = Lifetime::Session;
            }
            portal.lifetime == Lifetime::Session
        });
    }

    /// Takes their rows from the cursors that hold many and are not being read, if other statements need the memory.
    pub(super) fn sweep_cursors(&mut self) {
        if self.portals.is_empty() || !self.server.engine.is_short_of_memory_for_results() {
            return;
        }
        for Running { cursor, entry } in self.portals.values_mut().filter_map(Portal::running) {
            if entry.account.bytes() > HELD_BYTES_SMALL && cursor.read_at.elapsed() >= SWEEP_PERIOD {
                let error = Error::new(Code::OUT_OF_MEMORY, "the cursor was not being read, and its memory was needed");
                cursor.give_up(error.with_hint("Fetch without pauses, or put the rows into a table."));
            }
        }
    }

    /// Carries the command out, and sends all that comes of it.
    pub(super) async fn use_cursor(
        &mut self,
        statement: &Statement,
        command: &CursorCommand,
        arguments: &[Argument],
        formats: &Formats,
        preface: Preface,
    ) -> Result<()> {
        self.conversation.session.admit(&statement.command)?;
        if preface == Preface::ColumnsOrNoData && !matches!(command, CursorCommand::Fetch { is_move: false, .. }) {
            self.socket.send(NoData::new());
        }
        let tag = match command {
            CursorCommand::Declare { name, is_binary, is_held, query } => {
                if !is_held && self.conversation.session.block_status() == BlockStatus::Idle {
                    let message = "DECLARE CURSOR can only be used in transaction blocks";
                    return Err(Error::new(Code::new(b"25P01"), message).into());
                }
                self.check_room_for_portal(name)?;
                let running = self.start_in_session(query, arguments, &Formats::default(), Preface::Nothing).await?;
                let running = running.expect("a cursor's statement has rows");
                // Its client may now take any time.
                running.entry.account.clear_timeout();
                let formats = Formats::new(vec![(*is_binary).into()])?;
                let lifetime = if *is_held { Lifetime::SessionIfCommitted } else { Lifetime::Transaction };
                self.portals.insert(name.clone(), Portal::of_cursor(running, formats, lifetime));
                "DECLARE CURSOR".to_owned()
            }
            CursorCommand::Fetch { name, count, is_move } => {
                let mut portal = self.portals.remove(name).ok_or_else(|| unknown_portal(name))?;
                // Only the extended protocol asks for formats.
                let formats = if preface == Preface::Columns { portal.formats.clone() } else { formats.clone() };
                let running =
                    portal.running().ok_or_else(|| Error::unsupported("FETCH from a portal that is not suspended"))?;
                if preface != Preface::Nothing && !is_move {
                    write_description(&running.cursor.columns(), &formats, &mut self.socket.output)?;
                }
                let rows = self.advance(running, (!is_move).then_some(&formats), count.unwrap_or(u64::MAX)).await?;
                self.portals.insert(name.clone(), portal);
                format!("{} {rows}", if *is_move { "MOVE" } else { "FETCH" })
            }
            CursorCommand::Close(Some(name)) => {
                self.portals.remove(name).ok_or_else(|| unknown_portal(name))?;
                "CLOSE CURSOR".to_owned()
            }
            CursorCommand::Close(None) => {
                self.portals.clear();
                "CLOSE CURSOR ALL".to_owned()
            }
        };
        self.socket.send(CommandComplete::new(tag));
        Ok(())
    }

    /// Sends at most `limit` rows or, without formats, skips them. Gives their count.
    async fn advance(&mut self, running: &mut Running, formats: Option<&Formats>, limit: u64) -> Result<u64> {
        let Running { cursor, entry } = running;
        self.conversation.resume(entry);
        let before = cursor.sent;
        let advancing = async {
            entry.reads.check_rights().await?;
            cursor.send(&mut self.socket, formats, limit).await
        };
        let advanced = entry.cover(advancing).await;
        entry.account.clear_timeout();
        entry.end(Ok(cursor.sent));
        advanced.map(|_| cursor.sent - before).map_err(|stop| stopped(entry, stop))
    }
}
