//! The memory that the operators of all statements on a node share.
//!
//! Operators that can spill get equal parts of what the others leave, as in DataFusion's `FairSpillPool`. But this pool
//! knows whose each operator is. A statement that its client holds up takes nothing from the others, and a refusal tells
//! whether the statement would have fitted alone.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use datafusion::error::{DataFusionError, Result};
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use scheduler::Account;

/// The text of a refusal that is other statements' doing.
pub(crate) const CROWDED_OUT: &str = "other statements hold the memory";
/// Other statements that hold less of the pool than this part are not to blame.
const RIVALS_ONE_IN_MIN: usize = 16;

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
    fn usage_of(&self, counts: impl Fn(&Arc<Account>) -> bool) -> Usage {
        let mut usage = Usage::default();
        for claim in self.claims.values().filter(|claim| counts(&claim.account)) {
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
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "statements"
    }

    fn register(&self, consumer: &MemoryConsumer) {
        let claim = Claim { account: Account::current(), can_spill: consumer.can_spill(), bytes: 0 };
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
        let mut state = self.state.lock();
        if !self.has_room(&state.all, reservation, bytes) {
            let own = &state.claims[&reservation.consumer().id()].account;
            let working = state.usage_of(|account| Arc::ptr_eq(account, own) || !account.is_held_up_by_client());
            if !self.has_room(&working, reservation, bytes) {
                let alone = state.usage_of(|account| Arc::ptr_eq(account, own));
                // A sort that had little room at first needs more to merge its many runs, so one refusal does not tell all.
                let has_rivals = working.total_bytes() > alone.total_bytes() + self.limit_bytes / RIVALS_ONE_IN_MIN;
                let is_crowded_out = has_rivals || self.has_room(&alone, reservation, bytes);
                let why = if is_crowded_out { CROWDED_OUT } else { "the statement is too large" };
                return Err(DataFusionError::ResourcesExhausted(why.to_owned()));
            }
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
