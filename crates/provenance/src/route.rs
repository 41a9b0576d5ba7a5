//! The routes from a scenario to its answer.
//!
//! Every scenario can be answered by reading the smallest level in which its classes are live. Where that level is
//! long, another [`Strategy`] may be quicker. One that does not apply says why ([`Declined`]), and the caller chooses.

use std::fmt;

use algebra::{Distribution, Fresh, Plan};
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

/// How a scenario is evaluated, the plainest first.
///
/// Only the errors of `Direct` are surely the scenario's own. The others also compute with values that the query would
/// never see, so an error about data has to be confirmed by `Direct`. They may also give up with `Code::DECLINED`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strategy {
    /// Reads a level with its own residual.
    Direct,
    /// Recomputes coarser levels' terms from the finer ones, and goes on from those.
    Factorised,
    /// Starts from a coarser level's stored results, and reads only the finer terms that change.
    Corrected,
}

/// Why a strategy does not apply to a scenario.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Declined {
    /// The level is short enough to be read as it is.
    FewTerms,
    /// No coarser level is summed up from this one, or none that would save work.
    NoCoarserLevel,
    /// A parameter acts on every term.
    ParameterChanges,
    /// Too many terms change, or an operator spreads the change over too many.
    ManyTermsChange,
}

/// One way to answer a scenario.
#[derive(Clone, Debug)]
pub struct Route {
    /// An ordinary plan over stored terms.
    pub plan: Plan,
    /// The strategy that made the plan.
    pub strategy: Strategy,
    /// The level whose terms it starts from.
    pub level: usize,
    /// What is live in that level.
    pub live: Footprint,
    /// How many terms that level has.
    pub terms: u64,
}

impl Strategy {
    /// In the order in which they are worth trying.
    pub const QUICKEST_FIRST: [Strategy; 3] = [Strategy::Corrected, Strategy::Factorised, Strategy::Direct];
}

impl fmt::Display for Declined {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Declined::FewTerms => "the level has few terms",
            Declined::NoCoarserLevel => "no coarser level would save work",
            Declined::ParameterChanges => "a parameter acts on every term",
            Declined::ManyTermsChange => "too many terms change",
        })
    }
}

impl Polynomials {
    /// The route that reads the smallest level which serves the scenario. There always is one.
    pub fn direct_route(&self, valuation: &Valuation) -> Result<Route> {
        let level = self.smallest(&valuation.footprint());
        Ok(self.starting_at(level, Strategy::Direct, valuation.apply(self.levels[level].residual.clone())?))
    }

    /// The route by this strategy, or the reason why there is none.
    pub fn route(
        &self,
        valuation: &Valuation,
        strategy: Strategy,
        context: CostContext,
    ) -> Result<Result<Route, Declined>> {
        let level = self.smallest(&valuation.footprint());
        let plan = match strategy {
            Strategy::Direct => return self.direct_route(valuation).map(Ok),
            _ if self.terms(level) < context.long_scan_terms => Err(Declined::FewTerms),
            Strategy::Factorised => self.factorised(level, valuation, context)?.map(|plan| (level, plan)),
            Strategy::Corrected => {
                // A long cached level has no index of its own, so it must not keep a correction from being made.
                let is_long_cached = self.cached == Some(level);
                self.corrected(self.terms(if is_long_cached { 0 } else { level }), valuation, context)?
            }
        };
        Ok(plan.map(|(level, plan)| self.starting_at(level, strategy, plan)))
    }

    fn starting_at(&self, level: usize, strategy: Strategy, plan: Plan) -> Route {
        Route { plan, strategy, level, live: self.levels[level].live.clone(), terms: self.terms(level) }
    }

    /// The polynomial in Horner's form: the residual of a coarser level, over the definitions of its terms.
    fn factorised(&self, start: usize, valuation: &Valuation, context: CostContext) -> Result<Result<Plan, Declined>> {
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
            return Ok(Err(Declined::NoCoarserLevel));
        }
        let residual = self.levels[last].residual.clone();
        let mut fresh = Fresh::after([&residual]);
        valuation.apply(self.registry.expand(residual, &touched.classes, &mut fresh)?).map(Ok)
    }

    /// The level that sums up this one, if it can be recomputed for a scenario with this footprint.
    pub(crate) fn next_in_chain(&self, level: usize, touched: &Footprint) -> Option<usize> {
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
