//! `COMPARE`, `SWEEP` and `SEEK`: one `SELECT`, asked under several scenarios.
//!
//! Each of those is an ordinary question, admitted and answered by [`crate::ask`], so it is as exact as any other and
//! fails as any other would (but for a sweep's shortcut, `together`). They all see the same captures, since the statement's scope holds on to them.

mod compare;
mod lift;
mod roll_up;
mod seek;
mod sweep;
mod together;

use std::collections::HashSet;
use std::sync::Arc;

use exact::{Code, Error, Result, Value};
use futures::TryStreamExt;
use itertools::Itertools;
use language::{Axis, Binder, Coordinate, Exploration, Field, Name, Select, Step, Ticks, WhatIf};
use parking_lot::Mutex;
use statement::{Call, Rows, Scope};

use crate::ask;

/// How many of a statement's questions are under way at a time. Other clients' questions queue among them.
const QUESTIONS_AT_ONCE: usize = 8;

#[derive(Clone)]
struct Subject {
    call: Call,
    scope: Arc<Scope>,
    what_if: WhatIf,
    select: Select,
}

pub async fn answer(
    call: &Call,
    scope: &Arc<Scope>,
    what_if: &WhatIf,
    how: &Exploration,
    select: &Select,
) -> Result<Rows> {
    let fields = describe(&mut call.binder(&**scope), scope, what_if, how, select)?;
    let what_if = with_inputs(scope, what_if.clone(), axes_of(how), select)?;
    let subject =
        Subject { call: without_repeated_notices(call), scope: scope.clone(), what_if, select: select.clone() };
    let batches = match how {
        Exploration::Compare { keys, is_stepwise } => {
            compare::answer(subject, keys.as_deref(), *is_stepwise, &fields).await?
        }
        Exploration::Sweep(axes) => sweep::answer(subject, axes, &fields).await?,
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
        seek::check_number(&binder.query(target)?.fields)?;
    }
    let axes = axes_of(how);
    let what_if = &with_inputs(scope, what_if.clone(), axes, select)?;
    let ticks = ticks(scope, what_if, axes)?;
    if matches!(how, Exploration::Sweep(_)) {
        sweep::count_points(&ticks)?;
    }
    binder.move_to(ticks.iter().map(|ticks| ticks.at(0)).collect());
    let mut own = binder.query(select)?.fields;
    // Points may differ in type, and each column must hold its values at all of them.
    for point in ticks.iter().map(Ticks::one_of_each_type).multi_cartesian_product().skip(1) {
        binder.move_to(point);
        for (field, there) in own.iter_mut().zip(binder.query(select)?.fields) {
            let differs =
                || Error::new(Code::TYPE_MISMATCH, format!("\"{}\" differs in type between points", there.name));
            field.ty = field.ty.common(there.ty).ok_or_else(differs)?;
        }
    }
    let inputs = ticks.into_iter().map(|Ticks { name, ty, .. }| Field { name, ty });
    match how {
        Exploration::Compare { keys, is_stepwise } => compare::fields(&own, keys.as_deref(), *is_stepwise),
        Exploration::Sweep(_) => Ok(inputs.chain(own).collect()),
        Exploration::Seek { .. } => seek::check_number(&own).map(|()| seek::fields(inputs)),
    }
}

/// Each of the statement's questions would give the same ones.
fn without_repeated_notices(call: &Call) -> Call {
    let given = Mutex::new(HashSet::new());
    let notices = call.notices.clone();
    let give_once = move |notice: String| {
        if given.lock().insert(notice.clone()) {
            notices(notice);
        }
    };
    Call { notices: Arc::new(give_once), ..call.clone() }
}

fn axes_of(how: &Exploration) -> &[Axis] {
    match how {
        Exploration::Compare { .. } => &[],
        Exploration::Sweep(axes) => axes,
        Exploration::Seek { axis, .. } => std::slice::from_ref(axis),
    }
}

/// The scenario in which each input that has a parameter's name sets it. An input that nothing reads is an error, since
/// a flat line would pass for an answer.
fn with_inputs(scope: &Scope, mut what_if: WhatIf, axes: &[Axis], select: &Select) -> Result<WhatIf> {
    let read = select.relations();
    let asked = ask::declarations(scope, &read)?;
    let matters = |step: &Step| {
        !step.is_from_named_scenario()
            || asked.iter().any(|own| step.is_known_to(own))
            || read.contains(&step.target.text)
    };
    let is_parameter = |name: &Name| asked.iter().flat_map(|own| &own.parameters).any(|own| own.name == name.text);
    for Axis { name, .. } in axes.iter().filter(|axis| is_parameter(&axis.name)) {
        what_if = what_if.setting_parameter_to(name);
    }
    for Axis { name, .. } in axes {
        if !what_if.reads_input(&name.text, matters) && !select.reads_input(&name.text) {
            return Err(Error::new(Code::UNKNOWN_PARAMETER, format!("nothing uses the input ${}", name.text))
                .with_hint("Use it in a statement or in the SELECT, or give it the name of a capture's parameter.")
                .at(name.position));
        }
    }
    Ok(what_if)
}

fn ticks(scope: &Scope, what_if: &WhatIf, axes: &[Axis]) -> Result<Vec<Ticks>> {
    let declarations = ask::declarations(scope, &scope.stored.keys().cloned().collect())?;
    axes.iter().map(|axis| axis.ticks(what_if.scale_assigned(&axis.name.text, &declarations))).collect()
}

impl Subject {
    async fn ask(&self, what_if: &WhatIf, select: &Select, point: Vec<Coordinate>) -> Result<Rows> {
        // One question leads straight to the next, and other connections share this thread.
        tokio::task::yield_now().await;
        let call = Call { point: point.into(), ..self.call.clone() };
        ask::select(&call, &self.scope, what_if, select, false).await
    }
}

/// The rows, or at least so many of them.
async fn collect(mut rows: Rows, enough: usize) -> Result<Vec<Vec<Value>>> {
    let mut all = vec![];
    while all.len() < enough
        && let Some(batch) = rows.batches.try_next().await?
    {
        for row in 0..batch.rows {
            governor::checkpoint();
            all.push(batch.columns.iter().map(|column| column.value(row)).collect());
        }
    }
    Ok(all)
}

/// Says at which point an error arose.
fn blame(point: &[Coordinate]) -> impl Fn(Error) -> Error + use<> {
    let point = point.to_vec();
    move |error| match error.code {
        Code::UNDECLARED => at(&point, error),
        code if code.is_about_data() => at(&point, error),
        _ => error,
    }
}

fn at(point: &[Coordinate], error: Error) -> Error {
    let place: Vec<_> = point.iter().map(shown).collect();
    Error { message: format!("{}, at {}", error.message, place.join(", ")), ..error }
}

fn shown(Coordinate { name, value, ty }: &Coordinate) -> String {
    format!("${name} = {}", value.to_text(*ty).as_deref().unwrap_or("NULL"))
}
