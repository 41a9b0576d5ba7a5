//! Which levels are scanned sooner than their circuits could tell what has changed.
//!
//! A circuit takes several runs of the executor where a scan takes one, and a run's fixed cost is that of some hundred thousand terms in a
//! kernel. So it cannot gain on a short sum. A scan that is taken for short in error may be very long, so only plain shapes get a price.

use algebra::{Estimate, Plan, estimate_rows, join_keys};
use exact::{Expr, Function};

use crate::clustering::counted;
use crate::estimate::Estimates;
use crate::levels::Polynomials;
use crate::registry::{NEAR_UNIQUE, Registry};
use crate::sink::CostContext;
use crate::unique::plain;

/// A short scan has under half the terms of a long one, and under so many steps of a kernel for each term of that.
const STEPS_A_TERM: u64 = 4;
/// In such steps: a division, a value that no kernel computes, a row of a join's index, a group, and a row that is sorted.
const DIVISION_STEPS: f64 = 4.0;
const GENERAL_STEPS: f64 = 128.0;
const INDEXED_STEPS: f64 = 32.0;
const GROUP_STEPS: f64 = 64.0;
const SORTED_STEPS: f64 = 128.0;

impl Polynomials {
    /// Whether no circuit would answer from this level sooner than a scan.
    pub(super) fn is_soon_scanned(&self, level: usize, context: CostContext) -> bool {
        let (own, long) = (&self.levels[level], context.thresholds.shrink(context.long_scan_terms));
        let price = || steps(&own.residual, &Estimates::of(&own.residual, &self.registry), &self.registry);
        self.terms(level) < long / 2 && own.price.get(price).is_some_and(|it| it < long as f64 * STEPS_A_TERM as f64)
    }
}

/// About how many steps of a kernel a scan is worth. None if that cannot be told.
fn steps(plan: &Plan, columns: &Estimates, registry: &Registry) -> Option<f64> {
    let below: f64 = plan.each_input().map(|input| steps(input, columns, registry)).sum::<Option<_>>()?;
    let rows = plan.each_input().chain([plan]).map(|own| estimate_rows(own, &registry.sources)).fold(0.0, f64::max);
    let mut own = match plan {
        Plan::Series { .. } | Plan::Recursion { .. } => return None,
        Plan::Join { left, right, on, .. } => {
            let ((keys, rest), partners) = (join_keys(on, &left.columns()), Estimate::of(right, &registry.sources));
            let values = keys.iter().map(|key| Some(partners.distinct(&plain(&key.right)?.into())));
            let has_one_partner = values.product::<Option<f64>>()? >= partners.rows * NEAR_UNIQUE;
            (has_one_partner && rest.is_empty()).then_some(partners.rows * INDEXED_STEPS)?
        }
        Plan::Aggregate { keys, aggregates, .. } => {
            let groups = columns.combinations(keys.iter().copied().chain(counted(aggregates)));
            rows * aggregates.len() as f64 + groups.min(rows) * GROUP_STEPS
        }
        Plan::Window { .. } | Plan::Sort { .. } => rows * SORTED_STEPS,
        _ => 0.0,
    };
    for expr in plan.exprs() {
        expr.walk(&mut |part| {
            own += match part {
                // It is computed where its columns lie.
                Expr::Call { .. } if !part.call_suits_kernels() => {
                    columns.combinations(part.columns()).min(rows) * GENERAL_STEPS
                }
                Expr::Call { function: Function::Divide, .. } => rows * DIVISION_STEPS,
                Expr::Call { .. } => rows,
                _ => 0.0,
            }
        });
    }
    Some(below + own)
}
