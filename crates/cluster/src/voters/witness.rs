//! What a node believes of what others tell it. Every question and every reply comes in through [`Known::hear`].
//!
//! A membership counts only if it is of this node's cluster, and of a `history` that has every mark which the node knows.
//! Of two histories, the one with the later mark goes on. The other's voters stop, and keep their logs for an operator.

use super::history::{Extents, History};
use super::known::Known;
use super::membership::{MemberId, Membership, VoterState};
use super::proof::Testimony;
use crate::catalog::mark::Mark;

#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    Stranger,
    /// It is on the other side of a `dispute`.
    Disputed,
    /// It lacks the latest mark, and will stop when it hears of that.
    Behind,
    /// It has the latest mark, but lacks an earlier one that this node is a witness of.
    Rival,
    Ours,
}

impl Known {
    /// Makes this node a witness that more voters than a bare quorum have a mark.
    pub fn witness(&mut self, mark: Option<Mark>) {
        // One of a later epoch would take the place of a mark that this epoch may have overlooked.
        if mark > self.memory.secured && mark.is_some_and(|mark| mark.epoch <= self.membership.history.epoch) {
            self.memory.secured = mark;
        }
    }

    pub fn latest_mark(&self) -> Option<Mark> {
        self.memory.secured.max(self.heard).filter(|mark| mark.epoch >= self.membership.history.epoch)
    }

    pub fn testimony(&self) -> Testimony {
        if self.map.is_some() && self.knows_its_log { Testimony::FirstHand } else { Testimony::FromDisk }
    }

    /// Whether this node's log can never become part of the history that is to go on.
    pub fn log_is_ruled_out(&self) -> bool {
        let log = &self.memory.log;
        let has_forked =
            |mark: Mark| mark.epoch == log.epoch && log.followed.is_some_and(|reign| mark.rules_out(reign));
        let rules_out = |mark: Mark| mark.epoch > log.epoch || has_forked(mark);
        self.recovery.is_none()
            && (log.epoch < self.membership.history.epoch || self.latest_mark().is_some_and(rules_out))
    }

    /// Whether this node's stopped voter could start again beside the leader of this history.
    pub fn could_return(&self, history: &History) -> bool {
        let is_sound = !self.has_failed && !self.is_outdated && !self.disk.cannot_resume;
        is_sound && matches!(self.state, VoterState::Stopped(_, end) if self.memory.log.is_within(end, history))
    }

    /// Whether the membership is known to have gone on without this node's voter. One that founds a catalog, or recovers it,
    /// is ahead of any membership.
    pub fn has_removed(&self, own: MemberId) -> bool {
        let is_current = self.membership.as_of > 0 && self.memory.log.epoch <= self.membership.history.epoch;
        is_current && self.recovery.is_none() && self.membership.members.iter().all(|member| member.id != own)
    }

    /// `cluster` is the one that this node is tied to.
    pub fn hear(
        &mut self,
        from: &str,
        cluster: Option<u64>,
        theirs: Membership,
        secured: Option<Mark>,
        is_led: bool,
    ) -> Verdict {
        self.opponents.remove(from);
        if cluster.or(self.membership.cluster).zip(theirs.cluster).is_some_and(|(ours, theirs)| ours != theirs) {
            // An empty node may have asked a stranger first.
            if cluster.is_some() || self.state != VoterState::Idle || !is_led {
                return Verdict::Stranger;
            }
            self.membership = Membership::default();
            self.memory.secured = None;
            self.heard = None;
            self.told = Extents::default();
        }
        secured.iter().for_each(|mark| self.told.extend(mark.epoch, mark.end()));
        if let Some(opponent) = self.opposed_by(&theirs.history, secured) {
            self.opponents.insert(from.into(), opponent);
            return Verdict::Disputed;
        }
        // A mark of a later epoch counts only with the history that says what that epoch has settled.
        self.heard = self.heard.max(secured.filter(|mark| mark.epoch <= theirs.history.epoch));
        if self.membership.lacks(self.latest_mark()) {
            // Its addresses are still the best guess, but any other membership is to outrank it.
            self.membership.as_of = 0;
            self.membership.history.reigns.clear();
        }
        if theirs.lacks(self.latest_mark()) {
            return Verdict::Behind;
        } else if theirs.lacks(self.memory.secured) {
            return Verdict::Rival;
        }
        // A voter that has a leader knows best, unless the others have gone on without it.
        let is_passed_over = |own| is_led && theirs.members.iter().all(|member| member.id != own);
        let is_in_touch =
            matches!(self.state, VoterState::Running { id: Some(own), has_leader: true } if !is_passed_over(own));
        if theirs.recency() > self.membership.recency()
            && (!is_in_touch || theirs.history.epoch > self.membership.history.epoch)
        {
            self.membership = theirs;
        }
        if self.heard.is_some_and(|heard| self.membership.history.has(heard))
            && !self.membership.lacks(self.memory.secured)
        {
            self.memory.secured = self.memory.secured.max(self.heard);
        }
        Verdict::Ours
    }
}

#[cfg(test)]
mod tests {
    use super::super::known::{Memory, OwnLog};
    use super::super::membership::EtcdMember;
    use super::*;
    use crate::catalog::mark::Reign;

    const FIRST: Reign = Reign { term: 2, after: 1, name: 0xa7 };
    const FORK: Reign = Reign { term: 3, after: 90, name: 0x3c };
    const ACKNOWLEDGED: Option<Mark> = Some(Mark { epoch: 0, index: 120, reign: FIRST });

    fn membership(cluster: u64, as_of: u64, reigns: &[Reign]) -> Membership {
        Membership {
            as_of,
            members: vec![EtcdMember { id: as_of, address: "voter".into(), learner: false }],
            cluster: Some(cluster),
            etcd_cluster: None,
            history: History { reigns: reigns.to_vec(), ..History::default() },
        }
    }

    fn knowing(membership: Membership, secured: Option<Mark>) -> Known {
        let log = OwnLog { followed: membership.history.latest(), ..OwnLog::default() };
        Known { membership, memory: Memory { secured, log }, ..Known::default() }
    }

    #[test]
    fn nothing_is_taken_from_another_cluster() {
        let mut known = knowing(membership(1, 10, &[FORK]), None);
        assert_eq!(known.hear("other", Some(1), membership(2, 500, &[FIRST]), ACKNOWLEDGED, true), Verdict::Stranger);
        assert_eq!((known.membership.as_of, known.latest_mark()), (10, None));
    }

    #[test]
    fn an_empty_node_that_has_met_a_stranger_goes_with_the_catalog_that_runs() {
        let mut known = Known::default();
        assert_eq!(known.hear("other", None, membership(2, 500, &[FIRST]), ACKNOWLEDGED, false), Verdict::Ours);
        assert_eq!(known.hear("other", None, membership(1, 95, &[FORK]), None, false), Verdict::Stranger);
        assert_eq!(known.hear("other", None, membership(1, 95, &[FORK]), None, true), Verdict::Ours);
        assert_eq!(known.membership.as_of, 95);
    }

    #[test]
    fn a_witness_does_not_follow_an_old_catalog_however_long_that_has_run() {
        let mut known = knowing(membership(1, 100, &[FIRST]), ACKNOWLEDGED);
        assert_eq!(known.hear("other", Some(1), membership(1, 9000, &[FIRST, FORK]), None, true), Verdict::Behind);
        assert!(known.membership.as_of == 100 && !known.log_is_ruled_out());
    }

    #[test]
    fn an_old_catalog_gives_way_to_a_witness() {
        let mut known = knowing(membership(1, 9000, &[FIRST, FORK]), None);
        assert_eq!(known.hear("other", Some(1), membership(1, 100, &[FIRST]), ACKNOWLEDGED, false), Verdict::Ours);
        assert!(known.membership.as_of == 100 && known.log_is_ruled_out());
    }

    #[test]
    fn a_witness_stays_out_of_a_catalog_that_has_acknowledged_other_changes() {
        let mut known = knowing(membership(1, 100, &[FIRST]), ACKNOWLEDGED);
        let later = Some(Mark { epoch: 0, index: 8000, reign: FORK });
        assert_eq!(known.hear("other", Some(1), membership(1, 9000, &[FIRST, FORK]), later, true), Verdict::Rival);
        assert_eq!(known.memory.secured, ACKNOWLEDGED);
    }
}
