//! Other clusters at this one's addresses.
//!
//! A node may be on the wrong folder, or have founded a cluster while its own was away, and must then give way. But an
//! address may also just have passed to another cluster with the same credentials, which must disturb neither. The seeds
//! tell which it is: they are the operator's word on where a node belongs.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};

use super::discovery::CALLED_WITHIN;
use super::membership::{Membership, Question};
use super::voter::{Known, Voter};
use crate::Result;
use crate::config::Peering;

const SEEDS_ASKED_EVERY: Duration = Duration::from_secs(1);

/// A node of another cluster.
pub(super) struct Stranger {
    pub met: Instant,
    /// How many voters its catalog has, if that runs.
    pub running_voters: usize,
}

impl Known {
    pub(super) fn has_met_stranger_at(&self, address: &str) -> bool {
        self.strangers.get(address).is_some_and(|stranger| stranger.met.elapsed() < CALLED_WITHIN)
    }

    /// Whether the nodes of other clusters at this one's addresses are more than so many, and whether their catalog runs.
    /// Their voters count without having been met only if most of the other seeds are theirs.
    pub(super) fn outnumbered(&self, peering: &Peering, own_nodes: usize) -> Option<bool> {
        let strangers = self.strangers.values().filter(|stranger| stranger.met.elapsed() < CALLED_WITHIN);
        let running_voters = strangers.clone().map(|stranger| stranger.running_voters).max()?;
        let seeds = peering.seeds.iter().filter(|seed| **seed != peering.address);
        let have_the_seeds = seeds.clone().filter(|seed| self.has_met_stranger_at(seed)).count() > seeds.count() / 2;
        (strangers.count() > own_nodes || (have_the_seeds && running_voters > own_nodes)).then_some(running_voters > 0)
    }
}

impl Voter {
    /// Whether this node is of that cluster, or has been told of its catalog by way of its own seeds.
    pub(super) fn has_heard_of(&self, theirs: &Membership) -> bool {
        match self.cluster.get().copied().zip(theirs.cluster) {
            Some((ours, theirs)) => ours == theirs,
            None => self.known.lock().membership.etcd_cluster == theirs.etcd_cluster,
        }
    }

    /// For a folder that has moved and has only new seeds. It knows its former voters, but must neither listen nor call them
    /// until a seed turns out to be of its cluster. Fails if the seeds lead only to another cluster that runs.
    pub async fn await_seed_of_own_cluster(&self) -> Result<()> {
        let cluster = self.cluster.get().copied();
        // It names no voter, so that an empty seed does not learn the way from it.
        let question = || Question::Report {
            from: self.peering.address.clone(),
            is_new: false,
            membership: Membership { cluster, ..Membership::default() },
            secured: None,
            is_led: false,
            seeds: self.peering.seeds.clone(),
        };
        loop {
            let reports = join_all(self.peering.seeds.iter().map(|seed| self.ask(seed, question()))).await;
            let mut reports = reports.iter().flatten();
            if reports.clone().any(|report| report.membership.cluster == cluster) {
                return Ok(());
            } else if reports.any(|report| report.membership.cluster.is_some() && report.has_leader()) {
                return Err(self.among_strangers());
            }
            self.complain(
                "this folder has moved and has other seeds, so it stays out of its cluster until one of those is a node of \
                 it: add a living node to --seeds. A copy cannot run apart from its cluster at other addresses",
            );
            sleep(SEEDS_ASKED_EVERY).await;
        }
    }

    /// An empty node knows no address but its seeds', and they may all have been retired.
    pub async fn advise_if_unanswered(self: Arc<Self>) {
        sleep(2 * CALLED_WITHIN).await;
        if self.is_new() {
            tracing::warn!(
                "this empty node has found no cluster through its seeds. If it is to join one whose seeds are all down or \
                 retired, add a living node to --seeds"
            );
        }
    }

    /// For a call from a running catalog that shares no seed with this node. Only the operator knows whether an empty node
    /// is meant for it, and is told once the node's own seeds have had time to answer.
    pub(super) fn advise_seeds(&self, theirs: &[String]) {
        if self.is_new() && self.opened.elapsed() > CALLED_WITHIN {
            self.complain(format!(
                "this empty node waits for its seeds, and stays out of a running cluster that calls on it but has other seeds. \
                 If it belongs to that cluster, start it with --seeds {}",
                theirs.join(",")
            ));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::super::membership::EtcdMember;
    use super::*;
    use crate::Config;
    use crate::transport::grpc::Connections;

    fn address(node: u64) -> String {
        format!("node-{node}:7000")
    }

    /// That of the first of five seeds, on an empty folder. It listens nowhere.
    async fn first_voter(folder: &Path) -> Arc<Voter> {
        let seeds = (0..5).map(address).collect();
        let peering = Peering { address: address(0), seeds, founders: 5, ..Peering::default() };
        let settings = crate::machine::settings(&Config::alone(folder.to_owned())).unwrap();
        Voter::open(folder, &peering, &settings, Connections::new(None)).await.unwrap()
    }

    fn five_voters() -> Membership {
        let members = (4..9).map(|id| EtcdMember { id, address: address(id), learner: false }).collect();
        Membership { as_of: 10, members, cluster: Some(2), etcd_cluster: Some(2), ..Membership::default() }
    }

    fn call_with_seed(seed: u64) -> Question {
        Question::Report {
            from: address(8),
            is_new: false,
            membership: five_voters(),
            secured: None,
            is_led: true,
            seeds: vec![address(seed)],
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_larger_cluster_displaces_none_until_it_has_most_of_its_seeds() {
        let folder = tempfile::tempdir().unwrap();
        let voter = first_voter(folder.path()).await;
        voter.cluster.set(1).unwrap();
        for (seed, outnumbered) in [(4, None), (3, None), (2, Some(true))] {
            voter.hear(&address(seed), five_voters(), None, true).await;
            assert_eq!(voter.known.lock().outnumbered(&voter.peering, 4), outnumbered, "from seed {seed} on");
        }
    }

    #[tokio::test]
    async fn an_empty_node_takes_a_vote_only_in_a_catalog_that_its_seeds_lead_to() {
        let folder = tempfile::tempdir().unwrap();
        let voter = first_voter(folder.path()).await;
        voter.known.lock().disk.cannot_join = false;
        for (seed, cannot_join) in [(8, true), (4, false), (8, false)] {
            assert_eq!(
                voter.clone().answer(call_with_seed(seed)).await.disk.cannot_join,
                cannot_join,
                "with seed {seed}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_empty_node_that_waits_beside_a_catalog_with_other_seeds_tells_the_operator() {
        let folder = tempfile::tempdir().unwrap();
        let voter = first_voter(folder.path()).await;
        for has_complained in [false, true] {
            voter.clone().answer(call_with_seed(8)).await;
            assert_eq!(voter.known.lock().complained.is_some(), has_complained);
            tokio::time::advance(2 * CALLED_WITHIN).await;
        }
    }
}
