//! What one exchange has done so far, and which of its queries are due.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use cluster::Shard;
use itertools::Itertools;
use table_executor::{Received, Task};

/// Among more nodes than this, rows make two hops (`journal/exchange.md`).
const ONE_HOP_NODES_MAX: usize = 64;

/// How often a row is sent on its way to its shard.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Hops {
    /// As the number of nodes has it.
    #[default]
    Auto,
    One,
    Two,
}

/// One of an exchange's queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Leg {
    /// From all sources to the shards' nodes.
    Direct,
    /// From a group's sources to its relays.
    Group(usize),
    /// From a column's relays to its shards' nodes.
    Column(usize),
}

/// What a receiver has of one query.
struct Delivery {
    node: String,
    query: u32,
    shards: Vec<Shard>,
    received: Received,
}

struct Group {
    sources: Vec<u32>,
    /// For each column, the shard whose node is to be the relay.
    relay_shards: Vec<Shard>,
    /// By column.
    relayed: BTreeMap<usize, Delivery>,
}

pub(super) struct Grid {
    /// The node that has the only source, unless each shard is one.
    lone_sender: Option<String>,
    /// There are none in one hop.
    groups: Vec<Group>,
    columns: Vec<Vec<Shard>>,
    delivered: Vec<Delivery>,
    /// Of the rows that were first read for each shard, by the query that read them.
    digests: HashMap<(Leg, Shard), u64>,
}

/// A second reading of some sources has given other rows than the first.
pub(super) struct RowsDiffer;

impl Grid {
    /// `roster` has the node of each shard. The grid is made of shards, so it keeps its shape when nodes are replaced.
    pub fn new(roster: &[String], hops: Hops, lone_sender: Option<String>) -> Grid {
        let nodes = tasks(0..roster.len() as Shard, roster);
        let mut grid =
            Grid { lone_sender, groups: vec![], columns: vec![], delivered: vec![], digests: HashMap::new() };
        if hops == Hops::One || (hops == Hops::Auto && nodes.len() <= ONE_HOP_NODES_MAX) {
            grid.columns.push((0..roster.len() as Shard).collect());
            return grid;
        }
        let groups = nodes.len().isqrt();
        let columns = nodes.len() / groups;
        let members = |group: usize| &nodes[nodes.len() * group / groups..nodes.len() * (group + 1) / groups];
        grid.columns = vec![vec![]; columns];
        for group in 0..groups {
            for (place, node) in members(group).iter().enumerate() {
                // A group may have one node more than there are columns. Those take the columns in turn.
                grid.columns[if place < columns { place } else { group % columns }].extend(&node.parts);
            }
        }
        let group = |number: usize| Group {
            sources: members(number).iter().flat_map(|node| node.parts.clone()).collect(),
            relay_shards: members(number)[..columns].iter().map(|node| node.parts[0]).collect(),
            relayed: BTreeMap::new(),
        };
        grid.groups = match grid.lone_sender {
            Some(_) => vec![Group { sources: vec![0], ..group(0) }],
            None => (0..groups).map(group).collect(),
        };
        grid
    }

    pub fn has_two_hops(&self) -> bool {
        !self.groups.is_empty()
    }

    /// The queries that could run now, and whose output is needed. None is due once every shard has its rows.
    pub fn due(&self) -> Vec<Leg> {
        let wanted = self.wanted_columns();
        if !self.has_two_hops() {
            return wanted.iter().map(|_| Leg::Direct).collect();
        }
        let lacks_any = |group: &Group| wanted.iter().any(|column| !group.relayed.contains_key(column));
        let is_relayed = |column: &usize| self.groups.iter().all(|group| group.relayed.contains_key(column));
        let columns = wanted.iter().copied().filter(is_relayed).map(Leg::Column);
        self.groups.iter().positions(lacks_any).map(Leg::Group).chain(columns).collect()
    }

    /// The senders and the receivers of a query that is due. In a column's query, a source is a group.
    pub fn query(&self, leg: Leg, roster: &[String]) -> (Vec<Task>, Vec<Task>) {
        let readers = |sources: &[u32]| match &self.lone_sender {
            Some(node) => vec![Task { node: node.clone(), parts: vec![0] }],
            None => tasks(sources.iter().copied(), roster),
        };
        let has_rows = self.has_rows();
        let receivers =
            |shards: &[Shard]| tasks(shards.iter().copied().filter(|shard| !has_rows[*shard as usize]), roster);
        match leg {
            Leg::Direct => (readers(&self.columns[0]), receivers(&self.columns[0])),
            Leg::Group(number) => {
                let group = &self.groups[number];
                let lacking = self.wanted_columns().into_iter().filter(|column| !group.relayed.contains_key(column));
                let relay = |column: usize| Task {
                    node: roster[group.relay_shards[column] as usize].clone(),
                    parts: self.columns[column].clone(),
                };
                (readers(&group.sources), lacking.map(relay).collect())
            }
            Leg::Column(column) => {
                let relay = |(group, number): (&Group, u32)| Task {
                    node: group.relayed[&column].node.clone(),
                    parts: vec![number],
                };
                (self.groups.iter().zip(0..).map(relay).collect(), receivers(&self.columns[column]))
            }
        }
    }

    /// The shard that a column's relays keep its rows under.
    pub fn first_shard(&self, column: usize) -> Shard {
        self.columns[column][0]
    }

    /// Takes note of a query that has succeeded, unless its rows cannot be mixed with those of an earlier one.
    pub fn record(
        &mut self,
        leg: Leg,
        query: u32,
        receivers: Vec<Task>,
        received: Vec<Received>,
    ) -> Result<(), RowsDiffer> {
        for (task, received) in receivers.iter().zip(&received) {
            for (shard, digest) in task.parts.iter().zip(&received.digests) {
                if self.digests.entry((leg, *shard)).or_insert(*digest) != digest {
                    return Err(RowsDiffer);
                }
            }
        }
        for (Task { node, parts: shards }, received) in receivers.into_iter().zip(received) {
            let delivery = Delivery { node, query, shards, received };
            match leg {
                Leg::Group(number) => {
                    let column = self.columns.iter().position(|shards| *shards == delivery.shards);
                    self.groups[number].relayed.insert(column.expect("a relay takes a whole column"), delivery);
                }
                Leg::Direct | Leg::Column(_) => self.delivered.push(delivery),
            }
        }
        Ok(())
    }

    /// Forgets the rows that are no longer to be had. `has` tells whether a node still has those of a query.
    pub fn forget_lost(&mut self, is_durable: bool, has: impl Fn(&str, u32) -> bool) {
        for group in &mut self.groups {
            group.relayed.retain(|_, delivery| has(&delivery.node, delivery.query));
        }
        self.delivered.retain(|delivery| is_durable || has(&delivery.node, delivery.query));
    }

    pub fn forget_all(&mut self) {
        self.forget_lost(false, |_, _| false);
        self.digests.clear();
    }

    /// What the shards' nodes have answered.
    pub fn reports(&self) -> impl Iterator<Item = &Bytes> {
        self.delivered.iter().map(|delivery| &delivery.received.report)
    }

    pub fn rows_delivered(&self) -> u64 {
        self.delivered.iter().map(|delivery| delivery.received.rows).sum()
    }

    /// For each shard.
    fn has_rows(&self) -> Vec<bool> {
        let mut has_rows = vec![false; self.columns.iter().map(Vec::len).sum()];
        for shard in self.delivered.iter().flat_map(|delivery| &delivery.shards) {
            assert!(!std::mem::replace(&mut has_rows[*shard as usize], true), "a shard gets its rows once");
        }
        has_rows
    }

    /// Those with a shard that lacks its rows.
    fn wanted_columns(&self) -> Vec<usize> {
        let has_rows = self.has_rows();
        self.columns.iter().positions(|shards| shards.iter().any(|shard| !has_rows[*shard as usize])).collect()
    }
}

/// A task for each node that has any of the shards, in the order of their first shards.
fn tasks(shards: impl Iterator<Item = Shard>, roster: &[String]) -> Vec<Task> {
    let by_node = shards.into_group_map_by(|shard| &roster[*shard as usize]).into_iter();
    by_node.map(|(node, parts)| Task { node: node.clone(), parts }).sorted_by_key(|task| task.parts[0]).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn roster(nodes: usize) -> Vec<String> {
        (0..4 * nodes).map(|shard| (shard % nodes).to_string()).collect()
    }

    /// Runs a query that is due, whose rows have this digest.
    fn run(grid: &mut Grid, leg: Leg, roster: &[String], digest: u64) -> Result<Vec<Task>, RowsDiffer> {
        let (senders, receivers) = grid.query(leg, roster);
        let received = |(receiver, task): (usize, &Task)| Received {
            receiver,
            rows: 0,
            digests: vec![digest; task.parts.len()],
            report: Bytes::new(),
        };
        grid.record(leg, 0, receivers.clone(), receivers.iter().enumerate().map(received).collect())?;
        Ok([senders, receivers].concat())
    }

    /// Each query that was needed, with its tasks.
    fn complete(grid: &mut Grid, roster: &[String]) -> Vec<(Leg, Vec<Task>)> {
        let mut ran = vec![];
        while let Some(&leg) = grid.due().first() {
            ran.push((leg, run(grid, leg, roster, 0).ok().unwrap()));
        }
        ran
    }

    #[test]
    fn no_node_of_a_thousand_has_a_hundred_peers() {
        let roster = roster(1000);
        let mut peers = HashMap::<String, BTreeSet<String>>::new();
        for (_, tasks) in complete(&mut Grid::new(&roster, Hops::Auto, None), &roster) {
            for task in &tasks {
                peers.entry(task.node.clone()).or_default().extend(tasks.iter().map(|task| task.node.clone()));
            }
        }
        assert_eq!(peers.len(), 1000);
        assert!(peers.values().all(|peers| peers.len() < 100), "{:?}", peers.values().map(BTreeSet::len).max());
    }

    #[test]
    fn every_source_is_read_once_on_a_grid_of_any_size() {
        for roster in (1..40).map(roster) {
            let mut grid = Grid::new(&roster, Hops::Two, None);
            let sources = grid.due().into_iter().flat_map(|leg| grid.query(leg, &roster).0).flat_map(|task| task.parts);
            assert!(sources.sorted().eq(0..roster.len() as u32));
            complete(&mut grid, &roster);
            assert!(grid.has_rows().iter().all(|has_rows| *has_rows));
        }
    }

    /// Sixteen nodes have finished, and then one is lost.
    fn after_a_loss(is_durable: bool) -> (Grid, Vec<String>) {
        let mut roster = roster(16);
        let mut grid = Grid::new(&roster, Hops::Two, None);
        complete(&mut grid, &roster);
        roster.iter_mut().filter(|node| *node == "6").for_each(|node| *node = "7".into());
        grid.forget_lost(is_durable, |node, _| node != "6");
        (grid, roster)
    }

    #[test]
    fn a_lost_node_costs_its_group_and_its_column() {
        let (mut grid, roster) = after_a_loss(false);
        let legs = Vec::from_iter(complete(&mut grid, &roster).into_iter().map(|(leg, _)| leg));
        assert_eq!(legs, [Leg::Group(1), Leg::Column(2)]);
        assert_eq!(after_a_loss(true).0.due(), []);
    }

    #[test]
    fn other_rows_from_a_second_reading_are_not_taken() {
        let (mut grid, roster) = after_a_loss(false);
        assert!(run(&mut grid, Leg::Group(1), &roster, 1).is_err());
        grid.forget_all();
        assert_eq!(grid.due(), [0, 1, 2, 3].map(Leg::Group));
        assert!(run(&mut grid, Leg::Group(1), &roster, 1).is_ok());
    }
}
