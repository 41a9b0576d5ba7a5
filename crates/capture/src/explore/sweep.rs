//! `SWEEP`: the rows at each point of a grid, behind the point's coordinates. The last axis moves fastest.

use dataflow::{Batches, Priority};
use exact::{Code, Error, Result, Type, Vector};
use futures::{StreamExt, TryStreamExt, stream};
use language::{Axis, Coordinate, Field, Ticks};
use term_executor::Batch;

use super::{QUESTIONS_AT_ONCE, Subject, blame, ticks, together};

const POINTS_MAX: u64 = 100_000;
const AXES_MAX: usize = 8;

pub(super) async fn answer(subject: Subject, axes: &[Axis], fields: &[Field]) -> Result<Batches> {
    let axes = ticks(&subject.scope, &subject.what_if, axes)?;
    let count = count_points(&axes)?;
    for Ticks { name, .. } in axes.iter().filter(|ticks| ticks.mixes_integers_and_fractions()) {
        subject.call.notice(format!(
            "${name} is an integer at some points, where dividing it by an integer drops the fraction; \
             to keep it, write those values with a decimal point"
        ));
    }
    let points: Vec<_> = (0..count).map(|index| point(&axes, index)).collect();
    if let Some(batches) = together::answer(&subject, &points, fields).await? {
        metrics::counter!("whatif_sweeps_in_one_plan_total").increment(1);
        return Ok(stream::iter(batches).map(Ok).boxed());
    }
    let column_types: Vec<_> = fields.iter().map(|field| field.ty).collect();
    // Each point is a job of its own. A mere future would stand still while an earlier point's rows are read, and might
    // hold the permit that those rows wait for.
    let points = stream::iter(points).map(move |point| {
        let pool = subject.call.dataflow.node.pools.of(Priority::Interactive);
        pool.spawn(rows_at(subject.clone(), point, column_types.clone()))
    });
    Ok(points.buffered(QUESTIONS_AT_ONCE).try_flatten().boxed())
}

/// How many points the grid has, if it is within the limits.
pub(super) fn count_points(axes: &[Ticks]) -> Result<u64> {
    if axes.len() > AXES_MAX {
        return Err(Error::new(Code::LIMIT_EXCEEDED, format!("a sweep can have {AXES_MAX} inputs")));
    }
    let count = axes.iter().fold(1, |count: u64, ticks| count.saturating_mul(ticks.count));
    if count > POINTS_MAX {
        return Err(Error::new(Code::LIMIT_EXCEEDED, format!("a sweep can have {POINTS_MAX} points, not {count}"))
            .with_hint("Give a larger STEP, or SEEK the value that you are after."));
    }
    Ok(count)
}

fn point(axes: &[Ticks], mut index: u64) -> Vec<Coordinate> {
    let mut point = vec![];
    for ticks in axes.iter().rev() {
        point.insert(0, ticks.at(index % ticks.count));
        index /= ticks.count;
    }
    point
}

async fn rows_at(subject: Subject, point: Vec<Coordinate>, column_types: Vec<Type>) -> Result<Batches> {
    let blame = blame(&point);
    let rows = subject.ask(&subject.what_if, &subject.select, point.clone()).await.map_err(&blame)?;
    let placed = move |Batch { rows, columns }| {
        let coordinates = point.iter().map(|Coordinate { value, ty, .. }| Vector::constant(value.clone(), *ty, rows));
        let columns = coordinates.chain(columns).zip(&column_types).map(|(values, ty)| values.cast(*ty));
        Ok(Batch { rows, columns: columns.collect::<Result<_>>()? })
    };
    Ok(rows.batches.map(move |batch| placed(batch?)).map_err(blame).boxed())
}
