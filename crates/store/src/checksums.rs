//! A checksum for each block of a segment, so that a part of it can be verified alone.
//!
//! A BLAKE3 hash is the root of a Merkle tree. The checksums are that tree's values for blocks of 64 KiB, and are kept
//! in a small file of their own. If they merge into the hash in the segment's name, each vouches for its block. So that
//! file needs no trust and no sync: when it is missing or damaged, the segment is verified whole, which makes it anew.

use std::io;

use blake3::hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use blake3::{Hash, Hasher};

use crate::SegmentId;

/// A power of two, as a subtree's length must be.
pub(crate) const BLOCK_BYTES: u64 = 64 << 10;

/// Hashes a stream, and keeps its checksums.
#[derive(Default)]
pub(crate) struct BlockHasher {
    /// Of the blocks before the last.
    checksums: Vec<ChainingValue>,
    last: Box<Hasher>,
}

impl BlockHasher {
    pub fn count(&self) -> u64 {
        self.checksums.len() as u64 * BLOCK_BYTES + self.last.count()
    }

    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.last.count() == BLOCK_BYTES {
                self.checksums.push(self.last.finalize_non_root());
                *self.last = hasher_at(self.checksums.len() as u64 * BLOCK_BYTES);
            }
            let own;
            (own, bytes) = bytes.split_at(bytes.len().min((BLOCK_BYTES - self.last.count()) as usize));
            self.last.update(own);
        }
    }

    /// None for a single block, which has no tree above it.
    pub fn checksums(&self) -> Vec<ChainingValue> {
        self.checksums.iter().copied().chain(self.checksums.first().map(|_| self.last.finalize_non_root())).collect()
    }

    pub fn hash(&self) -> Hash {
        root(&self.checksums()).unwrap_or_else(|| self.last.finalize())
    }
}

impl io::Write for BlockHasher {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The checksums of a segment of two blocks or more, known to be its own.
pub(crate) struct Checksums(Vec<ChainingValue>);

impl Checksums {
    /// None unless these bytes are the segment's checksums.
    pub fn of(id: &SegmentId, stored: &[u8]) -> Option<Checksums> {
        let checksums = stored.as_chunks().0;
        let fit = checksums.len() as u64 == id.bytes.div_ceil(BLOCK_BYTES) && root(checksums)? == id.hash;
        fit.then(|| Checksums(checksums.to_vec()))
    }

    /// Whether this is the content of the block that starts at `offset`.
    pub fn vouch_for(&self, offset: u64, content: &[u8]) -> bool {
        hasher_at(offset).update(content).finalize_non_root() == self.0[(offset / BLOCK_BYTES) as usize]
    }
}

fn hasher_at(offset: u64) -> Hasher {
    let mut hasher = Hasher::new();
    hasher.set_input_offset(offset);
    hasher
}

fn root(checksums: &[ChainingValue]) -> Option<Hash> {
    children(checksums).map(|[left, right]| merge_subtrees_root(&left, &right, Mode::Hash))
}

/// None unless there are two checksums or more.
fn children(checksums: &[ChainingValue]) -> Option<[ChainingValue; 2]> {
    let (left, right) = checksums.split_at(1 << checksums.len().checked_sub(1)?.checked_ilog2()?);
    let merged = |[left, right]: [ChainingValue; 2]| merge_subtrees_non_root(&left, &right, Mode::Hash);
    Some([left, right].map(|checksums| children(checksums).map_or(checksums[0], merged)))
}
