//! The machines: catalog, placement, repair and gather. Nothing here knows SQL or polynomials.
//!
//! Data lives in immutable segments. Each belongs to a shard, and the map gives every shard three holders
//! within one *placement group* of one or two dozen nodes. A name stands for a manifest, the root of a tree of lists of segments; the
//! catalog holds only the names, the map and the running writes. A node that runs alone is the same code with one
//! holder a shard, an embedded catalog and no port.
//!
//! Each folder uses only those above it:
//!
//! | Folder | Tells how |
//! |---|---|
//! | `placement` | shards are spread over nodes |
//! | `disk` | a node uses its disk |
//! | `catalog` | a node answers without asking the catalog, and how a change is made that cannot be forgotten |
//! | `transport` | nodes call each other, and tell the slow from the dead |
//! | `gate` | work is let in or refused, and in what order it is served |
//! | `replication` | a segment gets its copies, is read from another node, is repaired and is collected |
//! | `commit` | a write becomes visible all at once |
//! | `gather` | an answer is gathered from the shards, and known to be whole |
//! | `control` | nodes come and go, and how healthy they are |
//! | `voters` | the catalog outlives its voters |
//! | `etcd` | the catalog and its voters run on etcd |
//!
//! `node` puts the parts together, `machine` gives them a real disk and network, `simulation` gives them false ones,
//! and [`Cluster`] is the handle through which the engine uses it all. `founding` and `moving` take an operator's word
//! where a starting node could only guess.

mod catalog;
mod cluster;
mod commit;
mod config;
mod context;
mod control;
mod disk;
mod encoding;
mod error;
mod etcd;
mod file;
mod founding;
mod gate;
mod gather;
mod machine;
mod moving;
mod node;
mod placement;
mod remote;
mod replication;
mod retry;
mod segment;
#[cfg(test)]
mod simulation;
mod statement;
mod timeout;
mod transport;
mod voters;

pub use catalog::epitaphs::Epitaph;
pub use catalog::migration;
pub use catalog::proposal::Weight;
pub use catalog::record::INTERRUPTED;
pub use catalog::snapshot::Snapshot;
pub use cluster::Cluster;
pub use commit::change::{Change, Decision};
pub use commit::committer::WriteStatus;
pub use commit::pending::{InterruptedWrite, Pending};
pub use commit::write::Write;
pub use config::{Config, FOUNDERS_WITHOUT_INIT_MIN, Peering, VERIFIED_WITHIN};
pub use control::erasure::Unreached;
pub use control::health::NodeStatus;
pub use control::lookout::Fault;
pub use control::retirement::has_retired;
pub use disk::folder::claimed_cluster;
pub use disk::folder::process_using;
pub use error::{Error, Result};
pub use etcd::acceptance::{recover_lone_node, recover_own_etcd};
pub use etcd::recover::{Changes, Recovered, Sacrifice};
pub use file::SegmentFile;
pub use founding::Initialised;
pub use gate::desk::FillTurn;
pub use gate::ticket::Ticket;
pub use gate::{Class, Turn, UserLoad};
pub use gather::receipt::Complete;
pub use gather::task::{AnyTask, Handler, Task};
pub use placement::losses_survived;
pub use remote::Remote;
pub use replication::names::Names;
pub use replication::scratch::Scratch;
pub use replication::tree::relist::{Draft, Edit};
pub use replication::tree::transplant::{Move, Transplant};
pub use replication::tree::{Item, Link, List, Tree};
pub use retry::{Backoff, Budget};
pub use segment::{NodeId, Place, Segment, Shard, Staged, WriteId};
pub use statement::StatementId;
pub use store::SegmentWriter;
pub use timeout::Timeout;
pub use transport::address::{PEER_PORTS, listen};
pub use transport::credentials::{has_credentials, make_credentials};
pub use transport::latency::LatencyClass;
pub use transport::message::{Health, Incomplete};
