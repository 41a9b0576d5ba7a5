//! How long a holder takes, by the clock, for each unit of price.
//!
//! Processor time misses what a host steals, what other processes take and what upkeep leaves. This misses nothing, and since all holders
//! get the same turns, they can be compared by it. Heartbeats carry the sums to the controller (`control/levelling.rs`).

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// So many requests are a line. One or two may just be those that this node's shards make dear.
const LINE_FROM: usize = 3;

/// A node's booked work for its own shards, since its process began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Served {
    /// For how long it has had any in hand.
    pub busy_ms: u64,
    /// For how long it has had a line.
    pub lined_ms: u64,
    /// How many requests were taken back, mostly since a hedge was quicker.
    pub dropped: u64,
    /// The price of what it has finished.
    pub price_us: u64,
}

#[derive(Default)]
pub(crate) struct Pace(Mutex<State>);

#[derive(Default)]
struct State {
    in_hand: usize,
    ended: u64,
    finished: u64,
    counted: Option<Instant>,
    busy: Duration,
    lined: Duration,
    price: Duration,
}

/// A request, until it is finished or dropped.
pub(crate) struct InHand<'a>(&'a Pace);

impl State {
    fn count(&mut self) -> &mut State {
        let now = Instant::now();
        let elapsed = self.counted.replace(now).map_or(Duration::ZERO, |at| now - at);
        self.busy += elapsed * u32::from(self.in_hand > 0);
        self.lined += elapsed * u32::from(self.in_hand >= LINE_FROM);
        self
    }
}

impl Pace {
    pub fn take_up(&self) -> InHand<'_> {
        self.0.lock().count().in_hand += 1;
        InHand(self)
    }

    pub fn served(&self) -> Served {
        let mut state = self.0.lock();
        let State { busy, lined, price, ended, finished, .. } = *state.count();
        Served {
            busy_ms: busy.as_millis() as u64,
            lined_ms: lined.as_millis() as u64,
            dropped: ended.saturating_sub(finished),
            price_us: price.as_micros() as u64,
        }
    }

    #[cfg(test)]
    pub fn pretend(&self, busy: Duration, price: Duration) {
        let state = &mut *self.0.lock();
        (state.busy, state.price) = (state.busy + busy, state.price + price);
    }
}

impl InHand<'_> {
    pub fn finish(self, price: Duration) {
        let state = &mut *self.0.0.lock();
        (state.price, state.finished) = (state.price + price, state.finished + 1);
    }
}

impl Drop for InHand<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.count().in_hand -= 1;
        state.ended += 1;
    }
}
