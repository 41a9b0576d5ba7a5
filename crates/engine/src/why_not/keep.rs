//! What a capture keeps for `WHY NOT`.
//!
//! Clues such as a held row's key take more bytes than the rest of a term. So the polynomials that serve scenarios,
//! which may have millions of terms, have only the clues that cost nothing, and the relaxable query is captured a second
//! time with all clues and no class.

use algebra::{Plan, Sources};
use exact::Result;
use language::{Declaration, Definition};
use provenance::{Classes, Line, Order, Polynomials, Subject};
use serde::{Deserialize, Serialize};
use whynot::{Purpose, Relaxations};

use super::unless_about_data;
use crate::call::Call;
use crate::capture::{Shelved, Shelves};

/// It has at least one of the two.
#[derive(Serialize, Deserialize)]
pub(crate) struct WhyNot {
    /// Absent if only some scenario lets the query run.
    pub baseline: Option<Kept>,
    /// Absent if the capture declares nothing else.
    pub scenarios: Option<Kept>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Kept {
    pub relaxations: Relaxations,
    pub polynomials: Shelved<Polynomials>,
}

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

pub(super) fn switches(relaxations: &Relaxations) -> Classes {
    relaxations.switches().map(Line::Parameter).collect()
}

impl WhyNot {
    /// What [`WhyNot::capture`] will most likely order first, if anything. Any error shows again there.
    pub fn first_orders(definition: &Definition, tables: &Sources, merge_limit_terms: u64) -> Vec<Order> {
        let relaxed = Relaxed::of(definition, tables, Purpose::Scenarios).filter(|_| has_scenarios(definition));
        relaxed.and_then(|relaxed| relaxed.subject(tables).first_orders(merge_limit_terms).ok()).unwrap_or_default()
    }

    /// For a definition that declares it.
    pub async fn capture(
        call: &Call,
        definition: &Definition,
        tables: &Sources,
        shelves: &mut Shelves<'_>,
    ) -> Result<WhyNot> {
        let relaxed = |purpose| Relaxed::of(definition, tables, purpose).expect("WHY NOT is declared");
        if !has_scenarios(definition) {
            let baseline = keep(call, relaxed(Purpose::Baseline), tables, shelves, "WHY NOT").await?;
            return Ok(WhyNot { baseline: Some(baseline), scenarios: None });
        }
        let scenarios = keep(call, relaxed(Purpose::Scenarios), tables, shelves, "WHY NOT under scenarios").await?;
        let baseline = unless_about_data(keep(call, relaxed(Purpose::Baseline), tables, shelves, "WHY NOT").await)?;
        Ok(WhyNot { baseline, scenarios: Some(scenarios) })
    }
}

fn has_scenarios(definition: &Definition) -> bool {
    !(definition.declaration.classes.is_empty() && definition.declaration.parameters.is_empty())
}

async fn keep(call: &Call, relaxed: Relaxed, tables: &Sources, shelves: &mut Shelves<'_>, what: &str) -> Result<Kept> {
    let captured = Polynomials::capture(relaxed.subject(tables), shelves).await;
    let polynomials = captured.inspect_err(|_| _ = shelves.close(0, ()))?;
    call.notice(format!("{} terms for {what}", polynomials.levels().map(|(_, terms)| terms).sum::<u64>()));
    Ok(Kept { relaxations: relaxed.relaxations, polynomials: shelves.close(polynomials.tables(), polynomials) })
}
