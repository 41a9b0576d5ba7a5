//! Calls of aggregates, each in terms of the four folds.

use exact::{Aggregate, Code, Error, Expr, Fold, Function, Result, Type};
use sqlparser::ast::{self, DuplicateTreatment, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::Binder;
use super::call::arguments;
use super::scope::Clause;
use crate::build::expr::canonical;

#[derive(Clone, Copy)]
pub(super) enum AggregateFunction {
    Plain(Fold),
    Average,
    /// `bool_and` is the least of its values, and `bool_or` the greatest.
    Logical(Fold),
    /// The variance, or its root.
    Dispersion {
        of_sample: bool,
        is_root: bool,
    },
}

/// PostgreSQL's aggregates that we lack.
const OTHERS: &str = "array_agg bit_and bit_or bit_xor corr covar_pop covar_samp grouping json_agg jsonb_agg mode \
    percentile_cont percentile_disc regr_intercept regr_slope string_agg";

/// Where an aggregate's own argument and filter stand.
const ARGUMENT: Clause = Clause::Row("the argument of an aggregate");

impl AggregateFunction {
    pub fn named(name: &str) -> Result<Option<AggregateFunction>> {
        Ok(Some(match name {
            "count" => AggregateFunction::Plain(Fold::Count),
            "sum" => AggregateFunction::Plain(Fold::Sum),
            "min" => AggregateFunction::Plain(Fold::Min),
            "max" => AggregateFunction::Plain(Fold::Max),
            "avg" => AggregateFunction::Average,
            "bool_and" | "every" => AggregateFunction::Logical(Fold::Min),
            "bool_or" => AggregateFunction::Logical(Fold::Max),
            "variance" | "var_samp" | "var_pop" | "stddev" | "stddev_samp" | "stddev_pop" => {
                AggregateFunction::Dispersion { of_sample: !name.ends_with("pop"), is_root: name.starts_with("stddev") }
            }
            _ if OTHERS.split(' ').any(|other| other == name) => {
                return Err(Error::unsupported(format_args!("aggregate {name}")).with_hint(
                    "The aggregates are count, sum, avg, min, max, variance, stddev, bool_and and bool_or.",
                ));
            }
            _ => return Ok(None),
        }))
    }

    fn takes(self, ty: Type) -> bool {
        match self {
            AggregateFunction::Plain(Fold::Min | Fold::Max) => ty != Type::Bool,
            AggregateFunction::Logical(_) => ty == Type::Bool,
            AggregateFunction::Average => ty.is_number() || ty.is_float() || ty == Type::Interval,
            AggregateFunction::Dispersion { .. } => ty.is_number() || ty.is_float(),
            AggregateFunction::Plain(_) => true,
        }
    }
}

impl Binder<'_> {
    pub(super) fn aggregate(&mut self, function: AggregateFunction, name: &str, call: &ast::Function) -> Result<Expr> {
        self.check_aggregate_allowed()?;
        let mentioned = self.scopes.mentions.len();
        let argument = self.in_clause(ARGUMENT, |binder| binder.aggregate_argument(function, name, call))?;
        let columns: Vec<_> = self.scopes.mentions.drain(mentioned..).map(|(column, _)| column).collect();
        let (own, outer) = self.scopes.levels.split_last().expect("aggregates are allowed in this level");
        if columns.iter().all(|column| own.scope.name_of(*column).is_none())
            && columns.iter().any(|column| outer.iter().any(|level| level.scope.name_of(*column).is_some()))
        {
            let hint = "Compute it in a subquery in FROM, and refer to its column.";
            return Err(Error::unsupported("an outer query's aggregate inside a subquery").with_hint(hint));
        }

        let distinct = matches!(&call.args, FunctionArguments::List(list)
            if list.duplicate_treatment == Some(DuplicateTreatment::Distinct));
        match function {
            AggregateFunction::Plain(Fold::Count) => self.count(argument, distinct),
            AggregateFunction::Plain(Fold::Sum) => self.sum(argument, distinct),
            AggregateFunction::Plain(fold) | AggregateFunction::Logical(fold) => self.fold(fold, argument, false),
            AggregateFunction::Average => {
                let copy = self.builder.copy_expr(&argument)?;
                let (sum, count) = (self.sum(copy, distinct)?, self.count(argument, distinct)?);
                let exact = sum.ty().as_numeric();
                Expr::call(Function::Divide, vec![sum.cast(exact)?, count])
            }
            AggregateFunction::Dispersion { .. } if distinct => {
                Err(Error::unsupported(format_args!("{name} with DISTINCT")))
            }
            AggregateFunction::Dispersion { of_sample, is_root } => {
                let variance = self.variance(argument, of_sample)?;
                if is_root { Expr::call(Function::Root, vec![variance]) } else { Ok(variance) }
            }
        }
    }

    /// `(n Σx² - (Σx)²) / (n (n - 1))`, in the steps that give PostgreSQL's digits.
    fn variance(&mut self, argument: Expr, of_sample: bool) -> Result<Expr> {
        let call = |function, a, b| Expr::call(function, vec![a, b]);
        let exact = |value: Expr| {
            let ty = value.ty().as_numeric();
            value.cast(ty)
        };
        let square =
            call(Function::Multiply, exact(self.builder.copy_expr(&argument)?)?, self.builder.copy_expr(&argument)?)?;
        let copy = self.builder.copy_expr(&argument)?;
        let (count, sum) = (exact(self.count(copy, false)?)?, exact(self.sum(argument, false)?)?);
        let squares = call(Function::Multiply, count.clone(), self.sum(square, false)?)?;
        let spread = call(Function::Subtract, squares, call(Function::Multiply, sum.clone(), sum)?)?;
        let freedom = call(Function::Subtract, count.clone(), Expr::integer(of_sample.into()))?;
        let quotient = call(Function::Divide, spread.clone(), call(Function::Multiply, count, freedom.clone())?)?;
        let is_positive = |value| call(Function::Greater, value, Expr::integer(0));
        let branches =
            [is_positive(spread)?, quotient, is_positive(freedom)?, Expr::integer(0), Expr::null(Type::Numeric)];
        Expr::call(Function::Case, branches.into())
    }

    fn check_aggregate_allowed(&mut self) -> Result<()> {
        let message = match self.scopes.current().clause {
            Clause::Result => return Ok(()),
            ARGUMENT => "aggregate function calls cannot be nested".to_owned(),
            Clause::Row(place) | Clause::Plain(place) => format!("aggregate functions are not allowed in {place}"),
            Clause::Scenario | Clause::Lateral => "aggregate functions are not allowed here".to_owned(),
            Clause::Question => {
                return Err(Error::new(Code::GROUPING, "aggregate functions are not allowed in WHERE")
                    .with_hint("The condition is over the capture's output: use the name of the aggregate's column."));
            }
        };
        Err(Error::new(Code::GROUPING, message))
    }

    /// The value to fold: NULL for a row that `FILTER` leaves out.
    fn aggregate_argument(&mut self, function: AggregateFunction, name: &str, call: &ast::Function) -> Result<Expr> {
        let unknown =
            |what: &str| Error::new(Code::UNKNOWN_FUNCTION, format!("function {name}({what}) does not exist"));
        let star = matches!(&call.args, FunctionArguments::List(list)
            if list.duplicate_treatment.is_none() && list.args == [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)]);
        let value = match function {
            AggregateFunction::Plain(Fold::Count) if star => true.into(),
            _ if star => return Err(unknown("")),
            _ => {
                let [argument] = arguments(name, call)?[..] else {
                    return Err(unknown("…").with_hint("It takes one argument."));
                };
                let operand = self.operand(argument)?;
                self.typing.typed(operand, if function.takes(Type::Text) { Type::Text } else { Type::Bool })?
            }
        };
        if !function.takes(value.ty()) {
            return Err(unknown(value.ty().name()));
        }
        let Some(filter) = &call.filter else { return Ok(value) };
        let ty = value.ty();
        Expr::call(Function::Case, vec![self.predicate(filter, "FILTER")?, value, Expr::null(ty)])
    }

    fn count(&mut self, argument: Expr, distinct: bool) -> Result<Expr> {
        self.fold(Fold::Count, if distinct { canonical(argument) } else { argument }, distinct)
    }

    fn sum(&mut self, argument: Expr, distinct: bool) -> Result<Expr> {
        if distinct && argument.ty() == Type::Interval {
            // Canonical values would add up to an equal interval, but one with months where days were meant.
            return Err(Error::unsupported("a sum of DISTINCT intervals")
                .with_hint("Take the distinct values in a subquery in FROM, and add those up."));
        } else if !distinct || argument.ty() != Type::Numeric {
            return self.fold(Fold::Sum, argument, distinct);
        }
        // Canonical values have lost their trailing zeros, on which the digits of a later division depend. Adding
        // zero times the plain sum brings them back.
        let copy = self.builder.copy_expr(&argument)?;
        let zero = Expr::call(Function::Multiply, vec![self.fold(Fold::Sum, copy, false)?, Expr::integer(0)])?;
        Expr::call(Function::Add, vec![self.fold(Fold::Sum, canonical(argument), true)?, zero])
    }

    /// The column of an aggregate of the current level. One that is written twice is computed once.
    fn fold(&mut self, fold: Fold, argument: Expr, distinct: bool) -> Result<Expr> {
        let aggregate = Aggregate::new(fold, argument, distinct)?;
        if let Some((column, _)) = self.scopes.current().aggregates.iter().find(|(_, known)| *known == aggregate) {
            return Ok((*column).into());
        }
        let column = self.builder.column(aggregate.ty);
        self.scopes.current().aggregates.push((column, aggregate));
        Ok(column.into())
    }
}
