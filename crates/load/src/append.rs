//! Getting rows into tables.
//!
//! Whatever the rows come from, they become a stream of batches that [`Load::absorb`] routes to shards and stages as
//! Parquet segments. No reader knows of those until one commit appends them all, so a load that fails, is cancelled
//! or dies with its node leaves only segments for the cluster to collect. Appends commute: one that finds that another
//! has come between simply adds its segments to the newer manifest.

mod compact;
mod contain;
mod delimited;
mod files;
mod lake;
mod route;
mod segment;
mod shared;
mod stdin;
mod target;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use algebra::Distribution;
use cluster::{Change, Place, Write, WriteId};
use evaluate::Summary;
use exact::{Code, Error, Result, Value};
use futures::{StreamExt, TryStreamExt, stream};
use language::{CopyFrom, Insert};
use serde::{Deserialize, Serialize};

pub(crate) use compact::Compaction;
pub use contain::is_panic_contained;
pub(crate) use delimited::Dialect;
pub use route::shards_of;
pub(crate) use shared::SharedLoad;
pub use stdin::CopyIn;

use self::compact::Compacting;
use self::route::Router;
use self::target::Target;
use crate::call::Call;
use crate::catalog::{Body, Entry, Found, Kind, Scope};
use crate::dataflow::batch_of;
use crate::lanes::{Priority, Queue};
use crate::relation::{Format, Relation};
use crate::staging::{Staging, Written};
use crate::{Batches, Engine, Outcome};

/// Loads that a node coordinates at once, and that wait to.
const MAX_LOADS: usize = 8;
const MAX_WAITING_LOADS: usize = 64;
const MAX_WAITING_PARTS: usize = 4096;
/// Beyond this a load gains little from more cores.
const MAX_CORES: usize = 8;
/// More only makes segments larger than they need be.
const MAX_BUFFER_BYTES: usize = 96 << 20;
const INTERACTIVE_INSERT_ROWS: usize = 10_000;

/// What the loads on one node share.
pub(crate) struct Loads {
    statements: Queue,
    /// The parts of loads that all nodes share.
    parts: Queue,
    buffer_bytes: usize,
    routers: Arc<AtomicUsize>,
    compacting: Compacting,
}

impl Loads {
    pub fn new(cores: usize, buffer_bytes: usize) -> Loads {
        Loads {
            statements: Queue::new("loads", MAX_LOADS, MAX_WAITING_LOADS),
            parts: Queue::new("loads", cores.min(MAX_CORES), MAX_WAITING_PARTS),
            buffer_bytes,
            routers: Arc::default(),
            compacting: Compacting::default(),
        }
    }
}

/// One router's claim on the memory for buffers, which all share equally.
struct Share(Arc<AtomicUsize>);

impl Share {
    fn new(loads: &Loads) -> Share {
        loads.routers.fetch_add(1, Ordering::Relaxed);
        Share(loads.routers.clone())
    }

    fn bytes(&self, loads: &Loads) -> usize {
        (loads.buffer_bytes / self.0.load(Ordering::Relaxed)).min(MAX_BUFFER_BYTES)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Where a statement's rows are to go.
#[derive(Clone, Serialize, Deserialize)]
struct Load {
    write: WriteId,
    /// The table's `created`.
    table: WriteId,
    target: Arc<Target>,
    distribution: Distribution,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Loaded {
    written: Written,
    /// The keys whose rows may be in any shard.
    split: Vec<Value>,
}

impl Loaded {
    fn append(&mut self, other: Loaded) {
        self.written.append(other.written);
        add_missing(&mut self.split, &other.split);
    }
}

fn add_missing(values: &mut Vec<Value>, more: &[Value]) {
    for value in more {
        if !values.contains(value) {
            values.push(value.clone());
        }
    }
}

pub(crate) async fn insert(call: &Call, scope: &Scope, insert: &Insert) -> Result<Outcome> {
    let found = scope.get(Kind::Table, &insert.table)?;
    let rows = call.binder(scope).insert(insert)?;
    let batch = batch_of(&found.entry.relations[0].types, &rows);
    let priority = if batch.rows <= INTERACTIVE_INSERT_ROWS { Priority::Interactive } else { Priority::Bulk };
    let (write, load) = Load::begin(call, found, found.entry.table.positions(&[])?).await?;
    let absorbing = load.clone().absorb(call.engine.clone(), stream::iter([Ok(batch)]).boxed(), None);
    let loaded = call.engine.node.lanes.of(priority).spawn(absorbing).await?;
    Ok(Outcome::Done(format!("INSERT 0 {}", load.commit(call, write, loaded).await?)))
}

pub(crate) async fn copy(call: &Call, scope: &Scope, copy: &CopyFrom) -> Result<Outcome> {
    let found = scope.get(Kind::Table, &copy.table)?;
    let positions = found.entry.table.positions(&copy.columns)?;
    let dialect = Dialect::new(&copy.options);
    let turn = call.engine.node.loads.statements.turn().await?;
    let (write, load) = Load::begin(call, found, positions).await?;
    let Some(path) = &copy.path else {
        let dialect = dialect.ok_or_else(|| {
            Error::unsupported("Parquet from STDIN").with_hint("Load it from an s3:// URL or an allowed folder.")
        })?;
        return Ok(Outcome::CopyIn(Box::new(CopyIn::start(call.clone(), write, load, dialect, turn))));
    };
    let loaded = SharedLoad::plan(&call.engine, load.clone(), path, dialect).await?.spread(&call.engine).await?;
    Ok(Outcome::Done(format!("COPY {}", load.commit(call, write, loaded).await?)))
}

impl Load {
    async fn begin(call: &Call, found: &Found, positions: Vec<usize>) -> Result<(Write, Load)> {
        let Entry { table, relations, body: Body::Table { created, .. }, .. } = &*found.entry else {
            unreachable!("the scope was asked for a table")
        };
        let write = call.begin(Kind::Table, &table.name).await?;
        let target = Arc::new(Target { table: table.clone(), positions });
        let load =
            Load { write: write.id(), table: *created, target, distribution: relations[0].facts.distribution.clone() };
        Ok((write, load))
    }

    /// Routes and stages rows, to be run on a lane. `part` tells which of how many parts of a shared load they are.
    async fn absorb(self, engine: Engine, mut batches: Batches, part: Option<(u32, u32)>) -> Result<Loaded> {
        let shards = engine.cluster.shard_count();
        let mut router = match self.distribution.clone() {
            Distribution::Whole => Router::new(None, vec![], 1, vec![0]),
            Distribution::Sharded { key, split } => Router::new(key, split, shards, dealt_to(part, shards)),
        };
        let share = Share::new(&engine.node.loads);
        let mut staging = Staging::new(engine.clone(), self.write);
        let mut summary = Summary::default();
        let mut more = true;
        while more {
            match batches.try_next().await? {
                Some(batch) => {
                    summary.observe(&batch);
                    router.push(batch);
                }
                None => more = false,
            }
            while (!more || router.buffered_bytes() > share.bytes(&engine.node.loads))
                && let Some((shard, batches)) = router.take_fullest()
            {
                let place = if self.distribution == Distribution::Whole { Place::Whole } else { Place::Shard(shard) };
                let rows = batches.iter().map(|batch| batch.rows as u64).sum();
                staging.push(place, &segment::encode(batches)?, rows).await?;
            }
            // The source may never have to wait, and other work shares this thread.
            tokio::task::yield_now().await;
        }
        Ok(Loaded { written: staging.finish(summary).await?, split: router.into_split() })
    }

    /// Gives the count of rows.
    async fn commit(&self, call: &Call, write: Write, loaded: Loaded) -> Result<u64> {
        let name = &self.target.table.name;
        let append = |current: Option<Arc<Entry>>| {
            let (entry, mut summary) = same_table(current, self.table, name)?;
            let old = &entry.relations[0];
            summary.merge(&loaded.written.summary);
            let mut distribution = old.facts.distribution.clone();
            if let Distribution::Sharded { split, .. } = &mut distribution {
                add_missing(split, &loaded.split);
            }
            let pieces = old.pieces().iter().copied().chain(loaded.written.pieces()).collect();
            let relation = Relation::new(old.types.clone(), Format::Parquet, distribution, pieces, &summary);
            let body =
                Entry::of_table(entry.owner.clone(), entry.table.clone(), self.table, relation, summary).encode();
            Ok(Change::Append(body))
        };
        call.commit(write, loaded.written.staged(), append).await?;
        metrics::counter!("whatif_loaded_rows_total").increment(loaded.written.summary.rows);
        compact::start(&call.engine, name);
        Ok(loaded.written.summary.rows)
    }
}

/// The shards to which a part deals the rows that belong to none. The parts of a shared load each have shards of their
/// own, which keeps their segments large. A lone load starts anywhere, so that small ones do not all fill one shard.
fn dealt_to(part: Option<(u32, u32)>, shards: u32) -> Vec<u32> {
    match part {
        Some((part, parts)) => (part..shards).step_by(parts as usize).collect(),
        None => (0..shards).cycle().skip(rand::random_range(0..shards) as usize).take(shards as usize).collect(),
    }
}

/// The entry and its summary, if the name still stands for the table that a write began on.
fn same_table(current: Option<Arc<Entry>>, table: WriteId, name: &str) -> Result<(Arc<Entry>, Summary)> {
    match current.as_ref().map(|entry| (entry, &entry.body)) {
        Some((entry, Body::Table { created, summary })) if *created == table => Ok((entry.clone(), summary.clone())),
        _ => Err(Error::new(Code::UNKNOWN_RELATION, format!("table \"{name}\" was dropped while rows were added"))),
    }
}
