//! Parquet for other programs to read.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListArray, RecordBatch, StringArray};
use arrow::datatypes::{DataType, Field, Schema, TimeUnit, TimestampMicrosecondType};
use bytes::Bytes;
use exact::{Code, Error, Result, Type, Vector};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use statement::{Call, Rows};

/// A row group is held in memory until it is full.
const ROW_GROUP_BYTES: usize = 32 << 20;

/// The bytes of a Parquet file with these rows.
pub fn to_parquet(call: &Call, Rows { fields, batches, .. }: Rows) -> Result<BoxStream<'static, Result<Bytes>>> {
    if let Some(name) = fields.iter().map(|field| &field.name).duplicates().next() {
        return Err(Error::new(Code::DUPLICATE_COLUMN, format!("column \"{name}\" specified more than once")));
    }
    for field in fields
        .iter()
        .filter(|field| field.ty.innermost().is_numeric() && stored_type(field.ty.innermost()) == DataType::Utf8)
    {
        call.notice(format!(
            "column \"{}\" has no fixed scale, and is written as text; a cast to numeric(p,s) gives it one",
            field.name
        ));
    }
    let schema = Arc::new(Schema::new(
        fields.iter().map(|field| Field::new(&field.name, stored_type(field.ty), true)).collect_vec(),
    ));
    let properties =
        WriterProperties::builder().set_compression(Compression::SNAPPY).set_max_row_group_bytes(Some(ROW_GROUP_BYTES));
    let writer = ArrowWriter::try_new(vec![], schema.clone(), Some(properties.build())).map_err(Error::internal)?;
    let encoding = stream::try_unfold(Some((batches, writer, schema)), |state| async {
        let Some((mut batches, mut writer, schema)) = state else { return Ok(None) };
        let Some(batch) = batches.try_next().await? else {
            return Ok(Some((writer.into_inner().map_err(Error::internal)?.into(), None)));
        };
        let columns = batch.columns.iter().map(stored).collect::<Result<_>>()?;
        writer
            .write(&RecordBatch::try_new(schema.clone(), columns).map_err(Error::internal)?)
            .map_err(Error::internal)?;
        Ok(Some((std::mem::take(writer.inner_mut()).into(), Some((batches, writer, schema)))))
    });
    Ok(encoding.boxed())
}

/// A type that every reader of Parquet knows, and that loses nothing.
fn stored_type(ty: Type) -> DataType {
    match ty {
        Type::Decimal { precision, scale: scale @ ..=38 } => {
            DataType::Decimal128(precision.unwrap_or(38).max(scale as u8).max(1), scale as i8)
        }
        Type::Decimal { .. } | Type::Numeric | Type::Interval => DataType::Utf8,
        _ if let Some(member) = ty.member() => DataType::new_list(stored_type(member), true),
        _ if ty.arrow() == DataType::Utf8View => DataType::Utf8,
        Type::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        _ => ty.arrow(),
    }
}

fn stored(values: &Vector) -> Result<ArrayRef> {
    Ok(match stored_type(values.ty) {
        DataType::Utf8 => {
            Arc::new(StringArray::from_iter((0..values.len).map(|row| values.value(row).to_text(values.ty))))
        }
        ty @ DataType::Decimal128(_, scale) => {
            let bounded = values.cast(Type::Decimal { precision: Some(38), scale: scale as u16 })?.to_arrow();
            Arc::new(bounded.as_primitive::<arrow::datatypes::Decimal128Type>().clone().with_data_type(ty))
        }
        DataType::List(field) => {
            let lists = values.values().map(|array| array.members(values.ty.innermost())).collect_vec();
            let members = stored(&Vector::from_values(&lists.concat(), values.ty.innermost()))?;
            let offsets = arrow::buffer::OffsetBuffer::from_lengths(lists.iter().map(Vec::len));
            Arc::new(ListArray::new(field, offsets, members, values.validity()))
        }
        ty @ DataType::Timestamp(..) => {
            Arc::new(values.to_arrow().as_primitive::<TimestampMicrosecondType>().clone().with_data_type(ty))
        }
        _ => values.to_arrow(),
    })
}
