//! Lists, structs and maps in other people's Parquet files, as arrays and JSON.

use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Field};
use itertools::Itertools;

use super::foreign::{convert, nearest};
use crate::nested::{json_of, json_string, written};
use crate::{Code, Dates, Error, Result, Type, Value, Vector};

impl Vector {
    /// What these rows of a foreign array are made of: the members of lists, the entries of maps, or the fields of structs.
    pub fn foreign_parts(array: &dyn Array) -> Result<Vec<ArrayRef>> {
        Ok(match lists(array)? {
            Some((inside, _)) => vec![inside],
            None => array.as_struct_opt().map_or(vec![], |whole| whole.columns().to_vec()),
        })
    }
}

/// From an array of one of Arrow's nested types.
pub(super) fn read(array: &dyn Array, ty: Type, dates: Dates) -> Result<Vector> {
    let values: Vec<Value> = match (ty.member(), lists(array)?) {
        (Some(member), Some((inside, ranges))) if !matches!(array.data_type(), DataType::Map(..)) => {
            let members = match member {
                Type::Json | Type::Jsonb if !is_text(inside.data_type()) => of_json(&inside, member, dates)?,
                _ => Vector::from_foreign_in(&inside, member, dates)?,
            };
            let value = |range: Range<usize>| Value::array(range.map(|row| members.value(row)), member);
            ranges.into_iter().map(|range| range.map_or(Ok(Value::Null), value)).try_collect()?
        }
        (None, _) if ty.is_nested() => return of_json(array, ty, dates),
        _ => {
            let message = format!("a column of type {} cannot hold the file's {}", ty.name(), array.data_type());
            return Err(Error::new(Code::TYPE_MISMATCH, message).with_hint("A column of type jsonb can."));
        }
    };
    Ok(Vector::from_values(&values, ty))
}

fn is_text(ty: &DataType) -> bool {
    matches!(ty, DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View)
}

fn of_json(array: &dyn Array, ty: Type, dates: Dates) -> Result<Vector> {
    let value = |json: Option<String>| json.map_or(Ok(Value::Null), |json| Value::parse(&json, ty));
    Ok(Vector::from_values(&json(array, dates)?.into_iter().map(value).collect::<Result<Vec<_>>>()?, ty))
}

/// The members of some lists, or the entries of maps, and which of them each row has.
type Lists = (ArrayRef, Vec<Option<Range<usize>>>);

fn lists(array: &dyn Array) -> Result<Option<Lists>> {
    use DataType::*;
    let (inside, offsets): (ArrayRef, Vec<usize>) = match array.data_type() {
        Map(..) => {
            let offsets = array.as_map().offsets().iter().map(|offset| *offset as usize);
            (std::sync::Arc::new(array.as_map().entries().clone()), offsets.collect())
        }
        List(of) | LargeList(of) | FixedSizeList(of, _) | ListView(of) | LargeListView(of) => {
            let large = convert(array, &LargeList(Field::clone(of).with_nullable(true).into()))?;
            let large = large.as_list::<i64>();
            (large.values().clone(), large.offsets().iter().map(|offset| *offset as usize).collect())
        }
        _ => return Ok(None),
    };
    // A slice still has the members of the rows around it, whose faults are not its own.
    let (first, end) = (offsets[0], offsets[array.len()]);
    let ranges =
        (0..array.len()).map(|row| array.is_valid(row).then(|| offsets[row] - first..offsets[row + 1] - first));
    Ok(Some((inside.slice(first, end - first), ranges.collect())))
}

/// Each row as JSON, with its values as `to_json` writes them.
fn json(array: &dyn Array, dates: Dates) -> Result<Vec<Option<String>>> {
    let shown = |json: &'_ Option<String>| json.clone().unwrap_or_else(|| "null".into());
    if let Some((inside, ranges)) = lists(array)? {
        let (parts, [open, close]): (Vec<String>, _) = match array.data_type() {
            DataType::Map(..) => {
                let [keys, values] = [0, 1].map(|place| json(inside.as_struct().column(place), dates));
                let key = |key: String| {
                    if written::kind(&key) == crate::nested::code::Kind::String { key } else { json_string(&key) }
                };
                (
                    keys?
                        .iter()
                        .zip(&values?)
                        .map(|(own, value)| format!("{}:{}", key(shown(own)), shown(value)))
                        .collect(),
                    ['{', '}'],
                )
            }
            _ => (json(&inside, dates)?.iter().map(shown).collect(), ['[', ']']),
        };
        return Ok(ranges.into_iter().map(|range| Some(format!("{open}{}{close}", parts[range?].join(",")))).collect());
    }
    match array.data_type() {
        DataType::Null => Ok(vec![None; array.len()]),
        DataType::Dictionary(_, values) => json(&convert(array, values)?, dates),
        DataType::Struct(fields) => {
            let columns: Vec<_> = array.as_struct().columns().iter().map(|column| json(column, dates)).try_collect()?;
            let keys = fields.iter().map(|field| json_string(field.name())).collect_vec();
            let pairs =
                |row: usize| keys.iter().zip(&columns).map(move |(key, of)| format!("{key}:{}", shown(&of[row])));
            Ok((0..array.len())
                .map(|row| array.is_valid(row).then(|| format!("{{{}}}", pairs(row).join(","))))
                .collect())
        }
        own => {
            let values = nearest(array)?;
            let ty = if matches!(own, DataType::Timestamp(_, Some(_))) { Type::Timestamptz } else { values.ty };
            let json = |value: Value| (!value.is_null()).then(|| json_of(&value, ty, dates)).transpose();
            values.values().map(json).collect()
        }
    }
}
