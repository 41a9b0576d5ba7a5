//! The types and values of a statement's parameters, as the protocol has them.

use exact::{Dates, Error, Result, Type, Value};
use language::Argument;
use pgwire::api::Type as Named;

use super::socket::not_utf8;
use crate::limits::{self, ARGUMENTS_BYTES_MAX};

/// The type that a client declares by this object id. None if it leaves the type to us.
pub fn declared_type(oid: u32) -> Result<Option<Type>> {
    match Named::from_oid(oid) {
        _ if oid == 0 => Ok(None),
        Some(Named::UNKNOWN) => Ok(None),
        Some(Named::OID) => Ok(Some(Type::Int4)),
        Some(Named::OID_ARRAY) => Ok(Type::Int4.array()),
        named => Type::with_oid(oid).map(Some).ok_or_else(|| {
            let name = named.map_or_else(|| oid.to_string(), |named| named.name().to_owned());
            Error::unsupported(format!("a parameter of type {name}"))
        }),
    }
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
            Argument::Character(text) | Argument::Varchar(text) if is_shared => Argument::Untyped(Some(text)),
            argument => argument,
        };
        total_bytes += match &argument {
            Argument::Typed(Value::Numeric(number), _) => number.digits.bits().div_ceil(8) as usize,
            Argument::Typed(value, ty) if ty.is_coded() => value.to_text(*ty).map_or(0, |text| text.len()),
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
    Ok(match (bytes, declared_type(oid)?) {
        (_, None) => Argument::Untyped(bytes.map(text).transpose()?.map(str::to_owned)),
        (None, Some(ty)) => Argument::Typed(Value::Null, ty),
        (Some(bytes), Some(_)) if oid == Named::BPCHAR.oid() => Argument::Character(text(bytes)?.into()),
        (Some(bytes), Some(_)) if oid == Named::VARCHAR.oid() => Argument::Varchar(text(bytes)?.into()),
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

fn text(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).ok().filter(|text| !text.contains('\0')).ok_or_else(not_utf8)
}
