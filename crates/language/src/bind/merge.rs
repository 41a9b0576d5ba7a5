//! `MERGE`: a join for the source rows that have a match, and an anti-join for those that have none.
//!
//! Each of these plans computes the source. A row has to meet exactly one clause, so they are made [repeatable](crate::build::repeatable).

use std::collections::BTreeMap;

use algebra::Plan;
use exact::{Expr, Function, Result, Type, Value};
use itertools::Itertools;

use super::Binder;
use super::change::inserted_positions;
use super::scope::{Clause, Scope};
use crate::syntax::{Inserted, Merge, Step, Verb, When};
use crate::{BoundMerge, Insert, Table};

impl Binder<'_> {
    /// What a `MERGE` does to this table.
    pub(super) fn merge(&mut self, step: &Step, merge: &Merge, table: &Table) -> Result<BoundMerge> {
        let acts = |when: &&When| when.action.is_some();
        let plans_that_act = merge.matched.iter().find(acts).into_iter().chain(merge.unmatched.iter().filter(acts));
        self.builder.is_all_computed_twice = plans_that_act.count() > 1;
        self.rehearse(|binder| binder.clauses_as_written(step, merge, table))?;
        let mut bound = self.in_any_way(step, |binder| binder.matched(step, merge, table))?;
        for (place, when) in merge.unmatched.iter().enumerate() {
            let insert = if let Some(Verb::Insert(insert)) = &when.action { Some(insert) } else { None };
            // A last condition that leads to nothing can still fail.
            if insert.is_some() || (place + 1 == merge.unmatched.len() && when.condition.is_some()) {
                bound.inserted.push(self.in_any_way(step, |binder| binder.unmatched(merge, place, insert, table))?);
            }
        }
        Ok(bound)
    }

    /// Binds its parts in the order in which PostgreSQL gives placeholders their types.
    fn clauses_as_written(&mut self, step: &Step, merge: &Merge, table: &Table) -> Result<()> {
        let (row, source) = (self.row_of(table), std::slice::from_ref(&merge.source));
        let (_, of_pair) = self.changed_rows(step, table, &row, source, Some(&merge.on))?;
        let (_, of_source) = self.listed_sources(source, &mut vec![])?;
        let matched = merge.matched.iter().map(|when| (when, &of_pair));
        let unmatched = merge.unmatched.iter().map(|when| (when, &of_source));
        for (when, scope) in matched.merge_by(unmatched, |(a, _), (b, _)| a.position < b.position) {
            self.within(scope.clone(), Clause::Scenario, |binder| {
                when.condition.iter().try_for_each(|condition| binder.predicate(condition, "WHEN").map(drop))?;
                match &when.action {
                    Some(Verb::Update { set, .. }) => binder.assignments(set, table).map(drop),
                    Some(Verb::Insert(insert @ Insert { rows: Inserted::Values(written), .. })) => {
                        let positions = inserted_positions(insert, table, written.iter().map(Vec::len))?;
                        binder.given_values(&positions, &written[0], table).map(drop)
                    }
                    _ => Ok(()),
                }
            })?;
        }
        Ok(())
    }

    pub(super) fn in_any_way<T>(&mut self, step: &Step, bind: impl Fn(&mut Self) -> Result<T>) -> Result<T> {
        self.while_changing(Some(&step.target), |binder| {
            binder.with_stable_values_held_if_needed(|binder| binder.with_recipes_if_they_fit(&bind))
        })
    }

    fn matched(&mut self, step: &Step, merge: &Merge, table: &Table) -> Result<BoundMerge> {
        self.start_plan();
        self.scopes.mentions.clear();
        let row = Vec::from_iter(table.columns.iter().map(|column| self.builder.column(column.ty)));
        let (rows, scope) =
            self.changed_rows(step, table, &row, std::slice::from_ref(&merge.source), Some(&merge.on))?;
        let mut acting = 0..;
        let numbers = Vec::from_iter(merge.matched.iter().map(|when| when.action.as_ref().and_then(|_| acting.next())));
        let (mut rows, choice) = self.chosen(rows, &scope, &merge.matched, &numbers)?;

        let (mut actions, mut cases) = (vec![], BTreeMap::<usize, Vec<Expr>>::new());
        for action in merge.matched.iter().filter_map(|when| when.action.as_ref()) {
            let written = if let Verb::Update { set, .. } = action { &set[..] } else { &[] };
            let set = self.within(scope.clone(), Clause::Scenario, |binder| binder.assignments(written, table))?;
            let is_chosen = Expr::call(Function::Equal, vec![choice.clone(), number(Some(actions.len()))])?;
            actions.push(set.iter().map(|(position, _)| *position).collect());
            for (position, value) in set {
                // The edit checks for NULL, once all of a row's values are computed.
                let value = if let Expr::Call { function: Function::NotNull(_), args, .. } = &value {
                    args[0].clone()
                } else {
                    value
                };
                cases.entry(position).or_default().extend([is_chosen.clone(), value]);
            }
        }
        let set = cases.keys().copied().collect();
        let values = cases.into_iter().map(|(position, cases)| case(cases, table.columns[position].ty));
        let computed = self.computed(&mut rows, [choice].into_iter().chain(values).collect())?;
        let is_mentioned = |position: &usize| self.scopes.mentions.iter().any(|used| used.column == row[*position]);
        let reads = Vec::from_iter((0..row.len()).filter(is_mentioned));
        let pairs =
            self.finish_plan(rows.keep(reads.iter().map(|position| row[*position]).chain(computed).collect()))?;
        Ok(BoundMerge { pairs, reads, set, actions, inserted: vec![] })
    }

    /// The rows that the `WHEN NOT MATCHED` at this place inserts.
    fn unmatched(&mut self, merge: &Merge, place: usize, insert: Option<&Insert>, table: &Table) -> Result<Plan> {
        self.start_plan();
        let mut conditions = vec![];
        let (mut items, scope) = self.listed_sources(std::slice::from_ref(&merge.source), &mut conditions)?;
        conditions
            .push(self.within(scope.clone(), Clause::Scenario, |binder| binder.predicate(&merge.is_unmatched, "ON"))?);
        let rows = self.subqueries.filter(&mut self.builder, items.remove(0), conditions)?;
        let numbers = Vec::from_iter((0..=place).map(|other| (other == place && insert.is_some()).then_some(0)));
        let (rows, _) = self.chosen(rows, &scope, &merge.unmatched, &numbers)?;
        let Some(insert @ Insert { rows: Inserted::Values(written), .. }) = insert else {
            return self.completed(rows, vec![], table).and_then(|none| self.finish_plan(none));
        };
        let positions = inserted_positions(insert, table, written.iter().map(Vec::len))?;
        let given =
            self.within(scope, Clause::Scenario, |binder| binder.given_values(&positions, &written[0], table))?;
        let rows = self.completed(rows, given, table)?;
        self.finish_plan(rows)
    }

    /// The rows for which the first clause that holds has a number, and that number.
    pub(super) fn chosen(
        &mut self,
        mut rows: Plan,
        scope: &Scope,
        clauses: &[When],
        numbers: &[Option<usize>],
    ) -> Result<(Plan, Expr)> {
        let mut cases = vec![];
        for (when, chosen) in clauses.iter().zip(numbers) {
            let bind =
                |binder: &mut Self| when.condition.as_ref().map_or(Ok(true.into()), |it| binder.predicate(it, "WHEN"));
            cases.extend([self.within(scope.clone(), Clause::Scenario, bind)?, number(*chosen)]);
        }
        // Without this fence a condition could be tested before the join, and fail on a row that it is not for.
        rows = Plan::Limit {
            input: Box::new(rows),
            offset: Expr::Literal(Value::Int(0), Type::Int8),
            count: Expr::null(Type::Int8),
        };
        let choice = self.typing.simplified(case(cases, Type::Int4))?;
        let choice = Expr::from(self.computed(&mut rows, vec![choice])?[0]);
        let is_idle = Expr::call(Function::IsNull, vec![choice.clone()])?;
        Ok((rows.filter(vec![Expr::call(Function::Not, vec![is_idle])?]), choice))
    }
}

fn number(number: Option<usize>) -> Expr {
    Expr::Literal(number.map_or(Value::Null, |number| Value::Int(number as i64)), Type::Int4)
}

/// The value after the first condition that holds, or NULL.
fn case(mut args: Vec<Expr>, ty: Type) -> Expr {
    args.push(Expr::null(ty));
    if args.len() == 1 { Expr::null(ty) } else { Expr::Call { function: Function::Case, args, ty } }
}
