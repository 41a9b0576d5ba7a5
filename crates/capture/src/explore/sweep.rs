//! `SWEEP`: the rows at each point of a grid, behind the point's coordinates. The last axis moves fastest.

use dataflow::Batches;
use exact::{Code, Dates, Error, Result, Type, Vector, ZoneRules};
use futures::{StreamExt, TryStreamExt, stream};
use language::{Axis, Coordinate, Field, Ticks, WhatIf};
use term_executor::Batch;

use super::points::Point;
use super::{Subject, collect, ticks};

const POINTS_MAX: u64 = 100_000;
/// The columns of one query count as one.
const AXES_MAX: usize = 8;
/// Of all inputs at all points.
const VALUES_MAX: u64 = 2_000_000;

/// Absent if there is no point.
pub(super) async fn answer(mut subject: Subject, axes: &[Axis], fields: &[Field]) -> Result<Option<Batches>> {
    let baseline = subject.at_baseline(axes.iter().filter_map(|axis| Some(axis.query()?.0)).collect()).await?;
    let (axes, zones) = ZoneRules::consulted_during(with_values(&baseline, axes)).await;
    let axes = axes?;
    subject.call.zones_of_values = zones.with(&subject.call.zones_of_values);
    let count @ 1.. = count_points(&axes)? else { return Ok(None) };
    for Ticks { name, .. } in axes.iter().filter(|ticks| ticks.mixes_integers_and_fractions()) {
        subject.call.notice(format!(
            "${name} is an integer at some points, where dividing it by an integer drops the fraction; \
             to keep it, write those values with a decimal point"
        ));
    }
    let answers = subject.at_each((0..count).map(|index| Point::at(point(&axes, index))).collect());
    let types: Vec<_> = fields.iter().map(|field| field.ty).collect();
    let dates = subject.call.dates;
    let rows = answers.zip(stream::iter(0..count)).map(move |(batches, index)| {
        let (point, types) = (point(&axes, index), types.clone());
        batches.map(|batches| batches.map(move |batch| behind(&point, batch?, &types, dates)))
    });
    Ok(Some(rows.try_flatten().boxed()))
}

/// Runs the axes' queries, which read the baseline.
async fn with_values(subject: &Subject, axes: &[Axis]) -> Result<Vec<Ticks>> {
    let mut all = ticks(&mut subject.call.binder(&*subject.scope), &subject.scope, &subject.what_if, axes)?;
    let mut rows = vec![];
    for (axis, ticks) in axes.iter().zip(&mut all) {
        let Some((query, place)) = axis.query() else { continue };
        if place == 0 {
            let batches = subject.ask(&WhatIf::default(), query, vec![]).await?.batches;
            rows = collect(batches, POINTS_MAX as usize + 1).await?;
        }
        if rows.len() as u64 > POINTS_MAX {
            let message = format!("a sweep can have {POINTS_MAX} points, and the query for ${} has more", ticks.name);
            return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("Sweep a part of its rows at a time."));
        }
        *ticks = axis.ticks_of_column(ticks.ty, Some(rows.iter().map(|row| row[place].clone()).collect()));
    }
    Ok(all)
}

/// How many points the grid has, if it is within the limits.
pub(super) fn count_points(inputs: &[Ticks]) -> Result<u64> {
    let axes = inputs.iter().filter(|ticks| !ticks.is_tied);
    if axes.clone().count() > AXES_MAX {
        return Err(Error::new(Code::LIMIT_EXCEEDED, format!("a sweep can have {AXES_MAX} inputs"))
            .with_hint("Those that one query gives count as one: ($a, $b, …) IN (VALUES …)"));
    }
    let count = axes.fold(1, |count: u64, ticks| count.saturating_mul(ticks.count));
    let most = POINTS_MAX.min(VALUES_MAX / inputs.len() as u64);
    if count > most {
        return Err(Error::new(Code::LIMIT_EXCEEDED, format!("a sweep can have {most} points, not {count}"))
            .with_hint("Give a larger STEP, or SEEK the value that you are after."));
    }
    Ok(count)
}

fn point(axes: &[Ticks], mut index: u64) -> Vec<Coordinate> {
    governor::checkpoint();
    let mut point = vec![];
    for ticks in axes.iter().rev() {
        point.push(ticks.at(index % ticks.count));
        index /= if ticks.is_tied { 1 } else { ticks.count };
    }
    point.reverse();
    point
}

fn behind(point: &[Coordinate], Batch { rows, columns }: Batch, types: &[Type], dates: Dates) -> Result<Batch> {
    let coordinates =
        point.iter().map(|it| (Vector::constant(it.value.clone(), it.ty, rows), it.dates.unwrap_or(dates)));
    let columns = coordinates.chain(columns.into_iter().map(|column| (column, dates))).zip(types);
    let columns = columns.map(|((values, dates), ty)| dates.convert_all(&values, *ty));
    Ok(Batch { rows, columns: columns.collect::<Result<_>>()? })
}
