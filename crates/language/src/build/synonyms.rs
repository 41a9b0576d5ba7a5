//! Which of equal values, such as 1.0 and 1.00 or 1 month and 30 days, a group shows.
//!
//! PostgreSQL shows the first as its key, and the last as its `min` or `max`. Where the rows come in no order, either could be any, and
//! the folds go by a [fixed order](exact::Value::is_preferred_to) of spellings. Where they have one, each value is folded as a text that has its
//! row's place in it:
//!
//! ```text
//! max(x) over ORDER BY id      unspelled(max(spelled(x, place(id))))      value, then place, then "|1.00"
//! ```
//!
//! That is a fold like any other. It needs no window, and is merged across shards, levels and layers in any order.

use algebra::{Plan, SortKey};
use exact::{Aggregate, Column, Expr, Fold, Function, Type};

use super::PlanBuilder;
use super::inherit::{Twins, inherited_order, is_listed, is_sorted};

impl PlanBuilder {
    /// The groups, with a column for each aggregate. Those that are `shown` stand for keys.
    pub(super) fn aggregate(
        &mut self,
        mut rows: Plan,
        keys: Vec<Column>,
        mut aggregates: Vec<(Column, Aggregate)>,
        shown: &[Column],
    ) -> Plan {
        if !aggregates.iter().any(|(_, it)| chooses(it.fold, it.ty)) || !has_an_order(&rows) {
            return rows.aggregate(keys, aggregates);
        }
        let order = inherited_order(&mut rows, Twins::Together, self);
        let mut results = vec![];
        for (column, aggregate) in aggregates.iter_mut().filter(|(_, it)| chooses(it.fold, it.ty)) {
            let is_reversed = aggregate.fold == Fold::Min && !shown.contains(column);
            (aggregate.argument, aggregate.ty) =
                (self.in_its_place(&aggregate.argument, &order, is_reversed), Type::Text);
            let result = std::mem::replace(column, self.column(Type::Text));
            results.push((result, Expr::from(*column).unspelled(result.ty).expect("such a type is read from a text")));
        }
        results
            .into_iter()
            .fold(rows.aggregate(keys, aggregates), |groups, (column, value)| groups.extend(column, value))
    }

    /// The value as a text, which sorts equal ones in this order of their rows or in its reverse.
    pub(super) fn in_its_place(&self, value: &Expr, order: &[SortKey], is_reversed: bool) -> Expr {
        // PostgreSQL may leave ties in any order, and a capture would need terms for all that breaks them.
        let written = order.iter().filter(|key| !self.tie_breakers.contains(&key.column));
        let args = [value.clone()].into_iter().chain(written.map(|key| place(key, is_reversed))).collect();
        Expr::Call { function: Function::Spelled, args, ty: Type::Text }
    }
}

/// Whether such a fold may have equal values to choose from.
pub(super) fn chooses(fold: Fold, ty: Type) -> bool {
    matches!(fold, Fold::Min | Fold::Max) && ty.has_synonyms()
}

/// Whether every plan of PostgreSQL's gives the rows in one order. It may read the tables of a `UNION ALL` side by side.
pub(super) fn has_an_order(rows: &Plan) -> bool {
    is_sorted(rows) || (is_listed(rows) && rows.sources().is_empty())
}

fn place(key: &SortKey, is_reversed: bool) -> Expr {
    let args = vec![key.column.into(), (key.descending != is_reversed).into(), (key.nulls_first != is_reversed).into()];
    Expr::Call { function: Function::Place, args, ty: Type::Text }
}
