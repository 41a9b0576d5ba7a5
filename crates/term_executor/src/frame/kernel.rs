//! A frame as the input of a [`Kernel`]: all of its steps and look-ups in one pass, straight from the stored bits.

use std::sync::Arc;

use exact::{Column, Data, Definition, Digit, Floats, Grain, Kernel, Outline, Part, Ties, Type, Vector};

use super::codes::Cursor;
use super::{ByRow, Codes, Frame, FrameOperator, grains};
use crate::segment::{StoredColumn, Unpacked};
use crate::strips::{self, Strip};
use crate::table::Dimension;
use crate::tiles::{Tile, Tiles};

/// Digits in memory that are no larger than this are read as they are.
const NARROW_MAX: u64 = 1 << 50;

/// A kernel reads the rows that have been dropped too, if they are no more than one in this many.
const GAPS_ONE_IN: usize = 4;
/// The name by which it knows whether a row is wanted. No plan has so many columns, and no frame so many dimensions.
const IS_WANTED: Column = Column { id: u32::MAX / 2, ty: Type::Bool };

/// A nested dimension's values are copied to the rows of the outer one if each of those is looked up so often.
const USES_A_COPY_MIN: f32 = 2.0;

/// The columns that a kernel reads. They are read in ascending strips.
#[derive(Default)]
pub struct Sources<'a>(Vec<(Column, Source<'a>)>);

#[expect(clippy::large_enum_variant, reason = "a kernel has a few, and most are stored")]
enum Source<'a> {
    Codes(&'a Codes, Grain, Cursor),
    /// With whether all of the last tile's rows were.
    IsWanted(bool),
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
    /// Those of the rows that are left.
    pub fn tiles(&self) -> Tiles<'_> {
        match &self.kept {
            Some(kept) if (self.rows - kept.count) * GAPS_ONE_IN > self.rows || kept.is_one_range() => {
                Tiles::only(&kept.strips)
            }
            Some(kept) if kept.count < self.rows => Tiles::around(&kept.strips, self.rows),
            _ => Tiles::all(self.rows),
        }
    }

    /// What `finish` makes of a kernel for all the steps, if floats can do them. `slot` has the digits of the groups.
    pub fn compile<T>(
        &self,
        slot: &[Digit],
        ties: Ties,
        finish: impl FnOnce(Kernel) -> Option<T>,
    ) -> Option<(T, Sources<'_>)> {
        (!self.has_groups()).then(|| self.compile_all(slot, ties, finish))?
    }

    /// Likewise, also through an aggregate. Only a sieve can follow that.
    pub(super) fn compile_all<T>(
        &self,
        slot: &[Digit],
        ties: Ties,
        finish: impl FnOnce(Kernel) -> Option<T>,
    ) -> Option<(T, Sources<'_>)> {
        let is_window = |step: &&FrameOperator| matches!(step, FrameOperator::Window(_));
        let mut rest = self.steps.iter().filter(|step| !step.is_plain()).skip_while(is_window);
        matches!((rest.next(), rest.next()), (None | Some(FrameOperator::Group(_)), None)).then_some(())?;
        let (mut sources, mut nested, grains) = (Sources::default(), vec![], self.grains(slot));
        let mut define = |column| {
            self.define_nested(column, &mut nested).or_else(|| self.define(column, (slot, &grains), &mut sources))
        };
        let mut kernel = Kernel::new(&mut define, ties);
        if self.tiles().have_gaps() {
            kernel.filter(&IS_WANTED.into())?;
        }
        self.steps.iter().try_for_each(|step| step.compile(&mut kernel))?;
        Some((finish(kernel)?, sources))
    }

    /// Whether all of its steps are of the kinds that a kernel may do for any of its rows.
    pub fn has_plain_steps(&self) -> bool {
        self.steps.iter().all(FrameOperator::is_plain)
    }

    /// Whether one of its steps is an aggregate.
    pub(super) fn has_groups(&self) -> bool {
        self.steps.iter().any(|step| matches!(step, FrameOperator::Group(_)))
    }

    /// What a column is to a kernel, if nothing has to be fed for it but what other columns need.
    pub(super) fn derived(&self, column: Column) -> Option<Definition> {
        let mut sources = Sources::default();
        let definition = self.define(column, (&[], &vec![Grain::Row; self.dimensions.len()]), &mut sources);
        definition.filter(|_| sources.0.is_empty())
    }

    /// A column that is best looked up in two steps, or the codes that the first step finds. Those are named by their places in
    /// `nested`, which has the numbers of the outer dimension and of the inner one.
    fn define_nested(&self, column: Column, nested: &mut Vec<(usize, usize)>) -> Option<Definition> {
        if let Some(&(outer, inner)) = nested.get(column.id.wrapping_sub(IS_WANTED.id + 1) as usize) {
            let Dimension { codes, table, .. } = &self.dimensions[outer].1.dimensions[inner];
            return Some(Definition::LookedUp(Arc::new(Floats::of_codes(codes, table.rows)?), codes_of(outer)));
        }
        let outer = self.dimension_of(column)?;
        let (codes, table) = &self.dimensions[outer];
        let inner = table.dimensions.iter().position(|own| own.table.has(column))?;
        let uses = self.live_rows() as f32 * codes.changes().max((exact::CELL_ROWS as f32).recip());
        (uses < table.rows as f32 * USES_A_COPY_MIN).then_some(())?;
        let place = nested.iter().position(|own| *own == (outer, inner)).unwrap_or(nested.len());
        nested.extend((place == nested.len()).then_some((outer, inner)));
        let places = Column { id: IS_WANTED.id + 1 + place as u32, ty: Type::Int8 };
        Some(Definition::LookedUp(Arc::new(table.dimensions[inner].table.floats(column)?), places))
    }

    fn define<'a>(
        &'a self,
        column: Column,
        (slot, grains): (&[Digit], &[Grain]),
        sources: &mut Sources<'a>,
    ) -> Option<Definition> {
        let (source, outline, grain) = match self.dimensions.get((u32::MAX - column.id) as usize) {
            _ if column == IS_WANTED => (Source::IsWanted(false), Outline::fixed((0, 1), 0), Grain::Row),
            Some((Codes::Mixed(digits), _)) => return Some(Definition::Mixed(digits.clone())),
            Some((codes, table)) => {
                let outline = Outline::fixed((0, table.rows.checked_sub(1)? as i64), 0);
                let grain = grains[(u32::MAX - column.id) as usize];
                (Source::Codes(codes, grain, Cursor::default()), outline, grain)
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
                    let grain = if is_key { grains::of_key(stored.values.changes()) } else { Grain::Row };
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
        let is_narrow = !matches!(source, Source::Floats(_) | Source::Stored(_, None, _) | Source::Integers(_, None));
        sources.0.push((column, source));
        Some(if is_narrow { Definition::Narrow(outline, grain) } else { Definition::Read(outline) })
    }
}

impl FrameOperator {
    /// None if no kernel can do it.
    pub(super) fn compile(&self, kernel: &mut Kernel) -> Option<()> {
        match self {
            FrameOperator::Filter(condition) => kernel.filter(condition),
            FrameOperator::Extend(column, value) if value.can_fail() => kernel.check(*column),
            FrameOperator::Extend(..) => Some(()),
            FrameOperator::Window(windowing) => windowing.compile(kernel),
            FrameOperator::Group(grouping) => grouping.compile(kernel),
            FrameOperator::Sift(..) | FrameOperator::LookUp(..) => None,
        }
    }
}

impl Sources<'_> {
    /// What feeds a kernel the rows of one tile.
    pub fn feed(&mut self, whole @ &Tile { strips: tile, .. }: &Tile) -> impl FnMut(Column, Part, &mut [f64]) {
        move |column, part, out| match &mut self.0.iter_mut().find(|own| own.0 == column).expect("it was defined").1 {
            Source::Codes(codes, grain, cursor) => codes.feed(*grain, whole, out, cursor),
            Source::IsWanted(true) if whole.wanted.is_none() => {}
            Source::IsWanted(were_all) => {
                *were_all = whole.wanted.is_none();
                whole.mark_wanted(exact::narrow_mut(out));
            }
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
            if let Source::Codes(.., cursor) = source {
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
