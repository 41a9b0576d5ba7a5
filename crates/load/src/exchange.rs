//! A load from files that sends each row to its shard's node, which makes the shard's files.
//!
//! If those who read the rows also wrote them, each would write a little for every shard, and the files would number
//! the square of the nodes. Here a node buffers only for its own few shards, so a file is large however many nodes read.
//!
//! ```text
//! send      for each shard with files to read:   decode, find heavy keys, route
//! receive   on each node:                        buffer by shard, encode the fullest, stage it
//! ```
//!
//! A row travels with one more column, its [`Label`]. An attempt counts only as a whole, so a lost node has the files
//! read again, and what the attempt had staged is never committed. A large load goes in rounds to bound that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use algebra::Distribution;
use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use async_trait::async_trait;
use cluster::{LatencyClass, Place, Shard};
use dataflow::{Attempt, Batches, Dataflow, Exchange, Outgoing, Priority, Roll, Spawned, from_arrow, to_arrow};
use exact::{Code, Error, Result, Type, Value, Vector};
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use table_executor::Addressed;
use tables::NewFiles;
use term_executor::Batch;

use crate::append::Load;
use crate::files::Files;
use crate::loader::{Loader, MAX_CORES, Share};
use crate::remarks::{Loaded, Remarks};
use crate::route::{Routed, Router, dealt_to};
use crate::target::Target;

/// Enough for two nodes to be lost one after the other.
const ATTEMPTS_MAX: u32 = 4;
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// A lone file of this size fits in one node's buffers, and so makes one file for each shard as it is.
const SMALL_BYTES: u64 = 8 << 20;
const MESSAGE_BYTES: usize = 256 << 10;

/// Whether the exchange would leave fewer files than the readers would themselves.
pub(crate) fn is_worthwhile(loader: &Loader, load: &Load, files: &Files) -> bool {
    let is_small = files.files.len() == 1 && files.bytes() <= SMALL_BYTES;
    load.key().is_some() && loader.dataflow.cluster.node_count() > 1 && !is_small
}

/// Gives `None` if the exchange cannot be had: it needs room on every node, a link between every two, and the files within
/// reach of all.
pub(crate) async fn load(loader: &Loader, load: &Load, files: &Files) -> Result<Option<Loaded>> {
    let dataflow = &loader.dataflow;
    let mut roll = Roll::new(load.write);
    for retries in 0..ATTEMPTS_MAX {
        tokio::time::sleep(RETRY_AFTER * retries).await;
        let holders = roll.call(dataflow, LatencyClass::Batch).await?;
        let attempt = Attempt::<Loading> {
            types: load.types().into_iter().chain([Label::TYPE]).collect(),
            sending: Sending {
                load: load.clone(),
                files: files.clone(),
                readers: readers(&holders, files.files.len()),
            },
            receiving: Receiving { load: load.clone(), timeout: dataflow.cluster.timeout() },
            holders,
        };
        match dataflow.exchange(loader, attempt).await {
            Ok(reports) => {
                let mut loaded = Loaded::default();
                reports.into_iter().for_each(|report| loaded.append(report));
                return Ok(Some(loaded));
            }
            Err(error) if error.code == Code::UNREACHABLE => {
                tracing::warn!(%error, "the exchange of a load has failed");
                metrics::counter!("whatif_shuffle_retries_total").increment(1);
            }
            Err(error) if matches!(error.code, Code::DECLINED | Code::DISK_FULL | Code::OVERLOADED) => {
                tracing::info!(%error, "a load goes on without the exchange");
                break;
            }
            Err(error) => return Err(error),
        }
    }
    Ok(None)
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
    files: Files,
    /// For each file.
    readers: Vec<Shard>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Receiving {
    load: Load,
    /// The statement's, for staging.
    timeout: Duration,
}

/// What a row in transit is.
#[derive(Clone, Copy)]
enum Label {
    /// A row for `shard`, from the reader whose first file is `origin`.
    Row { shard: Shard, origin: u32 },
    /// Only a key, which its reader has dealt out.
    SplitKey,
    /// No row, but a byte of the [`Remarks`] of the reader whose first file is `origin`. Only receivers can report.
    Remark { byte: u8, origin: u32 },
}

impl Label {
    const TYPE: Type = Type::Int8;

    fn of(number: i64) -> Label {
        match number {
            0.. => Label::Row { shard: number as u32, origin: (number >> 32) as u32 },
            -1 => Label::SplitKey,
            _ => Label::Remark { byte: number as u8, origin: (number >> 8) as u32 },
        }
    }

    fn number(self) -> Value {
        Value::Int(match self {
            Label::Row { shard, origin } => i64::from(origin) << 32 | i64::from(shard),
            Label::SplitKey => -1,
            Label::Remark { byte, origin } => i64::MIN | i64::from(origin) << 8 | i64::from(byte),
        })
    }

    fn attach(self, mut batch: Batch, to: Shard) -> Addressed {
        batch.columns.push(Vector::constant(self.number(), Label::TYPE, batch.rows));
        (to_arrow(&batch), vec![to; batch.rows])
    }
}

#[async_trait]
impl Exchange for Loading {
    const KIND: &'static str = "load";
    const SENDING_MAX: usize = MAX_CORES;
    /// The senders have collected them already, and by bytes.
    const BATCH_ROWS: usize = 1;
    type Worker = Loader;
    type Sending = Sending;
    type Receiving = Receiving;
    type Report = Loaded;

    async fn send(loader: Loader, Sending { load, files, readers }: Sending, shard: Shard) -> Result<Outgoing> {
        let own: Vec<_> = readers.iter().positions(|reader| *reader == shard).collect();
        let Some(&origin) = own.first() else { return Ok(stream::empty().boxed()) };
        for file in &own {
            files.check(&loader, &files.files[*file]).await.map_err(decline)?;
        }
        let permit = loader.loads.parts.permit().await?;
        let load = load.attempt();
        let rows = Arc::new(files).read_all(loader.clone(), own, load.target.clone());
        let messages = messages(&loader, &load, rows, origin as u32, shard);
        // The stream would let its permit go with the first message.
        let held = permit.clone();
        Ok(loader.dataflow.node.pools.of(Priority::Bulk).stream(permit, messages.inspect(move |_| _ = &held).boxed()))
    }

    async fn receive(loader: Loader, receiving: Receiving, rows: table_executor::Batches) -> Result<Loaded> {
        let dataflow = Dataflow { cluster: loader.dataflow.cluster.with_timeout(receiving.timeout), ..loader.dataflow };
        let node = dataflow.node.clone();
        let receiver = Receiver::new(Loader { dataflow, ..loader }, receiving.load);
        node.pools.of(Priority::Bulk).spawn(receiver.run(rows)).await
    }
}

/// For a failure that another attempt would meet again.
fn decline(error: Error) -> Error {
    Error::new(Code::DECLINED, error.message)
}

/// The rows by shard, and then the keys that were split and the remarks, which go to the sender's `own` shard.
fn messages(loader: &Loader, load: &Load, rows: Batches, origin: u32, own: Shard) -> Outgoing {
    let shards = loader.dataflow.cluster.shard_count();
    let Distribution::Sharded { key: Some(key), split } = load.distribution.clone() else {
        unreachable!("only a table with a key is loaded through the exchange")
    };
    let (types, target) = (load.types(), load.target.clone());
    let routed = Router::new(Some(key), split, shards, dealt_to(None, shards)).route(rows, Share::new(&loader.loads));
    let address = move |routed| match routed {
        Routed::Rows(shard, batches) => {
            let label = Label::Row { shard, origin };
            joined(batches, &target).into_iter().map(|batch| label.attach(batch, shard)).collect()
        }
        Routed::End { split } => {
            let column = |(position, ty): (usize, &Type)| match position == key {
                true => Vector::from_values(&split, *ty),
                false => Vector::constant(Value::Null, *ty, split.len()),
            };
            let keys = Batch { rows: split.len(), columns: types.iter().enumerate().map(column).collect() };
            let remarks = Some(target.remarks.take()).filter(|remarks| *remarks != Remarks::default());
            let remarks = remarks.map(|remarks| as_rows(&remarks, &types, origin, own));
            [Label::SplitKey.attach(keys, own)].into_iter().chain(remarks).collect_vec()
        }
    };
    routed.map_ok(move |routed| stream::iter(address(routed)).map(Ok)).try_flatten().boxed()
}

fn as_rows(remarks: &Remarks, types: &[Type], origin: u32, to: Shard) -> Addressed {
    let labels = format::encode(remarks).iter().map(|&byte| Label::Remark { byte, origin }.number()).collect_vec();
    let nulls = types.iter().map(|ty| Vector::constant(Value::Null, *ty, labels.len()));
    let columns = nulls.chain([Vector::from_values(&labels, Label::TYPE)]).collect();
    (to_arrow(&Batch { rows: labels.len(), columns }), vec![to; labels.len()])
}

/// The same rows in batches of about [`MESSAGE_BYTES`]. With many shards, each batch that was read has a few rows for each.
fn joined(batches: Vec<Batch>, target: &Target) -> Vec<Batch> {
    let mut bytes = 0;
    let messages = batches.into_iter().chunk_by(|batch| {
        bytes += batch.size_bytes();
        bytes / MESSAGE_BYTES
    });
    messages.into_iter().map(|(_, batches)| target.joined(&batches.collect_vec())).collect()
}

/// Makes the files of one node's shards.
struct Receiver {
    loader: Loader,
    load: Load,
    buffers: BTreeMap<Shard, Buffer>,
    writing: FuturesOrdered<Spawned<NewFiles>>,
    written: NewFiles,
    /// Encoded, by their origins.
    remarks: BTreeMap<u32, Vec<u8>>,
}

#[derive(Default)]
struct Buffer {
    /// Each with its origin.
    batches: Vec<(u32, Batch)>,
    bytes: usize,
}

impl Receiver {
    fn new(loader: Loader, load: Load) -> Receiver {
        Receiver {
            loader,
            load,
            buffers: BTreeMap::new(),
            writing: FuturesOrdered::new(),
            written: NewFiles::default(),
            remarks: BTreeMap::new(),
        }
    }

    async fn run(mut self, mut rows: table_executor::Batches) -> Result<Loaded> {
        let types = self.load.types();
        let share = Share::new(&self.loader.loads);
        while let Some(arrived) = rows.try_next().await? {
            let mut start = 0;
            for run in arrived.column(types.len()).as_primitive::<Int64Type>().values().chunk_by(PartialEq::eq) {
                self.keep(Label::of(run[0]), from_arrow(&arrived.slice(start, run.len()), &types));
                start += run.len();
            }
            while self.buffers.values().map(|buffer| buffer.bytes).sum::<usize>() > share.bytes() {
                self.write_fullest().await?;
            }
            // The senders may never keep it waiting, and other work shares this thread.
            tokio::task::yield_now().await;
        }
        while !self.buffers.is_empty() {
            self.write_fullest().await?;
        }
        self.await_writing(0).await?;
        let mut remarks = Remarks::default();
        for encoded in self.remarks.values() {
            remarks.append(format::decode(encoded).map_err(Error::internal)?);
        }
        Ok(Loaded { files: self.written, remarks })
    }

    fn keep(&mut self, label: Label, batch: Batch) {
        match label {
            Label::Row { shard, origin } => {
                let buffer = self.buffers.entry(shard).or_default();
                buffer.bytes += batch.size_bytes();
                buffer.batches.push((origin, batch));
            }
            Label::Remark { byte, origin } => self.remarks.entry(origin).or_default().extend(vec![byte; batch.rows]),
            Label::SplitKey => {
                let split = batch.columns[self.load.key().expect("it was split")].values().collect();
                self.written.append(NewFiles { split, ..NewFiles::default() });
            }
        }
    }

    async fn write_fullest(&mut self) -> Result<()> {
        self.await_writing(self.loader.dataflow.node.cores.min(MAX_CORES)).await?;
        let (&shard, _) = self.buffers.iter().max_by_key(|(_, buffer)| buffer.bytes).expect("rows are buffered");
        let mut batches = self.buffers.remove(&shard).expect("it was just found").batches;
        // Files often come in order of time, and row groups that keep to it can be skipped.
        batches.sort_by_key(|(origin, _)| *origin);
        let mut writer = self.load.writer(&self.loader);
        let share = Share::new(&self.loader.loads);
        self.writing.push_back(self.loader.dataflow.node.pools.of(Priority::Bulk).spawn(async move {
            // Until they are encoded, these rows leave less for the buffers.
            writer.push(Place::Shard(shard), batches.into_iter().map(|(_, batch)| batch).collect()).await?;
            drop(share);
            writer.finish().await
        }));
        Ok(())
    }

    /// Waits until at most so many buffers are being written.
    async fn await_writing(&mut self, at_most: usize) -> Result<()> {
        while self.writing.len() > at_most {
            match self.writing.next().await.expect("one is being written") {
                // Staging has waited for the whole of the timeout already.
                Err(error) if error.code == Code::UNREACHABLE => return Err(decline(error)),
                written => self.written.append(written?),
            }
        }
        Ok(())
    }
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
