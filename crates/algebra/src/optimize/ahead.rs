//! Testing the conditions of outer queries before a subquery is joined.
//!
//! ```sql
//! SELECT q FROM (SELECT d, (SELECT sum(x / t.d) FROM u) AS q FROM t UNION ALL SELECT 1, 1) s WHERE d > 0
//! ```
//!
//! The optimiser moves `d > 0` to `t` by itself, as PostgreSQL does. But gates and sieves are copies of the rows that ask
//! for a subquery, and are made before that. So the conditions are first repeated where those copies will have them.

use std::collections::HashMap;

use exact::{Column, Expr, Function};

use super::conditions::{conjuncts, on_keys, reads_only, rejects_nulls, substituted};
use crate::gate::may_be_tested_once;
use crate::one_time::length_of_test;
use crate::sieve::reads_floats;
use crate::{JoinKind, Plan};

/// A condition is not followed once it has more nodes than this.
const CONDITION_NODES_MAX: usize = 200;

/// Filters the left side of each join that `is_wanted` by what is demanded of it further up. All of `above` is demanded of
/// the plan's own rows.
pub(crate) fn test_ahead(plan: &mut Plan, mut above: Vec<Expr>, is_wanted: &impl Fn(&Plan) -> bool) {
    if length_of_test(plan).is_some() {
        // It is made whether or not any row passes.
        above.clear();
    } else if may_be_tested_once(plan) {
        above.retain(|condition| !condition.can_fail());
    }
    // The rows that are kept from the first subquery of a select list are kept from all.
    let is_first = is_wanted(plan) && !is_wanted(without_projection(plan.inputs()[0]));
    let after = |own: &[Expr], above: &[Expr]| own.iter().cloned().flat_map(conjuncts).chain(above.to_vec()).collect();
    let mut demands: Vec<Vec<Expr>> = match &*plan {
        Plan::Keep { .. } | Plan::Sort { .. } => vec![above],
        Plan::Filter { conditions, .. } => vec![after(conditions, &above)],
        Plan::Extend { column, value, .. } => vec![with_values(&above, HashMap::from([(*column, value.clone())]))],
        Plan::Series { input, .. } => vec![passing(&above, &input.columns())],
        Plan::Aggregate { input, keys, aggregates, .. } => {
            vec![passing(&Vec::from_iter(above.into_iter().map(|it| on_keys(it, input, keys, aggregates))), keys)]
        }
        Plan::Window { window, .. } => vec![passing(&above, &window.partition)],
        Plan::Union { inputs, columns } => {
            let own = |input: &Plan| columns.iter().copied().zip(input.columns().into_iter().map(Expr::from)).collect();
            inputs.iter().map(|input| with_values(&above, own(input))).collect()
        }
        Plan::Join { kind: JoinKind::Full, .. } => {
            let sides = plan.inputs().into_iter().map(Plan::columns);
            let is_unpadded = |side: &[Column]| above.iter().any(|condition| rejects_nulls(condition, side));
            sides.map(|side| if is_unpadded(&side) { passing(&above, &side) } else { vec![] }).collect()
        }
        Plan::Join { kind, left, right, on } => {
            let (left, right) = (left.columns(), right.columns());
            let is_inner = *kind == JoinKind::Inner || above.iter().any(|condition| rejects_nulls(condition, &right));
            let (all, own): (Vec<_>, Vec<_>) = (after(on, &above), after(on, &[]));
            match is_inner {
                true => vec![passing(&all, &left), passing(&all, &right)],
                false => vec![passing(&above, &left), passing(&own, &right)],
            }
        }
        _ => vec![],
    };
    demands.resize(plan.inputs().len(), vec![]);
    for (place, (input, demands)) in plan.inputs_mut().into_iter().zip(demands).enumerate() {
        let tested = if is_first && place == 0 { demands.clone() } else { vec![] };
        test_ahead(input, demands, is_wanted);
        *input = input.take().filter(tested);
    }
}

fn without_projection(plan: &Plan) -> &Plan {
    match plan {
        Plan::Keep { input, .. } | Plan::Extend { input, .. } => without_projection(input),
        _ => plan,
    }
}

/// The conditions that can be tested on these columns. None that can fail goes ahead of what may be its guard.
fn passing(conditions: &[Expr], columns: &[Column]) -> Vec<Expr> {
    let passes = |it: &Expr| !it.columns().is_empty() && reads_only(it, columns) && !reads_floats(it);
    let is_key = |condition: &Expr| {
        matches!(condition, Expr::Call { function: Function::Equal | Function::Same, args, .. }
            if reads_only(&args[0], columns) != reads_only(&args[1], columns)
                && args.iter().all(|side| !side.columns().is_empty()))
    };
    let leaves_a_guard = conditions.iter().any(|condition| !passes(condition) && !is_key(condition));
    conditions.iter().filter(|it| passes(it) && !(leaves_a_guard && it.can_fail())).cloned().collect()
}

fn with_values(conditions: &[Expr], values: HashMap<Column, Expr>) -> Vec<Expr> {
    let written_out = |condition: &Expr| {
        let (condition, mut nodes) = (substituted(condition.clone(), &values), 0);
        condition.walk(&mut |_| nodes += 1);
        // What is given up on may have been a guard, and so stays as one that passes nowhere.
        if nodes <= CONDITION_NODES_MAX { condition } else { true.into() }
    };
    conditions.iter().map(written_out).collect()
}
