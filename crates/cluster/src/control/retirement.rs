//! How a node leaves for good.
//!
//! ```text
//! asked       the catalog has its address as retiring, provided that three other nodes stay
//! retiring    the map gives its shards to others; it takes no more copies, and those that it has no longer count
//! drained     all that is on its disk has three copies elsewhere (`replication::repair`); its folder gets a tombstone
//! emptied     its statements have ended; it removes each file whose three copies it finds again, since no purge will reach it
//! struck off  it has given up its lease, and the controller takes it off the map; only then does it exit
//! ```
//!
//! A node that is silent is struck off once no copy is missing. Its folder remembers its number, which is never given
//! again, so that it finds out at its next start and does not join as a new node. Until it is emptied, no purge is done (`erasure`).

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep, timeout};

use super::erasure;
use crate::catalog::lease::CatalogClient;
use crate::catalog::{Read, Transaction, record};
use crate::context::{Context, RETRY_AFTER};
use crate::disk::folder::Recalled;
use crate::placement::{COPIES, polling_interval};
use crate::replication::repair::Repair;
use crate::{Error, NodeId, Result};

const MEMBER_FILE: &str = "member";
pub(crate) const TOMBSTONE_FILE: &str = "retired";
/// How often a request may lose to other retirements, and to changes of the map.
const ATTEMPTS_MAX: usize = 1000;
/// A node that has closed no longer learns where the catalog has moved.
const CATALOG_AWAITED_FOR: Duration = Duration::from_secs(60);
const TOMBSTONE_WITHIN: Duration = Duration::from_secs(10);
/// Long enough for a few passes of repair, which collect what has become garbage.
const EMPTIED_WITHIN: Duration = Duration::from_secs(15);

/// Whether the node that had this folder is known to have been retired.
pub fn has_retired(folder: &Path) -> bool {
    folder.join(TOMBSTONE_FILE).try_exists().unwrap_or(false)
}

pub(crate) fn retired() -> Error {
    Error::Invalid("this node has been retired; to have its machine join again, give it an empty folder".into())
}

/// Has the member that is now at this address retire, and never a later one.
pub(crate) async fn retire(catalog: &CatalogClient, address: &str) -> Result<()> {
    let key = format!("{}{address}", record::RETIRING);
    let mut meant = None;
    for _ in 0..ATTEMPTS_MAX {
        let last = catalog.transact(&Transaction::default().read(Read::Stamp, record::LAST_RETIREMENT)).await?;
        let view = catalog.refresh().await?;
        meant = meant.or(view.map.find(address));
        let member = meant.ok_or_else(|| Error::Invalid(format!("the cluster has no node {address}")))?;
        if view.map.has_struck_off(member) || view.state.retiring.contains(address) {
            return Ok(());
        }
        let stays = |other: &String| other != address && !view.state.retiring.contains(other);
        if view.map.members.values().filter(|member| stays(&member.address)).count() < COPIES {
            return Err(Error::Invalid(format!("fewer than {COPIES} nodes would be left without {address}")));
        }
        let retirement = Transaction::default()
            .expect(record::MAP, view.map_stamp)
            .expect(record::LAST_RETIREMENT, last.stamp(record::LAST_RETIREMENT))
            .set(record::LAST_RETIREMENT, Some(Bytes::new()))
            .put(&record::unerased_key(member), &(member, address))
            .set(&key, Some(Bytes::new()));
        catalog.transact(&retirement).await?;
    }
    Err(Error::Aborted("too many nodes are coming and going".into()))
}

/// Has the heartbeats tell whose folder this is.
pub(crate) async fn recall_member(context: &Context) -> Result<()> {
    let member = context.settings.folder.recall(MEMBER_FILE).await?.found();
    context.standing.lock().member = member;
    Ok(())
}

/// Keeps this node's number in its folder. A node with a full disk must serve without that, for a drop to make room.
pub(crate) async fn keep_remembering_member(context: Arc<Context>) {
    let folder = &context.settings.folder;
    let mut remembered: Option<NodeId> = folder.recall(MEMBER_FILE).await.ok().and_then(Recalled::found);
    loop {
        let member = context.standing.lock().member;
        if let Some(member) = member.filter(|member| remembered != Some(*member))
            && folder.remember(MEMBER_FILE, &member).await.is_ok()
        {
            remembered = Some(member);
        }
        sleep(RETRY_AFTER * 10).await;
    }
}

/// To be called once the node is drained.
pub(crate) async fn leave_tombstone(context: &Context) {
    context.standing.lock().is_drained = true;
    let written = timeout(TOMBSTONE_WITHIN, context.settings.folder.remember(TOMBSTONE_FILE, &())).await;
    if written != Ok(Ok(())) {
        tracing::warn!(?written, "this node's folder could not be marked as retired");
    }
}

/// To be called once the node is drained and runs no statement, while it still has its folder's lock.
pub(crate) async fn empty_store(repair: &Repair, catalog: &CatalogClient) {
    let emptying = async {
        while repair.shed_all().await != Ok(true) || erasure::note_emptied(catalog).await.is_err() {
            repair.wake();
            sleep(RETRY_AFTER * 5).await;
        }
    };
    if timeout(EMPTIED_WITHIN, emptying).await.is_err() {
        tracing::warn!(
            "this node leaves files that no PURGE will reach, since it could not confirm their copies or remove them; \
             empty its folder once whatif.nodes no longer lists it and under_replicated is 0, and then run `whatif cluster vouch`"
        );
    }
}

/// Asks without a heartbeat, since the controller strikes off only a node that holds no lease.
pub(crate) async fn await_removal(catalog: &CatalogClient) {
    let key = format!("{}{}", record::RETIRING, catalog.context.settings.address);
    let reading = Transaction::default().read(Read::Stamp, &key);
    let pause = RETRY_AFTER.max(polling_interval(catalog.view().state.retiring.len()));
    let mut heard = Instant::now();
    while heard.elapsed() < CATALOG_AWAITED_FOR {
        match catalog.transact(&reading).await {
            Ok(outcome) if outcome.stamp(&key) == 0 => return,
            Ok(_) => heard = Instant::now(),
            Err(_) => {}
        }
        sleep(pause).await;
    }
    tracing::warn!("this node has retired, but the catalog is out of its reach, so whatif.nodes may still list it");
}
