//! The node's one line: booked work has the cores in the order in which it is due.
//!
//! The gate gives each statement a [`Place`], the same on every node. A [`Queue`](crate::Queue) hands out permits by it, and lets a few
//! jobs pass. The watchdog then leaves the cores to the threads that rank first, and *suspends* the others at their next checkpoint.
//!
//! Only a thread that is ready to run keeps a core. So one that waits for a disk, or for a lock of a suspended thread, holds up nothing.
//! A price is a guess, so a statement that outlasts its own falls back, by twice the excess.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::job::Job;
use crate::pool::Worker;
use crate::shares::Usage;
use crate::thread::own_cpu_time;
use crate::{Account, CORES, Priority};

/// Light work passes scans until it has had so much of each core.
const LIGHT_FOR: Duration = Duration::from_millis(50);
/// Bulk work is upkeep until it has had so much time, and passes other upkeep for the first part of that.
const UPKEEP_FOR: Duration = Duration::from_secs(3);
const SMALL_UPKEEP_FOR: Duration = Duration::from_millis(300);

/// The first is to go on first.
static SUSPENDED: Mutex<VecDeque<Arc<Worker>>> = Mutex::new(VecDeque::new());

thread_local! {
    /// This thread's processor time when it last took up a job that is metered.
    static METERED_SINCE: Cell<Option<Duration>> = const { Cell::new(None) };
}

/// Where a statement stands in the line.
#[derive(Clone, Copy)]
pub struct Place {
    pub due: Instant,
    /// How long it is expected to take, on all the cores.
    pub price: Duration,
    /// Whether it passes all scans.
    pub is_light: bool,
    /// Whether it stands aside, and runs as bulk work.
    pub is_long: bool,
}

/// The lesser goes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub(crate) class: u8,
    due: Option<Instant>,
}

impl Account {
    /// Gives the statement its place on this node, and meters its work from now on.
    pub fn line_up(&self, place: Place) {
        *self.place.lock() = Some((place, self.cpu_time()));
        self.is_metered.store(true, Relaxed);
    }

    /// How long its work since the last call would have taken on all the cores.
    pub fn take_cost(&self) -> Duration {
        meter(Job::current().as_deref(), Job::current().as_deref());
        Duration::from_nanos(self.metered_ns.swap(0, Relaxed)) / *CORES as u32
    }

    /// Work without a place is a part of a write, and is due as it comes.
    pub fn rank_among_scans(&self) -> Rank {
        let unbooked = Place { due: self.opened, price: Duration::ZERO, is_light: false, is_long: false };
        let (place, used_before) = self.place.lock().unwrap_or((unbooked, Duration::ZERO));
        let used = self.cpu_time().saturating_sub(used_before) / *CORES as u32;
        let class = match place {
            _ if self.ceiling() == Priority::Bulk => 2,
            Place { is_light: true, .. } if used < LIGHT_FOR => 0,
            _ => 1,
        };
        // Long statements take turns.
        Rank { class, due: (class < 2).then(|| place.due + used.saturating_sub(place.price) * 2) }
    }

    /// Small writes, then refreshes and the like, and then captures and loads. Only the time that they take tells them apart.
    pub fn rank_in_bulk(&self) -> Rank {
        Rank { class: if self.is_upkeep() { 1 + u8::from(!self.is_small_upkeep()) } else { 3 }, due: None }
    }

    pub(crate) fn is_small_upkeep(&self) -> bool {
        self.cpu_time() < SMALL_UPKEEP_FOR
    }

    pub(crate) fn is_upkeep(&self) -> bool {
        self.cpu_time() < UPKEEP_FOR && !self.is_long()
    }

    pub(crate) fn is_long(&self) -> bool {
        self.is_metered.load(Relaxed) && self.place.lock().is_some_and(|(place, _)| place.is_long)
    }
}

/// This thread goes from one job to another. The watchdog's samples would miss most of a light one.
pub(crate) fn meter(from: Option<&Job>, to: Option<&Job>) {
    let is_next_metered = to.is_some_and(|job| job.account.is_metered.load(Relaxed));
    let since = METERED_SINCE.take();
    if since.is_some() || is_next_metered {
        let now = own_cpu_time();
        if let Some((job, since)) = from.zip(since) {
            job.account.metered_ns.fetch_add(now.saturating_sub(since).as_nanos() as u64, Relaxed);
        }
        METERED_SINCE.set(is_next_metered.then_some(now));
    }
}

/// Says which threads have the cores in the next tick.
pub(crate) fn settle(threads: &[Usage]) {
    let ranked = |Usage { worker, priority, .. }: &Usage| {
        let job = worker.running.lock().job.clone()?;
        let is_in_line = *priority == Priority::Scan && job.account.is_metered.load(Relaxed) && !job.must_stop();
        is_in_line.then(|| ((job.account.rank_among_scans(), job.account.id()), job, worker.clone()))
    };
    let mut line = Vec::from_iter(threads.iter().filter_map(ranked));
    if line.len() > *CORES {
        line.retain(|(_, _, worker)| worker.is_suspended.load(SeqCst) || worker.thread.is_ready_to_run());
    }
    line.sort_by_key(|(rank, ..)| *rank);
    // A statement's own threads may wait for each other, so they go on or stand still together.
    let last_to_run = line.get(*CORES - 1).map(|((_, statement), ..)| *statement);
    let runs = line.iter().rposition(|((_, statement), ..)| Some(*statement) == last_to_run);
    let (running, behind) = line.split_at(runs.map_or(line.len(), |last| last + 1));

    let mut suspended = SUSPENDED.lock();
    let before = std::mem::replace(&mut *suspended, behind.iter().map(|(_, _, worker)| worker.clone()).collect());
    before.iter().filter(|it| !suspended.iter().any(|still| Arc::ptr_eq(it, still))).for_each(|it| it.resume());
    running.iter().for_each(|(_, _, worker)| worker.has_core.store(!behind.is_empty(), SeqCst));
    for (_, job, worker) in behind {
        worker.has_core.store(false, SeqCst);
        worker.is_suspended.store(true, SeqCst);
        job.call_aside(crate::pool::pause_if_owed);
    }
}

impl Worker {
    fn resume(&self) {
        self.is_suspended.store(false, SeqCst);
        self.thread.unpark();
    }

    /// To be called on its own thread.
    pub(crate) fn wait_while_suspended(&self) {
        while self.is_suspended.load(SeqCst) {
            std::thread::park();
        }
    }

    /// Its poll has ended, so the next in line need not wait for a tick.
    pub(crate) fn leave_line(self: &Arc<Self>) {
        if self.is_suspended.swap(false, SeqCst) {
            SUSPENDED.lock().retain(|other| !Arc::ptr_eq(other, self));
        }
        if self.has_core.swap(false, SeqCst)
            && let Some(next) = SUSPENDED.lock().pop_front()
        {
            next.has_core.store(true, SeqCst);
            next.resume();
        }
    }
}
