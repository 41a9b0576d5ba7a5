//! Whether two computations of one plan can be relied on to agree.
//!
//! Rows reach an aggregate in any order. A sum of floats may then have other digits, and `min`, `max`, a group's key and what a
//! window picks may be another of several equal values, such as 1.0 and 1.00. The latter matter only where something tells them apart.

use std::collections::BTreeMap;

use exact::{Column, Expr, Fold, Function, Type, WindowCall, WindowFunction};

use crate::Plan;

/// How much of a value may change from one computation to the next.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Unsteady {
    Spelling,
    Value,
}

type Columns = BTreeMap<Column, Unsteady>;

/// Whether all computations of the plan give the same rows, as far as these conditions can tell.
pub(super) fn copies_agree(plan: &Plan, conditions: &[Expr]) -> bool {
    unsteady_columns(plan).is_some_and(|columns| are_steady(conditions, &columns))
}

/// Whether the order in which its rows are read shows in none of the plan's values.
pub fn is_steady(plan: &Plan) -> bool {
    unsteady_columns(plan).is_some_and(|columns| columns.is_empty())
}

/// `None` if it is unsteady which rows there are.
fn unsteady_columns(plan: &Plan) -> Option<Columns> {
    let mut columns = Columns::new();
    for input in plan.inputs() {
        columns.extend(unsteady_columns(input)?);
    }
    match plan {
        Plan::Keep { .. } => {}
        Plan::Extend { column, value, .. } => columns.extend(unsteadiness(value, &columns).map(|how| (*column, how))),
        Plan::Filter { conditions, .. } | Plan::Join { on: conditions, .. } if are_steady(conditions, &columns) => {}
        Plan::Union { inputs, columns: united } => {
            for (own, united) in inputs.iter().flat_map(|input| input.columns().into_iter().zip(united)) {
                let worst = columns.get(&own).max(columns.get(united)).copied();
                columns.extend(worst.map(|how| (*united, how)));
            }
        }
        _ if plan.reads().iter().any(|column| columns.contains_key(column)) => return None,
        Plan::Aggregate { aggregates, .. } if aggregates.iter().any(|(_, it)| it.depends_on_order()) => return None,
        Plan::Recursion { recursion, .. } => {
            (is_steady(&recursion.step) && !recursion.step.contains(&|node| matches!(node, Plan::Limit { .. })))
                .then_some(())?;
            // Which of two equal rows goes on shows in all that is made of it.
            (!recursion.is_distinct || !recursion.columns.iter().any(|column| column.ty.has_synonyms()))
                .then_some(())?;
        }
        Plan::Window { input, window } => {
            // Peers are put in order by value, so rows that differ only in spelling may change places.
            let parts_peers = window.calls.iter().any(|(_, call)| call.depends_on_order_of_peers());
            let moved = input.columns().into_iter().filter(|_| parts_peers);
            let is_exact_sum = |call: &WindowCall| call.function == WindowFunction::Fold(Fold::Sum) && !parts_peers;
            let chosen = window.calls.iter().filter(|(_, call)| !is_exact_sum(call)).map(|(column, _)| *column);
            for column in moved.chain(chosen).filter(|column| column.ty.has_synonyms()) {
                columns.entry(column).or_insert(Unsteady::Spelling);
            }
        }
        _ => {}
    }
    Some(columns)
}

fn are_steady(conditions: &[Expr], columns: &Columns) -> bool {
    conditions.iter().all(|condition| unsteadiness(condition, columns).is_none())
}

fn unsteadiness(expr: &Expr, columns: &Columns) -> Option<Unsteady> {
    use Function::*;
    match expr {
        Expr::Column(column) => columns.get(column).copied(),
        Expr::Literal(..) | Expr::Parameter(..) => None,
        Expr::Call { function, args, ty } => match args.iter().filter_map(|arg| unsteadiness(arg, columns)).max()? {
            Unsteady::Value => Some(Unsteady::Value),
            _ if function.is_comparison() || matches!(function, Same | IsNull | Canonical) => None,
            _ if matches!(function, Case | Coalesce) => Some(Unsteady::Spelling),
            _ if matches!(function, Add | Subtract | Multiply) && *ty == Type::Numeric => Some(Unsteady::Spelling),
            _ => Some(Unsteady::Value),
        },
    }
}
