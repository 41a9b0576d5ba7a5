//! Views: writing them out, and keeping track of what they read.
//!
//! A view is kept as text, and PostgreSQL's are bound once, when they are made. To behave alike, a view records the name
//! and the columns that each of its inputs had then. If those have changed since, it reads a subquery that brings the old
//! ones back.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::{Code, Error, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{Kind, Mention, Rewritten, Role, quote, quote_relation, quote_with_schema};

use crate::entry::{Body, Entry, Found};
use crate::records::{TableId, View, ViewInput};
use crate::transaction::Transaction;

/// `CREATE OR REPLACE` can make a ring of views.
const MAX_DEPTH: usize = 32;
/// Views that read each other twice over grow exponentially.
const MAX_WRITTEN_OUT_BYTES: usize = 1 << 20;
/// Of an input whose columns are brought back.
const ALIAS: &str = "input";

impl Transaction {
    /// The statement with a subquery in the place of each view that it reads.
    pub async fn write_out_views(&self, statement: &str) -> Result<Rewritten> {
        self.write_out(statement, None, 0).await
    }

    /// The queries of the views that a statement reads, also through others, in an order that depends on them alone.
    /// After each come the columns that it knows of each input. A zero ends each query and each column.
    pub async fn queries_of_views(&self, statement: &str) -> Result<Vec<String>> {
        let read = Mention::all_in(statement)?.into_iter().filter(|mention| matches!(mention.role, Role::Read { .. }));
        let mut pending: Vec<_> = read.map(|mention| mention.name).collect();
        let (mut seen, mut queries) = (BTreeSet::new(), vec![]);
        while let Some(name) = pending.pop() {
            if seen.insert(name.clone())
                && let Some(found) = self.find(&name).await?
                && let Some(view) = found.entry.view()
            {
                queries.push(format!("{}\0", view.query));
                queries.extend(view.inputs.iter().map(|input| input.columns.join("\0") + "\0"));
                pending.extend(view.inputs.iter().map(|input| input.name.clone()));
            }
        }
        Ok(queries)
    }

    /// `view` is given if the text is itself a view's.
    fn write_out<'a>(
        &'a self,
        text: &'a str,
        view: Option<&'a View>,
        depth: usize,
    ) -> BoxFuture<'a, Result<Rewritten>> {
        let writing = async move {
            let mut replacements = vec![];
            let mut added_bytes = 0;
            for mention in Mention::all_in(text)? {
                let Role::Read { .. } = mention.role else { continue };
                let is_it = |input: &&ViewInput| input.written == mention.name;
                let input = view.and_then(|view| view.inputs.iter().find(is_it));
                let found = self.find(input.map_or(&mention.name, |input| &input.name)).await?;
                let item = match (found.map(|found| found.entry), input) {
                    (Some(entry), Some(input)) if structure(&entry) == input.structure => {
                        self.item_of_from(&entry, Some(input), depth).await
                    }
                    (_, Some(input)) => return Err(outlived(input)),
                    (Some(entry), None) if entry.view().is_some() => self.item_of_from(&entry, None, depth).await,
                    (None, None) if let Some(input) = view.and_then(|view| view.under_scenarios.iter().find(is_it)) => {
                        let Some(capture) = self.find(&input.name).await? else { continue };
                        Ok(with_columns_of(input, &capture.entry, quote_relation(&input.written)))
                    }
                    (_, None) => continue,
                };
                let item = item.map_err(|error| Error { position: Some(mention.position()), ..error })?;
                let item = mention.replaced_by(item);
                added_bytes += item.len();
                if added_bytes > MAX_WRITTEN_OUT_BYTES {
                    return Err(Error::new(
                        Code::LIMIT_EXCEEDED,
                        "the views come to more than 1 MiB when they are written out",
                    ));
                }
                replacements.push((mention, item));
            }
            if let Some(view) = view {
                replacements.extend(self.restore_in_questions(view).await?);
                replacements.sort_by_key(|(mention, _)| mention.position());
            }
            Ok(Rewritten::new(text, replacements))
        };
        writing.boxed()
    }

    /// What to write in `FROM`, before an alias, for an entry that is to look as `input` has it.
    async fn item_of_from(&self, entry: &Entry, input: Option<&ViewInput>, depth: usize) -> Result<String> {
        let name = &entry.table.name;
        let item = match entry.view() {
            Some(_) if depth == MAX_DEPTH => {
                return Err(Error::new(
                    Code::new(b"42P17"),
                    format!("view \"{name}\" reads itself, or too many views"),
                ));
            }
            Some(view) => {
                self.note_read(name);
                view.refusal.clone().map_or(Ok(()), Err)?;
                format!("({})", self.write_out(&view.query, Some(view), depth + 1).await?.text)
            }
            // With its schema, so that no WITH around the view can take the name for its own.
            None => quote_with_schema(name),
        };
        Ok(match input {
            Some(input) => with_columns_of(input, entry, item),
            None => item,
        })
    }

    /// A view of this query, over the entries that its names stand for now.
    pub async fn view_of(&self, query: String) -> Result<View> {
        let in_questions = self.inputs_in_questions(&query).await?;
        let mut view = View { query, inputs: vec![], under_scenarios: vec![], in_questions, refusal: None };
        for Mention { name, .. } in Mention::all_in(&view.query)? {
            let (inputs, found) = match (self.find(&name).await?, name.split_once('.')) {
                (None, Some((schema, capture))) if schema != "whatif" => {
                    let found = self.find(capture).await?;
                    (&mut view.under_scenarios, found.filter(|found| found.entry.kind() == Kind::Capture))
                }
                (found, _) => (&mut view.inputs, found),
            };
            if let Some(Found { entry, .. }) = found.filter(|_| inputs.iter().all(|input| input.written != name)) {
                let columns = column_names(&entry);
                inputs.push(ViewInput {
                    written: name,
                    name: entry.table.name.clone(),
                    structure: structure(&entry),
                    columns,
                });
            }
        }
        Ok(view)
    }

    /// The views that name this relation.
    pub async fn views_over(&self, name: &str) -> Result<Vec<Arc<Entry>>> {
        let mut entries = self.entries().await?;
        entries.retain(|entry| entry.reads(name));
        Ok(entries)
    }

    /// Has the views that read a relation find it by its new name.
    pub async fn follow_rename(&self, old: &Entry, new: &str) -> Result<()> {
        if old.kind() == Kind::View {
            self.follow_rename_in_questions(&old.table.name, new).await?;
        }
        self.update_inputs(&old.table.name, |input| input.name = new.to_owned()).await
    }

    /// Has the views go on reading a table that was restructured only past the columns that they know.
    pub async fn follow_restructuring(&self, old: &Entry, new: &Entry) -> Result<()> {
        let follow = |input: &mut ViewInput| {
            // One that has outlived its table must not come back to life over another.
            if input.structure == structure(old) {
                input.structure = structure(new);
            }
        };
        self.update_inputs(&new.table.name, follow).await
    }

    async fn update_inputs(&self, name: &str, update: impl Fn(&mut ViewInput)) -> Result<()> {
        for entry in self.views_over(name).await? {
            let mut entry = Entry::clone(&entry);
            let Body::View(view) = &mut entry.body else { unreachable!("it is a view") };
            view.inputs.iter_mut().filter(|input| input.name == name).for_each(&update);
            self.put(entry, vec![]);
        }
        Ok(())
    }
}

/// An item of `FROM` that has the entry's columns, as one that has those which `input` knows.
fn with_columns_of(input: &ViewInput, entry: &Entry, item: String) -> String {
    let columns = entry.table.columns.iter().map(|column| &column.name);
    if input.columns.iter().eq(columns.clone()) {
        return item;
    }
    // A table's columns keep their places, and all others their names.
    let now: Vec<_> = if entry.kind() == Kind::Table { columns.collect() } else { input.columns.iter().collect() };
    with_columns(now.into_iter().zip(&input.columns), &item)
}

/// A subquery that has these columns of an item of `FROM`, each under the second of its names.
pub(crate) fn with_columns<'a>(columns: impl Iterator<Item = (&'a String, &'a String)>, item: &str) -> String {
    // A bare name that the item has lost would be taken from a query around the view.
    let renamed = columns.map(|(now, then)| format!("{ALIAS}.{} AS {}", quote(now), quote(then)));
    format!("(SELECT {} FROM {item} AS {ALIAS})", renamed.collect::<Vec<_>>().join(", "))
}

pub(crate) fn column_names(entry: &Entry) -> Vec<String> {
    entry.table.columns.iter().map(|column| column.name.clone()).collect()
}

pub(crate) fn structure(entry: &Entry) -> Option<(TableId, u64)> {
    entry.version().map(|version| (version.table, version.restructured_in))
}

/// Whoever changed the input could not see the view: it was another session's own, or not yet committed.
fn outlived(input: &ViewInput) -> Error {
    let message = format!("a view reads \"{}\", which has been dropped, renamed or restructured", input.name);
    Error::new(Code::UNKNOWN_RELATION, message).with_hint("Create the view again.")
}
