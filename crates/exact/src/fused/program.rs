//! Steps over tiles of floats, and their interpreter. A truth is 0 or 1, and NULL is NaN.

use std::mem::MaybeUninit;
use std::ops::Range;

use arrow::array::BooleanBufferBuilder;

use super::bounded::Bounded;
use super::operand::{Loader, NumberColumn, Reader};
use crate::kernel::lanes::{self, WORD};
use crate::kernel::whole;
use crate::{Column, Rounding};

/// Enough rows to dwarf the choosing of a step, and few enough for a program's tiles to fit the first-level cache.
pub(super) const TILE_ROWS: usize = 512;

/// What a step computes from its arguments a, b and c.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Operation {
    /// By the operand's place.
    Load(usize, NumberColumn),
    Constant(f64),
    /// `a × factor + addend`.
    Affine {
        factor: f64,
        addend: f64,
    },
    /// `a × factors[0] + b × factors[1]`.
    Sum {
        factors: [f64; 2],
    },
    Multiply,
    Divide,
    Abs,
    /// The greater of a and b, or the lesser. NULL loses.
    Extreme {
        greatest: bool,
        nullable: bool,
    },
    /// `(a × factor + nudge) × inverse`, rounded down. With `symmetric`, that of |a|, with a's sign.
    Floor {
        factor: f64,
        nudge: f64,
        inverse: f64,
        symmetric: bool,
    },
    /// `a × factor`, rounded. It is doubtful within `tolerance` of where the result changes, unless that is zero.
    Round {
        factor: f64,
        rounding: Rounding,
        tolerance: f64,
    },
    /// a itself, which is doubtful within `tolerance` of zero.
    AwayFromZero {
        tolerance: f64,
    },
    Less,
    Equal,
    And,
    IsNull,
    Coalesce,
    /// b where a is true, and otherwise c.
    Choose,
}

/// An operation, and the earlier steps whose results are its arguments.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct Instruction {
    pub operation: Operation,
    pub args: Vec<usize>,
}

/// Steps in an order in which they can be run.
pub(super) struct Program {
    /// Each with the tile that it writes. Its arguments are tiles too.
    steps: Vec<(Instruction, usize)>,
    /// What each tile holds at first. Those of constants are never written, and those of loads by no other step.
    tiles: Vec<f64>,
    outputs: Vec<(usize, Bounded)>,
}

/// A result's digits or places.
pub(super) struct Output {
    pub values: Vec<i64>,
    pub range: (i64, i64),
    /// None while no row can be NULL.
    pub present: Option<BooleanBufferBuilder>,
}

#[repr(align(64))]
pub(super) struct Tile(pub [f64; TILE_ROWS]);

impl Program {
    /// Of those steps that the checks and outputs need. A tile is used again once its last reader has run.
    pub fn new(all: Vec<Instruction>, checks: &[usize], outputs: Vec<(usize, Bounded)>) -> Program {
        let mut last_readers = vec![None; all.len()];
        let kept = outputs.iter().map(|(step, _)| step).chain(checks);
        kept.for_each(|step| last_readers[*step] = Some(usize::MAX));
        for (index, step) in all.iter().enumerate().rev() {
            if last_readers[index].is_some() {
                step.args.iter().for_each(|arg| _ = last_readers[*arg].get_or_insert(index));
            }
        }
        let mut program = Program { steps: vec![], tiles: vec![], outputs: vec![] };
        let mut tile_of = vec![0; all.len()];
        let mut free = vec![];
        for (index, Instruction { operation, args }) in all.into_iter().enumerate() {
            if last_readers[index].is_none() {
                continue;
            }
            if let Operation::Constant(value) = operation {
                tile_of[index] = program.new_tile(value);
                last_readers[index] = Some(usize::MAX);
                continue;
            }
            let is_load = matches!(operation, Operation::Load(..));
            last_readers[index] = last_readers[index].map(|last| if is_load { usize::MAX } else { last });
            tile_of[index] = free.pop_if(|_| !is_load).unwrap_or_else(|| program.new_tile(0.0));
            program.steps.push((
                Instruction { operation, args: args.iter().map(|arg| tile_of[*arg]).collect() },
                tile_of[index],
            ));
            for arg in args {
                free.extend(last_readers[arg].take_if(|last| *last == index).map(|_| tile_of[arg]));
            }
        }
        program.outputs = outputs.into_iter().map(|(step, bounded)| (tile_of[step], bounded)).collect();
        program
    }

    fn new_tile(&mut self, value: f64) -> usize {
        self.tiles.push(value);
        self.tiles.len() - 1
    }

    /// Its tiles, ready for the first rows.
    pub fn tiles(&self) -> Vec<Tile> {
        self.tiles.iter().map(|value| Tile([*value; TILE_ROWS])).collect()
    }

    /// The tiles that are to be filled before each [`compute`], each with the operand's place and its part.
    pub fn loads(&self) -> impl Iterator<Item = (usize, usize, NumberColumn)> {
        self.steps.iter().filter_map(|(step, tile)| match step.operation {
            Operation::Load(operand, part) => Some((*tile, operand, part)),
            _ => None,
        })
    }

    /// The tile of each output, and what is known of it.
    pub fn outputs(&self) -> &[(usize, Bounded)] {
        &self.outputs
    }

    /// The outputs, and the rows in which they are doubtful, which ascend.
    pub fn run(&self, operands: &[(Column, Loader)], rows: usize) -> (Vec<Output>, Vec<u32>) {
        let mut readers = Vec::from_iter(self.tiles.iter().map(|_| None));
        self.loads().for_each(|(tile, operand, part)| readers[tile] = Some(operands[operand].1.reader(part)));
        let output = |(_, bounded): &(usize, Bounded)| Output {
            values: Vec::with_capacity(rows),
            range: (bounded.min as i64, bounded.max as i64),
            present: bounded.nullable.then(|| BooleanBufferBuilder::new(rows)),
        };
        let mut outputs: Vec<_> = self.outputs.iter().map(output).collect();
        let (mut tiles, mut doubtful) = (self.tiles(), vec![]);
        for start in (0..rows).step_by(TILE_ROWS) {
            governor::checkpoint();
            let len = TILE_ROWS.min(rows - start);
            for (reader, tile) in readers.iter_mut().zip(&mut tiles) {
                reader.iter_mut().for_each(|reader| reader.read(start, &mut tile.0[..len]));
            }
            compute(self, &mut tiles, &readers, start..start + len, &mut doubtful);
            for (output, (tile, _)) in outputs.iter_mut().zip(&self.outputs) {
                output.append(&in_place(&readers, *tile, start).unwrap_or(&tiles[*tile].0)[..len]);
            }
        }
        (outputs, doubtful)
    }
}

lanes::vectorised! {
    /// Runs all steps but the loads, and appends those of the rows that are doubtful, in order. The readers are by tile,
    /// and are asked only for rows that they have in place.
    pub(super) fn compute(
        program: &Program,
        tiles: &mut [Tile],
        readers: &[Option<Reader>],
        rows: Range<usize>,
        doubtful: &mut Vec<u32>,
    ) {
        let mut doubts = [0_u64; TILE_ROWS / WORD];
        for (step, tile) in program.steps.iter().filter(|(step, _)| !matches!(step.operation, Operation::Load(..))) {
            let (out, mut args) = borrow(tiles, *tile, &step.args, rows.len());
            for (values, arg) in args.iter_mut().zip(&step.args) {
                *values = in_place(readers, *arg, rows.start).map_or(values, |own| &own[..rows.len()]);
            }
            step.operation.apply(out, args, &mut doubts);
        }
        for (mut word, start) in doubts.into_iter().zip((rows.start as u32..).step_by(WORD)) {
            while word != 0 {
                doubtful.push(start + word.trailing_zeros());
                word &= word - 1;
            }
        }
    }

    /// Of floats that are whole numbers. Others give any integer.
    pub(super) fn write_whole(slots: &mut [MaybeUninit<i64>], tile: &[f64]) {
        for (slot, value) in slots.iter_mut().zip(tile) {
            slot.write(whole(*value));
        }
    }
}

#[inline(always)]
fn in_place<'a>(readers: &'a [Option<Reader>], tile: usize, start: usize) -> Option<&'a [f64]> {
    readers.get(tile)?.as_ref()?.in_place(start)
}

/// The rows of one tile to write, and those of some others to read.
#[inline(always)]
fn borrow<'a>(tiles: &'a mut [Tile], out: usize, args: &[usize], len: usize) -> (&'a mut [f64], [&'a [f64]; 3]) {
    let (before, rest) = tiles.split_at_mut(out);
    let (own, after) = rest.split_first_mut().expect("the program has the tile");
    let mut read: [&[f64]; 3] = [&[]; 3];
    for (read, &arg) in read.iter_mut().zip(args) {
        *read = &if arg < out { &before[arg] } else { &after[arg - out - 1] }.0[..len];
    }
    (&mut own.0[..len], read)
}

#[inline(always)]
fn map(out: &mut [f64], a: &[f64], f: impl Fn(f64) -> f64) {
    for (out, a) in out.iter_mut().zip(a) {
        *out = f(*a);
    }
}

#[inline(always)]
fn zip(out: &mut [f64], a: &[f64], b: &[f64], f: impl Fn(f64, f64) -> f64) {
    for ((out, a), b) in out.iter_mut().zip(a).zip(b) {
        *out = f(*a, *b);
    }
}

/// As [`map`], and sets the bits of the rows that are doubtful.
#[inline(always)]
fn map_doubting(
    out: &mut [f64],
    a: &[f64],
    doubts: &mut [u64],
    f: impl Fn(f64) -> f64,
    is_doubtful: impl Fn(f64) -> bool,
) {
    let ((outs, last_out), (words, last)) = (out.as_chunks_mut::<WORD>(), a.as_chunks::<WORD>());
    for ((out, a), doubts) in outs.iter_mut().zip(words).zip(&mut *doubts) {
        let mut any = false;
        for (out, a) in out.iter_mut().zip(a) {
            *out = f(*a);
            any |= is_doubtful(*a);
        }
        if any {
            *doubts |= lanes::pack(WORD, |bit| is_doubtful(a[bit]));
        }
    }
    if !last.is_empty() {
        map(last_out, last, f);
        doubts[words.len()] |= lanes::pack(last.len(), |bit| is_doubtful(last[bit]));
    }
}

#[inline(always)]
fn truth(holds: bool) -> f64 {
    if holds { 1.0 } else { 0.0 }
}

#[inline(always)]
fn is_near_half(value: f64, tolerance: f64) -> bool {
    (value - value.round_ties_even()).abs() >= 0.5 - tolerance
}

#[inline(always)]
fn is_near_whole(value: f64, tolerance: f64) -> bool {
    (value - value.round_ties_even()).abs() <= tolerance
}

impl Operation {
    /// It also sets the bits of the rows that it finds doubtful.
    #[inline(always)]
    fn apply(self, out: &mut [f64], [a, b, c]: [&[f64]; 3], doubts: &mut [u64]) {
        use Operation::*;
        match self {
            Load(..) | Constant(_) => unreachable!("they compute nothing"),
            Affine { factor, addend } => map(out, a, |a| a * factor + addend),
            Sum { factors } => zip(out, a, b, |a, b| a * factors[0] + b * factors[1]),
            Multiply => zip(out, a, b, |a, b| a * b),
            Divide => zip(out, a, b, |a, b| a / b),
            Abs => map(out, a, f64::abs),
            Extreme { greatest: true, nullable: false } => zip(out, a, b, |a, b| if a > b { a } else { b }),
            Extreme { greatest: false, nullable: false } => zip(out, a, b, |a, b| if a < b { a } else { b }),
            Extreme { greatest: true, .. } => zip(out, a, b, f64::max),
            Extreme { .. } => zip(out, a, b, f64::min),
            Floor { factor, nudge, inverse, symmetric: false } => {
                map(out, a, |a| ((a * factor + nudge) * inverse).floor())
            }
            Floor { factor, nudge, inverse, .. } => {
                map(out, a, |a| ((a * factor + nudge.copysign(a * factor)) * inverse).trunc())
            }
            Round { factor, rounding, tolerance: 0.0 } => match rounding {
                Rounding::Nearest => map(out, a, |a| (a * factor).round()),
                Rounding::Truncate => map(out, a, |a| (a * factor).trunc()),
                Rounding::Floor => map(out, a, |a| (a * factor).floor()),
                Rounding::Ceil => map(out, a, |a| (a * factor).ceil()),
            },
            Round { factor, rounding, tolerance } => {
                let near_half = |a: f64| is_near_half(a * factor, tolerance);
                let near_whole = |a: f64| is_near_whole(a * factor, tolerance);
                match rounding {
                    Rounding::Nearest => map_doubting(out, a, doubts, |a| (a * factor).round_ties_even(), near_half),
                    Rounding::Truncate => map_doubting(out, a, doubts, |a| (a * factor).trunc(), near_whole),
                    Rounding::Floor => map_doubting(out, a, doubts, |a| (a * factor).floor(), near_whole),
                    Rounding::Ceil => map_doubting(out, a, doubts, |a| (a * factor).ceil(), near_whole),
                }
            }
            AwayFromZero { tolerance } => map_doubting(out, a, doubts, |a| a, |a| a.abs() <= tolerance),
            Less => zip(out, a, b, |a, b| if a.is_nan() | b.is_nan() { f64::NAN } else { truth(a < b) }),
            Equal => zip(out, a, b, |a, b| if a.is_nan() | b.is_nan() { f64::NAN } else { truth(a == b) }),
            And => zip(out, a, b, |a, b| if (a == 0.0) | (b == 0.0) { 0.0 } else { a * b }),
            IsNull => map(out, a, |a| truth(a.is_nan())),
            Coalesce => zip(out, a, b, |a, b| if a.is_nan() { b } else { a }),
            Choose => {
                for (((out, a), &b), &c) in out.iter_mut().zip(a).zip(b).zip(c) {
                    *out = if *a == 1.0 { b } else { c };
                }
            }
        }
    }
}

impl Output {
    fn append(&mut self, tile: &[f64]) {
        let slots = &mut self.values.spare_capacity_mut()[..tile.len()];
        if let Some(present) = &mut self.present {
            let filler = self.range.0 as f64;
            present.append_buffer(&lanes::test(tile, |value| !value.is_nan()));
            write_whole(slots, &lanes::map(tile, move |value| if value.is_nan() { filler } else { value }));
        } else {
            write_whole(slots, tile);
        }
        // SAFETY: that many slots were just written, from the first.
        unsafe { self.values.set_len(self.values.len() + tile.len()) };
    }

    /// Replaces a row's value, which is NULL if there is none.
    pub fn put(&mut self, row: usize, value: Option<i64>) {
        if let Some(present) = &mut self.present {
            present.set_bit(row, value.is_some());
        }
        let value = value.unwrap_or(self.range.0);
        self.range = (self.range.0.min(value), self.range.1.max(value));
        self.values[row] = value;
    }
}
