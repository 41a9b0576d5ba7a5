//! Respelling an aggregate's argument so that more of it multiplies out.
//!
//! Each rule keeps the value, the places and the errors of every row.

use exact::{Expr, Function, Numeric, Result, Type, Value};

use super::distribute::{Distributor, Kind, is_condition, null_tests};
use super::polynomial::{factors, is_ring_operation, product};
use super::quotients::is_quotient;
use crate::build::{choose, is_null};

/// A test for NULL copies the conditions inside its operand, which may be such tests themselves.
const NULL_TEST_NODES_MAX: usize = 200;

impl Distributor<'_, '_> {
    /// The same expression, of the same type or of a wider one with the same scale.
    pub(super) fn respelled(&self, expr: &Expr) -> Result<Expr> {
        use Function::*;
        let (Kind::Mixed, Expr::Call { function, args: old, ty }) = (self.kind(expr), expr) else {
            return Ok(expr.clone());
        };
        let args: Vec<Expr> = old.iter().map(|arg| self.respelled(arg)).collect::<Result<_>>()?;
        let as_before =
            || args.iter().zip(old).map(|(new, old)| new.clone().cast(old.ty())).collect::<Result<Vec<_>>>();
        let only_pads = |from: Type| {
            matches!(ty, Type::Decimal { .. })
                && from.is_number()
                && from != Type::Numeric
                && from.scale() <= ty.scale()
        };
        match function {
            Multiply
                if ty.is_numeric()
                    && let Some(product) = self.fixed_factors_first(&args)? =>
            {
                Ok(product)
            }
            // `round(price, 4)` of a price with two places.
            Cast | Round | Truncate
                if only_pads(args[0].ty()) && self.ranges.is_safe(expr) && !rounds_to_tens(expr) =>
            {
                let zero = Numeric::new(0, ty.scale());
                match args[0].ty().as_numeric() {
                    own if own.scale() == ty.scale() => args[0].clone().cast(own),
                    _ => Expr::call(Add, vec![args[0].clone(), Expr::Literal(Value::Numeric(zero.clone()), zero.ty())]),
                }
            }
            Coalesce
                if ty.is_number()
                    && args.len() == 2
                    && let Some(is_null) = self.null_test(&args[0]).filter(|test| test.fits(NULL_TEST_NODES_MAX)) =>
            {
                let [first, second] = as_before()?.try_into().expect("there are two");
                Ok(choose(is_null, second, first))
            }
            // A finer level counts an average's values by this.
            IsNull if is_ring_operation(&args[0]) => {
                Ok(Expr::any(null_tests(self.operands(&args[0]).into_iter().cloned(), Expr::can_fail)?))
            }
            Cast if *ty == Type::Numeric => args[0].clone().cast(*ty),
            Add | Subtract | Multiply | Negate if args != *old && ty.is_numeric() => Expr::call(function.clone(), args),
            _ => Ok(Expr::Call { function: function.clone(), args: as_before()?, ty: *ty }),
        }
    }

    /// `quantity * rate * price` as `quantity * price * rate`, which has one fixed piece in place of two.
    fn fixed_factors_first(&self, args: &[Expr]) -> Result<Option<Expr>> {
        let all = args.iter().flat_map(|arg| factors(arg, &|factor| self.kind(factor) != Kind::Mixed));
        let (fixed, others): (Vec<_>, Vec<_>) = all.partition(|factor| self.kind(factor) == Kind::Fixed);
        if fixed.len() > 1 { product([fixed, others].concat()) } else { Ok(None) }
    }

    /// Those of a mixed sum or product that cannot overflow.
    fn operands<'e>(&self, expr: &'e Expr) -> Vec<&'e Expr> {
        match self.kind(expr) == Kind::Mixed && is_ring_operation(expr) && !expr.call_can_fail() {
            true => expr.args().iter().flat_map(|arg| self.operands(arg)).collect(),
            false => vec![expr],
        }
    }

    /// Whether the expression is NULL, asked of each of its pieces. None if that would skip something that can fail.
    fn null_test(&self, expr: &Expr) -> Option<Expr> {
        match (self.kind(expr), expr) {
            _ if !self.ranges.is_safe(expr) => None,
            (Kind::Mixed, Expr::Call { function: Function::Case, args, .. }) => {
                let own = |(index, arg): (usize, &Expr)| match is_condition(index, args) {
                    true => Some(arg.clone()),
                    false => self.null_test(arg),
                };
                Expr::call(Function::Case, args.iter().enumerate().map(own).collect::<Option<_>>()?).ok()
            }
            (Kind::Mixed, _) if is_ring_operation(expr) || is_quotient(expr) => {
                Some(Expr::any(expr.args().iter().map(|arg| self.null_test(arg)).collect::<Option<Vec<_>>>()?))
            }
            (Kind::Mixed, _) => None,
            (_, Expr::Literal(value, _)) => Some(value.is_null().into()),
            _ => Some(is_null(expr.clone())),
        }
    }
}

fn rounds_to_tens(call: &Expr) -> bool {
    call.args().get(1).is_some_and(|places| !matches!(places.literal(), Some(Value::Int(0..))))
}
