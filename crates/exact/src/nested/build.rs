//! The functions that make JSON from SQL's values.

use itertools::Itertools;

use super::code::{self, Item};
use super::{array, bad_argument, check_size, jsonb, written};
use crate::zone::offset_text;
use crate::{Code, Dates, Error, Function, Result, Type, Value, moment};

pub(super) fn apply(function: &Function, args: &[Value], types: &[Type], dates: Dates) -> Result<Option<Value>> {
    use Function::*;
    let typed = || args.iter().zip(types.iter().copied());
    let pairs = || {
        if !args.len().is_multiple_of(2) {
            return Err(bad_argument("argument list must have even number of elements")
                .with_hint(format!("The arguments of {}() must be keys and values by turns.", function.name())));
        }
        let pair = |((key, of_key), value)| Ok((key_of(key, of_key, dates)?, value));
        typed().tuples().map(pair).collect::<Result<Vec<_>>>()
    };
    let json = |(value, ty): (&Value, Type)| json_of(value, ty, dates);
    let coded = |(value, ty): (&Value, Type)| code_of(value, ty, dates);
    Ok(Some(match (function, args) {
        (ToJson, [value]) => written::value(&json((value, types[0]))?)?,
        (ToJsonb, [value]) => jsonb::document(&coded((value, types[0]))?)?,
        (JsonBuildArray, _) => enclosed('[', typed().map(json), ", ", ']')?,
        (JsonBuildObject | RowToJson, _) => {
            let (colon, comma) = if *function == RowToJson { (":", ",") } else { (" : ", ", ") };
            let pair = |(key, value): (String, _)| Ok([&json_string(&key), colon, &json(value)?].concat());
            enclosed('{', pairs()?.into_iter().map(pair), comma, '}')?
        }
        (JsonbBuildArray, _) => {
            let (codes, mut out) = (typed().map(coded).collect::<Result<Vec<_>>>()?, String::new());
            code::push_list(&codes.iter().map(|code| Item(code)).collect_vec(), &mut out);
            jsonb::document(&out)?
        }
        (JsonbBuildObject, _) => {
            object(pairs()?.into_iter().map(|(key, value)| Ok((code::string(&key), coded(value)?))))?
        }
        (JsonObject | JsonbObject, _) => {
            let pairs = text_pairs(args)?.into_iter();
            match function {
                JsonObject => {
                    let pair = |(key, value): (String, Value)| {
                        Ok(format!("{} : {}", json_string(&key), json((&value, Type::Text))?))
                    };
                    enclosed('{', pairs.map(pair), ", ", '}')?
                }
                _ => object(pairs.map(|(key, value)| Ok((code::string(&key), coded((&value, Type::Text))?))))?,
            }
        }
        _ => return Ok(None),
    }))
}

fn enclosed(open: char, parts: impl Iterator<Item = Result<String>>, comma: &str, close: char) -> Result<Value> {
    written::value(&format!("{open}{}{close}", joined(parts, comma)?))
}

fn joined(parts: impl Iterator<Item = Result<String>>, comma: &str) -> Result<String> {
    let mut text = String::new();
    for (place, part) in parts.enumerate() {
        text.extend([if place > 0 { comma } else { "" }, &part?]);
        check_size(text.len())?;
    }
    Ok(text)
}

fn object(pairs: impl Iterator<Item = Result<(String, String)>>) -> Result<Value> {
    let (pairs, mut out) = (pairs.collect::<Result<Vec<_>>>()?, String::new());
    code::push_object(pairs.iter().map(|(key, value)| (Item(key), Item(value))).collect(), &mut out);
    jsonb::document(&out)
}

/// From an array of keys and one of values, or from one that has both by turns.
fn text_pairs(arrays: &[Value]) -> Result<Vec<(String, Value)>> {
    let arrays = arrays.iter().map(|array| array.members(Type::Text)).collect_vec();
    let uneven = |message| Error::new(Code::new(b"2202E"), message);
    let pairs: Vec<(&Value, &Value)> = match &arrays[..] {
        [keys, values] if keys.len() == values.len() => keys.iter().zip(values).collect(),
        [both] if both.len().is_multiple_of(2) => both.iter().tuples().collect(),
        [_] => return Err(uneven("array must have even number of elements")),
        _ => return Err(uneven("mismatched array dimensions")),
    };
    let no_key = || Error::new(Code::new(b"22004"), "null value not allowed for object key");
    pairs.into_iter().map(|(key, value)| Ok((key.to_text(Type::Text).ok_or_else(no_key)?, value.clone()))).collect()
}

fn key_of(key: &Value, ty: Type, dates: Dates) -> Result<String> {
    if key.is_null() {
        return Err(bad_argument("key must not be null"));
    } else if ty.is_nested() {
        return Err(bad_argument("key value must be scalar, not array, composite, or json"));
    }
    let json = json_of(key, ty, dates)?;
    Ok(if json.starts_with('"') { written::string(&json)?.into_owned() } else { json })
}

/// The text of what `to_json` gives.
pub fn json_of(value: &Value, ty: Type, dates: Dates) -> Result<String> {
    Ok(match (value, ty.member()) {
        (Value::Null, _) => "null".into(),
        (Value::Text(code), Some(member)) => {
            format!("[{}]", joined(array::members(code, member).map(|value| json_of(&value, member, dates)), ",")?)
        }
        (Value::Bool(truth), _) => truth.to_string(),
        (&Value::Timestamp(micros), _) if ty != Type::Time => {
            let (mut offset, mut zone, mut text) = (0, String::new(), Vec::new());
            if ty == Type::Timestamptz {
                offset = if dates.zone.is_utc() { 0 } else { dates.zone.offset_at(micros)? };
                zone = offset_text(offset);
                zone += if zone.contains(':') { "" } else { ":00" };
            }
            moment::write_timestamp(micros + offset, b'T', &zone, &mut text);
            json_string(&String::from_utf8_lossy(&text))
        }
        _ => {
            let text = dates.text_of(value, ty)?.unwrap_or_default();
            let is_bare = ty.is_nested() || ty.is_number() || value.to_float().is_some_and(f64::is_finite);
            if is_bare { text } else { json_string(&text) }
        }
    })
}

/// The code of what `to_jsonb` gives.
fn code_of(value: &Value, ty: Type, dates: Dates) -> Result<String> {
    match value {
        Value::Text(code) if ty == Type::Jsonb => Ok(code.to_string()),
        Value::Text(text) if ty == Type::Text => Ok(code::string(text)),
        _ => match jsonb::parse(&json_of(value, ty, dates)?)? {
            Value::Text(code) => Ok(code.to_string()),
            _ => unreachable!("a jsonb is held as a text"),
        },
    }
}

pub fn json_string(text: &str) -> String {
    let mut quoted = String::with_capacity(text.len() + 2);
    push_json_string(text, &mut quoted);
    quoted
}

pub fn push_json_string(text: &str, out: &mut String) {
    if text.bytes().any(|byte| matches!(byte, 0..b' ' | b'"' | b'\\')) {
        return out.push_str(&serde_json::to_string(text).expect("any text can be written"));
    }
    out.extend(["\"", text, "\""]);
}
