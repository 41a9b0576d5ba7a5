//! Segments, and where they belong.

use std::fmt;

use serde::{Deserialize, Serialize};
use store::SegmentId;

/// A node's number, which is never given to another.
pub type NodeId = u32;

/// A number below [`crate::Cluster::shard_count`].
pub type Shard = u32;

/// Where the copies of a segment belong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Place {
    /// On the nodes that hold the shard.
    Shard(Shard),
    /// On any three nodes, and cached by every node that reads it.
    Replicated,
}

impl Place {
    pub(crate) fn tag(self) -> u32 {
        match self {
            Place::Shard(shard) => shard,
            Place::Replicated => u32::MAX,
        }
    }
}

/// Names a write in all of the cluster: the catalog's revision when it began, unless it is a [`crate::Scratch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriteId(pub(crate) u64);

/// Names immutable bytes. Any node can read them while their write runs or a snapshot that lists them is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Segment(pub(crate) SegmentId);

impl Segment {
    /// Where its copies belong.
    pub fn place(&self) -> Place {
        if self.0.tag == Place::Replicated.tag() { Place::Replicated } else { Place::Shard(self.0.tag) }
    }

    /// Absent if it is replicated.
    pub fn shard(&self) -> Option<Shard> {
        if let Place::Shard(shard) = self.place() { Some(shard) } else { None }
    }

    /// Its length.
    pub fn bytes(&self) -> u64 {
        self.0.bytes
    }

    /// A text that no other segment has. What `Display` gives is cut short for people, and two segments can share it.
    pub fn file_name(&self) -> String {
        self.0.to_string()
    }

    /// The BLAKE3 hash of its bytes.
    pub fn checksum(&self) -> [u8; 32] {
        self.0.checksum()
    }

    /// The write that it was staged under.
    pub fn write(&self) -> WriteId {
        WriteId(self.0.owner)
    }

    /// The shard whose holders keep the durable copies.
    pub fn home(&self, shard_count: u32) -> Shard {
        match self.place() {
            Place::Shard(shard) => shard,
            Place::Replicated => self.0.scatter() % shard_count,
        }
    }
}

impl fmt::Display for Segment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.place() {
            Place::Shard(shard) => write!(f, "segment {:?} of shard {shard}", self.0),
            Place::Replicated => write!(f, "segment {:?}", self.0),
        }
    }
}

/// A segment with all its copies synced. Only staging makes one, and a commit takes nothing else.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Staged {
    pub(crate) segment: Segment,
    pub(crate) copies: Vec<NodeId>,
}

impl Staged {
    /// The segment that was staged.
    pub fn segment(&self) -> Segment {
        self.segment
    }
}
