//! Draws the queries, scenarios and classes of a history.

use rand::Rng;

use super::draw::Draw;
use super::query::{Action, Change, Foreign, Form, Line, Name, Question, Reference, Select, Source, Value, bare};
use super::reader::readings;
use super::statement::{Class, Kind, Statement};
use super::world::{Relation, Relations, Stop, tables};

impl Draw {
    /// One that the model can judge.
    pub fn question(&mut self) -> Option<Statement> {
        let question = match self.rng.random_range(0..100) {
            0..30 => Statement::Ask(self.asked_of(&[Kind::Capture])?),
            30..42 => Statement::Ask(self.asked_of(&[Kind::Table, Kind::View])?),
            42..48 => self.why_not()?,
            48..54 => self.sources()?,
            54..75 => Statement::Ask(Question { lines: vec![], select: self.asking_select()? }),
            number => {
                let relation = self.relation(&[if number < 95 { Kind::View } else { Kind::Capture }])?;
                Statement::Ask(Question {
                    lines: vec![],
                    select: Select::all_of(Source::Relation(self.name(&relation))),
                })
            }
        };
        match readings(&self.world, &question)[0].result {
            Err(Stop::Unknown) if self.chance(90) => None,
            _ => Some(question),
        }
    }

    /// A query of tables and views.
    pub fn plain_select(&mut self) -> Option<Select> {
        let kinds = if self.chance(50) { &[Kind::Table][..] } else { &[Kind::Table, Kind::View] };
        let relation = self.relation(kinds)?;
        let source = Source::Relation(self.name(&relation));
        self.select(source, 35, kinds)
    }

    /// A query whose scenario is in its `FROM`.
    pub fn asking_select(&mut self) -> Option<Select> {
        let capture = self.relation(&[Kind::Capture])?;
        let source = match self.rng.random_range(0..100) {
            0..35 => Source::Under { scenario: self.scenario()?, capture: Name::new(bare(&capture.name)) },
            35..50 => Source::WhatIf { capture: self.name(&capture), lines: self.lines(Some(&capture), 35)? },
            50..80 => Source::Question(self.asked_of(&[Kind::Capture])?),
            80..95 => Source::Question(self.asked_of(&[Kind::Table, Kind::View])?),
            _ => Source::Relation(self.name(&capture)),
        };
        self.select(source, 10, &[Kind::Table, Kind::Capture])
    }

    /// Statements, mostly on the tables of `asked`, of which so many in a hundred are named scenarios.
    pub fn lines(&mut self, asked: Option<&Relation>, named_percent: u32) -> Option<Vec<Line>> {
        let count = self.pick([1, 1, 1, 2, 2, 3])?;
        let line = |_| {
            if let Some(name) = self.scenario().filter(|_| self.chance(named_percent)) {
                return Some(Line::Scenario(name));
            }
            let table = asked.filter(|_| self.chance(85)).and_then(|it| self.table_of(it));
            let table = table.or_else(|| self.relation(&[Kind::Table]))?;
            self.change(&table).map(Line::Change)
        };
        (0..count).map(line).collect()
    }

    pub fn change(&mut self, table: &Relation) -> Option<Box<Change>> {
        let action = match self.rng.random_range(0..100) {
            0..70 => {
                let value = if self.chance(80) {
                    Value::Column(self.column_of(table)?)
                } else {
                    Value::Greatest(self.foreign()?)
                };
                Action::Update { column: self.column_of(table)?, value, plus: self.number() }
            }
            70..82 => Action::Delete,
            _ => {
                let columns: Vec<_> =
                    table.columns().iter().filter(|_| self.chance(80)).map(|it| Name::new(&it.name)).collect();
                columns.first()?;
                Action::Insert {
                    values: columns.iter().map(|_| self.number()).collect(),
                    columns,
                    are_listed: self.chance(55),
                }
            }
        };
        let has_filter = action == Action::Delete || matches!(action, Action::Update { .. }) && self.chance(20);
        let filter =
            if has_filter { Some((self.column_of(table)?, self.foreign().filter(|_| self.chance(40)))) } else { None };
        let mut change = Box::new(Change { table: self.name(table), action, filter });
        self.world.bind_change(&mut change);
        if let Some((_, Some(other))) = &mut change.filter
            && (other.form == Form::Hiding || self.chance(20))
        {
            other.form = Form::Apart;
        }
        Some(change)
    }

    pub fn classes(&mut self, inputs: &Relations) -> Vec<Class> {
        let mut classes = vec![Class::WhyNot];
        for (_, name, rows) in tables(inputs) {
            let table = Name::new(self.written(name));
            let columns = rows.columns.iter().filter(|it| !it.name.is_empty() && self.chance(70));
            let columns: Vec<_> = columns.map(|it| Name::new(&it.name)).collect();
            classes.extend((!columns.is_empty()).then(|| Class::Update(table.clone(), columns)));
            classes.extend([Class::Delete(table.clone()), Class::Insert(table)]);
        }
        classes.retain(|class| self.chance(if matches!(class, Class::Update(..)) { 75 } else { 40 }));
        classes
    }

    fn name(&mut self, relation: &Relation) -> Name {
        Name::new(self.written(&relation.name))
    }

    fn column_of(&mut self, relation: &Relation) -> Option<Name> {
        self.pick(relation.columns()).map(|it| Name::new(it.name))
    }

    fn foreign(&mut self) -> Option<Foreign> {
        let table = self.relation(&[Kind::Table])?;
        Some(Foreign { relation: self.name(&table), column: self.column_of(&table)?, form: Form::Correlated })
    }

    /// A table that is behind a relation. A capture's has the names of today, or those of then, or some of each.
    fn table_of(&mut self, relation: &Relation) -> Option<Relation> {
        let Some(capture) = relation.capture() else {
            return Some(relation.clone()).filter(|it| it.kind() == Kind::Table);
        };
        let (id, ..) = self.pick(tables(&capture.pinned))?;
        let then = &capture.pinned[&id];
        let now = &self.world.relations.get(&id).unwrap_or(then).clone();
        let table = Relation {
            name: self.pick([now, now, then])?.name.clone(),
            body: self.pick([now, now, then])?.body.clone(),
        };
        Some(table).filter(|it| it.columns().iter().all(|it| !it.name.is_empty()))
    }

    fn asked_of(&mut self, kinds: &[Kind]) -> Option<Question> {
        let relation = self.relation(kinds)?;
        let source = Source::Relation(self.name(&relation));
        let select = self.select(source, 15, &[Kind::Table, Kind::View, Kind::Capture])?;
        Some(Question { lines: self.lines(Some(&relation), 45)?, select })
    }

    /// A query of this source, which in so many cases of a hundred is joined to a relation of these kinds.
    fn select(&mut self, source: Source, join_percent: u32, kinds: &[Kind]) -> Option<Select> {
        let mut select = Select::all_of(source);
        if self.chance(join_percent) {
            let other = self.relation(kinds)?;
            select.from.push(Source::Relation(self.name(&other)));
        } else if self.chance(35) {
            return Some(select);
        }
        let mut known = Vec::new();
        for (place, source) in select.from.iter().enumerate() {
            let mut all = Select::all_of(source.clone());
            self.world.bind_select(&mut all).ok()?;
            known.extend(all.outputs.into_iter().map(|(name, _)| (place, name)));
        }
        let (first, step) = (self.rng.random_range(0..known.len()), select.from.len());
        for (source, name) in known.iter().cycle().skip(first).step_by(step).take(4) {
            let is_qualified = known.iter().filter(|it| it.1 == *name).count() > 1 || self.chance(25);
            select.items.push(Reference { source: *source, is_qualified, column: Name::new(name) });
        }
        select.filter = select.items.pop().filter(|_| self.chance(15));
        select.sums = self.chance(if step > 1 { 85 } else { 50 });
        Some(select)
    }

    /// Asks for a row that is there, or that some mistake would put there.
    fn why_not(&mut self) -> Option<Statement> {
        let relation = self.relation(&[Kind::Capture])?;
        relation.capture()?.classes.iter().find(|it| matches!(it, Class::WhyNot))?;
        let (capture, lines) = (self.name(&relation), self.lines(Some(&relation), 45)?);
        let all = Question { lines: lines.clone(), select: Select::all_of(Source::Relation(capture.clone())) };
        let rows = readings(&self.world, &Statement::Ask(all)).into_iter().find_map(|it| it.result.ok())?;
        let row = self.pick(rows)?;
        let (column, value) = self.pick(relation.columns().into_iter().zip(row))?;
        Some(Statement::WhyNot { lines, capture, column: column.name, value: value? })
    }

    fn sources(&mut self) -> Option<Statement> {
        let capture = self.relation(&[Kind::Capture])?;
        let (table, lines) = (self.table_of(&capture)?, self.lines(Some(&capture), 45)?);
        Some(Statement::Sources { lines, capture: self.name(&capture), table: self.name(&table) })
    }
}
