//! Aggregates. There are four: `avg` is a sum over a count, `FILTER` is a `CASE`, and `count(*)` counts `true`.

use serde::{Deserialize, Serialize};

use crate::signature::floats;
use crate::{Code, Error, Expr, Result, Type};

/// How many more digits a sum has room for than its values. No query gets through 10^15 rows.
const SUM_DIGITS: u32 = 15;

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
        let (name, of) = (format!("{fold:?}").to_lowercase(), argument.ty());
        let ty = match (fold, of.as_numeric()) {
            (Fold::Count, _) => Type::Int8,
            (Fold::Min | Fold::Max, _) | (_, Type::Numeric | Type::Interval) => of,
            _ if of.is_float() => return Err(floats(&name)),
            _ if matches!(of, Type::Int2 | Type::Int4) => Type::Int8,
            (_, Type::Decimal { precision, scale }) => {
                Type::decimal(precision.map(|digits| u32::from(digits) + SUM_DIGITS), scale)
            }
            _ => return Err(Error::new(Code::UNKNOWN_FUNCTION, format!("function {name}({of}) does not exist"))),
        };
        Ok(Aggregate { fold, argument, distinct, ty })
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
