//! Handing finished segments to the cluster, while the next ones are being made.

use std::io::Write;

use bytes::Bytes;
use cluster::{Place, Staged, WriteId};
use exact::{Code, Error, Result};
use futures::future::{BoxFuture, ok};
use futures::stream::FuturesOrdered;
use futures::{FutureExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tables::{File, from_cluster, from_io};
use term_executor::Summary;

use crate::node::Dataflow;
use crate::pools::coordinate;

/// Segments that are on this node's disk and not yet on all their holders'.
const MAX_IN_FLIGHT: usize = 16;

/// Segments that are safe on their holders, and what is known of their rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Written {
    /// Each with its count of rows, in the order written.
    pub segments: Vec<(Staged, u64)>,
    pub summary: Summary,
}

impl Written {
    pub fn append(&mut self, mut other: Written) {
        self.segments.append(&mut other.segments);
        self.summary.merge(&other.summary);
    }

    pub fn files(&self) -> impl Iterator<Item = File> {
        self.segments.iter().map(|(staged, rows)| File::new(staged.segment(), *rows))
    }

    pub fn staged(&self) -> Vec<Staged> {
        self.segments.iter().map(|(staged, _)| staged.clone()).collect()
    }
}

/// For use in a job, which does the writing and hashing. The copying is done beside it.
pub struct Staging {
    dataflow: Dataflow,
    write: WriteId,
    in_flight: FuturesOrdered<BoxFuture<'static, Result<(Staged, u64)>>>,
    done: Vec<(Staged, u64)>,
}

impl Staging {
    pub fn new(dataflow: Dataflow, write: WriteId) -> Staging {
        // Only the task that received the request knows its statement's timeout, and the copying is left to others.
        let dataflow = Dataflow { cluster: dataflow.cluster.with_timeout(dataflow.cluster.timeout()), ..dataflow };
        Staging { dataflow, write, in_flight: FuturesOrdered::new(), done: vec![] }
    }

    pub async fn push(&mut self, place: Place, content: &[u8], rows: u64) -> Result<()> {
        if self.in_flight.len() == MAX_IN_FLIGHT {
            let oldest = self.in_flight.try_next().await?;
            self.done.push(oldest.ok_or_else(|| Error::internal("a segment in flight is gone"))?);
        }
        let (cluster, write) = (self.dataflow.cluster.clone(), self.write);
        let written = cluster.writer().map_err(from_cluster);
        let writer = match written.and_then(|mut it| it.write_all(content).map(|()| it).map_err(from_io)) {
            // Other nodes fetch it from memory, so only one is under way at a time.
            Err(error) if error.code == Code::DISK_FULL => {
                let content = Bytes::copy_from_slice(content);
                let staging = async move { cluster.stage_bytes(write, place, content).await.map_err(from_cluster) };
                let staged = coordinate(staging).await?;
                self.in_flight.push_back(ok((staged, rows)).boxed());
                return Ok(());
            }
            writer => writer?,
        };
        let staging = async move { Ok((cluster.stage(write, place, writer).await.map_err(from_cluster)?, rows)) };
        self.in_flight.push_back(coordinate(staging).boxed());
        Ok(())
    }

    pub async fn finish(mut self, summary: Summary) -> Result<Written> {
        self.done.extend(self.in_flight.try_collect::<Vec<_>>().await?);
        Ok(Written { segments: self.done, summary })
    }
}
