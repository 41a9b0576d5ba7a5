//! The folder of segments, and what this process knows about each.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::NamedTempFile;

use crate::checksums::{BlockHasher, Checksums};
use crate::reader::{Aligned, Content, Flaw, read_piece};
use crate::space::{Ballast, Space};
use crate::{SegmentId, SegmentReader, SegmentWriter};

/// Shorter segments have no checksums for their blocks, and are always read whole.
const CHECKSUMS_FROM_BYTES: u64 = 1 << 20;
/// So much is hashed at a time, while it is still in the processor's cache.
const BUFFER_BYTES: usize = 256 << 10;
/// How many damaged files are kept for an operator to look at, once good copies have replaced them.
const QUARANTINED_MAX: usize = 8;
/// How often a file in quarantine is read again while its segment is missed.
const REEXAMINE_EVERY: Duration = Duration::from_secs(10);
const PROBE_CONTENT: &[u8] = b"Does this disk work?";

/// The segments in one folder. A missing, damaged or unreadable segment is `None`; errors are the disk's.
#[derive(Clone)]
pub struct Store(Arc<Folders>);

struct Folders {
    segments: PathBuf,
    unfinished: PathBuf,
    quarantine: PathBuf,
    checksums: PathBuf,
    ballast: Ballast,
    /// The files that this process has written or read whole, and when. No read relies on this.
    verified: Mutex<HashMap<SegmentId, (Stamp, Instant)>>,
    /// For so long after that, a file counts as a good copy.
    trusted_for: Duration,
    /// See [`Store::take_arrivals`].
    arrivals: Mutex<Vec<SegmentId>>,
    /// The checksums for which the disk had no room.
    unsaved_checksums: Mutex<HashMap<SegmentId, Vec<u8>>>,
    /// Has a clone for each [`Store::read`] that is under way.
    readers: Arc<()>,
    /// When each file in quarantine was last read again.
    reexamined: Mutex<HashMap<SegmentId, Instant>>,
    synced_segments: AtomicU64,
    is_failing: AtomicBool,
    lends_reserve: AtomicBool,
}

/// Changes when a file is replaced or written to.
#[derive(Clone, Copy, PartialEq)]
struct Stamp {
    inode: u64,
    bytes: u64,
    changed: (i64, i64),
}

impl Stamp {
    fn of(file: &Metadata) -> Stamp {
        Stamp { inode: file.ino(), bytes: file.len(), changed: (file.ctime(), file.ctime_nsec()) }
    }
}

impl Store {
    /// Opens or creates a store, and removes what an earlier process left unfinished.
    pub fn open(folder: &Path) -> io::Result<Store> {
        Store::open_trusting(folder, Duration::MAX)
    }

    /// The same, for a store whose files must be read again within this time to stay [verified](Store::is_verified).
    pub fn open_trusting(folder: &Path, trusted_for: Duration) -> io::Result<Store> {
        fs::create_dir_all(folder)?;
        let folder = folder.canonicalize()?;
        let [segments, unfinished, quarantine, checksums] =
            ["segments", "unfinished", "quarantine", "checks"].map(|name| folder.join(name));
        found(fs::remove_dir_all(&unfinished))?;
        for path in [&segments, &unfinished, &quarantine, &checksums] {
            fs::create_dir_all(path)?;
        }
        for entry in fs::read_dir(&checksums)? {
            let name = entry?.file_name();
            // One damaged inode must not keep the others from being read.
            if segments.join(&name).try_exists().is_ok_and(|is_there| !is_there) {
                fs::remove_file(checksums.join(name))?;
            }
        }
        // An earlier process may have died between renaming a segment and syncing its folder, and any
        // of the folders above may be new. Those that we may not read are not of our making.
        for path in segments.ancestors() {
            match File::open(path) {
                Err(error) if error.kind() == io::ErrorKind::PermissionDenied => break,
                folder => folder?.sync_all()?,
            }
        }
        let folders = Folders {
            arrivals: Mutex::default(),
            segments,
            unfinished,
            quarantine,
            checksums,
            ballast: Ballast(folder.join("ballast")),
            verified: Mutex::default(),
            trusted_for,
            unsaved_checksums: Mutex::default(),
            readers: Arc::default(),
            reexamined: Mutex::default(),
            synced_segments: AtomicU64::default(),
            is_failing: AtomicBool::default(),
            lends_reserve: AtomicBool::default(),
        };
        Ok(Store(Arc::new(folders)))
    }

    /// Begins a new segment. Writing to it fails with `StorageFull` where it would eat into the reserve.
    pub fn writer(&self) -> io::Result<SegmentWriter> {
        Ok(SegmentWriter::new(self.clone(), NamedTempFile::new_in(&self.0.unfinished)?))
    }

    /// Whether the segment was lately found to be here, synced and intact. Costs one `stat`.
    pub fn is_verified(&self, id: &SegmentId) -> bool {
        let stamp = self.0.verified.lock().get(id).copied();
        stamp.is_some_and(|(stamp, at)| at.elapsed() < self.0.trusted_for && self.still_has(id, stamp))
    }

    /// The segments that have been written since the last call.
    pub fn take_arrivals(&self) -> Vec<SegmentId> {
        std::mem::take(&mut self.0.arrivals.lock())
    }

    /// Whether the segment is known to have a file, verified or not.
    pub fn has_file(&self, id: &SegmentId) -> bool {
        self.try_has_file(id).unwrap_or(false)
    }

    /// The same, where an error must not pass for a no.
    pub fn try_has_file(&self, id: &SegmentId) -> io::Result<bool> {
        self.file(id).try_exists()
    }

    /// Whether someone waits for [`Store::read`].
    pub fn has_readers(&self) -> bool {
        Arc::strong_count(&self.0.readers) > 1
    }

    /// A verified copy of the whole segment, aligned to 64 bytes. Each call reads the file anew.
    pub fn read(&self, id: &SegmentId) -> io::Result<Option<Bytes>> {
        let _reading = self.0.readers.clone();
        let mut content = Aligned::with_capacity(id.bytes as usize);
        let verified = self.verify(id, false, |piece| content.extend(piece))?;
        Ok(verified.map(|_| content.into()))
    }

    /// Opens a segment for reading ranges of it.
    pub fn reader(&self, id: &SegmentId) -> io::Result<Option<SegmentReader>> {
        let content = if id.bytes < CHECKSUMS_FROM_BYTES {
            self.read(id)?.map(Content::Verified)
        } else {
            let file = found(File::open(self.file(id)))?;
            file.zip(self.checksums(id)?).map(|(file, checksums)| Content::OnDisk(file, checksums))
        };
        Ok(content.map(|content| SegmentReader::new(self.clone(), *id, content)))
    }

    /// Reads the whole file again and tells whether it is intact and synced. If it is damaged, it is moved aside.
    pub fn scrub(&self, id: &SegmentId) -> io::Result<bool> {
        // The kernel's cache says nothing of what has become of the disk's copy since.
        #[cfg(target_os = "linux")]
        if self.0.verified.lock().contains_key(id)
            && let Ok(file) = File::open(self.file(id))
        {
            _ = nix::fcntl::posix_fadvise(&file, 0, 0, nix::fcntl::PosixFadviseAdvice::POSIX_FADV_DONTNEED);
        }
        Ok(self.verify(id, true, |_| ())?.is_some() && self.is_verified(id))
    }

    fn checksums(&self, id: &SegmentId) -> io::Result<Option<Checksums>> {
        let unsaved = self.0.unsaved_checksums.lock().get(id).cloned();
        match unsaved.or_else(|| fs::read(self.checksums_file(id)).ok()).and_then(|stored| Checksums::of(id, &stored)) {
            Some(checksums) => Ok(Some(checksums)),
            None => Ok(self
                .verify(id, false, |_| ())?
                .and_then(|hasher| Checksums::of(id, hasher.checksums().as_flattened()))),
        }
    }

    /// Hashes the whole file, and shows `see` each piece that it hashes. None if the file is missing or has a flaw.
    /// Only a read that `renews` it extends the trust in a file, since others may come from the kernel's cache.
    fn verify(&self, id: &SegmentId, renews: bool, see: impl FnMut(&[u8])) -> io::Result<Option<BlockHasher>> {
        let file = found(File::open(self.file(id)))?.map_or_else(|| self.reinstate(id), |file| Ok(Some(file)))?;
        let Some(file) = file else {
            self.0.verified.lock().remove(id);
            return Ok(None);
        };
        let stamp = Stamp::of(&file.metadata()?);
        let hasher = match hash(id, &file, see) {
            Ok(hasher) => hasher,
            Err(flaw) => return self.distrust(id, &file, flaw).map(|()| None),
        };
        // Its writer may not have synced the name yet, and a verified copy is counted on as durable. One on a disk that
        // can no longer sync is still read, since it may be the last.
        let is_known = self.0.verified.lock().get(id).is_some_and(|(known, _)| *known == stamp);
        if (is_known && renews) || (!is_known && self.sync_names().is_ok()) {
            self.0.verified.lock().insert(*id, (stamp, Instant::now()));
        }
        self.keep_checksums(id, &hasher);
        Ok(Some(hasher))
    }

    /// Takes a file back from quarantine if it now reads well, since a disk may give wrong bytes only for a time.
    fn reinstate(&self, id: &SegmentId) -> io::Result<Option<File>> {
        let Some(file) = found(File::open(self.quarantined_file(id)))? else { return Ok(None) };
        {
            let mut reexamined = self.0.reexamined.lock();
            reexamined.retain(|_, at| at.elapsed() < REEXAMINE_EVERY);
            if reexamined.contains_key(id) {
                return Ok(None);
            }
            reexamined.insert(*id, Instant::now());
        }
        if hash(id, &file, |_| ()).is_err() {
            return Ok(None);
        }
        tracing::warn!(segment = %id, "a file in quarantine reads well again, and is taken back");
        Ok(found(fs::rename(self.quarantined_file(id), self.file(id)))?.map(|()| file))
    }

    /// Every segment that has a file, verified or not.
    pub fn list(&self) -> io::Result<Vec<SegmentId>> {
        list(&self.0.segments)
    }

    /// Every segment that has a file in quarantine. An operator may have deleted the folder with its files.
    pub fn list_quarantined(&self) -> io::Result<Vec<SegmentId>> {
        Ok(found(list(&self.0.quarantine))?.unwrap_or_default())
    }

    /// Removes a segment, also from quarantine. Content that was read from it stays valid.
    pub fn remove(&self, id: &SegmentId) -> io::Result<()> {
        let files = [self.quarantined_file(id), self.file(id), self.checksums_file(id)];
        let removed = files.map(|file| found(fs::remove_file(file)));
        self.0.verified.lock().remove(id);
        self.0.unsaved_checksums.lock().remove(id);
        removed.into_iter().try_for_each(|removed| removed.map(drop))
    }

    /// Writes and syncs a small file as a segment would be, and reads it back. A full disk has not failed.
    /// When a disk begins to fail, no file counts as a good copy until it has been read again.
    pub fn probe(&self) -> io::Result<()> {
        let written = self.writer().and_then(|mut writer| {
            writer.write_all(PROBE_CONTENT)?;
            writer.read_back()
        });
        let is_full =
            |error: &io::Error| matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
        let probed = match written {
            Err(error) if !is_full(&error) => Err(error),
            _ => fs::read_dir(&self.0.segments).map(drop),
        };
        if !self.0.is_failing.swap(probed.is_err(), Ordering::Relaxed) && probed.is_err() {
            self.0.verified.lock().clear();
        }
        probed
    }

    /// How many segments this process has synced. While that grows, the disk is at worst slow.
    pub fn synced_segments(&self) -> u64 {
        self.0.synced_segments.load(Ordering::Relaxed)
    }

    /// How much room the disk has.
    pub fn space(&self) -> io::Result<Space> {
        Space::of(&self.0.segments)
    }

    /// Looks after the room that is kept for the catalog (see `space`). To be called a few times a second.
    pub fn tend_space(&self) -> io::Result<Space> {
        let space = self.space()?;
        self.0.ballast.adjust(space).map(|()| space)
    }

    /// Lets segments take half of the reserve, for work that must be done before anything can be dropped.
    pub fn lend_reserve(&self, lends: bool) {
        self.0.lends_reserve.store(lends, Ordering::Relaxed);
    }

    /// Fails unless so many more bytes would leave the reserve alone.
    pub(crate) fn check_room(&self, bytes: u64) -> io::Result<()> {
        let space = self.space()?;
        let room =
            if self.0.lends_reserve.load(Ordering::Relaxed) { space.lendable_bytes() } else { space.usable_bytes() };
        if room >= bytes { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
    }

    /// Gives a synced file its name.
    pub(crate) fn publish(&self, id: &SegmentId, file: NamedTempFile) -> io::Result<()> {
        if self.is_verified(id) {
            return Ok(());
        }
        let file = file.persist(self.file(id))?;
        self.sync_names()?;
        self.0.verified.lock().insert(*id, (Stamp::of(&file.metadata()?), Instant::now()));
        self.0.arrivals.lock().push(*id);
        self.0.synced_segments.fetch_add(1, Ordering::Relaxed);
        if self.quarantined_file(id).try_exists().unwrap_or(true) { self.trim_quarantine() } else { Ok(()) }
    }

    /// For a hasher that has been given the segment. Without its checksums it is only slower to open.
    pub(crate) fn keep_checksums(&self, id: &SegmentId, hasher: &BlockHasher) {
        let file = self.checksums_file(id);
        let checksums = hasher.checksums().into_flattened();
        if id.bytes >= CHECKSUMS_FROM_BYTES
            && !fs::read(&file).is_ok_and(|kept| kept == checksums)
            && let Err(error) = fs::write(&file, &checksums)
        {
            tracing::warn!(segment = %id, %error, "a segment's checksums could not be saved");
            self.0.unsaved_checksums.lock().insert(*id, checksums);
        }
    }

    /// Stops counting a file as a good copy. A damaged one is moved aside. One that could not be read may be intact, and
    /// the last copy, so it stays until a good one takes its place.
    pub(crate) fn distrust(&self, id: &SegmentId, file: &File, flaw: Flaw) -> io::Result<()> {
        // Another reader may have moved it already, and a good copy may have taken its place.
        let inode = file.metadata()?.ino();
        if !fs::metadata(self.file(id)).is_ok_and(|file| file.ino() == inode) {
            return Ok(());
        }
        self.0.verified.lock().remove(id);
        if let Flaw::Unreadable(error) = flaw {
            tracing::error!(segment = %id, %error, "a segment cannot be read");
            metrics::counter!("whatif_read_errors_total").increment(1);
            return Ok(());
        }
        tracing::error!(segment = %id, "a segment is damaged, and is moved to quarantine");
        metrics::counter!("whatif_damaged_segments_total").increment(1);
        _ = fs::create_dir(&self.0.quarantine);
        // On a full disk there may be no room for the new name.
        if let Err(error) = found(fs::rename(self.file(id), self.quarantined_file(id))) {
            tracing::warn!(segment = %id, %error, "a damaged segment stays where it is until it is replaced");
        }
        Ok(())
    }

    /// Only a file that a good copy has replaced is known to be of no use.
    fn trim_quarantine(&self) -> io::Result<()> {
        let replaced = self.list_quarantined()?.into_iter().filter(|id| self.is_verified(id));
        replaced.skip(QUARANTINED_MAX).try_for_each(|id| found(fs::remove_file(self.quarantined_file(&id))).map(drop))
    }

    fn still_has(&self, id: &SegmentId, stamp: Stamp) -> bool {
        fs::metadata(self.file(id)).is_ok_and(|file| Stamp::of(&file) == stamp)
    }

    fn sync_names(&self) -> io::Result<()> {
        File::open(&self.0.segments)?.sync_all()
    }

    fn file(&self, id: &SegmentId) -> PathBuf {
        self.0.segments.join(id.to_string())
    }

    fn quarantined_file(&self, id: &SegmentId) -> PathBuf {
        self.0.quarantine.join(id.to_string())
    }

    fn checksums_file(&self, id: &SegmentId) -> PathBuf {
        self.0.checksums.join(id.to_string())
    }
}

/// Holds a whole file to the segment's name, and shows `see` each piece that it hashes.
fn hash(id: &SegmentId, file: &File, mut see: impl FnMut(&[u8])) -> Result<BlockHasher, Flaw> {
    let mut buffer = vec![0; BUFFER_BYTES.min(id.bytes as usize)];
    let mut hasher = BlockHasher::default();
    for offset in (0..id.bytes).step_by(BUFFER_BYTES) {
        let piece = &mut buffer[..BUFFER_BYTES.min((id.bytes - offset) as usize)];
        read_piece(file, piece, offset)?;
        hasher.update(piece);
        see(piece);
    }
    let bytes = file.metadata().map_err(Flaw::Unreadable)?.len();
    if bytes == id.bytes && hasher.hash() == id.hash { Ok(hasher) } else { Err(Flaw::Damaged) }
}

fn list(folder: &Path) -> io::Result<Vec<SegmentId>> {
    let mut ids = Vec::new();
    for entry in fs::read_dir(folder)? {
        ids.extend(entry?.file_name().to_str().and_then(SegmentId::parse));
    }
    ids.sort_unstable();
    Ok(ids)
}

fn found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
