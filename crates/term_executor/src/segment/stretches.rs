//! Where a column of codes changes, for one that does so seldom. It is found by the first scan and then kept, so that a
//! later one reads a bit for each term and a code for each cell.

use exact::{Mask, SLACK_ROWS};

use super::packed::{BLOCK_ROWS, Packed};
use super::reading::Unpacked;
use crate::frame::CELL_ROWS_MIN;
use crate::tiles::Tiles;

/// There is room for so many times the stretches that a sample has promised.
const ROOM: f32 = 2.0;

#[derive(Debug)]
pub struct Stretches {
    /// By block: the rows at which one begins, and the place of its first among the codes.
    blocks: Vec<(Mask, usize)>,
    codes: Vec<u16>,
}

impl Stretches {
    /// The most heap that those of a column may take.
    pub fn size_bytes(codes: &Packed) -> usize {
        Stretches::count_max(codes)
            .map_or(0, |count| count * size_of::<u16>() + codes.blocks().len() * size_of::<(Mask, usize)>())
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
        codes.shrink_to_fit();
        Some(Stretches { blocks, codes })
    }

    /// Those of a block, for [`exact::feed_stretches`].
    pub fn read(&self, block: usize, out: &mut [u32]) -> Mask {
        let (starts, first) = self.blocks[block];
        let end = self.blocks.get(block + 1).map_or(self.codes.len(), |next| next.1);
        for ahead in [0, 32] {
            exact::lanes::prefetch(&self.codes, 2 * end - first + ahead);
        }
        if let Some((later, _)) = self.blocks.get(block + 3) {
            [0, 8, 16].into_iter().for_each(|word| exact::lanes::prefetch(later, word));
        }
        out.iter_mut().zip(&self.codes[first..end]).for_each(|(out, code)| *out = (*code).into());
        starts
    }
}
