//! What a scenario may do to a table that its asker may not read.
//!
//! Answers are exact, so a statement that picks one row tells that row's part in them. Such an asker may therefore pick
//! rows only by the columns that the capture's owner has named in a `BY`. A new value picks too, as a `CASE` does, or carries
//! a column into the answer. So it may read just those columns, and compute with the value that it replaces.
//! Not if that is a join's key: after `SET id = (id - 7) * 1000000 + 7` only one row has a partner.

use std::collections::BTreeSet;

use algebra::{Plan, Source};
use exact::{Code, Error, Expr, Function, Result};
use language::{Action, Change, Declaration, Edit, quote};
use statement::Call;
use tables::Entry;

use crate::stored::Capture;

/// Fails if one of the changes picks rows more finely than the user may.
pub(crate) async fn check(call: &Call, entry: &Entry, capture: &Capture, changes: &[Change]) -> Result<()> {
    if call.user.reads_all() {
        return Ok(());
    }
    for change in changes {
        let Some(column) = first_without_by(&capture.declaration, &change.table, picked_by(change, capture.query()))
        else {
            continue;
        };
        let refusal = |denied: Error| match denied.code {
            Code::NOT_PERMITTED => {
                let message = format!("{}, whose rows the statement picks by \"{column}\"", denied.message);
                let hint = format!(
                    "Without SELECT on it, use only the columns that a BY names. The capture's owner can add BY ({}).",
                    quote(column)
                );
                Error::new(denied.code, message).with_hint(hint).at(change.position)
            }
            _ => denied,
        };
        call.check_shows_rows(entry, &change.table).await.map_err(refusal)?;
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
fn picked_by(change: &Change, query: &Plan) -> Vec<usize> {
    let (set, condition) = match &change.edit {
        Edit::Update { set, condition } => (&set[..], condition),
        Edit::Delete { condition } => (&[][..], condition),
        Edit::Insert { .. } => return vec![],
    };
    let mut columns = condition.columns();
    for (position, value) in set {
        let is_plain = only_computes_with(value, *position) && !is_join_key(query, &change.table, *position);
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

/// Whether the query sets the table's column at this position, or a value made of it alone, equal to another column.
fn is_join_key(query: &Plan, table: &str, position: usize) -> bool {
    let mut operators = vec![];
    query.walk(&mut |operator| operators.push(operator));
    let mut own = BTreeSet::new();
    loop {
        let known = own.len();
        for operator in &operators {
            match operator {
                Plan::Scan { source: Source::Named(name), columns } if name == table => {
                    own.extend(columns.iter().filter(|(at, _)| *at == position).map(|(_, column)| *column));
                }
                Plan::Extend { column, value, .. } if value.literal().is_none() && value.columns().is_subset(&own) => {
                    own.insert(*column);
                }
                _ => {}
            }
        }
        if own.len() == known {
            break;
        }
    }
    let has =
        |expr: &Expr, is_own| expr.contains(&|part| matches!(part, Expr::Column(it) if own.contains(it) == is_own));
    let is_key = |part: &Expr| {
        matches!(part, Expr::Call { function: Function::Equal | Function::Same, .. })
            && has(part, true)
            && has(part, false)
    };
    operators.iter().flat_map(|operator| operator.exprs()).any(|expr| expr.contains(&is_key))
}

fn reads(expr: &Expr, position: usize) -> bool {
    expr.contains(&|part| matches!(part, Expr::Column(column) if column.id as usize == position))
}

/// The `INSERT` lines of a capture. A new row can join those of one customer, and so give them a group of their own.
pub fn lines_that_insert(entry: &Entry) -> Result<Vec<&str>> {
    let classes = Capture::of(entry)?.into_iter().flat_map(|capture| &capture.declaration.classes);
    Ok(classes.filter(|class| class.action == Action::Insert).map(|class| class.text.as_str()).collect())
}
