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
    /// and a partition is at most so many neighbours, whose number no other row has.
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
            number = Number { digits, places: Some(places), replaced: None, ..argument };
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
    pub fn so_far(
        &mut self,
        is_sum: bool,
        values: FloatColumn,
        partition: FloatColumn,
        rows_max: usize,
    ) -> Option<FloatColumn> {
        let bounded =
            Some(values.bounded.times(Bounded::of_integers((0, rows_max as i128)))).filter(Bounded::is_exact)?;
        let (words, partition) = (self.word_of(values)?, self.step_of(partition));
        let verdicts = self.steps.verdicts(&[words, partition]);
        let kept = self.steps.kept(words, &verdicts);
        let sums = self.steps.add_by_row(Operation::SoFar { is_sum }, &[kept, partition]);
        Some(FloatColumn::of_step(bounded, || self.steps.add(Operation::Float, &[sums])))
    }
}

/// Does [`Operation::SoFar`] for so many rows. The last one's result and partition stay in the tile's slack.
pub(super) fn so_far<const SUM: bool>(tile: &mut [f64], words: &[f64], partitions: &[f64], len: usize) {
    let (out, carried) = tile.split_at_mut(TILE_ROWS);
    let mut done = 0;
    #[cfg(target_arch = "x86_64")]
    if len >= 8 && is_x86_feature_detected!("avx512f") {
        done = len / 8 * 8;
        // SAFETY: the machine has the instructions.
        unsafe { in_vectors::<SUM>(&mut out[..done], words, partitions, [carried[0], carried[1]]) };
        carried[..2].copy_from_slice(&[out[done - 1], partitions[done - 1]]);
    }
    let (mut result, mut last) = (carried[0].to_bits(), carried[1]);
    for ((out, word), partition) in out[done..len].iter_mut().zip(&words[done..]).zip(&partitions[done..]) {
        let before = std::hint::select_unpredictable(last == *partition, result, 0);
        result = if SUM { before.wrapping_add(word.to_bits()) } else { before.max(word.to_bits()) };
        (*out, last) = (f64::from_bits(result), *partition);
    }
    carried[..2].copy_from_slice(&[f64::from_bits(result), last]);
}

/// Each row takes in the one before it, then the two before those, and then four, as far as they are of its partition.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f")]
fn in_vectors<const SUM: bool>(out: &mut [f64], words: &[f64], partitions: &[f64], [result, partition]: [f64; 2]) {
    use std::arch::x86_64::*;
    // SAFETY: eight floats are a vector, and any bits are a value of both.
    let load = |own: &[f64; 8]| unsafe { std::mem::transmute::<[f64; 8], __m512i>(*own) };
    let (mut result, mut last, zeros) = (load(&[result; 8]), load(&[partition; 8]), _mm512_setzero_si512());
    for ((out, words), partitions) in
        out.as_chunks_mut().0.iter_mut().zip(words.as_chunks().0).zip(partitions.as_chunks().0)
    {
        let (mut own, partitions) = (load(words), load(partitions));
        let with = |own, earlier, theirs| {
            let are_same = _mm512_cmpeq_pd_mask(_mm512_castsi512_pd(partitions), _mm512_castsi512_pd(theirs));
            if SUM {
                _mm512_mask_add_epi64(own, are_same, own, earlier)
            } else {
                _mm512_mask_max_epu64(own, are_same, own, earlier)
            }
        };
        own = with(own, _mm512_alignr_epi64::<7>(own, zeros), _mm512_alignr_epi64::<7>(partitions, zeros));
        own = with(own, _mm512_alignr_epi64::<6>(own, zeros), _mm512_alignr_epi64::<6>(partitions, zeros));
        own = with(own, _mm512_alignr_epi64::<4>(own, zeros), _mm512_alignr_epi64::<4>(partitions, zeros));
        own = with(own, result, last);
        result = _mm512_permutexvar_epi64(_mm512_set1_epi64(7), own);
        last = _mm512_permutexvar_epi64(_mm512_set1_epi64(7), partitions);
        // SAFETY: as above.
        *out = unsafe { std::mem::transmute::<__m512i, [f64; 8]>(own) };
    }
}
