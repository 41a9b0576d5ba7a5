//! Division of integers, with each kind of rounding.
//!
//! Processors divide integers one at a time, but floats eight at a time, and below 2^49 floats give the exact answer.
//! A quotient n/d that is not a whole number or a half lies at least 1/2d from one, while two roundings move it by at
//! most n/d × 2^-52, which is less. With a constant divisor we multiply by its inverse instead; adding a half to n
//! first keeps the product off the whole numbers, where the inverse's error would tip it.

use super::digits::Digits;
use super::lanes::{self, Lane};
use crate::numeric::Rounding;

/// Below this magnitude, quotients are exact in floats.
pub(crate) const FLOAT_EXACT: u128 = 1 << 49;

/// 1.5 × 2^52. The floats near it are the integers, so adding it converts either way. AVX2 has no instruction to.
const BIAS: f64 = (3u64 << 51) as f64;

#[inline(always)]
pub(crate) fn float(whole: i64) -> f64 {
    f64::from_bits(BIAS.to_bits().wrapping_add(whole as u64)) - BIAS
}

#[inline(always)]
pub(crate) fn whole(float: f64) -> i64 {
    (float + BIAS).to_bits().wrapping_sub(BIAS.to_bits()) as i64
}

impl Digits {
    /// Its values in 64 bits, if they are small enough to divide as floats.
    pub fn small(&self) -> Option<Digits> {
        let is_small = |digits: &Digits| digits.narrow().is_some() && digits.magnitude() < FLOAT_EXACT;
        Some(self.clone()).filter(is_small).or_else(|| Some(self.tightened()).filter(is_small))
    }

    pub fn has_zero(&self) -> bool {
        let rows = self.rows(self).max(usize::from(matches!(self, Digits::Constant(_))));
        self.equal(&Digits::Constant(0), rows).count_set_bits() > 0
    }

    /// `None` if a divisor is zero.
    pub fn divide(&self, divisor: &Digits, rounding: Rounding) -> Option<Digits> {
        if let Digits::Constant(1) = divisor {
            return Some(self.clone());
        }
        if divisor.has_zero() {
            return None;
        }
        let Some((dividend, divisor)) = self.small().zip(divisor.small()).filter(|_| self.rows(divisor) > 0) else {
            return Some(self.checked(divisor, |n, d| divide_wide(n, d, rounding))?.tightened());
        };
        let (min, max) = dividend.range();
        let (values, min, max) = match (dividend.narrow()?, divisor.narrow()?) {
            (Lane::Each(values), Lane::Constant(d @ 1..)) => {
                let end = |n: i128| rounding.divide(&(n as i64), &d);
                (by_constant(values, d, rounding), end(min), end(max))
            }
            (n, d) => {
                let len = dividend.rows(&divisor);
                let values = match rounding {
                    Rounding::Truncate => lanes::zip(n, d, len, |n, d| whole((float(n) / float(d)).trunc())),
                    Rounding::Floor => lanes::zip(n, d, len, |n, d| whole((float(n) / float(d)).floor())),
                    Rounding::Ceil => lanes::zip(n, d, len, |n, d| whole((float(n) / float(d)).ceil())),
                    Rounding::Nearest => lanes::zip(n, d, len, |n, d| whole((float(n) / float(d)).round())),
                };
                let most = dividend.magnitude() as i64;
                (values, -most, most)
            }
        };
        Some(Digits::Narrow { values, min, max })
    }

    /// With the dividend's sign. `None` if a divisor is zero.
    pub fn remainder(&self, divisor: &Digits) -> Option<Digits> {
        let most = i128::try_from(divisor.magnitude()).ok()? - 1;
        let remainders = match (self.small(), divisor) {
            (Some(Digits::Narrow { values, min, max }), &Digits::Constant(d @ 1..))
                if d.unsigned_abs() < FLOAT_EXACT =>
            {
                let (d, inverse) = (d as f64, 1.0 / d as f64);
                let remainder = move |n: f64| n - ((n + 0.5f64.copysign(n)) * inverse).trunc() * d;
                let values = lanes::map(&values, move |n| whole(remainder(float(n))));
                Digits::Narrow { values, min: min.min(0), max: max.max(0) }
            }
            _ => self.minus(&self.divide(divisor, Rounding::Truncate)?.times(divisor)?)?,
        };
        Some(remainders.within((-most, most)))
    }
}

fn by_constant(values: &[i64], divisor: i64, rounding: Rounding) -> arrow::buffer::ScalarBuffer<i64> {
    let inverse = 1.0 / divisor as f64;
    let nudge = 0.5
        + match rounding {
            Rounding::Nearest => divisor / 2,
            Rounding::Ceil => divisor - 1,
            Rounding::Floor | Rounding::Truncate => 0,
        } as f64;
    match rounding {
        Rounding::Floor | Rounding::Ceil => lanes::map(values, move |n| whole(((float(n) + nudge) * inverse).floor())),
        _ => lanes::map(values, move |n| whole(((float(n) + nudge.copysign(float(n))) * inverse).trunc())),
    }
}

#[inline]
pub(crate) fn divide_wide(dividend: i128, divisor: i128, rounding: Rounding) -> Option<i128> {
    match (i64::try_from(dividend), i64::try_from(divisor)) {
        (Ok(n), Ok(d)) if n != i64::MIN && d != i64::MIN => Some(rounding.divide(&n, &d).into()),
        _ => (dividend != i128::MIN && divisor != i128::MIN).then(|| rounding.divide(&dividend, &divisor)),
    }
}
