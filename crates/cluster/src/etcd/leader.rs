//! What the node does whose voter leads: it notes its reign, and keeps the members filled, one change at a time
//! (`succession`).

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use etcd_client::{Compare, CompareOp, MemberAddOptions, Txn, TxnOp};
use futures::future::join_all;
use tokio::time::{Instant, timeout};

use super::history::{HISTORY_KEY, History, Reign, epoch_key};
use super::log::MemberId;
use super::membership::{EtcdMember, Membership, Question, Report, VoterState};
use super::succession::{Condition, Seat, Step, is_short, next_step};
use super::voter::{REPORT_WITHIN, Voter};
use super::{log, process};
use crate::Result;
use crate::disk::blocking;
use crate::placement::{Map, Member, voters_wanted};
use crate::transport::address::Address;

/// How long a member may be silent, or a voter out of touch with its leader, before it is replaced.
const ABSENT_FOR_MAX: Duration = Duration::from_secs(5);
/// How long a learner may store nothing, and a stopped voter take to return.
const STALLED_FOR_MAX: Duration = Duration::from_secs(20);
/// A learner that has not caught up by then is slower than the catalog grows.
const LEARNING_FOR_MAX: Duration = Duration::from_secs(1800);
/// Short, since an etcd that is still catching up does not answer.
const STATUS_WITHIN: Duration = Duration::from_millis(100);
const CHANGE_WITHIN: Duration = Duration::from_secs(5);
/// How many nodes are asked whether they could take a member.
const CANDIDATES_ASKED: usize = 5;

#[derive(Default)]
pub(super) struct Leader {
    /// The members that are not doing their job.
    troubles: BTreeMap<MemberId, Trouble>,
    /// Moves the search on, past nodes that could not take a member.
    failed_candidates: usize,
    /// Whether the last round has changed a member, or found a learner.
    is_changing: bool,
    /// Whether a mark has been taken since the members last changed.
    has_marked: bool,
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

/// What one round has heard of a member.
struct Sighting {
    asked: Instant,
    report: Option<Report>,
    /// Its etcd may have a leader though its node is silent.
    works: bool,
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

    fn is_hopeless_learner(&self, now: Instant) -> bool {
        now - self.answered > ABSENT_FOR_MAX
            || now - self.progress.1 > STALLED_FOR_MAX
            || now - self.since > LEARNING_FOR_MAX
    }
}

impl Leader {
    /// Tells whether there is more to do soon.
    pub async fn tend(&mut self, voter: &Voter) -> Result<bool> {
        // Before any member is asked to join, so that it can tell whose history this is.
        note_reign(voter).await?;
        let membership = voter.adopt_own_membership().await?;
        let sightings =
            join_all(membership.members.iter().map(|member| sight(voter, member, self.patience(member)))).await;
        let map = voter.known.lock().map.clone();
        self.troubles.retain(|id, _| membership.members.iter().any(|member| member.id == *id));
        let seats = membership.members.iter().zip(sightings);
        let seats = Vec::from_iter(seats.map(|(it, seen)| self.seat(voter, &membership, map.as_deref(), it, seen)));
        // Until it has read the map, a node knows only how large the cluster once was.
        let nodes = map.as_ref().map_or(voter.peering.founders.max(membership.voters().count()), |it| it.node_count());
        let wanted = voters_wanted(nodes);
        let spare = if is_short(&seats, wanted) { self.candidate(voter, &membership).await } else { None };
        let member = |id| membership.members.iter().find(|member| member.id == id).expect("a seat is a member");
        let step = next_step(&seats, wanted, spare.is_some());
        self.is_changing = !matches!(step, Step::Rest | Step::Wait) || seats.iter().any(|seat| seat.is_learner);
        let own = voter.known.lock().leader;
        match step {
            Step::Rest => {
                // So that former voters can be told that they are behind, even if nothing is written.
                if !self.has_marked && map.is_some() && self.troubles.is_empty() {
                    self.has_marked = voter.has_margin().await;
                }
                return Ok(map.is_none());
            }
            Step::Wait => return Ok(true),
            Step::Add => add(voter, &spare.expect("there is a spare")).await?,
            Step::Promote(id) => promote(voter, member(id)).await?,
            Step::Remove(id) if Some(id) == own => {
                let heirs = seats.iter().filter(|seat| seat.id != id && !seat.is_learner);
                let heir = heirs.max_by_key(|seat| (seat.condition, !seat.should_go)).expect("a successor votes").id;
                voter.with_own_etcd(CHANGE_WITHIN, async |mut etcd| etcd.move_leader(heir).await).await?;
            }
            Step::Remove(id) => {
                self.failed_candidates += usize::from(member(id).learner);
                remove(voter, member(id)).await?;
            }
            Step::Renew(id) => {
                remove(voter, member(id)).await?;
                add(voter, &member(id).address).await?;
            }
        }
        self.has_marked = false;
        Ok(true)
    }

    /// A voter that has been silent gets less time while the members change, or every step of its replacement would wait.
    fn patience(&self, member: &EtcdMember) -> Duration {
        let is_silent = self.troubles.get(&member.id).is_some_and(|it| it.answered.elapsed() >= REPORT_WITHIN / 2);
        if self.is_changing && is_silent && !member.learner { REPORT_WITHIN / 8 } else { REPORT_WITHIN }
    }

    fn seat(
        &mut self,
        voter: &Voter,
        all: &Membership,
        map: Option<&Map>,
        member: &EtcdMember,
        seen: Sighting,
    ) -> Seat {
        let (asked, now) = (seen.asked, Instant::now());
        let mut trouble = self.troubles.remove(&member.id).unwrap_or(Trouble::new(asked));
        seen.report.iter().for_each(|report| trouble.note(report, now));
        if member.learner || !seen.works || seen.report.is_none() {
            self.troubles.insert(member.id, trouble);
        }
        let node = map.and_then(|map| map.members.get(&map.find(&member.address)?));
        // Writes wait for a full set of voters, so a silent one whose node is down already is not waited for.
        let has_left = seen.report.is_none() && node.is_some_and(|node| !node.is_up());
        let is_absent = has_left || now - trouble.since > ABSENT_FOR_MAX;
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
        let is_spare = |node: &Member| {
            node.is_up() && node.keeps_copies() && all.members.iter().all(|member| member.address != node.address)
        };
        // Votes are not passed round among nodes whose disks are all bad.
        let ails = node.is_some_and(|node| node.is_ailing) && map.is_some_and(|map| map.members.values().any(is_spare));
        let retires = node.is_some_and(|node| node.retiring);
        Seat {
            id: member.id,
            is_learner: member.learner,
            condition,
            should_go: retires
                || ails
                || node.is_some_and(|node| node.is_limping)
                || (seen.report.is_none() && is_absent),
            // A node that only limps may take its place again, since there may be no other to take it.
            can_rejoin: !retires && seen.report.is_some_and(|report| can_join(&report, all)),
            is_seed: voter.peering.seeds.contains(&member.address),
        }
    }

    /// A node without a member that could start one. Seeds come first, since that is where a wiped node looks.
    async fn candidate(&mut self, voter: &Voter, membership: &Membership) -> Option<String> {
        let is_free = |node: &str| membership.members.iter().all(|member| member.address != node);
        let mut nodes: Vec<_> = {
            let known = voter.known.lock();
            match &known.map {
                Some(map) => {
                    let staying = map.members.values().filter(|member| member.is_up() && !member.retiring);
                    let staying = staying.filter(|member| is_free(&member.address));
                    let has_well = staying.clone().any(|member| !member.is_ailing);
                    staying
                        .filter(|member| !(has_well && member.is_ailing))
                        .map(|member| member.address.clone())
                        .collect()
                }
                None => known.callers.keys().filter(|node| is_free(node)).cloned().collect(),
            }
        };
        nodes.sort_by_key(|node| !voter.peering.seeds.contains(node));
        let skipped = self.failed_candidates % nodes.len().max(1);
        nodes.rotate_left(skipped);
        nodes.truncate(CANDIDATES_ASKED);
        let reports = voter.reports(nodes.clone()).await;
        let found = nodes.into_iter().find(|node| reports.get(node).is_some_and(|report| can_join(report, membership)));
        self.failed_candidates += usize::from(found.is_none());
        found
    }
}

impl Voter {
    /// Takes the lead from a voter whose node is down, since only the leader's own node tends the members.
    pub(super) async fn unseat_orphaned_leader(&self, own: MemberId) -> Result<()> {
        let orphan = {
            let known = self.known.lock();
            let leader = known.membership.voters().find(|member| Some(member.id) == known.leader);
            let is_down = |map: &Map, address| map.find(address).is_none_or(|node| !map.members[&node].is_up());
            leader.filter(|it| known.map.as_ref().is_some_and(|map| is_down(map, &it.address))).cloned()
        };
        if let Some(EtcdMember { address, .. }) = orphan
            && self.reports(vec![address.clone()]).await.is_empty()
        {
            let taken = self.with_etcd_of(&address, REPORT_WITHIN, async |mut etcd| etcd.move_leader(own).await);
            taken.await?;
            tracing::info!(node = address, "this node's voter takes the lead from one whose node is down");
        }
        Ok(())
    }
}

fn can_join(report: &Report, membership: &Membership) -> bool {
    !matches!(report.state, VoterState::Running { .. }) && !report.disk.cannot_join && !membership.lacks(report.secured)
}

async fn sight(voter: &Voter, member: &EtcdMember, patience: Duration) -> Sighting {
    let asked = Instant::now();
    let (reports, status) = tokio::join!(
        timeout(patience, voter.reports(vec![member.address.clone()])),
        voter.with_etcd_of(&member.address, STATUS_WITHIN, async |mut etcd| etcd.status().await)
    );
    let report = reports.unwrap_or_default().remove(&member.address);
    let is_led = status.is_ok_and(|it| it.leader() != 0 && it.header().is_some_and(|it| it.member_id() == member.id));
    Sighting { asked, works: report.as_ref().map_or(is_led, |report| member.is_filled_by(report.state)), report }
}

/// Adds the present reign to the catalog's history, unless that has it.
async fn note_reign(voter: &Voter) -> Result<()> {
    let read = async |mut etcd: etcd_client::Client| Ok((etcd.get(HISTORY_KEY, None).await?, etcd.status().await?));
    let (stored, status) = voter.with_own_etcd(CHANGE_WITHIN, read).await?;
    let (stored, term) = (stored.kvs().first(), status.raft_term());
    let mut history = stored.map(|it| History::read(it.value())).unwrap_or_default();
    // A second reign in one term would pass for a fork, so one that was noted counts even if its record is damaged.
    let noted = history.latest().max(voter.known.lock().memory.log.followed);
    if noted.is_some_and(|reign| reign.term >= term) {
        return Ok(());
    }
    let folder = process::log_folder(&voter.folder);
    // A term that has just begun has no entry yet, and its leader may come to commit more of the last one.
    let Some(after) = blocking(move || Ok(log::term_began_after(&folder, term))).await? else {
        return Err(crate::Error::Unreachable("the catalog's leader has yet to write to its log".into()));
    };
    history.epoch = history.epoch.max(voter.known.lock().memory.log.epoch);
    if let Some(recovery) = voter.known.lock().recovery.clone() {
        history.epoch = recovery.epoch;
        history.settled = recovery.settled;
    }
    history.begin(Reign { term, after, name: RandomState::new().hash_one(term) });
    let unchanged = Compare::mod_revision(HISTORY_KEY, CompareOp::Equal, stored.map_or(0, |it| it.mod_revision()));
    let mut changes = vec![TxnOp::put(HISTORY_KEY, history.value(), None)];
    changes.extend((history.epoch > 0).then(|| TxnOp::put(epoch_key(history.epoch), "", None)));
    let txn = Txn::new().when([unchanged]).and_then(changes);
    voter.with_own_etcd(CHANGE_WITHIN, async |mut etcd| etcd.txn(txn).await).await.map(drop)
}

async fn remove(voter: &Voter, member: &EtcdMember) -> Result<()> {
    tracing::info!(node = member.address, "removing a member from the catalog");
    voter.with_own_etcd(CHANGE_WITHIN, async |mut etcd| etcd.member_remove(member.id).await).await?;
    voter.adopt_own_membership().await.map(drop)
}

async fn add(voter: &Voter, node: &str) -> Result<()> {
    let (url, options) =
        (voter.connections.url(node.parse::<Address>()?.raft()), MemberAddOptions::new().with_is_learner());
    voter.with_own_etcd(CHANGE_WITHIN, async |mut etcd| etcd.member_add([url], Some(options)).await).await?;
    let membership = voter.adopt_own_membership().await?;
    // Whether it worked shows in the next round's report.
    voter.ask(node, Question::JoinAsLearner(membership)).await;
    Ok(())
}

async fn promote(voter: &Voter, member: &EtcdMember) -> Result<()> {
    // etcd refuses until the learner has caught up.
    if voter.with_own_etcd(CHANGE_WITHIN, async |mut etcd| etcd.member_promote(member.id).await).await.is_ok() {
        tracing::info!(node = member.address, "a learner has caught up and now votes");
        voter.adopt_own_membership().await?;
    }
    Ok(())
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
