//! The way to a cluster whose seeds have been retired.
//!
//! An empty node has only its flags and its credentials, and the cluster cannot call an address that it has never heard of. So
//! each retirement leaves a forwarding address in the credentials that it was ordered with, as a line of their file `forwarding`:
//!
//! ```text
//! RETIRED:PORT CLUSTER VOTER:PORT VOTER:PORT …
//! ```
//!
//! Two clusters may share credentials, and an address may pass to another. So a node follows only the lines of its own seeds, only
//! while none of those answers, and only to the cluster that the line names. A seed follows none, since it may be founding one.

use std::collections::BTreeSet;
use std::fs::{OpenOptions, read_to_string};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::voter::Voter;
use crate::transport::grpc::{Connections, method};
use crate::voters::known::CALLED_WITHIN;

const FILE: &str = "forwarding";
const METHOD: &str = "/whatif.Peer/Whereabouts";
const ANSWERED_WITHIN: Duration = Duration::from_secs(3);
/// The latest that were voters.
const ASKED_MAX: usize = 10;

/// A cluster's id, and the addresses of its voters.
pub(crate) type Whereabouts = (u64, Vec<String>);

/// Absent if the node does not answer, and empty if it knows of no cluster.
pub(crate) async fn whereabouts(connections: &Connections, node: &str) -> Option<Option<Whereabouts>> {
    timeout(ANSWERED_WITHIN, connections.invoke(node, METHOD, ())).await.ok()?.ok()
}

pub(crate) fn leave_address(credentials: &Path, retired: &str, (cluster, voters): Whereabouts) -> std::io::Result<()> {
    let mut file = OpenOptions::new().append(true).create(true).open(credentials.join(FILE))?;
    file.write_all(format!("{retired} {cluster} {}\n", voters.join(" ")).as_bytes())
}

/// Those of the cluster that last retired one of the seeds.
fn forwarded(file: &str, seeds: &[String]) -> Option<Whereabouts> {
    let lines =
        Vec::from_iter(file.lines().rev().map(|line| Vec::from_iter(line.split(' '))).filter(|it| it.len() > 2));
    let cluster = lines.iter().find(|line| seeds.iter().any(|seed| seed == line[0]))?[1];
    let mut seen = BTreeSet::new();
    let voters =
        lines.iter().filter(|line| line[1] == cluster).flat_map(|line| &line[2..]).filter(|it| seen.insert(**it));
    Some((cluster.parse().ok()?, voters.take(ASKED_MAX).map(|voter| voter.to_string()).collect()))
}

impl Voter {
    pub(super) fn forwarding_router(self: Arc<Self>) -> axum::Router {
        let answer = move |()| {
            let membership = self.known.lock().membership.clone();
            let voters = Vec::from_iter(membership.voters().map(|voter| voter.address.clone()));
            std::future::ready(Some(membership.cluster.map(|cluster| (cluster, voters))))
        };
        axum::Router::new().route(METHOD, method(answer))
    }

    /// Returns once this node has heard of a cluster, in this way or another.
    pub async fn follow_retired_seeds(self: Arc<Self>) {
        let (seeds, connections) = (&self.peering.seeds, &self.host.connections);
        let Some(folder) = self.peering.credentials.as_ref().filter(|_| !seeds.contains(&self.peering.address)) else {
            return;
        };
        loop {
            sleep(CALLED_WITHIN).await;
            if !self.known.lock().is_new() {
                return;
            }
            let file = read_to_string(folder.join(FILE)).unwrap_or_default();
            let Some((cluster, voters)) = forwarded(&file, seeds) else { continue };
            let answers = join_all(seeds.iter().chain(&voters).map(|node| whereabouts(connections, node))).await;
            let (of_seeds, of_voters) = answers.split_at(seeds.len());
            if of_seeds.iter().all(Option::is_none) {
                let own = voters
                    .into_iter()
                    .zip(of_voters)
                    .filter(|it| matches!(it.1, Some(Some((id, _))) if *id == cluster));
                self.reports(own.map(|(voter, _)| voter).collect()).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_forwarded_only_from_its_own_seeds_and_to_the_latest_voters_first() {
        let file = "a:1 7 a:1 b:1\nx:1 8 y:1\ntorn\nb:1 7 c:1 b:1\n";
        assert_eq!(forwarded(file, &["a:1".into()]), Some((7, ["c:1", "b:1", "a:1"].map(String::from).into())));
        assert_eq!(forwarded(file, &["c:1".into()]), None);
    }
}
