//! `SEEK`: the value of one input that brings a result nearest to a target.
//!
//! A range may have millions of values, so it is surveyed at evenly spaced ones, and then the stretch in which the result
//! passes the target is halved until its ends are neighbours. That finds the nearest value only if the result is
//! monotone, which trying cannot prove; but whenever the values tried disprove it, the verdict says so.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use dataflow::Batches;
use exact::{Code, Error, Numeric, Result, Type, Value};
use futures::{StreamExt, stream};
use itertools::Itertools;
use language::{Axis, Field, Select, Ticks, WhatIf};
use statement::Rows;

use super::points::{Point, shown};
use super::{Subject, collect, ticks};

/// Into how many stretches the survey cuts the range.
const STRETCHES: u64 = 32;
const HALVINGS_AHEAD: u32 = 5;

pub(super) fn check_number(fields: &[Field]) -> Result<()> {
    match fields {
        [Field { ty, .. }] if ty.is_integer() || ty.is_numeric() => Ok(()),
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
    while let Some((low, high)) = tried.crossing().filter(|(low, high)| high - low > 1) {
        trials.look_ahead(&midpoints(low, high, HALVINGS_AHEAD)).await?;
        tried.results.extend(trials.results(vec![low.midpoint(high)]).await?);
    }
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
    let rows = collect(rows, 2).await?;
    if rows.len() > 1 {
        return Err(Error::new(Code::CARDINALITY, format!("the {what} has more than one row")));
    }
    rows.first().and_then(|row| row[0].to_numeric()).ok_or_else(|| {
        Error::new(Code::new(b"22004"), format!("the {what} is NULL")).with_hint("Say what that means: coalesce(…, 0).")
    })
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
        } else if let Some((low, high)) = self.crossing() {
            (
                "nearest",
                format!(
                    "The result passes the target between {} and {}; {tried}.",
                    shown(&ticks.at(low)),
                    shown(&ticks.at(high))
                ),
            )
        } else {
            ("unreachable", format!("The result stays on one side of the target; {tried}."))
        }
    }
}
