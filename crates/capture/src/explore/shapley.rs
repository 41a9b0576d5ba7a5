//! `COMPARE SHAPLEY`: what each statement adds to a result, as the mean over all orders in which they could be let in.
//!
//! A subset S of the n statements is worth v(S), the result of just those in their written order. Of the n! orders,
//! w(s) = s! (n − s − 1)! let a statement in right after some s others. So its value, times n!, is
//!
//! ```text
//! Σ (w(|S| − 1) + w(|S|)) v(S) over the S that have it   −   Σ w(|S|) v(S) over all S
//! ```
//!
//! Each subset's rows are added to these sums as they come, so the memory is that of n + 1 results, and not of 2ⁿ.

use std::collections::HashMap;
use std::sync::Arc;

use dataflow::{Batches, Priority, batch_of};
use exact::{Accumulator, Aggregate, Code, Column, Error, Expr, Fold, Function, Numeric, Result, Type, Value, Vector};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use language::Field;
use term_executor::Batch;

use super::Subject;
use super::compare::Roles;
use super::points::{Point, blame};
use crate::grain::order_by;

const STATEMENTS_MAX: usize = 12;

pub(super) async fn answer(mut subject: Subject, roles: Roles, fields: &[Field]) -> Result<Batches> {
    let count = subject.what_if.steps().len();
    if count > STATEMENTS_MAX {
        let message = format!("COMPARE SHAPLEY takes up to {STATEMENTS_MAX} statements, not {count}");
        return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("Merge some of them, or use COMPARE STEPWISE."));
    }
    Arc::make_mut(&mut subject.call.settings).set("undeclared", "refuse")?;
    let types: Vec<_> = fields.iter().map(|field| field.ty).collect();
    let node = subject.call.dataflow.node.clone();
    let batches = async move { sum_up(&subject, roles).await?.batches(subject.what_if.texts(), &types) };
    Ok(stream::iter(node.pools.of(Priority::Scan).spawn(batches).await?).map(Ok).boxed())
}

async fn sum_up(subject: &Subject, roles: Roles) -> Result<Sums> {
    let steps = subject.what_if.steps();
    // Subsets with the same `INSERT`s are neighbours, since only those can share a plan.
    let order = (0..steps.len()).sorted_by_key(|place| steps[*place].is_insert()).collect_vec();
    let subset =
        |bits: usize| Point::without((0..order.len()).filter(|bit| bits >> bit & 1 == 0).map(|bit| order[bit]));
    let mut subsets = (0..1 << steps.len()).map(subset).collect_vec();
    subsets.rotate_right(1);

    // Only the whole scenario gives notices. In a part of it, a statement may well find no row.
    let mut quiet = Subject { notices_given: Arc::default(), ..subject.clone() };
    quiet.call.notices = Arc::new(drop);
    let mut answers = subject.at_each(subsets[..1].to_vec()).chain(quiet.at_each(subsets[1..].to_vec()));
    let mut sums = Sums::new(roles, steps.len())?;
    for (number, subset) in subsets.iter().enumerate() {
        let members = (0..steps.len()).filter(|place| !subset.left_out.contains(place)).collect_vec();
        let adding = async {
            let mut batches = answers.next().await.expect("each point has an answer")?;
            while let Some(batch) = batches.try_next().await? {
                sums.add(number, &members, &batch)?;
            }
            Ok(())
        };
        adding.await.map_err(|error| blame(error, &named(&members)))?;
    }
    Ok(sums)
}

fn named(members: &[usize]) -> String {
    match members {
        [] => "with no statement".into(),
        [only] => format!("with statement {} alone", only + 1),
        _ => format!("with statements {}", members.iter().map(|place| place + 1).join(", ")),
    }
}

fn factorial(number: usize) -> i64 {
    (1..=number as i64).product()
}

struct Sums {
    roles: Roles,
    statements: usize,
    /// The number of each row that some subset has, by its key's canonical values.
    numbers: HashMap<Vec<Value>, u32>,
    /// By number: the key as it was first seen, and the last subset that had it.
    rows: Vec<(Vec<Value>, usize)>,
    /// For each measure that is a number: its place, and the sums for each statement and then for all.
    measures: Vec<(usize, Vec<Accumulator>)>,
}

impl Sums {
    fn new(roles: Roles, statements: usize) -> Result<Sums> {
        let sum = Aggregate::new(Fold::Sum, Expr::null(Type::Numeric), false)?;
        let numbers = roles.measures.iter().filter(|(_, difference)| difference.is_some());
        let measures =
            numbers.map(|(place, _)| (*place, (0..=statements).map(|_| Accumulator::new(&sum)).collect())).collect();
        Ok(Sums { roles, statements, numbers: HashMap::new(), rows: vec![], measures })
    }

    fn add(&mut self, subset: usize, members: &[usize], batch: &Batch) -> Result<()> {
        let rows: Vec<u32> = (0..batch.rows).map(|row| self.number(subset, batch, row)).try_collect()?;
        let count = self.statements;
        let orders = |before: usize| if before < count { factorial(before) * factorial(count - before - 1) } else { 0 };
        let weights = [orders(members.len()), orders(members.len()) + members.len().checked_sub(1).map_or(0, orders)];
        for (place, sums) in &mut self.measures {
            let values = batch.columns[*place].cast(Type::Numeric)?;
            for (weight, places) in weights.into_iter().zip([&[count], members]) {
                let factors = vec![Column { id: 0, ty: values.ty }.into(), Expr::integer(weight)];
                let weighted = Expr::call(Function::Multiply, factors)?.evaluate(batch.rows, &|_| values.clone())?;
                places.iter().try_for_each(|place| sums[*place].update(&weighted, &rows, self.rows.len()))?;
            }
        }
        Ok(())
    }

    fn number(&mut self, subset: usize, batch: &Batch, row: usize) -> Result<u32> {
        let key = || self.roles.keys.iter().map(|place| batch.columns[*place].value(row));
        let number = *self.numbers.entry(key().map(|value| value.canonical()).collect()).or_insert_with(|| {
            self.rows.push((key().collect(), usize::MAX));
            self.rows.len() as u32 - 1
        });
        let is_repeated = std::mem::replace(&mut self.rows[number as usize].1, subset) == subset;
        if is_repeated { Err(super::compare::same_key()) } else { Ok(number) }
    }

    /// One for each statement, with its rows in the order of their keys.
    fn batches<'a>(self, statements: impl Iterator<Item = &'a str>, types: &[Type]) -> Result<Vec<Batch>> {
        let (rows, places) = (self.rows.len(), Vec::from_iter(0..self.roles.keys.len()));
        let order = (0..rows).sorted_by(|a, b| order_by(&places, &self.rows[*a].0, &self.rows[*b].0)).collect_vec();
        let keys = order.iter().map(|row| self.rows[*row].0.clone()).collect_vec();
        let keys = batch_of(&types[2..2 + places.len()], &keys).columns;
        let head = |(text, step): (&str, i64)| {
            let text = language::AsStored::plainly_in(text);
            let head = [(Value::Int(step), Type::Int4), (Value::Text(text.as_str().into()), Type::Text)];
            let head = head.map(|(value, ty)| Vector::constant(value, ty, rows));
            Batch { rows, columns: [&head[..], &keys].concat() }
        };
        let mut batches = statements.zip(1..).map(head).collect_vec();
        for ((_, mut sums), ty) in self.measures.into_iter().zip(&types[2 + places.len()..]) {
            let sums: Vec<Vector> = sums.iter_mut().map(|sum| sum.take(rows)).try_collect()?;
            let mut columns = vec![Vec::with_capacity(rows); self.statements];
            for &row in &order {
                let sum = |place: usize| sums[place].value(row).to_numeric().unwrap_or(Numeric::new(0, 0));
                let less = sum(self.statements).negated();
                let shares = shared_out((0..self.statements).map(|place| sum(place).plus(&less)).collect());
                columns.iter_mut().zip(shares).for_each(|(column, share)| column.push(Value::Numeric(share)));
            }
            for (batch, values) in batches.iter_mut().zip(columns) {
                batch.columns.push(Vector::from_values(&values, Type::Numeric).cast(*ty)?);
            }
        }
        Ok(batches)
    }
}

/// Divides n numbers of one scale by n!, which divides their sum. Each is rounded down to that scale, and the units that
/// are then missing go to the largest remainders, and among equals to the first.
fn shared_out(mut numbers: Vec<Numeric>) -> Vec<Numeric> {
    let orders = factorial(numbers.len());
    let mut remainders = vec![];
    for Numeric { digits, .. } in &mut numbers {
        let remainder = i64::try_from(&*digits % orders).expect("it is less than the divisor").rem_euclid(orders);
        *digits = (&*digits - remainder) / orders;
        remainders.push(remainder);
    }
    let missing = remainders.iter().sum::<i64>() / orders;
    for place in (0..numbers.len()).sorted_by_key(|place| -remainders[*place]).take(missing as usize) {
        numbers[place].digits += 1;
    }
    numbers
}
