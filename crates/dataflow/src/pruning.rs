//! Leaving out the shards in which a stage can find no row. Files are left out as a run opens them.

use algebra::{Selection, Source};
use cluster::Shard;
use tables::Format;

use crate::stage_run::StageRun;

impl StageRun {
    /// The shards for which the stage must run. There is at least one, since a total has a row even for no rows.
    pub fn shards_needed(&self) -> Vec<Shard> {
        let all = self.dataflow.shards();
        let mut needed = vec![];
        if self.plan.sources().contains(&Source::OwnHashes) {
            return all;
        }
        for (source, input) in self.inputs.iter() {
            let Some(relation) = input.relation().filter(|relation| !relation.is_replicated()) else { continue };
            let selected = match &relation.external {
                Some(external) => self.shards_of_external(source, external),
                None if relation.format == Format::Terms => None,
                None => relation.selected_shards(&Selection::of(&self.plan, source), all.len() as u32),
            };
            match selected {
                Some(shards) => needed.extend(shards),
                None => return all,
            }
        }
        if needed.is_empty() || self.plan.sources().contains(&Source::FirstShard) {
            needed.push(0);
        }
        needed.sort_unstable();
        needed.dedup();
        needed
    }
}
