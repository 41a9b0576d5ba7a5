//! Making a scenario's statement read another table, or its own: by `FROM`, `USING`, a subquery or `INSERT … SELECT`.

use super::Random;
use crate::sql::{Class, Column, Expr, Kind, Statement, Table};

/// Conditions on `{x}`, a column of the changed row. `OTHER` has a key `k_` of its kind, and a value `v_`.
const CONDITIONS: &[&str] = &[
    "({x} IN (SELECT k_ FROM OTHER))",
    "({x} NOT IN (SELECT k_ FROM OTHER))",
    "({x} NOT IN (SELECT k_ FROM OTHER WHERE k_ IS NOT NULL AND v_ IS NOT NULL))",
    "(({x} IN (SELECT k_ FROM OTHER WHERE v_ IS NOT NULL)) IS NOT FALSE)",
    "(EXISTS (SELECT 1 FROM OTHER WHERE k_ = {x}))",
    "(NOT EXISTS (SELECT 1 FROM OTHER WHERE k_ = {x}))",
    "(EXISTS (SELECT 1 FROM OTHER WHERE k_ < {x}))",
    "({x} < (SELECT max(k_) FROM OTHER))",
    "((SELECT count(*) FROM OTHER WHERE k_ = {x}) > 1)",
    "({x} >= ALL (SELECT k_ FROM OTHER WHERE k_ IS NOT NULL))",
];
/// New values, likewise.
const VALUES: &[&str] = &[
    "(SELECT max(v_) FROM OTHER WHERE k_ = {x})",
    "(SELECT min(v_) FROM OTHER WHERE k_ <= {x})",
    "coalesce((SELECT v_ FROM OTHER WHERE k_ = {x} ORDER BY v_ LIMIT 1), (SELECT min(v_) FROM OTHER))",
];

/// PostgreSQL scans the other table for each changed row.
const MAX_CORRELATED_PAIRS: usize = 300_000;
/// Subqueries that name the other table `OTHER`, with no subquery in between, and read `{x}` and `{y}` of the changed
/// row. They read `{y}` only inside an aggregate. `KEY` is a column of `{x}`'s kind, and `MATE` one of `{y}`'s.
const CORRELATED_CONDITIONS: &[&str] = &[
    "((SELECT count(*) FILTER (WHERE MATE <= {y}) FROM OTHER WHERE KEY = {x}) > 0)",
    "((SELECT count(nullif(MATE, {y})) FROM OTHER WHERE KEY <= {x}) > 1)",
    "(SELECT bool_or(MATE > {y}) FROM OTHER WHERE KEY = {x})",
    "(EXISTS (SELECT 1 FROM OTHER WHERE MATE <= {y} AND KEY = {x}))",
    "(NOT EXISTS (SELECT 1 FROM OTHER WHERE MATE < {y} AND KEY = {x}))",
];
/// New values, likewise. `VALUE` is a column of their kind.
const CORRELATED_VALUES: &[&str] = &[
    "(SELECT max(VALUE) FILTER (WHERE MATE <= {y}) FROM OTHER WHERE KEY = {x})",
    "(SELECT min(CASE WHEN MATE <> {y} THEN VALUE END) FROM OTHER WHERE KEY >= {x})",
];

impl Random {
    /// Gives the statement subqueries with correlated aggregates, in which columns have their tables' whole names.
    pub(super) fn correlate(&mut self, statement: &mut Statement, class: &Class, table: &Table, tables: &[Table]) {
        let may_read = |column: &&Column| class.by.as_ref().is_none_or(|by| by.contains(&column.name));
        let readable: Vec<_> = table.columns.iter().filter(may_read).collect();
        match statement {
            Statement::Insert { columns, rows, selected, .. } => {
                let source = self.pick(tables);
                let readable: Vec<_> = source.columns.iter().collect();
                let cells = table.columns.iter().map(|column| {
                    let kind = column.ty.kind();
                    // With only one column that may not fit, the statement's error does not depend on the rows' order.
                    let is_computed = column.name == table.columns[1].name && !column.not_null;
                    let value = is_computed.then(|| self.correlated_value(kind, source, &readable, tables)).flatten();
                    value.map_or_else(|| self.pick(&column.samples).clone(), |value| value.to_string())
                });
                *rows = vec![cells.collect()];
                *columns = Some(table.columns.iter().map(|column| column.name.clone()).collect());
                *selected = Some(format!("{} WHERE {} <= 3", source.name, source.columns[0].name));
                return;
            }
            Statement::Update { set, .. } if self.chance(70) => {
                let value = &mut set[0].1;
                *value = self.correlated_value(value.kind, table, &readable, tables).unwrap_or(value.clone());
            }
            _ => {}
        }
        let Some(filter) = statement.filter_mut() else { return };
        filter.retain(cannot_fail);
        filter.extend(
            self.several(1..=2, |this| {
                let template = *this.pick(CORRELATED_CONDITIONS);
                let other = this.pick(tables);
                this.correlated_call(Kind::Boolean, template, table, &readable, other)
            })
            .into_iter()
            .flatten(),
        );
    }

    fn correlated_value(&mut self, kind: Kind, table: &Table, readable: &[&Column], tables: &[Table]) -> Option<Expr> {
        let other = self.pick(tables);
        let value = self.ordered_column(other, kind)?;
        let template = self.pick(CORRELATED_VALUES).replace("VALUE", &value.name);
        self.correlated_call(kind, &template, table, readable, other)
    }

    fn correlated_call(
        &mut self,
        kind: Kind,
        template: &str,
        table: &Table,
        readable: &[&Column],
        other: &Table,
    ) -> Option<Expr> {
        if table.rows.len() * other.rows.len() > MAX_CORRELATED_PAIRS {
            return None;
        }
        let is_itself = other.name == table.name;
        let name = if is_itself { "other_" } else { &other.name };
        let mut template = template.replace("OTHER", &format!("{} {}", other.name, if is_itself { name } else { "" }));
        let mut arguments = Vec::new();
        for word in ["MATE", "KEY"] {
            let own = *self.pick(readable);
            let column = self.ordered_column(other, own.ty.kind())?;
            template = template.replace(word, &format!("{name}.{}", column.name));
            arguments.push(Expr::column(own.ty.kind(), &table.name, &own.name));
        }
        Some(Expr::call(kind, template, arguments))
    }

    /// Leaves the statement as it is if the tables have no fitting columns.
    pub(super) fn join_to_another(
        &mut self,
        statement: &mut Statement,
        class: &Class,
        table: &Table,
        tables: &[Table],
    ) {
        if let Statement::Insert { columns, rows, selected, .. } = statement {
            let names: Vec<_> = table.columns.iter().map(|column| column.name.clone()).collect();
            let picked = self.pick(&table.columns);
            *selected = Some(format!("{} WHERE {} = {}", table.name, picked.name, self.pick(&picked.samples)));
            *rows = vec![names.clone()];
            *columns = Some(names);
            return;
        }
        let may_read = |column: &&Column| class.by.as_ref().is_none_or(|by| by.contains(&column.name));
        let readable: Vec<_> = table.columns.iter().filter(may_read).collect();
        let own = *self.pick(&readable);
        let other = self.pick(tables);
        let Some(key) = self.ordered_column(other, own.ty.kind()) else { return };
        let assigned =
            statement.assignments().first().and_then(|(name, _)| table.columns.iter().find(|own| own.name == *name));
        let value = assigned.and_then(|column| self.ordered_column(other, column.ty.kind()));
        let rows =
            format!("(SELECT {} AS k_, {} AS v_ FROM {}) other_", key.name, value.unwrap_or(key).name, other.name);
        let over_row = |kind, template: &str| Expr::call(kind, template.replace("OTHER", &rows), [own.unqualified()]);

        let (set, joined, filter) = match statement {
            Statement::Update { set, joined, filter, .. } => {
                (set.first_mut().filter(|_| value.is_some()), joined, filter)
            }
            Statement::Delete { joined, filter, .. } => (None, joined, filter),
            _ => return,
        };
        filter.retain(cannot_fail);
        match (self.between(0..=9), set) {
            (0..=2, set) => {
                // With several matches, PostgreSQL's choice of a value would depend on its plan.
                let unique = format!("(SELECT k_, max(v_) AS v_ FROM {rows} GROUP BY 1) other_");
                *joined = Some(if set.is_some() { unique } else { rows.clone() });
                let on = if set.is_some() || self.chance(70) { "(other_.k_ = {x})" } else { "(other_.k_ > {x})" };
                filter.push(over_row(Kind::Boolean, on));
                set.into_iter().for_each(|(_, value)| *value = Expr::call(value.kind, "other_.v_", []));
            }
            (3..=5, Some((_, value))) => *value = over_row(value.kind, self.pick::<&str>(VALUES)),
            _ => filter.push(over_row(Kind::Boolean, self.pick::<&str>(CONDITIONS))),
        }
    }

    /// One of this kind, unless that has no `max`.
    fn ordered_column<'t>(&mut self, table: &'t Table, kind: Kind) -> Option<&'t Column> {
        let fitting: Vec<_> =
            table.columns.iter().filter(|column| column.ty.kind() == kind && kind != Kind::Boolean).collect();
        (!fitting.is_empty()).then(|| *self.pick(&fitting))
    }
}

/// Whether a condition that can fail is tested before a join or after it depends on the plan.
fn cannot_fail(conjunct: &Expr) -> bool {
    !conjunct.to_string().contains(['+', '-', '*', '/', '%'])
}
