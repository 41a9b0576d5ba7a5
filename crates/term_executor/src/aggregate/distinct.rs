//! `count(DISTINCT customer)`, without a row for each group and customer.
//!
//! A value that only one frame has can be counted there, by a bit for each group and value, and the frames' counts add up.
//! Each shard has customers of its own, so that is nearly all of them. Only the rest go the long way.

use arrow::buffer::BooleanBuffer;
use exact::{Aggregate, Column, Digit, Expr, Fold, Function, Result, Type, Vector, lanes};
use itertools::Itertools;
use keys::slots::Slots;

use super::groups::Groups;
use super::{Aggregates, Aggregation, fold, of_no_rows};
use crate::context::Context;
use crate::frame::{Frame, Scan};
use crate::numbering::{Keys, Numbered};
use crate::separate::Partitioned;
use crate::table::{Columns, Table};

/// The long way is as quick for fewer rows than this, or if they have that many for each group and value.
const ROWS_MIN: usize = 1 << 13;
const ROWS_A_PAIR_MAX: usize = 16;
const BITS_A_ROW_MAX: usize = 256;

impl Aggregation<'_> {
    /// The column whose values all of its `DISTINCT` aggregates count.
    fn counted(&self) -> Option<Column> {
        let column = |((_, aggregate), _): &(&(Column, Aggregate), _)| match aggregate.argument {
            Expr::Column(column) if aggregate.fold == Fold::Count && !column.ty.has_synonyms() => Some(column),
            _ => None,
        };
        self.distinct.iter().map(column).all_equal_value().ok()?
    }

    /// If a frame is one for [`Aggregation::count_apart`], a column of some dimension that has the counted values.
    pub fn counted_in(&self, frame: &mut Frame, context: &mut Context) -> Option<Column> {
        let (column, rows) = (self.counted()?, frame.live_rows());
        (rows >= context.thresholds().shrink(ROWS_MIN) && frame.has_plain_steps() && !frame.has_copies())
            .then_some(())?;
        let pairs = frame.combinations_max(&(&self.keys | &Columns::from([column])));
        pairs
            .is_none_or(|pairs| pairs >= rows / ROWS_A_PAIR_MAX)
            .then(|| frame.occurring_in_dimension(column, context))?
    }

    /// Its rows for some such frames, and the [parts](Partitioned::part) of all others.
    pub fn count_apart(
        &self,
        frames: Vec<(Frame, Column)>,
        mut parts: Vec<Table>,
        context: &mut Context,
    ) -> Result<Table> {
        let home = |frame: &Frame, column| frame.dimension_of(column).expect("it lies in a dimension");
        let classes =
            |(frame, column): &(Frame, Column)| frame.dimensions[home(frame, *column)].1.classes(&[*column].into());
        let classes = Vec::from_iter(frames.iter().map(classes));
        let name = self.distinct[0].1;
        let of_parts = parts.iter().map(|part| part.classes(&[name].into()).keys.vector(name));
        let values = Vec::from_iter(
            classes.iter().zip(&frames).map(|(own, (_, column))| own.keys.vector(*column)).chain(of_parts),
        );
        context.claim(values.iter().map(|own| own.len).sum(), 2)?;
        let (repeats, mut start, mut counted) = (repeats(&Vector::concat(&values, name.ty)), 0, vec![]);
        for ((mut frame, column), classes) in frames.into_iter().zip(classes) {
            let own = repeats.slice(start, classes.keys.rows);
            start += own.len();
            let (is_shared, number) = (context.fresh.column(Type::Bool), context.fresh.column(Type::Int8));
            let (ids, home) = (classes.all_ids(), home(&frame, column));
            let table = &mut frame.dimensions[home].1;
            let numbers = Vector::narrow(lanes::map(&ids, i64::from), number.ty, table.vector(column).validity());
            table
                .columns
                .extend([(is_shared, Vector::booleans(lanes::take_bits(&own, &ids), None)), (number, numbers)]);
            context.for_segment(|context| {
                if own.count_set_bits() > 0 {
                    let part = self.part(frame.part_where(&is_shared.into(), context), context)?;
                    context.hold(part, &mut parts)?;
                }
                if own.count_set_bits() == own.len() {
                    return Ok(());
                }
                let alone = frame.part_where(&Expr::call(Function::Not, vec![is_shared.into()])?, context);
                let tables = self.count_alone(alone, number, own.len(), context)?;
                tables.into_iter().try_for_each(|table| context.hold(table, &mut counted))
            })?;
        }
        if !parts.is_empty() {
            counted.push(self.merge(parts, context)?);
        }
        let plain = |(column, own): &(Column, Aggregate)| (*column, Aggregate { distinct: false, ..own.clone() });
        let sums = Vec::from_iter(self.aggregates.iter().map(plain));
        Aggregation::new(&Vec::from_iter(self.keys.iter().copied()), &sums, &mut context.fresh).merge(counted, context)
    }

    /// A [part](Partitioned::part) in which a row has a value of only one `DISTINCT` aggregate. The combinations of several
    /// would be about as many as the rows.
    pub(super) fn part_by_argument(&self, frame: &Frame, context: &mut Context) -> Result<Table> {
        let mut parts = vec![];
        for (place, (_, value)) in self.distinct.iter().enumerate() {
            let keys = Vec::from_iter(self.keys.iter().copied().chain([*value]));
            let alone = Aggregation::new(&keys, if place == 0 { &self.ordinary } else { &[] }, &mut context.fresh);
            context.for_segment(|context| {
                let mut part = completed(alone.part(frame.clone(), context)?, &self.ordinary);
                let others = self.distinct.iter().map(|(_, other)| *other).filter(|other| other != value);
                part.columns
                    .extend(others.map(|other| (other, Vector::constant(exact::Value::Null, other.ty, part.rows))));
                context.hold(part, &mut parts)
            })?;
        }
        context.concat(parts, &self.part_columns())
    }

    /// Tables that add up to its rows for one frame, in which a column numbers so many values.
    fn count_alone(
        &self,
        mut frame: Frame,
        number: Column,
        values: usize,
        context: &mut Context,
    ) -> Result<Vec<Table>> {
        // The last bit of each group is for NULL.
        let width = values / 64 + 1;
        let slots = |groups: &Groups| groups.digits().iter().map(|digit| digit.count as usize).product::<usize>();
        let slots_max = (frame.live_rows() * BITS_A_ROW_MAX / 64).div_ceil(width);
        let groups = Groups::of_digits(&mut frame, &self.keys, context);
        let Some(mut groups) = groups.filter(|own| (1..=slots_max).contains(&slots(own))) else {
            return Ok(vec![self.merge(vec![self.part(frame, context)?], context)?]);
        };
        groups.slots = Slots::all(slots(&groups));
        context.claim(groups.slots.count(), width)?;
        let digits =
            [vec![Digit { value: number.into(), least: 0, count: 64 * width as u64 }], groups.digits()].concat();
        let mut bits = vec![0_u64; groups.slots.count() * width];
        Scan::new(frame.clone(), context.thresholds()).for_each(context, |chunk, _| {
            chunk.mixed(&digits).into_iter().for_each(|pair| bits[pair as usize / 64] |= 1 << (pair % 64));
            Ok(())
        })?;
        context.trace.terms_counted_in_bits += frame.live_rows() as u64;
        let count = |own: &[u64]| {
            own.iter().map(|word| i64::from(word.count_ones())).sum::<i64>() - (own[width - 1] >> 63) as i64
        };
        let counts = Vec::from_iter(bits.chunks(width).map(count));
        let used = lanes::set_places(&lanes::test(&counts, |count| count > 0));
        let (mut table, counts) =
            (groups.keys_of(&used), Vector::narrow(lanes::take(&counts, &used, 0), Type::Int8, None));
        for ((column, _), _) in &self.distinct {
            table.columns.push((*column, counts.cast(column.ty)?));
        }
        let others = fold(frame, &self.keys, &self.ordinary, context)?;
        Ok([table, others].map(|table| completed(table, self.aggregates)).into())
    }
}

/// Which values occur more than once. NULL is never counted, so it may.
fn repeats(values: &Vector) -> BooleanBuffer {
    let mut keys = Keys::new(values.len);
    keys.push_vector(values);
    let Numbered { ids, firsts } = keys.number();
    let mut uses = vec![0_u32; firsts.len()];
    ids.iter().for_each(|id| uses[*id as usize] += 1);
    &ids.iter().map(|id| uses[*id as usize] > 1).collect::<BooleanBuffer>() & &values.present()
}

/// With those of the aggregates that it lacks as they are of no rows.
fn completed(mut table: Table, aggregates: &Aggregates) -> Table {
    for (column, none) in of_no_rows(aggregates).columns {
        if !table.has(column) {
            table.columns.push((column, Vector::constant(none.value(0), column.ty, table.rows)));
        }
    }
    table
}
