//! What a capture keeps for `WHY NOT`.
//!
//! Clues such as a held row's key take more bytes than the rest of a term. So the polynomials that serve scenarios,
//! which may have millions of terms, have only the clues that cost nothing, and the relaxable query is captured a second
//! time with all clues and no class.

use algebra::{Plan, Sources};
use exact::Result;
use futures::FutureExt;
use futures::future::try_join;
use language::{Declaration, Definition};
use provenance::{Classes, Line, Polynomials, Subject, Wider};
use statement::Call;
use whynot::{Purpose, Relaxations};

use crate::build::{Ahead, Provision, Shelves};
use crate::data_error::unless_about_data;
use crate::stored::{Kept, WhyNot};

const DOING: &str = "terms for WHY NOT";

/// The relaxable query, ready to be captured.
pub(crate) struct Relaxed {
    pub relaxations: Relaxations,
    pub plan: Plan,
    /// With the switches.
    declaration: Declaration,
    switches: Classes,
}

impl Relaxed {
    pub fn of(definition: &Definition, tables: &Sources, purpose: Purpose) -> Option<Relaxed> {
        let (relaxations, plan) =
            Relaxations::new(definition.why_not.clone()?, &definition.declaration, tables, purpose);
        let (mut declaration, switches) = (relaxations.declare(&definition.declaration), switches(&relaxations));
        if purpose == Purpose::Baseline {
            declaration.classes.clear();
        }
        Some(Relaxed { relaxations, plan, declaration, switches })
    }

    pub fn subject<'a>(&'a self, tables: &'a Sources) -> Subject<'a> {
        Subject { plan: &self.plan, declaration: &self.declaration, tables, always: &self.switches }
    }
}

pub(crate) fn switches(relaxations: &Relaxations) -> Classes {
    relaxations.switches().map(Line::Parameter).collect()
}

impl WhyNot {
    /// What [`WhyNot::capture`] will most likely order first for this purpose, if anything. Any error shows again there.
    pub fn first_orders(
        definition: &Definition,
        tables: &Sources,
        purpose: Purpose,
        merge_limit_terms: u64,
    ) -> Vec<Wider> {
        let is_kept = purpose == Purpose::Baseline || has_scenarios(definition);
        let relaxed = Relaxed::of(definition, tables, purpose).filter(|_| is_kept);
        relaxed.and_then(|relaxed| relaxed.subject(tables).first_orders(merge_limit_terms).ok()).unwrap_or_default()
    }

    /// If the definition declares it. Some of its terms may come from `ahead`.
    pub async fn capture(
        definition: &Definition,
        tables: &Sources,
        provision: &Provision<'_>,
        ahead: impl Future<Output = Ahead>,
    ) -> Result<Option<WhyNot>> {
        let Some(baseline) = Relaxed::of(definition, tables, Purpose::Baseline) else { return Ok(None) };
        let ahead = ahead.await;
        let baseline = keep(baseline, tables, provision.begin(DOING, 0.2).with_ahead(ahead.clone()));
        if !has_scenarios(definition) {
            return Ok(Some(WhyNot { baseline: Some(baseline.await?), scenarios: None }));
        }
        let scenarios = async {
            let relaxed = Relaxed::of(definition, tables, Purpose::Scenarios).expect("WHY NOT is declared");
            keep(relaxed, tables, provision.begin(DOING, 0.1).with_ahead(ahead)).await
        };
        let (scenarios, baseline) = try_join(scenarios, baseline.map(unless_about_data)).await?;
        Ok(Some(WhyNot { baseline, scenarios: Some(scenarios) }))
    }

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

async fn keep(relaxed: Relaxed, tables: &Sources, mut shelves: Shelves<'_>) -> Result<Kept> {
    let polynomials = Polynomials::capture(relaxed.subject(tables), &mut shelves).await?;
    Ok(Kept { relaxations: relaxed.relaxations, polynomials: shelves.close(polynomials.tables(), polynomials)? })
}
