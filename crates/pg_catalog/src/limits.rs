//! What one query may take. Its time is bounded by its caller, through the checkpoints.

use exact::{Code, Error, Result, Value};
use scheduler::Account;

const QUERY_BYTES_MAX: usize = 128 << 10;
const VALUE_BYTES_MAX: usize = 1 << 20;
const MEMORY_BYTES_MAX: usize = 256 << 20;
const RESULT_BYTES_MAX: usize = 64 << 20;
/// Of expressions and queries inside one another.
const DEPTH_MAX: usize = 400;
/// Of one `FROM`. Each `*` may double them.
const COLUMNS_MAX: usize = 32 << 10;

pub fn check_text(text: &str) -> Result<()> {
    if text.len() <= QUERY_BYTES_MAX {
        return Ok(());
    }
    Err(Error::new(Code::LIMIT_EXCEEDED, format!("a query on pg_catalog can have {} KiB", QUERY_BYTES_MAX >> 10)))
}

/// To be called before a value of this size is made.
pub fn check_length(bytes: usize) -> Result<()> {
    check(bytes <= VALUE_BYTES_MAX, || format!("a value is longer than {} MiB", VALUE_BYTES_MAX >> 20))
}

/// A result of the engine's. One that has passed the engine's own bound has passed ours.
pub fn bounded(result: Result<Value>) -> Result<Value> {
    match &result {
        Ok(value) => check_length(crate::types::as_str(value).len())?,
        Err(error) if error.code == Code::new(b"54000") => check_length(usize::MAX)?,
        Err(_) => {}
    }
    result
}

/// To be called for each row that is kept.
pub fn check_memory() -> Result<()> {
    check(Account::current().bytes() <= MEMORY_BYTES_MAX, || format!("it takes over {} MiB", MEMORY_BYTES_MAX >> 20))
}

/// Rows share their texts, but a result has a copy for each.
pub fn check_result(rows: &[Vec<Value>]) -> Result<()> {
    let bytes: usize = rows.iter().flatten().map(|value| crate::types::as_str(value).len()).sum();
    check(bytes <= RESULT_BYTES_MAX, || format!("its result takes over {} MiB", RESULT_BYTES_MAX >> 20))
}

pub fn check_depth(depth: usize) -> Result<()> {
    check(depth < DEPTH_MAX, || "it is nested too deeply".to_owned())
}

pub fn check_width(columns: usize) -> Result<()> {
    check(columns <= COLUMNS_MAX, || format!("it has over {COLUMNS_MAX} columns"))
}

fn check(is_within: bool, reason: impl FnOnce() -> String) -> Result<()> {
    governor::checkpoint();
    if is_within {
        return Ok(());
    }
    Err(Error::new(Code::OUT_OF_MEMORY, format!("the query on pg_catalog is too large: {}", reason())))
}
