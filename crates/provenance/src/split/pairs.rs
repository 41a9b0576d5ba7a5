//! Storing the pairs that a fixed join has to search for.
//!
//! "The lockers within reach of each address" tests many pairs to find a few. That multiplies rows, so it would be left to
//! each scenario (`fan_out`), although none can alter the outcome. If both sides are small beside what the capture reads,
//! the pairs are stored instead. No estimate can tell how many there are, so the caller counts them, and cuts again without
//! this rule if they are too many.
//!
//! Where scenarios can insert rows into one side, the join is made for each branch of that union. The captured rows'
//! pairs are then stored, and an inserted row is joined alone.

use algebra::{JoinKind, Plan, join_keys};
use exact::Columns;

use super::Splitter;
use super::fold::for_each_branch;
use super::region::{Action, Nature, Region, Step};
use crate::repeatable::is_repeatable;

/// Each side has at most one row for so many of the pairs that may be stored.
const SIDE_ONE_IN: u64 = 4;
/// A search is tried unless it is expected to find so many times too many. Its conditions mostly keep far fewer than guessed.
const ESTIMATE_EXCESS_MAX: f64 = 8.0;

impl Splitter<'_> {
    /// Whether the top operator is a join that searches, and whose pairs may be stored.
    pub(super) fn is_search(&self, plan: &Plan) -> bool {
        let (Plan::Join { left, right, on, .. }, pairs_max @ 1..) = (plan, self.cut.pairs_max) else { return false };
        let side_max = (pairs_max / self.cut.thresholds.shrink(SIDE_ONE_IN)) as f64;
        let sides = [left, right].map(|side| Columns::from_iter(side.columns()));
        let tests = join_keys(on, &left.columns()).1;
        tests.iter().any(|test| sides.iter().all(|side| !side.is_disjoint(&test.columns())))
            && self.rows(left).max(self.rows(right)) <= side_max
            && self.rows(plan) <= ESTIMATE_EXCESS_MAX * pairs_max as f64
    }
}

impl Region {
    /// Makes one such join, if there is one. Tells whether it did.
    pub(super) fn run_search(&mut self, splitter: &mut Splitter) -> bool {
        if splitter.cut.pairs_max == 0 {
            return false;
        }
        let pairs = (0..self.parts.len()).flat_map(|second| (0..second).map(move |first| [first, second]));
        let Some((pair, links, joined)) = pairs.into_iter().find_map(|pair| self.search(pair, splitter)) else {
            return false;
        };
        let nature = self.parts[pair[0]].nature;
        links.into_iter().rev().for_each(|link| drop(self.steps.remove(link)));
        let part = self.join(pair.into());
        part.nature = nature;
        part.plan = match nature {
            Nature::Open => {
                Plan::Union { inputs: for_each_branch(&joined, &mut splitter.fresh), columns: joined.columns() }
            }
            _ => joined,
        };
        true
    }

    /// If two parts' join is such a search: the parts with any open one first, the steps that link them, and the join.
    fn search(&self, mut pair: [usize; 2], splitter: &Splitter) -> Option<([usize; 2], Vec<usize>, Plan)> {
        pair.sort_by_key(|part| self.parts[*part].nature == Nature::Fixed);
        let [left, right] = pair.map(|part| &self.parts[part]);
        let may_join = left.nature == Nature::Fixed || (left.nature == Nature::Open && is_repeatable(&right.plan));
        (may_join && right.nature == Nature::Fixed).then_some(())?;
        let (mut links, mut on) = (vec![], vec![]);
        for (place, step) in self.steps.iter().enumerate() {
            let Action::Filter(condition) = &step.action else { continue };
            let mut condition = condition.clone();
            self.inline(&mut condition);
            let link = Step { action: Action::Filter(condition.clone()), below: step.below.clone() };
            if self.parts_behind(condition.columns()) != pair.into() {
                continue;
            }
            if self.owners(&link).is_some() && !splitter.has_live_parameter(&condition) {
                (!condition.can_fail() || !splitter.cut.preserves_errors).then_some(())?;
                links.push(place);
                on.push(condition);
            } else if matches!(condition, exact::Expr::Call { function: exact::Function::Equal, .. }) {
                // A scenario finds its pairs by that key sooner than it reads those of all keys.
                return None;
            }
        }
        let joined = left.plan.clone().join(JoinKind::Inner, right.plan.clone(), on);
        splitter.is_search(&joined).then_some((pair, links, joined))
    }
}
