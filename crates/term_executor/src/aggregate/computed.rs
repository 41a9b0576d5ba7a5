//! Sums that are not linear, such as those of rounded charges, computed a block of rows at a time.
//!
//! The argument is compiled once for the whole frame ([`Stream`]), and reads the blocks as they are unpacked. So no value
//! leaves the first-level cache before it is added to its slot.

use std::collections::BTreeMap;
use std::sync::Arc;

use exact::{Accumulator, Column, Data, Expr, Feed, Floats, Fold, Operand, Result, Stream, Type, Vector, lanes};

use super::pass::General;
use crate::frame::{Block, ByRow, Frame, Reads};
use crate::integers::Integers;
use crate::runs::Runs;
use crate::table::set_rows;

/// Doubtful rows are computed exactly once so many have come together.
const DOUBTS_MAX: usize = 1 << 13;

/// One such sum, by slot.
pub struct Computed<'a> {
    stream: Stream<'a>,
    accumulator: &'a mut Accumulator,
    ty: Type,
    /// The columns that it is fed, each with its dimension if it has one.
    fed: Vec<(Column, Option<usize>)>,
    sums: Vec<i64>,
    /// The slots of the doubtful rows, and how many slots stand for groups.
    doubtful: Vec<u32>,
    groups: usize,
    /// What [`lanes::sum_runs`] works in.
    totals: Vec<i64>,
    run_sums: Vec<i64>,
}

/// How a frame's rows get the columns that some arguments read.
pub struct Operands<'a>(BTreeMap<Column, (Operand<'a>, Option<usize>)>);

impl<'a> Operands<'a> {
    /// None unless all are sums, and the blocks of the frame can supply what they read.
    pub fn of(general: &[General], frame: &'a Frame) -> Option<Operands<'a>> {
        let mut operands = BTreeMap::new();
        for General { fold, argument, .. } in general {
            (*fold == Fold::Sum).then_some(())?;
            for column in argument.columns() {
                operands.insert(column, operand(column, frame)?);
            }
        }
        Some(Operands(operands))
    }
}

fn operand(column: Column, frame: &Frame) -> Option<(Operand<'_>, Option<usize>)> {
    if let Some(dimension) = frame.last_dimension_of(column) {
        let floats = Arc::new(Floats::of(&frame.dimensions[dimension].1.vector(column))?);
        return Some(match frame.runs(dimension).filter(|runs| runs.are_long()) {
            Some(runs) => (Operand::Runs(floats, &runs.codes, &runs.ends), None),
            None => (Operand::Coded(floats, &[]), Some(dimension)),
        });
    }
    let range = match frame.by_row(column)? {
        ByRow::Stored(stored) if stored.is_simple() => stored.values.range(),
        ByRow::Memory(&Vector { data: Data::Narrow { min, max, .. }, nulls: None, .. }) => (min, max),
        _ => return None,
    };
    let none = Integers { values: Vec::new().into(), nulls: None };
    (column.ty != Type::Bool).then(|| (Operand::Each(none.into_vector(column.ty, range)), None))
}

impl<'a> Computed<'a> {
    /// All of the aggregates, over so many rows, unless one of them cannot be computed in this way.
    pub fn all(
        general: &'a mut [General],
        Operands(operands): &Operands<'a>,
        rows: usize,
        (groups, slots): (usize, usize),
    ) -> Option<Vec<Computed<'a>>> {
        let computed = |General { accumulator, argument, .. }: &'a mut General| {
            let argument: &Expr = argument;
            let stream = Stream::new(argument, rows, &|column| operands[&column].0.clone())?;
            i64::try_from(stream.magnitude().checked_mul(rows as u64)?).ok()?;
            let is_fed = |column: &Column| !matches!(operands[column].0, Operand::Runs(..));
            let fed =
                argument.columns().into_iter().filter(is_fed).map(|column| (column, operands[&column].1)).collect();
            let (ty, sums) = (Type::decimal(None, argument.ty().scale()), vec![0; slots]);
            Some(Computed {
                stream,
                accumulator,
                ty,
                fed,
                sums,
                doubtful: vec![],
                groups,
                totals: vec![],
                run_sums: vec![],
            })
        };
        general.iter_mut().map(computed).collect()
    }

    /// Adds what it reads of a block.
    pub fn add_reads(&self, reads: &mut Reads) {
        for (column, dimension) in &self.fed {
            match dimension {
                Some(dimension) => _ = reads.dimensions.insert(*dimension),
                None => _ = reads.columns.insert(*column),
            }
        }
    }

    /// Adds the next block, with a slot for each row.
    pub fn add_rows(&mut self, block: &Block, slots: &[u32]) -> Result<()> {
        let (values, doubtful) = next(&mut self.stream, &self.fed, block);
        values.iter().zip(slots).for_each(|(value, slot)| self.sums[*slot as usize] += value);
        self.doubtful.extend(doubtful.iter().map(|row| slots[*row as usize - block.range().start]));
        self.resolve_if(DOUBTS_MAX)
    }

    /// The same, with runs of the whole frame whose codes are slots. The block begins in the `first`.
    pub fn add_runs(&mut self, block: &Block, slots: &Runs, first: usize) -> Result<()> {
        let (values, doubtful) = next(&mut self.stream, &self.fed, block);
        lanes::sum_runs(values, None, &slots.ends[first..], block.range().start, &mut self.totals, &mut self.run_sums);
        self.run_sums.iter().zip(&slots.codes[first..]).for_each(|(sum, slot)| self.sums[*slot as usize] += sum);
        self.doubtful.extend(doubtful.iter().map(|row| slots.codes[slots.run_at(*row as usize, first)]));
        self.resolve_if(DOUBTS_MAX)
    }

    /// Leaves the sums in the accumulator. Slots that no row has reached get zero.
    pub fn finish(mut self) -> Result<()> {
        self.resolve_if(1)?;
        let slots = Vec::from_iter(0..self.sums.len() as u32);
        self.accumulator.update(&Vector::narrow(self.sums.into(), self.ty, None), &slots, slots.len())
    }

    /// Adds the doubtful rows, if there are so many. Those that a filter has rejected are not computed, and cannot fail.
    fn resolve_if(&mut self, doubts_min: usize) -> Result<()> {
        if self.doubtful.len() < doubts_min {
            return Ok(());
        }
        let groups = self.groups as u32;
        let wanted = set_rows(&lanes::test(&self.doubtful, move |slot| slot < groups));
        let slots = lanes::take(&std::mem::take(&mut self.doubtful), &wanted, 0);
        self.accumulator.update(&self.stream.resolve(&wanted)?, &slots, self.sums.len())
    }
}

fn next<'s>(stream: &'s mut Stream, fed: &[(Column, Option<usize>)], block: &Block) -> (&'s [i64], &'s [u32]) {
    stream.next(block.rows, &|column| match fed.iter().find(|(own, _)| *own == column) {
        Some(&(_, Some(dimension))) => Feed::Codes(block.codes(dimension), dimension),
        _ => Feed::Digits(block.integers(column)),
    })
}
