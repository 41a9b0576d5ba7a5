//! Finding out how many voters have all that the catalog has.

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::history::{HISTORY_KEY, History, Mark};
use super::voter::{REPORT_WITHIN, Voter};
use crate::placement::{voters_for_a_change, voters_wanted};

/// What a voter had once it was caught up.
pub(super) struct CaughtUp {
    pub history: History,
    /// None while its leader has yet to note its reign.
    pub applied: Option<Mark>,
}

impl Voter {
    /// Whether every voter that the cluster should have, and could have now, is in touch with a leader.
    pub async fn is_at_strength(&self) -> bool {
        let map = self.known.lock().map.clone();
        self.caught_up(map.map_or(0, |map| voters_wanted(map.node_count()).min(map.up().count()))).await.is_some()
    }

    /// Whether more voters than a bare quorum have all that the catalog has now. This node is then a witness of that.
    pub async fn has_margin(&self) -> bool {
        let nodes = self.known.lock().map.as_ref().map(|map| map.node_count());
        let Some(voters) = self.caught_up(voters_for_a_change(nodes.unwrap_or(0))).await else { return false };
        self.witness(voters.iter().map(|voter| voter.applied).min().flatten().filter(|_| nodes.is_some()));
        true
    }

    /// The first so many voters to be caught up, unless there are fewer.
    pub(super) async fn caught_up(&self, wanted: usize) -> Option<Vec<CaughtUp>> {
        let addresses = Vec::from_iter(self.known.lock().membership.voters().map(|member| member.address.clone()));
        let read = async |mut etcd: etcd_client::Client| {
            // etcd answers a plain read only once that member has applied all that its leader had committed.
            let stored = etcd.get(HISTORY_KEY, None).await?;
            let history = stored.kvs().first().map(|it| History::read(it.value())).unwrap_or_default();
            let status = etcd.status().await?;
            let reign = history.latest().filter(|reign| reign.term == status.raft_term());
            let applied = reign.map(|reign| Mark { epoch: history.epoch, index: status.raft_applied_index(), reign });
            Ok(CaughtUp { history, applied })
        };
        let mut reads: FuturesUnordered<_> =
            addresses.iter().map(|address| self.with_etcd_of(address, REPORT_WITHIN, read)).collect();
        let mut voters = Vec::new();
        let epoch = self.epoch();
        while voters.len() < wanted {
            // A voter that a recovery has gone on from is caught up with itself alone.
            voters.extend(reads.next().await?.ok().filter(|voter| voter.history.epoch <= epoch));
        }
        Some(voters)
    }
}
