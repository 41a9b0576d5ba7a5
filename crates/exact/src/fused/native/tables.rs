//! Look-ups, which are the dearest thing that a loop does.
//!
//! A small table lies in vectors, and a permutation looks up eight rows. In a larger one each row costs two loads. So the
//! whole numbers that are looked up at the same places are packed into *entries* of as few bits as they need:
//!
//! ```text
//! is_active (1 bit), region (5), rate (14)   →   entries of 32 bits, two to a word
//! ```
//!
//! One look-up then serves them all, the table takes less of the cache, and it may even have become small.

use arrow::buffer::ScalarBuffer;

use super::assemble::{Id, Kind};
use super::encode::*;
use super::lower::Lowering;
use crate::fused::steps::Table;
use crate::kernel::{lanes, whole};

/// Two vectors of a table are looked up in by one instruction. Up to so many words, that beats loading each.
const PERMUTED: usize = 16;
const PERMUTED_MAX: usize = 64;
const FRACTION_BITS: u32 = f64::MANTISSA_DIGITS - 1;
/// Packing pays only if each entry is looked up so often.
const USES_AN_ENTRY_MIN: usize = 4;

/// A table's part of an entry: its values' distances from the least. All ones stand for NULL, if there is any.
#[derive(Clone, Copy)]
struct Field<'a> {
    values: &'a [f64],
    least: i64,
    nullable: bool,
    bits: u32,
}

impl Lowering {
    /// The values of some tables of one length at these places, which will be needed for about so many rows.
    pub fn look_up(&mut self, tables: &[&Table], places: Id, rows: usize) -> Vec<Id> {
        let (mut found, mut entries) = (vec![0; tables.len()], Vec::<Vec<(usize, Field)>>::new());
        for (at, &table) in tables.iter().enumerate() {
            let packs = table.values.len() > PERMUTED && table.values.len() * USES_AN_ENTRY_MIN <= rows;
            let Some(field) = packs.then(|| field(table)).flatten() else {
                found[at] = self.word_at(&table.values, places);
                continue;
            };
            match entries.iter_mut().find(|fields| bits(fields) + field.bits <= u64::BITS) {
                Some(fields) => fields.push((at, field)),
                None => entries.push(vec![(at, field)]),
            }
        }
        for fields in entries {
            let entry = self.entry_at(&fields, places);
            for (before, (at, field)) in fields.iter().enumerate() {
                found[*at] = self.unpack(entry, bits(&fields[..before]), field);
            }
        }
        found
    }

    /// It has other entries in its high bits.
    fn entry_at(&mut self, fields: &[(usize, Field)], places: Id) -> Id {
        let (len, width) = (fields[0].1.values.len(), bits(fields).next_power_of_two());
        // A word has the entries that lie this far apart, so that vectors can pack them.
        let stride = len.div_ceil((u64::BITS / width) as usize).next_power_of_two();
        let mut words = vec![0.0; stride.min(len)];
        for (before, (_, field)) in fields.iter().enumerate() {
            for (values, entry) in field.values.chunks(stride).zip(0..) {
                pack(&mut words, values, field.least, (1 << field.bits) - 1, entry * width + bits(&fields[..before]));
            }
        }
        if stride >= len {
            return self.word_at(&words.into(), places);
        }
        let index = self.with_bits(VPANDQ, places, stride as u64 - 1);
        let word = self.word_at(&words.into(), index);
        let entry = self.with_bits(VPSRLVQ, places, stride.ilog2().into());
        let shift = self.with_bits(VPSLLVQ, entry, width.ilog2().into());
        self.binary(VPSRLVQ, word, shift)
    }

    /// With the right exponent over them, a field's bits are a float as they lie: a power of two, plus the distance.
    fn unpack(&mut self, mut entry: Id, mut shift: u32, field: &Field) -> Id {
        if shift + field.bits > FRACTION_BITS {
            entry = self.with_bits(VPSRLVQ, entry, std::mem::take(&mut shift).into());
        }
        let (ones, power) = (((1 << field.bits) - 1) << shift, (1_u64 << (FRACTION_BITS - shift)) as f64);
        let exponent = self.bits(power.to_bits());
        let raised = self.masked_into(entry, ones, exponent);
        let value = self.plus(raised, field.least as f64 - power);
        if field.nullable {
            let null = self.bits(power.to_bits() | ones);
            return self.null_where((VPCMPEQQ, raised, null), value);
        }
        if (field.least, field.bits) == (0, 1) {
            let bit = self.bits(ones);
            self.bit_tests.push((value, (VPTESTMQ, entry, bit)));
        }
        value
    }

    fn word_at(&mut self, table: &ScalarBuffer<f64>, places: Id) -> Id {
        if table.len() <= PERMUTED_MAX {
            return self.permute(table, places);
        }
        // The places are in range already, but the safety of memory should not rest on another step.
        let places = self.with_bits(VPMINUQ, places, table.len() as u64 - 1);
        let offset = self.pool.add(&[table.as_ptr() as u64]);
        self.tables.push(table.clone());
        self.node(Kind::Gather(offset), &[places])
    }

    fn permute(&mut self, table: &[f64], places: Id) -> Id {
        if table.len() <= PERMUTED {
            let words: [u64; PERMUTED] = std::array::from_fn(|at| table.get(at).map_or(0, |own| own.to_bits()));
            let offset = self.pool.add(&words);
            return self.node(Kind::Permute(offset), &[places]);
        }
        let half = table.len().next_power_of_two() / 2;
        let (low, high) = (self.permute(&table[..half], places), self.permute(&table[half..], places));
        let bit = self.bits(half as u64);
        self.select((VPTESTMQ, places, bit), high, low)
    }
}

fn bits(fields: &[(usize, Field)]) -> u32 {
    fields.iter().map(|(_, field)| field.bits).sum()
}

/// None unless its values are known to be small whole numbers.
fn field(table: &Table) -> Option<Field<'_>> {
    let (values, (least, most, nullable)) = (&table.values[..], table.whole?);
    let bits = u64::BITS - most.abs_diff(least).checked_add(nullable.into())?.max(1).leading_zeros();
    (least.unsigned_abs().max(most.unsigned_abs()) < 1 << 50).then_some(Field { values, least, nullable, bits })
}

lanes::vectorised! {
    fn pack(words: &mut [f64], values: &[f64], least: i64, ones: u64, shift: u32) {
        for (word, &value) in words.iter_mut().zip(values) {
            let distance = if value.is_nan() { ones } else { whole(value).wrapping_sub(least) as u64 };
            *word = f64::from_bits(word.to_bits() | distance << shift);
        }
    }
}
