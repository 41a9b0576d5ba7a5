//! Answers scenarios from a recorded capture, on one thread and with nothing but the evaluator's own crates.
//!
//! So an optimised build of it takes a fraction of the program's, and a profile shows only the evaluator. It leaves out all
//! that a node adds: stages, validation queries, and levels that are made on demand.

use std::sync::Arc;

use algebra::{Edits, Plan, Source, Statistics, Thresholds};
use anyhow::{Result, bail};
use bytes::Bytes;
use circuit::{Circuit, Report};
use language::{Binder, Command, Declaration};
use provenance::{Admission, Polynomials, Valuation, Variables};
use term_executor::{Batch, Inputs, Limits, Outcome, Part, Terms};

const LIMITS: Limits = Limits { memory_bytes: usize::MAX, thresholds: Thresholds::FULL };

/// A file of terms, and where it has its table's columns if it has others too.
pub type Segment = (Bytes, Option<Arc<[usize]>>);
/// A capture's declaration, variables and polynomials, its tables of terms, and its number of shards. It is in no released
/// format, so it is recorded again after a change to any of those types.
pub type Recording = (Declaration, Variables, Polynomials, Vec<(Statistics, Vec<Segment>)>, u32);

pub struct Replay {
    declaration: Declaration,
    variables: Variables,
    polynomials: Polynomials,
    terms: Inputs,
}

/// A scenario, and the residual of the committed level that serves it.
pub struct Question<'a> {
    replay: &'a Replay,
    open: &'a Plan,
    edits: Edits,
}

impl Replay {
    pub fn open(recording: &[u8]) -> Result<Replay> {
        let (declaration, variables, polynomials, tables, _): Recording = format::decode(recording)?;
        let open = |(bytes, positions): Segment| Ok(Part::Terms(Terms::open(bytes)?.select(positions)));
        let input = |(id, (_, segments)): (u32, (_, Vec<Segment>))| {
            Ok((Source::Terms(id), segments.into_iter().map(open).collect::<Result<_>>()?))
        };
        let terms = (0..).zip(tables).map(input).collect::<Result<_>>()?;
        Ok(Replay { declaration, variables, polynomials, terms })
    }

    /// For the statements of a `WHAT IF`.
    pub fn question(&self, statements: &str) -> Result<Question<'_>> {
        let parsed = language::parse(&format!("WHAT IF ({statements}) SELECT"))?;
        let [language::Statement { command: Command::Select { what_if: Some(what_if), .. }, .. }] = &parsed[..] else {
            bail!("these are not the statements of a scenario")
        };
        let scenario = Binder::new(&self.declaration.tables, &[]).scenario(what_if, &self.declaration)?;
        let admission = Admission::new(&scenario, &self.declaration, &self.variables)?;
        let valuation = admission.presumed();
        Ok(Question { replay: self, open: self.polynomials.residual_for(valuation), edits: valuation.edits() })
    }
}

impl Question<'_> {
    pub fn open(&self) -> &Plan {
        self.open
    }

    /// All the capture's rows, as a node without a circuit finds them.
    pub fn scan(&self) -> Result<Batch> {
        let plan = algebra::without_aliases(self.edits.fill(self.open.clone())?);
        match term_executor::run(&plan, &self.replay.terms, LIMITS)? {
            Outcome::Answered(answer) => Ok(answer.batch),
            Outcome::Declined(_) => bail!("the scan needs the table executor"),
        }
    }

    pub fn build(&self) -> Result<Circuit> {
        let baseline = Valuation::baseline(&self.replay.declaration);
        Ok(Circuit::build(self.open, baseline.parameters(), &self.replay.terms, LIMITS)?)
    }

    pub fn answer(&self, circuit: &Circuit) -> Result<(Batch, Report)> {
        Ok(circuit.answer(&self.edits, &self.replay.terms, LIMITS)?)
    }
}
