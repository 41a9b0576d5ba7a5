//! Holding a view to the columns that it was made with.
//!
//! Those of its inputs are brought back when it is written out. Those of a question are not: a `COMPARE` has one column for a
//! key and three for any other number, and which are keys may change with its capture, or with the program.

use std::collections::BTreeSet;

use exact::{Code, Error, Result};
use language::{Command, Field, Statement, identifiers, quote_with_schema};
use tables::Entry;

use crate::dispatch::describe;
use crate::names::Resolver;

/// Fails if one of these views, or of those below them, may show other values under its columns' names.
pub(crate) async fn check<'a>(resolver: Resolver<'_>, views: impl Iterator<Item = &'a String>) -> Result<()> {
    let (transaction, mut pending, mut seen) = (resolver.transaction, vec![], BTreeSet::new());
    for name in views {
        pending.extend(transaction.find(name).await?);
    }
    while let Some(found) = pending.pop() {
        let Some(view) = found.entry.view().filter(|_| seen.insert(found.entry.id)) else { continue };
        check_one(resolver, &found.entry, &view.query).await?;
        for binding in view.inputs.iter().chain(&view.asked) {
            pending.extend(transaction.find_by_id(binding.id, &binding.name).await?);
        }
    }
    Ok(())
}

async fn check_one(resolver: Resolver<'_>, view: &Entry, query: &str) -> Result<()> {
    let has_list = |it: Statement| matches!(it.command, Command::Select { select, .. } if select.has_column_list());
    let goes_by_place = Statement::parse(query).is_ok_and(has_list);
    if !goes_by_place && !identifiers(query).contains("compare") {
        return Ok(());
    }
    let name = &view.table.name;
    let whole = resolver.transaction.write_out_views(&format!("SELECT * FROM {}", quote_with_schema(name))).await?;
    let resolver = Resolver { arguments: &[], scenario: None, ..resolver };
    // What cannot be described gives its own error to whoever reads it.
    let described = describe(resolver, &Statement::parse(&whole.text)?, 1).await;
    let Some(fields) = described.ok().and_then(|it| it.fields) else { return Ok(()) };
    let now = Vec::from_iter(fields.iter().map(|Field { name, .. }| name));
    let mut stored = view.table.columns.iter().map(|column| &column.name);
    if if goes_by_place { stored.eq(now) } else { stored.all(|name| now.contains(&name)) } {
        return Ok(());
    }
    let message = format!("a question in view \"{name}\" has other columns than when the view was made");
    Err(Error::new(Code::new(b"55000"), message)
        .with_hint("pg_views has its query. Drop the view and make it again. BY (…) fixes the keys of a COMPARE."))
}
