//! Making one-time tests before the subqueries that rows ask for.
//!
//! A *one-time test* is a conjunct that reads no column, such as an `EXISTS` without correlation.
//!
//! ```sql
//! SELECT id FROM t WHERE id < (SELECT sum(10 / z) FROM u) AND NOT EXISTS (SELECT FROM u WHERE z = 0)
//! ```
//!
//! PostgreSQL tests the second conjunct before it reads any row, and so never divides by zero. The binder joins subqueries
//! in the order written, and each one's gate knows only what lies below it. So the test is first moved down there.

use std::iter::successors;

use exact::{Column, Expr};

use crate::gate::is_subquery;
use crate::{JoinKind, Plan};

/// Moves each one-time test below the joins of its query that `can_fail`. The columns stay as they are.
pub(crate) fn test_first(plan: &mut Plan, can_fail: &impl Fn(&Plan) -> bool) {
    let columns = plan.columns();
    descend(plan, can_fail);
    *plan = plan.take().keep(columns);
}

fn descend(plan: &mut Plan, can_fail: &impl Fn(&Plan) -> bool) {
    // Only a union knows its inputs' columns by their places.
    let is_union = matches!(plan, Plan::Union { .. });
    for input in plan.inputs_mut() {
        if is_union { test_first(input, can_fail) } else { descend(input, can_fail) }
    }
    let Some(length) = length_of_test(plan) else { return };
    let Some(depth) = depth_of_last(below(plan, length), can_fail) else { return };
    let mut rows = below(plan, length).take();
    let own = plan.columns();
    for step in 0..depth {
        if let Plan::Keep { columns, .. } = below(&mut rows, step) {
            columns.extend(&own);
        }
    }
    *below(plan, length) = below(&mut rows, depth).take();
    *below(&mut rows, depth) = plan.take();
    *plan = rows;
}

/// The first input of the first input, and so on.
fn below(plan: &mut Plan, depth: usize) -> &mut Plan {
    (0..depth).fold(plan, |node, _| node.inputs_mut().remove(0))
}

/// If a one-time test ends here, the number of its operators: a join for each subquery, and perhaps a filter.
pub(crate) fn length_of_test(mut node: &Plan) -> Option<usize> {
    let (mut needed, mut length): (Vec<Column>, _) = (Vec::new(), 0);
    loop {
        match node {
            Plan::Filter { conditions, .. } if length == 0 => needed.extend(conditions.iter().flat_map(Expr::columns)),
            Plan::Join { kind, right, on, .. }
                if is_subquery(*kind, right) && (length > 0 || matches!(kind, JoinKind::Semi | JoinKind::Anti)) =>
            {
                let own = [right.columns(), node.defines()].concat();
                needed.extend(on.iter().flat_map(Expr::columns));
                needed.retain(|column| !own.contains(column));
            }
            _ => return None,
        }
        (node, length) = (node.inputs()[0], length + 1);
        if needed.is_empty() {
            return Some(length);
        }
    }
}

/// How many operators a test has to pass to be below all joins that `can_fail`. It passes no earlier test.
fn depth_of_last(plan: &Plan, can_fail: &impl Fn(&Plan) -> bool) -> Option<usize> {
    let commutes = match plan {
        Plan::Filter { .. } | Plan::Extend { .. } | Plan::Keep { .. } => true,
        Plan::Join { kind, right, .. } => is_subquery(*kind, right),
        _ => false,
    };
    if !commutes || length_of_test(plan).is_some() {
        return None;
    }
    depth_of_last(plan.inputs()[0], can_fail).or(can_fail(plan).then_some(0)).map(|depth| depth + 1)
}

/// The columns of each subquery that belongs to a one-time test.
pub(crate) fn subqueries_of_tests(plan: &Plan) -> Vec<Vec<Column>> {
    let mut found = Vec::new();
    plan.walk(&mut |top| {
        let own = successors(Some(top), |node| node.inputs().first().copied()).take(length_of_test(top).unwrap_or(0));
        found.extend(own.filter_map(|node| match node {
            Plan::Join { kind, right, .. } if *kind != JoinKind::Left => Some(right.columns()),
            _ => None,
        }));
    });
    found.retain(|columns| !columns.is_empty());
    found
}

/// A plan that has a row if this one does, and in which only one-time tests can fail. It is what gates a further test, since
/// that may be what spares the rows an error.
pub(crate) fn at_least_the_rows(mut plan: Plan) -> Plan {
    if !plan.can_fail() {
        return plan;
    } else if let Some(length) = length_of_test(&plan) {
        let rows = below(&mut plan, length);
        *rows = at_least_the_rows(rows.take());
        return plan;
    }
    match plan {
        Plan::Filter { input, mut conditions } => {
            let rows = at_least_the_rows(*input);
            let known = rows.columns().into_iter().collect();
            conditions.retain(|condition| !condition.can_fail() && condition.columns().is_subset(&known));
            rows.filter(conditions)
        }
        Plan::Keep { input, .. } | Plan::Extend { input, .. } => at_least_the_rows(*input),
        Plan::Join { kind, left, .. } if kind != JoinKind::Full => at_least_the_rows(*left),
        Plan::Aggregate { input, keys, .. } if !keys.is_empty() => at_least_the_rows(*input),
        _ => Plan::unit(),
    }
}
