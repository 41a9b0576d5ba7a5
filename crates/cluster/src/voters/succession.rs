//! Which change of members comes next. The successor comes first: a voter is removed only when another votes in its stead.
//!
//! ```text
//! A B C D e        E is silent, stopped, limping, leaving, or one too many in its zone
//! A B C D e (F)    F learns
//! A B C D e F      F votes, and any two of the six may be lost
//! A B C D F
//! ```
//!
//! The one exception is a voter whose log is of no use. etcd has one member for each address, so that member must go before its
//! own node can learn again. It is lost already, so nothing is given up.

use std::cmp::Reverse;

use super::membership::MemberId;
use crate::placement::voters_wanted;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    /// It has no log that could ever vote again.
    Wiped,
    /// It has been out of touch for too long.
    Absent,
    /// It has a log, but does not start on it beside a leader.
    Stopped,
    /// It may work again in a moment.
    Troubled,
    Works,
}

/// A member, as its leader sees it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Seat {
    pub id: MemberId,
    pub is_learner: bool,
    pub condition: Condition,
    /// Its node stops, retires, limps, ails or does not answer.
    pub should_go: bool,
    /// Its node could start a learner.
    pub can_rejoin: bool,
    pub is_seed: bool,
    /// How many voters are to stay in its zone. It is 0 without zones.
    pub votes_in_zone: usize,
    /// All other voters are in one zone, so only its log would outlive that. It keeps its seat even while it is away.
    pub is_last_elsewhere: bool,
}

impl Seat {
    fn is_broken(&self) -> bool {
        self.condition < Condition::Troubled
    }

    pub fn stays(&self) -> bool {
        !self.is_learner && !self.is_broken() && !self.should_go
    }
}

#[derive(Debug, PartialEq)]
pub(crate) enum Step {
    Rest,
    /// Look again soon.
    Wait,
    /// Make a spare node a learner.
    Add,
    Promote(MemberId),
    Remove(MemberId),
    /// Remove it, and make its own node a learner.
    Renew(MemberId),
}

/// Whether a spare node is worth looking for.
pub(crate) fn is_short(seats: &[Seat], wanted: usize) -> bool {
    seats.iter().all(|seat| !seat.is_learner) && seats.iter().filter(|seat| seat.stays()).count() < wanted
}

/// `has_spare` if a node could take a seat that is empty, or would spread the votes better.
pub(crate) fn next_step(seats: &[Seat], wanted: usize, has_spare: bool) -> Step {
    let voters = Vec::from_iter(seats.iter().filter(|seat| !seat.is_learner));
    let working = voters.iter().filter(|seat| seat.condition == Condition::Works).count();
    // A leader that has just lost its quorum does not know it yet. Its removal of a stopped voter would wait in the
    // log, and take effect by that very voter's vote when it resumes.
    if working <= voters.len() / 2 {
        return Step::Wait;
    }
    let removable = || voters.iter().filter(|seat| !seat.is_last_elsewhere);
    let broken = removable().filter(|seat| seat.is_broken()).min_by_key(|seat| seat.condition);
    let leaving = removable().find(|seat| seat.should_go);
    // A vote is moving to another zone, or one that was being replaced has come back. Seeds stay if they can, since that
    // is where a wiped node looks.
    let surplus = voters.iter().filter(|seat| voters.len() > voters_wanted(usize::MAX) || seat.votes_in_zone > 1);
    let surplus = surplus.min_by_key(|seat| (Reverse(seat.votes_in_zone), seat.is_seed));
    let relieved = broken.filter(|_| voters.len() > wanted).or(leaving.or(surplus).filter(|_| working > wanted));
    if let Some(seat) = relieved {
        return Step::Remove(seat.id);
    }
    if let Some(learner) = seats.iter().find(|seat| seat.is_learner) {
        return match learner.condition {
            Condition::Works => Step::Promote(learner.id),
            Condition::Troubled => Step::Wait,
            _ => Step::Remove(learner.id),
        };
    }
    let renewable = |condition| voters.iter().find(|seat| seat.condition == condition && seat.can_rejoin);
    if let Some(seat) = renewable(Condition::Wiped) {
        Step::Renew(seat.id)
    } else if has_spare && voters.len() <= wanted {
        Step::Add
    } else if let Some(seat) = renewable(Condition::Stopped) {
        Step::Renew(seat.id)
    } else if voters.iter().any(|seat| seat.condition == Condition::Troubled) {
        Step::Wait
    } else {
        Step::Rest
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::Condition::*;
    use super::*;

    fn seats(conditions: &[Condition]) -> Vec<Seat> {
        let seat = |(id, &condition)| Seat {
            id,
            is_learner: false,
            condition,
            should_go: false,
            can_rejoin: matches!(condition, Wiped | Stopped),
            is_seed: true,
            votes_in_zone: 0,
            is_last_elsewhere: false,
        };
        (0..).zip(conditions).map(seat).collect()
    }

    /// Takes steps until there are none, with so many spare nodes, whose learners catch up at once.
    fn settle(seats: &mut Vec<Seat>, mut spares: usize) -> Vec<Step> {
        let mut steps = Vec::new();
        for new in 10..100 {
            let learner = Seat { id: new, is_learner: true, is_seed: false, ..self::seats(&[Works])[0] };
            let step = next_step(seats, 5, spares > 0 && is_short(seats, 5));
            match step {
                Step::Rest | Step::Wait => return steps,
                Step::Add => spares -= 1,
                Step::Promote(id) => seats.iter_mut().filter(|seat| seat.id == id).for_each(|it| it.is_learner = false),
                Step::Remove(id) | Step::Renew(id) => seats.retain(|seat| seat.id != id),
            }
            seats.extend(matches!(step, Step::Add | Step::Renew(_)).then_some(learner));
            assert!(matches!(step, Step::Renew(_)) || seats.iter().filter(|seat| !seat.is_learner).count() >= 5);
            steps.push(step);
        }
        panic!("the members never settle: {steps:?}")
    }

    #[test]
    fn a_voter_that_retires_or_is_silent_goes_after_its_successor_votes() {
        for (condition, should_go) in [(Works, true), (Absent, false), (Stopped, false)] {
            let mut seats = seats(&[Works, Works, Works, Works, condition]);
            seats[4].should_go = should_go;
            assert_eq!(settle(&mut seats, 1), [Step::Add, Step::Promote(10), Step::Remove(4)]);
        }
    }

    #[test]
    fn a_voter_with_a_full_disk_keeps_its_seat_if_no_node_can_take_it() {
        let mut seats = seats(&[Works, Works, Works, Works, Stopped]);
        seats[4].can_rejoin = false;
        assert_eq!(settle(&mut seats, 0), []);
    }

    #[test]
    fn a_wiped_voter_learns_again_though_another_is_silent() {
        assert_eq!(settle(&mut seats(&[Works, Works, Works, Absent, Wiped]), 0), [Step::Renew(4), Step::Promote(10)]);
    }

    #[test]
    fn a_leader_without_a_quorum_changes_nothing() {
        assert_eq!(settle(&mut seats(&[Works, Works, Stopped, Absent, Wiped]), 3), []);
    }

    proptest! {
        #[test]
        fn any_trouble_of_two_is_mended_and_never_leaves_fewer_than_five(
            troubles in prop::array::uniform2(prop::sample::select(&[Wiped, Absent, Stopped, Works][..])),
            should_go in prop::array::uniform5(any::<bool>()),
        ) {
            let mut seats = seats(&[troubles[0], Works, Works, troubles[1], Works]);
            seats.iter_mut().zip(should_go).for_each(|(seat, should_go)| seat.should_go = should_go);
            settle(&mut seats, 5);
            prop_assert!(seats.len() == 5 && seats.iter().all(Seat::stays));
        }
    }
}
