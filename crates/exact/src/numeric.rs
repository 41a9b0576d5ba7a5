//! PostgreSQL's `numeric`, a value at a time and of any size.
//!
//! A value's scale is more than how it is shown: a quotient keeps at least as many places as its operands show, so a
//! wrong scale early becomes a wrong digit later. Sums and remainders take the larger scale, products add them, and
//! quotients follow [`quotient_scale`].

use std::cmp::Ordering;
use std::fmt;

use num_bigint::{BigInt, Sign};
use num_traits::{Signed, ToPrimitive, Zero};
use serde::{Deserialize, Serialize};

use crate::{Code, Error, Result, Type};

/// The most places that PostgreSQL keeps.
pub(crate) const MAX_SCALE: u16 = 16_383;
/// The most digits that PostgreSQL keeps before the point.
pub(crate) const MAX_WHOLE_DIGITS: i64 = 131_072;
/// The most places that PostgreSQL gives to a quotient or a power.
pub(crate) const MAX_CHOSEN_SCALE: i32 = 1000;
/// The fewest significant digits that PostgreSQL aims for in a quotient.
pub(crate) const QUOTIENT_DIGITS: i32 = 16;

/// `digits` × 10^-`scale`, shown with `scale` places.
#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Numeric {
    pub digits: BigInt,
    pub scale: u16,
}

/// A number can take 60 KB, and is not shared as a text is. So any loop that copies a long one can be stopped.
impl Clone for Numeric {
    #[inline]
    fn clone(&self) -> Numeric {
        if self.digits.bits() > u128::BITS.into() {
            governor::checkpoint();
        }
        Numeric { digits: self.digits.clone(), scale: self.scale }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounding {
    /// To the nearest, and halves away from zero.
    Nearest,
    Truncate,
    Floor,
    Ceil,
}

impl Rounding {
    /// The rounded quotient, in an integer of any width.
    #[inline]
    pub(crate) fn divide<T: Signed + Ord + Clone>(self, dividend: &T, divisor: &T) -> T {
        let quotient = dividend.clone() / divisor.clone();
        let remainder = dividend.clone() - quotient.clone() * divisor.clone();
        let negative = dividend.is_negative() != divisor.is_negative();
        let away = match self {
            Rounding::Nearest => remainder.abs() >= divisor.abs() - remainder.abs(),
            Rounding::Truncate => false,
            Rounding::Floor => negative && !remainder.is_zero(),
            Rounding::Ceil => !negative && !remainder.is_zero(),
        };
        let step = if negative { -T::one() } else { T::one() };
        quotient + std::hint::select_unpredictable(away, step, T::zero())
    }

    /// The same, with one division and few copies.
    pub(crate) fn divide_big(self, dividend: &BigInt, divisor: &BigInt) -> BigInt {
        let (sign, dividend, divisor) = (dividend.sign() * divisor.sign(), dividend.magnitude(), divisor.magnitude());
        let magnitude = match (self, sign) {
            (Rounding::Nearest, _) => ((divisor >> 1_u8) + dividend) / divisor,
            (Rounding::Floor, Sign::Minus) | (Rounding::Ceil, Sign::Plus) => (dividend + divisor - 1_u8) / divisor,
            _ => dividend / divisor,
        };
        BigInt::from_biguint(sign, magnitude)
    }
}

/// The powers of ten that fit 128 bits.
pub(crate) const TENS: [i128; 39] = {
    let mut powers = [1; 39];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

pub(crate) fn big_ten(exponent: u32) -> BigInt {
    governor::checkpoint();
    TENS.get(exponent as usize).map_or_else(|| BigInt::from(10).pow(exponent), |power| BigInt::from(*power))
}

/// The place and the value of a number's first digit in base 10,000, which is how PostgreSQL stores it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Leading {
    weight: i32,
    digit: u32,
}

impl Leading {
    #[inline]
    pub(crate) fn of(magnitude: u128, scale: i32) -> Leading {
        let short = u64::try_from(magnitude).ok();
        let Some(log) = short.map_or_else(|| magnitude.checked_ilog10(), u64::checked_ilog10) else {
            return Leading::default();
        };
        let weight = (log as i32 - scale).div_euclid(4);
        let digit = match weight * 4 + scale {
            below @ 0.. if let Some(short) = short => (short / TENS[below as usize] as u64).into(),
            below @ 0.. => magnitude / TENS[below as usize] as u128,
            missing => magnitude * TENS[-missing as usize] as u128,
        };
        Leading { weight, digit: digit as u32 }
    }
}

/// PostgreSQL's `select_div_scale`. `shown` is the larger of the operands' scales.
pub(crate) fn quotient_scale(dividend: Leading, divisor: Leading, shown: u16) -> u16 {
    let weight = dividend.weight - divisor.weight - i32::from(dividend.digit <= divisor.digit);
    (QUOTIENT_DIGITS - weight * 4).max(shown.into()).min(MAX_CHOSEN_SCALE) as u16
}

pub(crate) fn division_by_zero() -> Error {
    Error::new(Code::DIVISION_BY_ZERO, "division by zero")
}

pub(crate) fn overflow() -> Error {
    Error::new(Code::OUT_OF_RANGE, "value overflows numeric format")
}

pub(crate) fn not_finite(what: &str) -> Error {
    Error::unsupported(format_args!("the value \"{what}\"")).with_hint("Only finite values can be computed exactly.")
}

impl Numeric {
    pub fn new(digits: impl Into<BigInt>, scale: u16) -> Numeric {
        Numeric { digits: digits.into(), scale }
    }

    pub fn parse(text: &str) -> Result<Numeric> {
        let invalid = || Error::new(Code::BAD_TEXT, format!("invalid input syntax for type numeric: \"{text}\""));
        let trimmed = crate::value::trim(text);
        let unsigned = trimmed.strip_prefix(['+', '-']).unwrap_or(trimmed);
        if ["nan", "inf", "infinity"].iter().any(|special| unsigned.eq_ignore_ascii_case(special)) {
            return Err(not_finite(trimmed));
        }
        let (mantissa, exponent) = match unsigned.split_once(['e', 'E']) {
            Some((mantissa, exponent)) => (mantissa, exponent.parse::<i64>().map_err(|_| invalid())?),
            None => (unsigned, 0),
        };
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let written = [whole, fraction].concat();
        if written.is_empty() || !written.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(invalid());
        }
        let scale = (fraction.len() as i64).saturating_sub(exponent);
        let significant = written.trim_start_matches('0').len() as i64;
        if scale > MAX_SCALE.into() || significant.saturating_sub(scale) > MAX_WHOLE_DIGITS {
            return Err(overflow());
        }
        let digits: BigInt = written.parse().map_err(|_| invalid())?;
        Ok(Numeric::shifted(if trimmed.starts_with('-') { -digits } else { digits }, scale as i32))
    }

    /// `digits` × 10^-`scale`, for a scale that may be negative.
    pub(crate) fn shifted(digits: BigInt, scale: i32) -> Numeric {
        match u16::try_from(scale) {
            Ok(scale) => Numeric { digits, scale },
            Err(_) => Numeric { digits: digits * big_ten(scale.unsigned_abs()), scale: 0 },
        }
    }

    /// How many digits it has, leading zeros apart.
    pub fn digit_count(&self) -> u32 {
        match self.digits.magnitude().to_u128() {
            Some(magnitude) => magnitude.checked_ilog10().map_or(0, |log| log + 1),
            None => self.digits.magnitude().to_string().len() as u32,
        }
    }

    /// The narrowest decimal type that holds it.
    pub fn ty(&self) -> Type {
        Type::decimal(Some(self.digit_count()), self.scale)
    }

    /// The equal value with the fewest places.
    pub fn normalized(&self) -> Numeric {
        let mut value = self.clone();
        while value.scale > 0 && (&value.digits % 10u32).is_zero() {
            governor::checkpoint();
            value = Numeric { digits: value.digits / 10u32, scale: value.scale - 1 };
        }
        value
    }

    /// Rounded or padded to `places`. A negative number rounds to tens, hundreds and so on.
    pub fn round(&self, places: i64, rounding: Rounding) -> Numeric {
        let places = places.clamp(-MAX_WHOLE_DIGITS - 1, MAX_SCALE.into()) as i32;
        let digits = match places - i32::from(self.scale) {
            0 => self.digits.clone(),
            more @ 1.. => &self.digits * big_ten(more as u32),
            fewer => rounding.divide_big(&self.digits, &big_ten(fewer.unsigned_abs())),
        };
        Numeric::shifted(digits, places)
    }

    /// Rounded to a decimal type's scale, and checked against its precision.
    pub(crate) fn fit(&self, ty: Type) -> Result<Numeric> {
        let Type::Decimal { precision, scale } = ty else { return Ok(self.clone()) };
        let rounded = self.round(scale.into(), Rounding::Nearest);
        match precision {
            Some(precision) if rounded.digit_count() > precision.into() => Err(Error::new(
                Code::OUT_OF_RANGE,
                "numeric field overflow",
            )
            .with_hint(format!(
                "A field with precision {precision}, scale {scale} must round to an absolute value less than 10^{}.",
                i32::from(precision) - i32::from(scale)
            ))),
            _ => Ok(rounded),
        }
    }

    /// The digits of both at the larger scale, and that scale.
    fn align(&self, other: &Numeric) -> (BigInt, BigInt, u16) {
        let scale = self.scale.max(other.scale);
        let pad = |value: &Numeric| value.round(scale.into(), Rounding::Truncate).digits;
        (pad(self), pad(other), scale)
    }

    pub fn compare(&self, other: &Numeric) -> Ordering {
        if self.scale == other.scale {
            return self.digits.cmp(&other.digits);
        }
        let (left, right, _) = self.align(other);
        left.cmp(&right)
    }

    pub fn negated(&self) -> Numeric {
        Numeric { digits: -&self.digits, scale: self.scale }
    }

    pub fn plus(&self, other: &Numeric) -> Numeric {
        let (left, right, scale) = self.align(other);
        Numeric { digits: left + right, scale }
    }

    pub fn times(&self, other: &Numeric) -> Numeric {
        let product = Numeric { digits: &self.digits * &other.digits, scale: self.scale + other.scale };
        if product.scale > MAX_SCALE { product.round(MAX_SCALE.into(), Rounding::Nearest) } else { product }
    }

    /// The same value, unless it has more digits than PostgreSQL keeps. That also bounds the time of one operation.
    pub(crate) fn within_range(self) -> Result<Numeric> {
        let digits_max = MAX_WHOLE_DIGITS as u32 + u32::from(self.scale);
        // A digit is more than three bits, so few values need the exact test.
        let is_over = self.digits.bits() > 3 * u64::from(digits_max) && self.digits.abs() >= big_ten(digits_max);
        if is_over { Err(overflow()) } else { Ok(self) }
    }

    /// `/`.
    pub fn over(&self, divisor: &Numeric) -> Result<Numeric> {
        let scale = quotient_scale(self.leading(), divisor.leading(), self.scale.max(divisor.scale));
        self.quotient(divisor, scale, Rounding::Nearest)
    }

    pub(crate) fn quotient(&self, divisor: &Numeric, scale: u16, rounding: Rounding) -> Result<Numeric> {
        if divisor.digits.is_zero() {
            return Err(division_by_zero());
        }
        let (dividend, divisor, _) = self.align(divisor);
        Ok(Numeric { digits: rounding.divide_big(&(dividend * big_ten(scale.into())), &divisor), scale })
    }

    pub(crate) fn remainder(&self, divisor: &Numeric) -> Result<Numeric> {
        if divisor.digits.is_zero() {
            return Err(division_by_zero());
        }
        let (dividend, divisor, scale) = self.align(divisor);
        Ok(Numeric { digits: dividend % divisor, scale })
    }

    fn leading(&self) -> Leading {
        let surplus = self.digit_count().saturating_sub(crate::types::MAX_PRECISION);
        let head = (&self.digits / big_ten(surplus)).magnitude().to_u128().expect("38 digits fit 128 bits");
        Leading::of(head, i32::from(self.scale) - surplus as i32)
    }
}

/// Appends a number, given the decimal digits of its magnitude.
pub(crate) fn write_decimal(negative: bool, digits: &str, scale: u16, out: &mut Vec<u8>) {
    let (whole, fraction) = digits.as_bytes().split_at(digits.len().saturating_sub(scale.into()));
    if negative {
        out.push(b'-');
    }
    out.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
    if scale > 0 {
        out.push(b'.');
        out.resize(out.len() + usize::from(scale) - fraction.len(), b'0');
        out.extend_from_slice(fraction);
    }
}

impl fmt::Display for Numeric {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = Vec::new();
        write_decimal(self.digits.is_negative(), &self.digits.magnitude().to_string(), self.scale, &mut text);
        f.write_str(&String::from_utf8_lossy(&text))
    }
}
