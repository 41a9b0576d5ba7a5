//! Writing a segment as a stream.

use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;

use tempfile::NamedTempFile;

use crate::checksums::BlockHasher;
use crate::{SegmentId, Store};

const BUFFER_BYTES: usize = 64 << 10;
/// The room on the disk is looked at again after so much, at the latest.
const ROOM_CHECK_BYTES: usize = 1 << 20;

/// A segment that is being written. Dropping it leaves nothing behind.
pub struct SegmentWriter {
    store: Store,
    file: BufWriter<NamedTempFile>,
    hasher: BlockHasher,
    /// How much may be written before the room is looked at again.
    allowed_bytes: usize,
}

impl SegmentWriter {
    pub(crate) fn new(store: Store, file: NamedTempFile) -> SegmentWriter {
        SegmentWriter {
            store,
            file: BufWriter::with_capacity(BUFFER_BYTES, file),
            hasher: BlockHasher::default(),
            allowed_bytes: 0,
        }
    }

    /// How long the segment is so far.
    pub fn written_bytes(&self) -> u64 {
        self.hasher.count()
    }

    /// Makes the segment durable under these labels.
    pub fn finish(self, owner: u64, tag: u32) -> io::Result<SegmentId> {
        let id = self.id(owner, tag);
        self.finish_as(&id)?;
        Ok(id)
    }

    /// Makes a copy of a known segment durable, unless what was written is not that segment.
    pub fn finish_as(self, id: &SegmentId) -> io::Result<()> {
        if self.id(id.owner, id.tag) != *id {
            return Err(io::Error::new(io::ErrorKind::InvalidData, format!("the copy of segment {id:?} is damaged")));
        }
        let file = self.file.into_inner().map_err(io::IntoInnerError::into_error)?;
        file.as_file().sync_all()?;
        self.store.publish(id, file)?;
        self.store.keep_checksums(id, &self.hasher);
        Ok(())
    }

    /// Syncs what was written, checks that it reads the same, and throws it away.
    pub(crate) fn read_back(self) -> io::Result<()> {
        let written = self.id(0, 0);
        let file = self.file.into_inner().map_err(io::IntoInnerError::into_error)?;
        file.as_file().sync_all()?;
        let mut content = vec![0; written.bytes as usize];
        file.as_file().read_exact_at(&mut content, 0)?;
        let is_same = SegmentId::of(0, 0, &content) == written;
        is_same.then_some(()).ok_or_else(|| io::Error::other("the disk gives other bytes than it was given"))
    }

    fn id(&self, owner: u64, tag: u32) -> SegmentId {
        SegmentId { owner, tag, bytes: self.hasher.count(), hash: self.hasher.hash().into() }
    }
}

impl Write for SegmentWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        fail::fail_point!("store::write", |_| Err(io::ErrorKind::StorageFull.into()));
        if self.allowed_bytes == 0 {
            self.store.check_room(ROOM_CHECK_BYTES as u64)?;
            self.allowed_bytes = ROOM_CHECK_BYTES;
        }
        let written = self.file.write(&bytes[..bytes.len().min(self.allowed_bytes)])?;
        self.allowed_bytes -= written;
        self.hasher.update(&bytes[..written]);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
