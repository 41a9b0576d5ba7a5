//! A level for just what one scenario does.
//!
//! `UPDATE parcels SET wrapping = 'crate' WHERE fragile` may fit a class that lets statements set three columns and read
//! three more, and so has a term for each parcel. Cut for `wrapping` and `fragile` alone, it has a few thousand. That level
//! depends on the scenario's [`Footprint`] and on none of its values, so it serves every scenario of the same shape.
//!
//! It is worth having if a scenario does much less with it: for fewer terms, or for less work on each, as when two of three
//! rounded charges are no longer live and have been summed up. Its terms are sorted by what the statements pick their rows by, so
//! it is also worth having if those are scattered in the finer level.

use algebra::{Plan, Source, estimate_rows};
use exact::{Expr, Result};
use fallback::Fallback;
use language::Declaration;

use super::{Level, NEGLIGIBLE_TERMS, Polynomials};
use crate::bracket::{Bracketed, bracketed};
use crate::clustering::Clustering;
use crate::estimate::{ColumnEstimate, Estimates};
use crate::footprint::{Access, Footprint};
use crate::registry::{Registry, terms_in};
use crate::repeatable::is_repeatable;
use crate::sink::{CostContext, TermSink};
use crate::split::Cut;
use crate::valuation::Valuation;

/// In hundredths, how much more work the level that would serve in a new one's place must be.
const GAIN_PERCENT: u64 = 60;
/// A long level of the roll-up chain is read by way of the next one, which a new level lacks. So a long one in its place must
/// have so many times fewer terms.
const LONG_GAIN: u64 = 4;
/// See [`Cut::fan_out_max`].
const FAN_OUT_MAX: f64 = 8.0;
/// A column with fewer values is kept at full [resolution](crate::resolution), so that one level serves all that read it.
const COARSENED_VALUES_MIN: u64 = 4000;
/// A bracketed level is read in vain after a doubt, so it must have so many times fewer terms; and with reciprocals, so many.
const BRACKETED_GAIN: u64 = 16;
const RECIPROCAL_GAIN: u64 = 128;

/// A level may turn out small enough to be merged if it is thought to have up to so many times the terms.
const OVERESTIMATE_MAX: u64 = 4;

/// What a scenario has shown that it could gain from a level for just its shape. Each makes more levels worth having than the last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Want {
    /// None has been asked yet, so the level has to be sure to be small.
    Nothing,
    /// It reads little already, so a long level would never repay its making.
    FewTerms,
    #[default]
    LessWork,
    /// The terms that it changes lie among far more others.
    Order,
}

impl Polynomials {
    /// What must be live in a level for it to answer the scenario.
    pub fn needed_by(&self, valuation: &Valuation, context: CostContext) -> Footprint {
        let mut needed = valuation.footprint().within(&self.levels[0].live.classes);
        let values_min = context.thresholds.shrink(COARSENED_VALUES_MIN) as f64;
        needed.resolutions.retain(|read, _| self.estimate_of(*read).is_some_and(|own| own.distinct >= values_min));
        needed
    }

    /// What is known of a column that statements use.
    pub(super) fn estimate_of(&self, access: Access) -> Option<ColumnEstimate> {
        let (Access::Reads { class, position } | Access::Sets { class, position }) = access;
        let mut found = None;
        self.levels[0].residual.walk(&mut |node| {
            if let Plan::Vary { input, vary } = node
                && vary.classes.iter().any(|(own, _)| *own == class)
                && let Some((_, column)) = vary.before.iter().find(|(at, _)| *at == position)
            {
                found = Some(Estimates::of(input, &self.registry).column(*column).clone());
            }
        });
        found
    }

    /// Whether a level for just this footprint might be quicker than the one that serves it.
    pub fn might_gain(&self, needed: &Footprint, context: CostContext) -> bool {
        let level = self.smallest(needed);
        !needed.classes.is_empty()
            && self.levels[level].live != *needed
            && self.terms(level) > context.thresholds.shrink(NEGLIGIBLE_TERMS)
    }

    /// The tables of the level that serves the footprint.
    pub fn tables_serving(&self, needed: &Footprint) -> impl Iterator<Item = u32> + use<> {
        terms_in(&self.levels[self.smallest(needed)].residual)
    }

    /// How many terms that level has.
    pub fn terms_serving(&self, needed: &Footprint) -> u64 {
        self.terms(self.smallest(needed))
    }

    /// Whether any of them lie in shards.
    pub fn needs_shards(&self, needed: &Footprint) -> bool {
        self.registry.reads_partitions(&self.levels[self.smallest(needed)].residual)
    }

    /// The same polynomials with one more level, which then serves all that it covers; or none, if it is not worth having.
    /// The sink may make any part of its terms again later.
    pub async fn with_level(
        &self,
        live: &Footprint,
        want: Want,
        declaration: &Declaration,
        context: CostContext,
        sink: &mut impl TermSink,
    ) -> Result<Option<Polynomials>> {
        let finer = &self.levels[self.smallest(live)];
        let first = self.registry.len();
        let has_shortcut = self
            .levels
            .iter()
            .any(|next| next.in_chain && next.finer == Some(self.smallest(live)) && !next.is_baseline());
        let long_gain = context.thresholds.shrink(LONG_GAIN);
        for preserves_errors in [false, true] {
            let cut =
                Cut { preserves_errors, is_final: true, ..Cut::new(declaration, &live.classes, context.thresholds) };
            let (mut level, mut registry) = self.best_cut(finer, live, cut)?;
            let terms = registry.terms_read(&level.residual).min(self.terms_serving(live));
            if !preserves_errors
                && let Some(found) = self.with_brackets(live, cut, (&level, terms), context, sink).await?
            {
                return Ok(Some(found));
            }
            let is_long = registry.terms_read(&level.residual) / OVERESTIMATE_MAX
                > context.merge_limit_terms.max(context.long_scan_terms);
            let is_unsure = want == Want::Nothing && terms > context.merge_limit_terms;
            if is_unsure || names_terms(&level.residual, &registry, context) {
                break;
            }
            let mut terms_max = terms_max(&finer.residual, &level.residual, &registry, context);
            if want == Want::FewTerms && is_long {
                // It is short after all where one key determines another only in the data.
                terms_max = terms_max.min(context.merge_limit_terms / OVERESTIMATE_MAX);
            }
            if has_shortcut {
                terms_max = terms_max.min(context.long_scan_terms.max(self.terms_serving(live) / long_gain));
            }
            if want == Want::Order && reorder(&mut level.residual, &mut registry, first, declaration, context)? {
                terms_max = self.terms_serving(live);
            }
            let definitions = || (first..registry.len()).map(|id| &registry.get(id).definition);
            // Estimates of folding err on the high side, so whatever may shrink at all is tried.
            let is_hopeless = registry.terms_read(&level.residual) > terms_max && !definitions().any(may_shrink);
            if is_hopeless || !definitions().all(is_repeatable) {
                break;
            }
            match registry.store(first, Some(&level.residual), terms_max, declaration, context, sink).await {
                Ok(()) if registry.terms_read(&level.residual) <= terms_max => {
                    return self.with_cached(level, registry).map(Some);
                }
                Err(error) if !Fallback::Uncached.follows(&error) => return Err(error),
                // If the query fails at this baseline, scenarios that mend it are still answered from finer levels.
                Err(error) if error.code.may_depend_on_rows() => {}
                _ => break,
            }
        }
        Ok(None)
    }

    /// The same with a [bracketed](crate::bracket) level, if that has far fewer `terms` than the `other` would.
    async fn with_brackets(
        &self,
        live: &Footprint,
        cut: Cut<'_>,
        (other, terms): (&Level, u64),
        context: CostContext,
        sink: &mut impl TermSink,
    ) -> Result<Option<Polynomials>> {
        if terms < context.thresholds.shrink(context.merge_limit_terms / 4) {
            return Ok(None);
        }
        let (mut finer, mut gain) = (self.levels[self.smallest(live)].clone(), BRACKETED_GAIN);
        if let Some(Bracketed { plan, has_reciprocals }) = bracketed(&finer.residual) {
            (finer.residual, gain) = (plan, if has_reciprocals { RECIPROCAL_GAIN } else { gain });
        }
        let terms_max = terms / context.thresholds.shrink(gain);
        let making = async {
            let (level, mut registry) = self.best_cut(&finer, live, Cut { may_doubt: true, ..cut })?;
            if level.residual == other.residual || registry.terms_read(&level.residual) / OVERESTIMATE_MAX > terms_max {
                return Ok(None);
            }
            let first = self.registry.len();
            if !(first..registry.len()).all(|id| is_repeatable(&registry.get(id).definition)) {
                return Ok(None);
            }
            registry.store(first, Some(&level.residual), terms_max, cut.declaration, context, sink).await?;
            let is_small = registry.terms_read(&level.residual) <= terms_max;
            is_small.then(|| self.with_cached(level, registry)).transpose()
        };
        match making.await {
            Err(error) if Fallback::Uncached.follows(&error) => Ok(None),
            made => Ok(made?.map(|own| Polynomials { is_bracketed: true, ..own })),
        }
    }

    fn with_cached(&self, level: Level, registry: Registry) -> Result<Polynomials> {
        let mut levels = self.levels.clone();
        levels.truncate(self.cached.unwrap_or(levels.len()));
        let cached = Some(levels.len());
        levels.push(level.optimized(&registry)?);
        Ok(Polynomials { registry, levels, cached, is_bracketed: self.is_bracketed })
    }

    /// A capture cannot afford a join that gives a few rows for each, such as one for each kind of day that a date could be
    /// made. Here it is paid for once, and then the join's other keys need not be in the terms.
    fn best_cut(&self, finer: &Level, live: &Footprint, cut: Cut) -> Result<(Level, Registry)> {
        let [plain, joined] = [cut, Cut { fan_out_max: FAN_OUT_MAX, ..cut }].map(|cut| -> Result<_> {
            let mut registry = self.registry.clone();
            Ok((finer.cut(live, cut, &mut registry)?, registry))
        });
        let (plain, joined) = (plain?, joined?);
        let terms = |(level, registry): &(Level, Registry)| registry.terms_read(&level.residual);
        Ok(if terms(&joined) <= terms(&plain) / 2 { joined } else { plain })
    }
}

/// The most terms with which the `coarser` residual is worth having.
fn terms_max(finer: &Plan, coarser: &Plan, registry: &Registry, context: CostContext) -> u64 {
    let work_a_term = |residual| work(residual, registry) / registry.terms_read(residual).max(1) as f64;
    let lighter = (work_a_term(finer) / work_a_term(coarser)).max(1.0);
    let gain = 1.0 + (context.thresholds.shrink(GAIN_PERCENT + 1) - 1) as f64 / 100.0;
    let finer_terms = registry.terms_read(finer);
    // To be read on one node is gain enough.
    let merged_max = if registry.reads_partitions(finer) { context.merge_limit_terms } else { 0 };
    ((finer_terms as f64 * lighter / gain) as u64).max(merged_max).min(finer_terms)
}

/// About how many values a scenario reads and computes for a residual.
fn work(residual: &Plan, registry: &Registry) -> f64 {
    let mut work = 1.0;
    residual.walk(&mut |node| {
        let mut values = match node {
            Plan::Scan { columns, .. } => columns.len(),
            Plan::Aggregate { keys, aggregates, .. } => keys.len() + aggregates.len(),
            Plan::Join { .. } | Plan::Window { .. } | Plan::Sort { .. } => node.reads().len(),
            _ => 0,
        };
        for expr in node.exprs() {
            expr.walk(&mut |part| values += usize::from(matches!(part, Expr::Call { .. })));
        }
        let rows = node.inputs().into_iter().chain([node]).map(|plan| estimate_rows(plan, &registry.sources));
        work += values as f64 * rows.fold(0.0, f64::max);
    });
    work
}

/// Sees to it that the largest table is a new one, if that would be sorted by what the statements pick. Tells whether it is.
fn reorder(
    residual: &mut Plan,
    registry: &mut Registry,
    first: u32,
    declaration: &Declaration,
    context: CostContext,
) -> Result<bool> {
    let Some(id) = terms_in(residual).max_by_key(|id| registry.statistics(*id).rows) else { return Ok(false) };
    let (table, rows) = (registry.get(id), registry.statistics(id).rows);
    if Clustering::by_picks(id, &table.columns, rows, residual, context).is_none() {
        return Ok(false);
    }
    if id < first {
        let columns = table.definition.columns().into_iter().enumerate().collect();
        let copy = Source::Terms(registry.len());
        registry.add(Plan::Scan { source: Source::Terms(id), columns }, declaration)?;
        residual.walk_mut(&mut |node| match node {
            Plan::Scan { source, .. } if *source == Source::Terms(id) => *source = copy.clone(),
            _ => {}
        });
    }
    Ok(true)
}

/// Whether statements pick among many terms by their id. Those cannot fold, and only the finest lie in the order of the ids.
fn names_terms(residual: &Plan, registry: &Registry, context: CostContext) -> bool {
    residual.contains(&|node| {
        let Plan::Vary { input, vary } = node else { return false };
        registry.terms_read(input) > context.long_scan_terms.max(NEGLIGIBLE_TERMS)
            && vary.reads().any(|column| column.ty.is_integer() && !registry.folds(input, &[column].into()))
    })
}

fn may_shrink(definition: &Plan) -> bool {
    definition.contains(&|node| matches!(node, Plan::Aggregate { .. } | Plan::Filter { .. }))
}
