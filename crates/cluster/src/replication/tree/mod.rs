//! The trees of lists beneath manifests.
//!
//! A manifest names a few files itself, the *loose* ones, so that a small table is one manifest and nothing more. The rest
//! are in its trees:
//!
//! ```text
//! manifest ─┬─ loose files
//!           └─ index ─┬─ head of shard 0 ─┬─ chunk ── 64 files
//!                     │                   ├─ chunk ── 64 files
//!                     │                   └─ the latest files
//!                     └─ head of shard 1 ── …
//! ```
//!
//! An index, a head and a chunk are all a [`List`], and a list is a segment: named by its hash, kept in three copies, and shared
//! by all the manifests that reach it. An index is replicated. A shard's lists lie with the shard's files, and **all that is
//! beneath a shard's list is of that shard**. So a node can know all about its shards without reading a list of any other.
//!
//! | To learn how | Read |
//! |---|---|
//! | a write makes the next tree, on the holders of the shards that it changes | `relist` |
//! | a node reads its part of all trees, and what that proves | `part` |
//! | a restore makes the trees of another cluster anew | `transplant` |
//! | a holder answers for a whole list | `vouch` |
//! | versions that only a reader still has are kept in three copies | `reads` |

mod list;
pub(crate) mod part;
mod reads;
pub(crate) mod relist;
pub(crate) mod transplant;
pub(crate) mod vouch;

use std::sync::Arc;

use parking_lot::Mutex;

use self::list::Cache;
pub use self::list::{Item, Link, List, Tree};
use super::copies::Replicator;
use super::fetch::Fetcher;
use super::manifests::Manifests;
use super::scratch::ScratchWrites;
use crate::catalog::lease::CatalogClient;
use crate::disk::Disk;
use crate::transport::peers::Peers;
use crate::{Place, Result, Segment, Shard};

/// How many lists one task reads or stages at a time.
const LISTS_AT_ONCE: usize = 16;

/// Reads, writes and vouches for lists.
pub(crate) struct Trees {
    disk: Arc<dyn Disk>,
    catalog: Arc<CatalogClient>,
    peers: Arc<Peers>,
    fetcher: Arc<Fetcher>,
    manifests: Arc<Manifests>,
    replicator: Arc<Replicator>,
    scratch: Arc<ScratchWrites>,
    cache: Mutex<Cache>,
    /// What the names reached at the last pass of repair. No other part need read that again.
    pub(super) named: Mutex<Arc<part::Part>>,
}

impl Trees {
    pub fn new(
        disk: &Arc<dyn Disk>,
        peers: &Arc<Peers>,
        fetcher: &Arc<Fetcher>,
        manifests: &Arc<Manifests>,
        replicator: &Arc<Replicator>,
        scratch: &Arc<ScratchWrites>,
    ) -> Arc<Trees> {
        Arc::new(Trees {
            disk: disk.clone(),
            catalog: manifests.catalog.clone(),
            peers: peers.clone(),
            fetcher: fetcher.clone(),
            manifests: manifests.clone(),
            replicator: replicator.clone(),
            scratch: scratch.clone(),
            cache: Mutex::default(),
            named: Mutex::default(),
        })
    }

    /// See [`crate::Cluster::lists`].
    pub async fn lists_of(&self, tree: Tree, shard: Shard) -> Result<Vec<Arc<List>>> {
        let Some(head) = self.list(tree.0).await?.head_of(shard) else { return Ok(Vec::new()) };
        let head = self.list(head).await?;
        let mut lists = Vec::with_capacity(head.links.len() + 1);
        for chunk in &head.links {
            lists.push(self.list(chunk.list).await?);
        }
        lists.push(head);
        Ok(lists)
    }

    pub async fn list(&self, id: Segment) -> Result<Arc<List>> {
        if let Some(list) = self.cache.lock().get(id) {
            return Ok(list);
        }
        let list = Arc::new(List::decode(id, &Box::pin(self.read(id)).await?)?);
        self.cache.lock().insert(id, list.clone());
        Ok(list)
    }

    /// Another shard's list is not kept on this disk, where repair would have to read all of that shard's lists to judge it.
    async fn read(&self, id: Segment) -> Result<bytes::Bytes> {
        let view = self.catalog.view().without_names();
        let is_owed = view.me.is_some_and(|me| view.map.holders_of(&id).contains(&me));
        if is_owed || id.place() == Place::Replicated || self.disk.has_file(id).await == Ok(true) {
            self.fetcher.read(id).await
        } else {
            self.fetcher.borrow(id).await
        }
    }
}
