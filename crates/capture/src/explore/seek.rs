//! `SEEK`: the value of one input that brings a result nearest to a target.
//!
//! A range may have millions of values, so it is surveyed at evenly spaced ones, and then the stretch in which the result
//! passes the target is halved until its ends are neighbours. That finds the nearest value only if the result is
//! monotone, which trying cannot prove; but whenever the values tried disprove it, the verdict says so.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use dataflow::Batches;
use exact::{Code, Error, Numeric, Result, Type, Value};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use language::{Axis, Field, Select, Ticks, WhatIf};
use statement::Rows;

use super::{QUESTIONS_AT_ONCE, Subject, blame, collect, shown, ticks};

/// Into how many stretches the survey cuts the range.
const STRETCHES: u64 = 32;

pub(super) fn check_number(fields: &[Field]) -> Result<()> {
    match fields {
        [Field { ty, .. }] if ty.is_integer() || ty.is_numeric() => Ok(()),
        _ => Err(Error::new(Code::TYPE_MISMATCH, "each side of SO THAT must be a single number")
            .with_hint("For example: SO THAT (SELECT sum(revenue) FROM revenue) = 1000000")),
    }
}

pub(super) fn fields(input: impl Iterator<Item = Field>) -> Vec<Field> {
    let field = |name: &str, ty| Field { name: name.to_owned(), ty };
    let rest = [field("result", Type::Numeric), field("target", Type::Numeric), field("detail", Type::Text)];
    [field("verdict", Type::Text)].into_iter().chain(input).chain(rest).collect()
}

pub(super) async fn answer(subject: Subject, axis: &Axis, target: &Select, fields: &[Field]) -> Result<Batches> {
    let ticks = ticks(&subject.scope, &subject.what_if, std::slice::from_ref(axis))?.remove(0);
    let target = number(subject.ask(&WhatIf::default(), target, vec![]).await?, "target").await?;
    let last = u128::from(ticks.count - 1);
    let survey = (0..=STRETCHES).map(|part| (last * u128::from(part) / u128::from(STRETCHES)) as u64).dedup();
    let survey: Vec<_> = survey.map(|index| result_at(&subject, &ticks, index)).collect();
    let mut tried = Tried { results: stream::iter(survey).buffered(QUESTIONS_AT_ONCE).try_collect().await?, target };
    while let Some((low, high)) = tried.crossing().filter(|(low, high)| high - low > 1) {
        tried.results.extend([result_at(&subject, &ticks, low + (high - low) / 2).await?]);
    }
    let (index, result) = tried.nearest();
    let (verdict, detail) = tried.verdict(&ticks);
    let [result, target] = [result, &tried.target].map(|number| Value::Numeric(number.clone()));
    let row = vec![Value::Text(verdict.into()), ticks.at(index).value, result, target, Value::Text(detail.into())];
    Ok(Rows::of_values(fields.to_vec(), &[row]).batches)
}

async fn result_at(subject: &Subject, ticks: &Ticks, index: u64) -> Result<(u64, Numeric)> {
    let point = vec![ticks.at(index)];
    let blame = blame(&point);
    let rows = subject.ask(&subject.what_if, &subject.select, point).await.map_err(&blame)?;
    Ok((index, number(rows, "result").await.map_err(blame)?))
}

async fn number(rows: Rows, what: &str) -> Result<Numeric> {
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

    /// Of several that are equally near, the least value.
    fn nearest(&self) -> (u64, &Numeric) {
        let distance = |result: &Numeric| match result.plus(&self.target.negated()) {
            below if result.compare(&self.target).is_lt() => below.negated(),
            above => above,
        };
        let nearest = self.results.iter().min_by(|(_, a), (_, b)| distance(a).compare(&distance(b)));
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
