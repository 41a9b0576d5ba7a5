//! The types of parameters and columns, as the protocol has them, and arrays in binary form.

use exact::{Code, Error, Result, Type, Value};
use language::Argument;

use super::socket::not_utf8;
use crate::pg_catalog::{PgType, array_of};

/// None if the client leaves the type to us. So it is for an array, whose members take the type that they are compared with.
pub fn declared_type(oid: u32) -> Result<Option<Type>> {
    let unsupported = |name: &dyn std::fmt::Display| Error::unsupported(format_args!("a parameter of type {name}"));
    match PgType::with_oid(oid) {
        None if oid == 0 => Ok(None),
        None => Err(unsupported(&oid)),
        Some(ty) if ty.is_unknown() || ty.member().is_some() => Ok(None),
        Some(ty) if ty.is_string() || ty.held_as() != Type::Text => Ok(Some(ty.held_as())),
        Some(ty) => Err(unsupported(&ty.name())),
    }
}

/// A parameter's value, as text or in the binary form of the type with this id.
pub fn argument(bytes: Option<&[u8]>, binary_oid: Option<u32>, declared: Option<Type>) -> Result<Argument> {
    let text = |bytes| str::from_utf8(bytes).ok().filter(|text| !text.contains('\0')).ok_or_else(not_utf8);
    let Some(bytes) = bytes else {
        return Ok(declared.map_or(Argument::Untyped(None), |ty| Argument::Typed(Value::Null, ty)));
    };
    Ok(match (binary_oid.and_then(PgType::with_oid), declared) {
        (Some(array), _) if let Some(member) = array.member() => {
            Argument::Untyped(array_of(&read_array(bytes, member.held_as())?, member.held_as()).to_text(Type::Text))
        }
        (Some(ty), _) => Argument::Typed(Value::from_binary(bytes, ty.held_as())?, ty.held_as()),
        (None, Some(ty)) => Argument::Typed(Value::parse(text(bytes)?, ty)?, ty),
        (None, None) => Argument::Untyped(Some(text(bytes)?.to_owned())),
    })
}

/// Its count of dimensions, flags and type; each dimension's length and first index; then each member with its length.
fn read_array(mut bytes: &[u8], ty: Type) -> Result<Vec<Value>> {
    let malformed = || Error::new(Code::new(b"22P03"), "incorrect binary data format");
    let mut take = |count: usize| bytes.split_off(..count).ok_or_else(malformed);
    let integer = |bytes: &[u8]| i32::from_be_bytes(*bytes.first_chunk().expect("four were taken"));
    let length = match integer(take(12)?) {
        0 => 0,
        1 => integer(take(8)?),
        _ => return Err(Error::unsupported("an array of several dimensions")),
    };
    let member = |_| match usize::try_from(integer(take(4)?)) {
        Ok(length) => Value::from_binary(take(length)?, ty),
        Err(_) => Ok(Value::Null),
    };
    (0..length).map(member).collect()
}

/// The inverse of [`read_array`]. False, and nothing appended, for NULL.
pub fn write_array(array: &Value, ty: PgType, out: &mut Vec<u8>) -> bool {
    let (Some(member), Ok(members), false) = (ty.member(), ty.members_of(array), array.is_null()) else { return false };
    let head =
        [u32::from(!members.is_empty()), members.contains(&Value::Null).into(), member.oid(), members.len() as u32, 1];
    out.extend(head[..if members.is_empty() { 3 } else { 5 }].iter().flat_map(|field| field.to_be_bytes()));
    members.iter().for_each(|value| write_with_length(out, |out| value.write_binary(member.held_as(), out)));
    true
}

/// Appends a value after its length, which is -1 if `write` says that it is NULL.
pub fn write_with_length(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>) -> bool) {
    out.extend((-1i32).to_be_bytes());
    let start = out.len();
    if write(out) {
        let length = (out.len() - start) as i32;
        out[start - 4..start].copy_from_slice(&length.to_be_bytes());
    }
}
