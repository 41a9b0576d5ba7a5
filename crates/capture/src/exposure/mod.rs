//! What a scenario may do to a table that its asker may not read.
//!
//! Answers are exact, so a statement that picks one row tells that row's part in them. Such an asker may therefore pick
//! rows only by the columns that the capture's owner has named in a `BY`. A new value picks too, as a `CASE` does, or carries
//! a column into the answer. So it may read just those columns, and compute with the value that it replaces.
//! Not if that is a join's key: after `SET id = (id - 7) * 1000000 + 7` only one row has a partner.
//!
//! To set a column, or to insert a row, picks rows as well: `SET id = 7` leaves only the calls of customer 7, or puts him first under
//! a `LIMIT`. `SET plan_id = 7` is the same statement, and only the owner can tell the two apart. So **such an asker may change only what
//! a line names,** and `ALL` and `SET *` name nothing. Nor do they let her join a table that she may read to rows that she may not (`keys.rs`).

mod keys;

use std::collections::BTreeSet;

use exact::{Code, Error, Expr, Function, Result};
use itertools::Itertools;
use language::{Action, Change, Class, CreateCapture, Declaration, Domain, Edit, Named, quote, quote_relation};
use statement::Call;
use tables::Entry;

use self::keys::{Link, ROWS, links};
use crate::stored::Capture;

/// Fails if one of the changes picks rows more finely than the user may.
pub(crate) async fn check(call: &Call, entry: &Entry, capture: &Capture, changes: &[Change]) -> Result<()> {
    if call.user.is_administrator() || changes.is_empty() {
        return Ok(());
    }
    let (declaration, links) = (&capture.declaration, links(capture.query()));
    let written = definition_of(entry)?;
    for change in changes {
        let refusal = |denied: Error, column: &str, hint: String| match denied.code {
            Code::NOT_PERMITTED => {
                let message = format!("{}, whose rows the statement picks by \"{column}\"", denied.message);
                Error::new(denied.code, message).with_hint(hint).at(change.position)
            }
            _ => denied,
        };
        if let Some(column) = first_too_fine(declaration, &change.table, picked_by(change, &links))
            && let Err(denied) = call.check_shows_rows(entry, &change.table).await
        {
            let hint = format!(
                "Without SELECT on it, use only the columns that a BY names. The capture's owner can add BY ({}).",
                quote(column)
            );
            return Err(refusal(denied, column, hint));
        }
        let joined = |position: Option<usize>| {
            let own =
                links.iter().filter(move |it| it.own.0 == change.table && position.is_none_or(|at| at == it.own.1));
            let finer =
                |it: &Link| it.other.1 == ROWS || first_without_by(declaration, it.other.0, vec![it.other.1]).is_some();
            Vec::from_iter(own.filter(|it| finer(it)).map(|it| it.other.0))
        };
        let (table, columns) = (quote_relation(&change.table), &declaration.tables[&change.table].columns);
        let needs = match &change.edit {
            Edit::Update { set, .. } => Vec::from_iter(set.iter().map(|(at, _)| {
                let name = &columns[*at].name;
                (Named::Column(name), format!("UPDATE {table} SET {}", quote(name)), joined(Some(*at)))
            })),
            Edit::Delete { .. } => vec![(Named::Deletion, format!("DELETE FROM {table}"), joined(Some(ROWS)))],
            Edit::Insert { .. } => vec![(Named::Insertion, format!("INSERT INTO {table}"), joined(None))],
        };
        for (named, line, joined) in needs {
            let is_unnamed = written.allows_only_wholesale(&change.table, named);
            for picked in [change.table.as_str()].into_iter().chain(joined).filter(|_| is_unnamed) {
                call.check_shows_rows(entry, picked).await.map_err(|denied| {
                    if denied.code != Code::NOT_PERMITTED {
                        return denied;
                    }
                    let message = format!("{}, and no line of ALLOW names this change", denied.message);
                    let hint = format!(
                        "Without SELECT on it, ALL and SET * do not count, nor a line whose limits they lift. The capture's owner can add {line}."
                    );
                    Error::new(denied.code, message).with_hint(hint).at(change.position)
                })?;
            }
        }
    }
    Ok(())
}

fn definition_of(entry: &Entry) -> Result<CreateCapture> {
    CreateCapture::parse(&entry.origin().expect("it is a capture").over_tables)
}

/// Whether a line without limits names the setting of the table's column at this position, or else an insertion.
pub(crate) fn names_change(entry: &Entry, declaration: &Declaration, table: &str, set: Option<usize>) -> Result<bool> {
    let mut classes = declaration.classes.iter().filter(|class| class.table == table && class.scope.is_none());
    let is_allowed = classes.any(|class| match (&class.action, set) {
        (Action::Update(own), Some(position)) => own.contains(&(position, Domain::Any)),
        (action, _) => *action == Action::Insert && set.is_none(),
    });
    let named = set.map_or(Named::Insertion, |at| Named::Column(&declaration.tables[table].columns[at].name));
    Ok(is_allowed && !definition_of(entry)?.allows_only_wholesale(table, named))
}

/// The first of the table's columns at these positions that no `BY` names for all rows.
pub(crate) fn first_without_by<'a>(
    declaration: &'a Declaration,
    table: &str,
    positions: Vec<usize>,
) -> Option<&'a str> {
    let name = |position: usize| declaration.tables[table].columns[position].name.as_str();
    let classes = || declaration.classes.iter().filter(|class| class.table == table && class.scope.is_none());
    let is_named =
        |position: &usize| classes().any(|class| class.by.contains(position) && class.is_by(name(*position)));
    positions.into_iter().find(|position| !is_named(position)).map(name)
}

/// The same for what an admitted statement picks its rows by. The `BY` of a line with a scope counts if the statement is held to
/// that scope, as it is when all lines that could admit it name the column.
pub(crate) fn first_too_fine<'a>(
    declaration: &'a Declaration,
    table: &str,
    mut positions: Vec<usize>,
) -> Option<&'a str> {
    positions.retain(|position| {
        let name = &declaration.tables[table].columns[*position].name;
        let lines = declaration.classes.iter().filter(|class| class.table == table && !class.is_combination);
        let may_read = |class: &&Class| {
            class.action != Action::Insert && (class.by.contains(position) || class.settable().contains(position))
        };
        lines.filter(may_read).map(|class| class.is_by(name)).all_equal_value() != Ok(true)
    });
    first_without_by(declaration, table, positions)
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
        let is_key = links.iter().any(|link| link.is_key && link.own == (&change.table, *position));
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
        Expr::Call { function: Local(_, function), args, .. } if matches!(**function, Add | Subtract | Cast) => {
            args.iter().all(|arg| only_computes_with(arg, position))
        }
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

/// What whoever grants a capture should be told, if the grantee may not read the table beside it.
pub fn warnings(entry: &Entry) -> Result<Vec<(&str, String)>> {
    let Some(capture) = Capture::of(entry)? else { return Ok(vec![]) };
    let (declaration, name, written) = (&capture.declaration, &entry.table.name, definition_of(entry)?);
    let wholesale = declaration.tables.keys().filter(|table| written.has_wholesale_line(table));
    let advice =
        format!("so ALL and SET * in {name} let them change nothing in it: that takes a line which names the change");
    let mut warnings = Vec::from_iter(wholesale.map(|table| (table.as_str(), advice.clone())));
    let links = links(capture.query());
    for class in declaration.classes.iter().filter(|class| !class.is_combination) {
        let (table, is_insert) = (class.table.as_str(), class.action == Action::Insert);
        let is_named = |position: usize| {
            let column = || Named::Column(&declaration.tables[table].columns[position].name);
            (is_insert || class.settable().contains(&position))
                && !written.allows_only_wholesale(table, if is_insert { Named::Insertion } else { column() })
        };
        let joined = links.iter().filter(|link| link.own.0 == table && is_named(link.own.1)).map(|link| link.other.0);
        let warning = format!("but under \"{}\" can have {name} join just a few of its rows", class.text);
        let picked = joined.chain((is_insert && is_named(0)).then_some(table));
        warnings.extend(picked.map(|table| (table, warning.clone())));
    }
    Ok(warnings.into_iter().unique().collect())
}
