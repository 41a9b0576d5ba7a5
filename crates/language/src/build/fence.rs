//! Keeping conditions out of a `WITH` query that PostgreSQL would materialise.
//!
//! ```sql
//! WITH clean AS MATERIALIZED (SELECT * FROM t JOIN good USING (id)) SELECT id FROM clean WHERE code::int > 1
//! ```
//!
//! The optimiser would test `code::int` on all of `t`, before the join. A *fence* stops it: `OFFSET 0`, which nothing
//! moves through. That also stops the conditions that would only have saved work, so a fence is put up only where it
//! can prevent an error, or where a condition would hide one that PostgreSQL is sure to raise.

use algebra::Plan;
use exact::{Column, Columns, Expr, Function, Type};

use super::expr::{bigint, fails_on_rows};

/// What the conditions above an operator read of its columns.
#[derive(Clone, Default)]
struct Tested {
    by_any: Columns,
    by_failing: Columns,
}

/// Puts up the fences that are needed. `marks` has the column that is computed at the top of each use of a materialised
/// query.
pub(super) fn put_up(plan: &mut Plan, marks: &Columns) {
    if !marks.is_empty() {
        descend(plan, Tested::default(), marks);
    }
}

fn fence(rows: &mut Plan) {
    *rows = Plan::Limit { input: Box::new(rows.take()), offset: bigint(0), count: Expr::null(Type::Int8) };
}

/// Fences a materialised query that can fail, if the plan only filters, sorts and groups its rows. PostgreSQL then reads all of it, unless
/// it finds the conditions false beforehand. It cannot where they compare the query's columns with constants, and at most one is `=`.
pub(super) fn keep_errors_in(mut plan: &mut Plan, marks: &Columns) {
    let mut above: Vec<Expr> = Vec::new();
    loop {
        plan = match plan {
            Plan::Extend { input, column, .. } => {
                if marks.contains(column) {
                    let is_equality = |test: &&Expr| matches!(test, Expr::Call { function: Function::Equal, .. });
                    let columns = input.columns();
                    if !above.is_empty()
                        && above.iter().all(|test| compares_with_a_constant(test, &columns))
                        && above.iter().filter(is_equality).count() <= 1
                        && input.contains(&|node| node.operator_can_fail(&fails_on_rows))
                    {
                        fence(input);
                    }
                    return;
                }
                input
            }
            Plan::Filter { input, conditions } => {
                above.extend(conditions.iter().cloned());
                input
            }
            Plan::Keep { input, .. } | Plan::Sort { input, .. } | Plan::Aggregate { input, .. } => input,
            _ => return,
        };
    }
}

fn compares_with_a_constant(test: &Expr, columns: &[Column]) -> bool {
    let Expr::Call { function, args, .. } = test else { return false };
    let is_own = |side: &Expr| {
        let bare = if let Expr::Call { function: Function::Cast, args, .. } = side { &args[0] } else { side };
        matches!(bare, Expr::Column(column) if columns.contains(column))
    };
    let is_constant = |side: &Expr| side.literal().is_some_and(|value| !value.is_null());
    function.is_comparison() && args.iter().any(is_own) && args.iter().any(is_constant)
}

fn descend(plan: &mut Plan, mut tested: Tested, marks: &Columns) {
    if let Plan::Extend { input, column, .. } = plan
        && marks.contains(column)
        && may_pass_a_join(input, &tested.by_failing)
    {
        fence(input);
        tested = Tested::default();
    }
    let tested = tested.below(plan);
    for (input, tested) in plan.inputs_mut().into_iter().zip(tested) {
        descend(input, tested, marks);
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
fn in_branch(read: &Columns, columns: &[Column], branch: &Plan) -> Columns {
    columns.iter().zip(branch.columns()).filter(|(column, _)| read.contains(column)).map(|(_, own)| own).collect()
}

/// Whether a condition on these columns could be moved below a join of the plan, and so meet rows that the join drops.
fn may_pass_a_join(plan: &Plan, read: &Columns) -> bool {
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
