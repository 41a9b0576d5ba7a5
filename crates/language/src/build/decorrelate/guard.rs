//! Sparing a subquery the outer rows for which a guard never lets it be read.
//!
//! ```sql
//! SELECT CASE WHEN o.quantity <> 0 THEN (SELECT sum(s.fee / o.quantity) FROM s WHERE s.shop = o.shop) END FROM o
//! ```
//!
//! PostgreSQL runs the subquery only in that branch, whereas we join it to all rows first. So whatever in it can fail is
//! kept from the rows that the guards turn away, which get some answer that nobody reads:
//!
//! | If it reads | Then |
//! |---|---|
//! | only the outer row | it is put inside the guards |
//! | both sides | the domain has only rows that pass the guards, and a join tests the guards first |
//! | only the subquery's rows | a *gate* lets those through only if some outer row passes the guards |

use algebra::Plan;
use exact::{Column, Columns, Expr, Function, Result};

use super::{Decorrelator, reads};
use crate::build::expr::{boolean_call, fails_on_rows, is_null, not};

/// Those of the guards that can be tested on `outer`. Parameters from `first_switch` on are switches of `WHY NOT`.
pub(super) fn usable(mut guards: Vec<Expr>, outer: &Plan, first_switch: Option<usize>) -> Vec<Expr> {
    let known = outer.columns();
    let is_switch =
        |part: &Expr| matches!(part, Expr::Parameter(at, _) if first_switch.is_some_and(|first| *at >= first));
    let mut has_gap = false;
    guards.retain(|guard| {
        let read = guard.columns();
        // A switch may differ between the uses of one subquery. Constants are folded, with all that they guard.
        let is_open = guard.contains(&|part| matches!(part, Expr::Parameter(..))) && !guard.contains(&is_switch);
        let is_usable = read.iter().all(|column| known.contains(column)) && (is_open || !read.is_empty());
        // One that can fail needs all those before it.
        let is_kept = is_usable && !(has_gap && guard.can_fail());
        has_gap |= !is_kept;
        is_kept
    });
    guards
}

/// Puts what can fail on the row of a query still further out inside the guards that read only that row. No join to
/// `outer` could test those in time. The subquery must read their columns already, so that it depends on nothing new.
pub fn guard_from_further_out(rows: &mut Plan, outer: &Plan, guards: &[Expr]) {
    let mut further_out = Columns::new();
    rows.walk(&mut |node| further_out.extend(node.exprs().into_iter().flat_map(Expr::columns)));
    rows.walk(&mut |node| node.defines().iter().for_each(|own| _ = further_out.remove(own)));
    outer.columns().iter().for_each(|near| _ = further_out.remove(near));
    for guard in guards.iter().filter(|guard| !guard.can_fail()) {
        let read = guard.columns();
        if read.is_empty() || !read.is_subset(&further_out) {
            continue;
        }
        let mut guarded = |part: &Expr| {
            (part.call_can_fail() && !part.columns().is_disjoint(&read)).then(|| only_if(guard, part.clone()))
        };
        rows.walk_mut(&mut |node| node.exprs_mut().into_iter().for_each(|expr| expr.replace(&mut guarded)));
    }
}

fn only_if(guard: &Expr, value: Expr) -> Expr {
    let ty = value.ty();
    Expr::Call { function: Function::Case, args: vec![guard.clone(), value, Expr::null(ty)], ty }
}

/// Finds conditions that are true wherever the expression reads the column, in the order in which it tests them.
pub fn find_guards(expr: &Expr, column: Column, guards: &mut Vec<Expr>) {
    let Expr::Call { function, args, .. } = expr else { return };
    let reads = |at: &usize| args[*at].contains(&|part| *part == Expr::Column(column));
    let [place] = (0..args.len()).filter(reads).collect::<Vec<_>>()[..] else { return };
    let is_not =
        |value: bool, condition: &Expr| not(boolean_call(Function::Same, vec![condition.clone(), value.into()]));
    for (at, earlier) in args[..place].iter().enumerate() {
        guards.push(match function {
            Function::And => is_not(false, earlier),
            Function::Or => is_not(true, earlier),
            Function::Coalesce => is_null(earlier.clone()),
            Function::Case if at % 2 == 1 => continue,
            Function::Case if at + 1 == place => earlier.clone(),
            Function::Case => is_not(true, earlier),
            _ => break,
        });
    }
    find_guards(&args[place], column, guards);
}

impl Decorrelator<'_> {
    /// The value, but NULL and not computed for an outer row that fails a guard.
    pub fn only_if_guarded(&self, value: Expr) -> Expr {
        self.guards.iter().rfold(value, |value, guard| only_if(guard, value))
    }

    /// The conditions of a join to the rows with the columns `outer`, made so that they cannot fail on one that the
    /// guards turn away. They begin with the guards, by which a second try can tell the rows that ask.
    pub(super) fn guarded(&self, mut on: Vec<Expr>, outer: &[Column]) -> Vec<Expr> {
        if self.guards.is_empty() || on.is_empty() {
            return on;
        }
        // A join's keys are computed for every row, before any of its other conditions is tested.
        let is_outer = |part: &Expr| part.columns().iter().all(|column| outer.contains(column));
        for condition in &mut on {
            condition.replace(&mut |part| {
                (fails_on_rows(part) && is_outer(part)).then(|| self.only_if_guarded(part.clone()))
            });
        }
        on.insert(0, self.only_if_guarded(true.into()));
        on
    }

    /// The subquery's rows, with a gate before all that can fail on them: in their plan, or among `computed` over them.
    pub(super) fn gated(&mut self, left: &Plan, mut rows: Plan, computed: &[&Expr]) -> Result<Plan> {
        if self.guards.is_empty() {
            return Ok(rows);
        }
        let outer = left.columns();
        let fails_alone = |expr: &Expr| {
            expr.contains(&|part| part.call_can_fail() && !part.columns().is_empty() && !reads(part, &outer))
        };
        let is_needed_on_top = computed.iter().any(|expr| fails_alone(expr));
        if !is_needed_on_top && !rows.contains(&|node| node.operator_can_fail(&fails_alone)) {
            return Ok(rows);
        }
        let (summary, is_asked) = self.asked_for(left, Vec::new())?;
        let if_unasked = algebra::prune(summary.filter(vec![is_null(is_asked.into())]).keep(Vec::new()));
        if if_unasked.may_be_a_gate() {
            self.note_computed_twice(&if_unasked);
            rows.put_gates(is_needed_on_top, &fails_alone, &mut || self.builder.copy_plan(&if_unasked))?;
        }
        Ok(rows)
    }
}
