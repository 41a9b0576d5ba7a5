//! A statement that can start again gives its memory up when the node is short, and need not fail for that.

use std::sync::Arc;
use std::time::{Duration, Instant};

use exact::{Error, Result};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Account;

/// The time that its jobs have to let go, before it can be asked again.
const LETTING_GO: Duration = Duration::from_millis(500);

/// One account's.
#[derive(Default)]
pub(crate) struct Restarts {
    /// Each [`Restartable`] has a clone.
    order: Arc<Notify>,
    ordered_at: Mutex<Option<Instant>>,
}

impl Restarts {
    /// Ends the attempts that are running. False if nothing here would make another.
    pub fn order(&self) -> bool {
        let is_restartable = Arc::strong_count(&self.order) > 1;
        if is_restartable {
            *self.ordered_at.lock() = Some(Instant::now());
            self.order.notify_waiters();
        }
        is_restartable
    }

    #[cfg(test)]
    pub fn was_ordered(&self) -> bool {
        self.ordered_at.lock().is_some()
    }

    pub fn is_letting_go(&self) -> bool {
        self.ordered_at.lock().is_some_and(|at| at.elapsed() < LETTING_GO)
    }
}

/// Held by whoever tries some of a statement's work again if that is [crowded out](Error::crowded_out).
pub struct Restartable(Arc<Notify>);

impl Restartable {
    /// For the [current](Account::current) statement.
    pub fn current() -> Restartable {
        Restartable(Account::current().restarts.order.clone())
    }

    /// The work's outcome, unless the node needs its memory first.
    pub async fn attempt<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            () = self.0.notified() => Err(Error::crowded_out()),
            outcome = work => outcome,
        }
    }
}
