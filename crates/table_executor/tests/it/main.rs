//! The executor, the optimiser and the stage planner, each held equal to a naive interpreter.

mod equivalence;
mod grouping;
mod naive;
mod random;
mod scanning;

use std::sync::LazyLock;

use algebra::{Plan, Thresholds};
use arrow::array::{RecordBatch, RecordBatchOptions};
use exact::{Result, Type, Value, Vector};
use futures::TryStreamExt;
use table_executor::{Executor, Input, Inputs, Options};

type Rows = Vec<Vec<Value>>;

static RUNTIME: LazyLock<tokio::runtime::Runtime> =
    LazyLock::new(|| tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap());

fn executor(memory_bytes: usize) -> (Executor, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Executor::new(memory_bytes, dir.path()).unwrap(), dir)
}

fn input(rows: &[Vec<Value>], types: &[Type], batch_rows: usize) -> Input {
    let batch = |rows: &[Vec<Value>]| {
        let array = |(place, ty): (usize, &Type)| {
            Vector::from_values(&rows.iter().map(|row| row[place].clone()).collect::<Vec<_>>(), *ty).to_arrow()
        };
        let arrays = types.iter().enumerate().map(array).collect();
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        RecordBatch::try_new_with_options(table_executor::schema(types.to_vec()), arrays, &options).unwrap()
    };
    Input::Batches(rows.chunks(batch_rows).map(batch).collect())
}

fn types(plan: &Plan) -> Vec<Type> {
    plan.columns().iter().map(|column| column.ty).collect()
}

fn decode(batches: &[RecordBatch], types: &[Type]) -> Rows {
    let mut rows = vec![];
    for batch in batches {
        let vectors: Vec<_> = batch.columns().iter().zip(types).map(|(a, ty)| Vector::from_arrow(a, *ty)).collect();
        rows.extend((0..batch.num_rows()).map(|row| vectors.iter().map(|vector| vector.value(row)).collect()));
    }
    rows
}

fn run(executor: &Executor, plan: &Plan, inputs: &Inputs, parallelism: usize) -> Result<Rows> {
    let thresholds = if parallelism == 1 { Thresholds::FULL } else { Thresholds::shrunk_by(10_000) };
    run_with(executor, plan, inputs, Options { parallelism, thresholds, ..Options::default() })
}

fn run_with(executor: &Executor, plan: &Plan, inputs: &Inputs, options: Options) -> Result<Rows> {
    let batches: Vec<_> = RUNTIME.block_on(executor.run(plan.clone().into(), inputs.clone(), options).try_collect())?;
    Ok(decode(&batches, &types(plan)))
}

/// Rows in a form that can be compared whatever their order.
fn bag(rows: Rows) -> Vec<String> {
    let mut rows: Vec<_> = rows.iter().map(|row| format!("{row:?}")).collect();
    rows.sort();
    rows
}
