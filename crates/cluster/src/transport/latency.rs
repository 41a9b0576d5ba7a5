//! How soon a quiet peer is given up, which depends on who is waiting.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Who waits for a gather, which decides how soon a shard is also tried on another copy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LatencyClass {
    /// Someone is waiting: as soon as a node is silent or lags far behind the others.
    Interactive,
    /// The work is dear: only when a node seems dead.
    Batch,
}

impl LatencyClass {
    pub(crate) fn ping_timeout(self) -> PingTimeout {
        match self {
            LatencyClass::Interactive => PingTimeout::Short,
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
