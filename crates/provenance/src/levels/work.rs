//! What a capture may spend, measured against its query.
//!
//! The query is never run, so its cost is estimated. The ceiling lies below what is promised, since estimates err. The finest level has to be made
//! whatever it costs. The coarser ones get what that leaves below a ceiling, and no more than about as much again.
//!
//! ```text
//! query    ████
//! capture  ████ █████████ ░░░░░░░░░░░ │ the ceiling
//!          scan   finest    coarser
//! ```
//!
//! Work is counted in nanoseconds of a typical core, from counts alone, so that the same data always get the same
//! levels. Only ratios matter. `journal/capture-cost.md` tells how the constants were measured.

use algebra::{Distribution, Goal, Plan, Sources, estimate_rows, optimize, stage};
use exact::Result;

use crate::classes::parameters_in;
use crate::estimate::Estimates;
use crate::registry::{Registry, drop_inequalities, terms_in};
use crate::sink::CostContext;

/// Nanoseconds.
pub(super) type Work = f64;

/// A whole capture is to cost at most so many times its query.
const CEILING: f64 = 7.5;
/// Its finest level takes on no optional columns beyond so many times.
const FINEST_CEILING: f64 = 4.0;
/// The coarser levels cost at most so many times what the finest does.
const COARSER_SHARE: f64 = 1.0;
/// On a cluster they get so many times more. A scenario that lacks its level has every node work, and waits for the slowest.
const CLUSTER_FACTOR: f64 = 3.0;
/// What any query costs, and what the coarser levels always get.
const WORK_A_QUERY: Work = 9e6;
const WORK_BASE: Work = 20e6;
/// What it costs to store any level, and to estimate one.
const WORK_A_LEVEL: Work = 1.5e6;
pub(super) const WORK_AN_ESTIMATE: Work = 1e5;

/// What an executor spends on one value or one row.
struct Rates {
    scanned_value: Work,
    /// For the first condition of a join, and for each other one.
    joined_row: Work,
    further_condition: Work,
    /// For a row of the side that is looked up.
    indexed_row: Work,
    grouped_value: Work,
    aggregated_value: Work,
    windowed_row: Work,
}

const OVER_TABLES: Rates = Rates {
    scanned_value: 3.5,
    joined_row: 2.0,
    further_condition: 8.0,
    indexed_row: 40.0,
    grouped_value: 3.0,
    aggregated_value: 3.0,
    windowed_row: 200.0,
};
/// Terms cost by their bytes. Their keys are numbered already, and they lie in the order that a window wants.
const OVER_TERMS: Rates =
    Rates { scanned_value: 0.0, further_condition: 4.0, grouped_value: 0.0, windowed_row: 20.0, ..OVER_TABLES };
const WORK_A_BYTE_READ: Work = 0.8;

/// A scan is taken to skip rows if its conditions keep fewer than one in so many.
const SKIPPING_ONE_IN: f64 = 8.0;

/// What it costs to make a group, to store a term, and to store each of its bytes.
const WORK_A_GROUP: Work = 45.0;
const WORK_A_TERM: Work = 10.0;
const WORK_A_BYTE: Work = 5.0;
/// The first so many bytes cost this much more, since the memory for them has yet to be touched. That can be more than a
/// small query costs in all, and varies much from run to run.
const COLD_BYTES: u64 = 14_000_000;
const WORK_A_COLD_BYTE: Work = 11.0;
/// What it costs to send one shard's part of a term to be merged, and each of its columns.
const WORK_A_PART: Work = 60.0;
const WORK_A_PART_VALUE: Work = 8.0;

/// The work that is left for coarser levels, beside the finest terms in the registry.
pub(super) fn budget(query: Work, registry: &Registry, context: CostContext) -> Work {
    let finest = of_finest(registry);
    let bytes = (0..registry.len()).map(|id| registry.expected_bytes(id)).fold(0, u64::saturating_add);
    let cold = bytes.min(COLD_BYTES) as f64 * WORK_A_COLD_BYTE;
    tracing::debug!(query_ms = query / 1e6, finest_ms = finest / 1e6, bytes, "estimated the work so far");
    let work = WORK_BASE + (CEILING * query - finest - cold).clamp(0.0, COARSER_SHARE * finest);
    if context.is_cluster { CLUSTER_FACTOR * work } else { work }
}

/// The work that may yet be added to a finest level.
pub(super) fn room_in_finest(query: Work, finest: Work) -> Work {
    WORK_BASE.max(FINEST_CEILING * query - finest)
}

/// The work of storing so many bytes of terms.
pub(super) fn of_bytes(bytes: f64) -> Work {
    bytes * WORK_A_BYTE
}

/// The work of a query over tables. Like its capture, it is taken to read the rows that a parameter holds back.
pub(super) fn of_query(plan: &Plan, tables: &Sources) -> Result<Work> {
    let mut plan = optimize(plan.clone(), tables)?;
    plan.walk_mut(&mut |node| {
        if let Plan::Filter { conditions, .. } = node {
            conditions.retain(|condition| parameters_in(condition).is_empty());
        }
    });
    Ok(WORK_A_QUERY + of_plan(&plan, &Registry::new(tables), &OVER_TABLES))
}

/// The work of storing all tables of terms so far, which are made from tables.
pub(super) fn of_finest(registry: &Registry) -> Work {
    let own = |id| of_plan(&registry.get(id).definition, registry, &OVER_TABLES) + of_storing(id, registry);
    (0..registry.len()).map(own).sum()
}

/// The work of storing the tables of terms from `first` on, which are made from terms.
pub(super) fn of_level(first: u32, registry: &Registry, context: CostContext) -> Work {
    let own = |id| {
        let mut definition = registry.get(id).definition.clone();
        drop_inequalities(&mut definition);
        let bytes_read: u64 = terms_in(&definition).map(|id| registry.expected_bytes(id)).sum();
        let computing = bytes_read as f64 * WORK_A_BYTE_READ + of_plan(&definition, registry, &OVER_TERMS);
        computing + of_storing(id, registry) + of_merging(id, registry, context)
    };
    WORK_A_LEVEL + (first..registry.len()).map(own).sum::<Work>()
}

fn of_plan(plan: &Plan, registry: &Registry, rates: &Rates) -> Work {
    let rows = |plan: &Plan| estimate_rows(plan, &registry.sources);
    let own = match plan {
        Plan::Scan { columns, .. } => rows(plan) * columns.len() as f64 * rates.scanned_value,
        // Where few rows pass, most may never be read.
        Plan::Filter { input, .. } if matches!(**input, Plan::Scan { .. }) => {
            return of_plan(input, registry, rates) * (SKIPPING_ONE_IN * rows(plan) / rows(input)).sqrt().min(1.0);
        }
        Plan::Join { left, right, on, .. } => {
            let a_row = rates.joined_row + on.len().saturating_sub(1) as f64 * rates.further_condition;
            rows(left).max(rows(plan)) * a_row + rows(right) * rates.indexed_row
        }
        Plan::Aggregate { input, keys, aggregates, .. } => {
            let groups = Estimates::of(input, registry).combinations(keys.iter().copied()).min(rows(input));
            let a_row = keys.len() as f64 * rates.grouped_value + aggregates.len() as f64 * rates.aggregated_value;
            rows(input) * a_row + groups * WORK_A_GROUP
        }
        Plan::Window { input, .. } => rows(input) * rates.windowed_row,
        _ => 0.0,
    };
    own + plan.inputs().into_iter().map(|input| of_plan(input, registry, rates)).sum::<Work>()
}

fn of_storing(id: u32, registry: &Registry) -> Work {
    registry.statistics(id).rows as f64 * WORK_A_TERM + of_bytes(registry.expected_bytes(id) as f64)
}

/// A small table whose terms do not follow the shards is made in part in every one of them.
fn of_merging(id: u32, registry: &Registry, context: CostContext) -> Work {
    let table = registry.get(id);
    let terms = registry.statistics(id).rows.max(1) as f64;
    if terms > context.merge_limit_terms as f64 {
        return 0.0;
    }
    let staged = stage(table.definition.clone(), &registry.sources, Goal::Store, u64::MAX, context.thresholds);
    let parts = match staged.map(|staged| staged.distribution) {
        Ok(Distribution::Sharded { key: None, .. }) => {
            let shards = context.partitions as f64;
            let read_a_shard = registry.terms_read(&table.definition) as f64 / shards;
            shards * terms * (1.0 - (-read_a_shard / terms).exp())
        }
        Ok(Distribution::Sharded { .. }) => terms,
        _ => 0.0,
    };
    parts * (WORK_A_PART + table.columns.len() as f64 * WORK_A_PART_VALUE)
}
