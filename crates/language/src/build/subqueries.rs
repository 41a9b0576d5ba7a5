//! Subqueries in expressions, which become joins.
//!
//! While an expression is bound, a fresh column stands in for each subquery in it. When the expression gets its place
//! in the plan, below or above the grouping, the subquery is *attached*: joined to the plan there, and the stand-in
//! replaced by an expression over what the join adds. For a row of `customers cu`,
//!
//! ```sql
//! (SELECT count(*) + 1 FROM calls c WHERE c.customer_id = cu.customer_id)
//! ```
//!
//! is `coalesce(n, 0) + 1` after a left join to the counts `n` by customer. The arithmetic stays in the expression, so
//! that it sees the count of an empty group, and raises no error in a `CASE` branch that is not taken.

use std::collections::{BTreeMap, HashMap};

use algebra::Plan;
use exact::{Column, Columns, Expr, Function, Result, Type, Value};
use itertools::Itertools;

use super::decorrelate::{Decorrelator, SubqueryKind, depends, find_guards, guard_from_further_out};
use super::expr::{boolean_call, fails_on_rows, size, substitute};
use super::pull_up::find_guarded;
use super::recipe::{Recipe, Use};
use super::{PlanBuilder, defined_in};

/// The most conditions of one subquery for which it is planned both ways. Each doubles it.
const MAX_SPLITS: usize = 3;

enum Subquery {
    Pending {
        plan: Plan,
        kind: SubqueryKind,
    },
    /// It has been joined, and this is its value.
    Attached(Expr),
}

/// How a subquery is written.
pub struct Spelling {
    pub text: String,
    /// With `k` for each `t.k`.
    pub unqualified: String,
}

/// The subqueries of one statement's expressions.
#[derive(Default)]
pub struct Subqueries {
    /// By the column that stands in for each one's value.
    by_stand_in: BTreeMap<Column, Subquery>,
    /// The text of each that may be a group key or a use of one, by its stand-in.
    spellings: BTreeMap<Column, Spelling>,
    /// The stand-ins of those in functions' bodies. What they read of the query around them are arguments, and may be group keys.
    inlined: Columns,
    /// While a query is bound for `WHY NOT`: the number of the first parameter that is a switch.
    pub first_switch: Option<usize>,
}

impl Subqueries {
    /// Notes a subquery, for whose value this column stands in from now on.
    pub fn add(&mut self, builder: &PlanBuilder, stand_in: Column, plan: Plan, kind: SubqueryKind) {
        let plan = match kind {
            SubqueryKind::Exists => without_projection_above(plan, &|node| builder.may_be_whole(node)),
            _ => plan,
        };
        self.by_stand_in.insert(stand_in, Subquery::Pending { plan, kind });
    }

    /// Notes a subquery's text, by which a group key is recognised.
    pub fn spell(&mut self, stand_in: Column, spelling: Spelling) {
        self.spellings.insert(stand_in, spelling);
    }

    /// Notes that a subquery is a function's, and the text of the call if that may be a group key.
    pub fn note_inlined(&mut self, stand_in: Column, text: Option<String>) {
        self.inlined.insert(stand_in);
        self.spellings.extend(text.map(|text| (stand_in, Spelling { text, unqualified: String::new() })));
    }

    /// The plan of a subquery that is not yet attached, with what is asked of it on top. Its columns are numbered from the
    /// last number down, and have the types that `retyped` gives. It is only to be compared.
    pub fn form(&self, stand_in: Column, retyped: fn(Type) -> Type) -> Option<Plan> {
        let Subquery::Pending { plan, kind } = self.by_stand_in.get(&stand_in)? else { return None };
        let mut form = plan.clone().filter(kind.clone().expr_mut().cloned().into_iter().collect());
        let renumbered = |(old, id): (Column, u32)| (old, Column { id, ty: retyped(old.ty) });
        form.rename(&defined_in(plan).into_iter().zip((0..u32::MAX).rev()).map(renumbered).collect());
        Some(form)
    }

    /// Whether PostgreSQL is sure to parse two subqueries alike.
    pub fn are_same(&self, one: Column, other: Column) -> bool {
        let Some((this, that)) = self.spellings.get(&one).zip(self.spellings.get(&other)) else { return one == other };
        let form = |stand_in| self.form(stand_in, |ty| ty);
        this.text == that.text
            || (this.unqualified == that.unqualified && form(one).is_some_and(|it| Some(it) == form(other)))
    }

    /// The columns that stand in for the expression's subqueries.
    pub fn stand_ins(&self, expr: &Expr) -> Vec<Column> {
        if self.by_stand_in.is_empty() {
            return Vec::new();
        }
        expr.columns().into_iter().filter(|column| self.by_stand_in.contains_key(column)).collect()
    }

    /// Whether the expression reads a subquery.
    pub fn has_subquery(&self, expr: &Expr) -> bool {
        !self.stand_ins(expr).is_empty()
    }

    /// Puts a key in the place of the parts that are the same but for having bound its subqueries again.
    pub fn recognize(&self, key: &Expr, expr: &mut Expr) {
        let nodes = size(key);
        expr.replace(&mut |part| {
            (size(part) == nodes && self.with_subqueries_of(key, part.clone()) == *key).then(|| key.clone())
        });
    }

    /// The expression with the stand-ins of `model` for those of its own subqueries that are the same.
    fn with_subqueries_of(&self, model: &Expr, mut expr: Expr) -> Expr {
        let known = self.stand_ins(model);
        let twins = self.stand_ins(&expr).into_iter().filter(|own| !known.contains(own)).filter_map(|own| {
            let twin = known.iter().find(|other| self.are_same(own, **other))?;
            Some((own, Expr::from(*twin)))
        });
        let twins = twins.collect();
        substitute(&mut expr, &twins);
        expr
    }

    /// The expressions of the subquery that this column stands in for, if it is one that is not yet attached.
    fn subquery_exprs(&self, column: Column) -> Vec<&Expr> {
        let Some(Subquery::Pending { plan, kind }) = self.by_stand_in.get(&column) else { return Vec::new() };
        let mut exprs = match kind {
            SubqueryKind::Scalar(asked) | SubqueryKind::Any(asked) => vec![asked],
            SubqueryKind::Exists => Vec::new(),
        };
        plan.walk(&mut |node| exprs.extend(node.exprs()));
        exprs
    }

    /// The columns that an expression reads, also inside subqueries that are not yet attached, in the order written.
    pub fn columns_read(&self, expr: &Expr) -> Vec<Column> {
        let mut columns = Vec::new();
        expr.walk(&mut |part| {
            if let Expr::Column(column) = part {
                columns.push(*column);
                columns.extend(self.subquery_exprs(*column).into_iter().flat_map(|inner| self.columns_read(inner)));
            }
        });
        columns
    }

    /// Calls `visit` on every expression of the subqueries in `expr` that are not yet attached. It is told whether
    /// that is inside the subquery, which the left side of an `IN` is not.
    pub fn visit_subqueries(&mut self, expr: &Expr, visit: &mut dyn FnMut(&mut Expr, bool)) {
        for column in self.stand_ins(expr) {
            if let Some(Subquery::Pending { plan, kind }) = self.by_stand_in.get_mut(&column) {
                let is_inside = !self.inlined.contains(&column);
                plan.walk_mut(&mut |node| node.exprs_mut().into_iter().for_each(|expr| visit(expr, is_inside)));
                if let Some(asked) = kind.expr_mut() {
                    visit(asked, false);
                    let asked = asked.clone();
                    self.visit_subqueries(&asked, visit);
                }
            }
        }
    }

    /// Whether the expression can fail on some rows, by itself or in a subquery that is not yet attached.
    pub fn may_fail(&self, expr: &Expr) -> bool {
        let fails = |stand_in: &Column| match &self.by_stand_in[stand_in] {
            Subquery::Pending { plan, kind } => {
                can_fail(plan, &mut kind.clone())
                    || (may_have_two_rows(plan, kind) && without_projection(plan.clone()) != Plan::unit())
            }
            Subquery::Attached(_) => false,
        };
        fails_on_rows(expr) || self.stand_ins(expr).iter().any(fails)
    }

    /// How to compute a value of a select list again, if it can fail or is made from one that can.
    pub fn recipe(&self, builder: &PlanBuilder, value: &Expr) -> Option<Recipe> {
        let mut subqueries = Vec::new();
        for stand_in in self.columns_read(value).into_iter().unique() {
            if let Some(Subquery::Pending { plan, kind }) = self.by_stand_in.get(&stand_in) {
                subqueries.push((stand_in, plan.clone(), kind.clone()));
            }
        }
        let read = self.columns_read(value);
        let is_plain = !subqueries.iter_mut().any(|(_, rows, kind)| can_fail(rows, kind))
            && builder.recipes_of(read.clone()).all(|recipe| recipe.is_plain);
        let is_needed = !is_plain
            || builder.recipes_of(read).next().is_some()
            || fails_on_rows(value)
            || subqueries.iter().any(|(_, rows, kind)| may_have_two_rows(rows, kind));
        is_needed.then(|| Recipe { value: value.clone(), subqueries, is_plain })
    }

    /// Writes their recipes for the columns of `plan` that the expression reads, where that could spare some rows.
    fn follow_recipes(
        &mut self,
        builder: &mut PlanBuilder,
        plan: &mut Plan,
        expr: &mut Expr,
        usage: Use,
    ) -> Result<()> {
        let mut pending = expr.columns();
        while let Some(column) = pending.pop_last() {
            if builder.recipes_of([column]).next().is_none() {
                continue;
            }
            let mut guarded = Columns::new();
            find_guarded(expr, &mut guarded);
            let usage = if usage == Use::EveryRow && guarded.contains(&column) { Use::Guarded } else { usage };
            if let Some(value) = self.follow(builder, plan, column, usage)? {
                pending.extend(value.columns());
                substitute(expr, &BTreeMap::from([(column, value)]));
                builder.count_copy_of(expr)?;
            }
        }
        Ok(())
    }

    /// The column's value by its recipe, with subqueries that are yet to be attached.
    fn follow(
        &mut self,
        builder: &mut PlanBuilder,
        plan: &mut Plan,
        column: Column,
        usage: Use,
    ) -> Result<Option<Expr>> {
        let Some(Recipe { value, subqueries, .. }) = builder.recipe_for(plan, column, usage)? else { return Ok(None) };
        subqueries.into_iter().for_each(|(stand_in, rows, kind)| self.add(builder, stand_in, rows, kind));
        Ok(Some(value))
    }

    /// Computes each column that has a recipe anew, if the plan has dropped rows since it did.
    pub fn recompute_for_kept_rows(&mut self, builder: &mut PlanBuilder, mut plan: Plan) -> Result<Plan> {
        for column in plan.columns() {
            let Some(mut value) = self.follow(builder, &mut plan, column, Use::EveryRow)? else { continue };
            // The names in scope go on meaning `column`, so it is the first computation that gives way.
            plan.rename(&HashMap::from([(column, builder.column(column.ty))]));
            plan = self.attach(builder, plan, [&mut value])?;
            plan = plan.extend(column, value);
        }
        Ok(plan)
    }

    /// Joins the subqueries of these expressions to `plan`, and makes the expressions read the result.
    pub fn attach<'e>(
        &mut self,
        builder: &mut PlanBuilder,
        mut plan: Plan,
        exprs: impl IntoIterator<Item = &'e mut Expr>,
    ) -> Result<Plan> {
        for expr in exprs {
            self.follow_recipes(builder, &mut plan, expr, Use::EveryRow)?;
            for column in self.stand_ins(expr) {
                self.attach_one(builder, &mut plan, column, expr, &[])?;
            }
        }
        Ok(plan)
    }

    /// `around` has the guards of `expr` itself.
    fn attach_one(
        &mut self,
        builder: &mut PlanBuilder,
        plan: &mut Plan,
        stand_in: Column,
        expr: &mut Expr,
        around: &[Expr],
    ) -> Result<()> {
        let value = match self.by_stand_in.remove(&stand_in).expect("it is a stand-in") {
            Subquery::Attached(value) => value,
            Subquery::Pending { plan: mut rows, mut kind } => {
                if !matches!(kind, SubqueryKind::Scalar(_)) && !is_affirmed(expr, stand_in, true) {
                    rows = builder.feeding_nothing(rows);
                }
                let mut guards = around.to_vec();
                find_guards(expr, stand_in, &mut guards);
                self.guard_what_is_read(builder, plan, &mut rows, &mut kind, &guards)?;
                if let Some(asked) = kind.expr_mut() {
                    for inner in self.stand_ins(asked) {
                        self.attach_one(builder, plan, inner, asked, &guards)?;
                    }
                }
                guard_from_further_out(&mut rows, plan, &guards);
                let switches = self.correlation_switches(plan, &rows);
                let is_traced = builder.is_for_tracing && matches!(kind, SubqueryKind::Scalar(_));
                let mut decorrelator = match can_fail(&rows, &mut kind) || is_traced {
                    true => Decorrelator::guarded_by(builder, plan, guards, self.first_switch),
                    false => Decorrelator::new(builder),
                };
                decorrelator.answer_for_each_setting(plan, rows, kind, &switches)?
            }
        };
        substitute(expr, &BTreeMap::from([(stand_in, builder.copy_expr(&value)?)]));
        self.by_stand_in.insert(stand_in, Subquery::Attached(value));
        Ok(())
    }

    /// Has a guarded subquery read, for each column of `plan` with a recipe, one that is computed only behind the guards.
    fn guard_what_is_read(
        &mut self,
        builder: &mut PlanBuilder,
        plan: &mut Plan,
        rows: &mut Plan,
        kind: &mut SubqueryKind,
        guards: &[Expr],
    ) -> Result<()> {
        if guards.is_empty() {
            return Ok(());
        }
        let mut read = kind.expr_mut().map(|asked| asked.columns()).unwrap_or_default();
        rows.walk(&mut |node| read.extend(node.exprs().into_iter().flat_map(Expr::columns)));
        for column in plan.columns().into_iter().filter(|column| read.contains(column)) {
            let Some(value) = self.follow(builder, plan, column, Use::InGuardedSubquery)? else { continue };
            let decorrelator = Decorrelator::guarded_by(builder, plan, guards.to_vec(), self.first_switch);
            let mut value = decorrelator.only_if_guarded(value);
            *plan = self.attach(builder, plan.take(), [&mut value])?;
            let guarded = BTreeMap::from([(column, builder.compute(plan, value).into())]);
            rows.walk_mut(&mut |node| node.exprs_mut().into_iter().for_each(|expr| substitute(expr, &guarded)));
            kind.expr_mut().into_iter().for_each(|asked| substitute(asked, &guarded));
        }
        Ok(())
    }

    /// Attaches each subquery of an outer join's conditions to the `kept` side if it reads only that one. Any other goes
    /// to the `padded` side, which may thereby come to depend on the kept one.
    pub fn attach_to_sides(
        &mut self,
        builder: &mut PlanBuilder,
        kept: &mut Plan,
        padded: &mut Plan,
        on: &mut [Expr],
    ) -> Result<()> {
        // PostgreSQL tests the conditions without a subquery first.
        let is_true = |condition: &Expr| boolean_call(Function::Same, vec![condition.clone(), true.into()]);
        let is_plain = |condition: &&Expr| !self.has_subquery(condition) && !condition.can_fail();
        let guards: Vec<_> = on.iter().filter(is_plain).map(is_true).collect();
        for condition in on {
            for column in self.stand_ins(condition) {
                let mut read = Columns::new();
                self.visit_subqueries(&column.into(), &mut |expr, _| read.extend(expr.columns()));
                let reads = |side: &Plan| side.columns().iter().any(|column| read.contains(column));
                let side = if reads(kept) && !reads(padded) { &mut *kept } else { &mut *padded };
                self.attach_one(builder, side, column, condition, &guards)?;
            }
        }
        Ok(())
    }

    /// The rows that meet all conditions. Those without a subquery are tested first.
    pub fn filter(&mut self, builder: &mut PlanBuilder, mut plan: Plan, mut conditions: Vec<Expr>) -> Result<Plan> {
        let usage = if conditions.len() > 1 { Use::Guarded } else { Use::EveryRow };
        for condition in &mut conditions {
            self.follow_recipes(builder, &mut plan, condition, usage)?;
        }
        let later: Vec<_> = conditions.extract_if(.., |condition| self.has_subquery(condition)).collect();
        let mut plan = plan.filter(conditions);
        for mut condition in later {
            plan = match self.take_membership(&plan, &condition) {
                Some((rows, mut kind, wanted)) => {
                    let plan = self.attach(builder, plan, kind.expr_mut())?;
                    Decorrelator::new(builder).filter_by_membership(plan, rows, kind, wanted)?
                }
                None => self.attach(builder, plan, [&mut condition])?.filter(vec![condition]),
            };
        }
        Ok(plan)
    }

    /// The subquery, if the condition is just `[NOT] EXISTS` or `[NOT] IN`, and the answer that lets a row pass.
    fn take_membership(&mut self, outer: &Plan, mut condition: &Expr) -> Option<(Plan, SubqueryKind, bool)> {
        let mut wanted = true;
        while let Expr::Call { function: Function::Not, args, .. } = condition {
            (condition, wanted) = (&args[0], !wanted);
        }
        let Expr::Column(column) = condition else { return None };
        let Subquery::Pending { plan: rows, .. } = self.by_stand_in.get(column)? else { return None };
        if !self.correlation_switches(outer, rows).is_empty() {
            return None;
        }
        let subquery = self.by_stand_in.get_mut(column)?;
        match std::mem::replace(subquery, Subquery::Attached(wanted.into())) {
            Subquery::Pending { plan, kind: kind @ (SubqueryKind::Exists | SubqueryKind::Any(_)) } => {
                Some((plan, kind, wanted))
            }
            other => {
                *subquery = other;
                None
            }
        }
    }

    /// The switches on the equalities that tie a subquery to the rows of `plan`. `$switch OR a = b` is no key to hash
    /// on, so the subquery is better planned for each setting of these.
    fn correlation_switches(&self, plan: &Plan, rows: &Plan) -> Vec<Expr> {
        let Some(first_switch) = self.first_switch else { return Vec::new() };
        let (outer, mut switches) = (plan.columns(), Vec::new());
        // All of the plans run, and none may fail on account of another's setting.
        let mut can_fail = false;
        rows.walk(&mut |node| {
            can_fail |= matches!(node, Plan::Aggregate { .. }) && node.exprs().into_iter().any(fails_on_rows);
            let Plan::Filter { conditions, .. } = node else { return };
            for condition in conditions {
                can_fail |= fails_on_rows(condition);
                if let Expr::Call { function: Function::Or, args, .. } = condition
                    && let [switch @ Expr::Parameter(index, _), Expr::Call { function: Function::Equal, .. }] =
                        &args[..]
                    && *index >= first_switch
                    && condition.columns().iter().any(|column| outer.contains(column))
                    && !switches.contains(switch)
                {
                    switches.push(switch.clone());
                }
            }
        });
        switches.truncate(if can_fail || !depends(rows, &outer) { 0 } else { MAX_SPLITS });
        switches
    }
}

/// Whether a subquery may raise an error for one outer row and not for another.
fn can_fail(rows: &Plan, kind: &mut SubqueryKind) -> bool {
    kind.expr_mut().is_some_and(|asked| fails_on_rows(asked))
        || rows.contains(&|node| node.operator_can_fail(&fails_on_rows))
}

fn may_have_two_rows(rows: &Plan, kind: &SubqueryKind) -> bool {
    matches!(kind, SubqueryKind::Scalar(_))
        && !matches!(without_projection(rows.clone()), Plan::Aggregate { keys, .. } if keys.is_empty())
}

/// Whether the expression reads the column anywhere under an even number of `NOT`s, if it stands under one that `is_even`.
fn is_affirmed(expr: &Expr, column: Column, is_even: bool) -> bool {
    let is_not = matches!(expr, Expr::Call { function: Function::Not, .. });
    (is_even && *expr == Expr::Column(column))
        || expr.args().iter().any(|arg| is_affirmed(arg, column, is_even != is_not))
}

/// A plan that has a row exactly when this one does.
fn without_projection(plan: Plan) -> Plan {
    without_projection_above(plan, &|_| false)
}

/// The same, down to the first operator that `stays`.
fn without_projection_above(mut plan: Plan, stays: &dyn Fn(&Plan) -> bool) -> Plan {
    /// The constants that a count may be, whether or not `WHY NOT` drops it.
    fn always(count: &Expr, test: fn(&Value) -> bool) -> bool {
        match count {
            Expr::Literal(value, _) => test(value),
            Expr::Call { function: Function::Case, args, .. } if args.len() == 3 => {
                args[1..].iter().all(|branch| always(branch, test))
            }
            _ => false,
        }
    }
    loop {
        plan = match plan {
            Plan::Extend { .. } if stays(&plan) => return plan,
            Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Sort { input, .. } => *input,
            Plan::Limit { input, offset, count }
                if always(&offset, Value::is_null)
                    && always(&count, |count| matches!(count, Value::Null | Value::Int(1..))) =>
            {
                *input
            }
            other => return other,
        }
    }
}
