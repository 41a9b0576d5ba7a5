//! What one statement does to a table, as plans. Each has the table's whole rows, by position.

use std::sync::Arc;

use algebra::{Fresh, Plan, Source};
use edits::Edits;
use exact::{Column, Expr, Function, Result, Type};
use language::{Edit, Table};
use tables::{Constrained, Id};

/// Which of a table's columns a statement may give other values, or take values from.
#[derive(Clone)]
pub enum Touch {
    Inserts,
    Deletes,
    Sets(Vec<usize>),
    Anything,
}

impl Touch {
    pub fn of(edit: &Edit) -> Touch {
        match edit {
            Edit::Update { set, .. } => Touch::Sets(set.iter().map(|(position, _)| *position).collect()),
            Edit::Delete { .. } => Touch::Deletes,
            Edit::Insert { .. } => Touch::Inserts,
        }
    }

    /// Whether there is anything to check.
    pub fn concerns(&self, table: &Constrained) -> bool {
        table.constraints.enforced().any(|own| self.adds_to(table, &own.columns)) || self.removes_a_key(table)
    }

    pub(crate) fn adds_to(&self, table: &Constrained, columns: &[Id]) -> bool {
        match self {
            Touch::Sets(set) => set.iter().any(|position| columns.contains(&table.columns[*position])),
            _ => !matches!(self, Touch::Deletes),
        }
    }

    pub(crate) fn removes_from(&self, table: &Constrained, columns: &[Id]) -> bool {
        match self {
            Touch::Sets(_) => self.adds_to(table, columns),
            _ => !matches!(self, Touch::Inserts),
        }
    }

    /// Whether it may take away a key that something refers to.
    pub(crate) fn removes_a_key(&self, table: &Constrained) -> bool {
        let mut keys = table.constraints.enforced().filter(|own| own.key_kind().is_some());
        (!table.constraints.children.is_empty() || table.constraints.refer_to(table.id))
            && keys.any(|key| self.removes_from(table, &key.columns))
    }
}

/// The added and the removed rows may include some that have stayed as they were.
#[derive(Clone)]
pub struct Change<'a> {
    pub(crate) table: &'a Arc<Constrained>,
    pub(crate) touch: Touch,
    pub(crate) added: Plan,
    pub(crate) removed: Plan,
    pub(crate) after: Plan,
    /// If one edit is all that it does.
    pub(crate) edit: Option<&'a Edit>,
    pub(crate) before: Plan,
}

impl<'a> Change<'a> {
    /// An edit of the table's [source](source_of), after the `earlier` ones.
    pub fn of_edit(table: &'a Arc<Constrained>, earlier: &[&'a Edit], edit: &'a Edit) -> Change<'a> {
        let before = rows_of(table, earlier);
        let (removed, added) = match edit {
            Edit::Insert { rows } => (values(&table.table, &[]), values(&table.table, rows)),
            Edit::Delete { condition } => (picked(&before, condition), values(&table.table, &[])),
            Edit::Update { set, condition } => {
                let removed = picked(&before, condition);
                let (mut fresh, old) = (Fresh::after([&removed]), removed.columns());
                let (mut added, mut new) = (removed.clone(), old.clone());
                for (position, value) in set {
                    new[*position] = fresh.column(value.ty());
                    added = added.extend(new[*position], over(value, &old));
                }
                (removed, added.keep(new))
            }
        };
        let after = rows_of(table, &[earlier, &[edit]].concat());
        Change { table, touch: Touch::of(edit), added, removed, after, edit: Some(edit), before }
    }

    /// How many rows it spells out.
    pub(crate) fn listed_rows(&self) -> usize {
        if let Some(Edit::Insert { rows }) = self.edit { rows.len() } else { 0 }
    }

    /// With only so many of those to check. Unless it `stops` there, the table gets the others too.
    pub(crate) fn first(&self, count: usize, stops: bool) -> Change<'a> {
        let Some(Edit::Insert { rows }) = self.edit else { unreachable!("it lists rows") };
        let added = values(&self.table.table, &rows[..count]);
        if !stops {
            return Change { added, ..self.clone() };
        }
        let mut fresh = Fresh::after([&self.before]);
        let inputs = vec![self.before.clone(), added.renumbered(&mut fresh)];
        let after = Plan::Union { inputs, columns: added.columns().iter().map(|it| fresh.column(it.ty)).collect() };
        Change { added, after, ..self.clone() }
    }

    /// The rows that lose this key, and those that may have it in their stead.
    pub(crate) fn keys_removed(&self, key: &[usize], restricts: bool) -> Result<(Plan, Option<&Plan>)> {
        Ok(match self.edit {
            Some(Edit::Delete { .. }) => (self.removed.clone(), None),
            Some(Edit::Update { set, .. }) if restricts => {
                let old = self.removed.columns();
                let stays = |(position, value): &(usize, Expr)| {
                    Expr::call(Function::Same, vec![spelled(old[*position].into()), spelled(over(value, &old))])
                };
                let stay = set.iter().filter(|(position, _)| key.contains(position)).map(stays);
                (self.removed.clone().filter(vec![not(Expr::all(stay.collect::<Result<Vec<_>>>()?))]), None)
            }
            _ => (self.removed.clone(), Some(&self.after)),
        })
    }
}

/// In a form that tells 1.0 from 1.00.
fn spelled(value: Expr) -> Expr {
    match value.ty().has_synonyms() {
        true => Expr::Call { function: Function::Spelled, args: vec![value], ty: Type::Text },
        false => value,
    }
}

/// What plans call the stored rows of a table. Its name will not do, since a capture may have it for another.
pub fn source_of(table: &Constrained) -> Source {
    Source::Named(format!("{} #{:x}", table.table.name, table.id.0))
}

/// The rows of that source after some edits.
pub fn rows_of(table: &Constrained, edits: &[&Edit]) -> Plan {
    let edits = Edits { table: &table.table, edits: edits.to_vec() };
    let mut plan = edits.applied_in(scan(&table.table, Source::Named(table.table.name.clone())));
    plan.walk_mut(&mut |node| {
        if let Plan::Scan { source, .. } = node {
            *source = source_of(table);
        }
    });
    plan
}

pub(crate) fn scan(table: &Table, source: Source) -> Plan {
    Plan::Scan { source, columns: (0..table.columns.len()).map(|at| (at, table.column(at))).collect() }
}

pub(crate) fn values(table: &Table, rows: &[Vec<exact::Value>]) -> Plan {
    let columns = Vec::from_iter((0..table.columns.len()).map(|at| table.column(at)));
    let mut fresh = Fresh::default();
    fresh.pass(&columns);
    algebra::build::listed(&columns, rows, &mut fresh)
}

fn picked(rows: &Plan, condition: &Expr) -> Plan {
    let condition = over(condition, &rows.columns());
    rows.clone().filter(match condition {
        // As one value, so that its parts are tried in their order.
        _ if condition.can_fail() => {
            vec![Expr::Call { function: Function::Coalesce, args: vec![condition, false.into()], ty: Type::Bool }]
        }
        Expr::Call { function: Function::And, args, .. } => args,
        _ => Vec::from_iter(Some(condition).filter(|it| *it != true.into())),
    })
}

/// An expression over a table's positions, as one over these columns.
pub(crate) fn over(expr: &Expr, row: &[Column]) -> Expr {
    let mut expr = expr.clone();
    expr.replace(&mut |part| if let Expr::Column(column) = part { Some(row[column.id as usize].into()) } else { None });
    expr
}

pub(crate) fn not(condition: Expr) -> Expr {
    Expr::Call { function: Function::Not, args: vec![condition], ty: Type::Bool }
}
