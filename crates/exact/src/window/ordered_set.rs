//! Aggregates that need their group's values in order. Each group is a partition.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{SortedRows, WindowCall, WindowFunction, pick};
use crate::scalar::text::MAX_TEXT_BYTES;
use crate::{Code, Column, Error, Function, Result, Type, Value, Vector, scalar};

/// The first argument is the value, by which the rows are sorted unless it is joined as text. NULLs are left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OrderedSet {
    /// `value, fraction`, and perhaps how many rows each stands for.
    PercentileDisc,
    /// Likewise. The result is an interval or a double.
    PercentileCont,
    Mode,
    /// `value, separator`. If it is `distinct`, the rows are sorted by both. It also joins arrays, and JSON.
    StringAgg {
        distinct: bool,
    },
    /// `value, times`. Adds floats one by one in their order, each so many times.
    Sum,
}

impl OrderedSet {
    pub(super) fn name(self) -> &'static str {
        match self {
            OrderedSet::PercentileDisc => "percentile_disc",
            OrderedSet::PercentileCont => "percentile_cont",
            OrderedSet::Mode => "mode",
            OrderedSet::StringAgg { distinct: false } => "string_agg",
            OrderedSet::StringAgg { distinct: true } => "string_agg_distinct",
            OrderedSet::Sum => "sum_in_order",
        }
    }

    pub(super) fn evaluate(self, rows: &SortedRows, arguments: &[Vector], ty: Type) -> Result<Vector> {
        let results = rows.partitions().map(|group| self.of_group(group, arguments)).collect::<Result<Vec<_>>>()?;
        let in_its_rows = |(group, number): (Range<u32>, u32)| {
            let others = (!matches!(self, OrderedSet::StringAgg { .. })).then_some(number);
            std::iter::once(Some(number)).chain(std::iter::repeat_n(others, group.len() - 1))
        };
        Ok(pick(&Vector::from_values(&results, ty), rows.partitions().zip(0..).flat_map(in_its_rows)))
    }

    fn of_group(self, group: Range<u32>, arguments: &[Vector]) -> Result<Value> {
        let values = &arguments[0];
        let mut rows: Vec<u32> = group.clone().filter(|row| !values.is_null(*row as usize)).collect();
        let are_equal =
            |values: &Vector, a: u32, b: u32| values.value(a as usize).compare(&values.value(b as usize)).is_eq();
        match self {
            OrderedSet::StringAgg { distinct } => {
                rows.dedup_by(|a, b| distinct && arguments.iter().all(|argument| are_equal(argument, *a, *b)));
                joined(rows.into_iter(), values, &arguments[1])
            }
            OrderedSet::Mode => {
                // Of the longest runs, the first.
                let runs = rows.chunk_by(|a, b| are_equal(values, *a, *b));
                Ok(runs.rev().max_by_key(|run| run.len()).map_or(Value::Null, |run| preferred(values, run.iter())))
            }
            OrderedSet::Sum => {
                let mut sum = Value::Null;
                for row in rows.into_iter().map(|row| row as usize) {
                    let term = values.value(row);
                    for _ in 0..arguments[1].value(row).digits().expect("a count is an integer") {
                        governor::checkpoint();
                        sum = match sum {
                            Value::Null => term.clone(),
                            sum => scalar::apply(&Function::Add, &[sum, term.clone()], &[values.ty; 2], values.ty)?,
                        };
                    }
                }
                Ok(sum)
            }
            OrderedSet::PercentileDisc | OrderedSet::PercentileCont => {
                let fraction = fraction(&arguments[1], group.start)?;
                let Some(fraction) = fraction.filter(|_| !rows.is_empty()) else { return Ok(Value::Null) };
                let mut count = 0;
                let mut end_of = |counts: &Vector, row: u32| {
                    count += counts.value(row as usize).digits().expect("a count is an integer") as usize;
                    count
                };
                let ends = arguments.get(2).map(|counts| Vec::from_iter(rows.iter().map(|row| end_of(counts, *row))));
                let count = count.max(rows.len());
                let nth = |place: usize| ends.as_ref().map_or(place, |ends| ends.partition_point(|end| *end <= place));
                self.percentile(fraction, count, values.ty, |place| {
                    let (before, from) = rows.split_at(nth(place));
                    let is_equal = |row: &&u32| are_equal(values, **row, from[0]);
                    preferred(values, from.iter().take_while(is_equal).chain(before.iter().rev().take_while(is_equal)))
                })
            }
        }
    }

    /// Of so many values of this type, of which there are some. `nth` gives the one at a place in their order.
    fn percentile(self, fraction: f64, count: usize, ty: Type, mut nth: impl FnMut(usize) -> Value) -> Result<Value> {
        let mut at = |place: f64| nth(place as usize);
        if self == OrderedSet::PercentileDisc {
            return Ok(at((fraction * count as f64).ceil().max(1.0) - 1.0));
        }
        let place = fraction * (count - 1) as f64;
        interpolated([at(place.floor()), at(place.ceil())], place.fract(), ty)
    }
}

/// Of some rows with equal values, such as 3 and 3.00, the value that `min` would keep. So the order of peers does not show.
fn preferred<'a>(values: &Vector, rows: impl Iterator<Item = &'a u32>) -> Value {
    let equal = rows.take(if values.ty.has_synonyms() { usize::MAX } else { 1 }).map(|row| values.value(*row as usize));
    equal.reduce(|best, next| if next.is_preferred_to(&best) { next } else { best }).expect("there is a row")
}

/// The rows of some groups, among which percentiles are selected without a sort.
pub struct UnsortedGroups<'a> {
    /// By row, integers that order as the rows do.
    ordinals: &'a [i64],
    /// Group by group.
    rows: Vec<u32>,
    /// Where each group ends there.
    ends: Vec<u32>,
}

impl WindowCall {
    /// Whether it is a percentile that [`UnsortedGroups`] can give.
    pub fn can_be_selected(&self) -> bool {
        matches!(self.function, WindowFunction::OrderedSet(OrderedSet::PercentileDisc | OrderedSet::PercentileCont))
            && matches!(&self.arguments[..], [_, fraction] if fraction.columns().is_empty())
    }
}

impl UnsortedGroups<'_> {
    /// From each row's group, among so many.
    pub fn new<'a>(groups: &[u32], count: usize, ordinals: &'a [i64]) -> UnsortedGroups<'a> {
        let (mut ends, mut rows) = (vec![0_u32; count], vec![0; groups.len()]);
        groups.iter().for_each(|group| ends[*group as usize] += 1);
        ends.iter_mut().fold(0, |start, size| start + std::mem::replace(size, start));
        for (row, group) in (0..).zip(groups) {
            rows[ends[*group as usize] as usize] = row;
            ends[*group as usize] += 1;
        }
        UnsortedGroups { ordinals, rows, ends }
    }

    /// For each group.
    pub fn percentile(&self, call: &WindowCall, input: &dyn Fn(Column) -> Vector) -> Result<Vector> {
        let WindowFunction::OrderedSet(set) = call.function else { unreachable!("it can be selected") };
        let nulls = Vector::constant(Value::Null, call.ty, self.ends.len());
        if self.rows.is_empty() {
            return Ok(nulls);
        }
        let values = call.arguments[0].evaluate(self.rows.len(), input)?;
        let Some(fraction) = fraction(&call.arguments[1].evaluate(1, input)?, 0)? else { return Ok(nulls) };
        let (present, mut start, mut results) = (values.validity(), 0, vec![]);
        let (mut some, mut shuffled) = (vec![], vec![]);
        for end in self.ends.iter().map(|end| *end as usize) {
            governor::checkpoint();
            let mut rows = &self.rows[std::mem::replace(&mut start, end)..end];
            if let Some(present) = &present {
                some.clear();
                some.extend(rows.iter().filter(|row| present.is_valid(**row as usize)));
                rows = &some;
            }
            shuffled.clear();
            shuffled.extend(rows.iter().map(|row| self.ordinals[*row as usize]));
            let nth = |place: usize| {
                let ordinal = *shuffled.select_nth_unstable(place).1;
                preferred(&values, rows.iter().filter(|row| self.ordinals[**row as usize] == ordinal))
            };
            results.push(if rows.is_empty() {
                Value::Null
            } else {
                set.percentile(fraction, rows.len(), values.ty, nth)?
            });
        }
        Ok(Vector::from_values(&results, call.ty))
    }
}

/// PostgreSQL takes it as a double and counts rows in doubles, so 0.07 of 100 rows is a little more than 7.
fn fraction(fractions: &Vector, row: u32) -> Result<Option<f64>> {
    let fraction = fractions.value(row as usize).cast(fractions.ty, Type::Float8)?;
    match double(&fraction) {
        Some(double) if !(0.0..=1.0).contains(&double) => {
            let text = fraction.to_text(Type::Float8).unwrap_or_default();
            Err(Error::new(Code::OUT_OF_RANGE, format!("percentile value {text} is not between 0 and 1")))
        }
        double => Ok(double),
    }
}

fn double(value: &Value) -> Option<f64> {
    if let Value::Float(bits) = value { Some(f64::from_bits(*bits)) } else { None }
}

/// The value that lies a `share` of the way from one to the other, in PostgreSQL's steps.
fn interpolated([low, high]: [Value; 2], share: f64, ty: Type) -> Result<Value> {
    if let (&Value::Interval(low), &Value::Interval(high)) = (&low, &high) {
        return Ok(Value::Interval(high.plus(low, -1)?.scale(|field| field * share)?.plus(low, 1)?));
    }
    let (low, high) = (low.cast(ty, Type::Float8)?, high.cast(ty, Type::Float8)?);
    Ok(match double(&low).zip(double(&high)) {
        Some((low, high)) if share > 0.0 => Value::Float((low + share * (high - low)).to_bits()),
        _ => low,
    })
}

/// The texts of these rows, each but the first after its own row's separator.
pub(super) fn joined(rows: impl Iterator<Item = u32>, texts: &Vector, separators: &Vector) -> Result<Value> {
    if texts.ty.is_nested() {
        let parts = rows.map(|row| (separators.value(row as usize), texts.value(row as usize)));
        return crate::nested::joined(parts, texts.ty);
    }
    let mut joined: Option<Vec<u8>> = None;
    for row in rows.map(|row| row as usize).filter(|row| !texts.is_null(*row)) {
        if let Some(joined) = &mut joined {
            separators.write_text(row, joined);
        }
        let joined = joined.get_or_insert_default();
        texts.write_text(row, joined);
        if joined.len() > MAX_TEXT_BYTES {
            let message = format!("the result of string_agg is longer than {MAX_TEXT_BYTES} bytes");
            return Err(Error::new(Code::new(b"54000"), message));
        }
    }
    Ok(joined.map_or(Value::Null, |bytes| Value::Text(String::from_utf8_lossy(&bytes).into())))
}
