//! Stored rows, as manifests describe them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use algebra::{ColumnStatistics, Distribution, Statistics};
use cluster::{Cluster, Segment, Shard, Tree};
use exact::{Result, Type, Value};
use serde::{Deserialize, Serialize};
use term_executor::{Layout, Summary, Terms};

use crate::errors::from_cluster;
use crate::external::External;
use crate::file::{File, FileNumber, NumberedFile};
use crate::listed::Listed;

/// A file of a relation, and what is to take its place.
pub type Replacement = (NumberedFile, Option<File>);

/// A table's rows, or one of a capture's tables of terms.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relation {
    pub types: Vec<Type>,
    pub format: Format,
    pub statistics: Statistics,
    /// Where the segments of layer 0 have its columns, if they have others too, which they share with another relation.
    pub positions: Option<Arc<[usize]>>,
    /// For further layers of a capture's terms.
    pub layout: Option<Arc<Layout>>,
    /// Whether these are terms of which each shard has just those that its own rows give.
    #[serde(default)]
    pub is_local: bool,
    /// The loose files: by shard and partition, and then in the order written. They are later than the listed ones of their group.
    pub(crate) files: Vec<File>,
    pub(crate) listed: Option<Listed>,
    /// Where its rows are, if it has no files of ours.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub external: Option<Arc<External>>,
    /// See [`Relation::with_file_numbers`].
    #[serde(default)]
    is_numbered: bool,
    /// See [`Relation::narrowed`].
    narrowed_to: Option<BTreeSet<Shard>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    Parquet,
    Terms,
}

impl Relation {
    /// `summary` must have seen exactly the rows of `files`.
    pub fn new(
        types: Vec<Type>,
        format: Format,
        distribution: Distribution,
        files: Vec<File>,
        summary: &Summary,
    ) -> Relation {
        let statistics = Statistics { rows: 0, distribution, columns: vec![] };
        Relation {
            types,
            format,
            statistics,
            positions: None,
            layout: None,
            is_local: false,
            files,
            listed: None,
            external: None,
            is_numbered: false,
            narrowed_to: None,
        }
        .summarized(summary)
    }

    /// With its loose files in order, and the statistics of a summary that has seen exactly its rows.
    pub(crate) fn summarized(mut self, summary: &Summary) -> Relation {
        assert_eq!(self.rows_in_files(), summary.rows, "every row is in one file");
        self.files.sort_by(File::compare_groups);
        let mut columns = summary.columns();
        columns.resize(self.types.len(), ColumnStatistics { distinct: 0, nullable: true, range: None });
        Relation { statistics: Statistics { rows: summary.rows, columns, ..self.statistics }, ..self }
    }

    pub(crate) fn rows_in_files(&self) -> u64 {
        self.files.iter().map(|file| file.rows).chain(self.listed.iter().map(|listed| listed.rows)).sum()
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

    /// Those that are in no list. That is all of a relation that is replicated, or has never been committed.
    pub fn loose_files(&self) -> &[File] {
        &self.files
    }

    /// That which lists its other files, if it has any.
    pub fn tree(&self) -> Option<Tree> {
        self.listed.as_ref().map(|listed| listed.tree)
    }

    /// Whether two versions of a table are sure to differ only in their loose files.
    pub fn has_lists_of(&self, other: &Relation) -> bool {
        self.tree() == other.tree() && !self.has_edited_lists() && !other.has_edited_lists()
    }

    /// Whether its lists still have files that its transaction has replaced.
    pub(crate) fn has_edited_lists(&self) -> bool {
        self.listed.as_ref().is_some_and(|listed| !listed.replaced.is_empty())
    }

    /// What a run for these shards reads: of a replicated relation, everything. By shard and partition, and then in the order
    /// written. It reads only those shards' lists, and nothing if they were lately read.
    pub async fn files_for(&self, cluster: &Cluster, shards: &[Shard]) -> Result<Vec<File>> {
        let shards = if self.is_replicated() { &[0] } else { shards };
        assert!(!shards.is_empty(), "a stage that runs once reads only replicated relations");
        let mut files = vec![];
        for &shard in shards {
            for (number, mut file) in self.numbered_files(cluster, shard).await? {
                file.constants.extend(self.is_numbered.then_some(Value::Int(number.0)));
                files.push(file);
            }
        }
        Ok(files)
    }

    /// The same for one shard, with their numbers.
    pub async fn numbered_files(&self, cluster: &Cluster, shard: Shard) -> Result<Vec<NumberedFile>> {
        let has_rows_elsewhere = self.external.as_ref().is_some_and(|external| external.has_rows());
        assert!(!has_rows_elsewhere, "nobody looks for a lake's rows in files of ours");
        let loose = (0..).zip(self.loose_in(shard)).map(|(at, file)| (FileNumber::loose(shard, at), file.clone()));
        let loose = Vec::from_iter(loose);
        let Some(listed) = &self.listed else { return Ok(loose) };
        let mut files = Box::pin(listed.read(cluster, shard)).await?;
        files.extend(loose);
        files.sort_by(|(_, a), (_, b)| a.compare_groups(b));
        Ok(files)
    }

    pub(crate) fn loose_in(&self, shard: Shard) -> &[File] {
        if self.is_replicated() {
            return &self.files;
        }
        assert!(
            self.narrowed_to.as_ref().is_none_or(|only| only.contains(&shard)),
            "a node is sent the shards that it reads"
        );
        let start = self.files.partition_point(|file| file.shard() < Some(shard));
        &self.files[start..self.files.partition_point(|file| file.shard() <= Some(shard))]
    }

    /// The same relation for a node that reads no other shards than these.
    pub fn narrowed(&self, shards: &[Shard]) -> Relation {
        if self.is_replicated() {
            return self.clone();
        }
        let shards = BTreeSet::from_iter(shards.iter().copied());
        let files = shards.iter().flat_map(|&shard| self.loose_in(shard)).cloned().collect();
        let listed = self.listed.as_ref().map(|listed| {
            let replaced = shards.iter().flat_map(|&shard| listed.replaced.range((shard, 0)..=(shard, u64::MAX)));
            let replaced = replaced.map(|(at, file)| (*at, file.clone())).collect();
            Listed { replaced, added_columns: listed.added_columns.clone(), ..*listed }
        });
        let external = self.external.as_ref().map(|external| Arc::new(external.narrowed(shards.iter().copied())));
        Relation {
            statistics: self.statistics.clone(),
            listed,
            external,
            narrowed_to: Some(shards),
            ..self.with_files(files)
        }
    }

    /// What a run for one shard reads, as a relation that is whole. No plan over it is cut into stages.
    pub async fn only_shard(self: &Arc<Self>, cluster: &Cluster, shard: Shard) -> Result<Arc<Relation>> {
        let Distribution::Sharded { key, .. } = self.statistics.distribution else { return Ok(self.clone()) };
        let mut own = self.with_files(self.numbered_files(cluster, shard).await?.into_iter().map(|it| it.1).collect());
        own.statistics.distribution = Distribution::Replicated;
        if let Some(key) = key {
            let share = own.statistics.rows as f64 / self.statistics.rows.max(1) as f64;
            own.statistics.columns[key].distinct = (self.statistics.columns[key].distinct as f64 * share).ceil() as u64;
        }
        Ok(Arc::new(own))
    }

    /// How many records of files it has that only their own shards need.
    pub fn narrowable_files(&self) -> usize {
        let replaced = self.listed.as_ref().map_or(0, |listed| listed.replaced.len());
        let external = self.external.iter().flat_map(|it| it.snapshot()).map(|it| it.file_count()).sum::<usize>();
        if self.is_replicated() { 0 } else { self.files.len() + replaced + external }
    }

    /// Only these of its files, which are in order. What is known of its columns still holds.
    pub fn with_files(&self, files: Vec<File>) -> Relation {
        let rows = files.iter().map(|file| file.rows).sum();
        let mut statistics = Statistics { rows, ..self.statistics.clone() };
        statistics.columns.iter_mut().for_each(|column| column.distinct = column.distinct.min(rows));
        let (types, positions) = (self.types.clone(), self.positions.clone());
        Relation {
            types,
            statistics,
            positions,
            layout: self.layout.clone(),
            files,
            listed: None,
            external: None,
            narrowed_to: None,
            ..*self
        }
    }

    /// The same but for its files, so its statistics are yet to be made anew.
    pub(crate) fn replacing(&self, replacements: Vec<Replacement>) -> Relation {
        let (mut next, mut loose) = (self.clone(), BTreeMap::new());
        for ((number, old), new) in replacements {
            match number.listed_at() {
                Some(at) => next.listed.as_mut().expect("it has the file").replace((number.shard(), at), &old, new),
                None => _ = loose.insert(number, new),
            }
        }
        next.listed.take_if(|listed| listed.files == 0);
        let files = self.files.chunk_by(|a, b| a.shard() == b.shard()).flat_map(|files| (0..).zip(files));
        let current = |(at, file): (u64, &File)| {
            loose.remove(&FileNumber::loose(file.shard().unwrap_or(0), at)).unwrap_or_else(|| Some(file.clone()))
        };
        next.files = files.filter_map(current).collect();
        assert!(loose.is_empty(), "it has the files that are replaced");
        next
    }

    /// Where one of its files has its columns, unless at their own positions.
    pub fn positions_in(&self, file: &File) -> Option<&Arc<[usize]>> {
        self.positions.as_ref().filter(|_| file.layer == 0)
    }

    /// The rows of one of the files that [`Relation::files_for`] gave, given its segment.
    pub fn terms_in(&self, file: &File, segment: Terms) -> Terms {
        let terms = segment.select(self.positions_in(file).cloned()).without(file.mask.clone());
        match file.constants[..] {
            [Value::Int(number)] => terms.numbered(self.types.len() - 2, number),
            _ => terms,
        }
    }

    /// Its rows with two more columns: the [`FileNumber`] of each row's file, and the row's place there.
    pub fn with_file_numbers(&self) -> Relation {
        let mut numbered = Relation { is_numbered: true, ..self.clone() };
        for distinct in [self.file_count(), self.statistics.rows] {
            numbered.types.push(Type::Int8);
            numbered.statistics.columns.push(ColumnStatistics { distinct, nullable: false, range: None });
        }
        numbered
    }

    pub fn file_count(&self) -> u64 {
        self.files.len() as u64 + self.listed.as_ref().map_or(0, |listed| listed.files)
    }

    /// As of the last commit, where listed files have been replaced since. It reads no shard's list.
    pub async fn rows_of_largest_shard(&self, cluster: &Cluster) -> Result<u64> {
        let mut rows = BTreeMap::<Option<Shard>, u64>::new();
        self.files.iter().for_each(|file| *rows.entry(file.shard()).or_default() += file.rows);
        self.heads(cluster).await?.iter().for_each(|head| *rows.entry(head.list.shard()).or_default() += head.rows);
        Ok(rows.into_values().max().unwrap_or(0))
    }

    pub(crate) async fn heads(&self, cluster: &Cluster) -> Result<Vec<cluster::Link>> {
        let Some(tree) = self.tree() else { return Ok(vec![]) };
        cluster.heads(tree).await.map_err(from_cluster)
    }

    /// Of one copy.
    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.segment.bytes()).chain(self.listed.iter().map(|listed| listed.bytes)).sum()
    }

    /// Of one copy of relations that may share segments.
    pub fn bytes_of<'a>(relations: impl IntoIterator<Item = &'a Arc<Relation>>) -> u64 {
        let (mut loose, mut listed) = (BTreeSet::new(), BTreeMap::new());
        for relation in relations {
            loose.extend(relation.files.iter().map(|file| file.segment));
            listed.extend(relation.listed.iter().map(|it| ((it.tree, it.label), it.bytes - it.shared_bytes)));
        }
        loose.iter().map(Segment::bytes).chain(listed.into_values()).sum()
    }
}
