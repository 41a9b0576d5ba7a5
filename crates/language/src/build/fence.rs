//! Keeping conditions out of a `WITH` query that PostgreSQL would materialise.
//!
//! ```sql
//! WITH clean AS MATERIALIZED (SELECT * FROM t JOIN good USING (id)) SELECT id FROM clean WHERE code::int > 1
//! ```
//!
//! The optimiser would test `code::int` on all of `t`, before the join. A *fence* stops it: `OFFSET 0`, which nothing
//! moves through. That also stops the conditions that would only have saved work, so a fence is put up only where it
//! can prevent an error.
//!
//! A condition that cannot fail may still take a value along that can, such as a quotient in the query's select list. Nearly all arithmetic
//! is such a value, so that fence is put off until the plan has failed without it.

use algebra::{Fresh, Plan};
use exact::{Column, Columns, Expr};

use super::expr::fails_on_rows;

/// What the conditions above an operator read of its columns.
#[derive(Clone, Default)]
struct Tested {
    by_any: Columns,
    by_failing: Columns,
}

/// What becomes of a fence that only the query's own values need.
pub(super) type ForValues = fn(Plan, &mut Fresh) -> Plan;

/// Puts up the fences that are needed. `marks` has the column that is computed at the top of each use of a materialised
/// query.
pub(super) fn put_up(plan: &mut Plan, marks: &Columns, for_values: ForValues, fresh: &mut Fresh) {
    if !marks.is_empty() {
        descend(plan, Tested::default(), marks, &mut |query| for_values(query, fresh));
    }
}

fn descend(plan: &mut Plan, mut tested: Tested, marks: &Columns, for_values: &mut dyn FnMut(Plan) -> Plan) {
    if let Plan::Extend { input, column, .. } = plan
        && marks.contains(column)
    {
        if may_pass_a_join(input, Tested { by_any: tested.by_failing.clone(), ..tested.clone() }) {
            **input = input.take().fenced();
            tested = Tested::default();
        } else if may_pass_a_join(input, tested.clone()) {
            **input = for_values(input.take());
        }
    }
    let tested = tested.below(plan);
    for (input, tested) in plan.inputs_mut().into_iter().zip(tested) {
        descend(input, tested, marks, for_values);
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

/// Whether something that can fail could be moved below a join of the plan, and so meet rows that the join drops.
fn may_pass_a_join(plan: &Plan, tested: Tested) -> bool {
    match plan {
        Plan::Join { .. } => plan.columns().iter().any(|column| tested.by_failing.contains(column)),
        // Its own conditions stand where PostgreSQL has them.
        Plan::Filter { input, .. } => may_pass_a_join(input, tested),
        _ => plan.inputs().into_iter().zip(tested.below(plan)).any(|(input, tested)| may_pass_a_join(input, tested)),
    }
}
