//! What views read.

use std::sync::Arc;

use exact::Result;
use language::Mention;

use crate::entry::Entry;
use crate::records::{Id, View};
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
    /// A view of this query, over the entries that its names stand for now.
    pub async fn view_of(&self, query: String) -> Result<View> {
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
            calls: None,
            dates: Default::default(),
            is_written: false,
            inputs: [self.bind(&query, &read).await?, self.bind_functions(&query).await?].concat(),
            asked: self.bind(&query, &asked).await?,
            query,
            refusal: None,
        })
    }

    /// The views that have this relation among their inputs.
    pub async fn views_over(&self, id: Id) -> Result<Vec<Arc<Entry>>> {
        let mut entries = self.entries().await?;
        entries.retain(|entry| entry.reads(id));
        Ok(entries)
    }
}
