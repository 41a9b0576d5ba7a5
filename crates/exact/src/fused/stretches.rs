//! Codes that are fed once for each stretch of equal ones.
//!
//! A feed that knows where a column changes spares the kernel from finding that out, and itself from writing every row:
//!
//! ```text
//! by row        7 7 7 7 9 9
//! by stretch    7 9               starts  1 0 0 0 1 0
//! ```

use super::grain::{self, Mask, SLACK_ROWS, TILE_ROWS, narrow, narrow_mut};

/// Another way to feed a [narrow](super::Definition::Narrow) column whose grain is not the row. It may be chosen for each
/// tile anew. `write` gives each stretch its value, and returns their first rows, among which is the tile's.
#[inline(always)]
pub fn feed_stretches(tile: &mut [f64], write: impl FnOnce(&mut [u32]) -> Mask) {
    let (values, starts) = tile.split_at_mut(TILE_ROWS);
    *starts.first_chunk_mut().expect("a tile has slack") = write(narrow_mut(values)).map(f64::from_bits);
}

/// The stretches of so many rows: their first rows, and their values, which it writes.
pub fn find_stretches(out: &mut [u32], rows: &[u32; TILE_ROWS + SLACK_ROWS], len: usize) -> (Mask, usize) {
    let starts = changes(rows, len);
    (starts, grain::keep(out, &rows[..TILE_ROWS], &starts))
}

#[inline(always)]
fn changes(rows: &[u32], len: usize) -> Mask {
    let (own, all) = (grain::changes(rows), grain::all_of(len));
    std::array::from_fn(|word| own[word] & all[word] | u64::from(word == 0))
}

/// Has a tile fed with so many rows in either way, and tells where its stretches begin.
#[inline(always)]
pub(super) fn load(tile: &mut [f64], len: usize, feed: impl FnOnce(&mut [f64])) -> Mask {
    tile[TILE_ROWS] = 0.0;
    feed(tile);
    fed_starts(tile).unwrap_or_else(|| changes(narrow(tile), len))
}

#[inline(always)]
fn fed_starts(tile: &[f64]) -> Option<Mask> {
    let starts = tile[TILE_ROWS..].first_chunk().expect("a tile has slack");
    (tile[TILE_ROWS].to_bits() != 0).then(|| starts.map(f64::to_bits))
}

/// Gives so many stretches their values from a tile that was fed by stretches, which are no shorter. False if it was not.
#[inline(always)]
pub(super) fn divide(out: &mut [u32], tile: &[f64], starts: &Mask, count: usize) -> bool {
    let Some(own) = fed_starts(tile) else { return false };
    let (out, values) = (&mut out[..count.next_multiple_of(16)], narrow(tile));
    if own.iter().zip(starts).fold(0, |any, (own, all)| any | own ^ all) == 0 {
        out.copy_from_slice(&values[..out.len()]);
    } else {
        grain::repeat(out, values, &grain::starts_among(&own, starts));
    }
    true
}
