//! The first sign of a stalled disk, long before the watchdog can be sure: small reads or writes are waiting, and none ends.
//!
//! While reads are stuck the node holds back its answers to pings, so that each caller gives it up after its own ping
//! timeout. While writes are stuck its readers do not keep what they fetch. Either is only ever a guess, which costs a
//! request that is made twice.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::CHUNK_BYTES;
use super::pace::Pace;
use crate::Segment;

const READS_STUCK_AFTER: Duration = Duration::from_millis(250);
const WRITES_STUCK_AFTER: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Pulse {
    pub pace: Pace,
    reads: Mutex<Queue>,
    writes: Mutex<Queue>,
}

#[derive(Default)]
struct Queue {
    waiting: usize,
    /// Since when some have been waiting, and none has ended.
    since: Option<Instant>,
}

struct Waiting<'a> {
    queue: &'a Mutex<Queue>,
    /// Whether the disk is no longer in doubt for this one.
    is_settled: bool,
}

impl Pulse {
    /// Watches a read of this segment, unless it is so large that it may well take long.
    pub async fn watch<T>(&self, segment: Segment, read: impl Future<Output = T>) -> T {
        if segment.bytes() >= CHUNK_BYTES { read.await } else { Waiting::until(&self.reads, true, read).await }
    }

    /// The same for a write of so many bytes. One that is given up counts until another ends, as the watchdog's next will.
    pub async fn watch_write<T>(&self, bytes: u64, write: impl Future<Output = T>) -> T {
        if bytes >= CHUNK_BYTES { write.await } else { Waiting::until(&self.writes, false, write).await }
    }

    /// Returns once no reads are stuck.
    pub async fn beat(&self) {
        while self.reads.lock().is_stuck(READS_STUCK_AFTER) {
            sleep(LOOK_EVERY).await;
        }
    }

    /// Returns once writes are stuck.
    pub async fn writes_stick(&self) {
        while !self.writes.lock().is_stuck(WRITES_STUCK_AFTER) {
            sleep(LOOK_EVERY).await;
        }
    }
}

impl Queue {
    fn is_stuck(&self, after: Duration) -> bool {
        self.since.is_some_and(|since| since.elapsed() > after)
    }
}

impl Waiting<'_> {
    async fn until<T>(queue: &Mutex<Queue>, is_settled: bool, work: impl Future<Output = T>) -> T {
        let mut waiting = Waiting { queue, is_settled };
        {
            let mut queue = queue.lock();
            queue.waiting += 1;
            queue.since.get_or_insert_with(Instant::now);
        }
        let outcome = work.await;
        queue.lock().since = Some(Instant::now());
        waiting.is_settled = true;
        outcome
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut queue = self.queue.lock();
        queue.waiting -= 1;
        if queue.waiting == 0 && self.is_settled {
            queue.since = None;
        }
    }
}
