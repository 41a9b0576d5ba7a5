//! Some of a frame's rows, in the form in which they are quickest to read.
//!
//! A *strip* is 32 neighbouring rows, which a few vector instructions unpack together. A set of rows lists the strips
//! that it touches, each with a bit for each row. So reading costs nothing for the strips that a filter has emptied.

use std::mem::transmute;
use std::ops::Range;
use std::sync::Arc;

use exact::{Mask, TILE_ROWS};

pub const STRIP_ROWS: usize = u32::BITS as usize;

#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C, align(8))]
pub struct Strip {
    /// A multiple of [`STRIP_ROWS`].
    pub start: u32,
    /// Never zero.
    pub mask: u32,
}

/// Ascending strips. Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct RowSet {
    pub strips: Arc<Vec<Strip>>,
    pub count: usize,
}

impl Strip {
    pub fn count(self) -> usize {
        self.mask.count_ones() as usize
    }

    /// Those of its rows that lie in a range, if any do.
    fn within(self, rows: &Range<usize>) -> Option<Strip> {
        let from = |row: usize| (u64::MAX << row.saturating_sub(self.start as usize).min(STRIP_ROWS)) as u32;
        Some(Strip { mask: self.mask & from(rows.start) & !from(rows.end), ..self }).filter(|own| own.mask != 0)
    }

    /// From its first row to its last.
    pub fn span(self) -> Range<usize> {
        (self.start + self.mask.trailing_zeros()) as usize..(self.start + self.mask.ilog2() + 1) as usize
    }
}

impl From<Vec<Strip>> for RowSet {
    fn from(strips: Vec<Strip>) -> RowSet {
        RowSet { count: count(&strips), strips: strips.into() }
    }
}

impl RowSet {
    /// Of ranges that ascend and lie apart.
    pub fn of_ranges(ranges: impl IntoIterator<Item = Range<usize>>) -> RowSet {
        let mut strips: Vec<Strip> = vec![];
        for rows in ranges.into_iter().filter(|rows| !rows.is_empty()) {
            let (first, last) = (rows.start / STRIP_ROWS, (rows.end - 1) / STRIP_ROWS);
            let earlier = strips.pop_if(|strip| strip.start as usize == first * STRIP_ROWS).map_or(0, |own| own.mask);
            let at = strips.len();
            strips.extend((first..last + 1).map(|index| Strip { start: (index * STRIP_ROWS) as u32, mask: u32::MAX }));
            strips[at + last - first].mask >>= (last + 1) * STRIP_ROWS - rows.end;
            strips[at].mask = strips[at].mask & u32::MAX << (rows.start % STRIP_ROWS) | earlier;
        }
        strips.into()
    }

    /// Those of so many rows that are in the strips with these numbers, which may repeat.
    pub fn of_strips(numbers: Vec<i64>, rows: usize) -> RowSet {
        let count = rows.div_ceil(STRIP_ROWS);
        let mut words = vec![0_u64; count.div_ceil(64)];
        // Only a damaged index has others.
        let numbers = numbers.into_iter().filter_map(|number| usize::try_from(number).ok().filter(|it| *it < count));
        numbers.for_each(|number| words[number / 64] |= 1 << (number % 64));
        let chosen = arrow::buffer::BooleanBuffer::new(words.into(), 0, count);
        RowSet::of_ranges(chosen.set_slices().map(|(first, end)| first * STRIP_ROWS..rows.min(end * STRIP_ROWS)))
    }

    /// Of rows that ascend, and may repeat.
    pub fn of_rows(rows: impl IntoIterator<Item = u32>) -> RowSet {
        let mut strips: Vec<Strip> = vec![];
        for row in rows {
            let (start, mask) = (row / u32::BITS * u32::BITS, 1 << (row % u32::BITS));
            match strips.last_mut() {
                Some(last) if last.start == start => last.mask |= mask,
                _ => strips.push(Strip { start, mask }),
            }
        }
        strips.into()
    }

    /// Likewise of rows that have numbers from `first` on.
    pub fn of_numbers(numbers: &[u32], first: u32) -> RowSet {
        let (Some(least), Some(most)) = (numbers.first(), numbers.last()) else { return RowSet::default() };
        let start = (least - first) / u32::BITS * u32::BITS;
        let span = (most - first - start) as usize + 1;
        if span > numbers.len() * STRIP_ROWS {
            return RowSet::of_rows(numbers.iter().map(|number| number - first));
        }
        let bits = exact::lanes::set_only(&exact::lanes::map(numbers, move |number| number - first - start), span);
        let masks = bits.bit_chunks().iter_padded().flat_map(|word| [word as u32, (word >> u32::BITS) as u32]);
        let strips = masks.zip((start..).step_by(STRIP_ROWS)).map(|(mask, start)| Strip { start, mask });
        Vec::from_iter(strips.filter(|strip| strip.mask != 0)).into()
    }

    pub fn rows(&self) -> Vec<u32> {
        rows(&self.strips)
    }

    /// Whether it lacks no row between its first and its last.
    pub fn is_one_range(&self) -> bool {
        self.span().len() == self.count
    }

    /// From its first row to its last.
    fn span(&self) -> Range<usize> {
        let ends = self.strips.first().zip(self.strips.last());
        ends.map_or(0..0, |(first, last)| first.span().start..last.span().end)
    }

    /// How many ranges it would have if none went from one strip to the next.
    pub fn ranges_max(&self) -> usize {
        count(&Vec::from_iter(self.strips.iter().map(|own| Strip { mask: own.mask & !(own.mask << 1), ..*own })))
    }

    /// Its rows, in ranges that are as long as they can be.
    pub fn ranges(&self) -> Vec<Range<usize>> {
        ranges(&self.strips)
    }

    /// The rows that are in either.
    pub fn or(&self, other: &RowSet) -> RowSet {
        if self.count == 0 { other.clone() } else { self.combined(other, |own, other| own | other) }
    }

    pub fn without(&self, other: &RowSet) -> RowSet {
        self.combined(other, |own, other| own & !other)
    }

    fn combined(&self, other: &RowSet, masks: impl Fn(u32, u32) -> u32) -> RowSet {
        if other.count == 0 {
            return self.clone();
        }
        // It has no branch but the loop's, since which of the two comes next can seldom be foreseen.
        let (mut own, mut others) = (&self.strips[..], &other.strips[..]);
        let (mut strips, mut len) = (vec![Strip { start: 0, mask: 0 }; own.len() + others.len()], 0);
        while let (Some(a), Some(b)) = (own.first(), others.first()) {
            let (has_own, has_other) = (a.start <= b.start, b.start <= a.start);
            let mask = masks(a.mask * u32::from(has_own), b.mask * u32::from(has_other));
            strips[len] = Strip { start: a.start.min(b.start), mask };
            len += usize::from(mask != 0);
            (own, others) = (&own[usize::from(has_own)..], &others[usize::from(has_other)..]);
        }
        strips.truncate(len);
        strips.extend(own.iter().filter(|strip| masks(strip.mask, 0) != 0));
        strips.extend(others.iter().filter(|strip| masks(0, strip.mask) != 0));
        strips.into()
    }

    /// The strips that end after a row.
    fn reaching(&self, row: usize) -> &[Strip] {
        &self.strips[self.strips.partition_point(|strip| strip.start as usize + STRIP_ROWS <= row)..]
    }

    pub fn within(&self, rows: &Range<usize>) -> RowSet {
        let strips = self.reaching(rows.start);
        match &strips[..strips.partition_point(|strip| (strip.start as usize) < rows.end)] {
            [first, inner @ .., last] => [first.within(rows).as_slice(), inner, last.within(rows).as_slice()].concat(),
            few => few.iter().filter_map(|strip| strip.within(rows)).collect(),
        }
        .into()
    }

    /// A range from the first of its rows that is no earlier than `from`, with about so many of them.
    pub fn next_rows(&self, from: usize, mut room: usize) -> Option<Range<usize>> {
        let mut rest = self.reaching(from);
        let mut last = std::iter::from_fn(|| rest.split_off_first()).find_map(|own| own.within(&(from..usize::MAX)))?;
        let start = last.span().start;
        while last.count() < room && !rest.is_empty() {
            // These cannot fill it.
            room -= last.count();
            let sure = (rest.len() - 1).min((room - 1) / STRIP_ROWS);
            (room, last, rest) = (room - count(&rest[..sure]), rest[sure], &rest[sure + 1..]);
        }
        Some(start..last.span().end.min(last.span().start + room))
    }

    /// The rows that are in both.
    pub fn and(&self, other: &RowSet) -> RowSet {
        if other.strips.len() < self.strips.len() {
            return other.and(self);
        }
        if other.is_one_range() && other.span().start <= self.span().start && self.span().end <= other.span().end {
            return self.clone();
        }
        let mut others = &other.strips[..];
        let both = |strip: &Strip| {
            // It lies no further on than it would if none were missing.
            let furthest =
                (strip.start.checked_sub(others.first()?.start)? as usize / STRIP_ROWS).min(others.len() - 1);
            let is_before = |other: &Strip| other.start < strip.start;
            others = &others[if others[furthest].start == strip.start {
                furthest
            } else {
                others[..furthest].partition_point(is_before)
            }..];
            let mask = strip.mask & others.first().filter(|other| other.start == strip.start)?.mask;
            (mask != 0).then_some(Strip { mask, ..*strip })
        };
        Vec::from_iter(self.strips.iter().filter_map(both)).into()
    }
}

vectorised! {
    pub fn count(strips: &[Strip]) -> usize {
        strips.iter().fold(0, |count, strip| count + strip.mask.count_ones() as usize)
    }
}

/// Whether no row of theirs is left out.
#[inline(always)]
pub fn are_full(strips: &[Strip]) -> bool {
    // Whole strips are combined, since the compiler would fetch the masks alone by gathering.
    // SAFETY: a strip is two halves of a word, and any bits are a value of both.
    let all: Strip = unsafe { transmute(strips.iter().fold(u64::MAX, |all, own| all & transmute::<Strip, u64>(*own))) };
    all.mask == u32::MAX
}

/// Their rows, in ranges that are as long as they can be.
pub fn ranges(strips: &[Strip]) -> Vec<Range<usize>> {
    let mut ranges: Vec<Range<usize>> = vec![];
    for strip in strips {
        let mut mask = u64::from(strip.mask);
        while mask != 0 {
            let beyond = mask + (1 << mask.trailing_zeros());
            let [start, end] = [mask, beyond].map(|bits| (strip.start + bits.trailing_zeros()) as usize);
            match ranges.last_mut() {
                Some(last) if last.end == start => last.end = end,
                _ => ranges.push(start..end),
            }
            mask &= beyond;
        }
    }
    ranges
}

/// Their rows, if those are one range.
pub fn one_range(strips: &[Strip]) -> Option<Range<usize>> {
    Some(strips.first()?.span().start..strips.last()?.span().end).filter(|rows| rows.len() == count(strips))
}

pub fn rows(strips: &[Strip]) -> Vec<u32> {
    let mut rows = Vec::with_capacity(count(strips));
    for &Strip { start, mut mask } in strips {
        if mask == u32::MAX {
            rows.extend(start..start + u32::BITS);
            continue;
        }
        while mask != 0 {
            rows.push(start + mask.trailing_zeros());
            mask &= mask - 1;
        }
    }
    rows
}

/// Writes the values of their rows one after another, where there is room for a strip more. `whole` writes those of all
/// rows of some strips, and anything for rows that the frame lacks.
pub fn read<T: Copy + Default>(strips: &[Strip], mut out: &mut [T], mut whole: impl FnMut(&[Strip], &mut [T])) {
    for strips in strips.chunks(TILE_ROWS / STRIP_ROWS) {
        let mut written = strips.len() * STRIP_ROWS;
        if are_full(strips) {
            whole(strips, out);
        } else {
            let (mut all, mut mask) = ([T::default(); TILE_ROWS + STRIP_ROWS], Mask::default());
            strips.iter().enumerate().for_each(|(at, strip)| mask[at / 2] |= u64::from(strip.mask) << (at % 2 * 32));
            whole(strips, &mut all);
            written = exact::keep(out, &all[..written], &mask);
        }
        out = &mut out[written..];
    }
}

/// A way to [`read`] values that are in memory.
#[inline(always)]
pub fn copy<T: Copy, U>(values: &[T], strips: &[Strip], out: &mut [U], convert: impl Fn(T) -> U) {
    for (strip, out) in strips.iter().zip(out.as_chunks_mut::<STRIP_ROWS>().0) {
        let values = &values[strip.start as usize..];
        match values.first_chunk::<STRIP_ROWS>() {
            Some(&values) => (0..STRIP_ROWS).for_each(|row| out[row] = convert(values[row])),
            None => out.iter_mut().zip(values).for_each(|(out, value)| *out = convert(*value)),
        }
    }
}
