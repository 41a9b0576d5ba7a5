//! Reading some strips of a stored column, and no others.

use exact::{Bounds, Outline, Part, SLACK_ROWS, TILE_ROWS, Type, Vector, lanes};

use super::bits::Bits;
use super::column::StoredColumn;
use super::packed::{BLOCK_ROWS, LANES, Packed, STRIPE_BYTES, word};
use super::prefetch::CACHE_LINE_BYTES;
use crate::strips::{self, STRIP_ROWS, Strip};

/// Bits are asked for this far ahead of those that are unpacked, which is a tile or two.
const BYTES_AHEAD: usize = 2048;
/// Strips are scattered if they begin so many rows apart.
const SCATTERED_ROWS: usize = 4 * STRIP_ROWS;

/// The last block that had to be unpacked whole.
#[derive(Default)]
pub struct Unpacked {
    block: Option<usize>,
    values: Vec<i64>,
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
        #[cfg(target_arch = "x86_64")]
        if avx512::is_present() {
            // SAFETY: the machine has the instructions.
            return unsafe { avx512::unpack_integers(self, strips, out, unpacked) };
        }
        unpack_integers(self, strips, out, unpacked);
    }

    /// The same as floats, where there is room for a strip more.
    pub fn read_floats(&self, strips: &[Strip], out: &mut [f64], unpacked: &mut Unpacked) {
        #[cfg(target_arch = "x86_64")]
        if avx512::is_present() {
            // SAFETY: the machine has the instructions.
            return unsafe { avx512::unpack_floats(self, strips, out, unpacked) };
        }
        unpack_floats(self, strips, out, unpacked);
    }

    /// `write` unpacks the chosen rows of one strip of a block, whose distances are no more than the number given.
    #[inline(always)]
    fn unpack<T>(
        &self,
        mut strips: &[Strip],
        (mut out, unpacked): (&mut [T], &mut Unpacked),
        convert: impl Fn(i64) -> T,
        write: impl Fn(Bits, u32, Strip, &mut [T; LANES]),
    ) {
        // Each of some scattered strips is a cache miss, and those can all be on their way at once.
        if let [first, .., last] = strips
            && (last.start - first.start) as usize > strips.len() * SCATTERED_ROWS
        {
            for strip in strips.iter().take(TILE_ROWS) {
                let Some(bits) = self.bits(strip.start as usize / BLOCK_ROWS) else { continue };
                let (low, high, _) = bits.stripes_of(strip.start as usize % BLOCK_ROWS / LANES);
                [low, high]
                    .iter()
                    .for_each(|stripe| lanes::prefetch(*stripe, 4 * strip.mask.trailing_zeros() as usize));
            }
        }
        while let Some(index) = strips.first().map(|strip| strip.start as usize / BLOCK_ROWS) {
            let (block, bits) = (&self.blocks()[index], self.bits(index));
            let span = u32::try_from(block.max.abs_diff(block.min)).unwrap_or(u32::MAX);
            if block.ascends() && unpacked.block.replace(index) != Some(index) {
                self.read_block(index, &mut unpacked.values);
            }
            let end = ((index + 1) * BLOCK_ROWS) as u32;
            let is_all = strips[strips.len() - 1].start < end;
            let (own, later) =
                strips.split_at(if is_all { strips.len() } else { strips.partition_point(|own| own.start < end) });
            let room = "there is room for a strip more";
            if let Some(bits) = bits {
                for &strip in own {
                    write(bits, span, strip, out.first_chunk_mut().expect(room));
                    out = &mut out[strip.mask.count_ones() as usize..];
                }
            } else {
                for strip in own {
                    let row = strip.start as usize % BLOCK_ROWS;
                    let values = match block.ascends() {
                        true => *unpacked.values[row..].first_chunk().expect("it is padded"),
                        false => self.wide_strip(index, row / LANES),
                    };
                    write_chosen(out.first_chunk_mut().expect(room), values, strip.mask, &convert);
                    out = &mut out[strip.mask.count_ones() as usize..];
                }
            }
            strips = later;
        }
    }
}

#[inline(always)]
fn write_chosen<T: Copy, U>(out: &mut [U; LANES], values: [T; LANES], mut mask: u32, convert: impl Fn(T) -> U) {
    if mask == u32::MAX {
        return (0..LANES).for_each(|lane| out[lane] = convert(values[lane]));
    }
    for out in &mut out[..mask.count_ones() as usize] {
        *out = convert(values[mask.trailing_zeros() as usize % LANES]);
        mask &= mask - 1;
    }
}

/// As [`Bits::stripes_of`], and asks for later ones.
#[inline(always)]
fn stripes_of(bits: Bits<'_>, strip: Strip) -> (&[u8; STRIPE_BYTES], &[u8; STRIPE_BYTES], u32) {
    let (low, high, shift) = bits.stripes_of(strip.start as usize % BLOCK_ROWS / LANES);
    let ahead = BYTES_AHEAD * usize::from(!strip.mask.is_power_of_two());
    lanes::prefetch(low, ahead);
    lanes::prefetch(low, ahead + CACHE_LINE_BYTES);
    (low, high, shift)
}

#[inline(always)]
fn distances(bits: Bits, span: u32, strip: Strip) -> [u32; LANES] {
    let ((low, high, shift), mut distances) = (stripes_of(bits, strip), [0; LANES]);
    for (lane, distance) in distances.iter_mut().enumerate() {
        *distance = span.min((word(low, lane) >> shift | word(high, lane) << 1 << (31 - shift)) & bits.mask());
    }
    distances
}

vectorised! {
    fn unpack_integers(packed: &Packed, strips: &[Strip], out: &mut [i64], unpacked: &mut Unpacked) {
        packed.unpack(strips, (out, unpacked), |same| same, |bits, span, strip, out| {
            write_chosen(out, distances(bits, span, strip), strip.mask, |distance| bits.min + i64::from(distance));
        });
    }
}

vectorised! {
    fn unpack_floats(packed: &Packed, strips: &[Strip], out: &mut [f64], unpacked: &mut Unpacked) {
        packed.unpack(strips, (out, unpacked), |value| value as f64, |bits, span, strip, out| {
            write_chosen(out, distances(bits, span, strip), strip.mask, |distance| bits.min as f64 + f64::from(distance));
        });
    }
}

/// The same in registers, with the instruction that picks out the chosen rows.
#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use super::{Bits, LANES, Packed, Strip, Unpacked, stripes_of};

    pub fn is_present() -> bool {
        is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("popcnt")
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn unpack_integers(packed: &Packed, strips: &[Strip], out: &mut [i64], unpacked: &mut Unpacked) {
        let widen = |least, eight| _mm512_add_epi64(_mm512_set1_epi64(least), _mm512_cvtepu32_epi64(eight));
        packed.unpack(
            strips,
            (out, unpacked),
            |same| same,
            |bits, span, strip, out| write(bits, span, strip, out, widen),
        );
    }

    #[target_feature(enable = "avx512f,popcnt")]
    pub fn unpack_floats(packed: &Packed, strips: &[Strip], out: &mut [f64], unpacked: &mut Unpacked) {
        let widen = |least: i64, eight| {
            _mm512_castpd_si512(_mm512_add_pd(_mm512_set1_pd(least as f64), _mm512_cvtepu32_pd(eight)))
        };
        packed.unpack(
            strips,
            (out, unpacked),
            |value| value as f64,
            |bits, span, strip, out| write(bits, span, strip, out, widen),
        );
    }

    #[inline]
    #[target_feature(enable = "avx512f,popcnt")]
    fn write<T>(bits: Bits, span: u32, strip: Strip, out: &mut [T; LANES], widen: impl Fn(i64, __m256i) -> __m512i) {
        const { assert!(size_of::<T>() == size_of::<u64>()) };
        let ((low, high, shift), all) = (stripes_of(bits, strip), |value: u32| _mm512_set1_epi32(value as i32));
        for (half, first) in [0, (strip.mask as u16).count_ones() as usize].into_iter().enumerate() {
            // A half with no chosen row is not worth a cache miss.
            let read = half ^ usize::from((strip.mask >> (16 * half)) as u16 == 0);
            // SAFETY: a stripe is two vectors.
            let load = |stripe: &[u8; 128]| unsafe { _mm512_loadu_si512(stripe.as_ptr().cast::<__m512i>().add(read)) };
            let both = _mm512_or_si512(
                _mm512_srlv_epi32(load(low), all(shift)),
                _mm512_sllv_epi32(load(high), all(32 - shift)),
            );
            let mut distances = _mm512_min_epu32(_mm512_and_si512(both, all(bits.mask())), all(span));
            if strip.mask != u32::MAX {
                distances = _mm512_mask_compress_epi32(distances, (strip.mask >> (16 * half)) as u16, distances);
            }
            // SAFETY: sixteen values from one of the first seventeen lie within the thirty-two.
            unsafe {
                let out = out.as_mut_ptr().add(first).cast::<__m512i>();
                _mm512_storeu_si512(out, widen(bits.min, _mm512_castsi512_si256(distances)));
                _mm512_storeu_si512(out.add(1), widen(bits.min, _mm512_extracti64x4_epi64::<1>(distances)));
            }
        }
    }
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

    /// Writes a part of a tile's rows for a kernel.
    pub fn read_part(&self, part: Part, tile: &[Strip], out: &mut [f64], unpacked: &mut [Unpacked; 4]) {
        let [values, high, valid, places] = unpacked;
        let read = |packed: &Packed, out: &mut [f64], unpacked: &mut Unpacked| {
            packed.read_floats(tile, out, unpacked);
        };
        match part {
            Part::Places => self.places.iter().for_each(|(_, own)| read(own, out, places)),
            Part::Low => {
                let mut low = [0; TILE_ROWS + SLACK_ROWS];
                self.values.read_integers(tile, &mut low, values);
                out.iter_mut().zip(&low).for_each(|(out, low)| *out = f64::from_bits(*low as u64));
            }
            Part::Digits => {
                read(&self.values, out, values);
                for (packed, unpacked, is_high) in [(&self.high, high, true), (&self.valid, valid, false)] {
                    let Some(packed) = packed else { continue };
                    let mut more = [0.0; TILE_ROWS + SLACK_ROWS];
                    read(packed, &mut more, unpacked);
                    complete(out, &more, is_high);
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
            let (mut integers, mut floats) = ([packed.read_strips(&strips), vec![0; 2600]], [[0.0; 2600]; 2]);
            unpack_integers(&packed, &strips, &mut integers[1], &mut Unpacked::default());
            packed.read_floats(&strips, &mut floats[0], &mut Unpacked::default());
            unpack_floats(&packed, &strips, &mut floats[1], &mut Unpacked::default());
            for (place, row) in rows.into_iter().enumerate() {
                assert_eq!([integers[0][place], integers[1][place]], [values[row]; 2]);
                assert_eq!([floats[0][place], floats[1][place]], [values[row] as f64; 2]);
            }
        }
    }
}
