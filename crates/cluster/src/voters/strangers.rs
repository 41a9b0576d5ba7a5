//! Other clusters at this one's addresses.
//!
//! A node may be on the wrong folder, or have founded a cluster while its own was away, and must then give way. But an
//! address may also just have passed to another cluster with the same credentials, which must disturb neither. The seeds
//! tell which it is: they are the operator's word on where a node belongs.

use tokio::time::Instant;

use super::known::{CALLED_WITHIN, Known, Stranger};
use super::membership::{Call, Membership};

/// A seed that was told to found a cluster while its own was off may have acknowledged writes since.
pub(crate) const KEEP_FOLDER: &str = "What was written to this node's cluster is not in the other. So move its folder away, \
    and do not delete it: a node on that folder serves it whenever the other cluster is out of its reach";

impl Known {
    pub fn has_met_stranger_at(&self, address: &str) -> bool {
        self.strangers.get(address).is_some_and(|stranger| stranger.met.elapsed() < CALLED_WITHIN)
    }

    /// Whether the nodes of other clusters at this one's addresses are more than so many, and whether their catalog runs.
    /// Their voters count without having been met only if most of the other seeds are theirs.
    pub fn outnumbered(&self, own_nodes: usize) -> Option<bool> {
        let strangers = self.strangers.values().filter(|stranger| stranger.met.elapsed() < CALLED_WITHIN);
        let running_voters = strangers.clone().map(|stranger| stranger.running_voters).max()?;
        let seeds = self.peering.seeds.iter().filter(|seed| **seed != self.peering.address);
        let have_the_seeds = seeds.clone().filter(|seed| self.has_met_stranger_at(seed)).count() > seeds.count() / 2;
        (strangers.count() > own_nodes || (have_the_seeds && running_voters > own_nodes)).then_some(running_voters > 0)
    }

    /// With how many voters its catalog has running, if the node is a stranger.
    pub(super) fn note_stranger(&mut self, node: &str, running_voters: Option<usize>) {
        match running_voters {
            Some(running_voters) => {
                self.strangers.insert(node.into(), Stranger { met: Instant::now(), running_voters })
            }
            None => self.strangers.remove(node),
        };
    }

    /// Whether this node is of that cluster, or has been told of its catalog by way of its own seeds.
    pub(super) fn has_heard_of(&self, theirs: &Membership) -> bool {
        match self.cluster.get().copied().zip(theirs.cluster) {
            Some((ours, theirs)) => ours == theirs,
            None => self.membership.etcd_cluster == theirs.etcd_cluster,
        }
    }

    /// For a call from a running catalog that shares no seed with this node. Only the operator knows whether an empty node
    /// is meant for it, and is told once the node's own seeds have had time to answer.
    pub(super) fn advice_on_seeds(&self, call: &Call, now: Instant) -> Option<String> {
        (call.is_led && self.is_outsider_to(call) && self.is_new() && self.has_listened(now)).then(|| {
            format!(
                "this empty node waits for its seeds, and stays out of a running cluster that calls on it but has other seeds. \
                 If it belongs to that cluster, start it with --seeds {}",
                call.seeds.join(",")
            )
        })
    }
}
