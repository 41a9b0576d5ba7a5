//! How a frame's rows find their rows in a dimension.

use std::ops::Range;

use arrow::buffer::ScalarBuffer;
use exact::{Expr, lanes};

use super::Frame;
use super::ranges::RangeTest;
use crate::runs::Runs;
use crate::segment::Packed;
use crate::table::compose;

/// A row's code is the sum of some digits, each times its radix. The first radix is 1.
#[derive(Clone, Debug)]
pub struct Codes(pub(super) Vec<(Digit, u32)>);

#[derive(Clone, Debug)]
pub(super) enum Digit {
    Stored(Packed),
    Memory(ScalarBuffer<u32>),
    Runs(Runs),
    /// Each code below this in turn, over and over: the small side of a product.
    Cycle(u32),
    /// What the table has at another dimension's code.
    Recoded(Codes, ScalarBuffer<u32>),
    /// 1 where the test holds, and otherwise 0.
    Test(RangeTest),
    /// A condition on plain columns: 0 for false, 1 for true and 2 for NULL.
    Truth(Expr),
}

impl From<Digit> for Codes {
    fn from(digit: Digit) -> Codes {
        Codes(vec![(digit, 1)])
    }
}

impl From<Packed> for Codes {
    fn from(codes: Packed) -> Codes {
        Digit::Stored(codes).into()
    }
}

impl From<ScalarBuffer<u32>> for Codes {
    fn from(codes: ScalarBuffer<u32>) -> Codes {
        Digit::Memory(codes).into()
    }
}

impl From<Runs> for Codes {
    fn from(runs: Runs) -> Codes {
        Digit::Runs(runs).into()
    }
}

impl Codes {
    /// Its digit, if it has only one.
    pub(super) fn digit(&self) -> Option<&Digit> {
        if let [(digit, _)] = &self.0[..] { Some(digit) } else { None }
    }

    /// The codes, if they are held as runs.
    pub fn runs(&self) -> Option<&Runs> {
        if let Digit::Runs(runs) = self.digit()? { Some(runs) } else { None }
    }

    /// With `new[code]` in the place of each code.
    pub(super) fn recoded(&self, new: ScalarBuffer<u32>) -> Codes {
        match self.digit() {
            Some(Digit::Runs(runs)) => runs.recoded(&new).into(),
            Some(Digit::Recoded(codes, earlier)) => Digit::Recoded(codes.clone(), compose(&new, earlier)).into(),
            _ => Digit::Recoded(self.clone(), new).into(),
        }
    }

    /// The stored bits that are read for it, as far as they are known.
    pub(super) fn packed(&self) -> Vec<&Packed> {
        let packed = self.0.iter().flat_map(|(digit, _)| match digit {
            Digit::Stored(codes) => vec![codes],
            Digit::Test(test) => vec![test.values()],
            Digit::Recoded(codes, _) => codes.packed(),
            Digit::Memory(_) | Digit::Runs(_) | Digit::Cycle(_) | Digit::Truth(_) => vec![],
        });
        packed.collect()
    }

    /// Whether it reads no plain column, and so can be [taken](Codes::take).
    pub(super) fn stands_alone(&self) -> bool {
        self.0.iter().all(|(digit, _)| match digit {
            Digit::Stored(_) | Digit::Memory(_) | Digit::Runs(_) | Digit::Cycle(_) => true,
            Digit::Recoded(codes, _) => codes.stands_alone(),
            Digit::Test(_) | Digit::Truth(_) => false,
        })
    }

    /// The codes of some rows, which ascend.
    pub(super) fn take(&self, rows: &[u32]) -> ScalarBuffer<u32> {
        let mut codes = vec![0; rows.len()];
        for (digit, radix) in &self.0 {
            let digits = match digit {
                Digit::Stored(digits) => lanes::map(&digits.take(rows), |digit| digit as u32),
                Digit::Memory(digits) => compose(digits, rows),
                Digit::Runs(runs) => runs.take(rows),
                Digit::Cycle(count) => rows.iter().map(|row| row % count).collect(),
                Digit::Recoded(codes, new) => compose(new, &codes.take(rows)),
                Digit::Test(_) | Digit::Truth(_) => unreachable!("computed codes cannot be taken"),
            };
            add_digits(&mut codes, &digits, *radix);
        }
        codes.into()
    }

    /// The codes of some of a frame's rows, in place of what the buffer held. The rows are whole blocks.
    pub(super) fn read(&self, frame: &Frame, rows: Range<usize>, codes: &mut Vec<u32>) {
        self.0[0].0.read(frame, rows.clone(), codes);
        let mut digits = vec![];
        for (digit, radix) in &self.0[1..] {
            if let Digit::Test(test) = digit {
                test.add_to(codes, rows.start, *radix);
            } else {
                digit.read(frame, rows.clone(), &mut digits);
                add_digits(codes, &digits, *radix);
            }
        }
    }
}

impl Digit {
    fn read(&self, frame: &Frame, rows: Range<usize>, digits: &mut Vec<u32>) {
        match self {
            Digit::Stored(stored) => stored.read_codes_into(rows.start, rows.len(), digits),
            Digit::Memory(all) => all[rows].clone_into(digits),
            Digit::Runs(runs) => {
                let first = runs.run_at(rows.start, 0);
                digits.resize(rows.len(), 0);
                lanes::repeat(&runs.codes[first..], &runs.ends[first..], rows.start, digits);
            }
            Digit::Cycle(count) => {
                let first = rows.start as u32 % count;
                digits.clear();
                digits.extend((first..*count).chain(0..first).take(rows.len()));
                while digits.len() < rows.len() {
                    digits.extend_from_within(..digits.len().min(rows.len() - digits.len()));
                }
            }
            Digit::Recoded(codes, new) => {
                codes.read(frame, rows, digits);
                recode(digits, new);
            }
            Digit::Test(test) => {
                digits.clear();
                digits.resize(rows.len(), 0);
                test.add_to(digits, rows.start, 1);
            }
            Digit::Truth(condition) => {
                let ranges = std::slice::from_ref(&rows);
                let truth = condition.evaluate(rows.len(), &|column| frame.read(column, ranges));
                let truth = truth.expect("it cannot fail");
                digits.clear();
                digits.resize(rows.len(), 0);
                truth.truths().set_indices().for_each(|row| digits[row] = 1);
                (!&truth.present()).set_indices().for_each(|row| digits[row] = 2);
            }
        }
    }
}

vectorised! {
    fn add_digits(codes: &mut [u32], digits: &[u32], radix: u32) {
        codes.iter_mut().zip(digits).for_each(|(code, digit)| *code += digit * radix);
    }
}

vectorised! {
    fn recode(codes: &mut [u32], new: &[u32]) {
        let Some(new) = lanes::clamped(new) else { return };
        codes.iter_mut().for_each(|code| *code = new(*code));
    }
}
