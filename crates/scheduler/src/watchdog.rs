//! The thread that watches the others.
//!
//! It samples, as a profiler does: whatever a thread has used since the last tick is charged to the statement that it is
//! running now. That is right on average, and costs a statement no system call.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, LazyLock};
use std::thread::Thread;
use std::time::{Duration, Instant};

use exact::{Code, Error};

use crate::pool::{POOLS, Pool, SHORT_POLL, Worker};
use crate::shares::{Shares, Usage};
use crate::{Account, Priority, line, memory};

pub(crate) const TICK: Duration = Duration::from_millis(10);
/// A thread overruns when one poll has lasted this long, whether it computes or is blocked.
const OVERRUN: Duration = Duration::from_millis(30);
/// The watchdog stops ticking when it has seen no work for this long.
const SLEEPS_AFTER: Duration = Duration::from_secs(1);

static IS_ASLEEP: AtomicBool = AtomicBool::new(false);
static WATCHDOG: LazyLock<Thread> = LazyLock::new(|| {
    let started = std::thread::Builder::new().name("watchdog".to_owned()).spawn(watch);
    started.expect("a process can start its first few threads").thread().clone()
});

pub(crate) fn wake() {
    WATCHDOG.unpark();
}

pub(crate) fn wake_if_asleep() {
    if IS_ASLEEP.load(SeqCst) {
        wake();
    }
}

/// A worker as it was at the last tick.
#[derive(Clone, Copy, Default)]
struct Sample {
    polls: u64,
    cpu_time: Duration,
    /// How long it has been seen in its present poll.
    in_this_poll: Duration,
}

/// By the worker's address.
type Samples = HashMap<*const Worker, Sample>;

fn watch() {
    let mut samples: [Samples; 4] = Default::default();
    let mut shares = Shares::default();
    let mut last_tick = Instant::now();
    let mut last_work = last_tick;
    loop {
        let elapsed = last_tick.elapsed();
        if elapsed >= TICK {
            last_tick = Instant::now();
            let mut usage = vec![];
            for (pool, samples) in POOLS.iter().zip(&mut samples) {
                *samples = inspect(pool, samples, elapsed, &mut usage);
            }
            shares.settle(&usage, elapsed);
            line::settle(&usage);
            memory::relieve();
            if has_work() {
                last_work = last_tick;
            }
        }
        let has_waiting_tasks = POOLS[Priority::Interactive as usize].pass_long_polls();
        POOLS.iter().for_each(Pool::start_threads);
        if has_waiting_tasks {
            std::thread::park_timeout(SHORT_POLL / 2);
        } else if last_work.elapsed() < SLEEPS_AFTER {
            std::thread::park_timeout(TICK.saturating_sub(last_tick.elapsed()));
        } else {
            sleep_until_there_is_work();
            last_tick = Instant::now();
            last_work = last_tick;
        }
    }
}

fn sleep_until_there_is_work() {
    IS_ASLEEP.store(true, SeqCst);
    if !has_work() {
        std::thread::park();
    }
    IS_ASLEEP.store(false, SeqCst);
}

fn has_work() -> bool {
    let is_polling = |worker: &Arc<Worker>| worker.polls.load(SeqCst) % 2 == 1;
    POOLS.iter().any(|pool| pool.has_ready_tasks() || pool.workers().iter().any(is_polling))
}

/// Looks at each of a pool's threads, adds it to `usage`, and gives the samples for the next tick.
fn inspect(pool: &Pool, before: &Samples, elapsed: Duration, usage: &mut Vec<Usage>) -> Samples {
    let mut samples = Samples::new();
    let mut overruns = 0;
    let mut demoted = 0;
    for worker in pool.workers() {
        let key = Arc::as_ptr(&worker);
        let last = before.get(&key).copied().unwrap_or_default();
        let polls = worker.polls.load(SeqCst);
        let is_same_poll = polls == last.polls;
        if is_same_poll && polls % 2 == 0 {
            samples.insert(key, last);
            usage.push(Usage { worker, priority: pool.priority, used: Duration::ZERO });
            continue;
        }
        let cpu_time = worker.thread.cpu_time().unwrap_or(last.cpu_time + elapsed);
        let used = cpu_time.saturating_sub(last.cpu_time).min(elapsed);
        let in_this_poll = if is_same_poll { last.in_this_poll + elapsed } else { Duration::ZERO };
        samples.insert(key, Sample { polls, cpu_time, in_this_poll });
        let account = charge_and_demote(&worker, used);
        let priority = worker.running.lock().priority;
        let is_demoted = priority != pool.priority;
        usage.push(Usage { worker, priority, used });
        overruns += usize::from(is_demoted || in_this_poll >= OVERRUN);
        let Some(account) = account else { continue };
        account.stop_if_late();
        account.spend(elapsed);
        account.stop_if_restless(used);
        if is_same_poll {
            account.stop_if_client_has_left();
        }
        demoted += usize::from(is_demoted);
        // Long work can wait for a thread. What waits for this pool's must not.
        if is_demoted && demoted > pool.overruns_max && pool.priority == Priority::Interactive {
            account.stop(too_many_long_statements());
        }
    }
    pool.set_overruns(overruns);
    samples
}

/// Gives the account that the worker is running, if any.
fn charge_and_demote(worker: &Worker, used: Duration) -> Option<Arc<Account>> {
    // The lock keeps the thread from going on to another statement meanwhile.
    let mut running = worker.running.lock();
    let job = running.job.clone()?;
    job.charge(used);
    if job.ceiling() > running.priority {
        running.priority = job.ceiling();
        worker.thread.set_niceness(running.priority.niceness());
        metrics::counter!("whatif_demotions_total").increment(1);
    }
    Some(job.account.clone())
}

fn too_many_long_statements() -> Error {
    Error::new(Code::OVERLOADED, "too many statements on this node have run far longer than expected")
        .with_hint("Nothing was changed. pg_stat_activity shows them, and pg_cancel_backend stops one.")
}
