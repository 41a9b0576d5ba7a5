//! Running sums and counts, for rows that a kernel reads in the order of their window.
//!
//! A row's result then depends on the earlier ones. So the kernel must see each tile once and in order, and a doubtful row
//! cannot be computed again by itself.

use super::bounded::Bounded;
use super::compile::Number;
use super::emit::{Emitter, FloatColumn};
use super::grain::TILE_ROWS;
use super::operation::Operation;
use super::pass::Kernel;
use crate::{Column, Fold, WindowCall, WindowFrame, WindowFunction};

impl Kernel<'_> {
    /// Gives a column a window function's values among the rows that have passed the filters so far. Those have no peers,
    /// and a partition is at most so many neighbours that have the same number.
    pub fn window(&mut self, column: Column, call: &WindowCall, partition: Column, rows_max: usize) -> Option<()> {
        use WindowFunction::*;
        (call.frame == WindowFrame { unit: call.frame.unit, ..WindowFrame::default() }).then_some(())?;
        let (zero, one) = (FloatColumn::integer(0), FloatColumn::integer(1));
        let argument = match (call.function, &call.arguments[..]) {
            (RowNumber | Rank | DenseRank, []) => Number::fixed(one, 0),
            (Fold(self::Fold::Count | self::Fold::Sum), [argument]) => self.0.number(argument)?,
            _ => return None,
        };
        let (partition, emitter) = (self.0.number(&partition.into())?.digits, &mut self.0.emitter);
        let is_null = emitter.is_null(argument.digits);
        let present = emitter.not(is_null);
        let mut number = Number::fixed(emitter.so_far(true, present, partition, rows_max)?, 0);
        if call.function == Fold(self::Fold::Sum) {
            let mut places = argument.places?;
            if places.bounded.constant().is_none() {
                let shown = emitter.choose(is_null, zero, places);
                places = emitter.so_far(false, shown, partition, 1)?;
            }
            let addends = emitter.coalesce(argument.digits, zero);
            let mut digits = emitter.so_far(true, addends, partition, rows_max)?;
            if argument.digits.bounded.nullable {
                let has_any = emitter.compare(&crate::Function::Less, zero, number.digits);
                digits = emitter.choose(has_any, digits, FloatColumn::NULL);
            }
            number = Number { digits, places: Some(places), ..argument };
        }
        if let Some(legal) = call.ty.digit_range() {
            number.digits = emitter.within(number.digits, legal)?;
        }
        self.0.columns.insert(column, number);
        Some(())
    }
}

impl Emitter {
    /// The sum, or the greatest of values that are never negative.
    fn so_far(
        &mut self,
        is_sum: bool,
        values: FloatColumn,
        partition: FloatColumn,
        rows_max: usize,
    ) -> Option<FloatColumn> {
        let bounded =
            Some(values.bounded.times(Bounded::of_integers((0, rows_max as i128)))).filter(Bounded::is_exact)?;
        let (words, partition) = (self.word_of(values)?, self.step_of(partition));
        let verdicts = self.steps.verdicts(&[words]);
        let kept = self.steps.kept(words, &verdicts);
        let sums = self.steps.add_by_row(Operation::SoFar { is_sum }, &[kept, partition]);
        Some(FloatColumn::of_step(bounded, || self.steps.add(Operation::Float, &[sums])))
    }
}

/// Does [`Operation::SoFar`]. The last row's sum and partition stay in the tile's slack.
#[inline(never)]
pub(super) fn so_far(tile: &mut [f64], words: &[f64], partitions: &[f64], combine: impl Fn(u64, u64) -> u64) {
    let (out, carried) = tile.split_at_mut(TILE_ROWS);
    let (mut sum, mut last) = (carried[0].to_bits(), carried[1].to_bits());
    for ((out, word), partition) in out.iter_mut().zip(words).zip(partitions) {
        let is_same = std::mem::replace(&mut last, partition.to_bits()) == last;
        sum = combine(std::hint::select_unpredictable(is_same, sum, 0), word.to_bits());
        *out = f64::from_bits(sum);
    }
    carried[..2].copy_from_slice(&[sum, last].map(f64::from_bits));
}
