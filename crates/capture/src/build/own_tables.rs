//! Today's rows of a capture's own tables, under the names that it has for them and their columns.

use std::collections::BTreeMap;

use algebra::{Plan, Source};
use exact::{Code, Error, Result, Type};
use language::tokens::Positions;
use language::{
    AsStored, CreateCapture, Mention, ROW_OF_TODAY, Report, Rewritten, Table, TableColumn, identifiers, quote,
    quote_with_schema,
};
use statement::Scope;
use tables::{Id, Kind, Origin, PinnedTable, Transaction, with_columns};

use crate::stored::binder_of;

#[derive(Default)]
pub(crate) struct OwnTables {
    pub scope: Scope,
    /// The columns that the capture's definition may use and that have been dropped, each after its table.
    pub lost: Vec<(String, String)>,
    /// What stands for each table that would otherwise give the query other columns than it had.
    narrowings: BTreeMap<String, String>,
}

pub(super) fn dropped(what: String) -> Error {
    let message = format!("its {what} has been dropped, and only REFRESH CAPTURE may make it read another");
    Error::new(Code::new(b"55000"), message)
}

impl OwnTables {
    pub async fn of(transaction: &Transaction, origin: &Origin) -> Result<OwnTables> {
        let (written, mut own) = (identifiers(&origin.over_tables), OwnTables::default());
        for pinned in &origin.tables {
            let name = &pinned.name;
            let now = transaction.find_by_id(pinned.id, name).await?;
            let now = pinned.named_as_captured(now.ok_or_else(|| dropped(format!("table \"{name}\"")))?, &written);
            own.scope.stored.insert(name.clone(), now);
        }
        let now = |pinned: &PinnedTable| &own.scope.stored[&pinned.name].entry;
        let altered = Vec::from_iter(origin.tables.iter().filter(|it| !it.column_ids().eq(now(it).column_ids())));
        let report = if altered.is_empty() { None } else { own.report(origin).ok() };
        for pinned in altered {
            let name = &pinned.name;
            // Without a report, any column may be used.
            let taken = report.as_ref().map(|report| report.taken_from(name));
            let is_used = |column: &str| taken.is_none_or(|taken| taken.includes(column));
            let is_kept = |id: Id| now(pinned).column_ids().any(|now| now.1 == id);
            // A line of `ALLOW` may name one too.
            let lost = pinned.column_ids().filter(|(it, id)| !is_kept(*id) && (is_used(it) || written.contains(*it)));
            own.lost.extend(lost.map(|(column, _)| (name.clone(), column.to_owned())));

            let used = Vec::from_iter(pinned.column_ids().filter(|(column, _)| is_used(column)));
            let kept = used.iter().filter(|(_, id)| is_kept(*id)).map(|(column, _)| (*column, *column));
            let item = with_columns(kept, &quote_with_schema(name));
            if !used.iter().all(|(_, id)| is_kept(*id)) {
                // A lost column keeps its name, or that would pass to a query further out.
                let stored = AsStored {
                    holder: (Kind::View, name.clone()),
                    relation: Some(name.clone()),
                    columns: used.iter().map(|(column, _)| ((*column).to_owned(), None)).collect(),
                    renames: Default::default(),
                };
                own.narrowings.insert(name.clone(), stored.around(&item));
            } else if taken.is_none_or(|taken| taken.is_whole) {
                own.narrowings.insert(name.clone(), item);
            }
        }
        Ok(own)
    }

    /// What the capture's query takes from its pinned columns. They have the types of today, and one that is lost counts as a text.
    pub fn report(&self, origin: &Origin) -> Result<Report> {
        let as_pinned = |pinned: &PinnedTable| {
            let now = &self.scope.stored[&pinned.name].entry.table;
            let column = |(name, _): (&str, Id)| {
                let kept = now.columns.iter().find(|column| column.name == name).cloned();
                kept.unwrap_or_else(|| TableColumn::new(name.to_owned(), Type::Text))
            };
            (pinned.name.clone(), Table { columns: pinned.column_ids().map(column).collect(), ..now.clone() })
        };
        let tables = BTreeMap::from_iter(origin.tables.iter().map(as_pinned));
        binder_of(origin, &tables).report(&CreateCapture::parse(&origin.over_tables)?)
    }

    /// A text of the capture's, in which these tables have the columns that were pinned.
    pub fn narrowed(&self, text: &str) -> Result<String> {
        narrowed(text, &self.narrowings, |_| true)
    }

    /// The same, with no column after the last that the text names or the `plan` reads. Columns are added at the end, so that leaves out
    /// those which earlier refreshes have pinned and kept from the query.
    pub fn narrowed_to(&self, text: &str, plan: &Plan) -> Result<String> {
        narrowed(text, &self.narrowings_to(text, plan), |_| true)
    }

    /// The same only for the tables whose [rows of today](ROW_OF_TODAY) its views take.
    pub fn with_rows_narrowed_to(&self, text: &str, plan: &Plan) -> Result<String> {
        let (alias, positions) = (format!(" AS {}", quote(ROW_OF_TODAY)), Positions::of(text));
        narrowed(text, &self.narrowings_to(text, plan), |it| positions.slice(it.end(), u32::MAX).starts_with(&alias))
    }

    fn narrowings_to(&self, text: &str, plan: &Plan) -> BTreeMap<String, String> {
        let (written, mut narrowings) = (identifiers(text), BTreeMap::new());
        for (name, found) in &self.scope.stored {
            let columns = &found.entry.table.columns;
            let mut last = columns.iter().rposition(|column| written.contains(&column.name));
            plan.walk(&mut |node| {
                if let Plan::Scan { source: Source::Named(table), columns } = node
                    && table == name
                {
                    last = last.max(columns.iter().map(|(position, _)| *position).max());
                }
            });
            let kept = columns[..last.map_or(0, |last| last + 1)].iter().map(|column| (&*column.name, &*column.name));
            narrowings.insert(name.clone(), with_columns(kept, &quote_with_schema(name)));
        }
        narrowings
    }
}

fn narrowed(text: &str, narrowings: &BTreeMap<String, String>, is_meant: impl Fn(&Mention) -> bool) -> Result<String> {
    let replaced = |mention: Mention| {
        let item = mention
            .replaced_by(narrowings.get(&mention.name).filter(|_| mention.is_read() && is_meant(&mention))?.clone());
        Some((mention, item))
    };
    Ok(Rewritten::new(text, Mention::all_in(text)?.into_iter().filter_map(replaced).collect()).text)
}
