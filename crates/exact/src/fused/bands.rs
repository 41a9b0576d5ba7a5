//! Adding rows to their groups.
//!
//! A group's words lie side by side, in *bands* of up to four. One vector instruction then does a whole band, for about
//! what a single word costs, and with one cache miss.

use super::unpack::Band;
use crate::kernel::lanes;

const WIDTH_MAX: usize = 4;
/// Each addition to a group must wait for the last, and neighbours are often of one group. So rows are taken from so many
/// parts of a tile in turn.
const PARTS: usize = 8;
/// While groups are no more than this, each of those parts has its own copy of them. It is odd, to spread them in the cache.
const COPIED_GROUPS: usize = 65;

/// Some words of each group, all of which begin at zero.
pub(super) struct Bands {
    /// By word: whether rows add to it, or else raise it.
    are_sums: Vec<bool>,
    by_group: Vec<Vec<i64>>,
    /// The copies, one after another.
    by_part: Vec<Vec<i64>>,
    by_row: Vec<i64>,
}

impl Bands {
    pub fn new(are_sums: Vec<bool>) -> Bands {
        let by_group = vec![vec![]; are_sums.len().div_ceil(WIDTH_MAX)];
        Bands { by_part: by_group.clone(), by_group, are_sums, by_row: vec![] }
    }

    pub fn width(&self) -> usize {
        self.are_sums.len()
    }

    pub fn is_sum(&self, word: usize) -> bool {
        self.are_sums[word]
    }

    /// Takes in some rows, whose groups are below `count`.
    pub fn add<'a>(&mut self, groups: &[u32], count: usize, word: impl Fn(usize) -> &'a [f64]) {
        for (band, (are_sums, by_group)) in self.are_sums.chunks(WIDTH_MAX).zip(&mut self.by_group).enumerate() {
            let width = are_sums.len().next_power_of_two();
            by_group.resize(by_group.len().max(count * width), 0);
            let own = |at: usize| at.min(are_sums.len() - 1);
            let words = std::array::from_fn(|at| (word(band * WIDTH_MAX + own(at)), are_sums[own(at)]));
            let add = match (width, are_sums.contains(&false)) {
                (1, false) => add::<1, false>,
                (2, false) => add::<2, false>,
                (_, false) => add::<4, false>,
                (1, true) => add::<1, true>,
                (2, true) => add::<2, true>,
                (_, true) => add::<4, true>,
            };
            add([by_group, &mut self.by_part[band], &mut self.by_row], &words, groups);
        }
    }

    /// Combines one of the words, of some groups that are kept elsewhere, with those of some rows. Each turn of `len` rows
    /// goes to as many groups, from its own of the `firsts` on.
    pub fn combine_each(&self, word: usize, (by_group, firsts): (&mut [i64], &[usize]), len: usize, by_row: &[f64]) {
        if self.are_sums[word] {
            combine_each::<false>(by_group, firsts, len, by_row)
        } else {
            combine_each::<true>(by_group, firsts, len, by_row)
        }
    }

    /// The words of so many groups, band by band. It forgets them.
    pub fn take(&mut self, groups: usize) -> Vec<Band> {
        let mut bands = vec![];
        for ((are_sums, mut words), by_part) in
            self.are_sums.chunks(WIDTH_MAX).zip(self.by_group.drain(..)).zip(&self.by_part)
        {
            let width = are_sums.len().next_power_of_two();
            words.resize(groups * width, 0);
            for copy in by_part.chunks(COPIED_GROUPS * width) {
                for (at, (own, word)) in words.iter_mut().zip(copy).enumerate() {
                    let raised = -i64::from(are_sums.get(at & (width - 1)) == Some(&false));
                    combine::<1, true>(std::array::from_mut(own), [*word], [raised]);
                }
            }
            bands.push(Band { words, width });
        }
        bands
    }
}

fn add<const N: usize, const RAISES: bool>(
    [by_group, by_part, by_row]: [&mut Vec<i64>; 3],
    words: &[(&[f64], bool); WIDTH_MAX],
    groups: &[u32],
) {
    let is_copied = by_group.len() <= COPIED_GROUPS * N && groups.len() > COPIED_GROUPS;
    if !RAISES && N == 1 {
        return add_words(by_group, words[0].0, groups);
    }
    by_row.resize(by_row.len().max(groups.len() * N), 0);
    let by_row = &mut by_row.as_chunks_mut::<N>().0[..groups.len()];
    interleave(by_row, words[0].0, words[1].0, words[2].0, words[3].0);
    let raised = std::array::from_fn(|at| i64::from(words[at].1) - 1);
    if is_copied {
        by_part.resize(PARTS * COPIED_GROUPS * N, 0);
        scatter::<N, RAISES, COPIED_GROUPS>(by_part.as_chunks_mut().0, by_row, groups, raised);
    } else {
        scatter::<N, RAISES, 0>(by_group.as_chunks_mut().0, by_row, groups, raised);
    }
}

/// A core hands a word from a store to the next load far sooner than a vector, so this is never compiled for those.
#[inline(never)]
fn add_words(by_group: &mut [i64], words: &[f64], groups: &[u32]) {
    let mut add = |group: u32, word: &f64| {
        let own = &mut by_group[group as usize];
        // SAFETY: it is a reference.
        unsafe { std::ptr::write_volatile(own, own.wrapping_add_unsigned(word.to_bits())) };
    };
    let (batches, rest) = groups.as_chunks::<PARTS>();
    for (groups, words) in batches.iter().zip(words.as_chunks::<PARTS>().0) {
        read_first(|at| &groups[at]).into_iter().zip(words).for_each(|(group, word)| add(group, word));
    }
    rest.iter().zip(&words[groups.len() - rest.len()..]).for_each(|(group, word)| add(*group, word));
}

/// Some rows' groups, all of which are read before any is added to. Where a core lets no load pass a store whose address it does not know
/// yet, each row would otherwise wait for the last one's group.
#[inline(always)]
fn read_first<'a>(group: impl Fn(usize) -> &'a u32) -> [u32; PARTS] {
    // SAFETY: they are references.
    std::array::from_fn(|at| unsafe { std::ptr::read_volatile(group(at)) })
}

lanes::vectorised! {
    fn interleave<const N: usize>(out: &mut [[i64; N]], a: &[f64], b: &[f64], c: &[f64], d: &[f64]) {
        for ((((out, a), b), c), d) in out.iter_mut().zip(a).zip(b).zip(c).zip(d) {
            let words = [*a, *b, *c, *d];
            for at in 0..N {
                out[at] = words[at].to_bits() as i64;
            }
        }
    }

    fn combine_each<const RAISES: bool>(by_group: &mut [i64], firsts: &[usize], len: usize, by_row: &[f64]) {
        for (turn, first) in firsts.iter().enumerate() {
            for (own, word) in by_group[*first..][..len].iter_mut().zip(&by_row[turn * len..][..len]) {
                combine::<1, RAISES>(std::array::from_mut(own), [word.to_bits() as i64], [-1]);
            }
        }
    }

    fn scatter<const N: usize, const RAISES: bool, const STRIDE: usize>(
        by_group: &mut [[i64; N]],
        by_row: &[[i64; N]],
        groups: &[u32],
        raised: [i64; N],
    ) {
        let (by_row, part) = (&by_row[..groups.len()], groups.len() / PARTS);
        for first in 0..part {
            // SAFETY: the parts are no longer than both.
            let own = read_first(|at| unsafe { groups.get_unchecked(at * part + first) });
            for at in 0..PARTS {
                // SAFETY: likewise.
                let words = unsafe { by_row.get_unchecked(at * part + first) };
                combine::<N, RAISES>(&mut by_group[at * STRIDE + own[at] as usize], *words, raised);
            }
        }
        for (group, words) in groups.iter().zip(by_row).skip(part * PARTS) {
            combine::<N, RAISES>(&mut by_group[*group as usize], *words, raised);
        }
    }
}

/// A word that is raised is never negative, so the greater of two is their sum less the lesser.
#[inline(always)]
fn combine<const N: usize, const RAISES: bool>(group: &mut [i64; N], words: [i64; N], raised: [i64; N]) {
    let mut own = *group;
    for at in 0..N {
        let lesser = if RAISES { (own[at] as u64).min((words[at] & raised[at]) as u64) } else { 0 };
        own[at] = own[at].wrapping_add(words[at]).wrapping_sub_unsigned(lesser);
    }
    *group = own;
}
