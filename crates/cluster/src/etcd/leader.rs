//! What the node does whose voter leads: it keeps the members filled, one change at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use etcd_client::MemberAddOptions;
use tokio::time::Instant;

use super::log::MemberId;
use super::membership::{EtcdMember, Membership, MembershipQuery, Report, VoterState};
use super::voter::Voter;
use crate::Result;
use crate::placement::{Map, voters_wanted};
use crate::transport::address::Address;

/// How long a voter may be silent, or out of touch with its leader, before it is replaced.
const ABSENT_FOR_MAX: Duration = Duration::from_secs(5);
/// How long a learner may take to start and catch up.
const LEARNING_FOR_MAX: Duration = Duration::from_secs(20);
const CHANGE_WITHIN: Duration = Duration::from_secs(5);
/// After a voter could not be moved to another zone.
const MOVE_AGAIN_AFTER: Duration = Duration::from_secs(600);
/// How many nodes are asked whether they could take a member.
const CANDIDATES_ASKED: usize = 5;

#[derive(Default)]
pub(super) struct Leader {
    /// Since when each member has not been doing its job.
    troubled: BTreeMap<MemberId, Instant>,
    /// Moves the search on, past nodes that could not take a member.
    failed_candidates: usize,
    /// When a voter was last moved for the sake of zones.
    moved_at: Option<Instant>,
    /// The voter that goes on working until the learner can take its place.
    relieved: Option<EtcdMember>,
}

impl Leader {
    /// Tells whether there is more to do soon.
    pub async fn tend(&mut self, voter: &Voter) -> Result<bool> {
        let membership = voter.read_membership().await?;
        let reports = voter.reports(membership.members.iter().map(|member| member.address.clone()).collect()).await;
        let state = |member: &EtcdMember| reports.get(&member.address).map(|report| report.state);
        let works = |member: &EtcdMember| state(member).is_some_and(|state| member.is_filled_by(state));
        let troubled = membership.members.iter().filter(|member| member.learner || !works(member));
        let since = |member: &EtcdMember| self.troubled.get(&member.id).copied().unwrap_or_else(Instant::now);
        self.troubled = troubled.map(|member| (member.id, since(member))).collect();
        let troubled = self.troubled.clone();
        let troubled_for = |member: &EtcdMember| troubled.get(&member.id).map_or(Duration::ZERO, Instant::elapsed);
        let has_stopped =
            |member: &EtcdMember| matches!(state(member), Some(VoterState::Idle | VoterState::Stopped(..)));

        let map = voter.known.lock().map.clone();
        let wanted = voters_wanted(map.as_ref().map_or(voter.peering.founders, |map| map.node_count()));
        if let Some(learner) = membership.members.iter().find(|member| member.learner) {
            let allowed = if state(learner).is_some() { LEARNING_FOR_MAX } else { ABSENT_FOR_MAX };
            if has_stopped(learner) || troubled_for(learner) > allowed {
                self.failed_candidates += 1;
                remove(voter, learner).await?;
            } else if works(learner) && membership.voters().count() < wanted {
                promote(voter, learner).await?;
            } else if works(learner) {
                // Taking a working voter away is safe only while all the others work.
                let may_go =
                    |relieved: &EtcdMember| membership.voters().all(|member| member == relieved || works(member));
                match self.relieved.take().filter(|relieved| membership.members.contains(relieved) && may_go(relieved))
                {
                    Some(relieved) => {
                        remove(voter, &relieved).await?;
                        promote(voter, learner).await?;
                    }
                    None => remove(voter, learner).await?,
                }
            }
            return Ok(true);
        }

        // A leader that has just lost its quorum does not know it yet. Its removal of a stopped voter would wait in the
        // log, and take effect by that very voter's vote when it resumes.
        if membership.voters().filter(|member| works(member)).count() <= membership.voters().count() / 2 {
            return Ok(true);
        }
        let node = |member: &EtcdMember| map.as_ref().and_then(|map| map.members.get(&map.find(&member.address)?));
        let retires = |member: &EtcdMember| node(member).is_some_and(|node| node.retiring || node.is_limping);
        // Writes wait for a full set of voters, so a silent one whose node is down already is not waited for.
        let has_left = |member: &EtcdMember| state(member).is_none() && node(member).is_some_and(|node| !node.is_up());
        let is_absent = |member: &EtcdMember| has_left(member) || troubled_for(member) > ABSENT_FOR_MAX;
        // A stopped one comes first: its own node can replace it, while an absent one may have no successor.
        let broken = membership.members.iter().find(|member| has_stopped(member));
        let broken = broken.or_else(|| membership.members.iter().find(|member| is_absent(member)));
        // Taking a working voter away is safe only while all the others work.
        let leaving =
            broken.or_else(|| membership.members.iter().find(|member| self.troubled.is_empty() && retires(member)));
        let is_exiting = |member: &&EtcdMember| {
            node(member).is_some_and(|node| node.is_leaving) && member.address != voter.peering.address
        };
        if let Some(exiting) = membership
            .members
            .iter()
            .find(is_exiting)
            .filter(|_| self.troubled.is_empty() && membership.members.len() == wanted)
            && let Some(candidate) = self.candidate(voter, &membership, Some(exiting)).await
        {
            return self.relieve(voter, exiting, &candidate).await;
        }
        if leaving.is_none() && membership.members.len() >= wanted {
            return if self.troubled.is_empty() { self.spread_over_zones(voter, &membership).await } else { Ok(false) };
        }
        // A new etcd calls on every member in turn and waits long for a silent one, so those all go before it starts.
        let is_gone = |member: &&EtcdMember| state(member).is_none() && is_absent(member) && Some(*member) != leaving;
        let also_gone: Vec<_> = membership.members.iter().filter(is_gone).collect();
        // A node that only limps may take its place again, since there may be no other to take it.
        let returned = leaving.filter(|member| has_stopped(member) && !node(member).is_some_and(|node| node.retiring));
        let candidate = match returned {
            Some(member) => Some(member.address.clone()),
            None => self.candidate(voter, &membership, leaving).await,
        };
        // A member that no one else could take is left to its voter, which may return.
        if let Some(member) = leaving.filter(|_| candidate.is_some() || membership.members.len() > wanted) {
            remove(voter, member).await?;
        }
        for member in also_gone.iter().filter(|_| candidate.is_some()) {
            remove(voter, member).await?;
        }
        match candidate.filter(|_| membership.members.len() - usize::from(leaving.is_some()) - also_gone.len() < wanted)
        {
            Some(candidate) => add(voter, &candidate).await.map(|()| true),
            None => Ok(map.is_none()),
        }
    }

    /// Moves a voter to a zone that has two fewer than its own, if there is one. Tells whether it has.
    async fn spread_over_zones(&mut self, voter: &Voter, membership: &Membership) -> Result<bool> {
        let has_failed = |at: Instant| self.failed_candidates > 0 && at.elapsed() < MOVE_AGAIN_AFTER;
        let Some(map) = voter.known.lock().map.clone().filter(|_| !self.moved_at.is_some_and(has_failed)) else {
            return Ok(false);
        };
        let crowds = crowds(&map, membership, None);
        let crowd = |address: &str| crowds.get(address).copied().unwrap_or(0);
        let others = membership.members.iter().filter(|member| member.address != voter.peering.address);
        let Some(crowded) = others.max_by_key(|member| crowd(&member.address)) else { return Ok(false) };
        let is_better = |node: &str| {
            crowd(node) + 2 <= crowd(&crowded.address) && membership.members.iter().all(|member| member.address != node)
        };
        if !map.members.values().any(|node| node.is_up() && !node.retiring && is_better(&node.address)) {
            return Ok(false);
        }
        self.failed_candidates = 0;
        self.moved_at = Some(Instant::now());
        let Some(candidate) = self.candidate(voter, membership, Some(crowded)).await.filter(|node| is_better(node))
        else {
            self.failed_candidates += 1;
            return Ok(false);
        };
        self.relieve(voter, crowded, &candidate).await
    }

    /// Has a node begin to learn while the voter still works, so that no write waits for it to catch up.
    async fn relieve(&mut self, voter: &Voter, member: &EtcdMember, successor: &str) -> Result<bool> {
        self.relieved = Some(member.clone());
        add(voter, successor).await.map(|()| true)
    }

    /// A node without a member that answers, in a zone with few. Seeds come first, since that is where a wiped node looks.
    async fn candidate(
        &mut self,
        voter: &Voter,
        membership: &Membership,
        leaving: Option<&EtcdMember>,
    ) -> Option<String> {
        let map = voter.known.lock().map.clone();
        let crowds = map.map(|map| crowds(&map, membership, leaving)).unwrap_or_default();
        let mut nodes: Vec<_> = {
            let known = voter.known.lock();
            match &known.map {
                Some(map) => {
                    let staying = map.members.values().filter(|member| member.is_up() && !member.retiring);
                    staying.map(|member| member.address.clone()).collect()
                }
                None => known.callers.keys().cloned().collect(),
            }
        };
        nodes.retain(|node| membership.members.iter().all(|member| member.address != *node));
        nodes.sort_by_key(|node| (crowds.get(node).copied(), !voter.peering.seeds.contains(node)));
        let skipped = self.failed_candidates % nodes.len().max(1);
        nodes.rotate_left(skipped);
        nodes.truncate(CANDIDATES_ASKED);
        let reports = voter.reports(nodes.clone()).await;
        let is_free = |report: &Report| !matches!(report.state, VoterState::Running { .. });
        let found = nodes.into_iter().find(|node| reports.get(node).is_some_and(is_free));
        self.failed_candidates += usize::from(found.is_none());
        found
    }
}

/// For each node's address, how many members its zone has. Empty unless zones count.
fn crowds(map: &Map, membership: &Membership, leaving: Option<&EtcdMember>) -> BTreeMap<String, usize> {
    let zones = map.zones().unwrap_or_default();
    let staying = membership.members.iter().filter(|member| Some(*member) != leaving);
    let taken = Vec::from_iter(staying.filter_map(|member| zones.get(&map.find(&member.address)?)));
    let crowd = |zone| taken.iter().filter(|taken| **taken == zone).count();
    zones.iter().map(|(node, zone)| (map.address(*node).to_owned(), crowd(zone))).collect()
}

async fn remove(voter: &Voter, member: &EtcdMember) -> Result<()> {
    tracing::info!(node = member.address, "removing a member from the catalog");
    voter.with_own_etcd(CHANGE_WITHIN, async |mut etcd| etcd.member_remove(member.id).await).await?;
    voter.adopt(voter.read_membership().await?).await
}

async fn add(voter: &Voter, node: &str) -> Result<()> {
    let (url, options) =
        (voter.connections.url(node.parse::<Address>()?.raft()), MemberAddOptions::new().with_is_learner());
    voter.with_own_etcd(CHANGE_WITHIN, async |mut etcd| etcd.member_add([url], Some(options)).await).await?;
    let membership = voter.read_membership().await?;
    voter.adopt(membership.clone()).await?;
    // Whether it worked shows in the next round's report.
    voter.ask(node, MembershipQuery::JoinAsLearner(membership)).await;
    Ok(())
}

async fn promote(voter: &Voter, member: &EtcdMember) -> Result<()> {
    // etcd refuses until the learner has caught up.
    if voter.with_own_etcd(CHANGE_WITHIN, async |mut etcd| etcd.member_promote(member.id).await).await.is_ok() {
        tracing::info!(node = member.address, "a learner has caught up and now votes");
        voter.adopt(voter.read_membership().await?).await?;
    }
    Ok(())
}
