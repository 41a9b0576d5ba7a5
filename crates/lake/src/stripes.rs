//! Dealing a snapshot's rows to the shards.
//!
//! A lake's rows lie anywhere, so any node may read any of them, and all that matters is that each is read once. The files
//! are laid end to end and cut into *stripes*, which are dealt to the shards in turn. A row group belongs to the stripe
//! that its middle lies in. A small file goes whole by its own middle, so that only one shard has to open it.
//!
//! ```text
//! files     |  a  | b |          c          | d |
//! stripes   | shard 0   | shard 1   | shard 2   |     a, b → 0;  c's row groups → 0, 1, 2;  d → 2
//! ```

use std::ops::Range;
use std::sync::Arc;

use exact::Bounds;

use crate::scan::RowGroupTest;
use crate::snapshot::{DataFile, Snapshot};

/// A query of a few days should keep many shards busy, so a long table has many stripes for each.
const STRIPE_BYTES_MAX: u64 = 128 << 20;
const SMALL_FILE_BYTES: u64 = 4 << 20;

/// The rows of some shards.
#[derive(Clone)]
pub struct Share {
    pub shards: Vec<u32>,
    /// Among how many the rows are dealt.
    pub shard_count: u32,
}

/// Deals the files of one snapshot.
#[derive(Clone, Copy)]
pub(crate) struct Stripes {
    bytes: u64,
    shard_count: u64,
}

impl Stripes {
    pub fn new(snapshot: &Snapshot, shard_count: u32) -> Stripes {
        let shard_count = u64::from(shard_count);
        let all_bytes = snapshot.end.max(1);
        let turns = all_bytes.div_ceil(shard_count * STRIPE_BYTES_MAX);
        Stripes { bytes: all_bytes.div_ceil(shard_count * turns), shard_count }
    }

    /// The shard of a row group whose middle is so far into a file.
    pub fn shard_at(self, file: &Range<u64>, offset: u64) -> u32 {
        let length = file.end - file.start;
        let offset = if length <= SMALL_FILE_BYTES { length / 2 } else { offset.min(length - 1) };
        ((file.start + offset) / self.bytes % self.shard_count) as u32
    }

    /// The shards that may have some of a file.
    pub fn shards_of(self, file: &Range<u64>) -> impl Iterator<Item = u32> {
        let length = file.end - file.start;
        let offsets = (0..length).step_by(self.bytes as usize).take(self.shard_count as usize);
        offsets.chain([length]).map(move |offset| self.shard_at(file, offset))
    }
}

impl Snapshot {
    /// The files that pass, each with its place when all are laid end to end.
    fn laid_out(&self, test: &RowGroupTest) -> impl Iterator<Item = (Range<u64>, &Arc<DataFile>)> {
        let passing = self.files.iter().filter(|(_, file)| {
            test(&|position| self.shown[position].as_ref().map_or(Bounds::ANY, |place| file.bounds(*place)))
        });
        passing.map(|(start, file)| (*start..start.saturating_add(file.object.file.bytes), file))
    }

    /// Those of which the share may have a part.
    pub(crate) fn files_of(&self, share: &Share, test: &RowGroupTest) -> Vec<(Range<u64>, Arc<DataFile>)> {
        let stripes = Stripes::new(self, share.shard_count);
        let is_ours = |extent: &Range<u64>| stripes.shards_of(extent).any(|shard| share.shards.contains(&shard));
        self.laid_out(test).filter(|(extent, _)| is_ours(extent)).map(|(extent, file)| (extent, file.clone())).collect()
    }

    /// The shards that may have rows which pass, some of them more than once.
    pub fn shards_with(&self, test: &RowGroupTest, shard_count: u32) -> Vec<u32> {
        let stripes = Stripes::new(self, shard_count);
        self.laid_out(test).flat_map(|(extent, _)| Vec::from_iter(stripes.shards_of(&extent))).collect()
    }

    /// The same snapshot for a node that reads no more than this share.
    pub fn narrowed(&self, share: &Share) -> Snapshot {
        let all: RowGroupTest = Arc::new(|_| true);
        let files = self.files_of(share, &all).into_iter().map(|(extent, file)| (extent.start, file)).collect();
        Snapshot { files, columns: self.columns.clone(), shown: self.shown.clone(), ..*self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shard_of_any_row_group_opens_its_file() {
        for (stripe_bytes, shard_count) in [(1 << 20, 3), (5 << 20, 7), (100 << 20, 2), (1 << 20, 200)] {
            let stripes = Stripes { bytes: stripe_bytes + 13, shard_count };
            for file in [0..100, 777..(4 << 20) + 777, 3 << 20..40 << 20, 99 << 20..104 << 20] {
                let opening = Vec::from_iter(stripes.shards_of(&file));
                let offsets = (0..file.end - file.start + 5000).step_by(4999);
                assert!(offsets.map(|offset| stripes.shard_at(&file, offset)).all(|shard| opening.contains(&shard)));
            }
        }
    }
}
