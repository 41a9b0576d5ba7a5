//! What the planners are told of a snapshot.
//!
//! A lake counts rows and notes bounds, but does not count distinct values. For a query, the length of a column's range
//! will do. A capture chooses its terms and levels by those counts, so it takes a sample of the columns that it reads.

use std::collections::HashMap;
use std::sync::Arc;

use algebra::ColumnStatistics;
use exact::{Bounds, Result, Value, Vector};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};

use crate::lakes::Lakes;
use crate::scan::{RowGroupTest, Scan};
use crate::snapshot::{DataFile, Snapshot};

const SAMPLED_FILES: usize = 4;
const SAMPLED_BATCHES_A_FILE: usize = 2;

/// Bounds on all the values that any of these bound.
pub(crate) fn spanning(parts: impl IntoIterator<Item = Bounds>) -> Bounds {
    let join = |all: Bounds, part: Bounds| Bounds {
        range: all.range.zip(part.range).map(|((least, greatest), (first, last))| {
            (std::cmp::min_by(least, first, Value::compare), std::cmp::max_by(greatest, last, Value::compare))
        }),
        nullable: all.nullable || part.nullable,
        can_fail: false,
    };
    parts.into_iter().reduce(join).unwrap_or(Bounds::ANY)
}

/// How many values lie within the bounds, if they can be counted.
fn span(bounds: &Bounds) -> Option<f64> {
    let values = match bounds.range.as_ref()? {
        (least, greatest) if least == greatest => 1.0,
        (Value::Bool(_), _) => 2.0,
        (least, greatest) => greatest.digits()? as f64 - least.digits()? as f64 + 1.0,
    };
    Some(values + f64::from(u8::from(bounds.nullable)))
}

impl Snapshot {
    /// For each column, from the metadata alone.
    pub fn statistics(&self) -> Vec<ColumnStatistics> {
        let rows = self.rows();
        let of_column = |place: &Result<usize>| {
            let Ok(position) = *place else { return ColumnStatistics { distinct: rows, nullable: true, range: None } };
            let bounds = spanning(self.data_files().map(|file| file.bounds(position)));
            let is_constant = self.data_files().all(|file| file.constants.contains_key(&position));
            let most = if is_constant { rows.min(self.files.len() as u64) } else { rows };
            let distinct = span(&bounds).map_or(most, |span| most.min(span as u64));
            ColumnStatistics { distinct, nullable: bounds.nullable, range: bounds.range }
        };
        self.shown.iter().map(of_column).collect()
    }

    /// Estimates of how many distinct values the columns at these positions have. They are no more than `known`.
    pub async fn sample(
        self: Arc<Self>,
        lakes: Arc<Lakes>,
        positions: &[usize],
        known: &[ColumnStatistics],
    ) -> Result<Vec<u64>> {
        let files = Vec::from_iter(self.data_files().step_by(self.files.len().div_ceil(SAMPLED_FILES).max(1)));
        let scan = Scan::new(self.clone(), lakes, positions)?;
        let samples = try_join_all(files.iter().map(|file| first_rows(&scan, file))).await?;
        let estimate = |(at, position): (usize, &usize)| {
            let mut counts = HashMap::<u64, u64>::new();
            let mut covered = 0.0;
            for sample in &samples {
                let ty = scan.type_at(at);
                let values = Vector::concat(&Vec::from_iter(sample.iter().map(|batch| batch[at].clone())), ty);
                values.hashes().iter().for_each(|hash| *counts.entry(*hash).or_default() += 1);
                covered += span(&values.bounds()).unwrap_or(f64::INFINITY);
            }
            let ColumnStatistics { distinct: most, range, nullable } = known[*position].clone();
            if files.iter().all(|file| file.constants.contains_key(&scan.columns[at])) {
                return most;
            }
            // Where files are sorted or partitioned by the column, the sample has seen only a part of its range.
            let unseen = span(&Bounds { range, nullable, can_fail: false }).map_or(1.0, |span| span / covered.max(1.0));
            let is_numerous = counts.len() > files.len() * 4 || scan.type_at(at).is_moment();
            let estimate = distinct_in_population(&counts) * if is_numerous { unseen.max(1.0) } else { 1.0 };
            (estimate as u64).clamp(most.min(1), most)
        };
        Ok(positions.iter().enumerate().map(estimate).collect())
    }
}

/// The scan's columns of a few batches.
async fn first_rows(scan: &Arc<Scan>, file: &Arc<DataFile>) -> Result<Vec<Vec<Vector>>> {
    let all: RowGroupTest = Arc::new(|_| true);
    let Some(group) = scan.clone().open(file.clone()).await?.row_groups(&all).into_iter().next() else {
        return Ok(vec![]);
    };
    let types = || (0..scan.columns.len()).map(|at| scan.type_at(at));
    let batches = group.fetch().await?.take(SAMPLED_BATCHES_A_FILE);
    batches
        .map_ok(|batch| batch.columns().iter().zip(types()).map(|(array, ty)| Vector::from_arrow(array, ty)).collect())
        .try_collect()
        .await
}

/// Chao's estimate, from how often each value was drawn: the rarer the values that came twice, the more never came.
fn distinct_in_population(counts: &HashMap<u64, u64>) -> f64 {
    let drawn = |times: u64| counts.values().filter(|count| **count == times).count() as f64;
    let once = drawn(1);
    counts.len() as f64 + once * (once - 1.0).max(0.0) / (2.0 * (drawn(2) + 1.0))
}
