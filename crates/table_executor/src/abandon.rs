//! Stopping a join that nobody waits for.
//!
//! Dropping a stream stops it only between polls, and a join can go on for hours inside one. While it makes rows, it is
//! made to pause after each batch. While it makes none, it is busy with its condition, which then looks at a flag.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use datafusion::execution::TaskContext;
use exact::{Code, Error, Result};
use futures::StreamExt;

use crate::Batches;
use crate::step::Step;

tokio::task_local! {
    static ABANDONED: Arc<AtomicBool>;
}

/// Plans that `work` polls fail soon after the flag is raised.
pub fn until_abandoned<T>(abandoned: Arc<AtomicBool>, work: impl Future<Output = T>) -> impl Future<Output = T> {
    ABANDONED.scope(abandoned, work)
}

pub(crate) fn check() -> Result<()> {
    match ABANDONED.try_with(|abandoned| abandoned.load(Ordering::Relaxed)) {
        Ok(true) => Err(Error::new(Code::CANCELED, "nobody waits for this result")),
        _ => Ok(()),
    }
}

/// Gives the thread back after each batch.
#[derive(Debug)]
pub(crate) struct Pause;

impl Step for Pause {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, _: Arc<TaskContext>) -> Result<Batches> {
        let pause = |rows| async {
            tokio::task::yield_now().await;
            rows
        };
        Ok(inputs.remove(0).then(pause).boxed())
    }
}
