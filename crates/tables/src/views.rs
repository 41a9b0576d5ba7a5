//! What views read.

use std::sync::Arc;

use exact::Result;
use language::{Kind, Mention};

use crate::callees::Callees;
use crate::entry::Entry;
use crate::records::{Calls, Id, View};
use crate::transaction::Transaction;

impl View {
    /// A view's query, without the `*` around it that the view's own list of columns is kept as.
    pub fn as_written(query: &str) -> &str {
        let written = query.strip_prefix("SELECT * FROM (").and_then(|rest| rest.rsplit_once(") AS query ("));
        let written = written.filter(|(_, columns)| columns.find(')') == Some(columns.len().saturating_sub(1)));
        written.map_or(query, |(written, _)| written)
    }
}

impl Transaction {
    /// A view of the query that has these callees and these `calls`, over the entries that its names stand for now.
    pub async fn view_of(&self, callees: &Callees, calls: Calls) -> Result<View> {
        let query = callees.text();
        let (mut read, mut asked) = (vec![], vec![]);
        for mut mention in Mention::all_within(&query)? {
            if mention.is_in_question || self.find(&mention.name).await?.is_none() {
                asked.push(mention);
            } else {
                mention.columns_taken = usize::MAX;
                read.push(mention);
            }
        }
        Ok(View {
            has_lasting_types: false,
            calls: Some(callees.recorded_in(calls)),
            dates: Default::default(),
            is_written: false,
            inputs: [self.bind(&query, &read).await?, callees.bindings()].concat(),
            asked: self.bind(&query, &asked).await?,
            query,
            refusal: None,
        })
    }

    /// Has a temporary view keep the types that its tables' columns have now. Those of a lake change under any view.
    pub async fn note_types_in(&self, view: &mut View) -> Result<()> {
        for input in &mut view.inputs {
            let found = self.find_by_id(input.id, &input.name).await?;
            if let Some(table) = found.filter(|it| it.entry.kind() == Kind::Table && it.entry.external().is_none()) {
                input.columns.iter_mut().zip(&table.entry.table.columns).for_each(|(own, now)| own.ty = Some(now.ty));
            }
        }
        Ok(())
    }

    /// The views that have this relation among their inputs.
    pub async fn views_over(&self, id: Id) -> Result<Vec<Arc<Entry>>> {
        let mut entries = self.entries().await?;
        entries.retain(|entry| entry.reads(id));
        Ok(entries)
    }
}
