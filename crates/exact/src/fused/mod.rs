//! Whole expressions in floats, with exact results.
//!
//! The other kernels compute one function at a time, in 64 or 128 bits. But a tariff such as
//!
//! ```text
//! round((fee + seconds / 60.0 * rate * 60) * (1 - discount), 2)
//! ```
//!
//! has thirty digits on the way to a result of four. Here it is compiled to a few steps over *tiles* of floats, which
//! stay in the first-level cache. Floats are the one type in which every processor adds, multiplies, divides, compares
//! and rounds in vectors.
//!
//! The compiler carries each value's range through the expression (`bounded`). While digits stay below 2^51 a float
//! holds them exactly. Beyond that, and after a division, it holds them to within a bound that is carried along too.
//! Such a value can only be rounded or compared. Where it lies so near a boundary that the bound leaves the outcome
//! open, the row is *doubtful*, and is computed again by the ordinary kernels. So no digit of a result depends on floats.
//!
//! Nothing here raises an error. A row that would, by a zero divisor or a value out of its type's range, is doubtful.
//!
//! A program gives one expression's values (`operand`), or it is a [`Kernel`]: all of a plan's filters, look-ups and
//! aggregates in one pass. Where the processor allows, its steps are fused into machine code (`native`).

mod bands;
mod bounded;
mod compile;
mod emit;
mod grain;
mod input;
mod native;
mod neighbours;
mod operand;
mod operation;
mod pass;
mod program;
mod quotient;
mod replaced;
mod running;
mod schedule;
mod set;
mod steps;
mod streaks;
mod stretches;
mod survivors;
mod temporal;
mod totals;
mod unpack;

pub use self::grain::{Grain, Mask, SLACK_ROWS, TILE_ROWS, is_empty, keep, narrow_mut};
pub use self::input::{Definition, Digit, Feed, Floats, Outline, Part, wide_float};
pub use self::operand::Operand;
pub(crate) use self::operand::evaluate;
pub use self::pass::{Kernel, Sieve, Ties};
pub use self::schedule::{CELL_ROWS, Engine};
pub use self::stretches::{feed_stretches, find_stretches};
pub use self::totals::Totals;
use crate::{Expr, Function, Type};

/// With fewer rows, compiling costs more than it saves.
const ROWS_MIN: usize = 64;
/// Longer expressions are compiled in parts, which bounds the time and the tiles that one program takes.
const CALLS_MAX: usize = 128;

/// Whether the expression has so many calls or more, and is of a form that may compile.
pub(crate) fn suits(expr: &Expr, rows: usize, calls_min: usize) -> bool {
    // Bits are quicker than floats at everything that conditions do by themselves.
    let is_computed = matches!(expr, Expr::Call { function, ty, .. } if *ty != Type::Bool || function.is_comparison());
    if rows < ROWS_MIN || !is_computed || expr.is_quotient() || expr.contains(&|part| !compile::knows(part)) {
        return false;
    }
    let mut calls = 0;
    expr.walk(&mut |part| calls += usize::from(matches!(part, Expr::Call { .. })));
    (calls_min..=CALLS_MAX).contains(&calls)
}

impl Expr {
    /// Whether a kernel can compute its outermost call, given the arguments and ranges that allow it.
    pub fn call_suits_kernels(&self) -> bool {
        compile::knows(self) && self.args().iter().all(|arg| compile::knows(&Expr::null(arg.ty())))
    }

    /// Whether its digits come from a division of numerics, with no rounding since. Such a value is slow to compute by
    /// itself, and quick as a part of an expression that rounds or compares it.
    pub fn is_quotient(&self) -> bool {
        match self {
            Expr::Call { function: Function::Divide, ty: Type::Numeric, .. } => true,
            Expr::Call { args, ty: Type::Numeric, .. } => args.iter().any(Expr::is_quotient),
            _ => false,
        }
    }
}
