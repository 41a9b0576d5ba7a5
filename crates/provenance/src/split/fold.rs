//! Folding like terms.
//!
//! Under an aggregate, the rows of the largest part that agree on all that the live steps read go through those steps
//! alike. They are grouped into one term, and the aggregates are rewritten to read its coefficients (`distribute`).

use algebra::{Fresh, Plan};
use exact::{Aggregate, Column, Columns, Expr, Fold, Result};

use super::Splitter;
use super::distribute::Distributor;
use super::region::{Action, Nature, Region};
use crate::build::{name, renamed, substituted};
use crate::clustering::CACHED_GROUPS_MAX;
use crate::estimate::Estimates;

/// The largest expression, in nodes, into which further columns' definitions are copied.
const MAX_INLINED_NODES: usize = 200;

impl Region {
    /// The aggregate over this region's rows.
    pub fn aggregate(
        mut self,
        keys: Vec<Column>,
        mut aggregates: Vec<(Column, Aggregate)>,
        additive: bool,
        splitter: &mut Splitter,
    ) -> Result<Plan> {
        if splitter.cut.is_final
            && aggregates.iter().any(|(_, aggregate)| aggregate.distinct)
            && let Some(plan) = self.clone().counted_in_advance(&keys, &aggregates, splitter)?
        {
            return Ok(plan);
        }
        let columns = keys.iter().copied().chain(aggregates.iter().map(|(column, _)| *column)).collect();
        let mut term_keys = self.prepare(&keys, &mut aggregates, splitter);

        let largest = self.largest(splitter);
        let mut results = vec![];
        if !self.only_merges(splitter)
            && self.may_fold(largest, &term_keys, splitter)
            && aggregates.iter().all(|(_, aggregate)| is_distributive(aggregate))
        {
            let mut distributor = Distributor::new(&mut self, largest, term_keys.clone(), splitter);
            let distributed = distributor.distribute(&aggregates, keys.is_empty())?;
            // An opaque factor may have brought in a key that tells all rows apart.
            if self.may_fold(largest, &distributed.keys, splitter) {
                self.fold(largest, &distributed.keys, distributed.coefficients, splitter)?;
                (aggregates, results, term_keys) = (distributed.aggregates, distributed.results, distributed.keys);
            }
        }
        for (_, aggregate) in &mut aggregates {
            self.hoist(&mut aggregate.argument, &term_keys, splitter);
        }
        let plan = Plan::Aggregate { input: Box::new(self.finish(splitter)?), keys, aggregates, additive };
        Ok(results.into_iter().fold(plan, |plan, (column, value)| plan.extend(column, value)).keep(columns))
    }

    /// This region's rows, for a reader that looks only at `columns` and does not count them.
    pub fn without_repeats(mut self, columns: Vec<Column>, splitter: &mut Splitter) -> Result<Plan> {
        self.drop_unread(columns.iter().copied().collect());
        let term_keys = self.term_keys(&columns, splitter);
        let largest = self.largest(splitter);
        if self.may_fold(largest, &term_keys, splitter) {
            self.fold(largest, &term_keys, vec![], splitter)?;
        }
        Ok(self.finish(splitter)?.keep(columns))
    }

    /// Moves the work that only the aggregates need into their arguments, and gives the keys that the rest needs.
    pub fn prepare(
        &mut self,
        keys: &[Column],
        aggregates: &mut [(Column, Aggregate)],
        splitter: &mut Splitter,
    ) -> Columns {
        aggregates.iter_mut().for_each(|(_, aggregate)| self.inline(&mut aggregate.argument));
        let arguments = aggregates.iter().flat_map(|(_, aggregate)| aggregate.argument.columns());
        self.drop_unread(keys.iter().copied().chain(arguments).collect());
        self.term_keys(keys, splitter)
    }

    /// About how many terms a part would fold into by its share of these keys.
    pub fn expected_terms(&self, part: usize, keys: &Columns, splitter: &Splitter) -> f64 {
        let plan = &self.parts[part].plan;
        Estimates::of(plan, splitter.registry).combinations(self.own_keys(part, keys)).min(splitter.rows(plan))
    }

    /// Writes out the live columns that an expression reads, so that its fixed factors can be seen.
    pub fn inline(&self, expr: &mut Expr) {
        for step in self.steps.iter().rev() {
            if let Action::Extend(column, value) = &step.action {
                let inlined = substituted(expr, &(*column).into(), value);
                let mut nodes = 0;
                inlined.walk(&mut |_| nodes += 1);
                if nodes <= MAX_INLINED_NODES {
                    *expr = inlined;
                }
            }
        }
    }

    fn drop_unread(&mut self, mut read: Columns) {
        self.steps.reverse();
        self.steps.retain(|step| {
            let unread = matches!(step.action, Action::Extend(column, _) if !read.contains(&column));
            if !unread {
                read.extend(step.action.reads());
            }
            !unread
        });
        self.steps.reverse();
    }

    /// The columns by which the live steps and the grouping tell rows apart.
    fn term_keys(&mut self, group_keys: &[Column], splitter: &mut Splitter) -> Columns {
        let mut keys = self.variables();
        keys.extend(group_keys);
        self.hoist_steps(&keys, splitter);
        keys.extend(self.steps.iter().flat_map(|step| step.action.reads()));
        keys
    }

    pub fn own_keys(&self, part: usize, keys: &Columns) -> Columns {
        self.parts[part].plan.columns().into_iter().filter(|column| keys.contains(column)).collect()
    }

    /// Whether it is just a union of a few groups that have been added up already.
    fn only_merges(&self, splitter: &Splitter) -> bool {
        fn is_added_up(plan: &Plan) -> bool {
            match plan {
                Plan::Keep { input, .. } | Plan::Extend { input, .. } => is_added_up(input),
                _ => matches!(plan, Plan::Aggregate { .. } | Plan::Scan { source: algebra::Source::Terms(_), .. }),
            }
        }
        let ([part], []) = (&self.parts[..], &self.steps[..]) else { return false };
        let is_few = |input: &Plan| splitter.rows(input) <= CACHED_GROUPS_MAX as f64;
        matches!(&part.plan, Plan::Union { inputs, .. } if inputs.iter().all(|input| is_added_up(input) && is_few(input)))
    }

    fn may_fold(&self, part: usize, keys: &Columns, splitter: &Splitter) -> bool {
        let plan = &self.parts[part].plan;
        self.parts[part].nature != Nature::Live
            && plan.sources().iter().any(|source| splitter.registry.sources.contains_key(source))
            && splitter.registry.folds(plan, &self.own_keys(part, keys))
    }

    /// Replaces a part by its terms.
    fn fold(
        &mut self,
        part: usize,
        keys: &Columns,
        coefficients: Vec<(Column, Aggregate)>,
        splitter: &mut Splitter,
    ) -> Result<()> {
        let mut keys: Vec<Column> = self.own_keys(part, keys).into_iter().collect();
        let part = &mut self.parts[part];
        if keys.is_empty() {
            // No rows must give no term, which an aggregate without keys would not.
            keys.push(name(&mut part.plan, true.into(), &mut splitter.fresh));
        }
        let terms =
            Plan::Aggregate { input: Box::new(part.plan.take()), keys, aggregates: coefficients, additive: true };
        part.plan = match part.nature {
            Nature::Open => by_branch(&terms, splitter)?,
            _ => splitter.store(terms)?,
        };
        part.nature = Nature::Done;
        Ok(())
    }
}

/// Whether a count of rows can stand in for adding the argument up that often.
pub fn is_distributive(aggregate: &Aggregate) -> bool {
    aggregate.fold != Fold::Sum || aggregate.distinct || aggregate.ty.is_number()
}

/// Terms over a union, as the union of the terms over each branch.
fn by_branch(terms: &Plan, splitter: &mut Splitter) -> Result<Plan> {
    let copies = for_each_branch(terms, &mut splitter.fresh).into_iter();
    let inputs = copies.map(|copy| splitter.separate(copy)).collect::<Result<_>>()?;
    Ok(Plan::Union { inputs, columns: terms.columns() })
}

/// For a plan that rests on a union, a copy over each of its branches.
pub fn for_each_branch(plan: &Plan, fresh: &mut Fresh) -> Vec<Plan> {
    fn union_in(plan: &mut Plan) -> &mut Plan {
        if matches!(plan, Plan::Union { .. }) { plan } else { union_in(plan.inputs_mut().remove(0)) }
    }
    let Plan::Union { inputs: branches, columns } = union_in(&mut plan.clone()).take() else {
        unreachable!("an open part rests on a union")
    };
    let over = |branch| {
        let mut copy = plan.clone();
        *union_in(&mut copy) = renamed(branch, &columns);
        copy.renumbered(fresh)
    };
    branches.into_iter().map(over).collect()
}
