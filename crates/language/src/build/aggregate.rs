//! SQL's aggregates, each in terms of the four folds: `avg` is a sum over a count, whether of a group or of a frame.

use exact::{Aggregate, Column, Error, Expr, Fold, Function, Result, Type};

use super::expr::canonical;

/// An aggregate whose result does not depend on the order of its values.
#[derive(Clone, Copy)]
pub enum AggregateFunction {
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

/// Has a fold computed, and gives the column that will hold it.
pub type Folder<'f> = &'f mut dyn FnMut(Aggregate) -> Column;

impl AggregateFunction {
    /// The aggregate of this name, if it is one of these.
    pub fn named(name: &str) -> Option<AggregateFunction> {
        Some(match name {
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
            _ => return None,
        })
    }

    /// Whether PostgreSQL has it for this type.
    pub fn takes(self, ty: Type) -> bool {
        match self {
            AggregateFunction::Plain(Fold::Min | Fold::Max) => {
                !matches!(ty, Type::Bool | Type::Uuid | Type::Jsonb | Type::Range(_)) && ty.is_comparable()
            }
            AggregateFunction::Logical(_) => ty == Type::Bool,
            AggregateFunction::Average => ty.is_number() || ty.is_float() || ty == Type::Interval,
            AggregateFunction::Dispersion { .. } => ty.is_number() || ty.is_float(),
            AggregateFunction::Plain(_) => true,
        }
    }

    /// Its value, as an expression over folds of its argument.
    pub fn over_folds(self, argument: Expr, distinct: bool, folder: Folder) -> Result<Expr> {
        match self {
            AggregateFunction::Plain(Fold::Count) => count(argument, distinct, folder),
            AggregateFunction::Plain(Fold::Sum) => sum(argument, distinct, folder),
            AggregateFunction::Plain(kind) | AggregateFunction::Logical(kind) => fold(kind, argument, false, folder),
            AggregateFunction::Average => {
                let argument = if argument.ty().is_float() { argument.cast(Type::Float8)? } else { argument };
                let sum = as_numeric(sum(argument.clone(), distinct, folder)?)?;
                Expr::call(Function::Divide, vec![sum, count(argument, distinct, folder)?])
            }
            AggregateFunction::Dispersion { .. } if argument.ty().is_float() => {
                Err(Error::unsupported("a variance of floats").with_hint("Cast them: stddev(x::numeric)."))
            }
            AggregateFunction::Dispersion { of_sample, is_root } => {
                let variance = variance(argument, distinct, of_sample, folder)?;
                if is_root { Expr::call(Function::Root, vec![variance]) } else { Ok(variance) }
            }
        }
    }
}

fn fold(fold: Fold, argument: Expr, distinct: bool, folder: Folder) -> Result<Expr> {
    Ok(folder(Aggregate::new(fold, argument, distinct)?).into())
}

fn as_numeric(value: Expr) -> Result<Expr> {
    let ty = value.ty().as_numeric();
    value.cast(ty)
}

fn count(argument: Expr, distinct: bool, folder: Folder) -> Result<Expr> {
    fold(Fold::Count, if distinct { canonical(argument) } else { argument }, distinct, folder)
}

fn sum(argument: Expr, distinct: bool, folder: Folder) -> Result<Expr> {
    if distinct && argument.ty() == Type::Interval {
        // Canonical values would add up to an equal interval, but one with months where days were meant.
        return Err(Error::unsupported("a sum of DISTINCT intervals")
            .with_hint("Take the distinct values in a subquery in FROM, and add those up."));
    } else if !distinct || argument.ty() != Type::Numeric {
        return fold(Fold::Sum, argument, distinct, folder);
    }
    // Canonical values have lost their trailing zeros, on which the digits of a later division depend. Adding zero
    // times the plain sum brings them back.
    let zero =
        Expr::call(Function::Multiply, vec![fold(Fold::Sum, argument.clone(), false, folder)?, Expr::integer(0)])?;
    Expr::call(Function::Add, vec![fold(Fold::Sum, canonical(argument), true, folder)?, zero])
}

/// `(n Σx² - (Σx)²) / (n (n - 1))`, in the steps that give PostgreSQL's digits.
fn variance(argument: Expr, distinct: bool, of_sample: bool, folder: Folder) -> Result<Expr> {
    let call = |function, a, b| Expr::call(function, vec![a, b]);
    let square = call(Function::Multiply, as_numeric(argument.clone())?, argument.clone())?;
    let count = as_numeric(count(argument.clone(), distinct, folder)?)?;
    let total = as_numeric(sum(argument.clone(), distinct, folder)?)?;
    // 2 and -2 are distinct and their squares are not, so each sign has a sum of its own.
    let mut of_sign = |comparison| {
        let has_sign = call(comparison, argument.clone(), Expr::integer(0))?;
        let own = Expr::call(Function::Case, vec![has_sign, square.clone(), Expr::null(square.ty())])?;
        call(Function::Coalesce, sum(own, true, folder)?, Expr::integer(0))
    };
    let squares = match distinct {
        true => call(Function::Add, of_sign(Function::Less)?, of_sign(Function::GreaterOrEqual)?)?,
        false => sum(square, false, folder)?,
    };
    let squares = call(Function::Multiply, count.clone(), squares)?;
    let spread = call(Function::Subtract, squares, call(Function::Multiply, total.clone(), total)?)?;
    let freedom = call(Function::Subtract, count.clone(), Expr::integer(of_sample.into()))?;
    let quotient = call(Function::Divide, spread.clone(), call(Function::Multiply, count, freedom.clone())?)?;
    let is_positive = |value| call(Function::Greater, value, Expr::integer(0));
    let branches = [is_positive(spread)?, quotient, is_positive(freedom)?, Expr::integer(0), Expr::null(Type::Numeric)];
    Expr::call(Function::Case, branches.into())
}
