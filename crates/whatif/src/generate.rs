//! `COPY calls FROM 'larkspur://calls?calls=15000000'`: Larkspur's rows, made on the nodes that will hold them.
//!
//! The URL names the table. Its query may set `calls`, `seed`, `hot_key`, `called` and `padding_bytes`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::RecordBatch;
use exact::{Code, Error, Result, Type, Vector};
use larkspur::{Generator, Table};
use url::Url;

const BATCH_BYTES: usize = 4 << 20;
const ROW_BYTES: usize = 64;
const PADDING_BYTES_MAX: u32 = 1 << 20;
/// The numbers of a shard's calls are sorted in memory.
const CALLS_PER_SHARD_MAX: u64 = 32_000_000;
const HOT_CUSTOMER: u64 = 0;

#[derive(Default)]
pub struct Larkspur {
    /// How many rows this node has made.
    pub rows_made: Arc<AtomicU64>,
}

impl session::Generator for Larkspur {
    fn scheme(&self) -> &'static str {
        "larkspur"
    }

    fn parts(&self, url: &Url, shards: u32) -> Result<u32> {
        let (table, generator) = read(url)?;
        if generator.calls / u64::from(shards) > CALLS_PER_SHARD_MAX {
            let message = format!("at most {CALLS_PER_SHARD_MAX} calls can be generated for each of {shards} shards");
            return Err(Error::new(Code::LIMIT_EXCEEDED, message));
        }
        Ok(if table == Table::Plans { 1 } else { shards })
    }

    fn generate(&self, url: &Url, part: u32, parts: u32) -> Result<Box<dyn Iterator<Item = RecordBatch> + Send>> {
        let (table, generator) = read(url)?;
        let rows = match table {
            Table::Plans => (0..generator.rows(table)).collect(),
            Table::Customers => customers(&generator, part, parts),
            Table::Calls => calls(&generator, part, parts),
        };
        let (rows_made, batch_rows) =
            (self.rows_made.clone(), BATCH_BYTES / (ROW_BYTES + generator.padding_bytes as usize));
        Ok(Box::new((0..rows.len()).step_by(batch_rows).map(move |start| {
            let rows = &rows[start..rows.len().min(start + batch_rows)];
            rows_made.fetch_add(rows.len() as u64, Ordering::Relaxed);
            generator.batch(table, rows.iter().copied())
        })))
    }
}

fn customers(generator: &Generator, shard: u32, shards: u32) -> Vec<u64> {
    let (count, step) = (generator.rows(Table::Customers), BATCH_BYTES / ROW_BYTES);
    let chunks = (0..count).step_by(step).map(|start| start..count.min(start + step as u64));
    let in_shard = chunks.flat_map(|ids| {
        let keys = Vector::narrow(ids.clone().map(|id| id as i64).collect(), Type::Int8, None);
        ids.zip(session::shards_of(&keys, shards)).filter(|&(_, home)| home == shard).map(|(id, _)| id)
    });
    in_shard.collect()
}

/// In the order of their ids, as a real table's would be: sorted by customer they would flatter every capture.
fn calls(generator: &Generator, shard: u32, shards: u32) -> Vec<u64> {
    let is_split = |customer| generator.hot_key && customer == HOT_CUSTOMER;
    let customers = customers(generator, shard, shards).into_iter().filter(|&customer| !is_split(customer));
    let mut calls: Vec<_> = customers.flat_map(|customer| generator.calls_of(customer, 0, 1)).collect();
    if generator.hot_key {
        calls.extend(generator.calls_of(HOT_CUSTOMER, shard as usize, shards as usize));
    }
    calls.sort_unstable();
    calls
}

fn read(url: &Url) -> Result<(Table, Generator)> {
    let invalid = |what: &str| {
        Error::new(Code::BAD_ARGUMENT, format!("invalid {what} in {url}"))
            .with_hint("An example: larkspur://calls?calls=1000000&seed=1&hot_key=false&padding_bytes=0")
    };
    let table = Table::ALL.into_iter().find(|table| url.host_str() == Some(&table.to_string()));
    let mut generator = Generator::new(0, 1);
    for (key, value) in url.query_pairs() {
        let is_valid = match &*key {
            "calls" => value.parse().map(|calls| generator.calls = calls).is_ok(),
            "seed" => value.parse().map(|seed| generator.seed = seed).is_ok(),
            "hot_key" => value.parse().map(|hot_key| generator.hot_key = hot_key).is_ok(),
            "called" => value.parse().map(|called| generator.called = called).is_ok(),
            "padding_bytes" => value.parse().map(|bytes| generator.padding_bytes = bytes).is_ok(),
            _ => false,
        };
        if !is_valid || generator.padding_bytes > PADDING_BYTES_MAX {
            return Err(invalid(&key));
        }
    }
    Ok((table.ok_or_else(|| invalid("table"))?, generator))
}
