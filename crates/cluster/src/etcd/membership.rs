//! Who the voters are, and what they tell each other.

use std::path::Path;

use serde::{Deserialize, Serialize};

use super::history::{History, Mark};
use super::log::{LogEnd, MemberId};
use super::proof::Testimony;
use crate::encoding::{decode, encode};

pub(super) const MEMBERSHIP_FILE: &str = "membership";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// The members are at least as new as this index of the log.
    pub(super) as_of: u64,
    pub(super) members: Vec<EtcdMember>,
    /// Whose voters they are. Unknown before a cluster's first map.
    pub(super) cluster: Option<u64>,
    /// etcd's own number for the catalog.
    pub(super) etcd_cluster: Option<u64>,
    /// At least as new as `as_of`.
    #[serde(default)]
    pub(super) history: History,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct EtcdMember {
    pub(super) id: MemberId,
    pub(super) address: String,
    pub(super) learner: bool,
}

impl EtcdMember {
    pub(super) fn is_filled_by(&self, state: VoterState) -> bool {
        state == VoterState::Running { id: Some(self.id), has_leader: true }
    }
}

impl Membership {
    /// One that is missing or damaged is empty, and so is asked for again.
    pub(super) fn read(folder: &Path) -> Membership {
        let twice = std::fs::read(folder.join(MEMBERSHIP_FILE)).ok().and_then(|bytes| decode(&bytes).ok());
        twice.filter(|(first, second): &(Membership, Membership)| encode(first) == encode(second)).unwrap_or_default().0
    }

    pub(super) fn voters(&self) -> impl Iterator<Item = &EtcdMember> + Clone {
        self.members.iter().filter(|member| !member.learner)
    }

    pub(super) fn quorum(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    /// Greater for a later membership of one history.
    pub(super) fn recency(&self) -> (u64, u64) {
        (self.history.epoch, self.as_of)
    }

    /// Where a log must end at least, to have all that was decided before these members.
    pub(super) fn end(&self) -> LogEnd {
        let reign = self.history.reigns.iter().rfind(|reign| reign.after < self.as_of);
        LogEnd { term: reign.map_or(0, |reign| reign.term), index: self.as_of }
    }

    pub(super) fn lacks(&self, mark: Option<Mark>) -> bool {
        mark.is_some_and(|mark| self.history.lacks(mark, self.as_of))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum VoterState {
    /// Has no log that it could use.
    #[default]
    Idle,
    Stopped(MemberId, LogEnd),
    Running {
        id: Option<MemberId>,
        has_leader: bool,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    /// `is_new` if the node that asks has never heard of a cluster. `membership` is the newest that it knows.
    Report {
        from: String,
        is_new: bool,
        membership: Membership,
        secured: Option<Mark>,
        /// Whether the caller is a voter that is in touch with a leader.
        is_led: bool,
        seeds: Vec<String>,
    },
    /// Start as the learner that this membership has at your address.
    JoinAsLearner(Membership),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The address that the node goes by, which need not be spelt as the one that led to it.
    pub(super) node: String,
    pub(super) state: VoterState,
    pub(super) membership: Membership,
    /// The latest mark that the node is a witness of.
    pub(super) secured: Option<Mark>,
    pub(super) disk: DiskReport,
    /// The index that a running voter's log reaches at least.
    pub(super) reach: u64,
    /// Whether a stopped voter means to start beside the leader, with the log that it has.
    pub(super) is_returning: bool,
    /// The voters that its log has, if that is known.
    pub(super) electorate: Vec<MemberId>,
    /// The index of the last change of members in its log. It is the highest of all until the log has been read.
    pub(super) members_changed_at: u64,
    pub(super) testimony: Testimony,
}

/// What a look at a voter's folder tells.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct DiskReport {
    /// For want of room, or because no etcd can run there.
    pub cannot_resume: bool,
    pub cannot_join: bool,
    /// Changes whenever etcd stores something.
    pub progress: u64,
}

impl Report {
    /// A learner's word does not count: it never stands for election, so it never gives a dead leader up.
    pub(super) fn has_leader(&self) -> bool {
        self.membership.voters().any(|member| member.is_filled_by(self.state))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_voter_can_tell_that_there_is_a_leader() {
        let report = |learner| Report {
            state: VoterState::Running { id: Some(7), has_leader: true },
            membership: Membership {
                members: vec![EtcdMember { id: 7, address: "node".into(), learner }],
                ..Membership::default()
            },
            ..Report::default()
        };
        assert!(report(false).has_leader());
        assert!(!report(true).has_leader());
    }
}
