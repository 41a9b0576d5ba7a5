//! Aggregation, where nearly all of a scenario's time goes.
//!
//! Each frame is folded by itself, in one scan. `groups` turns a row's codes into a slot of an array. Sums that are
//! linear in the plain columns (`linear`) are added there several to a machine word, without checks (`words`), and so
//! are the counts that tell their NULLs and places (`shown`). That is done a row at a time (`lanes`), or in vectors if the
//! rows' order allows (`combs`). Any other aggregate is computed by `exact`. The result is factored like the input: its
//! keys are codes into the same dimensions.

mod combs;
mod groups;
mod lanes;
mod linear;
mod scatter;
mod shown;
mod words;

use algebra::Fresh;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Accumulator, Aggregate, Column, Expr, Fold, Function, Result, Type, Value, Vector};

use crate::context::Context;
use crate::frame::{Block, Frame, Reads, Scan};
use crate::integers::{self, Bounds, Integers};
use crate::segment::Ahead;
use crate::table::{Columns, Table};
use combs::Combs;
use groups::Groups;
use lanes::Lanes;
use linear::{Linear, Packing};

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

    pub fn part(&self, mut frame: Frame, context: &mut Context) -> Result<Table> {
        self.distinct.iter().for_each(|((_, aggregate), value)| frame.extend(*value, &aggregate.argument, context));
        fold(frame, &self.part_keys, &self.ordinary, context)
    }

    pub fn merge(&self, mut parts: Vec<Table>, context: &mut Context) -> Result<Table> {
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
        match Packing::of(column, &aggregate, &frame, &mut context.fresh) {
            Some(Packing { sums, parts }) => {
                context.trace.packed_sums += 1;
                packed.extend(sums);
                in_parts.extend(parts.map(|parts| (column, parts)));
            }
            None if let (Fold::Min | Fold::Max, Some(value)) = (aggregate.fold, aggregate.argument.literal()) => {
                constants.push((column, value.clone()));
            }
            None => general.push((column, Accumulator::new(&aggregate), aggregate.argument)),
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
    for (column, mut accumulator, _) in general {
        let vector = if used.is_empty() {
            Vector::from_values(&[], column.ty)
        } else {
            accumulator.take(groups.count())?.take(&used)
        };
        table.columns.push((column, vector));
    }
    Ok(table)
}

/// The one pass over a frame.
fn add_up(
    mut frame: Frame,
    groups: &mut Groups,
    packed: &[(Column, Linear)],
    general: &mut [(Column, Accumulator, Expr)],
    context: &mut Context,
) -> Result<Added> {
    let filters = frame.take_filters(&general.iter().map(|(_, _, argument)| argument).collect::<Vec<_>>());
    context.claim(groups.slots(), 1 + general.len())?;
    if general.is_empty()
        && let Some(dimension) = groups.by_code()
        && let Some(combs) = Combs::new(&frame, dimension, packed, &filters)
    {
        context.trace.terms_combed += frame.rows as u64;
        return combs.add_up(context);
    }
    let mut lanes = Lanes::new(packed, frame.rows);
    for (dimension, passing) in filters {
        if general.is_empty() && lanes.is_tabulated_over(dimension) {
            lanes.filter(&passing);
        } else {
            groups.filter(dimension, &passing);
        }
    }
    lanes.clear(groups.slots());
    add_rows(&Scan::new(frame), groups, &mut lanes, general, context)?;
    Ok(lanes.finish(groups.count()))
}

fn add_rows(
    scan: &Scan,
    groups: &Groups,
    lanes: &mut Lanes,
    general: &mut [(Column, Accumulator, Expr)],
    context: &Context,
) -> Result<()> {
    let (mut reads, mut buffer): (Reads, _) = (lanes.products().collect(), vec![]);
    reads.dimensions.extend(groups.dimensions());
    if general.is_empty() && !scan.frame().has_steps() {
        let (mut block, mut ahead) = (Block::of_frame(scan.frame(), &reads), Ahead::default());
        while block.advance() {
            context.check_cancel()?;
            ahead.0.clear();
            block.look_ahead(&mut ahead);
            lanes.add(&block, (!groups.is_one()).then(|| groups.slots_of(&block, &mut buffer)), &mut ahead);
        }
        return Ok(());
    }
    let mut all_slots = vec![];
    for start in scan.starts() {
        context.check_cancel()?;
        let chunk = scan.chunk(start)?;
        if chunk.rows() == 0 {
            continue;
        }
        let values = general.iter().map(|(.., argument)| chunk.evaluate(argument)).collect::<Result<Vec<_>>>()?;
        let (mut block, mut ahead) = (Block::of_chunk(&chunk, &reads), chunk.ahead());
        all_slots.clear();
        while block.advance() {
            let slots = groups.slots_of(&block, &mut buffer);
            lanes.add(&block, (!groups.is_one()).then_some(slots), &mut ahead);
            all_slots.extend_from_slice(slots);
        }
        for ((_, accumulator, _), values) in general.iter_mut().zip(values) {
            accumulator.update(&values, &all_slots, groups.slots())?;
        }
    }
    Ok(())
}
