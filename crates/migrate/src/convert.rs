//! From the records of format 1, as the steps have left them, to those of today.

use exact::Result;
use tables::{Body, Calls, Entry, Id, NamedScenario, Note, Origin, PinnedTable, Purge, Version, View};

use crate::identities::{Identities, id_of};
use crate::{captures, v1, v2};

/// What a name is to stand for. The new entry has the files of the old one.
pub(crate) fn entry(old: &v1::Entry, identities: &Identities) -> Result<Entry> {
    let (id, v1::Entry { owner, table, relations, body, .. }) = (id_of(old), old.clone());
    let calls = Some(Calls { is_of_format_1: true, ..Calls::default() });
    let body = match body {
        v1::Body::Table(old) => {
            let columns = identities.columns_then(id, old.number, &table);
            Body::Table(version(old, columns.into_iter().map(|(_, id)| id).collect()))
        }
        v1::Body::Capture(v1::Origin { definition, over_tables, arguments, captured_at, .. }, encoded) => {
            let tables = identities.pinned_tables(old)?;
            let superseded = identities.superseded(&tables);
            let origin = Origin {
                dates: Default::default(),
                constraints: Default::default(),
                refreshed: None,
                doubt: None,
                definition,
                over_tables,
                arguments,
                captured_at,
                tables,
                superseded,
                upkeep: Default::default(),
            };
            let mut capture = capture(*encoded)?;
            let doubt = v2::review(&mut capture, &origin);
            captures::with_doubt(origin, capture, &table.name, doubt)
        }
        v1::Body::Scenario(text) => Body::Scenario(NamedScenario {
            text,
            calls,
            names: identities.asked(old),
            functions: vec![],
            dates: Default::default(),
        }),
        v1::Body::View(view) => {
            let (inputs, asked) = (identities.inputs(&view), identities.asked(old));
            Body::View(View {
                dates: Default::default(),
                query: view.query,
                inputs,
                asked,
                refusal: view.refusal,
                has_lasting_types: false,
                calls,
                is_written: false,
            })
        }
        v1::Body::Schema => Body::Schema,
    };
    // To have made anything else gave no right to it, and its maker may be an analyst by now.
    let owner = if matches!(body, Body::Capture(..) | Body::Scenario(_)) { &owner } else { tables::ADMINISTRATOR };
    Ok(Entry { id, owner: tables::RoleRef::first(owner), annotations: Default::default(), table, relations, body })
}

/// The note of a write that was running or had failed. That of an unfinished purge lets another node finish it.
pub(crate) fn note(v1::Note { kind, owner, purge }: v1::Note) -> Note {
    let purge = purge.map(|v1::Purge { tables, settings, takeovers }| Purge {
        tables: tables.into_iter().map(pinned_table).collect(),
        settings,
        takeovers,
    });
    Note { kind, owner, owner_id: None, purge }
}

fn capture(old: v1::Encoded) -> Result<capture::Capture> {
    let v1::Capture { query_text, plan, fields, declared, declaration, polynomials, variables, why_not } =
        old.capture()?;
    let doubts = old.doubts;
    Ok(capture::Capture {
        query_text,
        plan,
        fields,
        declared,
        declaration,
        polynomials,
        variables,
        why_not,
        doubts,
        basis: None,
    })
}

fn version(old: v1::Version, columns: Vec<Id>) -> Version {
    Version {
        constraints: None,
        columns,
        number: old.number,
        rewritten_in: old.rewritten_in,
        only_masked: (0, 0),
        altered_in: old.altered_in,
        restructured_in: old.restructured_in,
        purged_in: old.purged_in,
        partition_by: old.partition_by,
        loaded: Default::default(),
        loaded_changes: Default::default(),
        summary: old.summary,
    }
}

/// A purge needs no columns.
fn pinned_table(v1::PinnedTable { name, id, number, .. }: v1::PinnedTable) -> PinnedTable {
    PinnedTable { name, id: Id(id.0), number, in_lake: None, columns: vec![] }
}
