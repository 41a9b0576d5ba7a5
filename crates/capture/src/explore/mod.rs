//! `COMPARE`, `SWEEP` and `SEEK`: one `SELECT`, asked under several scenarios.
//!
//! Each statement only chooses its scenarios, the `points`, and makes its rows from their answers. A point's answer is that
//! of an ordinary question ([`crate::ask`]), errors included. Points that differ only in values are a `family`, and get those
//! answers `together`, from one plan. All see the same captures, since the statement's scope holds on to them.

mod compare;
mod family;
mod inputs;
mod keeper;
mod points;
mod seek;
mod shapley;
mod sweep;
mod together;

use std::collections::HashSet;
use std::sync::Arc;

use dataflow::Batches;
use exact::{Code, Error, Result, Type, Value};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use language::{Attribution, Axis, Binder, Coordinate, Exploration, Field, Reading, Select, Ticks, WhatIf};
use parking_lot::Mutex;
use statement::{Answered, Call, Notices, Place, Rows, Scope, Steady};

pub use self::inputs::calls_read_input;
use self::inputs::{before_any_input, steady_places, ticks, with_inputs};
use crate::ask;

/// A sweep over a range of keys may miss most of them. So many notices of the nearest value are given, and one tells of the rest.
const MISSES_TOLD_MAX: usize = 10;

#[derive(Clone)]
struct Subject {
    call: Call,
    scope: Arc<Scope>,
    what_if: WhatIf,
    select: Select,
    /// Each with how often its question had given it before.
    notices_given: Arc<Mutex<HashSet<(String, usize)>>>,
}

/// The statement's rows. Of the questions in its `SELECT` and its scenario, the scope needs only the columns and the reach.
///
/// A sweep without points still has its statements' errors. Those that no input reaches are run, and `describing` checks the others.
pub async fn answer(
    call: &Call,
    scope: &Arc<Scope>,
    what_if: &WhatIf,
    how: &Exploration,
    select: &Select,
    describing: impl Future<Output = Result<()>>,
) -> Result<Rows> {
    let fields = describe(&mut call.binder(&**scope), scope, what_if, how, select)?;
    let what_if = with_inputs(scope, what_if.clone(), how.axes(), select)?;
    let mut scope = scope.clone();
    if scope.ask.is_some() {
        let places = steady_places(&scope, &what_if, how.axes());
        Arc::make_mut(&mut scope).steady = Some(Arc::new(Steady { places, ..Steady::default() }));
    }
    let scope = &scope;
    let zones_of_values = how.axes().iter().fold(call.zones_of_values.clone(), |zones, axis| zones.with(&axis.zones));
    exact::ZoneRules::note(|rules| rules.with(&zones_of_values));
    let subject = Subject {
        call: Call { zones_of_values, ..call.clone() },
        scope: scope.clone(),
        what_if,
        select: select.clone(),
        notices_given: Arc::default(),
    };
    let batches = match how {
        Exploration::Compare { keys, attribution } => {
            let roles = compare::Roles::new(call.binder(&**scope).query(select)?, scope, keys.as_deref())?;
            match attribution {
                Some(Attribution::Shapley) => {
                    // What a statement's subqueries give depends on which of those before it a subset has.
                    let call = Call { changes_around: Arc::default(), ..subject.call };
                    shapley::answer(Subject { call, ..subject }, roles, &fields).await?
                }
                _ => compare::answer(subject, roles, attribution.is_some(), &fields).await?,
            }
        }
        Exploration::Sweep(axes) => match sweep::answer(subject.clone(), axes, &fields).await? {
            Some(batches) => batches,
            None => {
                let steady = before_any_input(scope, &subject.what_if, axes);
                ask::run_statements(call, scope, select.relations(), &steady).boxed().await?;
                describing.await.map(|()| stream::empty().boxed())?
            }
        },
        Exploration::Seek { axis, target } => seek::answer(subject, axis, target, &fields).await?,
    };
    Ok(Rows { fields, batches: call.interrupt.clone().guard_stream(batches), tag: None })
}

/// Checks the `SELECT` and the axes, and gives the statement's columns. It leaves the binder at one of the points.
pub fn describe(
    binder: &mut Binder,
    scope: &Scope,
    what_if: &WhatIf,
    how: &Exploration,
    select: &Select,
) -> Result<Vec<Field>> {
    if let Exploration::Seek { target, .. } = how {
        seek::check_number(&binder.query_of_baseline(target)?.fields)?;
    }
    let axes = how.axes();
    let what_if = &with_inputs(scope, what_if.clone(), axes, select)?;
    let ticks = ticks(binder, scope, what_if, axes)?;
    if matches!(how, Exploration::Sweep(_)) {
        sweep::count_points(&ticks)?;
    }
    let own = fields_at_all_points(binder, &ticks, select)?;
    let inputs = ticks.into_iter().map(|Ticks { name, ty, .. }| Field::new(name, ty));
    match how {
        Exploration::Compare { keys, attribution } => {
            compare::fields(binder, scope, select, keys.as_deref(), *attribution)
        }
        Exploration::Sweep(_) => Ok(inputs.chain(own).collect()),
        Exploration::Seek { .. } => seek::check_number(&own).map(|()| seek::fields(inputs)),
    }
}

/// One point for each choice of types that the inputs have.
pub fn points_of_each_type(
    binder: &mut Binder,
    scope: &Scope,
    what_if: &WhatIf,
    axes: &[Axis],
    select: &Select,
) -> Result<Vec<Vec<Coordinate>>> {
    let ticks = ticks(binder, scope, &with_inputs(scope, what_if.clone(), axes, select)?, axes)?;
    if axes.len() > 1 {
        sweep::count_points(&ticks)?;
    }
    Ok(ticks.iter().map(Ticks::one_of_each_type).multi_cartesian_product().collect())
}

/// Says at which of its points a statement has met an error.
pub fn blame_at(point: &[Coordinate], error: Error) -> Error {
    points::Point::at(point.iter().filter(|input| input.reading != Reading::Pending).cloned().collect()).blame(error)
}

/// Gives columns types that also hold the `fields` of another point. They are empty before the first.
pub fn widen(own: &mut Vec<Field>, point: &[Coordinate], fields: Vec<Field>) -> Result<()> {
    let has_untyped = point.iter().any(|input| input.reading == Reading::Untyped);
    if own.is_empty() {
        own.clone_from(&fields);
    }
    for (field, there) in own.iter_mut().zip(fields) {
        let differs = || Error::new(Code::TYPE_MISMATCH, format!("\"{}\" differs in type between points", there.name));
        // A literal that stands alone is read as the type of the other points.
        let read_as = if field.ty.is_number() { Type::Numeric } else { field.ty };
        let as_literal = (has_untyped && there.ty == Type::Text).then_some(read_as);
        field.ty = field.ty.common(there.ty).or(as_literal).ok_or_else(differs)?;
        field.declared = field.declared.filter(|own| Some(*own) == there.declared);
    }
    Ok(())
}

/// The `SELECT`'s columns, in types that hold their values at every point.
fn fields_at_all_points(binder: &mut Binder, ticks: &[Ticks], select: &Select) -> Result<Vec<Field>> {
    let (mut own, around) = (vec![], binder.point().to_vec());
    for point in ticks.iter().map(Ticks::one_of_each_type).multi_cartesian_product() {
        widen(&mut own, &point, fields_at_points_like(binder, &point, &around, select)?)?;
    }
    Ok(own)
}

/// The `SELECT`'s columns wherever the inputs have the types that they have at this point. The sweeps `around` it stay where they are.
fn fields_at_points_like(
    binder: &mut Binder,
    point: &[Coordinate],
    around: &[Coordinate],
    select: &Select,
) -> Result<Vec<Field>> {
    binder.move_to([point, around].concat());
    let mut fields = binder.query(select)?.fields;
    if !point.iter().any(|input| select.reads_input(&input.name)) {
        return Ok(fields);
    }
    // A column's places may depend on an input's value, as those of `round(x, $n)` do. They surely do not if they are
    // the same while that value is unknown.
    let mut open = binder.another();
    open.move_to([&Coordinate::left_open(point, 0), around].concat());
    let anywhere = open.query(select).map(|query| query.fields).unwrap_or_default();
    for (place, field) in fields.iter_mut().enumerate() {
        if field.ty.is_numeric() && anywhere.get(place) != Some(field) {
            field.ty = Type::Numeric;
        }
    }
    Ok(fields)
}

impl Subject {
    async fn ask(&self, what_if: &WhatIf, select: &Select, point: Vec<Coordinate>) -> Result<Rows> {
        // One question leads straight to the next, and other connections share this thread.
        tokio::task::yield_now().await;
        let (call, mut scope) = (self.call_at(point), self.scope.clone());
        for name in select.relations().into_iter().filter(|name| self.scope.is_asked_at_each_point(name)) {
            let place = Place { name: name.clone(), earlier: what_if.clone(), step: None };
            let Answered { table, rows, .. } = self.scope.ask(&call, place).await?;
            Arc::make_mut(&mut scope).views.insert(name, (table, rows));
        }
        Rows::when_there_is_room(&call.dataflow, || ask::select_beside(&call, &scope, what_if, select, None, true))
            .await
    }

    /// For these queries of the baseline, which give the points or the target. They read the captures' tables as those were captured.
    async fn at_baseline(&self, queries: Vec<&Select>) -> Result<Subject> {
        let mut subject = Subject {
            call: self.call.beside(&self.scope, &self.scope.names_needed(&self.what_if, self.select.relations())),
            ..self.clone()
        };
        if let Some(baseline) = &self.scope.at_baseline {
            Arc::make_mut(&mut subject.scope).results.extend(baseline.results.clone());
        }
        if !queries.is_empty() {
            let explained = self.select.relations().into_iter().filter_map(|name| self.scope.explained.get(&name));
            subject.call.captures_around = subject.call.captures_around.iter().chain(explained).cloned().collect();
            let read = queries.into_iter().flat_map(Select::relations).collect();
            subject.call.turn_to_pinned(Arc::make_mut(&mut subject.scope), &read).await?;
        }
        Ok(subject)
    }

    fn call_at(&self, mut point: Vec<Coordinate>) -> Call {
        // This statement may itself stand in the `FROM` of a sweep, whose inputs it can read unless it has their names.
        point.extend(self.call.point.iter().cloned());
        Call { point: point.into(), kept: Arc::default(), notices: self.new_notices(), ..self.call.clone() }
    }

    /// Hands on those of one question's notices that no other has given, since most would give the same ones.
    fn new_notices(&self) -> Notices {
        let (given, notices) = (self.notices_given.clone(), self.call.notices.clone());
        let own = Mutex::new(Vec::new());
        Arc::new(move |mut notice: String| {
            let mut own = own.lock();
            let repeats = own.iter().filter(|earlier| **earlier == notice).count();
            own.push(notice.clone());
            let mut given = given.lock();
            if let Some((miss, _)) = notice.split_once("; the nearest ")
                && !given.contains(&(notice.clone(), repeats))
                && given.iter().filter(|(earlier, _)| earlier.starts_with(miss)).count() >= MISSES_TOLD_MAX
            {
                notice = format!("{miss} at further points too");
            }
            let is_new = given.insert((notice.clone(), repeats));
            drop(given);
            if is_new {
                notices(notice);
            }
        })
    }
}

/// The rows, or at least so many of them.
async fn collect(mut batches: Batches, enough: usize) -> Result<Vec<Vec<Value>>> {
    let mut all = vec![];
    while all.len() < enough
        && let Some(batch) = batches.try_next().await?
    {
        for row in 0..batch.rows {
            governor::checkpoint();
            all.push(batch.columns.iter().map(|column| column.value(row)).collect());
        }
    }
    Ok(all)
}
