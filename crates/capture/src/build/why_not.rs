//! What a capture keeps for `WHY NOT`.
//!
//! Evidence, such as the key of a row that a condition kept out, takes more bytes than the rest of a term. So the
//! polynomials that serve scenarios, which may have millions of terms, have only the evidence that costs nothing, and the
//! relaxable query is captured a second time with all the evidence and no class. If even those terms are many, as when
//! each customer has a row, they are not kept: a question then concerns few rows, and finds its evidence in the pinned tables.

use algebra::{Plan, Sources};
use exact::Result;
use language::{Declaration, Definition};
use provenance::{Classes, Line, Subject};
use statement::Call;
use whynot::{Purpose, Relaxations};

use crate::data_error::unless_about_data;
use crate::stored::{Kept, WhyNot};

const TERMS_WITH_CLUES_MAX: u64 = 400_000;

/// The relaxable query, ready to be captured.
pub(crate) struct Relaxed {
    pub relaxations: Relaxations,
    pub plan: Plan,
    /// With the switches.
    declaration: Declaration,
    switches: Classes,
}

impl Relaxed {
    /// What is to be captured for scenarios, and what for the baseline.
    pub fn both(definition: &Definition, query: Subject) -> Result<[Option<Relaxed>; 2]> {
        let of = |purpose| Relaxed::of(definition, query.tables, purpose);
        let Some(baseline) = of(Purpose::Baseline) else { return Ok([None, None]) };
        let draft = unless_about_data(baseline.subject(query).likely_draft())?;
        let is_long =
            draft.is_some_and(|draft| draft.size().terms > query.context.thresholds.shrink(TERMS_WITH_CLUES_MAX));
        Ok([of(Purpose::Scenarios).filter(|_| is_long || has_scenarios(definition)), (!is_long).then_some(baseline)])
    }

    fn of(definition: &Definition, tables: &Sources, purpose: Purpose) -> Option<Relaxed> {
        let (relaxations, plan) =
            Relaxations::new(definition.why_not.clone()?, &definition.declaration, tables, purpose);
        let mut declaration = relaxations.declare(&definition.declaration);
        let switches = switches(&relaxations);
        if purpose == Purpose::Baseline {
            declaration.classes.clear();
        }
        Some(Relaxed { relaxations, plan, declaration, switches })
    }

    /// In the place of the query itself.
    pub fn subject<'a>(&'a self, query: Subject<'a>) -> Subject<'a> {
        Subject { plan: &self.plan, declaration: &self.declaration, always: &self.switches, ..query }
    }
}

pub(crate) fn switches(relaxations: &Relaxations) -> Classes {
    relaxations.switches().map(Line::Parameter).collect()
}

impl WhyNot {
    /// Tells the client how many terms it has.
    pub fn announce(&self, call: &Call) {
        for (kept, what) in [(&self.scenarios, "WHY NOT under scenarios"), (&self.baseline, "WHY NOT")] {
            let terms = |kept: &Kept| kept.polynomials.content.levels().map(|(_, terms)| terms).sum::<u64>();
            kept.iter().for_each(|kept| call.notice(format!("{} terms for {what}", terms(kept))));
        }
    }
}

fn has_scenarios(definition: &Definition) -> bool {
    !(definition.declaration.classes.is_empty() && definition.declaration.parameters.is_empty())
}
