//! Giving the library a file's footer and pages, once they are known to do it no harm.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use bytes::Bytes;
use exact::Type;
use futures::FutureExt;
use futures::future::BoxFuture;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::async_reader::AsyncFileReader;
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, FooterTail, ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData,
};
use parquet::schema::types::TypePtr;

use super::conventions::{is_int96, leaves};
use super::{MAX_ROW_GROUP_BYTES, pages, schema};
use crate::files::Content;
use crate::nested::{parts_of, with_types};

/// So much of a file's end is read at first. It mostly holds the footer, which saves a request.
const FOOTER_GUESS_BYTES: u64 = 16 << 10;

/// A Parquet file, read a range at a time.
pub(super) struct Ranges {
    content: Arc<dyn Content>,
    bytes: u64,
    /// For the range of each column of a row group, its size when uncompressed.
    columns: HashMap<Range<u64>, i64>,
    held: HashMap<Range<u64>, Bytes>,
}

impl Ranges {
    pub fn new(content: Arc<dyn Content>, bytes: u64) -> Ranges {
        Ranges { content, bytes, columns: HashMap::new(), held: HashMap::new() }
    }

    /// The same file, for reading these row groups.
    pub fn of(&self, groups: &[RowGroupMetaData]) -> Ranges {
        let columns = groups.iter().flat_map(|group| group.columns());
        let columns = columns.map(|column| (range_of(column), column.uncompressed_size())).collect();
        Ranges { columns, ..Ranges::new(self.content.clone(), self.bytes) }
    }

    /// Fetches these columns, and keeps them for the library.
    pub async fn hold<'a>(
        &mut self,
        columns: Vec<&'a ColumnChunkMetaData>,
    ) -> ParquetResult<Vec<(&'a ColumnChunkMetaData, Bytes)>> {
        let ranges = Vec::from_iter(columns.iter().map(|column| range_of(column)));
        let read = self.get_byte_ranges(ranges.clone()).await?;
        self.held = ranges.into_iter().zip(read.clone()).collect();
        Ok(columns.into_iter().zip(read).collect())
    }

    /// The footer's own bytes, which the file's last eight measure.
    async fn encoded_footer(&mut self) -> ParquetResult<Bytes> {
        let too_short = || ParquetError::EOF("it is shorter than its footer".into());
        let end = self.get_bytes(self.bytes.saturating_sub(FOOTER_GUESS_BYTES)..self.bytes).await?;
        let (before, tail) = end.split_last_chunk::<FOOTER_SIZE>().ok_or_else(too_short)?;
        let tail = FooterTail::try_new(tail)?;
        if tail.is_encrypted_footer() {
            return Err(ParquetError::General("its footer is encrypted".into()));
        } else if let Some(start) = before.len().checked_sub(tail.metadata_length()) {
            return Ok(end.slice(start..before.len()));
        }
        let last = self.bytes - FOOTER_SIZE as u64;
        self.get_bytes(last.checked_sub(tail.metadata_length() as u64).ok_or_else(too_short)?..last).await
    }

    pub async fn footer(&mut self) -> ParquetResult<ArrowReaderMetadata> {
        let noted = ArrowReaderMetadata::load_async(self, ArrowReaderOptions::new()).await?;
        let stored = noted.parquet_schema().root_schema().get_fields();
        if stored.len() != noted.schema().fields().len() {
            return Err(ParquetError::General("its schema has a group without columns".into()));
        } else if noted.metadata().row_groups().iter().any(|group| group.num_rows() < 0) {
            return Err(ParquetError::General("its footer counts fewer rows than none".into()));
        }
        let fields = noted.schema().fields().iter().zip(stored).map(|(field, column)| as_read(field, column));
        let schema = Schema::new(fields.collect::<Vec<_>>());
        if schema.fields() == noted.schema().fields() {
            return Ok(noted);
        }
        ArrowReaderMetadata::try_new(noted.metadata().clone(), ArrowReaderOptions::new().with_schema(Arc::new(schema)))
    }
}

fn range_of(column: &ColumnChunkMetaData) -> Range<u64> {
    let (start, bytes) = column.byte_range();
    start..start.saturating_add(bytes)
}

/// Some writers leave the file's count of rows at 0, and the library then reads none. Those of the row groups hold.
fn with_true_total(metadata: ParquetMetaData) -> ParquetMetaData {
    let file = metadata.file_metadata();
    let rows = metadata.row_groups().iter().fold(0, |sum: i64, group| sum.saturating_add(group.num_rows()));
    if rows == file.num_rows() {
        return metadata;
    }
    let (writer, notes) = (file.created_by().map(str::to_owned), file.key_value_metadata().cloned());
    let file =
        FileMetaData::new(file.version(), rows, writer, notes, file.schema_descr_ptr(), file.column_orders().cloned());
    ParquetMetaData::new(file, metadata.row_groups().to_vec())
}

/// The type in which a column is read.
fn as_read(noted: &Field, stored: &TypePtr) -> Field {
    noted.clone().with_data_type(type_as_read(noted.data_type(), &mut leaves(stored).into_iter()))
}

fn type_as_read<'a>(noted: &DataType, leaves: &mut impl Iterator<Item = &'a parquet::schema::types::Type>) -> DataType {
    if noted.is_nested() {
        let parts = Vec::from_iter(parts_of(noted).iter().map(|part| type_as_read(part.data_type(), leaves)));
        return with_types(noted, parts.into_iter());
    }
    match noted {
        // Spark's timestamps, in microseconds. In nanoseconds, those after 2262 would wrap around.
        _ if leaves.next().is_some_and(is_int96) => Type::Timestamp.arrow(),
        // The reader cannot make a dictionary of every type, nor of more values than the noted keys can count.
        DataType::Dictionary(_, values) if values.is_string() => DataType::Utf8View,
        DataType::Dictionary(_, values) => values.as_ref().clone(),
        DataType::Utf8 | DataType::LargeUtf8 => DataType::Utf8View,
        other => other.clone(),
    }
}

impl AsyncFileReader for Ranges {
    fn get_bytes(&mut self, range: Range<u64>) -> BoxFuture<'_, ParquetResult<Bytes>> {
        self.get_byte_ranges(vec![range]).map(|ranges| Ok(ranges?.remove(0))).boxed()
    }

    fn get_byte_ranges(&mut self, ranges: Vec<Range<u64>>) -> BoxFuture<'_, ParquetResult<Vec<Bytes>>> {
        async move {
            if let Some(held) = ranges.iter().map(|range| self.held.get(range).cloned()).collect() {
                return Ok(held);
            }
            // The file itself gives the ranges, and what they ask for is allocated.
            let asked =
                ranges.iter().fold(0, |sum: u64, range| sum.saturating_add(range.end.wrapping_sub(range.start)));
            if ranges.iter().any(|range| range.end > self.bytes) || asked > MAX_ROW_GROUP_BYTES {
                return Err(ParquetError::EOF("its footer points outside it".into()));
            }
            let read = self.content.clone().ranges(ranges.clone()).await;
            let read = read.map_err(|cause| ParquetError::External(cause.into()))?;
            let is_sound = |(range, bytes): (&Range<u64>, &Bytes)| {
                self.columns.get(range).is_none_or(|uncompressed| pages::are_plausible(bytes, *uncompressed))
            };
            match ranges.iter().zip(&read).all(is_sound) {
                true => Ok(read),
                false => Err(ParquetError::General("the header of a page is damaged".into())),
            }
        }
        .boxed()
    }

    fn get_metadata<'a>(
        &'a mut self,
        _: Option<&'a ArrowReaderOptions>,
    ) -> BoxFuture<'a, ParquetResult<Arc<ParquetMetaData>>> {
        async move {
            let footer = self.encoded_footer().await?;
            schema::check(&footer).map_err(|cause| ParquetError::External(cause.into()))?;
            Ok(Arc::new(with_true_total(ParquetMetaDataReader::decode_metadata(&footer)?)))
        }
        .boxed()
    }
}
