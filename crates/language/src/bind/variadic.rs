//! `format`, `num_nulls` and `num_nonnulls`, as calls of other functions.

use exact::{Code, Error, Expr, Function, Result, Type, Value};
use sqlparser::ast;

use super::Binder;
use super::aggregate::no_such_function;
use crate::build::expr::{is_null, not};

pub(super) const NAMES: [&str; 3] = ["format", "num_nonnulls", "num_nulls"];

impl Binder<'_> {
    pub(super) fn variadic(&mut self, name: &str, arguments: &[&ast::Expr]) -> Result<Expr> {
        let values = arguments.iter().map(|argument| self.expr(argument)).collect::<Result<Vec<_>>>()?;
        match (name, values.split_first()) {
            (_, None) => Err(no_such_function(name, "")),
            ("format", Some((pattern, values))) => {
                let Some(Value::Text(pattern)) = pattern.literal().filter(|_| pattern.ty() == Type::Text) else {
                    return Err(Error::unsupported("format() with a pattern that is not a constant text"));
                };
                self.typing.dates.call(Function::Concat, pieces(pattern, values)?)
            }
            _ => values.into_iter().map(is_null).try_fold(Expr::integer(0), |count, lacks| {
                let counts = if name == "num_nulls" { lacks } else { not(lacks) };
                Expr::call(Function::Add, vec![count, counts.cast(Type::Int4)?])
            }),
        }
    }
}

/// The texts of a pattern, with the values between them.
fn pieces(mut pattern: &str, values: &[Expr]) -> Result<Vec<Expr>> {
    let (mut pieces, mut next, mut is_used) = (vec![], 0, vec![false; values.len()]);
    while let Some((text, rest)) = pattern.split_once('%') {
        pieces.push(Expr::quoted(text, Type::Text)?);
        if let Some(rest) = rest.strip_prefix('%') {
            pieces.push(Expr::quoted("%", Type::Text)?);
            pattern = rest;
            continue;
        }
        let is_number = |digits: &&str| digits.bytes().all(|digit| digit.is_ascii_digit());
        let number = |digits: &str| Some(digits).filter(is_number)?.parse::<usize>().ok()?.checked_sub(1);
        let numbered = rest.split_once('$').and_then(|(digits, rest)| Some((number(digits)?, rest)));
        let (place, rest) = numbered.unwrap_or((next, rest));
        pattern = rest.strip_prefix('s').ok_or_else(|| {
            Error::unsupported("this specifier of format()").with_hint("Use %s, %1$s and %%, and lpad for a width.")
        })?;
        let too_few = || Error::new(Code::BAD_ARGUMENT, "too few arguments for format()");
        pieces.push(values.get(place).ok_or_else(too_few)?.clone());
        (is_used[place], next) = (true, place + 1);
    }
    if values.iter().zip(is_used).any(|(value, is_used)| !is_used && value.can_fail()) {
        return Err(Error::unsupported("an argument of format() that may fail and is not used"));
    }
    pieces.push(Expr::quoted(pattern, Type::Text)?);
    Ok(pieces)
}
