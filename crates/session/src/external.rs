//! Creating external tables, and keeping statements from writing to them.

use algebra::Distribution;
use exact::Result;
use lake::Location;
use language::{Command, CopyFrom, CreateExternalTable, Insert, Layout, Table};
use statement::{Call, Scope};
use tables::{Entry, Kind, lakes};

use crate::definition::{claim_name, distribution};
use crate::outcome::Outcome;

/// The lake is read at once, so that a table which cannot be read is refused now.
pub(crate) async fn create(call: &Call, create: &CreateExternalTable) -> Result<Outcome> {
    tables::require_upgrade(&call.dataflow.cluster, "CREATE EXTERNAL TABLE")?;
    if let Some(annotations) = claim_name(call, Kind::Table, &create.name.text, create.if_not_exists).await? {
        let location = Location { stored_as: create.stored_as, path: create.location.clone() };
        let snapshot = lakes(&call.dataflow.cluster).snapshot(&location).await?;
        let mut table = Table { name: create.name.text.clone(), columns: vec![] };
        snapshot.columns().into_iter().try_for_each(|column| table.add_column(column))?;
        snapshot.notices().for_each(|notice| call.notice(notice));
        let distribution = match distribution(&table, create.layout_of(&table)?.or(Some(Layout::Randomly)))? {
            Distribution::Sharded { key: Some(home), .. } => Distribution::Scattered { home },
            keyless => keyless,
        };
        let entry = Entry::new_external(call.user.name.clone(), table, distribution, location);
        call.transaction.put(Entry { annotations, ..entry }, vec![]);
    }
    Ok(Outcome::Done("CREATE EXTERNAL TABLE".into()))
}

/// Fails if the command would change an external table's rows.
pub(crate) fn refuse_writes(scope: &Scope, command: &Command) -> Result<()> {
    let written = match command {
        Command::CopyFrom(CopyFrom { table, .. }) | Command::Insert(Insert { table, .. }) => {
            std::slice::from_ref(table)
        }
        Command::Change(step) => std::slice::from_ref(&step.target),
        Command::Truncate(names) | Command::Purge(names) => names,
        _ => &[],
    };
    written.iter().filter_map(|name| scope.stored.get(&name.text)).try_for_each(|found| found.entry.expect_writable())
}
