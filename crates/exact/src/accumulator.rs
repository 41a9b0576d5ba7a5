//! The running state of an aggregate, for many groups at once.
//!
//! Numbers are folded as 64-bit digits at one scale. A bound on their magnitude grows with each batch, and while it
//! fits, no addition needs a check. When it no longer does, the digits get 128 bits, and after that the state becomes
//! plain values, of any size.

use std::ops::AddAssign;

use arrow::buffer::NullBuffer;

use crate::kernel::{self, Digits, Number, lanes};
use crate::numeric::TENS;
use crate::{Aggregate, Data, Fold, Function, Result, Type, Value, Vector, scalar};

/// One aggregate's state for many groups. It does not remove duplicates: for `DISTINCT`, the caller does.
pub struct Accumulator {
    fold: Fold,
    ty: Type,
    state: State,
}

enum State {
    Counts(Vec<i64>),
    /// For each group, a bit if it has had a false and another if it has had a true.
    Truths(Vec<u8>),
    Narrow(Numbers<i64>),
    Wide(Numbers<i128>),
    Values(Vec<Value>),
}

/// An integer that holds a group's digits.
trait Word: Copy + Default + Ord + AddAssign + Into<i128> {
    const MAGNITUDE_MAX: u128;

    /// For a value that is known to fit.
    fn of(value: i128) -> Self;

    fn digits(all: Vec<Self>) -> Digits;
}

impl Word for i64 {
    const MAGNITUDE_MAX: u128 = i64::MAX as u128;

    fn of(value: i128) -> i64 {
        value as i64
    }

    fn digits(all: Vec<i64>) -> Digits {
        Digits::from_narrow(all.into())
    }
}

impl Word for i128 {
    const MAGNITUDE_MAX: u128 = i128::MAX as u128;

    fn of(value: i128) -> i128 {
        value
    }

    fn digits(all: Vec<i128>) -> Digits {
        Digits::from_wide(all.into())
    }
}

#[derive(Default)]
struct Numbers<W> {
    digits: Vec<W>,
    /// The places that each group shows, or `EMPTY`.
    places: Vec<i16>,
    scale: u16,
    /// No group's digits are larger.
    magnitude: u128,
}

/// The places of a group that has had no value.
const EMPTY: i16 = -1;

/// With fewer rows a group, subtotals cost more than they save.
const MIN_ROWS_PER_SUBTOTAL: usize = 4;

impl Accumulator {
    pub fn new(aggregate: &Aggregate) -> Accumulator {
        let Aggregate { fold, ty, .. } = *aggregate;
        let state = match fold {
            Fold::Count => State::Counts(Vec::new()),
            _ if ty.is_held_as_digits() => State::Narrow(Numbers { scale: ty.scale(), ..Numbers::default() }),
            _ if ty == Type::Bool => State::Truths(Vec::new()),
            _ => State::Values(Vec::new()),
        };
        Accumulator { fold, ty, state }
    }

    /// Folds each of `values` into the group at the same place in `groups`, all of which are below `group_count`.
    pub fn update(&mut self, values: &Vector, groups: &[u32], group_count: usize) -> Result<()> {
        assert_eq!(values.len, groups.len());
        self.grow(group_count);
        let nulls = values.validity();
        if nulls.as_ref().map_or(0, NullBuffer::null_count) == values.len {
            return Ok(());
        }
        let rows = Rows { groups, nulls: nulls.as_ref(), one_group: group_count == 1 };
        match &mut self.state {
            State::Counts(counts) if rows.one_group => {
                counts[0] += (values.len - rows.nulls.map_or(0, NullBuffer::null_count)) as i64
            }
            State::Counts(counts) => rows.each(|_, group| counts[group] += 1),
            State::Truths(seen) if rows.one_group => {
                let truths = values.truths().count_set_bits();
                seen[0] |= u8::from(truths < values.present().count_set_bits()) | u8::from(truths > 0) << 1;
            }
            State::Truths(seen) => {
                let truths = values.truths();
                rows.each(|row, group| seen[group] |= 1 << u8::from(truths.value(row)));
            }
            State::Narrow(numbers) => {
                if Number::of(values).and_then(|number| numbers.fold(self.fold, &number, rows)).is_none() {
                    let Numbers { digits, places, scale, magnitude } = std::mem::take(numbers);
                    let digits = digits.into_iter().map(i128::from).collect();
                    self.state = State::Wide(Numbers { digits, places, scale, magnitude });
                    return self.update(values, groups, group_count);
                }
            }
            State::Wide(numbers) => {
                if Number::of(values).and_then(|number| numbers.fold(self.fold, &number, rows)).is_none() {
                    let carrier = if self.ty.is_number() { Type::Numeric } else { self.ty };
                    self.state = State::Values(numbers.take(numbers.digits.len(), carrier).values().collect());
                    return self.update(values, groups, group_count);
                }
            }
            State::Values(states) => return fold_values(self.fold, states, values, groups),
        }
        Ok(())
    }

    /// As [`Accumulator::update`], for rows that come in runs of one group. `ends` has the row after each run's last.
    pub fn update_runs(&mut self, values: &Vector, ends: &[u32], groups: &[u32], group_count: usize) -> Result<()> {
        self.grow(group_count);
        if let State::Counts(counts) = &mut self.state {
            let mut before = 0;
            for (after, group) in lanes::set_bits_before(&values.present(), ends).into_iter().zip(groups) {
                counts[*group as usize] += i64::from(after - std::mem::replace(&mut before, after));
            }
            return Ok(());
        }
        if let Some(folded) = kernel::fold_runs(self.fold, values, ends) {
            return self.update(&folded, groups, group_count);
        }
        let mut by_row = vec![0; values.len];
        lanes::repeat(groups, ends, 0, &mut by_row);
        self.update(values, &by_row, group_count)
    }

    fn grow(&mut self, count: usize) {
        match &mut self.state {
            State::Counts(counts) => counts.resize(count.max(counts.len()), 0),
            State::Truths(seen) => seen.resize(count.max(seen.len()), 0),
            State::Narrow(numbers) => numbers.grow(count),
            State::Wide(numbers) => numbers.grow(count),
            State::Values(values) => values.resize(count.max(values.len()), Value::Null),
        }
    }

    /// The results of the first `group_count` groups, which are forgotten: later groups move down.
    pub fn take(&mut self, group_count: usize) -> Result<Vector> {
        self.grow(group_count);
        // The cast to the result's type is what checks its range.
        let unchecked = match self.ty {
            Type::Numeric => Type::Numeric,
            ty if ty.is_number() => Type::decimal(None, ty.scale()),
            ty => ty,
        };
        match &mut self.state {
            State::Counts(counts) => Vector::narrow(take_first(counts, group_count).into(), Type::Int8, None),
            State::Truths(seen) => {
                let (seen, is_max) = (take_first(seen, group_count), self.fold == Fold::Max);
                let truths = lanes::test(&seen, move |seen| if is_max { seen & 2 != 0 } else { seen & 1 == 0 });
                Vector::booleans(truths, None).masked(Some(&NullBuffer::new(lanes::test(&seen, |seen| seen != 0))))
            }
            State::Narrow(numbers) => numbers.take(group_count, unchecked),
            State::Wide(numbers) => numbers.take(group_count, unchecked),
            State::Values(values) => Vector::from_values(&take_first(values, group_count), unchecked),
        }
        .cast(self.ty)
    }

    /// An accumulator with copies of these groups, all of which are below `group_count`.
    pub fn select(&mut self, groups: &[u32], group_count: usize) -> Accumulator {
        self.grow(group_count);
        let state = match &self.state {
            State::Counts(counts) => State::Counts(select(counts, groups)),
            State::Truths(seen) => State::Truths(select(seen, groups)),
            State::Narrow(numbers) => State::Narrow(numbers.select(groups)),
            State::Wide(numbers) => State::Wide(numbers.select(groups)),
            State::Values(values) => State::Values(select(values, groups)),
        };
        Accumulator { state, ..*self }
    }

    pub fn size_bytes(&self) -> usize {
        match &self.state {
            State::Counts(counts) => counts.capacity() * size_of::<i64>(),
            State::Truths(seen) => seen.capacity(),
            State::Narrow(numbers) => numbers.size_bytes(),
            State::Wide(numbers) => numbers.size_bytes(),
            // This is asked after every batch, so the last value stands for all.
            State::Values(values) => values.capacity() * values.last().map_or(size_of::<Value>(), Value::size_bytes),
        }
    }
}

fn select<T: Clone>(all: &[T], groups: &[u32]) -> Vec<T> {
    groups.iter().map(|group| all[*group as usize].clone()).collect()
}

fn take_first<T>(all: &mut Vec<T>, count: usize) -> Vec<T> {
    let rest = all.split_off(count);
    std::mem::replace(all, rest)
}

#[derive(Clone, Copy)]
struct Rows<'a> {
    groups: &'a [u32],
    nulls: Option<&'a NullBuffer>,
    one_group: bool,
}

impl Rows<'_> {
    /// Each row that is not NULL, with its group.
    #[inline]
    fn each(self, mut visit: impl FnMut(usize, usize)) {
        match self.nulls {
            None => self.groups.iter().enumerate().for_each(|(row, group)| visit(row, *group as usize)),
            Some(nulls) => nulls.valid_indices().for_each(|row| visit(row, self.groups[row] as usize)),
        }
    }
}

impl<W: Word> Numbers<W> {
    fn grow(&mut self, count: usize) {
        self.digits.resize(count.max(self.digits.len()), W::default());
        self.places.resize(self.digits.len(), EMPTY);
    }

    fn select(&self, groups: &[u32]) -> Numbers<W> {
        Numbers { digits: select(&self.digits, groups), places: select(&self.places, groups), ..*self }
    }

    fn size_bytes(&self) -> usize {
        self.digits.capacity() * (size_of::<W>() + size_of::<i16>())
    }

    /// `None`, with no group's value changed, if the word might not do.
    fn fold(&mut self, fold: Fold, number: &Number, rows: Rows) -> Option<()> {
        self.rescale(number.scale)?;
        let digits = number.digits_at(self.scale)?;
        let largest = digits.magnitude();
        let growth = largest.checked_mul(rows.groups.len() as u128);
        self.magnitude = match fold {
            Fold::Sum => self.room_for(growth?)?,
            _ => Self::fitting(self.magnitude.max(largest))?,
        };
        let len = rows.groups.len();
        let few_groups = self.digits.len() <= len / MIN_ROWS_PER_SUBTOTAL;
        match (&digits, &number.places) {
            (Digits::Narrow { values, .. }, &Digits::Constant(places))
                if rows.one_group && rows.nulls.is_none() && growth? < 1 << 63 =>
            {
                let folded = match fold {
                    Fold::Sum => lanes::total(values),
                    Fold::Min => lanes::extremes(values).0,
                    _ => lanes::extremes(values).1,
                };
                self.fold_rows(fold, Rows { groups: &[0], ..rows }, |_| (folded.into(), places as i16));
            }
            (Digits::Narrow { values, .. }, &Digits::Constant(places))
                if fold == Fold::Sum && few_groups && growth? < 1 << 63 =>
            {
                self.add_subtotals(&values[..len], places as i16, rows);
            }
            (Digits::Narrow { values, .. }, &Digits::Constant(places)) => {
                let values = &values[..len];
                self.fold_rows(fold, rows, |row| (values[row].into(), places as i16));
            }
            (Digits::Narrow { values, .. }, Digits::Narrow { values: places, .. }) => {
                let (values, places) = (&values[..len], &places[..len]);
                self.fold_rows(fold, rows, |row| (values[row].into(), places[row] as i16));
            }
            _ => self.fold_rows(fold, rows, |row| (digits.at(row), number.places.at(row) as i16)),
        }
        Some(())
    }

    /// Sums a batch in 64 bits, which the caller has found to be enough, and then adds each group's subtotal.
    fn add_subtotals(&mut self, values: &[i64], places: i16, rows: Rows) {
        let (mut sums, mut seen) = (vec![0i64; self.digits.len()], vec![false; self.digits.len()]);
        let (sums, seen) = (&mut sums[..], &mut seen[..]);
        rows.each(|row, group| {
            sums[group] += values[row];
            seen[group] = true;
        });
        let groups: Vec<u32> = (0..).zip(seen).filter(|(_, seen)| **seen).map(|(group, _)| group).collect();
        let subtotal = |row: usize| (sums[groups[row] as usize].into(), places);
        self.fold_rows(Fold::Sum, Rows { groups: &groups, nulls: None, ..rows }, subtotal);
    }

    fn fold_rows(&mut self, fold: Fold, rows: Rows, value_of: impl Fn(usize) -> (i128, i16)) {
        let digits = &mut self.digits[..];
        let places = &mut self.places[..digits.len()];
        if fold == Fold::Sum {
            return rows.each(|row, group| {
                let (value, shown) = value_of(row);
                digits[group] += W::of(value);
                // No branch: with many groups it would wait for memory, and then often turn out to be mispredicted.
                places[group] = places[group].max(shown);
            });
        }
        // See `Value::is_preferred_to`.
        rows.each(|row, group| {
            let (value, shown) = value_of(row);
            let value = W::of(value);
            let better = if fold == Fold::Min { value < digits[group] } else { value > digits[group] };
            if better | (places[group] == EMPTY) | (value == digits[group]) & (shown > places[group]) {
                std::hint::cold_path();
                (digits[group], places[group]) = (value, shown);
            }
        });
    }

    /// The bound after this growth, if it fits.
    fn room_for(&self, growth: u128) -> Option<u128> {
        let grown = |magnitude: u128| Self::fitting(magnitude.checked_add(growth)?);
        // Looking at every group for a tighter bound is worth it only where plain values would come next.
        let is_widest = W::MAGNITUDE_MAX == i128::MAGNITUDE_MAX;
        let magnitudes = self.digits.iter().map(|digits| Into::<i128>::into(*digits).unsigned_abs());
        grown(self.magnitude).or_else(|| grown(is_widest.then(|| magnitudes.max())??))
    }

    fn fitting(magnitude: u128) -> Option<u128> {
        (magnitude <= W::MAGNITUDE_MAX).then_some(magnitude)
    }

    fn rescale(&mut self, scale: u16) -> Option<()> {
        if scale > self.scale {
            let factor = *TENS.get(usize::from(scale - self.scale))?;
            self.magnitude = Self::fitting(self.magnitude.checked_mul(factor.unsigned_abs())?)?;
            self.digits.iter_mut().for_each(|digits| *digits = W::of(Into::<i128>::into(*digits) * factor));
            self.scale = scale;
        }
        Some(())
    }

    fn take(&mut self, count: usize, ty: Type) -> Vector {
        let digits = W::digits(take_first(&mut self.digits, count));
        let places = take_first(&mut self.places, count);
        let nulls = Some(NullBuffer::new(lanes::test(&places, |places| places != EMPTY)));
        let mut number = Number::fixed(digits, self.scale);
        if ty == Type::Numeric {
            number.places = Digits::from_narrow(lanes::map(&places, |places| i64::from(places.max(0))));
        }
        number.into_vector(ty, count, nulls.filter(|nulls| nulls.null_count() > 0))
    }
}

fn fold_values(fold: Fold, states: &mut [Value], values: &Vector, groups: &[u32]) -> Result<()> {
    let stays = if fold == Fold::Min { Function::Less } else { Function::Greater };
    let are_bytes = !values.ty.has_synonyms();
    for (row, group) in groups.iter().enumerate().filter(|(row, _)| !values.is_null(*row)) {
        let state = &mut states[*group as usize];
        governor::checkpoint();
        if let (Value::Text(best), Data::Text(texts)) = (&*state, &values.data)
            && (**best == *texts.value(row) || (are_bytes && stays.holds((**best).cmp(texts.value(row)))))
        {
            continue;
        }
        let value = values.value(row);
        match fold {
            _ if state.is_null() => *state = value,
            Fold::Sum => {
                let ty = if values.ty.is_number() { Type::Numeric } else { values.ty };
                *state = scalar::apply(&Function::Add, &[state.clone(), value], &[ty, ty], ty)?;
            }
            _ => match state.compare(&value) {
                order if stays.holds(order) || (order.is_eq() && !value.is_preferred_to(state)) => {}
                _ => *state = value,
            },
        }
    }
    Ok(())
}
