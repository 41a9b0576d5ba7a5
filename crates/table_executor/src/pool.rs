//! The memory that the operators of all statements on a node share.
//!
//! Operators that can spill get equal parts of what the others leave, as in DataFusion's `FairSpillPool`. But this pool
//! knows whose each operator is. A statement that its client holds up takes nothing from the others, and a refusal tells
//! whether the statement would have fitted alone.
//!
//! The pool can be overdrawn by a statement that has no rivals or is [first in line](first_in_line), and then only the node's
//! limit bounds the sum. Such a statement is judged by its own operators. Its windows are judged apart from the rest, since a
//! sort that has begun to hand its rows to a window can no longer spill to make room for them.
//!
//! The same goes for the merges of its sorts. To spill, a sort merges all its batches, which can take more than they did. Its
//! last merge takes all that it is given, and keeps that while the other side of a join is sorted.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use datafusion::error::{DataFusionError, Result};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use scheduler::{Account, first_in_line};

/// The text of a refusal that is other statements' doing.
pub(crate) const CROWDED_OUT: &str = "other statements hold the memory";
/// Other statements that hold less of the pool than this part are not to blame.
const RIVALS_ONE_IN_MIN: usize = 16;
/// The name under which a window reserves memory.
pub(crate) const WINDOW: &str = "window";
/// How the name begins under which one of DataFusion's sorts reserves memory for its merges.
const MERGE: &str = "ExternalSorterMerge";
/// A lone statement's windows and merges leave this part of the pool to its operators that can spill.
const LEFT_ONE_IN: usize = 4;
/// Its merges may take this part more than its sorts have had.
const MERGES_OVERDRAW_ONE_IN: usize = 2;

pub(crate) struct Pool {
    limit_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By DataFusion's id for the operator.
    claims: HashMap<usize, Claim>,
    all: Usage,
}

struct Claim {
    account: Arc<Account>,
    can_spill: bool,
    is_window: bool,
    is_merge: bool,
    bytes: usize,
}

/// What some operators hold together.
#[derive(Default)]
struct Usage {
    spillers: usize,
    spillable_bytes: usize,
    fixed_bytes: usize,
}

impl Usage {
    fn total_bytes(&self) -> usize {
        self.spillable_bytes + self.fixed_bytes
    }

    fn bytes(&mut self, can_spill: bool) -> &mut usize {
        if can_spill { &mut self.spillable_bytes } else { &mut self.fixed_bytes }
    }
}

impl State {
    fn usage_of(&self, counts: impl Fn(&Claim) -> bool) -> Usage {
        let mut usage = Usage::default();
        for claim in self.claims.values().filter(|claim| counts(claim)) {
            usage.spillers += usize::from(claim.can_spill);
            *usage.bytes(claim.can_spill) += claim.bytes;
        }
        usage
    }

    fn change(&mut self, consumer: &MemoryConsumer, change: impl Fn(&mut usize)) {
        change(self.all.bytes(consumer.can_spill()));
        change(&mut self.claims.get_mut(&consumer.id()).expect("it is registered").bytes);
    }
}

impl Pool {
    pub fn new(limit_bytes: usize) -> Pool {
        Pool { limit_bytes, state: Mutex::default() }
    }

    fn has_room(&self, usage: &Usage, reservation: &MemoryReservation, bytes: usize) -> bool {
        let left_bytes = self.limit_bytes.saturating_sub(usage.fixed_bytes);
        match reservation.consumer().can_spill() {
            true => reservation.size() + bytes <= left_bytes / usage.spillers.max(1),
            false => bytes <= left_bytes.saturating_sub(usage.spillable_bytes),
        }
    }

    /// Whether there is room if no other statement counts.
    fn has_room_alone(&self, state: &State, reservation: &MemoryReservation, bytes: usize) -> bool {
        let asking = &state.claims[&reservation.consumer().id()];
        let is_own = |claim: &Claim| claim.account.id() == asking.account.id();
        // Windows overdraw the pool too, and the node has no room for both.
        let has_windows = state.claims.values().any(|claim| is_own(claim) && claim.is_window);
        let overdraws = |claim: &Claim| claim.is_merge && !has_windows;
        if overdraws(asking) {
            let overdrawn = |bytes: usize| bytes + bytes / MERGES_OVERDRAW_ONE_IN;
            let usage = state.usage_of(|claim| is_own(claim) && !claim.is_window);
            return asking.bytes + bytes <= overdrawn(self.limit_bytes / LEFT_ONE_IN)
                || usage.total_bytes() + bytes <= overdrawn(self.limit_bytes);
        }
        let counts = |claim: &Claim| claim.is_window == asking.is_window && !(overdraws(claim) && asking.can_spill);
        let mut usage = state.usage_of(|claim| is_own(claim) && counts(claim));
        if asking.can_spill {
            let all_fixed_bytes = state.usage_of(is_own).fixed_bytes;
            let fixed_bytes_max = self.limit_bytes - self.limit_bytes / LEFT_ONE_IN;
            usage.fixed_bytes = usage.fixed_bytes.max(all_fixed_bytes.min(fixed_bytes_max));
        }
        self.has_room(&usage, reservation, bytes)
    }

    /// For a reservation that does not fit beside all others: why it is refused, unless it may overdraw.
    fn refusal(&self, state: &State, reservation: &MemoryReservation, bytes: usize) -> Option<&'static str> {
        let own = state.claims[&reservation.consumer().id()].account.id();
        let is_working = |claim: &Claim| claim.account.id() == own || !claim.account.is_held_up_by_client();
        let first = first_in_line(state.claims.values().filter(|it| is_working(it)).map(|it| it.account.id()));
        let own_bytes = state.usage_of(|claim| claim.account.id() == own).total_bytes();
        let little_bytes = self.limit_bytes / RIVALS_ONE_IN_MIN;
        // A small statement does not wait for one that has overdrawn.
        let ignored = first.filter(|first| *first != own && own_bytes + bytes <= little_bytes);
        let working = state.usage_of(|claim| is_working(claim) && Some(claim.account.id()) != ignored);
        if self.has_room(&working, reservation, bytes) {
            return None;
        }
        // A sort that had little room at first needs more to merge its many runs, so beside rivals a refusal does not tell all.
        if first != Some(own) && working.total_bytes() > own_bytes + little_bytes {
            return Some(CROWDED_OUT);
        }
        (!self.has_room_alone(state, reservation, bytes)).then_some("the statement is too large")
    }
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "statements"
    }

    fn register(&self, consumer: &MemoryConsumer) {
        let claim = Claim {
            account: Account::current(),
            can_spill: consumer.can_spill(),
            is_window: consumer.name() == WINDOW,
            is_merge: consumer.name().starts_with(MERGE),
            bytes: 0,
        };
        let mut state = self.state.lock();
        state.all.spillers += usize::from(claim.can_spill);
        state.claims.insert(consumer.id(), claim);
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        let mut state = self.state.lock();
        state.all.spillers -= usize::from(consumer.can_spill());
        state.claims.remove(&consumer.id());
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.state.lock().change(reservation.consumer(), |held| *held += bytes);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        self.state.lock().change(reservation.consumer(), |held| *held -= bytes);
    }

    fn try_grow(&self, reservation: &MemoryReservation, bytes: usize) -> Result<()> {
        // Within a sort or a merge of many batches, this is the only code of ours that runs.
        governor::checkpoint();
        let mut state = self.state.lock();
        if !self.has_room(&state.all, reservation, bytes)
            && let Some(why) = self.refusal(&state, reservation, bytes)
        {
            return Err(DataFusionError::ResourcesExhausted(why.to_owned()));
        }
        state.change(reservation.consumer(), |held| *held += bytes);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.state.lock().all.total_bytes()
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.limit_bytes)
    }
}

impl fmt::Debug for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Pool({} MiB)", self.limit_bytes >> 20)
    }
}

impl fmt::Display for Pool {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_sort_can_merge_all_that_it_was_given_and_leaves_room_for_the_next() {
        let pool: Arc<dyn MemoryPool> = Arc::new(Pool::new(1600));
        let merge = || MemoryConsumer::new(MERGE).register(&pool);
        let statement = async {
            let (first, second) = (merge(), merge());
            first.try_grow(2400).unwrap();
            MemoryConsumer::new("sort").with_can_spill(true).register(&pool).try_grow(400).unwrap();
            second.try_grow(400).unwrap();
            assert!(first.try_grow(1).is_err() && second.try_grow(400).is_err());
            let _window = MemoryConsumer::new(WINDOW).register(&pool);
            assert!(second.try_grow(1).is_err());
            exact::Result::<_>::Ok(())
        };
        Account::of(2).govern(statement).await.unwrap();
    }

    #[tokio::test]
    async fn a_statement_that_was_crowded_out_goes_before_newcomers_but_lets_small_ones_by() {
        let pool: Arc<dyn MemoryPool> = Arc::new(Pool::new(1600));
        let join = || MemoryConsumer::new("a join's side").register(&pool);
        let is_crowded_out = |outcome: Result<()>| outcome.unwrap_err().to_string().contains(CROWDED_OUT);
        let account = Account::of(1);
        let oldest = account.govern(async { exact::Result::<_>::Ok(join()) }).await.unwrap();
        let newcomer = join();
        newcomer.try_grow(1000).unwrap();
        assert!(is_crowded_out(oldest.try_grow(1000)));
        account.note_crowded_out();
        oldest.try_grow(1000).unwrap();
        assert!(is_crowded_out(newcomer.try_grow(1)));
        join().try_grow(100).unwrap();
        assert!(!is_crowded_out(oldest.try_grow(1000)));
    }
}
