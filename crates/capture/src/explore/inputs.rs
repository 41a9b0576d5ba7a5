//! What a sweep's inputs mean to its statements, to its `SELECT`, and to the questions in either.

use std::collections::BTreeSet;

use exact::{Code, Error, Result};
use language::{Answer, Axis, Binder, Declaration, Name, Select, Step, StepId, Ticks, WhatIf};
use statement::{Reach, Scope};

use crate::ask;

/// The scenario in which each input that has a parameter's name sets it. An input that nothing reads is an error, since
/// a flat line would pass for an answer.
pub(super) fn with_inputs(scope: &Scope, mut what_if: WhatIf, axes: &[Axis], select: &Select) -> Result<WhatIf> {
    let asked = declarations(scope, &select.relations())?;
    let is_parameter = |name: &Name| asked.iter().flat_map(|own| &own.parameters).any(|own| own.name == name.text);
    let (read, sent) = (select.relations(), what_if.clone());
    let direct = ask::declarations(scope, &read)?;
    // A question's own `SET` comes after the input's.
    let is_open = |name: &Name| {
        direct.iter().flat_map(|own| &own.parameters).any(|own| own.name == name.text)
            || reaches(scope, &read).any(|reach| reach.open_parameters.contains(&name.text))
    };
    for Axis { name, .. } in axes.iter().filter(|axis| is_parameter(&axis.name)) {
        what_if = what_if.setting_parameter_to(name);
    }
    for Axis { name, .. } in axes {
        if !is_used(scope, if is_parameter(name) && !is_open(name) { &sent } else { &what_if }, select, &name.text)? {
            let hint = match is_parameter(name) {
                true => "A question in FROM sets that parameter itself. Put its statements before the SWEEP or SEEK.",
                false => "Use it in a statement or in the SELECT, or give it the name of a capture's parameter.",
            };
            return Err(Error::new(Code::UNKNOWN_PARAMETER, format!("nothing uses the input ${}", name.text))
                .with_hint(hint)
                .at(name.position));
        }
    }
    Ok(what_if)
}

/// A named scenario serves many captures. So its statements count only where they change what is read after them.
fn is_used(scope: &Scope, what_if: &WhatIf, select: &Select, input: &str) -> Result<bool> {
    let mut read = select.relations();
    if select.reads_input(input) || is_read_in(scope, &read, input) {
        return Ok(true);
    }
    for (place, step) in what_if.steps().iter().enumerate().rev() {
        let matters = !step.is_from_named_scenario()
            || read.contains(&step.target.text)
            || scope.references.contains_key(&step.target.text)
            || declarations(scope, &read)?.iter().any(|own| step.is_known_to(own));
        if matters && !what_if.is_overridden(place) {
            if step.reads_input(input) || (step.is_open_to(input) && is_read_in(scope, &step.relations(), input)) {
                return Ok(true);
            }
            read.extend(step.relations());
        }
    }
    Ok(false)
}

/// The questions of the scenario, and of the calls' scenarios, that read none of the inputs, and come before any statement that does.
pub(super) fn steady_places(scope: &Scope, what_if: &WhatIf, axes: &[Axis]) -> Vec<(StepId, String)> {
    let varies = |name: &String| axes.iter().any(|axis| is_read_in(scope, &[name.clone()].into(), &axis.name.text));
    let mut places = vec![];
    for what_if in scope.answers.values().filter_map(|(_, call)| call.what_if()).chain([what_if]) {
        let mut is_reached = false;
        for step in what_if.steps() {
            let follows = |name: &String| varies(name) || (is_reached && Answer::is_question(name));
            let (varying, steady): (Vec<_>, Vec<_>) = step.relations().into_iter().partition(follows);
            places.extend(steady.into_iter().map(|name| (step.id, name)));
            is_reached |= !varying.is_empty() || axes.iter().any(|axis| step.reads_input(&axis.name.text));
        }
    }
    places
}

/// The statements before the first that reads one of the inputs.
pub(super) fn before_any_input(scope: &Scope, what_if: &WhatIf, axes: &[Axis]) -> WhatIf {
    let reads = |step: &Step, input: &str| {
        step.reads_input(input) || (step.is_open_to(input) && is_read_in(scope, &step.relations(), input))
    };
    let steady = what_if.steps().iter().take_while(|step| !axes.iter().any(|axis| reads(step, &axis.name.text)));
    what_if.first(steady.count())
}

/// Whether one of the questions or calls among these names reads the input, at any depth.
fn is_read_in(scope: &Scope, names: &BTreeSet<String>, input: &str) -> bool {
    let names = scope.through_calls(names.clone());
    calls_read_input(scope, &names, input) || reaches(scope, &names).any(|reach| reach.inputs.contains_key(input))
}

/// Whether `$input` is written in the strings of a `what_if()` or `sources()` among these names, or in the named scenarios that they bring.
pub fn calls_read_input(scope: &Scope, names: &BTreeSet<String>, input: &str) -> bool {
    let is_in = |what_if: &WhatIf| what_if.steps().iter().any(|step| step.reads_input(input));
    names.iter().filter_map(|name| scope.answers.get(name)).any(|(_, call)| match call {
        Answer::WhatIf { what_if, .. } => is_in(what_if),
        Answer::Sources { what_if, condition, .. } => is_in(what_if) || condition.reads_input(input),
        Answer::Statement(_) => false,
    })
}

fn reaches<'a>(scope: &'a Scope, names: &BTreeSet<String>) -> impl Iterator<Item = &'a Reach> {
    names.iter().filter_map(|name| scope.reaches.get(name).map(|reach| &**reach))
}

/// Those of the captures among these names, and of what the questions among them read.
fn declarations<'a>(scope: &'a Scope, names: &BTreeSet<String>) -> Result<Vec<&'a Declaration>> {
    let mut all = ask::declarations(scope, names)?;
    all.extend(reaches(scope, names).flat_map(|reach| &reach.declarations));
    Ok(all)
}

/// Of an axis that a query gives, only the type.
pub(super) fn ticks(binder: &mut Binder, scope: &Scope, what_if: &WhatIf, axes: &[Axis]) -> Result<Vec<Ticks>> {
    let names = scope.stored.keys().chain(scope.reaches.keys()).cloned().collect();
    let declarations = declarations(scope, &names)?;
    let mut ticks = vec![];
    for tied in axes.chunk_by(|_, next| next.query().is_some_and(|(_, place)| place > 0)) {
        let name = &tied[0].name;
        let Some((query, _)) = tied[0].query() else {
            let in_a_question = || reaches(scope, &names).find_map(|reach| *reach.inputs.get(&name.text)?);
            ticks.push(tied[0].ticks(
                what_if.scale_assigned(&name.text, &declarations, scope).or_else(in_a_question),
                binder.dates(),
            )?);
            continue;
        };
        let fields = binder.query_of_baseline(query)?.fields;
        if fields.len() != tied.len() {
            let amount = if fields.len() > tied.len() { "many" } else { "few" };
            return Err(Error::new(
                Code::SYNTAX,
                format!("the query that gives ${} has too {amount} columns", name.text),
            )
            .with_hint("Name an input for each column: ($a, $b) IN (SELECT a, b FROM …)")
            .at(name.position));
        }
        ticks.extend(tied.iter().zip(fields).map(|(axis, field)| axis.ticks_of_column(field.ty, None)));
    }
    Ok(ticks)
}
