//! Columns of numbers: digits at one scale, and the places that each row shows.
//!
//! `CASE WHEN c THEN price ELSE 0 END` shows two places in some rows and none in others. Its digits are all held at
//! two places, so arithmetic on it is as fast as on `price`, and the places are a second column of small integers
//! that follows its own rules. For integers, decimals, dates and timestamps that column is a constant, and is free.

use std::sync::Arc;

use arrow::buffer::{BooleanBuffer, NullBuffer};

use super::digits::{Digits, multiply};
use super::divide::divide_wide;
use crate::numeric::{Leading, Rounding, TENS, quotient_scale};
use crate::{Data, Function, Scaled, Type, Value, Vector};

/// The most places that kernels work with. Beyond it PostgreSQL's limits on scale start to matter.
pub const MAX_KERNEL_SCALE: u16 = 1000;

#[derive(Clone, Debug)]
pub(crate) struct Number {
    pub digits: Digits,
    pub scale: u16,
    /// Never more than `scale`. The digits beyond a row's places are zeros.
    pub places: Digits,
}

impl Number {
    pub fn fixed(digits: Digits, scale: u16) -> Number {
        Number { digits, scale, places: Digits::Constant(scale.into()) }
    }

    /// Its values, without their NULLs, if they are integers of at most 128 bits.
    pub fn of(vector: &Vector) -> Option<Number> {
        let digits = match &vector.data {
            Data::Constant(Value::Numeric(number)) => {
                return Some(Number::fixed(Digits::Constant((&number.digits).try_into().ok()?), number.scale));
            }
            Data::Constant(value) => Digits::Constant(value.digits()?),
            Data::Narrow { values, min, max } => Digits::Narrow { values: values.clone(), min: *min, max: *max },
            Data::Wide(values) => Digits::Wide(values.clone()),
            Data::Scaled(scaled) => {
                return Some(Number { places: Number::of(&scaled.places)?.digits, ..Number::of(&scaled.fixed)? });
            }
            _ => return None,
        };
        Some(Number::fixed(digits, vector.ty.scale()))
    }

    /// A vector of a type that has this scale, or of [`Type::Numeric`], and that holds these values.
    pub fn into_vector(self, ty: Type, len: usize, nulls: Option<NullBuffer>) -> Vector {
        let data = match self.digits {
            _ if ty == Type::Numeric => Data::Scaled(Arc::new(Scaled {
                fixed: Number::fixed(self.digits, self.scale).into_vector(Type::decimal(None, self.scale), len, None),
                places: Number::fixed(self.places, 0).into_vector(Type::Int4, len, None),
            })),
            // Others take a constant to be the same in every row.
            Digits::Constant(digits) if nulls.is_some() => {
                let digits = Digits::from_wide(vec![digits; len].into());
                return Number { digits, ..self }.into_vector(ty, len, nulls);
            }
            Digits::Constant(digits) => Data::Constant(Value::from_digits(digits, ty)),
            Digits::Narrow { values, min, max } => Data::Narrow { values, min, max },
            Digits::Wide(values) if ty.is_numeric() => Data::Wide(values),
            Digits::Wide(values) => {
                return Vector::narrow(values.iter().map(|value| *value as i64).collect(), ty, nulls);
            }
        };
        Vector { ty, len, data, nulls }
    }

    /// Its digits at a scale that is no smaller.
    pub fn digits_at(&self, scale: u16) -> Option<Digits> {
        self.digits.shifted((scale - self.scale).into())
    }

    /// The digits of both at the larger scale, and that scale.
    pub fn align(&self, other: &Number) -> Option<(Digits, Digits, u16)> {
        let scale = self.scale.max(other.scale);
        Some((self.digits_at(scale)?, other.digits_at(scale)?, scale))
    }

    /// An operation on aligned digits, whose result shows as many places as either operand.
    pub fn aligned(&self, other: &Number, f: impl Fn(&Digits, &Digits) -> Option<Digits>) -> Option<Number> {
        let (a, b, scale) = self.align(other)?;
        Some(Number { digits: f(&a, &b)?, scale, places: self.places.greatest(&other.places)? })
    }

    pub fn times(&self, other: &Number) -> Option<Number> {
        let scale = Some(self.scale + other.scale).filter(|scale| *scale <= MAX_KERNEL_SCALE)?;
        Some(Number { digits: self.digits.times(&other.digits)?, scale, places: self.places.plus(&other.places)? })
    }

    /// Rounded or padded to `places`. A negative number rounds to tens, hundreds and so on.
    pub fn round(&self, places: i128, rounding: Rounding) -> Option<Number> {
        self.quotient(&Number::fixed(Digits::Constant(1), 0), places, rounding)
    }

    /// The exact quotient, rounded once.
    pub fn quotient(&self, divisor: &Number, places: i128, rounding: Rounding) -> Option<Number> {
        let (dividend, divisor) = self.fraction(divisor, places)?;
        let digits = dividend.divide(&divisor, rounding)?.shifted(u32::try_from(-places).unwrap_or(0))?;
        Some(Number::fixed(digits, places.max(0).try_into().ok()?))
    }

    /// The integers whose ratio is the quotient's digits at `places`.
    pub fn fraction(&self, divisor: &Number, places: i128) -> Option<(Digits, Digits)> {
        let shift = i32::try_from(places + i128::from(divisor.scale) - i128::from(self.scale)).ok()?;
        Some((self.digits.shifted(shift.max(0) as u32)?, divisor.digits.shifted(shift.min(0).unsigned_abs())?))
    }

    /// PostgreSQL's `/`, which chooses each row's places.
    pub fn over(&self, divisor: &Number, len: usize) -> Option<Number> {
        if divisor.digits.has_zero() {
            return None;
        }
        let leading = |number: &Number, row| Leading::of(number.digits.at(row).unsigned_abs(), number.scale.into());
        let places: Vec<i64> = (0..len)
            .map(|row| {
                let shown = self.places.at(row).max(divisor.places.at(row)) as u16;
                quotient_scale(leading(self, row), leading(divisor, row), shown).into()
            })
            .collect();
        let scale = places.iter().copied().max().unwrap_or(0);
        let shift = |digits: i128, places: i64| multiply(digits, *TENS.get(places.max(0) as usize)?);
        let digits = places.iter().enumerate().map(|(row, places)| {
            let more = places + i64::from(divisor.scale) - i64::from(self.scale);
            let (dividend, divisor) = (shift(self.digits.at(row), more)?, shift(divisor.digits.at(row), -more)?);
            shift(divide_wide(dividend, divisor, Rounding::Nearest)?, scale - places)
        });
        let digits = Digits::from_wide(digits.collect::<Option<Vec<_>>>()?.into());
        Some(Number { digits, scale: scale as u16, places: Digits::from_narrow(places.into()) })
    }

    /// The same values, each with the fewest places.
    pub fn normalized(&self, len: usize) -> Number {
        let fewest = |row| {
            let digits = self.digits.at(row);
            let zeros = match i64::try_from(digits) {
                Ok(0) => self.scale.into(),
                Ok(digits) => TENS[1..19].iter().take_while(|power| digits % **power as i64 == 0).count(),
                Err(_) => TENS[1..].iter().take_while(|power| digits % **power == 0).count(),
            };
            (i64::from(self.scale) - zeros as i64).max(0)
        };
        Number { places: Digits::from_narrow((0..len).map(fewest).collect()), ..self.clone() }
    }

    pub fn select(mask: &BooleanBuffer, yes: &Number, no: &Number) -> Option<Number> {
        let (a, b, scale) = yes.align(no)?;
        Some(Number {
            digits: Digits::select(mask, &a, &b),
            scale,
            places: Digits::select(mask, &yes.places, &no.places),
        })
    }

    pub fn compare(&self, function: &Function, other: &Number, len: usize) -> Option<BooleanBuffer> {
        let (a, b, _) = self.align(other)?;
        Some(a.compare(function, &b, len))
    }
}
