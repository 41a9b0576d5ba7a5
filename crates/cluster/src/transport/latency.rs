//! How soon a quiet peer is given up, which depends on who is waiting.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

const LISTENING_STEP: Duration = Duration::from_millis(100);
/// A node whose timer is so late has not been listening.
const LATE_BY: Duration = Duration::from_millis(50);
/// So many late steps count as one, or a node that is always late would wait for the dead for ever.
const LATE_STEPS_A_STEP: u32 = 8;

/// Who waits for a gather, which decides how soon a shard is also tried on another copy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LatencyClass {
    /// Someone is waiting: as soon as a node is silent or lags far behind the others.
    Interactive,
    /// The work is dear: only when a node seems dead.
    Batch,
    /// Someone is waiting, but the work should be done where the shard is usually asked for: only when a node is silent.
    Unhedged,
}

impl LatencyClass {
    pub(crate) fn ping_timeout(self) -> PingTimeout {
        match self {
            LatencyClass::Interactive | LatencyClass::Unhedged => PingTimeout::Short,
            LatencyClass::Batch => PingTimeout::Long,
        }
    }
}

/// How long a ping may go unanswered.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum PingTimeout {
    /// Someone is waiting, and a wrong guess costs little.
    Short,
    Ordinary,
    /// A wrong guess repeats dear work.
    Long,
}

impl PingTimeout {
    pub fn duration(self) -> Duration {
        Duration::from_millis(match self {
            PingTimeout::Short => 300,
            PingTimeout::Ordinary => 1000,
            PingTimeout::Long => 3000,
        })
    }
}

/// The answer, unless this node has listened for so long in vain.
pub(crate) async fn listen_for<T>(mut time: Duration, answer: impl Future<Output = T>) -> Option<T> {
    let mut answer = std::pin::pin!(answer);
    while !time.is_zero() {
        let (began, step) = (Instant::now(), time.min(LISTENING_STEP));
        if let Ok(answer) = timeout(step, &mut answer).await {
            return Some(answer);
        }
        let is_late = began.elapsed() > step + LATE_BY;
        time = time.saturating_sub(if is_late { LISTENING_STEP / LATE_STEPS_A_STEP } else { step });
    }
    None
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_was_held_up_goes_on_listening() {
        let time = PingTimeout::Short.duration();
        assert_eq!(listen_for(time, sleep(time * 2)).await, None);
        let held_up = Duration::from_secs(5);
        assert_eq!(tokio::join!(listen_for(time, sleep(held_up + time / 2)), advance(held_up)).0, Some(()));
    }
}
