//! The order in which PostgreSQL tests the conjuncts of a statement's `WHERE`.
//!
//! It tests the cheapest first, and stops at one that is not true. So `WHERE a / b > 1 AND b <> 0` never divides by
//! zero there, under any plan, and a scenario with that condition must not either.

use std::collections::HashMap;

use exact::{Expr, Function, Type, Value};

use crate::build::expr::{boolean_call, not, split_conjuncts};

/// A list this long is hashed, for the price of two calls.
const MIN_HASHED_MEMBERS: usize = 9;

pub(super) fn in_order_of_cost(condition: Expr, written: &WrittenCasts) -> Expr {
    let mut conjuncts = Vec::new();
    split_conjuncts(with_denials_apart(condition), &mut conjuncts);
    let is_equality = |conjunct: &Expr| matches!(conjunct, Expr::Call { function: Function::Equal, .. });
    if conjuncts.iter().any(Expr::can_fail) {
        // The planner sets equalities aside to reason about them, and puts them back last.
        conjuncts.sort_by_cached_key(|conjunct| (cost(conjunct, written), is_equality(conjunct)));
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

/// The casts that a statement writes out, each with the calls that PostgreSQL makes for it. One that is only implied
/// looks the same once it is bound, and may cost less.
#[derive(Default)]
pub(super) struct WrittenCasts(HashMap<Expr, usize>);

impl WrittenCasts {
    /// Notes a bound cast, if it is one, and the type that it was written with.
    pub(super) fn note(&mut self, cast: &Expr, to: Type) {
        let Expr::Call { function: Function::Cast, args, .. } = cast else { return };
        // A numeric is limited once it has been made, unless it is a column's that only gains whole digits.
        let from = args[0].ty();
        let only_widens = matches!((&args[0], from, to), (Expr::Column(_), Type::Decimal { .. }, Type::Decimal { .. }))
            && from.common(to) == Some(to);
        let is_limited = matches!(to, Type::Decimal { .. }) && !only_widens;
        if !args[0].columns().is_empty()
            && let Ok(cast) = cast.clone().simplify()
        {
            self.0.entry(cast).or_insert(calls_in_cast(from, to) + usize::from(is_limited));
        }
    }
}

/// In halves of a function call, which is what each member of an `IN` list counts for.
fn cost(expr: &Expr, written: &WrittenCasts) -> usize {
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
        Function::Cast => 2 * written.0.get(expr).copied().unwrap_or_else(|| calls_in_cast(args[0].ty(), *ty)),
        _ => 2,
    };
    let needs_cast = |arg: &&Expr| arg.literal().is_none() && is_cast_only_there(function, args, arg.ty());
    let is_spared = |arg: &&Expr| is_cast_only_here(expr, arg) && !written.0.contains_key(arg);
    let of_arguments: usize = args.iter().map(|arg| cost(arg, written)).sum();
    own + of_arguments + 2 * args.iter().filter(needs_cast).count() - 2 * args.iter().filter(is_spared).count()
}

/// Whether PostgreSQL casts an argument of this type that our kernels take as it is.
fn is_cast_only_there(function: &Function, args: &[Expr], ty: Type) -> bool {
    let has = |test: &dyn Fn(Type) -> bool| args.iter().any(|arg| test(arg.ty()));
    if matches!(function, Function::Multiply | Function::Divide) && has(&|other| other == Type::Interval) {
        return ty != Type::Interval && ty != Type::Float8;
    }
    ty.is_integer()
        && match function {
            Function::Cast | Function::Concat | Function::ConcatWith => false,
            // The places stay an `integer`.
            Function::Round | Function::Truncate => ty == Type::Int2 || !has(&|other| other.is_numeric()),
            Function::WidthBucket => ty == Type::Int2,
            Function::Quotient => true,
            Function::Add | Function::Subtract if has(&|other| other == Type::Date) => ty == Type::Int2,
            Function::Modulo => has(&|other| other.is_numeric() || other > ty),
            _ => has(&|other| other.is_numeric()),
        }
}

/// Whether the argument is a cast that PostgreSQL does without, since it has operators for mixed widths and for dates.
fn is_cast_only_here(call: &Expr, arg: &Expr) -> bool {
    let Expr::Call { function, .. } = call else { return false };
    let Expr::Call { function: Function::Cast, args, ty } = arg else { return false };
    match function {
        Function::In(_) => {
            (args[0].ty().is_integer() && ty.is_integer()) || (args[0].ty().is_moment() && ty.is_moment())
        }
        Function::Add | Function::Subtract if args[0].ty() == Type::Date => {
            *ty == Type::Timestamp && call.ty() != Type::Interval
        }
        _ => function.operator().is_some() && (args[0].ty(), *ty) == (Type::Float4, Type::Float8),
    }
}

/// PostgreSQL has one type for all numerics, and casts from and to text by an output and an input function.
fn calls_in_cast(from: Type, to: Type) -> usize {
    let is_through_text = (from == Type::Text) != (to == Type::Text) && from != Type::Bool;
    usize::from(!(from.is_numeric() && to.is_numeric())) + usize::from(is_through_text)
}
