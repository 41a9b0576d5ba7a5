//! Small expressions whose types are known to fit.

use std::collections::BTreeMap;

use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value};

pub fn size(expr: &Expr) -> usize {
    1 + expr.args().iter().map(size).sum::<usize>()
}

/// A call with a boolean result whose arguments need no casts.
pub fn boolean_call(function: Function, args: Vec<Expr>) -> Expr {
    Expr::Call { function, args, ty: Type::Bool }
}

pub fn not(condition: Expr) -> Expr {
    boolean_call(Function::Not, vec![condition])
}

pub fn is_null(value: Expr) -> Expr {
    boolean_call(Function::IsNull, vec![value])
}

pub fn bigint(value: i64) -> Expr {
    Expr::Literal(Value::Int(value), Type::Int8)
}

/// The value by which rows group and sort.
pub fn canonical(value: Expr) -> Expr {
    let ty = value.ty();
    if ty.has_synonyms() { Expr::Call { function: Function::Canonical, args: vec![value], ty } } else { value }
}

/// A value that is equal only where the column's is identical. 1.0 and 1.00 are equal, but can be told apart.
pub fn identity(column: &Column) -> Result<Expr> {
    Expr::from(*column).spelling()
}

/// Replaces columns in an expression.
pub fn substitute(expr: &mut Expr, with: &BTreeMap<Column, Expr>) {
    expr.replace(&mut |part| if let Expr::Column(column) = part { with.get(column).cloned() } else { None });
}

/// Adds the conjuncts of `condition` to `conjuncts`, but for those that are plainly true.
pub fn split_conjuncts(condition: Expr, conjuncts: &mut Vec<Expr>) {
    match condition {
        Expr::Call { function: Function::And, args, .. } => {
            args.into_iter().for_each(|arg| split_conjuncts(arg, conjuncts))
        }
        Expr::Literal(Value::Bool(true), _) => {}
        other => conjuncts.push(other),
    }
}

/// One of `columns` that is not NULL wherever the expression is not.
pub fn never_null_in(expr: &Expr, columns: &[Column]) -> Option<Column> {
    match expr {
        Expr::Column(column) => columns.contains(column).then_some(*column),
        Expr::Call { function, args, .. } if function.is_strict() => {
            args.iter().find_map(|arg| never_null_in(arg, columns))
        }
        _ => None,
    }
}

/// Whether the expression is NULL, and raises no error, on a row in which these columns are padded with NULLs.
pub fn is_null_when_padded(expr: &Expr, padded: &[Column]) -> bool {
    let fails_there = |part: &Expr| part.call_can_fail() && never_null_in(part, padded).is_none();
    never_null_in(expr, padded).is_some() && !expr.contains(&fails_there)
}

/// Whether an error may depend on which rows it is evaluated for. That of a constant, not yet computed here, does not.
pub fn fails_on_rows(expr: &Expr) -> bool {
    expr.contains(&|part| part.call_can_fail() && !part.columns().is_empty())
}

/// Some value of a group, where it is known that all are equal or that there is at most one.
pub fn any_value(argument: Expr) -> Aggregate {
    Aggregate { fold: Fold::Min, ty: argument.ty(), argument, distinct: false }
}
