//! What each command writes, which decides who may send it and when.

use exact::{Code, Error, Result};
use language::{AlterTable, Command, CopyFrom, CreateTableAs, CreateView, DropNames, Insert, Kind, Name, is_temporary};
use statement::{Role, User};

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
            | Command::CreateView(_)
            | Command::CreateSchema { .. }
            | Command::Drop(DropNames { kind: Kind::Table | Kind::View | Kind::Schema, .. })
            | Command::CopyFrom(_)
            | Command::Insert(_)
            | Command::Change(_)
            | Command::CreateTableAs(_)
            | Command::AlterTable(_)
            | Command::Truncate(_) => Writes::Tables,
            Command::CreateCapture(create) if create.explain => Writes::Nothing,
            Command::CreateCapture(_)
            | Command::CloneCapture(_)
            | Command::RefreshCapture(_)
            | Command::Purge(_)
            | Command::AlterCapture(_)
            | Command::CreateScenario(_)
            | Command::RefreshScenario(_)
            | Command::Drop(_)
            | Command::User(_) => Writes::Alone,
            _ => Writes::Nothing,
        }
    }
}

/// Whether a conflict leaves no trace of the command. A capture that cannot be committed is listed as failed.
pub(crate) fn may_be_tried_again(command: &Command) -> bool {
    Writes::of(command) != Writes::Alone || matches!(command, Command::Drop(_) | Command::Purge(_))
}

/// Whether the command adds rows to this table without reading it.
pub(crate) fn only_appends_to(command: &Command, table: &str) -> bool {
    match command {
        Command::Insert(_) | Command::CopyFrom(_) => true,
        Command::Change(step) => step.is_insert() && step.target.text == table && !step.relations().contains(table),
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

/// An analyst may write to no tables and views but the session's own, and may load no file of the server's.
pub(crate) fn check_rights(user: &User, command: &Command) -> Result<()> {
    let are_temporary = |names: &[Name]| names.iter().all(|name| is_temporary(&name.text));
    let is_permitted = match command {
        _ if user.role == Role::Administrator => true,
        Command::Purge(_) => false,
        Command::CopyTo(copy) if copy.path.is_some() => {
            return Err(Error::new(Code::NOT_PERMITTED, "only an administrator can COPY to a file")
                .with_hint("Use COPY … TO STDOUT, or psql's \\copy."));
        }
        Command::CreateCapture(create) if !create.explain => return check_may_capture_as(user, &create.name),
        Command::CloneCapture(clone) => return check_may_capture_as(user, &clone.name),
        _ if Writes::of(command) != Writes::Tables => true,
        Command::CreateTable(create) => is_temporary(&create.table.name),
        Command::CreateTableAs(CreateTableAs { name, .. })
        | Command::CreateView(CreateView { name, .. })
        | Command::AlterTable(AlterTable { name, .. })
        | Command::CopyFrom(CopyFrom { table: name, path: None, .. })
        | Command::Insert(Insert { table: name, .. }) => is_temporary(&name.text),
        Command::Change(step) => is_temporary(&step.target.text),
        Command::Truncate(names) | Command::Drop(DropNames { names, .. }) => are_temporary(names),
        _ => false,
    };
    if is_permitted {
        return Ok(());
    }
    let statement = if let Command::Change(step) = command { step.text.as_str() } else { "…" };
    Err(Error::new(
        Code::NOT_PERMITTED,
        "only an administrator can create, change or drop a table that is not temporary",
    )
    .with_hint(format!("To see what a change would do, ask: WHAT IF ({statement}) SELECT * FROM <capture>")))
}

/// In any other schema, an analyst's capture could take the place of a table that comes later in somebody's search path.
fn check_may_capture_as(analyst: &User, name: &Name) -> Result<()> {
    match name.text.split_once('.') {
        Some((schema, _)) if schema != analyst.name => {
            Err(Error::new(Code::NOT_PERMITTED, format!("permission denied for schema {schema}"))
                .with_hint("An analyst can capture in the schema public, and in the one that has their name."))
        }
        _ => Ok(()),
    }
}
