//! Moving a `SELECT`'s conditions into the captures that it reads.
//!
//! A capture's plans have their joins in a good order already, which the optimiser would only disturb. So this moves
//! conditions and nothing else, and only those that cannot fail.

use algebra::{JoinKind, Plan};
use exact::{Column, Expr, Function};
use provenance::across;

/// The same rows, with each condition tested as early as its columns allow.
pub(crate) fn push_down(plan: Plan) -> Plan {
    filtered(plan, vec![])
}

/// The rows that meet a condition, each part of which is tested as early as its columns allow, even if it can fail.
pub(crate) fn filtered_early(plan: Plan, condition: Expr) -> Plan {
    match condition {
        Expr::Call { function: Function::And, args, .. } => filtered(plan, args),
        single => filtered(plan, vec![single]),
    }
}

fn filtered(mut plan: Plan, mut conditions: Vec<Expr>) -> Plan {
    // A condition that has been given a column goes on as what that stands for.
    if let Plan::Extend { column, value, .. } = &plan
        && !value.can_fail()
    {
        conditions
            .iter_mut()
            .filter(|condition| **condition == (*column).into())
            .for_each(|named| *named = value.clone());
    }
    // A row that has found no partner has none of the values that are listed for the partner's key.
    if let Plan::Join { kind: kind @ JoinKind::Left, right, on, .. } = &mut plan
        && !across(&conditions, right, on).is_empty()
    {
        *kind = JoinKind::Inner;
    }
    let mut taking = |available: &[Column]| -> Vec<Expr> {
        conditions
            .extract_if(.., |condition| condition.columns().iter().all(|column| available.contains(column)))
            .collect()
    };
    let below: Vec<Vec<Expr>> = match &mut plan {
        Plan::Filter { input, conditions: own } => {
            // One that can fail stays, and so do those after it.
            let safe = own.iter().take_while(|condition| !condition.can_fail()).count();
            let mut moved: Vec<_> = own.drain(..safe).collect();
            moved.append(&mut conditions);
            return filtered(input.take(), moved).filter(std::mem::take(own));
        }
        Plan::Extend { column, value: Expr::Column(original), .. } => {
            vec![conditions.drain(..).map(|condition| renamed(condition, &[*column], &[*original])).collect()]
        }
        Plan::Union { inputs, columns } => {
            let of_input = |input: &Plan| {
                let own = input.columns();
                conditions.iter().map(|condition| renamed(condition.clone(), columns, &own)).collect()
            };
            let below = inputs.iter().map(of_input).collect();
            conditions.clear();
            below
        }
        Plan::Extend { input, .. } | Plan::Keep { input, .. } | Plan::Sort { input, .. } => {
            vec![taking(&input.columns())]
        }
        Plan::Aggregate { keys, .. } if !keys.is_empty() => vec![taking(keys)],
        Plan::Recursion { recursion, .. } => vec![recursion.on_seed(&mut conditions)],
        Plan::Window { window, .. } => vec![taking(&window.partition)],
        Plan::Join { kind, left, right, on } if *kind != JoinKind::Full => {
            let ours = taking(&left.columns());
            let theirs = if *kind == JoinKind::Inner { taking(&right.columns()) } else { vec![] };
            let (to_right, to_left) = (across(&ours, left, on), across(&theirs, right, on));
            vec![[ours, to_left].concat(), [theirs, to_right].concat()]
        }
        _ => vec![],
    };
    let mut below = below.into_iter();
    for input in plan.inputs_mut() {
        *input = filtered(input.take(), below.next().unwrap_or_default());
    }
    plan.filter(conditions)
}

fn renamed(mut condition: Expr, old: &[Column], new: &[Column]) -> Expr {
    condition.replace(&mut |part| match part {
        Expr::Column(column) => old.iter().position(|own| own == column).map(|place| new[place].into()),
        _ => None,
    });
    condition
}
