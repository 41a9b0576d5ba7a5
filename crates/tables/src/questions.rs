//! The questions in parentheses in a view's `FROM`.
//!
//! A question is read as a string, whose bare names would follow the search path of whoever asks. So a view keeps it with
//! a schema before every name, and records what each stood for. What has been renamed since is written by its new name.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::{Code, Error, Result};
use language::{Kind, Mention, Role, may_use_named_scenario, quote, quote_relation, quote_with_schema, string_literal};

use crate::entry::{Body, Entry, Found};
use crate::records::{View, ViewInput};
use crate::transaction::Transaction;
use crate::views::{column_names, structure, with_columns};

impl Transaction {
    /// What the questions in this query read or change. Their names have their schemas.
    pub(crate) async fn inputs_in_questions(&self, query: &str) -> Result<Vec<ViewInput>> {
        let mut inputs: Vec<ViewInput> = vec![];
        for (mention, _) in Mention::in_questions(query)? {
            let written = spelled(&mention);
            if inputs.iter().all(|input| input.written != written)
                && let Some(entry) = self.relation_or_capture(&mention.name).await?
            {
                let name = entry.table.name.clone();
                inputs.push(ViewInput { written, name, structure: structure(&entry), columns: column_names(&entry) });
            }
        }
        Ok(inputs)
    }

    /// What the name stands for, or else the capture that it has under a scenario.
    pub(crate) async fn relation_or_capture(&self, name: &str) -> Result<Option<Arc<Entry>>> {
        let found = match (self.find(name).await?, name.split_once('.')) {
            (None, Some((schema, capture))) if schema != "whatif" => {
                self.find(capture).await?.filter(|found| found.entry.kind() == Kind::Capture)
            }
            (found, _) => found,
        };
        Ok(found.map(|found| found.entry))
    }

    /// What to write for the names in a view's questions, so that they stand for what they did, with the same columns.
    pub(crate) async fn restore_in_questions(&self, view: &View) -> Result<Vec<(Mention, String)>> {
        let mut replacements = vec![];
        for (mention, has_star) in Mention::in_questions(&view.query)? {
            let written = spelled(&mention);
            let Some(input) = view.in_questions.iter().find(|input| input.written == written) else { continue };
            let Some(entry) = self.followed(input, view).await? else { continue };
            // A named scenario changes the table that has the name now, and so would have no effect on this one.
            if matches!(mention.role, Role::Read { .. })
                && entry.table.name != input.name
                && may_use_named_scenario(&view.query)
                && self.find(&input.name).await?.is_some()
                && entry.kind() == Kind::Table
            {
                let message =
                    format!("a view asks a named scenario of \"{}\", whose name another has taken", input.name);
                return Err(Error::new(Code::new(b"42P09"), message).with_hint("Create the view again."));
            }
            let mut item = item_for(&mention, &entry);
            let (now, then) = (column_names(&entry), &input.columns);
            let have_moved = !now.starts_with(then) && then.iter().all(|column| now.contains(column));
            if matches!(mention.role, Role::Read { .. }) && (have_moved || (has_star && now != *then)) {
                item = with_columns(then.iter().zip(then), &item);
            }
            if item != written {
                let item = mention.replaced_by(item);
                replacements.push((mention, item));
            }
        }
        Ok(replacements)
    }

    /// What an input of the view's questions is now.
    ///
    /// A capture follows a renamed table only until it is refreshed, and then reads what has the name. The view's scenario
    /// must change that table, or it would have no effect.
    async fn followed(&self, input: &ViewInput, view: &View) -> Result<Option<Arc<Entry>>> {
        let named = self.find(&input.name).await?.map(|found| found.entry);
        let Some((id, _)) = input.structure else { return Ok(named) };
        let is_it = |entry: &Arc<Entry>| entry.version().is_some_and(|version| version.table == id);
        if named.as_ref().is_some_and(is_it) {
            return Ok(named);
        }
        let mut pending: Vec<_> = view.in_questions.iter().map(|other| other.name.clone()).collect();
        let mut seen = BTreeSet::new();
        while let Some(name) = pending.pop() {
            let Some(Found { entry, .. }) = self.find(&name).await?.filter(|_| seen.insert(name)) else { continue };
            let mut pinned = entry.origin().into_iter().flat_map(|origin| &origin.tables);
            if pinned.any(|pinned| pinned.name == input.name && pinned.id != id) {
                return Ok(named);
            }
            if let Some(View { inputs, in_questions, .. }) = entry.view() {
                pending.extend(inputs.iter().chain(in_questions).map(|other| other.name.clone()));
            }
        }
        Ok(self.entries().await?.into_iter().find(is_it).or(named))
    }

    /// Has the questions that read a view, which has no id, find it by its new name.
    pub(crate) async fn follow_rename_in_questions(&self, old: &str, new: &str) -> Result<()> {
        let is_it = |input: &ViewInput| input.name == old && input.structure.is_none();
        for entry in self.entries().await? {
            if entry.view().is_some_and(|view| view.in_questions.iter().any(is_it)) {
                let mut entry = Entry::clone(&entry);
                let Body::View(view) = &mut entry.body else { unreachable!("it is a view") };
                view.in_questions.iter_mut().filter(|input| is_it(input)).for_each(|input| input.name = new.to_owned());
                self.put(entry, vec![]);
            }
        }
        Ok(())
    }
}

/// What to write for a mention that stands for this entry, under any search path.
fn item_for(mention: &Mention, entry: &Entry) -> String {
    let name = quote_with_schema(&entry.table.name);
    match mention.name.split_once('.') {
        // In `spring.takings` the capture's name would be a bare one.
        Some((scenario, _)) if entry.kind() == Kind::Capture && mention.name != entry.table.name => {
            let statements = format!("SCENARIO {}", quote(scenario));
            format!("what_if({}, {})", string_literal(&name), string_literal(&statements))
        }
        _ => name,
    }
}

/// The mention as it is written.
pub(crate) fn spelled(mention: &Mention) -> String {
    if mention.is_bare { quote_relation(&mention.name) } else { quote_with_schema(&mention.name) }
}
