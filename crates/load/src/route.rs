//! Which shard a row goes to.
//!
//! Rows wait in a buffer for each shard, in order of arrival, and leave as large pieces. Just before a buffer leaves,
//! it is looked at for a *heavy* key: one that makes up a large part of its shard. From then on that key's rows are
//! dealt out instead of hashed, and the table remembers the key as split. The test compares a key with its own shard
//! and not with the whole load, so it needs no word from the other nodes that load at the same time.
//!
//! Rows for the exchange are not taken apart, since among thousands of shards that leaves a row or two in each piece. They wait
//! in one *window*, and the same test is put to all that their reader has seen.

use std::cmp::Reverse;
use std::collections::HashMap;

use dataflow::Batches;
use exact::{Data, Result, Value, Vector};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tables::{key_hashes, shard_of, shards_of};
use term_executor::Batch;

use crate::loader::Share;

/// Fewer rows than this cannot unbalance anything.
const HEAVY_MIN_ROWS: usize = 10_000;
/// A heavy key has at least one in this many of its shard's rows.
const HEAVY_ONE_IN: usize = 3;
const SAMPLE_ROWS: usize = 256;
/// So a heavy key is seen a hundred times. It is a prime, since keys may come in a cycle.
const SAMPLE_STEP_MAX: usize = 97;
/// A key with less than one in this many of its shard's rows is no longer counted.
const COUNTED_ONE_IN: usize = 12;
/// Each split key makes joins copy the rows that match it to every shard.
const MAX_SPLIT_KEYS: usize = 64;

#[derive(Default)]
struct Buffer {
    batches: Vec<Batch>,
    rows: usize,
    bytes: usize,
}

/// What comes out of a [`Router`].
pub(crate) enum Routed {
    /// A buffer of this shard.
    Rows(u32, Vec<Batch>),
    /// The last item, with the keys whose rows may be in any shard.
    End { split: Vec<Value> },
}

/// About how many rows have been hashed to each shard, and how many of those had each of its most frequent keys.
#[derive(Default)]
pub(crate) struct Census {
    shard_rows: HashMap<u32, usize>,
    key_rows: HashMap<(u32, Value), usize>,
}

/// Gives rows their shards.
pub(crate) struct Dealer {
    /// Without one, all rows are dealt out.
    key: Option<usize>,
    shards: u32,
    /// The shards that are dealt to, in turn.
    dealt_to: Vec<u32>,
    deals: usize,
    /// The keys whose rows may be in any shard.
    pub split: Vec<Value>,
}

impl Dealer {
    pub fn new(key: Option<usize>, split: Vec<Value>, shards: u32, dealt_to: Vec<u32>) -> Dealer {
        Dealer { key, shards, dealt_to, deals: 0, split }
    }

    /// For each row.
    pub fn shards_of(&mut self, batch: &Batch) -> Vec<u32> {
        let dealt = self.deal();
        let Some(key) = self.key else { return vec![dealt; batch.rows] };
        let keys = &batch.columns[key];
        let split_hashes = key_hashes(&Vector::from_values(&self.split, keys.ty));
        let shard = |(row, hash)| match split_hashes.contains(&hash) && self.split.contains(&keys.value(row)) {
            true => dealt,
            false => shard_of(hash, self.shards),
        };
        key_hashes(keys).into_iter().enumerate().map(shard).collect()
    }

    fn deal(&mut self) -> u32 {
        self.deals += 1;
        self.dealt_to[(self.deals - 1) % self.dealt_to.len()]
    }

    /// Adds these rows to the census, and splits the keys that are then heavy. Tells whether there were any.
    pub fn split_heavy_keys(&mut self, batches: &[Batch], Census { shard_rows, key_rows }: &mut Census) -> bool {
        let rows: usize = batches.iter().map(|batch| batch.rows).sum();
        let Some(key) = self.key.filter(|_| rows > 0) else { return false };
        let step = (rows / SAMPLE_ROWS).clamp(1, SAMPLE_STEP_MAX);
        let (mut sample, mut next) = (vec![], 0);
        for batch in batches {
            while next < batch.rows {
                sample.push(batch.columns[key].value(next));
                next += step;
            }
            next -= batch.rows;
        }
        let shards = shards_of(&Vector::from_values(&sample, batches[0].columns[key].ty), self.shards);
        for (shard, value) in shards.into_iter().zip(sample).filter(|(_, value)| !self.split.contains(value)) {
            *shard_rows.entry(shard).or_default() += step;
            *key_rows.entry((shard, value)).or_default() += step;
        }
        let known = self.split.len();
        let frequent = key_rows.iter_mut().filter(|(_, rows)| **rows >= HEAVY_MIN_ROWS);
        for ((shard, value), rows) in frequent.sorted_by_key(|(_, rows)| Reverse(**rows)) {
            let all_rows = shard_rows.entry(*shard).or_default();
            if *rows * HEAVY_ONE_IN >= *all_rows && self.split.len() < MAX_SPLIT_KEYS {
                *all_rows -= std::mem::take(rows);
                self.split.push(value.clone());
            }
        }
        key_rows.retain(|(shard, _), rows| *rows * COUNTED_ONE_IN > shard_rows[shard]);
        self.split.len() > known
    }
}

pub(crate) struct Router {
    dealer: Dealer,
    buffers: Vec<Buffer>,
    bytes: usize,
}

impl Router {
    pub fn new(key: Option<usize>, split: Vec<Value>, shards: u32, dealt_to: Vec<u32>) -> Router {
        let buffers = (0..shards).map(|_| Buffer::default()).collect();
        Router { dealer: Dealer::new(key, split, shards, dealt_to), buffers, bytes: 0 }
    }

    /// Routes all the rows, of which it holds no more than its share.
    pub fn route(self, batches: Batches, share: Share) -> BoxStream<'static, Result<Routed>> {
        let routed = stream::try_unfold(Some((self, batches.fuse(), share)), async |state| {
            let Some((mut router, mut batches, share)) = state else { return Ok(None) };
            while router.bytes <= share.bytes()
                && let Some(batch) = batches.try_next().await?
            {
                router.push(batch);
                // The source may never have to wait, and other work shares this thread.
                tokio::task::yield_now().await;
            }
            Ok(Some(match router.take_fullest() {
                Some((shard, rows)) => (Routed::Rows(shard, rows), Some((router, batches, share))),
                None => (Routed::End { split: router.dealer.split }, None),
            }))
        });
        routed.boxed()
    }

    fn push(&mut self, batch: Batch) {
        if self.dealer.key.is_none() {
            let dealt = self.dealer.deal();
            return self.buffer(dealt as usize, batch);
        }
        let mut rows_by_shard = vec![vec![]; self.buffers.len()];
        for (shard, row) in self.dealer.shards_of(&batch).into_iter().zip(0..) {
            rows_by_shard[shard as usize].push(row);
        }
        for (shard, rows) in rows_by_shard.iter().enumerate().filter(|(_, rows)| !rows.is_empty()) {
            let columns = batch.columns.iter().map(|column| column.take(rows)).collect();
            self.buffer(shard, Batch { rows: rows.len(), columns });
        }
    }

    fn buffer(&mut self, shard: usize, mut batch: Batch) {
        // Texts would otherwise keep, and be counted for, those of all the rows that they arrived with.
        for column in &mut batch.columns {
            if let Data::Text(texts) = &mut column.data {
                *texts = texts.gc();
            }
        }
        if batch.rows == 0 {
            return;
        }
        let bytes = batch.size_bytes();
        let buffer = &mut self.buffers[shard];
        self.bytes += bytes;
        buffer.bytes += bytes;
        buffer.rows += batch.rows;
        buffer.batches.push(batch);
    }

    /// Empties the fullest buffer, unless all are empty.
    fn take_fullest(&mut self) -> Option<(u32, Vec<Batch>)> {
        loop {
            let filled = self.buffers.iter_mut().enumerate().filter(|(_, buffer)| buffer.rows > 0);
            let (shard, buffer) = filled.max_by_key(|(_, buffer)| buffer.bytes)?;
            let buffer = std::mem::take(buffer);
            self.bytes -= buffer.bytes;
            if buffer.rows < HEAVY_MIN_ROWS || !self.dealer.split_heavy_keys(&buffer.batches, &mut Census::default()) {
                return Some((shard as u32, buffer.batches));
            }
            buffer.batches.into_iter().for_each(|batch| self.push(batch));
        }
    }
}

/// The shards to which a part deals the rows that belong to none. The parts of a shared load each have shards of their
/// own, which keeps their segments large. A lone load starts anywhere, so that small ones do not all fill one shard.
pub(crate) fn dealt_to(part: Option<(u32, u32)>, shards: u32) -> Vec<u32> {
    match part {
        Some((part, parts)) => (part..shards).step_by(parts as usize).collect(),
        None => (0..shards).cycle().skip(rand::random_range(0..shards) as usize).take(shards as usize).collect(),
    }
}

#[cfg(test)]
mod tests {
    use exact::Type;

    use super::*;

    /// Routes 400,000 rows of `(key, number)` to 8 shards.
    fn route(key_of: impl Fn(i64) -> i64) -> (Vec<Vec<i64>>, Vec<Value>) {
        let mut router = Router::new(Some(0), vec![], 8, (0..8).collect());
        for start in (0..400_000).step_by(4000) {
            let numbers = start..start + 4000;
            let columns = [numbers.clone().map(&key_of).collect(), numbers.collect()];
            let columns = columns.map(|values| Vector::narrow(values, Type::Int8, None)).to_vec();
            router.push(Batch { rows: 4000, columns });
        }
        let mut shards = vec![vec![]; 8];
        while let Some((shard, batches)) = router.take_fullest() {
            for batch in batches {
                shards[shard as usize].extend((0..batch.rows).map(|row| match batch.columns[1].value(row) {
                    Value::Int(number) => number,
                    other => panic!("{other:?}"),
                }));
            }
        }
        (shards, router.dealer.split)
    }

    #[test]
    fn rows_keep_their_order_within_a_shard() {
        let (shards, split) = route(|number| number % 1000);
        assert!(split.is_empty());
        assert!(shards.iter().all(|numbers| numbers.is_sorted()));
    }

    #[test]
    fn a_key_that_is_heavy_in_no_single_window_is_split() {
        let (mut dealer, mut census) = (Dealer::new(Some(0), vec![], 400, vec![0]), Census::default());
        for start in (0..2_000_000).step_by(100_000) {
            let keys = (start..start + 100_000).map(|number| if number % 100 == 0 { 7 } else { number }).collect_vec();
            let window = Batch { rows: 100_000, columns: vec![Vector::narrow(keys.into(), Type::Int8, None)] };
            dealer.split_heavy_keys(&[window], &mut census);
        }
        assert_eq!(dealer.split, [Value::Int(7)]);
        assert!(census.key_rows.len() < 400 * COUNTED_ONE_IN);
    }

    #[test]
    fn a_heavy_key_is_spread_over_all_shards() {
        let (shards, split) = route(|number| if number % 10 < 3 { 7 } else { number });
        assert_eq!(split, [Value::Int(7)]);
        assert_eq!(shards.iter().map(Vec::len).sum::<usize>(), 400_000);
        assert!(shards.iter().all(|numbers| numbers.len() < 55_000));
    }
}
