//! Making a part of a plan give the same rows each time that it is computed.
//!
//! A `WITH` query is computed once for each use, and the outer rows of a correlated subquery once more for its domain.
//! So is the source of a `MERGE` for each kind of clause, and a scenario's statement for each capture and point.
//! The copies are then compared, so they must agree to the last digit. Rows arrive from the shards in any order, and
//! these things depend on that:
//!
//! | What | Is made to |
//! |---|---|
//! | a sum of floats | add its terms from the least up |
//! | a `LIMIT` or a window, among rows that differ only as 1.0 and 1.00 do | order them by their spelling |
//!
//! Each gives what PostgreSQL could have given. They cost time, so only the columns that are computed twice pay.

use algebra::{Plan, SortKey, Window};
use exact::{
    Aggregate, Column, Expr, Fold, FrameBound, Function, Result, Type, WindowCall, WindowFrame, WindowFunction,
};

use super::PlanBuilder;
use super::expr::{bigint, boolean_call, identity};

/// The columns of a plan, at any depth, that depend on the order of rows or that sort by value alone.
pub fn unsteady_columns(plan: &Plan) -> Vec<Column> {
    let mut columns = Vec::new();
    plan.walk(&mut |node| match node {
        Plan::Aggregate { aggregates, .. } => {
            columns.extend(aggregates.iter().filter(|(_, fold)| fold.depends_on_order()).map(|(column, _)| column));
        }
        Plan::Window { .. } | Plan::Extend { value: Expr::Call { function: Function::Canonical, .. }, .. } => {
            columns.extend(node.defines());
        }
        _ => {}
    });
    columns
}

impl PlanBuilder {
    /// The plan, in which no column that is computed twice depends on the order of rows.
    pub(super) fn repeatable(&mut self, plan: Plan) -> Result<Plan> {
        if self.is_all_computed_twice {
            self.computed_twice.extend(unsteady_columns(&plan));
        }
        if self.computed_twice.is_empty() {
            return Ok(plan);
        }
        plan.rewrite(&mut |node| match node {
            Plan::Aggregate { .. } | Plan::Window { .. } | Plan::Limit { .. } => {
                let columns = node.columns();
                Ok(self.steadied(node)?.keep(columns))
            }
            other => Ok(other),
        })
    }

    fn steadied(&mut self, mut plan: Plan) -> Result<Plan> {
        match &mut plan {
            Plan::Aggregate { input, keys, aggregates, .. } => {
                for (column, fold) in aggregates {
                    if fold.depends_on_order() && self.computed_twice.contains(column) {
                        *fold = self.sum_in_order(input, keys, fold)?;
                    }
                }
            }
            Plan::Window { input, window } if window.calls.iter().any(|(it, _)| self.computed_twice.contains(it)) => {
                let keys = window.order.iter().chain(&window.tie_breakers).map(|key| key.column);
                let arguments = window.calls.iter().flat_map(|(_, call)| &call.arguments).flat_map(Expr::columns);
                let spellings = self.spellings(input, keys.chain(arguments).collect())?;
                window.tie_breakers.extend(spellings);
            }
            Plan::Limit { input, .. } => {
                if let Plan::Sort { input, keys } = &mut **input {
                    let sorted_by = keys.iter().map(|key| key.column).filter(|key| self.computed_twice.contains(key));
                    let values = sorted_by.filter_map(|key| canonical_of(input, key)).collect();
                    keys.extend(self.spellings(input, values)?);
                }
            }
            _ => {}
        }
        Ok(plan)
    }

    /// Keys that tell equal values of these columns apart.
    fn spellings(&mut self, rows: &mut Plan, mut columns: Vec<Column>) -> Result<Vec<SortKey>> {
        let available = rows.columns();
        columns.retain(|column| column.ty.has_synonyms() && available.contains(column));
        columns.iter().map(|column| Ok(SortKey::ascending(self.compute(rows, identity(column)?)))).collect()
    }

    /// Gives each row the sum of its group, added up in order, and returns the fold that picks that up.
    fn sum_in_order(&mut self, rows: &mut Plan, keys: &[Column], sum: &Aggregate) -> Result<Aggregate> {
        let partition = self.materialize(rows, keys.iter().map(identity).collect::<Result<_>>()?);
        let term = self.compute(rows, sum.argument.clone());
        let mut counted = Expr::from(term);
        if sum.distinct {
            let mut partition = partition.clone();
            partition.push(self.compute(rows, identity(&term)?));
            let number = self.column(Type::Int8);
            let calls = vec![(number, WindowCall::new(WindowFunction::RowNumber, Vec::new(), Type::Int8))];
            *rows = rows.take().window(Window { partition, calls, ..Window::default() });
            let is_first = boolean_call(Function::Equal, vec![number.into(), bigint(1)]);
            counted = Expr::call(Function::Case, vec![is_first, counted, Expr::null(term.ty)])?;
        }
        let total = self.column(sum.ty);
        let frame = WindowFrame { end: FrameBound::Unbounded, ..WindowFrame::default() };
        let call = WindowCall { frame, ..WindowCall::new(WindowFunction::Fold(Fold::Sum), vec![counted], sum.ty) };
        let order = vec![SortKey::ascending(term)];
        *rows = rows.take().window(Window { partition, order, tie_breakers: Vec::new(), calls: vec![(total, call)] });
        Aggregate::new(Fold::Min, total.into(), false)
    }
}

/// The column of which `key` is the canonical value.
fn canonical_of(plan: &Plan, key: Column) -> Option<Column> {
    match plan {
        Plan::Extend { column, value, .. } if *column == key => value.columns().pop_first(),
        _ => plan.inputs().into_iter().find_map(|input| canonical_of(input, key)),
    }
}
