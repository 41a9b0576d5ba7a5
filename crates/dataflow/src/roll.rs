//! Who takes part in an attempt at an exchange.
//!
//! Each shard goes to a node that has just answered. That passes over the silent, but not over a node whose disk is full,
//! or that cannot reach another. So when an attempt has failed and all its nodes still answer, they are asked what went
//! wrong, and those at fault are left out of the next. Their shards have other holders.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use async_trait::async_trait;
use cluster::{AnyTask, LatencyClass, Shard, WriteId};
use exact::{Code, Error, Result};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::node::Dataflow;
use crate::tasks::{Job, JobTask, Request};

/// With one more, a shard could be left without a holder.
const LEFT_OUT_MAX: usize = 2;
const DISK_FAULTS_KEPT: usize = 256;

/// Chooses the nodes for the attempts at one exchange.
pub struct Roll {
    write: WriteId,
    /// Those of the last attempt.
    present: BTreeSet<String>,
    left_out: Vec<String>,
}

impl Roll {
    /// For an exchange whose rows are staged by this write.
    pub fn new(write: WriteId) -> Roll {
        Roll { write, present: BTreeSet::new(), left_out: vec![] }
    }

    /// For each shard, a node that has all of it and has just answered. A further call means that the attempt has failed.
    pub async fn call(&mut self, dataflow: &Dataflow, latency: LatencyClass) -> Result<Vec<String>> {
        let mut holders = self.holders(dataflow, latency).await?;
        if !self.present.is_empty() && self.present.iter().all(|node| holders.contains(node)) {
            let inquiry = Inquiry { write: self.write, present: self.present.clone(), latency };
            // It only advises, and a node of version 0.2 refuses it.
            let findings = JobTask::new(dataflow.clone(), inquiry).spread(&dataflow.cluster, &dataflow.shards()).await;
            self.left_out.extend(to_blame(findings.into_iter().flatten().flatten().collect()));
            self.left_out.drain(..self.left_out.len().saturating_sub(LEFT_OUT_MAX));
            holders = self.holders(dataflow, latency).await?;
        }
        self.present = holders.iter().cloned().collect();
        Ok(holders)
    }

    async fn holders(&mut self, dataflow: &Dataflow, latency: LatencyClass) -> Result<Vec<String>> {
        loop {
            let call = JobTask::new(dataflow.clone(), RollCall { latency, left_out: self.left_out.clone() });
            match call.spread(&dataflow.cluster, &dataflow.shards()).await {
                // Some shard has no other holder within reach.
                Err(error) if error.code == Code::IO && !self.left_out.is_empty() => self.left_out.clear(),
                present => return Ok(present?.into_iter().sorted().map(|(_, address)| address).collect()),
            }
        }
    }
}

/// Nodes without which none of these faults is left. Each fault names the nodes that it needs.
fn to_blame(mut faults: BTreeSet<BTreeSet<String>>) -> Vec<String> {
    let mut blamed = vec![];
    let is_alone = |faults: &BTreeSet<_>, node: &String| faults.contains(&BTreeSet::from([node.clone()]));
    while let Some(node) = (faults.iter().flatten().sorted().dedup_with_count())
        .max_by_key(|(count, node)| (is_alone(&faults, node), *count))
        .map(|(_, node)| node.clone())
    {
        faults.retain(|fault| !fault.contains(&node));
        blamed.push(node);
    }
    blamed
}

/// The latest writes whose rows this node's disk has refused.
#[derive(Default)]
pub(crate) struct DiskFaults(Mutex<VecDeque<WriteId>>);

impl DiskFaults {
    pub fn note(&self, write: WriteId, error: &Error) {
        if matches!(error.code, Code::DISK_FULL | Code::IO) {
            let mut writes = self.0.lock();
            writes.push_front(write);
            writes.truncate(DISK_FAULTS_KEPT);
        }
    }
}

/// Asks each shard who answers for it. The gather passes over the nodes that are silent, slow or still being repaired.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RollCall {
    latency: LatencyClass,
    #[serde(default)]
    left_out: Vec<String>,
}

#[async_trait]
impl Request for RollCall {
    const KIND: &'static str = "roll call";
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(dataflow, self))
    }
}

#[async_trait]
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
    write: WriteId,
    present: BTreeSet<String>,
    latency: LatencyClass,
}

#[async_trait]
impl Request for Inquiry {
    const KIND: &'static str = "inquiry";
    type Worker = Dataflow;

    async fn resolve(self, dataflow: Dataflow) -> Result<Arc<dyn AnyTask>> {
        Ok(JobTask::new(dataflow, self))
    }
}

#[async_trait]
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
        if !self.present.contains(&me) {
            return Ok(vec![]);
        }
        if dataflow.node.disk_faults.0.lock().contains(&self.write) {
            return Ok(vec![[me].into()]);
        }
        let unreached = dataflow.cluster.with_latency_class(self.latency).unreached(&self.present).await;
        Ok(unreached.into_iter().map(|other| [me.clone(), other].into()).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blamed(faults: &[&str]) -> String {
        to_blame(faults.iter().map(|nodes| nodes.chars().map(String::from).collect()).collect()).concat()
    }

    #[test]
    fn a_node_that_is_cut_from_several_is_blamed_and_not_they() {
        assert_eq!(blamed(&["ab", "ac", "ad"]), "a");
        assert_eq!(blamed(&["ab", "ac", "ad", "eb", "ec"]), "ae");
        assert_eq!(blamed(&["ab", "a"]), "a");
    }
}
