//! The types and values of a statement's parameters, as the protocol has them.

use bytes::Buf;
use exact::{Code, Dates, Error, Result, Type, Value};
use language::Argument;
use pgwire::api::Type as Named;

use super::socket::not_utf8;
use crate::limits::{self, ARGUMENTS_BYTES_MAX};

/// The types that a parameter can have, each with its array's.
const TYPES: [(Type, Named); 14] = [
    (Type::Bool, Named::BOOL_ARRAY),
    (Type::Int2, Named::INT2_ARRAY),
    (Type::Int4, Named::INT4_ARRAY),
    (Type::Int8, Named::INT8_ARRAY),
    (Type::Numeric, Named::NUMERIC_ARRAY),
    (Type::Text, Named::TEXT_ARRAY),
    (Type::Date, Named::DATE_ARRAY),
    (Type::Timestamp, Named::TIMESTAMP_ARRAY),
    (Type::Timestamptz, Named::TIMESTAMPTZ_ARRAY),
    (Type::Interval, Named::INTERVAL_ARRAY),
    (Type::Time, Named::TIME_ARRAY),
    (Type::Uuid, Named::UUID_ARRAY),
    (Type::Float4, Named::FLOAT4_ARRAY),
    (Type::Float8, Named::FLOAT8_ARRAY),
];

/// The type that a client declares by this object id. None if it leaves the type to us, and for an array.
pub fn declared_type(oid: u32) -> Result<Option<Type>> {
    let named = Named::from_oid(oid);
    match named {
        _ if oid == 0 => Ok(None),
        Some(ref array) if *array == Named::BPCHAR_ARRAY || member_oid(array).is_some() => Ok(None),
        Some(Named::UNKNOWN) => Ok(None),
        Some(Named::VARCHAR | Named::BPCHAR | Named::NAME | Named::CHAR) => Ok(Some(Type::Text)),
        Some(Named::OID) => Ok(Some(Type::Int4)),
        _ => TYPES.into_iter().map(|(ty, _)| ty).find(|ty| ty.oid_and_size().0 == oid).map(Some).ok_or_else(|| {
            let name = named.map_or_else(|| oid.to_string(), |named| named.name().to_owned());
            Error::unsupported(format!("a parameter of type {name}"))
        }),
    }
}

pub fn is_array(oid: u32) -> bool {
    Named::from_oid(oid).is_some_and(|named| named.name().starts_with('_'))
}

/// The object id of an array of this type.
pub fn array_oid(members: Type) -> u32 {
    let found = TYPES.into_iter().find(|(ty, _)| ty.oid_and_size().0 == members.oid_and_size().0);
    found.map_or(Named::TEXT_ARRAY, |(_, array)| array).oid()
}

/// A parameter as it was sent.
pub struct Parameter<'a> {
    pub bytes: Option<&'a [u8]>,
    pub is_binary: bool,
    pub oid: u32,
    /// Whether that type only carries it, and each statement of a scenario is to read it as its own.
    pub is_shared: bool,
}

/// Their values, and about what those take.
pub fn arguments(parameters: &[Parameter], dates: Dates) -> Result<(Vec<Argument>, usize)> {
    let mut arguments = Vec::with_capacity(parameters.len());
    let mut total_bytes = 0;
    for &Parameter { bytes, is_binary, oid, is_shared } in parameters {
        governor::checkpoint();
        let argument = match argument(bytes, is_binary, oid, dates)? {
            Argument::Typed(value, ty) if is_shared => Argument::Untyped(dates.text_of(&value, ty)?),
            Argument::Array(text, _) if is_shared => Argument::Untyped(text),
            argument => argument,
        };
        total_bytes += match &argument {
            Argument::Typed(Value::Numeric(number), _) => number.digits.bits().div_ceil(8) as usize,
            Argument::Array(Some(text), _) => text.len(),
            _ => bytes.map_or(0, <[u8]>::len),
        };
        check_size(total_bytes)?;
        arguments.push(argument);
    }
    Ok((arguments, total_bytes))
}

fn check_size(bytes: usize) -> Result<()> {
    if bytes <= ARGUMENTS_BYTES_MAX {
        return Ok(());
    }
    let message = format!("the parameters take more than {} MiB once they are decoded", ARGUMENTS_BYTES_MAX >> 20);
    Err(limits::exceeded(message).with_hint("Send many values with COPY, or in several statements."))
}

/// The value of a parameter of the type that has this object id.
fn argument(bytes: Option<&[u8]>, is_binary: bool, oid: u32, dates: Dates) -> Result<Argument> {
    if oid == Named::BPCHAR_ARRAY.oid() && bytes.is_some() {
        return Err(Error::unsupported("a parameter of type character[]").with_hint("Give it the type text[]."));
    } else if is_array(oid) {
        let member = Named::from_oid(oid).and_then(|array| member_oid(&array)).unwrap_or(0);
        let text =
            bytes.map(
                |bytes| if is_binary { array_text(bytes, member, dates) } else { respelt(text(bytes)?, member, dates) },
            );
        return Ok(match declared_type(member) {
            Ok(Some(ty)) => Argument::Array(text.transpose()?, ty),
            _ => Argument::Untyped(text.transpose()?),
        });
    }
    Ok(match (bytes, declared_type(oid)?) {
        (_, None) => Argument::Untyped(bytes.map(text).transpose()?.map(str::to_owned)),
        (None, Some(ty)) => Argument::Typed(Value::Null, ty),
        (Some(bytes), Some(_)) if oid == Named::BPCHAR.oid() => Argument::Character(text(bytes)?.into()),
        (Some(bytes), Some(ty)) if oid == Named::OID.oid() => {
            let number = match bytes.try_into().ok().filter(|_| is_binary) {
                Some(bytes) => Value::Int(u32::from_be_bytes(bytes).into()),
                None => Value::parse(text(bytes)?, Type::Int8)?,
            };
            let fits = matches!(number, Value::Int(number) if i32::try_from(number).is_ok());
            Argument::Typed(number, if fits { ty } else { Type::Int8 })
        }
        (Some(bytes), Some(ty)) if is_binary => Argument::Typed(Value::from_binary(bytes, ty)?, ty),
        (Some(bytes), Some(ty)) => Argument::Typed(dates.read(text(bytes)?, ty)?, ty),
    })
}

fn member_oid(array: &Named) -> Option<u32> {
    let others = [Named::VARCHAR, Named::NAME, Named::CHAR, Named::OID];
    let ours = TYPES.into_iter().filter_map(|(ty, _)| Named::from_oid(ty.oid_and_size().0));
    ours.chain(others).find(|member| array.name().strip_prefix('_') == Some(member.name())).map(|member| member.oid())
}

fn text(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).ok().filter(|text| !text.contains('\0')).ok_or_else(not_utf8)
}

/// From the binary form of an array of one dimension.
fn array_text(mut bytes: &[u8], member_oid: u32, dates: Dates) -> Result<String> {
    let malformed = || Error::new(Code::new(b"22P03"), "incorrect binary data format in an array");
    let integer = |bytes: &mut &[u8]| bytes.try_get_i32().map_err(|_| malformed());
    let [dimensions, _has_nulls, oid] = [integer(&mut bytes)?, integer(&mut bytes)?, integer(&mut bytes)?];
    if dimensions > 1 || declared_type(member_oid)?.is_none() {
        return Err(Error::unsupported("this array in binary form").with_hint("Send it as text."));
    }
    let [count, _first_index] = if dimensions == 1 { [integer(&mut bytes)?, integer(&mut bytes)?] } else { [0, 1] };
    let mut members = Members::default();
    for _ in 0..count {
        let member = match usize::try_from(integer(&mut bytes)?) {
            Ok(length) => Some(bytes.split_off(..length).ok_or_else(malformed)?),
            Err(_) => None,
        };
        let Argument::Typed(value, ty) = argument(member, true, member_oid, dates)? else {
            return Err(malformed());
        };
        members.push(&value, ty)?;
    }
    if oid as u32 == member_oid && bytes.is_empty() { Ok(members.finish()) } else { Err(malformed()) }
}

/// From the client's spelling of an array. One that cannot be read is left for the statement to refuse.
fn respelt(text: &str, member_oid: u32, dates: Dates) -> Result<String> {
    let (Ok(Some(ty)), Some(given)) = (declared_type(member_oid), language::array_members(text)) else {
        return Ok(text.to_owned());
    };
    let mut members = Members::default();
    for member in given {
        match member.map_or(Ok(Value::Null), |member| dates.read(&member, ty)) {
            Ok(value) => members.push(&value, ty)?,
            Err(_) => return Ok(text.to_owned()),
        }
    }
    Ok(members.finish())
}

/// Writes an array as PostgreSQL does, since a statement can take it for a text.
#[derive(Default)]
struct Members(String);

impl Members {
    fn push(&mut self, value: &Value, ty: Type) -> Result<()> {
        governor::checkpoint();
        if !self.0.is_empty() {
            self.0.push(',');
        }
        self.0.push_str(&language::array_member(value.to_text(ty)));
        check_size(self.0.len())
    }

    fn finish(self) -> String {
        format!("{{{}}}", self.0)
    }
}
