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
//! Each gives what PostgreSQL could have given. The first costs time, so only a sum that is computed twice pays. The second is done
//! everywhere, since a capture is computed in many ways.
//!
//! The source of a `MERGE` is computed for each kind of clause, and a scenario's statement for each capture and point. There all
//! columns count as computed twice.
//!
//! A group's terms may be too many for one node. So equal terms are counted, and the different ones are dealt to *lots* by their hash. A
//! large lot is added up by itself first, as by one of PostgreSQL's parallel workers. The terms of the others are added one by one.

use algebra::build::{choose, same, spelling_key};
use algebra::{JoinKind, Plan, SortKey, Window};
use exact::{
    Aggregate, Column, Expr, Fold, FrameBound, Function, OrderedSet, Result, Type, WindowCall, WindowFrame,
    WindowFunction,
};
use itertools::Itertools;

use super::PlanBuilder;
use super::expr::{any_value, bigint, boolean_call, identity, is_null, not};

/// A hash has a sign, so there are about twice as many lots.
const LOT_MODULUS: i64 = 128;
/// A lot with more different terms is large. So the last step of a group's sum holds no more than 262,000.
const SMALL_LOT_TERMS_MAX: i64 = 1_024;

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
    /// The plan, in which no choice of a row and no column that is computed twice depends on the order of rows.
    pub(super) fn repeatable(&mut self, plan: Plan) -> Result<Plan> {
        if self.is_all_computed_twice {
            self.computed_twice.extend(unsteady_columns(&plan));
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
                let is_unsteady = |(column, fold): &mut (Column, Aggregate)| {
                    fold.depends_on_order() && self.computed_twice.contains(column)
                };
                let mut sums = vec![];
                for (column, sum) in Vec::from_iter(aggregates.extract_if(.., is_unsteady)) {
                    sums.push(self.sums_in_order(input, keys, column, sum)?);
                }
                return Ok(sums.into_iter().fold(plan, |groups, (sums, on)| groups.join(JoinKind::Left, sums, on)));
            }
            Plan::Window { input, window } if window.calls.iter().any(|(_, call)| call.depends_on_order_of_peers()) => {
                let keys = window.order.iter().chain(&window.tie_breakers).map(|key| key.column);
                let arguments = window.calls.iter().flat_map(|(_, call)| &call.arguments).flat_map(Expr::columns);
                let spellings = self.spellings(input, keys.chain(arguments).collect());
                window.tie_breakers.extend(spellings);
            }
            Plan::Limit { input, .. } => {
                if let Plan::Sort { input, keys } = &mut **input {
                    let spellings = self.spellings(input, keys.iter().map(|key| key.column).collect());
                    keys.extend(spellings);
                }
            }
            _ => {}
        }
        Ok(plan)
    }

    /// Keys that tell equal values of these columns apart, or of those whose canonical values they are.
    fn spellings(&mut self, rows: &mut Plan, columns: Vec<Column>) -> Vec<SortKey> {
        let own = columns.into_iter().filter(|column| column.ty.has_synonyms());
        let own = Vec::from_iter(own.map(|column| canonical_of(rows, column).unwrap_or(column)).unique());
        let available = if own.is_empty() { vec![] } else { rows.columns() };
        let keys = own.into_iter().filter(|column| available.contains(column)).filter_map(spelling_key);
        Vec::from_iter(keys.map(|key| SortKey::ascending(self.compute(rows, key))))
    }

    /// Groups with this `column` for the sum, made from a copy of the rows, and the conditions that match them with those of the `keys`.
    fn sums_in_order(
        &mut self,
        rows: &Plan,
        keys: &[Column],
        column: Column,
        sum: Aggregate,
    ) -> Result<(Plan, Vec<Expr>)> {
        let mut terms = rows.clone();
        let term = self.compute(&mut terms, sum.argument);
        let terms = self.copy_plan(&algebra::prune(terms.keep([keys, &[term]].concat())))?;
        let (columns, count) = (terms.columns(), self.column(Type::Int8));
        let (term, own_keys) = columns.split_last().expect("it has the term");
        let mut terms = terms
            .filter(vec![not(is_null((*term).into()))])
            .aggregate(columns.clone(), vec![(count, Aggregate::count_rows())]);
        let times = if sum.distinct { bigint(1) } else { count.into() };
        let group = self.materialize(&mut terms, own_keys.iter().map(identity).try_collect()?);
        let adding = |term: Column, times: Expr| {
            let call = WindowCall::new(WindowFunction::OrderedSet(OrderedSet::Sum), vec![term.into(), times], term.ty);
            (call, vec![SortKey::ascending(term)])
        };

        let hash = Expr::call(Function::Hash, vec![(*term).into()])?;
        let lot = self.compute(&mut terms, Expr::call(Function::Modulo, vec![hash, bigint(LOT_MODULUS)])?);
        let [size, number, of_lot, total] = [Type::Int8, Type::Int8, term.ty, term.ty].map(|ty| self.column(ty));
        let frame = WindowFrame { end: FrameBound::Unbounded, ..WindowFrame::default() };
        let (call, order) = adding(*term, times.clone());
        let calls = vec![
            (
                size,
                WindowCall {
                    frame,
                    ..WindowCall::new(WindowFunction::Fold(Fold::Count), vec![(*term).into()], size.ty)
                },
            ),
            (number, WindowCall::new(WindowFunction::RowNumber, vec![], number.ty)),
            (of_lot, call),
        ];
        let is_small = boolean_call(Function::LessOrEqual, vec![size.into(), bigint(SMALL_LOT_TERMS_MAX)]);
        let is_first = boolean_call(Function::Equal, vec![number.into(), bigint(1)]);
        let mut terms = terms
            .window(Window { partition: [&group[..], &[lot]].concat(), order, calls, ..Window::default() })
            .filter(vec![Expr::any([is_small.clone(), is_first])]);

        let term = self.compute(&mut terms, choose(is_small.clone(), (*term).into(), of_lot.into()));
        let (call, order) = adding(term, self.compute(&mut terms, choose(is_small, times, bigint(1))).into());
        let terms =
            terms.window(Window { partition: group.clone(), order, calls: vec![(total, call)], ..Window::default() });
        let on = keys.iter().zip(&group).map(|(key, own)| Ok(same(identity(key)?, (*own).into())));
        let on = on.collect::<Result<_>>()?;
        Ok((terms.aggregate(group, vec![(column, any_value(total.into()))]), on))
    }
}

/// The column of which `key` is the canonical value.
fn canonical_of(plan: &Plan, key: Column) -> Option<Column> {
    match plan {
        Plan::Extend { column, value, .. } if *column == key => match value {
            Expr::Call { function: Function::Canonical, args, .. } if let [Expr::Column(own)] = args[..] => Some(own),
            _ => None,
        },
        _ => plan.inputs().into_iter().find_map(|input| canonical_of(input, key)),
    }
}
