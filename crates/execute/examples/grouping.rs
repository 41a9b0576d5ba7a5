//! Our aggregate against DataFusion's own, on one thread, over 15 million rows in memory.
//!
//!     cargo run --release -p execute --example grouping -- ours|theirs KEYS

use std::sync::Arc;
use std::time::Instant;

use algebra::{Fresh, Plan, Source};
use arrow::array::{ArrayRef, Int32Array, Int64Array, RecordBatch, StringViewArray};
use datafusion::functions_aggregate::expr_fn::{count, sum};
use datafusion::prelude::{SessionConfig, SessionContext, col, lit};
use exact::{Aggregate, Fold, Type};
use execute::{BATCH_ROWS, Executor, Input, Inputs};
use futures::TryStreamExt;
use rand::prelude::*;

const BATCHES: usize = 15_000_000 / BATCH_ROWS;
/// Each key's type, and how many values it takes.
const KEYS: [(Type, i32); 9] = [
    (Type::Text, 20),
    (Type::Int4, 12),
    (Type::Text, 5),
    (Type::Int4, 40),
    (Type::Int4, 4),
    (Type::Int8, 2),
    (Type::Int4, 2),
    (Type::Int8, 2),
    (Type::Int4, 2),
];

fn resident_peak() -> String {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.lines().find(|line| line.starts_with("VmHWM")).unwrap().into()
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let keys: usize = arguments[2].parse().unwrap();
    let columns = [&KEYS[..keys], &[(Type::Int4, 1000); 2]].concat();
    let schema = execute::schema(columns.iter().map(|(ty, _)| *ty));
    let mut rng = StdRng::seed_from_u64(1);
    let mut array = |(ty, values): &(Type, i32)| -> ArrayRef {
        let numbers = (0..BATCH_ROWS).map(|_| rng.random_range(0..*values));
        match ty {
            Type::Text => Arc::new(StringViewArray::from_iter_values(numbers.map(|n| format!("Region {n}")))),
            Type::Int4 => Arc::new(Int32Array::from_iter_values(numbers)),
            _ => Arc::new(Int64Array::from_iter_values(numbers.map(i64::from))),
        }
    };
    let batch = |_| RecordBatch::try_new(schema.clone(), columns.iter().map(&mut array).collect()).unwrap();
    let batches: Vec<_> = (0..BATCHES).map(batch).collect();
    let (before, started) = (resident_peak(), Instant::now());
    let groups = if arguments[1] == "ours" {
        let mut fresh = Fresh::default();
        let columns: Vec<_> = columns.iter().map(|(ty, _)| fresh.column(*ty)).collect();
        let sums = columns[keys..].iter().map(|column| Aggregate::new(Fold::Sum, (*column).into(), false).unwrap());
        let aggregates = sums.chain([Aggregate::count_rows()]).map(|each| (fresh.column(each.ty), each)).collect();
        let scan = Plan::Scan { source: Source::Stage(0), columns: columns.iter().copied().enumerate().collect() };
        let inputs = Inputs::from([(Source::Stage(0), Input::Batches(batches.clone()))]);
        let executor = Executor::new(8 << 30, &std::env::temp_dir()).unwrap();
        let rows = executor.run(&scan.aggregate(columns[..keys].to_vec(), aggregates), &inputs, 1).unwrap();
        rows.try_fold(0, async |all, batch| Ok(all + batch.num_rows())).await.unwrap()
    } else {
        let session = SessionContext::new_with_config(SessionConfig::new().with_target_partitions(1));
        let column = |place: usize| col(format!("c{place}"));
        let aggregates = vec![sum(column(keys)), sum(column(keys + 1)), count(lit(1))];
        let frame =
            session.read_batches(batches.clone()).unwrap().aggregate((0..keys).map(column).collect(), aggregates);
        let rows = frame.unwrap().execute_stream().await.unwrap();
        rows.try_fold(0, async |all, batch| Ok(all + batch.num_rows())).await.unwrap()
    };
    println!("{groups} groups in {:.2?}; {before}, then {}", started.elapsed(), resident_peak());
}
