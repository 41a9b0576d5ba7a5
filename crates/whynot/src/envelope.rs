//! A bound on what any of many relaxed queries can return.
//!
//! Relaxing more can lose a row, so one relaxed query says nothing of another. But leave out of a plan all that its open
//! switches can affect: the conditions that they decide, the limits, the aggregates, the windows and the conditions
//! on those. What remains is its *envelope*. For every setting of the switches, each row of the plan has a counterpart
//! there that agrees with it on the columns that are left. If the envelope has no row, no setting has one.

use algebra::{JoinKind, Plan};
use exact::{Column, Expr, Type, Value};

/// The plan's parameters are all open switches.
pub(crate) fn envelope(plan: Plan) -> Plan {
    if !is_open(&plan) {
        return plan;
    }
    match plan {
        Plan::Sort { input, .. } | Plan::Limit { input, .. } | Plan::Window { input, .. } => envelope(*input),
        Plan::Series { input, .. } => envelope(*input),
        Plan::Filter { input, mut conditions } => {
            let input = envelope(*input);
            let left = input.columns();
            conditions.retain(|condition| is_settled(condition, &left));
            input.filter(conditions)
        }
        Plan::Extend { input, column, value } => match envelope(*input) {
            input if is_settled(&value, &input.columns()) => input.extend(column, value),
            input => input,
        },
        Plan::Keep { input, columns } => {
            let input = envelope(*input);
            let columns = among(columns, &input);
            input.keep(columns)
        }
        Plan::Aggregate { keys, .. } if keys.is_empty() => Plan::unit(),
        Plan::Aggregate { input, keys, .. } => {
            let input = envelope(*input);
            match among(keys, &input) {
                keys if keys.is_empty() => any_row(input),
                keys => input.aggregate(keys, Vec::new()),
            }
        }
        Plan::Join { kind, left, right, on } => join(kind, *left, *right, on),
        Plan::Union { inputs, columns } => {
            let branches: Vec<_> = inputs.into_iter().map(|input| (input.columns(), envelope(input))).collect();
            let is_left = |at: &usize| branches.iter().all(|(own, input)| input.columns().contains(&own[*at]));
            let places: Vec<_> = (0..columns.len()).filter(is_left).collect();
            let select = |columns: &[Column]| places.iter().map(|at| columns[*at]).collect();
            let inputs = branches.into_iter().map(|(own, input)| input.keep(select(&own))).collect();
            Plan::Union { inputs, columns: select(&columns) }
        }
        Plan::Scan { .. } | Plan::Values { .. } | Plan::Vary { .. } => Plan::unit(),
    }
}

fn join(kind: JoinKind, left: Plan, right: Plan, on: Vec<Expr>) -> Plan {
    // More rows on the right would take away a left row's padding, or turn its mark.
    let may_widen = matches!(kind, JoinKind::Inner | JoinKind::Semi) || !is_open(&right);
    let (left, right) = (envelope(left), envelope(right));
    let columns = [left.columns(), right.columns()].concat();
    match kind {
        JoinKind::Full => Plan::unit(),
        _ if may_widen && on.iter().all(|condition| is_settled(condition, &columns)) => left.join(kind, right, on),
        _ => left,
    }
}

fn has_switch(expr: &Expr) -> bool {
    expr.contains(&|part| matches!(part, Expr::Parameter(..)))
}

fn is_open(plan: &Plan) -> bool {
    plan.contains(&|node| node.exprs().into_iter().any(has_switch))
}

/// Whether it has the same value under every setting, and can be computed from these columns.
fn is_settled(expr: &Expr, columns: &[Column]) -> bool {
    !has_switch(expr) && expr.columns().iter().all(|column| columns.contains(column))
}

fn among(mut columns: Vec<Column>, plan: &Plan) -> Vec<Column> {
    let left = plan.columns();
    columns.retain(|column| left.contains(column));
    columns
}

/// One row without columns, if the plan has any row.
fn any_row(plan: Plan) -> Plan {
    let count = Expr::Literal(Value::Int(1), Type::Int8);
    Plan::Limit { input: Box::new(plan.keep(Vec::new())), offset: Expr::null(Type::Int8), count }
}
