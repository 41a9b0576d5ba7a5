//! Segments that are read piece by piece.
//!
//! A *piece* is one of the terms' own columns, or one of their dimensions with its codes. A scan asks for the pieces that
//! it wants when it gets to the segment, and reads those that the file has not kept. So a plan that sums needs memory
//! for one segment's columns, however many terms there are, and columns that nobody reads take none.

use std::cell::RefCell;
use std::fmt;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use exact::{Result, Type};

use super::format::{self, StoredTable, Wanted};
use super::{Segment, Terms};

/// The bytes of a segment, and whatever pieces of it are kept in memory.
pub trait TermFile: Send + Sync {
    fn bytes(&self) -> usize;

    /// A verified copy of a range within those. It may block.
    fn read(&self, range: Range<usize>) -> Result<Bytes>;

    /// No more will be read for a while.
    fn close(&self);

    /// The kept pieces that have any of these positions.
    fn kept(&self, positions: &[usize]) -> Vec<Piece>;

    /// Whether a further piece is likely to be kept. Only then is its index worth reading.
    fn has_room(&self) -> bool;

    /// Tells whether it has kept it.
    fn keep(&self, piece: &Piece) -> bool;
}

/// Cheap to clone.
#[derive(Clone, Debug)]
pub struct Piece {
    /// It has only this piece's columns.
    pub(super) segment: Arc<Segment>,
    /// Theirs, in order.
    positions: Arc<[usize]>,
    read_bytes: usize,
}

impl Piece {
    pub fn has(&self, position: usize) -> bool {
        self.positions.contains(&position)
    }

    /// Tells it from the other pieces of its segment.
    pub fn first_position(&self) -> Option<usize> {
        self.positions.first().copied()
    }

    /// About the most heap that it may come to hold.
    pub fn size_bytes(&self) -> usize {
        self.read_bytes + self.segment.size_bytes()
    }
}

impl fmt::Debug for dyn TermFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes on disk", self.bytes())
    }
}

impl Terms {
    /// For a segment that stores so many terms. The types need be right only for the columns that will be read.
    pub fn on_disk(file: Box<dyn TermFile>, types: Vec<Type>, rows: usize) -> Terms {
        let terms = StoredTable { rows, ..StoredTable::default() };
        Segment { types, terms, dimensions: OnceLock::new(), file: Some(file) }.into()
    }
}

impl Segment {
    /// Pieces that have these positions, that of the runs first, and the bytes of those that are not kept.
    pub(super) fn pieces(self: &Arc<Segment>, positions: &[usize]) -> Result<(Vec<Piece>, usize)> {
        let Some(file) = &self.file else {
            return Ok((
                vec![Piece { segment: self.clone(), positions: (0..self.types.len()).collect(), read_bytes: 0 }],
                0,
            ));
        };
        let (mut pieces, mut unkept_bytes) = (file.kept(positions), 0);
        for &position in positions {
            if !pieces.iter().any(|piece| piece.has(position)) {
                let piece = self.read(&**file, Wanted { position, with_index: file.has_room() })?;
                unkept_bytes += if file.keep(&piece) { 0 } else { piece.size_bytes() };
                pieces.push(piece);
            }
        }
        file.close();
        pieces.sort_by_cached_key(|piece| (piece.segment.terms.runs.is_none(), piece.first_position()));
        Ok((pieces, unkept_bytes))
    }

    fn read(&self, file: &dyn TermFile, wanted: Wanted) -> Result<Piece> {
        let outcome: RefCell<Result<usize>> = RefCell::new(Ok(0));
        let fetch = |range: Range<usize>| {
            let bytes = if range.is_empty() { Ok(Bytes::new()) } else { file.read(range) };
            _ = outcome.replace_with(|so_far| Ok(so_far.clone()? + bytes.clone()?.len()));
            governor::checkpoint();
            bytes.ok()
        };
        let read = format::read(file.bytes(), &fetch, Some(wanted));
        let read_bytes = outcome.into_inner()?;
        let (types, terms) = read.filter(|(_, terms)| terms.rows == self.terms.rows).ok_or_else(format::damaged)?;
        let positions = (0..types.len()).filter(|position| terms.has(*position)).collect();
        Ok(Piece {
            segment: Arc::new(Segment { types, terms, dimensions: OnceLock::new(), file: None }),
            positions,
            read_bytes,
        })
    }
}
