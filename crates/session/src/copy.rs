//! `COPY`, between tables or queries on one side and the client or files on the other.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use exact::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use language::{CopyFrom, CopyOptions, Format};
use load::{Copying, Loader};
use statement::{Call, Rows, Scope};

use crate::outcome::Outcome;
use crate::{definition, query};

const LINES_A_WRITE: usize = 1024;

/// With `INFER` and files, it first creates the table if there is none.
pub(crate) async fn from(call: &Call, loader: &Loader, scope: &Scope, copy: &CopyFrom) -> Result<Copying> {
    let may_create = copy.infers() && copy.path.is_some() && copy.options.format != Format::Binary;
    if !may_create || scope.stored.contains_key(&copy.table.text) {
        return load::copy(call, loader, scope, copy).await;
    }
    let (table, copy) = load::infer(call, loader, copy).await?;
    definition::create_table(call, &copy.creation_of(table)?).await?;
    let mut scope = Scope::default();
    scope.add(&call.transaction, [copy.table.text.clone()]).await?;
    load::copy(call, loader, &scope, &copy).await
}

pub(crate) async fn to_file(
    call: &Call,
    loader: &Loader,
    rows: Rows,
    path: &str,
    options: &CopyOptions,
    overwrites: bool,
) -> Result<Outcome> {
    let count = Arc::new(AtomicU64::new(0));
    let counting = count.clone();
    let batches = rows.batches.inspect_ok(move |batch| _ = counting.fetch_add(batch.rows as u64, Ordering::Relaxed));
    let rows = Rows { batches: batches.boxed(), ..rows };
    let content = if options.format == Format::Parquet {
        load::to_parquet(call, rows)?
    } else if options.format == Format::Binary {
        return Err(Error::unsupported("the binary format to a file").with_hint("Use Parquet, or psql's \\copy."));
    } else {
        let text = query::copy_out(rows, options, call.dates)?;
        let lines = stream::iter(text.header.map(Ok)).chain(text.lines);
        lines.try_ready_chunks(LINES_A_WRITE).map_ok(|lines| lines.concat().into()).map_err(|failure| failure.1).boxed()
    };
    load::write_file(call, loader, path, options.format, content, overwrites).await?;
    Ok(Outcome::Done(format!("COPY {}", count.load(Ordering::Relaxed))))
}
