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
//! Nothing here raises an error. An expression is compiled only if its ranges rule out overflow, and a row with a zero
//! divisor is doubtful.

mod bounded;
mod compile;
mod emit;
mod operand;
mod program;
mod stream;

use arrow::buffer::NullBuffer;

use self::compile::Compiler;
pub use self::operand::{Floats, Operand};
use self::program::Output;
pub use self::stream::{Feed, Stream};
use crate::kernel::{Digits, Number, lanes};
use crate::{Column, Expr, Function, Result, Type, Vector};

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

/// The values of an expression that [`suits`], unless its ranges do not allow it. `plainly` evaluates it for the
/// doubtful rows.
pub(crate) fn evaluate<'a>(
    expr: &Expr,
    rows: usize,
    input: &dyn Fn(Column) -> Operand<'a>,
    plainly: impl FnOnce(usize, &dyn Fn(Column) -> Vector) -> Result<Vector>,
) -> Option<Result<Vector>> {
    let compiled = Compiler::compile(expr, input)?;
    let (outputs, doubtful) = compiled.program.run(&compiled.operands, rows);
    let operand = |column| compiled.operands.iter().find(|(own, _)| *own == column).map(|(_, operand)| operand);
    let exact = match &doubtful[..] {
        [] => None,
        rows => match plainly(rows.len(), &|column| operand(column).expect("all were read").take(rows)) {
            Ok(exact) => Some(exact),
            Err(error) => return Some(Err(error)),
        },
    };
    assemble(outputs, expr.ty(), compiled.scale, exact.as_ref().map(|exact| (exact, &doubtful[..]))).map(Ok)
}

/// A vector of the digits and perhaps the places, with the exact values of some rows put in.
fn assemble(mut outputs: Vec<Output>, ty: Type, scale: u16, exact: Option<(&Vector, &[u32])>) -> Option<Vector> {
    if let Some((exact, rows)) = exact {
        let number = match ty {
            Type::Bool => {
                let digits = Digits::select(&exact.truths(), &Digits::Constant(1), &Digits::Constant(0));
                Some(Number::fixed(digits, 0))
            }
            _ if exact.present().count_set_bits() == 0 => None,
            _ => Some(Number::of(exact).filter(|number| number.scale <= scale)?),
        };
        let number = number.unwrap_or(Number::fixed(Digits::Constant(0), scale));
        let parts = [number.digits_at(scale)?, number.places];
        for (place, &row) in rows.iter().enumerate() {
            let is_null = exact.is_null(place);
            for (output, part) in outputs.iter_mut().zip(&parts) {
                output.put(row as usize, if is_null { None } else { Some(part.at(place).try_into().ok()?) });
            }
        }
    }
    let mut outputs = outputs.into_iter();
    let Output { values, range: (min, max), present } = outputs.next()?;
    let len = values.len();
    let nulls = present.map(|mut present| NullBuffer::new(present.finish())).filter(|nulls| nulls.null_count() > 0);
    if ty == Type::Bool {
        return Some(Vector::booleans(lanes::test(&values, |truth| truth != 0), nulls));
    }
    let mut number = Number::fixed(Digits::Narrow { values: values.into(), min, max }, scale);
    if let Some(Output { values, range: (min, max), .. }) = outputs.next() {
        number.places = Digits::Narrow { values: values.into(), min, max };
    }
    Some(number.into_vector(ty, len, nulls))
}
