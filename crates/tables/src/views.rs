//! Views: writing them out, and keeping track of what they read.
//!
//! A view is kept as text, and PostgreSQL's are bound once, when they are made. To behave alike, a view records the name
//! and the columns that each of its inputs had then. If those have changed since, it reads a subquery that brings the old
//! ones back.

use std::sync::Arc;

use exact::{Code, Error, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{Kind, Mention, Rewritten, Role, quote, quote_relation};

use crate::entry::{Body, Entry};
use crate::records::{TableId, View, ViewInput};
use crate::transaction::Transaction;

/// `CREATE OR REPLACE` can make a ring of views.
const MAX_DEPTH: usize = 32;
/// Views that read each other twice over grow exponentially.
const MAX_WRITTEN_OUT_BYTES: usize = 1 << 20;

impl Transaction {
    /// The statement with a subquery in the place of each view that it reads.
    pub async fn write_out_views(&self, statement: &str) -> Result<Rewritten> {
        self.write_out(statement, None, 0).await
    }

    /// `inputs` are given if the text is itself a view's.
    fn write_out<'a>(
        &'a self,
        text: &'a str,
        inputs: Option<&'a [ViewInput]>,
        depth: usize,
    ) -> BoxFuture<'a, Result<Rewritten>> {
        let writing = async move {
            let mut replacements = vec![];
            let mut added_bytes = 0;
            for mention in Mention::all_in(text)? {
                let Role::Read { has_alias } = mention.role else { continue };
                let input = inputs.into_iter().flatten().find(|input| input.written == mention.name);
                let found = self.find(input.map_or(&mention.name, |input| &input.name)).await?;
                let entry = match (found.map(|found| found.entry), input) {
                    (Some(entry), Some(input)) if structure(&entry) == input.structure => entry,
                    (_, Some(input)) => return Err(outlived(input)),
                    (Some(entry), None) if entry.view().is_some() => entry,
                    (_, None) => continue,
                };
                let item = self.item_of_from(&entry, input, depth).await;
                let mut item = item.map_err(|error| Error { position: Some(mention.position()), ..error })?;
                if !has_alias {
                    item = format!("{item} AS {}", quote(&mention.alias()));
                }
                added_bytes += item.len();
                if added_bytes > MAX_WRITTEN_OUT_BYTES {
                    return Err(Error::new(
                        Code::LIMIT_EXCEEDED,
                        "the views come to more than 1 MiB when they are written out",
                    ));
                }
                replacements.push((mention, item));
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
                format!("({})", self.write_out(&view.query, Some(&view.inputs), depth + 1).await?.text)
            }
            None if name.contains('.') => quote_relation(name),
            // With its schema, so that no WITH around the view can take the name for its own.
            None => format!("public.{}", quote(name)),
        };
        let columns = entry.table.columns.iter().map(|column| &column.name);
        let Some(input) = input.filter(|input| !input.columns.iter().eq(columns.clone())) else { return Ok(item) };
        // A table's columns keep their places, and all others their names.
        let now: Vec<_> = if entry.kind() == Kind::Table { columns.collect() } else { input.columns.iter().collect() };
        let renamed =
            now.into_iter().zip(&input.columns).map(|(now, then)| format!("{} AS {}", quote(now), quote(then)));
        Ok(format!("(SELECT {} FROM {item} AS input)", renamed.collect::<Vec<_>>().join(", ")))
    }

    /// A view of this query, over the entries that its names stand for now.
    pub async fn view_of(&self, query: String) -> Result<View> {
        let mut inputs: Vec<ViewInput> = vec![];
        for Mention { name, .. } in Mention::all_in(&query)? {
            if let Some(found) = self.find(&name).await?.filter(|_| inputs.iter().all(|input| input.name != name)) {
                let columns = found.entry.table.columns.iter().map(|column| column.name.clone()).collect();
                inputs.push(ViewInput { written: name.clone(), name, structure: structure(&found.entry), columns });
            }
        }
        Ok(View { query, inputs })
    }

    /// The views that name this relation.
    pub async fn views_over(&self, name: &str) -> Result<Vec<Arc<Entry>>> {
        let mut entries = self.entries().await?;
        entries.retain(|entry| entry.reads(name));
        Ok(entries)
    }

    /// Has the views that read a relation find it by its new name.
    pub async fn follow_rename(&self, old: &str, new: &str) -> Result<()> {
        self.update_inputs(old, |input| input.name = new.to_owned()).await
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

pub(crate) fn structure(entry: &Entry) -> Option<(TableId, u64)> {
    entry.version().map(|version| (version.table, version.restructured_in))
}

/// Whoever changed the input could not see the view: it was another session's own, or not yet committed.
fn outlived(input: &ViewInput) -> Error {
    let message = format!("a view reads \"{}\", which has been dropped, renamed or restructured", input.name);
    Error::new(Code::UNKNOWN_RELATION, message).with_hint("Create the view again.")
}
