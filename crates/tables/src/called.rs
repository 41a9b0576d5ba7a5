//! The columns that a stored text takes from `what_if()` by their places.
//!
//! Its strings go by name at each use, so no binding brings those columns back. They are noted, and compared.

use exact::Result;
use language::tokens::captures_taken_by_place;
use language::{Answer, Mention, string_literal};

use crate::entry::{Body, Entry};
use crate::records::Called;
use crate::transaction::Transaction;

impl Transaction {
    /// Those of a text, under this search path.
    pub async fn called_in(&self, text: &str, search_path: &[String]) -> Result<Vec<Called>> {
        let mut called = vec![];
        for capture in captures_taken_by_place(text) {
            let columns = self.columns_of_capture(&capture, search_path).await?;
            called.extend(columns.map(|columns| Called { capture, columns }));
        }
        Ok(called)
    }

    /// Whether those of a view or a named scenario are still in their places.
    pub async fn has_called_columns(&self, holder: &Entry, search_path: &[String]) -> Result<bool> {
        let called = match &holder.body {
            Body::View(view) => &view.called,
            Body::Scenario(scenario) => &scenario.called,
            _ => return Ok(true),
        };
        for Called { capture, columns } in called {
            if self.columns_of_capture(capture, search_path).await?.is_some_and(|now| !now.starts_with(columns)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn columns_of_capture(&self, written: &str, search_path: &[String]) -> Result<Option<Vec<String>>> {
        let path = self.search_path(search_path).await?;
        let qualify = |mention: &Mention| path.as_ref().map_or(Ok(None), |path| path.qualify(mention));
        let call = Answer::named(&format!("what_if({})", string_literal(written)), &[], Some(&qualify));
        let Ok(Some(Answer::WhatIf { capture, .. })) = call else { return Ok(None) };
        let found = self.find_readable(&capture.text).await?;
        Ok(found.map(|found| found.entry.table.columns.iter().map(|column| column.name.clone()).collect()))
    }
}
