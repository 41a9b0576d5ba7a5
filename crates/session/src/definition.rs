//! Creating and emptying tables, and dropping whatever has a name.

use algebra::Distribution;
use exact::{Error, Result};
use language::{CreateTable, Layout, Name, Table};
use statement::{Call, Role, Scope};
use tables::{Entry, Kind, NewFiles, UNREADABLE, check_name, unknown};

use crate::outcome::Outcome;

/// Gives the new table, unless `IF NOT EXISTS` found its name taken.
pub(crate) async fn create_table(call: &Call, create: &CreateTable) -> Result<Option<Entry>> {
    let table = &create.table;
    if !claim_name(call, &table.name, create.if_not_exists).await? {
        return Ok(None);
    }
    let distribution = distribution(table, create.layout)?;
    let entry = Entry::new_table(call.user.name.clone(), table.clone(), distribution, create.partition_by.clone());
    call.transaction.put(entry.clone(), vec![]);
    create.unenforced.iter().for_each(|constraint| notice_unenforced(call, constraint));
    Ok(Some(entry))
}

/// Whether something can be given this name. That it is taken is an error, or else a notice.
async fn claim_name(call: &Call, name: &str, if_not_exists: bool) -> Result<bool> {
    check_name(name)?;
    let Some(found) = call.transaction.find(name).await? else { return Ok(true) };
    if !if_not_exists {
        return Err(found.entry.already_exists());
    }
    call.notice(format!("{}, skipping", found.entry.already_exists().message));
    Ok(false)
}

pub(crate) fn notice_unenforced(call: &Call, constraint: &str) {
    call.notice(format!("{constraint} is accepted, and not enforced"));
}

/// Frees the entry's name, and gives it with the new one.
pub(crate) async fn rename(call: &Call, mut entry: Entry, to: &Name) -> Result<Entry> {
    claim_name(call, &to.text, false).await?;
    call.transaction.remove(&entry.table.name);
    entry.table.name.clone_from(&to.text);
    Ok(entry)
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
