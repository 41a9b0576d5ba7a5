//! `DISTINCT` aggregates with too many values to keep.
//!
//! `count(DISTINCT customer) by month` is a count by month over the groups by month and customer. A scan takes those groups as
//! they lie, and need not hold them.

use algebra::{Fresh, Plan, without_distinct};
use exact::Result;
use itertools::Itertools;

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
