//! Steps over tiles of floats, and their interpreter.
//!
//! Each step runs at the finest grain of its arguments, so what a cell's codes decide is computed once for the cell.

use arrow::buffer::ScalarBuffer;

use super::grain::{self, Grain, Mask, SLACK_ROWS, TILE_ROWS};
use super::input::Feed;
use super::operation::Operation;
use super::set::Set;
use crate::kernel::lanes::{self, WORD};

/// So few stretches in a tile are quicker one by one than its rows are eight at a time.
const FEW_STRETCHES: usize = 8;

/// An operation, and the earlier steps whose results are its arguments.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Step {
    args: [Option<u32>; 3],
    grain: Grain,
    operation: Operation,
}

/// A program in the making.
#[derive(Default)]
pub(super) struct Steps {
    all: Vec<Step>,
    /// Those that run whether or not an output depends on them: checks and filters.
    pub required: Vec<usize>,
    pub tables: Vec<ScalarBuffer<f64>>,
    pub sets: Vec<Set>,
}

/// Steps in an order in which they can be run, and the tiles that they work in.
pub(super) struct Program {
    /// Each with the tile that it writes. Its arguments are tiles too. The loads that tell the grains come first.
    steps: Vec<(Step, usize)>,
    tables: Vec<ScalarBuffer<f64>>,
    sets: Vec<Set>,
    tiles: Vec<Tile>,
    outputs: Vec<(usize, Grain)>,
    /// Of the last rows that it ran on: how many stretches of each grain they made, and which were not kept.
    lens: [usize; 3],
    pub rejected: Mask,
    pub doubtful: Mask,
}

#[repr(align(64))]
struct Tile([f64; TILE_ROWS + SLACK_ROWS]);

impl Step {
    fn args(&self) -> impl Iterator<Item = usize> + use<> {
        self.args.into_iter().flatten().map(|arg| arg as usize)
    }
}

impl Steps {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn grain(&self, step: usize) -> Grain {
        self.all[step].grain
    }

    /// A step that goes row by row, or an earlier one that is the same.
    pub fn add(&mut self, operation: Operation, args: &[usize]) -> usize {
        let grain = args.iter().map(|arg| self.grain(*arg)).max().unwrap_or(Grain::Run);
        let mut spread = [0; 3];
        spread.iter_mut().zip(args).for_each(|(spread, arg)| *spread = self.spread(*arg, grain));
        self.add_at(grain, operation, &spread[..args.len()])
    }

    /// Likewise, but it runs for each row even if its argument changes more seldom.
    pub fn add_by_row(&mut self, operation: Operation, arg: usize) -> usize {
        let arg = self.spread(arg, Grain::Row);
        self.add_at(Grain::Row, operation, &[arg])
    }

    /// A table's values at the places that a step gives.
    pub fn look_up(&mut self, table: ScalarBuffer<f64>, places: usize) -> usize {
        let places = self.add(Operation::Place((table.len() - 1) as f64), &[places]);
        self.tables.push(table);
        self.add(Operation::LookUp(self.tables.len() - 1), &[places])
    }

    /// A step that takes its arguments as they are.
    pub fn add_at(&mut self, grain: Grain, operation: Operation, args: &[usize]) -> usize {
        let step = Step { operation, args: std::array::from_fn(|at| args.get(at).map(|arg| *arg as u32)), grain };
        self.all.iter().position(|earlier| *earlier == step).unwrap_or_else(|| {
            self.all.push(step);
            self.all.len() - 1
        })
    }

    fn spread(&mut self, step: usize, to: Grain) -> usize {
        match self.all[step] {
            Step { operation: Operation::Constant(_), .. } => step,
            Step { grain, .. } if grain == to => step,
            Step { grain, .. } => self.add_at(to, Operation::Spread(grain), &[step]),
        }
    }

    /// Of the steps that are required or that the outputs need. A tile is used again once its last reader has run.
    pub fn finish(self, outputs: &[usize]) -> Program {
        let Steps { all, required, tables, sets } = self;
        let mut last_readers = vec![None; all.len()];
        outputs.iter().for_each(|step| last_readers[*step] = Some(usize::MAX));
        for (index, step) in all.iter().enumerate().rev() {
            if last_readers[index].is_some() || required.contains(&index) {
                step.args().chain([index]).for_each(|arg| _ = last_readers[arg].get_or_insert(index));
            }
        }
        let mut order = Vec::from_iter((0..all.len()).filter(|index| last_readers[*index].is_some()));
        order.sort_by_key(
            |index| if let Operation::Load(.., grain) = all[*index].operation { grain } else { Grain::Row },
        );

        let (mut steps, mut fillings, mut free, mut tile_of) = (vec![], vec![], vec![], vec![0; all.len()]);
        for index in order {
            let step = all[index];
            // Mostly it has nothing to do, so it works in place if it can.
            if let (Operation::Kept, Some(arg)) = (step.operation, step.args().next())
                && last_readers[arg].take_if(|last| *last == index).is_some()
            {
                tile_of[index] = tile_of[arg];
                steps.push((Step { args: [None; 3], ..step }, tile_of[arg]));
                continue;
            }
            let constant = if let Operation::Constant(bits) = step.operation { Some(bits) } else { None };
            tile_of[index] = free.pop_if(|_| constant.is_none()).unwrap_or_else(|| {
                fillings.push(constant.map_or(0.0, f64::from_bits));
                fillings.len() - 1
            });
            if constant.is_some() {
                last_readers[index] = Some(usize::MAX);
                continue;
            }
            let args = step.args.map(|arg| Some(tile_of[arg? as usize] as u32));
            steps.push((Step { args, ..step }, tile_of[index]));
            for arg in step.args().chain([index]) {
                free.extend(last_readers[arg].take_if(|last| *last == index).map(|_| tile_of[arg]));
            }
        }
        Program {
            steps,
            tables,
            sets,
            tiles: fillings.into_iter().map(|value| Tile([value; _])).collect(),
            outputs: outputs.iter().map(|step| (tile_of[*step], all[*step].grain)).collect(),
            lens: [0; 3],
            rejected: Mask::default(),
            doubtful: Mask::default(),
        }
    }
}

impl Program {
    /// Runs on so many rows, of which there is at least one and at most a tile.
    pub fn run(&mut self, rows: usize, feed: Feed) {
        governor::checkpoint();
        run_steps(self, rows, feed);
    }

    /// An output's value for each stretch of its grain.
    pub fn output(&self, index: usize) -> &[f64] {
        let (tile, grain) = self.outputs[index];
        &self.tiles[tile].0[..self.lens[grain as usize]]
    }
}

lanes::vectorised! {
    fn run_steps(program: &mut Program, rows: usize, feed: Feed) {
        use Operation::*;
        let Program { steps, tables, sets, tiles, lens, rejected, doubtful, .. } = program;
        let (all, first) = (grain::all_of(rows), grain::all_of(1));
        let (mut starts, mut runs_among_cells) = ([first, first, all], None);
        (*lens, *rejected, *doubtful) = ([1, 1, rows], Mask::default(), Mask::default());
        for (step, tile) in steps.iter() {
            let (out, [a, b, c]) = borrow(tiles, *tile, step.args);
            let (own, len) = (step.grain as usize, lens[step.grain as usize]);
            // Whole vectors are computed, so that no loop has a tail.
            let padded = len.div_ceil(SLACK_ROWS) * SLACK_ROWS;
            match step.operation {
                Load(column, part, grain) => {
                    feed(column, part, out);
                    // Stale words would be denormal floats, which are slow.
                    out[len..][..SLACK_ROWS].fill(0.0);
                    if grain != Grain::Row {
                        let (own, others) = (grain::changes(out), starts[grain as usize]);
                        let changes = std::array::from_fn(|word| own[word] & all[word] | others[word]);
                        starts[grain as usize..2].fill(changes);
                        lens[grain as usize..2].fill(grain::count(&changes));
                    }
                }
                Firsts => {
                    match len <= FEW_STRETCHES {
                        true => grain::for_each_stretch(&starts[own], rows, |stretch, rows| out[stretch] = a[rows.start]),
                        false => _ = grain::keep(out, &a[..rows.next_multiple_of(8)], &starts[own]),
                    }
                    out[len..][..SLACK_ROWS].fill(0.0);
                }
                Spread(from) if lens[from as usize] == 1 => out[..padded].fill(a[0]),
                Spread(from) if step.grain == Grain::Row && lens[from as usize] <= FEW_STRETCHES => {
                    repeat(out, a, &starts[from as usize], padded);
                }
                Spread(from) if step.grain == Grain::Row => grain::spread(&mut out[..padded], a, &starts[from as usize]),
                Spread(_) => {
                    let starts = runs_among_cells.get_or_insert_with(|| grain::starts_among(&starts[0], &starts[1]));
                    grain::spread(&mut out[..padded], a, starts);
                }
                Reduce { is_sum: true } if len <= FEW_STRETCHES => add_up(out, a, &starts[own], rows),
                Reduce { is_sum: true } => grain::reduce::<true>(out, a, &starts[own], rows),
                Reduce { is_sum: false } => grain::reduce::<false>(out, a, &starts[own], rows),
                LookUp(table) => grain::look_up(&mut out[..padded], a, &tables[table]),
                Member(set) => sets[set].test(&mut out[..padded], a),
                Filter => {
                    static TRUE: Tile = Tile([1.0; _]);
                    let others = grain::differences(a, &TRUE.0);
                    (0..others.len()).for_each(|word| rejected[word] |= others[word] & all[word]);
                }
                Kept => {
                    if step.args[0].is_some() {
                        out[..padded].copy_from_slice(&a[..padded]);
                    }
                    for (index, words) in out.as_chunks_mut::<WORD>().0.iter_mut().enumerate() {
                        clear(words, rejected[index] | doubtful[index]);
                    }
                }
                operation => {
                    let mut doubts = Mask::default();
                    operation.apply(&mut out[..padded], [&a[..padded], &b[..padded], &c[..padded]], &mut doubts);
                    if !grain::is_empty(&doubts) {
                        if step.grain != Grain::Row {
                            doubts = grain::rows_of(&doubts, len, &starts[own], rows);
                        }
                        // A row that a filter has rejected never gets this far.
                        (0..doubts.len()).for_each(|word| doubtful[word] |= doubts[word] & all[word] & !rejected[word]);
                    }
                }
            }
        }
    }
}

/// Each stretch writes whole vectors, and the next overwrites what was too much.
#[inline(always)]
fn repeat(out: &mut [f64], values: &[f64], starts: &Mask, len: usize) {
    grain::for_each_stretch(
        starts,
        len,
        #[inline(always)]
        |stretch, rows| {
            let copies = [values[stretch]; SLACK_ROWS];
            out[rows.start..][..SLACK_ROWS].copy_from_slice(&copies);
            for strip in rows.start / SLACK_ROWS + 1..rows.end.div_ceil(SLACK_ROWS) {
                out.as_chunks_mut().0[strip] = copies;
            }
        },
    );
}

#[inline(always)]
fn add_up(out: &mut [f64], words: &[f64], starts: &Mask, len: usize) {
    grain::for_each_stretch(
        starts,
        len,
        #[inline(always)]
        |stretch, rows| {
            let mut sum = 0_u64;
            for word in &words[rows] {
                sum = sum.wrapping_add(word.to_bits());
            }
            out[stretch] = f64::from_bits(sum);
        },
    );
}

#[inline(always)]
fn clear(words: &mut [f64; WORD], dropped: u64) {
    if dropped != 0 {
        for (row, word) in words.iter_mut().enumerate() {
            *word = f64::from_bits(word.to_bits() & (dropped >> row & 1).wrapping_sub(1));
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
