//! For the functions that can fail only with some types or constants: whether a call has those.

use crate::calendar::Unit;
use crate::scalar::like::Pattern;
use crate::scalar::{number_to_char, to_char};
use crate::signature::{read_pattern, whole_digits};
use crate::{Expr, Function, Type, Value};

pub fn overflow(_: &Function, args: &[Expr], ty: Type) -> bool {
    !ty.is_numeric() && !args.iter().all(|arg| arg.ty() == Type::Date)
}

pub fn negation(_: &Function, _: &[Expr], ty: Type) -> bool {
    !ty.is_numeric() && !ty.is_float()
}

pub fn division(function: &Function, args: &[Expr], ty: Type) -> bool {
    // The least integer has no negation.
    let divisors: &[i64] = if *function == Function::Divide && ty.is_integer() { &[0, -1] } else { &[0] };
    ty.is_float() || ty == Type::Interval || may_be_among(&args[1], divisors)
}

/// Strictly, it also fails where a unit would start before PostgreSQL's first day, in 4714 BC.
pub fn unit_to_truncate(_: &Function, args: &[Expr], ty: Type) -> bool {
    args[0].literal_text().is_none_or(|unit| Unit::to_truncate(unit, ty).is_err())
}

/// Strictly, a zone's clocks may also show a time beyond the range on PostgreSQL's first day and last.
pub fn local(function: &Function, args: &[Expr], ty: Type) -> bool {
    function.with_dates().1.can_fail(args, ty)
}

pub fn unit_to_extract(_: &Function, args: &[Expr], _: Type) -> bool {
    args[0].literal_text().is_none_or(|unit| Unit::to_extract(unit, args[1].ty()).is_err())
}

pub fn to_char_pattern(_: &Function, args: &[Expr], _: Type) -> bool {
    args[1].literal_text().is_none_or(|pattern| match args[0].ty().is_number() {
        true => number_to_char::Pattern::new(pattern).is_err(),
        false => to_char::format(0, pattern).is_err(),
    })
}

pub fn like_pattern(_: &Function, args: &[Expr], _: Type) -> bool {
    let escape = args.get(2).map_or(Some("\\"), Expr::literal_text);
    args[1].literal_text().zip(escape).is_none_or(|(pattern, escape)| Pattern::new(pattern, escape, false).is_err())
}

pub fn regex(function: &Function, args: &[Expr], _: Type) -> bool {
    !matches!(read_pattern(function, args), Some(Ok(())))
}

pub fn negative_length(_: &Function, args: &[Expr], _: Type) -> bool {
    args.get(2).is_some_and(|length| !matches!(length.literal(), Some(Value::Int(0..))))
}

pub fn part_zero(_: &Function, args: &[Expr], _: Type) -> bool {
    may_be_among(&args[2], &[0])
}

pub fn long_padding(_: &Function, args: &[Expr], _: Type) -> bool {
    !matches!(args[1].literal(), Some(Value::Int(..0x1_0000)))
}

/// A `json` may have a string that is no text.
pub fn written_json(_: &Function, args: &[Expr], _: Type) -> bool {
    args.iter().any(|arg| arg.ty().innermost() == Type::Json)
}

pub fn null_start(_: &Function, args: &[Expr], _: Type) -> bool {
    args.get(2).is_some_and(|start| start.literal().is_none_or(Value::is_null))
}

pub fn keys(function: &Function, args: &[Expr], ty: Type) -> bool {
    let is_key = |key: &Expr| !key.ty().is_nested() && key.literal().is_some_and(|key| !key.is_null());
    !args.len().is_multiple_of(2) || !args.iter().step_by(2).all(is_key) || written_json(function, args, ty)
}

pub fn cast(_: &Function, args: &[Expr], to: Type) -> bool {
    cast_between(args[0].ty(), to)
}

fn cast_between(from: Type, to: Type) -> bool {
    match (from, to) {
        (Type::Array(from), Type::Array(to)) => cast_between(from.ty(), to.ty()),
        (Type::Character(from), Type::Character(to)) if from > 0 && from <= to => false,
        (_, Type::Character(chars)) => chars > 0,
        (Type::Character(_) | Type::Range(_), _) => to != Type::Text,
        (Type::Jsonb, _) => !matches!(to, Type::Text | Type::Json),
        (Type::Time, Type::Interval) | (Type::Interval, Type::Time) => false,
        (Type::Text, _) => to != Type::Text,
        _ if from.is_float() => !matches!(to, Type::Text | Type::Float8),
        (Type::Decimal { precision: Some(_), .. }, Type::Float4 | Type::Float8) => false,
        (_, Type::Text | Type::Numeric | Type::Decimal { precision: None, .. }) => false,
        (Type::Bool, _) | (Type::Int4, Type::Bool) | (Type::Timestamp | Type::Timestamptz, _) => false,
        _ if from.is_integer() && (to.is_integer() || to.is_float()) => to < from,
        _ if from.is_number() && to.is_number() => {
            let needed = whole_digits(from).map(|whole| whole + u32::from(to.scale() < from.scale()));
            // An integer type holds only some of the numbers of its greatest length.
            let room = whole_digits(to).map(|whole| whole - u32::from(to.is_integer()));
            needed.zip(room).is_none_or(|(needed, room)| needed > room)
        }
        _ => true,
    }
}

fn may_be_among(number: &Expr, these: &[i64]) -> bool {
    number.literal().is_none_or(|value| these.iter().any(|one| value.compare(&Value::Int(*one)).is_eq()))
}
