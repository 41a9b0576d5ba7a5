//! How a node tells that the changes which it has seen are in the catalog's history.
//!
//! A count of changes cannot: nodes that saw less may build on a restored catalog until that has as many. So each proposal
//! also stamps a key of the process that makes it, its *proposer*. A node remembers those stamps once the proposals are
//! enacted, and no catalog of that history can have a lower one.
//!
//! ```text
//!              proposer a   proposer b
//! backup           40
//! true             55                     a node remembers a: 55
//! restored         40          900        and so refuses this one, however far b takes it
//! ```
//!
//! Only `a` could raise its stamp in the restored catalog, and it has seen its own change before acknowledging it.
//!
//! Each start of a node makes a new proposer. The controller removes the old ones, but only those whose last change every
//! member has seen. The *horizon* is the highest stamp removed, and up to it nothing is checked. A member that is away
//! holds the horizon back, so what it remembers can be checked whenever it returns.

use std::collections::{BTreeMap, BTreeSet};

use super::record::{self, Progress, Revision};
use super::{Outcome, Transaction};
use crate::Result;

/// The latest stay, for the sake of a node that joined after the backup, and so holds no horizon back.
const PROPOSERS_KEPT: usize = 64;
/// Each takes a condition and a change, within etcd's limit of 128.
const PROPOSERS_REMOVED_MAX: usize = 50;

/// What the catalog has on those who have changed it.
#[derive(Default)]
pub(crate) struct Lineage {
    /// By incarnation, the revision of each one's last proposal.
    stamps: BTreeMap<u64, Revision>,
    /// The revisions of the proposals that wait, which the catalog may yet forget.
    waiting: BTreeSet<Revision>,
    pub horizon: Revision,
    horizon_stamp: Revision,
}

impl Lineage {
    /// The outcome must have the whole state.
    pub fn of(outcome: &Outcome) -> Result<Lineage> {
        let mut lineage = Lineage {
            horizon: outcome.get(record::HORIZON)?.unwrap_or(0),
            horizon_stamp: outcome.stamp(record::HORIZON),
            ..Lineage::default()
        };
        for (key, stored) in &outcome.found {
            if let Some(Ok(proposer)) = key.strip_prefix(record::PROPOSERS).map(|hex| u64::from_str_radix(hex, 16)) {
                lineage.stamps.insert(proposer, stored.stamp);
            } else if key.starts_with(record::PROPOSALS) {
                lineage.waiting.insert(stored.created);
            }
        }
        Ok(lineage)
    }

    /// The stamps that the catalog cannot forget.
    pub fn enacted(&self) -> BTreeMap<u64, Revision> {
        self.stamps.clone().into_iter().filter(|(_, stamp)| !self.waiting.contains(stamp)).collect()
    }

    /// Whether the catalog has all the proposals that were seen enacted.
    pub fn descends_from(&self, seen: &Progress) -> bool {
        let stamp_of = |proposer| self.stamps.get(proposer).copied().unwrap_or(self.horizon);
        seen.proposers.iter().all(|(proposer, stamp)| stamp_of(proposer) >= *stamp)
    }

    /// Removes the oldest proposers, if that is due. Every member must have seen this revision.
    pub fn tidying(&self, seen_by_all: Revision) -> Option<Transaction> {
        let mut oldest = Vec::from_iter(self.stamps.iter().map(|(proposer, stamp)| (*stamp, *proposer)));
        oldest.sort();
        oldest.truncate(oldest.len().saturating_sub(PROPOSERS_KEPT).min(PROPOSERS_REMOVED_MAX));
        // Nodes see a change when it is enacted, which is later than its stamp.
        oldest.retain(|(stamp, _)| *stamp <= seen_by_all && self.waiting.first().is_none_or(|first| stamp < first));
        let horizon = oldest.last()?.0.max(self.horizon);
        let tidying = Transaction::default().expect(record::HORIZON, self.horizon_stamp).put(record::HORIZON, &horizon);
        Some(oldest.into_iter().fold(tidying, |tidying, (stamp, proposer)| {
            let key = record::proposer_key(proposer);
            tidying.expect(&key, stamp).set(&key, None)
        }))
    }
}

impl Progress {
    /// Adds what another sighting of the catalog shows. A later epoch voids all that was seen before it.
    pub fn merge(&mut self, other: &Progress) {
        if other.epoch > self.epoch {
            self.clone_from(other);
        } else if other.epoch == self.epoch {
            self.changes = self.changes.max(other.changes);
            for (proposer, stamp) in &other.proposers {
                let known = self.proposers.entry(*proposer).or_default();
                *known = (*known).max(*stamp);
            }
        }
    }
}
