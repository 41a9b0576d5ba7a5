//! Segments of terms that stay open between scenarios, with the dictionaries that they have decoded.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cluster::Segment;
use evaluate::Terms;
use exact::Result;
use parking_lot::Mutex;

/// For segments that no capture lists: a statement may be reading a newer or an older version.
const MAX_IDLE: Duration = Duration::from_secs(5);

pub(crate) struct OpenTerms {
    limit_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    open: HashMap<Segment, Open>,
    bytes: usize,
}

struct Open {
    content: Bytes,
    terms: Terms,
    bytes: usize,
    used: Instant,
}

impl OpenTerms {
    pub fn new(limit_bytes: usize) -> OpenTerms {
        OpenTerms { limit_bytes, state: Mutex::default() }
    }

    /// `content` is what the store has just verified. If it is not what was opened, the file has been replaced.
    pub fn get(&self, segment: Segment, content: Bytes) -> Result<Terms> {
        let now = Instant::now();
        let mut state = self.state.lock();
        if let Some(open) = state.open.get_mut(&segment).filter(|open| open.content.as_ptr() == content.as_ptr()) {
            open.used = now;
            return Ok(open.terms.clone());
        }
        let terms = Terms::open(content.clone())?;
        let open = Open { content, terms: terms.clone(), bytes: terms.size_bytes(), used: now };
        state.bytes += open.bytes;
        state.bytes -= state.open.insert(segment, open).map_or(0, |replaced| replaced.bytes);
        if state.bytes > self.limit_bytes {
            state.trim(self.roomy_bytes());
        }
        Ok(terms)
    }

    /// A segment that is open from a verified copy in memory, and so cannot be harmed by what happens to its file.
    pub fn in_memory(&self, segment: &Segment) -> Option<Terms> {
        let mut state = self.state.lock();
        let open = state.open.get_mut(segment).filter(|_| !segment.is_mapped())?;
        open.used = Instant::now();
        Some(open.terms.clone())
    }

    /// For a segment that nobody has asked for yet, and which must not push out one that somebody has.
    pub fn get_if_room(&self, segment: Segment, content: Bytes) -> Result<Option<Terms>> {
        let has_room = self.state.lock().bytes < self.roomy_bytes();
        has_room.then(|| self.get(segment, content)).transpose()
    }

    fn roomy_bytes(&self) -> usize {
        self.limit_bytes / 8 * 7
    }

    /// Closes the segments that are neither `listed` nor in use.
    pub fn close_others(&self, listed: &HashSet<Segment>) {
        self.state.lock().retain(|segment, open| listed.contains(segment) || open.used.elapsed() < MAX_IDLE);
    }
}

impl State {
    /// Keeps the most recently used that fit.
    fn trim(&mut self, limit_bytes: usize) {
        let mut sizes: Vec<_> = self.open.values().map(|open| (open.used, open.bytes)).collect();
        sizes.sort_unstable_by(|a, b| b.cmp(a));
        let mut bytes = 0;
        let first_dropped = sizes.into_iter().find(|(_, size)| {
            bytes += size;
            bytes > limit_bytes
        });
        self.retain(|_, open| first_dropped.is_none_or(|(dropped, _)| open.used > dropped));
    }

    fn retain(&mut self, keep: impl Fn(&Segment, &Open) -> bool) {
        self.open.retain(|segment, open| keep(segment, open));
        self.bytes = self.open.values().map(|open| open.bytes).sum();
    }
}
