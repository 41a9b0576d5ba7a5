//! Optimising a recursion's step, and taking out of it all that is the same in each round.

use exact::{Expr, Result};

use super::{Optimizer, optimized};
use crate::estimate::Estimate;
use crate::recursion::take_inputs;
use crate::{ColumnStatistics, Distribution, Fresh, LAST_ROUND, Plan, Recursion, Source, Statistics};

impl Optimizer<'_> {
    pub(super) fn recursion(self, inputs: Vec<Plan>, recursion: Recursion, mut conditions: Vec<Expr>) -> Result<Plan> {
        let statistics = |(input, columns): (&Plan, &Vec<exact::Column>)| {
            let estimate = Estimate::of(input, self.sources);
            let column = |own: &exact::Column| ColumnStatistics {
                distinct: estimate.distinct(&(*own).into()) as u64,
                nullable: true,
                range: None,
            };
            Statistics {
                rows: estimate.rows as u64,
                distribution: Distribution::Replicated,
                columns: columns.iter().map(column).collect(),
            }
        };
        let sources = (0..).map(Source::Round).zip(inputs.iter().zip(&recursion.rows).map(statistics)).collect();
        let mut step = optimized(recursion.step.clone(), &sources, self.careful)?;

        let mut parts = vec![Plan::unit()];
        let is_of_inputs = |part: &Plan| !part.sources().is_empty() && !part.sources().contains(&LAST_ROUND);
        take_inputs(&mut step, &mut parts, &is_of_inputs);
        let mut rows = vec![recursion.rows[0].clone()];
        let mut optimised = vec![self.filtered(inputs[0].clone(), recursion.on_seed(&mut conditions))?];
        for part in &parts[1..] {
            let part = part.renumbered(&mut self.fresh.borrow_mut());
            let part = recursion.with_inputs(part, &inputs, &mut self.fresh.borrow_mut());
            rows.push(part.columns());
            optimised.push(self.filtered(part, vec![])?);
        }
        let recursion = Box::new(Recursion { rows, step: step.renumbered(&mut Fresh::default()), ..recursion });
        Ok(Plan::Recursion { inputs: optimised, recursion }.filter(conditions))
    }
}
