//! The order that a query without `ORDER BY` inherits from what it reads.
//!
//! SQL promises none, but every plan of PostgreSQL's hands rows on in the order in which they come, and people rely on it:
//!
//! ```sql
//! WITH ranked AS (SELECT id FROM t ORDER BY amount DESC) SELECT * FROM ranked LIMIT 2
//! ```
//!
//! Our plans are bags, whose rows arrive from many shards. So where the order shows, it is spelled out: the columns
//! that decide it are carried up to that place, and the rows are sorted there.

use algebra::{JoinKind, Plan, Recursion, SortKey, Source, Window};
use exact::{Column, Expr, Function, Type, WindowCall, WindowFunction};

use super::PlanBuilder;
use super::expr::{bigint, boolean_call, canonical};

impl PlanBuilder {
    /// A scan of these columns. If the source has an `order`, the scan is a sorted subquery, as a view would be.
    pub fn scan(&mut self, source: Source, columns: Vec<Column>, order: &[SortKey]) -> Plan {
        let keys: Vec<_> = order.iter().map(|key| SortKey { column: self.column(key.column.ty), ..*key }).collect();
        let scanned = columns.iter().copied().chain(keys.iter().map(|key| key.column)).enumerate().collect();
        if keys.is_empty() {
            return Plan::Scan { source, columns: scanned };
        }
        self.sorted_sources.insert(source.clone());
        Plan::Sort { input: Box::new(Plan::Scan { source, columns: scanned }), keys }.keep(columns)
    }

    /// Takes away those sorts of sorted sources that are still there. Whatever inherits an order has moved its sort up.
    pub(super) fn without_unused_orders(&self, mut plan: Plan) -> Plan {
        plan.walk_mut(&mut |node| {
            if let Plan::Sort { input, .. } = node
                && matches!(&**input, Plan::Scan { source, .. } if self.sorted_sources.contains(source))
            {
                *node = input.take();
            }
        });
        plan
    }
}

/// The input whose order the operator hands on. A join does as a nested loop would.
fn ordering_input(plan: &Plan) -> Option<&Plan> {
    match plan {
        Plan::Aggregate { .. } | Plan::Join { kind: JoinKind::Full, .. } => None,
        Plan::Sort { .. } | Plan::Union { .. } | Plan::Recursion { .. } => None,
        Plan::Window { window, .. } if !window.sort_keys().is_empty() => None,
        Plan::Series { input, .. } if *source_of_order(input) == Plan::unit() => None,
        _ => plan.inputs().first().copied(),
    }
}

/// The operator that decides the order of the plan's rows.
fn source_of_order(plan: &Plan) -> &Plan {
    ordering_input(plan).map_or(plan, source_of_order)
}

/// Whether the plan's rows come in the order of an `ORDER BY`, or of a recursion's rounds.
pub fn is_sorted(plan: &Plan) -> bool {
    match source_of_order(plan) {
        Plan::Union { inputs, .. } => inputs.iter().any(is_sorted),
        source => matches!(source, Plan::Sort { .. } | Plan::Recursion { .. }),
    }
}

/// Whether the plan's rows come in an order that nobody has asked for: that of `VALUES`, a series, a window, or the
/// branches of `UNION ALL`.
pub fn is_listed(plan: &Plan) -> bool {
    match source_of_order(plan) {
        Plan::Values { rows, .. } => rows.len() > 1,
        source => matches!(source, Plan::Union { .. } | Plan::Series { .. } | Plan::Window { .. }),
    }
}

/// Whether the plan's rows have their order through a join, which only some of PostgreSQL's methods hand on.
pub fn is_ordered_through_a_join(plan: &Plan) -> bool {
    ordering_input(plan).is_some_and(|input| matches!(plan, Plan::Join { .. }) || is_ordered_through_a_join(input))
}

/// Lets each branch of a `UNION ALL` that has no order of its own stop after any `count` rows.
pub fn limit_branches(plan: &mut Plan, count: &Expr) {
    match plan {
        Plan::Keep { input, .. } | Plan::Extend { input, .. } => limit_branches(input, count),
        Plan::Union { inputs, .. } => {
            for branch in inputs.iter_mut().filter(|branch| !is_sorted(branch) && !is_listed(branch)) {
                let offset = Expr::null(Type::Int8);
                *branch = Plan::Limit { input: Box::new(branch.take()), offset, count: count.clone() };
            }
        }
        _ => {}
    }
}

/// How a join orders the partners of rows that are alike in all keys of their order.
#[derive(Clone, Copy, PartialEq)]
pub enum Twins {
    /// As those of one row, which costs nothing.
    Together,
    /// Row by row, as a nested loop does. Where relaxed SQL has to number the rows, it can give no other order.
    Apart,
}

/// The keys that put the plan's rows in the order that they inherit. The plan is made to hand on their columns.
pub fn inherited_order(plan: &mut Plan, twins: Twins, builder: &mut PlanBuilder) -> Vec<SortKey> {
    expose_order(plan, false, twins, builder)
}

/// A sort is done again above, so it stays only where a limit depends on it.
fn expose_order(plan: &mut Plan, is_limited: bool, twins: Twins, builder: &mut PlanBuilder) -> Vec<SortKey> {
    match plan {
        Plan::Sort { keys, .. } if is_limited => keys.clone(),
        Plan::Sort { input, keys } => {
            let keys = std::mem::take(keys);
            builder.whole.idle_sorts.retain(|first, _| keys.first().is_none_or(|key| key.column != *first));
            *plan = input.take();
            keys
        }
        Plan::Limit { input, .. } => expose_order(input, true, Twins::Together, builder),
        Plan::Keep { input, columns } => {
            let keys = expose_order(input, is_limited, twins, builder);
            let hidden: Vec<_> = keys.iter().map(|key| key.column).filter(|key| !columns.contains(key)).collect();
            columns.extend(hidden);
            keys
        }
        Plan::Values { columns, rows } if rows.len() > 1 => {
            let row_number = builder.column(Type::Int8);
            columns.push(row_number);
            rows.iter_mut().zip(0..).for_each(|(row, number)| row.push(bigint(number)));
            vec![SortKey::ascending(row_number)]
        }
        Plan::Union { inputs, columns } => order_of_union(inputs, columns, builder),
        Plan::Recursion { inputs, recursion } => order_of_recursion(&mut inputs[0], recursion, builder),
        Plan::Window { window, .. } if !window.sort_keys().is_empty() => window.sort_keys(),
        Plan::Series { input, column, series } => {
            let mut keys = order_of_repeated(input, is_limited, twins, builder);
            if !keys.is_empty() || *source_of_order(input) == Plan::unit() {
                // Which way a series runs may be known only once its parameters are.
                let rises = boolean_call(Function::Less, vec![series.start.clone(), series.stop.clone()]);
                let args = vec![rises, (*column).into(), Expr::null(column.ty)];
                let if_rising = Expr::Call { function: Function::Case, args, ty: column.ty };
                let falling = SortKey { descending: true, ..SortKey::ascending(*column) };
                keys.extend([SortKey::ascending(builder.compute(plan, if_rising)), falling]);
            }
            keys
        }
        _ if ordering_input(plan).is_none() => Vec::new(),
        _ if repeats_rows(plan) => order_of_repeated(plan.inputs_mut().remove(0), is_limited, twins, builder),
        _ => expose_order(plan.inputs_mut().remove(0), is_limited, twins, builder),
    }
}

/// Whether the operator may give a row of its first input several times. The join to a scalar subquery does not.
fn repeats_rows(plan: &Plan) -> bool {
    match plan {
        Plan::Join { kind: JoinKind::Inner | JoinKind::Left, right, .. } => {
            !matches!(&**right, Plan::Aggregate { aggregates, .. } if !aggregates.is_empty())
        }
        _ => matches!(plan, Plan::Series { .. }),
    }
}

/// As [`expose_order`], for rows that are about to be repeated. A last key may number those that the others leave tied.
fn order_of_repeated(rows: &mut Plan, is_limited: bool, twins: Twins, builder: &mut PlanBuilder) -> Vec<SortKey> {
    // These two sort by all their columns in the end, so it cannot be told which twin has which number.
    let has_twins = matches!(source_of_order(rows), Plan::Sort { .. } | Plan::Union { .. })
        && !std::iter::successors(Some(&*rows), |plan| ordering_input(plan)).any(repeats_rows);
    let named = rows.columns();
    let mut keys = expose_order(rows, is_limited, twins, builder);
    if twins == Twins::Apart && has_twins && keys.iter().any(|key| !named.contains(&key.column)) {
        let partition = builder.materialize(rows, keys.iter().map(|key| canonical(key.column.into())).collect());
        let number = builder.column(Type::Int8);
        let calls = vec![(number, WindowCall::new(WindowFunction::RowNumber, Vec::new(), Type::Int8))];
        *rows = rows.take().window(Window { partition, calls, ..Window::default() });
        keys.push(SortKey::ascending(number));
    }
    keys
}

/// By the branch's number, then by each branch's own keys, which are NULL in the others, and lastly by the columns.
fn order_of_union(branches: &mut [Plan], columns: &mut Vec<Column>, builder: &mut PlanBuilder) -> Vec<SortKey> {
    let shown: Vec<_> = branches.iter().map(Plan::columns).collect();
    let orders: Vec<_> = branches.iter_mut().map(|branch| inherited_order(branch, Twins::Together, builder)).collect();
    for (number, (branch, mut own)) in branches.iter_mut().zip(shown).enumerate() {
        let mut values = vec![bigint(number as i64)];
        for (owner, order) in orders.iter().enumerate() {
            let value = |key: &SortKey| if owner == number { key.column.into() } else { Expr::null(key.column.ty) };
            values.extend(order.iter().map(value));
        }
        for value in values {
            let column = builder.column(value.ty());
            *branch = branch.take().extend(column, value);
            own.push(column);
        }
        *branch = branch.take().keep(own);
    }
    let mut keys = vec![SortKey::ascending(builder.column(Type::Int8))];
    keys.extend(orders.iter().flatten().map(|key| SortKey { column: builder.column(key.column.ty), ..*key }));
    let added: Vec<_> = keys.iter().map(|key| key.column).collect();
    keys.extend(columns.iter().filter(|it| !builder.lacking.contains_key(it)).copied().map(SortKey::ascending));
    columns.extend(added);
    keys
}

/// By the round, and then as the rows of the seed that they stem from.
fn order_of_recursion(seed: &mut Plan, recursion: &mut Recursion, builder: &mut PlanBuilder) -> Vec<SortKey> {
    if recursion.keys.is_empty() {
        let is_handed_on = (is_sorted(seed) || is_listed(seed)) && recursion.goes_row_by_row();
        let of_seed = if is_handed_on { inherited_order(seed, Twins::Together, builder) } else { vec![] };
        // The step may change the column that a key is.
        let copy = |key: &SortKey| SortKey { column: builder.compute(seed, key.column.into()), ..*key };
        let copies = Vec::from_iter(of_seed.iter().map(copy));
        recursion.give_order(&copies, &mut builder.fresh);
        for (key, carried) in of_seed.iter().zip(&recursion.keys[1..]) {
            if builder.tie_breakers.contains(&key.column) {
                builder.tie_breakers.insert(carried.column);
            }
        }
    }
    recursion.keys.clone()
}
