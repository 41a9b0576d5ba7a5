//! Immutable, checksummed segments on one disk.
//!
//! A segment is one file, and its name holds the BLAKE3 hash of its content. It is written under a
//! temporary name, synced, renamed, and its folder synced, so a file with a segment's name is either
//! whole or damaged, never unfinished. No byte is handed out before the file has been checked against
//! its name: once a process, and again whenever the file's length or time stamp has changed. Damage
//! that leaves no such trace is found by [`Store::scrub`]. A damaged file is moved aside, after which
//! the segment is simply missing, and that is the only kind of loss that the layers above must handle.
//! A file can also be damaged while it is being read, so readers check its [`Seal`] when they are done.
//! A reader that wants little of a large file may have just those [`Blocks`] checked.
//!
//! Every function here blocks.

mod blocks;
mod id;
mod store;
mod writer;

pub use blocks::Blocks;
pub use id::SegmentId;
pub use store::{Seal, Store};
pub use writer::SegmentWriter;
