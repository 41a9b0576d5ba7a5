//! The threads of one priority.
//!
//! A task that is woken gets an idle thread, or else a new one. So a pool has about as many threads as it ever had polls
//! running at once, and the kernel shares the cores among them. Only when a pool is at its bound do tasks wait in line.
//!
//! Sharing a core is bad for *short* polls, though: each is preempted midway, and some then wait for dozens of others. So
//! the interactive pool runs only one short poll for each core, and the other tasks wait in order of arrival. A poll that
//! lasts past [`SHORT_POLL`] is no longer short, and the watchdog then lets the next task run beside it. So a task
//! waits for that long at most for each task ahead of it, or for a tick of the watchdog if that task has woken it.
//!
//! A thread that *overruns*, by being demoted or staying in one poll for long, does not count towards that bound but towards a second
//! one. A thread that has been demoted ends after its poll, since only root may make a thread less nice again.

use std::cell::{Cell, OnceCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use async_task::{Runnable, ScheduleInfo, Task, WithInfo};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::job::Job;
use crate::thread::OsThread;
use crate::{CORES, Priority, memory, watchdog};

/// Statements and plans are walked recursively.
const STACK_BYTES: usize = 16 << 20;
/// The longest that a task waits for one poll of another.
pub(crate) const SHORT_POLL: Duration = Duration::from_millis(2);

pub(crate) static POOLS: LazyLock<[Pool; 4]> = LazyLock::new(|| Priority::ALL.map(Pool::new));

thread_local! {
    static WORKER: OnceCell<Arc<Worker>> = const { OnceCell::new() };
    /// The priority at which the task that is being polled will be resumed.
    static RESUMES_AT: Cell<Priority> = const { Cell::new(Priority::Interactive) };
}

pub(crate) struct Pool {
    pub priority: Priority,
    threads_max: usize,
    short_polls_max: usize,
    /// How many more it may have for threads that overrun.
    pub overruns_max: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    ready: VecDeque<(Runnable, Handle)>,
    workers: Vec<Arc<Worker>>,
    /// The last is woken first, since its caches are warm.
    idle: Vec<Arc<Worker>>,
    /// Threads that have been asked for and are not yet among the workers.
    starting: usize,
    overruns: usize,
    /// The workers that are in a short poll or about to begin one, each with when it began.
    short: Vec<(Arc<Worker>, Instant)>,
    /// Whether the watchdog knows that tasks wait for short polls to end.
    is_watched: bool,
}

pub(crate) struct Worker {
    pub thread: OsThread,
    pool: Priority,
    /// Counts the beginnings and the ends of polls, so it is odd during one.
    pub polls: AtomicU64,
    pub running: Mutex<Running>,
    /// See `shares`.
    pub owes_pause: AtomicBool,
    /// Whether that is for being one too many of its priority, and the tick at which it last was not.
    pub is_surplus: AtomicBool,
    pub last_turn: AtomicU64,
    /// See `line`.
    pub is_suspended: AtomicBool,
    /// Whether others are suspended for its sake.
    pub has_core: AtomicBool,
    is_idle: AtomicBool,
}

pub(crate) struct Running {
    pub job: Option<Arc<Job>>,
    /// The thread's own, which is the pool's until it is demoted.
    pub priority: Priority,
}

/// Makes a task of the future, which is polled within the caller's Tokio runtime but never on its threads.
pub(crate) fn start<T: Send + 'static>(priority: Priority, work: impl Future<Output = T> + Send + 'static) -> Task<T> {
    let mut work = Box::pin(work);
    let next_pool = Arc::new(AtomicU8::new(priority as u8));
    let chosen_pool = next_pool.clone();
    let future = poll_fn(move |context| {
        RESUMES_AT.set(priority);
        let polled = work.as_mut().poll(context);
        next_pool.store(RESUMES_AT.get() as u8, Relaxed);
        polled
    });
    let runtime = Handle::current();
    let schedule = move |task, info: ScheduleInfo| {
        let pool = &POOLS[usize::from(chosen_pool.load(Relaxed))];
        if info.woken_while_running && pool.has_this_thread() {
            // The thread that has just polled it is about to look for work, so no other need be woken.
            pool.state.lock().ready.push_back((task, runtime.clone()));
        } else {
            pool.push(task, runtime.clone());
        }
    };
    let (runnable, task) = async_task::spawn(future, WithInfo(schedule));
    runnable.schedule();
    task
}

/// Says that the task that is being polled waits on behalf of a job that has been demoted.
pub(crate) fn resume_no_higher_than(priority: Priority) {
    RESUMES_AT.set(RESUMES_AT.get().max(priority));
}

/// The priority of the task that is being polled.
pub(crate) fn current_priority() -> Priority {
    RESUMES_AT.get()
}

/// Whether the caller is on a thread of one of the pools.
pub(crate) fn is_own_thread() -> bool {
    WORKER.with(|worker| worker.get().is_some())
}

/// Says whose work this thread does from now on.
pub(crate) fn show_to_watchdog(job: Option<Arc<Job>>) {
    WORKER.with(|worker| worker.get().map(|worker| std::mem::replace(&mut worker.running.lock().job, job)));
}

/// Leaves the core to a lower priority or to more urgent work, if this thread has been told to.
pub(crate) fn pause_if_owed() {
    WORKER.with(|worker| worker.get().inspect(|it| it.pause_if_owed()).map(|it| it.wait_while_suspended()));
}

impl Worker {
    /// Whether it polls a task, or has been woken for one.
    pub fn is_busy(&self) -> bool {
        !self.is_idle.load(Relaxed)
    }

    fn wake(&self) {
        self.is_idle.store(false, Release);
        self.thread.unpark();
    }
}

impl Pool {
    fn new(priority: Priority) -> Pool {
        let cores = *CORES;
        let (threads_max, overruns_max) = match priority {
            Priority::Interactive => (cores + 15, cores + 31),
            Priority::Scan | Priority::Upkeep | Priority::Bulk => (2 * cores + 6, cores + 15),
        };
        let short_polls_max = if priority == Priority::Interactive { cores } else { usize::MAX };
        Pool { priority, short_polls_max, threads_max, overruns_max, state: Mutex::default() }
    }

    fn has_this_thread(&self) -> bool {
        let is_ours =
            |worker: &Arc<Worker>| worker.pool == self.priority && worker.running.lock().priority == self.priority;
        WORKER.with(|worker| worker.get().is_some_and(is_ours))
    }

    fn push(&self, task: Runnable, runtime: Handle) {
        // A poll that starts or wakes a task is nearly always about to end, and its thread then takes that. The watchdog
        // sees to the other cases at its next tick, and to wake it now would cost each step of a statement two switches.
        let is_handed_on = self.has_this_thread();
        let mut state = self.state.lock();
        state.ready.push_back((task, runtime));
        if state.short.len() >= self.short_polls_max {
            if !is_handed_on && !std::mem::replace(&mut state.is_watched, true) {
                drop(state);
                watchdog::wake();
            }
        } else if let Some(worker) = state.idle.pop() {
            state.short.push((worker.clone(), Instant::now()));
            drop(state);
            worker.wake();
        } else if self.threads_wanted(&state) > 0 {
            drop(state);
            // A thread inherits the niceness of the one that starts it, so the watchdog starts them all.
            watchdog::wake();
        }
    }

    /// Lets tasks run beside the polls that are no longer short. Says whether any still waits.
    pub fn pass_long_polls(&self) -> bool {
        let now = Instant::now();
        let mut state = self.state.lock();
        state.short.retain(|(_, began)| now < *began + SHORT_POLL);
        let count = state.ready.len().min(self.short_polls_max.saturating_sub(state.short.len())).min(state.idle.len());
        let first = state.idle.len() - count;
        let woken = state.idle.split_off(first);
        state.short.extend(woken.iter().map(|worker| (worker.clone(), now)));
        state.is_watched = !state.ready.is_empty();
        let is_watched = state.is_watched;
        drop(state);
        woken.iter().for_each(|worker| worker.wake());
        is_watched
    }

    fn threads_wanted(&self, state: &State) -> usize {
        let room = (self.threads_max + state.overruns).saturating_sub(state.workers.len() + state.starting);
        let may_run = state.ready.len().min(self.short_polls_max.saturating_sub(state.short.len()));
        if state.idle.is_empty() { may_run.saturating_sub(state.starting).min(room) } else { 0 }
    }

    pub fn workers(&self) -> Vec<Arc<Worker>> {
        self.state.lock().workers.clone()
    }

    pub fn set_overruns(&self, overruns: usize) {
        self.state.lock().overruns = overruns.min(self.overruns_max);
    }

    pub fn has_ready_tasks(&self) -> bool {
        !self.state.lock().ready.is_empty()
    }

    /// Starts a thread for each task that waits, as far as the bounds allow.
    pub fn start_threads(&'static self) {
        let wanted = {
            let mut state = self.state.lock();
            let wanted = self.threads_wanted(&state);
            state.starting += wanted;
            wanted
        };
        for _ in 0..wanted {
            let name = format!("{:?}", self.priority).to_lowercase();
            if let Err(error) = std::thread::Builder::new().name(name).stack_size(STACK_BYTES).spawn(|| self.work()) {
                tracing::warn!(%error, "could not start a thread, so tasks wait for those that there are");
                self.state.lock().starting -= 1;
            }
        }
    }

    fn work(&self) {
        let worker = Arc::new(Worker {
            thread: OsThread::current(),
            pool: self.priority,
            polls: AtomicU64::new(0),
            running: Mutex::new(Running { job: None, priority: self.priority }),
            owes_pause: AtomicBool::new(false),
            is_surplus: AtomicBool::new(false),
            last_turn: AtomicU64::new(0),
            is_suspended: AtomicBool::new(false),
            has_core: AtomicBool::new(false),
            is_idle: AtomicBool::new(false),
        });
        worker.thread.set_niceness(self.priority.niceness());
        WORKER.with(|own| _ = own.set(worker.clone()));
        {
            let mut state = self.state.lock();
            state.starting -= 1;
            state.workers.push(worker.clone());
        }
        while let Some((task, runtime)) = self.next_task(&worker) {
            worker.polls.fetch_add(1, SeqCst);
            watchdog::wake_if_asleep();
            worker.pause_if_owed();
            let _runtime = runtime.enter();
            task.run();
            worker.leave_line();
            memory::tidy();
            worker.polls.fetch_add(1, SeqCst);
        }
    }

    /// Waits for a task. Gives none if the thread is to end.
    fn next_task(&self, worker: &Arc<Worker>) -> Option<(Runnable, Handle)> {
        let is_demoted = worker.running.lock().priority != self.priority;
        loop {
            let mut state = self.state.lock();
            state.short.retain(|(other, _)| !Arc::ptr_eq(other, worker));
            let is_surplus = state.ready.is_empty() && state.workers.len() > self.threads_max + state.overruns;
            if is_demoted || is_surplus {
                state.workers.retain(|other| !Arc::ptr_eq(other, worker));
                return None;
            }
            if state.short.len() < self.short_polls_max
                && let Some(task) = state.ready.pop_front()
            {
                state.short.push((worker.clone(), Instant::now()));
                return Some(task);
            }
            worker.is_idle.store(true, Relaxed);
            state.idle.push(worker.clone());
            let needs_watching = !state.ready.is_empty() && !std::mem::replace(&mut state.is_watched, true);
            drop(state);
            if needs_watching {
                watchdog::wake();
            }
            while worker.is_idle.load(Acquire) {
                std::thread::park();
            }
        }
    }
}
