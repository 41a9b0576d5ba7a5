//! Operations on floats: each emits its steps, and works out what is known of their result.

use std::ops::RangeInclusive;

use super::bounded::{Bounded, MAGNITUDES};
use super::operation::Operation;
use super::steps::Steps;
use crate::kernel::FLOAT_EXACT;
use crate::{Function, Rounding};

/// With a larger error, so many rows would be doubtful that floats would gain nothing.
const ERROR_MAX: f64 = 1.0 / 64.0;
/// With a larger one, each row is better held to a bound of its own.
const ERROR_OF_ALL_MAX: f64 = 1.0 / 4096.0;
/// A number whose float is within this of zero, and errs by no more, is all in its low bits.
const SETTLED_MAX: f64 = (1_u64 << 62) as f64;

/// A float in each row: a step's result times a factor, which the next step can mostly multiply by for nothing.
#[derive(Clone, Copy)]
pub(super) struct FloatColumn {
    /// None for a constant, which is the factor.
    step: Option<usize>,
    factor: f64,
    pub bounded: Bounded,
    /// The low 64 bits of a whole number that is too large to be exact. With the float, they give all of its digits.
    pub low: Option<Low>,
}

#[derive(Clone, Copy)]
pub(super) enum Low {
    Constant(u64),
    Step(usize),
}

impl FloatColumn {
    pub const NULL: FloatColumn = FloatColumn::new(None, f64::NAN, Bounded { max: 0.0, ..Bounded::truth(true) });

    const fn new(step: Option<usize>, factor: f64, bounded: Bounded) -> FloatColumn {
        FloatColumn { step, factor, bounded, low: None }
    }

    /// What is known to be constant needs no step.
    pub fn of_step(bounded: Bounded, step: impl FnOnce() -> usize) -> FloatColumn {
        match bounded.constant() {
            Some(factor) => FloatColumn::new(None, factor, bounded),
            None => FloatColumn::new(Some(step()), 1.0, bounded),
        }
    }

    pub fn integer(value: i128) -> FloatColumn {
        let low = Some(Low::Constant(value as u64));
        FloatColumn { low, ..FloatColumn::new(None, value as f64, Bounded::of_integers((value, value))) }
    }

    /// A constant that is more than a value's error. It stands for no number.
    pub fn tolerance_of(value: FloatColumn) -> FloatColumn {
        FloatColumn::new(None, value.bounded.tolerance(), value.bounded)
    }

    pub fn is_always_null(&self) -> bool {
        self.step.is_none() && self.factor.is_nan()
    }

    pub fn power_of_ten(exponent: u32) -> FloatColumn {
        let Some(rest) = exponent.checked_sub(38) else { return FloatColumn::integer(10_i128.pow(exponent)) };
        FloatColumn::power_of_ten(rest + 1).scaled(FloatColumn::integer(10_i128.pow(37)))
    }

    fn negated(self) -> FloatColumn {
        FloatColumn::new(self.step, -self.factor, self.bounded.negated())
    }

    fn scaled(self, constant: FloatColumn) -> FloatColumn {
        let bounded = self.bounded.times(constant.bounded);
        let factor = self.factor * constant.factor;
        FloatColumn::new(self.step.filter(|_| bounded.nullable || factor != 0.0), factor, bounded)
    }

    /// Of exact values: smaller whole numbers that order alike, such as the days of some midnights.
    pub fn without_factor(self) -> FloatColumn {
        if self.step.is_none() || self.factor <= 1.0 || self.factor.fract() != 0.0 {
            return self;
        }
        let (min, max) = ((self.bounded.min / self.factor).floor(), (self.bounded.max / self.factor).ceil());
        FloatColumn::new(self.step, 1.0, Bounded { min, max, ..self.bounded })
    }

    /// Whether it and its step's result are safe from overflow and underflow.
    pub fn is_sound(&self) -> bool {
        (self.bounded.is_exact() || MAGNITUDES.contains(&self.bounded.magnitude()))
            && (self.step.is_none() || MAGNITUDES.contains(&self.factor.abs()))
    }

    /// Whether its quotients are exact in floats (`divide`).
    pub fn is_small(&self) -> bool {
        self.bounded.is_exact() && self.bounded.magnitude() < FLOAT_EXACT as f64
    }
}

/// The steps so far.
pub(super) struct Emitter {
    pub steps: Steps,
    /// True in the rows that reach the branch of a `CASE` that is being emitted. The others can raise no error there.
    pub reached: FloatColumn,
    pub settles_ties: bool,
}

impl Emitter {
    pub fn new() -> Emitter {
        Emitter { steps: Steps::default(), reached: FloatColumn::integer(1), settles_ties: false }
    }

    /// A step on whole lanes.
    pub fn emit(&mut self, operation: Operation, args: &[FloatColumn], bounded: Bounded) -> FloatColumn {
        let args = Vec::from_iter(args.iter().map(|arg| self.step_of(*arg)));
        self.lane(operation, &args, bounded)
    }

    fn lane(&mut self, operation: Operation, args: &[usize], bounded: Bounded) -> FloatColumn {
        FloatColumn::of_step(bounded, || self.steps.add(operation, args))
    }

    /// A truth that is never NULL, of some steps.
    pub fn truth(&mut self, operation: Operation, args: &[usize]) -> FloatColumn {
        self.lane(operation, args, Bounded::truth(false))
    }

    /// The same value, but NULL in some rows.
    pub fn without(&mut self, rows: FloatColumn, a: FloatColumn) -> FloatColumn {
        let bounded = Bounded { nullable: true, ..a.bounded };
        FloatColumn { low: a.low, ..self.emit(Operation::Choose, &[rows, FloatColumn::NULL, a], bounded) }
    }

    /// A step whose result is the lane, factor and all.
    pub fn step_of(&mut self, lane: FloatColumn) -> usize {
        match lane {
            FloatColumn { step: None, factor, .. } => self.steps.add(Operation::Constant(factor.to_bits()), &[]),
            FloatColumn { step: Some(step), factor: 1.0, .. } => step,
            FloatColumn { step: Some(step), factor, .. } => {
                self.steps.add(Operation::Affine { factor, addend: 0.0 }, &[step])
            }
        }
    }

    /// A step with its low 64 bits, if those are known.
    pub fn word_of(&mut self, lane: FloatColumn) -> Option<usize> {
        if lane.bounded.is_exact() {
            let step = self.step_of(lane);
            return Some(match lane.step {
                Some(_) => self.steps.add(Operation::Word, &[step]),
                None => self.steps.add(Operation::Constant(lane.factor as i64 as u64), &[]),
            });
        }
        Some(match lane.low? {
            Low::Constant(bits) => self.steps.add(Operation::Constant(bits), &[]),
            Low::Step(step) => step,
        })
    }

    /// Gives a result that is not exact its low bits, by an operation on those of two operands.
    fn with_low(
        &mut self,
        result: FloatColumn,
        operation: Operation,
        condition: Option<FloatColumn>,
        [a, b]: [FloatColumn; 2],
    ) -> FloatColumn {
        if result.bounded.is_exact() || [a, b].iter().any(|own| !own.bounded.is_exact() && own.low.is_none()) {
            return result;
        }
        let args = [condition.map(|condition| self.step_of(condition)), self.word_of(a), self.word_of(b)];
        let step = self.steps.add(operation, &Vec::from_iter(args.into_iter().flatten()));
        FloatColumn { low: Some(Low::Step(step)), ..result }
    }

    pub fn draw(&mut self, seed: FloatColumn, key: FloatColumn) -> Option<FloatColumn> {
        let words = [self.word_of(seed)?, self.word_of(key)?];
        let drawn = self.lane(Operation::Draw, &words, Bounded::of_integers((0, crate::draw::DIGITS_MAX.into())));
        Some([seed, key].into_iter().fold(drawn, |drawn, argument| {
            let is_null = self.is_null(argument);
            self.choose(is_null, FloatColumn::NULL, drawn)
        }))
    }

    pub fn negated(&mut self, a: FloatColumn) -> FloatColumn {
        self.with_low(a.negated(), Operation::WordProduct, None, [a, FloatColumn::integer(-1)])
    }

    pub fn plus(&mut self, a: FloatColumn, b: FloatColumn) -> FloatColumn {
        let bounded = a.bounded.plus(b.bounded);
        let sum = match (a.step, b.step) {
            _ if b.bounded.constant() == Some(0.0) => return a,
            (None, None) => FloatColumn::new(None, a.factor + b.factor, bounded),
            (None, Some(_)) => return self.plus(b, a),
            (Some(step), None) => self.lane(Operation::Affine { factor: a.factor, addend: b.factor }, &[step], bounded),
            (Some(left), Some(right)) => {
                // The one that changes more seldom is multiplied before it is spread.
                let grain = self.steps.grain(left).max(self.steps.grain(right));
                let [a, b] = [(a, left), (b, right)].map(|(own, step)| match self.steps.grain(step) < grain {
                    true => (self.step_of(own), 1.0),
                    false => (step, own.factor),
                });
                self.lane(Operation::Sum { factors: [a.1, b.1] }, &[a.0, b.0], bounded)
            }
        };
        self.with_low(sum, Operation::WordSum { shift: 0 }, None, [a, b])
    }

    pub fn times(&mut self, a: FloatColumn, b: FloatColumn) -> FloatColumn {
        let product = match (a.step, b.step) {
            _ if b.bounded.constant() == Some(1.0) => return a,
            (_, None) => a.scaled(b),
            (None, _) => b.scaled(a),
            (Some(left), Some(right)) => {
                let step = Some(self.steps.add(Operation::Multiply, &[left, right]));
                FloatColumn::new(step, a.factor * b.factor, a.bounded.times(b.bounded))
            }
        };
        self.with_low(product, Operation::WordProduct, None, [a, b])
    }

    /// A quotient to within PostgreSQL's rounding.
    pub fn over(&mut self, a: FloatColumn, b: FloatColumn) -> Option<FloatColumn> {
        let bounded = a.bounded.over(b.bounded)?;
        if b.step.is_none() {
            return (b.factor != 0.0).then_some(FloatColumn::new(a.step, a.factor / b.factor, bounded));
        }
        self.check_divisor(b);
        Some(self.emit(Operation::Divide, &[a, b], bounded))
    }

    /// Makes the rows doubtful in which it is zero.
    fn check_divisor(&mut self, lane: FloatColumn) {
        if lane.bounded.min <= 0.0 && lane.bounded.max >= 0.0 {
            self.check(Operation::AwayFromZero { tolerance: 0.0 }, lane);
        }
    }

    /// The same values, with the rows made doubtful in which they leave a range. None if floats cannot tell.
    pub fn within(&mut self, lane: FloatColumn, legal: RangeInclusive<i128>) -> Option<FloatColumn> {
        let Bounded { min, max, .. } = lane.bounded;
        if legal.contains(&(min.floor() as i128)) && legal.contains(&(max.ceil() as i128)) {
            return Some(lane);
        }
        let bounded =
            Bounded { min: min.max(*legal.start() as f64), max: max.min(*legal.end() as f64), ..lane.bounded };
        (bounded.is_exact() && bounded.min <= bounded.max).then(|| {
            self.check(Operation::Within(bounded.min, bounded.max), lane);
            FloatColumn { bounded, ..lane }
        })
    }

    /// A step that looks for errors. It runs even if no output depends on the value.
    pub fn check(&mut self, operation: Operation, lane: FloatColumn) {
        let lane = self.choose(self.reached, lane, FloatColumn::NULL);
        let step = self.step_of(lane);
        let check = self.steps.add(operation, &[step]);
        self.steps.required.push(check);
    }

    /// The exact quotient of small integers, rounded once. `divide` has the proof.
    pub fn quotient(&mut self, a: FloatColumn, b: FloatColumn, rounding: Rounding) -> Option<FloatColumn> {
        if b.bounded.constant() == Some(1.0) {
            return a.bounded.is_exact().then_some(a);
        }
        (a.is_small() && b.is_small()).then_some(())?;
        let bounded = a.bounded.over(b.bounded)?.whole();
        let (Some(step), Some(divisor @ 1.0..)) = (a.step, b.bounded.constant()) else {
            self.check_divisor(b);
            let ratio = self.emit(Operation::Divide, &[a, b], a.bounded.over(b.bounded)?);
            return Some(self.emit(Operation::Round { factor: 1.0, rounding, tolerance: 0.0 }, &[ratio], bounded));
        };
        let nudge = match rounding {
            Rounding::Nearest => (divisor / 2.0).floor() + 0.5,
            Rounding::Ceil => divisor - 0.5,
            Rounding::Floor | Rounding::Truncate => 0.5,
        };
        let symmetric = matches!(rounding, Rounding::Nearest | Rounding::Truncate) && a.bounded.min < 0.0;
        let operation = Operation::Floor { factor: a.factor, nudge, inverse: divisor.recip(), symmetric };
        Some(self.lane(operation, &[step], bounded))
    }

    /// With the dividend's sign.
    pub fn remainder(&mut self, a: FloatColumn, b: FloatColumn) -> Option<FloatColumn> {
        let quotient = self.quotient(a, b, Rounding::Truncate)?;
        // No product is larger than its dividend, whatever the ranges of its factors.
        let within_dividend = a.bounded.or(Bounded { nullable: b.bounded.nullable, ..Bounded::of_integers((0, 0)) });
        let product = FloatColumn { bounded: within_dividend, ..self.times(quotient, b) };
        let most = (b.bounded.magnitude() - 1.0).max(0.0);
        let bounded =
            Bounded { min: within_dividend.min.max(-most), max: within_dividend.max.min(most), ..within_dividend };
        Some(FloatColumn { bounded, ..self.plus(a, product.negated()) })
    }

    /// A value that is known to within its error, rounded to a whole number.
    pub fn round(&mut self, a: FloatColumn, rounding: Rounding) -> Option<FloatColumn> {
        let tolerance = a.bounded.tolerance();
        if let Some(share) = a.bounded.relative_tolerance().filter(|_| tolerance > ERROR_OF_ALL_MAX) {
            return Some(self.round_by_share(a, share, rounding));
        }
        (tolerance < ERROR_MAX).then_some(())?;
        let (step, factor) = a.step.map_or_else(|| (self.step_of(a), 1.0), |step| (step, a.factor));
        Some(self.lane(Operation::Round { factor, rounding, tolerance }, &[step], a.bounded.whole()))
    }

    /// Likewise one that is known to within a share of itself. So only large values are often doubtful.
    fn round_by_share(&mut self, a: FloatColumn, share: f64, rounding: Rounding) -> FloatColumn {
        let (value, steps) = (self.step_of(a), &mut self.steps);
        let round = |rounding| Operation::Round { factor: 1.0, rounding, tolerance: 0.0 };
        let nearest = steps.add(round(Rounding::Nearest), &[value]);
        let rest = steps.add(Operation::Sum { factors: [1.0, -1.0] }, &[value, nearest]);
        let (rest, size) = (steps.add(Operation::Abs, &[rest]), steps.add(Operation::Abs, &[value]));
        let (sign, boundary) = if rounding == Rounding::Nearest { (1.0, 0.5) } else { (-1.0, 0.0) };
        let reach = steps.add(Operation::Sum { factors: [sign, share] }, &[rest, size]);
        let whole = if rounding == Rounding::Nearest { nearest } else { steps.add(round(rounding), &[value]) };
        self.check(Operation::Within(-1.0, boundary - f64::EPSILON), FloatColumn::new(Some(reach), 1.0, a.bounded));
        // Any larger value is doubtful.
        let (most, Bounded { min, max, .. }) = (share.recip(), a.bounded);
        FloatColumn::of_step(
            Bounded { min: min.clamp(-most, most), max: max.clamp(-most, most), ..a.bounded }.whole(),
            || whole,
        )
    }

    /// A whole number as a float that is exact near zero, if its low bits can make it so.
    fn with_sure_sign(&mut self, a: FloatColumn) -> Option<FloatColumn> {
        let tolerance =
            Some(a.bounded.tolerance()).filter(|tolerance| self.settles_ties && *tolerance < SETTLED_MAX)?;
        let args = [self.step_of(a), self.word_of(a)?];
        Some(self.lane(Operation::Settled { tolerance }, &args, a.bounded))
    }

    /// A whole number over a power of ten, rounded. The float finds the nearest boundary, and the low bits the side of it.
    pub fn round_whole(&mut self, a: FloatColumn, places: u32, rounding: Rounding) -> Option<FloatColumn> {
        let unit = 10_i128.checked_pow(places).filter(|_| self.settles_ties && a.low.is_some())?;
        let near = self.over(a, FloatColumn::integer(unit)).filter(|near| near.bounded.tolerance() < ERROR_MAX)?;
        let (first, half) =
            if rounding == Rounding::Nearest { (Rounding::Floor, unit / 2) } else { (Rounding::Nearest, 0) };
        let bounded = near.bounded.whole().plus(Bounded::of_integers((-1, 1)));
        let whole = self.emit(Operation::Round { factor: 1.0, rounding: first, tolerance: 0.0 }, &[near], bounded);
        let boundary = self.times(whole, FloatColumn::integer(-unit));
        let boundary = self.plus(boundary, FloatColumn::integer(-half));
        let beyond = self.plus(a, boundary);
        let beyond = self.with_sure_sign(beyond)?;
        Some(self.emit(Operation::Beside(rounding), &[whole, beyond], near.bounded.whole()))
    }

    pub fn abs(&mut self, a: FloatColumn) -> FloatColumn {
        let bounded = Bounded { min: 0.0, max: a.bounded.max.max(-a.bounded.min), ..a.bounded };
        self.emit(Operation::Abs, &[a], bounded)
    }

    /// The greater or the lesser. NULL loses.
    pub fn extreme(&mut self, greatest: bool, a: FloatColumn, b: FloatColumn) -> FloatColumn {
        let mut bounded = a.bounded.or(b.bounded);
        let operation = Operation::Extreme { greatest, nullable: bounded.nullable };
        bounded.nullable = a.bounded.nullable && b.bounded.nullable;
        for sure in [a.bounded, b.bounded].iter().filter(|side| !side.nullable) {
            if greatest {
                bounded.min = bounded.min.max(sure.min);
            } else {
                bounded.max = bounded.max.min(sure.max);
            }
        }
        self.emit(operation, &[a, b], bounded)
    }

    /// One of the six comparisons.
    pub fn compare(&mut self, function: &Function, mut a: FloatColumn, mut b: FloatColumn) -> FloatColumn {
        if !(a.bounded.is_exact() && b.bounded.is_exact()) {
            let less = self.negated(b);
            let difference = self.plus(a, less);
            let operation = Operation::AwayFromZero { tolerance: difference.bounded.tolerance() };
            a = self
                .with_sure_sign(difference)
                .unwrap_or_else(|| self.emit(operation, &[difference], difference.bounded));
            b = FloatColumn::integer(0);
        }
        let bounded @ Bounded { nullable, .. } = Bounded::truth(a.bounded.nullable || b.bounded.nullable);
        let holds = match function {
            Function::Less | Function::GreaterOrEqual => self.emit(Operation::Less { nullable }, &[a, b], bounded),
            Function::Greater | Function::LessOrEqual => self.emit(Operation::Less { nullable }, &[b, a], bounded),
            _ => self.emit(Operation::Equal { nullable }, &[a, b], bounded),
        };
        let is_opposite = matches!(function, Function::GreaterOrEqual | Function::LessOrEqual | Function::NotEqual);
        if is_opposite { self.not(holds) } else { holds }
    }

    pub fn not(&mut self, a: FloatColumn) -> FloatColumn {
        self.plus(a.negated(), FloatColumn::integer(1))
    }

    /// `OR` or `AND` of one truth or more.
    pub fn connect(&mut self, is_or: bool, truths: impl Iterator<Item = FloatColumn>) -> Option<FloatColumn> {
        let flipped = |emitter: &mut Emitter, lane| if is_or { emitter.not(lane) } else { lane };
        truths.reduce(|a, b| {
            if !a.bounded.nullable && !b.bounded.nullable {
                return self.extreme(is_or, a, b);
            }
            let args = [flipped(self, a), flipped(self, b)];
            let both = self.emit(Operation::And, &args, Bounded::truth(true));
            flipped(self, both)
        })
    }

    pub fn is_null(&mut self, a: FloatColumn) -> FloatColumn {
        if a.bounded.nullable {
            self.emit(Operation::IsNull, &[a], Bounded::truth(false))
        } else {
            FloatColumn::integer(0)
        }
    }

    pub fn coalesce(&mut self, a: FloatColumn, b: FloatColumn) -> FloatColumn {
        if !a.bounded.nullable {
            return a;
        }
        let bounded = Bounded { nullable: b.bounded.nullable, ..a.bounded.or(b.bounded) };
        let (first, is_null) = (self.emit(Operation::Coalesce, &[a, b], bounded), self.is_null(a));
        self.with_low(first, Operation::Choose, Some(is_null), [b, a])
    }

    /// `yes` where the condition is true, and `no` elsewhere.
    pub fn choose(&mut self, condition: FloatColumn, yes: FloatColumn, no: FloatColumn) -> FloatColumn {
        match condition.bounded.constant() {
            Some(1.0) => yes,
            Some(_) => no,
            None => {
                let chosen = self.emit(Operation::Choose, &[condition, yes, no], yes.bounded.or(no.bounded));
                self.with_low(chosen, Operation::Choose, Some(condition), [yes, no])
            }
        }
    }
}
