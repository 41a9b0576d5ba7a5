//! Keeps the process within its limit, by what the kernel counts.
//!
//! | Resident, of the limit | What is done |
//! |---|---|
//! | Within two [reserves](reserve_bytes) of it | The process turns frugal (see [`resident`]), until three are left. |
//! | Within one | Free blocks go back to the kernel at every look. |
//! | Near all of it, with the program's own pages | Those go back too. They are counted nowhere else, so no statement fails for them. |
//! | Within a step of all of it even so, or with seven eighths allocated | [`Caches`] give way. Once they are empty, the largest statement fails or [starts again](crate::Restartable), and the others go on. |
//! | The same, until that memory has really gone | A statement that could be the next victim [waits](governor::Ceiling) when it allocates. If it has waited in vain, it is one. |
//! | A step past all of it | Those that are stopping wait too. The largest of them is not counted on, so others make room, and they go on one at a time. |
//!
//! Operators that can spill have budgets of their own, and should never get that far. This is for whatever no budget foresaw.
//!
//! The watchdog looks at each tick, and so does any statement that has made the process grow by a step since the last look.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};

use exact::{Code, Error};
use parking_lot::Mutex;

use crate::resident::{self, Resident};
use crate::{Account, first_in_line};

/// The part of the limit that is left for stacks, and for the free space between the allocator's blocks.
const MARGIN_ONE_IN: usize = 8;
/// The step, as a part of the limit. It is at most half of what is left, but as large as the smallest victim.
const STEP_ONE_IN: usize = 32;
/// A statement goes on to its next checkpoint, so it is stopped a step early. This is enough for the longest value and a copy.
const STOPPING_BYTES_MAX: usize = 32 << 20;
/// Stopping a statement that holds less than this part of the limit would not help, unless there are very many such.
const VICTIM_ONE_IN_MIN: usize = 128;
/// A statement that holds no more than this part of the limit is not to blame for a shortage.
const MODEST_ONE_IN_MIN: usize = 3;
/// The same, while other statements hold much too.
const CROWDED_ONE_IN_MIN: usize = 2;
/// Under this limit a process is always frugal: its idle threads' huge pages alone could fill half of it.
const LAVISH_LIMIT_BYTES_MIN: usize = 1 << 30;
/// Room for what grows between two looks, and for the threads' huge pages.
const RESERVE_BYTES: usize = 512 << 20;
const RESERVE_ONE_IN_MAX: usize = 16;
/// More than the program's file ever has resident.
const PROGRAM_BYTES_MAX: usize = 160 << 20;
/// About what one piece of work touches of it, where the kernel maps 2 MiB at a time.
const PROGRAM_STEP_BYTES: usize = 40 << 20;

/// Whether the program's pages could take the process past its limit.
static IS_SHORT: AtomicBool = AtomicBool::new(false);
static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
/// Two that looked at once would each stop a statement.
static LOOKING: Mutex<Vec<Weak<dyn Caches>>> = Mutex::new(vec![]);

/// What a process keeps only to be quick.
pub trait Caches: Send + Sync {
    /// Lets go of about so many bytes, and tells how many it has. It is called at any checkpoint, so it must wait for no lock.
    fn give_way(&self, bytes: usize) -> usize;
}

/// Has these give way before any statement is stopped for memory.
pub fn add_caches(caches: Weak<dyn Caches>) {
    LOOKING.lock().push(caches);
}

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
    let caches = LOOKING.lock();
    let limit_bytes = memory_limit();
    let resident_bytes = shrink(limit_bytes);
    let allocated_bytes = governor::allocated_bytes();
    let stopping_bytes = (limit_bytes / STEP_ONE_IN).min(STOPPING_BYTES_MAX);
    let used_bytes = (resident_bytes + stopping_bytes).max(allocated_bytes + limit_bytes / MARGIN_ONE_IN);
    let left_bytes = limit_bytes.saturating_sub(used_bytes);
    let step_bytes = (left_bytes / 2).clamp(limit_bytes / VICTIM_ONE_IN_MIN, limit_bytes / STEP_ONE_IN);
    governor::set_alarm(allocated_bytes + step_bytes, relieve);
    let ceiling = |most_bytes: usize, used_bytes| allocated_bytes.saturating_add(most_bytes).saturating_sub(used_bytes);
    governor::set_ceiling(governor::Ceiling {
        working_bytes: ceiling(limit_bytes, used_bytes),
        stopping_bytes: ceiling(
            limit_bytes.saturating_add(limit_bytes / STEP_ONE_IN),
            resident_bytes.max(allocated_bytes),
        ),
        modest_bytes: limit_bytes / VICTIM_ONE_IN_MIN,
    });
    if used_bytes > limit_bytes {
        free(used_bytes - limit_bytes, limit_bytes, &caches);
    }
}

/// What a statement still reads is not freed with its cache, and then the next look finds the excess again.
fn free(excess_bytes: usize, limit_bytes: usize, caches: &[Weak<dyn Caches>]) {
    let wanted_bytes = excess_bytes + limit_bytes / STEP_ONE_IN;
    let give_way = || caches.iter().filter_map(Weak::upgrade).map(|own| own.give_way(wanted_bytes)).sum();
    // In a scope of its own, so that the statement which happens to look is not credited.
    let freed_bytes = governor::Scope::new(Arc::default()).run(give_way).unwrap_or(0);
    if freed_bytes < excess_bytes {
        stop_the_largest(excess_bytes - freed_bytes, limit_bytes);
    }
}

/// Gives back free memory if that is due, and tells what is then resident, without the program.
fn shrink(limit_bytes: usize) -> usize {
    let resident_bytes = shrink_program(limit_bytes);
    let reserves_left = limit_bytes.saturating_sub(resident_bytes) / reserve_bytes(limit_bytes);
    if reserves_left < 2 || limit_bytes < LAVISH_LIMIT_BYTES_MIN {
        resident::set_frugal(true);
    } else if reserves_left >= 3 {
        resident::set_frugal(false);
    }
    if reserves_left > 0 {
        return resident_bytes;
    }
    resident::release();
    shrink_program(limit_bytes)
}

/// A quarter of a small limit, and less of a large one. Full caches take three quarters, and must not have every statement
/// fault its memory in anew.
fn reserve_bytes(limit_bytes: usize) -> usize {
    RESERVE_BYTES.clamp(limit_bytes / RESERVE_ONE_IN_MAX, limit_bytes / 4).max(1)
}

/// Gives back the program's pages if a few more would pass the limit. Tells what is resident without them.
fn shrink_program(limit_bytes: usize) -> usize {
    let Some(Resident { own_bytes, file_bytes }) = resident::measure() else { return governor::allocated_bytes() };
    let is_short = own_bytes > limit_bytes / 2 && limit_bytes.saturating_sub(own_bytes) < PROGRAM_BYTES_MAX;
    IS_SHORT.store(is_short, Relaxed);
    if is_short && own_bytes + file_bytes + PROGRAM_STEP_BYTES > limit_bytes {
        resident::release_program();
    }
    own_bytes
}

/// For a thread between two pieces of work. Between two ticks, a new statement can touch half of the program.
pub(crate) fn tidy() {
    resident::join_release();
    if IS_SHORT.load(Relaxed) {
        shrink_program(memory_limit());
    }
}

/// Stops the largest statements, until those that are stopping will free enough. All that their clients hold up count as
/// one, since any number of those may be open.
fn stop_the_largest(excess_bytes: usize, limit_bytes: usize) {
    let victim_bytes_min = limit_bytes / VICTIM_ONE_IN_MIN;
    let [mut leaving, mut stuck, mut held_up, mut working] = <[Holders; 4]>::default();
    for account in Account::all() {
        let is_letting_go = account.restarts.is_letting_go() && account.bytes() <= limit_bytes / CROWDED_ONE_IN_MIN;
        if account.stop_reason().is_some() || is_letting_go {
            if account.meter.is_stuck() { &mut stuck } else { &mut leaving }.push(account);
        } else if account.is_committing() {
            continue;
        } else if account.meter.take_vain_wait() {
            crowd_out(&account, Error::crowded_out);
            leaving.push(account);
        } else {
            if account.is_held_up_by_client() { &mut held_up } else { &mut working }.push(account);
        }
    }
    let staying_bytes = stuck.largest_bytes();
    let mut leaving_bytes = leaving.bytes + stuck.bytes - staying_bytes;
    let is_any_going = leaving.largest_bytes() >= victim_bytes_min;
    let were_leaving_bytes = leaving_bytes;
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
            let too_large =
                || near_the_limit("this statement is its largest, with", bytes, "Ask for fewer or shorter values.");
            if !may_fit_alone(bytes, working.bytes, limit_bytes) {
                stop(&account, too_large());
            } else if let Some(yielded_bytes) = working.yield_to(&account, victim_bytes_min) {
                leaving_bytes += yielded_bytes;
                working.push(account);
                continue;
            } else {
                crowd_out(&account, || {
                    let is_rival = |other: &Arc<Account>| other.id() != account.id() && other.bytes() > 0;
                    let rivals_bytes: usize =
                        Account::all().into_iter().filter(is_rival).map(|other| other.bytes()).sum();
                    if rivals_bytes >= victim_bytes_min { Error::crowded_out() } else { too_large() }
                });
            }
            leaving_bytes += bytes;
        } else {
            break;
        }
    }
    // Those that were told to leave just now have their chance first.
    if !is_any_going
        && leaving_bytes == were_leaving_bytes
        && let Some(smallest) = stuck.by_bytes.values().next()
    {
        smallest.meter.let_through();
    }
}

/// Has a statement start again, or fails one that cannot.
fn crowd_out(account: &Account, error: impl FnOnce() -> Error) {
    account.note_crowded_out();
    if !account.restarts.order() {
        stop(account, error());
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

    /// If that statement is first in line, has the largest of these that can start again do so, and tells what it held.
    fn yield_to(&mut self, account: &Account, victim_bytes_min: usize) -> Option<usize> {
        let ids = self.by_bytes.range((victim_bytes_min, 0)..).map(|((_, id), _)| *id);
        first_in_line(ids.chain([account.id()])).filter(|id| *id == account.id())?;
        let mut largest_first = self.by_bytes.range((victim_bytes_min, 0)..).rev();
        let (&(bytes, id), _) = largest_first.find(|(_, rival)| rival.restarts.order())?;
        self.by_bytes.remove(&(bytes, id));
        self.bytes -= bytes;
        Some(bytes)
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

/// Whether a statement of this size is likely to fit beside what the node keeps for itself, once its rivals have gone.
fn may_fit_alone(bytes: usize, rivals_bytes: usize, limit_bytes: usize) -> bool {
    let has_rivals = rivals_bytes >= limit_bytes / MARGIN_ONE_IN;
    bytes <= limit_bytes / if has_rivals { CROWDED_ONE_IN_MIN } else { MODEST_ONE_IN_MIN }
}

#[cfg(test)]
mod tests {
    use governor::{Counting, Scope};

    use super::*;
    use crate::restart::Restartable;

    #[global_allocator]
    static ALLOCATOR: Counting<std::alloc::System> = Counting(std::alloc::System);

    const LIMIT_MIB: usize = 120;

    impl Caches for AtomicUsize {
        fn give_way(&self, _: usize) -> usize {
            self.swap(0, Relaxed)
        }
    }

    async fn query_holding(mib: usize) -> (Arc<Account>, Restartable, Vec<u8>) {
        let account = Account::current();
        let restartable = account.govern(async { exact::Result::<_>::Ok(Restartable::current()) }).await.unwrap();
        let rows = Scope::new(account.meter.clone()).run(|| std::hint::black_box(vec![0; mib << 20])).unwrap();
        (account, restartable, rows)
    }

    /// One test, since every look sees all the accounts of the process.
    #[test]
    fn full_caches_leave_a_large_node_its_free_blocks() {
        for limit_bytes in [6 << 30, 48 << 30, 1 << 40] {
            assert!(limit_bytes / 4 >= 3 * reserve_bytes(limit_bytes), "{limit_bytes}");
        }
        assert_eq!(reserve_bytes(256 << 20), 64 << 20);
    }

    #[tokio::test]
    async fn the_largest_starts_again_beside_rivals_unless_it_is_first_in_line_and_fails_alone() {
        for is_first_in_line in [false, true] {
            let largest = query_holding(50).await;
            let newcomer = query_holding(30).await;
            if is_first_in_line {
                largest.0.note_crowded_out();
            }
            stop_the_largest(1, LIMIT_MIB << 20);
            assert_eq!(largest.0.stop_reason(), None);
            assert_eq!(largest.0.restarts.was_ordered(), !is_first_in_line);
            assert_eq!(newcomer.0.restarts.was_ordered(), is_first_in_line);
        }
        let (lone, cache) = (query_holding(50).await, Arc::new(AtomicUsize::new(10 << 20)));
        free(1, LIMIT_MIB << 20, &[Arc::downgrade(&cache) as _]);
        assert_eq!((lone.0.stop_reason(), cache.load(Relaxed)), (None, 0));
        free(1, LIMIT_MIB << 20, &[Arc::downgrade(&cache) as _]);
        assert!(!lone.0.stop_reason().unwrap().is_crowded_out());
        drop(lone);

        // One that would fit but for the node's own needs, and cannot start again, has no others to blame.
        let modest = Account::current();
        let _rows = Scope::new(modest.meter.clone()).run(|| std::hint::black_box(vec![0u8; 12 << 20])).unwrap();
        stop_the_largest(1, LIMIT_MIB << 20);
        assert!(!modest.stop_reason().unwrap().is_crowded_out());
        drop(modest);

        // One that is stopped and still grows is not counted on. It goes on once the others have made room.
        let (runaway, other) = (Account::current(), query_holding(30).await);
        let ceiling = |bytes| governor::Ceiling { working_bytes: bytes, stopping_bytes: bytes, modest_bytes: 1 << 20 };
        governor::set_ceiling(ceiling(0));
        let scope = Scope::new(runaway.meter.clone());
        let growing = std::thread::spawn(move || scope.run(|| std::hint::black_box(vec![0u8; 80 << 20]).len()));
        while !runaway.meter.is_stuck() {
            std::thread::yield_now();
        }
        runaway.stop(Error::crowded_out());
        stop_the_largest(1, LIMIT_MIB << 20);
        assert!(other.0.restarts.was_ordered() && runaway.meter.is_stuck());
        drop(other);
        stop_the_largest(1, LIMIT_MIB << 20);
        assert!(!runaway.meter.is_stuck());
        growing.join().unwrap().unwrap();
        governor::set_ceiling(ceiling(usize::MAX));
    }
}
