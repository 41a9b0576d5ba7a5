//! Which of a capture's tables, and which of their columns, a scenario means by a name.
//!
//! Each candidate has an id, the name by which it was captured, and the name that it has now. Tables and columns go by the
//! same two rules: [`Candidates::typed`] for a name that is meant as of today, and [`Candidates::stored`] for one that
//! meant an id which no longer has it. Where the name and the id point to different candidates, that is an error, since
//! the wrong choice would give a plausible answer.

use std::collections::BTreeSet;
use std::sync::Arc;

use exact::{Code, Error, Result, Type};
use language::{Mention, Rewritten, Shown, Table, TableColumn, quote_relation, quote_with_schema};

use crate::entry::Entry;
use crate::records::{Binding, BoundColumn, Id, Origin, PinnedTable};
use crate::reference::{AMBIGUOUS_RELATION, Mismatch, Reference};
use crate::transaction::Transaction;
use crate::write_out::with_columns;

/// A name for a column that no statement is to find by its own.
pub(crate) fn name_apart(name: &str, id: Id) -> String {
    format!("{name} #{:x}", id.0)
}

struct Candidate<'a> {
    id: Id,
    captured_as: &'a str,
    /// Absent if it has been dropped.
    now: Option<&'a str>,
}

/// A capture's tables, or the columns of one.
pub(crate) struct Candidates<'a> {
    all: Vec<Candidate<'a>>,
    superseded: &'a [(String, Id)],
}

/// The name may mean either of two.
struct Doubt;

impl<'a> Candidates<'a> {
    /// These columns of a table that is `now` so.
    pub fn of_columns(
        captured: impl Iterator<Item = (&'a str, Id)>,
        now: Option<&'a Entry>,
        superseded: &'a [(String, Id)],
    ) -> Candidates<'a> {
        let captured = Vec::from_iter(captured);
        let candidate = |&(captured_as, id): &(&'a str, Id)| {
            let now = now.and_then(|now| now.column_ids().find(|column| column.1 == id)).map(|column| column.0);
            // One that a purge has brought in does not take a name from those that the capture was made with.
            let is_taken = |now: &str| captured_as == name_apart(now, id) && captured.iter().any(|it| it.0 == now);
            let now = now.map(|now| if is_taken(now) { captured_as } else { now });
            Candidate { id, captured_as, now }
        };
        Candidates { all: captured.iter().map(candidate).collect(), superseded }
    }

    fn captured_as(&self, name: &str) -> Option<usize> {
        self.all.iter().position(|candidate| candidate.captured_as == name)
    }

    fn called(&self, name: &str) -> Option<usize> {
        self.all.iter().position(|candidate| candidate.now == Some(name))
    }

    /// The one with the id, or else the dropped one whose name this has taken.
    fn successor(&self, name: &str, id: Id) -> Option<usize> {
        let with_id = self.all.iter().position(|candidate| candidate.id == id);
        with_id.or_else(|| self.captured_as(name).filter(|place| self.all[*place].now.is_none()))
    }

    /// Whether the capture meant this id by the name, until it was made again.
    fn once_meant(&self, name: &str, id: Id) -> bool {
        self.superseded.iter().any(|old| old.0 == name && old.1 == id)
    }

    /// The one that has the name, or else the one that was captured by it.
    fn typed(&self, name: &str) -> Result<Option<usize>, Doubt> {
        match (self.called(name), self.captured_as(name)) {
            (Some(now), Some(then))
                if now != then && (self.all[then].now.is_none() || self.once_meant(name, self.all[now].id)) =>
            {
                Err(Doubt)
            }
            (now, then) => Ok(now.or(then)),
        }
    }

    /// The one with the id, unless the name points elsewhere. It `has_rival` if both it and a namesake exist.
    fn stored(&self, name: &str, id: Id, has_rival: bool) -> Result<Option<usize>, Doubt> {
        let with_id = self.all.iter().position(|candidate| candidate.id == id);
        match self.captured_as(name) {
            Some(place) if Some(place) == with_id || self.once_meant(name, id) => Ok(Some(place)),
            Some(_) => Err(Doubt),
            None if self.called(name).is_some() || self.superseded.iter().any(|old| old.1 == id) => Err(Doubt),
            None if with_id.is_some() && has_rival => Err(Doubt),
            None => Ok(with_id),
        }
    }

    /// The `table` whose columns these are, under this name, and with them as the binding names them. With it are the binding's columns,
    /// which are what a `*` and a whole row have. `now` is the binding's own table.
    ///
    /// One that is lost or in doubt is an error at once if the text names it, and otherwise where its values are needed.
    pub fn name_as_bound(
        &self,
        table: &Table,
        name: &str,
        binding: &Binding,
        holder: &Entry,
        now: Option<&Entry>,
    ) -> Result<(Table, Vec<Shown>)> {
        let mut table = Table { name: name.to_owned(), ..table.clone() };
        let (mut names, mut shown) = (vec![None; table.columns.len()], vec![None; binding.columns.len()]);
        let columns_now = || now.into_iter().flat_map(Entry::column_ids);
        let (used, others): (Vec<_>, _) = binding.columns.iter().enumerate().partition(|(_, column)| column.is_used);
        for (at, BoundColumn { name, id, is_used, .. }) in used.into_iter().chain(others) {
            let place = match columns_now().find(|column| column.0 == name) {
                Some((_, same)) if same == *id => self.typed(name),
                namesake => self.stored(name, *id, namesake.is_some() && columns_now().any(|it| it.1 == *id)),
            };
            let place = match place {
                Ok(Some(place)) if names[place].is_none() => Ok(place),
                Ok(None) => Err(Mismatch::Gone.of_column(name, &binding.name, holder)),
                _ => Err(Mismatch::InDoubt.of_column(name, &binding.name, holder)),
            };
            shown[at] = Some(match place {
                Ok(place) => {
                    names[place] = Some(name.clone());
                    Shown { name: name.clone(), ..Shown::of(&table.columns[place], Ok(place)) }
                }
                Err(error) if *is_used => return Err(error),
                // No operator is applied to it, so any type will do.
                Err(error) => {
                    Shown { name: name.clone(), ty: Type::Text, not_null: false, position: Err(error), if_named: None }
                }
            });
        }
        for ((column, name), candidate) in table.columns.iter_mut().zip(names).zip(&self.all) {
            column.name = name.unwrap_or_else(|| name_apart(&column.name, candidate.id));
        }
        Ok((table, shown.into_iter().flatten().collect()))
    }
}

/// A capture's tables, beside what has become of them.
pub struct CapturedTables<'a> {
    capture: &'a Entry,
    origin: &'a Origin,
    /// For each of the origin's. Absent if it has been dropped.
    now: Vec<Option<Arc<Entry>>>,
}

/// What a name of today means to a capture.
pub enum TableMatch {
    /// The table at this place among its own. The id is that of the table which has the name, or else its own.
    Own(usize, Id),
    /// None of its own.
    Other,
    /// The same, but the one at this place was captured by the name, and lives on under another.
    Namesake(usize),
}

impl<'a> CapturedTables<'a> {
    pub async fn of(transaction: &Transaction, capture: &'a Entry) -> Result<CapturedTables<'a>> {
        let (origin, mut now) = (capture.origin().expect("it is a capture"), vec![]);
        for table in &origin.tables {
            now.push(transaction.find_by_id(table.id, &table.name).await?.map(|found| found.entry));
        }
        Ok(CapturedTables { capture, origin, now })
    }

    /// Whether all its tables and their columns still have the names that they were captured by, and no column is new.
    pub fn are_as_captured(&self) -> bool {
        self.origin.tables.iter().zip(&self.now).all(|(table, now)| {
            now.as_ref().is_some_and(|now| now.table.name == table.name && table.column_ids().eq(now.column_ids()))
        })
    }

    /// The name that the table at this place was captured by, and the one that it has now.
    pub fn names(&self, place: usize) -> (&str, Option<&str>) {
        (&self.origin.tables[place].name, self.now[place].as_ref().map(|now| now.table.name.as_str()))
    }

    /// Those that have not been dropped, as they are now.
    pub fn today(&self) -> impl Iterator<Item = &Table> {
        self.now.iter().flatten().map(|now| &now.table)
    }

    /// Both names of each table.
    pub fn all_names(&self) -> BTreeSet<&str> {
        (0..self.now.len())
            .map(|place| self.names(place))
            .flat_map(|(then, now)| now.into_iter().chain([then]))
            .collect()
    }

    fn tables(&self) -> Candidates<'_> {
        let candidate = |(place, table): (usize, &PinnedTable)| {
            let (captured_as, now) = self.names(place);
            Candidate { id: table.id, captured_as, now }
        };
        Candidates {
            all: self.origin.tables.iter().enumerate().map(candidate).collect(),
            superseded: &self.origin.superseded,
        }
    }

    fn columns(&self, place: usize) -> Candidates<'_> {
        Candidates::of_columns(
            self.origin.tables[place].column_ids(),
            self.now[place].as_deref(),
            &self.origin.superseded,
        )
    }

    /// What a name of today means, which `holder` has.
    pub fn typed(&self, name: &str, holder: Option<&Entry>) -> Result<TableMatch> {
        let tables = self.tables();
        let in_doubt = |Doubt| self.namesake_error(tables.captured_as(name).expect("one was captured by it"));
        let Some(place) = tables.typed(name).map_err(in_doubt)? else { return Ok(TableMatch::Other) };
        Ok(match (self.names(place).1, holder) {
            (Some(now), Some(_)) if now != name => TableMatch::Namesake(place),
            _ => TableMatch::Own(place, holder.map_or(self.origin.tables[place].id, |holder| holder.id)),
        })
    }

    /// Fails if an `INSERT` that fills so many columns by their places would fill others today than in the capture.
    pub fn check_places(&self, place: usize, holder: Option<&Entry>, taken: usize) -> Result<()> {
        let Some(now) = self.now[place].as_deref().or(holder) else { return Ok(()) };
        let (captured, columns) = (&self.origin.tables[place], self.columns(place));
        // More values than the table has columns for can only be for the capture's.
        let compared = if taken == usize::MAX || taken <= now.table.columns.len() { taken } else { 0 };
        let mut names = now.column_ids().take(compared.min(captured.columns.len())).enumerate();
        if names.all(|(position, (name, id))| {
            captured.columns[position].1 == id || columns.typed(name).is_ok_and(|it| it == Some(position))
        }) {
            return Ok(());
        }
        Err(self.places_error(place).with_hint("List the columns in the INSERT, or REFRESH CAPTURE."))
    }

    /// The error for a statement that goes by the places of a table's columns, which the capture cannot follow.
    fn places_error(&self, place: usize) -> Error {
        let (then, now) = self.names(place);
        let message =
            format!("the columns of \"{}\" are in other places than when it was captured", now.unwrap_or(then));
        Error::new(Code::AMBIGUOUS_COLUMN, message).with_hint("Name the columns, or REFRESH CAPTURE.")
    }

    /// The columns that the table at this place has today, or else the `holder` of its name. Absent if they are just those of
    /// the captured `table`, which is as [`CapturedTables::name_as_typed`] gives it.
    pub fn shown(&self, place: usize, table: &Table, holder: Option<&Entry>) -> Option<Vec<Shown>> {
        let (now, columns) = (self.now[place].as_deref().or(holder)?, self.columns(place));
        let places = Vec::from_iter(now.column_ids().map(|(name, id)| columns.successor(name, id)));
        let unmoved = Vec::from_iter((0..table.columns.len()).map(Some));
        let own = |at: usize| Shown::of(&table.columns[at], Ok(at));
        // A purge has brought it in under another name than it has.
        let is_apart =
            |at: usize, today: &TableColumn| table.columns[at].name == name_apart(&today.name, columns.all[at].id);
        let today = places.iter().zip(&now.table.columns).map(|(then, column)| {
            let found =
                |at: usize| if is_apart(at, column) { Shown { name: column.name.clone(), ..own(at) } } else { own(at) };
            then.map(found).unwrap_or_else(|| {
                let newer = self.newer_error(&column.name, &now.table.name);
                match places.starts_with(&unmoved) {
                    true => Shown::of(column, Err(newer)),
                    false => Shown { if_named: Some(newer), ..Shown::of(column, Err(self.places_error(place))) },
                }
            })
        });
        let is_plain =
            places == unmoved && !now.table.columns.iter().enumerate().any(|(at, today)| is_apart(at, today));
        (!is_plain).then(|| today.collect())
    }

    fn newer_error(&self, column: &str, table: &str) -> Error {
        let message =
            format!("column \"{column}\" of \"{table}\" is newer than capture \"{}\"", self.capture.table.name);
        Error::new(Code::UNKNOWN_COLUMN, message).with_hint(self.hint_at_new_columns())
    }

    /// A query that has the captured names, for the same tables and columns under those of today. A table that has been dropped
    /// keeps its name, which a reload will have taken.
    pub fn query_of_today(&self, query: &str) -> Result<String> {
        let mut replacements = vec![];
        for mention in Mention::all_in(query)? {
            let Some(place) = self.tables().captured_as(&mention.name) else { continue };
            let (Some(now), columns) = (&self.now[place], self.columns(place)) else { continue };
            let mut item = quote_with_schema(&now.table.name);
            let today = now.column_ids().map(|(name, id)| (columns.successor(name, id), name));
            let mut kept = Vec::from_iter(today.filter_map(|(then, name)| Some((then?, name))));
            kept.sort();
            let kept = kept.into_iter().map(|(then, name)| (name, columns.all[then].captured_as));
            if !kept.clone().eq(now.column_ids().map(|(name, _)| (name, name))) {
                item = with_columns(kept, &item);
            } else if now.table.name == mention.name {
                continue;
            }
            replacements.push((mention.clone(), mention.replaced_by(item)));
        }
        Ok(Rewritten::new(query, replacements).text)
    }

    /// The error for a change to a [`TableMatch::Namesake`].
    pub fn namesake_error(&self, place: usize) -> Error {
        let (then, now) = self.names(place);
        let capture = &self.capture.table.name;
        let other = now.map_or_else(String::new, |now| format!(" The one that it has is now called \"{now}\"."));
        Error::new(AMBIGUOUS_RELATION, format!("\"{then}\" is another than capture \"{capture}\" was made from"))
            .with_hint(format!("REFRESH CAPTURE {} makes it read the one of today.{other}", quote_relation(capture)))
    }

    /// The `captured` table at this place, with its columns as statements of today name them. Each also answers to the name that it was
    /// captured by, unless that has plainly passed to another of them.
    ///
    /// Where a newer column has that name, statements that `may_write` the name of today too probably mean the newer one, and are refused.
    pub fn name_as_typed(&self, place: usize, captured: &Table, may_write: impl Fn(&str) -> bool) -> Table {
        let (columns, mut table) = (self.columns(place), captured.clone());
        for (position, (column, Candidate { id, captured_as, now })) in
            table.columns.iter_mut().zip(&columns.all).enumerate()
        {
            let meant = columns.typed(captured_as);
            let is_anothers =
                self.now[place].iter().flat_map(|it| it.column_ids()).any(|it| it.0 == *captured_as && it.1 != *id);
            let keeps_name =
                matches!(meant, Ok(Some(meant)) if meant == position) && !(is_anothers && now.is_some_and(&may_write));
            match now {
                Some(now) => column.name = (*now).to_owned(),
                None if keeps_name => {}
                None => column.name = name_apart(captured_as, *id),
            }
            if *now != Some(*captured_as) && (keeps_name || meant.is_err()) {
                column.former_names.push((*captured_as).to_owned());
            }
        }
        table
    }

    /// The id of a binding's table, or of the one at this place if the binding has gone along to that.
    pub fn id_meant(&self, place: usize, binding: &Binding) -> Id {
        if self.tables().once_meant(&binding.name, binding.id) { self.origin.tables[place].id } else { binding.id }
    }

    /// The place of the table that a stored scenario means. Absent if it is none of the capture's.
    pub fn stored(&self, reference: &Reference) -> Result<Option<usize>> {
        let Binding { name, id, .. } = reference.binding();
        if reference.table.as_ref().is_some_and(|table| table.table.name == *name) {
            return match self.typed(name, reference.table.as_deref())? {
                TableMatch::Own(place, _) => Ok(Some(place)),
                TableMatch::Other => Ok(None),
                TableMatch::Namesake(place) => Err(self.namesake_error(place)),
            };
        }
        let own = self.origin.tables.iter().position(|table| table.id == *id);
        match self.tables().stored(name, *id, reference.table.is_some() && reference.namesake.is_some()) {
            // Its table has taken the place of one of the capture's, which a refresh would show.
            Ok(None)
                if let Some(place) =
                    reference.table.as_ref().and_then(|now| self.tables().captured_as(&now.table.name)) =>
            {
                Err(self.namesake_error(place))
            }
            // It does not go along to another table while the capture still reads its own.
            Ok(place) if own.is_none() || place == own => Ok(place),
            _ => Err(Mismatch::InDoubt.of_relation(name, &reference.holder)),
        }
    }

    /// The `captured` table at this place, as the reference of this name has it, and the columns that it shows.
    pub fn name_as_stored(
        &self,
        place: usize,
        captured: &Table,
        name: &str,
        reference: &Reference,
    ) -> Result<(Table, Vec<Shown>)> {
        let (binding, columns) = (reference.binding(), self.columns(place));
        // A scenario that has gone along with the capture has left its own table behind.
        let own = reference.table.as_deref().filter(|_| !columns.once_meant(&binding.name, binding.id));
        columns.name_as_bound(captured, name, binding, &reference.holder, own).map_err(|error| {
            let refresh = (error.code == Code::UNKNOWN_COLUMN).then(|| self.hint_at_new_columns());
            let hint = error.hint.iter().cloned().chain(refresh);
            Error { hint: Some(Vec::from_iter(hint).join(" ")), ..error }
        })
    }

    fn hint_at_new_columns(&self) -> String {
        format!("REFRESH CAPTURE {} brings in new columns.", quote_relation(&self.capture.table.name))
    }
}

impl Transaction {
    /// [`Origin::superseded`], for a capture of these tables that takes the place of one with the origin `old`.
    pub async fn superseded(&self, old: &Origin, tables: &[PinnedTable]) -> Result<Vec<(String, Id)>> {
        let meanings = |table: &PinnedTable| [&table.columns[..], &[(table.name.clone(), table.id)]].concat();
        let mut superseded = BTreeSet::from_iter(old.superseded.iter().cloned());
        for old in &old.tables {
            match tables.iter().find(|new| new.name == old.name) {
                Some(new) if new.id != old.id => superseded.extend(meanings(old)),
                Some(new) => {
                    let is_taken = |old: &&(String, Id)| new.columns.iter().any(|new| new.0 == old.0);
                    superseded.extend(old.columns.iter().filter(is_taken).cloned());
                }
                None => {}
            }
        }
        tables.iter().flat_map(meanings).for_each(|current| _ = superseded.remove(&current));
        if !superseded.is_empty() {
            let entries = self.entries().await?;
            let bindings = entries.iter().flat_map(|entry| entry.asked());
            let bound: BTreeSet<_> = bindings.flat_map(|it| it.columns.iter().map(|it| it.id).chain([it.id])).collect();
            superseded.retain(|(_, id)| bound.contains(id));
        }
        Ok(superseded.into_iter().collect())
    }
}
