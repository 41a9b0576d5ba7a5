//! What follows from a stored value, and is worked out by the first scenario that needs it.

use std::fmt;
use std::sync::OnceLock;

/// It is no part of its owner's value: all are equal, and a copy is empty, since that may yet be changed.
pub(crate) struct Memo<T>(OnceLock<T>);

impl<T> Memo<T> {
    pub fn get(&self, work_out: impl FnOnce() -> T) -> &T {
        if let Some(known) = self.0.get() {
            return known;
        }
        // Outside the lock, so that no scenario waits for a thread of a lower priority.
        let value = work_out();
        self.0.get_or_init(|| value)
    }
}

impl<T> Default for Memo<T> {
    fn default() -> Memo<T> {
        Memo(OnceLock::new())
    }
}

impl<T> Clone for Memo<T> {
    fn clone(&self) -> Memo<T> {
        Memo::default()
    }
}

impl<T> PartialEq for Memo<T> {
    fn eq(&self, _: &Memo<T>) -> bool {
        true
    }
}

impl<T> fmt::Debug for Memo<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Memo")
    }
}
