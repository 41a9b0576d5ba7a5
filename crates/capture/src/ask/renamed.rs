//! Tables and columns that have been renamed since they were captured.
//!
//! A capture follows its table through a rename, as a view does in PostgreSQL. It also goes on answering to the names that
//! it was made with, which named scenarios may have, as long as those have not come to mean something else:
//!
//! ```text
//! CREATE CAPTURE takings AS SELECT … FROM sales    UPDATE sales changes it
//! ALTER TABLE sales RENAME TO orders               UPDATE orders and UPDATE sales do
//! CREATE TABLE sales (…)                           only UPDATE orders does
//! DROP TABLE orders                                UPDATE sales does, since REFRESH would read that table
//! ```

use std::borrow::Cow;
use std::collections::BTreeMap;

use exact::Result;
use language::{Declaration, Table, TableColumn};
use statement::{Renamed, Scope};
use tables::{Entry, Found, PinnedTable, Transaction};

use crate::stored::Capture;

/// Notes in the scope what has been renamed of its captures' tables.
pub async fn follow_renames(scope: &mut Scope, transaction: &Transaction) -> Result<()> {
    for (name, found) in &scope.stored {
        if let Some(capture) = Capture::of(&found.entry)?
            && let Some(renamed) = renamed(transaction, found, &capture.declaration).await?
        {
            scope.renamed.insert(name.clone(), renamed);
        }
    }
    Ok(())
}

/// The capture's declaration, with its tables as statements name them now.
pub(super) fn declaration_now<'a>(scope: &'a Scope, found: &Found, capture: &'a Capture) -> &'a Declaration {
    scope.renamed.get(&found.entry.table.name).map_or(&capture.declaration, |renamed| &renamed.declaration)
}

async fn renamed(transaction: &Transaction, found: &Found, declaration: &Declaration) -> Result<Option<Renamed>> {
    let mut by_name_now: BTreeMap<String, Cow<Table>> = BTreeMap::new();
    for pinned in found.entry.origin().iter().flat_map(|origin| &origin.tables) {
        let Some(captured) = declaration.tables.get(&pinned.name) else { continue };
        let Some(now) = transaction.successor(&found.entry.table.name, pinned).await? else {
            by_name_now.entry(pinned.name.clone()).or_insert(Cow::Borrowed(captured));
            continue;
        };
        let table = with_column_names(captured, pinned, &now);
        if now.table.name != pinned.name && transaction.find(&pinned.name).await?.is_none() {
            by_name_now.insert(pinned.name.clone(), table.clone());
        }
        by_name_now.insert(now.table.name.clone(), table);
    }
    if by_name_now.iter().map(|(name, table)| (name, &**table)).eq(&declaration.tables) {
        return Ok(None);
    }
    let captured_names = by_name_now.iter().map(|(name, table)| (name.clone(), table.name.clone())).collect();
    let tables = by_name_now.into_iter().map(|(name, table)| (name.clone(), Table { name, ..table.into_owned() }));
    Ok(Some(Renamed { declaration: Declaration { tables: tables.collect(), ..declaration.clone() }, captured_names }))
}

/// The captured table, with the names that its columns have now if one of the old ones has gone to another column.
fn with_column_names<'a>(captured: &'a Table, pinned: &PinnedTable, now: &Entry) -> Cow<'a, Table> {
    // Otherwise there is no telling which column is which.
    let keeps_places = now.version().is_some_and(|version| version.restructured_in <= pinned.number);
    let is_reused = |(old, new): (&TableColumn, &TableColumn)| {
        old.name != new.name && now.table.columns.iter().any(|other| other.name == old.name)
    };
    if !keeps_places || !captured.columns.iter().zip(&now.table.columns).any(is_reused) {
        return Cow::Borrowed(captured);
    }
    let mut table = captured.clone();
    table.columns.iter_mut().zip(&now.table.columns).for_each(|(old, new)| old.name.clone_from(&new.name));
    Cow::Owned(table)
}
