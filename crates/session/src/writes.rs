//! What each command writes, which decides who may send it and when.

use language::{Command, DropNames, Kind};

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
            | Command::CreateExternalTable(_)
            | Command::CreateView(_)
            | Command::CreateSchema { .. }
            | Command::Drop(DropNames { kind: Kind::Table | Kind::View | Kind::Schema, .. })
            | Command::CopyFrom(_)
            | Command::Insert(_)
            | Command::Change(_)
            | Command::CreateTableAs(_)
            | Command::AlterTable(_)
            | Command::Annotate(_)
            | Command::Truncate(_) => Writes::Tables,
            Command::CreateCapture(create) if create.explain => Writes::Nothing,
            Command::CreateCapture(_)
            | Command::RefreshCapture(_)
            | Command::Purge(_)
            | Command::Restore { .. }
            | Command::SetShards(_)
            | Command::AlterCapture(_)
            | Command::CreateScenario(_)
            | Command::Drop(_)
            | Command::Membership(_)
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
