//! A panic stops the node, because it means that an invariant of ours is broken. But the Parquet reader also panics on
//! some damaged files, and those are only bad input.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::task::Poll;

use parquet::errors::{ParquetError, Result};

thread_local! {
    static CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// For a panic hook: whether the panic that this thread is in will become an error.
pub fn is_panic_contained() -> bool {
    CONTAINED.get()
}

/// Whatever `reading` has touched must be dropped after an error.
pub(crate) async fn contain<T>(reading: impl Future<Output = Result<T>>) -> Result<T> {
    let mut reading = pin!(reading);
    poll_fn(|context| {
        CONTAINED.set(true);
        let polled = catch_unwind(AssertUnwindSafe(|| reading.as_mut().poll(context)));
        CONTAINED.set(false);
        polled.unwrap_or_else(|_| Poll::Ready(Err(ParquetError::General("the file is damaged".into()))))
    })
    .await
}
