//! What a statement has used of this node, and what can stop it.

use std::collections::HashMap;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, LazyLock, OnceLock, Weak};
use std::time::{Duration, Instant};

use exact::{Code, Error, Result};
use governor::Meter;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::client::Waits;
use crate::job::Job;
use crate::restart::Restarts;
use crate::{Place, Priority};

/// The most that one stretch of time counts for in [`Account::within`].
const STEP_MAX: Duration = Duration::from_secs(1);

/// What a statement at rest may compute after its timeout or a cancel, so that an idle one is never taken for a busy one.
const OVERTIME_MAX: Duration = Duration::from_millis(200);

static ACCOUNTS: LazyLock<Mutex<HashMap<u64, Weak<Account>>>> = LazyLock::new(Mutex::default);

/// One statement on one node. All that it runs here shares the account, whichever node asked for it.
pub struct Account {
    id: u64,
    pub(crate) meter: Arc<Meter>,
    cpu_us: AtomicU64,
    /// How often it has claimed [`crate::OnTheSpot`].
    pub(crate) on_the_spot: AtomicU64,
    pub(crate) opened: Instant,
    /// In the `line`, with the time that it had used when it was given that.
    pub(crate) place: Mutex<Option<(Place, Duration)>>,
    /// Whether it has a place.
    pub(crate) is_metered: AtomicBool,
    pub(crate) metered_ns: AtomicU64,
    /// Held while it is stopped, so a statement that is committing never is, and one that was stopped never commits.
    phase: Mutex<Phase>,
    stop_reason: OnceLock<Error>,
    /// What is made of any reason to stop, once a part of the statement has taken effect.
    reword: OnceLock<fn(Error) -> Error>,
    pub(crate) stopped: CancellationToken,
    deadline: Mutex<Option<Instant>>,
    /// While it is between two fetches of its rows.
    rest: Mutex<Option<Rest>>,
    /// How much longer it may compute, while it is [`Account::within`] a bound.
    time_left: Mutex<Option<Duration>>,
    has_client_left: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
    pub(crate) client_waits: Mutex<Waits>,
    pub(crate) store_requests: Mutex<crate::store::Requests>,
    pub(crate) restarts: Restarts,
    is_written_off: AtomicBool,
    has_panicked: AtomicBool,
}

/// Its stages may go on computing the next rows, but no longer than a fetch could.
struct Rest {
    idle_by: Option<Instant>,
    is_cancelled: bool,
    overtime: Duration,
}

#[derive(Default)]
enum Phase {
    #[default]
    Stoppable,
    /// With the first reason to stop that has come meanwhile.
    Committing(Option<Error>),
}

impl Account {
    /// The account of the statement with this id. It is opened if nothing here works for that statement yet.
    pub fn of(id: u64) -> Arc<Account> {
        let mut accounts = ACCOUNTS.lock();
        if let Some(account) = accounts.get(&id).and_then(Weak::upgrade) {
            return account;
        }
        let account = Arc::new(Account {
            id,
            meter: Arc::default(),
            cpu_us: AtomicU64::new(0),
            on_the_spot: AtomicU64::new(0),
            opened: Instant::now(),
            place: Mutex::default(),
            is_metered: AtomicBool::new(false),
            metered_ns: AtomicU64::new(0),
            phase: Mutex::default(),
            stop_reason: OnceLock::new(),
            reword: OnceLock::new(),
            stopped: CancellationToken::new(),
            deadline: Mutex::default(),
            rest: Mutex::default(),
            time_left: Mutex::default(),
            has_client_left: OnceLock::new(),
            client_waits: Mutex::default(),
            store_requests: Mutex::default(),
            restarts: Restarts::default(),
            is_written_off: AtomicBool::new(false),
            has_panicked: AtomicBool::new(false),
        });
        accounts.insert(id, Arc::downgrade(&account));
        account
    }

    /// The account that the caller is working for, or else a new one.
    pub fn current() -> Arc<Account> {
        Job::current().map_or_else(|| Account::of(rand::random()), |job| job.account.clone())
    }

    /// Those of all statements that have work on this node.
    pub fn all() -> Vec<Arc<Account>> {
        ACCOUNTS.lock().values().filter_map(Weak::upgrade).collect()
    }

    /// The statement's id, which is the same on every node.
    pub fn id(&self) -> u64 {
        self.id
    }

    /// Does the work on this account, in the caller's task. It ends with the reason if the statement is stopped.
    pub fn govern<T, E, F>(self: &Arc<Self>, work: F) -> impl Future<Output = Result<T, E>> + use<T, E, F>
    where
        E: From<Error>,
        F: Future<Output = Result<T, E>>,
    {
        let account = self.clone();
        let work = Job::new(self.clone(), false).run(work);
        async move {
            tokio::select! {
                biased;
                outcome = work => outcome?,
                never = account.stop_at_deadline() => never,
            }
        }
    }

    /// Stops the statement this long from now. Of several timeouts, the one that ends first counts.
    pub fn set_timeout(&self, timeout: Duration) {
        let new = Instant::now() + timeout;
        let mut deadline = self.deadline.lock();
        *deadline = Some(deadline.map_or(new, |old| old.min(new)));
    }

    /// The client has all the rows that it asked for. The timeouts so far give way to `deadline`, and until
    /// [`Account::wake`] a cancel or the end of `timeout` stops it only if it still computes.
    pub fn rest(&self, deadline: Option<Instant>, timeout: Option<Duration>) {
        *self.deadline.lock() = deadline;
        let idle_by = timeout.map(|timeout| Instant::now() + timeout);
        *self.rest.lock() = Some(Rest { idle_by, is_cancelled: false, overtime: Duration::ZERO });
    }

    /// The client asks for more rows.
    pub fn wake(&self) {
        *self.rest.lock() = None;
    }

    /// Waits for work that other nodes may be doing. They cannot know that the statement rests, so here that counts as computing.
    pub async fn await_others<T>(&self, work: impl Future<Output = T>) -> T {
        let counting = async {
            loop {
                tokio::time::sleep(OVERTIME_MAX).await;
                self.stop_if_restless(OVERTIME_MAX);
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            never = counting => never,
        }
    }

    /// It has `used` this much of a processor since the watchdog last looked.
    pub(crate) fn stop_if_restless(&self, used: Duration) {
        let reason = self.rest.lock().as_mut().and_then(|rest| {
            if rest.is_cancelled || rest.idle_by.is_some_and(|by| Instant::now() >= by) {
                rest.overtime += used;
            }
            (rest.overtime > OVERTIME_MAX).then_some(if rest.is_cancelled {
                "user request"
            } else {
                "statement timeout"
            })
        });
        if let Some(reason) = reason {
            self.stop(canceled(reason));
        }
    }

    /// Stops the statement if this part of it takes longer than `bound`. Unlike a timeout, that is counted in steps, so a
    /// pause of the whole process does not use it up.
    pub async fn within<T>(&self, bound: Duration, part: impl Future<Output = T>) -> T {
        *self.time_left.lock() = Some(bound);
        // The watchdog counts while the part computes, and this while it waits.
        let waiting = async {
            for _ in 0..bound.as_millis().div_ceil(STEP_MAX.as_millis()) {
                tokio::time::sleep(STEP_MAX).await;
            }
            self.stop(canceled("statement timeout"));
            std::future::pending().await
        };
        let outcome = tokio::select! {
            biased;
            outcome = part => outcome,
            never = waiting => never,
        };
        *self.time_left.lock() = None;
        outcome
    }

    /// It is computing, and the watchdog last looked this long ago.
    pub(crate) fn spend(&self, elapsed: Duration) {
        let left = self.time_left.lock().as_mut().map(|left| {
            *left = left.saturating_sub(elapsed.min(STEP_MAX));
            *left
        });
        if left == Some(Duration::ZERO) {
            self.stop(canceled("statement timeout"));
        }
    }

    /// Gives a test for whether the client has gone. It is made while the statement is too busy to notice by itself.
    pub fn watch_client(&self, has_left: impl Fn() -> bool + Send + Sync + 'static) {
        self.has_client_left.get_or_init(|| Box::new(has_left));
    }

    /// Ends all the statement's work on this node with this error, unless it has begun to commit.
    pub fn stop(&self, reason: Error) {
        let mut phase = self.phase.lock();
        if let Phase::Committing(deferred) = &mut *phase {
            deferred.get_or_insert(reason);
            return;
        }
        self.stop_reason.get_or_init(|| self.reword.get().into_iter().fold(reason, |reason, reword| reword(reason)));
        drop(phase);
        self.meter.stop();
        self.stopped.cancel();
    }

    /// To be called before a write takes effect. An error means that a write takes none, so from here on nothing stops it.
    pub fn begin_commit(&self) -> Result<()> {
        self.stop_if_late();
        self.stop_if_panicked();
        let mut phase = self.phase.lock();
        self.stop_reason().cloned().map_or(Ok(()), Err)?;
        if let Phase::Stoppable = *phase {
            *phase = Phase::Committing(None);
        }
        Ok(())
    }

    /// The commit is over and the statement is not, so it can be stopped again. A stop that came meanwhile takes effect now.
    pub fn abandon_commit(&self) {
        let phase = std::mem::take(&mut *self.phase.lock());
        if let Phase::Committing(Some(reason)) = phase {
            self.stop(reason);
        }
    }

    /// A part of the statement has taken effect, so from now on the error of a stop has to say so.
    pub fn reword_stops(&self, reword: fn(Error) -> Error) {
        self.reword.get_or_init(|| reword);
    }

    /// What it has allocated on this node and is still held.
    pub fn bytes(&self) -> usize {
        if self.is_written_off.load(Relaxed) { 0 } else { self.meter.bytes() }
    }

    /// It has been stopped, and has let go of everything. Its meter misses the small blocks that were freed since.
    pub(crate) fn write_off(&self) {
        self.is_written_off.store(true, Relaxed);
    }

    /// Whether it waits long or often for its client. What it holds then counts against no other statement.
    pub fn is_held_up_by_client(&self) -> bool {
        self.client_waits.lock().are_long()
    }

    /// The processor time that it has used on this node, as sampled by the watchdog.
    pub fn cpu_time(&self) -> Duration {
        Duration::from_micros(self.cpu_us.load(Relaxed))
    }

    pub(crate) fn charge(&self, cpu_time: Duration) {
        self.cpu_us.fetch_add(cpu_time.as_micros() as u64, Relaxed);
    }

    /// The highest priority at which it may still start to compute.
    pub(crate) fn ceiling(&self) -> Priority {
        if self.is_long() { Priority::Bulk } else { Priority::after(self.cpu_time()) }
    }

    pub(crate) fn stop_reason(&self) -> Option<&Error> {
        self.stop_reason.get()
    }

    pub(crate) fn is_committing(&self) -> bool {
        matches!(*self.phase.lock(), Phase::Committing(_))
    }

    fn deadline(&self) -> Option<Instant> {
        *self.deadline.lock()
    }

    pub(crate) fn stop_if_late(&self) {
        if self.deadline().is_some_and(|deadline| Instant::now() >= deadline) {
            self.stop(canceled("statement timeout"));
        }
    }

    /// Called before the panic unwinds, when the thread may hold any lock. So the stop itself is left for later.
    pub(crate) fn note_panic(&self) {
        self.has_panicked.store(true, SeqCst);
    }

    /// Tells whether it has.
    pub(crate) fn stop_if_panicked(&self) -> bool {
        let has_panicked = self.has_panicked.load(SeqCst);
        if has_panicked {
            self.stop(Error::crashed());
        }
        has_panicked && self.stop_reason().is_some()
    }

    pub(crate) fn stop_if_client_has_left(&self) {
        if self.has_client_left.get().is_some_and(|has_left| has_left()) {
            self.stop(Error::new(Code::new(b"08006"), "connection to client lost"));
        }
    }

    /// The watchdog sees only statements that are computing. This is for one that is waiting.
    async fn stop_at_deadline<T>(&self) -> T {
        while let Some(deadline) = self.deadline() {
            tokio::time::sleep_until(deadline.into()).await;
            // A rest may have put it off.
            if self.deadline().is_some_and(|latest| latest <= deadline) {
                self.stop(canceled("statement timeout"));
                break;
            }
        }
        std::future::pending().await
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        let mut accounts = ACCOUNTS.lock();
        // The statement may have opened another just now.
        if accounts.get(&self.id).is_some_and(|account| account.strong_count() == 0) {
            accounts.remove(&self.id);
        }
    }
}

/// Stops the statement that a session is running, if there is one. Its clones aim at the same.
#[derive(Clone, Default)]
pub struct Canceller(Arc<Mutex<Weak<Account>>>);

impl Canceller {
    /// Makes this statement the one to stop.
    pub fn aim_at(&self, account: &Arc<Account>) {
        *self.0.lock() = Arc::downgrade(account);
    }

    /// The statement that it would stop.
    pub fn target(&self) -> Option<Arc<Account>> {
        self.0.lock().upgrade()
    }

    /// Stops it with `57014`, unless it is at rest and idle.
    pub fn cancel(&self) {
        let Some(account) = self.target() else { return };
        let is_resting = account.rest.lock().as_mut().map(|rest| rest.is_cancelled = true).is_some();
        if !is_resting {
            account.stop(canceled("user request"));
        }
    }
}

fn canceled(reason: &str) -> Error {
    Error::new(Code::CANCELED, format!("canceling statement due to {reason}"))
}
