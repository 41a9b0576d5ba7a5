//! Recognises the sums that terms are made for: coefficients, each times a factor that a dimension decides.
//!
//! ```text
//! calls * fee + seconds * rate    =    calls × (100 · fee)[plan] + seconds × rate[plan]
//! ```
//!
//! All is in digits, with scales folded into the factors. An expression counts as linear only if bounds prove that no
//! part of it is NULL or overflows its type in any row, and that its sum over the whole frame fits 63 bits. Then
//! wrapping arithmetic, in any order, gives the exact sum.

use arrow::buffer::ScalarBuffer;
use exact::{Aggregate, Column, Expr, Fold, Function, lanes};

use crate::frame::{Frame, Plain};
use crate::integers::{self, Bounds, Integers};

/// Multiplying out a longer expression is no faster than computing it.
const MONOMIALS_MAX: usize = 8;

#[derive(Clone)]
pub struct Linear {
    pub monomials: Vec<Monomial>,
}

/// `coefficient × factor × multiplier`, where a missing part is 1.
#[derive(Clone)]
pub struct Monomial {
    /// A plain column.
    pub coefficient: Option<Column>,
    /// A dimension, and a value for each of its rows.
    pub factor: Option<(usize, ScalarBuffer<i64>)>,
    pub multiplier: i64,
    /// The greatest magnitude in one row.
    peak: u128,
    /// A bound on the magnitudes of all rows together.
    total: u128,
    /// Whether it is above zero in every row.
    positive: bool,
}

impl Linear {
    /// What each row adds to the aggregate.
    pub fn of(aggregate: &Aggregate, frame: &Frame) -> Option<Linear> {
        let argument = &aggregate.argument;
        let linear = match aggregate.fold {
            Fold::Count => never_null(argument, frame).then(|| Linear::count(frame.rows))?,
            Fold::Sum if integers::scale(aggregate.ty)? == integers::scale(argument.ty())? => expand(argument, frame)?,
            _ => return None,
        };
        (linear.total() <= integers::limit(aggregate.ty)? as u128).then_some(linear)
    }

    pub fn count(rows: usize) -> Linear {
        Linear::constant(1, rows)
    }

    fn constant(multiplier: i64, rows: usize) -> Linear {
        Linear { monomials: vec![Monomial { multiplier, ..Monomial::between((multiplier, multiplier), rows) }] }
    }

    /// A bound on the magnitude of the sum over any of the frame's rows.
    pub fn total(&self) -> u128 {
        self.monomials.iter().map(|monomial| monomial.total).fold(0, u128::saturating_add)
    }

    /// Whether a sum of zero means that there were no rows.
    pub fn is_positive(&self) -> bool {
        self.monomials.iter().all(|monomial| monomial.positive)
    }

    fn times(&self, other: &Linear) -> Option<Linear> {
        let products = self.monomials.iter().flat_map(|a| other.monomials.iter().map(|b| a.times(b)));
        Some(Linear { monomials: products.collect::<Option<_>>()? })
    }
}

impl Monomial {
    fn between((min, max): (i64, i64), rows: usize) -> Monomial {
        let peak = min.unsigned_abs().max(max.unsigned_abs()).into();
        Monomial { coefficient: None, factor: None, multiplier: 1, peak, total: peak * rows as u128, positive: min > 0 }
    }

    fn times(&self, other: &Monomial) -> Option<Monomial> {
        let factor = match (&self.factor, &other.factor) {
            (Some((dimension, a)), Some((same, b))) if dimension == same => {
                Some((*dimension, lanes::map_pairs(a, b, i64::wrapping_mul)))
            }
            (Some(_), Some(_)) => return None,
            (a, b) => a.clone().or(b.clone()),
        };
        (self.coefficient.is_none() || other.coefficient.is_none()).then(|| Monomial {
            coefficient: self.coefficient.or(other.coefficient),
            factor,
            multiplier: self.multiplier.wrapping_mul(other.multiplier),
            peak: self.peak.saturating_mul(other.peak),
            total: self.total.saturating_mul(other.peak).min(other.total.saturating_mul(self.peak)),
            positive: self.positive && other.positive,
        })
    }
}

fn never_null(expr: &Expr, frame: &Frame) -> bool {
    match expr {
        Expr::Literal(value, _) => *value != exact::Value::Null,
        _ => expand(expr, frame).is_some(),
    }
}

fn expand(expr: &Expr, frame: &Frame) -> Option<Linear> {
    let scale = integers::scale(expr.ty())?;
    let at_scale = |arg: &Expr, sign: i64| {
        let more_places = scale.checked_sub(integers::scale(arg.ty())?)?;
        expand(arg, frame)?.times(&Linear::constant(sign * 10_i64.checked_pow(more_places.into())?, frame.rows))
    };
    let plus = |a: Linear, b: Linear| Linear { monomials: [a.monomials, b.monomials].concat() };
    let linear = match expr {
        Expr::Literal(value, ty) => Linear::constant(integers::of_value(value, *ty)?, frame.rows),
        Expr::Column(column) => Linear { monomials: vec![of_column(*column, frame)?] },
        Expr::Call { function, args, .. } => match (function, &args[..]) {
            (Function::Cast, [arg]) => at_scale(arg, 1)?,
            (Function::Negate, [arg]) => at_scale(arg, -1)?,
            (Function::Coalesce, [arg, ..]) => at_scale(arg, 1)?,
            (Function::Add, [a, b]) => plus(at_scale(a, 1)?, at_scale(b, 1)?),
            (Function::Subtract, [a, b]) => plus(at_scale(a, 1)?, at_scale(b, -1)?),
            (Function::Multiply, [a, b])
                if integers::scale(a.ty())?.checked_add(integers::scale(b.ty())?)? == scale =>
            {
                expand(a, frame)?.times(&expand(b, frame)?)?
            }
            _ => return None,
        },
        Expr::Parameter(..) => return None,
    };
    let peak = linear.monomials.iter().map(|monomial| monomial.peak).fold(0, u128::saturating_add);
    (peak <= integers::limit(expr.ty())? as u128 && linear.monomials.len() <= MONOMIALS_MAX).then_some(linear)
}

fn of_column(column: Column, frame: &Frame) -> Option<Monomial> {
    let without_nulls =
        |vector| Integers::of(vector).filter(|integers| integers.nulls.is_none()).map(|integers| integers.values);
    if let Some(dimension) = frame.dimension_of(column) {
        let vector = frame.dimensions[dimension].1.vector(column);
        let values = without_nulls(&vector)?;
        let range = lanes::extremes(&values);
        return Some(Monomial { factor: Some((dimension, values)), ..Monomial::between(range, frame.rows) });
    }
    let Bounds { range, total } = match frame.plain(column)? {
        Plain::Stored(stored) => stored.valid.is_none().then(|| stored.values.bounds())?,
        Plain::Memory(vector) => integers::bounds(&without_nulls(vector)?),
    };
    Some(Monomial { coefficient: Some(column), total, ..Monomial::between(range, frame.rows) })
}
