//! The order that a query without `ORDER BY` inherits from what it reads.
//!
//! SQL promises none, but every plan of PostgreSQL's hands rows on in the order in which they come, and people rely on it:
//!
//! ```sql
//! WITH ranked AS (SELECT id FROM t ORDER BY amount DESC) SELECT * FROM ranked LIMIT 2
//! ```
//!
//! Our plans are bags, whose rows arrive from many shards. So where the order shows, it is spelled out: the columns
//! that decide it are carried up to that place, and the rows are sorted there.

use algebra::{Fresh, JoinKind, Plan, SortKey};
use exact::{Column, Expr, Type};

use super::bigint;

/// Whether some `ORDER BY` below has a say in the order of the plan's rows.
pub(super) fn has_sorted_input(plan: &Plan) -> bool {
    matches!(plan, Plan::Sort { .. }) || ordering_inputs(plan).into_iter().any(has_sorted_input)
}

/// The operator that has the first say in the order of the plan's rows.
fn leader(plan: &Plan) -> &Plan {
    match (plan, ordering_inputs(plan).first()) {
        (Plan::Sort { .. } | Plan::Union { .. }, _) | (_, None) => plan,
        (_, Some(input)) => leader(input),
    }
}

/// Whether the plan's rows come in the order of an `ORDER BY`.
pub(super) fn is_sorted(plan: &Plan) -> bool {
    match leader(plan) {
        Plan::Union { inputs, .. } => inputs.iter().any(is_sorted),
        leader => matches!(leader, Plan::Sort { .. }),
    }
}

/// Whether the plan's rows come in the order of a list: that of `VALUES`, or the branches of `UNION ALL`.
pub(super) fn is_listed(plan: &Plan) -> bool {
    match leader(plan) {
        Plan::Values { rows, .. } => rows.len() > 1,
        leader => matches!(leader, Plan::Union { .. }),
    }
}

/// The inputs whose order the operator hands on, the most significant first. A join does as a nested loop would.
fn ordering_inputs(plan: &Plan) -> Vec<&Plan> {
    match plan {
        Plan::Aggregate { .. } | Plan::Join { kind: JoinKind::Full, .. } => Vec::new(),
        Plan::Join { kind, left, .. } if *kind != JoinKind::Inner => vec![left],
        _ => plan.inputs(),
    }
}

/// The keys that put the plan's rows in the order that they inherit. The plan is made to hand on their columns.
pub(super) fn inherited_order(plan: &mut Plan, fresh: &mut Fresh) -> Vec<SortKey> {
    expose_order(plan, false, fresh)
}

/// A sort is done again above, so it stays only where a limit depends on it.
fn expose_order(plan: &mut Plan, is_limited: bool, fresh: &mut Fresh) -> Vec<SortKey> {
    match plan {
        Plan::Sort { keys, .. } if is_limited => keys.clone(),
        Plan::Sort { input, keys } => {
            let keys = std::mem::take(keys);
            *plan = input.take();
            keys
        }
        Plan::Limit { input, .. } => expose_order(input, true, fresh),
        Plan::Keep { input, columns } => {
            let keys = expose_order(input, is_limited, fresh);
            let hidden: Vec<_> = keys.iter().map(|key| key.column).filter(|key| !columns.contains(key)).collect();
            columns.extend(hidden);
            keys
        }
        Plan::Values { columns, rows } if rows.len() > 1 => {
            let row_number = fresh.column(Type::Int8);
            columns.push(row_number);
            rows.iter_mut().zip(0..).for_each(|(row, number)| row.push(bigint(number)));
            vec![SortKey::ascending(row_number)]
        }
        Plan::Union { inputs, columns } => order_of_union(inputs, columns, fresh),
        _ => {
            let ordering = ordering_inputs(plan).len();
            let inputs = plan.inputs_mut().into_iter().take(ordering);
            inputs.flat_map(|input| expose_order(input, is_limited, fresh)).collect()
        }
    }
}

/// By the branch's number, and then by each branch's own keys, which are NULL in the others.
fn order_of_union(branches: &mut [Plan], columns: &mut Vec<Column>, fresh: &mut Fresh) -> Vec<SortKey> {
    let shown: Vec<_> = branches.iter().map(Plan::columns).collect();
    let orders: Vec<_> = branches.iter_mut().map(|branch| inherited_order(branch, fresh)).collect();
    for (number, (branch, mut own)) in branches.iter_mut().zip(shown).enumerate() {
        let mut values = vec![bigint(number as i64)];
        for (owner, order) in orders.iter().enumerate() {
            let value = |key: &SortKey| if owner == number { key.column.into() } else { Expr::null(key.column.ty) };
            values.extend(order.iter().map(value));
        }
        for value in values {
            let column = fresh.column(value.ty());
            *branch = branch.take().extend(column, value);
            own.push(column);
        }
        *branch = branch.take().keep(own);
    }
    let mut keys = vec![SortKey::ascending(fresh.column(Type::Int8))];
    keys.extend(orders.iter().flatten().map(|key| SortKey { column: fresh.column(key.column.ty), ..*key }));
    columns.extend(keys.iter().map(|key| key.column));
    keys
}
