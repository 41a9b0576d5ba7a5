//! A segment is verified before it is read, but a file can be damaged while it is being read, too.
//! What came of the reading, rows or an error, counts only if every file is then still as it was.

use std::collections::BTreeSet;
use std::path::PathBuf;

use bytes::Bytes;
use cluster::{Blocks, Cluster, Seal, Segment};
use exact::{Code, Error, Result};
use futures::{Stream, StreamExt, future, stream};
use parking_lot::Mutex;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FooterTail, ParquetMetaDataReader};

use crate::errors::from_cluster;

/// Opens segments, and remembers how their files were.
#[derive(Default)]
pub(crate) struct Seals(Mutex<Vec<Seal>>);

impl Seals {
    pub async fn read(&self, cluster: &Cluster, segment: &Segment) -> Result<Bytes> {
        let content = cluster.read(segment).await.map_err(from_cluster)?;
        self.0.lock().extend(segment.is_mapped().then(|| cluster.seal(segment)));
        Ok(content)
    }

    /// A Parquet file, of which only the columns at these positions may be read.
    pub async fn path(&self, cluster: &Cluster, segment: &Segment, positions: &BTreeSet<usize>) -> Result<PathBuf> {
        let (bytes, positions) = (segment.bytes(), positions.clone());
        let seal = cluster.seal_in_part(segment, move |blocks| verify_columns(blocks, bytes, &positions));
        if let Some(seal) = seal.await.map_err(from_cluster)? {
            let path = seal.path().to_owned();
            self.0.lock().push(seal);
            return Ok(path);
        }
        let path = cluster.path(segment).await.map_err(from_cluster)?;
        self.0.lock().push(cluster.seal(segment));
        Ok(path)
    }

    pub fn are_intact(&self) -> bool {
        self.0.lock().iter().all(Seal::is_intact)
    }

    /// The error is one on which a gather turns to another copy.
    pub fn vouch<T>(&self, outcome: Result<T>) -> Result<T> {
        if self.are_intact() {
            return outcome;
        }
        Err(Error::new(Code::IO, "a segment was damaged while it was being read")
            .with_hint("It is safe to try again: another copy will be read."))
    }

    /// Vouches for a stream where it fails or ends.
    pub fn vouch_for_all<T>(self, items: impl Stream<Item = Result<T>>) -> impl Stream<Item = Result<T>> {
        items.map(Some).chain(stream::once(future::ready(None))).filter_map(move |item| {
            future::ready(match item {
                Some(Ok(item)) => Some(Ok(item)),
                Some(failure) => Some(self.vouch(failure)),
                None => self.vouch(Ok(())).err().map(Err),
            })
        })
    }
}

/// Verifies a Parquet file's footer and some of its columns. None if any is damaged, or if they are most of the file:
/// that is better verified whole, which is remembered.
fn verify_columns(blocks: &mut Blocks, bytes: u64, positions: &BTreeSet<usize>) -> Option<()> {
    let end = bytes.checked_sub(FOOTER_SIZE as u64)?;
    let tail = FooterTail::try_from(&blocks.read(end..bytes)?[..]).ok()?;
    let metadata = blocks.read(end.checked_sub(tail.metadata_length() as u64)?..end)?;
    let metadata = ParquetMetaDataReader::decode_metadata(&metadata).ok()?;
    let columns = metadata.row_groups().iter().flat_map(|group| positions.iter().map(|at| group.columns().get(*at)));
    let extents: Vec<(u64, u64)> = columns.map(|column| Some(column?.byte_range())).collect::<Option<_>>()?;
    (extents.iter().map(|(_, len)| len).sum::<u64>() < bytes / 2).then_some(())?;
    extents.into_iter().try_for_each(|(start, len)| blocks.verify(start..start + len))
}
