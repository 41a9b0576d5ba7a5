//! The machines: catalog, placement, repair and gather. Nothing here knows SQL or polynomials.
//!
//! Data lives in immutable segments. Each belongs to a shard, and the map gives every shard three holders
//! within one cell of nodes. A name stands for a manifest, which lists segments; the catalog holds only
//! the names, the map and the running writes. A node that runs alone is the same code with one holder a
//! shard, an embedded catalog and no port.
//!
//! | To learn how | Read |
//! |---|---|
//! | a write becomes visible all at once | `write`, then `copies` and `proposal` |
//! | a node gets a segment that it lacks | `fetch` |
//! | a node answers without asking the catalog | `lease` |
//! | an answer is gathered, and known to be whole | `gather`, `receipt`, `peers` |
//! | lost copies return and garbage goes | `repair` |
//! | nodes come and go, and shards move | `steward`, `placement` |
//! | the catalog outlives its voters | `voter` |

mod address;
mod background;
mod catalog;
mod cluster;
mod config;
mod copies;
mod credentials;
mod disk;
mod error;
mod fetch;
mod file;
mod folder;
mod gather;
mod grpc;
mod health;
mod lease;
mod linger;
mod message;
mod node;
mod peers;
mod placement;
mod proposal;
mod receipt;
mod remote;
mod repair;
mod segment;
#[cfg(test)]
mod simulation;
mod snapshot;
mod start;
mod statement;
mod steward;
mod task;
mod tree;
mod view;
mod voter;
mod write;

pub use address::{PEER_PORTS, listen};
pub use background::{BACKGROUND_NICENESS, lower_priority};
pub use cluster::Cluster;
pub use config::{Config, Peering};
pub use credentials::{has_credentials, make_credentials};
pub use error::{Error, Result};
pub use file::SegmentFile;
pub use folder::process_using;
pub use health::{Health, NodeStatus};
pub use placement::{NodeId, losses_survived};
pub use receipt::Complete;
pub use remote::Remote;
pub use segment::{Place, Segment, Shard, Staged, WriteId};
pub use snapshot::Snapshot;
pub use statement::StatementId;
pub use store::SegmentWriter;
pub use task::{AnyTask, Handler, Pace, Task};
pub use write::{Change, Write, WriteStatus};
