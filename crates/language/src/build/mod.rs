//! Building plans from pieces that are already bound. Nothing here knows SQL's syntax or its names.
//!
//! | Module | Job |
//! |---|---|
//! | `subqueries`, `decorrelate` | a subquery as a join, so that no part of a plan refers to a row outside it |
//! | `aggregate`, `regression`, `grouping` | every aggregate in terms of four folds, and grouping sets as one grouping |
//! | `window` | window functions, with their ties broken |
//! | `set` | `UNION`, `INTERSECT` and `EXCEPT` as unions and aggregates |
//! | `inherit` | the order that rows bring with them, spelled out where it shows |
//! | `synonyms` | which of equal values a group shows, where its rows have an order |
//! | `fence` | no failing condition inside a query that PostgreSQL would materialise |
//! | `repeatable` | the same rows from each copy of a part that is computed twice |
//! | `pull_up` | a subquery's column computed only where PostgreSQL would compute it |
//! | `recipe` | the same for a column that has a subquery of its own |
//! | `mark` | the conditions by which `trace()` finds its places |

pub mod aggregate;
pub mod decorrelate;
pub mod expr;
pub mod fence;
pub mod grouping;
pub mod inherit;
pub mod mark;
mod pull_up;
mod recipe;
pub mod regression;
pub mod repeatable;
pub mod set;
pub mod subqueries;
mod synonyms;
pub mod window;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use algebra::{Fresh, Plan, Source, WholeParts};
use exact::{Aggregate, Column, Columns, Expr, Result, Type};

use self::expr::{any_value, canonical, size, split_conjuncts};
use self::recipe::Recipe;
use crate::limits::{MAX_COPIED_PARTS, MAX_OPTIONAL_COPIED_PARTS, too_complex};

/// Numbers the columns of one statement's plans, and bounds how much of them is made by copying.
#[derive(Default)]
pub struct PlanBuilder {
    fresh: Fresh,
    /// The output columns of the subqueries that PostgreSQL would pull up.
    pub pullable: Columns,
    /// For those of them that can fail, how they are computed.
    recipes: BTreeMap<Column, Recipe>,
    /// If so, the plan may still have a computation that has given way to a later one.
    pub has_followed_a_recipe: bool,
    /// Whether recipes are ignored, as they are once following them has made the plan too large.
    pub ignores_recipes: bool,
    /// The marks on the uses of materialised queries, each with whether its `WITH` says `MATERIALIZED`.
    pub fences: BTreeMap<Column, bool>,
    /// The marks on the uses of all `WITH` queries and their copies, each with the use's own. A use may be copied before
    /// it is known whether its query is materialised.
    pub marks: BTreeMap<Column, Column>,
    /// What PostgreSQL computes whole. The uses of all `WITH` queries that can fail are among them, materialised or not.
    pub whole: WholeParts,
    /// For each domain of a subquery, by its first key: the columns of the outer rows, each with its copy there.
    domains: BTreeMap<Column, Vec<(Column, Column)>>,
    /// The columns whose values have to be the same in several copies of a plan.
    pub computed_twice: Columns,
    /// Whether that goes for all columns, since the whole plan is run several times or has its parts in common with others.
    pub is_all_computed_twice: bool,
    /// The constants that tell whether an outer join has found its side.
    pub witnesses: Columns,
    /// The sort keys that no `ORDER BY` has asked for.
    pub tie_breakers: Columns,
    /// The keys by which windows take their rows in the order that those inherit.
    pub inherited_keys: Columns,
    /// The keys that tell apart the rows which runs are made from, in their order.
    pub identities: Vec<inherit::IdentityKey>,
    /// The columns that a relation shows and has no values for, each with that relation and its place there. They break no ties.
    pub lacking: BTreeMap<Column, (String, usize)>,
    /// The sources whose rows come sorted.
    sorted_sources: BTreeSet<Source>,
    /// Whether the plan is for tracing lineage: see [`PlanBuilder::feeding_nothing`].
    pub is_for_tracing: bool,
    /// See [`crate::Binder::with_all_fences`].
    pub fences_all_copies: bool,
    /// Whether a subquery's copies of its outer rows get a [`mark`].
    pub marks_outer_rows: bool,
    /// Counts against [`MAX_COPIED_PARTS`].
    copied_parts: usize,
}

impl PlanBuilder {
    /// A column that no plan has yet.
    pub fn column(&mut self, ty: Type) -> Column {
        self.fresh.column(ty)
    }

    /// Adds a column to `plan`.
    pub fn compute(&mut self, plan: &mut Plan, value: Expr) -> Column {
        let column = self.column(value.ty());
        *plan = plan.take().extend(column, value);
        column
    }

    /// A column of `plan` for each value, all different.
    pub fn materialize(&mut self, plan: &mut Plan, values: Vec<Expr>) -> Vec<Column> {
        let mut unused = plan.columns();
        let columns =
            values.into_iter().map(|value| match unused.iter().position(|column| value == Expr::Column(*column)) {
                Some(at) => unused.swap_remove(at),
                None => self.compute(plan, value),
            });
        columns.collect()
    }

    /// Groups rows whose `keys` are equal as SQL has it. Also gives the column that shows each key afterwards.
    pub fn group_by_value(
        &mut self,
        mut plan: Plan,
        keys: &[Column],
        mut aggregates: Vec<(Column, Aggregate)>,
    ) -> (Plan, Vec<Column>) {
        let mut identities = keys.to_vec();
        let mut representatives = keys.to_vec();
        for (at, key) in keys.iter().enumerate().filter(|(_, key)| key.ty.has_synonyms()) {
            identities[at] = self.compute(&mut plan, canonical((*key).into()));
            representatives[at] = self.column(key.ty);
            aggregates.push((representatives[at], any_value((*key).into())));
        }
        (self.aggregate(plan, identities, aggregates, &representatives), representatives)
    }

    /// The same expression, counted as a copy.
    pub fn copy_expr(&mut self, expr: &Expr) -> Result<Expr> {
        self.count_copy_of(expr).map(|()| expr.clone())
    }

    /// Counts a copy that has been made of the expression.
    pub fn count_copy_of(&mut self, expr: &Expr) -> Result<()> {
        self.count_copied(size(expr))
    }

    /// A part whose rows are no source of the result's: a copy that only helps to compute a subquery, or a subquery that
    /// is asked to have no row. For tracing, its tables get names that say so.
    pub fn feeding_nothing(&self, plan: Plan) -> Plan {
        if self.is_for_tracing { crate::feeding_nothing(plan) } else { plan }
    }

    /// The same plan with columns of its own.
    pub fn copy_plan(&mut self, plan: &Plan) -> Result<Plan> {
        let mut parts = 0;
        plan.walk(&mut |node| parts += 1 + node.defines().len() + node.exprs().into_iter().map(size).sum::<usize>());
        self.count_copied(parts)?;
        let copy = plan.renumbered(&mut self.fresh);
        let renamed: HashMap<_, _> = defined_in(plan).into_iter().zip(defined_in(&copy)).collect();
        for (&original, &copied) in &renamed {
            if let Some(mut recipe) = self.recipes.get(&original).cloned() {
                recipe.rename(&renamed);
                self.recipes.insert(copied, recipe);
            }
            if let Some(place) = self.lacking.get(&original).cloned() {
                self.lacking.insert(copied, place);
            }
            if self.pullable.contains(&original) {
                self.pullable.insert(copied);
            }
            if self.tie_breakers.contains(&original) {
                self.tie_breakers.insert(copied);
            }
            if self.witnesses.contains(&original) {
                self.witnesses.insert(copied);
            }
            if self.computed_twice.contains(&original) {
                self.computed_twice.insert(copied);
            }
            if let Some(&first) = self.marks.get(&original) {
                self.marks.insert(copied, first);
            }
            for parts in [&mut self.whole.outputs, &mut self.whole.unnested] {
                if let Some(outputs) = parts.get(&original) {
                    let outputs = outputs.iter().filter_map(|output| renamed.get(output).copied()).collect();
                    parts.insert(copied, outputs);
                }
            }
            if let Some(step) = self.whole.steps.get(&original) {
                self.whole.steps.insert(copied, step.clone());
            }
            if let Some(answer) = self.whole.per_row.get(&original) {
                let answer = answer.iter().map(|column| *renamed.get(column).unwrap_or(column)).collect();
                self.whole.per_row.insert(copied, answer);
            }
            if let Some(copies) = self.domains.get(&original) {
                let name = |column: &Column| *renamed.get(column).unwrap_or(column);
                self.domains.insert(copied, copies.iter().map(|(outer, copy)| (name(outer), name(copy))).collect());
            }
            if self.whole.unasked_sorts.contains(&original) {
                self.whole.unasked_sorts.insert(copied);
            }
            if let Some(keys) = self.whole.idle_sorts.get(&original) {
                let keys = keys.iter().filter_map(|key| renamed.get(key).copied()).collect();
                self.whole.idle_sorts.insert(copied, keys);
            }
            if self.whole.at_once.contains(&original) {
                self.whole.at_once.insert(copied);
            }
            if self.whole.holders.contains(&original) {
                self.whole.holders.insert(copied);
            }
            if let Some(&is_said) = self.fences.get(&original) {
                self.fences.insert(copied, is_said);
            }
        }
        Ok(copy)
    }

    fn count_copied(&mut self, parts: usize) -> Result<()> {
        self.copied_parts += parts;
        if self.copied_parts > MAX_COPIED_PARTS {
            return Err(too_complex("parts, once the repeated ones are written out", MAX_COPIED_PARTS));
        }
        Ok(())
    }

    /// Whether a copy that is not strictly needed may be made.
    fn has_copies_to_spare(&self) -> bool {
        !self.ignores_recipes && self.copied_parts < MAX_OPTIONAL_COPIED_PARTS
    }

    /// Gives the next query the whole allowance of copies.
    pub fn start_query(&mut self) {
        self.copied_parts = 0;
        self.whole = WholeParts::default();
    }

    /// The finished plan, with its constants folded as PostgreSQL's planner would fold them.
    pub fn finished(&mut self, mut plan: Plan, is_captured: bool) -> Result<Plan> {
        self.drop_unused_orders(&mut plan, false);
        self.drop_unread_witnesses(&mut plan);
        let plan = plan.rewrite(&mut simplify_operator)?;
        pull_up::estimate_constants(&plan, &self.pullable)?;
        let plan = self.past_numbers_of_runs(plan);
        let mut plan = pull_up::behind_guards(plan, &self.pullable)?;
        // A capture folds no terms through a fence, so its copies get one only if `MATERIALIZED` is written, or it has failed without.
        let copies = self.marks.iter().filter_map(|(copy, first)| Some((*copy, *self.fences.get(first)?)));
        self.fences
            .extend(Vec::from_iter(copies.filter(|(_, is_said)| *is_said || !is_captured || self.fences_all_copies)));
        let for_values: fence::ForValues = match (is_captured, self.fences_all_copies) {
            (false, _) => Plan::with_fence_put_off,
            (true, true) => |query, _| query.fenced(),
            (true, false) => |query, _| query,
        };
        fence::put_up(&mut plan, &self.fences.keys().copied().collect(), for_values, &mut self.fresh);
        if !self.domains.is_empty() && !self.is_for_tracing && !self.marks_outer_rows {
            self.narrow_domains(&mut plan, vec![]);
        }
        self.repeatable(plan)
    }

    /// Notes that PostgreSQL computes these outputs of the rows whole, if they can fail.
    pub fn note_whole(&mut self, rows: &Plan, mark: Column, outputs: Vec<Column>) {
        let has_parts_in_its_step = || outputs.first().is_some_and(|first| self.whole.steps.contains_key(first));
        if rows.can_fail() || rows.can_overflow() || has_parts_in_its_step() {
            self.whole.outputs.insert(mark, outputs);
        }
    }

    /// The finished plan, with a check beside it for each part that PostgreSQL computes though no row needs it.
    pub fn with_side_checks(&mut self, plan: Plan, is_captured: bool) -> Result<Plan> {
        let mut whole = self.whole.clone();
        whole.outputs.retain(|mark, _| self.is_materialised(*mark));
        whole.unnested.retain(|mark, _| self.is_materialised(*mark));
        whole.idle_sorts.retain(|_, _| is_captured);
        plan.with_side_checks(&whole, self, is_captured)
    }

    /// A witness on top of an aggregate would hide that the side is only computed if a row asks for it.
    fn drop_unread_witnesses(&self, plan: &mut Plan) {
        if self.witnesses.is_empty() {
            return;
        }
        let mut read = Columns::from_iter(plan.columns());
        plan.walk(&mut |node| read.extend(node.reads()));
        plan.walk_mut(&mut |node| {
            if let Plan::Extend { input, column, .. } = node
                && self.witnesses.contains(column)
                && !read.contains(column)
            {
                *node = input.take();
            }
        });
    }

    /// Whether the operator is the top of a part that is computed whole, or may turn out to be.
    fn may_be_whole(&self, node: &Plan) -> bool {
        let is_whole = |mark: &Column| {
            self.whole.outputs.contains_key(mark) && (self.is_materialised(*mark) || node.check().is_ok())
        };
        node.defines().iter().any(is_whole)
    }

    /// Whether the part with this mark is computed whole. That of a `WITH` query is known only once it is out of sight.
    fn is_materialised(&self, mark: Column) -> bool {
        self.marks.get(&mark).is_none_or(|first| self.fences.contains_key(first))
    }

    /// Those of a plan's columns that can break ties. One whose constant fails either fails the statement, or is
    /// [dropped](without_unread_failures).
    pub fn with_values(&self, plan: &Plan, mut columns: Vec<Column>) -> Vec<Column> {
        columns.retain(|column| !self.lacking.contains_key(column));
        plan.walk(&mut |node| {
            if let Plan::Extend { column, value, .. } = node
                && columns.contains(column)
                && value.can_fail()
                && value.clone().simplify().is_err()
            {
                columns.retain(|other| other != column);
            }
        });
        columns
    }
}

/// PostgreSQL drops a subquery's column that is `unmentioned` before it folds constants, unless the subquery itself needs it.
pub fn without_unread_failures(mut plan: Plan, unmentioned: &Columns) -> Plan {
    let fails = |node: &Plan| matches!(node, Plan::Extend { column, value, .. } if unmentioned.contains(column) && value.clone().simplify().is_err());
    if unmentioned.is_empty() || !plan.contains(&fails) {
        return plan;
    }
    let mut needed = Columns::from_iter(defined_in(&algebra::prune(plan.clone())));
    plan.walk(&mut |node| match node {
        Plan::Sort { keys, .. } => needed.extend(keys.iter().map(|key| key.column)),
        Plan::Aggregate { keys, .. } => needed.extend(keys),
        _ => needed.extend(node.exprs().into_iter().flat_map(Expr::columns)),
    });
    // It also keeps one that may give several rows.
    let mut series = Columns::new();
    plan.walk(&mut |node| series.extend(node.defines().into_iter().filter(|_| matches!(node, Plan::Series { .. }))));
    plan.walk_mut(&mut |node| {
        if fails(node)
            && let Plan::Extend { column, value, .. } = node
            && !needed.contains(column)
            && value.columns().is_disjoint(&series)
        {
            *value = Expr::null(column.ty);
        }
    });
    plan
}

/// The columns that its operators define, in an order that a copy shares.
pub fn defined_in(plan: &Plan) -> Vec<Column> {
    let mut columns = Vec::new();
    plan.walk(&mut |node| columns.extend(node.defines()));
    columns
}

/// What PostgreSQL computes even if the operator gets no row: the bounds of a series, the offsets of frames, and the
/// fraction of a percentile over all rows.
fn computed_without_rows(plan: &Plan) -> Vec<&Expr> {
    let Plan::Window { window, .. } = plan else {
        return if matches!(plan, Plan::Series { .. }) { plan.exprs() } else { Vec::new() };
    };
    let mut exprs = Vec::new();
    for (_, call) in &window.calls {
        exprs.extend(call.frame.offsets());
        if matches!(call.function, exact::WindowFunction::OrderedSet(_)) && window.partition.is_empty() {
            exprs.extend(call.arguments.iter().skip(1));
        }
    }
    exprs
}

fn simplify_operator(mut plan: Plan) -> Result<Plan> {
    if let Plan::Filter { conditions, .. } | Plan::Join { on: conditions, .. } = &mut plan {
        // As one conjunction, so that a false conjunct spares those after it.
        split_conjuncts(Expr::all(std::mem::take(conditions)).simplify_estimated()?, conditions);
    } else {
        for expr in plan.exprs_mut() {
            *expr = std::mem::replace(expr, false.into()).simplify()?;
        }
    }
    for expr in computed_without_rows(&plan).into_iter().filter(|expr| expr.contains(&Expr::is_stable_call)) {
        expr.clone().simplify_estimated()?;
    }
    Ok(match plan {
        Plan::Filter { input, conditions } => input.filter(conditions),
        other => other,
    })
}
