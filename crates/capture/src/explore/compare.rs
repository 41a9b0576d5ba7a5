//! `COMPARE`: two answers side by side, their rows paired by key. Unless `BY` names the keys, the [`Grain`] does.
//!
//! A difference counts an absent row, or a NULL, as zero. So the differences of a column add up to the change in its
//! sum; and `STEPWISE`, which compares each run of the first statements with the one before, gives differences that add
//! up to the whole scenario's.
//!
//! Both answers are held in memory, like any other allocation under the statement's account.

use std::cmp::Ordering;

use dataflow::{Batches, Priority, batch_of};
use exact::{Code, Error, Expr, Function, Numeric, Result, Type, Value};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::{EitherOrBoth, Itertools};
use language::{Attribution, Binder, Field, Name, Query, Select};
use statement::Scope;

use super::points::{Answers, Point};
use super::{Subject, collect};
use crate::grain::{Grain, order_by};

/// The rows in a batch of the result.
const BATCH_ROWS: usize = 8192;

type Row = Vec<Value>;

/// The places of a result's columns.
#[derive(Clone)]
pub(super) struct Roles {
    pub keys: Vec<usize>,
    /// The others, each with the type of its difference if it is a number.
    pub measures: Vec<(usize, Option<Type>)>,
}

impl Roles {
    pub fn new(Query { plan, fields }: Query, scope: &Scope, named: Option<&[Name]>) -> Result<Roles> {
        let difference = |place: usize| type_of_difference(fields[place].ty);
        let place = |name: &Name| {
            fields.iter().position(|field| field.name == name.text).ok_or_else(|| {
                Error::new(Code::UNKNOWN_COLUMN, format!("the result has no column \"{}\"", name.text))
                    .at(name.position)
            })
        };
        let keys: Vec<_> = match named {
            Some(names) => names.iter().map(place).try_collect()?,
            None => Grain::of(plan, scope)?.keys(),
        };
        let measures = (0..fields.len()).filter(|place| !keys.contains(place));
        Ok(Roles { measures: measures.map(|place| (place, difference(place))).collect(), keys })
    }

    fn order(&self, a: &Row, b: &Row) -> Ordering {
        order_by(&self.keys, a, b)
    }

    fn sorted(&self, mut rows: Vec<Row>) -> Result<Vec<Row>> {
        rows.sort_unstable_by(|a, b| self.order(a, b));
        if rows.iter().tuple_windows().any(|(a, b)| self.order(a, b).is_eq()) {
            return Err(same_key());
        }
        Ok(rows)
    }

    /// The two rows side by side, after what `row` has.
    fn pair(&self, pair: EitherOrBoth<&Row>, mut row: Row) -> Result<Row> {
        governor::checkpoint();
        let (before, after) = pair.clone().left_and_right();
        let value = |side: Option<&Row>, place: usize| side.map_or(Value::Null, |row| row[place].clone());
        row.extend(self.keys.iter().map(|&key| value(after.or(before), key)));
        for &(place, ty) in &self.measures {
            let values = [value(before, place), value(after, place)];
            let difference = ty.map(|ty| difference(&values, ty)).transpose()?;
            row.extend(values.into_iter().chain(difference));
        }
        row.push(text(match pair {
            EitherOrBoth::Left(_) => "vanished",
            EitherOrBoth::Right(_) => "appeared",
            EitherOrBoth::Both(a, b) if a.iter().zip(b).all(|(a, b)| a.compare(b).is_eq()) => "same",
            EitherOrBoth::Both(..) => "changed",
        }));
        Ok(row)
    }
}

pub(super) fn same_key() -> Error {
    Error::new(Code::CARDINALITY, "two rows have the same key, so they cannot be paired")
        .with_hint("Name the columns that tell rows apart: COMPARE BY (a, b) SELECT …")
}

fn type_of_difference(ty: Type) -> Option<Type> {
    if ty.is_float() { Some(ty) } else { ty.is_number().then_some(Type::Numeric) }
}

/// The second less the first.
fn difference(values: &[Value; 2], ty: Type) -> Result<Value> {
    if ty.is_float() {
        let zero = Value::Int(0).cast(Type::Int4, ty)?;
        let [was, is] =
            values.clone().map(|value| Expr::Literal(if value.is_null() { zero.clone() } else { value }, ty));
        return Expr::call(Function::Subtract, vec![is, was])?.evaluate_row(&|_| Value::Null);
    }
    let [was, is] = values.each_ref().map(|value| value.to_numeric().unwrap_or(Numeric::new(0, 0)));
    Ok(Value::Numeric(is.plus(&was.negated())))
}

pub(super) fn fields(
    binder: &mut Binder,
    scope: &Scope,
    select: &Select,
    keys: Option<&[Name]>,
    attribution: Option<Attribution>,
) -> Result<Vec<Field>> {
    let query = binder.query(select)?;
    let own = query.fields.clone();
    let roles = Roles::new(query, scope, keys)?;
    let field = |name: &str, ty| Field::new(name, ty);
    let mut fields = attribution.map_or(vec![], |_| vec![field("step", Type::Int4), field("statement", Type::Text)]);
    let sides: &[&str] = match attribution {
        None => &["baseline", "scenario"],
        Some(Attribution::Stepwise) => &["before", "after"],
        Some(Attribution::Shapley) => &[],
    };
    fields.extend(roles.keys.iter().map(|&key| own[key].clone()));
    for (measure @ Field { name, .. }, difference) in roles.measures.iter().map(|&(place, ty)| (&own[place], ty)) {
        fields.extend(sides.iter().map(|side| Field { name: format!("{name}_{side}"), ..measure.clone() }));
        fields.extend(difference.map(|ty| field(&format!("{name}_difference"), ty)));
    }
    fields.extend((attribution != Some(Attribution::Shapley)).then(|| field("change", Type::Text)));
    Ok(fields)
}

pub(super) async fn answer(subject: Subject, roles: Roles, is_stepwise: bool, fields: &[Field]) -> Result<Batches> {
    let types: Vec<_> = fields.iter().map(|field| field.ty).collect();
    // How many of the statements each comparison applies, and what its rows begin with.
    let statements = subject.what_if.texts();
    let steps: Vec<(usize, Row)> = match is_stepwise {
        true => statements
            .zip(1..)
            .map(|(own, step)| (step, vec![Value::Int(step as i64), text(&language::AsStored::plainly_in(own))]))
            .collect(),
        false => vec![(statements.count(), vec![])],
    };
    let counts = [0].into_iter().chain(steps.iter().map(|(count, _)| *count));
    let mut sides = subject.at_each(counts.map(|count| Point::without(count..subject.what_if.steps().len())).collect());
    let baseline = next_side(&subject, &roles, &mut sides).await?;
    let next = move |(mut steps, mut sides, before): (std::vec::IntoIter<(usize, Row)>, Answers, Vec<Row>)| {
        let (subject, roles, types) = (subject.clone(), roles.clone(), types.clone());
        async move {
            let Some((_, head)) = steps.next() else { return Ok(None) };
            let after = next_side(&subject, &roles, &mut sides).await?;
            let pairing = async move {
                let pairs = before.iter().merge_join_by(&after, |a, b| roles.order(a, b));
                let rows = pairs.map(|pair| roles.pair(pair, head.clone())).chunks(BATCH_ROWS);
                let batches: Vec<_> =
                    rows.into_iter().map(|rows| Ok(batch_of(&types, &rows.collect::<Result<Vec<_>>>()?))).collect();
                drop(rows);
                Result::<_>::Ok(Some((stream::iter(batches), (steps, sides, after))))
            };
            subject.call.dataflow.node.pools.of(Priority::Scan).spawn(pairing).await
        }
    };
    Ok(stream::try_unfold((steps.into_iter(), sides, baseline), next).try_flatten().boxed())
}

/// The next answer, in the order of its keys.
async fn next_side(subject: &Subject, roles: &Roles, sides: &mut Answers) -> Result<Vec<Row>> {
    let rows = sides.next().await.expect("each point has an answer")?;
    let (rows, roles) = (collect(rows, usize::MAX).await?, roles.clone());
    subject.call.dataflow.node.pools.of(Priority::Scan).spawn(async move { roles.sorted(rows) }).await
}

fn text(text: &str) -> Value {
    Value::Text(text.into())
}
