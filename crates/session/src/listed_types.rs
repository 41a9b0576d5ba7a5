//! The types that the columns of views and captures are listed with.
//!
//! Clients read values, and make tables, by what they are told. So they are told only the limits that somebody has declared,
//! and those of today: a capture can be replaced with other types under the views that read it.

use std::collections::HashMap;
use std::sync::Arc;

use capture::Capture;
use exact::Result;
use language::{Field, Statement, Table, TableColumn, quote};
use tables::{Entry, Kind};

use crate::dispatch::describe;
use crate::names::Resolver;

/// Gives the columns the declared types of these fields.
pub(crate) fn declare(table: &mut Table, fields: &[Field]) {
    for (column, field) in table.columns.iter_mut().zip(fields) {
        *column = TableColumn { name: std::mem::take(&mut column.name), ..field.as_declared() };
    }
}

/// All entries, for a listing and for nothing else.
pub(crate) async fn entries(resolver: Resolver<'_>) -> Result<Vec<Arc<Entry>>> {
    let stored = resolver.transaction.entries().await?;
    let views = HashMap::from_iter(stored.iter().filter_map(|entry| Some((entry.id.0, entry.view()?))));
    let mut lasting = HashMap::new();
    let mut listed = Vec::with_capacity(stored.len());
    for entry in &stored {
        let fields = match entry.kind() {
            _ if !resolver.user.may_see(entry) => None,
            Kind::Capture => Some(of_capture(entry)),
            Kind::View if !has_lasting_types(entry.id.0, &views, &mut lasting) => {
                Some(of_view(resolver, entry).await.unwrap_or_else(|| without_limits(entry)))
            }
            _ => None,
        };
        listed.push(fields.map_or_else(
            || entry.clone(),
            |fields| {
                let mut entry = Entry::clone(entry);
                declare(&mut entry.table, &fields);
                Arc::new(entry)
            },
        ));
    }
    Ok(listed)
}

/// Of a table, or of a view and all the views below it. `known` has the answers so far, by id.
fn has_lasting_types(id: u64, views: &HashMap<u64, &tables::View>, known: &mut HashMap<u64, bool>) -> bool {
    let Some(view) = views.get(&id) else { return true };
    if let Some(answer) = known.get(&id) {
        return *answer;
    }
    // What it is taken for if it reads itself.
    known.insert(id, false);
    let answer = view.has_lasting_types && view.inputs.iter().all(|input| has_lasting_types(input.id.0, views, known));
    known.insert(id, answer);
    answer
}

/// What cannot be read is listed all the same, without limits. Whoever reads it is told why.
fn without_limits(entry: &Entry) -> Vec<Field> {
    entry.table.columns.iter().map(|column| Field::new(&column.name, column.ty)).collect()
}

fn of_capture(entry: &Entry) -> Vec<Field> {
    let mut fields = without_limits(entry);
    let declared = Capture::declared_in(entry).unwrap_or_default();
    fields.iter_mut().zip(declared).for_each(|(field, declared)| field.declared = declared);
    fields
}

/// Its columns as they are now. Absent if it cannot be read.
pub(crate) async fn of_view(resolver: Resolver<'_>, entry: &Entry) -> Option<Vec<Field>> {
    let (schema, name) = entry.table.name.split_once('.').unwrap_or(("public", &entry.table.name));
    let statement = Statement::parse(&format!("SELECT * FROM {}.{}", quote(schema), quote(name))).ok()?;
    let fields = describe(Resolver { is_for_client: false, ..resolver }, &statement, 0).await.ok()?.fields?;
    entry.table.columns.iter().map(|column| fields.iter().find(|field| field.name == column.name).cloned()).collect()
}
