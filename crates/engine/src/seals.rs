//! A segment is verified before it is read, but a file can be damaged while it is being read, too.
//! What came of the reading, rows or an error, counts only if every file is then still as it was.

use std::path::PathBuf;

use bytes::Bytes;
use cluster::{Cluster, Seal, Segment};
use exact::{Code, Error, Result};
use futures::{Stream, StreamExt, future, stream};
use parking_lot::Mutex;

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

    pub async fn path(&self, cluster: &Cluster, segment: &Segment) -> Result<PathBuf> {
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
