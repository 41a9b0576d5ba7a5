//! A node's folder belongs to one process at a time, and to one cluster and one format for good.

use std::fs::{File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::context::RETRY_AFTER;
use crate::{Error, Result};

const LOCK_FILE: &str = "lock";
const CLAIM_FILE: &str = "cluster-id";
/// How long an earlier process may take to die and let go of the folder and the ports.
pub(crate) const PREDECESSOR_DIES_WITHIN: Duration = Duration::from_secs(5);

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

pub(crate) fn was_claimed(folder: &Path) -> bool {
    folder.join(CLAIM_FILE).exists()
}

/// The cluster that the folder belongs to.
pub(crate) fn claimed_by(folder: &Path) -> Result<Option<u64>> {
    Ok(read_claim(folder)?.and_then(|claim| u64::from_str_radix(claim.trim_end().rsplit(' ').next()?, 16).ok()))
}

pub(crate) fn of_another_cluster(folder: &Path) -> Error {
    let problem = "holds the data of another cluster, or of one whose catalog is lost";
    Error::Invalid(format!("{} {problem}; use an empty folder", folder.display()))
}

pub(crate) async fn lock_folder(folder: &Path) -> Result<File> {
    let mut file = File::options().write(true).create(true).truncate(false).open(folder.join(LOCK_FILE))?;
    let deadline = Instant::now() + PREDECESSOR_DIES_WITHIN;
    loop {
        match file.try_lock() {
            // Of a fixed width, so that it overwrites the last one and needs no room on a full disk.
            Ok(()) => return Ok(file.write_all(format!("{:10}\n", std::process::id()).as_bytes()).map(|()| file)?),
            Err(TryLockError::Error(error)) => return Err(error.into()),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(RETRY_AFTER).await,
            Err(_) => return Err(Error::Invalid(format!("another node is using {}", folder.display()))),
        }
    }
}

/// Refuses a folder that a program of another format has claimed, before anything in it is touched.
pub(crate) fn check_format(folder: &Path) -> Result<()> {
    let Some(claim) = read_claim(folder)? else { return Ok(()) };
    let version = claim.strip_prefix("format ").and_then(|rest| rest.split(' ').next()?.parse().ok()).unwrap_or(0);
    if version == format::VERSION {
        return Ok(());
    }
    let remedy = "run the version that wrote it, or load the data again into an empty folder";
    let problem = format::Error::OtherFormat(version);
    Err(Error::Invalid(format!("{} cannot be used: {problem}; {remedy}", folder.display())))
}

/// Ties a folder to its cluster. To any other catalog, all its segments would look like garbage.
pub(crate) fn claim_folder(folder: &Path, cluster: u64) -> Result<()> {
    let claim = format!("format {} cluster {cluster:016x}\n", format::VERSION);
    match read_claim(folder)? {
        Some(claimed) if claimed == claim => Ok(()),
        Some(_) => Err(of_another_cluster(folder)),
        None => Ok(replace_file(&folder.join(CLAIM_FILE), claim.repeat(2).as_bytes())?),
    }
}

/// None if it is missing or damaged. It is written twice, so that damage is not taken for another cluster or format.
fn read_claim(folder: &Path) -> Result<Option<String>> {
    let twice = match std::fs::read(folder.join(CLAIM_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        twice => twice?,
    };
    let (first, second) = twice.split_at(twice.len() / 2);
    Ok((first == second && first.ends_with(b"\n")).then(|| String::from_utf8_lossy(first).into_owned()))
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
