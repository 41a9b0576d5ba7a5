//! Result retention: work that outlives the relay that asked for it.
//!
//! A relay that dies or stalls is replaced by another, which gives its group the same requests. Running them again
//! would double the work just when there is too much of it. So a request that came through a relay is run once, for all
//! who ask, and its result is kept for a while. Long work also runs on without a caller, until the coordinator says
//! that the gather is over.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::catalog::lease::CatalogClient;
use crate::transport::latency::{LatencyClass, PingTimeout};
use crate::transport::message::{GatherId, Request, TaskResult};
use crate::transport::peers::Peers;
use crate::{Result, Shard};

struct Grace {
    /// How long work runs without a caller.
    runs_on_for: Duration,
    /// How long a result is kept, if it is no larger than `kept_bytes_max`.
    kept_for: Duration,
    kept_bytes_max: usize,
}

/// Either is long enough for a relay to be given up.
const INTERACTIVE: Grace =
    Grace { runs_on_for: Duration::ZERO, kept_for: Duration::from_secs(2), kept_bytes_max: 256 << 10 };
const LONG: Grace =
    Grace { runs_on_for: Duration::from_secs(12), kept_for: Duration::from_secs(600), kept_bytes_max: 16 << 20 };

/// The work and the results that this node retains.
pub(super) struct Retention {
    catalog: Arc<CatalogClient>,
    peers: Arc<Peers>,
    begun: AtomicU64,
    requests: Mutex<BTreeMap<(GatherId, Vec<Shard>), Kept>>,
}

#[derive(Clone)]
struct Kept {
    work: Shared<BoxFuture<'static, Result<TaskResult>>>,
    /// Each caller holds a receiver.
    callers: watch::Sender<()>,
    stop: CancellationToken,
}

/// Names a gather. If that is long, dropping this ends its retained work on every node.
pub(crate) struct CancelGuard {
    pub id: GatherId,
    latency: LatencyClass,
    retention: Arc<Retention>,
}

impl Drop for CancelGuard {
    fn drop(&mut self) {
        if self.latency != LatencyClass::Batch {
            return;
        }
        let retention = self.retention.clone();
        let id = self.id;
        self.retention.peers.context.spawn(async move {
            let view = retention.catalog.view();
            let requests = view.map.up().map(|node| (node, Request::Forget(id))).collect();
            retention.peers.broadcast(&view, requests, PingTimeout::Ordinary.duration()).await;
        });
    }
}

impl Retention {
    pub fn new(catalog: &Arc<CatalogClient>, peers: &Arc<Peers>) -> Arc<Retention> {
        Arc::new(Retention {
            catalog: catalog.clone(),
            peers: peers.clone(),
            begun: AtomicU64::default(),
            requests: Mutex::default(),
        })
    }

    pub fn cancel_guard(self: &Arc<Self>, latency: LatencyClass) -> CancelGuard {
        let count = self.begun.fetch_add(1, Ordering::Relaxed);
        CancelGuard { id: (self.peers.context.settings.incarnation, count), latency, retention: self.clone() }
    }

    /// Does the work, unless it is being done or has been.
    pub async fn run_once(
        self: &Arc<Self>,
        key: (GatherId, Vec<Shard>),
        latency: LatencyClass,
        work: BoxFuture<'static, Result<TaskResult>>,
    ) -> Result<TaskResult> {
        let new = Kept { work: work.shared(), callers: watch::Sender::new(()), stop: CancellationToken::new() };
        let kept = self.requests.lock().entry(key.clone()).or_insert_with(|| new.clone()).clone();
        let work = kept.work.clone();
        let _calling = kept.callers.subscribe();
        if kept.work.ptr_eq(&new.work) {
            let retention = self.clone();
            let grace = if latency == LatencyClass::Batch { LONG } else { INTERACTIVE };
            self.peers.context.spawn(async move {
                kept.stop.run_until_cancelled(kept.drive(grace)).await;
                retention.requests.lock().remove(&key);
            });
        }
        work.await
    }

    pub fn forget(&self, gather: GatherId) {
        self.requests.lock().iter().filter(|((id, _), _)| *id == gather).for_each(|(_, kept)| kept.stop.cancel());
    }
}

impl Kept {
    /// Returns when the work is no longer worth keeping.
    async fn drive(&self, grace: Grace) {
        let unwanted = async {
            while !self.callers.is_closed() {
                self.callers.closed().await;
                sleep(grace.runs_on_for).await;
            }
        };
        tokio::select! {
            biased;
            result = self.work.clone() => {
                if result.is_ok_and(|result| result.outputs.iter().map(Bytes::len).sum::<usize>() <= grace.kept_bytes_max) {
                    sleep(grace.kept_for).await;
                }
            }
            () = unwanted => {}
        }
    }
}
