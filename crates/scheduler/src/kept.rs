//! What a session keeps between its statements: prepared statements, parameters, savepoints and uncommitted or temporary
//! definitions. No statement can be stopped to free that, so it has bounds of its own, for each session, for each
//! user and for all.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use exact::{Code, Error, Result};

use crate::memory::memory_limit;

/// As parts of the node's limit.
const ALL_ONE_IN: usize = 8;
const SESSION_ONE_IN: usize = 32;
/// However small the node, a session has room for its prepared statements and the longest parameters.
const SESSION_BYTES_MIN: usize = 8 << 20;
/// Any session can have this much, whatever the others keep.
const SMALL_BYTES: usize = 32 << 10;

static ALL_BYTES: AtomicUsize = AtomicUsize::new(0);

/// What one session keeps. Its clones are the same count.
#[derive(Clone)]
pub struct SessionMemory {
    bytes: Arc<AtomicUsize>,
    user: UserMemory,
}

/// What all of one user's sessions keep. Its clones are the same count.
#[derive(Clone, Default)]
pub struct UserMemory(Arc<AtomicUsize>);

/// Some of that, until this is dropped.
pub struct Kept {
    session: SessionMemory,
    bytes: usize,
}

impl SessionMemory {
    /// That of a new session.
    pub fn new(user: UserMemory) -> SessionMemory {
        SessionMemory { bytes: Arc::default(), user }
    }

    /// Fails as [`Kept::resize`] does.
    pub fn keep(&self, bytes: usize) -> Result<Kept> {
        let mut kept = self.nothing();
        kept.resize(bytes).map(|()| kept)
    }

    /// For what will grow later.
    pub fn nothing(&self) -> Kept {
        Kept { session: self.clone(), bytes: 0 }
    }
}

impl Kept {
    /// Fails if it grows past a bound. The caller must then let go of what it has added.
    pub fn resize(&mut self, bytes: usize) -> Result<()> {
        let [session_bytes, user_bytes, all_bytes] =
            self.counts().map(|count| count.load(Relaxed) - self.bytes + bytes);
        if bytes > self.bytes && session_bytes > SMALL_BYTES {
            let refuse = |who: &str, bytes_max: usize| {
                let message = format!("{who} can keep at most {} MiB between statements", bytes_max >> 20);
                Err(Error::new(Code::LIMIT_EXCEEDED, message)
                    .with_hint("Drop temporary tables, release savepoints, close cursors or DEALLOCATE statements."))
            };
            let session_bytes_max = SESSION_BYTES_MIN.max(memory_limit() / SESSION_ONE_IN);
            let all_bytes_max = session_bytes_max.max(memory_limit() / ALL_ONE_IN);
            if session_bytes > session_bytes_max {
                return refuse("a session", session_bytes_max);
            } else if all_bytes > all_bytes_max {
                return refuse("the sessions of this node together", all_bytes_max);
            }
            // Leaving as much as they take, no few users can shut the others out.
            let user_bytes_max = session_bytes_max.max((all_bytes_max - all_bytes).midpoint(user_bytes));
            if user_bytes > user_bytes_max {
                return refuse("this user's sessions together", user_bytes_max);
            }
        }
        self.set(bytes);
        Ok(())
    }

    fn counts(&self) -> [&AtomicUsize; 3] {
        [&self.session.bytes, &self.session.user.0, &ALL_BYTES]
    }

    fn set(&mut self, bytes: usize) {
        if bytes != self.bytes {
            for count in self.counts() {
                count.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
            }
            self.bytes = bytes;
        }
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.set(0);
    }
}
