//! Statements under `DateStyle = DMY`.
//!
//! Views, scenarios and captures are kept as SQL, which must mean the same to every session, and so has the month first.
//! A statement that neither keeps nor reads such SQL has its own dates read with the day first. In any other, the binder refuses
//! to make a date of a text whose order may matter.
//!
//! If it finds such a place, it is shown the statement once more, with a mark on each view, and excuses those and the named scenarios.
//! If the rest passes, the place is in stored SQL. The text that is run has no marks, since a capture would keep them.

use std::collections::BTreeSet;

use capture::{ask, why_not};
use exact::{Error, Result};
use futures::FutureExt;
use language::{
    Answer, Binder, Command, Coordinate, Dates, Declaration, Mention, Rewritten, Statement, WhatIf,
    check_constants_are_unambiguous, quote, quote_with_schema,
};

use crate::dispatch::{describe_resolved, fields};
use crate::names::{Names, Resolver};
use crate::questions;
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
    bind(Resolver { excuses_stored_sql: true, ..resolver }, written, &[]).await.map(|()| Dates::AsStored)
}

/// Describes a statement, and refuses each date whose order may matter.
async fn bind(resolver: Resolver<'_>, statement: &Statement, point: &[Coordinate]) -> Result<()> {
    let resolver = Resolver { dates: Dates::Unambiguous, ..resolver };
    let (resolved, names) = resolver.resolve(statement, 0).await?;
    let described = describe_resolved(resolver, resolved.statement(), names, point, 0).boxed().await;
    described.map(drop).map_err(|error| resolved.blame(error))
}

/// The text with [`Dates::STORED`] on each view that it reads, if the resolver wants that.
pub(crate) async fn with_views_marked(resolver: Resolver<'_>, text: &str) -> Result<Option<Rewritten>> {
    if !resolver.excuses_stored_sql {
        return Ok(None);
    }
    let mut marked = vec![];
    for mention in Mention::all_in(text)? {
        if mention.is_read()
            && resolver.transaction.find(&mention.name).await?.is_some_and(|it| it.entry.view().is_some())
        {
            let item = format!("(SELECT * FROM {} AS {})", quote_with_schema(&mention.name), quote(Dates::STORED));
            marked.push((mention.clone(), mention.replaced_by(item)));
        }
    }
    Ok(Some(Rewritten::new(text, marked)))
}

/// Binds all that the session has written, also what a description has no need of. The scope has the questions' columns.
pub(crate) async fn check_all_parts(
    resolver: Resolver<'_>,
    statement: &Statement,
    names: &mut Names,
    point: &[Coordinate],
    depth: usize,
) -> Result<()> {
    let mut asked_within = vec![];
    for question in &names.inner {
        if !question.around.is_empty() {
            asked_within.push((question.around.clone(), question.reach(resolver, &[], depth).await?.declarations));
        }
    }
    let own = bind_own_parts(&mut resolver.binder(&names.scope, point), statement, names, &asked_within)?;
    if resolver.excuses_stored_sql {
        names.inner.retain(|question| own.contains(&question.name));
        questions::describe(resolver, statement, names, point, depth).boxed().await?;
    }
    Ok(())
}

/// Gives the session's own calls and questions. `asked_within` has the statements that questions stand under, with what those ask.
fn bind_own_parts(
    binder: &mut Binder,
    statement: &Statement,
    names: &Names,
    asked_within: &[(WhatIf, Vec<Declaration>)],
) -> Result<BTreeSet<String>> {
    let Names { scope, mentioned, what_if, .. } = names;
    match &statement.command {
        Command::CreateView(create) => _ = binder.another().fields(&create.select)?,
        Command::CreateCapture(create) => _ = binder.capture(create)?,
        _ => _ = fields(binder, scope, what_if, statement)?,
    }
    let (mut pending, mut own) = (vec![(what_if, mentioned.clone())], BTreeSet::new());
    while let Some((what_if, asked)) = pending.pop() {
        ask::check_scenario(binder, scope, &asked, what_if)?;
        // A column may be a text to one capture, and a date to another.
        let declarations = ask::declarations(scope, &what_if.names_read(asked))?;
        for step in what_if.unchecked().steps().iter().filter(|step| !step.is_from_named_scenario()) {
            let within = asked_within.iter().filter(|(around, _)| around.has(step)).flat_map(|(_, asked)| asked);
            for known in declarations.iter().copied().chain(within).filter(|it| step.is_known_to(it)) {
                match (step.is_setting(), step.is_joined) {
                    (true, true) => _ = binder.joined_setting(step, known)?,
                    (true, false) => _ = binder.setting(step, known)?,
                    (false, _) => _ = binder.change(step, &known.tables[&step.target.text])?,
                }
            }
        }
        for name in binder.own_calls().into_iter().filter(|name| own.insert(name.clone())) {
            let Some((_, call)) = scope.answers.get(&name) else { continue };
            let (Answer::WhatIf { capture, what_if } | Answer::Sources { capture, what_if, .. }) = call else {
                continue;
            };
            pending.push((what_if, [capture.text.clone()].into()));
            if let Answer::Sources { condition, .. } = call {
                why_not::Question::bind(binder, scope, capture, condition).map_err(without_position)?;
            }
        }
    }
    Ok(own)
}

async fn check_named_scenario(resolver: Resolver<'_>, what_if: &WhatIf) -> Result<()> {
    let resolver = Resolver { excuses_stored_sql: true, scenario: None, ..resolver };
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
