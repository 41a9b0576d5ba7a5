//! Where rows come from.

use std::collections::BTreeMap;
use std::fmt;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use algebra::Source;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::execution::TaskContext;
use exact::Result;
use futures::{StreamExt, TryStreamExt, stream};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use crate::failure::ours;
use crate::step::Step;
use crate::{BATCH_ROWS, Batches, batch};

/// Starts a scan of the columns at these positions, which ascend. Without columns, batches still count rows.
pub type Scan = Arc<dyn Fn(&[usize]) -> Result<Batches> + Send + Sync>;

/// Where a source's rows are. Columns go by position, whatever their names.
#[derive(Clone)]
pub enum Input {
    Parquet(Vec<PathBuf>),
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
            Input::Parquet(paths) => {
                stream::iter(paths).map(move |path| read_parquet(&path, &positions)).try_flatten().boxed()
            }
        })
    }
}

fn read_parquet(path: &Path, positions: &[usize]) -> Result<Batches> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(File::open(path).map_err(ours)?).map_err(ours)?;
    let mask = ProjectionMask::roots(builder.parquet_schema(), positions.iter().copied());
    let reader = builder.with_projection(mask).with_batch_size(BATCH_ROWS).build().map_err(ours)?;
    Ok(stream::iter(reader).map_err(ours).boxed())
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
        let pieces = batches.map_ok(|rows| stream::iter(pieces(rows).map(Ok))).try_flatten();
        Ok(pieces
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

fn pieces(rows: RecordBatch) -> impl Iterator<Item = RecordBatch> {
    let all = rows.num_rows();
    (0..all).step_by(BATCH_ROWS).map(move |start| rows.slice(start, BATCH_ROWS.min(all - start)))
}
