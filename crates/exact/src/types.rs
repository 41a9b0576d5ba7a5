//! The types of columns and expressions.

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Type {
    Bool,
    Int2,
    Int4,
    Int8,
    /// A `numeric` whose values all show `scale` places. A precision, where there is one, is at most 38 and is a
    /// proven bound on the digits; without one the values may be of any size.
    Decimal {
        precision: Option<u8>,
        scale: u16,
    },
    /// A `numeric` in which each value has its own scale, as quotients do.
    Numeric,
    Text,
    Date,
    Timestamp,
    /// Always in UTC.
    Timestamptz,
    Interval,
    /// Floats are stored and returned, never computed with.
    Float4,
    Float8,
    /// Text that clients are told is `jsonb`. Only results hold it.
    Json,
}

impl Type {
    /// How values of this type travel in Arrow. Equal bytes mean identical values, and byte order is SQL's order.
    pub fn arrow(self) -> DataType {
        match self {
            Type::Bool => DataType::Boolean,
            Type::Int2 => DataType::Int16,
            Type::Int4 => DataType::Int32,
            Type::Int8 => DataType::Int64,
            Type::Decimal { precision: Some(_), scale } => DataType::Decimal128(38, scale as i8),
            Type::Decimal { precision: None, .. } | Type::Numeric => DataType::BinaryView,
            Type::Text | Type::Json => DataType::Utf8View,
            Type::Date => DataType::Date32,
            Type::Timestamp | Type::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, None),
            Type::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
            Type::Float4 => DataType::Float32,
            Type::Float8 => DataType::Float64,
        }
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Type::Int2 | Type::Int4 | Type::Int8)
    }

    pub fn is_numeric(self) -> bool {
        matches!(self, Type::Decimal { .. } | Type::Numeric)
    }

    /// Whether values can be equal without being identical, as 1.0 and 1.00 are. See [`crate::Function::Canonical`].
    pub fn has_synonyms(self) -> bool {
        matches!(self, Type::Numeric | Type::Interval)
    }

    /// The type that PostgreSQL gives to `CASE`, `UNION` and the like over these two, if there is one.
    pub fn common(self, other: Type) -> Option<Type> {
        todo!("{other:?}")
    }
}

/// PostgreSQL's name for the type.
impl std::fmt::Display for Type {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{self:?}")
    }
}
