//! Long work that outlives the relay that asked for it.
//!
//! Dropping a call cancels its work, so a relay's death would undo all its cell's share of a capture. A long
//! order that came through a relay therefore runs on for a while without a caller, and its result is kept,
//! for the next relay to ask for. The coordinator says when the gather is over.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::gather::Ran;
use crate::message::Request;
use crate::node::Node;
use crate::peers::Patience;
use crate::{Result, Shard};

/// How long work runs without a caller, at least: enough for the coordinator to give a relay up.
const LINGER_FOR: Duration = Duration::from_secs(8);
/// How long a result is kept if the coordinator never says that the gather is over.
const KEEP_FOR: Duration = Duration::from_secs(600);
const KEPT_BYTES_MAX: usize = 16 << 20;

/// The coordinator's incarnation, and a count.
pub(crate) type GatherId = (u64, u64);

#[derive(Default)]
pub(crate) struct Lingering {
    begun: AtomicU64,
    orders: Mutex<BTreeMap<(GatherId, Vec<Shard>), Kept>>,
}

#[derive(Clone)]
struct Kept {
    work: Shared<BoxFuture<'static, Result<Ran>>>,
    stop: CancellationToken,
}

/// Ends a gather's lingering work on every node when it is dropped.
pub(crate) struct Leash {
    pub id: GatherId,
    node: Arc<Node>,
}

impl Drop for Leash {
    fn drop(&mut self) {
        let (node, id) = (self.node.clone(), self.id);
        self.node.spawn(async move {
            let view = node.view();
            let requests = view.map.up().map(|node| (node, Request::Forget(id))).collect();
            node.survey(&view, requests, Patience::Ordinary.duration()).await;
        });
    }
}

impl Node {
    pub fn leash(self: &Arc<Self>) -> Leash {
        let count = self.lingering.begun.fetch_add(1, Ordering::Relaxed);
        Leash { id: (self.settings.incarnation, count), node: self.clone() }
    }

    /// Does the work, unless it is being done or has been.
    pub async fn linger(
        self: &Arc<Self>,
        key: (GatherId, Vec<Shard>),
        work: BoxFuture<'static, Result<Ran>>,
    ) -> Result<Ran> {
        let start = || {
            let kept = Kept { work: work.shared(), stop: CancellationToken::new() };
            let (node, key, Kept { work, stop }) = (self.clone(), key.clone(), kept.clone());
            self.spawn(async move {
                stop.run_until_cancelled(drive(work)).await;
                node.lingering.orders.lock().remove(&key);
            });
            kept
        };
        let work = self.lingering.orders.lock().entry(key.clone()).or_insert_with(start).work.clone();
        work.await
    }

    pub fn forget(&self, gather: GatherId) {
        self.lingering
            .orders
            .lock()
            .iter()
            .filter(|((id, _), _)| *id == gather)
            .for_each(|(_, kept)| kept.stop.cancel());
    }
}

/// Returns when the work is no longer worth keeping.
async fn drive(work: Shared<BoxFuture<'static, Result<Ran>>>) {
    let unwanted = async {
        // The table has one handle and this function two. Any other is a caller's.
        let mut looks_without_caller = 0;
        while looks_without_caller < 2 {
            sleep(LINGER_FOR).await;
            looks_without_caller = if work.strong_count() > Some(3) { 0 } else { looks_without_caller + 1 };
        }
    };
    tokio::select! {
        biased;
        ran = work.clone() => {
            if ran.is_ok_and(|ran| ran.outputs.iter().map(|output| output.len()).sum::<usize>() <= KEPT_BYTES_MAX) {
                sleep(KEEP_FOR).await;
            }
        }
        () = unwanted => {}
    }
}
