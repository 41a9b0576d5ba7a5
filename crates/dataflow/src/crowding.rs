//! A query that would fit alone is delayed by others, and not refused.
//!
//! It cannot wait for memory in the midst of its work: statements that each hold a part and wait for more would wait for
//! ever. So it lets go of everything, and starts again. Those that have had to do so on one node take turns, so that they do not
//! crowd each other out once more.

use std::time::{Duration, Instant};

use exact::Result;
use futures::{StreamExt, TryStreamExt, stream};
use scheduler::Restartable;
use tokio::time::{sleep, timeout};

use crate::node::{Batches, Dataflow};

const PAUSE_FIRST: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(3);
/// The one whose turn it is may run for ever.
const TURN_WAIT_MAX: Duration = Duration::from_secs(20);
/// A client has some reply within a minute of being crowded out.
const PATIENCE: Duration = Duration::from_secs(40);

impl Dataflow {
    /// Starts a query, and again while it is [crowded out](exact::Error::is_crowded_out) before its first row. It must write nothing.
    pub async fn when_there_is_room<T, F>(&self, start: impl Fn() -> F) -> Result<(T, Batches)>
    where
        F: Future<Output = Result<(T, Batches)>>,
    {
        let mut crowded_since = None;
        let mut pause = PAUSE_FIRST;
        let mut turn = None;
        let restartable = Restartable::current();
        loop {
            let attempt = async {
                let (head, batches) = start().await?;
                Result::<_>::Ok((head, with_first_batch(batches).await?))
            };
            match restartable.attempt(attempt).await {
                Err(error)
                    if error.is_crowded_out()
                        && crowded_since.get_or_insert_with(Instant::now).elapsed() < PATIENCE => {}
                outcome => return outcome,
            }
            metrics::counter!("whatif_crowded_out_total").increment(1);
            if turn.is_none() {
                turn = timeout(TURN_WAIT_MAX, self.node.crowded_out.lock()).await.ok();
            }
            sleep(pause.mul_f64(rand::random())).await;
            pause = PAUSE_MAX.min(pause * 2);
        }
    }
}

/// The same rows, once the first are there. A last stage may do nothing until it is read.
pub(crate) async fn with_first_batch(batches: Batches) -> Result<Batches> {
    let mut batches = batches.fuse();
    let first = batches.try_next().await?;
    Ok(stream::iter(first.map(Ok)).chain(batches).boxed())
}
