//! Further tables that only refreshes read.
//!
//! A table of terms may have lost what it takes to patch an aggregate in its definition: the groups that `HAVING` dropped, the count
//! behind an average, or a key that no scenario needs. Each changed group would then be computed from all its rows, twice. So the
//! aggregate's [`Totals`] become a table of their own, and the definition reads that.
//!
//! That pays if the groups are few. An estimate may say that they are. It may not say that they are many, since it goes by the
//! columns' ranges, which one stray date makes years too wide. So those groups are counted.

use std::collections::BTreeSet;

use algebra::{Fresh, Plan, Source, Sources, Thresholds, estimate_rows, optimize, prune};
use exact::{Aggregate, Fold, Result, Type, Value};

use super::Editor;
use super::groups::{Groups, folded};
use super::measures::Totals;
use super::parts::Coefficients;
use crate::repeatable::is_repeatable;

/// Totals are kept for a source of so many rows, if they are likely to be so many times fewer.
const ROWS_MIN: u64 = 100_000;
const GAIN_MIN: u64 = 6;

/// Which of the query's aggregates have few groups against the estimate, by their places from the top.
pub async fn with_few_groups(
    query: &Plan,
    editor: &mut dyn Editor,
    coefficients: &Coefficients,
    thresholds: Thresholds,
) -> Result<BTreeSet<usize>> {
    let (mut doubted, mut few) = (vec![], BTreeSet::new());
    rewritten(query, editor.sources(), coefficients, thresholds, &mut |place, definition, seem_few| {
        doubted.extend((!seem_few).then(|| (place, definition.clone())));
        None
    })?;
    for (place, definition) in doubted {
        let Plan::Aggregate { input, keys, .. } = prune(definition) else { continue };
        let some = editor.some_of((*input).clone()).await?;
        let input = some.filter(|some| rows_read(some, editor.sources()) > 0).unwrap_or(*input);
        let (rows, count) = (rows_read(&input, editor.sources()), Fresh::after([&input]).column(Type::Int8));
        let counting = input.aggregate(keys, vec![]).aggregate(vec![], vec![(count, Aggregate::count_rows())]);
        let counting = optimize(counting, editor.sources())?;
        if let Value::Int(groups) = editor.run(counting).await?.columns[0].value(0) {
            few.extend((groups as u64 * thresholds.shrink(GAIN_MIN) <= rows).then_some(place));
        }
    }
    Ok(few)
}

/// The query over those of its aggregates' totals that are worth keeping, of which some are [counted](with_few_groups) to be.
/// `define` gives the source for the totals with a definition.
pub fn with_totals(
    query: &Plan,
    sources: &Sources,
    coefficients: &Coefficients,
    thresholds: Thresholds,
    counted: &BTreeSet<usize>,
    define: &mut dyn FnMut(Plan) -> Source,
) -> Result<Plan> {
    rewritten(query, sources, coefficients, thresholds, &mut |place, definition, seem_few| {
        (seem_few || counted.contains(&place))
            .then(|| define(prune(definition.clone()).renumbered(&mut Fresh::default())))
    })
}

fn rows_read(plan: &Plan, sources: &Sources) -> u64 {
    plan.sources().iter().filter_map(|source| Some(sources.get(source)?.rows)).max().unwrap_or(0)
}

/// `keep` is given the place of each aggregate that can have totals, their definition, and whether they are estimated to be few.
fn rewritten(
    query: &Plan,
    sources: &Sources,
    coefficients: &Coefficients,
    thresholds: Thresholds,
    keep: &mut dyn FnMut(usize, &Plan, bool) -> Option<Source>,
) -> Result<Plan> {
    let mut fresh = Fresh::after([query]);
    // Its aggregates are visited with the topmost last.
    let mut left = 0;
    query.walk(&mut |operator| left += usize::from(matches!(operator, Plan::Aggregate { .. })));
    let is_its_own_totals = Groups::of(query, coefficients).is_some();
    query.clone().rewrite(&mut |operator| {
        let Plan::Aggregate { input, keys, aggregates, additive } = &operator else { return Ok(operator) };
        left -= 1;
        let rows = rows_read(input, sources);
        // Above these, every change removes rows, and so often an extreme.
        let regroups = |it: &Plan| matches!(it, Plan::Aggregate { additive: false, .. } | Plan::Window { .. });
        let has_extreme = aggregates.iter().any(|(_, aggregate)| matches!(aggregate.fold, Fold::Min | Fold::Max));
        if *additive
            || (left == 0 && is_its_own_totals)
            || rows < thresholds.shrink(ROWS_MIN)
            || (has_extreme && input.contains(&regroups))
            || !is_repeatable(&operator)
        {
            return Ok(operator);
        }
        let Some(mut totals) = Totals::of(keys, aggregates, &mut fresh)? else { return Ok(operator) };
        if totals.all_keys().is_empty() {
            totals.hidden.push((fresh.column(Type::Bool), true.into()));
        }
        let keyed = totals.hidden.iter().fold((**input).clone(), |rows, (key, value)| rows.extend(*key, value.clone()));
        let (keys, aggregates) = (totals.all_keys(), totals.measures.clone());
        let definition = Plan::Aggregate { input: Box::new(keyed), keys, aggregates, additive: true };
        // Above a union with parts of groups, any key may depend on how those are parted.
        let are_groups = Groups::of(&definition, &Coefficients::default()).is_some();
        let seem_few = estimate_rows(&definition, sources) * thresholds.shrink(GAIN_MIN) as f64 <= rows as f64;
        let Some(source) = are_groups.then(|| keep(left, &definition, seem_few)).flatten() else { return Ok(operator) };
        let Some(Plan::Aggregate { input, keys, aggregates, .. }) = folded(&definition, source) else {
            unreachable!("totals are an additive aggregate's groups")
        };
        let mut merged = input.aggregate(keys, aggregates).renumbered(&mut fresh);
        merged.rename(&merged.columns().into_iter().zip(totals.columns()).collect());
        Ok(totals.finished(merged, &mut fresh)?.keep(operator.columns()))
    })
}
