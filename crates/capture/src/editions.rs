//! Keeping the new rules of a time zone out of an answer from terms that were accepted with the old ones.
//!
//! Only the new rules are at hand. So whatever is computed when a scenario is asked takes those: its statements, and the residual
//! of its level. If that needs a zone which may have changed, the scenario counts as not declared.

use algebra::{JoinKind, Plan, Source};
use exact::{Code, Error, Result, ZoneRules};
use language::{Edit, Scenario};
use provenance::{Polynomials, Valuation};

use crate::stored::Capture;

impl Capture {
    /// Fails with `WI001` if the committed level of this scenario would mix two editions.
    pub(crate) fn check_one_edition(&self, scenario: &Scenario, valuation: &Valuation) -> Result<()> {
        let polynomials = &self.polynomials.content;
        if !self.has_old_rules(polynomials)
            || (scenario.zones.agree_with(&self.doubts.zones)
                && !self.reads_changed_zone(&without_idle_parts(polynomials.residual_for(valuation), scenario)))
        {
            return Ok(());
        }
        let message = "the scenario takes the new rules for a time zone, and the capture's terms have the old ones";
        Err(Error::new(Code::UNDECLARED, message)
            .with_hint("REFRESH CAPTURE makes them again, from the tables of today."))
    }

    /// Whether some level of these would go by other rules than another.
    pub(crate) fn may_mix_editions(&self, polynomials: &Polynomials) -> bool {
        self.has_old_rules(polynomials) && polynomials.residuals().any(|plan| self.reads_changed_zone(plan))
    }

    /// Whether rules that have changed went into these terms, a constant or a scope.
    pub(crate) fn has_old_rules(&self, polynomials: &Polynomials) -> bool {
        self.doubts.has_other_zones()
            && (*self.query() != self.plan
                || self.parameters() != self.declaration.parameters
                || self.declaration.classes.iter().any(|class| class.scope.is_some())
                || polynomials.term_queries().any(|(plan, _)| self.reads_changed_zone(plan)))
    }

    fn reads_changed_zone(&self, plan: &Plan) -> bool {
        !plan.zone_rules(ZoneRules::default()).agree_with(&self.doubts.zones)
    }
}

/// What a residual computes under the scenario, to be looked at and not run.
fn without_idle_parts(residual: &Plan, scenario: &Scenario) -> Plan {
    let mut plan = residual.clone();
    plan.walk_mut(&mut |node| {
        if let Plan::Union { inputs, .. } = node {
            inputs.retain(|input| !is_idle(input, scenario));
        }
    });
    plan
}

/// Whether it is only for rows that are inserted into a table, of which the scenario has none.
fn is_idle(plan: &Plan, scenario: &Scenario) -> bool {
    match plan {
        Plan::Scan { source: Source::Inserted(table), .. } => {
            !scenario.changes.iter().any(|change| change.table == *table && matches!(change.edit, Edit::Insert { .. }))
        }
        Plan::Aggregate { input, keys, .. } => !keys.is_empty() && is_idle(input, scenario),
        Plan::Filter { .. }
        | Plan::Extend { .. }
        | Plan::Keep { .. }
        | Plan::Vary { .. }
        | Plan::Join { kind: JoinKind::Inner | JoinKind::Semi, .. } => {
            plan.inputs().into_iter().any(|input| is_idle(input, scenario))
        }
        _ => false,
    }
}
