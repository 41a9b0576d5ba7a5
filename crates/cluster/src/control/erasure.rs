//! Which disks a purge has not reached.
//!
//! A node that has seen a purge deletes its files, and nothing is kept for a voter that was replaced before its log's end (`parting`).
//! So a purge is done once every member's heartbeat has said that it has it. A node that retires will hear of no later purge.
//! Its disk is therefore listed as *unerased* from the order on, until the node has emptied it or an operator vouches for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::catalog::lease::CatalogClient;
use crate::catalog::record::Revision;
use crate::catalog::{Read, Transaction, record};
use crate::context::RETRY_AFTER;
use crate::encoding::decode;
use crate::placement::Member;
use crate::transport::latency::PingTimeout;
use crate::transport::message::{Reply, Request};
use crate::transport::peers::Peers;
use crate::{Error, NodeId, Result};

/// Allows for a voter that has just restarted.
const VOTER_CATCHES_UP_WITHIN: Duration = Duration::from_secs(5);

/// The nodes whose disks may still have what was replaced or dropped, by their addresses.
#[derive(Debug, Default, PartialEq)]
pub struct Unreached {
    /// They hear of it when they return. Until then, other nodes may keep those files for them.
    pub away: BTreeSet<String>,
    /// They were ordered to retire, and have not emptied their disks.
    pub retired: BTreeSet<String>,
}

/// Has every node that runs catch up with all changes so far, and gives the others.
pub(crate) async fn unreached(catalog: &CatalogClient, peers: &Arc<Peers>) -> Result<Unreached> {
    let view = catalog.refresh().await?.without_names();
    let running = view.map.members.iter().filter(|(_, member)| runs(member));
    let requests = running.map(|(node, _)| (*node, Request::CatchUp(view.revision))).collect();
    let replies = peers.broadcast(&view, requests, PingTimeout::Long.duration()).await;
    let is_reached = |node: &NodeId| matches!(replies.get(node), Some(Reply::Done));
    let away = view.map.members.iter().filter(|(node, member)| !is_reached(node) && !member.retiring);
    let retired = unerased(catalog).await?.into_iter().filter(|(node, _)| !is_reached(node));
    let retired = BTreeSet::from_iter(retired.map(|(_, address)| address));
    let ordered = catalog.view().state;
    let away = away.map(|(_, member)| member.address.clone()).filter(|address| !ordered.retiring.contains(address));
    Ok(Unreached { away: away.collect(), retired })
}

/// Returns once a heartbeat has said that this node and its voter have the revision. Each tells what the one before it has brought.
pub(crate) async fn catch_up(catalog: &CatalogClient, revision: Revision) -> Result<()> {
    if catalog.view().revision < revision && catalog.refresh().await?.revision < revision {
        return Err(Error::Unreachable("this node follows another catalog".into()));
    }
    let logging = async {
        while !catalog.check_own_log().await {
            sleep(RETRY_AFTER).await;
        }
    };
    timeout(VOTER_CATCHES_UP_WITHIN, logging).await.map_err(|_| Error::Unreachable("this node's voter lags".into()))?;
    catalog.refresh().await.map(drop)
}

/// Takes an operator's word that the disks of the nodes which were retired at this address are erased.
pub(crate) async fn vouch(catalog: &CatalogClient, address: &str) -> Result<()> {
    let view = catalog.refresh().await?.without_names();
    let listed = unerased(catalog).await?;
    let mut disks = Vec::from_iter(listed.iter().filter(|(_, at)| *at == address).map(|(node, _)| *node));
    let problem = match view.map.find(address) {
        _ if disks.is_empty() => "no disk of a retired node is waited for there. A dead node must be retired first",
        Some(node) if disks == [node] && runs(&view.map.members[&node]) => "that node still runs",
        member => {
            disks.retain(|node| Some(*node) != member || !runs(&view.map.members[node]));
            let forget = |all: Transaction, node| all.set(&record::unerased_key(node), None);
            return catalog.transact(&disks.into_iter().fold(Transaction::default(), forget)).await.map(drop);
        }
    };
    Err(Error::Invalid(format!("nothing was changed for {address}: {problem}")))
}

/// For a retiring node whose store is empty, and will stay so.
pub(super) async fn note_emptied(catalog: &CatalogClient) -> Result<()> {
    let Some(member) = catalog.context.standing.lock().member else { return Ok(()) };
    catalog.transact(&Transaction::default().set(&record::unerased_key(member), None)).await.map(drop)
}

async fn unerased(catalog: &CatalogClient) -> Result<BTreeMap<NodeId, String>> {
    let outcome = catalog.transact(&Transaction::default().read(Read::Prefix, record::UNERASED)).await?;
    let disks = outcome.found.iter().filter(|(key, _)| key.starts_with(record::UNERASED));
    disks.map(|(_, stored)| decode(&stored.value)).collect()
}

fn runs(member: &Member) -> bool {
    member.is_up() || member.is_limping
}
