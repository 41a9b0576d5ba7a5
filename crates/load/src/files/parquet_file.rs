//! The rows of another program's Parquet file.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Schema};
use bytes::Bytes;
use dataflow::Batches;
use exact::{Code, Error, Result, Type};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use itertools::Itertools;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::arrow::async_reader::AsyncFileReader;
use parquet::arrow::{ParquetRecordBatchStreamBuilder, ProjectionMask};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData,
};
use parquet::schema::types::TypePtr;

use super::conventions::{Convention, Footer, is_int96, type_of};
use super::{Content, File, pages};
use crate::names::places_of;
use crate::paths::with_folder_values;
use crate::target::Target;

const BATCH_BYTES: i64 = 1 << 20;
const MAX_BATCH_ROWS: i64 = 16 << 10;
/// A row group is fetched whole.
const MAX_ROW_GROUP_BYTES: i64 = 512 << 20;

pub(super) async fn read(
    content: Arc<dyn Content>,
    file: &File,
    target: Arc<Target>,
    origin: String,
) -> Result<Batches> {
    let malformed = {
        let (target, origin) = (target.clone(), origin.clone());
        move |cause: ParquetError| {
            let ours = std::error::Error::source(&cause).and_then(|source| source.downcast_ref::<Error>()).cloned();
            ours.unwrap_or_else(|| target.refusal(Error::new(Code::BAD_COPY, format!("{cause}")), &origin))
        }
    };
    let ranges = Ranges { content, bytes: file.bytes, columns: HashMap::new() };
    let builder = contain(ranges.open()).await.map_err(&malformed)?;
    let (fields, stored) = (builder.schema().fields(), builder.parquet_schema().root_schema().get_fields());
    let names = fields.iter().map(|field| field.name().as_str()).collect_vec();
    let mut target = with_folder_values(&target, &file.paths(), |column| !places_of(column, &names).is_empty())?;
    let places = target.find_among(&names).map_err(|error| target.refusal(error, &origin))?;
    // Only these are fetched, and they come in the file's order.
    let wanted = places.iter().copied().sorted().collect_vec();
    let places = places.iter().map(|place| wanted.partition_point(|other| other < place)).collect();
    let metadata = builder.metadata().clone();
    let footer = contain(async { Ok(Footer::of(metadata.file_metadata())) }).await.map_err(&malformed)?;
    let conventions =
        wanted.iter().map(|&place| footer.convention(&stored[place], fields[place].data_type())).collect_vec();
    let projection = ProjectionMask::roots(builder.parquet_schema(), wanted);
    let bytes_of = |group: &RowGroupMetaData, size: fn(&ColumnChunkMetaData) -> i64| {
        let read = group.columns().iter().enumerate().filter(|(leaf, _)| projection.leaf_included(*leaf));
        read.fold(0, |sum: i64, (_, column)| sum.saturating_add(size(column)))
    };
    let groups = builder.metadata().row_groups();
    if groups.iter().any(|group| bytes_of(group, ColumnChunkMetaData::compressed_size) > MAX_ROW_GROUP_BYTES) {
        let message = format!("{origin} has a row group of more than {} MiB", MAX_ROW_GROUP_BYTES >> 20);
        return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("Write it with smaller row groups."));
    }
    let row_bytes = groups
        .iter()
        .map(|group| bytes_of(group, ColumnChunkMetaData::uncompressed_size) / group.num_rows().max(1))
        .max();
    let batch_rows = (BATCH_BYTES / row_bytes.unwrap_or(1).max(1)).clamp(1, MAX_BATCH_ROWS);
    let rows = builder.metadata().file_metadata().num_rows();
    let batches =
        builder.with_projection(projection).with_batch_size(batch_rows as usize).build().map_err(&malformed)?;
    let batches = futures::stream::try_unfold((batches, rows), async |(mut batches, rows_left)| {
        match contain(batches.try_next()).await? {
            Some(batch) => {
                let rows_left = rows_left.saturating_sub(batch.num_rows() as i64);
                Ok(Some((batch, (batches, rows_left))))
            }
            None if rows_left == 0 => Ok(None),
            None => Err(ParquetError::General("its pages do not have as many rows as its footer says".into())),
        }
    });
    let mut adopt = target.clone().adopter(places, origin.clone());
    let adopt = move |stored: Result<RecordBatch>| {
        adopt(as_meant(&stored?, &conventions).map_err(|error| target.refusal(error, &origin))?)
    };
    Ok(batches.map_err(malformed).map(adopt).boxed())
}

/// The file's columns, each with the type that holds its values. One of only NULLs has none.
pub(super) async fn columns(content: Arc<dyn Content>, file: &File) -> Result<Vec<(String, Result<Option<Type>>)>> {
    let opening = contain(Ranges { content, bytes: file.bytes, columns: HashMap::new() }.open());
    let builder = opening.await.map_err(|cause| Error::new(Code::BAD_COPY, cause.to_string()))?;
    let fields = builder.schema().fields().iter().zip(builder.parquet_schema().root_schema().get_fields());
    Ok(fields.map(|(field, stored)| (field.name().clone(), type_of(field, stored))).collect())
}

fn as_meant(stored: &RecordBatch, conventions: &[Convention]) -> Result<RecordBatch> {
    let columns: Vec<_> =
        stored.columns().iter().zip(conventions).map(|(array, convention)| convention.apply(array)).try_collect()?;
    let fields = columns.iter().map(|array| Field::new("", array.data_type().clone(), true)).collect_vec();
    let options = RecordBatchOptions::new().with_row_count(Some(stored.num_rows()));
    RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options).map_err(Error::internal)
}

/// A Parquet file, read a range at a time.
struct Ranges {
    content: Arc<dyn Content>,
    bytes: u64,
    /// For the range of each column of each row group, its size when uncompressed.
    columns: HashMap<Range<u64>, i64>,
}

impl Ranges {
    async fn open(mut self) -> ParquetResult<ParquetRecordBatchStreamBuilder<Ranges>> {
        let noted = ArrowReaderMetadata::load_async(&mut self, ArrowReaderOptions::new()).await?;
        let stored = noted.parquet_schema().root_schema().get_fields();
        if stored.len() != noted.schema().fields().len() {
            return Err(ParquetError::General("its schema has a group without columns".into()));
        }
        let fields = noted.schema().fields().iter().zip(stored).map(|(field, column)| as_read(field, column));
        let schema = Schema::new(fields.collect::<Vec<_>>());
        let footer = match schema.fields() == noted.schema().fields() {
            true => noted,
            false => {
                let options = ArrowReaderOptions::new().with_schema(Arc::new(schema));
                ArrowReaderMetadata::try_new(noted.metadata().clone(), options)?
            }
        };
        for column in footer.metadata().row_groups().iter().flat_map(|group| group.columns()) {
            let (start, bytes) = column.byte_range();
            self.columns.insert(start..start.saturating_add(bytes), column.uncompressed_size());
        }
        Ok(ParquetRecordBatchStreamBuilder::new_with_metadata(self, footer))
    }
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
    noted.clone().with_data_type(match noted.data_type() {
        // Spark's timestamps, in microseconds. In nanoseconds, those after 2262 would wrap around.
        _ if is_int96(stored) => Type::Timestamp.arrow(),
        // The reader cannot make a dictionary of every type, nor of more values than the noted keys can count.
        DataType::Dictionary(_, values) if values.is_string() => DataType::Utf8View,
        DataType::Dictionary(_, values) => values.as_ref().clone(),
        other => other.clone(),
    })
}

impl AsyncFileReader for Ranges {
    fn get_bytes(&mut self, range: Range<u64>) -> BoxFuture<'_, ParquetResult<Bytes>> {
        self.get_byte_ranges(vec![range]).map(|ranges| Ok(ranges?.remove(0))).boxed()
    }

    fn get_byte_ranges(&mut self, ranges: Vec<Range<u64>>) -> BoxFuture<'_, ParquetResult<Vec<Bytes>>> {
        async move {
            // The file itself gives the ranges, and what they ask for is allocated.
            let asked =
                ranges.iter().fold(0, |sum: u64, range| sum.saturating_add(range.end.wrapping_sub(range.start)));
            if ranges.iter().any(|range| range.end > self.bytes) || asked > MAX_ROW_GROUP_BYTES as u64 {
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
        let bytes = self.bytes;
        ParquetMetaDataReader::new()
            .load_and_finish(self, bytes)
            .map(|metadata| metadata.map(with_true_total).map(Arc::new))
            .boxed()
    }
}

/// The Parquet reader panics on some damaged files, and those are only bad input. What it has touched must be dropped after an error.
async fn contain<T>(reading: impl Future<Output = ParquetResult<T>>) -> ParquetResult<T> {
    let damaged = || Err(ParquetError::General("the file is damaged".into()));
    scheduler::contain_panics(reading).await.unwrap_or_else(damaged)
}
