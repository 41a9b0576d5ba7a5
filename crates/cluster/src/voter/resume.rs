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

use super::{Member, Roster, Standing};
use crate::catalog::FORGETS_AFTER;

/// `standings` has the nodes that answered, and `waited` is how long none of them has had a leader.
pub(super) fn may_resume(
    me: Member,
    roster: &Roster,
    standings: &BTreeMap<String, Standing>,
    waited: Duration,
) -> bool {
    let (mut running, mut silent, mut resting) = (0, 0, Vec::new());
    for seat in roster.voters() {
        match standings.get(&seat.address) {
            Some(Standing::Running { member, .. }) if *member == Some(seat.member) => running += 1,
            Some(Standing::Resting(member, end)) if *member == seat.member => resting.push((Reverse(*end), *member)),
            Some(_) => {}
            None => silent += 1,
        }
    }
    let quorum = roster.voters().count() / 2 + 1;
    if running + resting.len() < quorum || (silent > 0 && waited < FORGETS_AFTER) {
        return false;
    }
    resting.sort_unstable();
    // If the last change of seats is missing from the roster, its quorum is one too few, and elects no one.
    let needed = if waited > 2 * FORGETS_AFTER { quorum + 1 } else { quorum };
    resting.iter().position(|(_, member)| *member == me).is_some_and(|rank| running + rank < needed)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::Seat;
    use super::super::log::LogEnd;
    use super::*;

    fn roster() -> Roster {
        let seat = |member| Seat { member, address: format!("voter-{member}"), learner: false };
        Roster { as_of: 1, seats: (0..5).map(seat).collect() }
    }

    fn resting(indexes: [u64; 5]) -> BTreeMap<String, Standing> {
        let standing = |member, index| Standing::Resting(member, LogEnd { term: 1, index });
        (0..).zip(indexes).map(|(member, index)| (format!("voter-{member}"), standing(member, index))).collect()
    }

    #[test]
    fn a_voter_that_is_still_booting_is_waited_for() {
        let mut standings = resting([9, 1, 1, 8, 8]);
        standings.remove("voter-0");
        assert!(!(0..5).any(|me| may_resume(me, &roster(), &standings, Duration::ZERO)));
        assert!(may_resume(3, &roster(), &standings, FORGETS_AFTER));
    }

    #[test]
    fn a_voter_does_not_resume_beside_a_quorum() {
        let mut standings = resting([9; 5]);
        for member in 1..4 {
            standings.insert(format!("voter-{member}"), Standing::Running { member: Some(member), has_leader: false });
        }
        assert!(!may_resume(0, &roster(), &standings, Duration::ZERO));
    }

    proptest! {
        #[test]
        fn a_bare_quorum_with_the_best_log_resumes_in_whatever_order_they_look(
            indexes in prop::array::uniform5(0..4u64),
            wiped in prop::collection::btree_set(0..5u64, 0..3),
            turns in prop::collection::vec(0..5u64, 0..20),
        ) {
            let mut standings = resting(indexes);
            standings.extend(wiped.iter().map(|member| (format!("voter-{member}"), Standing::Idle)));
            let mut started = Vec::new();
            for me in turns.into_iter().chain(0..5) {
                if may_resume(me, &roster(), &standings, Duration::ZERO) {
                    standings.insert(format!("voter-{me}"), Standing::Running { member: Some(me), has_leader: false });
                    started.push(indexes[me as usize]);
                }
            }
            let best = (0..5).filter(|member| !wiped.contains(member)).map(|member| indexes[member as usize]).max();
            prop_assert_eq!((started.len(), started.into_iter().max()), (3, best));
        }
    }
}
