//! Brings each test of a rank down to its window, where it can be told for a first match or for a few leaders.
//!
//! `LATERAL … LIMIT 1` is bound as `rank - 0 > 0 AND rank - 0 <= 1`. The optimiser takes a subtraction for something that can fail, and so
//! leaves the test above the join with the outer rows. Each of those would then meet all its candidates.

use algebra::{JoinKind, Plan};
use exact::{Columns, Expr, Function, Value, WindowFunction};

pub fn with_ranks_tested_early(mut plan: Plan) -> Plan {
    let mut ranks = Columns::new();
    plan.walk_mut(&mut |operator| match operator {
        Plan::Window { window, .. } => {
            ranks.extend(window.calls.iter().filter(|(_, call)| is_rank(call.function)).map(|(column, _)| *column))
        }
        Plan::Filter { input, conditions } => {
            conditions.iter_mut().for_each(|condition| condition.replace(&mut |part| without_offset(part, &ranks)));
            let mut is_safe = true;
            conditions.retain(|condition| {
                is_safe &= !condition.can_fail();
                let read = condition.columns();
                !(is_safe && read.len() == 1 && read.is_subset(&ranks) && sinks(condition, &read, input, false))
            });
            if conditions.is_empty() {
                *operator = input.take();
            }
        }
        _ => {}
    });
    plan
}

pub fn is_rank(function: WindowFunction) -> bool {
    matches!(function, WindowFunction::RowNumber | WindowFunction::Rank)
}

fn without_offset(value: &Expr, ranks: &Columns) -> Option<Expr> {
    let Expr::Call { function: Function::Subtract, args, ty } = value else { return None };
    let [Expr::Column(rank), Expr::Literal(Value::Int(0), _)] = args[..] else { return None };
    (ranks.contains(&rank) && rank.ty == *ty).then(|| rank.into())
}

/// Whether the condition on this rank has been put on its window. That is done only from beyond a join, and past nothing that can fail.
fn sinks(condition: &Expr, rank: &Columns, rows: &mut Plan, is_past_a_join: bool) -> bool {
    let has_rank = |side: &Plan| side.columns().iter().any(|column| rank.contains(column));
    let is_its_window =
        |rows: &Plan| matches!(rows, Plan::Window { .. }) && rows.defines().iter().any(|it| rank.contains(it));
    match rows {
        _ if is_its_window(rows) && is_past_a_join => *rows = rows.take().filter(vec![condition.clone()]),
        _ if rows.operator_can_fail(&Expr::can_fail) => return false,
        Plan::Filter { input, conditions } if is_its_window(input) && is_past_a_join => {
            conditions.push(condition.clone())
        }
        Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Filter { input, .. } => {
            return sinks(condition, rank, input, is_past_a_join);
        }
        Plan::Join { kind, left, .. } if *kind != JoinKind::Full && has_rank(left) => {
            return sinks(condition, rank, left, true);
        }
        Plan::Join { kind: JoinKind::Inner, right, .. } => return sinks(condition, rank, right, true),
        _ => return false,
    }
    true
}
