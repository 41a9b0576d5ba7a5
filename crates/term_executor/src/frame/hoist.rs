//! Moves work from a frame's many rows to its dimensions' few.
//!
//! An expression whose columns all lie in one dimension is computed there. Arithmetic over several is left to a kernel.
//! What no kernel can do is tabulated over the [digits](super::digits) of its arguments. So
//!
//! ```text
//! CASE WHEN kind = 'local' OR call_id < 5000 THEN 'free' ELSE band END
//! ```
//!
//! is computed for (false, true) × the bands, and what is left for a term is to work out its code in that table.
//!
//! A dimension may hold rows that no term reaches, or that a `CASE` would have spared. So where computing fails, the
//! expression is not hoisted: the rows that really reach it then decide whether there is an error.

use exact::{Column, Expr, Function, Type, Value};

use super::Frame;
use crate::context::Context;

impl Frame {
    /// The same expression, with each largest part that a dimension can compute replaced by a column there.
    pub fn hoist(&mut self, expr: &Expr, context: &mut Context) -> Expr {
        let mut expr = expr.clone();
        for (column, value) in &self.deferred {
            expr.replace(&mut |part| (*part == Expr::Column(*column)).then(|| value.clone()));
        }
        self.fold_constants(&mut expr);
        self.hoist_parts(&mut expr, false, context);
        self.fold_constants(&mut expr);
        expr
    }

    /// A quotient that is rounded or compared further up stays where it is, since floats make light work of it there.
    fn hoist_parts(&mut self, expr: &mut Expr, is_rounded: bool, context: &mut Context) {
        let stays = expr.args().is_empty() || (is_rounded && expr.is_quotient() && !expr.can_fail());
        if !stays && let Some(column) = self.compute_in_dimension(expr, context) {
            *expr = column.into();
        } else if let Expr::Call { args, ty, .. } = expr {
            let (is_rounded, dimensions) = (is_rounded || *ty != Type::Numeric, self.dimensions.len());
            args.iter_mut().for_each(|arg| self.hoist_parts(arg, is_rounded, context));
            let column = match expr.call_suits_kernels() {
                false => self.tabulate(expr, context),
                true if !stays && dimensions < self.dimensions.len() => self.compute_in_dimension(expr, context),
                true => None,
            };
            column.into_iter().for_each(|column| *expr = column.into());
        }
    }

    fn fold_constants(&self, expr: &mut Expr) {
        expr.replace(&mut |part| self.constant_part(part).map(|value| Expr::Literal(value, part.ty())));
        // Simplifying drops branches, and must not drop an error with them.
        expr.replace(&mut |part| (!part.can_fail()).then(|| part.clone().simplify().ok()).flatten());
    }

    /// The value of an expression that the frame's columns show to be the same in all rows.
    fn constant_part(&self, part: &Expr) -> Option<Value> {
        match part {
            Expr::Column(column)
                if column.ty == Type::Bool
                    && let Some(index) = self.dimension_of(*column) =>
            {
                let vector = self.dimensions[index].1.source(*column).filter(|vector| vector.validity().is_none())?;
                let truths = vector.truths().count_set_bits();
                (truths == 0 || truths == vector.len).then_some(Value::Bool(truths > 0))
            }
            Expr::Column(column) => self.constant(*column).cloned(),
            Expr::Call { function: Function::IsNull, args, .. } if let [Expr::Column(column)] = args[..] => {
                self.is_never_null(column).then_some(Value::Bool(false))
            }
            _ => None,
        }
    }

    pub(super) fn known(&self, expr: &Expr) -> Option<Column> {
        self.hoisted.iter().find(|(known, _)| known == expr).map(|(_, column)| *column)
    }

    /// A column with the expression's values, if all that it reads lies in one dimension.
    fn compute_in_dimension(&mut self, expr: &Expr, context: &mut Context) -> Option<Column> {
        self.known(expr).or_else(|| {
            let columns = expr.columns();
            let home = self.dimension_of(*columns.first()?)?;
            let table = Some(&mut self.dimensions[home].1).filter(|table| table.has_all(&columns))?;
            let column = table.compute(expr.clone(), &mut context.fresh).ok()?;
            self.hoisted.push((expr.clone(), column));
            context.trace.hoisted += 1;
            Some(column)
        })
    }

    /// A column with a call's values, if its arguments have few combinations.
    fn tabulate(&mut self, call: &Expr, context: &mut Context) -> Option<Column> {
        if let Some(column) = self.known(call) {
            return Some(column);
        }
        let mut expr = call.clone();
        if let Some(branch) = branch_of(call) {
            expr = by_branch(call, self.in_dimension(&branch, context)?);
        }
        let Expr::Call { args, .. } = &mut expr else { return None };
        for arg in args {
            if arg.columns().iter().any(|column| self.dimension_of(*column).is_none()) {
                *arg = self.in_dimension(arg, context)?.into();
            }
        }
        let columns = Some(Vec::from_iter(expr.columns())).filter(|columns| !columns.is_empty())?;
        let (_, names) = self.unite(&columns, context)?;
        expr.replace(&mut |part| Some(names[columns.iter().position(|own| *part == (*own).into())?].into()));
        let column = self.compute_in_dimension(&expr, context)?;
        self.hoisted.push((call.clone(), column));
        Some(column)
    }

    /// For a value that every row computes. If it is a `CASE` that no kernel can do, and whose conditions may fail, the
    /// choice of the branch becomes a step, so that the rest can be tabulated.
    pub(super) fn with_branch_step(&mut self, value: Expr, context: &mut Context) -> Expr {
        let is_wanted = !value.call_suits_kernels() && value.can_fail();
        let Some(branch) = is_wanted.then(|| branch_of(&value)).flatten() else { return value };
        let branch = self.bind(&branch, context);
        self.hoist(&by_branch(&value, branch), context)
    }
}

fn branch_number(branch: usize) -> Expr {
    Expr::Literal(Value::Int(branch as i64), Type::Int4)
}

/// The number of the branch that a `CASE` takes.
fn branch_of(case: &Expr) -> Option<Expr> {
    let Expr::Call { function: Function::Case, args, .. } = case else { return None };
    let mut args = args.clone();
    args.chunks_mut(2).enumerate().for_each(|(number, branch)| branch[branch.len() - 1] = branch_number(number));
    Some(Expr::Call { function: Function::Case, args, ty: Type::Int4 })
}

/// The same `CASE`, going by a column with that number.
fn by_branch(case: &Expr, branch: Column) -> Expr {
    let mut args = case.args().to_vec();
    for (number, [when, _]) in args.as_chunks_mut().0.iter_mut().enumerate() {
        *when =
            Expr::Call { function: Function::Equal, args: vec![branch.into(), branch_number(number)], ty: Type::Bool };
    }
    Expr::Call { function: Function::Case, args, ty: case.ty() }
}
