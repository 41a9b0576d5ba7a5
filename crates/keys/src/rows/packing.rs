//! Several integers in as few 64-bit words as their ranges allow.

use std::borrow::Cow;
use std::ops::Range;

use arrow::buffer::BooleanBuffer;

/// Where one integer lies in a row of words. It holds `base + 0..=mask`, which wraps only if the mask is full.
#[derive(Clone, Copy, Default, PartialEq)]
struct Field {
    base: i64,
    mask: u64,
    word: usize,
    shift: u32,
}

impl Field {
    fn get(self, word: u64) -> i64 {
        self.base.wrapping_add((word >> self.shift & self.mask) as i64)
    }

    fn offset(self, value: i64) -> u64 {
        value.wrapping_sub(self.base) as u64
    }

    /// Grows to hold `low..=high` too. It at least doubles if it grows at all, so that happens seldom.
    fn widen(&mut self, low: i64, high: i64) {
        if self.mask == u64::MAX {
            return;
        }
        let downwards = low < self.base;
        let low = low.min(self.base);
        let high = high.max(self.base.wrapping_add(self.mask as i64));
        self.mask = u64::MAX.checked_shr(high.abs_diff(low).leading_zeros()).unwrap_or(0);
        let highest_base = i64::MAX.saturating_sub_unsigned(self.mask);
        self.base = if downwards { high.saturating_sub_unsigned(self.mask) } else { low.min(highest_base) };
    }
}

/// An integer for each row of a batch.
pub enum Lane<'a> {
    Same(i64),
    Each(Cow<'a, [i64]>),
    /// Zeros and ones, and some of each.
    Bits(BooleanBuffer),
}

impl Lane<'_> {
    pub fn of_bits(bits: BooleanBuffer) -> Self {
        match bits.count_set_bits() {
            0 => Lane::Same(0),
            ones if ones == bits.len() => Lane::Same(1),
            _ => Lane::Bits(bits),
        }
    }

    pub fn into_values(self, rows: usize) -> Vec<i64> {
        match self {
            Lane::Same(value) => vec![value; rows],
            Lane::Each(values) => values.into_owned(),
            Lane::Bits(bits) => bits.iter().map(i64::from).collect(),
        }
    }

    /// Each at least once.
    pub fn values(&self) -> &[i64] {
        match self {
            Lane::Same(value) => std::slice::from_ref(value),
            Lane::Each(values) => values,
            Lane::Bits(_) => &[0, 1],
        }
    }
}

/// Adds a lane to each row's word. False if some value does not fit, and the words are then spoilt.
#[multiversion::multiversion(targets("x86_64+avx2+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn put(words: &mut [u64], field: Field, lane: &Lane) -> bool {
    let placed = |value| field.offset(value) << field.shift;
    let mut offsets = 0;
    match lane {
        Lane::Same(value) if *value == field.base => {}
        Lane::Same(value) => {
            offsets = field.offset(*value);
            for word in words {
                *word |= placed(*value);
            }
        }
        Lane::Each(values) => {
            for (word, value) in words.iter_mut().zip(values.iter()) {
                offsets |= field.offset(*value);
                *word |= placed(*value);
            }
        }
        Lane::Bits(bits) => {
            offsets = field.offset(0) | field.offset(1);
            for (words, bits) in words.chunks_mut(64).zip(bits.bit_chunks().iter_padded()) {
                for (bit, word) in words.iter_mut().enumerate() {
                    *word |= if bits >> (bit % 64) & 1 == 1 { placed(1) } else { placed(0) };
                }
            }
        }
    }
    offsets <= field.mask
}

/// A layout for rows of lanes. It has no fields until it has seen a row.
#[derive(Clone, PartialEq)]
pub struct Packing {
    fields: Vec<Field>,
    pub words: usize,
}

impl Default for Packing {
    fn default() -> Packing {
        Packing { fields: vec![], words: 1 }
    }
}

impl Packing {
    /// The words of each row, one row after another, if all values fit.
    pub fn pack(&self, lanes: &[Lane], rows: usize) -> Option<Vec<u64>> {
        if self.fields.len() != lanes.len() {
            return None;
        }
        let mut words = vec![vec![0; rows]; self.words];
        for (&field, lane) in self.fields.iter().zip(lanes) {
            put(&mut words[field.word], field, lane).then_some(())?;
        }
        if self.words == 1 {
            return words.pop();
        }
        let mut packed = vec![0; rows * self.words];
        for (place, word) in words.into_iter().enumerate() {
            packed.chunks_exact_mut(self.words).zip(word).for_each(|(row, word)| row[place] = word);
        }
        Some(packed)
    }

    /// A layout that holds all that this one does, and these lanes.
    pub fn widened(&self, lanes: &[Lane]) -> Packing {
        let mut used_bits = vec![0];
        let mut fields = vec![];
        for (place, values) in lanes.iter().map(Lane::values).enumerate() {
            let (low, high) = values.iter().fold((i64::MAX, i64::MIN), |(low, high), v| (low.min(*v), high.max(*v)));
            let mut field = self.fields.get(place).copied().unwrap_or(Field { base: low, ..Field::default() });
            field.widen(low, high);
            let bits = field.mask.count_ones();
            field.word = used_bits.iter().position(|used| used + bits <= u64::BITS).unwrap_or_else(|| {
                used_bits.push(0);
                used_bits.len() - 1
            });
            field.shift = used_bits[field.word] % u64::BITS;
            used_bits[field.word] += bits;
            fields.push(field);
        }
        Packing { fields, words: used_bits.len() }
    }

    /// The layout of only the first lanes. They lie where they do here, since lanes are placed in order.
    pub fn first(&self, lanes: usize) -> Packing {
        let fields = self.fields[..lanes].to_vec();
        Packing { words: fields.iter().map(|field| field.word + 1).max().unwrap_or(1), fields }
    }

    /// Rows of this layout in one whose lanes are wider, and perhaps fewer.
    pub fn repack(&self, packed: &[u64], wider: &Packing) -> Vec<u64> {
        let mut repacked = vec![0; packed.len() / self.words * wider.words];
        // The fields of a word that stay where they are move as one.
        let mut staying = vec![0; self.words.min(wider.words)];
        let mut moves = vec![];
        for (&old, &new) in self.fields.iter().zip(&wider.fields).filter(|(_, new)| new.mask != 0) {
            if old == new { staying[old.word] |= old.mask << old.shift } else { moves.push((old, new)) }
        }
        let whole = |(word, mask)| Field { base: 0, mask, word, shift: 0 };
        moves.extend(staying.into_iter().enumerate().map(whole).map(|field| (field, field)));
        for (old, new) in moves {
            let moved = |word: u64| new.offset(old.base).wrapping_add(word >> old.shift & old.mask) << new.shift;
            if self.words == 1 && wider.words == 1 {
                repacked.iter_mut().zip(packed).for_each(|(to, from)| *to |= moved(*from));
            } else {
                let rows = repacked.chunks_exact_mut(wider.words).zip(packed.chunks_exact(self.words));
                rows.for_each(|(to, from)| to[new.word] |= moved(from[old.word]));
            }
        }
        repacked
    }

    /// Some rows of one lane.
    pub fn unpack(&self, packed: &[u64], lane: usize, rows: Range<usize>) -> Lane<'static> {
        let field = self.fields[lane];
        if field.mask == 0 {
            return Lane::Same(field.base);
        }
        let packed = &packed[rows.start * self.words..rows.end * self.words];
        Lane::Each(match self.words {
            1 => packed.iter().map(|word| field.get(*word)).collect(),
            words => packed.chunks_exact(words).map(|row| field.get(row[field.word])).collect(),
        })
    }
}
