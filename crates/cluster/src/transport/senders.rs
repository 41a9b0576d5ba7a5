//! Whether a request comes from a process that runs on this node's own catalog.
//!
//! Nodes that run on a copy of the catalog have the cluster's id, its credentials and its map, and may have a member's
//! address. What they lack is a heartbeat in the original. So a request names its sender's incarnation, and the receiver looks
//! for that in the heartbeat under the sender's address.
//!
//! An incarnation that has been found is remembered. After a few single looks all heartbeats are read at once, so a node that
//! hears from a thousand others asks the catalog a few times, and not a thousand.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;

use super::message::Sender;
use crate::Result;
use crate::catalog::lease::CatalogClient;
use crate::catalog::record::{self, Heartbeat};
use crate::catalog::{Read, Transaction};
use crate::context::RETRY_AFTER;
use crate::encoding::decode;

/// Counted from a sender's first request, so that only that one waits while the catalog is away.
const CHECK_AWAITED_FOR: Duration = Duration::from_millis(200);
const SINGLE_LOOKS_MAX: usize = 16;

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
    /// By address, that of the heartbeat which was read last.
    incarnations: Mutex<BTreeMap<String, u64>>,
    /// Each stays for a heartbeat after it has ended, so a stranger is looked for no more often.
    checks: Mutex<BTreeMap<Sender, Check>>,
    /// Held during a look. How many single ones there have been since all heartbeats were read.
    looking: tokio::sync::Mutex<usize>,
}

#[derive(Clone)]
struct Check {
    began: Instant,
    ended: CancellationToken,
}

impl Senders {
    pub fn new(catalog: &Arc<CatalogClient>) -> Arc<Senders> {
        let (incarnations, checks, looking) = Default::default();
        Arc::new(Senders { catalog: catalog.clone(), incarnations, checks, looking })
    }

    /// Begins a check if one is due, and gives that a moment if the request `can_wait`.
    pub async fn judge(self: &Arc<Self>, sender: &Sender, can_wait: bool) -> Verdict {
        if self.is_known(sender) {
            return Verdict::Ours;
        }
        let check = self.checks.lock().entry(sender.clone()).or_insert_with(|| self.begin_check(sender)).clone();
        if can_wait {
            let _ = timeout_at(check.began + CHECK_AWAITED_FOR, check.ended.cancelled()).await;
        }
        match (check.ended.is_cancelled(), self.is_known(sender)) {
            (_, true) => Verdict::Ours,
            (true, false) => Verdict::Stranger,
            (false, false) => Verdict::Unchecked,
        }
    }

    fn is_known(&self, sender: &Sender) -> bool {
        sender.incarnation == self.catalog.context.settings.incarnation
            || self.incarnations.lock().get(&sender.address) == Some(&sender.incarnation)
    }

    fn begin_check(self: &Arc<Self>, sender: &Sender) -> Check {
        let check = Check { began: Instant::now(), ended: CancellationToken::new() };
        let (senders, sender, ended) = (self.clone(), sender.clone(), check.ended.clone());
        self.catalog.context.spawn(async move {
            while senders.look_for(&sender).await.is_err() {
                sleep(RETRY_AFTER).await;
            }
            ended.cancel();
            if !senders.is_known(&sender) {
                tracing::warn!(node = sender.address, "a process without a heartbeat in this catalog gets no answer");
            }
            sleep(senders.catalog.view().map.heartbeat().max(RETRY_AFTER)).await;
            senders.checks.lock().remove(&sender);
        });
        check
    }

    async fn look_for(&self, sender: &Sender) -> Result<()> {
        let mut single_looks = self.looking.lock().await;
        if self.is_known(sender) {
            return Ok(());
        }
        let look = match *single_looks < SINGLE_LOOKS_MAX {
            true => Transaction::default().read(Read::Key, &record::heartbeat_key(&sender.address)),
            false => Transaction::default().read(Read::Prefix, record::HEARTBEATS),
        };
        let outcome = self.catalog.transact(&look).await?;
        *single_looks = (*single_looks + 1) % (SINGLE_LOOKS_MAX + 1);
        let found = Vec::from_iter(outcome.found.iter().filter_map(|(key, stored)| {
            let address = key.strip_prefix(record::HEARTBEATS)?;
            Some((address.to_owned(), decode::<Heartbeat>(&stored.value).ok()?.process?.incarnation))
        }));
        self.incarnations.lock().extend(found);
        Ok(())
    }
}
