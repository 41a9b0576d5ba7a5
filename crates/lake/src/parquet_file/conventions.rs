//! What a Parquet file's footer says of its values, and the library does not act on: zones, calendars, UUIDs, and
//! integers that stand for something else.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, make_array};
use arrow::compute::cast;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Field, Float16Type, Float32Type, Int64Type, Schema, TimeUnit};
use base64::prelude::{BASE64_STANDARD, Engine};
use exact::{Code, Error, Result, Type};
use itertools::Itertools;
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::basic::{LogicalType, Type as PhysicalType};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::Type as Stored;
use uuid::Uuid;

use super::pandas::{Period, RangeIndex};
use crate::nested::{parts_of, type_of_list, with_parts};

/// 15 October 1582, in days since 1970.
const FIRST_GREGORIAN_DAY: i64 = -141_427;
/// Before it, Java's old calendar and the zones' rules differ in their offsets.
const FIRST_DAY_OF_1900: i64 = -25_567;

const SPARK_TYPES: &str = "org.apache.spark.sql.parquet.row.metadata";

/// What the file's writer has noted.
pub(super) struct Footer<'a> {
    notes: HashMap<&'a str, &'a str>,
    /// The types that the columns had in Arrow.
    original: Option<Schema>,
    /// Those that they had in Spark.
    in_spark: serde_json::Value,
}

/// What has to be done to one column's values.
pub(super) struct Convention {
    is_uuid: bool,
    /// Whether its timestamps are instants, though the library gives them no zone.
    is_in_utc: bool,
    /// The library drops it if the column is stored in another unit than it had, as one of seconds always is.
    zone: Option<Arc<str>>,
    /// Present if early days are counted in the Julian calendar. It has the zone in which they begin.
    julian_in: Option<String>,
    /// An error, if its numbers stand for something that we cannot show.
    period: Result<Option<Period>>,
    /// Those of a list's, a struct's or a map's parts.
    parts: Vec<Convention>,
}

pub(super) fn is_int96(stored: &Stored) -> bool {
    stored.is_primitive() && stored.get_physical_type() == PhysicalType::INT96
}

/// The columns in which a field's values are stored, in the order of its parts.
pub(super) fn leaves(stored: &Stored) -> Vec<&Stored> {
    if stored.is_primitive() {
        vec![stored]
    } else {
        stored.get_fields().iter().flat_map(|part| leaves(part)).collect()
    }
}

fn is_uuid(stored: &Stored) -> bool {
    stored.get_basic_info().logical_type_ref() == Some(&LogicalType::Uuid)
}

/// The type that holds a column's values, unless all are NULL.
pub(super) fn type_of(read: &Field, convention: &Convention) -> Result<Option<Type>> {
    use DataType::*;
    if let Some(period) = convention.period.clone()? {
        return Ok(Some(if matches!(period, Period::Day) { Type::Date } else { Type::Text }));
    }
    Ok(Some(match *read.data_type() {
        Null => return Ok(None),
        Boolean => Type::Bool,
        Int8 | Int16 | Int32 | UInt8 | UInt16 => Type::Int4,
        Int64 | UInt32 => Type::Int8,
        Float16 | Float32 => Type::Float4,
        Float64 => Type::Float8,
        Decimal32(digits, scale @ 0..) | Decimal64(digits, scale @ 0..) | Decimal128(digits, scale @ 0..) => {
            Type::decimal(Some(digits.into()), scale as u16)
        }
        UInt64 | Decimal32(..) | Decimal64(..) | Decimal128(..) | Decimal256(..) => Type::Numeric,
        Utf8 | LargeUtf8 | Utf8View | Binary | LargeBinary | BinaryView => Type::Text,
        FixedSizeBinary(_) if convention.is_uuid => Type::Uuid,
        ref own if !parts_of(own).is_empty() => {
            let types = parts_of(own).iter().zip(&convention.parts).map(|(part, convention)| type_of(part, convention));
            match types.collect::<Result<Vec<_>>>().map_err(|_| unsupported(read.name(), own))?[..] {
                [member] if !matches!(own, Struct(_) | Map(..)) => type_of_list(member.unwrap_or(Type::Text)),
                _ => Type::Jsonb,
            }
        }
        Date32 | Date64 => Type::Date,
        Time32(_) | Time64(_) => Type::Time,
        Timestamp(_, None) if convention.zone.is_none() => Type::Timestamp,
        Timestamp(..) => Type::Timestamptz,
        ref other => return Err(unsupported(read.name(), other)),
    }))
}

fn unsupported(column: &str, ty: impl std::fmt::Display) -> Error {
    Error::unsupported(format_args!("column \"{column}\" of type {ty}"))
        .with_hint("To leave it out, list the others: COPY table (a, b) FROM …")
}

impl<'a> Footer<'a> {
    pub fn of(file: &'a FileMetaData) -> Footer<'a> {
        let notes = file.key_value_metadata().into_iter().flatten();
        let notes: HashMap<_, _> = notes.map(|note| (note.key.as_str(), note.value.as_deref().unwrap_or(""))).collect();
        let encoded = notes.get(ARROW_SCHEMA_META_KEY).and_then(|text| BASE64_STANDARD.decode(text).ok());
        let original = encoded.and_then(|bytes| arrow::ipc::convert::try_schema_from_ipc_buffer(&bytes).ok());
        let in_spark = notes.get(SPARK_TYPES).and_then(|types| serde_json::from_str(types).ok()).unwrap_or_default();
        Footer { notes, original, in_spark }
    }

    /// Those of a file with so many rows.
    pub fn range_indexes(&self, rows: u64) -> Vec<RangeIndex> {
        self.notes.get("pandas").map_or(vec![], |notes| RangeIndex::noted(notes, rows))
    }

    /// Texts and times mean what they say under any extension type, and bare integers need not.
    fn period(&self, name: &str, original: Option<&Field>, read: &DataType) -> Result<Option<Period>> {
        if !read.is_integer() {
            return Ok(None);
        }
        let mut in_spark = self.in_spark["fields"].as_array().into_iter().flatten();
        let in_spark = in_spark.find(|field| field["name"] == name).and_then(|field| field["type"].as_str());
        let notes = original.and_then(Field::extension_type_metadata).unwrap_or_default();
        match original.and_then(Field::extension_type_name).or(in_spark.filter(|ty| ty.starts_with("interval"))) {
            None | Some("arrow.bool8") => Ok(None),
            Some("pandas.period") if let (Some(period), DataType::Int64) = (Period::noted(notes), read) => {
                Ok(Some(period))
            }
            Some(other) => Err(unsupported(name, format!("{other} {notes}").trim_end())),
        }
    }

    /// For a column that the library reads in this type.
    pub fn convention(&self, stored: &Stored, read: &DataType) -> Convention {
        let original = self.original.as_ref().and_then(|schema| schema.field_with_name(stored.name()).ok());
        self.of_part(stored, read, original, &mut leaves(stored).into_iter())
    }

    /// For a part of that column, whose values are in the next of its `leaves`.
    fn of_part<'s>(
        &self,
        whole: &'s Stored,
        read: &DataType,
        original: Option<&Field>,
        leaves: &mut impl Iterator<Item = &'s Stored>,
    ) -> Convention {
        let originals = original.map_or(&[][..], |field| parts_of(field.data_type()));
        let of_part = |(place, part): (usize, &Arc<Field>)| {
            self.of_part(whole, part.data_type(), originals.get(place).map(|field| &**field), leaves)
        };
        let parts = parts_of(read).iter().enumerate().map(of_part).collect_vec();
        let stored = if parts.is_empty() { leaves.next().unwrap_or(whole) } else { whole };
        let zone = match original.map(|field| field.data_type()) {
            Some(DataType::Dictionary(_, values)) if let DataType::Timestamp(_, zone) = &**values => zone.clone(),
            Some(DataType::Timestamp(_, zone)) => zone.clone(),
            _ => None,
        };
        let writers_zone = self.notes.get("org.apache.spark.timeZone").or(self.notes.get("writer.time.zone"));
        Convention {
            is_uuid: is_uuid(stored),
            is_in_utc: is_int96(stored),
            zone,
            period: self.period(whole.name(), original, read),
            parts,
            julian_in: self.is_julian(stored, read).then(|| writers_zone.unwrap_or(&"UTC").to_string()),
        }
    }

    /// By the rules with which Spark and Hive read their own files.
    fn is_julian(&self, stored: &Stored, read: &DataType) -> bool {
        let (mark, modern_since) = match is_int96(stored) {
            true => ("org.apache.spark.legacyINT96", (3, 1)),
            false => ("org.apache.spark.legacyDateTime", (3, 0)),
        };
        let version = self.notes.get("org.apache.spark.version");
        let version =
            version.and_then(|version| version.split('.').map_while(|part| part.parse::<u32>().ok()).next_tuple());
        let has_zoneless = self.notes.get(SPARK_TYPES).is_some_and(|types| types.contains("\"timestamp_ntz\""));
        let is_zoneless = has_zoneless && !is_int96(stored) && matches!(read, DataType::Timestamp(_, None));
        let is_legacy =
            self.notes.contains_key(mark) || version.is_some_and(|version: (u32, u32)| version < modern_since);
        (is_legacy && !is_zoneless) || self.notes.get("writer.date.proleptic") == Some(&"false")
    }
}

impl Convention {
    /// Whether the least stored value stands for the least one. Days that only one calendar has do not keep their order.
    pub fn keeps_order(&self) -> bool {
        self.julian_in.is_none()
    }

    /// Has its stored numbers be its values.
    pub fn make_literal(&mut self) {
        self.period = Ok(None);
        self.parts.iter_mut().for_each(Convention::make_literal);
    }

    /// Whether its stored numbers are its values.
    pub fn is_literal(&self) -> bool {
        matches!(self.period, Ok(None))
    }

    pub fn apply(&self, array: &ArrayRef) -> Result<ArrayRef> {
        if let Some(period) = self.period.clone()? {
            return period.shown(array);
        } else if !self.parts.is_empty() {
            return with_parts(array, &mut |place, part| self.parts[place].apply(part));
        }
        let array: ArrayRef = match (array.data_type(), &self.julian_in) {
            (DataType::FixedSizeBinary(16), _) if self.is_uuid => uuids_as_text(array),
            (DataType::Float16, _) => Arc::new(array.as_primitive::<Float16Type>().unary::<_, Float32Type>(widened)),
            (DataType::Date32, Some(_)) => from_julian(array, 1, "UTC")?,
            (DataType::Timestamp(TimeUnit::Millisecond, _), Some(zone)) => from_julian(array, 86_400_000, zone)?,
            (DataType::Timestamp(TimeUnit::Microsecond, _), Some(zone)) => from_julian(array, 86_400_000_000, zone)?,
            _ => array.clone(),
        };
        let own = self.zone.clone().or_else(|| self.is_in_utc.then(|| "UTC".into()));
        match array.data_type() {
            DataType::Timestamp(unit, zone) if own.is_some() && *zone != own => {
                let zoned = array.to_data().into_builder().data_type(DataType::Timestamp(*unit, own));
                Ok(make_array(zoned.build().map_err(Error::internal)?))
            }
            _ => Ok(array),
        }
    }
}

/// Of an array of 16 bytes each.
pub(crate) fn uuids_as_text(array: &dyn Array) -> ArrayRef {
    let texts = array.as_fixed_size_binary().iter().map(|bytes| Some(Uuid::from_slice(bytes?).ok()?.to_string()));
    Arc::new(StringArray::from_iter(texts))
}

type Half = <Float16Type as ArrowPrimitiveType>::Native;

/// The number with the fewest decimal places that stands for it. A cast would make 9.9921875 of 9.99.
fn widened(half: Half) -> f32 {
    let rounded =
        [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8].map(|unit| (half.to_f64() * unit).round_ties_even() / unit);
    // `Half::from_f64` rounds wrongly near a tie, as at 0.00667.
    rounded.into_iter().map(|it| it as f32).find(|number| Half::from_f32(*number) == half).unwrap_or(half.to_f32())
}

/// The same dates and times of day, in the Gregorian calendar.
fn from_julian(array: &ArrayRef, units_a_day: i64, zone: &str) -> Result<ArrayRef> {
    let is_utc = ["UTC", "GMT", "Z", "+00:00"].contains(&zone.trim_start_matches("Etc/"));
    let rebase = |units: i64| match units.div_euclid(units_a_day) {
        ..FIRST_DAY_OF_1900 if !is_utc => Err(Error::unsupported(format_args!(
            "a timestamp before 1900 in the legacy calendar of {zone}"
        ))
        .with_hint("Have Spark write it with datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED.")),
        day @ ..FIRST_GREGORIAN_DAY => Ok(units.saturating_add(days_behind(day) * units_a_day)),
        _ => Ok(units),
    };
    let out_of_range = |cause| Error::new(Code::DATETIME_OVERFLOW, format!("date out of range: {cause}"));
    let numbers = cast(array, &DataType::Int64).map_err(out_of_range)?;
    let rebased = numbers.as_primitive::<Int64Type>().try_unary::<_, Int64Type, _>(rebase)?;
    let strictly = arrow::compute::CastOptions { safe: false, ..Default::default() };
    arrow::compute::cast_with_options(&rebased, array.data_type(), &strictly).map_err(out_of_range)
}

/// How many days later the Gregorian calendar shows the date that the Julian shows on this day.
fn days_behind(day: i64) -> i64 {
    /// Days from the Julian first of March in year 0 to 1970.
    const EPOCH: i64 = 719_470;
    let year_from_march = (4 * (day + EPOCH) + 3).div_euclid(1461);
    2 - year_from_march.div_euclid(100) + year_from_march.div_euclid(400)
}
