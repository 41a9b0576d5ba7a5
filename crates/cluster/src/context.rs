//! What every part of a node shares: its settings, and the signal to stop.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};
use tokio_util::sync::CancellationToken;

use crate::Error;
use crate::catalog::record::Standing;
use crate::disk::folder::Folder;
use crate::disk::pulse::Pulse;
use crate::gate::pace::Pace;
use crate::retry::Backoff;

/// The pause between two looks at something on this machine. What asks another follows [`crate::retry`].
pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(100);

tokio::task_local! {
    /// Overrides the node's `unreachable_timeout` for all that one statement does, on every node.
    pub(crate) static UNREACHABLE_TIMEOUT: Duration;
}

/// Fixed for the life of the process.
#[derive(Clone)]
pub(crate) struct Settings {
    pub address: String,
    pub label: String,
    pub zone: Option<String>,
    /// Differs from one start to the next.
    pub incarnation: u64,
    /// Equal for two processes only if they locked the same file in the same boot of one machine, so that the earlier is
    /// dead. `None` for a node that runs alone, whose catalog no other process can reach.
    pub folder_lock: Option<u64>,
    /// A digest of the credentials' authority.
    pub authority: u64,
    pub folder: Arc<dyn Folder>,
    /// The cluster's id, from the folder's claim or else from the first map. It never changes.
    pub cluster: Arc<OnceLock<u64>>,
    /// With `shard_count`, what the cluster is founded with, if it does not exist yet.
    pub founders: usize,
    pub shard_count: u32,
    pub founding: Arc<Founding>,
    pub unreachable_timeout: Duration,
    /// See [`crate::Config::verified_within`].
    pub verified_within: Duration,
    /// The processor time that the node has used so far, for each of its cores.
    pub busy_for: Arc<dyn Fn() -> Duration + Send + Sync>,
    /// The time since boot and since 1970, which go on while the machine is suspended.
    pub other_clocks: Arc<dyn Fn() -> [Duration; 2] + Send + Sync>,
}

impl Settings {
    /// The pauses for a loop that asks another machine.
    pub fn backoff(&self) -> Backoff {
        Backoff::seeded(self.incarnation)
    }
}

/// Whether this node may found a cluster, if it finds none. See [`crate::founding`].
#[derive(Default)]
pub(crate) struct Founding {
    needs_order: bool,
    orders: watch::Sender<()>,
    has_begun: AtomicBool,
}

impl Founding {
    pub fn new(needs_order: bool) -> Arc<Founding> {
        Arc::new(Founding { needs_order, ..Founding::default() })
    }

    /// Allows it until the order is dropped.
    pub fn order(&self) -> watch::Receiver<()> {
        self.orders.subscribe()
    }

    pub fn is_allowed(&self) -> bool {
        !self.needs_order || self.is_ordered()
    }

    pub fn is_ordered(&self) -> bool {
        !self.orders.is_closed()
    }

    pub fn begin(&self) {
        self.has_begun.store(true, SeqCst);
    }

    pub fn has_begun(&self) -> bool {
        self.has_begun.load(SeqCst)
    }
}

pub(crate) struct Context {
    pub settings: Settings,
    pub stop: CancellationToken,
    /// What the next heartbeat will say.
    pub standing: Mutex<Standing>,
    pub pulse: Pulse,
    pub pace: Pace,
    /// Why the process must exit, once it must.
    pub failure: SetOnce<Error>,
}

impl Context {
    /// Runs something in the background until the node stops.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(work));
    }

    /// Has the process exit with this error.
    pub fn fail(&self, error: Error) {
        drop(self.failure.set(error));
    }

    /// `None` until this node or its folder has known a cluster.
    pub fn cluster(&self) -> Option<u64> {
        self.settings.cluster.get().copied()
    }

    pub fn unreachable_timeout(&self) -> Duration {
        UNREACHABLE_TIMEOUT.try_get().unwrap_or(self.settings.unreachable_timeout)
    }
}
