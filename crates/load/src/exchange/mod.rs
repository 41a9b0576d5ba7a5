//! A load that sends each row to its shard's node, which makes the shard's files.
//!
//! If those who read the rows also wrote them, each would write a little for every shard, and the files would number
//! the square of the nodes. Here a node buffers only for its own few shards, so a file is large however many nodes read.
//!
//! ```text
//! send      for each shard with rows to give:    read, find heavy keys, route
//! receive   on each node:                        buffer by shard, encode the fullest, stage it
//! ```
//!
//! A row travels with one more column, its *origin*, which tells its reader from the others. An attempt counts only as a whole, so a
//! lost node has the files read again, and what the attempt had staged is never committed. A large load goes in rounds to bound that.

mod receiver;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use algebra::Distribution;
use cluster::{LatencyClass, Shard};
use dataflow::{
    Arrival, Batches, Dataflow, Exchange, Grid, ONE_HOP_NODES_MAX, Outbox, Priority, Rounds, ShardedRows, to_arrow,
};
use exact::{Code, Error, Result, Type, Value, Vector};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tables::NewFiles;

use self::receiver::Receiver;
use crate::append::Load;
use crate::files::Files;
use crate::loader::{Loader, MAX_CORES, Share};
use crate::remarks::Loaded;
use crate::route::{Census, Dealer, dealt_to};

/// A lone file of this size fits in one node's buffers, and so makes one file for each shard as it is.
const SMALL_BYTES: u64 = 8 << 20;
/// What a reader looks at for heavy keys, before any of it leaves.
const WINDOW_BYTES_MAX: usize = 32 << 20;
const ORIGIN: Type = Type::Int4;

/// Whether the exchange would leave fewer files than the readers would themselves.
pub(crate) fn is_worthwhile(loader: &Loader, load: &Load, files: &Files) -> bool {
    let is_small = files.files.len() == 1 && files.bytes() <= SMALL_BYTES;
    load.key().is_some() && loader.dataflow.cluster.node_count() > 1 && !is_small
}

/// The exchange of one load.
pub(crate) fn rounds(loader: &Loader, load: &Load) -> Rounds<Loading> {
    let types = load.types().into_iter().chain([ORIGIN]).collect();
    let receiving = Receiving { load: load.clone(), timeout: loader.dataflow.cluster.timeout() };
    Rounds::new(&loader.dataflow, loader, types, &receiving, LatencyClass::Batch)
}

/// Loads the files in one round. Gives `None` if the exchange cannot be had: it needs room on most nodes, links between them, and
/// the files within reach of all.
pub(crate) async fn load(
    loader: &Loader,
    rounds: &mut Rounds<Loading>,
    load: &Load,
    files: &Files,
) -> Result<Option<Loaded>> {
    let plan = |grid: &Grid| {
        let own = |(shard, places): (Shard, Vec<usize>)| {
            (shard, (places[0] as u32, files.with(places.iter().map(|place| files.files[*place].clone()).collect())))
        };
        let readers = readers(grid.shards_by_node(), files.files.len()).into_iter().zip(0..).into_group_map();
        let files = BTreeMap::from_iter(readers.into_iter().map(own));
        (files.keys().copied().collect(), Sending { load: load.clone(), sources: Sources::Files(files) })
    };
    let outcome = rounds.round(plan).await;
    unless_avoidable(outcome.map(|(_, loaded)| loaded), rounds, loader)
}

/// The same for all the rows of a query.
pub(crate) async fn load_query(loader: &Loader, load: &Load, rows: &ShardedRows) -> Result<Option<Loaded>> {
    let (mut loaded, mut rounds) = (Loaded::default(), rounds(loader, load));
    let sending = Sending { load: load.clone(), sources: Sources::Query(rows.clone()) };
    let outcome = rounds.all_shards(&sending, rows.read_by_a_shard(), |round| loaded.append(round)).await;
    unless_avoidable(outcome.map(|()| loaded), &rounds, loader)
}

/// `None` for a failure that a load without the exchange may not meet.
fn unless_avoidable(outcome: Result<Loaded>, rounds: &Rounds<Loading>, loader: &Loader) -> Result<Option<Loaded>> {
    let is_avoidable = |code| matches!(code, Code::DISK_FULL | Code::OVERLOADED) || rounds.has_given_up();
    match outcome {
        Ok(loaded) => Ok(Some(loaded)),
        Err(error) if error.code == Code::DECLINED || (is_avoidable(error.code) && readers_may_write(loader)) => {
            tracing::info!(%error, "a load goes on without the exchange");
            Ok(None)
        }
        Err(error) => Err(error),
    }
}

/// Among many nodes, readers that write for every shard would link every two.
fn readers_may_write(loader: &Loader) -> bool {
    loader.dataflow.cluster.node_count() <= ONE_HOP_NODES_MAX
}

/// For a failure that another attempt would meet again.
fn decline(error: Error) -> Error {
    Error::new(Code::DECLINED, error.message)
}

/// For each file, the shard that sends its rows. The nodes take turns, however many shards each answers for.
fn readers(mut nodes: Vec<Vec<Shard>>, files: usize) -> Vec<Shard> {
    nodes.sort();
    let reader = |file: usize| {
        let shards = &nodes[file % nodes.len()];
        shards[file / nodes.len() % shards.len()]
    };
    (0..files).map(reader).collect()
}

/// The exchange of a load.
pub(crate) struct Loading;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sending {
    load: Load,
    sources: Sources,
}

#[derive(Clone, Serialize, Deserialize)]
enum Sources {
    /// Those that each shard reads, behind the origin of its rows: the place of the first among all files.
    Files(BTreeMap<Shard, (u32, Files)>),
    /// A row's origin is the shard that makes it.
    Query(ShardedRows),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Receiving {
    load: Load,
    /// The statement's, for staging.
    timeout: Duration,
}

impl Exchange for Loading {
    const KIND: &'static str = "load";
    const SENDING_MAX: usize = MAX_CORES;
    type Worker = Loader;
    type Sending = Sending;
    type Receiving = Receiving;
    type Report = Loaded;

    fn narrowed(Sending { load, sources }: &Sending, shards: &[Shard]) -> Option<Sending> {
        let sources = match sources {
            Sources::Files(all) => Sources::Files(shards.iter().map(|shard| (*shard, all[shard].clone())).collect()),
            Sources::Query(rows) => Sources::Query(rows.narrowed(shards)?),
        };
        Some(Sending { load: load.clone(), sources })
    }

    async fn send(loader: Loader, sending: Sending, shard: Shard, outbox: Arc<Outbox>) -> Result<Loaded> {
        let load = sending.load.attempt();
        let _permit = loader.loads.parts.permit().await?;
        let (origin, rows) = match sending.sources {
            Sources::Files(mut all) => {
                let (origin, files) = all.remove(&shard).expect("only shards with files send");
                for file in &files.files {
                    files.check(&loader, file).await.map_err(decline)?;
                }
                let places = (0..files.files.len()).collect();
                (origin, Arc::new(files).read_all(loader.clone(), places, load.target.clone()))
            }
            Sources::Query(rows) => (shard, rows.read(&loader.dataflow, shard).await?),
        };
        let pushing = push(load, rows, origin, loader.clone(), outbox);
        loader.dataflow.node.pools.of(Priority::Bulk).spawn(pushing).await
    }

    async fn receive(loader: Loader, receiving: Receiving, arrival: Arrival) -> Result<Loaded> {
        let dataflow = Dataflow { cluster: loader.dataflow.cluster.with_timeout(receiving.timeout), ..loader.dataflow };
        let node = dataflow.node.clone();
        let receiver = Receiver::new(Loader { dataflow, ..loader }, receiving.load);
        node.pools.of(Priority::Bulk).spawn(receiver.run(arrival.rows)).await
    }

    fn merge(loaded: &mut Loaded, other: Loaded) {
        loaded.append(other);
    }
}

/// Sends one reader's rows. Gives the keys that it has split, and its remarks.
async fn push(load: Load, rows: Batches, origin: u32, loader: Loader, outbox: Arc<Outbox>) -> Result<Loaded> {
    let Distribution::Sharded { key, split } = load.distribution else {
        unreachable!("a replicated table is not loaded through the exchange")
    };
    let shards = loader.dataflow.cluster.shard_count();
    let mut dealer = Dealer::new(key, split, shards, dealt_to(None, shards));
    let (mut rows, mut census, share) = (rows.fuse(), Census::default(), Share::new(&loader.loads));
    while !rows.is_done() {
        let (mut window, mut bytes) = (vec![], 0);
        while bytes <= share.bytes().min(WINDOW_BYTES_MAX)
            && let Some(batch) = rows.try_next().await?
        {
            // Constants take no room, until they are sent.
            bytes += batch.size_bytes().max(batch.rows);
            window.push(batch);
            // The source may never have to wait, and other work shares this thread.
            tokio::task::yield_now().await;
        }
        dealer.split_heavy_keys(&window, &mut census);
        for mut batch in window {
            let shards = dealer.shards_of(&batch);
            batch.columns.push(Vector::constant(Value::Int(origin.into()), ORIGIN, batch.rows));
            outbox.push(&to_arrow(&batch), shards).await?;
        }
    }
    Ok(Loaded { files: NewFiles { split: dealer.split, ..NewFiles::default() }, remarks: load.target.remarks.take() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_answers_for_more_shards_reads_no_more_files() {
        assert_eq!(readers(vec![vec![0, 1, 2], vec![3]], 6), [0, 3, 1, 3, 2, 3]);
    }
}
