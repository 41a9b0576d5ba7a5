//! Dropping constraints, and the foreign keys that rest on what goes.

use exact::{Code, Error, Result};
use itertools::Itertools;
use language::{DropIndex, KeyKind, Name, TEMPORARY_SCHEMA};
use statement::Call;
use tables::{Constraint, Entry, Id, Rule};

use super::{bare_name, own, schema_of, serves};

const DEPENDED_ON: Code = Code::new(b"2BP01");

/// `DROP CONSTRAINT`
pub(crate) async fn drop_named(call: &Call, entry: Entry, name: &str, if_exists: bool, cascade: bool) -> Result<Entry> {
    if !own(&entry).iter().any(|own| own.name == name && own.key_kind() != Some(KeyKind::Index)) {
        let message = format!("constraint \"{name}\" of relation \"{}\" does not exist", bare_name(&entry));
        call_or_fail(call, if_exists, Error::new(Code::UNKNOWN_OBJECT, message))?;
        return Ok(entry);
    }
    let what = format!("constraint {name} on table {}", entry.table.name);
    drop_where(call, entry, &|own| own.name == name, &what, cascade).await
}

fn call_or_fail(call: &Call, skips: bool, error: Error) -> Result<()> {
    skips.then(|| call.notice(format!("{}, skipping", error.message))).ok_or(error)
}

/// Drops those that have a column which is about to go.
pub(crate) async fn drop_with_column(call: &Call, entry: Entry, column: &Name, cascade: bool) -> Result<Entry> {
    let Some((_, id)) = entry.column_ids().find(|(name, _)| *name == column.text) else { return Ok(entry) };
    let what = format!("column {} of table {}", column.text, entry.table.name);
    drop_where(call, entry, &|own| own.columns.contains(&id), &what, cascade).await
}

/// `what` is dropped, and with it the table's constraints that it `takes`.
async fn drop_where(
    call: &Call,
    entry: Entry,
    takes: &(dyn Fn(&Constraint) -> bool + Sync),
    what: &str,
    cascade: bool,
) -> Result<Entry> {
    let Some(before) = entry.constraints().cloned() else { return Ok(entry) };
    let left = before.own.iter().filter(|own| !takes(own)).collect_vec();
    let is_stranded = |constraint: &Constraint| match &constraint.rule {
        Rule::References { parent, key, .. } if parent.id == entry.id => {
            !left.iter().any(|own| serves(own, key, constraint.is_enforced))
        }
        _ => false,
    };
    let mut next = entry.with_constraints(|constraints| constraints.own.retain(|own| !takes(own)));
    next = without_foreign_keys(call, &next, is_stranded, what, cascade)?;
    for link in &before.children {
        let Some(child) = call.transaction.linked(link).await?.map(|found| found.entry) else { continue };
        if own(&child).iter().any(is_stranded) {
            let child = without_foreign_keys(call, &child, is_stranded, what, cascade)?;
            if !has_key_to(&child, entry.id) {
                next = next.with_constraints(|constraints| constraints.children.retain(|it| it.id != child.id));
            }
            call.transaction.put(child, vec![]);
        }
    }
    for link in before.own.iter().filter_map(Constraint::parent) {
        if link.id != entry.id
            && !has_key_to(&next, link.id)
            && let Some(parent) = call.transaction.linked(link).await?
        {
            let parent =
                parent.entry.with_constraints(|constraints| constraints.children.retain(|it| it.id != entry.id));
            call.transaction.put(parent, vec![]);
        }
    }
    Ok(next)
}

/// The table without those that depend on `what` is dropped.
fn without_foreign_keys(
    call: &Call,
    table: &Entry,
    depends: impl Fn(&Constraint) -> bool,
    what: &str,
    cascade: bool,
) -> Result<Entry> {
    for Constraint { name, .. } in own(table).iter().filter(|own| depends(own)) {
        let dependent = format!("constraint {name} on table {}", table.table.name);
        if !cascade {
            let message = format!("cannot drop {what} because other objects depend on it");
            return Err(Error::new(DEPENDED_ON, message).with_hint(format!("Add CASCADE to drop {dependent} too.")));
        }
        call.notice(format!("drop cascades to {dependent}"));
    }
    Ok(table.with_constraints(|constraints| constraints.own.retain(|own| !depends(own))))
}

/// Cuts the links to tables that the statement has dropped. The id of one that could not be read is unknown.
pub(crate) async fn forget_tables(call: &Call, dropped: &[(String, Option<Id>)], cascade: bool) -> Result<()> {
    for table in call.transaction.entries().await?.into_iter().filter(|entry| entry.constraints().is_some()) {
        let mut next = None;
        for (name, id) in dropped {
            let is_it = |link: &tables::Link| id.map_or(link.likely_name == *name, |id| link.id == id);
            let depends = |constraint: &Constraint| constraint.parent().is_some_and(is_it);
            let table = next.as_ref().unwrap_or(&*table);
            if own(table).iter().any(depends) || table.constraints().is_some_and(|it| it.children.iter().any(is_it)) {
                let table = without_foreign_keys(call, table, depends, &format!("table {name}"), cascade)?;
                next = Some(table.with_constraints(|constraints| constraints.children.retain(|link| !is_it(link))));
            }
        }
        next.into_iter().for_each(|next| call.transaction.put(next, vec![]));
    }
    Ok(())
}

/// Only a unique index is kept, so any other name may be that of one which was accepted.
pub(crate) async fn drop_index(call: &Call, search_path: &[String], drop: &DropIndex) -> Result<()> {
    for (schema, name) in &drop.names {
        let path = [TEMPORARY_SCHEMA].into_iter().chain(search_path.iter().map(String::as_str)).collect_vec();
        let path = schema.as_deref().map_or(path, |schema| vec![schema]);
        let is_it = |own: &Constraint| own.name == *name && own.key_kind().is_some();
        let tables = call.transaction.entries().await?;
        let has_it = |schema: &&str| tables.iter().find(|it| schema_of(it) == *schema && own(it).iter().any(is_it));
        let Some(table) = path.iter().find_map(has_it) else {
            call.notice("DROP INDEX has nothing to do here: only a unique index is kept");
            continue;
        };
        call.require_named(None, table).await?;
        if own(table).iter().any(|own| is_it(own) && own.key_kind() != Some(KeyKind::Index)) {
            let constraint = format!("constraint {name} on table {}", table.table.name);
            let message = format!("cannot drop index {name} because {constraint} requires it");
            return Err(Error::new(DEPENDED_ON, message).with_hint(format!("You can drop {constraint} instead.")));
        }
        let next = drop_where(call, Entry::clone(table), &is_it, &format!("index {name}"), drop.cascade).await?;
        call.transaction.put(next, vec![]);
    }
    Ok(())
}

fn has_key_to(child: &Entry, parent: Id) -> bool {
    own(child).iter().filter_map(Constraint::parent).any(|link| link.id == parent)
}
