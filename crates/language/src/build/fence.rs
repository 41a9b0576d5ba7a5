//! Keeping conditions out of a `WITH` query that PostgreSQL would materialise.
//!
//! ```sql
//! WITH clean AS MATERIALIZED (SELECT * FROM t JOIN good USING (id)) SELECT id FROM clean WHERE code::int > 1
//! ```
//!
//! The optimiser would test `code::int` on all of `t`, before the join. A *fence* stops it: `OFFSET 0`, which nothing
//! moves through. That also stops the conditions that would only have saved work, so a fence is put up only where it
//! can make a difference to errors.
//!
//! PostgreSQL also computes the columns of such a query that nobody reads, though only as far as it reads the rows. So
//! where it is sure to read them all, those that can fail are kept.

use std::collections::{BTreeMap, BTreeSet};

use algebra::{Fresh, JoinKind, Plan, prune};
use exact::{Column, Expr, Function, Type};
use itertools::Itertools;

use super::defined_in;
use super::expr::{bigint, boolean_call, fails_on_rows};

/// What the conditions above an operator read of its columns.
#[derive(Clone, Default)]
struct Tested {
    by_any: BTreeSet<Column>,
    by_failing: BTreeSet<Column>,
}

/// Puts up the fences that are needed. `marks` has the column that is computed at the top of each use of a materialised
/// query, and whether `MATERIALIZED` is written. A capture folds no terms through a fence, so it gets none that would
/// only add errors.
pub(super) fn put_up(plan: &mut Plan, marks: &BTreeMap<Column, bool>, is_captured: bool) {
    if marks.is_empty() {
        return;
    }
    if !is_captured {
        keep_unread_errors(plan, marks);
    }
    descend(plan, Tested::default(), &|mark| marks.get(&mark).map(|is_said| *is_said && !is_captured));
}

fn fenced(plan: Plan) -> Plan {
    Plan::Limit { input: Box::new(plan), offset: bigint(0), count: Expr::null(Type::Int8) }
}

/// Has the columns that can fail computed, if the plan reads all rows of a materialised query and not those columns.
fn keep_unread_errors(plan: &mut Plan, marks: &BTreeMap<Column, bool>) {
    let Some((mark, query)) = read_in_full(plan, marks) else { return };
    let needed = BTreeSet::from_iter(defined_in(&prune(plan.clone())));
    let fails_unneeded = |node: &Plan| {
        node.defines().iter().any(|own| !needed.contains(own)) && node.exprs().into_iter().any(fails_on_rows)
    };
    let can_fail = |column: &Column| prune(query.clone().keep(vec![*column])).contains(&fails_unneeded);
    let unread = query.columns().into_iter().filter(|column| !needed.contains(column)).filter(can_fail);
    // Every row passes these tests.
    let tests = Vec::from_iter(unread.map(|column| boolean_call(Function::Same, vec![column.into(), column.into()])));
    plan.walk_mut(&mut |node| match node {
        Plan::Extend { input, column, .. } if *column == mark && !tests.is_empty() => {
            **input = fenced(input.take()).filter(tests.clone());
        }
        _ => {}
    });
}

/// The mark and the plan of a materialised query that PostgreSQL reads to its end, whichever plan it chooses. That is so
/// if no other rows are read, which could be none, and no limit or contradiction can cut the reading short.
fn read_in_full<'p>(plan: &'p Plan, marks: &BTreeMap<Column, bool>) -> Option<(Column, &'p Plan)> {
    let (mut uses, mut tested, mut nodes) = (Vec::new(), Vec::<&Expr>::new(), vec![plan]);
    while let Some(node) = nodes.pop() {
        match node {
            Plan::Extend { input, column, .. } if marks.contains_key(column) => {
                uses.push((*column, &**input));
                continue;
            }
            Plan::Filter { conditions, .. }
            | Plan::Join { kind: JoinKind::Inner | JoinKind::Left, on: conditions, .. } => tested.extend(conditions),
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
    let fixes_a_value = |condition: &Expr| {
        matches!(condition, Expr::Call { function: Function::Equal, args, .. }
            if args.iter().any(|side| side.columns().is_empty()))
    };
    // PostgreSQL takes what the arms of an `OR` have in common out of it, so a conjunction counts at any depth.
    let may_contradict = Expr::all(tested.iter().copied().cloned()).contains(&|part| {
        matches!(part, Expr::Call { function: Function::And, args, .. }
            if args.iter().filter(|arg| arg.contains(&fixes_a_value)).count() > 1
                || args.iter().any(|arg| arg.columns().is_empty()))
    });
    let are_alike = || uses.iter().map(|(_, query)| query.renumbered(&mut Fresh::default())).all_equal();
    (tested.iter().all(tests_rows) && !may_contradict && are_alike()).then(|| uses[0])
}

/// `fence_at` tells of a mark whether the query below it has to raise all of its own errors.
fn descend(plan: &mut Plan, mut tested: Tested, fence_at: &dyn Fn(Column) -> Option<bool>) {
    if let Plan::Extend { input, column, .. } = plan
        && let Some(keeps_errors) = fence_at(*column)
    {
        let is_tested = input.columns().iter().any(|column| tested.by_any.contains(column));
        let computes_fallibly = input.contains(&|node| node.exprs().into_iter().any(fails_on_rows));
        if may_pass_a_join(input, &tested.by_failing) || (keeps_errors && is_tested && computes_fallibly) {
            **input = fenced(input.take());
            tested = Tested::default();
        }
    }
    let tested = tested.below(plan);
    for (input, tested) in plan.inputs_mut().into_iter().zip(tested) {
        descend(input, tested, fence_at);
    }
}

impl Tested {
    /// The same for each of the operator's inputs.
    fn below(mut self, plan: &Plan) -> Vec<Tested> {
        match plan {
            Plan::Filter { conditions, .. } | Plan::Join { on: conditions, .. } => {
                self.by_any.extend(conditions.iter().flat_map(Expr::columns));
                self.by_failing.extend(conditions.iter().filter(|it| fails_on_rows(it)).flat_map(Expr::columns));
            }
            Plan::Extend { column, value, .. } if self.by_any.contains(column) => {
                self.by_any.extend(value.columns());
                if self.by_failing.contains(column) || fails_on_rows(value) {
                    self.by_failing.extend(value.columns());
                }
            }
            Plan::Union { inputs, columns } => {
                let branch = |input: &Plan| Tested {
                    by_any: in_branch(&self.by_any, columns, input),
                    by_failing: in_branch(&self.by_failing, columns, input),
                };
                return inputs.iter().map(branch).collect();
            }
            Plan::Limit { .. } => self = Tested::default(),
            _ => {}
        }
        vec![self; plan.inputs().len()]
    }
}

/// What a branch of a union calls those of its `columns` that are `read`.
fn in_branch(read: &BTreeSet<Column>, columns: &[Column], branch: &Plan) -> BTreeSet<Column> {
    columns.iter().zip(branch.columns()).filter(|(column, _)| read.contains(column)).map(|(_, own)| own).collect()
}

/// Whether a condition on these columns could be moved below a join of the plan, and so meet rows that the join drops.
fn may_pass_a_join(plan: &Plan, read: &BTreeSet<Column>) -> bool {
    match plan {
        Plan::Join { .. } => plan.columns().iter().any(|column| read.contains(column)),
        Plan::Limit { .. } => false,
        Plan::Extend { input, column, value } if read.contains(column) => {
            may_pass_a_join(input, &(read | &value.columns()))
        }
        Plan::Union { inputs, columns } => {
            inputs.iter().any(|input| may_pass_a_join(input, &in_branch(read, columns, input)))
        }
        _ => plan.inputs().into_iter().any(|input| may_pass_a_join(input, read)),
    }
}
