//! `DISTINCT` aggregates with too many values to keep.
//!
//! `count(DISTINCT customer) by month` is a count by month over the groups by month and customer. A scan takes those groups as
//! they lie, and need not hold them. A patch recomputes the changed customers' groups, and adds the difference to the count.

use std::pin::Pin;

use algebra::{Fresh, Plan, without_aliases, without_distinct};
use exact::Result;
use itertools::Itertools;

use super::Evaluator;
use super::graph::Node;

/// The same rows from two ordinary aggregates, if the plan is an aggregate with one `DISTINCT` argument.
fn in_two(plan: &Plan, fresh: &mut Fresh) -> Result<Option<Plan>> {
    let Plan::Aggregate { aggregates, .. } = plan else { return Ok(None) };
    let mut arguments = aggregates.iter().filter(|(_, own)| own.distinct).map(|(_, own)| &own.argument);
    let is_exact = !aggregates.iter().any(|(_, own)| own.depends_on_order());
    if arguments.all_equal() && is_exact { without_distinct(plan, fresh) } else { Ok(None) }
}

/// With each such aggregate as two.
pub(super) fn all_in_two(plan: Plan) -> Result<Plan> {
    let mut fresh = Fresh::after([&plan]);
    plan.rewrite(&mut |plan| Ok(in_two(&plan, &mut fresh)?.unwrap_or(plan)))
}

impl Evaluator<'_> {
    /// Evaluates such an aggregate as two. None if the operator is no such.
    pub(super) async fn in_two(&mut self, operator: &Plan, input: &Node) -> Result<Option<Node>> {
        let Some(both) = in_two(operator, &mut self.fresh)? else { return Ok(None) };
        // The meter knows the argument's own column, and no other name for it.
        self.chain(without_aliases(both), input.clone()).await.map(Some)
    }

    /// Evaluates some operators, of which each reads the next and the last this input.
    fn chain(&mut self, mut plan: Plan, input: Node) -> Pin<Box<dyn Future<Output = Result<Node>> + Send + '_>> {
        Box::pin(async move {
            let Some(below) = plan.inputs_mut().pop().map(Plan::take) else { return Ok(input) };
            let below = self.chain(below, input).await?;
            match plan {
                Plan::Aggregate { .. } => self.keyed(&plan, below, true).await,
                _ => self.row_by_row(&plan, below),
            }
        })
    }
}
