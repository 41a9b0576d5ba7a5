//! Making a level, or fetching one that another node has had made.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use algebra::{Source, Statistics};
use cluster::Segment;
use dataflow::{Dataflow, Effort, Input, Key, Output};
use exact::{Code, Error, Result};
use fallback::Fallback;
use futures::FutureExt;
use provenance::{CostContext, Footprint, TermQuery, TermSink, Want};
use tables::{Found, Upkeep, from_cluster};

use super::circuits::prepare;
use super::{CachedLevel, Chore, Levels, Listed, NotWorthMaking, count, forget_sharded, smallest_covering};
use crate::build::output;
use crate::stored::{Capture, terms_among};

/// A level that needs other nodes sends them its merged tables with every scenario, and may have so many bytes of those.
const SENT_BYTES_MAX: usize = 256 << 10;
/// Plans take about so many times their encoded size.
const DECODED_TIMES: usize = 4;
/// A core makes a level from so many terms in about a twentieth of a second.
const TERMS_A_SECOND_OF_LIFE: u64 = 150_000;
/// A level is lasting if its capture's version is likely to stay for so long.
const LASTING_LIFE_S: u64 = 300;
/// By then nobody may want the level any more.
const TURN_AWAITED_FOR: Duration = Duration::from_secs(20);

/// A level to be made.
#[derive(Clone)]
pub(super) struct Order {
    pub dataflow: Dataflow,
    pub found: Found,
    pub manifest: Segment,
    pub key: Key,
    pub live: Footprint,
    pub context: CostContext,
    pub want: Want,
    /// Whether a long pass needs the gate's leave. Without that it is given up, and the next scenario of its shape orders it again.
    pub is_booked: bool,
    /// Whether a booked one is also given up if many are in line.
    pub gives_way: bool,
    /// Whether its scenario has read most of the level at hand. Then the new one is quicker even without circuits, and serves at once.
    pub replaces_a_scan: bool,
}

impl Order {
    /// Whether the level is known not to be worth making, for all that is wanted of it.
    pub fn is_refused(&self) -> bool {
        self.dataflow.node.cache.get::<NotWorthMaking>(&self.key).is_some_and(|refused| refused.0 >= self.want)
    }

    /// How long its capture's version is likely to stay. One that was refreshed by hand may be again, as soon.
    fn life_s(&self) -> u64 {
        let Some(origin) = self.found.entry.origin() else { return u64::MAX };
        match &origin.upkeep {
            Upkeep::Every { period, .. } => origin.age().as_secs().max((period.span() / 1_000_000) as u64),
            _ if origin.refreshed.is_some() => origin.age().as_secs(),
            _ => u64::MAX,
        }
    }

    /// Whether its capture's schedule will replace this version before the level has paid for its making.
    pub fn is_fleeting(&self) -> bool {
        let (Some(origin), Ok(Some(capture))) = (self.found.entry.origin(), Capture::of(&self.found.entry)) else {
            return false;
        };
        let Dataflow { cluster, node, thresholds, .. } = &self.dataflow;
        let terms =
            capture.polynomials.content.terms_serving(&self.live) / (cluster.node_count() * node.cores).max(1) as u64;
        matches!(origin.upkeep, Upkeep::Every { .. })
            && terms > thresholds.shrink(TERMS_A_SECOND_OF_LIFE).saturating_mul(self.life_s())
    }

    pub fn chore(self) -> Chore {
        Chore::new(&self.dataflow.node.clone(), self.key, || async move {
            // A transaction may still be reading an older version.
            let current = self.dataflow.cluster.lookup(&self.found.entry.table.name).await.map_err(from_cluster)?;
            if current.is_none_or(|current| current.id() != self.manifest) {
                return Ok(());
            }
            self.fulfil(Effort::Make).await
        })
    }

    /// Settles it with what the tables' owners have, if they have all. That takes no scan.
    pub async fn try_to_fetch(mut self) {
        self.dataflow.is_awaited = true;
        // Whatever keeps it from being fetched, it is then ordered.
        _ = self.fulfil(Effort::Fetch).await;
    }

    async fn fulfil(&self, effort: Effort) -> Result<()> {
        let Order { dataflow: Dataflow { node, .. }, found, key, .. } = self;
        let began = Instant::now();
        match Fallback::Uncached.unless_needed(self.make_in_turn(effort).await).map(Option::flatten) {
            Ok(Some((level, bytes))) => {
                tracing::debug!(terms = level.listed.terms, bytes, took = ?began.elapsed(), "cached a level");
                node.cache.insert(*key, Arc::new(level), bytes);
                count("made");
            }
            // It has come meanwhile, and so was measured against itself.
            Ok(None) if node.cache.get::<CachedLevel>(key).is_some() => {}
            Ok(None) => {
                tracing::debug!(took = ?began.elapsed(), "a level is not worth making");
                node.cache.insert(*key, Arc::new(NotWorthMaking(self.want)), 0);
                count("not_worth_making");
            }
            Err(error) if error.code == Code::NOT_MADE => return Err(error),
            Err(error) => {
                count("failed");
                // Nobody waits for this error, so only this tells of a bug.
                Fallback::Uncached.count(error.cause());
                if error.code == Code::LOST {
                    forget_sharded(&node.cache, found);
                }
                return Err(error);
            }
        }
        Ok(())
    }

    fn at_hand(&self) -> Result<Levels<'_>> {
        let Order { dataflow, found, manifest, live, .. } = self;
        let capture = Capture::of(&found.entry)?.expect("it is a capture");
        let cached = smallest_covering(&dataflow.node.cache, *manifest, &capture.polynomials.content, live, true);
        Ok(Levels { found, capture, cached, own: None, pending: None })
    }

    async fn make_in_turn(&self, effort: Effort) -> Result<Option<(CachedLevel, usize)>> {
        let (Dataflow { cluster, node, .. }, making) = (&self.dataflow, self.make(effort).boxed());
        if effort == Effort::Fetch || !self.at_hand()?.polynomials().needs_shards(&self.live) {
            return making.await;
        }
        let is_lasting = self.life_s() >= LASTING_LIFE_S;
        let passes = node.cache.long_passes(is_lasting);
        if !self.is_booked {
            let _turn = passes.turn.lock().await;
            return making.await;
        }
        let no_time = || Error::new(Code::NOT_MADE, "the cluster has no time for it");
        let _place = self.gives_way.then(|| passes.line.try_acquire()).transpose().map_err(|_| no_time())?;
        let turns = async { (passes.turn.lock().await, cluster.book_fill(is_lasting).await) };
        match tokio::time::timeout(TURN_AWAITED_FOR, turns).await {
            Ok((_own_turn, Some(turn))) => turn.hold_during(making).await,
            _ => Err(no_time()),
        }
    }

    /// The level and the memory that it holds, unless it is not worth having.
    async fn make(&self, effort: Effort) -> Result<Option<(CachedLevel, usize)>> {
        let Order { dataflow, found, live, context, .. } = self;
        // Whoever had the turn may have made a smaller one.
        let (cache, finer) = (&dataflow.node.cache, self.at_hand()?);
        let capture = finer.capture;
        let mut sink = CacheSink { order: self, finer: &finer, effort, made: BTreeMap::new() };
        let Some(polynomials) =
            finer.polynomials().with_level(live, self.want, &capture.declaration, *context, &mut sink).await?
        else {
            return Ok(None);
        };
        let cached = |id| match sink.input(id) {
            Input::Cached(table) => Some((id, table)),
            _ => None,
        };
        let tables = BTreeMap::from_iter(polynomials.tables_serving(live).filter_map(cached));
        let is_merged = !polynomials.needs_shards(live);
        let sent_bytes: usize = tables.values().map(|table| table.sent_bytes()).sum();
        let bytes = tables.values().map(|table| table.held_bytes()).sum::<usize>()
            + tables::encode(&polynomials).len() * DECODED_TIMES;
        let sends_too_much = !is_merged && dataflow.cluster.node_count() > 1 && sent_bytes > SENT_BYTES_MAX;
        if sends_too_much || bytes > cache.value_bytes_max() {
            return Ok(None);
        }
        if effort == Effort::Make && !self.replaces_a_scan {
            // Without its circuits, it could be slower than the level that it replaces.
            prepare(dataflow, found, &polynomials, &|id| sink.input(id)).await?;
        }
        let listed = Listed {
            capture: found.entry.table.name.clone(),
            allows: live.text(&capture.declaration),
            terms: polynomials.terms_serving(live),
            is_merged,
        };
        let is_sharded = !tables.values().all(|table| table.is_merged());
        let tables = tables.into_iter().map(|(id, table)| (Source::Terms(id), Input::Cached(table))).collect();
        Ok(Some((
            CachedLevel {
                live: live.clone(),
                polynomials,
                tables,
                is_sharded,
                listed,
                uses: 0.into(),
                renewal: super::renewal::Renewal::of(self),
            },
            bytes,
        )))
    }
}

/// Keeps a level's terms as cached tables.
struct CacheSink<'a> {
    order: &'a Order,
    finer: &'a Levels<'a>,
    effort: Effort,
    made: BTreeMap<u32, Input>,
}

impl CacheSink<'_> {
    fn input(&self, id: u32) -> Input {
        self.made.get(&id).cloned().unwrap_or_else(|| self.finer.input(id))
    }
}

impl TermSink for CacheSink<'_> {
    fn has_time(&self) -> bool {
        true
    }

    async fn store(&mut self, query: TermQuery) -> Result<Statistics> {
        let inputs = terms_among(query.plan.sources(), |id| self.input(id));
        let (Order { dataflow, manifest, .. }, output) = (self.order, output(&query));
        let table = match dataflow.cached(*manifest, &output, &inputs, self.effort).await {
            // The rows were not few after all.
            Err(error) if output.replicated && Fallback::Unmerged.follows(&error) => {
                dataflow.cached(*manifest, &Output { replicated: false, ..output }, &inputs, self.effort).await?
            }
            table => table?,
        };
        let statistics = table.statistics().clone();
        self.made.insert(query.id, Input::Cached(table.into()));
        Ok(statistics)
    }
}
