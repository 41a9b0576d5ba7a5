//! The order in which we take the rows of one round of a recursion, where only their values decide it.
//!
//! PostgreSQL gives them as its step makes them. No query can name a row's round, so relaxed SQL sorts the seed and the step themselves.

use algebra::{Plan, SortKey};
use exact::{Column, Expr, Function};
use itertools::Itertools;

/// How the rows of each round of one recursion are to be sorted.
pub(super) struct SortedRounds {
    /// The recursion's first column.
    pub first: Column,
    /// Each key's column is numbered by its place in the recursion. They leave no ties.
    pub keys: Vec<SortKey>,
    /// Whether we break ties by nothing else, such as an expression or a joined column.
    pub is_our_order: bool,
}

/// For each recursion whose rounds have no order of their own, by the keys that follow the round's number in a sort or a window.
pub(super) fn orders_within_rounds(plan: &Plan) -> Vec<SortedRounds> {
    let (mut orders, mut recursions, mut values) = (vec![], vec![], vec![]);
    plan.walk(&mut |node| match node {
        Plan::Sort { keys, .. } => orders.push(keys.clone()),
        Plan::Window { window, .. } => orders.push(window.sort_keys()),
        Plan::Recursion { recursion, .. } if recursion.keys.len() == 1 => recursions.push(recursion),
        Plan::Extend { column, value, .. } => values.push((*column, value)),
        _ => {}
    });
    let sorted_as = |column: &Column| match values.iter().find(|(own, _)| own == column)?.1 {
        Expr::Column(same) => Some(*same),
        Expr::Call { function: Function::Canonical | Function::MakeArray, args, .. }
            if let [Expr::Column(own)] = args[..] =>
        {
            Some(own)
        }
        _ => None,
    };
    let within_rounds = recursions.into_iter().filter_map(|recursion| {
        let (round, written) = (recursion.keys[0].column, recursion.written());
        let place_of = |key: &SortKey| {
            let mut alike = std::iter::successors(Some(key.column), sorted_as);
            let place = alike.find_map(|column| written.iter().position(|own| *own == column))?;
            Some(SortKey { column: Column { id: place as u32, ty: written[place].ty }, ..*key })
        };
        // The last of several is the nearest to the recursion.
        let keys = orders.iter().rfind(|keys| keys.iter().any(|key| key.column == round))?;
        let ties = Vec::from_iter(keys.iter().skip_while(|key| key.column != round).skip(1).map(place_of));
        let others = written.iter().map(|column| place_of(&SortKey::ascending(*column)));
        let keys = ties.iter().copied().chain(others).flatten().filter(|key| key.column.ty.is_comparable());
        let keys = keys.unique_by(|key| key.column).collect();
        Some(SortedRounds { first: *written.first()?, keys, is_our_order: !ties.contains(&None) })
    });
    within_rounds.collect()
}
