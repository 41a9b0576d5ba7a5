//! What a statement's condition implies of the rows that it picks.
//!
//! `WHERE seconds < 100` plainly stays within the scope `seconds <= 120`, and `100 / seconds` cannot fail
//! `WHERE seconds > 0`. Seeing that spares a scenario its validation query, which may have to read a whole table.

use exact::{Bounds, Column, Expr, Function, Value};

use crate::build::conjuncts;

/// The rows for which a condition is true.
pub struct Picked<'a> {
    conjuncts: Vec<Expr>,
    /// Of all rows.
    bounds: &'a dyn Fn(Column) -> Bounds,
}

impl<'a> Picked<'a> {
    pub fn by(condition: &Expr, bounds: &'a dyn Fn(Column) -> Bounds) -> Picked<'a> {
        Picked { conjuncts: conjuncts(condition.clone()), bounds }
    }

    /// What can be said of a value in these rows.
    pub fn bounds(&self, value: &Expr) -> Bounds {
        value.bounds(&|column| {
            let bounds = self.conjuncts.iter().fold((self.bounds)(column), |all, own| narrowed(all, column, own));
            let nullable = bounds.nullable && !self.conjuncts.iter().any(|own| rejects_null(own, column));
            Bounds { nullable, ..bounds }
        })
    }

    /// Whether another condition is true in all of them. It errs towards no.
    pub fn all_meet(&self, other: &Expr) -> bool {
        let holds = |part: &Expr| self.conjuncts.contains(part) || self.bounds(part).decided() == Some(true);
        conjuncts(other.clone()).iter().all(holds)
    }
}

/// Whether a condition is never true where a column is NULL.
fn rejects_null(condition: &Expr, column: Column) -> bool {
    let Expr::Call { function, args, .. } = condition else { return false };
    match function {
        Function::And => args.iter().any(|arg| rejects_null(arg, column)),
        Function::Or => args.iter().all(|arg| rejects_null(arg, column)),
        _ => (function.is_comparison() || matches!(function, Function::In(_))) && args.contains(&column.into()),
    }
}

/// A column's bounds in the rows that meet a condition, if that compares it with a constant.
fn narrowed(bounds: Bounds, column: Column, condition: &Expr) -> Bounds {
    let Expr::Call { function, args, .. } = condition else { return bounds };
    let [Expr::Column(compared), Expr::Literal(constant, ty)] = &args[..] else { return bounds };
    let is_alike = *ty == column.ty || (ty.is_integer() && column.ty.is_integer());
    let Some((low, high)) = bounds.range.clone().filter(|_| *compared == column && is_alike && !constant.is_null())
    else {
        return bounds;
    };
    let beside = |step: i64| match constant {
        Value::Int(number) if column.ty.is_integer() => Value::Int(number.saturating_add(step)),
        _ => constant.clone(),
    };
    let (from, to) = match function {
        Function::Equal => (constant.clone(), constant.clone()),
        Function::Less => (low.clone(), beside(-1)),
        Function::LessOrEqual => (low.clone(), constant.clone()),
        Function::Greater => (beside(1), high.clone()),
        Function::GreaterOrEqual => (constant.clone(), high.clone()),
        _ => return bounds,
    };
    let from = std::cmp::max_by(low, from, Value::compare);
    let to = std::cmp::min_by(high, to, Value::compare);
    if from.compare(&to).is_le() { Bounds::between(from, to, false) } else { bounds }
}

#[cfg(test)]
mod tests {
    use exact::Type;

    use super::*;

    #[test]
    fn a_comparison_or_a_list_picks_no_null() {
        let [key, other] = [0, 1].map(|id| Expr::from(Column { id, ty: Type::Int4 }));
        let call = |function, args: &[&Expr]| Expr::call(function, args.iter().copied().cloned().collect()).unwrap();
        let is_null = call(Function::IsNull, &[&key]);
        let (equal, listed) = (
            call(Function::Equal, &[&other, &key]),
            call(Function::In([1, 5].map(Value::Int).into_iter().collect()), &[&key]),
        );
        let implies =
            |condition: &Expr| Picked::by(condition, &|_| Bounds::ANY).all_meet(&call(Function::Not, &[&is_null]));
        assert!(implies(&equal) && implies(&listed) && implies(&call(Function::Or, &[&equal, &listed])));
        assert!(!implies(&call(Function::Or, &[&equal, &is_null])) && !implies(&call(Function::Same, &[&other, &key])));
    }
}
