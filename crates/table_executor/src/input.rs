//! Where rows come from.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use algebra::Source;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use bytes::Bytes;
use datafusion::execution::TaskContext;
use exact::Result;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parquet::arrow::arrow_reader::ArrowReaderOptions;
use parquet::arrow::async_reader::AsyncFileReader;
use parquet::arrow::{ParquetRecordBatchStreamBuilder, ProjectionMask};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};

use crate::failure::{ours, theirs};
use crate::step::Step;
use crate::{BATCH_ROWS, Batches, batch};

/// So much of a Parquet file's end is read at first, which nearly always holds its metadata.
const FOOTER_GUESS_BYTES: usize = 16 << 10;

/// Starts a scan of the columns at these positions, which ascend. Without columns, batches still count rows.
pub type Scan = Arc<dyn Fn(&[usize]) -> Result<Batches> + Send + Sync>;

/// Immutable bytes. Whoever provides them answers for their integrity.
#[async_trait]
pub trait File: Send + Sync {
    /// The file's length.
    fn bytes(&self) -> u64;

    /// Exactly this range of it.
    async fn read(&self, range: Range<u64>) -> Result<Bytes>;

    /// The reader has done for now, so whatever is held open for it can go.
    fn close(&self) {}
}

/// Where a source's rows are. Columns go by position, whatever their names.
#[derive(Clone)]
pub enum Input {
    Parquet(Vec<Arc<dyn File>>),
    /// A join to a single batch may be made by looking rows up in it.
    Batches(Vec<RecordBatch>),
    Scan(Scan),
}

pub type Inputs = BTreeMap<Source, Input>;

impl Input {
    fn scan(&self, positions: Vec<usize>) -> Result<Batches> {
        Ok(match self.clone() {
            Input::Scan(scan) => scan(&positions)?,
            Input::Batches(all) => stream::iter(all).map(move |rows| rows.project(&positions).map_err(ours)).boxed(),
            Input::Parquet(files) => {
                stream::iter(files).then(move |file| read_parquet(file, positions.clone())).try_flatten().boxed()
            }
        })
    }
}

async fn read_parquet(file: Arc<dyn File>, positions: Vec<usize>) -> Result<Batches> {
    let builder = ParquetRecordBatchStreamBuilder::new(ParquetFile(file)).await.map_err(ours)?;
    let mask = ProjectionMask::roots(builder.parquet_schema(), positions);
    let batches = builder.with_projection(mask).with_batch_size(BATCH_ROWS).build().map_err(ours)?;
    Ok(batches.map_err(ours).boxed())
}

struct ParquetFile(Arc<dyn File>);

impl AsyncFileReader for ParquetFile {
    fn get_bytes(&mut self, range: Range<u64>) -> BoxFuture<'_, ParquetResult<Bytes>> {
        self.0.read(range).map(|read| read.map_err(|error| ParquetError::External(theirs(error).into()))).boxed()
    }

    fn get_metadata<'a>(
        &'a mut self,
        _: Option<&'a ArrowReaderOptions>,
    ) -> BoxFuture<'a, ParquetResult<Arc<ParquetMetaData>>> {
        let bytes = self.0.bytes();
        let reader = ParquetMetaDataReader::new().with_prefetch_hint(Some(FOOTER_GUESS_BYTES));
        reader.load_and_finish(self, bytes).map(|metadata| metadata.map(Arc::new)).boxed()
    }
}

impl Drop for ParquetFile {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// The leaf of every plan.
pub(crate) struct Read {
    pub input: Input,
    pub positions: Vec<usize>,
    pub schema: SchemaRef,
}

impl fmt::Debug for Read {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Read {:?}", self.positions)
    }
}

impl Step for Read {
    fn start(self: Arc<Self>, _: Vec<Batches>, _: Arc<TaskContext>) -> Result<Batches> {
        let batches = self.input.scan(self.positions.clone())?;
        let slices = batches.map_ok(|rows| stream::iter(slices(rows).map(Ok))).try_flatten();
        Ok(slices
            .and_then(move |rows| {
                let rows = batch(&self.schema, rows.columns().to_vec(), rows.num_rows());
                async move {
                    // Here other statements get their turn on the core, and a dropped stream stops.
                    tokio::task::yield_now().await;
                    rows
                }
            })
            .boxed())
    }
}

/// The rows in batches of the usual size.
pub(crate) fn slices(rows: RecordBatch) -> impl Iterator<Item = RecordBatch> {
    let all = rows.num_rows();
    (0..all).step_by(BATCH_ROWS).map(move |start| rows.slice(start, BATCH_ROWS.min(all - start)))
}
