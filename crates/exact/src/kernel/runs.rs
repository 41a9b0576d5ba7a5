//! Folding each run of a vector's rows into one value.

use arrow::buffer::{NullBuffer, ScalarBuffer};

use super::{Digits, Number, lanes};
use crate::{Data, Fold, Type, Vector};

/// So many rows are summed at a time, so that their running totals stay in the first-level cache.
const SUMMED_ROWS: usize = 1024;
/// For shorter runs than this, one running total is quicker than a vector of them.
const SHORT_RUN_ROWS: usize = 6;

/// The sum, least or greatest of each run, which is NULL if all its values are. `ends` has the row after each run's
/// last, and no run is empty. A sum's type has no precision.
pub(crate) fn fold_runs(fold: Fold, values: &Vector, ends: &[u32]) -> Option<Vector> {
    let Number { digits, scale, places } = Number::of(values)?;
    let nulls = values.validity();
    let folded =
        |fold: Fold, digits: &Digits, neutral: i128| match (fold, digits.or_under_nulls(neutral, nulls.as_ref())) {
            (Fold::Min | Fold::Max, Digits::Constant(value)) => Some(Digits::Constant(value)),
            (Fold::Min, Digits::Narrow { values, .. }) => Some(extremes(&values, ends, i64::min)),
            (Fold::Max, Digits::Narrow { values, .. }) => Some(extremes(&values, ends, i64::max)),
            (Fold::Sum, digits @ Digits::Narrow { .. }) => sums(&digits, ends),
            _ => None,
        };
    let (least, greatest) = digits.range();
    let number = match (fold, &places) {
        (Fold::Sum, Digits::Constant(_)) => Number { digits: folded(fold, &digits, 0)?, scale, places },
        (Fold::Sum, _) => Number { digits: folded(fold, &digits, 0)?, scale, places: folded(Fold::Max, &places, 0)? },
        (Fold::Min, Digits::Constant(_)) => Number { digits: folded(fold, &digits, greatest)?, scale, places },
        (Fold::Max, Digits::Constant(_)) => Number { digits: folded(fold, &digits, least)?, scale, places },
        // Of equal values the one with the most places is kept.
        _ => return None,
    };
    let nulls = nulls.map(|nulls| {
        let mut before = 0;
        let counts = lanes::set_bits_before(nulls.inner(), ends);
        counts.into_iter().map(|after| std::mem::replace(&mut before, after) < after).collect::<NullBuffer>()
    });
    let ty = if fold == Fold::Sum && values.ty != Type::Numeric { Type::decimal(None, scale) } else { values.ty };
    Some(number.into_vector(ty, ends.len(), nulls.filter(|nulls| nulls.null_count() > 0)))
}

fn sums(digits: &Digits, ends: &[u32]) -> Option<Digits> {
    let Digits::Narrow { values, .. } = digits else { return None };
    if digits.magnitude() * values.len() as u128 > i64::MAX as u128 {
        return None;
    }
    if ends.len() * SHORT_RUN_ROWS > values.len() {
        // The closures own their totals, which would otherwise go through memory for each row.
        let mut total = 0;
        let totals = Vec::from_iter(values.iter().map(move |value| {
            total += value;
            total
        }));
        let (totals, mut before) = (&totals[..], 0);
        let sum =
            move |end: &u32| totals[*end as usize - 1] - std::mem::replace(&mut before, totals[*end as usize - 1]);
        return Some(Digits::from_narrow(Vec::from_iter(ends.iter().map(sum)).into()));
    }
    let mut sums = vec![0; ends.len()];
    let mut totals = vec![];
    let mut parts = vec![];
    let mut first = 0;
    for (values, start) in values.chunks(SUMMED_ROWS).zip((0..).step_by(SUMMED_ROWS)) {
        lanes::sum_runs(values, None, &ends[first..], start, &mut totals, &mut parts);
        sums[first..].iter_mut().zip(&parts).for_each(|(sum, part)| *sum += part);
        first += parts.len() - 1;
        first += usize::from(ends[first] as usize == start + values.len());
    }
    Some(Digits::from_narrow(sums.into()))
}

fn extremes(values: &[i64], ends: &[u32], better: impl Fn(i64, i64) -> i64 + Copy) -> Digits {
    let folded: ScalarBuffer<i64> = lanes::reduce_runs(values, ends, better).into();
    Digits::from_narrow(folded)
}

/// Likewise of each series, where each run is `width` of them, interleaved.
pub(crate) fn fold_interleaved(fold: Fold, values: &Vector, width: usize, ends: &[u32]) -> Option<Vector> {
    let Data::Narrow { values: digits, min, max } = &values.data else { return None };
    let has_room =
        u128::from(min.unsigned_abs().max(max.unsigned_abs())) * (values.len / width) as u128 <= i64::MAX as u128;
    let (folded, ty) = match fold {
        _ if values.nulls.is_some() => return None,
        Fold::Sum if has_room => {
            (lanes::reduce_interleaved(digits, width, ends, i64::wrapping_add), Type::decimal(None, values.ty.scale()))
        }
        Fold::Min => (lanes::reduce_interleaved(digits, width, ends, i64::min), values.ty),
        Fold::Max => (lanes::reduce_interleaved(digits, width, ends, i64::max), values.ty),
        _ => return None,
    };
    Some(Vector::narrow(folded.into(), ty, None))
}

/// The sum of each of so many groups, all of which have a value, if none is NULL and 64 bits will do.
pub(crate) fn sum_groups(values: &Vector, groups: &[u32], count: usize) -> Option<Vector> {
    let (Data::Narrow { values: digits, min, max }, None) = (&values.data, &values.nulls) else { return None };
    i64::try_from(min.unsigned_abs().max(max.unsigned_abs())).ok()?.checked_mul(values.len as i64)?;
    let mut sums = vec![0; count];
    digits.iter().zip(groups).for_each(|(value, group)| sums[*group as usize] += value);
    Some(Vector::narrow(sums.into(), Type::decimal(None, values.ty.scale()), None))
}
