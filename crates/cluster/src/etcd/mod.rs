//! The catalog's voters, which the nodes run themselves, each as an etcd in a child process. `catalog` is the client
//! side.
//!
//! Raft assumes that a voter remembers what it has promised. One whose disk was wiped, or put back from
//! a backup, does not, and an old disk looks just like a current one. So no voter that has stopped is
//! trusted. It starts again only once a quorum of the others has everything, and if its log is part of their `history`.
//! Otherwise the `leader` has a node learn from nothing, and promotes it when it has caught up (`succession`). Only when there
//! is no quorum without the stopped voters do some of them resume, best log first (`resume`), given `proof` that it is current.
//!
//! Every node keeps a list of the voters, which it gets from its seeds at first and from the voters later
//! (`discovery`), and is a `witness` of what was acknowledged. The loop that draws the consequences is in `supervise`.
//! When none of that starts the catalog, an operator can `recover` it. One that overlooks
//! acknowledged changes leads to a `dispute`.

pub(crate) mod acceptance;
pub(crate) mod catalog;
mod clients;
pub(crate) mod discovery;
mod dispute;
mod election;
#[cfg(test)]
mod histories;
pub(crate) mod history;
mod leader;
mod log;
mod margin;
mod membership;
mod process;
mod proof;
pub(crate) mod recover;
mod resume;
mod strangers;
mod succession;
mod supervise;
mod upkeep;
pub(crate) mod voter;
mod witness;
