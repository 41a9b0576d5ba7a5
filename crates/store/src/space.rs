//! Keeping some of the disk for the catalog.
//!
//! Dropping a table is the way out of a full disk, and a drop is a write to the catalog, which lives on the same disks. So
//! segments must never take the last of the room:
//!
//! - They are refused once less than a **reserve** is free.
//! - Others can still fill the disk, at any instant: spills, logs, another program. So the store keeps a **ballast**, a
//!   file that only holds room, and gives that up when next to nothing is left.
//! - That takes a moment, in which the catalog must need no new block. So it gets its blocks early: [`allocate_ahead`].

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// etcd's log grows by files of 64 MiB, and a new voter begins with two.
const BALLAST_BYTES: u64 = 192 << 20;
/// More than the ballast, so that giving that up makes no room for segments.
const RESERVE_BYTES: u64 = 2 * BALLAST_BYTES;
/// With less than this free, the ballast is given up. A voter needs so much to start.
const EXHAUSTED_BYTES: u64 = 128 << 20;
/// A disk with more than this free is seldom full a moment later, so it gets only a light ballast.
const AMPLE_BYTES: u64 = 8 << 30;
/// Enough for the voters that run to go on, though not for a new one to start.
const LIGHT_BALLAST_BYTES: u64 = 8 << 20;
/// For so long after a disk was seen to be full, that explains a failure.
const FULL_LATELY: Duration = Duration::from_secs(10);
/// On a smaller disk these sizes shrink in proportion.
const SMALL_DISK_BYTES: u64 = 4 * RESERVE_BYTES;

/// How much room a disk has.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    /// What anyone may still write.
    pub free_bytes: u64,
    total_bytes: u64,
}

impl Space {
    /// Of the disk that holds this folder.
    pub fn of(folder: &Path) -> io::Result<Space> {
        let disk = nix::sys::statvfs::statvfs(folder)?;
        if disk.blocks() == 0 {
            // Some file systems do not tell.
            return Ok(Space { free_bytes: 1 << 40, total_bytes: 1 << 40 });
        }
        let block_bytes = disk.fragment_size() as u64;
        Ok(Space {
            free_bytes: disk.blocks_available() as u64 * block_bytes,
            total_bytes: disk.blocks() as u64 * block_bytes,
        })
    }

    /// What segments may still take.
    pub fn usable_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.scaled(RESERVE_BYTES))
    }

    /// Whether not even the catalog can count on room.
    fn is_exhausted(&self) -> bool {
        self.free_bytes < self.scaled(EXHAUSTED_BYTES)
    }

    fn scaled(&self, bytes: u64) -> u64 {
        bytes * self.total_bytes.min(SMALL_DISK_BYTES) / SMALL_DISK_BYTES
    }
}

pub(crate) struct Ballast {
    path: PathBuf,
    /// When the disk was last seen to be full. Held while the ballast is adjusted.
    full_at: Mutex<Option<Instant>>,
}

impl Ballast {
    pub fn new(path: PathBuf) -> Ballast {
        Ballast { path, full_at: Mutex::default() }
    }

    /// Takes the ballast or gives it up, as the room demands.
    pub fn adjust(&self, space: Space) -> io::Result<()> {
        let mut full_at = self.full_at.lock();
        let wanted_bytes =
            if space.free_bytes < AMPLE_BYTES { space.scaled(BALLAST_BYTES) } else { LIGHT_BALLAST_BYTES };
        let held_bytes = fs::metadata(&self.path).map_or(0, |file| file.len());
        if space.is_exhausted() {
            *full_at = Some(Instant::now());
            if held_bytes > 0 {
                fs::remove_file(&self.path)?;
                tracing::error!(
                    space.free_bytes,
                    "the disk is full, so the ballast is given up to keep the catalog alive"
                );
            }
        } else if held_bytes < wanted_bytes && space.usable_bytes() > wanted_bytes {
            let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
            allocate(&file, wanted_bytes).or_else(|error| fs::remove_file(&self.path).and(Err(error)))?;
        }
        Ok(())
    }

    pub fn was_full_lately(&self) -> bool {
        self.full_at.lock().is_some_and(|at| at.elapsed() < FULL_LATELY)
    }
}

/// Gives a file that another process writes all the blocks that it needs to grow by so much. Its length and content stay.
pub fn allocate_ahead(path: &Path, ahead_bytes: u64) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let metadata = file.metadata()?;
    let wanted_bytes = metadata.len() + ahead_bytes;
    let missing_bytes = wanted_bytes.saturating_sub(metadata.blocks() * 512);
    // It must not take the last of the room from the catalog's other files.
    if missing_bytes > 0 && Space::of(path)?.free_bytes > 2 * missing_bytes {
        #[cfg(target_os = "linux")]
        nix::fcntl::fallocate(&file, nix::fcntl::FallocateFlags::FALLOC_FL_KEEP_SIZE, 0, wanted_bytes as i64)?;
    }
    Ok(())
}

#[cfg(target_os = "linux")]
fn allocate(file: &File, bytes: u64) -> io::Result<()> {
    Ok(nix::fcntl::posix_fallocate(file, 0, bytes as i64)?)
}

#[cfg(not(target_os = "linux"))]
fn allocate(mut file: &File, bytes: u64) -> io::Result<()> {
    io::copy(&mut io::Read::take(io::repeat(0), bytes), &mut file).map(drop)
}
