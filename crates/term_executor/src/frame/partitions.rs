//! Steps that need whole partitions of rows, and get them a chunk at a time.
//!
//! Terms that lie in runs by customer hold each customer's rows together: a *key range*. If chunks are cut only between
//! key ranges, then a window or an aggregate whose keys include the customer finds all of a partition in one chunk. It
//! needs no table of all groups and no sort of all rows, and is a step like any other:
//!
//! ```text
//! customer    1   1   1 │ 2   2          key ranges
//! day         3   3   4 │ 1   1          the other key
//! seconds    10  20  30 │ 5   5
//! sum             30 30 │    10          an aggregate keeps one row of each group, and gives it a column
//! running    10  30  30 │ 5  10          a window keeps all
//! ```
//!
//! The rows of a key range are mostly sorted by the other keys already. That is checked, never assumed: a window sorts
//! a chunk that is not, and an aggregate numbers its groups.

use std::sync::Arc;

use algebra::{SortKey, Window};
use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use exact::{Aggregate, Column, Expr, Result, SortedRows, Type, Vector, lanes};

use super::{ByRow, Chunk, Codes, Frame, FrameOperator};
use crate::context::Context;
use crate::integers::{self, Integers};
use crate::leaders;
use crate::numbering::{Keys, Numbered};
use crate::runs::Runs;
use crate::segment::Slopes;
use crate::sort::{Ordinals, order};
use crate::table::{Columns, Table, set_rows};

/// A key range is held in memory all at once.
const KEY_RANGE_ROWS_MAX: usize = 1 << 22;
/// Unless key ranges have so many rows for each leader, all are sorted.
const ROWS_A_LEADER_MIN: usize = 8;
/// That rows are not sorted mostly shows within so many.
const GLANCED_ROWS: usize = 256;

/// The ranges of a frame's rows that agree in some keys. No two ranges do.
pub struct KeyRanges {
    /// Those keys, and the dimension that they lie in.
    pub keys: Columns,
    pub dimension: usize,
    runs: Runs,
}

impl KeyRanges {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.runs.count()
    }

    fn rows_max(&self) -> usize {
        self.runs.rows_max()
    }
}

/// An aggregate of each chunk by itself.
#[derive(Clone)]
pub(super) struct Grouping {
    /// Numbers the key ranges, if chunks hold whole ones.
    pub key_range: Option<Column>,
    /// The keys that the key ranges do not stand for.
    keys: Vec<Column>,
    /// How many rows the small side of a product has, if they differ in those keys and no other key is left.
    pub cycle_rows: Option<usize>,
    /// Of the longest key range.
    pub rows_max: usize,
    pub aggregates: Vec<(Column, Aggregate)>,
}

/// A window whose partitions are the key ranges, divided further by its own keys.
pub(super) struct Windowing {
    key_range: Column,
    window: Window,
    /// Whether it is known that each key range is a partition, whose rows are in order and have no peers.
    is_sorted: bool,
    /// Of the longest key range.
    rows_max: usize,
    leaders: Option<usize>,
}

impl Frame {
    /// The key ranges by those of the keys that lie in a dimension of runs.
    pub fn key_ranges(&mut self, keys: &Columns) -> Option<KeyRanges> {
        for (codes, table) in &mut self.dimensions {
            if let Codes::Memory(own) = codes
                && keys.iter().any(|key| table.has(*key))
                && own.is_sorted()
            {
                *codes = Runs::of_codes(own).into();
            }
        }
        (0..self.dimensions.len()).find_map(|dimension| self.key_ranges_in(dimension, keys))
    }

    fn key_ranges_in(&self, dimension: usize, keys: &Columns) -> Option<KeyRanges> {
        let (codes, table) = &self.dimensions[dimension];
        let keys: Columns = keys.iter().copied().filter(|key| table.has(*key)).collect();
        let runs = codes.runs().filter(|_| !keys.is_empty())?;
        let runs = joined_in_order(runs, table, &keys).or_else(|| {
            let classes = table.classes(&keys);
            let runs = classes.ids.map_or_else(|| runs.clone(), |ids| runs.recoded(&ids));
            let mut is_seen = vec![false; classes.keys.rows];
            runs.codes.iter().all(|code| !std::mem::replace(&mut is_seen[*code as usize], true)).then_some(runs)
        })?;
        (runs.rows_max() <= KEY_RANGE_ROWS_MAX).then_some(KeyRanges { keys, dimension, runs })
    }

    /// The same frame, in which each aggregate's further keys are integers if they lie in dimensions. The one that changes most
    /// seldom comes first, since the rows are most likely sorted by that.
    pub(super) fn with_integer_keys(&self, context: &mut Context) -> Frame {
        let mut frame = self.clone();
        for (place, step) in self.steps.iter().enumerate() {
            let FrameOperator::Group(grouping) = step else { continue };
            let changes = |key: &Column| match (self.dimension_of(*key), self.by_row(*key)) {
                (Some(dimension), _) => self.dimensions[dimension].0.changes(),
                (_, Some(ByRow::Stored(stored))) => stored.values.changes(),
                _ => 1.0,
            };
            let mut keys = grouping.keys.clone();
            keys.sort_by(|a, b| changes(a).total_cmp(&changes(b)));
            for key in keys.iter_mut().filter(|key| integers::limit(key.ty).is_none()) {
                let factor = self.dimension_of(*key).map(|own| frame.dimension_factor(own, &[*key].into(), context));
                if let Some(Expr::Column(numbers)) = factor.map(|factor| factor.digit.value) {
                    *key = numbers;
                }
            }
            frame.steps[place] = FrameOperator::Group(Arc::new(Grouping { keys, ..Grouping::clone(grouping) }));
        }
        frame
    }

    /// Whether any of the key ranges can be skipped without changing what the steps make of the others.
    pub fn can_skip(&self, key_ranges: &KeyRanges) -> bool {
        self.are_whole_key_ranges(&Vec::from_iter((0..key_ranges.count()).map(|run| key_ranges.runs.rows_of(run))))
    }

    /// Has chunks cut only between key ranges, and gives a column that numbers those in order.
    fn number_key_ranges(&mut self, key_ranges: &KeyRanges, context: &mut Context) -> Column {
        let ends = &key_ranges.runs.ends;
        self.cuts = Some(match &self.cuts {
            Some(earlier) => ends.iter().copied().filter(|end| earlier.binary_search(end).is_ok()).collect(),
            None => ends.clone(),
        });
        let column = context.fresh.column(Type::Int8);
        let numbers = Vector::narrow((0..ends.len() as i64).collect(), column.ty, None);
        let runs = Runs::numbered(ends.clone());
        self.add_dimension(runs.into(), Table::flat(ends.len(), [(column, numbers)]));
        column
    }

    /// Leaves one row of each group, with its keys and its aggregates, none of which is `DISTINCT`. Without key ranges,
    /// a group has a row for each chunk that it is in.
    pub fn group(
        &mut self,
        key_ranges: Option<&KeyRanges>,
        keys: &Columns,
        aggregates: &[(Column, Aggregate)],
        context: &mut Context,
    ) {
        self.compute_deferred(keys);
        let key_range = key_ranges.map(|key_ranges| self.number_key_ranges(key_ranges, context));
        let is_left =
            |key: &Column| self.constant(*key).is_none() && key_ranges.is_none_or(|own| !own.keys.contains(key));
        let keys: Columns = keys.iter().copied().filter(is_left).collect();
        let hoist = |(column, aggregate): &(Column, Aggregate)| {
            (*column, Aggregate { argument: self.hoist(&aggregate.argument, context), ..aggregate.clone() })
        };
        let aggregates = aggregates.iter().map(hoist).collect();
        let cycle_rows = self.cycle_rows(&keys).filter(|(_, own)| *own == keys).map(|(rows, _)| rows);
        let rows_max = key_ranges.map_or(self.rows, KeyRanges::rows_max);
        let grouping = Grouping { key_range, keys: keys.into_iter().collect(), cycle_rows, rows_max, aggregates };
        self.steps.push(FrameOperator::Group(Arc::new(grouping)));
        context.trace.terms_streamed += self.live_rows() as u64;
    }

    /// How many rows the small side of a product has, if they all differ in some of these keys, and those keys.
    pub fn cycle_rows(&self, keys: &Columns) -> Option<(usize, Columns)> {
        let (_, table) = self.dimensions.iter().find(|(codes, _)| matches!(codes, Codes::Cycle(_)))?;
        let own: Columns = keys.iter().copied().filter(|key| table.has(*key)).collect();
        table.classes(&own).ids.is_none().then_some((table.rows, own))
    }

    /// Adds the columns of a window, all of whose partitions lie within the key ranges. It may drop all but so many
    /// [leaders] of each.
    pub fn window(&mut self, key_ranges: &KeyRanges, window: &Window, leaders: Option<usize>, context: &mut Context) {
        self.compute_deferred(&self.deferred.iter().map(|(column, _)| *column).collect());
        let key_range = self.number_key_ranges(key_ranges, context);
        let mut window = window.clone();
        window.partition.retain(|key| !key_ranges.keys.contains(key));
        let is_sorted = window.partition.is_empty() && self.ascends_within(&key_ranges.runs, &window.order);
        let leaders = leaders.filter(|wanted| {
            !is_sorted && key_ranges.count() * wanted * context.thresholds().shrink(ROWS_A_LEADER_MIN) <= self.rows
        });
        let rows_max = key_ranges.rows_max();
        self.steps.push(FrameOperator::Window(Arc::new(Windowing { key_range, window, is_sorted, rows_max, leaders })));
        context.trace.terms_streamed += self.live_rows() as u64;
    }

    /// Whether the stored columns show that each row comes strictly before the next of its run.
    fn ascends_within(&self, runs: &Runs, keys: &[SortKey]) -> bool {
        if self.rows == 0 || self.reads_neighbours() {
            return false;
        }
        let mut ties = runs.with_next();
        for key in keys {
            let stored = match self.by_row(key.column) {
                Some(ByRow::Stored(stored)) if stored.is_simple() && !key.descending => stored,
                _ => return false,
            };
            let Slopes { rises, falls } = stored.values.slopes();
            if (&ties & falls).count_set_bits() > 0 {
                return false;
            }
            ties = &ties & &!rises;
            if ties.count_set_bits() == 0 {
                return true;
            }
        }
        false
    }
}

/// The runs, joined where they agree in some integers of their dimension, if they are sorted by those in any order. That takes
/// a few comparisons for each run, where numbering the keys would take look-ups.
fn joined_in_order(runs: &Runs, table: &Table, keys: &Columns) -> Option<Runs> {
    let by_run = |key: &Column| {
        let Integers { values, nulls: None } = Integers::of(&integers::limit(key.ty).map(|_| table.vector(*key))?)?
        else {
            return None;
        };
        Some(if runs.are_numbered() { values.slice(0, runs.count()) } else { lanes::take(&values, &runs.codes, 0) })
    };
    let mut with_next = BooleanBuffer::new_set(runs.count().checked_sub(1)?);
    break_ties_by_all(&mut with_next, keys.iter().map(by_run).collect::<Option<_>>()?).then_some(())?;
    if with_next.count_set_bits() == 0 {
        return Some(runs.clone());
    }
    let lasts = [&set_rows(&!&with_next)[..], &[with_next.len() as u32]].concat();
    Some(Runs::numbered(lanes::take(&runs.ends, &lasts, 0)))
}

/// Leaves those of some ties with the next row that hold in a further key too. False if the rows are not sorted by that.
fn break_ties(with_next: &mut BooleanBuffer, ordinals: &[i64]) -> bool {
    let (rows, next) = (&ordinals[..ordinals.len() - 1], &ordinals[1..]);
    let falls_within = |len: usize| {
        let falls = lanes::test_pairs(&rows[..len], &next[..len], |row, next| row > next);
        (&with_next.slice(0, len) & &falls).count_set_bits() > 0
    };
    let ascends = !falls_within(rows.len().min(GLANCED_ROWS)) && !falls_within(rows.len());
    if ascends {
        *with_next = &*with_next & &lanes::test_pairs(rows, next, |row, next| row == next);
    }
    ascends
}

/// Likewise, if they are sorted by those keys in any order.
fn break_ties_by_all(with_next: &mut BooleanBuffer, mut keys: Vec<Ordinals>) -> bool {
    while let Some(next) = keys.iter().position(|ordinals| break_ties(with_next, ordinals)) {
        keys.remove(next);
    }
    keys.is_empty()
}

/// Which rows of a chunk agree with the next in the keys so far.
struct Ties<'a> {
    chunk: &'a Chunk<'a>,
    with_next: BooleanBuffer,
}

impl<'a> Ties<'a> {
    /// Within the key ranges. None if those are out of order.
    fn in_key_ranges(chunk: &'a Chunk<'a>, key_range: Column) -> Option<Ties<'a>> {
        let runs = chunk.runs_of(key_range).filter(|runs| runs.codes.is_sorted())?;
        Some(Ties { chunk, with_next: runs.with_next() })
    }

    /// Goes on to further keys. False if the rows are not sorted by those.
    fn break_by(&mut self, keys: impl IntoIterator<Item = SortKey>) -> Result<bool> {
        for key in keys {
            if self.with_next.count_set_bits() == 0 {
                break;
            }
            if !break_ties(&mut self.with_next, &self.chunk.ordinals(&key)?) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Likewise, if they are sorted by those keys in any order.
    fn break_by_all(&mut self, keys: &[Column]) -> Result<bool> {
        if self.with_next.count_set_bits() == 0 {
            return Ok(true);
        }
        let keys = keys.iter().map(|key| self.chunk.ordinals(&SortKey::ascending(*key))).collect::<Result<_>>()?;
        Ok(break_ties_by_all(&mut self.with_next, keys))
    }

    /// The last row of each range of ties.
    fn lasts(&self) -> BooleanBuffer {
        let mut lasts = BooleanBufferBuilder::new(self.chunk.rows());
        lasts.append_buffer(&!&self.with_next);
        lasts.append(true);
        lasts.finish()
    }

    /// The first row of each, and lastly the number of rows.
    fn boundaries(&self) -> Vec<u32> {
        if self.with_next.count_set_bits() == 0 {
            return (0..self.chunk.rows() as u32 + 1).collect();
        }
        [&[0], &lanes::map(&set_rows(&self.lasts()), |last| last + 1)[..]].concat()
    }
}

/// Numbers a chunk's rows by their key ranges and these further keys.
fn number(chunk: &Chunk, key_range: Option<Column>, others: &[Column]) -> Numbered {
    let mut keys = Keys::new(chunk.rows());
    if let Some(key_range) = key_range {
        let Runs { codes, ends, .. } = chunk.runs_of(key_range).expect("key ranges are runs");
        if others.is_empty() && codes.is_sorted_by(|own, next| own < next) {
            let ids = lanes::repeated(&Vec::from_iter(0..ends.len() as u32), ends).into();
            return Numbered { ids, firsts: [&[0], &ends[..ends.len() - 1]].concat() };
        }
        let (least, most) = lanes::extremes(codes);
        let numbers = lanes::repeated(&lanes::map(codes, move |code| code - least), ends);
        keys.push_ids(&numbers, (most - least) as usize + 1);
    }
    others.iter().for_each(|key| chunk.push_key(*key, &mut keys));
    keys.number()
}

impl Grouping {
    /// Has a sieve compute it, if one can.
    pub fn compile(&self, kernel: &mut exact::Kernel) -> Option<()> {
        let keys = [&[self.key_range?], &self.keys[..]].concat();
        (!keys.iter().any(|key| key.ty.has_synonyms()))
            .then(|| kernel.groups(&keys, &self.aggregates, self.rows_max))?
    }

    /// Those of its frame.
    pub fn key_ranges<'a>(&self, frame: &'a Frame) -> Option<&'a Runs> {
        frame.runs(frame.dimension_of(self.key_range?)?)
    }

    pub fn apply(&self, chunk: &mut Chunk) -> Result<()> {
        let arguments = self.aggregates.iter().map(|(_, aggregate)| chunk.evaluate(&aggregate.argument));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let folds = self.aggregates.iter().map(|(_, aggregate)| aggregate).zip(&arguments);
        let results: Result<Vec<_>> = if let Some((width, ends)) = self.cycles(chunk) {
            let mut lasts = BooleanBufferBuilder::new(chunk.rows());
            for end in &ends {
                lasts.append_n(*end as usize - lasts.len() - width, false);
                lasts.append_n(width, true);
            }
            chunk.keep(&lasts.finish());
            folds.map(|(aggregate, values)| aggregate.of_interleaved(values, width, &ends)).collect()
        } else if let Some(lasts) = self.sorted_groups(chunk)? {
            let ends = lanes::map(&set_rows(&lasts), |last| last + 1);
            chunk.keep(&lasts);
            folds.map(|(aggregate, values)| aggregate.of_runs(values, &ends)).collect()
        } else {
            let Numbered { ids, firsts } = number(chunk, self.key_range, &self.keys);
            chunk.keep(&lanes::set_only(&firsts, chunk.rows()));
            folds.map(|(aggregate, values)| aggregate.of_groups(values, &ids, firsts.len())).collect()
        };
        self.aggregates.iter().zip(results?).for_each(|((column, _), values)| chunk.define(*column, values));
        Ok(())
    }

    /// If each key range is the rows of a product's small side over and over: how many those are, and where it ends.
    fn cycles(&self, chunk: &Chunk) -> Option<(usize, Vec<u32>)> {
        let width = self.cycle_rows.filter(|width| chunk.whole_range().is_some_and(|rows| rows.start % width == 0))?;
        let ends = &chunk.runs_of(self.key_range?)?.ends;
        ends.iter().all(|end| (*end as usize).is_multiple_of(width)).then(|| (width, ends.to_vec()))
    }

    /// The last row of each group, if the rows are sorted by the keys.
    fn sorted_groups(&self, chunk: &Chunk) -> Result<Option<BooleanBuffer>> {
        // Ordinals cannot tell 1.0 from 1.00, which are different groups.
        let key_range = self.key_range.filter(|_| !self.keys.iter().any(|key| key.ty.has_synonyms()));
        let Some(mut ties) = key_range.and_then(|key_range| Ties::in_key_ranges(chunk, key_range)) else {
            return Ok(None);
        };
        Ok(ties.break_by_all(&self.keys)?.then(|| ties.lasts()))
    }
}

impl Windowing {
    pub fn calls(&self) -> impl Iterator<Item = &exact::WindowCall> {
        self.window.calls.iter().map(|(_, call)| call)
    }

    /// Has a kernel compute it, if one can.
    pub fn compile(&self, kernel: &mut exact::Kernel) -> Option<()> {
        self.is_sorted.then_some(())?;
        self.window
            .calls
            .iter()
            .try_for_each(|(column, call)| kernel.window(*column, call, self.key_range, self.rows_max))
    }

    pub fn apply(&self, chunk: &mut Chunk) -> Result<()> {
        if let Some(wanted) = self.leaders {
            let Numbered { ids, firsts } = number(chunk, Some(self.key_range), &self.window.partition);
            let found = leaders::find(&ids, firsts.len(), &chunk.ordinals(&self.window.order[0])?, wanted);
            found.inspect(|found| chunk.keep(found));
        }
        let rows = match self.sorted_rows(chunk)? {
            Some(rows) => rows,
            None => {
                let keys = [SortKey::ascending(self.key_range)].into_iter().chain(self.window.sort_keys());
                let ordinals = keys.map(|key| chunk.ordinals(&key)).collect::<Result<Vec<_>>>()?;
                chunk.reorder(order(chunk.rows(), &ordinals).into());
                self.sorted_rows(chunk)?.expect("they were just sorted")
            }
        };
        for (column, call) in &self.window.calls {
            chunk.define(*column, call.evaluate(&rows, &|column| chunk.vector(column))?);
        }
        Ok(())
    }

    /// None if they are not.
    fn sorted_rows(&self, chunk: &Chunk) -> Result<Option<SortedRows>> {
        let Window { partition, order, tie_breakers, .. } = &self.window;
        let leading_key = || {
            let key = order.first().filter(|_| self.window.calls.iter().any(|(_, call)| call.frame.measures_keys()))?;
            Some((chunk.vector(key.column), key.descending))
        };
        if self.is_sorted {
            let partitions = [&[0], &chunk.runs_of(self.key_range).expect("key ranges are runs").ends[..]].concat();
            let peers = (0..chunk.rows() as u32 + 1).collect();
            return Ok(Some(SortedRows::with_boundaries(partitions, peers, leading_key())));
        }
        let Some(mut ties) = Ties::in_key_ranges(chunk, self.key_range) else { return Ok(None) };
        if !ties.break_by(partition.iter().copied().map(SortKey::ascending))? {
            return Ok(None);
        }
        let partitions = ties.boundaries();
        if !ties.break_by(order.iter().copied())? {
            return Ok(None);
        }
        let peers = ties.boundaries();
        Ok(ties
            .break_by(tie_breakers.iter().copied())?
            .then(|| SortedRows::with_boundaries(partitions, peers, leading_key())))
    }
}
