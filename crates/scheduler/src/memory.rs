//! Keeps the process within its limit, by what the kernel counts.
//!
//! | Resident, of the limit | What is done |
//! |---|---|
//! | Over a half | The process turns frugal (see [`resident`]), until it is back under a quarter. |
//! | Over three quarters | Free blocks go back to the kernel at every look. |
//! | Over all of it even so, or with seven eighths allocated | The largest statement fails or [starts again](crate::Restartable), and the others go on. |
//!
//! Operators that can spill have budgets of their own, and should never get that far. This is for whatever no budget foresaw.
//!
//! The watchdog looks at each tick, and so does any statement that has made the process grow by a step since the last look.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use exact::{Code, Error};
use parking_lot::Mutex;

use crate::{Account, resident};

/// The part of the limit that is left for stacks, and for the free space between the allocator's blocks.
const MARGIN_ONE_IN: usize = 8;
/// The step, as a part of the limit.
const STEP_ONE_IN: usize = 32;
/// Stopping a statement that holds less than this part of the limit would not help.
const VICTIM_ONE_IN_MIN: usize = 128;
/// Under this limit a process is always frugal: its idle threads' huge pages alone could fill half of it.
const LAVISH_LIMIT_BYTES_MIN: usize = 1 << 30;

static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
/// Two that looked at once would each stop a statement.
static LOOKING: Mutex<()> = Mutex::new(());

/// Sets what the process should stay under. Statements are stopped only if the program uses [`governor::Counting`].
pub fn limit_memory(bytes: usize) {
    LIMIT_BYTES.store(bytes, Relaxed);
    relieve();
}

/// Looks at the process's memory, and does what the table above says.
pub(crate) fn relieve() {
    let _looking = LOOKING.lock();
    let limit_bytes = LIMIT_BYTES.load(Relaxed);
    let resident_bytes = shrink(limit_bytes);
    let allocated_bytes = governor::allocated_bytes();
    governor::set_alarm(allocated_bytes + limit_bytes / STEP_ONE_IN, relieve);
    let used_bytes = resident_bytes.max(allocated_bytes + limit_bytes / MARGIN_ONE_IN);
    if used_bytes > limit_bytes {
        stop_the_largest(used_bytes - limit_bytes, limit_bytes);
    }
}

/// Gives back free memory if that is due, and tells what is then resident.
fn shrink(limit_bytes: usize) -> usize {
    let measure = || resident::bytes().unwrap_or_else(governor::allocated_bytes);
    let resident_bytes = measure();
    if resident_bytes > limit_bytes / 2 || limit_bytes < LAVISH_LIMIT_BYTES_MIN {
        resident::set_frugal(true);
    } else if resident_bytes < limit_bytes / 4 {
        resident::set_frugal(false);
    }
    if resident_bytes <= limit_bytes / 4 * 3 {
        return resident_bytes;
    }
    resident::release();
    measure()
}

/// Unless those that are stopping already will free enough. All that their clients hold up count as one, since any number
/// of those may be open.
fn stop_the_largest(excess_bytes: usize, limit_bytes: usize) {
    let accounts = Account::all();
    let is_leaving = |account: &&Arc<Account>| {
        account.stop_reason().is_some() || (account.restarts.is_letting_go() && is_modest(account, limit_bytes))
    };
    let (leaving, staying): (Vec<_>, Vec<_>) = accounts.iter().partition(is_leaving);
    let bytes_of = |accounts: &[&Arc<Account>]| accounts.iter().map(|account| account.bytes()).sum::<usize>();
    if bytes_of(&leaving) > excess_bytes {
        return;
    }
    let stoppable = staying.into_iter().filter(|account| !account.is_committing());
    let (held_up, working): (Vec<_>, Vec<_>) = stoppable.partition(|account| account.is_held_up_by_client());
    let held_up_bytes = bytes_of(&held_up);
    let working_bytes_max = working.iter().map(|account| account.bytes()).max().unwrap_or(0);
    if held_up_bytes.max(working_bytes_max) < limit_bytes / VICTIM_ONE_IN_MIN {
        return;
    }
    let is_for_clients = held_up_bytes > working_bytes_max;
    let candidates = if is_for_clients { held_up } else { working };
    let Some(largest) = candidates.into_iter().max_by_key(|account| account.bytes()) else { return };
    let too_large = |blame: &str, bytes: usize, hint: &str| {
        let near = format!("out of memory: a node is near its limit of {} MiB", limit_bytes >> 20);
        Error::new(Code::OUT_OF_MEMORY, format!("{near}, and {blame} {} MiB", bytes >> 20))
            .with_hint(format!("Nothing was changed. {hint}"))
    };
    let error = if is_for_clients {
        let hint = "Read or send rows without pauses, and close the cursors that are not needed.";
        too_large("this statement is the largest of those that wait for their clients with", held_up_bytes, hint)
    } else if !is_modest(largest, limit_bytes) {
        too_large("this statement is its largest, with", largest.bytes(), "Ask for fewer or shorter values.")
    } else if largest.restarts.order() {
        return;
    } else {
        Error::crowded_out()
    };
    largest.stop(error);
    metrics::counter!("whatif_out_of_memory_total").increment(1);
}

/// Whether it is sure to fit beside what the node keeps for itself, if it had no rivals.
fn is_modest(account: &Account, limit_bytes: usize) -> bool {
    account.bytes() <= limit_bytes / 3
}
