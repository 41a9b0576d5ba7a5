//! `SEEK`: the value of one input that brings a result nearest to a target.
//!
//! A range may have millions of values, so it is surveyed at evenly spaced ones, and then the stretch in which the result
//! passes the target is halved until its ends are neighbours. The result may do anything between two values
//! that were tried. So where that finds nothing, all the others are tried too, and no verdict claims more than the tries have shown.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use dataflow::Batches;
use exact::{Code, Error, Numeric, Result, Type, Value, Vector};
use futures::{StreamExt, stream};
use itertools::Itertools;
use language::{Axis, Field, Select, Ticks, WhatIf};
use statement::Rows;
use term_executor::Batch;

use super::points::{Point, shown};
use super::{Subject, collect, ticks};

/// Into how many stretches the survey cuts the range.
const STRETCHES: u64 = 32;
const HALVINGS_AHEAD: u32 = 5;
/// In a range of no more values, a nearer one is looked for also once the result has passed the target.
const SHORT_RANGE: u64 = 4096;
/// Bounds the memory of the results.
const TRIES_MAX: usize = 1 << 20;
const TRIES_AT_ONCE: usize = 8192;
/// A range is tried whole if, at the pace so far, that takes no longer.
const WHOLE_RANGE_TIME: Duration = Duration::from_secs(60);
/// For how long any other is tried.
const PART_OF_RANGE_TIME: Duration = Duration::from_secs(3);

pub(super) fn check_number(fields: &[Field]) -> Result<()> {
    match fields {
        [Field { ty, .. }] if ty.is_integer() || ty.is_numeric() || ty.is_float() => Ok(()),
        _ => Err(Error::new(Code::TYPE_MISMATCH, "each side of SO THAT must be a single number")
            .with_hint("For example: SO THAT (SELECT sum(revenue) FROM revenue) = 1000000")),
    }
}

pub(super) fn fields(input: impl Iterator<Item = Field>) -> Vec<Field> {
    let field = |name: &str, ty| Field::new(name, ty);
    let rest = [field("result", Type::Numeric), field("target", Type::Numeric), field("detail", Type::Text)];
    [field("verdict", Type::Text)].into_iter().chain(input).chain(rest).collect()
}

pub(super) async fn answer(subject: Subject, axis: &Axis, target: &Select, fields: &[Field]) -> Result<Batches> {
    let ticks =
        ticks(&mut subject.call.binder(&*subject.scope), &subject.scope, &subject.what_if, std::slice::from_ref(axis))?
            .remove(0);
    let baseline = subject.at_baseline(vec![target]).await?;
    let target = number(baseline.ask(&WhatIf::default(), target, vec![]).await?.batches, "target").await?;
    let last = u128::from(ticks.count - 1);
    let survey = (0..=STRETCHES).map(|part| (last * u128::from(part) / u128::from(STRETCHES)) as u64).dedup();
    let mut trials = Trials { subject, ticks: &ticks, ahead: Some(BTreeMap::new()) };
    let (survey, mut tried) = (survey.collect_vec(), Tried { results: BTreeMap::new(), target });
    trials.look_ahead(&survey).await?;
    tried.results = trials.results(survey).await?;
    trials.halve(&mut tried).await?;
    trials.try_the_rest(&mut tried).await?;
    trials.halve(&mut tried).await.or_else(|error| if is_of_one_value(&error) { Ok(()) } else { Err(error) })?;
    let (index, result) = tried.nearest();
    let (verdict, detail) = tried.verdict(&ticks);
    let [result, target] = [result, &tried.target].map(|number| Value::Numeric(number.clone()));
    let row = vec![Value::Text(verdict.into()), ticks.at(index).value, result, target, Value::Text(detail.into())];
    Ok(Rows::of_values(fields.to_vec(), &[row]).batches)
}

/// All that so many halvings could try, the next first.
fn midpoints(low: u64, high: u64, halvings: u32) -> Vec<u64> {
    if halvings == 0 || high - low < 2 {
        return vec![];
    }
    let middle = low.midpoint(high);
    [vec![middle], midpoints(low, middle, halvings - 1), midpoints(middle, high, halvings - 1)].concat()
}

fn is_of_one_value(error: &Error) -> bool {
    error.code == Code::UNDECLARED || error.code.is_about_data()
}

/// The places after the first in a range of so many, in ever finer steps.
fn coarse_to_fine(count: u64) -> impl Iterator<Item = u64> {
    (0..=count.ilog2()).rev().flat_map(move |power| (1 << power..count).step_by(1 << power).step_by(2))
}

/// Asks for results, by the input's place in its range.
struct Trials<'a> {
    subject: Subject,
    ticks: &'a Ticks,
    /// Answers that may not be wanted, and count as tried only if they are. None once they cannot be had together.
    ahead: Option<BTreeMap<u64, Batches>>,
}

impl Trials<'_> {
    fn points(&self, indexes: &[u64]) -> Vec<Point> {
        indexes.iter().map(|index| Point::at(vec![self.ticks.at(*index)])).collect()
    }

    /// Narrows the first stretch in which the result reaches the target down to two neighbours.
    async fn halve(&mut self, tried: &mut Tried) -> Result<()> {
        while let Some((low, high)) = tried.crossing().filter(|(low, high)| high - low > 1) {
            self.look_ahead(&midpoints(low, high, HALVINGS_AHEAD)).await?;
            tried.results.extend(self.results(vec![low.midpoint(high)]).await?);
        }
        Ok(())
    }

    /// Tries the other values until the target is reached, or they would take too long. One that has no result is passed over.
    async fn try_the_rest(&mut self, tried: &mut Tried) -> Result<()> {
        let (count, side) = (self.ticks.count, tried.nearest().1.compare(&tried.target));
        let settles = |own: Ordering| own.is_eq() || (own != side && count > SHORT_RANGE);
        if tried.results.values().any(|result| settles(result.compare(&tried.target))) {
            return Ok(());
        }
        let (mut rest, start, mut asked) = (coarse_to_fine(count).take(TRIES_MAX), Instant::now(), 0.0);
        loop {
            let untried = rest.by_ref().filter(|index| !tried.results.contains_key(index));
            let indexes = untried.take(TRIES_AT_ONCE.min(4 * tried.results.len())).collect_vec();
            if indexes.is_empty() {
                return Ok(());
            }
            let mut answers = self.subject.at_each(self.points(&indexes));
            for index in indexes {
                let rows = answers.next().await.expect("each point has an answer");
                match async { number(rows?, "result").await }.await {
                    Ok(result) => {
                        let own = result.compare(&tried.target);
                        tried.results.insert(index, result);
                        if settles(own) {
                            return Ok(());
                        }
                    }
                    Err(error) if is_of_one_value(&error) => {}
                    Err(error) => return Err(error),
                }
                asked += 1.0;
                let is_on_course = start.elapsed() <= WHOLE_RANGE_TIME.mul_f64(asked / count as f64);
                if start.elapsed() > PART_OF_RANGE_TIME && !(is_on_course && count <= TRIES_MAX as u64) {
                    return Ok(());
                }
            }
        }
    }

    /// Gets these answers in one pass, unless it has the first.
    async fn look_ahead(&mut self, indexes: &[u64]) -> Result<()> {
        if self.ahead.take_if(|ahead| !ahead.contains_key(&indexes[0])).is_none() {
            return Ok(());
        }
        // Few points would not be worth a plan, but for the terms that the first has left in the cache.
        let indexes = indexes.iter().copied().cycle().take(indexes.len().max(STRETCHES as usize)).collect_vec();
        let points = self.points(&indexes);
        let Some(together) = self.subject.together(&points).await? else { return Ok(()) };
        let mut all = vec![];
        for slice in together.slices() {
            let Some(answers) = together.at(slice).await? else { return Ok(()) };
            all.extend(answers);
        }
        self.ahead = Some(indexes.into_iter().zip(all).collect());
        Ok(())
    }

    async fn results(&mut self, indexes: Vec<u64>) -> Result<BTreeMap<u64, Numeric>> {
        let (points, mut results) = (self.points(&indexes), BTreeMap::new());
        let mut answers = match &mut self.ahead {
            Some(ahead) => {
                stream::iter(indexes.iter().filter_map(|index| ahead.remove(index)).map(Ok).collect_vec()).boxed()
            }
            None => self.subject.one_by_one(points.clone()),
        };
        for (index, point) in indexes.into_iter().zip(points) {
            let rows = answers.next().await.expect("each point has an answer")?;
            results.insert(index, number(rows, "result").await.map_err(|error| point.blame(error))?);
        }
        Ok(results)
    }
}

async fn number(rows: Batches, what: &str) -> Result<Numeric> {
    let exact = |Batch { rows, columns }| {
        Ok(Batch { rows, columns: columns.iter().map(|column| as_numeric(column, rows)).collect::<Result<_>>()? })
    };
    let rows = collect(rows.map(move |batch| exact(batch?)).boxed(), 2).await?;
    if rows.len() > 1 {
        return Err(Error::new(Code::CARDINALITY, format!("the {what} has more than one row")));
    }
    rows.first().and_then(|row| row[0].to_numeric()).ok_or_else(|| {
        Error::new(Code::new(b"22004"), format!("the {what} is NULL")).with_hint("Say what that means: coalesce(…, 0).")
    })
}

/// A cast keeps 6 digits of a `real` and 15 of a `double precision`. Those 15 drop the noise of a sum, and serve while they reach the units.
fn as_numeric(column: &Vector, rows: usize) -> Result<Vector> {
    let is_large = |row| matches!(column.value(row), Value::Float(bits) if f64::from_bits(bits).abs() >= 1e15);
    match column.ty == Type::Float4 || (0..rows).any(is_large) {
        true => column.cast(Type::Text)?.cast(Type::Numeric),
        false => column.cast(Type::Numeric),
    }
}

struct Tried {
    /// By the input's place in its range.
    results: BTreeMap<u64, Numeric>,
    target: Numeric,
}

impl Tried {
    /// The first two values next to each other between which the result reaches the target.
    fn crossing(&self) -> Option<(u64, u64)> {
        let sides = self.results.iter().map(|(index, result)| (*index, result.compare(&self.target)));
        sides.tuple_windows().find(|((_, a), (_, b))| a.is_ne() && a != b).map(|((low, _), (high, _))| (low, high))
    }

    /// Of several that are equally near, one beside the crossing, or else the least value.
    fn nearest(&self) -> (u64, &Numeric) {
        let distance = |result: &Numeric| match result.plus(&self.target.negated()) {
            below if result.compare(&self.target).is_lt() => below.negated(),
            above => above,
        };
        let beside = self.crossing().into_iter().flat_map(|(low, high)| self.results.range(low..=high));
        let nearest = beside.chain(&self.results).min_by(|(_, a), (_, b)| distance(a).compare(&distance(b)));
        nearest.map(|(index, result)| (*index, result)).expect("a range has a value")
    }

    /// A value after which the result moves one way, having last moved the other.
    fn turn(&self) -> Option<u64> {
        let moves = self.results.iter().tuple_windows().map(|((index, a), (_, b))| (*index, a.compare(b)));
        let mut moves = moves.filter(|(_, order)| *order != Ordering::Equal).tuple_windows();
        moves.find(|((_, before), (_, after))| before != after).map(|(_, (index, _))| index)
    }

    fn verdict(&self, ticks: &Ticks) -> (&'static str, String) {
        let tried = format!("{} of {} values were tried", self.results.len(), ticks.count);
        if let Some(turn) = self.turn() {
            (
                "not_monotone",
                format!(
                    "The result turns near {}, so this is only the nearest found: {tried}.",
                    shown(&ticks.at(turn))
                ),
            )
        } else if self.nearest().1.compare(&self.target).is_eq() {
            ("exact", format!("The result equals the target; {tried}."))
        } else if let Some((low, high)) = self.crossing().filter(|(low, high)| high - low == 1) {
            (
                "nearest",
                format!(
                    "The result passes the target between {} and {}; {tried}.",
                    shown(&ticks.at(low)),
                    shown(&ticks.at(high))
                ),
            )
        } else if (self.results.len() as u64) < ticks.count {
            ("not_found", format!("No value that was tried meets the target, but another may: {tried}."))
        } else {
            ("unreachable", format!("The result stays on one side of the target; {tried}."))
        }
    }
}
