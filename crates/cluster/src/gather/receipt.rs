//! Proof that an answer is whole.

use std::collections::BTreeSet;
use std::time::Duration;

use super::task::AnyOutput;
use crate::transport::message::{Cost, Receipt};
use crate::{Error, Result, Shard};

/// Outputs, which may have been combined, with the receipts of the shards that went into them.
#[derive(Default)]
pub(crate) struct Partial {
    pub receipts: Vec<Receipt>,
    pub outputs: Vec<AnyOutput>,
    pub cost: Cost,
}

impl Partial {
    pub fn add(&mut self, other: Partial) {
        self.receipts.extend(other.receipts);
        self.outputs.extend(other.outputs);
        self.cost = self.cost.with(other.cost);
    }
}

impl Cost {
    pub fn with(self, other: Cost) -> Cost {
        Cost { sum: self.sum + other.sum, most: self.most.max(other.most) }
    }

    /// That of the slowest holder, within reason: among a thousand there is always one that was held up.
    pub fn of_one_among(self, holders: usize) -> Duration {
        self.most.min(self.sum * 2 / holders.max(1) as u32)
    }
}

/// Outputs whose receipts cover every shard that was asked exactly once.
pub struct Complete<T> {
    outputs: Vec<T>,
    node_count: usize,
}

impl<T> Complete<T> {
    pub(crate) fn check(asked: &[Shard], receipts: &[Receipt], outputs: Vec<T>) -> Result<Complete<T>> {
        let mut covered: Vec<_> = receipts.iter().map(|receipt| receipt.shard).collect();
        covered.sort_unstable();
        if !covered.iter().eq(asked.iter().collect::<BTreeSet<_>>()) {
            return Err(Error::Io("the receipts do not cover every shard exactly once".into()));
        }
        let nodes: BTreeSet<_> = receipts.iter().map(|receipt| receipt.node).collect();
        Ok(Complete { outputs, node_count: nodes.len() })
    }

    /// In no particular order.
    pub fn into_outputs(self) -> Vec<T> {
        self.outputs
    }

    /// How many nodes did the work.
    pub fn node_count(&self) -> usize {
        self.node_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_complete(shards: &[Shard]) -> bool {
        let receipts: Vec<_> = shards.iter().map(|&shard| Receipt { shard, node: 0 }).collect();
        Complete::check(&[0, 1, 2], &receipts, vec![()]).is_ok()
    }

    #[test]
    fn a_shard_left_out_or_counted_twice_makes_no_answer() {
        assert!(is_complete(&[2, 0, 1]));
        assert!(!is_complete(&[0, 1]));
        assert!(!is_complete(&[0, 1, 1]));
        assert!(!is_complete(&[0, 1, 2, 2]));
        assert!(!is_complete(&[0, 1, 2, 3]));
    }
}
