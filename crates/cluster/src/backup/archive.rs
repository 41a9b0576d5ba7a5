//! The place where backups are kept: a folder, or a prefix in an object store.
//!
//! ```text
//! backups/00000001     a list of names and values
//! segments/HASH        a segment or a manifest, shared by all the backups that have it
//! marks/NUMBER         while a backup runs, by which other nodes know that they see the same archive
//! ```

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use store::SegmentId;

use super::Backup;
use crate::catalog::snapshot::Manifest;
use crate::disk::blocking;
use crate::encoding::{decode, encode};
use crate::{Error, Result, Segment};

const BACKUPS: &str = "backups";

/// Any number of backups. Nothing in it is ever changed or removed.
pub struct Archive {
    store: Arc<dyn ObjectStore>,
    /// Set if it is a local one, whose files must be synced.
    folder: Option<PathBuf>,
    manifests: tokio::sync::Mutex<BTreeMap<Segment, Arc<Manifest>>>,
}

impl Archive {
    /// All of this store.
    pub fn in_store(store: Arc<dyn ObjectStore>) -> Archive {
        Archive { store, folder: None, manifests: Default::default() }
    }

    /// In a folder that exists.
    pub fn in_folder(folder: &Path) -> Result<Archive> {
        let store = LocalFileSystem::new_with_prefix(folder).map_err(failed)?;
        Ok(Archive { folder: Some(folder.into()), ..Archive::in_store(Arc::new(store)) })
    }

    /// The numbers of its backups, oldest first.
    pub async fn numbers(&self) -> Result<Vec<u64>> {
        let found: Vec<_> = self.store.list(Some(&BACKUPS.into())).try_collect().await.map_err(failed)?;
        let mut numbers = Vec::from_iter(found.iter().filter_map(|found| found.location.filename()?.parse().ok()));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// The backup with this number.
    pub async fn backup(&self, number: u64) -> Result<Backup> {
        let stored = self.read(&backup_key(number)).await?;
        let intact = decode(&stored).ok().filter(|(id, content): &(SegmentId, Bytes)| id.names(content));
        decode(&intact.ok_or_else(|| Error::Archive(format!("backup {number} is damaged")))?.1)
    }

    /// Completes a backup whose segments have all been saved, and gives its number.
    pub async fn add(&self, backup: &Backup) -> Result<u64> {
        let content = encode(backup);
        let stored = encode(&(SegmentId::of(0, 0, &content), content));
        let mut number = self.numbers().await?.last().map_or(1, |last| last + 1);
        loop {
            match self.store.put_opts(&backup_key(number), stored.clone().into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => number += 1,
                Err(error) => return Err(failed(error)),
                Ok(_) => return self.sync(&backup_key(number)).await.map(|()| number),
            }
        }
    }

    /// Leaves a mark with a number that was drawn at random.
    pub async fn mark(&self, mark: u64) -> Result<()> {
        self.store.put(&mark_key(mark), Bytes::new().into()).await.map(drop).map_err(failed)
    }

    /// Fails unless this is the archive that got the mark. The same path may mean another folder on another machine.
    pub async fn check_mark(&self, mark: u64) -> Result<()> {
        self.store.head(&mark_key(mark)).await.map(drop).map_err(failed)
    }

    /// Removes a mark, if it can.
    pub async fn unmark(&self, mark: u64) {
        drop(self.store.delete(&mark_key(mark)).await);
    }

    pub(super) async fn has(&self, segment: Segment) -> Result<bool> {
        match self.store.head(&segment_key(segment)).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            // An earlier backup may have died before it had synced the file.
            Ok(found) if found.size == segment.bytes() => self.sync(&segment_key(segment)).await.map(|()| true),
            found => found.map(|_| false).map_err(failed),
        }
    }

    pub(super) async fn put(&self, segment: Segment, content: Bytes) -> Result<()> {
        self.store.put(&segment_key(segment), content.into()).await.map_err(failed)?;
        self.sync(&segment_key(segment)).await
    }

    /// A verified copy.
    pub(super) async fn get(&self, segment: Segment) -> Result<Bytes> {
        let key = segment_key(segment);
        let content = self.read(&key).await?;
        segment.0.names(&content).then_some(content).ok_or_else(|| Error::Archive(format!("{key} is damaged")))
    }

    /// Each is read once.
    pub(super) async fn manifest(&self, id: Segment) -> Result<Arc<Manifest>> {
        let mut manifests = self.manifests.lock().await;
        if let Some(manifest) = manifests.get(&id) {
            return Ok(manifest.clone());
        }
        let manifest = Arc::new(decode(&self.get(id).await?)?);
        Ok(manifests.entry(id).or_insert(manifest).clone())
    }

    async fn read(&self, key: &Key) -> Result<Bytes> {
        self.store.get(key).await.map_err(failed)?.bytes().await.map_err(failed)
    }

    /// The file, its folder, the archive's, and the one above.
    async fn sync(&self, key: &Key) -> Result<()> {
        let Some(file) = self.folder.as_ref().map(|folder| folder.join(key.as_ref())) else { return Ok(()) };
        let sync = move || file.ancestors().take(4).try_for_each(|path| File::open(path)?.sync_all());
        blocking(move || sync().map_err(failed)).await
    }
}

fn backup_key(number: u64) -> Key {
    format!("{BACKUPS}/{number:08}").into()
}

fn segment_key(segment: Segment) -> Key {
    format!("segments/{}", segment.0.content_hash()).into()
}

fn mark_key(mark: u64) -> Key {
    format!("marks/{mark:016x}").into()
}

fn failed(cause: impl std::fmt::Display) -> Error {
    Error::Archive(cause.to_string())
}
