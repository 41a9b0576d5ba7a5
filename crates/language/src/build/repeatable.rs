//! Making a part of a plan give the same rows each time that it is computed.
//!
//! A `WITH` query is computed once for each use, and the outer rows of a correlated subquery once more for its domain.
//! The copies are then compared, so they must agree to the last digit. Rows arrive from the shards in any order, and
//! these things depend on that:
//!
//! | What | Is made to |
//! |---|---|
//! | a sum of floats | add its terms from the least up |
//! | a `LIMIT` or a window, among rows that differ only as 1.0 and 1.00 do | order them by their spelling |
//!
//! Each gives what PostgreSQL could have given. They cost time, so only the columns that are computed twice pay.
//!
//! The source of a `MERGE` is computed for each kind of clause, and a scenario's statement for each capture and point. There all
//! columns count as computed twice. To sort a sum's terms would hold them in one node's memory, so those sums are made exactly.

use algebra::{Plan, SortKey, Window};
use exact::{
    Aggregate, Column, Expr, Fold, FrameBound, Function, Result, Type, Value, WindowCall, WindowFrame, WindowFunction,
};

use super::PlanBuilder;
use super::expr::{bigint, boolean_call, identity};
use super::regression::exactly;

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
            Plan::Aggregate { input, aggregates, .. } if self.is_all_computed_twice => {
                let mut sums = vec![];
                for (column, sum) in Vec::from_iter(aggregates.extract_if(.., |(_, fold)| fold.depends_on_order())) {
                    sums.push((column, self.exact_sum(input, aggregates, &sum)?));
                }
                return Ok(sums.into_iter().fold(plan, |plan, (column, sum)| plan.extend(column, sum)));
            }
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

    /// A sum of floats that is rounded only at its end, as an expression over the `folds` that this adds.
    fn exact_sum(&mut self, rows: &mut Plan, folds: &mut Vec<(Column, Aggregate)>, sum: &Aggregate) -> Result<Expr> {
        let term = Expr::from(self.compute(rows, sum.argument.clone()));
        let mut fold = |fold, value: Expr| {
            let aggregate = Aggregate::new(fold, value, sum.distinct && matches!(fold, Fold::Sum | Fold::Count))?;
            let column = self.column(aggregate.ty);
            folds.push((column, aggregate));
            Result::<Expr>::Ok(column.into())
        };
        let are_finite = |least: &Expr, greatest: &Expr| {
            let bound = |bound: f64| Expr::Literal(Value::float(bound), least.ty());
            let tests = [vec![bound(f64::NEG_INFINITY), least.clone()], vec![greatest.clone(), bound(f64::INFINITY)]];
            Expr::all(tests.map(|sides| boolean_call(Function::Less, sides)))
        };
        let decimal = vec![are_finite(&term, &term), exactly(term.clone())?, Expr::null(Type::Numeric)];
        let exact = fold(Fold::Sum, Expr::call(Function::Case, decimal)?)?.cast(sum.ty)?;
        let (count, least, greatest) =
            (fold(Fold::Count, term.clone())?, fold(Fold::Min, term.clone())?, fold(Fold::Max, term)?);
        // Two terms have one sum in either order. So have the extremes where one is infinite or NaN, and they decide it.
        let is_long =
            Expr::all([boolean_call(Function::Less, vec![bigint(2), count.clone()]), are_finite(&least, &greatest)]);
        let is_single = boolean_call(Function::Equal, vec![count, bigint(1)]);
        let of_extremes = Expr::call(Function::Add, vec![least.clone(), greatest])?;
        Expr::call(Function::Case, vec![is_long, exact, is_single, least, of_extremes])?.cast(sum.ty)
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
