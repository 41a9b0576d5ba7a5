//! Which shard a row goes to.
//!
//! Rows are looked at a *window* at a time for a *heavy* key: one that makes up a large part of its shard. From then on
//! that key's rows are dealt out instead of hashed, and the table remembers the key as split. The test compares a key with
//! its own shard and not with the whole load, so it needs no word from the other nodes that load at the same time.
//!
//! The same rows are always routed alike, so an exchange can have some of them sent again.

use std::collections::HashMap;

use cluster::Shard;
use dataflow::Batches;
use exact::{Result, Value, Vector};
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use tables::{key_hashes, shard_of};
use term_executor::Batch;

const WINDOW_BYTES: usize = 32 << 20;
/// Fewer rows than this cannot unbalance anything, unless they are so wide that they fill this much.
const HEAVY_MIN_ROWS: usize = 10_000;
const HEAVY_MIN_BYTES: usize = 4 << 20;
/// A heavy key has at least one in this many of its shard's rows.
const HEAVY_ONE_IN: usize = 3;
/// A prime, so that it keeps step with no pattern in the rows.
const SAMPLE_ONE_IN: usize = 37;
/// Each split key makes joins copy the rows that match it to every shard.
const MAX_SPLIT_KEYS: usize = 64;

/// What comes out of a [`Router`].
pub(crate) enum Routed {
    /// Rows, and the shard of each.
    Rows(Batch, Vec<Shard>),
    /// The last item, with the keys whose rows may be in any shard.
    End { split: Vec<Value> },
}

pub(crate) struct Router {
    /// Without one, all rows are dealt out.
    key: Option<usize>,
    shards: u32,
    /// The shards that are dealt to, in turn.
    dealt_to: Vec<Shard>,
    deals: usize,
    split: Vec<Value>,
}

impl Router {
    pub fn new(key: Option<usize>, split: Vec<Value>, shards: u32, dealt_to: Vec<Shard>) -> Router {
        Router { key, shards, dealt_to, deals: 0, split }
    }

    /// Routes all the rows, of which it holds no more than a window.
    pub fn route(self, batches: Batches) -> BoxStream<'static, Result<Routed>> {
        let windows = stream::try_unfold(Some((self, batches.fuse())), async |state| {
            let Some((mut router, mut batches)) = state else { return Result::Ok(None) };
            let (mut window, mut bytes) = (vec![], 0);
            while bytes < WINDOW_BYTES
                && let Some(batch) = batches.try_next().await?
            {
                bytes += batch.size_bytes();
                window.push(batch);
                // The source may never have to wait, and other work shares this thread.
                tokio::task::yield_now().await;
            }
            if window.is_empty() {
                return Ok(Some((vec![Routed::End { split: router.split }], None)));
            }
            router.split_heavy_keys(&window, bytes);
            let routed = window.into_iter().map(|batch| router.address(batch)).collect_vec();
            Ok(Some((routed, Some((router, batches)))))
        });
        windows.map_ok(|routed| stream::iter(routed).map(Ok)).try_flatten().boxed()
    }

    fn address(&mut self, batch: Batch) -> Routed {
        let dealt = self.dealt_to[self.deals % self.dealt_to.len()];
        self.deals += 1;
        let shards = match self.key.map(|key| &batch.columns[key]) {
            None => vec![dealt; batch.rows],
            Some(keys) => {
                let split_hashes = key_hashes(&Vector::from_values(&self.split, keys.ty));
                let is_split = |row, hash| split_hashes.contains(&hash) && self.split.contains(&keys.value(row));
                let shard = |(row, hash)| if is_split(row, hash) { dealt } else { shard_of(hash, self.shards) };
                key_hashes(keys).into_iter().enumerate().map(shard).collect()
            }
        };
        Routed::Rows(batch, shards)
    }

    fn split_heavy_keys(&mut self, window: &[Batch], bytes: usize) {
        let Some(key) = self.key else { return };
        // The rows of each key, by estimate, and the turn at which it was first seen.
        let mut counts = HashMap::<Value, (usize, usize)>::new();
        let (mut next, mut rows) = (0, 0);
        for batch in window {
            while next < rows + batch.rows {
                counts.entry(batch.columns[key].value(next - rows)).or_insert((0, next)).0 += SAMPLE_ONE_IN;
                next += SAMPLE_ONE_IN;
            }
            rows += batch.rows;
        }
        counts.retain(|value, _| !self.split.contains(value));
        let home = |value: &Value| shard_of(value.stable_hash(), self.shards) as usize;
        let mut hashed_rows = vec![0; self.shards as usize];
        counts.iter().for_each(|(value, (count, _))| hashed_rows[home(value)] += count);
        let is_many = |count: usize| {
            count >= HEAVY_MIN_ROWS || (count > 2 * SAMPLE_ONE_IN && count * (bytes / rows) >= HEAVY_MIN_BYTES)
        };
        let many = counts.into_iter().filter(|(_, (count, _))| is_many(*count));
        for (value, (count, _)) in many.sorted_by_key(|(_, counted)| *counted).rev() {
            if count * HEAVY_ONE_IN >= hashed_rows[home(&value)] && self.split.len() < MAX_SPLIT_KEYS {
                hashed_rows[home(&value)] -= count;
                self.split.push(value);
            }
        }
    }
}

/// The shards to which a part deals the rows that belong to none. The parts of a shared load each have shards of their
/// own, which keeps their segments large. A lone load starts anywhere, so that small ones do not all fill one shard.
pub(crate) fn dealt_to(part: Option<(u32, u32)>, shards: u32) -> Vec<u32> {
    match part {
        Some((part, parts)) => (part..shards).step_by(parts as usize).collect(),
        None => all_from(rand::random_range(0..shards), shards),
    }
}

/// All shards, beginning with this one.
pub(crate) fn all_from(first: Shard, shards: u32) -> Vec<Shard> {
    (first..shards).chain(0..first).collect()
}

#[cfg(test)]
mod tests {
    use exact::Type;

    use super::*;

    /// Routes 400,000 rows of `(key, number)` to 8 shards.
    fn route(key_of: impl Fn(i64) -> i64) -> (Vec<Vec<i64>>, Vec<Value>) {
        let batch = |start: i64| {
            let numbers = start..start + 4000;
            let columns = [numbers.clone().map(&key_of).collect(), numbers.collect()];
            Ok(Batch { rows: 4000, columns: columns.map(|values| Vector::narrow(values, Type::Int8, None)).to_vec() })
        };
        let batches = stream::iter((0..400_000).step_by(4000).map(batch).collect_vec()).boxed();
        let mut numbers = vec![vec![]; 8];
        for routed in futures::executor::block_on_stream(Router::new(Some(0), vec![], 8, all_from(0, 8)).route(batches))
        {
            match routed.unwrap() {
                Routed::Rows(batch, shards) => {
                    for (number, shard) in batch.columns[1].values().zip(shards) {
                        let Value::Int(number) = number else { panic!("{number:?}") };
                        numbers[shard as usize].push(number);
                    }
                }
                Routed::End { split } => return (numbers, split),
            }
        }
        panic!("routed rows close with an end")
    }

    #[test]
    fn rows_keep_their_order_within_a_shard() {
        let (shards, split) = route(|number| number % 1000);
        assert!(split.is_empty());
        assert!(shards.iter().all(|numbers| numbers.is_sorted()));
    }

    #[test]
    fn a_heavy_key_is_spread_over_all_shards() {
        let (shards, split) = route(|number| if number % 10 < 3 { 7 } else { number });
        assert_eq!(split, [Value::Int(7)]);
        assert_eq!(shards.iter().map(Vec::len).sum::<usize>(), 400_000);
        assert!(shards.iter().all(|numbers| numbers.len() < 55_000));
    }
}
