//! Immutable, checksummed segments on one disk.
//!
//! A segment is one file, and its name holds the BLAKE3 hash of its content. It is written under a temporary name,
//! synced, renamed, and its folder synced, so a file with a segment's name is either whole or damaged, never
//! unfinished.
//!
//! The disk is never trusted. Every read copies bytes into memory and then checks *that copy* against the name, so it
//! does not matter when the damage came or whether it left a trace. [`Store::read`] does so for a whole segment, and a
//! [`SegmentReader`] for any range of one. Nothing is mapped and no path is handed out.
//!
//! A damaged file is moved aside, after which the segment is simply missing. That is the only kind of loss that the
//! layers above must handle. Damage where nobody reads is found by [`Store::scrub`]. A file that cannot be read is missing
//! too, for the moment, but stays where it is. The store deletes neither until it has a good copy, or is told to.
//!
//! Every function here blocks.

mod checksums;
mod id;
mod reader;
mod space;
mod store;
mod writer;

pub use id::SegmentId;
pub use reader::{Aligned, SegmentReader};
pub use space::{Space, allocate, allocate_ahead, allocate_up_to};
pub use store::Store;
pub use writer::SegmentWriter;
