//! Points that differ only in values, as one scenario with open parameters and a table of those values.
//!
//! | What differs | Is a column with |
//! |---|---|
//! | an input | its value |
//! | whether an `UPDATE` or a `DELETE` is left out | a truth, which becomes part of its condition |
//! | a parameter of the capture | the value that the point's `SET`s give it |

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use algebra::Plan;
use exact::{Cause, Code, Error, Expr, Result, Type, Value, Vector};
use futures::FutureExt;
use futures::future::try_join_all;
use itertools::Itertools;
use language::{Coordinate, Edit, Name, Scenario, Step};
use provenance::{Points, Rows};
use statement::Call;
use tables::Found;

use super::Subject;
use super::points::Point;
use crate::ask;
use crate::stored::Capture;

/// Other connections share the thread on which the statement is bound at each point.
const POINTS_BOUND_AT_ONCE: usize = 64;
/// Each may need a query for its constraints.
const POINTS_CHECKED_AT_ONCE: usize = 16;
/// So many points with different texts, and so many with different keys, are admitted one by one, for the notice of one that is mistyped.
const POINTS_NOTICED_MAX: usize = 256;

pub(super) struct Family<'a> {
    pub name: &'a str,
    pub found: &'a Found,
    pub capture: &'a Capture,
    pub select: Plan,
    /// A parameter that differs has some value here that is not its default.
    pub scenario: Scenario,
    pub points: Points,
    /// Whether some point's statements may break a constraint that the first one's keep.
    pub may_break_constraints: bool,
}

impl Subject {
    /// None unless the `SELECT` reads one capture, and nothing else that differs among the points.
    pub(super) async fn family(&self, points: &[Point]) -> Result<Option<Family<'_>>> {
        let (scope, steps) = (&*self.scope, self.what_if.steps());
        let [(name, found, capture)] = Capture::among(scope, &self.select.relations())?[..] else { return Ok(None) };
        let absences = points.iter().flat_map(|point| &point.left_out).copied().counts();
        let is_used = |place: usize| absences.get(&place) != Some(&points.len());
        if capture.doubts.has_other_zones()
            || !self.leaves_all_else_alone(name, capture, |place| absences.contains_key(&place) && is_used(place))
        {
            return Ok(None);
        }
        let named = Name { text: name.clone(), position: 0 };
        let texts = |point: &&Point| {
            point.inputs.iter().filter(|own| own.ty == Type::Text).map(|own| own.value.clone()).collect_vec()
        };
        for point in points.iter().unique_by(texts).take(POINTS_NOTICED_MAX).chain(points.last()).collect_vec() {
            let (call, subqueries) = (self.call_at(point.inputs.clone()), AtomicUsize::new(0));
            let what_if = self.what_if.only(|place| !point.left_out.contains(&place));
            let asked = ask::under(&call, scope, &named, &what_if, &subqueries).await?;
            if ask::admit(&call, &asked).await?.is_none() {
                return Ok(None);
            }
        }
        let is_key = |own: &Coordinate| own.ty != Type::Text && steps.iter().any(|step| step.picks_by(&own.name));
        let axes = points[0].inputs.iter().positions(is_key).collect_vec();
        let keys = |point: &&Point| (texts(point), axes.iter().map(|at| point.inputs[*at].value.clone()).collect_vec());
        let keyed = if axes.is_empty() { &[] } else { points };
        for point in keyed.iter().unique_by(keys).take(POINTS_NOTICED_MAX).collect_vec() {
            let (call, subqueries) = (self.call_at(point.inputs.clone()), AtomicUsize::new(0));
            ask::tell_of_misses(&call, &ask::under(&call, scope, &named, &self.what_if, &subqueries).await?).await?;
            tokio::task::yield_now().await;
        }

        let first_parameter = capture.declaration.parameters.len();
        let open = Coordinate::left_open(&points[0].inputs, first_parameter + 1);
        let (call, subqueries) = (Call { notices: Arc::new(drop), ..self.call_at(open) }, AtomicUsize::new(0));
        let edits = self.what_if.only(|place| is_used(place) && !steps[place].is_setting());
        let asked = ask::under(&call, scope, &named, &edits, &subqueries).await.map_err(needs_a_value)?;
        let (query, mut scenario) =
            (call.binder(scope).query(&self.select).map_err(needs_a_value)?, asked.database.scenario.clone());
        let written_out = self.call_at(points[0].inputs.clone()).binder(scope).query(&self.select)?;
        if query.fields != written_out.fields {
            return Ok(None);
        }

        let column =
            |value: &dyn Fn(&Point) -> Value, ty| Vector::from_values(&points.iter().map(value).collect_vec(), ty);
        let mut columns = vec![Vector::narrow((0..points.len() as i64).collect(), Type::Int4, None)];
        columns.extend(
            points[0]
                .inputs
                .iter()
                .enumerate()
                .map(|(axis, own)| column(&|point| point.inputs[axis].value.clone(), own.ty)),
        );
        let changing = (0..steps.len()).filter(|place| is_used(*place) && !steps[*place].is_setting());
        for (place, change) in
            changing.filter(|place| steps[*place].is_known_to(&capture.declaration)).zip_eq(&mut scenario.changes)
        {
            if let (Edit::Update { condition, .. } | Edit::Delete { condition }, true) =
                (&mut change.edit, absences.contains_key(&place))
            {
                *condition =
                    Expr::all([Expr::Parameter(first_parameter + columns.len(), Type::Bool), condition.clone()]);
                columns.push(column(&|point| Value::Bool(!point.left_out.contains(&place)), Type::Bool));
            }
        }
        let mut all_values = vec![];
        for points in points.chunks(POINTS_BOUND_AT_ONCE) {
            for point in points {
                let settings = self.bind_at(point, &asked)?;
                let admission = capture.admission(&self.call, &found.entry, &settings).await?;
                if !settings.parameters.is_empty() {
                    admission.presumed().check_constants(capture.query())?;
                }
                all_values.push(admission.presumed().parameters().to_vec());
            }
            tokio::task::yield_now().await;
        }
        let mut settings = vec![];
        for (index, parameter) in capture.declaration.parameters.iter().enumerate() {
            let values = all_values.iter().map(|own| own[index].clone()).collect_vec();
            scenario
                .parameters
                .extend(values.iter().find(|own| **own != parameter.default).map(|own| (index, own.clone())));
            if !values.iter().all_equal() {
                settings.push((index, columns.len()));
                columns.push(Vector::from_values(&values, parameter.ty));
            }
        }
        let has_input =
            |step: &Arc<Step>| !step.is_setting() && points[0].inputs.iter().any(|it| step.reads_input(&it.name));
        let may_break_constraints =
            asked.database.may_break_constraints() && (!absences.is_empty() || steps.iter().any(has_input));
        let points = Points { rows: Rows { count: points.len(), columns }, first_parameter, settings };
        Ok(Some(Family { name, found, capture, select: query.plan, scenario, points, may_break_constraints }))
    }

    /// Fails if one of a family's points, which have been admitted, breaks a constraint.
    pub(super) async fn check_constraints(&self, family: &Family<'_>, points: &[Point]) -> Result<()> {
        let named = &Name { text: family.name.to_owned(), position: 0 };
        let check = async |point: &Point| {
            let (call, subqueries) =
                (Call { notices: Arc::new(drop), ..self.call_at(point.inputs.clone()) }, AtomicUsize::new(0));
            let what_if = self.what_if.only(|place| !point.left_out.contains(&place));
            ask::under(&call, &self.scope, named, &what_if, &subqueries).await?.database.check_constraints().await
        };
        for points in points.chunks(POINTS_CHECKED_AT_ONCE).filter(|_| family.may_break_constraints).collect_vec() {
            try_join_all(points.iter().map(|point| check(point).boxed()).collect_vec()).await?;
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Whether the `SELECT`'s other relations, and the statements' subqueries, are tables that need not be read for each
    /// point. One that an input reaches is found as it is read.
    fn leaves_all_else_alone(&self, name: &str, capture: &Capture, comes_and_goes: impl Fn(usize) -> bool) -> bool {
        let (scope, steps) = (&*self.scope, self.what_if.steps());
        let is_table = |name: &String| !scope.is_asked_at_each_point(name) && scope.input(name).is_some();
        let changes = |step: &Step, name: &String| step.table().is_some_and(|table| table.text == *name);
        let is_steady = |(place, step): (usize, &Arc<Step>)| {
            let follows = |name| (0..place).any(|earlier| comes_and_goes(earlier) && changes(&steps[earlier], &name));
            let is_known = step.is_known_to(&capture.declaration);
            (is_known || (step.is_from_named_scenario() && !steps.iter().any(|own| own.is_joined)))
                && (!step.is_joined
                    || (!step.is_setting()
                        && step.relations().iter().all(is_table)
                        && !step.names().into_iter().any(follows)))
        };
        let is_unchanged =
            |own: &String| own == name || (is_table(own) && !steps.iter().any(|step| changes(step, own)));
        scope.renamed.is_empty()
            && scope.references.is_empty()
            && self.select.relations().iter().all(is_unchanged)
            && steps.iter().enumerate().all(is_steady)
    }

    /// A point's `SET`s. A constant such as `1 / $x` fails as its statement is bound, even if no row
    /// comes to need it.
    fn bind_at(&self, point: &Point, asked: &ask::Asked) -> Result<Scenario> {
        governor::checkpoint();
        let (capture, inputs) = (asked.capture, [&point.inputs[..], &self.call.point].concat());
        if point.inputs.iter().any(|input| self.select.reads_input(&input.name)) {
            let mut binder = self.call.binder(&*self.scope);
            binder.move_to(inputs.clone());
            binder.query(&self.select)?;
        }
        let (mut binder, mut settings) = (self.call.binder(&asked.database), Scenario::default());
        binder.move_to(inputs);
        for (_, step) in self.what_if.steps().iter().enumerate().filter(|(place, _)| !point.left_out.contains(place)) {
            match capture.declaration.tables.get(&step.target.text) {
                _ if step.is_setting() => settings.parameters.extend(binder.setting(step, &capture.declaration)?),
                Some(table) if !point.inputs.is_empty() => _ = binder.change(step, table)?,
                _ => {}
            }
        }
        Ok(settings)
    }
}

/// The same text has been bound with values. So a parameter that lacks one stands in a place which cannot be left open.
fn needs_a_value(error: Error) -> Error {
    if error.cause() == Cause::OpenParameter { Error::new(Code::DECLINED, error.message) } else { error }
}
