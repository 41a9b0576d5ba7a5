//! What views read.

use std::sync::Arc;

use exact::Result;
use language::{Command, Mention, Statement, columns_written, identifiers};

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
    /// Whether a view needs the column with this id. Absent if its text does not tell, as where a `*` may take it unseen.
    pub fn reads_column(&self, id: Id) -> Result<Option<bool>> {
        let Some(view) = self.view() else { return Ok(None) };
        // A query may only look as if it had such a list.
        let query =
            Some(View::as_written(&view.query)).filter(|it| Statement::parse(it).is_ok()).unwrap_or(&view.query);
        let (mentions, bindings) = (mentions_with_own_stars(query)?, || view.inputs.iter().chain(&view.asked));
        let mut answer = Some(false);
        for binding in bindings() {
            let Some(place) = binding.columns.iter().position(|column| column.id == id) else { continue };
            let name = &binding.columns[place].name;
            let is_written = columns_written(query, &mentions, &binding.name, &|_, _| false).contains(name);
            let is_taken = mentions.iter().any(|it| it.name == binding.name && place < it.columns_taken);
            let is_shown = is_taken && self.table.columns.iter().any(|column| column.name == *name);
            let has_namesake = bindings().flat_map(|it| &it.columns).any(|it| it.name == *name && it.id != id);
            if (is_written || is_shown) && !has_namesake {
                return Ok(Some(true));
            }
            answer = answer.filter(|_| !is_written && !is_taken);
        }
        Ok(answer)
    }
}

/// As [`Mention::all_within`], but outside its questions a `*` counts only for the relations that it stands over.
fn mentions_with_own_stars(query: &str) -> Result<Vec<Mention>> {
    let mut mentions = Mention::all_within(query)?;
    if let Command::Select { select, .. } = Statement::parse(query)?.command
        && !identifiers(query).contains("natural")
    {
        for plain in Mention::all_in(query)?.into_iter().filter(|it| !select.has_star_over(&it.name)) {
            mentions
                .iter_mut()
                .filter(|it| it.position() == plain.position())
                .for_each(|it| it.columns_taken = plain.columns_taken);
        }
    }
    Ok(mentions)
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
