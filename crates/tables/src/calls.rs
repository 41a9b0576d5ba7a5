//! The columns of the questions and the calls of `what_if()` and its kin in a stored text.
//!
//! They have no entry, so no binding has their columns. Each is described when the text is stored, and is [written out](AsStored) with those.

use std::sync::Arc;

use exact::{Code, Error, Result, Type};
use futures::future::BoxFuture;
use language::{AsStored, CallSite};

use crate::entry::Entry;
use crate::records::{Binding, BoundColumn, Calls, Id};
use crate::transaction::Transaction;

/// Describes an item of `FROM`, unless it is faulty.
pub type Describe<'a> = dyn Fn(String) -> BoxFuture<'a, Result<Option<Described>>> + Send + Sync + 'a;

/// An item of `FROM` as it is now.
pub struct Described {
    pub columns: Vec<(String, Type)>,
    /// Those that it reads.
    pub tables: Vec<Arc<Entry>>,
    /// For a migration: whether it takes columns by their places, and has a question inside it that has others today.
    pub has_moved_inside: bool,
}

impl Calls {
    /// Those of a statement, as they are now.
    pub async fn of(statement: &str, describe: &Describe<'_>) -> Result<Calls> {
        let mut calls = Calls::default();
        for site in CallSite::all_within(statement)? {
            let (columns, tables) = describe(site.sample).await?.map(|it| (it.columns, it.tables)).unzip();
            calls.columns.push(columns);
            calls.tables.push(tables.iter().flatten().filter(|_| site.has_strings).map(|it| whole(it)).collect());
        }
        Ok(calls)
    }

    /// What a [`Describe`] gives for an error.
    pub fn undescribed<T>(error: Error) -> Result<Option<T>> {
        if [Code::UNREACHABLE, Code::OVERLOADED, Code::IO].contains(&error.code) { Err(error) } else { Ok(None) }
    }
}

pub(crate) fn still_being_migrated(holder: &Entry) -> Error {
    Error::new(Code::new(b"55000"), format!("\"{}\" is still being migrated", holder.table.name))
        .with_hint("Try again in a moment, in a new transaction. If this lasts, the controller's log says why.")
}

fn whole(table: &Entry) -> Binding {
    let columns =
        table.column_ids().map(|(name, id)| BoundColumn { name: name.to_owned(), id, is_used: true, ty: None });
    Binding { name: table.table.name.clone(), id: table.id, columns: columns.collect() }
}

impl Transaction {
    /// The calls in the `statement` of a view or a named scenario, with the columns that they had.
    pub(crate) async fn calls_as_stored(&self, holder: &Entry, statement: &str) -> Result<Vec<(CallSite, AsStored)>> {
        let calls = holder.calls();
        // Only the migration, which has no user, reads such a text.
        if calls.is_none_or(|calls| calls.is_of_format_1)
            && !self.user.is_empty()
            && !CallSite::all_within(statement)?.is_empty()
        {
            return Err(still_being_migrated(holder));
        }
        let Some(calls) = calls.filter(|calls| !calls.columns.is_empty()) else { return Ok(vec![]) };
        let mut all = vec![];
        for (place, site) in CallSite::all_within(statement)?.into_iter().enumerate() {
            let Some(Some(columns)) = calls.columns.get(place) else { continue };
            let stored = AsStored {
                holder: (holder.kind(), holder.table.name.clone()),
                relation: None,
                columns: columns.iter().map(|(name, ty)| (name.clone(), Some(*ty))).collect(),
                renames: self.renames_in(calls.tables.get(place).map_or(&[], Vec::as_slice)).await?,
            };
            all.push((site, stored));
        }
        Ok(all)
    }

    /// The former and the present names of these tables' columns, where they differ.
    async fn renames_in(&self, tables: &[Binding]) -> Result<Vec<(String, String)>> {
        let mut renames = vec![];
        for table in tables {
            let Some(found) = self.find_by_id(table.id, &table.name).await? else { continue };
            for (now, id) in found.entry.column_ids().filter(|(_, id)| *id != Id::UNKNOWN) {
                let then = table.columns.iter().find(|then| then.id == id && then.name != now);
                renames.extend(then.map(|then| (then.name.clone(), now.to_owned())));
            }
        }
        Ok(renames)
    }
}
