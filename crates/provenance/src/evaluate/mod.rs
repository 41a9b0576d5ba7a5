//! The plan that answers a scenario from a level.
//!
//! As a rule that is the level's residual as it is, still open, and circuits recompute what the scenario changes. Terms without a circuit,
//! and those that are too few to gain by one (`price`), are *scanned*: the scenario is filled in, and the plan gets the form in which a scan is quickest (`scan`, `distinct`).
//!
//! Either may test a condition on rows that the query would have kept from it. So an error about data must be confirmed by the
//! [plain](Polynomials::plain) plan.

mod distinct;
mod price;
mod scan;
mod shards;

use algebra::{Plan, without_aliases};
use exact::Result;

use crate::footprint::Footprint;
use crate::levels::Polynomials;
use crate::sink::CostContext;
use crate::valuation::Valuation;

/// The plan that is left to run for a scenario's rows.
#[derive(Clone, Debug)]
pub struct Evaluation {
    /// Over tables of terms.
    pub plan: Plan,
    pub form: Form,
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
    /// It is left open, for circuits.
    Wired { is_bracketed: bool },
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

    /// The level whose circuits serve the scenario, unless it is sooner scanned. The plan is the caller's to give.
    pub fn wired(&self, valuation: &Valuation, context: CostContext) -> Option<Evaluation> {
        let level = self.smallest(&valuation.footprint());
        (!self.is_soon_scanned(level, context)).then(|| self.wired_at(level))
    }

    fn wired_at(&self, level: usize) -> Evaluation {
        let (live, terms) = (self.levels[level].live.clone(), self.terms(level));
        let form = Form::Wired { is_bracketed: self.is_bracketed && self.cached == Some(level) };
        Evaluation { plan: Plan::unit(), form, level, live, terms }
    }

    /// The scan for a scenario that no circuit serves.
    pub fn unwired(&self, valuation: &Valuation, context: CostContext) -> Result<Evaluation> {
        let scan = self.scan(valuation, context)?;
        let plan = if scan.terms >= context.long_scan_terms { distinct::all_in_two(scan.plan)? } else { scan.plan };
        Ok(Evaluation { plan: without_aliases(plan), ..scan })
    }

    /// The same, with its aggregates as the residual has them.
    pub fn scan(&self, valuation: &Valuation, context: CostContext) -> Result<Evaluation> {
        let plain = self.filled(valuation)?;
        Ok(match self.factorised(plain.level, valuation, context)? {
            Some(plan) => Evaluation { plan, form: Form::Factorised, ..plain },
            None => plain,
        })
    }
}
