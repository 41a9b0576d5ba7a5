//! A set of columns.
//!
//! Every pass over a plan makes one or two for each operator, and most have a handful of members. So they lie in order in
//! one short array, which seldom needs the heap.

use std::ops::{BitAnd, BitOr, Sub};
use std::{fmt, slice};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use crate::Column;

type Inline = [Column; 12];

/// It behaves as a `BTreeSet` does.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Columns(SmallVec<Inline>);

impl Columns {
    pub fn new() -> Columns {
        Columns::default()
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// In ascending order.
    #[inline]
    pub fn iter(&self) -> slice::Iter<'_, Column> {
        self.0.iter()
    }

    pub fn first(&self) -> Option<&Column> {
        self.0.first()
    }

    pub fn pop_first(&mut self) -> Option<Column> {
        (!self.is_empty()).then(|| self.0.remove(0))
    }

    pub fn pop_last(&mut self) -> Option<Column> {
        self.0.pop()
    }

    pub fn get(&self, column: &Column) -> Option<&Column> {
        self.place(column).ok().map(|place| &self.0[place])
    }

    pub fn contains(&self, column: &Column) -> bool {
        self.place(column).is_ok()
    }

    /// Where it is, or else where it belongs. Types are compared only if the numbers are equal.
    fn place(&self, column: &Column) -> Result<usize, usize> {
        let all = &self.0[..];
        let first = all.partition_point(|own| own.id < column.id);
        let place = first + all[first..].iter().take_while(|own| own.id == column.id && own.ty < column.ty).count();
        if all.get(place) == Some(column) { Ok(place) } else { Err(place) }
    }

    /// Tells whether it is new.
    pub fn insert(&mut self, column: Column) -> bool {
        if self.0.last().is_none_or(|last| last.id < column.id) {
            self.0.push(column);
            return true;
        }
        self.place(&column).map_err(|place| self.0.insert(place, column)).is_err()
    }

    /// Tells whether it was there.
    pub fn remove(&mut self, column: &Column) -> bool {
        self.place(column).map(|place| self.0.remove(place)).is_ok()
    }

    pub fn retain(&mut self, mut stays: impl FnMut(&Column) -> bool) {
        self.0.retain(|column| stays(column));
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn is_subset(&self, other: &Columns) -> bool {
        self.len() <= other.len() && self.difference(other).next().is_none()
    }

    pub fn is_disjoint(&self, other: &Columns) -> bool {
        self.intersection(other).next().is_none()
    }

    pub fn difference<'a>(&'a self, other: &'a Columns) -> impl Iterator<Item = &'a Column> + Clone {
        self.iter().filter(|column| !other.contains(column))
    }

    pub fn intersection<'a>(&'a self, other: &'a Columns) -> impl Iterator<Item = &'a Column> + Clone {
        let (fewer, more) = if self.len() <= other.len() { (self, other) } else { (other, self) };
        fewer.iter().filter(|column| more.contains(column))
    }

    /// Puts those from this place on among the others.
    fn sort_in(&mut self, first_new: usize) {
        if !self.0[first_new.saturating_sub(1)..].is_sorted_by(|a, b| a.id < b.id) {
            // This sort merges runs that are in order.
            self.0.sort();
            self.0.dedup();
        }
    }
}

impl Clone for Columns {
    fn clone(&self) -> Columns {
        Columns(SmallVec::from_slice(&self.0))
    }
}

impl Extend<Column> for Columns {
    fn extend<I: IntoIterator<Item = Column>>(&mut self, columns: I) {
        /// To insert more one by one could take quadratic time.
        const INSERTED_MAX: usize = 32;
        let (mut inserted, mut sorted) = (0, self.len());
        for column in columns {
            if inserted < INSERTED_MAX {
                inserted += usize::from(self.insert(column));
                sorted = self.len();
            } else {
                self.0.push(column);
            }
        }
        self.sort_in(sorted);
    }
}

impl<'a> Extend<&'a Column> for Columns {
    fn extend<I: IntoIterator<Item = &'a Column>>(&mut self, columns: I) {
        self.extend(columns.into_iter().copied());
    }
}

impl FromIterator<Column> for Columns {
    fn from_iter<I: IntoIterator<Item = Column>>(columns: I) -> Columns {
        let mut all = Columns::new();
        all.extend(columns);
        all
    }
}

impl<const N: usize> From<[Column; N]> for Columns {
    fn from(columns: [Column; N]) -> Columns {
        columns.into_iter().collect()
    }
}

impl IntoIterator for Columns {
    type Item = Column;
    type IntoIter = smallvec::IntoIter<Inline>;

    #[inline]
    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl<'a> IntoIterator for &'a Columns {
    type Item = &'a Column;
    type IntoIter = slice::Iter<'a, Column>;

    #[inline]
    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl BitOr for &Columns {
    type Output = Columns;

    fn bitor(self, other: &Columns) -> Columns {
        let (fewer, more) = if self.len() <= other.len() { (self, other) } else { (other, self) };
        let mut all = more.clone();
        all.extend(fewer);
        all
    }
}

impl BitAnd for &Columns {
    type Output = Columns;

    fn bitand(self, other: &Columns) -> Columns {
        Columns(self.intersection(other).copied().collect())
    }
}

impl Sub for &Columns {
    type Output = Columns;

    fn sub(self, other: &Columns) -> Columns {
        Columns(self.difference(other).copied().collect())
    }
}

impl fmt::Debug for Columns {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self).finish()
    }
}

impl Serialize for Columns {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self)
    }
}

impl<'de> Deserialize<'de> for Columns {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Columns, D::Error> {
        Vec::deserialize(deserializer).map(Columns::from_iter)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Type;

    #[test]
    fn it_behaves_as_a_tree_does() {
        let mut state = 1_u64;
        let mut draw = |below: u64| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) % below
        };
        for round in 0..2000 {
            let mut list = || {
                let count = draw(round % 100 + 1);
                let column = |_| Column { id: draw(60) as u32, ty: [Type::Bool, Type::Text][draw(2) as usize] };
                Vec::from_iter((0..count).map(column))
            };
            let lists = [list(), list()];
            let [mut a, b] = lists.clone().map(Columns::from_iter);
            let [mut x, y] = lists.clone().map(BTreeSet::from_iter);
            for (ours, theirs) in [(&a | &b, &x | &y), (&a & &b, &x & &y), (&a - &b, &x - &y)] {
                assert!(ours.into_iter().eq(theirs));
            }
            assert_eq!((a.is_subset(&b), a.is_disjoint(&b)), (x.is_subset(&y), x.is_disjoint(&y)));
            for column in &lists[1] {
                match draw(2) {
                    0 => assert_eq!(a.insert(*column), x.insert(*column)),
                    _ => assert_eq!(a.remove(column), x.remove(column)),
                }
            }
            assert!(a.into_iter().eq(x));
        }
    }
}
