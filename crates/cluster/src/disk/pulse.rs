//! The first sign of a stalled disk, long before the watchdog can be sure: small reads are waiting, and none ends.
//!
//! The node then holds back its answers to pings, so that each caller gives it up after its own ping timeout. That is
//! only ever a guess, which costs a request that is made twice.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::CHUNK_BYTES;
use crate::Segment;

const STUCK_AFTER: Duration = Duration::from_millis(250);
const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Pulse(Mutex<Reads>);

#[derive(Default)]
struct Reads {
    waiting: usize,
    /// Since when some have been waiting, and none has ended.
    since: Option<Instant>,
}

struct Waiting<'a>(&'a Pulse);

impl Pulse {
    /// Watches a read of this segment, unless it is so large that it may well take long.
    pub async fn watch<T>(&self, segment: Segment, read: impl Future<Output = T>) -> T {
        if segment.bytes() >= CHUNK_BYTES {
            return read.await;
        }
        let _waiting = Waiting::begin(self);
        let outcome = read.await;
        self.0.lock().since = Some(Instant::now());
        outcome
    }

    /// Returns once no reads are stuck.
    pub async fn beat(&self) {
        while self.0.lock().since.is_some_and(|since| since.elapsed() > STUCK_AFTER) {
            sleep(LOOK_EVERY).await;
        }
    }
}

impl Waiting<'_> {
    fn begin(pulse: &Pulse) -> Waiting<'_> {
        let mut reads = pulse.0.lock();
        reads.waiting += 1;
        reads.since.get_or_insert_with(Instant::now);
        Waiting(pulse)
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut reads = self.0.0.lock();
        reads.waiting -= 1;
        if reads.waiting == 0 {
            reads.since = None;
        }
    }
}
