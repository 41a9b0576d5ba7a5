//! Joins that multiply rows.
//!
//! Take `f ⋈ p` on `(k, m, h)`, where scenarios can change `k` and `m`. Joining on `h` in advance would pair each row
//! with every `(k, m)` that it might come to have: the polynomial multiplied out. So two parts are joined only if that
//! leaves about as many rows as they have apart. Then the terms never outnumber the rows that the query scans by much,
//! and a further class adds to a capture's cost and does not multiply it.
//!
//! A join whose *whole* condition is fixed is work that the query does too. Its product may fold into fewer terms than
//! the sides would, so the plan is also cut with such joins made, and the smaller outcome is taken.

use std::collections::BTreeSet;

use algebra::{JoinKind, Plan, estimate_rows, join_keys};
use exact::{Columns, Expr};

use super::Splitter;
use super::region::{Action, Region, Step};

/// A join multiplies if it is expected to give this many times the rows of its inputs together.
pub(super) const FAN_OUT_MAX: f64 = 1.5;

impl Splitter<'_> {
    /// Whether some operator multiplies rows, and none above it makes them few again.
    pub(super) fn is_product(&self, plan: &Plan) -> bool {
        let outgrows = |rows: f64| self.cut.keeps_tables_apart || self.rows(plan) > rows;
        match plan {
            Plan::Join { kind: JoinKind::Semi | JoinKind::Anti | JoinKind::Mark(_), left, .. } => self.is_product(left),
            Plan::Join { .. } | Plan::Series { .. } if self.multiplies_rows(plan) && !self.is_search(plan) => true,
            Plan::Aggregate { input, .. } | Plan::Limit { input, .. } => {
                outgrows(self.registry.rows_scanned(plan) as f64) && self.is_product(input)
            }
            _ => plan.inputs().into_iter().any(|input| self.is_product(input)),
        }
    }

    /// Whether the topmost operator does.
    fn multiplies_rows(&self, plan: &Plan) -> bool {
        let apart: f64 = plan.inputs().into_iter().map(|input| self.rows(input)).sum();
        self.cut.keeps_tables_apart || self.rows(plan) > self.cut.fan_out_max * apart
    }

    pub(super) fn rows(&self, plan: &Plan) -> f64 {
        estimate_rows(plan, &self.registry.sources)
    }
}

impl Region {
    /// Whether a fixed step that joins can be run without multiplying rows. The `later` steps follow it.
    pub(super) fn joins_without_product(&self, step: &Step, later: &[Step], splitter: &Splitter) -> bool {
        let Some(owners) = self.owners(step) else { return false };
        let plan = |index| self.parts[*owners.iter().nth(index).expect("it joins them")].plan.clone();
        let joined = match &step.action {
            Action::Attach { kind: JoinKind::Left, right, on } => {
                plan(0).join(JoinKind::Left, right.clone(), on.clone())
            }
            Action::Filter(condition) if owners.len() == 2 => {
                if join_keys(std::slice::from_ref(condition), &plan(0).columns()).0.is_empty() {
                    return false;
                }
                let links = self.steps.iter().chain([step]).chain(later);
                let links = links.filter(|other| self.owners(other).as_ref() == Some(&owners));
                let on = links.filter_map(|other| fixed_condition(other, splitter)).cloned().collect();
                plan(0).join(JoinKind::Inner, plan(1), on)
            }
            _ => return true,
        };
        !splitter.multiplies_rows(&joined)
    }

    /// Whether all that ties the smaller side of a fixed step's join to other rows is fixed too.
    pub(super) fn is_whole_condition_fixed(&self, step: &Step, splitter: &Splitter) -> bool {
        let rows = |part: &usize| splitter.rows(&self.parts[*part].plan);
        let Some(owners) = self.owners(step).filter(|_| matches!(step.action, Action::Filter(_))) else { return true };
        let smaller = owners.into_iter().min_by(|a, b| rows(a).total_cmp(&rows(b))).expect("it joins two parts");
        self.steps.iter().filter(|other| matches!(other.action, Action::Filter(_))).all(|other| {
            let parts = self.parts_behind(other.action.reads());
            let is_fixed = self.owners(other).is_some() && fixed_condition(other, splitter).is_some();
            is_fixed || parts.len() < 2 || !parts.contains(&smaller)
        })
    }

    /// The parts that these columns are computed from.
    pub(super) fn parts_behind(&self, mut columns: Columns) -> BTreeSet<usize> {
        for step in self.steps.iter().rev() {
            if step.action.defines().iter().any(|column| columns.contains(column)) {
                columns.extend(step.action.reads());
            }
        }
        columns.into_iter().filter_map(|column| self.owner(column)).collect()
    }
}

fn fixed_condition<'s>(step: &'s Step, splitter: &Splitter) -> Option<&'s Expr> {
    match &step.action {
        Action::Filter(condition) if !splitter.has_live_parameter(condition) => Some(condition),
        _ => None,
    }
}
