//! Arrays: their members' codes, and their text and binary forms. Each has one dimension, and counts from 1.

use std::borrow::Cow;

use itertools::Itertools;

use super::check_size;
use super::code::{self, ABSENT, Item, Items};
use crate::{Code, Dates, Error, Interval, Result, Type, Value};

pub fn several_dimensions() -> Error {
    Error::unsupported("an array of several dimensions").with_hint("A jsonb can hold lists of lists.")
}

fn other_bounds() -> Error {
    Error::unsupported("an array that does not count from 1")
}

impl Value {
    /// The array of these members, which have this type.
    pub fn array(members: impl IntoIterator<Item = Value>, ty: Type) -> Result<Value> {
        let mut code = String::new();
        for member in members {
            push_member(&member, ty, &mut code);
            check_size(code.len())?;
        }
        code::finish(&code)
    }

    /// The members of an array of this type's values. NULL has none.
    pub fn members(&self, ty: Type) -> Vec<Value> {
        if let Value::Text(code) = self { members(code, ty).collect() } else { Vec::new() }
    }
}

pub fn members(code: &str, ty: Type) -> impl Iterator<Item = Value> {
    Items(code).map(move |item| member(item, ty))
}

/// Those of a `text[]`.
pub fn texts(code: &str) -> impl Iterator<Item = Option<Cow<'_, str>>> {
    Items(code).map(|item| (item != ABSENT).then(|| item.string()))
}

/// The array that has just this member.
pub fn single(value: &Value, ty: Type) -> String {
    let mut code = String::new();
    push_member(value, ty, &mut code);
    code
}

fn push_member(value: &Value, ty: Type, out: &mut String) {
    governor::checkpoint();
    let mut whole = |number: i128| code::push_number(itoa::Buffer::new().format(number), out);
    match value {
        Value::Int(number) | Value::Timestamp(number) => whole((*number).into()),
        Value::Date(days) => whole((*days).into()),
        Value::Interval(interval) => {
            whole(interval.span());
            if *interval != interval.canonical() {
                code::push_hidden(&format!(" {} {}", interval.months, interval.days), out);
            }
        }
        Value::Float(bits) => {
            // The bits of the magnitude sort as it does, and those of NaN come last.
            let number = f64::from_bits(*bits);
            let magnitude = i128::from(if number.is_nan() { f64::NAN } else { number }.abs().to_bits());
            whole(if number < 0.0 { -magnitude } else { magnitude });
            if *bits == (-0.0_f64).to_bits() {
                code::push_hidden("-", out);
            }
        }
        Value::Null => out.push_str(ABSENT.0),
        Value::Bool(truth) => code::push_bool(*truth, out),
        Value::Numeric(number) => code::push_number(&number.to_string(), out),
        Value::Text(code) if ty == Type::Jsonb => out.push_str(code),
        Value::Text(text) => code::push_string(text, out),
    }
}

pub fn member(item: Item, ty: Type) -> Value {
    governor::checkpoint();
    let whole = || item.number().small().expect("it was an integer").digits;
    match ty {
        _ if item == ABSENT => Value::Null,
        Type::Bool => Value::Bool(item.is_true()),
        Type::Jsonb => Value::Text(item.0.into()),
        _ if ty.is_held_as_text() => Value::Text(item.string().into()),
        _ if ty.is_numeric() => item.number().value(),
        _ if ty.is_float() => {
            let magnitude = f64::from_bits(whole().unsigned_abs() as u64);
            Value::float(if whole() < 0 || code::hides(item.0) { -magnitude } else { magnitude })
        }
        Type::Interval => {
            let hidden = String::from_iter(item.hidden().map(char::from));
            Value::Interval(match hidden.split(' ').flat_map(str::parse).collect_tuple() {
                Some((months, days)) => {
                    let span = Interval { months, days, micros: 0 }.span();
                    Interval { months, days, micros: (whole() - span) as i64 }
                }
                None => Interval::of_span(whole()),
            })
        }
        _ => Value::from_digits(whole(), ty),
    }
}

/// PostgreSQL's input function for an array of this type's values.
pub fn parse(text: &str, ty: Type, dates: Dates) -> Result<Value> {
    let read = |text: Option<String>| text.map_or(Ok(Value::Null), |text| dates.read(&text, ty));
    array_members(text)?.into_iter().map(read).process_results(|members| Value::array(members, ty))?
}

/// PostgreSQL's output function for it.
pub fn text(code: &str, ty: Type, dates: Dates) -> Result<String> {
    let shown = members(code, ty).map(|member| dates.text_of(&member, ty).map(array_member));
    shown.process_results(|mut shown| format!("{{{}}}", shown.join(",")))
}

fn is_space(c: char) -> bool {
    c.is_ascii() && c.is_whitespace()
}

/// A value's text as it stands in that of an array.
fn array_member(text: Option<String>) -> String {
    let Some(text) = text else { return "NULL".to_owned() };
    let is_special = |c: char| is_space(c) || "{},\"\\".contains(c);
    match text.is_empty() || text.eq_ignore_ascii_case("null") || text.contains(is_special) {
        true => format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\"")),
        false => text,
    }
}

/// The texts of the members of an array in PostgreSQL's text form.
pub fn array_members(text: &str) -> Result<Vec<Option<String>>> {
    let malformed = || Error::new(Code::BAD_TEXT, format!("malformed array literal: \"{text}\""));
    let (mut braced, mut length) = (text.trim_matches(is_space), None);
    if let Some((bounds, rest)) = braced.strip_prefix('[').and_then(|rest| rest.split_once("]=")) {
        let (first, last) = bounds.split_once(':').unwrap_or(("1", bounds));
        match (first.parse::<i32>(), last.parse::<usize>()) {
            _ if bounds.contains('[') => return Err(several_dimensions()),
            (Ok(1), Ok(last)) => (braced, length) = (rest.trim_start_matches(is_space), Some(last)),
            (Ok(_), _) if last.parse::<i32>().is_ok() => return Err(other_bounds()),
            _ => return Err(malformed()),
        }
    }
    let inside = braced.strip_prefix('{').and_then(|rest| rest.strip_suffix('}')).ok_or_else(malformed)?;
    match inside.trim_matches(is_space) {
        inner if inner.starts_with('{') && inner.ends_with('}') => Err(several_dimensions()),
        _ => split(inside.trim_start_matches(is_space))
            .filter(|members| length.is_none_or(|length| length == members.len()))
            .ok_or_else(malformed),
    }
}

fn split(inside: &str) -> Option<Vec<Option<String>>> {
    let mut members = Vec::new();
    let mut chars = inside.chars().peekable();
    while chars.peek().is_some() {
        governor::checkpoint();
        while chars.next_if(|c| is_space(*c)).is_some() {}
        let quoted = chars.next_if_eq(&'"').is_some();
        // What a backslash protects is neither white space nor a part of NULL.
        let (mut member, mut protected_bytes) = (String::new(), 0);
        while let Some(c) = chars.next_if(|c| if quoted { *c != '"' } else { !matches!(c, ',' | '"' | '{' | '}') }) {
            member.push(if c == '\\' { chars.next()? } else { c });
            protected_bytes = if c == '\\' { member.len() } else { protected_bytes };
        }
        if quoted {
            chars.next()?;
            while chars.next_if(|c| is_space(*c)).is_some() {}
            members.push(Some(member));
        } else {
            member.truncate(member.trim_end_matches(is_space).len().max(protected_bytes));
            let member = Some(member).filter(|member| !member.is_empty())?;
            members.push((protected_bytes > 0 || !member.eq_ignore_ascii_case("null")).then_some(member));
        }
        if chars.next().is_some_and(|c| c != ',' || chars.peek().is_none()) {
            return None;
        }
    }
    Some(members)
}

/// The binary form is a count of dimensions, a flag for NULLs and the members' type; a length and a first index; then each member after its length.
pub fn read_binary(mut bytes: &[u8], ty: Type) -> Result<Value> {
    let malformed = || Error::new(Code::new(b"22P03"), "incorrect binary data format in an array");
    let integer = |bytes: &mut &[u8]| {
        let word = bytes.split_off(..4).ok_or_else(malformed)?;
        Ok::<_, Error>(i32::from_be_bytes(word.try_into().expect("it has four bytes")))
    };
    let [dimensions, _has_nulls, oid] = [integer(&mut bytes)?, integer(&mut bytes)?, integer(&mut bytes)?];
    // An object id is sent as an integer is.
    let given = if oid == 26 { Some(Type::Int4) } else { Type::with_oid(oid as u32) };
    let [count, first] = match dimensions {
        _ if given != Some(ty.undeclared()) => return Err(malformed()),
        0 => [0, 1],
        1 => [integer(&mut bytes)?, integer(&mut bytes)?],
        2.. => return Err(several_dimensions()),
        _ => return Err(malformed()),
    };
    if first != 1 && count != 0 {
        return Err(other_bounds());
    }
    let members = (0..count).map(|_| match usize::try_from(integer(&mut bytes)?) {
        Ok(length) => Value::from_binary(bytes.split_off(..length).ok_or_else(malformed)?, ty),
        Err(_) => Ok(Value::Null),
    });
    let array = members.process_results(|members| Value::array(members, ty))??;
    if bytes.is_empty() && count >= 0 { Ok(array) } else { Err(malformed()) }
}

impl Value {
    /// Appends the binary form of an array of this type's values, which the client knows by this object id.
    pub fn write_array(&self, ty: Type, oid: u32, out: &mut Vec<u8>) {
        let members = self.members(ty);
        let head =
            [u32::from(!members.is_empty()), members.contains(&Value::Null).into(), oid, members.len() as u32, 1];
        out.extend(head[..if members.is_empty() { 3 } else { 5 }].iter().flat_map(|field| field.to_be_bytes()));
        for member in members {
            out.extend((-1_i32).to_be_bytes());
            let start = out.len();
            if member.write_binary(ty, out) {
                let length = (out.len() - start) as i32;
                out[start - 4..start].copy_from_slice(&length.to_be_bytes());
            }
        }
    }
}
