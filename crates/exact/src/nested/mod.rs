//! Values that have parts: `jsonb`, `json` and arrays.
//!
//! All three are held as texts, so keys, segments, exchanges and spill files carry them as they carry any other. A `json` is the
//! text that was written. A `jsonb` or an array is a **code** ([`code`]), whose bytes sort as PostgreSQL sorts the values:
//!
//! ```text
//! {"n": 1.50, "tags": ["a"]}      {2  $n␁  1115.␀1  $tags␁  [1  $a␁
//! {7,NULL}                        117.  ~
//! ```
//!
//! What tells equal values apart, such as the last zero of 1.50, is *hidden*: each byte of it follows a NUL, which no other text has.
//! To compare is to pass over those pairs, and the canonical value is the one without them. So these types have
//! [synonyms](crate::Type::has_synonyms) just as numerics do. A part of a code is a code, and is found without reading any number or
//! string on the way.
//!
//! | Module | Job |
//! |---|---|
//! | `code` | the bytes |
//! | `written`, `jsonb` | JSON's text, and from that to a code and back |
//! | `document`, `build`, `edit` | the functions that read, make and change JSON |
//! | `array`, `array_functions` | arrays' text and binary forms, and their functions |
//! | `signature` | the types of all those calls |

pub(crate) mod array;
mod array_functions;
mod build;
pub(crate) mod code;
pub(crate) mod document;
mod edit;
pub(crate) mod jsonb;
pub(crate) mod signature;
pub(crate) mod written;

pub(crate) use self::build::{json_of, json_string};
use self::code::{Item, Kind};
use crate::scalar::text::MAX_TEXT_BYTES;
use crate::value::no_cast;
use crate::{Code, Dates, Error, Function, Result, Type, Value};

/// How far arrays and objects may lie inside one another.
const MAX_DEPTH: usize = 1000;

fn too_deep() -> Error {
    Error::new(Code::new(b"54001"), format!("a JSON value is nested more than {MAX_DEPTH} deep"))
}

fn check_size(bytes: usize) -> Result<()> {
    if bytes <= MAX_TEXT_BYTES {
        return Ok(());
    }
    Err(Error::new(Code::new(b"54000"), format!("a JSON value or an array is longer than {MAX_TEXT_BYTES} bytes")))
}

fn bad_argument(message: impl Into<String>) -> Error {
    Error::new(Code::BAD_ARGUMENT, message)
}

/// PostgreSQL's input function for one of these types.
pub(crate) fn parse(text: &str, ty: Type, dates: Dates) -> Result<Value> {
    match ty.member() {
        Some(member) => array::parse(text, member, dates),
        None if ty == Type::Jsonb => jsonb::parse(text),
        None => written::value(text),
    }
}

/// A cast to or from one of these types, of a value that is not NULL.
pub(crate) fn cast(value: &Value, from: Type, to: Type, dates: Dates) -> Result<Value> {
    let Value::Text(text) = value else { return Err(no_cast(from, to)) };
    match (from.member(), to.member()) {
        (Some(own), Some(other)) => {
            let members = array::members(text, own).map(|member| dates.convert(&member, own, other));
            itertools::process_results(members, |members| Value::array(members, other))?
        }
        (Some(member), _) => Ok(Value::Text(array::text(text, member, dates)?.into())),
        _ if from != Type::Jsonb => dates.read(text, to),
        _ if matches!(to, Type::Text | Type::Json) => Ok(Value::Text(jsonb::text(Item(text)).into())),
        _ => match Item(text).kind() {
            Kind::Number if to != Type::Bool => Item(text).number().value().cast(Type::Numeric, to),
            Kind::Bool if to == Type::Bool => Ok(Value::Bool(Item(text).is_true())),
            kind => {
                let kind = if kind == Kind::Number { "numeric" } else { kind.name() };
                Err(bad_argument(format!("cannot cast jsonb {kind} to type {}", to.name())))
            }
        },
    }
}

/// One of the functions of these types. None, if it is another.
pub(crate) fn apply(
    function: &Function,
    args: &[Value],
    types: &[Type],
    ty: Type,
    dates: Dates,
) -> Option<Result<Value>> {
    if !ty.is_nested() && !types.iter().any(|ty| ty.is_nested()) {
        return None;
    }
    let on_arrays = array_functions::apply(function, args, types, ty, dates).transpose();
    on_arrays
        .or_else(|| document::apply(function, args, types, dates).transpose())
        .or_else(|| build::apply(function, args, types, dates).transpose())
        .or_else(|| edit::apply(function, args, types).transpose())
}

/// Arrays, or JSON that is all lists or all objects, as one. Only a `json` shows the separator that each has before it.
pub(crate) fn joined(parts: impl Iterator<Item = (Value, Value)>, ty: Type) -> Result<Value> {
    let (mut texts, mut inside, mut bytes) = (Vec::new(), String::new(), 0);
    for (separator, part) in parts {
        let Value::Text(text) = part else { continue };
        // The whole does not keep each part's brackets or head.
        bytes += text.len() - if ty.member().is_none() { 2 } else { 0 };
        check_size(bytes)?;
        if ty == Type::Json {
            inside.extend(separator.to_text(Type::Text).filter(|_| !texts.is_empty()));
            inside.push_str(&text[1..text.len() - 1]);
        }
        texts.push(text);
    }
    match ty {
        _ if texts.is_empty() => Ok(Value::Null),
        Type::Jsonb => edit::concatenated(&Vec::from_iter(texts.iter().map(|code| Item(code)))),
        Type::Json => {
            written::value(&if texts[0].starts_with('[') { format!("[{inside}]") } else { format!("{{ {inside} }}") })
        }
        _ => code::finish(&texts.concat()),
    }
}
