//! The steps of a program, and those of them that go row by row.
//!
//! A tile holds floats, in which a truth is 0 or 1 and NULL is NaN. Or its bits are *words*: integers that wrap.

use super::grain::Grain;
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
    /// The first of each stretch of rows.
    Firsts,
    /// From this coarser grain.
    Spread(Grain),
    /// The sum of the words of each stretch of rows, or the greatest.
    Reduce {
        is_sum: bool,
    },
    /// What one of the program's tables has at the word a.
    LookUp(usize),
    /// Whether one of the program's sets has a.
    Member(usize),
    /// Rejects the rows in which a is not true.
    Filter,
    /// The word a, or zero in the rows that are rejected or doubtful.
    Kept,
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
    /// See [`leading`].
    Leading {
        scale: i32,
    },
    /// The nearest float to the word a.
    Float,
    /// Makes the rows doubtful in which a lies outside this range.
    Within(f64, f64),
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
    Less,
    Equal,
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

/// As [`map`], and sets the bits of the rows that are doubtful.
#[inline(always)]
fn map_doubting(
    out: &mut [f64],
    a: &[f64],
    doubts: &mut [u64],
    f: impl Fn(f64) -> f64,
    is_doubtful: impl Fn(f64) -> bool,
) {
    let ((outs, last_out), (words, last)) = (out.as_chunks_mut::<WORD>(), a.as_chunks::<WORD>());
    for ((out, a), doubts) in outs.iter_mut().zip(words).zip(&mut *doubts) {
        let mut any = false;
        for (out, a) in out.iter_mut().zip(a) {
            *out = f(*a);
            any |= is_doubtful(*a);
        }
        if any {
            *doubts |= lanes::pack(WORD, |bit| is_doubtful(a[bit]));
        }
    }
    if !last.is_empty() {
        map(last_out, last, f);
        doubts[words.len()] |= lanes::pack(last.len(), |bit| is_doubtful(last[bit]));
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
    /// It also sets the bits of the rows that it finds doubtful.
    #[inline(always)]
    pub fn apply(self, out: &mut [f64], [a, b, c]: [&[f64]; 3], doubts: &mut [u64]) {
        use Operation::*;
        match self {
            Load(..) | Constant(_) | Firsts | Spread(_) | Reduce { .. } | LookUp(_) | Member(_) | Filter | Kept => {
                unreachable!("they need more than their arguments")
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
            Leading { scale } => map(out, a, leading(scale)),
            Float => map(out, a, |a| a.to_bits() as i64 as f64),
            Within(min, max) => map_doubting(out, a, doubts, |a| a, |a| (a < min) | (a > max)),
            Affine { factor, addend } => map(out, a, |a| a * factor + addend),
            Sum { factors } => zip(out, a, b, |a, b| a * factors[0] + b * factors[1]),
            Multiply => zip(out, a, b, |a, b| a * b),
            Divide => zip(out, a, b, |a, b| a / b),
            Abs => map(out, a, f64::abs),
            Extreme { greatest: true, nullable: false } => zip(out, a, b, |a, b| if a > b { a } else { b }),
            Extreme { greatest: false, nullable: false } => zip(out, a, b, |a, b| if a < b { a } else { b }),
            Extreme { greatest: true, .. } => zip(out, a, b, f64::max),
            Extreme { .. } => zip(out, a, b, f64::min),
            Floor { factor, nudge, inverse, symmetric: false } => {
                map(out, a, |a| ((a * factor + nudge) * inverse).floor())
            }
            Floor { factor, nudge, inverse, .. } => {
                map(out, a, |a| ((a * factor + nudge.copysign(a * factor)) * inverse).trunc())
            }
            Round { factor, rounding, tolerance: 0.0 } => match rounding {
                Rounding::Nearest => map(out, a, |a| (a * factor).round()),
                Rounding::Truncate => map(out, a, |a| (a * factor).trunc()),
                Rounding::Floor => map(out, a, |a| (a * factor).floor()),
                Rounding::Ceil => map(out, a, |a| (a * factor).ceil()),
            },
            Round { factor, rounding, tolerance } => {
                let near_half = |a: f64| is_near_half(a * factor, tolerance);
                let near_whole = |a: f64| is_near_whole(a * factor, tolerance);
                match rounding {
                    Rounding::Nearest => map_doubting(out, a, doubts, |a| (a * factor).round_ties_even(), near_half),
                    Rounding::Truncate => map_doubting(out, a, doubts, |a| (a * factor).trunc(), near_whole),
                    Rounding::Floor => map_doubting(out, a, doubts, |a| (a * factor).floor(), near_whole),
                    Rounding::Ceil => map_doubting(out, a, doubts, |a| (a * factor).ceil(), near_whole),
                }
            }
            AwayFromZero { tolerance } => map_doubting(out, a, doubts, |a| a, |a| a.abs() <= tolerance),
            Settled { tolerance } => zip(out, a, b, |a, b| select(a.abs() <= tolerance, b.to_bits() as i64 as f64, a)),
            Beside(Rounding::Nearest) => zip(out, a, b, |a, b| a + truth((b > 0.0) | ((b == 0.0) & (a >= 0.0)))),
            Beside(Rounding::Floor) => zip(out, a, b, |a, b| a - truth(b < 0.0)),
            Beside(Rounding::Ceil) => zip(out, a, b, |a, b| a + truth(b > 0.0)),
            Beside(Rounding::Truncate) => zip(out, a, b, |a, b| a - truth(a * b < 0.0).copysign(a)),
            Less => zip(out, a, b, |a, b| if a.is_nan() | b.is_nan() { f64::NAN } else { truth(a < b) }),
            Equal => zip(out, a, b, |a, b| if a.is_nan() | b.is_nan() { f64::NAN } else { truth(a == b) }),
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
