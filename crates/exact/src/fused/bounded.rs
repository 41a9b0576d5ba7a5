//! What is known of a value that a float stands for, and the proof of it.
//!
//! Let t be PostgreSQL's value in some row, in units of its last digit, and x the float. In every row that is not
//! doubtful, either t is NULL and x is NaN, or `min ≤ t ≤ max` and `|x − t| ≤ error`. An error of zero also says that t
//! is a whole number below 2^51. Write M for `max(|min|, |max|) + error`, which bounds both |t| and |x|.
//!
//! Whole numbers below 2^53 are floats, so sums and products of exact values are exact if their range allows. Otherwise
//! each operation on floats errs by at most u = 2^-53 of its result, and the errors of its operands come through as:
//!
//! ```text
//! a ± b      |xa ± xb − (ta ± tb)|  ≤  ea + eb
//! a × b      |xa·xb − ta·tb|        ≤  |xa|·|xb − tb| + |tb|·|xa − ta|      ≤  Ma·eb + Mb·ea
//! a / b      |xa/xb − ta/tb|        ≤  (|xa − ta| + |ta/tb|·|xb − tb|) / |xb|  ≤  (ea + Mq·eb) / (least |tb| − eb)
//! max, min, abs and a choice move nothing further than the larger error
//! ```
//!
//! A quotient has one more source of error, since PostgreSQL's is itself rounded. It keeps 16 − 4w places or more, where
//! 10000^w is no more than the quotient (`quotient_scale`). So it is off by at most 10^-16 / 2 of it, which is below u.
//!
//! No step of a program rounds more than six times on the way to one result, counting the constants that it multiplies
//! by and PostgreSQL's rounding. Each inexact step therefore adds [`SLACK`] = 32u of M to the error. That is also
//! enough for the roundings in working out these bounds, and the range is widened by as much. Magnitudes are kept
//! between 10^-100 and 10^100, so no float overflows, and what underflow loses is far less than the slack.
//!
//! One large value widens that bound for all rows. So a *share* is carried too, with `|x − t| ≤ share·|t|`. Products and quotients add
//! their operands' shares, to within their squares, and each inexact step adds the slack. Anything else loses it.

/// Whole numbers below this are exact, and can be converted to and from floats by adding a bias.
const EXACT_MAX: f64 = (1_u64 << 51) as f64;
/// The share of a result's magnitude that covers all roundings in one step.
const SLACK: f64 = 16.0 * f64::EPSILON;
/// No larger share is used. A factor then covers the products of shares.
const SHARE_MAX: f64 = 1e-9;
const SQUARES: f64 = 1.0 + 1e-6;
/// Products of a few such numbers neither overflow nor underflow.
pub(super) const MAGNITUDES: std::ops::Range<f64> = 1e-100..1e100;

/// What is known of a value in all rows.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bounded {
    pub min: f64,
    pub max: f64,
    pub error: f64,
    /// It means nothing if the value is exact, and is infinite if it is not known.
    pub share: f64,
    pub nullable: bool,
}

impl Bounded {
    /// Of whole numbers in this range, each as the nearest float.
    pub fn of_integers((min, max): (i128, i128)) -> Bounded {
        Bounded { min: min as f64, max: max as f64, ..Bounded::truth(false) }.rounded()
    }

    /// Of a condition.
    pub const fn truth(nullable: bool) -> Bounded {
        Bounded { min: 0.0, max: 1.0, error: 0.0, share: 0.0, nullable }
    }

    pub fn is_exact(&self) -> bool {
        self.error == 0.0
    }

    /// The value of all rows, if it is one and is exact.
    pub fn constant(&self) -> Option<f64> {
        (self.is_exact() && self.min == self.max && !self.nullable).then_some(self.min)
    }

    /// M, as above.
    pub fn magnitude(&self) -> f64 {
        self.min.abs().max(self.max.abs()) + self.error
    }

    /// How far off the float may be once its factor is multiplied in. Never zero.
    pub fn tolerance(&self) -> f64 {
        self.inexact().error + f64::EPSILON
    }

    /// Likewise as a share of each row's value, if that is small.
    pub fn relative_tolerance(&self) -> Option<f64> {
        Some(self.inexact().share * SQUARES).filter(|share| *share < SHARE_MAX)
    }

    fn share(&self) -> f64 {
        if self.is_exact() { 0.0 } else { self.share }
    }

    /// After a step that is exact only on whole numbers that are small enough.
    fn rounded(self) -> Bounded {
        if self.is_exact() && self.magnitude() < EXACT_MAX { self } else { self.inexact() }
    }

    /// After any step.
    fn inexact(self) -> Bounded {
        let slack = self.magnitude().max(MAGNITUDES.start * 1e20) * SLACK;
        // A value that cannot be negative still cannot.
        let widened = |end: f64, by: f64| if end == 0.0 { end } else { end + by * end.abs() };
        let (min, max) = (widened(self.min, -SLACK), widened(self.max, SLACK));
        Bounded { min, max, error: self.error + slack, share: self.share() + SLACK, ..self }
    }

    pub fn plus(self, other: Bounded) -> Bounded {
        let nullable = self.nullable || other.nullable;
        let error = self.error + other.error;
        let sum = Bounded { min: self.min + other.min, max: self.max + other.max, error, nullable, ..self }.rounded();
        // The operands may be far larger than their sum, and each is multiplied by a constant on its way in.
        let cancelled = if sum.is_exact() { 0.0 } else { (self.magnitude() + other.magnitude()) * SLACK };
        Bounded { error: sum.error + cancelled, share: f64::INFINITY, ..sum }
    }

    pub fn negated(self) -> Bounded {
        Bounded { min: -self.max, max: -self.min, ..self }
    }

    pub fn times(self, other: Bounded) -> Bounded {
        let error = self.magnitude() * other.error + other.magnitude() * self.error;
        self.corners(other, error, |a, b| a * b).rounded()
    }

    /// PostgreSQL's quotient, in the rows whose divisor is not zero. None if a divisor may be too near zero to tell.
    pub fn over(self, divisor: Bounded) -> Option<Bounded> {
        let least = match divisor.min.max(-divisor.max) {
            least if divisor.is_exact() => least.max(1.0),
            least => Some(least).filter(|least| *least > 2.0 * divisor.error)?,
        };
        let most = self.magnitude() / least;
        let error = (self.error + most * divisor.error) / (least - divisor.error);
        let divisors = match (divisor.min, divisor.max) {
            (0.0.., max) => Bounded { min: least, max: max.max(least), ..divisor },
            (min, ..=0.0) => Bounded { min: min.min(-least), max: -least, ..divisor },
            _ => Bounded { min: -least, max: least, ..divisor },
        };
        Some(self.corners(divisors, error, |a, b| a / b).inexact())
    }

    /// The whole numbers that it can be rounded to, either way.
    pub fn whole(self) -> Bounded {
        Bounded { min: self.min.floor(), max: self.max.ceil(), error: 0.0, ..self }.rounded()
    }

    /// Of a value that is one of the two in each row.
    pub fn or(self, other: Bounded) -> Bounded {
        Bounded {
            min: self.min.min(other.min),
            max: self.max.max(other.max),
            error: self.error.max(other.error),
            share: f64::INFINITY,
            nullable: self.nullable || other.nullable,
        }
    }

    fn corners(self, other: Bounded, error: f64, operation: impl Fn(f64, f64) -> f64) -> Bounded {
        let corners = [self.min, self.max].map(|a| [other.min, other.max].map(|b| operation(a, b)));
        let corners = corners.as_flattened().iter().copied();
        Bounded {
            min: corners.clone().fold(f64::INFINITY, f64::min),
            max: corners.fold(f64::NEG_INFINITY, f64::max),
            error,
            share: (self.share() + other.share()) * SQUARES,
            nullable: self.nullable || other.nullable,
        }
    }
}
