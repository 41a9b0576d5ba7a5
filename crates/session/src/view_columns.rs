//! Holding a view or a named scenario to the columns that it was made with.
//!
//! Those of its inputs are brought back when it is written out. Those of a question are not: a `COMPARE` has one column for a
//! key and three for any other number, and which are keys may change with its capture, or with the program.

use std::collections::BTreeSet;

use exact::{Code, Error, Result};
use language::{Command, Field, Statement, identifiers, quote_with_schema};
use tables::{Entry, Id};

use crate::dispatch::describe;
use crate::names::{Names, Resolver};

/// Fails if a view or a named scenario that a statement uses, at any remove, may take other columns than it did. The statement is
/// inside `depth` others.
pub(crate) async fn check(resolver: Resolver<'_>, names: &Names, depth: usize) -> Result<()> {
    let (transaction, mut pending, mut seen) = (resolver.transaction, names.written_out.clone(), BTreeSet::new());
    if let Some(scope) = &names.before_views {
        for name in &scope.to_write_out {
            pending.extend(transaction.find(name).await?.map(|found| found.entry));
        }
    }
    while let Some(entry) = pending.pop() {
        if !seen.insert(entry.id) {
            continue;
        }
        if !transaction.has_called_columns(&entry, resolver.search_path).await? {
            return Err(other_columns(&entry));
        }
        let mut bindings = entry.asked().to_vec();
        if let Some(view) = entry.view() {
            check_one(resolver, &entry, &view.query, depth).await?;
            bindings.extend_from_slice(&view.inputs);
        }
        // Only a table's columns have ids.
        bindings.retain(|binding| binding.columns.iter().all(|column| column.id == Id::UNKNOWN));
        for binding in bindings {
            pending.extend(transaction.find_by_id(binding.id, &binding.name).await?.map(|found| found.entry));
        }
    }
    Ok(())
}

async fn check_one(resolver: Resolver<'_>, view: &Entry, query: &str, depth: usize) -> Result<()> {
    let has_list = |it: Statement| matches!(it.command, Command::Select { select, .. } if select.has_column_list());
    let goes_by_place = Statement::parse(query).is_ok_and(has_list);
    if !goes_by_place && !identifiers(query).contains("compare") {
        return Ok(());
    }
    let (name, Ok(depth)) = (&view.table.name, crate::questions::deeper(depth)) else { return Ok(()) };
    let whole = resolver.transaction.write_out_views(&format!("SELECT * FROM {}", quote_with_schema(name))).await?;
    let resolver = Resolver { arguments: &[], scenario: None, ..resolver };
    // What cannot be described gives its own error to whoever reads it.
    let described = describe(resolver, &Statement::parse(&whole.text)?, depth).await;
    let Some(fields) = described.ok().and_then(|it| it.fields) else { return Ok(()) };
    let now = Vec::from_iter(fields.iter().map(|Field { name, .. }| name));
    let mut stored = view.table.columns.iter().map(|column| &column.name);
    if if goes_by_place { stored.eq(now) } else { stored.all(|name| now.contains(&name)) } {
        return Ok(());
    }
    Err(other_columns(view))
}

fn other_columns(holder: &Entry) -> Error {
    let (kind, name) = (holder.kind(), &holder.table.name);
    let message = format!("a question in {kind} \"{name}\" has other columns than when the {kind} was made");
    Error::new(Code::new(b"55000"), message)
        .with_hint(format!("Drop the {kind} and make it again. BY (…) fixes the keys of a COMPARE."))
}
