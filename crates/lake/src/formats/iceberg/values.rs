//! Iceberg's types and values, as ours.

use std::sync::Arc;

use apache_avro::types::Value as Avro;
use arrow::array::{
    ArrayRef, BooleanArray, Date32Array, Decimal128Array, Float32Array, Float64Array, Int32Array, Int64Array,
    StringArray, Time64MicrosecondArray, TimestampMicrosecondArray, TimestampNanosecondArray,
};
use exact::{Type, Value};
use iceberg::spec::{Datum, Literal, MappedField, NestedField, PrimitiveLiteral, PrimitiveType};

use crate::nested::{InnerField, Layout};
use crate::parquet_file::value_of;

/// None, if we lack the type of some part. `mapped` has the names of its parts, for files without ids.
pub(super) fn layout_of(own: &iceberg::spec::Type, mapped: &[Arc<MappedField>]) -> Option<Layout> {
    use iceberg::spec::Type::{List, Map, Primitive, Struct};
    let mapping = |field: &NestedField| mapped.iter().find(|mapped| mapped.field_id() == Some(field.id));
    let of_part = |field: &NestedField| {
        let inner = mapping(field).map_or(&[][..], |mapped| mapped.fields());
        layout_of(&field.field_type, inner).filter(|_| field.initial_default.is_none())
    };
    Some(match own {
        Primitive(own) => Layout::Plain(type_of(own)?),
        List(list) => Layout::List(of_part(&list.element_field)?.into()),
        Map(map) => Layout::Map([of_part(&map.key_field)?, of_part(&map.value_field)?].into()),
        Struct(fields) => {
            let inner = |field: &Arc<NestedField>| {
                let stored_names = mapping(field).map_or_else(Vec::new, |mapped| mapped.names().to_vec());
                Some(InnerField { name: field.name.clone(), id: Some(field.id), stored_names, layout: of_part(field)? })
            };
            Layout::Struct(fields.fields().iter().map(inner).collect::<Option<_>>()?)
        }
        _ => return None,
    })
}

fn type_of(own: &PrimitiveType) -> Option<Type> {
    use PrimitiveType::*;
    Some(match *own {
        Boolean => Type::Bool,
        Int => Type::Int4,
        Long => Type::Int8,
        Float => Type::Float4,
        Double => Type::Float8,
        Decimal { precision: precision @ 1..=38, scale } if scale <= precision => {
            Type::Decimal { precision: Some(precision as u8), scale: scale as u16 }
        }
        Date => Type::Date,
        Timestamp | TimestampNs => Type::Timestamp,
        Timestamptz | TimestamptzNs => Type::Timestamptz,
        String => Type::Text,
        Time => Type::Time,
        Uuid => Type::Uuid,
        Decimal { .. } | Fixed(_) | Binary => return None,
    })
}

/// As [`value`]. No literal stands for NULL.
pub(super) fn literal(literal: Option<&Literal>, own: &PrimitiveType, ty: Type) -> Option<Value> {
    match literal {
        None => Some(Value::Null),
        Some(Literal::Primitive(literal)) => value(literal, own, ty),
        Some(_) => None,
    }
}

/// As [`value`], for what a manifest has in a file's partition.
pub(super) fn partition_value(stored: &Avro, own: &PrimitiveType, ty: Type) -> Option<Value> {
    let datum = match stored {
        Avro::Null => return Some(Value::Null),
        Avro::Boolean(truth) => Datum::bool(*truth),
        Avro::Int(number) => Datum::int(*number),
        Avro::Long(number) => Datum::long(*number),
        Avro::Float(number) => Datum::float(*number),
        Avro::Double(number) => Datum::double(*number),
        Avro::String(text) => Datum::string(text),
        Avro::Fixed(_, bytes) | Avro::Bytes(bytes) => Datum::try_from_bytes(bytes, own.clone()).ok()?,
        _ => return None,
    };
    value(datum.literal(), own, ty)
}

/// A value that was written with Iceberg's type `own`, for a column that has `ty` now. It is converted just as it would be
/// in a file.
pub(super) fn value(literal: &PrimitiveLiteral, own: &PrimitiveType, ty: Type) -> Option<Value> {
    use PrimitiveLiteral::*;
    let array: ArrayRef = match (literal, own) {
        (Boolean(truth), _) => Arc::new(BooleanArray::from(vec![*truth])),
        (Int(days), PrimitiveType::Date) => Arc::new(Date32Array::from(vec![*days])),
        (Int(number), _) => Arc::new(Int32Array::from(vec![*number])),
        (Long(micros), PrimitiveType::Timestamp | PrimitiveType::Timestamptz) => {
            Arc::new(TimestampMicrosecondArray::from(vec![*micros]))
        }
        (Long(nanos), PrimitiveType::TimestampNs | PrimitiveType::TimestamptzNs) => {
            Arc::new(TimestampNanosecondArray::from(vec![*nanos]))
        }
        (Long(micros), PrimitiveType::Time) => Arc::new(Time64MicrosecondArray::from(vec![*micros])),
        (UInt128(uuid), _) => Arc::new(StringArray::from(vec![uuid::Uuid::from_u128(*uuid).to_string()])),
        (Long(number), _) => Arc::new(Int64Array::from(vec![*number])),
        (Float(number), _) => Arc::new(Float32Array::from(vec![number.0])),
        (Double(number), _) => Arc::new(Float64Array::from(vec![number.0])),
        (String(text), _) => Arc::new(StringArray::from(vec![text.as_str()])),
        (Int128(digits), PrimitiveType::Decimal { scale, .. }) => {
            Arc::new(Decimal128Array::from(vec![*digits]).with_precision_and_scale(38, *scale as i8).ok()?)
        }
        _ => return None,
    };
    value_of(&array, ty)
}
