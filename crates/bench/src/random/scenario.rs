//! Classes, and statements that mostly fit them. Whether one really does is decided elsewhere, from the data.

use itertools::Itertools;

use super::Random;
use super::data::outliers;
use super::expr::Operand;
use crate::sql::{Action, Capture, Class, Column, Expr, Form, Kind, Query, Statement, Table};

/// The share of statements written for a class that nobody declared.
const UNDECLARED_PERCENT: u32 = 4;
/// The share that read other tables.
const JOINED_PERCENT: u32 = 12;

impl Random {
    pub(super) fn classes(&mut self, tables: &[&Table], query: &Query) -> Vec<Class> {
        let text = query.to_string();
        let count = self.weighted(&[(4, 1), (5, 2), (5, 3), (3, 4), (2, 6)]);
        let mut classes = self.several(count..=count, |this| {
            let table = *this.pick(tables);
            // Mostly on columns that the query reads, since only a change to those can show.
            let read = table.columns.iter().filter(|column| text.contains(&format!(".{}", column.name)));
            let read: Vec<_> = read.cloned().collect();
            let settable = if read.is_empty() || this.chance(25) { &table.columns } else { &read };
            this.class(table, settable)
        });
        for table in tables {
            if self.chain && self.chance(80) || self.widely(15) {
                classes.push(Class { table: table.name.clone(), action: Action::Delete, by: None, scope: None });
            }
        }
        classes
    }

    /// One to five statements.
    pub fn scenario(&mut self, tables: &[Table], capture: &Capture) -> Vec<Statement> {
        let count = self.weighted(&[(8, 1), (6, 2), (4, 3), (2, 5)]);
        self.several(count..=count, |this| {
            if !capture.parameters.is_empty() && this.chance(30) {
                let parameter = this.pick(&capture.parameters);
                let value = if this.chance(4) { "NULL".into() } else { this.pick(&parameter.samples).clone() };
                return Statement::Set { parameter: parameter.name.clone(), value };
            }
            let class = this.pick(&capture.classes);
            let class = &if this.generous { capture.combined(class) } else { class.clone() };
            let table = tables.iter().find(|table| table.name == class.table).expect("a class names a table");
            let class = if this.chance(UNDECLARED_PERCENT) { this.loosened(class, table) } else { class.clone() };
            let mut statement = this.statement(&class, table);
            if this.chance(JOINED_PERCENT) {
                this.join_to_another(&mut statement, &class, table, tables);
            } else if this.widely(JOINED_PERCENT) {
                this.correlate(&mut statement, &class, table, tables);
            }
            statement
        })
    }

    /// A transaction on the tables that a capture reads. Appends come most often, as they do in life.
    pub fn changes(&mut self, tables: &[Table], capture: &Capture) -> Vec<Statement> {
        let text = capture.query.to_string();
        let read = Vec::from_iter(tables.iter().filter(|table| text.contains(&table.name)));
        let count = self.weighted(&[(6, 1), (3, 2), (1, 4)]);
        self.several(count..=count, |this| {
            let table = *this.pick(&read);
            if this.chance(40) {
                return this.insert(table);
            }
            let class = this.class(table, &table.columns);
            let mut statement = this.statement(&class, table);
            if let Statement::Update { filter, .. } | Statement::Delete { filter, .. } = &mut statement
                && this.chance(50)
            {
                *filter = vec![this.few_rows(table)];
            }
            if this.chance(JOINED_PERCENT) {
                this.join_to_another(&mut statement, &class, table, tables);
            }
            statement
        })
    }

    fn class(&mut self, table: &Table, settable: &[Column]) -> Class {
        let mut class = Class { table: table.name.clone(), action: Action::Insert, by: None, scope: None };
        let mut set = Vec::new();
        class.action = match self.between(0..=9) {
            0..=1 => return class,
            2..=3 => Action::Delete,
            _ => {
                set = self.subset(settable, 1..=3);
                let domain = |c: &Column| (c.name.clone(), self.chance(18).then(|| self.subset(&c.samples, 1..=4)));
                Action::Update(set.iter().map(domain).collect())
            }
        };
        let mut by = self.subset(&table.columns, 1..=2);
        if self.chance(25) {
            let subject = self.pick(&table.columns);
            class.scope = Some(self.condition(&[operand(subject)], 0));
            by.extend(self.chance(85).then(|| subject.clone()));
        }
        let by = by.into_iter().map(|column| column.name).unique();
        let by: Vec<_> = by.filter(|name| set.iter().all(|column| column.name != *name)).collect();
        class.by = (!by.is_empty() && self.chance(60)).then_some(by);
        class
    }

    /// A class near `class` that allows more.
    fn loosened(&mut self, class: &Class, table: &Table) -> Class {
        match self.between(0..=2) {
            0 => Class { by: None, ..class.clone() },
            1 => Class { scope: None, ..class.clone() },
            _ => self.class(table, &table.columns),
        }
    }

    fn statement(&mut self, class: &Class, table: &Table) -> Statement {
        let settable = match &class.action {
            Action::Insert => return self.insert(table),
            Action::Delete => &[][..],
            Action::Update(columns) => columns,
        };
        let may_read = |name: &String| {
            class.by.as_ref().is_none_or(|by| by.contains(name)) || settable.iter().any(|(set, _)| set == name)
        };
        let scope: Vec<_> = table.columns.iter().filter(|column| may_read(&column.name)).map(operand).collect();
        let conjuncts = self.weighted(&[(if settable.is_empty() { 1 } else { 7 }, 0), (12, 1), (3, 2)]);
        let mut filter = self.several(conjuncts..=conjuncts, |this| this.condition(&scope, 1));
        if self.tariff && may_read(&table.columns[0].name) && self.chance(60) {
            filter = vec![self.few_rows(table)];
        }
        if self.bills && self.chance(25) {
            let template = self.weighted(super::bills::COARSE);
            filter = vec![Expr::call(Kind::Boolean, template, self.arguments(&scope, template, Kind::Boolean, 0))];
        }

        let readable = |bound: &Expr| !bound.has(|form| matches!(form, Form::Column { name, .. } if !may_read(name)));
        let mut bound = class.scope.clone().filter(|bound| readable(bound) && self.chance(92));
        // A statement is in scope however it is phrased: by its WHERE, or by leaving other rows as they are.
        if settable.is_empty() || self.chance(80) {
            filter.extend(bound.take());
        }
        if settable.is_empty() {
            return Statement::Delete { table: table.name.clone(), joined: None, filter };
        }
        let set = self.subset(settable, 1..=2).into_iter().map(|(name, domain)| {
            let column = table.columns.iter().find(|column| column.name == name).expect("a class names a column");
            let value = match domain {
                Some(values) if self.chance(92) => Expr::literal(column.ty.kind(), self.pick(&values)),
                _ => self.new_value(column, &scope),
            };
            let template = "CASE WHEN {b} THEN {x} ELSE {x} END";
            match bound.clone() {
                Some(bound) => (name, Expr::call(value.kind, template, [bound, value, column.unqualified()])),
                None => (name, value),
            }
        });
        Statement::Update { table: table.name.clone(), set: set.collect(), joined: None, filter }
    }

    /// A condition that names one or two rows by their first column. In a wide case they are often outliers.
    fn few_rows(&mut self, table: &Table) -> Expr {
        let outliers = if self.wide { outliers(table) } else { Vec::new() };
        let template = *self.pick(&["({x} = {x})", "({x} IN ({x}, {x}))"]);
        let mut arguments = vec![table.columns[0].unqualified()];
        for _ in 1..template.matches('{').count() {
            let number = self.between(1..=table.rows.len() + 1);
            let id = match &outliers[..] {
                [_, ..] if number.is_multiple_of(2) => table.rows[outliers[number / 2 % outliers.len()].1][0].clone(),
                _ => number.to_string(),
            };
            arguments.push(Expr::literal(Kind::Integer, id));
        }
        Expr::call(Kind::Boolean, template, arguments)
    }

    fn new_value(&mut self, column: &Column, scope: &[Operand]) -> Expr {
        let kind = column.ty.kind();
        let numeric = matches!(kind, Kind::Integer | Kind::Number);
        match self.between(0..=19) {
            0 => Expr::literal(kind, "NULL"),
            1..=6 if numeric => {
                let template = self.weighted(&[
                    (6, "({x} + 1)"),
                    (3, "({x} * 2)"),
                    (6, "({x} * 0.9)"),
                    (4, "({x} * 1.005)"),
                    (3, "({x} / 3)"),
                    (3, "({x} - 0.5)"),
                    (3, "(1 + {x} % 4)"),
                    (1, "({x} * 100000000)"),
                    (1, "(100 / {x})"),
                ]);
                Expr::call(kind, template, [column.unqualified()])
            }
            7..=11 => self.expr(scope, kind, 2),
            12 => Expr::literal(kind, self.value(column.ty)),
            _ => Expr::literal(kind, self.pick(&column.samples)),
        }
    }

    fn insert(&mut self, table: &Table) -> Statement {
        let listed = self.chance(25).then(|| self.subset(&table.columns, 2..=table.columns.len()));
        let rows = self.several(1..=3, |this| {
            let cell = |column: &Column| match this.between(0..=19) {
                0..=1 if !column.not_null || this.harsh => "NULL".into(),
                2..=4 => this.value(column.ty),
                5 if column.ty.kind() == Kind::Number => "0.4449995".into(),
                _ => this.pick(&column.samples).clone(),
            };
            listed.as_ref().unwrap_or(&table.columns).iter().map(cell).collect()
        });
        let columns = listed.map(|columns| columns.into_iter().map(|column| column.name).collect());
        Statement::Insert { table: table.name.clone(), columns, rows, selected: None }
    }
}

fn operand(column: &Column) -> Operand {
    Operand { expr: column.unqualified(), samples: column.samples.clone() }
}
