//! Columns of plain integers, which know their bounds.
//!
//! An operation first works on the bounds. If the result's fit 64 bits then no row can overflow, and the loop needs
//! no checks. If they do not, it looks for tighter ones, then goes to 128 bits, and then gives up with `None`.

use std::cell::Cell;
use std::ops::RangeInclusive;

use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};

use super::lanes::{self, Lane};
use crate::Function;
use crate::numeric::TENS;

pub(crate) type Range = (i128, i128);

#[derive(Clone, Debug)]
pub(crate) enum Digits {
    Constant(i128),
    Narrow { values: ScalarBuffer<i64>, min: i64, max: i64 },
    Wide(ScalarBuffer<i128>),
}

fn narrow_range((min, max): Range) -> Option<(i64, i64)> {
    min.try_into().ok().zip(max.try_into().ok())
}

impl Digits {
    pub fn from_narrow(values: ScalarBuffer<i64>) -> Digits {
        let (min, max) = lanes::extremes(&values);
        Digits::Narrow { values, min, max }
    }

    /// In 64 bits, if they all fit.
    pub fn from_wide(values: ScalarBuffer<i128>) -> Digits {
        let fits = lanes::test(&values, |value| (value >> 64) as i64 == value as i64 >> 63);
        if fits.count_set_bits() == values.len() {
            Digits::from_narrow(lanes::map(&values, |value| value as i64))
        } else {
            Digits::Wide(values)
        }
    }

    /// Bounds on the values, which for wide ones takes a pass.
    pub fn range(&self) -> Range {
        match self {
            Digits::Constant(value) => (*value, *value),
            Digits::Narrow { min, max, .. } => ((*min).into(), (*max).into()),
            Digits::Wide(values) => lanes::extremes(values),
        }
    }

    pub fn magnitude(&self) -> u128 {
        let (min, max) = self.range();
        min.unsigned_abs().max(max.unsigned_abs())
    }

    /// The same values with exact bounds.
    pub fn tightened(&self) -> Digits {
        match self {
            Digits::Constant(_) => self.clone(),
            Digits::Narrow { values, .. } => Digits::from_narrow(values.clone()),
            Digits::Wide(values) => Digits::from_wide(values.clone()),
        }
    }

    /// The rows of two columns, of which at least one is not constant.
    pub fn rows(&self, other: &Digits) -> usize {
        let len = |digits: &Digits| match digits {
            Digits::Constant(_) => 0,
            Digits::Narrow { values, .. } => values.len(),
            Digits::Wide(values) => values.len(),
        };
        len(self).max(len(other))
    }

    #[inline]
    pub fn at(&self, row: usize) -> i128 {
        match self {
            Digits::Constant(value) => *value,
            Digits::Narrow { values, .. } => values[row].into(),
            Digits::Wide(values) => values[row],
        }
    }

    pub fn narrow(&self) -> Option<Lane<'_, i64>> {
        match self {
            Digits::Constant(value) => (*value).try_into().ok().map(Lane::Constant),
            Digits::Narrow { values, .. } => Some(Lane::Each(values)),
            Digits::Wide(_) => None,
        }
    }

    /// Calls `f` with both columns in 128 bits.
    pub fn widened<R>(&self, other: &Digits, f: impl FnOnce(Lane<i128>, Lane<i128>) -> R) -> R {
        fn widen<'a>(digits: &'a Digits, room: &'a mut Option<ScalarBuffer<i128>>) -> Lane<'a, i128> {
            match digits {
                Digits::Constant(value) => Lane::Constant(*value),
                Digits::Narrow { values, .. } => Lane::Each(room.insert(lanes::map(values, i128::from))),
                Digits::Wide(values) => Lane::Each(values),
            }
        }
        f(widen(self, &mut None), widen(other, &mut None))
    }

    /// `f` on each pair of values, which it may refuse.
    pub fn checked(&self, other: &Digits, f: impl Fn(i128, i128) -> Option<i128>) -> Option<Digits> {
        if let (Digits::Constant(a), Digits::Constant(b)) = (self, other) {
            return f(*a, *b).map(Digits::Constant);
        }
        let refused = Cell::new(false);
        let or_refuse = |a, b| {
            f(a, b).unwrap_or_else(|| {
                refused.set(true);
                0
            })
        };
        let values = self.widened(other, |a, b| lanes::zip(a, b, self.rows(other), or_refuse));
        (!refused.get()).then_some(Digits::Wide(values))
    }

    /// An operation that is monotonic in each argument, given in 64 bits without checks and in 128 with them.
    fn monotonic(
        &self,
        other: &Digits,
        narrow: impl Fn(i64, i64) -> i64 + Copy,
        wide: impl Fn(i128, i128) -> Option<i128>,
    ) -> Option<Digits> {
        let attempt = |a: &Digits, b: &Digits| {
            let lanes = a.narrow().zip(b.narrow())?;
            let ((a_min, a_max), (b_min, b_max)) = (a.range(), b.range());
            let corners = [wide(a_min, b_min)?, wide(a_min, b_max)?, wide(a_max, b_min)?, wide(a_max, b_max)?];
            let (min, max) = narrow_range((*corners.iter().min()?, *corners.iter().max()?))?;
            Some(if min == max {
                Digits::Constant(min.into())
            } else {
                Digits::Narrow { values: lanes::zip(lanes.0, lanes.1, a.rows(b), narrow), min, max }
            })
        };
        let both_narrow = self.narrow().and(other.narrow());
        attempt(self, other)
            .or_else(|| both_narrow.and_then(|_| attempt(&self.tightened(), &other.tightened())))
            .or_else(|| self.checked(other, &wide))
    }

    pub fn plus(&self, other: &Digits) -> Option<Digits> {
        match (self, other) {
            (Digits::Constant(0), same) | (same, Digits::Constant(0)) => Some(same.clone()),
            _ => self.monotonic(other, i64::wrapping_add, i128::checked_add),
        }
    }

    pub fn minus(&self, other: &Digits) -> Option<Digits> {
        self.monotonic(other, i64::wrapping_sub, i128::checked_sub)
    }

    pub fn times(&self, other: &Digits) -> Option<Digits> {
        match (self, other) {
            (Digits::Constant(1), same) | (same, Digits::Constant(1)) => Some(same.clone()),
            _ => self.monotonic(other, i64::wrapping_mul, multiply),
        }
    }

    /// Times ten to this power.
    pub fn shifted(&self, places: u32) -> Option<Digits> {
        self.times(&Digits::Constant(*TENS.get(places as usize)?))
    }

    pub fn greatest(&self, other: &Digits) -> Option<Digits> {
        self.monotonic(other, i64::max, |a, b| Some(a.max(b)))
    }

    pub fn least(&self, other: &Digits) -> Option<Digits> {
        self.monotonic(other, i64::min, |a, b| Some(a.min(b)))
    }

    pub fn negated(&self) -> Option<Digits> {
        Digits::Constant(0).minus(self)
    }

    /// Narrows the bounds to a range that the caller knows all values to lie in.
    pub fn within(mut self, (low, high): Range) -> Digits {
        if let Digits::Narrow { min, max, .. } = &mut self {
            (*min, *max) = (low.max((*min).into()) as i64, high.min((*max).into()) as i64);
        }
        self
    }

    /// The values, if all that are not NULL lie in the range.
    pub fn fit(self, range: &RangeInclusive<i128>, nulls: Option<&NullBuffer>) -> Option<Digits> {
        let fitting = |digits: Digits| {
            let (min, max) = digits.range();
            (range.contains(&min) && range.contains(&max)).then_some(digits)
        };
        fitting(self.clone()).or_else(|| fitting(self.or_under_nulls(0, nulls).tightened()))
    }

    /// The same values, with a harmless one under each NULL.
    pub fn or_under_nulls(&self, harmless: i128, nulls: Option<&NullBuffer>) -> Digits {
        nulls.map_or_else(|| self.clone(), |nulls| Digits::select(nulls.inner(), self, &Digits::Constant(harmless)))
    }

    pub fn select(mask: &BooleanBuffer, yes: &Digits, no: &Digits) -> Digits {
        match (yes, no, yes.narrow().zip(no.narrow())) {
            (Digits::Constant(a), Digits::Constant(b), _) if a == b => yes.clone(),
            (_, _, Some((a, b))) => {
                let (min, max) = (yes.range().0.min(no.range().0) as i64, yes.range().1.max(no.range().1) as i64);
                Digits::Narrow { values: lanes::blend(mask, a, b), min, max }
            }
            _ => Digits::Wide(yes.widened(no, |a, b| lanes::blend(mask, a, b))),
        }
    }

    /// Where a comparison holds.
    pub fn compare(&self, function: &Function, other: &Digits, len: usize) -> BooleanBuffer {
        match function {
            Function::Less => self.less(other, len),
            Function::Greater => other.less(self, len),
            Function::GreaterOrEqual => !&self.less(other, len),
            Function::LessOrEqual => !&other.less(self, len),
            Function::NotEqual => !&self.equal(other, len),
            _ => self.equal(other, len),
        }
    }

    pub fn less(&self, other: &Digits, len: usize) -> BooleanBuffer {
        match self.narrow().zip(other.narrow()) {
            Some(_) if self.range().1 < other.range().0 => BooleanBuffer::new_set(len),
            Some(_) if self.range().0 >= other.range().1 => BooleanBuffer::new_unset(len),
            Some((a, b)) => lanes::test_both(a, b, len, |a, b| a < b),
            None => self.widened(other, |a, b| lanes::test_both(a, b, len, |a, b| a < b)),
        }
    }

    pub fn equal(&self, other: &Digits, len: usize) -> BooleanBuffer {
        match self.narrow().zip(other.narrow()) {
            Some(_) if self.range().1 < other.range().0 || self.range().0 > other.range().1 => {
                BooleanBuffer::new_unset(len)
            }
            Some((a, b)) => lanes::test_both(a, b, len, |a, b| a == b),
            None => self.widened(other, |a, b| lanes::test_both(a, b, len, |a, b| a == b)),
        }
    }

    /// A costly function of each value. Where the values have a narrow range, it is computed once for each of those.
    pub fn tabulate(&self, f: impl Fn(i64) -> i64) -> Option<Digits> {
        match self {
            Digits::Constant(value) => Some(Digits::Constant(f((*value).try_into().ok()?).into())),
            &Digits::Narrow { ref values, min, max } if max.abs_diff(min) < values.len() as u64 / 2 => {
                let table: Vec<i64> = (min..=max).map(f).collect();
                let (table, last) = (&table[..], table.len() - 1);
                let looked_up = lanes::map(values, move |value| table[(value.wrapping_sub(min) as usize).min(last)]);
                let (min, max) = lanes::extremes(table);
                Some(Digits::Narrow { values: looked_up, min, max })
            }
            Digits::Narrow { values, .. } => Some(Digits::from_narrow(values.iter().map(|value| f(*value)).collect())),
            Digits::Wide(_) => None,
        }
    }
}

/// `checked_mul`, which is slow, unless the factors are short enough not to need it.
#[inline]
pub(crate) fn multiply(a: i128, b: i128) -> Option<i128> {
    match (i64::try_from(a), i64::try_from(b)) {
        (Ok(a), Ok(b)) => Some(i128::from(a) * i128::from(b)),
        _ => a.checked_mul(b),
    }
}
