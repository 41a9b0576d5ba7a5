//! Committing a transaction, with the work on files that this may need and cause.

use async_trait::async_trait;
use cluster::WriteId;
use dataflow::Priority;
use exact::Result;
use statement::Call;
use tables::{Committing, Entry, NewFiles, Tail};
use term_executor::Batch;

use crate::compact;
use crate::loader::Loader;
use crate::writer::{FileContent, FileWriter};

/// Commits the call's transaction.
pub async fn commit(call: &Call, loader: &Loader) -> Result<()> {
    for name in call.transaction.commit(&Commit(call)).await? {
        compact::start(loader, &name);
    }
    Ok(())
}

struct Commit<'a>(&'a Call);

#[async_trait]
impl Committing for Commit<'_> {
    fn is_serializable(&self) -> bool {
        self.0.settings.is_serializable()
    }

    fn is_autocommit(&self) -> bool {
        self.0.is_autocommit
    }

    async fn check_rights(&self) -> Result<()> {
        self.0.check_rights_again().await
    }

    async fn cut(&self, write: WriteId, table: &Entry, Tail { file, skipped_rows }: Tail) -> Result<NewFiles> {
        let dataflow = &self.0.dataflow;
        let content = FileContent::read(dataflow, &file).await?;
        let types = table.relations[0].types.clone();
        let mut writer = FileWriter::new(dataflow.clone(), write, None);
        let cutting = async move {
            let batches = without_first(content.decode(&types)?, skipped_rows as usize);
            writer.push_file(file.segment.place(), file.partition, batches).await?;
            writer.finish().await
        };
        dataflow.node.pools.of(Priority::Bulk).spawn(cutting).await
    }

    fn pass_point_of_no_return(&self) -> Result<()> {
        self.0.interrupt.pass_point_of_no_return()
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
