//! The functions and operators of ranges, and their types.

use super::{Cut, DATA_EXCEPTION, EMPTY, End, Span, between, cut, new};
use crate::{Code, Error, Function, Result, Type, Value};

/// The types to cast the arguments to, and the result's. None, if it is no such call. PostgreSQL casts nothing to go with a range.
pub fn resolve(function: &Function, types: &[Type]) -> Option<(Vec<Type>, Type)> {
    use Function::*;
    use Type::{Bool, Range};
    let ty = match (function, types) {
        (RangeLower | RangeUpper, [range]) => range.bound()?,
        (IsEmpty | LowerIncluded | UpperIncluded | LowerAbsent | UpperAbsent, [Range(_)]) => Bool,
        (Contains, [range, value]) | (ContainedBy, [value, range]) if range.bound() == Some(value.undeclared()) => {
            return Some((types.iter().map(|ty| ty.undeclared()).collect(), Bool));
        }
        (_, [one @ Range(_), other]) if one == other => match function {
            Contains | ContainedBy | Overlaps | Before | After | EndsNoLater | StartsNoSooner | Adjacent => Bool,
            RangeUnion | RangeIntersection | RangeDifference | RangeMerge => *one,
            _ => return None,
        },
        _ => return None,
    };
    Some((types.to_vec(), ty))
}

/// One of them. None, if it is another function.
pub fn apply(function: &Function, args: &[Value], types: &[Type], ty: Type) -> Option<Result<Value>> {
    use Function::*;
    use Value::{Bool, Text};
    let bound = types.iter().find_map(|ty| ty.bound());
    if bound.is_some() {
        resolve(function, types)?;
    }
    Some(Ok(match (function, args, bound) {
        (_, [lower, upper, flags @ ..], None) => return ty.bound().map(|of| made([lower, upper], flags, of)),
        (Contains, [Text(range), value], Some(of)) | (ContainedBy, [value, Text(range)], Some(of))
            if types[0] != types[1] =>
        {
            let before = cut(value, false, of);
            Bool(Span::of(range).is_some_and(|span| span.lower <= Cut(&before) && Cut(&before) < span.upper))
        }
        (_, [Text(one), Text(other)], Some(_)) => return of_two(function, one, other).transpose(),
        (_, [Text(range)], Some(of)) => match (function, Span::of(range).map(|span| span.ends(of))) {
            (IsEmpty, ends) => Bool(ends.is_none()),
            (RangeLower | RangeUpper, None) => Value::Null,
            (_, None) => Bool(false),
            (RangeLower, Some([end, _])) | (RangeUpper, Some([_, end])) => end.value,
            (LowerIncluded, Some([end, _])) | (UpperIncluded, Some([_, end])) => Bool(end.is_included),
            (LowerAbsent, Some([end, _])) | (UpperAbsent, Some([_, end])) => Bool(end.value.is_null()),
            _ => return None,
        },
        _ => return None,
    }))
}

/// What `daterange` and its kin give.
fn made([lower, upper]: [&Value; 2], flags: &[Value], ty: Type) -> Result<Value> {
    let flags = match flags {
        [] => "[)",
        [Value::Text(flags)] if ["[]", "[)", "(]", "()"].contains(&&**flags) => &**flags,
        [Value::Null] => return Err(Error::new(DATA_EXCEPTION, "range constructor flags argument must not be null")),
        _ => {
            let hint = r#"Valid values are "[]", "[)", "(]", and "()"."#;
            return Err(Error::new(Code::SYNTAX, "invalid range bound flags").with_hint(hint));
        }
    };
    let end = |value: &Value, bracket: char| End { value: value.clone(), is_included: flags.contains(bracket) };
    new([end(lower, '['), end(upper, ']')], ty)
}

/// Of two equal bounds that are spelled otherwise, each operation keeps the one that PostgreSQL does.
fn of_two(function: &Function, one: &str, other: &str) -> Result<Option<Value>> {
    use Function::*;
    use Value::Bool;
    let whole = |code: &str| Value::Text(code.into());
    let apart = |what: &str| Err(Error::new(DATA_EXCEPTION, format!("result of range {what} would not be contiguous")));
    let Some((a, b)) = Span::of(one).zip(Span::of(other)) else {
        return Ok(Some(match function {
            Contains => Bool(other == EMPTY),
            ContainedBy => Bool(one == EMPTY),
            RangeUnion | RangeMerge => whole(if one == EMPTY { other } else { one }),
            RangeIntersection => whole(EMPTY),
            RangeDifference => whole(one),
            _ => Bool(false),
        }));
    };
    Ok(Some(match function {
        Contains => Bool(a.lower <= b.lower && b.upper <= a.upper),
        ContainedBy => Bool(b.lower <= a.lower && a.upper <= b.upper),
        Overlaps => Bool(a.lower < b.upper && b.lower < a.upper),
        Before => Bool(a.upper <= b.lower),
        After => Bool(b.upper <= a.lower),
        EndsNoLater => Bool(a.upper <= b.upper),
        StartsNoSooner => Bool(b.lower <= a.lower),
        Adjacent => Bool(a.upper == b.lower || b.upper == a.lower),
        RangeUnion if a.upper < b.lower || b.upper < a.lower => return apart("union"),
        RangeUnion | RangeMerge => between(
            if a.lower < b.lower { a.lower } else { b.lower },
            if a.upper > b.upper { a.upper } else { b.upper },
        ),
        RangeIntersection => between(
            if a.lower < b.lower { b.lower } else { a.lower },
            if a.upper > b.upper { b.upper } else { a.upper },
        ),
        RangeDifference if a.lower < b.lower && b.upper < a.upper => return apart("difference"),
        RangeDifference if a.upper <= b.lower || b.upper <= a.lower => whole(one),
        RangeDifference if a.lower < b.lower => between(a.lower, b.lower),
        RangeDifference => between(b.upper, a.upper),
        _ => return Ok(None),
    }))
}
