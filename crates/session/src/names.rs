//! Looking up the names in a statement.
//!
//! One name can bring others: `what_if('bills', …)` names a capture, and its statements may name a scenario, whose
//! subqueries name tables. All are looked up before anything is bound.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use capture::{ask, scenarios};
use cluster::Cluster;
use exact::{Dates, Result};
use language::{Answer, Argument, Binder, Command, Coordinate, Name, Qualifier, Statement, Step, WhatIf, truncated};
use statement::{Authority, Judge, Scope, User};
use tables::{Entry, Kind, Reader, Transaction, Uses};

use crate::questions::Question;
use crate::resolve::without_position;
use crate::views::Views;

/// What the names in a session's statements are resolved by.
#[derive(Clone, Copy)]
pub(crate) struct Resolver<'a> {
    pub cluster: &'a Cluster,
    pub lakes: &'a lake::Lakes,
    pub transaction: &'a Transaction,
    pub user: &'a User,
    pub authority: &'a dyn Authority,
    pub arguments: &'a [Argument],
    pub dates: Dates,
    pub search_path: &'a [String],
    /// The schema that `"$user"` has put into the search path.
    pub user_schema: Option<&'a str>,
    /// The named scenario under which the session asks captures.
    pub scenario: Option<&'a str>,
    pub key_rule: statement::KeyRule,
    /// Present inside a question that [has captured types](statement::Call::has_captured_types). Its own are described with those.
    pub captured_by: Option<&'a statement::Call>,
    /// The captures whose former names of columns a statement is described with.
    pub asked_for: &'a [tables::Found],
    /// False if the client gets nothing of the statement but its columns, and none of its errors. Then no right is needed.
    pub is_for_client: bool,
    /// Tells whether a right that a block's snapshot has still holds. It may be absent outside a block.
    pub described_in: Option<&'a statement::Call>,
    /// Present in a trial.
    pub choices: Option<&'a language::Choices>,
}

impl<'a> Resolver<'a> {
    pub fn judge(&self) -> Judge<'a> {
        Judge { transaction: self.transaction, authority: self.authority, askers: std::slice::from_ref(self.user) }
    }

    /// For whom texts are written out. The `judge` is its own.
    pub fn reader<'r>(&self, judge: &'r Judge<'_>, qualifier: Option<Qualifier<'r>>) -> Reader<'r> {
        Reader { dates: self.dates, rights: self.is_for_client.then_some(judge), qualifier }
    }

    /// For a statement that is only described, at this point.
    pub fn binder(&self, scope: &'a Scope, point: &[Coordinate]) -> Binder<'a> {
        let binder = Binder::new(scope, self.arguments).at_time(self.transaction.began_at).with_dates(self.dates);
        let mut binder = binder.noting(self.choices);
        binder.move_to(point.to_vec());
        binder
    }
}

/// A statement's names, looked up.
pub(crate) struct Names {
    pub scope: Scope,
    /// Those that the statement itself mentions.
    pub mentioned: BTreeSet<String>,
    /// Its scenario, after the session's, and with named scenarios written out.
    pub what_if: WhatIf,
    /// The statements in `FROM`, one for each place where such a one is read.
    pub inner: Vec<Question>,
    /// The names that its scenarios bring, also those in strings.
    pub of_scenarios: BTreeSet<String>,
    /// Its views, functions and named scenarios, and what those read.
    pub uses: Uses,
}

impl Names {
    /// `qualifier` is for the names inside strings.
    pub async fn of(resolver: &Resolver<'_>, statement: &Statement, qualifier: Option<Qualifier<'_>>) -> Result<Names> {
        let Resolver { transaction, scenario: selected, .. } = *resolver;
        let mentioned = statement.relations();
        let mut lookup = Lookup::new(*resolver, qualifier);
        let mut what_if = statement.command.what_if().cloned().flatten().unwrap_or_default();
        // An axis or a target is asked without the statements.
        let in_select =
            if let Command::Explore { select, .. } = &statement.command { Some(select.relations()) } else { None };
        let asked = in_select.as_ref().unwrap_or(&mentioned);
        lookup.open(&mentioned).await?;
        lookup.add(mentioned.clone()).await?;
        if statement.command.what_if().is_some() || matches!(statement.command, Command::Change(_)) {
            what_if = lookup.add_scenario(asked, what_if).await?;
            if let Some(name) = selected
                && lookup.reads_capture(&mentioned, &what_if).await?
            {
                let is_whole = truncated(name) == name || is_scenario(transaction, name).await?;
                let name = if is_whole { name } else { truncated(name) };
                what_if = lookup.add_scenario(asked, what_if.after(unplaced(name))).await?;
            }
        }
        if !lookup.scenarios.is_empty() {
            lookup.match_names().await?;
        }
        // Only a stored scenario's statement has such a name. Elsewhere it would be a second one for a table, with no rights of its own.
        if let Some(name) = mentioned.iter().find(|name| lookup.scope.references.contains_key(*name)) {
            return Err(tables::unknown(Kind::Table, &unplaced(name)));
        }

        lookup.forget_idle_tables(asked, &mentioned, &what_if);
        let Lookup { scope, inner, of_scenarios, uses, .. } = lookup;
        let inner = Question::at_each_place(&inner, &scope, &what_if, &mentioned);
        Ok(Names { scope, mentioned, what_if, inner, of_scenarios, uses })
    }

    /// Whether the name is that of a table which one of the captures was made from, and which is not itself read.
    pub fn is_behind_a_capture(&self, name: &str) -> bool {
        let mut pinned = self.scope.stored.values().filter_map(|found| found.entry.origin()).flat_map(|it| &it.tables);
        !self.scope.stored.contains_key(name) && pinned.any(|table| table.name == name)
    }
}

struct Lookup<'a> {
    resolver: Resolver<'a>,
    transaction: &'a Transaction,
    arguments: &'a [Argument],
    qualifier: Option<Qualifier<'a>>,
    scope: Scope,
    seen: BTreeSet<String>,
    inner: BTreeMap<String, Arc<Statement>>,
    /// Those that are not empty.
    scenarios: Vec<WhatIf>,
    of_scenarios: BTreeSet<String>,
    uses: Uses,
    /// How many of those scenarios, and of the scope's stored names, have been matched with each other. Both only grow.
    matched: Option<(usize, usize)>,
}

impl<'a> Lookup<'a> {
    fn new(resolver: Resolver<'a>, qualifier: Option<Qualifier<'a>>) -> Lookup<'a> {
        Lookup {
            resolver,
            transaction: resolver.transaction,
            arguments: resolver.arguments,
            qualifier,
            scope: Scope { key_rule: resolver.key_rule, ..Scope::default() },
            seen: BTreeSet::new(),
            inner: BTreeMap::new(),
            scenarios: vec![],
            of_scenarios: BTreeSet::new(),
            uses: Uses::default(),
            matched: None,
        }
    }

    async fn match_names(&mut self) -> Result<()> {
        let counts = Some((self.scenarios.len(), self.scope.stored.len()));
        if self.matched != counts {
            ask::match_names(&mut self.scope, self.transaction, &self.scenarios).await?;
            self.matched = counts;
        }
        Ok(())
    }

    /// A table that nothing here reads needs no right or lake for being changed by a named scenario, whose statement is then passed
    /// over, or for a question in `FROM`, which has its own names. It leaves the scope, so that nothing can read it.
    fn forget_idle_tables(&mut self, asked: &BTreeSet<String>, mentioned: &BTreeSet<String>, what_if: &WhatIf) {
        let has_question = asked.iter().any(|name| Answer::is_question(name));
        let has_lake = || self.scope.stored.values().any(|found| found.entry.external().is_some());
        let steps = || self.scenarios.iter().flat_map(|what_if| what_if.steps());
        if !(has_question || steps().any(|step| step.is_optional())) || (self.resolver.user.reads_all() && !has_lake())
        {
            return;
        }
        let may_be_idle = |step: &Step| step.is_optional() || (has_question && what_if.has(step));
        let read = steps().flat_map(|step| if may_be_idle(step) { step.relations() } else { step.names() });
        let read = BTreeSet::from_iter(read.map(|name| self.scope.name_now(&name).to_owned()));
        // A foreign key may depend on the change. One to a parent may leave rows that are asked without it, and so is never passed over.
        let mut parents = BTreeSet::new();
        for (name, tables::Found { entry, .. }) in &self.scope.stored {
            let captured = entry.origin().into_iter().flat_map(|origin| {
                origin.tables.iter().filter_map(|own| Some(&origin.constraints.of_table(own.id)?.constraints))
            });
            let own = entry.constraints().filter(|_| mentioned.contains(name));
            parents.extend(captured.chain(own).flat_map(|it| it.parents()).map(|link| link.id));
        }
        let is_linked = |table: &Entry| {
            parents.contains(&table.id)
                || (table.constraints().is_some_and(|it| it.links().next().is_some())
                    && self.resolver.user.may(language::Privilege::Select, table))
        };
        self.scope.stored.retain(|name, tables::Found { entry, .. }| {
            entry.kind() != Kind::Table || mentioned.contains(name) || read.contains(name) || is_linked(entry)
        });
    }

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
                (None, Some((schema, capture)))
                    if is_scenario(&Transaction::reading(self.resolver.cluster), schema).await? =>
                {
                    wanted.extend([schema, capture].map(str::to_owned));
                }
                (None, _) => wanted.extend([name.clone()]),
            }
        }
        if wanted.is_empty() { Ok(()) } else { self.transaction.open(&wanted).await }
    }

    /// Looks up what the statement's own scenario brings, and gives it with named scenarios written out.
    async fn add_scenario(&mut self, mentioned: &BTreeSet<String>, what_if: WhatIf) -> Result<WhatIf> {
        let what_if = self.written_out(what_if).await?;
        let further = self.scenario_names(mentioned, &what_if).await?;
        self.add(further).await.map(|()| what_if)
    }

    /// The statements, with the named scenarios among them written out.
    async fn written_out(&mut self, what_if: WhatIf) -> Result<WhatIf> {
        let judge = self.resolver.judge();
        let written =
            scenarios::written_out(self.transaction, what_if, self.resolver.reader(&judge, self.qualifier)).await?;
        Ok(self.uses.take_in(written))
    }

    /// The names that a scenario brings, if it is for the relations of these names.
    async fn scenario_names(&mut self, asked: &BTreeSet<String>, what_if: &WhatIf) -> Result<BTreeSet<String>> {
        if !what_if.is_empty() {
            self.scenarios.push(what_if.clone());
            self.match_names().await?;
        }
        let names = ask::scenario_names(&self.scope, asked, what_if)?;
        self.of_scenarios.extend(names.iter().cloned());
        Ok(names)
    }

    /// Whether the statement or its scenario reads a capture, itself or in a question.
    async fn reads_capture(&self, mentioned: &BTreeSet<String>, what_if: &WhatIf) -> Result<bool> {
        let read = what_if.names_read(mentioned.clone());
        if read.iter().any(|name| self.scope.is_capture(name)) {
            return Ok(true);
        }
        let questions = read.into_iter().filter(|name| Answer::is_question(name));
        Box::pin(self.questions_read_capture(questions.collect())).await.map_err(without_position)
    }

    async fn questions_read_capture(&self, mut pending: BTreeSet<String>) -> Result<bool> {
        let mut seen = BTreeSet::new();
        while let Some(name) = pending.pop_first() {
            if !seen.insert(name.clone()) {
                continue;
            }
            // What a question reads is not in the scope of the statement around it.
            let mut lookup = Lookup::new(self.resolver, self.qualifier);
            lookup.add(BTreeSet::from([name.clone()])).await?;
            if lookup.scope.is_capture(&name) {
                return Ok(true);
            }
            if let Some(question) = lookup.inner.get(&name).filter(|_| Answer::is_question(&name)) {
                let what_if = question.command.what_if().cloned().flatten().unwrap_or_default();
                let read = question.relations();
                pending.extend(lookup.written_out(what_if).await?.names_read(read));
            }
        }
        Ok(false)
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
            match Views::of(&self.resolver).view(name).await? {
                Some(view) => _ = self.scope.views.insert(name.to_owned(), view),
                None => self.scope.add(self.transaction, [name.to_owned()]).await?,
            }
            self.scope.results.extend(ask::result_shape(&self.scope, name).map(|shape| (name.to_owned(), shape)));
        }
        Ok(self.scope.stored.contains_key(name) || self.scope.views.contains_key(name))
    }

    /// Each named scenario shows as a schema, which has every capture.
    async fn under_scenario(&self, name: &str) -> Result<Option<Answer>> {
        let Some((schema, capture)) = name.split_once('.') else { return Ok(None) };
        let answer = Answer::WhatIf { capture: unplaced(capture), what_if: WhatIf::default().after(unplaced(schema)) };
        Ok(is_scenario(self.transaction, schema).await?.then_some(answer))
    }

    /// A question with its views written out. That has to come before it is put under a scenario, which its text lacks.
    async fn over_tables(&mut self, question: &Statement) -> Result<Statement> {
        let judge = self.resolver.judge();
        let written =
            self.transaction.write_out_asked(&question.text, self.resolver.reader(&judge, self.qualifier)).await?;
        let rewritten = self.uses.take_in(written);
        if rewritten.is_changed() { Answer::question(&rewritten.text) } else { Ok(question.clone()) }
    }

    /// Gives the further names that its scenario brings.
    async fn add_answer(&mut self, name: String, mut answer: Answer) -> Result<BTreeSet<String>> {
        let (capture, traced, what_if) = match &mut answer {
            Answer::WhatIf { capture, what_if } => (&*capture, None, what_if),
            Answer::Sources { capture, table, what_if, .. } => (&*capture, Some(&*table), what_if),
            Answer::Statement(statement) => {
                let statement = match Answer::is_question(&name) {
                    true => self.over_tables(statement).await.map_err(without_position)?,
                    false => (**statement).clone(),
                };
                self.inner.insert(name, Arc::new(statement));
                return Ok(BTreeSet::new());
            }
        };
        self.add_stored(&capture.text).await?;
        if traced.is_some() {
            self.match_names().await?;
        }
        let table = match traced {
            Some(table) => ask::captured_table(&self.scope, capture, table),
            None => self.scope.get(Kind::Capture, capture).map(|found| &found.entry.table),
        };
        let table = table.map_err(without_position)?.clone();
        *what_if = self.written_out(what_if.clone()).await.map_err(without_position)?;
        let further = self.scenario_names(&BTreeSet::from([capture.text.clone()]), what_if).await?;
        let shape = self.scope.results.get(&capture.text).filter(|_| traced.is_none()).cloned();
        self.scope.results.extend(shape.map(|shape| (name.clone(), shape)));
        self.scope.answers.insert(name, (table, answer));
        Ok(further)
    }
}

/// A name that is not written in the statement.
fn unplaced(text: &str) -> Name {
    Name { text: text.to_owned(), position: 1 }
}

pub(crate) async fn is_scenario(transaction: &Transaction, name: &str) -> Result<bool> {
    Ok(transaction.find(name).await?.is_some_and(|found| found.entry.kind() == Kind::Scenario))
}
