//! The scenarios under which a `SELECT` is asked, and its rows under each.

use dataflow::{Batches, Priority};
use exact::{Code, Error, Result};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use language::Coordinate;

use super::{Subject, together};

/// How many of a statement's questions are under way at a time. Other clients' questions queue among them.
const QUESTIONS_AT_ONCE: usize = 8;

/// One of the scenarios.
#[derive(Clone, Default)]
pub(super) struct Point {
    pub inputs: Vec<Coordinate>,
    /// The places of the statements that it lacks.
    pub left_out: Vec<usize>,
}

/// The rows at each of some points, in their order.
pub(super) type Answers = BoxStream<'static, Result<Batches>>;

impl Point {
    pub fn at(inputs: Vec<Coordinate>) -> Point {
        Point { inputs, left_out: vec![] }
    }

    pub fn without(statements: impl IntoIterator<Item = usize>) -> Point {
        Point { inputs: vec![], left_out: statements.into_iter().collect() }
    }

    /// Says at which values an error arose.
    pub fn blame(&self, error: Error) -> Error {
        if self.inputs.is_empty() {
            error
        } else {
            blame(error, &format!("at {}", self.inputs.iter().map(shown).join(", ")))
        }
    }
}

impl Subject {
    pub(super) fn at_each(&self, points: Vec<Point>) -> Answers {
        let mut families: Vec<(bool, Vec<Point>)> = vec![];
        for alike in points.chunk_by(|a, b| self.are_alike(a, b)) {
            match (families.last_mut(), alike.len() >= together::POINTS_MIN) {
                (Some((false, others)), false) => others.extend_from_slice(alike),
                (_, are_many) => families.push((are_many, alike.to_vec())),
            }
        }
        let subject = self.clone();
        let answers = stream::iter(families).then(move |(are_many, points)| {
            let subject = subject.clone();
            async move {
                let together = if are_many { subject.together(&points).await? } else { None };
                Result::<_>::Ok(match together {
                    Some(together) => together.answers(subject, points),
                    None => subject.one_by_one(points),
                })
            }
        });
        answers.try_flatten().boxed()
    }

    /// Whether they differ only in what can be left open.
    pub(super) fn are_alike(&self, a: &Point, b: &Point) -> bool {
        let is_insert = |place: &&usize| self.what_if.steps()[**place].is_insert();
        a.inputs.iter().zip(&b.inputs).all(|(a, b)| (a.ty, a.reading) == (b.ty, b.reading))
            && a.left_out.iter().filter(is_insert).eq(b.left_out.iter().filter(is_insert))
    }

    /// Each point is a job of its own. A mere future would stand still while an earlier point's rows are read, and might
    /// hold the permit that those rows wait for.
    pub(super) fn one_by_one(&self, points: Vec<Point>) -> Answers {
        let subject = self.clone();
        let jobs = stream::iter(points).map(move |point| {
            subject.call.dataflow.node.pools.of(Priority::Interactive).spawn(subject.clone().at(point))
        });
        jobs.buffered(QUESTIONS_AT_ONCE).boxed()
    }

    pub(super) async fn at(self, point: Point) -> Result<Batches> {
        let what_if = self.what_if.only(|place| !point.left_out.contains(&place));
        let rows = self.ask(&what_if, &self.select, point.inputs.clone()).await.map_err(|error| point.blame(error))?;
        Ok(rows.batches.map_err(move |error| point.blame(error)).boxed())
    }
}

/// Adds where an error arose, if it is one that another scenario might not have.
pub(super) fn blame(error: Error, place: &str) -> Error {
    match error.code == Code::UNDECLARED || error.code.is_about_data() {
        true => Error { message: format!("{}, {place}", error.message), ..error },
        false => error,
    }
}

pub(super) fn shown(Coordinate { name, value, ty, .. }: &Coordinate) -> String {
    format!("${name} = {}", value.to_text(*ty).as_deref().unwrap_or("NULL"))
}
