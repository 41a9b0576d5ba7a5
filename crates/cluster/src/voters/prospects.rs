//! Whether a leader that is short of voters can expect more. Writes and retirements wait only for voters that can come.
//!
//! A node that has just failed as a member is tried again, but nobody waits for it.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

const TRIED_AGAIN_AFTER: Duration = Duration::from_secs(2);
const FAILURE_KEPT_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Prospects {
    /// When each node last failed as a member.
    failures: BTreeMap<String, Instant>,
    hopeless_since: Option<Instant>,
}

impl Prospects {
    pub fn note_failure(&mut self, node: &str, now: Instant) {
        self.failures.insert(node.into(), now);
    }

    pub fn may_try(&self, node: &str, now: Instant) -> bool {
        self.failures.get(node).is_none_or(|at| now - *at > TRIED_AGAIN_AFTER)
    }

    /// For how long voters have been lacking, with none to expect. `coming` are the nodes that may vote soon.
    pub fn hopeless_for(&mut self, is_short: bool, coming: &[&String], now: Instant) -> Duration {
        self.failures.retain(|_, at| now - *at < FAILURE_KEPT_FOR);
        let is_hopeless = is_short && coming.iter().all(|node| self.failures.contains_key(*node));
        self.hopeless_since = self.hopeless_since.or(Some(now)).filter(|_| is_hopeless);
        now - self.hopeless_since.unwrap_or(now)
    }
}
