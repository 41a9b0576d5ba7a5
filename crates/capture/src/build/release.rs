//! Letting go of a dropped table's files.
//!
//! Where a capture would store nearly a copy of a large table, it borrows the table's files instead. While the table
//! exists, those are just the version that the capture pins. Once it is dropped they would keep columns that nothing can
//! read any more, so the capture then stores those that it does read, and the files go.

use std::collections::BTreeSet;

use algebra::{Fresh, Plan, Source};
use dataflow::{Input, Inputs, Output, Storing};
use exact::{Error, Expr, Result, Type};
use statement::Call;
use tables::{Body, Encoded, Entry, Format, Kind, Transaction};
use term_executor::Layout;

use super::artefacts::budget_bytes;
use super::refresh::{is_still, remaining_pins};
use crate::stored::Capture;

const BORROWED: Source = Source::Terms(0);

/// Whether the capture borrows the files of a table that is gone, and cannot read all their columns.
pub async fn has_files_to_release(now: &Transaction, capture: &Entry) -> Result<bool> {
    Ok(!to_release(now, capture).await?.is_empty())
}

/// Stores what it can read of those files in their place, and commits.
pub async fn release_files(call: &Call, name: &str) -> Result<()> {
    let Some(old) = call.transaction.find(name).await?.filter(|old| old.entry.kind() == Kind::Capture) else {
        return Ok(());
    };
    let borrowed = to_release(&call.transaction, &old.entry).await?;
    let pins = Vec::from_iter(remaining_pins(call, &old).await?.into_values());
    let mut capture = Capture::of(&old.entry)?.expect("it is a capture").clone();
    let (mut entry, mut staged) = (Entry::clone(&old.entry), vec![]);

    let write = call.begin(Kind::Capture, name).await?;
    let storing = Storing { write: write.id(), budget_bytes: budget_bytes(call).await?, progress: None };
    for (place, read) in borrowed {
        let plan = only_with(&read, &entry.relations[place].types);
        let inputs = Inputs::from([(BORROWED, Input::Committed(old.clone(), place))]);
        let output =
            Output { plan, layout: Layout::default(), replicated: false, rows_max: u64::MAX, may_subsume: false };
        let stored = call.dataflow.store_one(&output, &inputs, &storing).await?;
        let (registry, first) = match place.checked_sub(capture.variables.first) {
            Some(id) if id < capture.variables.content.tables() => {
                (capture.variables.content.as_mut(), capture.variables.first)
            }
            _ => (capture.polynomials.content.as_mut(), capture.polynomials.first),
        };
        registry.set_statistics((place - first) as u32, stored.relation.statistics.clone());
        entry.relations[place] = stored.relation;
        staged.extend(stored.staged);
    }
    entry.body = Body::Capture(old.entry.origin().expect("it is a capture").clone(), Encoded::new(&capture));
    call.publish(write, &entry, staged, &pins, |current| is_still(&old, current)).await
}

/// The places of the relations that are such files, each with the positions that the capture can read.
async fn to_release(now: &Transaction, entry: &Entry) -> Result<Vec<(usize, BTreeSet<usize>)>> {
    let mut found = vec![];
    let borrowed = entry.relations.iter().enumerate().filter(|(_, relation)| relation.format == Format::Parquet);
    for (place, relation) in Vec::from_iter(borrowed) {
        let Capture { variables, polynomials, declaration, .. } = Capture::of(entry)?.expect("it is a capture");
        let id = |first: usize, tables: usize| place.checked_sub(first).filter(|id| *id < tables).map(|id| id as u32);
        let of_variables = id(variables.first, variables.content.tables());
        let of_polynomials = id(polynomials.first, polynomials.content.tables());
        let (table, read) = of_variables
            .map(|id| variables.content.columns_read(id, declaration))
            .or_else(|| polynomials.content.columns_read(of_polynomials?))
            .ok_or_else(|| Error::internal("a capture borrows files for no known purpose"))?;
        let pinned = entry.origin().into_iter().flat_map(|origin| &origin.tables).find(|pinned| pinned.name == table);
        let pinned = pinned.ok_or_else(|| Error::internal(format!("{table} has no pin")))?;
        if read.len() < relation.types.len() && now.find_table(&pinned.name, pinned.id).await?.is_none() {
            found.push((place, read));
        }
    }
    Ok(found)
}

/// The borrowed rows, with NULL in all columns but those that are `read`.
fn only_with(read: &BTreeSet<usize>, types: &[Type]) -> Plan {
    let mut fresh = Fresh::default();
    let columns = Vec::from_iter(types.iter().map(|ty| fresh.column(*ty)));
    let (scanned, blank): (Vec<_>, Vec<_>) = columns.iter().copied().enumerate().partition(|(at, _)| read.contains(at));
    let scan = Plan::Scan { source: BORROWED, columns: scanned };
    blank.into_iter().fold(scan, |plan, (_, column)| plan.extend(column, Expr::null(column.ty))).keep(columns)
}
