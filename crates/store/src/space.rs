//! Keeping some of the disk for the catalog.
//!
//! Dropping a table is the way out of a full disk, and a drop is a write to the catalog, which lives on the same disks. So
//! segments must never take the last of the room:
//!
//! - They are refused once less than a **reserve** is free.
//! - Others can still fill the disk: spills, logs, another program. So when it gets short, the store takes a **ballast**, a
//!   file that only holds room, and gives that up when next to nothing is left.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

/// etcd's log grows by files of 64 MiB, and a new voter begins with two.
const BALLAST_BYTES: u64 = 192 << 20;
/// More than the ballast, so that giving that up makes no room for segments.
const RESERVE_BYTES: u64 = 2 * BALLAST_BYTES;
/// With less than this free, the ballast is given up. A voter needs so much to start.
const EXHAUSTED_BYTES: u64 = 128 << 20;
/// With more than this free, no ballast is taken. A disk with so much is seldom full a moment later.
const AMPLE_BYTES: u64 = 8 << 30;
/// On a smaller disk the three sizes shrink in proportion.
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

pub(crate) struct Ballast(pub PathBuf);

impl Ballast {
    /// Takes the ballast or gives it up, as the room demands.
    pub fn adjust(&self, space: Space) -> io::Result<()> {
        let bytes = space.scaled(BALLAST_BYTES);
        let is_held = fs::metadata(&self.0).is_ok_and(|file| file.len() > 0);
        if is_held && space.is_exhausted() {
            tracing::error!(space.free_bytes, "the disk is full, so the ballast is given up to keep the catalog alive");
            fs::remove_file(&self.0)?;
        } else if !is_held && space.free_bytes < AMPLE_BYTES && space.usable_bytes() > bytes {
            allocate(&File::create(&self.0)?, bytes).or_else(|error| fs::remove_file(&self.0).and(Err(error)))?;
        }
        Ok(())
    }
}

#[cfg(target_os = "linux")]
fn allocate(file: &File, bytes: u64) -> io::Result<()> {
    Ok(nix::fcntl::posix_fallocate(file, 0, bytes as i64)?)
}

#[cfg(not(target_os = "linux"))]
fn allocate(mut file: &File, bytes: u64) -> io::Result<()> {
    io::copy(&mut io::Read::take(io::repeat(0), bytes), &mut file).map(drop)
}
