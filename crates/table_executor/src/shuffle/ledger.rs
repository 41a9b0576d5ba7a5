//! What a receiver has got, against what the receipts say was sent to it.

use std::collections::HashMap;

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::UInt64Type;
use datafusion::common::hash_utils::create_hashes;
use datafusion::physical_plan::repartition::REPARTITION_RANDOM_STATE;
use exact::Result;

use super::{Addressed, broken};
use crate::failure::ours;

/// A receipt has its source above this many bits of a count of rows.
const COUNT_BITS: u32 = 44;
const RECEIPT_BIT: u64 = 1 << 63;
/// The ticket and the label.
const CONTROL_COLUMNS: usize = 2;

/// What a row in transit is.
#[derive(Clone, Copy)]
pub(super) enum Label {
    Row {
        shard: u32,
    },
    /// The source has ended, and has sent so many rows to this receiver.
    Receipt {
        source: u32,
        rows: u64,
    },
}

impl From<Label> for u64 {
    fn from(label: Label) -> u64 {
        match label {
            Label::Row { shard } => shard.into(),
            Label::Receipt { source, rows } => RECEIPT_BIT | u64::from(source) << COUNT_BITS | rows,
        }
    }
}

impl From<u64> for Label {
    fn from(bits: u64) -> Label {
        match bits & RECEIPT_BIT {
            0 => Label::Row { shard: bits as u32 },
            _ => Label::Receipt { source: ((bits ^ RECEIPT_BIT) >> COUNT_BITS) as u32, rows: bits % (1 << COUNT_BITS) },
        }
    }
}

pub(super) struct Ledger {
    /// For each source, how many receipts have yet to come.
    owed: HashMap<u32, i32>,
    rows_sent: u64,
    rows_received: u64,
    /// By shard, if they are wanted.
    digests: Option<Vec<u64>>,
}

impl Ledger {
    pub fn new(sources: impl Iterator<Item = u32>, wants_digests: bool) -> Ledger {
        let owed = sources.map(|source| (source, 1)).collect();
        Ledger { owed, rows_sent: 0, rows_received: 0, digests: wants_digests.then(Vec::new) }
    }

    /// Takes the receipts out of a batch, and gives its rows.
    pub fn enter(&mut self, arrived: &RecordBatch) -> Result<Addressed> {
        let labels = arrived.column(1).as_primitive::<UInt64Type>().values().iter().map(|bits| Label::from(*bits));
        let mut shards = Vec::with_capacity(arrived.num_rows());
        for label in labels.clone() {
            match label {
                Label::Row { shard } => shards.push(shard),
                Label::Receipt { source, rows } => {
                    *self.owed.entry(source).or_default() -= 1;
                    self.rows_sent += rows;
                }
            }
        }
        let mut rows = arrived.project(&Vec::from_iter(CONTROL_COLUMNS..arrived.num_columns())).map_err(ours)?;
        if shards.len() < rows.num_rows() {
            let is_row = Vec::from_iter(labels.map(|label| matches!(label, Label::Row { .. })));
            rows = filter_record_batch(&rows, &BooleanArray::from(is_row)).map_err(ours)?;
        }
        self.rows_received += shards.len() as u64;
        if let Some(digests) = &mut self.digests {
            let mut hashes = vec![0; shards.len()];
            create_hashes(rows.columns(), REPARTITION_RANDOM_STATE.random_state(), &mut hashes).map_err(ours)?;
            for (shard, hash) in shards.iter().map(|shard| *shard as usize).zip(hashes) {
                digests.resize(digests.len().max(shard + 1), 0);
                digests[shard] = digests[shard].wrapping_add(scrambled(hash));
            }
        }
        Ok((rows, shards))
    }

    pub fn balance(&self) -> Result<()> {
        match self.owed.iter().find(|(_, owed)| **owed != 0) {
            Some((source, owed)) => Err(broken(format_args!("a node has {} receipts for source {source}", 1 - owed))),
            None if self.rows_sent == self.rows_received => Ok(()),
            None => Err(broken(format_args!("a node has {} of {} rows", self.rows_received, self.rows_sent))),
        }
    }

    pub fn rows(&self) -> u64 {
        self.rows_received
    }

    /// Empty unless they were wanted.
    pub fn digests(&self, shards: &[u32]) -> Vec<u64> {
        let Some(digests) = &self.digests else { return vec![] };
        shards.iter().map(|shard| digests.get(*shard as usize).copied().unwrap_or(0)).collect()
    }
}

/// A row's hash may be a sum over its columns, and a sum of those would not change if two rows swapped a value.
fn scrambled(hash: u64) -> u64 {
    let product = u128::from(hash ^ 0x243f_6a88_85a3_08d3) * 0x9e37_79b9_7f4a_7c15;
    (product >> 64) as u64 ^ product as u64
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, UInt64Array};

    use super::*;

    const ROW: Label = Label::Row { shard: 0 };

    /// The ledger of two sources, after rows with these labels and two values each.
    fn after(arrivals: &[(Label, u64, u64)]) -> Ledger {
        let column = |value: fn(&(Label, u64, u64)) -> u64| {
            ("", Arc::new(UInt64Array::from_iter_values(arrivals.iter().map(value))) as ArrayRef)
        };
        let columns = [column(|_| 0), column(|row| row.0.into()), column(|row| row.1), column(|row| row.2)];
        let mut ledger = Ledger::new(0..2, true);
        ledger.enter(&RecordBatch::try_from_iter(columns).unwrap()).unwrap();
        ledger
    }

    #[test]
    fn only_one_receipt_for_each_source_and_all_their_rows_balance() {
        let balances = |labels: &[Label]| after(&Vec::from_iter(labels.iter().map(|l| (*l, 0, 0)))).balance().is_ok();
        let receipt = |source, rows| Label::Receipt { source, rows };
        assert!(balances(&[ROW, receipt(0, 1), receipt(1, 0)]));
        assert!(!balances(&[ROW, receipt(0, 1)]), "a source is left out");
        assert!(!balances(&[ROW, receipt(0, 1), ROW, receipt(0, 1), receipt(1, 0)]), "a source counts twice");
        assert!(!balances(&[ROW, receipt(0, 2), receipt(1, 0)]), "a row is lost");
    }

    #[test]
    fn a_digest_depends_on_the_rows_and_not_on_their_order() {
        let digest = |rows: [(u64, u64); 2]| after(&rows.map(|(a, b)| (ROW, a, b))).digests(&[0]);
        assert_eq!(digest([(1, 2), (3, 4)]), digest([(3, 4), (1, 2)]));
        assert_ne!(digest([(1, 2), (3, 4)]), digest([(1, 4), (3, 2)]));
    }
}
