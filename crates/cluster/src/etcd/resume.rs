//! Which voters start again from their disks when the catalog has no quorum, as after a power cut.
//!
//! An acknowledged write is in three of five logs. If two of those disks come back old, a quorum of them
//! and one voter that merely lagged would elect a leader that has never heard of the write. But the best
//! of the five logs still has it. So the logs are compared first, and only a bare quorum is started, best
//! first. Every election among those needs the vote of the best, which Raft gives only to a log as good.
//! The voters that were left out then rejoin as learners.
//!
//! A voter that does not answer may be the one with the write. It is waited for, but not for ever: once
//! it is given up, it counts as one of the two losses, along with any disk that is old or wiped. Two silent
//! voters and an old disk are one loss more, and cannot be told from two silent voters and a good disk. That
//! is why a change waits for a fourth voter (`proposal`), and five nodes with two down take none.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::log::MemberId;
use super::membership::{Membership, VoterState};
use crate::catalog::FORGETS_AFTER;

/// `states` has the nodes that answered, and `waited` is how long none of them has had a leader.
pub(super) fn may_resume(
    me: MemberId,
    membership: &Membership,
    states: &BTreeMap<String, VoterState>,
    waited: Duration,
) -> bool {
    let (mut running, mut silent, mut stopped) = (0, 0, Vec::new());
    for member in membership.voters() {
        match states.get(&member.address) {
            Some(VoterState::Running { id, .. }) if *id == Some(member.id) => running += 1,
            Some(VoterState::Stopped(id, end)) if *id == member.id => stopped.push((Reverse(*end), *id)),
            Some(_) => {}
            None => silent += 1,
        }
    }
    let quorum = membership.voters().count() / 2 + 1;
    if running + stopped.len() < quorum || (silent > 0 && waited < FORGETS_AFTER) {
        return false;
    }
    stopped.sort_unstable();
    // If the last change of members is missing from the membership, its quorum is one too few, and elects no one.
    let needed = if waited > 2 * FORGETS_AFTER { quorum + 1 } else { quorum };
    stopped.iter().position(|(_, id)| *id == me).is_some_and(|rank| running + rank < needed)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::log::LogEnd;
    use super::super::membership::EtcdMember;
    use super::*;

    fn membership() -> Membership {
        let member = |id| EtcdMember { id, address: format!("voter-{id}"), learner: false };
        Membership { epoch: 0, as_of: 1, members: (0..5).map(member).collect() }
    }

    fn stopped(indexes: [u64; 5]) -> BTreeMap<String, VoterState> {
        let state = |id, index| VoterState::Stopped(id, LogEnd { term: 1, index });
        (0..).zip(indexes).map(|(id, index)| (format!("voter-{id}"), state(id, index))).collect()
    }

    #[test]
    fn a_voter_that_is_still_booting_is_waited_for() {
        let mut states = stopped([9, 1, 1, 8, 8]);
        states.remove("voter-0");
        assert!(!(0..5).any(|me| may_resume(me, &membership(), &states, Duration::ZERO)));
        assert!(may_resume(3, &membership(), &states, FORGETS_AFTER));
    }

    #[test]
    fn a_voter_does_not_resume_beside_a_quorum() {
        let mut states = stopped([9; 5]);
        for id in 1..4 {
            states.insert(format!("voter-{id}"), VoterState::Running { id: Some(id), has_leader: false });
        }
        assert!(!may_resume(0, &membership(), &states, Duration::ZERO));
    }

    proptest! {
        #[test]
        fn a_bare_quorum_with_the_best_log_resumes_in_whatever_order_they_look(
            indexes in prop::array::uniform5(0..4u64),
            wiped in prop::collection::btree_set(0..5u64, 0..3),
            turns in prop::collection::vec(0..5u64, 0..20),
        ) {
            let mut states = stopped(indexes);
            states.extend(wiped.iter().map(|id| (format!("voter-{id}"), VoterState::Idle)));
            let mut started = Vec::new();
            for me in turns.into_iter().chain(0..5) {
                if may_resume(me, &membership(), &states, Duration::ZERO) {
                    states.insert(format!("voter-{me}"), VoterState::Running { id: Some(me), has_leader: false });
                    started.push(indexes[me as usize]);
                }
            }
            let best = (0..5).filter(|id| !wiped.contains(id)).map(|id| indexes[id as usize]).max();
            prop_assert_eq!((started.len(), started.into_iter().max()), (3, best));
        }
    }
}
