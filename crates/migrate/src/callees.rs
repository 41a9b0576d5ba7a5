//! Views, functions and named scenarios of earlier formats, which recorded neither each call's function nor whose captures and scenarios they read.
//!
//! First each call is given the candidates that it had in format 4. Once all texts have those, and so can be written out, the binder chooses
//! among them. A scenario keeps them all.

use std::collections::BTreeMap;

use cluster::Cluster;
use exact::Result;
use language::{FunctionCall, Kind, Mention, function_name, in_schema, is_identity, split_at_defaults};
use tables::{Body, Calls, Entry, Id, Maker, NamedScenario, Transaction};

use crate::Settler;

/// Whether it is a text that [`with_candidates`] has yet to be applied to. Its questions are recorded before.
pub(crate) fn lacks_candidates(entry: &Entry) -> bool {
    statement_of(entry).is_some()
        && entry.calls().is_none_or(|calls| calls.functions.is_none())
        && crate::calls::unrecorded(entry).is_none()
}

/// The same for [`settled`].
pub(crate) fn is_unsettled(entry: &Entry) -> bool {
    entry.calls().is_some_and(|calls| calls.functions.is_some() && calls.makers.is_none())
}

fn statement_of(entry: &Entry) -> Option<String> {
    match &entry.body {
        Body::Scenario(scenario) => Some(NamedScenario::statement(&scenario.text)),
        _ => Some(entry.view()?.query.clone()),
    }
}

fn with_calls(mut entry: Entry, calls: Calls) -> Entry {
    match &mut entry.body {
        Body::Scenario(scenario) => scenario.calls = Some(calls),
        Body::View(view) | Body::Function(_, view) => view.calls = Some(calls),
        _ => unreachable!("it has a text"),
    }
    entry
}

/// In format 4, a text had one list of the functions that any of its calls could mean.
pub(crate) async fn with_candidates(transaction: &Transaction, old: &Entry) -> Result<Entry> {
    let statement = statement_of(old).expect("it has a text");
    let (mut record, mut untold) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
    let is_input = |id| old.view().is_some_and(|view| view.inputs.iter().any(|input| input.id == id));
    // A text that cannot be read fails whoever uses it, in its own words.
    for call in FunctionCall::all_within(&statement).unwrap_or_default() {
        let (mut functions, mut gone) = (transaction.functions_for(&call).await?, vec![]);
        if let Body::Scenario(scenario) = &old.body {
            let known = Vec::from_iter(scenario.functions.iter().filter(|it| function_name(it) == call.name.name));
            functions.retain(|function| known.is_empty() || known.contains(&&function.table.name));
            for identity in known {
                gone.extend(transaction.find_readable(identity).await?.is_none().then(|| identity.clone()));
            }
        } else if functions.iter().any(|function| is_input(function.id)) {
            functions.retain(|function| is_input(function.id) || old.id == function.id);
        }
        untold.extend(functions.iter().filter(|it| it.has_untold_texts()).map(|it| (it.table.name.clone(), it.id)));
        untold.extend(gone.iter().map(|identity| (identity.clone(), Id::UNKNOWN)));
        let identities = functions.iter().map(|function| function.table.name.clone()).chain(gone);
        record.entry(call.bare_name().to_owned()).or_default().push(identities.collect());
    }
    let (functions, untold) = (Some(record), untold.into_iter().collect());
    let calls = Calls { functions, untold, is_of_format_4: true, ..old.calls().cloned().unwrap_or_default() };
    Ok(with_calls(old.clone(), calls))
}

/// With each call's one function, and with the makers of today.
pub(crate) async fn settled(
    cluster: &Cluster,
    transaction: &Transaction,
    old: &Entry,
    settle: Settler,
) -> Result<Entry> {
    let (statement, mut entry) = (statement_of(old).expect("it has a text"), old.clone());
    let mut calls = old.calls().cloned().expect("it has its candidates");
    if let Body::View(view) | Body::Function(_, view) = &mut entry.body
        && calls.functions.iter().any(|record| !record.is_empty())
        && let Some(mut callees) = settle(cluster.clone(), old.clone()).await.map(Some).or_else(Calls::undescribed)?
    {
        if old.signature().is_some_and(|signature| signature.is_quoted) {
            callees.leave_open(split_at_defaults(&statement)?.0.chars().count());
        }
        // A function's binding has no columns, and its name has its types.
        view.inputs.retain(|input| !input.columns.is_empty() || !is_identity(&input.name));
        view.inputs.extend(callees.bindings().into_iter().filter(|function| function.id != old.id));
        calls = callees.recorded_in(calls);
    }
    let makers =
        makers(transaction, &statement, !calls.columns.is_empty()).await.map(Some).or_else(Calls::undescribed)?;
    Ok(with_calls(entry, Calls { makers: Some(makers.unwrap_or_default()), ..calls }))
}

/// The strings of a text that `has_questions` follow its reader's search path, which may have any schema.
async fn makers(transaction: &Transaction, statement: &str, has_questions: bool) -> Result<Vec<Maker>> {
    let mut makers = transaction.makers(statement, None).await?;
    let entries = if has_questions { transaction.entries().await? } else { vec![] };
    for schema in entries.iter().filter(|entry| entry.kind() == Kind::Schema) {
        let schema = schema.table.name.trim_end_matches('.');
        let qualifier = |mention: &Mention| Ok(mention.is_bare.then(|| in_schema(schema, &mention.name)));
        let mut further = transaction.makers(statement, Some(&qualifier)).await?;
        further.retain(|maker| !makers.contains(maker));
        makers.extend(further);
    }
    Ok(makers)
}
