//! Joins on inequalities, such as a day between a season's first and last.
//!
//! The right rows of each key are sorted by their first bound. Each bound then gets an *envelope*: for `first <= day` the
//! least `first` from each row on, and for `last >= day` the greatest `last` up to each row. Both only rise, so two
//! searches give a left row the stretch in which all its partners lie. If the bands do not nest, that has nothing else.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use algebra::{JoinKey, JoinKind, join_keys};
use arrow::array::{Int64Array, RecordBatch, UInt32Array};
use arrow::compute::take_arrays;
use arrow::datatypes::SchemaRef;
use datafusion::execution::TaskContext;
use exact::{Column, Expr, Function, Result, Type};
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use keys::index::Index;
use keys::integers::Integers;

use super::Join;
use super::lookup::Lookup;
use super::side::Side;
use crate::bounds::Pause;
use crate::failure::ours;
use crate::frame::Frame;
use crate::lower::{Lowering, Rows, among};
use crate::step::{Step, StepExec};
use crate::{BATCH_ROWS, Batches, batch, schema};

/// The most inequalities that are searched by.
const BOUNDS_MAX: usize = 4;

/// A join's right side, sorted for searching.
pub(super) struct Bands {
    keys: Vec<Expr>,
    index: Arc<Index>,
    /// The rows that can have a partner.
    order: Vec<u32>,
    /// By the first row with a key, where all those are in the order.
    stretches: Vec<Range<u32>>,
    bounds: Vec<Bound>,
    /// Whether every row of a stretch meets all conditions.
    is_exact: bool,
}

struct Bound {
    /// The left side of the inequality.
    value: Expr,
    /// Whether the right side has to be the lesser.
    is_lower: bool,
    may_be_equal: bool,
    envelope: Vec<i64>,
}

impl Bands {
    /// None if the join has no inequality of integers, or cannot do without testing pairs itself.
    pub fn new(join: &Join, side: &Side, index: &Arc<Index>, right_keys: &[Column]) -> Option<Bands> {
        let (mut bounds, mut ends) = (vec![], vec![]);
        for condition in &join.rest {
            match Bound::of(condition, &join.left.columns(), side).filter(|_| bounds.len() < BOUNDS_MAX) {
                Some((bound, own)) => (bounds.push(bound), ends.push(own)),
                // The pairs that later conditions rule out must still show its errors.
                None if condition.can_fail() => break,
                None => continue,
            };
        }
        let leading = &ends.first()?.values;
        let firsts = index.firsts(side.rows, &Vec::from_iter(right_keys.iter().map(|key| side.column(*key).clone())));
        let can_match = |row: &u32| {
            let is_null = |end: &Integers| end.nulls.as_ref().is_some_and(|nulls| nulls.is_null(*row as usize));
            (firsts[*row as usize] as usize) < side.rows && !ends.iter().any(is_null)
        };
        let mut order = Vec::from_iter((0..side.rows as u32).filter(can_match));
        order.sort_unstable_by_key(|row| (firsts[*row as usize], leading[*row as usize], *row));

        let (mut stretches, mut start) = (vec![0..0; side.rows], 0);
        let mut is_exact = bounds.len() == join.rest.len() && !bounds.iter().any(Bound::may_be_skipped);
        for rows in order.chunk_by(|a, b| firsts[*a as usize] == firsts[*b as usize]) {
            governor::checkpoint();
            stretches[firsts[rows[0] as usize] as usize] = start..start + rows.len() as u32;
            start += rows.len() as u32;
            for (bound, end) in bounds.iter_mut().zip(&ends) {
                is_exact &= bound.envelop(rows.iter().map(|row| end.values[*row as usize]).collect());
            }
        }
        let keys = join.keys.iter().map(|key| key.left.clone()).collect();
        (join.kind == JoinKind::Inner || (join.kind == JoinKind::Left && is_exact)).then(|| Bands {
            keys,
            index: index.clone(),
            order,
            stretches,
            bounds,
            is_exact,
        })
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.stretches[..]) + self.order.len() * (size_of::<u32>() + self.bounds.len() * size_of::<i64>())
    }

    /// For each left row, where in the order its partners are.
    fn search(&self, frame: &Frame) -> Result<Vec<Range<u32>>> {
        let keys: Vec<_> = self.keys.iter().map(|key| frame.evaluate(key)).try_collect()?;
        let of_key = |first: &u32| self.stretches.get(*first as usize).cloned().unwrap_or_default();
        let mut stretches = Vec::from_iter(self.index.firsts(frame.rows, &keys).iter().map(of_key));
        for bound in &self.bounds {
            let Some(Integers { values, nulls }) = frame.evaluate(&bound.value).ok().as_ref().and_then(Integers::of)
            else {
                break;
            };
            let passes_equal = bound.is_lower == bound.may_be_equal;
            for (stretch, value) in stretches.iter_mut().zip(&values) {
                let envelope = &bound.envelope[stretch.start as usize..stretch.end as usize];
                let passed = envelope.partition_point(|end| (end < value) | (passes_equal & (end == value)));
                let edge = stretch.start + passed as u32;
                *stretch = if bound.is_lower { stretch.start..edge } else { edge..stretch.end };
            }
            nulls.iter().for_each(|nulls| (!nulls.inner()).set_indices().for_each(|row| stretches[row] = 0..0));
        }
        Ok(stretches)
    }
}

impl Bound {
    /// With the right side's values.
    fn of(condition: &Expr, left: &[Column], side: &Side) -> Option<(Bound, Integers)> {
        let Expr::Call { function, args, .. } = condition else { return None };
        let (first_is_less, may_be_equal) = match function {
            Function::Less => (true, false),
            Function::LessOrEqual => (true, true),
            Function::Greater => (false, false),
            Function::GreaterOrEqual => (false, true),
            _ => return None,
        };
        let equal = Expr::Call { function: Function::Equal, args: args.clone(), ty: Type::Bool };
        let JoinKey { left: value, right, .. } = join_keys(&[equal], left).0.pop()?;
        let bound = Bound { value, is_lower: first_is_less == side.decides(&args[0]), may_be_equal, envelope: vec![] };
        Some((bound, Integers::of(&side.evaluate(&right)?)?))
    }

    /// Whether the left value may fail or outgrow 64 bits, so that a batch is not searched by it.
    fn may_be_skipped(&self) -> bool {
        self.value.can_fail() || matches!(self.value.ty(), Type::Decimal { precision: None | Some(19..), .. })
    }

    /// Adds the envelope of one key's rows. Tells whether that is just their values.
    fn envelop(&mut self, mut ends: Vec<i64>) -> bool {
        let is_exact = ends.is_sorted();
        match self.is_lower {
            true => (1..ends.len()).rev().for_each(|row| ends[row - 1] = ends[row - 1].min(ends[row])),
            false => (1..ends.len()).for_each(|row| ends[row] = ends[row].max(ends[row - 1])),
        }
        self.envelope.extend(ends);
        is_exact
    }
}

impl Lowering<'_> {
    pub(super) fn join_by_bands(&mut self, join: Join, probe: Rows, side: Side, bands: Bands) -> Rows {
        let inputs = among(join.left, &join.demand(Default::default()).columns);
        let place = self.fresh.column(Type::Int8);
        let outputs = [&inputs[..], &[place]].concat();
        let schema = schema(outputs.iter().map(|column| column.ty));
        let untested = if bands.is_exact { vec![] } else { join.rest };
        let padding = (join.kind == JoinKind::Left).then_some(side.rows as i64);
        let left = probe.finish(&inputs);
        let step = Pairs { bands, inputs, padding, schema: schema.clone() };
        let mut rows = Rows::new(Pause::after(StepExec::operator(Arc::new(step), vec![left], schema)), outputs);
        rows.pending.look_up(Lookup::at(place, side), &mut self.fresh);
        untested.into_iter().for_each(|condition| rows.pending.filter(condition, &mut self.fresh));
        rows
    }
}

/// Gives each left row once for each row of its stretch, with that one's place in a further column.
struct Pairs {
    bands: Bands,
    inputs: Vec<Column>,
    /// The place for a row without a partner, if that is kept.
    padding: Option<i64>,
    schema: SchemaRef,
}

impl Pairs {
    fn of(self: Arc<Self>, rows: RecordBatch) -> Result<Batches> {
        let mut stretches = self.bands.search(&Frame::new(&rows, &self.inputs))?;
        let mut row = 0;
        let next = move || {
            let (mut owners, mut places) = (Vec::with_capacity(BATCH_ROWS), Vec::with_capacity(BATCH_ROWS));
            while let Some(stretch) = stretches.get_mut(row).filter(|_| places.len() < BATCH_ROWS) {
                places.extend(self.padding.filter(|_| Range::is_empty(stretch)));
                let taken = stretch.take(BATCH_ROWS - places.len());
                places.extend(taken.map(|at| i64::from(self.bands.order[at as usize])));
                owners.resize(places.len(), row as u32);
                row += usize::from(Range::is_empty(stretch));
            }
            (!places.is_empty()).then(|| self.paired(&rows, owners, places))
        };
        Ok(stream::iter(std::iter::from_fn(next)).boxed())
    }

    fn paired(&self, rows: &RecordBatch, owners: Vec<u32>, places: Vec<i64>) -> Result<RecordBatch> {
        let count = owners.len();
        let mut arrays = match owners.iter().copied().eq(0..rows.num_rows() as u32) {
            true => rows.columns().to_vec(),
            false => take_arrays(rows.columns(), &UInt32Array::from(owners), None).map_err(ours)?,
        };
        arrays.push(Arc::new(Int64Array::from(places)));
        batch(&self.schema, arrays, count)
    }
}

impl Step for Pairs {
    fn start(self: Arc<Self>, mut inputs: Vec<Batches>, _: Arc<TaskContext>) -> Result<Batches> {
        Ok(inputs.remove(0).map(move |rows| self.clone().of(rows?)).try_flatten().boxed())
    }
}

impl fmt::Debug for Pairs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Pairs")
    }
}
