//! Finding out how many voters have all that the catalog has.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::Instant;

use super::history::{HISTORY_KEY, History, Mark};
use super::log::MemberId;
use super::voter::{REPORT_WITHIN, Voter};
use crate::placement::{voters_for_a_change, voters_wanted};

/// A reign that is not noted by then never will be, as when its record is damaged.
const REIGN_NOTED_WITHIN: Duration = Duration::from_secs(10);

/// What a voter had once it was caught up.
pub(super) struct CaughtUp {
    pub history: History,
    /// None while its leader has yet to note its reign.
    pub applied: Option<Mark>,
    term: u64,
    leader: MemberId,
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
        // Without a mark, nothing would stop a recovery that has overlooked what is acknowledged now.
        if let Some(unmarked) = voters.iter().find(|voter| voter.applied.is_none() && nodes.is_some())
            && self.expects_reign_of(unmarked).await
        {
            return false;
        }
        self.witness(voters.iter().map(|voter| voter.applied).min().flatten().filter(|_| nodes.is_some()));
        true
    }

    /// Whether that voter's leader may yet note its reign. A node of version 0.2, whose reports name no node, notes none.
    async fn expects_reign_of(&self, voter: &CaughtUp) -> bool {
        let (since, leader) = {
            let known = &mut *self.known.lock();
            known.unnoted.take_if(|(term, _)| *term < voter.term);
            let (_, since) = *known.unnoted.get_or_insert((voter.term, Instant::now()));
            (since, known.membership.voters().find(|member| member.id == voter.leader).map(|it| it.address.clone()))
        };
        since.elapsed() < REIGN_NOTED_WITHIN
            && self.reports(leader.into_iter().collect()).await.values().all(|report| report.node.is_some())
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
            Ok(CaughtUp { history, applied, term: status.raft_term(), leader: status.leader() })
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

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;

    use crate::transport::address::Address;
    use crate::{Cluster, Config, PEER_PORTS, Peering};

    #[tokio::test(flavor = "multi_thread")]
    async fn a_margin_just_after_an_election_has_a_mark_of_the_new_reign() {
        // A host of its own, since a port that was found free can be taken before it is used.
        let host = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
        let seeds = Vec::from_iter((0..3).map(|node| format!("{host}:{}", 22_000 + node * PEER_PORTS)));
        let folder = tempfile::tempdir().unwrap();
        let open = |address: &String| {
            let peering = Peering {
                address: address.clone(),
                seeds: seeds.clone(),
                founders: seeds.len(),
                is_fresh: true,
                credentials: None,
                etcd: Vec::new(),
            };
            Cluster::open(Config { peering: Some(peering), ..Config::alone(folder.path().join(address)) })
        };
        let nodes = try_join_all(seeds.iter().map(open)).await.unwrap();
        let backend = &nodes[0].node.catalog.backend;
        let url = format!("http://{}", seeds[0].parse::<Address>().unwrap().catalog());
        let mut etcd = etcd_client::Client::connect([url], None).await.unwrap();
        // The first seed has founded the catalog, and so leads.
        backend.hand_over().await;
        let term = etcd.status().await.unwrap().raft_term();
        backend.with_margin().await;
        assert!(backend.secured().is_some_and(|mark| mark.reign.term >= term));
    }
}
