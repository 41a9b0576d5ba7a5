//! A program in the making.
//!
//! Each step runs at the finest grain of its arguments, so what a cell's codes decide is computed once for the cell. No
//! step has an effect but its result. Filters and doubts are truths like any other, the [`Verdict`]s.

use arrow::buffer::ScalarBuffer;

use super::grain::{Grain, STRETCH_SHIFT};
use super::operation::Operation;
use super::set::Set;

/// An operation, and the earlier steps whose results are its arguments.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Step {
    pub args: [Option<u32>; 3],
    pub grain: Grain,
    pub operation: Operation,
}

#[derive(Default)]
pub(super) struct Steps {
    pub all: Vec<Step>,
    /// Those that count whether or not an output depends on them: checks and filters.
    pub required: Vec<usize>,
    pub tables: Vec<Table>,
    pub sets: Vec<Set>,
    /// The steps whose latest arguments are the same form a list. Here is the last of those without any, and then by argument.
    last_after: Vec<Option<usize>>,
    /// By step, the one before it in its list.
    earlier_alike: Vec<Option<usize>>,
}

pub(super) struct Table {
    pub values: ScalarBuffer<f64>,
    /// If all are known to be whole numbers: a range that has them, and whether any may be NULL.
    pub whole: Option<(i64, i64, bool)>,
}

impl FromIterator<f64> for Table {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Table {
        Table { values: values.into_iter().collect(), whole: None }
    }
}

/// Where some truths are false, a row is rejected, or else doubtful.
#[derive(Clone, Copy)]
pub(super) struct Verdict {
    pub rejects: bool,
    pub truths: usize,
}

impl Step {
    pub fn args(&self) -> impl Iterator<Item = usize> + use<> {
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

    /// The one that a step looks up in, if any.
    pub fn table(&self, step: usize) -> Option<&Table> {
        if let Operation::LookUp(table) = self.all[step].operation { Some(&self.tables[table]) } else { None }
    }

    /// A step that goes row by row, or an earlier one that is the same.
    pub fn add(&mut self, operation: Operation, args: &[usize]) -> usize {
        let grain = args.iter().map(|arg| self.grain(*arg)).max().unwrap_or(Grain::Run);
        let mut spread = [0; 3];
        spread.iter_mut().zip(args).for_each(|(spread, arg)| *spread = self.spread(*arg, grain));
        let step = self.add_at(grain, operation, &spread[..args.len()]);
        // Right beside it, their argument is still in a register.
        self.guard(step);
        step
    }

    /// Likewise, but it runs for each row even if its arguments change more seldom.
    pub fn add_by_row(&mut self, operation: Operation, args: &[usize]) -> usize {
        let args = Vec::from_iter(args.iter().map(|arg| self.spread(*arg, Grain::Row)));
        self.add_at(Grain::Row, operation, &args)
    }

    /// A table's values at the places that a step gives.
    pub fn look_up(&mut self, table: Table, places: usize) -> usize {
        let places = self.add(Operation::Place((table.values.len() - 1) as f64), &[places]);
        self.tables.push(table);
        self.add(Operation::LookUp(self.tables.len() - 1), &[places])
    }

    /// The sum of some words in each stretch, or the greatest. For that, they must be below 2^51 and not negative.
    pub fn reduce(&mut self, mut words: usize, is_sum: bool, grain: Grain) -> usize {
        if grain == Grain::Row {
            return self.spread(words, grain);
        }
        if !is_sum {
            let numbers = self.add_at(grain, Operation::Numbers, &[]);
            words = self.add(Operation::WordSum { shift: STRETCH_SHIFT }, &[words, numbers]);
        }
        let running = self.add_by_row(Operation::Running { is_sum }, &[words]);
        self.add_at(grain, Operation::Reduce { is_sum }, &[running])
    }

    /// A step that takes its arguments as they are.
    pub fn add_at(&mut self, grain: Grain, operation: Operation, args: &[usize]) -> usize {
        let step = Step { operation, args: std::array::from_fn(|at| args.get(at).map(|arg| *arg as u32)), grain };
        self.last_after.resize(self.all.len() + 1, None);
        let last = &mut self.last_after[args.iter().max().map_or(0, |last| last + 1)];
        let mut alike = std::iter::successors(*last, |later| self.earlier_alike[*later]);
        alike.find(|earlier| self.all[*earlier] == step).unwrap_or_else(|| {
            self.earlier_alike.push(last.replace(self.all.len()));
            self.all.push(step);
            self.all.len() - 1
        })
    }

    fn spread(&mut self, step: usize, to: Grain) -> usize {
        match self.all[step] {
            Step { operation: Operation::Constant(_), .. } => step,
            Step { grain, .. } if grain == to => step,
            Step { grain, .. } => {
                let ranks = self.add_at(to, Operation::Ranks(grain), &[]);
                self.add_at(to, Operation::Spread, &[step, ranks])
            }
        }
    }

    /// The step that tells where another's result is sure, unless it always is.
    fn guard(&mut self, step: usize) -> Option<usize> {
        let step = self.all[step];
        Some(self.add_at(step.grain, step.operation.guard()?, &[step.args().next()?]))
    }

    /// For each step, whether it is one of these or they depend on it.
    pub fn needed_by(&self, roots: impl Iterator<Item = usize>) -> Vec<bool> {
        let mut is_needed = vec![false; self.len()];
        roots.for_each(|root| is_needed[root] = true);
        for (index, step) in self.all.iter().enumerate().rev() {
            step.args().for_each(|arg| is_needed[arg] |= is_needed[index]);
        }
        is_needed
    }

    /// In order, those of the required steps, and of the steps that these outputs need.
    pub fn verdicts(&mut self, outputs: &[usize]) -> Vec<Verdict> {
        let is_needed = self.needed_by(outputs.iter().chain(&self.required).copied());
        let verdict = |step: usize| match self.all[step].operation {
            Operation::Filter => Some(Verdict { rejects: true, truths: step }),
            _ => Some(Verdict { rejects: false, truths: self.guard(step)? }),
        };
        (0..is_needed.len()).filter(|step| is_needed[*step]).filter_map(verdict).collect()
    }

    /// Fewer that tell the same of every row.
    pub fn joined(&mut self, verdicts: &[Verdict]) -> Vec<Verdict> {
        let join = |alike: &[Verdict]| Some(Verdict { truths: self.all_hold(alike)?, ..alike[0] });
        verdicts.chunk_by(|a, b| a.rejects == b.rejects).filter_map(join).collect()
    }

    fn all_hold(&mut self, verdicts: &[Verdict]) -> Option<usize> {
        let mut truths = Vec::from_iter(verdicts.iter().map(|verdict| verdict.truths));
        truths.sort_by_key(|truths| self.grain(*truths));
        truths.into_iter().reduce(|a, b| self.add(Operation::Extreme { greatest: false, nullable: false }, &[a, b]))
    }

    /// Some words, or zero in the rows that are rejected or doubtful.
    pub fn kept(&mut self, words: usize, verdicts: &[Verdict]) -> usize {
        let Some(is_kept) = self.all_hold(verdicts) else { return words };
        let zero = self.add(Operation::Constant(0), &[]);
        self.add(Operation::Choose, &[is_kept, words, zero])
    }
}
