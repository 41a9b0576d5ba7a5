//! A table's rows after some edits.

use std::collections::BTreeMap;

use algebra::{Fresh, Plan, Source};
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value};
use language::{Edit, Table};

/// The edits of one table, in order.
#[derive(Clone)]
pub struct Edits<'a> {
    pub table: &'a Table,
    pub edits: Vec<&'a Edit>,
}

/// Rows part of the way through the edits.
struct Rows {
    plan: Plan,
    /// The columns that hold the current values, by position in the table.
    row: Vec<Column>,
}

impl Edits<'_> {
    /// The plan, reading the table as the edits leave it. It raises an edit's error only where it needs that value.
    pub fn applied_in(&self, mut plan: Plan) -> Plan {
        if self.edits.is_empty() {
            return plan;
        }
        let mut fresh = Fresh::after([&plan]);
        let may_fail = self.edits.len() > 1 || plan.contains(&|node| node.exprs().into_iter().any(Expr::can_fail));
        plan.walk_mut(&mut |node| {
            let Plan::Scan { source, columns } = node else { return };
            if *source == self.source() {
                let Rows { plan, row } = self.rows_after(self.edits.len(), may_fail, &mut fresh);
                let named = columns.iter().fold(plan, |plan, (position, own)| plan.extend(*own, row[*position].into()));
                *node = named.keep(columns.iter().map(|(_, column)| *column).collect());
            }
        });
        algebra::prune(plan)
    }

    /// A plan that raises any error of the edit at this place, on whichever row. The first value of its one row is how
    /// many rows the edit changes.
    pub fn count_changed(&self, place: usize) -> Result<Plan> {
        let mut fresh = Fresh::default();
        let (set, condition) = match self.edits[place] {
            Edit::Update { set, condition } => (&set[..], condition),
            Edit::Delete { condition } => (&[][..], condition),
            Edit::Insert { rows } => {
                let count = Expr::Literal(Value::Int(rows.len() as i64), Type::Int8);
                return Ok(Plan::Values { columns: vec![fresh.column(Type::Int8)], rows: vec![vec![count]] });
            }
        };
        let mut rows = self.rows_after(place, true, &mut fresh);
        // As a value and not as a filter, whose conjuncts could be tested in another order.
        let picked = rows.name(is_true(rows.over(condition)), &mut fresh);
        let mut aggregates = vec![Aggregate::new(Fold::Count, only_if(picked, true.into()), false)?];
        let values = set.iter().map(|(_, value)| unchecked(value));
        let checks = set.iter().map(|(_, value)| value).filter(|value| unchecked(value) != *value);
        for value in values.chain(checks).filter(|value| value.can_fail()) {
            aggregates.push(Aggregate::new(Fold::Count, only_if(picked, rows.over(value)), false)?);
        }
        let aggregates = aggregates.into_iter().map(|aggregate| (fresh.column(aggregate.ty), aggregate)).collect();
        Ok(algebra::prune(rows.plan.aggregate(vec![], aggregates)))
    }

    fn source(&self) -> Source {
        Source::Named(self.table.name.clone())
    }

    fn fresh_row(&self, fresh: &mut Fresh) -> Vec<Column> {
        self.table.columns.iter().map(|column| fresh.column(column.ty)).collect()
    }

    /// The stored rows and those of each `INSERT` go their own ways, so that the stored ones stay in their shards.
    ///
    /// If what reads them `may_fail`, a constant that is assigned is not known to be one. Or it would be folded, and a
    /// NULL would take the other operands' errors with it, which a stored NULL does not.
    fn rows_after(&self, count: usize, may_fail: bool, fresh: &mut Fresh) -> Rows {
        let row = self.fresh_row(fresh);
        let stored = Plan::Scan { source: self.source(), columns: row.iter().copied().enumerate().collect() };
        let mut branches = vec![Rows { plan: stored, row }];
        for edit in &self.edits[..count] {
            match edit {
                Edit::Update { set, condition } => {
                    branches.iter_mut().for_each(|rows| rows.update(set, condition, may_fail, fresh))
                }
                Edit::Delete { condition } => branches.iter_mut().for_each(|rows| rows.delete(condition)),
                Edit::Insert { rows } => branches.push(Rows::of_values(self.fresh_row(fresh), rows, fresh)),
            }
        }
        if branches.len() == 1 {
            return branches.remove(0);
        }
        let row = self.fresh_row(fresh);
        let inputs = branches.into_iter().map(|rows| rows.plan.keep(rows.row)).collect();
        Rows { plan: Plan::Union { inputs, columns: row.clone() }, row }
    }
}

impl Rows {
    fn of_values(row: Vec<Column>, rows: &[Vec<Value>], fresh: &mut Fresh) -> Rows {
        Rows { plan: algebra::build::listed(&row, rows, fresh), row }
    }

    /// An expression over the table's positions, as one over the current values.
    fn over(&self, expr: &Expr) -> Expr {
        let columns = expr.columns().into_iter().map(|column| (column, self.row[column.id as usize].into()));
        substituted(expr, &columns.collect())
    }

    fn name(&mut self, value: Expr, fresh: &mut Fresh) -> Column {
        let column = fresh.column(value.ty());
        self.plan = self.plan.take().extend(column, value);
        column
    }

    fn update(&mut self, set: &[(usize, Expr)], condition: &Expr, hides_constants: bool, fresh: &mut Fresh) {
        let picked = self.name(self.over(condition), fresh);
        let mut row = self.row.clone();
        for (position, value) in set {
            let old = self.row[*position];
            let mut new = self.over(unchecked(value));
            if hides_constants && condition.columns().is_empty() && new.columns().is_empty() {
                let either = Expr::Call { function: Function::IsNull, args: vec![old.into()], ty: Type::Bool };
                new = Expr::Call { function: Function::Case, args: vec![either, new.clone(), new], ty: old.ty };
            }
            let args = vec![picked.into(), new, old.into()];
            row[*position] = self.name(Expr::Call { function: Function::Case, args, ty: old.ty }, fresh);
        }
        for (position, value) in set {
            if let Expr::Call { function: check @ Function::NotNull(_), ty, .. } = value {
                let args = vec![row[*position].into()];
                row[*position] = self.name(Expr::Call { function: check.clone(), args, ty: *ty }, fresh);
            }
        }
        self.row = row;
    }

    fn delete(&mut self, condition: &Expr) {
        self.plan = self.plan.take().filter(vec![not(is_true(self.over(condition)))]);
    }
}

/// A new value without its check for NULL. PostgreSQL computes all of a row's values before it checks any.
fn unchecked(value: &Expr) -> &Expr {
    if let Expr::Call { function: Function::NotNull(_), args, .. } = value { &args[0] } else { value }
}

/// The expression with these values for its columns.
pub(crate) fn substituted(expr: &Expr, values: &BTreeMap<Column, Expr>) -> Expr {
    let mut expr = expr.clone();
    expr.replace(&mut |part| if let Expr::Column(column) = part { values.get(column).cloned() } else { None });
    expr
}

pub(crate) fn is_true(condition: Expr) -> Expr {
    Expr::Call { function: Function::Coalesce, args: vec![condition, false.into()], ty: Type::Bool }
}

/// All of the conditions, each of which sees only the rows that pass those before it.
pub(crate) fn in_turn(conditions: &[Expr]) -> Expr {
    // `AND` goes on after a NULL, where a filter stops.
    let guards = |place: usize| conditions[place + 1..].iter().any(Expr::can_fail);
    let conditions = conditions.iter().cloned().enumerate();
    Expr::all(conditions.map(|(place, condition)| if guards(place) { is_true(condition) } else { condition }))
}

pub(crate) fn not(condition: Expr) -> Expr {
    Expr::Call { function: Function::Not, args: vec![condition], ty: Type::Bool }
}

/// The value where the condition holds, and elsewhere NULL.
pub(crate) fn only_if(condition: impl Into<Expr>, value: Expr) -> Expr {
    let ty = value.ty();
    Expr::Call { function: Function::Case, args: vec![condition.into(), value, Expr::null(ty)], ty }
}
