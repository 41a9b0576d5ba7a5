//! Finding the parts of a query that PostgreSQL is sure to compute, and on what that depends.
//!
//! Its operators pull their rows, so the search goes down from the top with a [`Demand`]. It takes a [`Block`] at a time.
//! Wherever it cannot tell, it errs towards no check.

use exact::{Column, Columns, Expr, Fold, Function, Result, Value};

use super::block::{Block, Gatherer, Holder, Input, holds_a_whole_part};
use super::demand::{Demand, Extent};
use super::least_work::check_of;
use super::needs::{Conditions, conjuncts};
use super::tests_and_limits::{
    Test, folds_all_its_peers, if_every_row_fails, if_fails, if_fewer, if_nothing_matches, passing_over_failures,
    reach_of,
};
use super::{Unnesting, WholeParts, per_row};
use crate::gate::{is_gate, is_subquery};
use crate::{JoinKind, LAST_ROUND, Plan, Recursion, SafeColumns, join_keys};

pub(super) struct Part {
    pub check: Plan,
    /// PostgreSQL computes it if all these have a row. Each is looked at only if those before it have.
    pub needs: Vec<Plan>,
    /// Whether a first try computes it for the answer anyway.
    pub is_computed: bool,
    pub is_a_test: bool,
}

fn has_failing_test(node: &Plan) -> bool {
    Test::at(node).is_some_and(|test| test.can_fail())
}

pub(super) fn parts(plan: &Plan, whole: &WholeParts, binder: &mut dyn Unnesting) -> Result<Vec<Part>> {
    if whole.outputs.is_empty()
        && whole.per_row.is_empty()
        && whole.idle_sorts.is_empty()
        && !plan.contains(&has_failing_test)
    {
        return Ok(vec![]);
    }
    let mut search = Search { whole, binder, read: plan.columns().into_iter().collect(), parts: vec![] };
    search.block(plan, Demand::default())?;
    Ok(search.parts)
}

struct Search<'w> {
    whole: &'w WholeParts,
    binder: &'w mut dyn Unnesting,
    /// The columns that the operators so far need.
    read: Columns,
    parts: Vec<Part>,
}

impl<'w> Search<'w> {
    fn block<'p>(&mut self, plan: &'p Plan, mut demand: Demand<'p>) -> Result<()> {
        let mut block = Block::default();
        Gatherer { whole: self.whole, read: &mut self.read }.gather(plan, &mut demand, &mut block);
        for test in &block.tests {
            if test.can_fail() {
                let mut own = demand.clone();
                // A search that finds a match may end before the row that fails.
                let searches = test.0.iter().filter_map(|node| if_nothing_matches(node)).filter(Plan::can_fail);
                own.tests.extend(searches.map(|search| passing_over_failures(search, false)));
                // The answer need not compute a test that no row meets.
                let first = self.parts.len();
                self.note(check_of(&test.alone(0).without_checks_for_outer_rows(self.whole), &[])?, &own, false);
                self.parts[first..].iter_mut().for_each(|part| part.is_a_test = true);
            }
            for (place, join) in test.0.iter().enumerate().filter(|(_, node)| !is_gate(node)) {
                let Plan::Join { right, .. } = join else { continue };
                let mut own = demand.clone();
                own.tests
                    .extend((place + 1 < test.0.len()).then(|| passing_over_failures(test.alone(place + 1), false)));
                own.is_in_a_subquery = true;
                own.search(join);
                self.block(right, own)?;
            }
            demand.tests.push(passing_over_failures(test.alone(0), false));
        }
        for holder in &block.holders {
            self.for_each_row(holder, &block, &demand)?;
        }
        self.whichever_comes_first(&block, &demand)?;
        for input in &block.inputs {
            let mut own = demand.clone();
            let others = block.inputs.iter().filter(|other| other.is_required && !std::ptr::eq(*other, input));
            own.partners.extend(others.map(|other| other.rows));
            let Some(join @ Plan::Join { kind, left, right, on }) = input.attached_by else {
                self.input(input.rows, own)?;
                continue;
            };
            own.conditions.extend(on.iter().cloned().flat_map(conjuncts));
            if is_subquery(*kind, right) {
                own.tests.push(Plan::clone(left));
                own.is_in_a_subquery = true;
            }
            // Only a join on a key hashes all its rows, and does not stop at the first match.
            let is_hashed = !matches!(kind, JoinKind::Mark(_)) && !join_keys(on, &left.columns()).0.is_empty();
            if kind.is_existence_test() && !is_hashed && !holds_a_whole_part(join, self.whole) {
                own.search(join);
            }
            self.block(right, own)?;
        }
        Ok(())
    }

    /// Notes a held check, for the rows that are sure to ask for its subquery.
    fn for_each_row(&mut self, holder: &Holder, block: &Block, demand: &Demand) -> Result<()> {
        let Plan::Join { left, right: chain, on: guards, .. } = holder.join else { unreachable!("a holder is a join") };
        let is_ruled_out = demand.conditions.iter().any(|condition| condition.literal().is_some());
        if is_ruled_out || !demand.takes_all(&left.columns().into_iter().collect()) {
            return Ok(());
        }
        let others = block.inputs.iter().enumerate().filter(|(at, it)| it.is_required && !holder.inputs.contains(at));
        let others = others.map(|(_, input)| input.rows).chain(demand.partners.iter().copied());
        let inputs = Vec::from_iter(others.chain([&**left]));
        // Nothing follows from those that reach into the subquery, which is tested only for a row that asks.
        let known = Columns::from_iter(inputs.iter().flat_map(|rows| rows.columns()));
        let conditions = holder.conditions.iter().chain(&demand.conditions).filter(|it| it.columns().is_subset(&known));
        let Some(mut needs) = Conditions::of(&Vec::from_iter(conditions.cloned())).needs(&inputs) else {
            return Ok(());
        };
        let own = left.columns();
        let place = needs.iter().position(|rows| own.first().is_some_and(|first| rows.columns().contains(first)));
        let Some(place) = place else { return Ok(()) };
        let asking = needs.remove(place).without_checks_for_outer_rows(self.whole).filter(guards.clone());
        let check = check_of(&per_row::for_rows(asking, chain, self.binder)?, &[])?;
        let mut demand = Demand { conditions: vec![], partners: vec![], ..demand.to_the_end() };
        demand.tests.append(&mut needs);
        self.note(check, &demand, false);
        Ok(())
    }

    /// Of inputs that each fail as soon as they are begun, PostgreSQL begins one, though none has a row.
    fn whichever_comes_first<'p>(&mut self, block: &Block<'p>, demand: &Demand<'p>) -> Result<()> {
        let required = Vec::from_iter(block.inputs.iter().filter(|input| input.is_required));
        let (tested, others): (Vec<&Input>, Vec<_>) =
            required.iter().partition(|input| input.attached_by.is_none() && input.rows.contains(&has_failing_test));
        if tested.len() < 2 {
            return Ok(());
        }
        let mut demand = demand.clone();
        demand.partners.extend(others.iter().map(|other| other.rows));
        for input in &tested[1..] {
            let first = self.parts.len();
            self.input(input.rows, demand.clone())?;
            let failures = self.parts.drain(first..).map(|part| {
                let then =
                    |rows: Plan, next: Plan| rows.join(JoinKind::Semi, next.renumbered(self.binder.fresh()), vec![]);
                part.needs.into_iter().chain([if_fails(&part.check)]).fold(Plan::unit(), then)
            });
            let inputs = Vec::from_iter(failures);
            if inputs.is_empty() {
                return Ok(());
            }
            demand.tests = vec![Plan::Union { inputs, columns: vec![] }];
        }
        self.input(tested[0].rows, demand)
    }

    /// Goes on below an operator that ends a block.
    fn input<'p>(&mut self, plan: &'p Plan, mut demand: Demand<'p>) -> Result<()> {
        if let Some(outputs) = plan.defines().iter().find_map(|column| self.whole.outputs.get(column)) {
            let mut own = demand.clone();
            if plan.defines().iter().any(|column| self.whole.at_once.contains(column)) {
                own.start_over(Extent::All);
            }
            self.whole_part(plan, outputs, own)?;
            self.read.extend(outputs);
        }
        match plan {
            Plan::Union { inputs, columns } => {
                // A later branch is begun only once those before it have ended.
                let begun = if demand.extent == Extent::First { 1 } else { inputs.len() };
                for (place, input) in inputs.iter().enumerate().take(begun) {
                    let mut own = if place == 0 { demand.clone() } else { demand.to_the_end() };
                    let names = Vec::from_iter(columns.iter().copied().zip(input.columns()));
                    self.read
                        .extend(Vec::from_iter(names.iter().filter(|it| self.read.contains(&it.0)).map(|it| it.1)));
                    own.replace(&names.into_iter().map(|(outer, own)| (outer, own.into())).collect());
                    self.block(input, own)?;
                }
                return Ok(());
            }
            // It is one row, for which nothing is read.
            Plan::Aggregate { keys, aggregates, .. } if keys.is_empty() && aggregates.is_empty() => return Ok(()),
            Plan::Aggregate { keys, aggregates, .. } => {
                let read = Vec::from_iter(aggregates.iter().filter(|(column, _)| self.read.contains(column)));
                self.read.extend(keys.iter().copied().chain(read.iter().flat_map(|(_, it)| it.argument.columns())));
                if keys.is_empty() || aggregates.iter().any(|(_, it)| matches!(it.fold, Fold::Count | Fold::Sum)) {
                    demand.start_over(Extent::All);
                } else if demand.is_under_a_limit && (demand.is_in_a_subquery || !demand.partners.is_empty()) {
                    // It may be a `DISTINCT` that is dropped, or the outer rows that a subquery is computed for.
                    demand.stop_early();
                } else if demand.is_under_a_limit {
                    demand.start_over(Extent::Sorted(keys[0].into()));
                }
                // Of equal keys, one is shown.
                let shown = aggregates.iter().filter(|(_, it)| it.fold == Fold::Min && it.ty.has_synonyms());
                demand.replace(&shown.map(|(column, it)| (*column, it.argument.clone())).collect());
            }
            Plan::Recursion { inputs, recursion } => {
                // The step is searched along with its whole part, where that is read to the end.
                self.read.extend(&recursion.rows[0]);
                return self.block(&inputs[0], demand);
            }
            Plan::Limit { count: Expr::Literal(Value::Null, _), .. } => {}
            Plan::Limit { input, offset, count } => {
                let is_zero = Expr::call(Function::Same, vec![count.clone(), Expr::integer(0)])?;
                demand.conditions.extend(conjuncts(Expr::call(Function::Not, vec![is_zero])?.simplify()?));
                demand.is_under_a_limit = true;
                let reach = reach_of(offset, count)?;
                match &**input {
                    Plan::Sort { keys, .. } if !self.whole.unasked_sorts.contains(&keys[0].column) => {
                        demand.start_over(Extent::Sorted(keys[0].column.into()))
                    }
                    Plan::Sort { input, .. } => demand.unless_cut_short.push(if_fewer(input, &reach, self.whole)?),
                    _ => {
                        demand.unless_cut_short.push(if_fewer(input, &reach, self.whole)?);
                        demand.rows_max = Some(reach);
                    }
                }
            }
            Plan::Sort { input, keys } => {
                plan.add_reads(&mut self.read);
                if let Some(written) = self.whole.idle_sorts.get(&keys[0].column).filter(|_| !demand.is_in_a_subquery) {
                    // PostgreSQL tests the conditions on its rows first.
                    let conditions = Conditions::of(&demand.conditions).on(&input.columns().into_iter().collect());
                    let sorted = input.clone().without_checks_for_outer_rows(self.whole).filter(conditions);
                    let own = Vec::from_iter(keys.iter().map(|key| key.column).filter(|key| written.contains(key)));
                    self.note(check_of(&sorted, &own)?, &demand, false);
                }
            }
            // It numbers the rows that runs are made from, for which PostgreSQL sorts nothing.
            Plan::Window { window, .. } if window.only_numbers() && !window.partition.is_empty() => {
                plan.add_reads(&mut self.read)
            }
            Plan::Window { window, .. } => {
                let read = window.calls.iter().filter(|(column, _)| self.read.contains(column));
                let first_key = window.partition.first().or(window.order.first().map(|key| &key.column));
                let before_its_first_row = read.clone().find_map(|(_, call)| match first_key {
                    Some(key) => (!self.whole.unasked_sorts.contains(key)).then(|| Extent::Sorted((*key).into())),
                    None => folds_all_its_peers(call).then_some(Extent::All),
                });
                plan.add_reads(&mut self.read);
                // A condition on a row's number ends the run.
                let is_tested = |column: &Column| demand.conditions.iter().any(|it| it.columns().contains(column));
                if window.partition.is_empty() && plan.defines().iter().any(is_tested) {
                    demand.stop_early();
                }
                let may_end_early = demand.extent == Extent::First || !demand.unless_cut_short.is_empty();
                if let Some(extent) = before_its_first_row.filter(|_| may_end_early && !demand.is_in_a_subquery) {
                    demand.start_over(extent);
                }
            }
            // These hand each row on as it comes, or are no end of a block.
            Plan::Scan { .. }
            | Plan::Values { .. }
            | Plan::Series { .. }
            | Plan::Vary { .. }
            | Plan::Join { .. }
            | Plan::Filter { .. }
            | Plan::Extend { .. }
            | Plan::Keep { .. } => plan.add_reads(&mut self.read),
        }
        plan.each_input().try_for_each(|input| self.block(input, demand.clone()))
    }

    fn whole_part(&mut self, plan: &Plan, outputs: &[Column], mut demand: Demand) -> Result<()> {
        let plan = &plan.clone().without_checks_for_outer_rows(self.whole);
        if let Plan::Extend { input: rounds, .. } = plan
            && let Plan::Recursion { recursion, .. } = &**rounds
        {
            return self.whole_recursion(rounds, recursion, &demand);
        }
        let columns = Columns::from_iter(plan.columns());
        let outputs = Vec::from_iter(outputs.iter().copied().filter(|column| columns.contains(column)));
        if demand.is_in_a_subquery
            && demand.is_under_a_limit
            && let Some(all_fail) = if_every_row_fails(plan)
        {
            // However soon a search ends, it takes a row.
            let mut own = demand.clone();
            own.tests.push(all_fail);
            self.note(check_of(plan, &outputs)?, &own, false);
        }
        let safe = SafeColumns::of(plan);
        let is_read = outputs.iter().all(|column| self.read.contains(column) || !safe.can_fail(&(*column).into()));
        let is_computed = if let Plan::Aggregate { keys, aggregates, .. } = plan {
            let shown = aggregates.iter().filter(|(_, it)| it.fold == Fold::Min && it.ty.has_synonyms());
            // It is a subquery's groups. PostgreSQL tests a condition on their keys first.
            if Conditions::of(&demand.conditions).narrow(&keys.iter().copied().chain(shown.map(|it| it.0)).collect()) {
                return Ok(());
            }
            is_read
        } else if demand.takes_all(&columns) {
            demand = demand.to_the_end();
            let is_tested = demand.conditions.iter().any(|condition| !condition.columns().is_disjoint(&columns));
            // If the limit gets to the end of a part that nothing narrows, that has no more rows. So a glance at it stays cheap.
            if let Some(count) =
                demand.rows_max.clone().filter(|_| !is_tested && demand.partners.is_empty() && !demand.is_in_a_subquery)
            {
                let first = Plan::Limit { input: Box::new(plan.clone()), offset: Expr::null(count.ty()), count };
                self.note(check_of(&first, &outputs)?, &demand, false);
                return Ok(());
            }
            is_read && !is_tested && !demand.is_under_a_limit
        } else {
            return Ok(());
        };
        self.note(check_of(plan, &outputs)?, &demand, is_computed);
        Ok(())
    }

    /// PostgreSQL moves no condition into a recursion, and computes the whole parts of its step in each round.
    fn whole_recursion(&mut self, rounds: &Plan, recursion: &Recursion, demand: &Demand) -> Result<()> {
        // One that a limit or a search may stop need have no end, and nor would its check.
        if !demand.unless_cut_short.is_empty() || !demand.takes_all(&recursion.columns.iter().copied().collect()) {
            return Ok(());
        }
        // The answer computes all of it, but for the partitions that a condition takes from the seed.
        let keys = Vec::from_iter(recursion.partition.iter().map(|place| recursion.columns[*place]));
        if Conditions::of(&demand.conditions).may_narrow(&keys) {
            self.note(check_of(rounds, &[])?, demand, false);
        }
        let Some((step, tests)) = self.whole.steps.get(&recursion.columns[0]).zip(demand.needs()) else {
            return Ok(());
        };
        if demand.conditions.iter().any(|condition| condition.literal().is_some()) {
            return Ok(());
        }
        // Each row of the recursion is in one last round, and the step takes no note of which.
        let mut step = step.clone();
        step.walk_mut(&mut |node| match node {
            Plan::Scan { source, columns } if *source == LAST_ROUND => {
                *node = rounds.in_place_of(columns, self.binder.fresh())
            }
            _ => {}
        });
        self.read.extend(step.columns());
        self.block(&step, Demand { tests, ..Demand::default() })
    }

    fn note(&mut self, check: Option<Plan>, demand: &Demand, is_computed: bool) {
        let is_ruled_out = demand.conditions.iter().any(|condition| condition.literal().is_some());
        if let Some(check) = check.filter(|_| !is_ruled_out)
            && let Some(needs) = demand.needs()
        {
            let bare = |plan: Plan| plan.without_checks_for_outer_rows(self.whole);
            let needs = needs.into_iter().map(bare).collect();
            self.parts.push(Part { check, needs, is_computed, is_a_test: false });
        }
    }
}
