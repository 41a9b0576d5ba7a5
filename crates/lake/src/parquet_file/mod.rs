//! Another program's Parquet file. Loads and external tables both read it here.
//!
//! Its values come as its writer meant them, and all of them come or there is an error. An error that is not the store's does
//! not name the file, which is left to the caller.

mod batches;
mod bounds;
mod conventions;
mod int96;
mod pages;
mod pandas;
mod ranges;
mod schema;
pub(crate) mod thrift;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Schema};
use exact::{Code, Error, Result, Type, Value};
use futures::FutureExt;
use itertools::Itertools;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReader};
use parquet::arrow::async_reader::AsyncFileReader;
use parquet::arrow::{ParquetRecordBatchStreamBuilder, ProjectionMask};
use parquet::errors::Result as ParquetResult;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};

pub(crate) use self::bounds::{noted_bounds, value_of};
pub(crate) use self::conventions::uuids_as_text;
use self::conventions::{Convention, Footer, type_of};
use self::pandas::RangeIndex;
use self::ranges::Ranges;
use crate::files::Content;

/// A row group is fetched whole.
const MAX_ROW_GROUP_BYTES: u64 = 512 << 20;

/// One whose footer has been read.
pub struct ParquetFile {
    ranges: Ranges,
    footer: ArrowReaderMetadata,
    fields: Vec<StoredField>,
    /// For each field that is stored.
    conventions: Vec<Convention>,
    /// The last field, if that is not.
    /// For the fields after those that are stored.
    indexes: Vec<RangeIndex>,
}

/// One of a file's outermost columns.
#[derive(Clone, Debug)]
pub struct StoredField {
    pub name: String,
    /// The type that holds its values. One of only NULLs has none.
    pub ty: Result<Option<Type>>,
    pub(crate) id: Option<i32>,
    pub(crate) read_as: DataType,
    /// False if only the footer gives its values.
    pub(crate) is_stored: bool,
}

impl ParquetFile {
    /// Reads the footer of a file of so many bytes.
    pub async fn open(content: Arc<dyn Content>, bytes: u64) -> Result<Arc<ParquetFile>> {
        contain(async {
            let mut ranges = Ranges::new(content, bytes);
            let footer = ranges.footer().await?;
            let notes = Footer::of(footer.metadata().file_metadata());
            let both = footer.schema().fields().iter().zip(footer.parquet_schema().root_schema().get_fields());
            let described = both.map(|(read, stored)| {
                let id = stored.get_basic_info().has_id().then(|| stored.get_basic_info().id());
                let (name, read_as) = (read.name().clone(), read.data_type().clone());
                let convention = notes.convention(stored, read.data_type());
                (StoredField { name, ty: type_of(read, &convention), id, read_as, is_stored: true }, convention)
            });
            let (mut fields, conventions): (Vec<_>, _) = described.unzip();
            let mut indexes = notes.range_indexes(footer.metadata().file_metadata().num_rows() as u64);
            indexes.retain(|index| fields.iter().all(|field| field.name != index.name));
            // A program that has taken a column out, to partition by it, has also dealt the rows anew.
            indexes.retain(|index| index.columns_beside <= fields.len());
            fields.extend(indexes.iter().map(|index| StoredField {
                name: index.name.clone(),
                ty: Ok(Some(Type::Int8)),
                id: None,
                read_as: DataType::Int64,
                is_stored: false,
            }));
            Ok(Arc::new(ParquetFile { ranges, footer, fields, conventions, indexes }))
        })
        .await
    }

    /// Takes its integers for just that, as a table's format does that gives them their types.
    pub(crate) fn ignore_extensions(&mut self) {
        for ((field, convention), read) in
            self.fields.iter_mut().zip(&mut self.conventions).zip(self.footer.schema().fields())
        {
            convention.make_literal();
            field.ty = type_of(read, convention);
        }
    }

    /// Whether each value of a field is a float, or an integer that a `double precision` holds. It is read where the footer
    /// does not tell.
    pub async fn fits_a_float(self: &Arc<Self>, field: usize) -> Result<bool> {
        let ty = match self.fields[field].ty.clone()? {
            Some(ty) if ty == Type::Int8 || ty.is_numeric() => ty,
            ty => return Ok(ty.is_none_or(|ty| ty.is_float() || ty.is_integer())),
        };
        let is_small =
            |text: String| text.parse::<i64>().is_ok_and(|it| it.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS);
        let fits = |value: Value| value.to_text(ty).is_none_or(is_small);
        for (group, bounds) in self.bounds(field, ty).into_iter().enumerate() {
            let all_fit = match bounds.range {
                Some((least, most)) => fits(least) && fits(most),
                None => self.clone().fetch(group, vec![field]).await?.process_results(|mut batches| {
                    batches.all(|batch| {
                        let values = exact::Vector::from_foreign(batch.column(0), ty);
                        values.is_ok_and(|values| (0..batch.num_rows()).all(|row| fits(values.value(row))))
                    })
                })?,
            };
            if !all_fit {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn fields(&self) -> &[StoredField] {
        &self.fields
    }

    pub fn row_groups(&self) -> &[RowGroupMetaData] {
        self.footer.metadata().row_groups()
    }

    pub(crate) fn rows(&self) -> u64 {
        self.footer.metadata().file_metadata().num_rows() as u64
    }

    /// The sum of some size over these fields of a row group.
    pub(crate) fn bytes_of(&self, group: usize, fields: &[usize], size: fn(&ColumnChunkMetaData) -> i64) -> u64 {
        self.leaves_of(group, fields).fold(0, |sum: u64, leaf| sum.saturating_add(size(leaf).max(0) as u64))
    }

    fn leaves_of(&self, group: usize, fields: &[usize]) -> impl Iterator<Item = &ColumnChunkMetaData> {
        let is_read =
            |leaf: usize| fields.binary_search(&self.footer.parquet_schema().get_column_root_idx(leaf)).is_ok();
        let read = self.row_groups()[group].columns().iter().enumerate().filter(move |(leaf, _)| is_read(*leaf));
        read.map(|(_, leaf)| leaf)
    }

    /// Whole columns for another reader, whose pages have been checked as they are for ours.
    pub(crate) async fn checked(&self, columns: Vec<std::ops::Range<u64>>) -> Result<Vec<bytes::Bytes>> {
        contain(self.ranges.of(self.row_groups()).get_byte_ranges(columns)).await
    }

    /// Fetches these fields of a row group. They must ascend.
    pub async fn fetch(self: Arc<Self>, group: usize, mut fields: Vec<usize>) -> Result<Decoder> {
        let next_row = self.row_groups()[..group].iter().map(|group| group.num_rows() as u64).sum();
        let indexes = fields.split_off(fields.partition_point(|field| self.fields[*field].is_stored));
        if self.bytes_of(group, &fields, ColumnChunkMetaData::compressed_size) > MAX_ROW_GROUP_BYTES {
            let message = format!("the file has a row group of more than {} MiB", MAX_ROW_GROUP_BYTES >> 20);
            return Err(Error::new(Code::LIMIT_EXCEEDED, message).with_hint("Write it with smaller row groups."));
        }
        let rows = self.row_groups()[group].num_rows() as u64;
        let fetching = async {
            if rows == 0 {
                return Ok(None);
            }
            let mut ranges = self.ranges.of(&self.row_groups()[group..=group]);
            let leaves = ranges.hold(self.leaves_of(group, &fields).collect()).await?;
            let builder = ParquetRecordBatchStreamBuilder::new_with_metadata(ranges, self.footer.clone())
                .with_row_groups(vec![group])
                .with_projection(ProjectionMask::roots(self.footer.parquet_schema(), fields.iter().copied()))
                .with_batch_size(batches::rows_at_once(&leaves, rows)?);
            builder.build()?.next_row_group().await
        };
        Ok(Decoder { reader: contain(fetching).await?, file: self, fields, indexes, next_row, rows_left: rows })
    }
}

/// The batches of a row group whose bytes are at hand. After an error it yields nothing more.
pub struct Decoder {
    file: Arc<ParquetFile>,
    fields: Vec<usize>,
    reader: Option<ParquetRecordBatchReader>,
    rows_left: u64,
    /// The fields to give that are not stored.
    indexes: Vec<usize>,
    /// Its place in the file.
    next_row: u64,
}

impl Decoder {
    fn decode(&mut self) -> Result<Option<RecordBatch>> {
        let decoded = unless_it_panics(|| self.reader.as_mut().and_then(Iterator::next).transpose());
        let stored = match decoded.ok_or_else(|| malformed("the file is damaged"))?.map_err(malformed)? {
            None if self.rows_left == 0 => return Ok(None),
            Some(stored) if stored.num_rows() as u64 <= self.rows_left => stored,
            _ => return Err(malformed("its pages do not have as many rows as its footer says")),
        };
        self.rows_left -= stored.num_rows() as u64;
        let as_meant = |(array, field): (&ArrayRef, &usize)| self.file.conventions[*field].apply(array);
        let mut columns: Vec<_> = stored.columns().iter().zip(&self.fields).map(as_meant).try_collect()?;
        let rows = self.next_row..self.next_row + stored.num_rows() as u64;
        let index = |field: &usize| &self.file.indexes[field - self.file.conventions.len()];
        columns.extend(self.indexes.iter().map(|field| index(field).values(rows.clone())));
        self.next_row = rows.end;
        batch_of(columns, stored.num_rows()).map(Some)
    }
}

impl Iterator for Decoder {
    type Item = Result<RecordBatch>;

    fn next(&mut self) -> Option<Result<RecordBatch>> {
        self.decode().inspect_err(|_| (self.reader, self.rows_left) = (None, 0)).transpose()
    }
}

pub(crate) fn batch_of(columns: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
    let fields = columns.iter().map(|array| Field::new("", array.data_type().clone(), true)).collect_vec();
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(Arc::new(Schema::new(fields)), columns, &options).map_err(Error::internal)
}

/// The Parquet reader panics on some damaged files, and those are only bad input. What it has touched must be dropped after an error.
async fn contain<T>(reading: impl Future<Output = ParquetResult<T>>) -> Result<T> {
    scheduler::contain_panics(reading).await.ok_or_else(|| malformed("the file is damaged"))?.map_err(|cause| {
        let ours = std::error::Error::source(&cause).and_then(|source| source.downcast_ref::<Error>()).cloned();
        ours.unwrap_or_else(|| malformed(cause))
    })
}

/// The same for any decoder that does not wait.
pub(crate) fn unless_it_panics<T>(decode: impl FnOnce() -> T) -> Option<T> {
    scheduler::contain_panics(async { decode() }).now_or_never().flatten()
}

/// The error for a file that is there, and makes no sense.
pub(crate) fn malformed(cause: impl std::fmt::Display) -> Error {
    Error::new(Code::BAD_COPY, cause.to_string())
}
