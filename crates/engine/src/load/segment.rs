//! A table's segments are Parquet files.

use bytes::Bytes;
use exact::{Error, Result, Type};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::Compression;
use parquet::file::properties::{EnabledStatistics, WriterProperties};

use crate::Batch;
use crate::dataflow::{from_arrow, to_arrow};

const ROW_GROUP_ROWS: usize = 256 << 10;
/// A column with more distinct values than fit is stored plainly, and the sooner that is known the better.
const DICTIONARY_BYTES: usize = 128 << 10;

/// Lets go of each batch as it is written. There must be one.
pub(super) fn encode(batches: Vec<Batch>) -> Result<Vec<u8>> {
    let properties = WriterProperties::builder()
        .set_compression(Compression::LZ4_RAW)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_max_row_group_row_count(Some(ROW_GROUP_ROWS))
        .set_dictionary_page_size_limit(DICTIONARY_BYTES)
        .build();
    let schema = execute::schema(batches[0].columns.iter().map(|column| column.ty));
    let mut writer = ArrowWriter::try_new(vec![], schema, Some(properties)).map_err(Error::internal)?;
    for batch in batches {
        writer.write(&to_arrow(&batch)).map_err(Error::internal)?;
    }
    writer.into_inner().map_err(Error::internal)
}

pub(super) fn decode(content: Bytes, types: &[Type]) -> Result<Vec<Batch>> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(content).and_then(|builder| builder.build());
    let batches = reader.map_err(Error::internal)?;
    batches.map(|batch| Ok(from_arrow(&batch.map_err(Error::internal)?, types))).collect()
}
