//! Asking captures: the main job.
//!
//! | Step | Module |
//! |---|---|
//! | Find the captures that the `SELECT` reads, each with its own scenario | `question` |
//! | Bind the scenario's statements, and run their subqueries | `database` |
//! | Choose for each capture a plan over its terms, or else a `rerun` | `attempts` |
//! | Check that the statements keep the tables' constraints | `constraints` |
//! | Send a question about a few customers straight to their shards | `narrow` |
//! | Put those plans in the place of the captures' names | `compose`, `push_down` |
//!
//! The whole is then one plan, which goes to the dataflow.

mod attempts;
mod changed_rows;
mod compose;
mod constraints;
mod database;
pub mod describe;
mod explain;
mod fault;
mod kept_aggregates;
mod naming;
mod narrow;
pub mod polynomial;
mod push_down;
mod question;
mod rerun;
mod validate;

use std::collections::BTreeSet;
use std::sync::atomic::AtomicUsize;
use std::time::Instant;

use algebra::{Plan, Source};
use dataflow::Batches;
use exact::{Code, Error, Result, ZoneRules};
use futures::FutureExt;
use itertools::Itertools;
use language::{Answer, Binder, Declaration, Explain, Name, Select, Table, WhatIf};
use statement::{Call, ResultShape, Rows, Scope};

pub(crate) use self::attempts::{admit, check_for_rerun, tell_of_misses};
pub(crate) use self::compose::splice;
pub use self::database::{batch, bytes_as_values, values};
pub(crate) use self::fault::first_fault;
pub use self::fault::run_statements;
use self::naming::declaration_now;
pub use self::naming::match_names;
pub(crate) use self::push_down::{filtered_early, push_down};
pub(crate) use self::question::Asked;
pub use self::question::read_beside_captures;
use self::question::{Asker, has_several_databases};
pub(crate) use self::rerun::with_parameters;
use crate::stored::Capture;

/// The rows of a `SELECT` over captures, answers and tables, or with `explain` how they came about. An *answer*
/// is a call such as `what_if()` or `sources()` in `FROM` (see [`language::Answer`]).
pub async fn select(
    call: &Call,
    scope: &Scope,
    what_if: &WhatIf,
    select: &Select,
    explain: Option<Explain>,
) -> Result<Rows> {
    select_beside(call, scope, what_if, select, explain, false).await
}

/// The same for one of several points, if the statement `has_other_points`.
pub(crate) async fn select_beside(
    call: &Call,
    scope: &Scope,
    what_if: &WhatIf,
    select: &Select,
    explain: Option<Explain>,
    has_other_points: bool,
) -> Result<Rows> {
    match answer(call, scope, what_if, select, explain, has_other_points).await {
        Err(error) => Err(first_fault(call, scope, &select.relations(), what_if, error).boxed().await),
        rows => rows,
    }
}

async fn answer(
    call: &Call,
    scope: &Scope,
    what_if: &WhatIf,
    select: &Select,
    explain: Option<Explain>,
    has_other_points: bool,
) -> Result<Rows> {
    let began = Instant::now();
    let (names, bind) = (select.relations(), || call.binder(scope).query(select));
    let (query, zones) = ZoneRules::consulted_by(bind);
    let query = query?;
    check_parameters(scope, &names, what_if)?;
    let subqueries = AtomicUsize::new(0);
    let mut asker = Asker::new(call, scope, &subqueries);
    asker.is_repeated = has_other_points || has_several_databases(scope, &names, what_if);
    let (mut asked, database) = asker.prepare(&names, what_if).await?;
    turn_from_old_rules(call, zones, &mut asked)?;
    let answered = attempts::answer_keeping(call, query.plan, &asked, &database, explain.is_some()).await?;
    if let Some(explain) = explain {
        return explain::lines(call, &asked, answered, (explain == Explain::Analyze).then_some(began))
            .boxed()
            .await
            .map(Rows::explanation);
    }
    Ok(Rows { fields: query.fields, batches: answered.flow.batches, tag: None })
}

/// Has those scenarios count as not declared whose terms would meet new rules for a time zone: in these `zones` of the `SELECT`, or in
/// another capture.
fn turn_from_old_rules(call: &Call, mut zones: ZoneRules, asked: &mut [Asked]) -> Result<()> {
    for Asked { capture, .. } in asked.iter() {
        if !capture.doubts.is_accepted() || !capture.has_old_rules(&capture.polynomials.content) {
            zones = zones.with(&capture.doubts.zones.in_our_edition());
        }
    }
    for Asked { capture, database, .. } in asked {
        if zones.contradict(&capture.doubts.zones) && capture.doubts.has_other_zones() {
            database.scenario.zones = zones.clone();
        }
    }
    call.editions.lock().take_new(&zones)
}

/// The rows of a plan over captures, answers and tables, under a scenario. It is not yet optimised. A table that is
/// `being_changed` in earnest is read as it is stored.
pub async fn rows(
    call: &Call,
    scope: &Scope,
    what_if: &WhatIf,
    plan: Plan,
    being_changed: Option<&str>,
) -> Result<Batches> {
    let named = |source| if let Source::Named(name) = source { Some(name) } else { None };
    let names = plan.sources().into_iter().filter_map(named).collect();
    let subqueries = AtomicUsize::new(0);
    let (mut asked, mut database) = Asker::new(call, scope, &subqueries).prepare(&names, what_if).await?;
    turn_from_old_rules(call, plan.zone_rules(ZoneRules::default()), &mut asked)?;
    if let Some(table) = being_changed {
        database.forget_changes_to(table);
    }
    Ok(attempts::answer_keeping(call, plan, &asked, &database, false).await?.flow.batches)
}

/// The capture of this name under the scenario, whose `subqueries` are counted.
pub(crate) async fn under<'a>(
    call: &'a Call,
    scope: &'a Scope,
    name: &Name,
    what_if: &WhatIf,
    subqueries: &'a AtomicUsize,
) -> Result<Asked<'a>> {
    what_if.check_parameters(&[&Capture::named(scope, name)?.1.declaration])?;
    let names = BTreeSet::from([name.text.clone()]);
    let mut asker = Asker::new(call, scope, subqueries);
    asker.allows_rosters = false;
    Ok(asker.prepare(&names, what_if).await?.0.remove(0))
}

/// Checks a scenario for a statement that reads these `names`, and so infers its arguments' types. Nothing is run.
pub fn check_scenario(binder: &mut Binder, scope: &Scope, names: &BTreeSet<String>, what_if: &WhatIf) -> Result<()> {
    let declarations = declarations(scope, names)?;
    check_parameters(scope, names, what_if)?;
    // A stored statement has no arguments, and its references are matched when it is run.
    let own = what_if.unchecked();
    for step in own.steps().iter().filter(|step| !step.names().iter().any(|it| scope.references.contains_key(it))) {
        let known = declarations.iter().find(|declaration| step.is_known_to(declaration));
        match known {
            Some(own) if step.is_setting() && step.is_joined => _ = binder.joined_setting(step, own)?,
            Some(own) if step.is_setting() => _ = binder.setting(step, own)?,
            Some(own) => _ = binder.change(step, &own.tables[&step.target.text])?,
            None if may_be_passed_over(scope, names, step) || step.is_setting() => {}
            None => _ = binder.change(step, database::changeable(scope, step)?)?,
        }
    }
    Ok(())
}

/// Whether a statement need not run if none of these `names` reads its table. A question among them runs it too, and has
/// the last word on a table that the scope lacks.
fn may_be_passed_over(scope: &Scope, names: &BTreeSet<String>, step: &language::Step) -> bool {
    step.is_optional()
        || (!scope.stored.contains_key(&step.target.text) && names.iter().any(|name| Answer::is_question(name)))
}

/// Refuses a `SET` that neither the captures among these `names` know, nor those that the scenario's subqueries read.
/// Beside a question that is left to the session, which knows what the question reads.
fn check_parameters(scope: &Scope, names: &BTreeSet<String>, what_if: &WhatIf) -> Result<()> {
    let read = what_if.names_read(names.clone());
    if read.iter().any(|name| Answer::is_question(name)) {
        return Ok(());
    }
    what_if.check_parameters(&declarations(scope, &read)?)
}

/// The names that must be looked up for a scenario, besides these `names` that its statement reads.
pub fn scenario_names(scope: &Scope, names: &BTreeSet<String>, what_if: &WhatIf) -> Result<BTreeSet<String>> {
    let declarations = declarations(scope, names)?;
    let mut needed = BTreeSet::new();
    for step in what_if.steps() {
        needed.extend(step.relations());
        // A capture knows its own tables, also once they are dropped.
        let is_known = declarations.iter().any(|declaration| step.is_known_to(declaration));
        needed.extend(step.table().filter(|_| !is_known).map(|table| table.text.clone()));
    }
    Ok(needed
        .iter()
        .map(|name| scope.name_now(name))
        .filter(|it| !scope.references.contains_key(*it))
        .map(str::to_owned)
        .collect())
}

/// The table whose rows `sources()` gives, as statements name it now.
fn source_table<'a>(scope: &'a Scope, capture: &Name, table: &Name) -> Result<&'a Table> {
    let (found, capture) = Capture::named(scope, capture)?;
    if let Some(refusal) = scope.renamed.get(&found.entry.table.name).and_then(|it| it.refusals.get(&table.text)) {
        return Err(refusal.clone());
    }
    let tables = &declaration_now(scope, found, capture).tables;
    tables.get(&table.text).ok_or_else(|| {
        Error::new(Code::UNKNOWN_RELATION, format!("the capture reads no table \"{}\"", table.text)).with_hint(format!(
            "It reads {}.",
            tables.keys().filter(|name| !scope.references.contains_key(*name)).join(", ")
        ))
    })
}

/// The order and the declared types of the capture of this name. Whoever asks one that cannot be read is told why.
pub fn result_shape(scope: &Scope, name: &str) -> Option<ResultShape> {
    let capture = Capture::of(&scope.stored.get(name)?.entry).ok()??;
    Some(ResultShape { order: capture.query().order().to_vec(), declared: capture.declared.clone(), query: None })
}

/// The table whose rows `sources()` gives, with its columns as they were captured.
pub fn captured_table<'a>(scope: &'a Scope, capture: &Name, table: &Name) -> Result<&'a Table> {
    let name = &source_table(scope, capture, table)?.name;
    let name = scope.renamed.get(&capture.text).map_or(name, |renamed| &renamed.captured_names[name]);
    Ok(&Capture::named(scope, capture)?.1.declaration.tables[name])
}

/// Those of the captures among the names, with their tables as statements name them now.
pub fn declarations<'a>(scope: &'a Scope, names: &BTreeSet<String>) -> Result<Vec<&'a Declaration>> {
    Ok(Capture::among(scope, names)?
        .into_iter()
        .map(|(_, found, capture)| declaration_now(scope, found, capture))
        .collect())
}
