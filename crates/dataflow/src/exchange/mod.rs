//! Rows from every shard to every shard, for whoever has some to move.
//!
//! An [`Exchange`] says where the rows come from and what becomes of them: a plan's shuffle is one, and a load another. Like a
//! [`crate::Request`], it travels under the name of its kind, so a higher crate can add its own.
//!
//! Few nodes send straight to each other. Many stand in *bands*, about as many as each has nodes, and a row makes two hops:
//!
//! ```text
//! band 0    a    b    c       b has a row for i. It goes to h, b's *relay* in the band of i, and h passes it on.
//!                │
//! band 1    d    e    f       So a node calls one node of each band, and those of its own: 62 of a thousand.
//!                ▼
//! band 2    g    h ─▶ i       Orders take the same two hops from the coordinator, and reports are merged on the way back.
//! ```
//!
//! Rows go in numbered *parcels* along a *lane*, which joins two nodes in one hop. A lane has one parcel under way, so a slow
//! receiver holds its senders back, and nothing is spilled. A node's rows end only once each of its lanes has brought a parcel
//! that says it is the last, and the coordinator checks all the same that as many were received as sent.
//!
//! An attempt succeeds everywhere or counts for nothing. It is one tree of calls, so dropping its root ends it on every node.
//!
//! | File | Tells |
//! |---|---|
//! | `rounds` | how attempts follow each other, and what is kept when one fails |
//! | `roll`, `grid` | who takes part in an attempt, and who calls whom |
//! | `orders` | how the nodes are told, and watched |
//! | `part`, `outbox`, `inbox` | what one node does. They know no cluster. |

mod grid;
mod inbox;
mod orders;
mod outbox;
mod part;
mod roll;
mod rounds;

use std::collections::BTreeSet;
use std::sync::Arc;

use cluster::{LatencyClass, Shard};
use exact::{Code, Error, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::grid::{Grid, ONE_HOP_NODES_MAX};
pub(crate) use self::inbox::Inboxes;
pub(crate) use self::orders::Exchanges;
pub use self::outbox::Outbox;
pub use self::part::Arriving;
pub(crate) use self::roll::{DiskFaults, Inquiry, RollCall};
pub use self::rounds::Rounds;

/// What the nodes do at the two ends of one kind of exchange. Both are called where no thread may be kept busy.
pub trait Exchange: Send + Sync + 'static {
    /// Tells it from other exchanges.
    const KIND: &'static str;
    /// How many of its shards a node sends at once.
    const SENDING_MAX: usize;
    /// The part of a node that carries it out.
    type Worker: Clone + Send + Sync + 'static;
    /// What the senders are told.
    type Sending: Clone + Serialize + DeserializeOwned + Send + Sync + 'static;
    /// What the receivers are told.
    type Receiving: Serialize + DeserializeOwned + Send + 'static;
    /// What a sender or a receiver answers.
    type Report: Default + Serialize + DeserializeOwned + Send + 'static;

    /// As much of it as concerns these shards, if that is much less.
    fn narrowed(sending: &Self::Sending, shards: &[Shard]) -> Option<Self::Sending>;

    /// Pushes all the rows that one shard gives.
    fn send(
        worker: Self::Worker,
        sending: Self::Sending,
        shard: Shard,
        outbox: Arc<Outbox>,
    ) -> impl Future<Output = Result<Self::Report>> + Send;

    /// Takes all rows of this node's shards. It must read to the end, and must not wait for a permit that a sender may hold.
    fn receive(
        worker: Self::Worker,
        receiving: Self::Receiving,
        arrival: Arrival,
    ) -> impl Future<Output = Result<Self::Report>> + Send;

    /// Makes one report of two.
    fn merge(report: &mut Self::Report, other: Self::Report);
}

/// What one attempt brings to one node.
pub struct Arrival {
    pub rows: Arriving,
    pub latency: LatencyClass,
    /// The nodes that take part. Any other may be in trouble.
    pub present: BTreeSet<String>,
}

/// After this error, another attempt may do better.
fn broken(how: impl std::fmt::Display) -> Error {
    Error::new(Code::UNREACHABLE, format!("rows could not be moved between nodes: {how}"))
        .with_hint("It is safe to try again. whatif.nodes shows which nodes are down.")
}
