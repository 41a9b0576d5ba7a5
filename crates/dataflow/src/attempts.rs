//! Ends a node's senders when their attempt at an exchange is over.
//!
//! datafusion-distributed keeps a task's plan in a cache, and the plan keeps the senders running, so nobody drops them. A
//! receiver's life is that of the coordinator's call to it. So each node's senders go by the receiver beside them.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use exact::{Code, Error, Result};
use parking_lot::Mutex;
use tokio::sync::watch;

/// A sender gives up if no receiver has come after so long. An outcome is kept as long, for a sender that comes late.
const PATIENCE: Duration = Duration::from_secs(30);

/// This node's part in each attempt, by the attempt's id.
#[derive(Default)]
pub(crate) struct Attempts(Mutex<HashMap<u64, Part>>);

struct Part {
    receiver: watch::Sender<Receiver>,
    since: Instant,
}

#[derive(Clone)]
enum Receiver {
    Expected,
    /// It is running, or has succeeded. In that case every sender has made its last row.
    Present,
    Failed(Error),
}

impl Attempts {
    fn receiver_of(&self, attempt: u64) -> watch::Sender<Receiver> {
        let mut parts = self.0.lock();
        let is_in_use = |part: &Part| part.receiver.sender_count() > 1 || part.receiver.receiver_count() > 0;
        parts.retain(|_, part| is_in_use(part) || part.since.elapsed() < PATIENCE);
        let new = || Part { receiver: watch::Sender::new(Receiver::Expected), since: Instant::now() };
        parts.entry(attempt).or_insert_with(new).receiver.clone()
    }

    /// Runs this node's receiver. If that fails or is dropped, so do the senders.
    pub async fn receive<T>(&self, attempt: u64, receiving: impl Future<Output = Result<T>>) -> Result<T> {
        let mut ending = Ending { receiver: self.receiver_of(attempt), state: Receiver::Failed(given_up()) };
        ending.receiver.send_replace(Receiver::Present);
        let outcome = receiving.await;
        ending.state = outcome.as_ref().map_or_else(|error| Receiver::Failed(error.clone()), |_| Receiver::Present);
        outcome
    }

    /// Ends when this node's senders must, with their error.
    pub fn failure(&self, attempt: u64) -> impl Future<Output = Error> + use<> {
        let mut receiver = self.receiver_of(attempt).subscribe();
        async move {
            let has_come = receiver.wait_for(|state| !matches!(state, Receiver::Expected));
            if tokio::time::timeout(PATIENCE, has_come).await.is_err() {
                return given_up();
            }
            match receiver.wait_for(|state| matches!(state, Receiver::Failed(_))).await.as_deref() {
                Ok(Receiver::Failed(error)) => error.clone(),
                _ => given_up(),
            }
        }
    }
}

/// Gives the receiver this state when it is dropped.
struct Ending {
    receiver: watch::Sender<Receiver>,
    state: Receiver,
}

impl Drop for Ending {
    fn drop(&mut self) {
        self.receiver.send_replace(self.state.clone());
    }
}

pub(crate) fn given_up() -> Error {
    Error::new(Code::UNREACHABLE, "rows could not be moved between nodes: nobody waits for them")
}
