//! Reading the manifests that names stand for.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::fetch::Fetcher;
use super::tree::vouch::Claim;
use crate::catalog::lease::CatalogClient;
use crate::catalog::record;
use crate::catalog::snapshot::{Pin, Snapshot};
use crate::catalog::view::{Binding, View};
use crate::transport::latency::PingTimeout;
use crate::transport::message::{Reply, Request};
use crate::transport::peers::Peers;
use crate::{Error, NodeId, Result, Segment};

/// A manifest that no name stands for may have been collected since this node heard of it.
const SUPERSEDED_READ_WITHIN: Duration = Duration::from_secs(1);
/// While a manifest is searched for, so that a listing does not spend its whole timeout on each one that is lost.
const LOOK_FOR_LOSS_EVERY: Duration = Duration::from_millis(500);

/// What the names stand for.
pub(crate) struct LiveSet {
    manifests: Vec<Segment>,
    snapshots: Vec<Snapshot>,
    /// How many manifests could not be read.
    pub unread: u64,
}

impl LiveSet {
    pub fn manifests(&self) -> BTreeSet<Segment> {
        self.manifests.iter().copied().collect()
    }

    /// Those that cover all that could be read.
    pub fn claims(&self) -> impl Iterator<Item = Claim> {
        self.snapshots.iter().flat_map(Claim::all_of).chain(self.manifests.iter().copied().map(Claim::File))
    }

    /// Those of the claims that are not among its own.
    pub fn unclaimed(&self, mut claims: BTreeSet<Claim>) -> BTreeSet<Claim> {
        if !claims.is_empty() {
            self.claims().for_each(|claim| _ = claims.remove(&claim));
        }
        claims
    }
}

/// Turns names into snapshots.
pub(crate) struct Manifests {
    pub(super) catalog: Arc<CatalogClient>,
    peers: Arc<Peers>,
    fetcher: Arc<Fetcher>,
}

impl Manifests {
    pub fn new(catalog: &Arc<CatalogClient>, peers: &Arc<Peers>, fetcher: &Arc<Fetcher>) -> Arc<Manifests> {
        Arc::new(Manifests { catalog: catalog.clone(), peers: peers.clone(), fetcher: fetcher.clone() })
    }

    pub async fn lookup(&self, name: &str) -> Result<Option<Snapshot>> {
        self.snapshot_of(self.catalog.binding(&record::name_key(name)).await?).await
    }

    pub async fn snapshot_of(&self, binding: Option<Binding>) -> Result<Option<Snapshot>> {
        match binding.and_then(|binding| binding.pin) {
            Some(pin) => self.load(pin).await.map(Some),
            None => Ok(None),
        }
    }

    pub async fn load(&self, pin: Arc<Pin>) -> Result<Snapshot> {
        let id = pin.id;
        pin.load(|| self.read(id).boxed()).await
    }

    async fn read(&self, id: Segment) -> Result<Bytes> {
        let found_lost = async {
            sleep(LOOK_FOR_LOSS_EVERY).await;
            while !self.is_lost(id, id).await {
                sleep(LOOK_FOR_LOSS_EVERY).await;
            }
        };
        let is_alone = || self.catalog.view().map.members.len() == 1;
        let lost = || Error::Lost(format!("its manifest, {id}, is damaged or missing"));
        let read = tokio::select! {
            biased;
            read = self.fetcher.read(id) => read,
            () = found_lost, if !is_alone() => return Err(lost()),
        };
        match read {
            Err(Error::Unreachable(_)) if self.is_lost(id, id).await => Err(lost()),
            read => read,
        }
    }

    /// Whether every member says it lacks what a named manifest is or reaches, as after the catalog was restored from a backup.
    /// A member that is silent may have it, unless an operator has given that one up. So may one whose disk gives errors.
    pub async fn is_lost(&self, id: Segment, manifest: Segment) -> bool {
        // The holders nearly always have it, and then nobody else is asked.
        let view = self.catalog.view().without_names();
        if !self.is_denied(&view, id, view.map.holders_of(&id).to_vec()).await {
            return false;
        }
        if view.map.members.len() == 1 {
            return true;
        }
        // Twice, since a copy may move during one look.
        for _ in 0..2 {
            let Ok(view) = self.catalog.refresh().await else { return false };
            let is_named = view.state.pins().iter().any(|pin| pin.id == manifest);
            if !is_named || !self.is_denied(&view, id, view.map.members.keys().copied().collect()).await {
                return false;
            }
        }
        true
    }

    async fn is_denied(&self, view: &View, id: Segment, mut nodes: Vec<NodeId>) -> bool {
        let is_up = |node: &NodeId| view.map.members[node].is_up();
        nodes.retain(|node| is_up(node) || !view.map.members[node].retiring);
        if !nodes.iter().all(is_up) {
            return false;
        }
        let requests = nodes.iter().map(|&node| (node, Request::Lacks(id)));
        let replies = self.peers.broadcast(view, requests.collect(), PingTimeout::Ordinary.duration()).await;
        nodes.iter().all(|node| matches!(replies.get(node), Some(Reply::Done)))
    }

    /// See [`crate::Cluster::superseded`].
    pub async fn superseded(&self) -> Vec<Snapshot> {
        let state = self.catalog.view().state;
        let superseded = state.superseded.iter().filter(|(.., it)| !it.carried);
        let loads = superseded.map(|(.., it)| self.load(self.catalog.pins.pin(it.manifest)));
        let loaded = join_all(loads.map(|load| timeout(SUPERSEDED_READ_WITHIN, load))).await;
        loaded.into_iter().flatten().flatten().collect()
    }

    /// Loads the superseded manifests that this node's transactions hold and may yet read. Gives those that it could not.
    pub async fn load_held(&self) -> Vec<Segment> {
        let load = async |pin: Arc<Pin>| {
            let id = pin.id;
            (!matches!(timeout(SUPERSEDED_READ_WITHIN, self.load(pin)).await, Ok(Ok(_)))).then_some(id)
        };
        join_all(self.catalog.superseded_pins().into_iter().map(load)).await.into_iter().flatten().collect()
    }

    /// Loads all of these that can be read.
    pub async fn live(&self, pins: Vec<Arc<Pin>>) -> LiveSet {
        let manifests = pins.iter().map(|pin| pin.id).collect();
        let mut live = LiveSet { manifests, snapshots: Vec::new(), unread: 0 };
        for snapshot in join_all(pins.into_iter().map(|pin| self.load(pin))).await {
            match snapshot {
                Ok(snapshot) => live.snapshots.push(snapshot),
                Err(_) => live.unread += 1,
            }
        }
        live
    }
}
