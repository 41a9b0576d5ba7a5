//! A voter on a real machine.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::host::{CATCH_UP_METHOD, Local, VOTER_METHOD};
use crate::config::Peering;
use crate::context::{RETRY_AFTER, Settings};
use crate::disk::folder::was_claimed;
use crate::transport::address::Address;
use crate::transport::grpc::{Connections, method};
use crate::voters::host::Host;
use crate::voters::known::{CALLED_WITHIN, Known};
use crate::voters::membership::{Call, Membership, Question};
use crate::voters::strangers::KEEP_FOLDER;
use crate::voters::supervisor::{Supervisor, within};
use crate::{Error, Result};

pub(crate) const FOLDER: &str = "voter";
const SEEDS_ASKED_EVERY: Duration = Duration::from_secs(1);
/// Longer than a leader waits for a stopped voter before it has that learn anew.
const RETURNS_WITHIN: Duration = Duration::from_secs(30);

pub(crate) type Voter = Supervisor<Local>;

impl Voter {
    pub async fn open(
        data: &Path,
        peering: &Peering,
        settings: &Settings,
        connections: Arc<Connections>,
    ) -> Result<Arc<Voter>> {
        let host = Local::prepare(data.join(FOLDER), peering.address.parse()?, connections)?;
        // The others know it too. But a node that may have had one is not new.
        let saved = host.saved_membership().await;
        let known = Known {
            peering: Arc::new(peering.clone()),
            cluster: settings.cluster.clone(),
            has_history: was_claimed(data)? || saved.is_err(),
            founding: settings.founding.clone(),
            membership: saved.unwrap_or_default(),
            ..Known::default()
        };
        Supervisor::new(host, settings.folder.clone(), known).await
    }

    /// The methods by which voters call each other.
    pub fn router(self: Arc<Self>) -> axum::Router {
        let router = self.clone().recovery_router().merge(self.clone().forwarding_router());
        let voter = self.clone();
        let catch_up = move |node: String| {
            let voter = voter.clone();
            async move { Some(voter.catch_up_for_another(&node).await) }
        };
        let answer = move |question| {
            let answer = tokio::spawn(self.clone().answer(question));
            async move { answer.await.ok() }
        };
        router.route(VOTER_METHOD, method(answer)).route(CATCH_UP_METHOD, method(catch_up))
    }

    pub fn catalog_urls(&self) -> Vec<String> {
        let known = self.known.lock();
        let voters = known.membership.voters().filter(|member| known.may_use(&member.address));
        let addresses = voters.filter_map(|member| member.address.parse::<Address>().ok());
        addresses.map(|address| self.host.connections.url(address.catalog())).collect()
    }

    /// That of the catalog which this node follows.
    pub fn epoch(&self) -> u64 {
        self.known.lock().membership.history.epoch
    }

    /// A node that serves is taken for one that is back, and the next is restarted. So among few voters its own comes first.
    pub async fn await_return(&self) {
        let returning = async {
            while self.known.lock().is_awaited() {
                sleep(RETRY_AFTER).await;
            }
        };
        if timeout(RETURNS_WITHIN, returning).await.is_err() {
            tracing::warn!(
                "this node serves though its voter is not back; restart no other while missing_voters is above 0"
            );
        }
    }

    pub async fn stop(&self) {
        if let Some(process) = self.process.lock().await.take() {
            process.stop().await;
        }
    }

    pub(super) async fn with_own_etcd<T, F: Future<Output = Result<T, etcd_client::Error>>>(
        &self,
        limit: Duration,
        call: impl FnOnce(etcd_client::Client) -> F,
    ) -> Result<T> {
        self.with_etcd_of(&self.peering.address, limit, call).await
    }

    pub(super) async fn with_etcd_of<T, F: Future<Output = Result<T, etcd_client::Error>>>(
        &self,
        node: &str,
        limit: Duration,
        call: impl FnOnce(etcd_client::Client) -> F,
    ) -> Result<T> {
        within(limit, self.host.with_etcd(&node.parse()?, call)).await
    }

    /// Returns if this node's folder is among the nodes of another cluster, which it would wait for in vain.
    pub async fn refusal_by_strangers(&self) -> Error {
        self.outnumbered.notified().await;
        self.among_strangers()
    }

    fn among_strangers(&self) -> Error {
        let folder = self.host.folder.parent().unwrap_or(&self.host.folder).display();
        Error::Invalid(format!(
            "{folder} holds the data of another cluster than the one that runs; use an empty folder. {KEEP_FOLDER}"
        ))
    }

    /// For a folder that has moved and has only new seeds. It knows its former voters, but must neither listen nor call them
    /// until a seed turns out to be of its cluster. Fails if the seeds lead only to another cluster that runs.
    pub async fn await_seed_of_own_cluster(&self) -> Result<()> {
        let cluster = self.known.lock().cluster.get().copied();
        // It names no voter, so that an empty seed does not learn the way from it.
        let call = || Call {
            from: self.peering.address.clone(),
            membership: Membership { cluster, ..Membership::default() },
            seeds: self.peering.seeds.clone(),
            ..Call::default()
        };
        loop {
            let reports = join_all(self.peering.seeds.iter().map(|it| self.ask(it, Question::Report(call())))).await;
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

    /// An empty node knows no address but its seeds', and its credentials may be from before they were retired.
    pub async fn advise_if_unanswered(self: Arc<Self>) {
        sleep(2 * CALLED_WITHIN).await;
        if self.known.lock().is_new() {
            tracing::warn!(
                "this empty node has found no cluster through its seeds. If it is to join one whose seeds are all down or \
                 retired, add a living node to --seeds, or copy the credentials with which they were retired"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;
    use crate::voters::membership::EtcdMember;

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
        Question::Report(Call {
            from: address(8),
            membership: five_voters(),
            is_led: true,
            seeds: vec![address(seed)],
            ..Call::default()
        })
    }

    #[tokio::test(start_paused = true)]
    async fn a_larger_cluster_displaces_none_until_it_has_most_of_its_seeds() {
        let folder = tempfile::tempdir().unwrap();
        let voter = first_voter(folder.path()).await;
        voter.known.lock().cluster.set(1).unwrap();
        for (seed, outnumbered) in [(4, None), (3, None), (2, Some(true))] {
            voter.hear(&address(seed), five_voters(), None, true).await;
            assert_eq!(voter.known.lock().outnumbered(4), outnumbered, "from seed {seed} on");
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

    #[tokio::test]
    async fn a_log_whose_record_is_lost_is_of_its_memberships_epoch_if_it_is_a_members() {
        for (id, is_ruled_out) in [(4, false), (3, true)] {
            let folder = tempfile::tempdir().unwrap();
            let (host, mut membership) = (&first_voter(folder.path()).await.host, five_voters());
            membership.history.epoch = 7;
            host.save_membership(&membership).await.unwrap();
            let log = super::super::process::log_folder(&host.folder);
            std::fs::create_dir_all(log.parent().unwrap()).unwrap();
            super::super::log::create(&log, id, 2).unwrap();
            assert_eq!(first_voter(folder.path()).await.known.lock().log_is_ruled_out(), is_ruled_out);
        }
    }

    #[tokio::test]
    async fn a_node_that_cannot_read_its_membership_or_its_log_starts_and_can_learn_again() {
        let folder = tempfile::tempdir().unwrap();
        for unreadable in ["voter/membership", "voter/etcd/member/wal/0.wal"] {
            std::fs::create_dir_all(folder.path().join(unreadable)).unwrap();
        }
        let voter = first_voter(folder.path()).await;
        assert!(!voter.known.lock().is_new());
        voter.discard(&mut None).await.unwrap();
        assert!(folder.path().join("voter/set-aside-unproven/member/wal/0.wal").try_exists().unwrap());
    }
}
