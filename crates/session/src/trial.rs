//! Binding a text only to learn which functions its calls mean, or whether it can still be bound. See [`Callees`].

use std::collections::BTreeSet;
use std::sync::Arc;

use cluster::Cluster;
use exact::Result;
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{Choices, Command, Signature, Statement, quote_with_schema};
use tables::{Body, Callees, Calls, Entry, Settle, Transaction, View};

use crate::dispatch::describe;
use crate::names::Resolver;
use crate::view_columns::{Committed, committed_columns, on_a_worker};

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

/// What a migration needs of the binder.
pub(crate) fn means(stores: Arc<lake::files::Stores>) -> migrate::Means {
    migrate::Means { describer: committed_columns, settler: settled_as_committed, stores }
}

/// The callees of a committed view or function, each as the binder chooses it among those that are recorded.
fn settled_as_committed(cluster: Cluster, holder: Entry) -> BoxFuture<'static, Result<Callees>> {
    let settling = async move {
        let committed = Committed::of(cluster).await?;
        let (view, choices) = (holder.view().expect("it is a view or a function"), Choices::default());
        let resolver = Resolver { choices: Some(&choices), ..committed.resolver() };
        let mut callees = resolver.transaction.callees(&view.query, Some(&holder)).await?;
        let tried = with_view(&holder, View { query: callees.with_stubs(), ..view.clone() });
        let defaults = holder.signature().map_or(0, Signature::defaults);
        for left_out in BTreeSet::from([0, defaults]) {
            bind_with_defaults(resolver, tried.clone(), left_out).await.map(Some).or_else(Calls::undescribed)?;
        }
        callees.keep(&choices);
        Ok(callees)
    };
    on_a_worker(settling.boxed())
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
    bind_with_defaults(resolver, entry, 0).await
}

/// The same for a call that leaves out so many arguments.
async fn bind_with_defaults(resolver: Resolver<'_>, entry: Entry, left_out: usize) -> Result<()> {
    let (query, name) = match entry.signature() {
        Some(signature) => (signature.call_of(ALONE, signature.parameters.len() - left_out), signature.identity(ALONE)),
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
