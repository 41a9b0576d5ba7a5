//! The rows of a run of `INSERT`s in one transaction, which are written together.
//!
//! Drivers send a frame or a batch as one statement for each row, and a synced file for each takes milliseconds. So only the
//! first rows for a table are written at once. Those that follow are checked and wait here, until they are many or the session
//! comes to anything but another `INSERT` that reads nothing. A savepoint is such a thing, so whatever undoes a statement undoes all that waits.

use std::collections::BTreeMap;
use std::sync::Arc;

use constraints::CheckedRows;
use exact::{Error, Result, Value};
use parking_lot::Mutex;
use statement::Call;
use tables::Entry;

use crate::loader::Loader;
use crate::statements::write_rows;

const GATHERED_BYTES_MAX: usize = 1 << 20;
/// Of a table with constraints, since each further row is compared with them all.
const CONSTRAINED_ROWS_MAX: usize = 256;

/// One transaction's. Its clones are the same rows.
#[derive(Clone, Default)]
pub struct Gathered(Arc<Mutex<Waiting>>);

#[derive(Default)]
struct Waiting {
    /// For each table to which the run has written. So the transaction has changes whenever rows wait.
    rows: BTreeMap<String, CheckedRows>,
    bytes: usize,
}

impl Gathered {
    /// Takes whole rows of a table.
    pub(crate) async fn add(&self, call: &Call, loader: &Loader, table: &Entry, rows: CheckedRows) -> Result<()> {
        if rows.rows().is_empty() {
            return Ok(());
        }
        let is_due = {
            let mut waiting = self.0.lock();
            let is_first = !waiting.rows.contains_key(&table.table.name);
            waiting.bytes += rows.rows().iter().flatten().map(size_bytes).sum::<usize>();
            let own = waiting.rows.entry(table.table.name.clone()).or_default();
            own.extend(rows);
            let is_costly = table.constraints().is_some_and(|it| it.enforced().next().is_some());
            is_first || (is_costly && own.rows().len() > CONSTRAINED_ROWS_MAX) || waiting.bytes > GATHERED_BYTES_MAX
        };
        if is_due { self.write(call, loader).await } else { Ok(()) }
    }

    /// Those that wait for this table.
    pub(crate) fn waiting(&self, table: &str) -> Vec<Vec<Value>> {
        self.0.lock().rows.get(table).map(|own| own.rows().to_vec()).unwrap_or_default()
    }

    /// Whether any wait for this table.
    fn has_rows_for(&self, table: &str) -> bool {
        self.0.lock().rows.get(table).is_some_and(|own| !own.rows().is_empty())
    }

    /// Whether a run is under way.
    pub fn is_open(&self) -> bool {
        !self.0.lock().rows.is_empty()
    }

    /// About what the rows take.
    pub fn size_bytes(&self) -> usize {
        self.0.lock().bytes
    }

    /// Ends the run, and adds its rows to the call's transaction. If that fails or is dropped, the transaction has to fail.
    pub async fn finish(&self, call: &Call, loader: &Loader) -> Result<()> {
        self.write(call, loader).await.map(|()| self.0.lock().rows.clear())
    }

    async fn write(&self, call: &Call, loader: &Loader) -> Result<()> {
        let taken: Vec<_> = {
            let mut waiting = self.0.lock();
            waiting.bytes = 0;
            let tables = waiting.rows.iter_mut().filter(|(_, rows)| !rows.rows().is_empty());
            tables.map(|(name, rows)| (name.clone(), std::mem::take(rows))).collect()
        };
        for (name, rows) in taken {
            let table = call.transaction.find(&name).await?.ok_or_else(|| Error::internal("rows wait for no table"))?;
            write_rows(call, loader, &table.entry, rows).await?;
        }
        Ok(())
    }
}

impl Loader {
    /// Ends the block's run, for an `INSERT` that has turned out to read. True if there was one: its tables have other versions now.
    pub async fn end_run_of_inserts(&self, call: &Call) -> Result<bool> {
        let Some(gathered) = self.gathered.as_ref().filter(|gathered| gathered.is_open()) else { return Ok(false) };
        gathered.finish(call, self).await.map(|()| true)
    }

    /// To be called before a table is read. The reader would miss its transaction's own rows, and so would the constraints.
    pub fn assert_no_rows_wait_for(&self, table: &str) {
        let has_rows = self.gathered.as_ref().is_some_and(|gathered| gathered.has_rows_for(table));
        assert!(!has_rows, "\"{table}\" is read while its rows wait");
    }
}

fn size_bytes(value: &Value) -> usize {
    size_of::<Value>()
        + match value {
            Value::Text(text) => text.len(),
            Value::Numeric(number) => number.digits.bits().div_ceil(8) as usize,
            _ => 0,
        }
}
