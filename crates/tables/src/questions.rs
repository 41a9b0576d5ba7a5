//! The questions in parentheses in a view's `FROM`.
//!
//! A question is read as a string, whose bare names would follow the search path of whoever asks. So a view keeps it with
//! a schema before every name, and records what each stood for. What has been renamed since is written by its new name.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::{Code, Error, Result};
use language::{
    Kind, Mention, Role, has_word_anywhere, may_use_named_scenario, quote, quote_relation, quote_with_schema,
    string_literal,
};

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
            match mention.role {
                Role::Named => self.check_captured_columns(view, input, &entry).await?,
                _ if entry.view().is_some() && may_use_named_scenario(&view.query) => {
                    self.check_tables_behind(view).await?
                }
                _ => {}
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

    /// Fails if a named scenario is for a table that the questions read, and now changes one that they do not.
    async fn check_tables_behind(&self, view: &View) -> Result<()> {
        let read = self.read_by_questions(view).await?;
        for version in read.iter().filter_map(|entry| entry.version()) {
            for name in &version.former_names {
                let is_for_it = |scenario: &Arc<Entry>| {
                    scenario.meant.contains(&(name.clone(), version.table))
                        && has_word_anywhere(&view.query, scenario.table.name.rsplit('.').next().unwrap_or_default())
                };
                if read.iter().all(|entry| entry.table.name != *name)
                    && self.find(name).await?.is_some()
                    && self.entries().await?.iter().any(is_for_it)
                {
                    let message = format!("a view asks a named scenario of \"{name}\", whose name another has taken");
                    return Err(Error::new(Code::new(b"42P09"), message)
                        .with_hint("Create the views that it reads again, or the scenario."));
                }
            }
        }
        Ok(())
    }

    /// Fails if the view has a name that has passed to another column of a table that it changes, unknown to a capture.
    async fn check_captured_columns(&self, view: &View, input: &ViewInput, table: &Entry) -> Result<()> {
        let Some(version) = table.version() else { return Ok(()) };
        let now = column_names(table);
        for rename in version.renames.iter().filter(|rename| has_word_anywhere(&view.query, &rename.to)) {
            let Some(place) = input.columns.iter().position(|column| *column == rename.to) else { continue };
            let has_passed = match structure(table) == input.structure {
                true => now.contains(&rename.to) && now.get(place) != Some(&rename.to),
                false => rename.made_in > version.restructured_in,
            };
            let is_older = |capture: &Arc<Entry>| {
                let mut pinned = capture.origin().into_iter().flat_map(|origin| &origin.tables);
                pinned.any(|pinned| pinned.id == version.table && pinned.number < rename.made_in)
            };
            if has_passed && self.read_by_questions(view).await?.iter().any(is_older) {
                let message = format!("column \"{}\" of \"{}\" is another than it was", rename.to, table.table.name);
                return Err(Error::new(Code::AMBIGUOUS_COLUMN, message)
                    .with_hint("Create the view again with the names of today, or refresh the capture."));
            }
        }
        Ok(())
    }

    /// What the view's questions name, and what is behind the views among that.
    async fn read_by_questions(&self, view: &View) -> Result<Vec<Arc<Entry>>> {
        let mut pending: Vec<_> = view.in_questions.iter().map(|input| input.name.clone()).collect();
        let (mut seen, mut read) = (BTreeSet::new(), vec![]);
        while let Some(name) = pending.pop() {
            let Some(Found { entry, .. }) = self.find(&name).await?.filter(|_| seen.insert(name)) else { continue };
            if let Some(View { inputs, in_questions, .. }) = entry.view() {
                pending.extend(inputs.iter().chain(in_questions).map(|input| input.name.clone()));
            }
            read.push(entry);
        }
        Ok(read)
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
        for entry in self.read_by_questions(view).await? {
            let mut pinned = entry.origin().into_iter().flat_map(|origin| &origin.tables);
            if pinned.any(|pinned| pinned.name == input.name && pinned.id != id) {
                return Ok(named);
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
