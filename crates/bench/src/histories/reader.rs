//! Answers questions by running them, row by row.
//!
//! Where the rules leave a choice, and where a mistake is near at hand, a reading forks. [`readings`] follows every
//! fork, so that a wrong answer is mostly told by the mistake that gives it.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::effect::Excuse;
use super::query::{Action, Change, Foreign, Form, Id, Line, Name, Reference, Select, Source, Tenths, Value, bare};
use super::statement::{Class, Statement};
use super::world::{Body, Capture, Cells, Rows, Stop, World, tables};

const MAX_READINGS: usize = 300;
/// Views and scenarios that are nested deeper than this name each other in a circle.
const MAX_DEPTH: usize = 8;

pub struct Reading {
    /// The rows are sorted.
    pub result: Result<Cells, Stop>,
    pub excuse: Excuse,
    pub mistakes: Vec<&'static str>,
}

pub struct Reader<'a> {
    pub world: &'a World,
    /// Of the statement that is being applied.
    pub origin: Origin,
    /// Of all the statements that have been met.
    text: String,
    /// The way to go at each fork. Past its end that is `false`.
    forks: Vec<bool>,
    forks_met: usize,
    excuse: Excuse,
    mistakes: Vec<&'static str>,
    /// How many views are being read, one inside the other.
    depth: usize,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Typed,
    Scenario,
    /// A question in a view, which may also select from the statement's table.
    View {
        selects_it: bool,
    },
}

pub type Changes = Vec<(Origin, Change)>;
/// Each table under a scenario. A statement that fails spoils only its own.
type Tables = BTreeMap<Id, Result<Rows, Stop>>;

/// Every reading of a question, those with the fewest mistakes first.
pub fn readings(world: &World, question: &Statement) -> Vec<Reading> {
    let (mut readings, mut ways) = (Vec::new(), vec![vec![]]);
    while readings.len() < ways.len().min(MAX_READINGS) {
        let mut reader = Reader { forks: ways[readings.len()].clone(), ..Reader::new(world) };
        let result = reader.answer(question).map(|cells| cells.into_iter().sorted().collect());
        let Reader { forks, forks_met, excuse, mistakes, .. } = reader;
        ways.extend(
            (forks.len()..forks_met).map(|fork| [&forks[..], &vec![false; fork - forks.len()], &[true]].concat()),
        );
        readings.push(Reading { result, excuse, mistakes });
    }
    readings.sort_by_key(|reading| reading.mistakes.len());
    readings
}

fn is_even(cell: Option<Tenths>) -> bool {
    cell.is_some_and(|tenths| tenths % 20 < 10)
}

impl<'a> Reader<'a> {
    pub fn new(world: &'a World) -> Reader<'a> {
        Reader {
            world,
            origin: Origin::Typed,
            text: String::new(),
            forks: vec![],
            forks_met: 0,
            excuse: None,
            mistakes: vec![],
            depth: 0,
        }
    }

    /// Both ways are right.
    pub fn either(&mut self) -> bool {
        self.forks_met += 1;
        self.forks.get(self.forks_met - 1) == Some(&true)
    }

    /// True in a reading that makes this mistake.
    pub fn mistakenly(&mut self, mistake: &'static str) -> bool {
        let errs = self.either();
        self.mistakes.extend(errs.then_some(mistake));
        errs
    }

    pub fn has_mistaken(&self, mistake: &str) -> bool {
        self.mistakes.contains(&mistake)
    }

    pub fn is_written(&self, name: &Option<String>) -> bool {
        self.text.split([' ', ',', '.', '(', ')']).any(|word| Some(word) == name.as_deref().map(bare))
    }

    pub fn may_refuse(&mut self, if_so: bool, excuse: &'static str) {
        self.excuse = self.excuse.or(if_so.then_some(excuse));
    }

    /// A definition may be refused if its use may be.
    pub fn excuse_for<T>(mut self, using: impl FnOnce(&mut Self) -> Result<T, Stop>) -> Excuse {
        using(&mut self).map_or(Some("it could not be used"), |_| self.excuse)
    }

    fn answer(&mut self, question: &Statement) -> Result<Cells, Stop> {
        match question.clone() {
            Statement::Ask(mut question) => {
                self.world.bind_select(&mut question.select)?;
                let changes = self.typed(question.lines)?;
                Ok(self.select(&question.select, &changes)?.cells)
            }
            Statement::WhyNot { lines, capture, column, value } => {
                let (changes, capture) = (self.typed(lines)?, self.capture_named(&capture)?);
                let keeps = capture.classes.iter().any(|it| matches!(it, Class::WhyNot));
                self.may_refuse(!keeps, "WHY NOT is not declared");
                let rows = self.capture(capture, &changes)?;
                let place = self.column(&Name::new(column), &rows)?;
                Ok(Vec::from_iter(rows.cells.iter().any(|row| row[place] == Some(value)).then(Vec::new)))
            }
            Statement::Sources { lines, capture, mut table } => {
                let (changes, capture) = (self.typed(lines)?, self.capture_named(&capture)?);
                self.world.bind(&mut table, []);
                self.may_refuse(!self.world.has_versions(capture), "the pinned versions are gone");
                let id = self.captured_table(&table, capture, &changes)?.ok_or(Stop::Refused("it is not read"))?;
                let mut rows = self.tables(Some(capture), &changes)[&id].clone()?;
                if capture.pinned.len() > 1 || capture.select.from.len() > 1 {
                    return Err(Stop::Unknown);
                } else if let Some(filter) = &capture.select.filter {
                    let place = self.column(&filter.column, &rows)?;
                    rows.cells.retain(|row| is_even(row[place]));
                }
                Ok(rows.cells)
            }
            _ => Err(Stop::Unknown),
        }
    }

    pub fn read(&mut self, select: &Select) -> Result<Rows, Stop> {
        self.select(select, &vec![])
    }

    pub fn applied(&mut self, lines: &[Line]) -> Result<(), Stop> {
        let changes = self.expanded(lines, &|_| Origin::Scenario, 0)?;
        self.tables(None, &changes);
        Ok(())
    }

    /// The table after a real write.
    pub fn written(&mut self, change: &Change) -> Result<Rows, Stop> {
        self.tables(None, &vec![(Origin::Typed, change.clone())])[&change.table.id.ok_or(Stop::Unknown)?].clone()
    }

    fn typed(&mut self, mut lines: Vec<Line>) -> Result<Changes, Stop> {
        self.world.bind_lines(&mut lines);
        self.expanded(&lines, &|_| Origin::Typed, 0)
    }

    fn expanded(&self, lines: &[Line], origin: &dyn Fn(&Change) -> Origin, depth: usize) -> Result<Changes, Stop> {
        let expand = |line: &Line| match line {
            Line::Change(change) => Ok(vec![(origin(change), (**change).clone())]),
            Line::Scenario(name) => match self.world.scenarios.get(name).filter(|_| depth < MAX_DEPTH) {
                Some((id, _)) if self.world.vague.contains(id) => Err(Stop::Unknown),
                Some((_, lines)) => self.expanded(lines, &|_| Origin::Scenario, depth + 1),
                None => Err(Stop::Refused("no such scenario")),
            },
        };
        lines.iter().map(expand).flatten_ok().collect()
    }

    fn select(&mut self, select: &Select, changes: &Changes) -> Result<Rows, Stop> {
        let mut sources = Vec::new();
        for source in &select.from {
            sources.push(self.source(source, changes)?);
        }
        let is_plain = changes.is_empty() && sources[0].columns.iter().all(|it| it.id.is_some());
        let is_same = sources[0].columns.iter().map(|it| &it.name).eq(select.outputs.iter().map(|it| &it.0));
        if select.items.is_empty() && !is_same && matches!(select.from[0], Source::WhatIf { .. }) {
            return Err(Stop::Unknown);
        }
        self.may_refuse(select.items.is_empty() && !is_plain && !is_same, "the columns of a * have changed");
        let mut place = |Reference { source, column, .. }: &Reference| {
            let is_another = matches!(&select.from[*source], Source::Relation(it) if self.world.meant(it).is_none());
            let column = if is_another { &Name::new(&column.text) } else { column };
            Ok((*source, self.column(column, &sources[*source])?))
        };
        let outputs: Vec<_> = select.outputs.iter().map(|(_, it)| place(it)).try_collect()?;
        let filter = select.filter.as_ref().map(place).transpose()?;

        let joined = sources.iter().map(|it| &it.cells).multi_cartesian_product();
        let kept = joined.filter(|row| filter.is_none_or(|(source, place)| is_even(row[source][place])));
        let mut cells: Cells =
            kept.map(|row| outputs.iter().map(|&(source, place)| row[source][place]).collect()).collect();
        if select.sums {
            cells = vec![(0..outputs.len()).map(|place| cells.iter().filter_map(|row| row[place]).sum1()).collect()];
        }
        Ok(Rows { columns: select.columns(), cells })
    }

    fn source(&mut self, source: &Source, changes: &Changes) -> Result<Rows, Stop> {
        match source {
            Source::Relation(name) => match self.relation(name)? {
                (id, Body::Table(_)) => self.tables(None, changes)[&id].clone(),
                (_, Body::Capture(capture)) => self.capture(capture, changes),
                (_, Body::View(_)) if self.depth == MAX_DEPTH => Err(Stop::Refused("a view reads itself")),
                (_, Body::View(select)) => {
                    self.depth += 1;
                    let rows = self.select(select, changes);
                    self.depth -= 1;
                    rows
                }
            },
            Source::Question(question) => {
                let selects = |table: &Name| {
                    question.select.from.iter().any(|it| matches!(it, Source::Relation(it) if it.id == table.id))
                };
                let origin = |it: &Change| {
                    if self.depth > 0 { Origin::View { selects_it: selects(&it.table) } } else { Origin::Typed }
                };
                self.select(&question.select, &[changes.clone(), self.expanded(&question.lines, &origin, 0)?].concat())
            }
            Source::Under { scenario, capture } => {
                // The statements around it are checked, though they do not reach it.
                self.tables(None, changes);
                let Body::Capture(capture) = self.relation(capture)?.1 else { return Err(Stop::Unknown) };
                let changes = self.typed(vec![Line::Scenario(scenario.clone())])?;
                self.capture(capture, &changes)
            }
            Source::WhatIf { capture, lines } => {
                self.tables(None, changes);
                let changes = self.typed(lines.clone())?;
                self.capture(self.capture_named(capture)?, &changes)
            }
        }
    }

    fn capture_named(&self, name: &Name) -> Result<&'a Capture, Stop> {
        let (id, relation) = self.world.find(&name.text).ok_or(Stop::Refused("no such relation"))?;
        relation.capture().filter(|_| !self.world.vague.contains(&id)).ok_or(Stop::Unknown)
    }

    fn capture(&mut self, capture: &Capture, changes: &Changes) -> Result<Rows, Stop> {
        let (changed, mut relations) = (self.tables(Some(capture), changes), capture.pinned.clone());
        for (id, relation) in &mut relations {
            if let Body::Table(rows) = &mut relation.body {
                *rows = changed[id].clone()?;
            }
        }
        Reader::new(&World { relations, ..World::default() }).read(&capture.select)
    }

    /// The tables after these statements: a capture's as it has pinned them, and the others as they are.
    fn tables(&mut self, capture: Option<&Capture>, changes: &Changes) -> Tables {
        let all = tables(&self.world.relations).chain(capture.into_iter().flat_map(|it| tables(&it.pinned)));
        let mut tables: Tables = all.map(|(id, _, rows)| (id, Ok(rows.clone()))).collect();
        self.text.extend(changes.iter().map(|(_, change)| format!("{change} ")));
        for (origin, change) in changes {
            self.origin = *origin;
            match self.target(change, capture, changes) {
                Ok(None) => {}
                Ok(Some((id, change))) => {
                    let rows = self.changed(id, &change, capture, &tables);
                    self.may_refuse(rows.is_err(), "a statement on another table fails");
                    tables.insert(id, rows);
                }
                Err((spoiled, stop)) => {
                    self.may_refuse(true, "a statement on another table fails");
                    tables.extend(spoiled.into_iter().map(|id| (id, Err(stop))));
                }
            }
            self.check_words(change, capture, changes);
            if capture.is_none() {
                tables.extend(self.slighted(change).map(|(id, stop)| (id, Err(stop))));
            }
        }
        tables
    }

    fn changed(&mut self, id: Id, change: &Change, capture: Option<&Capture>, tables: &Tables) -> Result<Rows, Stop> {
        let mut rows = tables.get(&id).ok_or(Stop::Refused("it is no table"))?.clone()?;
        let place = |reader: &mut Self, name: &Name| reader.scenario_column(name, &change.table, id, &rows, capture);
        let chosen: Vec<bool> = match &change.filter {
            None => vec![true; rows.cells.len()],
            Some((own, other)) => {
                let own = place(self, own)?;
                let others = other.as_ref().map(|it| self.subquery(it, capture, tables)).transpose()?;
                let is_among =
                    |cell: Option<Tenths>, all: &[Tenths]| all.iter().any(|it| Some(it % 50) == cell.map(|it| it % 50));
                rows.cells
                    .iter()
                    .map(|row| others.as_ref().map_or(is_even(row[own]), |all| is_among(row[own], all)))
                    .collect()
            }
        };
        let mut set = None;
        match &change.action {
            Action::Update { column, value, plus } => {
                let target = place(self, column)?;
                let values = match value {
                    Value::Column(name) => {
                        place(self, name).map(|it| rows.cells.iter().map(|row| row[it]).collect())?
                    }
                    Value::Greatest(it) => vec![self.subquery(it, capture, tables)?.into_iter().max(); chosen.len()],
                };
                for row in chosen.iter().positions(|it| *it) {
                    rows.cells[row][target] = rows.columns[target].assigned(values[row].map(|it| it + plus));
                }
                set = rows.columns[target].id;
            }
            Action::Delete => {
                rows.cells = chosen.iter().positions(|it| !it).map(|row| rows.cells[row].clone()).collect()
            }
            Action::Insert { columns, are_listed, values } => {
                let (meant, is_own) = (
                    columns.iter().map(|it| place(self, it)).try_collect(),
                    change.table.id == Some(id) && columns.len() == values.len(),
                );
                let places =
                    if *are_listed { meant } else { self.unlisted_columns(meant, values.len(), is_own, &rows) }?;
                if !places.iter().all_unique() {
                    return Err(Stop::Refused("a column is listed twice"));
                }
                let mut row: Vec<_> = rows.columns.iter().map(|it| it.default).collect();
                places.iter().zip(values).for_each(|(&it, &value)| row[it] = rows.columns[it].assigned(Some(value)));
                rows.cells.push(row);
            }
        }
        capture.inspect(|capture| self.check_declared(capture, id, &change.action, set));
        Ok(rows)
    }

    fn subquery(&mut self, foreign: &Foreign, capture: Option<&Capture>, tables: &Tables) -> Result<Vec<Tenths>, Stop> {
        if foreign.form == Form::Hiding {
            return Err(Stop::Unknown);
        }
        let (id, Foreign { relation, column, .. }) = self.read_table(foreign, capture)?;
        let rows = tables.get(&id).ok_or(Stop::Unknown)?.clone()?;
        let place = match self.scenario_column(&column, &relation, id, &rows, capture) {
            // As it was typed, it may be a column of the statement's own table.
            Err(_) if foreign.column.id.is_none() => return Err(Stop::Unknown),
            place => place?,
        };
        Ok(rows.cells.iter().filter_map(|row| row[place]).collect())
    }
}
