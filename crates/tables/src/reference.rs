//! A stored scenario's name for a table that has since been renamed, altered or dropped.
//!
//! What such a name stands for depends on who is asked: each capture has its own tables, and may have outlived them. So
//! it is written out as a name in the schema `whatif` that leads back to its binding, and each matches that to what it has.

use std::ops::Range;
use std::sync::Arc;

use exact::{Code, Error, Result};
use language::{Kind, Shown, Table, quote, quote_relation};

use crate::entry::{Entry, Found};
use crate::matching::Candidates;
use crate::records::Binding;
use crate::transaction::Transaction;

/// PostgreSQL's `ambiguous_alias`.
pub(crate) const AMBIGUOUS_RELATION: Code = Code::new(b"42P09");

/// A binding, beside what has become of its table and of its name.
#[derive(Clone)]
pub struct Reference {
    /// The named scenario or the view.
    pub(crate) holder: Arc<Entry>,
    /// Among [`Entry::asked`].
    place: usize,
    /// Absent if it has been dropped.
    pub table: Option<Arc<Entry>>,
    /// What has the name now, if that is something else.
    pub namesake: Option<Arc<Entry>>,
    /// The table as it is now, under the reference's name and with its columns as the text names them.
    pub as_stored: Result<Table>,
    /// The columns that the text knows that table by, in their order.
    pub shown: Vec<Shown>,
}

impl Reference {
    /// Its name as a text has to have it. It has the table's, for [`Reference::plainly_in`].
    pub(crate) fn written(holder: &Entry, place: usize) -> String {
        let (table, holder) = (&holder.asked()[place].name, &holder.table.name);
        format!("whatif.{}", quote(&format!("{table} of {holder} #{place}/{}", holder.len())))
    }

    /// The holder's name and the place, if the name is a reference's.
    fn parsed(name: &str) -> Option<(&str, usize)> {
        let (names, numbers) = name.strip_prefix("whatif.")?.rsplit_once(" #")?;
        let (place, holder_bytes) = numbers.split_once('/')?;
        Some((names.get(names.len().checked_sub(holder_bytes.parse().ok()?)?..)?, place.parse().ok()?))
    }

    /// The message with each reference's name replaced by its table's, as the stored text has that.
    pub fn plainly_in(mut message: String) -> String {
        let marks = Vec::from_iter(message.rmatch_indices(" #").map(|(mark, _)| mark));
        for mark in marks {
            if let Some((span, table)) = Reference::around(&message, mark) {
                message.replace_range(span, &table);
            }
        }
        message
    }

    /// Where the reference's name is whose numbers start at this mark, and its table's name.
    fn around(text: &str, mark: usize) -> Option<(Range<usize>, String)> {
        let (before, after) = text.split_at_checked(mark)?;
        let rest = after.strip_prefix(" #")?.trim_start_matches(|c: char| c.is_ascii_digit() || c == '/');
        let span = before.rfind("whatif.")?..text.len() - rest.len();
        let (holder, _) = Reference::parsed(&text[span.clone()])?;
        let table = before[span.start..].strip_prefix("whatif.")?.strip_suffix(holder)?.strip_suffix(" of ")?;
        Some((span, table.to_owned()))
    }

    pub fn binding(&self) -> &Binding {
        &self.holder.asked()[self.place]
    }

    /// The error for a statement that would miss what its name is taken to mean.
    pub fn mismatch(&self) -> Error {
        let mismatch = if self.namesake.is_some() { Mismatch::InDoubt } else { Mismatch::Gone };
        mismatch.of_relation(&self.binding().name, &self.holder)
    }
}

impl Transaction {
    /// Absent if the name is no reference's.
    pub async fn reference(&self, name: &str) -> Result<Option<Reference>> {
        let Some((holder, place)) = Reference::parsed(name) else { return Ok(None) };
        let Some(Found { entry: holder, .. }) = self.find(holder).await? else { return Ok(None) };
        let Some(binding) = holder.asked().get(place) else { return Ok(None) };
        let table = self.find_by_id(binding.id, &binding.name).await?.map(|found| found.entry);
        let table = table.filter(|table| table.kind() == Kind::Table);
        let namesake = self.find_readable(&binding.name).await?.map(|it| it.entry).filter(|it| it.id != binding.id);
        let as_stored = match (&table, &namesake) {
            // A view's question has its own query, which follows the table as its statements do.
            (Some(table), _) if namesake.is_none() || holder.kind() == Kind::View => {
                let columns = Candidates::of_columns(table.column_ids(), Some(table), &[]);
                columns.name_as_bound(&table.table, name, binding, &holder, Some(table))
            }
            (_, Some(_)) => Err(Mismatch::InDoubt.of_relation(&binding.name, &holder)),
            (_, None) => Err(Mismatch::Gone.of_relation(&binding.name, &holder)),
        };
        let (as_stored, shown) =
            as_stored.map_or_else(|error| (Err(error), vec![]), |(table, shown)| (Ok(table), shown));
        Ok(Some(Reference { holder, place, table, namesake, as_stored, shown }))
    }
}

/// Why a stored name cannot be followed.
#[derive(Clone, Copy)]
pub(crate) enum Mismatch {
    Gone,
    InDoubt,
    /// Its id is [`Id::UNKNOWN`](crate::Id::UNKNOWN).
    Unrecorded,
}

impl Mismatch {
    /// The error for a relation that the view or the scenario `holder` names.
    pub fn of_relation(self, name: &str, holder: &Entry) -> Error {
        self.error([Code::UNKNOWN_RELATION, AMBIGUOUS_RELATION], &format!("\"{name}\""), holder)
    }

    /// The same for a column.
    pub fn of_column(self, column: &str, relation: &str, holder: &Entry) -> Error {
        let what = format!("column \"{column}\" of \"{relation}\"");
        self.error([Code::UNKNOWN_COLUMN, Code::AMBIGUOUS_COLUMN], &what, holder)
    }

    /// The same for a function, by its name with its types.
    pub fn of_function(self, identity: &str, holder: &Entry) -> Error {
        self.error([Code::UNKNOWN_FUNCTION, Code::new(b"42725")], &format!("function {identity}"), holder)
    }

    fn error(self, [gone, in_doubt]: [Code; 2], what: &str, holder: &Entry) -> Error {
        let (code, why) = match self {
            Mismatch::Gone => (gone, "which is gone from what is asked"),
            Mismatch::InDoubt => (in_doubt, "a name that has also meant another"),
            Mismatch::Unrecorded => (Code::new(b"55000"), "and an earlier version did not record what that meant"),
        };
        let name = quote_relation(&holder.table.name);
        let hint = match holder.view() {
            // Without the query: no right has been checked yet.
            Some(_) => format!(
                "See that its query, which pg_views has, means what it should with the names of today. \
                 Then make it again: CREATE OR REPLACE VIEW {name} AS …"
            ),
            None => format!(
                "REFRESH SCENARIO {name} takes its names for what they mean today. CREATE OR REPLACE SCENARIO gives it others."
            ),
        };
        Error::new(code, format!("{} \"{}\" names {what}, {why}", holder.kind(), holder.table.name)).with_hint(hint)
    }
}
