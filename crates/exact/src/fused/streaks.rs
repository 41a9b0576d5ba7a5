//! Neighbouring rows that turn out to be of one group.
//!
//! A slot that is computed for each row may still change seldom: the hour differs from term to term, and its quarter does
//! not. No code tells that in advance, so a tile's slots are compared. Where they come in *streaks*, the words of each are
//! added up in vectors, as a cell's are, and only those sums go to their groups.

use super::grain::{self, Mask, SLACK_ROWS, TILE_ROWS};
use crate::kernel::lanes::{self, WORD};

/// Shorter streaks cost more than their rows.
const STREAK_ROWS_MIN: usize = 4;
/// After a tile that has none, so many are not looked at.
const PASSED_TILES: usize = 15;
const TILE: usize = TILE_ROWS + 2 * SLACK_ROWS;

/// Those of the last tile.
#[derive(Default)]
pub(super) struct Streaks {
    pub slots: Vec<u64>,
    words: Vec<Vec<f64>>,
    boundaries: Vec<u32>,
    running: Vec<f64>,
    tiles_to_pass: usize,
}

impl Streaks {
    /// Whether a tile's rows have such streaks. If so, it finds their slots.
    pub fn find(&mut self, slots: &[u64]) -> bool {
        if self.tiles_to_pass > 0 {
            self.tiles_to_pass -= 1;
            return false;
        }
        let starts = starts(slots);
        let count = grain::count(&starts);
        if count * STREAK_ROWS_MIN > slots.len() {
            self.tiles_to_pass = PASSED_TILES;
            return false;
        }
        self.boundaries.resize(TILE, 0);
        grain::boundaries(&mut self.boundaries, &starts, slots.len());
        self.slots.clear();
        self.slots.extend(self.boundaries[..count].iter().map(|row| slots[*row as usize]));
        true
    }

    /// Takes in the sum or the greatest of one of the words in each streak. The rows have room for a vector more.
    pub fn reduce(&mut self, word: usize, rows: &[f64], is_sum: bool) {
        self.words.resize_with(self.words.len().max(word + 1), || vec![0.0; TILE]);
        let (out, count) = (&mut self.words[word], self.slots.len());
        if !is_sum {
            return greatest(out, rows, &self.boundaries[..=count]);
        }
        self.running.resize(TILE, 0.0);
        running_sums(&mut self.running, &rows[..(self.boundaries[count] as usize).next_multiple_of(8)]);
        grain::reduce(out, &self.running, &self.boundaries[1..=count.next_multiple_of(8)], true);
    }

    pub fn word(&self, word: usize) -> &[f64] {
        &self.words[word][..self.slots.len()]
    }
}

lanes::vectorised! {
    fn starts(slots: &[u64]) -> Mask {
        let (mut mask, mut carried) = (Mask::default(), 1);
        for (word, first) in mask.iter_mut().zip((0..slots.len()).step_by(WORD)) {
            let ends = match slots[first..].first_chunk::<{ WORD + 1 }>() {
                Some(own) => lanes::pack(WORD, |row| own[row] != own[row + 1]),
                None => slots[first..].windows(2).rfold(0, |ends, pair| ends << 1 | u64::from(pair[0] != pair[1])),
            };
            *word = ends << 1 | std::mem::replace(&mut carried, ends >> (WORD - 1));
        }
        mask
    }

    fn running_sums(out: &mut [f64], words: &[f64]) {
        grain::running(out, words, true);
    }

    fn greatest(out: &mut [f64], words: &[f64], boundaries: &[u32]) {
        for (out, ends) in out.iter_mut().zip(boundaries.windows(2)) {
            let own = &words[ends[0] as usize..ends[1] as usize];
            *out = f64::from_bits(own.iter().fold(0, |most, word| word.to_bits().max(most)));
        }
    }
}
