//! The sets of operators, from the smallest.
//!
//! Relaxing more can lose a row again: a sum grows past what the question allows, or a new row outranks it. So a set
//! that fails says nothing about any other. Only three things spare a trial: that the set holds an explanation already
//! found; that it holds an operator which holds back none of the rows in question; or that it lacks an operator without
//! which even the `envelope` has no such row.

use std::collections::HashMap;

use algebra::{JoinKind, Plan, Source};
use exact::{Bounds, Column, Expr, Function, Result};

use crate::Relaxations;
use crate::envelope::envelope;

/// Operators, by their places.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Set(u32);

impl Set {
    pub const EMPTY: Set = Set(0);

    pub fn contains(self, operator: usize) -> bool {
        self.0 >> operator & 1 == 1
    }

    pub fn members(self) -> impl Iterator<Item = usize> {
        (0..u32::BITS as usize).filter(move |operator| self.contains(*operator))
    }

    pub fn with(self, operator: usize) -> Set {
        Set(self.0 | 1 << operator)
    }

    pub fn without(self, operator: usize) -> Set {
        Set(self.0 & !(1 << operator))
    }

    fn includes(self, other: Set) -> bool {
        self.0 & other.0 == other.0
    }
}

/// Yields each set that could still be an explanation, no set before its subsets.
#[derive(Default)]
pub struct Search {
    /// The largest first.
    untried: Vec<Set>,
    explanations: Vec<Set>,
}

impl Search {
    /// Over the subsets of `suspects` that include all that are `needed`.
    pub fn among(suspects: Set, needed: Set) -> Search {
        let subsets = std::iter::successors(Some(suspects.0), |set| set.checked_sub(1).map(|below| below & suspects.0));
        let mut untried: Vec<_> = subsets.map(Set).filter(|set| set.includes(needed)).collect();
        untried.sort_by_key(|set| std::cmp::Reverse(set.0.count_ones()));
        Search { untried, explanations: Vec::new() }
    }

    /// Notes that a set's relaxed query runs and has the row.
    pub fn explained_by(&mut self, set: Set) {
        self.explanations.push(set);
    }
}

impl Iterator for Search {
    type Item = Set;

    fn next(&mut self) -> Option<Set> {
        std::iter::from_fn(|| self.untried.pop())
            .find(|set| !self.explanations.iter().any(|found| set.includes(*found)))
    }
}

impl Relaxations {
    pub fn all(&self) -> Set {
        Set((1 << self.operators.len()) - 1)
    }

    fn operator_of(&self, expr: &Expr) -> Option<usize> {
        if let Expr::Parameter(index, _) = expr { index.checked_sub(self.first_switch) } else { None }
    }

    /// The plan with the switches of `set` on, and the others off. What only a dropped conjunct needed is gone, and
    /// can raise no error.
    pub fn relax(&self, plan: &Plan, set: Set) -> Result<Plan> {
        self.set_switches(plan, |operator| Some(set.contains(operator))).map(algebra::prune)
    }

    /// The plan as it would be if `EXCEPT` listed the operator.
    pub fn pin(&self, plan: &Plan, pinned: usize) -> Result<Plan> {
        self.set_switches(plan, |operator| (operator == pinned).then_some(false))
    }

    /// A plan that has a row if this one has any with some subset of `open` relaxed.
    pub fn envelope(&self, plan: &Plan, open: Set) -> Result<Plan> {
        let plan = self.set_switches(plan, |operator| (!open.contains(operator)).then_some(false))?;
        Ok(algebra::prune(envelope(plan).keep(Vec::new())))
    }

    fn set_switches(&self, plan: &Plan, setting: impl Fn(usize) -> Option<bool>) -> Result<Plan> {
        plan.clone().rewrite(&mut |mut node| {
            for expr in
                node.exprs_mut().into_iter().filter(|expr| expr.contains(&|part| self.operator_of(part).is_some()))
            {
                expr.replace(&mut |part| self.operator_of(part).and_then(&setting).map(Expr::from));
                *expr = std::mem::replace(expr, false.into()).simplify()?;
            }
            let Plan::Filter { input, mut conditions } = node else { return Ok(node) };
            conditions.retain(|condition| *condition != true.into());
            Ok(input.filter(conditions))
        })
    }

    /// The operators whose switches can change the plan's rows, given bounds on its sources' columns.
    pub fn suspects(&self, plan: &Plan, bounds: &dyn Fn(&Source, usize) -> Bounds) -> Set {
        let mut suspects = Set::EMPTY;
        self.find_suspects(plan, bounds, &mut suspects);
        suspects
    }

    /// Gives bounds on the plan's columns that hold for every setting of the switches.
    fn find_suspects(&self, plan: &Plan, stored: &dyn Fn(&Source, usize) -> Bounds, suspects: &mut Set) -> Known {
        let mut inputs: Vec<_> =
            plan.inputs().into_iter().map(|input| self.find_suspects(input, stored, suspects)).collect();
        let mut known: Known = inputs.iter_mut().flat_map(Known::drain).collect();
        for expr in plan.exprs() {
            self.note_switches(expr, &known, suspects);
        }
        match plan {
            Plan::Scan { source, columns } => {
                known.extend(columns.iter().map(|(at, column)| (*column, stored(source, *at))))
            }
            Plan::Extend { column, value, .. } => _ = known.insert(*column, bounds_of(value, &known)),
            Plan::Join { kind: JoinKind::Left, right, .. } => {
                right.columns().iter().for_each(|column| _ = known.remove(column))
            }
            Plan::Join { kind: JoinKind::Full, .. } => known.clear(),
            _ => {}
        }
        known
    }

    fn note_switches(&self, expr: &Expr, known: &Known, suspects: &mut Set) {
        let always = |arg: &Expr| bounds_of(arg, known).decided() == Some(true) && !arg.can_fail();
        match expr {
            Expr::Call { function: Function::Or, args, .. } if !expr.can_fail() && args.iter().any(always) => {}
            Expr::Call { args, .. } => args.iter().for_each(|arg| self.note_switches(arg, known, suspects)),
            leaf => suspects.0 |= self.operator_of(leaf).map_or(0, |operator| 1 << operator),
        }
    }
}

type Known = HashMap<Column, Bounds>;

fn bounds_of(expr: &Expr, known: &Known) -> Bounds {
    expr.bounds(&|column| known.get(&column).cloned().unwrap_or(Bounds::ANY))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tries_smaller_sets_first_and_no_superset_of_an_explanation() {
        let mut search = Search::among(Set(0b1011), Set::EMPTY);
        let mut tried = Vec::new();
        while let Some(set) = search.next() {
            tried.push(set.0);
            if set.0 == 0b0010 {
                search.explained_by(set);
            }
        }
        assert_eq!(tried, [0b0000, 0b0001, 0b0010, 0b1000, 0b1001]);
    }
}
