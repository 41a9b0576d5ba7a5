//! The columns that an expression reads, and how they get into tiles.

use std::sync::Arc;

use arrow::buffer::ScalarBuffer;

use super::bounded::Bounded;
use super::program::TILE_ROWS;
use crate::kernel::{Digits, Number, float, lanes};
use crate::{Data, Type, Vector};

/// A column of some rows. It need not have a value of its own for each.
#[derive(Clone)]
pub enum Operand<'a> {
    /// Each row's value.
    Each(Vector),
    /// Some values, and for each row its place among them.
    Coded(Arc<Floats>, &'a [u32]),
    /// Some values, and for each run of rows its place among them and the row after its last.
    Runs(Arc<Floats>, &'a [u32], &'a [u32]),
    /// Some values in turn, over and over, after so many rows of that have gone by.
    Cycle(Arc<Floats>, usize),
}

/// A vector's values as floats, to be looked up by the rows of many batches.
pub struct Floats {
    pub(super) vector: Vector,
    scale: u16,
    /// The digits, which are NaN for NULL, and the places.
    pub(super) parts: [(ScalarBuffer<f64>, Bounded); 2],
}

/// Which of a number's two columns is meant.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum NumberColumn {
    Digits,
    Places,
}

impl Floats {
    /// None unless its values are truths, moments or numbers of up to 38 digits.
    pub fn of(vector: &Vector) -> Option<Floats> {
        let number = match vector.ty {
            Type::Bool => {
                Number::fixed(Digits::select(&vector.truths(), &Digits::Constant(1), &Digits::Constant(0)), 0)
            }
            _ if vector.is_all_null() => Number::fixed(Digits::Constant(0), vector.ty.scale()),
            _ => Number::of(vector)?,
        };
        let convert = |digits: &Digits| {
            let digits = digits.tightened();
            let floats: ScalarBuffer<f64> = match &digits {
                Digits::Constant(value) => vec![*value as f64; vector.len].into(),
                Digits::Narrow { values, .. } => lanes::map(values, |value| value as f64),
                Digits::Wide(values) => lanes::map(values, |value| value as f64),
            };
            (floats, Bounded::of_integers(digits.range()))
        };
        let (mut digits, mut bounded) = convert(&number.digits);
        if let Some(nulls) = vector.validity() {
            digits = lanes::blend(nulls.inner(), lanes::Lane::Each(&digits), lanes::Lane::Constant(f64::NAN));
            bounded.nullable = true;
        }
        let places = match number.places {
            Digits::Constant(places) => (Vec::new().into(), Bounded::of_integers((places, places))),
            places => convert(&places),
        };
        Some(Floats { vector: vector.clone(), scale: number.scale, parts: [(digits, bounded), places] })
    }

    /// The nearest float to each value's digits, and NaN for NULL.
    pub fn digits(&self) -> &[f64] {
        &self.parts[0].0
    }

    /// How many of the digits lie after the point.
    pub fn scale(&self) -> u16 {
        self.scale
    }
}

/// An operand, ready to be read a tile at a time.
pub(super) enum Loader<'a> {
    /// Digits that are all exact as floats, and never NULL.
    Narrow(Vector, ScalarBuffer<i64>, Bounded),
    Each(Floats),
    Coded(Arc<Floats>, &'a [u32]),
    Runs(Arc<Floats>, &'a [u32], &'a [u32]),
    Cycle(Arc<Floats>, usize),
}

impl<'a> Loader<'a> {
    pub fn new(operand: Operand<'a>) -> Option<Loader<'a>> {
        Some(match operand {
            Operand::Each(vector) => match &vector.data {
                Data::Narrow { values, min, max }
                    if let bounded = Bounded::of_integers(((*min).into(), (*max).into()))
                        && bounded.is_exact()
                        && vector.nulls.is_none() =>
                {
                    Loader::Narrow(vector.clone(), values.clone(), bounded)
                }
                _ => Loader::Each(Floats::of(&vector)?),
            },
            Operand::Coded(floats, codes) => Loader::Coded(floats, codes),
            Operand::Runs(floats, codes, ends) => Loader::Runs(floats, codes, ends),
            Operand::Cycle(floats, skipped) => Loader::Cycle(floats, skipped),
        })
    }

    /// What is known of its digits and its places, and its scale.
    pub fn bounds(&self) -> ([Bounded; 2], u16) {
        let floats = match self {
            Loader::Narrow(vector, _, bounded) => {
                let scale = vector.ty.scale();
                return ([*bounded, Bounded::of_integers((scale.into(), scale.into()))], scale);
            }
            Loader::Each(floats) => floats,
            Loader::Coded(floats, _) | Loader::Runs(floats, ..) | Loader::Cycle(floats, _) => floats,
        };
        (floats.parts.each_ref().map(|(_, bounded)| *bounded), floats.scale)
    }

    /// The exact values of some rows.
    pub fn take(&self, rows: &[u32]) -> Vector {
        match self {
            Loader::Narrow(vector, ..) | Loader::Each(Floats { vector, .. }) => vector.take(rows),
            Loader::Coded(floats, codes) => floats.vector.take(&lanes::take(codes, rows, 0)),
            Loader::Cycle(floats, skipped) => {
                let vector = &floats.vector;
                vector.take(&rows.iter().map(|row| ((skipped + *row as usize) % vector.len) as u32).collect::<Vec<_>>())
            }
            Loader::Runs(floats, codes, ends) => {
                let code = |row: &u32| codes[ends.partition_point(|end| end <= row)];
                floats.vector.take(&rows.iter().map(code).collect::<Vec<_>>())
            }
        }
    }

    /// A reader of one part, from the first row on.
    pub fn reader(&self, part: NumberColumn) -> Reader<'_> {
        match self {
            Loader::Narrow(_, digits, _) => Reader::Narrow(digits),
            Loader::Each(floats) => Reader::Each(&floats.parts[part as usize].0),
            Loader::Coded(floats, codes) => Reader::Coded(&floats.parts[part as usize].0, codes),
            Loader::Runs(floats, codes, ends) => Reader::of_runs(&floats.parts[part as usize].0, codes, ends),
            Loader::Cycle(floats, skipped) => {
                let values = &floats.parts[part as usize].0;
                Reader::Cycle {
                    repeated: values.repeat(TILE_ROWS.div_ceil(values.len()) + 1),
                    width: values.len(),
                    skipped: *skipped,
                }
            }
        }
    }
}

/// One part of an operand, which is read from its first row to its last.
pub(super) enum Reader<'a> {
    Narrow(&'a [i64]),
    Each(&'a [f64]),
    Coded(&'a [f64], &'a [u32]),
    Runs {
        values: Vec<f64>,
        ends: Vec<u32>,
        next: usize,
    },
    /// The values are repeated, so that a tile's lie side by side wherever it begins.
    Cycle {
        repeated: Vec<f64>,
        width: usize,
        skipped: usize,
    },
}

impl Reader<'_> {
    /// Neighbouring runs often agree in the one column that is read, and are then joined.
    pub fn of_runs(table: &[f64], codes: &[u32], all_ends: &[u32]) -> Reader<'static> {
        let mut values = vec![table[codes[0] as usize]; codes.len()];
        let mut ends = vec![0; codes.len()];
        let mut last = 0;
        let mut before = values[0].to_bits();
        for (code, end) in codes.iter().zip(all_ends) {
            let value = table[*code as usize];
            last += usize::from(std::mem::replace(&mut before, value.to_bits()) != value.to_bits());
            values[last] = value;
            ends[last] = *end;
        }
        ends.truncate(last + 1);
        Reader::Runs { values, ends, next: 0 }
    }

    /// The rows from `start` on, if they are at hand as floats and need no tile.
    #[inline(always)]
    pub fn in_place(&self, start: usize) -> Option<&[f64]> {
        match self {
            Reader::Each(values) => Some(&values[start..]),
            Reader::Cycle { repeated, width, skipped } => Some(&repeated[(skipped + start) % width..]),
            _ => None,
        }
    }

    /// Fills a tile with the rows from `start`, unless they are [in place](Reader::in_place).
    pub fn read(&mut self, start: usize, tile: &mut [f64]) {
        match self {
            Reader::Narrow(digits) => convert(tile, &digits[start..]),
            Reader::Each(_) | Reader::Cycle { .. } => {}
            Reader::Coded(table, codes) => look_up(tile, &codes[start..], table),
            Reader::Runs { values, ends, next } => {
                *next += lanes::repeat(&values[*next..], &ends[*next..], start, tile)
            }
        }
    }
}

// Only as arguments are the slices known to lie apart, without which no vector instruction may gather from one.
lanes::vectorised! {
    pub(super) fn convert(tile: &mut [f64], digits: &[i64]) {
        for (value, digits) in tile.iter_mut().zip(digits) {
            *value = float(*digits);
        }
    }

    pub(super) fn look_up(tile: &mut [f64], codes: &[u32], table: &[f64]) {
        let Some(value_of) = lanes::clamped(table) else { return };
        for (value, code) in tile.iter_mut().zip(codes) {
            *value = value_of(*code);
        }
    }
}
