//! Segments that are not kept in memory.
//!
//! A scan reads the header and then only the columns and dimensions that it wants, when it gets to the segment. They go
//! with the frame. So a plan that sums needs memory for one segment's columns, however many terms there are.

use std::cell::RefCell;
use std::fmt;
use std::ops::Range;
use std::sync::OnceLock;

use bytes::Bytes;
use exact::{Result, Type};

use super::format::{self, StoredTable};
use super::{Segment, Terms};

/// The bytes of a segment.
pub trait TermFile: Send + Sync {
    fn bytes(&self) -> usize;

    /// A verified copy of a range within those. It may block.
    fn read(&self, range: Range<usize>) -> Result<Bytes>;

    /// No more will be read for a while.
    fn close(&self) {}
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

/// A segment of so many terms with at least the columns at these positions, and how many bytes it has read.
pub(super) fn load(file: &dyn TermFile, rows: usize, positions: &[usize]) -> Result<(Segment, usize)> {
    let outcome = RefCell::new(Ok(0));
    let fetch = |range: Range<usize>| {
        let bytes = if range.is_empty() { Ok(Bytes::new()) } else { file.read(range) };
        _ = outcome.replace_with(|so_far| Ok(so_far.clone()? + bytes.clone()?.len()));
        governor::checkpoint();
        bytes.ok()
    };
    let read = format::read(file.bytes(), &fetch, Some(positions));
    file.close();
    let read_bytes: Result<usize> = outcome.into_inner();
    read_bytes.and_then(|bytes| {
        let (types, terms) = read.filter(|(_, terms)| terms.rows == rows).ok_or_else(format::damaged)?;
        Ok((Segment { types, terms, dimensions: OnceLock::new(), file: None }, bytes))
    })
}
