//! The least part of the time that each priority gets, whatever the higher ones want.
//!
//! By niceness alone, a few scans leave a capture a thirtieth of a core, and no thread can be made less nice again. So the watchdog
//! keeps an account for scans, and one for upkeep and bulk work together. Of each tick it is owed its share, for each of its threads that is
//! ready to run, and at most that share of what the node has used. While a priority is in arrears, the threads above it sleep for a tick at their next checkpoint,
//! except as many as there are cores which it could not use.
//!
//! Only the node's own time is shared out. A priority that has cores to spare, or whose threads are blocked, is owed nothing.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::pool::Worker;
use crate::watchdog::TICK;
use crate::{CORES, Priority};

/// The highest and the lowest priority of each account, and its share.
const SHARES: [(Priority, Priority, f64); 2] =
    [(Priority::Scan, Priority::Scan, 0.2), (Priority::Upkeep, Priority::Bulk, 0.25)];
/// What a priority has had beyond its share is set against so long a want. So a burst of scenarios is never paused.
const CREDIT_FOR: Duration = Duration::from_millis(250);
/// After a pause the threads run for so many ticks, since it is in vain where other processes take the cores.
const TICKS_BETWEEN_PAUSES: u32 = 2;

/// A thread in one tick.
pub(crate) struct Usage {
    pub worker: Arc<Worker>,
    pub priority: Priority,
    pub used: Duration,
}

#[derive(Default)]
pub(crate) struct Shares {
    /// In seconds of one core. Below zero it is a credit.
    arrears: [f64; 2],
    ticks_since_pause: u32,
}

impl Shares {
    /// Settles a tick, and says which threads are to pause in the next.
    pub fn settle(&mut self, threads: &[Usage], elapsed: Duration) {
        let used = |counts: &dyn Fn(Priority) -> bool| -> f64 {
            threads.iter().filter(|it| counts(it.priority)).map(|it| it.used.as_secs_f64()).sum()
        };
        let mut starved = None;
        for ((priority, lowest, share), arrears) in SHARES.into_iter().zip(&mut self.arrears) {
            let is_own = |it| (priority..=lowest).contains(&it);
            let (own, above) = (used(&is_own), used(&|it| it < priority));
            let busy = threads.iter().filter(|it| is_own(it.priority) && it.worker.is_busy());
            // Asking the system costs a little, and nothing is owed unless others have run.
            let ready = busy.filter(|it| above > 0.0 && it.worker.thread.is_ready_to_run()).take(*CORES).count();
            let owed = share * (own + above).min(ready as f64 * elapsed.as_secs_f64());
            let bound = share * CREDIT_FOR.as_secs_f64() * ready.max(1) as f64;
            *arrears = (*arrears + owed - own).clamp(-bound, bound);
            if *arrears > 0.0 && ready > 0 {
                starved = Some((priority, ready));
            }
        }
        let starved = starved.filter(|_| self.ticks_since_pause >= TICKS_BETWEEN_PAUSES);
        self.ticks_since_pause = if starved.is_some() { 0 } else { self.ticks_since_pause.saturating_add(1) };
        let mut spare_cores = starved.map_or(0, |(_, ready)| *CORES - ready);
        for Usage { worker, priority, used } in threads {
            let mut pauses = starved.is_some_and(|(starved, _)| *priority < starved);
            if pauses && spare_cores > 0 && !used.is_zero() {
                (spare_cores, pauses) = (spare_cores - 1, false);
            }
            worker.owes_pause.store(pauses, Relaxed);
            if pauses && let Some(job) = &worker.running.lock().job {
                job.call_aside(crate::pool::pause_if_owed);
            }
        }
    }
}

impl Worker {
    /// To be called on its own thread.
    pub(crate) fn pause_if_owed(&self) {
        if self.owes_pause.swap(false, Relaxed) {
            std::thread::sleep(TICK);
        }
    }
}
