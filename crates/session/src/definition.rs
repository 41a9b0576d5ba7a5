//! Creating, renaming and emptying tables, and creating views and schemas.

use algebra::Distribution;
use exact::{Code, Error, Result};
use language::{CreateTable, CreateView, Field, Layout, Name, Table, is_temporary, quote};
use statement::{Call, Scope};
use tables::{Annotations, Body, Entry, Kind};

use crate::access::annotate::role_to_act_as;
use crate::outcome::Outcome;

/// Gives the new table, unless `IF NOT EXISTS` found its name taken.
pub(crate) async fn create_table(call: &Call, create: &CreateTable) -> Result<Option<Entry>> {
    let table = &create.table;
    let Some(annotations) = claim_name(call, Kind::Table, &table.name, create.if_not_exists).await? else {
        return Ok(None);
    };
    let distribution = distribution(table, create.layout)?;
    let entry = Entry::new_table(call.user.name.clone(), table.clone(), distribution, create.partition_by.clone());
    let entry = Entry { annotations, ..entry };
    call.transaction.put(entry.clone(), vec![]);
    create.unenforced.iter().for_each(|constraint| notice_unenforced(call, constraint));
    Ok(Some(entry))
}

/// The grants that something new of this name starts with. That the name is taken is an error, or else a notice.
pub(crate) async fn claim_name(
    call: &Call,
    kind: Kind,
    name: &str,
    if_not_exists: bool,
) -> Result<Option<Annotations>> {
    let Some(found) = call.transaction.find(name).await? else { return call.admit_new(kind, name).await.map(Some) };
    if !if_not_exists {
        return Err(found.entry.already_exists());
    }
    call.notice(format!("{}, skipping", found.entry.already_exists().message));
    Ok(None)
}

pub(crate) fn notice_unenforced(call: &Call, constraint: &str) {
    call.notice(format!("{constraint} is accepted, and not enforced"));
}

/// Frees the entry's name, and gives it with the new one.
pub(crate) async fn rename(call: &Call, mut entry: Entry, to: &Name) -> Result<Entry> {
    if is_temporary(&entry.table.name) != is_temporary(&to.text) {
        return Err(Error::unsupported("moving a relation into or out of the temporary schema"));
    }
    claim_name(call, entry.kind(), &to.text, false).await?;
    call.transaction.follow_rename(&entry.table.name, &to.text).await?;
    call.transaction.remove(&entry.table.name);
    entry.table.name.clone_from(&to.text);
    Ok(entry)
}

pub(crate) fn distribution(table: &Table, layout: Option<Layout>) -> Result<Distribution> {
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
        call.transaction.put(table.truncated(), vec![]);
    }
    Ok(Outcome::Done("TRUNCATE TABLE".into()))
}

/// `fields` are those of its query.
pub(crate) async fn create_view(call: &Call, fields: &[Field], create: &CreateView) -> Result<Outcome> {
    let name = &create.name.text;
    let table = Table::of_renamed_fields(name, fields, &create.columns)?;
    let mut owner = call.user.name.clone();
    let annotations = match call.transaction.find(name).await? {
        Some(old) if create.or_replace => {
            call.user.check_owns(&old.entry, Kind::View)?;
            if !table.columns.starts_with(&old.entry.table.columns) {
                let message = format!("view \"{name}\" can only gain columns, at its end");
                return Err(Error::new(Code::new(b"42P16"), message).with_hint("Drop it, and create it again."));
            }
            owner.clone_from(&old.entry.owner);
            old.entry.annotations.clone()
        }
        _ => claim_name(call, Kind::View, name, false).await?.unwrap_or_default(),
    };
    let columns: Vec<_> = create.columns.iter().map(|column| quote(&column.text)).collect();
    let query = match columns.is_empty() {
        true => create.query_text.clone(),
        false => format!("SELECT * FROM ({}) AS query ({})", create.query_text, columns.join(", ")),
    };
    let view = call.transaction.view_of(query).await?;
    if !is_temporary(name) && view.inputs.iter().any(|input| is_temporary(&input.name)) {
        return Err(Error::unsupported("a lasting view over a temporary table").with_hint("Use CREATE TEMPORARY VIEW."));
    }
    call.transaction.put(Entry { owner, table, relations: vec![], body: Body::View(view), annotations }, vec![]);
    Ok(Outcome::Done("CREATE VIEW".into()))
}

/// An analyst can make only the schema that has their own name.
pub(crate) async fn create_schema(
    call: &Call,
    name: &Name,
    if_not_exists: bool,
    owner: Option<&Name>,
) -> Result<Outcome> {
    match call.transaction.check_free_for_schema(&name.text).await {
        Ok(()) if !call.user.is_administrator && name.text != call.user.name => {
            let hint = format!("Ask for: CREATE SCHEMA {} AUTHORIZATION {}", quote(&name.text), quote(&call.user.name));
            return Err(Error::new(Code::NOT_PERMITTED, "only an administrator can create this schema").with_hint(hint));
        }
        Ok(()) => {
            let owner = match owner {
                Some(owner) => role_to_act_as(call, owner).await?,
                None => call.user.name.clone(),
            };
            call.transaction.put(Entry::new_schema(owner, &name.text), vec![]);
        }
        Err(error) if if_not_exists && error.code.as_str() == "42P06" => {
            call.notice(format!("{}, skipping", error.message))
        }
        Err(error) => return Err(error),
    }
    Ok(Outcome::Done("CREATE SCHEMA".into()))
}
