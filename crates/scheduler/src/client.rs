//! A statement that waits for its client.
//!
//! A client may take any time, and nothing that statements share may wait with it. So a statement that is
//! [held up](Account::is_held_up_by_client) counts against no other, neither for a permit nor in a budget of memory. Only
//! the node's limit bounds what it holds, and near that limit all such statements count as one (see `memory`).

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use exact::{Error, Result};
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::Account;
use crate::job::Job;

/// A statement is held up while one wait lasts this long.
const LONG_WAIT: Duration = Duration::from_millis(100);
/// And for good once all its waits add up to this, or a client could hold on by a trickle.
const WAITS_MAX: Duration = Duration::from_secs(2);

/// How long a statement has waited for its client.
#[derive(Default)]
pub(crate) struct Waits {
    since: Option<Instant>,
    ended: Duration,
}

impl Waits {
    pub fn are_long(&self) -> bool {
        let present = self.since.map_or(Duration::ZERO, |since| since.elapsed());
        present >= LONG_WAIT || self.ended + present >= WAITS_MAX
    }
}

/// One wait, which lasts until this is dropped.
struct Wait(Arc<Account>);

impl Wait {
    fn begin(account: Arc<Account>) -> Wait {
        account.client_waits.lock().since = Some(Instant::now());
        Wait(account)
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        let mut waits = self.0.client_waits.lock();
        let since = waits.since.take();
        waits.ended += since.map_or(Duration::ZERO, |since| since.elapsed());
    }
}

/// Reads from or writes to the client of the statement that the caller works for, if there is one.
pub async fn await_client<F: Future>(io: F) -> F::Output {
    let mut io = pin!(io);
    let mut wait = None;
    poll_fn(|context| {
        let polled = io.as_mut().poll(context);
        if polled.is_pending() && wait.is_none() {
            wait = Job::current().map(|job| Wait::begin(job.account.clone()));
        }
        polled
    })
    .await
}

/// What a statement holds until its client asks for more. If the statement is stopped meanwhile, that is dropped at once.
pub struct Suspended<T> {
    held: Arc<Mutex<Option<T>>>,
    wait: Wait,
    _dropper: AbortOnDropHandle<()>,
}

impl<T: Send + 'static> Suspended<T> {
    /// To be called within a Tokio runtime.
    pub fn new(account: &Arc<Account>, held: T) -> Suspended<T> {
        let held = Arc::new(Mutex::new(Some(held)));
        let dropping = {
            let (account, held) = (account.clone(), held.clone());
            async move {
                account.stopped.cancelled().await;
                drop(held.lock().take());
                account.write_off();
            }
        };
        Suspended { held, wait: Wait::begin(account.clone()), _dropper: AbortOnDropHandle::new(tokio::spawn(dropping)) }
    }

    /// What was held, or the reason why the statement was stopped.
    pub fn resume(self) -> Result<T> {
        let held = self.held.lock().take();
        held.ok_or_else(|| self.stop_reason())
    }

    /// The same for a look at it, after which it stays suspended.
    pub fn read<R>(&self, read: impl FnOnce(&T) -> R) -> Result<R> {
        self.held.lock().as_ref().map(read).ok_or_else(|| self.stop_reason())
    }

    fn stop_reason(&self) -> Error {
        self.wait.0.stop_reason().expect("only a stop takes it").clone()
    }
}
