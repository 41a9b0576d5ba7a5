//! Leaves to the table executor only those operators that need it.
//!
//! The term executor cannot spill. If a plan does not fit its memory, it is run again an operator at a time, from the
//! scans up. The first operator on each path that does not fit is *declined*. It and the operators above it are the
//! table executor's, and read what was computed below them as they would read stored terms. Those rows are still
//! frames, so most of the work on them is done only as they are read.

use std::fmt;
use std::sync::Arc;

use algebra::{Plan, Source};
use exact::{Code, Column, Result, Value};
use serde::{Deserialize, Serialize};

use crate::context::Trace;
use crate::frame::{Frame, Scan};
use crate::run::Run;
use crate::{Batch, Inputs, Part};

/// Why an operator was left to the table executor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Decline {
    /// It would hold more rows at once than fit. The text is the operator's line in `EXPLAIN`.
    OperatorTooLarge(String),
    /// So would the plan's result.
    ResultTooLarge,
}

impl fmt::Display for Decline {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Decline::OperatorTooLarge(operator) => write!(f, "\"{operator}\" is too large for memory"),
            Decline::ResultTooLarge => f.write_str("the result is too large for memory"),
        }
    }
}

/// What is left of a plan for the table executor.
#[derive(Debug)]
pub struct Remainder {
    /// It has the same rows as the whole plan.
    pub plan: Plan,
    pub inputs: Inputs,
    /// What was done, and what was declined.
    pub trace: Trace,
}

/// The rows of a part of a plan. Cheap to clone.
#[derive(Clone)]
pub struct Computed {
    pub(crate) frames: Arc<[Frame]>,
    pub(crate) columns: Arc<[Column]>,
}

impl fmt::Debug for Computed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} frames of {:?}", self.frames.len(), self.columns)
    }
}

impl Computed {
    /// The columns at these positions, a few thousand rows at a time.
    pub fn decode(&self, positions: &[usize]) -> impl Iterator<Item = Result<Batch>> + Send + use<> {
        let columns: Vec<Column> = positions.iter().map(|position| self.columns[*position]).collect();
        let frames = self.frames.clone();
        (0..frames.len()).flat_map(move |index| Scan::batches(frames[index].clone(), columns.clone()))
    }
}

impl Run<'_> {
    /// For a plan that has turned out not to fit.
    pub(crate) fn remainder(mut self, plan: Plan) -> Result<Remainder> {
        let plan = self.compute_below(plan)?;
        let mut trace = self.context.trace;
        if trace.declined.is_empty() {
            trace.declined.push(Decline::ResultTooLarge);
        }
        Ok(Remainder { plan, inputs: self.inputs.into_owned(), trace })
    }

    /// The same rows, from a plan in which each part that fits is a scan.
    fn compute_below(&mut self, plan: Plan) -> Result<Plan> {
        if matches!(&plan, Plan::Limit { count, .. } if count.literal() == Some(&Value::Int(0))) {
            return Ok(Plan::Values { columns: plan.columns(), rows: vec![] });
        }
        let held_before = self.context.held_bytes();
        let plan = plan.map_inputs(|input| self.compute_below(input))?;
        let inputs = plan.inputs();
        // A scan has no order, so a sort stays too.
        if inputs.is_empty()
            || inputs.iter().any(|input| !input.inputs().is_empty())
            || matches!(plan, Plan::Sort { .. })
        {
            return Ok(plan);
        }
        let columns = plan.columns();
        let held_with_inputs = self.context.held_bytes();
        let mut frames = vec![];
        let computing = self.frames(&plan, &columns.iter().copied().collect(), &mut |frame, context| {
            context.hold_frame(&frame).map(|()| frames.push(frame))
        });
        if let Err(error) = computing {
            if error.code != Code::OUT_OF_MEMORY {
                return Err(error);
            }
            self.context.hold_only(held_with_inputs);
            let line = plan.to_string().lines().next().unwrap_or_default().trim().to_owned();
            self.context.trace.declined.push(Decline::OperatorTooLarge(line));
            return Ok(plan);
        }
        self.context.hold_only(held_before);
        frames.iter().for_each(|frame| _ = self.context.hold_frame(frame));

        let all = self.inputs.to_mut();
        let read = plan.sources();
        all.retain(|source, parts| !(read.contains(source) && matches!(parts[..], [Part::Computed(_)])));
        let source = (0..=u32::MAX).rev().map(Source::Stage).find(|source| !all.contains_key(source));
        let source = source.expect("a plan has fewer sources");
        let computed = Computed { frames: frames.into(), columns: columns.as_slice().into() };
        all.insert(source.clone(), vec![Part::Computed(computed)]);
        Ok(Plan::Scan { source, columns: columns.into_iter().enumerate().collect() })
    }
}
