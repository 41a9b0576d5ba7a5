//! Columns of text, as Arrow's views: 16 bytes that hold a length, and either up to 12 bytes of text or its first 4
//! and where to find it.

use std::sync::Arc;

use arrow::array::{Array, ByteView, StringViewArray, StringViewBuilder};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, ScalarBuffer};

use super::lanes::{self, Lane};
use crate::scalar::text::MAX_TEXT_BYTES;
use crate::{Data, Function, Value, Vector};

pub(crate) const MAX_INLINE: usize = 12;

/// A vector's texts, without its NULLs.
pub(crate) struct Texts {
    /// One row, for a constant.
    array: StringViewArray,
    constant: bool,
}

/// The view of a text that is short, or is all of the first buffer.
#[inline]
pub(crate) fn view(bytes: &[u8]) -> u128 {
    arrow::array::make_view(bytes, 0, 0)
}

/// Views that were taken from arrays with these buffers, or are zero.
///
/// # Safety
/// Each view must be valid for `buffers`.
unsafe fn assemble(views: ScalarBuffer<u128>, buffers: Arc<[Buffer]>, nulls: Option<NullBuffer>) -> StringViewArray {
    // SAFETY: the caller's promise.
    unsafe { StringViewArray::new_unchecked(views, buffers, nulls) }
}

/// The texts at these rows, and an empty one for a row past the end.
pub(crate) fn take(array: &StringViewArray, rows: &[u32]) -> StringViewArray {
    // SAFETY: the views are the array's own, or empty.
    unsafe { assemble(lanes::take(array.views(), rows, 0), array.data_buffers().into(), None) }
}

/// The distinct views of the rows that are present, if there are at most `most`, and each such row's place among them. Long
/// texts that are equal may have different views, but those from a Parquet dictionary do not.
pub(crate) fn distinct(
    array: &StringViewArray,
    present: &BooleanBuffer,
    most: usize,
) -> Option<(StringViewArray, Vec<u32>)> {
    let (mut seen, mut first_rows) = (foldhash::HashMap::<u128, u32>::default(), Vec::new());
    let (views, mut codes) = (array.views(), vec![0; array.len()]);
    for row in present.set_slices().flat_map(|(start, end)| start..end) {
        let view = &views[row];
        codes[row] = match seen.get(view) {
            Some(code) => *code,
            None if first_rows.len() == most => return None,
            None => {
                first_rows.push(row as u32);
                *seen.entry(*view).or_insert(first_rows.len() as u32 - 1)
            }
        };
    }
    Some((take(array, &first_rows), codes))
}

/// Each row's values, written one after another. Nothing if that makes a text too long.
pub(crate) fn written(parts: &[Vector]) -> Option<StringViewArray> {
    let (mut texts, mut text) = (StringViewBuilder::with_capacity(parts[0].len), Vec::new());
    for row in 0..parts[0].len {
        text.clear();
        governor::checkpoint();
        for part in parts {
            part.write_text(row, &mut text);
            if text.len() > MAX_TEXT_BYTES {
                return None;
            }
        }
        texts.append_value(std::str::from_utf8(&text).expect("values are written in UTF-8"));
    }
    Some(texts.finish())
}

pub(crate) fn with_nulls(array: &StringViewArray, nulls: Option<NullBuffer>) -> StringViewArray {
    if array.nulls() == nulls.as_ref() {
        return array.clone();
    }
    assert!(nulls.as_ref().is_none_or(|nulls| nulls.len() == array.len()));
    // Arrow copies what a NULL's view shows too, so a long text that is masked in many rows would fill any memory.
    let views = match nulls.as_ref().filter(|_| !array.data_buffers().is_empty()) {
        Some(nulls) => lanes::blend(nulls.inner(), Lane::Each(array.views()), Lane::Constant(0)),
        None => array.views().clone(),
    };
    // SAFETY: the views are the array's own, or empty.
    unsafe { assemble(views, array.data_buffers().into(), nulls) }
}

impl Texts {
    pub fn of(vector: &Vector) -> Option<Texts> {
        match &vector.data {
            Data::Text(array) => Some(Texts { array: array.clone(), constant: false }),
            Data::Constant(Value::Text(text)) => Some(Texts { array: vec![&**text].into(), constant: true }),
            _ => None,
        }
    }

    fn views(&self) -> Lane<'_, u128> {
        if self.constant { Lane::Constant(self.array.views()[0]) } else { Lane::Each(self.array.views()) }
    }

    #[inline]
    pub fn at(&self, row: usize) -> &str {
        governor::checkpoint();
        self.array.value(if self.constant { 0 } else { row })
    }

    pub fn select(mask: &BooleanBuffer, yes: &Texts, no: &Texts) -> StringViewArray {
        let (first, second) = (no.array.data_buffers(), yes.array.data_buffers());
        let moved = |view: u128| match ByteView::from(view) {
            long if long.length as usize > MAX_INLINE => {
                long.with_buffer_index(long.buffer_index + first.len() as u32).as_u128()
            }
            _ => view,
        };
        let moved_views;
        let yes_views = match yes.views() {
            Lane::Constant(view) => Lane::Constant(moved(view)),
            Lane::Each(views) => {
                moved_views = lanes::map(views, moved);
                Lane::Each(&moved_views)
            }
        };
        // SAFETY: `no`'s buffers come first, and `yes`'s views were moved past them.
        unsafe { assemble(lanes::blend(mask, yes_views, no.views()), [first, second].concat().into(), None) }
    }

    pub fn compare(&self, function: &Function, other: &Texts, len: usize) -> BooleanBuffer {
        match function {
            Function::Equal | Function::Same => self.equal(other, len),
            Function::NotEqual => !&self.equal(other, len),
            _ => BooleanBuffer::collect_bool(len, |row| function.holds(self.at(row).cmp(other.at(row)))),
        }
    }

    fn equal(&self, other: &Texts, len: usize) -> BooleanBuffer {
        if self.array.data_buffers().is_empty() || other.array.data_buffers().is_empty() {
            return lanes::test_both(self.views(), other.views(), len, |a, b| {
                (a ^ b) as u64 | ((a ^ b) >> 64) as u64 == 0
            });
        }
        let same_start = lanes::test_both(self.views(), other.views(), len, |a, b| a as u64 == b as u64);
        BooleanBuffer::collect_bool(len, |row| same_start.value(row) && self.at(row) == other.at(row))
    }
}
