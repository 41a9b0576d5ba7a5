//! A sweep's points, all in one plan.
//!
//! The inputs are bound as parameters that stay open, and the question is cut once more (see [`provenance::Specialised`]). All
//! that they do not touch, the `SELECT`'s own sums included, is done once. If few terms are left, as 200 are of the total
//! of Larkspur's revenue under a price cut, the rest is done for many points at once (see [`super::lift`]).
//!
//! It is a shortcut, and gives no errors of its own: at any doubt the points are asked one by one. Nor may it hide
//! any. The cut drops rows and keys early, so a plan in which those could still fail is not cut.

use std::sync::Arc;

use algebra::{Fresh, Plan, Source};
use dataflow::{Executor, Input, Inputs, statistics};
use exact::{Code, Expr, Result, Type, Value};
use futures::TryStreamExt;
use language::{Coordinate, Declaration, Domain, Field, Parameter};
use provenance::{Admission, Line};
use tables::Found;
use term_executor::Batch;

use super::Subject;
use super::lift::Lifter;
use super::roll_up::roll_up;
use crate::ask;
use crate::levels::{self, Levels};
use crate::stored::Capture;

/// With fewer points, or more terms, asking one by one is as quick.
const POINTS_MIN: usize = 8;
const TERMS_MAX: u64 = 4096;
/// Points are taken some at a time, so that their pairs with the terms stay few enough for the term executor.
const PAIRS_AT_ONCE: u64 = 1 << 17;
/// Other connections share the thread on which the statement is bound at each point.
const POINTS_BOUND_AT_ONCE: usize = 64;
/// The most pairs of a point and a variable.
const PAIRS_MAX: u64 = 16_000_000;

/// The whole answer, which has these `fields`; or nothing, if the points have to be asked one by one.
pub(super) async fn answer(
    subject: &Subject,
    points: &[Vec<Coordinate>],
    fields: &[Field],
) -> Result<Option<Vec<Batch>>> {
    let scope = &subject.scope;
    let is_alone = scope.stored.len() == 1
        && scope.views.is_empty()
        && scope.answers.is_empty()
        && scope.renamed.is_empty()
        && scope.references.is_empty();
    let Some((name, found, capture)) =
        Capture::among(scope, &subject.select.relations())?.into_iter().next().filter(|_| is_alone)
    else {
        return Ok(None);
    };
    let has_column_types =
        |point: &Vec<Coordinate>| point.iter().zip(fields).all(|(input, field)| input.ty == field.ty);
    let settings = &subject.call.settings;
    if points.len() < POINTS_MIN
        || !points.iter().all(has_column_types)
        || !settings.fast_paths()
        || settings.counts_changes()
    {
        return Ok(None);
    }
    match (Together { subject, found, capture, points }).answer(Source::Named(name.clone()), fields).await {
        Err(error) if error.code.may_depend_on_rows() => Ok(None),
        Err(error) if [Code::UNDECLARED, Code::OUT_OF_MEMORY].contains(&error.code) => Ok(None),
        answer => answer,
    }
}

struct Together<'a> {
    subject: &'a Subject,
    found: &'a Found,
    capture: &'a Capture,
    points: &'a [Vec<Coordinate>],
}

impl Together<'_> {
    async fn answer(&self, source: Source, fields: &[Field]) -> Result<Option<Vec<Batch>>> {
        let Together { subject: Subject { call, scope, what_if, select, .. }, capture, .. } = self;
        // If this fails, the points are asked one by one, which reports it.
        what_if.check_parameters(&[&capture.declaration])?;
        let (query, scenario) = {
            let mut binder = call.binder(&**scope);
            binder.move_to(self.points[0].clone());
            binder.leave_open(self.first_parameter());
            // The same text has been bound with values, so an error means that some place needs one.
            let (Ok(query), Ok(scenario)) = (binder.query(select), binder.scenario(what_if, &capture.declaration))
            else {
                return Ok(None);
            };
            (query, scenario)
        };
        let admission = capture.admission(call, &self.found.entry, &scenario).await?;
        if !fields.ends_with(&query.fields) || !self.is_admitted(&admission).await? {
            return Ok(None);
        }
        let levels = levels::for_scenario(call, self.found, capture, admission.presumed(), false).await;
        let route = levels.polynomials().plain(admission.presumed())?;
        let over = |rows: &Plan| {
            let mut plan = query.plan.clone();
            ask::splice(&mut plan, &source, rows, &mut Fresh::after([&query.plan])).map(|()| plan)
        };
        // The residual has none of the scenario's statements, whose errors the trials have shown.
        if can_fail_midway(&algebra::prune(over(levels.polynomials().residual(route.level))?)) {
            return Ok(None);
        }

        let plan = roll_up(over(&route.plan)?);
        let open = (0..self.points[0].len()).map(|axis| Line::Parameter(self.first_parameter() + axis)).collect();
        let specialised = levels.polynomials().specialise(plan, &self.declaration(), &open, false)?;
        let Some(terms) = self.gather(&levels, specialised.terms).await? else { return Ok(None) };
        let Some(plan) = self.lifter(&specialised.residual).by_point(specialised.residual) else { return Ok(None) };
        if !self.binds_at_every_point().await {
            return Ok(None);
        }
        let at_once = PAIRS_AT_ONCE / rows_of(&terms).max(1);
        let mut answer = call.dataflow.node.transit.hold();
        for points in self.points.chunks(at_once as usize) {
            let Some(batches) = self.run(plan.clone(), terms.clone(), points).await? else { return Ok(None) };
            batches.into_iter().try_for_each(|batch| answer.push(batch))?;
        }
        Ok(Some(answer.batches().to_vec()))
    }

    /// A constant such as `1 / $x` fails as its statement is bound, even if no row comes to need it.
    async fn binds_at_every_point(&self) -> bool {
        let Subject { call, scope, what_if, select, .. } = self.subject;
        let is_in_select = self.points[0].iter().any(|input| select.reads_input(&input.name));
        let binds = |point: &Vec<Coordinate>| {
            governor::checkpoint();
            let mut binder = call.binder(&**scope);
            binder.move_to(point.clone());
            binder.scenario(what_if, &self.capture.declaration).is_ok()
                && (!is_in_select || binder.query(select).is_ok())
        };
        for points in self.points.chunks(POINTS_BOUND_AT_ONCE) {
            if !points.iter().all(binds) {
                return false;
            }
            tokio::task::yield_now().await;
        }
        true
    }

    async fn is_admitted(&self, admission: &Admission<'_>) -> Result<bool> {
        let mut outcomes = vec![];
        for trial in admission.validations() {
            let Some(plan) = self.lifter(trial).over_all_points(trial.clone()) else { return Ok(false) };
            let variables = self.capture.variables.inputs(self.found, trial.sources());
            let Some(batches) = self.run(plan, variables, self.points).await? else { return Ok(false) };
            let row = batches.iter().find(|batch| batch.rows > 0).expect("an aggregate without keys has a row");
            outcomes.push(row.columns.iter().map(|column| column.value(0)).collect());
        }
        Ok(admission.conclude(&outcomes)? == *admission.presumed())
    }

    /// The rows of the term queries, unless there are too many.
    async fn gather(&self, levels: &Levels<'_>, queries: Vec<(u32, Plan)>) -> Result<Option<Inputs>> {
        let (dataflow, mut terms, mut count) = (&self.subject.call.dataflow, Inputs::new(), 0);
        for (id, query) in queries {
            let stored = levels.inputs(query.sources());
            let mut batches = dataflow.run_or_gather(query, stored, Executor::Terms).await?.batches;
            let mut held = dataflow.node.transit.hold();
            while let Some(batch) = batches.try_next().await? {
                count += batch.rows as u64;
                if count > TERMS_MAX {
                    return Ok(None);
                }
                held.push(batch)?;
            }
            terms.insert(Source::Terms(id), Input::Rows(Arc::new(held)));
        }
        Ok(Some(terms))
    }

    /// Runs a lifted plan, unless it would pair too many rows or reads some that are not among the `inputs`.
    async fn run(&self, plan: Plan, mut inputs: Inputs, points: &[Vec<Coordinate>]) -> Result<Option<Vec<Batch>>> {
        let pairs = rows_of(&inputs).saturating_mul(points.len() as u64);
        let row = |(point, number): (&Vec<Coordinate>, i64)| {
            [Value::Int(number)].into_iter().chain(point.iter().map(|input| input.value.clone())).collect()
        };
        let rows: Vec<_> = points.iter().zip(0..).map(row).collect();
        inputs.insert(points_source(), Input::of_values(&self.types(), &rows));
        if pairs > PAIRS_MAX || plan.sources().iter().any(|source| !inputs.contains_key(source)) {
            return Ok(None);
        }
        let dataflow = &self.subject.call.dataflow;
        let plan = algebra::optimize(plan, &statistics(&inputs))?;
        let (mut batches, mut held) =
            (dataflow.run_or_gather(plan, inputs, Executor::Terms).await?.batches, dataflow.node.transit.hold());
        while let Some(batch) = batches.try_next().await? {
            held.push(batch)?;
        }
        Ok(Some(held.batches().to_vec()))
    }

    fn first_parameter(&self) -> usize {
        self.capture.declaration.parameters.len()
    }

    /// The capture's, with a parameter for each input.
    fn declaration(&self) -> Declaration {
        let mut declaration = self.capture.declaration.clone();
        declaration.parameters.extend(self.points[0].iter().cloned().map(|Coordinate { name, value, ty, .. }| {
            Parameter { name, ty, max_chars: None, default: value, domain: Domain::Any }
        }));
        declaration
    }

    fn types(&self) -> Vec<Type> {
        [Type::Int4].into_iter().chain(self.points[0].iter().map(|input| input.ty)).collect()
    }

    fn lifter(&self, plan: &Plan) -> Lifter {
        let (types, first_parameter) = (self.types(), self.first_parameter());
        Lifter { points: points_source(), types, first_parameter, fresh: Fresh::after([plan]) }
    }
}

fn rows_of(inputs: &Inputs) -> u64 {
    inputs.values().map(Input::rows).sum()
}

/// Whether anything can fail but the values that are computed last, for every row of the answer.
fn can_fail_midway(plan: &Plan) -> bool {
    match plan {
        Plan::Extend { input, .. } | Plan::Keep { input, .. } | Plan::Sort { input, .. } => can_fail_midway(input),
        _ => plan.contains(&|node| node.exprs().into_iter().any(Expr::can_fail)),
    }
}

/// Nothing else can have this name.
fn points_source() -> Source {
    Source::Named("whatif.points".into())
}
