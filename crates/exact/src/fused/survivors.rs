//! The rows that a kernel's filters have left, where those go to their groups one by one.
//!
//! A rejected row's words are all zero, so adding them does no harm. But a row costs several times as much to add as to move
//! in a vector. So where many are rejected, the others are first moved together.

use super::grain::{self, Mask, SLACK_ROWS, TILE_ROWS};
use super::program::Program;
use crate::kernel::lanes::{self, WORD};

/// Moving pays if it leaves no more than this share of a tile's rows.
const SHARE_MAX: f32 = 0.5;
/// After a tile in which it does not, so many are not looked at.
const PASSED_TILES: usize = 7;

/// Those of the last tile.
#[derive(Default)]
pub(super) struct Survivors {
    outputs: Vec<Vec<f64>>,
    count: usize,
    tiles_to_pass: usize,
}

impl Survivors {
    /// Whether they are few. If so, it takes in their slots and so many words, of which the first counts the rows.
    pub fn find(&mut self, program: &Program, words: usize) -> bool {
        if self.tiles_to_pass > 0 {
            self.tiles_to_pass -= 1;
            return false;
        }
        let rows = program.output(0).len();
        let (counted, all) = (nonzero(program.padded_output(1)), grain::all_of(rows));
        let left: Mask = std::array::from_fn(|word| counted[word] & all[word]);
        self.count = grain::count(&left);
        if self.count as f32 > rows as f32 * SHARE_MAX {
            self.tiles_to_pass = PASSED_TILES;
            return false;
        }
        self.outputs.resize_with(1 + words, || vec![0.0; TILE_ROWS + SLACK_ROWS]);
        for (index, out) in self.outputs.iter_mut().enumerate() {
            grain::keep(out, &program.padded_output(index)[..rows.next_multiple_of(16)], &left);
        }
        true
    }

    /// As [`Program::output`].
    pub fn output(&self, index: usize) -> &[f64] {
        &self.outputs[index][..self.count]
    }
}

lanes::vectorised! {
    fn nonzero(words: &[f64]) -> Mask {
        let mut mask = Mask::default();
        for (bits, words) in mask.iter_mut().zip(words.as_chunks::<WORD>().0) {
            *bits = lanes::pack(WORD, |row| words[row].to_bits() != 0);
        }
        mask
    }
}
