//! Makes work wait for memory that is on its way back.
//!
//! A statement that is stopped holds its memory until its next checkpoint, and a library may copy hundreds of megabytes before
//! that. So a limit is a bound only if nobody else takes that memory meanwhile. Past the ceiling a thread waits: in the allocator
//! for a large block, which it has not touched yet, and at its next checkpoint for small ones.
//!
//! The waiter may hold a lock that the stopped statement needs. So every wait ends, and the meter then tells that it was in vain.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use crate::allocated_bytes;
use crate::scope::{Meter, Scope};

const PAUSE: Duration = Duration::from_millis(1);
/// After so many the statement should be stopped. After as many again it goes on, whatever has become of it.
const PAUSES_IN_VAIN: usize = 3000;

static WORKING_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
static STOPPING_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
static MODEST_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

/// How much the process may have allocated before work waits.
pub struct Ceiling {
    /// For work that is still wanted.
    pub working_bytes: usize,
    /// For work that has been told to stop, and needs room to reach a checkpoint. It is no lower.
    pub stopping_bytes: usize,
    /// A statement that holds less than this never waits.
    pub modest_bytes: usize,
}

/// Holds from now on, also for those that wait.
pub fn set_ceiling(ceiling: Ceiling) {
    WORKING_BYTES.store(ceiling.working_bytes, Relaxed);
    STOPPING_BYTES.store(ceiling.stopping_bytes, Relaxed);
    MODEST_BYTES.store(ceiling.modest_bytes, Relaxed);
}

/// One statement's.
#[derive(Default)]
pub(crate) struct Waits {
    threads: AtomicUsize,
    were_in_vain: AtomicBool,
    is_let_through: AtomicBool,
}

impl Meter {
    /// Whether it waits for memory, and would even if it had been told to stop. It then frees nothing until it is let through.
    pub fn is_stuck(&self) -> bool {
        self.waits.threads.load(Relaxed) > 0
            && !self.waits.is_let_through.load(Relaxed)
            && allocated_bytes() > STOPPING_BYTES.load(Relaxed)
    }

    /// From now on, its work that has been told to stop waits for no memory.
    pub fn let_through(&self) {
        self.waits.is_let_through.store(true, Relaxed);
    }

    /// For a statement whose work is wanted: whether it has waited in vain since this was last asked. If it was let through before
    /// it started again, that ends here.
    pub fn take_vain_wait(&self) -> bool {
        self.waits.is_let_through.store(false, Relaxed);
        self.waits.were_in_vain.swap(false, Relaxed)
    }
}

/// May be called within the allocator, so it neither allocates nor takes a lock. `spare_bytes` of the block are room to grow, which
/// work that is stopping will not use.
#[inline]
pub(crate) fn wait_for_room(scope: &Scope, spare_bytes: usize) {
    if allocated_bytes() > WORKING_BYTES.load(Relaxed) && scope.meter.bytes() >= MODEST_BYTES.load(Relaxed) {
        wait(scope, spare_bytes);
    }
}

#[cold]
fn wait(scope: &Scope, spare_bytes: usize) {
    let waits = &scope.meter.waits;
    // Nobody has stopped it for its last wait, so it may be committing, or hold up the watchdog.
    let is_exempt = waits.were_in_vain.load(Relaxed);
    let may_go_on = || match scope.must_stop() {
        true => {
            waits.is_let_through.load(Relaxed)
                || allocated_bytes().saturating_sub(spare_bytes) <= STOPPING_BYTES.load(Relaxed)
        }
        false => is_exempt || allocated_bytes() <= WORKING_BYTES.load(Relaxed),
    };
    waits.threads.fetch_add(1, Relaxed);
    for pauses in (1..=2 * PAUSES_IN_VAIN).take_while(|_| !may_go_on()) {
        std::thread::sleep(PAUSE);
        if pauses == PAUSES_IN_VAIN {
            waits.were_in_vain.store(true, Relaxed);
        } else if pauses == 2 * PAUSES_IN_VAIN {
            scope.meter.let_through();
        }
    }
    waits.threads.fetch_sub(1, Relaxed);
}
