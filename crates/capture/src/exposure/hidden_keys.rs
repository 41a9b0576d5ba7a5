//! The columns by which a query puts rows together or in order, unseen.
//!
//! Whoever chooses such a key for a row of her own chooses the rows that it meets: a huge call under `max(bill)` tells one customer's
//! bill, and an id just before or just after his tells his fee under `sum(fee * rank)`. So **every key of a group, a partition or an
//! order is hidden, unless it is proved harmless,** in one of two ways:
//!
//! - The result has the key itself for each row or group, so there is nothing to pick.
//! - Until they are folded, the places in an order meet only what is computed from the key and the partition, as in a median.
//!   That tells values, and not whose they are.
//!
//! A ranking by an amount, such as the ten largest bills, is hidden only from new rows. To scale the amount is what it is captured for.

use algebra::{JoinKind, Plan, Window};
use exact::{Column, Columns, Expr, Fold, Function, Type};

use super::lineage::Lineage;
use super::uses::{Uses, computed, steering};

/// Each hidden key, and whether it is only an amount that ranks. The query's `operators` come after their inputs.
pub(super) fn hidden_keys(operators: &[&Plan], lineage: &Lineage, uses: &Uses) -> Vec<(Column, bool)> {
    let root = operators[operators.len() - 1];
    let mut constants = Columns::new();
    for operator in operators {
        if let Plan::Values { .. } | Plan::Union { .. } | Plan::Extend { .. } = operator {
            let own = computed(operator);
            let is_constant =
                |column: &Column| own.iter().all(|(it, from)| it != column || from.columns().is_subset(&constants));
            constants.extend(Vec::from_iter(operator.defines().into_iter().filter(is_constant)));
        }
    }
    let mut hidden = vec![];
    Query { lineage, uses, constants }.search(root, &mut vec![], Columns::from_iter(root.columns()), &mut hidden);
    hidden
}

struct Query<'q> {
    lineage: &'q Lineage<'q>,
    uses: &'q Uses<'q>,
    /// What no table has a part in, such as the number of a grouping set.
    constants: Columns,
}

impl Query<'_> {
    /// `above` leads from the root to the operator. The result has the `shown` values for every one of its rows.
    fn search<'p>(
        &self,
        operator: &'p Plan,
        above: &mut Vec<&'p Plan>,
        mut shown: Columns,
        hidden: &mut Vec<(Column, bool)>,
    ) {
        match operator {
            Plan::Aggregate { keys, aggregates, .. } => {
                let distinct = aggregates.iter().filter(|(_, aggregate)| aggregate.distinct);
                hidden.extend(distinct.flat_map(|(_, it)| it.argument.columns()).map(|key| (key, false)));
                // A key that has several spellings is shown as the least of them.
                let least = aggregates.iter().filter(|(column, it)| it.fold == Fold::Min && shown.contains(column));
                let least = Vec::from_iter(
                    least.filter_map(|(_, it)| copied(&it.argument, &self.constants)).map(|it| self.original(it)),
                );
                let (kept, others): (Vec<_>, Vec<_>) =
                    keys.iter().partition(|key| shown.contains(key) || least.contains(&self.original(**key)));
                shown = Columns::from_iter(kept);
                hidden.extend(others.into_iter().filter(|key| !self.is_shown(*key, &shown)).map(|key| (key, false)));
            }
            Plan::Window { window, .. } => self.search_window(operator, window, above, &shown, hidden),
            Plan::Limit { .. } => {
                let met = self.met_by(operator, &[], above);
                let telling = steering(operator).into_iter().filter(|key| !self.is_all_of(*key, &met));
                hidden.extend(telling.map(|key| (key, self.is_amount(key))));
            }
            Plan::Extend { column, value, .. } if shown.contains(column) => {
                shown.extend(copied(value, &self.constants))
            }
            // A join's conditions are links already, an order without a limit changes no row, and the others go row by row.
            Plan::Join { .. }
            | Plan::Sort { .. }
            | Plan::Filter { .. }
            | Plan::Scan { .. }
            | Plan::Values { .. }
            | Plan::Extend { .. }
            | Plan::Keep { .. }
            | Plan::Series { .. }
            | Plan::Union { .. }
            | Plan::Vary { .. } => {}
        }
        above.push(operator);
        for (place, input) in operator.inputs().into_iter().enumerate() {
            let keys = match operator {
                Plan::Union { columns, .. } => {
                    let pairs = columns.iter().zip(input.columns());
                    pairs.filter(|(own, _)| shown.contains(own)).map(|(_, theirs)| theirs).collect()
                }
                Plan::Join { kind: JoinKind::Left | JoinKind::Mark(_), .. } if place == 0 => shown.clone(),
                Plan::Join { kind: JoinKind::Inner, on, .. } if on.is_empty() => shown.clone(),
                Plan::Join { .. } | Plan::Filter { .. } | Plan::Limit { .. } => Columns::default(),
                _ => shown.clone(),
            };
            self.search(input, above, keys, hidden);
        }
        above.pop();
    }

    fn search_window(
        &self,
        operator: &Plan,
        window: &Window,
        above: &[&Plan],
        shown: &Columns,
        hidden: &mut Vec<(Column, bool)>,
    ) {
        hidden.extend(window.partition.iter().filter(|key| !self.is_shown(**key, shown)).map(|key| (*key, false)));
        let (read, met) = (self.lineage.of(operator.defines()), self.met_by(operator, &window.partition, above));
        let is_folded = above.iter().any(|it| matches!(it, Plan::Aggregate { .. }));
        let is_telling = |key: &Column| !self.is_shown(*key, shown) && !self.is_all_of(*key, &met);
        for key in window.order.iter().map(|key| key.column).filter(is_telling) {
            let only_ranks = read.is_empty() || (!is_folded && read.len() == 1 && read == self.lineage.of([key]));
            hidden.push((key, self.lineage.is_total(key) || (only_ranks && self.is_amount(key))));
        }
        // Among peers, these are the order.
        if is_folded {
            let leads = |key: Column| window.order.is_empty() && window.tie_breakers[0].column == key;
            let keys = window.tie_breakers.iter().map(|key| key.column);
            let telling = keys.take_while(|key| !self.is_all_of(*key, &met)).filter(is_telling);
            let is_inherited_id = |key: Column| {
                window.order.is_empty()
                    && !self.lineage.is_figure(key)
                    && self.lineage.of([key]).iter().all(|it| self.uses.only_orders(it))
            };
            let is_amount = |key| if leads(key) { self.is_amount(key) } else { !is_inherited_id(key) };
            let telling = telling.filter(|key| leads(*key) || met.len() > 1 || is_inherited_id(*key));
            hidden.extend(telling.map(|key| (key, is_amount(key))));
        }
    }

    /// What the places in a window's or a limit's order meet until they are folded, besides their partition: all that is computed
    /// with them, and all that steers an operator on the way. Once they have picked rows, or if nothing folds them, it is every value.
    fn met_by(&self, ordering: &Plan, partition: &[Column], above: &[&Plan]) -> Columns {
        let mut known = Columns::from_iter(partition.iter().map(|key| self.original(*key)));
        let (mut reached, mut met) = (Columns::from_iter(ordering.defines()), Columns::new());
        let mut has_picked = matches!(ordering, Plan::Limit { .. });
        met.extend(ordering.exprs().into_iter().flat_map(Expr::columns));
        let fold = above.iter().rposition(|it| matches!(it, Plan::Aggregate { .. }));
        for operator in above[fold.unwrap_or(0)..].iter().rev() {
            // Such a window only adds columns.
            if matches!(operator, Plan::Window { .. }) && !has_picked {
                let mut read = operator.exprs().into_iter().flat_map(Expr::columns).chain(steering(operator));
                if !read.any(|column| reached.contains(&column)) {
                    continue;
                }
            }
            has_picked |= !steering(operator).is_disjoint(&reached);
            met.extend(match operator {
                // A `DISTINCT` steers only its own aggregate.
                Plan::Aggregate { keys, .. } => keys.iter().copied().collect(),
                _ => steering(operator),
            });
            // A grouping set without rows gets its one group so.
            if let Plan::Union { inputs, columns } = operator
                && let [own, fixed @ Plan::Values { .. }] = &inputs[..]
            {
                let pairs = columns.iter().zip(own.columns());
                let handed_on = pairs.filter(|(_, own)| self.lineage.inputs([*own], &known).is_empty());
                known.extend(Vec::from_iter(handed_on.map(|(column, _)| *column).chain(fixed.columns())));
            }
            let meets_rows = has_picked && !matches!(operator, Plan::Extend { .. });
            let values = computed(operator);
            let touched = values.iter().filter(|(_, value)| meets_rows || !value.columns().is_disjoint(&reached));
            reached.extend(Vec::from_iter(touched.map(|(column, _)| *column)));
            met.extend(values.iter().filter(|(own, _)| reached.contains(own)).flat_map(|(_, value)| value.columns()));
        }
        if fold.is_none() {
            met.extend(above.first().unwrap_or(&ordering).columns());
        }
        known.extend(reached);
        self.lineage.inputs(met, &known)
    }

    /// Whether the result has it, or all that it is computed from.
    fn is_shown(&self, key: Column, shown: &Columns) -> bool {
        self.lineage.inputs([key], &shown.iter().map(|it| self.original(*it)).collect()).is_empty()
    }

    /// The first of the columns that are copies of each other.
    fn original(&self, mut column: Column) -> Column {
        while let Some(earlier) = self.lineage.definitions.get(&column).and_then(|value| copied(value, &self.constants))
        {
            column = earlier;
        }
        column
    }

    /// Whether the key is made of one column of a table, and the `others` are no other.
    fn is_all_of(&self, key: Column, others: &Columns) -> bool {
        let own = self.lineage.inputs([key], &Columns::new());
        others.is_empty() || (own.len() == 1 && own == *others && self.lineage.of([key]).len() == 1)
    }

    fn is_amount(&self, key: Column) -> bool {
        self.lineage.is_total(key)
            || self.lineage.of([key]).is_subset(&self.uses.stored_amounts)
            || (self.uses.amounts.contains(&self.original(key))
                && self.lineage.of([key]).is_subset(&self.uses.stored_parts))
    }
}

/// The column that can be told from a value: but for its spelling, or for a label in the grouping sets that lack it.
fn copied(value: &Expr, constants: &Columns) -> Option<Column> {
    use Function::*;
    let Expr::Call { function, args, ty } = value else { return value.columns().pop_first() };
    let operands = match function {
        Canonical | Spelled | Unpadded | Upper | Lower | InitCap | Negate => return copied(&args[0], constants),
        Cast if [*ty, args[0].ty()].contains(&Type::Text) || (args[0].ty().is_integer() && *ty != Type::Bool) => {
            return copied(&args[0], constants);
        }
        Coalesce | Append | Concat | Add | Subtract => Vec::from_iter(args),
        // Its tests are at the even places, before the last.
        Case if args.chunks_exact(2).all(|it| it[0].columns().is_subset(constants)) => {
            args.chunks(2).filter_map(<[Expr]>::last).collect()
        }
        _ => return None,
    };
    let [operand] = Vec::from_iter(operands.into_iter().filter(|it| !it.columns().is_empty()))[..] else { return None };
    copied(operand, constants)
}
