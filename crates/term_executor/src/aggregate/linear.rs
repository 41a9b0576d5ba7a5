//! Recognises the sums that terms are made for: coefficients, each times a factor that a dimension decides.
//!
//! ```text
//! calls * fee + seconds * rate    =    calls × (100 · fee)[plan] + seconds × rate[plan]
//! ```
//!
//! All is in digits, with scales folded into the factors. An expression counts as linear only if bounds prove that no
//! part of it overflows its type in any row, and that its sum over the whole frame fits 63 bits. Then wrapping
//! arithmetic, in any order, gives the exact sum. A `CASE` that a dimension decides is a factor of 0 or 1, and so is
//! being NULL.

use algebra::Fresh;
use arrow::buffer::ScalarBuffer;
use exact::{Aggregate, Column, Expr, Fold, Function, Type, Value, lanes};

use super::display_scale::{DisplayScale, Mask, NULL, Parts};
use crate::frame::{ByRow, Frame};
use crate::integers::{self, Bounds, Integers};

/// Multiplying out a longer expression is no faster than computing it.
const MONOMIALS_MAX: usize = 8;
/// Far below the scale at which PostgreSQL begins to round products.
const SCALE_MAX: u16 = 100;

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

/// An expression's value in each row. Its digits mean nothing where it is NULL.
struct Number {
    digits: Linear,
    scale: u16,
    display: DisplayScale,
}

/// An aggregate as linear sums.
pub struct LinearSums {
    pub sums: Vec<(Column, Linear)>,
    /// None if the only sum is the aggregate itself.
    pub parts: Option<Parts>,
}

impl LinearSums {
    pub fn of(column: Column, aggregate: &Aggregate, frame: &Frame, fresh: &mut Fresh) -> Option<LinearSums> {
        let fits = |linear: &Linear| limit(aggregate.ty).is_some_and(|limit| linear.total() <= limit);
        let alone = |linear| LinearSums { sums: vec![(column, linear)], parts: None };
        let number = match aggregate.fold {
            Fold::Count => return present(&aggregate.argument, frame).filter(fits).map(alone),
            Fold::Sum => Number::of(&aggregate.argument, frame)?.of_type(aggregate.ty, frame.rows)?,
            _ => return None,
        };
        let Number { mut digits, scale, display } = number;
        if let Some(present) = display.present() {
            digits = digits.times(&Linear::indicator(&present, frame.rows))?;
        }
        let (least_places, steps) = fits(&digits).then(|| display.steps())??;
        let ty = if aggregate.ty == Type::Numeric { Type::decimal(None, scale) } else { aggregate.ty };
        if ty == aggregate.ty && least_places != NULL {
            return Some(alone(digits));
        }
        let mut parts = Parts { digits: fresh.column(ty), least_places, steps: vec![] };
        let mut sums = vec![(parts.digits, digits)];
        for (places, rows) in steps {
            let count = fresh.column(Type::Int8);
            parts.steps.push((places, count));
            sums.push((count, Linear::indicator(&rows, frame.rows)));
        }
        Some(LinearSums { sums, parts: Some(parts) })
    }
}

impl Linear {
    /// 1 in the mask's rows, and 0 in the others.
    fn indicator((dimension, mask): &Mask, rows: usize) -> Linear {
        let factor = Some((*dimension, mask.iter().map(i64::from).collect()));
        Linear { monomials: vec![Monomial { factor, ..Monomial::between((0, 1), rows) }] }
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

    /// A bound on the magnitude in one row.
    pub fn peak(&self) -> u128 {
        self.monomials.iter().map(|monomial| monomial.peak).fold(0, u128::saturating_add)
    }

    /// Its value, if that is the same in every row.
    pub fn as_constant(&self) -> Option<i64> {
        let [Monomial { coefficient: None, factor: None, multiplier, .. }] = self.monomials[..] else { return None };
        Some(multiplier)
    }

    /// Whether a sum of zero means that there were no rows.
    pub fn is_positive(&self) -> bool {
        self.monomials.iter().all(|monomial| monomial.positive)
    }

    fn plus(self, other: Linear) -> Linear {
        Linear { monomials: [self.monomials, other.monomials].concat() }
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

/// The greatest digits that are sure to fit the type.
fn limit(ty: Type) -> Option<u128> {
    if ty == Type::Numeric { Some(i64::MAX as u128) } else { integers::limit(ty).map(|limit| limit as u128) }
}

/// 1 where the expression is not NULL.
fn present(expr: &Expr, frame: &Frame) -> Option<Linear> {
    let mask = match expr {
        Expr::Literal(value, _) => return Some(Linear::constant((*value != Value::Null).into(), frame.rows)),
        Expr::Column(column) if frame.is_never_null(*column) => None,
        Expr::Column(column) => {
            let dimension = frame.dimension_of(*column)?;
            Some((dimension, frame.dimensions[dimension].1.vector(*column).present()))
        }
        _ => match Number::of(expr, frame)?.display {
            DisplayScale::Always(NULL) => return Some(Linear::constant(0, frame.rows)),
            display => display.present(),
        },
    };
    Some(mask.map_or_else(|| Linear::count(frame.rows), |mask| Linear::indicator(&mask, frame.rows)))
}

impl Number {
    fn of(expr: &Expr, frame: &Frame) -> Option<Number> {
        let (limit, rows) = (limit(expr.ty()).filter(|_| expr.ty().is_number())?, frame.rows);
        let of = |arg| Number::of(arg, frame);
        let number = match expr {
            Expr::Literal(value, _) => Number::literal(value, rows)?,
            Expr::Column(column) => Number::column(*column, frame)?,
            Expr::Call { function, args, .. } => match (function, &args[..]) {
                (Function::Cast, [arg]) => of(arg)?,
                (Function::Negate, [arg]) => of(arg)?.negated(rows)?,
                (Function::Add, [a, b]) => of(a)?.plus(of(b)?, rows)?,
                (Function::Subtract, [a, b]) => of(a)?.plus(of(b)?.negated(rows)?, rows)?,
                (Function::Multiply, [a, b]) => of(a)?.times(&of(b)?)?,
                (Function::Case, _) => Number::case(args, frame)?,
                (Function::Coalesce, _) => Number::coalesce(args, frame)?,
                _ => return None,
            },
            Expr::Parameter(..) => return None,
        };
        let number = number.of_type(expr.ty(), rows)?;
        (number.digits.peak() <= limit && number.digits.monomials.len() <= MONOMIALS_MAX).then_some(number)
    }

    fn literal(value: &Value, rows: usize) -> Option<Number> {
        let (digits, scale, places) = match value {
            Value::Null => (0, 0, NULL),
            Value::Int(whole) => (*whole, 0, 0),
            Value::Numeric(number) => (i64::try_from(&number.digits).ok()?, number.scale, number.scale.into()),
            _ => return None,
        };
        Some(Number { digits: Linear::constant(digits, rows), scale, display: DisplayScale::Always(places) })
    }

    fn column(column: Column, frame: &Frame) -> Option<Number> {
        let number = |monomial, scale, display| Number { digits: Linear { monomials: vec![monomial] }, scale, display };
        if let Some(dimension) = frame.dimension_of(column) {
            let vector = frame.dimensions[dimension].1.vector(column);
            let fixed = integers::fixed(&vector);
            let values = Integers::of(fixed)?.values;
            let bounded = Monomial::between(lanes::extremes(&values), frame.rows);
            let display = DisplayScale::of(&vector, Some(dimension))?;
            return Some(number(Monomial { factor: Some((dimension, values)), ..bounded }, fixed.ty.scale(), display));
        }
        let (Bounds { range, total }, scale, display) = match frame.by_row(column)? {
            ByRow::Stored(stored) => {
                let (scale, places) = stored.uniform_scale()?;
                (stored.values.bounds(), scale, DisplayScale::Always(places.into()))
            }
            ByRow::Memory(vector) => {
                let (display, fixed) = (DisplayScale::of(vector, None)?, integers::fixed(vector));
                (frame.bounds(column, fixed)?, fixed.ty.scale(), display)
            }
        };
        Some(number(
            Monomial { coefficient: Some(column), total, ..Monomial::between(range, frame.rows) },
            scale,
            display,
        ))
    }

    fn case(args: &[Expr], frame: &Frame) -> Option<Number> {
        match args {
            [otherwise] => Number::of(otherwise, frame),
            [Expr::Column(when), then, rest @ ..] => {
                let dimension = frame.dimension_of(*when)?;
                let mask = (dimension, frame.dimensions[dimension].1.vector(*when).truths());
                Number::of(then, frame)?.or(mask, Number::case(rest, frame)?, frame.rows)
            }
            _ => None,
        }
    }

    fn coalesce(args: &[Expr], frame: &Frame) -> Option<Number> {
        let (first, rest) = args.split_first()?;
        let first = Number::of(first, frame)?;
        match (&first.display, first.display.present()) {
            _ if rest.is_empty() => Some(first),
            (DisplayScale::Always(NULL), _) => Number::coalesce(rest, frame),
            (_, Some(present)) => first.or(present, Number::coalesce(rest, frame)?, frame.rows),
            _ => Some(first),
        }
    }

    /// None if a cast to the type would round.
    fn of_type(self, ty: Type, rows: usize) -> Option<Number> {
        if ty == Type::Numeric {
            return Some(self);
        }
        let scale = integers::scale(ty)?;
        let display = self.display.with(&DisplayScale::Always(scale.into()), i64::max)?;
        Some(Number { digits: self.digits_at(scale, rows)?, scale, display })
    }

    fn digits_at(self, scale: u16, rows: usize) -> Option<Linear> {
        match scale.checked_sub(self.scale)? {
            0 => Some(self.digits),
            more => self.digits.times(&Linear::constant(10_i64.checked_pow(more.into())?, rows)),
        }
    }

    fn negated(self, rows: usize) -> Option<Number> {
        Some(Number { digits: self.digits.times(&Linear::constant(-1, rows))?, ..self })
    }

    fn plus(self, other: Number, rows: usize) -> Option<Number> {
        let (scale, display) = (self.scale.max(other.scale), self.display.with(&other.display, i64::max)?);
        Some(Number { digits: self.digits_at(scale, rows)?.plus(other.digits_at(scale, rows)?), scale, display })
    }

    fn times(&self, other: &Number) -> Option<Number> {
        let scale = self.scale.checked_add(other.scale).filter(|scale| *scale <= SCALE_MAX)?;
        let display = self.display.with(&other.display, |a, b| a + b)?;
        Some(Number { digits: self.digits.times(&other.digits)?, scale, display })
    }

    /// Itself in the mask's rows, and the other elsewhere.
    fn or(self, mask: Mask, other: Number, rows: usize) -> Option<Number> {
        let (scale, display) =
            (self.scale.max(other.scale), DisplayScale::choose(&mask, &self.display, &other.display)?);
        let inside = self.digits_at(scale, rows)?.times(&Linear::indicator(&mask, rows))?;
        let outside = other.digits_at(scale, rows)?;
        if outside.total() == 0 {
            return Some(Number { digits: inside, scale, display });
        }
        let outside = outside.times(&Linear::indicator(&(mask.0, !&mask.1), rows))?;
        Some(Number { digits: inside.plus(outside), scale, display })
    }
}
