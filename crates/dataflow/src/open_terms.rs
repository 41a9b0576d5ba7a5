//! Segments of terms that stay in memory between scenarios, with the dictionaries that they have decoded.
//!
//! Each is a copy that was verified as it came from the disk, so nothing that happens to its file can reach an answer, and
//! a scenario pays for no check. What does not fit is read and verified anew by each scenario that wants it.
//!
//! Plain LRU would do badly there: a scan of terms that are a little too large would push out each segment just before it
//! is wanted again, and the small replicated levels that serve everyday scenarios with it. So a shard's segment displaces
//! only other shards' segments, and only those that have been idle for a while.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use cluster::{Cluster, Place, Segment};
use exact::{Error, Result};
use parking_lot::Mutex;
use tables::from_cluster;
use term_executor::Terms;
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};

/// For segments that no capture lists: a statement may be reading a newer or an older version.
const MAX_IDLE: Duration = Duration::from_secs(5);
/// After so long without use, a segment gives way to one of its own kind.
const GIVES_WAY_AFTER: Duration = Duration::from_secs(30);
/// Segments that do not stay open may together take one in so many parts of the limit, on top of it.
const ROOM_ONE_IN: usize = 4;

pub struct OpenTerms {
    limit_bytes: usize,
    state: Mutex<State>,
    /// For the segments that runs have read for themselves alone.
    room_mib: Semaphore,
}

#[derive(Default)]
struct State {
    open: HashMap<Segment, Open>,
    bytes: usize,
    /// Many scenarios may want a segment at once, and only the first should read it. They share its failure too,
    /// or each would wait out a timeout in its turn.
    opening: HashMap<Segment, Weak<OnceCell<Result<Terms>>>>,
}

struct Open {
    terms: Terms,
    bytes: usize,
    used: Instant,
}

/// Reads and verifies a segment of terms, for the caller alone.
pub(crate) async fn read_terms(cluster: &Cluster, segment: Segment) -> Result<Terms> {
    metrics::counter!("whatif_terms_read_bytes_total").increment(segment.bytes());
    Terms::open(cluster.read(&segment).await.map_err(from_cluster)?)
}

impl OpenTerms {
    pub fn new(limit_bytes: usize) -> OpenTerms {
        OpenTerms { limit_bytes, state: Mutex::default(), room_mib: Semaphore::new(room_mib(limit_bytes)) }
    }

    /// Waits until a run may hold those of these segments that are not open, and do not fit. A run reads its inputs before it
    /// waits for a core, so without this every scenario in a long queue would hold a copy.
    pub async fn room_for(&self, segments: &[Segment]) -> Result<SemaphorePermit<'_>> {
        let bytes = {
            let state = self.state.lock();
            let closed = segments.iter().filter(|segment| !state.open.contains_key(segment));
            let bytes: u64 = closed.map(Segment::bytes).sum();
            if self.could_hold(state.bytes as u64 + bytes) { 0 } else { bytes }
        };
        let mib = (bytes >> 20).min(room_mib(self.limit_bytes) as u64);
        self.room_mib.acquire_many(mib as u32).await.map_err(Error::internal)
    }

    pub async fn get(&self, cluster: &Cluster, segment: Segment) -> Result<Terms> {
        let opening = {
            let mut state = self.state.lock();
            if let Some(open) = state.open.get_mut(&segment) {
                open.used = Instant::now();
                return Ok(open.terms.clone());
            }
            state.opening.retain(|_, opening| opening.strong_count() > 0);
            let opening = state.opening.get(&segment).and_then(Weak::upgrade).unwrap_or_default();
            state.opening.insert(segment, Arc::downgrade(&opening));
            opening
        };
        let open = async || read_terms(cluster, segment).await.inspect(|terms| self.keep(segment, terms));
        Box::pin(opening.get_or_init(open)).await.clone()
    }

    /// For a segment that nobody has asked for yet. That of a shard must not push out one that somebody has.
    pub async fn get_if_room(&self, cluster: &Cluster, segment: Segment) -> Result<Option<Terms>> {
        let bytes = self.state.lock().bytes as u64 + segment.bytes();
        let is_wanted = is_replicated(&segment) || self.could_hold(bytes);
        if is_wanted { self.get(cluster, segment).await.map(Some) } else { Ok(None) }
    }

    /// Whether so many bytes of segments would stay open together.
    pub fn could_hold(&self, bytes: u64) -> bool {
        bytes <= self.limit_bytes as u64 / 8 * 7
    }

    /// Closes the segments that are neither `listed` nor in use.
    pub fn close_others(&self, listed: &HashSet<Segment>) {
        self.state.lock().retain(|segment, open| listed.contains(segment) || open.used.elapsed() < MAX_IDLE);
    }

    fn keep(&self, segment: Segment, terms: &Terms) {
        let bytes = segment.bytes() as usize + terms.size_bytes();
        let mut state = self.state.lock();
        if state.make_room(&segment, bytes, self.limit_bytes) {
            let replaced = state.open.insert(segment, Open { terms: terms.clone(), bytes, used: Instant::now() });
            state.bytes = state.bytes + bytes - replaced.map_or(0, |replaced| replaced.bytes);
        }
    }
}

fn room_mib(limit_bytes: usize) -> usize {
    (limit_bytes / ROOM_ONE_IN) >> 20
}

fn is_replicated(segment: &Segment) -> bool {
    segment.place() == Place::Replicated
}

impl State {
    /// Closes what gives way to a new segment, least recently used first, and tells whether that now fits.
    fn make_room(&mut self, new: &Segment, bytes: usize, limit_bytes: usize) -> bool {
        if self.bytes + bytes > limit_bytes && bytes <= limit_bytes {
            let gives_way = |segment: &Segment, open: &Open| match (is_replicated(segment), is_replicated(new)) {
                (false, true) => true,
                (true, false) => false,
                _ => open.used.elapsed() > GIVES_WAY_AFTER,
            };
            let victims = self.open.iter().filter(|(segment, open)| gives_way(segment, open));
            let mut victims: Vec<_> = victims.map(|(segment, open)| (open.used, *segment, open.bytes)).collect();
            victims.sort_unstable();
            for (_, segment, freed_bytes) in victims {
                if self.bytes + bytes <= limit_bytes {
                    break;
                }
                self.open.remove(&segment);
                self.bytes -= freed_bytes;
            }
        }
        self.bytes + bytes <= limit_bytes
    }

    fn retain(&mut self, keep: impl Fn(&Segment, &Open) -> bool) {
        self.open.retain(|segment, open| keep(segment, open));
        self.bytes = self.open.values().map(|open| open.bytes).sum();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_run_that_needs_no_room_waits_for_nobody() {
        let terms = OpenTerms::new(4 << 20);
        let _all = terms.room_mib.acquire().await.unwrap();
        let mut waiting = terms.room_mib.acquire().boxed();
        assert!((&mut waiting).now_or_never().is_none());
        assert!(terms.room_for(&[]).now_or_never().is_some());
    }
}
