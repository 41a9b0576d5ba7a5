//! How much of its files a scan reads.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use algebra::{Fresh, JoinKind, Plan, Source};
use async_trait::async_trait;
use bytes::Bytes;
use exact::{Expr, Function, Result, Type, Value};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use table_executor::{File, Input, Inputs, TableFile};

use crate::random::call;
use crate::{Rows, bag, executor, input, run};

struct InMemory {
    name: u64,
    content: Bytes,
    bytes_read: Arc<AtomicU64>,
}

#[async_trait]
impl File for InMemory {
    fn name(&self) -> String {
        self.name.to_string()
    }

    fn bytes(&self) -> u64 {
        self.content.len() as u64
    }

    async fn read(&self, range: Range<u64>) -> Result<Bytes> {
        self.bytes_read.fetch_add(range.end - range.start, Ordering::Relaxed);
        Ok(self.content.slice(range.start as usize..range.end as usize))
    }
}

/// The rows as Parquet files, and a count of the bytes that are read of them.
pub fn files(rows: &[Vec<Value>], types: &[Type], file_rows: usize, group_rows: usize) -> (Input, Arc<AtomicU64>) {
    let Input::Batches(batches) = input(rows, types, file_rows) else { unreachable!("they are batches") };
    let bytes_read = Arc::new(AtomicU64::new(0));
    let file = |batch: arrow::array::RecordBatch| {
        let properties = WriterProperties::builder().set_max_row_group_row_count(Some(group_rows)).build();
        let mut writer = ArrowWriter::try_new(vec![], batch.schema(), Some(properties)).unwrap();
        writer.write(&batch).unwrap();
        let content = writer.into_inner().unwrap().into();
        let file = InMemory { name: rand::random(), content, bytes_read: bytes_read.clone() };
        TableFile { file: Arc::new(file), constants: vec![], skipped_rows: 0 }
    };
    (Input::Parquet(batches.into_iter().map(file).collect()), bytes_read)
}

fn scan(name: &str, types: &[Type], fresh: &mut Fresh) -> Plan {
    let columns = types.iter().map(|ty| fresh.column(*ty)).enumerate().collect();
    Plan::Scan { source: Source::Named(name.into()), columns }
}

#[test]
fn conditions_and_the_keys_of_joins_skip_row_groups() {
    let types = [Type::Int8, Type::Decimal { precision: Some(9), scale: 0 }, Type::Text];
    let row = |n: i64| {
        vec![Value::Int(n), Value::Int(n).cast(types[0], types[1]).unwrap(), Value::Text(format!("{n:06}").into())]
    };
    let (table, bytes_read) = files(&(0..100_000).map(row).collect::<Rows>(), &types, 50_000, 2000);
    let inputs = Inputs::from([(Source::Named("t".into()), table)]);
    let (executor, _dir) = executor(1 << 30);
    let mut fresh = Fresh::default();
    let all = scan("t", &types, &mut fresh);
    let rows_and_bytes =
        |plan: &Plan| (run(&executor, plan, &inputs, 1).unwrap(), bytes_read.swap(0, Ordering::Relaxed));
    let (_, all_bytes) = rows_and_bytes(&all);

    for (column, value) in all.columns().into_iter().zip(row(77_777)) {
        let value = Expr::Literal(value, column.ty);
        let key = fresh.column(column.ty);
        let keys = Plan::Values { columns: vec![key], rows: vec![vec![value.clone()]] };
        let filtered = all.clone().filter(vec![call(Function::Equal, [column.into(), value])]);
        let joined = all.clone().join(JoinKind::Semi, keys, vec![call(Function::Equal, [column.into(), key.into()])]);
        for plan in [filtered, joined] {
            let (rows, bytes) = rows_and_bytes(&plan);
            assert_eq!(rows, [row(77_777)]);
            assert!(bytes * 40 < all_bytes, "{bytes} of {all_bytes} bytes for\n{plan}");
        }
    }
}

#[test]
fn columns_that_a_file_does_not_store_have_its_constants() {
    let with_constants = |row: &[i64], constants: &[i64]| {
        let stored = [row.iter().copied().map(Value::Int).collect()];
        let Input::Parquet(mut files) = files(&stored, &vec![Type::Int4; row.len()], 1, 1).0 else { unreachable!() };
        TableFile { constants: constants.iter().copied().map(Value::Int).collect(), ..files.remove(0) }
    };
    let table = vec![with_constants(&[1], &[7, 0]), with_constants(&[2], &[8, 1]), with_constants(&[3, 7], &[2])];
    let inputs = Inputs::from([(Source::Named("t".into()), Input::Parquet(table))]);
    let all = scan("t", &[Type::Int4; 3], &mut Fresh::default());
    let columns = all.columns();
    let sevens = all.filter(vec![call(Function::Equal, [columns[1].into(), Expr::integer(7)])]);
    let rows = run(&executor(1 << 30).0, &sevens.keep(vec![columns[2], columns[0]]), &inputs, 1).unwrap();
    assert_eq!(bag(rows), bag([[0, 1], [2, 3]].map(|row| row.map(Value::Int).into()).into()));
}
