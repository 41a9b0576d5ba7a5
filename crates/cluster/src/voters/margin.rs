//! Finding out how many voters have all that the catalog has.
//!
//! A voter that this node cannot reach may still vote, as behind a closed port or a cut link. So it is also asked through
//! other nodes. The answer is its own etcd's, to a read that began after the question, whoever has carried it.

use std::future::ready;
use std::time::Duration;

use futures::StreamExt;
use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::discovery::REPORT_WITHIN;
use super::host::{CaughtUp, Host};
use super::known::Known;
use super::membership::{Membership, VoterState};
use super::supervisor::{Supervisor, within};
use crate::placement::voters_for_a_change;
use crate::{Error, Result};

/// A reign that is not noted by then never will be, as when its record is damaged.
const REIGN_NOTED_WITHIN: Duration = Duration::from_secs(10);
/// Voters that are all well have answered by then.
const LEADER_ASKED_AFTER: Duration = Duration::from_millis(50);
const LEADER_ANSWERS_WITHIN: Duration = Duration::from_millis(500);
/// A voter is asked through its own node and then through the others, one more each time that this has passed.
const DETOUR_AFTER: Duration = Duration::from_millis(150);

impl Known {
    /// After a recovery, a later reign may have a lower term.
    fn awaits_reign_since(&mut self, term: u64) -> Instant {
        self.unnoted.take_if(|(awaited, _)| *awaited != term);
        self.unnoted.get_or_insert((term, Instant::now())).1
    }
}

impl CaughtUp {
    /// A voter that a recovery has gone on from is caught up with itself alone. So is a stranger's, at a voter's address.
    fn is_of(&self, membership: &Membership) -> bool {
        self.history.epoch <= membership.history.epoch
            && membership.etcd_cluster.is_none_or(|ours| self.etcd_cluster == Some(ours))
    }
}

impl<H: Host> Supervisor<H> {
    /// Whether every voter that the cluster should have, and could have now, is in touch with a leader.
    pub async fn is_at_strength(&self) -> bool {
        let map = self.known.lock().map.clone();
        let as_many_as_can_vote = async {
            sleep(LEADER_ASKED_AFTER).await;
            self.caught_up(self.best_strength().await?).await
        };
        tokio::select! {
            biased;
            Some(_) = self.caught_up(map.map_or(0, |map| map.voters_possible())) => true,
            Some(_) = as_many_as_can_vote => true,
            else => false,
        }
    }

    /// A node that is up may still be unable to vote, which only the leader knows (`prospects`).
    async fn best_strength(&self) -> Option<usize> {
        let voters = self.known.lock().guides();
        let reports = FuturesUnordered::from_iter(voters.into_iter().map(|voter| self.reports(vec![voter])));
        let mut told = reports.filter_map(|reports| ready(reports.values().find_map(|report| report.best_strength)));
        timeout(LEADER_ANSWERS_WITHIN, told.next()).await.ok()?
    }

    /// Whether more voters than a bare quorum have all that the catalog has now. This node is then a witness of that.
    pub async fn has_margin(&self) -> bool {
        let nodes = self.known.lock().map.as_ref().map(|map| map.node_count());
        let Some(voters) = self.caught_up(voters_for_a_change(nodes.unwrap_or(0))).await else { return false };
        // Without a mark, nothing would stop a recovery that has overlooked what is acknowledged now.
        if let Some(unmarked) = voters.iter().find(|voter| voter.applied.is_none() && nodes.is_some())
            && self.known.lock().awaits_reign_since(unmarked.term).elapsed() < REIGN_NOTED_WITHIN
        {
            return false;
        }
        let mark = voters.iter().map(|voter| voter.applied).min().flatten().filter(|_| nodes.is_some());
        self.note(|known| known.witness(mark));
        true
    }

    /// The first so many voters to be caught up, unless there are fewer.
    pub(super) async fn caught_up(&self, wanted: usize) -> Option<Vec<CaughtUp>> {
        let membership = self.known.lock().membership.clone();
        let addresses = Vec::from_iter(membership.voters().map(|member| member.address.clone()));
        let read = |place| within(REPORT_WITHIN, self.catch_up_by_any_way(&addresses, place));
        let mut reads = FuturesUnordered::from_iter((0..addresses.len()).map(read));
        let mut voters = Vec::new();
        while voters.len() < wanted {
            voters.extend(reads.next().await?.ok().filter(|voter| voter.is_of(&membership)));
        }
        Some(voters)
    }

    /// The same of one voter. This node's own passes if it has no log that could start: files that were kept for it could be what
    /// keeps its disk full.
    pub async fn has_caught_up(&self, voter: &str) -> bool {
        let (membership, cannot_start) = {
            let known = self.known.lock();
            let is_stuck = matches!(known.state, VoterState::Stopped(..)) && known.disk.cannot_resume;
            (known.membership.clone(), is_stuck || known.state == VoterState::Idle)
        };
        if cannot_start && voter == self.peering.address {
            return true;
        }
        let addresses = Vec::from_iter(membership.voters().map(|member| member.address.clone()));
        let Some(place) = addresses.iter().position(|address| address == voter) else { return false };
        within(REPORT_WITHIN, self.catch_up_by_any_way(&addresses, place)).await.is_ok_and(|it| it.is_of(&membership))
    }

    /// Asks the voter at this place among them.
    async fn catch_up_by_any_way(&self, voters: &[String], place: usize) -> Result<CaughtUp> {
        let voter = &voters[place];
        let mut detours = Vec::from_iter(voters[place..].iter().chain(&voters[..place]));
        detours.retain(|via| **via != self.peering.address);
        let mut reads = FuturesUnordered::from_iter([self.host.catch_up(voter)]);
        for via in detours {
            match timeout(DETOUR_AFTER, reads.next()).await {
                Ok(Some(Ok(caught_up))) => return Ok(caught_up),
                _ => reads.push(self.host.catch_up_through(via, voter)),
            }
        }
        select_ok(reads).await.map(|(caught_up, _)| caught_up)
    }

    pub async fn catch_up_for_another(&self, voter: &str) -> Result<CaughtUp> {
        if self.known.lock().membership.voters().all(|member| member.address != voter) {
            return Err(Error::Unreachable(format!("{voter} is not known to vote")));
        }
        within(REPORT_WITHIN, self.host.catch_up(voter)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reign_is_awaited_though_one_of_a_higher_term_was_before_a_recovery() {
        let mut known = Known::default();
        let first = known.awaits_reign_since(9);
        tokio::time::advance(REIGN_NOTED_WITHIN).await;
        assert_eq!([9, 4].map(|term| known.awaits_reign_since(term)), [first, Instant::now()]);
    }
}
