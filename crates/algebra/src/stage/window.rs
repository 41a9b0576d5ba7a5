//! Windows over shards. All rows of a partition have to be in one place.

use exact::{Column, Result};

use super::part::{Part, heavy_and_light};
use super::percentiles::Percentiles;
use super::{Planner, Runs, Wanted};
use crate::estimate::Estimate;
use crate::{Plan, Window};

impl Planner<'_> {
    /// The window over `rows`, of whose columns it reads or hands on those that are `wanted`.
    pub(super) fn window(&mut self, rows: &Plan, window: &Window, wanted: &Wanted) -> Result<Part> {
        let earlier = self.stages.len();
        let input = self.part(rows, wanted, None)?;
        let local = |part: Part| part.map(|input| input.window(window.clone()));
        if let Some(home) = self.home_away(&input, &window.partition) {
            return Ok(local(self.shuffle(input.narrowed(wanted), home)));
        }
        let keys = window.partition.iter().filter_map(|key| input.key(&(*key).into()));
        match keys.min_by_key(|key| key.split.len()).cloned() {
            _ if input.is_replicated() => Ok(local(input)),
            Some(key) if key.split.is_empty() => Ok(local(input)),
            // Only the partitions of heavy values lie in several shards, so only they are gathered.
            Some(key) if input.may_be_copied() => {
                let (heavy, light) = heavy_and_light(key.column, &key.split)?;
                let gathered = local(self.gather(input.clone().filter(heavy), wanted));
                let columns = gathered.plan.columns();
                Ok(self.together(vec![local(input.filter(light)), gathered.in_first_shard(vec![key])], columns))
            }
            // The rows are planned again, which repeats none of their gathers, but would a shuffle.
            _ if let Some(percentiles) = Percentiles::of(window)
                && !self.stages[earlier..].iter().any(|stage| matches!(stage.runs, Runs::Shuffled { .. }))
                && input.may_be_copied()
                && self.pays_to_narrow(rows, window) =>
            {
                let plan = self.narrowed(rows, &percentiles)?;
                self.part(&plan, wanted, None)
            }
            _ => {
                let estimate = Estimate::of(rows, self.sources);
                let distinct = |key: &Column| estimate.distinct(&(*key).into());
                let best = window.partition.iter().max_by(|a, b| distinct(a).total_cmp(&distinct(b)));
                Ok(local(match best.filter(|_| estimate.rows > self.gather_rows_max) {
                    Some(key) => self.shuffle(input.narrowed(wanted), *key),
                    None => self.gather(input, wanted),
                }))
            }
        }
    }
}
