//! What plans mean: every operator on lists of values, with nothing skipped, hoisted or factored.

use std::cmp::Ordering;
use std::collections::{BTreeMap, HashMap};

use algebra::{JoinKind, Plan, SortKey, Source};
use exact::{Accumulator, Aggregate, Column, Expr, Result, Value, Vector};

use crate::Rows;

pub type Tables = BTreeMap<Source, Rows>;

pub fn run(plan: &Plan, tables: &Tables) -> Result<Rows> {
    if let Plan::Limit { count: Expr::Literal(Value::Int(0), _), .. } = plan {
        return Ok(vec![]);
    }
    let mut inputs = plan.inputs().into_iter().map(|input| run(input, tables)).collect::<Result<Vec<_>>>()?.into_iter();
    let mut rows = inputs.next().unwrap_or_default();
    let names: Vec<Column> = plan.inputs().into_iter().flat_map(Plan::columns).collect();
    let pick =
        |row: &[Value], columns: &[Column]| columns.iter().map(|column| row[place(&names, *column)].clone()).collect();
    Ok(match plan {
        Plan::Scan { source, columns } => tables[source]
            .iter()
            .map(|row| columns.iter().map(|(position, _)| row[*position].clone()).collect())
            .collect(),
        Plan::Values { rows, .. } => {
            let row = |row: &Vec<Expr>| row.iter().map(|expr| Ok(evaluate(expr, &[vec![]], &[])?.remove(0))).collect();
            rows.iter().map(row).collect::<Result<_>>()?
        }
        Plan::Filter { conditions, .. } => filter(rows, conditions, &names)?,
        Plan::Extend { value, .. } => {
            let values = evaluate(value, &rows, &names)?;
            rows.iter_mut().zip(values).for_each(|(row, value)| row.push(value));
            rows
        }
        Plan::Keep { columns, .. } => rows.iter().map(|row| pick(row, columns)).collect(),
        Plan::Union { .. } => rows.into_iter().chain(inputs.flatten()).collect(),
        Plan::Join { kind, left, on, .. } => {
            join(*kind, (rows, inputs.next().unwrap()), on, &names, left.columns().len())?
        }
        Plan::Aggregate { keys, aggregates, .. } => {
            let mut groups: HashMap<Vec<Value>, Rows> = keys.is_empty().then(Default::default).into_iter().collect();
            rows.into_iter().for_each(|row| groups.entry(pick(&row, keys)).or_default().push(row));
            let result = |(keys, rows): (Vec<Value>, Rows)| {
                keys.into_iter().map(Ok).chain(aggregates.iter().map(|(_, each)| fold(each, &rows, &names))).collect()
            };
            groups.into_iter().map(result).collect::<Result<_>>()?
        }
        Plan::Sort { keys, .. } => {
            sort(&mut rows, keys, &names);
            rows
        }
        Plan::Limit { offset, count, .. } => {
            let number =
                |expr: &Expr, absent| if let Expr::Literal(Value::Int(n), _) = expr { *n as usize } else { absent };
            rows.into_iter().skip(number(offset, 0)).take(number(count, usize::MAX)).collect()
        }
        Plan::Window { window, .. } => {
            sort(&mut rows, &window.sort_keys(), &names);
            let input = |column: Column| {
                let values: Vec<_> = rows.iter().map(|row| row[place(&names, column)].clone()).collect();
                Vector::from_values(&values, column.ty)
            };
            let results = window.evaluate(rows.len(), &input)?;
            (0..).zip(&mut rows).for_each(|(at, row)| row.extend(results.iter().map(|values| values.value(at))));
            rows
        }
        Plan::Series { .. } => unreachable!("the random plans have none"),
        Plan::Vary { .. } => unreachable!("scenarios are filled in first"),
        Plan::Recursion { .. } => unreachable!("none is drawn"),
    })
}

fn sort(rows: &mut Rows, keys: &[SortKey], names: &[Column]) {
    let by = |key: &SortKey, a: &[Value], b: &[Value]| {
        order(key, &a[place(names, key.column)], &b[place(names, key.column)])
    };
    rows.sort_by(|a, b| keys.iter().fold(Ordering::Equal, |order, key| order.then_with(|| by(key, a, b))));
}

fn place(names: &[Column], column: Column) -> usize {
    names.iter().position(|name| *name == column).unwrap()
}

fn evaluate(expr: &Expr, rows: &[Vec<Value>], names: &[Column]) -> Result<Vec<Value>> {
    if rows.is_empty() {
        return Ok(vec![]);
    }
    let input = |column: Column| {
        let place = place(names, column);
        Vector::from_values(&rows.iter().map(|row| row[place].clone()).collect::<Vec<_>>(), column.ty)
    };
    let vector = expr.evaluate(rows.len(), &input)?;
    Ok((0..rows.len()).map(|row| vector.value(row)).collect())
}

fn filter(rows: Rows, conditions: &[Expr], names: &[Column]) -> Result<Rows> {
    conditions.iter().try_fold(rows, |rows, condition| {
        let truths = evaluate(condition, &rows, names)?;
        Ok(rows.into_iter().zip(truths).filter(|(_, truth)| *truth == Value::Bool(true)).map(|(row, _)| row).collect())
    })
}

fn join(kind: JoinKind, (left, right): (Rows, Rows), on: &[Expr], names: &[Column], left_width: usize) -> Result<Rows> {
    let (mut joined, mut right_found) = (vec![], vec![false; right.len()]);
    for row in left {
        // Each pair ends with the number of its right row.
        let pair = |(number, other): (usize, &Vec<Value>)| [&row[..], other, &[Value::Int(number as i64)]].concat();
        let mut pairs = filter(right.iter().enumerate().map(pair).collect(), on, names)?;
        for pair in &mut pairs {
            let Some(Value::Int(number)) = pair.pop() else { unreachable!() };
            right_found[number as usize] = true;
        }
        match (kind, pairs.is_empty()) {
            (JoinKind::Left | JoinKind::Full, true) => {
                joined.push([row, vec![Value::Null; names.len() - left_width]].concat())
            }
            (JoinKind::Inner | JoinKind::Left | JoinKind::Full, _) => joined.extend(pairs),
            (JoinKind::Semi, false) | (JoinKind::Anti, true) => joined.push(row),
            (JoinKind::Semi | JoinKind::Anti, _) => {}
            (JoinKind::Mark(_), alone) => joined.push([row, vec![Value::Bool(!alone)]].concat()),
        }
    }
    let alone = right.into_iter().zip(right_found).filter(|(_, found)| !found && kind == JoinKind::Full);
    joined.extend(alone.map(|(row, _)| [vec![Value::Null; left_width], row].concat()));
    Ok(joined)
}

fn fold(aggregate: &Aggregate, rows: &[Vec<Value>], names: &[Column]) -> Result<Value> {
    let mut values = evaluate(&aggregate.argument, rows, names)?;
    if aggregate.distinct {
        values.sort_by(Value::compare);
        values.dedup_by(|a, b| a.compare(b).is_eq());
    }
    values.push(Value::Null);
    let mut accumulator = Accumulator::new(&Aggregate { distinct: false, ..aggregate.clone() });
    accumulator.update(&Vector::from_values(&values, aggregate.argument.ty()), &vec![0; values.len()], 1)?;
    Ok(accumulator.take(1)?.value(0))
}

fn order(key: &SortKey, a: &Value, b: &Value) -> Ordering {
    let reversed = if *a == Value::Null || *b == Value::Null { key.nulls_first } else { key.descending };
    if reversed { b.compare(a) } else { a.compare(b) }
}
