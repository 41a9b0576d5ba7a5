//! Numbers for keys that are whole numbers below a bound.
//!
//! Terms are sorted by their most significant key, so only a narrow *window* of keys is in play at any time. A small
//! array, indexed by a key's low bits, then does the work of a hash table. That is checked, never assumed: once a key
//! falls behind the window, a hash table takes over.
//!
//! Keys in no order can be read twice. The first time sets a bit for each, and a key's number is then how many bits are
//! set before its own. The bits stay in the cache long after a hash table has left it.

use arrow::buffer::ScalarBuffer;
use exact::lanes;

use crate::distinct::Distinct;

/// A window may have this many entries, or this many for each row, up to the last.
const WINDOW_MIN: u64 = 1 << 10;
const WINDOW_PER_ROW_MAX: u64 = 16;
const WINDOW_MAX: u64 = 1 << 22;
/// Keys are counted beforehand if that takes no more bits than this for each row.
const BITS_PER_ROW_MAX: u64 = 128;
/// The hash table overlaps the cache misses of so many keys.
const HASHED_ROWS: usize = 2048;

/// The numbers given to keys so far.
pub struct Slots(Form);

enum Form {
    /// Each key below this is its own number.
    All(usize),
    Window(Window),
    /// With the span, while a [`Census`] would be better.
    Hashed(Hashed, Option<u64>),
    /// For each 32 keys, their bits and how many are set before those. With the keys counted, and then any others.
    Ranked(Vec<[u32; 2]>, Vec<u64>, Hashed),
}

struct Hashed {
    distinct: Distinct,
    keys: Vec<u64>,
}

/// The keys that are to come.
pub struct Census(Vec<[u32; 2]>);

struct Window {
    /// By a key's low bits, the last number that was given there. Its length is a power of two.
    numbers: Vec<u32>,
    keys: Vec<u64>,
    greatest: u64,
}

impl Slots {
    /// Every key below `span` has a number from the start.
    pub fn all(span: usize) -> Slots {
        Slots(Form::All(span))
    }

    /// Keys get numbers as they appear. They are below `span`, and it may be likely that none is `lag` behind another.
    pub fn numbered(span: u64, lag: Option<u64>, rows: usize) -> Slots {
        Slots(match lag.filter(|lag| *lag <= (rows as u64 * WINDOW_PER_ROW_MAX).clamp(WINDOW_MIN, WINDOW_MAX)) {
            Some(lag) => {
                Form::Window(Window { numbers: vec![0; lag.next_power_of_two() as usize], keys: vec![], greatest: 0 })
            }
            None => Form::Hashed(Hashed::of(vec![]), Some(span).filter(|span| *span <= rows as u64 * BITS_PER_ROW_MAX)),
        })
    }

    /// Before any key has come: a way to number them more quickly, if there is one.
    pub fn census(&self) -> Option<Census> {
        let Form::Hashed(_, Some(span)) = self.0 else { return None };
        Some(Census(vec![[0; 2]; span.div_ceil(32) as usize]))
    }

    /// Whether each key is its own number.
    pub fn are_keys(&self) -> bool {
        matches!(self.0, Form::All(_))
    }

    /// How many numbers there are.
    pub fn count(&self) -> usize {
        match &self.0 {
            Form::All(span) => *span,
            Form::Window(Window { keys, .. }) | Form::Hashed(Hashed { keys, .. }, _) => keys.len(),
            Form::Ranked(_, keys, others) => keys.len() + others.keys.len(),
        }
    }

    /// The keys with these numbers.
    pub fn of(&self, numbers: &[u32]) -> ScalarBuffer<u64> {
        match &self.0 {
            Form::All(_) => lanes::map(numbers, u64::from),
            Form::Window(Window { keys, .. }) | Form::Hashed(Hashed { keys, .. }, _) => lanes::take(keys, numbers, 0),
            Form::Ranked(_, keys, others) => lanes::take(&[&keys[..], &others.keys].concat(), numbers, 0),
        }
    }

    /// Replaces `numbers` by those of these keys, and gives the new [count](Slots::count).
    pub fn number(&mut self, keys: &[u64], numbers: &mut Vec<u32>) -> usize {
        numbers.resize(keys.len(), 0);
        match &mut self.0 {
            Form::All(_) => narrow(numbers, keys),
            Form::Window(window) => {
                if !window.number(keys, numbers) {
                    self.0 = Form::Hashed(Hashed::of(std::mem::take(&mut window.keys)), None);
                    return self.number(keys, numbers);
                }
            }
            Form::Hashed(hashed, _) => hashed.number(keys, numbers),
            Form::Ranked(words, counted, others) => {
                if !rank(numbers, keys, words) {
                    let missed = Vec::from_iter(
                        (0..keys.len()).filter(|at| words[keys[*at] as usize / 32][0] >> (keys[*at] % 32) & 1 == 0),
                    );
                    let mut own = vec![0; missed.len()];
                    others.number(&Vec::from_iter(missed.iter().map(|at| keys[*at])), &mut own);
                    missed.into_iter().zip(own).for_each(|(at, own)| numbers[at] = counted.len() as u32 + own);
                }
            }
        }
        self.count()
    }
}

impl Census {
    pub fn add(&mut self, keys: &[u64]) {
        keys.iter().for_each(|&key| self.0[key as usize / 32][0] |= 1 << (key % 32));
    }

    /// The keys get numbers in their order. Any that it has missed still get theirs when they come.
    pub fn finish(mut self) -> Slots {
        let mut keys = vec![];
        for ([bits, before], first) in self.0.iter_mut().zip((0..).step_by(32)) {
            let mut rest = *bits;
            *before = keys.len() as u32;
            while rest != 0 {
                keys.push(first + u64::from(rest.trailing_zeros()));
                rest &= rest - 1;
            }
        }
        Slots(Form::Ranked(self.0, keys, Hashed::of(vec![])))
    }
}

impl Hashed {
    /// With these keys numbered in turn.
    fn of(keys: Vec<u64>) -> Hashed {
        let mut distinct = Distinct::new(vec![], 1);
        keys.chunks(HASHED_ROWS).for_each(|keys| drop(distinct.number(keys)));
        Hashed { distinct, keys }
    }

    fn number(&mut self, keys: &[u64], numbers: &mut [u32]) {
        for (keys, numbers) in keys.chunks(HASHED_ROWS).zip(numbers.chunks_mut(HASHED_ROWS)) {
            numbers.copy_from_slice(&self.distinct.number(keys));
            if self.keys.len() < self.distinct.len() {
                let known = self.keys.len();
                self.keys.resize(self.distinct.len(), 0);
                let new = numbers.iter().zip(keys).filter(|(number, _)| **number as usize >= known);
                new.for_each(|(number, key)| self.keys[*number as usize] = *key);
            }
        }
    }
}

vectorised! {
    /// Tells whether all the keys have their bits set.
    fn rank(numbers: &mut [u32], keys: &[u64], words: &[[u32; 2]]) -> bool {
        let mut all = 1;
        for (number, &key) in numbers.iter_mut().zip(keys) {
            let [bits, before] = words[key as usize / 32];
            *number = before + (bits & !(u32::MAX << (key % 32))).count_ones();
            all &= bits >> (key % 32);
        }
        all == 1
    }
}

impl Window {
    /// False as soon as a key is so far behind that its entry may have been overwritten. It has no other branch, since
    /// whether a key is new can seldom be foreseen.
    fn number(&mut self, keys: &[u64], out: &mut [u32]) -> bool {
        let (mut count, mut greatest, mask) = (self.keys.len(), self.greatest, self.numbers.len() - 1);
        self.keys.resize(count + keys.len(), u64::MAX);
        let (numbers, known) = (&mut self.numbers[..=mask], &mut self.keys[..]);
        let are_all_near = keys.iter().zip(out).all(|(&key, out)| {
            greatest = greatest.max(key);
            if greatest - key > mask as u64 {
                return false;
            }
            let number = &mut numbers[key as usize & mask];
            let is_new = known[*number as usize] != key;
            *number = std::hint::select_unpredictable(is_new, count as u32, *number);
            (*out, known[count]) = (*number, key);
            count += usize::from(is_new);
            true
        });
        self.greatest = greatest;
        self.keys.truncate(count);
        are_all_near
    }
}

vectorised! {
    fn narrow(numbers: &mut [u32], keys: &[u64]) {
        numbers.iter_mut().zip(keys).for_each(|(number, key)| *number = *key as u32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_key_gets_one_number_whatever_was_expected() {
        let ordered = Vec::from_iter((0..9000).map(|row| row / 50 * 8 + row * 5 % 7));
        let scattered = Vec::from_iter((0..9000).map(|row| row * row % 2003));
        for (lag, is_counted) in [(Some(8), false), (None, false), (None, true)] {
            let (mut slots, mut numbers) = (Slots::numbered(2003, lag, 9000), vec![]);
            let mut seen = std::collections::BTreeSet::new();
            if let Some(mut census) = slots.census().filter(|_| is_counted) {
                census.add(&ordered);
                seen.extend(ordered.iter().copied());
                slots = census.finish();
            }
            for keys in [&ordered[..], &scattered, &ordered].concat().chunks(700) {
                seen.extend(keys.iter().copied());
                assert_eq!(slots.number(keys, &mut numbers), seen.len());
                assert_eq!(slots.of(&numbers), *keys);
            }
        }
    }
}
