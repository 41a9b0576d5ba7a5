//! An aggregate over a join with a few candidates for each row, in one pass.
//!
//! If a row's group does not depend on its partner, then all of its candidates go to the same group, and can be added up
//! before they do. With three tiers,
//!
//! ```text
//! sum(rate * (least(up_to, litres) - over))   →   sum(share₁ + share₂ + share₃)
//! ```
//!
//! where a share is zero unless its candidate meets the conditions. The operators between the join and the aggregate are
//! written out once for each candidate. So the rows are read once, and each group is made once.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use algebra::{JoinKind, Plan};
use exact::{Aggregate, Column, Expr, Fold, Function, Result, Type, Value, Vector};

use super::Aggregation;
use crate::context::Context;
use crate::frame::Frame;
use crate::separate::Partitioned;
use crate::table::{Columns, Table};

/// Every row pays for as many candidates as any has. With more, it is cheaper to find the rows of each.
pub const UNROLLED_MAX: usize = 16;

/// Takes an aggregate's parts.
type PartSink<'a> = &'a mut dyn FnMut(Table, &mut Context) -> Result<()>;

/// One of each row's possible partners.
pub struct Candidate {
    /// Whether it is a partner. It is never NULL.
    pub meets: Expr,
    /// Its own values of the right side's columns. They mean nothing unless it `meets`.
    pub values: BTreeMap<Column, Expr>,
}

/// An aggregate that can take the candidates of the join below it side by side.
pub struct Unrolling<'a> {
    aggregation: &'a Aggregation<'a>,
    /// The `Extend`s and `Filter`s between the two, from the join up.
    steps: Vec<&'a Plan>,
    sink: RefCell<PartSink<'a>>,
    has_yielded: Cell<bool>,
}

impl<'a> Unrolling<'a> {
    /// None unless the aggregate's input rests on a join whose partners decide no key.
    pub fn of(
        aggregation: &'a Aggregation<'a>,
        (mut plan, read): (&'a Plan, &Columns),
        sink: PartSink<'a>,
    ) -> Option<Unrolling<'a>> {
        let (mut steps, mut read) = (vec![], read.clone());
        while let Plan::Keep { input, .. } | Plan::Extend { input, .. } | Plan::Filter { input, .. } = plan {
            let is_needed = match plan {
                Plan::Extend { column, value, .. } => read.contains(column) || value.can_fail(),
                _ => matches!(plan, Plan::Filter { .. }),
            };
            if is_needed {
                read.extend(plan.reads());
                steps.push(plan);
            }
            plan = input;
        }
        steps.reverse();
        let Plan::Join { kind: JoinKind::Inner | JoinKind::Left, right, .. } = plan else { return None };
        let mut varying = Columns::from_iter(right.columns());
        for step in &steps {
            if !step.reads().is_disjoint(&varying) {
                varying.extend(step.defines());
            }
        }
        let is_combined = |(_, own): &(Column, Aggregate)| match own.fold {
            Fold::Count => true,
            Fold::Sum => own.argument.ty().is_number(),
            Fold::Min | Fold::Max => !own.ty.has_synonyms(),
        };
        let suits = aggregation.parts_are_rows() && aggregation.aggregates.iter().all(is_combined);
        (suits && aggregation.keys.is_disjoint(&varying)).then(|| Unrolling {
            aggregation,
            steps,
            sink: sink.into(),
            has_yielded: false.into(),
        })
    }

    pub fn has_yielded(&self) -> bool {
        self.has_yielded.get()
    }

    /// Aggregates each row of a frame with those of its candidates that meet the conditions. False if it has not, since
    /// there may be no room for all of the groups at once.
    pub fn add(&self, mut frame: Frame, mut candidates: Vec<Candidate>, context: &mut Context) -> Result<bool> {
        let Aggregation { keys, aggregates, .. } = self.aggregation;
        if !context.has_room(frame.live_rows(), keys.len() + aggregates.len()) {
            return Ok(false);
        }
        candidates.iter_mut().for_each(|own| own.meets = frame.bind(&own.meets, context).into());
        let mut is_filtered = false;
        for step in &self.steps {
            if step.reads().iter().any(|column| candidates[0].values.contains_key(column)) {
                candidates.iter_mut().for_each(|own| own.take_in(step, &mut frame, context));
                is_filtered &= !matches!(step, Plan::Filter { .. });
                continue;
            }
            // What may fail must see no row that has no partner.
            if step.exprs().into_iter().any(Expr::can_fail) && !std::mem::replace(&mut is_filtered, true) {
                frame.filter(&any(candidates.iter().map(|own| own.meets.clone())), context);
            }
            match step {
                Plan::Extend { column, value, .. } => frame.extend(*column, value, context),
                _ => step.exprs().into_iter().for_each(|condition| frame.filter(condition, context)),
            }
        }
        if !is_filtered {
            frame.filter(&any(candidates.iter().map(|own| own.meets.clone())), context);
        }
        let mut combined = vec![];
        for (column, aggregate) in *aggregates {
            combined.push((*column, aggregate.merge(of_all(aggregate, &candidates, &mut frame, context)?)));
        }
        context.trace.unrolled_joins += 1;
        let mut part = Aggregation::new(&Vec::from_iter(keys.iter().copied()), &combined, &mut context.fresh)
            .part(frame, context)?;
        // A sum of no counts is NULL.
        for (column, _) in aggregates.iter().filter(|(_, own)| keys.is_empty() && own.fold == Fold::Count) {
            let counts = part.columns.iter_mut().filter(|(own, count)| own == column && count.is_null(0));
            counts.for_each(|(_, count)| *count = Vector::constant(Value::Int(0), column.ty, 1));
        }
        self.has_yielded.set(true);
        self.sink.borrow_mut()(part, context).map(|()| true)
    }
}

impl Candidate {
    /// The same expression over its own values.
    pub fn own(&self, expr: &Expr) -> Expr {
        let mut expr = expr.clone();
        expr.replace(&mut |part| if let Expr::Column(column) = part { self.values.get(column).cloned() } else { None });
        expr
    }

    fn take_in(&mut self, step: &Plan, frame: &mut Frame, context: &mut Context) {
        if let Plan::Extend { column, value, .. } = step {
            let (own, name) = (self.own(value), context.fresh.column(column.ty));
            let own = if own.can_fail() { choose(self.meets.clone(), own, Expr::null(column.ty)) } else { own };
            frame.extend(name, &own, context);
            self.values.insert(*column, name.into());
        } else {
            let conditions = [self.meets.clone()].into_iter().chain(step.exprs().into_iter().map(|it| self.own(it)));
            self.meets = frame.bind(&all_in_turn(conditions), context).into();
        }
    }
}

/// What an aggregate makes of one row's partners, of which there is at least one.
fn of_all(aggregate: &Aggregate, candidates: &[Candidate], frame: &mut Frame, context: &mut Context) -> Result<Expr> {
    let ty = aggregate.argument.ty();
    let argument = match aggregate.fold {
        Fold::Min | Fold::Max => {
            let own = |own: &Candidate| choose(own.meets.clone(), own.own(&aggregate.argument), Expr::null(ty));
            let function = if aggregate.fold == Fold::Min { Function::Least } else { Function::Greatest };
            return Ok(Expr::Call { function, args: candidates.iter().map(own).collect(), ty });
        }
        Fold::Count => Aggregate { ty: Type::Int4, ..aggregate.clone() }.of_one_row()?,
        Fold::Sum => aggregate.argument.clone(),
    };
    // Decimals cannot overflow on the way to a sum that fits.
    let ty = argument.ty().as_numeric();
    let (argument, zero) = (argument.cast(ty)?, Expr::integer(0).cast(ty)?.simplify()?);
    let (mut shares, mut are_null, mut are_missing) = (vec![], vec![], vec![]);
    for candidate in candidates {
        let share = context.fresh.column(ty);
        frame.extend(share, &choose(candidate.meets.clone(), candidate.own(&argument), zero.clone()), context);
        let is_null = Expr::call(Function::IsNull, vec![share.into()])?;
        shares.push(Expr::Call { function: Function::Coalesce, args: vec![share.into(), zero.clone()], ty });
        are_missing.push(choose(candidate.meets.clone(), is_null.clone(), true.into()));
        are_null.push(is_null);
    }
    let first = shares.remove(0);
    let sum = shares.into_iter().try_fold(first, |sum, share| Expr::call(Function::Add, vec![sum, share]))?;
    // The first condition follows from the others. It lets a kernel see that a sum of what is never NULL is not either.
    let is_null = all_in_turn([any(are_null)].into_iter().chain(are_missing));
    Ok(choose(is_null, Expr::null(sum.ty()), sum))
}

fn choose(when: Expr, then: Expr, otherwise: Expr) -> Expr {
    Expr::Call { function: Function::Case, ty: then.ty(), args: vec![when, then, otherwise] }
}

/// Whether all are true. Unlike `AND`, it tests nothing more once a condition is NULL, and is never NULL itself.
pub fn all_in_turn(conditions: impl DoubleEndedIterator<Item = Expr>) -> Expr {
    conditions.rfold(true.into(), |rest, condition| choose(condition, rest, false.into()))
}

/// Whether one of some truths holds. Whether there is an error must not depend on their order, so all are tested.
pub fn any(truths: impl IntoIterator<Item = Expr>) -> Expr {
    let mut args = Vec::from_iter(truths);
    if args.len() == 1 { args.remove(0) } else { Expr::Call { function: Function::Greatest, args, ty: Type::Bool } }
}
