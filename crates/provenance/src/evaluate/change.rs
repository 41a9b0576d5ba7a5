//! How an operator's rows differ from the baseline's.

use std::collections::HashMap;

use algebra::Plan;
use exact::{Column, Expr, Result};
use itertools::Itertools;

use super::graph::Node;
use super::restrict::{outside, restricted};
use crate::build::is_empty;

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "an operator has one, and they are never in a list")]
pub(super) enum Change {
    None,
    Some(Delta),
    /// Any row may differ.
    All,
}

/// The rows before are `kept` and `removed`, and the rows now are `kept` and `added`. So no plan here has a row that the
/// query does not have at one time or the other, and nothing has to cancel out. Each has at least the needed columns.
#[derive(Clone)]
pub(super) struct Delta {
    pub kept: Plan,
    pub removed: Vec<Plan>,
    pub added: Vec<Plan>,
    pub bounds: Bounds,
}

/// Lists of conditions. Each removed or added row meets all of one list.
#[derive(Clone, Default)]
pub(super) struct Bounds(Vec<Vec<Expr>>);

impl From<Vec<Expr>> for Bounds {
    fn from(conditions: Vec<Expr>) -> Bounds {
        Bounds(vec![conditions])
    }
}

impl Bounds {
    /// With further conditions that all those rows meet.
    pub fn and(mut self, conditions: &[Expr]) -> Bounds {
        self.0.iter_mut().for_each(|list| list.extend_from_slice(conditions));
        self
    }

    /// With only the conditions on the first of each pair, as conditions on the second.
    pub fn renamed(&self, names: impl IntoIterator<Item = (Column, Column)>) -> Bounds {
        let names: HashMap<Column, Column> = names.into_iter().collect();
        let renamed = |condition: &Expr| {
            let read = condition.columns();
            let mut condition =
                (!read.is_empty() && read.iter().all(|own| names.contains_key(own))).then(|| condition.clone())?;
            condition.replace(&mut |part| if let Expr::Column(own) = part { Some(names[own].into()) } else { None });
            Some(condition)
        };
        Bounds(self.0.iter().map(|list| list.iter().filter_map(renamed).unique().collect()).collect())
    }

    /// With only the conditions on these columns.
    pub fn within(&self, columns: &[Column]) -> Bounds {
        self.renamed(columns.iter().map(|column| (*column, *column)))
    }

    /// Conditions on these columns alone, which all those rows meet.
    pub fn on(&self, columns: &[Column]) -> Vec<Expr> {
        match self.within(columns).0.into_iter().unique().collect_vec() {
            lists if lists.contains(&vec![]) => vec![],
            mut lists if lists.len() == 1 => lists.remove(0),
            lists => vec![Expr::any(lists.into_iter().map(Expr::all))],
        }
    }

    pub fn lists(&self) -> &[Vec<Expr>] {
        &self.0
    }

    /// Lets the conditions on one column alone hold under its other name too.
    pub fn alias(&mut self, own: Column, alias: Column) {
        let aliased = self.renamed([(own, alias)]);
        self.0.iter_mut().zip(aliased.0).for_each(|(list, more)| list.extend(more));
    }
}

impl Delta {
    pub fn none(kept: Plan) -> Delta {
        Delta { kept, removed: vec![], added: vec![], bounds: Bounds::default() }
    }

    /// The removed rows and the added ones, each with whether they are added.
    pub fn parts(&self) -> impl Iterator<Item = (&Plan, bool)> {
        self.removed.iter().map(|part| (part, false)).chain(self.added.iter().map(|part| (part, true)))
    }

    /// With each plan mapped. `map` is told whether it is one of the added.
    pub fn map(self, mut map: impl FnMut(Plan, bool) -> Result<Plan>) -> Result<Delta> {
        Ok(Delta {
            kept: map(self.kept, false)?,
            removed: self.removed.into_iter().map(|part| map(part, false)).try_collect()?,
            added: self.added.into_iter().map(|part| map(part, true)).try_collect()?,
            bounds: self.bounds,
        })
    }

    /// Takes in further changes, which meet these bounds.
    pub fn extend(&mut self, mut removed: Vec<Plan>, mut added: Vec<Plan>, bounds: impl Into<Bounds>) {
        removed.retain(|part| !is_empty(part));
        added.retain(|part| !is_empty(part));
        if removed.is_empty() && added.is_empty() {
            return;
        }
        self.bounds.0.extend(bounds.into().0);
        self.removed.append(&mut removed);
        self.added.append(&mut added);
    }
}

impl Node {
    /// Any change can be told as one.
    pub fn delta(&self) -> Delta {
        match &self.change {
            Change::None => Delta::none(self.before.clone()),
            Change::Some(delta) => delta.clone(),
            Change::All => {
                let mut delta = Delta::none(Plan::Values {
                    columns: self.before.columns().into_iter().unique().collect(),
                    rows: vec![],
                });
                delta.extend(vec![self.before.clone()], vec![self.now.clone()], vec![]);
                delta
            }
        }
    }

    /// The change of all its rows that meet these conditions.
    pub fn changed_within(&self, bounds: Vec<Expr>) -> Change {
        if bounds.is_empty() {
            return Change::All;
        }
        let mut delta = Delta::none(outside(self.before.clone(), &bounds));
        let [removed, added] = [&self.before, &self.now].map(|rows| vec![restricted(rows.clone(), bounds.clone())]);
        delta.extend(removed, added, bounds);
        Change::Some(delta)
    }

    /// Counts the rows that meet these conditions among the changed ones.
    pub fn pick(&mut self, conditions: Vec<Expr>, are_deleted: bool) {
        let mut delta = match std::mem::replace(&mut self.change, Change::All) {
            _ if conditions.is_empty() => return,
            Change::All => return,
            Change::None => Delta::none(self.before.clone()),
            Change::Some(delta) => delta,
        };
        let picked = restricted(delta.kept.clone(), conditions.clone());
        delta.kept = outside(delta.kept.take(), &conditions);
        let added = Vec::from_iter((!are_deleted).then(|| picked.clone()));
        delta.extend(vec![picked], added, conditions);
        self.change = Change::Some(delta);
    }
}
