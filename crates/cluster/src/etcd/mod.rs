//! The catalog's voters, which the nodes run themselves, each as an etcd in a child process. `catalog` is the client
//! side.
//!
//! Raft assumes that a voter remembers what it has promised. One whose disk was wiped, or put back from
//! a backup, does not, and an old disk looks just like a current one. So no voter that has stopped is
//! trusted. While the others have a leader, it *stays stopped*: the leader removes it from etcd, adds the node again
//! as a learner with an empty folder, and promotes it when it has caught up (`leader`). Only when there
//! is no quorum without the stopped voters do some of them resume, best log first (`resume`). The one
//! exception is a voter that a full disk has stopped under the eyes of its node.
//!
//! Every node keeps a list of the voters, which it gets from its seeds at first and from the voters later
//! (`discovery`). The loop that draws the consequences is in `supervise`. When most voters are gone for good, an
//! operator can `recover` the catalog from one that is left.

pub(crate) mod catalog;
mod clients;
mod discovery;
mod leader;
mod log;
mod membership;
mod process;
pub(crate) mod recover;
mod resume;
mod supervise;
pub(crate) mod voter;
