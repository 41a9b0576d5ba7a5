//! A family's answers, all from one plan (see [`provenance::Joint`]).
//!
//! It gives no error about data of its own. At any such error, and at any doubt, the points are asked one by one.

use std::ops::Range;
use std::sync::Arc;

use algebra::{Goal, Source};
use dataflow::{Batches, Dataflow, Input, Inputs, Priority};
use exact::{Error, Result, Value};
use fallback::Fallback;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use provenance::{Joint, Points, Rows, Want};
use term_executor::Batch;

use super::Subject;
use super::keeper::{Keeper, gather};
use super::points::{Answers, Point};
use crate::levels::{self, Wanted};
use crate::stored::rows_of;

/// Fewer points are as quick one by one.
pub(super) const POINTS_MIN: usize = 8;
/// How many slices of the points are under way at a time.
const SLICES_AT_ONCE: usize = 4;

pub(super) struct Together {
    dataflow: Dataflow,
    joint: Joint,
    inputs: Inputs,
    points: Points,
    /// The making of its level, until some points have been answered.
    wanted: Mutex<Option<Wanted>>,
}

impl Subject {
    /// The plan for the points, unless they have to be asked one by one. Its inputs have the types of the first.
    pub(super) async fn together(&self, points: &[Point]) -> Result<Option<Together>> {
        let settings = &self.call.settings;
        if !settings.fast_paths()
            || settings.counts_changes()
            || !points.iter().all(|point| self.are_alike(&points[0], point))
        {
            return Ok(None);
        }
        self.plan(points).boxed().await.or_else(unless_final)
    }

    async fn plan(&self, points: &[Point]) -> Result<Option<Together>> {
        let Some(family) = self.family(points).await? else { return Ok(None) };
        let (call, dataflow) = (&self.call, &self.call.dataflow);
        let (admission, mut outcomes) =
            (family.capture.admission(call, &family.found.entry, &family.scenario).await?, vec![]);
        for validation in Vec::from_iter(admission.validations()) {
            let Some(plan) = family.points.validation(validation) else { return Ok(None) };
            let variables = family.capture.variables.inputs(family.found, plan.sources());
            let inputs = with_points(dataflow, variables, &family.points, 0..points.len())?;
            let row = rows_of(&gather(dataflow, (plan, inputs), Goal::Answer, 1).await?, &validation.columns());
            outcomes.push(row.columns.iter().map(|column| column.value(0)).collect());
        }
        let valuation = admission.conclude(&outcomes)?;
        self.check_constraints(&family, points).boxed().await?;

        let mut levels = levels::for_scenario(call, family.found, family.capture, &valuation, true).await;
        let wanted = Mutex::new(levels.wanted(Want::default()));
        let mut keeper = Keeper::new(self, &family, &levels)?;
        let planning = levels.polynomials().joint(&valuation, &family.points, call.settings.thresholds(), &mut keeper);
        let Some(joint) = planning.await? else { return Ok(None) };
        metrics::counter!("whatif_sweeps_in_one_plan_total").increment(1);
        metrics::counter!("whatif_sweeps_by_outcomes_total").increment(joint.picks.into());
        let inputs = keeper.inputs(&joint.plan);
        Ok(Some(Together { dataflow: dataflow.clone(), joint, inputs, points: family.points.clone(), wanted }))
    }
}

/// Passes on an error that the points would meet too, after as long a wait.
fn unless_final<T>(error: Error) -> Result<Option<T>> {
    if Fallback::PointByPoint.follows(&error) { Ok(None) } else { Err(error) }
}

fn with_points(dataflow: &Dataflow, mut inputs: Inputs, points: &Points, slice: Range<usize>) -> Result<Inputs> {
    let columns = points.rows.columns.iter().map(|column| column.slice(slice.start, slice.len())).collect();
    let mut held = dataflow.node.transit.hold();
    held.push(Batch { rows: slice.len(), columns })?;
    inputs.insert(Source::points(), Input::Rows(Arc::new(held)));
    Ok(inputs)
}

impl Together {
    pub fn slices(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let count = self.points.rows.count;
        let size = count.div_ceil(count.div_ceil(self.joint.at_once));
        (0..count).step_by(size).map(move |first| first..count.min(first + size))
    }

    pub fn answers(self, subject: Subject, points: Vec<Point>) -> Answers {
        let together = Arc::new(self);
        let jobs = stream::iter(together.slices()).map(move |slice| {
            let own = together.clone();
            together
                .dataflow
                .node
                .pools
                .of(Priority::Scan)
                .spawn(async move { Ok((own.at(slice.clone()).await?, slice)) })
        });
        let slices = jobs.buffered(SLICES_AT_ONCE).map_ok(move |(answers, slice)| match answers {
            Some(answers) => stream::iter(answers).map(Ok).boxed(),
            None => subject.one_by_one(points[slice].to_vec()),
        });
        slices.try_flatten().boxed()
    }

    /// The rows at each of these points, unless they have to be asked one by one.
    pub async fn at(&self, slice: Range<usize>) -> Result<Option<Vec<Batches>>> {
        self.run(slice).await.map(Some).or_else(unless_final)
    }

    async fn run(&self, slice: Range<usize>) -> Result<Vec<Batches>> {
        let inputs = with_points(&self.dataflow, self.inputs.clone(), &self.points, slice.clone())?;
        let held = Arc::new(gather(&self.dataflow, (self.joint.plan.clone(), inputs), Goal::Answer, u64::MAX).await?);
        self.wanted.lock().take().into_iter().for_each(Wanted::begin);
        let Rows { count, columns } = rows_of(&held, &self.joint.plan.columns());
        let (all, mut start) = (Vec::from_iter(0..count), 0);
        let of_point = |number: usize| {
            let rows = all[start..].partition_point(|row| columns[0].value(*row) == Value::Int(number as i64));
            let batch = Batch { rows, columns: columns[1..].iter().map(|column| column.slice(start, rows)).collect() };
            let held = held.clone();
            start += rows;
            stream::iter([Ok(batch)]).inspect(move |_| _ = &held).boxed()
        };
        Ok(slice.map(of_point).collect())
    }
}
