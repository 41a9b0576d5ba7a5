//! Evaluating a scenario at the cost of what it changes.
//!
//! The evaluator walks a level's residual from its leaves, and finds for each operator how its rows differ from the
//! baseline's (`change`). Take `sum(round(seconds * rate, 2))` by region, and a new rate for one plan in 200:
//!
//! ```text
//! plans, edited     run before and now, and compared     plan 7 is removed, and added with its new rate
//! terms ⋈ plans     that key goes down to the scan       only plan 7's terms are read, for either rate
//! sum by region     its baseline is kept                 baseline − removed + added
//! ```
//!
//! Each kind of operator has one rule:
//!
//! | Operator | A change in its input | Module |
//! |---|---|---|
//! | works row by row | passes through it. Statements and parameters add the rows that they pick. | `row_by_row` |
//! | a join | meets only its partners on the other side | `join` |
//! | an aggregate | patches its kept `totals` | `patch`, `slices` |
//! | a `DISTINCT` aggregate of many values | is taken as two aggregates | `distinct` |
//! | a window, or too many groups to keep | has its partitions recomputed | `partitions` |
//! | a ranking, or the last filter | is swapped into its kept rows | `swap` |
//!
//! A scan is the case in which all has changed, or so much that a patch would cost more. That is decided at each operator
//! that keeps rows, from counts in the small tables and in samples of the large ones (`meter`). They never decide an answer.
//!
//! All that is run is an ordinary plan, which a [`Runner`] takes to wherever the terms are.
//!
//! # Errors
//!
//! Rows are kept only if the baseline has computed them without an error, and every row that differs is computed anew. So
//! no error of the scenario is missed. But a condition may be tested on rows that the query would have kept from it, so an
//! error about data must be confirmed by the [plain](Polynomials::plain) plan.

mod change;
mod distinct;
mod graph;
mod join;
mod meter;
mod nulls;
mod partitions;
mod patch;
mod restrict;
mod row_by_row;
mod runner;
mod scan;
mod shards;
mod slices;
mod survey;
mod swap;
mod totals;

use algebra::{Fresh, Plan, without_aliases};
use exact::Result;

use self::graph::{Columns, Shared};
use self::meter::Meter;
pub(crate) use self::restrict::{Listed, outside, restricted};
pub use self::runner::{Keeping, Purpose, Rows, Runner};
pub(crate) use self::survey::Survey;
pub(crate) use self::totals::Totals;
use crate::clustering::counted;
use crate::footprint::Footprint;
use crate::levels::{Polynomials, Want};
use crate::registry::Registry;
use crate::sink::CostContext;
use crate::valuation::Valuation;

/// The plan that is left to run for a scenario's rows.
#[derive(Clone, Debug)]
pub struct Evaluation {
    /// Over stored terms, and over what the [`Runner`] has been given.
    pub plan: Plan,
    pub form: Form,
    /// Whether it is known to take little work, however large its tables are.
    pub is_light: bool,
    /// What a level for just its shape could do for it.
    pub want: Want,
    /// The level that serves the scenario.
    pub level: usize,
    /// What is live in that level.
    pub live: Footprint,
    /// How many terms it has.
    pub terms: u64,
}

/// What has become of the residual.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// The scenario is filled in, and no more. Only this form's errors are surely the scenario's own.
    Plain,
    /// Likewise, but its quotients or overflows are only [bracketed](crate::bracket). It may fail with `Code::DECLINED`.
    Bracketed,
    /// A scan that first sums the terms up into a coarser level's.
    Factorised,
    /// Some of its operators have kept or patched rows in their place.
    Patched,
    /// It is left open, for circuits.
    Wired { is_bracketed: bool },
}

/// One scenario on its way up a residual.
struct Evaluator<'a> {
    before: Valuation<'a>,
    now: &'a Valuation<'a>,
    runner: &'a mut dyn Runner,
    registry: &'a Registry,
    meter: Meter,
    context: CostContext,
    fresh: Fresh,
    shared: Vec<Shared>,
    /// The columns that plainly differ in nearly all rows.
    sweeping: Columns,
    /// Those by which the residual groups or partitions.
    group_keys: Columns,
    /// What a scan would cost.
    whole_work: f64,
    /// The number of the next source of kept or held rows.
    next_source: u32,
    has_spared: bool,
    /// Whether all its plans so far have been light.
    is_light: bool,
}

impl Polynomials {
    /// The residual of the smallest level that has just the scenario's own errors, with that filled in.
    pub fn plain(&self, valuation: &Valuation) -> Result<Evaluation> {
        match self.is_bracketed {
            true => self.plain_at(self.smallest_committed(&valuation.footprint()), valuation),
            false => self.filled(valuation),
        }
    }

    fn filled(&self, valuation: &Valuation) -> Result<Evaluation> {
        self.plain_at(self.smallest(&valuation.footprint()), valuation)
    }

    fn plain_at(&self, level: usize, valuation: &Valuation) -> Result<Evaluation> {
        let plan = valuation.apply(self.levels[level].residual.clone())?;
        let form = if self.is_bracketed && self.cached == Some(level) { Form::Bracketed } else { Form::Plain };
        Ok(Evaluation { plan, form, ..self.wired_at(level) })
    }

    /// The level whose circuits serve the scenario. The plan is the caller's to give.
    pub fn wired(&self, valuation: &Valuation) -> Evaluation {
        self.wired_at(self.smallest(&valuation.footprint()))
    }

    fn wired_at(&self, level: usize) -> Evaluation {
        let (live, terms) = (self.levels[level].live.clone(), self.terms(level));
        let form = Form::Wired { is_bracketed: self.is_bracketed && self.cached == Some(level) };
        Evaluation { plan: Plan::unit(), form, is_light: false, want: Want::LessWork, level, live, terms }
    }

    /// Does as much of the scenario as lets the rest be spared.
    pub async fn evaluate(
        &self,
        valuation: &Valuation<'_>,
        context: CostContext,
        runner: &mut dyn Runner,
    ) -> Result<Evaluation> {
        let mut plain = self.filled(valuation)?;
        if let Some((plan, is_light)) = self.patched(&mut plain, valuation, context, runner).await? {
            return Ok(Evaluation { plan, form: Form::Patched, is_light, ..plain });
        }
        self.as_quickest_scan(plain, valuation, context)
    }

    /// The scan for a scenario that no circuit serves.
    pub fn unwired(&self, valuation: &Valuation, context: CostContext) -> Result<Evaluation> {
        self.as_quickest_scan(self.filled(valuation)?, valuation, context)
    }

    fn as_quickest_scan(&self, plain: Evaluation, valuation: &Valuation, context: CostContext) -> Result<Evaluation> {
        let scan = self.as_scan(plain, valuation, context)?;
        let plan = if scan.terms >= context.long_scan_terms { distinct::all_in_two(scan.plan)? } else { scan.plan };
        Ok(Evaluation { plan: without_aliases(plan), ..scan })
    }

    /// What [`Polynomials::evaluate`] gives if nothing can be spared.
    pub fn scan(&self, valuation: &Valuation, context: CostContext) -> Result<Evaluation> {
        self.as_scan(self.filled(valuation)?, valuation, context)
    }

    fn as_scan(&self, plain: Evaluation, valuation: &Valuation, context: CostContext) -> Result<Evaluation> {
        Ok(match self.factorised(plain.level, valuation, context)? {
            Some(plan) => Evaluation { plan, form: Form::Factorised, ..plain },
            None => plain,
        })
    }

    /// Has the runner keep the samples and baselines that the first scenarios would otherwise lack: those of the
    /// cached level if there is one, or else of all.
    pub async fn prepare(&self, baseline: &Valuation<'_>, context: CostContext, runner: &mut dyn Runner) -> Result<()> {
        for level in self.cached.unwrap_or(0)..self.levels.len() {
            self.patched(&mut self.plain_at(level, baseline)?, baseline, context, runner).await?;
        }
        Ok(())
    }

    /// The last plan, and whether it is light. None if no operator of the `plain` plan is spared.
    async fn patched(
        &self,
        Evaluation { plan: plain, level, terms, want, .. }: &mut Evaluation,
        valuation: &Valuation<'_>,
        context: CostContext,
        runner: &mut dyn Runner,
    ) -> Result<Option<(Plan, bool)>> {
        if *terms < meter::few_rows(context) as u64 {
            return Ok(None);
        }
        let residual = &self.levels[*level].residual;
        let mut meter = Meter::new(self.levels[*level].survey.get(|| Survey::of(residual, &self.registry)), context);
        if meter.is_light(meter.size(plain).work) {
            return Ok(None);
        }
        meter.take_samples(runner).await?;
        let whole_work = meter.size(plain).work;
        if runner.as_asked(plain)?.is_some_and(|asked| meter.is_small_part(meter.size(&asked).work, whole_work)) {
            return Ok(None);
        }
        let residual = &without_aliases(residual.clone());
        let mut group_keys = Columns::new();
        residual.walk(&mut |operator| {
            group_keys.extend(partitions::keys(operator));
            if let Plan::Aggregate { aggregates, .. } = operator {
                group_keys.extend(counted(aggregates));
            }
        });
        let mut evaluator = Evaluator {
            before: Valuation::baseline(valuation.declaration),
            now: valuation,
            runner,
            registry: &self.registry,
            meter,
            context,
            fresh: Fresh::after([&self.levels[*level].residual]),
            shared: Shared::all_in(residual),
            sweeping: Columns::new(),
            group_keys,
            whole_work,
            next_source: self.registry.len(),
            has_spared: false,
            is_light: true,
        };
        let columns = residual.columns();
        let root = evaluator.node(residual.clone(), columns.iter().copied().collect(), true).await?;
        let last = evaluator.has_spared.then(|| evaluator.ready_to_run(root.now.keep(columns)));
        if evaluator.meter.has_met_scatter() {
            *want = Want::Order;
        } else if last.is_some() && evaluator.is_light {
            *want = Want::FewTerms;
        }
        Ok(last)
    }
}
