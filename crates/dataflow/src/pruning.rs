//! Leaving out the shards in which a stage can find no row. Files are left out as a run opens them.

use algebra::{Distribution, Selection, Source};
use cluster::Shard;
use exact::Value;
use tables::{Relation, shard_of};

use crate::input::Input;
use crate::step::Step;

impl Step {
    /// The shards for which the stage must run. There is at least one, since a total has a row even for no rows.
    pub fn shards_needed(&self) -> Vec<Shard> {
        let all = self.dataflow.shards();
        let mut needed = vec![];
        // A circuit answers only for all the shards of its run.
        if self.plan.sources().contains(&Source::OwnHashes) || self.wires().next().is_some() {
            return all;
        }
        for (source, input) in self.inputs.iter() {
            let Some(relation) = input.relation().filter(|relation| !relation.is_replicated()) else { continue };
            let selected = match &relation.external {
                Some(external) => self.shards_of_external(source, external),
                None => selected_shards(relation, &Selection::of(&self.plan, source), all.len() as u32),
            };
            match selected {
                Some(shards) => needed.extend(shards),
                None if matches!(input, Input::Staged(_)) && relation.tree().is_none() => {
                    needed.extend(relation.loose_files().iter().filter_map(tables::File::shard));
                }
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

/// The shards of a table or of terms that may have a selected row. None stands for all.
pub(crate) fn selected_shards(relation: &Relation, selection: &Selection, shard_count: u32) -> Option<Vec<Shard>> {
    let (_, values) = listed_keys(relation, selection)?;
    Some(values.iter().map(|value| shard_of(value.stable_hash(), shard_count)).collect())
}

/// About which share of its rows is selected, if that is by listed values of its key, none of them heavy.
pub(crate) fn selected_share(relation: &Relation, selection: &Selection) -> Option<f64> {
    let (key, values) = listed_keys(relation, selection)?;
    Some(values.len() as f64 / relation.statistics.columns[key].distinct.max(1) as f64)
}

fn listed_keys(relation: &Relation, selection: &Selection) -> Option<(usize, Vec<Value>)> {
    let Distribution::Sharded { key: Some(key), split } = &relation.statistics.distribution else { return None };
    let values = selection.values_at(*key)?;
    let is_split = |value: &Value| split.iter().any(|heavy| heavy.compare(value).is_eq());
    (!values.iter().any(is_split)).then_some((*key, values))
}
