//! Verifying a part of a segment.
//!
//! A BLAKE3 hash is the root of a tree. The values in that tree for a segment's blocks are its *checks*, and are kept
//! in a small file of their own. If they merge into the hash in the segment's name, each vouches for its block. So that
//! file needs no trust and no sync: when it is missing or damaged, the segment is verified whole, which makes it anew.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use blake3::hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use blake3::{Hash, Hasher};

use crate::{Seal, SegmentId};

/// A power of two, as a subtree's length must be.
const BLOCK_BYTES: u64 = 64 << 10;

/// Hashes a stream, and keeps its checks.
#[derive(Default)]
pub(crate) struct BlockHasher {
    /// Of the blocks before the last.
    checks: Vec<ChainingValue>,
    last: Box<Hasher>,
}

impl BlockHasher {
    pub fn count(&self) -> u64 {
        self.checks.len() as u64 * BLOCK_BYTES + self.last.count()
    }

    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.last.count() == BLOCK_BYTES {
                self.checks.push(self.last.finalize_non_root());
                *self.last = hasher_at(self.checks.len() as u64 * BLOCK_BYTES);
            }
            let own;
            (own, bytes) = bytes.split_at(bytes.len().min((BLOCK_BYTES - self.last.count()) as usize));
            self.last.update(own);
        }
    }

    /// None for a single block, which has no tree above it.
    pub fn checks(&self) -> Vec<ChainingValue> {
        self.checks.iter().copied().chain(self.checks.first().map(|_| self.last.finalize_non_root())).collect()
    }

    pub fn hash(&self) -> Hash {
        root(&self.checks()).unwrap_or_else(|| self.last.finalize())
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

/// A segment's file that has not been verified whole. Of its bytes, only those that pass here may be used.
pub struct Blocks {
    file: File,
    seal: Seal,
    bytes: u64,
    /// Of the blocks that have yet to pass.
    checks: Vec<Option<ChainingValue>>,
}

impl Blocks {
    /// None unless these are the segment's checks.
    pub(crate) fn new(id: &SegmentId, file: File, seal: Seal, checks: &[u8]) -> Option<Blocks> {
        let checks = checks.as_chunks().0;
        (checks.len() as u64 == id.bytes.div_ceil(BLOCK_BYTES) && root(checks)? == id.hash).then_some(())?;
        Some(Blocks { file, seal, bytes: id.bytes, checks: checks.iter().copied().map(Some).collect() })
    }

    /// None unless the range is within the segment, and intact.
    pub fn verify(&mut self, range: Range<u64>) -> Option<()> {
        (range.end <= self.bytes).then_some(())?;
        let mut buffer = vec![0; BLOCK_BYTES as usize];
        for block in range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES) {
            let Some(check) = self.checks[block as usize] else { continue };
            let start = block * BLOCK_BYTES;
            let content = &mut buffer[..BLOCK_BYTES.min(self.bytes - start) as usize];
            self.file.read_exact_at(content, start).ok()?;
            (hasher_at(start).update(content).finalize_non_root() == check).then_some(())?;
            self.checks[block as usize] = None;
        }
        Some(())
    }

    /// The same, with the bytes.
    pub fn read(&mut self, range: Range<u64>) -> Option<Vec<u8>> {
        self.verify(range.clone())?;
        let mut content = vec![0; range.end.checked_sub(range.start)? as usize];
        self.file.read_exact_at(&mut content, range.start).ok()?;
        self.seal.is_intact().then_some(content)
    }

    /// It also tells where the file is.
    pub fn into_seal(self) -> Seal {
        self.seal
    }
}

fn hasher_at(offset: u64) -> Hasher {
    let mut hasher = Hasher::new();
    hasher.set_input_offset(offset);
    hasher
}

fn root(checks: &[ChainingValue]) -> Option<Hash> {
    children(checks).map(|[left, right]| merge_subtrees_root(&left, &right, Mode::Hash))
}

/// None unless there are two checks or more.
fn children(checks: &[ChainingValue]) -> Option<[ChainingValue; 2]> {
    let (left, right) = checks.split_at(1 << checks.len().checked_sub(1)?.checked_ilog2()?);
    let merged = |[left, right]: [ChainingValue; 2]| merge_subtrees_non_root(&left, &right, Mode::Hash);
    Some([left, right].map(|checks| children(checks).map_or(checks[0], merged)))
}
