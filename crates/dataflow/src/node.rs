//! One node's means of running plans.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use algebra::Thresholds;
use cluster::{Cluster, Shard};
use exact::Result;
use futures::stream::BoxStream;
use lake::Lakes;
use lake::files::Stores;
use term_executor::Batch;

use crate::budget::Budget;
use crate::cache::Cache;
use crate::cached::Declined;
use crate::crowding::Line;
use crate::exchange::{DiskFaults, Inboxes};
use crate::open_terms::OpenTerms;
use crate::pools::{PriorityPools, Queue};
use crate::stand_in::StandIns;
use crate::warm::Asked;
use crate::wired::{Companies, Room};

/// That one node coordinates. Each has every node hold up to an eighth of its memory.
const MAX_SHUFFLES: usize = 2;
const MAX_WAITING_SHUFFLES: usize = 256;
const SHUFFLE_QUANTUM: Duration = Duration::from_secs(30);

/// Dropping the stream frees the work behind it, on every node. After an error it yields nothing more.
pub type Batches = BoxStream<'static, Result<Batch>>;

/// Runs plans on the cluster, with this node as their coordinator. Cheap to clone.
#[derive(Clone)]
pub struct Dataflow {
    pub cluster: Cluster,
    pub node: Arc<Node>,
    /// The most rows that are expected to be brought to one node, or copied to all, where a shuffle would do instead.
    pub gather_limit_rows: u64,
    /// Those of the statement. They travel with each of its stages.
    pub thresholds: Thresholds,
    /// Whether an analyst waits for the statement, however dear its stages are.
    pub is_awaited: bool,
    /// Whether it fills the cache. An analyst may then come to wait for it at any time.
    pub fills_cache: bool,
    /// Whether something larger starts again if this is crowded out.
    pub is_part_of_attempt: bool,
}

/// What all statements on a node share.
pub struct Node {
    pub cores: usize,
    pub pools: PriorityPools,
    /// For the results of stages, between the stage that makes them and the one that reads them.
    pub transit: Arc<Budget>,
    pub cache: Cache,
    /// Apart from the cache, so that they displace no level.
    pub circuits: Cache,
    pub lakes: Arc<Lakes>,
    pub reservations: Arc<tables::Reservations>,
    pub(crate) asked: Asked,
    pub(crate) companies: Companies,
    pub(crate) declined: Declined,
    pub(crate) room: Room,
    pub(crate) table_executor: table_executor::Executor,
    pub(crate) open_terms: OpenTerms,
    /// What the caches and the open terms may take together, unless all those terms are in use.
    kept_bytes_max: usize,
    pub(crate) shuffles: Queue,
    pub(crate) disk_faults: DiskFaults,
    pub(crate) stand_ins: StandIns,
    pub(crate) inboxes: Arc<Inboxes>,
    /// The queries that wait for memory.
    pub(crate) crowded_out: Line,
}

impl Node {
    /// Queries spill into `scratch`.
    pub fn new(cores: usize, memory_bytes: usize, scratch: &Path, stores: Stores) -> Result<Node> {
        // Each share is a ceiling for one use, and they add up to more than the whole. Only open terms and the caches
        // keep theirs filled, and they give way to statements.
        let share = |sixteenths: usize| memory_bytes / 16 * sixteenths;
        Ok(Node {
            cores,
            pools: PriorityPools::new(cores, share(6)),
            transit: Budget::new(share(4)),
            cache: Cache::new(share(2), ["whatif_cache_bytes", "whatif_cache_evictions_total"]),
            circuits: Cache::new(share(5), ["whatif_circuit_bytes", "whatif_circuit_evictions_total"]),
            lakes: Arc::new(Lakes::new(stores, share(1))),
            reservations: Arc::default(),
            asked: Asked::default(),
            companies: Companies::default(),
            declined: Declined::default(),
            room: Room::new(share(5), cores),
            table_executor: table_executor::Executor::new(share(5), scratch)?,
            open_terms: OpenTerms::new(share(6)),
            kept_bytes_max: share(8),
            shuffles: Queue::new(
                "queries that move rows between shards",
                MAX_SHUFFLES,
                MAX_WAITING_SHUFFLES,
                SHUFFLE_QUANTUM,
            ),
            disk_faults: DiskFaults::default(),
            stand_ins: StandIns::new(share(4)),
            inboxes: Arc::default(),
            crowded_out: Default::default(),
        })
    }

    /// A circuit has its own copy of most terms that it serves, so those lie idle. They are to leave statements their memory.
    pub(crate) fn close_idle_terms(&self) {
        self.open_terms.limit_idle(self.kept_bytes_max.saturating_sub(self.circuits.bytes() + self.cache.bytes()));
    }

    /// Ends when a cache has been given a value whose manifest is not known to be current.
    pub(crate) async fn doubted(&self) {
        tokio::select! {
            () = self.cache.doubted.notified() => {}
            () = self.circuits.doubted.notified() => {}
        }
    }
}

/// Open terms go first, since they are sooner read again than a circuit is built, and that sooner than a level is made.
impl scheduler::Caches for Node {
    fn give_way(&self, bytes: usize) -> usize {
        let freed_bytes = self.open_terms.give_way(bytes);
        if freed_bytes < bytes {
            self.room.note_pressure();
        }
        let further =
            |freed: usize, cache: &Cache| freed + if freed < bytes { cache.give_way(bytes - freed) } else { 0 };
        [&self.circuits, &self.cache].into_iter().fold(freed_bytes, further)
    }
}

impl Dataflow {
    /// All the cluster's shards.
    pub fn shards(&self) -> Vec<Shard> {
        (0..self.cluster.shard_count()).collect()
    }
}
