//! Filters on aggregates, for groups whose rows are neighbours.
//!
//! A sieve need not make such groups to rule them out. It gives each row the aggregates of its group so far, and tests
//! those. A group's last row has the true aggregates, so a group can pass only if that row does:
//!
//! ```text
//! day             3    3    3    4    4    2
//! seconds        10   20   90   50    5   70
//! sum so far     10   30  120   50   55   70
//! sum >= 100                ✓                      passes
//! a key falls                         ?            doubtful
//! ```
//!
//! That a group's rows are neighbours is checked, never assumed: the keys make one number, and a row is doubtful where that
//! falls. The caller puts a key first whose ranges it knows, and keeps every such range that has a passing or doubtful row.

use super::bounded::Bounded;
use super::compile::{Compiler, Number};
use super::emit::{Emitter, FloatColumn};
use super::grain::{self, Mask};
use super::operation::Operation;
use super::pass::Kernel;
use super::program::Program;
use crate::kernel::lanes::{self, WORD};
use crate::{Aggregate, Column, Fold, Rounding};

/// A sum that floats cannot hold exactly is taken in units of which it has no more than this many.
const UNITS_MAX: f64 = (1_u64 << 49) as f64;

impl Kernel<'_> {
    /// Gives columns the aggregates so far of the rows that have passed the filters, in groups of at most so many rows. The
    /// first key is the most significant, and none has synonyms. The kernel can then end only as a [`Sieve`](super::Sieve).
    pub fn groups(&mut self, keys: &[Column], aggregates: &[(Column, Aggregate)], rows_max: usize) -> Option<()> {
        let compiler = Some(&mut self.0).filter(|compiler| compiler.groups.is_empty())?;
        let group = compiler.group_number(keys)?;
        for (column, aggregate) in aggregates {
            match compiler.aggregate_so_far(aggregate, group, rows_max) {
                Some(number) => _ = compiler.columns.insert(*column, number),
                // It is missed only if a later step reads it.
                None => (aggregate.fold != Fold::Sum && !aggregate.argument.can_fail()).then_some(())?,
            }
        }
        let numbers = compiler.emitter.step_of(group);
        let verdicts = compiler.emitter.steps.verdicts(&[numbers]);
        compiler.groups = vec![numbers, compiler.emitter.steps.kept(numbers, &verdicts)];
        Some(())
    }
}

impl Compiler<'_> {
    /// For each row, a positive number that has the keys as its digits. NULL is the greatest.
    fn group_number(&mut self, keys: &[Column]) -> Option<FloatColumn> {
        let mut number = FloatColumn::integer(0);
        for key in keys {
            let digits = Some(self.number(&(*key).into())?.digits).filter(|own| own.bounded.is_exact())?;
            let (digits, emitter) = (digits.without_factor(), &mut self.emitter);
            let Bounded { min, max, nullable, .. } = digits.bounded;
            let count = max.ceil() as i128 - min.floor() as i128 + 1 + i128::from(nullable);
            let distance = emitter.plus(digits, FloatColumn::integer(-min.floor() as i128));
            let digit = emitter.coalesce(distance, FloatColumn::integer(count - 1));
            let above = emitter.times(number, FloatColumn::integer(count));
            number = Some(emitter.plus(digit, above)).filter(|own| own.bounded.is_exact())?;
        }
        let (step, bounded) = (self.emitter.step_of(number), number.bounded.plus(Bounded::of_integers((0, 1))));
        let by_row = self.emitter.steps.add_by_row(Operation::Affine { factor: 1.0, addend: 1.0 }, &[step]);
        bounded.is_exact().then(|| FloatColumn::of_step(bounded, || by_row))
    }

    fn aggregate_so_far(&mut self, aggregate: &Aggregate, group: FloatColumn, rows_max: usize) -> Option<Number> {
        let (argument, zero) = (self.number(&aggregate.argument)?, FloatColumn::integer(0));
        let (values, emitter) = (argument.digits, &mut self.emitter);
        let is_null = emitter.is_null(values);
        let present = emitter.not(is_null);
        let count = emitter.so_far(true, present, group, rows_max)?;
        let mut digits = match aggregate.fold {
            Fold::Count => count,
            Fold::Sum => {
                let addends = emitter.coalesce(values, zero);
                emitter.so_far(true, addends, group, rows_max).or_else(|| emitter.near_sum(addends, group, rows_max))?
            }
            Fold::Min | Fold::Max => emitter.extreme_so_far(aggregate.fold == Fold::Max, values, group)?,
        };
        if let Some(legal) = aggregate.ty.digit_range() {
            digits = emitter.within(digits, legal)?;
        }
        if aggregate.fold == Fold::Count {
            return Some(Number::fixed(digits, 0));
        }
        if values.bounded.nullable {
            let has_any = emitter.compare(&crate::Function::Less, zero, count);
            digits = emitter.choose(has_any, digits, FloatColumn::NULL);
        }
        let places = argument.places.filter(|places| places.bounded.constant().is_some());
        Some(Number { digits, places, replaced: None, ..argument })
    }
}

impl Emitter {
    /// A running sum of values that are not exact, or are too large. Each is rounded down to a coarse unit.
    fn near_sum(&mut self, values: FloatColumn, group: FloatColumn, rows_max: usize) -> Option<FloatColumn> {
        let (rows, magnitude) = (rows_max as f64, values.bounded.magnitude());
        let unit = (magnitude * rows / UNITS_MAX).log2().ceil().exp2();
        let most = (magnitude / unit + 2.0) as i128;
        let floor = Operation::Round { factor: unit.recip(), rounding: Rounding::Floor, tolerance: 0.0 };
        let units = self.emit(floor, &[values], Bounded::of_integers((-most, most)));
        let sums = self.so_far(true, units, group, rows_max)?;
        let bounded = values.bounded.times(Bounded::of_integers((0, rows_max as i128)));
        let error = bounded.error + rows * (unit + values.bounded.tolerance());
        let bounded = Bounded { error, share: f64::INFINITY, ..bounded };
        Some(self.emit(Operation::Affine { factor: unit, addend: 0.0 }, &[sums], bounded))
    }

    /// It goes by the greatest distance from the other end of the range, and means nothing while all values are NULL.
    fn extreme_so_far(&mut self, greatest: bool, values: FloatColumn, group: FloatColumn) -> Option<FloatColumn> {
        let Bounded { min, max, .. } = Some(values.bounded).filter(Bounded::is_exact)?;
        let (origin, sign) = if greatest { (min.floor() as i128, 1) } else { (max.ceil() as i128, -1) };
        let difference = self.plus(values, FloatColumn::integer(-origin));
        let distance = self.times(difference, FloatColumn::integer(sign));
        let distance = self.coalesce(distance, FloatColumn::integer(0));
        let furthest = self.so_far(false, distance, group, 1)?;
        let difference = self.times(furthest, FloatColumn::integer(sign));
        Some(self.plus(difference, FloatColumn::integer(origin)))
    }
}

/// Of a program whose outputs are each row's group, and the same or zero where an earlier filter has rejected the row.
/// It takes the rows that are not their groups' last from those that pass, and doubts those where the group falls.
pub(super) fn judge(program: &Program, last_group: &mut f64, (passes, doubtful): (&mut Mask, &mut Mask)) {
    let (groups, rows) = (program.padded_output(0), program.output(0).len());
    let (have_next, falls) = (grain::all_of(rows - 1), with_next::<false>(groups, groups));
    let is_in_order = std::mem::replace(last_group, groups[rows - 1]) <= groups[0];
    doubtful[0] |= u64::from(!is_in_order);
    (0..falls.len()).for_each(|word| doubtful[word] |= falls[word] & have_next[word]);
    if !grain::is_empty(passes) {
        let go_on = with_next::<true>(groups, program.padded_output(1));
        (0..go_on.len()).for_each(|word| passes[word] &= !(go_on[word] & have_next[word]));
    }
}

lanes::vectorised! {
    /// The rows whose value equals the next row's, or else those whose value is not known to be at most that.
    fn with_next<const EQUAL: bool>(own: &[f64], next: &[f64]) -> Mask {
        let mut mask = Mask::default();
        let pairs = own.as_chunks::<WORD>().0.iter().zip(next[1..].as_chunks::<WORD>().0);
        for (word, (own, next)) in mask.iter_mut().zip(pairs) {
            let bits = lanes::pack(WORD, |row| if EQUAL { own[row] == next[row] } else { own[row] <= next[row] });
            *word = if EQUAL { bits } else { !bits };
        }
        mask
    }
}
