//! What `WHAT IF (…)` says, checked against the tables and parameters of one capture.
//!
//! Columns are positions in their table, and expressions use [`crate::Table::column`]. Whether a declared class admits
//! a change is not decided here.

pub use algebra::Edit;
use algebra::Plan;
use exact::{Column, Value, ZoneRules};

use crate::{Action, Field, Query};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Scenario {
    /// In the order written. Changes to tables that the capture does not know are left out.
    pub changes: Vec<Change>,
    /// Each `SET`, in the order written: the parameter's place in the declaration, and a value of its type.
    pub parameters: Vec<(usize, Value)>,
    /// The time zones that went into it. They are noted only for a capture whose terms have other rules.
    pub zones: ZoneRules,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub table: String,
    pub edit: Edit,
    /// Every column that the statement's text reads, even where constants make it moot.
    pub reads: Vec<usize>,
    /// Where the statement starts in the text, for errors.
    pub position: u32,
}

impl Change {
    /// What a class has to allow for it.
    pub fn action(&self) -> Action {
        match &self.edit {
            Edit::Update { set, .. } => Action::setting(set.iter().map(|(position, _)| *position)),
            Edit::Delete { .. } => Action::Delete,
            Edit::Insert { .. } => Action::Insert,
        }
    }
}

/// An `UPDATE`, a `DELETE` or an `INSERT`, checked.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "a statement has few of them")]
pub enum BoundChange {
    Plain(Change),
    Joined(JoinedChange),
}

/// A change that has a subquery, a `FROM` or a `USING`, or that returns the rows which it edits.
#[derive(Clone, Debug)]
pub struct JoinedChange {
    pub table: String,
    pub effect: Effect,
    /// The rows that it changes, each beside what it is joined to. Of an `INSERT`, the new rows, whole.
    pub rows: Plan,
    /// The columns of the scan in `rows` that gives the rows to change, by position. An `INSERT` has none.
    pub row: Vec<Column>,
    /// As [`Change::reads`].
    pub reads: Vec<usize>,
    pub position: u32,
    /// The `RETURNING` of an `UPDATE` or a `DELETE`.
    pub returned: Option<Returned>,
}

/// Values that are computed along with a row's change, from the same partner and the same subqueries.
#[derive(Clone, Debug)]
pub struct Returned {
    pub fields: Vec<Field>,
    /// Among those of [`JoinedChange::rows`].
    pub columns: Vec<Column>,
    pub has_subquery: bool,
}

/// A statement whose rows are to be stored, checked.
#[allow(clippy::large_enum_variant, reason = "a statement has few of them")]
pub enum BoundWrite {
    Insert {
        proposed: BoundChange,
        /// Its `DO UPDATE`.
        on_conflict: Option<BoundMerge>,
        /// It reads the rows that have been stored, as [`crate::PROPOSED`].
        returning: Option<Query>,
    },
    /// An `UPDATE` or a `DELETE`.
    Edit(BoundChange),
    Merge(BoundMerge),
}

impl BoundWrite {
    /// Those of its `RETURNING`.
    pub fn fields(&self) -> Option<&[Field]> {
        match self {
            BoundWrite::Insert { returning: Some(Query { fields, .. }), .. }
            | BoundWrite::Edit(BoundChange::Joined(JoinedChange { returned: Some(Returned { fields, .. }), .. })) => {
                Some(fields)
            }
            _ => None,
        }
    }
}

/// A `MERGE`, checked. All its plans read the tables as they are before it.
#[derive(Clone, Debug)]
pub struct BoundMerge {
    /// A row for each pair of a stored row and a source row that changes it. It has the stored row's columns at `reads`,
    /// the place in `actions` of what is done, and a new value for each position in `set`.
    pub pairs: Plan,
    /// Stored rows that agree in these columns fare alike.
    pub reads: Vec<usize>,
    pub set: Vec<usize>,
    /// Of each `WHEN MATCHED` that does something: the positions that it sets, or none if it deletes.
    pub actions: Vec<Vec<usize>>,
    /// The new rows, whole, of each `WHEN NOT MATCHED` that inserts.
    pub inserted: Vec<Plan>,
}

/// What a [`JoinedChange`] does with its rows.
#[derive(Clone, Debug, PartialEq)]
pub enum Effect {
    /// Each position that is set, and the column with its new value.
    Update(Vec<(usize, Column)>),
    Delete,
    Insert,
}
