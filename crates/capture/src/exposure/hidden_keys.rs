//! The columns by which a query puts rows together or in order, unseen.
//!
//! Whoever chooses such a key for a row of her own chooses the rows that it meets: a huge call under `max(bill)` tells one customer's
//! bill, and an id just before or just after his tells his fee under `sum(fee * rank)`. So **every key of a group, a partition or an
//! order is hidden, unless it is proved harmless,** in one of two ways:
//!
//! - The result has the key itself for each row or group, so there is nothing to pick.
//! - The places in an order meet no value but the key's own, as in a median. That tells values, and not whose they are.
//!
//! A ranking by an amount, such as the ten largest bills, is hidden only from new rows. To scale the amount is what it is captured for.

use std::collections::{BTreeSet, HashMap};

use algebra::{JoinKind, Plan, Window};
use exact::{Column, Columns, Expr, Fold, Function, Type};

use super::links::{Lineage, TableColumn};

/// Each hidden key, and whether it is only an amount that ranks. The query's `operators` come after their inputs.
pub(super) fn hidden_keys<'a>(operators: &[&'a Plan], lineage: &Lineage<'a>) -> Vec<(Column, bool)> {
    let root = operators[operators.len() - 1];
    let (mut definitions, mut constants) = (HashMap::new(), Columns::new());
    for operator in operators {
        if let Plan::Extend { column, value, .. } = operator {
            definitions.insert(*column, value);
        }
        if let Plan::Values { .. } | Plan::Union { .. } | Plan::Extend { .. } = operator {
            let own = computed(operator, Expr::columns);
            let is_constant = |column: &Column| own.iter().all(|(it, from)| it != column || from.is_subset(&constants));
            constants.extend(Vec::from_iter(operator.defines().into_iter().filter(is_constant)));
        }
    }
    let (amounts, result) = (amounts(operators, lineage), lineage.of(root.columns()));
    let query = Query { operators, lineage, definitions, constants, amounts, result };
    let mut hidden = vec![];
    query.search(root, Shown { keys: Columns::from_iter(root.columns()), ..Shown::default() }, &mut hidden);
    hidden
}

/// What the result's values are made of, but for what is only counted or tested.
pub(super) fn amounts<'a>(operators: &[&'a Plan], lineage: &Lineage<'a>) -> BTreeSet<TableColumn<'a>> {
    fn untested(value: &Expr) -> Columns {
        match value {
            Expr::Call { ty: Type::Bool, .. } => Columns::new(),
            Expr::Call { args, .. } => args.iter().flat_map(untested).collect(),
            other => other.columns(),
        }
    }
    let (mut values, mut amounts) = (Columns::from_iter(operators[operators.len() - 1].columns()), BTreeSet::new());
    for operator in operators.iter().rev() {
        if let Plan::Scan { .. } = operator {
            amounts.extend(lineage.of(operator.defines().into_iter().filter(|it| values.contains(it))));
        } else if let Plan::Aggregate { aggregates, .. } = operator {
            aggregates.iter().filter(|(_, it)| it.fold == Fold::Count).for_each(|(count, _)| _ = values.remove(count));
        }
        for (column, from) in computed(operator, untested) {
            if values.contains(&column) {
                values.extend(from);
            }
        }
    }
    amounts
}

struct Query<'q, 'a> {
    operators: &'q [&'a Plan],
    lineage: &'q Lineage<'a>,
    definitions: HashMap<Column, &'a Expr>,
    /// What no table has a part in, such as the number of a grouping set.
    constants: Columns,
    /// What the result's values are made of.
    result: BTreeSet<TableColumn<'a>>,
    amounts: BTreeSet<TableColumn<'a>>,
}

/// What the result tells of an operator's rows.
#[derive(Clone, Default)]
struct Shown {
    /// The values that it has for every one of them.
    keys: Columns,
    /// It has their groups, and not the rows.
    is_folded: bool,
    /// What decides whether they reach it, before they are grouped and after.
    tested: Columns,
    tested_later: Columns,
}

impl Query<'_, '_> {
    fn search(&self, operator: &Plan, mut shown: Shown, hidden: &mut Vec<(Column, bool)>) {
        match operator {
            Plan::Aggregate { keys, aggregates, .. } => {
                let distinct = aggregates.iter().filter(|(_, aggregate)| aggregate.distinct);
                hidden.extend(distinct.flat_map(|(_, it)| it.argument.columns()).map(|key| (key, false)));
                // A key that has several spellings is shown as the least of them.
                let least =
                    aggregates.iter().filter(|(column, it)| it.fold == Fold::Min && shown.keys.contains(column));
                let least = Vec::from_iter(
                    least.filter_map(|(_, it)| copied(&it.argument, &self.constants)).map(|it| self.original(it)),
                );
                let (kept, others): (Vec<_>, Vec<_>) =
                    keys.iter().partition(|key| shown.keys.contains(key) || least.contains(&self.original(**key)));
                (shown.keys, shown.is_folded) = (Columns::from_iter(kept), true);
                shown.tested_later.extend(std::mem::take(&mut shown.tested));
                hidden.extend(others.into_iter().filter(|key| !self.is_shown(*key, &shown)).map(|key| (key, false)));
            }
            Plan::Window { window, .. } => self.search_window(operator, window, &shown, hidden),
            Plan::Limit { input, .. } => {
                let order = Vec::from_iter(input.order().iter().map(|key| key.column));
                let order = if order.is_empty() { input.columns() } else { order };
                let met = self.all_above(&shown);
                shown.tested.extend(order.iter().copied());
                let telling = order.into_iter().filter(|key| !self.is_all_of(*key, &met));
                hidden.extend(telling.map(|key| (key, self.is_amount(key))));
            }
            Plan::Extend { column, value, .. } if shown.keys.contains(column) => {
                shown.keys.extend(copied(value, &self.constants))
            }
            // A join's conditions are links already.
            Plan::Join { .. } | Plan::Filter { .. } => shown.tested.extend(operator.reads()),
            // An order without a limit changes no row, and the others go row by row.
            Plan::Sort { .. }
            | Plan::Scan { .. }
            | Plan::Values { .. }
            | Plan::Extend { .. }
            | Plan::Keep { .. }
            | Plan::Series { .. }
            | Plan::Union { .. }
            | Plan::Vary { .. } => {}
        }
        for (place, input) in operator.inputs().into_iter().enumerate() {
            let keys = match operator {
                Plan::Union { columns, .. } => {
                    let pairs = columns.iter().zip(input.columns());
                    pairs.filter(|(own, _)| shown.keys.contains(own)).map(|(_, theirs)| theirs).collect()
                }
                Plan::Join { kind: JoinKind::Left | JoinKind::Mark(_), .. } if place == 0 => shown.keys.clone(),
                Plan::Join { kind: JoinKind::Inner, on, .. } if on.is_empty() => shown.keys.clone(),
                Plan::Join { .. } | Plan::Filter { .. } | Plan::Limit { .. } => Columns::default(),
                _ => shown.keys.clone(),
            };
            self.search(input, Shown { keys, ..shown.clone() }, hidden);
        }
    }

    fn search_window(&self, operator: &Plan, window: &Window, shown: &Shown, hidden: &mut Vec<(Column, bool)>) {
        hidden.extend(window.partition.iter().filter(|key| !self.is_shown(**key, shown)).map(|key| (*key, false)));
        let (read, met) = (self.lineage.of(operator.defines()), self.met_by(operator, shown));
        let is_telling = |key: &Column| !self.is_shown(*key, shown) && !self.is_all_of(*key, &met);
        for key in window.order.iter().map(|key| key.column).filter(is_telling) {
            let only_ranks = read.is_empty() || (!shown.is_folded && self.is_all_of(key, &read));
            hidden.push((key, self.lineage.is_total(key) || (only_ranks && self.is_amount(key))));
        }
        // Among peers, these are the order.
        if shown.is_folded && met.len() > 1 {
            hidden.extend(window.tie_breakers.iter().map(|key| key.column).filter(is_telling).map(|key| (key, true)));
        }
    }

    /// All that a window's values are computed with or shown beside. If they choose or group rows, that is the whole result.
    fn met_by(&self, window: &Plan, shown: &Shown) -> BTreeSet<TableColumn<'_>> {
        let (mut reached, mut meets_all) = (Columns::from_iter(window.defines()), !shown.is_folded);
        for operator in self.operators {
            let steering = match operator {
                Plan::Extend { .. } | Plan::Keep { .. } | Plan::Union { .. } | Plan::Sort { .. } => vec![],
                Plan::Aggregate { keys, .. } => keys.clone(),
                Plan::Window { window, .. } => {
                    window.partition.iter().copied().chain(window.order.iter().map(|key| key.column)).collect()
                }
                Plan::Limit { input, .. } => input.order().iter().map(|key| key.column).collect(),
                _ => Vec::from_iter(operator.reads()),
            };
            meets_all |= steering.iter().any(|column| reached.contains(column));
            for (column, from) in computed(operator, Expr::columns) {
                if !from.is_disjoint(&reached) {
                    reached.insert(column);
                }
            }
        }
        let mut met = if meets_all { self.all_above(shown) } else { BTreeSet::new() };
        met.extend(self.lineage.of(reached.into_iter().chain(shown.tested.iter().copied())));
        met
    }

    /// What the result is made of, and all that is tested on the way to it.
    fn all_above(&self, shown: &Shown) -> BTreeSet<TableColumn<'_>> {
        &self.lineage.of(shown.tested.iter().chain(&shown.tested_later).copied()) | &self.result
    }

    /// Whether the result has it, or all that it is computed from.
    fn is_shown(&self, key: Column, shown: &Shown) -> bool {
        let originals = Columns::from_iter(shown.keys.iter().map(|it| self.original(*it)));
        let (mut pending, mut seen) = (vec![key], Columns::new());
        while let Some(column) = pending.pop() {
            if seen.insert(column) && !originals.contains(&column) {
                let Some(value) = self.definitions.get(&column) else { return false };
                pending.extend(value.columns());
            }
        }
        true
    }

    /// The first of the columns that are copies of each other.
    fn original(&self, mut column: Column) -> Column {
        while let Some(earlier) = self.definitions.get(&column).and_then(|value| copied(value, &self.constants)) {
            column = earlier;
        }
        column
    }

    /// Whether the key is made of one column of a table, and the `others` are no other.
    fn is_all_of(&self, key: Column, others: &BTreeSet<TableColumn>) -> bool {
        others.iter().all(|other| self.lineage.of([key]) == [*other].into())
    }

    fn is_amount(&self, key: Column) -> bool {
        self.lineage.is_total(key) || self.lineage.of([key]).is_subset(&self.amounts)
    }
}

/// The columns that an operator computes, each with those that it is computed from.
fn computed(operator: &Plan, columns_of: fn(&Expr) -> Columns) -> Vec<(Column, Columns)> {
    match operator {
        Plan::Aggregate { aggregates, .. } => {
            aggregates.iter().map(|(column, aggregate)| (*column, columns_of(&aggregate.argument))).collect()
        }
        Plan::Union { inputs, columns } => {
            let pairs = inputs.iter().flat_map(|input| columns.iter().zip(input.columns()));
            pairs.map(|(column, theirs)| (*column, Columns::from_iter([theirs]))).collect()
        }
        _ => {
            let read = Columns::from_iter(operator.exprs().into_iter().flat_map(columns_of));
            operator.defines().into_iter().map(|column| (column, read.clone())).collect()
        }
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
