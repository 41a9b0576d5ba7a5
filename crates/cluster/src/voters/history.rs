//! Telling whether a catalog still has all that was acknowledged.
//!
//! Raft has one history. Voters that resume from old disks begin a second, which gives the same terms and indexes out
//! again. So each leader notes its *reign* in the catalog, under a random name, and a *mark* is an index within a reign.
//!
//! ```text
//! reign a7 ── 1 … 90 ──┬── 91 … 140      (a7, 120) is in the upper history alone,
//!                      └── reign 3c      since 3c began after index 90
//! ```
//!
//! A writer takes a mark whenever it finds more voters than a bare quorum caught up, and sends it to every node with its
//! notice. Within the losses that are promised, the catalog never goes back behind such a mark. So any node that has one
//! is a witness: no log that ends before it resumes, and a history that lacks it stops.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::catalog::mark::{LogEnd, Mark, Reign};
use crate::encoding::{decode, encode};

/// A mark from before so many elections is taken on trust.
const REIGNS_KEPT: usize = 32;
/// A mark from before so many recoveries is void.
const EPOCHS_KEPT: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    /// An operator raises it to go on from one log, which makes earlier marks void. See `recover`.
    pub epoch: u64,
    /// How far the earlier epochs' marks are void. See `dispute`.
    #[serde(default)]
    pub settled: Extents,
    /// The epoch and the end of the log from which this epoch goes on, if that was the best of all its voters'.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept: Option<(u64, LogEnd)>,
    /// The latest ones, oldest first.
    pub reigns: Vec<Reign>,
}

impl History {
    /// It is stored twice over, and one that is damaged is empty.
    pub fn read(value: &[u8]) -> History {
        let twice = decode(value).ok();
        twice.filter(|(first, second): &(History, History)| first == second).unwrap_or_default().0
    }

    pub fn value(&self) -> Vec<u8> {
        encode(&(self, self)).into()
    }

    pub fn latest(&self) -> Option<Reign> {
        self.reigns.last().copied()
    }

    pub fn begin(&mut self, reign: Reign) {
        self.reigns.push(reign);
        self.reigns.drain(..self.reigns.len().saturating_sub(REIGNS_KEPT));
    }

    /// Whether a log of an earlier epoch has nothing that the recovery has given up.
    pub fn has_kept(&self, epoch: u64, end: LogEnd) -> bool {
        self.kept.is_some_and(|(kept_epoch, kept_end)| epoch == kept_epoch && end <= kept_end)
    }

    /// Whether the mark is in this history, or will be unless it forks.
    pub fn has(&self, mark: Mark) -> bool {
        let mut from_its_reign = self.reigns.iter().skip_while(|reign| **reign != mark.reign);
        self.epoch == mark.epoch
            && from_its_reign.next().is_some()
            && from_its_reign.next().is_none_or(|next| mark.index <= next.after)
    }

    /// Whether this history, which was read at an index, is proved to go another way than the mark's. One that has merely
    /// not come so far neither has a mark nor lacks it.
    pub fn lacks(&self, mark: Mark, as_of: u64) -> bool {
        if self.epoch != mark.epoch {
            return self.epoch < mark.epoch;
        }
        let is_covered = self.reigns.first().is_some_and(|first| first.after < mark.index);
        let has_gone_by = as_of >= mark.index || self.reigns.iter().any(|reign| mark.rules_out(*reign));
        is_covered && has_gone_by && !self.has(mark)
    }
}

/// How far each of some epochs has come. Term and index count apart, since an epoch may have had several histories.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Extents(pub(super) BTreeMap<u64, LogEnd>);

impl Extents {
    pub fn extend(&mut self, epoch: u64, end: LogEnd) {
        let extent = self.0.entry(epoch).or_default();
        *extent = LogEnd { term: extent.term.max(end.term), index: extent.index.max(end.index) };
        if self.0.len() > EPOCHS_KEPT {
            self.0.pop_first();
        }
    }

    pub fn with(mut self, other: &Extents) -> Extents {
        other.0.iter().for_each(|(epoch, end)| self.extend(*epoch, *end));
        self
    }

    /// Whether these reach a place. Nothing is recorded of the epochs before the first, which all count as covered.
    pub(super) fn cover(&self, epoch: u64, end: LogEnd) -> bool {
        let is_recorded = self.0.first_key_value().is_some_and(|(first, _)| *first <= epoch);
        !is_recorded || self.0.get(&epoch).is_some_and(|extent| end.term <= extent.term && end.index <= extent.index)
    }

    pub fn cover_all(&self, other: &Extents) -> bool {
        other.0.iter().all(|(epoch, end)| self.cover(*epoch, *end))
    }
}

impl History {
    pub fn overlooks(&self, mark: Option<Mark>) -> bool {
        mark.is_some_and(|mark| mark.epoch < self.epoch && !self.settled.cover(mark.epoch, mark.end()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: Reign = Reign { term: 2, after: 1, name: 0xa7 };
    const TRUE: Reign = Reign { term: 3, after: 140, name: 0x51 };
    const FORK: Reign = Reign { term: 3, after: 90, name: 0x3c };

    fn history(reigns: &[Reign]) -> History {
        History { reigns: reigns.to_vec(), ..History::default() }
    }

    fn mark(reign: Reign, index: u64) -> Mark {
        Mark { epoch: 0, index, reign }
    }

    #[test]
    fn a_history_from_old_disks_lacks_what_came_after_them_however_long_it_runs() {
        for as_of in [95, 10_000] {
            assert!(history(&[FIRST, FORK]).lacks(mark(FIRST, 91), as_of));
            assert!(history(&[FIRST, FORK]).lacks(mark(TRUE, 200), as_of));
            assert!(!history(&[FIRST, FORK]).lacks(mark(FIRST, 90), as_of));
        }
        assert!(mark(FIRST, 91).rules_out(FORK) && mark(TRUE, 200).rules_out(FORK));
    }

    #[test]
    fn the_true_history_lacks_nothing_at_any_age() {
        for mark in [mark(FIRST, 140), mark(TRUE, 200)] {
            assert!(history(&[FIRST, TRUE]).has(mark));
            assert!(!history(&[FIRST, TRUE]).lacks(mark, 150) && !history(&[FIRST]).lacks(mark, 100));
            assert!(!mark.rules_out(FIRST) && !mark.rules_out(TRUE));
        }
    }

    #[test]
    fn a_mark_from_before_the_reigns_that_are_kept_is_trusted() {
        let mut history = history(&[FIRST]);
        (0..100).for_each(|round| history.begin(Reign { term: 3 + round, after: 140 + round, name: round }));
        assert_eq!(history.reigns.len(), REIGNS_KEPT);
        assert!(!history.lacks(mark(FIRST, 140), 300));
    }

    #[test]
    fn a_later_epoch_makes_marks_void() {
        let recovered = History { epoch: 1, ..history(&[FIRST, FORK]) };
        assert!(!recovered.lacks(mark(TRUE, 200), 300));
        assert!(history(&[FIRST, TRUE]).lacks(Mark { epoch: 1, ..mark(FORK, 95) }, 300));
    }
}
