//! Sets of scenario classes.

use std::collections::BTreeSet;

use algebra::{Plan, Source};
use exact::Expr;
use language::{Action, Class, Declaration};
use serde::{Deserialize, Serialize};

/// One line of `ALLOW`, by its place in the declaration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Line {
    Edit(usize),
    Parameter(usize),
}

pub type Classes = BTreeSet<Line>;

impl Line {
    /// Whether nobody wrote it. It gets no level and no estimate of its own.
    pub(crate) fn is_combination(self, declaration: &Declaration) -> bool {
        matches!(self, Line::Edit(class) if declaration.classes[class].is_combination)
    }

    /// The line, for a person to read.
    pub fn text(self, declaration: &Declaration) -> String {
        match self {
            Line::Edit(class) => declaration.classes[class].text.clone(),
            Line::Parameter(index) => format!("SET ${}", declaration.parameters[index].name),
        }
    }
}

/// The classes that can change what the plan gives.
pub fn acting_in(plan: &Plan, declaration: &Declaration) -> Classes {
    let mut classes = Classes::new();
    plan.walk(&mut |node| {
        match node {
            Plan::Vary { vary, .. } => classes.extend(vary.classes.iter().map(|(class, _)| Line::Edit(*class))),
            Plan::Scan { source: Source::Inserted(table), .. } => {
                classes.extend(inserting(declaration, table).map(Line::Edit));
            }
            _ => {}
        }
        classes.extend(node.exprs().into_iter().flat_map(parameters_in));
    });
    classes
}

pub fn parameters_in(expr: &Expr) -> Classes {
    let mut classes = Classes::new();
    expr.walk(&mut |part| {
        if let Expr::Parameter(index, _) = part {
            classes.insert(Line::Parameter(*index));
        }
    });
    classes
}

/// The classes on a table, each with its place in the declaration.
pub fn on_table<'a>(declaration: &'a Declaration, table: &'a str) -> impl Iterator<Item = (usize, &'a Class)> {
    declaration.classes.iter().enumerate().filter(move |(_, class)| class.table == table)
}

/// The class that lets rows be inserted into a table. If there are several, they all mean the same.
pub fn inserting(declaration: &Declaration, table: &str) -> Option<usize> {
    on_table(declaration, table).find(|(_, class)| class.action == Action::Insert).map(|(index, _)| index)
}
