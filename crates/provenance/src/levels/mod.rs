//! Levels: the same polynomials, with fewer classes live and so with fewer terms.
//!
//! In the finest level all classes are live, and only it is computed from the tables (`finest`). Most scenarios use one
//! or two classes, so coarser levels are summed up from it: a few with the capture (`committed`), and the others when a
//! scenario wants them (`demand`). They are the materialised views of a lattice, and a scenario reads the smallest that
//! covers its [`Footprint`].

mod committed;
mod demand;
mod finest;
mod likely;

use algebra::{Fresh, Plan};
use exact::Result;
use serde::{Deserialize, Serialize};

pub use self::demand::Want;
pub use self::finest::{Draft, Size, Subject};
use crate::footprint::Footprint;
use crate::memo::Memo;
use crate::refresh::Premise;
use crate::registry::Registry;
use crate::split::{Cut, settled};
use crate::vary::bind_to_baseline;

/// A level with no more terms is read in about the time that any request takes.
const NEGLIGIBLE_TERMS: u64 = 2000;

/// Terms, and the residual that turns them and a scenario into the query's rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Level {
    /// What the residual applies. Its terms are stored with all else at the baseline.
    pub live: Footprint,
    /// What was fixed at the baseline when its terms were defined. Even recomputing them cannot answer for that.
    pub bound: Footprint,
    pub residual: Plan,
    /// The level that this one's terms are computed from.
    pub finer: Option<usize>,
    /// Whether it is in the roll-up chain, in which each level sums up the one before.
    pub in_chain: bool,
    /// What its residual and the definitions of its terms presume.
    #[serde(default)]
    pub premises: Vec<Premise>,
    /// It goes by the statistics of its terms, and only ever decides what an answer costs.
    #[serde(skip)]
    pub terms: Memo<u64>,
    /// Likewise: what a scan of it costs, if that can be told.
    #[serde(skip)]
    pub price: Memo<Option<f64>>,
    /// Of its residual.
    #[serde(skip)]
    pub digest: Memo<[u8; 32]>,
}

/// A query's provenance: its levels, the finest first. The terms themselves are with the [`crate::TermSink`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Polynomials {
    pub(crate) registry: Registry,
    pub(crate) levels: Vec<Level>,
    /// The level that was added on demand, if one was. It is the last.
    #[serde(skip)]
    pub(crate) cached: Option<usize>,
    /// Whether that one may fail where the query does not. See [`crate::bracket`].
    #[serde(skip)]
    pub(crate) is_bracketed: bool,
}

impl Level {
    /// The coarser level in which only this much is `live`. Its term queries are added to the registry.
    fn cut(&self, live: &Footprint, cut: Cut, registry: &mut Registry) -> Result<Level> {
        let fresh = &mut Fresh::after([&self.residual]);
        let (plan, bound) = bind_to_baseline(self.residual.clone(), live, cut.declaration, fresh)?;
        let (residual, premises) = Premise::proved_by(|| cut.split(plan, registry));
        Ok(Level {
            live: live.clone(),
            bound: bound.union(&self.bound),
            residual: residual?,
            finer: None,
            in_chain: false,
            premises,
            terms: Memo::default(),
            price: Memo::default(),
            digest: Memo::default(),
        })
    }

    /// The same, with its joins ordered by what has been counted of its terms.
    fn optimized(self, registry: &Registry) -> Result<Level> {
        let (residual, more) = Premise::proved_by(|| settled(self.residual, registry));
        Ok(Level { residual: residual?, premises: [self.premises, more].concat(), ..self })
    }

    pub fn is_baseline(&self) -> bool {
        self.live.classes.is_empty()
    }
}

impl AsMut<Registry> for Polynomials {
    fn as_mut(&mut self) -> &mut Registry {
        self.levels.iter_mut().for_each(|level| (level.terms, level.price, level.digest) = Default::default());
        &mut self.registry
    }
}

impl Polynomials {
    /// Those of all its levels.
    pub fn premises(&self) -> impl Iterator<Item = &Premise> {
        self.levels.iter().flat_map(|level| &level.premises)
    }

    /// The query of each table of terms, and how many it gave.
    pub fn term_queries(&self) -> impl Iterator<Item = (&Plan, u64)> {
        (0..self.registry.len()).map(|id| (&self.registry.get(id).definition, self.registry.statistics(id).rows))
    }

    /// That of each level, the finest first.
    pub fn residuals(&self) -> impl Iterator<Item = &Plan> {
        self.levels.iter().map(|level| &level.residual)
    }

    /// A level's residual, and its digest, which is worked out only once.
    pub fn open(&self, level: usize, digest_of: impl FnOnce(&Plan) -> [u8; 32]) -> (&Plan, [u8; 32]) {
        let Level { residual, digest, .. } = &self.levels[level];
        (residual, *digest.get(|| digest_of(residual)))
    }

    /// Whether a level was added on demand.
    pub fn has_cached_level(&self) -> bool {
        self.cached.is_some()
    }

    /// The cached level if there is one, or else those that serve some scenario, the smallest first.
    pub fn levels_to_prepare(&self) -> Vec<usize> {
        let serves = |level: &usize| self.smallest_committed(&self.levels[*level].live) == *level;
        let mut levels = self.cached.map_or_else(|| (0..self.levels.len()).filter(serves).collect(), |own| vec![own]);
        levels.sort_by_key(|level| self.terms(*level));
        levels
    }

    /// That of the committed level which serves a scenario.
    pub fn residual_for(&self, valuation: &crate::Valuation) -> &Plan {
        &self.levels[self.smallest_committed(&valuation.footprint())].residual
    }

    /// The level with the fewest terms that covers the footprint; of equals, the coarser.
    pub(crate) fn smallest(&self, footprint: &Footprint) -> usize {
        let needed = footprint.within(&self.levels[0].live.classes);
        let cached = self.cached.filter(|cached| self.levels[*cached].live.covers(&needed));
        cached.unwrap_or_else(|| self.smallest_committed(footprint))
    }

    pub(crate) fn smallest_committed(&self, footprint: &Footprint) -> usize {
        let needed = footprint.within(&self.levels[0].live.classes);
        let serving =
            (0..self.cached.unwrap_or(self.levels.len())).filter(|level| self.levels[*level].live.covers(&needed));
        let cost = |level: &usize| {
            let own = &self.levels[*level];
            (!own.is_baseline(), self.terms(*level), own.live.classes.len())
        };
        serving.min_by_key(cost).unwrap_or(0)
    }

    pub(crate) fn terms(&self, level: usize) -> u64 {
        let Level { terms, residual, .. } = &self.levels[level];
        *terms.get(|| self.registry.terms_read(residual))
    }

    /// What is live in each level, and how many terms it has, the finest first.
    pub fn levels(&self) -> impl Iterator<Item = (&Footprint, u64)> {
        (0..self.levels.len()).map(|level| (&self.levels[level].live, self.terms(level)))
    }

    /// How many tables of terms it has. The sink may forget any others that it was given.
    pub fn tables(&self) -> usize {
        self.registry.len() as usize
    }
}

pub(crate) fn is_aggregate(plan: &Plan) -> bool {
    matches!(plan, Plan::Aggregate { .. })
}
