//! The time between two moments, where it is only measured or compared, and so need never be an interval.

use super::{Digits, Number, finish, micros, nulls_of};
use crate::calendar::Unit;
use crate::{Expr, Function, Type, Value, Vector};

/// `extract(epoch FROM later - earlier)`, or `later - earlier < INTERVAL '1 hour'` and the like.
pub(crate) struct Duration<'a> {
    pub ends: &'a [Expr; 2],
    /// The comparison, if it is one, and the microseconds on its right.
    pub test: Option<(Function, i128)>,
}

impl<'a> Duration<'a> {
    /// Of the seconds.
    pub const PLACES: u16 = 6;

    /// If that is what a call is.
    pub fn of(function: &Function, args: &'a [Expr]) -> Option<Duration<'a>> {
        let (difference, test) = match args {
            [difference, Expr::Literal(Value::Interval(span), _)] if function.is_comparison() => {
                (difference, Some((function.clone(), span.span())))
            }
            [Expr::Literal(Value::Text(unit), _), difference]
                if *function == Function::Extract
                    && difference.ty() == Type::Interval
                    && Unit::to_extract(unit, Type::Interval).is_ok_and(|unit| unit == Unit::Epoch) =>
            {
                (difference, None)
            }
            _ => return None,
        };
        Some(Duration { ends: ends_of(difference)?, test })
    }

    /// The call's values, from those of the ends.
    pub fn apply(&self, ends: &[Vector], ty: Type) -> Option<Vector> {
        let (len, nulls) = (ends[0].len, nulls_of(ends));
        if ends.iter().any(Vector::is_all_null) {
            return Some(Vector::constant(Value::Null, ty, len));
        }
        let between = micros(&ends[0])?.minus(&micros(&ends[1])?)?;
        let between = between.fit(&(i64::MIN.into()..=i64::MAX.into()), nulls.as_ref())?;
        match &self.test {
            Some((test, span)) => Some(Vector::booleans(between.compare(test, &Digits::Constant(*span), len), nulls)),
            None => finish(Number::fixed(between, Duration::PLACES), ty, len, nulls, true),
        }
    }
}

fn ends_of(difference: &Expr) -> Option<&[Expr; 2]> {
    let Expr::Call { function: Function::Subtract, args, ty: Type::Interval } = difference else { return None };
    args.first_chunk().filter(|ends| ends.iter().all(|end| end.ty().is_moment()))
}

impl Expr {
    /// If it is the interval between two moments, its seconds. Those are far quicker to compute, and fail in the same rows.
    pub fn seconds_between(&self) -> Option<Expr> {
        ends_of(self)?;
        Expr::call(Function::Extract, vec![Expr::Literal(Value::Text("epoch".into()), Type::Text), self.clone()]).ok()
    }
}
