//! A job is a future that works on a statement's account, and can be abandoned by itself.

use std::cell::RefCell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll};
use std::time::Duration;

use exact::{Code, Error, Result};
use futures::FutureExt;
use governor::{Scope, Stopped};

use crate::contain::{contain_panics, fail_on_panic, is_containing};
use crate::{Account, Priority, line, pool};

thread_local! {
    static CURRENT: RefCell<Option<Arc<Job>>> = const { RefCell::new(None) };
}

pub(crate) struct Job {
    pub account: Arc<Account>,
    is_bulk: bool,
    scope: Scope,
    cpu_us: AtomicU64,
    is_abandoned: AtomicBool,
}

impl Job {
    pub fn new(account: Arc<Account>, is_bulk: bool) -> Arc<Job> {
        let scope = Scope::new(account.meter.clone());
        Arc::new(Job { scope, account, is_bulk, cpu_us: AtomicU64::new(0), is_abandoned: AtomicBool::new(false) })
    }

    pub fn must_stop(&self) -> bool {
        self.is_abandoned.load(Relaxed) || self.account.stop_reason().is_some()
    }

    pub fn current() -> Option<Arc<Job>> {
        CURRENT.with_borrow(Clone::clone)
    }

    /// See [`Scope::call_aside`].
    pub fn call_aside(&self, listener: fn()) {
        self.scope.call_aside(listener);
    }

    pub fn charge(&self, cpu_time: Duration) {
        self.cpu_us.fetch_add(cpu_time.as_micros() as u64, Relaxed);
        self.account.charge(cpu_time);
    }

    /// The highest priority that it may still have. That goes by its own time and not its statement's, so a job that only
    /// coordinates others stays prompt. It holds locks and keeps timers on which other statements depend.
    pub fn ceiling(&self) -> Priority {
        let own = Priority::after(Duration::from_micros(self.cpu_us.load(Relaxed)));
        match self.is_bulk {
            true if self.account.is_upkeep() => own.max(Priority::Upkeep),
            true => Priority::Bulk,
            false => own,
        }
    }

    /// The work's output, or the reason why it was stopped.
    pub fn run<F: Future>(self: Arc<Self>, work: F) -> impl Future<Output = Result<F::Output>> {
        // Boxed at once, since a future that is passed into an `async` block takes its room there twice.
        let mut work = Box::pin(work);
        async move {
            let mut stopped = pin!(self.account.stopped.cancelled());
            self.account.stop_if_late();
            poll_fn(|context| match self.enter(|| work.as_mut().poll(context)) {
                Ok(Poll::Ready(output)) => Poll::Ready(Ok(output)),
                Err(error) => Poll::Ready(Err(error)),
                Ok(Poll::Pending) if stopped.as_mut().poll(context).is_pending() => {
                    pool::resume_no_higher_than(self.ceiling());
                    Poll::Pending
                }
                Ok(Poll::Pending) => Poll::Ready(Err(self.stop_reason())),
            })
            .await
        }
    }

    /// Whatever the work gives after a panic in any of the statement's jobs counts for nothing.
    fn enter<T>(self: &Arc<Self>, work: impl FnOnce() -> T) -> Result<T> {
        let _outer = Outer(make_current(Some(self.clone())));
        let outcome = catch_unwind(AssertUnwindSafe(|| self.scope.run(work)));
        match outcome {
            _ if self.account.stop_if_panicked() => Err(self.stop_reason()),
            Ok(Ok(output)) => Ok(output),
            Ok(Err(Stopped)) => Err(self.stop_reason()),
            Err(_) => Err(Error::crashed()),
        }
    }

    fn stop_reason(&self) -> Error {
        let abandoned = || Error::new(Code::CANCELED, "nobody waits for this result");
        self.account.stop_reason().cloned().unwrap_or_else(abandoned)
    }
}

/// Returns the job that was current before.
fn make_current(job: Option<Arc<Job>>) -> Option<Arc<Job>> {
    CURRENT.with_borrow(|before| line::meter(before.as_deref(), job.as_deref()));
    pool::show_to_watchdog(job.clone());
    CURRENT.replace(job)
}

/// The job to go back to when this is dropped.
struct Outer(Option<Arc<Job>>);

impl Drop for Outer {
    fn drop(&mut self) {
        make_current(self.0.take());
    }
}

/// A running job. Dropping it stops the job at its next checkpoint, and a panic in the job is an error here.
pub struct Spawned<T> {
    task: async_task::Task<Result<T>>,
    job: Arc<Job>,
}

/// Starts a job that computes, on the [current](Account::current) account, and at a lower priority if the statement has
/// outlasted this one. The caller has a permit, or bounds its jobs in some other way.
pub fn spawn<T: Send + 'static>(
    priority: Priority,
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Spawned<T> {
    let account = Account::current();
    let priority = priority.max(account.ceiling());
    account.spawn(priority, work)
}

/// The right to do a short computation on the caller's thread, which spares handing it over and back.
pub struct OnTheSpot(Arc<Job>);

impl OnTheSpot {
    /// Only an interactive statement has it, and only for its first few, so that one with many still gets all the cores.
    pub fn claim() -> Option<OnTheSpot> {
        const EACH_STATEMENT_MAX: u64 = 8;
        let account = Job::current()?.account.clone();
        let is_prompt =
            pool::is_own_thread() && pool::current_priority().max(account.ceiling()) == Priority::Interactive;
        (is_prompt && account.on_the_spot.fetch_add(1, Relaxed) < EACH_STATEMENT_MAX)
            .then(|| OnTheSpot(Job::new(account, false)))
    }

    /// It is a job of its own. So if it turns out long, it is demoted and stopped like any other, and its caller is not charged.
    pub fn compute<T>(self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.0.account.stop_if_late();
        self.0.enter(work).flatten()
    }
}

impl Account {
    /// Starts a job on this account, at no lower priority than this. To be called within a Tokio runtime, whose timers and sockets the job will use.
    pub fn spawn<T: Send + 'static>(
        self: Arc<Self>,
        priority: Priority,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Spawned<T> {
        let job = Job::new(self, priority >= Priority::Upkeep);
        let priority = priority.min(Priority::Scan).max(job.ceiling());
        // The work's destructors run outside the job, and can panic too.
        let outcome = fail_on_panic(job.clone().run(work).map(Result::flatten));
        Spawned { task: pool::start(priority, outcome), job }
    }
}

/// Starts a task that is no statement itself but [governs](Account::govern) them, such as a client's connection. A panic ends it.
pub fn spawn_detached(work: impl Future<Output = ()> + Send + 'static) {
    pool::start(Priority::Interactive, AssertUnwindSafe(work).catch_unwind()).detach();
}

/// For a future that a library is about to give to Tokio. It becomes a job like the caller's instead, and Tokio only waits
/// for it. Outside any job it is left as it is.
pub fn adopt<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = Result<T>> + Send + 'static {
    let Some(job) = Job::current() else { return work.map(Ok).left_future() };
    let is_contained = is_containing();
    let work = async move {
        if is_contained { contain_panics(work).await.ok_or_else(Error::crashed) } else { Ok(work.await) }
    };
    spawn(if job.is_bulk { Priority::Bulk } else { pool::current_priority() }, work).right_future()
}

impl<T> Future for Spawned<T> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<T>> {
        self.task.poll_unpin(context)
    }
}

impl<T> Drop for Spawned<T> {
    fn drop(&mut self) {
        self.job.is_abandoned.store(true, Relaxed);
        self.job.scope.abandon();
    }
}
