//! The narrowest type that holds all the texts of a column, with nothing lost.
//!
//! A fraction gets no scale. pandas writes 9.90 as `9.9`, and a scale of 1 would round the 9.99 of the next file.

use exact::{Type, Value};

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

    fn of(text: &str) -> Shape {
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
