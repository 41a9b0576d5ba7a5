//! What the control plane costs: voters that pay for each handshake, call, key and byte, and a count of what nodes are sent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

use crate::catalog::{Outcome, Transaction};
use crate::encoding::encode;
use crate::transport::message::Reply;

/// The first so many nodes vote.
pub const VOTERS: usize = 5;
/// Of the one weak core that stands for them all. It serves about 100 calls a second.
const A_HANDSHAKE_COSTS: Duration = Duration::from_millis(100);
const A_CALL_COSTS: Duration = Duration::from_millis(8);
const A_KEY_COSTS: Duration = Duration::from_micros(50);
const A_KIB_COSTS: Duration = Duration::from_micros(50);
const HUNG_UP_AFTER: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Traffic {
    /// The node that says that its voter does not run.
    pub stopped_voter: Option<usize>,
    /// The node whose voter runs even while it does not.
    pub orphaned_voter: Option<usize>,
    pub counted: Counted,
    last_called: BTreeMap<usize, Instant>,
    /// Work stays in line though its caller has given up.
    busy_until: Option<Instant>,
}

#[derive(Debug, Default)]
pub struct Counted {
    pub clients: BTreeSet<usize>,
    pub calls: usize,
    pub bytes_from_voters: usize,
    pub bytes_from_delegates: usize,
}

impl Traffic {
    fn work(&mut self, cost: Duration) -> Instant {
        *self.busy_until.insert(self.busy_until.map_or(Instant::now(), |until| until.max(Instant::now())) + cost)
    }

    /// When the voters get round to a node's transaction.
    pub fn turn_of(&mut self, node: usize, transaction: &Transaction) -> Instant {
        let is_linked = self.last_called.insert(node, Instant::now()).is_some_and(|at| at.elapsed() < HUNG_UP_AFTER);
        self.counted.clients.insert(node);
        self.counted.calls += 1;
        let keys = (transaction.changes.len() + transaction.parts.len()) as u32;
        self.work(A_HANDSHAKE_COSTS * u32::from(!is_linked) + A_CALL_COSTS + A_KEY_COSTS * keys)
    }

    pub fn note_outcome(&mut self, outcome: &Outcome) {
        let bytes: usize = outcome.found.iter().map(|(key, stored)| key.len() + stored.value.len()).sum();
        self.counted.bytes_from_voters += bytes;
        self.work(A_KEY_COSTS * outcome.found.len() as u32 + A_KIB_COSTS * (bytes >> 10) as u32);
    }

    pub fn note_reply(&mut self, reply: &Reply) {
        if let Reply::Carried(answer) = reply {
            self.counted.bytes_from_delegates += encode(answer).len();
        }
    }
}
