//! The narrowest type that holds all the texts of a column, with nothing lost.
//!
//! A fraction gets no scale. pandas writes 9.90 as `9.9`, and a scale of 1 would round the 9.99 of the next file.

use exact::{DateOrder, Type, Value};
use itertools::Itertools;

use crate::files::folder_value;

/// Any integer with so many fits a `bigint`.
const BIGINT_DIGITS: usize = 18;

/// What all the values of a column have been so far.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Shape {
    Unseen,
    Of(Type),
}

impl Shape {
    pub fn with(self, value: impl FnOnce() -> Value) -> Shape {
        if self == Shape::Of(Type::Text) {
            return self;
        }
        let Value::Text(text) = value() else { return self };
        match (self, Shape::of(&text)) {
            (Shape::Unseen, next) => next,
            (Shape::Of(ty), Shape::Of(next)) => Shape::Of(ty.common(next).unwrap_or(Type::Text)),
            _ => Shape::Of(Type::Text),
        }
    }

    /// That of the values of one column's folders, as they are written. Those that spell a fraction in two ways, as `app=1.1`
    /// and `app=1.10` do, are texts.
    pub fn of_folders(texts: &[&str]) -> Shape {
        let value = |text: &str, ty| folder_value("", text, ty, DateOrder::Undeclared).unwrap_or(Value::Null);
        let texts = texts.iter().filter(|text| **text != "NULL").unique();
        let shape = texts.clone().fold(Shape::Unseen, |shape, text| shape.with(|| value(text, Type::Text)));
        let numbers = texts.map(|text| value(text, Type::Numeric)).filter(|number| !number.is_null());
        let has_twins = || numbers.sorted_by(Value::compare).tuple_windows().any(|(a, b)| a.compare(&b).is_eq());
        if shape == Shape::Of(Type::Numeric) && has_twins() { Shape::Of(Type::Text) } else { shape }
    }

    pub fn of(text: &str) -> Shape {
        let is_digits = |part: &str| part.bytes().all(|byte| byte.is_ascii_digit());
        let unsigned = text.strip_prefix('-').unwrap_or(text);
        let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
        if is_digits(whole) && is_digits(fraction) && whole.len() + fraction.len() > 0 {
            // A postcode or a telephone number would lose its zeros.
            let is_code = whole.len() > 1 && whole.starts_with('0');
            let is_integer = whole == unsigned && whole.len() <= BIGINT_DIGITS;
            let number = if is_integer { Type::Int8 } else { Type::Numeric };
            return Shape::Of(if is_code { Type::Text } else { number });
        }
        let has_date = text.len() >= 10 && text.as_bytes()[4] == b'-' && text.as_bytes()[7] == b'-';
        let ty = match text.get(10..).filter(|_| has_date) {
            Some("") => Type::Date,
            Some(time) if time.bytes().skip(1).all(|byte| b"0123456789:.".contains(&byte)) => Type::Timestamp,
            // `10:00-11:00` is more often a slot than a time with its offset.
            Some(time)
                if time
                    .split_once('-')
                    .is_some_and(|(from, to)| from.strip_prefix(' ').is_some_and(|from| is_slot(from, to))) =>
            {
                Type::Text
            }
            Some(time) if has_a_label(time) => Type::Text,
            Some(_) => Type::Timestamptz,
            None if ["t", "f"].contains(&text)
                || ["true", "false"].iter().any(|word| word.eq_ignore_ascii_case(text)) =>
            {
                Type::Bool
            }
            // `12E3` is more often a code than a number.
            None if text.contains(['e', 'E']) && text.contains(['.', '+', '-']) => Type::Numeric,
            None => Type::Text,
        };
        Shape::Of(if Value::parse(text, ty).is_ok() { ty } else { Type::Text })
    }

    pub fn ty(self) -> Type {
        match self {
            Shape::Unseen => Type::Text,
            Shape::Of(ty) => ty,
        }
    }
}

/// Whether it has a word that could at most be a zone's abbreviation. `East` is more often a region than Easter Island's time.
fn has_a_label(time: &str) -> bool {
    let is_of_a_time = |word: &str| {
        ["", "t", "z", "utc", "gmt", "am", "pm", "bc", "ad"].iter().any(|it| it.eq_ignore_ascii_case(word))
    };
    !time.contains('/') && !time.split(|it: char| !it.is_ascii_alphabetic()).all(is_of_a_time)
}

/// Whether the two are written alike, as the ends of a span of time are.
fn is_slot(from: &str, to: &str) -> bool {
    from.matches(':').count() == to.matches(':').count()
}
