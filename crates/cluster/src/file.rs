//! Reading ranges of a segment, whatever happens to this node's copy of it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use store::SegmentReader;
use tokio_util::task::AbortOnDropHandle;

use crate::context::UNREACHABLE_TIMEOUT;
use crate::disk::joined;
use crate::machine::Machine;
use crate::node::Node;
use crate::replication::fetch::FETCHES_A_READ_MAX;
use crate::{Error, Result, Segment};

/// A segment as a file whose bytes are always right.
///
/// If the local copy turns out to be damaged or gone, another is fetched and the read goes on. The reader never learns
/// of it, so a scan that has already produced rows need not start again.
pub struct SegmentFile {
    node: Arc<Node>,
    machine: Arc<Machine>,
    segment: Segment,
    timeout: Duration,
    open: Mutex<Option<Open>>,
}

#[derive(Clone)]
enum Open {
    Local(Arc<SegmentReader>),
    /// The last resort, for a disk that cannot keep a copy.
    InMemory(Bytes),
}

impl SegmentFile {
    pub(crate) async fn new(
        node: Arc<Node>,
        machine: Arc<Machine>,
        segment: Segment,
        timeout: Duration,
    ) -> Result<SegmentFile> {
        let file = SegmentFile { node, machine, segment, timeout, open: Mutex::default() };
        if !file.machine.store.has_file(&segment.0) {
            file.fetch().await?;
        }
        Ok(file)
    }

    /// The segment's length.
    pub fn bytes(&self) -> u64 {
        self.segment.bytes()
    }

    /// A verified copy of this range. The disk is read on the calling thread, and so at the caller's priority.
    pub async fn read(&self, range: Range<u64>) -> Result<Bytes> {
        if range.start > range.end || range.end > self.bytes() {
            return Err(Error::Invalid(format!("{} has no bytes {range:?}", self.segment)));
        }
        for _ in 0..FETCHES_A_READ_MAX {
            // What keeps this disk from reading is told by the last resort, if no other node can help.
            if let Ok(Some(content)) = self.read_locally(range.clone()) {
                return Ok(content);
            }
            self.close();
            if !self.fetch().await? {
                break;
            }
        }
        let (node, segment) = (self.node.clone(), self.segment);
        let content = self.on_network(async move { node.fetcher.read(segment).await }).await?;
        *self.open.lock() = Some(Open::InMemory(content.clone()));
        Ok(content.slice(range.start as usize..range.end as usize))
    }

    /// Lets go of the file until the next read.
    pub fn close(&self) {
        self.open.lock().take();
    }

    fn read_locally(&self, range: Range<u64>) -> Result<Option<Bytes>> {
        let open = {
            let mut open = self.open.lock();
            if open.is_none() {
                *open = self.machine.store.reader(&self.segment.0)?.map(|reader| Open::Local(Arc::new(reader)));
            }
            open.clone()
        };
        Ok(match open {
            Some(Open::Local(reader)) => reader.read(range)?,
            Some(Open::InMemory(content)) => Some(content.slice(range.start as usize..range.end as usize)),
            None => None,
        })
    }

    /// Tells whether the disk could take it.
    async fn fetch(&self) -> Result<bool> {
        let (node, segment) = (self.node.clone(), self.segment);
        match self.on_network(async move { node.fetcher.bring(segment).await }).await {
            Err(Error::DiskFull(_) | Error::Io(_)) => Ok(false),
            brought => brought.map(|()| true),
        }
    }

    /// A busy scan's thread would be too slow to tell a silent peer from one that it has not listened to.
    async fn on_network<T: Send + 'static>(&self, work: impl Future<Output = Result<T>> + Send + 'static) -> Result<T> {
        joined(AbortOnDropHandle::new(self.machine.runtime.spawn(UNREACHABLE_TIMEOUT.scope(self.timeout, work)))).await
    }
}
