//! An edit of one version of a table, as one of a version with other columns.

use std::borrow::Cow;

use exact::{Expr, Value};
use language::Edit;
use tables::Constrained;

/// What it writes to a column that `to` lacks is left out. Absent if it reads such a column, or meets a type that has changed.
pub fn carried<'a>(edit: &'a Edit, from: &Constrained, to: &Constrained) -> Option<Cow<'a, Edit>> {
    if from.has_columns_of(to) {
        return Some(Cow::Borrowed(edit));
    }
    let place = |at: usize| to.columns.iter().position(|id| *id == from.columns[at]);
    let alike = |at: usize| place(at).filter(|place| to.table.columns[*place].ty == from.table.columns[at].ty);
    let expr = |expr: &Expr| {
        let mut expr = Some(expr).filter(|it| it.columns().iter().all(|it| alike(it.id as usize).is_some()))?.clone();
        expr.replace(&mut |part| match part {
            Expr::Column(column) => place(column.id as usize).map(|place| to.table.column(place).into()),
            _ => None,
        });
        Some(expr)
    };
    let row = |row: &Vec<Value>| {
        let mut new = vec![Value::Null; to.columns.len()];
        for (at, place) in (0..row.len()).filter_map(|at| Some((at, place(at)?))) {
            let (own, theirs) = (from.table.columns[at].ty, to.table.columns[place].ty);
            new[place] =
                row[at].cast(own, theirs).ok().filter(|it| it.cast(theirs, own).is_ok_and(|it| it == row[at]))?;
        }
        Some(new)
    };
    Some(Cow::Owned(match edit {
        Edit::Insert { rows } => Edit::Insert { rows: rows.iter().map(row).collect::<Option<_>>()? },
        Edit::Delete { condition } => Edit::Delete { condition: expr(condition)? },
        Edit::Update { set, condition } => {
            let kept = set.iter().filter(|(at, _)| place(*at).is_some());
            let set: Vec<_> = kept.map(|(at, value)| alike(*at).zip(expr(value))).collect::<Option<_>>()?;
            Edit::Update { condition: if set.is_empty() { false.into() } else { expr(condition)? }, set }
        }
    }))
}
