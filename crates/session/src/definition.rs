//! Creating and emptying tables, and dropping whatever has a name.

use algebra::Distribution;
use exact::{Error, Result};
use language::{CreateTable, Layout, Name, Table};
use statement::{Call, Role, Scope};
use tables::{Entry, Kind, NewFiles, UNREADABLE, check_name, unknown};

use crate::outcome::Outcome;

pub(crate) async fn create(call: &Call, create: &CreateTable) -> Result<Outcome> {
    let table = &create.table;
    check_name(&table.name)?;
    match call.transaction.find(&table.name).await? {
        Some(found) if create.if_not_exists => {
            call.notice(format!("{}, skipping", found.entry.already_exists().message))
        }
        Some(found) => return Err(found.entry.already_exists()),
        None => {
            let distribution = distribution(table, create.layout)?;
            let entry =
                Entry::new_table(call.user.name.clone(), table.clone(), distribution, create.partition_by.clone());
            call.transaction.put(entry, vec![]);
            for constraint in &create.unenforced {
                call.notice(format!("{constraint} is accepted, and not enforced"));
            }
        }
    }
    Ok(Outcome::Done("CREATE TABLE".into()))
}

fn distribution(table: &Table, layout: Option<Layout>) -> Result<Distribution> {
    let can_be_key = |position: &usize| table.columns.get(*position).is_some_and(|column| !column.ty.is_float());
    let key = match layout {
        Some(Layout::Replicated) => return Ok(Distribution::Replicated),
        Some(Layout::Randomly) => None,
        Some(Layout::By(position)) if can_be_key(&position) => Some(position),
        Some(Layout::By(_)) => return Err(Error::unsupported("distributing by a float column")),
        None => Some(0).filter(can_be_key),
    };
    Ok(Distribution::Sharded { key, split: vec![] })
}

pub(crate) fn truncate(call: &Call, scope: &Scope, names: &[Name]) -> Result<Outcome> {
    for name in names {
        let table = &scope.get(Kind::Table, name)?.entry;
        call.transaction.put(table.rewritten(vec![], &NewFiles::default()), vec![]);
    }
    Ok(Outcome::Done("TRUNCATE TABLE".into()))
}

pub(crate) async fn drop(call: &Call, kind: Kind, names: &[Name], if_exists: bool) -> Result<Outcome> {
    for name in names {
        match call.transaction.find(&name.text).await {
            Ok(Some(found)) => {
                call.user.check_may_remove(&found.entry, kind).map_err(|error| error.at(name.position))?
            }
            Ok(None) if if_exists => call.notice(format!("{kind} \"{}\" does not exist, skipping", name.text)),
            Ok(None) => return Err(unknown(kind, name)),
            // Nobody can tell what it is, or whose.
            Err(error) if error.code == UNREADABLE && call.user.role == Role::Administrator => {}
            Err(error) => return Err(error),
        }
    }
    names.iter().for_each(|name| call.transaction.remove(&name.text));
    Ok(Outcome::Done(format!("DROP {}", kind.to_string().to_uppercase())))
}
