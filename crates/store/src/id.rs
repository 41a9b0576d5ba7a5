//! A segment's name.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Names a segment by its content, and by two labels that mean nothing to the store.
///
/// Equal content under different labels is stored twice. That lets one owner's segments be removed
/// without asking whether another owner is about to write the same bytes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    /// Who wrote it.
    pub owner: u64,
    /// Where it belongs.
    pub tag: u32,
    /// Its length.
    pub bytes: u64,
    #[serde(with = "serde_bytes")]
    pub(crate) hash: [u8; 32],
}

impl SegmentId {
    /// The name that this content has under these labels.
    pub fn of(owner: u64, tag: u32, content: &[u8]) -> SegmentId {
        SegmentId { owner, tag, bytes: content.len() as u64, hash: blake3::hash(content).into() }
    }

    /// The BLAKE3 hash of its bytes.
    pub fn checksum(&self) -> [u8; 32] {
        self.hash
    }

    /// A number that is spread evenly over segments.
    pub fn scatter(&self) -> u32 {
        u32::from_le_bytes([self.hash[0], self.hash[1], self.hash[2], self.hash[3]])
    }

    pub(crate) fn parse(name: &str) -> Option<SegmentId> {
        let mut parts = name.splitn(4, '-');
        Some(SegmentId {
            owner: parts.next()?.parse().ok()?,
            tag: u32::from_str_radix(parts.next()?, 16).ok()?,
            bytes: parts.next()?.parse().ok()?,
            hash: blake3::Hash::from_hex(parts.next()?).ok()?.into(),
        })
    }
}

/// The name of the segment's file.
impl fmt::Display for SegmentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:x}-{}-{}", self.owner, self.tag, self.bytes, blake3::Hash::from(self.hash))
    }
}

impl fmt::Debug for SegmentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:x}-{:08x}", self.owner, self.tag, self.scatter())
    }
}
