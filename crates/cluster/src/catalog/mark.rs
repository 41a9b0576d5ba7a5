//! Places in the voters' log. A notice carries one, which makes every node a witness (`voters::history`).

use serde::{Deserialize, Serialize};

/// Ordered as Raft orders logs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogEnd {
    pub term: u64,
    pub index: u64,
}

/// The time of one leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Reign {
    pub term: u64,
    /// It keeps nothing of earlier reigns beyond this index.
    pub after: u64,
    pub name: u64,
}

/// A place in one history. The greater of two is the later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub epoch: u64,
    pub index: u64,
    pub reign: Reign,
}

impl Mark {
    /// Where a log must end at least, to have this.
    pub fn end(&self) -> LogEnd {
        LogEnd { term: self.reign.term, index: self.index }
    }

    /// Whether a log that has followed this reign can never come to have the mark.
    pub fn rules_out(&self, reign: Reign) -> bool {
        reign != self.reign && reign.term >= self.reign.term && reign.after < self.index
    }
}
