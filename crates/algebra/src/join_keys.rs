//! The part of a join's conditions that a hash table can decide.

use exact::{Column, Expr, Function, Type};

/// The most digits that a [`Type::Decimal`] with a precision holds.
const DECIMAL_DIGITS_MAX: u16 = 38;

/// Two expressions of one type that are equal exactly when they are identical.
#[derive(Clone, Debug, PartialEq)]
pub struct JoinKey {
    pub left: Expr,
    pub right: Expr,
    /// Whether NULL matches NULL.
    pub nulls_equal: bool,
}

/// Splits the conditions of a join, whose left input has the columns `left`, into keys and the rest, in order.
pub fn join_keys(on: &[Expr], left: &[Column]) -> (Vec<JoinKey>, Vec<Expr>) {
    let mut keys = vec![];
    let mut rest = vec![];
    for condition in on {
        match key(condition, left) {
            Some(key) => keys.push(key),
            None => rest.push(condition.clone()),
        }
    }
    (keys, rest)
}

fn key(condition: &Expr, left_columns: &[Column]) -> Option<JoinKey> {
    let Expr::Call { function: function @ (Function::Equal | Function::Same), args, .. } = condition else {
        return None;
    };
    let reads = |expr: &Expr, side: bool| {
        expr.contains(&|part| matches!(part, Expr::Column(column) if left_columns.contains(column) == side))
    };
    let (left, right) = match args.as_slice() {
        [a, b] if reads(a, true) => (a, b),
        [a, b] => (b, a),
        _ => return None,
    };
    if !reads(left, true) || reads(left, false) || !reads(right, false) || reads(right, true) {
        return None;
    }
    let ty = holding_both(left.ty(), right.ty())?;
    let comparable = |expr: &Expr| {
        let expr = expr.clone().cast(ty).ok()?;
        Some(if ty.has_synonyms() { Expr::Call { function: Function::Canonical, args: vec![expr], ty } } else { expr })
    };
    Some(JoinKey { left: comparable(left)?, right: comparable(right)?, nulls_equal: *function == Function::Same })
}

/// A type to which both cast without loss. For decimals of two scales it is narrower than SQL's common type.
pub fn holding_both(a: Type, b: Type) -> Option<Type> {
    if a == b || (a.is_integer() && b.is_integer()) {
        return Some(a.max(b));
    }
    let digits = |ty| match ty {
        Type::Int2 => Some((Some(5), 0)),
        Type::Int4 => Some((Some(10), 0)),
        Type::Int8 => Some((Some(19), 0)),
        Type::Decimal { precision, scale } => Some((precision.map(|all| u16::from(all).saturating_sub(scale)), scale)),
        _ => None,
    };
    let (Some((whole_a, scale_a)), Some((whole_b, scale_b))) = (digits(a), digits(b)) else { return a.common(b) };
    let scale = scale_a.max(scale_b);
    let precision = whole_a.zip(whole_b).map(|(a, b)| a.max(b) + scale).filter(|all| *all <= DECIMAL_DIGITS_MAX);
    Some(Type::Decimal { precision: precision.map(|all| all as u8), scale })
}
