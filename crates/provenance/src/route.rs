//! Choosing how to answer a scenario.

use algebra::{Distribution, Fresh, Plan};
use exact::Result;

use crate::classes::Classes;
use crate::levels::{Polynomials, is_aggregate};
use crate::shelf::terms_in;
use crate::valuation::Valuation;

/// By how much a shard's terms must shrink for a detour through the next level to pay.
const DESCENT_GAIN: u64 = 2;
/// How many times as many terms the detour may read. A level that is confined to some keys computes those twice.
const DESCENT_READS_MAX: f64 = 1.25;

/// How far a route may stray from reading a level with its own residual.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Way {
    /// Only this way's errors are surely the scenario's own. After another's, the next plainer way has to be tried.
    Direct,
    /// Recomputes coarser levels' terms from the finer ones, and goes on from those.
    Factorised,
    /// Corrects a coarser level's answer, reading only the terms that change.
    Corrected,
}

/// What a choice of route depends on, besides the scenario.
#[derive(Clone, Copy, Debug)]
pub struct Terrain {
    /// Levels with fewer terms are simply read.
    pub long_scan_terms: u64,
    pub shards: u64,
}

/// One way to answer a scenario.
#[derive(Clone, Debug)]
pub struct Route {
    /// An ordinary plan over stored terms.
    pub plan: Plan,
    pub way: Way,
    /// The level whose terms it starts from, and the classes that are live there.
    pub level: usize,
    pub live: Classes,
    pub terms: u64,
}

impl Way {
    pub fn plainer(self) -> Option<Way> {
        match self {
            Way::Direct => None,
            Way::Factorised => Some(Way::Direct),
            Way::Corrected => Some(Way::Factorised),
        }
    }
}

impl Polynomials {
    /// The quickest route that goes no further than the `boldest` way.
    pub fn route(&self, valuation: &Valuation, boldest: Way, terrain: Terrain) -> Result<Route> {
        let touched = valuation.touched();
        let level = self.smallest(&touched);
        let route =
            |way, plan| Route { plan, way, level, live: self.levels[level].live.clone(), terms: self.terms(level) };
        let is_long = |level| self.terms(level) >= terrain.long_scan_terms;
        if boldest >= Way::Corrected
            && is_long(level)
            && let Some(plan) = self.corrected(level, valuation)?
        {
            return Ok(route(Way::Corrected, plan));
        }
        let terms_expanded = |level: usize| self.shelf.terms_expanded(&self.levels[level].residual, &touched) as f64;
        let mut last = level;
        while boldest >= Way::Factorised
            && is_long(last)
            && let Some(next) = self.next_on_spine(last, &touched)
            && !self.levels[next].live.is_empty()
            && self.terms_a_shard(last, terrain.shards) >= DESCENT_GAIN * self.terms_a_shard(next, terrain.shards)
            && terms_expanded(next) <= terms_expanded(last) * DESCENT_READS_MAX
        {
            last = next;
        }
        let residual = self.levels[last].residual.clone();
        if last == level {
            return Ok(route(Way::Direct, valuation.apply(residual)?));
        }
        let mut fresh = Fresh::after([&residual]);
        Ok(route(Way::Factorised, valuation.apply(self.shelf.expand(residual, &touched, &mut fresh)?)?))
    }

    /// The level that sums up this one, if it still has work to do and can be recomputed for these classes.
    pub(crate) fn next_on_spine(&self, level: usize, touched: &Classes) -> Option<usize> {
        self.levels.iter().position(|next| {
            let has_work = || !next.live.is_empty() || next.residual.contains(&is_aggregate);
            next.on_spine && next.finer == Some(level) && has_work() && next.held.is_disjoint(touched)
        })
    }

    /// The terms that one shard has of a level. Of a merged level, it may have every one.
    fn terms_a_shard(&self, level: usize, shards: u64) -> u64 {
        let share = |id| match self.shelf.statistics(id) {
            statistics if statistics.distribution == Distribution::Replicated => statistics.rows,
            statistics => statistics.rows / shards,
        };
        terms_in(&self.levels[level].residual).map(share).sum()
    }
}
