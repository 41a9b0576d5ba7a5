//! Segments of terms that stay open between scenarios, with the dictionaries that they have decoded.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cluster::Segment;
use evaluate::Terms;
use exact::Result;
use parking_lot::Mutex;

/// An open segment keeps its file's space on disk, also once its capture is dropped.
const MAX_IDLE: Duration = Duration::from_secs(600);
/// Segments grow after they are opened, so their sizes are added up again this often.
const TRIM_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct OpenTerms {
    limit_bytes: usize,
    state: Mutex<State>,
}

struct State {
    open: HashMap<Segment, Open>,
    trimmed: Instant,
}

struct Open {
    content: Bytes,
    terms: Terms,
    used: Instant,
}

impl OpenTerms {
    pub fn new(limit_bytes: usize) -> OpenTerms {
        OpenTerms { limit_bytes, state: Mutex::new(State { open: HashMap::new(), trimmed: Instant::now() }) }
    }

    /// `content` is what the store has just verified. If it is not what was opened, the file has been replaced.
    pub fn get(&self, segment: Segment, content: Bytes) -> Result<Terms> {
        let now = Instant::now();
        let mut state = self.state.lock();
        if now - state.trimmed > TRIM_EVERY {
            state.trim(self.limit_bytes, now);
        }
        if let Some(open) = state.open.get_mut(&segment).filter(|open| open.content.as_ptr() == content.as_ptr()) {
            open.used = now;
            return Ok(open.terms.clone());
        }
        let terms = Terms::open(content.clone())?;
        state.open.insert(segment, Open { content, terms: terms.clone(), used: now });
        Ok(terms)
    }
}

impl State {
    /// Keeps the most recently used that fit.
    fn trim(&mut self, limit_bytes: usize, now: Instant) {
        let mut sizes: Vec<_> = self.open.values().map(|open| (open.used, open.terms.size_bytes())).collect();
        sizes.sort_unstable_by(|a, b| b.cmp(a));
        let mut bytes = 0;
        let first_dropped = sizes.into_iter().find(|(used, size)| {
            bytes += size;
            bytes > limit_bytes || now - *used > MAX_IDLE
        });
        if let Some((dropped, _)) = first_dropped {
            self.open.retain(|_, open| open.used > dropped);
        }
        self.trimmed = now;
    }
}
