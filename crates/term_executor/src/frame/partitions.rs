//! Steps that need whole partitions of rows, and get them a chunk at a time.
//!
//! Terms that lie in runs by customer hold each customer's rows together: a *cluster*. If chunks are cut only between
//! clusters, then a window or an aggregate whose keys include the customer finds all of a partition in one chunk. It
//! needs no table of all groups and no sort of all rows, and is a step like any other:
//!
//! ```text
//! customer    1   1   1 │ 2   2          clusters
//! day         3   3   4 │ 1   1          the other key
//! seconds    10  20  30 │ 5   5
//! sum             30 30 │    10          an aggregate keeps one row of each group, and gives it a column
//! running    10  30  30 │ 5  10          a window keeps all
//! ```
//!
//! The rows of a cluster are mostly sorted by the other keys already. That is checked, never assumed: a window sorts a
//! chunk that is not, and an aggregate numbers its groups.

use std::sync::Arc;

use algebra::{SortKey, Window};
use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use exact::{Accumulator, Aggregate, Column, Result, SortedRows, Type, Vector, lanes};

use super::{Chunk, Digit, Frame, Step};
use crate::context::Context;
use crate::numbering::{Keys, Numbered};
use crate::runs::Runs;
use crate::sort::order;
use crate::table::{Columns, Table, set_rows};

/// A cluster is held in memory all at once.
const CLUSTER_ROWS_MAX: usize = 1 << 22;

/// The ranges of a frame's rows that agree in some keys. No two ranges do.
pub struct Clusters {
    /// Those keys, and the dimension that they lie in.
    pub keys: Columns,
    pub dimension: usize,
    runs: Runs,
}

impl Clusters {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.runs.count()
    }
}

/// An aggregate of each chunk by itself.
pub(super) struct Grouping {
    /// Numbers the clusters, if chunks hold whole ones.
    cluster: Option<Column>,
    /// The keys that the clusters do not stand for.
    keys: Vec<Column>,
    /// How many rows the small side of a product has, if they differ in those keys and no other key is left.
    cycle_rows: Option<usize>,
    pub aggregates: Vec<(Column, Aggregate)>,
}

/// A window whose partitions are the clusters, divided further by its own keys.
pub(super) struct Windowing {
    cluster: Column,
    window: Window,
}

impl Frame {
    /// The clusters by those of the keys that lie in a dimension of runs.
    pub fn clusters(&mut self, keys: &Columns) -> Option<Clusters> {
        for (codes, table) in &mut self.dimensions {
            if let Some(Digit::Memory(own)) = codes.digit()
                && keys.iter().any(|key| table.has(*key))
                && own.is_sorted()
            {
                *codes = Runs::of_codes(own).into();
            }
        }
        (0..self.dimensions.len()).find_map(|dimension| self.clusters_in(dimension, keys))
    }

    fn clusters_in(&self, dimension: usize, keys: &Columns) -> Option<Clusters> {
        let (codes, table) = &self.dimensions[dimension];
        let keys: Columns = keys.iter().copied().filter(|key| table.has(*key)).collect();
        let runs = codes.runs().filter(|_| !keys.is_empty())?;
        let classes = table.classes(&keys);
        let runs = classes.ids.map_or_else(|| runs.clone(), |ids| runs.recoded(&ids));
        let mut is_seen = vec![false; classes.keys.rows];
        let is_new = |run: usize| {
            !std::mem::replace(&mut is_seen[runs.codes[run] as usize], true)
                && runs.rows_of(run).len() <= CLUSTER_ROWS_MAX
        };
        (0..runs.count()).all(is_new).then_some(Clusters { keys, dimension, runs })
    }

    /// Has chunks cut only between clusters, and gives a column that numbers those in order.
    fn number_clusters(&mut self, clusters: &Clusters, context: &mut Context) -> Column {
        let ends = &clusters.runs.ends;
        self.cuts = Some(match &self.cuts {
            Some(earlier) => ends.iter().copied().filter(|end| earlier.binary_search(end).is_ok()).collect(),
            None => ends.clone(),
        });
        let column = context.fresh.column(Type::Int8);
        let numbers = Vector::narrow((0..ends.len() as i64).collect(), column.ty, None);
        let runs = Runs { codes: (0..ends.len() as u32).collect(), ends: ends.clone() };
        self.add_dimension(runs.into(), Table::flat(ends.len(), [(column, numbers)]));
        column
    }

    /// Leaves one row of each group, with its keys and its aggregates, none of which is `DISTINCT`. Without clusters, a
    /// group has a row for each chunk that it is in.
    pub fn group(
        &mut self,
        clusters: Option<&Clusters>,
        keys: &Columns,
        aggregates: &[(Column, Aggregate)],
        context: &mut Context,
    ) {
        let cluster = clusters.map(|clusters| self.number_clusters(clusters, context));
        let is_left =
            |key: &Column| self.constant(*key).is_none() && clusters.is_none_or(|own| !own.keys.contains(key));
        let keys: Columns = keys.iter().copied().filter(is_left).collect();
        let hoist = |(column, aggregate): &(Column, Aggregate)| {
            (*column, Aggregate { argument: self.hoist(&aggregate.argument, context), ..aggregate.clone() })
        };
        let aggregates = aggregates.iter().map(hoist).collect();
        let cycle = self.dimensions.iter().find(|(codes, table)| {
            matches!(codes.digit(), Some(Digit::Cycle(_))) && table.has_all(&keys) && table.classes(&keys).ids.is_none()
        });
        let cycle_rows = cycle.map(|(_, table)| table.rows);
        let grouping = Grouping { cluster, keys: keys.into_iter().collect(), cycle_rows, aggregates };
        self.steps.push(Step::Group(Arc::new(grouping)));
        context.trace.terms_streamed += self.live_rows() as u64;
    }

    /// Adds the columns of a window, all of whose partitions lie within the clusters.
    pub fn window(&mut self, clusters: &Clusters, window: &Window, context: &mut Context) {
        let cluster = self.number_clusters(clusters, context);
        let mut window = window.clone();
        window.partition.retain(|key| !clusters.keys.contains(key));
        self.steps.push(Step::Window(Arc::new(Windowing { cluster, window })));
        context.trace.terms_streamed += self.live_rows() as u64;
    }
}

/// Which rows of a chunk agree with the next in the keys so far.
struct Ties<'a> {
    chunk: &'a Chunk<'a>,
    with_next: BooleanBuffer,
}

impl<'a> Ties<'a> {
    /// Within the clusters. None if those are out of order.
    fn in_clusters(chunk: &'a Chunk<'a>, cluster: Column) -> Option<Ties<'a>> {
        let runs = chunk.runs_of(cluster).filter(|runs| runs.codes.is_sorted())?;
        let mut with_next = BooleanBufferBuilder::new(chunk.rows());
        with_next.append_n(chunk.rows(), true);
        runs.ends.iter().for_each(|end| with_next.set_bit(*end as usize - 1, false));
        with_next.truncate(chunk.rows() - 1);
        Some(Ties { chunk, with_next: with_next.finish() })
    }

    /// Goes on to further keys. False if the rows are not sorted by those.
    fn break_by(&mut self, keys: impl IntoIterator<Item = SortKey>) -> Result<bool> {
        for key in keys {
            if self.with_next.count_set_bits() == 0 {
                break;
            }
            let ordinals = self.chunk.ordinals(&key)?;
            let (rows, next) = (&ordinals[..ordinals.len() - 1], &ordinals[1..]);
            if (&self.with_next & &lanes::test_pairs(rows, next, |row, next| row > next)).count_set_bits() > 0 {
                return Ok(false);
            }
            self.with_next = &self.with_next & &lanes::test_pairs(rows, next, |row, next| row == next);
        }
        Ok(true)
    }

    /// The last row of each range of ties.
    fn lasts(&self) -> BooleanBuffer {
        let mut lasts = BooleanBufferBuilder::new(self.chunk.rows());
        lasts.append_buffer(&!&self.with_next);
        lasts.append(true);
        lasts.finish()
    }

    /// The first row of each, and lastly the number of rows.
    fn boundaries(&self) -> Vec<u32> {
        [&[0], &lanes::map(&set_rows(&self.lasts()), |last| last + 1)[..]].concat()
    }
}

impl Grouping {
    pub fn apply(&self, chunk: &mut Chunk) -> Result<()> {
        let arguments = self.aggregates.iter().map(|(_, aggregate)| chunk.evaluate(&aggregate.argument));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let folds = self.aggregates.iter().map(|(_, aggregate)| aggregate).zip(&arguments);
        let results: Result<Vec<_>> = if let Some((width, ends)) = self.cycles(chunk) {
            let mut lasts = BooleanBufferBuilder::new(chunk.rows());
            for end in &ends {
                lasts.append_n(*end as usize - lasts.len() - width, false);
                lasts.append_n(width, true);
            }
            chunk.keep(&lasts.finish());
            folds.map(|(aggregate, values)| aggregate.of_cycles(values, width, &ends)).collect()
        } else if let Some(lasts) = self.sorted_groups(chunk)? {
            let ends = lanes::map(&chunk.keep(&lasts), |last| last + 1);
            folds.map(|(aggregate, values)| aggregate.of_runs(values, &ends)).collect()
        } else {
            let mut keys = Keys::new(chunk.rows());
            self.cluster.iter().chain(&self.keys).for_each(|key| chunk.push_key(*key, &mut keys));
            let Numbered { ids, firsts } = keys.number();
            let mut is_first = BooleanBufferBuilder::new(chunk.rows());
            is_first.append_n(chunk.rows(), false);
            firsts.iter().for_each(|row| is_first.set_bit(*row as usize, true));
            chunk.keep(&is_first.finish());
            let fold = |(aggregate, values)| {
                let mut accumulator = Accumulator::new(aggregate);
                accumulator.update(values, &ids, firsts.len())?;
                accumulator.take(firsts.len())
            };
            folds.map(fold).collect()
        };
        self.aggregates.iter().zip(results?).for_each(|((column, _), values)| chunk.define(*column, values));
        Ok(())
    }

    /// If each cluster is the rows of a product's small side over and over: how many those are, and where it ends.
    fn cycles(&self, chunk: &Chunk) -> Option<(usize, Vec<u32>)> {
        let width = self.cycle_rows.filter(|width| chunk.whole_range().is_some_and(|rows| rows.start % width == 0))?;
        let ends = &chunk.runs_of(self.cluster?)?.ends;
        ends.iter().all(|end| (*end as usize).is_multiple_of(width)).then(|| (width, ends.to_vec()))
    }

    /// The last row of each group, if the rows are sorted by the keys.
    fn sorted_groups(&self, chunk: &Chunk) -> Result<Option<BooleanBuffer>> {
        // Ordinals cannot tell 1.0 from 1.00, which are different groups.
        let cluster = self.cluster.filter(|_| !self.keys.iter().any(|key| key.ty.has_synonyms()));
        let Some(mut ties) = cluster.and_then(|cluster| Ties::in_clusters(chunk, cluster)) else { return Ok(None) };
        Ok(ties.break_by(self.keys.iter().copied().map(SortKey::ascending))?.then(|| ties.lasts()))
    }
}

impl Windowing {
    pub fn apply(&self, chunk: &mut Chunk) -> Result<()> {
        let rows = match self.sorted_rows(chunk)? {
            Some(rows) => rows,
            None => {
                let keys = [SortKey::ascending(self.cluster)].into_iter().chain(self.window.sort_keys());
                let ordinals = keys.map(|key| chunk.ordinals(&key)).collect::<Result<Vec<_>>>()?;
                chunk.reorder(order(chunk.rows(), &ordinals).into());
                self.sorted_rows(chunk)?.expect("they were just sorted")
            }
        };
        for (column, call) in &self.window.calls {
            chunk.define(*column, call.evaluate(&rows, &|column| chunk.vector(column))?);
        }
        Ok(())
    }

    /// None if they are not.
    fn sorted_rows(&self, chunk: &Chunk) -> Result<Option<SortedRows>> {
        let Window { partition, order, tie_breakers, .. } = &self.window;
        let Some(mut ties) = Ties::in_clusters(chunk, self.cluster) else { return Ok(None) };
        if !ties.break_by(partition.iter().copied().map(SortKey::ascending))? {
            return Ok(None);
        }
        let partitions = ties.boundaries();
        if !ties.break_by(order.iter().copied())? {
            return Ok(None);
        }
        let peers = ties.boundaries();
        let leading_key = order.first().map(|key| (chunk.vector(key.column), key.descending));
        Ok(ties
            .break_by(tie_breakers.iter().copied())?
            .then(|| SortedRows::with_boundaries(partitions, peers, leading_key)))
    }
}
