//! `SWEEP`: the rows at each point of a grid, behind the point's coordinates. The last axis moves fastest.

use exact::{Code, Error, Result, Vector};
use futures::{StreamExt, TryStreamExt, stream};
use language::{Axis, Coordinate, Field, Ticks};

use super::{QUESTIONS_AT_ONCE, Subject, blame, ticks, together};
use crate::{Batch, Batches};

const POINTS_MAX: u64 = 100_000;
const AXES_MAX: usize = 8;

pub(super) async fn answer(subject: Subject, axes: &[Axis], fields: &[Field]) -> Result<Batches> {
    if axes.len() > AXES_MAX {
        return Err(Error::new(Code::LIMIT_EXCEEDED, format!("a sweep can have {AXES_MAX} inputs")));
    }
    let axes = ticks(&subject.scope, &subject.what_if, axes)?;
    let count = axes.iter().fold(1, |count: u64, ticks| count.saturating_mul(ticks.count));
    if count > POINTS_MAX {
        return Err(Error::new(Code::LIMIT_EXCEEDED, format!("a sweep can have {POINTS_MAX} points, not {count}"))
            .with_hint("Give a larger STEP, or SEEK the value that you are after."));
    }
    let points: Vec<_> = (0..count).map(|index| point(&axes, index)).collect();
    if let Some(batches) = together::answer(&subject, &points, fields).await? {
        metrics::counter!("whatif_sweeps_in_one_plan_total").increment(1);
        return Ok(stream::iter(batches).map(Ok).boxed());
    }
    let points = stream::iter(points).map(move |point| rows_at(subject.clone(), point));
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
