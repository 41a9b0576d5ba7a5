//! Dropping what nobody reads.

use exact::{Column, Columns, Expr};

use crate::gate::is_marked;
use crate::{JoinKind, Plan, join_keys};

/// Removes the columns, and the work behind them, that the result does not need.
pub fn prune(plan: Plan) -> Plan {
    let columns = plan.columns();
    exactly(plan, columns)
}

fn exactly(plan: Plan, columns: Vec<Column>) -> Plan {
    narrow(plan, columns.iter().copied().collect()).keep(columns)
}

/// The plan with at least the `wanted` among its columns.
fn narrow(mut plan: Plan, mut wanted: Columns) -> Plan {
    let unwanted = |column: &Column| !wanted.contains(column);
    let stays = is_marked(&plan);
    match &mut plan {
        _ if stays => {}
        Plan::Scan { columns, .. } => columns.retain(|(_, column)| !unwanted(column)),
        Plan::Values { columns, rows } => {
            rows.iter_mut().for_each(|row| *row = select(std::mem::take(row), columns, &wanted));
            columns.retain(|column| !unwanted(column));
        }
        Plan::Union { inputs, columns } => {
            for input in inputs {
                let own = select(input.columns(), columns, &wanted);
                *input = exactly(input.take(), own);
            }
            columns.retain(|column| !unwanted(column));
            return plan;
        }
        Plan::Keep { input, .. } => return narrow(input.take(), wanted),
        Plan::Extend { input, column, .. } | Plan::Join { kind: JoinKind::Mark(column), left: input, .. }
            if unwanted(column) =>
        {
            return narrow(input.take(), wanted);
        }
        Plan::Join { kind: JoinKind::Left, left, right, on }
            if right.columns().iter().all(unwanted) && matches_once(right, on, &left.columns()) =>
        {
            return narrow(left.take(), wanted);
        }
        Plan::Vary { input, vary } => {
            vary.after.retain(|(_, column)| !unwanted(column));
            if vary.after.is_empty() && !vary.deletes {
                return narrow(input.take(), wanted);
            }
        }
        Plan::Window { input, window } => {
            window.calls.retain(|(column, _)| !unwanted(column));
            if window.calls.is_empty() {
                return narrow(input.take(), wanted);
            } else if !window.calls.iter().any(|(_, call)| call.depends_on_order_of_peers()) {
                window.tie_breakers.clear();
            }
        }
        Plan::Recursion { .. } => wanted.clear(),
        Plan::Aggregate { keys, aggregates, .. } => {
            aggregates.retain(|(column, _)| !unwanted(column));
            if keys.is_empty() && aggregates.is_empty() {
                return Plan::unit();
            }
            wanted.clear();
        }
        _ => {}
    }
    plan.add_reads(&mut wanted);
    let copies = std::iter::repeat_n(wanted, plan.each_input().count());
    plan.each_input_mut().zip(copies).for_each(|(input, wanted)| *input = narrow(input.take(), wanted));
    plan
}

/// The values that stand in the places of wanted columns.
fn select<T>(values: Vec<T>, columns: &[Column], wanted: &Columns) -> Vec<T> {
    values.into_iter().zip(columns).filter(|(_, column)| wanted.contains(column)).map(|(value, _)| value).collect()
}

/// Whether no left row can match two rows of `right`.
fn matches_once(right: &Plan, on: &[Expr], left: &[Column]) -> bool {
    match right {
        Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Filter { input, .. } => {
            matches_once(input, on, left)
        }
        Plan::Aggregate { keys, additive: false, .. } => {
            let (joined, _) = join_keys(on, left);
            keys.iter().all(|key| joined.iter().any(|joined| joined.right == Expr::Column(*key)))
        }
        _ => false,
    }
}
