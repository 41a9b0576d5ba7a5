//! PostgreSQL's types and arithmetic, a column at a time.
//!
//! Loads, plain queries, captures and scenarios all compute through [`Expr::evaluate`], so they cannot disagree with
//! each other, and this crate alone has to agree with PostgreSQL.

mod aggregate;
mod error;
mod expr;
mod function;
mod members;
mod pending;
mod types;
mod value;
mod vector;

pub use aggregate::{Accumulator, Aggregate, Fold};
pub use error::{Code, Error, Result};
pub use expr::{Column, Expr};
pub use function::Function;
pub use members::Members;
pub use pending::{Bounds, Builder};
pub use types::{Coercion, Type};
pub use value::{Interval, Numeric, Value};
pub use vector::{Data, Scaled, Vector};
