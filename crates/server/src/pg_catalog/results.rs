//! DataFusion's answers and errors, as ours.

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{DataType, IntervalMonthDayNano, IntervalMonthDayNanoType, IntervalUnit, Schema};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use datafusion::common::{DataFusionError, SchemaError};
use exact::{Code, Error, Interval, Result, Type, Value, Vector};
use futures::StreamExt;
use language::Field;
use session::{Batch, Rows};

const NANOSECONDS_A_DAY: i64 = 86_400_000_000_000;

/// Whatever type we lack becomes text.
pub fn rows(schema: &Schema, batches: &[RecordBatch]) -> Result<Rows> {
    // DataFusion tells a subquery's second `count` from the first as `count:1`.
    let is_twin = |(first, number): &(&str, &str)| number.parse::<u16>().is_ok() && schema.index_of(first).is_ok();
    let shown = |own: &str| name(own.rsplit_once(':').filter(is_twin).map_or(own, |(first, _)| first));
    let fields = schema.fields().iter();
    let fields: Vec<_> = fields.map(|field| Field { name: shown(field.name()), ty: ty(field.data_type()) }).collect();
    let batch = |batch: &RecordBatch| {
        let columns = batch.columns().iter().zip(&fields).map(|(array, field)| vector(array, field.ty));
        Ok(Batch { rows: batch.num_rows(), columns: columns.collect::<Result<_>>()? })
    };
    let batches: Vec<_> = batches.iter().map(batch).collect();
    Ok(Rows { fields, batches: futures::stream::iter(batches).boxed(), tag: None })
}

/// DataFusion names a call by its whole text, and PostgreSQL by the function.
fn name(name: &str) -> String {
    if let Some((shown, _)) = name.split_once(super::naming::SUFFIX) {
        return shown.to_owned();
    }
    name.split_once('(').filter(|_| name.ends_with(')')).map_or(name, |(function, _)| function).to_owned()
}

fn ty(data_type: &DataType) -> Type {
    match data_type {
        DataType::Boolean => Type::Bool,
        DataType::Int8 | DataType::Int16 => Type::Int2,
        DataType::Int32 => Type::Int4,
        other if other.is_integer() => Type::Int8,
        DataType::Float32 | DataType::Float64 => Type::Float8,
        DataType::Timestamp(_, None) => Type::Timestamp,
        DataType::Timestamp(..) => Type::Timestamptz,
        DataType::Duration(_) | DataType::Interval(_) => Type::Interval,
        _ => Type::Text,
    }
}

fn vector(array: &dyn Array, ty: Type) -> Result<Vector> {
    if ty == Type::Interval {
        // A duration is the difference of two times, of which PostgreSQL makes whole days.
        let is_difference = matches!(array.data_type(), DataType::Duration(_));
        let array =
            arrow::compute::cast(array, &DataType::Interval(IntervalUnit::MonthDayNano)).map_err(Error::internal)?;
        let value = |IntervalMonthDayNano { months, days, nanoseconds }| {
            let whole_days = if is_difference { nanoseconds / NANOSECONDS_A_DAY } else { 0 };
            let micros = (nanoseconds - whole_days * NANOSECONDS_A_DAY) / 1000;
            Value::Interval(Interval { months, days: days + whole_days as i32, micros })
        };
        let values = array.as_primitive::<IntervalMonthDayNanoType>().iter().map(|one| one.map_or(Value::Null, value));
        return Ok(Vector::from_values(&values.collect::<Vec<_>>(), ty));
    }
    let values =
        printed_by_arrow(array)?.into_iter().map(|text| text.map_or(Ok(Value::Null), |text| Value::parse(&text, ty)));
    Ok(Vector::from_values(&values.collect::<Result<Vec<_>>>()?, ty))
}

/// Each value as text.
pub fn texts(array: &dyn Array) -> Result<Vec<Option<String>>> {
    if !is_temporal(array.data_type()) {
        return printed_by_arrow(array);
    }
    let ty = ty(array.data_type());
    let values = vector(array, ty)?;
    Ok((0..array.len()).map(|row| values.value(row).to_text(ty)).collect())
}

/// Whether it is a time or an interval, which Arrow prints otherwise than PostgreSQL.
pub fn is_temporal(data_type: &DataType) -> bool {
    matches!(ty(data_type), Type::Timestamp | Type::Timestamptz | Type::Interval)
}

fn printed_by_arrow(array: &dyn Array) -> Result<Vec<Option<String>>> {
    if let Some(lists) = array.as_list_opt::<i32>() {
        let braced = |list: &dyn Array| {
            let members: Vec<_> = texts(list)?.into_iter().map(|text| member(text, list.data_type())).collect();
            Ok(format!("{{{}}}", members.join(",")))
        };
        return lists.iter().map(|list| list.map(|list| braced(&list)).transpose()).collect();
    }
    let formatter = ArrayFormatter::try_new(array, &FormatOptions::new()).map_err(Error::internal)?;
    let nulls = array.logical_nulls();
    let is_valid = |row| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
    let text = |row| is_valid(row).then(|| formatter.value(row).try_to_string().map_err(Error::internal)).transpose();
    (0..array.len()).map(text).collect()
}

/// As it stands in the text of an array.
fn member(text: Option<String>, data_type: &DataType) -> String {
    match (text, data_type) {
        (Some(text), DataType::List(_)) => text,
        (Some(text), DataType::Boolean) => text[..1].to_owned(),
        (text, _) => language::array_member(text),
    }
}

/// With the nearest SQLSTATE.
pub fn error(error: DataFusionError) -> Error {
    let root = error.find_root();
    if let DataFusionError::External(cause) = root
        && let Some(ours) = cause.downcast_ref::<Error>()
    {
        return ours.clone();
    }
    let code = match root {
        DataFusionError::SQL(..) => Code::SYNTAX,
        DataFusionError::SchemaError(cause, _) if matches!(**cause, SchemaError::FieldNotFound { .. }) => {
            Code::UNKNOWN_COLUMN
        }
        DataFusionError::ResourcesExhausted(_) => Code::OUT_OF_MEMORY,
        _ => Code::UNSUPPORTED,
    };
    Error::new(code, format!("cannot answer this query on pg_catalog: {}", root.message()))
        .with_hint("Only what common clients ask of pg_catalog is there. See also the views in the schema whatif.")
}
