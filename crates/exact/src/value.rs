//! Single values.

use std::sync::Arc;

use num_bigint::BigInt;
use serde::{Deserialize, Serialize};

use crate::{Result, Type};

/// `digits` × 10^-`scale`, shown with `scale` places.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Numeric {
    pub digits: BigInt,
    pub scale: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

/// `==` is identity: 1.0 and 1.00 differ. [`Value::compare`] is SQL's comparison.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Value {
    Null,
    Bool(bool),
    Int(i64),
    Numeric(Numeric),
    Text(Arc<str>),
    /// Days since 1970.
    Date(i32),
    /// Microseconds since 1970.
    Timestamp(i64),
    Interval(Interval),
    /// The bits of an `f64`.
    Float(u64),
}

impl Value {
    /// PostgreSQL's input function for the type, rounding and range checks included.
    pub fn parse(text: &str, ty: Type) -> Result<Value> {
        todo!("{text} {ty}")
    }

    /// PostgreSQL's output function for the type. NULL has no text.
    pub fn to_text(&self, ty: Type) -> Option<String> {
        todo!("{ty}")
    }

    /// A literal that PostgreSQL reads back as this value of this type.
    pub fn to_sql(&self, ty: Type) -> String {
        todo!("{ty}")
    }

    /// SQL's order, for values of comparable types. NULL is the greatest.
    pub fn compare(&self, other: &Value) -> std::cmp::Ordering {
        todo!("{other:?}")
    }
}
