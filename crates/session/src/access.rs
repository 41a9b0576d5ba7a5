//! What each command writes, which decides who may send it and when.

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
