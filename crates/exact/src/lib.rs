//! PostgreSQL's types and arithmetic, a column at a time.
//!
//! Loads, plain queries, captures and scenarios all compute through [`Expr::evaluate`], so they cannot disagree with
//! each other, and this crate alone has to agree with PostgreSQL.
//!
//! `function` has a row for each function, `signature` types a call, `scalar` defines what it computes, and `kernel` computes the same faster. `fused`
//! computes whole expressions faster still.

mod accumulator;
mod aggregate;
mod batch;
mod bounds;
mod calendar;
mod cells;
mod character;
mod columns;
mod dates;
mod draw;
mod error;
mod evaluate;
mod expr;
mod function;
mod fused;
mod hash;
mod interval;
mod kernel;
mod key_index;
mod mapping;
mod member_type;
mod members;
mod moment;
mod nested;
mod numeric;
mod power;
mod range;
mod roster;
mod scalar;
mod series;
mod signature;
mod simplify;
mod spelling;
mod types;
mod uuid;
mod value;
mod vector;
mod window;
mod wire;
mod zone;

pub use accumulator::Accumulator;
pub use aggregate::{Aggregate, Fold};
pub use batch::Batch;
pub use bounds::Bounds;
pub use cells::Cells;
pub use columns::Columns;
pub use dates::Dates;
pub use error::{Cause, Code, Error, Result, Violation};
pub use evaluate::LONG_ROWS_AT_ONCE;
pub use expr::{Column, Expr};
pub use function::{Function, Nulls};
pub use fused::{
    CELL_ROWS, Definition, Digit, Engine, Feed, Floats, Grain, Kernel, Mask, Operand, Outline, Part, SLACK_ROWS, Sieve,
    TILE_ROWS, Ties, Totals, feed_stretches, find_stretches, is_empty, keep, narrow_mut, wide_float,
};
pub use interval::Interval;
pub use kernel::{MAX_KERNEL_SCALE, lanes};
pub use key_index::KeyIndex;
pub use mapping::Mapping;
pub use member_type::MemberType;
pub use members::Members;
pub use moment::DateOrder;
pub use nested::array::{array_members, several_dimensions};
pub use nested::written::json_pairs;
pub use numeric::{Numeric, Rounding};
pub use roster::Roster;
pub use series::{Series, SeriesCursor};
pub use types::{Coercion, Type};
pub use value::Value;
pub use vector::{Builder, Data, Scaled, SmallNumeric, Vector};
pub use window::{
    Exclusion, FrameBound, FrameUnit, OrderedSet, SortedRows, UnsortedGroups, WindowCall, WindowFrame, WindowFunction,
};
pub use zone::{TimeZone, ZoneEdition, ZoneRules, load_zones};
