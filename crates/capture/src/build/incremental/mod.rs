//! Refreshing a capture from what has changed.
//!
//! A capture is tables of terms, each defined over the tables or over earlier terms. So it is a stack of materialised views (`views`),
//! and is maintained as one. The records of the tables' files tell which rows have come and gone. Each view that reads a changed source
//! is then updated by [`provenance::Refresh`], and its own change is passed on to those above it (`stack`). Terms that go are masked,
//! those that come are a further layer, and layers are merged as they add up (`merge`). Where it can be, all that is done shard by shard (`local`).
//!
//! ```text
//! calls: one more day ─→ finest terms: a layer is added ─→ by region and month: the day's sums are added
//! plans: unchanged    ─→ terms of plans: kept
//! ```
//!
//! The plans that scenarios run stay as they are. They rest on facts, such as that a column has no NULL, and were chosen for certain
//! sizes. If a fact no longer holds, if the sizes have drifted, or if the change is much of the data, this module *declines* with the
//! reason, and the capture is made afresh. It also leaves every error about the data to that, so a refresh fails as a new capture would.

mod changes;
mod editor;
mod excerpts;
mod local;
mod merge;
mod stack;
mod views;

use std::collections::BTreeMap;

use algebra::{Source, Statistics};
use cluster::Write;
use dataflow::{Stored, check_budget};
use exact::{Cause, Code, Error, Result, ZoneRules};
use fallback::Fallback;
use language::Definition;
use serde::{Deserialize, Serialize};
use statement::{Call, Scope};
use tables::{Found, PinnedTable};

pub(crate) use self::local::Patching;
pub(super) use self::merge::{is_any_due, merge_later};
use self::stack::Stack;
use self::views::bytes_of_terms;
use crate::stored::Capture;

/// Levels and layouts are chosen anew once a table has grown or shrunk by this factor, and by more than a few rows.
const DRIFT_MAX: u64 = 2;
const FEW_ROWS: u64 = 10_000;
/// Likewise once the terms have grown by this factor, and by more than a few bytes.
const BLOAT_MAX: u64 = 4;
const FEW_BYTES: u64 = 4 << 20;

/// What a capture keeps for its refreshes.
#[derive(Serialize, Deserialize)]
pub struct Basis {
    tables: BTreeMap<String, PlannedFor>,
    /// Of its terms, when it was last made afresh.
    planned_bytes: u64,
    /// By place among its relations: the definitions of the totals that it keeps, and those of the terms that read any.
    definitions: BTreeMap<usize, algebra::Plan>,
    /// The places of the terms whose groups have been counted, to tell whether totals would pay.
    #[serde(default)]
    counted: std::collections::BTreeSet<usize>,
}

/// A table as it was when the capture was last made afresh.
#[derive(Serialize, Deserialize)]
struct PlannedFor {
    rows: u64,
    nullable: Vec<bool>,
    /// Tells the manifest that is pinned now from one that was restored with the same rows at other places.
    pinned: Option<String>,
}

/// A capture as it was, with the versions that it pins of the tables that have changed since.
pub(super) struct Previous {
    pub found: Found,
    changed: BTreeMap<String, Option<Found>>,
}

/// What has come of following the changes.
pub(super) struct Followed {
    pub capture: Capture,
    pub stored: Vec<Stored>,
    /// For the user.
    pub summary: String,
}

impl Basis {
    pub(super) fn new(scope: &Scope, stored: &[Stored]) -> Basis {
        let table = |(name, found): (&String, &Found)| {
            let Statistics { rows, columns, .. } = &found.entry.relations[0].statistics;
            let nullable = columns.iter().map(|column| column.nullable).collect();
            (name.clone(), PlannedFor { rows: *rows, nullable, pinned: found.fingerprint() })
        };
        let planned_bytes = bytes_of_terms(stored.iter().map(|stored| &stored.relation));
        let (definitions, counted) = Default::default();
        Basis { tables: scope.stored.iter().map(table).collect(), planned_bytes, definitions, counted }
    }
}

impl Previous {
    /// `scope` has today's tables.
    pub async fn of(call: &Call, found: &Found, scope: &Scope) -> Result<Previous> {
        let mut changed = BTreeMap::new();
        for pinned in found.entry.origin().into_iter().flat_map(|origin| &origin.tables) {
            // A lake's file may have been written again, and its snapshot be the same.
            if scope.stored.get(&pinned.name).is_some_and(|now| !pinned.is(&now.entry) || pinned.in_lake.is_some()) {
                let version = match call.transaction.pinned_unchecked(&found.entry, &pinned.name).await {
                    Err(error) if Fallback::Afresh.answers(&error) => None,
                    version => Some(version?),
                };
                changed.insert(pinned.name.clone(), version.filter(|version| pinned.is(&version.entry)));
            }
        }
        Ok(Previous { found: found.clone(), changed })
    }

    /// The capture of the tables of `scope`, or else the reason why it has to be made afresh.
    pub async fn follow(
        &self,
        call: &Call,
        scope: &Scope,
        write: &Write,
        definition: &Definition,
        zones: &ZoneRules,
    ) -> Result<Result<Followed, String>> {
        let following = async {
            let old = Capture::of(&self.found.entry)?.expect("it is a capture");
            check_plans_hold(old, definition, zones)?;
            self.check_tables(old, scope)?;
            let followed = self.follow_changes(call, scope, write).await?;
            // Most of its files are taken over unread.
            match &self.found.snapshot {
                Some(old) if Box::pin(call.dataflow.cluster.has_lost_a_file(old)).await => {
                    declined("it had lost a file")
                }
                _ => Ok(followed),
            }
        };
        let outcome = match following.await {
            Ok(followed) => Ok(followed),
            Err(error) if Fallback::Afresh.follows(&error) => Err(match error.cause() {
                Cause::Declined => error.message,
                Cause::OverBudget => "its terms have outgrown their plans or budget".into(),
                _ => format!("following the changes failed ({})", error.code.as_str()),
            }),
            Err(error) => return Err(error),
        };
        metrics::counter!("whatif_refreshes_total", "way" => if outcome.is_ok() { "incremental" } else { "afresh" })
            .increment(1);
        Ok(outcome)
    }

    fn check_tables(&self, old: &Capture, scope: &Scope) -> Result<()> {
        let Some(basis) = &old.basis else { return declined("an earlier version of whatif made it") };
        let pinned = &self.found.entry.origin().expect("it is a capture").tables;
        for (name, now) in &scope.stored {
            let is_ancestor = |then: &PinnedTable| {
                (&then.name, then.id) == (name, now.entry.id)
                    && now.entry.version().is_some_and(|now| {
                        (now.altered_in.max(now.restructured_in)..=now.number).contains(&then.number)
                    })
            };
            let Some(planned) = basis.tables.get(name).filter(|_| pinned.iter().any(is_ancestor)) else {
                return declined(format!("\"{name}\" was altered, purged or replaced"));
            };
            let is_as_pinned = |then: &Found| then.entry.external().is_some() || then.fingerprint() == planned.pinned;
            if self.changed.get(name).is_some_and(|then| !then.as_ref().is_some_and(is_as_pinned)) {
                return declined(format!("the version of \"{name}\" that it was made from is gone or was restored"));
            }
            let (then, Statistics { rows, columns, .. }) = (planned.rows, &now.entry.relations[0].statistics);
            if then.max(*rows) > DRIFT_MAX * then.min(*rows) + FEW_ROWS {
                return declined(format!("its levels were chosen before \"{name}\" doubled or halved"));
            }
            if let Some(at) = columns.iter().zip(&planned.nullable).position(|(now, then)| now.nullable && !then) {
                return declined(format!("\"{name}\".\"{}\" may now be NULL", now.entry.table.columns[at].name));
            }
        }
        Ok(())
    }

    async fn follow_changes(&self, call: &Call, scope: &Scope, write: &Write) -> Result<Followed> {
        let name = &self.found.entry.table.name;
        let mut stack = Stack::new(&call.dataflow, write.id(), &self.found)?;
        let share_bytes = Box::pin(super::share::bytes_max(call, name)).await?;
        let bytes_max = call.settings.capture_budget().unwrap_or(u64::MAX).min(share_bytes);
        stack.limit_bytes(bytes_max);
        let (mut changes, mut tables) = (vec![], vec![]);
        for (table, now) in &scope.stored {
            tables.push((Source::Named(table.clone()), self.changed.get(table).and_then(Option::as_ref), now));
        }
        for ((table, now), [removed, added]) in scope.stored.iter().zip(stack.take_in(&tables).await?) {
            changes.extend((removed + added > 0).then(|| format!("{table} +{added} -{removed}")));
            stack.basis().tables.get_mut(table).expect("it was checked").pinned = now.fingerprint();
        }
        let mut summary = "nothing that it reads had changed".to_owned();
        if !changes.is_empty() {
            let [patched, recomputed] = stack.update().await?;
            stack.merge_small_layers().await?;
            summary = format!("{}; tables of terms: {patched} patched, {recomputed} recomputed", changes.join(", "));
        }
        let (capture, stored) = stack.finish()?;
        let bytes = bytes_of_terms(stored.iter().map(|stored| &stored.relation));
        check_budget(bytes, bytes_max)?;
        Box::pin(super::share::check(call, name, bytes)).await?;
        Ok(Followed { capture, stored, summary })
    }
}

/// Declines unless the stored plans are those of this definition, and can be trusted.
fn check_plans_hold(old: &Capture, definition: &Definition, zones: &ZoneRules) -> Result<()> {
    // An operator is known by its position in the text, which a view may move and still give the same plan.
    let has_other_operators = |kept: &crate::stored::Kept| {
        definition.why_not.as_ref().is_some_and(|now| now.operators != kept.relaxations.operators())
    };
    if !old.doubts.are_none() || old.doubts.zones != *zones {
        declined("its terms were in doubt")
    } else if old.declaration.tables != definition.declaration.tables {
        declined("its tables have other columns")
    } else if (&old.plan, &old.fields, &old.declared, &old.declaration)
        != (&definition.query.plan, &definition.query.fields, &definition.declared, &definition.declaration)
    {
        declined("its query reads the time or a view that has changed, or has a subquery that failed")
    } else if definition.why_not.is_some() && old.why_not.is_none() {
        declined("it lacked terms for WHY NOT")
    } else if old.why_not.iter().flat_map(|it| [&it.baseline, &it.scenarios]).flatten().any(has_other_operators) {
        declined("its views are worded otherwise")
    } else {
        Ok(())
    }
}

fn declined<T>(reason: impl Into<String>) -> Result<T> {
    Err(Error::new(Code::DECLINED, reason.into()))
}
