//! Levels as a cache.
//!
//! A capture commits only the levels that cost little. Any other is made when a scenario shows that it is wanted: for that
//! scenario's footprint, from the smallest level at hand that covers it.
//!
//! ```text
//! first of its shape    reads the level at hand; once it has its answer, the new level is booked, and made as bulk work
//! while that is made    reads the level at hand too
//! later ones            read the new level, or know at once that it was not worth making
//! first on another node  fetches it from its owners
//! refused or stopped     orders nothing
//! ```
//!
//! A level is known by its capture's manifest and its footprint. That names lines of the manifest's own `ALLOW`, and so
//! their scopes and domains, and no value of any scenario. Its terms are [cached tables](dataflow::CachedTable).

mod ahead;
mod chore;
mod circuits;
mod making;
mod renewal;
mod survey;
mod unread;

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use algebra::Source;
use cluster::Segment;
use dataflow::{Cache, Input, Inputs, Key};
use futures::FutureExt;
use provenance::{Footprint, Polynomials, Valuation, Want};
use statement::{Call, LevelCache};
use tables::Found;

pub(crate) use self::ahead::make_ahead;
pub(crate) use self::chore::{Attempt, Chore, Wanted, in_background};
pub use self::circuits::build_own_circuits;
pub(crate) use self::circuits::{Circuits, Progress, build_later};
use self::making::Order;
pub use self::survey::{Listed, Usage, serve, survey};
use crate::cost_context;
use crate::stored::{Capture, terms_among};

/// A level that this node has at hand.
struct CachedLevel {
    live: Footprint,
    /// The capture's, with this level.
    polynomials: Polynomials,
    /// Those of its tables that are not the capture's own.
    tables: Inputs,
    /// Whether some of those stay beside their shards, where they can be lost.
    is_sharded: bool,
    listed: Listed,
    uses: AtomicU64,
    renewal: renewal::Renewal,
}

impl Drop for CachedLevel {
    fn drop(&mut self) {
        if *self.uses.get_mut() > 0 {
            self.renewal.begin();
        }
    }
}

/// Kept in place of a level.
struct NotWorthMaking(Want);

/// The levels from which one scenario is answered.
pub(crate) struct Levels<'a> {
    found: &'a Found,
    capture: &'a Capture,
    cached: Option<Arc<CachedLevel>>,
    own: Option<Own>,
    /// For its own, if it lacks that.
    pending: Option<Box<Order>>,
}

/// Why a scenario does not read a level for just its footprint.
#[derive(Clone, Copy)]
enum Own {
    NotYet,
    Fleeting,
    NotWorthMaking,
    Needless,
}

/// What the cache has done for a scenario, as `EXPLAIN` tells it.
#[derive(Clone, Copy)]
pub(crate) struct Standing {
    is_cached: bool,
    own: Option<Own>,
}

/// The best levels at hand. With `may_be_sharded`, a plan over them can fail with [`dataflow::LOST`]: the caller then
/// calls [`forget_sharded`], and asks again without.
pub(crate) async fn for_scenario<'a>(
    call: &Call,
    found: &'a Found,
    capture: &'a Capture,
    valuation: &Valuation<'_>,
    may_be_sharded: bool,
) -> Levels<'a> {
    let mut levels = Levels { found, capture, cached: None, own: None, pending: None };
    let (committed, context, mode) = (&capture.polynomials.content, cost_context(call), call.settings.level_cache());
    let needed = committed.needed_by(valuation, context);
    let Some(snapshot) = &found.snapshot else { return levels };
    if mode == LevelCache::Off || !committed.might_gain(&needed, context) || capture.may_mix_editions(committed) {
        return levels;
    }
    let (cache, manifest) = (&call.dataflow.node.cache, snapshot.id());
    let key = key_of(manifest, &needed, context);
    let is_refused = || cache.get::<NotWorthMaking>(&key).is_some();
    let mut lack = Own::NotYet;
    let mut own = cache.get::<CachedLevel>(&key);
    if own.is_none() {
        let order = Order {
            dataflow: call.dataflow.detached(),
            found: found.clone(),
            manifest,
            key,
            live: needed.clone(),
            context,
            want: Want::default(),
            is_booked: mode != LevelCache::Wait,
            gives_way: true,
            replaces_a_scan: false,
        };
        let may_be_elsewhere = call.dataflow.cluster.node_count() > 1 && committed.needs_shards(&needed);
        match (mode, cache.get::<Attempt>(&key)) {
            (LevelCache::Wait, _) if !order.is_refused() => order.chore().begin().cancelled().await,
            _ if order.is_fleeting() => lack = Own::Fleeting,
            (_, Some(attempt)) if !attempt.may_be_repeated() => {}
            _ => {
                if may_be_elsewhere && !is_refused() {
                    order.clone().try_to_fetch().boxed().await;
                }
                let is_missing = cache.get::<CachedLevel>(&key).is_none();
                levels.pending = is_missing.then(|| Box::new(order));
            }
        }
        own = cache.get(&key);
    }
    let own = own.filter(|level| may_be_sharded || !level.is_sharded);
    levels.own = own.is_none().then(|| if is_refused() { Own::NotWorthMaking } else { lack });
    levels.cached = own.or_else(|| smallest_covering(cache, manifest, committed, &needed, may_be_sharded));
    if let Some(level) = &levels.cached {
        level.uses.fetch_add(1, Relaxed);
        metrics::counter!("whatif_cached_level_reads_total").increment(1);
    }
    levels
}

/// A cached level that covers the footprint, if one is better than all that are `committed`. A merged level is better than
/// any that needs the shards.
fn smallest_covering(
    cache: &Cache,
    manifest: Segment,
    committed: &Polynomials,
    needed: &Footprint,
    may_be_sharded: bool,
) -> Option<Arc<CachedLevel>> {
    let cost = |polynomials: &Polynomials| (polynomials.needs_shards(needed), polynomials.terms_serving(needed));
    let mut covering = cache.all_of::<CachedLevel>(manifest);
    covering.retain(|(_, level)| level.live.covers(needed) && (may_be_sharded || !level.is_sharded));
    let (key, level) = covering.into_iter().min_by_key(|(_, level)| cost(&level.polynomials))?;
    (cost(&level.polynomials) < cost(committed)).then(|| cache.get(&key)).flatten()
}

/// Some node has lost its piece of one of the capture's levels. Those that are wanted again are found again, and only the
/// missing pieces are made.
pub(crate) fn forget_sharded(cache: &Cache, found: &Found) {
    let Some(manifest) = found.snapshot.as_ref().map(|snapshot| snapshot.id()) else { return };
    for (key, _) in cache.all_of::<CachedLevel>(manifest).into_iter().filter(|(_, level)| level.is_sharded) {
        cache.remove::<CachedLevel>(&key);
        count("lost");
        // They may have been measured against this one.
        cache.all_of::<NotWorthMaking>(manifest).iter().for_each(|(key, _)| cache.remove::<NotWorthMaking>(key));
    }
}

/// One session's settings must not decide what is worth making for another.
fn key_of(manifest: Segment, live: &Footprint, context: provenance::CostContext) -> Key {
    Key::new(manifest, &(live.identity(), context.merge_limit_terms, context.thresholds))
}

fn count(outcome: &'static str) {
    metrics::counter!("whatif_cached_levels_total", "outcome" => outcome).increment(1);
}

impl Levels<'_> {
    pub fn polynomials(&self) -> &Polynomials {
        self.cached.as_ref().map_or(&self.capture.polynomials.content, |level| &level.polynomials)
    }

    /// The inputs for those of the sources that are tables of terms.
    pub fn inputs(&self, sources: impl IntoIterator<Item = Source>) -> Inputs {
        terms_among(sources, |id| self.input(id))
    }

    pub fn input(&self, id: u32) -> Input {
        let cached = self.cached.as_ref().and_then(|level| level.tables.get(&Source::Terms(id)));
        cached.cloned().unwrap_or_else(|| self.capture.polynomials.input(self.found, id))
    }

    /// The making of the scenario's own level, if it lacks that. `want` is what that could do for it.
    pub fn wanted(&mut self, want: Want) -> Option<Wanted> {
        let order = Order { want, ..*self.pending.take()? };
        (!order.is_refused()).then(|| order.chore().wanted())
    }

    /// The same once it has read a level of so many `terms`, perhaps by `circuits`.
    pub fn wanted_after(&mut self, terms: u64, circuits: Option<&Circuits>) -> Option<Wanted> {
        let order = self.pending.as_mut()?;
        let want = circuits.and_then(|it| it.want(terms, order.context)).unwrap_or_default();
        let stages = circuits.and_then(|it| it.stages.as_deref().ok());
        let read = stages.map_or(terms, |stages| stages.iter().map(|stage| stage.tally().rows_read()).sum());
        order.replaces_a_scan = read * 2 > terms;
        self.wanted(want)
    }

    pub fn standing(&self) -> Standing {
        Standing { is_cached: self.cached.is_some(), own: self.own }
    }
}

impl Standing {
    /// Of a question that has not looked in the cache, since it names the few keys that it reads.
    pub const NARROW: Standing = Standing { is_cached: false, own: Some(Own::Needless) };
}

impl fmt::Display for Standing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.is_cached { "A cached level covers it" } else { "A committed level covers it" })?;
        f.write_str(match self.own {
            None => "",
            Some(Own::Needless) => "; only the keys that are asked for are read",
            Some(Own::NotYet) => "; one for just this shape is not cached yet",
            Some(Own::Fleeting) => "; one for just this shape would not pay before the next refresh",
            Some(Own::NotWorthMaking) => "; one for just this shape is not worth making",
        })
    }
}
