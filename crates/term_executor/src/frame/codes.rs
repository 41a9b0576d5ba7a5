//! How a frame's rows find their rows in a dimension.

use arrow::buffer::ScalarBuffer;
use exact::{Digit, Grain, Mask};

use crate::runs::Runs;
use crate::segment::{Packed, Unpacked};
use crate::strips::{self, STRIP_ROWS, Strip};
use crate::tiles::Tile;

/// So many codes in memory tell how often all of them change.
const SAMPLED_ROWS: usize = 256;
/// The runs of strips that have fewer rows left are quicker to find row by row.
const DENSE_STRIP_ROWS_MIN: usize = 16;

/// Cheap to clone.
#[derive(Clone, Debug)]
pub enum Codes {
    Stored(Packed),
    Memory(ScalarBuffer<u32>),
    Runs(Runs),
    /// Each code below this in turn, over and over: the small side of a product.
    Cycle(u32),
    /// The number that has these digits, which are computed from the frame's other columns.
    Mixed(Vec<Digit>),
}

/// Where a reader of ascending strips has got to.
#[derive(Default)]
pub struct Cursor {
    pub unpacked: Unpacked,
    run: usize,
}

impl From<ScalarBuffer<u32>> for Codes {
    fn from(codes: ScalarBuffer<u32>) -> Codes {
        Codes::Memory(codes)
    }
}

impl From<Runs> for Codes {
    fn from(runs: Runs) -> Codes {
        Codes::Runs(runs)
    }
}

impl Codes {
    /// The codes, if they are held as runs.
    pub fn runs(&self) -> Option<&Runs> {
        if let Codes::Runs(runs) = self { Some(runs) } else { None }
    }

    /// About the share of the rows whose code is not that of the row before.
    pub fn changes(&self) -> f32 {
        match self {
            Codes::Stored(codes) => codes.changes(),
            Codes::Runs(runs) => runs.count() as f32 / runs.rows().max(1) as f32,
            Codes::Memory(codes) => {
                let pairs = codes[codes.len() / 2..].windows(2).take(SAMPLED_ROWS);
                (1 + pairs.clone().filter(|pair| pair[0] != pair[1]).count()) as f32 / (1 + pairs.len()) as f32
            }
            Codes::Cycle(_) | Codes::Mixed(_) => 1.0,
        }
    }

    /// Feeds them to a kernel that takes them at this grain. Not for those that are computed.
    pub(super) fn feed(&self, grain: Grain, tile: &Tile, out: &mut [f64], cursor: &mut Cursor) {
        match (self, grain, tile.block) {
            (Codes::Runs(runs), Grain::Run | Grain::Cell, _)
                if tile.strips.len() * DENSE_STRIP_ROWS_MIN <= tile.rows =>
            {
                exact::feed_stretches(out, |out| stretches(runs, tile, out, &mut cursor.run))
            }
            (Codes::Stored(codes), Grain::Cell, Some(block)) if let Some(stretches) = codes.stretches() => {
                stretches.feed(block, out)
            }
            _ => self.read(tile.strips, exact::narrow_mut(out), cursor),
        }
    }

    /// Writes the codes of some rows, as [`strips::read`] does.
    fn read(&self, strips: &[Strip], out: &mut [u32], cursor: &mut Cursor) {
        if let Codes::Stored(codes) = self {
            return codes.read_narrow(0, strips, out, &mut cursor.unpacked);
        }
        strips::read(strips, out, |strips, out| match self {
            Codes::Memory(codes) => copy(codes, strips, out),
            Codes::Runs(runs) => repeat(runs, strips, out, &mut cursor.run),
            Codes::Cycle(count) => {
                for (strip, out) in strips.iter().zip(out.chunks_mut(STRIP_ROWS)) {
                    let codes = (strip.start % count..*count).chain((0..*count).cycle());
                    out.iter_mut().zip(codes).for_each(|(out, code)| *out = code);
                }
            }
            Codes::Stored(_) | Codes::Mixed(_) => unreachable!("those are unpacked or computed"),
        });
    }
}

vectorised! {
    fn copy(codes: &[u32], strips: &[Strip], out: &mut [u32]) {
        strips::copy(codes, strips, out, |same| same);
    }
}

vectorised! {
    /// A whole strip of copies is written for each run, and the next run overwrites those that were too many.
    fn repeat(runs: &Runs, strips: &[Strip], out: &mut [u32], last_run: &mut usize) {
        let (codes, ends, mut run) = (&runs.codes[..], &runs.ends[..], *last_run);
        let (start, len) = (strips[0].start, strips.len() * STRIP_ROWS);
        if (strips[strips.len() - 1].start - start) as usize + STRIP_ROWS == len {
            run = runs.run_at(start as usize, run);
            let mut row = 0;
            for (&code, end) in codes[run..].iter().zip(&ends[run..]) {
                let end = len.min((end - start) as usize);
                out[row..row + STRIP_ROWS].fill(code);
                if end > row + STRIP_ROWS {
                    out.as_chunks_mut().0[row / STRIP_ROWS + 1..end.div_ceil(STRIP_ROWS)].fill([code; STRIP_ROWS]);
                }
                if end == len {
                    break;
                }
                (row, run) = (end, run + 1);
            }
            *last_run = run.min(ends.len() - 1);
            return;
        }
        for (at, strip) in strips.iter().enumerate() {
            let first = at * STRIP_ROWS;
            if ends[run] > strip.start + STRIP_ROWS as u32 {
                out.as_chunks_mut().0[at] = [codes[run]; STRIP_ROWS];
                continue;
            }
            if ends[run] <= strip.start {
                run = runs.run_at(strip.start as usize, run);
            }
            let mut row = 0;
            loop {
                out[first + row..][..STRIP_ROWS].fill(codes[run]);
                row = (ends[run] - strip.start) as usize;
                if row > STRIP_ROWS || run + 1 == ends.len() {
                    break;
                }
                run += 1;
            }
        }
        *last_run = run;
    }
}

vectorised! {
    /// The runs of a tile's rows, for [`exact::feed_stretches`].
    fn stretches(runs: &Runs, tile: &Tile<'_>, out: &mut [u32], last_run: &mut usize) -> Mask {
        let (codes, ends, mut run, mut starts) = (&runs.codes[..], &runs.ends[..], *last_run, Mask::default());
        if tile.block.is_some() {
            let start = tile.strips[0].start;
            run = runs.run_at(start as usize, run);
            let (mut row, mut count) = (0, 0);
            while row < tile.rows {
                starts[row / 64] |= 1 << (row % 64);
                out[count] = codes[run + count];
                (row, count) = ((ends[run + count] - start) as usize, count + 1);
            }
            *last_run = run + count - 1;
            return starts;
        }
        let (mut before, mut count, mut end) = (0, 0, 0_u32);
        for &Strip { start, mask } in tile.strips {
            let from = |end: u32| mask & (u64::MAX << end.saturating_sub(start).min(u32::BITS)) as u32;
            while let rest @ 1.. = from(end) {
                let row = (before + (mask ^ rest).count_ones()) as usize;
                run = runs.run_at((start + rest.trailing_zeros()) as usize, run + count.min(1));
                starts[row / 64] |= 1 << (row % 64);
                (out[count], end, count) = (codes[run], ends[run], count + 1);
            }
            before += mask.count_ones();
        }
        *last_run = run;
        starts
    }
}
