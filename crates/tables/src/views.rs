//! What views read.

use std::sync::Arc;

use exact::Result;
use language::{Command, Mention, Statement, identifiers};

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

impl Entry {
    /// Whether it is a view that is sure to mean the same without this column of a relation: its text has no such word, and
    /// nothing that goes by the places of that relation's columns.
    pub(crate) fn does_without(&self, relation: &str, column: &str) -> Result<bool> {
        let Some(query) = self.view().map(|view| View::as_written(&view.query)) else { return Ok(false) };
        let Ok(Statement { command: Command::Select { select, .. }, .. }) = Statement::parse(query) else {
            return Ok(false);
        };
        let words = identifiers(query);
        let may_need_it = words.contains(column)
            || words.contains("natural")
            || select.has_column_list()
            || select.has_star_over(relation)
            || Mention::all_in(query)?.iter().any(|it| it.name == relation && it.columns_taken > 0)
            || !Mention::in_questions(query)?.is_empty();
        Ok(!may_need_it)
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
            called: vec![],
            is_written: false,
            inputs: self.bind(&query, &read).await?,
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
