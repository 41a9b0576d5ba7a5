//! A table's segments are Parquet files.

use std::sync::Arc;

use algebra::Thresholds;
use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use bytes::Bytes;
use dataflow::{from_arrow, to_arrow};
use exact::{Error, Result, Type};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::arrow::arrow_writer::{ArrowColumnWriter, ArrowWriterOptions, compute_leaves};
use parquet::basic::{Compression, Encoding};
use parquet::errors::Result as ParquetResult;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder, WriterVersion};
use term_executor::Batch;

/// A scan skips whole row groups, and gives each to one core.
const ROW_GROUP_ROWS: usize = 64 << 10;
/// However far the thresholds are shrunk.
const ROW_GROUP_ROWS_MIN: usize = 16;
/// Likewise, and roughly. Whoever reads a file holds the statistics of all its row groups.
const ROW_GROUPS_MAX: usize = 256;
/// A column with more distinct values than fit is stored plainly, and the sooner that is known the better.
const DICTIONARY_BYTES: usize = 128 << 10;
/// Rates and discounts take few values, far apart. Other amounts are packed as differences.
const AMOUNTS_DICTIONARY_BYTES: usize = 4 << 10;

/// Lets go of each row group as it is written. There must be a batch. The rows keep their order, which
/// [`tables::Entry::appended_since`] relies on.
pub(crate) fn encode(batches: Vec<Batch>, thresholds: Thresholds) -> Result<Vec<u8>> {
    // Parquet counts a file's rows by its columns' values.
    if batches[0].columns.is_empty() {
        return Err(Error::unsupported("storing rows without columns").with_hint("Give the table a column."));
    }
    let schema = table_executor::schema(batches[0].columns.iter().map(|column| column.ty));
    let rows: usize = batches.iter().map(|batch| batch.rows).sum();
    let group_rows_min = ROW_GROUP_ROWS_MIN.max(rows / ROW_GROUPS_MAX);
    let groups = row_groups(batches, thresholds.shrink(ROW_GROUP_ROWS).max(group_rows_min));
    write(schema, groups).map_err(Error::internal)
}

fn row_groups(batches: Vec<Batch>, group_rows: usize) -> impl Iterator<Item = Vec<RecordBatch>> {
    let mut batches = batches.into_iter().filter(|batch| batch.rows > 0).map(|batch| to_arrow(&batch));
    let mut rest: Option<RecordBatch> = None;
    std::iter::from_fn(move || {
        let (mut group, mut room) = (vec![], group_rows);
        while room > 0
            && let Some(batch) = rest.take().or_else(|| batches.next())
        {
            let taken = room.min(batch.num_rows());
            rest = (taken < batch.num_rows()).then(|| batch.slice(taken, batch.num_rows() - taken));
            group.push(batch.slice(0, taken));
            room -= taken;
        }
        (!group.is_empty()).then_some(group)
    })
}

/// One column at a time, since a column's writer takes a megabyte however few the rows, and a table may have 1,600.
fn write(schema: SchemaRef, groups: impl Iterator<Item = Vec<RecordBatch>>) -> ParquetResult<Vec<u8>> {
    let (mut file, _) =
        ArrowWriter::try_new(vec![], schema.clone(), Some(properties().build()))?.into_serialized_writer()?;
    for batches in groups {
        let mut group = file.next_row_group()?;
        for (position, field) in schema.fields().iter().enumerate() {
            let mut column = column_writer(field)?;
            for batch in &batches {
                compute_leaves(field, batch.column(position))?.iter().try_for_each(|leaf| column.write(leaf))?;
            }
            column.close()?.append_to_row_group(&mut group)?;
        }
        group.close()?;
    }
    file.into_inner()
}

fn properties() -> WriterPropertiesBuilder {
    WriterProperties::builder()
        .set_writer_version(WriterVersion::PARQUET_2_0)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_dictionary_page_size_limit(DICTIONARY_BYTES)
}

fn column_writer(field: &FieldRef) -> ParquetResult<ArrowColumnWriter> {
    // Numbers are packed as differences or as dictionary codes, which leaves a codec little to gain.
    let properties = match field.data_type() {
        DataType::Utf8View | DataType::BinaryView | DataType::Decimal128(..) => {
            properties().set_encoding(Encoding::PLAIN).set_compression(Compression::LZ4_RAW)
        }
        DataType::Decimal64(..) => properties().set_dictionary_page_size_limit(AMOUNTS_DICTIONARY_BYTES),
        DataType::Float32 | DataType::Float64 => properties(),
        _ => properties().set_dictionary_enabled(false),
    };
    // The library makes the writers of all of a file's columns at once, so it is given a file of one.
    let options = ArrowWriterOptions::new().with_properties(properties.build()).with_skip_arrow_metadata(true);
    let alone = ArrowWriter::try_new_with_options(std::io::sink(), Arc::new(Schema::new([field.clone()])), options)?;
    Ok(alone.into_serialized_writer()?.1.create_column_writers(0)?.remove(0))
}

pub(crate) fn decode(content: Bytes, types: &[Type]) -> Result<Vec<Batch>> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(content).and_then(|builder| builder.build());
    let batches = reader.map_err(Error::internal)?;
    batches.map(|batch| Ok(from_arrow(&batch.map_err(Error::internal)?, types))).collect()
}
