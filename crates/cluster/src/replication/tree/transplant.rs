//! Giving another cluster's trees a place in this one, for a restore.
//!
//! A file keeps its bytes. Its id changes, since that names a write and a shard, and so every list is made anew. Each old
//! chunk gives one new chunk, whatever tree it is reached from. Versions therefore share as much as they did.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use store::SegmentId;

use super::{Item, Link, List, Tree};
use crate::encoding::encode;
use crate::{Cluster, Draft, Place, Result, Segment, Shard, Staged, WriteId};

/// Where the segments of another cluster go.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Move {
    pub write: WriteId,
    pub shards_then: u32,
    pub shards_now: u32,
}

impl Move {
    /// The shard that takes an old one's files: that in which its range of hashes begins.
    pub fn shard(self, then: Shard) -> Shard {
        (u64::from(then) * u64::from(self.shards_now) / u64::from(self.shards_then)) as Shard
    }

    /// The old shards whose files a shard takes.
    pub fn sources(self, now: Shard) -> Range<Shard> {
        let first =
            |now: Shard| (u64::from(now) * u64::from(self.shards_then)).div_ceil(self.shards_now.into()) as Shard;
        first(now)..first(now + 1)
    }

    /// The id that a file gets.
    pub fn apply(self, mut file: Segment) -> Segment {
        let place = file.shard().map_or(Place::Replicated, |shard| Place::Shard(self.shard(shard)));
        (file.0.owner, file.0.tag) = (self.write.0, place.tag());
        file
    }
}

impl Tree {
    /// The segment of its index.
    pub fn index(self) -> Segment {
        self.0
    }
}

/// The new lists of one shard.
pub struct Transplant {
    write: WriteId,
    place: Place,
    contents: BTreeMap<Segment, Bytes>,
}

impl Transplant {
    pub fn new(write: WriteId, shard: Shard) -> Transplant {
        Transplant { write, place: Place::Shard(shard), contents: BTreeMap::new() }
    }

    /// Makes a list of what has been moved here.
    pub fn list(&mut self, links: Vec<Link>, items: Vec<Item>) -> Result<Link> {
        let list = List::new(links, items);
        list.check(self.place)?;
        let content = encode(&list);
        let id = Segment(SegmentId::of(self.write.0, self.place.tag(), &content));
        self.contents.insert(id, content);
        Ok(list.link(id))
    }

    /// What has to be staged in the shard.
    pub fn into_contents(self) -> Vec<Bytes> {
        self.contents.into_values().collect()
    }
}

impl Cluster {
    /// Stages the index over these heads. All that is beneath them must be among what the commit is given as staged.
    pub async fn tree_over(&self, write: WriteId, mut heads: Vec<Link>) -> Result<(Draft, Staged)> {
        heads.sort_by_key(|head| head.list.shard());
        let shards = heads.iter().filter_map(|head| head.list.shard()).collect();
        let index = self.stage_bytes(write, Place::Replicated, encode(&List::new(heads, Vec::new()))).await?;
        let draft =
            Draft { tree: Tree(index.segment), base: None, added: Vec::new(), lists: vec![index.segment], shards };
        Ok((draft, index))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_old_shard_is_a_source_of_just_the_one_that_takes_it() {
        for (shards_then, shards_now) in [(1, 7), (7, 1), (8, 8), (12, 5), (5, 12)] {
            let moving = Move { write: WriteId(1), shards_then, shards_now };
            let pairs = (0..shards_now).flat_map(|now| moving.sources(now).map(move |then| (then, now)));
            assert!(pairs.eq((0..shards_then).map(|then| (then, moving.shard(then)))));
        }
    }
}
