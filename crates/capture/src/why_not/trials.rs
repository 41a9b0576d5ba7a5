//! Ruling out sets of operators quickly.
//!
//! There may be thousands of sets, and the terms may lie all over the cluster. So the terms are read once, and summed up
//! by all that the switches can tell apart, after the scenario and as much of the question as can go first. For a
//! question about one group, a handful of rows is left, and each trial reads only those.

use std::sync::Arc;

use algebra::{ColumnStatistics, Plan, Source};
use dataflow::{Input, Inputs};
use exact::{Bounds, Expr, Result, Vector};
use fallback::Fallback;
use futures::TryStreamExt;
use language::Declaration;
use provenance::Polynomials;
use tables::Found;
use whynot::Set;

use super::{Inquiry, Reads};
use crate::ask;
use crate::build::switches;
use crate::data_error::unless_about_data;
use crate::stored::Artefact;

pub(super) struct Trials {
    /// Has a row if the question has a matching one. Its switches are open.
    plan: Plan,
    at_hand: Inputs,
    /// The operators that can change that.
    pub suspects: Set,
    /// About what one trial costs, in terms read.
    cost: u64,
}

/// To plan and start one operator costs as much as to read this many terms.
const TERMS_AN_OPERATOR: u64 = 10_000;

impl Trials {
    /// For the rows of `plan`, which is the inquiry's own with some switches perhaps set.
    pub async fn prepare(
        inquiry: &Inquiry<'_>,
        plan: Plan,
        question: &Expr,
        declaration: &Declaration,
    ) -> Result<Trials> {
        let relaxations = &inquiry.relaxations;
        // A question such as `g * 2 = 2` can fail, and would stay above the groups, where it rules out no operator.
        let early = relaxations.matching(plan.clone(), question, ask::filtered_early);
        let plan = relaxations.matching(plan, question, |rows, condition| rows.filter(vec![condition]));
        for (plan, preserves_errors) in [(early.clone(), false), (plan.clone(), false), (plan.clone(), true)] {
            let Reads::Terms(found, polynomials) = inquiry.reads else { break };
            match Trials::focused(inquiry, (found, polynomials), plan, declaration, preserves_errors).await {
                Err(error) if Fallback::PlainerInquiry.follows(&error) => {}
                trials => return trials,
            }
        }
        let trials =
            Trials { cost: cost(&plan, inquiry.terms), plan, at_hand: Inputs::new(), suspects: relaxations.all() };
        Ok(Trials { suspects: trials.suspects_by_running(inquiry, algebra::prune(early)).await?, ..trials })
    }

    /// The operators of the plan, but for those that hold back no row, whichever others are relaxed.
    async fn suspects_by_running(&self, inquiry: &Inquiry<'_>, mut plan: Plan) -> Result<Set> {
        let (mut idle, mut busy) = (vec![], vec![]);
        for (condition, held_back) in unless_about_data(inquiry.relaxations.holding_back(&plan))?.unwrap_or_default() {
            match self.has_row_or_fails(inquiry, held_back).await? {
                true => busy.push(condition),
                false => idle.push(condition),
            }
        }
        plan.walk_mut(&mut |node| {
            if let Plan::Filter { conditions, .. } = node {
                conditions.retain(|condition| busy.contains(condition) || !idle.contains(condition));
            }
        });
        Ok(inquiry.relaxations.suspects(&plan, &|_, _| Bounds::ANY))
    }

    async fn focused(
        inquiry: &Inquiry<'_>,
        (found, polynomials): (&Found, &Artefact<Polynomials>),
        plan: Plan,
        declaration: &Declaration,
        preserves_errors: bool,
    ) -> Result<Trials> {
        let relaxations = &inquiry.relaxations;
        let specialised =
            polynomials.content.specialise(plan, declaration, &switches(relaxations), preserves_errors)?;
        let (mut plan, mut at_hand) = (specialised.residual, Inputs::new());
        let mut terms = 0;
        for (id, query) in specialised.terms {
            let mut held = inquiry.call.dataflow.node.transit.hold();
            let mut batches = inquiry.run(query, &Inputs::new()).await?;
            while let Some(batch) = batches.try_next().await? {
                held.push(batch)?;
            }
            terms += held.rows();
            if held.rows() == 0 {
                plan = algebra::optimize(without(plan, &Source::Terms(id)), &algebra::Sources::new())?;
            } else {
                at_hand.insert(Source::Terms(id), Input::Rows(Arc::new(held)));
            }
        }
        // Terms that cannot be summed up any further are read where they are stored.
        let unsummed = plan.sources().into_iter().filter(|source| !at_hand.contains_key(source));
        let stored = dataflow::statistics(&polynomials.inputs(found, unsummed));
        terms += stored.values().map(|unsummed| unsummed.rows).sum::<u64>();
        let bounds = |source: &Source, position: usize| match at_hand.get(source) {
            Some(Input::Rows(held)) => {
                let parts: Vec<_> = held.batches().iter().map(|batch| batch.columns[position].clone()).collect();
                Vector::concat(&parts, parts[0].ty).bounds()
            }
            _ => stored.get(source).map_or(Bounds::ANY, |terms| {
                let ColumnStatistics { range, nullable, .. } = terms.columns[position].clone();
                Bounds { range, nullable, can_fail: false }
            }),
        };
        Ok(Trials { suspects: relaxations.suspects(&plan, &bounds), cost: cost(&plan, terms), plan, at_hand })
    }

    /// False only if there is surely no row with all of `relaxed` and any subset of `open` relaxed.
    pub async fn is_in_envelope(&self, inquiry: &Inquiry<'_>, relaxed: Set, open: Set) -> Result<bool> {
        let envelope = inquiry.relaxations.envelope(&self.plan, relaxed, open & self.suspects)?;
        self.may_have_row(inquiry, envelope).await
    }

    /// Few operators of which every explanation has one, given that no subset of `futile` is an explanation.
    pub async fn conflict(&self, inquiry: &Inquiry<'_>, mut futile: Set) -> Result<Set> {
        let mut untested = vec![self.suspects - futile];
        while let Some(more) = untested.pop() {
            if more == Set::EMPTY || !self.is_in_envelope(inquiry, Set::EMPTY, futile | more).await? {
                futile = futile | more;
            } else if more.size() > 1 {
                untested.extend(more.halves());
            }
        }
        Ok(self.suspects - futile)
    }

    /// False only if the set is surely no explanation.
    pub async fn may_explain(&self, inquiry: &Inquiry<'_>, set: Set) -> Result<bool> {
        self.may_have_row(inquiry, inquiry.relaxations.relax(&self.plan, set)?).await
    }

    async fn may_have_row(&self, inquiry: &Inquiry<'_>, plan: Plan) -> Result<bool> {
        inquiry.spend(self.cost);
        self.has_row_or_fails(inquiry, plan).await
    }

    async fn has_row_or_fails(&self, inquiry: &Inquiry<'_>, plan: Plan) -> Result<bool> {
        let has_row = async {
            let mut batches = inquiry.run(plan, &self.at_hand).await?;
            while let Some(batch) = batches.try_next().await? {
                if batch.rows > 0 {
                    return Result::<_>::Ok(true);
                }
            }
            Ok(false)
        };
        match has_row.await {
            Err(error) if error.code.may_depend_on_rows() => Ok(true),
            outcome => outcome,
        }
    }
}

/// False only if the question has no row, whichever operators are relaxed. It takes one query.
pub(super) async fn may_have_an_answer(inquiry: &Inquiry<'_>, question: &Expr) -> Result<bool> {
    let relaxations = &inquiry.relaxations;
    let plan = relaxations.matching(inquiry.plan.clone(), question, ask::filtered_early);
    let trials = Trials { cost: cost(&plan, inquiry.terms), plan, at_hand: Inputs::new(), suspects: relaxations.all() };
    trials.is_in_envelope(inquiry, Set::EMPTY, relaxations.all()).await
}

/// About what it costs to run a plan over so many terms, in terms read.
pub(super) fn cost(plan: &Plan, terms: u64) -> u64 {
    let mut operators = 0;
    plan.walk(&mut |_| operators += 1);
    terms + operators * TERMS_AN_OPERATOR
}

/// The plan, given that a source has no rows.
fn without(mut plan: Plan, empty: &Source) -> Plan {
    plan.walk_mut(&mut |node| {
        if matches!(node, Plan::Scan { source, .. } if source == empty) {
            *node = Plan::Values { columns: node.columns(), rows: Vec::new() };
        }
    });
    plan
}
