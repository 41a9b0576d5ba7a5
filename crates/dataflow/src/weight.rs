//! How much of a node a stage will take, and so at which priority it runs.

use std::time::Duration;

use algebra::{Plan, Selection, Source};

use crate::input::{Input, Inputs, statistics};
use crate::node::Dataflow;
use crate::pools::Priority;
use crate::pruning::selected_share;
use crate::step::Executor;

/// How many rows each executor gets through on one node in about ten milliseconds.
const INTERACTIVE_TERMS: u64 = 500_000;
const INTERACTIVE_TABLE_ROWS: u64 = 50_000;
/// For the gate, until it has measured the stage.
const TERM_NS: u64 = 10;
const TABLE_ROW_NS: u64 = 100;

pub(crate) struct Weight {
    pub priority: Priority,
    /// Of all of a node's cores.
    pub guess: Duration,
}

pub(crate) fn weigh(plan: &Plan, inputs: &Inputs, executor: Executor, dataflow: &Dataflow) -> Weight {
    let nodes = dataflow.cluster.node_count().max(1) as u64;
    let guess = |rows: u64, each_ns| Duration::from_nanos(rows.saturating_mul(each_ns) / dataflow.node.cores as u64);
    let is_sharded = |input: &Input| input.relation().is_some_and(|relation| !relation.is_replicated());
    let share = |input: &Input| input.rows() / if is_sharded(input) { nodes } else { 1 };
    if executor == Executor::Terms {
        let interactive_terms = dataflow.thresholds.shrink(INTERACTIVE_TERMS);
        // The terms of listed keys are found without reading the others.
        let read = |(source, input): (&Source, &Input)| {
            let large = input.relation().filter(|_| share(input) > interactive_terms);
            let selected = large.and_then(|relation| selected_share(relation, &Selection::of(plan, source)));
            share(input).min((input.rows() as f64 * selected.unwrap_or(1.0)) as u64)
        };
        // A term costs as much as its pairs with a vector's worth of points.
        let times = inputs.get(&Source::points()).map_or(1, |points| points.rows().div_ceil(exact::SLACK_ROWS as u64));
        let terms = inputs.iter().map(read).sum::<u64>() * times;
        return Weight {
            priority: if terms <= interactive_terms { Priority::Interactive } else { Priority::Scan },
            guess: guess(terms, TERM_NS),
        };
    }
    let interactive_rows = dataflow.thresholds.shrink(INTERACTIVE_TABLE_ROWS);
    let mut rows: u64 = inputs.values().map(share).sum();
    if rows <= interactive_rows {
        // Small tables can have a large product.
        let sources = statistics(inputs);
        plan.walk(&mut |plan| {
            if matches!(plan, Plan::Join { .. }) {
                rows = rows.max(algebra::estimate_rows(plan, &sources) as u64);
            }
        });
    }
    let is_terms = |input: &Input| input.relation().is_some_and(|relation| relation.format == tables::Format::Terms);
    let priority = if rows <= interactive_rows {
        Priority::Interactive
    } else if inputs.values().any(is_terms) {
        Priority::Scan
    } else {
        Priority::Bulk
    };
    Weight { priority, guess: guess(rows, TABLE_ROW_NS) }
}
