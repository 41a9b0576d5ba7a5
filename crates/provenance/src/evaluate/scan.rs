//! The form of a scan.
//!
//! A level remembers how its terms were summed up from a finer one's. So a scenario that changes most of the finer terms can
//! sum them up in the same way first, and do the rest of the query's work on far fewer.

use algebra::{Distribution, Fresh, Plan, Thresholds, estimate_rows, join_keys};
use exact::Result;

use crate::footprint::Footprint;
use crate::levels::Polynomials;
use crate::registry::terms_in;
use crate::sink::CostContext;
use crate::valuation::Valuation;

/// By how much a shard's terms must shrink for a detour through the next level to pay.
const DESCENT_GAIN: u64 = 2;
/// How many times as many terms the detour may read. It is above 1 because a level with a semi-join reduction reads
/// some terms twice: once for the keys that the semi-join keeps, and once for the join itself.
const DESCENT_READS_MAX: f64 = 1.25;

impl Polynomials {
    /// The polynomial in Horner's form: the residual of a coarser level, over the definitions of its terms.
    pub(super) fn factorised(&self, start: usize, valuation: &Valuation, context: CostContext) -> Result<Option<Plan>> {
        if context.thresholds == Thresholds::FULL && self.is_one_pass(&self.levels[start].residual) {
            return Ok(None);
        }
        let touched = valuation.footprint();
        let terms_expanded =
            |level: usize| self.registry.terms_expanded(&self.levels[level].residual, &touched.classes) as f64;
        let mut last = start;
        while self.terms(last) >= context.long_scan_terms
            && let Some(next) = self.next_in_chain(last, &touched)
            && !self.levels[next].is_baseline()
            && self.terms_per_shard(last, context.partitions)
                >= DESCENT_GAIN * self.terms_per_shard(next, context.partitions)
            && terms_expanded(next) <= terms_expanded(last) * DESCENT_READS_MAX
        {
            last = next;
        }
        if last == start {
            return Ok(None);
        }
        let residual = self.levels[last].residual.clone();
        let mut fresh = Fresh::after([&residual]);
        valuation.apply(self.registry.expand(residual, &touched.classes, &mut fresh)?).map(Some)
    }

    /// Whether the executor makes one kernel of it, which is quicker than any two.
    fn is_one_pass(&self, residual: &Plan) -> bool {
        let rows = |plan: &Plan| estimate_rows(plan, &self.registry.sources);
        let mut passes = 0;
        residual.walk(&mut |operator| {
            passes += match operator {
                Plan::Aggregate { aggregates, .. } => 1 + usize::from(aggregates.iter().any(|(_, own)| own.distinct)),
                Plan::Window { .. } => 1,
                Plan::Join { left, right, on, .. } => {
                    let searches = !join_keys(on, &left.columns()).1.is_empty();
                    usize::from(searches || rows(operator) > DESCENT_READS_MAX * rows(left).max(rows(right)))
                }
                _ => 0,
            }
        });
        passes <= 1
    }

    /// The level that sums up this one, if it can be recomputed for a scenario with this footprint.
    fn next_in_chain(&self, level: usize, touched: &Footprint) -> Option<usize> {
        self.levels
            .iter()
            .position(|next| next.in_chain && next.finer == Some(level) && next.bound.is_disjoint(touched))
    }

    /// The terms that one shard has of a level. Of a replicated level, it may have every one.
    fn terms_per_shard(&self, level: usize, shards: u64) -> u64 {
        let share = |id| match self.registry.statistics(id) {
            statistics if statistics.distribution == Distribution::Replicated => statistics.rows,
            statistics => statistics.rows / shards,
        };
        terms_in(&self.levels[level].residual).map(share).sum()
    }
}
