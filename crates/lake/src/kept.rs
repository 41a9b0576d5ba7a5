//! A type that was taken from some files must change no value of another. Nobody has chosen it, and it may be too narrow.

use std::ops::Range;

use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use exact::{Code, Dates, Error, Result, Type, Value, Vector};

use crate::shape::Shape;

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

pub(crate) fn nanoseconds_refusal() -> Error {
    Error::new(Code::TYPE_MISMATCH, "a time has only microseconds, which would change a value").with_hint(
        "Create the table, and load it without INFER. Parquet's nanoseconds are then rounded down, and a text's to the \
         nearest, which may be in the next month. A column of type text keeps a text's.",
    )
}

/// Where a time's text has the digits that follow its microseconds.
pub(crate) fn places_of_nanoseconds(text: &[u8], ty: Type) -> Option<Range<usize>> {
    const PLACES: usize = 6;
    if !ty.is_moment() && ty != Type::Time {
        return None;
    }
    let colon = text.iter().position(|byte| *byte == b':')?;
    let fraction = colon + text[colon..].iter().position(|byte| *byte == b'.')? + 1;
    let digits = text[fraction..].iter().take_while(|byte| byte.is_ascii_digit()).count();
    (digits > PLACES).then_some(fraction + PLACES..fraction + digits)
}

fn check_places(text: &[u8], ty: Type) -> Result<()> {
    let are_lost =
        places_of_nanoseconds(text, ty).is_some_and(|places| text[places].iter().any(|digit| *digit != b'0'));
    if are_lost { Err(nanoseconds_refusal()) } else { Ok(()) }
}

fn differ(a: &Value, b: &Value) -> bool {
    !a.is_null() && !b.is_null() && a.compare(b).is_ne()
}

/// Fails if a field says more than the value of this type that has been read from it.
pub fn check_text(field: &[u8], ty: Type, dates: Dates) -> Result<()> {
    if let Some(member) = ty.member() {
        let members = exact::array_members(&String::from_utf8_lossy(field))?;
        return members.iter().flatten().try_for_each(|text| check_text(text.as_bytes(), member, dates));
    }
    check_places(field, ty)?;
    let field = field.trim_ascii();
    let has_only_a_clock = || field.iter().skip(11).all(|byte| b"0123456789:.".contains(byte));
    let text = || String::from_utf8_lossy(field);
    let is_inferred_a_text = || Shape::of(&text()) == Shape::Of(Type::Text);
    match (ty, field.strip_prefix(b"-").unwrap_or(field)) {
        (_, [b'+', rest @ ..]) if rest.contains(&b'.') => check_text(rest, ty, dates),
        (_, [b'0' | b'+', b'0'..=b'9', ..]) if (ty.is_number() || ty.is_float()) && is_inferred_a_text() => {
            Err(refusal(ty, Type::Text))
        }
        (Type::Timestamptz, [_, _, _, _, b'-', _, _, b'-', ..])
            if is_inferred_a_text() && !ends_earlier_that_morning(&text()) =>
        {
            Err(refusal(ty, Type::Text))
        }
        // A date or an offset.
        (Type::Time, _) if field.iter().any(|byte| b"-+/Z".contains(byte)) => Err(refusal(ty, Type::Text)),
        (Type::Date, _) if field.len() <= 10 => Ok(()),
        (Type::Timestamp, _) if has_only_a_clock() => Ok(()),
        // No fraction is read as an integer, and programs print a float's with more digits than it has.
        _ if ty.is_integer()
            || wider(ty).is_none()
            || (ty.is_float() && field.iter().any(|byte| b".eE".contains(byte))) =>
        {
            Ok(())
        }
        _ => needed_by(&text(), ty, dates).map_or(Ok(()), |wide| Err(refusal(ty, wide))),
    }
}

/// Whether it is like `10:00-05:00`, which is no slot. `22:00-06:00` may be a night's.
fn ends_earlier_that_morning(text: &str) -> bool {
    let ends = text.get(11..).and_then(|time| time.split_once('-'));
    ends.is_some_and(|(from, to)| from.len() == to.len() && to < from && from < "12")
}

/// As [`check_text`], of a folder's value, in which `month=01` is a number.
pub fn check_folder(name: &str, text: &str, ty: Type, dates: Dates) -> Result<()> {
    check_places(&percent_encoding::percent_decode_str(text).collect::<Vec<_>>(), ty)
        .and(needed_by_folder(text, ty, dates).map_or(Ok(()), |wide| Err(refusal(ty, wide))))
        .map_err(|error| Error { message: format!("{}, in the folder {name}={text}", error.message), ..error })
}

pub(crate) fn needed_by_folder(text: &str, ty: Type, dates: Dates) -> Option<Type> {
    needed_by(&percent_encoding::percent_decode_str(text).decode_utf8_lossy(), ty, dates)
}

/// A type that keeps the text's value, if this one reads it and changes it.
fn needed_by(text: &str, ty: Type, dates: Dates) -> Option<Type> {
    let wide = wider(ty)?;
    let read = |ty| dates.read(&dates.read(text, ty).ok()?.to_text(ty)?, wide).ok();
    let is_changed_by = |ty| Some(differ(&read(ty)?, &read(wide)?));
    let next = match ty {
        Type::Date => Type::Timestamp,
        Type::Float4 => Type::Float8,
        _ => wide,
    };
    is_changed_by(ty)?.then(|| if is_changed_by(next) == Some(false) { next } else { wide })
}

/// Fails if another program's values are not those that have been `read` from them.
pub fn check_foreign(array: &dyn Array, read: &Vector, dates: Dates) -> Result<()> {
    if array.data_type().is_nested() {
        return Vector::foreign_parts(array)?.iter().try_for_each(|part| match read.ty.member() {
            Some(member) if !member.is_nested() => {
                check_foreign(part, &Vector::from_foreign_in(part, member, dates)?, dates)
            }
            _ => check_in_json(part),
        });
    }
    if read.ty != Type::Text && is_text(array.data_type()) {
        let texts = Vector::from_foreign(array, Type::Text)?;
        let mut texts = (0..array.len()).filter_map(|row| texts.value(row).to_text(Type::Text));
        return texts.try_for_each(|text| check_text(text.as_bytes(), read.ty, dates));
    }
    check_nanoseconds(array)?;
    if read.ty == Type::Time && matches!(array.data_type(), DataType::Timestamp(..)) && array.null_count() < array.len()
    {
        return Err(refusal(read.ty, Type::Text));
    }
    let is_widened = read.ty.is_float() && matches!(array.data_type(), DataType::Float16 | DataType::Float32);
    let Some(wide) = wider(read.ty).filter(|_| !is_widened && *array.data_type() != read.ty.arrow()) else {
        return Ok(());
    };
    // A `numeric` has no NaN.
    let wide = if read.ty.is_float() && !is_exact(array.data_type()) { Type::Float8 } else { wide };
    let stored = if read.ty.is_float() {
        Vector::from_foreign(&read.to_arrow(), wide)?
    } else {
        dates.convert_all(read, wide)?
    };
    let given = Vector::from_foreign_in(array, wide, dates)?;
    let is_changed = (0..array.len()).any(|row| differ(&stored.value(row), &given.value(row)));
    if is_changed { Err(refusal(read.ty, wide)) } else { Ok(()) }
}

/// JSON keeps every value but a time's nanoseconds.
fn check_in_json(array: &dyn Array) -> Result<()> {
    check_nanoseconds(array)?;
    Vector::foreign_parts(array)?.iter().try_for_each(|part| check_in_json(part))
}

fn check_nanoseconds(array: &dyn Array) -> Result<()> {
    if let DataType::Timestamp(TimeUnit::Nanosecond, _) | DataType::Time64(TimeUnit::Nanosecond) = array.data_type() {
        let nanos = arrow::compute::cast(array, &DataType::Int64).map_err(Error::internal)?;
        if nanos.as_primitive::<Int64Type>().iter().flatten().any(|nanos| nanos % 1000 != 0) {
            return Err(nanoseconds_refusal());
        }
    }
    Ok(())
}

fn is_exact(ty: &DataType) -> bool {
    ty.is_numeric() && !ty.is_floating()
}

fn is_text(ty: &DataType) -> bool {
    use DataType::{Binary, BinaryView, Dictionary, LargeBinary, LargeUtf8, Utf8, Utf8View};
    match ty {
        Dictionary(_, values) => is_text(values),
        _ => matches!(ty, Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView),
    }
}
