//! Stored texts as they have to be written today, so as to mean what they meant.
//!
//! A relation gets the name that it has now, a view gives way to its query, and a subquery brings back columns that have
//! been renamed, or hides those that have been added. A table in a scenario's statement may be one that only a capture
//! still has, so unless it is as it was, it becomes a [`Reference`].

use std::sync::Arc;

use exact::{Code, Dates, Error, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{
    AsStored, FunctionCall, Kind, Mention, Rewritten, quote, quote_relation, quote_with_schema, string_literal,
    with_literals_as_stored,
};
use parking_lot::Mutex;

use crate::entry::{Body, Entry, Found};
use crate::records::{Binding, BoundColumn, Id, NamedScenario};
use crate::reference::{Mismatch, Reference};
use crate::transaction::Transaction;

/// `CREATE OR REPLACE` can make a ring of views.
const MAX_DEPTH: usize = 32;
/// Views that read each other twice over grow exponentially.
const MAX_WRITTEN_OUT_BYTES: usize = 1 << 20;
/// Of an input whose columns are brought back.
const ALIAS: &str = "input";
/// Makes a statement of a named scenario's text.
const SCENARIO_HEAD: &str = "CREATE SCENARIO s AS ";

impl NamedScenario {
    /// A statement that creates a scenario with this text.
    pub fn statement(text: &str) -> String {
        format!("{SCENARIO_HEAD}{text}")
    }
}

impl Transaction {
    /// The statement with a subquery in the place of each view that it reads, for a binder with these settings.
    pub async fn write_out_views(&self, statement: &str, reader: Dates) -> Result<Rewritten> {
        self.write_out(statement, reader, &mut vec![]).await
    }

    /// The same. The functions that it comes to call, and what those read, are added to the `used`: no view lends a right to them.
    pub async fn write_out(&self, statement: &str, reader: Dates, used: &mut Vec<Arc<Entry>>) -> Result<Rewritten> {
        let noted = Mutex::default();
        let rewritten = Writer::new(self, Mention::all_in(statement)?, reader, &noted).write(statement, None).await?;
        used.extend(noted.into_inner());
        Ok(rewritten)
    }

    /// The same over just these tables, whose names and columns' names are taken for those that they have here.
    pub async fn write_out_views_over(
        &self,
        statement: &str,
        tables: &[Arc<Entry>],
        reader: Dates,
    ) -> Result<Rewritten> {
        let noted = Mutex::default();
        let writer = Writer { over: Some(tables), ..Writer::new(self, Mention::all_in(statement)?, reader, &noted) };
        writer.write(statement, None).await
    }

    /// A named scenario's statements, with the views that they read written out. For `used` see [`Transaction::write_out`].
    pub async fn write_out_scenario(
        &self,
        scenario: &Entry,
        reader: Dates,
        used: &mut Vec<Arc<Entry>>,
    ) -> Result<String> {
        let Body::Scenario(NamedScenario { text, dates, .. }) = &scenario.body else {
            unreachable!("it is a scenario")
        };
        let (statement, noted) =
            (with_literals_as_stored(&NamedScenario::statement(text), *dates, reader), Mutex::default());
        let writer = Writer::new(self, Mention::all_within(&statement)?, reader, &noted);
        let written = writer.write(&statement, Some(scenario)).await?.text.split_off(SCENARIO_HEAD.len());
        used.append(&mut noted.lock());
        Ok(written)
    }

    /// One of the questions in a view or a named scenario.
    pub async fn write_out_question(&self, holder: &Entry, question: &str) -> Result<String> {
        const HEAD: &str = "SELECT 1 FROM ";
        let (statement, noted) = (format!("{HEAD}{question}"), Mutex::default());
        let writer = Writer::new(self, Mention::all_within(&statement)?, Dates::default(), &noted);
        Ok(writer.write(&statement, Some(holder)).await?.text.split_off(HEAD.len()))
    }

    /// Whether a named scenario's text is sure to need no writing out, which is quick to tell.
    pub async fn is_as_written(&self, scenario: &Entry, reader: Dates) -> Result<bool> {
        if matches!(&scenario.body, Body::Scenario(it)
            if !it.functions.is_empty() || with_literals_as_stored(&it.text, it.dates, reader) != it.text)
        {
            return Ok(false);
        }
        for binding in scenario.asked() {
            if !self.is_unchanged_table(binding).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// One that has ever lost a column does not count: a capture may have its columns in other places.
    async fn is_unchanged_table(&self, binding: &Binding) -> Result<bool> {
        Ok(self.find_readable(&binding.name).await?.is_some_and(|Found { entry, .. }| {
            entry.id == binding.id
                && entry.version().is_some_and(|version| version.restructured_in == 0)
                && binding.has_columns(entry.column_ids())
        }))
    }
}

/// Writes out one text.
struct Writer<'a> {
    transaction: &'a Transaction,
    mentions: Vec<Mention>,
    /// Inside how many views the text is.
    depth: usize,
    /// The only tables that views may read, if not all.
    over: Option<&'a [Arc<Entry>]>,
    reader: Dates,
    /// The functions whose definitions the text is in.
    within: &'a [Id],
    used: &'a Mutex<Vec<Arc<Entry>>>,
}

impl<'w> Writer<'w> {
    fn new(
        transaction: &'w Transaction,
        mentions: Vec<Mention>,
        reader: Dates,
        used: &'w Mutex<Vec<Arc<Entry>>>,
    ) -> Writer<'w> {
        Writer { transaction, mentions, depth: 0, over: None, reader, within: &[], used }
    }

    /// `holder` is the view or the scenario whose text it is.
    fn write<'a>(&'a self, text: &'a str, holder: Option<&'a Entry>) -> BoxFuture<'a, Result<Rewritten>> {
        let writing = async move {
            let (mut replacements, mut added_bytes) = (vec![], 0);
            for mention in &self.mentions {
                let item = self.item_for(mention, holder).await;
                let item = item.map_err(|error| Error { position: Some(mention.position()), ..error })?;
                let Some(item) = item.map(|item| mention.replaced_by(item)) else { continue };
                count(&mut added_bytes, &item, "views")?;
                replacements.push((mention.clone(), item));
            }
            let mut definitions = vec![];
            // The questions of a statement that is typed are written out as they are asked.
            for call in if holder.is_some() { FunctionCall::all_within(text)? } else { FunctionCall::all_in(text)? } {
                let own = self.definitions_for(&call, holder).await;
                let own = own.map_err(|error| Error { position: Some(call.name.position()), ..error })?;
                own.iter().try_for_each(|definition| count(&mut added_bytes, definition, "functions"))?;
                definitions.extend((!own.is_empty()).then(|| call.given(&own)));
            }
            let calls = match holder {
                Some(holder) => self.transaction.calls_as_stored(holder, text).await?,
                None => vec![],
            };
            Ok(Rewritten::with_calls(text, replacements, calls, definitions))
        };
        writing.boxed()
    }

    /// Those that a call could mean.
    async fn definitions_for(&self, call: &FunctionCall, holder: Option<&Entry>) -> Result<Vec<String>> {
        let functions = match holder {
            Some(holder) => self.transaction.functions_as_stored(call, holder).await?,
            None => self.transaction.functions_for(call).await?,
        };
        let mut definitions = vec![];
        for function in functions {
            let Body::Function(signature, stored) = &function.body else { unreachable!("it is a function") };
            let name = language::function_name(&function.table.name);
            if self.within.contains(&function.id) {
                definitions.push(signature.cycle(name));
                continue;
            } else if self.depth == MAX_DEPTH {
                return Err(Error::new(Code::LIMIT_EXCEEDED, format!("function {name} is inside too many others")));
            }
            self.transaction.note_read(&function.table.name);
            self.used.lock().push(function.clone());
            // PostgreSQL reads a string's literals at each call.
            let text = match signature.is_quoted {
                true => stored.query.clone(),
                false => with_literals_as_stored(&stored.query, stored.dates, self.reader),
            };
            let within = &[self.within, &[function.id]].concat();
            let inner = Writer { mentions: Mention::all_within(&text)?, depth: self.depth + 1, within, ..*self };
            definitions.push(inner.write(&text, Some(&function)).await?.text.split_off("SELECT ".len()));
        }
        Ok(definitions)
    }

    /// What to write for a mention, before any alias. Absent if it can stay.
    async fn item_for(&self, mention: &Mention, holder: Option<&Entry>) -> Result<Option<String>> {
        let is_it = |binding: &Binding| binding.name == mention.name;
        if let Some(holder) = holder {
            let mut inputs = holder.view().into_iter().flat_map(|view| &view.inputs);
            if let Some(input) = inputs.find(|input| is_it(input) && !mention.is_in_question) {
                let found = self.follow(input, holder).await?;
                let found = found.ok_or_else(|| Mismatch::Gone.of_relation(&input.name, holder))?;
                self.used.lock().extend(holder.signature().map(|_| found.entry.clone()));
                return self.as_bound(mention, input, &found.entry, holder).await.map(Some);
            } else if let Some(place) = holder.asked().iter().position(is_it) {
                return self.asked(mention, holder, place).await.map(Some);
            }
        }
        let found = if mention.is_read() { self.transaction.find(&mention.name).await? } else { None };
        let is_in_function = holder.is_some_and(|holder| holder.kind() == Kind::Function);
        self.used.lock().extend(found.as_ref().filter(|_| is_in_function).map(|found| found.entry.clone()));
        match found.filter(|found| found.entry.kind() == Kind::View) {
            Some(view) => self.item_of_from(&view.entry).await.map(Some),
            None if is_in_function => Ok(Some(quote_with_schema(&mention.name))),
            None => Ok(None),
        }
    }

    /// What a binding's relation is now. Absent if it has been dropped.
    async fn follow(&self, binding: &Binding, holder: &Entry) -> Result<Option<Found>> {
        if binding.id == Id::UNKNOWN {
            return Err(Mismatch::Unrecorded.of_relation(&binding.name, holder));
        }
        match self.transaction.relation_or_capture(&binding.name).await? {
            Some(found) if found.entry.id == binding.id => Ok(Some(found)),
            _ => self.transaction.find_by_id(binding.id, &binding.name).await,
        }
    }

    /// For a mention whose binding is at this place of [`Entry::asked`].
    async fn asked(&self, mention: &Mention, holder: &Entry, place: usize) -> Result<String> {
        let (transaction, binding) = (self.transaction, &holder.asked()[place]);
        if !mention.is_read() && mention.is_in_scenario && !self.takes_a_namesake(binding) && binding.id != Id::UNKNOWN
        {
            return match transaction.is_unchanged_table(binding).await? {
                true => Ok(quote_with_schema(&binding.name)),
                false => Ok(by_reference(mention, holder, place)),
            };
        }
        let found = match self.follow(binding, holder).await? {
            None if self.takes_a_namesake(binding) => transaction.relation_or_capture(&binding.name).await?,
            found => found,
        };
        let is_own_table = |found: &Found| found.entry.id == binding.id && found.entry.kind() == Kind::Table;
        if mention.is_in_scenario
            && found.as_ref().is_none_or(is_own_table)
            && !transaction.is_unchanged_table(binding).await?
        {
            return Ok(by_reference(mention, holder, place));
        }
        let found = found.ok_or_else(|| Mismatch::Gone.of_relation(&binding.name, holder))?;
        if found.entry.id != binding.id {
            self.check_namesake(mention, binding, &found.entry, holder).await?;
        }
        self.as_bound(mention, binding, &found.entry, holder).await
    }

    /// Fails if some capture shows that the `namesake` of a binding's dropped relation cannot stand in for it.
    async fn check_namesake(
        &self,
        mention: &Mention,
        binding: &Binding,
        namesake: &Entry,
        holder: &Entry,
    ) -> Result<()> {
        let entries = self.transaction.entries().await?;
        let is_changed_for_another = !mention.is_read() && holder.asked().len() > 1;
        for table in entries.iter().filter_map(|entry| entry.origin()).flat_map(|origin| &origin.tables) {
            // A capture that has the dropped table by another name would miss a change to the namesake.
            if is_changed_for_another && table.id == binding.id && table.name != binding.name {
                return Err(Mismatch::InDoubt.of_relation(&binding.name, holder));
            }
            let has_passed_on = |(name, id): &(&str, Id)| {
                binding.columns.iter().any(|column| column.is_used && column.name == *name)
                    && namesake.column_ids().any(|now| now.1 == *id && now.0 != *name)
                    && namesake.column_ids().any(|now| now.0 == *name)
            };
            if let Some((name, _)) = table.column_ids().find(has_passed_on).filter(|_| table.id == namesake.id) {
                return Err(Mismatch::InDoubt.of_column(name, &binding.name, holder));
            }
        }
        Ok(())
    }

    /// Whether the text goes on with what has the name of a relation that was dropped. It does not where it changes that
    /// relation for something else to read, since the change could then miss.
    fn takes_a_namesake(&self, binding: &Binding) -> bool {
        let mut own = self.mentions.iter().filter(|mention| mention.name == binding.name);
        own.clone().all(Mention::is_read) || own.any(|mention| !mention.is_in_scenario)
    }

    /// What to write for an entry that is to look as the binding has it.
    async fn as_bound(&self, mention: &Mention, binding: &Binding, entry: &Entry, holder: &Entry) -> Result<String> {
        let entry = match self.over.filter(|_| entry.kind() == Kind::Table) {
            Some(tables) => {
                let own = tables.iter().find(|table| table.id == entry.id);
                own.ok_or_else(|| Mismatch::Gone.of_relation(&binding.name, holder))?
            }
            None => entry,
        };
        let name = &entry.table.name;
        let item = match mention.name.split_once('.').filter(|_| entry.kind() == Kind::Capture && mention.name != *name)
        {
            // In `spring.takings` the capture's name is a bare one, which a question would look up by the search path.
            Some((scenario, _)) if mention.is_in_question => {
                let statements = format!("SCENARIO {}", quote(scenario));
                format!("what_if({}, {})", string_literal(&quote_with_schema(name)), string_literal(&statements))
            }
            Some(_) => quote_relation(&mention.name),
            None if mention.is_read() => self.item_of_from(entry).await?,
            None => quote_with_schema(name),
        };
        let present = Vec::from_iter(entry.column_ids());
        if binding.has_columns(present.iter().copied()) {
            return Ok(item);
        } else if !mention.is_read() {
            let filled = Vec::from_iter(binding.columns.iter().take(mention.columns_taken).map(|it| it.name.as_str()));
            let now = Vec::from_iter(entry.column_ids().map(|column| column.0));
            return match filled.iter().find(|name| !now.contains(name)) {
                Some(lost) => Err(Mismatch::Gone.of_column(lost, &binding.name, holder)),
                None if now.starts_with(&filled) => Ok(item),
                None => Ok(with_list(&item, filled)),
            };
        }
        let goes_by_id = entry.id == binding.id && entry.kind() == Kind::Table;
        let (mut columns, used) = (vec![], Vec::from_iter(binding.columns.iter().filter(|column| column.is_used)));
        for BoundColumn { name, id, .. } in &used {
            let now = present.iter().copied().find(|now| if goes_by_id { now.1 == *id } else { now.0 == name });
            match now {
                Some((now, _)) => columns.push((now, name.as_str())),
                // Only the binder can tell whether a view reads it.
                None if holder.view().is_some()
                    && (!mention.is_in_question || entry.external().is_some())
                    && entry.view().is_none() => {}
                None => return Err(Mismatch::Gone.of_column(name, &binding.name, holder)),
            }
        }
        if columns.len() == used.len() {
            return Ok(with_columns(columns, &item));
        }
        let stored = AsStored {
            holder: (holder.kind(), holder.table.name.clone()),
            relation: Some(binding.name.clone()),
            columns: used.iter().map(|column| (column.name.clone(), None)).collect(),
            renames: vec![],
        };
        Ok(stored.around(&with_columns(columns, &item)))
    }

    /// What to write in `FROM` for an entry as it is.
    async fn item_of_from(&self, entry: &Entry) -> Result<String> {
        let name = &entry.table.name;
        // With its schema, so that no WITH around the text can take the name for its own.
        let Some(view) = entry.view() else { return Ok(quote_with_schema(name)) };
        if self.depth == MAX_DEPTH {
            return Err(Error::new(Code::new(b"42P17"), format!("view \"{name}\" reads itself, or too many views")));
        }
        self.transaction.note_read(name);
        view.refusal.clone().map_or(Ok(()), Err)?;
        let query = with_literals_as_stored(&view.query, view.dates, self.reader);
        let inner = Writer { mentions: Mention::all_within(&query)?, depth: self.depth + 1, ..*self };
        Ok(format!("({})", inner.write(&query, Some(entry)).await?.text))
    }
}

fn count(added_bytes: &mut usize, item: &str, of: &str) -> Result<()> {
    *added_bytes += item.len();
    if *added_bytes > MAX_WRITTEN_OUT_BYTES {
        return Err(Error::new(
            Code::LIMIT_EXCEEDED,
            format!("the {of} come to more than 1 MiB when they are written out"),
        ));
    }
    Ok(())
}

/// A [`Reference`], with the columns spelled out that the mention takes by their places.
fn by_reference(mention: &Mention, holder: &Entry, place: usize) -> String {
    let item = Reference::written(holder, place);
    let columns = holder.asked()[place].columns.iter().filter(|column| column.is_used).map(|it| it.name.as_str());
    match mention.columns_taken {
        0 => item,
        _ if mention.is_read() => with_columns(columns.map(|name| (name, name)), &item),
        taken => with_list(&item, columns.take(taken)),
    }
}

/// The table of an `INSERT`, with the columns that it fills.
fn with_list<'a>(item: &str, columns: impl IntoIterator<Item = &'a str>) -> String {
    format!("{item} ({})", Vec::from_iter(columns.into_iter().map(quote)).join(", "))
}

/// A subquery that has these columns of an item of `FROM`, each under the second of its names.
pub fn with_columns<'a>(columns: impl IntoIterator<Item = (&'a str, &'a str)>, item: &str) -> String {
    // A bare name that the item has lost would be taken from a query around it.
    let renamed = columns.into_iter().map(|(now, then)| format!("{ALIAS}.{} AS {}", quote(now), quote(then)));
    format!("(SELECT {} FROM {item} AS {ALIAS})", renamed.collect::<Vec<_>>().join(", "))
}
