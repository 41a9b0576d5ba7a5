//! A table's files, and how DataFusion's scan reads their bytes.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use datafusion::datasource::listing::PartitionedFile;
use datafusion::datasource::physical_plan::ParquetFileReaderFactory;
use datafusion::datasource::physical_plan::parquet::RowGroupAccess;
use datafusion::datasource::physical_plan::parquet::metadata::CachedParquetMetaData;
use datafusion::execution::TaskContext;
use datafusion::execution::cache::cache_manager::CachedFileMetadataEntry;
use datafusion::physical_plan::metrics::ExecutionPlanMetricsSet;
use exact::{Result, Value};
use futures::FutureExt;
use futures::future::BoxFuture;
use parquet::arrow::arrow_reader::{ArrowReaderOptions, RowSelection};
use parquet::arrow::async_reader::AsyncFileReader;
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader, RowGroupMetaData};

use crate::failure::{ours, theirs};

/// So much of a Parquet file's end is read at first, which nearly always holds its metadata.
const FOOTER_GUESS_BYTES: usize = 16 << 10;

/// Immutable bytes. Whoever provides them answers for their integrity.
#[async_trait]
pub trait File: Send + Sync {
    /// A name that no file with other bytes has. Its footer is cached under it.
    fn name(&self) -> String;

    /// The file's length.
    fn bytes(&self) -> u64;

    /// Exactly this range of it.
    async fn read(&self, range: Range<u64>) -> Result<Bytes>;

    /// The reader has done for now, so whatever is held open for it can go.
    fn close(&self) {}

    /// The rows within a range that have not been deleted, in order.
    fn live_rows(&self, within: Range<usize>) -> Vec<Range<usize>> {
        vec![within]
    }
}

/// Some of a table's rows.
#[derive(Clone)]
pub struct TableFile {
    /// Parquet, with the first of the table's columns, as [`crate::schema`] has them.
    pub file: Arc<dyn File>,
    /// The value that all its rows have in each further column. One more column after those has each row's place in the file.
    pub constants: Vec<Value>,
}

/// A file whose footer has been read.
#[derive(Clone)]
pub(super) struct OpenFile {
    table_file: TableFile,
    pub footer: Arc<ParquetMetaData>,
}

impl OpenFile {
    pub async fn new(table_file: &TableFile, context: &TaskContext) -> Result<OpenFile> {
        let file = &table_file.file;
        let cache = context.runtime_env().cache_manager.get_file_metadata_cache();
        let object = PartitionedFile::new(file.name(), file.bytes()).object_meta;
        let cached = cache.get(&object.location).and_then(|entry| {
            Some(entry.file_metadata.as_any().downcast_ref::<CachedParquetMetaData>()?.parquet_metadata().clone())
        });
        if let Some(footer) = cached {
            return Ok(OpenFile { table_file: table_file.clone(), footer });
        }
        let mut reader = Reader { file: file.clone(), footer: None };
        let footer = reader.get_metadata(None).await.map_err(ours)?;
        let entry = CachedFileMetadataEntry::new(object.clone(), Arc::new(CachedParquetMetaData::new(footer.clone())));
        cache.put(&object.location, entry);
        Ok(OpenFile { table_file: table_file.clone(), footer })
    }

    /// How many of the table's columns it holds.
    pub fn stored_columns(&self) -> usize {
        self.footer.file_metadata().schema_descr().num_columns()
    }

    /// The value of the column at this position, if that is the same in all rows and is not stored.
    pub fn constant(&self, position: usize) -> Option<&Value> {
        position.checked_sub(self.stored_columns()).and_then(|place| self.table_file.constants.get(place))
    }

    /// For each row group, the rows that have not been deleted.
    pub fn live_rows(&self) -> Vec<RowGroupAccess> {
        let mut end = 0;
        let access = |row_group: &RowGroupMetaData| {
            let all = end..end + row_group.num_rows() as usize;
            end = all.end;
            match &self.table_file.file.live_rows(all.clone())[..] {
                [] => RowGroupAccess::Skip,
                [live] if *live == all => RowGroupAccess::Scan,
                live => {
                    let live = live.iter().map(|rows| rows.start - all.start..rows.end - all.start);
                    RowGroupAccess::Selection(RowSelection::from_consecutive_ranges(live, all.len()))
                }
            }
        };
        self.footer.row_groups().iter().map(access).collect()
    }

    /// What DataFusion is told of the file. [`OpenFile::of`] gets it back from that.
    pub fn partitioned(&self) -> PartitionedFile {
        let file = &self.table_file.file;
        PartitionedFile::new(file.name(), file.bytes()).with_extension(self.clone())
    }

    pub fn of(partitioned: &PartitionedFile) -> &OpenFile {
        partitioned.extension().expect("every file of a scan was opened first")
    }
}

/// Makes DataFusion read through [`File`], and not through an object store.
#[derive(Debug)]
pub(super) struct Readers;

impl ParquetFileReaderFactory for Readers {
    fn create_reader(
        &self,
        _partition: usize,
        partitioned: PartitionedFile,
        _footer_bytes: Option<usize>,
        _: &ExecutionPlanMetricsSet,
    ) -> datafusion::error::Result<Box<dyn AsyncFileReader + Send>> {
        let OpenFile { table_file, footer } = OpenFile::of(&partitioned).clone();
        Ok(Box::new(Reader { file: table_file.file, footer: Some(footer) }))
    }
}

struct Reader {
    file: Arc<dyn File>,
    /// Once it has been read.
    footer: Option<Arc<ParquetMetaData>>,
}

impl AsyncFileReader for Reader {
    fn get_bytes(&mut self, range: Range<u64>) -> BoxFuture<'_, ParquetResult<Bytes>> {
        self.file.read(range).map(|read| read.map_err(|error| ParquetError::External(theirs(error).into()))).boxed()
    }

    fn get_metadata<'a>(
        &'a mut self,
        _: Option<&'a ArrowReaderOptions>,
    ) -> BoxFuture<'a, ParquetResult<Arc<ParquetMetaData>>> {
        if let Some(footer) = &self.footer {
            return std::future::ready(Ok(footer.clone())).boxed();
        }
        let bytes = self.file.bytes();
        let reader = ParquetMetaDataReader::new().with_prefetch_hint(Some(FOOTER_GUESS_BYTES));
        reader.load_and_finish(self, bytes).map(|footer| footer.map(Arc::new)).boxed()
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.file.close();
    }
}
