//! What the node decides whose voter leads. It keeps the seats filled and spread over the zones, by one change at a time
//! (`succession`).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use super::discovery::REPORT_WITHIN;
use super::history::History;
use super::host::Change;
use super::known::Known;
use super::membership::{EtcdMember, MemberId, Membership, Report, Reports, VoterState};
use super::prospects::Prospects;
use super::succession::{Condition, Seat, Step, is_short, next_step};
use super::troubles::{Sighting, Troubles};
use crate::catalog::mark::Reign;
use crate::placement::{Member, Zone, voters_for_a_change, voters_wanted};

/// How many nodes are asked whether they could take a member.
const CANDIDATES_ASKED: usize = 5;
/// A vote moves to another zone only after so long without trouble, lest a zone that keeps failing pass votes round.
const SPREAD_AFTER: Duration = Duration::from_secs(3);
/// How long no further voter must have been in sight before writes go on without it, and before one retires without it.
const WRITES_GO_ON_AFTER: Duration = Duration::from_secs(2);
const RETIRES_WITHOUT_SUCCESSOR_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Leader {
    troubles: Troubles,
    prospects: Prospects,
    /// Since when no voter has been in trouble, and no search has failed.
    calm_since: Option<Instant>,
    /// Moves the search on, past nodes that could not take a member.
    failed_candidates: usize,
    /// Whether the last round has changed a member, or found a learner.
    is_changing: bool,
    /// Whether a mark has been taken since the members last changed.
    pub has_marked: bool,
}

/// How the members are.
pub(super) struct Stock {
    membership: Membership,
    seats: Vec<Seat>,
    wanted: usize,
    /// The nodes to ask whether they could take a member, the best first.
    pub candidates: Vec<String>,
}

pub(super) struct Plan {
    pub changes: Vec<Change>,
    pub takes_mark: bool,
    /// Whether there is more to do soon.
    pub is_busy: bool,
    /// What only an operator can mend.
    pub problem: Option<String>,
}

impl Stock {
    fn members(&self) -> impl Iterator<Item = (&EtcdMember, &Seat)> {
        self.membership.members.iter().zip(&self.seats)
    }

    fn working(&self) -> impl Iterator<Item = &Seat> {
        self.seats.iter().filter(|seat| !seat.is_learner && seat.condition == Condition::Works)
    }

    /// The members that do not vote now, and may soon.
    fn coming(&self) -> impl Iterator<Item = &String> {
        let is_coming = |seat: &Seat| seat.is_learner || seat.condition == Condition::Troubled || seat.can_rejoin;
        self.members().filter(move |(_, seat)| is_coming(seat)).map(|(member, _)| &member.address)
    }

    /// For a retiring voter that no node can succeed. It goes if the others can take writes, and else this tells what it waits for.
    fn step_without_successor(&self, known: &Known) -> Result<Step, String> {
        let retires = |member: &EtcdMember| known.node_at(&member.address).is_some_and(|node| node.retiring);
        let Some((member, seat)) = self.members().find(|(member, _)| retires(member)) else { return Ok(Step::Rest) };
        let others = self.working().filter(|other| other.id != seat.id).count();
        if others >= voters_for_a_change(self.wanted) && !seat.is_last_elsewhere {
            return Ok(Step::Remove(seat.id));
        }
        Err(format!(
            "node {} cannot retire, since no other can take its vote. Add a node, or start or retire those that are down",
            member.address
        ))
    }
}

impl Leader {
    pub fn step_down(&mut self, known: &mut Known) {
        (*self, known.best_strength) = Default::default();
    }

    /// A voter that has been silent gets less time while the members change, or every step of its replacement would wait.
    pub fn patience(&self, member: &EtcdMember, now: Instant) -> Duration {
        let is_hurried = self.is_changing && self.troubles.is_silent(member, now) && !member.learner;
        if is_hurried { REPORT_WITHIN / 8 } else { REPORT_WITHIN }
    }

    /// `sightings` has one for each member, and they took the time of the `look`.
    pub fn take_stock(
        &mut self,
        known: &Known,
        membership: Membership,
        sightings: Vec<Sighting>,
        look: Range<Instant>,
    ) -> Stock {
        let was_held_up = self.troubles.begin(&membership, &look);
        let seats = membership.members.iter().zip(sightings);
        let mut seats = Vec::from_iter(seats.map(|(member, seen)| self.seat(known, &membership, member, &seen, &look)));
        let zones = Vec::from_iter(membership.members.iter().map(|member| known.zone_at(&member.address)));
        let staying = Vec::from_iter(zones.iter().zip(&seats).filter(|(_, seat)| seat.stays()).map(|(zone, _)| *zone));
        let votes_in = |zone: Zone| staying.iter().filter(|other| zone.is_some() && **other == zone).count();
        let votes_max = known.map.as_ref().and_then(|map| map.votes_a_zone_max());
        for (seat, zone) in seats.iter_mut().zip(&zones) {
            let others = membership.voters().filter(|other| other.id != seat.id);
            let others = BTreeSet::from_iter(others.map(|other| known.zone_at(&other.address)));
            seat.is_last_elsewhere = votes_max.is_some() && others.len() == 1 && !others.contains(zone);
            seat.votes_in_zone = votes_in(*zone);
        }

        let voters = || seats.iter().filter(|seat| !seat.is_learner);
        let is_calm = !was_held_up && voters().all(|seat| seat.condition == Condition::Works);
        self.calm_since = self.calm_since.or(Some(look.end)).filter(|_| is_calm);
        // Until it has read the map, a node knows only how large the cluster once was.
        let nodes = known.map.as_ref().map_or(known.peering.founders.max(voters().count()), |map| map.node_count());
        let wanted = voters_wanted(nodes);
        let most_in_a_zone = voters().map(|seat| seat.votes_in_zone).max().unwrap_or(0);
        let may_spread = seats.len() == wanted && self.calm_since.is_some_and(|since| look.end - since > SPREAD_AFTER);
        let candidates = if is_short(&seats, wanted) {
            let has_room = |votes: &usize| votes_max.is_none_or(|most| *votes < most);
            self.candidates(known, &membership, |zone| Some(votes_in(zone)).filter(has_room))
        } else if may_spread && most_in_a_zone > 1 {
            let is_gain = |votes: &usize| votes + 1 < most_in_a_zone;
            let mut nodes = self.candidates(known, &membership, |zone| zone.map(|_| votes_in(zone)).filter(is_gain));
            nodes.retain(|node| known.node_at(node).is_some_and(Member::keeps_copies));
            nodes
        } else {
            Vec::new()
        };
        Stock { membership, seats, wanted, candidates }
    }

    /// `reports` are those of the candidates. It opens the catalog once all its voters work.
    pub fn decide(&mut self, known: &mut Known, stock: &Stock, reports: &Reports, now: Instant) -> Plan {
        let Stock { membership, seats, wanted, candidates } = stock;
        let mut spares = candidates.iter().filter(|node| reports.get(*node).is_some_and(|it| can_join(it, membership)));
        let coming = Vec::from_iter(stock.coming().chain(spares.clone()));
        let spare = spares.find(|node| self.prospects.may_try(node, now));
        let lacks_voters = stock.working().filter(|seat| seat.stays()).count() < *wanted;
        let hopeless_for = self.prospects.hopeless_for(lacks_voters, &coming, now);
        known.best_strength = (hopeless_for > WRITES_GO_ON_AFTER).then(|| stock.working().count());
        let step = match next_step(seats, *wanted, spare.is_some()) {
            _ if known.is_leaving => Ok(Step::Wait),
            Step::Rest if hopeless_for > RETIRES_WITHOUT_SUCCESSOR_AFTER => stock.step_without_successor(known),
            step => Ok(step),
        };
        let (problem, step) = (step.as_ref().err().cloned(), step.unwrap_or(Step::Rest));
        let member = |id| membership.members.iter().find(|it| it.id == id).expect("a seat is a member").clone();
        if (spare.is_none() && !candidates.is_empty()) || matches!(step, Step::Remove(id) if member(id).learner) {
            self.failed_candidates += 1;
            self.calm_since = self.calm_since.and(Some(now));
        }
        self.is_changing = !matches!(step, Step::Rest | Step::Wait) || seats.iter().any(|seat| seat.is_learner);
        known.is_open |= stock.working().count() >= *wanted;
        let changes = match step {
            Step::Rest | Step::Wait => Vec::new(),
            Step::Add => vec![Change::Add(spare.expect("there is a spare").clone())],
            Step::Promote(id) => vec![Change::Promote(member(id))],
            Step::Remove(id) if Some(id) == known.leader => {
                let heirs = seats.iter().filter(|seat| seat.id != id && !seat.is_learner);
                let heir = heirs.max_by_key(|seat| (seat.condition, !seat.should_go)).expect("a successor votes");
                vec![Change::PassLead(heir.id)]
            }
            Step::Remove(id) => vec![Change::Remove(member(id))],
            Step::Renew(id) => vec![Change::Remove(member(id)), Change::Add(member(id).address)],
        };
        self.has_marked &= changes.is_empty();
        let takes_mark = step == Step::Rest && !self.has_marked && known.map.is_some() && self.troubles.is_empty();
        Plan { changes, takes_mark, is_busy: step != Step::Rest || !known.is_open, problem }
    }

    fn seat(
        &mut self,
        known: &Known,
        all: &Membership,
        member: &EtcdMember,
        seen: &Sighting,
        look: &Range<Instant>,
    ) -> Seat {
        let node = known.node_at(&member.address);
        let (condition, is_given_up) = self.troubles.judge(member, seen, node.is_some_and(|it| !it.is_up()), look);
        let has_failed = if member.learner { condition < Condition::Troubled } else { condition == Condition::Absent };
        // A node that is silent may merely be restarting.
        if has_failed && seen.report.is_some() {
            self.prospects.note_failure(&member.address, look.end);
        }
        // Votes are not passed round among nodes whose disks are all bad.
        let has_successor =
            known.map.as_ref().is_some_and(|map| all.voters().count() > voters_wanted(map.node_count()));
        let ails = node.is_some_and(|node| node.is_ailing) && (has_successor || known.has_spare(all));
        let retires = node.is_some_and(|node| node.retiring);
        let leaves = seen.report.as_ref().is_some_and(|report| report.is_leaving);
        Seat {
            id: member.id,
            is_learner: member.learner,
            condition,
            should_go: retires || ails || leaves || is_given_up || node.is_some_and(|node| node.is_limping),
            // A node that only limps may take its place again, since there may be no other to take it.
            can_rejoin: !retires && seen.report.as_ref().is_some_and(|report| can_join(report, all)),
            is_seed: known.peering.seeds.contains(&member.address),
            votes_in_zone: 0,
            is_last_elsewhere: false,
        }
    }

    /// Nodes without a member, those first whose zones have the fewest `votes`, and none whose zone is given no number. Seeds
    /// come before their equals, since that is where a wiped node looks.
    fn candidates(&self, known: &Known, all: &Membership, votes: impl Fn(Zone) -> Option<usize>) -> Vec<String> {
        let is_free = |node: &str| all.members.iter().all(|member| member.address != node);
        let mut nodes: Vec<(&str, Zone)> = match &known.map {
            Some(map) => {
                let mut line = map.in_line_for_votes();
                line.retain(|it| map.members[it].is_up() && !map.members[it].retiring && is_free(map.address(*it)));
                let has_well = line.iter().any(|node| !map.members[node].is_ailing);
                line.retain(|node| !(has_well && map.members[node].is_ailing));
                line.into_iter().map(|node| (map.address(node), map.zone(node))).collect()
            }
            None => known.callers.keys().filter(|it| is_free(it)).map(|it| (&**it, known.zone_at(it))).collect(),
        };
        nodes.sort_by_key(|(node, _)| !known.peering.seeds.iter().any(|seed| seed == node));
        let skipped = self.failed_candidates % nodes.len().max(1);
        nodes.rotate_left(skipped);
        // Each zone is asked in turn, since the one with the fewest votes may be the one that has just failed.
        let mut ahead = BTreeMap::<Zone, usize>::new();
        let place =
            |(node, zone)| Some((*ahead.entry(zone).and_modify(|it| *it += 1).or_default(), votes(zone)?, node));
        let mut nodes = Vec::from_iter(nodes.into_iter().filter_map(place));
        nodes.sort_by_key(|&(ahead, votes, _)| (ahead, votes));
        nodes.truncate(CANDIDATES_ASKED);
        nodes.sort_by_key(|&(_, votes, _)| votes);
        nodes.into_iter().map(|(.., node)| node.to_owned()).collect()
    }
}

fn can_join(report: &Report, membership: &Membership) -> bool {
    let is_free = !matches!(report.state, VoterState::Running { .. }) && !report.is_leaving;
    is_free && !report.disk.cannot_join && !membership.lacks(report.secured)
}

impl Known {
    fn node_at(&self, address: &str) -> Option<&Member> {
        self.map.as_ref()?.member_at(address)
    }

    /// Before there is a map, the nodes have told theirs when they called.
    fn zone_at(&self, address: &str) -> Zone<'_> {
        match &self.map {
            Some(map) => map.zone(map.find(address)?),
            None => self.callers.get(address)?.zone.as_deref(),
        }
    }

    fn has_spare(&self, all: &Membership) -> bool {
        let is_spare = |it: &Member| it.is_up() && it.keeps_copies() && all.voters().all(|v| v.address != it.address);
        self.map.as_ref().is_some_and(|map| map.members.values().any(is_spare))
    }

    /// The other voters, if this node has a vote that another could take.
    pub(super) fn voters_to_relieve_it(&self) -> Option<Vec<EtcdMember>> {
        let others = Vec::from_iter(self.membership.voters().filter(|it| !it.is_filled_by(self.state)).cloned());
        let has_successor = others.len() >= voters_wanted(self.map.as_ref()?.node_count());
        (self.voting().votes_here && (has_successor || self.has_spare(&self.membership))).then_some(others)
    }

    /// The voter that is to lead instead of this node's.
    pub(super) fn heir(&self) -> Option<MemberId> {
        let VoterState::Running { id: Some(own), .. } = self.state else { return None };
        let is_up = |voter: &&EtcdMember| self.node_at(&voter.address).is_some_and(Member::is_up);
        self.membership.voters().filter(is_up).map(|voter| voter.id).find(|id| *id != own)
    }

    /// The leader's address, if the map has its node as down.
    pub(super) fn orphaned_leader(&self) -> Option<String> {
        let leader = self.membership.voters().find(|member| Some(member.id) == self.leader)?;
        let is_down = self.map.is_some() && !self.node_at(&leader.address).is_some_and(Member::is_up);
        is_down.then(|| leader.address.clone())
    }

    /// The history in which this node's voter has begun a reign.
    pub(super) fn with_reign(&self, mut history: History, reign: Reign) -> History {
        history.epoch = history.epoch.max(self.memory.log.epoch);
        if let Some(recovery) = &self.recovery {
            (history.epoch, history.settled, history.kept) = (recovery.epoch, recovery.settled.clone(), recovery.kept);
        }
        history.begin(reign);
        history
    }
}
