//! What can be told of conditions by looking at them.

use std::collections::HashMap;

use exact::{Aggregate, Column, Expr, Fold, Function, Result, Value};

use crate::{JoinKind, Plan, Source, Sources};

/// The conditions that must all hold for this one to, with what the branches of an `OR` share taken out of it.
pub(crate) fn conjuncts(condition: Expr) -> Vec<Expr> {
    match condition {
        Expr::Literal(Value::Bool(true), _) => vec![],
        Expr::Call { function: Function::And, args, .. } => args.into_iter().flat_map(conjuncts).collect(),
        Expr::Call { function: Function::Or, ref args, .. } => {
            let branches = args.iter().cloned().map(conjuncts).collect();
            factored(branches, |part| !part.can_fail()).unwrap_or_else(|| vec![condition])
        }
        _ => vec![condition],
    }
}

/// An `OR` whose branches have these conjuncts, as those that all share and that `may_leave`, and then the rest. None if there are none.
pub fn factored(mut branches: Vec<Vec<Expr>>, may_leave: impl Fn(&Expr) -> bool) -> Option<Vec<Expr>> {
    let mut shared = branches.first().cloned().unwrap_or_default();
    shared.retain(|part| may_leave(part) && branches.iter().all(|branch| branch.contains(part)));
    if shared.is_empty() {
        return None;
    }
    branches.iter_mut().for_each(|branch| branch.retain(|part| !shared.contains(part)));
    if !branches.iter().any(Vec::is_empty) {
        shared.push(Expr::any(branches.into_iter().map(Expr::all)));
    }
    Some(shared)
}

/// What an `OR` over several tables demands of the one with these columns, if each branch demands something.
pub(super) fn implied(condition: &Expr, columns: &[Column]) -> Option<Expr> {
    let Expr::Call { function: Function::Or, args, .. } = condition else { return None };
    if reads_only(condition, columns) {
        return None;
    }
    let demand = |branch: &Expr| {
        let mut parts = conjuncts(branch.clone());
        parts.retain(|part| !part.can_fail() && !part.columns().is_empty() && reads_only(part, columns));
        (!parts.is_empty()).then(|| Expr::all(parts))
    };
    args.iter().map(demand).collect::<Option<Vec<_>>>().map(Expr::any)
}

/// What `condition`, which confines one column to constants, says of the column that `equality` makes equal to it.
pub(super) fn transferred(condition: &Expr, equality: &Expr) -> Option<Expr> {
    let Expr::Call { function: function @ (Function::Equal | Function::In(_) | Function::Among(_)), args, ty } =
        condition
    else {
        return None;
    };
    let [confined @ Expr::Column(_), constants @ ..] = args.as_slice() else { return None };
    let Expr::Call { function: Function::Equal, args: pair, .. } = equality else { return None };
    let other = &pair[1 - pair.iter().position(|side| side == confined)?];
    let applies = matches!(other, Expr::Column(_))
        && other.ty() == confined.ty()
        && constants.iter().all(|constant| matches!(constant, Expr::Literal(..)));
    let args = std::iter::once(other).chain(constants).cloned();
    applies.then(|| Expr::Call { function: function.clone(), args: args.collect(), ty: *ty })
}

/// What conditions on a `column` that is `CASE WHEN … THEN key END`, as the keys of grouping sets are, demand of the key.
pub(super) fn on_masked_value(conditions: &[Expr], column: Column, value: &Expr) -> Vec<Expr> {
    let Expr::Call { function: Function::Case, args, .. } = value else { return vec![] };
    let [_, key @ Expr::Column(_), Expr::Literal(Value::Null, _)] = &args[..] else { return vec![] };
    let unmasked = HashMap::from([(column, key.clone())]);
    let demands = |condition: &&Expr| {
        !condition.can_fail() && reads_only(condition, &[column]) && rejects_nulls(condition, &[column])
    };
    conditions.iter().filter(demands).map(|condition| substituted(condition.clone(), &unmasked)).collect()
}

/// A group shows one of the spellings of its key, as in `min(n)` for the key `canonical(n)`. A condition that only compares
/// such values is made to read the keys, so that it can be tested before the `input` is grouped.
/// They must be stored values: one that is computed would then be computed early too, and could fail on a row that is dropped.
pub(super) fn on_keys(condition: Expr, input: &Plan, keys: &[Column], aggregates: &[(Column, Aggregate)]) -> Expr {
    fn compared(expr: &Expr, key_of: &impl Fn(&Column) -> Option<Column>) -> Expr {
        use Function::{Abs, Add, And, In, IsNull, Multiply, Negate, Not, Or, Same, Subtract};
        match expr {
            Expr::Column(column) => key_of(column).unwrap_or(*column).into(),
            Expr::Call { function, args, ty }
                if function.is_comparison()
                    || matches!(function, And | Or | Not | Same | IsNull | In(_))
                    || (matches!(function, Add | Subtract | Multiply | Negate | Abs) && ty.is_numeric()) =>
            {
                let args = args.iter().map(|arg| compared(arg, key_of)).collect();
                Expr::Call { function: function.clone(), args, ty: *ty }
            }
            other => other.clone(),
        }
    }
    let key_of = |column: &Column| {
        let (_, shown) = aggregates.iter().find(|(own, it)| own == column && it.fold == Fold::Min)?;
        let Expr::Column(value) = shown.argument else { return None };
        let scans_it =
            |plan: &Plan| matches!(plan, Plan::Scan { columns, .. } if columns.iter().any(|it| it.1 == value));
        input.contains(&scans_it).then_some(())?;
        keys.iter().copied().find(|key| key.ty == column.ty && spelling_of(input, *key) == Some(&shown.argument))
    };
    if condition.columns().iter().any(|column| key_of(column).is_none()) {
        return condition;
    }
    Some(compared(&condition, &key_of)).filter(|it| reads_only(it, keys)).unwrap_or(condition)
}

/// What the column is the canonical form of, in each of the plan's rows.
fn spelling_of(plan: &Plan, key: Column) -> Option<&Expr> {
    match plan {
        Plan::Extend { column, value, .. } if *column == key => {
            value.args().first().filter(|_| matches!(value, Expr::Call { function: Function::Canonical, .. }))
        }
        Plan::Join { kind: JoinKind::Full, .. } => None,
        Plan::Extend { .. } | Plan::Filter { .. } | Plan::Keep { .. } | Plan::Join { .. } => {
            spelling_of(plan.inputs()[0], key)
        }
        _ => None,
    }
}

pub(super) fn reads_only(expr: &Expr, columns: &[Column]) -> bool {
    !expr.contains(&|part| matches!(part, Expr::Column(column) if !columns.contains(column)))
}

/// The conditions that go ahead, and those that stay. If `careful`, one that can fail overtakes none.
pub(super) fn split(conditions: Vec<Expr>, careful: bool, goes: impl Fn(&Expr) -> bool) -> (Vec<Expr>, Vec<Expr>) {
    let mut ahead = vec![];
    let mut behind = vec![];
    for condition in conditions {
        let held = careful && !behind.is_empty() && condition.can_fail();
        if !held && goes(&condition) { ahead.push(condition) } else { behind.push(condition) }
    }
    (ahead, behind)
}

/// Puts `a - b <> 0` before `x / (a - b) > 1`, as PostgreSQL does by their costs. A condition overtakes only one
/// that computes all on which it can fail, so this raises no new error.
pub(super) fn guards_first(conditions: Vec<Expr>) -> Vec<Expr> {
    let mut ordered: Vec<Expr> = vec![];
    for condition in conditions {
        let risks = risks(&condition);
        let guards = |earlier: &Expr| {
            let theirs = self::risks(earlier);
            theirs.len() > risks.len() && risks.iter().all(|risk| theirs.contains(risk))
        };
        let overtaken = ordered.iter().rev().take_while(|earlier| guards(earlier)).count();
        ordered.insert(ordered.len() - overtaken, condition);
    }
    ordered
}

fn risks(expr: &Expr) -> Vec<&Expr> {
    let mut risks = vec![];
    expr.walk(&mut |part| risks.extend(part.call_can_fail().then_some(part)));
    risks
}

/// Whether the condition cannot be true of a row in which all these columns are NULL.
pub(crate) fn rejects_nulls(condition: &Expr, columns: &[Column]) -> bool {
    match condition {
        Expr::Call { function: Function::And, args, .. } => args.iter().any(|arg| rejects_nulls(arg, columns)),
        Expr::Call { function: Function::Or, args, .. } => args.iter().all(|arg| rejects_nulls(arg, columns)),
        Expr::Call { function: Function::Not, args, .. } => match &args[0] {
            Expr::Call { function: Function::IsNull, args, .. } => is_null(&args[0], columns),
            other => is_null(other, columns),
        },
        _ => is_null(condition, columns),
    }
}

fn is_null(expr: &Expr, nulls: &[Column]) -> bool {
    match expr {
        Expr::Column(column) => nulls.contains(column),
        Expr::Call { function, args, .. } => function.is_strict() && args.iter().any(|arg| is_null(arg, nulls)),
        _ => false,
    }
}

/// If the constants make a part fail, it is left as it was: that is an error only for a row that reaches it.
pub(crate) fn substituted(expr: Expr, values: &HashMap<Column, Expr>) -> Expr {
    if !expr.contains(&|part| matches!(part, Expr::Column(column) if values.contains_key(column))) {
        return expr;
    }
    let mut changed = expr.clone();
    changed.replace(&mut |part| if let Expr::Column(column) = part { values.get(column).cloned() } else { None });
    changed.simplify().unwrap_or(expr)
}

/// Drops the tests for NULL that the inputs' tables rule out, which lets most `NOT IN`s be hashed.
pub(super) fn without_null_tests(mut condition: Expr, inputs: [&Plan; 2], sources: &Sources) -> Result<Expr> {
    condition.replace(&mut |part| {
        let Expr::Call { function: Function::IsNull, args, .. } = part else { return None };
        let Expr::Column(column) = args[0] else { return None };
        inputs.iter().any(|input| is_never_null(input, column, sources)).then(|| false.into())
    });
    condition.simplify()
}

fn is_never_null(plan: &Plan, column: Column, sources: &Sources) -> bool {
    match plan {
        Plan::Scan { source: source @ Source::Named(_), columns } => {
            let position = columns.iter().find(|(_, other)| *other == column).map(|(position, _)| *position);
            let statistics = position.and_then(|position| sources.get(source)?.columns.get(position));
            statistics.is_some_and(|statistics| !statistics.nullable)
        }
        Plan::Extend { input, column: copy, value: Expr::Column(original) } if *copy == column => {
            is_never_null(input, *original, sources)
        }
        Plan::Join { kind: JoinKind::Left, left, .. } => is_never_null(left, column, sources),
        Plan::Join { kind: JoinKind::Full, .. } | Plan::Union { .. } | Plan::Vary { .. } => false,
        _ => plan.inputs().into_iter().any(|input| is_never_null(input, column, sources)),
    }
}
