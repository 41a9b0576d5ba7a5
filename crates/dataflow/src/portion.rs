//! A part of one shard's rows, for a wave that cannot take them all.
//!
//! If a plan makes its rows from each row of some sources by itself, then it can be run for a portion of those at a time.
//! A portion is a stretch of the shard's files, taken end to end. Every holder finds the same, and masks the rows outside it.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use algebra::{JoinKind, Plan, Source};
use serde::{Deserialize, Serialize};
use tables::File;
use term_executor::RowNumbers;

use crate::input::Input;
use crate::step::Step;

/// The width of a whole shard.
pub(crate) const WHOLE: u64 = 1 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Portion {
    pub of: BTreeSet<Source>,
    /// Within [`WHOLE`].
    pub stretch: Range<u64>,
}

impl Portion {
    /// Its rows among all the files of a shard.
    pub fn among(&self, files: Vec<File>) -> Vec<File> {
        let rows: u64 = files.iter().map(|file| u64::from(file.stored_rows())).sum();
        let ends = [self.stretch.start, self.stretch.end].map(|end| rows * end / WHOLE);
        let mut before = 0;
        let cut = |file: File| {
            let stored = u64::from(file.stored_rows());
            let [start, end] = ends.map(|end| end.saturating_sub(before).min(stored) as u32);
            before += stored;
            let mut within = RowNumbers::new();
            within.insert_range(start..end);
            file.only(&within)
        };
        files.into_iter().filter_map(cut).collect()
    }
}

/// How a step is run in portions.
pub(crate) struct Division {
    sources: BTreeSet<Source>,
    /// The plan for all portions but the first. It lacks the branches of unions that read none of the sources.
    later: Arc<Plan>,
}

impl Division {
    /// Absent if there is none. `is_limited_again` tells that the reader repeats the step's limit, and any sort under it.
    pub fn of(step: &Step, is_limited_again: bool) -> Option<Division> {
        let has_files = |input: &Input| {
            !matches!(input, Input::Cached(_) | Input::Wired(_))
                && input.relation().is_some_and(|it| !it.is_replicated() && it.external.is_none())
        };
        let mut candidates = Vec::from_iter(step.inputs.iter().filter(|(_, input)| has_files(input)));
        candidates.sort_by_key(|(_, input)| Reverse(input.rows()));
        let mut division = None::<Division>;
        for (source, _) in candidates {
            let sources = division.iter().flat_map(|it| &it.sources).chain([source]).cloned().collect();
            let mut later = Plan::clone(&step.plan);
            let rows = if is_limited_again { under_limit(&mut later) } else { &mut later };
            // Each portion computes all else anew, which must come out the same.
            if algebra::is_steady(rows) && keep_divided(rows, &sources) {
                division = Some(Division { sources, later: Arc::new(later) });
            }
        }
        division
    }

    /// The step for this stretch of a shard.
    pub fn portion(&self, step: &Step, stretch: Range<u64>) -> Step {
        let mut step = step.clone();
        if stretch.start > 0 {
            step.plan = self.later.clone();
        }
        step.portion = Some(Portion { of: self.sources.clone(), stretch });
        step
    }
}

fn under_limit(plan: &mut Plan) -> &mut Plan {
    match plan {
        Plan::Limit { input, .. } => match &mut **input {
            Plan::Sort { input, .. } => input,
            unsorted => unsorted,
        },
        unlimited => unlimited,
    }
}

/// Leaves of the plan what is made of the sources' rows. Tells whether each of its rows then comes from just one of those.
fn keep_divided(plan: &mut Plan, sources: &BTreeSet<Source>) -> bool {
    let reads = |plan: &Plan| plan.sources().iter().any(|source| sources.contains(source));
    match plan {
        Plan::Scan { source, .. } => sources.contains(source),
        Plan::Filter { input, .. }
        | Plan::Extend { input, .. }
        | Plan::Keep { input, .. }
        | Plan::Series { input, .. } => keep_divided(input, sources),
        Plan::Join { kind, left, right, .. } => match reads(right) {
            true => *kind == JoinKind::Inner && !reads(left) && keep_divided(right, sources),
            false => *kind != JoinKind::Full && keep_divided(left, sources),
        },
        Plan::Union { inputs, .. } => {
            inputs.retain(reads);
            !inputs.is_empty() && inputs.iter_mut().all(|input| keep_divided(input, sources))
        }
        _ => false,
    }
}
