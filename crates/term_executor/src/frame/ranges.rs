//! Conditions that ask whether one stored column lies in some ranges, which zone maps can mostly answer.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::buffer::BooleanBuffer;
use exact::lanes::{self, BitTable};
use exact::{Column, Expr, Function, Type, Value};

use super::{Frame, Plain};
use crate::integers;
use crate::segment::{BLOCK_ROWS, LoadOrdered, Packed, prefetch};

/// With more ranges than this in a block's zone, a sieve beats trying each.
const RANGES_TRIED_MAX: usize = 3;
/// A search asks for the bits of a block this many before it reads them.
const BLOCKS_AHEAD: usize = 4;
const SIEVE_SLOTS: usize = 1 << 17;

/// Inclusive, ascending and apart.
type Ranges = Vec<(i64, i64)>;

/// Never NULL, and never an error.
#[derive(Clone, Debug)]
pub struct RangeTest {
    values: Packed,
    /// Present if the values are not in the order of the rows.
    load_ordered: Option<Arc<LoadOrdered>>,
    ranges: Ranges,
    /// Whether the test is for lying outside the ranges. `NOT IN` is then as few values as `IN`.
    outside: bool,
    /// By a value's low bits, whether it could be in some range.
    sieve: OnceLock<BitTable>,
}

impl RangeTest {
    pub fn new(condition: &Expr, frame: &Frame) -> Option<RangeTest> {
        let columns = condition.columns();
        let column = *columns.first().filter(|_| columns.len() == 1)?;
        let (stored, load_ordered) = match frame.plain(column)? {
            Plain::Stored(stored) => (stored, None),
            Plain::LoadOrdered(load_ordered) => (&load_ordered.column, Some(load_ordered.clone())),
            Plain::Memory(_) => return None,
        };
        let ranges = ranges(condition, column).filter(|_| stored.is_simple())?;
        let outside = matches!(ranges[..], [(i64::MIN, _), .., (_, i64::MAX)]);
        let ranges = if outside { complement(&ranges) } else { ranges };
        Some(RangeTest { values: stored.values.clone(), load_ordered, ranges, outside, sieve: OnceLock::new() })
    }

    /// As [`Packed::strips_with`], for the values that pass.
    pub fn strips(&self, limit: usize) -> Option<Vec<i64>> {
        (!self.outside && self.load_ordered.is_none()).then_some(())?;
        self.values.strips_with(self.ranges.iter().map(|&(low, high)| low..=high), limit)
    }

    /// The rows that pass, unless they are more than `limit`.
    pub fn rows(&self, limit: usize) -> Option<Vec<u32>> {
        let runs = self.runs(limit)?;
        Some(match &self.load_ordered {
            Some(load_ordered) => load_ordered.rows_ranked(&load_ordered.ranks_of(&runs)),
            None => runs.into_iter().flatten().collect(),
        })
    }

    /// The runs of `values` that pass, unless they are too long.
    fn runs(&self, rows_max: usize) -> Option<Vec<Range<u32>>> {
        let mut guess = 0;
        let zone = |index| {
            let near = self.near(index, guess);
            guess = near.start;
            (self.outside || !near.is_empty()).then_some((index, near))
        };
        let blocks: Vec<_> = (0..self.values.blocks().len()).filter_map(zone).collect();
        let (mut runs, mut count) = (Vec::<Range<u32>>::new(), 0);
        for (place, (index, near)) in blocks.iter().enumerate() {
            if let Some((later, near)) = blocks.get(place + BLOCKS_AHEAD) {
                prefetch(
                    self.values
                        .bits_up_to(*later, self.ranges[near.clone()].last().map_or(i64::MIN, |(_, high)| *high)),
                );
            }
            self.passing(*index, near.clone(), &mut |run| {
                count += run.len();
                let run = (index * BLOCK_ROWS + run.start) as u32..(index * BLOCK_ROWS + run.end) as u32;
                match runs.last_mut() {
                    _ if run.is_empty() => {}
                    Some(last) if last.end == run.start => last.end = run.end,
                    _ => runs.push(run),
                }
            });
            (count <= rows_max).then_some(())?;
        }
        Some(runs)
    }

    fn covers(&self, (low, high): (i64, i64), index: usize) -> bool {
        let block = &self.values.blocks()[index];
        low <= block.min && block.max <= high
    }

    /// The ranges that reach into a block's zone. In a column that ascends, the last block's first is a good `guess`.
    fn near(&self, index: usize, guess: usize) -> Range<usize> {
        let block = &self.values.blocks()[index];
        let start = partition_near(&self.ranges, guess, |(_, high)| *high < block.min);
        start..partition_near(&self.ranges, start, |(low, _)| *low <= block.max)
    }

    /// Reports, in order, the runs of a block's rows that pass.
    fn passing(&self, index: usize, near: Range<usize>, report: &mut impl FnMut(Range<usize>)) {
        let (block, len) = (&self.values.blocks()[index], BLOCK_ROWS.min(self.values.len() - index * BLOCK_ROWS));
        let mut end = 0;
        let mut inside = |run: Range<usize>| match self.outside {
            true => report(std::mem::replace(&mut end, run.end)..run.start),
            false => report(run),
        };
        match &self.ranges[near] {
            [] => {}
            [range] if self.covers(*range, index) => inside(0..len),
            near if block.ascends() && near.len() <= RANGES_TRIED_MAX => {
                near.iter().for_each(|range| inside(self.values.rows_between(index, *range)));
            }
            near => self.try_each(self.values.read_block(index, &mut vec![]), near, &mut inside),
        }
        if self.outside {
            report(end..len);
        }
    }

    fn try_each(&self, values: &[i64], near: &[(i64, i64)], report: &mut impl FnMut(Range<usize>)) {
        let is_inside = |row: &usize| {
            let value = values[*row];
            near.get(near.partition_point(|(_, high)| *high < value)).is_some_and(|(low, _)| *low <= value)
        };
        let candidates = if near.len() > RANGES_TRIED_MAX {
            let slots = lanes::map(values, |value| value as u32 % SIEVE_SLOTS as u32);
            self.sieve.get_or_init(|| self.make_sieve()).take(&slots)
        } else {
            let within = |&(low, high): &(i64, i64)| lanes::test(values, move |value| (low <= value) & (value <= high));
            let inside = near.iter().map(within).reduce(|a, b| &a | &b).expect("there are some");
            return inside.set_slices().for_each(|(start, end)| report(start..end));
        };
        candidates.set_indices().filter(is_inside).for_each(|row| report(row..row + 1));
    }

    fn make_sieve(&self) -> BitTable {
        let mut values = self.ranges.iter().flat_map(|&(low, high)| low..=high);
        let mut slots =
            Vec::from_iter(values.by_ref().take(SIEVE_SLOTS).map(|value| value as u32 % SIEVE_SLOTS as u32));
        if values.next().is_some() {
            return BitTable::new(&BooleanBuffer::new_set(SIEVE_SLOTS));
        }
        slots.sort_unstable();
        BitTable::new(&lanes::set_only(&slots, SIEVE_SLOTS))
    }
}

/// `partition_point`, which first looks at a guess and the place after it.
fn partition_near<T>(items: &[T], guess: usize, before: impl Fn(&T) -> bool) -> usize {
    let is_point = |&place: &usize| {
        place <= items.len() && items[..place].last().is_none_or(&before) && !items.get(place).is_some_and(&before)
    };
    (guess..guess + 2).find(is_point).unwrap_or_else(|| items.partition_point(&before))
}

/// The values of `column`, which is never NULL, for which the condition is true. For all others it is false.
fn ranges(condition: &Expr, column: Column) -> Option<Ranges> {
    let Expr::Call { function, args, .. } = condition else {
        return match condition {
            Expr::Literal(Value::Bool(truth), _) => Some(if *truth { complement(&[]) } else { vec![] }),
            _ => None,
        };
    };
    let each = || args.iter().map(|arg| ranges(arg, column));
    let is_column = |expr: &Expr| match expr {
        Expr::Call { function: Function::Cast, args, ty } => {
            args[0] == column.into()
                && !expr.call_can_fail()
                && integers::scale(*ty).is_some()
                && column.ty.is_integer()
        }
        _ => *expr == column.into(),
    };
    match (function, &args[..]) {
        (Function::Or, _) => Some(union(each().collect::<Option<Vec<_>>>()?.concat())),
        (Function::And, _) => {
            Some(complement(&union(each().map(|arg| Some(complement(&arg?))).collect::<Option<Vec<_>>>()?.concat())))
        }
        (Function::Not, [arg]) => Some(complement(&ranges(arg, column)?)),
        (Function::Coalesce, [arg, ..]) | (Function::Same, [arg, Expr::Literal(Value::Bool(true), _)]) => {
            ranges(arg, column)
        }
        (Function::In(members), [arg]) if is_column(arg) => {
            let point = |member| integers::of_value(member, column.ty).map(|value| (value, value));
            Some(union(members.iter().map(point).collect::<Option<_>>()?))
        }
        (_, [arg, Expr::Literal(value, _)]) if is_column(arg) => compared(function, stored_as(value, column)?, false),
        (_, [Expr::Literal(value, _), arg]) if is_column(arg) => compared(function, stored_as(value, column)?, true),
        _ => None,
    }
}

/// The integer that stands for a value in the column, if one does exactly.
fn stored_as(value: &Value, column: Column) -> Option<i64> {
    match value {
        Value::Date(_) if column.ty.is_moment() => {
            integers::of_value(&value.cast(Type::Date, column.ty).ok()?, column.ty)
        }
        _ => integers::of_value(value, column.ty),
    }
}

fn compared(function: &Function, value: i64, swapped: bool) -> Option<Ranges> {
    let (mut at_most, mut at_least) = ((i64::MIN, value), (value, i64::MAX));
    if swapped {
        std::mem::swap(&mut at_most, &mut at_least);
    }
    match function {
        Function::Equal | Function::Same => Some(vec![(value, value)]),
        Function::NotEqual => Some(complement(&[(value, value)])),
        Function::LessOrEqual => Some(vec![at_most]),
        Function::Greater => Some(complement(&[at_most])),
        Function::GreaterOrEqual => Some(vec![at_least]),
        Function::Less => Some(complement(&[at_least])),
        _ => None,
    }
}

fn union(mut ranges: Ranges) -> Ranges {
    ranges.sort_unstable();
    ranges.dedup_by(|later, earlier| {
        let touch = later.0 <= earlier.1.saturating_add(1);
        if touch {
            earlier.1 = earlier.1.max(later.1);
        }
        touch
    });
    ranges
}

fn complement(ranges: &[(i64, i64)]) -> Ranges {
    let (mut gaps, mut from) = (vec![], Some(i64::MIN));
    for &(low, high) in ranges {
        gaps.extend(from.filter(|from| *from < low).map(|from| (from, low - 1)));
        from = high.checked_add(1);
    }
    gaps.extend(from.map(|from| (from, i64::MAX)));
    gaps
}
