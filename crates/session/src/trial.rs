//! Binding a text only to learn which functions its calls mean, or whether it can still be bound. See [`Callees`].

use exact::Result;
use futures::FutureExt;
use language::{Choices, Command, Statement, quote_with_schema};
use tables::{Body, Callees, Calls, Entry, Settle, Transaction, View};

use crate::dispatch::describe;
use crate::names::Resolver;

/// Under this name a function has no overloads.
const ALONE: &str = "as called alone";

pub(crate) fn settler(resolver: Resolver<'_>) -> Box<Settle<'_>> {
    Box::new(move |text| {
        async move { settled(resolver, resolver.transaction.callees(&text, None).await?).await }.boxed()
    })
}

/// The callees of a query or of a `CREATE SCENARIO`, each as the binder chooses it.
pub(crate) async fn settled(resolver: Resolver<'_>, mut callees: Callees) -> Result<Callees> {
    if callees.are_settled() {
        return Ok(callees);
    }
    let (tried, choices) = (Statement::parse(&callees.with_stubs())?, Choices::default());
    let statements = match &tried.command {
        // One may read what is yet to be made, and the others are bound all the same.
        Command::CreateScenario(create) => {
            create.what_if.steps().iter().map(|step| Statement::parse(&step.in_statement())).collect::<Result<_>>()?
        }
        _ => vec![tried],
    };
    for statement in &statements {
        let seen = resolver.transaction.frozen().await?;
        bind(Resolver { choices: Some(&choices), ..resolver }, &seen, statement)
            .await
            .map(Some)
            .or_else(Calls::undescribed)?;
    }
    callees.keep(&choices);
    Ok(callees)
}

/// The callees of a view or a function. If it is of format 4 and has not recorded them, they are settled now and recorded `there`.
pub(crate) async fn callees_of(resolver: Resolver<'_>, holder: &Entry, there: &Transaction) -> Result<Callees> {
    let view = holder.view().expect("it is a view or a function");
    let mut callees = resolver.transaction.callees(&view.query, Some(holder)).await?;
    if holder.recorded_callees().is_some() {
        return Ok(callees);
    }
    let choices = Choices::default();
    let tried = with_view(holder, View { query: callees.with_stubs(), ..view.clone() });
    bind_definition(Resolver { choices: Some(&choices), ..resolver }, tried)
        .await
        .map(Some)
        .or_else(Calls::undescribed)?;
    callees.keep(&choices);
    if callees.are_settled() {
        // A function's binding has no columns, and its name has its types.
        let relations =
            view.inputs.iter().filter(|input| !input.columns.is_empty() || !language::is_identity(&input.name));
        let inputs = relations.cloned().chain(callees.bindings()).collect();
        let calls = Some(Calls { functions: Some(callees.record()), ..view.calls.clone().unwrap_or_default() });
        there.put(with_view(holder, View { inputs, calls, is_written: true, ..view.clone() }), vec![]);
    }
    Ok(callees)
}

fn with_view(holder: &Entry, view: View) -> Entry {
    let body = match holder.signature() {
        Some(signature) => Body::Function(signature.clone(), view),
        None => Body::View(view),
    };
    Entry { body, ..holder.clone() }
}

/// Binds a view's query or a function's body, as it would be for whoever needs all that it gives.
pub(crate) async fn bind_definition(resolver: Resolver<'_>, entry: Entry) -> Result<()> {
    let (query, name) = match entry.signature() {
        Some(signature) => (signature.call_of(ALONE), signature.identity(ALONE)),
        None => (format!("SELECT * FROM {}", quote_with_schema(&entry.table.name)), entry.table.name.clone()),
    };
    let seen = resolver.transaction.frozen().await?;
    seen.put(entry.renamed(&name), vec![]);
    bind(resolver, &seen, &Statement::parse(&query)?).await
}

/// `seen` is a copy, which cannot move the statement's snapshot.
async fn bind(resolver: Resolver<'_>, seen: &Transaction, statement: &Statement) -> Result<()> {
    let resolver = Resolver { transaction: seen, scenario: None, is_for_client: false, ..resolver };
    describe(resolver, statement, 0).await.map(drop)
}
