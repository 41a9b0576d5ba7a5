//! The steps of a program, and those of them that go row by row.
//!
//! A tile holds floats, in which a truth is 0 or 1 and NULL is NaN. Or its bits are *words*: integers that wrap.

use super::grain::{Grain, narrow};
use super::input::Part;
use super::quotient::{leading, word_quotient};
use crate::kernel::lanes::{self, WORD};
use crate::kernel::whole;
use crate::{Column, Rounding};

/// What a step computes from its arguments a, b and c.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Operation {
    /// For each row. The grain is the one whose stretches end where this changes.
    Load(Column, Part, Grain),
    /// These bits in every row.
    Constant(u64),
    /// The words 0, 1, 2 and so on.
    Numbers,
    /// The first of each stretch of rows, whose values have 32 bits.
    Firsts,
    /// Such values, added to the base. The greatest may stand for NULL.
    Widen {
        base: f64,
        nullable: bool,
    },
    /// The first of a's values, in every row.
    Repeat,
    /// What it takes to spread values from this coarser grain.
    Ranks(Grain),
    /// a, by the ranks b.
    Spread,
    /// The running sums of the words a, or their running maxima.
    Running {
        is_sum: bool,
    },
    /// From those, the sum or the greatest of each stretch of rows.
    Reduce {
        is_sum: bool,
    },
    /// The sum or the greatest of the words a since b last changed, which may have been in an earlier tile.
    SoFar {
        is_sum: bool,
    },
    /// What one of the program's tables has at the word a.
    LookUp(usize),
    /// Whether one of the program's sets has a.
    Member(usize),
    /// Whether a is true, which is never NULL. The other rows are rejected.
    Filter,
    /// A bit for each row, which is set if a is true.
    Bits,
    /// a as a word.
    Word,
    /// Likewise, but brought between zero and this.
    Place(f64),
    /// Of words: `a + (b << shift)`.
    WordSum {
        shift: u32,
    },
    WordProduct,
    /// [`word_quotient`] of a, whose low bits are b, by c.
    WordQuotient,
    /// The digits of `draw` of the words a and b.
    Draw,
    /// See [`leading`].
    Leading {
        scale: i32,
    },
    /// The nearest float to the word a.
    Float,
    /// Makes the rows doubtful in which a lies outside this range.
    Within(f64, f64),
    /// This and the next two are [guards](Operation::guard). They are true for NULL.
    IsWithin(f64, f64),
    IsAwayFromZero {
        tolerance: f64,
    },
    /// Whether `a × factor` is so far from any whole number, or from any half.
    IsAwayFromTie {
        factor: f64,
        is_half: bool,
        tolerance: f64,
    },
    /// `a × factor + addend`.
    Affine {
        factor: f64,
        addend: f64,
    },
    /// `a × factors[0] + b × factors[1]`.
    Sum {
        factors: [f64; 2],
    },
    Multiply,
    Divide,
    Abs,
    /// The greater of a and b, or the lesser. NULL loses.
    Extreme {
        greatest: bool,
        nullable: bool,
    },
    /// `(a × factor + nudge) × inverse`, rounded down. With `symmetric`, that of |a|, with a's sign.
    Floor {
        factor: f64,
        nudge: f64,
        inverse: f64,
        symmetric: bool,
    },
    /// `a × factor`, rounded. It is doubtful within `tolerance` of where the result changes, unless that is zero.
    Round {
        factor: f64,
        rounding: Rounding,
        tolerance: f64,
    },
    /// a itself, which is doubtful within `tolerance` of zero.
    AwayFromZero {
        tolerance: f64,
    },
    /// a, or within `tolerance` of zero the word b.
    Settled {
        tolerance: f64,
    },
    /// The rounding of a value that lies on b's side of a, or for the nearest, of a and a half.
    Beside(Rounding),
    Less {
        nullable: bool,
    },
    Equal {
        nullable: bool,
    },
    And,
    IsNull,
    Coalesce,
    /// b where a is true, and otherwise c.
    Choose,
}

#[inline(always)]
fn map(out: &mut [f64], a: &[f64], f: impl Fn(f64) -> f64) {
    for (out, a) in out.iter_mut().zip(a) {
        *out = f(*a);
    }
}

#[inline(always)]
fn zip(out: &mut [f64], a: &[f64], b: &[f64], f: impl Fn(f64, f64) -> f64) {
    for ((out, a), b) in out.iter_mut().zip(a).zip(b) {
        *out = f(*a, *b);
    }
}

/// With an `if`, the compiler would choose between the addresses, and load one value at a time.
#[inline(always)]
fn select(condition: bool, yes: f64, no: f64) -> f64 {
    let mask = u64::from(condition).wrapping_neg();
    f64::from_bits(no.to_bits() ^ (yes.to_bits() ^ no.to_bits()) & mask)
}

#[inline(always)]
fn word(value: f64) -> f64 {
    f64::from_bits(whole(value) as u64)
}

#[inline(always)]
fn truth(holds: bool) -> f64 {
    if holds { 1.0 } else { 0.0 }
}

#[inline(always)]
fn is_near_half(value: f64, tolerance: f64) -> bool {
    (value - value.round_ties_even()).abs() >= 0.5 - tolerance
}

#[inline(always)]
fn is_near_whole(value: f64, tolerance: f64) -> bool {
    (value - value.round_ties_even()).abs() <= tolerance
}

impl Operation {
    /// Whether its result is the same for every tile.
    pub fn is_fixed(self) -> bool {
        matches!(self, Operation::Constant(_) | Operation::Numbers)
    }

    /// The operation on the same argument that is false in the rows which this one makes doubtful.
    pub fn guard(self) -> Option<Operation> {
        use Operation::*;
        match self {
            Within(min, max) => Some(IsWithin(min, max)),
            AwayFromZero { tolerance } => Some(IsAwayFromZero { tolerance }),
            Round { factor, rounding, tolerance } if tolerance != 0.0 => {
                Some(IsAwayFromTie { factor, is_half: rounding == Rounding::Nearest, tolerance })
            }
            _ => None,
        }
    }

    #[inline(always)]
    pub fn apply(self, out: &mut [f64], [a, b, c]: [&[f64]; 3]) {
        use Operation::*;
        match self {
            Load(..) | Constant(_) | Numbers | Firsts | Ranks(_) | Spread => unreachable!("it is no function of rows"),
            Running { .. } | Reduce { .. } | SoFar { .. } | LookUp(_) | Member(_) => {
                unreachable!("it needs more than its arguments")
            }
            Widen { base, nullable } => {
                for (out, &distance) in out.iter_mut().zip(narrow(a)) {
                    *out = select(nullable & (distance == u32::MAX), f64::NAN, f64::from(distance) + base);
                }
            }
            Repeat => out.fill(a[0]),
            Filter => map(out, a, |a| truth(a == 1.0)),
            Bits => {
                for (out, a) in out.iter_mut().zip(a.chunks(WORD)) {
                    *out = f64::from_bits(lanes::pack(a.len(), |row| a[row] == 1.0));
                }
            }
            Word => map(out, a, word),
            // NULL becomes zero.
            Place(last) => map(out, a, |a| word(if a > 0.0 { if a < last { a } else { last } } else { 0.0 })),
            WordSum { shift } => zip(out, a, b, |a, b| f64::from_bits(a.to_bits().wrapping_add(b.to_bits() << shift))),
            WordProduct => zip(out, a, b, |a, b| f64::from_bits(a.to_bits().wrapping_mul(b.to_bits()))),
            WordQuotient => {
                for (((out, a), b), c) in out.iter_mut().zip(a).zip(b).zip(c) {
                    *out = f64::from_bits(word_quotient(*a, b.to_bits() as i64, *c) as u64);
                }
            }
            Draw => zip(out, a, b, |a, b| crate::draw::digits(a.to_bits() as i64, b.to_bits() as i64) as i32 as f64),
            Leading { scale } => map(out, a, leading(scale)),
            Float => map(out, a, |a| a.to_bits() as i64 as f64),
            Within(..) | AwayFromZero { .. } => out.copy_from_slice(a),
            IsWithin(min, max) => map(out, a, |a| 1.0 - truth((a < min) | (a > max))),
            IsAwayFromZero { tolerance } => map(out, a, |a| 1.0 - truth(a.abs() <= tolerance)),
            IsAwayFromTie { factor, is_half, tolerance } => match is_half {
                true => map(out, a, |a| truth(!is_near_half(a * factor, tolerance))),
                false => map(out, a, |a| truth(!is_near_whole(a * factor, tolerance))),
            },
            Affine { factor, addend } => map(out, a, |a| a.mul_add(factor, addend)),
            Sum { factors: [1.0, factor] } => zip(out, a, b, |a, b| b.mul_add(factor, a)),
            Sum { factors } => zip(out, a, b, |a, b| a.mul_add(factors[0], b * factors[1])),
            Multiply => zip(out, a, b, |a, b| a * b),
            Divide => zip(out, a, b, |a, b| a / b),
            Abs => map(out, a, f64::abs),
            Extreme { greatest: true, nullable: false } => zip(out, a, b, |a, b| if a > b { a } else { b }),
            Extreme { greatest: false, nullable: false } => zip(out, a, b, |a, b| if a < b { a } else { b }),
            Extreme { greatest: true, .. } => zip(out, a, b, f64::max),
            Extreme { .. } => zip(out, a, b, f64::min),
            Floor { factor, nudge, inverse, symmetric: false } => {
                map(out, a, |a| (a.mul_add(factor, nudge) * inverse).floor())
            }
            Floor { factor, nudge, inverse, .. } => {
                map(out, a, |a| ((a * factor + nudge.copysign(a * factor)) * inverse).trunc())
            }
            Round { factor, rounding, tolerance } => match rounding {
                Rounding::Nearest if tolerance == 0.0 => map(out, a, |a| (a * factor).round()),
                Rounding::Nearest => map(out, a, |a| (a * factor).round_ties_even()),
                Rounding::Truncate => map(out, a, |a| (a * factor).trunc()),
                Rounding::Floor => map(out, a, |a| (a * factor).floor()),
                Rounding::Ceil => map(out, a, |a| (a * factor).ceil()),
            },
            Settled { tolerance } => zip(out, a, b, |a, b| select(a.abs() <= tolerance, b.to_bits() as i64 as f64, a)),
            Beside(Rounding::Nearest) => zip(out, a, b, |a, b| a + truth((b > 0.0) | ((b == 0.0) & (a >= 0.0)))),
            Beside(Rounding::Floor) => zip(out, a, b, |a, b| a - truth(b < 0.0)),
            Beside(Rounding::Ceil) => zip(out, a, b, |a, b| a + truth(b > 0.0)),
            Beside(Rounding::Truncate) => zip(out, a, b, |a, b| a - truth(a * b < 0.0).copysign(a)),
            Less { nullable: false } => zip(out, a, b, |a, b| truth(a < b)),
            Equal { nullable: false } => zip(out, a, b, |a, b| truth(a == b)),
            Less { .. } => zip(out, a, b, |a, b| if a.is_nan() | b.is_nan() { f64::NAN } else { truth(a < b) }),
            Equal { .. } => zip(out, a, b, |a, b| if a.is_nan() | b.is_nan() { f64::NAN } else { truth(a == b) }),
            And => zip(out, a, b, |a, b| if (a == 0.0) | (b == 0.0) { 0.0 } else { a * b }),
            IsNull => map(out, a, |a| truth(a.is_nan())),
            Coalesce => zip(out, a, b, |a, b| select(a.is_nan(), b, a)),
            Choose => {
                for (((out, a), &b), &c) in out.iter_mut().zip(a).zip(b).zip(c) {
                    *out = select(*a == 1.0, b, c);
                }
            }
        }
    }
}
