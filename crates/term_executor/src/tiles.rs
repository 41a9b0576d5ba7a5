//! The rows that a kernel takes at a time.
//!
//! A whole block is far the quickest to read. So where few rows are left out, as by a refresh's mask, the kernel reads them
//! too, and rejects them. Otherwise a tile has as many of the chosen rows as fit.

use exact::{Mask, TILE_ROWS};

use crate::segment::BLOCK_ROWS;
use crate::strips::{self, STRIP_ROWS, Strip};

const BLOCK_STRIPS: usize = BLOCK_ROWS / STRIP_ROWS;
const _: () = assert!(BLOCK_ROWS == TILE_ROWS);

pub struct Tile<'a> {
    /// The rows that are read, and how many they are.
    pub strips: &'a [Strip],
    pub rows: usize,
    /// Present if they are all of this block.
    pub block: Option<usize>,
    /// Those of the block that are wanted, unless all are.
    pub wanted: Option<&'a [Strip]>,
}

pub struct Tiles<'a> {
    /// Those that are still to come. None stands for all.
    wanted: Option<&'a [Strip]>,
    /// If whole blocks are read, the rows that are left.
    rows: Option<std::ops::Range<usize>>,
    block: [Strip; BLOCK_STRIPS],
}

impl<'a> Tiles<'a> {
    pub fn all(rows: usize) -> Tiles<'a> {
        Tiles { wanted: None, rows: Some(0..rows), block: [Strip { start: 0, mask: u32::MAX }; _] }
    }

    /// With no other rows.
    pub fn only(wanted: &'a [Strip]) -> Tiles<'a> {
        Tiles { wanted: Some(wanted), rows: None, ..Tiles::all(0) }
    }

    /// The blocks that have any of these, out of so many rows.
    pub fn around(wanted: &'a [Strip], rows: usize) -> Tiles<'a> {
        Tiles { wanted: Some(wanted), ..Tiles::all(rows) }
    }

    /// Whether a tile may have rows that are not wanted.
    pub fn have_gaps(&self) -> bool {
        self.wanted.is_some() && self.rows.is_some()
    }

    pub fn advance(&mut self) -> Option<Tile<'_>> {
        let Some(left) = &mut self.rows else {
            let rest = self.wanted.as_mut()?;
            // A long range is cut where its next block begins, so that the later tiles are whole blocks.
            let first = rest.first()?.start as usize;
            let is_long =
                rest.get(2 * BLOCK_STRIPS).is_some_and(|later| later.start as usize == first + 2 * BLOCK_ROWS);
            let most = if is_long && strips::are_full(&rest[1..BLOCK_STRIPS]) {
                BLOCK_STRIPS - first % BLOCK_ROWS / STRIP_ROWS
            } else {
                rest.len()
            };
            let (taken, rows) = Some(fitting(&rest[..most])).filter(|(_, rows)| *rows > 0)?;
            let (start, strips) = (rest[0].start as usize, rest.split_off(..taken)?);
            let is_block = rows == BLOCK_ROWS && strips[taken - 1].start as usize / BLOCK_ROWS == start / BLOCK_ROWS;
            return Some(Tile { strips, rows, block: is_block.then_some(start / BLOCK_ROWS), wanted: None });
        };
        let mut wanted = None;
        if let Some(rest) = &mut self.wanted {
            left.start = rest.first()?.start as usize / BLOCK_ROWS * BLOCK_ROWS;
            let (near, end) = (&rest[..rest.len().min(BLOCK_STRIPS)], left.start + BLOCK_ROWS);
            let later = near.iter().rev().take_while(|strip| strip.start as usize >= end).count();
            (2 * BLOCK_STRIPS..3 * BLOCK_STRIPS).step_by(8).for_each(|ahead| exact::lanes::prefetch(rest, ahead));
            wanted = rest.split_off(..near.len() - later).filter(|own| fitting(own).1 < BLOCK_ROWS);
        }
        let (start, rows) = (left.start, Some(left.len().min(BLOCK_ROWS)).filter(|rows| *rows > 0)?);
        left.start += rows;
        self.block = std::array::from_fn(|at| Strip { start: (start + at * STRIP_ROWS) as u32, mask: u32::MAX });
        let strips = &mut self.block[..rows.div_ceil(STRIP_ROWS)];
        strips[strips.len() - 1].mask >>= strips.len() * STRIP_ROWS - rows;
        Some(Tile { strips, rows, block: Some(start / BLOCK_ROWS), wanted })
    }
}

impl Tile<'_> {
    /// Appends those of its wanted rows that are `chosen`.
    pub fn select(&self, chosen: &Mask, selected: &mut Vec<Strip>) {
        if exact::is_empty(chosen) {
            return;
        }
        let mut at = 0;
        for strip in self.wanted.unwrap_or(self.strips) {
            let mask = if self.block.is_some() {
                strip.mask & (chosen[strip.start as usize % BLOCK_ROWS / 64] >> (strip.start % 64)) as u32
            } else {
                let words = [at / 64, at / 64 + 1].map(|word| u128::from(chosen.get(word).copied().unwrap_or(0)));
                let bits = (words[0] | words[1] << 64) >> (at % 64);
                at += strip.count();
                deposit(bits as u32, strip.mask)
            };
            if mask != 0 {
                selected.push(Strip { mask, ..*strip });
            }
        }
    }

    /// Writes a one for each wanted row, and a zero for each other.
    pub fn mark_wanted(&self, out: &mut [u32]) {
        let Some(wanted) = self.wanted else { return out[..TILE_ROWS].fill(1) };
        let mut masks = [0; BLOCK_STRIPS];
        wanted.iter().for_each(|strip| masks[strip.start as usize % BLOCK_ROWS / STRIP_ROWS] = strip.mask);
        spread_bits(out, &masks);
    }
}

vectorised! {
    fn spread_bits(out: &mut [u32], masks: &[u32]) {
        for (out, &mask) in out.as_chunks_mut::<STRIP_ROWS>().0.iter_mut().zip(masks) {
            // Without this the compiler would take several masks at a time, and scatter their bits.
            let mask = std::hint::black_box(mask);
            for (row, out) in out.iter_mut().enumerate() {
                *out = mask >> row & 1;
            }
        }
    }
}

vectorised! {
    /// As many as fill a tile, and how many rows those have.
    fn fitting(strips: &[Strip]) -> (usize, usize) {
        if strips.first_chunk::<BLOCK_STRIPS>().is_some_and(|first| strips::are_full(first)) {
            return (BLOCK_STRIPS, TILE_ROWS);
        }
        let (mut taken, mut rows) = (0, 0);
        while taken < strips.len() && rows + strips[taken].mask.count_ones() as usize <= TILE_ROWS {
            (taken, rows) = (taken + 1, rows + strips[taken].mask.count_ones() as usize);
        }
        (taken, rows)
    }
}

/// Moves the low bits to the places of the mask's.
fn deposit(mut bits: u32, mut mask: u32) -> u32 {
    if mask == u32::MAX {
        return bits;
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("bmi2") {
        // SAFETY: the machine has the instruction.
        return unsafe { std::arch::x86_64::_pdep_u32(bits, mask) };
    }
    let mut deposited = 0;
    while mask != 0 {
        deposited |= (bits & 1) << mask.trailing_zeros();
        (bits, mask) = (bits >> 1, mask & (mask - 1));
    }
    deposited
}
