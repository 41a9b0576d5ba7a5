//! What the node does whose voter leads: it keeps the seats filled, one change at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use etcd_client::MemberAddOptions;
use tokio::time::Instant;

use super::{Member, Question, Report, Roster, Seat, Standing, Voter};
use crate::Result;
use crate::address::Address;
use crate::placement::voters_wanted;

/// How long a voter may be silent, or out of touch with its leader, before it is replaced.
const ABSENT_FOR_MAX: Duration = Duration::from_secs(5);
/// How long a learner may take to start and catch up.
const LEARNING_FOR_MAX: Duration = Duration::from_secs(20);
const CHANGE_WITHIN: Duration = Duration::from_secs(5);
/// How many nodes are asked whether they could take a seat.
const CANDIDATES_ASKED: usize = 5;

#[derive(Default)]
pub(super) struct Leader {
    /// Since when each seat has not been doing its job.
    troubled: BTreeMap<Member, Instant>,
    /// Moves the search on, past nodes that could not take a seat.
    failed_candidates: usize,
}

impl Leader {
    /// Tells whether there is more to do soon.
    pub async fn tend(&mut self, voter: &Voter) -> Result<bool> {
        let roster = voter.read_roster().await?;
        let reports = voter.reports(roster.seats.iter().map(|seat| seat.address.clone()).collect()).await;
        let standing = |seat: &Seat| reports.get(&seat.address).map(|report| report.standing);
        let works = |seat: &Seat| standing(seat).is_some_and(|standing| seat.is_filled_by(standing));
        let troubled = roster.seats.iter().filter(|seat| seat.learner || !works(seat));
        let since = |seat: &Seat| self.troubled.get(&seat.member).copied().unwrap_or_else(Instant::now);
        self.troubled = troubled.map(|seat| (seat.member, since(seat))).collect();
        let troubled_for = |seat: &Seat| self.troubled.get(&seat.member).map_or(Duration::ZERO, Instant::elapsed);
        let has_stopped = |seat: &Seat| matches!(standing(seat), Some(Standing::Idle | Standing::Resting(..)));

        if let Some(learner) = roster.seats.iter().find(|seat| seat.learner) {
            let patience = if standing(learner).is_some() { LEARNING_FOR_MAX } else { ABSENT_FOR_MAX };
            if has_stopped(learner) || troubled_for(learner) > patience {
                self.failed_candidates += 1;
                remove(voter, learner).await?;
            } else if works(learner) {
                promote(voter, learner).await?;
            }
            return Ok(true);
        }

        // A leader that has just lost its quorum does not know it yet. Its removal of a stopped voter would wait in the
        // log, and take effect by that very voter's vote when it resumes.
        if roster.voters().filter(|seat| works(seat)).count() <= roster.voters().count() / 2 {
            return Ok(true);
        }
        let map = voter.known.lock().map.clone();
        let wanted = voters_wanted(map.as_ref().map_or(voter.peering.founders, |map| map.node_count()));
        let retires = |seat: &Seat| {
            map.as_ref().is_some_and(|map| map.find(&seat.address).is_some_and(|id| map.members[&id].retiring))
        };
        let broken = roster.seats.iter().find(|seat| has_stopped(seat));
        let broken = broken.or_else(|| roster.seats.iter().find(|seat| troubled_for(seat) > ABSENT_FOR_MAX));
        // Taking a working voter away is safe only while all the others work.
        let leaving = broken.or_else(|| roster.seats.iter().find(|seat| self.troubled.is_empty() && retires(seat)));
        if leaving.is_none() && roster.seats.len() >= wanted {
            return Ok(false);
        }
        // A new etcd calls on every seat in turn and waits long for a silent one, so those all go before it starts.
        let is_gone =
            |seat: &&Seat| standing(seat).is_none() && troubled_for(seat) > ABSENT_FOR_MAX && Some(*seat) != leaving;
        let also_gone: Vec<_> = roster.seats.iter().filter(is_gone).collect();
        let returned = leaving.filter(|seat| has_stopped(seat) && !retires(seat));
        let candidate = match returned {
            Some(seat) => Some(seat.address.clone()),
            None => self.candidate(voter, &roster).await,
        };
        // A seat that no one else could take is left to its voter, which may return.
        if let Some(seat) = leaving.filter(|_| candidate.is_some() || roster.seats.len() > wanted) {
            remove(voter, seat).await?;
        }
        for seat in also_gone.iter().filter(|_| candidate.is_some()) {
            remove(voter, seat).await?;
        }
        match candidate.filter(|_| roster.seats.len() - usize::from(leaving.is_some()) - also_gone.len() < wanted) {
            Some(candidate) => add(voter, &candidate).await.map(|()| true),
            None => Ok(map.is_none()),
        }
    }

    /// A node without a seat that answers. Seeds come first, since that is where a wiped node looks.
    async fn candidate(&mut self, voter: &Voter, roster: &Roster) -> Option<String> {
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
        nodes.retain(|node| roster.seats.iter().all(|seat| seat.address != *node));
        nodes.sort_by_key(|node| !voter.peering.seeds.contains(node));
        let skipped = self.failed_candidates % nodes.len().max(1);
        nodes.rotate_left(skipped);
        nodes.truncate(CANDIDATES_ASKED);
        let reports = voter.reports(nodes.clone()).await;
        let is_free = |report: &Report| !matches!(report.standing, Standing::Running { .. });
        let found = nodes.into_iter().find(|node| reports.get(node).is_some_and(is_free));
        self.failed_candidates += usize::from(found.is_none());
        found
    }
}

async fn remove(voter: &Voter, seat: &Seat) -> Result<()> {
    tracing::info!(node = seat.address, "removing a seat from the catalog");
    voter.with_own_etcd(CHANGE_WITHIN, async |mut etcd| etcd.member_remove(seat.member).await).await?;
    voter.adopt(voter.read_roster().await?).await
}

async fn add(voter: &Voter, node: &str) -> Result<()> {
    let (url, options) = (voter.links.url(node.parse::<Address>()?.raft()), MemberAddOptions::new().with_is_learner());
    voter.with_own_etcd(CHANGE_WITHIN, async |mut etcd| etcd.member_add([url], Some(options)).await).await?;
    let roster = voter.read_roster().await?;
    voter.adopt(roster.clone()).await?;
    // Whether it worked shows in the next round's report.
    voter.ask(node, Question::Enlist(roster)).await;
    Ok(())
}

async fn promote(voter: &Voter, seat: &Seat) -> Result<()> {
    // etcd refuses until the learner has caught up.
    if voter.with_own_etcd(CHANGE_WITHIN, async |mut etcd| etcd.member_promote(seat.member).await).await.is_ok() {
        tracing::info!(node = seat.address, "a learner has caught up and now votes");
        voter.adopt(voter.read_roster().await?).await?;
    }
    Ok(())
}
