//! The order that a query without `ORDER BY` inherits from what it reads.
//!
//! SQL promises none, but every plan of PostgreSQL's hands rows on in the order in which they come, and people rely on it:
//!
//! ```sql
//! WITH ranked AS (SELECT id FROM t ORDER BY amount DESC) SELECT * FROM ranked LIMIT 2
//! SELECT id, array_agg(addon) FROM invoices, unnest(addons) addon GROUP BY id
//! ```
//!
//! In the first, all rows have an order. In the second the invoices have none, but the rows made from one invoice are a *run*: they come
//! together, and in the order of the array. [`Order::of`] derives both, for every operator.
//!
//! Our plans are bags, whose rows arrive from many shards. So where the order shows, it is spelled out: the columns
//! that decide it are carried up to that place (`expose`, and `rounds` for a recursion), and the rows are sorted there.

mod expose;
mod first_rows;
mod members;
mod rounds;

use algebra::{JoinKind, LAST_ROUND, Plan, SortKey, Source, join_keys};
use exact::{Column, Expr, Function, Type, Value};

pub use self::expose::{IdentityKey, Twins, inherited_order, order_for_reader};
pub use self::first_rows::{limit_branches, limit_runs};
pub use self::members::open_members;
use super::PlanBuilder;
use super::decorrelate::depends;

/// What puts all of a plan's rows in order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    #[default]
    Nothing,
    /// Nobody has asked for the order: it is that of `VALUES`, a series, a window, or the branches of `UNION ALL`.
    List,
    /// An `ORDER BY`, or the rounds of a recursion.
    Sort,
}

/// What is known of the order in which PostgreSQL gives a plan's rows.
#[derive(Clone, Copy, Default)]
pub struct Order {
    pub origin: Origin,
    /// Whether a series or a join makes several rows of one, in an order of their own.
    pub has_runs: bool,
    /// Whether the order has passed a join, which only some of PostgreSQL's methods hand on.
    pub is_through_a_join: bool,
    /// Whether the plan is a join's right side that [keeps its order](nested_loop_side).
    pub is_nested: bool,
    /// Whether there is at most one row.
    is_single: bool,
    /// Whether no two rows are tied.
    is_total: bool,
    /// Whether rows are tied only if they are alike in all columns of a sort or a union.
    ties_only_twins: bool,
}

impl Order {
    pub fn of(plan: &Plan) -> Order {
        let single = Order { is_single: true, is_total: true, ..Order::default() };
        let [listed, sorted] = [Origin::List, Origin::Sort].map(|origin| Order { origin, ..Order::default() });
        match plan {
            Plan::Scan { .. } => Order::default(),
            Plan::Values { rows, .. } if rows.len() > 1 => Order { is_total: true, ..listed },
            Plan::Values { .. } => single,
            Plan::Aggregate { keys, .. } if keys.is_empty() => single,
            Plan::Aggregate { .. } => Order::default(),
            Plan::Sort { input, keys } if keys.is_empty() => Order { is_nested: true, ..Order::of(input) },
            // A step finds the last round numbered.
            Plan::Sort { input, .. } if is_last_round(input) => Order { is_total: true, ..sorted },
            Plan::Sort { input, .. } => Order { ties_only_twins: true, has_runs: Order::of(input).has_runs, ..sorted },
            Plan::Recursion { .. } => sorted,
            Plan::Window { input, window } if !window.sort_keys().is_empty() => {
                Order { has_runs: Order::of(input).has_runs, ..listed }
            }
            Plan::Union { inputs, .. } => {
                Order { ties_only_twins: true, ..if inputs.iter().any(is_sorted) { sorted } else { listed } }
            }
            Plan::Limit { input, count, .. } if takes_one_row(count) => {
                Order { is_single: true, is_total: true, ..Order::of(input) }
            }
            // These rows are copies, as `EXCEPT ALL` makes them.
            Plan::Keep { input, columns }
                if let Plan::Series { input: rows, column, .. } = &**input
                    && !columns.contains(column)
                    && let order = Order::of(rows)
                    && !(order.shows() || order.is_single) =>
            {
                order
            }
            Plan::Filter { input, .. }
            | Plan::Extend { input, .. }
            | Plan::Keep { input, .. }
            | Plan::Window { input, .. }
            | Plan::Limit { input, .. }
            | Plan::Vary { input, .. } => Order::of(input),
            Plan::Series { input, .. } => {
                let rows = Order::of(input);
                // No join can lose an order that is made after it.
                let rows =
                    Order { is_through_a_join: rows.is_through_a_join && (rows.shows() || rows.is_single), ..rows };
                rows.with_runs(Order { is_total: true, ..listed })
            }
            Plan::Join { kind, left, right, .. } => {
                let (outer, inner) = if is_led_by_right(plan) { (right, left) } else { (left, right) };
                let order = match Order::of(outer) {
                    Order { has_runs, .. } if *kind == JoinKind::Full => Order { has_runs, ..Order::default() },
                    order => order,
                };
                let order = Order { is_through_a_join: true, ..order };
                match Order::of(inner) {
                    _ if kind.is_existence_test() => order,
                    inner if inner.is_nested => order.with_runs(inner),
                    inner => Order {
                        is_single: order.is_single && inner.is_single,
                        is_total: order.is_total && inner.is_single,
                        ties_only_twins: order.ties_only_twins && !repeats_rows(plan),
                        ..order
                    },
                }
            }
        }
    }

    /// Whether a limit, a window or an aggregate such as `array_agg` has to take the rows in this order.
    pub fn shows(self) -> bool {
        self.origin != Origin::Nothing || self.has_runs
    }

    /// The order once each row has become a run in the order `within`.
    fn with_runs(self, within: Order) -> Order {
        Order {
            origin: if self.is_single { self.origin.max(within.origin) } else { self.origin },
            has_runs: self.has_runs || within.has_runs || !self.is_single,
            is_single: false,
            is_total: within.is_total,
            ties_only_twins: false,
            ..self
        }
    }
}

/// A `LIMIT` that `WHY NOT` may drop counts as it is written.
fn takes_one_row(count: &Expr) -> bool {
    match count {
        Expr::Call { function: Function::Case, args, .. } if matches!(args[0], Expr::Parameter(_, Type::Bool)) => {
            args[1].literal() == Some(&Value::Null) && args.last().is_some_and(takes_one_row)
        }
        _ => matches!(count.literal(), Some(Value::Int(..=1))),
    }
}

fn is_last_round(plan: &Plan) -> bool {
    matches!(plan, Plan::Scan { source, .. } if *source == LAST_ROUND)
}

/// A join hands on the order of its left side, but in a recursion's step that of the last round.
fn is_led_by_right(plan: &Plan) -> bool {
    matches!(plan, Plan::Join { kind: JoinKind::Inner, left, right, .. }
        if right.contains(&is_last_round) && !left.contains(&is_last_round))
}

/// Whether the join may give a row of its left side several times. The join to a scalar subquery does not.
fn repeats_rows(join: &Plan) -> bool {
    matches!(join, Plan::Join { kind: JoinKind::Inner | JoinKind::Left, right, .. }
        if !matches!(&**right, Plan::Aggregate { aggregates, .. } if !aggregates.is_empty()))
}

/// Whether the plan's rows come in the order of an `ORDER BY`, or of a recursion's rounds.
pub fn is_sorted(plan: &Plan) -> bool {
    Order::of(plan).origin == Origin::Sort
}

/// Whether the plan's rows, or runs of them, come in an order that nobody has asked for.
pub fn is_listed(plan: &Plan) -> bool {
    let order = Order::of(plan);
    order.shows() && order.origin != Origin::Sort
}

/// The right side of a join with these conditions, marked if each left row meets its partners in that side's order.
///
/// That is so where PostgreSQL has only a nested loop: for a lateral side, or one that no equality joins. A side that has runs keeps them in
/// any join, as it would if their series stood after the join. The mark is a sort without keys. It survives decorrelation and copying, and goes when the plan is finished.
pub fn nested_loop_side(left: &Plan, right: Plan, conditions: &[Expr]) -> Plan {
    let order = Order::of(&right);
    if !order.shows() || order.is_single {
        return right;
    }
    let (outer, own) = (left.columns(), right.columns());
    let is_keyed =
        join_keys(conditions, &outer).0.iter().any(|key| own.iter().any(|it| key.right.columns().contains(it)));
    if is_keyed && !order.has_runs && !depends(&right, &outer) {
        right
    } else {
        Plan::Sort { input: Box::new(right), keys: vec![] }
    }
}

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

    /// Takes away the sorts that only tell of an order: those of sorted sources, the marks of [`nested_loop_side`], and those inside a
    /// marked side that no limit and no side check needs. Whatever inherits an order has moved its sort up.
    pub(super) fn drop_unused_orders(&self, plan: &mut Plan, is_nested: bool) {
        match plan {
            Plan::Sort { input, keys }
                if keys.first().is_none_or(|key| is_nested && !self.whole.idle_sorts.contains_key(&key.column))
                    || matches!(&**input, Plan::Scan { source, .. } if self.sorted_sources.contains(source)) =>
            {
                let is_nested = is_nested || keys.is_empty();
                *plan = input.take();
                return self.drop_unused_orders(plan, is_nested);
            }
            Plan::Recursion { recursion, .. } => self.drop_unused_orders(&mut recursion.step, false),
            _ => {}
        }
        let is_nested = is_nested && !matches!(plan, Plan::Limit { .. });
        plan.inputs_mut().into_iter().for_each(|input| self.drop_unused_orders(input, is_nested));
    }
}
