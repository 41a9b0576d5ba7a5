//! What each command writes, which decides who may send it and when.

use exact::{Code, Error};
use language::Command;

/// What a command changes of what is stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Writes {
    Nothing,
    /// As part of its transaction.
    Tables,
    /// Captures, scenarios or users. Such a command commits by itself, and so cannot be part of a block.
    Alone,
}

impl Writes {
    pub fn of(command: &Command) -> Writes {
        match command {
            Command::CreateTable(_)
            | Command::DropTables { .. }
            | Command::CopyFrom(_)
            | Command::Insert(_)
            | Command::Change(_)
            | Command::CreateTableAs(_)
            | Command::AlterTable(_)
            | Command::Truncate(_) => Writes::Tables,
            Command::CreateCapture(create) if create.explain => Writes::Nothing,
            Command::CreateCapture(_)
            | Command::RefreshCapture(_)
            | Command::AlterCapture(_)
            | Command::DropCaptures { .. }
            | Command::CreateScenario(_)
            | Command::DropScenarios { .. }
            | Command::User(_) => Writes::Alone,
            _ => Writes::Nothing,
        }
    }
}

/// Whether the command adds rows to this table without reading it.
pub(crate) fn only_appends_to(command: &Command, table: &str) -> bool {
    match command {
        Command::Insert(_) | Command::CopyFrom(_) => true,
        Command::Change(step) => step.is_insert() && step.target.text == table && !step.relations().contains(table),
        _ => false,
    }
}

/// The error for a user who may not send this write.
pub(crate) fn not_permitted(command: &Command) -> Error {
    let statement = if let Command::Change(step) = command { step.text.as_str() } else { "…" };
    Error::new(Code::NOT_PERMITTED, "only an administrator can create, change or drop a table")
        .with_hint(format!("To see what a change would do, ask: WHAT IF ({statement}) SELECT * FROM <capture>"))
}
