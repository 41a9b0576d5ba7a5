//! Passes over tiles of floats, and the interpreter of those that are single steps.

use super::grain::{self, Grain, Mask, SLACK_ROWS, TILE_ROWS, narrow, narrow_mut};
use super::input::Feed;
use super::native::Loop;
use super::operation::Operation;
use super::set::Set;
use super::steps::{Step, Table, Verdict};
use super::{running, stretches};
use crate::kernel::lanes;

pub(super) enum Pass {
    /// With the tile that it writes. Its arguments are tiles too.
    Step(Step, usize),
    /// With the tiles of its running results.
    Loop { code: Loop, grain: Grain, running: Vec<usize> },
}

/// Passes in an order in which they can be run, and the tiles that they work in.
pub(super) struct Program {
    passes: Vec<Pass>,
    tables: Vec<Table>,
    sets: Vec<Set>,
    tiles: Vec<Tile>,
    outputs: Vec<(usize, Grain)>,
    /// Their truths are tiles of bits.
    verdicts: Vec<Verdict>,
    /// Of the last rows that it ran on: where the runs and the cells began, how many stretches of each grain there were,
    /// and which rows were not kept.
    boundaries: [Vec<u32>; 2],
    lens: [usize; 3],
    pub rejected: Mask,
    pub doubtful: Mask,
}

#[repr(C, align(64))]
pub(super) struct Tile([f64; TILE_ROWS + SLACK_ROWS]);

impl Tile {
    /// Zeros, or the results of [fixed](Operation::is_fixed) operations.
    pub fn all(fillings: &[Option<Operation>]) -> Vec<Tile> {
        let mut tiles = Vec::from_iter(fillings.iter().map(|_| Tile([0.0; _])));
        for (Tile(tile), filling) in tiles.iter_mut().zip(fillings) {
            match filling {
                Some(Operation::Constant(bits)) => tile.fill(f64::from_bits(*bits)),
                Some(_) => tile.iter_mut().zip(0..).for_each(|(word, number)| *word = f64::from_bits(number)),
                None => {}
            }
        }
        tiles
    }
}

impl Program {
    pub fn new(
        passes: Vec<Pass>,
        (tables, sets): (Vec<Table>, Vec<Set>),
        tiles: Vec<Tile>,
        outputs: Vec<(usize, Grain)>,
        verdicts: Vec<Verdict>,
    ) -> Program {
        let (boundaries, lens, rejected, doubtful) = Default::default();
        Program { passes, tables, sets, tiles, outputs, verdicts, boundaries, lens, rejected, doubtful }
    }

    pub fn has_machine_code(&self) -> bool {
        self.passes.iter().any(|pass| matches!(pass, Pass::Loop { .. }))
    }

    /// Runs on so many rows, of which there is at least one and at most a tile.
    pub fn run(&mut self, rows: usize, feed: Feed) {
        governor::checkpoint();
        run_passes(self, rows, feed);
    }

    /// Makes its running sums begin anew.
    pub fn rewind(&mut self) {
        for pass in &self.passes {
            if let Pass::Step(Step { operation: Operation::SoFar { .. }, .. }, tile) = pass {
                self.tiles[*tile].0[TILE_ROWS..].fill(0.0);
            }
        }
    }

    /// An output's value for each stretch of its grain.
    pub fn output(&self, index: usize) -> &[f64] {
        let (tile, grain) = self.outputs[index];
        &self.tiles[tile].0[..self.lens[grain as usize]]
    }

    /// The same, and after those some that mean nothing.
    pub fn padded_output(&self, index: usize) -> &[f64] {
        &self.tiles[self.outputs[index].0].0
    }
}

lanes::vectorised! {
    fn run_passes(program: &mut Program, rows: usize, feed: Feed) {
        use Operation::*;
        let Program { passes, tables, sets, tiles, verdicts, boundaries, lens, rejected, doubtful, .. } = program;
        let (all, first) = (grain::all_of(rows), grain::all_of(1));
        let (mut starts, mut has_boundaries) = ([first, first], [false; 2]);
        *lens = [1, 1, rows];
        for pass in passes {
            let (step, tile) = match pass {
                Pass::Step(step, tile) => (&*step, *tile),
                Pass::Loop { code, grain, running } => {
                    running.iter().for_each(|tile| tiles[*tile].0[..8].fill(0.0));
                    code.run(tiles, lens[*grain as usize]);
                    continue;
                }
            };
            let (out, [a, b, c]) = borrow(tiles, tile, step.args);
            let (own, len) = (step.grain as usize, lens[step.grain as usize]);
            // Whole vectors are computed, so that no loop has a tail.
            let padded = len.next_multiple_of(SLACK_ROWS);
            if matches!(step.operation, Firsts) && stretches::divide(narrow_mut(out), a, &starts[own], len) {
                continue;
            }
            if matches!(step.operation, Firsts | Reduce { .. }) && !std::mem::replace(&mut has_boundaries[own], true) {
                boundaries[own].resize(TILE_ROWS + 2 * SLACK_ROWS, 0);
                grain::boundaries(&mut boundaries[own], &starts[own], rows);
            }
            match step.operation {
                Load(column, part, Grain::Row) => feed(column, part, out),
                Load(column, part, grain) => {
                    let (own, others) = (stretches::load(out, rows, |out| feed(column, part, out)), &starts[grain as usize]);
                    let changes = std::array::from_fn(|word| own[word] | others[word]);
                    starts[grain as usize..].fill(changes);
                    lens[grain as usize..2].fill(grain::count(&changes));
                }
                Firsts => grain::firsts(narrow_mut(out), narrow(a), &boundaries[own][..len.next_multiple_of(8)]),
                Ranks(from) if step.grain == Grain::Row => grain::ranks(out, &starts[from as usize], len),
                Ranks(_) => grain::ranks(out, &grain::starts_among(&starts[0], &starts[1]), len),
                Reduce { is_sum } => grain::reduce(out, a, &boundaries[own][1..=len.next_multiple_of(8)], is_sum),
                Spread => grain::spread(&mut out[..padded], a, b),
                Running { is_sum } => grain::running(out, &a[..padded], is_sum),
                SoFar { is_sum: true } => running::so_far::<true>(out, a, b, len),
                SoFar { .. } => running::so_far::<false>(out, a, b, len),
                LookUp(table) => grain::look_up(&mut out[..padded], a, &tables[table].values),
                Member(set) => sets[set].test(&mut out[..len], a),
                operation => operation.apply(&mut out[..padded], [&a[..padded], &b[..padded], &c[..padded]]),
            }
        }
        (*rejected, *doubtful) = Default::default();
        for Verdict { rejects, truths } in verdicts {
            // A row that a filter has rejected never gets as far as a later doubt.
            let failed: Mask = std::array::from_fn(|word| all[word] & !tiles[*truths].0[word].to_bits() & !rejected[word]);
            let marked = if *rejects { &mut *rejected } else { &mut *doubtful };
            (0..failed.len()).for_each(|word| marked[word] |= failed[word]);
        }
    }
}

/// One tile to write, and some others to read. An argument that is missing reads as zeros.
#[inline(always)]
fn borrow(tiles: &mut [Tile], out: usize, args: [Option<u32>; 3]) -> (&mut [f64], [&[f64]; 3]) {
    static ZEROS: Tile = Tile([0.0; _]);
    let (before, rest) = tiles.split_at_mut(out);
    let (own, after) = rest.split_first_mut().expect("the program has the tile");
    let mut read = [&ZEROS; 3];
    for (read, arg) in read.iter_mut().zip(args) {
        if let Some(arg) = arg.map(|arg| arg as usize) {
            *read = if arg < out { &before[arg] } else { &after[arg - out - 1] };
        }
    }
    (&mut own.0, [&read[0].0, &read[1].0, &read[2].0])
}
