//! Reading the manifests that names stand for.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::join_all;

use super::fetch::Fetcher;
use crate::catalog::lease::CatalogClient;
use crate::catalog::record;
use crate::catalog::snapshot::{Hold, Snapshot};
use crate::catalog::view::Binding;
use crate::transport::peers::Peers;
use crate::{Error, Result, Segment};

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
}

/// Turns names into snapshots.
pub(crate) struct Manifests {
    pub(super) catalog: Arc<CatalogClient>,
    pub(super) peers: Arc<Peers>,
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
        match binding.and_then(|binding| binding.hold) {
            Some(hold) => self.load(hold).await.map(Some),
            None => Ok(None),
        }
    }

    pub async fn load(&self, hold: Arc<Hold>) -> Result<Snapshot> {
        let id = hold.id;
        let read = || async {
            tokio::select! {
                biased;
                read = self.fetcher.read(id) => match read {
                    // A lone node has no one to wait for, and so gives up before any proof is in.
                    Err(Error::Unreachable(reason)) if self.catalog.view().map.members.len() == 1 => Err(Error::Lost(reason)),
                    read => read,
                },
                lost = self.proof_of_loss(id) => Err(lost),
            }
        };
        hold.load(|| read().boxed()).await
    }

    /// Loads all of these that can be read.
    pub async fn live(&self, holds: Vec<Arc<Hold>>) -> LiveSet {
        let manifests = holds.iter().map(|hold| hold.id).collect();
        let mut live = LiveSet { manifests, snapshots: Vec::new(), unread: 0 };
        for snapshot in join_all(holds.into_iter().map(|hold| self.load(hold))).await {
            match snapshot {
                Ok(snapshot) => live.snapshots.push(snapshot),
                Err(_) => live.unread += 1,
            }
        }
        live
    }
}
