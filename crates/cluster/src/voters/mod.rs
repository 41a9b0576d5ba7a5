//! How the catalog outlives its voters, which the nodes run themselves.
//!
//! Raft assumes that a voter remembers what it has promised. One whose disk was wiped, or put back from
//! a backup, does not, and an old disk looks just like a current one. So no voter that has stopped is
//! trusted. It starts again only once a quorum of the others has everything, and if its log is part of their `history`.
//! Otherwise the `leader` has a node learn from nothing, and promotes it when it has caught up (`succession`). Only when there
//! is no quorum without the stopped voters do some of them resume, best log first (`resume`), given `proof` that it is current.
//!
//! Every node keeps a list of the voters, which it gets from its seeds at first and from the voters later
//! (`discovery`), and is a `witness` of what was acknowledged. A recovery that overlooks some of that leads to a `dispute`.
//!
//! ```text
//! what a node has `known` ─┬→ `course`:    what becomes of its own voter ─┐
//! the others' reports ─────┼→ `leader`:    which member changes          ─┼→ `rounds` → `host`
//!                          └→ `discovery`: whom to ask next, and when    ─┘
//! ```
//!
//! All of those decisions are plain functions, which neither wait nor lock. `rounds` alone feeds them and carries them
//! out, on a `host`. That is `etcd` on a real machine, and a model of it in the simulation.

mod course;
pub(crate) mod discovery;
mod dispute;
#[cfg(test)]
mod histories;
pub(crate) mod history;
pub(crate) mod host;
pub(crate) mod known;
mod leader;
mod margin;
pub(crate) mod membership;
mod proof;
mod prospects;
pub(crate) mod resume;
mod rounds;
pub(crate) mod strangers;
mod succession;
pub(crate) mod supervisor;
mod troubles;
mod witness;
