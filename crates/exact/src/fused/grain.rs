//! How often a value changes among a tile's rows, and the moves between one such grain and another.
//!
//! Terms are sorted by their codes, so neighbours agree in most of them. A *cell* is a stretch of rows that agree in all
//! the codes that seldom change, and a *run* one that agrees in those that change most seldom. Both are found as a tile
//! is read, by comparing neighbours, so they are as long as the codes that this one plan reads allow.
//!
//! ```text
//! customer    7   7   7   7   9   9      run starts   1 0 0 0 1 0
//! kind        0   0   0   1   0   0      cell starts  1 0 0 1 1 0
//! rate        3           5   2          worked out once a cell, and then spread over its rows
//! ```
//!
//! Each move takes a few instructions for eight rows and has no branch, however short the cells are. Where a tile has
//! only a few, it goes stretch by stretch instead.

use std::ops::Range;

use crate::kernel::lanes::WORD;

/// Enough rows to dwarf the choosing of a step, and few enough for a program's tiles to fit the first-level cache.
pub const TILE_ROWS: usize = 512;
/// How many values may be written past the last row.
pub const SLACK_ROWS: usize = 32;

/// From the coarsest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Grain {
    Run,
    Cell,
    Row,
}

/// A bit for each of a tile's rows.
pub type Mask = [u64; TILE_ROWS / WORD];

/// The first so many rows.
pub(super) fn all_of(len: usize) -> Mask {
    std::array::from_fn(|word| ((1_u128 << len.saturating_sub(word * WORD).min(WORD)) - 1) as u64)
}

#[inline(always)]
pub(super) fn count(mask: &Mask) -> usize {
    mask.iter().map(|word| word.count_ones() as usize).sum()
}

#[inline(always)]
pub fn is_empty(mask: &Mask) -> bool {
    mask.iter().fold(0, |any, word| any | word) == 0
}

#[inline(always)]
fn bit(mask: &Mask, row: usize) -> usize {
    (mask[row / WORD] >> (row % WORD)) as usize & 1
}

/// Which of the `fine` stretches begin a `coarse` one.
#[inline(always)]
pub(super) fn starts_among(coarse: &Mask, fine: &Mask) -> Mask {
    let (mut starts, mut before) = (Mask::default(), 0);
    for (mut coarse, fine) in coarse.iter().copied().zip(fine) {
        while coarse != 0 {
            let place = before + (fine & !(u64::MAX << coarse.trailing_zeros())).count_ones() as usize;
            starts[place / WORD] |= 1 << (place % WORD);
            coarse &= coarse - 1;
        }
        before += fine.count_ones() as usize;
    }
    starts
}

/// The rows of those that are `chosen` among so many stretches.
pub(super) fn rows_of(chosen: &Mask, stretches: usize, starts: &Mask, len: usize) -> Mask {
    let (mut rows, mut seen) = (Mask::default(), 0);
    if chosen.iter().zip(all_of(stretches)).all(|(chosen, all)| chosen & all == 0) {
        return rows;
    }
    for row in 0..len {
        seen += bit(starts, row);
        rows[row / WORD] |= (bit(chosen, seen - 1) as u64) << (row % WORD);
    }
    rows
}

/// Calls a function of `avx512` if the machine can, and its namesake in `portable` if not.
macro_rules! quickest {
    ($function:ident$(::<$flag:ident>)?($($arg:expr),*)) => {{
        #[cfg(target_arch = "x86_64")]
        if avx512::is_present() {
            // SAFETY: the machine has the instructions.
            return unsafe { avx512::$function$(::<$flag>)?($($arg),*) };
        }
        portable::$function$(::<$flag>)?($($arg),*)
    }};
}

/// Writes the values whose bits are set, and tells how many they are. They have eight bytes each, come in eights, and
/// are no more than a tile's. `out` needs room for eight more.
pub fn keep<T: Copy>(out: &mut [T], values: &[T], mask: &Mask) -> usize {
    const { assert!(size_of::<T>() == size_of::<u64>()) };
    quickest!(keep(out, values, mask))
}

/// The rows whose value differs from the one before. There must be a value past the tile's last row.
pub(super) fn changes(values: &[f64]) -> Mask {
    let ends = differences(values, &values[1..]);
    std::array::from_fn(|word| ends[word] << 1 | word.checked_sub(1).map_or(0, |before| ends[before] >> (WORD - 1)))
}

/// The rows in which two tiles have different bits.
pub(super) fn differences(a: &[f64], b: &[f64]) -> Mask {
    quickest!(differences(&a[..TILE_ROWS], &b[..TILE_ROWS]))
}

/// Visits the rows of each stretch, of which the last ends at `len`.
#[inline(always)]
pub(super) fn for_each_stretch(starts: &Mask, len: usize, mut visit: impl FnMut(usize, Range<usize>)) {
    let (mut stretch, mut start) = (0, 0);
    for (index, &word) in starts.iter().enumerate() {
        let mut word = word & !u64::from(index == 0);
        while word != 0 {
            let end = index * WORD + word.trailing_zeros() as usize;
            visit(stretch, start..end);
            (stretch, start, word) = (stretch + 1, end, word & (word - 1));
        }
    }
    visit(stretch, start..len);
}

/// Gives each row the value of its stretch. The rows come in eights, and the first starts a stretch.
pub(super) fn spread(out: &mut [f64], values: &[f64], starts: &Mask) {
    quickest!(spread(out, values, starts))
}

/// The wrapping sum, or the greatest, of the words in each stretch of `len` rows. For the greatest, none is negative.
pub(super) fn reduce<const SUM: bool>(out: &mut [f64], words: &[f64], starts: &Mask, len: usize) {
    let next = |word: usize| starts.get(word + 1).map_or(0, |next| next << (WORD - 1));
    let mut ends: Mask = std::array::from_fn(|word| starts[word] >> 1 | next(word));
    ends[(len - 1) / WORD] |= 1 << ((len - 1) % WORD);
    quickest!(reduce::<SUM>(out, &words[..len.next_multiple_of(8)], starts, &ends))
}

/// The table's values at some places, which are words and come in eights.
pub(super) fn look_up(out: &mut [f64], places: &[f64], table: &[f64]) {
    quickest!(look_up(out, places, table))
}

mod portable {
    use super::{Mask, bit};
    use crate::kernel::lanes::{self, WORD};

    lanes::vectorised! {
        pub fn differences(a: &[f64], b: &[f64]) -> Mask {
            let mut mask = Mask::default();
            for (word, (a, b)) in mask.iter_mut().zip(a.as_chunks::<WORD>().0.iter().zip(b.as_chunks::<WORD>().0)) {
                *word = lanes::pack(WORD, |row| a[row].to_bits() != b[row].to_bits());
            }
            mask
        }
    }

    pub fn keep<T: Copy>(out: &mut [T], values: &[T], mask: &Mask) -> usize {
        let mut kept = 0;
        for (mut word, values) in mask.iter().copied().zip(values.chunks(WORD)) {
            while word != 0 {
                out[kept] = values[word.trailing_zeros() as usize];
                kept += 1;
                word &= word - 1;
            }
        }
        kept
    }

    pub fn spread(out: &mut [f64], values: &[f64], starts: &Mask) {
        let mut seen = 0;
        for (out, bits) in out.as_chunks_mut::<8>().0.iter_mut().zip(starts.iter().flat_map(|word| word.to_le_bytes()))
        {
            if bits == 0 {
                *out = [values[seen - 1]; 8];
                continue;
            }
            for (row, out) in out.iter_mut().enumerate() {
                seen += usize::from(bits >> row & 1);
                *out = values[seen - 1];
            }
        }
    }

    pub fn reduce<const SUM: bool>(out: &mut [f64], words: &[f64], starts: &Mask, ends: &Mask) {
        let (mut done, mut so_far) = (0, 0_u64);
        for (row, word) in words.iter().enumerate() {
            so_far &= (bit(starts, row) as u64).wrapping_sub(1);
            so_far = if SUM { so_far.wrapping_add(word.to_bits()) } else { so_far.max(word.to_bits()) };
            out[done] = f64::from_bits(so_far);
            done += bit(ends, row);
        }
    }

    /// Plain loads are quicker than the instructions that gather, so this is never compiled for those.
    #[inline(never)]
    pub fn look_up(out: &mut [f64], places: &[f64], table: &[f64]) {
        for (out, places) in out.as_chunks_mut::<8>().0.iter_mut().zip(places.as_chunks::<8>().0) {
            for (out, place) in out.iter_mut().zip(places) {
                *out = table[place.to_bits() as usize];
            }
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use super::Mask;

    /// For each byte and each of its bits, how many are set from the second up to that one.
    const RANKS: [u64; 256] = {
        let (mut ranks, mut at) = ([0; 256], 0_usize);
        while at < 256 * 8 {
            let (byte, bit) = (at / 8, at % 8);
            ranks[byte] |= ((byte & ((2 << bit) - 2)).count_ones() as u64) << (8 * bit);
            at += 1;
        }
        ranks
    };

    pub fn is_present() -> bool {
        is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("popcnt")
    }

    fn bytes(mask: &Mask) -> &[u8; size_of::<Mask>()] {
        // SAFETY: the sizes are the same, and any bytes are bytes.
        unsafe { &*mask.as_ptr().cast() }
    }

    #[target_feature(enable = "avx512f")]
    fn load<T: Copy>(values: &[T]) -> __m512i {
        // SAFETY: eight values of eight bytes are a vector.
        unsafe { _mm512_loadu_si512(values[..8].as_ptr().cast()) }
    }

    #[target_feature(enable = "avx512f")]
    fn store<T: Copy>(out: &mut [T], vector: __m512i) {
        // SAFETY: likewise, and it holds only numbers.
        unsafe { _mm512_storeu_si512(out[..8].as_mut_ptr().cast(), vector) }
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn keep<T: Copy>(out: &mut [T], values: &[T], mask: &Mask) -> usize {
        let mut kept = 0;
        for (values, &bits) in values.as_chunks::<8>().0.iter().zip(bytes(mask)) {
            let values = load(values);
            store(&mut out[kept..], _mm512_mask_compress_epi64(values, bits, values));
            kept += bits.count_ones() as usize;
        }
        kept
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn spread(out: &mut [f64], values: &[f64], starts: &Mask) {
        let mut seen = 0;
        for (out, &bits) in out.as_chunks_mut::<8>().0.iter_mut().zip(bytes(starts)) {
            let ranks = _mm512_cvtepu8_epi64(_mm_cvtsi64_si128(RANKS[usize::from(bits)] as i64));
            store(out, _mm512_permutexvar_epi64(ranks, load(&values[seen + usize::from(bits & 1) - 1..])));
            seen += bits.count_ones() as usize;
        }
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn differences(a: &[f64], b: &[f64]) -> Mask {
        let mut bytes = [[0; 8]; _];
        for (byte, first) in bytes.as_flattened_mut().iter_mut().zip((0..).step_by(8)) {
            *byte = _mm512_cmpneq_epi64_mask(load(&a[first..]), load(&b[first..]));
        }
        bytes.map(u64::from_le_bytes)
    }

    /// Three shifts give each row the result of its stretch so far, and those of the last rows are kept.
    #[target_feature(enable = "avx512f,popcnt")]
    pub fn reduce<const SUM: bool>(out: &mut [f64], words: &[f64], starts: &Mask, ends: &Mask) {
        let with =
            |a, rows, b| if SUM { _mm512_mask_add_epi64(a, rows, a, b) } else { _mm512_mask_max_epu64(a, rows, a, b) };
        let zero = _mm512_setzero_si512();
        let (mut done, mut carried) = (0, zero);
        for ((words, &starts), &ends) in words.as_chunks::<8>().0.iter().zip(bytes(starts)).zip(bytes(ends)) {
            let (mut own, second) = (load(words), !starts);
            let third = second & second << 1;
            own = with(own, second, _mm512_alignr_epi64::<7>(own, zero));
            own = with(own, third, _mm512_alignr_epi64::<6>(own, zero));
            own = with(own, third & third << 2, _mm512_alignr_epi64::<4>(own, zero));
            let whole = with(own, starts.wrapping_sub(1) & !starts, carried);
            let last = _mm512_permutexvar_epi64(_mm512_set1_epi64(7), own);
            carried = with(last, (u32::from(starts).wrapping_sub(1) >> 8) as u8, carried);
            store(&mut out[done..], _mm512_mask_compress_epi64(whole, ends, whole));
            done += ends.count_ones() as usize;
        }
    }

    /// A table of up to 64 values lies in registers.
    #[target_feature(enable = "avx512f,popcnt")]
    pub fn look_up(out: &mut [f64], places: &[f64], table: &[f64]) {
        match table.len() {
            ..=16 => look_up_in::<1>(out, places, table),
            17..=32 => look_up_in::<2>(out, places, table),
            33..=64 => look_up_in::<4>(out, places, table),
            _ => super::portable::look_up(out, places, table),
        }
    }

    #[target_feature(enable = "avx512f,popcnt")]
    fn look_up_in<const PAIRS: usize>(out: &mut [f64], places: &[f64], table: &[f64]) {
        let mut pairs = [[_mm512_setzero_si512(); 2]; PAIRS];
        for (register, values) in pairs.as_flattened_mut().iter_mut().zip(table.chunks(8)) {
            // SAFETY: only the values that there are are read.
            *register = unsafe { _mm512_maskz_loadu_epi64(u8::MAX >> (8 - values.len()), values.as_ptr().cast()) };
        }
        for (out, places) in out.as_chunks_mut::<8>().0.iter_mut().zip(places.as_chunks::<8>().0) {
            let (places, mut values) = (load(places), _mm512_setzero_si512());
            for (pair, [low, high]) in pairs.into_iter().enumerate() {
                let reaching = _mm512_cmpge_epu64_mask(places, _mm512_set1_epi64(16 * pair as i64));
                values = _mm512_mask_blend_epi64(reaching, values, _mm512_permutex2var_epi64(low, places, high));
            }
            store(out, values);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    type Write<'a> = &'a dyn Fn(&mut [f64]);

    /// On a machine with AVX-512 this holds both versions to the definitions.
    #[test]
    fn moves_between_grains_are_as_defined() {
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let (len, share) = (rng.random_range(1..=TILE_ROWS), *[0.0, 0.02, 0.3, 1.0].choose(rng).unwrap());
            let (padded, mut starts, mut ends) = (len.next_multiple_of(8), Mask::default(), Mask::default());
            let firsts = Vec::from_iter((0..len).filter(|row| *row == 0 || rng.random_bool(share)));
            let stretches = Vec::from_iter(firsts.iter().zip(firsts[1..].iter().chain([&len])).map(|(a, b)| *a..*b));
            for rows in &stretches {
                starts[rows.start / WORD] |= 1 << (rows.start % WORD);
                ends[(rows.end - 1) / WORD] |= 1 << ((rows.end - 1) % WORD);
            }
            let size = rng.random_range(1..80);
            let words = Vec::from_iter((0..TILE_ROWS + 8).map(|_| rng.random_range(0..size)));
            let values = Vec::from_iter(words.iter().copied().map(f64::from_bits));
            let check = |expected: Vec<u64>, both: [Write; 2]| {
                for write in both {
                    let mut out = vec![0.0; TILE_ROWS + 8];
                    write(&mut out);
                    assert!(out.iter().zip(&expected).all(|(got, expected)| got.to_bits() == *expected));
                }
            };
            let each = || stretches.iter().map(|rows| words[rows.clone()].iter().copied());
            check(
                firsts.iter().map(|row| words[*row]).collect(),
                [&|out| _ = keep(out, &values[..padded], &starts), &|out| _ = portable::keep(out, &values, &starts)],
            );
            check(
                stretches.iter().zip(&words).flat_map(|(rows, word)| vec![*word; rows.len()]).collect(),
                [&|out| spread(&mut out[..padded], &values, &starts), &|out| portable::spread(out, &values, &starts)],
            );
            check(
                each().map(Iterator::sum).collect(),
                [&|out| reduce::<true>(out, &values, &starts, len), &|out| {
                    portable::reduce::<true>(out, &values[..padded], &starts, &ends)
                }],
            );
            check(
                each().flat_map(Iterator::max).collect(),
                [&|out| reduce::<false>(out, &values, &starts, len), &|out| {
                    portable::reduce::<false>(out, &values[..padded], &starts, &ends)
                }],
            );
            let table = &values[..size as usize];
            check(
                words.iter().map(|word| words[*word as usize]).collect(),
                [&|out| look_up(out, &values, table), &|out| portable::look_up(out, &values, table)],
            );
        }
    }
}
