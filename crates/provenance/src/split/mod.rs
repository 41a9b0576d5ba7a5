//! Cutting a plan into what can be computed now and what must wait for the scenario.
//!
//! Some classes are *live*. Whatever does not depend on them is *fixed*. The cut goes in three passes. The first moves
//! live operators up past fixed ones (`region`), and folds the fixed rows under each aggregate into terms (`fold`).
//! The second keeps out the rows that a live join can never use (`reduce`). The third registers every largest fixed
//! subplan as a table of terms, and leaves a scan in its place.
//!
//! The polynomial stays *factorised*: a join that would multiply rows is not made in advance, even if it could be. Its
//! sides are stored apart, and its key stays in each term as that term's condition (`fan_out`).
//!
//! Further rules remove what would keep terms apart, or have a scenario repeat fixed work: a division by a constant
//! (`quotients`, `places`), an inner aggregate or window (`inner`, `alike`, `through`), aggregates that need different keys (`apart`, `counted`, `subtotals`), a join
//! that searches (`pairs`), and the copies of a `WITH` query (`share`).
//!
//! Doing fixed work early means doing it for rows that a live condition might have kept from it, and `x / y` may fail
//! on those. A cut that fails in this way is made again so that it *preserves errors*: nothing that can fail overtakes
//! anything live.

mod alike;
mod apart;
mod counted;
mod dependencies;
mod distribute;
mod fan_out;
mod fold;
mod inner;
mod linear;
mod narrow;
mod pairs;
mod places;
mod polynomial;
mod quotients;
mod reduce;
mod region;
mod share;
mod subtotals;
mod through;
mod twins;

use algebra::{Fresh, Plan, Source, Thresholds, optimize, prune};
use exact::{Column, Columns, Expr, Result};
use language::Declaration;

use crate::classes::{Classes, acting_in, parameters_in};
use crate::registry::{Registry, terms_in};
pub(crate) use polynomial::{is_lossless_cast, is_ring_operation};
use region::Region;

/// By how much making a join that multiplies rows must shrink the terms, once they are folded, to be worth it.
const MULTIPLYING_GAIN: u64 = 2;

/// How a plan is to be cut.
#[derive(Clone, Copy)]
pub struct Cut<'a> {
    pub declaration: &'a Declaration,
    pub live: &'a Classes,
    /// How many times the rows of its inputs a join may give, and still be made in advance.
    pub fan_out_max: f64,
    /// Whether the term queries must raise no error that the plan would not.
    pub preserves_errors: bool,
    /// Whether no join at all is made in advance, since the estimates have proved wrong.
    pub keeps_tables_apart: bool,
    /// How many pairs of a fixed search the caller is ready to store (`pairs`).
    pub pairs_max: u64,
    /// Whether no scenario will recompute the terms, so that only live classes can insert rows.
    pub is_final: bool,
    /// Whether the residual may fail where the plan would not. See [`crate::bracket`].
    pub may_doubt: bool,
    pub thresholds: Thresholds,
}

impl<'a> Cut<'a> {
    pub fn new(declaration: &'a Declaration, live: &'a Classes, thresholds: Thresholds) -> Cut<'a> {
        Cut {
            declaration,
            live,
            fan_out_max: fan_out::FAN_OUT_MAX,
            preserves_errors: false,
            keeps_tables_apart: false,
            pairs_max: 0,
            is_final: false,
            may_doubt: false,
            thresholds,
        }
    }

    /// Adds the plan's term queries to the registry, and returns its residual.
    pub fn split(self, plan: Plan, registry: &mut Registry) -> Result<Plan> {
        let mut plan = optimize(quotients::as_products(plan, &registry.sources)?, &registry.sources)?;
        if terms_in(&plan).next().is_none() && through::sum_through(&mut plan, &self, registry)? {
            plan = optimize(plan, &registry.sources)?;
        }
        let first = registry.len();
        let mut splitter = Splitter::new(self, &plan, registry, false);
        let factorised = splitter.split(plan.clone())?;
        if !splitter.could_multiply {
            return Ok(factorised);
        }
        let mut other = registry.clone();
        other.truncate(first);
        let multiplied = Splitter::new(self, &plan, &mut other, true).split(plan)?;
        if other.terms_read(&multiplied).saturating_mul(MULTIPLYING_GAIN) > registry.terms_read(&factorised) {
            return Ok(factorised);
        }
        *registry = other;
        Ok(multiplied)
    }
}

/// The residual as it is best run, now that its terms have been counted and their ranges are known.
pub fn settled(residual: Plan, registry: &Registry) -> Result<Plan> {
    let mut residual = optimize(quotients::as_products(residual, &registry.sources)?, &registry.sources)?;
    share::share(&mut residual, registry.len(), registry);
    Ok(residual)
}

struct Splitter<'a> {
    cut: Cut<'a>,
    /// Whether the plan still reads tables. If so, the rows that no declared scenario can bring into the result have yet
    /// to be dropped.
    is_finest: bool,
    /// Whether joins whose whole condition is fixed are made even if they multiply rows, in the hope that those fold.
    multiplies: bool,
    /// Whether such a join has been met.
    could_multiply: bool,
    /// The columns of the likenesses that have been made, which are not taken apart again.
    likenesses: Columns,
    fresh: Fresh,
    /// The first table of terms that this cut adds. It and the later ones are not cut again.
    first: u32,
    registry: &'a mut Registry,
}

impl<'a> Splitter<'a> {
    fn new(cut: Cut<'a>, plan: &Plan, registry: &'a mut Registry, multiplies: bool) -> Splitter<'a> {
        let is_finest = terms_in(plan).next().is_none();
        let fresh = Fresh::after([plan]);
        Splitter {
            cut,
            is_finest,
            multiplies,
            could_multiply: false,
            likenesses: Columns::new(),
            fresh,
            first: registry.len(),
            registry,
        }
    }

    fn split(&mut self, plan: Plan) -> Result<Plan> {
        let columns = plan.columns();
        let separated = prune(self.separate(plan)?.keep(columns.clone()));
        let reduced = self.reduce(separated)?;
        let residual = self.store_fixed(reduced, &columns.into_iter().collect(), true)?;
        share::share_terms(residual, self.first, self.registry, self.cut.declaration)
    }

    /// Whether the plan can be stored as it is: no live class acts in it, and it is no product.
    fn is_fixed(&self, plan: &Plan) -> bool {
        acting_in(plan, self.cut.declaration).is_disjoint(self.cut.live)
            && terms_in(plan).all(|id| id < self.first)
            && !self.is_product(plan)
    }

    fn has_live_parameter(&self, expr: &Expr) -> bool {
        !parameters_in(expr).is_disjoint(self.cut.live)
    }

    /// The same rows, perhaps with further columns, from a plan whose fixed subplans are as large as can be.
    fn separate(&mut self, plan: Plan) -> Result<Plan> {
        match plan {
            _ if self.is_fixed(&plan) => Ok(plan),
            Plan::Aggregate { input, keys, aggregates, additive: false } => self.in_families(*input, keys, aggregates),
            Plan::Aggregate { input, keys, aggregates, additive: true } => {
                Region::of(*input, true, self)?.aggregate(keys, aggregates, true, self)
            }
            _ if Region::spans(&plan) => {
                let columns = plan.columns();
                Ok(Region::of(plan, false, self)?.assemble(self)?.keep(columns))
            }
            _ => plan.map_inputs(|input| {
                let columns = input.columns();
                Ok(self.separate(input)?.keep(columns))
            }),
        }
    }

    /// Registers the plan as a table of terms, and gives one that reads the same columns from there.
    fn store(&mut self, mut plan: Plan) -> Result<Plan> {
        let columns = plan.columns();
        let removed = twins::remove_twins(&mut plan, self.registry);
        let scan = self.registry.add(plan, self.cut.declaration)?;
        if removed.is_empty() {
            return Ok(scan);
        }
        Ok(removed.into_iter().fold(scan, |plan, (twin, stored)| plan.extend(twin, stored.into())).keep(columns))
    }

    /// Registers the largest fixed subplans, with only the columns that are `needed` above. Stored rows have no order, so
    /// a sort stays in the residual if `order_matters`.
    fn store_fixed(&mut self, plan: Plan, needed: &Columns, order_matters: bool) -> Result<Plan> {
        let is_fixed = self.is_fixed(&plan);
        let within =
            |plan: &Plan, needed: &Columns| plan.columns().into_iter().filter(|c| needed.contains(c)).collect();
        if is_fixed && !(order_matters && is_sorted(&plan)) {
            let columns: Vec<Column> = within(&plan, needed);
            return if needs_no_storing(&plan) {
                Ok(plan)
            } else {
                Ok(self.store(plan.keep(columns.clone()))?.keep(columns))
            };
        }
        let mut needed = needed | &plan.reads();
        if let Plan::Limit { input, .. } = &plan
            && let (true, Plan::Sort { keys, .. }) = (is_fixed, &**input)
        {
            needed.extend(input.reads());
            let (keys, columns) = (keys.clone(), within(&plan, &needed));
            return Ok(Plan::Sort { input: Box::new(self.store(plan.keep(columns))?), keys });
        }
        let order_matters = matches!(plan, Plan::Limit { .. })
            || order_matters && matches!(plan, Plan::Keep { .. } | Plan::Extend { .. });
        plan.map_inputs(|input| self.store_fixed(input, &needed, order_matters))
    }
}

fn is_sorted(plan: &Plan) -> bool {
    match plan {
        Plan::Sort { .. } => true,
        Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Limit { input, .. } => is_sorted(input),
        _ => false,
    }
}

/// Whether storing the plan's rows would gain nothing.
fn needs_no_storing(plan: &Plan) -> bool {
    match plan {
        Plan::Scan { source: Source::Terms(_), .. } => true,
        Plan::Keep { input, .. } | Plan::Extend { input, value: Expr::Column(_) | Expr::Literal(..), .. } => {
            needs_no_storing(input)
        }
        _ => plan.sources().iter().all(|source| matches!(source, Source::Inserted(_))),
    }
}
