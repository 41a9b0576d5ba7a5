//! Whose work a thread is doing, and whether it is still wanted.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::ptr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicIsize};
use std::sync::{Arc, OnceLock};

use crate::alarm;
use crate::allocator::settle;
use crate::ceiling::{Waits, wait_for_room};

thread_local! {
    /// Null, or the scope whose [`Scope::run`] is innermost on this thread's stack.
    static CURRENT: Cell<*const Scope> = const { Cell::new(ptr::null()) };
}

static ASIDE: OnceLock<fn()> = OnceLock::new();

/// What one statement holds on this node, and whether all its work must stop.
#[derive(Default)]
pub struct Meter {
    pub(crate) bytes: AtomicIsize,
    pub(crate) waits: Waits,
    is_stopped: AtomicBool,
    has_unwound: AtomicBool,
}

impl Meter {
    /// What its scopes have allocated and nobody has freed. Zero unless the program uses [`crate::Counting`].
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed).try_into().unwrap_or(0)
    }

    /// Ends the work in all its scopes, each at its next checkpoint.
    pub fn stop(&self) {
        self.is_stopped.store(true, Relaxed);
    }
}

/// One piece of a statement's work, which can be abandoned by itself. Several threads may be in it at once.
pub struct Scope {
    pub(crate) meter: Arc<Meter>,
    is_abandoned: AtomicBool,
    pub(crate) owes_alarm: AtomicBool,
    is_called_aside: AtomicBool,
}

/// The work was left unfinished. Whatever it was changing must be dropped.
#[derive(Debug)]
pub struct Stopped;

impl Scope {
    /// A scope for work of the statement that has this meter.
    pub fn new(meter: Arc<Meter>) -> Scope {
        Scope {
            meter,
            is_abandoned: AtomicBool::new(false),
            owes_alarm: AtomicBool::new(false),
            is_called_aside: AtomicBool::new(false),
        }
    }

    /// Has its work call `listener` at the next checkpoint, and then go on. A process has only one such listener.
    pub fn call_aside(&self, listener: fn()) {
        ASIDE.get_or_init(|| listener);
        self.is_called_aside.store(true, Relaxed);
    }

    /// Ends its work at the next checkpoint. The rest of the statement goes on.
    pub fn abandon(&self) {
        self.is_abandoned.store(true, Relaxed);
    }

    /// Does the work on this thread, unless it is stopped before or meanwhile.
    pub fn run<T>(&self, work: impl FnOnce() -> T) -> Result<T, Stopped> {
        if self.must_stop() {
            return Err(Stopped);
        }
        settle();
        let outer = CURRENT.replace(self);
        let outcome = catch_unwind(AssertUnwindSafe(work));
        settle();
        CURRENT.set(outer);
        match outcome {
            Ok(value) => Ok(value),
            // Whatever the payload is, since a library may have passed another thread's unwinding on in its own words.
            Err(_) if self.must_stop() => Err(Stopped),
            Err(panic) => resume_unwind(panic),
        }
    }

    #[inline]
    pub(crate) fn must_stop(&self) -> bool {
        self.is_abandoned.load(Relaxed) | self.meter.is_stopped.load(Relaxed)
    }
}

#[inline]
pub(crate) fn with_current<T>(look: impl FnOnce(&Scope) -> T) -> Option<T> {
    // SAFETY: the pointer is set only while `Scope::run` borrows the scope, further up this thread's stack.
    unsafe { CURRENT.get().as_ref() }.map(look)
}

/// Whether a checkpoint has unwound any work of this thread's statement. That poisons what the work shared with the
/// statement's other threads, so a panic in one of those is no longer a sign of a broken invariant.
pub fn has_unwound() -> bool {
    with_current(|scope| scope.meter.has_unwound.load(Relaxed)).unwrap_or(false)
}

/// Unwinds to [`Scope::run`] if the work has been told to stop. It costs a few loads.
///
/// Every loop whose length a statement chooses must reach one every few milliseconds. None may be reached while something
/// that outlives the statement is half changed.
#[inline]
pub fn checkpoint() {
    if with_current(|scope| scope.must_stop() | scope.owes_alarm.load(Relaxed) | scope.is_called_aside.load(Relaxed))
        == Some(true)
    {
        interrupt();
    }
}

#[cold]
fn interrupt() {
    if with_current(|scope| scope.owes_alarm.swap(false, Relaxed)) == Some(true) {
        alarm::sound();
        with_current(|scope| (!scope.must_stop()).then(|| wait_for_room(scope, 0)));
    }
    if with_current(|scope| scope.is_called_aside.swap(false, Relaxed)) == Some(true)
        && let Some(listener) = ASIDE.get()
    {
        listener();
    }
    // A destructor that unwinds while another unwinding is under way aborts the process.
    if with_current(Scope::must_stop) == Some(true) && !std::thread::panicking() {
        with_current(|scope| scope.meter.has_unwound.store(true, Relaxed));
        resume_unwind(Box::new(Stopped));
    }
}
