//! The general way to decorrelate, after Neumann and Kemper's "Unnesting Arbitrary Queries".
//!
//! The *domain* is the distinct values of the outer columns that a subquery reads. The subquery is computed for all of
//! them at once: the domain is joined in at its leaves, and its columns travel up beside the others, as further keys
//! of every aggregate and join. The result is then joined to the outer rows on those columns.

use algebra::{JoinKind, Plan, Recursion, SortKey, Source, Window};
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, WindowCall, WindowFunction};
use itertools::Itertools;

use super::answer::or_of_no_rows;
use super::{Decorrelator, depends};
use crate::build::defined_in;
use crate::build::expr::{bigint, boolean_call, identity, is_null, substitute};
use crate::build::mark::{FIRST_OF_OUTER_ROWS, mark};
use crate::build::repeatable::unsteady_columns;

pub(super) struct CorrelationDomain {
    outer: Vec<Column>,
    /// Has the columns `outer`. Only copies of it are used.
    values: Plan,
}

impl CorrelationDomain {
    /// Makes an expression read these copies of the outer columns.
    pub fn localize(&self, expr: &mut Expr, keys: &[Column]) {
        substitute(expr, &self.outer.iter().zip(keys).map(|(outer, key)| (*outer, Expr::from(*key))).collect());
    }

    /// The conditions that match an outer row with the rows that were computed for it.
    pub fn matches(&self, keys: &[Column]) -> Result<Vec<Expr>> {
        identical(&self.outer, keys)
    }
}

/// A subquery may tell 1.0 from 1.00, and both may be in the domain.
fn identical(left: &[Column], right: &[Column]) -> Result<Vec<Expr>> {
    left.iter()
        .zip(right)
        .map(|(left, right)| Ok(boolean_call(Function::Same, vec![identity(left)?, identity(right)?])))
        .collect()
}

impl Decorrelator<'_> {
    /// The domain of the columns of `left` that `right` or the expressions `also` read.
    pub(super) fn domain(&mut self, left: &Plan, right: &Plan, also: &[&Expr]) -> Result<CorrelationDomain> {
        let mut outer = left.columns();
        outer.retain(|column| depends(right, &[*column]) || also.iter().any(|expr| expr.columns().contains(column)));
        let values = if self.guards.iter().any(Expr::can_fail) {
            let (values, is_asked) = self.asked_for(left, outer.clone())?;
            values.filter(vec![is_asked.into()]).keep(outer.clone())
        } else {
            self.source_of(left, &outer).filter(self.guards.clone()).aggregate(outer.clone(), Vec::new())
        };
        self.note_computed_twice(&values);
        Ok(CorrelationDomain { values, outer })
    }

    /// The values that these columns have in `left`, each with whether a row that has it passes the guards. As a
    /// filter, a guard might be moved below a join of `left`, and fail on a row that it was never meant to see.
    pub(super) fn asked_for(&mut self, left: &Plan, columns: Vec<Column>) -> Result<(Plan, Column)> {
        let is_asked = self.builder.column(Type::Bool);
        let any_passes = Aggregate::new(Fold::Max, self.only_if_guarded(true.into()), false)?;
        Ok((self.source_of(left, &columns).aggregate(columns, vec![(is_asked, any_passes)]), is_asked))
    }

    /// As little of `left` as has all values of these columns and of the guards.
    fn source_of(&mut self, mut left: &Plan, columns: &[Column]) -> Plan {
        let read: Vec<_> = columns.iter().copied().chain(self.guards.iter().flat_map(Expr::columns)).unique().collect();
        // The joins of earlier subqueries add no values, and copying them would double the plan each time.
        while let Plan::Join { kind: JoinKind::Left | JoinKind::Mark(_), left: input, .. } | Plan::Extend { input, .. } =
            left
            && read.iter().all(|column| input.columns().contains(column))
        {
            left = input;
        }
        let rows = self.builder.feeding_nothing(left.clone().without_checks_for_outer_rows(&self.builder.whole));
        if !self.builder.marks_outer_rows {
            return rows;
        }
        let number = FIRST_OF_OUTER_ROWS + self.builder.column(Type::Bool).id as usize;
        self.marks.push(mark(number, read.iter().copied().map(Expr::from).collect(), true.into()));
        rows.aggregate(read, Vec::new()).filter(vec![mark(number, Vec::new(), true.into())])
    }

    /// Notes that the outer rows are computed a second time, as far as this plan over them needs.
    pub(super) fn note_computed_twice(&mut self, values: &Plan) {
        self.builder.computed_twice.extend(unsteady_columns(&algebra::prune(values.clone())));
    }

    /// The plan's rows for every value of the domain, and the columns that tell for which.
    pub(super) fn push(&mut self, domain: &CorrelationDomain, mut plan: Plan) -> Result<(Plan, Vec<Column>)> {
        if !depends(&plan, &domain.outer) {
            let (values, keys) = self.domain_values(domain)?;
            return Ok((if plan == Plan::unit() { values } else { plan.join(JoinKind::Inner, values, vec![]) }, keys));
        }
        let keys = match &mut plan {
            Plan::Filter { input, .. }
            | Plan::Extend { input, .. }
            | Plan::Sort { input, .. }
            | Plan::Series { input, .. } => self.push_in_place(domain, input)?,
            Plan::Window { input, window } => {
                let keys = self.push_in_place(domain, input)?;
                self.partition_by(&keys, input, window)?;
                keys
            }
            Plan::Aggregate { keys, .. } if keys.is_empty() => return self.push_summary(domain, plan),
            Plan::Keep { input, columns } | Plan::Aggregate { input, keys: columns, .. } => {
                let keys = self.push_in_place(domain, input)?;
                columns.extend(&keys);
                keys
            }
            Plan::Join { kind, left, right, on } => {
                return self.push_join(domain, *kind, left.take(), right.take(), std::mem::take(on));
            }
            Plan::Union { inputs, columns } => {
                for input in inputs {
                    let mut own = input.columns();
                    own.extend(self.push_in_place(domain, input)?);
                    *input = input.take().keep(own);
                }
                let keys: Vec<_> = domain.outer.iter().map(|column| self.builder.column(column.ty)).collect();
                columns.extend(&keys);
                keys
            }
            Plan::Values { columns, rows } => {
                let mut inputs = Vec::new();
                for row in rows.drain(..) {
                    let mut input = Plan::unit();
                    self.builder.materialize(&mut input, row);
                    inputs.push(input);
                }
                return self.push(domain, Plan::Union { inputs, columns: columns.clone() });
            }
            Plan::Recursion { inputs, recursion } => return self.push_recursion(domain, inputs, recursion),
            Plan::Limit { input, offset, count } => return self.push_limit(domain, input.take(), offset, count),
            Plan::Scan { .. } | Plan::Vary { .. } => unreachable!("a scan reads no outer row, and nothing varies yet"),
        };
        plan.exprs_mut().into_iter().for_each(|expr| domain.localize(expr, &keys));
        Ok((plan, keys))
    }

    fn push_in_place(&mut self, domain: &CorrelationDomain, plan: &mut Plan) -> Result<Vec<Column>> {
        let (pushed, keys) = self.push(domain, plan.take())?;
        *plan = pushed;
        Ok(keys)
    }

    fn domain_values(&mut self, domain: &CorrelationDomain) -> Result<(Plan, Vec<Column>)> {
        let values = self.builder.copy_plan(&domain.values)?;
        let keys = values.columns();
        let copies = defined_in(&domain.values).into_iter().zip(defined_in(&values)).collect();
        self.builder.domains.extend(keys.first().map(|key| (*key, copies)));
        Ok((values, keys))
    }

    /// The domain's columns are carried from round to round, and the step matches them as it would the outer row's.
    fn push_recursion(
        &mut self,
        domain: &CorrelationDomain,
        inputs: &[Plan],
        recursion: &Recursion,
    ) -> Result<(Plan, Vec<Column>)> {
        let previous = Source::Round(u32::MAX - self.builder.column(Type::Bool).id);
        let step =
            recursion.opened(inputs, &previous, &mut self.builder.fresh).rewrite(&mut |mut node| match &mut node {
                Plan::Scan { source, columns } if *source == previous => {
                    let keys = Vec::from_iter(domain.outer.iter().map(|outer| self.builder.column(outer.ty)));
                    let own = Vec::from_iter(columns.iter().map(|(_, column)| *column));
                    columns.extend((recursion.stepped().len()..).zip(keys.iter().copied()));
                    Ok(node.filter(domain.matches(&keys)?).keep(own))
                }
                _ => Ok(node),
            })?;
        let mut with_keys = |rows: Plan| {
            let own = rows.columns();
            self.push(domain, rows).map(|(rows, keys)| rows.keep([own, keys].concat()))
        };
        let (seed, step) = (with_keys(recursion.seed(inputs))?, with_keys(step)?);
        let mut rounds = self.builder.recursion(seed, step, &previous, recursion.is_distinct)?;
        let columns = rounds.columns();
        rounds.rename(&columns.iter().copied().zip(recursion.stepped().iter().copied()).collect());
        if let (Plan::Recursion { recursion: own, .. }, [round, others @ ..]) = (&mut rounds, &recursion.keys[..]) {
            own.number_rounds(round.column, others.to_vec());
        }
        Ok((rounds, columns[recursion.stepped().len()..].to_vec()))
    }

    /// An aggregate without keys has a row even for a value that has none.
    fn push_summary(&mut self, domain: &CorrelationDomain, plan: Plan) -> Result<(Plan, Vec<Column>)> {
        let Plan::Aggregate { input, aggregates, .. } = plan else { unreachable!("the caller has matched it") };
        let (input, found) = self.push(domain, *input)?;
        let (mut grouped, mut results) = (Vec::new(), Vec::new());
        for (column, mut aggregate) in aggregates {
            domain.localize(&mut aggregate.argument, &found);
            let partial = self.builder.column(column.ty);
            results.push((column, or_of_no_rows(partial, &aggregate)));
            grouped.push((partial, aggregate));
        }
        let (values, keys) = self.domain_values(domain)?;
        let on = identical(&keys, &found)?;
        let joined = values.join(JoinKind::Left, input.aggregate(found, grouped), on);
        Ok((results.into_iter().fold(joined, |plan, (column, value)| plan.extend(column, value)), keys))
    }

    fn push_join(
        &mut self,
        domain: &CorrelationDomain,
        kind: JoinKind,
        mut left: Plan,
        mut right: Plan,
        mut on: Vec<Expr>,
    ) -> Result<(Plan, Vec<Column>)> {
        let both = kind == JoinKind::Full || depends(&right, &domain.outer);
        if both && kind == JoinKind::Inner && !depends(&left, &domain.outer) {
            return self.push_join(domain, kind, right, left, on);
        }
        let mut keys = self.push_in_place(domain, &mut left)?;
        on.iter_mut().for_each(|condition| domain.localize(condition, &keys));
        if !both {
            return Ok((left.join(kind, right, on), keys));
        }
        let right_keys = self.push_in_place(domain, &mut right)?;
        on.splice(..0, identical(&keys, &right_keys)?);
        let mut plan = left.join(kind, right, on);
        if kind == JoinKind::Full {
            for (key, right_key) in keys.iter_mut().zip(right_keys) {
                let args = vec![(*key).into(), right_key.into()];
                *key = self.builder.compute(&mut plan, Expr::Call { function: Function::Coalesce, args, ty: key.ty });
            }
        }
        Ok((plan, keys))
    }

    /// Keeps the rows of each value of the domain in partitions of their own.
    fn partition_by(&mut self, keys: &[Column], input: &mut Plan, window: &mut Window) -> Result<()> {
        let identities = keys.iter().map(identity).collect::<Result<_>>()?;
        window.partition.extend(self.builder.materialize(input, identities));
        Ok(())
    }

    /// A limit for each value of the domain, by the number of each row among that value's.
    fn push_limit(
        &mut self,
        domain: &CorrelationDomain,
        input: Plan,
        offset: &Expr,
        count: &Expr,
    ) -> Result<(Plan, Vec<Column>)> {
        let (input, order) = match input {
            Plan::Sort { input, keys } => (*input, keys),
            // It has no columns, so its rows are all alike.
            unsorted => (unsorted, Vec::new()),
        };
        let (mut input, keys) = self.push(domain, input)?;
        let number = self.builder.column(Type::Int8);
        let calls = vec![(number, WindowCall::new(WindowFunction::RowNumber, Vec::new(), Type::Int8))];
        let mut window = Window { order, calls, ..Window::default() };
        self.partition_by(&keys, &mut input, &mut window)?;
        if offset.literal().is_none() || count.literal().is_none() {
            input = input.join(JoinKind::Inner, unless_negative(offset, count)?, Vec::new());
        }
        let offset = Expr::call(Function::Coalesce, vec![offset.clone(), bigint(0)])?;
        let after_offset = Expr::call(Function::Subtract, vec![number.into(), offset])?;
        let is_within = Expr::call(Function::LessOrEqual, vec![after_offset.clone(), count.clone()])?;
        let conditions = vec![
            Expr::call(Function::Greater, vec![after_offset, bigint(0)])?,
            Expr::any([is_null(count.clone()), is_within]),
        ];
        let taken = input.window(window).filter(conditions);
        let order = vec![SortKey::ascending(number)];
        Ok((if self.keeps_order { Plan::Sort { input: Box::new(taken), keys: order } } else { taken }, keys))
    }
}

/// One row, or the error that a limit raises if either of its counts is negative.
fn unless_negative(offset: &Expr, count: &Expr) -> Result<Plan> {
    let if_negative = |count: &Expr| {
        let is_negative = boolean_call(Function::Less, vec![count.clone(), bigint(0)]);
        Expr::call(Function::Case, vec![is_negative, count.clone(), Expr::null(Type::Int8)])
    };
    Ok(Plan::Limit { input: Box::new(Plan::unit()), offset: if_negative(offset)?, count: if_negative(count)? })
}
