//! The one hash table by which groups are numbered: from rows of a few words to numbers, in the order of first appearance.

use std::hash::BuildHasher;

use exact::lanes::prefetch;

use crate::rows::Packing;

const VACANT: u32 = u32::MAX;

/// A table with fewer slots is kept an eighth full, as collisions cost more there than cache misses do. Larger ones
/// may be two thirds full.
const SPARSE_SLOTS_MAX: usize = 1 << 16;

/// In a larger table, a row is first looked for in so many slots at once.
const NEAR_SLOTS: usize = 4;

/// Up to here a table grows fourfold, since its size matters less than the time spent on moving it.
const QUADRUPLED_SLOTS_MAX: usize = 1 << 20;

/// The distinct ones among rows of so many words.
pub struct Distinct {
    /// The words of each, by its number.
    pub packed: Vec<u64>,
    words: usize,
    /// Numbers with their tags (see [`home`]), open-addressed by their rows' hashes. A power of two, or none.
    slots: Vec<u32>,
    /// Random, so that no choice of data makes rows collide.
    seed: u64,
}

impl Distinct {
    pub fn new(packed: Vec<u64>, words: usize) -> Distinct {
        Distinct { packed, words, slots: vec![], seed: foldhash::fast::RandomState::default().hash_one(0) }
    }

    pub fn len(&self) -> usize {
        self.packed.len() / self.words
    }

    pub fn is_empty(&self) -> bool {
        self.packed.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.packed.capacity() * size_of::<u64>() + self.slots.capacity() * size_of::<u32>()
    }

    pub fn number(&mut self, packed: &[u64]) -> Vec<u32> {
        self.make_room(packed.len() / self.words);
        // With a constant width, hashing and comparing need no loop. Each closure gets code of its own.
        match self.words {
            1 => self.look_up(packed, || 1),
            2 => self.look_up(packed, || 2),
            3 => self.look_up(packed, || 3),
            words => self.look_up(packed, move || words),
        }
    }

    pub fn repack(&mut self, old: &Packing, wider: &Packing) {
        self.close();
        (self.packed, self.words) = (old.repack(&self.packed, wider), wider.words);
    }

    /// Frees what only [`Distinct::number`] needs, and makes again.
    pub fn close(&mut self) {
        self.slots = vec![];
    }

    fn make_room(&mut self, rows: usize) {
        let wanted = (3 * (self.len() + rows) / 2 + 1).max((8 * self.len()).min(SPARSE_SLOTS_MAX)).next_power_of_two();
        if wanted <= self.slots.len() {
            return;
        }
        let wanted = wanted.max((4 * self.slots.len()).min(QUADRUPLED_SLOTS_MAX));
        // The old slots go first, so that the two are never held together.
        self.slots = vec![];
        self.slots = vec![VACANT; wanted];
        for (number, row) in self.packed.chunks_exact(self.words).enumerate() {
            let (mut slot, tag) = home(self.seed, row, wanted - 1);
            while self.slots[slot] != VACANT {
                slot = (slot + 1) & (wanted - 1);
            }
            self.slots[slot] = tag | number as u32;
        }
    }

    /// The first two passes have no branch that depends on the data, so their cache misses overlap. They settle the
    /// rows that are found near their first slot, and leave in the cache what the third pass needs for the others.
    fn look_up(&mut self, packed: &[u64], words: impl Fn() -> usize) -> Vec<u32> {
        let slots = &self.slots[..];
        let mask = self.slots.len() - 1;
        let seed = self.seed;
        let rows = packed.chunks_exact(words());
        let mut numbers: Vec<u32> = if slots.len() <= SPARSE_SLOTS_MAX {
            rows.map(|row| home(seed, &row[..words()], mask)).map(|(slot, tag)| slots[slot] ^ tag).collect()
        } else {
            let homes = rows.map(|row| home(seed, &row[..words()], mask));
            let homes: Vec<_> = homes.inspect(|(slot, _)| prefetch(slots, *slot)).collect();
            let likeliest = |(slot, tag): (usize, u32)| {
                let near = slots[slot..].first_chunk::<NEAR_SLOTS>();
                near.map_or(VACANT, |near| near.iter().fold(VACANT, |least, held| least.min(held ^ tag)))
            };
            let known = &self.packed[..];
            let numbers = homes.into_iter().map(likeliest);
            numbers.inspect(|number| prefetch(known, (*number as usize * words()).min(known.len()))).collect()
        };

        let mut unsettled: Vec<u32> = (0..numbers.len() as u32).collect();
        if let Some(last) = self.len().checked_sub(1) {
            let mut count = 0;
            let known = &self.packed[..];
            for (place, &number) in numbers.iter().enumerate() {
                let row = &packed[place * words()..][..words()];
                let candidate = &known[(number as usize).min(last) * words()..][..words()];
                unsettled[count] = place as u32;
                count += usize::from((number as usize > last) | differ(candidate, row));
            }
            unsettled.truncate(count);
        }

        let mut next = self.len() as u32;
        for place in unsettled {
            let row = &packed[place as usize * words()..][..words()];
            let (mut slot, tag) = home(seed, row, mask);
            numbers[place as usize] = loop {
                if self.slots[slot] == VACANT {
                    self.slots[slot] = tag | next;
                    self.packed.extend_from_slice(row);
                    next += 1;
                    break next - 1;
                }
                let number = self.slots[slot] ^ tag;
                if number < next && !differ(&self.packed[number as usize * words()..][..words()], row) {
                    break number;
                }
                slot = (slot + 1) & mask;
            };
        }
        numbers
    }
}

/// A row's first slot, and its tag: further bits of its hash, in the part of a slot that no number needs. So
/// `slot ^ tag` is a number if the tags agree, and larger than any number if they do not or the slot is vacant.
#[inline(always)]
fn home(seed: u64, row: &[u64], mask: usize) -> (usize, u32) {
    let hash = hash(seed, row) as u64;
    (hash as usize & mask, (hash >> u32::BITS) as u32 & !(mask as u32))
}

#[inline(always)]
fn differ(a: &[u64], b: &[u64]) -> bool {
    a.iter().zip(b).fold(0, |bits, (a, b)| bits | (a ^ b)) != 0
}

/// Folded multiplication. The last round spreads the high bits of a packed word, which one round alone does badly.
#[inline(always)]
pub(crate) fn hash(seed: u64, words: &[u64]) -> usize {
    let mix = |value: u64| {
        let product = u128::from(value) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    };
    mix(words.iter().fold(seed, |state, word| mix(state ^ word))) as usize
}
