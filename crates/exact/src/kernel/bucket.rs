//! `width_bucket` with constant bounds, as a histogram has them.

use arrow::buffer::NullBuffer;

use super::{Digits, Number, lanes};
use crate::numeric::TENS;
use crate::{Type, Vector};

/// PostgreSQL rounds the quotient before it takes the floor. Below this it keeps at least 16 places.
const BUCKETS_MAX: i128 = 9_999;
/// A quotient that is no integer is at least `1 / width` from one, so below this the rounding cannot reach it.
const WIDTH_MAX: i128 = 100_000_000_000_000;

/// Absent unless the bounds are constants in rising order, and all fits 64 bits.
pub(super) fn width_bucket(args: &[Vector], nulls: Option<NullBuffer>) -> Option<Vector> {
    let [value, first, last, count] = args else { return None };
    let Number { digits: Digits::Narrow { values, .. }, scale, .. } = Number::of(value)? else { return None };
    let constant = |bound: &Vector, scale: u16| match Number::of(bound)? {
        Number { digits: Digits::Constant(digits), scale: own, .. } => {
            digits.checked_mul(*TENS.get(usize::from(scale.checked_sub(own)?))?)
        }
        _ => None,
    };
    let first = i64::try_from(constant(first, scale)?).ok()?;
    let last = i64::try_from(constant(last, scale)?).ok()?;
    let count = constant(count, 0).filter(|count| (1..=BUCKETS_MAX).contains(count))? as i64;
    let width = last.checked_sub(first).filter(|width| (1..=WIDTH_MAX).contains(&i128::from(*width)))?;
    let bucket = move |value: i64| if value < first { 0 } else { (value.min(last) - first) * count / width + 1 };
    Some(Vector::narrow(lanes::map(&values, bucket), Type::Int4, nulls))
}
