//! The aggregates in a statement's subquery that no literal bears on.
//!
//! ```text
//! … WHERE farm IN (SELECT farm FROM collections GROUP BY farm HAVING sum(litres) > 900000)
//! ```
//!
//! An analyst who tries other bounds has the same sums made each time. So they are kept as a cached table, which is named
//! by their plan and the versions that it reads. Those are the capture's own, so the table goes with its manifest.

use algebra::{Fresh, Plan, Source, estimate_rows, optimize};
use dataflow::{Dataflow, Effort, Input, Inputs, Output};
use exact::{Expr, Result};
use fallback::Fallback;
use futures::FutureExt;

use super::database::Database;

/// Fewer rows are aggregated about as soon as their groups are fetched.
const ROWS_MIN: u64 = 50_000;
/// Groups are kept if they have so many rows each, and are few enough to go with a stage.
const ROWS_A_GROUP_MIN: u64 = 4;
const GROUPS_MAX: u64 = 1 << 20;

impl Database<'_> {
    /// The same rows, from a plan that reads such aggregates from the cache.
    pub(super) async fn with_kept_aggregates(&self, plan: Plan, mut inputs: Inputs) -> Result<(Plan, Inputs)> {
        let manifest = self.captured.and_then(|(found, _)| Some(found.snapshot.as_ref()?.id()));
        let may_gain = self.call.settings.fast_paths()
            && plan
                .contains(&|node| matches!(node, Plan::Aggregate { .. }) && self.groups_max(node, &inputs).is_some())
            && plan.sources().iter().all(|source| inputs.contains_key(source))
            && !plan.has_failing_subquery();
        let Some(manifest) = manifest.filter(|_| may_gain) else { return Ok((plan, inputs)) };
        // Conditions move down, and what they spare a scan is worth more than kept groups. An error is met again later.
        let sources = dataflow::statistics(&inputs);
        let Ok(mut optimised) = optimize(plan.clone(), &sources) else { return Ok((plan, inputs)) };
        let (dataflow, count) = (Dataflow { is_awaited: true, ..self.call.dataflow.clone() }, inputs.len());
        let mut open = vec![&mut optimised];
        while let Some(node) = open.pop() {
            let is_kept = matches!(node, Plan::Aggregate { additive: false, .. }) && !node.contains(&is_particular);
            let rows_max = is_kept.then(|| self.groups_max(node, &inputs)).flatten();
            let Some(rows_max) = rows_max.filter(|most| estimate_rows(node, &sources) <= *most as f64) else {
                open.extend(node.inputs_mut());
                continue;
            };
            let (plan, layout) = (node.clone().renumbered(&mut Fresh::default()), Default::default());
            let output = Output { plan, layout, homes: vec![], replicated: true, rows_max, may_subsume: false };
            let read = node.sources().into_iter().map(|source| (source.clone(), inputs[&source].clone())).collect();
            match dataflow.cached(manifest, &output, &read, Effort::Make).boxed().await {
                Ok(table) => {
                    let source = Source::Named(format!("whatif.kept aggregate {}", inputs.len() - count + 1));
                    inputs.insert(source.clone(), Input::Cached(table.into()));
                    *node = Plan::Scan { source, columns: node.columns().into_iter().enumerate().collect() };
                }
                Err(error) if Fallback::Uncached.follows(&error) => {}
                Err(error) => return Err(error),
            }
        }
        if inputs.len() == count {
            return Ok((plan, inputs));
        }
        let read = optimised.sources();
        inputs.retain(|source, _| read.contains(source));
        Ok((optimised, inputs))
    }

    /// How many groups are worth keeping. None unless it reads many rows, all of them from versions that the capture pins.
    fn groups_max(&self, aggregate: &Plan, inputs: &Inputs) -> Option<u64> {
        let rows = |source: Source| {
            let (Source::Named(name), input) = (&source, inputs.get(&source)?) else { return None };
            let is_pinned = self.is_captured(name) && input.relation()?.external.is_none();
            input.identity().filter(|_| is_pinned).map(|_| input.rows())
        };
        let (rows, thresholds) =
            (aggregate.sources().into_iter().map(rows).sum::<Option<u64>>()?, self.call.dataflow.thresholds);
        (rows >= thresholds.shrink(ROWS_MIN)).then(|| GROUPS_MAX.min(rows / thresholds.shrink(ROWS_A_GROUP_MIN)))
    }
}

/// Whether an operator is likely to be another in the next scenario, or may not give the same rows each time.
fn is_particular(operator: &Plan) -> bool {
    let has_number = |expr: &Expr| expr.contains(&|part| part.literal().is_some() && part.ty().is_number());
    let has_literal = |expr: &Expr| expr.contains(&|part| part.literal().is_some());
    let exprs = operator.exprs();
    exprs.iter().any(|expr| expr.has_parameter() || has_number(expr))
        || match operator {
            Plan::Filter { .. } | Plan::Join { .. } => exprs.into_iter().any(has_literal),
            Plan::Aggregate { aggregates, .. } => aggregates.iter().any(|(_, own)| own.depends_on_order()),
            Plan::Scan { .. } | Plan::Keep { .. } | Plan::Extend { .. } | Plan::Union { .. } => false,
            _ => true,
        }
}
