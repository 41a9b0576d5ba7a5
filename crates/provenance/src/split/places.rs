//! Folding a sum of quotients whose places can be seen.
//!
//! The value of `sum(worth * per_mille / 1000)` is that of a sum of products (`quotients`). But it shows as many places as
//! the longest of its quotients, and the smaller a quotient is, the longer. So each term also keeps two *witnesses*: its
//! `worth` that is nearest to zero, and the nearest that is not zero, since zero itself has places of its own. The
//! argument is computed for those alone, and zero times that is added to the sum.

use exact::{Aggregate, Expr, Fold, Function, Result, Type};

use super::distribute::{Distributor, Kind, is_condition};
use super::polynomial::{combine, exact, is_lossless_cast, is_ring_operation};
use super::quotients::is_quotient;

/// A quotient within an aggregate's argument.
struct Quotient {
    expr: Expr,
    /// The fixed factors of its innermost dividend. Nothing else in it differs among a term's rows.
    fixed: Vec<Expr>,
}

impl Distributor<'_, '_> {
    /// The result of a sum or a count of mixed quotients, unless they have to be opaque.
    pub(super) fn over_quotients(&mut self, aggregate: &Aggregate) -> Result<Option<Expr>> {
        let Aggregate { fold: fold @ (Fold::Sum | Fold::Count), argument, distinct: false, .. } = aggregate else {
            return Ok(None);
        };
        let Some(quotients) = self.quotients_in(argument).filter(|found| !found.is_empty()) else { return Ok(None) };
        // A finer level's witnesses add up to zero, whether or not their quotients are rounded.
        let is_for_places = quotients.len() == 1 && quotients[0].fixed.iter().any(|factor| self.is_witness(factor));
        let linear = self.without_quotients(argument, None);
        let beside =
            |quotient| self.without_quotients(argument, Some(quotient)).filter(|rest| self.is_uniform(rest, quotient));
        let contexts: Option<Vec<Expr>> = quotients.iter().map(beside).collect();
        let Some(contexts) = contexts.filter(|_| is_for_places || linear.is_some()) else { return Ok(None) };

        let mut result = match linear.filter(|_| !is_for_places) {
            Some(argument) => Some(self.result(&Aggregate { argument, ..aggregate.clone() })?),
            None => None,
        };
        for (quotient, context) in quotients.iter().zip(contexts).filter(|_| *fold == Fold::Sum) {
            let is_one_witness = matches!(&quotient.fixed[..], [only @ Expr::Column(_)] if self.is_witness(only));
            for may_be_zero in [true, false].into_iter().take(if is_one_witness { 1 } else { 2 }) {
                let witnessed = self.witnessed(&context, quotient, may_be_zero)?;
                let zero = Expr::call(Function::Multiply, vec![witnessed, Expr::integer(0)])?;
                let mut zero = self.aggregate(Aggregate::new(Fold::Sum, zero, false)?);
                if result.is_some() {
                    zero = Expr::call(Function::Coalesce, vec![zero, Expr::integer(0)])?;
                }
                result = combine(Function::Add, result, Some(zero))?;
            }
        }
        Ok(result)
    }

    fn is_witness(&self, factor: &Expr) -> bool {
        factor.columns().into_iter().any(|column| self.estimates.column(column).end == Some(Fold::Min))
    }

    /// Whether it is a mixed sum, product or `CASE`, through which places pass by simple rules.
    fn passes_places(&self, expr: &Expr) -> bool {
        let is_case = matches!(expr, Expr::Call { function: Function::Case, ty, .. } if ty.is_number());
        (is_case || is_ring_operation(expr)) && self.kind(expr) == Kind::Mixed
    }

    /// The outermost mixed quotients. None if one has no witness, or if the places of two are added together.
    fn quotients_in(&self, expr: &Expr) -> Option<Vec<Quotient>> {
        if is_quotient(expr) && self.kind(expr) == Kind::Mixed {
            return Some(vec![Quotient { expr: expr.clone(), fixed: self.fixed_factors(expr)? }]);
        }
        let args = if self.passes_places(expr) { expr.args() } else { &[] };
        let found: Vec<_> = args.iter().map(|arg| self.quotients_in(arg)).collect::<Option<_>>()?;
        let is_product = matches!(expr, Expr::Call { function: Function::Multiply, .. });
        (!is_product || found.iter().filter(|own| !own.is_empty()).count() < 2)
            .then(|| found.into_iter().flatten().collect())
    }

    fn fixed_factors(&self, expr: &Expr) -> Option<Vec<Expr>> {
        match (self.kind(expr), expr) {
            (Kind::Constant, _) => Some(vec![]),
            (_, Expr::Call { args, .. }) if is_lossless_cast(expr) => self.fixed_factors(&args[0]),
            (Kind::Fixed, _) => (expr.ty() != Type::Numeric).then(|| vec![expr.clone()]),
            (_, Expr::Call { function, args, .. }) if is_quotient(expr) || *function == Function::Negate => {
                self.fixed_factors(&args[0])
            }
            (_, Expr::Call { function: Function::Multiply, args, .. }) if is_ring_operation(expr) => {
                let sides = [self.fixed_factors(&args[0])?, self.fixed_factors(&args[1])?];
                let divides = expr.contains(&|part| is_quotient(part) && self.kind(part) == Kind::Mixed);
                (!divides || sides.iter().any(Vec::is_empty)).then(|| sides.concat())
            }
            _ => None,
        }
    }

    /// With products for all outermost quotients but the `kept` one. The branches that lack that one give NULL.
    fn without_quotients(&self, expr: &Expr, kept: Option<&Quotient>) -> Option<Expr> {
        let has_kept = |expr: &Expr| kept.is_some_and(|kept| expr.contains(&|part| *part == kept.expr));
        match expr {
            _ if kept.is_some_and(|kept| kept.expr == *expr) => Some(expr.clone()),
            _ if is_quotient(expr) && self.kind(expr) == Kind::Mixed => {
                self.ranges.at_fixed_scale(expr)?.cast(Type::Numeric).ok()
            }
            Expr::Call { function, args, ty } if self.passes_places(expr) => {
                let own = |(index, arg)| match function {
                    Function::Case if !is_condition(index, args) && has_kept(expr) && !has_kept(arg) => {
                        Some(Expr::null(*ty))
                    }
                    _ => self.without_quotients(arg, kept),
                };
                let args = args.iter().enumerate().map(own).collect::<Option<_>>()?;
                Some(Expr::Call { function: function.clone(), args, ty: *ty })
            }
            _ => Some(expr.clone()),
        }
    }

    /// Whether the quotient alone makes a term's rows differ in their places, or in being NULL.
    fn is_uniform(&self, expr: &Expr, quotient: &Quotient) -> bool {
        match self.kind(expr) {
            _ if *expr == quotient.expr => true,
            _ if is_lossless_cast(expr) || self.passes_places(expr) => {
                expr.args().iter().all(|arg| arg.ty() == Type::Bool || self.is_uniform(arg, quotient))
            }
            Kind::Fixed => {
                expr.ty() != Type::Numeric && (quotient.fixed.contains(expr) || !self.estimates.expr(expr).nullable)
            }
            Kind::Constant | Kind::Mixed => true,
        }
    }

    /// A constant with the places that the expression has in the row of one of the quotient's witnesses.
    fn witnessed(&mut self, expr: &Expr, quotient: &Quotient, may_be_zero: bool) -> Result<Expr> {
        match expr {
            _ if *expr == quotient.expr => {
                // Opaque factors may have made some of the fixed ones constant by now.
                let mut size = None;
                for factor in quotient.fixed.iter().filter(|factor| self.kind(factor) != Kind::Constant) {
                    size = combine(Function::Multiply, size, Some(exact(factor.clone())?))?;
                }
                let Some(size) = size else { return Ok(expr.clone()) };
                let mut size = Expr::call(Function::Abs, vec![size])?;
                if !may_be_zero {
                    let zero = Expr::integer(0).cast(size.ty())?.simplify()?;
                    size = Expr::call(Function::NullIf, vec![size, zero])?;
                }
                let witness = self.coefficient(Aggregate::new(Fold::Min, size, false)?);
                self.with_factor(expr, &mut Some(witness))
            }
            Expr::Call { function, args, ty } if self.passes_places(expr) => {
                let args = args.iter().map(|arg| self.witnessed(arg, quotient, may_be_zero)).collect::<Result<_>>()?;
                Ok(Expr::Call { function: function.clone(), args, ty: *ty })
            }
            _ if expr.ty().is_number() && self.kind(expr) == Kind::Fixed => {
                let own = if is_lossless_cast(expr) { &expr.args()[0] } else { expr };
                self.coefficient(Aggregate::new(Fold::Max, own.clone(), false)?).cast(expr.ty())
            }
            _ => Ok(self.opaque(expr)),
        }
    }

    /// The quotient with the `witness` for its first fixed factor, and 1 for the others.
    fn with_factor(&self, expr: &Expr, witness: &mut Option<Expr>) -> Result<Expr> {
        match (self.kind(expr), expr) {
            (Kind::Fixed, _) => exact(witness.take().unwrap_or(Expr::integer(1))),
            (Kind::Mixed, Expr::Call { args, .. }) if is_lossless_cast(expr) => self.with_factor(&args[0], witness),
            (Kind::Mixed, Expr::Call { function, args, .. }) => {
                let args = args.iter().map(|arg| self.with_factor(arg, witness)).collect::<Result<_>>()?;
                Expr::call(function.clone(), args)
            }
            _ => Ok(expr.clone()),
        }
    }
}
