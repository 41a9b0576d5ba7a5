//! [Lineage](crate::lineage) through a recursion.
//!
//! A row is fed by all that fed the row which it was made from. So the recursion is run again with the table's row beside each of its own.
//! Its seed is every pair that the first round or any step brings about, and its step hands the table's row on.

use algebra::{Plan, Recursion, Source};
use exact::{Column, Columns, Error, Result};

use crate::lineage::Tracer;

/// Refuses a plan in which a step computes with several rows of the last round together.
pub(crate) fn check_can_be_traced(plan: &Plan) -> Result<()> {
    match plan
        .contains(&|node| matches!(node, Plan::Recursion { recursion, .. } if !recursion.unordered().goes_row_by_row()))
    {
        true => Err(Error::unsupported("sources() through a recursive term that groups, ranks or limits its own rows")),
        false => Ok(()),
    }
}

impl Tracer<'_> {
    /// The recursion's rows, each beside every row that fed it.
    pub(crate) fn through_rounds(
        &mut self,
        plan: &Plan,
        inputs: &[Plan],
        recursion: &Recursion,
    ) -> Result<Option<Plan>> {
        let previous = Source::Round(u32::MAX - self.fresh.column(exact::Type::Bool).id);
        let step = recursion.unordered().opened(inputs, &previous, &mut self.fresh);
        let mut seeds = vec![];
        for rows in [recursion.seed(inputs), step.clone()] {
            for traced in self.traced(&rows, &Columns::from_iter(rows.columns())) {
                let mut traced = traced.keep([&rows.columns(), self.row].concat());
                traced.walk_mut(&mut |node| match node {
                    Plan::Scan { source, columns } if *source == previous => {
                        *node = plan.in_place_of(columns, &mut self.fresh)
                    }
                    _ => {}
                });
                seeds.push(traced.renumbered(&mut self.fresh));
            }
        }
        if seeds.is_empty() {
            return Ok(None);
        }
        let outputs = [recursion.stepped(), self.row].concat();
        let mut like_outputs =
            || -> Vec<Column> { outputs.iter().map(|column| self.fresh.column(column.ty)).collect() };
        let (seed, wide) = (Plan::Union { inputs: seeds, columns: like_outputs() }, like_outputs());
        let mut tracer = Tracer { source: &previous, row: &wide, fresh: self.fresh.clone() };
        let carrying = tracer.traced(&step, &Columns::from_iter(step.columns())).remove(0);
        self.fresh = tracer.fresh;
        let carrying = carrying.keep([&step.columns(), &wide[recursion.stepped().len()..]].concat());
        let rounds = Plan::recursion(seed, carrying, &previous, true, &mut self.fresh)?;
        // The keys of its order are those of the rows that `UNION` has kept.
        let written = recursion.written();
        let taken = outputs.into_iter().enumerate().filter(|(_, it)| written.contains(it) || self.row.contains(it));
        let traced = rounds.in_place_of(&Vec::from_iter(taken), &mut self.fresh);
        Ok(Some(if recursion.keys.is_empty() { traced } else { self.joiner(plan, &written)(traced) }))
    }
}
