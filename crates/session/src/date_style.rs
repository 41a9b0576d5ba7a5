//! Statements under `DateStyle = DMY`.
//!
//! Views, scenarios and captures are kept as SQL, which must mean the same to every session, and so has the month first.
//! A statement that neither keeps nor reads such SQL has its own dates read with the day first. In any other, the binder refuses
//! to make a date of a text whose order may matter.
//!
//! It is not told which parts of its text are views. So if it finds such a place, it is shown the session's own words once more, with
//! each view as a bare list of columns and without named scenarios. If those pass, the place is in stored SQL.

use std::collections::BTreeSet;

use capture::{ask, why_not};
use exact::{Error, Result};
use futures::FutureExt;
use language::{Answer, Binder, Command, Dates, Statement, WhatIf, check_constants_are_unambiguous};
use statement::Scope;

use crate::dispatch::describe_resolved;
use crate::names::{Names, Resolver};
use crate::resolve::{Resolved, without_position};
use crate::view_columns::points_for;

/// How to bind a statement that is inside `depth` others.
pub(crate) async fn dates(
    resolver: Resolver<'_>,
    written: &Statement,
    (resolved, names): (&Resolved<'_>, &Names),
    depth: usize,
) -> Result<Dates> {
    match resolver.dates {
        Dates::MonthFirst => Ok(Dates::MonthFirst),
        _ if depth == 0 => with_day_first(resolver, written, resolved, names).boxed().await,
        Dates::Unambiguous => check_constants_are_unambiguous(&written.text).map(|()| Dates::Unambiguous),
        decided => Ok(decided),
    }
}

async fn with_day_first(
    resolver: Resolver<'_>,
    written: &Statement,
    resolved: &Resolved<'_>,
    names: &Names,
) -> Result<Dates> {
    use Command::*;
    let Names { scope, what_if, inner, .. } = names;
    let reads_only_tables = resolved.statement().text == resolved.qualified.text
        && what_if.is_empty()
        && inner.is_empty()
        && scope.answers.is_empty()
        && !scope.stored.keys().any(|name| scope.is_capture(name));
    match &written.command {
        Select { .. } | Insert(_) | Change(_) | CreateTableAs(_) | CopyTo(_) if reads_only_tables => {
            return Ok(Dates::DayFirst);
        }
        CreateScenario(create) => check_named_scenario(resolver, &create.what_if).await?,
        _ => check_constants_are_unambiguous(&written.text)?,
    }
    if !bind(resolver, written, &[]).await.is_err_and(|error| Dates::is_refusal(&error)) {
        return Ok(Dates::Unambiguous);
    }
    bind(Resolver { omits_stored_sql: true, ..resolver }, written, &[]).await.map(|()| Dates::AsStored)
}

/// Describes a statement, and refuses each date whose order may matter.
async fn bind(resolver: Resolver<'_>, statement: &Statement, point: &[language::Coordinate]) -> Result<()> {
    let resolver = Resolver { dates: Dates::Unambiguous, ..resolver };
    let (resolved, names) = resolver.resolve(statement, 0).await?;
    let described = describe_resolved(resolver, resolved.statement(), names, point, 0).boxed().await;
    described.map(drop).map_err(|error| resolved.blame(error))
}

/// Binds the parts of a statement that its description has no need of.
pub(crate) fn bind_the_rest(
    binder: &mut Binder,
    command: &Command,
    scope: &Scope,
    (mentioned, what_if): (&BTreeSet<String>, &WhatIf),
) -> Result<()> {
    match command {
        Command::CreateView(create) => _ = binder.another().fields(&create.select)?,
        Command::CreateCapture(create) => _ = binder.capture(create)?,
        _ => {}
    }
    let mut scenarios = vec![(what_if, what_if.names_read(mentioned.clone()))];
    for (_, call) in scope.answers.values() {
        let (Answer::WhatIf { capture, what_if } | Answer::Sources { capture, what_if, .. }) = call else { continue };
        scenarios.push((what_if, what_if.names_read([capture.text.clone()].into())));
        ask::check_scenario(binder, scope, &[capture.text.clone()].into(), what_if)?;
        if let Answer::Sources { condition, .. } = call {
            why_not::Question::bind(binder, scope, capture, condition).map_err(without_position)?;
        }
    }
    // A column may be a text to one capture, and a date to another.
    for (what_if, read) in scenarios {
        for name in read.into_iter().filter(|name| scope.is_capture(name)) {
            let asked = BTreeSet::from([name]);
            let declarations = ask::declarations(scope, &asked)?;
            let known = what_if.only(|place| declarations.iter().any(|it| what_if.steps()[place].is_known_to(it)));
            ask::check_scenario(binder, scope, &asked, &known)?;
        }
    }
    Ok(())
}

async fn check_named_scenario(resolver: Resolver<'_>, what_if: &WhatIf) -> Result<()> {
    let resolver = Resolver { omits_stored_sql: true, scenario: None, ..resolver };
    for step in what_if.steps() {
        step.check_unambiguous().map_err(|error| step.blame(error))?;
        for call in step.relations().into_iter().filter(|name| Answer::is_call(name)).collect::<Vec<_>>() {
            let (statement, mut outcomes) = (Statement::parse(&format!("SELECT 1 FROM {call}"))?, vec![]);
            for point in points_for(&call) {
                outcomes.push(bind(resolver, &statement, &point).await);
            }
            // It has to be bound for some types of its inputs, and refused for none.
            let rank = |outcome: &Result<()>| {
                outcome.as_ref().map_or_else(|it| if Dates::is_refusal(it) { 0 } else { 2 }, |()| 1)
            };
            let outcome = outcomes.into_iter().min_by_key(rank).expect("there is always a point");
            outcome.map_err(|error| Error { position: Some(step.position), ..error })?;
        }
    }
    Ok(())
}
