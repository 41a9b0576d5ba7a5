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

impl Random {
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
        // Whether a condition that can fail is tested before a join or after it depends on the plan.
        filter.retain(|conjunct| !conjunct.to_string().contains(['+', '-', '*', '/', '%']));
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
