//! Where a column of codes changes, for one that does so seldom. It is found by the first scan and then kept, so that a
//! later one reads a bit for each term and a code for each cell.

use exact::{Mask, SLACK_ROWS, lanes};

use super::packed::{BLOCK_ROWS, Packed};
use super::reading::Unpacked;
use crate::frame::CELL_ROWS_MIN;
use crate::tiles::Tiles;

/// There is room for so many times the stretches that a sample has promised.
const ROOM: f32 = 2.0;
/// They are asked for so many blocks before they are read.
const BLOCKS_AHEAD: usize = 4;

#[derive(Debug)]
pub struct Stretches {
    /// By block: the rows at which one begins, and the place of its first among the codes.
    blocks: Vec<(Mask, usize)>,
    /// With slack after the last.
    codes: Vec<u16>,
}

impl Stretches {
    /// The most heap that those of a column may take.
    pub fn size_bytes(codes: &Packed) -> usize {
        Stretches::count_max(codes).map_or(0, |count| {
            (count + SLACK_ROWS) * size_of::<u16>() + codes.blocks().len() * size_of::<(Mask, usize)>()
        })
    }

    fn count_max(codes: &Packed) -> Option<usize> {
        (codes.range().1 <= u16::MAX.into() && codes.changes() * CELL_ROWS_MIN <= 1.0)
            .then(|| (codes.changes() * ROOM * codes.len() as f32) as usize + codes.blocks().len())
    }

    /// None if they are too many.
    pub(super) fn of(packed: &Packed) -> Option<Stretches> {
        let (count_max, mut unpacked) = (Stretches::count_max(packed)?, Unpacked::default());
        let (mut blocks, mut codes) = (Vec::with_capacity(packed.blocks().len()), vec![]);
        let [mut rows, mut own] = [[0; BLOCK_ROWS + SLACK_ROWS]; 2];
        let mut tiles = Tiles::all(packed.len());
        while let Some(tile) = tiles.advance() {
            packed.read_narrow(0, tile.strips, &mut rows, &mut unpacked);
            let (starts, count) = exact::find_stretches(&mut own, &rows, tile.rows);
            blocks.push((starts, codes.len()));
            codes.extend(own[..count].iter().map(|code| *code as u16));
            (codes.len() <= count_max).then_some(())?;
        }
        codes.extend([0; SLACK_ROWS]);
        codes.shrink_to_fit();
        Some(Stretches { blocks, codes })
    }

    /// Feeds those of a block to a kernel.
    pub fn feed(&self, block: usize, out: &mut [f64]) {
        read(self, block, out)
    }
}

vectorised! {
    fn read(stretches: &Stretches, block: usize, tile: &mut [f64]) {
        let (codes, (starts, first)) = (&stretches.codes[..], &stretches.blocks[block]);
        let count: usize = starts.iter().fold(0, |count, word| count + word.count_ones() as usize);
        [0, 32].into_iter().for_each(|ahead| lanes::prefetch(codes, first + BLOCKS_AHEAD * count + ahead));
        [0, 8, 16].into_iter().for_each(|word| lanes::prefetch(starts, BLOCKS_AHEAD * (starts.len() + 1) + word));
        exact::feed_stretches(tile, |out| {
            let rooms = out[..count.next_multiple_of(SLACK_ROWS)].as_chunks_mut::<SLACK_ROWS>().0;
            for (out, &codes) in rooms.iter_mut().zip(codes[*first..].as_chunks::<SLACK_ROWS>().0) {
                (0..SLACK_ROWS).for_each(|at| out[at] = codes[at].into());
            }
            *starts
        });
    }
}
