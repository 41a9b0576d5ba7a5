//! Making a level in the background.
//!
//! The work has an account of its own, so the governor counts and stops it like any statement, and no client's timeout or
//! cancel does. It ends when its [`Attempt`] leaves the cache, so it keeps no version of a capture alive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use algebra::{Source, Statistics};
use cluster::{Segment, StatementId};
use dataflow::{Dataflow, Input, Key, LOST, Output, Priority};
use exact::{Code, Error, Result};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use provenance::{CostContext, Footprint, TermQuery, TermSink};
use scheduler::Account;
use tables::{Found, from_cluster};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use super::{CachedLevel, Levels, Listed, NotWorthMaking, count, forget_sharded, smallest_covering};
use crate::build::output;
use crate::stored::{Capture, terms_among};

/// Lets the answer that showed the want reach its client first.
const HEAD_START: Duration = Duration::from_millis(2);
/// The longest that a scenario waits for a level which it could do without.
const PATIENCE_MAX: Duration = Duration::from_millis(250);
/// Between the starts of two attempts at one level.
const REPEAT_AFTER: Duration = Duration::from_secs(5);
/// For one attempt, with the wait for its turn. It also bounds how many are waiting.
const TIMEOUT: Duration = Duration::from_secs(300);
/// A level that needs other nodes sends them its merged tables with every scenario, and may have so many bytes of those.
const SENT_BYTES_MAX: usize = 256 << 10;
/// Plans take about so many times their encoded size.
const DECODED_TIMES: usize = 4;

/// A level to be made.
pub(super) struct Order {
    pub dataflow: Dataflow,
    pub found: Found,
    pub manifest: Segment,
    pub key: Key,
    pub live: Footprint,
    pub context: CostContext,
}

/// Begins the level when it is dropped, by when its scenario has shown how long it takes without.
pub(super) struct Wanted {
    order: Option<Box<Order>>,
    since: Instant,
    runtime: Handle,
}

impl Wanted {
    pub fn new(order: Order) -> Wanted {
        Wanted { order: Some(Box::new(order)), since: Instant::now(), runtime: Handle::current() }
    }
}

impl Drop for Wanted {
    fn drop(&mut self) {
        if let Some(order) = self.order.take() {
            order.begin(&self.runtime, HEAD_START, self.since.elapsed());
        }
    }
}

/// The latest attempt at a level.
pub(super) struct Attempt {
    began: Instant,
    /// How long a scenario takes without the level, and when the latest such will have ended.
    took: Duration,
    busy_until: Mutex<Instant>,
    ended: CancellationToken,
}

impl Attempt {
    pub fn may_be_repeated(&self) -> bool {
        self.ended.is_cancelled() && self.began.elapsed() >= REPEAT_AFTER
    }

    /// Scenarios that come back to back wait, or they would starve the work that is to make them quick.
    pub async fn wait_a_little(&self) {
        let is_back_to_back = self.busy_until.lock().elapsed() < self.took / 4;
        if is_back_to_back {
            _ = tokio::time::timeout(self.took.min(PATIENCE_MAX), self.ended.cancelled()).await;
        }
        *self.busy_until.lock() = Instant::now() + self.took;
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.ended.cancel();
    }
}

impl Order {
    pub async fn begin_and_wait(self) {
        self.begin(&Handle::current(), Duration::ZERO, Duration::ZERO).cancelled().await;
    }

    /// Begins an attempt unless one is under way, and gives what tells of its end.
    fn begin(self, runtime: &Handle, delay: Duration, took: Duration) -> CancellationToken {
        let cache = &self.dataflow.node.cache;
        if let Some(attempt) = cache.get::<Attempt>(&self.key).filter(|attempt| !attempt.ended.is_cancelled()) {
            return attempt.ended.clone();
        }
        let (began, ended) = (Instant::now(), CancellationToken::new());
        cache.insert(self.key, Arc::new(Attempt { began, took, busy_until: began.into(), ended: ended.clone() }), 0);
        let ends = ended.clone().drop_guard();
        runtime.spawn(ended.clone().run_until_cancelled_owned(async move {
            let _ends = ends;
            tokio::time::sleep(delay).await;
            if !in_background(self.fulfil()).await {
                count("failed");
            }
        }));
        ended
    }

    async fn fulfil(self) -> Result<()> {
        let Order { dataflow: Dataflow { cluster, node, .. }, found, manifest, key, .. } = &self;
        // A transaction may still be reading an older version.
        let current = cluster.lookup(&found.entry.table.name).await.map_err(from_cluster)?;
        if current.is_none_or(|current| current.id() != *manifest) {
            return Ok(());
        }
        let began = Instant::now();
        let would_never_fit = |error: &Error| error.code == Code::OUT_OF_MEMORY && !error.is_crowded_out();
        match self.make().await.or_else(|error| if would_never_fit(&error) { Ok(None) } else { Err(error) }) {
            Ok(Some((level, bytes))) => {
                tracing::debug!(terms = level.listed.terms, bytes, took = ?began.elapsed(), "cached a level");
                node.cache.insert(*key, Arc::new(level), bytes);
                count("made");
            }
            Ok(None) => {
                tracing::debug!(took = ?began.elapsed(), "a level is not worth making");
                node.cache.insert(*key, Arc::new(NotWorthMaking), 0);
                count("not_worth_making");
            }
            Err(error) => {
                tracing::info!(code = error.code.as_str(), "a level could not be made for now");
                if error.code == LOST {
                    forget_sharded(&node.cache, found);
                }
                return Err(error);
            }
        }
        Ok(())
    }

    /// The level and the memory that it holds, unless it is not worth having.
    async fn make(&self) -> Result<Option<(CachedLevel, usize)>> {
        let Order { dataflow, found, manifest, live, context, .. } = self;
        let cache = &dataflow.node.cache;
        let capture = Capture::of(&found.entry)?.expect("it is a capture");
        let at_hand = || {
            let cached = smallest_covering(cache, *manifest, &capture.polynomials.content, live, true);
            Levels { found, capture, cached, own: None, _wanted: None }
        };
        let is_long = at_hand().polynomials().needs_shards(live);
        let _turn = OptionFuture::from(is_long.then(|| cache.long_pass.lock())).await;
        // Whoever had the turn may have made a smaller one.
        let finer = at_hand();
        let mut sink = CacheSink { order: self, finer: &finer, made: BTreeMap::new() };
        let Some(polynomials) = finer.polynomials().with_level(live, &capture.declaration, *context, &mut sink).await?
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
        let listed = Listed {
            capture: found.entry.table.name.clone(),
            allows: live.text(&capture.declaration),
            terms: polynomials.terms_serving(live),
            is_merged,
        };
        let is_sharded = !tables.values().all(|table| table.is_merged());
        let tables = tables.into_iter().map(|(id, table)| (Source::Terms(id), Input::Cached(table))).collect();
        Ok(Some((CachedLevel { live: live.clone(), polynomials, tables, is_sharded, listed, uses: 0.into() }, bytes)))
    }
}

/// Does work that fills the cache, from a task that belongs to no statement. Tells whether it has succeeded.
pub(crate) async fn in_background(work: impl Future<Output = Result<()>> + Send + 'static) -> bool {
    // Outside any statement, this is a new one.
    let account = Account::current();
    let id = StatementId(account.id());
    let work = StatementId::attach(Some(id), tracing::error_span!("level", %id), work);
    matches!(tokio::time::timeout(TIMEOUT, account.spawn(Priority::Scan, work)).await, Ok(Ok(())))
}

/// Keeps a level's terms as cached tables.
struct CacheSink<'a> {
    order: &'a Order,
    finer: &'a Levels<'a>,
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
        let table = match dataflow.cached(*manifest, &output, &inputs).await {
            // The rows were not few after all.
            Err(error) if output.replicated && error.code == Code::OUT_OF_MEMORY => {
                dataflow.cached(*manifest, &Output { replicated: false, ..output }, &inputs).await?
            }
            table => table?,
        };
        let statistics = table.statistics().clone();
        self.made.insert(query.id, Input::Cached(table.into()));
        Ok(statistics)
    }
}
