//! etcd, as the `catalog` of a cluster and as the `host` of its voters, each of which is a child `process` of its node.
//!
//! Nothing here decides when a voter starts or who votes; [`crate::voters`] does. When that cannot start the catalog, an
//! operator can `recover` it.

pub(crate) mod acceptance;
pub(crate) mod catalog;
mod clients;
mod election;
pub(crate) mod forwarding;
mod host;
mod log;
mod process;
pub(crate) mod recover;
mod shared_look;
mod upkeep;
pub(crate) mod voter;
