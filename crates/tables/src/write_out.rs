//! Stored texts as they have to be written today, so as to mean what they meant.
//!
//! A relation gets the name that it has now, a view gives way to its query, and a subquery brings back columns that have
//! been renamed, or hides those that have been added. A table in a scenario's statement may be one that only a capture
//! still has, so unless it is as it was, it becomes a [`Reference`].
//!
//! No right is granted here. Each definition that is written out, and each relation that one reads, is noted as a [`Use`].

mod functions;

use std::sync::Arc;

use exact::{Code, Dates, Error, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use language::{
    AsStored, FunctionCall, Kind, Mention, ROW_OF_TODAY, Rewritten, quote, quote_relation, quote_with_schema,
    string_literal, with_literals_as_stored,
};
use parking_lot::Mutex;

use crate::entry::{Body, Entry, Found};
use crate::records::{Binding, BoundColumn, Id, NamedScenario};
use crate::reference::{Mismatch, Reference};
use crate::transaction::Transaction;
use crate::uses::{Reader, Use, Uses, WrittenOut};

/// `CREATE OR REPLACE` can make a ring of views.
const MAX_DEPTH: usize = 32;
/// Views that read each other twice over grow exponentially.
const MAX_WRITTEN_OUT_BYTES: usize = 1 << 20;
/// A definition that is withheld takes time, and no room.
const MAX_READ_BYTES: usize = 8 * MAX_WRITTEN_OUT_BYTES;
/// Of an input whose columns are brought back.
const ALIAS: &str = "input";
/// Makes a statement of a named scenario's text.
const SCENARIO_HEAD: &str = "CREATE SCENARIO s AS ";

impl NamedScenario {
    /// A statement that creates a scenario with this text.
    pub fn statement(text: &str) -> String {
        format!("{SCENARIO_HEAD}{text}")
    }

    /// The reverse.
    pub fn text_in(statement: &str) -> &str {
        &statement[SCENARIO_HEAD.len()..]
    }
}

impl Transaction {
    /// A client's statement or a capture's definition, with a subquery in the place of each view that it reads, and with the
    /// definitions of the functions that it calls. Its questions are left as they are.
    pub async fn write_out(&self, statement: &str, reader: Reader<'_>) -> Result<WrittenOut> {
        let (mentions, notes) = (Mention::all_in(statement)?, Mutex::default());
        let text = Writer::new(self, mentions, reader, &notes).write(statement, None).await?;
        Ok(WrittenOut { text, uses: notes.into_inner().uses })
    }

    /// The same for a statement that is all scenario or question.
    pub async fn write_out_asked(&self, statement: &str, reader: Reader<'_>) -> Result<WrittenOut> {
        let notes = Mutex::default();
        let writer = Writer { is_asked: true, ..Writer::new(self, Mention::all_in(statement)?, reader, &notes) };
        let text = writer.write(statement, None).await?;
        Ok(WrittenOut { text, uses: notes.into_inner().uses })
    }

    /// The same over just these tables, whose names and columns' names are taken for those that they have here.
    pub async fn write_out_over(&self, statement: &str, tables: &[Arc<Entry>], dates: Dates) -> Result<WrittenOut> {
        let (mentions, notes) = (Mention::all_in(statement)?, Mutex::default());
        let writer = Writer { over: Some(tables), ..Writer::new(self, mentions, Reader::nobody(dates), &notes) };
        let text = writer.write(statement, None).await?;
        Ok(WrittenOut { text, uses: notes.into_inner().uses })
    }

    /// A named scenario's statements.
    pub async fn write_out_scenario(&self, scenario: &Entry, reader: Reader<'_>) -> Result<WrittenOut<String>> {
        let Body::Scenario(NamedScenario { text, dates, .. }) = &scenario.body else {
            unreachable!("it is a scenario")
        };
        let statement = with_literals_as_stored(&NamedScenario::statement(text), *dates, reader.dates)?;
        self.write_out_part(scenario, SCENARIO_HEAD, &statement, reader).await
    }

    /// One of the questions in a view or a named scenario.
    pub async fn write_out_question(&self, holder: &Entry, question: &str) -> Result<WrittenOut<String>> {
        const HEAD: &str = "SELECT 1 FROM ";
        self.write_out_part(holder, HEAD, &format!("{HEAD}{question}"), Reader::nobody(Dates::default())).await
    }

    /// What follows the `head` of a statement, and is a scenario or a question of the `holder`.
    async fn write_out_part(
        &self,
        holder: &Entry,
        head: &str,
        statement: &str,
        reader: Reader<'_>,
    ) -> Result<WrittenOut<String>> {
        let notes = Mutex::default();
        let writer = Writer { is_asked: true, ..Writer::new(self, Mention::all_within(statement)?, reader, &notes) };
        let text = writer.write(statement, Some(holder)).await?.text.split_off(head.len());
        Ok(WrittenOut { text, uses: notes.into_inner().uses })
    }

    /// Whether a named scenario's text is sure to need no writing out, which is quick to tell.
    pub async fn is_as_written(&self, scenario: &Entry, reader: Dates) -> Result<bool> {
        if let Body::Scenario(it) = &scenario.body
            && let statement = NamedScenario::statement(&it.text)
            && (!it.functions.is_empty() || with_literals_as_stored(&statement, it.dates, reader)? != statement)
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
    reader: Reader<'a>,
    /// The functions whose definitions the text is in.
    functions: &'a [Id],
    /// The use whose definition the text is.
    within: Option<usize>,
    /// Whether all of the text is in a scenario or a question.
    is_asked: bool,
    /// Whether it is in one of several functions that a call could mean.
    is_in_overload: bool,
    notes: &'a Mutex<Notes>,
}

/// What the writers of one statement share.
#[derive(Default)]
struct Notes {
    uses: Uses,
    /// Of the definitions that have been read, also those that were then withheld.
    read_bytes: usize,
}

impl<'w> Writer<'w> {
    fn new(
        transaction: &'w Transaction,
        mentions: Vec<Mention>,
        reader: Reader<'w>,
        notes: &'w Mutex<Notes>,
    ) -> Writer<'w> {
        Writer {
            transaction,
            mentions,
            depth: 0,
            over: None,
            reader,
            functions: &[],
            within: None,
            is_asked: false,
            is_in_overload: false,
            notes,
        }
    }

    fn is_asked_at(&self, mention: &Mention) -> bool {
        self.is_asked || mention.is_in_scenario || mention.is_in_question
    }

    /// Gives the use's place.
    async fn note(&self, entry: &Arc<Entry>, is_asked: bool) -> Result<usize> {
        let used = Use { entry: entry.clone(), within: self.within, is_asked };
        if let Some(rights) = self.reader.rights.filter(|_| self.is_in_overload) {
            rights.check(&used).await?;
        }
        let mut notes = self.notes.lock();
        notes.read_bytes += entry.view().map_or(0, |definition| definition.query.len());
        if notes.read_bytes > MAX_READ_BYTES {
            return Err(too_long("views and functions"));
        }
        notes.uses.0.push(used);
        Ok(notes.uses.len() - 1)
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
            let calls = if holder.is_some() { FunctionCall::all_within(text)? } else { FunctionCall::all_in(text)? };
            for (call, candidates) in self.transaction.candidates(calls, holder).await? {
                let own = self.definitions_for(&call, candidates.offered()).await;
                let own = own.map_err(|error| Error { position: Some(call.name.position()), ..error })?;
                own.iter().try_for_each(|definition| count(&mut added_bytes, definition, "functions"))?;
                definitions.extend((!own.is_empty()).then(|| call.given(&own)));
            }
            let calls = match holder {
                Some(holder) => self.transaction.calls_as_stored(holder, text).await?,
                None => vec![],
            };
            if let Some(holder) = holder.filter(|it| it.calls().is_some_and(|calls| !calls.columns.is_empty()))
                && let Some(rights) = self.reader.rights
            {
                for taker in self.transaction.reached_late(text, self.reader.qualifier).await? {
                    // The reader's search path may lead to her own, and a text with a question lends her no right.
                    if !(taker.table.name.contains('.') && rights.is_own(&taker.owner)) {
                        self.reader.check_maker(&taker, holder).await?;
                    }
                }
            }
            Ok(Rewritten::with_calls(text, replacements, calls, definitions))
        };
        writing.boxed()
    }

    /// What to write for a mention, before any alias. Absent if it can stay.
    async fn item_for(&self, mention: &Mention, holder: Option<&Entry>) -> Result<Option<String>> {
        let is_it = |binding: &Binding| binding.name == mention.name;
        if let Some(holder) = holder {
            let mut inputs = holder.view().into_iter().flat_map(|view| &view.inputs);
            if let Some(input) = inputs.find(|input| is_it(input) && !mention.is_in_question) {
                let found = self.follow(input, holder).await?;
                let found = found.ok_or_else(|| Mismatch::Gone.of_relation(&input.name, holder))?;
                return self.as_bound(mention, input, &found.entry, holder).await.map(Some);
            } else if let Some(place) = holder.asked().iter().position(is_it) {
                return self.asked(mention, holder, place).await.map(Some);
            } else if holder.kind() == Kind::Function {
                return self.named_in_function(mention, holder).await.map(Some);
            }
        }
        if let Some(holder) = holder.filter(|_| mention.is_read()) {
            self.check_makers(mention, holder).await?;
        }
        let found = if mention.is_read() { self.transaction.find(&mention.name).await? } else { None };
        match found.map(|found| found.entry) {
            Some(view) if view.kind() == Kind::View => self.item_of_from(mention, &view).await.map(Some),
            Some(other) if holder.is_some() => self.note(&other, self.is_asked_at(mention)).await.map(|_| None),
            _ => Ok(None),
        }
    }

    /// Fails if a mention that goes by its name would bring a [stranger's](crate::makers) capture or scenario into the `holder`.
    async fn check_makers(&self, mention: &Mention, holder: &Entry) -> Result<()> {
        for taker in self.transaction.reached_by(mention, None).await? {
            self.reader.check_maker(&taker, holder).await?;
        }
        Ok(())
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
            if let Some(table) = found.filter(|_| mention.is_read()) {
                self.note(&table.entry, true).await?;
            }
            return Ok(by_reference(mention, holder, place));
        }
        let found = found.ok_or_else(|| Mismatch::Gone.of_relation(&binding.name, holder))?;
        if found.entry.id != binding.id {
            self.reader.check_maker(&found.entry, holder).await?;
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
    async fn as_bound(
        &self,
        mention: &Mention,
        binding: &Binding,
        entry: &Arc<Entry>,
        holder: &Entry,
    ) -> Result<String> {
        let entry = match self.over.filter(|_| entry.kind() == Kind::Table) {
            Some(tables) => {
                let own = tables.iter().find(|table| table.id == entry.id);
                own.ok_or_else(|| Mismatch::Gone.of_relation(&binding.name, holder))?
            }
            None => entry,
        };
        let name = &entry.table.name;
        let under = mention.name.split_once('.').filter(|_| entry.kind() == Kind::Capture && mention.name != *name);
        if let Some((scenario, _)) = under {
            if let Some(scenario) = self.transaction.find(scenario).await? {
                self.reader.check_maker(&scenario.entry, holder).await?;
            }
            self.note(entry, true).await?;
        }
        let item = match under {
            // In `spring.takings` the capture's name is a bare one, which a question would look up by the search path.
            Some((scenario, _)) if mention.is_in_question => {
                let statements = format!("SCENARIO {}", quote(scenario));
                format!("what_if({}, {})", string_literal(&quote_with_schema(name)), string_literal(&statements))
            }
            Some(_) => quote_relation(&mention.name),
            None if mention.is_read() => self.item_of_from(mention, entry).await?,
            None => quote_with_schema(name),
        };
        let present = Vec::from_iter(entry.column_ids());
        let is_retyped = |own: &BoundColumn| {
            let mut now = present.iter().zip(&entry.table.columns);
            own.ty.is_some_and(|ty| now.any(|((_, id), now)| *id == own.id && now.ty != ty))
        };
        if binding.has_columns(present.iter().copied()) && !binding.columns.iter().any(is_retyped) {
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
        let mut columns = vec![];
        for own @ BoundColumn { name, id, is_used, .. } in &binding.columns {
            let now = present.iter().copied().find(|now| if goes_by_id { now.1 == *id } else { now.0 == name });
            match now.filter(|_| !is_retyped(own)) {
                Some((now, _)) => columns.push((now, name.as_str())),
                // Only the binder can tell whether a whole row has it, or whether a view reads it.
                None if !is_used => {}
                None if holder.view().is_some()
                    && (!mention.is_in_question || entry.external().is_some())
                    && entry.view().is_none() => {}
                None => return Err(Mismatch::Gone.of_column(name, &binding.name, holder)),
            }
        }
        // In a scenario or a question, a whole row keeps its columns too.
        let alias = if holder.view().is_some() && !mention.is_in_question { quote(ROW_OF_TODAY) } else { ALIAS.into() };
        let (is_whole, item) = (columns.len() == binding.columns.len(), with_columns_under(&alias, columns, &item));
        if is_whole {
            return Ok(item);
        }
        let stored = AsStored {
            holder: (holder.kind(), holder.table.name.clone()),
            relation: Some(binding.name.clone()),
            columns: binding.columns.iter().map(|column| (column.name.clone(), column.ty)).collect(),
            renames: vec![],
        };
        Ok(stored.around(&item))
    }

    /// What to write in `FROM` for an entry as it is.
    async fn item_of_from(&self, mention: &Mention, entry: &Arc<Entry>) -> Result<String> {
        let (name, is_asked) = (&entry.table.name, self.is_asked_at(mention));
        let within = Some(self.note(entry, is_asked).await?);
        // With its schema, so that no WITH around the text can take the name for its own.
        let Some(view) = entry.view().filter(|_| entry.kind() == Kind::View) else {
            return Ok(quote_with_schema(name));
        };
        if self.depth == MAX_DEPTH {
            return Err(Error::new(Code::new(b"42P17"), format!("view \"{name}\" reads itself, or too many views")));
        }
        self.transaction.note_read(name);
        view.refusal.clone().map_or(Ok(()), Err)?;
        let query = with_literals_as_stored(&view.query, view.dates, self.reader.dates)?;
        let inner = Writer { mentions: Mention::all_within(&query)?, depth: self.depth + 1, within, is_asked, ..*self };
        Ok(language::sealed(&inner.write(&query, Some(entry)).await?.text))
    }
}

fn count(added_bytes: &mut usize, item: &str, of: &str) -> Result<()> {
    *added_bytes += item.len();
    if *added_bytes > MAX_WRITTEN_OUT_BYTES { Err(too_long(of)) } else { Ok(()) }
}

fn too_long(what: &str) -> Error {
    Error::new(Code::LIMIT_EXCEEDED, format!("the {what} come to more than 1 MiB when they are written out"))
}

/// A [`Reference`], with the columns spelled out that an `INSERT` fills by their places.
fn by_reference(mention: &Mention, holder: &Entry, place: usize) -> String {
    let item = Reference::written(holder, place);
    let filled = holder.asked()[place].columns.iter().take(mention.columns_taken).map(|it| it.name.as_str());
    if mention.is_read() || mention.columns_taken == 0 { item } else { with_list(&item, filled) }
}

/// The table of an `INSERT`, with the columns that it fills.
fn with_list<'a>(item: &str, columns: impl IntoIterator<Item = &'a str>) -> String {
    format!("{item} ({})", Vec::from_iter(columns.into_iter().map(quote)).join(", "))
}

/// A subquery that has these columns of an item of `FROM`, each under the second of its names.
pub fn with_columns<'a>(columns: impl IntoIterator<Item = (&'a str, &'a str)>, item: &str) -> String {
    with_columns_under(ALIAS, columns, item)
}

fn with_columns_under<'a>(alias: &str, columns: impl IntoIterator<Item = (&'a str, &'a str)>, item: &str) -> String {
    // A bare name that the item has lost would be taken from a query around it.
    let renamed = columns.into_iter().map(|(now, then)| format!("{alias}.{} AS {}", quote(now), quote(then)));
    format!("(SELECT {} FROM {item} AS {alias})", renamed.collect::<Vec<_>>().join(", "))
}
