//! A statement as the binder can take it: each name with its schema, views written out, and all names looked up.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use exact::{Code, Error, Result};
use language::{
    Command, CreateScenario, CreateView, Mention, Qualifier, Rewritten, Statement, is_temporary, without_definitions,
};
use statement::{Call, Scope};
use tables::{RoleRef, SearchPath, Uses, WrittenOut};

use crate::long_names::not_stored;
use crate::names::{Names, Resolver};
use crate::scenario_path::{PathScenario, Use};

/// A statement at each step of being written out. Most need none.
pub(crate) struct Resolved<'a> {
    /// With schemas, as it is to be kept.
    pub qualified: Cow<'a, Statement>,
    /// The names that were too long.
    pub truncated: BTreeSet<String>,
    /// For a view or a named scenario: its text as it is to be kept, with schemas in its questions too.
    pub kept_text: Option<String>,
    over_tables: Option<Statement>,
    steps: Vec<Rewritten>,
    /// Where it starts in what the client sent.
    position: u32,
}

impl Resolved<'_> {
    /// What is to be bound.
    pub fn statement(&self) -> &Statement {
        self.over_tables.as_ref().unwrap_or(&self.qualified)
    }

    /// Whether each stored relation and each function that the binder takes for a query was either typed, or has been noted as a use.
    pub fn has_a_use_for_all(&self, call: &Call, scope: &Scope, uses: &Uses) -> bool {
        let Some(Statement { command: Command::Select { select, .. }, .. }) = &self.over_tables else { return true };
        let (typed, named) = (&self.qualified.text, self.qualified.relations());
        let is_named = |name: &str| named.contains(name) || !scope.stored.contains_key(name);
        without_definitions(typed.clone()) != *typed
            || call.binder(scope).report_of(select).ok().is_none_or(|report| uses.account_for(&report, is_named))
    }

    /// An error in [`Resolved::statement`], as one in what the client sent.
    pub fn blame(&self, error: Error) -> Error {
        let error = Error { message: tables::Reference::plainly_in(error.message), ..error };
        if self.steps.is_empty() {
            return error;
        }
        let (message, hint) = (without_definitions(error.message), error.hint.map(without_definitions));
        self.in_original(Error { message, hint, ..error })
    }

    /// An error in the text that the steps so far have made, as one in what the client sent.
    fn in_original(&self, error: Error) -> Error {
        let error = self.steps.iter().rev().fold(error, |error, step| step.blame(error));
        Error { position: error.position.map(|position| position + self.position - 1), ..error }
    }

    fn truncate(&mut self, names: BTreeSet<String>) -> Result<()> {
        let rewritten = language::with_names_truncated(&self.qualified.text, &names);
        if rewritten.is_changed() {
            self.qualified = Cow::Owned(Statement::parse(&rewritten.text).map_err(without_position)?);
            self.steps.push(rewritten);
        }
        self.truncated = names;
        Ok(())
    }

    fn qualify(&mut self, qualifier: Qualifier) -> Result<()> {
        let text = &self.qualified.text;
        let rewritten =
            Mention::with_calls_in(text).and_then(|mentions| Rewritten::qualified(text, mentions, qualifier));
        let rewritten = rewritten.map_err(|error| self.in_original(error))?;
        if rewritten.is_changed() {
            self.qualified = Cow::Owned(Statement::parse(&rewritten.text)?);
            self.steps.push(rewritten);
        }
        Ok(())
    }

    /// Writes out its views and functions.
    async fn write_out(&mut self, resolver: &Resolver<'_>, qualifier: Option<Qualifier<'_>>) -> Result<WrittenOut<()>> {
        let (Statement { text, command, calls_functions, .. }, judge) = (&*self.qualified, resolver.judge());
        let written = resolver.transaction.write_out(text, resolver.reader(&judge, qualifier)).await;
        let WrittenOut { text: rewritten, uses } = written.map_err(without_position)?;
        if rewritten.is_changed() {
            if *calls_functions && matches!(command, Command::CreateTable(_) | Command::AlterTable(_)) {
                return Err(Error::unsupported("a user's function in the definition of a table"));
            }
            self.over_tables = Some(Statement::parse(&rewritten.text).map_err(without_position)?);
            self.steps.push(rewritten);
        }
        Ok(WrittenOut { text: (), uses })
    }
}

impl Resolver<'_> {
    /// The statement is inside `depth` others. One that stands in `FROM` got its schemas when its string was read.
    pub async fn resolve<'s>(&self, statement: &'s Statement, depth: usize) -> Result<(Resolved<'s>, Names)> {
        let resolved = self.resolve_once(statement, depth).await;
        // Which snapshot to take depends on the names, and those on the search path and on what other names stand for.
        let has_caught_up = depth == 0
            && self.transaction.may_lag()
            && Box::pin(self.catch_up(statement, resolved.as_ref().ok().map(|(_, names)| names))).await?;
        match self.transaction.has_outdated_search_path().await? || has_caught_up {
            true => Box::pin(self.resolve_once(statement, depth)).await,
            false => resolved,
        }
    }

    /// As [`tables::Transaction::catch_up`], for a statement and all that stand in its `FROM`. Without `names` it has failed.
    async fn catch_up(&self, statement: &Statement, names: Option<&Names>) -> Result<bool> {
        let only_asks = statement.command.what_if().is_some()
            || matches!(statement.command, Command::DescribeCapture(_) | Command::ShowPolynomial { .. });
        if let Some(names) = names.filter(|_| only_asks && !statement.calls_functions)
            && let Some(within) = self.names_within(names).await
        {
            let all = || within.iter().chain([names]);
            let mut linked = BTreeSet::new();
            for names in all() {
                linked.extend(self.linked_tables(names).await?);
            }
            let is_behind_a_capture = |name: &str| {
                !linked.contains(name)
                    && all().any(|names| names.is_behind_a_capture(name))
                    && all().all(|names| !names.scope.stored.contains_key(name))
            };
            return self.transaction.catch_up(false, is_behind_a_capture).await;
        }
        self.transaction.catch_up(true, |_| false).await
    }

    /// Looks up the tables that foreign keys join to those which a scenario changes. Its checks will read them from the same snapshot.
    async fn linked_tables(&self, Names { scope, what_if, .. }: &Names) -> Result<Vec<String>> {
        let changed = what_if.steps().iter().filter_map(|step| scope.stored.get(scope.name_now(&step.table()?.text)));
        let links = changed.filter_map(|found| found.entry.constraints()).flat_map(|constraints| constraints.links());
        let mut names = vec![];
        for link in BTreeMap::from_iter(links.map(|link| (link.id, link))).into_values() {
            names.extend(self.transaction.linked(link).await?.map(|found| found.entry.table.name.clone()));
        }
        Ok(names)
    }

    /// Those of the statements in `FROM`, at any depth. Absent if one fails, or if there are many.
    pub async fn names_within(&self, names: &Names) -> Option<Vec<Names>> {
        const STATEMENTS_MAX: usize = 16;
        let in_from = |names: &Names| Vec::from_iter(names.inner.iter().map(|it| it.under(&it.around, &[])));
        let (mut pending, mut within) = (in_from(names), vec![]);
        while let Some(inner) = pending.pop() {
            if within.len() == STATEMENTS_MAX {
                return None;
            }
            let (_, names) = Resolver { scenario: None, ..*self }.resolve_once(&inner, 1).await.ok()?;
            pending.extend(in_from(&names));
            within.push(names);
        }
        Some(within)
    }

    /// Whether what this owner has made may decide what the user's bare names stand for.
    pub async fn trusts(&self, owner: &RoleRef) -> Result<bool> {
        self.authority.is_trusted_by(self.user, owner).await
    }

    async fn resolve_once<'s>(&self, statement: &'s Statement, depth: usize) -> Result<(Resolved<'s>, Names)> {
        let (mut path, scenario) = match reads_nothing_stored(statement) {
            true => (None, None),
            false => (self.transaction.search_path(self.search_path).await?, PathScenario::of(self).await?),
        };
        loop {
            let resolved = self.resolve_by(statement, depth, path.as_ref(), scenario.as_ref()).await;
            if let Some(path) = &mut path
                && Box::pin(self.user.settle(path, self.authority)).await?
            {
                continue;
            }
            return resolved;
        }
    }

    async fn resolve_by<'s>(
        &self,
        statement: &'s Statement,
        depth: usize,
        path: Option<&SearchPath>,
        scenario: Option<&PathScenario>,
    ) -> Result<(Resolved<'s>, Names)> {
        // Once it is qualified, such a name would pass for a list of the path's schemas.
        if let Command::Drop(drop) = &statement.command
            && drop.kind == language::Kind::Function
            && drop.names.iter().any(|name| language::function_name(&name.text).matches('.').count() > 1)
        {
            return Err(Error::unsupported("a reference to another database"));
        }
        let qualified = Cow::Borrowed(statement);
        let mut resolved = Resolved {
            qualified,
            truncated: BTreeSet::new(),
            kept_text: None,
            over_tables: None,
            steps: vec![],
            position: statement.position,
        };
        if statement.may_have_long_names {
            let mut names = language::long_names(&statement.text);
            if !names.is_empty() && !reads_nothing_stored(statement) {
                names = Box::pin(not_stored(self.cluster, names)).await?;
            }
            resolved.truncate(names)?;
        }
        let qualify = |mention: &Mention, used: Use| {
            let ordinary = path.map_or(Ok(None), |path| path.qualify(mention))?;
            let Some(scenario) = scenario.filter(|_| mention.role != language::Role::Called) else {
                return Ok(ordinary);
            };
            // The scenario has the captures of `public` also if the path lacks that schema.
            let found =
                ordinary.as_ref().filter(|_| mention.is_bare && path.is_some_and(|path| path.has(&mention.name)));
            Ok(scenario.qualify(mention, found.unwrap_or(&mention.name), used)?.or(ordinary))
        };
        let in_strings = |mention: &Mention| qualify(mention, Use::Asks);
        let qualifier = (path.is_some() || scenario.is_some()).then_some(&in_strings as Qualifier);
        if qualifier.is_some() && depth == 0 {
            resolved.qualify(&|mention| qualify(mention, Use::of(&statement.command, self.scenario.is_some())))?;
        }
        refuse_temporary_in_lasting(&resolved.qualified)?;
        if !self.dates.is_default() && matches!(statement.command, Command::CreateTable(_) | Command::AlterTable(_)) {
            resolved.steps.push(Rewritten::new(&resolved.qualified.text, vec![]));
            let again = resolved.qualified.with_defaults_under(self.dates.unambiguous());
            resolved.qualified = Cow::Owned(again.map_err(|error| resolved.blame(error))?);
        }
        let mut names =
            Names::of(self, resolved.statement(), qualifier).await.map_err(|error| resolved.blame(error))?;
        // Further in, and once views are written out, a `WITH` may stand around a view's question and mean nothing to it.
        if depth == 0 && !names.inner.is_empty() {
            resolved.statement().check_questions().map_err(|error| resolved.blame(error))?;
        }
        if let Command::CreateView(CreateView { query_text: text, .. })
        | Command::CreateScenario(CreateScenario { text, .. }) = &resolved.qualified.command
        {
            let text = Rewritten::with_whole_names_in_questions(text, qualifier);
            resolved.kept_text = Some(text.map_err(without_position)?.text);
        }
        if (!names.scope.to_write_out.is_empty() || statement.calls_functions) && depth == 0 {
            let written = resolved.write_out(self, qualifier).await?;
            names = Names::of(self, resolved.statement(), qualifier).await.map_err(|error| resolved.blame(error))?;
            names.uses.take_in(written);
        }
        match names.scope.to_write_out.first() {
            None => Ok((resolved, names)),
            Some(view) => Err(Error::new(Code::new(b"42809"), format!("\"{view}\" is a view"))
                .with_hint("A view can be read in FROM, outside any string. To change its rows, name its tables.")),
        }
    }
}

/// A capture or a named scenario outlives the session, and means the same to all others.
fn refuse_temporary_in_lasting(statement: &Statement) -> Result<()> {
    if !matches!(statement.command, Command::CreateCapture(_) | Command::AlterCapture(_) | Command::CreateScenario(_)) {
        return Ok(());
    }
    match Mention::all_in(&statement.text)?.into_iter().find(|mention| is_temporary(&mention.name)) {
        None => Ok(()),
        Some(mention) => {
            Err(Error::unsupported(format_args!("a capture or a named scenario that names \"{}\"", mention.name))
                .with_hint("It would outlive the session, and what is temporary does not."))
        }
    }
}

/// Such a query must be answered even by a node that is cut off from the catalog.
fn reads_nothing_stored(statement: &Statement) -> bool {
    matches!(statement.command, Command::Restore { .. } | Command::ShowBackups(_))
        || matches!(&statement.command, Command::Select { what_if: None, select, .. }
        if !statement.calls_functions && select.relations().iter().all(|name| name.starts_with("whatif.")))
}

pub(crate) fn without_position(error: Error) -> Error {
    Error { position: None, ..error }
}
