//! Relations in layers, as in a log-structured merge tree.
//!
//! A *layer* is the files that were stored together, in all shards. A table of terms begins as one, and a refresh masks the terms
//! that go and adds a layer of those that come. To a reader they are all just files.

use std::collections::{BTreeMap, BTreeSet};

use algebra::{ColumnStatistics, Distribution};
use exact::{Value, Vector};
use term_executor::RowNumbers;

use crate::file::{File, FileNumber};
use crate::relation::Relation;
use crate::version::add_missing;

/// Some rows of a relation, by file.
#[derive(Default)]
pub struct Places(pub BTreeMap<FileNumber, RowNumbers>);

impl Places {
    /// Adds rows by the two columns of [`Relation::with_file_numbers`].
    pub fn extend(&mut self, files: &Vector, rows: &Vector) {
        let number = |value: Value| value.digits().expect("it is an integer, and never NULL") as i64;
        let places = Vec::from_iter(files.values().map(number).zip(rows.values().map(number)));
        for run in places.chunk_by(|a, b| a.0 == b.0 && a.1 + 1 == b.1) {
            let (file, first) = (FileNumber(run[0].0), run[0].1 as u32);
            self.0.entry(file).or_default().extend(first..first + run.len() as u32);
        }
    }

    pub fn count(&self) -> u64 {
        self.0.values().map(RowNumbers::len).sum()
    }
}

impl Relation {
    /// The rows at these places, and the others. All its files must be loose.
    pub fn parted(&self, places: &Places) -> [Relation; 2] {
        assert!(self.listed.is_none(), "its lists have been read");
        let (mut taken, mut left, none) = (vec![], vec![], RowNumbers::new());
        for (at, file) in self.files.chunk_by(|a, b| a.shard() == b.shard()).flat_map(|files| (0..).zip(files)) {
            let rows = places
                .0
                .get(&FileNumber::loose(file.shard().filter(|_| !self.is_replicated()).unwrap_or(0), at))
                .unwrap_or(&none);
            taken.extend(file.only(rows));
            left.extend(file.without(rows));
        }
        [taken, left].map(|files| self.with_files(files))
    }

    /// With some more rows of the relation that both are parts of.
    pub fn rejoined(&self, part: &Relation) -> Relation {
        self.with_more(part.files.iter().cloned())
    }

    fn with_more(&self, files: impl Iterator<Item = File>) -> Relation {
        let mut all = self.clone();
        all.files.extend(files);
        all.files.sort_by(File::compare_groups);
        all.statistics.rows = all.rows_in_files();
        all
    }

    /// With a further layer, whose rows must lie in shards by the same key.
    pub fn stacked(&self, layer: &Relation) -> Relation {
        if layer.statistics.rows == 0 {
            return self.clone();
        }
        assert!(self.types == layer.types && layer.positions.is_none(), "a layer has just the relation's columns");
        let number = self.files.iter().map(|file| file.layer).max().unwrap_or(0) + 1;
        let mut all = self.with_more(layer.files.iter().map(|file| File { layer: number, ..file.clone() }));
        match (&mut all.statistics.distribution, &layer.statistics.distribution) {
            (Distribution::Sharded { key: None, .. }, Distribution::Sharded { .. }) => {}
            (Distribution::Sharded { key, split }, Distribution::Sharded { key: own, split: more }) if key == own => {
                add_missing(split, more);
            }
            (ours, theirs) => assert_eq!(ours, theirs, "a layer lies as the others do"),
        }
        for (column, own) in all.statistics.columns.iter_mut().zip(&layer.statistics.columns) {
            *column = if self.statistics.rows == 0 { own.clone() } else { together(column.clone(), own.clone()) };
        }
        all
    }

    /// The same rows, with only what holds both of their placement and of this other. Absent if the keys differ.
    pub fn also_placed_as(&self, other: &Distribution) -> Option<Relation> {
        let mut both = self.clone();
        match (&mut both.statistics.distribution, other) {
            (Distribution::Sharded { key, split }, Distribution::Sharded { key: own, split: more }) if key == own => {
                add_missing(split, more);
            }
            (Distribution::Replicated, Distribution::Replicated) => {}
            _ => return None,
        }
        Some(both)
    }

    /// Each layer as a relation of its own, the largest first. All its files must be loose.
    pub fn layers(&self) -> Vec<Relation> {
        let numbers = BTreeSet::from_iter(self.files.iter().map(|file| file.layer));
        let layer = |number| self.with_files(self.files.iter().filter(|file| file.layer == number).cloned().collect());
        let mut layers = Vec::from_iter(numbers.into_iter().map(layer));
        layers.sort_by_key(|layer| std::cmp::Reverse(layer.statistics.rows));
        layers
    }
}

/// Of a column in two layers. Where their ranges overlap, the smaller is taken to bring no new value.
fn together(a: ColumnStatistics, b: ColumnStatistics) -> ColumnStatistics {
    let ranges = a.range.zip(b.range);
    let are_apart = ranges.as_ref().is_some_and(|(a, b)| a.1.compare(&b.0).is_lt() || b.1.compare(&a.0).is_lt());
    ColumnStatistics {
        distinct: if are_apart { a.distinct + b.distinct } else { a.distinct.max(b.distinct) },
        nullable: a.nullable || b.nullable,
        range: ranges
            .map(|(a, b)| (std::cmp::min_by(a.0, b.0, Value::compare), std::cmp::max_by(a.1, b.1, Value::compare))),
    }
}
