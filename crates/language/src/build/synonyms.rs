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
use exact::{Aggregate, Column, Columns, Expr, Fold, Function, Type};

use super::PlanBuilder;
use super::expr::{any_value, canonical};
use super::inherit::{Order, Origin, Twins, inherited_order};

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
        let results = self.spell(aggregates.iter_mut(), &order, shown);
        with_values(rows.aggregate(keys, aggregates), results)
    }

    /// For groups that are made in several steps, which hand on no order. Has the keys and the folds go by places from the start.
    /// Gives the values that stand for the folds' columns afterwards, and for each key the one that its group shows, if they can differ.
    pub(super) fn spell_ahead(
        &mut self,
        rows: &mut Plan,
        keys: &mut [Column],
        folds: &mut Vec<(Column, Aggregate)>,
    ) -> (Vec<(Column, Expr)>, Vec<Option<Column>>) {
        // The others pick up what a window has computed.
        let given = Columns::from_iter(rows.columns());
        let is_of_rows = |fold: &Aggregate| fold.argument.columns().is_subset(&given);
        let has_a_choice = keys.iter().any(|key| key.ty.has_synonyms())
            || folds.iter().any(|(_, it)| chooses(it.fold, it.ty) && is_of_rows(it));
        if !has_a_choice || !has_an_order(rows) {
            return (vec![], vec![None; keys.len()]);
        }
        let order = inherited_order(rows, Twins::Together, self);
        // An aggregate such as `string_agg` may yet inherit it.
        *rows = Plan::Sort { input: Box::new(rows.take()), keys: order.clone() };
        let mut show = |key: &mut Column| {
            let shown = key.ty.has_synonyms().then(|| self.column(key.ty))?;
            folds.push((shown, any_value((*key).into())));
            *key = self.compute(rows, canonical((*key).into()));
            Some(shown)
        };
        let shown = Vec::from_iter(keys.iter_mut().map(&mut show));
        let own = folds.iter_mut().filter(|(_, it)| is_of_rows(it));
        (self.spell(own, &order, &Vec::from_iter(shown.iter().flatten().copied())), shown)
    }

    /// Makes those that choose fold texts, into other columns. Gives the value of each former column.
    fn spell<'a>(
        &mut self,
        aggregates: impl Iterator<Item = &'a mut (Column, Aggregate)>,
        order: &[SortKey],
        shown: &[Column],
    ) -> Vec<(Column, Expr)> {
        let spelled = aggregates.filter(|(_, it)| chooses(it.fold, it.ty)).map(|(column, aggregate)| {
            let is_reversed = aggregate.fold == Fold::Min && !shown.contains(column);
            (aggregate.argument, aggregate.ty) =
                (self.in_its_place(&aggregate.argument, order, is_reversed), Type::Text);
            let result = std::mem::replace(column, self.column(Type::Text));
            (result, Expr::from(*column).unspelled(result.ty).expect("such a type is read from a text"))
        });
        spelled.collect()
    }

    /// The value as a text, which sorts equal ones in this order of their rows or in its reverse.
    pub(super) fn in_its_place(&self, value: &Expr, order: &[SortKey], is_reversed: bool) -> Expr {
        // PostgreSQL may leave ties in any order, and a capture would need terms for all that breaks them.
        let written = order.iter().filter(|key| !self.tie_breakers.contains(&key.column));
        let args = [value.clone()].into_iter().chain(written.map(|key| place(key, is_reversed))).collect();
        Expr::Call { function: Function::Spelled, args, ty: Type::Text }
    }
}

pub(super) fn with_values(groups: Plan, values: Vec<(Column, Expr)>) -> Plan {
    values.into_iter().fold(groups, |groups, (column, value)| groups.extend(column, value))
}

/// Whether such a fold may have equal values to choose from.
pub(super) fn chooses(fold: Fold, ty: Type) -> bool {
    matches!(fold, Fold::Min | Fold::Max) && ty.has_synonyms()
}

/// Whether every plan of PostgreSQL's gives the rows in one order. It may read the tables of a `UNION ALL` side by side.
pub(super) fn has_an_order(rows: &Plan) -> bool {
    match Order::of(rows).origin {
        Origin::Nothing => false,
        Origin::List => rows.sources().is_empty(),
        Origin::Sort => true,
    }
}

fn place(key: &SortKey, is_reversed: bool) -> Expr {
    let args = vec![key.column.into(), (key.descending != is_reversed).into(), (key.nulls_first != is_reversed).into()];
    Expr::Call { function: Function::Place, args, ty: Type::Text }
}
