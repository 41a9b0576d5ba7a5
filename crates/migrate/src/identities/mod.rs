//! Identities for format 1, which had them only for tables, and looked up all else by names and their histories.
//!
//! Each stored name is bound to what those rules make of it at the time of the migration. Where they could give either
//! of two, it gets [`Id::UNKNOWN`], and its view or scenario has to be made again. Ids are hashes, so that a run which is
//! resumed gives the same.

mod doubts;
mod late;

use std::collections::{BTreeMap, BTreeSet};

use exact::Result;
use language::{Kind, Mention, identifiers, quote_relation, quote_with_schema};
use tables::{Binding, Id, NamedScenario, PinnedTable};

pub(crate) use self::late::Others;
use crate::steps::contained;
use crate::v1::{self, Old};

type Columns = Vec<(String, Id)>;

/// What is known of all entries together.
pub(crate) struct Identities<'a> {
    old: &'a Old,
    others: &'a Others,
    /// Those that have not been dropped.
    tables: BTreeMap<Id, (&'a v1::Entry, &'a v1::Version)>,
    /// Each capture's tables.
    captured: BTreeMap<&'a str, Vec<PinnedTable>>,
    /// The bindings to tables that have lost their names, each with its view or scenario.
    left_behind: Vec<(&'a v1::Entry, Binding)>,
}

impl<'a> Identities<'a> {
    /// An entry that fails here is left out. It fails again when it is converted, and is reported then.
    pub fn of(old: &'a Old, others: &'a Others) -> Identities<'a> {
        let mut all =
            Identities { old, others, tables: BTreeMap::new(), captured: BTreeMap::new(), left_behind: vec![] };
        for (_, entry) in old.iter().filter(|(name, _)| !v1::is_pin(name)) {
            if let v1::Body::Table(version) = &entry.body {
                all.tables.insert(id_of(entry), (entry, version));
            }
        }
        all.captured = old
            .iter()
            .filter_map(|(name, it)| Some((name.as_str(), contained(|| all.pinned_tables(it)).ok()?)))
            .collect();
        for entry in old.values() {
            let mut bindings = contained(|| Ok(all.asked(entry))).unwrap_or_default();
            bindings.retain(|it| it.id != Id::UNKNOWN && old.get(&it.name).is_none_or(|now| id_of(now) != it.id));
            all.left_behind.extend(bindings.into_iter().map(|binding| (entry, binding)));
        }
        all
    }

    /// As [`Identities::columns_then`], if nothing has been migrated yet.
    fn columns_by_history(&self, table: Id, number: u64, names: &[&str]) -> Columns {
        let id = |place: usize, name: &str| match self.tables.get(&table) {
            // Version 0.2 has noted no renames, and places tell as much for as long as they hold.
            Some((now, version)) if version.restructured_in <= number => {
                column_id(table, &now.table.columns[place].name)
            }
            Some(_) => self.column_after_renames(table, name, number),
            None => column_id(table, name),
        };
        let mut columns =
            Vec::from_iter(names.iter().enumerate().map(|(place, name)| ((*name).to_owned(), id(place, name))));
        // Columns keep their order, so one that now comes after a later one was dropped and added again.
        let now = self.tables.get(&table).map_or(vec![], |(now, _)| columns_of(now));
        let mut next = now.len();
        for (name, id) in columns.iter_mut().rev() {
            match now.iter().position(|column| column.1 == *id) {
                Some(place) if place < next => next = place,
                Some(_) => *id = hashed("dropped", table, name),
                None => {}
            }
        }
        columns
    }

    fn column_after_renames(&self, table: Id, then: &str, number: u64) -> Id {
        let (now, version) = self.tables[&table];
        let mut later = version.renames.iter().filter(|rename| rename.made_in > number);
        let name = later.try_fold(then, |name, rename| match name {
            _ if name == rename.from => Some(rename.to.as_str()),
            _ => (name != rename.to).then_some(name),
        });
        name.filter(|name| has_column(now, name))
            .map_or_else(|| hashed("dropped", table, then), |it| column_id(table, it))
    }

    /// The column that has this name today, or else the last that had it.
    fn column_called(&self, table: Id, name: &str) -> Id {
        let lacking = self.tables.get(&table).filter(|(now, _)| !has_column(now, name));
        let renamed = lacking.and_then(|(_, version)| version.renames.iter().rfind(|rename| rename.from == name));
        let captured = || self.captures_of(table).flat_map(PinnedTable::column_ids).find(|column| column.0 == name);
        match renamed {
            Some(rename) => self.column_after_renames(table, name, rename.made_in - 1),
            None => lacking.and_then(|_| captured()).map_or(column_id(table, name), |column| column.1),
        }
    }

    fn captures_of(&self, table: Id) -> impl Iterator<Item = &PinnedTable> {
        self.captured.values().flatten().filter(move |pinned| pinned.id == table)
    }

    /// A capture's tables.
    pub fn pinned_tables(&self, entry: &v1::Entry) -> Result<Vec<PinnedTable>> {
        let v1::Body::Capture(origin, encoded) = &entry.body else { return Ok(vec![]) };
        let declaration = encoded.capture()?.declaration;
        let pinned = |old: &v1::PinnedTable| {
            let (id, number) = (Id(old.id.0), old.number);
            let columns = self.columns_then(id, number, declaration.tables.get(&old.name)?);
            Some(PinnedTable { name: old.name.clone(), id, number, in_lake: None, columns })
        };
        Ok(origin.tables.iter().filter_map(pinned).collect())
    }

    /// What stored scenarios mean by the names of these tables, which they have so far changed by those names.
    pub fn superseded(&self, tables: &[PinnedTable]) -> Columns {
        let mut superseded = BTreeSet::new();
        for (holder, Binding { name, id, columns }) in &self.left_behind {
            if tables
                .iter()
                .any(|table| table.name == *name && table.id != *id && !is_not_meant(holder, name, table.id))
            {
                superseded.extend(columns.iter().map(|it| (it.name.clone(), it.id)).chain([(name.clone(), *id)]));
            }
        }
        superseded.into_iter().collect()
    }

    /// [`tables::View::inputs`]. A table's columns have kept their places.
    pub fn inputs(&self, view: &v1::View) -> Vec<Binding> {
        let binding = |input: &v1::ViewInput| {
            let now = self.old.get(&input.name).filter(|now| structure(now) == input.structure);
            let ids = now.into_iter().flat_map(columns_of).map(|column| column.1).chain(std::iter::repeat(Id::UNKNOWN));
            let columns = input.columns.iter().zip(ids);
            let columns =
                columns.map(|(name, id)| tables::BoundColumn { name: name.clone(), id, is_used: true, ty: None });
            Binding { name: input.written.clone(), id: now.map_or(Id::UNKNOWN, id_of), columns: columns.collect() }
        };
        view.inputs.iter().map(binding).collect()
    }

    /// [`tables::Entry::asked`].
    pub fn asked(&self, holder: &v1::Entry) -> Vec<Binding> {
        let (text, view) = match &holder.body {
            v1::Body::Scenario(text) => (NamedScenario::statement(text), None),
            v1::Body::View(view) => (view.query.clone(), Some(view)),
            _ => return vec![],
        };
        // A text that cannot be parsed gives its error to whoever uses it, and can be replaced.
        let mut mentions = Mention::all_within(&text).unwrap_or_default();
        let is_input = |name: &String| view.is_some_and(|view| view.inputs.iter().any(|input| input.written == *name));
        mentions.retain(|mention| mention.is_in_question || !is_input(&mention.name));
        let mut bindings = vec![];
        for name in BTreeSet::from_iter(mentions.iter().map(|mention| &mention.name)) {
            let spellings = [name.clone(), quote_relation(name), quote_with_schema(name)];
            let mut recorded = view.into_iter().flat_map(|view| view.in_questions.iter().chain(&view.under_scenarios));
            let recorded = recorded.find(|input| spellings.contains(&input.written));
            let changes = || mentions.iter().filter(|it| it.name == *name && it.is_in_scenario && !it.is_read());
            let (id, columns) = match (recorded, self.old.get(name)) {
                (Some(input), _) => self.recorded(input),
                (None, Some(now)) if now.kind() != Kind::Table && changes().count() == 0 => {
                    (id_of(now), columns_of(now))
                }
                (None, _) => match self.table_meant(holder, name) {
                    Some(table) => (table, self.columns_as_written(table, &text)),
                    None if changes().count() == 0 => continue,
                    None => (hashed("dropped", Id::UNKNOWN, name), vec![]),
                },
            };
            let mut binding =
                Binding::new(name, id, columns.iter().map(|it| (it.0.as_str(), it.1)), &text, &mentions, &|_, _| false);
            let inserted = changes().map(|mention| mention.columns_taken).max().unwrap_or(0);
            // Only that table's record tells which columns had the text's names.
            let is_lost = self.others.lost.contains(name) && !self.tables.contains_key(&id);
            if is_lost || self.is_in_doubt(holder, recorded, &binding, inserted) {
                binding.id = Id::UNKNOWN;
            }
            bindings.push(binding);
        }
        bindings
    }

    /// What a view's question has for a name: its own table, or else what has taken the place. Columns went by name.
    fn recorded(&self, input: &v1::ViewInput) -> (Id, Columns) {
        let (own, now) = (input.structure.map(|(id, _)| Id(id.0)), self.old.get(&input.name).map(id_of));
        let id = own.filter(|id| self.tables.contains_key(id)).or(now).or(own);
        let id = id.unwrap_or_else(|| hashed("dropped", Id::UNKNOWN, &input.name));
        let is_table = own == Some(id) || self.tables.contains_key(&id);
        let column = |name: &String| (name.clone(), if is_table { self.column_called(id, name) } else { Id::UNKNOWN });
        (id, input.columns.iter().map(column).collect())
    }

    /// The table that a scenario changes or reads by a name. Absent if there is none left that it could be.
    fn table_meant(&self, holder: &v1::Entry, name: &String) -> Option<Id> {
        let is_captured_by_it = |id: &Id| self.captures_of(*id).all(|pinned| pinned.name == *name);
        let now = self.old.get(name).filter(|now| now.kind() == Kind::Table).map(id_of);
        let mut earlier: BTreeSet<_> = holder.meant.iter().filter(|it| it.0 == *name).map(|it| Id(it.1.0)).collect();
        let pinned = self.old.values().filter_map(v1::Entry::origin).flat_map(|origin| &origin.tables);
        if let Some(now) = now {
            // One that was dropped counts only if a capture would not answer for it to the name of today.
            earlier.retain(|id| *id != now && (self.tables.contains_key(id) || !is_captured_by_it(id)));
            // A capture that was made once the name was taken did not answer to it, and by the id it would.
            let mut put_aside =
                pinned.filter(|it| it.name != *name && it.former_names.contains(name) && !it.free_names.contains(name));
            if put_aside.any(|pinned| earlier.contains(&Id(pinned.id.0))) {
                return Some(Id::UNKNOWN);
            }
        } else {
            earlier.extend(self.tables.iter().filter(|(_, now)| now.1.former_names.contains(name)).map(|(id, _)| id));
            earlier
                .extend(pinned.filter(|it| it.name == *name || it.former_names.contains(name)).map(|it| Id(it.id.0)));
            earlier.retain(|id| {
                !is_not_meant(holder, name, *id) && (self.tables.contains_key(id) || self.captures_of(*id).count() > 0)
            });
        }
        let are_alike = earlier.iter().all(|id| !self.tables.contains_key(id) && is_captured_by_it(id));
        if earlier.len() > 1 && !are_alike { Some(Id::UNKNOWN) } else { earlier.first().copied().or(now) }
    }

    /// A table's columns, with an earlier name for each that the text has only by that.
    fn columns_as_written(&self, table: Id, text: &str) -> Columns {
        let Some((now, _)) = self.tables.get(&table) else {
            let widest = self.captures_of(table).max_by_key(|pinned| pinned.columns.len());
            return widest.map(|pinned| pinned.columns.clone()).unwrap_or_default();
        };
        let (mut columns, written) = (columns_of(now), identifiers(text));
        for name in written.iter().filter(|name| !has_column(now, name)) {
            let id = self.column_called(table, name);
            match columns.iter_mut().find(|column| column.1 == id) {
                Some(column) if !written.contains(&column.0) => column.0.clone_from(name),
                _ if id != column_id(table, name) => columns.push((name.clone(), id)),
                _ => {}
            }
        }
        columns
    }
}

/// That of a pin is its table's.
pub(crate) fn id_of(entry: &v1::Entry) -> Id {
    structure(entry).map_or_else(|| hashed("entry", Id::UNKNOWN, &entry.table.name), |(id, _)| Id(id.0))
}

fn structure(entry: &v1::Entry) -> Option<(v1::TableId, u64)> {
    if let v1::Body::Table(version) = &entry.body { Some((version.table, version.restructured_in)) } else { None }
}

/// Those of an entry that is no pin.
fn columns_of(entry: &v1::Entry) -> Columns {
    let id = |name: &str| if entry.kind() == Kind::Table { column_id(id_of(entry), name) } else { Id::UNKNOWN };
    entry.table.columns.iter().map(|column| (column.name.clone(), id(&column.name))).collect()
}

fn has_column(table: &v1::Entry, name: &str) -> bool {
    table.table.columns.iter().any(|column| column.name == name)
}

fn is_not_meant(scenario: &v1::Entry, name: &str, table: Id) -> bool {
    scenario.not_meant.iter().any(|it| it.0 == name && it.1.0 == table.0)
}

/// That of the column which has this name today, or had it when its table was dropped.
fn column_id(table: Id, name: &str) -> Id {
    hashed("column", table, name)
}

fn hashed(kind: &str, table: Id, name: &str) -> Id {
    let hash = blake3::hash(format!("{kind} {} {name}", table.0).as_bytes());
    Id(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
}
