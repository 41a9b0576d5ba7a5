//! Permits, by which only so many jobs run at once.
//!
//! Three rules keep one statement from holding up the rest.
//!
//! - **The more urgent go first,** if the queue has an order. A few may also *pass* the bound, since the jobs that they outrank leave them the cores.
//! - **Statements of one rank take turns.** A statement's first waiting job joins the present round, its second the next round, and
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

use crate::{Account, Rank};

/// How often in a quantum a queue with waiters looks for overdue permits.
const LOOKS_A_QUANTUM: u32 = 4;
const LOOK_EVERY_MAX: Duration = Duration::from_millis(100);
/// How many more jobs than its bound a queue may run for the sake of more urgent ones, and as many as its bound again for light ones. One that has
/// passed a quantum ago by the clock leaves its place to the next: starved, it could take minutes to become overdue.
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
    rank: fn(&Account) -> Rank,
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
        Queue::ranking(what, running_max, waiting_max, quantum, |_| Rank::default())
    }

    /// The same, with an order.
    pub fn ranking(
        what: &'static str,
        running_max: usize,
        waiting_max: usize,
        quantum: Duration,
        rank: fn(&Account) -> Rank,
    ) -> Queue {
        let state = Mutex::default();
        Queue(Arc::new(Shared { what, running_max, waiting_max, quantum, rank, state, lookout: Default::default() }))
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
        let own_overdue =
            |waiter: &Waiter| overdue.iter().filter(|holder| Arc::ptr_eq(&holder.account, &waiter.account)).count();
        let Shared { running_max, quantum, rank, .. } = *self.0;
        let ranks = Vec::from_iter(running.iter().map(|holder| rank(&holder.account)));
        let in_place = running.iter().filter(|holder| !holder.has_passed || holder.since.elapsed() < quantum).count();
        let may_run = |(place, waiter): (usize, &Waiter)| {
            let own = rank(&waiter.account);
            let ahead = ranks.iter().filter(|other| **other <= own).count();
            let in_place_max = running_max + PASSING_MAX + if own.class == 0 { running_max } else { 0 };
            (in_place < in_place_max && ahead + own_overdue(waiter) < running_max).then_some((own, place))
        };
        let is_full = ranks.iter().filter(|rank| **rank == Rank::default()).count() >= running_max;
        let (_, place) = state.waiters.iter().take_while(|_| !is_full).enumerate().filter_map(may_run).min()?;

        let has_passed = running.len() >= running_max;
        let waiter = state.waiters.remove(place);
        if !has_passed {
            state.round = state.round.max(waiter.round);
        }
        let permit = self.grant(&mut state, waiter.account.clone(), has_passed);
        Some((waiter, permit))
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
