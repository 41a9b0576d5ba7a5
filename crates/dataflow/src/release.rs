//! Giving freed memory back between the phases of a capture.
//!
//! Each phase wants blocks of other sizes than the last one left, and the allocator keeps freed blocks for a second,
//! which is longer than most phases take. Left alone, a capture's resident memory is nearer the sum of its phases than
//! the largest of them. Purging at every `free` instead makes all statements much slower (`journal/capture.md`).

use crate::input::Input;
use crate::step::Step;

/// Work on fewer rows a shard needs too little memory to be worth the page faults that follow a release.
const SHARD_ROWS_MIN: u64 = 400_000;

/// What to do around some work.
#[derive(Clone, Copy)]
pub(crate) struct Release {
    is_due: bool,
}

impl Release {
    pub fn around(step: &Step) -> Release {
        let rows: u64 = step.inputs.values().map(Input::rows).sum();
        Release { is_due: rows >= SHARD_ROWS_MIN * u64::from(step.dataflow.cluster.shard_count()) }
    }

    /// Releases what the process holds in common, and what the calling thread holds for itself.
    pub fn now(self) {
        if self.is_due {
            scheduler::release_memory();
        }
    }
}
