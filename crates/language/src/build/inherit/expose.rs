//! Spelling out an inherited [`Order`] as sort keys.
//!
//! A run's keys follow the *identity* of the row that the run is made from. A table's row has no number, so its identity is the values
//! that are read of it, and its number among the rows that have the same:
//!
//! ```text
//! SELECT array_agg(id || addon) FROM invoices, unnest(addons) addon        id, md5(addons), twin, place
//! ```
//!
//! A list or a document counts by its digest, since a sort would otherwise hold it once for each of its members.

use algebra::build::{conjuncts, unless_failing};
use algebra::{JoinKind, Plan, SortKey, Window};
use exact::{Column, Columns, Expr, Function, Type, WindowCall, WindowFunction};
use itertools::Itertools;

use super::rounds::order_of_recursion;
use super::{Order, is_led_by_right, open_members, repeats_rows};
use crate::build::PlanBuilder;
use crate::build::expr::{bigint, boolean_call, canonical, identity};
use crate::build::pull_up::written_out;

/// How a join whose right side has no order takes the partners of rows that are alike in all keys of their order.
#[derive(Clone, Copy, PartialEq)]
pub enum Twins {
    /// As those of one row, which costs nothing.
    Together,
    /// Row by row, as a nested loop does. Where relaxed SQL has to number the rows, it can give no other order.
    Apart,
}

/// One of the keys that tell apart the rows which runs are made from.
#[derive(Clone, Copy)]
pub struct IdentityKey {
    pub key: Column,
    /// What the key stands for.
    pub column: Column,
    pub is_digest: bool,
}

/// What the operators above need of a plan.
#[derive(Clone)]
struct Reader {
    /// The columns that they read, or that decide which rows they get.
    read: Columns,
    /// Those of them that an equality reads, which may be a join's key.
    equated: Columns,
    /// A sort is done again above, so it stays only where a limit depends on it.
    is_limit: bool,
    twins: Twins,
}

/// The keys that put the plan's rows in the order that they inherit. The plan is made to hand on their columns.
pub fn inherited_order(plan: &mut Plan, twins: Twins, builder: &mut PlanBuilder) -> Vec<SortKey> {
    order_for_reader(plan, plan.columns().into_iter().collect(), twins, builder)
}

/// The same, where only these of its columns are `read`.
pub fn order_for_reader(plan: &mut Plan, read: Columns, twins: Twins, builder: &mut PlanBuilder) -> Vec<SortKey> {
    builder.expose(plan, Reader { read, equated: Columns::new(), is_limit: false, twins })
}

impl PlanBuilder {
    fn expose(&mut self, plan: &mut Plan, mut reader: Reader) -> Vec<SortKey> {
        let is_unordered =
            matches!(plan, Plan::Keep { .. } | Plan::Join { kind: JoinKind::Full, .. }) && !Order::of(plan).shows();
        let (is_led_by_right, repeats_rows) = (is_led_by_right(plan), repeats_rows(plan));
        let computed = Columns::from_iter(plan.exprs().into_iter().flat_map(Expr::columns));
        if !matches!(plan, Plan::Extend { column, .. } if !reader.read.contains(column)) {
            reader.read.extend(computed.iter().copied());
        }
        if let Plan::Filter { conditions, .. } | Plan::Join { on: conditions, .. } = plan {
            let is_equality = |it: &Expr| matches!(it, Expr::Call { function: Function::Equal, .. });
            let equalities = conditions.iter().cloned().flat_map(conjuncts).filter(is_equality);
            reader.equated.extend(equalities.flat_map(|equality| equality.columns()));
        }
        match plan {
            Plan::Scan { .. } | Plan::Aggregate { .. } => vec![],
            Plan::Values { rows, .. } if rows.len() <= 1 => vec![],
            Plan::Values { columns, rows } => {
                let row_number = self.column(Type::Int8);
                columns.push(row_number);
                rows.iter_mut().zip(0..).for_each(|(row, number)| row.push(bigint(number)));
                vec![SortKey::ascending(row_number)]
            }
            Plan::Sort { input, keys } if keys.is_empty() => self.expose(input, reader),
            Plan::Sort { keys, .. } if reader.is_limit => keys.clone(),
            Plan::Sort { input, keys } => {
                let keys = std::mem::take(keys);
                self.whole.idle_sorts.remove(&keys[0].column);
                *plan = input.take();
                keys
            }
            Plan::Limit { input, .. } => {
                self.expose(input, Reader { is_limit: true, twins: Twins::Together, ..reader })
            }
            Plan::Keep { .. } | Plan::Join { .. } if is_unordered => vec![],
            Plan::Keep { input, columns } => {
                let keys = self.expose(input, reader);
                let hidden = keys.iter().map(|key| key.column).filter(|key| !columns.contains(key));
                columns.extend(hidden.unique().collect_vec());
                keys
            }
            Plan::Union { inputs, columns } => self.order_of_union(inputs, columns),
            Plan::Recursion { inputs, recursion } => order_of_recursion(inputs, recursion, self),
            Plan::Window { input, window } if !window.sort_keys().is_empty() => {
                let mut keys = window.sort_keys();
                let (sorted_by, read) =
                    (keys.iter().map(|key| key.column).collect(), Vec::from_iter(reader.read.clone()));
                if window.tie_breakers.is_empty() && !open_members(input, &sorted_by, &read).is_empty() {
                    keys.extend(self.expose(input, reader));
                }
                keys
            }
            Plan::Filter { input, .. }
            | Plan::Extend { input, .. }
            | Plan::Window { input, .. }
            | Plan::Vary { input, .. } => self.expose(input, reader),
            Plan::Series { input, column, series } => {
                let (mut keys, column) = (self.order_of_runs(input, reader, &computed), *column);
                // Which way a series runs may be known only once its parameters are.
                let rises = boolean_call(Function::Less, vec![series.start.clone(), series.stop.clone()]);
                let args = vec![rises, column.into(), Expr::null(column.ty)];
                let if_rising = self.compute(plan, Expr::Call { function: Function::Case, args, ty: column.ty });
                keys.extend([
                    SortKey::ascending(if_rising),
                    SortKey { descending: true, ..SortKey::ascending(column) },
                ]);
                keys
            }
            Plan::Join { kind, left, right, .. } => {
                let (outer, inner) = if is_led_by_right { (right, left) } else { (left, right) };
                if !kind.is_existence_test() && Order::of(inner).is_nested {
                    [self.order_of_runs(outer, reader.clone(), &Columns::new()), self.expose(inner, reader)].concat()
                } else if repeats_rows {
                    self.order_of_repeated(outer, reader)
                } else {
                    self.expose(outer, reader)
                }
            }
        }
    }

    /// For rows that are about to be repeated in no order. A last key may number those that the others leave tied.
    fn order_of_repeated(&mut self, rows: &mut Plan, reader: Reader) -> Vec<SortKey> {
        // Twins are alike in all columns, so it cannot be told which has which number.
        let (named, are_apart) = (rows.columns(), reader.twins == Twins::Apart && Order::of(rows).ties_only_twins);
        let mut keys = self.expose(rows, reader);
        if are_apart && keys.iter().any(|key| !named.contains(&key.column)) {
            let partition = self.materialize(rows, keys.iter().map(|key| canonical(key.column.into())).collect());
            keys.push(self.number_within(rows, Window { partition, ..Window::default() }));
        }
        keys
    }

    /// For rows that are about to become runs: keys that leave no two tied. A text among those that are `split` counts as a list.
    fn order_of_runs(&mut self, rows: &mut Plan, reader: Reader, split: &Columns) -> Vec<SortKey> {
        let is_total = Order::of(rows).is_total;
        let read = Vec::from_iter(rows.columns().into_iter().filter(|column| reader.read.contains(column)));
        let mut keys = self.expose(rows, reader.clone());
        if is_total {
            return keys;
        }
        let (read, first) = (self.with_values(rows, read), keys.len());
        let mut partition = self.materialize(rows, keys.iter().map(|key| canonical(key.column.into())).collect());
        for column in read.into_iter().filter(|column| !partition.contains(column)).collect_vec() {
            let is_large = column.ty.member().is_some()
                || matches!(column.ty, Type::Json | Type::Jsonb)
                || (column.ty == Type::Text && split.contains(&column));
            // A subquery's column may be meant only for the rows that a later guard lets through.
            let fallible = (!reader.equated.contains(&column)).then(|| written_out(rows, column, &self.pullable));
            let value = fallible.flatten().map_or(column, |value| self.compute(rows, unless_failing(value)));
            let key = if is_large { self.compute(rows, digest(value)) } else { value };
            self.identities.push(IdentityKey { key, column, is_digest: is_large });
            let mut own = vec![key];
            if key.ty.has_synonyms() {
                own.push(self.compute(rows, identity(&value).expect("every type has a text")));
            }
            keys.extend(own.iter().copied().map(SortKey::ascending));
            // The digest or the spelling parts equal values that differ. The column itself lets conditions on it pass the window.
            partition.extend(own.into_iter().rev().chain(is_large.then_some(value)));
        }
        keys.push(self.number_within(rows, Window { partition, ..Window::default() }));
        self.tie_breakers.extend(keys[first..].iter().map(|key| key.column));
        keys
    }

    /// Numbers the rows in a window that has no calls yet.
    pub(super) fn number_within(&mut self, rows: &mut Plan, window: Window) -> SortKey {
        let number = self.column(Type::Int8);
        let calls = vec![(number, WindowCall::new(WindowFunction::RowNumber, Vec::new(), Type::Int8))];
        *rows = rows.take().window(Window { calls, ..window });
        SortKey::ascending(number)
    }

    /// By the branch's number, then by each branch's own keys, which are NULL in the others, and lastly by the columns.
    fn order_of_union(&mut self, branches: &mut [Plan], columns: &mut Vec<Column>) -> Vec<SortKey> {
        let shown: Vec<_> = branches.iter().map(Plan::columns).collect();
        let orders: Vec<_> = branches.iter_mut().map(|branch| inherited_order(branch, Twins::Together, self)).collect();
        for (number, (branch, mut own)) in branches.iter_mut().zip(shown).enumerate() {
            let mut values = vec![bigint(number as i64)];
            for (owner, order) in orders.iter().enumerate() {
                let value = |key: &SortKey| if owner == number { key.column.into() } else { Expr::null(key.column.ty) };
                values.extend(order.iter().map(value));
            }
            own.extend(values.into_iter().map(|value| self.compute(branch, value)));
            *branch = branch.take().keep(own);
        }
        let mut keys = vec![SortKey::ascending(self.column(Type::Int8))];
        keys.extend(orders.iter().flatten().map(|key| SortKey { column: self.column(key.column.ty), ..*key }));
        let added: Vec<_> = keys.iter().map(|key| key.column).collect();
        keys.extend(columns.iter().filter(|it| !self.lacking.contains_key(it)).copied().map(SortKey::ascending));
        columns.extend(added);
        keys
    }
}

fn digest(column: Column) -> Expr {
    let text = Expr::from(column).cast(Type::Text).expect("every type has a text");
    Expr::Call { function: Function::Md5, args: vec![text], ty: Type::Text }
}
