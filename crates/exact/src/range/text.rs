//! The text and binary forms of ranges. Each function is given the type of the bounds.

use std::iter::Peekable;
use std::str::Chars;

use super::{EMPTY, End, Span, new};
use crate::value::trim;
use crate::{Code, Dates, Error, Result, Type, Value};

/// The flags with which the binary form begins. The pairs are for the lower bound and the upper.
const IS_EMPTY: u8 = 1;
const IS_INCLUDED: [u8; 2] = [2, 4];
const IS_ABSENT: [u8; 2] = [8, 16];

/// PostgreSQL's input function.
pub fn parse(text: &str, ty: Type, dates: Dates) -> Result<Value> {
    if trim(text).eq_ignore_ascii_case("empty") {
        return Ok(Value::Text(EMPTY.into()));
    }
    let malformed = || Error::new(Code::BAD_TEXT, format!("malformed range literal: \"{text}\""));
    let mut chars = trim(text).chars().peekable();
    let (open, lower, comma) = (chars.next(), bound(&mut chars).ok_or_else(malformed)?, chars.next());
    let (upper, close) = (bound(&mut chars).ok_or_else(malformed)?, chars.next());
    if !matches!([open, comma, close, chars.next()], [Some('[' | '('), Some(','), Some(']' | ')'), None]) {
        return Err(malformed());
    }
    let end = |text: Option<String>, is_included: bool| {
        text.map_or(Ok(Value::Null), |text| dates.read(&text, ty)).map(|value| End { value, is_included })
    };
    new([end(lower, open == Some('['))?, end(upper, close == Some(']'))?], ty)
}

/// The text of a bound, if there is one. Absent if nothing ends it.
fn bound(chars: &mut Peekable<Chars>) -> Option<Option<String>> {
    let (mut text, mut is_quoted) = (None::<String>, false);
    while is_quoted || !matches!(chars.peek()?, ',' | ')' | ']') {
        let text = text.get_or_insert_default();
        match chars.next()? {
            '\\' => text.push(chars.next()?),
            '"' if is_quoted && chars.next_if_eq(&'"').is_some() => text.push('"'),
            '"' => is_quoted = !is_quoted,
            other => text.push(other),
        }
    }
    Some(text)
}

/// PostgreSQL's output function. Of all that it would quote, the bounds of these types can have only a space.
pub fn text(code: &str, ty: Type, dates: Dates) -> Result<String> {
    let Some([lower, upper]) = Span::of(code).map(|span| span.ends(ty)) else { return Ok("empty".into()) };
    let quoted = |text: String| if text.contains(' ') { format!("\"{text}\"") } else { text };
    let shown = |end: &End| dates.text_of(&end.value, ty).map(|text| text.map(quoted).unwrap_or_default());
    let (open, close) = (if lower.is_included { '[' } else { '(' }, if upper.is_included { ']' } else { ')' });
    Ok(format!("{open}{},{}{close}", shown(&lower)?, shown(&upper)?))
}

/// The flags, and then each bound that it has, after its length.
pub fn read_binary(bytes: &[u8], ty: Type) -> Result<Value> {
    let malformed = || Error::new(Code::new(b"22P03"), "incorrect binary data format in a range");
    let (flags, mut rest) = bytes.split_first().ok_or_else(malformed)?;
    let mut end = |side: usize| {
        let mut value = Value::Null;
        if flags & (IS_EMPTY | IS_ABSENT[side]) == 0 {
            let length = rest.split_off(..4).ok_or_else(malformed)?;
            let length = u32::from_be_bytes(length.try_into().expect("it has four bytes"));
            value = Value::from_binary(rest.split_off(..length as usize).ok_or_else(malformed)?, ty)?;
        }
        Result::<_>::Ok(End { value, is_included: flags & IS_INCLUDED[side] != 0 })
    };
    let ends = [end(0)?, end(1)?];
    match flags & IS_EMPTY {
        _ if !rest.is_empty() => Err(malformed()),
        0 => new(ends, ty),
        _ => Ok(Value::Text(EMPTY.into())),
    }
}

pub fn write_binary(code: &str, ty: Type, out: &mut Vec<u8>) {
    let Some(ends) = Span::of(code).map(|span| span.ends(ty)) else { return out.push(IS_EMPTY) };
    let flag = |(side, end): (usize, &End)| match end.value.is_null() {
        true => IS_ABSENT[side],
        false => u8::from(end.is_included) * IS_INCLUDED[side],
    };
    out.push(ends.iter().enumerate().map(flag).sum());
    for End { value, .. } in ends {
        let mut bytes = vec![];
        if value.write_binary(ty, &mut bytes) {
            out.extend((bytes.len() as u32).to_be_bytes().into_iter().chain(bytes));
        }
    }
}
