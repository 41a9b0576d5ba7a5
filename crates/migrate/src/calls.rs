//! Views and named scenarios of earlier formats, which did not record the columns of their questions.
//!
//! They get those that the questions have at the upgrade. That takes the binder, so it comes after all else is converted. A `COMPARE`
//! may have other columns than the earlier program gave it, and a view that could then show the wrong ones is refused.

use cluster::Cluster;
use exact::Result;
use futures::FutureExt;
use language::{CallSite, Command, Statement, quote_with_schema};
use tables::{Body, Calls, Describe, Entry, NamedScenario, Transaction, View};

use crate::steps::comparisons::{may_go_by_place, refusal};

/// Its text as a statement, if that has questions which are not recorded.
pub(crate) fn unrecorded(entry: &Entry) -> Option<String> {
    let statement = match &entry.body {
        Body::View(View { calls: None, refusal: None, query, .. }) => query.clone(),
        Body::Scenario(NamedScenario { calls: None, text, .. }) => NamedScenario::statement(text),
        _ => return None,
    };
    CallSite::all_within(&statement).is_ok_and(|sites| !sites.is_empty()).then_some(statement)
}

/// `hiding_keys` are the views, and the captures that have a `DISTINCT`.
pub(crate) async fn recorded(
    cluster: &Cluster,
    old: &Entry,
    statement: &str,
    describe: &Describe<'_>,
    hiding_keys: &[&Entry],
) -> Result<Entry> {
    let as_meant = |question: String| {
        let describing = async move {
            match Transaction::reading(cluster).write_out_question(old, &question).await {
                Ok(question) => describe(question).await,
                Err(error) => Calls::undescribed(error),
            }
        };
        describing.boxed()
    };
    let (mut entry, mut calls) = (old.clone(), Calls::of(statement, &as_meant).await?);
    // Version 0.4 took no number for a key behind a `DISTINCT` or a question.
    let text = View::as_written(statement).to_lowercase();
    let words = Vec::from_iter(text.split(|it: char| !it.is_alphanumeric() && it != '_'));
    let mut compared = words.iter().skip_while(|word| **word != "compare");
    let is_named = |it: &&Entry| {
        old.asked().iter().any(|binding| binding.id == it.id)
            || it.table.name.rsplit('.').take(1).any(|bare| words.contains(&bare))
    };
    let is_in_doubt = calls.columns.iter().flatten().any(|columns| has_number_as_key(columns))
        && (compared.any(|word| ["distinct", "what", "what_if", "answer"].contains(word))
            || hiding_keys.iter().any(is_named))
        && may_go_by_place(View::as_written(statement));
    match &mut entry.body {
        Body::Scenario(scenario) => {
            scenario.calls = Some(calls);
            scenario.names.iter_mut().filter(|_| is_in_doubt).for_each(|binding| binding.id = tables::Id::UNKNOWN);
        }
        Body::View(view) => {
            let then = Vec::from_iter(entry.table.columns.iter().map(|column| column.name.clone()));
            let fields = describe(quote_with_schema(&entry.table.name)).await?;
            let now = fields.map_or(then.clone(), |fields| fields.into_iter().map(|field| field.name).collect());
            let has_list =
                |it: Statement| matches!(it.command, Command::Select { select, .. } if select.has_column_list());
            let is_shifted = match (words.contains(&"compare"), Statement::parse(statement).is_ok_and(has_list)) {
                (true, true) => now != then,
                (true, false) => !then.iter().all(|name| now.contains(name)),
                (false, has_list) => has_list && !now.starts_with(&then),
            };
            let shows_all = text.starts_with("select *")
                && then.last().is_some_and(|name| name == "change")
                && calls.columns.iter().flatten().all(|columns| columns.len() <= then.len());
            if is_shifted || (is_in_doubt && !shows_all) {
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

/// Whether these are the columns of a `COMPARE` that has one.
fn has_number_as_key(columns: &[(String, exact::Type)]) -> bool {
    let is_compared = |name: &str| ["_baseline", "_scenario", "_difference"].iter().any(|end| name.ends_with(end));
    columns.iter().any(|(name, _)| name == "change")
        && columns.iter().any(|(name, ty)| ty.is_number() && !is_compared(name))
}
