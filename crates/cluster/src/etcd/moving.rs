//! A folder that is started at another address, among other seeds.
//!
//! It may be a node that has moved, or a backup that is being tried out. It knows its cluster's voters either way, and they
//! would give it shards and delete their own copies. The seeds are the operator's word on where a node belongs, so it stays
//! silent until one of them turns out to be of its cluster. Copies that have only each other as seeds all wait.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use etcd_client::GetOptions;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::net::lookup_host;
use tokio::time::sleep;

use super::catalog::{RESPONSE_BYTES_MAX, ROOT};
use super::membership::{Membership, Question, Report, VoterState};
use super::voter::{REPORT_WITHIN, Voter};
use crate::Result;
use crate::catalog::record;
use crate::config::Peering;
use crate::encoding::decode;
use crate::placement::Map;

const HOME_FILE: &str = "voter/home";
const SEEDS_ASKED_EVERY: Duration = Duration::from_secs(1);

/// Where a folder last ran.
#[derive(PartialEq, Serialize, Deserialize)]
struct Home {
    address: String,
    seeds: Vec<String>,
}

impl Voter {
    /// Returns once this folder may run here. Until then the node must neither listen nor call its former voters.
    pub async fn settle_in(&self) -> Result<()> {
        let here = Home { address: self.peering.address.clone(), seeds: self.peering.seeds.clone() };
        let home = self.recall_home().await;
        let cluster = self.report().membership.cluster;
        if let Some(cluster) = cluster
            && self.may_have_moved(home.as_ref()).await
        {
            let doubt = home
                .as_ref()
                .map_or("may have last run at another address".into(), |home| format!("last ran at {}", home.address));
            while !((home.is_none() && self.is_on_map_of(cluster).await) || self.has_seed_in(cluster).await?) {
                self.complain(format!(
                    "this folder {doubt} and with other seeds, so it stays out of its cluster until one of its new seeds is a \
                     node of that. If it has moved, add a living node to --seeds. A copy cannot run apart from its cluster at \
                     other addresses"
                ));
                sleep(SEEDS_ASKED_EVERY).await;
            }
        }
        // A node with a full disk must start all the same.
        if home.as_ref() != Some(&here)
            && let Err(error) = self.records.remember(HOME_FILE, &here).await
        {
            tracing::warn!(%error, "the folder could not remember its address and its seeds");
        }
        Ok(())
    }

    /// A folder of an older version has no record, but a voter's seat tells its address.
    async fn recall_home(&self) -> Option<Home> {
        self.records.recall(HOME_FILE).await.ok().and_then(|home| home.found()).or_else(|| {
            let known = self.known.lock();
            let VoterState::Stopped(own, _) = known.state else { return None };
            let seat = known.membership.members.iter().find(|member| member.id == own)?;
            Some(Home { address: seat.address.clone(), seeds: Vec::new() })
        })
    }

    /// Without a home, the voters that the folder knows stand in for its former seeds. If it knows none, it can only call its seeds.
    async fn may_have_moved(&self, home: Option<&Home>) -> bool {
        let Peering { address, seeds, .. } = &self.peering;
        if let Some(home) = home {
            return !home.seeds.iter().any(|seed| seeds.contains(seed)) && !is_same_place(&home.address, address).await;
        }
        let members = &self.known.lock().membership.members;
        !members.is_empty() && !members.iter().any(|it| it.address == *address || seeds.contains(&it.address))
    }

    /// Whether the cluster has a node at this address already. To read that tells it nothing, and takes no quorum.
    async fn is_on_map_of(&self, cluster: u64) -> bool {
        let membership = self.known.lock().membership.clone();
        let maps = membership.voters().map(async |voter| {
            let stored = self.with_etcd_of(&voter.address, REPORT_WITHIN, async |etcd| {
                let mut keys = etcd.kv_client().max_decoding_message_size(RESPONSE_BYTES_MAX);
                keys.get(format!("{ROOT}{}", record::MAP), Some(GetOptions::new().with_serializable())).await
            });
            decode::<Map>(stored.await.ok()?.kvs().first()?.value()).ok()
        });
        let maps = join_all(maps).await;
        maps.iter().flatten().any(|map| map.cluster == cluster && map.find(&self.peering.address).is_some())
    }

    /// It names no voter to them, so that an empty seed does not learn the way from it. Fails if they lead only to
    /// another cluster that runs.
    async fn has_seed_in(&self, cluster: u64) -> Result<bool> {
        let question = || Question::Report {
            from: self.peering.address.clone(),
            is_new: false,
            membership: Membership { cluster: Some(cluster), ..Membership::default() },
            secured: None,
            is_led: false,
            seeds: self.peering.seeds.clone(),
        };
        let reports = join_all(self.peering.seeds.iter().map(|seed| self.ask(seed, question()))).await;
        let mut reports = reports.iter().flatten();
        if reports.clone().any(|report| is_of(cluster, &self.known.lock().membership, &report.membership)) {
            return Ok(true);
        }
        let is_stranger = |report: &Report| report.membership.cluster.is_some() && report.has_leader();
        if reports.any(is_stranger) { Err(self.among_strangers()) } else { Ok(false) }
    }
}

/// A node of version 0.2 does not name its cluster, and is known by a voter that both have heard of.
fn is_of(cluster: u64, ours: &Membership, theirs: &Membership) -> bool {
    let shares_a_voter = || theirs.members.iter().any(|member| ours.members.iter().any(|own| own.id == member.id));
    theirs.cluster.map_or_else(shares_a_voter, |theirs| theirs == cluster)
}

/// An address may merely be spelt in another way.
async fn is_same_place(former: &str, present: &str) -> bool {
    async fn sockets(address: &str) -> BTreeSet<SocketAddr> {
        lookup_host(address).await.into_iter().flatten().collect()
    }
    former == present || !sockets(former).await.is_disjoint(&sockets(present).await)
}

#[cfg(test)]
mod tests {
    use super::super::membership::EtcdMember;
    use super::*;

    fn membership(cluster: Option<u64>, voters: &[u64]) -> Membership {
        let members = voters.iter().map(|&id| EtcdMember { id, address: "node".into(), learner: false }).collect();
        Membership { cluster, members, ..Membership::default() }
    }

    #[test]
    fn a_seed_that_names_no_cluster_is_known_by_its_voters() {
        let is_ours = |cluster, voters| is_of(7, &membership(Some(7), &[1, 2]), &membership(cluster, voters));
        assert!(is_ours(None, &[2, 3]));
        assert!(!is_ours(None, &[3]));
        assert!(!is_ours(None, &[]));
        assert!(is_ours(Some(7), &[]));
        assert!(!is_ours(Some(8), &[1, 2]));
    }
}
