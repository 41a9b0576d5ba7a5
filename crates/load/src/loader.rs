//! One node's means of loading.

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use dataflow::{Dataflow, Queue};
use lake::files::Stores;
use parking_lot::Mutex;

use crate::generator::Generator;
use crate::precedence::Claims;

/// Loads that a node coordinates at once, and that wait to.
const MAX_LOADS: usize = 8;
const MAX_WAITING_LOADS: usize = 64;
const MAX_WAITING_PARTS: usize = 4096;
/// A load always ends, and each that runs holds buffers for every shard. So one is overtaken only after a long time.
const QUANTUM: Duration = Duration::from_secs(120);
/// Beyond this a load gains little from more cores.
pub(crate) const MAX_CORES: usize = 8;
/// More only makes segments larger than they need be.
const MAX_BUFFER_BYTES: usize = 96 << 20;

/// Loads rows into the cluster's tables. Cheap to clone.
#[derive(Clone)]
pub struct Loader {
    pub dataflow: Dataflow,
    pub loads: Arc<Loads>,
    /// Whether its statement has claimed [`Precedence`](crate::Precedence), and so gives way to nobody at its commit.
    pub(crate) has_precedence: bool,
    /// Where the rows of an `INSERT` may wait.
    pub(crate) gathered: Option<crate::Gathered>,
}

impl Loader {
    /// The same, for a statement of the block that has these rows.
    pub fn gathering_in(self, gathered: Option<crate::Gathered>) -> Loader {
        Loader { gathered, ..self }
    }

    pub(crate) fn stores(&self) -> &Stores {
        &self.dataflow.node.lakes.stores
    }

    pub fn new(dataflow: Dataflow, loads: Arc<Loads>) -> Loader {
        Loader { dataflow, loads, has_precedence: false, gathered: None }
    }
}

/// Where rows may come from and go to, besides a client and the node's [`Stores`].
pub struct Origins {
    /// The only local folders under which `COPY … TO` may write.
    pub export_folders: Vec<PathBuf>,
    /// The only ones under which archives of backups may be.
    pub backup_folders: Vec<PathBuf>,
    pub generators: Vec<Arc<dyn Generator>>,
}

/// What the loads on one node share.
pub struct Loads {
    pub(crate) origins: Origins,
    pub(crate) statements: Queue,
    /// The parts of loads that all nodes share.
    pub(crate) parts: Queue,
    buffer_bytes: usize,
    shares: AtomicUsize,
    /// The tables that this node is compacting, each with the shards that have been written to since that began.
    pub(crate) compacting: Mutex<HashMap<String, Option<BTreeSet<cluster::Shard>>>>,
    pub(crate) claims: Claims,
}

impl Loads {
    /// All loads together hold at most `buffer_bytes` of rows that wait for their segment to fill.
    pub fn new(origins: Origins, cores: usize, buffer_bytes: usize) -> Loads {
        Loads {
            origins,
            statements: Queue::new("loads", MAX_LOADS, MAX_WAITING_LOADS, QUANTUM),
            parts: Queue::new("loads", cores.min(MAX_CORES), MAX_WAITING_PARTS, QUANTUM),
            buffer_bytes,
            shares: AtomicUsize::new(0),
            compacting: Mutex::default(),
            claims: Claims::default(),
        }
    }
}

/// One router's or receiver's claim on the memory for buffers, which all share equally.
pub(crate) struct Share(Arc<Loads>);

impl Share {
    pub fn new(loads: &Arc<Loads>) -> Share {
        loads.shares.fetch_add(1, Ordering::Relaxed);
        Share(loads.clone())
    }

    pub fn bytes(&self) -> usize {
        (self.0.buffer_bytes / self.0.shares.load(Ordering::Relaxed)).min(MAX_BUFFER_BYTES)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.0.shares.fetch_sub(1, Ordering::Relaxed);
    }
}
