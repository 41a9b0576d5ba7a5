//! Aggregation, where nearly all of a scenario's time goes.
//!
//! Each frame is folded by itself, in one scan. `groups` turns a row's codes into a slot of an array. Sums that are
//! linear in the plain columns (`linear`) are added there several to a machine word, without checks (`words`), and so
//! are the counts that tell their NULLs and places (`display_scale`). Other sums are compiled to floats, and fed the
//! same blocks of rows (`computed`). Any aggregate that is left is computed by `exact`, a chunk at a time.
//! Where the keys lie in a dimension of runs, either kind is first added up for each run (`by_run`). The result is
//! factored like the input: its keys are codes into the same dimensions.

mod by_run;
mod computed;
mod display_scale;
mod groups;
mod lanes;
mod linear;
mod pass;
mod scatter;
mod words;

use algebra::Fresh;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Accumulator, Aggregate, Column, Expr, Fold, Function, Result, Type, Value, Vector};

use crate::context::Context;
use crate::frame::{Frame, KeyRanges, Scan};
use crate::integers::{self, Bounds, Integers};
use crate::separate::Partitioned;
use crate::table::{Columns, Table};
use groups::Groups;
use linear::LinearSums;
use pass::{General, add_up};

/// Groups are streamed if an array of slots would have fewer rows than this for each, and the key ranges on average no
/// more rows than this.
const ROWS_A_SLOT_MIN: usize = 6;
const STREAMED_KEY_RANGE_ROWS_MAX: usize = 1 << 14;
/// Each chunk is aggregated by itself first, if that leaves one row in this many, in a frame of at least so many rows.
const CHUNK_GAIN_MIN: f64 = 8.0;
const CHUNKED_ROWS_MIN: usize = 1 << 16;
/// Groups that need not be made are streamed only if they have so many rows each.
const STREAMED_GAIN_MIN: f64 = 1.3;

type Aggregates = [(Column, Aggregate)];
/// The slots that some row reached, and their packed sums.
type Added = (ScalarBuffer<u32>, Vec<(Column, ScalarBuffer<i64>)>);

/// An aggregate in two halves: one for each frame, and one for all of their parts.
///
/// For `DISTINCT` the parts are also grouped by the distinct arguments. Each such aggregate then sees, of the few rows
/// that leaves, only the first with each value.
pub struct Aggregation<'a> {
    keys: Columns,
    aggregates: &'a Aggregates,
    ordinary: Vec<(Column, Aggregate)>,
    /// Each with a column for its argument.
    distinct: Vec<(&'a (Column, Aggregate), Column)>,
    part_keys: Columns,
}

impl<'a> Aggregation<'a> {
    pub fn new(keys: &[Column], aggregates: &'a Aggregates, fresh: &mut Fresh) -> Aggregation<'a> {
        let (distinct, ordinary): (Vec<_>, Vec<_>) = aggregates.iter().partition(|(_, aggregate)| aggregate.distinct);
        let distinct: Vec<_> = distinct.into_iter().map(|each| (each, fresh.column(each.1.argument.ty()))).collect();
        Aggregation {
            keys: keys.iter().copied().collect(),
            part_keys: keys.iter().copied().chain(distinct.iter().map(|(_, value)| *value)).collect(),
            aggregates,
            ordinary: ordinary.into_iter().cloned().collect(),
            distinct,
        }
    }

    /// Whether a part is what the aggregate would give if its frame were the only one.
    pub fn parts_are_rows(&self) -> bool {
        self.distinct.is_empty()
    }

    /// The frame's key ranges, if it has so many groups that they are best [streamed](Partitioned::stream).
    pub fn key_ranges(&self, frame: &mut Frame) -> Option<KeyRanges> {
        let rows = frame.live_rows();
        let is_one_dimension = frame.dimensions.iter().any(|(_, table)| table.has_all(&self.keys));
        let are_few =
            |slots: usize| slots.saturating_mul(ROWS_A_SLOT_MIN) <= rows && frame.cycle_rows(&self.keys).is_none();
        if !self.parts_are_rows() || is_one_dimension || Groups::slots_max(frame, &self.keys).is_some_and(are_few) {
            return None;
        }
        frame.key_ranges(&self.keys).filter(|key_ranges| key_ranges.count() * STREAMED_KEY_RANGE_ROWS_MAX >= rows)
    }

    /// As [`Partitioned::stream`], for an aggregate that may leave a group in several parts. If hardly two rows are of one
    /// group, each is left as a part.
    pub fn stream_parts(&self, mut frame: Frame, key_ranges: &KeyRanges, context: &mut Context) -> Result<Frame> {
        let grouped = self.stream(frame.clone(), key_ranges, context);
        if frame.live_rows() < context.thresholds().shrink(CHUNKED_ROWS_MIN)
            || sampled_gain(&frame, &grouped, context)? >= STREAMED_GAIN_MIN
        {
            return Ok(grouped);
        }
        for (column, aggregate) in &self.ordinary {
            frame.extend(*column, &aggregate.of_one_row()?, context);
        }
        Ok(frame)
    }

    /// The value in the first row of each group that has it, and NULL in the others.
    fn once_each(&self, table: &mut Table, value: Column, fresh: &mut Fresh) -> Result<Expr> {
        let canonical = Expr::Call { function: Function::Canonical, args: vec![value.into()], ty: value.ty };
        let key = if value.ty.has_synonyms() { table.compute(canonical, fresh)? } else { value };
        let classes = table.classes(&(&self.keys | &Columns::from([key])));
        let (ids, mut seen) = (classes.all_ids(), vec![false; classes.keys.rows]);
        let firsts =
            BooleanBuffer::collect_bool(table.rows, |row| !std::mem::replace(&mut seen[ids[row] as usize], true));
        let first = fresh.column(Type::Bool);
        table.columns.push((first, Vector::booleans(firsts, None)));
        let args = vec![first.into(), value.into(), Expr::null(value.ty)];
        Ok(Expr::Call { function: Function::Case, args, ty: value.ty })
    }
}

impl Partitioned for Aggregation<'_> {
    fn stream(&self, mut frame: Frame, key_ranges: &KeyRanges, context: &mut Context) -> Frame {
        frame.group(Some(key_ranges), &self.keys, &self.ordinary, context);
        frame
    }

    fn part(&self, mut frame: Frame, context: &mut Context) -> Result<Table> {
        self.distinct.iter().for_each(|((_, aggregate), value)| frame.extend(*value, &aggregate.argument, context));
        if frame.live_rows() < context.thresholds().shrink(CHUNKED_ROWS_MIN)
            || Groups::slots_max(&frame, &self.part_keys).is_some()
        {
            return fold(frame, &self.part_keys, &self.ordinary, context);
        }
        // With keys that are computed for each row, all rows would be written to memory to be numbered.
        let rename = |(column, aggregate): &(Column, Aggregate)| (context.fresh.column(column.ty), aggregate.clone());
        let by_chunk: Vec<_> = self.ordinary.iter().map(rename).collect();
        let mut grouped = frame.clone();
        grouped.group(None, &self.part_keys, &by_chunk, context);
        if sampled_gain(&frame, &grouped, context)? < CHUNK_GAIN_MIN {
            return fold(frame, &self.part_keys, &self.ordinary, context);
        }
        let columns = self.ordinary.iter().map(|(column, _)| *column);
        let merges: Vec<_> =
            columns.zip(&by_chunk).map(|(column, (part, own))| (column, own.merge((*part).into()))).collect();
        fold(grouped, &self.part_keys, &merges, context)
    }

    fn merge(&self, mut parts: Vec<Table>, context: &mut Context) -> Result<Table> {
        if parts.len() == 1 && self.parts_are_rows() {
            return Ok(parts.remove(0));
        }
        let columns = self.part_keys.iter().copied().chain(self.ordinary.iter().map(|(column, _)| *column)).collect();
        let mut all = context.concat(parts, &columns)?;
        if all.rows == 0 && self.keys.is_empty() {
            return Ok(of_no_rows(self.aggregates));
        }
        let merge = |(column, part): &(Column, Aggregate)| (*column, part.merge((*column).into()));
        let mut merges: Vec<_> = self.ordinary.iter().map(merge).collect();
        for ((column, aggregate), value) in &self.distinct {
            let argument = self.once_each(&mut all, *value, &mut context.fresh)?;
            merges.push((*column, Aggregate { argument, distinct: false, ..aggregate.clone() }));
        }
        fold(all.into(), &self.keys, &merges, context)
    }
}

/// About how many of a frame's rows make one of its groups, going by a chunk from the middle.
fn sampled_gain(frame: &Frame, grouped: &Frame, context: &mut Context) -> Result<f64> {
    let mut share_left = |frame: &Frame| Scan::new(frame.clone(), context.thresholds()).sampled_share(context);
    let groups = share_left(grouped)?;
    Ok(if groups > 0.0 { share_left(frame)? / groups } else { 0.0 })
}

fn of_no_rows(aggregates: &Aggregates) -> Table {
    let column = |(column, aggregate): &(Column, Aggregate)| {
        let value = if aggregate.fold == Fold::Count { Value::Int(0) } else { Value::Null };
        (*column, Vector::constant(value, column.ty, 1))
    };
    Table::flat(1, aggregates.iter().map(column))
}

/// Aggregates one frame.
fn fold(mut frame: Frame, keys: &Columns, aggregates: &Aggregates, context: &mut Context) -> Result<Table> {
    let hoist = |(column, aggregate): &(Column, Aggregate)| {
        (*column, Aggregate { argument: frame.hoist(&aggregate.argument, context), ..aggregate.clone() })
    };
    let hoisted: Vec<_> = aggregates.iter().map(hoist).collect();
    let read = hoisted.iter().flat_map(|(_, aggregate)| aggregate.argument.columns()).collect();
    frame.cross_filters(&read, keys, context);
    let (frame, mut groups) = Groups::new(frame, keys, &read, context)?;

    let (mut packed, mut in_parts, mut general, mut constants) = (vec![], vec![], vec![], vec![]);
    for (column, aggregate) in hoisted {
        match LinearSums::of(column, &aggregate, &frame, &mut context.fresh) {
            Some(LinearSums { sums, parts }) => {
                context.trace.packed_sums += 1;
                packed.extend(sums);
                in_parts.extend(parts.map(|parts| (column, parts)));
            }
            None if let (Fold::Min | Fold::Max, Some(value)) = (aggregate.fold, aggregate.argument.literal()) => {
                constants.push((column, value.clone()));
            }
            None => {
                let accumulator = Accumulator::new(&aggregate);
                general.push(General { column, fold: aggregate.fold, argument: aggregate.argument, accumulator });
            }
        }
    }
    context.trace.general_aggregates += general.len() as u64;
    let (used, sums) = add_up(frame, &mut groups, &packed, &mut general, context)?;
    if used.is_empty() && keys.is_empty() {
        return Ok(of_no_rows(aggregates));
    }
    let mut table = groups.keys_of(&used);
    for (column, values) in sums {
        let Bounds { range, total } = integers::bounds(&values);
        table.columns.push((column, Integers { values, nulls: None }.into_vector(column.ty, range)));
        table.totals.push((column, total));
    }
    for (column, parts) in in_parts {
        let sum = parts.assemble(column.ty, &mut table);
        table.columns.push((column, sum));
    }
    table
        .columns
        .extend(constants.into_iter().map(|(column, value)| (column, Vector::constant(value, column.ty, used.len()))));
    for General { column, mut accumulator, .. } in general {
        let vector = if used.is_empty() {
            Vector::from_values(&[], column.ty)
        } else {
            accumulator.take(groups.count())?.take(&used)
        };
        table.columns.push((column, vector));
    }
    Ok(table)
}
