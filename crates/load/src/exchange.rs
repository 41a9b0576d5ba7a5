//! A load that sends each row to its shard's node, which makes the shard's files.
//!
//! If those who read the rows also wrote them, each would write a little for every shard, and the files would number
//! the square of the nodes. Here a node buffers only for its own few shards, so a file is large however many nodes read.
//!
//! ```text
//! send      for each shard:   decode its share of the files, or run a query's last stage; find heavy keys; route
//! receive   on each node:     buffer by shard, encode the fullest, stage it
//! ```
//!
//! A row travels with one more column, its *origin*: the number of its reader's first file, or its query's shard. What a failed query has
//! staged is never committed. A large load goes in rounds, which bounds that and what the relays must keep.

use std::sync::Arc;
use std::time::Duration;

use algebra::Distribution;
use arrow::array::AsArray;
use arrow::datatypes::Int32Type;
use async_trait::async_trait;
use cluster::{LatencyClass, Place, Shard};
use dataflow::{
    Arrival, Batches, Dataflow, Exchange, Exchanger, Priority, Sources, Spawned, StageSource, Transfer, from_arrow,
    to_arrow,
};
use exact::{Code, Error, Result, Type, Value, Vector};
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use table_executor::AddressedRows;
use tables::NewFiles;
use term_executor::Batch;

use crate::append::Load;
use crate::buffers::Buffers;
use crate::files::Files;
use crate::loader::{Loader, MAX_CORES, Share};
use crate::route::{Routed, Router, all_from};

/// A lone file of this size fits in one node's buffers, and so makes one file for each shard as it is.
const SMALL_BYTES: u64 = 8 << 20;
const ORIGIN_TYPE: Type = Type::Int4;
/// The origin of a row that is only a key, which its reader has dealt out.
const SPLIT_KEY: i32 = -1;
/// A reader does not see a local file as the coordinator does. No client is told this code, or the next.
const UNSEEN: Code = Code::new(b"WIX01");
/// Staging has waited for the whole of the timeout, so the query is not to be tried again.
const UNSTAGED: Code = Code::new(b"WIX02");

/// Whether the load's rows can go through the exchange, and have anywhere to go.
pub(crate) fn is_possible(loader: &Loader, load: &Load) -> bool {
    let cluster = &loader.dataflow.cluster;
    load.key().is_some() && !load.has_allowance() && cluster.node_count() > 1 && cluster.is_upgraded()
}

/// Whether the exchange would leave fewer files than the readers would themselves.
pub(crate) fn is_worthwhile(loader: &Loader, load: &Load, files: &Files) -> bool {
    is_possible(loader, load) && (files.files.len() > 1 || files.bytes() > SMALL_BYTES)
}

/// Stages one round of files. The nodes share out the reading, unless some cannot see the files.
pub(crate) async fn load_files(loader: &Loader, load: &Load, files: Files) -> Result<NewFiles> {
    let dataflow = &loader.dataflow;
    let holders = dataflow.shards().into_iter().map(|shard| dataflow.cluster.holders(shard).remove(0)).collect_vec();
    let shared = Reading::Files { files: files.clone(), readers: readers(&holders, files.files.len()) };
    match run(loader, load, &Exchanger::default(), Sources::Shards, shared).await {
        Err(error) if error.code == UNSEEN => {
            tracing::info!(%error, "a load's files are left to its coordinator");
            for file in &files.files {
                files.check(loader, file).await?;
            }
            let alone = Reading::Files { readers: vec![0; files.files.len()], files };
            let loaded = run(loader, load, &Exchanger::default(), Sources::Coordinator, alone).await;
            loaded.map_err(|error| recoded(error, UNSEEN, Code::UNREACHABLE))
        }
        loaded => loaded,
    }
}

/// Stages whole rows of the table, which a query makes shard by shard.
pub(crate) async fn load_stage(
    loader: &Loader,
    load: &Load,
    exchanger: &Exchanger,
    source: StageSource,
) -> Result<NewFiles> {
    run(loader, load, exchanger, Sources::Shards, Reading::Stage(source)).await
}

async fn run(
    loader: &Loader,
    load: &Load,
    exchanger: &Exchanger,
    sources: Sources,
    reading: Reading,
) -> Result<NewFiles> {
    let cluster = &loader.dataflow.cluster;
    let transfer = Transfer::<Loading> {
        types: types_in_transit(load),
        sources,
        // A file may be replaced meanwhile, and a heavy key's rows are dealt out in the order in which they come.
        is_repeatable: false,
        latency: LatencyClass::Batch,
        sending: Sending { load: load.clone(), reading, shards: cluster.shard_count() },
        receiving: Receiving { load: load.clone(), timeout: cluster.timeout() },
    };
    let outcome = exchanger.exchange(&loader.dataflow, transfer).await;
    let (_, reports) = outcome.map_err(|error| recoded(error, UNSTAGED, Code::UNREACHABLE))?;
    let mut loaded = NewFiles::default();
    reports.into_iter().for_each(|report| loaded.append(report));
    Ok(loaded)
}

fn recoded(error: Error, from: Code, to: Code) -> Error {
    if error.code == from { Error { code: to, ..error } } else { error }
}

fn types_in_transit(load: &Load) -> Vec<Type> {
    load.types().into_iter().chain([ORIGIN_TYPE]).collect()
}

/// For each file, the shard that sends its rows. The nodes take turns, however many shards each answers for.
fn readers(holders: &[String], files: usize) -> Vec<Shard> {
    let nodes: Vec<_> = holders.iter().zip(0..).into_group_map().into_values().sorted().collect();
    let reader = |file: usize| {
        let shards: &[Shard] = &nodes[file % nodes.len()];
        shards[file / nodes.len() % shards.len()]
    };
    (0..files).map(reader).collect()
}

/// The exchange of a load.
pub(crate) struct Loading;

#[derive(Serialize, Deserialize)]
pub(crate) struct Sending {
    load: Load,
    reading: Reading,
    shards: u32,
}

#[derive(Serialize, Deserialize)]
enum Reading {
    /// With the source of each.
    Files {
        files: Files,
        readers: Vec<u32>,
    },
    Stage(StageSource),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Receiving {
    load: Load,
    /// The statement's, for staging.
    timeout: Duration,
}

#[async_trait]
impl Exchange for Loading {
    const KIND: &'static str = "load";
    const SENDING_MAX: usize = MAX_CORES;
    const IS_DURABLE: bool = true;
    type Worker = Loader;
    type Sending = Sending;
    type Receiving = Receiving;
    type Report = NewFiles;

    async fn send(loader: Loader, sending: Sending, source: u32) -> Result<AddressedRows> {
        let Sending { load, reading, shards } = sending;
        let (files, readers) = match reading {
            Reading::Files { files, readers } => (files, readers),
            Reading::Stage(stage) => {
                let address = |rows| addressed(&load, rows, source as i32, source, shards);
                return stage.rows(&loader.dataflow, source, address).await;
            }
        };
        let own: Vec<_> = readers.iter().positions(|reader| *reader == source).collect();
        let Some(&origin) = own.first() else { return Ok(stream::empty().boxed()) };
        for file in &own {
            files.check(&loader, &files.files[*file]).await.map_err(|error| Error { code: UNSEEN, ..error })?;
        }
        let permit = loader.loads.parts.permit().await?;
        let rows = Arc::new(files).read_all(loader.clone(), own, load.target.clone());
        let rows = addressed(&load, rows, origin as i32, source, shards).inspect(move |_| _ = &permit);
        Ok(loader.dataflow.node.pools.of(Priority::Bulk).stream_without_permit(rows.boxed()))
    }

    async fn receive(loader: Loader, Receiving { load, timeout }: Receiving, arrival: Arrival) -> Result<NewFiles> {
        let dataflow = Dataflow { cluster: loader.dataflow.cluster.with_timeout(timeout), ..loader.dataflow };
        let node = dataflow.node.clone();
        let receiver = Receiver {
            loader: Loader { dataflow, ..loader },
            load,
            buffers: Buffers::default(),
            writing: FuturesOrdered::new(),
            written: NewFiles::default(),
        };
        node.pools.of(Priority::Bulk).spawn(receiver.run(arrival.rows)).await
    }
}

/// The rows with their shards, and then the keys that were split, which go to the shard with the number of the source.
fn addressed(load: &Load, rows: Batches, origin: i32, source: u32, shards: u32) -> AddressedRows {
    let Distribution::Sharded { key: Some(key), split } = load.distribution.clone() else {
        unreachable!("only a table with a key is loaded through the exchange")
    };
    let types = load.types();
    let address = move |routed| {
        let (mut batch, shards, origin) = match routed {
            Routed::Rows(batch, shards) => (batch, shards, origin),
            Routed::End { split } => {
                let column = |(position, ty): (usize, &Type)| match position == key {
                    true => Vector::from_values(&split, *ty),
                    false => Vector::constant(Value::Null, *ty, split.len()),
                };
                let keys = Batch { rows: split.len(), columns: types.iter().enumerate().map(column).collect() };
                (keys, vec![source; split.len()], SPLIT_KEY)
            }
        };
        batch.columns.push(Vector::constant(Value::Int(origin.into()), ORIGIN_TYPE, batch.rows));
        (to_arrow(&batch), shards)
    };
    Router::new(Some(key), split, shards, all_from(source, shards)).route(rows).map_ok(address).boxed()
}

/// Makes the files of one node's shards.
struct Receiver {
    loader: Loader,
    load: Load,
    buffers: Buffers,
    writing: FuturesOrdered<Spawned<NewFiles>>,
    written: NewFiles,
}

impl Receiver {
    async fn run(mut self, mut rows: AddressedRows) -> Result<NewFiles> {
        let types = types_in_transit(&self.load);
        let share = Share::new(&self.loader.loads);
        while let Some((arrived, shards)) = rows.try_next().await? {
            self.buffers.push(&from_arrow(&arrived, &types), &shards);
            while self.buffers.bytes() > share.bytes() && self.write_fullest().await? {}
            // The senders may never keep it waiting, and other work shares this thread.
            tokio::task::yield_now().await;
        }
        while self.write_fullest().await? {}
        self.await_writing(0).await.map(|()| self.written)
    }

    /// Tells whether there was a buffer to write.
    async fn write_fullest(&mut self) -> Result<bool> {
        self.await_writing(self.loader.dataflow.node.cores.min(MAX_CORES)).await?;
        let Some((shard, batches)) = self.buffers.take_fullest() else { return Ok(false) };
        let mut writer = self.load.writer(&self.loader);
        let (share, key) = (Share::new(&self.loader.loads), self.load.key().expect("it has come through the exchange"));
        self.writing.push_back(self.loader.dataflow.node.pools.of(Priority::Bulk).spawn(async move {
            let (split, rows) = by_origin(batches, key);
            if rows.rows > 0 {
                writer.push(Place::Shard(shard), vec![rows]).await?;
            }
            // Until they are encoded, these rows leave less for the buffers.
            drop(share);
            Ok(NewFiles { split, ..writer.finish().await? })
        }));
        Ok(true)
    }

    /// Waits until at most so many buffers are being written.
    async fn await_writing(&mut self, at_most: usize) -> Result<()> {
        while self.writing.len() > at_most {
            let written = self.writing.next().await.expect("one is being written");
            self.written.append(written.map_err(|error| recoded(error, Code::UNREACHABLE, UNSTAGED))?);
        }
        Ok(())
    }
}

/// The split keys, and the rows in order of their origins, without them. Files often come in order of time, and row groups
/// that keep to it can be skipped.
fn by_origin(mut batches: Vec<Batch>, key: usize) -> (Vec<Value>, Batch) {
    let mut last_column = || {
        let parts = batches.iter_mut().map(|batch| batch.columns.pop()).collect::<Option<Vec<_>>>()?;
        Some(Vector::concat(&parts, parts[0].ty))
    };
    let origins = last_column().expect("a row has its origin").to_arrow();
    let origins = origins.as_primitive::<Int32Type>().values();
    let mut start = 0;
    let runs = origins.chunk_by(PartialEq::eq).map(|run| {
        start += run.len() as u32;
        (run[0], start - run.len() as u32..start)
    });
    let order = runs.sorted_by_key(|(origin, _)| *origin).flat_map(|(_, rows)| rows).collect_vec();
    let (keys, rows) = order.split_at(order.partition_point(|row| origins[*row as usize] == SPLIT_KEY));
    let (mut split, mut columns): (Vec<_>, Vec<_>) =
        std::iter::from_fn(last_column).map(|column| (column.take(keys), column.take(rows))).unzip();
    split.reverse();
    columns.reverse();
    (split[key].values().unique().collect(), Batch { rows: rows.len(), columns })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_answers_for_more_shards_reads_no_more_files() {
        let holders = ["a", "a", "a", "b"].map(String::from);
        assert_eq!(readers(&holders, 6), [0, 3, 1, 3, 2, 3]);
    }
}
