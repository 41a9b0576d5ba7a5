//! From a stream of rows to files, and from those to a table's next version.

use std::sync::Arc;

use algebra::Distribution;
use cluster::{Place, WriteId};
use dataflow::Batches;
use exact::{Expr, Result};
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use statement::Call;
use tables::{Entry, NewFiles};

use crate::loader::{Loader, Share};
use crate::route::Router;
use crate::target::Target;
use crate::writer::FileWriter;

/// Where a statement's rows are to go.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Load {
    pub write: WriteId,
    pub target: Arc<Target>,
    distribution: Distribution,
    partition_by: Option<Expr>,
}

impl Load {
    /// `positions` are those of the columns that the statement supplies.
    pub async fn begin(call: &Call, table: &Entry, positions: Vec<usize>) -> Result<Load> {
        Ok(Load {
            write: call.transaction.write_id(&table.table.name).await?,
            target: Arc::new(Target { table: table.table.clone(), positions }),
            distribution: table.relations[0].statistics.distribution.clone(),
            partition_by: table.version().and_then(|version| version.partition_by.clone()),
        })
    }

    /// Routes and stages rows, to be run as a job. `part` tells which of how many parts of a shared load they are.
    pub async fn absorb(self, loader: Loader, mut batches: Batches, part: Option<(u32, u32)>) -> Result<NewFiles> {
        let shards = loader.dataflow.cluster.shard_count();
        let mut router = match self.distribution.clone() {
            Distribution::Replicated => Router::new(None, vec![], 1, vec![0]),
            Distribution::Sharded { key, split } => Router::new(key, split, shards, dealt_to(part, shards)),
        };
        let share = Share::new(&loader.loads);
        let mut writer = FileWriter::new(loader.dataflow.clone(), self.write, self.partition_by);
        let mut more = true;
        while more {
            match batches.try_next().await? {
                Some(batch) => router.push(batch),
                None => more = false,
            }
            while (!more || router.buffered_bytes() > share.bytes(&loader.loads))
                && let Some((shard, batches)) = router.take_fullest()
            {
                let place =
                    if self.distribution == Distribution::Replicated { Place::Replicated } else { Place::Shard(shard) };
                writer.push(place, batches).await?;
            }
            // The source may never have to wait, and other work shares this thread.
            tokio::task::yield_now().await;
        }
        Ok(NewFiles { split: router.into_split(), ..writer.finish().await? })
    }
}

/// Adds the files to the table, as the statement's transaction sees it. Gives the count of rows.
pub(crate) fn append(call: &Call, table: &Entry, new: NewFiles) -> u64 {
    let rows = new.summary.rows;
    if rows > 0 {
        call.transaction.put(table.appended(&new), new.staged);
    }
    metrics::counter!("whatif_loaded_rows_total").increment(rows);
    rows
}

/// The shards to which a part deals the rows that belong to none. The parts of a shared load each have shards of their
/// own, which keeps their segments large. A lone load starts anywhere, so that small ones do not all fill one shard.
fn dealt_to(part: Option<(u32, u32)>, shards: u32) -> Vec<u32> {
    match part {
        Some((part, parts)) => (part..shards).step_by(parts as usize).collect(),
        None => (0..shards).cycle().skip(rand::random_range(0..shards) as usize).take(shards as usize).collect(),
    }
}
