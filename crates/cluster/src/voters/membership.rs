//! Who the voters are, and what they tell each other.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::history::History;
use super::proof::Testimony;
use crate::catalog::mark::{LogEnd, Mark};

/// etcd's number for a member. A node that is added again gets a new one.
pub(crate) type MemberId = u64;

/// Of the nodes that were asked and have answered, by the address that led to each.
pub(crate) type Reports = BTreeMap<String, Report>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// The members are at least as new as this index of the log.
    pub as_of: u64,
    pub members: Vec<EtcdMember>,
    /// Whose voters they are. Unknown before a cluster's first map.
    pub cluster: Option<u64>,
    /// etcd's own number for the catalog.
    pub etcd_cluster: Option<u64>,
    /// At least as new as `as_of`.
    #[serde(default)]
    pub history: History,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct EtcdMember {
    pub id: MemberId,
    pub address: String,
    pub learner: bool,
}

impl EtcdMember {
    pub fn is_filled_by(&self, state: VoterState) -> bool {
        state == VoterState::Running { id: Some(self.id), has_leader: true }
    }
}

impl Membership {
    pub fn voters(&self) -> impl Iterator<Item = &EtcdMember> + Clone {
        self.members.iter().filter(|member| !member.learner)
    }

    pub fn quorum(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    /// Greater for a later membership of one history.
    pub fn recency(&self) -> (u64, u64) {
        (self.history.epoch, self.as_of)
    }

    /// Where a log must end at least, to have all that was decided before these members.
    pub fn end(&self) -> LogEnd {
        let reign = self.history.reigns.iter().rfind(|reign| reign.after < self.as_of);
        LogEnd { term: reign.map_or(0, |reign| reign.term), index: self.as_of }
    }

    pub fn lacks(&self, mark: Option<Mark>) -> bool {
        mark.is_some_and(|mark| self.history.lacks(mark, self.as_of))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum VoterState {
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
    Report(Call),
    /// Start as the learner that this membership has at your address.
    JoinAsLearner(Membership),
}

/// What a node says of itself when it asks for a [`Report`].
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Call {
    pub from: String,
    pub zone: Option<String>,
    /// Whether it has never heard of a cluster.
    pub is_new: bool,
    /// The newest that it knows.
    pub membership: Membership,
    pub secured: Option<Mark>,
    /// Whether it is a voter that is in touch with a leader.
    pub is_led: bool,
    pub seeds: Vec<String>,
    pub is_open: bool,
    pub is_leaving: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The address that the node goes by, which need not be spelt as the one that led to it.
    pub node: String,
    pub state: VoterState,
    pub membership: Membership,
    /// The latest mark that the node is a witness of.
    pub secured: Option<Mark>,
    pub disk: DiskReport,
    /// The index that a running voter's log reaches at least.
    pub reach: u64,
    /// The same for its term.
    pub term: u64,
    /// Whether a stopped voter means to start beside the leader, with the log that it has.
    pub is_returning: bool,
    /// The voters that its log has, if that is known.
    pub electorate: Vec<MemberId>,
    /// The index of the last change of members in its log. It is the highest of all until the log has been read.
    pub members_changed_at: u64,
    /// See [`LastChange::is_open`].
    pub has_open_change: bool,
    pub testimony: Testimony,
    /// Whether it votes in a catalog that nodes may join.
    pub is_open: bool,
    /// Whether its etcd runs, but has not said in time whether it has a leader.
    pub is_slow: bool,
    /// Whether the node is about to stop.
    pub is_leaving: bool,
    /// How many nodes it knows of.
    pub nodes: usize,
    /// How many voters work, if it leads and can get no more.
    pub best_strength: Option<usize>,
}

/// A log's last change of members.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct LastChange {
    /// 0 if there is none.
    pub index: u64,
    /// Whether the log has yet to note that it is committed. etcd then starts with the members from before it.
    pub is_open: bool,
}

/// What a look at a voter's folder tells.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DiskReport {
    /// For want of room, or because no etcd can run there.
    pub cannot_resume: bool,
    pub cannot_join: bool,
    /// Changes whenever etcd stores something.
    pub progress: u64,
}

impl Report {
    pub fn stays_as(&self, member: &EtcdMember) -> bool {
        member.is_filled_by(self.state) && !self.is_leaving
    }

    /// A learner's word does not count: it never stands for election, so it never gives a dead leader up.
    pub fn has_leader(&self) -> bool {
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
