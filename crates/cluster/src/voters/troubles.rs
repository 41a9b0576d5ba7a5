//! How a leader tells a member that is slow or about to return from one that is gone.
//!
//! A successor must be sent the whole database, which a catalog that is short of time can least afford. So a member is given
//! longer while it stores something, and the time for which the leader was held up itself counts against nobody.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use super::discovery::{CALM_ROUND_EVERY, REPORT_WITHIN};
use super::membership::{EtcdMember, MemberId, Membership, Report, VoterState};
use super::succession::Condition;

/// How long a member may be silent, or a voter out of touch with its leader, before it is replaced.
const ABSENT_FOR_MAX: Duration = Duration::from_secs(5);
/// How long a learner may store nothing, a stopped voter take to return, and one that stores something be too slow to answer.
const STALLED_FOR_MAX: Duration = Duration::from_secs(20);
/// A learner that has not caught up by then is slower than the catalog grows.
const LEARNING_FOR_MAX: Duration = Duration::from_secs(1800);
/// A leader that has not looked at its members for so long was held up, by its machine or by a slow quorum.
const HELD_UP_AFTER: Duration = CALM_ROUND_EVERY.saturating_mul(2);

/// What one round has heard of a member.
pub(super) struct Sighting {
    pub report: Option<Report>,
    /// Its etcd may have a leader though its node is silent.
    pub works: bool,
}

/// The members that are not doing their job.
#[derive(Default)]
pub(super) struct Troubles {
    by_member: BTreeMap<MemberId, Trouble>,
    looked: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Trouble {
    since: Instant,
    answered: Instant,
    /// When it was first heard to be about to return, if it still is.
    returning: Option<Instant>,
    /// The last that it has reported, and when that changed.
    progress: (u64, Instant),
}

impl Trouble {
    fn new(now: Instant) -> Trouble {
        Trouble { since: now, answered: now, returning: None, progress: (0, now) }
    }

    fn note(&mut self, report: &Report, now: Instant) {
        self.answered = now;
        self.returning = self.returning.or(Some(now)).filter(|_| report.is_returning);
        if report.disk.progress != self.progress.0 {
            self.progress = (report.disk.progress, now);
        }
    }

    fn is_about_to_return(&self, now: Instant) -> bool {
        self.returning.is_some_and(|since| now - since < STALLED_FOR_MAX)
    }

    /// Whether a voter has been out of touch for too long. `is_alive` if it shows that it is only slow.
    fn is_overdue(&self, is_alive: bool, now: Instant) -> bool {
        now - self.since > if is_alive { STALLED_FOR_MAX } else { ABSENT_FOR_MAX }
    }

    fn is_hopeless_learner(&self, now: Instant) -> bool {
        now - self.answered > ABSENT_FOR_MAX
            || now - self.progress.1 > STALLED_FOR_MAX
            || now - self.since > LEARNING_FOR_MAX
    }
}

impl Troubles {
    pub fn is_empty(&self) -> bool {
        self.by_member.is_empty()
    }

    pub fn is_silent(&self, member: &EtcdMember, now: Instant) -> bool {
        self.by_member.get(&member.id).is_some_and(|trouble| now - trouble.answered >= REPORT_WITHIN / 2)
    }

    /// Before the members of a `look` are judged. Tells whether the leader was held up.
    pub fn begin(&mut self, membership: &Membership, look: &Range<Instant>) -> bool {
        self.by_member.retain(|id, _| membership.members.iter().any(|member| member.id == *id));
        let away = look.start - self.looked.replace(look.end).unwrap_or(look.start);
        for it in self.by_member.values_mut().filter(|_| away > HELD_UP_AFTER) {
            let times = [&mut it.since, &mut it.answered, &mut it.progress.1].into_iter().chain(&mut it.returning);
            times.for_each(|time| *time += away);
        }
        away > HELD_UP_AFTER
    }

    /// Also tells whether the member's node is given up. `is_down` if the map has it so.
    pub fn judge(
        &mut self,
        member: &EtcdMember,
        seen: &Sighting,
        is_down: bool,
        look: &Range<Instant>,
    ) -> (Condition, bool) {
        let now = look.end;
        let mut trouble = self.by_member.remove(&member.id).unwrap_or(Trouble::new(look.start));
        seen.report.iter().for_each(|report| trouble.note(report, now));
        if member.learner || !seen.works || seen.report.is_none() {
            self.by_member.insert(member.id, trouble);
        }
        let is_alive = seen.works || now - trouble.progress.1 <= ABSENT_FOR_MAX;
        // Writes wait for a full set of voters, so a silent one whose node is down already is not waited for.
        let is_absent = (seen.report.is_none() && is_down) || trouble.is_overdue(is_alive, now);
        let condition = match seen.report.as_ref().map(|report| report.state) {
            Some(VoterState::Stopped(id, _)) if id == member.id => {
                if !member.learner && trouble.is_about_to_return(now) {
                    Condition::Troubled
                } else {
                    Condition::Stopped
                }
            }
            Some(VoterState::Idle | VoterState::Stopped(..)) => Condition::Wiped,
            _ if member.learner && trouble.is_hopeless_learner(now) => Condition::Absent,
            _ if seen.works => Condition::Works,
            _ if is_absent && !member.learner => Condition::Absent,
            _ => Condition::Troubled,
        };
        (condition, seen.report.is_none() && is_absent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voter_gets_time_to_return_however_long_it_was_away() {
        let left = Instant::now();
        let (mut trouble, back) = (Trouble::new(left), left + Duration::from_secs(3600));
        trouble.note(&Report { is_returning: true, ..Report::default() }, back);
        assert!(trouble.is_about_to_return(back) && !trouble.is_about_to_return(back + STALLED_FOR_MAX));
    }

    #[test]
    fn a_learner_is_given_up_only_when_it_stores_nothing_more() {
        let began = Instant::now();
        let (mut trouble, mut report) = (Trouble::new(began), Report::default());
        for second in 0..=120 {
            let now = began + Duration::from_secs(second);
            report.disk.progress = second.min(99);
            trouble.note(&report, now);
            assert_eq!(trouble.is_hopeless_learner(now), second == 120);
        }
    }
}
