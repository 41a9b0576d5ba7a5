//! Where rows come from.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use algebra::Source;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::execution::TaskContext;
use exact::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::failure::ours;
use crate::scan::TableFile;
use crate::step::Step;
use crate::{Batches, batch};

/// Starts a scan of the columns at these positions, which ascend. Without columns, batches still count rows.
pub type Scan = Arc<dyn Fn(&[usize]) -> Result<Batches> + Send + Sync>;

/// Where a source's rows are. Columns go by position, whatever their names.
#[derive(Clone)]
pub enum Input {
    Parquet(Vec<TableFile>),
    Batches(Vec<RecordBatch>),
    Scan(Scan),
}

/// The rows of each source that a plan scans.
pub type Inputs = BTreeMap<Source, Input>;

impl Input {
    /// One that can be read once, with all its columns.
    pub(crate) fn once(batches: Batches) -> Input {
        let batches = Mutex::new(Some(batches));
        Input::Scan(Arc::new(move |_| batches.lock().take().ok_or_else(|| Error::internal("rows were read twice"))))
    }

    fn scan(&self, positions: Vec<usize>) -> Result<Batches> {
        Ok(match self.clone() {
            Input::Scan(scan) => scan(&positions)?,
            Input::Batches(all) => stream::iter(all).map(move |rows| rows.project(&positions).map_err(ours)).boxed(),
            Input::Parquet(_) => unreachable!("files have a scan of their own"),
        })
    }
}

/// Reads an input other than files.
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
    fn start(self: Arc<Self>, _: Vec<Batches>, context: Arc<TaskContext>) -> Result<Batches> {
        let batch_rows = context.session_config().batch_size();
        let batches = self.input.scan(self.positions.clone())?;
        let slices = batches.map_ok(move |rows| stream::iter(slices(rows, batch_rows).map(Ok))).try_flatten();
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
pub(crate) fn slices(rows: RecordBatch, batch_rows: usize) -> impl Iterator<Item = RecordBatch> {
    let all = rows.num_rows();
    (0..all).step_by(batch_rows).map(move |start| rows.slice(start, batch_rows.min(all - start)))
}
