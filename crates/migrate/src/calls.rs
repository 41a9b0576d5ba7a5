//! Views and named scenarios of earlier formats, which did not record the columns of their questions.
//!
//! They get those that the earlier program would give at the upgrade. That takes the binder, so it comes after all else is converted.
//! A `COMPARE` may find other keys today. Its columns are then found by their names, and one that is gone fails only whoever reads it.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use cluster::Cluster;
use exact::Result;
use futures::FutureExt;
use language::{CallSite, Command, Statement, quote_with_schema};
use tables::{Body, Calls, Describe, Entry, NamedScenario, Transaction, View};

use crate::steps::comparisons::{picks_by_place, refusal};
use crate::{v1, v2};

/// Its text as a statement and the format that it is from, if that has questions which are not recorded.
pub(crate) fn unrecorded(entry: &Entry) -> Option<(String, u8)> {
    let format = |calls: &Option<Calls>| match calls {
        Some(calls) => calls.is_of_format_1.then_some(v1::FORMAT),
        None => Some(v2::FORMAT),
    };
    let (format, statement) = match &entry.body {
        Body::View(View { calls, refusal: None, query, .. }) => (format(calls)?, query.clone()),
        Body::Scenario(NamedScenario { calls, text, .. }) => (format(calls)?, NamedScenario::statement(text)),
        _ => return None,
    };
    CallSite::all_within(&statement).is_ok_and(|sites| !sites.is_empty()).then_some((statement, format))
}

pub(crate) async fn recorded(
    cluster: &Cluster,
    old: &Entry,
    statement: &str,
    format: u8,
    describe: &Describe<'_>,
) -> Result<Entry> {
    // Nothing inside a string can be recorded.
    let has_moved = &AtomicBool::new(false);
    let as_meant = |question: String| {
        let describing = async move {
            let has_strings = !question.starts_with('(');
            match Transaction::reading(cluster).write_out_question(old, &question).await {
                Ok(question) => describe(question.text).await.inspect(|described| {
                    has_moved.fetch_or(has_strings && described.iter().any(|it| it.has_moved_inside), Relaxed);
                }),
                Err(error) => Calls::undescribed(error),
            }
        };
        describing.boxed()
    };
    let (mut entry, mut calls) = (old.clone(), Calls::of(statement, &as_meant).await?);
    // A sample lacks the call's statements, which may have such a question too.
    for site in CallSite::all_within(statement)? {
        if site.text != site.sample {
            as_meant(site.text).await?;
        }
    }
    match &mut entry.body {
        Body::Scenario(scenario) => {
            scenario.calls = Some(calls);
            scenario
                .names
                .iter_mut()
                .filter(|_| has_moved.load(Relaxed))
                .for_each(|binding| binding.id = tables::Id::UNKNOWN);
        }
        Body::View(view) => {
            // Its own columns show whether those of its question had already moved before the upgrade.
            let then = Vec::from_iter(entry.table.columns.iter().map(|column| column.name.clone()));
            let described = describe(quote_with_schema(&entry.table.name)).await?;
            let now = described.map_or(then.clone(), |it| it.columns.into_iter().map(|(name, _)| name).collect());
            let has_list =
                |it: Statement| matches!(it.command, Command::Select { select, .. } if select.has_column_list());
            let text = View::as_written(statement);
            let compares =
                text.split(|it: char| !it.is_alphanumeric() && it != '_').any(|it| it.eq_ignore_ascii_case("compare"));
            let is_shifted = match (compares, Statement::parse(statement).is_ok_and(has_list)) {
                (true, true) => now != then,
                (true, false) => !then.iter().all(|name| now.contains(name)),
                (false, has_list) => has_list && !now.starts_with(&then),
            };
            if is_shifted
                || has_moved.load(Relaxed)
                || (format == v1::FORMAT && calls.columns.contains(&None) && picks_by_place(text))
            {
                view.refusal = Some(refusal(&entry.table.name));
            }
            // One that has just a question's columns tells their order.
            for columns in calls.columns.iter_mut().flatten().filter(|it| it.iter().map(|it| &it.0).eq(&now)) {
                if now != then && now.len() == then.len() && then.iter().all(|name| now.contains(name)) {
                    columns.sort_by_key(|(name, _)| then.iter().position(|own| own == name));
                }
            }
            view.calls = Some(calls);
        }
        _ => {}
    }
    Ok(entry)
}
