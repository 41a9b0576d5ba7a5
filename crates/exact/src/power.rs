//! Roots, exponentials, logarithms and powers of numerics, to PostgreSQL's digits.
//!
//! These results are irrational, so "exact" has to mean the very digits that PostgreSQL gives. It picks a number of
//! places that shows about 16 significant digits, from a rough estimate of the result in floats. Then it sums a series
//! with eight digits to spare, and rounds. The true value, correctly rounded, would differ from that now and then. So we
//! make the same estimates, sum the same series, and round every step to the same places.

use std::cmp::Ordering;
use std::f64::consts::{LN_10, LOG10_2, LOG10_E};

use num_bigint::BigInt;
use num_traits::{One, Signed, ToPrimitive, Zero};

use crate::numeric::{MAX_CHOSEN_SCALE, MAX_SCALE, MAX_WHOLE_DIGITS, QUOTIENT_DIGITS, Rounding, big_ten, overflow};
use crate::{Code, Error, Numeric, Result};

/// The digits that the steps of a computation have beyond those of its result.
const GUARD_DIGITS: i32 = 8;
/// PostgreSQL stores this many decimal digits together, and estimates sizes by whole such groups.
const GROUP_DIGITS: i32 = 4;
/// Beyond this power of e a result overflows, and below its opposite it is zero.
const MAX_EXPONENT: f64 = 6000.0;
/// The most digits that a logarithm, or a whole power of a fraction, is worked out to. With more, the steps would take
/// long, and need more places than a numeric has.
const MAX_WORKING_DIGITS: i32 = 5000;

/// The places that show 16 digits of a result near 10^`magnitude`, and no fewer than any of the arguments shows.
fn chosen_scale(magnitude: i32, arguments: &[&Numeric]) -> i32 {
    let shown = arguments.iter().map(|argument| i32::from(argument.scale)).max().unwrap_or(0);
    (QUOTIENT_DIGITS - magnitude).max(shown).min(MAX_CHOSEN_SCALE)
}

fn invalid_power(message: &str) -> Error {
    Error::new(Code::new(b"2201F"), message)
}

fn one() -> Numeric {
    Numeric::new(1, 0)
}

impl Numeric {
    /// `sqrt`.
    pub(crate) fn square_root(&self) -> Result<Numeric> {
        if self.digits.is_negative() {
            return Err(invalid_power("cannot take square root of a negative number"));
        }
        Ok(self.root_to(chosen_scale(self.weight() * GROUP_DIGITS / 2 + 1, &[self])))
    }

    /// `exp`.
    pub(crate) fn exponential(&self) -> Result<Numeric> {
        let magnitude = (self.to_double() * LOG10_E).clamp(-2000.0, 2000.0);
        self.exponential_to(chosen_scale(magnitude as i32, &[self]))
    }

    /// `ln`.
    pub(crate) fn natural_logarithm(&self) -> Result<Numeric> {
        self.logarithm_to(chosen_scale(self.magnitude_of_logarithm(), &[self]))
    }

    /// `log(base, self)`.
    pub(crate) fn logarithm(&self, base: &Numeric) -> Result<Numeric> {
        let magnitude = self.magnitude_of_logarithm() - base.magnitude_of_logarithm();
        let scale = chosen_scale(magnitude, &[self, base]);
        let natural =
            |of: &Numeric| of.logarithm_to((scale + magnitude - of.magnitude_of_logarithm() + GUARD_DIGITS).max(0));
        let divisor = natural(base)?;
        natural(self)?.over_to(&divisor, scale)
    }

    /// `power`.
    pub(crate) fn power(&self, exponent: &Numeric) -> Result<Numeric> {
        let whole = Some(exponent.normalized()).filter(|exponent| exponent.scale == 0).map(|whole| whole.digits);
        if self.digits.is_zero() && exponent.digits.is_negative() {
            Err(invalid_power("zero raised to a negative power is undefined"))
        } else if let Some(count) = whole.as_ref().and_then(BigInt::to_i32) {
            self.whole_power(count, chosen_scale(0, &[self]))
        } else if self.digits.is_zero() {
            Ok(Numeric::new(0, QUOTIENT_DIGITS as u16))
        } else if self.digits.is_positive() {
            self.power_by_logarithm(exponent)
        } else {
            let message = "a negative number raised to a non-integer power yields a complex result";
            let is_odd = whole.ok_or_else(|| invalid_power(message))?.bit(0);
            let power = self.negated().power_by_logarithm(exponent)?;
            Ok(if is_odd { power.negated() } else { power })
        }
    }

    /// e^(exponent × ln self). The product is worked out twice: roughly, to learn how many digits it needs.
    fn power_by_logarithm(&self, exponent: &Numeric) -> Result<Numeric> {
        let product = |digits: i32| {
            let scale = (digits + GUARD_DIGITS - self.magnitude_of_logarithm()).max(0);
            Result::<_>::Ok(self.logarithm_to(scale)?.times_to(exponent, scale))
        };
        let rough = product(0)?.to_double();
        if rough.abs() > MAX_EXPONENT + 20.0 {
            return if rough > 0.0 { Err(overflow()) } else { Ok(Numeric::new(0, MAX_CHOSEN_SCALE as u16)) };
        }
        let magnitude = (rough * LOG10_E) as i32;
        let scale = chosen_scale(magnitude, &[self, exponent]);
        product((scale + magnitude).max(0))?.exponential_to(scale)
    }

    /// By squaring and multiplying.
    fn whole_power(&self, count: i32, scale: i32) -> Result<Numeric> {
        match count {
            0 => return Ok(one().rounded_to(scale)),
            1 => return Ok(self.rounded_to(scale)),
            -1 => return one().over_to(self, scale),
            2 => return Ok(self.times_to(self, scale)),
            _ => {}
        }
        let magnitude = f64::from(count) * self.rough_log10(4);
        if self.digits.is_zero() || magnitude + 1.0 < f64::from(-scale) {
            return Ok(Numeric::new(0, scale as u16));
        } else if magnitude >= MAX_WHOLE_DIGITS as f64 {
            return Err(overflow());
        }
        let digits = 1 + scale + magnitude as i32 + f64::from(count).abs().ln() as i32 + GUARD_DIGITS;
        if digits > MAX_WORKING_DIGITS && self.normalized().scale > 0 {
            return Err(Error::unsupported(format_args!("power({self}, {count})")).with_hint("It has too many digits."));
        }
        let product = |a: &Numeric, b: &Numeric| {
            let scale = digits - (a.weight() + b.weight()) * GROUP_DIGITS;
            a.times_to(b, scale.clamp(0, i32::from(a.scale) + i32::from(b.scale)))
        };
        let mut square = self.clone();
        let mut power = if count % 2 == 0 { one() } else { self.clone() };
        for bit in 1..=count.unsigned_abs().ilog2() {
            square = product(&square, &square);
            if count.unsigned_abs() >> bit & 1 == 1 {
                power = product(&square, &power);
            }
        }
        if count < 0 { one().over_to(&power, scale) } else { Ok(power.rounded_to(scale)) }
    }

    /// Halves the exponent until it is tiny, sums Taylor's series, and squares the sum as often.
    fn exponential_to(&self, scale: i32) -> Result<Numeric> {
        let rough = self.to_double();
        if rough.abs() >= MAX_EXPONENT {
            return if rough > 0.0 { Err(overflow()) } else { Ok(Numeric::new(0, scale as u16)) };
        }
        let halvings = (0..).find(|halvings| rough.abs() / 2f64.powi(*halvings) <= 0.01).expect("it is finite");
        let tiny = self.over_to(&Numeric::new(1 << halvings, 0), i32::from(self.scale) + halvings)?;
        let magnitude = (rough * LOG10_E) as i32;
        let digits = (1 + magnitude + scale + (f64::from(halvings) * LOG10_2) as i32).max(0) + GUARD_DIGITS;
        let mut sum = one().plus(&tiny);
        let mut term = tiny.clone();
        for n in 2.. {
            term = term.times_to(&tiny, digits - 1).over_integer(n);
            if term.digits.is_zero() {
                break;
            }
            sum = sum.plus(&term);
        }
        for _ in 0..halvings {
            sum = sum.times_to(&sum, (digits - sum.weight() * 2 * GROUP_DIGITS).max(0));
        }
        Ok(sum.rounded_to(scale))
    }

    /// Takes square roots until the number is near 1, where ln x = 2 (z + z³/3 + z⁵/5 + …) with z = (x - 1) / (x + 1).
    fn logarithm_to(&self, scale: i32) -> Result<Numeric> {
        if !self.digits.is_positive() {
            let what = if self.digits.is_zero() { "zero" } else { "a negative number" };
            return Err(Error::new(Code::new(b"2201E"), format!("cannot take logarithm of {what}")));
        }
        if scale > MAX_WORKING_DIGITS {
            return Err(Error::unsupported("a logarithm with thousands of digits"));
        }
        let mut near_one = self.clone();
        let mut roots = 0;
        while near_one.against_tenths(9).is_le() || near_one.against_tenths(11).is_ge() {
            near_one = near_one.root_to(scale - near_one.weight() * GROUP_DIGITS / 2 + GUARD_DIGITS);
            roots += 1;
        }
        let working_scale = scale + (f64::from(roots + 1) * LOG10_2) as i32 + GUARD_DIGITS;
        let z = near_one.plus(&one().negated()).over_to(&near_one.plus(&one()), working_scale)?;
        let z_squared = z.times_to(&z, working_scale);
        let mut sum = z.clone();
        let mut odd_power = z;
        for n in (3..).step_by(2) {
            odd_power = odd_power.times_to(&z_squared, working_scale);
            let term = odd_power.over_integer(n);
            if term.digits.is_zero() {
                break;
            }
            sum = sum.plus(&term);
        }
        Ok(sum.times_to(&Numeric::new(BigInt::one() << (roots + 1), 0), scale))
    }

    /// About log10 |ln self|.
    fn magnitude_of_logarithm(&self) -> i32 {
        if !self.digits.is_positive() {
            0
        } else if self.against_tenths(9).is_ge() && self.against_tenths(11).is_le() {
            self.plus(&one().negated()).exponent()
        } else {
            (self.rough_log10(2) * LN_10).abs().log10() as i32
        }
    }

    fn against_tenths(&self, tenths: i32) -> Ordering {
        self.compare(&Numeric::new(tenths, 1))
    }

    /// The power of ten of its first digit; 0 for zero.
    fn exponent(&self) -> i32 {
        if self.digits.is_zero() { 0 } else { self.digit_count() as i32 - 1 - i32::from(self.scale) }
    }

    /// The power of 10,000 of its first group of digits.
    fn weight(&self) -> i32 {
        self.exponent().div_euclid(GROUP_DIGITS)
    }

    /// log10 of its magnitude, going by its first `groups` of digits, or as many as it has.
    fn rough_log10(&self, groups: i32) -> f64 {
        let mut places = (groups - 1 - self.weight()) * GROUP_DIGITS;
        let shift = big_ten((places - i32::from(self.scale)).unsigned_abs());
        let head = if places < self.scale.into() { self.digits.abs() / shift } else { self.digits.abs() * shift };
        let mut head = head.to_u64().expect("it has at most 16 digits");
        while head > 0 && head.is_multiple_of(10_000) {
            head /= 10_000;
            places -= GROUP_DIGITS;
        }
        (head as f64).log10() - f64::from(places)
    }

    fn to_double(&self) -> f64 {
        format!("{}e-{}", self.digits, self.scale).parse().expect("it is written as a float")
    }

    fn rounded_to(&self, scale: i32) -> Numeric {
        self.round(scale.into(), Rounding::Nearest)
    }

    fn times_to(&self, other: &Numeric, scale: i32) -> Numeric {
        governor::checkpoint();
        self.times(other).rounded_to(scale)
    }

    fn over_to(&self, divisor: &Numeric, scale: i32) -> Result<Numeric> {
        self.quotient(divisor, scale.clamp(0, MAX_SCALE.into()) as u16, Rounding::Nearest)
    }

    /// With as many places.
    fn over_integer(&self, divisor: u32) -> Numeric {
        Numeric { digits: Rounding::Nearest.divide_big(&self.digits, &divisor.into()), scale: self.scale }
    }

    /// The square root of its magnitude, to the nearest with `scale` places.
    pub(crate) fn root_to(&self, scale: i32) -> Numeric {
        governor::checkpoint();
        let scale = scale.min(MAX_SCALE.into());
        let shift = 2 * scale - i32::from(self.scale);
        let quadrupled = self.digits.abs() * 4u32;
        let factor = big_ten(shift.unsigned_abs());
        let doubled = if shift < 0 { quadrupled / factor } else { quadrupled * factor }.sqrt();
        Numeric::shifted((doubled + 1u32) / 2u32, scale)
    }
}
