//! Correcting stored results, when a scenario changes few of the finest terms.
//!
//! A coarser level has its terms stored with some classes at their baseline. A scenario in those classes makes them
//! stale, but mostly only in part, and then the cost should follow the part that changes. All rests on two facts about
//! plans, and no operator has a rule of its own:
//!
//! - A *linear* operator, such as a filter or one side of a join, maps a change of its input to a change of its output
//!   (`delta`).
//! - A *keyed* operator, such as an aggregate or a window, works on each **run** of rows with one key by itself. So the
//!   runs in which something changes are recomputed whole, and the others are left alone (`runs`).
//!
//! From those come three ways to bring a stored result up to date:
//!
//! | Result | Brought up to date by | Module |
//! |---|---|---|
//! | Sums and extremes | merging in the changed rows as they are now, and taking out what they were | `aggregates` |
//! | Any table of terms that has a run's key | swapping the changed runs' rows for recomputed ones | here |
//! | The first rows of a ranking | recomputing the changed runs, and the few others that were best | `ranking` |
//!
//! The outcome is an ordinary plan. Estimates decide whether it is worth running; they never decide what it gives.

mod aggregates;
mod delta;
mod ranking;
mod runs;
mod scales;

use algebra::{Fresh, JoinKind, Plan, Source, Vary, estimate_rows};
use exact::{Column, Expr, Function, Result};
use language::Edit;

pub(crate) use self::aggregates::outermost_correctable;
pub(crate) use self::ranking::Ranking;
pub(crate) use self::runs::sources_of;
use crate::build::conjuncts;
use crate::classes::{Classes, Line, inserting};
use crate::levels::Polynomials;
use crate::registry::{Registry, terms_in};
use crate::route::Declined;
use crate::sink::CostContext;
use crate::valuation::{Edited, Valuation};

/// A correction is worth making if it costs no more than this many thousandths of a scan.
const COST_PERMILLE_MAX: f64 = 400.0;

/// The part of a scenario that stored terms do not allow for.
struct Corrector<'a> {
    polynomials: &'a Polynomials,
    registry: &'a Registry,
    /// The whole scenario.
    valuation: &'a Valuation<'a>,
    /// The classes that are corrected for. Any others that the scenario uses are live in the coarser level.
    few: Classes,
    context: CostContext,
    fresh: Fresh,
    /// An estimate of the plan's work so far, in terms read.
    cost_terms: f64,
    /// Whether any stale result has been spared from being recomputed in full.
    has_spared: bool,
}

impl Polynomials {
    /// A plan that costs far less than reading so many terms, and the level of the roll-up chain that it starts from.
    pub(crate) fn corrected(
        &self,
        scan_terms: u64,
        valuation: &Valuation,
        context: CostContext,
    ) -> Result<Result<(usize, Plan), Declined>> {
        let touched = valuation.footprint().within(&self.levels[0].live.classes);
        let start = self.levels.iter().rposition(|level| level.in_chain && level.live.covers(&touched)).unwrap_or(0);
        let chain = std::iter::successors(Some(start), |level| self.next_in_chain(*level, &touched));
        let mut reason = Declined::NoCoarserLevel;
        for coarse in Vec::from_iter(chain.skip(1)).into_iter().rev().map(|level| &self.levels[level]) {
            let few = &touched.classes - &coarse.live.classes;
            if few.iter().any(|line| matches!(line, Line::Parameter(_))) {
                reason = Declined::ParameterChanges;
                continue;
            }
            let mut corrector = Corrector {
                polynomials: self,
                registry: &self.registry,
                valuation,
                few,
                context,
                fresh: Fresh::after([&coarse.residual]),
                cost_terms: 0.0,
                has_spared: false,
            };
            let plan = corrector.up_to_date(coarse.residual.clone())?;
            if corrector.has_spared && corrector.is_cheap(corrector.cost_terms / scan_terms.max(1) as f64) {
                return Ok(Ok((start, valuation.apply(plan)?)));
            }
            reason = Declined::ManyTermsChange;
        }
        Ok(Err(reason))
    }
}

impl Corrector<'_> {
    /// The plan's rows under the scenario, from a plan that reads no stale terms as if they were current.
    fn up_to_date(&mut self, plan: Plan) -> Result<Plan> {
        if !self.is_stale(&plan) {
            self.cost_terms += self.registry.terms_read(&plan) as f64;
            return Ok(plan);
        }
        let Plan::Scan { source: Source::Terms(id), columns } = &plan else {
            return match self.corrected_aggregate(&plan)? {
                Some(corrected) => Ok(corrected),
                None => plan.map_inputs(|input| self.up_to_date(input)),
            };
        };
        let definition = self.registry.defined(*id, columns, &mut self.fresh);
        if let Some(ranked) = self.ranked(*id, &definition)? {
            return Ok(ranked.keep(plan.columns()));
        }
        let current = match self.swapped(*id, &definition)? {
            Some(swapped) => swapped,
            None => self.up_to_date(definition)?,
        };
        Ok(current.keep(plan.columns()))
    }

    /// The stored rows of the runs that do not change, and the definition's rows for those that do.
    fn swapped(&mut self, id: u32, definition: &Plan) -> Result<Option<Plan>> {
        let mut recomputed = self.expanded(definition)?;
        let columns = recomputed.columns();
        let Some((key, changed)) = self.fewest_changed_runs(&recomputed, &columns)? else { return Ok(None) };
        if !self.is_cheap(changed.share) {
            return Ok(None);
        }
        self.spend(changed.share, &recomputed);
        self.cost_terms += self.registry.statistics(id).rows as f64;

        let own: Vec<Column> = columns.iter().map(|column| self.fresh.column(column.ty)).collect();
        let own_key = own[columns.iter().position(|column| *column == key).expect("it is one of them")];
        let stored = Plan::Scan { source: Source::Terms(id), columns: own.into_iter().enumerate().collect() };
        let unchanged = changed.join(stored, JoinKind::Anti, own_key, &mut self.fresh);
        self.restrict(&mut recomputed, key, &changed);
        Ok(Some(Plan::Union { inputs: vec![unchanged, recomputed.renumbered(&mut self.fresh)], columns }))
    }

    /// Whether it reads terms that the scenario would change.
    fn is_stale(&self, plan: &Plan) -> bool {
        terms_in(plan).any(|id| !self.registry.get(id).depends.is_disjoint(&self.few))
    }

    /// The plan over the finest terms that it takes, in which the scenario acts only by `Vary`s and inserted rows.
    fn expanded(&mut self, plan: &Plan) -> Result<Plan> {
        self.registry.expand(plan.clone(), &self.few, &mut self.fresh)
    }

    /// Whether one of the classes that are corrected for acts at the topmost operator.
    fn acts_at(&self, plan: &Plan) -> bool {
        let is_few = |class: usize| self.few.contains(&Line::Edit(class));
        match plan {
            Plan::Vary { vary, .. } => vary.classes.iter().any(|(class, _)| is_few(*class)),
            Plan::Scan { source: Source::Inserted(table), .. } => {
                inserting(self.valuation.declaration, table).is_some_and(is_few)
            }
            _ => false,
        }
    }

    fn acts_in(&self, plan: &Plan) -> bool {
        plan.contains(&|node| self.acts_at(node))
    }

    /// The plan's rows as they would be without the statements that are corrected for.
    fn as_before(&self, plan: &Plan) -> Plan {
        let mut plan = plan.clone();
        plan.walk_mut(&mut |node| match node {
            Plan::Vary { vary, .. } => vary.classes.retain(|(class, _)| !self.few.contains(&Line::Edit(*class))),
            _ if self.acts_at(node) => *node = Plan::Values { columns: node.columns(), rows: vec![] },
            _ => {}
        });
        plan
    }

    /// The conditions under which some statement picks a row. The first to do so sees the captured values.
    fn picked(&self, vary: &Vary) -> Vec<Expr> {
        let captured = Edited { plan: Plan::unit(), row: vary.before.iter().copied().collect() };
        let conditions = self.valuation.edits_at(vary).filter_map(|(scope, edit)| match edit {
            Edit::Update { condition, .. } | Edit::Delete { condition } => Some(captured.picks(condition, scope)),
            Edit::Insert { .. } => None,
        });
        conjuncts(Expr::any(conditions))
    }

    /// An estimate of the share of the rows that pass.
    fn share_passing(&self, rows: &Plan, conditions: &[Expr]) -> f64 {
        let count = |conditions: Vec<Expr>| estimate_rows(&rows.clone().filter(conditions), &self.registry.sources);
        // Of a comparison with a computed value, such as `id % 2 = 0`, nothing is known.
        let is_computed = |arg: &Expr| matches!(arg, Expr::Call { function, .. } if *function != Function::Cast);
        let known = ignoring(conditions, &|function, part| {
            (function.is_comparison() || matches!(function, Function::In(_))) && part.args().iter().any(is_computed)
        });
        // Estimates take values to be spread evenly over their range. That holds for identifiers, and seldom otherwise,
        // so any other range gets the geometric mean of its estimate and of no condition at all.
        let even = ignoring(&known, &|function, part| {
            use Function::{Greater, GreaterOrEqual, Less, LessOrEqual};
            matches!(function, Less | LessOrEqual | Greater | GreaterOrEqual)
                && self.registry.folds(rows, &part.columns())
        });
        (count(known) * count(even)).sqrt() / count(vec![])
    }

    /// Whether work that costs this share of a scan is worth doing in its place.
    fn is_cheap(&self, share: f64) -> bool {
        share * self.context.thresholds.shrink(1000_u64) as f64 <= COST_PERMILLE_MAX
    }

    /// Notes that a stale result is corrected at this share of the cost of the plan that would recompute it.
    fn spend(&mut self, share: f64, plan: &Plan) {
        self.cost_terms += share * self.registry.terms_read(plan) as f64;
        self.has_spared = true;
    }
}

/// The conditions, with some of their calls taken to be true.
fn ignoring(conditions: &[Expr], is_ignored: &dyn Fn(&Function, &Expr) -> bool) -> Vec<Expr> {
    let mut conditions = conditions.to_vec();
    for condition in &mut conditions {
        condition.replace(&mut |part| {
            matches!(part, Expr::Call { function, .. } if is_ignored(function, part)).then(|| true.into())
        });
    }
    conditions
}

/// Whether the plan might give other rows each time that it is run, so that no part of it can be recomputed.
pub(crate) fn is_unrepeatable(plan: &Plan) -> bool {
    plan.contains(&|node| match node {
        Plan::Limit { .. } => true,
        Plan::Window { input, window } => ignores_numbering_below(window, input),
        _ => false,
    })
}

/// Whether a window takes rows for alike that the one just below has told apart, as in a capture of whatif 0.2.
fn ignores_numbering_below(window: &algebra::Window, mut below: &Plan) -> bool {
    let numbering = |window: &algebra::Window| -> Vec<_> {
        window.calls.iter().filter(|(_, call)| call.depends_on_order_of_peers()).map(|(column, _)| *column).collect()
    };
    let mut keys: Vec<_> = window.sort_keys().iter().map(|key| key.column).collect();
    loop {
        below = match below {
            Plan::Extend { input, column, value } => {
                keys.extend(value.columns().into_iter().filter(|_| keys.contains(column)).collect::<Vec<_>>());
                input
            }
            Plan::Keep { input, .. } => input,
            Plan::Window { input, window: earlier } => {
                let told_apart = numbering(earlier);
                if !(numbering(window).is_empty()
                    || told_apart.is_empty()
                    || told_apart.iter().any(|column| keys.contains(column)))
                {
                    return true;
                }
                input
            }
            _ => return false,
        };
    }
}
