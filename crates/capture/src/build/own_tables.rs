//! Today's rows of a capture's own tables, under the names that it has for them and their columns.

use algebra::{Plan, Source};
use exact::{Code, Error, Result};
use language::{AsStored, Mention, Rewritten, identifiers, quote_with_schema};
use statement::Scope;
use tables::{Binding, BoundColumn, Kind, Origin, Transaction, with_columns};

#[derive(Default)]
pub(crate) struct OwnTables {
    pub scope: Scope,
    /// The columns that the capture's query may use and that have been dropped, each after its table.
    pub lost: Vec<(String, String)>,
    narrowings: Vec<Narrowing>,
}

/// What stands for a table in a text that takes its columns without naming them, and must not get others.
struct Narrowing {
    table: String,
    item: String,
    has_lost_a_column: bool,
}

pub(super) fn dropped(what: String) -> Error {
    let message = format!("its {what} has been dropped, and only REFRESH CAPTURE may make it read another");
    Error::new(Code::new(b"55000"), message)
}

impl OwnTables {
    pub async fn of(transaction: &Transaction, origin: &Origin) -> Result<OwnTables> {
        let text = &origin.over_tables;
        let (mentions, written) = (Mention::all_within(text)?, identifiers(text));
        let has_column = |table: &str, column: &str| {
            origin.tables.iter().any(|pinned| pinned.name == table && pinned.column_ids().any(|it| it.0 == column))
        };
        let mut own = OwnTables::default();
        for pinned in &origin.tables {
            let name = &pinned.name;
            let now = transaction.find_by_id(pinned.id, name).await?;
            let now = pinned.named_as_captured(now.ok_or_else(|| dropped(format!("table \"{name}\"")))?, &written);
            let captured = Binding::new(name, pinned.id, pinned.column_ids(), text, &mentions, &has_column).columns;
            let used = || captured.iter().filter(|column| column.is_used);
            let is_kept = |column: &&BoundColumn| now.entry.column_ids().any(|(_, id)| id == column.id);
            let has_lost_a_column = !used().all(|column| is_kept(&column));
            own.lost.extend(used().filter(|column| !is_kept(column)).map(|column| (name.clone(), column.name.clone())));
            if !pinned.column_ids().eq(now.entry.column_ids()) {
                let kept = used().filter(is_kept).map(|column| (&*column.name, &*column.name));
                let mut item = with_columns(kept, &quote_with_schema(name));
                if has_lost_a_column {
                    item = AsStored {
                        holder: (Kind::View, name.clone()),
                        relation: Some(name.clone()),
                        columns: used().map(|column| (column.name.clone(), None)).collect(),
                        renames: Default::default(),
                    }
                    .around(&item);
                }
                own.narrowings.push(Narrowing { table: name.clone(), item, has_lost_a_column });
            }
            own.scope.stored.insert(name.clone(), now);
        }
        Ok(own)
    }

    /// A text of the capture's, in which these tables have the columns that were pinned.
    pub fn narrowed(&self, text: &str) -> Result<String> {
        narrowed(text, &self.narrowings)
    }

    /// The same, with no column after the last that the text names or the `plan` reads. Columns are added at the end, so that leaves out
    /// those which earlier refreshes have pinned and kept from the query.
    pub fn narrowed_to(&self, text: &str, plan: &Plan) -> Result<String> {
        let (written, mut narrowings) = (identifiers(text), vec![]);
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
            let item = with_columns(kept, &quote_with_schema(name));
            narrowings.push(Narrowing { table: name.clone(), item, has_lost_a_column: false });
        }
        narrowed(text, &narrowings)
    }
}

fn narrowed(text: &str, narrowings: &[Narrowing]) -> Result<String> {
    let mut replacements = vec![];
    for mention in Mention::all_within(text)? {
        // A lost column keeps its name, or that would pass to a query further out.
        let applies = |it: &&Narrowing| {
            it.table == mention.name && (mention.columns_taken > 0 || (it.has_lost_a_column && mention.is_read()))
        };
        if let Some(Narrowing { item, .. }) = narrowings.iter().find(applies) {
            replacements.push((mention.clone(), mention.replaced_by(item.clone())));
        }
    }
    replacements.sort_by_key(|(mention, _)| mention.position());
    Ok(Rewritten::new(text, replacements).text)
}
