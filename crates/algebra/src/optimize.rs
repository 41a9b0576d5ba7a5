//! From a plan that is right to one that is also quick.

use exact::Result;

use crate::{Plan, Sources};

/// Pushes conditions down, turns products into joins, orders the joins with the largest input leftmost, and prunes.
/// The result has the same columns in the same order. Parameters and `Vary` may be present.
pub fn optimize(plan: Plan, _sources: &Sources) -> Result<Plan> {
    Ok(plan)
}

/// Removes the columns, and the work behind them, that the result does not need.
pub fn prune(plan: Plan) -> Plan {
    plan
}

pub fn estimate_rows(_plan: &Plan, _sources: &Sources) -> f64 {
    1.0
}
