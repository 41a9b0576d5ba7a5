//! The rows of `RETURNING`. An error among them must undo the statement, so none is sent before all are there.
//!
//! Those of an `UPDATE` or a `DELETE` are read by the very edit that is stored. All that it takes from other tables is a constant
//! in that, so no subquery is run again, and no other partner can be chosen.

use dataflow::{Batches, Held};
use edits::Inlined;
use exact::{Error, Result};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use language::Edit;
use statement::Call;
use tables::Entry;

pub(crate) struct Returned {
    rows: Held,
    /// A value that has failed. As in PostgreSQL, an error of the write itself or of a constraint comes first.
    failure: Option<Error>,
}

impl Returned {
    pub fn new(call: &Call) -> Returned {
        Returned { rows: call.dataflow.node.transit.hold(), failure: None }
    }

    pub async fn gather(&mut self, rows: BoxFuture<'_, Result<Batches>>) -> Result<()> {
        let gathering = async {
            let mut rows = rows.await?;
            while let Some(batch) = rows.try_next().await? {
                self.rows.push(batch)?;
            }
            Ok::<_, Error>(())
        };
        match gathering.await {
            Err(error) if error.code.is_about_data() => _ = self.failure.get_or_insert(error),
            gathered => gathered?,
        }
        Ok(())
    }

    /// Gathers what an edit of this version returns, if anything. Gives the edit.
    pub async fn gather_of_edit(
        &mut self,
        call: &Call,
        table: &Entry,
        Inlined { edit, returned }: Inlined,
    ) -> Result<Edit> {
        if !returned.is_empty() {
            self.gather(load::changed_rows(call, table, &edit, returned).boxed()).await?;
        }
        Ok(edit)
    }

    /// For a statement that has written so many rows. While they wait for the client, they count against no other statement.
    pub fn into_batches(self, written_rows: u64) -> Result<Batches> {
        self.failure.map_or(Ok(()), Err)?;
        assert_eq!(self.rows.rows(), written_rows, "each row that is written is returned once");
        Ok(stream::iter(self.rows.batches().to_vec()).map(Ok).boxed())
    }
}
