//! Changing what names and values stand for, and making every node know it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use parking_lot::Mutex;

use super::pending::InterruptedWrite;
use crate::catalog::lease::CatalogClient;
use crate::catalog::record::{Heartbeat, Revision, WriteRecord, WriteState};
use crate::catalog::snapshot::{Manifest, Snapshot};
use crate::catalog::{Read, Transaction, record};
use crate::context::Context;
use crate::encoding::encode;
use crate::replication::copies::Replicator;
use crate::replication::manifests::Manifests;
use crate::replication::tree::Trees;
use crate::{Error, Place, Result, WriteId};

/// How often a swap may lose to other writers of the same name.
pub(super) const SWAPS_MAX: u32 = 200;
const NAME_BYTES_MAX: usize = 1 << 10;
/// Every node caches every note, reason and value.
const SMALL_BYTES_MAX: usize = 64 << 10;
const TURNS: usize = 16;

/// A write that is running, or has lately failed.
#[derive(Clone, Debug)]
pub struct WriteStatus {
    /// The name that it writes to.
    pub name: String,
    /// What it was begun with.
    pub note: Bytes,
    /// From 0 to 1.
    pub progress: f32,
    /// Why it failed; `None` while it runs.
    pub failure: Option<String>,
}

/// Coordinates the writes that begin on this node.
pub(crate) struct Committer {
    pub(super) context: Arc<Context>,
    pub(super) catalog: Arc<CatalogClient>,
    pub(super) manifests: Arc<Manifests>,
    pub(super) replicator: Arc<Replicator>,
    pub(super) trees: Arc<Trees>,
    pub(super) begun: AtomicU64,
    /// Of each [`record::removal_key`], when a write last read it.
    pub(super) removal_stamps: Mutex<BTreeMap<String, Revision>>,
    /// Each statement that is to write has a clone.
    pub writers: Arc<()>,
    /// Swaps of one name from this node take turns rather than defeat each other.
    turns: [tokio::sync::Mutex<()>; TURNS],
}

impl Committer {
    pub fn new(
        context: &Arc<Context>,
        catalog: &Arc<CatalogClient>,
        manifests: &Arc<Manifests>,
        replicator: &Arc<Replicator>,
        trees: &Arc<Trees>,
    ) -> Arc<Committer> {
        Arc::new(Committer {
            context: context.clone(),
            catalog: catalog.clone(),
            manifests: manifests.clone(),
            replicator: replicator.clone(),
            trees: trees.clone(),
            begun: AtomicU64::default(),
            removal_stamps: Mutex::default(),
            writers: Arc::default(),
            turns: Default::default(),
        })
    }

    pub(super) fn turn(&self, name: &str) -> &tokio::sync::Mutex<()> {
        &self.turns[name.bytes().map(usize::from).sum::<usize>() % TURNS]
    }

    /// Gives a manifest its copies. No name stands for it yet.
    pub(super) async fn stage_manifest(&self, write: WriteId, manifest: Manifest) -> Result<Snapshot> {
        let staged = self.replicator.stage_bytes(write, Place::Replicated, encode(&manifest)).await?;
        self.manifests.load(self.catalog.pins.pin(staged.segment)).await
    }

    /// See [`crate::Cluster::shorten_failures`].
    pub async fn shorten_failures(&self, shorten: fn(&str) -> &str) -> Result<bool> {
        let view = self.catalog.refresh().await?;
        for (key, write) in &view.state.writes {
            if let WriteState::Failed(reason) = &write.record.state
                && shorten(reason) != reason
            {
                let record = WriteRecord { state: WriteState::Failed(shorten(reason).into()), ..write.record.clone() };
                let cut = Transaction::default().expect(key, write.stamp).put(key, &record);
                self.catalog
                    .transact(&if record.may_quote_a_row { cut.put(record::QUOTED, &true) } else { cut })
                    .await?;
            }
        }
        let noted = self.catalog.transact(&Transaction::default().read(Read::Key, record::QUOTED)).await?;
        Ok(self.catalog.backend.erase_old_values().await? || noted.get::<bool>(record::QUOTED)?.is_none())
    }

    /// See [`crate::Cluster::forget_writes`].
    pub async fn forget_writes(&self, writes: &[InterruptedWrite]) -> Result<()> {
        for write in writes {
            self.catalog.transact(&Transaction::default().set(&write.key, None)).await?;
        }
        self.catalog.refresh().await.map(drop)
    }

    /// Oldest first. A write counts as running until every node knows its result.
    pub async fn write_statuses(&self) -> Result<Vec<WriteStatus>> {
        let view = self.catalog.refresh().await?;
        let mut writes: Vec<_> = view.state.writes.iter().collect();
        writes.sort_by_key(|(_, write)| write.id);
        let running = writes.iter().filter(|(_, write)| write.record.state == WriteState::Running);
        let elsewhere =
            running.map(|(_, write)| &write.record.coordinator).filter(|at| **at != self.context.settings.address);
        let mut progress = BTreeMap::new();
        for coordinator in elsewhere.collect::<BTreeSet<_>>() {
            let key = record::heartbeat_key(coordinator);
            let heartbeat: Option<Heartbeat> =
                self.catalog.transact(&Transaction::default().read(Read::Key, &key)).await?.get(&key)?;
            progress.extend(heartbeat.into_iter().flat_map(|heartbeat| heartbeat.writes));
        }
        progress.extend(self.catalog.running_writes.lock().clone());
        let status = |key: &String, record: &WriteRecord| WriteStatus {
            name: record.name.clone(),
            note: record.note.clone(),
            progress: match record.state {
                WriteState::Proposed | WriteState::Committed => 1.0,
                WriteState::Running | WriteState::Failed(_) => *progress.get(key).unwrap_or(&0.0),
            },
            failure: if let WriteState::Failed(reason) = &record.state { Some(reason.clone()) } else { None },
        };
        Ok(writes.into_iter().map(|(key, write)| status(key, &write.record)).collect())
    }
}

pub(super) fn check_size(name: &str, content: &[u8]) -> Result<()> {
    if name.len() > NAME_BYTES_MAX || content.len() > SMALL_BYTES_MAX {
        let limits = format!("names of {NAME_BYTES_MAX} bytes and values of {SMALL_BYTES_MAX}");
        return Err(Error::TooLarge(format!("the catalog takes at most {limits}")));
    }
    Ok(())
}

pub(super) fn unknown(cause: Error) -> Error {
    Error::OutcomeUnknown(format!("the write may or may not have taken effect: {cause}"))
}

pub(super) fn contended(name: &str) -> Error {
    Error::Aborted(format!("too many others are writing to \"{name}\""))
}

/// Where the tests of crashes stop the process.
pub(super) fn step(name: &str) {
    fail::fail_point!(name, |_| std::process::abort());
}
