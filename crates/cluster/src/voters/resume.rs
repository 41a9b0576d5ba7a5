//! Which voters start again from their disks when the catalog has no quorum, as after a power cut.
//!
//! An acknowledged write is in three of five logs. If two of those disks come back old, a quorum of them
//! and one voter that merely lagged would elect a leader that has never heard of the write. But the best
//! of the five logs still has it. So the logs are compared first, and only a bare quorum is started, best
//! first. Every election among those needs the vote of the best, which Raft gives only to a log as good.
//! The voters that were left out then return beside the leader.
//!
//! That is sound only with `proof` that the best log which is there has every write. Without it the voters wait for more nodes,
//! or for an operator. Nor does any log resume behind a witness's mark (`history`), however many disks are old. A voter that
//! does not answer is waited for even with proof, but not for ever: it may know of a proposal's enactment (`proposal`).
//!
//! A log counts votes among the voters that it has, its *electorate*. Those of an old log may include former voters, which may
//! still run, and lack the one with the best log. So a log that lacks the latest mark starts only if no quorum of an electorate
//! could then be made of such logs and of former voters.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use super::membership::{EtcdMember, MemberId, Membership, Report, VoterState};
use super::proof::{Attendance, Testimony};
use crate::catalog::FORGETS_AFTER;
use crate::catalog::mark::{LogEnd, Mark};

/// Why no voter resumes.
#[derive(Debug, PartialEq)]
pub(crate) enum Obstacle {
    /// Too few answer to tell whether the others have a leader.
    OutOfTouch {
        heard: usize,
        voters: usize,
    },
    NoQuorum {
        able: usize,
        hindered: usize,
        quorum: usize,
    },
    WaitingForSilent,
    BehindWitness,
    /// Has the addresses of the members whose word is missing.
    Unproven {
        missing: Vec<String>,
    },
    /// Every voter is there, but they are few, and those that have restarted could be on old images.
    Restarted,
    FormerQuorum,
    /// The best log counts its votes among more voters than can safely start.
    OpenChange,
}

impl Obstacle {
    /// What an operator is told. `recover` is the command that goes on from the best log.
    pub fn advice(&self, recover: &str) -> String {
        let problem = match self {
            Obstacle::OutOfTouch { heard, voters } => &format!(
                "is out of reach: only {heard} of its {voters} voters answer this node. It may run without them, so look \
                 at the network first"
            ),
            Obstacle::NoQuorum { able, hindered: 0, quorum } => {
                &format!("does not start: it needs {quorum} voters with their logs, and has {able}")
            }
            Obstacle::NoQuorum { hindered, .. } => {
                return format!(
                    "the catalog does not start: {hindered} of its voters have full disks, or cannot run etcd. Free 128 \
                     MiB on each, or see their logs"
                );
            }
            Obstacle::WaitingForSilent => "does not start: some voters are silent",
            Obstacle::BehindWitness => {
                "does not start: a node has seen changes acknowledged that these voters' logs lack"
            }
            Obstacle::Unproven { missing } if missing.is_empty() => {
                "does not start: the nodes that are here cannot prove that they have its latest changes, since their logs \
                 end while its voters were being changed"
            }
            Obstacle::Unproven { missing } => &format!(
                "does not start: the nodes that are here cannot prove that they have its latest changes, since these are \
                 silent, have lost their disks or cannot start their voters: {}",
                missing.join(", ")
            ),
            Obstacle::Restarted => {
                return format!(
                    "the catalog does not start: the nodes that are here cannot prove that they have its latest changes, \
                     since half or most of its few voters have restarted, and could be on old images of their disks. If they \
                     are on their own disks, nothing is lost when you run {recover}"
                );
            }
            Obstacle::FormerQuorum => "does not start: too many logs are from before the voters were last changed",
            Obstacle::OpenChange => "does not start: it stopped while a voter was being removed, and elects no leader",
        };
        format!(
            "the catalog {problem}. Start the other nodes on their own disks or, if those are gone for good, run {recover}"
        )
    }
}

/// The addresses whose stopped voters are to start. `reports` has the nodes that were asked and answered.
/// `waited` is how long none has had a leader, and `secured` is the latest mark that any node has told of.
pub(crate) fn who_resumes(
    membership: &Membership,
    reports: &BTreeMap<String, Report>,
    waited: Duration,
    secured: Option<Mark>,
) -> Result<Vec<String>, Obstacle> {
    let (mut running, mut stopped, mut hindered) = (Vec::new(), Vec::new(), Vec::new());
    let mut silent = 0;
    let mut laggards = Vec::new();
    for member in membership.voters() {
        match reports.get(&member.address).map(|report| (report.state, report)) {
            Some((VoterState::Running { id, .. }, report)) if id == Some(member.id) => {
                running.push(report.reach);
                let lags = secured.is_some_and(|mark| report.reach < mark.index);
                laggards.extend(lags.then_some((member.id, &report.electorate[..])));
            }
            Some((VoterState::Stopped(id, end), report)) if id == member.id => match report.disk.cannot_resume {
                true => hindered.push(end),
                false => stopped.push((Reverse(end), &member.address, member.id)),
            },
            Some(_) => {}
            None => silent += 1,
        }
    }
    let (able, quorum) = (running.len() + stopped.len(), membership.quorum());
    if silent >= quorum {
        let voters = membership.voters().count();
        return Err(Obstacle::OutOfTouch { heard: voters - silent, voters });
    } else if able < quorum {
        return Err(Obstacle::NoQuorum { able, hindered: hindered.len(), quorum });
    }
    stopped.sort_unstable();
    let best = stopped.first().map_or(LogEnd::default(), |(Reverse(end), ..)| *end);
    let is_reached = |end: LogEnd| end <= best || running.iter().any(|reach| end.index <= *reach);
    // A voter that cannot start is as good as silent, if it has what the others have not.
    let ahead = hindered.into_iter().filter(|end| !is_reached(*end)).count();
    if silent + ahead > 0 && waited < FORGETS_AFTER {
        return Err(Obstacle::WaitingForSilent);
    }
    if secured.is_some_and(|mark| !is_reached(mark.end())) {
        return Err(Obstacle::BehindWitness);
    }
    let (attendance, missing) = attendance(membership, reports, is_reached);
    if !attendance.proves_current() {
        return Err(if attendance.is_complete() { Obstacle::Restarted } else { Obstacle::Unproven { missing } });
    }
    stopped.retain(|&(Reverse(end), address, id)| {
        if secured.is_some_and(|mark| end < mark.end()) {
            laggards.push((id, &reports[address].electorate));
            let lags = |id| laggards.iter().any(|(laggard, _)| *laggard == id);
            if laggards.iter().any(|(_, electorate)| could_elect(electorate, membership, lags)) {
                laggards.pop();
                return false;
            }
        }
        true
    });
    if running.len() + stopped.len() < quorum {
        return Err(Obstacle::FormerQuorum);
    }
    // If the last change of members is missing from the membership, its quorum is one too few, and elects no one.
    let is_too_few = attendance.has_later_change && running.len() == quorum && waited > 2 * FORGETS_AFTER;
    // So it is if the membership has a removal that etcd does not know to be committed.
    let is_stuck = !attendance.has_later_change && running.len() == quorum && waited > FORGETS_AFTER;
    let open_change = logs_with_open_change(membership, reports).filter(|_| is_stuck);
    // Nothing was acknowledged after that. A quorum can now pass one log by, so two must reach it.
    if open_change.is_some_and(|logs| stopped.is_empty() || logs < 2) {
        return Err(Obstacle::OpenChange);
    }
    let needed = quorum + usize::from(is_too_few || open_change.is_some());
    Ok(stopped.into_iter().map(|(_, address, ..)| address.clone()).take(needed.saturating_sub(running.len())).collect())
}

/// If the best log that runs has yet to note that its last change of members is committed: how many that run have that change.
/// One that ends in another term may have other entries at the same indexes.
fn logs_with_open_change(membership: &Membership, reports: &BTreeMap<String, Report>) -> Option<usize> {
    let logs = membership.voters().filter_map(|voter| reports.get(&voter.address));
    let running = logs.filter(|report| matches!(report.state, VoterState::Running { .. }));
    let best = running.clone().max_by_key(|report| (report.term, report.reach, !report.has_open_change))?;
    best.has_open_change
        .then(|| running.filter(|it| it.term == best.term && it.reach >= best.members_changed_at).count())
}

/// Also names the members that are missing. `is_reached` tells whether a log that can start ends there or later.
fn attendance(
    membership: &Membership,
    reports: &BTreeMap<String, Report>,
    is_reached: impl Fn(LogEnd) -> bool,
) -> (Attendance, Vec<String>) {
    // A log that cannot start, such as a learner's, may have the very write that the others lack.
    let is_covered = |report: &Report| match report.state {
        VoterState::Idle => true,
        VoterState::Stopped(_, end) => is_reached(end),
        VoterState::Running { .. } => is_reached(LogEnd { index: report.reach, ..membership.end() }),
    };
    let log_of = |member: &EtcdMember| {
        reports.get(&member.address).filter(|report| match report.state {
            VoterState::Stopped(id, _) | VoterState::Running { id: Some(id), .. } => id == member.id,
            _ => false,
        })
    };
    let logs = membership.voters().filter_map(log_of);
    let missing = membership.members.iter().filter(|member| !log_of(member).is_some_and(is_covered));
    let attendance = Attendance {
        voters: membership.voters().map(|it| log_of(it).map_or(Testimony::Missing, |it| it.testimony)).collect(),
        ahead: logs.clone().filter(|report| !is_covered(report)).count(),
        has_later_change: logs.clone().any(|report| report.members_changed_at > membership.as_of),
        covers_learners: missing.clone().all(|member| !member.learner),
        reaches_membership: is_reached(membership.end()),
    };
    let missing = missing.map(|member| member.address.clone()).collect();
    (attendance, missing)
}

/// Whether a stopped log, which has this electorate and end, may start beside the voters that have a leader. It may not if it lags, and
/// could elect another without them.
pub(crate) fn may_return(
    membership: &Membership,
    reports: &BTreeMap<String, Report>,
    electorate: &[MemberId],
    end: LogEnd,
    secured: Option<Mark>,
) -> bool {
    let is_led = |id| reports.values().any(|it| it.state == VoterState::Running { id: Some(id), has_leader: true });
    // Among the present voters, the quorum that it waits for is enough, whatever their nodes report just now.
    let is_present = electorate.len() == membership.voters().count()
        && membership.voters().all(|voter| electorate.contains(&voter.id));
    is_present || secured.is_none_or(|mark| end >= mark.end()) || !could_elect(electorate, membership, |id| !is_led(id))
}

/// Whether former voters, and present ones that may lag, are a quorum of an electorate.
fn could_elect(electorate: &[MemberId], membership: &Membership, may_lag: impl Fn(MemberId) -> bool) -> bool {
    let is_former = |id| membership.voters().all(|voter| voter.id != id);
    electorate.iter().filter(|id| is_former(**id) || may_lag(**id)).count() > electorate.len() / 2
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::catalog::mark::Reign;

    type Reports = BTreeMap<String, Report>;

    fn membership() -> Membership {
        let member = |id| EtcdMember { id, address: format!("voter-{id}"), learner: false };
        Membership { as_of: 1, members: (0..5).map(member).collect(), ..Membership::default() }
    }

    /// Voters past the last index are silent.
    fn stopped(indexes: &[u64]) -> Reports {
        let state = |id, index| VoterState::Stopped(id, LogEnd { term: 1, index });
        let report = |id, index| Report {
            state: state(id, index),
            reach: index,
            testimony: Testimony::FromDisk,
            ..Report::default()
        };
        (0..).zip(indexes).map(|(id, index)| (format!("voter-{id}"), report(id, *index))).collect()
    }

    fn of(reports: &mut Reports, id: MemberId) -> &mut Report {
        reports.get_mut(&format!("voter-{id}")).unwrap()
    }

    fn start(reports: &mut Reports, id: MemberId) {
        of(reports, id).state = VoterState::Running { id: Some(id), has_leader: false };
    }

    fn numbers(addresses: Vec<String>) -> Vec<MemberId> {
        addresses.iter().map(|address| address.trim_start_matches("voter-").parse().unwrap()).collect()
    }

    /// Only their etcds have stopped, and not their nodes.
    fn first_hand(mut reports: Reports) -> Reports {
        reports.values_mut().for_each(|report| report.testimony = Testimony::FirstHand);
        reports
    }

    fn is_proven(reports: &Reports) -> bool {
        let resuming = who_resumes(&membership(), reports, FORGETS_AFTER, None);
        assert!(matches!(resuming, Ok(_) | Err(Obstacle::Unproven { .. })), "{resuming:?}");
        resuming.is_ok()
    }

    fn at_once(reports: &Reports) -> Result<Vec<MemberId>, Obstacle> {
        who_resumes(&membership(), reports, Duration::ZERO, None).map(numbers)
    }

    fn at_last(reports: &Reports, secured_index: u64) -> Result<Vec<MemberId>, Obstacle> {
        let mark = Mark { epoch: 0, index: secured_index, reign: Reign { term: 1, after: 0, name: 7 } };
        who_resumes(&membership(), reports, FORGETS_AFTER, Some(mark)).map(numbers)
    }

    #[test]
    fn a_voter_that_is_still_booting_is_waited_for() {
        let reports = first_hand(stopped(&[1, 1, 8, 8]));
        assert_eq!(at_once(&reports), Err(Obstacle::WaitingForSilent));
        assert_eq!(at_last(&reports, 8), Ok(vec![2, 3, 0]));
    }

    #[test]
    fn a_node_that_may_be_cut_off_does_not_say_that_the_catalog_is_down() {
        assert_eq!(at_last(&stopped(&[9, 9]), 9), Err(Obstacle::OutOfTouch { heard: 2, voters: 5 }));
        let mut reports = stopped(&[9, 9, 9]);
        of(&mut reports, 2).state = VoterState::Idle;
        assert_eq!(at_last(&reports, 9), Err(Obstacle::NoQuorum { able: 2, hindered: 0, quorum: 3 }));
    }

    #[test]
    fn a_voter_does_not_resume_beside_a_quorum() {
        let mut reports = stopped(&[9; 5]);
        (1..4).for_each(|id| start(&mut reports, id));
        assert_eq!(at_once(&reports), Ok(vec![]));
    }

    #[test]
    fn a_fourth_voter_resumes_if_etcd_still_counts_six_and_no_quorum_would_lack_the_removal() {
        for (indexes, fourth) in [([9, 9, 9, 8, 8], Ok(vec![3])), ([9, 8, 8, 1, 1], Err(Obstacle::OpenChange))] {
            let mut reports = stopped(&indexes);
            (0..3).for_each(|id| start(&mut reports, id));
            for report in reports.values_mut().filter(|report| report.reach == 9) {
                (report.members_changed_at, report.has_open_change) = (9, true);
            }
            let membership = Membership { as_of: 9, ..membership() };
            assert_eq!(who_resumes(&membership, &reports, Duration::MAX, None).map(numbers), fourth);
            of(&mut reports, 0).term += 1;
            assert_eq!(who_resumes(&membership, &reports, Duration::MAX, None), Err(Obstacle::OpenChange));
        }
    }

    #[test]
    fn a_copy_of_a_log_at_another_address_does_not_resume() {
        let mut reports = stopped(&[9; 6]);
        of(&mut reports, 5).state = VoterState::Stopped(0, LogEnd { term: 1, index: 10 });
        assert_eq!(at_once(&reports), Ok(vec![0, 1, 2]));
    }

    #[test]
    fn no_log_resumes_behind_a_witness() {
        let mut reports = first_hand(stopped(&[90, 91, 92]));
        assert_eq!(at_last(&reports, 93), Err(Obstacle::BehindWitness));
        assert_eq!(at_last(&reports, 92), Ok(vec![2, 1, 0]));
        start(&mut reports, 2);
        assert_eq!(at_last(&reports, 93), Err(Obstacle::BehindWitness));
        assert_eq!(at_last(&reports, 92), Ok(vec![1, 0]));
    }

    #[test]
    fn four_voters_resume_only_if_three_have_run_throughout() {
        let mut reports = stopped(&[9; 4]);
        for id in 0..3 {
            assert_eq!(at_last(&reports, 9), Err(Obstacle::Unproven { missing: vec!["voter-4".into()] }));
            of(&mut reports, id).testimony = Testimony::FirstHand;
        }
        assert!(is_proven(&reports));
    }

    #[test]
    fn three_voters_resume_only_if_all_have_run_throughout() {
        let mut reports = first_hand(stopped(&[9; 3]));
        assert!(is_proven(&reports));
        of(&mut reports, 0).testimony = Testimony::FromDisk;
        assert!(!is_proven(&reports));
    }

    #[test]
    fn two_voters_without_room_may_alone_have_a_write() {
        let mut reports = stopped(&[10, 10, 9, 9, 9]);
        (0..2).for_each(|id| of(&mut reports, id).disk.cannot_resume = true);
        assert!(!is_proven(&reports));
    }

    #[test]
    fn four_voters_or_fewer_resume_only_if_at_most_one_of_several_has_restarted() {
        for voters in 1..=4 {
            let few = Membership { members: membership().members[..voters].to_vec(), ..membership() };
            for restarted in 0..=voters {
                let mut reports = first_hand(stopped(&[9; 4]));
                (0..restarted as u64).for_each(|id| of(&mut reports, id).testimony = Testimony::FromDisk);
                let obstacle = who_resumes(&few, &reports, FORGETS_AFTER, None).err();
                assert_eq!(
                    obstacle,
                    (restarted >= few.quorum().min(2)).then_some(Obstacle::Restarted),
                    "{restarted} of {voters}"
                );
            }
        }
    }

    #[test]
    fn two_that_remember_three_nodes_may_be_on_images_from_before_there_were_five() {
        let three = Membership { members: membership().members[..3].to_vec(), ..membership() };
        let obstacle = |reports: Reports| who_resumes(&three, &reports, FORGETS_AFTER, None).err();
        assert_eq!(obstacle(stopped(&[9; 2])), Some(Obstacle::Unproven { missing: vec!["voter-2".into()] }));
        assert_eq!(obstacle(first_hand(stopped(&[9; 2]))), None);
    }

    #[test]
    fn a_founding_that_was_interrupted_goes_on() {
        let first_voter = Membership { members: membership().members[..1].to_vec(), ..membership() };
        for (testimony, resumes) in [(Testimony::FromDisk, false), (Testimony::Founding, true)] {
            let mut reports = stopped(&[9]);
            of(&mut reports, 0).testimony = testimony;
            assert_eq!(who_resumes(&first_voter, &reports, Duration::ZERO, None).is_ok(), resumes);
        }
    }

    #[test]
    fn three_old_logs_do_not_all_start_however_long_they_have_waited_for_the_best() {
        let resuming = who_resumes(&membership(), &stopped(&[1, 1, 1, 9, 1]), Duration::MAX, None);
        assert_eq!(resuming.map(numbers), Ok(vec![3, 0, 1]));
    }

    #[test]
    fn logs_that_lag_do_not_resume_as_a_quorum_of_former_voters() {
        // Voter 0 has taken the place of voter 9, which voters 1 and 2 do not know.
        let mut reports = first_hand(stopped(&[120, 90, 91]));
        (1..3).for_each(|id| of(&mut reports, id).electorate = vec![9, 1, 2, 3, 4]);
        assert_eq!(at_last(&reports, 120), Err(Obstacle::FormerQuorum));
        assert_eq!(at_last(&reports, 91), Ok(vec![0, 2, 1]));
        start(&mut reports, 2);
        assert_eq!(at_last(&reports, 120), Err(Obstacle::FormerQuorum));
        of(&mut reports, 1).electorate = vec![0, 1, 2, 3, 4];
        of(&mut reports, 2).electorate = vec![0, 1, 2, 3, 4];
        assert_eq!(at_last(&reports, 120), Ok(vec![0, 1]));
    }

    #[test]
    fn a_log_that_lags_does_not_return_if_former_voters_could_elect_with_it() {
        let mut reports = stopped(&[90; 5]);
        (1..4).for_each(|id| of(&mut reports, id).state = VoterState::Running { id: Some(id), has_leader: true });
        let mark = Mark { epoch: 0, index: 120, reign: Reign { term: 1, after: 0, name: 7 } };
        let returns = |electorate: &[MemberId], index| {
            may_return(&membership(), &reports, electorate, LogEnd { term: 1, index }, Some(mark))
        };
        assert!(returns(&[0, 1, 2, 3, 4], 90) && returns(&[0, 1, 2, 3, 9], 90) && returns(&[0, 1, 2, 9, 4], 120));
        assert!(!returns(&[0, 1, 2, 9, 4], 90) && !returns(&[0], 90));
        assert!(may_return(&membership(), &Reports::new(), &[0, 1, 2, 3, 4], LogEnd::default(), Some(mark)));
    }

    #[test]
    fn a_voter_without_room_passes_its_place_on() {
        for (first_index, now) in [(9, Ok(vec![2, 3, 4])), (10, Err(Obstacle::WaitingForSilent))] {
            let mut reports = stopped(&[first_index, 9, 9, 9, 9]);
            (0..2).for_each(|id| of(&mut reports, id).disk.cannot_resume = true);
            assert_eq!(at_once(&reports), now);
            assert_eq!(at_last(&reports, 9), Ok(vec![2, 3, 4]));
        }
    }

    proptest! {
        #[test]
        fn a_bare_quorum_with_the_best_log_resumes_in_whatever_order_they_look(
            indexes in prop::array::uniform5(0..4u64),
            wiped in prop::collection::btree_set(0..5u64, 0..3),
            turns in prop::collection::vec(0..5u64, 0..20),
        ) {
            let mut reports = if wiped.is_empty() { stopped(&indexes) } else { first_hand(stopped(&indexes)) };
            wiped.iter().for_each(|id| of(&mut reports, *id).state = VoterState::Idle);
            let mut started = Vec::new();
            for me in turns.into_iter().chain(0..5) {
                if at_once(&reports).is_ok_and(|chosen| chosen.contains(&me)) {
                    start(&mut reports, me);
                    started.push(indexes[me as usize]);
                }
            }
            let best = (0..5).filter(|id| !wiped.contains(id)).map(|id| indexes[id as usize]).max();
            prop_assert_eq!((started.len(), started.into_iter().max()), (3, best));
        }
    }
}
