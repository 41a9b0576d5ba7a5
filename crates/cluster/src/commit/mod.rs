//! Writes: staged first, then published by one compare-and-swap.
//!
//! ```text
//! begin      the catalog has the write as running, which keeps its segments from being collected
//! stage      any node syncs segments on three nodes
//! secure     those copies are confirmed, and any that were lost meanwhile are made again
//! decide     the writer looks at the names as they are, and says what is to become of some (`change`)
//! manifest   each new manifest is staged like one of them, and all that the write answers for is secured
//! declare    its record lists those names, so that they show as pending for as long as the swap could arrive
//! swap       if the write still runs and those names are as they were: all change, and the write is
//!            committed; this takes two steps (`catalog::proposal`)
//! announce   no node can answer the old way any more, and the record is removed
//! look again all that has three copies now, or the outcome is unknown
//! ```
//!
//! A write answers for what it has staged. Unless it [promises only that](crate::Decision::promises_only_new), it also answers for all
//! that its manifests take up from older ones, for which the holders vouch list by list.
//!
//! Whoever gives a write up, its coordinator or the controller, moves the same record from running to
//! failed. One of the two swaps wins, and a late one finds the record changed. So an error is reported
//! only if the swap was never sent or the record is seen to have failed; otherwise the outcome is unknown.

pub(crate) mod change;
pub(crate) mod committer;
pub(crate) mod pending;
mod value;
pub(crate) mod write;
