//! The node's disk as its logic sees it, so that a simulation can stand in for the store.

pub(crate) mod background;
pub(crate) mod folder;
pub(crate) mod pace;
pub(crate) mod pulse;

use std::io::{self, Write};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use store::{SegmentWriter, Store};
use tokio::task::JoinError;

use self::background::{BACKGROUND, PROBING};
use crate::{Error, Result, Segment};

/// How much of a segment one message carries.
pub(crate) const CHUNK_BYTES: u64 = 1 << 20;
/// While there are readers, verifying a segment that none has asked for is put off by so long, at most so many times.
const READERS_GAP: Duration = Duration::from_millis(20);
const READERS_GAPS_MAX: usize = 25;
const SPACE_TENDED_EVERY: Duration = Duration::from_millis(500);

/// A damaged segment counts as missing.
#[async_trait]
pub(crate) trait Disk: Send + Sync {
    /// Whether the segment is here, synced and intact.
    async fn holds(&self, segment: Segment) -> Result<bool>;
    /// The same, by reading it all again.
    async fn scrub(&self, segment: Segment) -> Result<bool>;
    /// The segments that have got a file since the last call.
    fn take_arrivals(&self) -> Vec<Segment>;
    /// Whether it has a file outside quarantine, even one that cannot be read just now.
    async fn has_file(&self, segment: Segment) -> Result<bool>;
    async fn read(&self, segment: Segment) -> Result<Option<Bytes>>;
    async fn read_range(&self, segment: Segment, offset: u64, most_bytes: u64) -> Result<Option<Bytes>>;
    async fn receive(&self) -> Result<Box<dyn Receiver>>;
    async fn list(&self) -> Result<Vec<Segment>>;
    /// The segments of which a damaged file is kept. `remove` takes that too.
    async fn list_quarantined(&self) -> Result<Vec<Segment>>;
    async fn remove(&self, segment: Segment) -> Result<()>;
    /// Whether the disk can write and read, or is merely full.
    async fn probe(&self) -> Result<()>;
    /// Grows while the disk gets writes done, however slowly.
    fn progress(&self) -> u64;
    /// How many this process has written, or read from beyond the kernel's cache. It falls when a file is deleted before it
    /// has reached the disk, and is 0 where the system does not tell.
    fn moved_bytes(&self) -> i64;
    /// What segments may still take, which leaves out the reserve.
    async fn free_bytes(&self) -> Result<u64>;
}

/// A copy on its way in.
#[async_trait]
pub(crate) trait Receiver: Send {
    async fn append(self: Box<Self>, chunk: Bytes) -> Result<Box<dyn Receiver>>;
    /// Syncs the copy, or fails if it is not this segment.
    async fn finish(self: Box<Self>, segment: Segment) -> Result<()>;
}

#[async_trait]
impl Disk for Store {
    async fn holds(&self, segment: Segment) -> Result<bool> {
        if self.is_verified(&segment.0) {
            return Ok(true);
        }
        let verify = move |store: &Store| {
            // After a restart this is asked of every segment, while scenarios wait for the disk to give them a few.
            if segment.bytes() >= CHUNK_BYTES && Store::has_file(store, &segment.0) {
                (0..READERS_GAPS_MAX).take_while(|_| store.has_readers()).for_each(|_| std::thread::sleep(READERS_GAP));
            }
            Ok(store.is_verified(&segment.0) || Store::scrub(store, &segment.0)?)
        };
        in_turn(self, segment.bytes(), verify).await
    }

    async fn scrub(&self, segment: Segment) -> Result<bool> {
        in_turn(self, segment.bytes(), move |store| Store::scrub(store, &segment.0)).await
    }

    fn take_arrivals(&self) -> Vec<Segment> {
        Store::take_arrivals(self).into_iter().map(Segment).collect()
    }

    async fn has_file(&self, segment: Segment) -> Result<bool> {
        at_once(self, move |store| store.try_has_file(&segment.0)).await
    }

    async fn read(&self, segment: Segment) -> Result<Option<Bytes>> {
        at_once(self, move |store| Store::read(store, &segment.0)).await
    }

    async fn read_range(&self, segment: Segment, offset: u64, most_bytes: u64) -> Result<Option<Bytes>> {
        let range = offset..segment.bytes().min(offset.saturating_add(most_bytes));
        let read = move |store: &Store| store.reader(&segment.0)?.map_or(Ok(None), |reader| reader.read(range));
        in_turn(self, segment.bytes(), read).await
    }

    async fn receive(&self) -> Result<Box<dyn Receiver>> {
        Ok(Box::new(at_once(self, Store::writer).await?))
    }

    async fn list(&self) -> Result<Vec<Segment>> {
        Ok(at_once(self, Store::list).await?.into_iter().map(Segment).collect())
    }

    async fn list_quarantined(&self) -> Result<Vec<Segment>> {
        Ok(at_once(self, Store::list_quarantined).await?.into_iter().map(Segment).collect())
    }

    /// On a thread of its own, since to wait for a shared one would say nothing of the disk.
    async fn probe(&self) -> Result<()> {
        let store = self.clone();
        joined(PROBING.spawn_blocking(move || Ok(store.probe()?))).await
    }

    fn progress(&self) -> u64 {
        self.synced_segments()
    }

    fn moved_bytes(&self) -> i64 {
        pace::moved_bytes(&std::fs::read_to_string("/proc/self/io").unwrap_or_default())
    }

    async fn remove(&self, segment: Segment) -> Result<()> {
        in_turn(self, segment.bytes(), move |store| Store::remove(store, &segment.0)).await
    }

    async fn free_bytes(&self) -> Result<u64> {
        Ok(self.space()?.usable_bytes())
    }
}

#[async_trait]
impl Receiver for SegmentWriter {
    async fn append(mut self: Box<Self>, chunk: Bytes) -> Result<Box<dyn Receiver>> {
        paced(chunk.len() as u64, move || Ok(self.write_all(&chunk).map(|()| self as Box<dyn Receiver>)?)).await
    }

    async fn finish(self: Box<Self>, segment: Segment) -> Result<()> {
        paced(segment.bytes(), move || Ok(self.finish_as(&segment.0)?)).await
    }
}

/// Keeps room on the disk for the catalog, and tells the metrics how much there is.
pub(crate) async fn tend_space(store: Store) {
    loop {
        match at_once(&store, Store::tend_space).await {
            Ok(space) => {
                metrics::gauge!("whatif_disk_free_bytes").set(space.free_bytes as f64);
                metrics::gauge!("whatif_disk_usable_bytes").set(space.usable_bytes() as f64);
            }
            Err(error) => tracing::debug!(%error, "no room could be kept for the catalog"),
        }
        tokio::time::sleep(SPACE_TENDED_EVERY).await;
    }
}

/// Work on the store, [`paced`] by its bytes.
async fn in_turn<T: Send + 'static>(
    store: &Store,
    bytes: u64,
    work: impl FnOnce(&Store) -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let store = store.clone();
    paced(bytes, move || Ok(work(&store)?)).await
}

/// Work on the store that is little, or that a reader waits for.
async fn at_once<T: Send + 'static>(
    store: &Store,
    work: impl FnOnce(&Store) -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let store = store.clone();
    blocking(move || Ok(work(&store)?)).await
}

/// Work on many bytes is done in the background.
pub(crate) async fn paced<T: Send + 'static>(
    bytes: u64,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    if bytes < CHUNK_BYTES { blocking(work).await } else { joined(BACKGROUND.spawn_blocking(work)).await }
}

pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    joined(tokio::task::spawn_blocking(work)).await
}

pub(crate) async fn joined<T>(work: impl Future<Output = Result<Result<T>, JoinError>>) -> Result<T> {
    match work.await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        Err(Err(_)) => Err(Error::Unreachable("the node is shutting down".into())),
    }
}
