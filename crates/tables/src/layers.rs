//! Relations in layers, as in a log-structured merge tree.
//!
//! A *layer* is the files that were stored together, in all shards. A capture's table of terms begins as one layer, and
//! each refresh may add another. To a reader they are all just files. But each layer has its own statistics, by which the
//! next refresh finds that most of them cannot hold what it changes. Terms that go from a large layer are *masked* in its
//! files, until they are so many that the rest had better be stored again.

use std::collections::BTreeSet;

use algebra::{ColumnStatistics, Distribution, Selection, Statistics};
use exact::{Bounds, Value};
use itertools::Itertools;
use term_executor::Mask;

use crate::file::File;
use crate::relation::{Format, Relation};
use crate::shard::shard_of;

impl Relation {
    /// Each layer that has rows, as a relation of its own.
    pub fn layers(&self) -> Vec<Relation> {
        let layer = |number: usize| {
            let own = self.files().iter().filter(|file| usize::from(file.layer) == number);
            let mut layer = self.with_files(own.map(|file| File { layer: 0, ..file.clone() }).collect());
            layer.layers.clear();
            layer.statistics.columns = self.layers.get(number).unwrap_or(&self.statistics.columns).clone();
            layer
        };
        (0..self.layers.len().max(1)).map(layer).filter(|layer| layer.statistics.rows > 0).collect()
    }

    /// Whether another relation's rows lie as this one's do.
    pub fn can_stack(&self, layer: &Relation) -> bool {
        match (&self.statistics.distribution, &layer.statistics.distribution) {
            (Distribution::Sharded { key, .. }, Distribution::Sharded { key: own, .. }) => key.is_none() || key == own,
            (ours, theirs) => ours == theirs,
        }
    }

    /// A relation like this one, with the layers of these others, which it [can stack](Relation::can_stack), for its own.
    pub fn stacked<'a>(&self, parts: impl IntoIterator<Item = &'a Relation>) -> Relation {
        let mut layers = Vec::from_iter(parts.into_iter().flat_map(Relation::layers));
        layers.sort_by_key(|layer| std::cmp::Reverse(layer.statistics.rows));
        let mut files = vec![];
        let mut distribution = self.statistics.distribution.clone();
        // Layers that share no shard become one, or a few shards that were stored again would pass for a small layer.
        let mut joined: Vec<(BTreeSet<Option<u32>>, Vec<ColumnStatistics>)> = vec![];
        for layer in &layers {
            let shards = BTreeSet::from_iter(layer.files().iter().map(File::shard));
            let number = joined.iter().position(|(taken, _)| taken.is_disjoint(&shards)).unwrap_or(joined.len());
            let own = layer.statistics.columns.clone();
            match joined.get_mut(number) {
                Some((taken, columns)) => {
                    taken.extend(shards);
                    *columns = columns.drain(..).zip(own).map(|(a, b)| together(a, b)).collect();
                }
                None => joined.push((shards, own)),
            }
            files.extend(layer.files().iter().map(|file| File { layer: number as u16, ..file.clone() }));
            widen(&mut distribution, &layer.statistics.distribution);
        }
        files.sort_by(File::compare_groups);
        let mut stacked = self.with_files(files);
        stacked.layers = joined.into_iter().map(|(_, columns)| columns).collect();
        let rows = stacked.statistics.rows;
        let column = |position: usize| {
            let own = stacked.layers.iter().map(|layer| layer[position].clone()).reduce(together);
            own.unwrap_or(ColumnStatistics { distinct: 0, nullable: false, range: None })
        };
        stacked.statistics = Statistics { rows, distribution, columns: (0..self.types.len()).map(column).collect() };
        stacked
    }

    /// The same terms without those that have one of these keys at a position, of which there are about so many.
    pub fn masked(&self, position: usize, keys: &[Value], rows: u64, shard_count: u32) -> Relation {
        let is_in_one_shard = |key: &Value| match &self.statistics.distribution {
            Distribution::Sharded { key: own, split } => *own == Some(position) && !is_split(key, split),
            _ => false,
        };
        let by_shard =
            keys.iter().into_group_map_by(|key| is_in_one_shard(key).then(|| shard_of(key.stable_hash(), shard_count)));
        let masked = |file: &File| {
            let mut file = file.clone();
            let own = [None, file.shard()].into_iter().filter_map(|shard| by_shard.get(&shard)).flatten();
            if own.clone().next().is_none() {
                return file;
            }
            let earlier = Vec::from_iter(file.masks.extract_if(.., |mask| mask.position == position));
            let keys = earlier.iter().flat_map(Mask::keys).chain(own.map(|key| (*key).clone()));
            file.masks.push(Mask::new(position, keys));
            file.masked_rows += (rows as f64 * file.rows as f64 / self.statistics.rows as f64).ceil() as u64;
            file
        };
        self.with_files(self.files().iter().map(masked).collect())
    }

    /// The files that may hold a selected row, and the others.
    pub fn parted(&self, selection: &Selection, shard_count: u32) -> [Relation; 2] {
        let shards = self.selected_shards(selection, shard_count);
        let may_hold = |file: &File| {
            shards.as_ref().zip(file.shard()).is_none_or(|(shards, shard)| shards.binary_search(&shard).is_ok())
                && selection.may_overlap(&|position| self.bounds(file, position))
        };
        let (selected, others) = self.files().iter().cloned().partition(may_hold);
        [selected, others].map(|files| self.subset(files))
    }

    /// In ascending order, the shards that may have a selected row. None stands for all.
    pub fn selected_shards(&self, selection: &Selection, shard_count: u32) -> Option<Vec<u32>> {
        let Distribution::Sharded { key, split } = &self.statistics.distribution else { return None };
        let values = selection.values_at((*key)?)?;
        let mut shards = Vec::from_iter(values.iter().map(|value| shard_of(value.stable_hash(), shard_count)));
        shards.sort_unstable();
        shards.dedup();
        (!values.iter().any(|value| is_split(value, split))).then_some(shards)
    }

    /// As [`Relation::with_files`], with ranges as narrow as those of the files are known to be.
    pub fn subset(&self, files: Vec<File>) -> Relation {
        let mut subset = self.with_files(files);
        if self.format == Format::Terms {
            return self.stacked([&subset]);
        }
        for position in 0..self.types.len() {
            let ranges = subset.files().iter().map(|file| file.bounds(position).range);
            if let Some(range) = ranges.reduce(hull).flatten() {
                subset.statistics.columns[position].range = Some(range);
            }
        }
        subset
    }

    /// What is known of a column in one of its files.
    fn bounds(&self, file: &File, position: usize) -> Bounds {
        if self.format != Format::Terms {
            return file.bounds(position);
        }
        let column = &self.layers.get(usize::from(file.layer)).unwrap_or(&self.statistics.columns)[position];
        Bounds { range: column.range.clone(), nullable: column.nullable, can_fail: false }
    }
}

fn is_split(key: &Value, split: &[Value]) -> bool {
    split.iter().any(|heavy| heavy.compare(key).is_eq())
}

/// Takes in the keys whose rows a further layer may have in any shard.
fn widen(all: &mut Distribution, layer: &Distribution) {
    if let (Distribution::Sharded { key: Some(_), split }, Distribution::Sharded { split: more, .. }) = (all, layer) {
        let missing = Vec::from_iter(more.iter().filter(|value| !split.contains(value)).cloned());
        split.extend(missing);
    }
}

/// Of a column in two layers. Where their ranges overlap, the smaller is taken to bring no new value.
fn together(a: ColumnStatistics, b: ColumnStatistics) -> ColumnStatistics {
    let is_before = |(_, high): &(Value, Value), (low, _): &(Value, Value)| high.compare(low).is_lt();
    let are_apart = a.range.as_ref().zip(b.range.as_ref()).is_some_and(|(a, b)| is_before(a, b) || is_before(b, a));
    ColumnStatistics {
        distinct: if are_apart { a.distinct + b.distinct } else { a.distinct.max(b.distinct) },
        nullable: a.nullable || b.nullable,
        range: hull(a.range, b.range),
    }
}

fn hull(a: Option<(Value, Value)>, b: Option<(Value, Value)>) -> Option<(Value, Value)> {
    let (a, b) = a.zip(b)?;
    Some((std::cmp::min_by(a.0, b.0, Value::compare), std::cmp::max_by(a.1, b.1, Value::compare)))
}
