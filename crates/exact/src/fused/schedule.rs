//! Puts steps into passes over a tile's rows, and gives tiles to the values that go from one pass to another.

use super::grain::Grain;
use super::native::{self, Lowering};
use super::operation::Operation;
use super::program::{Pass, Program, Tile};
use super::steps::{Step, Steps, Verdict};

/// What a cell is taken to have.
pub const CELL_ROWS: usize = 16;

/// What runs a program's steps.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Engine {
    Interpreter,
    /// Several times as quick, after some microseconds. The interpreter stands in on machines that do not allow it.
    MachineCode {
        /// About how many it will run on.
        rows: usize,
    },
}

/// Passes in the making.
struct Schedule<'a> {
    steps: &'a Steps,
    /// By step, the last pass that reads it, if that is not its own.
    last_readers: Vec<Option<usize>>,
    tile_of: Vec<Option<usize>>,
    /// For each tile, the operation that fills it for good, if one does.
    tiles: Vec<Option<Operation>>,
    free: Vec<usize>,
}

impl Steps {
    /// A program for these outputs. It tells which rows are doubtful, and which rejected, by these verdicts.
    pub fn finish(mut self, outputs: &[usize], verdicts: &[Verdict], engine: Engine) -> Program {
        let verdicts = self.joined(verdicts);
        let bits = Vec::from_iter(verdicts.iter().map(|verdict| self.add_by_row(Operation::Bits, &[verdict.truths])));
        let roots = [outputs, &bits].concat();
        let fused = native::is_possible().then(|| self.schedule(&roots, engine));
        let (passes, Schedule { tile_of, tiles, .. }) = fused
            .flatten()
            .or_else(|| self.schedule(&roots, Engine::Interpreter))
            .expect("any steps can be interpreted");
        let tile = |step: usize| tile_of[step].expect("a root has a tile");
        // A constant fills its tile, and so serves for any grain.
        let grain = |step: usize| self.grain(if self.all[step].operation.is_fixed() { outputs[0] } else { step });
        let outputs = outputs.iter().map(|step| (tile(*step), grain(*step))).collect();
        let verdicts = verdicts.iter().zip(bits).map(|(own, bits)| Verdict { truths: tile(bits), ..*own }).collect();
        Program::new(passes, (self.tables, self.sets), Tile::all(&tiles), outputs, verdicts)
    }

    /// None if a loop cannot be made.
    fn schedule(&self, roots: &[usize], engine: Engine) -> Option<(Vec<Pass>, Schedule<'_>)> {
        let is_fused = |step: usize| engine != Engine::Interpreter && native::knows(self.all[step].operation);
        let order = self.order(roots, is_fused);
        let passes = || order.chunk_by(|a, b| is_fused(*a) && is_fused(*b) && self.grain(*a) == self.grain(*b));
        let (mut pass_of, mut last_readers) = (vec![0; self.len()], vec![None; self.len()]);
        for (pass, step) in passes().enumerate().flat_map(|(pass, own)| own.iter().map(move |step| (pass, *step))) {
            pass_of[step] = pass;
            for arg in self.all[step].args().filter(|arg| pass_of[*arg] != pass) {
                if !(is_fused(step) && matches!(self.all[arg].operation, Operation::Constant(_))) {
                    last_readers[arg] = Some(pass);
                }
            }
        }
        roots.iter().for_each(|root| last_readers[*root] = Some(usize::MAX));
        let mut schedule =
            Schedule { steps: self, last_readers, tile_of: vec![None; self.len()], tiles: vec![], free: vec![] };
        let mut all = vec![];
        for (pass, steps) in passes().enumerate() {
            steps.iter().for_each(|step| schedule.give_tile(*step));
            if let Engine::MachineCode { rows } = engine
                && is_fused(steps[0])
            {
                all.push(schedule.fuse(steps, rows)?);
            } else if !self.all[steps[0]].operation.is_fixed() {
                all.push(schedule.interpret(steps[0]));
            }
            schedule.release(steps, pass);
        }
        Some((all, schedule))
    }

    /// The needed steps. The loads that tell the grains come first, and steps that can be fused come together.
    fn order(&self, roots: &[usize], is_fused: impl Fn(usize) -> bool) -> Vec<usize> {
        // A round has the steps that cannot be fused, and then a loop for each grain.
        let mut rounds = vec![0; self.len()];
        for (index, step) in self.all.iter().enumerate() {
            let after = |arg: usize| rounds[arg] + usize::from(is_fused(arg) && !is_fused(index));
            rounds[index] = step.args().map(after).max().unwrap_or(0);
        }
        let is_needed = self.needed_by(roots.iter().copied());
        let mut order = Vec::from_iter((0..self.len()).filter(|step| is_needed[*step]));
        order.sort_by_key(|&step| {
            let tells = if let Operation::Load(.., grain) = self.all[step].operation { grain } else { Grain::Row };
            (tells, rounds[step], is_fused(step).then(|| self.grain(step)))
        });
        order
    }
}

fn keeps_its_tile(operation: Operation) -> bool {
    operation.is_fixed() || matches!(operation, Operation::Load(..) | Operation::SoFar { .. })
}

impl Schedule<'_> {
    fn give_tile(&mut self, step: usize) {
        let operation = self.steps.all[step].operation;
        self.tile_of[step] = self.last_readers[step].map(|_| {
            self.free.pop_if(|_| !keeps_its_tile(operation)).unwrap_or_else(|| {
                self.tiles.push(operation.is_fixed().then_some(operation));
                self.tiles.len() - 1
            })
        });
    }

    /// A tile is used again once its last reader has run.
    fn release(&mut self, steps: &[usize], pass: usize) {
        for arg in steps.iter().flat_map(|step| self.steps.all[*step].args()) {
            if !keeps_its_tile(self.steps.all[arg].operation)
                && self.last_readers[arg].take_if(|own| *own == pass).is_some()
            {
                self.free.extend(self.tile_of[arg]);
            }
        }
    }

    fn interpret(&self, index: usize) -> Pass {
        let (step, tile) = (self.steps.all[index], |step: usize| self.tile_of[step].expect("it is read elsewhere"));
        Pass::Step(Step { args: step.args.map(|arg| Some(tile(arg? as usize) as u32)), ..step }, tile(index))
    }

    fn fuse(&self, steps: &[usize], rows: usize) -> Option<Pass> {
        let (mut lowering, mut nodes, all) = (Lowering::default(), vec![None; self.steps.len()], &self.steps.all);
        let mut found = vec![None; all.len()];
        for &step in steps {
            let (mut args, mut tiles) = ([0; 3], [0; 3]);
            for (at, arg) in all[step].args().enumerate() {
                tiles[at] = self.tile_of[arg].unwrap_or(0);
                args[at] = *nodes[arg].get_or_insert_with(|| match all[arg].operation {
                    Operation::Constant(bits) => lowering.bits(bits),
                    _ => lowering.load(tiles[at]),
                });
            }
            if self.steps.table(step).is_some() && found[step].is_none() {
                let alike = steps.iter().filter(|own| all[**own].args == all[step].args);
                let (alike, tables): (Vec<usize>, Vec<_>) =
                    alike.filter_map(|own| Some((*own, self.steps.table(*own)?))).unzip();
                let values = lowering.look_up(&tables, args[0], [0, rows / CELL_ROWS, rows][all[step].grain as usize]);
                alike.into_iter().zip(values).for_each(|(own, value)| found[own] = Some(value));
            }
            args[0] = found[step].unwrap_or(args[0]);
            nodes[step] = Some(lowering.step(all[step].operation, args, (tiles, self.tile_of[step])));
        }
        let running = steps.iter().filter(|step| matches!(all[**step].operation, Operation::Running { .. }));
        let code = lowering.finish()?;
        Some(Pass::Loop {
            code,
            grain: all[steps[0]].grain,
            running: running.flat_map(|own| self.tile_of[*own]).collect(),
        })
    }
}
