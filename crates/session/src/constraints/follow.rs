//! Keeping constraints true to a table that is altered or emptied.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::{Code, Column, Error, Expr, Result};
use language::{CheckText, Name, Privilege};
use statement::{Call, Scope};
use tables::{Entry, Id, Rule};

use super::add::{bound_check, name_for, validate};
use super::{BAD_DEFINITION, bare_name, own, primary_key};

/// `RENAME CONSTRAINT`
pub(crate) async fn rename(call: &Call, entry: Entry, name: &str, to: &str) -> Result<Entry> {
    let Some(place) = own(&entry).iter().position(|own| own.name == name) else {
        let message = format!("constraint \"{name}\" for table \"{}\" does not exist", bare_name(&entry));
        return Err(Error::new(Code::UNKNOWN_OBJECT, message));
    };
    let to = name_for(call, &entry, &own(&entry)[place], Some(to)).await?;
    Ok(entry.with_constraints(|constraints| constraints.own[place].name = to))
}

/// Has each `CHECK` show a column's new name.
pub(crate) fn rename_column(entry: Entry, name: &str, to: &str) -> Result<Entry> {
    let mut all = own(&entry).to_vec();
    for constraint in &mut all {
        if let Rule::Check { text, dates, .. } = &mut constraint.rule {
            let old = CheckText::stored(text, *dates);
            *text = old.with_columns_named(|own| if own == name { to } else { own }.to_owned())?;
        }
    }
    Ok(entry.with_constraints(|constraints| constraints.own = all))
}

/// For `DROP NOT NULL`.
pub(crate) fn check_is_in_no_primary_key(entry: &Entry, column: &Name) -> Result<()> {
    let is_it =
        |(name, id): (&str, Id)| name == column.text && primary_key(entry).is_some_and(|it| it.columns.contains(&id));
    match entry.column_ids().any(is_it) {
        true => Err(Error::new(BAD_DEFINITION, format!("column \"{}\" is in a primary key", column.text))),
        false => Ok(()),
    }
}

/// For a table whose columns have moved since its `old` version, and of which the `retyped` have other types or values.
pub(crate) async fn refit(call: &Call, old: &Entry, entry: Entry, retyped: &[Id]) -> Result<Entry> {
    let (mut all, before, after) = (own(&entry).to_vec(), old.constrained(), entry.constrained());
    let is_retyped = |columns: &[Id]| columns.iter().any(|id| retyped.contains(id));
    for constraint in &mut all {
        let Rule::Check { text, condition, dates } = &mut constraint.rule else { continue };
        if is_retyped(&constraint.columns) {
            let (nothing, positions) = (Scope::default(), before.positions(retyped));
            let binder = call.binder(&nothing).with_dates(*dates);
            let check = CheckText::stored(text, *dates).before_retyping(binder, &old.table, &positions)?;
            (constraint.columns, constraint.rule) = bound_check(call, &entry, &check, constraint.is_enforced)?;
        } else {
            let moved = |column: &Column| after.table.column(after.positions(&[before.columns[column.id as usize]])[0]);
            condition.replace(&mut |part| if let Expr::Column(it) = part { Some(moved(it).into()) } else { None });
        }
    }
    let entry = entry.with_constraints(|constraints| constraints.own = all);
    let mut tables = vec![Arc::new(entry.clone())];
    for link in after.constraints.children.iter().filter(|_| !retyped.is_empty()) {
        tables.extend(call.transaction.linked(link).await?.map(|found| found.entry));
    }
    for table in &tables {
        for constraint in own(table) {
            let has_new_key = matches!(&constraint.rule, Rule::References { key, .. } if is_retyped(key));
            if has_new_key || is_retyped(&constraint.columns) {
                validate(call, table, constraint, &entry).await?;
            }
        }
    }
    Ok(entry)
}

/// The tables that a `TRUNCATE` of these empties. It leaves no row without its parent.
pub(crate) async fn truncated_with(call: &Call, mut all: Vec<Arc<Entry>>, cascade: bool) -> Result<Vec<Arc<Entry>>> {
    let (mut ids, mut next) = (BTreeSet::from_iter(all.iter().map(|table| table.id)), 0);
    while let Some(parent) = all.get(next).cloned() {
        for link in parent.constraints().into_iter().flat_map(|it| &it.children) {
            let Some(child) = call.transaction.linked(link).await?.map(|found| found.entry) else { continue };
            if !child.constraints().is_some_and(|it| it.refer_to(parent.id)) || !ids.insert(child.id) {
                continue;
            }
            let name = &child.table.name;
            if !cascade {
                return Err(Error::new(
                    Code::UNSUPPORTED,
                    "cannot truncate a table referenced in a foreign key constraint",
                )
                .with_hint(format!("Truncate table \"{name}\" at the same time, or use TRUNCATE ... CASCADE.")));
            }
            call.require(&call.user, Some(Privilege::Truncate), &child).await?;
            call.notice(format!("truncate cascades to table \"{name}\""));
            all.push(child);
        }
        next += 1;
    }
    Ok(all)
}
