//! Runs plans on DataFusion, with our arithmetic.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use algebra::{Plan, Source};
use arrow::array::RecordBatch;
use arrow::datatypes::{Field, Schema, SchemaRef};
use exact::{Result, Type};
use futures::stream::BoxStream;

/// Rows whose columns are of the types [`Type::arrow`]. Dropping the stream cancels the work behind it.
pub type Batches = BoxStream<'static, Result<RecordBatch>>;

/// Starts a scan of the columns at these positions, in this order. Without columns, batches still count rows.
pub type Scan = Arc<dyn Fn(&[usize]) -> Result<Batches> + Send + Sync>;

/// Where a source's rows are. Columns go by position, whatever their names.
#[derive(Clone)]
pub enum Input {
    Parquet(Vec<PathBuf>),
    Batches(Vec<RecordBatch>),
    Scan(Scan),
}

pub type Inputs = BTreeMap<Source, Input>;

/// A schema for rows of these types.
pub fn schema(types: impl IntoIterator<Item = Type>) -> SchemaRef {
    let field = |(position, ty): (usize, Type)| Field::new(format!("c{position}"), ty.arrow(), true);
    Arc::new(Schema::new(types.into_iter().enumerate().map(field).collect::<Vec<_>>()))
}

/// A node's one executor. Its clones share a pool of memory.
#[derive(Clone)]
pub struct Executor {}

impl Executor {
    /// Work that would pass `memory_bytes` spills into `spill_dir`, or fails with class 53 where it cannot.
    pub fn new(memory_bytes: usize, spill_dir: &Path) -> Result<Executor> {
        todo!("{memory_bytes} {spill_dir:?}")
    }

    /// The rows of a plan without parameters or `Vary`. With a `parallelism` of 1 the work is done by whoever polls
    /// the stream; otherwise it is spawned on that Tokio runtime.
    pub fn run(&self, plan: &Plan, inputs: &Inputs, parallelism: usize) -> Result<Batches> {
        todo!("{plan} {} {parallelism}", inputs.len())
    }
}
