//! `real` and `double precision`: IEEE 754's arithmetic, but an error where that would overflow or underflow.
//!
//! A `real` is held as the double that equals it. To compute in doubles and round again gives what computing in reals
//! would, since a double has more than twice the digits.

use super::mistyped;
use crate::numeric::division_by_zero;
use crate::{Code, Error, Function, Result, Type, Value};

/// The types to cast the arguments to and the result's, if PostgreSQL would choose the function's form for floats.
pub(crate) fn signature(function: &Function, types: &[Type]) -> Option<(Vec<Type>, Type)> {
    use Function::*;
    use Type::{Float4, Float8};
    if !types.iter().all(|ty| ty.is_number() || ty.is_float()) {
        return None;
    }
    let has_float = types.iter().any(|ty| ty.is_float());
    // Where there is no form for integers, PostgreSQL prefers doubles to numerics.
    let prefers_floats = has_float || types.iter().all(|ty| ty.is_integer());
    let shared = if types.iter().all(|ty| *ty == Float4) { Float4 } else { Float8 };
    let own = |ty: Type| if ty.is_float() { ty } else { Float8 };
    Some(match (function, types) {
        (_, [_, _]) if has_float && (function.is_comparison() || *function == Same) => (vec![shared; 2], Type::Bool),
        (Add | Subtract | Multiply | Divide, [_, _]) | (Negate | Abs, [_]) if has_float => {
            (vec![shared; types.len()], shared)
        }
        (NullIf, &[a, b]) if has_float => (vec![own(a), own(b)], own(a)),
        (Round | Truncate | Ceil | Floor | Sign | SquareRoot | Exp | Ln | Log | Log10, [_]) | (Power, [_, _])
            if prefers_floats =>
        {
            (vec![Float8; types.len()], Float8)
        }
        (WidthBucket, [_, _, _, Type::Int2 | Type::Int4]) if prefers_floats => {
            (vec![Float8, Float8, Float8, Type::Int4], Type::Int4)
        }
        _ => return None,
    })
}

/// A function of floats that are not NULL.
pub(super) fn apply(function: &Function, args: &[Value], ty: Type) -> Result<Value> {
    use Function::*;
    let float = |index: usize| args.get(index).and_then(Value::to_float);
    let result = match (function, float(0), float(1)) {
        (WidthBucket, Some(value), Some(first)) if let (Some(last), Value::Int(count)) = (float(2), &args[3]) => {
            return Value::integer(width_bucket(value, first, last, *count)?, ty);
        }
        (Negate, Some(a), _) => -a,
        (Abs, Some(a), _) => a.abs(),
        (Round, Some(a), _) => a.round_ties_even(),
        (Truncate, Some(a), _) => a.trunc(),
        (Ceil, Some(a), _) => a.ceil(),
        (Floor, Some(a), _) => a.floor(),
        (Sign, Some(a), _) => f64::from(i8::from(a > 0.0) - i8::from(a < 0.0)),
        (SquareRoot, Some(a), _) if a < 0.0 => return Err(bad_power("cannot take square root of a negative number")),
        (SquareRoot, Some(a), _) => a.sqrt(),
        (Exp, Some(a), _) => checked(a.exp(), a.is_finite(), a.is_finite())?,
        (Ln | Log | Log10, Some(a), _) if a <= 0.0 => {
            let what = if a == 0.0 { "zero" } else { "a negative number" };
            return Err(Error::new(Code::new(b"2201E"), format!("cannot take logarithm of {what}")));
        }
        (Ln, Some(a), _) => a.ln(),
        (Log | Log10, Some(a), _) => a.log10(),
        (Power, Some(a), Some(b)) => power(a, b)?,
        (Add | Subtract | Multiply | Divide, Some(a), Some(b)) => arithmetic(function, a, b, ty)?,
        _ => return Err(mistyped(function, args)),
    };
    Ok(Value::float(result))
}

fn arithmetic(function: &Function, a: f64, b: f64, ty: Type) -> Result<f64> {
    let (result, must_be_nonzero) = match function {
        Function::Add => (a + b, false),
        Function::Subtract => (a - b, false),
        Function::Multiply => (a * b, a != 0.0 && b != 0.0),
        _ if b == 0.0 && !a.is_nan() => return Err(division_by_zero()),
        _ => (a / b, a != 0.0 && b.is_finite()),
    };
    checked(rounded_to(result, ty), a.is_finite() && b.is_finite(), must_be_nonzero)
}

fn power(base: f64, exponent: f64) -> Result<f64> {
    if base == 0.0 && exponent < 0.0 {
        return Err(bad_power("zero raised to a negative power is undefined"));
    } else if base < 0.0 && exponent.floor() < exponent {
        return Err(bad_power("a negative number raised to a non-integer power yields a complex result"));
    }
    let are_finite = base.is_finite() && exponent.is_finite();
    checked(base.powf(exponent), are_finite, are_finite && base != 0.0)
}

fn bad_power(message: &str) -> Error {
    Error::new(Code::new(b"2201F"), message)
}

fn width_bucket(value: f64, first: f64, last: f64, count: i64) -> Result<i128> {
    let invalid = |problem| Err(Error::new(Code::new(b"2201G"), problem));
    let (value, first, last) = if first > last { (-value, -first, -last) } else { (value, first, last) };
    if count <= 0 {
        invalid("count must be greater than zero")
    } else if value.is_nan() || !first.is_finite() || !last.is_finite() {
        invalid("bounds must be finite, and the operand a number")
    } else if first == last {
        invalid("lower bound cannot equal upper bound")
    } else if value < first || value >= last {
        Ok(if value < first { 0 } else { i128::from(count) + 1 })
    } else {
        let passed = checked(count as f64 * (value - first), true, false)?;
        Ok((passed / checked(last - first, true, false)? + 1.0) as i128)
    }
}

/// The nearest value of a float type, or error 22003 if that is zero or infinite and the number is not.
pub(crate) fn fit(number: f64, ty: Type) -> Result<Value> {
    checked(rounded_to(number, ty), number.is_finite(), number != 0.0).map(Value::float)
}

fn rounded_to(number: f64, ty: Type) -> f64 {
    if ty == Type::Float4 { f64::from(number as f32) } else { number }
}

fn checked(result: f64, must_be_finite: bool, must_be_nonzero: bool) -> Result<f64> {
    let fault = match result {
        _ if must_be_finite && result.is_infinite() => "overflow",
        0.0 if must_be_nonzero => "underflow",
        _ => return Ok(result),
    };
    Err(Error::new(Code::OUT_OF_RANGE, format!("value out of range: {fault}")))
}
