//! Window functions, from the expressions that call them to operators.
//!
//! While a query's expressions are bound, a column stands in for each call. The calls that have the same `PARTITION BY`
//! and `ORDER BY` then become one operator.
//!
//! SQL leaves open which of two peers `row_number()` counts first. We do not, since a capture is evaluated many times
//! and in many ways, and has to agree with itself. Peers are put in the order of the columns which the query
//! goes on to read, and then as its other windows have taken them, so rows that are still tied cannot be told apart. In a
//! window without `ORDER BY`, the order that the rows inherit comes before those. So it does if no key reads the members of its runs.

use std::collections::HashMap;

use algebra::{Plan, SortKey, Window};
use exact::{Column, Expr, Function, OrderedSet, Result, Type, WindowCall, WindowFunction};
use itertools::Itertools;

use super::PlanBuilder;
use super::expr::{canonical, fails_on_rows, is_null, not, substitute};
use super::inherit::{Order, Twins, open_members, order_for_reader};
use super::synonyms::{chooses, has_an_order};

/// An item of an `ORDER BY`.
#[derive(Clone, PartialEq)]
pub struct OrderItem {
    pub value: Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

/// What a window sorts its rows by.
#[derive(Clone, Default, PartialEq)]
pub struct WindowKeys {
    pub partition: Vec<Expr>,
    pub order: Vec<OrderItem>,
}

/// The windows of one query, in the order of their first use.
#[derive(Default)]
pub struct Windows(Vec<PendingWindow>);

struct PendingWindow {
    keys: WindowKeys,
    calls: Vec<PendingCall>,
}

struct PendingCall {
    stand_in: Column,
    call: WindowCall,
    /// What `lag` or `lead` gives where there is no such row, if not NULL.
    default: Option<Expr>,
}

impl OrderItem {
    /// SQL's default order: ascending, with NULLs last.
    pub fn ascending(value: Expr) -> OrderItem {
        OrderItem { value, descending: false, nulls_first: false }
    }
}

impl WindowKeys {
    /// Whether rows that are sorted for `other` are sorted for these too.
    fn is_prefix_of(&self, other: &WindowKeys) -> bool {
        self.partition == other.partition && other.order.starts_with(&self.order)
    }
}

impl Windows {
    /// Whether there is no call.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The column that stands in for a call. One that is written twice is computed once.
    pub fn add(
        &mut self,
        builder: &mut PlanBuilder,
        keys: &WindowKeys,
        call: WindowCall,
        default: Option<Expr>,
    ) -> Column {
        let place = self.0.iter().position(|window| window.keys == *keys).unwrap_or_else(|| {
            self.0.push(PendingWindow { keys: keys.clone(), calls: Vec::new() });
            self.0.len() - 1
        });
        let calls = &mut self.0[place].calls;
        if let Some(known) = calls.iter().find(|known| known.call == call && known.default == default) {
            return known.stand_in;
        }
        let stand_in = builder.column(call.ty);
        calls.push(PendingCall { stand_in, call, default });
        stand_in
    }

    /// Whether the result of a call is among these columns.
    pub fn has_result_among(&self, read: &[Column]) -> bool {
        let mut calls = self.0.iter().flat_map(|window| &window.calls);
        calls.any(|pending| read.contains(&pending.stand_in))
    }

    /// The keys and the arguments.
    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.0.iter_mut().flat_map(|PendingWindow { keys, calls }| {
            let order = keys.order.iter_mut().map(|item| &mut item.value);
            let arguments = calls.iter_mut().flat_map(|pending| pending.call.exprs_mut().chain(&mut pending.default));
            keys.partition.iter_mut().chain(order).chain(arguments)
        })
    }

    /// The keys, and apart from them the arguments.
    pub fn keys_and_arguments_mut(&mut self) -> (Vec<&mut Expr>, Vec<&mut Expr>) {
        let (mut all_keys, mut arguments) = (Vec::new(), Vec::new());
        for PendingWindow { keys, calls } in &mut self.0 {
            all_keys.extend(keys.partition.iter_mut().chain(keys.order.iter_mut().map(|item| &mut item.value)));
            arguments.extend(calls.iter_mut().flat_map(|pending| pending.call.exprs_mut().chain(&mut pending.default)));
        }
        (all_keys, arguments)
    }

    /// The fractions of the percentiles among the calls.
    pub fn fractions(&self) -> Vec<Expr> {
        use OrderedSet::{PercentileCont, PercentileDisc};
        let calls = self.0.iter().flat_map(|window| &window.calls).map(|pending| &pending.call);
        let percentiles =
            calls.filter(|call| matches!(call.function, WindowFunction::OrderedSet(PercentileCont | PercentileDisc)));
        percentiles.map(|call| call.arguments[1].clone()).collect()
    }

    /// Gives every window these further keys to partition by.
    pub fn partition_by(&mut self, keys: &[Column]) {
        self.0.iter_mut().for_each(|window| window.keys.partition.extend(keys.iter().copied().map(Expr::from)));
    }
}

/// A plan, and the values that have been given a column in it.
struct Computed<'b> {
    builder: &'b mut PlanBuilder,
    plan: Plan,
    columns: HashMap<Expr, Column>,
}

impl PlanBuilder {
    /// The plan with a column for each call. The query goes on to read the columns `read_later`.
    pub fn windows(&mut self, plan: Plan, windows: Windows, read_later: &[Column]) -> Result<Plan> {
        self.windows_over(plan, Twins::Apart, windows, read_later)
    }

    fn windows_over(
        &mut self,
        mut plan: Plan,
        twins: Twins,
        mut windows: Windows,
        read_later: &[Column],
    ) -> Result<Plan> {
        let shown = Vec::from_iter(read_later.iter().copied().chain(windows.exprs_mut().flat_map(|it| it.columns())));
        let (Windows(windows), read) = (windows, shown.iter().copied().collect());
        let leaves_members_open = |WindowKeys { partition, order }: &WindowKeys| {
            let keys = partition.iter().chain(order.iter().map(|item| &item.value)).flat_map(Expr::columns);
            !open_members(&plan, &keys.collect(), &shown).is_empty()
        };
        let keeps_order = |window: &PendingWindow| {
            window.depends_on_order_of_peers() && (window.keys.order.is_empty() || leaves_members_open(&window.keys))
        };
        let inherits = windows.iter().any(keeps_order) && Order::of(&plan).shows();
        let chooses_in_order = windows.iter().any(PendingWindow::takes_the_last) && has_an_order(&plan);
        let order =
            if inherits || chooses_in_order { order_for_reader(&mut plan, read, twins, self) } else { Vec::new() };
        let inherited = if inherits { order.clone() } else { Vec::new() };
        self.inherited_keys.extend(inherited.iter().map(|key| key.column));
        let breaks_ties = windows.iter().any(PendingWindow::depends_on_order_of_peers);
        let available = if breaks_ties { self.with_values(&plan, plan.columns()) } else { Vec::new() };
        let mut rows = Computed { builder: self, plan, columns: HashMap::new() };
        // Once a window has told two rows apart, the next may no longer take either for the other.
        let mut told_apart = Vec::new();
        // As in PostgreSQL, the first window is sorted for last, so its order is the one that rows inherit.
        for (place, pending) in windows.iter().enumerate().rev() {
            let partition =
                pending.keys.partition.iter().map(|key| rows.column(&canonical(key.clone()))).unique().collect();
            let mut window = Window { partition, order: rows.sort_keys(&pending.keys.order), ..Window::default() };
            let order = Some(&order[..]).filter(|_| chooses_in_order && pending.takes_the_last());
            let results =
                pending.calls.iter().map(|call| rows.call(call, order, &mut window)).collect::<Result<Vec<_>>>()?;
            if pending.depends_on_order_of_peers() {
                // PostgreSQL sorts once for windows of which one has the other's keys and more.
                let sorting = windows.iter().filter(|other| std::ptr::eq(*other, pending) || !other.sorts_by_itself());
                let alike = sorting.map(|other| &other.keys).filter(|other| pending.keys.is_prefix_of(other));
                let longest =
                    alike.max_by_key(|keys| keys.order.len()).expect("a window's keys are a prefix of themselves");
                let arguments = window.calls.iter().flat_map(|(_, call)| &call.arguments).flat_map(Expr::columns);
                let visible = read_later.iter().copied().filter(|column| available.contains(column)).chain(arguments);
                let visible = visible.chain(told_apart.iter().copied());
                let keys = rows.sort_keys(&longest.order).into_iter().chain(inherited.iter().copied());
                let keys = keys.chain(visible.map(SortKey::ascending)).unique_by(|key| key.column);
                let used = window.sort_keys();
                window.tie_breakers = keys.filter(|key| used.iter().all(|used| used.column != key.column)).collect();
                if windows[..place].iter().any(PendingWindow::depends_on_order_of_peers) {
                    told_apart.extend(rows.places_in(&mut window));
                }
            }
            rows.plan = rows.plan.take().window(window);
            for (call, result) in pending.calls.iter().zip(results) {
                rows.plan = rows.plan.take().extend(call.stand_in, result);
            }
        }
        Ok(rows.plan)
    }

    /// The plan with a further column: what this function of no arguments counts for each row.
    pub fn ranked(
        &mut self,
        plan: Plan,
        function: WindowFunction,
        keys: &WindowKeys,
        read_later: &[Column],
    ) -> Result<(Plan, Column)> {
        let mut windows = Windows::default();
        let rank = windows.add(self, keys, WindowCall::new(function, Vec::new(), Type::Int8), None);
        Ok((self.windows_over(plan, Twins::Together, windows, read_later)?, rank))
    }
}

impl PendingWindow {
    /// Whether it has no keys to sort by, and so shows the last of equal values in the order in which its rows come.
    fn takes_the_last(&self) -> bool {
        self.keys.partition.is_empty()
            && self.keys.order.is_empty()
            && self.calls.iter().any(|it| extreme_of(&it.call).is_some())
    }

    /// Whether its calls are aggregates, for each of which PostgreSQL sorts a copy of the values.
    fn sorts_by_itself(&self) -> bool {
        self.calls.iter().all(|it| matches!(it.call.function, WindowFunction::OrderedSet(_)))
    }

    fn depends_on_order_of_peers(&self) -> bool {
        self.calls.iter().any(|pending| pending.call.depends_on_order_of_peers())
    }
}

/// The fold of a call that chooses among the equal values of all its peers.
fn extreme_of(call: &WindowCall) -> Option<exact::Fold> {
    let WindowFunction::Fold(fold) = call.function else { return None };
    (chooses(fold, call.ty) && !call.depends_on_order_of_peers()).then_some(fold)
}

impl Computed<'_> {
    /// An outer query's column is computed like any other value: only in expressions is it found and decorrelated.
    fn column(&mut self, value: &Expr) -> Column {
        match value {
            Expr::Column(column) if self.plan.columns().contains(column) => *column,
            _ => *self
                .columns
                .entry(value.clone())
                .or_insert_with(|| self.builder.compute(&mut self.plan, value.clone())),
        }
    }

    fn sort_keys(&mut self, order: &[OrderItem]) -> Vec<SortKey> {
        let key = |&OrderItem { ref value, descending, nulls_first }| SortKey {
            column: self.column(value),
            descending,
            nulls_first,
        };
        order.iter().map(key).collect()
    }

    /// Columns that tell apart the rows which the window does, and sort them as it has taken them. Relaxed SQL can name
    /// that order, as it could not name that of a `lag`'s results. The rows of an ordered set's group need only agree.
    fn places_in(&mut self, window: &mut Window) -> Vec<Column> {
        use WindowFunction::{Ntile, OrderedSet, RowNumber};
        let telling = window.calls.iter().filter(|(_, call)| call.depends_on_order_of_peers());
        if telling.clone().all(|(_, call)| matches!(call.function, RowNumber | Ntile | OrderedSet(_))) {
            return telling.map(|(column, _)| *column).collect();
        }
        self.add(WindowCall::new(RowNumber, Vec::new(), Type::Int8), window).columns().into_iter().collect()
    }

    /// Adds to the window what a call needs, and gives the call's result.
    fn call(
        &mut self,
        PendingCall { call, default, .. }: &PendingCall,
        order: Option<&[SortKey]>,
        window: &mut Window,
    ) -> Result<Expr> {
        use WindowFunction::{Lag, LastValue, Lead, NthValue};
        if let Some((order, fold)) = order.zip(extreme_of(call)) {
            let arguments = vec![self.builder.in_its_place(&call.arguments[0], order, fold == exact::Fold::Min)];
            return self.add(WindowCall { arguments, ty: Type::Text, ..call.clone() }, window).unspelled(call.ty);
        }
        let fetches = matches!(call.function, Lag | Lead | LastValue | NthValue);
        if !fetches || (default.is_none() && !fails_on_rows(&call.arguments[0])) {
            return Ok(self.add(call.clone(), window));
        }
        // PostgreSQL computes the value only for a row that is fetched, and the default only where none is.
        let mut fetch = |value: Expr| {
            let mut call = WindowCall { ty: value.ty(), ..call.clone() };
            call.arguments[0] = value;
            self.add(call, window)
        };
        let mut value = call.arguments[0].clone();
        let fetched = value.columns().into_iter().map(|column| (column, fetch(column.into()))).collect();
        substitute(&mut value, &fetched);
        let mut branches = vec![fetch(true.into()), value];
        if let Some(default) = default {
            branches.extend([not(is_null(call.arguments[1].clone())), default.clone()]);
        }
        branches.push(Expr::null(call.ty));
        Expr::call(Function::Case, branches)
    }

    /// Arguments are computed below the window, where the rest of the plan can reach that work.
    fn add(&mut self, mut call: WindowCall, window: &mut Window) -> Expr {
        for argument in call.arguments.iter_mut().filter(|argument| !argument.columns().is_empty()) {
            *argument = self.column(argument).into();
        }
        if let Some((known, _)) = window.calls.iter().find(|(_, known)| *known == call) {
            return (*known).into();
        }
        let column = self.builder.column(call.ty);
        window.calls.push((column, call));
        column.into()
    }
}
