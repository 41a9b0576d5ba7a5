//! Stored rows, as manifests describe them.

use std::collections::BTreeSet;
use std::sync::Arc;

use algebra::{ColumnStatistics, Distribution, Statistics};
use cluster::{Segment, Shard};
use exact::{Type, Value};
use serde::{Deserialize, Serialize};
use term_executor::Summary;

use crate::external::External;
use crate::file::File;

/// A table's rows, or one of a capture's tables of terms.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relation {
    pub types: Vec<Type>,
    pub format: Format,
    pub statistics: Statistics,
    /// Where the segments have its columns, if they have others too, which they share with another relation.
    pub positions: Option<Arc<[usize]>>,
    /// By shard and partition, and then in the order written.
    files: Vec<File>,
    /// Where its rows are, in the format `External`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub external: Option<External>,
    /// What is known of the columns in each of its layers, unless it has only ever had one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) layers: Vec<Vec<ColumnStatistics>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    Parquet,
    Terms,
    /// It has no files of ours.
    External,
}

impl Relation {
    /// `summary` must have seen exactly the rows of `files`.
    pub fn new(
        types: Vec<Type>,
        format: Format,
        distribution: Distribution,
        mut files: Vec<File>,
        summary: &Summary,
    ) -> Relation {
        let rows = files.iter().map(|file| file.rows).sum();
        assert_eq!(rows, summary.rows, "every row is in one file");
        files.sort_by(File::compare_groups);
        let mut columns = summary.columns();
        columns.resize(types.len(), ColumnStatistics { distinct: 0, nullable: true, range: None });
        Relation {
            types,
            format,
            statistics: Statistics { rows, distribution, columns },
            positions: None,
            files,
            external: None,
            layers: vec![],
        }
    }

    pub(crate) fn of_external(types: Vec<Type>, statistics: Statistics, external: External) -> Relation {
        Relation {
            types,
            format: Format::External,
            statistics,
            positions: None,
            files: vec![],
            external: Some(external),
            layers: vec![],
        }
    }

    /// Rows that lie in the nodes' memory, of which only the statistics are recorded.
    pub fn without_files(types: Vec<Type>, distribution: Distribution, summary: &Summary) -> Relation {
        let mut empty = Relation::new(types, Format::Terms, distribution, vec![], &Summary::default());
        empty.statistics.rows = summary.rows;
        empty.statistics.columns.iter_mut().zip(summary.columns()).for_each(|(unknown, known)| *unknown = known);
        empty
    }

    /// Only the columns at these positions.
    pub fn select(self, positions: &[usize]) -> Relation {
        let Statistics { rows, mut distribution, columns } = self.statistics;
        if let Distribution::Sharded { key, split } = &mut distribution {
            // An outer join puts NULLs in any shard, but these rows may be those that had a partner.
            split.retain(|value| *value != Value::Null || key.is_some_and(|key| columns[key].nullable));
            *key = positions.iter().position(|position| Some(*position) == *key);
            split.retain(|_| key.is_some());
        }
        let columns = positions.iter().map(|position| columns[*position].clone()).collect();
        let types = positions.iter().map(|position| self.types[*position]).collect();
        Relation {
            types,
            statistics: Statistics { rows, distribution, columns },
            positions: Some(positions.into()),
            ..self
        }
    }

    pub fn is_replicated(&self) -> bool {
        self.statistics.distribution == Distribution::Replicated
    }

    /// By shard and partition, and then in the order written.
    pub fn files(&self) -> &[File] {
        &self.files
    }

    /// The same rows, in other files.
    pub(crate) fn set_files(&mut self, files: Vec<File>) {
        self.files = files;
        self.files.sort_by(File::compare_groups);
    }

    /// Only these of its files. What is known of its columns still holds.
    pub fn with_files(&self, files: Vec<File>) -> Relation {
        assert!(self.external.is_none(), "an external table has no files of ours");
        let rows = files.iter().map(|file| file.rows).sum();
        let mut statistics = Statistics { rows, ..self.statistics.clone() };
        statistics.columns.iter_mut().for_each(|column| column.distinct = column.distinct.min(rows));
        Relation {
            types: self.types.clone(),
            format: self.format,
            statistics,
            positions: self.positions.clone(),
            files,
            external: None,
            layers: self.layers.clone(),
        }
    }

    /// A table's rows with one more column, which tells the place of each row's file.
    pub fn with_file_numbers(&self) -> Relation {
        let mut numbered = self.clone();
        numbered.types.push(Type::Int8);
        let distinct = self.files.len() as u64;
        numbered.statistics.columns.push(ColumnStatistics { distinct, nullable: false, range: None });
        numbered.files.iter_mut().zip(0..).for_each(|(file, number)| file.constants.push(Value::Int(number)));
        numbered
    }

    /// The runs of files that agree on shard and partition.
    pub fn groups(&self) -> impl Iterator<Item = &[File]> {
        self.files.chunk_by(|a, b| a.compare_groups(b).is_eq())
    }

    /// What a run for these shards reads: of a whole relation, everything.
    pub fn files_for(&self, shards: &[Shard]) -> Vec<&File> {
        if self.is_replicated() {
            return self.files.iter().collect();
        }
        assert!(!shards.is_empty(), "a stage that runs once reads only replicated relations");
        let of_shard = |shard: &Shard| {
            let start = self.files.partition_point(|file| file.shard() < Some(*shard));
            &self.files[start..self.files.partition_point(|file| file.shard() <= Some(*shard))]
        };
        shards.iter().flat_map(of_shard).collect()
    }

    /// Of one copy.
    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.segment.bytes()).sum()
    }

    /// Of one copy of relations that may share segments.
    pub fn bytes_of<'a>(relations: impl IntoIterator<Item = &'a Arc<Relation>>) -> u64 {
        let files = relations.into_iter().flat_map(|relation| &relation.files);
        files.map(|file| file.segment).collect::<BTreeSet<_>>().iter().map(Segment::bytes).sum()
    }
}
