//! `trace()`: what each filter and join does to the rows that would feed some rows of the result.
//!
//! The question is carried down the query, from operator to operator, until it is one about the rows of each table
//! (`wanted`). On the way back up, each marked operator gets a plan that counts its rows (`count`).
//!
//! ```text
//! calls c JOIN prices r USING (kind) JOIN customers cu USING (customer_id)       cu.region = 'North'
//!
//! USING (kind)          counts the calls whose customer is in the North, although they have not met that customer yet
//! ```
//!
//! A value that the question names for a key of an inner join holds for both sides. So a question about one customer
//! comes down to a few rows of each table, which are read once, and also finds the calls of a customer who has no row.

mod count;
mod keys;
mod partners;
mod wanted;

use std::collections::HashMap;

use algebra::build::unless_failing;
use algebra::{Fresh, JoinKind, Plan, Source};
use exact::{Aggregate, Expr, Fold, Function, Result, Type, Value};
use language::{Mark, OperatorKind, Traceable};
use provenance::across;

pub use self::count::{Count, Tally, fields};
use self::count::{Fates, number};
use self::keys::{carry_keys, conjuncts, links_and_filters, spelled_keys};
use self::wanted::{Wanted, beside, brought, is_over, renaming, substitute};

/// The plans for one question.
pub struct Trace<'a> {
    query: &'a Traceable,
    /// Of the declared parameters.
    values: &'a [Value],
    goal: Goal,
    fresh: Fresh,
    /// In the order in which rows meet the operators.
    pub counts: Vec<Count<'a>>,
    /// The filtered scans that the counts read, each as `Source::Terms` of its place.
    pub scans: Vec<Plan>,
}

/// What a trace does to avoid errors on rows that the query drops. Each is tried only if the one before it fails.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Care {
    None,
    /// To the question, a value that fails is NULL.
    SparesValues,
    /// A row belongs only where a partner does that the query keeps, and no key that can fail is computed early.
    KeepsGuards,
    /// And a conjunct that can fail waits for its guard.
    TestsFallibleLast,
    /// And whatever still fails is NULL, as the list of a row does that the query's `WHERE` drops before the join to that list.
    SparesAll,
}

#[derive(Clone, Copy, PartialEq)]
enum Goal {
    Operators(Care),
    /// Every operator is relaxed, and the right rows of each join are counted.
    Partners,
}

/// The value, but NULL where it would fail. An equality stays one, so that it can still be a join's key.
fn spared(value: Expr) -> Expr {
    match value {
        Expr::Call { function: function @ (Function::And | Function::Equal | Function::Same), args, ty } => {
            Expr::Call { function, args: args.into_iter().map(spared).collect(), ty }
        }
        value if value.can_fail() => unless_failing(value),
        value => value,
    }
}

impl<'a> Trace<'a> {
    /// The question numbers the query's columns by their position.
    pub fn of_operators(query: &'a Traceable, values: &'a [Value], question: &Expr, care: Care) -> Result<Self> {
        Trace::new(query, values, question, Goal::Operators(care))
    }

    /// For each join whose right side the question narrows: how many rows are left there, and how many have no partner.
    pub fn of_partners(query: &'a Traceable, values: &'a [Value], question: &Expr) -> Result<Self> {
        Trace::new(query, values, question, Goal::Partners)
    }

    fn new(query: &'a Traceable, values: &'a [Value], question: &Expr, goal: Goal) -> Result<Self> {
        let mut trace =
            Trace { query, values, goal, fresh: Fresh::after([&query.plan]), counts: vec![], scans: vec![] };
        trace.rows(&query.plan, Wanted::meeting(conjuncts(crate::over(question, &query.plan.columns()))))?;
        Ok(trace)
    }

    /// The expression as the query has it under the scenario.
    fn plain(&self, expr: &Expr) -> Expr {
        let mut expr = self.query.mark_in(expr).map_or(expr, |(_, _, conjunct)| conjunct).clone();
        expr.replace(&mut |part| match part {
            Expr::Parameter(place, ty) => {
                Some(Expr::Literal(self.values.get(*place).cloned().unwrap_or(Value::Bool(false)), *ty))
            }
            _ => None,
        });
        if self.goal == Goal::Operators(Care::SparesAll) { spared(expr) } else { expr }
    }

    /// One of the query's values as the question reads it, which is also on rows that the query drops first.
    fn as_asked(&self, value: Expr) -> Expr {
        if !value.can_fail() || !matches!(self.goal, Goal::Operators(care) if care >= Care::SparesValues) {
            return value;
        }
        unless_failing(value)
    }

    fn unmarked(&self, plan: &Plan) -> Plan {
        let mut plan = plan.clone();
        plan.walk_mut(&mut |node| node.exprs_mut().into_iter().for_each(|expr| *expr = self.plain(expr)));
        plan
    }

    /// The right side of a join, for any left rows. A subquery has a copy of those that get to it, which gives way to their values.
    fn for_any_rows(&self, right: &Plan, on: &[Expr]) -> Plan {
        let mut right = right.clone();
        for (number, values, _) in on.iter().filter_map(|condition| self.query.mark_in(condition)) {
            right.walk_mut(&mut |node| {
                if let Plan::Filter { input, conditions } = node
                    && conditions.iter().any(|it| self.query.mark_in(it).is_some_and(|(own, ..)| own == number))
                {
                    let row = values.iter().map(|value| (*value).clone()).collect();
                    *node = Plan::Values { columns: input.columns(), rows: vec![row] };
                }
            });
        }
        self.unmarked(&right)
    }

    /// The mark and its keys, if the condition is that of a join, or else of a filter.
    fn mark(&self, condition: &Expr, of_join: bool) -> Option<(&'a Mark, Vec<Expr>)> {
        let (number, keys, _) = self.query.mark_in(condition)?;
        let mark = self.query.marks.get(number)?;
        let keys = keys.into_iter().map(|key| self.plain(key)).collect();
        ((mark.operator.kind == OperatorKind::Join) == of_join).then_some((mark, keys))
    }

    /// The plan's rows that are wanted. Its operators are counted.
    fn rows(&mut self, plan: &Plan, mut wanted: Wanted) -> Result<Plan> {
        Ok(match plan {
            Plan::Scan { .. } => {
                let columns = plan.columns();
                let own = Vec::from_iter(wanted.conditions.extract_if(.., |condition| is_over(condition, &columns)));
                let mut rows = plan.clone();
                if !own.is_empty() {
                    let source = Source::Terms(self.scans.len() as u32);
                    self.scans.push(rows.filter(own));
                    rows = Plan::Scan { source, columns: columns.into_iter().enumerate().collect() };
                }
                wanted.among(rows, None, &mut self.fresh)
            }
            Plan::Values { .. } | Plan::Vary { .. } | Plan::Recursion { .. } => {
                wanted.among(self.unmarked(plan), None, &mut self.fresh)
            }
            Plan::Sort { input, .. } => self.rows(input, wanted)?,
            Plan::Keep { input, columns } => self.rows(input, wanted)?.keep(columns.clone()),
            Plan::Extend { input, column, value } => {
                let value = self.plain(value);
                self.rows(input, wanted.with(&HashMap::from([(*column, self.as_asked(value.clone()))])))?
                    .extend(*column, value)
            }
            Plan::Filter { input, conditions } => self.filtered(input, conditions, wanted)?,
            Plan::Join { kind, left, right, on } => self.joined(*kind, [left, right], on, wanted)?,
            Plan::Union { inputs, columns } => {
                let of_input =
                    |input: &Plan| self.rows(input, wanted.clone().with(&renaming(columns, &input.columns())));
                Plan::Union { inputs: inputs.iter().map(of_input).collect::<Result<_>>()?, columns: columns.clone() }
            }
            Plan::Aggregate { input, .. }
            | Plan::Window { input, .. }
            | Plan::Series { input, .. }
            | Plan::Limit { input, .. } => self.computed(plan, input, wanted)?,
        })
    }

    /// For an operator that makes its rows from several, or several from one.
    fn computed(&mut self, plan: &Plan, input: &Plan, mut wanted: Wanted) -> Result<Plan> {
        let keys = if let Plan::Aggregate { keys, .. } = plan { keys.clone() } else { input.columns() };
        let mut operator = self.unmarked(plan);
        for (shown, key) in spelled_keys(plan) {
            let on_values =
                wanted.conditions.iter_mut().filter(|condition| !condition.tells_synonyms_apart(&shown.into()));
            on_values.for_each(|condition| substitute(condition, &renaming(&[shown], &[key])));
        }
        if self.goal == Goal::Partners {
            wanted.conditions.retain(|condition| is_over(condition, &keys));
        }
        let below = wanted.clone().before_computing(operator.clone(), &keys, &mut self.fresh);
        let rows = self.rows(input, below)?;
        // A group is wanted whole or not at all, but a window and a limit depend on rows that are not wanted.
        let is_narrowed = matches!(plan, Plan::Aggregate { .. } | Plan::Series { .. }) && !keys.is_empty();
        if is_narrowed || self.goal == Goal::Partners {
            *operator.inputs_mut().remove(0) = rows;
        }
        Ok(match operator {
            Plan::Limit { input, .. } if self.goal == Goal::Partners => *input,
            _ => wanted.among(operator, is_narrowed.then_some(&keys), &mut self.fresh),
        })
    }

    fn filtered(&mut self, input: &Plan, conditions: &[Expr], wanted: Wanted) -> Result<Plan> {
        let (mut rows, mut conditions) = (self.rows(input, wanted)?, Vec::from_iter(conditions));
        if matches!(self.goal, Goal::Operators(care) if care >= Care::TestsFallibleLast) {
            conditions.sort_by_key(|condition| condition.can_fail());
        }
        for condition in conditions {
            let conjunct = self.plain(condition);
            match self.mark(condition, false) {
                Some(_) if self.goal == Goal::Partners => continue,
                Some((mark, keys)) => {
                    let becoming = Expr::call(Function::Case, vec![conjunct.clone(), number(1), number(0)])?;
                    let fates = Fates { rows: rows.clone(), keys, coming: number(1), becoming };
                    self.counts.push(fates.counted(mark, &mut self.fresh)?);
                }
                None => {}
            }
            rows = rows.filter(conjuncts(conjunct));
        }
        Ok(rows)
    }

    fn joined(
        &mut self,
        mut kind: JoinKind,
        [left, right]: [&Plan; 2],
        on: &[Expr],
        mut wanted: Wanted,
    ) -> Result<Plan> {
        let marked = on.iter().find_map(|condition| self.mark(condition, true));
        let open = self.for_any_rows(right, on);
        let on = Vec::from_iter(on.iter().map(|it| self.plain(it)).filter(|condition| *condition != true.into()));
        let care = if let Goal::Operators(care) = self.goal { care } else { Care::KeepsGuards };
        if kind == JoinKind::Inner {
            carry_keys(&mut wanted, right, &on, care);
        }
        let implied = if kind == JoinKind::Full { vec![] } else { across(&wanted.conditions, left, &on) };
        let [partner, open] = [self.unmarked(right), open].map(|rows| rows.filter(implied.clone()));
        let (links, filters) = match kind {
            JoinKind::Inner if self.goal != Goal::Partners => links_and_filters(&on, [left, right], care),
            _ => (on.clone(), vec![]),
        };
        let is_plain = kind == JoinKind::Inner && marked.as_ref().is_some_and(|(mark, _)| !mark.is_lateral);
        let undropped =
            (is_plain && care < Care::KeepsGuards).then(|| self.undropped(right, &links, &wanted)).flatten();
        let has_dropped = undropped.is_some();
        let before = match undropped.or_else(|| (is_plain && !filters.is_empty()).then(|| open.clone())) {
            Some(undropped) => self.before_dropping(wanted.clone(), [open.clone(), undropped], &links, &filters),
            None => wanted.clone().before_joining(kind, open.clone(), &links),
        };
        let ours = self.rows(left, before)?;

        let own = wanted.conditions.iter().filter(|condition| is_over(condition, &right.columns()));
        let narrowing = Vec::from_iter(own.cloned().chain(implied));
        let is_operator = |expr| self.query.mark_in(expr).is_some_and(|(number, ..)| number < self.query.marks.len());
        let mut has_marks = false;
        right.walk(&mut |node| has_marks |= node.exprs().into_iter().any(is_operator));
        let theirs = match &marked {
            None | Some((Mark { is_lateral: true, .. }, _)) if kind != JoinKind::Full => {
                // Relaxed rows need not get to a subquery as the query has it.
                let is_relaxed = self.goal == Goal::Partners && !wanted.reads().is_disjoint(&brought(kind, right));
                if is_relaxed { beside(&open, &ours, &mut self.fresh) } else { partner }
            }
            _ if kind == JoinKind::Full || (has_marks && self.goal != Goal::Partners) => {
                let mut wanted = wanted.clone();
                if kind != JoinKind::Full {
                    carry_keys(&mut wanted, left, &on, care);
                }
                self.rows(right, wanted.before_joining(kind, self.unmarked(left), &on))?
            }
            _ => self.rows(right, Wanted::meeting(narrowing.clone()))?,
        };
        match marked {
            Some((mark, keys)) if self.goal != Goal::Partners => {
                let fates =
                    self.fates(kind, [ours.clone(), theirs.clone()], [&links, &filters], keys, &wanted, has_dropped)?;
                self.counts.push(fates.counted(mark, &mut self.fresh)?);
            }
            Some((mark, _)) if kind != JoinKind::Full => {
                let has_partner = self.fresh.column(Type::Bool);
                let rows = theirs.clone().join(JoinKind::Mark(has_partner), ours.clone(), on.clone());
                let becoming = Expr::call(Function::Case, vec![has_partner.into(), number(1), number(0)])?;
                let count = Fates { rows, keys: vec![], coming: number(1), becoming }.counted(mark, &mut self.fresh)?;
                self.counts.extend((!narrowing.is_empty()).then_some(count));
                kind = JoinKind::Left;
            }
            _ => {}
        }
        let settled = (kind != JoinKind::Full).then(|| ours.columns());
        Ok(wanted.among(ours.join(kind, theirs, on), settled.as_deref(), &mut self.fresh))
    }

    /// How many rows a join makes of each of ours. Those that it cannot tell apart are joined once.
    /// If the other side `has_dropped` rows, one of ours may be wanted for a partner that is not among theirs.
    fn fates(
        &mut self,
        kind: JoinKind,
        [ours, theirs]: [Plan; 2],
        [on, filters]: [&[Expr]; 2],
        keys: Vec<Expr>,
        wanted: &Wanted,
        has_dropped: bool,
    ) -> Result<Fates> {
        let (mut read, columns) = (wanted.reads(), ours.columns());
        read.extend(on.iter().chain(filters).chain(&keys).flat_map(Expr::columns));
        let telling = read.into_iter().filter(|column| columns.contains(column)).collect();
        let [coming, becoming, is_partner] = [Type::Int8, Type::Int8, Type::Bool].map(|ty| self.fresh.column(ty));
        let has_rows = Expr::call(Function::Greater, vec![coming.into(), number(0)])?;
        let alike = ours.aggregate(telling, vec![(coming, Aggregate::count_rows())]).filter(vec![has_rows]);
        let (outer, made) = match kind {
            JoinKind::Inner => {
                let passing = vec![Expr::all(filters.to_vec()), is_partner.into(), Expr::null(Type::Bool)];
                (JoinKind::Left, Aggregate::new(Fold::Count, Expr::call(Function::Case, passing)?.simplify()?, false)?)
            }
            _ => (kind, Aggregate::count_rows()),
        };
        let columns = alike.columns();
        let pairs = alike.clone().join(outer, theirs.extend(is_partner, true.into()), on.to_vec());
        let pairs = wanted.among(pairs, (kind != JoinKind::Full).then_some(&columns), &mut self.fresh);
        let rows = if has_dropped {
            let found = self.fresh.column(Type::Int8);
            let both = [&columns[..], &[found]].concat();
            let inputs = [pairs.aggregate(columns.clone(), vec![(found, made)]), alike.extend(found, number(0))];
            let inputs = inputs.map(|rows| rows.keep(both.clone()).renumbered(&mut self.fresh)).into();
            let most = Aggregate::new(Fold::Max, found.into(), false)?;
            Plan::Union { inputs, columns: both }.aggregate(columns, vec![(becoming, most)])
        } else {
            pairs.aggregate(columns, vec![(becoming, made)])
        };
        Ok(Fates { rows, keys, coming: coming.into(), becoming: becoming.into() })
    }
}
