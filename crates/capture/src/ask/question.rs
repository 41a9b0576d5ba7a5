//! What each name in a `SELECT` stands for, under a scenario.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};

use algebra::{Plan, Source};
use dataflow::Batches;
use exact::{Code, Error, Expr, Result, Value, ZoneRules};
use futures::FutureExt;
use futures::future::BoxFuture;
use itertools::Itertools;
use language::{Answer, Coordinate, Step, Table, WhatIf};
use statement::{Call, Scope};
use tables::{Found, Reference};

use super::attempts;
use super::constraints::{is_linked_to, is_linked_to_any};
use super::database::{Database, Subqueries, needed_statements};
use super::naming::{check_nothing_is_missed, is_for};
use crate::stored::Capture;

/// A subquery may read a capture, whose scenario may have subqueries in turn. This bounds that for one statement.
const SUBQUERIES_MAX: usize = 1024;
const SUBQUERY_DEPTH_MAX: usize = 16;

/// Asks the questions of one statement.
#[derive(Clone, Copy)]
pub(super) struct Asker<'a> {
    pub call: &'a Call,
    pub scope: &'a Scope,
    /// How many subqueries have been run so far.
    subqueries: &'a AtomicUsize,
    /// Inside how many of them this is.
    depth: usize,
    /// Those that the statement whose subquery this is has [taken along](Step::inputs). Its calls' strings read them too.
    inputs: &'a [Coordinate],
    /// See [`Subqueries::allows_rosters`].
    pub allows_rosters: bool,
    /// See [`Subqueries::are_repeated`].
    pub is_repeated: bool,
}

/// A capture that a `SELECT` reads, with its scenario bound.
pub(crate) struct Asked<'a> {
    /// What the plan calls it.
    pub source: Source,
    pub found: &'a Found,
    pub capture: &'a Capture,
    pub database: Database<'a>,
    /// For `sources()`: the table whose rows are wanted in place of the capture's, and the condition on the latter.
    pub traced: Option<(&'a Table, Option<Expr>)>,
}

impl Asked<'_> {
    /// The values of the capture's parameters in a rerun of the scenario.
    pub fn parameters(&self) -> Vec<Value> {
        let mut values = Vec::from_iter(self.capture.parameters().iter().map(|it| it.default.clone()));
        for (place, value) in &self.database.scenario.parameters {
            values[*place] = value.clone();
        }
        values
    }

    /// Notes how the capture is answered. Terms that were accepted under new rules for a time zone keep the old ones, and a rerun takes
    /// the new, so one statement cannot have both.
    pub fn note_edition(&self, is_rerun: bool) -> Result<()> {
        let (entry, mut editions) = (&self.found.entry, self.database.call.editions.lock());
        if !self.capture.doubts.has_other_zones() || *editions.is_rerun.entry(entry.id).or_insert(is_rerun) == is_rerun
        {
            if !is_rerun && self.capture.has_old_rules(&self.capture.polynomials.content) {
                return editions.take_old(&entry.table.name, &self.capture.doubts.zones);
            }
            let zones = self.capture.doubts.zones.in_our_edition();
            ZoneRules::note(|rules| rules.with(&zones));
            return editions.take_new(&zones);
        }
        let message = format!(
            "the statement needs both a rerun of \"{}\" and its terms, which were made under other rules for a time zone",
            entry.table.name
        );
        Err(Error::new(Code::UNDECLARED, message)
            .with_hint("REFRESH CAPTURE makes them again, from the tables of today."))
    }
}

impl<'a> Asker<'a> {
    pub fn new(call: &'a Call, scope: &'a Scope, subqueries: &'a AtomicUsize) -> Asker<'a> {
        Asker { call, scope, subqueries, depth: 0, inputs: &[], allows_rosters: true, is_repeated: true }
    }

    /// The captures among these names, and the database in which the tables among them are read.
    pub async fn prepare(&self, names: &BTreeSet<String>, what_if: &WhatIf) -> Result<(Vec<Asked<'a>>, Database<'a>)> {
        check_nothing_is_missed(self.scope, &self.call.transaction, names, what_if).await?;
        let (asked, for_captures, taken) = self.prepare_captures(names, what_if).await?;
        let mut database = Database::new(self.call, self.scope, None);
        let is_read = |step: &Step| step.table().is_some_and(|table| names.contains(self.scope.name_now(&table.text)));
        if for_captures.len() == what_if.steps().len() && !what_if.steps().iter().any(|step| is_read(step)) {
            return Ok((asked, database));
        }
        let indexes = statements_for_tables(self.scope, names, what_if, &taken);
        let for_tables = needed_statements(self.scope, what_if, |_, step| is_read(step));
        // A question in `FROM` has been given the statements before it too, and tells what it makes of them.
        let has_question = names.iter().any(|name| Answer::is_question(name));
        let asks = |at: &usize| what_if.steps()[*at].relations().iter().any(|name| Answer::is_question(name));
        let last_to_ask = || indexes.union(&for_captures).copied().filter(asks).max().unwrap_or(0);
        let given = if has_question { what_if.steps().len() } else { last_to_ask() };
        let unread = (given..what_if.steps().len()).filter(|at| !for_tables.contains(at) && !for_captures.contains(at));
        for notice in unread.map(|at| self.no_effect(&what_if.steps()[at], names)).unique() {
            self.call.notice(notice);
        }
        database.apply(what_if, &indexes, self).await?;
        self.lend_to(&mut database, what_if, &asked).await?;
        database.check_constraints().await?;
        Ok((asked, database))
    }

    /// The notice that a statement changes nothing among these names.
    fn no_effect(&self, step: &Step, names: &BTreeSet<String>) -> String {
        let target = match step.table() {
            Some(table) => Reference::plainly_in(format!("\"{}\"", self.scope.name_now(&table.text))),
            None => format!("${}", step.target.text),
        };
        let by = step.named_scenario().map(|name| format!(" in scenario \"{name}\"")).unwrap_or_default();
        // Each answer and each question in `FROM` is prepared by itself, and another may well read the table.
        let (reader, it) = match names.iter().exactly_one() {
            _ if self.scope.is_in_from => ("a question in FROM".into(), "question"),
            Ok(name) if self.scope.is_capture(name) && !self.scope.answers.is_empty() => {
                (format!("\"{name}\""), "capture")
            }
            _ => return format!("nothing that is asked reads {target}, so changing it{by} has no effect"),
        };
        format!("{reader} does not read {target}, so changing it{by} has no effect on that {it}")
    }

    /// Also gives the indexes of the statements that apply to some capture, and of all that their databases have taken in.
    async fn prepare_captures(
        &self,
        names: &BTreeSet<String>,
        what_if: &WhatIf,
    ) -> Result<(Vec<Asked<'a>>, BTreeSet<usize>, BTreeSet<usize>)> {
        let mut asked = vec![];
        let (mut used, mut taken) = (BTreeSet::new(), BTreeSet::new());
        for name in names {
            if let Some((_, answer)) = self.scope.answers.get(name) {
                asked.push(self.boxed_answer(name, answer).await?);
            } else if let Some(found) = self.scope.stored.get(name)
                && let Some(capture) = Capture::of(&found.entry)?
            {
                capture.doubts.zones.check_are_latest()?;
                let mut places =
                    needed_statements(self.scope, what_if, |_, step| is_for(self.scope, (found, capture), step));
                used.extend(&places);
                if what_if.steps().iter().any(|step| is_linked_to(self.scope, found, step)) {
                    let is_wanted = |at, step: &Step| places.contains(&at) || is_linked_to(self.scope, found, step);
                    places = needed_statements(self.scope, what_if, is_wanted);
                }
                let mut database = Database::new(self.call, self.scope, Some((found, capture)));
                if capture.doubts.has_other_zones() {
                    let (applied, zones) =
                        ZoneRules::consulted_during(database.apply(what_if, &places, self).boxed()).await;
                    database.scenario.zones = applied.map(|()| zones.with(&self.call.zones_of_values))?;
                } else {
                    database.apply(what_if, &places, self).await?;
                }
                let (source, database) = (Source::Named(name.clone()), database.named_as_captured());
                asked.push(Asked { source, found, capture, database, traced: None });
                taken.extend(places);
            }
        }
        for at in 0..asked.len() {
            if asked[at].database.may_have_to_borrow() && self.is_under_the_scenario(&asked[at]) {
                let mut own = asked.remove(at);
                self.lend_to(&mut own.database, what_if, &asked).await?;
                asked.insert(at, own);
            }
        }
        Ok((asked, used, taken))
    }

    /// An answer, such as `what_if()`, has a scenario of its own.
    fn is_under_the_scenario(&self, asked: &Asked) -> bool {
        !matches!(&asked.source, Source::Named(name) if self.scope.answers.contains_key(name))
    }

    /// Gives the checks of a database the statements that only these captures have taken in.
    async fn lend_to(&self, database: &mut Database<'a>, what_if: &WhatIf, asked: &[Asked<'a>]) -> Result<()> {
        if !database.may_have_to_borrow() {
            return Ok(());
        }
        let lenders = Vec::from_iter(asked.iter().filter(|it| self.is_under_the_scenario(it)).map(|it| &it.database));
        database.borrow_changes(what_if, &lenders, self).boxed().await
    }

    /// Boxed, since it and [`Asker::prepare`] call each other.
    fn boxed_answer<'b>(&'b self, name: &'b str, answer: &'b Answer) -> BoxFuture<'b, Result<Asked<'a>>> {
        self.answer(name, answer).boxed()
    }

    async fn answer(&self, name: &str, answer: &Answer) -> Result<Asked<'a>> {
        let (Answer::WhatIf { capture, what_if } | Answer::Sources { capture, what_if, .. }) = answer else {
            unreachable!("a statement's rows are at hand before anything is asked")
        };
        let (found, own) = Capture::named(self.scope, capture)?;
        // A view may have lent it, but only for being read as it is.
        self.call.check_reads(self.scope, &[&capture.text]).await?;
        super::check_parameters(self.scope, &[capture.text.clone()].into(), what_if)?;
        // Through `prepare`, so that statements which the capture ignores still raise their errors.
        let mut asked =
            self.prepare(&BTreeSet::from([capture.text.clone()]), &what_if.at(self.inputs)).await?.0.remove(0);
        asked.source = Source::Named(name.to_owned());
        if let Answer::Sources { table, condition, is_whole, .. } = answer {
            let mut binder = self.call.binder(self.scope);
            binder.move_to([self.inputs, &self.call.point].concat());
            let condition = binder.condition(condition, &found.entry.table.name, &own.fields)?;
            asked.traced = Some((super::captured_table(self.scope, capture, table)?, (!is_whole).then_some(condition)));
        }
        Ok(asked)
    }
}

/// Whether a `SELECT` of these names may have several databases take a statement in. One that reads only tables has one, and so has
/// one that reads only a capture, unless a statement reads a capture or a question.
pub(super) fn has_several_databases(scope: &Scope, names: &BTreeSet<String>, what_if: &WhatIf) -> bool {
    let has_database = |name: &String| scope.is_capture(name) || Answer::is_call(name);
    let is_read_by = |step: &Step| step.is_joined && step.relations().iter().any(has_database);
    scope.is_in_from
        || !scope.answers.is_empty()
        || names.iter().any(|name| Answer::is_call(name) || (names.len() > 1 && scope.is_capture(name)))
        || what_if.steps().iter().any(|step| is_read_by(step))
}

/// The places of the statements that the tables take in, if these `names` are read. One that affects nothing that is asked
/// still runs, for the sake of its errors, unless a question among the names sees to that.
fn statements_for_tables(
    scope: &Scope,
    names: &BTreeSet<String>,
    what_if: &WhatIf,
    for_captures: &BTreeSet<usize>,
) -> BTreeSet<usize> {
    let has_question = names.iter().any(|name| Answer::is_question(name));
    needed_statements(scope, what_if, |index, step| {
        let has_to_run = !step.is_optional() || is_linked_to_any(scope, names, step);
        let no_capture_uses_it = !has_question && has_to_run && !for_captures.contains(&index);
        step.table().is_some_and(|table| names.contains(scope.name_now(&table.text)) || no_capture_uses_it)
    })
}

/// These `names`, and those that the scenario reads for the sake of tables, and not of a capture.
pub fn read_beside_captures(scope: &Scope, names: &BTreeSet<String>, what_if: &WhatIf) -> Result<BTreeSet<String>> {
    let mut for_captures = BTreeSet::new();
    for (_, found, capture) in Capture::among(scope, names)? {
        for_captures.extend(needed_statements(scope, what_if, |_, step| is_for(scope, (found, capture), step)));
    }
    let places = statements_for_tables(scope, names, what_if, &for_captures);
    Ok(what_if.only(|place| places.contains(&place)).names_read(names.clone()))
}

impl Subqueries for Asker<'_> {
    fn rows<'a>(
        &'a self,
        plan: Plan,
        step: &'a Step,
        what_if: WhatIf,
        database: &'a Database<'a>,
    ) -> BoxFuture<'a, Result<Batches>> {
        let asking = async move {
            if self.subqueries.fetch_add(1, Ordering::Relaxed) >= SUBQUERIES_MAX || self.depth >= SUBQUERY_DEPTH_MAX {
                let limit =
                    format!("more than {SUBQUERIES_MAX} subqueries, or {SUBQUERY_DEPTH_MAX} inside one another");
                return Err(Error::new(Code::LIMIT_EXCEEDED, format!("the scenario comes to {limit}")));
            }
            let names = plan.sources().into_iter().filter_map(|source| match source {
                Source::Named(name) if !database.is_captured(&name) => Some(name),
                _ => None,
            });
            let names = names.collect();
            check_nothing_is_missed(self.scope, &self.call.transaction, &names, &what_if).await?;
            let inner = Asker { depth: self.depth + 1, inputs: &step.inputs, ..*self };
            let (asked, ..) = inner.prepare_captures(&names, &what_if).await?;
            Ok(attempts::answer(self.call, plan, &asked, database).await?.flow.batches)
        };
        asking.boxed()
    }

    fn allows_rosters(&self) -> bool {
        self.allows_rosters
    }

    fn are_repeated(&self) -> bool {
        self.is_repeated
    }
}
