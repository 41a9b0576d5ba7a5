//! Aggregation, where nearly all of a scenario's time goes.
//!
//! Each frame is folded by itself, in one pass (`pass`), and `groups` turns a row's keys into a small number. The result
//! is factored like the input: its keys are codes into the same dimensions.

mod distinct;
mod groups;
mod pass;
mod unrolled;

use algebra::Fresh;
use arrow::buffer::BooleanBuffer;
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value, Vector};

use crate::context::Context;
use crate::frame::{Frame, KeyRanges, Scan};
use crate::separate::Partitioned;
use crate::table::{Columns, Table};
use groups::Groups;
use pass::add_up;
pub use pass::{COMPILED_ROWS_MIN, with_doubts};
pub use unrolled::{Candidate, UNROLLED_MAX, Unrolling, all_in_turn, any};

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

    /// Which extreme it takes of each of these columns. None if anything else of them matters, or how often a row comes.
    pub fn extremes_of(&self, columns: &Columns) -> Option<Vec<(Column, Function)>> {
        let mut extremes = vec![];
        for (_, Aggregate { fold, argument, .. }) in self.aggregates {
            let function = match fold {
                Fold::Min => Function::Least,
                Fold::Max => Function::Greatest,
                _ => return None,
            };
            match *argument {
                Expr::Column(own) if columns.contains(&own) && !own.ty.has_synonyms() => extremes.push((own, function)),
                _ => argument.columns().is_disjoint(columns).then_some(())?,
            }
        }
        (self.keys.is_disjoint(columns) && extremes.len() == columns.len()).then_some(extremes)
    }

    /// The frame's key ranges, if it has so many groups that they are best [streamed](Partitioned::stream).
    pub fn key_ranges(&self, frame: &mut Frame, additive: bool, context: &Context) -> Option<KeyRanges> {
        let rows = frame.live_rows();
        if additive && self.suits_kernel(frame, context) {
            return None;
        }
        let is_one_dimension = frame.dimensions.iter().any(|(_, table)| table.has_all(&self.keys));
        let are_few =
            |slots: usize| slots.saturating_mul(ROWS_A_SLOT_MIN) <= rows && frame.cycle_rows(&self.keys).is_none();
        if !self.parts_are_rows() || is_one_dimension || frame.combinations_max(&self.keys).is_some_and(are_few) {
            return None;
        }
        frame.key_ranges(&self.keys).filter(|key_ranges| key_ranges.count() * STREAMED_KEY_RANGE_ROWS_MAX >= rows)
    }

    /// A kernel is far quicker than a step, but writes all its groups to memory.
    fn suits_kernel(&self, frame: &Frame, context: &Context) -> bool {
        frame.has_plain_steps()
            && !frame.is_product()
            && self.has_digits(frame)
            && context.has_room(frame.live_rows(), self.keys.len() + self.aggregates.len())
    }

    fn has_digits(&self, frame: &Frame) -> bool {
        let plain = self.part_keys.iter().copied().filter(|key| frame.dimension_of(*key).is_none()).collect();
        frame.combinations_max(&plain).is_some_and(|slots| slots as u64 <= groups::SLOTS_MAX)
    }

    /// As [`Partitioned::stream`], for an aggregate that may leave a group in several parts. If hardly two rows are of one
    /// group, each is left as a part.
    pub fn stream_parts(&self, frame: Frame, key_ranges: &KeyRanges, context: &mut Context) -> Result<Frame> {
        let mut grouped = frame.clone();
        grouped.group(Some(key_ranges), &self.keys, &self.ordinary, context);
        if frame.live_rows() < context.thresholds().shrink(CHUNKED_ROWS_MIN)
            || sampled_gain(&frame, &grouped, context)? >= STREAMED_GAIN_MIN
        {
            return Ok(grouped);
        }
        self.row_by_row(frame, context)
    }

    fn part_columns(&self) -> Columns {
        self.part_keys.iter().copied().chain(self.ordinary.iter().map(|(column, _)| *column)).collect()
    }

    /// Whether it is known that no two of a frame's rows have the same keys.
    pub fn parts_are_single(&self, frame: &Frame) -> bool {
        self.part_keys.iter().any(|key| frame.is_unique(*key))
    }

    /// With each row as a group.
    pub fn row_by_row(&self, mut frame: Frame, context: &mut Context) -> Result<Frame> {
        frame.is_stored = false;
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
        if self.parts_are_single(&frame) {
            return self.row_by_row(frame, context)?.settle(&self.part_columns(), context);
        }
        if self.distinct.iter().any(|((_, own), _)| own.argument != self.distinct[0].0.1.argument)
            && frame.live_rows() >= context.thresholds().shrink(CHUNKED_ROWS_MIN)
            && frame.combinations_max(&self.part_keys).is_none_or(|count| count > frame.live_rows())
        {
            return self.part_by_argument(&frame, context);
        }
        frame.factor_keys(&self.part_keys, context)?;
        if frame.live_rows() < context.thresholds().shrink(CHUNKED_ROWS_MIN) || self.has_digits(&frame) {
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
        let columns = self.part_columns();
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
        (*column, Aggregate { argument: frame.hoist(&argument_of(aggregate), context), ..aggregate.clone() })
    };
    let hoisted: Vec<_> = aggregates.iter().map(hoist).collect();
    let read = hoisted.iter().flat_map(|(_, aggregate)| aggregate.argument.columns()).collect();
    let (frame, mut groups) = Groups::new(frame, keys, &read, context)?;

    let is_constant = |own: &Aggregate| matches!(own.fold, Fold::Min | Fold::Max) && own.argument.literal().is_some();
    let (constants, varying): (Vec<_>, Vec<_>) = hoisted.iter().partition(|(_, aggregate)| is_constant(aggregate));
    let (used, results) = add_up(frame, &mut groups, &Vec::from_iter(varying.iter().map(|(_, own)| own)), context)?;
    if used.is_empty() && keys.is_empty() {
        return Ok(of_no_rows(aggregates));
    }
    let mut table = groups.keys_of(&used);
    table.columns.extend(varying.iter().map(|(column, _)| *column).zip(results));
    for (column, aggregate) in constants {
        let values = aggregate.argument.literal().map(|value| Vector::constant(value.clone(), column.ty, used.len()));
        table.columns.extend(values.map(|values| (*column, values)));
    }
    Ok(table)
}

/// The argument, or for a count of something that is no number, a truth that is NULL in the same rows.
fn argument_of(aggregate: &Aggregate) -> Expr {
    let (argument, ty) = (aggregate.argument.clone(), Type::Bool);
    if aggregate.fold != Fold::Count || Expr::null(argument.ty()).call_suits_kernels() {
        return argument;
    }
    let is_null = Expr::Call { function: Function::IsNull, args: vec![argument], ty };
    Expr::Call { function: Function::NullIf, args: vec![is_null, true.into()], ty }
}
