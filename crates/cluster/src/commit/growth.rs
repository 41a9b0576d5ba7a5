//! Adding shards to a cluster that is serving.
//!
//! The layers above first see to it that nothing stored depends on the number of shards. So that nobody undoes that
//! meanwhile, other commits wait behind a *barrier*. That is only a running write with a name of its own, and so ends by
//! itself if its coordinator dies.
//!
//! What is left to fear is work that was planned for the old number, and that is failed with [`Error::Aborted`]: a
//! statement fixes the number when it begins ([`crate::Cluster::with_fixed_shards`]), and its snapshot, its gathers on every
//! node and its commit each check it.

use std::sync::Arc;

use bytes::Bytes;
use tokio::time::{sleep, timeout};

use super::committer::{Committer, unknown};
use crate::catalog::record::{self, WriteState};
use crate::catalog::view::View;
use crate::catalog::{Read, Transaction};
use crate::context::RETRY_AFTER;
use crate::placement::{Map, SHARDS_MAX};
use crate::transport::message::Request;
use crate::{Error, Names, Result, Write};

/// Nothing can be created in the schema `whatif`.
const BARRIER: &str = "whatif.growth";

fn has_barrier(view: &View) -> bool {
    view.state.writes.values().any(|write| write.record.name == BARRIER && write.record.state == WriteState::Running)
}

impl Committer {
    /// See [`crate::Cluster::grow`].
    pub async fn grow(
        self: &Arc<Self>,
        shard_count: u32,
        prepare: impl AsyncFnOnce(Names) -> Result<()>,
    ) -> Result<()> {
        self.catalog.await_margin().await?;
        let barrier = self.begin(BARRIER, Bytes::new()).await?;
        let grown = async {
            // Whoever has decided on a commit without seeing the barrier must decide again.
            self.catalog.transact(&Transaction::default().set(record::SHARDS, Some(Bytes::new()))).await?;
            // A proposal is as good as committed, but the names do not show it yet.
            let (_, names) =
                self.fresh_names_once(|view| view.state.proposals.is_empty(), "others are still committing").await?;
            prepare(names).await?;
            let map_stamp = self.add_shards(&barrier, shard_count).await?;
            // Until then, what is placed for the new number could be read by the old.
            self.tell_all(Request::Map(map_stamp), map_stamp).await;
            self.catalog.await_margin().await.map_err(unknown)
        };
        let grown = grown.await;
        barrier.discard().await;
        grown
    }

    /// Gives the stamp of a map that has them.
    async fn add_shards(&self, barrier: &Write, shard_count: u32) -> Result<record::Revision> {
        let mut view = self.catalog.refresh().await?;
        while view.map.shard_count() != shard_count {
            if !(view.map.shard_count()..=SHARDS_MAX).contains(&shard_count) {
                return Err(Error::Invalid(format!("the number of shards can only grow, and only to {SHARDS_MAX}")));
            }
            let mut map = Map::clone(&view.map);
            if !map.grow(shard_count) {
                return Err(Error::Unreachable("too few nodes are left to hold more shards".into()));
            }
            let change =
                Transaction::default().expect(&barrier.key, barrier.id().0).expect(record::MAP, view.map_stamp);
            let change = change.put(record::MAP, &map).set(record::SHARDS, Some(Bytes::new()));
            let outcome = self.catalog.transact(&change.read(Read::Stamp, &barrier.key)).await.map_err(unknown)?;
            view = self.catalog.refresh().await.map_err(unknown)?;
            if outcome.stamp(&barrier.key) != barrier.id().0 && view.map.shard_count() != shard_count {
                return Err(Error::Aborted("this node was taken for dead while it added shards".into()));
            }
        }
        Ok(view.map_stamp)
    }

    /// The names that a commit may decide on, once no barrier holds it back.
    pub(super) async fn names_for(&self, write: &Write) -> Result<(View, Names)> {
        self.fresh_names_once(|view| write.passes_barrier || !has_barrier(view), "the cluster is getting more shards")
            .await
    }

    async fn fresh_names_once(&self, is_ready: impl Fn(&View) -> bool, hindrance: &str) -> Result<(View, Names)> {
        let first = self.manifests.fresh_names(|_| true).await?;
        if is_ready(&first.0) {
            return Ok(first);
        }
        drop(first);
        let ready = async {
            loop {
                sleep(RETRY_AFTER).await;
                let (view, names) = self.manifests.fresh_names(|_| true).await?;
                if is_ready(&view) {
                    return Ok((view, names));
                }
            }
        };
        timeout(self.context.unreachable_timeout(), ready).await.map_err(|_| Error::Aborted(hindrance.into()))?
    }
}
