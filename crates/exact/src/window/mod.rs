//! Window functions, over rows that are already sorted.
//!
//! Whoever sorts the rows hands over any number of whole *partitions* at a time. Within a partition, rows that the
//! window's order cannot tell apart are *peers*. A ranking function needs only those two kinds of boundary. The others
//! read a *frame* of rows around each row (`frame`), and an aggregate slides along the frames so that it costs the same
//! whatever their width (`fold`).
//!
//! ```text
//! customer   1   1   1   2   2        partitions start at 0, 3
//! day        1   2   2   1   5        peers start at 0, 1, 3, 4
//! seconds   10  20  30   5   5
//! sum       10  60  60   5  10        the default frame runs from the partition's start to the last peer
//! ```
//!
//! An aggregate that needs its group's values in order, such as a percentile, is a window function here too
//! (`ordered_set`). So the operator that groups has only the four folds, all of which merge across shards.

mod fold;
mod frame;
mod ordered_set;

use std::fmt;
use std::ops::Range;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use self::frame::Frames;
pub use self::frame::{Exclusion, FrameBound, FrameUnit, WindowFrame};
pub use self::ordered_set::{OrderedSet, UnsortedGroups};
use crate::{Code, Column, Error, Expr, Fold, Function, Result, Type, Value, Vector};

/// What a window computes for each row. Where a function has arguments, they are listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumeDist,
    /// `buckets`.
    Ntile,
    /// `value, offset`. NULL where the partition has no such row.
    Lag,
    /// As [`WindowFunction::Lag`].
    Lead,
    /// `value`.
    LastValue,
    /// `value, n`, counted from 1.
    NthValue,
    /// `value`.
    Fold(Fold),
    /// `value, separator`.
    StringAgg,
    /// An aggregate of the whole partition, given in each row so that the order of peers does not show. A `string_agg` is too
    /// large for that, and has its peers in order: the rows after its first get NULL.
    OrderedSet(OrderedSet),
}

/// One function of a window, with its arguments.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WindowCall {
    pub function: WindowFunction,
    /// They are computed for every row.
    pub arguments: Vec<Expr>,
    /// The default, for a function that reads no frame.
    pub frame: WindowFrame,
    /// The result's type.
    pub ty: Type,
}

/// Where the partitions and the groups of peers begin, in rows that are sorted by both.
pub struct SortedRows {
    /// The first row of each, and lastly the number of rows.
    partitions: Vec<u32>,
    peers: Vec<u32>,
    /// The first key of the order, and whether it descends. A `RANGE` frame measures its offsets on it.
    leading_key: Option<(Vector, bool)>,
}

impl SortedRows {
    /// Finds the boundaries from the keys' values. Each key of the order comes with whether it descends.
    pub fn new(rows: usize, partition: &[Vector], order: &[(Vector, bool)]) -> Result<SortedRows> {
        let keys: Vec<Vector> = partition.iter().chain(order.iter().map(|(key, _)| key)).cloned().collect();
        Ok(SortedRows {
            partitions: SortedRows::boundaries(rows, partition)?,
            peers: SortedRows::boundaries(rows, &keys)?,
            leading_key: order.first().cloned(),
        })
    }

    /// For a caller that has found the boundaries itself. Each list is as from [`SortedRows::boundaries`]. The order's
    /// first key comes with whether it descends.
    pub fn with_boundaries(partitions: Vec<u32>, peers: Vec<u32>, leading_key: Option<(Vector, bool)>) -> SortedRows {
        SortedRows { partitions, peers, leading_key }
    }

    /// The first row of each run of rows with equal keys, and lastly the number of rows.
    pub fn boundaries(rows: usize, keys: &[Vector]) -> Result<Vec<u32>> {
        let mut starts = vec![0];
        if rows > 1 {
            let mut is_repeat = crate::lanes::uniform(true, rows - 1);
            for key in keys {
                let neighbours = [key.slice(0, rows - 1), key.slice(1, rows - 1)];
                is_repeat = &is_repeat & &crate::evaluate::apply(&Function::Same, &neighbours, Type::Bool)?.truths();
            }
            starts.extend((!&is_repeat).set_indices_u32().map(|before| before + 1));
        }
        starts.extend((rows > 0).then_some(rows as u32));
        Ok(starts)
    }

    fn len(&self) -> usize {
        self.partitions[self.partitions.len() - 1] as usize
    }

    fn partitions(&self) -> impl Iterator<Item = Range<u32>> {
        self.partitions.windows(2).map(|ends| ends[0]..ends[1])
    }

    /// For each row, where another one stands in its partition, counted from 1.
    fn places_of(&self, others: &[u32]) -> Vector {
        let places =
            crate::lanes::map_pairs(others, &first_rows(&self.partitions), |row, first| i64::from(row - first + 1));
        Vector::narrow(places, Type::Int8, None)
    }

    /// A value for each row, made from where it stands.
    fn map<T>(&self, mut value: impl FnMut(&PlaceInPartition) -> T) -> Vec<T> {
        let mut values = Vec::with_capacity(self.len());
        let mut later_peers = &self.peers[..];
        for partition in self.partitions() {
            let groups = later_peers.iter().take_while(|start| **start < partition.end).count();
            let peers = &later_peers[..=groups];
            later_peers = &later_peers[groups..];
            for group in 0..groups {
                values
                    .extend((peers[group]..peers[group + 1]).map(|row| value(&PlaceInPartition { row, group, peers })));
            }
        }
        values
    }
}

/// For each row, the last of these boundaries that is no later.
fn first_rows(boundaries: &[u32]) -> arrow::buffer::ScalarBuffer<u32> {
    crate::lanes::repeated(&boundaries[..boundaries.len() - 1], &boundaries[1..])
}

/// Where a row stands in its partition.
struct PlaceInPartition<'a> {
    row: u32,
    /// The number of its group of peers.
    group: usize,
    /// The first row of each of the partition's groups, and lastly the partition's end.
    peers: &'a [u32],
}

impl PlaceInPartition<'_> {
    fn partition(&self) -> Range<u32> {
        self.peers[0]..self.peers[self.peers.len() - 1]
    }

    fn peers(&self) -> Range<u32> {
        self.peers[self.group]..self.peers[self.group + 1]
    }
}

impl WindowFunction {
    /// Whether its result is made from the rows of a frame.
    pub fn reads_frame(self) -> bool {
        use WindowFunction::*;
        matches!(self, LastValue | NthValue | Fold(_) | StringAgg)
    }
}

impl WindowCall {
    /// A call with the default frame.
    pub fn new(function: WindowFunction, arguments: Vec<Expr>, ty: Type) -> WindowCall {
        WindowCall { function, arguments, frame: WindowFrame::default(), ty }
    }

    /// Whether its results can change when peers change places.
    pub fn depends_on_order_of_peers(&self) -> bool {
        use WindowFunction::*;
        match self.function {
            Rank | DenseRank | PercentRank | CumeDist => false,
            Fold(crate::Fold::Sum) => self.frame.parts_peers() || self.ty.is_float(),
            Fold(_) => self.frame.parts_peers(),
            OrderedSet(aggregate) => matches!(aggregate, self::OrderedSet::StringAgg { .. }),
            RowNumber | Ntile | Lag | Lead | LastValue | NthValue | StringAgg => true,
        }
    }

    /// Whether it may raise an error at the values of [its expressions](WindowCall::exprs).
    pub fn may_refuse(&self) -> bool {
        use WindowFunction::*;
        let is_count = |offset: &Expr| matches!(offset.literal(), Some(Value::Int(0..)));
        matches!(self.function, Ntile | NthValue | OrderedSet(_)) || !self.frame.offsets().all(is_count)
    }

    /// Its arguments, and its frame's offsets.
    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.arguments.iter().chain(self.frame.offsets())
    }

    /// As [`WindowCall::exprs`].
    pub fn exprs_mut(&mut self) -> impl Iterator<Item = &mut Expr> {
        self.arguments.iter_mut().chain(self.frame.offsets_mut())
    }

    /// Its value for each of the rows, whose columns `input` gives.
    pub fn evaluate(&self, rows: &SortedRows, input: &dyn Fn(Column) -> Vector) -> Result<Vector> {
        use WindowFunction::*;
        if rows.len() == 0 {
            return Ok(Vector::from_values(&[], self.ty));
        }
        let arguments = self.arguments.iter().map(|argument| argument.evaluate(rows.len(), input));
        let arguments = arguments.collect::<Result<Vec<_>>>()?;
        let count = |count: &dyn Fn(&PlaceInPartition) -> u32| {
            Vector::narrow(rows.map(|at| i64::from(count(at))).into(), Type::Int8, None)
        };
        let share = |part_and_whole: &dyn Fn(&PlaceInPartition) -> [u32; 2]| {
            let shares = rows.map(|at| {
                let [part, whole] = part_and_whole(at);
                Value::Float((f64::from(part) / f64::from(whole.max(1))).to_bits())
            });
            Vector::from_values(&shares, Type::Float8)
        };
        Ok(match self.function {
            RowNumber => rows.places_of(&Vec::from_iter(0..rows.len() as u32)),
            Rank => rows.places_of(&first_rows(&rows.peers)),
            DenseRank => count(&|at| at.group as u32 + 1),
            PercentRank => share(&|at| [at.peers().start - at.partition().start, at.partition().len() as u32 - 1]),
            CumeDist => share(&|at| [at.peers().end - at.partition().start, at.partition().len() as u32]),
            Ntile => ntile(rows, &arguments[0])?,
            Lag => shifted(rows, &arguments[0], &arguments[1], -1),
            Lead => shifted(rows, &arguments[0], &arguments[1], 1),
            LastValue => {
                let frames = self.frame.of(rows)?;
                pick(&arguments[0], (0..rows.len()).map(|row| frames.rows(row).next_back()))
            }
            NthValue => nth_value(&self.frame.of(rows)?, &arguments[0], &arguments[1])?,
            Fold(fold) if let Some(totals) = fold::running(fold, &self.frame, rows, &arguments[0]) => {
                totals.cast(self.ty)?
            }
            Fold(fold) => {
                let peers = Some(&rows.peers[..]).filter(|_| !self.frame.parts_peers());
                fold::fold(fold, &self.frame.of(rows)?, peers, &arguments[0], self.ty)?
            }
            StringAgg => string_agg(&self.frame.of(rows)?, &arguments[0], &arguments[1], self.ty)?,
            OrderedSet(aggregate) => aggregate.evaluate(rows, &arguments, self.ty)?,
        })
    }
}

/// The values at these rows, and NULL where there is no row.
fn pick(values: &Vector, rows: impl Iterator<Item = Option<u32>>) -> Vector {
    let (rows, found): (Vec<u32>, Vec<bool>) = rows.map(|row| (row.unwrap_or(0), row.is_some())).unzip();
    values.take(&rows).masked(Some(&found.into()))
}

/// Neighbours with the same frame share one text.
fn string_agg(frames: &Frames, texts: &Vector, separators: &Vector, ty: Type) -> Result<Vector> {
    let (mut results, mut places) = (vec![], Vec::with_capacity(texts.len));
    for row in 0..texts.len {
        governor::checkpoint();
        if row == 0 || frames.pieces.iter().any(|piece| piece[row] != piece[row - 1]) {
            results.push(ordered_set::joined(frames.rows(row), texts, separators)?);
        }
        places.push(results.len() as u32 - 1);
    }
    Ok(Vector::from_values(&results, ty).take(&places))
}

fn integer_at(integers: &Vector, row: u32) -> Option<i64> {
    if let Value::Int(integer) = integers.value(row as usize) { Some(integer) } else { None }
}

fn shifted(rows: &SortedRows, values: &Vector, offsets: &Vector, direction: i64) -> Vector {
    if let (crate::Data::Constant(Value::Int(offset)), None) = (&offsets.data, &offsets.nulls) {
        let (distance, is_back) = (values.len.min(offset.unsigned_abs() as usize), direction * offset < 0);
        let mut found = arrow::array::BooleanBufferBuilder::new(values.len);
        found.append_n(values.len, true);
        for partition in rows.partitions() {
            let first = if is_back { 0 } else { partition.len().saturating_sub(distance) };
            partition.skip(first).take(distance).for_each(|row| found.set_bit(row as usize, false));
        }
        let middle = if is_back { values.len - distance } else { distance };
        let turned = Vector::concat(&[values.slice(middle, values.len - middle), values.slice(0, middle)], values.ty);
        return turned.masked(Some(&found.finish().into()));
    }
    let others = rows.map(|at| {
        let other = i64::from(at.row) + direction * integer_at(offsets, at.row)?;
        u32::try_from(other).ok().filter(|other| at.partition().contains(other))
    });
    pick(values, others.into_iter())
}

fn nth_value(frames: &Frames, values: &Vector, numbers: &Vector) -> Result<Vector> {
    let nth = |row: usize| match integer_at(numbers, row as u32) {
        None => Ok(None),
        Some(..=0) => Err(Error::new(Code::new(b"22016"), "argument of nth_value must be greater than zero")),
        Some(number) => Ok(frames.rows(row).nth(number as usize - 1)),
    };
    Ok(pick(values, (0..values.len).map(nth).collect::<Result<Vec<_>>>()?.into_iter()))
}

/// The first row of a partition that gives a number of buckets settles it. The larger buckets come first.
fn ntile(rows: &SortedRows, buckets: &Vector) -> Result<Vector> {
    let mut tiles = Vec::with_capacity(rows.len());
    for partition in rows.partitions() {
        let total = partition.len() as i64;
        if let Some((first, buckets)) = partition.clone().find_map(|row| Some((row, integer_at(buckets, row)?))) {
            if buckets <= 0 {
                return Err(Error::new(Code::new(b"22014"), "argument of ntile must be greater than zero"));
            }
            let (size, larger) = (total / buckets, total % buckets);
            let tile = |place: i64| match place < larger * (size + 1) {
                true => place / (size + 1),
                false => (place - larger) / size,
            };
            tiles.resize(first as usize, Value::Null);
            tiles.extend((0..i64::from(partition.end - first)).map(|place| Value::Int(tile(place) + 1)));
        }
    }
    tiles.resize(rows.len(), Value::Null);
    Ok(Vector::from_values(&tiles, Type::Int4))
}

/// For plans that a person reads.
impl fmt::Display for WindowCall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        use WindowFunction::*;
        let name = match self.function {
            RowNumber => "row_number",
            Rank => "rank",
            DenseRank => "dense_rank",
            PercentRank => "percent_rank",
            CumeDist => "cume_dist",
            Ntile => "ntile",
            Lag => "lag",
            Lead => "lead",
            LastValue => "last_value",
            NthValue => "nth_value",
            Fold(fold) => &format!("{fold:?}").to_lowercase(),
            StringAgg => "string_agg",
            OrderedSet(aggregate) => aggregate.name(),
        };
        write!(f, "{name}({})", self.arguments.iter().format(", "))?;
        if self.frame == WindowFrame::default() { Ok(()) } else { write!(f, " {}", self.frame) }
    }
}
