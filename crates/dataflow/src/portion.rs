//! A part of one shard's rows, for a wave that cannot take them all.
//!
//! If a plan makes its rows from each row of one source by itself, then it can be run for a portion of that source at a time.
//! A portion is a stretch of the shard's files, taken end to end. Every holder finds the same, and masks the rows outside it.

use std::ops::Range;

use algebra::{JoinKind, Plan, Source};
use serde::{Deserialize, Serialize};
use tables::File;
use term_executor::RowNumbers;

use crate::step::{Step, scans};

/// The width of a whole shard.
pub(crate) const WHOLE: u64 = 1 << 20;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Portion {
    pub of: Source,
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

impl Step {
    /// The source of which it can take a [`Portion`]. Each computes all else anew, which must come out the same.
    pub(crate) fn divisible_source(&self) -> Option<Source> {
        self.divisible_within(&self.plan).filter(|_| algebra::is_steady(&self.plan)).cloned()
    }

    fn divisible_within<'a>(&self, plan: &'a Plan) -> Option<&'a Source> {
        match plan {
            Plan::Scan { source, .. } => {
                let relation =
                    self.inputs.get(source).filter(|it| !matches!(it, crate::Input::Cached(_)))?.relation()?;
                let has_files = !relation.is_replicated() && relation.external.is_none();
                (has_files && scans(&self.plan, source) == 1).then_some(source)
            }
            Plan::Filter { input, .. }
            | Plan::Extend { input, .. }
            | Plan::Keep { input, .. }
            | Plan::Series { input, .. } => self.divisible_within(input),
            Plan::Join { kind: JoinKind::Full, .. } => None,
            Plan::Join { kind: JoinKind::Inner, left, right, .. } => {
                self.divisible_within(left).or_else(|| self.divisible_within(right))
            }
            Plan::Join { left, .. } => self.divisible_within(left),
            _ => None,
        }
    }
}
