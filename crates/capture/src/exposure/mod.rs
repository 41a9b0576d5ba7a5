//! What a scenario may do to a table that its asker may not read.
//!
//! Answers are exact, so a statement that picks one row tells that row's part in them. Such an asker may therefore pick
//! rows only by the columns that the capture's owner has named in a `BY`. A new value picks too, as a `CASE` does, or carries
//! a column into the answer. So it may read just those columns, and compute with the value that it replaces.
//! Not if that is a join's key: after `SET id = (id - 7) * 1000000 + 7` only one row has a partner.
//!
//! To set a key, or to insert a row, also picks the rows that are then joined: `SET id = 7` leaves only the calls of customer 7.
//! `SET plan_id = 7` is the same statement, and only the owner can tell the two apart. So that too takes a line which names it.
//!
//! **A column is a key if its value in one row bears on another row, unless that is proved harmless.** Rows meet in two ways: an
//! expression has values of several (`links.rs`), or an operator puts them together or in order (`hidden_keys.rs`).

mod hidden_keys;
mod lineage;
mod links;
mod uses;

use std::collections::BTreeSet;

use exact::{Code, Error, Expr, Function, Result};
use language::{Action, Change, CreateCapture, Declaration, Edit, quote, quote_relation};
use statement::Call;
use tables::Entry;

use self::links::{Link, links};
use crate::stored::Capture;

/// Fails if one of the changes picks rows more finely than the user may.
pub(crate) async fn check(call: &Call, entry: &Entry, capture: &Capture, changes: &[Change]) -> Result<()> {
    if call.user.is_administrator() || changes.is_empty() {
        return Ok(());
    }
    let (declaration, links) = (&capture.declaration, links(capture.query()));
    for change in changes {
        let refusal = |denied: Error, column: &str, hint: String| match denied.code {
            Code::NOT_PERMITTED => {
                let message = format!("{}, whose rows the statement picks by \"{column}\"", denied.message);
                Error::new(denied.code, message).with_hint(hint).at(change.position)
            }
            _ => denied,
        };
        if let Some(column) = first_without_by(declaration, &change.table, picked_by(change, &links))
            && let Err(denied) = call.check_shows_rows(entry, &change.table).await
        {
            let hint = format!(
                "Without SELECT on it, use only the columns that a BY names. The capture's owner can add BY ({}).",
                quote(column)
            );
            return Err(refusal(denied, column, hint));
        }
        for Link { own: (table, position), other, is_amount, is_last_order, .. } in
            Vec::from_iter(links.iter().filter(|it| it.own.0 == change.table))
        {
            let key = match &change.edit {
                Edit::Update { set, .. } if !is_amount && set.iter().any(|(at, _)| at == position) => {
                    Some(declaration.tables[*table].columns[*position].name.as_str())
                }
                Edit::Insert { .. } if !is_last_order => None,
                _ => continue,
            };
            if let Some(column) = first_without_by(declaration, other.0, vec![other.1])
                && let Err(denied) = call.check_shows_rows(entry, other.0).await
                && !CreateCapture::parse(&entry.origin().expect("it is a capture").over_tables)?.names(table, key)
            {
                let table = quote_relation(table);
                let line =
                    key.map_or(format!("INSERT INTO {table}"), |key| format!("UPDATE {table} SET {}", quote(key)));
                let hint = format!(
                    "ALL and SET * do not let you choose the key of a join, or of a group or an order that is not shown. The capture's owner can add {line}."
                );
                return Err(refusal(denied, column, hint));
            }
        }
    }
    Ok(())
}

/// The first of the table's columns at these positions that no `BY` names.
pub(crate) fn first_without_by<'a>(
    declaration: &'a Declaration,
    table: &str,
    positions: Vec<usize>,
) -> Option<&'a str> {
    let name = |position: usize| declaration.tables[table].columns[position].name.as_str();
    let classes = || declaration.classes.iter().filter(|class| class.table == table);
    let is_named =
        |position: &usize| classes().any(|class| class.by.contains(position) && class.is_by(name(*position)));
    positions.into_iter().find(|position| !is_named(position)).map(name)
}

/// The positions of the columns by which a change tells rows apart.
fn picked_by(change: &Change, links: &BTreeSet<Link>) -> Vec<usize> {
    let (set, condition) = match &change.edit {
        Edit::Update { set, condition } => (&set[..], condition),
        Edit::Delete { condition } => (&[][..], condition),
        Edit::Insert { .. } => return vec![],
    };
    let mut columns = condition.columns();
    for (position, value) in set {
        let is_key = links.iter().any(|link| link.is_equality && link.own == (&change.table, *position));
        let is_plain = only_computes_with(value, *position) && !is_key;
        columns.extend(value.columns().into_iter().filter(|column| !is_plain || column.id as usize != *position));
    }
    columns.into_iter().map(|column| column.id as usize).collect()
}

/// Whether the column at this position is only an operand of arithmetic, and is tested for nothing.
fn only_computes_with(value: &Expr, position: usize) -> bool {
    use Function::*;
    match value {
        Expr::Call {
            function:
                Add
                | Subtract
                | Multiply
                | Divide
                | Negate
                | Round
                | Truncate
                | Ceil
                | Floor
                | Least
                | Greatest
                | Coalesce
                | Not
                | Append
                | Cast
                | NotNull(_)
                | Varchar { .. },
            args,
            ..
        } => args.iter().all(|arg| only_computes_with(arg, position)),
        // Its tests are at the even places, before the last.
        Expr::Call { function: Case, args, .. } => args.chunks(2).all(|branch| match branch {
            [test, value] => !reads(test, position) && only_computes_with(value, position),
            otherwise => only_computes_with(&otherwise[0], position),
        }),
        Expr::Column(_) => true,
        other => !reads(other, position),
    }
}

fn reads(expr: &Expr, position: usize) -> bool {
    expr.contains(&|part| matches!(part, Expr::Column(column) if column.id as usize == position))
}

/// A capture's lines that insert or that set a join's key, each with a table whose rows that can single out.
pub fn lines_that_join(entry: &Entry) -> Result<Vec<(&str, &str)>> {
    let Some(capture) = Capture::of(entry)? else { return Ok(vec![]) };
    let (written, mut lines) = (CreateCapture::parse(&entry.origin().expect("it is a capture").over_tables)?, vec![]);
    for Link { own: (table, position), other, is_amount, is_last_order, .. } in links(capture.query()) {
        let key = &capture.declaration.tables[table].columns[position].name;
        for class in capture.declaration.classes.iter().filter(|class| class.table == table) {
            let is_insert = class.action == Action::Insert;
            if ((is_insert && !is_last_order) || (!is_insert && !is_amount && class.settable().contains(&position)))
                && written.names(table, (!is_insert).then_some(key))
            {
                lines.push((class.text.as_str(), other.0));
            }
        }
    }
    Ok(lines)
}
