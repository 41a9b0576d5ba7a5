//! Reading ranges of a segment.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;

use crate::checksums::{BLOCK_BYTES, Checksums};
use crate::{SegmentId, Store};

/// A cache line, and the widest vector register.
const ALIGNMENT: usize = 64;

/// An open segment. It can still be read after the segment has been removed.
pub struct SegmentReader {
    store: Store,
    id: SegmentId,
    content: Content,
}

pub(crate) enum Content {
    Verified(Bytes),
    OnDisk(File, Checksums),
}

impl SegmentReader {
    pub(crate) fn new(store: Store, id: SegmentId, content: Content) -> SegmentReader {
        SegmentReader { store, id, content }
    }

    /// A verified copy of this range. None if a block of it is damaged or unreadable: the segment then counts as missing.
    pub fn read(&self, range: Range<u64>) -> io::Result<Option<Bytes>> {
        if range.start > range.end || range.end > self.id.bytes {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, format!("{:?} has no bytes {range:?}", self.id)));
        }
        let (file, checksums) = match &self.content {
            Content::Verified(content) => return Ok(Some(content.slice(range.start as usize..range.end as usize))),
            Content::OnDisk(file, checksums) => (file, checksums),
        };
        let start = range.start / BLOCK_BYTES * BLOCK_BYTES;
        let end = range.end.next_multiple_of(BLOCK_BYTES).min(self.id.bytes);
        let mut blocks = vec![0; (end - start) as usize];
        for (offset, block) in (start..).step_by(BLOCK_BYTES as usize).zip(blocks.chunks_mut(BLOCK_BYTES as usize)) {
            let flaw = read_piece(file, block, offset).err();
            if let Some(flaw) = flaw.or_else(|| (!checksums.vouch_for(offset, block)).then_some(Flaw::Damaged)) {
                return self.store.distrust(&self.id, file, flaw).map(|()| None);
            }
        }
        Ok(Some(Bytes::from(blocks).slice((range.start - start) as usize..(range.end - start) as usize)))
    }
}

/// Why a file did not give a segment's bytes.
pub(crate) enum Flaw {
    /// It gave other bytes, or too few.
    Damaged,
    /// This says nothing about its bytes.
    Unreadable(io::Error),
}

pub(crate) fn read_piece(file: &File, buffer: &mut [u8], offset: u64) -> Result<(), Flaw> {
    file.read_exact_at(buffer, offset).map_err(|error| match error.kind() {
        io::ErrorKind::UnexpectedEof => Flaw::Damaged,
        _ => Flaw::Unreadable(error),
    })
}

/// A buffer of a known size whose content starts at a multiple of 64 bytes.
pub struct Aligned {
    buffer: Vec<u8>,
    padding: usize,
}

impl Aligned {
    /// The content stays aligned as long as it is no longer than this.
    pub fn with_capacity(bytes: usize) -> Aligned {
        let mut buffer = Vec::<u8>::with_capacity(bytes + ALIGNMENT);
        let padding = buffer.as_ptr().align_offset(ALIGNMENT);
        buffer.resize(padding, 0);
        Aligned { buffer, padding }
    }

    /// Appends to the content.
    pub fn extend(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }
}

impl From<Aligned> for Bytes {
    fn from(aligned: Aligned) -> Bytes {
        Bytes::from(aligned.buffer).slice(aligned.padding..)
    }
}
