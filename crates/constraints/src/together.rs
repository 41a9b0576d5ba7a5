//! Many statements on one table, checked in one pass.
//!
//! A statement is checked over all the edits before it, so a price sheet of a statement a line would cost the square of its length. But
//! nearly always every statement keeps the constraints, and one search can show that for all of them:
//!
//! | If all are | They are searched as |
//! |---|---|
//! | `INSERT`s | one that lists all their rows |
//! | `DELETE`s | one that picks what any of them does |
//! | `UPDATE`s | a row that any of them leaves failing a `CHECK`, and a list of the constants that they set foreign keys to |
//!
//! This raises no violation. Where it is unsure, the statements are checked apart, which tells the first one that fails and why.

use std::sync::Arc;

use algebra::build::choose;
use algebra::{Edited, Fresh};
use exact::{Expr, Result, Value};
use language::Edit;
use tables::{Constrained, Constraint, Rule};

use crate::change::{Change, Touch, not, over, rows_of, values};
use crate::search::Search;
use crate::{Dependence, Stage, Tables, first_breach};

/// True only if each of the `edits` keeps the table's constraints, after the `earlier` ones. An error proves nothing of any of them.
///
/// Foreign keys are left in doubt unless the edits `are_adjacent`, with no change to another table between them.
pub async fn surely_keep(
    tables: &dyn Tables,
    table: &Arc<Constrained>,
    (earlier, edits): (&[&Edit], &[&Edit]),
    are_adjacent: bool,
) -> Result<bool> {
    let touches = Vec::from_iter(edits.iter().map(|edit| Touch::of(edit)));
    let is_concerned = |own: &&Constraint| touches.iter().any(|touch| touch.adds_to(table, &own.columns));
    let concerned = Vec::from_iter(table.constraints.enforced().filter(is_concerned));
    let removes_a_key = touches.iter().any(|touch| touch.removes_a_key(table));
    if (removes_a_key || concerned.iter().any(|own| own.parent().is_some()))
        && (!are_adjacent || table.constraints.refer_to(table.id))
    {
        return Ok(false);
    }
    if let Some(edit) = as_one(edits) {
        return has_no_breach(tables, &Change::of_edit(table, earlier, &edit), &[Stage::Rows, Stage::End]).await;
    }
    let updates = edits.iter().map(|edit| match edit {
        Edit::Update { set, condition } => Some((&set[..], condition)),
        _ => None,
    });
    let Some(updates) = updates.collect::<Option<Vec<_>>>() else { return Ok(false) };
    // Two rows may have one key for a while.
    if concerned.iter().any(|own| own.key_kind().is_some()) {
        return Ok(false);
    }
    for &constraint in &concerned {
        let is_kept = match &constraint.rule {
            Rule::Check { condition, .. } => {
                let columns = &constraint.columns;
                tables.may_depend_on(Dependence { constraint, table, columns, are_parents: false }).await?;
                let failing = ever_failing(table, earlier, &updates, (constraint, condition));
                !Search(tables).has_row(failing).await?
            }
            _ => match constant_keys(table, &updates, constraint) {
                Some(change) => has_no_breach(tables, &change, &[Stage::End]).await?,
                None => false,
            },
        };
        if !is_kept {
            return Ok(false);
        }
    }
    Ok(true)
}

/// An `UPDATE`'s assignments and its condition.
type Update<'a> = (&'a [(usize, Expr)], &'a Expr);

async fn has_no_breach(tables: &dyn Tables, change: &Change<'_>, stages: &[Stage]) -> Result<bool> {
    for stage in stages {
        if first_breach(tables, change, *stage).await?.is_some() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The one statement that does what they all do, if all insert or all delete.
fn as_one(edits: &[&Edit]) -> Option<Edit> {
    let (mut rows, mut conditions) = (vec![], vec![]);
    for edit in edits {
        match edit {
            Edit::Insert { rows: own } if conditions.is_empty() => rows.push(&own[..]),
            Edit::Delete { condition } if rows.is_empty() => conditions.push(condition.clone()),
            _ => return None,
        }
    }
    Some(if rows.is_empty() {
        Edit::Delete { condition: Expr::any(conditions) }
    } else {
        Edit::Insert { rows: rows.concat() }
    })
}

/// The rows to which any of the updates gives values that fail a `CHECK`, even if a later one mends them.
fn ever_failing(
    table: &Constrained,
    earlier: &[&Edit],
    updates: &[Update],
    (constraint, check): (&Constraint, &Expr),
) -> algebra::Plan {
    let (plan, checked) = (rows_of(table, earlier), table.positions(&constraint.columns));
    let mut fresh = Fresh::after([&plan]);
    let (mut rows, mut fails) = (Edited { row: plan.columns().into_iter().enumerate().collect(), plan }, vec![]);
    for (set, condition) in updates {
        let picked = rows.picks(condition, None);
        if set.iter().any(|(position, _)| checked.contains(position)) {
            // With the new values written out, a constant is known to pass whatever the rows are.
            let mut holds = check.clone();
            holds.replace(&mut |part| match part {
                Expr::Column(own) => set.iter().find(|(at, _)| *at == own.id as usize).map(|(_, new)| new.clone()),
                _ => None,
            });
            let holds = over(&holds, &Vec::from_iter(rows.row.values().copied()));
            fails.push(choose(picked.clone(), not(holds), false.into()));
        }
        rows.update(set, picked, &mut fresh);
    }
    rows.plan.filter(vec![Expr::any(fails)])
}

/// A change that adds all the keys which the updates set a foreign key to. None unless those are constants.
fn constant_keys<'a>(table: &'a Arc<Constrained>, updates: &[Update], constraint: &Constraint) -> Option<Change<'a>> {
    let (key, mut rows) = (table.positions(&constraint.columns), vec![]);
    for (set, _) in updates.iter().filter(|(set, _)| set.iter().any(|(position, _)| key.contains(position))) {
        let mut row = vec![Value::Null; table.columns.len()];
        for position in &key {
            let (_, value) = set.iter().find(|(own, _)| own == position)?;
            row[*position] = value.clone().simplify().ok()?.literal()?.clone();
        }
        rows.push(row);
    }
    let (added, none) = (values(&table.table, &rows), values(&table.table, &[]));
    Some(Change {
        table,
        touch: Touch::Sets(key),
        added,
        removed: none.clone(),
        after: none.clone(),
        edit: None,
        before: none,
    })
}
