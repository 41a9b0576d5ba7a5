//! What each command writes, which decides when it may be sent.

use std::collections::BTreeSet;

use exact::{Code, Error, Result};
use language::{Command, CopyFrom, DropNames, Insert, Kind, Name, is_temporary};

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
            | Command::CreateFunction(_)
            | Command::CreateSchema { .. }
            | Command::Drop(DropNames { kind: Kind::Table | Kind::View | Kind::Schema | Kind::Function, .. })
            | Command::CopyFrom(_)
            | Command::Insert(_)
            | Command::Change(_)
            | Command::CreateTableAs(_)
            | Command::AlterTable(_)
            | Command::Annotate(_)
            | Command::DropIndex(_)
            | Command::Truncate { .. } => Writes::Tables,
            Command::CreateCapture(create) if create.explain => Writes::Nothing,
            Command::CreateCapture(_)
            | Command::CloneCapture(_)
            | Command::RefreshCapture(_)
            | Command::ScheduleCapture { .. }
            | Command::Purge(_)
            | Command::Backup { .. }
            | Command::Restore { .. }
            | Command::AlterCapture(_)
            | Command::CreateScenario(_)
            | Command::RefreshScenario(_)
            | Command::Drop(_)
            | Command::Membership(_)
            | Command::User(_) => Writes::Alone,
            Command::Select { .. }
            | Command::Explore { .. }
            | Command::WhyNot { .. }
            | Command::ShowPolynomial { .. }
            | Command::DescribeCapture(_)
            | Command::CopyTo(_)
            | Command::Needless(_)
            | Command::Cursor(_)
            | Command::Transaction(_)
            | Command::Set { .. }
            | Command::SetTransaction { .. }
            | Command::Show(_)
            | Command::Reset(_)
            | Command::Deallocate(_)
            | Command::ShowBackups(_)
            | Command::Discard { .. } => Writes::Nothing,
        }
    }
}

/// How often the command is run while it keeps conflicting with others, if it is a transaction of its own.
pub(crate) fn attempts_max(command: &Command, conflict: &exact::Error) -> u32 {
    match command {
        Command::Backup { .. } | Command::Restore { .. } => 1,
        // Each attempt may take hours, and is listed as failed. One that is listed as interrupted must stay failed.
        Command::CreateCapture(_) | Command::RefreshCapture(_) | Command::AlterCapture(_) => {
            if tables::is_interruption(conflict) { 1 } else { 5 }
        }
        _ => 50,
    }
}

/// Whether the command adds rows to this table without reading it. Its views and functions must be written out, and its scenarios
/// must bring just these names.
pub(crate) fn only_appends_to(command: &Command, of_scenarios: &BTreeSet<String>, table: &str) -> bool {
    match command {
        Command::Insert(_) | Command::CopyFrom(_) => true,
        Command::Change(step) => {
            step.is_insert()
                && step.conflict_target().is_none()
                && step.target.text == table
                && !step.relations().contains(table)
                && !of_scenarios.contains(table)
        }
        _ => false,
    }
}

/// The table whose rows the command adds, changes or deletes, if that is all it does.
pub(crate) fn target_of_rows(command: &Command) -> Option<&Name> {
    match command {
        Command::CopyFrom(copy) if copy.infers() => None,
        Command::CopyFrom(CopyFrom { table, .. }) | Command::Insert(Insert { table, .. }) => Some(table),
        Command::Change(step) => Some(&step.target),
        _ => None,
    }
}

/// A read-only transaction may change nothing but the rows of temporary tables. The command's names must be resolved.
pub(crate) fn check_read_only(command: &Command) -> Result<()> {
    if Writes::of(command) == Writes::Nothing || target_of_rows(command).is_some_and(|name| is_temporary(&name.text)) {
        return Ok(());
    }
    Err(Error::new(Code::new(b"25006"), "cannot write in a read-only transaction"))
}
