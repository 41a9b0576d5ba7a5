//! Which of a source's rows a plan can use, so that shards and files without any need not be read.

use exact::{Bounds, Column, Expr, Function, Value};

use crate::stage::same_value_as;
use crate::{Plan, Source};

/// The rows that a plan selects from one source: those that any of its scans lets through.
pub struct Selection<'a> {
    scans: Vec<FilteredScan<'a>>,
}

/// A scan, and the conditions that stand straight above it.
struct FilteredScan<'a> {
    columns: &'a [(usize, Column)],
    conditions: &'a [Expr],
}

impl<'a> Selection<'a> {
    /// What `plan` selects from `source`.
    pub fn of(plan: &'a Plan, source: &Source) -> Selection<'a> {
        let mut selection = Selection { scans: vec![] };
        selection.collect(plan, source, &[]);
        selection
    }

    fn collect(&mut self, plan: &'a Plan, wanted: &Source, above: &'a [Expr]) {
        match plan {
            Plan::Scan { source, columns } if source == wanted => {
                self.scans.push(FilteredScan { columns, conditions: above });
            }
            Plan::Keep { input, .. } => self.collect(input, wanted, above),
            Plan::Filter { input, conditions } => self.collect(input, wanted, conditions),
            _ => plan.inputs().into_iter().for_each(|input| self.collect(input, wanted, &[])),
        }
    }

    /// Whether some scan has no conditions.
    pub fn is_whole(&self) -> bool {
        self.scans.iter().any(|scan| scan.conditions.is_empty())
    }

    /// Whether it may hold one of some rows, given the bounds of their column at each position.
    pub fn may_overlap(&self, bounds: &dyn Fn(usize) -> Bounds) -> bool {
        self.scans.iter().any(|scan| {
            let of_column = |column| scan.position(column).map_or(Bounds::ANY, bounds);
            scan.conditions.iter().all(|condition| condition.bounds(&of_column).decided() != Some(false))
        })
    }

    /// Values to one of which every selected row's is equal at this position, if the conditions list them.
    pub fn values_at(&self, position: usize) -> Option<Vec<Value>> {
        let listed =
            |scan: &FilteredScan| scan.conditions.iter().find_map(|condition| scan.values_at(position, condition));
        Some(self.scans.iter().map(listed).collect::<Option<Vec<_>>>()?.concat())
    }
}

impl FilteredScan<'_> {
    fn position(&self, wanted: Column) -> Option<usize> {
        self.columns.iter().find(|(_, column)| *column == wanted).map(|(position, _)| *position)
    }

    fn values_at(&self, position: usize, condition: &Expr) -> Option<Vec<Value>> {
        let is_it = |expr: &Expr| {
            same_value_as(expr).is_some_and(|column| self.position(column) == Some(position) && !column.ty.is_float())
        };
        let Expr::Call { function, args, .. } = condition else { return None };
        match (function, &args[..]) {
            (Function::Equal, [own, Expr::Literal(value, ty)] | [Expr::Literal(value, ty), own]) if is_it(own) => {
                (!ty.is_float()).then(|| vec![value.clone()])
            }
            (Function::In(members), [own]) if is_it(own) => Some(members.iter().cloned().collect()),
            (Function::And, conditions) => conditions.iter().find_map(|condition| self.values_at(position, condition)),
            (Function::Or, branches) => {
                let listed = branches.iter().map(|branch| self.values_at(position, branch));
                Some(listed.collect::<Option<Vec<_>>>()?.concat())
            }
            _ => None,
        }
    }
}
