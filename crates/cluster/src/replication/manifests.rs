//! Reading the manifests that names stand for.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::timeout;

use super::fetch::Fetcher;
use crate::catalog::lease::CatalogClient;
use crate::catalog::record;
use crate::catalog::snapshot::{Pin, Snapshot};
use crate::catalog::view::Binding;
use crate::{Error, Result, Segment};

/// A manifest that no name stands for may have been collected since this node heard of it.
const SUPERSEDED_READ_WITHIN: Duration = Duration::from_secs(1);

/// What the names stand for.
pub(crate) struct LiveSet {
    manifests: Vec<Segment>,
    snapshots: Vec<Snapshot>,
    /// How many manifests could not be read.
    pub unread: u64,
}

impl LiveSet {
    /// Manifests included. These are the whole cluster's, so a node should keep only those that concern it.
    pub fn segments(&self) -> impl Iterator<Item = Segment> {
        self.snapshots.iter().flat_map(Snapshot::segments).chain(&self.manifests).copied()
    }

    pub fn manifests(&self) -> BTreeSet<Segment> {
        self.manifests.iter().copied().collect()
    }

    /// Those of the segments that are not among these.
    pub fn unlisted(&self, mut segments: BTreeSet<Segment>) -> BTreeSet<Segment> {
        if !segments.is_empty() {
            for segment in self.segments() {
                segments.remove(&segment);
            }
        }
        segments
    }
}

/// Turns names into snapshots.
pub(crate) struct Manifests {
    pub(super) catalog: Arc<CatalogClient>,
    fetcher: Arc<Fetcher>,
}

impl Manifests {
    pub fn new(catalog: &Arc<CatalogClient>, fetcher: &Arc<Fetcher>) -> Arc<Manifests> {
        Arc::new(Manifests { catalog: catalog.clone(), fetcher: fetcher.clone() })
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
        pin.load(|| self.fetcher.read(id).boxed()).await.map_err(|error| match error {
            Error::Unreachable(_) if self.catalog.view().map.members.len() == 1 => {
                Error::Lost(format!("its manifest, {id}, is damaged or missing"))
            }
            other => other,
        })
    }

    /// See [`crate::Cluster::superseded`].
    pub async fn superseded(&self) -> Vec<Snapshot> {
        let state = self.catalog.view().state;
        let superseded = state.superseded.iter().filter(|(.., it)| !it.carried);
        let loads = superseded.map(|(.., it)| self.load(self.catalog.pins.pin(it.manifest)));
        let loaded = join_all(loads.map(|load| timeout(SUPERSEDED_READ_WITHIN, load))).await;
        loaded.into_iter().flatten().flatten().collect()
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
