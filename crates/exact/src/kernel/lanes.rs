//! The few loops that all kernels are made of.
//!
//! Each is compiled once for each level of x86's vector instructions, with the closure inlined, and the best that the
//! machine has is chosen at run time. A closure must be free of branches and panics for the loop to be vectorised.

use std::mem::MaybeUninit;

use arrow::buffer::{BooleanBuffer, Buffer, ScalarBuffer};
use arrow::datatypes::ArrowNativeType;

use super::compress;

macro_rules! vectorised {
    ($($function:item)*) => {$(
        #[multiversion::multiversion(targets(
            "x86_64+avx2+bmi1+bmi2+fma+lzcnt+popcnt+avx512f+avx512bw+avx512dq+avx512vl",
            "x86_64+avx2+bmi1+bmi2+fma+lzcnt+popcnt",
        ))]
        $function
    )*};
}

pub(crate) use vectorised;

/// One side of a loop over two.
#[derive(Clone, Copy)]
pub(crate) enum Lane<'a, T> {
    Constant(T),
    Each(&'a [T]),
}

/// The rows in a word of a mask.
pub(crate) const WORD: usize = 64;
/// Bits are looked up for so many words at a time.
const STRIP_WORDS: usize = 8;
/// How many copies of a value [`repeat`] writes at once.
const COPIES: usize = 32;
/// How many running totals [`sum_runs`] keeps.
const STRIDE: usize = 8;

/// For each byte, the places of its set bits.
const PLACES_IN_BYTE: [[u8; 8]; 256] = {
    let mut table = [[0; 8]; 256];
    let mut byte = 0_usize;
    while byte < table.len() {
        let mut rest = byte;
        while rest != 0 {
            table[byte][(byte ^ rest).count_ones() as usize] = rest.trailing_zeros() as u8;
            rest &= rest - 1;
        }
        byte += 1;
    }
    table
};

/// A look-up in a table that a loop can do in vectors, with 32-bit indices. A place past the end gives the last value,
/// and so needs no branch. None if the table is empty.
#[inline(always)]
pub fn clamped<T: Copy>(table: &[T]) -> Option<impl Fn(u32) -> T + Copy> {
    let last = i32::try_from(table.len().checked_sub(1)?).expect("places have no sign") as u32;
    // SAFETY: the place is no more than the last.
    Some(move |place: u32| unsafe { *table.get_unchecked((place.min(last) & i32::MAX as u32) as usize) })
}

/// `collect`, which would not be inlined, and so would be compiled for the oldest machine.
#[inline(always)]
fn gather<T: ArrowNativeType>(items: impl ExactSizeIterator<Item = T>) -> ScalarBuffer<T> {
    let mut out = Vec::with_capacity(items.len());
    let mut written = 0;
    for (slot, item) in out.spare_capacity_mut().iter_mut().zip(items) {
        slot.write(item);
        written += 1;
    }
    // SAFETY: that many slots were written, from the first.
    unsafe { out.set_len(written) };
    out.into()
}

#[inline(always)]
pub(crate) fn pack(len: usize, truth: impl Fn(usize) -> bool) -> u64 {
    let mut word = 0;
    for bit in 0..len {
        word |= u64::from(truth(bit)) << bit;
    }
    word
}

#[inline(always)]
fn blend_into<T: ArrowNativeType>(out: &mut [T], mask: &BooleanBuffer, other: Lane<T>, flip: u64) {
    let words = mask.bit_chunks();
    for (index, (out, word)) in out.chunks_mut(WORD).zip(words.iter_padded()).enumerate() {
        let word = word ^ flip;
        match other {
            _ if word == 0 => {}
            // Vectors have no such elements, and a branch for each would often be mispredicted.
            _ if size_of::<T>() > size_of::<u64>() => {
                let mut word = word & u64::MAX >> (WORD - out.len());
                while word != 0 {
                    let bit = word.trailing_zeros() as usize;
                    out[bit] = match other {
                        Lane::Constant(value) => value,
                        Lane::Each(values) => values[index * WORD + bit],
                    };
                    word &= word - 1;
                }
            }
            Lane::Constant(value) => {
                for (bit, slot) in out.iter_mut().enumerate() {
                    *slot = if word >> (bit % WORD) & 1 == 1 { value } else { *slot };
                }
            }
            Lane::Each(values) => {
                for (bit, (slot, value)) in out.iter_mut().zip(&values[index * WORD..]).enumerate() {
                    *slot = if word >> (bit % WORD) & 1 == 1 { *value } else { *slot };
                }
            }
        }
    }
}

vectorised! {
    pub fn map<T: Copy, U: ArrowNativeType>(values: &[T], f: impl Fn(T) -> U) -> ScalarBuffer<U> {
        gather(values.iter().map(|value| f(*value)))
    }

    pub fn map_pairs<T: Copy, U: ArrowNativeType>(a: &[T], b: &[T], f: impl Fn(T, T) -> U) -> ScalarBuffer<U> {
        gather(a.iter().zip(b).map(|(a, b)| f(*a, *b)))
    }

    pub fn test<T: Copy>(values: &[T], f: impl Fn(T) -> bool) -> BooleanBuffer {
        let (chunks, rest) = values.as_chunks::<WORD>();
        let mut words = Vec::with_capacity(chunks.len() + 1);
        for chunk in chunks {
            words.push(pack(WORD, |bit| f(chunk[bit])));
        }
        words.push(pack(rest.len(), |bit| f(rest[bit])));
        BooleanBuffer::new(Buffer::from_vec(words), 0, values.len())
    }

    /// Of two slices of one length.
    pub fn test_pairs<T: Copy>(a: &[T], b: &[T], f: impl Fn(T, T) -> bool) -> BooleanBuffer {
        let ((chunks, rest), (others, other_rest)) = (a.as_chunks::<WORD>(), b.as_chunks::<WORD>());
        let mut words = Vec::with_capacity(chunks.len() + 1);
        for (chunk, other) in chunks.iter().zip(others) {
            words.push(pack(WORD, |bit| f(chunk[bit], other[bit])));
        }
        words.push(pack(rest.len(), |bit| f(rest[bit], other_rest[bit])));
        BooleanBuffer::new(Buffer::from_vec(words), 0, a.len())
    }

    /// `yes` where the mask is set, and `no` elsewhere.
    pub(crate) fn blend<T: ArrowNativeType>(mask: &BooleanBuffer, yes: Lane<T>, no: Lane<T>) -> ScalarBuffer<T> {
        let (mut out, other, flip) = match (yes, no) {
            (_, Lane::Each(values)) => (values.to_vec(), yes, 0),
            (Lane::Each(values), _) => (values.to_vec(), no, u64::MAX),
            (_, Lane::Constant(value)) => (vec![value; mask.len()], yes, 0),
        };
        blend_into(&mut out, mask, other, flip);
        out.into()
    }

    /// The least and the greatest; zeros, if there are none.
    pub fn extremes<T: Copy + Ord + Default>(values: &[T]) -> (T, T) {
        let first = values.first().copied().unwrap_or_default();
        let (mut min, mut max) = (first, first);
        for value in values {
            (min, max) = (min.min(*value), max.max(*value));
        }
        (min, max)
    }

    /// Moves each row's bit to the lowest place of its own word. A row past `end` has the bit there.
    ///
    /// Only as arguments are the slices known to lie apart, without which no vector instruction may gather from one.
    fn spread_bits(out: &mut [u32], rows: &[u32], words: &[u32], end: u32) {
        let Some(word) = clamped(words) else { return };
        for (out, row) in out.iter_mut().zip(rows) {
            let place = end.min(*row);
            *out = word(place / 32) >> (place % 32);
        }
    }

    /// Vector instructions can gather words, but not in the same loop as they pack bits. So it goes a strip at a time.
    fn take_words(taken: &mut [u64], rows: &[u32], words: &[u32], end: u32) {
        let mut strip = [0; STRIP_WORDS * WORD];
        for (taken, rows) in taken.chunks_mut(STRIP_WORDS).zip(rows.chunks(STRIP_WORDS * WORD)) {
            spread_bits(&mut strip, rows, words, end);
            for (taken, bits) in taken.iter_mut().zip(strip.as_chunks::<WORD>().0) {
                *taken = pack(WORD, |bit| bits[bit] & 1 != 0);
            }
        }
    }

    /// Fills `out` with each value up to its end, going on from the row `start`. Returns how many values are used up.
    ///
    /// Short runs would each cost a branch that cannot be foreseen. So a fixed number of copies is written, and the
    /// next run overwrites those that were too many. [`repeated`] is sound only because no row before the last end is
    /// missed.
    pub fn repeat<T: Copy>(values: &[T], ends: &[u32], start: usize, out: &mut [T]) -> usize {
        let mut at = 0;
        for (used, (&value, &end)) in values.iter().zip(ends).enumerate() {
            let end = end as usize - start;
            while at < end {
                let Some(copies) = out[at..].first_chunk_mut::<COPIES>() else {
                    out[at..].fill(value);
                    break;
                };
                *copies = [value; COPIES];
                // A vector that lies across two lines of the cache takes twice as long to write.
                at = (at + COPIES) / (COPIES / 2) * (COPIES / 2);
            }
            if end > out.len() {
                return used;
            }
            at = end;
        }
        values.len()
    }

    /// The wrapping sum of each run's values, in place of what `sums` held. The values are those of the rows from
    /// `start`, and the last run is cut short where they end. With a mask, each value is first ANDed with it.
    ///
    /// A loop for each run would end with a branch that cannot be foreseen. So every eighth value is added to the same
    /// one of eight running `totals`, a vector at a time. The eight totals just before any row then come to the sum of
    /// all values before it, and a run's sum is the difference between two such sums.
    pub fn sum_runs(
        values: &[i64],
        mask: Option<&[i64]>,
        ends: &[u32],
        start: usize,
        totals: &mut Vec<i64>,
        sums: &mut Vec<i64>,
    ) {
        totals.resize(totals.len().max(STRIDE + values.len()), 0);
        let (vectors, rest) = values.as_chunks::<STRIDE>();
        let outs = totals[STRIDE..].as_chunks_mut::<STRIDE>().0.iter_mut().zip(vectors);
        let mut total = [0_i64; STRIDE];
        if let Some(mask) = mask {
            for ((out, &vector), &mask) in outs.zip(mask.as_chunks::<STRIDE>().0) {
                for lane in 0..STRIDE {
                    total[lane] = total[lane].wrapping_add(vector[lane] & mask[lane]);
                }
                *out = total;
            }
        } else {
            for (out, &vector) in outs {
                for lane in 0..STRIDE {
                    total[lane] = total[lane].wrapping_add(vector[lane]);
                }
                *out = total;
            }
        }
        for row in values.len() - rest.len()..values.len() {
            totals[STRIDE + row] = totals[row].wrapping_add(values[row] & mask.map_or(-1, |mask| mask[row]));
        }
        sums.clear();
        let mut before = 0_i64;
        for &end in ends {
            let end = values.len().min(end as usize - start);
            let mut after = 0_i64;
            for total in &totals[end..end + STRIDE] {
                after = after.wrapping_add(*total);
            }
            sums.push(after.wrapping_sub(before));
            before = after;
            if end == values.len() {
                break;
            }
        }
    }

    /// Each run's values, combined in any order and perhaps more than once. `ends` has the row after each run's last.
    pub(crate) fn reduce_runs<T: Copy>(values: &[T], ends: &[u32], combine: impl Fn(T, T) -> T) -> Vec<T> {
        let mut reduced = Vec::with_capacity(ends.len());
        let mut start = 0;
        for &end in ends {
            let mut result = values[start];
            for value in &values[start..end as usize] {
                result = combine(result, *value);
            }
            reduced.push(result);
            start = end as usize;
        }
        reduced
    }

    /// Takes each run of values as `width` interleaved series, and combines each series into one value.
    pub(crate) fn reduce_interleaved<T: Copy>(values: &[T], width: usize, ends: &[u32], combine: impl Fn(T, T) -> T) -> Vec<T> {
        let mut reduced = Vec::with_capacity(ends.len() * width);
        let mut start = 0;
        for &end in ends {
            let (first, others) = values[start..end as usize].split_at(width);
            let before = reduced.len();
            reduced.extend_from_slice(first);
            for line in others.chunks_exact(width) {
                for (result, value) in reduced[before..].iter_mut().zip(line) {
                    *result = combine(*result, *value);
                }
            }
            start = end as usize;
        }
        reduced
    }

    /// The places of the set bits.
    pub fn set_places(bits: &BooleanBuffer) -> Vec<u32> {
        if let Some(places) = compress::set_places(bits, None) {
            return places;
        }
        let count = bits.count_set_bits();
        let mut all = Vec::with_capacity(count + 8);
        let places = all.spare_capacity_mut();
        let mut found = 0;
        let is_sparse = count < bits.len() / u8::BITS as usize;
        for (mut word, start) in bits.bit_chunks().iter_padded().zip((0_u32..).step_by(WORD)) {
            if is_sparse || word == 0 {
                while word != 0 {
                    places[found].write(start + word.trailing_zeros());
                    found += 1;
                    word &= word - 1;
                }
                continue;
            }
            // Eight places are written for each byte, and the next byte's overwrite those that were too many.
            for (byte, start) in word.to_le_bytes().into_iter().zip((start..).step_by(8)) {
                let own = PLACES_IN_BYTE[usize::from(byte)];
                let slots = places[found..].first_chunk_mut::<8>().expect("there is room for eight more");
                for place in 0..8 {
                    slots[place].write(start + u32::from(own[place]));
                }
                found += byte.count_ones() as usize;
            }
        }
        // SAFETY: a place was written for each bit that was found.
        unsafe { all.set_len(found) };
        all
    }

    /// Writes the values at these rows, of which there is room for all, and tells whether every row is one of theirs.
    fn gather_into<T: Copy>(out: &mut [MaybeUninit<T>], values: &[T], rows: &[u32]) -> bool {
        let Some(value) = clamped(values) else { return false };
        let mut last = 0;
        for (out, &row) in out.iter_mut().zip(rows) {
            out.write(value(row));
            last = last.max(row);
        }
        (last as usize) < values.len()
    }

    /// For each of some ascending places, how many bits before it are set.
    pub fn set_bits_before(bits: &BooleanBuffer, places: &[u32]) -> Vec<u32> {
        let mut words = Vec::with_capacity(bits.len() / WORD + 2);
        let mut count = 0;
        for word in bits.bit_chunks().iter_padded().chain([0]) {
            words.push((word, count));
            count += word.count_ones();
        }
        let mut counts = vec![0; places.len()];
        for (count, &place) in counts.iter_mut().zip(places) {
            let (word, before) = words[place as usize / WORD];
            *count = before + (word & !(u64::MAX << (place as usize % WORD))).count_ones();
        }
        counts
    }

    /// The caller has ruled out overflow.
    pub(crate) fn total(values: &[i64]) -> i64 {
        let mut sum = 0i64;
        for value in values {
            sum = sum.wrapping_add(*value);
        }
        sum
    }
}

pub(crate) fn zip<T: Copy, U: ArrowNativeType>(
    a: Lane<T>,
    b: Lane<T>,
    len: usize,
    f: impl Fn(T, T) -> U,
) -> ScalarBuffer<U> {
    match (a, b) {
        (Lane::Each(a), Lane::Each(b)) => map_pairs(a, b, f),
        (Lane::Each(a), Lane::Constant(b)) => map(a, move |a| f(a, b)),
        (Lane::Constant(a), Lane::Each(b)) => map(b, move |b| f(a, b)),
        (Lane::Constant(a), Lane::Constant(b)) => vec![f(a, b); len].into(),
    }
}

pub(crate) fn test_both<T: Copy>(a: Lane<T>, b: Lane<T>, len: usize, f: impl Fn(T, T) -> bool) -> BooleanBuffer {
    match (a, b) {
        (Lane::Each(a), Lane::Each(b)) => test_pairs(a, b, f),
        (Lane::Each(a), Lane::Constant(b)) => test(a, move |a| f(a, b)),
        (Lane::Constant(a), Lane::Each(b)) => test(b, move |b| f(a, b)),
        (Lane::Constant(a), Lane::Constant(b)) => uniform(f(a, b), len),
    }
}

pub(crate) fn uniform(truth: bool, len: usize) -> BooleanBuffer {
    if truth { BooleanBuffer::new_set(len) } else { BooleanBuffer::new_unset(len) }
}

/// Asks for the value at this place, if there is one, to be brought into the second-level cache.
#[inline(always)]
pub fn prefetch<T>(_values: &[T], _at: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 has the instruction, and whatever the address, it has no effect but on the cache.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(_values.as_ptr().wrapping_add(_at).cast());
    }
}

/// So many bits, of which those at these places are set. The places ascend.
pub fn set_only(places: &[u32], len: usize) -> BooleanBuffer {
    let mut words = vec![0_u64; len.div_ceil(WORD)];
    // The word is kept in a register, since reading it back would wait for the last write.
    let (mut word, mut last) = (0, 0);
    for &place in places {
        let index = place as usize / WORD;
        word = std::hint::select_unpredictable(index == last, word, 0) | 1 << (place as usize % WORD);
        (words[index], last) = (word, index);
    }
    BooleanBuffer::new(Buffer::from_vec(words), 0, len)
}

/// The codes at the mask's set bits, if they can be found without listing those.
pub fn compressed(codes: &[u32], mask: &BooleanBuffer) -> Option<ScalarBuffer<u32>> {
    compress::set_places(mask, Some(codes)).map(Into::into)
}

/// The values at these rows. None if one is past the end.
pub(crate) fn take_all<T: ArrowNativeType>(values: &[T], rows: &[u32]) -> Option<ScalarBuffer<T>> {
    let mut taken = Vec::with_capacity(rows.len());
    gather_into(taken.spare_capacity_mut(), values, rows).then(|| {
        // SAFETY: a value was written for each row.
        unsafe { taken.set_len(rows.len()) };
        taken.into()
    })
}

/// Each value as often as its run has rows. `ends` has the row after each run's last.
pub fn repeated<T: ArrowNativeType>(values: &[T], ends: &[u32]) -> ScalarBuffer<T> {
    assert!(values.len() == ends.len() && ends.is_sorted());
    let rows = ends.last().map_or(0, |end| *end as usize);
    let values: Vec<_> = values.iter().copied().map(MaybeUninit::new).collect();
    let mut all = Vec::with_capacity(rows);
    repeat(&values, ends, 0, &mut all.spare_capacity_mut()[..rows]);
    // SAFETY: the runs cover every row, and each was filled.
    unsafe { all.set_len(rows) };
    all.into()
}

/// The values at these rows, and `absent` for a row past the end.
pub fn take<T: ArrowNativeType>(values: &[T], rows: &[u32], absent: T) -> ScalarBuffer<T> {
    take_all(values, rows).unwrap_or_else(|| match clamped(values) {
        Some(value) => {
            map(rows, move |row| std::hint::select_unpredictable((row as usize) < values.len(), value(row), absent))
        }
        None => vec![absent; rows.len()].into(),
    })
}

/// The bits at these rows, and false for a row past the end.
pub fn take_bits(bits: &BooleanBuffer, rows: &[u32]) -> BooleanBuffer {
    let len = bits.len();
    if !(1..u32::MAX as usize).contains(&len) || len / WORD > rows.len() {
        return test(rows, |row| (row as usize) < len && bits.value(row as usize));
    }
    if len <= u32::BITS as usize {
        let word = bits.set_indices().fold(0_u64, |word, place| word | 1 << place);
        return test(rows, move |row| (row < u32::BITS) & (word as u32 >> (row % u32::BITS) & 1 != 0));
    }
    BitTable::new(bits).take(rows)
}

/// Bits that are ready to be looked up in vectors.
#[derive(Clone, Debug)]
pub struct BitTable {
    /// They end with at least one bit that is not set.
    words: Vec<u32>,
    len: u32,
}

impl BitTable {
    /// Of fewer than 2^32 bits.
    pub fn new(bits: &BooleanBuffer) -> BitTable {
        let halves = |word: u64| [word as u32, (word >> u32::BITS) as u32];
        let words = bits.bit_chunks().iter_padded().flat_map(halves).chain([0]).collect();
        BitTable { words, len: bits.len() as u32 }
    }

    /// The bits at these rows, and false for a row past the end.
    pub fn take(&self, rows: &[u32]) -> BooleanBuffer {
        let mut taken = vec![0; rows.len().div_ceil(WORD)];
        take_words(&mut taken, rows, &self.words, self.len);
        BooleanBuffer::new(Buffer::from_vec(taken), 0, rows.len())
    }
}
