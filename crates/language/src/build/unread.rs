//! Raising the errors of a materialised `WITH` query's columns that nobody reads.
//!
//! ```sql
//! WITH w AS MATERIALIZED (SELECT k, 1 / q AS r FROM s) SELECT k FROM w JOIN t USING (k)
//! ```
//!
//! PostgreSQL computes all columns of such a query, though only as far as it reads the rows. Where it is sure to read them
//! all, the columns that can fail are computed behind a fence.
//!
//! It may not begin `w` if `t` has no rows. But once the join has a row, it reads `w` to its end in every plan. So there the
//! columns are computed by a subquery that the join's rows ask for, which the gates of [`Plan::gated`] spare if none does.

use std::collections::BTreeSet;
use std::iter::successors;

use algebra::{Fresh, JoinKind, Plan, may_fix_a_value, prune};
use exact::{Aggregate, Column, Expr, Function, Type, Value};
use itertools::Itertools;

use super::expr::{bigint, boolean_call, fails_on_rows};
use super::fence::fenced;
use super::{PlanBuilder, defined_in};

/// A larger join asks for no such subquery. Each one's gate is a copy of the join and of those before it, and a gate that
/// is too large is left out.
const JOIN_OPERATORS_MAX: usize = 100;
const SUBQUERIES_MAX: usize = 2;

/// The columns that mark the uses of materialised queries.
struct Marks(BTreeSet<Column>);

impl PlanBuilder {
    /// Has the unread columns that can fail computed, wherever PostgreSQL is sure to compute them.
    pub(super) fn keep_unread_errors(&mut self, plan: &mut Plan) {
        if !self.fences.is_empty() {
            let needed = BTreeSet::from_iter(defined_in(&prune(plan.clone())));
            let marks = Marks(self.fences.keys().copied().collect());
            self.keep_errors_within(plan, false, &marks, &needed);
        }
    }

    /// PostgreSQL begins the plan, and reads all its rows unless it `is_limited`.
    fn keep_errors_within(&mut self, plan: &mut Plan, is_limited: bool, marks: &Marks, needed: &BTreeSet<Column>) {
        let is_limited = match &*plan {
            Plan::Limit { count, .. } => match count.literal() {
                Some(Value::Null) => is_limited,
                Some(Value::Int(1..)) => true,
                _ => return,
            },
            Plan::Sort { input, keys } if self.keys_before_limits.contains(&keys[0].column) => {
                is_limited && !marks.has_to_sort(input, keys[0].column)
            }
            Plan::Aggregate { input, keys, .. } => {
                is_limited && !keys.is_empty() && !keys.iter().any(|key| marks.has_to_sort(input, *key))
            }
            Plan::Keep { .. } | Plan::Sort { .. } | Plan::Window { .. } => is_limited,
            Plan::Filter { .. } if plan.tests_only_aggregates() => is_limited,
            Plan::Extend { .. } if marks.query_at(plan).is_none() => is_limited,
            _ if is_limited => return,
            Plan::Union { .. } | Plan::Join { kind: JoinKind::Full, .. } => false,
            _ => {
                return match marks.read_in_full(plan) {
                    Some((mark, _)) => self.compute_at(mark, plan, marks, needed),
                    None => self.compute_if_any_row(plan, marks, needed),
                };
            }
        };
        for input in plan.inputs_mut() {
            self.keep_errors_within(input, is_limited, marks, needed);
        }
    }

    fn compute_at(&mut self, mark: Column, plan: &mut Plan, marks: &Marks, needed: &BTreeSet<Column>) {
        plan.walk_mut(&mut |node| match node {
            Plan::Extend { input, column, .. } if *column == mark => {
                let unread = failing_unread(input, needed);
                self.keep_errors_within(input, false, marks, needed);
                if !unread.is_empty() {
                    **input = computing(input.take(), unread);
                }
            }
            _ => {}
        });
    }

    fn compute_if_any_row(&mut self, plan: &mut Plan, marks: &Marks, needed: &BTreeSet<Column>) {
        let mut operators = 0;
        plan.walk(&mut |_| operators += 1);
        // The gates of other subqueries would make it larger.
        if operators > JOIN_OPERATORS_MAX || plan.has_failing_subquery() || !self.has_copies_to_spare() {
            return;
        }
        let mut queries = Vec::new();
        marks.read_for_any_row(plan, marks.may_rule_out_a_side(plan), &mut queries);
        let mut unread: Vec<Plan> = Vec::new();
        for query in queries {
            let columns = failing_unread(query, needed);
            if columns.is_empty() {
                continue;
            }
            let own = prune(query.clone().keep(columns));
            if !unread.iter().any(|other| shape(other) == shape(&own)) {
                unread.push(own);
            }
        }
        let columns = plan.columns();
        // Each input of a join or a union may get a gate of its own, and the next subquery's gate would copy them all.
        let has_many_gates = unread.first().is_some_and(|first| first.contains(&|node| node.inputs().len() > 1));
        for own in unread.iter().take(if has_many_gates { 1 } else { SUBQUERIES_MAX }) {
            let Ok(copy) = self.copy_plan(own) else { break };
            let (rows, unread) = (self.column(Type::Int8), copy.columns());
            let counted = computing(copy, unread).aggregate(vec![], vec![(rows, Aggregate::count_rows())]);
            let always = boolean_call(Function::GreaterOrEqual, vec![rows.into(), bigint(0)]);
            *plan = plan.take().join(JoinKind::Inner, counted, vec![always]).keep(columns.clone());
        }
    }
}

/// The columns of a query that are not `needed`, and whose computation can fail where that of the others does not.
fn failing_unread(query: &Plan, needed: &BTreeSet<Column>) -> Vec<Column> {
    let fails_unneeded = |node: &Plan| {
        node.defines().iter().any(|own| !needed.contains(own)) && node.exprs().into_iter().any(fails_on_rows)
    };
    let can_fail = |column: &Column| prune(query.clone().keep(vec![*column])).contains(&fails_unneeded);
    query.columns().into_iter().filter(|column| !needed.contains(column)).filter(can_fail).collect()
}

/// The same rows, for all of which these columns are computed.
fn computing(query: Plan, columns: Vec<Column>) -> Plan {
    let always = |column: Column| boolean_call(Function::Same, vec![column.into(), column.into()]);
    fenced(query).filter(columns.into_iter().map(always).collect())
}

fn shape(plan: &Plan) -> Plan {
    plan.renumbered(&mut Fresh::default())
}

/// Whether the column's values come from a table, so that PostgreSQL cannot take it for a constant.
fn varies(plan: &Plan, key: Column) -> bool {
    let mut sources = BTreeSet::from([key]);
    let mut is_found = false;
    plan.walk(&mut |node| match node {
        Plan::Extend { column, value, .. } if sources.contains(column) => sources.extend(value.columns()),
        Plan::Scan { .. } | Plan::Union { .. } => is_found |= node.defines().iter().any(|own| sources.contains(own)),
        _ => {}
    });
    is_found
}

impl Marks {
    /// The materialised query of which this operator is a use.
    fn query_at<'p>(&self, node: &'p Plan) -> Option<&'p Plan> {
        match node {
            Plan::Extend { input, column, .. } if self.0.contains(column) => Some(input),
            _ => None,
        }
    }

    /// As [`Plan::contains`], but it does not look into materialised queries, as PostgreSQL's planner does not.
    fn shows(&self, plan: &Plan, test: &impl Fn(&Plan) -> bool) -> bool {
        self.query_at(plan).is_none() && (test(plan) || plan.inputs().into_iter().any(|input| self.shows(input, test)))
    }

    /// Whether PostgreSQL needs all of the rows before it can give one in the order of this key. A join may take
    /// that order from one side, and stop early in the other.
    fn has_to_sort(&self, rows: &Plan, key: Column) -> bool {
        let may_be_in_order = |node: &Plan| {
            matches!(node, Plan::Sort { .. } | Plan::Aggregate { .. } | Plan::Window { .. } | Plan::Join { .. })
                || node.exprs().into_iter().any(|expr| expr.contains(&may_fix_a_value))
        };
        varies(rows, key) && !self.shows(rows, &may_be_in_order)
    }

    /// Whether PostgreSQL might see that nothing matches in a left join, or look only for the first match.
    fn may_rule_out_a_side(&self, plan: &Plan) -> bool {
        let tells =
            |part: &Expr| may_fix_a_value(part) || matches!(part, Expr::Call { function: Function::IsNull, .. });
        self.shows(plan, &|node| {
            matches!(node, Plan::Filter { .. } | Plan::Join { .. })
                && node.exprs().into_iter().any(|condition| condition.contains(&tells))
        })
    }

    /// Adds the materialised queries that PostgreSQL has read to their ends, if it has read all of the plan and found a row.
    fn read_for_any_row<'p>(&self, plan: &'p Plan, may_rule_out_a_side: bool, queries: &mut Vec<&'p Plan>) {
        if let Some(query) = self.query_at(plan) {
            return queries.extend(successors(Some(query), |outer| Some(self.read_in_full(outer)?.1)));
        }
        let read: Vec<&Plan> = match plan {
            Plan::Keep { .. } | Plan::Extend { .. } | Plan::Filter { .. } | Plan::Sort { .. } => plan.inputs(),
            Plan::Aggregate { input, keys, .. } if !keys.is_empty() => vec![input],
            // A subquery that only some rows ask for is joined as an aggregate.
            Plan::Join { kind: JoinKind::Inner, left, right, .. }
                if !self.shows(right, &|node| matches!(node, Plan::Aggregate { .. })) =>
            {
                vec![left, right]
            }
            Plan::Join { kind: JoinKind::Left, left, right, on } if !may_rule_out_a_side => {
                let own = right.columns();
                let is_plain = !self.shows(right, &|node| !matches!(node, Plan::Keep { .. }))
                    && on.iter().all(|condition| condition.columns().iter().any(|read| own.contains(read)));
                if is_plain { vec![left, right] } else { vec![left] }
            }
            Plan::Join { kind, left, .. } if *kind != JoinKind::Full => vec![left],
            _ => vec![],
        };
        read.into_iter().for_each(|input| self.read_for_any_row(input, may_rule_out_a_side, queries));
    }

    /// The mark and the plan of a materialised query that PostgreSQL reads to its end, whichever plan it chooses. That is so
    /// if no other rows are read, which could be none, and no limit or contradiction can cut the reading short.
    fn read_in_full<'p>(&self, plan: &'p Plan) -> Option<(Column, &'p Plan)> {
        let (mut uses, mut tested, mut nodes) = (Vec::new(), Vec::<&Expr>::new(), vec![plan]);
        while let Some(node) = nodes.pop() {
            match node {
                Plan::Extend { input, column, .. } if self.0.contains(column) => {
                    uses.push((*column, &**input));
                    continue;
                }
                Plan::Filter { conditions, .. }
                | Plan::Join { kind: JoinKind::Inner | JoinKind::Left, on: conditions, .. } => {
                    tested.extend(conditions)
                }
                Plan::Keep { .. }
                | Plan::Extend { .. }
                | Plan::Sort { .. }
                | Plan::Aggregate { .. }
                | Plan::Window { .. } => {}
                _ => return None,
            }
            nodes.extend(node.inputs().into_iter().rev());
        }
        let columns = BTreeSet::from_iter(uses.iter().flat_map(|(_, query)| query.columns()));
        let tests_rows = |condition: &&Expr| !condition.columns().is_empty() && condition.columns().is_subset(&columns);
        // PostgreSQL takes what the arms of an `OR` have in common out of it, so a conjunction counts at any depth.
        let may_contradict = Expr::all(tested.iter().copied().cloned()).contains(&|part| match part {
            Expr::Call { function: Function::And, args, .. } => {
                args.iter().filter(|arg| arg.contains(&may_fix_a_value)).count() > 1
                    || args.iter().any(|arg| arg.columns().is_empty())
            }
            // It also moves a `NOT` or an `= false` inwards, which makes a conjunction of an `OR`.
            Expr::Call { function: Function::Not | Function::Equal | Function::NotEqual, args, .. } => {
                args.iter().any(|arg| arg.contains(&|part| matches!(part, Expr::Call { function: Function::Or, .. })))
            }
            _ => false,
        });
        let are_alike = || uses.iter().map(|(_, query)| shape(query)).all_equal();
        (tested.iter().all(tests_rows) && !may_contradict && are_alike()).then(|| uses[0])
    }
}
