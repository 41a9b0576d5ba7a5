//! How a node keeps up with who the voters are: whom it asks, how often, and what it is told.
//!
//! A node without a vote asks the voters' nodes, and never their etcds. It asks one at a time, and everyone only when none
//! has had a leader for a while. Every pace stretches with the cluster, so the voters get as many calls at any size.
//!
//! A catalog begins with one voter, or with a bare quorum after a power cut, and could not add the others under the load
//! of all nodes. So a starting node joins only once a voter has said that the catalog is *open*.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use super::known::{Caller, Known};
use super::membership::{Call, Membership, Report, Reports, VoterState};
use super::proof::Testimony;
use crate::catalog::ledger::checksum;
use crate::placement::{Map, Member, polling_interval};
use crate::retry::Backoff;

/// How long a node or its etcd may take to say how it is.
pub(crate) const REPORT_WITHIN: Duration = Duration::from_secs(2);
pub(super) const BUSY_ROUND_EVERY: Duration = Duration::from_millis(100);
pub(super) const CALM_ROUND_EVERY: Duration = Duration::from_secs(1);
const MEMBERSHIP_CHECK_EVERY: Duration = Duration::from_secs(60);
const FIRST_NODES_ASKED: usize = 8;
/// Votes go to the first nodes in line, so the former voters are among those.
const DOWN_NODES_TOLD: usize = 32;
/// A node that waits to join asks so many times in a polling interval. The voters have little else to do then.
const POLLS_WHILE_WAITING: u32 = 3;
/// In polling intervals: how long a node goes without word of a leader before it asks everyone, and without any doubt
/// before it asks at all.
const POLLS_BEFORE_SURVEY: u32 = 3;
const POLLS_BETWEEN_CHECKS: u32 = 30;
/// A catalog opens without all its voters once it has had a leader for so long.
const OPENS_SHORT_AFTER: Duration = Duration::from_secs(5);
/// A new one gets no map without them anyway, and waits until its members have not changed for so long.
const NEW_OPENS_SHORT_AFTER: Duration = Duration::from_secs(30);

/// The time until a node's next round.
pub(super) struct Pause {
    pub least: Duration,
    /// If nothing gives cause for one sooner.
    pub most: Duration,
    /// Between a doubt, which all nodes may have at once, and the round.
    pub after_doubt: Duration,
}

impl Known {
    pub fn report(&self) -> Report {
        let cluster = self.cluster.get().copied().or(self.membership.cluster);
        let is_founding = cluster.is_none()
            && !self.has_heard_of_a_map
            && self.state != VoterState::Idle
            && self.callers.len() >= self.peering.founders;
        Report {
            node: self.peering.address.clone(),
            state: self.state,
            membership: Membership { cluster, ..self.membership.clone() },
            secured: self.memory.secured,
            disk: self.disk,
            reach: self.reach,
            term: self.resumed_in.max(self.memory.log.followed.map_or(0, |reign| reign.term)),
            is_returning: self.could_return(&self.membership.history),
            electorate: self.memory.log.electorate.clone(),
            members_changed_at: self.last_change.map_or(u64::MAX, |change| change.index),
            has_open_change: self.last_change.is_some_and(|change| change.is_open),
            testimony: if is_founding { Testimony::Founding } else { self.testimony() },
            is_open: self.is_open && self.voting().votes_here,
            is_slow: self.is_slow && matches!(self.state, VoterState::Running { .. }),
            is_leaving: self.is_leaving,
            nodes: self.map.as_ref().map_or(self.callers.len(), |map| map.members.len()),
            best_strength: self.best_strength.filter(|_| self.voting().votes_here),
        }
    }

    pub(super) fn call(&self) -> Call {
        let own = self.report();
        Call {
            is_new: self.is_new(),
            is_led: own.has_leader(),
            from: own.node,
            zone: self.peering.zone.clone(),
            seeds: self.peering.seeds.clone(),
            secured: own.secured,
            membership: own.membership,
            is_open: own.is_open,
            is_leaving: own.is_leaving,
        }
    }

    fn shares_seeds(&self, call: &Call) -> bool {
        call.seeds.is_empty() || call.seeds.iter().any(|seed| self.peering.seeds.contains(seed))
    }

    /// An address may have passed to another cluster, whose nodes have other seeds.
    pub(super) fn is_meant_by(&self, call: &Call) -> bool {
        match self.cluster.get() {
            Some(own) => self.shares_seeds(call) || call.membership.cluster == Some(*own),
            None => self.shares_seeds(call) && (call.is_led || !self.is_new()),
        }
    }

    pub(super) fn is_outsider_to(&self, call: &Call) -> bool {
        !self.shares_seeds(call) && !self.has_heard_of(&call.membership)
    }

    /// Tells whether it is news that the caller keeps this node from founding a cluster.
    pub(super) fn note_caller(&mut self, call: &Call) -> bool {
        let caller = Caller { is_new: call.is_new, zone: call.zone.clone() };
        let was_new = || self.callers.get(&call.from).is_none_or(|before| before.is_new);
        let is_news = self.map.is_none() && !call.is_new && was_new();
        self.callers.extend(self.map.is_none().then(|| (call.from.clone(), caller)));
        is_news && self.would_found()
    }

    /// For a voter that has a leader.
    pub(super) fn open_if_overdue(&mut self, now: Instant) {
        let step = self.succession();
        self.unchanged.take_if(|(before, _)| *before != step);
        let since = self.unchanged.get_or_insert((step, now)).1;
        let has_map = self.membership.cluster.is_some() || self.has_heard_of_a_map;
        let first_led = *self.first_led.get_or_insert(now);
        self.is_open |= (has_map && now - first_led > OPENS_SHORT_AFTER) || now - since > NEW_OPENS_SHORT_AFTER;
    }

    /// The voters' addresses, beginning with the one that this node asks.
    pub fn guides(&self) -> Vec<String> {
        let mut voters = Vec::from_iter(self.membership.voters().map(|member| member.address.clone()));
        // By a hash of both, so that a node keeps its link while other voters come and go.
        voters.sort_by_cached_key(|voter| checksum(voter, self.peering.address.as_bytes()));
        let turn = self.turn % voters.len().max(1);
        voters.rotate_left(turn);
        let map = self.map.as_ref().filter(|_| self.unassured_since.is_none());
        voters.sort_by_cached_key(|voter| map.is_some_and(|map| !map.member_at(voter).is_some_and(Member::is_up)));
        voters
    }

    /// Whether transactions may go to a voter. A stranger's etcd may be listening where its own did.
    pub fn may_use(&self, voter: &str) -> bool {
        self.opponents().next().is_none() && !self.has_met_stranger_at(voter)
    }

    /// Takes the answer of the first of the guides, and tells whether everyone must be asked.
    pub(super) fn needs_survey(&mut self, report: Option<&Report>, now: Instant) -> bool {
        if report.is_some_and(Report::has_leader) {
            (self.leaderless_since, self.unassured_since) = (None, None);
            return false;
        }
        let is_slow = report.is_some_and(|report| report.is_slow);
        if self.map.is_none() {
            // After a power cut, every voter is to hear of this node's mark before any resumes.
            self.turn += usize::from(report.is_none());
            return !is_slow;
        }
        self.turn += 1;
        let waited = now - *self.unassured_since.get_or_insert(now);
        !is_slow && waited >= polling_interval(self.nodes()) * POLLS_BEFORE_SURVEY
    }

    /// Whom a survey asks next: the seeds, and everyone on the newest membership that has turned up.
    pub(super) fn yet_to_ask(&self, asked: &mut BTreeSet<String>, reports: &Reports) -> Vec<String> {
        // If all the known voters are gone, their successors are among the first in line.
        let map = self.map.as_ref().filter(|_| !asked.is_empty() && !reports.values().any(Report::has_leader));
        let first_nodes = map.into_iter().flat_map(|map| first_in_line(map, true).take(FIRST_NODES_ASKED));
        let members = self.membership.members.iter().map(|member| &member.address);
        let addresses = members.chain(&self.peering.seeds).chain(first_nodes);
        addresses.filter(|address| asked.insert(address.to_string())).cloned().collect()
    }

    /// The nodes that might return with an older membership or with none, and when to tell them again: the seeds, and those
    /// that are down. A former voter has never heard of its successors, so it cannot ask them.
    ///
    /// That is the task of the voters that run, and of every node while there is no leader.
    pub(super) fn announcement(&self) -> (BTreeSet<String>, Duration) {
        let runs = matches!(self.state, VoterState::Running { .. });
        let pause = if runs { CALM_ROUND_EVERY } else { CALM_ROUND_EVERY.max(polling_interval(self.nodes())) };
        if !runs && (self.map.is_none() || self.leaderless_since.is_none()) {
            return (BTreeSet::new(), CALM_ROUND_EVERY);
        }
        let down = self.map.iter().flat_map(|map| first_in_line(map, false).take(DOWN_NODES_TOLD));
        (down.chain(&self.peering.seeds).cloned().collect(), pause)
    }

    /// After a round that took so long. `is_busy` if something is under way that is worth looking at again soon.
    pub(super) fn pause(&mut self, took: Duration, is_busy: bool) -> Pause {
        let poll = polling_interval(self.nodes());
        let lot = checksum(&self.peering.address, &[]);
        let share = f64::from(lot as u8) / 256.0;
        let backoff = self
            .backoff
            .take()
            .unwrap_or_else(|| Backoff::seeded(lot).between(poll.min(CALM_ROUND_EVERY), poll * 3 / 2));
        let is_seed = self.peering.seeds.contains(&self.peering.address);
        let (least, most) = match (self.state, &self.map, self.unassured_since) {
            (VoterState::Idle, None, _) if is_seed => (BUSY_ROUND_EVERY, Duration::ZERO),
            (VoterState::Idle, None, _) => ((poll / POLLS_WHILE_WAITING).mul_f64(0.5 + share), Duration::ZERO),
            (VoterState::Idle, _, Some(_)) => (self.backoff.insert(backoff).next_pause(), Duration::ZERO),
            (VoterState::Idle, ..) => {
                (poll.min(CALM_ROUND_EVERY), MEMBERSHIP_CHECK_EVERY.max(poll * POLLS_BETWEEN_CHECKS))
            }
            // A slow etcd is left half of its time.
            _ => (took.min(CALM_ROUND_EVERY / 2), if is_busy { Duration::ZERO } else { CALM_ROUND_EVERY }),
        };
        let after_doubt = if self.state == VoterState::Idle { poll.mul_f64(share) } else { Duration::ZERO };
        Pause { least: least.max(BUSY_ROUND_EVERY), most, after_doubt }
    }

    /// Without a map, a node has only `--nodes` and what it has been told.
    fn nodes(&self) -> usize {
        self.map.as_ref().map_or(self.peering.founders.max(self.nodes_told_of), |map| map.members.len())
    }
}

fn first_in_line(map: &Map, is_up: bool) -> impl Iterator<Item = &String> {
    let members = map.in_line_for_votes().into_iter().map(|node| &map.members[&node]);
    members.filter(move |member| member.is_up() == is_up).map(|member| &member.address)
}
