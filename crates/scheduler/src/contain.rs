//! A panic stops the node, because it means that an invariant of ours is broken. But some libraries also panic on bad input.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::task::Poll;

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// For a panic hook: whether the panic that this thread is in will become a statement's error.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get() || governor::has_unwound()
}

/// Whether the caller is within [`contain_panics`].
pub(crate) fn is_containing() -> bool {
    IS_CONTAINED.get()
}

/// Gives nothing if the work panics. Whatever it has touched must then be dropped.
pub async fn contain_panics<T>(work: impl Future<Output = T>) -> Option<T> {
    let mut work = pin!(work);
    poll_fn(|context| {
        let was_contained = IS_CONTAINED.replace(true);
        let polled = catch_unwind(AssertUnwindSafe(|| work.as_mut().poll(context)));
        IS_CONTAINED.set(was_contained);
        let Ok(polled) = polled else {
            // What was caught may have been a checkpoint's unwinding, which must go on.
            governor::checkpoint();
            return Poll::Ready(None);
        };
        polled.map(Some)
    })
    .await
}
