//! What PostgreSQL's operators ask of those below them: how many rows, and only if what else has one.

use std::collections::HashMap;

use exact::{Column, Columns, Expr};

use super::needs::{Conditions, conjuncts};
use super::tests_and_limits::{if_nothing_matches, passing_over_failures};
use crate::Plan;
use crate::optimize::substituted;

/// A condition is dropped rather than written out any further.
const CONDITION_PARTS_MAX: usize = 200;

/// How many of an operator's rows are pulled.
#[derive(Clone, Default, PartialEq)]
pub(super) enum Extent {
    #[default]
    All,
    /// All, to be sorted by this first. PostgreSQL drops a sort by a constant.
    Sorted(Expr),
    /// At least the first.
    First,
}

/// What is asked of an operator by those above it.
#[derive(Clone, Default)]
pub(super) struct Demand<'p> {
    pub extent: Extent,
    /// The extent holds only if these have a row, since a limit or a search for a match could end sooner.
    pub unless_cut_short: Vec<Plan>,
    /// The most rows that a limit pulls.
    pub rows_max: Option<Expr>,
    pub is_in_a_subquery: bool,
    /// Whether some operator above may stop early.
    pub is_under_a_limit: bool,
    pub conditions: Vec<Expr>,
    /// What it is joined to.
    pub partners: Vec<&'p Plan>,
    /// What else must have a row: one-time tests, and the rows that ask for a subquery.
    pub tests: Vec<Plan>,
}

impl Demand<'_> {
    pub fn replace(&mut self, values: &HashMap<Column, Expr>) {
        let conditions = std::mem::take(&mut self.conditions).into_iter().map(|it| substituted(it, values));
        self.conditions = conditions.flat_map(conjuncts).filter(|it| parts_in(it) <= CONDITION_PARTS_MAX).collect();
        if let Extent::Sorted(key) = &self.extent {
            let key = substituted(key.clone(), values);
            self.extent = if parts_in(&key) <= CONDITION_PARTS_MAX { Extent::Sorted(key) } else { Extent::First };
        }
    }

    pub fn stop_early(&mut self) {
        (self.extent, self.is_under_a_limit) = (Extent::First, true);
    }

    /// For the input of an operator that takes all its rows before it gives one.
    pub fn start_over(&mut self, extent: Extent) {
        (self.extent, self.unless_cut_short, self.rows_max) = (extent, vec![], None);
    }

    /// For the right side of a join that searches it for a match. One that is made once, and finds none, reads it all.
    pub fn search(&mut self, join: &Plan) {
        self.stop_early();
        if let Some(nothing_matches) = if_nothing_matches(join) {
            (self.extent, self.unless_cut_short) = (Extent::All, vec![passing_over_failures(nothing_matches, false)]);
        }
    }

    /// For what is computed only once all the rows before it have been pulled.
    pub fn to_the_end(&self) -> Self {
        let mut all = self.clone();
        all.tests.append(&mut all.unless_cut_short);
        all
    }

    /// Whether all the rows of a part with these columns are pulled.
    pub fn takes_all(&self, own: &Columns) -> bool {
        let Extent::Sorted(key) = &self.extent else { return self.extent == Extent::All };
        let (conditions, key) = (Conditions::of(&self.conditions), key.columns());
        // A join may have the order from a partner, and then needs no sort above it.
        let is_sorted_last =
            self.partners.is_empty() || (key.is_subset(own) && !key.iter().any(|it| conditions.tie(*it)));
        is_sorted_last && !key.iter().all(|column| conditions.fix(*column))
    }

    pub fn needs(&self) -> Option<Vec<Plan>> {
        Some([self.tests.clone(), Conditions::of(&self.conditions).needs(&self.partners)?].concat())
    }
}

fn parts_in(expr: &Expr) -> usize {
    1 + expr.args().iter().map(parts_in).sum::<usize>()
}
