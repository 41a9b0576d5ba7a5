//! PostgreSQL's `/` of numerics, which chooses each row's places and rounds there.
//!
//! A quotient that is rounded or compared later needs only a float. One that is summed needs all of its twenty or thirty
//! digits. The float gives the first fifteen, and the remainder that it leaves is small enough to be worked out in
//! words that wrap. That gives the low 64 bits, and those two are all that a wide sum needs.

use super::bounded::Bounded;
use super::compile::{Compiler, Number};
use super::emit::{FloatColumn, Low};
use super::operation::Operation;
use crate::Rounding;
use crate::kernel::whole;

/// A [`leading`] has the weight in units of this, which is more than any digit.
const WEIGHT: f64 = 16384.0;
/// A whole quotient has no more digits than these, which leaves room for factors, unless so many places take more. Rows
/// that need more places than it has are doubtful.
const DIGITS: std::ops::RangeInclusive<f64> = 26.0..=30.0;
const PLACES_MIN: i32 = 20;
/// No dividend is larger once it is shifted, so that the remainder of its float's quotient fits a word.
const SHIFTED_MAX: f64 = (1_u128 << 110) as f64;

impl Compiler<'_> {
    pub fn over(&mut self, a: Number, b: Number) -> Option<Number> {
        let (scale, places) = (a.scale - b.scale, self.quotient_places(a, b));
        // It keeps more than 16 digits, so it does not round a quotient that ends and is exact as a float.
        if let Some(divisor @ 1.0..) = b.digits.bounded.constant()
            && let Some(more) = (0..10).find(|places| 10_i64.pow(*places) % divisor as i64 == 0)
            && let factor = FloatColumn::integer((10_i64.pow(more) / divisor as i64).into())
            && a.digits.bounded.times(factor.bounded).is_exact()
        {
            let digits = self.emitter.times(a.digits, factor);
            return Some(Number { digits, scale: scale + more as i32, places, replaced: None });
        }
        let near = Number { digits: self.emitter.over(a.digits, b.digits)?, scale, places, replaced: None };
        self.wants_whole_quotients.then(|| self.whole_quotient(a.digits, b.digits, near)).flatten().or(Some(near))
    }

    /// As `quotient_scale`.
    fn quotient_places(&mut self, a: Number, b: Number) -> Option<FloatColumn> {
        (a.digits.is_small() && b.digits.is_small()).then_some(())?;
        let shown = self.emitter.extreme(true, a.places?, b.places?);
        let (above, below) = (self.leading(a), self.leading(b));
        let emitter = &mut self.emitter;
        let below = emitter.negated(below);
        let difference = emitter.plus(above, below);
        let Bounded { min, max, .. } = difference.bounded;
        let bounded = Bounded { min: (min / WEIGHT).ceil(), max: (max / WEIGHT).ceil(), ..difference.bounded };
        let ceil = Operation::Round { factor: WEIGHT.recip(), rounding: Rounding::Ceil, tolerance: 0.0 };
        let weight_and_one = emitter.emit(ceil, &[difference], bounded);
        let fewer = emitter.times(weight_and_one, FloatColumn::integer(-4));
        let chosen = emitter.plus(fewer, FloatColumn::integer(20));
        Some(emitter.extreme(true, chosen, shown))
    }

    fn leading(&mut self, Number { digits, scale, .. }: Number) -> FloatColumn {
        let nearest = digits.bounded.min.max(-digits.bounded.max);
        let [mut min, mut max] = [nearest, digits.bounded.magnitude()].map(|end| leading(scale)(end.max(1.0)));
        if nearest <= 0.0 || digits.bounded.nullable {
            (min, max) = (min.min(0.0), max.max(0.0));
        }
        self.emitter.emit(Operation::Leading { scale }, &[digits], Bounded { min, max, ..Bounded::truth(false) })
    }

    /// The quotient with all of its digits, at one scale.
    fn whole_quotient(&mut self, a: FloatColumn, b: FloatColumn, near: Number) -> Option<Number> {
        let (places, emitter) = (near.places?, &mut self.emitter);
        let most = places.bounded.max as i32;
        let room = |digits: f64| (digits - near.digits.bounded.magnitude().max(1.0).log10()) as i32 + near.scale;
        let scale = most.min((room(*DIGITS.start()) / 4 * 4).max(PLACES_MIN));
        let shift = u32::try_from(scale - near.scale).ok().filter(|_| scale <= room(*DIGITS.end()))?;
        let places = emitter.within(places, near.scale.into()..=scale.into())?;
        let exponent = emitter.plus(places, FloatColumn::integer((-near.scale).into()));
        let exponent = emitter.step_of(exponent);
        let (dividend, word, divisor) = (emitter.step_of(a), emitter.word_of(a)?, emitter.step_of(b));

        let steps = &mut emitter.steps;
        let powers = || (0..=shift).map(|exponent| 10_i128.pow(exponent));
        let bits = |power: i128| f64::from_bits(power as u64);
        let power = steps.look_up(powers().map(|power| power as f64).collect(), exponent);
        let power_word = steps.look_up(powers().map(bits).collect(), exponent);
        let rest_word = steps.look_up(powers().rev().map(bits).collect(), exponent);
        let shifted = steps.add(Operation::Multiply, &[dividend, power]);
        let shifted_word = steps.add(Operation::WordProduct, &[word, power_word]);
        let quotient = steps.add(Operation::WordQuotient, &[shifted, shifted_word, divisor]);
        let low = steps.add(Operation::WordProduct, &[quotient, rest_word]);

        let bounded = Bounded { min: -f64::MAX, max: f64::MAX, ..near.digits.bounded };
        emitter.check(Operation::Within(-SHIFTED_MAX, SHIFTED_MAX), FloatColumn::of_step(bounded, || shifted));
        let mut digits = emitter.times(near.digits, FloatColumn::power_of_ten(shift));
        digits.low = Some(Low::Step(low));
        Some(Number { digits, scale, places: Some(places), replaced: None })
    }
}

/// For small digits at this scale, the weight and the value of the first digit in base 10,000, as one number that orders
/// as those two do. It is zero for zero and for NULL.
#[inline(always)]
pub(super) fn leading(scale: i32) -> impl Fn(f64) -> f64 + Copy {
    let (one, weight) = (10_f64.powi(scale.rem_euclid(4)), f64::from(-scale.div_euclid(4)) * WEIGHT);
    move |digits| {
        let (digits, mut unit, mut weight) = (digits.abs(), one, weight);
        let below_one = if digits < one { 1.0 } else { 0.0 };
        for power in [1e4, 1e8, 1e12] {
            unit = if digits >= one * power { one * power } else { unit };
            weight += if digits >= one * power { WEIGHT } else { 0.0 };
        }
        let both = weight - below_one * WEIGHT + (digits * (1.0 + below_one * 9999.0) / unit).floor();
        if digits > 0.0 { both } else { 0.0 }
    }
}

/// The low bits of a quotient that is rounded half away from zero, from the dividend's float and its low bits.
#[inline(always)]
pub(super) fn word_quotient(dividend: f64, low: i64, divisor: f64) -> i64 {
    const UNIT: f64 = (1_u64 << 48) as f64;
    let (inverse, size) = (divisor.recip(), whole(divisor));
    let near = (dividend * inverse).floor();
    let high = (near * UNIT.recip()).floor();
    let first = (whole(high) << 48).wrapping_add(whole(near - high * UNIT));
    let rest = low.wrapping_sub(first.wrapping_mul(size));
    let more = whole((rest as f64 * inverse).floor());
    // This lies between zero and the divisor, or a hair outside.
    let twice = (rest.wrapping_sub(more.wrapping_mul(size)) as f64) * 2_f64.copysign(divisor);
    let is_up = (twice > divisor.abs()) | ((twice == divisor.abs()) & (near > 0.0));
    first.wrapping_add(more).wrapping_add(is_up.into())
}
