//! The sets of operators, from the smallest, without listing them all.
//!
//! Relaxing more can lose a row again: a sum grows past what the question allows, or a new row outranks it. So a set
//! that fails says nothing by itself about any other, and forty operators have a trillion sets. The search is therefore
//! a tree, as in Reiter's theory of diagnosis. A *branch* is a set together with the operators that may still be added
//! to it, and whoever tries the set says which of those are worth adding.
//!
//! What cuts the tree down is a *conflict*: operators of which every explanation has at least one, because with all
//! others relaxed even the `envelope` has no row. A set that misses a conflict is never tried, and grows only by that
//! conflict's members. Where the envelope is exact, as for a question about a group's keys, the explanations are just
//! the least sets that meet every conflict, and the work depends on how many there are.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{BitAnd, BitOr, Sub};

/// The search ends when this many branches wait, which take 12 MB. Sixteen operators have a quarter as many sets.
const MAX_UNTRIED_BRANCHES: usize = 1 << 18;

/// Operators, by their places.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Set(u128);

impl Set {
    /// No operator.
    pub const EMPTY: Set = Set(0);

    /// Whether the operator is one of them.
    pub fn contains(self, operator: usize) -> bool {
        self.0 >> operator & 1 == 1
    }

    /// In ascending order.
    pub fn members(self) -> impl Iterator<Item = usize> {
        (0..u128::BITS as usize).filter(move |operator| self.contains(*operator))
    }

    /// How many there are.
    pub fn size(self) -> usize {
        self.0.count_ones() as usize
    }

    /// With one more.
    pub fn with(self, operator: usize) -> Set {
        Set(self.0 | 1 << operator)
    }

    /// With one fewer.
    pub fn without(self, operator: usize) -> Set {
        Set(self.0 & !(1 << operator))
    }

    /// Its earlier and its later members.
    pub fn halves(self) -> [Set; 2] {
        let earlier = self.members().take(self.size() / 2).collect();
        [earlier, self - earlier]
    }
}

impl FromIterator<usize> for Set {
    fn from_iter<I: IntoIterator<Item = usize>>(operators: I) -> Set {
        operators.into_iter().fold(Set::EMPTY, Set::with)
    }
}

impl BitOr for Set {
    type Output = Set;

    fn bitor(self, other: Set) -> Set {
        Set(self.0 | other.0)
    }
}

impl BitAnd for Set {
    type Output = Set;

    fn bitand(self, other: Set) -> Set {
        Set(self.0 & other.0)
    }
}

impl Sub for Set {
    type Output = Set;

    fn sub(self, other: Set) -> Set {
        Set(self.0 & !other.0)
    }
}

/// A set to try, and the larger sets that come of it.
#[derive(Clone, Copy, Debug)]
pub struct Branch {
    pub relaxed: Set,
    /// The operators that may be added. Sets with any other belong to another branch.
    pub open: Set,
    /// Whether the envelope of a subset is known to have the row, so that its own has too.
    pub is_in_envelope: bool,
}

/// Yields each set that could still be an explanation, no set before its subsets.
pub struct Search {
    /// By the size of the set.
    untried: BTreeMap<usize, VecDeque<Branch>>,
    explanations: Vec<Set>,
    conflicts: Vec<Set>,
}

impl Search {
    /// Over the subsets of these operators.
    pub fn among(operators: Set) -> Search {
        let root = Branch { relaxed: Set::EMPTY, open: operators, is_in_envelope: false };
        Search {
            untried: BTreeMap::from([(0, VecDeque::from([root]))]),
            explanations: Vec::new(),
            conflicts: Vec::new(),
        }
    }

    /// Notes that a set's relaxed query runs and has the row.
    pub fn explained_by(&mut self, set: Set) {
        self.explanations.push(set);
    }

    /// Notes that every explanation has one of these operators. The branch has none.
    pub fn conflict(&mut self, branch: Branch, conflict: Set) {
        self.conflicts.push(conflict);
        self.grow(branch, conflict);
    }

    /// Goes on from a set that is no explanation, to those of its branch that have at least one of these operators.
    pub fn grow(&mut self, mut branch: Branch, needed: Set) {
        for operator in (needed & branch.open).members() {
            branch.open = branch.open.without(operator);
            let larger = Branch { relaxed: branch.relaxed.with(operator), ..branch };
            self.untried.entry(larger.relaxed.size()).or_default().push_back(larger);
        }
    }

    /// The size from which on sets are still to be tried. After the last branch, there are any only if they were too many.
    pub fn least_untried_size(&self) -> Option<usize> {
        self.untried.keys().next().copied()
    }

    fn pop(&mut self) -> Option<Branch> {
        if self.untried.values().map(VecDeque::len).sum::<usize>() > MAX_UNTRIED_BRANCHES {
            return None;
        }
        let mut smallest = self.untried.first_entry()?;
        let branch = smallest.get_mut().pop_front();
        if smallest.get().is_empty() {
            smallest.remove();
        }
        branch
    }
}

impl Iterator for Search {
    type Item = Branch;

    fn next(&mut self) -> Option<Branch> {
        loop {
            let mut branch = self.pop()?;
            let lacking = self.explanations.iter().map(|explanation| *explanation - branch.relaxed);
            if lacking.clone().any(|lacking| lacking == Set::EMPTY) {
                continue;
            }
            // To add the last operator of an explanation could never give a least set.
            branch.open = lacking.filter(|lacking| lacking.size() == 1).fold(branch.open, Set::sub);
            let missed = self.conflicts.iter().filter(|conflict| **conflict & branch.relaxed == Set::EMPTY);
            match missed.min_by_key(|conflict| (**conflict & branch.open).size()) {
                Some(conflict) => self.grow(branch, *conflict),
                None => return Some(branch),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tries_smaller_sets_first_and_no_superset_of_an_explanation() {
        let (mut search, mut tried) = (Search::among(Set(0b1011)), Vec::new());
        while let Some(branch) = search.next() {
            tried.push(branch.relaxed.0);
            if branch.relaxed.0 == 0b0010 {
                search.explained_by(branch.relaxed)
            } else {
                search.grow(branch, branch.open)
            }
        }
        assert_eq!(tried, [0b0000, 0b0001, 0b0010, 0b1000, 0b1001]);
    }

    #[test]
    fn conflicts_lead_straight_to_the_explanations_among_a_hundred_operators() {
        let conflicts: Vec<Set> = (0..30).map(|operator| Set::EMPTY.with(operator)).chain([Set(0b11 << 98)]).collect();
        let (mut search, mut tried) = (Search::among((0..100).collect()), 0);
        while let Some(branch) = search.next() {
            tried += 1;
            match conflicts.iter().find(|conflict| **conflict & branch.relaxed == Set::EMPTY) {
                Some(conflict) => search.conflict(branch, *conflict),
                None => search.explained_by(branch.relaxed),
            }
        }
        assert_eq!((tried, search.explanations.len()), (33, 2));
    }

    #[test]
    fn a_tree_that_grows_too_wide_is_given_up() {
        let mut search = Search::among((0..60).collect());
        while let Some(branch) = search.next() {
            search.conflict(branch, Set(0b11 << (2 * branch.relaxed.size())));
        }
        assert_eq!(search.least_untried_size(), Some(18));
    }
}
