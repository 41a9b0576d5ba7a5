//! A `SELECT` that names the few customers whose rows it wants, as a quote does.
//!
//! Its filter leads to their shards, and there to their terms. No circuit or cached level could make that quicker, and
//! to fetch one would involve other nodes. So it is answered from the capture's manifest alone, in one round.

use algebra::{Distribution, Plan, Selection, Source, Thresholds};
use dataflow::{Input, Inputs};
use exact::{Expr, Function, Result};
use provenance::{Evaluation, Valuation};

use super::compose::{CapturePlan, compose};
use super::question::Asked;

/// What such a question may read in all, if keys have even shares.
const TERMS_MAX: u64 = 50_000;

/// The whole statement's plan and what it reads, if the committed level lies in shards and the `select` picks little of it.
pub(super) fn plan(
    select: &Plan,
    asked: &Asked,
    valuation: &Valuation,
    thresholds: Thresholds,
) -> Result<Option<(Evaluation, Inputs)>> {
    let Asked { source, found, capture, .. } = asked;
    let (polynomials, lists) = (&capture.polynomials, |part: &Expr| {
        matches!(part, Expr::Call { function: Function::Equal | Function::In(_), .. })
    });
    let may_list_keys = |node: &Plan| matches!(node, Plan::Filter { conditions, .. } if conditions.iter().any(|own| own.contains(&lists)));
    if !select.contains(&may_list_keys) {
        return Ok(None);
    }
    let mut evaluation = polynomials.content.plain(valuation)?;
    let inputs = polynomials.inputs(found, evaluation.plan.sources());
    if inputs.values().filter_map(Input::relation).all(|relation| relation.is_replicated()) {
        return Ok(None);
    }
    let part = CapturePlan { source, plan: algebra::without_aliases(evaluation.plan.take()), inputs };
    let (mut plan, inputs) = compose(select, &Inputs::new(), vec![part])?;
    polynomials.content.name_shards(&mut plan);
    // To ask every shard counts as too much by itself, unless a test has shrunk the thresholds.
    let of_all = |input: &Input| input.rows() + thresholds.shrink(TERMS_MAX);
    let terms: u64 =
        inputs.iter().map(|(source, input)| terms_read(&plan, source, input).unwrap_or(of_all(input))).sum();
    Ok((terms < TERMS_MAX).then_some((Evaluation { plan, ..evaluation }, inputs)))
}

/// About how many of a table's terms the plan reads. None if it needs every shard.
fn terms_read(plan: &Plan, source: &Source, input: &Input) -> Option<u64> {
    let (statistics, selection) = (&input.relation()?.statistics, Selection::of(plan, source));
    let having = |position: usize, values: usize| {
        statistics
            .rows
            .div_ceil(statistics.columns[position].distinct.max(1))
            .saturating_mul(values as u64)
            .min(statistics.rows)
    };
    match &statistics.distribution {
        Distribution::Sharded { key, split } => {
            let values = selection.values_at((*key)?)?;
            let is_spread = values.iter().any(|value| split.iter().any(|heavy| heavy.compare(value).is_eq()));
            (!is_spread).then_some(having((*key)?, values.len()))
        }
        _ => {
            let listed = |position| Some(having(position, selection.values_at(position)?.len()));
            Some((0..statistics.columns.len()).filter_map(listed).fold(statistics.rows, u64::min))
        }
    }
}
