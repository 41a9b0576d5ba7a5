//! Bounds on what many relaxed queries can return.
//!
//! Relaxing more can lose a row, so one relaxed query says nothing of another. But leave out of a plan all that its open
//! switches can affect: the conditions that they decide, the aggregates, the windows and the conditions on those. What
//! remains is its *envelope*. For every setting of the switches, each row of the plan has a counterpart there that agrees
//! with it on the columns that are left. If the envelope has no row, no setting has one.
//!
//! These are the *possible* rows of an incomplete database. Their opposite, the *certain* rows, are there under every
//! setting. They let the envelope see through a `LIMIT`: a row that a hundred certain rows sort before is never among
//! the first hundred.

use algebra::{Fresh, JoinKind, Plan, SortKey, Window};
use exact::{Column, Exclusion, Expr, Fold, Function, Type, Value, WindowCall, WindowFunction};

/// The plan's parameters are all open switches.
pub(crate) fn envelope(plan: Plan) -> Plan {
    let fresh = &mut Fresh::after([&plan]);
    possible(plan, fresh)
}

fn possible(plan: Plan, fresh: &mut Fresh) -> Plan {
    if !is_open(&plan) {
        return plan;
    }
    match plan {
        Plan::Limit { input, offset, count } => match (*input, end_of(&offset, &count)) {
            (Plan::Sort { input, keys }, Some(end)) => possibly_first(*input, &keys, end, fresh),
            (input, _) => possible(input, fresh),
        },
        Plan::Sort { input, .. } | Plan::Window { input, .. } | Plan::Series { input, .. } => possible(*input, fresh),
        Plan::Filter { input, mut conditions } => {
            let input = possible(*input, fresh);
            let left = input.columns();
            conditions.retain(|condition| is_settled(condition, &left));
            input.filter(conditions)
        }
        Plan::Extend { input, column, value } => extended(possible(*input, fresh), column, value),
        Plan::Keep { input, columns } => kept(possible(*input, fresh), columns),
        Plan::Aggregate { keys, .. } if keys.is_empty() => Plan::unit(),
        Plan::Aggregate { input, keys, .. } => grouped(possible(*input, fresh), keys),
        Plan::Join { kind, left, right, on } => possible_join(kind, *left, *right, on, fresh),
        Plan::Union { inputs, columns } => {
            united(inputs.into_iter().map(|input| (input.columns(), possible(input, fresh))).collect(), &columns)
        }
        Plan::Scan { .. } | Plan::Values { .. } | Plan::Vary { .. } | Plan::Recursion { .. } => Plan::unit(),
    }
}

fn possible_join(kind: JoinKind, left: Plan, right: Plan, mut on: Vec<Expr>, fresh: &mut Fresh) -> Plan {
    let right_is_open = is_open(&right);
    let (left, right) = (possible(left, fresh), possible(right, fresh));
    let columns = [left.columns(), right.columns()].concat();
    match kind {
        JoinKind::Full => Plan::unit(),
        _ if !on.iter().all(|condition| is_settled(condition, &columns)) => left,
        JoinKind::Anti if right_is_open => left,
        // Under some setting a left row may find none of its possible partners, so one copy of it is given none.
        JoinKind::Left | JoinKind::Mark(_) if right_is_open => {
            let may_match = fresh.column(Type::Bool);
            let copies = Plan::Values { columns: vec![may_match], rows: vec![vec![true.into()], vec![false.into()]] };
            on.push(may_match.into());
            left.join(JoinKind::Inner, copies, Vec::new()).join(kind, right, on)
        }
        _ => left.join(kind, right, on),
    }
}

/// The possible rows that fewer than `end` certain ones sort before.
fn possibly_first(rows: Plan, keys: &[SortKey], end: i64, fresh: &mut Fresh) -> Plan {
    let candidates = possible(rows.clone(), fresh);
    let Some(rivals) = certain(rows) else { return candidates };
    let (columns, of_rivals) = (candidates.columns(), rivals.columns());
    let is_known = |key: &&SortKey| columns.contains(&key.column) && of_rivals.contains(&key.column);
    let order: Vec<SortKey> = keys.iter().take_while(is_known).copied().collect();
    if order.is_empty() {
        return candidates;
    }
    // Both kinds of row are sorted together. `rival` is NULL in a candidate, so a running count passes over those.
    let rival = fresh.column(Type::Bool);
    let candidates = candidates.extend(rival, Expr::null(Type::Bool));
    let unknown = columns.iter().filter(|column| !of_rivals.contains(column));
    let rivals =
        unknown.fold(rivals, |rows, column| rows.extend(*column, Expr::null(column.ty))).extend(rival, true.into());
    let all = candidates.columns();
    let inputs = [candidates, rivals].map(|rows| rows.keep(all.clone()).renumbered(fresh)).into();
    let mut count = WindowCall::new(WindowFunction::Fold(Fold::Count), vec![rival.into()], Type::Int8);
    count.frame.exclusion = Exclusion::Group;
    let ahead = fresh.column(Type::Int8);
    let ranked =
        Plan::Union { inputs, columns: all }.window(Window { order, calls: vec![(ahead, count)], ..Window::default() });
    let test = |function, args| Expr::Call { function, args, ty: Type::Bool };
    let conditions =
        vec![test(Function::IsNull, vec![rival.into()]), test(Function::Less, vec![ahead.into(), Expr::integer(end)])];
    ranked.filter(conditions).keep(columns)
}

/// Rows that each have a counterpart of their own in the plan under every setting. None, if none are known.
fn certain(plan: Plan) -> Option<Plan> {
    if !is_open(&plan) {
        return Some(plan);
    }
    Some(match plan {
        Plan::Sort { input, .. } | Plan::Window { input, .. } => certain(*input)?,
        Plan::Filter { input, conditions } => {
            let input = certain(*input)?;
            let conditions = strictest(conditions, &input.columns())?;
            input.filter(conditions)
        }
        Plan::Extend { input, column, value } => extended(certain(*input)?, column, value),
        Plan::Keep { input, columns } => kept(certain(*input)?, columns),
        Plan::Aggregate { keys, .. } if keys.is_empty() => Plan::unit(),
        Plan::Aggregate { input, keys, .. } => grouped(certain(*input)?, keys),
        Plan::Join { kind, left, right, on } => {
            let kind = match kind {
                _ if !is_open(&right) && !on.iter().any(has_switch) && kind != JoinKind::Full => kind,
                JoinKind::Inner | JoinKind::Left | JoinKind::Full => JoinKind::Inner,
                JoinKind::Semi => kind,
                JoinKind::Mark(_) => return certain(*left),
                JoinKind::Anti => return None,
            };
            let (left, right) = (certain(*left)?, certain(*right)?);
            let on = strictest(on, &[left.columns(), right.columns()].concat())?;
            left.join(kind, right, on)
        }
        Plan::Union { inputs, columns } => {
            let known: Vec<_> =
                inputs.into_iter().filter_map(|input| Some((input.columns(), certain(input)?))).collect();
            if known.is_empty() {
                return None;
            }
            united(known, &columns)
        }
        _ => return None,
    })
}

/// The conditions with their switches off, if that is when they are hardest to meet, and these columns then settle them.
fn strictest(mut conditions: Vec<Expr>, columns: &[Column]) -> Option<Vec<Expr>> {
    fn switch_off(condition: &mut Expr) {
        match condition {
            Expr::Parameter(..) => *condition = false.into(),
            Expr::Call { function: Function::And | Function::Or, args, .. } => args.iter_mut().for_each(switch_off),
            _ => {}
        }
    }
    conditions.iter_mut().for_each(switch_off);
    conditions.iter().all(|condition| is_settled(condition, columns)).then_some(conditions)
}

/// The number of the last row that a limit takes, if it is settled.
fn end_of(offset: &Expr, count: &Expr) -> Option<i64> {
    match (offset.literal()?, count.literal()?) {
        (Value::Null, Value::Int(count)) => Some(*count),
        (Value::Int(offset), Value::Int(count)) => offset.checked_add(*count),
        _ => None,
    }
}

fn extended(input: Plan, column: Column, value: Expr) -> Plan {
    if is_settled(&value, &input.columns()) { input.extend(column, value) } else { input }
}

fn kept(input: Plan, columns: Vec<Column>) -> Plan {
    let columns = among(columns, &input);
    input.keep(columns)
}

/// The groups by the keys that are left.
fn grouped(input: Plan, keys: Vec<Column>) -> Plan {
    match among(keys, &input) {
        keys if keys.is_empty() => any_row(input),
        keys => input.aggregate(keys, Vec::new()),
    }
}

/// The union of what is left of some branches, each with the columns that it had, in the places that all have left.
fn united(branches: Vec<(Vec<Column>, Plan)>, columns: &[Column]) -> Plan {
    let is_left = |at: &usize| branches.iter().all(|(own, input)| input.columns().contains(&own[*at]));
    let places: Vec<_> = (0..columns.len()).filter(is_left).collect();
    let select = |columns: &[Column]| places.iter().map(|at| columns[*at]).collect();
    let inputs = branches.into_iter().map(|(own, input)| input.keep(select(&own))).collect();
    Plan::Union { inputs, columns: select(columns) }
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
