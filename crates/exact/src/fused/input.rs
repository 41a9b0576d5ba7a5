//! The columns that a program reads: what is known of them, and how they are found.

use std::sync::Arc;

use arrow::buffer::ScalarBuffer;

use super::bounded::Bounded;
use super::compile::{Compiler, Number};
use super::emit::{FloatColumn, Low};
use super::grain::Grain;
use super::operation::Operation;
use super::steps::Table;
use crate::kernel::{self, Digits, lanes};
use crate::{Column, Expr, Type, Vector};

/// So many values mostly show that some quotients do not end.
const TRIED_ROWS: usize = 32;
/// Below this, a quotient's float is off by less than one.
const NEAR_QUOTIENT_MAX: f64 = (1_u64 << 48) as f64;

/// What a column is, to a program.
pub enum Definition {
    /// It is fed.
    Read(Outline),
    /// Likewise, but its digits are fed in [32 bits](super::narrow_mut), as their distances from [`Outline::base`]. All
    /// ones stand for NULL. It changes about as often as the grain says.
    Narrow(Outline, Grain),
    /// Likewise, but it is the same in all the rows at hand, and is fed only for the first.
    Same(Outline),
    /// Some values, at the places that another column gives.
    LookedUp(Arc<Floats>, Column),
    Computed(Expr),
    /// The number that has these digits, the least significant first.
    Mixed(Vec<Digit>),
}

/// A value that has few possibilities, as a number below `count`.
#[derive(Clone, Debug, PartialEq)]
pub struct Digit {
    /// A truth, a moment or a number of fixed scale. It raises no error.
    pub value: Expr,
    /// The digits that count as zero. NULL, if there is any, counts as the last.
    pub least: i64,
    pub count: u64,
}

/// What is known of all of a column's values.
#[derive(Clone, Copy, Debug)]
pub struct Outline {
    /// The range of the digits, at this scale.
    pub digits: (i128, i128),
    pub scale: u16,
    /// That of the places which they show.
    pub places: (i128, i128),
    pub nullable: bool,
}

/// What is wanted of a column.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Part {
    /// The nearest float, or NaN for NULL.
    Digits,
    Places,
    /// The low 64 bits of the digits, as a float's bits.
    Low,
}

/// Writes a part of a column for the rows at hand. There is room for [`SLACK_ROWS`](super::SLACK_ROWS) more, and
/// what it wrote for the last rows is still there.
pub type Feed<'a> = &'a mut dyn FnMut(Column, Part, &mut [f64]);

/// A vector's values as floats.
pub struct Floats {
    pub outline: Outline,
    /// By [`Part`]. Those that no program asks for are empty.
    parts: [ScalarBuffer<f64>; 3],
}

impl Outline {
    /// What the digits are counted from if they are [narrow](Definition::Narrow). None if they cannot be.
    pub fn base(&self) -> Option<i64> {
        let (min, max) = self.digits;
        let fits = |base: &i128| *base <= min && max - base < u32::MAX.into();
        Bounded::of_integers(self.digits).is_exact().then(|| [0, min].into_iter().find(fits))?.map(|base| base as i64)
    }

    /// As [`Table::whole`].
    fn whole(&self, part: Part) -> Option<(i64, i64, bool)> {
        let (range, nullable) = match part {
            Part::Digits => (self.digits, self.nullable),
            Part::Places => (self.places, false),
            Part::Low => return None,
        };
        Bounded::of_integers(range).is_exact().then_some((range.0 as i64, range.1 as i64, nullable))
    }

    /// Of a type that fixes the places.
    pub fn fixed((min, max): (i64, i64), scale: u16) -> Outline {
        Outline { digits: (min.into(), max.into()), scale, places: (scale.into(), scale.into()), nullable: false }
    }
}

impl Floats {
    /// None unless its values are truths, moments or numbers of up to 38 digits.
    pub fn of(vector: &Vector) -> Option<Floats> {
        let number = match vector.ty {
            Type::Bool => {
                kernel::Number::fixed(Digits::select(&vector.truths(), &Digits::Constant(1), &Digits::Constant(0)), 0)
            }
            _ if vector.is_all_null() => kernel::Number::fixed(Digits::Constant(0), vector.ty.scale()),
            Type::Numeric => without_zeros(kernel::Number::of(vector)?),
            _ => kernel::Number::of(vector)?,
        };
        let floats = |digits: &Digits| match digits {
            Digits::Constant(value) => vec![*value as f64; vector.len].into(),
            Digits::Narrow { values, .. } => lanes::map(values, |value| value as f64),
            Digits::Wide(values) => lanes::map(values, to_float),
        };
        let (digits, places, nulls) = (number.digits.tightened(), number.places.tightened(), vector.validity());
        let outline =
            Outline { digits: digits.range(), scale: number.scale, places: places.range(), nullable: nulls.is_some() };
        let mut parts = [floats(&digits), Vec::new().into(), Vec::new().into()];
        if let Some(nulls) = nulls {
            parts[0] = lanes::blend(nulls.inner(), lanes::Lane::Each(&parts[0]), lanes::Lane::Constant(f64::NAN));
        }
        if outline.places.0 < outline.places.1 {
            parts[1] = floats(&places);
        }
        if !Bounded::of_integers(outline.digits).is_exact() {
            parts[2] = (0..vector.len).map(|row| f64::from_bits(digits.at(row) as u64)).collect();
        }
        Some(Floats { outline, parts })
    }

    /// Of numbers below `count`. None if there can be none.
    pub fn of_codes(codes: &[u32], count: usize) -> Option<Floats> {
        let outline = Outline::fixed((0, count.checked_sub(1)? as i64), 0);
        Some(Floats { outline, parts: [lanes::map(codes, f64::from), Vec::new().into(), Vec::new().into()] })
    }

    /// The values at these places.
    pub fn take(&self, places: &[u32]) -> Floats {
        let take =
            |part: &ScalarBuffer<f64>| if part.is_empty() { part.clone() } else { lanes::take(part, places, 0.0) };
        Floats { outline: self.outline, parts: self.parts.each_ref().map(take) }
    }

    pub fn part(&self, part: Part) -> &ScalarBuffer<f64> {
        &self.parts[part as usize]
    }
}

/// Quotients that end, such as those by 100, are exact as floats once they are rid of the zeros that follow.
fn without_zeros(number: kernel::Number) -> kernel::Number {
    let Digits::Wide(values) = &number.digits else { return number };
    let divided = |values: &[i128], unit: i128| {
        let inverse = (unit as f64).recip();
        let digits = lanes::map(values, move |value| kernel::whole(to_float(value) * inverse));
        // The product is then less than a unit off, so the low bits settle it.
        let is_near = |value: i128| to_float(value).abs() < unit as f64 * NEAR_QUOTIENT_MAX;
        let ends = |(value, digits): (&i128, &i64)| match i64::try_from(unit) {
            Ok(unit) if is_near(*value) => digits.wrapping_mul(unit) == *value as i64,
            _ => unit.checked_mul((*digits).into()) == Some(*value),
        };
        values.iter().zip(&digits).all(ends).then_some(digits)
    };
    let fewer = |scale: u16| {
        let unit = 10_i128.checked_pow(number.scale.checked_sub(scale)?.into())?;
        divided(&values[..values.len().min(TRIED_ROWS)], unit)?;
        let digits = Digits::from_narrow(divided(values, unit)?);
        Some(kernel::Number { digits, scale, places: number.places.clone() })
    };
    [2, 4, 8].into_iter().find_map(fewer).unwrap_or_else(|| number.clone())
}

#[inline(always)]
fn to_float(value: i128) -> f64 {
    let low = value as i64;
    wide_float(low as f64, (value.saturating_sub(low.into()) >> 64) as i64 as f64)
}

/// `low + high × 2^64`, to within what a program allows for.
#[inline(always)]
pub fn wide_float(low: f64, high: f64) -> f64 {
    low + high * (1_u128 << 64) as f64
}

impl Compiler<'_> {
    pub fn column(&mut self, column: Column) -> Option<Number> {
        if let Some(number) = self.columns.get(&column) {
            return Some(*number);
        }
        // It is computed once, for whichever branch asks.
        self.emitter.reached = FloatColumn::integer(1);
        let number = match (self.define)(column)? {
            Definition::Computed(value) => self.number(&value)?,
            Definition::Mixed(digits) => Number::fixed(self.mixed(&digits)?, 0),
            Definition::Read(outline) => outlined(outline, |part| self.load(column, part, Grain::Row)),
            Definition::Same(outline) => outlined(outline, |part| {
                let first = self.load(column, part, Grain::Row);
                self.emitter.steps.add(Operation::Repeat, &[first])
            }),
            Definition::Narrow(outline, grain) => {
                let widen = Operation::Widen { base: outline.base()? as f64, nullable: outline.nullable };
                outlined(outline, |part| {
                    if part != Part::Digits {
                        return self.load(column, part, Grain::Row);
                    }
                    let (rows, steps) = (self.load(column, part, grain), &mut self.emitter.steps);
                    let own = if grain == Grain::Row { rows } else { steps.add_at(grain, Operation::Firsts, &[rows]) };
                    steps.add(widen, &[own])
                })
            }
            Definition::LookedUp(floats, places) => {
                let places = self.number(&places.into()).filter(|_| !floats.parts[0].is_empty())?.digits;
                let places = self.emitter.step_of(places);
                outlined(floats.outline, |part| {
                    let (steps, table) = (&mut self.emitter.steps, floats.part(part));
                    if part != Part::Low && table.iter().zip(0..).all(|(value, place)| *value == f64::from(place)) {
                        return places;
                    }
                    steps.look_up(Table { values: table.clone(), whole: floats.outline.whole(part) }, places)
                })
            }
        };
        self.columns.insert(column, number);
        Some(number)
    }

    fn load(&mut self, column: Column, part: Part, grain: Grain) -> usize {
        self.emitter.steps.add_at(Grain::Row, Operation::Load(column, part, grain), &[])
    }

    pub fn mixed(&mut self, digits: &[Digit]) -> Option<FloatColumn> {
        let (mut terms, mut radix) = (vec![], 1);
        for &Digit { ref value, least, count } in digits {
            let (value, emitter) = (self.number(value)?.digits, &mut self.emitter);
            let distance = emitter.plus(value, FloatColumn::integer(-i128::from(least)));
            let digit = emitter.coalesce(distance, FloatColumn::integer(i128::from(count) - 1));
            let step = emitter.step_of(digit);
            terms.push((emitter.steps.grain(step), emitter.times(digit, FloatColumn::integer(radix))));
            radix *= i128::from(count);
        }
        terms.sort_by_key(|(grain, _)| *grain);
        let sum = terms.into_iter().fold(FloatColumn::integer(0), |sum, (_, term)| self.emitter.plus(term, sum));
        sum.bounded.is_exact().then_some(sum)
    }
}

fn outlined(outline: Outline, mut step: impl FnMut(Part) -> usize) -> Number {
    let bounded = Bounded { nullable: outline.nullable, ..Bounded::of_integers(outline.digits) };
    let mut digits = FloatColumn::of_step(bounded, || step(Part::Digits));
    digits.low = (!bounded.is_exact()).then(|| Low::Step(step(Part::Low)));
    let places = FloatColumn::of_step(Bounded::of_integers(outline.places), || step(Part::Places));
    Number { digits, scale: outline.scale.into(), places: Some(places), replaced: None }
}
