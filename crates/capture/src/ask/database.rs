//! Tables as a scenario leaves them.
//!
//! A scenario's statements are taken in order. One that reads other tables is run against the database as the earlier
//! ones have left it, and so becomes a plain change (see [`edits`]). Nothing is ever copied: the database is the stored
//! tables and the list of changes so far, which any plan can be made to read through.
//!
//! Each capture has a database of its own, in which its tables are at the versions that it pinned. A statement's question is asked
//! for each database that takes the statement in, as any subquery is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::{Plan, SortKey, Source};
use dataflow::{Dataflow, Executor, Input, Inputs};
use edits::Edits;
use exact::{Code, Columns, Error, Expr, Result, Roster, Value};
use futures::{FutureExt, TryStreamExt};
use language::{BoundChange, Change, Declaration, Declared, Edit, Relations, Scenario, Shown, Step, Table, WhatIf};
use statement::{Answered, Call, Kept, Place, Renamed, Scope};
use tables::{Found, Kind};

use super::changed_rows::Stored;
use super::constraints::{Suspect, stored_table, tables_linked_with};
use super::naming::{is_for, pinned, with_hint_at_renames};
use crate::stored::Capture;

/// Answers the subqueries of a scenario's statements, which may themselves read captures.
pub(crate) trait Subqueries: Sync {
    /// The rows of a plan of this statement over the tables of `database`, and over captures under `what_if`.
    fn rows<'a>(
        &'a self,
        plan: Plan,
        step: &'a Step,
        what_if: WhatIf,
        database: &'a Database<'a>,
    ) -> futures::future::BoxFuture<'a, Result<dataflow::Batches>>;

    /// Whether the changes will only be run by the dataflow, which alone can read a [`Roster`].
    fn allows_rosters(&self) -> bool;

    /// Whether other databases may take the same statements in, and have to make the same changes of them.
    fn are_repeated(&self) -> bool;
}

#[derive(Clone)]
pub(crate) struct Database<'a> {
    pub(super) call: &'a Call,
    pub(super) scope: &'a Scope,
    /// Has the tables that are not the capture's own.
    pub(super) tables: &'a Scope,
    /// Those of the statement that is being taken in.
    questions: BTreeMap<String, Answered>,
    /// Absent for the database of the tables as they are now.
    pub(super) captured: Option<(&'a Found, &'a Capture)>,
    /// How the capture's tables are named in statements and in their plans, if not as in its own.
    renamed: Option<&'a Renamed>,
    /// The changes to the capture's own tables, by its names for them, and its parameters.
    pub scenario: Scenario,
    /// For each of those changes, the place of its statement.
    pub(super) places_of_changes: Vec<usize>,
    /// The relations that the scenario's subqueries name.
    pub(super) read_by_subqueries: BTreeSet<String>,
    /// The changes to other tables.
    pub(super) other_changes: Vec<Change>,
    /// The statements whose constraints are to be checked.
    pub(super) suspects: Vec<Suspect>,
    /// The capture's table that a statement is joining to others, if it reads only columns that a `BY` names.
    being_joined: Option<&'a str>,
    /// Whether the plans that read it are a statement's subqueries.
    pub(super) is_for_subquery: bool,
}

impl<'a> Database<'a> {
    /// The tables as they are now, or as they were for this capture.
    pub fn new(call: &'a Call, scope: &'a Scope, captured: Option<(&'a Found, &'a Capture)>) -> Database<'a> {
        let renamed = captured.and_then(|(found, _)| scope.renamed.get(&found.entry.table.name));
        Database {
            call,
            scope,
            tables: scope.today.as_deref().filter(|_| captured.is_some()).unwrap_or(scope),
            questions: BTreeMap::new(),
            captured,
            renamed,
            scenario: Scenario::default(),
            places_of_changes: vec![],
            read_by_subqueries: BTreeSet::new(),
            other_changes: vec![],
            suspects: vec![],
            being_joined: None,
            is_for_subquery: false,
        }
    }

    /// The same for the capture's own plans, which read its tables by the names that they had then.
    pub fn named_as_captured(self) -> Database<'a> {
        Database { renamed: None, ..self }
    }

    /// Has this table read as it is stored, whatever the scenario does to it.
    pub fn forget_changes_to(&mut self, table: &str) {
        self.other_changes.retain(|change| change.table != table);
    }

    /// Takes in the statements at these places, which [`needed_statements`] has chosen.
    pub async fn apply(
        &mut self,
        what_if: &WhatIf,
        places: &BTreeSet<usize>,
        subqueries: &impl Subqueries,
    ) -> Result<()> {
        let (mut counts, mut asking) = (vec![], self.scope.ask.is_some().then(|| self.call_for_questions()));
        let (mut told_further_out, mut taken) = (vec![], vec![]);
        self.read_by_subqueries =
            what_if.steps().iter().filter(|step| step.is_joined).flat_map(|step| step.relations()).collect();
        for &place in places {
            let step = &*what_if.steps()[place];
            // It was chosen for the sake of another capture, which a later subquery reads.
            let is_anothers = match step.table() {
                Some(table) => !self.knows(&table.text) && self.is_for_a_later_capture(what_if, place),
                None => !self.declaration().is_some_and(|own| step.is_known_to(own)),
            };
            if is_anothers {
                continue;
            }
            self.check_names(step).await?;
            taken.push(place);
            if let Some(change) = self.made_further_out(step) {
                told_further_out.push(counts.len());
                self.other_changes.push(change);
                counts.push(None);
                continue;
            }
            if let Some(call) = asking.as_ref().filter(|_| step.is_joined) {
                self.questions = self.ask_questions(call, what_if, place).boxed().await?;
            }
            let earlier = Earlier { database: self, what_if, count: place, subqueries };
            if step.is_setting() {
                match earlier.setting(step).await? {
                    // A rerun may have another default than the terms.
                    Some((place, _)) if step.sets_default() => self.scenario.parameters.retain(|own| own.0 != place),
                    setting => self.scenario.parameters.extend(setting),
                }
                continue;
            }
            if !self.is_captured(&step.target.text) {
                self.tables.check_places(step)?;
            }
            let hinted = |error| if self.renamed.is_some() { with_hint_at_renames(error) } else { error };
            let change = earlier.change(step).await.map_err(hinted)?;
            self.note_for_constraints(what_if, place, &taken, &change);
            if let Some(table) = self.captured_name(&change.table) {
                if let Some((call, (found, _))) = asking.as_mut().zip(self.captured) {
                    let version = pinned(found).find(|version| version.name == table).cloned();
                    Arc::make_mut(&mut call.changes_around).extend(version.map(|it| (step.id, (it, change.clone()))));
                }
                self.places_of_changes.push(place);
                self.scenario.changes.push(Change { table: table.to_owned(), ..change });
            } else {
                self.other_changes.push(Change { table: self.scope.name_now(&change.table).to_owned(), ..change });
                let edits = self.edits(&step.target.text);
                let count = self.run_change(&edits, edits.edits.len() - 1).boxed().await;
                told_further_out.extend((step.is_optional() && !step.is_from_named_scenario()).then_some(counts.len()));
                counts.push(count.map_err(|error| step.blame(error))?);
            }
        }
        self.questions.clear();
        if !counts.is_empty() {
            self.tell_changed_rows(&self.other_changes, counts, &told_further_out).boxed().await;
        }
        Ok(())
    }

    /// Whether it has rows for the name, or a reason to refuse it.
    fn knows(&self, name: &str) -> bool {
        self.is_captured(name)
            || self.tables.input(name).is_some()
            || self.renamed.is_some_and(|it| it.refusals.contains_key(name))
    }

    fn is_for_a_later_capture(&self, what_if: &WhatIf, place: usize) -> bool {
        let read = what_if.steps()[place + 1..].iter().flat_map(|later| later.relations()).collect();
        Capture::among(self.scope, &read)
            .into_iter()
            .flatten()
            .any(|(_, found, capture)| is_for(self.scope, (found, capture), &what_if.steps()[place]))
    }

    /// The change that the capture around a question has made of a statement, if this database has the same version of its table.
    /// Bound again, it would meet the columns of today.
    fn made_further_out(&self, step: &Step) -> Option<Change> {
        let (version, change) = self.call.changes_around.get(&step.id).filter(|_| self.captured.is_none())?;
        let table = self.scope.name_now(&step.target.text);
        version.is(&self.tables.stored.get(table)?.entry).then(|| Change { table: table.to_owned(), ..change.clone() })
    }

    /// For the questions of the statements that it is about to take in.
    fn call_for_questions(&self) -> Box<Call> {
        let dataflow = Dataflow { is_part_of_attempt: true, ..self.call.dataflow.clone() };
        let taken_in = Some(Kept::starting_with(self.call.taken_in.as_deref()));
        let mut call = Box::new(Call { dataflow, taken_in, ..self.call.clone() });
        if let Some((found, _)) = self.captured {
            (call.captures_around, call.changes_around) = ([found.clone()].into(), Arc::default());
            call.has_captured_types = true;
        }
        call
    }

    /// Those of the statement at this place, over this database's tables and under the statements before it.
    async fn ask_questions(&self, call: &Call, what_if: &WhatIf, place: usize) -> Result<BTreeMap<String, Answered>> {
        let (step, mut questions) = (&what_if.steps()[place], BTreeMap::new());
        for name in step.relations().into_iter().filter(|name| self.scope.is_asked(name)) {
            let has_former_name =
                |step: &Step| step.table().is_some_and(|table| self.scope.is_former_name(&table.text));
            let earlier = what_if.first(place).before_a_statement(self.captured.is_some(), has_former_name);
            let place = Place { name: name.clone(), earlier, step: Some(step.clone()) };
            questions.insert(name, self.scope.ask(call, place).await?);
        }
        Ok(questions)
    }

    /// Fails if it is in doubt what a statement means by one of its names, or if that is gone. Or if the user may not read
    /// it: to suppose a change tells of the rows that it picks, and no view's or write's right to a table goes that far.
    async fn check_names(&self, step: &Step) -> Result<()> {
        if self.renamed.is_none() && self.scope.references.is_empty() && self.call.user.is_administrator() {
            return Ok(());
        }
        let names = step.names();
        let others = Vec::from_iter(names.iter().map(String::as_str).filter(|name| !self.is_captured(name)));
        for &name in &others {
            let refusal = self.renamed.and_then(|renamed| renamed.refusals.get(name));
            if let Some(error) = refusal.or_else(|| self.scope.references.get(name)?.as_stored.as_ref().err()) {
                return Err(error.clone().at(step.position));
            }
        }
        self.call.check_reads(self.scope, &others).await
    }

    fn declaration(&self) -> Option<&'a Declaration> {
        self.renamed.map(|renamed| &renamed.declaration).or(self.captured.map(|(_, capture)| &capture.declaration))
    }

    /// Whether the name is that of one of the capture's own tables.
    pub fn is_captured(&self, name: &str) -> bool {
        self.captured_name(name).is_some()
    }

    /// What the capture calls the table of this name, if that is one of its own.
    pub(super) fn captured_name(&self, name: &str) -> Option<&'a str> {
        match self.renamed {
            Some(renamed) => renamed.captured_names.get(name).map(String::as_str),
            None => self.declaration()?.tables.get_key_value(name).map(|(name, _)| name.as_str()),
        }
    }

    /// The capture whose version of this table is read, and its name for the table.
    fn pinned_by(&self, name: &str) -> Option<(&'a Found, &'a str)> {
        let own = self.captured.map(|(found, _)| found).zip(self.captured_name(name));
        own.or_else(|| self.tables.pinned.get(name).map(|pinned| (&pinned.capture, pinned.name.as_str())))
    }

    pub(super) fn edits_to(&self, name: &str) -> Vec<&Edit> {
        let (changes, name) = match self.captured_name(name) {
            Some(captured) => (&self.scenario.changes, captured),
            None => (&self.other_changes, self.scope.name_now(name)),
        };
        changes.iter().filter(|change| change.table == name).map(|change| &change.edit).collect()
    }

    fn edits(&self, name: &str) -> Edits<'_> {
        Edits { table: self.relation(name).expect("a change was bound to it"), edits: self.edits_to(name) }
    }

    /// A plan over the stored tables, as one over the changed ones.
    pub fn edited(&self, plan: Plan) -> Plan {
        plan.sources().into_iter().fold(plan, |plan, source| match source {
            Source::Named(name) if !self.edits_to(&name).is_empty() => self.edits(&name).applied_in(plan),
            _ => plan,
        })
    }

    /// The stored rows of those of the plan's sources that are tables or views.
    pub async fn inputs(&self, plan: &Plan) -> Result<Inputs> {
        let mut inputs = Inputs::new();
        for source in plan.sources() {
            if let Source::Named(name) = &source
                && let Some(input) = self.input(name).await?
            {
                inputs.insert(source, input);
            }
        }
        Ok(inputs)
    }

    /// The plan and what it reads. Where a version that the capture pinned is gone, or is a lake's and may be, it reads that
    /// table's variables if they will do.
    pub async fn readable(&self, mut plan: Plan) -> Result<(Plan, Inputs)> {
        let is_external =
            |input: Option<Input>| input.iter().filter_map(Input::relation).any(|it| it.external.is_some());
        let mut stand_ins = Inputs::new();
        for table in plan.sources() {
            if let Source::Named(name) = &table
                && let Some((found, captured_name)) = self.pinned_by(name)
                && let Some(capture) = Capture::of(&found.entry)?
                && self.input(name).await.map_or_else(|error| error.code == Code::UNDECLARED, is_external)
            {
                let source = Source::Named(format!("whatif.variables of {name}"));
                plan = algebra::prune(plan);
                let id = capture.variables.content.stand_in(&mut plan, &table, captured_name, &source);
                stand_ins.extend(id.map(|id| (source, capture.variables.input(found, id))));
            }
        }
        stand_ins.extend(self.inputs(&plan).await?);
        if self.is_for_subquery {
            self.with_kept_aggregates(plan, stand_ins).boxed().await
        } else {
            Ok((plan, stand_ins))
        }
    }

    async fn input(&self, name: &str) -> Result<Option<Input>> {
        match self.captured.zip(self.captured_name(name)) {
            Some(((found, _), name)) if self.being_joined == Some(name) => {
                Ok(Some(Input::Committed(self.call.transaction.pinned_unchecked(&found.entry, name).await?, 0)))
            }
            Some(((found, _), name)) => Ok(Some(Input::Committed(self.call.pinned(&found.entry, name).await?, 0))),
            None => match self.questions.get(name).map(|it| it.rows.clone()).or_else(|| self.tables.input(name)) {
                Some(Input::Committed(found, _)) if found.entry.external().is_some() => {
                    let asking = self.call.transaction.with_rows(&self.call.dataflow.node.lakes, found);
                    Ok(Some(Input::Committed(asking.boxed().await?.0, 0)))
                }
                input => Ok(input),
            },
        }
    }

    /// Whether the user may not read the table of a change. Only a capture's own can be such a one.
    pub(super) async fn hides_table_of(&self, change: &Change) -> bool {
        let own = self.captured.filter(|(_, capture)| capture.declaration.tables.contains_key(&change.table));
        let Some((found, _)) = own else { return false };
        !self.call.may_tell_of_rows(&found.entry, &change.table).await
    }

    /// Where some columns of a table are cheapest to read, if it does not matter how often a row repeats.
    pub(super) async fn stored(&self, table: &str, columns: &Columns) -> Result<Option<Stored>> {
        let positions = Vec::from_iter(columns.iter().map(|column| column.id as usize));
        let placed = |places: Vec<usize>| columns.iter().copied().zip(places).collect();
        if let Some(((found, capture), name)) = self.captured.zip(self.captured_name(table))
            && let Some((id, places)) = capture.variables.content.locate(name, &positions)
        {
            if !self.call.may_tell_of_rows(&found.entry, name).await {
                return Ok(None);
            }
            let (input, manifest) = (capture.variables.input(found, id), found.snapshot.as_ref().map(|it| it.id()));
            return Ok(Some(Stored { source: Source::Terms(id), input, places: placed(places), manifest }));
        }
        let (source, places) = (Source::Named(table.into()), placed(positions));
        Ok(self.input(table).await?.map(|input| Stored { source, input, places, manifest: None }))
    }

    /// Runs the changes to the capture's own tables on all their rows, for the sake of their errors.
    pub async fn run_changes(&self) -> Result<()> {
        let mut counts = vec![];
        for (place, change) in self.scenario.changes.iter().enumerate() {
            let earlier = self.scenario.changes[..place].iter().filter(|earlier| earlier.table == change.table);
            let count = self.run_change(&self.edits(&change.table), earlier.count()).await;
            counts.push(count.map_err(|error| error.at(change.position))?);
        }
        self.tell_changed_rows(&self.scenario.changes, counts, &[]).await;
        Ok(())
    }

    /// Gives how many rows it changes, if it had to be run.
    async fn run_change(&self, edits: &Edits<'_>, place: usize) -> Result<Option<i64>> {
        if !self.call.settings.counts_changes() && !can_fail(edits.edits[place]) {
            return Ok(None);
        }
        self.count_changed(edits, place).await.map(Some)
    }

    async fn count_changed(&self, edits: &Edits<'_>, place: usize) -> Result<i64> {
        let (plan, inputs) = self.readable(edits.count_changed(place)?).await?;
        let rows =
            values(self.call, self.call.dataflow.run_or_gather(plan, inputs, Executor::Tables).await?.batches).await?;
        match rows.first().and_then(|row| row.first()) {
            Some(Value::Int(count)) => Ok(*count),
            _ => Err(Error::internal("a count gave no number")),
        }
    }
}

impl Relations for Database<'_> {
    fn relation(&self, name: &str) -> Option<&Table> {
        let own = self.declaration().and_then(|declaration| declaration.tables.get(name));
        own.or_else(|| Some(&self.questions.get(name)?.table)).or_else(|| self.tables.relation(name))
    }

    fn order(&self, name: &str) -> &[SortKey] {
        match self.questions.get(name) {
            Some(question) => &question.shape.order,
            None if self.is_captured(name) => &[],
            None => self.tables.order(name),
        }
    }

    fn shown(&self, name: &str) -> Option<&[Shown]> {
        if self.is_captured(name) { Some(self.renamed?.shown.get(name)?) } else { self.tables.shown(name) }
    }

    fn is_stored_name(&self, name: &str) -> bool {
        self.scope.is_stored_name(name)
    }

    fn declared(&self, name: &str, position: usize) -> Option<Declared> {
        match self.questions.get(name) {
            Some(question) => *question.shape.declared.get(position)?,
            None if self.is_captured(name) => Declared::of(&self.relation(name)?.columns[position]),
            None => self.tables.declared(name, position),
        }
    }
}

/// The places of the statements that are `wanted`, and of the earlier ones that change what those read, or what their foreign keys do.
pub(super) fn needed_statements(
    scope: &Scope,
    what_if: &WhatIf,
    wanted: impl Fn(usize, &Step) -> bool,
) -> BTreeSet<usize> {
    let mut places = BTreeSet::new();
    if what_if.steps().iter().enumerate().all(|(place, step)| wanted(place, step)) {
        places.extend(0..what_if.steps().len());
        return places;
    }
    let (mut read, mut captures, mut linked) = (BTreeSet::new(), vec![], BTreeSet::new());
    for (place, step) in what_if.steps().iter().enumerate().rev() {
        let is_read = step.table().is_some_and(|table| {
            read.contains(scope.name_now(&table.text)) || captures.iter().any(|captured| is_for(scope, *captured, step))
        });
        if is_read || stored_table(scope, step).is_some_and(|id| linked.contains(&id)) || wanted(place, step) {
            places.insert(place);
            linked.extend(tables_linked_with(scope, step));
            let among = Capture::among(scope, &step.relations()).into_iter().flatten();
            captures.extend(among.map(|(_, found, capture)| (found, capture)));
            read.extend(step.names().iter().map(|name| scope.name_now(name).to_owned()));
        }
    }
    places
}

/// A database after the first `count` statements of a scenario.
struct Earlier<'a, S> {
    database: &'a Database<'a>,
    what_if: &'a WhatIf,
    count: usize,
    subqueries: &'a S,
}

impl<S: Subqueries> Earlier<'_, S> {
    async fn setting(&self, step: &Step) -> Result<Option<(usize, Value)>> {
        let Database { call, .. } = self.database;
        let Some(declaration) = self.database.declaration() else { return Ok(None) };
        if !step.is_joined {
            return call.bind(self.database, |mut binder| binder.setting(step, declaration));
        }
        let Some((place, plan)) = call.bind(self.database, |binder| {
            binder.repeatable_if(self.subqueries.are_repeated()).joined_setting(step, declaration)
        })?
        else {
            return Ok(None);
        };
        let mut rows = edits::Reader::rows(self, plan).boxed().await.map_err(|error| step.blame(error))?;
        Ok(Some((place, rows.remove(0).remove(0))))
    }

    async fn change(&self, step: &Step) -> Result<Change> {
        let Database { call, tables, .. } = self.database;
        let of_today = tables.as_declared_today(&step.target.text).filter(|_| !step.is_as_captured);
        let table = match self.database.declaration().and_then(|own| own.tables.get(&step.target.text)) {
            Some(table) => table,
            None => of_today.as_ref().map_or_else(|| changeable(tables, step), Ok)?,
        };
        let bound = call
            .bind(self.database, |binder| binder.repeatable_if(self.subqueries.are_repeated()).change(step, table))?;
        match bound {
            BoundChange::Plain(change) => Ok(change),
            BoundChange::Joined(joined) => self.inline(step, joined).boxed().await.map_err(|error| step.blame(error)),
        }
    }

    async fn inline(&self, step: &Step, joined: language::JoinedChange) -> Result<Change> {
        let lending = self.lending_to(step, &joined.table, &joined.reads).await;
        let reader = Earlier { database: lending.as_ref().unwrap_or(self.database), ..*self };
        let denied = match edits::inline(joined.clone(), &reader).boxed().await {
            Err(denied) if denied.code == Code::NOT_PERMITTED && lending.is_none() => denied,
            outcome => return outcome,
        };
        // The value that is replaced may be needed only for arithmetic.
        let search = edits::Search::of(&joined);
        let Some(database) = &self.lending_to(step, &joined.table, &search.reads).await else { return Err(denied) };
        search.inline(&Earlier { database, ..*self }).boxed().await?.ok_or(denied)
    }

    /// The database in which a statement's own scan of its table needs no right, if it only picks rows as anybody may.
    /// The scan carries out the earlier statements too, and whether it fails would tell which rows those have picked.
    async fn lending_to(&self, step: &Step, table: &str, reads: &[usize]) -> Option<Database<'_>> {
        let database = Some(self.database).filter(|it| !it.call.user.reads_all() && !step.is_insert())?;
        let (table, (found, capture)) = database.captured_name(table).zip(database.captured)?;
        let is_read_again = step.relations().iter().any(|name| database.captured_name(name) == Some(table));
        let is_finer = crate::exposure::first_too_fine(&capture.declaration, table, reads.to_vec()).is_some();
        let is_admitted = capture.admission(database.call, &found.entry, &database.scenario).boxed().await.is_ok();
        (is_admitted && !is_read_again && !is_finer).then(|| Database { being_joined: Some(table), ..database.clone() })
    }
}

impl<S: Subqueries> edits::Reader for Earlier<'_, S> {
    async fn batch(&self, plan: Plan) -> Result<exact::Batch> {
        let is_open = |node: &Plan| node.exprs().into_iter().any(exact::Expr::has_parameter);
        if !self.database.call.point.is_empty() && self.database.edited(plan.clone()).contains(&is_open) {
            return Err(Error::new(Code::DECLINED, "a subquery differs from point to point"));
        }
        let (step, earlier) = (&self.what_if.steps()[self.count], self.what_if.first(self.count));
        let database = Box::new(Database { is_for_subquery: true, ..self.database.clone() });
        let columns = plan.columns();
        batch(database.call, self.subqueries.rows(plan, step, earlier, &database).await?, columns).await
    }

    async fn roster(&self, plan: Plan, tested: &Expr) -> Result<Option<Roster>> {
        let (database, steps) = (self.database, self.what_if.steps());
        // A question takes the changes before it along, to wherever it is asked.
        let has_question = steps.iter().flat_map(|step| step.relations()).any(|name| database.scope.is_asked(&name));
        let plan = database.edited(plan);
        if !self.subqueries.allows_rosters() || has_question || plan.sources().len() != 1 {
            return Ok(None);
        }
        let (table, position) =
            (&steps[self.count].target.text, algebra::same_value_as(tested).map(|it| it.id as usize));
        let today = database.tables.input(table);
        let statistics = position.and_then(|position| match database.captured.zip(database.captured_name(table)) {
            Some(((_, capture), name)) => capture.variables.content.statistics(name, position),
            None => today.as_ref()?.relation()?.statistics.columns.get(position),
        });
        // Reading the list raises the same error, if it is one.
        let Ok(inputs) = database.inputs(&plan).await else { return Ok(None) };
        database.call.dataflow.roster(plan, &inputs, statistics)
    }
}

fn can_fail(edit: &Edit) -> bool {
    match edit {
        Edit::Update { set, condition } => condition.can_fail() || set.iter().any(|(_, value)| value.can_fail()),
        Edit::Delete { condition } => condition.can_fail(),
        Edit::Insert { .. } => false,
    }
}

/// The table that a statement changes, as it is now.
pub(super) fn changeable<'a>(scope: &'a Scope, step: &Step) -> Result<&'a Table> {
    if let Some(reference) = scope.references.get(&step.target.text) {
        return reference.as_stored.as_ref().map_err(Clone::clone);
    }
    let found = scope.get(Kind::Table, &step.target).map_err(|error| match error.code {
        Code::UNKNOWN_RELATION => error,
        _ => error.with_hint("A scenario changes the tables that a capture was made from."),
    });
    Ok(&found.map_err(|error| step.blame(error))?.entry.table)
}

/// What [`values`] counts for these rows.
pub fn bytes_as_values(batch: &term_executor::Batch) -> usize {
    /// In a list or a lookup, in its index, and in the plans that carry it.
    const COPIES: usize = 4;
    COPIES * (batch.size_bytes() + batch.rows * (1 + batch.columns.len()) * size_of::<Value>())
}

/// All the rows, as single values.
pub async fn values(call: &Call, batches: dataflow::Batches) -> Result<Vec<Vec<Value>>> {
    Ok(within_bounds(call, batches).await?.iter().flat_map(exact::Batch::values).collect())
}

/// All the rows, which have these columns.
pub async fn batch(call: &Call, batches: dataflow::Batches, columns: Vec<exact::Column>) -> Result<exact::Batch> {
    Ok(exact::Batch::concat(&within_bounds(call, batches).await?, columns.iter().map(|column| column.ty)))
}

/// They are refused once they and their copies would pass the memory for results.
async fn within_bounds(call: &Call, mut batches: dataflow::Batches) -> Result<Vec<exact::Batch>> {
    let (mut held, mut all) = (call.dataflow.node.transit.hold(), vec![]);
    while let Some(batch) = batches.try_next().await? {
        held.count(bytes_as_values(&batch))?;
        all.push(batch);
    }
    Ok(all)
}
