//! The order in which PostgreSQL tests the conjuncts of a statement's `WHERE`.
//!
//! It tests the cheapest first, and stops at one that is not true. So `WHERE a / b > 1 AND b <> 0` never divides by
//! zero there, under any plan, and a scenario with that condition must not either.

use exact::{Expr, Function, Type, Value};

use crate::build::expr::{boolean_call, not, split_conjuncts};

/// A list this long is hashed, for the price of two calls.
const MIN_HASHED_MEMBERS: usize = 9;

pub(super) fn in_order_of_cost(condition: Expr) -> Expr {
    let mut conjuncts = Vec::new();
    split_conjuncts(with_denials_apart(condition), &mut conjuncts);
    let is_equality = |conjunct: &Expr| matches!(conjunct, Expr::Call { function: Function::Equal, .. });
    if conjuncts.iter().any(Expr::can_fail) {
        // The planner sets equalities aside to reason about them, and puts them back last.
        conjuncts.sort_by_cached_key(|conjunct| (cost(conjunct), is_equality(conjunct)));
    }
    // `AND` goes on after a NULL, so each guard is made false instead.
    let guards = conjuncts.iter().rposition(Expr::can_fail).unwrap_or(0);
    for guard in &mut conjuncts[..guards] {
        *guard = boolean_call(Function::Coalesce, vec![std::mem::replace(guard, false.into()), false.into()]);
    }
    Expr::all(conjuncts)
}

/// Writes each conjunct `NOT (a OR b)`, which `NOT IN` is too, as `NOT a AND NOT b`.
fn with_denials_apart(condition: Expr) -> Expr {
    match condition {
        Expr::Call { function: Function::And, args, .. } => Expr::all(args.into_iter().map(with_denials_apart)),
        Expr::Call { function: Function::Not, ref args, .. }
            if let Expr::Call { function: Function::Or, args: denied, .. } = &args[0]
                && !is_list_with_null(denied) =>
        {
            Expr::all(denied.iter().cloned().map(not).map(with_denials_apart))
        }
        other => other,
    }
}

/// We keep a list's NULL beside it. In PostgreSQL it is a member, and so cannot spare the value from being computed.
fn is_list_with_null(alternatives: &[Expr]) -> bool {
    matches!(alternatives[0], Expr::Call { function: Function::In(_), .. })
        && alternatives.iter().any(|alternative| alternative.literal() == Some(&Value::Null))
}

/// In halves of a function call, which is what each member of an `IN` list counts for.
fn cost(expr: &Expr) -> usize {
    let Expr::Call { function, args, ty } = expr else { return 0 };
    let own = match function {
        Function::Or if is_list_with_null(args) => 1,
        Function::And | Function::Or | Function::Not | Function::IsNull | Function::Case | Function::Coalesce => 0,
        Function::Same if matches!(args[1], Expr::Literal(Value::Bool(_), _)) => 0,
        Function::In(members) => {
            if members.len() < MIN_HASHED_MEMBERS {
                members.len()
            } else {
                4
            }
        }
        // PostgreSQL has operators for mixed widths of integer, and one type for all numerics.
        Function::Cast if is_widening(args[0].ty(), *ty) => 0,
        Function::Cast => 2 * calls_in_cast(args[0].ty(), *ty),
        _ => 2,
    };
    // Our kernels take an integer beside a numeric as it is, where PostgreSQL calls a cast.
    let is_cast = |arg: &&Expr| arg.ty().is_integer() && arg.literal().is_none();
    let is_mixed =
        !matches!(function, Function::Round | Function::Truncate) && args.iter().any(|arg| arg.ty().is_numeric());
    let casts = if is_mixed { args.iter().filter(is_cast).count() } else { 0 };
    // And we widen a real beside a double, where PostgreSQL has an operator for the two.
    let is_widened = |arg: &&Expr| match arg {
        Expr::Call { function: Function::Cast, args, ty: Type::Float8 } => args[0].ty() == Type::Float4,
        _ => false,
    };
    let spared = if function.operator().is_some() { args.iter().filter(is_widened).count() } else { 0 };
    own + 2 * casts + args.iter().map(cost).sum::<usize>() - 2 * spared
}

/// PostgreSQL casts from and to text by an output and an input function, and limits a numeric once it has made it.
fn calls_in_cast(from: Type, to: Type) -> usize {
    let is_through_text = (from == Type::Text) != (to == Type::Text) && from != Type::Bool;
    let is_limited = !from.is_numeric() && matches!(to, Type::Decimal { precision: Some(_), .. });
    1 + usize::from(is_through_text) + usize::from(is_limited)
}

fn is_widening(from: Type, to: Type) -> bool {
    let unbounded = matches!(to, Type::Numeric | Type::Decimal { precision: None, .. });
    (from.is_integer() && to.is_integer() && from < to) || (from.is_numeric() && unbounded)
}
