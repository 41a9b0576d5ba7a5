//! Reading some strips of a stored column, and no others.

use exact::{Bounds, Outline, Part, SLACK_ROWS, TILE_ROWS, Type, Vector, lanes};

use super::bits::Bits;
use super::column::StoredColumn;
use super::packed::{BLOCK_ROWS, LANES, Packed, STRIPE_BYTES, word};
use super::prefetch::CACHE_LINE_BYTES;
use crate::strips::{self, STRIP_ROWS, Strip};

/// Bits are asked for so many blocks before they are unpacked.
const BLOCKS_AHEAD: usize = 2;
/// Where a block has fewer that are wanted, those in the same places of later ones probably are not.
const PREFETCHED_STRIPS_MIN: usize = 12;
/// Strips are scattered if they begin so many rows apart.
const SCATTERED_ROWS: usize = 4 * STRIP_ROWS;

/// The last block that had to be unpacked whole.
#[derive(Default)]
pub struct Unpacked {
    block: Option<usize>,
    values: Vec<i64>,
    /// Room for the low and the high bits of any other.
    halves: Vec<u32>,
    /// Room for a tile of a part that goes into another.
    floats: Vec<f64>,
}

impl Packed {
    /// The values of some rows, one after another.
    pub fn read_strips(&self, strips: &[Strip]) -> Vec<i64> {
        let (count, mut unpacked) = (strips::count(strips), Unpacked::default());
        let mut values = vec![0; count + STRIP_ROWS];
        self.read_integers(strips, &mut values, &mut unpacked);
        values.truncate(count);
        values
    }

    fn read_integers(&self, strips: &[Strip], out: &mut [i64], unpacked: &mut Unpacked) {
        vectorised! {
            fn read(packed: &Packed, strips: &[Strip], out: &mut [i64], unpacked: &mut Unpacked) {
                packed.read_wide(strips, out, unpacked, |same| same);
            }
        }
        read(self, strips, out, unpacked);
    }

    /// The same as floats, where there is room for a strip more.
    fn read_floats(&self, strips: &[Strip], out: &mut [f64], unpacked: &mut Unpacked) {
        vectorised! {
            fn read(packed: &Packed, strips: &[Strip], out: &mut [f64], unpacked: &mut Unpacked) {
                packed.read_wide(strips, out, unpacked, |value| value as f64);
            }
        }
        read(self, strips, out, unpacked);
    }

    /// Likewise as the bits of floats.
    fn read_words(&self, strips: &[Strip], out: &mut [f64], unpacked: &mut Unpacked) {
        vectorised! {
            fn read(packed: &Packed, strips: &[Strip], out: &mut [f64], unpacked: &mut Unpacked) {
                packed.read_wide(strips, out, unpacked, |value| f64::from_bits(value as u64));
            }
        }
        read(self, strips, out, unpacked);
    }

    /// Likewise their distances from a base, which must fit 32 bits.
    pub fn read_narrow(&self, base: i64, strips: &[Strip], mut out: &mut [u32], unpacked: &mut Unpacked) {
        for (index, strips) in self.by_block(strips) {
            let block = &self.blocks()[index];
            let written = match block.ascends() {
                true => self.read_ascending(index, strips, out, unpacked, |value| value.wrapping_sub(base) as u32),
                false => {
                    let range = (block.min.wrapping_sub(base) as u32, block.max.abs_diff(block.min) as u32);
                    unpack(self.planes(index).0, range, strips, out)
                }
            };
            out = &mut out[written..];
        }
    }

    #[inline(always)]
    fn read_wide<T>(&self, strips: &[Strip], mut out: &mut [T], unpacked: &mut Unpacked, convert: impl Fn(i64) -> T) {
        for (index, strips) in self.by_block(strips) {
            let block = &self.blocks()[index];
            if block.ascends() {
                let written = self.read_ascending(index, strips, out, unpacked, &convert);
                out = &mut out[written..];
                continue;
            }
            let ((low, high), min, span) = (self.planes(index), block.min, block.max.abs_diff(block.min));
            let value = |distance: u64| convert(min.wrapping_add_unsigned(distance.min(span)));
            let room = (strips.len() + 1) * STRIP_ROWS;
            unpacked.halves.resize(unpacked.halves.len().max(2 * room), 0);
            let (lows, highs) = unpacked.halves.split_at_mut(room);
            let own = out.split_off_mut(..unpack(low, (0, u32::MAX), strips, lows)).expect("there is room");
            if high.width == 0 {
                for (out, low) in own.iter_mut().zip(lows) {
                    *out = value((*low).into());
                }
            } else {
                unpack(high, (0, u32::MAX), strips, highs);
                for ((out, low), high) in own.iter_mut().zip(lows).zip(highs) {
                    *out = value(u64::from(*low) | u64::from(*high) << 32);
                }
            }
        }
    }

    /// Tells how many rows it has written.
    #[inline(always)]
    fn read_ascending<T>(
        &self,
        index: usize,
        strips: &[Strip],
        out: &mut [T],
        unpacked: &mut Unpacked,
        convert: impl Fn(i64) -> T,
    ) -> usize {
        if unpacked.block.replace(index) != Some(index) {
            self.read_block(index, &mut unpacked.values);
        }
        let mut written = 0;
        for strip in strips {
            let values = *unpacked.values[strip.start as usize % BLOCK_ROWS..].first_chunk().expect("it is padded");
            write_chosen(&mut out[written..], values, strip.mask, &convert);
            written += strip.count();
        }
        written
    }

    /// The strips of each block that has some.
    #[inline(always)]
    fn by_block<'a>(&'a self, mut strips: &'a [Strip]) -> impl Iterator<Item = (usize, &'a [Strip])> {
        // Each of some scattered strips is a cache miss, and those can all be on their way at once.
        if let [first, .., last] = strips
            && (last.start - first.start) as usize > strips.len() * SCATTERED_ROWS
        {
            for strip in strips.iter().take(TILE_ROWS) {
                let (low, high, _) = stripes_of(self.planes(strip.start as usize / BLOCK_ROWS).0, *strip);
                [low, high].iter().for_each(|own| lanes::prefetch(*own, 4 * strip.mask.trailing_zeros() as usize));
            }
        }
        std::iter::from_fn(move || {
            let index = strips.first()?.start as usize / BLOCK_ROWS;
            lanes::prefetch(self.blocks(), index + 2 * BLOCKS_AHEAD);
            let is_own = |strip: &Strip| strip.start as usize / BLOCK_ROWS == index;
            let is_all = strips.last().is_some_and(is_own);
            let count = if is_all { strips.len() } else { strips.iter().take_while(|strip| is_own(strip)).count() };
            Some((index, strips.split_off(..count)?))
        })
    }
}

#[inline(always)]
fn write_chosen<T: Copy, U>(out: &mut [U], values: [T; LANES], mut mask: u32, convert: impl Fn(T) -> U) {
    let out: &mut [U; LANES] = out.first_chunk_mut().expect("there is room for a strip more");
    if mask == u32::MAX {
        return (0..LANES).for_each(|lane| out[lane] = convert(values[lane]));
    }
    for out in &mut out[..mask.count_ones() as usize] {
        *out = convert(values[mask.trailing_zeros() as usize % LANES]);
        mask &= mask - 1;
    }
}

#[inline(always)]
fn stripes_of(bits: Bits<'_>, strip: Strip) -> (&[u8; STRIPE_BYTES], &[u8; STRIPE_BYTES], u32) {
    bits.stripes_of(strip.start as usize % BLOCK_ROWS / LANES)
}

/// Asks for about the same stripe of a later block.
#[inline(always)]
fn prefetch_after(stripe: &[u8; STRIPE_BYTES], bits: Bits) {
    let ahead = BLOCKS_AHEAD * bits.width * STRIPE_BYTES;
    lanes::prefetch(stripe, ahead);
    lanes::prefetch(stripe, ahead + CACHE_LINE_BYTES);
}

/// Writes the chosen rows of a plane, each brought down to `span` and added to `least`. Tells how many they are.
#[inline]
fn unpack(bits: Bits, (least, span): (u32, u32), strips: &[Strip], out: &mut [u32]) -> usize {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("popcnt") {
        // SAFETY: the machine has the instructions.
        return unsafe { unpack_in_registers(bits, least, span, strips, out) };
    }
    unpack_portably(bits, least, span, strips, out)
}

vectorised! {
    fn unpack_portably(bits: Bits<'_>, least: u32, span: u32, strips: &[Strip], out: &mut [u32]) -> usize {
        let mut written = 0;
        for &strip in strips {
            let ((low, high, shift), mut distances) = (stripes_of(bits, strip), [0; LANES]);
            prefetch_after(low, bits);
            for (lane, distance) in distances.iter_mut().enumerate() {
                *distance = span.min((word(low, lane) >> shift | word(high, lane) << 1 << (31 - shift)) & bits.mask());
            }
            write_chosen(&mut out[written..], distances, strip.mask, |distance| least.wrapping_add(distance));
            written += strip.mask.count_ones() as usize;
        }
        written
    }
}

/// With the instruction that picks out the chosen rows.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,popcnt")]
fn unpack_in_registers(bits: Bits, least: u32, span: u32, strips: &[Strip], out: &mut [u32]) -> usize {
    use std::arch::x86_64::*;
    let all = |value: u32| _mm512_set1_epi32(value as i32);
    // SAFETY: 64 bytes are a vector.
    let load = |stripe: &[u8; STRIPE_BYTES], half: usize| unsafe {
        _mm512_loadu_si512(stripe[64 * half..][..64].as_ptr().cast())
    };
    // SAFETY: so are sixteen values.
    let store = |out: &mut [u32], values| unsafe { _mm512_storeu_si512(out[..16].as_mut_ptr().cast(), values) };
    let (mask, least, span) = (all(bits.mask()), all(least), all(span));
    let values = |low, high, shift| {
        let both =
            _mm512_or_si512(_mm512_srlv_epi32(low, shift), _mm512_sllv_epi32(high, _mm512_sub_epi32(all(32), shift)));
        _mm512_add_epi32(_mm512_min_epu32(_mm512_and_si512(both, mask), span), least)
    };
    if strips.len() == BLOCK_ROWS / LANES && strips::are_full(strips) {
        let mut shift = all(0);
        for (row, out) in out[..BLOCK_ROWS].as_chunks_mut::<LANES>().0.iter_mut().enumerate() {
            let (low, high, _) = bits.stripes_of(row);
            prefetch_after(low, bits);
            store(out, values(load(low, 0), load(high, 0), shift));
            store(&mut out[16..], values(load(low, 1), load(high, 1), shift));
            shift = _mm512_and_si512(_mm512_add_epi32(shift, all(bits.width as u32)), all(31));
        }
        return BLOCK_ROWS;
    }
    let mut written = 0;
    for &strip in strips {
        let (low, high, shift) = stripes_of(bits, strip);
        if strips.len() >= PREFETCHED_STRIPS_MIN {
            prefetch_after(low, bits);
        }
        for (half, chosen) in [strip.mask as u16, (strip.mask >> 16) as u16].into_iter().enumerate() {
            // A half with no chosen row is not worth a cache miss.
            let half = half ^ usize::from(chosen == 0);
            let values = values(load(low, half), load(high, half), all(shift));
            store(&mut out[written..written + 16], _mm512_mask_compress_epi32(values, chosen, values));
            written += chosen.count_ones() as usize;
        }
    }
    written
}

impl StoredColumn {
    /// Some rows, of which there is at least one.
    pub fn read_strips(&self, strips: &[Strip]) -> Vector {
        let start = strips[0].span().start;
        let range = self.values.range_of(start, strips[strips.len() - 1].span().end - start);
        self.vector(range, |packed| packed.read_strips(strips).into())
    }

    /// What is known of all rows, if that takes no reading.
    pub fn bounds(&self) -> Option<Bounds> {
        let ends = (self.high.is_none() && self.ty != Type::Bool).then(|| self.extremes().remove(0))?;
        Some(Bounds { nullable: self.valid.is_some(), ..ends.bounds() })
    }

    /// The same, for a kernel.
    pub fn outline(&self) -> Option<Outline> {
        let wide = |(least, most): (i64, i64)| (i128::from(least), i128::from(most));
        let mut outline =
            Outline { nullable: self.valid.is_some(), ..Outline::fixed(self.values.range(), self.ty.scale()) };
        if let Some((least, most)) = self.high.as_ref().map(|high| wide(high.range())) {
            outline.digits = (outline.digits.0.checked_add(least << 64)?, outline.digits.1.checked_add(most << 64)?);
        }
        if let Some((scale, places)) = &self.places {
            (outline.scale, outline.places) = (*scale, wide(places.range()));
        }
        Some(outline)
    }

    /// Writes the digits of a tile's rows for a kernel, as [`exact::Definition::Narrow`] has them.
    pub fn read_narrow(
        &self,
        base: i64,
        tile: &[Strip],
        out: &mut [u32],
        [values, spare, valid, _]: &mut [Unpacked; 4],
    ) {
        self.values.read_narrow(base, tile, out, values);
        if let Some(packed) = &self.valid {
            spare.halves.resize(TILE_ROWS + SLACK_ROWS, 0);
            packed.read_narrow(0, tile, &mut spare.halves, valid);
            mark_nulls(out, &spare.halves);
        }
    }

    /// Writes a part of a tile's rows for a kernel.
    pub fn read_part(&self, part: Part, tile: &[Strip], out: &mut [f64], unpacked: &mut [Unpacked; 4]) {
        let [values, high, valid, places] = unpacked;
        let read = |packed: &Packed, out: &mut [f64], unpacked: &mut Unpacked| {
            packed.read_floats(tile, out, unpacked);
        };
        match part {
            Part::Places => self.places.iter().for_each(|(_, own)| read(own, out, places)),
            Part::Low => self.values.read_words(tile, out, values),
            Part::Digits => {
                read(&self.values, out, values);
                for (packed, unpacked, is_high) in [(&self.high, high, true), (&self.valid, valid, false)] {
                    let Some(packed) = packed else { continue };
                    let mut more = std::mem::take(&mut unpacked.floats);
                    more.resize(TILE_ROWS + SLACK_ROWS, 0.0);
                    read(packed, &mut more, unpacked);
                    complete(out, &more, is_high);
                    unpacked.floats = more;
                }
            }
        }
    }
}

vectorised! {
    /// Gives digits their high bits, or else their NULLs.
    fn complete(digits: &mut [f64], more: &[f64], is_high: bool) {
        let rows = digits.iter_mut().zip(more);
        match is_high {
            true => rows.for_each(|(digits, high)| *digits = exact::wide_float(*digits, *high)),
            false => rows.for_each(|(digits, valid)| *digits = if *valid == 0.0 { f64::NAN } else { *digits }),
        }
    }
}

vectorised! {
    fn mark_nulls(distances: &mut [u32], valid: &[u32]) {
        for (distance, valid) in distances.iter_mut().zip(valid) {
            *distance = if *valid == 0 { u32::MAX } else { *distance };
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::segment::packed::Packer;
    use crate::strips::RowSet;

    /// On a machine with AVX-512 this holds both versions to the values.
    #[test]
    fn any_rows_of_any_width_are_read() {
        let rng = &mut StdRng::seed_from_u64(1);
        for (width, ascends, share) in itertools::iproduct!(0..50, [false, true], [0.01, 0.7, 1.0]) {
            let mut values = Vec::from_iter((0..2500).map(|_| rng.random_range(0..1_i64 << width) - 77));
            if ascends {
                values.sort_unstable();
            }
            let mut packer = Packer::default();
            packer.extend(&values);
            let rows = Vec::from_iter((0..values.len()).filter(|_| rng.random_bool(share)));
            let (packed, strips) = (packer.finish(), RowSet::of_ranges(rows.iter().map(|row| *row..row + 1)).strips);
            let (integers, mut floats, mut narrow) = (packed.read_strips(&strips), [0.0; 2600], [0; 2600]);
            packed.read_floats(&strips, &mut floats, &mut Unpacked::default());
            packed.read_narrow(-77, &strips, &mut narrow, &mut Unpacked::default());
            for (place, row) in rows.into_iter().enumerate() {
                assert_eq!((integers[place], floats[place]), (values[row], values[row] as f64));
                assert!(width > 32 || i64::from(narrow[place]) - 77 == values[row]);
            }
            for (index, strips) in packed.by_block(&strips) {
                let (bits, mut twin) = (packed.planes(index).0, [0; 2600]);
                for (least, span) in [(5, 1 << 20), (0, u32::MAX)] {
                    let count = unpack_portably(bits, least, span, strips, &mut twin);
                    assert_eq!(unpack(bits, (least, span), strips, &mut narrow), count);
                    assert_eq!(narrow[..count], twin[..count]);
                }
            }
        }
    }
}
