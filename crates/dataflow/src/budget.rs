//! Rows in memory, counted against a node's limit for them.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use exact::{Cause, Code, Error, Result};
use parking_lot::Mutex;
use scheduler::{Account, first_in_line};
use term_executor::{Batch, Part, Terms};

/// What a statement may hold and still be small, as an everyday scenario is.
const SMALL_BYTES: usize = 1 << 20;

/// Whether a budget, on whichever node, has refused rows that would not have fitted without rivals either.
pub(crate) fn is_over_budget(error: &Error) -> bool {
    error.cause() == Cause::TooLargeToGather
}

/// The limit is soft. The largest holder is refused first and small ones last, so that if something must fail it is the largest.
pub struct Budget {
    limit_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    used_bytes: usize,
    /// By their accounts' ids.
    holders: HashMap<u64, Holder>,
}

struct Holder {
    account: Arc<Account>,
    bytes: usize,
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Arc<Budget> {
        Arc::new(Budget { limit_bytes, state: Mutex::default() })
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// For rows of the [current](Account::current) statement.
    pub fn hold(self: &Arc<Budget>) -> Held {
        let claim = Claim { budget: self.clone(), account: Account::current(), bytes: 0 };
        Held { batches: vec![], segments: vec![], claim: Some(claim) }
    }

    /// Whether the statement holds enough to keep another out.
    pub(crate) fn has_much_of(&self, account: &Account) -> bool {
        self.state.lock().holders.get(&account.id()).is_some_and(|holder| holder.bytes > SMALL_BYTES)
    }

    /// Whether the statement may keep what it holds. Others that their clients hold up do not count. The one that is
    /// [first in line](first_in_line) has no rivals, and does not count against small ones.
    fn check(&self, account: &Account) -> Result<()> {
        let eighths = |count: usize| self.limit_bytes / 8 * count;
        let state = self.state.lock();
        if state.used_bytes <= eighths(7) {
            return Ok(());
        }
        let own_bytes = state.holders.get(&account.id()).map_or(0, |holder| holder.bytes);
        let working = || state.holders.iter().filter(|(_, holder)| !holder.account.is_held_up_by_client());
        let first = first_in_line(working().map(|(id, _)| *id));
        let is_rival = |id: u64| {
            id != account.id() && first != Some(account.id()) && (first != Some(id) || own_bytes > SMALL_BYTES)
        };
        let rivals: Vec<_> = working().filter(|(id, _)| is_rival(**id)).map(|(_, holder)| holder.bytes).collect();
        let rivals_bytes: usize = rivals.iter().sum();
        let ceiling_bytes = match own_bytes {
            ..=SMALL_BYTES => eighths(10),
            _ if rivals.iter().any(|bytes| *bytes > own_bytes) => eighths(9),
            _ => eighths(7),
        };
        if own_bytes + rivals_bytes <= ceiling_bytes {
            return Ok(());
        }
        if own_bytes <= eighths(7) && rivals_bytes > SMALL_BYTES {
            account.note_crowded_out();
            return Err(Error::crowded_out());
        }
        let message = format!("out of memory: intermediate results pass {} MiB", self.limit_bytes >> 20);
        Err(Error::new(Code::OUT_OF_MEMORY, message)
            .because(Cause::TooLargeToGather)
            .with_hint("Join and group large tables on their distribution key, or ask for fewer rows."))
    }
}

/// A statement's bytes in a budget, until this is dropped.
struct Claim {
    budget: Arc<Budget>,
    account: Arc<Account>,
    bytes: usize,
}

impl Claim {
    fn resize(&mut self, bytes: usize) {
        let mut state = self.budget.state.lock();
        state.used_bytes = state.used_bytes + bytes - self.bytes;
        let id = self.account.id();
        let holder = state.holders.entry(id).or_insert_with(|| Holder { account: self.account.clone(), bytes: 0 });
        holder.bytes = holder.bytes + bytes - self.bytes;
        if holder.bytes == 0 {
            state.holders.remove(&id);
        }
        self.bytes = bytes;
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.resize(0);
    }
}

/// Rows in memory, as they are or encoded.
pub struct Held {
    batches: Vec<Batch>,
    /// Further rows, as segments of terms.
    segments: Vec<(Bytes, Terms)>,
    /// Absent for rows that something else bounds, such as the size of a statement.
    claim: Option<Claim>,
}

impl Held {
    /// What it takes of its budget.
    pub(crate) fn counted_bytes(&self) -> usize {
        self.claim.as_ref().map_or(0, |claim| claim.bytes)
    }

    pub fn uncounted(batches: Vec<Batch>) -> Held {
        Held { batches, segments: vec![], claim: None }
    }

    pub fn rows(&self) -> u64 {
        let encoded = self.segments.iter().map(|(_, terms)| terms.rows());
        self.batches.iter().map(|batch| batch.rows).chain(encoded).sum::<usize>() as u64
    }

    /// All its rows, for an executor.
    pub(crate) fn parts(&self) -> Vec<Part> {
        let encoded = self.segments.iter().map(|(_, terms)| Part::Terms(terms.clone()));
        self.batches.iter().cloned().map(Part::Rows).chain(encoded).collect()
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.batches.iter().map(Batch::size_bytes).chain(self.segments.iter().map(|(bytes, _)| bytes.len())).sum()
    }

    pub(crate) fn has_segments(&self) -> bool {
        !self.segments.is_empty()
    }

    /// Its rows, for one who pushed only batches.
    pub fn batches(&self) -> &[Batch] {
        assert!(self.segments.is_empty(), "encoded rows are read as parts");
        &self.batches
    }

    /// How many columns its rows have, if it has any rows.
    pub(crate) fn width(&self) -> usize {
        let encoded = self.segments.iter().map(|(_, terms)| terms.types().len());
        self.batches.iter().map(|batch| batch.columns.len()).chain(encoded).next().unwrap_or(0)
    }

    /// Its plain rows and its encoded ones, for another node.
    pub(crate) fn contents(&self) -> (&[Batch], Vec<Bytes>) {
        (&self.batches, self.segments.iter().map(|(segment, _)| segment.clone()).collect())
    }

    pub(crate) fn push_segment(&mut self, segment: Bytes) -> Result<()> {
        self.count(segment.len())?;
        self.segments.push((segment.clone(), Terms::open(segment)?));
        Ok(())
    }

    pub fn push(&mut self, batch: Batch) -> Result<()> {
        self.count(batch.size_bytes())?;
        self.batches.extend((batch.rows > 0).then_some(batch));
        Ok(())
    }

    /// Fails rather than waits (see `crowding`).
    pub fn count(&mut self, bytes: usize) -> Result<()> {
        let Some(claim) = &mut self.claim else { return Ok(()) };
        claim.resize(claim.bytes + bytes);
        claim.budget.check(&claim.account)
    }

    /// Takes over the rows of another that counts against the same budget.
    pub fn append(&mut self, mut other: Held) {
        self.batches.append(&mut other.batches);
        self.segments.append(&mut other.segments);
        let bytes = other.claim.take().map_or(0, |claim| claim.bytes);
        if let Some(claim) = &mut self.claim {
            claim.resize(claim.bytes + bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_holder_is_refused_first_and_is_told_whether_it_would_fit_alone() {
        let budget = Budget::new(80 << 20);
        let mut large = budget.hold();
        let mut smaller = budget.hold();
        large.count(65 << 20).unwrap();
        smaller.count(10 << 20).unwrap();
        assert!(large.count(1).unwrap_err().is_crowded_out());
        assert!(!large.count(10 << 20).unwrap_err().is_crowded_out());
        drop(large);
        smaller.count(60 << 20).unwrap();
    }

    #[test]
    fn a_statement_that_was_crowded_out_goes_before_newcomers_but_lets_small_ones_by() {
        let budget = Budget::new(80 << 20);
        let mut oldest = budget.hold();
        let mut newcomer = budget.hold();
        newcomer.count(40 << 20).unwrap();
        assert!(oldest.count(50 << 20).unwrap_err().is_crowded_out());
        oldest.count(15 << 20).unwrap();
        for _ in 0..2 {
            assert!(newcomer.count(1).unwrap_err().is_crowded_out());
        }
        budget.hold().count(SMALL_BYTES).unwrap();
        assert!(!oldest.count(10 << 20).unwrap_err().is_crowded_out());
    }
}
