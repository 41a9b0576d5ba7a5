//! Giving freed memory back between the phases of a capture.
//!
//! Each phase wants blocks of other sizes than the last one left, and the allocator keeps freed blocks for a second,
//! which is longer than most phases take. Left alone, a capture's resident memory is nearer the sum of its phases than
//! the largest of them. Purging at every `free` instead makes all statements much slower (`journal/capture.md`).

use crate::input::{Input, Inputs};

/// Work on fewer rows needs too little memory to be worth the page faults that follow a release.
const ROWS_MIN: u64 = 100_000;

/// What to do around some work.
#[derive(Clone, Copy)]
pub(crate) struct Release {
    is_due: bool,
}

impl Release {
    pub fn around(inputs: &Inputs) -> Release {
        Release { is_due: inputs.values().map(Input::rows).sum::<u64>() >= ROWS_MIN }
    }

    /// Releases what the process holds in common, and what the calling thread holds for itself.
    pub fn now(self) {
        if self.is_due {
            scheduler::release_memory();
        }
    }
}
