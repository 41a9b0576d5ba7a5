//! A node's folder belongs to one process at a time, and to one cluster for good. Its format only ever rises.
//! So does the store in it, which may be a disk of its own, and turn up in another folder.
//!
//! What else a node must remember of itself is a small record in a file of its own, which an older folder simply lacks.

use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use async_trait::async_trait;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};

use super::blocking;
use crate::context::RETRY_AFTER;
use crate::encoding::{decode, encode};
use crate::{Error, Result};

pub(crate) const STORE_FOLDER: &str = "store";
const LOCK_FILE: &str = "lock";
const CLAIM_FILE: &str = "cluster-id";
/// How long an earlier process may take to die and let go of the folder and the ports.
pub(crate) const PREDECESSOR_DIES_WITHIN: Duration = Duration::from_secs(5);

/// The small files of a node's folder, for which a simulation can stand in.
#[async_trait]
pub(crate) trait Folder: Send + Sync {
    async fn load(&self, file: &str) -> Result<Option<Vec<u8>>>;
    /// A crash leaves the old content or the new.
    async fn save(&self, file: &str, content: Vec<u8>) -> Result<()>;
}

/// What a folder has of one record.
#[derive(Debug, PartialEq)]
pub(crate) enum Recalled<T> {
    Missing,
    Damaged,
    Found(T),
}

impl<T> Recalled<T> {
    pub fn found(self) -> Option<T> {
        if let Recalled::Found(record) = self { Some(record) } else { None }
    }
}

impl dyn Folder {
    /// Syncs a record. It is written twice over, so that damage is not taken for another record.
    pub async fn remember(&self, file: &str, record: &(impl Serialize + Sync)) -> Result<()> {
        self.save(file, encode(record).repeat(2)).await
    }

    pub async fn recall<T: DeserializeOwned>(&self, file: &str) -> Result<Recalled<T>> {
        let Some(twice) = self.load(file).await? else { return Ok(Recalled::Missing) };
        Ok(once(&twice).and_then(|record| decode(record).ok()).map_or(Recalled::Damaged, Recalled::Found))
    }
}

#[async_trait]
impl Folder for PathBuf {
    async fn load(&self, file: &str) -> Result<Option<Vec<u8>>> {
        let path = self.join(file);
        blocking(move || read_if_present(&path)).await
    }

    async fn save(&self, file: &str, content: Vec<u8>) -> Result<()> {
        let path = self.join(file);
        blocking(move || Ok(replace_file(&path, &content)?)).await
    }
}

/// The process that runs a node on this folder, if any does.
pub fn process_using(folder: &Path) -> Result<Option<u32>> {
    let file = match File::open(folder.join(LOCK_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        file => file?,
    };
    match file.try_lock_shared() {
        Ok(()) => Ok(None),
        Err(TryLockError::WouldBlock) => Ok(std::io::read_to_string(file)?.trim().parse().ok()),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

pub(crate) fn was_claimed(folder: &Path) -> Result<bool> {
    Ok(is_present(&folder.join(CLAIM_FILE))? || is_present(&folder.join(STORE_FOLDER).join(CLAIM_FILE))?)
}

pub(crate) async fn lock_folder(folder: &Path) -> Result<File> {
    let file = File::options().write(true).create(true).truncate(false).open(folder.join(LOCK_FILE))?;
    let mut file = lock(file, folder).await?;
    // Of a fixed width, so that it overwrites the last one and needs no room on a full disk.
    file.write_all(format!("{:10}\n", std::process::id()).as_bytes())?;
    Ok(file)
}

/// The lock is on the store's folder itself, which needs no room. Some network file systems lock only files.
pub(crate) async fn lock_store(store: &Path) -> Result<Option<File>> {
    std::fs::create_dir_all(store)?;
    match lock(File::open(store)?, store).await {
        Err(Error::Io(_)) => Ok(None),
        locked => locked.map(Some),
    }
}

async fn lock(file: File, folder: &Path) -> Result<File> {
    let deadline = Instant::now() + PREDECESSOR_DIES_WITHIN;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(error.into()),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(RETRY_AFTER).await,
            Err(_) => return Err(Error::Invalid(format!("another node is using {}", folder.display()))),
        }
    }
}

/// The folder's format. One that can be neither read nor migrated is refused, before anything in it is touched.
pub(crate) fn check_format(folder: &Path) -> Result<u8> {
    let Some(claim) = read_claim(folder)? else { return Ok(format::VERSION) };
    let version = claim.strip_prefix("format ").and_then(|rest| rest.split(' ').next()?.parse().ok()).unwrap_or(0);
    if version == format::VERSION || format::EARLIER.contains(&version) {
        return Ok(version);
    }
    let remedy = "run the version that wrote it, or load the data again into an empty folder";
    let problem = format::Error::OtherFormat(version);
    Err(Error::Invalid(format!("{} cannot be used: {problem}; {remedy}", folder.display())))
}

/// Has earlier programs refuse the folder. This comes before any record of this format is written to it.
pub(crate) fn raise_format(folder: &Path) -> Result<()> {
    let claim = read_claim(folder)?.unwrap_or_default();
    if let Some(rest) =
        format::EARLIER.into_iter().find_map(|earlier| claim.strip_prefix(&format!("format {earlier} ")))
    {
        // In place, which needs no room on a full disk. It lies within one sector.
        let mut file = File::options().write(true).open(folder.join(CLAIM_FILE))?;
        file.write_all(format!("format {} {rest}", format::VERSION).repeat(2).as_bytes())?;
        file.sync_all()?;
        fail::fail_point!("migrate::folder", |_| std::process::abort());
    }
    Ok(())
}

/// The cluster that a folder or its store is tied to, unless both claims are missing or damaged.
pub fn claimed_cluster(folder: &Path) -> Result<Option<u64>> {
    let store = folder.join(STORE_FOLDER);
    match (claimed_by(folder)?, claimed_by(&store)?) {
        (Some(ours), Some(its)) if ours != its => Err(Error::Invalid(format!(
            "{} holds the data of another cluster than the folder around it; put this node's own store back, or an empty one",
            store.display()
        ))),
        (ours, its) => Ok(ours.or(its)),
    }
}

fn claimed_by(folder: &Path) -> Result<Option<u64>> {
    Ok(read_claim(folder)?.and_then(|claim| u64::from_str_radix(claim.trim_end().rsplit(' ').next()?, 16).ok()))
}

/// Ties a folder and its store to their cluster. To any other catalog, all the segments would look like garbage.
pub(crate) fn claim_folder(folder: &Path, cluster: u64) -> Result<()> {
    claim(folder, cluster)?;
    match claim(&folder.join(STORE_FOLDER), cluster) {
        // An older store has no claim yet, and its node must start for a drop to make room.
        Err(Error::DiskFull(_)) => Ok(()),
        claimed => claimed,
    }
}

fn claim(folder: &Path, cluster: u64) -> Result<()> {
    let claim = format!("format {} cluster {cluster:016x}\n", format::VERSION);
    raise_format(folder)?;
    match read_claim(folder)? {
        Some(claimed) if claimed == claim => Ok(()),
        Some(_) => Err(Error::Invalid(format!(
            "{} holds the data of another cluster, or of one whose catalog is lost; use an empty folder",
            folder.display()
        ))),
        None => Ok(replace_file(&folder.join(CLAIM_FILE), claim.repeat(2).as_bytes())?),
    }
}

/// None if it is missing or damaged. It is written twice, so that damage is not taken for another cluster or format.
fn read_claim(folder: &Path) -> Result<Option<String>> {
    let twice = read_if_present(&folder.join(CLAIM_FILE))?.unwrap_or_default();
    Ok(once(&twice).filter(|claim| claim.ends_with(b"\n")).map(|claim| String::from_utf8_lossy(claim).into_owned()))
}

/// What was written twice over, if both halves still agree.
fn once(twice: &[u8]) -> Option<&[u8]> {
    let (first, second) = twice.split_at(twice.len() / 2);
    (first == second).then_some(first)
}

/// Says no only if the disk says so. A link counts though it leads nowhere, since its disk may be yet to be mounted.
pub(crate) fn is_present(path: &Path) -> std::io::Result<bool> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        found => found.map(|_| true),
    }
}

pub(crate) fn read_if_present(path: &Path) -> Result<Option<Vec<u8>>> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        content => Ok(Some(content?)),
    }
}

pub(crate) fn sync_folder(folder: &Path) -> std::io::Result<()> {
    std::fs::File::open(folder)?.sync_all()
}

/// Replaces a small file, so that a crash leaves the old content or the new.
pub(crate) fn replace_file(path: &Path, content: &[u8]) -> std::io::Result<()> {
    let unfinished = path.with_extension("unfinished");
    let mut file = std::fs::File::create(&unfinished)?;
    file.write_all(content)?;
    file.sync_all()?;
    std::fs::rename(&unfinished, path)?;
    path.parent().map_or(Ok(()), sync_folder)
}
