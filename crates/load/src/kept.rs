//! `INFER` changes no value. Nobody has chosen the types that it took from earlier files, and they may be too narrow for a later one.

use arrow::array::Array;
use arrow::datatypes::DataType;
use exact::{Code, DateOrder, Error, Result, Type, Value, Vector};

/// The type that holds whatever a column of this one would round or cut off.
fn wider(ty: Type) -> Option<Type> {
    match ty {
        Type::Date | Type::Timestamp => Some(Type::Timestamptz),
        _ if ty != Type::Numeric && (ty.is_number() || ty.is_float()) => Some(Type::Numeric),
        _ => None,
    }
}

fn refusal(ty: Type, needed: Type) -> Error {
    Error::new(Code::TYPE_MISMATCH, format!("the type {ty} would change a value")).with_hint(format!(
        "ALTER TABLE … ALTER … TYPE {needed} keeps it. Without INFER, it is stored as an INSERT would store it."
    ))
}

fn differ(a: &Value, b: &Value) -> bool {
    !a.is_null() && !b.is_null() && a.compare(b).is_ne()
}

/// Fails if a field says more than the value of this type that has been read from it.
pub(crate) fn check_text(field: &[u8], ty: Type, order: DateOrder) -> Result<()> {
    let has_only_a_clock = || field.iter().skip(11).all(|byte| b"0123456789:.".contains(byte));
    match (ty, field) {
        (_, [b'0', b'0'..=b'9', ..]) if ty.is_number() => return Err(refusal(ty, Type::Text)),
        (Type::Date, _) if field.len() <= 10 => return Ok(()),
        (Type::Timestamp, _) if has_only_a_clock() => return Ok(()),
        // No fraction is read as an integer, and no text is inferred to be a float.
        _ if ty.is_integer() || ty.is_float() => return Ok(()),
        _ => {}
    }
    let Some(wide) = wider(ty) else { return Ok(()) };
    let text = String::from_utf8_lossy(field);
    let is_changed = differ(&order.read(&text, ty)?.cast(ty, wide)?, &order.read(&text, wide)?);
    if is_changed { Err(refusal(ty, wide)) } else { Ok(()) }
}

/// Fails if another program's values are not those that have been `read` from them.
pub(crate) fn check_foreign(array: &dyn Array, read: &Vector, order: DateOrder) -> Result<()> {
    let is_widened = read.ty.is_float() && matches!(array.data_type(), DataType::Float16 | DataType::Float32);
    let Some(wide) = wider(read.ty).filter(|_| !is_widened && *array.data_type() != read.ty.arrow()) else {
        return Ok(());
    };
    // A `numeric` has no NaN.
    let wide = if read.ty.is_float() && !is_exact(array.data_type()) { Type::Float8 } else { wide };
    let stored = if read.ty.is_float() { Vector::from_foreign(&read.to_arrow(), wide)? } else { read.cast(wide)? };
    let given = Vector::from_foreign_in(array, wide, order)?;
    let is_changed = (0..array.len()).any(|row| differ(&stored.value(row), &given.value(row)));
    if is_changed { Err(refusal(read.ty, wide)) } else { Ok(()) }
}

fn is_exact(ty: &DataType) -> bool {
    ty.is_numeric() && !ty.is_floating()
}
