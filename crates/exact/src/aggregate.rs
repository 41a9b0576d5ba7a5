//! Aggregates. There are four: `avg` is a sum over a count, `FILTER` is a `CASE`, and `count(*)` counts `true`.

use serde::{Deserialize, Serialize};

use crate::{Expr, Result, Type, Vector};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fold {
    Count,
    Sum,
    Min,
    Max,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    pub fold: Fold,
    pub argument: Expr,
    pub distinct: bool,
    /// The result's type. A sum of `bigint`s is a decimal in SQL, but a sum of counts may be given `Int8` here.
    pub ty: Type,
}

impl Aggregate {
    /// Types an aggregate by PostgreSQL's rules.
    pub fn new(fold: Fold, argument: Expr, distinct: bool) -> Result<Aggregate> {
        todo!("{fold:?} {argument} {distinct}")
    }

    pub fn count_rows() -> Aggregate {
        Aggregate { fold: Fold::Count, argument: true.into(), distinct: false, ty: Type::Int8 }
    }

    /// The aggregate that makes the whole from this one's results on parts of the rows. It has the same type, but
    /// where there are no parts at all it is NULL, even for a count. Not for `DISTINCT`.
    pub fn merge(&self, partial: Expr) -> Aggregate {
        assert!(!self.distinct, "distinct aggregates have no partial results");
        let fold = if self.fold == Fold::Count { Fold::Sum } else { self.fold };
        Aggregate { fold, argument: partial, distinct: false, ty: self.ty }
    }
}

/// One aggregate's state for many groups. It does not remove duplicates: for `DISTINCT`, the caller does.
pub struct Accumulator {}

impl Accumulator {
    pub fn new(aggregate: &Aggregate) -> Accumulator {
        todo!("{aggregate:?}")
    }

    /// Folds each of `values` into the group at the same place in `groups`, all of which are below `group_count`.
    pub fn update(&mut self, values: &Vector, groups: &[u32], group_count: usize) -> Result<()> {
        todo!("{values:?} {groups:?} {group_count}")
    }

    /// The results of the first `group_count` groups, which are forgotten: later groups move down.
    pub fn take(&mut self, group_count: usize) -> Result<Vector> {
        todo!("{group_count}")
    }

    pub fn size_bytes(&self) -> usize {
        todo!()
    }
}
