//! One pass over many rows, compiled once.

use super::compile::Compiler;
use super::grain::{self, Mask};
use super::input::{Definition, Feed};
use super::neighbours;
use super::operation::Operation;
use super::program::Program;
use super::schedule::Engine;
use crate::{Column, Expr};

/// A pass in the making. It is told the work on each row in order, and ends as a [`Sieve`] or as
/// [`Totals`](super::Totals). Where a method gives None, floats cannot do that work, and the kernel is of no more use.
pub struct Kernel<'a>(pub(super) Compiler<'a>);

/// What becomes of a value that is too near a boundary for its float to tell.
#[derive(Clone, Copy, PartialEq)]
pub enum Ties {
    Doubtful,
    /// Its low 64 bits tell, if it has no more than about thirty digits. That doubles the work for every row.
    Settled,
}

/// Finds the rows that pass some filters.
pub struct Sieve {
    program: Program,
    /// If it has [groups](Kernel::groups), the last row's.
    last_group: Option<f64>,
}

impl<'a> Kernel<'a> {
    /// `define` is asked about each column that is read.
    pub fn new(define: &'a mut dyn FnMut(Column) -> Option<Definition>, ties: Ties) -> Kernel<'a> {
        let mut compiler = Compiler::new(define);
        compiler.emitter.settles_ties = ties == Ties::Settled;
        compiler.wants_whole_quotients = ties == Ties::Settled;
        Kernel(compiler)
    }

    /// Makes the rows doubtful in which a column fails, whether or not anything reads it.
    pub fn check(&mut self, column: Column) -> Option<()> {
        self.0.number(&column.into()).map(drop)
    }

    pub fn filter(&mut self, condition: &Expr) -> Option<()> {
        let (truths, emitter) = (self.0.number(condition)?.digits, &mut self.0.emitter);
        if truths.bounded.constant() != Some(1.0) {
            let truths = emitter.step_of(truths);
            let filter = emitter.steps.add(Operation::Filter, &[truths]);
            emitter.steps.required.push(filter);
        }
        Some(())
    }

    pub fn into_sieve(self, engine: Engine) -> Sieve {
        let (mut steps, groups) = (self.0.emitter.steps, self.0.groups);
        let verdicts = steps.verdicts(&groups);
        Sieve { program: steps.finish(&groups, &verdicts, engine), last_group: (!groups.is_empty()).then_some(0.0) }
    }
}

impl Sieve {
    /// Those of a tile's rows that may pass, and those among them that are doubtful.
    pub fn sift(&mut self, rows: usize, feed: Feed) -> (Mask, Mask) {
        self.program.run(rows, feed);
        let (all, rejected, mut doubtful) = (grain::all_of(rows), &self.program.rejected, self.program.doubtful);
        let mut passes = std::array::from_fn(|word| all[word] & !rejected[word]);
        if let Some(last_group) = &mut self.last_group {
            neighbours::judge(&self.program, last_group, (&mut passes, &mut doubtful));
        }
        (std::array::from_fn(|word| passes[word] | doubtful[word]), doubtful)
    }

    /// Makes ready for rows that do not follow the last.
    pub fn rewind(&mut self) {
        self.program.rewind();
        self.last_group = self.last_group.and(Some(0.0));
    }
}
