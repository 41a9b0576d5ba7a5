//! Permits, by which only so many jobs run at once.
//!
//! Two rules keep one statement from holding up the rest.
//!
//! - **Statements take turns.** A statement's first waiting job joins the present round, its second the next round, and
//!   so on. So a newcomer waits for one job of each other statement, and not for all their shards.
//! - **A permit that has been used for a whole quantum is overdue.** It still counts against its own statement, but no
//!   longer against others, whose jobs then share the cores with it. Jobs of the usual length never get that far, so they
//!   run one after another, in little memory. A permit is also overdue while its statement is held up by its client,
//!   and once it has mostly been spent waiting for an outside store. The latter goes for only as many as may run, since
//!   they all go on together when the store answers.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use exact::{Code, Error, Result};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::Account;

/// How often in a quantum a queue with waiters looks for overdue permits.
const LOOKS_A_QUANTUM: u32 = 4;
const LOOK_EVERY_MAX: Duration = Duration::from_millis(100);
/// How many more jobs than its bound a queue may run for newcomers' sake. One that has outlasted its head start, and a quantum
/// by the clock, leaves its place to the next: starved, it could take minutes to become overdue.
const PASSING_MAX: usize = 2;
/// A permit has mostly been spent waiting for a store after this long, if that is so many times what its statement has computed.
const STORE_WAIT_MIN: Duration = Duration::from_secs(1);
const STORE_WAIT_IN_CPU_TIMES: u32 = 4;

/// Lets some jobs in, keeps some waiting, and turns the rest away.
#[derive(Clone)]
pub struct Queue(Arc<Shared>);

struct Shared {
    what: &'static str,
    running_max: usize,
    waiting_max: usize,
    quantum: Duration,
    state: Mutex<State>,
    /// Held by the one waiter that looks for overdue permits on behalf of all.
    lookout: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    holders: Vec<Holder>,
    /// By round, and within a round by arrival.
    waiters: Vec<Waiter>,
    round: u64,
    permits_given: u64,
    newcomers_pass: bool,
}

struct Holder {
    number: u64,
    lease: Weak<Lease>,
    account: Arc<Account>,
    since: Instant,
    cpu_time_before: Duration,
    store_wait_before: Duration,
    has_passed: bool,
}

struct Waiter {
    account: Arc<Account>,
    round: u64,
    /// Whether a permit that its statement has already will do.
    shares: bool,
    permit: oneshot::Sender<Permit>,
}

/// The right to run. Dropping its last clone lets the next job in.
#[derive(Clone)]
pub struct Permit {
    _lease: Arc<Lease>,
}

struct Lease {
    queue: Queue,
    number: u64,
}

impl Queue {
    /// `what` is the waiters' name in the error for too many.
    pub fn new(what: &'static str, running_max: usize, waiting_max: usize, quantum: Duration) -> Queue {
        let state = Mutex::default();
        Queue(Arc::new(Shared { what, running_max, waiting_max, quantum, state, lookout: Default::default() }))
    }

    /// From now on, statements that have their [head start](crate::HEAD_START) may together run one job without waiting their turn.
    pub fn let_newcomers_pass(&self) {
        self.0.state.lock().newcomers_pass = true;
    }

    /// Waits for the [current](Account::current) statement's turn.
    pub async fn permit(&self) -> Result<Permit> {
        self.wait(false).await
    }

    /// The same, but all of a statement's jobs share one permit. So they may wait for each other while they hold it.
    pub async fn statement_permit(&self) -> Result<Permit> {
        self.wait(true).await
    }

    /// Whether any job has a permit.
    pub fn is_in_use(&self) -> bool {
        !self.0.state.lock().holders.is_empty()
    }

    async fn wait(&self, shares: bool) -> Result<Permit> {
        let account = Account::current();
        if !shares && let Some(permit) = self.at_once(&account) {
            return Ok(permit);
        }
        let permit = self.join(account, shares)?;
        self.admit();
        tokio::select! {
            biased;
            permit = permit => permit.map_err(Error::internal),
            never = self.look_out() => never,
        }
    }

    /// A permit, if one is free and nobody waits.
    fn at_once(&self, account: &Arc<Account>) -> Option<Permit> {
        let mut state = self.0.state.lock();
        (state.waiters.is_empty() && state.holders.len() < self.0.running_max)
            .then(|| self.grant(&mut state, account.clone(), false))
    }

    fn join(&self, account: Arc<Account>, shares: bool) -> Result<oneshot::Receiver<Permit>> {
        let mut state = self.0.state.lock();
        state.waiters.retain(|waiter| !waiter.permit.is_closed());
        if state.waiters.len() >= self.0.waiting_max {
            return Err(Error::new(Code::OVERLOADED, format!("too many {} are waiting on this node", self.0.what))
                .with_hint("Nothing was changed. Try again shortly."));
        }
        let own_last = state.waiters.iter().rfind(|waiter| Arc::ptr_eq(&waiter.account, &account));
        let round = own_last.map_or(state.round, |waiter| waiter.round) + 1;
        let place = state.waiters.partition_point(|waiter| waiter.round <= round);
        let (sender, receiver) = oneshot::channel();
        state.waiters.insert(place, Waiter { account, round, shares, permit: sender });
        Ok(receiver)
    }

    async fn look_out<T>(&self) -> T {
        let _lookout = self.0.lookout.lock().await;
        loop {
            tokio::time::sleep(LOOK_EVERY_MAX.min(self.0.quantum / LOOKS_A_QUANTUM)).await;
            self.admit();
        }
    }

    /// Gives a permit to each waiter that may run now.
    fn admit(&self) {
        while let Some((waiter, permit)) = self.next_to_run() {
            // If the waiter has just left, the permit is dropped, and so goes to the next.
            waiter.permit.send(permit).ok();
        }
    }

    fn next_to_run(&self) -> Option<(Waiter, Permit)> {
        let mut state = self.0.state.lock();
        state.waiters.retain(|waiter| !waiter.permit.is_closed());
        state.waiters.first()?;
        if let Some((place, lease)) = state.next_to_share() {
            return Some((state.waiters.remove(place), Permit { _lease: lease }));
        }
        let (mut overdue, mut running): (Vec<_>, Vec<_>) =
            state.holders.iter().partition(|holder| holder.is_overdue(self.0.quantum));
        overdue.extend(running.extract_if(.., |holder| holder.has_waited_for_a_store()).take(self.0.running_max));
        let free = self.0.running_max.saturating_sub(running.len());
        let own_overdue =
            |waiter: &Waiter| overdue.iter().filter(|holder| Arc::ptr_eq(&holder.account, &waiter.account)).count();
        let in_turn = (free > 0).then(|| state.waiters.iter().position(|waiter| own_overdue(waiter) < free)).flatten();
        let place = in_turn.or_else(|| state.next_to_pass().filter(|_| self.has_room_to_pass(&running)))?;

        let waiter = state.waiters.remove(place);
        if in_turn.is_some() {
            state.round = state.round.max(waiter.round);
        }
        let permit = self.grant(&mut state, waiter.account.clone(), in_turn.is_none());
        Some((waiter, permit))
    }

    fn has_room_to_pass(&self, running: &[&Holder]) -> bool {
        let in_place = running.iter().filter(|holder| !holder.has_passed || holder.since.elapsed() < self.0.quantum);
        in_place.count() < self.0.running_max + PASSING_MAX && !running.iter().any(|it| it.account.has_head_start())
    }

    fn grant(&self, state: &mut State, account: Arc<Account>, has_passed: bool) -> Permit {
        state.permits_given += 1;
        let number = state.permits_given;
        let lease = Arc::new(Lease { queue: self.clone(), number });
        let store_wait_before = account.store_requests.lock().waited();
        state.holders.push(Holder {
            number,
            lease: Arc::downgrade(&lease),
            since: Instant::now(),
            cpu_time_before: account.cpu_time(),
            store_wait_before,
            has_passed,
            account,
        });
        Permit { _lease: lease }
    }
}

impl State {
    fn next_to_pass(&self) -> Option<usize> {
        self.waiters.iter().position(|waiter| self.newcomers_pass && waiter.account.has_head_start())
    }

    /// The place of a waiter that can share a permit of its statement's, and that permit's lease.
    fn next_to_share(&self) -> Option<(usize, Arc<Lease>)> {
        self.waiters.iter().enumerate().filter(|(_, waiter)| waiter.shares).find_map(|(place, waiter)| {
            let mut own = self.holders.iter().filter(|holder| Arc::ptr_eq(&holder.account, &waiter.account));
            Some((place, own.find_map(|holder| holder.lease.upgrade())?))
        })
    }
}

impl Holder {
    /// The clock alone would blame a job that is starved, and processor time alone one whose statement has many cores.
    fn is_overdue(&self, quantum: Duration) -> bool {
        (self.computed() >= quantum && self.since.elapsed() >= quantum) || self.account.is_held_up_by_client()
    }

    fn has_waited_for_a_store(&self) -> bool {
        let waited = self.account.store_requests.lock().waited().saturating_sub(self.store_wait_before);
        waited >= STORE_WAIT_MIN.max(self.computed() * STORE_WAIT_IN_CPU_TIMES)
    }

    fn computed(&self) -> Duration {
        self.account.cpu_time() - self.cpu_time_before
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.queue.0.state.lock().holders.retain(|holder| holder.number != self.number);
        self.queue.admit();
    }
}
