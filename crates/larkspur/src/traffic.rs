//! Who makes which call.
//!
//! A node that fills one shard needs the calls of that shard's customers, and cannot afford to draw a customer for
//! each of billions of calls to find them. So the calls stand in a line, sorted by customer, in which a customer's
//! stretch has a closed form; a call's id is its place in the line, shuffled. That can be read both ways: from a call
//! to its customer, and from a customer to their calls.
//!
//! Customers come in blocks of 20. The first `b` of `B` blocks make `sqrt(b / B)` of the calls. Within a block, 70% of
//! the calls are shared evenly, and the other 30%, the December rush, among its seven customers in Capital.

use std::ops::Range;

use crate::random::Shuffle;

pub const BLOCK: u64 = 20;
pub const CAPITAL_PER_BLOCK: u64 = 7;
/// The share of all calls in the rush; and, in the hot key variant, the share that customer 0 makes.
const HOT_SHARE: f64 = 0.3;

// A customer's share of a block's calls, in 1,400ths.
const EVEN_PARTS: u64 = 49;
const RUSH_PARTS: u64 = 60;
const BLOCK_PARTS: u64 = BLOCK * EVEN_PARTS + CAPITAL_PER_BLOCK * RUSH_PARTS;

pub struct Traffic {
    calls: u64,
    blocks: u64,
    /// The calls at the head of the line that are customer 0's on top of their share.
    hot_calls: u64,
    shuffle: Shuffle,
}

impl Traffic {
    pub fn new(calls: u64, customers: u64, hot_key: bool, seed: u64) -> Traffic {
        let hot_calls = if hot_key { (calls as f64 * HOT_SHARE) as u64 } else { 0 };
        Traffic { calls, blocks: customers / BLOCK, hot_calls, shuffle: Shuffle::new(calls, seed) }
    }

    /// Who made the call, and the chance that it is part of the rush.
    pub fn caller(&self, call: u64) -> (u64, f64) {
        let place = self.shuffle.forward(call);
        if place < self.hot_calls {
            return (0, HOT_SHARE);
        }
        // The guess is off only by rounding.
        let fraction = (place - self.hot_calls) as f64 / (self.calls - self.hot_calls) as f64;
        let mut block = (fraction * fraction * self.blocks as f64) as u64;
        while self.block_start(block) > place {
            block -= 1;
        }
        while self.block_start(block + 1) <= place {
            block += 1;
        }
        let places = self.block_start(block)..self.block_start(block + 1);
        let seat = (1..BLOCK).filter(|&seat| seat_start(&places, seat) <= place).count() as u64;
        let rush = if seat < CAPITAL_PER_BLOCK { RUSH_PARTS as f64 / (RUSH_PARTS + EVEN_PARTS) as f64 } else { 0.0 };
        (block * BLOCK + seat, rush)
    }

    /// A customer's stretch of the line.
    pub fn places(&self, customer: u64) -> Range<u64> {
        let (block, seat) = (customer / BLOCK, customer % BLOCK);
        let places = self.block_start(block)..self.block_start(block + 1);
        let start = if customer == 0 { 0 } else { seat_start(&places, seat) };
        start..seat_start(&places, seat + 1)
    }

    pub fn call_at(&self, place: u64) -> u64 {
        self.shuffle.backward(place)
    }

    fn block_start(&self, block: u64) -> u64 {
        self.hot_calls + ((block as f64 / self.blocks as f64).sqrt() * (self.calls - self.hot_calls) as f64) as u64
    }
}

fn seat_start(block: &Range<u64>, seat: u64) -> u64 {
    let parts = seat * EVEN_PARTS + seat.min(CAPITAL_PER_BLOCK) * RUSH_PARTS;
    block.start + (block.end - block.start) * parts / BLOCK_PARTS
}
