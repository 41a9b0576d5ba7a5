//! Who takes part in an attempt at an exchange.
//!
//! Each shard goes to a node that has just answered. That passes over the silent, but not over a node whose disk is full
//! or stalled, or that cannot reach another. Such faults are watched for while an analyst waits. When an attempt has failed for
//! no known cause and all its nodes still answer, they are asked what went wrong. Those at fault are left out of the next
//! attempt. Their shards have other holders.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use cluster::{AnyTask, Cluster, Fault, LatencyClass, Shard};
use exact::{Code, Error, Result};
use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::grid::{Grid, ONE_HOP_NODES_MAX};
use crate::node::Dataflow;
use crate::tasks::{Job, JobTask, Request};

/// Of one placement group. With one more, a shard could be left without a holder. Full disks are left out however many they are.
const LEFT_OUT_MAX: usize = 2;
const DISK_FAULTS_KEPT: usize = 256;

/// Chooses the nodes for the attempts at one exchange.
pub(super) struct Roll {
    exchange: u64,
    /// That of the last attempt.
    grid: Arc<Grid>,
    /// The placement group of each node that has taken part.
    groups: BTreeMap<String, u32>,
    /// Whether it is known why that attempt has ended.
    is_explained: bool,
    /// The first to be forgotten first.
    faults: VecDeque<Fault>,
    /// Nodes that have said that their disks are full. That is no guess, so no other fault displaces it.
    full: Vec<Fault>,
    /// All that ever have.
    were_full: BTreeSet<String>,
}

impl Roll {
    pub fn new(exchange: u64) -> Roll {
        let (grid, groups, faults, full, were_full) = Default::default();
        Roll { exchange, grid, groups, is_explained: true, faults, full, were_full }
    }

    /// For each shard, a node that has all of it and has just answered. Unless the roll has been told why the last attempt
    /// has ended, a further call means that it has failed.
    pub async fn call(&mut self, dataflow: &Dataflow, latency: LatencyClass) -> Result<Arc<Grid>> {
        let mut holders = self.holders(dataflow, latency).await?;
        if !self.is_explained && BTreeSet::from_iter(self.grid.nodes()).is_subset(&holders.iter().collect()) {
            self.explain(self.inquire(dataflow, latency).await);
            holders = self.holders(dataflow, latency).await?;
        }
        self.groups.extend(holders.iter().cloned().zip(dataflow.cluster.groups_of_shards()));
        let holders = Vec::from_iter(holders.into_iter().map(|holder| (self.groups[&holder], holder)));
        self.grid = Arc::new(Grid::new(&holders, dataflow.thresholds.shrink(ONE_HOP_NODES_MAX)));
        self.is_explained = false;
        Ok(self.grid.clone())
    }

    /// What is wrong among the nodes of the last attempt. It only advises, so its own failure is passed over.
    async fn inquire(&self, dataflow: &Dataflow, latency: LatencyClass) -> BTreeSet<Fault> {
        let (cluster, grid, shards) = (dataflow.cluster.with_latency_class(latency), &self.grid, dataflow.shards());
        let inquiry = JobTask::new(dataflow.clone(), Inquiry { exchange: self.exchange, grid: grid.clone(), latency });
        let callees = grid.callees(cluster.address(), 0, 0..grid.nodes().len());
        let callees = callees.into_iter().map(|(callee, _)| grid.nodes()[callee].clone()).collect();
        let (findings, unreached) = tokio::join!(inquiry.spread(&cluster, &shards), cluster.unreached(&callees));
        // To leave this node out would mend none of its links, since it gives the orders all the same.
        findings.into_iter().flatten().flatten().chain(unreached.into_iter().map(|callee| [callee].into())).collect()
    }

    /// Tells the faults that have ended the attempt: none, if it has succeeded. Earlier ones may have been false alarms, and are
    /// forgotten if there are too many.
    pub fn explain(&mut self, faults: BTreeSet<Fault>) {
        self.is_explained = true;
        self.faults.extend(faults);
        while self.left_out().is_none() {
            self.faults.pop_front();
        }
    }

    /// The same for faults that a watch has found. If there are then too many, those that do not `last` are forgotten first.
    pub async fn explain_alarm<F>(&mut self, faults: BTreeSet<Fault>, lasts: impl Fn(Fault) -> F)
    where
        F: Future<Output = bool>,
    {
        self.faults.extend(faults);
        if self.left_out().is_none() {
            let lasting = join_all(self.faults.iter().cloned().map(lasts)).await;
            let faults = lasting.into_iter().zip(self.faults.drain(..)).sorted_by_key(|(lasts, _)| *lasts);
            self.faults = faults.map(|(_, fault)| fault).collect();
        }
        self.explain(BTreeSet::new());
    }

    /// Tells the error that has ended the attempt, in case it has been [`signed`]. Gives whether that is news.
    pub fn note(&mut self, error: &Error) -> bool {
        let signer = self.grid.nodes().iter().find(|node| error.message.ends_with(&signature(node)));
        let Some(node) = signer.cloned() else { return false };
        self.full.insert(0, [node.clone()].into());
        self.explain(BTreeSet::new());
        self.were_full.insert(node)
    }

    fn left_out(&self) -> Option<Vec<String>> {
        let full = Vec::from_iter(self.full.iter().flatten().cloned());
        let others = self.faults.iter().filter(|fault| !full.iter().any(|node| fault.contains(node))).collect();
        to_blame(self.full.iter().chain(&self.faults)).or_else(|| to_blame_in_groups(full, others, &self.groups))
    }

    async fn holders(&mut self, dataflow: &Dataflow, latency: LatencyClass) -> Result<Vec<String>> {
        loop {
            let call =
                JobTask::new(dataflow.clone(), RollCall { latency, left_out: self.left_out().unwrap_or_default() });
            match call.spread(&dataflow.cluster, &dataflow.shards()).await {
                // Some shard has no other holder within reach.
                Err(error) if error.code == Code::IO && !self.faults.is_empty() => self.faults.clear(),
                Err(error) if error.code == Code::IO && !self.full.is_empty() => self.full.clear(),
                present => return Ok(present?.into_iter().sorted().map(|(_, address)| address).collect()),
            }
        }
    }
}

/// The fewest nodes without which none of these faults is left, unless that takes too many.
fn to_blame<'a>(faults: impl IntoIterator<Item = &'a Fault>) -> Option<Vec<String>> {
    let faults = Vec::from_iter(faults);
    (0..=LEFT_OUT_MAX).find_map(|count| blame_at_most(count, &faults))
}

fn blame_at_most(count: usize, faults: &[&Fault]) -> Option<Vec<String>> {
    let Some(first) = faults.first() else { return Some(vec![]) };
    first.iter().find_map(|node| {
        let rest = faults.iter().copied().filter(|fault| !fault.contains(node)).collect_vec();
        Some([vec![node.clone()], blame_at_most(count.checked_sub(1)?, &rest)?].concat())
    })
}

/// The same where more nodes will do, since they are in several placement groups. Those with the most faults go first.
fn to_blame_in_groups(
    mut blamed: Vec<String>,
    mut faults: Vec<&Fault>,
    groups: &BTreeMap<String, u32>,
) -> Option<Vec<String>> {
    while !faults.is_empty() {
        let may_go = |node: &&String| {
            blamed.iter().filter(|other| groups.get(*other) == groups.get(*node)).count() < LEFT_OUT_MAX
        };
        let counts = faults.iter().copied().flatten().filter(may_go).counts();
        let (node, _) = counts.into_iter().max_by_key(|(node, count)| (*count, *node))?;
        faults.retain(|fault| !fault.contains(node));
        blamed.push(node.clone());
    }
    Some(blamed)
}

/// An error of one end of an exchange. If it is for a full disk, it then names this node.
pub(super) fn signed(mut error: Error, cluster: &Cluster) -> Error {
    if error.code == Code::DISK_FULL {
        error.message += &signature(cluster.address());
    }
    error
}

fn signature(node: &str) -> String {
    format!(" (in a shuffle, on node {node})")
}

/// The latest exchanges whose rows this node's disk has refused.
#[derive(Default)]
pub(crate) struct DiskFaults(Mutex<VecDeque<u64>>);

impl DiskFaults {
    pub(super) fn note(&self, exchange: u64, error: &Error) {
        if matches!(error.code, Code::DISK_FULL | Code::IO) {
            let mut exchanges = self.0.lock();
            exchanges.push_front(exchange);
            exchanges.truncate(DISK_FAULTS_KEPT);
        }
    }
}

/// Asks each shard who answers for it. The gather passes over the nodes that are silent, slow or still being repaired.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RollCall {
    latency: LatencyClass,
    left_out: Vec<String>,
}

impl Request for RollCall {
    const KIND: &'static str = "roll call";
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(dataflow, self))
    }
}

impl Job for RollCall {
    type Request = RollCall;
    type Report = (Shard, String);

    fn request(&self) -> Result<RollCall> {
        Ok(self.clone())
    }

    fn latency(&self) -> LatencyClass {
        self.latency
    }

    async fn run(&self, dataflow: &Dataflow, shard: Shard) -> Result<(Shard, String)> {
        let address = dataflow.cluster.address().to_owned();
        if self.left_out.contains(&address) {
            // After this code the gather asks another holder.
            return Err(Error::new(Code::IO, format!("node {address} is left out of a shuffle")));
        }
        Ok((shard, address))
    }
}

/// Asks the nodes of a failed attempt for the faults that they see: their own disk's, and links that are cut.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Inquiry {
    exchange: u64,
    grid: Arc<Grid>,
    latency: LatencyClass,
}

impl Request for Inquiry {
    const KIND: &'static str = "inquiry";
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(dataflow, self))
    }
}

impl Job for Inquiry {
    type Request = Inquiry;
    type Report = Vec<BTreeSet<String>>;

    fn request(&self) -> Result<Inquiry> {
        Ok(self.clone())
    }

    fn latency(&self) -> LatencyClass {
        self.latency
    }

    async fn run(&self, dataflow: &Dataflow, _: Shard) -> Result<Vec<BTreeSet<String>>> {
        let me = dataflow.cluster.address().to_owned();
        let Some(node) = self.grid.find(&me) else { return Ok(vec![]) };
        if dataflow.node.disk_faults.0.lock().contains(&self.exchange) {
            return Ok(vec![[me].into()]);
        }
        let unreached = dataflow.cluster.with_latency_class(self.latency).unreached(&self.grid.neighbours(node)).await;
        Ok(unreached.into_iter().map(|other| [me.clone(), other].into()).collect())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn blamed(faults: &[&str]) -> String {
        to_blame(&faults.iter().map(|nodes| nodes.chars().map(String::from).collect()).collect_vec()).unwrap().concat()
    }

    #[test]
    fn a_node_that_is_cut_from_several_is_blamed_and_not_they() {
        assert_eq!(blamed(&["ab", "ac", "ad"]), "a");
        assert_eq!(blamed(&["ab", "ac", "ad", "eb", "ec"]), "ae");
        assert_eq!(blamed(&["ab", "a"]), "a");
    }

    #[test]
    fn a_false_alarm_does_not_bring_back_a_full_disk() {
        let mut roll = Roll::new(1);
        roll.grid = Arc::new(Grid::new(&["a", "b", "c"].map(|node| (0, node.into())), ONE_HOP_NODES_MAX));
        for node in ["a", "b"] {
            roll.note(&Error::new(Code::DISK_FULL, format!("the disk is full{}", signature(node))));
        }
        roll.explain([["c".to_owned()].into()].into());
        assert_eq!(roll.left_out().unwrap(), ["b", "a"]);
    }

    #[test]
    fn every_full_disk_is_left_out_and_is_news_once() {
        let mut roll = Roll::new(1);
        let nodes = ["a", "b", "c", "d", "e"];
        roll.grid = Arc::new(Grid::new(&nodes.map(|node| (0, node.into())), ONE_HOP_NODES_MAX));
        let mut note = |node| roll.note(&Error::new(Code::DISK_FULL, signature(node)));
        assert!(nodes.into_iter().all(&mut note) && !note("a"));
        assert_eq!(roll.left_out().unwrap().into_iter().sorted().dedup().join(""), "abcde");
    }

    #[test]
    fn a_false_alarm_does_not_bring_back_a_stalled_disk() {
        for alarms in ["a", "b", "c", "d"].into_iter().permutations(4) {
            let mut roll = Roll::new(1);
            let lasts = |fault: Fault| std::future::ready(fault.contains("a") || fault.contains("b"));
            for node in &alarms {
                roll.explain_alarm([[node.to_string()].into()].into(), lasts).now_or_never().unwrap();
            }
            assert_eq!(roll.left_out().unwrap().into_iter().sorted().join(""), "ab", "after {alarms:?}");
        }
    }

    #[test]
    fn two_nodes_of_each_placement_group_may_be_left_out() {
        let mut roll = Roll::new(1);
        roll.groups = "abcxyz".chars().map(|node| (node.into(), u32::from(node > 'c'))).collect();
        for nodes in ["a", "b", "x", "c", "yz"] {
            roll.explain([nodes.chars().map(String::from).collect()].into());
        }
        assert_eq!(roll.left_out().unwrap().into_iter().sorted().join(""), "bcxz");
    }

    #[test]
    fn two_nodes_are_found_whenever_two_will_do() {
        assert_eq!(blamed(&["ab", "bc", "cd", "de"]), "bd");
        assert_eq!(blamed(&["ae", "be", "ac", "bd"]), "ab");
    }
}
