//! An aggregate over each row's frame, in constant time a row however wide the frames are.
//!
//! This is the two-stack queue. A frame is cut at a *pivot*. For the rows before it, the fold of every suffix is kept,
//! and for those after it one running fold. Frames move forwards, so each is one suffix and the running fold; when a
//! frame's start passes the pivot, the pivot jumps to its end. Nothing is ever subtracted, so this serves `min` as well
//! as `sum`, and a sum shows as many places as the rows in its own frame do.

use std::ops::Range;

use arrow::buffer::{NullBuffer, ScalarBuffer};

use super::frame::{Comparer, Exclusion, FrameBound, FrameUnit, Frames, WindowFrame};
use super::{SortedRows, pick};
use crate::kernel::{Digits, Number, lanes};
use crate::{Fold, Function, Result, Type, Value, Vector, scalar};

/// Values that combine, in the order of their rows, into another of their kind.
trait Semigroup {
    type Item: Clone;

    /// None for NULL.
    fn item(&self, row: usize) -> Option<Self::Item>;

    fn combine(&self, earlier: &Self::Item, later: &Self::Item) -> Result<Self::Item>;

    fn either(&self, earlier: &Option<Self::Item>, later: &Option<Self::Item>) -> Result<Option<Self::Item>> {
        match (earlier, later) {
            (Some(earlier), Some(later)) => self.combine(earlier, later).map(Some),
            (only, None) | (None, only) => Ok(only.clone()),
        }
    }
}

/// `peers` has the first row of each group of them, unless their order is to count.
pub(super) fn fold(fold: Fold, frames: &Frames, peers: Option<&[u32]>, values: &Vector, ty: Type) -> Result<Vector> {
    let nulls = values.validity();
    let present = Present(nulls.as_ref());
    match fold {
        Fold::Count => {
            let counts = slide(&present, frames)?.into_iter().map(Option::unwrap_or_default);
            Ok(Vector::narrow(counts.collect(), Type::Int8, None))
        }
        Fold::Min | Fold::Max => {
            let (comparer, peers) = (Comparer::new(values, values), peers.filter(|_| ty.has_synonyms()));
            let extreme = Extreme { present, comparer, values, peers, is_max: fold == Fold::Max };
            Ok(pick(values, slide(&extreme, frames)?.into_iter()))
        }
        Fold::Sum if ty.is_float() => float_sums(frames, values, ty),
        Fold::Sum => match Number::of(values) {
            Some(number) if number.digits.magnitude() <= i128::MAX as u128 / values.len as u128 => {
                let sums = DigitSum { present, number };
                sums.to_vector(slide(&sums, frames)?, ty)
            }
            _ => {
                let unchecked = if ty.is_number() { Type::Numeric } else { ty };
                let sums = slide(&ValueSum(values.cast(unchecked)?), frames)?;
                let sums: Vec<Value> = sums.into_iter().map(|sum| sum.unwrap_or(Value::Null)).collect();
                Vector::from_values(&sums, unchecked).cast(ty)
            }
        },
    }
}

/// Sums and counts from the partition's start. None for any other frame, or
/// unless 64 bits will do.
pub(super) fn running(fold: Fold, frame: &WindowFrame, rows: &SortedRows, values: &Vector) -> Option<Vector> {
    let is_plain = frame.start == FrameBound::Unbounded && frame.exclusion == Exclusion::NoOthers;
    is_plain.then_some(())?;
    let last_rows = match (&frame.end, frame.unit) {
        (FrameBound::Unbounded, _) => Some(&rows.partitions),
        (FrameBound::CurrentRow, FrameUnit::Rows) => None,
        (FrameBound::CurrentRow, _) => Some(&rows.peers).filter(|peers| peers.len() <= values.len),
        _ => return None,
    };
    let longest = rows.partitions.windows(2).map(|ends| ends[1] - ends[0]).max()?;
    let at_ends = |all: ScalarBuffer<i64>| match last_rows.map(|boundaries| &boundaries[1..]) {
        Some(ends) => lanes::repeated(&lanes::take(&all, &lanes::map(ends, |end| end - 1), 0), ends),
        None => all,
    };
    let nulls = values.validity();
    let each = |digits: &Digits| match digits.or_under_nulls(0, nulls.as_ref()) {
        Digits::Narrow { values, .. } => Some(values),
        Digits::Constant(digits) => Some(vec![digits.try_into().ok()?; values.len].into()),
        Digits::Wide(_) => None,
    };
    let sums = |digits: &Digits| {
        let (own, (min, max)) = (each(digits)?, digits.range());
        let [min, max] = [min.min(0), max.max(0)].map(|end| i64::try_from(end * i128::from(longest)).ok());
        Some(Digits::Narrow { min: min?, max: max?, values: at_ends(running_totals(&own, &rows.partitions)) })
    };
    let counts = || sums(&Digits::Constant(1));
    let mut number = match fold {
        Fold::Count => return Some(Number::fixed(counts()?, 0).into_vector(Type::Int8, values.len, None)),
        Fold::Sum if values.ty.is_number() => Number::of(values)?,
        _ => return None,
    };
    number.digits = sums(&number.digits)?;
    if let Digits::Narrow { .. } = number.places {
        let mut places = each(&number.places)?.to_vec();
        for ends in rows.partitions.windows(2) {
            (ends[0] as usize + 1..ends[1] as usize).for_each(|row| places[row] = places[row].max(places[row - 1]));
        }
        number.places = Digits::from_narrow(at_ends(places.into()));
    }
    let nulls = nulls
        .as_ref()
        .and_then(|_| counts())
        .map(|counts| NullBuffer::new(Digits::Constant(0).less(&counts, values.len)));
    let ty = if values.ty == Type::Numeric { values.ty } else { Type::decimal(None, number.scale) };
    Some(number.into_vector(ty, values.len, nulls.filter(|nulls| nulls.null_count() > 0)))
}

/// Of each partition by itself. A loop for each would end with a branch that cannot be foreseen, so there is only one.
fn running_totals(values: &[i64], partitions: &[u32]) -> ScalarBuffer<i64> {
    let mut totals = Vec::with_capacity(values.len());
    let starts = lanes::set_only(&partitions[..partitions.len() - 1], values.len());
    let mut total = 0;
    for (values, mut starts) in values.chunks(lanes::WORD).zip(starts.bit_chunks().iter_padded()) {
        totals.extend(values.iter().map(|value| {
            total = std::hint::select_unpredictable(starts & 1 == 1, 0, total) + value;
            starts >>= 1;
            total
        }));
    }
    totals.into()
}

/// The fold of each frame. None where it has no value but NULL.
fn slide<S: Semigroup>(values: &S, frames: &Frames) -> Result<Vec<Option<S::Item>>> {
    let mut folds = slide_piece(values, &frames.pieces[0])?;
    for piece in &frames.pieces[1..] {
        for (so_far, next) in folds.iter_mut().zip(slide_piece(values, piece)?) {
            *so_far = values.either(so_far, &next)?;
        }
    }
    Ok(folds)
}

fn slide_piece<S: Semigroup>(values: &S, ranges: &[Range<u32>]) -> Result<Vec<Option<S::Item>>> {
    let mut folds = Vec::with_capacity(ranges.len());
    // `suffixes[n]` is the fold of the `n` rows before the pivot, and `running` that of the rows from there up to
    // `end`.
    let (mut suffixes, mut running) = (vec![None], None);
    let (mut pivot, mut end) = (0, 0);
    for range in ranges {
        let range = range.start as usize..range.end as usize;
        if range.is_empty() {
            folds.push(None);
            continue;
        }
        if range.start > pivot || pivot - range.start >= suffixes.len() || range.end < end {
            suffixes.truncate(1);
            for row in range.clone().rev() {
                suffixes.push(values.either(&values.item(row), &suffixes[suffixes.len() - 1])?);
            }
            (pivot, end, running) = (range.end, range.end, None);
        }
        for row in end..range.end {
            running = values.either(&running, &values.item(row))?;
        }
        end = range.end;
        folds.push(values.either(&suffixes[pivot - range.start], &running)?);
    }
    Ok(folds)
}

/// A sum of floats depends on the order of its terms, so each frame is added up from its start, as in PostgreSQL.
fn float_sums(frames: &Frames, values: &Vector, ty: Type) -> Result<Vector> {
    let terms = ValueSum(values.cast(ty)?);
    let mut sums = Vec::with_capacity(values.len);
    let (mut summed, mut sum) = (0..0, None);
    for (row, frame) in frames.pieces[0].iter().enumerate() {
        let only_grows = frames.pieces.len() == 1 && frame.start == summed.start && frame.end >= summed.end;
        if !only_grows {
            (summed, sum) = (0..0, None);
        }
        for next in frames.rows(row).skip(summed.len()) {
            sum = terms.either(&sum, &terms.item(next as usize))?;
        }
        summed = frame.clone();
        sums.push(sum.clone().unwrap_or(Value::Null));
    }
    Ok(Vector::from_values(&sums, ty))
}

/// Counts the rows that are not NULL.
struct Present<'a>(Option<&'a NullBuffer>);

impl Semigroup for Present<'_> {
    type Item = i64;

    fn item(&self, row: usize) -> Option<i64> {
        self.0.is_none_or(|nulls| nulls.is_valid(row)).then_some(1)
    }

    fn combine(&self, earlier: &i64, later: &i64) -> Result<i64> {
        Ok(earlier + later)
    }
}

/// Finds the row with the least or the greatest value. Of equal values PostgreSQL keeps the last.
struct Extreme<'a> {
    present: Present<'a>,
    comparer: Comparer,
    values: &'a Vector,
    /// The first row of each group, within which the spelling decides among equal values. Otherwise the last is kept.
    peers: Option<&'a [u32]>,
    is_max: bool,
}

impl Semigroup for Extreme<'_> {
    type Item = u32;

    fn item(&self, row: usize) -> Option<u32> {
        self.present.item(row).map(|_| row as u32)
    }

    fn combine(&self, earlier: &u32, later: &u32) -> Result<u32> {
        let order = self.comparer.compare(*earlier as usize, *later as usize);
        let is_preferred = |peers: &[u32]| {
            *later < peers[peers.partition_point(|first| first <= earlier)]
                && self.values.value(*earlier as usize).is_preferred_to(&self.values.value(*later as usize))
        };
        let earlier_wins =
            if order.is_eq() { self.peers.is_some_and(is_preferred) } else { order.is_gt() == self.is_max };
        Ok(if earlier_wins { *earlier } else { *later })
    }
}

/// Adds up digits that are known not to overflow, each with the places that it shows.
struct DigitSum<'a> {
    present: Present<'a>,
    number: Number,
}

impl Semigroup for DigitSum<'_> {
    type Item = (i128, i64);

    fn item(&self, row: usize) -> Option<(i128, i64)> {
        self.present.item(row).map(|_| (self.number.digits.at(row), self.number.places.at(row) as i64))
    }

    fn combine(&self, earlier: &(i128, i64), later: &(i128, i64)) -> Result<(i128, i64)> {
        Ok((earlier.0 + later.0, earlier.1.max(later.1)))
    }
}

impl DigitSum<'_> {
    fn to_vector(&self, sums: Vec<Option<(i128, i64)>>, ty: Type) -> Result<Vector> {
        let nulls: NullBuffer = sums.iter().map(Option::is_some).collect();
        let digits = Digits::from_wide(sums.iter().map(|sum| sum.unwrap_or_default().0).collect());
        let mut number = Number::fixed(digits, self.number.scale);
        if ty == Type::Numeric {
            number.places = Digits::from_narrow(sums.iter().map(|sum| sum.unwrap_or_default().1).collect());
        }
        // The cast to the result's type is what checks its range.
        let unchecked = if ty == Type::Numeric { ty } else { Type::decimal(None, self.number.scale) };
        number.into_vector(unchecked, sums.len(), (nulls.null_count() > 0).then_some(nulls)).cast(ty)
    }
}

/// Adds up anything, slowly.
struct ValueSum(Vector);

impl Semigroup for ValueSum {
    type Item = Value;

    fn item(&self, row: usize) -> Option<Value> {
        Some(self.0.value(row)).filter(|value| !value.is_null())
    }

    fn combine(&self, earlier: &Value, later: &Value) -> Result<Value> {
        scalar::apply(&Function::Add, &[earlier.clone(), later.clone()], &[self.0.ty; 2], self.0.ty)
    }
}
