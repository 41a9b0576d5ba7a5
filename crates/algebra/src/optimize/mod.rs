//! From a plan that is right to one that is also quick.
//!
//! The plan is cut into regions at its aggregates, windows, unions, sorts and limits. Within a region the order of operators
//! is free: `region` takes it apart into leaves and items, and `order` puts it together again.
//!
//! Only errors make the order visible. An item that cannot fail moves anywhere. One that can is put where PostgreSQL
//! puts it: a condition on the first rows that have its columns, though after every guard there, and a value on the
//! last. A plan over a capture's terms has lost the shape that PostgreSQL would see, so it is treated *carefully*:
//! what can fail never moves below anything that it was above.

mod ahead;
mod aliases;
mod conditions;
mod order;
mod percentiles;
mod prefixes;
mod prune;
mod recursion;
mod region;
mod share;

use std::cell::RefCell;

pub(crate) use ahead::test_ahead;
pub use aliases::without_aliases;
pub use conditions::factored;
pub(crate) use conditions::{conjuncts, rejects_nulls, substituted};
use exact::{Expr, Result};
pub use prune::prune;

use self::region::Region;
use crate::{Fresh, JoinKind, Plan, Source, Sources};

/// Pushes conditions down, turns products into joins, orders the joins with the largest input leftmost, and prunes.
/// The result has the same columns in the same order. Parameters and `Vary` may be present.
pub fn optimize(plan: Plan, sources: &Sources) -> Result<Plan> {
    let careful = plan.contains(&|plan| matches!(plan, Plan::Scan { source: Source::Terms(_), .. }));
    optimized(plan, sources, careful)
}

fn optimized(plan: Plan, sources: &Sources, careful: bool) -> Result<Plan> {
    let plan = plan.as_first_tried();
    let columns = plan.columns();
    let mut fresh = Fresh::after([&plan]);
    let plan = prune(plan).rewrite(&mut |plan| percentiles::counted_first(simplify(plan)?, sources, &mut fresh))?;
    plan.check()?;
    let fresh = RefCell::new(fresh);
    let plan = Optimizer { sources, careful, fresh: &fresh }.filtered(plan, vec![])?;
    let mut fresh = fresh.into_inner();
    let plan = prune(plan.keep(columns.clone())).rewrite(&mut |plan| Ok(share::share(plan, &mut fresh)))?;
    Ok(plan.keep(columns))
}

fn simplify(mut plan: Plan) -> Result<Plan> {
    if crate::gate::is_marked(&plan) {
        // It is too late for a second try, so the mark can be pruned.
        plan.exprs_mut().into_iter().for_each(|mark| *mark = Expr::null(mark.ty()));
    }
    for expr in plan.exprs_mut() {
        *expr = std::mem::replace(expr, true.into()).simplify()?;
    }
    Ok(plan)
}

#[derive(Clone, Copy)]
struct Optimizer<'a> {
    sources: &'a Sources,
    careful: bool,
    fresh: &'a RefCell<Fresh>,
}

impl Optimizer<'_> {
    /// The plan's rows that pass the conditions, with at least its columns, in any order.
    fn filtered(self, plan: Plan, conditions: Vec<Expr>) -> Result<Plan> {
        let columns = plan.columns();
        let region = Region::of(plan.filter(conditions), self)?;
        if !region.is_empty() {
            return order::assemble(region, self);
        }
        let beside = |rows: Plan, check| rows.join(JoinKind::Anti, check, vec![]);
        Ok(region.checks_above_no_rows().fold(Plan::Values { columns, rows: vec![] }, beside))
    }

    /// As [`Optimizer::filtered`], for an operator that bounds a region.
    fn leaf(self, plan: Plan, conditions: Vec<Expr>) -> Result<Plan> {
        Ok(match plan {
            Plan::Aggregate { input, keys, aggregates, additive } if !keys.is_empty() => {
                let on_keys = |c| if self.careful { c } else { conditions::on_keys(c, &input, &keys, &aggregates) };
                let conditions = conditions.into_iter().map(on_keys).collect();
                let (below, above) = conditions::split(conditions, true, |c| conditions::reads_only(c, &keys));
                let input = Box::new(self.filtered(*input, below)?);
                Plan::Aggregate { input, keys, aggregates, additive }.filter(above)
            }
            // A condition on the partition's keys takes away whole partitions, and leaves the others as they are.
            Plan::Window { input, window } => {
                let (below, above) =
                    conditions::split(conditions, true, |c| conditions::reads_only(c, &window.partition));
                self.filtered(*input, below)?.window(window).filter(above)
            }
            Plan::Series { input, column, series } => {
                let (below, above) =
                    conditions::split(conditions, true, |c| !c.can_fail() && !c.columns().contains(&column));
                self.filtered(*input, below)?.series(column, series).filter(above)
            }
            Plan::Union { inputs, columns } => {
                let branch = |input: Plan| {
                    let own = input.columns();
                    let renamed = columns.iter().zip(&own).map(|(outer, own)| (*outer, Expr::from(*own))).collect();
                    let conditions = conditions.iter().map(|c| conditions::substituted(c.clone(), &renamed));
                    Ok(self.filtered(input, conditions.collect())?.keep(own))
                };
                Plan::Union { inputs: inputs.into_iter().map(branch).collect::<Result<_>>()?, columns }
            }
            Plan::Recursion { inputs, recursion } => self.recursion(inputs, *recursion, conditions)?,
            Plan::Sort { input, keys } => Plan::Sort { input: Box::new(self.filtered(*input, conditions)?), keys },
            _ => plan.map_inputs(|input| self.filtered(input, vec![]))?.filter(conditions),
        })
    }
}
