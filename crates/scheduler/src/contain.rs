//! A bug in one statement fails that statement.
//!
//! A panic means that an invariant is broken. In a client's work it becomes `XX000`. It first marks the statement's account,
//! before anything unwinds, so no other job of the statement can take a channel that closed for the end of its rows.
//!
//! Where stored state is at stake the process must end, and other nodes take over. That is so in the code of the catalog
//! and the store, in a statement that is committing, and in the node's own background work.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, Location, catch_unwind};
use std::pin::pin;
use std::task::Poll;

use exact::{Error, Result};
use futures::FutureExt;

use crate::job::Job;
use crate::pool;

/// The folders whose code keeps what all statements rely on.
const VITAL: [&str; 3] = ["crates/cluster/", "crates/store/", "crates/scheduler/"];
/// Within those, what belongs to one statement.
const NOT_VITAL: &str = "crates/cluster/src/gather/";

thread_local! {
    static IS_EXPECTED: Cell<bool> = const { Cell::new(false) };
}

/// For a panic hook: fails the statement that this thread works for. False if the process must end instead.
pub fn contain_panic(location: Option<&Location>) -> bool {
    let file = location.map_or("", Location::file);
    // Unwinding to a checkpoint poisons what the statement's threads share, so this panic may only be an echo.
    let is_echo = governor::has_unwound();
    if !is_echo && VITAL.iter().any(|folder| file.starts_with(folder)) && !file.starts_with(NOT_VITAL) {
        return false;
    }
    match Job::current() {
        _ if IS_EXPECTED.get() => true,
        Some(job) if job.account.is_committing() => is_echo,
        Some(job) => {
            if !is_echo {
                job.account.note_panic();
            }
            true
        }
        None => pool::is_own_thread(),
    }
}

/// For a client's work outside any statement, such as reading its messages.
pub async fn fail_on_panic<T, E: From<Error>>(work: impl Future<Output = Result<T, E>>) -> Result<T, E> {
    AssertUnwindSafe(work).catch_unwind().await.unwrap_or_else(|_| Err(Error::crashed().into()))
}

/// Whether the caller is within [`contain_panics`].
pub(crate) fn is_containing() -> bool {
    IS_EXPECTED.get()
}

/// For a library that panics on bad input. Gives nothing if the work panics, and the statement goes on. Whatever the work
/// has touched must then be dropped.
pub async fn contain_panics<T>(work: impl Future<Output = T>) -> Option<T> {
    let mut work = pin!(work);
    poll_fn(|context| {
        let was_expected = IS_EXPECTED.replace(true);
        let polled = catch_unwind(AssertUnwindSafe(|| work.as_mut().poll(context)));
        IS_EXPECTED.set(was_expected);
        let Ok(polled) = polled else {
            // What was caught may have been a checkpoint's unwinding, which must go on.
            governor::checkpoint();
            return Poll::Ready(None);
        };
        polled.map(Some)
    })
    .await
}
