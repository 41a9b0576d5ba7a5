//! From the records of format 1, as the steps have left them, to those of today.

use exact::Result;
use tables::{Body, ColumnRename, Encoded, Entry, Note, Origin, PinnedTable, Purge, TableId, Version, View, ViewInput};

use crate::v1::{self, Old};

/// What a name is to stand for. The new entry has the files of the old one.
pub(crate) fn entry(_name: &str, old: &v1::Entry, _all: &Old) -> Result<Entry> {
    let old = old.clone();
    let body = match old.body {
        v1::Body::Table(old) => Body::Table(version(old)),
        v1::Body::Capture(old, encoded) => Body::Capture(origin(old), Encoded::new(&capture(encoded)?)),
        v1::Body::Scenario(text) => Body::Scenario(text),
        v1::Body::View(old) => Body::View(view(old)),
        v1::Body::Schema => Body::Schema,
    };
    let named =
        |tables: Vec<(String, v1::TableId)>| tables.into_iter().map(|(name, id)| (name, TableId(id.0))).collect();
    Ok(Entry {
        not_meant: named(old.not_meant),
        meant: named(old.meant),
        versions_seen: old.versions_seen.into_iter().map(|(id, number)| (TableId(id.0), number)).collect(),
        is_complete: old.is_complete,
        ..Entry::new(old.owner, old.table, old.relations, body)
    })
}

/// The note of a write that was running or had failed. That of an unfinished purge lets another node finish it.
pub(crate) fn note(v1::Note { kind, owner, purge }: v1::Note) -> Note {
    let purge = purge.map(|v1::Purge { tables, settings, takeovers }| Purge {
        tables: tables.into_iter().map(pinned_table).collect(),
        settings,
        takeovers,
    });
    Note { kind, owner, purge }
}

fn capture(old: v1::Encoded) -> Result<capture::Capture> {
    let v1::Capture { query_text, plan, fields, declared, declaration, polynomials, variables, why_not } =
        old.capture()?;
    let doubts = old.doubts;
    Ok(capture::Capture { query_text, plan, fields, declared, declaration, polynomials, variables, why_not, doubts })
}

fn version(old: v1::Version) -> Version {
    let rename = |v1::ColumnRename { made_in, from, to }| ColumnRename { made_in, from, to };
    Version {
        table: TableId(old.table.0),
        number: old.number,
        rewritten_in: old.rewritten_in,
        altered_in: old.altered_in,
        restructured_in: old.restructured_in,
        purged_in: old.purged_in,
        renames: old.renames.into_iter().map(rename).collect(),
        former_names: old.former_names,
        partition_by: old.partition_by,
        summary: old.summary,
    }
}

fn origin(v1::Origin { definition, over_tables, views, arguments, captured_at, tables }: v1::Origin) -> Origin {
    let tables = tables.into_iter().map(pinned_table).collect();
    Origin { definition, over_tables, views, arguments, captured_at, tables }
}

fn pinned_table(v1::PinnedTable { name, id, number, former_names, free_names }: v1::PinnedTable) -> PinnedTable {
    PinnedTable { name, id: TableId(id.0), number, former_names, free_names }
}

fn view(v1::View { query, inputs, under_scenarios, in_questions, refusal }: v1::View) -> View {
    let input = |v1::ViewInput { written, name, structure, columns }| {
        let structure = structure.map(|(id, number)| (TableId(id.0), number));
        ViewInput { written, name, structure, columns }
    };
    let [inputs, under_scenarios, in_questions] =
        [inputs, under_scenarios, in_questions].map(|inputs| inputs.into_iter().map(input).collect());
    View { query, inputs, under_scenarios, in_questions, refusal }
}
