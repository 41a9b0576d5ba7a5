//! Integers in as few bits as each block of 1,024 needs.
//!
//! A block holds each value's distance from the block's least, or, where the values ascend, from the one before. Its
//! least and greatest value double as a zone map.
//!
//! The bits are interleaved as in FastLanes: value `i` lies in lane `i % 32`, and each lane is a stream of 32-bit
//! words. Thirty-two neighbouring values then sit at the same shift in neighbouring words, so one loop unpacks every
//! width, the compiler vectorises it, and a single value can still be found without reading the rest. Distances of more
//! than 32 bits are two such planes, the low one first.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use exact::lanes;
use serde::{Deserialize, Serialize};

use super::bits::Bits;
use super::inverted::Inverted;
use super::prefetch;
use super::stretches::Stretches;
use crate::integers::{self, Bounds};

pub const BLOCK_ROWS: usize = 1024;
pub(super) const LANES: usize = 32;
/// One word of every lane. A block has one for each bit of its width.
pub(super) const STRIPE_BYTES: usize = LANES * size_of::<u32>();
/// Differences must be summed to be read, which is worth it only if they save this many bits a value.
const DELTA_SAVING_BITS: u32 = 4;
/// The differences of all lanes can be summed in 32 bits.
const DELTA_BITS_MAX: u8 = 27;
/// Scattered rows are asked for this many before they are read, since each is a cache miss.
const ROWS_AHEAD: usize = 16;
/// So many blocks tell how often all the values change.
const SAMPLED_BLOCKS: usize = 16;
/// Values that occur twice are looked for with no more bits than these.
const SEEN_BITS_MAX: u64 = 1 << 28;
const SEEN_BITS_A_ROW_MAX: u64 = 512;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Block {
    pub min: i64,
    pub max: i64,
    holds: Holds,
    width: u8,
    stripe: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Holds {
    Distances,
    /// The differences between values that ascend.
    Steps,
}

/// All of a packed column but its bits.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Directory {
    blocks: Vec<Block>,
    /// The sum of the values' magnitudes, which bounds every sum over them.
    total: u128,
}

/// Cheap to clone. Whatever its bytes, no value read lies outside its block's range.
#[derive(Clone, Debug)]
pub struct Packed {
    len: usize,
    range: (i64, i64),
    directory: Arc<Directory>,
    bits: Bytes,
    findings: Arc<Findings>,
    pub(super) inverted: Option<Arc<Inverted>>,
}

/// What is found out on first use.
#[derive(Debug, Default)]
struct Findings {
    slopes: OnceLock<Slopes>,
    changes: OnceLock<f32>,
    is_unique: OnceLock<bool>,
    stretches: OnceLock<Option<Stretches>>,
}

/// For each value but the last, whether the next is greater, and whether it is less.
#[derive(Debug)]
pub struct Slopes {
    pub rises: BooleanBuffer,
    pub falls: BooleanBuffer,
}

impl Packed {
    /// None if the parts do not fit together.
    pub fn new(len: usize, directory: Directory, bits: Bytes) -> Option<Packed> {
        let fits = |block: &Block| {
            let end = (block.stripe as usize + usize::from(block.width)) * STRIPE_BYTES;
            let has_room = match block.holds {
                Holds::Distances => block.width <= 64,
                Holds::Steps => block.width <= DELTA_BITS_MAX,
            };
            block.min <= block.max && has_room && end <= bits.len()
        };
        let blocks = &directory.blocks;
        let range = blocks.iter().map(|block| (block.min, block.max)).reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)));
        let sound = blocks.len() == len.div_ceil(BLOCK_ROWS) && blocks.iter().all(fits);
        sound.then(|| Packed {
            len,
            range: range.unwrap_or((0, 0)),
            directory: directory.into(),
            bits,
            findings: Arc::default(),
            inverted: None,
        })
    }

    pub fn parts(&self) -> (&Directory, &[u8]) {
        (&self.directory, &self.bits)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn range(&self) -> (i64, i64) {
        self.range
    }

    pub fn blocks(&self) -> &[Block] {
        &self.directory.blocks
    }

    pub fn mostly_ascends(&self) -> bool {
        self.blocks().iter().filter(|block| block.ascends()).count() * 2 > self.blocks().len()
    }

    /// They are found on first use, and then kept. They tell whether rows are in order for a sixty-fourth of the work.
    pub fn slopes(&self) -> &Slopes {
        self.findings.slopes.get_or_init(|| {
            let [mut rises, mut falls] = [0; 2].map(|_| BooleanBufferBuilder::new(self.len));
            let mut last = None;
            self.for_each_block(|values| {
                if let Some(last) = last.replace(values[values.len() - 1]) {
                    rises.append(last < values[0]);
                    falls.append(last > values[0]);
                }
                let (own, next) = (&values[..values.len() - 1], &values[1..]);
                rises.append_buffer(&lanes::test_pairs(own, next, |own, next| own < next));
                falls.append_buffer(&lanes::test_pairs(own, next, |own, next| own > next));
            });
            Slopes { rises: rises.finish(), falls: falls.finish() }
        })
    }

    /// About the share of the values that differ from the one before.
    pub fn changes(&self) -> f32 {
        *self.findings.changes.get_or_init(|| {
            let (mut changes, mut rows, mut buffer) = (1, 1, vec![]);
            let stride = self.blocks().len().div_ceil(SAMPLED_BLOCKS).max(1);
            for block in (stride / 2..self.blocks().len()).step_by(stride) {
                let values = self.read_block(block, &mut buffer);
                changes += values.windows(2).filter(|pair| pair[0] != pair[1]).count();
                rows += values.len();
            }
            changes as f32 / rows as f32
        })
    }

    /// Those of a dimension's codes, if they are few.
    pub fn stretches(&self) -> Option<&Stretches> {
        self.findings.stretches.get_or_init(|| Stretches::of(self)).as_ref()
    }

    /// True only if no value occurs twice. That is found out on first use, unless the values are very sparse.
    pub fn is_unique(&self) -> bool {
        *self.findings.is_unique.get_or_init(|| {
            let (least, span, len) = (self.range.0, self.range.1.abs_diff(self.range.0), self.len as u64);
            (len.saturating_sub(1)..SEEN_BITS_MAX.min(len * SEEN_BITS_A_ROW_MAX)).contains(&span) && {
                let (mut seen, mut buffer) = (vec![0_u8; span as usize / 8 + 1], vec![]);
                let mut is_new = |value: &i64| {
                    let (byte, bit) = (&mut seen[value.abs_diff(least) as usize / 8], 1 << (value.abs_diff(least) % 8));
                    std::mem::replace(byte, *byte | bit) & bit == 0
                };
                (0..self.blocks().len()).all(|block| self.read_block(block, &mut buffer).iter().all(&mut is_new))
            }
        })
    }

    /// The bits of those of `len` rows from `start` that there are.
    pub fn bits_of(&self, start: usize, len: usize) -> &[u8] {
        let offset = |row: usize| {
            self.blocks().get(row / BLOCK_ROWS).map_or(self.bits.len(), |block| block.stripe as usize * STRIPE_BYTES)
        };
        self.bits.get(offset(start)..offset(start + len)).unwrap_or_default()
    }

    /// Bounds on some rows, by the zone maps.
    pub fn range_of(&self, start: usize, len: usize) -> (i64, i64) {
        let blocks = &self.blocks()[start / BLOCK_ROWS..(start + len).div_ceil(BLOCK_ROWS)];
        blocks.iter().fold((self.range.1, self.range.0), |(min, max), block| (min.min(block.min), max.max(block.max)))
    }

    fn stripes(&self, block: &Block) -> &[[u8; STRIPE_BYTES]] {
        &self.bits.as_chunks().0[block.stripe as usize..][..block.width.into()]
    }

    /// The values of a block, which replace those in the buffer.
    pub fn read_block<'a>(&self, index: usize, buffer: &'a mut Vec<i64>) -> &'a [i64] {
        let block = &self.blocks()[index];
        buffer.clear();
        unpack_values(self.stripes(block), block, buffer);
        &buffer[..BLOCK_ROWS.min(self.len - index * BLOCK_ROWS)]
    }

    pub fn for_each_block(&self, mut visit: impl FnMut(&[i64])) {
        let mut buffer = vec![];
        (0..self.blocks().len()).for_each(|index| visit(self.read_block(index, &mut buffer)));
    }

    /// `len` values from `start`, where a block begins.
    pub fn read(&self, start: usize, len: usize) -> Vec<i64> {
        let mut values = vec![];
        self.read_into(start, len, &mut values);
        values
    }

    /// They replace those in the buffer.
    pub fn read_into(&self, start: usize, len: usize, values: &mut Vec<i64>) {
        self.read_with(start, len, values, unpack_values);
    }

    /// As [`Packed::read`], for a column that [`Packed::holds_codes`].
    pub fn read_codes(&self, start: usize, len: usize) -> Vec<u32> {
        let mut codes = vec![];
        self.read_codes_into(start, len, &mut codes);
        codes
    }

    /// They replace those in the buffer.
    pub fn read_codes_into(&self, start: usize, len: usize, codes: &mut Vec<u32>) {
        self.read_with(start, len, codes, unpack_codes);
    }

    pub fn holds_codes(&self, count: usize) -> bool {
        let narrow = |block: &Block| !block.ascends() && block.width <= 32;
        self.range.0 >= 0 && (self.range.1 as u64) < count as u64 && self.blocks().iter().all(narrow)
    }

    fn read_with<T>(&self, start: usize, len: usize, out: &mut Vec<T>, unpack: impl Fn(&Plane, &Block, &mut Vec<T>)) {
        assert!(start.is_multiple_of(BLOCK_ROWS) && start + len <= self.len);
        out.clear();
        out.reserve_exact(len.next_multiple_of(BLOCK_ROWS));
        for block in &self.blocks()[start / BLOCK_ROWS..][..len.div_ceil(BLOCK_ROWS)] {
            unpack(self.stripes(block), block, out);
        }
        out.truncate(len);
    }

    /// The rows of an ascending block whose values lie in an inclusive range.
    pub fn rows_between(&self, index: usize, (low, high): (i64, i64)) -> Range<usize> {
        let (block, len) = (&self.blocks()[index], BLOCK_ROWS.min(self.len - index * BLOCK_ROWS));
        if high < block.min {
            return 0..0;
        }
        let rows = steps_between(self.stripes(block), low.max(block.min).abs_diff(block.min), high.abs_diff(block.min));
        rows.start.min(len)..rows.end.min(len)
    }

    /// The low and the high bits of a block of distances.
    #[inline(always)]
    pub(super) fn planes(&self, index: usize) -> (Bits<'_>, Bits<'_>) {
        let block = &self.blocks()[index];
        let (low, high) = planes(self.stripes(block));
        (Bits::new(block.min, low), Bits::new(0, high))
    }

    /// None unless the block is one plane of distances.
    #[inline(always)]
    pub fn bits(&self, index: usize) -> Option<Bits<'_>> {
        let block = &self.blocks()[index];
        block.is_narrow().then(|| Bits::new(block.min, self.stripes(block)))
    }

    /// About those bits of a block that must be read to get as far as `value`.
    pub fn bits_up_to(&self, index: usize, value: i64) -> &[u8] {
        let block = &self.blocks()[index];
        let share = value.clamp(block.min, block.max).abs_diff(block.min) as f32 / block.max.abs_diff(block.min) as f32;
        let stripes = self.stripes(block);
        stripes[..stripes.len().min((share * f32::from(block.width)) as usize + 2)].as_flattened()
    }

    /// The values of these rows, which had best ascend.
    pub fn take(&self, rows: &[u32]) -> Vec<i64> {
        let (mut unpacked, mut buffer) = (None, vec![]);
        let value = |(at, &row): (usize, &u32)| {
            if let Some(&later) = rows.get(at + ROWS_AHEAD) {
                prefetch(self.word_of(later as usize));
            }
            let (index, place) = (row as usize / BLOCK_ROWS, row as usize % BLOCK_ROWS);
            let block = &self.blocks()[index];
            if !block.ascends() {
                let (low, high) = planes(self.stripes(block));
                return block.at(u64::from(pick(low, place)) | u64::from(pick(high, place)) << 32);
            }
            if rows.len() < self.blocks().len() {
                return block.at(sum_of_steps(self.stripes(block), place));
            }
            if unpacked.replace(index) != Some(index) {
                self.read_block(index, &mut buffer);
            }
            buffer[place]
        };
        rows.iter().enumerate().map(value).collect()
    }

    /// The first byte of the word in which a row's bits begin.
    #[inline]
    fn word_of(&self, row: usize) -> &[u8] {
        let (block, place) = (&self.blocks()[row / BLOCK_ROWS], row % BLOCK_ROWS);
        let stripe = block.stripe as usize + place / LANES * usize::from(block.width.min(32)) / 32;
        let byte = stripe * STRIPE_BYTES + place % LANES * size_of::<u32>();
        self.bits.get(byte..=byte).unwrap_or_default()
    }
}

impl Block {
    /// Whether its values are known to ascend.
    pub fn ascends(&self) -> bool {
        self.holds == Holds::Steps
    }

    /// Whether it is one plane of distances.
    fn is_narrow(&self) -> bool {
        self.holds == Holds::Distances && self.width <= 32
    }

    #[inline(always)]
    fn span(&self) -> u64 {
        self.max.abs_diff(self.min)
    }

    #[inline(always)]
    fn at(&self, distance: u64) -> i64 {
        self.min.wrapping_add_unsigned(distance.min(self.span()))
    }
}

pub(super) type Plane = [[u8; STRIPE_BYTES]];

fn planes(stripes: &Plane) -> (&Plane, &Plane) {
    stripes.split_at(stripes.len().min(32))
}

#[inline(always)]
pub(super) fn word(stripe: &[u8; STRIPE_BYTES], lane: usize) -> u32 {
    u32::from_le_bytes(stripe.as_chunks().0[lane])
}

/// The 32 values at one place in every lane.
#[inline(always)]
fn unpack_row(plane: &Plane, row: usize) -> impl Fn(usize) -> u32 {
    let (width, empty) = (plane.len(), &[0; STRIPE_BYTES]);
    let (stripe, shift) = (row * width / 32, (row * width % 32) as u32);
    // Unless the values spill into the next stripe, it is not worth a cache miss.
    let next = stripe + usize::from(shift as usize + width > 32);
    let (low, high) = (plane.get(stripe).unwrap_or(empty), plane.get(next).unwrap_or(empty));
    let mask = ((1_u64 << width) - 1) as u32;
    move |lane| (word(low, lane) >> shift | word(high, lane) << 1 << (31 - shift)) & mask
}

fn pick(plane: &Plane, place: usize) -> u32 {
    unpack_row(plane, place / LANES)(place % LANES)
}

/// Appends the whole block, padding included.
#[inline(always)]
fn unpack_plane<T>(plane: &Plane, out: &mut Vec<T>, value: impl Fn(u32) -> T) {
    out.reserve(BLOCK_ROWS);
    let slots = &mut out.spare_capacity_mut()[..BLOCK_ROWS];
    Bits::new(0, plane).for_each(|place, distance| _ = slots[place].write(value(distance)));
    // SAFETY: a block's worth of values was just written after the last.
    unsafe { out.set_len(out.len() + BLOCK_ROWS) };
}

vectorised! {
    fn unpack_codes(stripes: &Plane, block: &Block, out: &mut Vec<u32>) {
        let (min, span) = (block.min as u32, (block.max - block.min) as u32);
        unpack_plane(stripes, out, |distance| min + distance.min(span));
    }
}

vectorised! {
    fn unpack_values(stripes: &Plane, block: &Block, out: &mut Vec<i64>) {
        let (block, (low, high), start) = (*block, planes(stripes), out.len());
        if block.is_narrow() {
            let span = u32::try_from(block.span()).unwrap_or(u32::MAX);
            return unpack_plane(low, out, |distance| block.min + i64::from(distance.min(span)));
        }
        unpack_plane(low, out, i64::from);
        let values = &mut out[start..];
        if block.ascends() {
            let mut sum = 0;
            for value in values.iter_mut() {
                sum += *value;
                *value = sum;
            }
        } else {
            for (row, values) in values.as_chunks_mut::<LANES>().0.iter_mut().enumerate() {
                let bits = unpack_row(high, row);
                for (lane, value) in values.iter_mut().enumerate() {
                    *value |= i64::from(bits(lane)) << 32;
                }
            }
        }
        for value in values {
            *value = block.at(*value as u64);
        }
    }
}

vectorised! {
    /// The places at which the running sum of a block's differences lies in `low..=high`.
    fn steps_between(plane: &Plane, low: u64, high: u64) -> Range<usize> {
        let (mut sum, mut rows) = (0, 0..0);
        for row in 0..BLOCK_ROWS / LANES {
            let (step, mut steps, mut total) = (unpack_row(plane, row), [0; LANES], 0);
            for (lane, slot) in steps.iter_mut().enumerate() {
                *slot = step(lane);
                total += *slot;
            }
            if sum + u64::from(total) < low {
                (sum, rows) = (sum + u64::from(total), rows.start + LANES..rows.end + LANES);
                continue;
            }
            for step in steps {
                sum += u64::from(step);
                rows = rows.start + usize::from(sum < low)..rows.end + usize::from(sum <= high);
            }
            if sum > high {
                break;
            }
        }
        rows
    }
}

vectorised! {
    /// The sum of a block's differences up to and including one.
    fn sum_of_steps(plane: &Plane, place: usize) -> u64 {
        let mut sums = [0_u32; LANES];
        for row in 0..place / LANES {
            let step = unpack_row(plane, row);
            for (lane, sum) in sums.iter_mut().enumerate() {
                *sum += step(lane);
            }
        }
        (0..=place % LANES).map(unpack_row(plane, place / LANES)).chain(sums).map(u64::from).sum()
    }
}

vectorised! {
    fn pack_plane(values: &[u32; BLOCK_ROWS], width: usize, bits: &mut Vec<u8>) {
        let (mut words, mut filled) = ([0_u32; LANES], 0);
        for row in values.as_chunks::<LANES>().0 {
            for lane in 0..LANES {
                words[lane] |= row[lane] << filled;
            }
            filled += width;
            if filled >= 32 {
                let mut stripe = [[0; 4]; LANES];
                filled -= 32;
                for lane in 0..LANES {
                    stripe[lane] = words[lane].to_le_bytes();
                    words[lane] = row[lane] >> 1 >> (width - filled - 1);
                }
                bits.extend_from_slice(stripe.as_flattened());
            }
        }
    }
}

/// Packs a stream of integers.
#[derive(Default)]
pub struct Packer {
    /// Codes are read in the hottest loops, so they are never stored as differences.
    for_codes: bool,
    pending: Vec<i64>,
    len: usize,
    directory: Directory,
    bits: Vec<u8>,
}

impl Packer {
    pub fn for_codes() -> Packer {
        Packer { for_codes: true, ..Packer::default() }
    }

    pub fn size_bytes(&self) -> usize {
        self.bits.len()
    }

    #[inline]
    pub fn push(&mut self, value: i64) {
        self.pending.push(value);
        if self.pending.len() == BLOCK_ROWS {
            self.pack_block();
        }
    }

    pub fn extend<T: Copy + Into<i64>>(&mut self, mut values: &[T]) {
        while !values.is_empty() {
            let (now, later) = values.split_at(values.len().min(BLOCK_ROWS - self.pending.len()));
            self.pending.extend(now.iter().map(|&value| value.into()));
            if self.pending.len() == BLOCK_ROWS {
                self.pack_block();
            }
            values = later;
        }
    }

    pub fn finish(mut self) -> Packed {
        if !self.pending.is_empty() {
            self.pack_block();
        }
        Packed::new(self.len, self.directory, self.bits.into()).expect("the blocks were just packed")
    }

    fn pack_block(&mut self) {
        let values = &mut self.pending;
        let Bounds { range: (min, max), total } = integers::bounds(values);
        self.len += values.len();
        self.directory.total += total;
        values.resize(BLOCK_ROWS, values[values.len() - 1]);

        let bits = |distance: u64| u64::BITS - distance.leading_zeros();
        let (mut holds, mut width) = (Holds::Distances, bits(max.abs_diff(min)));
        if !self.for_codes && width > DELTA_SAVING_BITS && values.is_sorted() {
            let step = bits(any_step(values));
            if step <= DELTA_BITS_MAX.into() && step + DELTA_SAVING_BITS <= width {
                (holds, width) = (Holds::Steps, step);
            }
        }
        let stripe = (self.bits.len() / STRIPE_BYTES) as u32;
        let block = Block { min, max, holds, width: width as u8, stripe };
        pack_values(values, &block, &mut self.bits);
        self.directory.blocks.push(block);
        values.clear();
    }
}

vectorised! {
    /// The bits that are set in any difference between ascending neighbours.
    fn any_step(values: &[i64]) -> u64 {
        values[1..].iter().zip(values).fold(0, |any, (next, value)| any | next.wrapping_sub(*value) as u64)
    }
}

vectorised! {
    fn pack_values(values: &[i64], block: &Block, bits: &mut Vec<u8>) {
        let (min, width) = (block.min, usize::from(block.width));
        for shift in (0..width).step_by(32) {
            let mut plane = [0; BLOCK_ROWS];
            if block.ascends() {
                for (out, (next, value)) in plane[1..].iter_mut().zip(values[1..].iter().zip(values)) {
                    *out = next.wrapping_sub(*value) as u32;
                }
            } else {
                for (out, value) in plane.iter_mut().zip(values) {
                    *out = (value.wrapping_sub(min) >> shift) as u32;
                }
            }
            pack_plane(&plane, (width - shift).min(32), bits);
        }
    }
}

pub fn pack_codes(codes: &[u32]) -> Packed {
    let mut packer = Packer::for_codes();
    packer.extend(codes);
    packer.finish()
}
