//! Signatures whose bodies are on their way.
#![allow(unused_variables)]

use arrow::array::Array;
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};

use crate::*;

impl Function {
    /// The type that a quoted or NULL literal takes as argument `index`. Such arguments are `None` in `args`.
    pub fn untyped_argument(&self, index: usize, args: &[Option<Type>]) -> Type {
        todo!()
    }
}
impl Expr {
    /// A numeric literal, sign included: integer, bigint or decimal.
    pub fn number(text: &str) -> Result<Expr> {
        todo!()
    }
    /// A quoted literal, read as `ty`. Read as `Type::Numeric`, it gets the decimal type that fits it.
    pub fn quoted(text: &str, ty: Type) -> Result<Expr> {
        todo!()
    }
    /// A literal of the narrowest of integer and bigint.
    pub fn integer(value: i64) -> Expr {
        todo!()
    }
    /// The cast that storing into `column` makes, or error 42804.
    pub fn assign(self, ty: Type, column: &str) -> Result<Expr> {
        todo!()
    }
    /// What can be said of its values, given what can be said of its columns'.
    pub fn bounds(&self, input: &dyn Fn(Column) -> Bounds) -> Bounds {
        todo!()
    }
}
/// What is known of the values of an expression over some rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Bounds {
    /// The least and the greatest that a value other than NULL can be, if known.
    pub range: Option<(Value, Value)>,
    pub nullable: bool,
    pub can_fail: bool,
}
impl Bounds {
    pub const ANY: Bounds = Bounds { range: None, nullable: true, can_fail: false };
    pub fn between(min: Value, max: Value, nullable: bool) -> Bounds {
        todo!()
    }
    /// For a condition: whether it is true in every row, or in none. Undecided if a row could raise an error.
    pub fn decided(&self) -> Option<bool> {
        todo!()
    }
}
/// Makes a vector from text fields.
pub struct Builder {}
impl Builder {
    pub fn new(ty: Type, capacity: usize) -> Builder {
        todo!()
    }
    pub fn push(&mut self, field: &[u8]) -> Result<()> {
        todo!()
    }
    pub fn push_null(&mut self) {
        todo!()
    }
    /// The rows so far. The builder starts afresh.
    pub fn finish(&mut self) -> Vector {
        todo!()
    }
}
impl Value {
    pub fn from_binary(bytes: &[u8], ty: Type) -> Result<Value> {
        todo!()
    }
    /// False, and nothing appended, for NULL.
    pub fn write_binary(&self, ty: Type, out: &mut Vec<u8>) -> bool {
        todo!()
    }
    pub fn to_json(&self, ty: Type) -> String {
        todo!()
    }
    pub fn cast(&self, from: Type, to: Type) -> Result<Value> {
        todo!()
    }
    pub fn stable_hash(&self) -> u64 {
        todo!()
    }
}
impl Vector {
    /// Finds the bounds itself.
    pub fn narrow(values: ScalarBuffer<i64>, ty: Type, nulls: Option<NullBuffer>) -> Vector {
        todo!()
    }
    pub fn from_foreign(array: &dyn Array, ty: Type) -> Result<Vector> {
        todo!()
    }
    pub fn is_null(&self, row: usize) -> bool {
        todo!()
    }
    pub fn filter(&self, keep: &BooleanBuffer) -> Vector {
        todo!()
    }
    /// As `take`, but `u32::MAX` gives NULL.
    pub fn take_or_null(&self, rows: &[u32]) -> Vector {
        todo!()
    }
    /// `yes` where the mask is set, and `no` elsewhere.
    pub fn select(mask: &BooleanBuffer, yes: &Vector, no: &Vector) -> Vector {
        todo!()
    }
    pub fn cast(&self, ty: Type) -> Result<Vector> {
        todo!()
    }
    /// Mixes each row's `Value::stable_hash` into `hashes`, which start at 0.
    pub fn mix_hashes(&self, hashes: &mut [u64]) {
        todo!()
    }
    pub fn bounds(&self) -> Bounds {
        todo!()
    }
    pub fn size_bytes(&self) -> usize {
        todo!()
    }
}
