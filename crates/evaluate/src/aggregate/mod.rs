//! Aggregation, where nearly all of a scenario's time goes.
//!
//! Each frame is folded by itself, in one scan. `groups` turns a row's codes into a slot of an array. Sums that are
//! linear in the plain columns (`linear`) are added there several to a machine word, without checks (`lanes`). Any other
//! aggregate is computed by `exact`. The result is factored like the input: its keys are codes into the same dimensions.

mod groups;
mod lanes;
mod linear;

use arrow::buffer::BooleanBuffer;
use exact::{Accumulator, Aggregate, Column, Expr, Fold, Function, Result, Type, Value, Vector};

use crate::context::Context;
use crate::frame::{Frame, Scan};
use crate::integers::booleans;
use crate::table::{Columns, Table};
use groups::Groups;
use lanes::Lanes;
use linear::Linear;

type Aggregates = [(Column, Aggregate)];

/// With `additive`, a group may come in several parts.
pub fn aggregate(
    frames: Vec<Frame>,
    keys: &Columns,
    aggregates: &Aggregates,
    additive: bool,
    context: &mut Context,
) -> Result<Vec<Table>> {
    if aggregates.iter().any(|(_, aggregate)| aggregate.distinct) {
        return Ok(vec![with_distinct(frames, keys, aggregates, context)?]);
    }
    let parts: Vec<_> =
        frames.into_iter().map(|frame| fold(frame, keys, aggregates, context)).collect::<Result<_>>()?;
    if additive || parts.len() == 1 {
        return Ok(parts);
    }
    let merges: Vec<_> = aggregates.iter().map(|(column, part)| (*column, part.merge((*column).into()))).collect();
    let all = concat(parts, keys, aggregates, context)?;
    Ok(vec![fold(all.into(), keys, &merges, context)?])
}

fn concat(parts: Vec<Table>, keys: &Columns, aggregates: &Aggregates, context: &mut Context) -> Result<Table> {
    let columns: Columns = keys.iter().copied().chain(aggregates.iter().map(|(column, _)| *column)).collect();
    context.claim(parts.iter().map(|part| part.rows).sum(), columns.len())?;
    Ok(Table::concat(parts, &columns))
}

/// Groups first by the keys and the distinct arguments. Each distinct aggregate then sees, of the few rows that leaves,
/// only the first with each value.
fn with_distinct(
    mut frames: Vec<Frame>,
    keys: &Columns,
    aggregates: &Aggregates,
    context: &mut Context,
) -> Result<Table> {
    let (distinct, ordinary): (Vec<_>, Vec<_>) =
        aggregates.iter().cloned().partition(|(_, aggregate)| aggregate.distinct);
    let values: Vec<_> = distinct.iter().map(|(_, aggregate)| context.fresh.column(aggregate.argument.ty())).collect();
    for frame in &mut frames {
        distinct
            .iter()
            .zip(&values)
            .for_each(|((_, aggregate), value)| frame.extend(*value, &aggregate.argument, context));
    }
    let fine_keys = keys.iter().chain(&values).copied().collect();
    let parts = aggregate(frames, &fine_keys, &ordinary, true, context)?;
    let mut fine = concat(parts, &fine_keys, &ordinary, context)?;
    if fine.rows == 0 && keys.is_empty() {
        return Ok(of_no_rows(aggregates));
    }

    let mut merges: Vec<_> = ordinary.iter().map(|(column, part)| (*column, part.merge((*column).into()))).collect();
    for ((column, aggregate), value) in distinct.into_iter().zip(values) {
        let canonical = Expr::Call { function: Function::Canonical, args: vec![value.into()], ty: value.ty };
        let key = if value.ty.has_synonyms() { fine.compute(canonical, &mut context.fresh)? } else { value };
        let classes = fine.classes(&(keys | &Columns::from([key])));
        let (ids, mut seen) = (classes.all_ids(), vec![false; classes.keys.rows]);
        let firsts =
            BooleanBuffer::collect_bool(fine.rows, |row| !std::mem::replace(&mut seen[ids[row] as usize], true));
        let first = context.fresh.column(Type::Bool);
        fine.columns.push((first, booleans(firsts)));
        let args = vec![first.into(), value.into(), Expr::null(value.ty)];
        let argument = Expr::Call { function: Function::Case, args, ty: value.ty };
        merges.push((column, Aggregate { argument, distinct: false, ..aggregate }));
    }
    fold(fine.into(), keys, &merges, context)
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
    let (mut frame, mut groups) = Groups::new(frame, keys, &read, context)?;

    let (mut packed, mut general) = (vec![], vec![]);
    for (column, aggregate) in hoisted {
        match Linear::of(&aggregate, &frame) {
            Some(linear) => packed.push((column, linear)),
            None => general.push((column, Accumulator::new(&aggregate), aggregate.argument)),
        }
    }
    context.trace.packed_sums += packed.len() as u64;
    context.trace.general_aggregates += general.len() as u64;
    context.claim(groups.slots(), 1 + general.len())?;
    let mut lanes = Lanes::new(packed, frame.rows, groups.slots());
    for (dimension, passing) in frame.take_filters(&general.iter().map(|(_, _, argument)| argument).collect::<Vec<_>>())
    {
        if general.is_empty() && lanes.is_tabulated_over(dimension) {
            lanes.filter(&passing);
        } else {
            groups.filter(dimension, &passing);
        }
    }

    let scan = Scan::new(frame);
    for start in scan.starts() {
        context.check_cancel()?;
        let chunk = scan.chunk(start)?;
        if chunk.rows() > 0 {
            let slots = groups.slots_of(&chunk);
            lanes.add(&chunk, &slots);
            for (_, accumulator, argument) in &mut general {
                accumulator.update(&chunk.evaluate(argument)?, &slots, groups.slots())?;
            }
        }
    }

    let used = lanes.used(groups.count());
    if used.is_empty() && keys.is_empty() {
        return Ok(of_no_rows(aggregates));
    }
    let mut table = groups.keys_of(&used);
    table.columns.extend(lanes.sums(used.len()));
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
