//! Whether a request comes from a process that runs on this node's own catalog.
//!
//! Nodes that run on a copy of the catalog have the cluster's id, its credentials and its map, and may have a member's
//! address. What they lack is a heartbeat in the original. So a request names its sender's incarnation, and the receiver looks
//! for that in the heartbeat under the sender's address.
//!
//! The controller lists the members' incarnations in the state, so they come with the view. Only a process that started
//! moments ago, or a stranger, is looked for in the catalog.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use super::message::Sender;
use crate::Result;
use crate::catalog::lease::CatalogClient;
use crate::placement::HEARTBEAT;

/// Counted from a sender's first request, so that only that one waits while the catalog is away.
const CHECK_AWAITED_FOR: Duration = Duration::from_millis(200);

/// What the catalog says of a sender.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Verdict {
    Ours,
    Stranger,
    /// The catalog has yet to answer.
    Unchecked,
}

pub(crate) struct Senders {
    catalog: Arc<CatalogClient>,
    /// By address, the last that was found.
    incarnations: Mutex<BTreeMap<String, u64>>,
    /// Each stays for a heartbeat after it has ended, so a stranger is looked for no more often.
    checks: Mutex<BTreeMap<Sender, Check>>,
}

#[derive(Clone)]
struct Check {
    began: Instant,
    ended: CancellationToken,
}

impl Senders {
    pub fn new(catalog: &Arc<CatalogClient>) -> Arc<Senders> {
        let (incarnations, checks) = Default::default();
        Arc::new(Senders { catalog: catalog.clone(), incarnations, checks })
    }

    /// A request that `matters` begins a check if one is due, and gives that a moment.
    pub async fn judge(self: &Arc<Self>, sender: &Sender, matters: bool) -> Verdict {
        if self.is_known(sender) {
            return Verdict::Ours;
        } else if !matters && !self.checks.lock().contains_key(sender) {
            return Verdict::Unchecked;
        }
        let check = self.checks.lock().entry(sender.clone()).or_insert_with(|| self.begin_check(sender)).clone();
        if matters {
            let _ = timeout_at(check.began + CHECK_AWAITED_FOR, check.ended.cancelled()).await;
        }
        match (check.ended.is_cancelled(), self.is_known(sender)) {
            (_, true) => Verdict::Ours,
            (true, false) => Verdict::Stranger,
            (false, false) => Verdict::Unchecked,
        }
    }

    fn is_known(&self, sender: &Sender) -> bool {
        let mut incarnations = self.incarnations.lock();
        if sender.incarnation == self.catalog.context.settings.incarnation
            || incarnations.get(&sender.address) == Some(&sender.incarnation)
        {
            return true;
        }
        let is_listed = self.catalog.view().process_at(&sender.address) == Some(sender.incarnation);
        incarnations.extend(is_listed.then(|| (sender.address.clone(), sender.incarnation)));
        is_listed
    }

    fn begin_check(self: &Arc<Self>, sender: &Sender) -> Check {
        let check = Check { began: Instant::now(), ended: CancellationToken::new() };
        let (senders, sender, ended) = (self.clone(), sender.clone(), check.ended.clone());
        self.catalog.context.spawn(async move {
            while senders.look_for(&sender).await.is_err() {
                sleep(HEARTBEAT).await;
            }
            ended.cancel();
            if !senders.is_known(&sender) {
                tracing::warn!(node = sender.address, "a process without a heartbeat in this catalog gets no answer");
            }
            sleep(HEARTBEAT).await;
            senders.checks.lock().remove(&sender);
        });
        check
    }

    async fn look_for(&self, sender: &Sender) -> Result<()> {
        if !self.is_known(sender)
            && let Some(process) = self.catalog.heartbeat_at(&sender.address).await?.and_then(|it| it.process)
        {
            self.incarnations.lock().insert(sender.address.clone(), process.incarnation);
        }
        Ok(())
    }
}
