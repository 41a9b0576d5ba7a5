//! `INSERT` and `COPY … FROM`.

use constraints::CheckedRows;
use dataflow::{Priority, batch_of};
use exact::{Error, Result};
use futures::{StreamExt, stream};
use language::{CopyFrom, Format, Insert};
use statement::{Call, Scope};
use tables::{Entry, Kind};

use crate::append::{Load, append_alone, count_loaded};
use crate::delimited;
use crate::loader::Loader;
use crate::shared;
use crate::stdin::CopyIn;
use crate::target::Rules;

const INTERACTIVE_INSERT_ROWS: usize = 10_000;

/// How far a `COPY … FROM` has got.
pub enum Copying {
    /// It has added so many rows.
    Done(u64),
    /// It goes on when the client sends its data.
    FromClient(Box<CopyIn>),
}

/// Gives the count of rows.
pub async fn insert(call: &Call, loader: &Loader, scope: &Scope, insert: &Insert) -> Result<u64> {
    let found = scope.get(Kind::Table, &insert.table)?;
    let rows = call.binder(scope).insert(insert)?;
    let count = rows.len() as u64;
    let waiting = |table: &str| loader.gathered.as_ref().map(|gathered| gathered.waiting(table)).unwrap_or_default();
    let rows = CheckedRows::of(call, &found.entry, rows, &waiting).await?;
    match &loader.gathered {
        Some(gathered) => gathered.add(call, loader, &found.entry, rows).await?,
        None => write_rows(call, loader, &found.entry, rows).await?,
    }
    Ok(count)
}

/// Adds whole rows to the table, as the call's transaction sees it.
pub(crate) async fn write_rows(call: &Call, loader: &Loader, table: &Entry, rows: CheckedRows) -> Result<()> {
    let batch = batch_of(&table.relations[0].types, rows.rows());
    let priority = if batch.rows <= INTERACTIVE_INSERT_ROWS { Priority::Interactive } else { Priority::Bulk };
    let load = Load::begin(call, table, table.table.positions(&[])?).await?;
    let absorbing = load.absorb(loader.clone(), stream::iter([Ok(batch)]).boxed(), None);
    let loaded = loader.dataflow.node.pools.of(priority).spawn(absorbing).await?;
    count_loaded(&loaded);
    rows.store(call, table, loaded);
    Ok(())
}

/// Loads from files or a generator, or gets ready for the client's rows.
pub async fn copy(call: &Call, loader: &Loader, scope: &Scope, copy: &CopyFrom) -> Result<Copying> {
    let found = scope.get(Kind::Table, &copy.table)?;
    let positions = found.entry.table.positions(&copy.columns)?;
    let options = &copy.options;
    if options.format == Format::Binary && copy.path.is_some() {
        return Err(Error::unsupported("the binary format from a file").with_hint("Send the file with psql's \\copy."));
    }
    let rules = Rules {
        date_order: call.settings.date_order(),
        zone: call.dates.zone,
        has_column_list: !copy.columns.is_empty(),
        skips_bad_rows: options.skips_bad_rows,
        fills_missing: options.fills_missing,
        keeps_values: copy.infers(),
    };
    if call.is_autocommit && found.entry.constraints().is_none_or(|it| it.parents().next().is_none()) {
        call.transaction.narrow_to_names_looked_up();
    }
    let permit = loader.loads.statements.permit().await?;
    let load = Load::begin(call, &found.entry, positions).await?.under(rules).with_defaults_under(call.dates)?;
    delimited::check(options, &load.target)?;
    let Some(path) = &copy.path else {
        return Ok(Copying::FromClient(Box::new(CopyIn::start(
            call.clone(),
            loader.clone(),
            found.entry.clone(),
            load,
            options,
            permit,
        ))));
    };
    let (loaded, table) = shared::stage(call, loader, load, path, copy, &found.entry).await?;
    loaded.remarks.tell(call);
    append_alone(call, &table, loaded.files).await.map(Copying::Done)
}
