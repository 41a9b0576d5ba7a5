//! Which columns differ among the rows of one run.
//!
//! ```sql
//! SELECT id, unnest(addons) FROM invoices ORDER BY id
//! ```
//!
//! No key of this sort reads the members of a list, so it leaves them *open*: they stay in the list's order, and are not tied by value.

use algebra::Plan;
use exact::{Column, Columns, Expr, Function, Series, Type, Value};

use super::{Order, Origin};

/// The columns that come from one series, or from one sorted side of a nested loop.
struct Members {
    all: Columns,
    /// Those that grow along the run, so that to sort by one is to keep its order.
    rising: Columns,
}

/// The columns of the runs that a sort by these `keys` leaves open, and whose order would be lost if its ties went by the `shown` columns.
pub fn open_members(plan: &Plan, keys: &Columns, shown: &[Column]) -> Columns {
    let is_open = |members: &Members| {
        let first = shown.iter().find(|column| members.all.contains(column));
        members.all.is_disjoint(keys) && first.is_some_and(|column| !members.rising.contains(column))
    };
    let open = Columns::from_iter(members_in(plan).into_iter().filter(is_open).flat_map(|members| members.all));
    if open.is_empty() || Order::of(plan).shows() { open } else { Columns::new() }
}

fn members_in(plan: &Plan) -> Vec<Members> {
    let mut found = match plan {
        Plan::Scan { .. }
        | Plan::Values { .. }
        | Plan::Aggregate { .. }
        | Plan::Union { .. }
        | Plan::Recursion { .. } => {
            return vec![];
        }
        Plan::Keep { input, .. }
        | Plan::Filter { input, .. }
        | Plan::Sort { input, .. }
        | Plan::Limit { input, .. } => {
            return members_in(input);
        }
        Plan::Extend { input, .. }
        | Plan::Window { input, .. }
        | Plan::Series { input, .. }
        | Plan::Vary { input, .. } => members_in(input),
        Plan::Join { left, .. } => members_in(left),
    };
    // What is computed from members, or looked up by them, differs as they do.
    for members in found.iter_mut().filter(|members| !members.all.is_disjoint(&plan.reads())) {
        let looked_up = if let Plan::Join { right, .. } = plan { right.columns() } else { vec![] };
        members.all.extend(plan.defines().into_iter().chain(looked_up));
        if let Plan::Extend { column, value, .. } = plan
            && keeps_order_of(value).is_some_and(|read| members.rising.contains(&read))
        {
            members.rising.insert(*column);
        }
    }
    match plan {
        Plan::Series { column, series, .. } => found
            .push(Members { all: [*column].into(), rising: rises(series).then_some(*column).into_iter().collect() }),
        Plan::Join { kind, right, .. } if !kind.is_existence_test() => match Order::of(right) {
            Order { is_nested: true, origin: Origin::Sort, has_runs: false, .. } => {
                found.push(Members { all: right.columns().into_iter().collect(), rising: Columns::new() })
            }
            Order { is_nested: true, .. } => found.extend(members_in(right)),
            _ => {}
        },
        _ => {}
    }
    found
}

/// The column that the value is, or is a cast of to a type with the same order.
fn keeps_order_of(value: &Expr) -> Option<Column> {
    match value {
        Expr::Column(column) => Some(*column),
        Expr::Call { function, args, ty } if *function.with_dates().1 == Function::Cast && *ty != Type::Text => {
            keeps_order_of(&args[0])
        }
        _ => None,
    }
}

fn rises(Series { step, .. }: &Series) -> bool {
    let still = Expr::quoted(if step.ty() == Type::Interval { "0 days" } else { "0" }, step.ty());
    let test = still.and_then(|still| Expr::call(Function::Greater, vec![step.clone(), still])?.simplify());
    test.is_ok_and(|test| test.literal() == Some(&Value::Bool(true)))
}
