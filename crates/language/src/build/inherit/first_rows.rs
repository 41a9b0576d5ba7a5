//! Sparing a client's `LIMIT` the sort of all rows, where any rows may come first and only their order is given.

use algebra::build::conjuncts;
use algebra::{JoinKind, Plan};
use exact::{Columns, Expr, Result, Type};

use super::{Order, Origin};
use crate::build::PlanBuilder;
use crate::build::expr::substitute;

fn first(rows: Plan, count: &Expr) -> Plan {
    Plan::Limit { input: Box::new(rows), offset: Expr::null(Type::Int8), count: count.clone() }
}

/// Lets each branch of a `UNION ALL` that has no order of its own stop after any `count` rows.
pub fn limit_branches(plan: &mut Plan, count: &Expr) {
    match plan {
        Plan::Keep { input, .. } | Plan::Extend { input, .. } => limit_branches(input, count),
        Plan::Union { inputs, .. } => {
            for branch in inputs.iter_mut().filter(|branch| !Order::of(branch).shows()) {
                *branch = first(branch.take(), count);
            }
        }
        _ => {}
    }
}

/// Where joins make runs of rows that have no order, takes only any `count` of those whose runs are not empty.
pub fn limit_runs(plan: &mut Plan, count: &Expr, builder: &mut PlanBuilder) -> Result<()> {
    if Order::of(plan).origin != Origin::Nothing {
        return Ok(());
    }
    let (mut rows, mut sides, mut conditions) = (plan, vec![], vec![]);
    while Order::of(rows).has_runs {
        rows = match rows {
            Plan::Keep { input, .. } | Plan::Extend { input, .. } => input,
            Plan::Filter { input, conditions: own } => {
                conditions.splice(..0, own.iter().cloned().flat_map(conjuncts));
                input
            }
            Plan::Join { kind: JoinKind::Left | JoinKind::Mark(_), left, .. } => left,
            Plan::Join { kind: JoinKind::Inner, left, right, on } => {
                conditions.splice(..0, on.iter().cloned().flat_map(conjuncts));
                sides.push(&**right);
                left
            }
            _ => return Ok(()),
        };
    }
    // A row has a run if it has a partner on each side, as long as no condition reads two sides.
    let own = Columns::from_iter(rows.columns());
    let mut over = |known: &Columns| Vec::from_iter(conditions.extract_if(.., |it| it.columns().is_subset(known)));
    let filters = over(&own);
    let sides = Vec::from_iter(
        sides.into_iter().rev().map(|side| (side, over(&(&own | &side.columns().into_iter().collect())))),
    );
    // A subquery's column would be computed below the limit, whatever guards it above.
    let has_fallible_column = |node: &Plan| matches!(node, Plan::Extend { column, value, .. } if builder.pullable.contains(column) && value.can_fail());
    if !conditions.is_empty() || rows.contains(&has_fallible_column) {
        return Ok(());
    }
    let mut leading = rows.take().filter(filters);
    for (side, mut on) in sides {
        let copy = builder.copy_plan(side)?;
        let names = side.columns().into_iter().zip(copy.columns().into_iter().map(Expr::from)).collect();
        on.iter_mut().for_each(|condition| substitute(condition, &names));
        leading = leading.join(JoinKind::Semi, copy, on);
    }
    *rows = first(leading, count);
    Ok(())
}
