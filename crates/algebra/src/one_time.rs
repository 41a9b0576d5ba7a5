//! Making one-time tests before the subqueries that rows ask for.
//!
//! ```sql
//! SELECT id FROM t WHERE id < (SELECT sum(10 / z) FROM u) AND NOT EXISTS (SELECT FROM u WHERE z = 0)
//! ```
//!
//! PostgreSQL tests the second conjunct before it reads any row, and so never divides by zero. The binder joins subqueries
//! in the order written, and each one's gate knows only what lies below it. So the test is first moved down there.

use std::collections::BTreeSet;

use exact::{Column, Expr, Function, Type, Value};

use crate::gate::is_subquery;
use crate::stage::same_value_as;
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

/// Whether PostgreSQL has to begin all branches of a union before it can give a row in the order of this key. A key that is
/// constant in each may only be the branch's number, by which we keep the order that PostgreSQL has without sorting.
pub(crate) fn begins_all_branches(plan: &Plan, key: Column) -> bool {
    match plan {
        Plan::Extend { input, column, value } if *column == key => {
            same_value_as(value).is_some_and(|key| begins_all_branches(input, key))
        }
        Plan::Keep { input, .. } | Plan::Extend { input, .. } => begins_all_branches(input, key),
        Plan::Union { inputs, columns } => columns.iter().position(|column| *column == key).is_some_and(|place| {
            inputs.iter().any(|branch| {
                let own = branch.columns()[place];
                !branch.contains(&|node| is_constant(node) && node.defines() == [own])
            })
        }),
        _ => false,
    }
}

fn is_constant(node: &Plan) -> bool {
    matches!(node, Plan::Extend { value, .. } if value.columns().is_empty())
}

/// Whether PostgreSQL plans it as one join of tables, and cannot see from its constants that it has no rows.
pub(crate) fn is_one_query(plan: &Plan) -> bool {
    let mut nodes = vec![plan];
    while let Some(node) = nodes.pop() {
        match node {
            Plan::Join { kind, left, right, .. } if is_subquery(*kind, right) => nodes.push(left),
            Plan::Join { kind: JoinKind::Full, .. } => return false,
            _ if is_constant(node) => return false,
            Plan::Scan { .. } | Plan::Keep { .. } | Plan::Extend { .. } | Plan::Filter { .. } | Plan::Join { .. } => {
                nodes.extend(node.inputs());
            }
            _ => return false,
        }
    }
    !may_be_seen_empty(plan)
}

/// Whether PostgreSQL might see from its constants that some part has no rows, and so make none of that part's tests.
/// It takes two comparisons with constants to contradict each other. A `<>` counts, since it may be denied further out.
pub(crate) fn may_be_seen_empty(plan: &Plan) -> bool {
    let (mut constants, mut tested) = (BTreeSet::new(), BTreeSet::new());
    let (mut comparisons, mut has_unknown) = (0, false);
    plan.walk(&mut |node| {
        match node {
            Plan::Extend { column, .. } if is_constant(node) => _ = constants.insert(*column),
            Plan::Extend { .. } => {}
            Plan::Filter { .. } | Plan::Join { .. } => tested.extend(node.reads()),
            _ => return,
        }
        for expr in node.exprs() {
            expr.walk(&mut |part| match part {
                Expr::Call { function: Function::Equal | Function::NotEqual, .. } => {
                    comparisons += usize::from(compares_a_constant(part));
                }
                _ => has_unknown |= matches!(part, Expr::Literal(Value::Null, Type::Bool)),
            });
        }
    });
    comparisons > 1 || has_unknown || !constants.is_disjoint(&tested)
}

fn compares_a_constant(comparison: &Expr) -> bool {
    comparison.args().iter().any(|side| side.columns().is_empty())
}

/// Whether PostgreSQL may take it to equate something with a constant. Of two such conditions it can see, while it plans,
/// that they contradict each other.
pub fn may_fix_a_value(condition: &Expr) -> bool {
    let is_inequality =
        |part: &Expr| matches!(part, Expr::Call { function: Function::NotEqual, .. }) && compares_a_constant(part);
    match condition {
        Expr::Call { function: Function::Equal, .. } => compares_a_constant(condition),
        Expr::Call { function: Function::Not | Function::NotEqual, args, .. } => {
            args.iter().any(|arg| arg.contains(&is_inequality))
        }
        _ => false,
    }
}
