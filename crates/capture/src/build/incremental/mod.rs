//! Refreshing a capture from what has changed.
//!
//! A capture is tables of terms, each defined over the tables or over earlier terms. So it is a stack of materialised
//! views, and is maintained as one. The tables' versions tell which files have come and gone (`changes`). Each table of
//! terms that reads a changed source is then updated in the cheapest way that [`provenance::Refresh`] knows, and its own
//! change is passed on to those above it (`artefact`). New rows are stored as a further layer of segments, and layers are
//! merged as they add up (`compact`). The plans that scenarios run stay as they are.
//!
//! ```text
//! calls: one more day ─→ finest terms: a layer is added ─→ by region and month: January's run is swapped
//! plans: unchanged    ─→ terms of plans: kept
//! ```
//!
//! Those plans were made for the tables as they were. They rest on facts, such as that a column has no NULL, and they were
//! chosen for certain sizes. If a fact no longer holds, if the sizes have drifted, or if the change is most of the data,
//! this module *declines* with the reason, and the capture is made afresh. It also leaves every error about the data to
//! that, so a refresh fails exactly as a new capture would.

mod artefact;
mod changes;
mod compact;
mod runner;

use std::collections::BTreeMap;
use std::sync::Arc;

use algebra::Source;
use cluster::Write;
use dataflow::Stored;
use exact::{Code, Error, Result};
use futures::future::try_join_all;
use language::Definition;
use provenance::Registry;
use serde::{Deserialize, Serialize};
use statement::{Call, Scope};
use tables::{Found, Relation};

use self::artefact::ArtefactRefresh;
use self::runner::Runner;
use super::artefacts::{Artefacts, budget_bytes};
use crate::stored::Capture;

/// Levels and layouts are chosen anew once a table has grown or shrunk by this factor, and by more than a few rows.
const DRIFT_MAX: u64 = 2;
const FEW_ROWS: u64 = 10_000;
/// A capture may outgrow its tables by this factor, and by a few bytes, before it is made afresh.
const BLOAT_MAX: f64 = 1.4;
const FEW_BYTES: f64 = 1e6;
/// Of the work of reading the tables afresh, so much may be spent on following their changes.
const WORK_SHARE_MAX: f64 = 0.8;

/// A capture as it was, with those of the versions that it pinned which are still there.
pub(super) struct Previous<'a> {
    pub found: &'a Found,
    pub tables: BTreeMap<String, Found>,
}

/// The sizes for which a capture's plans were chosen: those at the time when it was last made afresh.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PlannedFor {
    /// Of each table.
    rows: BTreeMap<String, u64>,
    /// Of the capture's own segments.
    bytes: u64,
}

impl PlannedFor {
    pub(super) fn new(scope: &Scope, stored: &[Stored]) -> PlannedFor {
        PlannedFor { rows: rows_of(scope), bytes: bytes_of_terms(stored.iter().map(|stored| &stored.relation)) }
    }

    /// The most bytes that the capture should have for tables of these sizes.
    fn bytes_max(&self, rows: &BTreeMap<String, u64>) -> Result<u64> {
        for (table, (then, now)) in
            self.rows.iter().filter_map(|(table, then)| Some((table, (*then, *rows.get(table)?))))
        {
            if then.max(now) > DRIFT_MAX * then.min(now) + FEW_ROWS {
                return declined(format!("its levels were chosen when \"{table}\" had {then} rows, and it has {now}"));
            }
        }
        let growth = rows.values().sum::<u64>() as f64 / self.rows.values().sum::<u64>().max(1) as f64;
        Ok((self.bytes as f64 * growth.max(1.0) * BLOAT_MAX + FEW_BYTES) as u64)
    }
}

/// The capture's artefacts for the tables of `scope`, or else the reason why it has to be made afresh.
pub(super) async fn refresh(
    call: &Call,
    scope: &Scope,
    write: &Write,
    definition: &Definition,
    previous: &Previous<'_>,
) -> Result<Result<(Artefacts, PlannedFor), String>> {
    let reason = match follow_changes(call, scope, write, definition, previous).await {
        Ok(refreshed) => return Ok(Ok(refreshed)),
        Err(error) if error.code == Code::DECLINED => error.message,
        Err(error) if error.code == Code::OVER_BUDGET => "its terms have outgrown its tables, or its budget".into(),
        Err(error) if error.code.is_about_data() || [Code::OUT_OF_MEMORY, Code::UNDECLARED].contains(&error.code) => {
            format!("following the changes failed ({})", error.message)
        }
        Err(error) => return Err(error),
    };
    Ok(Err(reason))
}

async fn follow_changes(
    call: &Call,
    scope: &Scope,
    write: &Write,
    definition: &Definition,
    previous: &Previous<'_>,
) -> Result<(Artefacts, PlannedFor)> {
    if !call.dataflow.cluster.is_upgraded() {
        return declined("some nodes still run version 0.2");
    }
    let old = Capture::of(&previous.found.entry)?.expect("it is a capture");
    let planned_for = check_plans_hold(old, definition)?;
    let bytes_max = planned_for.bytes_max(&rows_of(scope))?;
    let budget_bytes = budget_bytes(call).await?;
    let runner = Runner::new(call, write, bytes_max.min(budget_bytes));

    let Capture { mut polynomials, mut variables, mut why_not, .. } = old.clone();
    let kept = why_not.iter_mut().flat_map(|why_not| [&mut why_not.scenarios, &mut why_not.baseline]).flatten();
    let mut registries: Vec<(usize, &mut Registry)> =
        vec![(polynomials.first, polynomials.content.as_mut()), (variables.first, variables.content.as_mut())];
    registries.extend(kept.map(|kept| (kept.polynomials.first, kept.polynomials.content.as_mut())));
    let maintained =
        |(first, registry)| ArtefactRefresh::new(&runner, previous.found, first, registry, &old.declaration);
    let mut artefacts = registries.into_iter().map(maintained).collect::<Result<Vec<_>>>()?;

    let read = |table: &Source| artefacts.iter().flat_map(|artefact| artefact.positions_read(table)).collect();
    let tables = changes::of_tables(&runner, scope, previous, read).await?;
    artefacts.iter_mut().for_each(|artefact| artefact.take_in(&tables));
    try_join_all(artefacts.iter().map(ArtefactRefresh::check_presumptions)).await?;
    update_in_waves(&mut artefacts).await?;

    let mut relations = previous.found.entry.relations.clone();
    for (place, relation) in try_join_all(artefacts.into_iter().map(ArtefactRefresh::finish)).await?.concat() {
        relations[place] = relation;
    }
    let bytes_max = call.settings.capture_budget().map_or(bytes_max, |budget_bytes| budget_bytes.min(bytes_max));
    dataflow::check_budget(bytes_of_terms(&relations), bytes_max)?;
    let stored = runner.finish(relations);
    Ok((Artefacts { polynomials, variables, why_not, stored }, planned_for.clone()))
}

/// Declines unless the stored plans are those of this definition.
fn check_plans_hold<'c>(old: &'c Capture, definition: &Definition) -> Result<&'c PlannedFor> {
    let Some(planned_for) = &old.planned_for else { return declined("an earlier version of whatif made it") };
    if old.declaration.tables != definition.declaration.tables {
        return declined("its tables have other columns");
    }
    if old.plan != definition.query.plan
        || old.fields != definition.query.fields
        || old.declaration != definition.declaration
    {
        return declined("its query reads the time, or a view that has changed");
    }
    if old.why_not.as_ref().is_some_and(|why_not| why_not.baseline.is_none()) {
        return declined("its query failed on the earlier rows, so it lacks a part of what WHY NOT needs");
    }
    Ok(planned_for)
}

/// Updates side by side the tables of terms whose sources are up to date, until all are. The first wave reads the tables.
async fn update_in_waves(artefacts: &mut [ArtefactRefresh<'_>]) -> Result<()> {
    let mut is_first = true;
    while artefacts.iter().any(|artefact| !artefact.is_up_to_date()) {
        let waves = try_join_all(artefacts.iter().map(ArtefactRefresh::next_wave)).await?;
        let work = waves.iter().map(|wave| wave.work).sum::<f64>();
        if is_first && work > WORK_SHARE_MAX * waves.iter().map(|wave| wave.work_afresh).sum::<f64>() {
            return declined("the changes reach most of its terms");
        }
        try_join_all(artefacts.iter_mut().zip(waves).map(|(artefact, wave)| artefact.update(wave))).await?;
        is_first = false;
    }
    Ok(())
}

fn declined<T>(reason: impl Into<String>) -> Result<T> {
    Err(Error::new(Code::DECLINED, reason.into()))
}

fn rows_of(scope: &Scope) -> BTreeMap<String, u64> {
    scope.stored.iter().map(|(name, found)| (name.clone(), found.entry.relations[0].statistics.rows)).collect()
}

/// A table's files that are only borrowed count for nothing.
fn bytes_of_terms<'a>(relations: impl IntoIterator<Item = &'a Arc<Relation>>) -> u64 {
    Relation::bytes_of(relations.into_iter().filter(|relation| relation.format == tables::Format::Terms))
}
