//! Makes the files of one node's shards, from the rows that all readers send.

use std::collections::BTreeMap;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::interleave_record_batch;
use arrow::datatypes::Int32Type;
use cluster::{Place, Shard};
use dataflow::{Arriving, Priority, Spawned, compacted_rows, from_arrow};
use exact::{Code, Error, Result, Type};
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use table_executor::BATCH_ROWS;
use tables::NewFiles;
use term_executor::Batch;

use super::{decline, readers_may_write};
use crate::append::Load;
use crate::loader::{Loader, MAX_CORES, Share};
use crate::remarks::Loaded;

pub(super) struct Receiver {
    loader: Loader,
    load: Load,
    buffers: BTreeMap<Shard, Buffer>,
    writing: FuturesOrdered<Spawned<NewFiles>>,
    written: NewFiles,
}

#[derive(Default)]
struct Buffer {
    pieces: Vec<RecordBatch>,
    bytes: usize,
}

impl Receiver {
    pub fn new(loader: Loader, load: Load) -> Receiver {
        Receiver {
            loader,
            load,
            buffers: BTreeMap::new(),
            writing: FuturesOrdered::new(),
            written: NewFiles::default(),
        }
    }

    pub async fn run(mut self, mut rows: Arriving) -> Result<Loaded> {
        let share = Share::new(&self.loader.loads);
        while let Some((shard, piece)) = rows.try_next().await? {
            let buffer = self.buffers.entry(shard).or_default();
            buffer.bytes += piece.get_array_memory_size();
            buffer.pieces.push(piece);
            while self.buffers.values().map(|buffer| buffer.bytes).sum::<usize>() > share.bytes() {
                self.write_fullest().await?;
            }
        }
        while !self.buffers.is_empty() {
            self.write_fullest().await?;
        }
        self.await_writing(0).await?;
        Ok(Loaded { files: self.written, ..Loaded::default() })
    }

    async fn write_fullest(&mut self) -> Result<()> {
        self.await_writing(self.loader.dataflow.node.cores.min(MAX_CORES)).await?;
        let (&shard, _) = self.buffers.iter().max_by_key(|(_, buffer)| buffer.bytes).expect("rows are buffered");
        let pieces = self.buffers.remove(&shard).expect("it was just found").pieces;
        let (mut writer, types) = (self.load.writer(&self.loader), self.load.types());
        let share = Share::new(&self.loader.loads);
        self.writing.push_back(self.loader.dataflow.node.pools.of(Priority::Bulk).spawn(async move {
            // Until they are encoded, these rows leave less for the buffers.
            writer.push(Place::Shard(shard), by_origin(pieces, &types)?).await?;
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
                Err(error) if error.code == Code::UNREACHABLE && readers_may_write(&self.loader) => {
                    return Err(decline(error));
                }
                written => self.written.append(written?),
            }
        }
        Ok(())
    }
}

/// The rows of one reader after those of another. Files often come in order of time, and row groups that keep to it can be skipped.
fn by_origin(pieces: Vec<RecordBatch>, types: &[Type]) -> Result<Vec<Batch>> {
    let mut runs = vec![];
    for (number, piece) in pieces.iter().enumerate() {
        let mut start = 0;
        for run in piece.column(types.len()).as_primitive::<Int32Type>().values().chunk_by(PartialEq::eq) {
            runs.push((run[0], number, start..start + run.len()));
            start += run.len();
        }
    }
    runs.sort_by_key(|(origin, ..)| *origin);
    let pieces = Vec::from_iter(&pieces);
    let batch = |places: Vec<_>| {
        let rows = interleave_record_batch(&pieces, &places).map_err(Error::internal)?;
        Ok(from_arrow(&compacted_rows(&rows), types))
    };
    let places = runs.into_iter().flat_map(|(_, piece, rows)| rows.map(move |row| (piece, row)));
    places.chunks(BATCH_ROWS).into_iter().map(|places| batch(places.collect())).collect()
}
