//! Answers scenarios from a recorded capture, on one thread and with nothing but the evaluator's own crates.
//!
//! So an optimised build of it takes a fraction of the program's, and a profile shows only the evaluator. It leaves out all
//! that a node adds: stages, validation queries, and levels that are made on demand.

mod runner;

use std::sync::Arc;

use algebra::{Statistics, Thresholds};
use anyhow::{Result, bail};
use bytes::Bytes;
use futures::FutureExt;
use language::{Binder, Command, Declaration};
use provenance::{Admission, CostContext, Evaluation, Polynomials, Rows, Variables};

use crate::runner::Runner;

/// A file of terms, and where it has its table's columns if it has others too.
pub type Segment = (Bytes, Option<Arc<[usize]>>);
/// A capture's declaration, variables and polynomials, its tables of terms, and its number of shards. It is in no released
/// format, so it is recorded again after a change to any of those types.
pub type Recording = (Declaration, Variables, Polynomials, Vec<(Statistics, Vec<Segment>)>, u32);

pub struct Replay {
    declaration: Declaration,
    variables: Variables,
    polynomials: Polynomials,
    context: CostContext,
    runner: Runner,
}

impl Replay {
    pub fn open(recording: &[u8]) -> Result<Replay> {
        let (declaration, variables, polynomials, tables, shards): Recording = format::decode(recording)?;
        // As a node has them by default.
        let context = CostContext {
            long_scan_terms: 500_000,
            merge_limit_terms: 400_000,
            partitions: shards.into(),
            thresholds: Thresholds::FULL,
        };
        Ok(Replay { declaration, variables, polynomials, context, runner: Runner::new(tables)? })
    }

    /// All the capture's rows under the statements of a `WHAT IF`, and how they were found.
    pub fn answer(&mut self, statements: &str) -> Result<(Rows, Evaluation)> {
        let parsed = language::parse(&format!("WHAT IF ({statements}) SELECT"))?;
        let [language::Statement { command: Command::Select { what_if: Some(what_if), .. }, .. }] = &parsed[..] else {
            bail!("these are not the statements of a scenario")
        };
        let scenario = Binder::new(&self.declaration.tables, &[]).scenario(what_if, &self.declaration)?;
        let admission = Admission::new(&scenario, &self.declaration, &self.variables)?;
        let evaluating = self.polynomials.evaluate(admission.presumed(), self.context, &mut self.runner);
        let evaluation = evaluating.now_or_never().expect("the runner never waits")?;
        Ok((self.runner.rows(&evaluation.plan)?, evaluation))
    }
}
