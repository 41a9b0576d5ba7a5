//! From a stream of rows to segments, and from those to a table's next manifest.

use std::sync::Arc;

use algebra::Distribution;
use cluster::{Change, Place, Write, WriteId};
use dataflow::{Batches, Staging, Written};
use exact::{Code, Error, Result, Value};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use statement::Call;
use tables::{Body, Entry, Format, Found, Kind, Relation};
use term_executor::Summary;

use crate::loader::{Loader, Share};
use crate::route::Router;
use crate::segment;
use crate::target::Target;

/// Where a statement's rows are to go.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Load {
    pub write: WriteId,
    /// The table's `created`.
    table: WriteId,
    pub target: Arc<Target>,
    distribution: Distribution,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Loaded {
    written: Written,
    /// The keys whose rows may be in any shard.
    split: Vec<Value>,
}

impl Loaded {
    pub fn append(&mut self, other: Loaded) {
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

impl Load {
    pub async fn begin(call: &Call, found: &Found, positions: Vec<usize>) -> Result<(Write, Load)> {
        let Entry { table, relations, body: Body::Table { created, .. }, .. } = &*found.entry else {
            unreachable!("the scope was asked for a table")
        };
        let write = call.begin(Kind::Table, &table.name).await?;
        let target = Arc::new(Target { table: table.clone(), positions });
        let load = Load {
            write: write.id(),
            table: *created,
            target,
            distribution: relations[0].statistics.distribution.clone(),
        };
        Ok((write, load))
    }

    /// Routes and stages rows, to be run as a job. `part` tells which of how many parts of a shared load they are.
    pub async fn absorb(self, loader: Loader, mut batches: Batches, part: Option<(u32, u32)>) -> Result<Loaded> {
        let shards = loader.dataflow.cluster.shard_count();
        let mut router = match self.distribution.clone() {
            Distribution::Replicated => Router::new(None, vec![], 1, vec![0]),
            Distribution::Sharded { key, split } => Router::new(key, split, shards, dealt_to(part, shards)),
        };
        let share = Share::new(&loader.loads);
        let mut staging = Staging::new(loader.dataflow.clone(), self.write);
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
            while (!more || router.buffered_bytes() > share.bytes(&loader.loads))
                && let Some((shard, batches)) = router.take_fullest()
            {
                let place =
                    if self.distribution == Distribution::Replicated { Place::Replicated } else { Place::Shard(shard) };
                let rows = batches.iter().map(|batch| batch.rows as u64).sum();
                staging.push(place, &segment::encode(batches)?, rows).await?;
            }
            // The source may never have to wait, and other work shares this thread.
            tokio::task::yield_now().await;
        }
        Ok(Loaded { written: staging.finish(summary).await?, split: router.into_split() })
    }

    /// Gives the count of rows.
    pub async fn commit(&self, call: &Call, write: Write, loaded: Loaded) -> Result<u64> {
        let name = &self.target.table.name;
        let append = |current: Option<Arc<Entry>>| {
            let (entry, mut summary) = same_table(current, self.table, name)?;
            let old = &entry.relations[0];
            summary.merge(&loaded.written.summary);
            let mut distribution = old.statistics.distribution.clone();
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
pub(crate) fn same_table(current: Option<Arc<Entry>>, table: WriteId, name: &str) -> Result<(Arc<Entry>, Summary)> {
    match current.as_ref().map(|entry| (entry, &entry.body)) {
        Some((entry, Body::Table { created, summary })) if *created == table => Ok((entry.clone(), summary.clone())),
        _ => Err(Error::new(Code::UNKNOWN_RELATION, format!("table \"{name}\" was dropped while rows were added"))),
    }
}
