//! What a plan means, a row at a time.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap};

use algebra::{JoinKind, Plan, SortKey, Source};
use exact::{Accumulator, Aggregate, Column, Expr, FrameBound, Result, Value, Vector, WindowCall, WindowFunction};

use crate::Rows;

pub type Tables = BTreeMap<Source, Rows>;

pub fn interpret(plan: &Plan, tables: &Tables) -> Result<Rows> {
    let inputs = plan.inputs();
    let columns: Vec<_> = inputs.iter().flat_map(|input| input.columns()).collect();
    let mut inputs = inputs.into_iter().map(|input| interpret(input, tables)).collect::<Result<Vec<_>>>()?;
    let pick =
        |row: &[Value], chosen: &[Column]| Vec::from_iter(chosen.iter().map(|c| cell(&columns, row, *c).clone()));
    let mut rows: Rows = vec![];
    match plan {
        Plan::Scan { source, columns } => {
            rows.extend(tables[source].iter().map(|row| columns.iter().map(|(at, _)| row[*at].clone()).collect()));
        }
        Plan::Values { rows: exprs, .. } => {
            rows = exprs.iter().map(|row| row.iter().map(|e| value(e, &[], &[])).collect()).collect::<Result<_>>()?;
        }
        Plan::Filter { conditions, .. } => {
            for row in inputs.remove(0) {
                rows.extend(holds(conditions, &columns, &row)?.then_some(row));
            }
        }
        Plan::Extend { value: expr, .. } => {
            for row in inputs.remove(0) {
                rows.push([&row[..], &[value(expr, &columns, &row)?]].concat());
            }
        }
        Plan::Keep { columns: kept, .. } => rows.extend(inputs[0].iter().map(|row| pick(row, kept))),
        Plan::Join { kind, left, on, .. } => {
            rows = join(*kind, on, &columns, left.columns().len(), &inputs[0], &inputs[1])?;
        }
        Plan::Aggregate { keys, aggregates, .. } => {
            let mut groups: HashMap<Vec<Value>, Rows> = keys.is_empty().then(Default::default).into_iter().collect();
            inputs.remove(0).into_iter().for_each(|row| groups.entry(pick(&row, keys)).or_default().push(row));
            for (mut row, members) in groups {
                for (_, aggregate) in aggregates {
                    row.push(fold(aggregate, &columns, &members)?);
                }
                rows.push(row);
            }
        }
        Plan::Window { window, .. } => {
            let mut sorted = inputs.remove(0);
            sorted.sort_by(|a, b| compare(&window.sort_keys(), &columns, a, b));
            for partition in sorted.chunk_by(|a, b| pick(a, &window.partition) == pick(b, &window.partition)) {
                for (place, row) in partition.iter().enumerate() {
                    let values =
                        window.calls.iter().map(|(_, call)| over(call, &window.order, &columns, partition, place));
                    rows.push([row.clone(), values.collect::<Result<_>>()?].concat());
                }
            }
        }
        Plan::Series { series, .. } => {
            for row in inputs.remove(0) {
                if let [Value::Int(start), Value::Int(stop), Value::Int(step)] = [
                    value(&series.start, &columns, &row)?,
                    value(&series.stop, &columns, &row)?,
                    value(&series.step, &columns, &row)?,
                ] {
                    rows.extend((start..=stop).step_by(step as usize).map(|n| [&row[..], &[Value::Int(n)]].concat()));
                }
            }
        }
        Plan::Union { .. } => rows = inputs.concat(),
        Plan::Sort { keys, .. } => {
            rows = inputs.remove(0);
            rows.sort_by(|a, b| compare(keys, &columns, a, b));
        }
        Plan::Limit { offset, count, .. } => {
            let number = |expr| Ok(if let Value::Int(n) = value(expr, &[], &[])? { Some(n as usize) } else { None });
            let (offset, count) = (number(offset)?.unwrap_or(0), number(count)?.unwrap_or(usize::MAX));
            rows.extend(inputs.remove(0).into_iter().skip(offset).take(count));
        }
        Plan::Vary { .. } => unreachable!("it is filled in first"),
        Plan::Recursion { .. } => unreachable!("none is drawn"),
    }
    Ok(rows)
}

fn cell<'a>(columns: &[Column], row: &'a [Value], column: Column) -> &'a Value {
    &row[columns.iter().position(|other| *other == column).expect("the input has the column")]
}

fn value(expr: &Expr, columns: &[Column], row: &[Value]) -> Result<Value> {
    Ok(expr.evaluate(1, &|column| Vector::from_values(&[cell(columns, row, column).clone()], column.ty))?.value(0))
}

fn holds(conditions: &[Expr], columns: &[Column], row: &[Value]) -> Result<bool> {
    conditions.iter().try_fold(true, |all, next| Ok(all && value(next, columns, row)? == Value::Bool(true)))
}

fn join(kind: JoinKind, on: &[Expr], columns: &[Column], left_width: usize, left: &Rows, right: &Rows) -> Result<Rows> {
    let (mut rows, mut matched) = (vec![], vec![false; right.len()]);
    for ours in left {
        let mut pairs = vec![];
        for (theirs, matched) in right.iter().zip(&mut matched) {
            let pair = [&ours[..], theirs].concat();
            if holds(on, columns, &pair)? {
                *matched = true;
                pairs.push(pair);
            }
        }
        match kind {
            JoinKind::Left | JoinKind::Full if pairs.is_empty() => {
                rows.push([ours.clone(), vec![Value::Null; columns.len() - left_width]].concat());
            }
            JoinKind::Inner | JoinKind::Left | JoinKind::Full => rows.extend(pairs),
            JoinKind::Semi | JoinKind::Anti => {
                rows.extend((pairs.is_empty() == (kind == JoinKind::Anti)).then(|| ours.clone()));
            }
            JoinKind::Mark(_) => rows.push([&ours[..], &[Value::Bool(!pairs.is_empty())]].concat()),
        }
    }
    for (theirs, _) in right.iter().zip(matched).filter(|(_, matched)| kind == JoinKind::Full && !matched) {
        rows.push([vec![Value::Null; left_width], theirs.clone()].concat());
    }
    Ok(rows)
}

fn fold(aggregate: &Aggregate, columns: &[Column], rows: &Rows) -> Result<Value> {
    let mut values = rows.iter().map(|row| value(&aggregate.argument, columns, row)).collect::<Result<Vec<_>>>()?;
    if aggregate.distinct {
        values.sort_by(Value::compare);
        values.dedup_by(|a, b| a.compare(b).is_eq());
    }
    let mut accumulator = Accumulator::new(aggregate);
    accumulator.update(&Vector::from_values(&values, aggregate.argument.ty()), &vec![0; values.len()], 1)?;
    Ok(accumulator.take(1)?.value(0))
}

/// A call's value for the row at `place` in a sorted partition. A frame is the default one, or some rows on either side.
fn over(
    call: &WindowCall,
    order: &[SortKey],
    columns: &[Column],
    partition: &[Vec<Value>],
    place: usize,
) -> Result<Value> {
    let count = |test: fn(Ordering) -> bool| {
        partition.iter().filter(|other| test(compare(order, columns, other, &partition[place]))).count()
    };
    Ok(match call.function {
        WindowFunction::RowNumber => Value::Int(place as i64 + 1),
        WindowFunction::Rank => Value::Int(count(Ordering::is_lt) as i64 + 1),
        WindowFunction::Lag if place == 0 => Value::Null,
        WindowFunction::Lag => value(&call.arguments[0], columns, &partition[place - 1])?,
        WindowFunction::Fold(kind) => {
            let frame = match (&call.frame.start, &call.frame.end) {
                (
                    FrameBound::Preceding(Expr::Literal(Value::Int(before), _)),
                    FrameBound::Following(Expr::Literal(Value::Int(after), _)),
                ) => place.saturating_sub(*before as usize)..partition.len().min(place + *after as usize + 1),
                _ => 0..count(Ordering::is_le),
            };
            fold(&Aggregate::new(kind, call.arguments[0].clone(), false)?, columns, &partition[frame].to_vec())?
        }
        other => unreachable!("no random plan has {other:?}"),
    })
}

fn compare(keys: &[SortKey], columns: &[Column], a: &[Value], b: &[Value]) -> Ordering {
    let by = |key: &SortKey| order(key, cell(columns, a, key.column), cell(columns, b, key.column));
    keys.iter().map(by).fold(Ordering::Equal, Ordering::then)
}

fn order(key: &SortKey, a: &Value, b: &Value) -> Ordering {
    let nulls = (*a == Value::Null).cmp(&(*b == Value::Null));
    let values = if key.descending { b.compare(a) } else { a.compare(b) };
    if key.nulls_first { nulls.reverse() } else { nulls }.then(values)
}
