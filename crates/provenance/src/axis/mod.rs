//! The scenario as an axis: one plan for a family of scenarios that differ only in some values.
//!
//! Those values are *open* parameters, and each scenario is a *point*. Any plan with open parameters can be run at all
//! points by pairing its *fixed* parts, which read none, with the table of points (`lift`). Each pair costs something, so
//! the plan is first rewritten to make its fixed parts do more, and give fewer rows. There are two ways:
//!
//! | Where | The fixed part is | Module |
//! |---|---|---|
//! | a row has few outcomes: a customer leaves or stays, a plan is the one that is repriced or not | the sums under each outcome, of which a point only picks its own | `outcomes` |
//! | it has about as many as there are points, as at a thousand rates | the terms, folded as far as the `SELECT` allows | `raise`, `roll_up`, and the cut that makes levels |
//!
//! The cheaper is taken, or neither if the points are better asked one by one (`cost`).
//!
//! # Errors
//!
//! The plan may fail where no point would, so an error only means that the points must be asked one by one. But it hides
//! none: the cut drops rows and keys early, so it is left out where those could still fail.

mod cost;
mod lift;
mod listing;
mod outcomes;
mod raise;
mod roll_up;

use algebra::{Fresh, Plan, Source, Sources, Statistics, Thresholds, prune};
use exact::{Expr, Result, Type, Value};
use futures::future::BoxFuture;
use language::{Domain, Edit, Parameter};

use self::cost::Candidate;
use self::lift::Lifter;
use crate::classes::Line;
use crate::estimate::Estimates;
use crate::levels::Polynomials;
use crate::registry::Registry;
use crate::rows::Rows;
use crate::valuation::Valuation;

/// The most rows of a fixed part that one node holds. Estimates of folding err on the high side, so it tries for more, unless
/// many groups keep the terms apart.
const HELD_ROWS_MAX: u64 = 1 << 21;
const EXPECTED_ROWS_MAX: u64 = 1 << 24;
const FOLDING_GROUPS_MAX: f64 = 32.0;
/// More pairs than this are left to the nodes that have the terms.
const GATHERED_PAIRS_MAX: u64 = 1 << 28;

/// A family of scenarios.
#[derive(Clone)]
pub struct Points {
    /// A row for each: its number, and the values that differ among them.
    pub rows: Rows,
    /// The parameter that stands for the first column. The capture's own come before it.
    pub first_parameter: usize,
    /// Those of the capture's own that differ, each with its column.
    pub settings: Vec<(usize, usize)>,
}

/// Runs plans ahead of the points.
pub trait Keeper: Send {
    /// The plan's rows, unless it has more than so many.
    fn run(&mut self, plan: Plan, rows_max: u64) -> BoxFuture<'_, Result<Option<Rows>>>;

    /// The source by which later plans read these rows.
    fn hold(&mut self, rows: Rows) -> Result<(Source, Statistics)>;

    /// As [`Keeper::run`], for terms that later families may want too.
    fn run_once(&mut self, plan: Plan, rows_max: u64) -> BoxFuture<'_, Result<Option<Rows>>>;

    /// The statement's own plan, with this one in the capture's place.
    fn as_asked(&self, plan: &Plan) -> Result<Plan>;

    /// Whether that has each of the capture's rows in its result, or in an aggregate.
    fn asks_every_row(&self) -> bool;

    /// What else it reads.
    fn sources(&self) -> Sources;

    fn nodes(&self) -> usize;
}

/// A plan that reads [`Source::points`]. Its rows begin with their point's number, and are in the order of that.
pub struct Joint {
    pub plan: Plan,
    /// How many points it should be given at a time.
    pub at_once: usize,
    /// Whether the points only pick among outcomes.
    pub picks: bool,
}

/// The planning for one family.
struct Family<'a> {
    valuation: &'a Valuation<'a>,
    points: &'a Points,
    keeper: &'a mut dyn Keeper,
    /// The capture's, with the other sources.
    registry: Registry,
    thresholds: Thresholds,
    fresh: Fresh,
}

impl Points {
    /// A validation query, over the rows of all points together.
    pub fn validation(&self, plan: &Plan) -> Option<Plan> {
        if is_fixed(plan) { Some(plan.clone()) } else { Lifter::new(self, plan).over_all_points(plan.clone()) }
    }

    fn parameter(&self, column: usize) -> Expr {
        Expr::Parameter(self.first_parameter + column, self.rows.columns[column].ty)
    }

    fn types(&self) -> impl Iterator<Item = Type> {
        self.rows.columns.iter().map(|values| values.ty)
    }
}

impl Polynomials {
    /// The plan for all points, unless they are better asked one by one. The valuation's statements have them open.
    pub async fn joint(
        &self,
        valuation: &Valuation<'_>,
        points: &Points,
        thresholds: Thresholds,
        keeper: &mut dyn Keeper,
    ) -> Result<Option<Joint>> {
        let level = self.smallest(&valuation.footprint());
        let plan = keeper.as_asked(&self.levels[level].residual)?;
        let mut registry = self.registry.clone();
        registry.sources.extend(keeper.sources());
        let mut family = Family { valuation, points, keeper, registry, thresholds, fresh: Fresh::after([&plan]) };
        let plan = prune(family.with_fixed_filled_in(plan)?);
        let rolled_up = roll_up::roll_up(plan.clone());
        let plan = if failing_midway(&rolled_up) == failing_midway(&plan) { rolled_up } else { plan };
        family.fresh = Fresh::after([&plan]);

        let terms = self.terms(level) as f64;
        let mut best = family.folded(plan.clone(), self)?;
        if family.cost(&best, terms) > thresholds.shrink(cost::TRYING_NS) as f64
            && let Some(other) = family.by_outcomes(plan).await?
            && family.cost(&other, terms) < family.cost(&best, terms)
        {
            best = other;
        }
        let cost = family.cost(&best, terms);
        if cost > family.cost_one_by_one(terms) || Lifter::new(points, &best.plan).by_point(best.plan.clone()).is_none()
        {
            return Ok(None);
        }
        let Candidate { mut plan, picks, .. } = best;
        let (mut is_held, groups) = (true, family.groups(&plan));
        for part in fixed_parts(&mut plan) {
            is_held &= family.hold(part, groups, !picks).await?;
        }
        let at_once = family.points_at_once(&plan, is_held);
        Ok(Lifter::new(points, &plan).by_point(plan).map(|plan| Joint { plan: prune(plan), at_once, picks }))
    }
}

impl Family<'_> {
    /// Leaves only the `Vary`s and the parameters that differ among the points.
    fn with_fixed_filled_in(&mut self, plan: Plan) -> Result<Plan> {
        let (points, valuation) = (self.points, self.valuation);
        // The level has any stand-ins already.
        let mut touched = valuation.footprint();
        touched.resolutions.clear();
        let (plan, _) = crate::vary::bind_to_baseline(plan, &touched, valuation.declaration, &mut self.fresh)?;
        let setting = |part: &Expr| {
            let Expr::Parameter(index, _) = part else { return None };
            points.settings.iter().find(|(own, _)| own == index).map(|(_, column)| points.parameter(*column))
        };
        plan.rewrite(&mut |mut node| {
            node.exprs_mut().into_iter().for_each(|expr| expr.replace(&mut &setting));
            match &node {
                Plan::Vary { vary, .. }
                    if valuation.edits_at(vary).flat_map(|(_, edit)| exprs_of(edit)).any(Expr::has_parameter) =>
                {
                    Ok(node)
                }
                _ => valuation.fill(node, &mut self.fresh),
            }
        })
    }

    /// The plan with as few terms left to pair with the points as there can be.
    fn folded(&mut self, plan: Plan, polynomials: &Polynomials) -> Result<Candidate> {
        let may_hide_errors = failing_midway(&plan) > 0 && !self.keeper.asks_every_row();
        let plan = prune(self.valuation.apply(self.raised(plan))?);
        if may_hide_errors || !self.keeper.sources().is_empty() {
            return Ok(Candidate { plan, passes: 1.0, picks: false });
        }
        let mut declaration = self.valuation.declaration.clone();
        let parameter =
            |ty| Parameter { name: String::new(), ty, max_chars: None, default: Value::Null, domain: Domain::Any };
        declaration.parameters.extend(self.points.types().map(parameter));
        let open = (self.points.first_parameter..declaration.parameters.len()).map(Line::Parameter).collect();
        let plan = polynomials.specialise_in_place(plan, &declaration, &open, self.thresholds)?;
        Ok(Candidate { plan: prune(plan), passes: cost::PASSES_A_FOLD, picks: false })
    }

    /// For a plan that makes so many `groups` at each point.
    fn is_worth_holding(&self, part: &Plan, groups: f64) -> bool {
        let rows = self.rows(part) as u64;
        let pairs = rows.saturating_mul(self.points.rows.count as u64);
        let may_fold = groups <= FOLDING_GROUPS_MAX && top_aggregate(&mut part.clone()).is_some();
        rows <= self.thresholds.shrink(if may_fold { EXPECTED_ROWS_MAX } else { HELD_ROWS_MAX })
            && (self.keeper.nodes() == 1 || pairs <= self.thresholds.shrink(GATHERED_PAIRS_MAX))
    }

    /// Computes a fixed part now and for all points, if one node should have it. Like terms of different shards then fold.
    async fn hold(&mut self, part: &mut Plan, groups: f64, is_lasting: bool) -> Result<bool> {
        if part.sources().is_empty() {
            return Ok(true);
        } else if !self.is_worth_holding(part, groups) {
            return Ok(false);
        }
        let mut merged = part.renumbered(&mut Fresh::default());
        top_aggregate(&mut merged).into_iter().for_each(|is_additive| *is_additive = false);
        let (keeper, most) = (&mut *self.keeper, self.thresholds.shrink(HELD_ROWS_MAX));
        let running = if is_lasting { keeper.run_once(merged, most) } else { keeper.run(merged, most) };
        let Some(rows) = running.await? else { return Ok(false) };
        let mut held = keeper.hold(rows)?;
        let estimates = Estimates::of(part, &self.registry);
        for (known, column) in held.1.columns.iter_mut().zip(part.columns()) {
            known.distinct = known.distinct.min(estimates.column(column).distinct as u64);
        }
        *part = self.scan(held, part.columns());
        Ok(true)
    }

    fn scan(&mut self, (source, statistics): (Source, Statistics), columns: Vec<exact::Column>) -> Plan {
        if statistics.rows == 0 {
            return Plan::Values { columns, rows: vec![] };
        }
        self.registry.sources.insert(source.clone(), statistics);
        Plan::Scan { source, columns: columns.into_iter().enumerate().collect() }
    }
}

/// Whether the aggregate that gives the plan its rows is additive, if there is one.
fn top_aggregate(plan: &mut Plan) -> Option<&mut bool> {
    match plan {
        Plan::Aggregate { additive, .. } => Some(additive),
        Plan::Keep { input, .. } | Plan::Extend { input, .. } => top_aggregate(input),
        _ => None,
    }
}

fn exprs_of(edit: &Edit) -> Vec<&Expr> {
    match edit {
        Edit::Update { set, condition } => [condition].into_iter().chain(set.iter().map(|(_, value)| value)).collect(),
        Edit::Delete { condition } => vec![condition],
        Edit::Insert { .. } => vec![],
    }
}

/// Whether the topmost operator itself differs among the points.
fn varies(operator: &Plan) -> bool {
    matches!(operator, Plan::Vary { .. }) || operator.exprs().into_iter().any(Expr::has_parameter)
}

fn is_fixed(plan: &Plan) -> bool {
    !plan.contains(&varies)
}

/// Whether it can be paired with the points as it is. That would lose an order.
fn is_fixed_part(plan: &Plan) -> bool {
    is_fixed(plan) && plan.order().is_empty()
}

/// The largest ones.
fn fixed_parts(plan: &mut Plan) -> Vec<&mut Plan> {
    if is_fixed_part(plan) { vec![plan] } else { plan.inputs_mut().into_iter().flat_map(fixed_parts).collect() }
}

/// How many expressions can fail, but for the values that are computed last, for every row of the answer.
fn failing_midway(plan: &Plan) -> usize {
    if let Plan::Extend { input, .. } | Plan::Keep { input, .. } | Plan::Sort { input, .. } = plan {
        return failing_midway(input);
    }
    let mut count = 0;
    plan.walk(&mut |node| count += node.exprs().into_iter().filter(|expr| expr.can_fail()).count());
    count
}
