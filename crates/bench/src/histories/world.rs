//! What the model knows to exist, and how a name is bound to it.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::query::{
    Action, COLUMNS, Change, Foreign, Form, Id, Line, Name, Reference, Select, Source, Tenths, changes,
};
use super::statement::{Class, Kind};

pub const TEMPORARY: &str = "pg_temp";

pub type Cells = Vec<Vec<Option<Tenths>>>;
pub type Relations = BTreeMap<Id, Relation>;

/// Why a statement has no result in the model.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stop {
    /// It must get an error.
    Refused(&'static str),
    /// It has left the little SQL that the model knows.
    Unknown,
}

#[derive(Clone)]
pub struct World {
    pub relations: Relations,
    pub scenarios: BTreeMap<String, (Id, Vec<Line>)>,
    pub schemas: BTreeSet<String>,
    pub path: Vec<String>,
    /// The views, captures and scenarios of which the model cannot tell the meaning.
    pub vague: BTreeSet<Id>,
    /// The names that a table's columns have come to or left, each with whether a column lost it for good.
    pub moved: BTreeMap<(Id, String), bool>,
    pub last_id: Id,
    pub before_transaction: Option<Box<World>>,
}

#[derive(Clone)]
pub struct Relation {
    /// With its schema.
    pub name: String,
    pub body: Body,
}

#[derive(Clone)]
pub enum Body {
    Table(Rows),
    View(Select),
    Capture(Capture),
}

#[derive(Clone, Debug)]
pub struct Rows {
    pub columns: Vec<Column>,
    pub cells: Cells,
}

#[derive(Clone, Debug)]
pub struct Column {
    pub name: String,
    pub id: Option<Id>,
    pub is_decimal: bool,
    pub default: Option<Tenths>,
}

#[derive(Clone)]
pub struct Capture {
    pub select: Select,
    pub classes: Vec<Class>,
    /// Its tables and views as they were, names too.
    pub pinned: Relations,
    /// What names of tables and columns meant to it before it was bound anew.
    pub superseded: BTreeSet<(String, Id)>,
    /// A purge has taken its versions, and could not remake it.
    pub is_unpurged: bool,
}

impl Column {
    pub fn output(name: &str) -> Column {
        Column { name: name.into(), id: None, is_decimal: true, default: None }
    }

    pub fn assigned(&self, value: Option<Tenths>) -> Option<Tenths> {
        value.map(|tenths| if self.is_decimal { tenths } else { (tenths + 5) / 10 * 10 })
    }
}

impl Select {
    pub fn columns(&self) -> Vec<Column> {
        self.outputs.iter().map(|(name, _)| Column::output(name)).collect()
    }
}

impl Relation {
    pub fn kind(&self) -> Kind {
        match self.body {
            Body::Table(_) => Kind::Table,
            Body::View(_) => Kind::View,
            Body::Capture(_) => Kind::Capture,
        }
    }

    pub fn columns(&self) -> Vec<Column> {
        match &self.body {
            Body::Table(rows) => rows.columns.clone(),
            Body::View(select) | Body::Capture(Capture { select, .. }) => select.columns(),
        }
    }

    pub fn capture(&self) -> Option<&Capture> {
        if let Body::Capture(capture) = &self.body { Some(capture) } else { None }
    }

    pub fn is_temporary(&self) -> bool {
        self.name.starts_with(TEMPORARY)
    }
}

pub fn tables(relations: &Relations) -> impl Iterator<Item = (Id, &str, &Rows)> {
    relations
        .iter()
        .filter_map(|(id, it)| if let Body::Table(rows) = &it.body { Some((*id, &*it.name, rows)) } else { None })
}

impl Default for World {
    fn default() -> World {
        World {
            relations: Relations::new(),
            scenarios: BTreeMap::new(),
            schemas: ["public".into()].into(),
            path: vec!["public".into()],
            vague: BTreeSet::new(),
            moved: BTreeMap::new(),
            last_id: 0,
            before_transaction: None,
        }
    }
}

impl World {
    pub fn new_id(&mut self) -> Id {
        self.last_id += 1;
        self.last_id
    }

    /// The whole names that this text may stand for, in the order in which they are tried.
    pub fn candidates(&self, text: &str) -> Vec<String> {
        let schemas = [TEMPORARY].into_iter().chain(self.path.iter().map(String::as_str));
        if text.contains('.') { vec![text.into()] } else { schemas.map(|schema| format!("{schema}.{text}")).collect() }
    }

    pub fn find(&self, text: &str) -> Option<(Id, &Relation)> {
        let named = |whole: &String| self.relations.iter().find(|(_, it)| it.name == *whole);
        self.candidates(text).iter().find_map(named).map(|(id, it)| (*id, it))
    }

    /// What a bound name meant, unless that has been dropped.
    pub fn meant(&self, name: &Name) -> Option<&Relation> {
        self.relations.get(&name.id?)
    }

    /// Binds a relation's name, and some of its columns'. Tells whether all were found, in a table that lasts.
    pub fn bind<'a>(&self, relation: &mut Name, columns: impl IntoIterator<Item = &'a mut Name>) -> bool {
        let found = self.find(&relation.text);
        relation.id = found.map(|(id, _)| id);
        relation.whole = found.map_or(&relation.text, |(_, it)| &it.name).clone();
        let known = found.map(|(_, it)| it.columns()).unwrap_or_default();
        let mut is_whole = found.is_some_and(|(_, it)| it.kind() == Kind::Table && !it.is_temporary());
        for column in columns {
            column.id = known.iter().find(|it| it.name == column.text).and_then(|it| it.id);
            is_whole &= column.id.is_some();
        }
        is_whole
    }

    /// Like [`World::bind`]. What is not found is left for a capture to know.
    pub fn bind_lines(&self, lines: &mut [Line]) -> bool {
        changes(lines).map(|change| self.bind_change(change)).filter(|is_whole| !is_whole).count() == 0
    }

    pub fn bind_change(&self, change: &mut Change) -> bool {
        let columns_of = |name: &Name| self.find(&name.text).map(|(_, it)| it.columns());
        if let Action::Insert { columns, are_listed: false, values } = &mut change.action {
            let known = columns_of(&change.table).unwrap_or_default();
            *columns = known.iter().take(values.len()).map(|it| Name::new(&it.name)).collect();
        }
        if let Some((own, Some(other))) = &mut change.filter
            && other.form != Form::Apart
        {
            let has_it = |name| Some(columns_of(name)?.iter().any(|it| it.name == own.text));
            let is_plain = has_it(&change.table) == Some(true) && has_it(&other.relation) == Some(false);
            other.form = if is_plain { Form::Correlated } else { Form::Hiding };
        }
        let (table, own, foreign) = change.names();
        let mut is_whole = self.bind(table, own);
        for Foreign { relation, column, .. } in foreign {
            is_whole &= self.bind(relation, [column]);
        }
        is_whole
    }

    /// Tells whether the lines of its questions were bound whole.
    pub fn bind_select(&self, select: &mut Select) -> Result<bool, Stop> {
        let (mut known, mut is_whole) = (Vec::new(), true);
        for source in &mut select.from {
            known.push(match source {
                Source::Relation(name) | Source::Under { capture: name, .. } | Source::WhatIf { capture: name, .. } => {
                    self.bind(name, []);
                    self.meant(name).ok_or(Stop::Refused("no such relation"))?.columns()
                }
                Source::Question(question) => {
                    is_whole &= self.bind_lines(&mut question.lines) & self.bind_select(&mut question.select)?;
                    question.select.columns()
                }
            });
        }
        let mut items = select.items.clone();
        if items.is_empty() {
            let reference = |it: &Column| Reference { source: 0, is_qualified: true, column: Name::new(&it.name) };
            items.extend(known[0].iter().map(reference));
        }
        for Reference { source, is_qualified, column } in items.iter_mut().chain(&mut select.filter) {
            let sources = known.iter().enumerate().filter(|(place, _)| !*is_qualified || place == source);
            let found =
                sources.filter_map(|(place, all)| Some((place, all.iter().find(|it| it.name == column.text)?.id)));
            (*source, column.id) = found.exactly_one().ok().ok_or(Stop::Refused("no such column, or two"))?;
        }
        let name = |place: usize, it: &Reference| {
            if select.items.is_empty() { it.column.text.clone() } else { COLUMNS[place].into() }
        };
        select.outputs = items.into_iter().enumerate().map(|(place, it)| (name(place, &it), it)).collect();
        Ok(is_whole)
    }

    /// The tables and views that a capture of this bound query reads.
    pub fn inputs(&self, select: &Select) -> Result<Relations, Stop> {
        let mut inputs = Relations::new();
        for source in &select.from {
            let Source::Relation(Name { id: Some(id), .. }) = source else { return Err(Stop::Unknown) };
            let relation = self.relations.get(id).filter(|it| !it.is_temporary()).ok_or(Stop::Unknown)?;
            match &relation.body {
                Body::Table(_) => {}
                Body::View(select) => {
                    // Without the view itself, so that a ring of views comes to an end.
                    let mut others = self.clone();
                    others.relations.remove(id);
                    inputs.extend(others.inputs(select)?);
                }
                Body::Capture(_) => return Err(Stop::Unknown),
            }
            inputs.insert(*id, relation.clone());
        }
        Ok(inputs)
    }
}
