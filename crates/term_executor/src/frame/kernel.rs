//! A frame as the input of a [`Kernel`]: all of its steps and look-ups in one pass, straight from the stored bits.

use std::sync::Arc;

use exact::{Column, Data, Definition, Digit, Floats, Grain, Kernel, Outline, Part, Ties, Type, Vector};

use super::codes::{self, Cursor};
use super::{ByRow, Codes, Frame, FrameOperator};
use crate::segment::{StoredColumn, Unpacked};
use crate::strips::{self, Strip};

/// Digits in memory that are no larger than this are read as they are.
const NARROW_MAX: u64 = 1 << 50;

/// The columns that a kernel reads. They are read in ascending strips.
#[derive(Default)]
pub struct Sources<'a>(Vec<(Column, Source<'a>)>);

enum Source<'a> {
    Codes(&'a Codes, Cursor),
    /// These two have the [base](Outline::base) of their digits, if those are narrow.
    Stored(&'a StoredColumn, Option<i64>, [Unpacked; 4]),
    Integers(&'a [i64], Option<i64>),
    Floats(Floats),
}

/// The name by which a kernel knows a dimension's codes. No plan has so many columns.
fn codes_of(dimension: usize) -> Column {
    Column { id: u32::MAX - dimension as u32, ty: Type::Int8 }
}

impl Frame {
    /// What `finish` makes of a kernel for all the steps, if floats can do them. `slot` has the digits of the groups.
    pub fn compile<T>(
        &self,
        slot: &[Digit],
        ties: Ties,
        finish: impl FnOnce(Kernel) -> Option<T>,
    ) -> Option<(T, Sources<'_>)> {
        self.has_plain_steps().then_some(())?;
        let mut sources = Sources::default();
        let mut define = |column| self.define(column, slot, &mut sources);
        let mut kernel = Kernel::new(&mut define, ties);
        for step in &self.steps {
            match step {
                FrameOperator::Filter(condition) => kernel.filter(condition)?,
                FrameOperator::Extend(column, value) if value.can_fail() => kernel.check(*column)?,
                _ => {}
            }
        }
        Some((finish(kernel)?, sources))
    }

    /// Whether all of its steps are of the kinds that a kernel may do.
    pub fn has_plain_steps(&self) -> bool {
        self.steps.iter().all(|step| matches!(step, FrameOperator::Extend(..) | FrameOperator::Filter(_)))
    }

    fn define<'a>(&'a self, column: Column, slot: &[Digit], sources: &mut Sources<'a>) -> Option<Definition> {
        let (source, outline, grain) = match self.dimensions.get((u32::MAX - column.id) as usize) {
            Some((Codes::Mixed(digits), _)) => return Some(Definition::Mixed(digits.clone())),
            Some((codes, table)) => {
                let outline = Outline::fixed((0, table.rows.checked_sub(1)? as i64), 0);
                (Source::Codes(codes, Cursor::default()), outline, codes.grain())
            }
            None if let Some(dimension) = self.dimension_of(column) => {
                let floats = self.dimensions[dimension].1.floats(column)?;
                return Some(Definition::LookedUp(Arc::new(floats), codes_of(dimension)));
            }
            None if let Some(value) = self.constant(column) => {
                return Some(Definition::Computed(exact::Expr::Literal(value.clone(), column.ty)));
            }
            None => match self.by_row(column) {
                None => return self.computed(column).cloned().map(Definition::Computed),
                Some(ByRow::Stored(stored)) => {
                    // Only a key is worth the shorter cells.
                    let mixed = self
                        .dimensions
                        .iter()
                        .flat_map(|(codes, _)| if let Codes::Mixed(digits) = codes { &digits[..] } else { &[] });
                    let is_key = mixed.chain(slot).any(|digit| digit.value == column.into());
                    let grain = if is_key { codes::grain(stored.values.changes()) } else { Grain::Row };
                    let outline = stored.outline()?;
                    (Source::Stored(stored, outline.base(), Default::default()), outline, grain)
                }
                Some(ByRow::Memory(Vector { data: Data::Narrow { values, min, max }, nulls: None, .. }))
                    if min.unsigned_abs().max(max.unsigned_abs()) <= NARROW_MAX =>
                {
                    let outline = Outline::fixed((*min, *max), column.ty.scale());
                    (Source::Integers(values, outline.base()), outline, Grain::Row)
                }
                Some(ByRow::Memory(vector)) => {
                    let floats @ Floats { outline, .. } = Floats::of(vector)?;
                    (Source::Floats(floats), outline, Grain::Row)
                }
            },
        };
        let is_narrow =
            matches!(source, Source::Codes(..) | Source::Stored(_, Some(_), _) | Source::Integers(_, Some(_)));
        sources.0.push((column, source));
        Some(if is_narrow { Definition::Narrow(outline, grain) } else { Definition::Read(outline) })
    }
}

impl Sources<'_> {
    /// What feeds a kernel the rows of one tile.
    pub fn feed(&mut self, tile: &[Strip]) -> impl FnMut(Column, Part, &mut [f64]) {
        move |column, part, out| match &mut self.0.iter_mut().find(|own| own.0 == column).expect("it was defined").1 {
            Source::Codes(codes, cursor) => codes.read(tile, exact::narrow_mut(out), cursor),
            Source::Stored(stored, Some(base), unpacked) if part == Part::Digits => {
                stored.read_narrow(*base, tile, exact::narrow_mut(out), unpacked)
            }
            Source::Stored(stored, _, unpacked) => stored.read_part(part, tile, out, unpacked),
            Source::Integers(digits, Some(base)) => {
                strips::read(tile, exact::narrow_mut(out), |strips, out| subtract(digits, *base, strips, out))
            }
            Source::Integers(digits, None) => strips::read(tile, out, |strips, out| convert(digits, strips, out)),
            Source::Floats(floats) => {
                strips::read(tile, out, |strips, out| strips::copy(floats.part(part), strips, out, |same| same));
            }
        }
    }

    /// Makes ready to read from the first row again.
    pub fn rewind(&mut self) {
        for (_, source) in &mut self.0 {
            if let Source::Codes(_, cursor) = source {
                *cursor = Cursor::default();
            }
        }
    }
}

vectorised! {
    fn convert(digits: &[i64], strips: &[Strip], out: &mut [f64]) {
        strips::copy(digits, strips, out, |digits| digits as f64);
    }
}

vectorised! {
    fn subtract(digits: &[i64], base: i64, strips: &[Strip], out: &mut [u32]) {
        strips::copy(digits, strips, out, |digits| digits.wrapping_sub(base) as u32);
    }
}
