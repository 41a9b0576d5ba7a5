//! The least part of the time that each priority gets, whatever the higher ones want.
//!
//! By niceness alone, a few scans leave a capture a thirtieth of a core, and no thread can be made less nice again. So the watchdog
//! keeps an account for scans, and one for upkeep and bulk work together. Of each tick it is owed its share, for each of its threads that is
//! ready to run, and at most that share of what the node has used. While a priority is in arrears, the threads above it sleep for a tick at their next checkpoint,
//! except as many as there are cores which it could not use.
//!
//! Niceness also gives a priority more for each further thread, and work that is slow overlaps with more of its kind. A dozen threads of upkeep
//! would leave the scans a third. So while anything above is ready to run, upkeep and bulk work each have one thread a core, and their others take turns.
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
/// The kernel favours a thread that has just woken, whatever its niceness. So turns must not be short.
const TICKS_A_TURN: u64 = 10;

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
    ticks: u64,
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
        self.ticks += 1;
        let surplus = [Priority::Upkeep, Priority::Bulk].map(|priority| self.surplus(threads, priority)).concat();
        for Usage { worker, priority, used } in threads {
            let mut pauses = starved.is_some_and(|(starved, _)| *priority < starved);
            if pauses && spare_cores > 0 && !used.is_zero() {
                (spare_cores, pauses) = (spare_cores - 1, false);
            }
            let is_surplus = surplus.iter().any(|it| Arc::ptr_eq(it, worker));
            worker.is_surplus.store(is_surplus, Relaxed);
            pauses |= is_surplus;
            worker.owes_pause.store(pauses, Relaxed);
            if pauses && let Some(job) = &worker.running.lock().job {
                job.call_aside(crate::pool::pause_if_owed);
            }
        }
    }

    /// The threads of a priority that are to leave the cores to its others in the next tick.
    fn surplus<'a>(&self, threads: &'a [Usage], priority: Priority) -> Vec<&'a Arc<Worker>> {
        let mut own = Vec::from_iter(
            threads.iter().filter(|it| it.priority == priority && it.worker.is_busy()).map(|it| &it.worker),
        );
        let is_wanted_above =
            |it: &Usage| it.priority < Priority::Upkeep && it.worker.is_busy() && it.worker.thread.is_ready_to_run();
        if own.len() <= *CORES || !threads.iter().any(is_wanted_above) {
            return Vec::new();
        }
        own.retain(|worker| worker.is_surplus.load(Relaxed) || worker.thread.is_ready_to_run());
        let is_small =
            |worker: &Worker| worker.running.lock().job.as_ref().is_some_and(|job| job.account.is_small_upkeep());
        let waits = |worker: &Worker| worker.is_surplus.load(Relaxed) && !self.ticks.is_multiple_of(TICKS_A_TURN);
        own.sort_by_cached_key(|worker| (!is_small(worker), waits(worker), worker.last_turn.load(Relaxed)));
        let surplus = own.split_off(own.len().min(*CORES));
        own.iter().for_each(|worker| worker.last_turn.store(self.ticks, Relaxed));
        surplus
    }
}

impl Worker {
    /// To be called on its own thread.
    pub(crate) fn pause_if_owed(&self) {
        while self.owes_pause.swap(false, Relaxed) {
            std::thread::sleep(TICK);
            // Or it would run until its next checkpoint in every tick.
            self.owes_pause.store(self.is_surplus.load(Relaxed), Relaxed);
        }
    }
}
