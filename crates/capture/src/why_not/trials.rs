//! Ruling out sets of operators quickly.
//!
//! There may be thousands of sets, and the terms may lie all over the cluster. So the terms are read once, and summed up
//! by all that the switches can tell apart, after the scenario and as much of the question as can go first. For a
//! question about one group, a handful of rows is left, and each trial reads only those.

use std::sync::Arc;

use algebra::{Plan, Source};
use dataflow::{Input, Inputs};
use exact::{Bounds, Code, Expr, Result, Vector};
use futures::TryStreamExt;
use language::Declaration;
use whynot::{Search, Set};

use super::Inquiry;
use crate::build::switches;
use crate::data_error::unless_about_data;

pub(super) struct Trials {
    /// Has a row if the question has a matching one. Its switches are open.
    plan: Plan,
    at_hand: Inputs,
    /// The operators that can change that.
    suspects: Set,
}

impl Trials {
    pub async fn prepare(inquiry: &Inquiry<'_>, question: &Expr, declaration: &Declaration) -> Result<Trials> {
        let relaxations = &inquiry.kept.relaxations;
        let plan = relaxations.matching(inquiry.plan.clone(), question);
        for preserves_errors in [false, true] {
            match Trials::focused(inquiry, plan.clone(), declaration, preserves_errors).await {
                Err(error) if error.code.is_about_data() || error.code == Code::OUT_OF_MEMORY => {}
                trials => return trials,
            }
        }
        Ok(Trials { plan, at_hand: Inputs::new(), suspects: relaxations.all() })
    }

    async fn focused(
        inquiry: &Inquiry<'_>,
        plan: Plan,
        declaration: &Declaration,
        preserves_errors: bool,
    ) -> Result<Trials> {
        let relaxations = &inquiry.kept.relaxations;
        let specialised =
            inquiry.kept.polynomials.content.specialise(plan, declaration, &switches(relaxations), preserves_errors)?;
        let (mut plan, mut at_hand) = (specialised.residual, Inputs::new());
        for (id, query) in specialised.terms {
            let mut held = inquiry.call.dataflow.node.transit.hold();
            let mut batches = inquiry.run(query, &Inputs::new()).await?;
            while let Some(batch) = batches.try_next().await? {
                held.push(batch)?;
            }
            if held.rows() == 0 {
                plan = algebra::optimize(without(plan, &Source::Terms(id)), &algebra::Sources::new())?;
            } else {
                at_hand.insert(Source::Terms(id), Input::Rows(Arc::new(held)));
            }
        }
        let bounds = |source: &Source, position: usize| match at_hand.get(source) {
            Some(Input::Rows(held)) => {
                let parts: Vec<_> = held.batches.iter().map(|batch| batch.columns[position].clone()).collect();
                Vector::concat(&parts, parts[0].ty).bounds()
            }
            _ => Bounds::ANY,
        };
        Ok(Trials { suspects: relaxations.suspects(&plan, &bounds), plan, at_hand })
    }

    /// The sets that are worth a trial.
    pub async fn search(&self, inquiry: &Inquiry<'_>) -> Result<Search> {
        let envelope = |open| inquiry.kept.relaxations.envelope(&self.plan, open);
        if !self.may_have_row(inquiry, envelope(self.suspects)?).await? {
            return Ok(Search::default());
        }
        let mut needed = Set::EMPTY;
        for operator in self.suspects.members() {
            if !self.may_have_row(inquiry, envelope(self.suspects.without(operator))?).await? {
                needed = needed.with(operator);
            }
        }
        Ok(Search::among(self.suspects, needed))
    }

    /// False only if the set is surely no explanation.
    pub async fn may_explain(&self, inquiry: &Inquiry<'_>, set: Set) -> Result<bool> {
        self.may_have_row(inquiry, inquiry.kept.relaxations.relax(&self.plan, set)?).await
    }

    async fn may_have_row(&self, inquiry: &Inquiry<'_>, plan: Plan) -> Result<bool> {
        let has_row = async {
            let mut batches = inquiry.run(plan, &self.at_hand).await?;
            while let Some(batch) = batches.try_next().await? {
                if batch.rows > 0 {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        Ok(unless_about_data(has_row.await)?.unwrap_or(true))
    }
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
