//! An expression that is compiled once, and then fed its rows a few at a time.
//!
//! Nothing as long as the rows is ever made, and the doubtful ones wait until the end. That suits a sum: it takes zero
//! for each of those at first, and their exact values last.

use std::ops::Range;

use arrow::buffer::ScalarBuffer;

use super::compile::{Compiled, Compiler};
use super::operand::{Floats, Loader, NumberColumn, Operand, Reader, convert, look_up};
use super::program::{Program, TILE_ROWS, Tile, compute, write_whole};
use crate::kernel::{lanes, whole};
use crate::{Column, Expr, Result, Type, Vector};

/// Two columns get a table in common if there are this many rows for each of their values.
const ROWS_A_PAIR_MIN: usize = 16;

/// The next rows of an operand. One that has runs needs none.
#[derive(Clone, Copy)]
pub enum Feed<'a> {
    /// For [`Operand::Each`], within the bounds of its vector.
    Digits(&'a [i64]),
    /// For [`Operand::Coded`], with a number that is the same for all operands that have these codes.
    Codes(&'a [u32], usize),
}

/// An expression whose values are numbers of one scale, and never NULL.
pub struct Stream<'a> {
    expr: &'a Expr,
    program: Program,
    operands: Vec<(Column, Loader<'a>)>,
    tiles: Vec<Tile>,
    /// How the tiles are filled. It is known once the first rows have come.
    loads: Vec<Load>,
    /// How many rows there will be, and how many have come.
    rows: usize,
    done: usize,
    doubtful: Vec<u32>,
    /// By operand, what it was fed in the doubtful rows.
    fed: Vec<Vec<i64>>,
    values: Vec<i64>,
}

enum Load {
    /// From one part of an operand that is fed.
    Fed {
        tile: usize,
        operand: usize,
        part: NumberColumn,
    },
    Runs {
        tile: usize,
        reader: Reader<'static>,
    },
    /// From two operands with the same codes. A look-up costs five times what arithmetic does, so one serves both: it
    /// gives each value's distance from its least, in half a word.
    Paired {
        tiles: [usize; 2],
        operand: usize,
        words: ScalarBuffer<u64>,
        leasts: [f64; 2],
    },
}

impl<'a> Stream<'a> {
    /// For so many rows. Operands need no rows of their own but for their runs: only their values and bounds are used.
    pub fn new(expr: &'a Expr, rows: usize, operands: &dyn Fn(Column) -> Operand<'a>) -> Option<Stream<'a>> {
        super::suits(expr, rows, 0).then_some(())?;
        let Compiled { program, operands, scale } = Compiler::compile(expr, operands)?;
        let can_be_fed = |(_, loader): &(Column, Loader)| !matches!(loader, Loader::Each(_) | Loader::Cycle(..));
        let has_one_scale = expr.ty().is_number() && expr.ty() != Type::Numeric && scale == expr.ty().scale();
        let is_plain = matches!(program.outputs(), [(_, bounded)] if !bounded.nullable);
        (has_one_scale && is_plain && operands.iter().all(can_be_fed)).then(|| Stream {
            expr,
            tiles: program.tiles(),
            fed: vec![vec![]; operands.len()],
            program,
            operands,
            loads: vec![],
            rows,
            done: 0,
            doubtful: vec![],
            values: vec![],
        })
    }

    /// No digits that [`Stream::next`] gives are larger.
    pub fn magnitude(&self) -> u64 {
        self.program.outputs()[0].1.magnitude() as u64
    }

    /// The digits of so many more rows, with zero in those that are doubtful. Also gives those, by their places among
    /// all rows so far.
    pub fn next<'f>(&mut self, rows: usize, feed: &dyn Fn(Column) -> Feed<'f>) -> (&[i64], &[u32]) {
        if self.done == 0 {
            self.loads = self.plan_loads(feed);
        }
        let known = self.doubtful.len();
        self.values.clear();
        self.values.reserve(rows);
        for start in (0..rows).step_by(TILE_ROWS) {
            let own = start..rows.min(start + TILE_ROWS);
            self.load(own.clone(), feed);
            compute(
                &self.program,
                &mut self.tiles,
                &[],
                self.done + own.start..self.done + own.end,
                &mut self.doubtful,
            );
            write_whole(&mut self.values.spare_capacity_mut()[own], &self.tiles[self.program.outputs()[0].0].0);
        }
        // SAFETY: the tiles have covered all those rows.
        unsafe { self.values.set_len(rows) };
        for row in self.doubtful[known..].iter().map(|row| *row as usize - self.done) {
            self.values[row] = 0;
            for ((column, loader), fed) in self.operands.iter().zip(&mut self.fed) {
                fed.extend((!matches!(loader, Loader::Runs(..))).then(|| match feed(*column) {
                    Feed::Digits(digits) => digits[row],
                    Feed::Codes(codes, _) => codes[row].into(),
                }));
            }
        }
        self.done += rows;
        (&self.values, &self.doubtful[known..])
    }

    /// The exact values of some of the rows that have been doubtful, given by their places among them. All are then forgotten.
    pub fn resolve(&mut self, wanted: &[u32]) -> Result<Vector> {
        let input = |column: Column| {
            let operand = self.operands.iter().position(|(own, _)| *own == column).expect("all were read");
            let fed = || lanes::take(&self.fed[operand], wanted, 0);
            match &self.operands[operand].1 {
                Loader::Narrow(..) => Vector::narrow(fed(), column.ty, None),
                Loader::Coded(floats, _) => floats.vector.take(&lanes::map(&fed(), |code| code as u32)),
                runs => runs.take(&lanes::take(&self.doubtful, wanted, 0)),
            }
        };
        let values = self.expr.evaluate_unfused(wanted.len(), &input);
        self.doubtful.clear();
        self.fed.iter_mut().for_each(Vec::clear);
        values
    }

    fn plan_loads<'f>(&self, feed: &dyn Fn(Column) -> Feed<'f>) -> Vec<Load> {
        let mut loads = vec![];
        // By the number of their codes, the loads that wait for a second.
        let mut singles: Vec<(usize, usize, usize, &Floats)> = vec![];
        for (tile, operand, part) in self.program.loads() {
            let (column, loader) = &self.operands[operand];
            match loader {
                Loader::Runs(floats, codes, ends) => {
                    loads.push(Load::Runs {
                        tile,
                        reader: Reader::of_runs(&floats.parts[part as usize].0, codes, ends),
                    });
                }
                Loader::Coded(floats, _)
                    if part == NumberColumn::Digits
                        && self.fits_half_a_word(floats)
                        && let Feed::Codes(_, codes) = feed(*column) =>
                {
                    match singles.iter().position(|(own, ..)| *own == codes).map(|place| singles.remove(place)) {
                        Some((_, other_tile, _, other)) => {
                            loads.push(paired([tile, other_tile], operand, [floats, other]))
                        }
                        None => singles.push((codes, tile, operand, floats)),
                    }
                }
                _ => loads.push(Load::Fed { tile, operand, part }),
            }
        }
        loads.extend(singles.into_iter().map(|(_, tile, operand, _)| Load::Fed {
            tile,
            operand,
            part: NumberColumn::Digits,
        }));
        loads
    }

    fn fits_half_a_word(&self, floats: &Floats) -> bool {
        let (digits, bounded) = &floats.parts[NumberColumn::Digits as usize];
        bounded.is_exact()
            && !bounded.nullable
            && bounded.max - bounded.min <= f64::from(u32::MAX)
            && digits.len() * ROWS_A_PAIR_MIN <= self.rows
    }

    /// Fills the tiles with these of the rows that are fed.
    fn load<'f>(&mut self, rows: Range<usize>, feed: &dyn Fn(Column) -> Feed<'f>) {
        let len = rows.len();
        for load in &mut self.loads {
            match load {
                Load::Runs { tile, reader } => reader.read(self.done + rows.start, &mut self.tiles[*tile].0[..len]),
                Load::Fed { tile, operand, part } => {
                    let ((column, loader), tile) = (&self.operands[*operand], &mut self.tiles[*tile].0[..len]);
                    match (feed(*column), loader) {
                        (Feed::Digits(digits), _) => convert(tile, &digits[rows.clone()]),
                        (Feed::Codes(codes, _), Loader::Coded(floats, _)) => {
                            look_up(tile, &codes[rows.clone()], &floats.parts[*part as usize].0);
                        }
                        (Feed::Codes(..), _) => unreachable!("only an operand that is coded is fed codes"),
                    }
                }
                Load::Paired { tiles, operand, words, leasts } => {
                    let Feed::Codes(codes, _) = feed(self.operands[*operand].0) else { unreachable!("it had codes") };
                    let [low, high] = self.tiles.get_disjoint_mut(*tiles).expect("each load has its own tile");
                    look_up_pairs(&mut low.0, &mut high.0, &codes[rows.clone()], words, *leasts);
                }
            }
        }
    }
}

fn paired(tiles: [usize; 2], operand: usize, columns: [&Floats; 2]) -> Load {
    let leasts = columns.map(|floats| floats.parts[NumberColumn::Digits as usize].1.min);
    let word = move |low: f64, high: f64| whole(low - leasts[0]) as u64 | (whole(high - leasts[1]) as u64) << u32::BITS;
    Load::Paired { tiles, operand, words: lanes::map_pairs(columns[0].digits(), columns[1].digits(), word), leasts }
}

lanes::vectorised! {
    fn look_up_pairs(lows: &mut [f64], highs: &mut [f64], codes: &[u32], words: &[u64], leasts: [f64; 2]) {
        // The low bits of this float count in ones.
        const BASE: f64 = (1_u64 << 52) as f64;
        let Some(word_of) = lanes::clamped(words) else { return };
        let offsets = [BASE - leasts[0], BASE - leasts[1]];
        for ((low, high), code) in lows.iter_mut().zip(highs).zip(codes) {
            let word = word_of(*code);
            *low = f64::from_bits(BASE.to_bits() | word & u64::from(u32::MAX)) - offsets[0];
            *high = f64::from_bits(BASE.to_bits() | word >> u32::BITS) - offsets[1];
        }
    }
}
