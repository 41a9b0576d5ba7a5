//! Runs a frame's steps, a chunk of rows at a time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use algebra::{SortKey, Thresholds};
use exact::{Column, Floats, Result, Ties, Vector};

use super::products::Paired;
use super::{ByRow, Chunk, Codes, Frame, FrameOperator, row_vector};
use crate::Batch;
use crate::context::{Context, Trace};
use crate::segment::BLOCK_ROWS;
use crate::sort::Ordinals;
use crate::strips::{self, RowSet, Strip};

/// Enough rows to dwarf what each chunk costs, and few enough for several columns to stay in the cache.
pub(super) const CHUNK_ROWS: usize = 16 * BLOCK_ROWS;
/// A window or an aggregate holds many more columns at once.
const PARTITIONED_CHUNK_ROWS: usize = CHUNK_ROWS / 2;
/// A product's columns take no room in a chunk, so it can have more rows.
const PRODUCT_CHUNK_ROWS: usize = 3 * CHUNK_ROWS;
/// A kernel adds up a product of at least so many pairs. Its chunks then have about [`CHUNK_ROWS`] groups, but no more than
/// this many times as many pairs.
const PAIRED_ROWS_MIN: usize = 1 << 14;
const PAIRED_CHUNKS_MAX: usize = 24;
/// A condition is tested on all of a chunk's rows until earlier ones leave no more than one in this many.
const TESTED_PER_LIVE_ROW_MAX: usize = 4;

/// A frame, cut into chunks.
pub struct Scan {
    pub(super) frame: Frame,
    /// Each chunk has the rows that are left in one of these ranges, and those are some.
    chunks: Vec<Range<usize>>,
    /// Columns of nested dimensions, brought up to the outermost so that a row needs one look-up.
    flattened: RefCell<BTreeMap<Column, Vector>>,
    /// The same as floats, if they can be.
    floats: RefCell<BTreeMap<Column, Option<Arc<Floats>>>>,
    /// And as the ordinals of sort keys.
    ordinals: RefCell<Vec<(SortKey, Ordinals)>>,
    paired: RefCell<Option<Paired>>,
}

impl Scan {
    /// Of the rows that the frame has left.
    pub fn new(frame: Frame, thresholds: Thresholds) -> Scan {
        let are_many = frame.live_rows() >= thresholds.shrink(PAIRED_ROWS_MIN);
        let paired = are_many.then(|| Paired::new(&frame, Ties::Doubtful)).flatten();
        let paired_rows = paired.as_ref().map(|own| CHUNK_ROWS * own.pairs_a_group(&frame).min(PAIRED_CHUNKS_MAX));
        let chunks = frame.cut(thresholds.shrink(frame.chunk_rows().max(paired_rows.unwrap_or(0))));
        let (flattened, floats, ordinals) = Default::default();
        Scan { frame, chunks, flattened, floats, ordinals, paired: paired.into() }
    }

    /// Some columns of a frame's rows, as they are asked for.
    pub fn batches(mut frame: Frame, columns: Vec<Column>) -> impl Iterator<Item = Result<Batch>> + Send {
        frame.compute_deferred(&columns.iter().copied().collect());
        let scan = Scan::new(frame, Thresholds::FULL);
        scan.indices().filter_map(move |index| {
            let batch = |chunk: Chunk| {
                let vectors = columns.iter().map(|column| chunk.vector(*column));
                (chunk.rows() > 0).then(|| Batch { rows: chunk.rows(), columns: vectors.collect() })
            };
            scan.chunk(index).map(batch).transpose()
        })
    }

    /// A column of a dimension, by code.
    pub(super) fn flattened(&self, dimension: usize, column: Column) -> Vector {
        self.flattened
            .borrow_mut()
            .entry(column)
            .or_insert_with(|| self.frame.dimensions[dimension].1.vector(column))
            .clone()
    }

    /// The same as floats, if it can be.
    pub(super) fn floats(&self, dimension: usize, column: Column) -> Option<Arc<Floats>> {
        let make = || self.frame.dimensions[dimension].1.floats(column).map(Arc::new);
        self.floats.borrow_mut().entry(column).or_insert_with(make).clone()
    }

    /// The ordinals of a key in a dimension, by code.
    pub(super) fn ordinals(&self, dimension: usize, key: &SortKey) -> Result<Ordinals> {
        let mut known = self.ordinals.borrow_mut();
        let place = known.iter().position(|(own, _)| own == key).unwrap_or(known.len());
        if place == known.len() {
            known.push((*key, self.frame.dimensions[dimension].1.ordinals(key)?));
        }
        Ok(known[place].1.clone())
    }

    /// The numbers of its chunks.
    pub fn indices(&self) -> Range<usize> {
        0..self.chunks.len()
    }

    /// Visits each chunk that has rows.
    pub fn for_each(
        &self,
        context: &mut Context,
        mut visit: impl FnMut(&Chunk, &mut Context) -> Result<()>,
    ) -> Result<()> {
        self.indices().try_for_each(|index| {
            let chunk = self.chunk_within(index, context)?;
            if chunk.rows() > 0 { visit(&chunk, context) } else { Ok(()) }
        })
    }

    /// The share of the middle chunk's rows that the steps leave.
    pub fn sampled_share(&self, context: &mut Context) -> Result<f64> {
        let middle = self.chunks.len() / 2;
        let Some(rows) = self.chunks.get(middle) else { return Ok(0.0) };
        let rows = self.frame.live_within(rows).count;
        Ok(self.chunk_within(middle, context)?.rows() as f64 / rows as f64)
    }

    /// A chunk, if there is memory for it. A key range may make it far larger than chunks should be.
    pub(super) fn chunk_within(&self, index: usize, context: &mut Context) -> Result<Chunk<'_>> {
        if let Some(chunk) = self.paired_chunk(index, &mut context.trace)? {
            return Ok(chunk);
        }
        let rows = self.frame.live_within(&self.chunks[index]);
        let excess = rows.count.saturating_sub(2 * self.frame.chunk_rows());
        context.for_segment(|context| context.claim(excess, self.frame.steps.len()))?;
        self.chunk_of(rows)
    }

    /// If it has no rows, then the steps' columns may be missing.
    pub fn chunk(&self, index: usize) -> Result<Chunk<'_>> {
        let paired = self.paired_chunk(index, &mut Trace::default())?;
        paired.map_or_else(|| self.chunk_of(self.frame.live_within(&self.chunks[index])), Ok)
    }

    /// The same, if a kernel has added up its pairs.
    fn paired_chunk(&self, index: usize, trace: &mut Trace) -> Result<Option<Chunk<'_>>> {
        let (paired, all) = (&mut *self.paired.borrow_mut(), &self.chunks[index]);
        let Some(step) = paired.as_ref().map(|own| own.step) else { return Ok(None) };
        let rows = self.frame.kept.as_ref().map_or_else(|| vec![all.clone()], |kept| kept.within(all).ranges());
        let Some(mut chunk) = Paired::chunk(paired, self, &rows, trace)? else { return Ok(None) };
        Scan::run(&self.frame.steps[step + 1..], &mut chunk).map(|()| Some(chunk))
    }

    fn chunk_of(&self, rows: RowSet) -> Result<Chunk<'_>> {
        let mut chunk = Chunk::new(self, rows);
        Scan::run(&self.frame.steps, &mut chunk).map(|()| chunk)
    }

    /// Takes a chunk through some steps, for as long as it has rows.
    pub(super) fn run(steps: &[FrameOperator], chunk: &mut Chunk) -> Result<()> {
        let mut steps = steps.iter().peekable();
        while let Some(step) = steps.next().filter(|_| chunk.rows() > 0) {
            match step {
                FrameOperator::Filter(condition) => {
                    // Testing some rows in vain costs less than picking out the others.
                    let mut truths = chunk.truths(condition)?;
                    while truths.count_set_bits() * TESTED_PER_LIVE_ROW_MAX >= truths.len()
                        && let Some(FrameOperator::Filter(next)) =
                            steps.next_if(|next| matches!(next, FrameOperator::Filter(next) if !next.can_fail()))
                    {
                        truths = &truths & &chunk.truths(next)?;
                    }
                    chunk.keep(&truths);
                }
                FrameOperator::Group(grouping) => grouping.apply(chunk)?,
                FrameOperator::Window(windowing) => windowing.apply(chunk)?,
                FrameOperator::Extend(column, value) => chunk.define(*column, chunk.evaluate(value)?),
                FrameOperator::Sift(index, key) => chunk.keep(&index.sift(&chunk.vector(*key))),
                FrameOperator::LookUp(column, index, keys) => {
                    let keys = Vec::from_iter(keys.iter().map(|key| chunk.vector(*key)));
                    chunk.define(*column, row_vector(&index.firsts(chunk.rows(), &keys)));
                }
            }
        }
        Ok(())
    }
}

impl Frame {
    /// Ranges that have about so many of the rows that are left.
    fn cut(&self, chunk_rows: usize) -> Vec<Range<usize>> {
        std::iter::successors(self.next_rows(0, chunk_rows), |last| self.next_rows(last.end, chunk_rows)).collect()
    }

    /// The first such range from a row on. If the frame has cuts, it goes on until the next of those.
    pub fn next_rows(&self, from: usize, count: usize) -> Option<Range<usize>> {
        let Range { start, end } = match &self.kept {
            Some(kept) => kept.next_rows(from, count)?,
            None => (from < self.rows).then(|| from..self.rows.min(from + count))?,
        };
        let cut = self.cuts.as_ref().map(|cuts| cuts[cuts.partition_point(|cut| (*cut as usize) < end)]);
        Some(start..cut.map_or(end, |cut| cut as usize))
    }

    /// The rows that are left in a range.
    pub fn live_within(&self, rows: &Range<usize>) -> RowSet {
        self.kept.as_ref().map_or_else(|| RowSet::of_ranges([rows.clone()]), |kept| kept.within(rows))
    }

    pub fn is_product(&self) -> bool {
        self.dimensions.iter().any(|(codes, _)| matches!(codes, Codes::Cycle(_)))
    }

    fn chunk_rows(&self) -> usize {
        match self.is_product() {
            true => PRODUCT_CHUNK_ROWS,
            false if self.steps.iter().any(FrameOperator::reads_neighbours) => PARTITIONED_CHUNK_ROWS,
            false => CHUNK_ROWS,
        }
    }

    /// A plain column's values in some rows.
    pub(super) fn read(&self, column: Column, strips: &[Strip]) -> Vector {
        if let Some(super::Plain::LoadOrdered(load_ordered)) = self.plain(column)
            && load_ordered.are_few(self.live_rows())
        {
            return load_ordered.take(&strips::rows(strips));
        }
        match (self.by_row(column).expect("the plan defines the column"), strips::one_range(strips)) {
            (ByRow::Stored(stored), _) => stored.read_strips(strips),
            (ByRow::Memory(vector), Some(rows)) => vector.slice(rows.start, rows.len()),
            (ByRow::Memory(vector), None) => vector.take(&strips::rows(strips)),
        }
    }
}
