//! Who calls whom in one attempt at an exchange. A node goes by its place in the grid.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use cluster::Shard;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// Among more nodes than this, rows make two hops.
pub const ONE_HOP_NODES_MAX: usize = 48;

/// The nodes of one attempt.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Grid {
    /// Their addresses, band after band.
    nodes: Vec<String>,
    /// For each shard, the node that sends its old rows and receives its new ones.
    node_of_shard: Vec<u32>,
    bands: usize,
}

impl Grid {
    /// `holders` has a node for each shard: its placement group, and its address. A group's nodes stand together, since they
    /// have links already.
    pub(super) fn new(holders: &[(u32, String)], one_hop_nodes_max: usize) -> Grid {
        let nodes = BTreeSet::from_iter(holders);
        let places: HashMap<_, _> = nodes.iter().copied().zip(0..).collect();
        Grid {
            node_of_shard: holders.iter().map(|holder| places[holder]).collect(),
            bands: if nodes.len() > one_hop_nodes_max { nodes.len().isqrt() } else { 1 },
            nodes: nodes.into_iter().map(|(_, address)| address.clone()).collect(),
        }
    }

    /// Their addresses.
    pub fn nodes(&self) -> &[String] {
        &self.nodes
    }

    /// The shards of each node, in order. Each has some.
    pub fn shards_by_node(&self) -> Vec<Vec<Shard>> {
        let mut shards = vec![vec![]; self.nodes.len()];
        self.shards().for_each(|shard| shards[self.node_of(shard)].push(shard));
        shards
    }

    pub(super) fn shards(&self) -> Range<Shard> {
        0..self.node_of_shard.len() as Shard
    }

    pub(super) fn node_of(&self, shard: Shard) -> usize {
        self.node_of_shard[shard as usize] as usize
    }

    pub(super) fn find(&self, address: &str) -> Option<usize> {
        self.nodes.iter().position(|node| node == address)
    }

    pub(super) fn hops(&self) -> usize {
        if self.bands > 1 { 2 } else { 1 }
    }

    fn band(&self, number: usize) -> Range<usize> {
        self.nodes.len() * number / self.bands..self.nodes.len() * (number + 1) / self.bands
    }

    fn band_of(&self, node: usize) -> usize {
        ((node + 1) * self.bands - 1) / self.nodes.len()
    }

    /// The node's relay in a band, which in its own is itself. A band may have one node more than another. Those take turns.
    fn relay(&self, node: usize, band: usize) -> usize {
        let (own, band) = (self.band_of(node), self.band(band));
        let column = node - self.band(own).start;
        band.start + if column < band.len() { column } else { own % band.len() }
    }

    fn is_last(&self, hop: usize) -> bool {
        hop + 1 == self.hops()
    }

    /// Where the node's lanes of this hop lead.
    pub(super) fn targets(&self, node: usize, hop: usize) -> Vec<usize> {
        match self.is_last(hop) {
            true => self.band(self.band_of(node)).collect(),
            false => (0..self.bands).map(|band| self.relay(node, band)).collect(),
        }
    }

    /// Whose lanes of this hop lead to the node.
    pub(super) fn sources(&self, node: usize, hop: usize) -> Vec<usize> {
        let band = self.band_of(node);
        match self.is_last(hop) {
            true => self.band(band).collect(),
            false => (0..self.nodes.len()).filter(|source| self.relay(*source, band) == node).collect(),
        }
    }

    /// For each shard, which of the [targets](Grid::targets) takes its rows, if the node can have any.
    pub(super) fn lanes(&self, node: usize, hop: usize) -> Vec<Option<u32>> {
        let own = self.band(self.band_of(node));
        let lane = |receiver: usize| match self.is_last(hop) {
            true => own.contains(&receiver).then(|| receiver - own.start),
            false => Some(self.band_of(receiver)),
        };
        self.shards().map(|shard| lane(self.node_of(shard)).map(|lane| lane as u32)).collect()
    }

    /// Whom the node at this address calls to reach these nodes, each with those that it is to reach. One that takes no part has
    /// other relays for each `turn`.
    pub(super) fn callees(&self, caller: &str, turn: usize, nodes: Range<usize>) -> Vec<(usize, Range<usize>)> {
        if self.band_of(nodes.start) == self.band_of(nodes.end - 1) {
            return nodes.map(|node| (node, node..node + 1)).collect();
        }
        let caller = self.find(caller).unwrap_or(turn % self.nodes.len());
        (0..self.bands).map(|band| (self.relay(caller, band), self.band(band))).collect()
    }

    /// The addresses of all that the node calls.
    pub(super) fn neighbours(&self, node: usize) -> BTreeSet<String> {
        let targets = (0..self.hops()).map(|hop| self.targets(node, hop)).concat();
        targets.into_iter().map(|target| self.nodes[target].clone()).collect()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn grid(nodes: usize, shards: usize, one_hop_nodes_max: usize) -> Grid {
        Grid::new(&(0..shards).map(|shard| (0, format!("{:04}", shard % nodes))).collect_vec(), one_hop_nodes_max)
    }

    #[test]
    fn every_lane_is_expected_and_leads_towards_its_shards() {
        for nodes in 1..60 {
            let grid = grid(nodes, 2 * nodes, 3);
            let lanes = |ends: &dyn Fn(usize, usize) -> Vec<usize>| {
                let all = (0..nodes).cartesian_product(0..grid.hops());
                all.flat_map(|(node, hop)| ends(node, hop).into_iter().map(move |other| (hop, node, other)))
                    .collect_vec()
            };
            let expected =
                lanes(&|node, hop| grid.sources(node, hop)).into_iter().map(|(hop, to, from)| (hop, from, to));
            assert!(lanes(&|node, hop| grid.targets(node, hop)).into_iter().sorted().eq(expected.sorted()));
            for (sender, shard) in (0..nodes).cartesian_product(grid.shards()) {
                let next = |at, hop| grid.targets(at, hop)[grid.lanes(at, hop)[shard as usize].unwrap() as usize];
                assert_eq!((0..grid.hops()).fold(sender, next), grid.node_of(shard));
            }
        }
    }

    #[test]
    fn links_and_relayed_rows_grow_with_the_root() {
        for nodes in [49, 200, 995, 1000] {
            let (grid, root) = (grid(nodes, 4 * nodes, ONE_HOP_NODES_MAX), nodes.isqrt());
            for node in 0..nodes {
                assert!(grid.neighbours(node).len() <= 2 * root + 2, "of {nodes}");
                assert!(grid.sources(node, 0).len() <= root + 1, "of {nodes}");
            }
            assert_eq!(grid.callees("a dedicated voter", 7, 0..nodes).len(), root);
        }
    }
}
