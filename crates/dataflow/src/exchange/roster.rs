//! Which node does each shard's part in a plan's exchanges, and in the stages that read their rows.
//!
//! A *roll call* is a gather that does no work. So it finds for each shard a node that is not silent, slow or still being
//! repaired. Each also tells which scratch rows it has, and whom it cannot reach. Of two nodes that cannot reach each
//! other one is left out: the one with more such links, which is likelier to be the cause.
//!
//! A shard stays with its node for as long as that is fit, since its scratch rows are there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use cluster::{AnyTask, Cluster, LatencyClass, Shard};
use exact::Result;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tables::{decode, encode, from_cluster, to_cluster};

use crate::node::Dataflow;
use crate::scratch::{Inventory, PlanId};
use crate::tasks::{Job, JobTask, Request};

#[derive(Clone, Serialize, Deserialize)]
pub struct RollCall {
    pub(super) plan: PlanId,
    pub(super) latency: LatencyClass,
    /// Sets of nodes, each of which is first to ping the others of its set.
    pub(super) probed: Vec<BTreeSet<String>>,
}

/// One node's answer to a roll call.
#[derive(Serialize, Deserialize)]
pub struct Presence {
    node: String,
    shards: Vec<Shard>,
    suspects: Vec<String>,
    inventory: Inventory,
}

/// All answers to a roll call. The coordinator's is first.
pub(super) struct Roll(Vec<Presence>);

impl RollCall {
    pub(super) async fn hold(self, dataflow: &Dataflow) -> Result<Roll> {
        let task = Arc::new(Answering { dataflow: dataflow.clone(), call: self });
        let answers = dataflow.cluster.gather(task.clone(), &dataflow.shards(), task.call.latency).await;
        let answers = answers.map_err(from_cluster)?.into_outputs();
        let mut own = task.presence(&[], &[]).await;
        // The gather does not ask them, so nobody else would come to suspect them.
        own.suspects.extend(dataflow.cluster.peers_down());
        Ok(Roll([own].into_iter().chain(answers).collect()))
    }
}

impl Roll {
    /// Whether one of these nodes cannot reach another of them.
    pub fn finds_a_cut_among(&self, nodes: &BTreeSet<String>) -> bool {
        self.cuts().any(|(a, b)| nodes.contains(a) && nodes.contains(b))
    }

    fn cuts(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.iter().flat_map(|answer| answer.suspects.iter().map(|suspect| (&answer.node[..], &suspect[..])))
    }

    /// As few nodes as will leave no cut between the others that have answered. The coordinator is never among them.
    fn causes_of_cuts(&self) -> BTreeSet<&str> {
        let present: BTreeSet<&str> = self.0.iter().map(|answer| &answer.node[..]).collect();
        let mut cuts: BTreeSet<_> = self.cuts().filter(|(_, suspect)| present.contains(suspect)).collect();
        let mut causes = BTreeSet::new();
        loop {
            // A suspect counts for more, since a node that is merely busy suspects nobody.
            let mut blame = BTreeMap::<&str, usize>::new();
            for (node, weight) in cuts.iter().flat_map(|(node, suspect)| [(*node, 2), (*suspect, 3)]) {
                *blame.entry(node).or_default() += weight;
            }
            blame.remove(&self.0[0].node[..]);
            let Some((cause, _)) = blame.into_iter().max_by_key(|(_, blame)| *blame) else { return causes };
            cuts.retain(|(node, suspect)| *node != cause && *suspect != cause);
            causes.insert(cause);
        }
    }
}

#[derive(Default)]
pub(super) struct Roster {
    /// For each shard. Empty until the first roll call.
    pub nodes: Vec<String>,
    /// Those that may take part, with what each had at the last roll call. That is not known of one that missed it.
    fit: BTreeMap<String, Option<Inventory>>,
}

impl Roster {
    pub fn is_fit(&self, node: &str) -> bool {
        self.fit.contains_key(node)
    }

    /// Whether one is taken for fit though it has missed the last roll call.
    pub fn excuses_any(&self) -> bool {
        self.fit.values().any(Option::is_none)
    }

    /// Whether, for all that the last roll call told, the node can give the rows that it got in this query.
    pub fn has_rows(&self, node: &str, query: u32) -> bool {
        self.fit.get(node).is_some_and(|known| known.as_ref().is_none_or(|known| known.queries.contains(&query)))
    }

    /// Gives the shards of nodes that are no longer fit to others.
    pub fn update(&mut self, roll: Roll, holders: impl Fn(Shard) -> Vec<String>) {
        let left_out = roll.causes_of_cuts();
        let suspects: BTreeSet<_> = roll.cuts().map(|(_, suspect)| suspect).collect();
        // A gather may pass over a sound node. One that nobody suspects may miss one roll call.
        let excused = self.fit.iter().filter(|(node, known)| known.is_some() && !suspects.contains(&node[..]));
        let mut fit: BTreeMap<_, _> = excused.map(|(node, _)| (node.clone(), None)).collect();
        fit.extend(roll.0.iter().map(|answer| (answer.node.clone(), Some(answer.inventory.clone()))));
        let mut sound = fit.clone();
        sound.retain(|node, known| {
            !left_out.contains(&node[..]) && !known.as_ref().is_some_and(|known| known.has_failed)
        });
        self.fit = if sound.is_empty() { fit } else { sound };

        let answered = roll.0.iter().flat_map(|answer| answer.shards.iter().map(|shard| (*shard, &answer.node)));
        let choose = |(shard, answerer): (Shard, &String)| {
            let usual = self.nodes.get(shard as usize).into_iter().chain([answerer]).find(|node| self.is_fit(node));
            let holder = || holders(shard).into_iter().find(|node| self.is_fit(node));
            // Any node can read a shard's segments from those that hold them.
            let anyone = || self.fit.keys().nth(shard as usize % self.fit.len()).expect("one is fit").clone();
            usual.cloned().or_else(holder).unwrap_or_else(anyone)
        };
        self.nodes = answered.sorted().map(choose).collect();
    }
}

struct Answering {
    dataflow: Dataflow,
    call: RollCall,
}

impl Answering {
    async fn presence(&self, shards: &[Shard], probed: &[BTreeSet<String>]) -> Presence {
        let cluster: &Cluster = &self.dataflow.cluster;
        let own_sets = probed.iter().filter(|nodes| nodes.contains(cluster.address()));
        let pinged = Vec::from_iter(own_sets.flatten().unique().cloned());
        Presence {
            node: cluster.address().into(),
            shards: shards.to_vec(),
            suspects: cluster.suspects(&pinged, self.call.latency).await,
            inventory: self.dataflow.node.scratch.inventory(self.call.plan),
        }
    }
}

#[async_trait]
impl cluster::Task for Answering {
    type Output = Presence;

    fn encode(&self) -> cluster::Result<Bytes> {
        Ok(self.call.to_bytes())
    }

    async fn run(&self, shard: Shard) -> cluster::Result<Presence> {
        Ok(self.presence(&[shard], &self.call.probed).await)
    }

    async fn run_all(&self, shards: &[Shard]) -> cluster::Result<Vec<Presence>> {
        Ok(vec![self.presence(shards, &self.call.probed).await])
    }

    fn encode_output(&self, presence: Presence) -> cluster::Result<Bytes> {
        Ok(encode(&presence))
    }

    fn decode_output(&self, presence: Bytes) -> cluster::Result<Presence> {
        decode(&presence).map_err(to_cluster)
    }
}

#[async_trait]
impl Request for RollCall {
    const KIND: &'static str = "roll call with inventory";
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        Ok(Arc::new(Answering { dataflow, call: self }))
    }
}

/// The roll call of version 0.2. If it is answered, such a coordinator finds that its exchange fails, and does without.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BareRollCall {}

#[async_trait]
impl Request for BareRollCall {
    const KIND: &'static str = "roll call";
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(dataflow, self))
    }
}

#[async_trait]
impl Job for BareRollCall {
    type Request = BareRollCall;
    type Report = (Shard, String);

    fn request(&self) -> Result<BareRollCall> {
        Ok(*self)
    }

    async fn run(&self, dataflow: &Dataflow, shard: Shard) -> Result<(Shard, String)> {
        Ok((shard, dataflow.cluster.address().into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each answer is a node, its shards, and its suspects as letters.
    fn update(roster: &mut Roster, answers: &[(&str, &[Shard], &str)]) -> String {
        let presence = |(node, shards, suspects): &(&str, &[Shard], &str)| Presence {
            node: node.to_string(),
            shards: shards.to_vec(),
            suspects: suspects.chars().map(String::from).collect(),
            inventory: Inventory::default(),
        };
        roster.update(Roll(answers.iter().map(presence).collect()), |_| vec!["d".into(), "b".into()]);
        roster.nodes.concat()
    }

    #[test]
    fn the_node_that_is_cut_from_several_is_left_out_unless_it_coordinates() {
        let [a, b, c, d]: [(_, &[Shard], _); 4] =
            [("a", &[0], "d"), ("b", &[1], ""), ("c", &[2], "d"), ("d", &[3], "ac")];
        assert_eq!(update(&mut Roster::default(), &[a, b, c, d]), "abcb");
        assert_eq!(update(&mut Roster::default(), &[d, a, b, c]), "dbdd");
    }

    #[test]
    fn a_node_keeps_its_shards_until_it_is_suspected_or_misses_two_roll_calls() {
        for (suspects, after_one) in [("", "ab"), ("b", "aa")] {
            let mut roster = Roster::default();
            assert_eq!(update(&mut roster, &[("a", &[0], ""), ("b", &[1], "")]), "ab");
            assert_eq!(update(&mut roster, &[("a", &[0, 1], suspects)]), after_one);
            assert_eq!(update(&mut roster, &[("a", &[0, 1], suspects)]), "aa");
        }
    }
}
