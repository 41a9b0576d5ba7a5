//! Booking work before it runs, so that what is let in is answered in time and the rest is refused at once.
//!
//! Work on all shards takes as long as the line at its slowest holder, and every holder gets the same work. So one node can keep that
//! line for all: the *gate*. A coordinator asks it before each such gather, and gets a [`Turn`] or a refusal. The turn travels with the
//! requests, and each holder serves by when it is due. A holder never refuses, and tells what the work has cost it.
//!
//! ```text
//! coordinator ── book ──▶ gate        what would this cost, who is ahead of it, and how much does its user ask?
//!             ── run, with the turn ──▶ every holder
//!             ── release, with the cost ──▶ gate
//! ```
//!
//! | File | Has |
//! |---|---|
//! | `ticket` | what a statement brings to the gate |
//! | `ledger` | the rules, as a state machine without a clock or a network |
//! | `demand`, `prices` | what it knows of users, and of the shapes of work |
//! | `fills` | the rules for work that only fills the cache |
//! | `pace` | how quickly a holder serves, by which shards change hands |
//! | `desk` | how a node finds the gate, and does without it |
//!
//! **Every node has a ledger,** and enters the turns that pass through it. So any can take the gate's place at once, and a scan that
//! involves only one node is booked there. Nothing is stored, and no answer depends on any of it: two gates at once only let in too much.

mod demand;
pub(crate) mod desk;
mod fills;
mod ledger;
pub(crate) mod pace;
mod prices;
pub(crate) mod ticket;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The coordinator's incarnation, and a count.
pub(crate) type BookingId = (u64, u64);

/// Work that costs about the same each time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Shape {
    /// A digest of the statement without its values.
    pub statement: u64,
    /// The logarithm of the guess, which tells a statement's stages apart, and the levels that they may read.
    pub size: u8,
}

/// How work is served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    /// Ahead of all scans.
    Light,
    /// By when it is due.
    Scan,
    /// Beside the line, as bulk work.
    Long,
}

/// A place in every holder's line.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Turn {
    pub(crate) id: BookingId,
    pub(crate) user: Arc<str>,
    pub(crate) shape: Shape,
    /// Whether the price is more than a guess.
    pub(crate) is_measured: bool,
    /// Whether it was given for its statement's first bid.
    pub(crate) is_first: bool,
    /// For so long there is no time to spare for its user. This goes round with bids too, so that a new gate takes no flood for a burst.
    pub(crate) crowded_for: Duration,
    /// How long it is expected to take all of a holder's cores.
    pub price: Duration,
    pub class: Class,
    pub due_in: Duration,
}

/// Asks for a [`Turn`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bid {
    pub id: BookingId,
    pub user: Arc<str>,
    pub shape: Shape,
    /// The price, unless the shape has been measured.
    pub guess: Duration,
    /// Absent if the statement would rather wait.
    pub patience: Option<Duration>,
    /// Whether its statement has made no other.
    pub is_first: bool,
    /// Since the statement began.
    pub age: Duration,
    /// What its earlier gathers have cost.
    pub spent: Duration,
    /// The sum of the prices at which those were let in, or what they have cost if that is more.
    pub admitted: Option<Duration>,
    /// As its coordinator has heard. See [`Turn`].
    pub crowded_for: Duration,
}

/// What is said to the gate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum GateCall {
    Book(Bid),
    /// Asks to fill the cache for the sake of this statement's shape, or to go on with that.
    Fill {
        id: BookingId,
        statement: u64,
        /// Whether no refresh will soon discard what it makes.
        is_lasting: bool,
    },
    /// The work is still under way. A gate that has not heard of it enters it now.
    Renew(Turn),
    /// The work is over, and perhaps done.
    Release(BookingId, Option<Settlement>),
    Report,
}

/// What work has cost that was done.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Settlement {
    pub shape: Shape,
    pub cost: Duration,
    /// Whether it went through the lines of all holders, and not only through one.
    pub is_wide: bool,
}

/// What the gate replies.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Ruling {
    Booked(Turn),
    /// With the next, for a fill.
    Granted,
    Denied,
    /// The gate cannot tell yet.
    Later,
    Refused {
        wait: Duration,
        retry_after: Duration,
        crowded_for: Duration,
    },
    Report(Vec<UserLoad>),
}

/// What the gate knows of one user. The rates are those of the last seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UserLoad {
    pub user: Arc<str>,
    /// Those of a lower tier go first.
    pub tier: u8,
    pub statements_a_second: f64,
    pub refusals_a_second: f64,
    /// The share of the cluster's time that the user asks for, whether it is refused or not.
    pub load: f64,
    /// The mean for a statement.
    pub price: Duration,
    /// How many gathers are under way.
    pub booked: u64,
}
