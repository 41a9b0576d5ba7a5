//! Choosing how to answer a scenario.

use algebra::{Distribution, Fresh, Plan};
use exact::Result;

use crate::classes::Classes;
use crate::levels::Polynomials;
use crate::shelf::terms_in;
use crate::valuation::Valuation;

/// By how much a shard's terms must shrink for a detour through the next level to pay.
const DESCENT_GAIN: u64 = 2;

/// One way to answer a scenario.
#[derive(Clone, Debug)]
pub struct Route {
    /// An ordinary plan over stored terms.
    pub plan: Plan,
    /// The level whose terms it starts from, and the classes that are live there.
    pub level: usize,
    pub live: Classes,
    pub terms: u64,
    /// Whether it corrects a coarser level's answer, reading only the terms that change.
    pub corrects: bool,
    /// Whether an error about data is the scenario's own. If not, [`Polynomials::direct`] has the last word.
    pub is_direct: bool,
}

impl Polynomials {
    /// The smallest level that serves, with its own residual.
    pub fn direct(&self, valuation: &Valuation) -> Result<Route> {
        let level = self.smallest(&valuation.touched());
        Ok(self.route(level, valuation.apply(self.levels[level].residual.clone())?))
    }

    /// The quickest way. Levels of fewer than `long_scan_terms` are simply read; the terms lie in so many `shards`.
    pub fn quickest(&self, valuation: &Valuation, long_scan_terms: u64, shards: u64) -> Result<Route> {
        let touched = valuation.touched();
        let start = self.smallest(&touched);
        if self.terms(start) < long_scan_terms {
            return self.direct(valuation);
        }
        if let Some(plan) = self.corrected(start, valuation)? {
            return Ok(Route { corrects: true, is_direct: false, ..self.route(start, plan) });
        }
        let mut last = start;
        while let Some(next) = self.next_on_spine(last, &touched)
            && self.terms(last) >= long_scan_terms
            && self.terms_a_shard(last, shards) >= DESCENT_GAIN * self.terms_a_shard(next, shards)
        {
            last = next;
        }
        let residual = self.levels[last].residual.clone();
        let mut fresh = Fresh::after([&residual]);
        let plan = valuation.apply(self.shelf.expand(residual, &touched, &mut fresh)?)?;
        Ok(Route { is_direct: last == start, ..self.route(start, plan) })
    }

    fn route(&self, level: usize, plan: Plan) -> Route {
        let live = self.levels[level].live.clone();
        Route { plan, level, live, terms: self.terms(level), corrects: false, is_direct: true }
    }

    /// The level that sums up this one, if it still has work to do and can be recomputed for these classes.
    pub(crate) fn next_on_spine(&self, level: usize, touched: &Classes) -> Option<usize> {
        self.levels.iter().position(|next| {
            next.on_spine && next.finer == Some(level) && !next.live.is_empty() && next.held.is_disjoint(touched)
        })
    }

    /// The terms that one shard has of a level. Of a merged level, it may have every one.
    fn terms_a_shard(&self, level: usize, shards: u64) -> u64 {
        let share = |id| match self.shelf.facts(id) {
            facts if facts.distribution == Distribution::Whole => facts.rows,
            facts => facts.rows / shards,
        };
        terms_in(&self.levels[level].residual).map(share).sum()
    }
}
