//! Running a task on every shard, exactly once as far as the answer can tell.
//!
//! Requests go down a tree (see `transport::tree`) to the nodes that hold the shards, and outputs are combined on the
//! way back. A request is answered for all its shards or not at all.
//!
//! If a node fails or is silent, its shards are covered again without it, while its request stays
//! out. Whichever finishes first counts and the other is dropped, so they are never mixed:
//!
//! ```text
//! cover {0..8} ─┬─ A {0 1 2 3} ✓
//!               └─ B {4 5 6 7} silent ── races ── cover {4 5 6 7} ─┬─ A {5} ✓
//!                                                                  └─ C {4 6 7} ✓
//! ```
//!
//! A relay that cannot reach some shard declines, and its caller then asks those below it directly. A holder that
//! cannot reach what its task reads is followed by the other holders, whose links may be better.
//!
//! While an analyst waits, the same is done for a node that merely lags behind its siblings, but with *hedged*
//! requests. A node runs only one of those at a time, so under overload, when many lag, they add next to nothing.
//! Two nodes may be in trouble, so a request in another's place can lag too. Hedges and races come out of one budget
//! (see `retry`), and a node is called unreachable only if nothing was heard of it for the whole timeout.
//!
//! That is exact by construction, and the receipts are checked at the end all the same. Everything is
//! one tree of futures, so dropping its root cancels the work on every node (see also `retention`).

mod admission;
mod cover;
pub(crate) mod gatherer;
pub(crate) mod receipt;
mod retention;
pub(crate) mod task;
