//! Keeps DataFusion's operators within a statement's bounds.
//!
//! They know nothing of the [`governor`], so between two of our steps they can be neither stopped nor refused memory. We
//! see to it that they never get far: every batch that enters or leaves a step passes a checkpoint, and is cut into
//! smaller ones if its values are long. Rows that merely point at one long text count in full, since a sort or a
//! message would copy it for each.

use std::any::Any;
use std::panic::resume_unwind;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::DataType;
use datafusion::common::runtime::{JoinSetTracer, set_join_set_tracer};
use datafusion::execution::TaskContext;
use exact::Result;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use crate::step::{Operator, Step, StepExec};
use crate::{Batches, batch, compact};

/// What the texts and long numbers of a batch may take together, unless it has a single row.
pub const BATCH_BYTES_MAX: usize = 8 << 20;

/// The same rows, in batches of at most [`BATCH_BYTES_MAX`].
pub(crate) fn bounded(batches: Batches) -> Batches {
    batches.map_ok(|batch| stream::iter(pieces(batch))).try_flatten().boxed()
}

/// The same for one batch.
pub(crate) fn pieces(batch: RecordBatch) -> impl Iterator<Item = Result<RecordBatch>> {
    let mut stack = vec![batch];
    std::iter::from_fn(move || {
        governor::checkpoint();
        let mut first = stack.pop()?;
        while first.num_rows() > 1 && first.columns().iter().map(long_bytes).sum::<usize>() > BATCH_BYTES_MAX {
            let half = first.num_rows() / 2;
            stack.push(first.slice(half, first.num_rows() - half));
            first = first.slice(0, half);
        }
        Some(Ok(first))
    })
}

/// What the rows take. A slice would report the whole buffer that it is cut from.
pub(crate) fn size_bytes(rows: &RecordBatch) -> usize {
    rows.columns().iter().map(|array| size_of::<u128>() * rows.num_rows() + long_bytes(array)).sum()
}

pub(crate) fn long_bytes(array: &ArrayRef) -> usize {
    match array.data_type() {
        DataType::Utf8View if !array.as_string_view().data_buffers().is_empty() => {
            array.as_string_view().total_buffer_bytes_used()
        }
        DataType::BinaryView if !array.as_binary_view().data_buffers().is_empty() => {
            array.as_binary_view().total_buffer_bytes_used()
        }
        _ => 0,
    }
}

/// Stands above a scan, and above a join, which can make rows for hours from what it has read already. It gives the
/// thread back after each batch, so that the job is resumed at the priority that it has come down to.
#[derive(Debug)]
pub(crate) struct Pause;

impl Pause {
    pub fn after(operator: Operator) -> Operator {
        let schema = operator.schema();
        StepExec::operator(Arc::new(Pause), vec![operator], schema)
    }
}

impl Step for Pause {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, _: Arc<TaskContext>) -> Result<Batches> {
        let pause = |rows| async {
            tokio::task::yield_now().await;
            rows
        };
        Ok(inputs.remove(0).then(pause).boxed())
    }
}

/// Stands below a sort, which counts against its memory all the text that each batch keeps alive. The slices of one large
/// batch would each count all of it.
#[derive(Debug)]
pub(crate) struct Compact;

impl Compact {
    pub fn after(operator: Operator) -> Operator {
        let schema = operator.schema();
        StepExec::operator(Arc::new(Compact), vec![operator], schema)
    }
}

impl Step for Compact {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, _: Arc<TaskContext>) -> Result<Batches> {
        let compacted =
            |rows: RecordBatch| batch(&rows.schema(), rows.columns().iter().map(compact).collect(), rows.num_rows());
        Ok(inputs.remove(0).map(move |rows| compacted(rows?)).boxed())
    }
}

/// Has every task that DataFusion spawns for a statement run as a job of that statement, and not on Tokio's threads.
pub(crate) fn adopt_spawned_tasks() {
    // It is one setting for the whole process, so only the first executor has anything to do.
    set_join_set_tracer(&Adopter).ok();
}

struct Adopter;

type Erased = Box<dyn Any + Send>;

impl JoinSetTracer for Adopter {
    fn trace_future(&self, task: BoxFuture<'static, Erased>) -> BoxFuture<'static, Erased> {
        // A task that was stopped has no output to give. Tokio hands the unwinding to whoever waits for it.
        scheduler::adopt(task).map(|outcome| outcome.unwrap_or_else(|reason| resume_unwind(Box::new(reason)))).boxed()
    }

    /// These only read and write files.
    fn trace_block(&self, work: Box<dyn FnOnce() -> Erased + Send>) -> Box<dyn FnOnce() -> Erased + Send> {
        work
    }
}
