//! Columns that are equal in every row are stored once.
//!
//! After `facts JOIN accounts ON accounts.id = facts.account`, a class on `facts` may read the one column while the query
//! groups by the other. Stored apart, nothing would tell that they are equal. The terms would be known to lie in shards
//! by the first alone, and a scenario would move all of them to group by the second.

use std::collections::BTreeMap;

use algebra::{JoinKind, Plan};
use exact::{Column, Expr, Function};

use crate::estimate::Estimates;
use crate::registry::Registry;

/// Takes from the plan each column that is a twin of another. Gives those, each with the one that stays: that of the
/// smaller table, beside whose other columns it takes no room.
pub(super) fn remove_twins(plan: &mut Plan, registry: &Registry) -> Vec<(Column, Column)> {
    let leaders = leaders(plan);
    let leader = |column: &Column| *leaders.get(column).unwrap_or(column);
    let estimates = Estimates::of(plan, registry);
    let mut columns = plan.columns();
    let stays = |column: &Column| {
        let twins = columns.iter().filter(|other| leader(other) == leader(column));
        *twins.min_by_key(|twin| estimates.column(**twin).origin).expect("it is its own twin")
    };
    let mut removed = Vec::from_iter(columns.iter().map(|column| (*column, stays(column))).filter(|(a, b)| a != b));
    removed.sort();
    removed.dedup();
    let is_left = |column: &Column| removed.iter().all(|(twin, _)| twin != column);
    columns.retain(is_left);
    if let Plan::Aggregate { keys, .. } = plan {
        keys.retain(is_left);
    }
    *plan = plan.take().keep(columns);
    removed
}

/// For each column that has twins, one that stands for them all.
fn leaders(plan: &Plan) -> BTreeMap<Column, Column> {
    let mut leaders = BTreeMap::new();
    let mut unite = |a: Column, b: Column| {
        let (from, to) = (*leaders.entry(a).or_insert(a), *leaders.entry(b).or_insert(b));
        leaders.values_mut().filter(|leader| **leader == from).for_each(|leader| *leader = to);
    };
    plan.walk(&mut |node| twins_by(node).into_iter().for_each(|(a, b)| unite(a, b)));
    leaders
}

/// The pairs of columns that this operator makes the same in all its rows.
fn twins_by(operator: &Plan) -> Vec<(Column, Column)> {
    let equated = |condition: &Expr| match condition {
        Expr::Call { function: Function::Equal, args, .. } => match args[..] {
            // Equal numbers may show other places.
            [Expr::Column(a), Expr::Column(b)] if a.ty == b.ty && !a.ty.has_synonyms() => Some((a, b)),
            _ => None,
        },
        _ => None,
    };
    match operator {
        Plan::Extend { column, value: Expr::Column(original), .. } => vec![(*column, *original)],
        Plan::Join { kind: JoinKind::Inner, on, .. } => on.iter().filter_map(equated).collect(),
        _ => vec![],
    }
}
