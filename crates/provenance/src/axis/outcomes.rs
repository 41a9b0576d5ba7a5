//! Computing each row once for each of its outcomes, and not for each point.
//!
//! In 10,000 draws of churn a customer leaves or stays. So it gets two rows, each with a *tag* that tells at which points
//! it holds. Tagged rows go through joins and expressions like any others, and an aggregate adds them up tag by tag. Only
//! then do the points come in:
//!
//! ```text
//! Aggregate sum(part)                          for each point
//!   Filter (draw($seed, id) < 0.05) = leaves
//!     Aggregate by (id, leaves) part = sum(…)  once
//!       … terms × {false, true} AS leaves
//! ```
//!
//! These are the conditional tables of Imieliński and Lipski, whose possible worlds are the points. Statements that differ
//! in their values, and not only in their conditions, have their outcomes listed (`listing`).

use algebra::{Edited, JoinKind, Plan, Vary, prune};
use exact::{Aggregate, Column, Columns, Expr, Fold, Function, Result, Type, Value};
use itertools::Itertools;
use language::Edit;

use super::cost::Candidate;
use super::{Family, exprs_of, is_fixed, varies};
use crate::build::{conjuncts, is_null, is_true, name, same};

/// So many open conditions are tested, at two outcomes each, before their outcomes are listed; and so many if that fails.
const TESTED: std::ops::RangeInclusive<usize> = 1..=4;
/// Tags are taken on through an inner aggregate that has more groups than this.
const MANY_GROUPS: u64 = 2000;

#[derive(Clone)]
pub(super) struct Tag {
    /// NULL in a row that holds at all points.
    pub column: Column,
    /// Whether any other holds at a point.
    pub holds: Expr,
    /// Among rows that agree in these, just one value of `column` holds at each point, or none.
    pub variable: Vec<Column>,
}

/// Rows, each of which holds at the points where all its tags do.
pub(super) struct Tagged {
    pub plan: Plan,
    pub tags: Vec<Tag>,
    /// The columns that may differ between the outcomes of one row.
    pub varying: Columns,
    /// Whether a row may have no outcome at some point.
    pub may_vanish: bool,
    /// The most outcomes of a row.
    pub copies: f64,
}

impl Tagged {
    fn plain(plan: Plan, copies: f64) -> Tagged {
        Tagged { plan, tags: vec![], varying: Columns::new(), may_vanish: false, copies }
    }

    /// The rows that hold at the point.
    fn settled(self) -> Tagged {
        Tagged::plain(self.plan.filter(self.tags.into_iter().map(|tag| tag.holds).collect()), self.copies)
    }

    fn settled_unless(self, may_wait: bool) -> Tagged {
        if may_wait { self } else { self.settled() }
    }

    /// The columns that its tags need.
    fn carried(&self) -> impl Iterator<Item = Column> {
        self.tags.iter().flat_map(|tag| tag.holds.columns().into_iter().chain([tag.column]).chain(tag.variable.clone()))
    }

    fn is_read_by(&self, exprs: &[Expr]) -> bool {
        exprs.iter().any(|expr| !expr.columns().is_disjoint(&self.varying))
    }

    /// Allows for rows that have NULLs in place of these.
    fn padded(mut self) -> Tagged {
        self.tags.iter_mut().for_each(|tag| tag.holds = Expr::any([is_null(tag.column.into()), tag.holds.clone()]));
        self
    }
}

impl Family<'_> {
    /// None if some row has too many.
    pub(super) async fn by_outcomes(&mut self, plan: Plan) -> Result<Option<Candidate>> {
        let columns = plan.columns();
        let rows = self.tagged(prune(plan), false).await?.map(Tagged::settled);
        Ok(rows.map(|rows| Candidate { plan: prune(rows.plan.keep(columns)), passes: rows.copies, picks: true }))
    }

    /// It may have further columns. `is_summed` tells whether there is an aggregate above.
    async fn tagged(&mut self, mut plan: Plan, is_summed: bool) -> Result<Option<Tagged>> {
        if is_fixed(&plan) {
            return Ok(Some(Tagged::plain(plan, 1.0)));
        }
        let (mut inputs, are_summed) = (vec![], is_summed || matches!(plan, Plan::Aggregate { .. }));
        for input in plan.inputs_mut() {
            // It keeps its columns, by which a union matches its branches.
            let own = std::mem::replace(input, Plan::Values { columns: input.columns(), rows: vec![] });
            let Some(rows) = Box::pin(self.tagged(own, are_summed)).await? else { return Ok(None) };
            inputs.push(rows);
        }
        let may_wait = are_summed && inputs.iter().all(|input| is_fixed(&input.plan));
        Ok(Some(match plan {
            Plan::Vary { vary, .. } if may_wait => return self.vary(inputs.remove(0), &vary).await,
            Plan::Filter { conditions, .. } if may_wait => self.filter(inputs.remove(0), conditions),
            Plan::Keep { .. } => inputs.remove(0),
            _ if !may_wait || varies(&plan) => self.at_the_point(plan, inputs)?,
            Plan::Extend { column, value, .. } => {
                let mut rows = inputs.remove(0);
                rows.varying.extend(rows.is_read_by(std::slice::from_ref(&value)).then_some(column));
                Tagged { plan: rows.plan.extend(column, value), ..rows }
            }
            Plan::Join { kind, on, .. } if kind != JoinKind::Full => join(kind, inputs.remove(0), inputs.remove(0), on),
            Plan::Union { inputs: branches, columns } => self.union(inputs, &branches, columns),
            Plan::Aggregate { .. } => self.aggregate(inputs.remove(0), plan, is_summed).await?,
            Plan::Window { mut window, .. } if self.are_alike_within(&inputs[0], &window.partition).await? => {
                let mut rows = inputs.remove(0);
                window.partition.extend(rows.tags.iter().map(|tag| tag.column));
                rows.varying.extend(window.calls.iter().map(|(column, _)| *column));
                Tagged { plan: rows.plan.window(window), ..rows }
            }
            _ => self.at_the_point(plan, inputs)?,
        }))
    }

    fn at_the_point(&mut self, mut operator: Plan, inputs: Vec<Tagged>) -> Result<Tagged> {
        let copies = inputs.iter().map(|input| input.copies).fold(1.0, f64::max);
        for (place, input) in operator.inputs_mut().into_iter().zip(inputs) {
            *place = input.settled().plan.keep(place.columns());
        }
        Ok(Tagged::plain(self.valuation.fill(operator, &mut self.fresh)?, copies))
    }

    async fn vary(&mut self, mut rows: Tagged, vary: &Vary) -> Result<Option<Tagged>> {
        let edits = self.valuation.edits_at(vary).collect_vec();
        let has_open_values = edits.iter().any(|(_, edit)| exprs_of(edit).into_iter().skip(1).any(Expr::has_parameter));
        let tests = edits.iter().filter(|(_, edit)| exprs_of(edit).into_iter().any(Expr::has_parameter)).count();
        rows.varying.extend(vary.after.iter().map(|(_, column)| *column));
        rows.may_vanish |= vary.deletes;
        if (has_open_values || tests > *TESTED.start()) && self.list_outcomes(&mut rows, vary).await? {
            return Ok(Some(rows));
        } else if has_open_values || tests > *TESTED.end() {
            return Ok(None);
        }
        let mut edited = Edited { plan: rows.plan, row: vary.before.iter().copied().collect() };
        for (mut scope, edit) in edits {
            let mut edit = edit.clone();
            if let Edit::Update { condition, .. } | Edit::Delete { condition } = &mut edit
                && condition.has_parameter()
            {
                let (picked, column) = (is_true(edited.picks(condition, scope)), self.fresh.column(Type::Bool));
                let both = Plan::Values { columns: vec![column], rows: vec![vec![false.into()], vec![true.into()]] };
                edited.plan = edited.plan.join(JoinKind::Inner, both, vec![]);
                rows.tags.push(Tag {
                    column,
                    variable: picked.columns().into_iter().collect(),
                    holds: same(picked, column.into()),
                });
                rows.copies *= 2.0;
                // A new value may fail in a row that no point picks.
                *condition = Expr::all(conjuncts(condition.clone()).into_iter().filter(|own| !own.has_parameter()));
                scope = Some(name(
                    &mut edited.plan,
                    Expr::all(scope.into_iter().chain([column]).map(Expr::from)),
                    &mut self.fresh,
                ));
            }
            edited.edit(&edit, scope, &mut self.fresh);
        }
        let value =
            |plan: Plan, (position, column): &(usize, Column)| plan.extend(*column, edited.row[position].into());
        Ok(Some(Tagged { plan: vary.after.iter().fold(edited.plan, value), ..rows }))
    }

    /// An open condition is a tag with one outcome.
    fn filter(&mut self, mut rows: Tagged, conditions: Vec<Expr>) -> Tagged {
        rows.may_vanish |= rows.is_read_by(&conditions) || conditions.iter().any(Expr::has_parameter);
        for condition in conditions {
            if condition.has_parameter() {
                let column = name(&mut rows.plan, true.into(), &mut self.fresh);
                rows.tags.push(Tag {
                    column,
                    variable: condition.columns().into_iter().collect(),
                    holds: condition.clone(),
                });
                // Tested later, it would miss the rows that are dropped meanwhile.
                rows = rows.settled_unless(!condition.can_fail());
            } else {
                rows.plan = rows.plan.filter(vec![condition]);
            }
        }
        rows
    }

    fn union(&mut self, inputs: Vec<Tagged>, branches: &[Plan], columns: Vec<Column>) -> Tagged {
        let inputs = inputs.into_iter().map(Tagged::padded).collect_vec();
        let carried =
            inputs.iter().flat_map(Tagged::carried).unique().map(|own| (own, self.fresh.column(own.ty))).collect_vec();
        let mut all = Tagged::plain(Plan::unit(), 1.0);
        let mut plans = vec![];
        for (mut input, branch) in inputs.into_iter().zip(branches) {
            let (has, mut own) = (input.carried().collect_vec(), branch.columns());
            all.varying.extend(
                own.iter().zip(&columns).filter(|(own, _)| input.varying.contains(own)).map(|(_, column)| *column),
            );
            for (column, _) in &carried {
                let value = if has.contains(column) { Expr::from(*column) } else { Expr::null(column.ty) };
                let copy = self.fresh.column(column.ty);
                input.plan = input.plan.extend(copy, value);
                own.push(copy);
            }
            plans.push(input.plan.keep(own));
            all.tags.extend(input.tags);
            (all.may_vanish, all.copies) = (all.may_vanish || input.may_vanish, all.copies.max(input.copies));
        }
        let renamed = |old: Column| carried.iter().find(|(own, _)| *own == old).expect("it is carried").1;
        for Tag { column, holds, variable } in &mut all.tags {
            variable.iter_mut().chain([column]).for_each(|own| *own = renamed(*own));
            holds.replace(&mut |part| if let Expr::Column(own) = part { Some(renamed(*own).into()) } else { None });
        }
        let columns = columns.into_iter().chain(carried.iter().map(|(_, column)| *column)).collect();
        Tagged { plan: Plan::Union { inputs: plans, columns }, ..all }
    }

    async fn aggregate(&mut self, mut rows: Tagged, operator: Plan, is_summed: bool) -> Result<Tagged> {
        let Plan::Aggregate { keys, aggregates, additive, .. } = operator else { unreachable!("it is an aggregate") };
        let grouped = |rows: Plan, keys, aggregates, additive| Plan::Aggregate {
            input: Box::new(rows),
            keys,
            aggregates,
            additive,
        };
        if rows.tags.is_empty() || (is_summed && (additive || self.are_alike_within(&rows, &keys).await?)) {
            let keys = keys.into_iter().chain(rows.carried()).unique().collect();
            rows.varying.extend(aggregates.iter().map(|(column, _)| *column).filter(|_| !rows.tags.is_empty()));
            return Ok(Tagged { plan: grouped(rows.plan, keys, aggregates, additive), ..rows });
        }
        let mut part_keys = keys.clone();
        part_keys.extend(rows.tags.iter().flat_map(|tag| tag.holds.columns().into_iter().chain([tag.column])));
        let (mut parts, mut merges, mut counts) = (vec![], vec![], vec![]);
        for (mut column, aggregate) in aggregates {
            if aggregate.distinct {
                let value = name(&mut rows.plan, aggregate.argument, &mut self.fresh);
                part_keys.push(value);
                merges.push((column, Aggregate { argument: value.into(), ..aggregate }));
                continue;
            }
            if aggregate.fold == Fold::Count && keys.is_empty() {
                let sum = self.fresh.column(column.ty);
                counts.push((std::mem::replace(&mut column, sum), or_zero(sum)));
            }
            let part = self.fresh.column(column.ty);
            merges.push((column, aggregate.merge(part.into())));
            parts.push((part, aggregate));
        }
        rows.plan = grouped(rows.plan, part_keys.into_iter().unique().collect(), parts, true);
        let Tagged { plan, copies, .. } = rows.settled();
        let plan = counts
            .into_iter()
            .fold(grouped(plan, keys, merges, additive), |plan, (column, count)| plan.extend(column, count));
        Ok(Tagged::plain(plan, copies))
    }

    /// Whether there are many groups by these keys, and the rows of each have the same variables, as a customer's calls have
    /// one plan. A whole group then has the outcomes that each of its rows has.
    async fn are_alike_within(&mut self, rows: &Tagged, keys: &[Column]) -> Result<bool> {
        let groups = self.rows(&rows.plan.clone().aggregate(keys.to_vec(), vec![]));
        if keys.is_empty() || rows.tags.is_empty() || groups < self.thresholds.shrink(MANY_GROUPS) as f64 {
            return Ok(false);
        }
        let (mut plan, mut finer) = (rows.plan.clone(), keys.to_vec());
        for tag in &rows.tags {
            finer.extend(tag.variable.iter().copied().chain([name(
                &mut plan,
                is_null(tag.column.into()),
                &mut self.fresh,
            )]));
        }
        let count = self.fresh.column(Type::Int8);
        let counted = plan
            .aggregate(finer.into_iter().unique().collect(), vec![])
            .aggregate(keys.to_vec(), vec![(count, Aggregate::count_rows())]);
        let mixed = counted.filter(vec![Expr::call(Function::Greater, vec![count.into(), Expr::integer(1)])?]);
        let mixed = mixed.aggregate(vec![], vec![(self.fresh.column(Type::Int8), Aggregate::count_rows())]);
        Ok(self.keeper.run(prune(mixed), 1).await?.is_some_and(|rows| rows.columns[0].value(0) == Value::Int(0)))
    }
}

pub(super) fn or_zero(count: Column) -> Expr {
    Expr::Call {
        function: Function::Coalesce,
        args: vec![count.into(), Expr::Literal(Value::Int(0), count.ty)],
        ty: count.ty,
    }
}

fn join(kind: JoinKind, mut left: Tagged, right: Tagged, on: Vec<Expr>) -> Tagged {
    // A left row must find a partner at all points or at none.
    let right = match kind {
        JoinKind::Inner => right,
        JoinKind::Left if !right.may_vanish && !right.is_read_by(&on) => right.padded(),
        _ => right.settled(),
    };
    let pairs_vary = left.is_read_by(&on) || right.is_read_by(&on);
    let own = left.plan.columns().len();
    left.plan = left.plan.join(kind, right.plan, on);
    left.varying.extend(
        left.plan.columns().into_iter().skip(own).filter(|column| pairs_vary || right.varying.contains(column)),
    );
    left.may_vanish |= right.may_vanish || (pairs_vary && !matches!(kind, JoinKind::Left | JoinKind::Mark(_)));
    left.tags.extend(right.tags);
    Tagged { copies: left.copies * right.copies, ..left }
}
