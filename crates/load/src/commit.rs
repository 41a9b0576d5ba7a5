//! Committing a transaction, with the work on files that this may need and cause.

use cluster::WriteId;
use dataflow::Priority;
use exact::Result;
use futures::FutureExt;
use futures::future::BoxFuture;
use statement::Call;
use tables::{Committing, Entry, NewFiles, Tail, Turn};
use term_executor::Batch;

use crate::compact;
use crate::loader::Loader;
use crate::writer::{FileContent, FileWriter};

/// Commits the call's transaction.
pub async fn commit(call: &Call, loader: &Loader) -> Result<()> {
    let written = call.transaction.commit(&Commit { call, loader, turn: call.turn() }).boxed().await;
    for (name, shards) in written? {
        compact::start(loader, &name, shards);
    }
    Ok(())
}

struct Commit<'a> {
    call: &'a Call,
    loader: &'a Loader,
    turn: Turn,
}

impl Committing for Commit<'_> {
    fn is_serializable(&self) -> bool {
        self.call.settings.is_serializable()
    }

    fn is_autocommit(&self) -> bool {
        self.call.is_autocommit
    }

    fn give_way<'f>(&'f self, names: &'f [&'f str]) -> BoxFuture<'f, ()> {
        Box::pin(async move {
            if !self.loader.has_precedence {
                self.loader.loads.claims.wait(names, None).await;
            }
        })
    }

    fn begin_attempt<'f>(&'f self, write: WriteId, names: &'f [&'f str]) -> BoxFuture<'f, ()> {
        Box::pin(async move {
            // Any attempt before has certainly failed.
            self.call.interrupt.return_from_commit();
            self.turn.take(write, names).await;
        })
    }

    fn check_rights(&self) -> BoxFuture<'_, Result<tables::Grounds>> {
        Box::pin(async move { self.call.check_rights_again().await })
    }

    fn check_constraints<'f>(&'f self, tables: &'f [tables::Merged]) -> BoxFuture<'f, Result<()>> {
        Box::pin(async move {
            constraints::check_merged(self.call, tables).await.map_err(|breach| self.call.transaction.at_commit(breach))
        })
    }

    fn cut<'f>(
        &'f self,
        write: WriteId,
        table: &'f Entry,
        Tail { file, skipped_rows }: Tail,
    ) -> BoxFuture<'f, Result<NewFiles>> {
        Box::pin(async move {
            let dataflow = &self.call.dataflow;
            let content = FileContent::read(dataflow, &file).await?;
            let types = table.relations[0].types.clone();
            let mut writer = FileWriter::new(dataflow.clone(), write, None);
            let cutting = async move {
                let batches = without_first(content.decode(&types)?, skipped_rows as usize);
                writer.push_file(file.segment.place(), file.partition, batches).await?;
                writer.finish().await
            };
            dataflow.node.pools.of(Priority::Bulk).spawn(cutting).await
        })
    }

    fn pass_point_of_no_return(&self) -> Result<()> {
        self.call.interrupt.pass_point_of_no_return()
    }
}

fn without_first(batches: Vec<Batch>, mut skipped_rows: usize) -> Vec<Batch> {
    let mut rest = vec![];
    for batch in batches {
        if skipped_rows < batch.rows {
            let rows = batch.rows - skipped_rows;
            rest.push(Batch {
                rows,
                columns: batch.columns.iter().map(|column| column.slice(skipped_rows, rows)).collect(),
            });
        }
        skipped_rows = skipped_rows.saturating_sub(batch.rows);
    }
    rest
}
