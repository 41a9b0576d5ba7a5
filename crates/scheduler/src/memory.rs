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

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use exact::{Code, Error};
use parking_lot::Mutex;

use crate::{Account, resident};

/// The part of the limit that is left for stacks, and for the free space between the allocator's blocks.
const MARGIN_ONE_IN: usize = 8;
/// The step, as a part of the limit. Over the limit it is as small as the smallest victim.
const STEP_ONE_IN: usize = 32;
/// Stopping a statement that holds less than this part of the limit would not help, unless there are very many such.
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

/// What [`limit_memory`] has set, if anything.
pub fn memory_limit() -> usize {
    LIMIT_BYTES.load(Relaxed)
}

/// Looks at the process's memory, and does what the table above says.
pub(crate) fn relieve() {
    let _looking = LOOKING.lock();
    let limit_bytes = memory_limit();
    let resident_bytes = shrink(limit_bytes);
    let allocated_bytes = governor::allocated_bytes();
    let used_bytes = resident_bytes.max(allocated_bytes + limit_bytes / MARGIN_ONE_IN);
    let step_one_in = if used_bytes > limit_bytes { VICTIM_ONE_IN_MIN } else { STEP_ONE_IN };
    governor::set_alarm(allocated_bytes + limit_bytes / step_one_in, relieve);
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

/// Stops the largest statements, until those that are stopping will free enough. All that their clients hold up count as
/// one, since any number of those may be open.
fn stop_the_largest(excess_bytes: usize, limit_bytes: usize) {
    let mut leaving_bytes = 0;
    let mut held_up = Holders::default();
    let mut working = Holders::default();
    for account in Account::all() {
        if account.stop_reason().is_some() || (account.restarts.is_letting_go() && is_modest(&account, limit_bytes)) {
            leaving_bytes += account.bytes();
        } else if !account.is_committing() {
            if account.is_held_up_by_client() { &mut held_up } else { &mut working }.push(account);
        }
    }
    let victim_bytes_min = limit_bytes / VICTIM_ONE_IN_MIN;
    while leaving_bytes <= excess_bytes {
        let all_held_up_bytes = held_up.bytes;
        if all_held_up_bytes > working.largest_bytes().max(victim_bytes_min) {
            let (bytes, account) = held_up.pop();
            let blame = "this statement is the largest of those that wait for their clients with";
            let hint = "Read or send rows without pauses, and close the cursors that are not needed.";
            stop(&account, near_the_limit(blame, all_held_up_bytes, hint));
            leaving_bytes += bytes;
        } else if working.largest_bytes() >= victim_bytes_min || working.bytes >= limit_bytes / MARGIN_ONE_IN {
            let (bytes, account) = working.pop();
            if !is_modest(&account, limit_bytes) {
                stop(
                    &account,
                    near_the_limit("this statement is its largest, with", bytes, "Ask for fewer or shorter values."),
                );
            } else if !account.restarts.order() {
                stop(&account, Error::crowded_out());
            }
            leaving_bytes += bytes;
        } else {
            break;
        }
    }
}

/// Some statements, by what they held when they were looked at.
#[derive(Default)]
struct Holders {
    by_bytes: BTreeMap<(usize, u64), Arc<Account>>,
    bytes: usize,
}

impl Holders {
    fn push(&mut self, account: Arc<Account>) {
        let bytes = account.bytes();
        self.bytes += bytes;
        self.by_bytes.insert((bytes, account.id()), account);
    }

    fn largest_bytes(&self) -> usize {
        self.by_bytes.last_key_value().map_or(0, |((bytes, _), _)| *bytes)
    }

    /// The largest. There must be one.
    fn pop(&mut self) -> (usize, Arc<Account>) {
        let ((bytes, _), account) = self.by_bytes.pop_last().expect("they hold something");
        self.bytes -= bytes;
        (bytes, account)
    }
}

fn stop(account: &Account, error: Error) {
    account.stop(error);
    metrics::counter!("whatif_out_of_memory_total").increment(1);
}

fn near_the_limit(blame: &str, bytes: usize, hint: &str) -> Error {
    let near = format!("out of memory: a node is near its limit of {} MiB", memory_limit() >> 20);
    Error::new(Code::OUT_OF_MEMORY, format!("{near}, and {blame} {} MiB", bytes >> 20))
        .with_hint(format!("Nothing was changed. {hint}"))
}

/// Whether it is sure to fit beside what the node keeps for itself, if it had no rivals.
fn is_modest(account: &Account, limit_bytes: usize) -> bool {
    account.bytes() <= limit_bytes / 3
}
