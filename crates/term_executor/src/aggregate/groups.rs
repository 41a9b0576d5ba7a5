//! From a row's keys to its group, mostly without hashing.
//!
//! Each dimension that holds keys sorts its own rows into classes. The classes' numbers, and any other keys that are
//! integers, are the digits of a *slot*. Where slots are few, each is a group. Otherwise those that occur are numbered.

use exact::{Digit, Result, Type, Vector, lanes};
use itertools::Itertools;
use keys::slots::Slots;

use crate::context::Context;
use crate::frame::{Factor, Frame};
use crate::table::{Columns, Table};

/// Slots that no row uses must still be cleared and searched, so only these, or so many a row, are taken for groups.
const SLOTS_ALWAYS_ALLOWED: usize = 1 << 10;
const SLOTS_A_ROW_MAX: usize = 4;
/// Below this, floats divide exactly.
pub const SLOTS_MAX: u64 = 1 << 48;

/// The groups of one frame.
pub struct Groups {
    /// The one that changes most seldom comes last, so that neighbouring rows have neighbouring slots.
    factors: Vec<Factor>,
    pub slots: Slots,
    /// The keys that are the same in all rows, as one row.
    constants: Table,
}

impl Groups {
    /// Where some key is no digit, the frame is settled and its rows are numbered one by one. It keeps the columns in
    /// `read`.
    pub fn new(mut frame: Frame, keys: &Columns, read: &Columns, context: &mut Context) -> Result<(Frame, Groups)> {
        if let Some(groups) = Groups::of_digits(&mut frame, keys, context) {
            return Ok((frame, groups));
        }
        let mut table = frame.settle(&(keys | read), context)?;
        context.claim(table.rows, 1)?;
        let (classes, numbers) = (table.classes(keys), context.fresh.column(Type::Int8));
        table.columns.push((numbers, Vector::narrow(lanes::map(&classes.all_ids(), i64::from), numbers.ty, None)));
        let slots = Slots::all(classes.keys.rows);
        let factors = vec![Factor::of_rows(numbers, classes.keys)];
        Ok((table.into(), Groups { factors, slots, constants: Table::new(1) }))
    }

    pub fn of_digits(frame: &mut Frame, keys: &Columns, context: &mut Context) -> Option<Groups> {
        let (mut factors, mut constants) = (vec![], Table::new(1));
        for &key in keys.iter().filter(|key| frame.dimension_of(**key).is_none()) {
            match frame.constant(key) {
                Some(value) => constants.columns.push((key, Vector::constant(value.clone(), key.ty, 1))),
                None => factors.push(frame.value_factor(&key.into(), key)?),
            }
        }
        factors.sort_by_key(|factor| factor.digit.count);
        let homes = keys.iter().filter_map(|key| frame.dimension_of(*key)).unique();
        let homes = homes.map(|home| (frame.dimensions[home].0.changes(), home)).sorted_by(|a, b| b.0.total_cmp(&a.0));
        let homes = Vec::from_iter(homes.map(|(_, home)| home));
        factors.extend(homes.iter().map(|home| frame.dimension_factor(*home, keys, context)));
        // If each run is a class of its own, the classes ascend.
        let is_sorted = homes
            .last()
            .and_then(|home| frame.runs(*home))
            .zip(factors.last())
            .is_some_and(|(runs, leading)| runs.count() as u64 == leading.digit.count);

        let counts = || factors.iter().map(|factor| factor.digit.count);
        let span = counts().try_fold(1, u64::checked_mul).filter(|span| *span <= SLOTS_MAX)?;
        let (rows, thresholds) = (frame.live_rows(), context.thresholds());
        let spare = if context.has_room(rows * SLOTS_A_ROW_MAX, SLOTS_A_ROW_MAX) { SLOTS_A_ROW_MAX } else { 1 };
        let slots = match span <= (rows * thresholds.shrink(spare)).max(thresholds.shrink(SLOTS_ALWAYS_ALLOWED)) as u64
        {
            true => Slots::all(span as usize),
            false => Slots::numbered(span, is_sorted.then_some(span / counts().next_back()?), frame.live_rows()),
        };
        Some(Groups { factors, slots, constants })
    }

    pub fn digits(&self) -> Vec<Digit> {
        self.factors.iter().map(|factor| factor.digit.clone()).collect()
    }

    pub fn keys_of(&self, groups: &[u32]) -> Table {
        let constant = |(key, one): &(_, Vector)| (*key, Vector::constant(one.value(0), one.ty, groups.len()));
        let mut table = Table::flat(groups.len(), self.constants.columns.iter().map(constant));
        if let ([only], true) = (&self.factors[..], self.slots.are_keys()) {
            only.attach_to(&mut table, groups, i64::from);
            return table;
        }
        let (slots, mut radix) = (self.slots.of(groups), 1);
        for factor in &self.factors {
            factor.attach_to(&mut table, &slots, digit(radix, factor.digit.count));
            radix *= factor.digit.count;
        }
        table
    }
}

/// `slot / radix % count`. Floats divide in vectors, and a half keeps the rounding of so small a number from showing.
fn digit(radix: u64, count: u64) -> impl Fn(u64) -> i64 + Copy {
    // The low bits of this float count in ones.
    const BASE: f64 = (1_u64 << 52) as f64;
    let (count, by_radix, by_count) = (count as f64, (radix as f64).recip(), (count as f64).recip());
    move |slot| {
        let number = ((f64::from_bits(BASE.to_bits() | slot) - BASE + 0.5) * by_radix).floor();
        let digit = number - ((number + 0.5) * by_count).floor() * count;
        ((digit + BASE).to_bits() ^ BASE.to_bits()) as i64
    }
}
