//! Adding up the parts of groups that several runs have made.

use algebra::{Plan, Thresholds};
use exact::{Column, Result, Vector};

use super::{Group, Single};
use crate::compute::Chain;
use crate::frame::Frame;

/// An aggregate over rows that are pushed into it. They stay vectors throughout, and nothing spills.
pub struct Merger {
    inputs: Vec<Column>,
    group: Group,
    table: Single,
}

impl Merger {
    /// None unless the plan is an aggregate with keys, straight over all columns of a source.
    pub fn new(plan: &Plan) -> Option<Merger> {
        let Plan::Aggregate { input, keys, aggregates, .. } = plan else { return None };
        let Plan::Scan { columns, .. } = &**input else { return None };
        let group = Group::new(Chain::new(vec![], vec![], []), keys, aggregates, true, Thresholds::FULL);
        let is_whole_row = columns.iter().enumerate().all(|(place, (position, _))| place == *position);
        (is_whole_row && !keys.is_empty()).then(|| Merger {
            inputs: input.columns(),
            table: Single::new(&group),
            group,
        })
    }

    pub fn push(&mut self, rows: usize, columns: Vec<Vector>) -> Result<()> {
        let frame = Frame::of_vectors(rows, self.inputs.iter().copied().zip(columns));
        self.table.fold(&self.group, &frame).map(drop)
    }

    pub fn size_bytes(&self) -> usize {
        self.table.size_bytes()
    }

    /// The groups so far, in batches, each with its number of rows. They are then forgotten.
    pub fn take(&mut self) -> Result<impl Iterator<Item = (usize, Vec<Vector>)> + use<>> {
        std::mem::replace(&mut self.table, Single::new(&self.group)).into_sheets()
    }
}
