//! Terms that stay in memory between scenarios, with the dictionaries that they have decoded: small segments whole, and
//! large ones column by column, as [`Piece`]s.
//!
//! Each is a copy that was verified as it came from the disk, so nothing that happens to its file can reach an answer, and
//! a scenario pays for no check. What does not fit is read and verified anew by each scenario that wants it.
//!
//! Plain LRU would do badly there: a scan of terms that are a little too large would push out each segment just before it
//! is wanted again, and the small replicated levels that serve everyday scenarios with it. So a shard's terms displace
//! only other shards' terms, and only those that have been idle for a while, or that nobody has asked for yet.
//! Such idle terms also give way to circuits and cached levels.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use cluster::{Cluster, Place, Segment};
use exact::{Error, Result};
use parking_lot::Mutex;
use tables::from_cluster;
use term_executor::{Piece, Terms};
use tokio::sync::{OnceCell, Semaphore, SemaphorePermit};

/// For segments that no capture lists: a statement may be reading a newer or an older version.
const MAX_IDLE: Duration = Duration::from_secs(5);
/// After so long without use, terms give way to others of their own kind.
const GIVES_WAY_AFTER: Duration = Duration::from_secs(30);
/// An open segment seldom takes more than so many times its file.
const GROWTH_MAX: usize = 3;
/// Pieces that do not stay open may together take one in so many parts of the limit, on top of it.
const ROOM_ONE_IN: usize = 3;
/// A run that needs less than one in so many parts of the limit does not wait for those that need more.
const LITTLE_ONE_IN: usize = 128;

/// Why terms are read.
#[derive(Clone, Copy, PartialEq)]
pub enum Reason {
    Asked,
    /// A shard's are then kept only in room that is free.
    Warming,
    /// They are not kept. A running capture would otherwise hold all its levels at once.
    Building,
}

pub struct OpenTerms {
    limit_bytes: usize,
    state: Mutex<State>,
    /// For what runs read for themselves alone.
    room_mib: Semaphore,
}

/// With a piece's first position.
type Key = (Segment, Option<usize>);

#[derive(Default)]
struct State {
    open: BTreeMap<Key, Open>,
    bytes: usize,
    /// With more open than this, no shard's terms stay idle.
    idle_limit_bytes: usize,
    /// The segments of the captures that are warm here.
    listed: HashSet<Segment>,
    /// Many scenarios may want a segment at once, and only the first should read it. They share its failure too,
    /// or each would wait out a timeout in its turn.
    opening: HashMap<Segment, Weak<OnceCell<Result<Terms>>>>,
}

struct Open {
    content: Content,
    bytes: usize,
    /// When it was last asked for.
    used: Option<Instant>,
}

enum Content {
    Whole(Terms),
    Piece(Piece),
}

impl Open {
    fn note(&mut self, reason: Reason) -> &Content {
        self.used = (reason == Reason::Asked).then(Instant::now).or(self.used);
        &self.content
    }

    fn is_idle(&self, now: Instant, duration: Duration) -> bool {
        self.used.is_none_or(|used| now - used > duration)
    }
}

impl OpenTerms {
    pub fn new(limit_bytes: usize) -> OpenTerms {
        let state = Mutex::new(State { idle_limit_bytes: limit_bytes, ..State::default() });
        OpenTerms { limit_bytes, state, room_mib: Semaphore::new(room_mib(limit_bytes)) }
    }

    /// About the most that a reader of these positions would hold of a segment for itself alone.
    pub fn unkept_bytes(&self, segment: Segment, positions: &[usize]) -> usize {
        let pieces = self.pieces(segment, positions, Reason::Asked);
        let is_open = positions.iter().all(|position| pieces.iter().any(|piece| piece.has(*position)));
        let state = self.state.lock();
        let has_free_room = self.could_hold(state.bytes as u64 + segment.bytes() * GROWTH_MAX as u64);
        let is_kept = is_open || has_free_room || state.open.contains_key(&(segment, None));
        if is_kept { 0 } else { 2 * segment.bytes() as usize }
    }

    /// Waits until a run may hold that much. Long runs share a core, so without this each would hold a copy.
    pub async fn room_for(&self, bytes: usize) -> Result<SemaphorePermit<'_>> {
        let bytes = if bytes < self.limit_bytes / LITTLE_ONE_IN { 0 } else { bytes };
        self.room_mib.acquire_many((bytes >> 20).min(room_mib(self.limit_bytes)) as u32).await.map_err(Error::internal)
    }

    /// Reads and verifies it, unless it is open.
    pub async fn whole(&self, cluster: &Cluster, segment: Segment, reason: Reason) -> Result<Terms> {
        let opening = {
            let mut state = self.state.lock();
            if let Some(Content::Whole(terms)) = state.open.get_mut(&(segment, None)).map(|open| open.note(reason)) {
                return Ok(terms.clone());
            }
            state.opening.retain(|_, opening| opening.strong_count() > 0);
            let opening = state.opening.get(&segment).and_then(Weak::upgrade).unwrap_or_default();
            // No scenario should come to wait for bulk work.
            if reason != Reason::Building {
                state.opening.insert(segment, Arc::downgrade(&opening));
            }
            opening
        };
        let open = async || {
            metrics::counter!("whatif_terms_read_bytes_total").increment(segment.bytes());
            let terms = Terms::open(cluster.read(&segment).await.map_err(from_cluster)?)?;
            self.keep(
                (segment, None),
                Content::Whole(terms.clone()),
                segment.bytes() as usize + terms.size_bytes(),
                reason,
            );
            Ok(terms)
        };
        Box::pin(opening.get_or_init(open)).await.clone()
    }

    /// The open pieces of a segment that have any of these positions.
    pub fn pieces(&self, segment: Segment, positions: &[usize], reason: Reason) -> Vec<Piece> {
        let mut pieces = vec![];
        for (_, open) in self.state.lock().open.range_mut(keys_of(segment)) {
            if let Content::Piece(piece) = &open.content
                && positions.iter().any(|position| piece.has(*position))
            {
                pieces.push(piece.clone());
                open.note(reason);
            }
        }
        pieces
    }

    pub fn has_any_of(&self, segment: Segment) -> bool {
        self.state.lock().open.range(keys_of(segment)).next().is_some()
    }

    /// Whether the whole segment is open, or is likely to stay so once it is read.
    pub fn would_keep(&self, segment: Segment, reason: Reason) -> bool {
        let is_open = self.state.lock().open.contains_key(&(segment, None));
        is_open || self.has_room(segment, segment.bytes() as usize * GROWTH_MAX, reason)
    }

    /// Whether so many more bytes of a segment would be kept.
    pub fn has_room(&self, segment: Segment, bytes: usize, reason: Reason) -> bool {
        self.displaced(&self.state.lock(), segment, bytes, reason).is_some()
    }

    /// Whether so many bytes of segments would stay open together.
    pub fn could_hold(&self, bytes: u64) -> bool {
        bytes <= self.limit_bytes as u64 / 8 * 7
    }

    /// Closes the segments that are neither `listed` nor in use.
    pub fn close_others(&self, listed: HashSet<Segment>) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.open.retain(|(segment, _), open| listed.contains(segment) || !open.is_idle(now, MAX_IDLE));
        (state.bytes, state.listed) = (state.open.values().map(|open| open.bytes).sum(), listed);
    }

    /// Why a write reads a segment. If a warm capture lists it, the write is a refresh, and the next one will read the same columns.
    pub fn reason_of_a_write(&self, segment: Segment) -> Reason {
        if self.state.lock().listed.contains(&segment) { Reason::Asked } else { Reason::Building }
    }

    /// Closes shards' terms that are idle, while more than so much is open, and warms none beyond that.
    pub fn limit_idle(&self, bytes: usize) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.idle_limit_bytes = bytes.min(self.limit_bytes);
        if state.bytes > bytes {
            let idle =
                state.open.iter().filter(|(key, open)| !is_replicated(&key.0) && open.is_idle(now, GIVES_WAY_AFTER));
            let idle = idle.map(|(key, _)| *key).collect();
            state.close_until(idle, bytes);
        }
    }

    /// Closes about so many bytes, the shards' first. Tells how many it has.
    pub fn give_way(&self, bytes: usize) -> usize {
        let Some(mut state) = self.state.try_lock() else { return 0 };
        let (before, all) = (state.bytes, state.open.keys().copied().collect());
        state.close_until(all, before.saturating_sub(bytes));
        before - state.bytes
    }

    /// Tells whether it has found room.
    pub fn keep_piece(&self, segment: Segment, piece: &Piece, reason: Reason) -> bool {
        self.keep((segment, piece.first_position()), Content::Piece(piece.clone()), piece.size_bytes(), reason)
    }

    fn keep(&self, key: Key, content: Content, bytes: usize, reason: Reason) -> bool {
        let mut state = self.state.lock();
        if !state.open.contains_key(&key) {
            let Some(displaced) = self.displaced(&state, key.0, bytes, reason) else { return false };
            state.close_until(displaced, self.limit_bytes - bytes);
            state.bytes += bytes;
        }
        state.open.entry(key).or_insert(Open { content, bytes, used: None }).note(reason);
        true
    }

    /// What may be closed for so many bytes of a segment. None if that would not be enough.
    fn displaced(&self, state: &State, new: Segment, bytes: usize, reason: Reason) -> Option<Vec<Key>> {
        let (lacking_bytes, now) = ((state.bytes + bytes).saturating_sub(self.limit_bytes), Instant::now());
        match reason {
            Reason::Building => return None,
            Reason::Warming if !is_replicated(&new) => {
                return (state.bytes + bytes <= state.idle_limit_bytes / 8 * 7).then(Vec::new);
            }
            _ if lacking_bytes == 0 => return Some(vec![]),
            _ => {}
        }
        let yielding =
            state.open.iter().filter(|((segment, _), open)| match (is_replicated(segment), is_replicated(&new)) {
                (false, true) => true,
                (true, false) => false,
                _ => open.is_idle(now, GIVES_WAY_AFTER),
            });
        let is_enough = yielding.clone().map(|(_, open)| open.bytes).sum::<usize>() >= lacking_bytes;
        is_enough.then(|| yielding.map(|(key, _)| *key).collect())
    }
}

fn room_mib(limit_bytes: usize) -> usize {
    (limit_bytes / ROOM_ONE_IN) >> 20
}

fn keys_of(segment: Segment) -> RangeInclusive<Key> {
    (segment, None)..=(segment, Some(usize::MAX))
}

fn is_replicated(segment: &Segment) -> bool {
    segment.place() == Place::Replicated
}

impl State {
    /// Closes some of these, least recently used first, until no more than so many bytes are open.
    fn close_until(&mut self, mut keys: Vec<Key>, bytes_max: usize) {
        keys.sort_by_cached_key(|key| Reverse((is_replicated(&key.0), self.open[key].used)));
        while self.bytes > bytes_max
            && let Some(key) = keys.pop()
        {
            self.bytes -= self.open.remove(&key).map_or(0, |open| open.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_run_that_needs_little_room_waits_for_nobody() {
        let terms = OpenTerms::new(1 << 30);
        let _all = terms.room_for(1 << 30).await.unwrap();
        let mut waiting = terms.room_for(8 << 20).boxed();
        assert!((&mut waiting).now_or_never().is_none());
        assert!(terms.room_for(7 << 20).now_or_never().is_some());
    }
}
