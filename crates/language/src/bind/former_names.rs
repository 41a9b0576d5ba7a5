//! The names that a capture has for columns which have since been renamed or dropped.
//!
//! What is typed has the columns of today, in `*`, in `NATURAL` and in a whole row. A former name is only a second way to call a column, and
//! a `*` hands it on. If another column fits the name too, at the same level or further out, the name is ambiguous.

use algebra::Plan;
use exact::{Code, Error, Expr, Result};

use super::Binder;
use super::query::BoundQuery;
use super::scope::{Columns, Scope, find};
use crate::{Name, Table};

/// What a name means that is one column's `own`, or another's `former` one.
pub(crate) fn either<T: PartialEq>(name: &str, own: Option<T>, former: Option<T>) -> Result<Option<T>> {
    match (own, former) {
        (Some(own), Some(former)) if own != former => {
            Err(Error::new(Code::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous")).with_hint(
                "A capture has that name for a column which has been renamed or dropped since. \
                 Write the name with its table's, or send REFRESH CAPTURE.",
            ))
        }
        (own, former) => Ok(own.or(former)),
    }
}

/// Those of a table whose column at each position has this `value`.
pub(super) fn of_table(table: &Table, value: impl Fn(usize) -> Option<Expr>) -> Columns {
    let names =
        table.columns.iter().enumerate().flat_map(|(at, it)| it.former_names.iter().map(move |name| (at, name)));
    names.filter_map(|(at, name)| Some((name.clone(), value(at)?))).collect()
}

/// Those of one value.
pub(super) fn of_value(former: &Columns, value: &Expr) -> Vec<String> {
    former.iter().filter(|(_, own)| own == value).map(|(name, _)| name.clone()).collect()
}

impl Scope {
    /// For the scope of one relation.
    pub fn with_former(mut self, former: Columns) -> Scope {
        self.relations.iter_mut().for_each(|relation| relation.former.clone_from(&former));
        Scope { former, ..self }
    }

    /// Has a column that `USING` calls by its former name go by that. Its name of today is then the second one.
    pub fn call_by_former_name(&mut self, Name { text, .. }: &Name) {
        if let (Ok(None), Ok(Some(value))) =
            (find(&self.columns, text), find(&self.former, text).map(Option::<&Expr>::cloned))
        {
            self.former.retain(|(name, _)| name != text);
            self.former.extend(self.columns.extract_if(.., |(_, own)| *own == value));
            self.columns.push((text.clone(), value));
        }
    }
}

impl BoundQuery {
    /// Those that a `*` has handed on to its columns.
    pub fn former(&self) -> Columns {
        let names =
            self.outputs.iter().flat_map(|it| it.former_names.iter().map(move |name| (name.clone(), it.column.into())));
        names.collect()
    }

    /// For each of its columns.
    pub fn former_names(&self) -> Vec<Vec<String>> {
        self.outputs.iter().map(|output| output.former_names.clone()).collect()
    }

    pub fn with_former_names(mut self, names: Vec<Vec<String>>) -> BoundQuery {
        self.outputs.iter_mut().zip(names).for_each(|(output, names)| output.former_names = names);
        self
    }
}

impl Binder<'_> {
    /// Those of the table of this name, whose `scan` shows these columns.
    pub(super) fn former_in_scan(&self, name: &str, table: &Table, scan: &Plan, columns: &Columns) -> Columns {
        of_table(table, |position| {
            let Some(shown) = self.relations.shown(name) else { return Some(columns[position].1.clone()) };
            if let Some(place) = shown.iter().position(|it| it.position.as_ref() == Ok(&position)) {
                return Some(columns[place].1.clone());
            }
            // It has been dropped. A scan has the table's own columns first.
            scan.columns().get(position).map(|column| (*column).into())
        })
    }
}
