//! Keeping some of the disk for the catalog.
//!
//! Dropping a table is the way out of a full disk, and a drop is a write to the catalog, which lives on the same disks. So
//! segments must never take the last of the room:
//!
//! - They are refused once less than a **reserve** is free.
//! - Others can still fill the disk: spills, logs, another program. So when it gets short, the store takes a **ballast**, a
//!   file that only holds room, and gives that up when next to nothing is left.
//! - That takes a moment, in which the catalog must need no new block. So it gets its blocks early: [`allocate_ahead`].

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// etcd's log grows by files of 64 MiB, and a new voter begins with two.
const BALLAST_BYTES: u64 = 192 << 20;
/// More than the ballast, so that giving that up makes no room for segments.
const RESERVE_BYTES: u64 = 2 * BALLAST_BYTES;
/// With less than this free, the ballast is given up. A voter needs so much to start.
const EXHAUSTED_BYTES: u64 = 128 << 20;
/// What the catalog takes ahead for its log, rounded up.
const FILE_AHEAD_BYTES: u64 = 80 << 20;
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

    /// The same, with the half of the reserve that the catalog can do without for a while.
    pub(crate) fn lendable_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.scaled(RESERVE_BYTES / 2))
    }

    /// Whether the catalog should hold a whole file's room ahead: the disk is short enough for a ballast, and can spare that.
    pub fn calls_for_room_ahead(&self) -> bool {
        let is_short = (EXHAUSTED_BYTES + FILE_AHEAD_BYTES..AMPLE_BYTES).contains(&self.free_bytes);
        is_short && self.total_bytes >= SMALL_DISK_BYTES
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

/// Gives a file that another process writes all the blocks that it needs to grow by so much. Its length and content stay.
pub fn allocate_ahead(path: &Path, ahead_bytes: u64) -> io::Result<()> {
    allocate_up_to(path, fs::metadata(path)?.len() + ahead_bytes)
}

/// Gives a file that another process writes all the blocks that it needs to reach this length. Its length and content stay.
pub fn allocate_up_to(path: &Path, wanted_bytes: u64) -> io::Result<()> {
    let file = File::options().write(true).open(path)?;
    let missing_bytes = wanted_bytes.saturating_sub(file.metadata()?.blocks() * 512);
    // It must not take the last of the room from the catalog's other files.
    if missing_bytes > 0 && Space::of(path)?.free_bytes > 2 * missing_bytes {
        #[cfg(target_os = "linux")]
        nix::fcntl::fallocate(&file, nix::fcntl::FallocateFlags::FALLOC_FL_KEEP_SIZE, 0, wanted_bytes as i64)?;
    }
    Ok(())
}

/// Lengthens a file that has just been written to so many bytes, with zeros that have their blocks.
#[cfg(target_os = "linux")]
pub fn allocate(file: &File, bytes: u64) -> io::Result<()> {
    Ok(nix::fcntl::posix_fallocate(file, 0, bytes as i64)?)
}

/// Lengthens a file that has just been written to so many bytes, with zeros that have their blocks.
#[cfg(not(target_os = "linux"))]
pub fn allocate(mut file: &File, bytes: u64) -> io::Result<()> {
    let missing_bytes = bytes.saturating_sub(file.metadata()?.len());
    io::copy(&mut io::Read::take(io::repeat(0), missing_bytes), &mut file).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn large_disk(free_mib: u64) -> Space {
        Space { free_bytes: free_mib * MIB, total_bytes: 4 << 40 }
    }

    #[test]
    fn a_large_disk_keeps_384_mib_and_a_small_one_a_quarter() {
        assert_eq!([383, 384, 385].map(|free| large_disk(free).usable_bytes()), [0, 0, MIB]);
        assert_eq!(Space { total_bytes: 1536 * MIB, ..large_disk(385) }.usable_bytes(), MIB);
        assert_eq!(Space { total_bytes: 400 * MIB, ..large_disk(101) }.usable_bytes(), MIB);
    }

    #[test]
    fn a_large_disk_holds_192_mib_of_ballast_from_when_it_is_short_until_it_is_full() -> io::Result<()> {
        let folder = tempfile::tempdir()?;
        let ballast = Ballast(folder.path().join("ballast"));
        for (free_mib, held_mib) in [(8192, 0), (8191, 192), (128, 192), (127, 0), (127 + 192, 0), (577, 192)] {
            ballast.adjust(large_disk(free_mib))?;
            assert_eq!(fs::metadata(&ballast.0).map_or(0, |file| file.len()), held_mib * MIB, "at {free_mib} MiB");
        }
        Ok(())
    }

    #[test]
    fn room_for_a_whole_file_is_held_only_on_a_large_disk_that_is_short_but_not_full() {
        let is_called_for = [8192, 8191, 208, 207].map(|free| large_disk(free).calls_for_room_ahead());
        assert_eq!(is_called_for, [false, true, true, false]);
        assert!(!Space { total_bytes: 1535 * MIB, ..large_disk(1000) }.calls_for_room_ahead());
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_sparse_file_gets_its_blocks_ahead_and_keeps_its_length() -> io::Result<()> {
        let file = tempfile::NamedTempFile::new()?;
        file.as_file().set_len(MIB)?;
        allocate_ahead(file.path(), MIB)?;
        let metadata = file.as_file().metadata()?;
        assert!(metadata.len() == MIB && metadata.blocks() * 512 >= 2 * MIB);
        Ok(())
    }
}
