//! Finding out how many voters have all that the catalog has.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::Instant;

use super::history::{HISTORY_KEY, History, Mark};
use super::voter::{Known, REPORT_WITHIN, Voter};
use crate::placement::{voters_for_a_change, voters_wanted};

/// A reign that is not noted by then never will be, as when its record is damaged.
const REIGN_NOTED_WITHIN: Duration = Duration::from_secs(10);

/// What a voter had once it was caught up.
pub(super) struct CaughtUp {
    pub history: History,
    /// None while its leader has yet to note its reign.
    pub applied: Option<Mark>,
    term: u64,
    etcd_cluster: Option<u64>,
}

impl Known {
    /// After a recovery, a later reign may have a lower term.
    fn awaits_reign_since(&mut self, term: u64) -> Instant {
        self.unnoted.take_if(|(awaited, _)| *awaited != term);
        self.unnoted.get_or_insert((term, Instant::now())).1
    }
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
            && self.known.lock().awaits_reign_since(unmarked.term).elapsed() < REIGN_NOTED_WITHIN
        {
            return false;
        }
        self.witness(voters.iter().map(|voter| voter.applied).min().flatten().filter(|_| nodes.is_some()));
        true
    }

    /// The first so many voters to be caught up, unless there are fewer.
    pub(super) async fn caught_up(&self, wanted: usize) -> Option<Vec<CaughtUp>> {
        let membership = self.known.lock().membership.clone();
        let read = async |mut etcd: etcd_client::Client| {
            // etcd answers a plain read only once that member has applied all that its leader had committed.
            let stored = etcd.get(HISTORY_KEY, None).await?;
            let history = stored.kvs().first().map(|it| History::read(it.value())).unwrap_or_default();
            let status = etcd.status().await?;
            let reign = history.latest().filter(|reign| reign.term == status.raft_term());
            let applied = reign.map(|reign| Mark { epoch: history.epoch, index: status.raft_applied_index(), reign });
            let etcd_cluster = status.header().map(|header| header.cluster_id());
            Ok(CaughtUp { history, applied, term: status.raft_term(), etcd_cluster })
        };
        let mut reads: FuturesUnordered<_> =
            membership.voters().map(|member| self.with_etcd_of(&member.address, REPORT_WITHIN, read)).collect();
        let mut voters = Vec::new();
        // A voter that a recovery has gone on from is caught up with itself alone. So is a stranger's, at a voter's address.
        let is_ours = |voter: &CaughtUp| {
            voter.history.epoch <= membership.history.epoch
                && membership.etcd_cluster.is_none_or(|ours| voter.etcd_cluster == Some(ours))
        };
        while voters.len() < wanted {
            voters.extend(reads.next().await?.ok().filter(is_ours));
        }
        Some(voters)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use futures::future::try_join_all;

    use super::super::history::Reign;
    use super::super::process::{Process, Start};
    use super::*;
    use crate::context::RETRY_AFTER;
    use crate::transport::address::Address;
    use crate::transport::grpc::Connections;
    use crate::{Cluster, Config, PEER_PORTS, Peering};

    /// On a host of their own, since a port that was found free can be taken before it is used.
    fn three_addresses() -> Vec<String> {
        let host = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
        Vec::from_iter((0..3).map(|node| format!("{host}:{}", 22_000 + node * PEER_PORTS)))
    }

    /// The first seed founds the catalog, and so leads.
    async fn found(folder: &Path, addresses: &[String]) -> Vec<Cluster> {
        let open = |address: &String| {
            let peering = Peering {
                address: address.clone(),
                seeds: addresses.to_vec(),
                founders: addresses.len(),
                is_fresh: true,
                ..Peering::default()
            };
            Cluster::open(Config { peering: Some(peering), ..Config::alone(folder.join(address)) })
        };
        try_join_all(addresses.iter().map(open)).await.unwrap()
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_margin_just_after_an_election_has_a_mark_of_the_new_reign() {
        let (folder, addresses) = (tempfile::tempdir().unwrap(), three_addresses());
        let nodes = found(folder.path(), &addresses).await;
        let backend = &nodes[0].node.catalog.backend;
        let url = format!("http://{}", addresses[0].parse::<Address>().unwrap().catalog());
        let mut etcd = etcd_client::Client::connect([url], None).await.unwrap();
        backend.hand_over().await;
        let term = etcd.status().await.unwrap().raft_term();
        backend.with_margin().await;
        assert!(backend.secured().is_some_and(|mark| mark.reign.term >= term));
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn another_clusters_voter_at_a_voters_address_makes_no_margin() {
        let ([ours, theirs], addresses) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), three_addresses());
        let nodes = found(ours.path(), &addresses).await;
        nodes[2].close().await;
        let address: Address = addresses[2].parse().unwrap();
        let _stranger = Process::start(theirs.path(), &address, &Connections::new(None), Start::Found).unwrap();
        let note_reign = async || {
            let mut etcd = etcd_client::Client::connect([format!("http://{}", address.catalog())], None).await?;
            etcd.get(HISTORY_KEY, None).await?;
            let reign = Reign { term: etcd.status().await?.raft_term(), after: 0, name: 7 };
            etcd.put(HISTORY_KEY, History { reigns: vec![reign], ..History::default() }.value(), None).await
        };
        let began = Instant::now();
        while let Err(error) = note_reign().await {
            assert!(began.elapsed() < Duration::from_secs(120), "the stranger does not start: {error}");
            tokio::time::sleep(RETRY_AFTER).await;
        }
        assert!(tokio::time::timeout(REPORT_WITHIN, nodes[0].node.catalog.backend.with_margin()).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn a_reign_is_awaited_though_one_of_a_higher_term_was_before_a_recovery() {
        let mut known = Known::default();
        let first = known.awaits_reign_since(9);
        tokio::time::advance(REIGN_NOTED_WITHIN).await;
        assert_eq!([9, 4].map(|term| known.awaits_reign_since(term)), [first, Instant::now()]);
    }
}
