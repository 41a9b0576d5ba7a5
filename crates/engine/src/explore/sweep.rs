//! `SWEEP`: the rows at each point of a grid, behind the point's coordinates. The last axis moves fastest.

use exact::{Code, Error, Result, Vector};
use futures::{StreamExt, TryStreamExt, stream};
use language::{Axis, Coordinate, Ticks};

use super::{QUESTIONS_AT_ONCE, Subject, blame, ticks};
use crate::{Batch, Batches};

const POINTS_MAX: u64 = 100_000;

pub(super) fn answer(subject: Subject, axes: &[Axis]) -> Result<Batches> {
    let axes = ticks(&subject.scope, &subject.what_if, axes)?;
    let count = axes.iter().fold(1, |count: u64, ticks| count.saturating_mul(ticks.count));
    if count > POINTS_MAX {
        return Err(Error::new(Code::LIMIT_EXCEEDED, format!("a sweep can have {POINTS_MAX} points, not {count}"))
            .with_hint("Give a larger STEP, or SEEK the value that you are after."));
    }
    let points = stream::iter(0..count).map(move |index| rows_at(subject.clone(), point(&axes, index)));
    Ok(points.buffered(QUESTIONS_AT_ONCE).try_flatten().boxed())
}

fn point(axes: &[Ticks], mut index: u64) -> Vec<Coordinate> {
    let mut point = vec![];
    for ticks in axes.iter().rev() {
        point.insert(0, ticks.at(index % ticks.count));
        index /= ticks.count;
    }
    point
}

async fn rows_at(subject: Subject, point: Vec<Coordinate>) -> Result<Batches> {
    let blame = blame(&point);
    let rows = subject.ask(&subject.what_if, &subject.select, point.clone()).await.map_err(&blame)?;
    let placed = move |Batch { rows, columns }| {
        let coordinates = point.iter().map(|Coordinate { value, ty, .. }| Vector::constant(value.clone(), *ty, rows));
        Batch { rows, columns: coordinates.chain(columns).collect() }
    };
    Ok(rows.batches.map_ok(placed).map_err(blame).boxed())
}
