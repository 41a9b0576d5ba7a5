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
//! A cell's sum comes from *running* sums, in which each row has been added to the one eight before it. The eight that
//! end at a row come to all words up to it. So a row costs an eighth of an addition, and a cell one load.

use crate::kernel::lanes::WORD;

/// Enough rows to dwarf the choosing of a step, and few enough for a program's tiles to fit the first-level cache.
pub const TILE_ROWS: usize = 1024;
/// How many values may be written past the last row.
pub const SLACK_ROWS: usize = 32;
/// A tile of [`ranks`] has a word for each of so many vectors, and then another for each.
pub(super) const RANKED_VECTORS: usize = TILE_ROWS / 8;
/// For a running maximum to forget the earlier stretches, each word has the number of its own from this bit on.
pub(super) const STRETCH_SHIFT: u32 = 52;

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
#[inline(always)]
pub(super) fn all_of(len: usize) -> Mask {
    if len == TILE_ROWS {
        return [u64::MAX; _];
    }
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

/// A tile that holds numbers of 32 bits.
#[inline(always)]
pub(super) fn narrow(tile: &[f64]) -> &[u32] {
    // SAFETY: any bits are a value of both types, and a float is aligned for both.
    unsafe { std::slice::from_raw_parts(tile.as_ptr().cast(), 2 * tile.len()) }
}

/// Likewise, to write them.
#[inline(always)]
pub fn narrow_mut(tile: &mut [f64]) -> &mut [u32] {
    // SAFETY: as above.
    unsafe { std::slice::from_raw_parts_mut(tile.as_mut_ptr().cast(), 2 * tile.len()) }
}

/// Writes the values whose bits are set, and tells how many they are. They have four or eight bytes each, come in
/// sixteens, and are no more than a tile's. `out` needs room for sixteen more.
pub fn keep<T: Copy>(out: &mut [T], values: &[T], mask: &Mask) -> usize {
    const { assert!(matches!(size_of::<T>(), 4 | 8)) };
    quickest!(keep(out, values, mask))
}

/// Which of the `fine` stretches begin a `coarse` one.
pub(super) fn starts_among(coarse: &Mask, fine: &Mask) -> Mask {
    quickest!(starts_among(coarse, fine))
}

/// Writes each value from one set bit until the next. The first is set. Both slices have room for whole sixteens.
pub(super) fn repeat(out: &mut [u32], values: &[u32], starts: &Mask) {
    quickest!(repeat(out, values, starts))
}

/// The rows whose value differs from the one before, and perhaps the first.
pub(super) fn changes(values: &[u32]) -> Mask {
    quickest!(changes(values.first_chunk().expect("it is a tile")))
}

/// Writes the first row of each stretch, and then `len` several times.
#[inline(always)]
pub(super) fn boundaries(out: &mut [u32], starts: &Mask, len: usize) {
    let many = |out: &mut [u32]| quickest!(places(out, starts));
    let count = if count(starts) > starts.len() / 4 { many(out) } else { portable::places(out, starts) };
    out[count..][..16].fill(len as u32);
}

/// The values of some rows, which come in eights. Plain loads are quicker than the instructions that gather, so this is
/// never compiled for those.
#[inline(never)]
pub(super) fn firsts(out: &mut [u32], values: &[u32], rows: &[u32]) {
    let values: &[u32; TILE_ROWS] = values.first_chunk().expect("it is a tile");
    for (out, rows) in out.as_chunks_mut::<8>().0.iter_mut().zip(rows.as_chunks::<8>().0) {
        out.iter_mut().zip(rows).for_each(|(out, row)| *out = values[*row as usize % TILE_ROWS]);
    }
}

/// Likewise a table's values at some places, which are words.
#[inline(never)]
pub(super) fn look_up(out: &mut [f64], places: &[f64], table: &[f64]) {
    for (out, places) in out.as_chunks_mut::<8>().0.iter_mut().zip(places.as_chunks::<8>().0) {
        out.iter_mut().zip(places).for_each(|(out, place)| *out = table[place.to_bits() as usize]);
    }
}

/// Writes what it takes to [`spread`] values. For each eight rows, that is a byte each for how many stretches after the
/// first of them it lies, and further on the stretch of that first. Row zero starts a stretch.
pub(super) fn ranks(out: &mut [f64], starts: &Mask, len: usize) {
    let (ranks, firsts) = out.split_at_mut(RANKED_VECTORS);
    quickest!(ranks(&mut ranks[..8 * len.div_ceil(WORD)], firsts, starts))
}

/// Gives each row the value of its stretch. The rows come in eights.
#[inline(never)]
pub(super) fn spread(out: &mut [f64], values: &[f64], ranks: &[f64]) {
    for ((out, ranks), first) in out.as_chunks_mut::<8>().0.iter_mut().zip(ranks).zip(&ranks[RANKED_VECTORS..]) {
        let values: &[f64; 8] = values[first.to_bits() as usize..].first_chunk().expect("a tile has slack");
        *out = match ranks.to_bits() {
            0 => [values[0]; 8],
            ranks => ranks.to_le_bytes().map(|rank| values[usize::from(rank % 8)]),
        };
    }
}

/// Writes eight zeros, and then the running sums or maxima of some words, which come in eights.
#[inline(always)]
pub(super) fn running(out: &mut [f64], words: &[f64], is_sum: bool) {
    let mut so_far = [0_u64; 8];
    out[..8].fill(0.0);
    for (out, words) in out[8..].as_chunks_mut::<8>().0.iter_mut().zip(words.as_chunks::<8>().0) {
        for (own, word) in so_far.iter_mut().zip(words) {
            *own = if is_sum { own.wrapping_add(word.to_bits()) } else { word.to_bits().max(*own) };
        }
        *out = so_far.map(f64::from_bits);
    }
}

/// From those, the wrapping sum or the greatest of each stretch. The stretches' ends come in eights.
pub(super) fn reduce(out: &mut [f64], running: &[f64], ends: &[u32], is_sum: bool) {
    fn reduce<const SUM: bool>(out: &mut [f64], running: &[f64], ends: &[u32]) {
        quickest!(reduce::<SUM>(out, running, ends))
    }
    if is_sum { reduce::<true>(out, running, ends) } else { reduce::<false>(out, running, ends) }
}

mod portable {
    use super::{Mask, STRETCH_SHIFT, TILE_ROWS};
    use crate::kernel::lanes::{self, WORD};

    lanes::vectorised! {
        pub fn changes(values: &[u32; TILE_ROWS + 1]) -> Mask {
            let (mut mask, mut carried) = (Mask::default(), 0);
            let pairs = values.as_chunks::<WORD>().0.iter().zip(values[1..].as_chunks::<WORD>().0);
            for (word, (own, next)) in mask.iter_mut().zip(pairs) {
                let ends = lanes::pack(WORD, |row| own[row] != next[row]);
                *word = ends << 1 | std::mem::replace(&mut carried, ends >> (WORD - 1));
            }
            mask
        }
    }

    pub fn starts_among(coarse: &Mask, fine: &Mask) -> Mask {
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

    pub fn repeat(out: &mut [u32], values: &[u32], starts: &Mask) {
        let mut seen = 0;
        for (at, out) in out.iter_mut().enumerate() {
            seen += (starts[at / WORD] >> (at % WORD) & 1) as usize;
            *out = values[seen - 1];
        }
    }

    /// For each byte and each of its bits, how many are set from the second up to that one.
    static RANKS: [u64; 256] = {
        let (mut ranks, mut at) = ([0; 256], 0_usize);
        while at < 256 * 8 {
            let (byte, bit) = (at / 8, at % 8);
            ranks[byte] |= ((byte & ((2 << bit) - 2)).count_ones() as u64) << (8 * bit);
            at += 1;
        }
        ranks
    };

    pub fn ranks(ranks: &mut [f64], firsts: &mut [f64], starts: &Mask) {
        let mut seen = 0;
        for ((ranks, first), bits) in ranks.iter_mut().zip(firsts).zip(starts.map(u64::to_le_bytes).as_flattened()) {
            let own = RANKS[usize::from(*bits)];
            seen += u64::from(bits & 1);
            (*ranks, *first) = (f64::from_bits(own), f64::from_bits(seen.saturating_sub(1)));
            seen += own >> 56;
        }
    }

    pub fn keep<T: Copy>(out: &mut [T], values: &[T], mask: &Mask) -> usize {
        write_set(out, &mask[..values.len().div_ceil(WORD)], |row| values[row])
    }

    #[inline(always)]
    pub fn places(out: &mut [u32], mask: &Mask) -> usize {
        write_set(out, mask, |row| row as u32)
    }

    #[inline(always)]
    fn write_set<T>(out: &mut [T], mask: &[u64], value: impl Fn(usize) -> T) -> usize {
        let mut written = 0;
        for (index, mut word) in mask.iter().copied().enumerate() {
            while word != 0 {
                out[written] = value(index * WORD + word.trailing_zeros() as usize);
                (written, word) = (written + 1, word & (word - 1));
            }
        }
        written
    }

    lanes::vectorised! {
        pub fn reduce<const SUM: bool>(out: &mut [f64], running: &[f64], ends: &[u32]) {
            let mut before = 0;
            for (out, end) in out.iter_mut().zip(ends) {
                let words = running[*end as usize..][..8].iter().map(|word| word.to_bits());
                let so_far = words.fold(0, if SUM { u64::wrapping_add } else { u64::max });
                let earlier = if SUM { std::mem::replace(&mut before, so_far) } else { so_far >> STRETCH_SHIFT << STRETCH_SHIFT };
                *out = f64::from_bits(so_far.wrapping_sub(earlier));
            }
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use super::{Mask, STRETCH_SHIFT, TILE_ROWS};

    pub fn is_present() -> bool {
        is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt")
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn load<T: Copy>(values: &[T]) -> __m512i {
        // SAFETY: so many values are a vector.
        unsafe { _mm512_loadu_si512(values[..64 / size_of::<T>()].as_ptr().cast()) }
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn store<T: Copy>(out: &mut [T], vector: __m512i) {
        // SAFETY: likewise, and it holds only numbers.
        unsafe { _mm512_storeu_si512(out[..64 / size_of::<T>()].as_mut_ptr().cast(), vector) }
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn keep<T: Copy>(out: &mut [T], values: &[T], mask: &Mask) -> usize {
        let (mut kept, lanes) = (0, 64 / size_of::<T>());
        for (values, first) in values.chunks_exact(lanes).zip((0..).step_by(lanes)) {
            let (values, bits) = (load(values), (mask[first / 64] >> (first % 64)) % (1 << lanes));
            let chosen = match lanes {
                8 => _mm512_mask_compress_epi64(values, bits as u8, values),
                _ => _mm512_mask_compress_epi32(values, bits as u16, values),
            };
            store(&mut out[kept..], chosen);
            kept += bits.count_ones() as usize;
        }
        kept
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn places(out: &mut [u32], mask: &Mask) -> usize {
        if is_x86_feature_detected!("avx512vbmi2") {
            // SAFETY: the machine has the instructions.
            return unsafe { places_by_byte(out, mask) };
        }
        let (mut kept, mut rows) = (0, _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15));
        for word in mask {
            for bits in [0, 16, 32, 48].map(|first| (word >> first) as u16) {
                store(&mut out[kept..kept + 16], _mm512_mask_compress_epi32(rows, bits, rows));
                (kept, rows) = (kept + bits.count_ones() as usize, _mm512_add_epi32(rows, _mm512_set1_epi32(16)));
            }
        }
        kept
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn changes(values: &[u32; TILE_ROWS + 1]) -> Mask {
        let (mut bytes, mut before) = ([[0; 8]; _], _mm512_setzero_si512());
        for (bits, values) in bytes.as_flattened_mut().as_chunks_mut().0.iter_mut().zip(values.as_chunks::<16>().0) {
            let own = load(values);
            *bits = _mm512_cmpneq_epi32_mask(own, _mm512_alignr_epi32::<15>(own, before)).to_le_bytes();
            before = own;
        }
        bytes.map(u64::from_le_bytes)
    }

    #[target_feature(enable = "bmi2,popcnt")]
    pub fn starts_among(coarse: &Mask, fine: &Mask) -> Mask {
        let (mut starts, mut before, mut pending) = ([0; TILE_ROWS / 64 + 1], 0, 0_u128);
        for (coarse, fine) in coarse.iter().zip(fine) {
            let after = before + fine.count_ones() as usize;
            pending |= u128::from(_pext_u64(*coarse, *fine)) << (before % 64);
            starts[before / 64] = pending as u64;
            pending = std::hint::select_unpredictable(after / 64 > before / 64, pending >> 64, pending);
            before = after;
        }
        starts[before / 64] = pending as u64;
        *starts.first_chunk().expect("it has a word more")
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn repeat(out: &mut [u32], values: &[u32], starts: &Mask) {
        let (mut seen, zeros) = (0, _mm512_setzero_si512());
        for (at, out) in out.as_chunks_mut::<16>().0.iter_mut().enumerate() {
            let bits = (starts[at / 4] >> (at % 4 * 16)) as u16;
            let mut later = _mm512_maskz_set1_epi32(bits & !1, 1);
            later = _mm512_add_epi32(later, _mm512_alignr_epi32::<15>(later, zeros));
            later = _mm512_add_epi32(later, _mm512_alignr_epi32::<14>(later, zeros));
            later = _mm512_add_epi32(later, _mm512_alignr_epi32::<12>(later, zeros));
            later = _mm512_add_epi32(later, _mm512_alignr_epi32::<8>(later, zeros));
            store(out, _mm512_permutexvar_epi32(later, load(&values[seen + usize::from(bits & 1) - 1..])));
            seen += bits.count_ones() as usize;
        }
    }

    /// As [`places`], a word at a time.
    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    fn places_by_byte(out: &mut [u32], mask: &Mask) -> usize {
        let (mut kept, bits) = (0, load(&std::array::from_fn::<_, 64, _>(|bit| bit as u8)));
        for (word, first) in mask.iter().zip((0..).step_by(64)) {
            let (mut chosen, end) = (_mm512_mask_compress_epi8(bits, *word, bits), kept + word.count_ones() as usize);
            loop {
                let rows = _mm512_cvtepu8_epi32(_mm512_castsi512_si128(chosen));
                store(&mut out[kept..kept + 16], _mm512_add_epi32(rows, _mm512_set1_epi32(first)));
                if kept + 16 >= end {
                    break;
                }
                (kept, chosen) = (kept + 16, _mm512_alignr_epi32::<4>(chosen, chosen));
            }
            kept = end;
        }
        kept
    }

    /// A product with ones sums up the bytes of a word.
    #[target_feature(enable = "avx512bw,avx512dq,popcnt")]
    pub fn ranks(ranks: &mut [f64], firsts: &mut [f64], starts: &Mask) {
        const ONES: u64 = u64::MAX / 255;
        let (mut before, mut counted) = (0, !1);
        for ((ranks, firsts), word) in
            ranks.as_chunks_mut::<8>().0.iter_mut().zip(firsts.as_chunks_mut::<8>().0).zip(starts)
        {
            let word = word & std::mem::replace(&mut counted, u64::MAX);
            let own = _mm512_mullo_epi64(_mm512_maskz_set1_epi8(word & !ONES, 1), _mm512_set1_epi8(1));
            let later = _mm_cvtsi128_si64(_mm512_cvtepi64_epi8(_mm512_srli_epi64::<56>(own))) as u64;
            let begun = _mm_cvtsi64_si128(((later << 8) + (word & ONES)).wrapping_mul(ONES) as i64);
            store(ranks, own);
            store(firsts, _mm512_add_epi64(_mm512_cvtepu8_epi64(begun), _mm512_set1_epi64(before)));
            before += i64::from(word.count_ones());
        }
    }

    /// Eight vectors are folded at once, each into one lane of the result.
    #[target_feature(enable = "avx512f,popcnt")]
    pub fn reduce<const SUM: bool>(out: &mut [f64], running: &[f64], ends: &[u32]) {
        let running = &running[..TILE_ROWS + 8];
        let with = |a, b| if SUM { _mm512_add_epi64(a, b) } else { _mm512_max_epu64(a, b) };
        let halves = |a, b| with(_mm512_shuffle_i64x2::<0x88>(a, b), _mm512_shuffle_i64x2::<0xDD>(a, b));
        let mut before = _mm512_setzero_si512();
        for (out, ends) in out.as_chunks_mut::<8>().0.iter_mut().zip(ends.as_chunks::<8>().0) {
            let pair = |first: usize| {
                let at = |at: usize| load(&running[(ends[at] as usize).min(TILE_ROWS)..]);
                let (a, b) = (at(first), at(first + 1));
                with(_mm512_unpacklo_epi64(a, b), _mm512_unpackhi_epi64(a, b))
            };
            let so_far = halves(halves(pair(0), pair(2)), halves(pair(4), pair(6)));
            let own = match SUM {
                true => _mm512_sub_epi64(so_far, _mm512_alignr_epi64::<7>(so_far, before)),
                false => _mm512_and_si512(so_far, _mm512_set1_epi64((1 << STRETCH_SHIFT) - 1)),
            };
            store(out, own);
            before = so_far;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// On a machine with AVX-512 this holds both versions to the definitions.
    #[test]
    fn moves_between_grains_are_as_defined() {
        const SIZE: usize = TILE_ROWS + SLACK_ROWS;
        let rng = &mut StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let (len, share) = (rng.random_range(1..=TILE_ROWS), *[0.0, 0.02, 0.3, 1.0].choose(rng).unwrap());
            let mut edges = Vec::from_iter((0..len as u32).filter(|row| *row == 0 || rng.random_bool(share)));
            let (count, padded, mut starts) = (edges.len(), len.next_multiple_of(SLACK_ROWS), Mask::default());
            edges.iter().for_each(|row| starts[*row as usize / WORD] |= 1 << (*row as usize % WORD));
            let numbers: [u32; SIZE] =
                std::array::from_fn(|row| edges.partition_point(|own| *own <= row as u32) as u32 - 1);
            for mut found in [changes(&numbers), portable::changes(numbers.first_chunk().unwrap())] {
                found[0] |= 1;
                assert_eq!(found, starts);
            }

            let words: [u64; SIZE] = std::array::from_fn(|_| rng.random_range(0..1 << 51));
            let (halves, mut wide, mut short) = (words.map(|word| word as u32), [[0; SIZE]; 2], [[0; SIZE]; 3]);
            keep(&mut wide[0], &words[..padded], &starts);
            portable::keep(&mut wide[1], &words[..padded], &starts);
            let [ends, kept, picked] = &mut short;
            keep(kept, &halves[..padded], &starts);
            boundaries(ends, &starts, len);
            firsts(picked, &halves, &ends[..count.next_multiple_of(8)]);
            for (at, word) in edges.iter().map(|row| words[*row as usize]).enumerate() {
                assert_eq!(([wide[0][at], wide[1][at]], [kept[at], picked[at]]), ([word; 2], [word as u32; 2]));
            }

            let coarse = starts.map(|word| word & rng.random::<u64>());
            assert_eq!(starts_among(&coarse, &starts), portable::starts_among(&coarse, &starts));
            for repeat in [repeat, portable::repeat] {
                repeat(&mut kept[..padded], &halves, &starts);
                assert!((0..len).all(|row| kept[row] == halves[numbers[row] as usize]));
            }

            let [mut helper, mut out, mut twin] = [[0.0; SIZE]; 3];
            ranks(&mut helper, &starts, len);
            let (ranks, firsts) = twin.split_at_mut(RANKED_VECTORS);
            portable::ranks(ranks, firsts, &starts);
            assert!(
                (0..len.div_ceil(8))
                    .flat_map(|at| [at, at + RANKED_VECTORS])
                    .all(|at| twin[at].to_bits() == helper[at].to_bits())
            );
            spread(&mut out[..padded], &words.map(f64::from_bits), &helper);
            assert!((0..len).all(|row| out[row].to_bits() == words[numbers[row] as usize]));

            edges.push(len as u32);
            for is_sum in [true, false] {
                let number = |row: usize| if is_sum { 0 } else { u64::from(numbers[row]) << STRETCH_SHIFT };
                let marked = Vec::from_iter((0..padded).map(|row| f64::from_bits(words[row] + number(row))));
                let ends = &ends[1..=count.next_multiple_of(8)];
                running(&mut helper, &marked, is_sum);
                reduce(&mut out, &helper, ends, is_sum);
                (if is_sum { portable::reduce::<true> } else { portable::reduce::<false> })(&mut twin, &helper, ends);
                for (at, rows) in edges.windows(2).enumerate() {
                    let own = words[rows[0] as usize..rows[1] as usize].iter().copied();
                    let expected = if is_sum { own.sum() } else { own.max().unwrap() };
                    assert_eq!([out[at].to_bits(), twin[at].to_bits()], [expected; 2]);
                }
            }
        }
    }
}
