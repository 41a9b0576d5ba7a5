//! How a node keeps up with who the voters are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

use super::membership::{MEMBERSHIP_FILE, Membership, MembershipQuery, Report, VoterState};
use super::voter::{REPORT_WITHIN, VOTER_METHOD, Voter};
use crate::Result;
use crate::catalog::{FORGETS_AFTER, record};
use crate::disk::blocking;
use crate::disk::folder::replace_file;
use crate::encoding::encode;
use crate::placement::{voters_for_a_change, voters_wanted};

const FIRST_NODES_ASKED: usize = 8;
/// Voters are drawn from the first nodes of the map, so the former ones are among those.
const DOWN_NODES_TOLD: usize = 32;
/// Several times within the wait of a stopped voter for silent ones.
const ANNOUNCE_EVERY: Duration = Duration::from_secs(FORGETS_AFTER.as_secs() / 8);

impl Voter {
    /// Whether every voter that the cluster should have, and could have now, is in touch with a leader.
    pub async fn is_at_strength(&self) -> bool {
        let map = self.known.lock().map.clone();
        self.are_caught_up(map.map_or(0, |map| voters_wanted(map.node_count()).min(map.up().count()))).await
    }

    /// Whether more voters than a bare quorum have all that the catalog has now.
    pub async fn has_margin(&self) -> bool {
        let nodes = self.known.lock().map.as_ref().map_or(0, |map| map.node_count());
        self.are_caught_up(voters_for_a_change(nodes)).await
    }

    /// etcd answers a plain read only once that member has applied all that its leader had committed.
    async fn are_caught_up(&self, wanted: usize) -> bool {
        let read = async |url: &str| self.clients.get(url).await?.get(record::TICK, None).await;
        let votes = self.catalog_urls().into_iter();
        let votes = votes.map(async |url| matches!(timeout(REPORT_WITHIN, read(&url)).await, Ok(Ok(_))));
        let mut votes: FuturesUnordered<_> = votes.collect();
        let mut missing = wanted;
        while missing > 0
            && let Some(votes) = votes.next().await
        {
            missing -= usize::from(votes);
        }
        missing == 0
    }

    /// Takes a membership if it is the newest yet.
    pub(super) async fn adopt(&self, membership: Membership) -> Result<()> {
        // Written twice, so that damage shows.
        let content = {
            let known = &mut *self.known.lock();
            if membership.recency() < known.membership.recency() {
                return Ok(());
            }
            let before = std::mem::replace(&mut known.membership, membership);
            if before.epoch < known.membership.epoch {
                known.recovered_at = Some(Instant::now());
            } else if before.members == known.membership.members {
                return Ok(());
            }
            encode(&(&known.membership, &known.membership))
        };
        let path = self.folder.join(MEMBERSHIP_FILE);
        blocking(move || Ok(replace_file(&path, &content)?)).await
    }

    /// While this node's voter runs, tells the membership to every node that might return with an older one: the seeds,
    /// and those that are down. A former voter has never heard of its successors, so it cannot ask them.
    pub async fn announce(self: Arc<Self>) {
        loop {
            sleep(ANNOUNCE_EVERY).await;
            let absent: BTreeSet<_> = {
                let known = self.known.lock();
                if !matches!(known.state, VoterState::Running { .. }) {
                    continue;
                }
                let nodes = known.map.iter().flat_map(|map| map.members.values());
                let down = nodes.filter(|node| !node.is_up()).map(|node| &node.address).take(DOWN_NODES_TOLD);
                let is_member = |address: &String| known.membership.members.iter().any(|it| it.address == *address);
                down.chain(&self.peering.seeds).filter(|address| !is_member(address)).cloned().collect()
            };
            self.reports(absent.into_iter().collect()).await;
        }
    }

    /// Gets the membership from one voter, always the same, and tells whether that worked. It spares the others.
    pub(super) async fn ask_one_voter(&self) -> Result<bool> {
        let turn = self.peering.address.bytes().map(usize::from).sum::<usize>();
        let voter = {
            let membership = &self.known.lock().membership;
            membership.voters().cycle().nth(turn).map(|member| member.address.clone())
        };
        let report = self.reports(voter.into_iter().collect()).await.into_values().find(Report::has_leader);
        let Some(report) = report else { return Ok(false) };
        self.adopt(report.membership).await.map(|()| true)
    }

    /// Asks the seeds and everyone on the newest membership that turns up.
    pub(super) async fn survey(&self) -> Result<(Membership, BTreeMap<String, Report>)> {
        let (mut asked, mut reports) = (BTreeSet::new(), BTreeMap::new());
        loop {
            let membership = self.known.lock().membership.clone();
            let map = self
                .known
                .lock()
                .map
                .clone()
                .filter(|_| !asked.is_empty() && !reports.values().any(Report::has_leader));
            // Members go to the first nodes of the map, so that is where to look if all the known voters are gone.
            let first_nodes = map.iter().flat_map(|map| map.members.values()).filter(|member| member.is_up());
            let first_nodes = first_nodes.map(|member| &member.address).take(FIRST_NODES_ASKED);
            let addresses =
                membership.members.iter().map(|member| &member.address).chain(&self.peering.seeds).chain(first_nodes);
            let unasked: Vec<_> = addresses.filter(|address| asked.insert(address.to_string())).cloned().collect();
            if unasked.is_empty() {
                return Ok((membership, reports));
            }
            reports.extend(self.reports(unasked).await);
            let newest =
                reports.values().map(|report| &report.membership).max_by_key(|membership| membership.recency());
            if let Some(newer) = newest.filter(|newest| newest.recency() > membership.recency()) {
                self.adopt(newer.clone()).await?;
            }
        }
    }

    pub(super) async fn reports(&self, addresses: Vec<String>) -> BTreeMap<String, Report> {
        let is_new = self.is_new();
        let reports = addresses.into_iter().map(async |address| {
            let from = self.peering.address.clone();
            let membership = self.known.lock().membership.clone();
            let report = self
                .ask(&address, MembershipQuery::Report { from, is_new, membership, cluster: self.cluster() })
                .await?;
            if self.is_foreign(report.cluster) {
                self.known.lock().foreign.insert(address);
                return None;
            }
            self.known.lock().foreign.remove(&address);
            Some((address, report))
        });
        join_all(reports).await.into_iter().flatten().collect()
    }

    /// Whether a node that names this cluster is of another than ours.
    pub(super) fn is_foreign(&self, cluster: Option<u64>) -> bool {
        cluster.zip(self.cluster()).is_some_and(|(theirs, ours)| theirs != ours)
    }

    /// Returns if most of the other seeds turn out to be of another cluster than this node's folder.
    pub async fn among_strangers(&self) {
        let seeds = Vec::from_iter(self.peering.seeds.iter().filter(|seed| **seed != self.peering.address));
        while seeds.iter().filter(|seed| self.known.lock().foreign.contains(**seed)).count() <= seeds.len() / 2 {
            sleep(ANNOUNCE_EVERY).await;
        }
    }

    pub(super) async fn ask(&self, address: &str, question: MembershipQuery) -> Option<Report> {
        timeout(REPORT_WITHIN, self.connections.invoke(address, VOTER_METHOD, question)).await.ok()?.ok()
    }
}
