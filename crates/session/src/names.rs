//! Looking up the names in a statement.
//!
//! One name can bring others: `what_if('bills', …)` names a capture, and its statements may name a scenario, whose
//! subqueries name tables. All are looked up before anything is bound.

use std::collections::BTreeSet;
use std::sync::Arc;

use capture::{ask, scenarios};
use cluster::Cluster;
use exact::{Error, Result};
use language::{Answer, Argument, Name, Qualifier, Statement, WhatIf};
use statement::{Scope, User};
use tables::{Entry, Kind, Transaction};

use crate::views::Views;

/// What the names in a session's statements are resolved by.
#[derive(Clone, Copy)]
pub(crate) struct Resolver<'a> {
    pub cluster: &'a Cluster,
    pub transaction: &'a Transaction,
    pub user: &'a User,
    pub arguments: &'a [Argument],
    pub search_path: &'a [String],
    /// The named scenario under which the session asks captures.
    pub scenario: Option<&'a str>,
}

/// A statement's names, looked up.
pub(crate) struct Names {
    pub scope: Scope,
    /// Those that the statement itself mentions.
    pub mentioned: BTreeSet<String>,
    /// Its scenario, after the session's, and with named scenarios written out.
    pub what_if: WhatIf,
    /// The statements in `FROM`, whose rows the caller has to put among the scope's views under these names.
    pub inner: Vec<(String, Statement)>,
    /// The named scenarios that it uses.
    pub scenarios: Vec<Arc<Entry>>,
    /// The relations that those name, or its strings.
    pub indirect: BTreeSet<String>,
}

impl Names {
    /// `qualifier` is for the names inside strings.
    pub async fn of(resolver: &Resolver<'_>, statement: &Statement, qualifier: Option<Qualifier<'_>>) -> Result<Names> {
        let Resolver { cluster, transaction, user, arguments, scenario: selected, .. } = *resolver;
        let mentioned = statement.relations();
        let mut lookup = Lookup {
            cluster,
            transaction,
            user,
            arguments,
            qualifier,
            scope: Scope::default(),
            seen: BTreeSet::new(),
            inner: vec![],
            scenarios: vec![],
            indirect: BTreeSet::new(),
        };
        lookup.open(&mentioned).await?;
        lookup.add(mentioned.clone()).await?;
        let mut what_if = WhatIf::default();
        if let Some(written) = statement.command.what_if() {
            what_if = written.clone().unwrap_or_default();
            if let Some(name) = selected.filter(|_| mentioned.iter().any(|name| lookup.scope.is_capture(name))) {
                what_if = what_if.after(unplaced(name));
            }
            what_if = scenarios::written_out(transaction, what_if, &mut lookup.scenarios).await?;
            let named = what_if.steps().iter().filter(|step| step.is_from_named_scenario());
            lookup.indirect.extend(named.flat_map(|step| step.relations()));
            lookup.add(ask::scenario_names(&lookup.scope, &mentioned, &what_if)?).await?;
        }
        // Like any subquery, a question in parentheses is asked under the scenario around it.
        let around = selected
            .map(unplaced)
            .into_iter()
            .fold(statement.command.what_if().cloned().flatten().unwrap_or_default(), |own, name| own.after(name));
        for (_, inner) in lookup.inner.iter_mut().filter(|(name, _)| name.starts_with("answer(") && !around.is_empty())
        {
            inner.command.put_under(&around);
        }
        let Lookup { scope, inner, scenarios, indirect, .. } = lookup;
        Ok(Names { scope, mentioned, what_if, inner, scenarios, indirect })
    }
}

struct Lookup<'a> {
    cluster: &'a Cluster,
    transaction: &'a Transaction,
    user: &'a User,
    arguments: &'a [Argument],
    qualifier: Option<Qualifier<'a>>,
    scope: Scope,
    seen: BTreeSet<String>,
    inner: Vec<(String, Statement)>,
    scenarios: Vec<Arc<Entry>>,
    indirect: BTreeSet<String>,
}

impl Lookup<'_> {
    /// Takes the snapshot, for the stored names that these are or stand for. It asks the catalog if one is unknown.
    async fn open(&self, mentioned: &BTreeSet<String>) -> Result<()> {
        let mut wanted = BTreeSet::new();
        for name in mentioned {
            match (Answer::named(name, self.arguments, self.qualifier)?, name.split_once('.')) {
                (Some(Answer::WhatIf { capture, .. } | Answer::Sources { capture, .. }), _) => {
                    wanted.extend([capture.text])
                }
                (Some(Answer::Statement(statement)), _) => wanted.extend(statement.relations()),
                (None, Some(("whatif" | "pg_catalog", _))) => {}
                (None, Some((schema, capture))) if is_scenario(&Transaction::reading(self.cluster), schema).await? => {
                    wanted.extend([schema, capture].map(str::to_owned));
                }
                (None, _) => wanted.extend([name.clone()]),
            }
        }
        if wanted.is_empty() { Ok(()) } else { self.transaction.open(&wanted).await }
    }

    /// Looks up these names, and all that they bring.
    async fn add(&mut self, mut pending: BTreeSet<String>) -> Result<()> {
        while let Some(name) = pending.pop_first() {
            if self.seen.contains(&name) {
                continue;
            }
            let answer = match Answer::named(&name, self.arguments, self.qualifier)? {
                Some(answer) => Some(answer),
                None if self.add_stored(&name).await? => None,
                None => self.under_scenario(&name).await?,
            };
            self.seen.insert(name.clone());
            if let Some(answer) = answer {
                pending.extend(Box::pin(self.add_answer(name, answer)).await?);
            }
        }
        Ok(())
    }

    /// Says whether there is a view, a table or a capture of this name.
    async fn add_stored(&mut self, name: &str) -> Result<bool> {
        if self.seen.insert(name.to_owned()) {
            match (Views { cluster: self.cluster, transaction: self.transaction, user: self.user }).view(name).await? {
                Some(view) => _ = self.scope.views.insert(name.to_owned(), view),
                None => self.scope.add_entries(self.transaction, [name.to_owned()]).await?,
            }
        }
        Ok(self.scope.stored.contains_key(name) || self.scope.views.contains_key(name))
    }

    /// Each named scenario shows as a schema, which has every capture.
    async fn under_scenario(&self, name: &str) -> Result<Option<Answer>> {
        let Some((schema, capture)) = name.split_once('.') else { return Ok(None) };
        let answer = Answer::WhatIf { capture: unplaced(capture), what_if: WhatIf::default().after(unplaced(schema)) };
        Ok(is_scenario(self.transaction, schema).await?.then_some(answer))
    }

    /// Gives the further names that its scenario brings.
    async fn add_answer(&mut self, name: String, mut answer: Answer) -> Result<BTreeSet<String>> {
        let (capture, traced, what_if) = match &mut answer {
            Answer::WhatIf { capture, what_if } => (&*capture, None, what_if),
            Answer::Sources { capture, table, what_if, .. } => (&*capture, Some(&*table), what_if),
            Answer::Statement(statement) => {
                self.inner.push((name, (**statement).clone()));
                return Ok(BTreeSet::new());
            }
        };
        self.add_stored(&capture.text).await?;
        let without_position = |error| Error { position: None, ..error };
        let table = match traced {
            Some(table) => ask::source_table(&self.scope, capture, table),
            None => self.scope.get(Kind::Capture, capture).map(|found| &found.entry.table),
        };
        let table = table.map_err(without_position)?.clone();
        let written_out = scenarios::written_out(self.transaction, what_if.clone(), &mut self.scenarios).await;
        *what_if = written_out.map_err(without_position)?;
        let further = ask::scenario_names(&self.scope, &BTreeSet::from([capture.text.clone()]), what_if)?;
        self.indirect.extend(further.iter().chain([&capture.text]).cloned());
        self.scope.answers.insert(name, (table, answer));
        Ok(further)
    }
}

/// A name that is not written in the statement.
fn unplaced(text: &str) -> Name {
    Name { text: text.to_owned(), position: 1 }
}

async fn is_scenario(transaction: &Transaction, name: &str) -> Result<bool> {
    Ok(transaction.find(name).await?.is_some_and(|found| found.entry.kind() == Kind::Scenario))
}
