//! `COPY`, between tables or queries on one side and the client or files on the other.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use exact::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use language::{CopyFrom, CopyTo, Format, WhatIf};
use load::{Copying, Dialect, Loader};
use statement::{Call, Rows, Scope};

use crate::outcome::Outcome;
use crate::{definition, query};

pub(crate) async fn from(call: &Call, loader: &Loader, scope: &Scope, copy: &CopyFrom) -> Result<Outcome> {
    let copying = if copy.infers() {
        let (copy, table) = load::infer(call, loader, copy, scope.stored.contains_key(&copy.table.text)).await?;
        if let Some(table) = table {
            definition::create_table(call, &copy.creation_of(table)?).await?;
        }
        let mut scope = Scope::default();
        scope.add(&call.transaction, [copy.table.text.clone()]).await?;
        load::copy(call, loader, &scope, &copy).await?
    } else {
        load::copy(call, loader, scope, copy).await?
    };
    Ok(match copying {
        Copying::Done(rows) => Outcome::Done(format!("COPY {rows}")),
        Copying::FromClient(copy) => Outcome::CopyIn(copy),
    })
}

pub(crate) async fn to(
    call: &Call,
    loader: &Loader,
    scope: &Scope,
    what_if: &WhatIf,
    copy: &CopyTo,
) -> Result<Outcome> {
    let rows = query::rows(call, scope, what_if, &copy.select, false).await?;
    let Some(path) = &copy.path else { return Ok(Outcome::CopyOut(rows, copy.options.clone())) };
    let count = Arc::new(AtomicU64::new(0));
    let counting = count.clone();
    let batches = rows.batches.inspect_ok(move |batch| _ = counting.fetch_add(batch.rows as u64, Ordering::Relaxed));
    let rows = Rows { batches: batches.boxed(), ..rows };
    let content = if copy.options.format == Format::Parquet {
        load::to_parquet(call, rows)?
    } else {
        let dialect = Dialect::new(&copy.options).ok_or_else(|| Error::unsupported("the binary format to a file"))?;
        let mut header = vec![];
        dialect.write_header(&rows.fields, &mut header);
        let lines = rows.batches.map_ok(move |batch| {
            let mut lines = vec![];
            dialect.write_rows(&batch, 0..batch.rows, &mut lines);
            lines.into()
        });
        stream::iter([Ok(header.into())]).chain(lines).boxed()
    };
    load::write_file(loader, path, content).await?;
    Ok(Outcome::Done(format!("COPY {}", count.load(Ordering::Relaxed))))
}
