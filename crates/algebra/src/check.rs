//! What must hold of any plan, checked before anything relies on it.

use exact::{Column, Columns, Error, Result};

use crate::Plan;

impl Plan {
    /// Checks that every column which an operator reads is one of its inputs'. A plan that fails this is a bug of ours,
    /// which is to fail its statement here, and not on every node that would run it.
    pub fn check(&self) -> Result<()> {
        self.checked_columns().map(drop)
    }

    fn checked_columns(&self) -> Result<Columns> {
        let mut inputs = self.inputs().into_iter().map(Plan::checked_columns);
        let mut columns = inputs.next().transpose()?.unwrap_or_default();
        let others = inputs.collect::<Result<Vec<_>>>()?;
        let exists = |column: &Column| columns.contains(column) || others.iter().any(|other| other.contains(column));
        if let Some(missing) = self.reads().into_iter().find(|column| !exists(column)) {
            return Err(Error::internal(format!("the plan reads column #{}, which its input lacks", missing.id)));
        }
        match self {
            Plan::Keep { .. } | Plan::Aggregate { .. } | Plan::Union { .. } | Plan::Recursion { .. } => {
                return Ok(self.columns().into_iter().collect());
            }
            Plan::Join { kind, .. } if !kind.is_existence_test() => columns.extend(others.into_iter().flatten()),
            _ => {}
        }
        columns.extend(self.defines());
        Ok(columns)
    }
}
