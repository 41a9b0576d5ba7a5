//! Operations on floats: each emits its steps, and works out what is known of their result.

use super::bounded::{Bounded, MAGNITUDES};
use super::program::{Instruction, Operation, Program};
use crate::kernel::FLOAT_EXACT;
use crate::{Function, Rounding};

/// With a larger error, so many rows would be doubtful that floats would gain nothing.
const ERROR_MAX: f64 = 1.0 / 64.0;

/// A float in each row: a step's result times a factor, which the next step can mostly multiply by for nothing.
#[derive(Clone, Copy)]
pub(super) struct FloatColumn {
    /// None for a constant, which is the factor.
    step: Option<usize>,
    factor: f64,
    pub bounded: Bounded,
}

impl FloatColumn {
    pub const NULL: FloatColumn = FloatColumn {
        step: None,
        factor: f64::NAN,
        bounded: Bounded { min: 0.0, max: 0.0, error: 0.0, nullable: true },
    };

    pub fn integer(value: i128) -> FloatColumn {
        FloatColumn { step: None, factor: value as f64, bounded: Bounded::of_integers((value, value)) }
    }

    pub fn power_of_ten(exponent: u32) -> FloatColumn {
        let Some(rest) = exponent.checked_sub(38) else { return FloatColumn::integer(10_i128.pow(exponent)) };
        FloatColumn::power_of_ten(rest + 1).scaled(FloatColumn::integer(10_i128.pow(37)))
    }

    pub fn negated(self) -> FloatColumn {
        FloatColumn { factor: -self.factor, bounded: self.bounded.negated(), ..self }
    }

    fn scaled(self, constant: FloatColumn) -> FloatColumn {
        let bounded = self.bounded.times(constant.bounded);
        let factor = self.factor * constant.factor;
        FloatColumn { step: self.step.filter(|_| bounded.nullable || factor != 0.0), factor, bounded }
    }

    /// Whether it and its step's result are safe from overflow and underflow.
    pub fn is_sound(&self) -> bool {
        (self.bounded.is_exact() || MAGNITUDES.contains(&self.bounded.magnitude()))
            && (self.step.is_none() || MAGNITUDES.contains(&self.factor.abs()))
    }

    /// Whether its quotients are exact in floats (`divide`).
    fn is_small(&self) -> bool {
        self.bounded.is_exact() && self.bounded.magnitude() < FLOAT_EXACT as f64
    }
}

/// The steps so far.
#[derive(Default)]
pub(super) struct Emitter {
    steps: Vec<Instruction>,
    /// The steps that look for zero divisors. They run even if no output depends on the quotient.
    checks: Vec<usize>,
}

impl Emitter {
    /// A program with these outputs.
    pub fn finish(mut self, outputs: impl Iterator<Item = FloatColumn>) -> Program {
        let outputs = outputs.map(|lane| (self.step_of(lane), lane.bounded)).collect();
        Program::new(self.steps, &self.checks, outputs)
    }

    /// A step on whole lanes. What is known to be constant needs none.
    pub fn emit(&mut self, operation: Operation, args: &[FloatColumn], bounded: Bounded) -> FloatColumn {
        let args = args.iter().map(|arg| self.step_of(*arg)).collect();
        self.lane(operation, args, bounded)
    }

    fn lane(&mut self, operation: Operation, args: Vec<usize>, bounded: Bounded) -> FloatColumn {
        match bounded.constant() {
            Some(factor) => FloatColumn { step: None, factor, bounded },
            None => FloatColumn { step: Some(self.add(operation, args)), factor: 1.0, bounded },
        }
    }

    fn add(&mut self, operation: Operation, args: Vec<usize>) -> usize {
        let step = Instruction { operation, args };
        self.steps.iter().position(|earlier| *earlier == step).unwrap_or_else(|| {
            self.steps.push(step);
            self.steps.len() - 1
        })
    }

    /// A step whose result is the lane, factor and all.
    fn step_of(&mut self, lane: FloatColumn) -> usize {
        match lane {
            FloatColumn { step: None, factor, .. } => self.add(Operation::Constant(factor), vec![]),
            FloatColumn { step: Some(step), factor: 1.0, .. } => step,
            FloatColumn { step: Some(step), factor, .. } => {
                self.add(Operation::Affine { factor, addend: 0.0 }, vec![step])
            }
        }
    }

    pub fn plus(&mut self, a: FloatColumn, b: FloatColumn) -> FloatColumn {
        let bounded = a.bounded.plus(b.bounded);
        match (a.step, b.step) {
            (None, None) => FloatColumn { step: None, factor: a.factor + b.factor, bounded },
            (None, Some(_)) => self.plus(b, a),
            (Some(step), None) => {
                self.lane(Operation::Affine { factor: a.factor, addend: b.factor }, vec![step], bounded)
            }
            (Some(left), Some(right)) => {
                self.lane(Operation::Sum { factors: [a.factor, b.factor] }, vec![left, right], bounded)
            }
        }
    }

    pub fn times(&mut self, a: FloatColumn, b: FloatColumn) -> FloatColumn {
        match (a.step, b.step) {
            (_, None) => a.scaled(b),
            (None, _) => b.scaled(a),
            (Some(left), Some(right)) => {
                let step = Some(self.add(Operation::Multiply, vec![left, right]));
                FloatColumn { step, factor: a.factor * b.factor, bounded: a.bounded.times(b.bounded) }
            }
        }
    }

    /// A quotient to within PostgreSQL's rounding.
    pub fn over(&mut self, a: FloatColumn, b: FloatColumn) -> Option<FloatColumn> {
        let bounded = a.bounded.over(b.bounded)?;
        if b.step.is_none() {
            return (b.factor != 0.0).then_some(FloatColumn { step: a.step, factor: a.factor / b.factor, bounded });
        }
        self.check_divisor(b);
        Some(self.emit(Operation::Divide, &[a, b], bounded))
    }

    /// Makes the rows doubtful in which it is zero.
    fn check_divisor(&mut self, lane: FloatColumn) {
        if lane.bounded.min <= 0.0 && lane.bounded.max >= 0.0 {
            let step = self.step_of(lane);
            let check = self.add(Operation::AwayFromZero { tolerance: 0.0 }, vec![step]);
            self.checks.push(check);
        }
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
        Some(self.lane(operation, vec![step], bounded))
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
        (tolerance < ERROR_MAX).then_some(())?;
        let (step, factor) = a.step.map_or_else(|| (self.step_of(a), 1.0), |step| (step, a.factor));
        Some(self.lane(Operation::Round { factor, rounding, tolerance }, vec![step], a.bounded.whole()))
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
            let difference = self.plus(a, b.negated());
            let operation = Operation::AwayFromZero { tolerance: difference.bounded.tolerance() };
            a = self.emit(operation, &[difference], difference.bounded);
            b = FloatColumn::integer(0);
        }
        let bounded = Bounded::truth(a.bounded.nullable || b.bounded.nullable);
        let holds = match function {
            Function::Less | Function::GreaterOrEqual => self.emit(Operation::Less, &[a, b], bounded),
            Function::Greater | Function::LessOrEqual => self.emit(Operation::Less, &[b, a], bounded),
            _ => self.emit(Operation::Equal, &[a, b], bounded),
        };
        let is_opposite = matches!(function, Function::GreaterOrEqual | Function::LessOrEqual | Function::NotEqual);
        if is_opposite { self.not(holds) } else { holds }
    }

    pub fn not(&mut self, a: FloatColumn) -> FloatColumn {
        self.plus(a.negated(), FloatColumn::integer(1))
    }

    /// `OR` or `AND` of one truth or more.
    pub fn connect(&mut self, is_or: bool, mut truths: impl Iterator<Item = FloatColumn>) -> Option<FloatColumn> {
        let flipped = |emitter: &mut Emitter, lane| if is_or { emitter.not(lane) } else { lane };
        let mut all = flipped(self, truths.next()?);
        for truth in truths {
            let truth = flipped(self, truth);
            all = self.emit(Operation::And, &[all, truth], Bounded::truth(all.bounded.or(truth.bounded).nullable));
        }
        Some(flipped(self, all))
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
        self.emit(Operation::Coalesce, &[a, b], Bounded { nullable: b.bounded.nullable, ..a.bounded.or(b.bounded) })
    }

    /// `yes` where the condition is true, and `no` elsewhere.
    pub fn choose(&mut self, condition: FloatColumn, yes: FloatColumn, no: FloatColumn) -> FloatColumn {
        match condition.bounded.constant() {
            Some(1.0) => yes,
            Some(_) => no,
            None => self.emit(Operation::Choose, &[condition, yes, no], yes.bounded.or(no.bounded)),
        }
    }
}
