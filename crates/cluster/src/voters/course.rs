//! What becomes of a node's own voter: when it is founded, starts, stops or is given up.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use super::host::{Aside, Exit, Status};
use super::known::{CALLED_WITHIN, Known};
use super::membership::{MemberId, Membership, Report, Reports, VoterState};
use super::resume::{Obstacle, may_return, who_resumes};
use super::strangers::KEEP_FOLDER;
use crate::catalog::FORGETS_AFTER;
use crate::{Error, Result};

/// An etcd that exits so many times without ever finding a leader has a damaged folder.
const FAILED_STARTS_MAX: u32 = 3;
/// Or else something passing stopped it. So it is tried again if the others have found no leader in this time.
const DAMAGE_DOUBTED_AFTER: Duration = FORGETS_AFTER.saturating_mul(3);
/// An etcd that exits within this time cannot run on its log, as when that lacks what it has told its leader it had.
const STARTED_WITHIN: Duration = Duration::from_secs(10);
/// How long a voter may take to log what another has, and its node to see that.
const KEEPS_UP_WITHIN: Duration = Duration::from_secs(5);

#[derive(Debug, PartialEq)]
pub(super) enum Action {
    /// Of what only an operator can mend.
    Complain(String),
    /// Refuse to start, since another cluster runs at this one's addresses.
    GiveWay,
    Found,
    /// Start from the log, though there is no leader.
    Resume(MemberId),
    /// Start from the log beside the leader, once a quorum of the others has everything. Whatever this voter may have
    /// forgotten then does no harm, since every election needs one of those.
    Return(MemberId),
    Stop,
    /// Stop, and never vote with this log again.
    Refute,
    /// Stop, and do away with the log.
    Discard,
    /// Give a log that etcd could not run on another chance, just as a restart of the node would.
    Forgive,
}

impl Known {
    /// For a node that has no voter, or one without a leader. `state` is what it had before it asked for the `reports`, and
    /// `membership` the newest that they brought.
    pub(super) fn set_course(
        &mut self,
        state: VoterState,
        membership: &Membership,
        reports: &Reports,
        now: Instant,
    ) -> Vec<Action> {
        let is_led = reports.values().any(Report::has_leader);
        self.leaderless_since = self.leaderless_since.or(Some(now)).filter(|_| !is_led);
        let waited = now - self.leaderless_since.unwrap_or(now);
        if let Some(dispute) = self.dispute() {
            return vec![Action::Complain(dispute)];
        }
        if let Some(strangers_run) = self.outnumbered(reports.len().max(1)).filter(|_| !is_led) {
            let problem =
                "most nodes at this cluster's addresses are of another cluster, so its catalog does not start";
            let complaint = Action::Complain(format!("{problem}. {KEEP_FOLDER}"));
            return [complaint].into_iter().chain(strangers_run.then_some(Action::GiveWay)).collect();
        }
        let resuming = who_resumes(membership, reports, waited, self.latest_mark());
        let patience = if resuming == Err(Obstacle::Restarted) { CALLED_WITHIN } else { FORGETS_AFTER };
        let is_overdue = waited > patience && !membership.members.is_empty();
        let obstacle = resuming.as_ref().err().filter(|it| is_overdue && **it != Obstacle::WaitingForSilent);
        let advice = obstacle.map(|obstacle| obstacle.advice(&self.peering.command("recover")));
        self.doubt =
            advice.clone().filter(|_| matches!(obstacle, Some(Obstacle::Unproven { .. } | Obstacle::Restarted)));

        let is_outdated = self.state != state
            || self.membership.members != membership.members
            || (state != VoterState::Idle && self.log_is_ruled_out());
        // A vote is tied to the address that leads to its node, since a log may have been copied to another.
        let own = &self.peering.address;
        let leads_here = |address: &String| address == own || reports.get(address).is_some_and(|it| it.node == *own);
        let has_seat = |id| membership.members.iter().any(|member| member.id == id && leads_here(&member.address));
        let has_listened = self.has_listened(now);
        self.awaits_order = self.has_its_founders() && !self.founding.is_ordered() && !self.is_plainly_new(reports);
        let action = match state {
            _ if is_outdated => None,
            VoterState::Stopped(id, _) | VoterState::Running { id: Some(id), .. } if is_led && !has_seat(id) => {
                Some(Action::Discard)
            }
            // Voters that resume from logs of before its removal would count its vote, and elect without the best log.
            VoterState::Running { id: Some(id), .. } if self.has_removed(id) => Some(Action::Stop),
            VoterState::Idle | VoterState::Stopped(..)
                if self.has_its_founders() && !self.awaits_order && (has_listened || self.peering.is_fresh) =>
            {
                Some(Action::Found)
            }
            VoterState::Idle if self.failed_starts >= FAILED_STARTS_MAX && waited > DAMAGE_DOUBTED_AFTER => {
                (self.leaderless_since, self.failed_starts) = (None, 0);
                Some(Action::Forgive)
            }
            VoterState::Stopped(id, end) if is_led => {
                self.is_outdated =
                    !may_return(membership, reports, &self.memory.log.electorate, end, self.latest_mark());
                let votes = membership.voters().any(|member| member.id == id);
                (votes && self.could_return(&self.membership.history)).then_some(Action::Return(id))
            }
            VoterState::Stopped(id, _) if has_listened && resuming.is_ok_and(|it| it.iter().any(leads_here)) => {
                Some(Action::Resume(id))
            }
            _ => None,
        };
        advice.map(Action::Complain).into_iter().chain(action).collect()
    }

    /// Stops a voter that must not go on, with a leader or without. `is_behind` if its etcd's history lacks a mark.
    pub(super) fn check_course(&self, runs: bool, is_behind: bool) -> Vec<Action> {
        let own_nodes = || self.map.as_ref().map_or(usize::MAX, |map| map.up().count());
        if is_behind || (self.state != VoterState::Idle && self.log_is_ruled_out()) {
            vec![Action::Refute]
        } else if runs && self.dispute().is_some() {
            vec![Action::Stop]
        } else if runs && self.outnumbered(own_nodes()).is_some() {
            // It was founded on an empty disk while the cluster that has its seeds was away.
            let problem = "a larger cluster has this node's seeds, so its voter stops";
            vec![Action::Complain(format!("{problem}. {KEEP_FOLDER}")), Action::Stop]
        } else {
            Vec::new()
        }
    }

    /// Has the log never vote again. Tells whether a recovery has kept all of it.
    pub(super) fn refute_log(&mut self) -> bool {
        let is_kept = |end| self.membership.history.has_kept(self.memory.log.epoch, end);
        let is_kept = matches!(self.state, VoterState::Stopped(_, end) if is_kept(end));
        (self.memory.log.is_refuted, self.memory.log.is_kept, self.state) = (true, is_kept, VoterState::Idle);
        is_kept
    }

    /// `state` is what etcd has left. A full disk or a port that is taken is an excuse, which says nothing against its log.
    pub(super) fn note_exit(&mut self, exit: &Exit, state: VoterState, is_excused: bool) {
        let quit_after = if let (Exit::Quit(ran_for), false) = (exit, is_excused) { Some(*ran_for) } else { None };
        self.has_failed = quit_after.is_some_and(|ran_for| ran_for < STARTED_WITHIN);
        self.failed_starts = if quit_after.is_some() { self.failed_starts + 1 } else { 0 };
        self.state = if self.failed_starts < FAILED_STARTS_MAX { state } else { VoterState::Idle };
    }

    /// `None` if the running etcd has not answered.
    pub(super) fn note_status(&mut self, status: Option<Status>) {
        self.is_slow = status.is_none();
        self.leader = status.and_then(|status| status.leader);
        self.reach = self.reach.max(status.map_or(0, |status| status.reach));
        if let VoterState::Running { id, has_leader } = &mut self.state {
            (*id, *has_leader) = (status.map(|status| status.id).or(*id), self.leader.is_some());
        }
        if self.leader.is_some() {
            (self.failed_starts, self.last_change) = (0, None);
        }
        self.check_pace(None, Instant::now());
    }

    /// An etcd whose log does not keep up counts as out of touch, whatever it last said: on a stalled disk it still knows its
    /// leader. `told` is an index that another voter has reached.
    pub(super) fn check_pace(&mut self, told: Option<u64>, now: Instant) {
        let VoterState::Running { has_leader, .. } = &mut self.state else { return };
        self.owed = self.owed.into_iter().chain(told.map(|index| (index, now))).find(|(index, _)| *index > self.reach);
        *has_leader &= self.owed.is_none_or(|(_, since)| now - since < KEEPS_UP_WITHIN);
    }

    /// Takes the membership from this node's etcd, which knows best while it has a leader.
    pub(super) fn adopt(&mut self, membership: &Membership) {
        self.reach = self.reach.max(membership.as_of);
        let log = &mut self.memory.log;
        log.electorate = membership.voters().map(|voter| voter.id).collect();
        log.is_learning = false;
        log.epoch = membership.history.epoch;
        log.followed = membership.history.latest().or(log.followed);
        let is_member = |own| self.membership.members.iter().any(|member| member.id == own);
        let has_seat = matches!(self.state, VoterState::Running { id: Some(own), .. } if is_member(own));
        if membership.recency() < self.membership.recency() && !has_seat {
            // The others have gone on without it.
            if let VoterState::Running { has_leader, .. } = &mut self.state {
                *has_leader = false;
            }
        } else if !membership.lacks(self.latest_mark()) && !self.log_is_ruled_out() {
            self.membership = membership.clone();
        }
    }

    /// A log is deleted only if the catalog is known to have all of it. `state` is what etcd has left.
    pub(super) fn reason_to_keep_log(&self, state: VoterState) -> Option<Aside> {
        let log = &self.memory.log;
        match state {
            _ if (log.is_refuted && !log.is_kept) || log.is_refounding => Some(Aside::Refuted),
            _ if log.is_learning => None,
            VoterState::Stopped(_, end) if log.is_within(end, &self.membership.history) => None,
            _ => Some(Aside::Unproven),
        }
    }

    /// The learner that a leader's membership has at this node's address, unless the node must not become it.
    pub(super) fn place_as_learner(&self, membership: &Membership, runs: bool) -> Result<MemberId> {
        let member = membership.members.iter().find(|member| member.learner && member.address == self.peering.address);
        let member = member.ok_or_else(|| Error::Invalid("it is no learner in that membership".into()))?;
        // A request that was held up must not wipe the log of a later member.
        let is_stale = self.membership.recency() > membership.recency() && !self.membership.members.contains(member);
        if runs || is_stale {
            return Err(Error::Invalid("it is a voter already, or the request is stale".into()));
        }
        Ok(member.id)
    }

    /// A first seed with an empty folder may just have been wiped, so every founder must be as new as it is.
    fn has_its_founders(&self) -> bool {
        self.callers.len() >= self.peering.founders && self.would_found() && !self.knows_of_cluster()
    }

    /// Whether the empty nodes are more than any loss that a cluster survives. A silent seed may be running the cluster.
    fn is_plainly_new(&self, reports: &Reports) -> bool {
        // A seed may go by another name than its own.
        let has_called = |seed: &String| match reports.get(seed) {
            Some(report) => self.callers.contains_key(&report.node),
            None => self.callers.contains_key(seed) || self.leads_only_to_callers(seed),
        };
        let zones = BTreeSet::from_iter(self.callers.values().filter_map(|caller| caller.zone.as_ref()));
        let is_evident = self.peering.seeds.iter().all(has_called) && zones.len() != 1;
        self.founding.is_allowed() && (is_evident || self.peering.is_fresh)
    }

    /// A name's addresses of an IP version that no caller uses are no nodes'.
    fn leads_only_to_callers(&self, seed: &String) -> bool {
        let sockets = |node| self.sockets.get(node).into_iter().flatten();
        let callers = BTreeSet::from_iter(self.callers.keys().flat_map(sockets));
        let mut ends = sockets(seed).filter(|end| callers.iter().any(|it| it.is_ipv4() == end.is_ipv4())).peekable();
        ends.peek().is_some() && ends.all(|end| callers.contains(end))
    }

    /// The addresses to look up, if a seed that seems to be missing may be among the callers.
    pub(super) fn yet_to_resolve(&self) -> Vec<String> {
        let missing = Vec::from_iter(self.peering.seeds.iter().filter(|seed| !self.callers.contains_key(*seed)));
        if missing.is_empty() || !self.has_its_founders() {
            return Vec::new();
        }
        let unknown = self.callers.keys().filter(|caller| self.sockets.get(*caller).is_none_or(Vec::is_empty));
        missing.into_iter().chain(unknown).cloned().collect()
    }
}
