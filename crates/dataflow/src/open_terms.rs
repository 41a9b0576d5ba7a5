//! Segments of terms that stay in memory between scenarios, with the dictionaries that they have decoded.
//!
//! Each is a copy that was verified as it came from the disk, so nothing that happens to its file can reach an answer, and
//! a scenario pays for no check. What does not fit stays [on disk](crate::term_file), and each scenario reads and verifies
//! the columns that it wants.
//!
//! Plain LRU would do badly there: a scan of terms that are a little too large would push out each segment just before it
//! is wanted again, and the small replicated levels that serve everyday scenarios with it. So a shard's segment displaces
//! only other shards' segments, and only those that have been idle for a while.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use cluster::{Cluster, Place, Segment};
use exact::Result;
use parking_lot::Mutex;
use tables::from_cluster;
use term_executor::Terms;
use tokio::sync::OnceCell;

/// For segments that no capture lists: a statement may be reading a newer or an older version.
const MAX_IDLE: Duration = Duration::from_secs(5);
/// After so long without use, a segment gives way to one of its own kind.
const GIVES_WAY_AFTER: Duration = Duration::from_secs(30);
/// An open segment seldom takes more than so many times its file.
const GROWTH_MAX: usize = 3;

pub struct OpenTerms {
    limit_bytes: usize,
    state: Mutex<State>,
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
        OpenTerms { limit_bytes, state: Mutex::default() }
    }

    /// The segment, unless it is a shard's and would not stay open.
    pub async fn get_if_kept(&self, cluster: &Cluster, segment: Segment) -> Result<Option<Terms>> {
        if !is_replicated(&segment) && !self.state.lock().would_keep(&segment, self.limit_bytes) {
            return Ok(None);
        }
        let terms = self.get(cluster, segment).await?;
        Ok((is_replicated(&segment) || self.state.lock().open.contains_key(&segment)).then_some(terms))
    }

    async fn get(&self, cluster: &Cluster, segment: Segment) -> Result<Terms> {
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
        let bytes = self.state.lock().bytes as u64 + segment.bytes() * GROWTH_MAX as u64;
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

    /// Closes segments of about so many bytes, the shards' first. Tells how many it has.
    pub fn give_way(&self, bytes: usize) -> usize {
        let Some(mut state) = self.state.try_lock() else { return 0 };
        let (before, all) = (state.bytes, state.open.keys().copied().collect());
        state.close_until(all, before.saturating_sub(bytes));
        before - state.bytes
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

fn is_replicated(segment: &Segment) -> bool {
    segment.place() == Place::Replicated
}

impl State {
    /// The open segments that give way to a new one.
    fn yielding_to(&self, new: &Segment) -> impl Iterator<Item = (&Segment, &Open)> {
        self.open.iter().filter(|(segment, open)| match (is_replicated(segment), is_replicated(new)) {
            (false, true) => true,
            (true, false) => false,
            _ => open.used.elapsed() > GIVES_WAY_AFTER,
        })
    }

    /// Whether it is open, or is likely to find room beside those that are being read.
    fn would_keep(&self, new: &Segment, limit_bytes: usize) -> bool {
        self.open.contains_key(new) || {
            let others = self.opening.iter().filter(|(own, opening)| *own != new && opening.strong_count() > 0);
            let coming_bytes: u64 = others.map(|(own, _)| own).chain([new]).map(Segment::bytes).sum();
            let lacking_bytes = (self.bytes + coming_bytes as usize * GROWTH_MAX).saturating_sub(limit_bytes);
            lacking_bytes == 0 || lacking_bytes <= self.yielding_to(new).map(|(_, open)| open.bytes).sum()
        }
    }

    /// Closes what gives way to a new segment, and tells whether that now fits.
    fn make_room(&mut self, new: &Segment, bytes: usize, limit_bytes: usize) -> bool {
        if self.bytes + bytes > limit_bytes && bytes <= limit_bytes {
            self.close_until(self.yielding_to(new).map(|(segment, _)| *segment).collect(), limit_bytes - bytes);
        }
        self.bytes + bytes <= limit_bytes
    }

    /// Closes some of these, least recently used first, until no more than so many bytes are open.
    fn close_until(&mut self, mut segments: Vec<Segment>, bytes_max: usize) {
        segments.sort_by_cached_key(|segment| Reverse((is_replicated(segment), self.open[segment].used)));
        while self.bytes > bytes_max
            && let Some(segment) = segments.pop()
        {
            self.bytes -= self.open.remove(&segment).map_or(0, |open| open.bytes);
        }
    }

    fn retain(&mut self, keep: impl Fn(&Segment, &Open) -> bool) {
        self.open.retain(|segment, open| keep(segment, open));
        self.bytes = self.open.values().map(|open| open.bytes).sum();
    }
}
