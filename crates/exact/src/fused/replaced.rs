//! Values that are inexact in some rows only.
//!
//! A bound on the error holds for all rows alike. But where `greatest`, `least` or `CASE` has put an exact value in the
//! place of a quotient, there is none:
//!
//! ```text
//! ceil(greatest(litres / 1000.0 - free, 0) / silo)
//! ```
//!
//! is exactly zero for most farms, and zero lies right on a boundary of `ceil`. So such a value is followed by a second,
//! which is exact, and by a truth that tells in which rows the two are the same. A rounding or a comparison takes the
//! second in those rows. Its steps are dropped like any others if nothing asks for them.

use super::compile::{Compiler, Number};
use super::emit::FloatColumn;
use super::operation::Operation;
use crate::{Function, Type};

/// A value is exactly `by` in the rows in which `rows` is true. That is never NULL.
#[derive(Clone, Copy)]
pub(super) struct Replaced {
    rows: FloatColumn,
    by: Number,
}

impl Compiler<'_> {
    /// The result of a call, with what is known of the rows in which it is exact.
    pub fn with_replaced(&mut self, result: Number, function: &Function, args: &[Number], ty: Type) -> Number {
        use Function::*;
        let replaced = match (function, args) {
            _ if result.digits.bounded.is_exact() || args.iter().all(|arg| arg.replaced.is_none()) => None,
            (Cast | Negate | Abs | Add | Subtract | Multiply, _) => self
                .all_replaced(args)
                .and_then(|(rows, args)| Some(Replaced { rows, by: self.apply(function, &args, ty)? })),
            (Divide, &[a, b]) if ty == Type::Numeric => self.replaced(a).and_then(|a| self.replaced_quotient(a, b)),
            _ => None,
        };
        self.noted(result, replaced)
    }

    /// The same for the greater or the lesser of two.
    pub fn with_replaced_extreme(&mut self, result: Number, greatest: bool, both: [Number; 2]) -> Number {
        if result.digits.bounded.is_exact() || both.iter().all(|own| own.digits.bounded.is_exact()) {
            return self.noted(result, None);
        }
        let mut replaced = self.all_replaced(&both).and_then(|(rows, both)| {
            let (a, b, scale) = self.align(both[0], both[1])?;
            Some(Replaced { rows, by: value(self.emitter.extreme(greatest, a, b), scale) })
        });
        replaced = replaced.filter(|own| own.by.digits.bounded.is_exact());
        for [own, other] in [both, [both[1], both[0]]] {
            let winner = self.replaced(own).filter(|_| !other.digits.bounded.is_exact()).and_then(|own| {
                let wins = self.surely_wins(greatest, own.by, other)?;
                Some(Replaced { rows: self.both(own.rows, wins), ..own })
            });
            replaced = match (replaced, winner) {
                (Some(first), Some(second)) => self.replaced_choice(first.rows, Some(first), Some(second)),
                _ => replaced.or(winner),
            };
        }
        self.noted(result, replaced)
    }

    /// The same for `yes` where a condition is true, and `no` elsewhere.
    pub fn with_replaced_choice(&mut self, result: Number, when: FloatColumn, [yes, no]: [Number; 2]) -> Number {
        // A NULL is exact as it is.
        let [yes, no] = [yes, no].map(|own| self.replaced(own).filter(|_| !own.digits.is_always_null()));
        let replaced = if result.digits.bounded.is_exact() { None } else { self.replaced_choice(when, yes, no) };
        self.noted(result, replaced)
    }

    /// What `decide` makes of some values, which is exact. The rows in which all of them are exact cannot be doubtful.
    pub fn decided<const N: usize>(
        &mut self,
        values: [Number; N],
        decide: impl Fn(&mut Self, [Number; N]) -> Option<Number>,
    ) -> Option<Number> {
        let has_any = values.iter().any(|own| own.replaced.is_some());
        let Some((rows, exact)) = has_any.then(|| self.all_replaced(&values)).flatten() else {
            return decide(self, values);
        };
        let is_nullable = values.iter().any(|own| own.digits.bounded.nullable);
        let others = values.map(|own| match own.digits.bounded.is_exact() {
            true => own,
            false => Number { digits: self.emitter.without(rows, own.digits), replaced: None, ..own },
        });
        let Some(exact) = decide(self, std::array::from_fn(|at| exact[at])) else { return decide(self, values) };
        let other = decide(self, others)?;
        let mut digits = self.emitter.choose(rows, exact.digits, other.digits);
        digits.bounded.nullable &= is_nullable;
        Some(Number { digits, ..other })
    }

    fn noted(&mut self, number: Number, replaced: Option<Replaced>) -> Number {
        let is_of_use = |own: &Replaced| {
            own.by.digits.bounded.is_exact() && own.by.digits.is_sound() && own.rows.bounded.constant() != Some(0.0)
        };
        let place = replaced.filter(is_of_use).map(|replaced| {
            self.replacements.push(replaced);
            self.replacements.len() - 1
        });
        Number { replaced: place, ..number }
    }

    fn replaced(&self, number: Number) -> Option<Replaced> {
        match number.digits.bounded.is_exact() {
            true => Some(Replaced { rows: FloatColumn::integer(1), by: value(number.digits, number.scale) }),
            false => number.replaced.map(|place| self.replacements[place]),
        }
    }

    /// The rows in which all of these are exact, and their values there.
    fn all_replaced(&mut self, numbers: &[Number]) -> Option<(FloatColumn, Vec<Number>)> {
        let all = numbers.iter().map(|own| self.replaced(*own)).collect::<Option<Vec<_>>>()?;
        let rows = all.iter().fold(FloatColumn::integer(1), |rows, own| self.both(rows, own.rows));
        Some((rows, all.iter().map(|own| own.by).collect()))
    }

    fn both(&mut self, a: FloatColumn, b: FloatColumn) -> FloatColumn {
        if b.bounded.constant() == Some(1.0) { a } else { self.emitter.choose(a, b, FloatColumn::integer(0)) }
    }

    /// Zero stays zero, and some constants divide exactly. The quotient itself makes a zero divisor doubtful.
    fn replaced_quotient(&mut self, dividend: Replaced, divisor: Number) -> Option<Replaced> {
        let by = match dividend.by.digits.bounded.constant() {
            Some(0.0) => {
                let is_null = self.emitter.is_null(divisor.digits);
                value(self.emitter.choose(is_null, FloatColumn::NULL, FloatColumn::integer(0)), 0)
            }
            _ => divisor.digits.bounded.constant().and_then(|_| self.over(dividend.by, divisor))?,
        };
        Some(Replaced { by, ..dividend })
    }

    fn replaced_choice(&mut self, when: FloatColumn, yes: Option<Replaced>, no: Option<Replaced>) -> Option<Replaced> {
        let by = match (yes, no) {
            (Some(yes), Some(no)) => {
                let (yes, no, scale) = self.align(yes.by, no.by)?;
                value(self.emitter.choose(when, yes, no), scale)
            }
            _ => yes.or(no)?.by,
        };
        let [yes, no] = [yes, no].map(|own| own.map_or(FloatColumn::integer(0), |own| own.rows));
        Some(Replaced { rows: self.emitter.choose(when, yes, no), by })
    }

    /// Whether a value is the extreme of two by more than the other's error, or the other is NULL.
    fn surely_wins(&mut self, greatest: bool, own: Number, other: Number) -> Option<FloatColumn> {
        let (own, other, _) = self.align(own, other)?;
        let (emitter, [low, high]) = (&mut self.emitter, if greatest { [other, own] } else { [own, other] });
        let less = emitter.negated(low);
        let lead = emitter.plus(high, less);
        lead.is_sound().then_some(())?;
        let [tolerance, lead] = [emitter.step_of(FloatColumn::tolerance_of(lead)), emitter.step_of(lead)];
        let wins = emitter.truth(Operation::Less { nullable: false }, &[tolerance, lead]);
        let is_null = emitter.is_null(other);
        Some(emitter.choose(is_null, FloatColumn::integer(1), wins))
    }
}

/// Its places are of no interest, since it is only ever rounded or compared.
fn value(digits: FloatColumn, scale: i32) -> Number {
    Number { digits, scale, places: None, replaced: None }
}
