//! How long to wait for a shard or the catalog.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

/// Its clones are the same bound, so a snapshot or a write that outlasts a statement follows the session's setting.
#[derive(Clone)]
pub struct Timeout(Arc<Mutex<Duration>>);

impl Timeout {
    pub fn new(bound: Duration) -> Timeout {
        Timeout(Arc::new(Mutex::new(bound)))
    }

    /// For the waits that begin from now on.
    pub fn set(&self, bound: Duration) {
        *self.0.lock() = bound;
    }

    pub(crate) fn get(&self) -> Duration {
        *self.0.lock()
    }
}
