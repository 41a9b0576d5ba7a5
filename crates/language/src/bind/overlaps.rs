//! `(start, end) OVERLAPS (start, end)`, as comparisons. Either end may be an interval.

use exact::{Code, Error, Expr, Function, Result, Type};
use sqlparser::ast;

use super::Binder;
use super::aggregate::no_such_function;
use super::typing::{Operand, common_type};
use crate::build::expr::is_null;

impl Binder<'_> {
    pub(super) fn overlaps(&mut self, left: &ast::Expr, right: &ast::Expr) -> Result<Expr> {
        let wrong = |side| {
            Error::new(Code::SYNTAX, format!("wrong number of parameters on {side} side of OVERLAPS expression"))
        };
        let left: [Operand; 2] = self.row(left)?.try_into().map_err(|_| wrong("left"))?;
        let right: [Operand; 2] = self.row(right)?.try_into().map_err(|_| wrong("right"))?;
        let types = Vec::from_iter(left.iter().chain(&right).filter_map(Operand::ty));
        let moments = || types.iter().copied().filter(|ty| *ty != Type::Interval);
        let ty = match common_type(moments(), "OVERLAPS") {
            // PostgreSQL has no form for dates. Only where an interval is added does it show that they become instants.
            Ok(Type::Date) if types.contains(&Type::Interval) => Type::Timestamptz,
            _ if moments().next().is_none() => Type::Timestamptz,
            Ok(ty) if ty.is_moment() || ty == Type::Time => ty,
            _ => {
                return Err(no_such_function("overlaps", &Vec::from_iter(types.iter().map(|ty| ty.name())).join(", ")));
            }
        };
        let ([start, end], [other_start, other_end]) = (self.period(left, ty)?, self.period(right, ty)?);
        let mut test = |function: Function, sides: [&Expr; 2]| {
            Expr::call(function, sides.into_iter().map(|side| self.builder.copy_expr(side)).collect::<Result<_>>()?)
        };
        // The second test of each pair adds nothing, but for the NULL of an end that is not known.
        let branches = vec![
            test(Function::Greater, [&start, &other_start])?,
            Expr::any([test(Function::Less, [&start, &other_end])?, test(Function::Less, [&end, &other_end])?]),
            test(Function::Less, [&start, &other_start])?,
            Expr::any([test(Function::Less, [&other_start, &end])?, test(Function::Less, [&other_end, &end])?]),
            Expr::any([test(Function::Equal, [&end, &other_end])?, test(Function::NotEqual, [&end, &other_end])?]),
        ];
        Expr::call(Function::Case, branches)
    }

    /// The earlier of the two and the later. If only one is known, it is the earlier.
    fn period(&mut self, [one, other]: [Operand; 2], ty: Type) -> Result<[Expr; 2]> {
        let (dates, one) = (self.typing.dates, self.typing.typed(one, ty)?);
        if one.ty() == Type::Interval {
            return Err(no_such_function("overlaps", "interval, …"));
        }
        let one = dates.cast(one, ty)?;
        let other = match self.typing.typed(other, ty)? {
            length if length.ty() == Type::Interval => dates.call(Function::Add, vec![one.clone(), length])?,
            moment => dates.cast(moment, ty)?,
        };
        let both = vec![one, other];
        let is_open = Expr::any(both.iter().cloned().map(is_null));
        let later = vec![is_open, Expr::null(ty), Expr::call(Function::Greatest, both.clone())?];
        Ok([Expr::call(Function::Least, both)?, Expr::call(Function::Case, later)?])
    }
}
