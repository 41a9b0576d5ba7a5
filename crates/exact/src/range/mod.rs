//! Ranges of integers, numerics, dates and timestamps.
//!
//! One is held as a text in the [code](crate::nested::code) of arrays, whose bytes sort as PostgreSQL sorts the ranges:
//!
//! | Range | Bytes |
//! |---|---|
//! | the empty one | `!` |
//! | any other | its lower bound, and then its upper |
//! | a lower bound that is absent, and an upper | `#`, `~` |
//! | any other bound | its value, and `F` if it lies just before that or `T` if just after |
//!
//! So a bound is a *cut* between values: `[3` and `3)` are the same cut, and all operations only compare cuts.

mod functions;
mod text;

use std::cmp::Ordering;

pub(crate) use self::functions::{apply, resolve};
pub(crate) use self::text::{parse, read_binary, text, write_binary};
use crate::nested::array;
use crate::nested::code::{self, ABSENT, Item, Items};
use crate::{Code, Error, Function, Result, Type, Value, scalar};

const EMPTY: &str = "!";
/// PostgreSQL's code for a range that cannot be.
const DATA_EXCEPTION: Code = Code::new(b"22000");

/// The bytes of a bound.
#[derive(Clone, Copy)]
struct Cut<'a>(&'a str);

impl<'a> Cut<'a> {
    const FIRST: Cut<'static> = Cut(code::NULL.0);
    const LAST: Cut<'static> = Cut(ABSENT.0);

    /// The one that a code begins with.
    fn first_in(code: &'a str) -> Cut<'a> {
        let value = Items(code).enter().0;
        Cut(&code[..value.len() + usize::from(!Cut(value).is_absent())])
    }

    fn is_absent(self) -> bool {
        [Cut::FIRST.0, Cut::LAST.0].contains(&self.0)
    }

    fn is_after_its_value(self) -> bool {
        self.0.ends_with('T')
    }

    /// NULL, if it is absent.
    fn value(self, ty: Type) -> Value {
        if self.is_absent() { Value::Null } else { array::member(Item(&self.0[..self.0.len() - 1]), ty) }
    }
}

impl PartialEq for Cut<'_> {
    fn eq(&self, other: &Cut) -> bool {
        code::compare(self.0, other.0).is_eq()
    }
}

impl PartialOrd for Cut<'_> {
    fn partial_cmp(&self, other: &Cut) -> Option<Ordering> {
        Some(code::compare(self.0, other.0))
    }
}

/// The bytes of the cut beside a value.
fn cut(value: &Value, is_after: bool, ty: Type) -> String {
    let mut code = array::single(value, ty);
    code::push_bool(is_after, &mut code);
    code
}

/// A range that is not empty.
#[derive(Clone, Copy)]
struct Span<'a> {
    lower: Cut<'a>,
    upper: Cut<'a>,
}

impl<'a> Span<'a> {
    fn of(code: &'a str) -> Option<Span<'a>> {
        let lower = (code != EMPTY).then(|| Cut::first_in(code))?;
        Some(Span { lower, upper: Cut(&code[lower.0.len()..]) })
    }

    /// The lower bound and the upper.
    fn ends(self, ty: Type) -> [End; 2] {
        [(self.lower, false), (self.upper, true)].map(|(cut, is_upper)| End {
            value: cut.value(ty),
            is_included: !cut.is_absent() && cut.is_after_its_value() == is_upper,
        })
    }
}

/// All that lies between two cuts.
fn between(lower: Cut, upper: Cut) -> Value {
    Value::Text(if lower < upper { [lower.0, upper.0].concat().into() } else { EMPTY.into() })
}

/// A bound as SQL has it. NULL stands for none.
struct End {
    value: Value,
    is_included: bool,
}

/// The range with this lower bound and this upper, which are of type `ty`. One of integers or dates has both cuts before a value.
fn new(ends: [End; 2], ty: Type) -> Result<Value> {
    let [lower, upper] = [&ends[0].value, &ends[1].value];
    match lower.compare(upper) {
        _ if lower.is_null() || upper.is_null() => {}
        Ordering::Greater => {
            let message = "range lower bound must be less than or equal to range upper bound";
            return Err(Error::new(DATA_EXCEPTION, message));
        }
        Ordering::Equal if !ends.iter().all(|end| end.is_included) => return Ok(Value::Text(EMPTY.into())),
        _ => {}
    }
    let code = |end: &End, is_upper: bool| match end.is_included == is_upper {
        _ if end.value.is_null() => Ok(if is_upper { Cut::LAST } else { Cut::FIRST }.0.to_owned()),
        true if ty.is_integer() || ty == Type::Date => {
            scalar::apply(&Function::Add, &[end.value.clone(), Value::Int(1)], &[ty, Type::Int4], ty)
                .map(|next| cut(&next, false, ty))
        }
        is_after => Ok(cut(&end.value, is_after, ty)),
    };
    Ok(between(Cut(&code(&ends[0], false)?), Cut(&code(&ends[1], true)?)))
}
