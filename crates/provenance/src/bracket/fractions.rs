//! Sums and products of quotients, brought to a common denominator.
//!
//! `fee + balance * rate / 12` is nearly `(12 * fee + balance * rate) / 12`. Any divisor but a constant stays in the numerator,
//! as its reciprocal. Either way no quotient is left that has both a row's measure and a scenario's value in it.

use std::collections::HashMap;

use exact::{Column, Expr, Function, Numeric, Type, Value};

use super::{call, roundings};
use crate::build::is_null;
use crate::split::{is_lossless_cast, is_ring_operation};

/// A quotient has at most 1,000 places, and so fewer than 16 digits if it is tiny enough.
const DIGITS_MAX: u32 = 400;

#[derive(Clone)]
pub(super) struct Fraction {
    /// It is NULL where the value is, and fails where that does.
    pub numerator: Expr,
    /// The numerator if nothing in it cancelled out.
    pub size: Expr,
    /// Its factors, which are positive.
    denominator: Vec<Numeric>,
    /// How many quotients the value has.
    quotients: u32,
    /// Of all its operands together, which bounds how large or small it can be.
    digits: u32,
}

#[derive(Default)]
pub(super) struct Fractions {
    pub columns: HashMap<Column, Fraction>,
    pub has_reciprocals: bool,
}

impl Fractions {
    /// None if the value has no quotient that could be brought out.
    pub fn of(&mut self, value: &Expr) -> Option<Fraction> {
        (value.ty() == Type::Numeric).then(|| self.any(value))?.filter(|fraction| fraction.quotients > 0)
    }

    /// With each test for NULL made on the numerator.
    pub fn in_null_tests(&mut self, mut expr: Expr) -> Expr {
        expr.replace(&mut |part| match part {
            Expr::Call { function: Function::IsNull, args, .. } => Some(is_null(self.of(&args[0])?.numerator)),
            _ => None,
        });
        expr
    }

    /// The same for any number.
    pub fn any(&mut self, value: &Expr) -> Option<Fraction> {
        use Function::*;
        let fraction = match value {
            Expr::Column(column) if let Some(known) = self.columns.get(column) => known.clone(),
            Expr::Call { args, .. } if is_lossless_cast(value) => return self.any(&args[0]),
            Expr::Call { function: Divide, args, ty: Type::Numeric } => self.quotient(&args[0], &args[1])?,
            Expr::Call { function: Multiply, args, .. } if is_ring_operation(value) => {
                self.any(&args[0])?.times(self.any(&args[1])?)?
            }
            Expr::Call { function: Negate, args, .. } if is_ring_operation(value) => {
                let own = self.any(&args[0])?;
                Fraction { numerator: call(Negate, [&own.numerator])?, ..own }
            }
            Expr::Call { function, args, .. } if is_ring_operation(value) || matches!(function, Case | Coalesce) => {
                self.over_one_denominator(function, args)?
            }
            _ => Fraction::whole(value)?,
        };
        // Each quotient adds digits. A column that is used twice doubles their count, and the factors with it.
        (fraction.quotients <= DIGITS_MAX).then_some(())?;
        // Integers must still overflow.
        Some(if fraction.quotients == 0 { Fraction { numerator: value.clone(), ..fraction } } else { fraction })
    }

    fn quotient(&mut self, dividend: &Expr, divisor: &Expr) -> Option<Fraction> {
        let (mut quotient, digits) = (self.any(dividend)?, self.any(divisor)?.digits);
        let digits = quotient.digits.saturating_add(digits).saturating_add(20);
        let is_positive = |number: &Numeric| number.compare(&Numeric::new(0, 0)).is_gt();
        match divisor.literal().and_then(Value::to_numeric).filter(is_positive) {
            Some(constant) => quotient.denominator.push(constant.normalized()),
            None => {
                let one = Expr::integer(1).cast(Type::Numeric).ok()?;
                quotient = quotient.times(Fraction::whole(&call(Function::Divide, [&one, divisor])?)?)?;
                self.has_reciprocals = true;
            }
        }
        (digits <= DIGITS_MAX).then(|| Fraction { quotients: quotient.quotients + 1, digits, ..quotient })
    }

    /// A sum, a difference or a choice.
    fn over_one_denominator(&mut self, function: &Function, args: &[Expr]) -> Option<Fraction> {
        let numbers = args.iter().enumerate().filter(|(_, arg)| arg.ty().is_number());
        let parts = numbers.map(|(place, arg)| Some((place, self.any(arg)?))).collect::<Option<Vec<_>>>()?;
        let (mut denominator, mut quotients, mut digits) = (vec![], 0, 0_u32);
        for (_, part) in &parts {
            denominator.extend(without(&part.denominator, &denominator));
            (quotients, digits) = (quotients + part.quotients, digits.saturating_add(part.digits));
        }
        let [mut numerators, mut sizes] = [args.to_vec(), args.to_vec()];
        for (place, part) in parts {
            let missing = without(&denominator, &part.denominator);
            let widened =
                |own| missing.iter().try_fold(own, |own, factor| call(Function::Multiply, [&own, &literal(factor)]));
            (numerators[place], sizes[place]) = (widened(part.numerator)?, widened(part.size)?);
        }
        let combined = |function: Function, args: Vec<Expr>| match function {
            Function::Add | Function::Subtract => call(function, [&args[0], &args[1]]),
            _ => Expr::call(function, args).ok(),
        };
        let size = combined(if *function == Function::Subtract { Function::Add } else { function.clone() }, sizes)?;
        Some(Fraction { numerator: combined(function.clone(), numerators)?, size, denominator, quotients, digits })
    }
}

impl Fraction {
    fn whole(value: &Expr) -> Option<Fraction> {
        let ty = value.literal().and_then(Value::to_numeric).map_or(value.ty().as_numeric(), |number| number.ty());
        let digits = match ty {
            _ if value.literal().is_some_and(Value::is_null) => 0,
            Type::Decimal { precision: Some(precision), scale } => u32::from(precision) + u32::from(scale),
            _ => u32::MAX,
        };
        let size = call(Function::Abs, [value])?;
        Some(Fraction { numerator: value.clone(), size, denominator: vec![], quotients: 0, digits })
    }

    fn times(self, other: Fraction) -> Option<Fraction> {
        Some(Fraction {
            numerator: call(Function::Multiply, [&self.numerator, &other.numerator])?,
            size: call(Function::Multiply, [&self.size, &other.size])?,
            denominator: [self.denominator, other.denominator].concat(),
            quotients: self.quotients + other.quotients,
            digits: self.digits.saturating_add(other.digits),
        })
    }

    /// Each quotient is rounded in the query, and once more as a reciprocal. The rest covers these two divisions.
    pub fn value_and_radius(&self) -> Option<[Expr; 2]> {
        let denominator = self.denominator.iter().fold(Numeric::new(1, 0), |all, factor| all.times(factor));
        let divided = |total| call(Function::Divide, [total, &literal(&denominator)])?.cast(Type::Numeric).ok();
        let radius = call(Function::Multiply, [&divided(&self.size)?, &roundings(self.quotients + 1)])?;
        (self.digits <= DIGITS_MAX).then_some([divided(&self.numerator)?, radius])
    }
}

/// The factors that are left once each of the `others` has taken out one that is equal.
fn without(factors: &[Numeric], others: &[Numeric]) -> Vec<Numeric> {
    let mut left = factors.to_vec();
    for other in others {
        if let Some(place) = left.iter().position(|own| own.compare(other).is_eq()) {
            left.remove(place);
        }
    }
    left
}

fn literal(number: &Numeric) -> Expr {
    Expr::Literal(Value::Numeric(number.clone()), number.ty())
}
