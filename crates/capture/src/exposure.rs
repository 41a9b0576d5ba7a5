//! What a capture's classes let out of its tables, to someone who may ask it and not read those.
//!
//! A scenario can always test the columns that its class reads, and so learn them a question at a time. What is kept from
//! such an asker is the short cut: `SET region = name`, which would have the result list every name.

use exact::{Expr, Function, Result, Type};
use language::{Action, Class, Edit};
use tables::Entry;

use crate::stored::Capture;

/// Whether the edit puts one column's value into another, and either is text.
pub(crate) fn copies_text(edit: &Edit) -> bool {
    let Edit::Update { set, .. } = edit else { return false };
    set.iter().any(|(position, value)| carries_other(value, *position, is_text(value.ty())))
}

/// Whether a column other than `own` is part of the value, and does not only choose among values.
fn carries_other(value: &Expr, own: usize, is_into_text: bool) -> bool {
    let carries = |part: &Expr| carries_other(part, own, is_into_text);
    match value {
        _ if value.ty() == Type::Bool => false,
        Expr::Column(column) => column.id as usize != own && (is_into_text || is_text(column.ty)),
        Expr::Call { function: Function::Lookup(_), .. } => false,
        other => other.args().iter().any(carries),
    }
}

fn is_text(ty: Type) -> bool {
    ty.is_held_as_text() || ty.is_character()
}

/// The lines of a capture's `ALLOW` that let a scenario read every column of a table, and so pick out any one row. Each
/// comes after the name of that table.
pub fn lines_that_pick_rows(entry: &Entry) -> Result<Vec<(&str, &str)>> {
    let Some(Capture { declaration, .. }) = Capture::of(entry)? else { return Ok(vec![]) };
    let picks_rows = |class: &&Class| {
        let is_set =
            |position| matches!(&class.action, Action::Update(set) if set.iter().any(|(own, _)| *own == position));
        let mut columns = 0..declaration.tables[&class.table].columns.len();
        class.action != Action::Insert && columns.all(|position| class.by.contains(&position) || is_set(position))
    };
    Ok(declaration.classes.iter().filter(picks_rows).map(|class| (&*class.table, &*class.text)).collect())
}
