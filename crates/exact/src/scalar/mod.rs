//! Every function, a row at a time. This is the definition: kernels are shortcuts that are tested against it, and any
//! vector that a kernel declines comes here, so this is also the only place where errors are raised.

pub(crate) mod float;
pub(crate) mod from_char;
pub(crate) mod like;
pub(crate) mod number_to_char;
pub(crate) mod regex;
mod temporal;
pub(crate) mod text;
pub(crate) mod to_char;

use std::cmp::Ordering;

use num_traits::Signed;

use crate::numeric::{Rounding, division_by_zero};
use crate::{Code, Column, Dates, Error, Expr, Function, Numeric, Result, Type, Value, nested, range};

impl Expr {
    /// Its value for one row. The slow and plain twin of [`Expr::evaluate`].
    pub fn evaluate_row(&self, input: &dyn Fn(Column) -> Value) -> Result<Value> {
        let (function, args, ty) = match self {
            Expr::Column(column) => return Ok(input(*column)),
            Expr::Literal(value, _) => return Ok(value.clone()),
            Expr::Parameter(index, _) => return Err(unfilled(*index)),
            Expr::Call { function, args, ty } => (function, args, *ty),
        };
        match function {
            Function::And | Function::Or => {
                let decisive = Value::Bool(*function == Function::Or);
                let mut outcome = Value::Bool(*function == Function::And);
                for arg in args {
                    match arg.evaluate_row(input)? {
                        value if value == decisive => return Ok(value),
                        Value::Null => outcome = Value::Null,
                        _ => {}
                    }
                }
                Ok(outcome)
            }
            Function::Case => {
                for branch in args.chunks_exact(2) {
                    if branch[0].evaluate_row(input)? == Value::Bool(true) {
                        return branch[1].evaluate_row(input);
                    }
                }
                args[args.len() - 1].evaluate_row(input)
            }
            Function::Fails => Ok(Value::Bool(args[0].evaluate_row(input).is_err())),
            Function::Coalesce => {
                let mut values = args.iter().map(|arg| arg.evaluate_row(input));
                values.find(|value| !matches!(value, Ok(Value::Null))).unwrap_or(Ok(Value::Null))
            }
            _ => {
                let values = args.iter().map(|arg| arg.evaluate_row(input)).collect::<Result<Vec<_>>>()?;
                apply(function, &values, &args.iter().map(Expr::ty).collect::<Vec<_>>(), ty)
            }
        }
    }
}

pub(crate) fn unfilled(parameter: usize) -> Error {
    Error::internal(format_args!("parameter {parameter} was given no value")).because(crate::Cause::OpenParameter)
}

fn mistyped(function: &Function, args: &[Value]) -> Error {
    Error::internal(format_args!("{} does not take {args:?}", function.name()))
}

impl Function {
    /// Whether a comparison holds of two values in this order.
    pub(crate) fn holds(&self, order: Ordering) -> bool {
        match self {
            Function::NotEqual => order.is_ne(),
            Function::Less => order.is_lt(),
            Function::LessOrEqual => order.is_le(),
            Function::Greater => order.is_gt(),
            Function::GreaterOrEqual => order.is_ge(),
            _ => order.is_eq(),
        }
    }

    /// How it rounds, if that is what it is for.
    pub(crate) fn rounding(&self) -> Option<Rounding> {
        match self {
            Function::Round => Some(Rounding::Nearest),
            Function::Truncate => Some(Rounding::Truncate),
            Function::Floor => Some(Rounding::Floor),
            Function::Ceil => Some(Rounding::Ceil),
            _ => None,
        }
    }
}

/// Any function that needs all its arguments. `types` are theirs, and `ty` is the result's.
pub(crate) fn apply(function: &Function, args: &[Value], types: &[Type], ty: Type) -> Result<Value> {
    use Function::*;
    governor::checkpoint();
    if function.is_strict() && args.iter().any(Value::is_null) {
        return Ok(Value::Null);
    }
    Ok(match (function, args) {
        (Not, [Value::Bool(truth)]) => Value::Bool(!truth),
        (IsNull, [value]) => Value::Bool(value.is_null()),
        (_, [a, b]) if function.is_comparison() || *function == Same => Value::Bool(function.holds(a.compare(b))),
        (Lookup(mapping), key) => mapping.get(key),
        (Among(roster), _) => return Err(roster.unread()),
        (In(members), [value]) if members.has(value) => Value::Bool(true),
        (In(members), _) => {
            if members.has_null() {
                Value::Null
            } else {
                Value::Bool(false)
            }
        }
        (NullIf, [a, b]) => {
            if a.compare(b).is_eq() {
                Value::Null
            } else {
                a.clone()
            }
        }
        (Greatest | Least, _) => {
            // Of equal values the first wins, with its scale.
            let better = if *function == Greatest { Ordering::Greater } else { Ordering::Less };
            let present = args.iter().filter(|value| !value.is_null());
            present
                .reduce(|best, next| if next.compare(best) == better { next } else { best })
                .cloned()
                .unwrap_or(Value::Null)
        }
        (Cast, [value]) => value.cast(types[0], ty)?,
        (Local(dates, function), _) => dates.apply(function, args, types, ty)?,
        (Canonical, [value]) => {
            if ty.has_synonyms() {
                value.canonical()
            } else {
                value.clone()
            }
        }
        (TrimScale, [Value::Numeric(number)]) => Value::Numeric(number.normalized()),
        (ToChar, [Value::Numeric(number), Value::Text(pattern)]) => {
            Value::Text(number_to_char::Pattern::new(pattern)?.format(number).into())
        }
        (Scale, [Value::Numeric(number)]) => Value::Int(number.scale.into()),
        (Draw, [Value::Int(seed), Value::Int(key)]) => Value::from_digits(crate::draw::digits(*seed, *key).into(), ty),
        (Spelled, [value, places @ ..]) => value.spelled(types[0], places),
        (Place, [key, Value::Bool(descending), Value::Bool(nulls_first)]) => key.place(*descending, *nulls_first),
        (Hash, [value]) => Value::Int(i64::MIN.wrapping_add_unsigned(value.canonical().stable_hash())),
        (Presumed(reason), [Value::Null]) => return Err(Error::new(Code::DECLINED, &**reason)),
        (NotNull(column), [Value::Null]) => {
            let message = format!("null value in column \"{column}\" violates not-null constraint");
            return Err(Error::new(Code::NOT_NULL, message));
        }
        (OnlyRow, [count, _]) if !count.is_null() && count.compare(&Value::Int(1)).is_gt() => {
            return Err(Error::new(
                Code::CARDINALITY,
                "more than one row returned by a subquery used as an expression",
            ));
        }
        (NotNull(_) | Presumed(_), [value]) | (OnlyRow, [_, value]) => value.clone(),
        (Concat, _) => Value::Text(text::join(args, types, "")?.into()),
        (ConcatWith, [Value::Null, ..]) => Value::Null,
        (ConcatWith, [Value::Text(separator), rest @ ..]) => {
            Value::Text(text::join(rest, &types[1..], separator)?.into())
        }
        (Padded, [value]) => value.to_text(types[0]).map_or(Value::Null, |text| Value::Text(text.into())),
        _ if let Some(outcome) = range::apply(function, args, types, ty) => outcome?,
        _ if let Some(outcome) = nested::apply(function, args, types, ty, Dates::default()) => outcome?,
        _ if ty.is_moment() || types.iter().any(|ty| ty.is_moment() || matches!(ty, Type::Interval | Type::Time)) => {
            temporal::apply(function, args, types, ty)?
        }
        _ if types[0].is_float() => float::apply(function, args, ty)?,
        _ if function.takes_regex() => regex::apply(function, args)?,
        _ if types[0] == Type::Text || *function == Chr => text::apply(function, args)?,
        (WidthBucket, _) => Value::integer(width_bucket(args)?, ty)?,
        _ if ty.is_integer() => Value::integer(integer(function, args)?, ty)?,
        _ => Value::Numeric(numeric(function, args)?.within_range()?),
    })
}

fn integer(function: &Function, args: &[Value]) -> Result<i128> {
    let digits = |index: usize| args.get(index).and_then(Value::digits);
    Ok(match (function, digits(0), digits(1)) {
        (Function::Negate, Some(a), _) => -a,
        (Function::Abs, Some(a), _) => a.abs(),
        (Function::Add, Some(a), Some(b)) => a + b,
        (Function::Subtract, Some(a), Some(b)) => a - b,
        (Function::Multiply, Some(a), Some(b)) => a * b,
        (Function::Divide | Function::Modulo, _, Some(0)) => return Err(division_by_zero()),
        (Function::Divide, Some(a), Some(b)) => a / b,
        (Function::Modulo, Some(a), Some(b)) => a % b,
        _ => return Err(mistyped(function, args)),
    })
}

fn numeric(function: &Function, args: &[Value]) -> Result<Numeric> {
    let number = |index: usize| args.get(index).and_then(Value::to_numeric);
    if let (Some(rounding), Some(a)) = (function.rounding(), number(0)) {
        return Ok(a.round(args.get(1).and_then(Value::digits).unwrap_or(0) as i64, rounding));
    }
    Ok(match (function, number(0), number(1)) {
        (Function::Negate, Some(a), _) => a.negated(),
        (Function::Abs, Some(a), _) => Numeric::new(a.digits.abs(), a.scale),
        (Function::Sign, Some(a), _) => Numeric::new(a.digits.signum(), 0),
        (Function::Root, Some(a), _) => a.root_to(a.scale.into()),
        (Function::SquareRoot, Some(a), _) => a.square_root()?,
        (Function::Exp, Some(a), _) => a.exponential()?,
        (Function::Ln, Some(a), _) => a.natural_logarithm()?,
        (Function::Log | Function::Log10, Some(a), None) => a.logarithm(&Numeric::new(10, 0))?,
        (Function::Log, Some(base), Some(a)) => a.logarithm(&base)?,
        (Function::Add, Some(a), Some(b)) => a.plus(&b),
        (Function::Subtract, Some(a), Some(b)) => a.plus(&b.negated()),
        (Function::Multiply, Some(a), Some(b)) => a.times(&b),
        (Function::Divide, Some(a), Some(b)) => a.over(&b)?,
        (Function::Modulo, Some(a), Some(b)) => a.remainder(&b)?,
        (Function::Quotient, Some(a), Some(b)) => a.quotient(&b, 0, Rounding::Truncate)?,
        (Function::Power, Some(a), Some(b)) => a.power(&b)?,
        _ => return Err(mistyped(function, args)),
    })
}

fn width_bucket(args: &[Value]) -> Result<i128> {
    let numbers: Vec<_> = args.iter().filter_map(Value::to_numeric).collect();
    let ([value, first, last, count], Some(buckets)) = (&numbers[..], args[3].digits()) else {
        return Err(mistyped(&Function::WidthBucket, args));
    };
    let (offset, width) = (value.plus(&first.negated()), last.plus(&first.negated()));
    let invalid = |problem| Err(Error::new(Code::new(b"2201G"), problem));
    match args[1].compare(&args[2]) {
        _ if buckets <= 0 => invalid("count must be greater than zero"),
        Ordering::Equal => invalid("lower bound cannot equal upper bound"),
        order if args[0].compare(&args[1]) == order => Ok(0),
        order if args[0].compare(&args[2]) != order => Ok(buckets + 1),
        _ => {
            let passed = Value::Numeric(offset.times(count).over(&width)?.round(0, Rounding::Floor));
            // As in PostgreSQL 15, a quotient that is rounded up to the count gives the bucket beyond the last.
            Ok(passed.digits().expect("it is at most the count") + 1)
        }
    }
}
