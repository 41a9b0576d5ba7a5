//! A recovery gives up only what its operator was told of.
//!
//! Nothing can tell voters that are gone from ones that are cut off, and those may go on acknowledging changes. So an epoch
//! *settles* the earlier ones only as far as its log reaches, or as the nodes that answered had told. A mark beyond that was
//! overlooked, and two catalogs then have a claim to be the cluster's.
//!
//! ```text
//! epoch 0 ── 1 … 90 ──┬── 91 … 140      (epoch 0, 120) is overlooked,
//!                     └── epoch 7       since epoch 7 has settled epoch 0 up to 90
//! ```
//!
//! While nodes of the two sides are in touch they are in *dispute*. Neither takes anything from the other, their voters stop
//! and keep their logs, and no node asks a catalog. It ends with a recovery that settles both, or when one side is off.

use std::time::Duration;

use tokio::time::Instant;

use super::history::{Extents, History};
use super::known::{CALLED_WITHIN, Known, Opponent};
use crate::catalog::mark::Mark;
use crate::{Error, Result};

/// Nodes without a leader keep calling on each other, so one that has been silent for so long is off.
const DISPUTED_FOR: Duration = CALLED_WITHIN.saturating_mul(2);

/// Whether a side with this history and this latest mark may have acknowledged changes that the `other` lacks. It may have been
/// recovered again since it did.
fn has_something_to_lose(side: &History, mark: Option<Mark>, other: &History) -> bool {
    other.overlooks(mark) || mark.is_some_and(|mark| mark.epoch >= side.epoch || other.lacks(mark, 0))
}

impl Known {
    /// The opponent that a node with this history and this mark is, if any.
    pub fn opposed_by(&self, theirs: &History, secured: Option<Mark>) -> Option<Opponent> {
        let ours = &self.membership.history;
        let later = if theirs.epoch > ours.epoch { theirs } else { ours };
        (later.overlooks(self.memory.secured) || later.overlooks(secured)).then(|| Opponent {
            met: Instant::now(),
            epoch: later.epoch,
            settled: later.settled.clone(),
            history: theirs.clone(),
            has_acknowledged: has_something_to_lose(theirs, secured, ours),
        })
    }

    /// The nodes that this one is in dispute with.
    pub fn opponents(&self) -> impl Iterator<Item = (&String, &Opponent)> {
        let epoch = self.recovery.as_ref().map_or(self.membership.history.epoch, |recovery| recovery.epoch);
        self.opponents.iter().filter(move |(_, it)| it.epoch >= epoch && it.met.elapsed() < DISPUTED_FOR)
    }

    /// What an operator is told, if there is a dispute.
    pub fn dispute(&self) -> Option<String> {
        let (address, _) = self.opponents().next()?;
        Some(format!(
            "the catalog was recovered without changes that had been acknowledged, and this node and {address} are on \
             different sides of that, so both catalogs stop and nothing is deleted; run `whatif cluster recover` again"
        ))
    }

    /// To be called when this side's voters have a leader. If they have one in a dispute, the other side does not reach them, and
    /// no recovery may begin beside a catalog that goes on acknowledging.
    pub fn check_for_dispute_beside_leader(&self) -> Result<()> {
        let Some((address, _)) = self.opponents().next() else { return Ok(()) };
        Err(Error::Invalid(format!(
            "this node and {address} have two catalogs, and this node's goes on, since {address} does not reach its \
             voters. To keep this node's, stop {address}. To keep the other, run the command `--via {address}`"
        )))
    }

    /// What the sides that are `given_up` by name have settled. That includes the epochs which they have kept, and whose witnesses
    /// may all be off. So no other recovery may make their marks void.
    pub fn settled_by(&self, given_up: &[String]) -> Extents {
        let opponents = self.opponents().filter(|(address, _)| given_up.contains(address));
        opponents.fold(Extents::default(), |all, (_, opponent)| all.with(&opponent.settled))
    }

    /// The node that a recovery is passed on to, since only its side has something to lose. `given_up` has a node of each side
    /// that the operator does not want.
    pub fn side_to_keep(&self, given_up: &[String]) -> Result<Option<String>> {
        let epoch_of = |named: &String| {
            let opponent = self.opponents().find(|(address, _)| *address == named);
            let mistake = || Error::Invalid(format!("this node is not in dispute with {named}"));
            opponent.map(|(_, opponent)| opponent.history.epoch).ok_or_else(mistake)
        };
        let given_up = given_up.iter().map(epoch_of).collect::<Result<Vec<_>>>()?;
        let (ours, mark) = (&self.membership.history, self.memory.secured.max(self.heard));
        let may_lose = !given_up.is_empty()
            || self.opponents().any(|(_, opponent)| has_something_to_lose(ours, mark, &opponent.history));
        match self.opponents().find(|(_, it)| it.has_acknowledged && !given_up.contains(&it.history.epoch)) {
            None => Ok(None),
            Some((address, _)) if !may_lose => Ok(Some(address.clone())),
            Some((address, _)) => Err(Error::Invalid(format!(
                "this node and {address} have two catalogs, and each may have acknowledged changes that the other lacks. \
                 To keep this node's, add `--give-up {address}`. To keep the other, run the command `--via {address}`"
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::known::Memory;
    use super::super::membership::Membership;
    use super::super::witness::Verdict;
    use super::*;
    use crate::catalog::mark::{LogEnd, Reign};

    fn mark(epoch: u64, term: u64, index: u64) -> Option<Mark> {
        Some(Mark { epoch, index, reign: Reign { term, after: 0, name: term } })
    }

    /// It has settled each of these epochs up to an index of term 2.
    fn membership(epoch: u64, settled: &[(u64, u64)]) -> Membership {
        let settled = Extents(settled.iter().map(|&(epoch, index)| (epoch, LogEnd { term: 2, index })).collect());
        Membership { as_of: 1, history: History { epoch, settled, ..History::default() }, ..Membership::default() }
    }

    fn knowing(membership: Membership, secured: Option<Mark>) -> Known {
        Known { membership, memory: Memory { secured, ..Memory::default() }, ..Known::default() }
    }

    #[test]
    fn a_witness_yields_to_a_recovery_only_if_that_has_settled_its_mark() {
        for (secured, yields) in [(mark(0, 2, 90), true), (mark(0, 2, 91), false), (mark(0, 3, 80), false)] {
            let mut known = knowing(membership(0, &[]), secured);
            let verdict = known.hear("other", None, membership(7, &[(0, 90)]), mark(7, 3, 95), true);
            assert_eq!(verdict, if yields { Verdict::Ours } else { Verdict::Disputed });
            assert_eq!([known.log_is_ruled_out(), known.dispute().is_none()], [yields; 2]);
        }
    }

    #[test]
    fn two_recoveries_from_one_epoch_do_not_overlook_each_other() {
        let mut known = knowing(membership(7, &[(0, 90)]), mark(7, 2, 95));
        assert_eq!(known.hear("other", None, membership(8, &[(0, 99)]), None, true), Verdict::Disputed);
    }

    #[test]
    fn a_recovery_that_recorded_nothing_makes_all_marks_void() {
        let mut known = knowing(membership(0, &[]), mark(0, 2, 91));
        assert_eq!(known.hear("other", None, membership(7, &[]), None, true), Verdict::Ours);
    }

    #[tokio::test(start_paused = true)]
    async fn a_recovered_catalog_stops_until_the_witness_is_off_or_another_recovery_has_settled_it() {
        let mut known = knowing(membership(7, &[(0, 90)]), None);
        known.hear("witness", None, membership(0, &[]), mark(0, 2, 91), false);
        assert!(known.dispute().is_some());
        tokio::time::advance(DISPUTED_FOR).await;
        assert!(known.dispute().is_none());
        known.hear("witness", None, membership(0, &[]), mark(0, 2, 91), false);
        assert_eq!(known.hear("other", None, membership(8, &[(0, 91)]), None, true), Verdict::Ours);
        assert!(known.dispute().is_none());
    }

    #[test]
    fn a_node_in_dispute_does_not_say_that_all_is_well_because_its_voters_have_a_leader() {
        let mut known = knowing(membership(7, &[(0, 90)]), None);
        assert_eq!(known.check_for_dispute_beside_leader(), Ok(()));
        known.hear("witness", None, membership(0, &[]), mark(0, 2, 91), false);
        assert!(known.check_for_dispute_beside_leader().unwrap_err().to_string().contains("stop witness"));
    }

    #[test]
    fn a_side_is_given_up_only_by_name_though_it_was_recovered_since_its_last_change() {
        let never_recovered = (membership(0, &[]), mark(0, 2, 120));
        let recovered_once = (membership(7, &[(0, 90)]), mark(7, 2, 95));
        let recovered_twice = (membership(8, &[(0, 90), (7, 95)]), mark(7, 2, 95));
        let recovered_late = (membership(9, &[(0, 120)]), mark(0, 2, 120));
        for (one, other) in [
            (&recovered_twice, &never_recovered),
            (&recovered_once, &recovered_late),
            (&recovered_twice, &recovered_late),
        ] {
            for ((ours, own_mark), (theirs, their_mark)) in [(one, other), (other, one)] {
                let mut known = knowing(ours.clone(), *own_mark);
                known.hear("other", None, theirs.clone(), *their_mark, false);
                assert!(
                    known.side_to_keep(&[]).is_err(),
                    "epoch {} beside {}",
                    ours.history.epoch,
                    theirs.history.epoch
                );
            }
        }
    }

    #[test]
    fn a_side_that_is_met_through_a_node_without_marks_keeps_its_claim() {
        let mut known = knowing(membership(0, &[]), mark(0, 2, 120));
        known.hear("new", None, membership(8, &[(0, 90), (7, 95)]), None, false);
        for (given_up, is_overlooked) in [(vec![], true), (vec!["new".into()], false)] {
            let mut next = membership(9, &[(0, 120)]).history;
            next.settled = next.settled.with(&known.settled_by(&given_up));
            assert_eq!(next.overlooks(mark(7, 2, 95)), is_overlooked);
        }
    }

    #[test]
    fn of_three_sides_none_is_given_up_with_another() {
        let among_three = |secured| {
            let mut known = knowing(membership(0, &[]), mark(0, 2, 120));
            for address in ["second", "its neighbour"] {
                known.hear(address, None, membership(6, &[(0, 90)]), mark(6, 2, 99), false);
            }
            known.hear("third", None, membership(8, &[(0, 90), (7, 95)]), secured, false);
            known
        };
        let names = ["second".to_owned(), "third".to_owned()];
        assert!(!among_three(None).settled_by(&names[..1]).cover(7, LogEnd { term: 2, index: 95 }));
        let refusal = among_three(mark(7, 2, 95)).side_to_keep(&names[..1]).unwrap_err();
        assert!(refusal.to_string().contains("--give-up third"));
        assert_eq!(among_three(mark(7, 2, 95)).side_to_keep(&names), Ok(None));
    }

    #[test]
    fn a_side_that_has_acknowledged_changes_is_given_up_only_by_name() {
        let recovered = |secured| {
            let mut known = knowing(membership(7, &[(0, 90)]), secured);
            known.hear("witness", None, membership(0, &[]), mark(0, 2, 91), false);
            known
        };
        assert_eq!(recovered(mark(0, 2, 80)).side_to_keep(&[]), Ok(Some("witness".into())));
        assert!(recovered(mark(7, 3, 95)).side_to_keep(&[]).is_err());
        assert!(recovered(mark(7, 3, 95)).side_to_keep(&["another".into()]).is_err());
        assert_eq!(recovered(mark(7, 3, 95)).side_to_keep(&["witness".into()]), Ok(None));
    }
}
