//! A few thousand of a frame's rows. Nothing is unpacked or looked up until something asks for it.

use std::cell::{OnceCell, RefCell};
use std::ops::Range;
use std::sync::Arc;

use algebra::SortKey;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use exact::{Column, Digit, Expr, Operand, Result, Vector, lanes};

use super::{Codes, Scan};
use crate::integers::Integers;
use crate::numbering::{Keys, add_digits};
use crate::runs::Runs;
use crate::sort::{self, Ordinals};
use crate::strips::{self, RowSet, Strip};
use crate::table::{compose, set_rows};

/// The values of shorter runs than this are looked up for each row.
const SPREAD_ROWS_MIN: usize = 16;

/// What one step kept of the rows that reached it.
struct Selection {
    count: usize,
    /// Which they are, unless it has changed their order.
    mask: Option<BooleanBuffer>,
    /// Their places. With a mask, those are listed only if they are needed.
    rows: OnceCell<ScalarBuffer<u32>>,
}

impl Selection {
    fn rows(&self) -> &ScalarBuffer<u32> {
        self.rows.get_or_init(|| set_rows(self.mask.as_ref().expect("it has a mask or its rows")))
    }

    fn of_codes(&self, codes: &[u32]) -> ScalarBuffer<u32> {
        self.mask
            .as_ref()
            .and_then(|mask| lanes::compressed(codes, mask))
            .unwrap_or_else(|| compose(codes, self.rows()))
    }

    fn of(&self, vector: &Vector) -> Vector {
        self.mask.as_ref().and_then(|mask| vector.compressed(mask)).unwrap_or_else(|| vector.take(self.rows()))
    }
}

/// Columns that were made on first use, each with how many selections had been made by then.
#[derive(Default)]
struct Memo(RefCell<Vec<(Column, Vector, usize)>>);

impl Memo {
    /// A column goes through the later `selections` only now, since most are not read again after a filter.
    fn get_or(&self, column: Column, selections: &[Selection], make: impl FnOnce() -> Vector) -> Vector {
        if let Some((_, vector, seen)) = self.0.borrow_mut().iter_mut().find(|(name, ..)| *name == column) {
            selections[*seen..].iter().for_each(|selection| *vector = selection.of(vector));
            *seen = selections.len();
            return vector.clone();
        }
        let vector = make();
        self.0.borrow_mut().push((column, vector.clone(), selections.len()));
        vector
    }
}

/// Those rows of a chunk that pass the filters.
pub struct Chunk<'a> {
    scan: &'a Scan,
    strips: Arc<Vec<Strip>>,
    /// The same rows, if they are one range.
    range: Option<Range<usize>>,
    /// Before filtering.
    len: usize,
    selections: Vec<Selection>,
    vectors: Memo,
    /// By dimension, the codes of all rows, and of those that pass.
    all_codes: Vec<OnceCell<ScalarBuffer<u32>>>,
    codes: Vec<OnceCell<ScalarBuffer<u32>>>,
    /// By dimension, the runs of the rows that pass.
    runs: Vec<OnceCell<Runs>>,
}

impl<'a> Chunk<'a> {
    pub(super) fn new(scan: &'a Scan, RowSet { strips, count }: RowSet) -> Chunk<'a> {
        let dimensions = scan.frame.dimensions.len();
        Chunk {
            scan,
            range: strips::one_range(&strips),
            strips,
            len: count,
            selections: vec![],
            vectors: Memo::default(),
            all_codes: vec![OnceCell::new(); dimensions],
            codes: vec![OnceCell::new(); dimensions],
            runs: vec![OnceCell::new(); dimensions],
        }
    }

    /// How many are left.
    pub fn rows(&self) -> usize {
        self.selections.last().map_or(self.len, |selection| selection.count)
    }

    pub fn evaluate(&self, expr: &Expr) -> Result<Vector> {
        expr.evaluate_factored(self.rows(), &|column| self.vector(column), &|column| self.operand(column))
    }

    fn operand(&self, column: Column) -> Operand<'_> {
        let coded =
            self.scan.frame.dimension_of(column).filter(|own| !self.is_mostly_unused(*own)).and_then(|dimension| {
                let floats = self.scan.floats(dimension, column)?;
                Some(match self.runs(dimension) {
                    Some(runs) if runs.are_long() => Operand::Runs(floats, &runs.codes, &runs.ends),
                    _ if let Codes::Cycle(_) = self.scan.frame.dimensions[dimension].0
                        && let Some(rows) = self.whole_range() =>
                    {
                        Operand::Cycle(floats, rows.start)
                    }
                    _ => Operand::Coded(floats, self.codes(dimension)),
                })
            });
        coded.unwrap_or_else(|| Operand::Each(self.vector(column)))
    }

    pub fn vector(&self, column: Column) -> Vector {
        let frame = &self.scan.frame;
        self.vectors.get_or(column, &self.selections, || match frame.dimension_of(column) {
            Some(index) if self.is_mostly_unused(index) => {
                frame.dimensions[index].1.vector_at(column, self.codes(index))
            }
            Some(index) => match self.runs(index) {
                Some(runs) if runs.count() * SPREAD_ROWS_MIN <= self.rows() => {
                    runs.spread(&self.scan.flattened(index, column))
                }
                _ => self.scan.flattened(index, column).take(self.codes(index)),
            },
            None => {
                self.selections.iter().fold(frame.read(column, &self.strips), |vector, selection| selection.of(&vector))
            }
        })
    }

    /// Whether a dimension has more rows than the frame has left, so that no column of it is worth making ready.
    fn is_mostly_unused(&self, dimension: usize) -> bool {
        self.scan.frame.dimensions[dimension].1.rows > self.scan.frame.live_rows()
    }

    /// For each row, the number that has these digits.
    pub fn mixed(&self, digits: &[Digit]) -> Vec<u64> {
        let (mut numbers, mut radix) = (vec![0; self.rows()], 1);
        for &Digit { ref value, least, count } in digits {
            let vector = self.evaluate(value).expect("a digit raises no error");
            let Integers { mut values, nulls } = Integers::of(&vector).expect("a digit is an integer");
            if let Some(nulls) = nulls {
                let last = least.wrapping_add_unsigned(count - 1);
                values = values.iter().zip(&nulls).map(|(&value, valid)| if valid { value } else { last }).collect();
            }
            add_digits(&mut numbers, &values, least, radix);
            radix *= count;
        }
        numbers
    }

    /// Those of a sort key.
    pub fn ordinals(&self, key: &SortKey) -> Result<Ordinals> {
        let Some(dimension) = self.scan.frame.dimension_of(key.column) else {
            return sort::ordinals(&self.vector(key.column), key);
        };
        Ok(lanes::take(&self.scan.ordinals(dimension, key)?, self.codes(dimension), 0))
    }

    /// Adds a column to the keys by which its rows are numbered.
    pub fn push_key(&self, column: Column, keys: &mut Keys) {
        let is_coded = self.scan.frame.dimension_of(column).is_some() && !column.ty.has_synonyms();
        // Texts are told apart once for all chunks.
        match is_coded.then(|| self.ordinals(&SortKey::ascending(column))) {
            Some(Ok(ordinals)) => keys.push_vector(&Vector::narrow(ordinals, exact::Type::Int8, None)),
            _ => keys.push_vector(&self.vector(column)),
        }
    }

    /// Its rows in the frame, if they are all of one range, and in its order.
    pub fn whole_range(&self) -> Option<&Range<usize>> {
        self.range.as_ref().filter(|_| self.selections.is_empty())
    }

    /// Gives a column its values in the rows that are left.
    pub fn define(&self, column: Column, vector: Vector) {
        self.vectors.0.borrow_mut().push((column, vector, self.selections.len()));
    }

    /// Each is below the number of rows in that dimension.
    pub fn codes(&self, dimension: usize) -> &ScalarBuffer<u32> {
        self.codes[dimension].get_or_init(|| {
            if let Codes::Mixed(digits) = &self.scan.frame.dimensions[dimension].0 {
                return lanes::map(&self.mixed(digits), |code| code as u32);
            }
            if let Some(runs) = self.is_in_order().then(|| self.runs(dimension)).flatten() {
                return runs.expand();
            }
            let all = self.all_codes[dimension].get_or_init(|| self.unfiltered_codes(dimension));
            self.selections.iter().fold(all.clone(), |codes, selection| selection.of_codes(&codes))
        })
    }

    /// The same codes, if the frame holds them as runs.
    pub fn runs(&self, dimension: usize) -> Option<&Runs> {
        let all = self.scan.frame.runs(dimension)?;
        Some(self.runs[dimension].get_or_init(|| {
            match self.is_in_order() {
                true => self
                    .selections
                    .iter()
                    .flat_map(|own| &own.mask)
                    .fold(self.unfiltered_runs(all), |runs, mask| runs.filter(mask)),
                false => Runs::of_codes(self.codes(dimension)),
            }
        }))
    }

    /// Whether its rows are in the same order as in the frame.
    pub fn is_in_order(&self) -> bool {
        self.selections.iter().all(|selection| selection.mask.is_some())
    }

    /// Those of the dimension that a column lies in.
    pub fn runs_of(&self, column: Column) -> Option<&Runs> {
        self.runs(self.scan.frame.dimension_of(column)?)
    }

    fn unfiltered_runs(&self, all: &Runs) -> Runs {
        all.within(&self.range.clone().map_or_else(|| strips::ranges(&self.strips), |rows| vec![rows]))
    }

    fn unfiltered_codes(&self, dimension: usize) -> ScalarBuffer<u32> {
        let frame = &self.scan.frame;
        frame
            .runs(dimension)
            .map_or_else(|| frame.dimensions[dimension].0.of(&self.strips), |all| self.unfiltered_runs(all).expand())
    }

    /// The rows in which a condition is true.
    pub(super) fn truths(&self, condition: &Expr) -> Result<BooleanBuffer> {
        Ok(self.evaluate(condition)?.truths())
    }

    /// Drops the rows that are not true.
    pub fn keep(&mut self, truths: &BooleanBuffer) {
        let count = truths.count_set_bits();
        if count < truths.len() {
            self.select(Selection { count, mask: Some(truths.clone()), rows: OnceCell::new() });
        }
    }

    /// Puts the rows into another order.
    pub fn reorder(&mut self, rows: ScalarBuffer<u32>) {
        self.select(Selection { count: rows.len(), mask: None, rows: rows.into() });
    }

    fn select(&mut self, selection: Selection) {
        self.codes.fill(OnceCell::new());
        self.runs.fill(OnceCell::new());
        self.selections.push(selection);
    }
}
