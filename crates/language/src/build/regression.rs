//! The aggregates of pairs: `corr`, `covar_pop` and `regr_slope` with their kin.
//!
//! PostgreSQL adds floats up, so its last digits depend on the order of the rows. Here the sums are exact, and only the last step is in
//! floats. A capture can therefore keep them, and they fold as any sums do.

use exact::{Expr, Fold, Function, Result, Type};

use super::aggregate::{AggregateFunction, Folder};
use super::expr::is_null;

const NAMES: &str = "corr covar_pop covar_samp regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy";

pub fn is_of_pairs(name: &str) -> bool {
    NAMES.split(' ').any(|known| known == name)
}

/// The value of the aggregate of this name, as an expression over folds. Only the rows count that have both `y` and `x`.
pub fn over_folds(name: &str, [y, x]: [Expr; 2], folder: Folder) -> Result<Expr> {
    let [y, x] = [exactly(y)?, exactly(x)?];
    let beside = |own: &Expr, other: &Expr| {
        Expr::call(Function::Case, vec![is_null(other.clone()), Expr::null(own.ty()), own.clone()])
    };
    let (y, x) = (beside(&y, &x)?, beside(&x, &y)?);
    let count = AggregateFunction::Plain(Fold::Count).over_folds(x.clone(), false, folder)?;
    let n = count.clone().cast(count.ty().as_numeric())?;
    let mut sum = |value: &Expr| AggregateFunction::Plain(Fold::Sum).over_folds(value.clone(), false, folder);
    let (sum_y, sum_x) = (sum(&y)?, sum(&x)?);
    // `n` times the sum of the products of their distances from their means.
    let mut spread =
        |[a, b]: [&Expr; 2], [sum_a, sum_b]: [&Expr; 2]| minus(times(&n, &sum(&times(a, b)?)?)?, times(sum_a, sum_b)?);
    let xx = spread([&x, &x], [&sum_x, &sum_x])?;
    let yy = spread([&y, &y], [&sum_y, &sum_y])?;
    let xy = spread([&x, &y], [&sum_x, &sum_y])?;
    match name {
        "regr_count" => Ok(count),
        "regr_avgx" => over(sum_x, n),
        "regr_avgy" => over(sum_y, n),
        "regr_sxx" => over(xx, n),
        "regr_syy" => over(yy, n),
        "regr_sxy" => over(xy, n),
        "covar_pop" => over(xy, times(&n, &n)?),
        "covar_samp" => over(xy, times(&n, &minus(n.clone(), Expr::integer(1))?)?),
        "regr_slope" => over(xy, xx),
        "regr_intercept" => over(minus(times(&sum_y, &xx)?, times(&sum_x, &xy)?)?, times(&n, &xx)?),
        "corr" => over(xy, Expr::call(Function::SquareRoot, vec![times(&xx, &yy)?.cast(Type::Float8)?])?),
        "regr_r2" => {
            let is_level = Expr::call(Function::Equal, vec![yy.clone(), Expr::integer(0)])?;
            let fit = over(times(&xy, &xy)?, times(&xx, &yy)?)?;
            Expr::call(Function::Case, vec![is_level, over(xx.clone(), xx)?, fit])
        }
        _ => unreachable!("it is one of the names"),
    }
}

/// As a numeric. A float is the shortest decimal that stands for it, of which a cast would keep only 15 digits.
fn exactly(value: Expr) -> Result<Expr> {
    match value.ty() {
        ty if ty.is_float() => value.cast(Type::Float8)?.cast(Type::Text)?.cast(Type::Numeric),
        ty => value.cast(ty.as_numeric()),
    }
}

fn times(a: &Expr, b: &Expr) -> Result<Expr> {
    Expr::call(Function::Multiply, vec![a.clone(), b.clone()])
}

fn minus(a: Expr, b: Expr) -> Result<Expr> {
    Expr::call(Function::Subtract, vec![a, b])
}

/// In floats. It is NULL for a divisor of 0.
fn over(dividend: Expr, divisor: Expr) -> Result<Expr> {
    let divisor =
        Expr::call(Function::NullIf, vec![divisor.cast(Type::Float8)?, Expr::integer(0).cast(Type::Float8)?])?;
    Expr::call(Function::Divide, vec![dividend.cast(Type::Float8)?, divisor])
}
