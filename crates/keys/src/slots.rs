//! Numbers for keys that are whole numbers below a bound, and that mostly come in order.
//!
//! Terms are sorted by their most significant key, so only a narrow *window* of keys is in play at any time. A small
//! array, indexed by a key's low bits, then does the work of a hash table. That is checked, never assumed: once a key
//! falls behind the window, the window widens to all keys, or gives way to a hash table.

use arrow::buffer::ScalarBuffer;
use exact::lanes;

use crate::distinct::Distinct;

/// A window may have this many entries, or this many for each row, up to the last.
const WINDOW_MIN: u64 = 1 << 10;
const WINDOW_PER_ROW_MAX: u64 = 16;
const WINDOW_MAX: u64 = 1 << 22;
/// The hash table overlaps the cache misses of so many keys.
const HASHED_ROWS: usize = 2048;

/// The numbers given to keys so far.
pub struct Slots(Form);

enum Form {
    /// Each key below this is its own number.
    All(usize),
    Window(Window),
    /// With each number's key.
    Hashed(Distinct, Vec<u64>),
}

struct Window {
    /// By a key's low bits, the last number that was given there. Its length is a power of two.
    numbers: Vec<u32>,
    keys: Vec<u64>,
    greatest: u64,
    /// What it may widen to, if that covers all keys.
    widest: Option<usize>,
}

impl Slots {
    /// Every key below `span` has a number from the start.
    pub fn all(span: usize) -> Slots {
        Slots(Form::All(span))
    }

    /// Keys get numbers as they appear. They are below `span`, and if they come in order, none is `lag` behind another.
    pub fn numbered(span: u64, lag: u64, rows: usize) -> Slots {
        let most = (rows as u64 * WINDOW_PER_ROW_MAX).clamp(WINDOW_MIN, WINDOW_MAX);
        let size = |span: u64| (span <= most).then(|| span.next_power_of_two() as usize);
        let numbers = vec![0; size(lag).unwrap_or(1)];
        Slots(Form::Window(Window { numbers, keys: vec![], greatest: 0, widest: size(span) }))
    }

    /// How many numbers there are.
    pub fn count(&self) -> usize {
        match &self.0 {
            Form::All(span) => *span,
            Form::Window(Window { keys, .. }) | Form::Hashed(_, keys) => keys.len(),
        }
    }

    /// The keys with these numbers.
    pub fn of(&self, numbers: &[u32]) -> ScalarBuffer<u64> {
        match &self.0 {
            Form::All(_) => lanes::map(numbers, u64::from),
            Form::Window(Window { keys, .. }) | Form::Hashed(_, keys) => lanes::take(keys, numbers, 0),
        }
    }

    /// Replaces `numbers` by those of these keys, and gives the new [count](Slots::count).
    pub fn number(&mut self, keys: &[u64], numbers: &mut Vec<u32>) -> usize {
        numbers.resize(keys.len(), 0);
        match &mut self.0 {
            Form::All(_) => narrow(numbers, keys),
            Form::Window(window) => {
                if !window.number(keys, numbers) {
                    self.0 = window.widened();
                    return self.number(keys, numbers);
                }
            }
            Form::Hashed(distinct, known) => {
                for (keys, numbers) in keys.chunks(HASHED_ROWS).zip(numbers.chunks_mut(HASHED_ROWS)) {
                    numbers.copy_from_slice(&distinct.number(keys));
                    if known.len() < distinct.len() {
                        known.resize(distinct.len(), 0);
                        numbers.iter().zip(keys).for_each(|(number, key)| known[*number as usize] = *key);
                    }
                }
            }
        }
        self.count()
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

    fn widened(&mut self) -> Form {
        let keys = std::mem::take(&mut self.keys);
        let Some(size) = self.widest else {
            let mut distinct = Distinct::new(vec![], 1);
            keys.chunks(HASHED_ROWS).for_each(|keys| drop(distinct.number(keys)));
            return Form::Hashed(distinct, keys);
        };
        let mut numbers = vec![0; size];
        keys.iter().zip(0..).for_each(|(key, number)| numbers[*key as usize] = number);
        Form::Window(Window { numbers, keys, greatest: self.greatest, widest: None })
    }
}

vectorised! {
    fn narrow(numbers: &mut [u32], keys: &[u64]) {
        numbers.iter_mut().zip(keys).for_each(|(number, key)| *number = *key as u32);
    }
}
