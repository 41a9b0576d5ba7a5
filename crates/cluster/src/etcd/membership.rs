//! Who the voters are, and what they tell each other.

use std::path::Path;

use serde::{Deserialize, Serialize};

use super::log::{LogEnd, MemberId};
use crate::encoding::{decode, encode};

pub(super) const MEMBERSHIP_FILE: &str = "membership";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// How often the catalog has been founded anew from one voter's log. See `recover`.
    #[serde(default)]
    pub(super) epoch: u32,
    /// The members are at least as new as this index of the log.
    pub(super) as_of: u64,
    pub(super) members: Vec<EtcdMember>,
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

    /// Greater for a later membership.
    pub(super) fn recency(&self) -> (u32, u64) {
        (self.epoch, self.as_of)
    }

    pub(super) fn voters(&self) -> impl Iterator<Item = &EtcdMember> + Clone {
        self.members.iter().filter(|member| !member.learner)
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
pub(crate) enum MembershipQuery {
    /// `is_new` if the node that asks has never heard of a cluster. `membership` is the newest that it knows.
    Report {
        from: String,
        is_new: bool,
        membership: Membership,
        /// Its cluster, if it knows. An address may have passed from one to another.
        #[serde(default)]
        cluster: Option<u64>,
    },
    /// Start as the learner that this membership has at your address.
    JoinAsLearner(Membership),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(super) state: VoterState,
    pub(super) membership: Membership,
    #[serde(default)]
    pub(super) cluster: Option<u64>,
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
                epoch: 0,
                as_of: 1,
                members: vec![EtcdMember { id: 7, address: "node".into(), learner }],
            },
            cluster: None,
        };
        assert!(report(false).has_leader());
        assert!(!report(true).has_leader());
    }
}
