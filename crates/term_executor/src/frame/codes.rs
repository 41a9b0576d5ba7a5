//! How a frame's rows find their rows in a dimension.

use algebra::Thresholds;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Digit, Grain, Mask, lanes};

use crate::runs::Runs;
use crate::segment::{BLOCK_ROWS, Block, Packed, Stretches, Unpacked, pack_codes};
use crate::strips::{self, RowSet, STRIP_ROWS, Strip};
use crate::table::compose;
use crate::tiles::Tile;

/// So many codes in memory tell how often all of them change.
const SAMPLED_ROWS: usize = 256;
/// The runs of strips that have fewer rows left are quicker to find row by row.
const DENSE_STRIP_ROWS_MIN: usize = 16;
/// Codes that stay the same for so many rows on average are kept as runs.
const KEPT_RUN_ROWS_MIN: usize = 16;
/// Fewer rows are soon read whole, and with fewer values each is in so many strips that an index spares little.
const INDEXED_ROWS_MIN: usize = 1 << 16;
const INDEXED_VALUES_MIN: u32 = 256;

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
    /// In the form that is best for many scans. If rows may be sought by them, that will cost in proportion to those that are found.
    pub fn to_keep(codes: &[u32], are_sought: bool, thresholds: Thresholds) -> Codes {
        if let Some(runs) = Runs::of_codes_if_long(codes, thresholds.shrink(KEPT_RUN_ROWS_MIN).max(2)) {
            return runs.into();
        }
        let packed = pack_codes(codes);
        let is_indexed = are_sought
            && !packed.finds_values_soon()
            && codes.len() >= thresholds.shrink(INDEXED_ROWS_MIN)
            && lanes::extremes(codes).1 >= thresholds.shrink(INDEXED_VALUES_MIN);
        Codes::Stored(if is_indexed { packed.indexed() } else { packed })
    }

    /// About how much memory they hold, or may come to.
    pub fn size_bytes(&self) -> usize {
        match self {
            Codes::Stored(codes) => codes.size_bytes() + Stretches::size_bytes(codes),
            Codes::Memory(codes) => size_of_val(&codes[..]),
            Codes::Runs(runs) => 2 * size_of_val(&runs.ends[..]),
            Codes::Cycle(_) | Codes::Mixed(_) => 0,
        }
    }

    /// Those of some rows, unless they are computed.
    pub fn of(&self, strips: &[Strip]) -> ScalarBuffer<u32> {
        if let (Codes::Memory(codes), Some(rows)) = (self, strips::one_range(strips)) {
            return codes.slice(rows.start, rows.len());
        }
        let count = strips::count(strips);
        if let Codes::Memory(codes) = self
            && count < strips.len() * DENSE_STRIP_ROWS_MIN
        {
            return compose(codes, &strips::rows(strips));
        }
        let mut codes = vec![0; count + 2 * STRIP_ROWS];
        self.read(strips, &mut codes, &mut Cursor::default());
        codes.truncate(count);
        codes.into()
    }

    /// The rows whose codes have their bits set. The codes are packed, or runs.
    pub fn rows_with(&self, bits: &BooleanBuffer) -> RowSet {
        let packed = match self {
            Codes::Stored(packed) => packed,
            codes => {
                let runs = codes.runs().expect("they are packed, or runs");
                return RowSet::of_ranges(runs.ranges(&runs.truths(bits)));
            }
        };
        let values = bits.set_slices().map(|(start, end)| start as i64..=end as i64 - 1);
        let indexed = packed.strips_with(values, packed.len() / STRIP_ROWS / 2);
        let near = indexed.map(|strips| RowSet::of_strips(strips, packed.len())).unwrap_or_else(|| {
            let may_have = |(block, _): &(&Block, usize)| {
                let span = (block.max - block.min) as usize + 1;
                span > BLOCK_ROWS * BLOCK_ROWS / 64 || bits.slice(block.min as usize, span).count_set_bits() > 0
            };
            let blocks = packed.blocks().iter().zip((0..).step_by(BLOCK_ROWS)).filter(may_have);
            RowSet::of_ranges(blocks.map(|(_, start)| start..packed.len().min(start + BLOCK_ROWS)))
        });
        let (table, mut found) = (lanes::BitTable::new(bits), vec![]);
        let (mut codes, mut unpacked) = ([0; BLOCK_ROWS + STRIP_ROWS], Unpacked::default());
        // Only the last strip of all may lack rows, and those are its last.
        for strips in near.strips.chunks(BLOCK_ROWS / STRIP_ROWS) {
            packed.read_narrow(0, strips, &mut codes, &mut unpacked);
            let truths = table.take(&codes[..strips::count(strips)]);
            let masks = truths.bit_chunks().iter_padded().flat_map(|word| [word as u32, (word >> u32::BITS) as u32]);
            found.extend(masks.zip(strips).map(|(mask, own)| Strip { mask, ..*own }).filter(|own| own.mask != 0));
        }
        found.into()
    }

    /// Codes that serve only some of so many rows, and cost in proportion to those. Also the rows of a table of this size that they then
    /// stand for in turn, unless they stand for the same as before. None if that would gain little.
    pub fn cut(&self, (rows, all): (&RowSet, usize), size: usize) -> Option<(Runs, Option<ScalarBuffer<u32>>)> {
        let used = match self {
            Codes::Cycle(_) | Codes::Mixed(_) => None,
            _ if rows.count == 0 => (all > 0).then(|| Runs::numbered(vec![1].into())),
            Codes::Runs(runs) => (rows.count * 2 <= all).then(|| runs.touched_by(&rows.strips)),
            _ if rows.count * 2 <= size => {
                let (runs, rows) = (Runs::of_codes(&self.of(&rows.strips)), rows.rows());
                Some(Runs::new(runs.codes, runs.ends.iter().map(|end| rows[*end as usize - 1] + 1).collect()))
            }
            _ => None,
        }?;
        let mut ends = used.ends.to_vec();
        ends[used.count() - 1] = all as u32;
        match used.count() * 2 <= size {
            true => Some((Runs::numbered(ends.into()), Some(used.codes))),
            false => self.runs().map(|_| (Runs::new(used.codes, ends.into()), None)),
        }
    }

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
