//! Which nodes the cluster has, and which of them have lately been heard. A cold start needs both before it can read the map.

use std::collections::{BTreeMap, BTreeSet};

use tokio::time::Instant;

use super::discovery::CALLED_WITHIN;
use super::membership::{Membership, VoterState};
use super::proof::Testimony;
use crate::placement::{Map, polling_interval};

pub(super) const ROSTER_FILE: &str = "voter/roster";

#[derive(Default)]
pub(super) struct Roster {
    /// The addresses of the nodes that could be given a vote, by the latest map. Empty if the folder remembers none.
    pub nodes: BTreeSet<String>,
    heard: BTreeMap<String, (Testimony, Instant)>,
}

impl Roster {
    pub fn of(nodes: BTreeSet<String>) -> Roster {
        Roster { nodes, heard: BTreeMap::new() }
    }

    /// Tells whether the nodes have changed.
    pub fn follow(&mut self, map: &Map) -> bool {
        let staying = map.members.values().filter(|member| !member.retiring);
        let before = std::mem::replace(&mut self.nodes, staying.map(|member| member.address.clone()).collect());
        before != self.nodes
    }

    /// To be called once the node's membership and its mark have been taken in.
    pub fn hear(&mut self, address: &str, testimony: Testimony) {
        self.heard.insert(address.into(), (testimony, Instant::now()));
    }

    /// Every node, with what it has lately said. None need be asked: all keep calling on the voters while those have no leader.
    /// So a node without a log, which starts nothing, cannot know who is missing, and supposes that none is.
    pub fn call_roll(&self, membership: &Membership, own: VoterState) -> BTreeMap<String, Testimony> {
        let calls_within = 2 * (CALLED_WITHIN + polling_interval(self.nodes.len()));
        let voters = membership.voters().map(|voter| &voter.address).filter(|_| self.nodes.is_empty());
        let unheard = if own == VoterState::Idle { Testimony::FirstHand } else { Testimony::Missing };
        let answer = |address: &String| {
            let heard = self.heard.get(address).filter(|(_, at)| at.elapsed() < calls_within);
            (address.clone(), heard.map_or(unheard, |(testimony, _)| *testimony))
        };
        self.nodes.iter().chain(voters).map(answer).collect()
    }
}
