//! From a row's codes to its group's slot, without hashing.
//!
//! Each dimension that holds keys sorts its own rows into classes, and the classes' numbers are the digits of the slot.
//! A few more slots, the last, are a drain for rows that a filter on a dimension rejects: it is cheaper to add such a
//! row where nobody looks than to take it out of every column.

use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Column, Result, Vector, lanes};
use itertools::Itertools;

use crate::context::Context;
use crate::frame::{Block, Frame};
use crate::runs::{LONG_RUN_ROWS, Runs};
use crate::table::{Columns, KeyGroups, Table};

/// Slots that no row uses must still be cleared and searched, so there may be only so many.
const SLOTS_PER_ROW_MAX: usize = 2;
const SLOTS_ALWAYS_ALLOWED: usize = 1 << 10;
/// Rows take turns with these, since each addition to one slot must wait for the last.
const DRAIN_SLOTS: u32 = 16;
/// A dimension's values are counted only if it has this many times fewer rows than the frame.
const COUNTING_SAVING: usize = 8;

/// The slots of one frame's groups.
pub struct Groups {
    digits: Vec<Digit>,
    /// The product of the digits' classes.
    count: usize,
    /// The keys that are the same in all rows, as one row.
    constants: Table,
}

struct Digit {
    dimension: usize,
    radix: u32,
    offsets: Offsets,
    /// By class.
    keys: Table,
}

/// What a digit adds to a row's slot: its class times the radix, or the drain.
enum Offsets {
    /// Each code is a class.
    Classes,
    ByCode(Vec<u32>),
    /// The codes themselves. Only [`Groups::look_up_by_run`] makes these, after all filters and where slots go by row.
    Codes,
}

impl Groups {
    /// Where the dimensions cannot supply the digits, the frame is settled and its rows are numbered one by one. It
    /// keeps the columns in `read`.
    pub fn new(frame: Frame, keys: &Columns, read: &Columns, context: &mut Context) -> Result<(Frame, Groups)> {
        if let Some(groups) = Groups::from_dimensions(&frame, keys) {
            return Ok((frame, groups));
        }
        let table = frame.settle(&(keys | read), context)?;
        context.claim(table.rows, 1)?;
        let classes = table.classes(keys);
        let mut frame = Frame::from(table);
        let dimension = frame.add_dimension(classes.all_ids().into(), Table::new(classes.keys.rows));
        let (count, digit) =
            (classes.keys.rows, Digit { dimension, radix: 1, offsets: Offsets::Classes, keys: classes.keys });
        Ok((frame, Groups { digits: vec![digit], count, constants: Table::new(1) }))
    }

    /// At most how many slots a frame's groups need. None if some key lies in no dimension.
    pub fn slots_max(frame: &Frame, keys: &Columns) -> Option<usize> {
        let has_digit = |key: &Column| frame.dimension_of(*key).is_some() || frame.constant(*key).is_some();
        let classes =
            frame.dimensions.iter().map(|(_, table)| table.combinations_max(keys, frame.live_rows() / COUNTING_SAVING));
        keys.iter().all(has_digit).then(|| classes.fold(1, usize::saturating_mul))
    }

    fn from_dimensions(frame: &Frame, keys: &Columns) -> Option<Groups> {
        let mut groups = Groups { digits: vec![], count: 1, constants: Table::new(1) };
        for &key in keys.iter().filter(|key| frame.dimension_of(**key).is_none()) {
            groups.constants.columns.push((key, Vector::constant(frame.constant(key)?.clone(), key.ty, 1)));
        }
        // The digit that changes most seldom comes last, so that neighbouring rows have neighbouring slots.
        let dimensions = frame.dimensions.iter().enumerate().sorted_by_key(|(_, (codes, _))| codes.runs().is_some());
        for (dimension, (_, table)) in dimensions {
            if keys.iter().any(|key| table.has(*key)) {
                let (KeyGroups { ids, keys }, radix) = (table.classes(keys), groups.count as u32);
                groups.count *= keys.rows;
                (groups.count <= SLOTS_ALWAYS_ALLOWED.max(frame.live_rows() * SLOTS_PER_ROW_MAX)).then_some(())?;
                let offsets =
                    ids.map_or(Offsets::Classes, |ids| Offsets::ByCode(ids.iter().map(|id| id * radix).collect()));
                groups.digits.push(Digit { dimension, radix, offsets, keys });
            }
        }
        Some(groups)
    }

    /// The slots that stand for groups.
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn slots(&self) -> usize {
        if self.is_one() { self.count } else { self.slots_with_drain() }
    }

    /// The most that there can be, whatever filters are added.
    pub fn slots_with_drain(&self) -> usize {
        self.count + DRAIN_SLOTS as usize
    }

    /// Sends the rows whose code in a dimension does not pass to the drain.
    pub fn filter(&mut self, dimension: usize, passing: &BooleanBuffer) {
        let drain = self.count as u32 + DRAIN_SLOTS;
        let offsets = self.offsets(dimension, passing.len());
        reject(offsets, passing, drain);
    }

    fn offsets(&mut self, dimension: usize, codes: usize) -> &mut [u32] {
        let index = self.digits.iter().position(|digit| digit.dimension == dimension).unwrap_or_else(|| {
            self.digits.push(Digit {
                dimension,
                radix: 1,
                offsets: Offsets::ByCode(vec![0; codes]),
                keys: Table::new(1),
            });
            self.digits.len() - 1
        });
        let Digit { radix, offsets, .. } = &mut self.digits[index];
        if let Offsets::Classes = offsets {
            *offsets = Offsets::ByCode((0..codes as u32).map(|code| code * *radix).collect());
        }
        let Offsets::ByCode(offsets) = offsets else { unreachable!("no filter comes after the look-up by run") };
        offsets
    }

    /// Has the offsets of digits that come in runs looked up once a run. No filter may be added afterwards.
    pub fn look_up_by_run(&mut self, frame: &mut Frame) {
        for digit in &mut self.digits {
            if let (Offsets::ByCode(offsets), Some(runs)) = (&digit.offsets, frame.runs(digit.dimension))
                && runs.are_long()
            {
                digit.dimension = frame.add_dimension(runs.recoded(offsets).into(), Table::new(0));
                digit.offsets = Offsets::Codes;
            }
        }
    }

    /// Whether all rows have the first slot.
    pub fn is_one(&self) -> bool {
        self.digits.is_empty()
    }

    /// Those whose codes decide the slot.
    pub fn dimensions(&self) -> impl Iterator<Item = usize> {
        self.digits.iter().map(|digit| digit.dimension)
    }

    /// The dimension whose runs decide the slots, if there is one and they are long enough to be worth it.
    pub fn run_dimension(&self, frame: &Frame) -> Option<usize> {
        let [Digit { dimension, .. }] = self.digits[..] else { return None };
        (frame.runs(dimension)?.count() * LONG_RUN_ROWS <= frame.live_rows()).then_some(dimension)
    }

    /// Some of that dimension's runs, with their slots for codes.
    pub fn slots_of_runs(&self, runs: &Runs) -> Runs {
        let Offsets::ByCode(offsets) = &self.digits[0].offsets else { return runs.clone() };
        let mut slots = vec![0; runs.count()];
        add_offsets(&mut slots, &runs.codes, offsets, self.count as u32);
        Runs::new(slots.into(), runs.ends.clone())
    }

    /// Each is below [`Groups::slots`].
    pub fn slots_of<'a>(&self, block: &'a Block, slots: &'a mut Vec<u32>) -> &'a [u32] {
        if let [Digit { dimension, offsets: Offsets::Classes, .. }] = self.digits[..] {
            return block.codes(dimension);
        }
        slots.clear();
        slots.resize(block.rows, 0);
        for Digit { dimension, radix, offsets, .. } in &self.digits {
            match offsets {
                Offsets::ByCode(offsets) => add_offsets(slots, block.codes(*dimension), offsets, self.count as u32),
                Offsets::Classes => add_codes(slots, block.codes(*dimension), *radix, self.count as u32),
                Offsets::Codes => add_codes(slots, block.codes(*dimension), 1, self.count as u32),
            }
        }
        slots
    }

    pub fn keys_of(&self, slots: &ScalarBuffer<u32>) -> Table {
        let constant = |(key, one): &(_, Vector)| (*key, Vector::constant(one.value(0), one.ty, slots.len()));
        let mut table = Table::flat(slots.len(), self.constants.columns.iter().map(constant));
        for Digit { radix, keys, .. } in self.digits.iter().filter(|digit| !digit.keys.is_bare()) {
            match keys.rows == self.count {
                true if slots.len() == self.count => table.merge(keys.clone()),
                true => table.attach(slots.clone(), keys.clone()),
                false => table.attach(digits(slots, *radix, keys.rows as u32), keys.clone()),
            }
        }
        table
    }
}

/// `slot / radix % classes`. Floats divide in vectors, and a half keeps the rounding of so small a number from showing.
fn digits(slots: &[u32], radix: u32, classes: u32) -> ScalarBuffer<u32> {
    let (radix, classes) = (f64::from(radix), f64::from(classes));
    let (by_radix, by_classes) = (radix.recip(), classes.recip());
    lanes::map(slots, move |slot| {
        let number = ((f64::from(slot) + 0.5) * by_radix).floor();
        let digit = number - ((number + 0.5) * by_classes).floor() * classes;
        // Adding 2^52 leaves a whole number in the low bits.
        (digit + (1_u64 << 52) as f64).to_bits() as u32
    })
}

vectorised! {
    fn add_offsets(slots: &mut [u32], codes: &[u32], offsets: &[u32], drain: u32) {
        let Some(offset) = lanes::clamped(offsets) else { return };
        for ((slot, &code), row) in slots.iter_mut().zip(codes).zip(0..u32::MAX) {
            *slot = (drain + row % DRAIN_SLOTS).min(*slot + offset(code));
        }
    }
}

vectorised! {
    fn add_codes(slots: &mut [u32], codes: &[u32], radix: u32, drain: u32) {
        for ((slot, code), row) in slots.iter_mut().zip(codes).zip(0..u32::MAX) {
            *slot = (drain + row % DRAIN_SLOTS).min(*slot + code * radix);
        }
    }
}

fn reject(offsets: &mut [u32], passing: &BooleanBuffer, drain: u32) {
    vectorised! {
        fn reject_some(offsets: &mut [u32], passing: u64, drain: u32) {
            for (bit, offset) in offsets.iter_mut().enumerate() {
                *offset = if passing >> (bit % 64) & 1 == 1 { *offset } else { drain };
            }
        }
    }
    offsets
        .chunks_mut(64)
        .zip(passing.bit_chunks().iter_padded())
        .for_each(|(some, word)| reject_some(some, word, drain));
}
