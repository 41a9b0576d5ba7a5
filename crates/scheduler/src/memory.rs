//! Near the node's limit, the largest statement fails and the others go on.
//!
//! Operators that can spill have budgets of their own, and should never get here. This is for whatever no budget foresaw.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use exact::{Code, Error};

use crate::Account;

/// The part of the limit that is left for the program, for stacks, for the allocator's free blocks, and for what a
/// statement allocates between two ticks of the watchdog.
const MARGIN_ONE_IN: usize = 8;
/// Stopping a statement that holds less than this part of the limit would not help.
const VICTIM_ONE_IN_MIN: usize = 128;

static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Sets what the process should stay under. It has an effect only if the program uses [`governor::Counting`].
pub fn limit_memory(bytes: usize) {
    LIMIT_BYTES.store(bytes, Relaxed);
}

/// Stops the largest statement, if memory is short even without those that are stopping already.
pub(crate) fn relieve() {
    let limit_bytes = LIMIT_BYTES.load(Relaxed);
    let Some(excess_bytes) = governor::allocated_bytes().checked_sub(limit_bytes - limit_bytes / MARGIN_ONE_IN) else {
        return;
    };
    let accounts = Account::all();
    let stopping = accounts.iter().filter(|account| account.stop_reason().is_some());
    if stopping.map(|account| account.bytes()).sum::<usize>() > excess_bytes {
        return;
    }
    let largest = accounts.iter().filter(|account| account.can_be_stopped()).max_by_key(|account| account.bytes());
    if let Some(largest) = largest.filter(|account| account.bytes() >= limit_bytes / VICTIM_ONE_IN_MIN) {
        let message = format!(
            "out of memory: a node is near its limit of {} MiB, and this statement is its largest, with {} MiB",
            limit_bytes >> 20,
            largest.bytes() >> 20
        );
        let hint = "Nothing was changed. Try again when less is running, or ask for fewer or shorter values.";
        largest.stop(Error::new(Code::OUT_OF_MEMORY, message).with_hint(hint));
        metrics::counter!("whatif_out_of_memory_total").increment(1);
    }
}
