//! The names in one statement.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::{Plan, SortKey, Source};
use dataflow::{Input, Inputs};
use exact::{Code, Error, Result, Type};
use lake::{Caveat, Reading};
use language::{Answer, Declaration, Declared, Name, Relations, Shown, Step, Table, TableColumn, WhatIf};
use tables::{Entry, Found, Kind, PinnedTable, Reference, Transaction, unknown};

/// What the names in one statement stand for. Names that stand for nothing are left for the binder to report.
#[derive(Clone, Default)]
pub struct Scope {
    /// Whether the statement is a question in the `FROM` of another, whose scenario may change what only that one reads.
    pub is_in_from: bool,
    pub stored: BTreeMap<String, Found>,
    /// System views, and other rows that are at hand.
    pub views: BTreeMap<String, (Table, Input)>,
    /// The names that turned out to be those of users' views. These have to be written out before anything is bound.
    pub to_write_out: BTreeSet<String>,
    /// Calls of `what_if` and `sources`, and captures under a named scenario's schema, each with its columns.
    pub answers: BTreeMap<String, (Table, Answer)>,
    /// The names by which stored scenarios change or read tables that are no longer as they were.
    pub references: BTreeMap<String, Reference>,
    /// The captures whose tables or columns the statement's scenarios may name otherwise than they do.
    pub renamed: BTreeMap<String, Renamed>,
    /// Of the captures, of the answers that have a capture's rows, and of the statements in `FROM`.
    pub results: BTreeMap<String, ResultShape>,
    /// Of the questions that a sweep or a search asks at each of its points.
    pub reaches: BTreeMap<String, Arc<Reach>>,
    /// The capture of each call of `why_not` and `trace`.
    pub explained: BTreeMap<String, Found>,
    /// The tables of which `stored` has a version that a capture has pinned.
    pub pinned: BTreeMap<String, Pinned>,
    /// The scope before it had those. A capture's scenario reads other tables as they are today, wherever the capture is asked.
    pub today: Option<Arc<Scope>>,
    /// The scope of the axes and the target, if they have a question whose twin is asked at the points, and may have other types there.
    pub at_baseline: Option<Arc<Scope>>,
    /// Absent while the statement is only described.
    pub ask: Option<crate::Ask>,
    /// Present in an exploration.
    pub steady: Option<Arc<crate::Steady>>,
    pub key_rule: KeyRule,
}

/// How a `COMPARE` finds its keys. A migration describes a stored one by the rule of its time, to record the columns that it had.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum KeyRule {
    /// All but the numbers.
    Format1,
    /// As today, but that it sees into no question, and takes no sum for one.
    Format2,
    #[default]
    Today,
}

/// Whose version of a table is read, and how that shows the columns of today.
#[derive(Clone)]
pub struct Pinned {
    pub capture: Found,
    /// By which the capture knows the table.
    pub name: String,
    shown: Vec<Shown>,
}

impl Pinned {
    /// The version's columns, each under the name that it is shown by, or else under none.
    fn with_names_shown(&self, version: &Table) -> Vec<TableColumn> {
        let name = |at| {
            self.shown.iter().find(|it| it.position.as_ref().is_ok_and(|own| *own == at)).map(|it| it.name.clone())
        };
        let named = |(at, column): (usize, &TableColumn)| TableColumn {
            name: name(at).unwrap_or_default(),
            former_names: vec![],
            ..column.clone()
        };
        version.columns.iter().enumerate().map(named).collect()
    }
}

/// What a question in `FROM` takes from the statement around it, at any depth.
#[derive(Default)]
pub struct Reach {
    /// Those of the captures that it reads under that statement's scenario. A table counts as a capture of only itself.
    pub declarations: Vec<Declaration>,
    pub captures: Vec<Found>,
    /// Their parameters, but for those that it sets itself before anything reads them.
    pub open_parameters: BTreeSet<String>,
    /// The inputs that it reads, each with the places of a column that it gives the input as it is.
    pub inputs: BTreeMap<String, Option<u16>>,
}

/// What a view's query would tell the binder beside its columns' types, and a capture's has to as well.
#[derive(Clone, Default)]
pub struct ResultShape {
    /// The keys of its `ORDER BY`.
    pub order: Vec<SortKey>,
    /// By position.
    pub declared: Vec<Option<Declared>>,
    /// For a question that is a `SELECT`: its plan over tables, which tells its keys and is never run.
    pub query: Option<Arc<Plan>>,
}

/// How statements have to name a capture's tables now.
#[derive(Clone)]
pub struct Renamed {
    /// The capture's, with each table under every name that stands for it.
    pub declaration: Declaration,
    /// For each of those names, the one by which the capture knows the table.
    pub captured_names: BTreeMap<String, String>,
    /// For those whose columns have changed since.
    pub shown: BTreeMap<String, Vec<Shown>>,
    /// The names that cannot be matched to its tables, nor told from them. A statement that has one fails.
    pub refusals: BTreeMap<String, Error>,
}

impl Scope {
    /// Looks up those of these tables and captures that it lacks.
    pub async fn add(&mut self, transaction: &Transaction, names: impl IntoIterator<Item = String>) -> Result<()> {
        let is_new = |name: &String| !self.stored.contains_key(name) && !self.views.contains_key(name);
        let names: BTreeSet<_> = names.into_iter().filter(is_new).collect();
        if !names.is_empty() {
            transaction.open(&names).await?;
        }
        for name in names {
            let Some(found) = transaction.find(&name).await? else { continue };
            if found.entry.kind() == Kind::Scenario {
                let hint = format!("Ask a capture under it: SELECT * FROM {}.<capture>", language::quote(&name));
                let message = format!("\"{name}\" is a scenario, and has no rows");
                return Err(Error::new(Code::new(b"42809"), message).with_hint(hint));
            }
            match found.entry.kind() {
                Kind::View => _ = self.to_write_out.insert(name),
                Kind::Schema | Kind::Function => {}
                _ => _ = self.stored.insert(name, found),
            }
        }
        Ok(())
    }

    /// Has its tables' columns also answer to the names that these captures have for them.
    pub fn add_former_names(&mut self, captures: &[Found]) {
        for pinned in captures.iter().filter_map(|capture| capture.entry.origin()).flat_map(|origin| &origin.tables) {
            self.stored.values_mut().filter(|it| it.entry.id == pinned.id).for_each(|it| pinned.add_former_names(it));
        }
    }

    /// Whether the name is a capture's.
    pub fn is_capture(&self, name: &str) -> bool {
        self.stored.get(name).is_some_and(|found| found.entry.kind() == Kind::Capture)
    }

    /// These names, and the tables and captures that are read by those statements which can affect them.
    pub fn names_needed(&self, what_if: &WhatIf, mut names: BTreeSet<String>) -> BTreeSet<String> {
        for step in what_if.steps().iter().rev().filter(|step| step.is_joined) {
            let table = self.name_now(&step.target.text);
            let has_it = |capture: &Found| match self.renamed.get(&capture.entry.table.name) {
                Some(renamed) => renamed.captured_names.contains_key(&step.target.text),
                None => capture.entry.origin().is_some_and(|origin| origin.tables.iter().any(|own| own.name == table)),
            };
            let mut reached = names.iter().filter_map(|name| self.reaches.get(name)).flat_map(|it| &it.declarations);
            if step.is_setting()
                || names.contains(table)
                || self.captures_among(&names).iter().any(has_it)
                || reached.any(|declaration| step.is_known_to(declaration))
            {
                names.extend(step.relations().into_iter().filter(|name| !Answer::is_call(name)));
            }
        }
        names
    }

    /// The same as [`Scope::captures_among`], with those that the calls' own statements need.
    pub fn captures_read(&self, names: &BTreeSet<String>) -> Vec<Found> {
        let names = names.iter().fold(names.clone(), |all, name| match self.answers.get(name) {
            Some((_, Answer::WhatIf { what_if, .. } | Answer::Sources { what_if, .. })) => {
                &all | &self.names_needed(what_if, [name.clone()].into())
            }
            _ => all,
        });
        self.captures_among(&names)
    }

    /// The captures among these names, and those that the questions among them are known to reach.
    fn captures_among(&self, names: &BTreeSet<String>) -> Vec<Found> {
        let called = names.iter().filter_map(|name| match &self.answers.get(name)?.1 {
            Answer::WhatIf { capture, .. } | Answer::Sources { capture, .. } => Some(&capture.text),
            Answer::Statement(_) => None,
        });
        let own = names.iter().chain(called).filter(|name| self.is_capture(name)).map(|name| &self.stored[name]);
        let reached = names.iter().filter_map(|name| self.reaches.get(name)).flat_map(|reach| &reach.captures);
        own.chain(reached).cloned().collect()
    }

    /// The pinned version of a table, with the defaults and the constraints that its columns have today.
    pub fn as_declared_today(&self, name: &str) -> Option<Table> {
        let (pinned, today) = (self.pinned.get(name)?, self.today.as_ref()?.relation(name)?);
        let mut version = self.relation(name)?.clone();
        for (shown, today) in pinned.shown.iter().zip(&today.columns) {
            if let Ok(position) = shown.position
                && version.columns[position].ty == today.ty
            {
                version.columns[position] = today.clone();
            }
        }
        Some(version)
    }

    /// Fails if an `INSERT` that fills columns by their places would fill others in a pinned version than today, or if a change
    /// would compute in a type that a column no longer has.
    pub fn check_places(&self, step: &Step) -> Result<()> {
        let name = self.name_now(&step.target.text);
        let Some(pinned) = self.pinned.get(&step.target.text) else { return Ok(()) };
        let width = self.stored[name].entry.table.columns.len();
        let own = self.relation(&step.target.text).map_or(&[][..], |table| &table.columns);
        let today = self.today.as_ref().and_then(|it| it.relation(&step.target.text)).map_or(&[][..], |it| &it.columns);
        let is_retyped = |column: &TableColumn| own.iter().any(|old| old.name == column.name && old.ty != column.ty);
        let words = language::identifiers(&step.in_statement());
        let stays = |(at, column): (usize, &Shown)| column.position.as_ref().map_or(at >= width, |own| *own == at);
        if pinned.shown.iter().take(step.columns_taken()).enumerate().all(stays)
            && !today.iter().any(|column| {
                is_retyped(column) && (step.is_insert() || step.is_joined || words.contains(&column.name))
            })
        {
            return Ok(());
        }
        let capture = &pinned.capture.entry.table.name;
        let message = format!("the columns of \"{name}\" have other places or types than in capture \"{capture}\"");
        Err(Error::new(Code::AMBIGUOUS_COLUMN, message)
            .with_hint("Send REFRESH CAPTURE. If only places have changed, list the columns in the INSERT."))
    }

    /// What the name stands for, which must be of this kind.
    pub fn get(&self, kind: Kind, name: &Name) -> Result<&Found> {
        let found = self.stored.get(&name.text).ok_or_else(|| unknown(kind, name))?;
        found.entry.expect(kind).map(|()| found).map_err(|error| error.at(name.position))
    }

    /// The same name, or for a reference the one that its table has now.
    pub fn name_now<'a>(&'a self, name: &'a str) -> &'a str {
        self.references.get(name).and_then(|reference| reference.table.as_ref()).map_or(name, |it| &it.table.name)
    }

    /// Whether a capture takes the name for one of its tables which has another today.
    pub fn is_former_name(&self, name: &str) -> bool {
        let mut names = self.renamed.values().flat_map(|renamed| &renamed.captured_names);
        names.any(|(other, captured)| captured == name && other != name && !self.references.contains_key(other))
    }

    /// The rows of a table or a view.
    pub fn input(&self, name: &str) -> Option<Input> {
        let name = self.name_now(name);
        let table = self.stored.get(name).filter(|found| found.entry.kind() == Kind::Table);
        table.map(|found| Input::Committed(found.clone(), 0)).or_else(|| Some(self.views.get(name)?.1.clone()))
    }

    /// The tables and views, each as the `Source::Named` that the binder makes of it.
    pub fn inputs(&self) -> Inputs {
        let names = self.stored.keys().chain(self.views.keys());
        names.filter_map(|name| Some((Source::Named(name.clone()), self.input(name)?))).collect()
    }
}

impl crate::Call {
    /// The same call for the points or the target of a statement that reads these names.
    pub fn beside(&self, scope: &Scope, names: &BTreeSet<String>) -> crate::Call {
        let captures = [&self.captures_around[..], &scope.captures_read(names)].concat();
        crate::Call { captures_around: captures.into(), ..self.clone() }
    }

    /// Has those of these tables that the captures around it were made from read at the pinned versions, under the names of today.
    /// Fails where that cannot be done, since today's rows would mix two versions in one answer.
    pub async fn turn_to_pinned(&self, scope: &mut Scope, names: &BTreeSet<String>) -> Result<()> {
        let names = BTreeSet::from_iter(names.iter().map(|name| scope.name_now(name).to_owned()));
        if self.has_captured_types {
            scope.add_former_names(&self.captures_around[..1]);
        }
        if scope.today.is_none() {
            scope.today = Some(Arc::new(scope.clone()));
        }
        for (name, now) in scope.stored.iter_mut().filter(|(name, _)| names.contains(*name)) {
            let refusal = |code, capture: &Found, what: String| {
                let capture = language::quote_relation(&capture.entry.table.name);
                Error::new(code, what).with_hint(format!(
                    "A sweep's points, a target and a question in a statement read \"{name}\" as it was captured. \
                     Send REFRESH CAPTURE {capture}, or write the values out."
                ))
            };
            let mut pins = vec![];
            for capture in self.captures_around.iter() {
                let tables = || capture.entry.origin().into_iter().flat_map(|origin| &origin.tables);
                if let Some(pinned) = tables().find(|table| table.id == now.entry.id) {
                    pins.push((capture, pinned));
                } else if let Some(old) = tables().find(|table| table.name == *name)
                    && self.transaction.find_by_id(old.id, &old.name).await?.is_none()
                {
                    let what =
                        format!("the \"{name}\" that capture \"{}\" was made from is gone", capture.entry.table.name);
                    return Err(refusal(Code::UNDECLARED, capture, what));
                }
            }
            let has_captured_types = self.has_captured_types
                && pins.first().is_some_and(|(it, _)| std::ptr::eq(*it, &self.captures_around[0]));
            pins.sort_by_key(|(_, pinned)| pinned.number);
            let Some(&(capture, pinned)) = pins.first() else { continue };
            let own = &capture.entry.table.name;
            if let Some((other, _)) =
                pins.iter().find(|(_, it)| (it.number, it.in_lake) != (pinned.number, pinned.in_lake))
            {
                let other = &other.entry.table.name;
                let what = format!("captures \"{own}\" and \"{other}\" have different versions of \"{name}\"");
                let hint = "Ask each in a statement of its own, or send REFRESH CAPTURE for both.";
                return Err(Error::new(Code::new(b"42P09"), what).with_hint(hint));
            }
            if !scope.pinned.contains_key(name) && (pinned.in_lake.is_some() || !pinned.is(&now.entry)) {
                let (then, today) = (self.pinned(&capture.entry, &pinned.name).await?, PinnedTable::of(&now.entry));
                let mut then = today.expect("it is a table").named_as_captured(then, &BTreeSet::new());
                for today in now.entry.table.columns.iter().filter(|it| !it.former_names.is_empty()) {
                    let own = Arc::make_mut(&mut then.entry).table.columns.iter_mut().find(|it| it.name == today.name);
                    own.into_iter().for_each(|own| own.former_names.clone_from(&today.former_names));
                }
                // The statement has been described with the columns of today.
                let old = &then.entry.table;
                let position = |column: &TableColumn| {
                    let what = |how| format!("column \"{}\" of \"{name}\" {how} capture \"{own}\"", column.name);
                    match old.columns.iter().position(|it| it.name == column.name) {
                        Some(place) if has_captured_types || holds(column.ty, old.columns[place].ty) => Ok(place),
                        Some(_) => Err(refusal(Code::AMBIGUOUS_COLUMN, capture, what("has another type than in"))),
                        None => Err(refusal(Code::UNKNOWN_COLUMN, capture, what("is newer than"))),
                    }
                };
                let positions = Vec::from_iter(now.entry.table.columns.iter().map(position));
                let named_as = |table: &Table| {
                    let columns = table.columns.iter().zip(positions.clone());
                    let shown = columns.map(|(it, position)| match position {
                        Ok(at) if has_captured_types => Shown { ty: old.columns[at].ty, ..Shown::of(it, position) },
                        _ => Shown::of(it, position),
                    });
                    let shown = shown.collect();
                    Pinned { capture: capture.clone(), name: pinned.name.clone(), shown }
                };
                scope.pinned.insert(name.clone(), named_as(&now.entry.table));
                for (stored_name, reference) in &mut scope.references {
                    if reference.table.as_ref().is_some_and(|table| table.id == now.entry.id)
                        && let Ok(as_stored) = &mut reference.as_stored
                    {
                        let version = named_as(as_stored);
                        for column in &mut reference.shown {
                            if let Ok(position) = column.position {
                                *column = version.shown[position].clone();
                            }
                        }
                        as_stored.columns = version.with_names_shown(old);
                        scope.pinned.insert(stored_name.clone(), version);
                    }
                }
                // Rights go by today's grants.
                let (owner, annotations) = (now.entry.owner.clone(), now.entry.annotations.clone());
                *now = Found { entry: Arc::new(Entry { owner, annotations, ..Entry::clone(&then.entry) }), ..then };
            }
        }
        Ok(())
    }

    /// Gives the external tables of the scope their rows, but for the `idle` ones. Errors name paths, so the user's rights must
    /// have been checked.
    pub async fn ask_lakes(&self, scope: &mut Scope, idle: &[String]) -> Result<()> {
        let read = scope.stored.iter_mut().filter(|(name, _)| !idle.contains(name)).map(|(_, found)| found);
        for found in read.filter(|found| found.entry.external().is_some()) {
            if let Some(external) = found.entry.external().filter(|external| external.snapshot().is_err()) {
                let reading = Box::pin(self.transaction.lake_at(&self.dataflow.node.lakes, &external.location)).await?;
                self.tell_of_caveat(&found.entry, &reading);
            }
            let lacked;
            (*found, lacked) = Box::pin(self.transaction.with_rows(&self.dataflow.node.lakes, found.clone())).await?;
            if !lacked.is_empty() && self.user.check_may_remove(&found.entry, Kind::Table).is_ok() {
                let (name, lacked) = (language::quote_relation(&found.entry.table.name), lacked.join(", "));
                self.notice(format!(
                    "the lake has new columns, which ALTER TABLE {name} REFRESH COLUMNS brings in: {lacked}"
                ));
            }
        }
        Ok(())
    }

    /// Tells why what was read of an external table may not be its rows. Paths are told only to its owner.
    pub fn tell_of_caveat(&self, table: &Entry, reading: &Reading) {
        match &reading.caveat {
            Some(Caveat::Guess(file)) => self.notice(format!(
                "\"{}\" is read from \"{file}\", which has the highest number; only its catalog knows whether that was committed",
                table.table.name
            )),
            Some(Caveat::LeftOut(path)) if self.user.check_may_remove(table, Kind::Table).is_ok() => {
                self.notice(format!("\"{}\" leaves out what is not taken for data, such as \"{path}\"", table.table.name));
            }
            _ => {}
        }
    }
}

/// Whether a cast to `wider` rounds no value of this type.
fn holds(wider: Type, ty: Type) -> bool {
    match (ty.as_numeric(), wider) {
        _ if ty == wider => true,
        (Type::Decimal { scale, .. }, Type::Decimal { scale: more, .. }) => scale <= more,
        _ => ty.is_number() && (wider == Type::Numeric || (ty.is_integer() && wider.is_integer())),
    }
}

impl Relations for Scope {
    fn relation(&self, name: &str) -> Option<&Table> {
        let stored = self.stored.get(name).map(|found| &found.entry.table);
        let stored = stored.or_else(|| self.references.get(name)?.as_stored.as_ref().ok());
        stored.or_else(|| Some(&self.views.get(name)?.0)).or_else(|| Some(&self.answers.get(name)?.0))
    }

    fn order(&self, name: &str) -> &[SortKey] {
        self.results.get(name).map_or(&[], |shape| &shape.order)
    }

    fn primary_key(&self, name: &str) -> Option<Vec<usize>> {
        let table = &self.stored.get(name)?.entry;
        let key = table.constraints()?.own.iter().find(|own| own.key_kind() == Some(language::KeyKind::Primary))?;
        Some(table.constrained().positions(&key.columns))
    }

    fn at_baseline(&self) -> Option<&dyn Relations> {
        Some(self.at_baseline.as_deref()?)
    }

    fn shown(&self, name: &str) -> Option<&[Shown]> {
        match self.references.get(name) {
            Some(reference) => Some(&reference.shown),
            None => Some(&self.pinned.get(name)?.shown),
        }
    }

    fn is_stored_name(&self, name: &str) -> bool {
        self.references.contains_key(name)
    }

    fn declared(&self, name: &str, position: usize) -> Option<Declared> {
        match self.results.get(name) {
            Some(shape) => *shape.declared.get(position)?,
            // The types of rows that are at hand tell only what these rows are like.
            None if self.views.contains_key(name) => None,
            None => Declared::of(&self.relation(name)?.columns[position]),
        }
    }
}
