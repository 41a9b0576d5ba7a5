//! Rows from every shard to every shard, for whoever has some to move.
//!
//! An [`Exchange`] says where the rows come from and what becomes of them: a plan's shuffle is one, and a load another.
//! They are moved by *queries* of datafusion-distributed ([`table_executor::Shuffler`]). A query succeeds everywhere or
//! counts for nothing. Ours is the choice of which queries to run, and which to run again.
//!
//! Among few nodes one query does it all. Among many, each would have too many peers, and any loss would cost the whole.
//! So they form a *grid*, and rows make two hops:
//!
//! ```text
//!              column 0   column 1   column 2
//!   group 0       a ◀─────── b ───────▶ c         first hop: a query for each group. A row for i goes from b to c,
//!   group 1       d          e          f                    the group's *relay* for the column of i, which keeps it.
//!   group 2       g          h          i ◀┘      second hop: a query for each column, from its relays to its nodes.
//! ```
//!
//! If f is lost, group 1 is read again, for column 2 alone, and then column 2 sends its missing rows. The rest stands.
//!
//! That mixes rows from two readings, which is right only if both give the same. Where that is not certain, the receivers
//! of the first hop report a digest of their rows. If a second reading has another, the exchange begins anew.
//!
//! | File | Tells |
//! |---|---|
//! | `grid` | which queries are due. It does no I/O. |
//! | `roster` | which node does each shard's part, and how a roll call finds those that are gone or cut off |
//! | `exchanger` | how the coordinator runs queries until none is due, and what it does when one fails |
//! | `ends` | how a node leads a query, and serves its ends |
//! | `relay` | what a relay does |

mod ends;
mod exchanger;
mod grid;
mod relay;
mod roster;

use async_trait::async_trait;
use cluster::{LatencyClass, Shard};
use exact::{Result, Type};
use serde::Serialize;
use serde::de::DeserializeOwned;
use table_executor::AddressedRows;

pub(crate) use self::ends::{Exchanges, Lead};
pub use self::exchanger::Exchanger;
pub use self::grid::Hops;
pub(crate) use self::relay::Relay;
pub(crate) use self::roster::{BareRollCall, RollCall};
use crate::scratch::QueryNumber;

/// What the nodes do at the two ends of one kind of exchange. Both are called where no thread may be kept busy.
///
/// Like a [`crate::Request`], it travels under the name of its kind, so a higher crate can add its own.
#[async_trait]
pub trait Exchange: Send + Sync + 'static {
    /// Tells it from other exchanges.
    const KIND: &'static str;
    /// How many of its sources a node sends at once.
    const SENDING_MAX: usize;
    /// Whether what a receiver has reported outlives its node.
    const IS_DURABLE: bool;
    /// The part of a node that carries it out.
    type Worker: Clone + Send + Sync + 'static;
    /// What the senders are told.
    type Sending: Serialize + DeserializeOwned + Send + 'static;
    /// What the receivers are told.
    type Receiving: Serialize + DeserializeOwned + Send + 'static;
    /// What a receiver answers.
    type Report: Serialize + DeserializeOwned + Send + 'static;

    /// The rows of one source. It may be asked again, here or on another node.
    async fn send(worker: Self::Worker, sending: Self::Sending, source: u32) -> Result<AddressedRows>;

    /// Takes all rows of some shards. It must read to the end, where an error says if any are missing, and it must not
    /// wait for a permit that a sender may hold.
    async fn receive(worker: Self::Worker, receiving: Self::Receiving, arrival: Arrival) -> Result<Self::Report>;
}

/// The rows that one query brings to one receiver.
pub struct Arrival {
    pub rows: AddressedRows,
    /// Those that the rows are for.
    pub shards: Vec<Shard>,
    pub(crate) origin: QueryNumber,
}

/// Who sends an exchange's rows.
#[derive(Clone, Copy, PartialEq)]
pub enum Sources {
    /// There is a source for each shard, which the shard's node sends.
    Shards,
    /// There is one, number 0, and only the coordinator has it.
    Coordinator,
}

/// One exchange that is to be run.
pub struct Transfer<E: Exchange> {
    /// Of the rows.
    pub types: Vec<Type>,
    pub sources: Sources,
    /// Whether a source that is read again is certain to give each shard rows that mean the same.
    pub is_repeatable: bool,
    /// Decides how soon a quiet node is given up.
    pub latency: LatencyClass,
    pub sending: E::Sending,
    pub receiving: E::Receiving,
}
