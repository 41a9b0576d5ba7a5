//! What a family's plan would cost, in nanoseconds of one core. It is good to a factor of three, and decides no answer.

use algebra::{Plan, estimate_rows};
use exact::{Columns, Expr, Function};

use super::{Family, fixed_parts, is_fixed_part};
use crate::estimate::Estimates;

/// Folding terms takes as long as reading them so many times.
pub(super) const PASSES_A_FOLD: f64 = 5.0;
/// To look for outcomes.
pub(super) const TRYING_NS: u64 = 3_000_000;
const TERM_NS: f64 = 6.0;
const QUESTION_NS: f64 = 200_000.0;
/// A pair in a kernel, and a term's turn there, however few the points.
const PAIR_NS: f64 = 0.3;
const TURN_NS: f64 = 50.0;
/// A pair outside one, at an operator that works row by row, and at any other.
const STEP_NS: f64 = 1.5;
const OPERATOR_NS: f64 = 8.0;
/// The most rows that an operator makes for the points that are taken at once.
const ROWS_AT_ONCE: u64 = 1 << 18;
/// Where nothing has to be read again, pairs are taken so many at a time. Those are jobs for several cores.
const PAIRS_AT_ONCE: f64 = (1 << 27) as f64;

/// A plan with open parameters.
pub(super) struct Candidate {
    pub plan: Plan,
    /// How many times its fixed parts read the terms.
    pub passes: f64,
    /// As [`super::Joint::picks`].
    pub picks: bool,
}

/// The work for one point.
#[derive(Default)]
struct Work {
    kernel_terms: f64,
    other_ns: f64,
    /// The most rows that an operator holds.
    rows: f64,
}

impl Family<'_> {
    /// About how many rows a plan has at one point.
    pub(super) fn rows(&self, plan: &Plan) -> f64 {
        match plan {
            Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Sort { input, .. } => self.rows(input),
            Plan::Aggregate { input, keys, .. } => {
                let estimates = Estimates::of(input, &self.registry);
                let (truths, others): (Vec<_>, Vec<_>) = keys.iter().partition(|key| key.ty == exact::Type::Bool);
                let truths: f64 = truths.into_iter().map(|key| estimates.column(key).distinct.min(2.0)).product();
                (truths * estimates.combinations(others))
                    .min(self.rows(input))
                    .min(estimate_rows(plan, &self.registry.sources))
            }
            _ => estimate_rows(plan, &self.registry.sources),
        }
    }

    /// A scenario by itself is taken to change half of the terms.
    pub(super) fn cost_one_by_one(&self, terms: f64) -> f64 {
        self.points.rows.count as f64 * (QUESTION_NS + terms * TERM_NS / 2.0)
    }

    pub(super) fn cost(&self, Candidate { plan, passes, .. }: &Candidate, terms: f64) -> f64 {
        let groups = self.groups(plan);
        let is_held = fixed_parts(&mut plan.clone()).into_iter().all(|part| self.is_worth_holding(part, groups));
        let (points, at_once, work) = (self.points.rows.count, self.points_at_once(plan, is_held), self.work(plan));
        let readings = if is_held { 1 } else { points.div_ceil(at_once) };
        let pair_ns = PAIR_NS + TURN_NS / at_once.min(points) as f64;
        readings as f64 * passes * terms * TERM_NS + points as f64 * (work.kernel_terms * pair_ns + work.other_ns)
    }

    pub(super) fn points_at_once(&self, plan: &Plan, is_held: bool) -> usize {
        let work = self.work(plan);
        let fitting = self.thresholds.shrink(ROWS_AT_ONCE).max(64) as f64 / work.rows.max(1.0);
        let a_job = (PAIRS_AT_ONCE / work.kernel_terms.max(1.0)) as usize + 1;
        (fitting as usize).clamp(1, if is_held { a_job.next_multiple_of(exact::TILE_ROWS) } else { usize::MAX })
    }

    /// The most rows that an operator makes for one point.
    pub(super) fn groups(&self, plan: &Plan) -> f64 {
        self.work(plan).rows
    }

    fn work(&self, plan: &Plan) -> Work {
        let mut work = Work { rows: self.rows(plan), ..Work::default() };
        self.add_work(plan, &mut work);
        work
    }

    fn add_work(&self, plan: &Plan, work: &mut Work) {
        let rows = |plan| self.rows(plan);
        match plan {
            _ if is_fixed_part(plan) => return,
            Plan::Keep { .. } | Plan::Extend { value: Expr::Column(_), .. } => {}
            Plan::Extend { input, .. } | Plan::Filter { input, .. } => work.other_ns += rows(input) * STEP_NS,
            _ => {
                work.rows = work.rows.max(rows(plan));
                work.other_ns += rows(plan) * OPERATOR_NS;
                if let Some(terms) = terms_of_kernel(plan) {
                    return work.kernel_terms += rows(terms);
                }
                work.other_ns += plan.inputs().first().map_or(0.0, |input| rows(input)) * OPERATOR_NS;
            }
        }
        plan.inputs().into_iter().for_each(|input| self.add_work(input, work));
    }
}

/// The fixed rows under an aggregate that will be one kernel over their pairs with the points.
fn terms_of_kernel(plan: &Plan) -> Option<&Plan> {
    let Plan::Aggregate { input, keys, aggregates, .. } = plan else { return None };
    let mut open = Columns::new();
    let terms = below_steps(input, &mut open)?;
    let suit = aggregates.iter().all(|(_, own)| !own.distinct && suits_kernels(&own.argument, &open));
    (suit && !keys.iter().any(|key| open.contains(key))).then_some(terms)
}

/// Also finds the columns that are `open`.
fn below_steps<'a>(plan: &'a Plan, open: &mut Columns) -> Option<&'a Plan> {
    if is_fixed_part(plan) {
        return Some(plan);
    }
    let (Plan::Extend { input, .. } | Plan::Filter { input, .. } | Plan::Keep { input, .. }) = plan else {
        return None;
    };
    let terms = below_steps(input, open)?;
    if plan.exprs().into_iter().any(|expr| differs(expr, open)) {
        open.extend(plan.defines());
    }
    plan.exprs().into_iter().all(|expr| suits_kernels(expr, open)).then_some(terms)
}

fn differs(expr: &Expr, open: &Columns) -> bool {
    expr.has_parameter() || !expr.columns().is_disjoint(open)
}

fn suits_kernels(expr: &Expr, open: &Columns) -> bool {
    let Expr::Call { function, args, .. } = expr else { return true };
    let is_known = expr.call_suits_kernels() || matches!(function, Function::Equal | Function::NotEqual);
    !differs(expr, open) || expr.columns().is_empty() || (is_known && args.iter().all(|arg| suits_kernels(arg, open)))
}
