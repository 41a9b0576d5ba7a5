//! Backups: all names and values as of one revision, with the segments that they list, outside the cluster.
//!
//! Segments never change, so a backup holds a snapshot like any reader, and copies at leisure. An [`Archive`] keeps each
//! under its content's hash, so a later backup copies only what is new. The list of names is written last, and until then
//! the backup does not exist.
//!
//! A restore is an ordinary write. It stages the same bytes under its own number, and commits all names at once. The
//! segments thereby get new ids, which the layer above has to put into the bodies of the manifests.
//!
//! The copying is cut by shard, so that the caller can spread it over the nodes.

mod archive;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

pub use self::archive::Archive;
use crate::catalog::lease::CatalogClient;
use crate::catalog::record;
use crate::commit::committer::Committer;
use crate::replication::copies::Replicator;
use crate::replication::fetch::Fetcher;
use crate::replication::manifests::Manifests;
use crate::{Change, Decision, Error, Names, Place, Result, Segment, Shard, Snapshot, Staged, Write, WriteId};

/// How many segments a node has in memory for backups and restores.
const COPIES_IN_FLIGHT: usize = 3;
/// How many segments of one shard are looked for in the archive at a time.
const LOOKUPS_IN_FLIGHT: usize = 16;
/// Each name of a commit takes two operations of the catalog, and the write some more.
const OPERATIONS_A_NAME: usize = 4;

/// What the catalog had at one revision.
#[derive(Clone, Serialize, Deserialize)]
pub struct Backup {
    /// In microseconds since 1970.
    pub taken_at: i64,
    /// How many shards the cluster had.
    pub shard_count: u32,
    /// The manifest of each name.
    pub names: BTreeMap<String, Segment>,
    values: BTreeMap<String, Bytes>,
}

impl Backup {
    /// The manifests of all names.
    pub fn manifests(&self) -> Vec<Segment> {
        self.names.values().copied().collect()
    }
}

/// One node's part in backups and restores.
pub struct Backups {
    catalog: Arc<CatalogClient>,
    fetcher: Arc<Fetcher>,
    manifests: Arc<Manifests>,
    replicator: Arc<Replicator>,
    committer: Arc<Committer>,
    copying: Semaphore,
}

impl Backups {
    pub(crate) fn new(
        catalog: &Arc<CatalogClient>,
        fetcher: &Arc<Fetcher>,
        manifests: &Arc<Manifests>,
        replicator: &Arc<Replicator>,
        committer: &Arc<Committer>,
    ) -> Backups {
        Backups {
            catalog: catalog.clone(),
            fetcher: fetcher.clone(),
            manifests: manifests.clone(),
            replicator: replicator.clone(),
            committer: committer.clone(),
            copying: Semaphore::new(COPIES_IN_FLIGHT),
        }
    }

    /// What a backup is to hold, and the snapshots that keep its segments until it is made.
    pub async fn begin(&self, taken_at: i64) -> Result<(Backup, Vec<Snapshot>)> {
        let (view, keys) = self.catalog.fresh(|_| true).await?;
        let shard_count = view.map.shard_count();
        let mut backup = Backup { taken_at, shard_count, names: BTreeMap::new(), values: BTreeMap::new() };
        let mut snapshots = Vec::new();
        for (key, binding) in keys.bindings.iter() {
            if let Some(key) = key.strip_prefix(record::VALUES) {
                backup.values.insert(key.into(), binding.value.clone());
            } else if let Some(snapshot) = self.manifests.snapshot_of(Some(binding.clone())).await? {
                backup.names.insert(key[record::NAMES.len()..].into(), snapshot.id());
                snapshots.push(snapshot);
            }
        }
        Ok((backup, snapshots))
    }

    /// Copies one shard's share of these manifests and their segments, but for what is there. Gives the bytes copied.
    pub async fn save(&self, archive: &Archive, manifests: &[Segment], shard: Shard, shard_count: u32) -> Result<u64> {
        let mut segments = BTreeSet::new();
        for manifest in manifests {
            let snapshot = self.manifests.load(self.catalog.holds.hold(*manifest)).await?;
            let listed = snapshot.segments().iter().chain([manifest]);
            segments.extend(listed.filter(|segment| segment.home(shard_count) == shard).copied());
        }
        let save = async |segment: Segment| {
            if archive.has(segment).await? {
                return Ok(0);
            }
            let _turn = self.copying.acquire().await;
            archive.put(segment, self.fetcher.read(segment).await?).await.map(|()| segment.bytes())
        };
        let copied: Vec<_> = stream::iter(segments).map(save).buffer_unordered(LOOKUPS_IN_FLIGHT).try_collect().await?;
        Ok(copied.into_iter().sum())
    }

    /// The backup's names in as few lots as the catalog can commit, which is nearly always one.
    pub fn lots(&self, backup: &Backup) -> Vec<Backup> {
        let names = Vec::from_iter(backup.names.clone());
        let lot = |names: &[(String, Segment)]| Backup { names: names.iter().cloned().collect(), ..backup.clone() };
        names.chunks(self.catalog.backend.operations_max() / OPERATIONS_A_NAME).map(lot).collect()
    }

    /// Gives the catalog those of the backup's values that it lacks.
    pub async fn restore_values(&self, backup: &Backup) -> Result<()> {
        for (key, value) in &backup.values {
            self.committer.update_value(key, &|present| Ok(Some(present.unwrap_or(value).clone()))).await?;
        }
        Ok(())
    }

    /// Stages one shard's share of the segments that these manifests of the archive list.
    pub async fn stage(&self, archive: &Archive, manifests: &[Segment], to: Move, shard: Shard) -> Result<Vec<Staged>> {
        let mut segments = BTreeSet::new();
        for manifest in manifests {
            let manifest = archive.manifest(*manifest).await?;
            let is_ours = |segment: &&Segment| to.apply(**segment).home(to.shard_count) == shard;
            segments.extend(manifest.segments.iter().filter(is_ours).copied());
        }
        let stage = async |segment: Segment| {
            let _turn = self.copying.acquire().await;
            self.replicator.stage_bytes(to.write, to.apply(segment).place(), archive.get(segment).await?).await
        };
        stream::iter(segments).map(stage).buffer_unordered(COPIES_IN_FLIGHT).try_collect().await
    }

    /// Commits a lot's names, none of which may exist. `rewrite` gives a manifest's body with its segments moved.
    pub async fn publish(
        &self,
        archive: &Archive,
        lot: &Backup,
        (write, to): (Write, Move),
        staged: Vec<Staged>,
        rewrite: impl Fn(&Bytes) -> Result<Bytes>,
    ) -> Result<()> {
        let mut changes = BTreeMap::new();
        for (name, manifest) in &lot.names {
            let manifest = archive.manifest(*manifest).await?;
            let segments = BTreeSet::from_iter(manifest.segments.iter().map(|segment| to.apply(*segment)));
            let body = rewrite(&manifest.body)?;
            changes.insert(name.clone(), Change::Put { body, segments: Vec::from_iter(segments), sources: Vec::new() });
        }
        let decide = async |names: Names| match changes.keys().find(|name| names.contains(name)) {
            Some(name) => Err(Error::Aborted(format!("\"{name}\" was created while it was being restored"))),
            None => Ok(Decision { changes: changes.clone(), staged: Vec::new() }),
        };
        write.commit(staged, decide).await
    }
}

/// Where a restore puts the segments of a backup.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Move {
    /// The restore's.
    pub write: WriteId,
    /// If the backup has more shards than this, several of them share one.
    pub shard_count: u32,
}

impl Move {
    /// The id that a segment of the backup gets.
    pub fn apply(self, mut segment: Segment) -> Segment {
        segment.0.owner = self.write.0;
        if let Place::Shard(shard) = segment.place() {
            segment.0.tag = shard % self.shard_count;
        }
        segment
    }
}
