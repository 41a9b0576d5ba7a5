//! A table's segments are Parquet files.

use algebra::Thresholds;
use arrow::datatypes::DataType;
use bytes::Bytes;
use dataflow::{from_arrow, to_arrow};
use exact::{Error, Result, Type};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterVersion};
use parquet::schema::types::ColumnPath;
use term_executor::Batch;

/// A scan skips whole row groups, and gives each to one core.
const ROW_GROUP_ROWS: usize = 64 << 10;
/// However far the thresholds are shrunk.
const ROW_GROUP_ROWS_MIN: usize = 16;
/// A column with more distinct values than fit is stored plainly, and the sooner that is known the better.
const DICTIONARY_BYTES: usize = 128 << 10;
/// Rates and discounts take few values, far apart. Other amounts are packed as differences.
const AMOUNTS_DICTIONARY_BYTES: usize = 4 << 10;

/// Lets go of each batch as it is written. There must be one. The rows keep their order, which
/// [`tables::Entry::appended_since`] relies on.
pub(crate) fn encode(batches: Vec<Batch>, thresholds: Thresholds) -> Result<Vec<u8>> {
    let schema = table_executor::schema(batches[0].columns.iter().map(|column| column.ty));
    let mut properties = WriterProperties::builder()
        .set_writer_version(WriterVersion::PARQUET_2_0)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_max_row_group_row_count(Some(thresholds.shrink(ROW_GROUP_ROWS).max(ROW_GROUP_ROWS_MIN)))
        .set_dictionary_page_size_limit(DICTIONARY_BYTES);
    // Numbers are packed as differences or as dictionary codes, which leaves a codec little to gain.
    for field in schema.fields() {
        let column = ColumnPath::from(field.name().as_str());
        match field.data_type() {
            DataType::Utf8View | DataType::BinaryView | DataType::Decimal128(..) => {
                properties = properties
                    .set_column_encoding(column.clone(), Encoding::PLAIN)
                    .set_column_compression(column, Compression::LZ4_RAW);
            }
            DataType::Decimal64(..) => {
                properties = properties.set_column_dictionary_page_size_limit(column, AMOUNTS_DICTIONARY_BYTES);
            }
            DataType::Float32 | DataType::Float64 => {}
            _ => properties = properties.set_column_dictionary_enabled(column, false),
        }
    }
    let mut writer = ArrowWriter::try_new(vec![], schema, Some(properties.build())).map_err(Error::internal)?;
    for batch in batches {
        writer.write(&to_arrow(&batch)).map_err(Error::internal)?;
    }
    writer.into_inner().map_err(Error::internal)
}

pub(crate) fn decode(content: Bytes, types: &[Type]) -> Result<Vec<Batch>> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(content).and_then(|builder| builder.build());
    let batches = reader.map_err(Error::internal)?;
    batches.map(|batch| Ok(from_arrow(&batch.map_err(Error::internal)?, types))).collect()
}
