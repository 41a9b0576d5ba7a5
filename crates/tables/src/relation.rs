//! Stored rows, as manifests describe them.

use std::collections::BTreeSet;
use std::sync::Arc;

use algebra::{ColumnStatistics, Distribution, Statistics};
use cluster::{Place, Segment, Shard};
use exact::{Type, Value};
use serde::{Deserialize, Serialize};
use term_executor::Summary;

/// A table's rows, or one of a capture's tables of terms.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relation {
    pub types: Vec<Type>,
    pub format: Format,
    pub statistics: Statistics,
    /// Where the segments have its columns, if they have others too, which they share with another relation.
    pub positions: Option<Arc<[usize]>>,
    /// By shard, and within a shard in the order written.
    pieces: Vec<Piece>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    Parquet,
    Terms,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub segment: Segment,
    pub rows: u64,
}

impl Piece {
    /// Absent for a piece of a whole relation.
    pub fn shard(&self) -> Option<Shard> {
        match self.segment.place() {
            Place::Shard(shard) => Some(shard),
            Place::Replicated => None,
        }
    }
}

impl Relation {
    /// `summary` must have seen exactly the rows of `pieces`.
    pub fn new(
        types: Vec<Type>,
        format: Format,
        distribution: Distribution,
        mut pieces: Vec<Piece>,
        summary: &Summary,
    ) -> Relation {
        let rows = pieces.iter().map(|piece| piece.rows).sum();
        assert_eq!(rows, summary.rows, "every row is in one piece");
        pieces.sort_by_key(Piece::shard);
        let mut columns = summary.columns();
        columns.resize(types.len(), ColumnStatistics { distinct: 0, nullable: true, range: None });
        Relation { types, format, statistics: Statistics { rows, distribution, columns }, positions: None, pieces }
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

    pub fn pieces(&self) -> &[Piece] {
        &self.pieces
    }

    /// What a run for these shards reads: of a whole relation, everything.
    pub fn segments_for(&self, shards: &[Shard]) -> Vec<Segment> {
        if self.is_replicated() {
            return self.pieces.iter().map(|piece| piece.segment).collect();
        }
        assert!(!shards.is_empty(), "a stage that runs once reads only whole relations");
        let of_shard = |shard: &Shard| {
            let start = self.pieces.partition_point(|piece| piece.shard() < Some(*shard));
            &self.pieces[start..self.pieces.partition_point(|piece| piece.shard() <= Some(*shard))]
        };
        shards.iter().flat_map(of_shard).map(|piece| piece.segment).collect()
    }

    /// Of one copy.
    pub fn bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.segment.bytes()).sum()
    }

    /// Of one copy of relations that may share segments.
    pub fn bytes_of<'a>(relations: impl IntoIterator<Item = &'a Arc<Relation>>) -> u64 {
        let pieces = relations.into_iter().flat_map(|relation| &relation.pieces);
        pieces.map(|piece| piece.segment).collect::<BTreeSet<_>>().iter().map(Segment::bytes).sum()
    }
}
