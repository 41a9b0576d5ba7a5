//! The constraints that a scenario's statements have to keep, each as the database is just after it.
//!
//! A capture's are those that its tables had. It also pins the tables that foreign keys join to them, so a key is looked for among the
//! rows of the same moment. Any other table is checked as it is today, and so is one that a subquery reads, since that sees it so.
//! Where a key's other table is another capture's, and the scenario changes it, see `borrowed.rs`.
//!
//! A violation tells of the rows that a statement picks. So the statements are only noted as they are taken in, and
//! checked once the user is known to be allowed to ask them. It also tells of the constraint's other columns (`secrets.rs`).

mod borrowed;
mod secrets;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::{Plan, Source};
use constraints::{Dependence, Tables, Touch, carried, rows_of, source_of};
use dataflow::{Input, Inputs};
use exact::{Code, Error, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use futures::future::join_all;
use language::{Change, Edit, Step, WhatIf};
use parking_lot::Mutex;
use statement::{Call, Scope};
use tables::{CapturedConstraints, Constrained, Constraints, Found, Id, Link, PinnedTable};

use self::borrowed::Borrowed;
use super::database::Database;
use super::naming::pinned;

/// A statement that may break a constraint.
#[derive(Clone)]
pub(super) struct Suspect {
    step: Arc<Step>,
    /// In the scenario.
    place: usize,
    table: Version,
    /// Of the columns of that version.
    touch: Touch,
    /// How many changes to the capture's tables come before it, and how many to others.
    earlier: (usize, usize),
    /// The tables of the earlier statements that the database has not taken in.
    passed_over: BTreeSet<String>,
    /// What those statements do, for each such table that a capture has.
    borrowed: BTreeMap<Id, Borrowed>,
}

#[derive(Clone)]
enum Version {
    Captured(Arc<Constrained>),
    Today(Found),
}

impl Version {
    fn constrained(&self) -> Arc<Constrained> {
        match self {
            Version::Captured(table) => table.clone(),
            Version::Today(found) => found.entry.constrained(),
        }
    }
}

impl<'a> Database<'a> {
    /// To be called before the change that the statement at this place makes is added. Those at the places `taken` have been.
    pub(super) fn note_for_constraints(&mut self, what_if: &WhatIf, place: usize, taken: &[usize], change: &Change) {
        let steps = what_if.steps();
        let mut touch = Touch::of(&change.edit);
        let version = match self.captured_name(&change.table) {
            Some(name) => self.own_tables().find(|own| own.name == name).and_then(|own| self.as_captured(own.id)),
            None => self.tables.stored.get(self.scope.name_now(&change.table)).and_then(|today| {
                let id = today.entry.id;
                let then =
                    self.as_captured(id).filter(|_| self.own_table(id).is_none() && self.read_today(id).is_none());
                let then = then.and_then(|then| {
                    let (from, to) = (today.entry.constrained(), then.constrained());
                    self.edits_to(&change.table).into_iter().try_for_each(|it| carried(it, &from, &to).map(drop))?;
                    touch = Touch::of(&*carried(&change.edit, &from, &to)?);
                    Some(then)
                });
                then.or_else(|| today.entry.constraints().map(|_| Version::Today(today.clone())))
            }),
        };
        let Some(table) = version.filter(|it| touch.concerns(&it.constrained())) else { return };
        let passed_over = (0..place).filter(|at| taken.binary_search(at).is_err()).filter_map(|at| steps[at].table());
        let passed_over = passed_over.map(|table| table.text.clone()).collect();
        let earlier = (self.scenario.changes.len(), self.other_changes.len());
        let (step, borrowed) = (steps[place].clone(), BTreeMap::new());
        self.suspects.push(Suspect { step, place, table, touch, earlier, passed_over, borrowed });
    }

    pub fn may_break_constraints(&self) -> bool {
        !self.suspects.is_empty()
    }

    /// Raises the error of the first statement that breaks one.
    pub async fn check_constraints(&self) -> Result<()> {
        const AT_ONCE: usize = 8;
        let mut left = vec![&self.suspects[..]];
        while let Some(suspects) = left.pop() {
            if suspects.len() <= AT_ONCE {
                let checks = Vec::from_iter(suspects.iter().map(|suspect| self.check_suspect(suspect).boxed()));
                join_all(checks).await.into_iter().collect::<Result<()>>()?;
            // An error here is no single statement's. If one of them has it too, that one's check raises it.
            } else if !self.surely_keep(suspects).boxed().await.unwrap_or(false) {
                let (earlier, later) = suspects.split_at(suspects.len() / 2);
                left.extend([later, earlier]);
            }
        }
        Ok(())
    }

    /// True only if all of them keep their constraints. That takes one pass for each table.
    async fn surely_keep(&self, suspects: &[Suspect]) -> Result<bool> {
        let mut by_table = BTreeMap::<_, Vec<_>>::new();
        for suspect in suspects {
            let table = (suspect.table.constrained().id, matches!(suspect.table, Version::Today(_)));
            by_table.entry(table).or_default().push(suspect);
        }
        for own in by_table.values() {
            let (first, last) = (own[0], own[own.len() - 1]);
            let supposed = Supposed { database: self, suspect: first, versions: Mutex::default() };
            let table = supposed.add(first.table.clone());
            let earlier = supposed.edits(&table, first.earlier)?.len();
            let edits = supposed.edits(&table, (last.earlier.0 + 1, last.earlier.1 + 1))?;
            let edits = Vec::from_iter(edits.iter().map(Cow::as_ref));
            let changes_before = |suspect: &Suspect| suspect.earlier.0 + suspect.earlier.1;
            let are_adjacent = changes_before(last) + 1 - changes_before(first) == edits.len() - earlier
                && own.iter().all(|suspect| suspect.passed_over.is_empty() && suspect.borrowed.is_empty());
            if !constraints::surely_keep(&supposed, &table, edits.split_at(earlier), are_adjacent).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn check_suspect(&self, suspect: &Suspect) -> Result<()> {
        let supposed = Supposed { database: self, suspect, versions: Mutex::default() };
        let (table, (own, others)) = (supposed.add(suspect.table.clone()), suspect.earlier);
        let edits = supposed.edits(&table, (own + 1, others + 1))?;
        let edits = Vec::from_iter(edits.iter().map(Cow::as_ref));
        let (edit, earlier) = edits.split_last().ok_or_else(|| Error::internal("a suspect has no edit"))?;
        let change = constraints::Change::of_edit(&table, earlier, edit);
        constraints::check(&supposed, &change).await.map_err(|error| suspect.step.blame(error))
    }

    fn own_tables(&self) -> impl Iterator<Item = &'a PinnedTable> + use<'a> {
        self.captured.into_iter().flat_map(|(found, _)| pinned(found))
    }

    fn own_table(&self, id: Id) -> Option<&'a PinnedTable> {
        self.own_tables().find(|own| own.id == id)
    }

    /// Today's version of a table that is not the capture's own, if a subquery of the scenario reads that.
    fn read_today(&self, id: Id) -> Option<&'a Found> {
        let mut read =
            self.read_by_subqueries.iter().filter_map(|name| self.tables.stored.get(self.scope.name_now(name)));
        read.find(|found| found.entry.id == id).filter(|_| self.own_table(id).is_none())
    }

    /// The newest version of such a table that the scenario's subqueries see, by themselves or through another capture. Absent unless it may be
    /// newer than the one that this capture pins.
    async fn seen_by_subqueries(&self, id: Id) -> Result<Option<Found>> {
        if let today @ Some(_) = self.read_today(id) {
            return Ok(today.cloned());
        }
        let mut linked = self.captured.into_iter().flat_map(|(found, _)| &captured_constraints(found).linked);
        let Some(own) = linked.find(|table| table.id == id) else { return Ok(None) };
        let read = self.read_by_subqueries.iter().filter_map(|name| self.scope.stored.get(name));
        let versions = read.filter_map(|capture| Some((pinned(capture).find(|it| it.id == id)?.number, capture)));
        match versions.filter(|(number, _)| *number > own.number).max_by_key(|(number, _)| *number) {
            Some((_, capture)) => self.call.transaction.pinned_by_id(&capture.entry, id).await,
            None => Ok(None),
        }
    }

    fn as_captured(&self, id: Id) -> Option<Version> {
        captured_constraints(self.captured?.0).of_table(id).cloned().map(Version::Captured)
    }
}

fn captured_constraints(capture: &Found) -> &CapturedConstraints {
    &capture.entry.origin().expect("it is a capture").constraints
}

/// Whether a capture has to check a statement, since it changes a table that a foreign key joins to one of its own.
pub(super) fn is_linked_to(scope: &Scope, capture: &Found, step: &Step) -> bool {
    let linked = &captured_constraints(capture).linked;
    !linked.is_empty() && stored_table(scope, step).is_some_and(|id| linked.iter().any(|it| it.id == id))
}

/// The same for the tables among these names.
pub(super) fn is_linked_to_any(scope: &Scope, names: &BTreeSet<String>, step: &Step) -> bool {
    let constraints = names.iter().filter_map(|name| scope.stored.get(name)?.entry.constraints());
    constraints.flat_map(|it| it.links()).any(|link| stored_table(scope, step) == Some(link.id))
}

/// The table that a statement changes, if the scope has it.
pub(super) fn stored_table(scope: &Scope, step: &Step) -> Option<Id> {
    let found = scope.stored.get(scope.name_now(&step.table()?.text))?;
    found.entry.version().map(|_| found.entry.id)
}

/// The tables whose rows may decide whether a statement keeps the foreign keys, in any database.
pub(super) fn tables_linked_with(scope: &Scope, step: &Step) -> Vec<Id> {
    let Some(name) = step.table().map(|table| &table.text) else { return vec![] };
    let mut all = Vec::<&Constraints>::new();
    all.extend(scope.stored.get(scope.name_now(name)).and_then(|found| found.entry.constraints()).map(Arc::as_ref));
    for (capture, id) in captured_as(scope, name) {
        all.extend(captured_constraints(capture).of_table(id).map(|table| &*table.constraints));
    }
    all.into_iter().flat_map(Constraints::links).map(|link| link.id).collect()
}

/// The captures that take a name for one of their own tables, each with that table.
fn captured_as<'a>(scope: &'a Scope, name: &str) -> impl Iterator<Item = (&'a Found, Id)> {
    scope.stored.iter().filter_map(move |(capture, found)| {
        let name =
            scope.renamed.get(capture).map_or(Some(name), |it| it.captured_names.get(name).map(String::as_str))?;
        pinned(found).find(|own| own.name == name).map(|own| (found, own.id))
    })
}

/// The tables just before one statement.
struct Supposed<'a> {
    database: &'a Database<'a>,
    suspect: &'a Suspect,
    /// Those so far.
    versions: Mutex<BTreeMap<Source, Version>>,
}

impl<'a> Supposed<'a> {
    fn add(&self, version: Version) -> Arc<Constrained> {
        let table = version.constrained();
        self.versions.lock().insert(source_of(&table), version);
        table
    }

    /// The capture's name for the table, if it is one of its own.
    fn own_name(&self, id: Id) -> Option<&'a str> {
        let is_todays = matches!(&self.suspect.table, Version::Today(found) if found.entry.id == id);
        self.database.own_table(id).filter(|_| !is_todays).map(|own| own.name.as_str())
    }

    fn in_scope(&self, id: Id) -> Option<(&'a String, &'a Found)> {
        self.database.tables.stored.iter().find(|(_, found)| found.entry.id == id)
    }

    /// Those of the table among so many of the changes to the capture's tables, or to others.
    fn edits(&self, table: &Constrained, (own, others): (usize, usize)) -> Result<Vec<Cow<'a, Edit>>> {
        let to = |name: &str, changes: &'a [Change]| {
            Vec::from_iter(changes.iter().filter(|it| it.table == name).map(|it| &it.edit))
        };
        if let Some(name) = self.own_name(table.id) {
            return Ok(to(name, &self.database.scenario.changes[..own]).into_iter().map(Cow::Borrowed).collect());
        }
        let Some((name, today)) = self.in_scope(table.id) else { return Ok(vec![]) };
        let (edits, today) = (to(name, &self.database.other_changes[..others]), today.entry.constrained());
        self.carried(edits.into_iter(), &today, table)
    }

    /// Edits of one version of a table, as those of another.
    fn carried<'e>(
        &self,
        edits: impl Iterator<Item = &'e Edit>,
        from: &Constrained,
        to: &Constrained,
    ) -> Result<Vec<Cow<'e, Edit>>> {
        let edits = edits.map(|edit| carried(edit, from, to)).collect::<Option<_>>();
        edits.ok_or_else(|| self.lost(to, "lacks a column that the scenario needs, or has it in another type"))
    }

    fn lost(&self, table: &Constrained, how: &str) -> Error {
        let capture = self.database.captured.map_or("", |(found, _)| &found.entry.table.name);
        let name = &table.table.name;
        let message =
            format!("a constraint needs the version of \"{name}\" that capture \"{capture}\" pins, which {how}");
        Error::new(Code::UNDECLARED, message).with_hint("REFRESH CAPTURE makes it from the tables of today.")
    }

    /// Has the plan read the capture's variables in the place of its table, wherever those will do.
    fn with_variables(&self, plan: &mut Plan, table: &Constrained, inputs: &mut Inputs) {
        let Some(((found, capture), name)) = self.database.captured.zip(self.own_name(table.id)) else { return };
        let (variables, table) = (&capture.variables, source_of(table));
        let named = |id| Source::Named(format!("whatif.variables {id}"));
        let is_distinct = matches!(plan, Plan::Aggregate { aggregates, .. } if aggregates.is_empty());
        plan.walk_mut(&mut |node| {
            if let Plan::Scan { source, columns } = node
                && is_distinct
                && *source == table
                && let Some((id, places)) =
                    variables.content.locate(name, &Vec::from_iter(columns.iter().map(|it| it.0)))
            {
                columns.iter_mut().zip(places).for_each(|(column, place)| column.0 = place);
                *source = named(id);
                inputs.insert(named(id), variables.input(found, id));
            }
        });
        let all = Source::Named(format!("whatif.variables of {name}"));
        if let Some(id) = variables.content.stand_in(plan, &table, name, &all).filter(|_| plan.sources().contains(&all))
        {
            inputs.insert(all, variables.input(found, id));
        }
    }
}

impl Tables for Supposed<'_> {
    fn call(&self) -> &Call {
        self.database.call
    }

    fn linked<'f>(&'f self, link: &'f Link) -> BoxFuture<'f, Result<Option<Arc<Constrained>>>> {
        Box::pin(async move {
            let is_as_captured = matches!(self.suspect.table, Version::Captured(_)) || self.own_name(link.id).is_some();
            let version = match (self.database.as_captured(link.id).filter(|_| is_as_captured), self.in_scope(link.id))
            {
                (Some(captured), _) if link.id == self.suspect.table.constrained().id => Some(captured),
                (Some(captured), _) => {
                    Some(self.database.seen_by_subqueries(link.id).await?.map_or(captured, Version::Today))
                }
                // The capture has all that has an enforced key to its own tables.
                _ if self.own_name(self.suspect.table.constrained().id).is_some() => None,
                (None, Some((_, found))) => Some(Version::Today(found.clone())),
                (None, None) => self.call().transaction.linked(link).await?.map(Version::Today),
            };
            Ok(version.map(|version| self.add(version)))
        })
    }

    fn rows<'f>(&'f self, linked: &'f Arc<Constrained>) -> BoxFuture<'f, Result<Option<Plan>>> {
        Box::pin(async move {
            let Database { call, scope, .. } = self.database;
            // The key is newer than the capture.
            let is_new = self.own_name(linked.id).is_some() && self.database.as_captured(linked.id).is_none();
            let around =
                call.captures_around.first().filter(|_| call.has_captured_types && self.database.captured.is_none());
            if is_new || around.into_iter().flat_map(pinned).any(|own| own.id == linked.id) {
                return Ok(None);
            }
            match self.suspect.borrowed.get(&linked.id) {
                Some(Borrowed::CheckedThere) => return Ok(None),
                Some(Borrowed::Edits(version, edits)) => {
                    let edits = self.carried(edits.iter(), version, linked)?;
                    return Ok(Some(rows_of(linked, &Vec::from_iter(edits.iter().map(Cow::as_ref)))));
                }
                None => {}
            }
            for name in &self.suspect.passed_over {
                if captured_as(scope, name).any(|(_, id)| id == linked.id) {
                    return Err(Error::internal("no database checks a foreign key of the scenario"));
                } else if scope.name_now(name) == linked.table.name {
                    let hint = "The scenario changes it, and a foreign key depends on that change.";
                    let message = format!("permission denied for table {}", linked.table.name);
                    return Err(Error::new(Code::NOT_PERMITTED, message).with_hint(hint));
                }
            }
            let edits = self.edits(linked, self.suspect.earlier)?;
            Ok(Some(rows_of(linked, &Vec::from_iter(edits.iter().map(Cow::as_ref)))))
        })
    }

    fn readable(&self, mut plan: Plan) -> BoxFuture<'_, Result<(Plan, Inputs)>> {
        Box::pin(async move {
            let mut inputs = Inputs::new();
            for source in plan.sources() {
                let version = self.versions.lock()[&source].clone();
                let found = match version {
                    Version::Today(found) => found,
                    Version::Captured(table) => {
                        self.with_variables(&mut plan, &table, &mut inputs);
                        if !plan.sources().contains(&source) {
                            continue;
                        }
                        let (capture, _) = self.database.captured.expect("it has captured the table");
                        let pin = self.call().transaction.pinned_by_id(&capture.entry, table.id).await?;
                        pin.ok_or_else(|| self.lost(&table, "is gone"))?
                    }
                };
                inputs.insert(source, Input::Committed(found, 0));
            }
            Ok((plan, inputs))
        })
    }

    fn may_depend_on<'f>(&'f self, on: Dependence<'f>) -> BoxFuture<'f, Result<()>> {
        // A pinned version cannot change.
        if let Some(Version::Today(found)) = self.versions.lock().get(&constraints::source_of(on.table)) {
            self.call().transaction.note_read(&found.entry.table.name);
        }
        Box::pin(self.check_may_learn(on))
    }

    fn may_quote<'f>(&'f self, table: &'f Constrained) -> BoxFuture<'f, bool> {
        Box::pin(async move {
            match (self.database.captured.zip(self.own_name(table.id)), self.in_scope(table.id)) {
                (Some(((capture, _), name)), _) => self.call().may_tell_of_rows(&capture.entry, name).await,
                (None, Some((_, found))) => self.call().may_read_now(&found.entry).await,
                (None, None) => false,
            }
        })
    }
}
