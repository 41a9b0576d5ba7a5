//! Creating external tables, following their columns and locations, and keeping statements from writing to them.

use std::collections::BTreeSet;

use exact::{Code, Error, Result};
use lake::{Columns, Location, Reading};
use language::{Alteration, Command, CopyFrom, CreateExternalTable, Insert, Table, Whereabouts};
use statement::{Call, Scope};
use tables::{Entry, External, Kind};

use crate::alter::check_unused;
use crate::definition::{claim_name, distribution, rename};
use crate::outcome::Outcome;

/// The lake is read at once, so that a table which cannot be read is refused now.
pub(crate) async fn create(call: &Call, create: &CreateExternalTable) -> Result<Outcome> {
    if let Some(annotations) = claim_name(call, Kind::Table, &create.name.text, create.if_not_exists).await? {
        let location = Location::new(create.stored_as, &create.location)?;
        let reading = call.transaction.lake_at(&call.dataflow.node.lakes, &location).await?;
        let table = table_of(call, &create.name.text, &reading.snapshot.columns, &reading)?;
        let layout = create.layout_of(&table)?.unwrap_or(language::Layout::Randomly);
        let (distribution, columns) = (distribution(&table, Some(layout))?, reading.snapshot.columns.clone());
        let entry = Entry::new_external(call.user.reference(), table, columns, distribution, location);
        call.tell_of_caveat(&entry, &reading);
        call.transaction.put(Entry { annotations, ..entry }, vec![]);
    }
    Ok(Outcome::Done("CREATE EXTERNAL TABLE".into()))
}

/// Also tells what is left out.
fn table_of(call: &Call, name: &str, columns: &Columns, reading: &Reading) -> Result<Table> {
    reading.check_types(None)?;
    let mut table = Table { name: name.to_owned(), columns: vec![] };
    for column in columns.of_table() {
        if table.columns.iter().any(|other| other.name == column.name) {
            let message = format!("the lake has the column \"{}\" more than once", column.name);
            return Err(Error::new(Code::DUPLICATE_COLUMN, message));
        }
        table.add_column(column)?;
    }
    reading.notices.iter().for_each(|notice| call.notice(notice.clone()));
    Ok(table)
}

pub(crate) async fn alter(call: &Call, mut entry: Entry, alterations: &[Alteration]) -> Result<Entry> {
    for alteration in alterations {
        match alteration {
            Alteration::Rename { to, .. } => entry = rename(call, entry, to).await?,
            Alteration::RefreshColumns => entry = refresh_columns(call, entry).await?,
            Alteration::SetLocation(to) => entry = set_location(call, entry, to).await?,
            _ => entry.expect_writable()?,
        }
    }
    Ok(entry)
}

fn as_external(entry: &Entry) -> Result<&External> {
    let not_one = || Error::new(Code::new(b"42809"), format!("\"{}\" is not an external table", entry.table.name));
    entry.external().ok_or_else(not_one)
}

/// The table keeps its columns, and all that depends on it. The old location is not read, since it may be gone or refused.
async fn set_location(call: &Call, old: Entry, to: &Whereabouts) -> Result<Entry> {
    let location = Location::new(as_external(&old)?.location.stored_as, to)?;
    let reading = call.transaction.lake_at(&call.dataflow.node.lakes, &location).await?;
    reading.check_types(Some(&as_external(&old)?.columns))?;
    call.tell_of_caveat(&old, &reading);
    Ok(old.with_location(location))
}

async fn refresh_columns(call: &Call, old: Entry) -> Result<Entry> {
    let external = as_external(&old)?;
    let reading = call.transaction.lake_at(&call.dataflow.node.lakes, &external.location).await?;
    call.tell_of_caveat(&old, &reading);
    let columns = &reading.snapshot_for(&external.columns).columns.clone();
    let table = table_of(call, &old.table.name, columns, &reading)?;
    if *columns == external.columns {
        return Ok(old);
    }
    for (position, place) in old.places_among(columns).into_iter().enumerate() {
        // A view has the types of its columns stored. One that has lost a column says so when it is read.
        if place.is_some_and(|place| table.columns[place].ty != old.table.columns[position].ty) {
            check_unused(call, &old, position).await?;
        }
    }
    Ok(old.with_lake_columns(table, columns.clone()))
}

/// Gives the external tables of a command's scope their rows, if it reads any. Fails if it would change them.
pub(crate) async fn prepare(
    call: &Call,
    scope: &mut Scope,
    mentioned: &BTreeSet<String>,
    command: &Command,
) -> Result<()> {
    let written = match command {
        Command::CreateView(_) | Command::CreateScenario(_) | Command::Purge(_) => return Ok(()),
        Command::CopyFrom(CopyFrom { table, .. }) | Command::Insert(Insert { table, .. }) => {
            std::slice::from_ref(table)
        }
        Command::Change(step) => std::slice::from_ref(&step.target),
        Command::Truncate { names, .. } => names,
        _ => &[],
    };
    written
        .iter()
        .filter_map(|name| scope.stored.get(&name.text))
        .try_for_each(|found| found.entry.expect_writable())?;
    // A scenario's subquery reads a capture's table as it was captured, which needs no word from the lake.
    let pinned = || scope.stored.values().filter_map(|found| found.entry.origin()).flat_map(|origin| &origin.tables);
    let captured = scope.stored.iter().filter(|(_, found)| pinned().any(|table| table.id == found.entry.id));
    let idle = Vec::from_iter(captured.map(|(name, _)| name.clone()).filter(|name| !mentioned.contains(name)));
    call.ask_lakes(scope, &idle).await
}
