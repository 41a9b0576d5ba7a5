//! The folder of segments, and what this process knows about each.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::NamedTempFile;

use crate::blocks::BlockHasher;
use crate::{Blocks, SegmentId, SegmentWriter};

/// Shorter segments are read into memory, because a process may have only some 65,000 mappings.
const MAP_FROM_BYTES: u64 = 64 << 10;
/// Shorter segments are always verified whole.
const CHECKS_FROM_BYTES: u64 = 1 << 20;
const SCRUB_BUFFER_BYTES: usize = 256 << 10;
/// How many damaged files are kept for an operator to look at.
const QUARANTINED_MAX: usize = 8;

impl SegmentId {
    /// Whether what [`Store::read`] gives is the file itself, and so changes if that is damaged.
    pub fn is_mapped(&self) -> bool {
        self.bytes >= MAP_FROM_BYTES
    }
}

/// The segments in one folder. A missing or damaged segment is `None`; errors are the disk's.
#[derive(Clone)]
pub struct Store(Arc<Folders>);

struct Folders {
    segments: PathBuf,
    unfinished: PathBuf,
    quarantine: PathBuf,
    checks: PathBuf,
    verified: Mutex<HashMap<SegmentId, Verified>>,
    /// The segments that [`Store::read`] is busy with. Many may want one at once, and only the first should verify it.
    reading: Mutex<HashMap<SegmentId, Weak<Mutex<()>>>>,
}

struct Verified {
    stamp: Stamp,
    content: Option<Bytes>,
    /// Shared with the segment's seals, since a file that is missing may also just have been removed.
    quarantined: Arc<AtomicBool>,
}

impl Verified {
    fn new(stamp: Stamp) -> Verified {
        Verified { stamp, content: None, quarantined: Arc::default() }
    }
}

/// Tells afterwards whether a verified file stayed as it was while it was being read.
pub struct Seal {
    file: PathBuf,
    verified: Option<(Stamp, Arc<AtomicBool>)>,
}

impl Seal {
    pub fn path(&self) -> &Path {
        &self.file
    }

    /// Costs one `stat`.
    pub fn is_intact(&self) -> bool {
        let Some((stamp, quarantined)) = &self.verified else { return false };
        match found(fs::metadata(&self.file)) {
            Ok(Some(file)) => Stamp::of(&file) == *stamp,
            Ok(None) => !quarantined.load(Ordering::SeqCst),
            Err(_) => false,
        }
    }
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
        fs::create_dir_all(folder)?;
        let folder = folder.canonicalize()?;
        let [segments, unfinished, quarantine, checks] =
            ["segments", "unfinished", "quarantine", "checks"].map(|name| folder.join(name));
        found(fs::remove_dir_all(&unfinished))?;
        for path in [&segments, &unfinished, &quarantine, &checks] {
            fs::create_dir_all(path)?;
        }
        for entry in fs::read_dir(&checks)? {
            let name = entry?.file_name();
            if !segments.join(&name).exists() {
                fs::remove_file(checks.join(name))?;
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
        let (verified, reading) = Default::default();
        Ok(Store(Arc::new(Folders { segments, unfinished, quarantine, checks, verified, reading })))
    }

    pub fn writer(&self) -> io::Result<SegmentWriter> {
        Ok(SegmentWriter::new(self.clone(), NamedTempFile::new_in(&self.0.unfinished)?))
    }

    /// Whether the segment is known to be here, synced and intact. Costs one `stat`.
    pub fn is_verified(&self, id: &SegmentId) -> bool {
        let stamp = self.0.verified.lock().get(id).map(|verified| verified.stamp);
        stamp.is_some_and(|stamp| self.still_has(id, stamp))
    }

    /// Whether the segment has a file, verified or not.
    pub fn has_file(&self, id: &SegmentId) -> bool {
        self.file(id).exists()
    }

    /// The segment's file, verified.
    pub fn path(&self, id: &SegmentId) -> io::Result<Option<PathBuf>> {
        Ok((self.is_verified(id) || self.scrub(id)?).then(|| self.file(id)))
    }

    /// The segment's file, to be verified in part. None if that cannot be done, for whatever reason.
    pub fn blocks(&self, id: &SegmentId) -> Option<Blocks> {
        let (checks, file) = (fs::read(self.checks_file(id)).ok()?, File::open(self.file(id)).ok()?);
        let stamp = Some(Stamp::of(&file.metadata().ok()?)).filter(|stamp| stamp.bytes == id.bytes)?;
        // Nothing would tell this seal of a quarantine, so it takes any removal for one.
        let seal = Seal { file: self.file(id), verified: Some((stamp, Arc::new(true.into()))) };
        Blocks::new(id, file, seal, &checks)
    }

    /// Whether someone waits for [`Store::read`].
    pub fn has_readers(&self) -> bool {
        self.0.reading.lock().values().any(|turn| turn.strong_count() > 0)
    }

    /// To be taken right after [`Store::path`] or [`Store::read`], whose bytes go on coming from the file.
    pub fn seal(&self, id: &SegmentId) -> Seal {
        let verified = self.0.verified.lock().get(id).map(|known| (known.stamp, known.quarantined.clone()));
        Seal { file: self.file(id), verified }
    }

    /// The segment's content, if it has been read before and its file is unchanged. Costs one `stat`.
    pub fn cached(&self, id: &SegmentId) -> Option<Bytes> {
        let known = self.0.verified.lock().get(id).and_then(|known| Some((known.stamp, known.content.clone()?)));
        known.and_then(|(stamp, content)| self.still_has(id, stamp).then_some(content))
    }

    /// The segment's content, verified, and aligned to 64 bytes.
    pub fn read(&self, id: &SegmentId) -> io::Result<Option<Bytes>> {
        let turn = {
            let mut reading = self.0.reading.lock();
            reading.retain(|_, turn| turn.strong_count() > 0);
            let turn = reading.get(id).and_then(Weak::upgrade).unwrap_or_default();
            reading.insert(*id, Arc::downgrade(&turn));
            turn
        };
        let _turn = turn.lock();
        if let Some(content) = self.cached(id) {
            return Ok(Some(content));
        }
        let Some(file) = self.open_verified(id)? else { return Ok(None) };
        let content = if id.is_mapped() {
            // SAFETY: we never write to or shorten a published segment, and removing it leaves the mapping whole.
            Bytes::from_owner(unsafe { memmap2::Mmap::map(&file)? })
        } else {
            read_aligned(&file, id.bytes as usize)?
        };
        let stamp = Stamp::of(&file.metadata()?);
        match self.0.verified.lock().get_mut(id) {
            Some(verified) if verified.stamp == stamp => Ok(Some(verified.content.get_or_insert(content).clone())),
            _ => Ok(None),
        }
    }

    /// At most `most_bytes` of the segment from `offset`, verified, without keeping them in memory.
    pub fn read_range(&self, id: &SegmentId, offset: u64, most_bytes: u64) -> io::Result<Option<Bytes>> {
        let Some(file) = self.open_verified(id)? else { return Ok(None) };
        let mut range = vec![0; id.bytes.saturating_sub(offset).min(most_bytes) as usize];
        file.read_exact_at(&mut range, offset)?;
        Ok(Some(range.into()))
    }

    /// Reads the whole file again and tells whether it is intact. If not, it is moved aside.
    pub fn scrub(&self, id: &SegmentId) -> io::Result<bool> {
        let Some(file) = found(File::open(self.file(id)))? else {
            self.0.verified.lock().remove(id);
            return Ok(false);
        };
        let stamp = Stamp::of(&file.metadata()?);
        let mut content = BufReader::with_capacity(SCRUB_BUFFER_BYTES, (&file).take(id.bytes + 1));
        let mut hasher = BlockHasher::default();
        let hash = io::copy(&mut content, &mut hasher).map(|_| hasher.hash());
        if !hash.as_ref().is_ok_and(|hash| *hash == id.hash) {
            tracing::error!(segment = %id, error = ?hash.err(), "a segment is damaged, and is moved to quarantine");
            self.quarantine(id, stamp)?;
            return Ok(false);
        }
        if self.0.verified.lock().get(id).is_none_or(|verified| verified.stamp != stamp) {
            // Its writer may not have synced the name yet, and a verified copy is counted on as durable.
            self.sync_names()?;
            self.0.verified.lock().insert(*id, Verified::new(stamp));
        }
        self.keep_checks(id, &hasher);
        Ok(true)
    }

    /// Every segment that has a file, verified or not.
    pub fn list(&self) -> io::Result<Vec<SegmentId>> {
        let mut ids = Vec::new();
        for entry in fs::read_dir(&self.0.segments)? {
            ids.extend(entry?.file_name().to_str().and_then(SegmentId::parse));
        }
        ids.sort_unstable();
        Ok(ids)
    }

    /// Removes a segment. Content that was read from it stays valid.
    pub fn remove(&self, id: &SegmentId) -> io::Result<()> {
        let removed = found(fs::remove_file(self.file(id)));
        self.0.verified.lock().remove(id);
        removed.and(found(fs::remove_file(self.checks_file(id)))).map(drop)
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        let disk = nix::sys::statvfs::statvfs(&self.0.segments)?;
        Ok(disk.blocks_available() as u64 * disk.fragment_size() as u64)
    }

    /// Gives a synced file its name.
    pub(crate) fn publish(&self, id: &SegmentId, file: NamedTempFile) -> io::Result<()> {
        if self.is_verified(id) {
            return Ok(());
        }
        let file = file.persist(self.file(id))?;
        self.sync_names()?;
        self.0.verified.lock().insert(*id, Verified::new(Stamp::of(&file.metadata()?)));
        Ok(())
    }

    /// For a hasher that has been given the segment. Without its checks it is only slower to verify.
    pub(crate) fn keep_checks(&self, id: &SegmentId, hasher: &BlockHasher) {
        let (file, checks) = (self.checks_file(id), hasher.checks().into_flattened());
        if id.bytes >= CHECKS_FROM_BYTES
            && !fs::read(&file).is_ok_and(|kept| kept == checks)
            && let Err(error) = fs::write(&file, checks)
        {
            tracing::warn!(segment = %id, %error, "a segment's checks could not be kept");
        }
    }

    fn quarantine(&self, id: &SegmentId, damaged: Stamp) -> io::Result<()> {
        if let Some(known) = self.0.verified.lock().remove(id) {
            known.quarantined.store(true, Ordering::SeqCst);
        }
        for older in fs::read_dir(&self.0.quarantine)?.skip(QUARANTINED_MAX - 1) {
            found(fs::remove_file(older?.path()))?;
        }
        // A good copy may have taken its place while it was being read.
        if self.still_has(id, damaged) {
            found(fs::rename(self.file(id), self.0.quarantine.join(id.to_string())))?;
        }
        Ok(())
    }

    fn open_verified(&self, id: &SegmentId) -> io::Result<Option<File>> {
        self.path(id)?.map_or(Ok(None), |path| found(File::open(path)))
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

    fn checks_file(&self, id: &SegmentId) -> PathBuf {
        self.0.checks.join(id.to_string())
    }
}

fn read_aligned(file: &File, bytes: usize) -> io::Result<Bytes> {
    const ALIGNMENT: usize = 64;
    let mut buffer = vec![0; bytes + ALIGNMENT];
    let start = buffer.as_ptr().align_offset(ALIGNMENT);
    file.read_exact_at(&mut buffer[start..start + bytes], 0)?;
    Ok(Bytes::from(buffer).slice(start..start + bytes))
}

fn found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
