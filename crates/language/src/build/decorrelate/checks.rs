//! Holding the side checks of a correlated subquery until it is known which rows ask for it. See [`Plan::checks_for_an_outer_row`].

use std::collections::HashMap;

use algebra::{Fresh, JoinKind, Plan, Unnesting, WholeParts};
use exact::{Column, Expr, Result, Type};

use super::{Decorrelator, depends};
use crate::build::PlanBuilder;

impl Decorrelator<'_> {
    /// Moves the checks of `rows` to holders on `left`, and gives their marks. If the rows are only searched, `matching` says for what.
    pub(super) fn hold_checks(
        &mut self,
        left: &mut Plan,
        rows: &mut Plan,
        matching: Option<Vec<Expr>>,
    ) -> Result<Vec<Column>> {
        if self.builder.whole.outputs.is_empty() {
            return Ok(vec![]);
        }
        let (outer, whole) = (left.columns(), &self.builder.whole);
        let mut own = WholeParts { outputs: Default::default(), ..whole.clone() };
        own.unnested.retain(|mark, _| self.builder.is_materialised(*mark));
        let (mut marks, mut has_holder) = (vec![], false);
        rows.walk(&mut |node| {
            for column in node.defines() {
                has_holder |= whole.per_row.contains_key(&column);
                if let Some(outputs) = whole.outputs.get(&column).filter(|_| depends(node, &outer)) {
                    marks.push(column);
                    own.outputs.extend(self.builder.is_materialised(column).then(|| (column, outputs.clone())));
                }
            }
        });
        if (marks.is_empty() && !has_holder) || !depends(rows, &outer) {
            return Ok(vec![]);
        }
        let mut subquery = match matching {
            Some(on) => Plan::unit().join(JoinKind::Semi, rows.clone(), on),
            None => rows.clone(),
        };
        self.builder.drop_unused_orders(&mut subquery, false);
        let chains = subquery.checks_for_an_outer_row(&own, self.builder)?;
        // Once it is computed for all outer rows at once, a part no longer shows how much of it PostgreSQL reads.
        self.builder.unmark(rows, &marks);
        *rows = rows.take().without_checks_for_outer_rows(&self.builder.whole);
        let mut holders = vec![];
        for chain in chains.into_iter().filter(|_| self.knows_all_guards) {
            let holder = self.builder.column(Type::Bool);
            self.builder.whole.per_row.insert(holder, vec![]);
            *left = left.take().join(JoinKind::Mark(holder), chain, vec![self.only_if_guarded(true.into())]);
            holders.push(holder);
        }
        Ok(holders)
    }

    /// Notes that the subquery of these holders runs only if one of these columns is read.
    pub(super) fn note_answer(&mut self, holders: Vec<Column>, answer: Vec<Column>) {
        self.builder.whole.per_row.extend(holders.into_iter().map(|holder| (holder, answer.clone())));
    }
}

impl Unnesting for PlanBuilder {
    fn semi_join(&mut self, rows: Plan, subquery: Plan) -> Result<Plan> {
        Decorrelator::new(self).join_to_each(rows, JoinKind::Semi, subquery, vec![])
    }

    fn fresh(&mut self) -> &mut Fresh {
        &mut self.fresh
    }
}

impl PlanBuilder {
    /// Has the plan's parts with these marks count as whole no more. Copies of the plan keep theirs.
    fn unmark(&mut self, plan: &mut Plan, marks: &[Column]) {
        let renamed = HashMap::from_iter(marks.iter().map(|mark| (*mark, self.column(mark.ty))));
        for (old, new) in &renamed {
            self.whole.unnested.extend(self.whole.outputs.get(old).map(|outputs| (*new, outputs.clone())));
            self.marks.extend(self.marks.get(old).map(|first| (*new, *first)));
            self.fences.extend(self.fences.get(old).map(|is_said| (*new, *is_said)));
        }
        plan.rename(&renamed);
    }
}
