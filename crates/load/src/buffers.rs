//! Rows that wait, by shard and in order of arrival, until there are enough for a large file.

use std::collections::BTreeMap;

use cluster::Shard;
use dataflow::by_shard;
use exact::Data;
use term_executor::Batch;

#[derive(Default)]
pub(crate) struct Buffers {
    /// Each with its bytes.
    by_shard: BTreeMap<Shard, (Vec<Batch>, usize)>,
    bytes: usize,
}

impl Buffers {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// `shards` has that of each row.
    pub fn push(&mut self, batch: &Batch, shards: &[Shard]) {
        for (shard, mut share) in by_shard(batch, shards) {
            // Texts would otherwise keep, and be counted for, those of all the rows that they arrived with.
            for column in &mut share.columns {
                if let Data::Text(texts) = &mut column.data {
                    *texts = texts.gc();
                }
            }
            let (batches, bytes) = self.by_shard.entry(shard).or_default();
            self.bytes += share.size_bytes();
            *bytes += share.size_bytes();
            batches.push(share);
        }
    }

    /// Empties the fullest buffer, unless all are empty.
    pub fn take_fullest(&mut self) -> Option<(Shard, Vec<Batch>)> {
        let (&shard, _) = self.by_shard.iter().max_by_key(|(_, (_, bytes))| *bytes)?;
        let (batches, bytes) = self.by_shard.remove(&shard)?;
        self.bytes -= bytes;
        Some((shard, batches))
    }
}
