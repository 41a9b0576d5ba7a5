//! An alarm on the process's allocated bytes, which the thread that passes the mark sounds itself.
//!
//! A statement can fill gigabytes in a second, and on a busy machine a thread that only watches may get no processor
//! meanwhile. The thread that allocates always has one.

use std::sync::OnceLock;
use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::scope::with_current;

static MARK_BYTES: AtomicIsize = AtomicIsize::new(isize::MAX);
static LISTENER: OnceLock<fn()> = OnceLock::new();

/// Work that allocates while the process has over `mark_bytes` calls `listener` at its next checkpoint. A process has
/// only one listener, which should move the mark.
pub fn set_alarm(mark_bytes: usize, listener: fn()) {
    LISTENER.get_or_init(|| listener);
    MARK_BYTES.store(mark_bytes.try_into().unwrap_or(isize::MAX), Relaxed);
}

/// Called within the allocator, where the listener could neither allocate nor take a lock.
#[inline]
pub(crate) fn note(allocated_bytes: isize) {
    if allocated_bytes > MARK_BYTES.load(Relaxed) {
        with_current(|scope| scope.owes_alarm.store(true, Relaxed));
    }
}

pub(crate) fn sound() {
    if let Some(listener) = LISTENER.get() {
        listener();
    }
}
