//! One expression over one batch of rows, with a vector for a result.

use std::mem::MaybeUninit;
use std::sync::Arc;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::{NullBuffer, ScalarBuffer};

use super::bounded::Bounded;
use super::compile::Compiler;
use super::grain::TILE_ROWS;
use super::input::{Definition, Floats, Outline, Part};
use super::schedule::Engine;
use crate::kernel::lanes::WORD;
use crate::kernel::{Digits, Number, float, lanes, whole};
use crate::{Column, Data, Expr, Result, Type, Vector};

/// For fewer rows, one expression is interpreted sooner than it is assembled.
const MACHINE_CODE_ROWS_MIN: usize = 12 * TILE_ROWS;

/// A column of some rows. It need not have a value of its own for each.
#[derive(Clone)]
pub enum Operand<'a> {
    /// Each row's value.
    Each(Vector),
    /// Some values, and for each row its place among them.
    Coded(Arc<Floats>, &'a [u32]),
    /// Some values, and for each run of rows its place among them and the row after its last.
    Runs(Arc<Floats>, &'a [u32], &'a [u32]),
    /// Some values in turn, over and over, after so many rows of that have gone by.
    Cycle(Arc<Floats>, usize),
}

/// An operand, ready to be read a tile at a time.
enum Loader<'a> {
    /// Digits that are all exact as floats, and never NULL.
    Narrow(ScalarBuffer<i64>),
    Each(Floats),
    Coded(Arc<Floats>, &'a [u32]),
    /// By run.
    Runs(Floats, &'a [u32]),
    Cycle(Arc<Floats>, usize),
}

/// A result's digits or places.
struct Output {
    values: Vec<i64>,
    range: (i64, i64),
    /// None while no row can be NULL.
    present: Option<BooleanBufferBuilder>,
}

/// The values of an expression, unless its ranges do not allow it. `plainly` evaluates it for the doubtful rows.
pub(crate) fn evaluate<'a>(
    expr: &Expr,
    rows: usize,
    input: &dyn Fn(Column) -> Operand<'a>,
    plainly: impl FnOnce(&[u32]) -> Result<Vector>,
) -> Option<Result<Vector>> {
    let mut loaders = vec![];
    let mut define = |column| {
        let (loader, outline) = Loader::new(input(column))?;
        loaders.push((column, loader));
        Some(Definition::Read(outline))
    };
    let mut compiler = Compiler::new(&mut define);
    let number = compiler.number(expr).filter(|number| number.digits.bounded.is_exact())?;
    let places = number.places.filter(|places| places.bounded.max <= number.scale.into())?;
    let places = Some(places).filter(|places| places.bounded.constant() != Some(number.scale.into()));
    let parts = || [number.digits].into_iter().chain(places);
    let steps = Vec::from_iter(parts().map(|part| compiler.emitter.step_of(part)));
    let verdicts = compiler.emitter.steps.verdicts(&steps);
    let engine = if rows < MACHINE_CODE_ROWS_MIN { Engine::Interpreter } else { Engine::MachineCode { rows } };
    let mut program = compiler.emitter.steps.finish(&steps, &verdicts, engine);

    let mut outputs = Vec::from_iter(parts().map(|part| Output::new(part.bounded, rows)));
    let mut doubtful = vec![];
    // With whole turns of a cycle in each tile, its values need be written only once.
    let period = loaders.iter().map(|(_, loader)| loader.period()).filter(|own| *own <= TILE_ROWS).fold(1, usize::max);
    let step = TILE_ROWS / period * period;
    for start in (0..rows).step_by(step) {
        let len = step.min(rows - start);
        program.run(len, &mut |column, part, tile| {
            let (_, loader) = loaders.iter().find(|(own, _)| *own == column).expect("all were defined");
            loader.read(part, (start, step), &mut tile[..len]);
        });
        for (index, output) in outputs.iter_mut().enumerate() {
            match program.output(index) {
                &[constant] => output.append(&vec![constant; len]),
                tile => output.append(tile),
            }
        }
        for (mut word, start) in program.doubtful.into_iter().zip((start as u32..).step_by(WORD)) {
            while word != 0 {
                doubtful.push(start + word.trailing_zeros());
                word &= word - 1;
            }
        }
    }
    let exact = match (!doubtful.is_empty()).then(|| plainly(&doubtful)).transpose() {
        Ok(exact) => exact,
        Err(error) => return Some(Err(error)),
    };
    assemble(outputs, expr.ty(), number.scale.try_into().ok()?, exact.as_ref().map(|own| (own, &doubtful[..]))).map(Ok)
}

impl<'a> Loader<'a> {
    fn new(operand: Operand<'a>) -> Option<(Loader<'a>, Outline)> {
        Some(match operand {
            Operand::Each(Vector { data: Data::Narrow { values, min, max }, nulls: None, ty, .. })
                if Bounded::of_integers((min.into(), max.into())).is_exact() =>
            {
                (Loader::Narrow(values), Outline::fixed((min, max), ty.scale()))
            }
            Operand::Each(vector) => {
                let floats @ Floats { outline, .. } = Floats::of(&vector)?;
                (Loader::Each(floats), outline)
            }
            Operand::Coded(floats, codes) => (Loader::Coded(floats.clone(), codes), floats.outline),
            Operand::Runs(floats, codes, ends) => (Loader::Runs(floats.take(codes), ends), floats.outline),
            Operand::Cycle(floats, skipped) => (Loader::Cycle(floats.clone(), skipped), floats.outline),
        })
    }

    fn period(&self) -> usize {
        if let Loader::Cycle(floats, _) = self { floats.part(Part::Digits).len() } else { 1 }
    }

    /// Fills a tile with the rows from `start`, which is `step` after the last.
    fn read(&self, part: Part, (start, step): (usize, usize), tile: &mut [f64]) {
        match self {
            Loader::Narrow(digits) => convert(tile, &digits[start..]),
            Loader::Each(floats) => tile.copy_from_slice(&floats.part(part)[start..][..tile.len()]),
            Loader::Coded(floats, codes) => look_up(tile, &codes[start..], floats.part(part)),
            Loader::Runs(floats, ends) => {
                let first = ends.partition_point(|end| *end as usize <= start);
                lanes::repeat(&floats.part(part)[first..], &ends[first..], start, tile);
            }
            Loader::Cycle(..) if start > 0 && step.is_multiple_of(self.period()) => {}
            Loader::Cycle(floats, skipped) => {
                let (values, first) = (floats.part(part), (skipped + start) % self.period());
                let (head, rest) = tile.split_at_mut(tile.len().min(values.len() - first));
                head.copy_from_slice(&values[first..][..head.len()]);
                rest.chunks_mut(values.len()).for_each(|turn| turn.copy_from_slice(&values[..turn.len()]));
            }
        }
    }
}

fn look_up(tile: &mut [f64], codes: &[u32], table: &[f64]) {
    tile.iter_mut().zip(codes).for_each(|(value, code)| *value = table[*code as usize]);
}

lanes::vectorised! {
    fn convert(tile: &mut [f64], digits: &[i64]) {
        for (value, digits) in tile.iter_mut().zip(digits) {
            *value = float(*digits);
        }
    }

    /// Of floats that are whole numbers or NULL. Others give any integer.
    fn write_whole(slots: &mut [MaybeUninit<i64>], tile: &[f64], filler: f64) {
        for (slot, &value) in slots.iter_mut().zip(tile) {
            slot.write(whole(if value.is_nan() { filler } else { value }));
        }
    }
}

impl Output {
    fn new(bounded: Bounded, rows: usize) -> Output {
        let present = bounded.nullable.then(|| BooleanBufferBuilder::new(rows));
        Output { values: Vec::with_capacity(rows), range: (bounded.min as i64, bounded.max as i64), present }
    }

    fn append(&mut self, tile: &[f64]) {
        if let Some(present) = &mut self.present {
            present.append_buffer(&lanes::test(tile, |value| !value.is_nan()));
        }
        write_whole(&mut self.values.spare_capacity_mut()[..tile.len()], tile, self.range.0 as f64);
        // SAFETY: that many slots were just written, from the first.
        unsafe { self.values.set_len(self.values.len() + tile.len()) };
    }

    /// Replaces a row's value, which is NULL if there is none.
    fn put(&mut self, row: usize, value: Option<i64>) {
        if let Some(present) = &mut self.present {
            present.set_bit(row, value.is_some());
        }
        let value = value.unwrap_or(self.range.0);
        self.range = (self.range.0.min(value), self.range.1.max(value));
        self.values[row] = value;
    }
}

/// A vector of the digits and perhaps the places, with the exact values of some rows put in.
fn assemble(mut outputs: Vec<Output>, ty: Type, scale: u16, exact: Option<(&Vector, &[u32])>) -> Option<Vector> {
    if let Some((exact, rows)) = exact {
        let number = match ty {
            Type::Bool => {
                let digits = Digits::select(&exact.truths(), &Digits::Constant(1), &Digits::Constant(0));
                Some(Number::fixed(digits, 0))
            }
            _ if exact.present().count_set_bits() == 0 => None,
            _ => Some(Number::of(exact).filter(|number| number.scale <= scale)?),
        };
        let number = number.unwrap_or(Number::fixed(Digits::Constant(0), scale));
        let parts = [number.digits_at(scale)?, number.places];
        for (place, &row) in rows.iter().enumerate() {
            let is_null = exact.is_null(place);
            for (output, part) in outputs.iter_mut().zip(&parts) {
                output.put(row as usize, if is_null { None } else { Some(part.at(place).try_into().ok()?) });
            }
        }
    }
    let mut outputs = outputs.into_iter();
    let Output { values, range: (min, max), present } = outputs.next()?;
    let len = values.len();
    let nulls = present.map(|mut present| NullBuffer::new(present.finish())).filter(|nulls| nulls.null_count() > 0);
    if ty == Type::Bool {
        return Some(Vector::booleans(lanes::test(&values, |truth| truth != 0), nulls));
    }
    let mut number = Number::fixed(Digits::Narrow { values: values.into(), min, max }, scale);
    if let Some(Output { values, range: (min, max), .. }) = outputs.next() {
        number.places = Digits::Narrow { values: values.into(), min, max };
    }
    Some(number.into_vector(ty, len, nulls))
}
