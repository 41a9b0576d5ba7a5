//! Gates in a plan over terms, for a capture that is not rerun with those of [`Plan::gated`].
//!
//! A residual's joins have been reordered, so the rows that ask for a subquery need not be the other side of its own join.
//! They are found further up instead: the largest part of the plan that has no row unless they do, with the subquery and
//! all that depends on it left out. If that is empty, nothing that the subquery gives can reach the answer.

use algebra::{Fresh, JoinKind, Plan, prune};
use exact::{Aggregate, Columns, Expr, Function, Result, Type};

/// The same rows, with a gate in each subquery that can fail.
pub fn gated(mut plan: Plan) -> Result<Plan> {
    let mut fresh = Fresh::after([&plan]);
    let mut paths = vec![];
    find_subqueries(&plan, &mut vec![], &mut paths);
    for path in paths {
        let rows = fresh.column(Type::Int8);
        let counted = asking_rows(&plan, &path).aggregate(vec![], vec![(rows, Aggregate::count_rows())]);
        let is_none = Expr::call(Function::Equal, vec![rows.into(), Expr::integer(0)])?;
        let if_unasked = prune(counted.filter(vec![is_none]).keep(vec![]));
        if if_unasked.may_be_a_gate() {
            let (side, to_join) = path.split_last().expect("a subquery is joined to something");
            let join = to_join.iter().fold(&mut plan, |node, place| node.inputs_mut().remove(*place));
            let is_needed = fails_in_join(join, *side);
            join.inputs_mut()
                .remove(*side)
                .put_gates(is_needed, &Expr::can_fail, &mut || Ok(if_unasked.renumbered(&mut fresh)))?;
        }
    }
    Ok(plan)
}

/// Each by the places of the inputs that lead to it. Inner ones come first, since a gate changes the paths below it.
fn find_subqueries(plan: &Plan, path: &mut Vec<usize>, found: &mut Vec<Vec<usize>>) {
    for (place, input) in plan.inputs().into_iter().enumerate() {
        path.push(place);
        find_subqueries(input, path, found);
        path.pop();
    }
    found.extend((0..2).filter(|side| is_failing_subquery(plan, *side)).map(|side| [&path[..], &[side]].concat()));
}

/// Whether the plan is a join, and that side of it a subquery that can fail.
fn is_failing_subquery(plan: &Plan, side: usize) -> bool {
    let Plan::Join { kind, .. } = plan else { return false };
    let input = plan.inputs()[side];
    let is_subquery = match kind {
        JoinKind::Inner => is_aggregate(input),
        JoinKind::Left => side == 1 && is_aggregate(input),
        _ => side == 1 && kind.is_existence_test(),
    };
    is_subquery && !input.is_due_check() && (input.can_fail() || fails_in_join(plan, side))
}

/// Whether the join's conditions can fail on the rows of that side alone.
fn fails_in_join(join: &Plan, side: usize) -> bool {
    let own: Columns = join.inputs()[side].columns().into_iter().collect();
    let fails_on_own = |part: &Expr| part.call_can_fail() && part.columns().is_subset(&own);
    join.exprs().into_iter().any(|condition| condition.contains(&fails_on_own))
}

fn has_failing_subquery(plan: &Plan) -> bool {
    (0..2).any(|side| is_failing_subquery(plan, side))
}

fn is_aggregate(plan: &Plan) -> bool {
    match plan {
        Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Filter { input, .. } => is_aggregate(input),
        _ => matches!(plan, Plan::Aggregate { .. }),
    }
}

/// At least the rows that ask for the subquery at this path.
fn asking_rows(plan: &Plan, path: &[usize]) -> Plan {
    let mut above = vec![];
    path.iter().fold(plan, |node, place| {
        above.push((node, *place));
        node.inputs()[*place]
    });
    let (join, place) = above.pop().expect("a subquery is joined to something");
    let mut rows = if is_failing_subquery(join, 1 - place) { Plan::unit() } else { join.inputs()[1 - place].clone() };
    for (node, place) in above.into_iter().rev() {
        let mut known: Columns = rows.columns().into_iter().collect();
        // Behind one that is left out, a condition might fail on rows that it would never have seen.
        let decided = |conditions: &[Expr], known: &Columns| {
            let is_known = |condition: &&Expr| condition.columns().is_subset(known);
            let leading = conditions.iter().take_while(is_known).count();
            let later = conditions[leading..].iter().filter(is_known).filter(|condition| !condition.can_fail());
            conditions[..leading].iter().chain(later).cloned().collect()
        };
        rows = match node {
            Plan::Keep { .. } | Plan::Sort { .. } => rows,
            Plan::Extend { column, value, .. } if value.columns().is_subset(&known) => {
                rows.extend(*column, value.clone())
            }
            Plan::Extend { .. } => rows,
            Plan::Filter { conditions, .. } => rows.filter(decided(conditions, &known)),
            Plan::Join { kind, on, .. } if *kind == JoinKind::Inner || (place == 0 && *kind != JoinKind::Full) => {
                let other = node.inputs()[1 - place];
                // That one has no gate yet.
                if is_failing_subquery(node, 1 - place) || other.contains(&has_failing_subquery) {
                    continue;
                }
                known.extend(other.columns());
                let kept: Vec<Expr> = decided(on, &known);
                // Without all its conditions it would be a product, or keep out rows that it should not.
                if kept.len() == on.len() { rows.join(*kind, other.clone(), kept) } else { rows }
            }
            _ => break,
        };
    }
    rows
}
